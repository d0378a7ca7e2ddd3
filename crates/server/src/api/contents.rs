//! Reads commits and trees.

use encoding_rs::{Encoding, UTF_8};
use refquorum_cluster::Repository;
use refquorum_git::object::{Commit, FileMode, TreeIterator};
use refquorum_git::{Error as GitError, ObjectKind, ObjectReader, TreeComparison};
use refquorum_types::ObjectId;
use serde::Serialize;
use utoipa::ToSchema;

use super::revisions::{Cursor, apply_cursor, describe_at_revisions, get_revision_parameter};
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::Response;
use crate::route::find_parameter;

/// The memory of the fields and the JSON of a commit or tree, per byte of the object.
const MEMORY_PER_DESCRIBED_BYTE: usize = 12;
/// A page ends once its objects, paths or patches have this many bytes.
pub(super) const MAX_PAGE_SIZE: usize = 4 << 20;
const DEFAULT_ENTRY_COUNT: usize = 10_000;
const MAX_ENTRY_COUNT: usize = 100_000;

/// Charges the memory for the description of `size` bytes, and returns `size`.
pub(super) fn charge_description(reader: ObjectReader<'_>, size: usize) -> Result<usize> {
    Ok(reader.charge_bytes(MEMORY_PER_DESCRIBED_BYTE * size).map(|()| size)?)
}

/// Returns the size of the stored object `oid`, which must be of the `expected` kind.
pub(super) fn get_object_size(
    reader: ObjectReader<'_>,
    oid: ObjectId,
    expected: ObjectKind,
) -> Result<usize> {
    match reader.find_header(&oid)?.ok_or(GitError::MissingObject { oid })? {
        header if header.kind == expected => Ok(header.size as usize),
        header => Err(GitError::WrongKind { oid, expected, actual: header.kind }.into()),
    }
}

/// Returns the commit that `oid` is or tags.
pub(super) fn peel_commit(reader: ObjectReader<'_>, oid: &ObjectId) -> Result<ObjectId> {
    let oid = reader.peel_object(oid)?.1.peeled.unwrap_or(*oid);
    get_object_size(reader, oid, ObjectKind::Commit).map(|_| oid)
}

pub(super) fn find_path(
    reader: ObjectReader<'_>,
    root: &ObjectId,
    path: &[u8],
    kind: ObjectKind,
) -> Result<ObjectId> {
    let quoted_path = format!("{:?}", String::from_utf8_lossy(path));
    let (mode, oid) = reader.find_path(root, path)?.ok_or_else(|| {
        Error::from_not_found("path_not_found", format_args!("path {quoted_path} not found in {root}"))
    })?;
    match mode.get_link_kind() == Some(kind) {
        true => Ok(oid),
        false => Err(Error::from_invalid(format_args!(
            "path {quoted_path} is a {}, expected a {kind}",
            get_entry_type(mode)
        ))),
    }
}

fn get_entry_type(mode: FileMode) -> &'static str {
    mode.get_link_kind().unwrap_or(ObjectKind::Commit).as_str()
}

/// Returns `name` with U+FFFD for bytes that are not UTF-8, and if it has such bytes, also percent-encoded.
pub(super) fn describe_name(name: &[u8]) -> (String, Option<String>) {
    let encode_name =
        |_| percent_encoding::percent_encode(name, percent_encoding::NON_ALPHANUMERIC).to_string();
    (String::from_utf8_lossy(name).into(), str::from_utf8(name).err().map(encode_name))
}

pub(super) fn format_mode(mode: FileMode) -> String {
    format!("{:06o}", mode.normalize_mode().unwrap_or(mode).0)
}

/// Passes the parsed commit `oid` to `extract_fields`.
pub(super) fn load_commit<T>(
    reader: ObjectReader<'_>,
    oid: ObjectId,
    extract_fields: impl FnOnce(Commit<'_>) -> T,
) -> Result<T> {
    get_object_size(reader, oid, ObjectKind::Commit)?;
    let object = reader.read_object(&oid)?;
    let commit = Commit::parse_bytes(reader.get_object_format(), &object.data);
    Ok(extract_fields(commit.map_err(|error| error.attach_object(&oid, ObjectKind::Commit))?))
}

/// The text fields are converted from the commit's `encoding`, by default UTF-8. U+FFFD replaces invalid bytes.
#[derive(Serialize, ToSchema)]
pub(super) struct CommitDescription {
    oid: String,
    tree: String,
    parents: Vec<String>,
    /// As stored: `NAME <EMAIL> UNIX_SECONDS UTC_OFFSET`.
    author: String,
    committer: String,
    message: String,
}

/// Returns the description and the size of a commit.
pub(super) fn describe_commit(reader: ObjectReader<'_>, oid: ObjectId) -> Result<(CommitDescription, usize)> {
    let size = charge_description(reader, get_object_size(reader, oid, ObjectKind::Commit)?)?;
    load_commit(reader, oid, |commit| {
        // The headers are ASCII, so the object cannot be in UTF-16.
        let encoding =
            commit.get_encoding().and_then(Encoding::for_label).map_or(UTF_8, Encoding::output_encoding);
        let [author, committer, message] = [commit.author, commit.committer, commit.get_message()]
            .map(|bytes| encoding.decode_without_bom_handling(bytes).0.into());
        let (tree, parents) =
            (commit.tree.to_string(), commit.parents.iter().map(ToString::to_string).collect());
        (CommitDescription { oid: oid.to_string(), tree, parents, author, committer, message }, size)
    })
}

/// Read a commit. An annotated tag stands for its target.
#[utoipa::path(get, path = "/repos/{owner}/{name}/commits/{revision}", responses(
    (status = 200, description = "The commit", body = CommitDescription),
))]
pub(crate) async fn read_commit(
    call: &Call<'_>,
    repository: &Repository,
    revision: &str,
) -> Result<Response> {
    describe_at_revisions(call, repository, &[revision.into()], |reader, oids| {
        Ok(describe_commit(reader, peel_commit(reader, &oids[0])?)?.0)
    })
    .await
}

#[derive(Serialize, ToSchema)]
struct TreeDescription {
    oid: String,
    /// In Git's tree order. In a recursive listing, each directory precedes its contents.
    entries: Vec<TreeEntryDescription>,
    /// Present if a recursive listing continues.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct TreeEntryDescription {
    /// A relative path in a recursive listing. U+FFFD replaces bytes that are not UTF-8.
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

impl TreeEntryDescription {
    fn new(name: &[u8], mode: FileMode, oid: ObjectId) -> Self {
        let (name, encoded_name) = describe_name(name);
        Self {
            name,
            encoded_name,
            mode: format_mode(mode),
            r#type: get_entry_type(mode),
            oid: oid.to_string(),
        }
    }
}

/// List a directory. An empty path is the root.
#[utoipa::path(get, path = "/repos/{owner}/{name}/trees/{path}", params(
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a full ref name or a full oid"),
    ("recursive" = Option<bool>, Query, description = "Also list the contents of the subdirectories, in pages"),
    ("limit" = Option<u32>, Query, description = "With `recursive`: 1 to 100,000; the default is 10,000"),
    ("cursor" = Option<String>, Query, description = "With `recursive`: the `next_cursor` of the previous page"),
), responses((status = 200, description = "The directory", body = TreeDescription)))]
pub(crate) async fn read_tree(call: &Call<'_>, repository: &Repository, path: &str) -> Result<Response> {
    let (path, mut revisions) =
        (decode_component(path).into_owned(), [get_revision_parameter(call, "revision")]);
    let is_recursive = call.parse_parameter("recursive")?.unwrap_or(false);
    if !is_recursive
        && ["limit", "cursor"].iter().any(|name| find_parameter(call.head.uri.query(), name).is_some())
    {
        return Err(Error::from_invalid("the query parameters limit and cursor need recursive=true"));
    }
    let limit = call.parse_limit(DEFAULT_ENTRY_COUNT, MAX_ENTRY_COUNT)?;
    let start_after: Vec<u8> = apply_cursor(call, &mut revisions)?.unwrap_or_default();
    describe_at_revisions(call, repository, &revisions, move |reader, roots| {
        let oid = find_path(reader, &roots[0], &path, ObjectKind::Tree)?;
        let mut tree = TreeDescription { oid: oid.to_string(), entries: Vec::new(), next_cursor: None };
        if !is_recursive {
            charge_description(reader, get_object_size(reader, oid, ObjectKind::Tree)?)?;
            for entry in TreeIterator::new(reader.get_object_format(), &reader.read_object(&oid)?.data) {
                let entry = entry.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
                tree.entries.push(TreeEntryDescription::new(entry.name, entry.mode, entry.oid));
            }
            return Ok(tree);
        }
        let (mut position, mut page_size) = (Vec::new(), 0);
        for change in TreeComparison::new(reader, None, oid, &start_after) {
            let change = change?;
            // The cursor cannot separate the duplicate entries of an old tree.
            if (tree.entries.len() >= limit || page_size >= MAX_PAGE_SIZE) && change.path > position {
                tree.next_cursor = Some(Cursor { oids: roots.into(), position }.to_string());
                break;
            }
            let (mode, oid) = change.new.expect("the old tree is empty");
            let name = &change.path[..change.path.len() - usize::from(change.is_directory())];
            page_size += charge_description(reader, name.len() + oid.as_bytes().len())?;
            tree.entries.push(TreeEntryDescription::new(name, mode, oid));
            position = change.path;
        }
        Ok(tree)
    })
    .await
}
