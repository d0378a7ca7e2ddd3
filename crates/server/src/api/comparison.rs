//! Lists the files that differ between two revisions, with their patches and renames.

use encoding_rs::UTF_8;
use refquorum_cluster::Repository;
use refquorum_git::diff::{
    self, PatchBuilder, PatchOmission, PathChange, Renames, TreeComparison, TreePosition,
};
use refquorum_git::{CommitGraph, ObjectReader};
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::contents::{charge_description, decode_text, format_mode, peel_commit, peel_tree};
use super::cursor::{CursorCodec, MAX_PAGE_SIZE, pin_cursor_objects};
use super::revisions::{Revision, describe_objects, resolve_revisions};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::Response;

const DEFAULT_FILE_COUNT: usize = 1000;
const MAX_FILE_COUNT: usize = 100_000;
/// Reading and comparing this many bytes counts as one byte of a page.
const COMPARED_BYTES_PER_PAGE_BYTE: usize = 16;

#[derive(Serialize, ToSchema)]
struct Comparison {
    /// The compared objects. An annotated tag stands for its target. With `from_merge_base`, `base` is the merge base.
    base: String,
    head: String,
    /// In the byte order of `path`.
    files: Vec<ChangedFile>,
    /// The `cursor` of the next page. Continue until it is null, even after a short or empty page.
    #[schema(required)]
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct ChangedFile {
    /// U+FFFD replaces bytes that are not UTF-8, also in `old_path` and `patch`.
    path: String,
    /// The exact path, percent-encoded. Present only if the path is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_path: Option<String>,
    /// The path in `base` of a renamed file.
    #[serde(skip_serializing_if = "Option::is_none")]
    old_path: Option<String>,
    /// Like `encoded_path`, for `old_path`.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_old_path: Option<String>,
    /// Null for an added file.
    #[schema(required)]
    old: Option<FileVersion>,
    /// Null for a deleted file.
    #[schema(required)]
    new: Option<FileVersion>,
    /// The hunks of a unified diff. Empty if the content is unchanged.
    #[serde(skip_serializing_if = "Option::is_none")]
    patch: Option<String>,
    /// Like `encoded_path`, for `patch`.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_patch: Option<String>,
    /// Why a requested patch is absent: `binary`, `submodule`, or `too_large` for a version above 1 MiB or over 64 edits that span over 131,072 lines.
    #[serde(skip_serializing_if = "Option::is_none")]
    patch_omitted: Option<&'static str>,
}

#[derive(Serialize, ToSchema)]
struct FileVersion {
    /// Six octal digits, such as `100644`.
    mode: String,
    oid: String,
}

impl ChangedFile {
    fn new(
        change: &PathChange,
        old_path: Option<&[u8]>,
        patch: Option<Result<Vec<u8>, PatchOmission>>,
    ) -> Self {
        let describe_version = |version: diff::FileVersion| FileVersion {
            mode: format_mode(version.mode),
            oid: version.oid.to_string(),
        };
        let (path, encoded_path) = decode_text(&change.path, UTF_8);
        let (old_path, encoded_old_path) = old_path.map(|path| decode_text(path, UTF_8)).unzip();
        let patch_omitted =
            patch.as_ref().and_then(|patch| patch.as_ref().err()).map(|omission| match omission {
                PatchOmission::Submodule => "submodule",
                PatchOmission::TooLarge => "too_large",
                PatchOmission::Binary => "binary",
            });
        let (patch, encoded_patch) =
            patch.and_then(Result::ok).map(|patch| decode_text(&patch, UTF_8)).unzip();
        Self {
            path,
            encoded_path,
            old_path,
            encoded_old_path: encoded_old_path.flatten(),
            old: change.old.map(describe_version),
            new: change.new.map(describe_version),
            patch,
            encoded_patch: encoded_patch.flatten(),
            patch_omitted,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct ComparisonCursor {
    base: ObjectId,
    head: ObjectId,
    position: TreePosition,
}

struct ComparisonOptions {
    includes_patches: bool,
    detects_renames: bool,
    max_file_count: usize,
}

/// Returns the newest merge base, which `git diff BASE...HEAD` uses too.
fn find_merge_base(reader: ObjectReader<'_>, base: &ObjectId, head: &ObjectId) -> Result<ObjectId> {
    let (base, head) = (peel_commit(reader, "base", base)?, peel_commit(reader, "head", head)?);
    let merge_base = CommitGraph::new(reader).find_merge_bases(&base, &head)?.first().copied();
    merge_base
        .ok_or_else(|| Error::from_invalid(format_args!("base={base} and head={head} have no merge base")))
}

/// Returns one page, and the position of the next.
fn list_files(
    reader: ObjectReader<'_>,
    [old_tree, new_tree]: [ObjectId; 2],
    start: &TreePosition,
    options: &ComparisonOptions,
) -> Result<(Vec<ChangedFile>, Option<TreePosition>)> {
    let mut comparison = TreeComparison::new(reader, Some(old_tree), new_tree).start_at(start)?;
    let (mut patch_builder, mut renames) = (PatchBuilder::new(reader), None);
    let (mut files, mut page_size, start_cost) = (Vec::new(), 0, comparison.get_cost());
    while let Some(mut change) = comparison.next().transpose()? {
        let compared_size = comparison.get_cost() - start_cost + patch_builder.get_compared_size();
        // The first change is always consumed, so that the cursor advances.
        if page_size > 0 && page_size + compared_size / COMPARED_BYTES_PER_PAGE_BYTE >= MAX_PAGE_SIZE {
            return Ok((files, Some(comparison.get_position())));
        }
        let entry_size = change.path.len() + 2 * new_tree.as_bytes().len();
        // Directories count too, because nested empty ones can have exponentially many paths.
        page_size += entry_size;
        if change.is_directory() {
            continue;
        }
        let mut old_path = None;
        if options.detects_renames && change.old.and(change.new).is_none() {
            let renames = match &mut renames {
                Some(renames) => renames,
                absent => absent.insert(Renames::detect_renames(reader, old_tree, new_tree)?),
            };
            let position = comparison.get_position();
            if renames.is_source(&position) {
                continue;
            } else if let Some((path, version)) = renames.find_source(&position) {
                (old_path, change.old) = (Some(&path[..]), Some(*version));
            }
        }
        if files.len() == options.max_file_count {
            return Ok((files, Some(comparison.get_position())));
        }
        let patch = options.includes_patches.then(|| patch_builder.build_patch(&change)).transpose()?;
        let added_size =
            old_path.map_or(0, <[u8]>::len) + patch.iter().flatten().map(Vec::len).sum::<usize>();
        charge_description(reader, entry_size + added_size)?;
        page_size += added_size;
        files.push(ChangedFile::new(&change, old_path, patch));
    }
    Ok((files, None))
}

/// List the files that differ between two commits or trees.
#[utoipa::path(get, path = "/repos/{owner}/{name}/compare", params(
    ("base" = Option<String>, Query, description = "`HEAD`, which is the default, a ref name or a full oid"),
    ("head" = Option<String>, Query, description = "The same"),
    ("from_merge_base" = Option<bool>, Query, description = "Compare the merge base with `head`, like `git diff base...head`"),
    ("patch" = Option<bool>, Query, description = "Include the patch of each text file"),
    ("renames" = Option<bool>, Query, description = "Join a deleted file and a similar added one, like `git diff --find-renames`"),
    ("limit" = Option<u32>, Query, description = "1 to 100,000; the default is 1,000"),
    ("cursor" = Option<String>, Query, description = "The `next_cursor` of the previous page, from any node"),
), responses((status = 200, description = "The changed files", body = Comparison)))]
pub(crate) async fn compare_revisions(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let options = ComparisonOptions {
        includes_patches: call.parse_parameter("patch")?.unwrap_or(false),
        detects_renames: call.parse_parameter("renames")?.unwrap_or(false),
        max_file_count: call.parse_limit(DEFAULT_FILE_COUNT, MAX_FILE_COUNT)?,
    };
    let codec = CursorCodec::new("compare", options.detects_renames);
    let cursor: Option<ComparisonCursor> = codec.parse_cursor(call)?;
    let needs_merge_base = call.parse_parameter("from_merge_base")?.unwrap_or(false) && cursor.is_none();
    let (pins, ComparisonCursor { base, head, position }) = match cursor {
        Some(cursor) => (pin_cursor_objects(repository, &[cursor.base, cursor.head]).await?, cursor),
        None => {
            let revisions = ["base", "head"].map(|field| Revision::from_parameter(call, field));
            let (oids, pins) = resolve_revisions(repository, &revisions).await?;
            (pins, ComparisonCursor { base: oids[0], head: oids[1], position: TreePosition::default() })
        }
    };
    describe_objects(call, repository, pins, move |reader| {
        let base = if needs_merge_base { find_merge_base(reader, &base, &head)? } else { base };
        let ((base, old_tree), (head, new_tree)) =
            (peel_tree(reader, "base", &base)?, peel_tree(reader, "head", &head)?);
        let (files, next_position) = list_files(reader, [old_tree, new_tree], &position, &options)?;
        let next_cursor =
            next_position.map(|position| codec.encode_cursor(&ComparisonCursor { base, head, position }));
        Ok(Comparison { base: base.to_string(), head: head.to_string(), files, next_cursor })
    })
    .await
}
