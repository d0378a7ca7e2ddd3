//! Reads a commit, and has the lookups and descriptions that all reads of objects share.

use encoding_rs::{Encoding, UTF_8};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use refquorum_cluster::Repository;
use refquorum_git::object::{Commit, FileMode};
use refquorum_git::{EntryHeader, Error as GitError, ObjectKind, ObjectReader};
use refquorum_types::ObjectId;
use serde::Serialize;
use utoipa::ToSchema;

use super::quote_input;
use super::revisions::{Revision, describe_objects, resolve_revisions};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::Response;

/// The memory of the fields and the JSON of a response, per byte of the commits, names and patches in it.
const MEMORY_PER_DESCRIBED_BYTE: usize = 16;

/// Charges the memory for the description of `size` bytes.
pub(super) fn charge_description(reader: ObjectReader<'_>, size: usize) -> Result<()> {
    Ok(reader.charge_bytes(MEMORY_PER_DESCRIBED_BYTE * size)?)
}

pub(super) fn get_header(reader: ObjectReader<'_>, oid: &ObjectId) -> Result<EntryHeader> {
    Ok(reader.find_header(oid)?.ok_or(GitError::MissingObject { oid: *oid })?)
}

/// Returns the final target of an annotated tag, or else `oid`, with its kind.
fn peel_object(reader: ObjectReader<'_>, oid: &ObjectId) -> Result<(ObjectId, ObjectKind)> {
    let (kind, target) = reader.peel_object(oid)?;
    target.peeled.map_or(Ok((*oid, kind)), |oid| Ok((oid, get_header(reader, &oid)?.kind)))
}

/// Returns the commit that `oid`, the value of the request's `field`, stands for.
pub(super) fn peel_commit(reader: ObjectReader<'_>, field: &str, oid: &ObjectId) -> Result<ObjectId> {
    match peel_object(reader, oid)? {
        (oid, ObjectKind::Commit) => Ok(oid),
        (oid, kind) => Err(Error::from_invalid(format_args!("{field}={oid} is a {kind}, expected a commit"))),
    }
}

/// Returns the commit or tree that `oid`, the value of the request's `field`, stands for, and its root tree.
pub(super) fn peel_tree(
    reader: ObjectReader<'_>,
    field: &str,
    oid: &ObjectId,
) -> Result<(ObjectId, ObjectId)> {
    match peel_object(reader, oid)? {
        (oid, ObjectKind::Blob) => {
            Err(Error::from_invalid(format_args!("{field}={oid} is a blob, expected a commit or tree")))
        }
        (oid, _) => Ok((oid, find_path(reader, &oid, b"", ObjectKind::Tree)?)),
    }
}

pub(super) fn build_missing_path_error(root: &ObjectId, path: &[u8]) -> Error {
    Error::from_not_found("path_not_found", format_args!("path {} not found in {root}", quote_input(path)))
}

pub(super) fn find_path(
    reader: ObjectReader<'_>,
    root: &ObjectId,
    path: &[u8],
    kind: ObjectKind,
) -> Result<ObjectId> {
    let (mode, oid) = reader.find_path(root, path)?.ok_or_else(|| build_missing_path_error(root, path))?;
    match mode.get_link_kind() == Some(kind) {
        true => Ok(oid),
        false => Err(Error::from_invalid(format_args!(
            "path {} is a {}, expected a {kind}",
            quote_input(path),
            get_entry_type(mode)
        ))),
    }
}

pub(super) fn get_entry_type(mode: FileMode) -> &'static str {
    mode.get_link_kind().unwrap_or(ObjectKind::Commit).as_str()
}

pub(super) fn format_mode(mode: FileMode) -> String {
    format!("{:06o}", mode.0)
}

/// Describes the commit `oid`, whose content is `data`.
pub(super) fn describe_commit(
    reader: ObjectReader<'_>,
    oid: ObjectId,
    data: &[u8],
) -> Result<CommitDescription> {
    charge_description(reader, data.len())?;
    let commit = Commit::parse_bytes(reader.get_object_format(), data);
    Ok(CommitDescription::new(oid, &commit.map_err(|error| error.attach_object(&oid, ObjectKind::Commit))?))
}

/// The text fields are decoded by `encoding`, or as UTF-8 if that is absent or unknown. U+FFFD replaces invalid bytes.
#[derive(Serialize, ToSchema)]
pub(super) struct CommitDescription {
    oid: String,
    tree: String,
    parents: Vec<String>,
    /// As stored: `NAME <EMAIL> UNIX_SECONDS UTC_OFFSET`.
    author: String,
    committer: String,
    message: String,
    /// The commit's `encoding` header, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoding: Option<String>,
    /// The stored bytes, percent-encoded. Present only if they are not the UTF-8 of `author`.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_author: Option<String>,
    /// The same for `committer`.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_committer: Option<String>,
    /// The same for `message`.
    #[serde(skip_serializing_if = "Option::is_none")]
    encoded_message: Option<String>,
}

/// Returns the text of `bytes`, and their percent-encoding if they are not the UTF-8 of that text.
pub(super) fn decode_text(bytes: &[u8], encoding: &'static Encoding) -> (String, Option<String>) {
    let text = encoding.decode_without_bom_handling(bytes).0.into_owned();
    let encoded_bytes =
        (text.as_bytes() != bytes).then(|| percent_encode(bytes, NON_ALPHANUMERIC).to_string());
    (text, encoded_bytes)
}

impl CommitDescription {
    fn new(oid: ObjectId, commit: &Commit<'_>) -> Self {
        // The headers of a commit are ASCII, so it cannot be in UTF-16.
        let encoding =
            commit.get_encoding().and_then(Encoding::for_label).map_or(UTF_8, Encoding::output_encoding);
        let [(author, encoded_author), (committer, encoded_committer), (message, encoded_message)] =
            [commit.author, commit.committer, commit.get_message()].map(|bytes| decode_text(bytes, encoding));
        Self {
            oid: oid.to_string(),
            tree: commit.tree.to_string(),
            parents: commit.parents.iter().map(ToString::to_string).collect(),
            author,
            committer,
            message,
            encoding: commit.get_encoding().map(|label| String::from_utf8_lossy(label).into()),
            encoded_author,
            encoded_committer,
            encoded_message,
        }
    }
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
    let (oids, pins) =
        resolve_revisions(repository, &[Revision { field: "revision", value: revision }]).await?;
    describe_objects(call, repository, pins, move |reader| {
        let oid = peel_commit(reader, "revision", &oids[0])?;
        describe_commit(reader, oid, &reader.read_object(&oid)?.data)
    })
    .await
}
