//! Logs each administrative action, on the node that performs it.

use refquorum_types::RepositoryName;

use crate::call::{Call, parse_repository_name};
use crate::error::Result;
use crate::response::Response;
use crate::route::{AdminRoute, Route};
use crate::token::redact_tokens;

const MAX_LOGGED_TEXT_LENGTH: usize = 8192;

/// A response extension for the token that a request has issued or revoked.
#[derive(Clone)]
pub(crate) struct TargetToken {
    pub id: u128,
    pub repository: Option<RepositoryName>,
}

fn format_text(text: &str) -> String {
    redact_tokens(text).chars().take(MAX_LOGGED_TEXT_LENGTH).collect()
}

/// A failed action is logged too, because it may have had an effect.
pub(crate) fn log_action(call: &Call<'_>, route: AdminRoute<'_>, result: &Result<Response>) {
    if call.head.method.is_safe() {
        return;
    }
    let target = result.as_ref().ok().and_then(|response| response.extensions().get::<TargetToken>());
    let name = Route::Admin(route).get_repository_name().and_then(|name| parse_repository_name(name).ok());
    let status = result.as_ref().map_or_else(|error| error.classify_error().0, Response::status);
    // The body of a revocation is a secret, in any JSON encoding.
    let has_loggable_body = route != AdminRoute::RevokeToken && result.is_ok() && !call.body.is_empty();
    tracing::info!(
        request_id = call.request_id.as_str(),
        method = call.head.method.as_str(),
        path = call.head.uri.path_and_query().map(|path| format_text(path.as_str())),
        repository = name
            .as_ref()
            .or(target.and_then(|target| target.repository.as_ref()))
            .map(|name| format_text(name.as_str())),
        token_id = call.claims.format_id(),
        subject = call.claims.extension.subject.as_deref(),
        target_token_id = target.map(|target| format!("{:032x}", target.id)),
        body = has_loggable_body.then(|| format_text(&String::from_utf8_lossy(&call.body))),
        status = status.as_u16(),
        "administrative action"
    );
}
