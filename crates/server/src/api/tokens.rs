//! Issues and revokes tokens.

use std::time::Duration;

use http::StatusCode;
use refquorum_cluster::token_id::find_expiry_time;
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::json_object::JsonObject;
use super::parse_oid_field;
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_empty_response, build_json_response, build_response};
use crate::token::{Claims, Grant, RefPattern, WriteScope};

const DEFAULT_TTL_SECONDS: u64 = 3600;
const MAX_TTL_SECONDS: u64 = 10 * 366 * 24 * 3600;
const MAX_PATTERN_COUNT: usize = 64;
/// Keeps a token within the header limits of common clients and proxies.
const MAX_TOTAL_PATTERN_LENGTH: usize = 4096;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    /// `OWNER/NAME` of an existing repository. The token is valid only until that repository is renamed or deleted.
    repository: String,
    /// Full ref names, or prefixes that end in `*`. Without any, the token is read-only.
    #[serde(default)]
    write: Vec<String>,
    /// The default is 3600.
    ttl_seconds: Option<u64>,
    /// A commit that the client has. If the repository has it too, a push omits all that it reaches.
    base_oid: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct IssuedToken {
    token: String,
    /// Identifies the token without granting anything.
    id: String,
    /// Unix seconds, rounded up.
    expires_at: u64,
}

/// Issue a token for one repository. Needs an admin token.
#[utoipa::path(post, path = "/tokens", request_body = TokenRequest, responses(
    (status = 201, description = "Valid on every node", body = IssuedToken),
))]
pub(crate) async fn issue_token(call: &Call<'_>) -> Result<Response> {
    let request: TokenRequest = call.parse_json().await?;
    let name = RepositoryName::parse_str(&request.repository).map_err(Error::from_invalid)?;
    let ttl_seconds = request.ttl_seconds.unwrap_or(DEFAULT_TTL_SECONDS);
    if !(1..=MAX_TTL_SECONDS).contains(&ttl_seconds) {
        return Err(Error::from_invalid(format_args!(
            "ttl_seconds={ttl_seconds}, expected 1 to {MAX_TTL_SECONDS}"
        )));
    }
    if request.write.len() > MAX_PATTERN_COUNT
        || request.write.iter().map(String::len).sum::<usize>() > MAX_TOTAL_PATTERN_LENGTH
    {
        return Err(Error::from_invalid(format_args!(
            "write exceeds {MAX_PATTERN_COUNT} patterns or {MAX_TOTAL_PATTERN_LENGTH} bytes"
        )));
    }
    let patterns =
        request.write.iter().map(|pattern| RefPattern::parse_str(pattern)).collect::<Result<_>>()?;
    let repository = call.open_repository(&name).await?;
    let key = Some(repository.get_token_key());
    let grant = Grant::Repository { name, key, write_scope: WriteScope::new(patterns) };
    let ttl = Duration::from_secs(ttl_seconds);
    let now = call.server.cluster.context.measure_token_time(call.credential.get_expiry_rule(), ttl).await?;
    let mut claims = Claims::new(grant, ttl, now, call.server.cluster.context.compute_token_deadline(ttl));
    claims.base_oid =
        parse_oid_field(repository.get_object_format(), "base_oid", request.base_oid.as_deref())?;
    let token = IssuedToken {
        token: call.server.tokens.sign_claims(&claims),
        id: format!("{:032x}", claims.get_id()),
        expires_at: claims.get_expiry_time(),
    };
    Ok(build_json_response(StatusCode::CREATED, &token))
}

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Revocation {
    id: String,
    expires_at: u64,
}

#[derive(Serialize, ToSchema)]
struct RevocationList {
    revocations: Vec<Revocation>,
}

/// List the revoked tokens. Those that have expired may be omitted. Needs an admin token.
#[utoipa::path(get, path = "/tokens/revocations", responses(
    (status = 200, description = "Sorted by id", body = RevocationList),
))]
pub(crate) async fn list_revocations(call: &Call<'_>) -> Result<Response> {
    let listing = call.server.cluster.membership.list_revoked_tokens().await?;
    let write_json = move |_: &_, output: &mut dyn std::io::Write| {
        let build_entry = |(id, expires_at)| Revocation { id: format!("{id:032x}"), expires_at };
        output.write_all(br#"{"revocations":"#)?;
        let mut serializer = serde_json::Serializer::new(&mut *output);
        let entries = listing.iterate_tokens().map(build_entry);
        serde::Serializer::collect_seq(&mut serializer, entries).map_err(std::io::Error::from)?;
        Ok(output.write_all(b"}")?)
    };
    let repository = refquorum_types::RepositoryId::SYSTEM;
    let body =
        call.server.blocking_tasks.stream_output(&repository, call.request_id.as_str(), write_json).await?;
    Ok(build_response(StatusCode::OK, JSON_TYPE, body))
}

/// Has one of `token`, `id` and `revocations`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RevocationRequest {
    token: Option<String>,
    id: Option<String>,
    /// With `id`: the token's `expires_at`, after which the revocation is forgotten. Ids since 0.5.0 include it.
    expires_at: Option<u64>,
    /// Several tokens, as `GET /tokens/revocations` lists them.
    #[schema(value_type = Option<Vec<Revocation>>)]
    revocations: Option<Vec<JsonObject<Revocation>>>,
}

/// Revoke a token. Needs an admin token.
#[utoipa::path(post, path = "/tokens/revoke", request_body = RevocationRequest, responses(
    (status = 204, description = "Durable on a majority of every group. No node serves the token"),
))]
pub(crate) async fn revoke_token(call: &Call<'_>) -> Result<Response> {
    let request: RevocationRequest = call.parse_json().await?;
    let is_restore = request.revocations.is_some();
    call.server
        .cluster
        .membership
        .revoke_tokens(call.credential, &parse_revocation(call, request)?, is_restore)
        .await?;
    Ok(build_empty_response())
}

/// Makes a revocation with an unknown outcome take effect, even if the node that was to propose it has stopped.
pub(crate) async fn keep_revocation(call: &Call<'_>) {
    if let Ok(tokens) = call.parse_json().await.and_then(|request| parse_revocation(call, request)) {
        call.server.cluster.membership.keep_revocation(call.credential, &tokens).await;
    }
}

/// Returns the id and the expiry time of each token to revoke.
fn parse_revocation(call: &Call<'_>, request: RevocationRequest) -> Result<Vec<(u128, u64)>> {
    let parse_id = |id: String| {
        let id = u128::from_str_radix(&id, 16).ok().filter(|_| id.len() == 32);
        id.ok_or_else(|| Error::from_invalid("id is not 32 hexadecimal digits"))
    };
    match request {
        RevocationRequest { token: Some(token), id: None, expires_at: None, revocations: None } => {
            let claims = call.server.tokens.decode_token(token.trim());
            let claims = claims.ok_or_else(|| Error::from_invalid("token is not signed by a current key"))?;
            Ok(vec![(claims.get_id(), claims.get_expiry_time())])
        }
        RevocationRequest { token: None, id: Some(id), expires_at, revocations: None } => {
            let id = parse_id(id)?;
            Ok(vec![(id, expires_at.or(find_expiry_time(id)).unwrap_or(u64::MAX))])
        }
        RevocationRequest { token: None, id: None, expires_at: None, revocations: Some(revocations) } => {
            revocations
                .into_iter()
                .map(|JsonObject(Revocation { id, expires_at })| Ok((parse_id(id)?, expires_at)))
                .collect()
        }
        _ => Err(Error::from_invalid(
            "expected either token, or id with an optional expires_at, or revocations",
        )),
    }
}
