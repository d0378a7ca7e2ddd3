//! Lands a stored commit on a branch.

use http::StatusCode;
use refquorum_cluster::{KeyedWrite, LandingRequest, LandingResult, RefError, Repository, RequestDigest};
use refquorum_git::merge::{Change, LandingMethod};
use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::keyed_writes::{KeyedResult, identify_request, run_keyed_write};
use super::{parse_oid_field, parse_ref_name};
use crate::audit_log::{NoEffect, annotate_request};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{Response, build_json_response};
use crate::token::redact_tokens;

const MAX_MESSAGE_LENGTH: usize = 64 << 10;
/// A line of a push's report has at most 64 KiB.
const MAX_DESCRIPTION_LENGTH: usize = 4096;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MergeRequest {
    /// The full name of the branch.
    target: String,
    source_oid: String,
    /// `rebase`, which is the default, `squash` or `merge`.
    method: Option<String>,
    /// For a squash, the default is the message of the source. For a merge, it names the source. A rebase takes none.
    message: Option<String>,
    /// The request fails with `stale_ref` unless this is the tip.
    old_oid: Option<String>,
    /// Computes the result, and stores nothing.
    dry_run: Option<bool>,
    /// 1 to 128 visible ASCII characters. Without a key, requests that differ at most in `dry_run` are repetitions.
    idempotency_key: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct LandedChange {
    /// The tip of the branch directly after the change.
    oid: String,
    /// The last 100 commits of the source that a rebase has omitted because the branch had them. Absent if there are
    /// none, and for a repetition.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    skipped_oids: Vec<String>,
}

/// Checks the parameters that a push and the API share.
pub(crate) fn build_change(
    source: ObjectId,
    method: Option<&str>,
    message: Option<String>,
) -> Result<Change> {
    let method = match method.map(|method| method.trim().to_ascii_lowercase()).as_deref() {
        None | Some("rebase") => LandingMethod::Rebase,
        Some("squash") => LandingMethod::Squash,
        Some("merge") => LandingMethod::Merge,
        Some(_) => {
            let method: String = redact_tokens(method.unwrap_or_default()).chars().take(100).collect();
            return Err(Error::from_invalid(format_args!(
                "method={method:?}, expected rebase, squash or merge"
            )));
        }
    };
    match &message {
        Some(_) if method == LandingMethod::Rebase => Err(Error::from_invalid(
            "message: a rebase keeps the messages of its commits; use method=squash or method=merge",
        )),
        Some(text) if text.trim().is_empty() || text.len() > MAX_MESSAGE_LENGTH || text.contains('\0') => {
            Err(Error::from_invalid(format_args!(
                "message: expected 1 to {MAX_MESSAGE_LENGTH} bytes of text without a NUL byte"
            )))
        }
        _ => Ok(Change { source, method, message, is_dry_run: false }),
    }
}

/// Returns the tip before the change if the request has moved it, the tip after the change, and the skipped commits.
pub(crate) fn convert_result(
    target: &RefName,
    result: LandingResult,
) -> Result<(Option<ObjectId>, ObjectId, Vec<ObjectId>)> {
    Err(match result {
        LandingResult::Landed { old_oid, new_oid } => return Ok((Some(old_oid), new_oid, Vec::new())),
        LandingResult::Unchanged(oid) => return Ok((None, oid, Vec::new())),
        LandingResult::Skipped { old_oid, new_oid, skipped_oids } => {
            return Ok((old_oid, new_oid, skipped_oids));
        }
        LandingResult::Conflict(paths) => {
            let paths: Vec<_> = paths.iter().map(|path| String::from_utf8_lossy(path).into_owned()).collect();
            let quoted_paths: Vec<_> = paths.iter().map(|path| format!("{path:?}")).collect();
            let mut message = format!("merge conflict with {target} in {}", quoted_paths.join(", "));
            message.truncate(message.floor_char_boundary(MAX_DESCRIPTION_LENGTH));
            Error::MergeConflict { message, paths }
        }
        LandingResult::MissingTarget => {
            Error::from_not_found("ref_not_found", format_args!("ref {target} not found"))
        }
        LandingResult::LimitExceeded(message) => {
            Error::new(StatusCode::UNPROCESSABLE_ENTITY, "limit_exceeded", message)
        }
        LandingResult::MissingObject(oid) => Error::from_ref_error(target, &RefError::MissingObject { oid }),
        LandingResult::Stale { expected, actual } => {
            Error::from_ref_error(target, &RefError::Stale { expected, actual })
        }
        LandingResult::ReadOnly => Error::from_ref_error(target, &RefError::ReadOnly),
    })
}

/// Land a commit on a branch by a rebase, a squash or a merge. Needs a `land` or `write` pattern for the branch.
#[utoipa::path(post, path = "/repos/{owner}/{name}/merges", request_body = MergeRequest, responses(
    (status = 201, description = "Durable on a majority", body = LandedChange),
    (status = 200, description = "A repetition, a dry run, or a change of which the branch had all", body = LandedChange),
))]
pub(crate) async fn create_merge(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    call.confirm_header_version(repository).await?;
    let ParsedMerge { request, target, is_dry_run, key_digest, write } = parse_request(call).await?;
    let header_digest = write.as_ref().and_then(|write| write.header_digest);
    // The attempt rejects an invalid oid, which an earlier repository with another object format may have accepted.
    let request = parse_change(repository, request).map(|(change, old_oid)| {
        annotate_request(call.head, |entry| {
            entry.no_effect = is_dry_run.then_some(NoEffect::DryRun);
            entry.set_update(&target, old_oid, change.source);
        });
        let change = Change { is_dry_run, ..change };
        LandingRequest { target: target.clone(), change, old_oid, key_digest, header_digest }
    });
    repository.check_current()?;
    let (landings, lost_nodes) = (&call.server.cluster.landings, &call.failover.lost_nodes);
    let attempt = async {
        let result =
            landings.land_change(repository, call.build_writer(), request?, None, lost_nodes).await?;
        let result @ (old_oid, ..) = convert_result(&target, result)?;
        if let (Some(write), None) = (&write, old_oid) {
            Box::pin(repository.record_repetition(write)).await?;
        }
        Ok(KeyedResult::Executed(result))
    };
    let result = match &write {
        Some(write) => run_keyed_write(call, repository, write, &[], attempt).await?,
        None => attempt.await?,
    };
    let (old_oid, oid, skipped_oids) = match result {
        KeyedResult::Executed(result) => result,
        KeyedResult::Repeated(receipt) => (None, receipt.oid, Vec::new()),
    };
    if !is_dry_run {
        annotate_request(call.head, |entry| entry.set_landing_result(&target, old_oid, oid));
    }
    let status = if old_oid.is_some() { StatusCode::CREATED } else { StatusCode::OK };
    Ok(build_merge_response(status, oid, &skipped_oids))
}

/// Returns the change of `request`, and its `old_oid`.
fn parse_change(repository: &Repository, request: MergeRequest) -> Result<(Change, Option<ObjectId>)> {
    let parse_field = |field, value| parse_oid_field(repository.get_object_format(), field, value);
    let source = parse_field("source_oid", Some(&request.source_oid))?.expect("the value is present");
    let old_oid = parse_field("old_oid", request.old_oid.as_deref())?;
    Ok((build_change(source, request.method.as_deref(), request.message)?, old_oid))
}

pub(super) fn build_merge_response(status: StatusCode, oid: ObjectId, skipped_oids: &[ObjectId]) -> Response {
    let skipped_oids = skipped_oids.iter().map(ObjectId::to_string).collect();
    build_json_response(status, &LandedChange { oid: oid.to_string(), skipped_oids })
}

struct ParsedMerge {
    request: MergeRequest,
    target: RefName,
    is_dry_run: bool,
    key_digest: Option<RequestDigest>,
    write: Option<KeyedWrite>,
}

/// Fails unless the token permits the request.
async fn parse_request(call: &Call<'_>) -> Result<ParsedMerge> {
    let mut request: MergeRequest = call.parse_json().await?;
    let target = parse_ref_name(&request.target).ok().filter(|name| name.as_str().starts_with("refs/heads/"));
    let target = target.ok_or_else(|| {
        let value: String = redact_tokens(&request.target).chars().take(200).collect();
        Error::from_invalid(format_args!("target={value:?}, expected a valid name under refs/heads/"))
    })?;
    call.claims.check_land(&target)?;
    let is_dry_run = request.dry_run.take().unwrap_or(false);
    let write = identify_request(call, &request, request.idempotency_key.as_deref(), &target).await?;
    let key_digest = write.as_ref().map(|write| write.digest);
    // The rejection of a dry run does not bind the merge that has the same key.
    let write = write.filter(|_| !is_dry_run).map(|write| KeyedWrite { is_landing: true, ..write });
    Ok(ParsedMerge { request, target, is_dry_run, key_digest, write })
}

pub(super) async fn identify_merge(call: &Call<'_>) -> Result<Option<KeyedWrite>> {
    Ok(parse_request(call).await?.write)
}
