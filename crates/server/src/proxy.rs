//! Passes a request to a node that can answer it.

use http::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, DATE, IF_MATCH, IF_NONE_MATCH, IF_RANGE, RANGE,
    TRANSFER_ENCODING,
};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Request};
use refquorum_cluster::{
    ConnectionPermit, ConnectionUse, Error as ClusterError, Forwarded, ProxiedWrite, ProxyLimit,
};
use refquorum_config::SIGNATURE_HEADER;
use refquorum_transport::{Body, ShortRequest};
use refquorum_types::NodeId;

use crate::audit_log::annotate_request;
use crate::call::{Call, GIT_PROTOCOL_HEADER, Origin, REQUEST_ID_HEADER};
use crate::connection::get_executor_kind;
use crate::error::Result;
use crate::idempotency::IDEMPOTENCY_KEY_HEADER;
use crate::route::Route;
use crate::state::Server;

/// Asks the receiver of a proxied request to confirm the expiry, because only it has a barrier.
pub(crate) const CONFIRM_EXPIRY_HEADER: HeaderName = HeaderName::from_static("refquorum-confirm-expiry");
/// Marks the refusal of a node that is shutting down, which another replica would not repeat.
pub(crate) const SHUTDOWN_HEADER: HeaderName = HeaderName::from_static("refquorum-shutdown");
pub(crate) const PREFER_HEADER: HeaderName = HeaderName::from_static("prefer");
/// Marks a refusal for the load of one node.
pub(crate) const OVERLOAD_HEADER: HeaderName = HeaderName::from_static("refquorum-overload");
/// Bounds the load that retries add when every replica is overloaded.
const MAX_OVERLOAD_RETRY_COUNT: usize = 2;
/// Hot repositories leave the rest of the node's limit on proxied requests to the others.
static HOT_LIMIT: ProxyLimit = ProxyLimit::new(3584, "requests to hot repositories");

/// An extension of the response of a peer.
#[derive(Clone, Copy)]
pub(crate) struct ProxiedResponse;

/// Counts the connection on which a peer has proxied a request. A short request shares the peer's link.
pub(crate) fn reserve_peer_connection(
    server: &Server,
    route: Route<'_>,
    head: &Parts,
    origin: Origin<'_>,
) -> Result<Option<ConnectionPermit>> {
    if matches!(origin, Origin::Client(_)) || head.extensions.get::<ShortRequest>().is_some() {
        return Ok(None);
    }
    let connection_use =
        if route.is_long_poll(head.uri.query()) { ConnectionUse::LongPoll } else { ConnectionUse::Transfer };
    Ok(Some(server.cluster.context.reserve_peer_connection(connection_use)?))
}

/// Tries `nodes` in order. A write goes to the next node only if it has no effect through the previous one.
/// A read also does after a refusal for overload, unless it is hot, and thus the likely cause.
pub(crate) async fn forward_call(
    call: &Call<'_>,
    nodes: &[NodeId],
    is_write: bool,
    mut create_request: impl FnMut() -> Result<Request<Body>>,
) -> Result<Forwarded> {
    // A replica of release 0.6.0 ignores `CONFIRM_EXPIRY_HEADER`.
    if !call.server.cluster.context.has_version(refquorum_types::ClusterVersion::V7) {
        Box::pin(call.confirm_expiry()).await?;
    }
    let hot_permit = get_executor_kind().is_hot.then(|| HOT_LIMIT.take_permit()).transpose()?;
    let retry_count = if is_write || hot_permit.is_some() { 0 } else { MAX_OVERLOAD_RETRY_COUNT };
    let mut last_error = ClusterError::Elsewhere(Vec::new());
    for index in 0..nodes.len() {
        let mut request = create_request()?;
        *request.method_mut() = call.head.method.clone();
        *request.uri_mut() = call.head.uri.path_and_query().cloned().map(Into::into).unwrap_or_default();
        for name in [
            AUTHORIZATION,
            ACCEPT_ENCODING,
            RANGE,
            GIT_PROTOCOL_HEADER,
            IDEMPOTENCY_KEY_HEADER,
            PREFER_HEADER,
            const { HeaderName::from_static(SIGNATURE_HEADER) },
        ] {
            if let Some(value) = call.head.headers.get(&name) {
                request.headers_mut().insert(name, value.clone());
            }
        }
        for name in [IF_MATCH, IF_NONE_MATCH, IF_RANGE] {
            for value in call.head.headers.get_all(&name) {
                request.headers_mut().append(&name, value.clone());
            }
        }
        request.headers_mut().insert(REQUEST_ID_HEADER, call.request_id.to_header_value());
        if call.credential.needs_fresh_clocks() {
            request.headers_mut().insert(CONFIRM_EXPIRY_HEADER, HeaderValue::from_static("1"));
        }
        if let Some(write) = call.head.extensions.get::<ProxiedWrite>() {
            request.extensions_mut().insert(*write);
        }
        last_error = match call
            .server
            .cluster
            .proxy
            .forward_request(&nodes[index..], request, call.hop_count, is_write)
            .await
        {
            Ok(Forwarded::Response(response)) if response.headers().contains_key(SHUTDOWN_HEADER) => {
                ClusterError::Overloaded("the replica is shutting down".into())
            }
            Ok(Forwarded::Response(mut response)) => {
                let is_overloaded = response.headers_mut().remove(OVERLOAD_HEADER).is_some();
                if is_overloaded && index < retry_count.min(nodes.len() - 1) {
                    continue;
                }
                for name in [CONNECTION, TRANSFER_ENCODING, DATE] {
                    response.headers_mut().remove(name);
                }
                response.extensions_mut().insert(ProxiedResponse);
                annotate_request(call.head, |entry| entry.is_omitted = true);
                return Ok(Forwarded::Response(response));
            }
            Ok(committed) => return Ok(committed),
            Err(error @ ClusterError::NoQuorum(_)) => error,
            Err(error) => return Err(error.into()),
        };
    }
    if nodes.is_empty() {
        last_error = call
            .server
            .cluster
            .context
            .build_no_quorum_error("no current replica of the repository is reachable from this node");
    }
    Err(last_error.into())
}
