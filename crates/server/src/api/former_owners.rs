//! Answers the duplicate of a ref write with `Idempotency-Key` whose repository has lost the requested name.

use http::StatusCode;
use refquorum_cluster::{ReceiptOwner, Repository};
use refquorum_types::{ClusterVersion, RepositoryName};
use serde::Deserialize;
use serde_json::json;

use super::parse_ref_name;
use super::refs::build_transaction_response;
use crate::call::Call;
use crate::error::Result;
use crate::idempotency::IDEMPOTENCY_KEY_HEADER;
use crate::response::{Response, build_json_response};
use crate::route::RepositoryRoute;

/// The fields of a commit, a merge or a ref transaction that name its refs.
#[derive(Deserialize)]
struct WrittenRefs {
    #[serde(alias = "target")]
    r#ref: Option<String>,
    #[serde(default)]
    updates: Vec<UpdatedRef>,
}

#[derive(Deserialize)]
struct UpdatedRef {
    name: String,
}

/// Returns the result of an attempt that has committed in an earlier owner of `name`. `repository` is the present one.
/// Call it before the request can take effect, and before it gets 404.
pub(crate) async fn find_former_result(
    call: &Call<'_>,
    name: &RepositoryName,
    route: RepositoryRoute<'_>,
    repository: Option<&Repository>,
) -> Result<Option<Response>> {
    use RepositoryRoute::*;
    let cluster = &call.server.cluster;
    if !matches!(route, UpdateRefs | CreateCommit | CreateMerge)
        || !call.head.headers.contains_key(IDEMPOTENCY_KEY_HEADER)
        || !cluster.context.has_version(ClusterVersion::V8)
    {
        return Ok(None);
    }
    let owners = match repository {
        Some(repository) if call.claims.check_push().is_ok() => {
            Box::pin(repository.record_receipt_owner(call.credential)).await?
        }
        Some(_) => return Ok(None),
        None => Box::pin(cluster.repositories.list_receipt_owners(name)).await?,
    };
    if owners.is_empty() { Ok(None) } else { Box::pin(search_owners(call, name, route, &owners)).await }
}

async fn search_owners(
    call: &Call<'_>,
    name: &RepositoryName,
    route: RepositoryRoute<'_>,
    owners: &[ReceiptOwner],
) -> Result<Option<Response>> {
    // No attempt of a malformed request has committed, and its handler has the precise message.
    let request = match call.parse_json::<WrittenRefs>().await {
        Err(error) if error.is_rejection() => return Ok(None),
        result => result?,
    };
    let names = request.r#ref.iter().chain(request.updates.iter().map(|update| &update.name));
    let names: Vec<_> = names.map(|name| parse_ref_name(name)).collect::<Result<_>>().unwrap_or_default();
    let (Some(first_name), Some(digest)) = (names.first(), call.compute_digest().await?) else {
        return Ok(None);
    };
    let (repositories, is_landing) =
        (&call.server.cluster.repositories, route == RepositoryRoute::CreateMerge);
    let Some(receipt) = repositories.find_former_receipt(owners, first_name, is_landing, digest).await?
    else {
        return Ok(None);
    };
    for name in &names {
        if is_landing { call.claims.check_land(name)? } else { call.claims.check_write(name)? }
    }
    repositories.check_revocation(call.credential, Some(name)).await?;
    call.confirm_expiry().await?;
    let (oid, tree) = (receipt.oid.to_string(), receipt.tree.to_string());
    Ok(Some(match route {
        RepositoryRoute::UpdateRefs => build_transaction_response(names.len()),
        RepositoryRoute::CreateMerge => build_json_response(StatusCode::OK, &json!({"oid": oid})),
        _ => build_json_response(StatusCode::OK, &json!({"oid": oid, "tree": tree})),
    }))
}
