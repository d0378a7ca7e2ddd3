//! Identifies repeated requests, by the header `Idempotency-Key` or by their signature.

use std::time::Duration;

use http::header::RETRY_AFTER;
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body_util::BodyExt;
use refquorum_cluster::{CatalogRequest, Error as ClusterError, Repository, RequestDigest};
use refquorum_config::SIGNATURE_HEADER;
use refquorum_types::ClusterVersion;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::body::RequestBody;
use crate::call::{Call, parse_json_body};
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_error_response, build_ok_response};
use crate::route::{AdminRoute, RepositoryRoute, Route};
use crate::state::Server;

pub(crate) const IDEMPOTENCY_KEY_HEADER: HeaderName = HeaderName::from_static("idempotency-key");
/// Has the value `refused` in a 504 whose own attempt had no effect.
const ATTEMPT_HEADER: HeaderName = HeaderName::from_static("refquorum-attempt");
const MAX_KEY_LENGTH: usize = 128;
/// Bounds the wait for the body of a commit that was refused before its first read.
const REFUSED_BODY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn check_key(field: &str, key: &[u8]) -> Result<()> {
    match (1..=MAX_KEY_LENGTH).contains(&key.len()) && key.iter().all(u8::is_ascii_graphic) {
        true => Ok(()),
        false => Err(Error::from_invalid(format_args!(
            "{field}: expected 1 to {MAX_KEY_LENGTH} visible ASCII characters"
        ))),
    }
}

impl Route<'_> {
    pub fn accepts_idempotency_key(self) -> bool {
        use {AdminRoute::*, RepositoryRoute::*};
        matches!(
            self,
            Self::Repository(_, UpdateRefs | CreateCommit | CreateMerge)
                | Self::Admin(
                    CreateRepository(_)
                        | UpdateRepository(_)
                        | RenameRepository(_)
                        | DeleteRepository(_)
                        | UndeleteRepository(_)
                )
        )
    }

    /// Rejects the header on a route that has an effect and would repeat it.
    pub fn check_idempotency_key(self, headers: &HeaderMap) -> Result<()> {
        let has_effect = self.is_write()
            || matches!(self, Self::Admin(AdminRoute::IssueToken | AdminRoute::IssueServiceToken));
        match has_effect && !self.accepts_idempotency_key() && headers.contains_key(IDEMPOTENCY_KEY_HEADER) {
            true => Err(Error::from_invalid("this route does not support the header Idempotency-Key")),
            false => Ok(()),
        }
    }
}

/// Returns whether the body of a commit or a merge has the field `idempotency_key`, or `None` if that is unknown.
async fn has_key_field(server: &Server, head: &Parts, body: &mut RequestBody) -> Option<bool> {
    #[derive(Deserialize)]
    struct KeyField {
        idempotency_key: Option<IgnoredAny>,
    }
    let content = match body.content.take() {
        Some(content) => content,
        None => {
            body.select_encoding(&head.headers).ok()?;
            let read =
                body.read_to_end(&server.budgets.request_memory, server.get_limits().max_request_size, 0);
            tokio::time::timeout(REFUSED_BODY_TIMEOUT, read).await.ok()?.ok()?
        }
    };
    Some(parse_json_body::<KeyField>(server, content).await.ok()?.idempotency_key.is_some())
}

/// Reports the `refusal` of a request that may have a key as an unknown outcome. A refusal promises that the request never takes
/// effect, but an earlier attempt may have committed, or may be waiting on another node. `refusal` may be a peer's.
pub(crate) async fn convert_refusal(
    server: &Server,
    route: Route<'_>,
    head: &Parts,
    body: &mut RequestBody,
    refusal: Response,
) -> Response {
    let may_have_key = (route.accepts_idempotency_key() && head.headers.contains_key(IDEMPOTENCY_KEY_HEADER))
        || (matches!(
            route,
            Route::Repository(_, RepositoryRoute::CreateCommit | RepositoryRoute::CreateMerge)
        ) && has_key_field(server, head, body).await != Some(false));
    if !may_have_key {
        return refusal;
    }
    let retry_delay = refusal.headers().get(RETRY_AFTER).cloned();
    let content = refusal.into_body().collect().await.unwrap_or_default().to_bytes();
    let json: serde_json::Value = serde_json::from_slice(&content).unwrap_or_default();
    let cause =
        json["error"]["message"].as_str().map_or_else(|| String::from_utf8_lossy(&content), Into::into);
    let message = format!("{cause}; only another attempt with the same idempotency key can have an effect");
    let mut response =
        build_error_response(&Error::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", message), true);
    response.headers_mut().insert(ATTEMPT_HEADER, HeaderValue::from_static("refused"));
    response.headers_mut().extend(retry_delay.map(|delay| (RETRY_AFTER, delay)));
    response
}

impl Call<'_> {
    /// Returns `None` for a request without the header.
    pub async fn compute_digest(&self) -> Result<Option<RequestDigest>> {
        let keys: Vec<_> = self.head.headers.get_all(IDEMPOTENCY_KEY_HEADER).iter().collect();
        let key = match keys[..] {
            [] => return Ok(None),
            [key] => key.as_bytes(),
            _ => return Err(Error::from_invalid("header Idempotency-Key is repeated")),
        };
        check_key("header Idempotency-Key", key)?;
        self.server.cluster.context.require_version(ClusterVersion::V7, "the header Idempotency-Key")?;
        let Parts { method, uri, .. } = self.head;
        // The input for the field `idempotency_key` starts with a brace, so no digest of a header equals one of those.
        let target = format!("{method} {}?{}\n", uri.path(), uri.query().unwrap_or_default());
        let (prefix, body) = ([target.as_bytes(), key, b"\n"].concat(), self.body.clone());
        let hash_request = move || Ok(Some(RequestDigest::from_bytes(&[&prefix[..], &body].concat())));
        self.server.blocking_tasks.run_sized_task(self.body.len(), hash_request).await
    }

    /// Call it before [`Self::compute_digest`] for a write to `repository`. A barrier precedes `upgrade_required`, because
    /// another node may have executed an earlier attempt.
    pub async fn confirm_header_version(&self, repository: &Repository) -> Result<()> {
        if self.head.headers.contains_key(IDEMPOTENCY_KEY_HEADER)
            && !self.server.cluster.context.has_version(ClusterVersion::V7)
        {
            repository.confirm_root().await?;
        }
        Ok(())
    }

    pub async fn build_catalog_request(&self) -> Result<CatalogRequest> {
        let digest = self.compute_digest().await?;
        Ok(CatalogRequest {
            credential: self.credential,
            digest,
            ignores_receipt_limit: self.claims.is_admin(),
        })
    }

    /// Checks the signature, and runs `handler` at most once for it. A repetition gets the first response.
    pub async fn run_signed_handler(
        &self,
        handler: impl Future<Output = Result<Response>>,
    ) -> Result<Response> {
        self.check_signature()?;
        // The MAC covers the expiry and has one valid encoding, whereas the expiry can have leading zeros.
        let mac = self.head.headers[SIGNATURE_HEADER].as_bytes().rsplit(|byte| *byte == b'.').next();
        let digest = RequestDigest::from_bytes(mac.expect("a split has at least one part"));
        let operation = Box::pin(async {
            let body = handler.await?.into_body().collect().await;
            Ok::<_, Error>(body.map_err(|error| ClusterError::OutcomeUnknown(error.to_string()))?.to_bytes())
        });
        let repositories = &self.server.cluster.repositories;
        let body =
            repositories.run_signed_request(digest, operation, |error| !error.is_outcome_unknown()).await?;
        Ok(build_ok_response(JSON_TYPE, body))
    }
}
