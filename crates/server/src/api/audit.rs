//! Reports the refs that stock Git cannot clone.

use http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;

use crate::call::{Call, parse_repository_name};
use crate::error::Result;
use crate::response::{Response, build_json_response};

#[derive(Serialize, ToSchema)]
struct UnclonableRefList {
    /// The first 100.
    refs: Vec<UnclonableRef>,
    /// Whether the called replica knows of a damaged object. Only `audit=true` lists the refs that reach one.
    has_damaged_objects: bool,
}

#[derive(Serialize, ToSchema)]
struct UnclonableRef {
    name: String,
    oid: String,
    /// The defect of the name, or of an object that the ref reaches.
    reason: String,
    /// Whether only the ref history has `oid`, which lacks an object. That affects no clone.
    is_former_value: bool,
}

/// List the refs whose names or objects a push could no longer create. Needs an admin token.
#[utoipa::path(get, path = "/repos/{owner}/{name}/unclonable-refs", params(
    ("audit" = Option<bool>, Query, description = "Read all reachable objects and verify their hashes, even if \
        the called replica has already found the repository clonable"),
), responses((status = 200, description = "The refs", body = UnclonableRefList)))]
pub(crate) async fn list_unclonable_refs(call: &Call<'_>, name: &str) -> Result<Response> {
    let repository = call.open_called_replica(&parse_repository_name(name)?).await?;
    let findings = match call.parse_parameter("audit")?.unwrap_or_default() {
        true => match repository.list_damaged_refs().await? {
            findings if findings.is_empty() => repository.audit_refs().await?,
            // The audit may fail to read those objects.
            findings => findings,
        },
        false => repository.list_unclonable_refs().await?,
    };
    let convert_finding =
        |refquorum_cluster::UnclonableRef { name, oid, reason, history_version, .. }| UnclonableRef {
            name: name.to_string(),
            oid: oid.to_string(),
            reason,
            is_former_value: history_version.is_some(),
        };
    let refs = findings.into_iter().map(convert_finding).collect();
    Ok(build_json_response(
        StatusCode::OK,
        &UnclonableRefList { refs, has_damaged_objects: repository.has_damaged_objects() },
    ))
}
