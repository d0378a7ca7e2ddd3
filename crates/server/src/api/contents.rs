//! Reads commits, trees and files.

use encoding_rs::{Encoding, UTF_8};
use http::header::{CONTENT_LENGTH, ETAG, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderValue, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use refquorum_cluster::{Pin, Repository, Selector};
use refquorum_git::object::{Commit, FileMode, TreeIterator, parse_oid};
use refquorum_git::{Error as GitError, ObjectKind, ObjectReader};
use refquorum_types::{ObjectId, RefName};
use serde::Serialize;
use utoipa::ToSchema;

use super::refs::build_missing_ref_error;
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_ok_response, build_response};
use crate::route::find_parameter;

/// The memory of the fields and the JSON of a commit or tree, per byte of the object.
const MEMORY_PER_DESCRIBED_BYTE: usize = 16;

/// Pins `oid`, or returns `None` if no replica retains it.
pub(super) async fn pin_object(repository: &Repository, oid: ObjectId) -> Result<Option<Pin>> {
    let pin = repository.pin_objects(vec![oid]).await?;
    if pin.is_complete() {
        return Ok(Some(pin));
    }
    repository.read_all_refs().await?;
    Ok(Some(Box::pin(repository.pin_retained_objects(&[oid])).await?).filter(Pin::is_complete))
}

/// Returns the current value of a ref with a pin on it.
async fn pin_ref(repository: &Repository, name: &RefName) -> Result<Option<(ObjectId, Pin)>> {
    let snapshot = repository.read_refs([Selector::Name(name.clone())]).await?;
    let Some(target) = snapshot.get_ref(name.as_str()) else { return Ok(None) };
    let pin = repository.pin_objects(vec![target.oid]).await?;
    match pin.is_complete() {
        true => Ok(Some((target.oid, pin))),
        false => {
            Err(Error::from_overload(format_args!("{name} was rewritten and collected during the request")))
        }
    }
}

/// `revision` is percent-encoded, and is `HEAD`, a full ref name or a full oid.
async fn resolve_revision(repository: &Repository, revision: &str) -> Result<(ObjectId, Pin)> {
    let revision = decode_component(revision);
    if let Some(oid) = parse_oid(repository.get_object_format(), &revision) {
        // This node may have missed the deletion of the repository.
        repository.read_refs([]).await?;
        let build_error =
            || Error::from_not_found("object_not_found", format_args!("object {oid} not found"));
        return Ok((oid, pin_object(repository, oid).await?.ok_or_else(build_error)?));
    }
    let name = match RefName::parse_bytes(&revision) {
        Ok(name) => name,
        Err(_) if *revision == *b"HEAD" => repository.get_default_branch().clone(),
        Err(error) => {
            let message = format!("revision={:?}, expected HEAD, a full ref name or a full oid", error.name);
            return Err(Error::from_invalid(message));
        }
    };
    pin_ref(repository, &name).await?.ok_or_else(|| build_missing_ref_error(&name))
}

/// Runs `read_objects` on a blocking thread, with the oid that `revision` resolves to.
async fn read_at_revision<T: Send + 'static>(
    call: &Call<'_>,
    repository: &Repository,
    revision: &str,
    read_objects: impl FnOnce(ObjectReader<'_>, ObjectId) -> Result<T> + Send + 'static,
) -> Result<(T, Pin)> {
    let (oid, pin) = resolve_revision(repository, revision).await?;
    let (id, repository) = (repository.get_id(), repository.clone());
    call.server
        .blocking_tasks
        .run_read_task(id, move |reservation| {
            Ok((read_objects(repository.get_reader().with_reservation(reservation), oid)?, pin))
        })
        .await
}

/// Answers with the JSON of what `describe_object` returns for the oid that `revision` resolves to.
async fn describe_at_revision<T: Serialize>(
    call: &Call<'_>,
    repository: &Repository,
    revision: &str,
    describe_object: impl FnOnce(ObjectReader<'_>, ObjectId) -> Result<T> + Send + 'static,
) -> Result<Response> {
    let encode_json = move |reader: ObjectReader<'_>, oid| {
        Ok(serde_json::to_vec(&describe_object(reader, oid)?).expect("a description is serializable"))
    };
    let (content, _pin) = read_at_revision(call, repository, revision, encode_json).await?;
    let content = call.server.budgets.request_memory.reserve_response(content.into())?;
    Ok(build_ok_response(JSON_TYPE, content))
}

/// Charges the memory for the description of `oid`.
fn charge_description(reader: ObjectReader<'_>, oid: &ObjectId) -> Result<()> {
    let header = reader.find_header(oid)?.filter(|header| header.kind != ObjectKind::Blob);
    Ok(reader.charge_bytes(MEMORY_PER_DESCRIBED_BYTE * header.map_or(0, |header| header.size as usize))?)
}

fn get_revision_parameter<'a>(call: &Call<'a>) -> &'a str {
    find_parameter(call.head.uri.query(), "revision").unwrap_or("HEAD")
}

fn find_path(reader: ObjectReader<'_>, root: &ObjectId, path: &[u8], kind: ObjectKind) -> Result<ObjectId> {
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

/// Passes the parsed commit `oid` to `extract_fields`.
fn load_commit<T>(
    reader: ObjectReader<'_>,
    oid: ObjectId,
    extract_fields: impl FnOnce(Commit<'_>) -> T,
) -> Result<T> {
    let actual = reader.find_header(&oid)?.ok_or(GitError::MissingObject { oid })?.kind;
    if actual != ObjectKind::Commit {
        return Err(GitError::WrongKind { oid, expected: ObjectKind::Commit, actual }.into());
    }
    let object = reader.read_object(&oid)?;
    let commit = Commit::parse_bytes(reader.get_object_format(), &object.data);
    Ok(extract_fields(commit.map_err(|error| error.attach_object(&oid, actual))?))
}

/// The text fields are decoded by `encoding`, or as UTF-8 if that is absent or unknown. U+FFFD replaces invalid bytes.
#[derive(Serialize, ToSchema)]
struct CommitDescription {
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
fn decode_text(bytes: &[u8], encoding: &'static Encoding) -> (String, Option<String>) {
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
    let describe_commit = |reader: ObjectReader<'_>, oid| {
        let oid = reader.peel_object(&oid)?.1.peeled.unwrap_or(oid);
        charge_description(reader, &oid)?;
        load_commit(reader, oid, |commit| CommitDescription::new(oid, &commit))
    };
    describe_at_revision(call, repository, revision, describe_commit).await
}

#[derive(Serialize, ToSchema)]
struct TreeDescription {
    oid: String,
    /// In Git's tree order.
    entries: Vec<TreeEntryDescription>,
}

#[derive(Serialize, ToSchema)]
struct TreeEntryDescription {
    /// U+FFFD replaces bytes that are not UTF-8.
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

/// List a directory. An empty path is the root.
#[utoipa::path(get, path = "/repos/{owner}/{name}/trees/{path}", params(
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a full ref name or a full oid"),
), responses((status = 200, description = "The directory", body = TreeDescription)))]
pub(crate) async fn read_tree(call: &Call<'_>, repository: &Repository, path: &str) -> Result<Response> {
    let path = decode_component(path).into_owned();
    let describe_tree = move |reader: ObjectReader<'_>, root| {
        let oid = find_path(reader, &root, &path, ObjectKind::Tree)?;
        charge_description(reader, &oid)?;
        let mut entries = Vec::new();
        for entry in TreeIterator::new(reader.get_object_format(), &reader.read_object(&oid)?.data) {
            let entry = entry.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
            let (name, encoded_name) = decode_text(entry.name, UTF_8);
            entries.push(TreeEntryDescription {
                name,
                encoded_name,
                mode: format!("{:06o}", entry.mode.normalize_mode().unwrap_or(entry.mode).0),
                r#type: get_entry_type(entry.mode),
                oid: entry.oid.to_string(),
            });
        }
        Ok(TreeDescription { oid: oid.to_string(), entries })
    };
    describe_at_revision(call, repository, get_revision_parameter(call), describe_tree).await
}

/// Read a file of any size, or the target of a symbolic link.
#[utoipa::path(get, path = "/repos/{owner}/{name}/files/{path}", params(
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a full ref name or a full oid"),
), responses((
    status = 200,
    description = "The bytes of the file",
    content_type = "application/octet-stream",
    headers(("ETag" = String, description = "The oid of the blob, in double quotes")),
)))]
pub(crate) async fn read_file(call: &Call<'_>, repository: &Repository, path: &str) -> Result<Response> {
    let path = decode_component(path).into_owned();
    let find_blob = move |reader: ObjectReader<'_>, root| {
        let oid = find_path(reader, &root, &path, ObjectKind::Blob)?;
        Ok((oid, reader.find_header(&oid)?.ok_or(GitError::MissingObject { oid })?.size))
    };
    let ((oid, size), pin) =
        read_at_revision(call, repository, get_revision_parameter(call), find_blob).await?;
    let (id, repository) = (repository.get_id(), repository.clone());
    let body =
        call.server.blocking_tasks.stream_output(id, call.request_id.as_str(), move |reservation, output| {
            let _pin = pin;
            Ok(repository.get_reader().with_reservation(reservation).stream_object(&oid, output)?)
        });
    let mut response =
        build_response(StatusCode::OK, HeaderValue::from_static("application/octet-stream"), body.await?);
    response.headers_mut().extend([
        (CONTENT_LENGTH, size.into()),
        (ETAG, format!("\"{oid}\"").try_into().expect("an oid is hexadecimal")),
        (X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    ]);
    Ok(response)
}
