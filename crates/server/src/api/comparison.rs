//! Lists the files that differ between two revisions, with their patches.

use refquorum_cluster::Repository;
use refquorum_git::object::FileMode;
use refquorum_git::{CommitGraph, ObjectKind, ObjectReader, PathChange, TreeComparison, format_patch};
use refquorum_types::ObjectId;
use serde::Serialize;
use utoipa::ToSchema;

use super::contents::{
    MAX_PAGE_SIZE, charge_description, describe_name, find_path, format_mode, get_object_size, peel_commit,
};
use super::revisions::{Cursor, apply_cursor, describe_at_revisions, get_revision_parameter};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::Response;

const DEFAULT_FILE_COUNT: usize = 1000;
const MAX_FILE_COUNT: usize = 100_000;
const MAX_COMPARED_FILE_SIZE: usize = 1 << 20;
/// Reading and comparing this many bytes counts as one byte of a page.
const COMPARED_BYTES_PER_PAGE_BYTE: usize = 16;
/// The tables of a comparison, if every line is empty.
const MEMORY_PER_COMPARED_BYTE: usize = 32;

#[derive(Serialize, ToSchema)]
struct Comparison {
    /// The compared objects. With `from_merge_base`, `base` is the merge base.
    base: String,
    head: String,
    /// In the byte order of their paths. A renamed file is a deletion and an addition.
    files: Vec<ChangedFile>,
    /// Null on the last page.
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct ChangedFile {
    /// U+FFFD replaces bytes that are not UTF-8.
    path: String,
    /// The exact path, percent-encoded. Present only if the path is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_path: Option<String>,
    /// Null for an added file.
    old: Option<FileVersion>,
    /// Null for a deleted file.
    new: Option<FileVersion>,
    /// The hunks of a unified diff. Present if requested, unless a version is a submodule, exceeds 1 MiB, has a NUL
    /// byte or is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    patch: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct FileVersion {
    /// Six octal digits, such as `100644`.
    mode: String,
    oid: String,
}

/// Builds the patches of one page.
#[derive(Default)]
struct PatchBuilder {
    compared_size: usize,
    max_compared_size: usize,
}

impl PatchBuilder {
    fn build_patch(&mut self, reader: ObjectReader<'_>, change: &PathChange) -> Result<Option<String>> {
        let mut contents = [bytes::Bytes::new(), bytes::Bytes::new()];
        for (content, version) in contents.iter_mut().zip([change.old, change.new]) {
            let Some((mode, oid)) = version else { continue };
            if mode == FileMode::GITLINK
                || get_object_size(reader, oid, ObjectKind::Blob)? > MAX_COMPARED_FILE_SIZE
            {
                return Ok(None);
            }
            *content = reader.read_object(&oid)?.data;
            self.compared_size += content.len();
        }
        let size = contents[0].len() + contents[1].len();
        reader.charge_bytes(MEMORY_PER_COMPARED_BYTE * size.saturating_sub(self.max_compared_size))?;
        self.max_compared_size = self.max_compared_size.max(size);
        let [old, new] = contents
            .each_ref()
            .map(|content| str::from_utf8(content).ok().filter(|text| !text.contains('\0')));
        Ok(old.zip(new).map(|(old, new)| format_patch(old, new)))
    }
}

fn find_merge_base(reader: ObjectReader<'_>, base: &ObjectId, head: &ObjectId) -> Result<ObjectId> {
    let (base, head) = (peel_commit(reader, base)?, peel_commit(reader, head)?);
    let merge_base = CommitGraph::new(&reader).find_merge_bases(&base, &head)?.first().copied();
    merge_base
        .ok_or_else(|| Error::from_invalid(format_args!("base={base} and head={head} have no merge base")))
}

/// List the files that differ between two commits or trees.
#[utoipa::path(get, path = "/repos/{owner}/{name}/compare", params(
    ("base" = Option<String>, Query, description = "`HEAD`, which is the default, a full ref name or a full oid"),
    ("head" = Option<String>, Query, description = "The same"),
    ("from_merge_base" = Option<bool>, Query, description = "Compare the merge base with `head`, like `git diff base...head`"),
    ("patch" = Option<bool>, Query, description = "Include the patch of each text file"),
    ("limit" = Option<u32>, Query, description = "1 to 100,000; the default is 1,000"),
    ("cursor" = Option<String>, Query, description = "The `next_cursor` of the previous page, from any node"),
), responses((status = 200, description = "The changed files", body = Comparison)))]
pub(crate) async fn compare_revisions(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let mut revisions = ["base", "head"].map(|name| get_revision_parameter(call, name));
    let start_after: Option<Vec<u8>> = apply_cursor(call, &mut revisions)?;
    let needs_merge_base = call.parse_parameter("from_merge_base")?.unwrap_or(false) && start_after.is_none();
    let mut patch_builder = call.parse_parameter("patch")?.unwrap_or(false).then(PatchBuilder::default);
    let limit = call.parse_limit(DEFAULT_FILE_COUNT, MAX_FILE_COUNT)?;
    describe_at_revisions(call, repository, &revisions, move |reader, oids| {
        let (base, head) =
            (if needs_merge_base { find_merge_base(reader, &oids[0], &oids[1])? } else { oids[0] }, oids[1]);
        let [old_tree, new_tree] = [base, head].map(|oid| find_path(reader, &oid, b"", ObjectKind::Tree));
        let mut page = Comparison {
            base: base.to_string(),
            head: head.to_string(),
            files: Vec::new(),
            next_cursor: None,
        };
        let (mut position, mut page_size) = (Vec::new(), 0);
        for change in
            TreeComparison::new(reader, Some(old_tree?), new_tree?, &start_after.unwrap_or_default())
        {
            let (change, compared_size) =
                (change?, patch_builder.as_ref().map_or(0, |builder| builder.compared_size));
            let is_full = page.files.len() >= limit && !change.is_directory()
                || page_size + compared_size / COMPARED_BYTES_PER_PAGE_BYTE >= MAX_PAGE_SIZE;
            if is_full && change.path > position {
                page.next_cursor = Some(Cursor { oids: vec![base, head], position }.to_string());
                break;
            }
            // Directories count too, because nested empty ones can have exponentially many paths.
            let mut size = change.path.len() + 2 * head.as_bytes().len();
            if !change.is_directory() {
                let patch = patch_builder
                    .as_mut()
                    .map_or(Ok(None), |builder| builder.build_patch(reader, &change))?;
                size = charge_description(reader, size + patch.as_ref().map_or(0, String::len))?;
                let [old, new] = [change.old, change.new].map(|version| {
                    version.map(|(mode, oid)| FileVersion { mode: format_mode(mode), oid: oid.to_string() })
                });
                let (path, encoded_path) = describe_name(&change.path);
                page.files.push(ChangedFile { path, encoded_path, old, new, patch });
            }
            (position, page_size) = (change.path, page_size + size);
        }
        Ok(page)
    })
    .await
}
