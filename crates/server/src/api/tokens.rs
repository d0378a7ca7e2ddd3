//! Issues and revokes tokens.

use std::time::Duration;

use http::StatusCode;
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::parse_oid_field;
use crate::action_log::TargetToken;
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{Response, build_empty_response, build_json_response};
use crate::token::{
    Claims, Grant, Operation, ServiceScope, WriteScope, get_unix_milliseconds, parse_patterns,
};

const DEFAULT_TTL_SECONDS: u64 = 3600;
const MAX_TTL_SECONDS: u64 = 10 * 366 * 24 * 3600;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    /// `OWNER/NAME` of an existing repository. The token is valid only until that repository is deleted.
    repository: String,
    /// Full ref names, or prefixes that end in `*`. Without any, the token can write no ref.
    #[serde(default)]
    write: Vec<String>,
    /// Branches on which the token may land changes without the right to write them, in the same form.
    #[serde(default)]
    land: Vec<String>,
    /// The default is 3600.
    ttl_seconds: Option<u64>,
    /// A commit that the client has. If the repository has it too, a push omits all that it reaches.
    base_oid: Option<String>,
    /// Recorded in the ref history and in events. Up to 128 bytes, without control characters.
    subject: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct IssuedToken {
    token: String,
    /// Identifies the token without granting anything.
    id: String,
    /// Unix seconds, rounded up.
    expires_at: u64,
}

/// Issue a token for one repository. Needs the operation `issue_tokens`.
#[utoipa::path(post, path = "/tokens", request_body = TokenRequest, responses(
    (status = 201, description = "Valid on every node", body = IssuedToken),
))]
pub(crate) async fn issue_token(call: &Call<'_>) -> Result<Response> {
    let request: TokenRequest = call.parse_json().await?;
    let name = RepositoryName::parse_str(&request.repository).map_err(Error::from_invalid)?;
    call.claims.check_operation(Operation::IssueTokens, Some(name.get_owner()))?;
    let ttl = parse_ttl(request.ttl_seconds)?;
    let write_scope = WriteScope::new(parse_patterns("write", &request.write)?);
    let land_scope = WriteScope::new(parse_patterns("land", &request.land)?);
    if let Some(pattern) = request.land.iter().find(|pattern| !pattern.starts_with("refs/heads/")) {
        return Err(Error::from_invalid(format_args!(
            "land pattern {pattern:?}, expected a branch under refs/heads/"
        )));
    }
    let repository = call.open_repository(&name).await?;
    repository.read_refs([]).await?;
    let key = Some(repository.get_token_key());
    let grant = Grant::Repository { name, key, write_scope };
    let mut claims = Claims::new(grant, ttl);
    claims.set_subject(request.subject.as_deref())?;
    claims.extension.land_scope = land_scope;
    claims.extension.base_oid =
        parse_oid_field(repository.get_object_format(), "base_oid", request.base_oid.as_deref())?;
    sign_token(call, claims)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ServiceTokenRequest {
    /// The owners whose repositories the token covers, or `*` for all.
    owners: Vec<String>,
    /// `write` and `issue_tokens` need `read`.
    operations: Vec<Operation>,
    /// The default is 3600.
    ttl_seconds: Option<u64>,
    /// Recorded in the logs, the ref history and events. Up to 128 bytes, without control characters.
    subject: Option<String>,
}

/// Issue a token for some operations on the repositories of some owners. Needs an admin token.
#[utoipa::path(post, path = "/tokens/service", request_body = ServiceTokenRequest, responses(
    (status = 201, description = "Valid on every node", body = IssuedToken),
))]
pub(crate) async fn issue_service_token(call: &Call<'_>) -> Result<Response> {
    let request: ServiceTokenRequest = call.parse_json().await?;
    let grant = Grant::Service(ServiceScope::new(request.owners, request.operations)?);
    let mut claims = Claims::new(grant, parse_ttl(request.ttl_seconds)?);
    claims.set_subject(request.subject.as_deref())?;
    sign_token(call, claims)
}

fn parse_ttl(ttl_seconds: Option<u64>) -> Result<Duration> {
    match ttl_seconds.unwrap_or(DEFAULT_TTL_SECONDS) {
        seconds @ 1..=MAX_TTL_SECONDS => Ok(Duration::from_secs(seconds)),
        seconds => {
            Err(Error::from_invalid(format_args!("ttl_seconds={seconds}, expected 1 to {MAX_TTL_SECONDS}")))
        }
    }
}

fn sign_token(call: &Call<'_>, mut claims: Claims) -> Result<Response> {
    claims.bind_to_issuer(call.claims)?;
    let token = IssuedToken {
        token: call.server.tokens.sign_claims(&claims),
        id: claims.format_id(),
        expires_at: claims.expiry_unix_milliseconds.div_ceil(1000),
    };
    let mut response = build_json_response(StatusCode::CREATED, &token);
    response
        .extensions_mut()
        .insert(TargetToken { id: claims.get_id(), repository: claims.get_repository().cloned() });
    Ok(response)
}

/// Has either `token` or `id`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RevocationRequest {
    token: Option<String>,
    id: Option<String>,
    /// With `id`: the token's `expires_at`, after which the revocation is forgotten. The default is in ten years.
    expires_at: Option<u64>,
}

/// Revoke a token. A service token with `issue_tokens` may revoke, by `token`, those for the repositories of its owners.
#[utoipa::path(post, path = "/tokens/revoke", request_body = RevocationRequest, responses(
    (status = 204, description = "Durable on a majority of every group. No node serves the token"),
))]
pub(crate) async fn revoke_token(call: &Call<'_>) -> Result<Response> {
    let (id, expires_at, repository) = match call.parse_json().await? {
        RevocationRequest { token: Some(token), id: None, expires_at: None } => {
            let claims = call.server.tokens.decode_token(token.trim());
            let claims = claims.ok_or_else(|| Error::from_invalid("token is not signed by a current key"))?;
            (
                claims.get_id(),
                claims.expiry_unix_milliseconds.div_ceil(1000),
                claims.get_repository().cloned(),
            )
        }
        RevocationRequest { token: None, id: Some(id), expires_at } => {
            let id = u128::from_str_radix(&id, 16).ok().filter(|_| id.len() == 32);
            let id = id.ok_or_else(|| Error::from_invalid("id is not 32 hexadecimal digits"))?;
            (id, expires_at.unwrap_or(get_unix_milliseconds() / 1000 + MAX_TTL_SECONDS), None)
        }
        _ => return Err(Error::from_invalid("expected either token, or id with an optional expires_at")),
    };
    match &repository {
        Some(name) => call.claims.check_operation(Operation::IssueTokens, Some(name.get_owner()))?,
        None => call.claims.check_admin()?,
    }
    call.server.cluster.membership.revoke_token(id, expires_at).await?;
    let mut response = build_empty_response();
    response.extensions_mut().insert(TargetToken { id, repository });
    Ok(response)
}
