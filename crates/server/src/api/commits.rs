//! Creates a commit from file changes, and moves a branch to it.
//!
//! A request with an idempotency key stores a receipt with its update, from which a retry is answered.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http::{Method, Request, StatusCode};
use http_body_util::BodyExt;
use refquorum_cluster::{
    Error as ClusterError, Forwarded, KeyedWrite, Pin, RefError, RefUpdate, Repository, Selector,
};
use refquorum_git::object::{FileMode, Signature};
use refquorum_git::trailers::add_trailer;
use refquorum_git::{BuiltCommit, CommitRequest, FileChange, PackData, ShortagePolicy, build_commit};
use refquorum_transport::body::create_full_body;
use refquorum_types::{NodeId, ObjectFormat, ObjectId, RefName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::json_object::JsonObject;
use super::keyed_writes::{KeyedResult, confirm_repetition, identify_request, run_keyed_write};
use super::refs::{apply_transaction, apply_transaction_once};
use super::revisions::{pin_all_objects, pin_object};
use super::{parse_oid_field, parse_ref_name, quote_input};
use crate::audit_log::annotate_request;
use crate::call::Call;
use crate::error::{Error, Result};
use crate::proxy::forward_call;
use crate::response::{Response, build_json_response};
use crate::token::get_unix_milliseconds;

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateCommitRequest {
    /// The full name of the ref to move.
    r#ref: String,
    /// The expected value of the ref. Null means absent.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    old_oid: Option<String>,
    /// The default is `old_oid`. Set it to start a new branch from an existing commit.
    parent_oid: Option<String>,
    message: String,
    #[schema(value_type = Identity)]
    author: JsonObject<Identity>,
    /// The default is `author`.
    #[schema(value_type = Option<Identity>)]
    committer: Option<JsonObject<Identity>>,
    #[schema(value_type = Vec<Change>)]
    changes: Vec<JsonObject<Change>>,
    /// 1 to 128 visible ASCII characters. It becomes the trailer `Idempotency-Key` of the message.
    idempotency_key: Option<String>,
}

#[derive(Clone, Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Identity {
    name: String,
    email: String,
}

/// Has exactly one of `content`, `content_base64`, `oid` and `delete`.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Change {
    path: String,
    content: Option<String>,
    content_base64: Option<String>,
    /// A blob that the repository stores, or with the mode `160000` the commit of a submodule.
    // An absent field must not change the digest of a request.
    #[serde(skip_serializing_if = "Option::is_none")]
    oid: Option<String>,
    /// Deletes a file or a directory, which must exist. Deletions apply before writes.
    #[serde(default)]
    delete: bool,
    /// `100644`, `100755`, `120000`, or with `oid` also `160000`. The default is `100755` if the file was executable,
    /// else `100644`. A deletion ignores the mode, which may then also be `040000` or `160000`.
    mode: Option<String>,
}

#[derive(Deserialize, Serialize, ToSchema)]
struct CreatedCommit {
    oid: String,
    tree: String,
}

impl Identity {
    fn into_signature(self, unix_seconds: i64) -> Signature {
        Signature { name: self.name, email: self.email, unix_seconds, utc_offset_minutes: 0 }
    }
}

impl Change {
    fn parse_oid(&self, format: ObjectFormat) -> Result<Option<ObjectId>> {
        let Some(oid) = &self.oid else { return Ok(None) };
        parse_oid_field(format, &format!("change of {:?}: oid", self.path), Some(oid))
    }

    fn into_file_change(self, format: ObjectFormat) -> Result<FileChange> {
        let oid = self.parse_oid(format)?;
        let reject_change =
            |reason: &str| Error::from_invalid(format_args!("change of {:?}: {reason}", self.path));
        let path = self.path.as_bytes().to_vec();
        let mode = match self.mode.as_deref() {
            Some("100644") => Some(FileMode::FILE),
            Some("100755") => Some(FileMode::EXECUTABLE),
            Some("120000") => Some(FileMode::SYMLINK),
            // A tree object has the mode of a directory without its leading zero.
            Some("040000" | "40000" | "160000") if self.delete => None,
            Some("160000") if oid.is_some() => Some(FileMode::GITLINK),
            Some(mode) => {
                return Err(reject_change(&format!(
                    "mode={}, expected mode 100644, 100755 or 120000, with oid also 160000, \
                     or with delete=true also 040000 or 160000",
                    quote_input(mode.as_bytes())
                )));
            }
            None => None,
        };
        let content = match (self.content, self.content_base64, oid, self.delete) {
            (None, None, None, true) => return Ok(FileChange::Delete { path }),
            (None, None, Some(oid), false) => return Ok(FileChange::Link { path, mode, oid }),
            (Some(text), None, None, false) => text.into_bytes(),
            (None, Some(text), None, false) => STANDARD
                .decode(text.replace(['\r', '\n'], ""))
                .map_err(|error| reject_change(&format!("invalid content_base64: {error}")))?,
            _ => {
                return Err(reject_change("expected exactly one of content, content_base64, oid and delete"));
            }
        };
        Ok(FileChange::Write { path, mode, content: content.into() })
    }
}

impl CreateCommitRequest {
    /// Returns the path and the oid of each change that reuses a stored blob.
    fn list_stored_blobs(&self, format: ObjectFormat) -> Result<Vec<(&str, ObjectId)>> {
        let mut blobs = Vec::new();
        for JsonObject(change) in
            self.changes.iter().filter(|change| change.0.mode.as_deref() != Some("160000"))
        {
            blobs.extend(change.parse_oid(format)?.map(|oid| (change.path.as_str(), oid)));
        }
        Ok(blobs)
    }

    fn into_commit_request(self, format: ObjectFormat, parent: Option<ObjectId>) -> Result<CommitRequest> {
        let mut message = format!("{}\n", self.message.trim_end());
        if let Some(key) = &self.idempotency_key {
            add_trailer(&mut message, &format!("Idempotency-Key: {key}"));
        }
        let unix_seconds = (get_unix_milliseconds(std::time::SystemTime::now()) / 1000).cast_signed();
        let changes = self.changes.into_iter().map(|change| change.0.into_file_change(format));
        Ok(CommitRequest {
            parent,
            changes: changes.collect::<Result<_>>()?,
            committer: self.committer.unwrap_or_else(|| self.author.clone()).0.into_signature(unix_seconds),
            author: self.author.0.into_signature(unix_seconds),
            message,
        })
    }
}

/// Create a commit from file changes, and compare and swap a ref to it.
#[utoipa::path(post, path = "/repos/{owner}/{name}/commits", request_body = CreateCommitRequest, responses(
    (status = 201, description = "Durable on a majority", body = CreatedCommit),
    (status = 200, description = "An earlier request with the same key and content created it", body = CreatedCommit),
))]
pub(crate) async fn create_commit(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    call.confirm_header_version(repository).await?;
    let (request, name, write) = parse_request(call).await?;
    let format = repository.get_object_format();
    // The attempt rejects an invalid value, which an earlier repository with another object format may have accepted.
    let old_oid = parse_oid_field(format, "old_oid", request.old_oid.as_deref()).unwrap_or(None);
    let attempt = apply_request(call, repository, &name, request, write.as_ref());
    let result = match &write {
        None => attempt.await,
        Some(write) => {
            // The new value is unknown, and only its presence decides a conflict.
            let update =
                RefUpdate { name: name.clone(), old_oid, new_oid: Some(format.to_hash_kind().null()) };
            run_keyed_write(call, repository, write, &[update], attempt).await
        }
    };
    let receipt = match (result, write) {
        (Ok(KeyedResult::Executed((oid, tree))), _) => {
            return Ok(build_commit_response(StatusCode::CREATED, oid, tree));
        }
        (Ok(KeyedResult::Repeated(receipt)), _) => receipt,
        // A duplicate needs none of the resources whose lack has caused a refusal.
        (Err(error), Some(write)) if !error.is_rejection() && !error.is_outcome_unknown() => {
            let Some(receipt) = repository.find_local_receipt(&name, write.digest)? else {
                return Err(error);
            };
            // The receipt of another header counts only if no earlier owner of the name has decided this one.
            if write.header_digest.is_some_and(|digest| receipt.header_digest != Some(digest))
                && Box::pin(repository.find_former_attempt(call.credential, &write)).await?.is_some()
            {
                return Err(error);
            }
            repository.read_refs([]).await?;
            Box::pin(repository.record_repetition(&write)).await?;
            confirm_repetition(call).await.map(|()| receipt)?
        }
        (Err(error), _) => return Err(error),
    };
    // The commit that this attempt has built was never stored.
    annotate_request(call.head, |entry| entry.set_update(&name, old_oid, receipt.oid));
    Ok(build_commit_response(StatusCode::OK, receipt.oid, receipt.tree))
}

pub(super) fn build_commit_response(status: StatusCode, oid: ObjectId, tree: ObjectId) -> Response {
    build_json_response(status, &CreatedCommit { oid: oid.to_string(), tree: tree.to_string() })
}

/// Returns the request, its ref, and its identity if it has a key. Fails unless the token permits it.
pub(super) async fn parse_request(
    call: &Call<'_>,
) -> Result<(CreateCommitRequest, RefName, Option<KeyedWrite>)> {
    let request: CreateCommitRequest = call.parse_json().await?;
    let name = parse_ref_name(&request.r#ref)?;
    call.claims.check_write(&name)?;
    let write = identify_request(call, &request, request.idempotency_key.as_deref(), &name).await?;
    Ok((request, name, write))
}

/// Returns the commit and its tree.
async fn apply_request(
    call: &Call<'_>,
    repository: &Repository,
    name: &RefName,
    request: CreateCommitRequest,
    write: Option<&KeyedWrite>,
) -> Result<KeyedResult<(ObjectId, ObjectId)>> {
    let parse_field = |field, value: &Option<String>| {
        parse_oid_field(repository.get_object_format(), field, value.as_deref())
    };
    let old_oid = parse_field("old_oid", &request.old_oid)?;
    let parent = parse_field("parent_oid", &request.parent_oid)?.or(old_oid);
    repository.check_current()?;
    let _pins = pin_inputs(repository, name, &request, old_oid, parent).await?;

    let task_repository = repository.clone();
    let reservation = call.server.budgets.request_memory.create_reservation(ShortagePolicy::WaitOrFail);
    let build_pack = move || {
        let reader = task_repository.get_reader().with_reservation(&reservation);
        Ok(build_commit(&reader, &request.into_commit_request(reader.get_object_format(), parent)?)?)
    };
    let commit @ BuiltCommit { oid, tree, .. } =
        call.server.blocking_tasks.run_commit_task(repository.get_id(), build_pack).await?;
    let update = RefUpdate { name: name.clone(), old_oid, new_oid: Some(oid) };
    let Some(write) = write else {
        apply_transaction(call, repository, &[update], Some(PackData::Memory(commit.pack))).await?;
        return Ok(KeyedResult::Executed((oid, tree)));
    };
    Ok(match apply_transaction_once(call, repository, &[update], Some(commit), write).await? {
        KeyedResult::Executed(()) => KeyedResult::Executed((oid, tree)),
        KeyedResult::Repeated(receipt) => KeyedResult::Repeated(receipt),
    })
}

/// Pins the parent and the reused blobs.
async fn pin_inputs(
    repository: &Repository,
    name: &RefName,
    request: &CreateCommitRequest,
    old_oid: Option<ObjectId>,
    parent: Option<ObjectId>,
) -> Result<Vec<Pin>> {
    let (blobs, mut pins) = (request.list_stored_blobs(repository.get_object_format())?, Vec::new());
    if let Some(oid) = parent {
        match pin_object(repository, oid).await? {
            Some(pin) => pins.push(pin),
            None => return Err(explain_missing_parent(repository, name, old_oid, oid).await?),
        }
    }
    let oids: Vec<_> = blobs.iter().map(|(_, oid)| *oid).collect();
    if !oids.is_empty()
        && let Some(pin) = pin_all_objects(repository, &oids).await?
    {
        pins.push(pin);
        return Ok(pins);
    }
    // Separate pins identify the missing blob.
    for (path, oid) in blobs {
        let Some(pin) = pin_object(repository, oid).await? else {
            let message = format!("change of {}: oid={oid} is not stored", quote_input(path.as_bytes()));
            return Err(Error::new(StatusCode::UNPROCESSABLE_ENTITY, "missing_object", message));
        };
        pins.push(pin);
    }
    Ok(pins)
}

/// Returns the rejection of a request whose parent is missing. A stale `old_oid` comes first, as for any update.
async fn explain_missing_parent(
    repository: &Repository,
    name: &RefName,
    expected: Option<ObjectId>,
    parent: ObjectId,
) -> Result<Error> {
    let snapshot = repository.read_refs([Selector::Name(name.clone())]).await?;
    let actual = snapshot.get_ref(name.as_str()).map(|target| target.oid);
    Ok(match actual == expected {
        true => refquorum_git::Error::MissingObject { oid: parent }.into(),
        false => Error::from_ref_error(name, &RefError::Stale { expected, actual }),
    })
}

/// Answers a proxied request that has committed `oid`, although its replica has stopped. One of `nodes` has the tree.
pub(crate) async fn describe_settled_commit(
    call: &Call<'_>,
    nodes: &[NodeId],
    oid: ObjectId,
) -> Result<Response> {
    let read_commit = async {
        let mut head = call.head.clone();
        let path = format!("{}/{oid}", head.uri.path().trim_end_matches('/'));
        (head.method, head.uri) = (Method::GET, path.parse().ok()?);
        head.extensions.clear();
        let read = Call { head: &head, failover: &Default::default(), body: Bytes::new(), ..*call };
        let create_request = || Ok(Request::new(create_full_body(Bytes::new())));
        let Forwarded::Response(response) = forward_call(&read, nodes, false, create_request).await.ok()?
        else {
            return None;
        };
        serde_json::from_slice::<CreatedCommit>(&response.into_body().collect().await.ok()?.to_bytes()).ok()
    };
    let message =
        || format!("the replica stopped after it had committed {oid}, and no other has returned its tree");
    let commit = read_commit.await.ok_or_else(|| ClusterError::OutcomeUnknown(message()))?;
    Ok(build_json_response(StatusCode::CREATED, &commit))
}
