//! Issues and revokes tokens.

use std::time::Duration;

use http::StatusCode;
use refquorum_cluster::token_id::{find_deadline, find_expiry_time};
use refquorum_types::{ClusterVersion, RepositoryName, Subject};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::json_object::JsonObject;
use super::parse_oid_field;
use crate::audit_log::annotate_request;
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_empty_response, build_json_response, build_response};
use crate::token::{
    Claims, Grant, Operation, ServiceScope, WriteScope, check_pattern_limits, parse_patterns, redact_tokens,
};

const DEFAULT_TTL_SECONDS: u64 = 3600;
const MAX_TTL_SECONDS: u64 = 10 * 366 * 24 * 3600;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    /// `OWNER/NAME` of an existing repository. The token is valid only until that repository is renamed or deleted.
    repository: String,
    /// Full ref names, or prefixes that end in `*`. Without any, the token writes no ref.
    #[serde(default)]
    write: Vec<String>,
    /// The branches on which the token may land changes without the right to write them, in the same form.
    #[serde(default)]
    land: Vec<String>,
    /// Names the holder in the ref history, in events and in the audit log. 1 to 128 bytes without control characters.
    subject: Option<String>,
    /// The default is 3600.
    ttl_seconds: Option<u64>,
    /// A commit that the client has. If the repository has it too, a push omits all that it reaches.
    base_oid: Option<String>,
    /// Saves a push its second connection: it executes only on that of its advertisement. Not for use behind an HTTP proxy.
    #[serde(default)]
    single_connection: bool,
}

#[derive(Serialize, ToSchema)]
struct IssuedToken {
    token: String,
    /// Identifies the token without granting anything.
    id: String,
    /// Unix seconds, rounded up.
    expires_at: u64,
}

/// Issue a token for one repository. Needs an admin token or the operation `issue_tokens`.
#[utoipa::path(post, path = "/tokens", request_body = TokenRequest, responses(
    (status = 201, description = "Valid on every node", body = IssuedToken),
))]
pub(crate) async fn issue_token(call: &Call<'_>) -> Result<Response> {
    let request: TokenRequest = call.parse_json().await?;
    let name = RepositoryName::parse_str(&request.repository).map_err(Error::from_invalid)?;
    annotate_request(call.head, |entry| entry.set_repository(name.as_str()));
    call.claims.check_operation(Operation::IssueTokens, Some(name.get_owner()))?;
    if !(request.write.is_empty() && request.land.is_empty()) {
        call.claims.check_operation(Operation::Write, Some(name.get_owner()))?;
    }
    let ttl = parse_ttl(request.ttl_seconds)?;
    let patterns = parse_patterns("write", &request.write)?;
    let (land_scope, subject) = (parse_land_scope(&request)?, parse_subject(request.subject.as_deref())?);
    let repository = call.open_repository(&name).await?;
    if subject.is_some() || !request.land.is_empty() || request.single_connection {
        call.server
            .cluster
            .context
            .require_version(ClusterVersion::V7, "a token with subject, land or single_connection")?;
    }
    let key = Some(repository.get_token_key());
    let grant = Grant::Repository { name, key, write_scope: WriteScope::new(patterns) };
    let mut claims = build_claims(call, grant, ttl).await?;
    (claims.extension.land_scope, claims.extension.subject) = (land_scope, subject);
    claims.extension.is_single_connection = request.single_connection;
    claims.base_oid =
        parse_oid_field(repository.get_object_format(), "base_oid", request.base_oid.as_deref())?;
    Ok(build_token_response(call, &claims))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ServiceTokenRequest {
    /// Up to 32 owners whose repositories the token covers, or `*` for all.
    owners: Vec<String>,
    /// Any of `read`, `write`, `issue_tokens`, `create`, `rename`, `configure` and `delete`. `write` and `issue_tokens`
    /// need `read`.
    #[schema(value_type = Vec<String>)]
    operations: Vec<Operation>,
    /// The default is 3600.
    ttl_seconds: Option<u64>,
    /// Names the holder in the ref history, in events and in the audit log. 1 to 128 bytes without control characters.
    subject: Option<String>,
}

/// Issue a token for some operations on all repositories of some owners. Needs an admin token and cluster version 7.
#[utoipa::path(post, path = "/tokens/service", request_body = ServiceTokenRequest, responses(
    (status = 201, description = "Valid on every node", body = IssuedToken),
))]
pub(crate) async fn issue_service_token(call: &Call<'_>) -> Result<Response> {
    let request: ServiceTokenRequest = call.parse_json().await?;
    let grant = Grant::Service(ServiceScope::new(request.owners, request.operations)?);
    let (ttl, subject) = (parse_ttl(request.ttl_seconds)?, parse_subject(request.subject.as_deref())?);
    call.server.cluster.context.require_version(ClusterVersion::V7, "a service token")?;
    let mut claims = build_claims(call, grant, ttl).await?;
    claims.extension.subject = subject;
    Ok(build_token_response(call, &claims))
}

fn parse_ttl(ttl_seconds: Option<u64>) -> Result<Duration> {
    match ttl_seconds.unwrap_or(DEFAULT_TTL_SECONDS) {
        seconds @ 1..=MAX_TTL_SECONDS => Ok(Duration::from_secs(seconds)),
        seconds => {
            Err(Error::from_invalid(format_args!("ttl_seconds={seconds}, expected 1 to {MAX_TTL_SECONDS}")))
        }
    }
}

async fn build_claims(call: &Call<'_>, grant: Grant, ttl: Duration) -> Result<Claims> {
    let context = &call.server.cluster.context;
    let now = context.measure_token_time(call.credential.get_expiry_rule(), ttl).await?;
    let mut claims = call.claims.issue_claims(grant, ttl, now, |ttl| context.compute_token_deadline(ttl));
    // A token that has passed it on shows that the version is active, even if this node lags.
    claims.admin_id.take_if(|_| call.claims.is_admin() && !context.has_version(ClusterVersion::V8));
    claims.generation = context.get_token_generation();
    Ok(claims)
}

fn build_token_response(call: &Call<'_>, claims: &Claims) -> Response {
    annotate_request(call.head, |entry| entry.set_target_token(claims.get_id()));
    let token = IssuedToken {
        token: call.server.tokens.sign_claims(claims),
        id: format!("{:032x}", claims.get_id()),
        expires_at: claims.get_expiry_time(),
    };
    build_json_response(StatusCode::CREATED, &token)
}

fn parse_land_scope(request: &TokenRequest) -> Result<WriteScope> {
    let patterns = parse_patterns("land", &request.land)?;
    check_pattern_limits("write with land", &[&request.write[..], &request.land].concat())?;
    match patterns.iter().find(|pattern| !pattern.as_str().starts_with("refs/heads/")) {
        Some(pattern) => Err(Error::from_invalid(redact_tokens(&format!(
            "invalid land pattern \"{pattern}\", expected branches under refs/heads/"
        )))),
        None => Ok(WriteScope::new(patterns)),
    }
}

/// Every reader of a repository sees a subject, so it must not be a token.
fn parse_subject(text: Option<&str>) -> Result<Option<Subject>> {
    if text.is_some_and(|text| redact_tokens(text) != text) {
        return Err(Error::from_invalid("subject contains a token"));
    }
    text.map(Subject::parse_str).transpose().map_err(Error::from_invalid)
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
    /// Accepted with `id`, and ignored. Ids since 0.5.0 include the expiry.
    expires_at: Option<u64>,
    /// Several tokens, as `GET /tokens/revocations` lists them.
    #[schema(value_type = Option<Vec<Revocation>>)]
    revocations: Option<Vec<JsonObject<Revocation>>>,
}

/// Revoke a token. Needs an admin token, or for the `token` of a repository the operation `issue_tokens`.
#[utoipa::path(post, path = "/tokens/revoke", request_body = RevocationRequest, responses(
    (status = 204, description = "Durable on a majority of every group. No node serves the token"),
))]
pub(crate) async fn revoke_token(call: &Call<'_>) -> Result<Response> {
    let request: RevocationRequest = call.parse_json().await?;
    let is_restore = request.revocations.is_some();
    let (membership, tokens) = (&call.server.cluster.membership, parse_revocation(call, request)?);
    if !call.claims.is_admin() {
        tokens.iter().try_for_each(|token| membership.admit_revocation(call.claims.get_id(), *token))?;
    }
    membership.revoke_tokens(call.credential, &tokens, is_restore).await?;
    Ok(build_empty_response())
}

/// Makes a revocation with an unknown outcome take effect, even if the node that was to propose it has stopped.
pub(crate) async fn keep_revocation(call: &Call<'_>) {
    if let Ok(tokens) = call.parse_json().await.and_then(|request| parse_revocation(call, request)) {
        call.server.cluster.membership.keep_revocation(call.credential, &tokens).await;
    }
}

/// Returns the time until which the revocation of a token must last. An admin token may have issued tokens until its expiry.
fn compute_revocation_end(call: &Call<'_>, expires_at: u64, may_be_admin: bool) -> u64 {
    // The list of version 6 is too small for such entries, and no token of that version records its issuer.
    let has_log = call.server.cluster.context.has_prepared_version(ClusterVersion::V7);
    expires_at.saturating_add(if may_be_admin && has_log { MAX_TTL_SECONDS } else { 0 })
}

/// Returns the id of each token to revoke, and the end of its revocation.
fn parse_revocation(call: &Call<'_>, request: RevocationRequest) -> Result<Vec<(u128, u64)>> {
    let parse_id = |id: String| {
        let id = u128::from_str_radix(&id, 16).ok().filter(|_| id.len() == 32);
        id.ok_or_else(|| Error::from_invalid("id is not 32 hexadecimal digits"))
    };
    // No admin token has a deadline.
    let find_end =
        |id| Some(compute_revocation_end(call, find_expiry_time(id)?, find_deadline(id).is_none()));
    // An id does not show whose token it is.
    if request.token.is_none() {
        call.claims.check_admin()?;
    }
    match request {
        RevocationRequest { token: Some(token), id: None, expires_at: None, revocations: None } => {
            let claims = call.server.tokens.decode_token(token.trim());
            let claims = claims.ok_or_else(|| Error::from_invalid("token is not signed by a current key"))?;
            annotate_request(call.head, |entry| entry.set_target_token(claims.get_id()));
            match claims.get_repository_name() {
                Some(name) => call.claims.check_operation(Operation::IssueTokens, Some(name.get_owner()))?,
                None => call.claims.check_admin()?,
            }
            Ok(vec![(
                claims.get_id(),
                compute_revocation_end(call, claims.get_expiry_time(), claims.is_admin()),
            )])
        }
        RevocationRequest { token: None, id: Some(id), expires_at: _, revocations: None } => {
            let id = parse_id(id)?;
            annotate_request(call.head, |entry| entry.set_target_token(id));
            Ok(vec![(id, find_end(id).unwrap_or(u64::MAX))])
        }
        RevocationRequest { token: None, id: None, expires_at: None, revocations: Some(revocations) } => {
            revocations
                .into_iter()
                .map(|JsonObject(Revocation { id, expires_at })| {
                    parse_id(id).map(|id| (id, expires_at.max(find_end(id).unwrap_or(0))))
                })
                .collect()
        }
        _ => Err(Error::from_invalid(
            "expected either token, or id with an optional expires_at, or revocations",
        )),
    }
}
