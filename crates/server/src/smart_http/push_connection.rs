//! Prevents a second execution of a push that libcurl resends after its reused connection has closed.
//!
//! By default, each response that precedes a push closes its connection, so libcurl resends nothing. The push of a
//! `single_connection` token instead needs a permission that only the connection of its advertisement has.

use http::header::{AUTHORIZATION, CONNECTION};
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use refquorum_cluster::Error as ClusterError;

use crate::audit_log::annotate_request;
use crate::call::Origin;
use crate::connection::ConnectionState;
use crate::error::Result;
use crate::response::{Response, disable_keep_alive};
use crate::route::{RepositoryRoute, Route};
use crate::state::Server;
use crate::token::Claims;

/// Call it once the token of a push advertisement is verified.
pub(crate) fn grant_push_permission(origin: Origin<'_>, route: Route<'_>, claims: &Claims) {
    if let (Origin::Client(connection), Route::Repository(name, RepositoryRoute::PushDiscovery)) =
        (origin, route)
    {
        *connection.push_permission.lock() =
            claims.extension.is_single_connection.then(|| (claims.get_id(), name.into()));
    }
}

/// If Git follows `response` with a push, closes `connection`, unless that has the permission for the push.
pub(crate) fn set_keep_alive_before_push(
    server: &Server,
    connection: &ConnectionState,
    route: Route<'_>,
    response: &mut Response,
) {
    let precedes_push = match route {
        Route::Repository(_, RepositoryRoute::PushDiscovery) if response.status().is_success() => true,
        Route::Repository(_, RepositoryRoute::PushDiscovery) => {
            return *connection.push_permission.lock() = None;
        }
        Route::Push(_) => response.status() == StatusCode::UNAUTHORIZED,
        _ => false,
    };
    if !precedes_push {
        return;
    }
    if connection.push_permission.lock().is_none() {
        return disable_keep_alive(response);
    }
    // Without both headers, the JDK discards an idle connection after 5 s.
    let parameter = format!("timeout={}", server.get_limits().slow_client_timeout.as_secs());
    let headers = response.headers_mut();
    headers.entry(CONNECTION).or_insert(HeaderValue::from_static("keep-alive"));
    headers.insert("keep-alive", HeaderValue::try_from(parameter).expect("the parameter is visible ASCII"));
}

/// Must precede every other check of a request, whose failure would deny the effect of an earlier copy.
pub(crate) fn check_push_permission(
    server: &Server,
    origin: Origin<'_>,
    route: Route<'_>,
    head: &Parts,
) -> Result<()> {
    if let (Origin::Client(connection), Route::Push(name)) = (origin, route)
        && let Ok(claims) = server.tokens.verify_header(head.headers.get(AUTHORIZATION))
        && claims.extension.is_single_connection
        && *connection.push_permission.lock() != Some((claims.get_id(), name.into()))
    {
        annotate_request(head, |entry| entry.set_claims(&claims));
        let message = "the token has single_connection, and this push does not follow its advertisement on one connection. \
                       Either Git has resent it, or an HTTP proxy has changed the connection";
        return Err(ClusterError::OutcomeUnknown(message.into()).into());
    }
    Ok(())
}

/// Call it for a push that has a command, unlike Git's probe.
pub(super) fn consume_push_permission(origin: Origin<'_>) {
    if let Origin::Client(connection) = origin {
        *connection.push_permission.lock() = None;
    }
}
