//! Lands a stored commit on a branch.

use http::StatusCode;
use refquorum_cluster::Repository;
use refquorum_git::landing::{Change, ChangeResult, LandingMethod};
use refquorum_types::RefName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::commits::check_idempotency_key;
use super::{confirm_error, parse_oid_field, parse_ref_name};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{Response, build_json_response};

const MAX_MESSAGE_LENGTH: usize = 64 << 10;
/// A line of a push's report has at most 64 KiB.
const MAX_DESCRIPTION_LENGTH: usize = 4096;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MergeRequest {
    /// The full name of the branch.
    target: String,
    source_oid: String,
    /// `rebase`, which is the default, `squash` or `merge`.
    method: Option<String>,
    /// For a squash, the default is the message of the source. For a merge, it names the source.
    message: Option<String>,
    /// 1 to 128 visible ASCII characters. Without it, all requests with this target and source are the same request.
    idempotency_key: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct LandedChange {
    /// The tip of the branch directly after the change.
    oid: String,
}

#[derive(Serialize, ToSchema)]
struct ConflictResponse {
    error: ConflictDetail,
}

#[derive(Serialize, ToSchema)]
struct ConflictDetail {
    /// `merge_conflict`
    code: &'static str,
    message: String,
    /// The first 100 paths. Bytes that are not UTF-8 are replaced.
    paths: Vec<String>,
}

pub(crate) fn parse_method(text: &str) -> Result<LandingMethod> {
    match text.trim().to_ascii_lowercase().as_str() {
        "rebase" => Ok(LandingMethod::Rebase),
        "squash" => Ok(LandingMethod::Squash),
        "merge" => Ok(LandingMethod::Merge),
        _ => Err(Error::from_invalid(format_args!("method={text:?}, expected rebase, squash or merge"))),
    }
}

pub(crate) fn check_message(method: LandingMethod, message: Option<&str>) -> Result<()> {
    match message {
        Some(_) if method == LandingMethod::Rebase => {
            Err(Error::from_invalid("a rebase keeps the messages of its commits; use method squash or merge"))
        }
        Some(text) if text.trim().is_empty() || text.len() > MAX_MESSAGE_LENGTH || text.contains('\0') => {
            Err(Error::from_invalid(format_args!(
                "message: expected 1 to {MAX_MESSAGE_LENGTH} bytes without a NUL byte"
            )))
        }
        _ => Ok(()),
    }
}

/// Returns one line.
pub(crate) fn describe_conflict(target: &RefName, paths: &[Vec<u8>]) -> String {
    let paths: Vec<_> = paths.iter().map(|path| format!("{:?}", String::from_utf8_lossy(path))).collect();
    let mut description = format!("merge conflict with {target} in {}", paths.join(", "));
    description.truncate(description.floor_char_boundary(MAX_DESCRIPTION_LENGTH));
    description
}

/// Land a commit on a branch by a rebase, a squash or a merge. Needs a `land` or `write` pattern for the branch.
#[utoipa::path(post, path = "/repos/{owner}/{name}/merges", request_body = MergeRequest, responses(
    (status = 201, description = "Durable on a majority, by this request or an equal earlier one", body = LandedChange),
    (status = 409, description = "The change conflicts with the branch, and has not landed", body = ConflictResponse),
))]
pub(crate) async fn create_merge(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let MergeRequest { target, source_oid, method, message, idempotency_key } = call.parse_json().await?;
    let target = parse_ref_name(&target)?;
    if !target.as_str().starts_with("refs/heads/") {
        return Err(Error::from_invalid(format_args!("target={target}, expected a name under refs/heads/")));
    }
    call.claims.check_land(&target)?;
    let method = method.as_deref().map_or(Ok(LandingMethod::default()), parse_method)?;
    check_message(method, message.as_deref())?;
    idempotency_key.as_deref().map(check_idempotency_key).transpose()?;
    let source = match parse_oid_field(repository.get_object_format(), "source_oid", Some(&source_oid)) {
        Ok(source) => source.ok_or_else(|| Error::from_invalid("source_oid is the null oid"))?,
        Err(error) => return Err(confirm_error(repository, error).await),
    };
    repository.check_current()?;
    let change = Change { source, method, message };
    match repository.land_change(&target, change, idempotency_key.as_deref(), None).await? {
        Some(ChangeResult::Landed(oid)) => {
            Ok(build_json_response(StatusCode::CREATED, &LandedChange { oid: oid.to_string() }))
        }
        Some(ChangeResult::Conflict(paths)) => {
            let message = describe_conflict(&target, &paths);
            let paths = paths.iter().map(|path| String::from_utf8_lossy(path).into_owned()).collect();
            let error = ConflictDetail { code: "merge_conflict", message, paths };
            Ok(build_json_response(StatusCode::CONFLICT, &ConflictResponse { error }))
        }
        None => Err(Error::from_not_found("ref_not_found", format_args!("ref {target} not found"))),
    }
}
