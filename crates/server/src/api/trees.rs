//! Lists a directory, optionally with its subdirectories and in pages.

use encoding_rs::UTF_8;
use refquorum_cluster::Repository;
use refquorum_git::ObjectKind;
use refquorum_git::diff::{TreeComparison, TreePosition};
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::contents::{charge_description, decode_text, find_path, format_mode, get_entry_type};
use super::cursor::{CursorCodec, MAX_PAGE_SIZE, pin_cursor_objects};
use super::revisions::{Revision, describe_objects, resolve_revisions};
use crate::call::{Call, decode_component};
use crate::error::Result;
use crate::response::Response;
use crate::route::find_parameter;

const DEFAULT_ENTRY_COUNT: usize = 10_000;
const MAX_ENTRY_COUNT: usize = 100_000;

#[derive(Serialize, ToSchema)]
struct TreeDescription {
    oid: String,
    /// In Git's tree order. In a recursive listing, a directory precedes its entries.
    entries: Vec<TreeEntryDescription>,
    /// Present with `recursive`, `limit` or `cursor`. Continue until it is null, even after a short page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_cursor: Option<Option<String>>,
}

#[derive(Serialize, ToSchema)]
struct TreeEntryDescription {
    /// The path below the listed directory. U+FFFD replaces bytes that are not UTF-8.
    name: String,
    /// The exact name, percent-encoded. Present only if the name is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_name: Option<String>,
    /// Six octal digits, such as `100644`.
    mode: String,
    /// `blob`, `tree`, or `commit` for a submodule.
    r#type: &'static str,
    oid: String,
}

#[derive(Serialize, Deserialize)]
struct TreeCursor {
    root: ObjectId,
    position: TreePosition,
}

/// List a directory. An empty path is the root.
#[utoipa::path(get, path = "/repos/{owner}/{name}/trees/{path}", params(
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a ref name or a full oid"),
    ("recursive" = Option<bool>, Query, description = "Include the subdirectories, like `git ls-tree -r -t`"),
    ("limit" = Option<u32>, Query, description = "1 to 100,000. The default is 10,000 with `recursive` or `cursor`, and otherwise the whole directory"),
    ("cursor" = Option<String>, Query, description = "The `next_cursor` of the previous page, from any node"),
), responses((status = 200, description = "The directory", body = TreeDescription)))]
pub(crate) async fn read_tree(call: &Call<'_>, repository: &Repository, path: &str) -> Result<Response> {
    let (path, is_recursive) =
        (decode_component(path).into_owned(), call.parse_parameter("recursive")?.unwrap_or(false));
    let max_entry_count = call.parse_limit(DEFAULT_ENTRY_COUNT, MAX_ENTRY_COUNT)?;
    let codec = CursorCodec::new("trees", (&path, is_recursive));
    let cursor: Option<TreeCursor> = codec.parse_cursor(call)?;
    let is_paged =
        is_recursive || cursor.is_some() || find_parameter(call.head.uri.query(), "limit").is_some();
    let (pins, TreeCursor { root, position }) = match cursor {
        Some(cursor) => (pin_cursor_objects(repository, &[cursor.root]).await?, cursor),
        None => {
            let (oids, pins) =
                resolve_revisions(repository, &[Revision::from_parameter(call, "revision")]).await?;
            (pins, TreeCursor { root: oids[0], position: TreePosition::default() })
        }
    };
    describe_objects(call, repository, pins, move |reader| {
        let oid = find_path(reader, &root, &path, ObjectKind::Tree)?;
        let mut listing = TreeComparison::new(reader, None, oid).start_at(&position)?;
        let (mut entries, mut page_size, mut next_cursor) = (Vec::new(), 0, None);
        while let Some(change) = listing.next().transpose()? {
            if is_paged && (entries.len() == max_entry_count || page_size >= MAX_PAGE_SIZE) {
                next_cursor =
                    Some(codec.encode_cursor(&TreeCursor { root, position: listing.get_position() }));
                break;
            }
            if !is_recursive {
                listing.skip_directory();
            }
            let (version, size) = (change.get_latest_version(), change.path.len() + oid.as_bytes().len());
            charge_description(reader, size)?;
            page_size += size;
            let (name, encoded_name) = decode_text(&change.path, UTF_8);
            entries.push(TreeEntryDescription {
                name,
                encoded_name,
                mode: format_mode(version.mode),
                r#type: get_entry_type(version.mode),
                oid: version.oid.to_string(),
            });
        }
        Ok(TreeDescription { oid: oid.to_string(), entries, next_cursor: is_paged.then_some(next_cursor) })
    })
    .await
}
