//! Passes a request to a node that can answer it.

use std::sync::atomic::Ordering::Relaxed;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, DATE, IF_MATCH, IF_NONE_MATCH, IF_RANGE, RANGE,
    TRANSFER_ENCODING,
};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Request, StatusCode};
use refquorum_cluster::{
    ConnectionPermit, ConnectionUse, Error as ClusterError, Forwarded, ProxiedWrite, ProxyLimit,
    UndeclaredWrite,
};
use refquorum_config::SIGNATURE_HEADER;
use refquorum_transport::{Body, ShortRequest};
use refquorum_types::NodeId;

use crate::audit_log::annotate_request;
use crate::call::{Call, Failover, GIT_PROTOCOL_HEADER, Origin, REQUEST_ID_HEADER, parse_repository_name};
use crate::connection::get_executor_kind;
use crate::error::{Error, Result};
use crate::idempotency::IDEMPOTENCY_KEY_HEADER;
use crate::response::Response;
use crate::route::Route;
use crate::state::Server;

/// Asks the receiver of a proxied request to confirm the expiry, because only it has a barrier.
pub(crate) const CONFIRM_EXPIRY_HEADER: HeaderName = HeaderName::from_static("refquorum-confirm-expiry");
/// Marks the refusal of a node that is shutting down, which another replica would not repeat.
pub(crate) const SHUTDOWN_HEADER: HeaderName = HeaderName::from_static("refquorum-shutdown");
pub(crate) const PREFER_HEADER: HeaderName = HeaderName::from_static("prefer");
/// Marks a refusal for the load of one node.
pub(crate) const OVERLOAD_HEADER: HeaderName = HeaderName::from_static("refquorum-overload");
/// Has [`REFUSED`] or [`SUCCEEDED`] in a response to a peer. See [`Failover`].
const RESULT_HEADER: HeaderName = HeaderName::from_static("refquorum-result");
const REFUSED: &str = "refused";
const SUCCEEDED: &str = "succeeded";
/// Has the sender's catalog entry of the repository, during a partial partition.
const ENTRY_HEADER: HeaderName = HeaderName::from_static("refquorum-catalog-entry");
/// Marks the request of a load balancer that sends it to another node after status 503, as `deploy/haproxy.cfg` does.
const BALANCER_RETRY_HEADER: HeaderName = HeaderName::from_static("refquorum-balancer-retries");
/// Bounds the load that retries add when every replica refuses.
const MAX_RETRY_COUNT: usize = 2;
/// Hot repositories leave the rest of the node's limit on proxied requests to the others.
static HOT_LIMIT: ProxyLimit = ProxyLimit::new(3584, "requests to hot repositories");

/// An extension of the response of a peer.
#[derive(Clone, Copy)]
pub(crate) struct ProxiedResponse;

impl Failover {
    /// Records the error with which the request ends on this node. An overload has [`OVERLOAD_HEADER`].
    pub fn record_error(&self, server: &Server, error: &Error) {
        let is_refusal = matches!(error.classify_error().1, "no_quorum" | "internal_error");
        self.is_refused.store(is_refusal && server.cluster.context.check_load().is_ok(), Relaxed);
    }

    pub fn record_success(&self) {
        self.has_succeeded.store(true, Relaxed);
    }

    pub fn report_to_peer(&self, route: Option<Route<'_>>, response: &mut Response) {
        let has_succeeded = match route {
            Some(Route::Push(_)) => self.has_succeeded.load(Relaxed),
            route => route.is_some_and(Route::is_write) && response.status().is_success(),
        };
        let result =
            if self.is_refused.load(Relaxed) { Some(REFUSED) } else { has_succeeded.then_some(SUCCEEDED) };
        response.headers_mut().extend(result.map(|result| (RESULT_HEADER, HeaderValue::from_static(result))));
        self.lost_nodes.insert_header(response.headers_mut());
    }

    /// The next node of a load balancer would not know the lost nodes. The balancer restores the status.
    /// An isolated node loses every replica, although none has failed, so its refusal may be retried.
    pub fn prevent_balancer_retry(&self, server: &Server, head: &Parts, response: &mut Response) {
        if response.status() == StatusCode::SERVICE_UNAVAILABLE
            && head.headers.contains_key(BALANCER_RETRY_HEADER)
            && !self.lost_nodes.is_empty()
            && server.cluster.context.is_serving()
        {
            *response.status_mut() = StatusCode::BAD_GATEWAY;
        }
    }
}

fn build_entry_header(call: &Call<'_>) -> Option<HeaderValue> {
    let (cluster, Parts { method, uri, .. }) = (&call.server.cluster, call.head);
    if !cluster.context.has_partial_partition() {
        return None;
    }
    let name = Route::parse_request(method, uri.path(), uri.query()).ok()?.get_repository_name()?;
    let bytes = cluster.repositories.encode_cached_entry(&parse_repository_name(name).ok()?)?;
    URL_SAFE_NO_PAD.encode(bytes).try_into().ok()
}

/// Without a usable entry in the request of a peer, this node resolves the name itself.
pub(crate) fn cache_peer_entry(server: &Server, head: &Parts) {
    if let Some(Ok(bytes)) = head.headers.get(ENTRY_HEADER).map(|value| URL_SAFE_NO_PAD.decode(value))
        && let Err(error) = server.cluster.repositories.cache_peer_entry(&bytes)
    {
        tracing::debug!(%error, "cannot cache the catalog entry of a proxied request");
    }
}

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

/// Tries `nodes` in order. The request continues after a refusal without an effect, but after one for overload only
/// if it is a read that is not hot, and thus not the likely cause. After a possible effect, only a write with a receipt
/// continues, and its outcome stays unknown unless it then succeeds.
pub(crate) async fn forward_call(
    call: &Call<'_>,
    nodes: &[NodeId],
    is_write: bool,
    create_request: impl FnMut() -> Result<Request<Body>>,
) -> Result<Forwarded> {
    let mut unknown_reason = None;
    let result = try_nodes(call, nodes, is_write, create_request, &mut unknown_reason).await;
    if let Some(reason) = unknown_reason.filter(|_| !call.failover.has_succeeded.load(Relaxed)) {
        return Err(ClusterError::OutcomeUnknown(reason).into());
    }
    if let Ok(Forwarded::Response(_)) = result {
        annotate_request(call.head, |entry| entry.is_omitted = true);
    }
    result
}

async fn try_nodes(
    call: &Call<'_>,
    nodes: &[NodeId],
    is_write: bool,
    mut create_request: impl FnMut() -> Result<Request<Body>>,
    unknown_reason: &mut Option<String>,
) -> Result<Forwarded> {
    // A replica of release 0.6.0 ignores `CONFIRM_EXPIRY_HEADER`.
    if !call.server.cluster.context.has_version(refquorum_types::ClusterVersion::V7) {
        Box::pin(call.confirm_expiry()).await?;
    }
    let hot_permit = get_executor_kind().is_hot.then(|| HOT_LIMIT.take_permit()).transpose()?;
    let retry_count = if is_write || hot_permit.is_some() { 0 } else { MAX_RETRY_COUNT };
    let (context, mut refusal_count) = (&call.server.cluster.context, 0);
    let entry_header = build_entry_header(call);
    let mut last_error = ClusterError::Elsewhere(Vec::new());
    for index in 0..nodes.len() {
        let mut request = create_request()?;
        *request.method_mut() = call.head.method.clone();
        *request.uri_mut() = call.head.uri.path_and_query().cloned().map(Into::into).unwrap_or_default();
        for name in [
            AUTHORIZATION,
            ACCEPT_ENCODING,
            RANGE,
            http::header::USER_AGENT,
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
        request.headers_mut().extend(entry_header.clone().map(|value| (ENTRY_HEADER, value)));
        if call.credential.needs_fresh_clocks() {
            request.headers_mut().insert(CONFIRM_EXPIRY_HEADER, HeaderValue::from_static("1"));
        }
        if let Some(write) = call.head.extensions.get::<ProxiedWrite>() {
            request.extensions_mut().insert(*write);
        }
        let has_receipt =
            request.extensions().get::<UndeclaredWrite>().is_some_and(|write| write.has_receipt);
        last_error = match call
            .server
            .cluster
            .proxy
            .forward_request(&nodes[index..], request, call.hop_count, is_write, &call.failover.lost_nodes)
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
                match response.headers_mut().remove(RESULT_HEADER) {
                    Some(result) if result == SUCCEEDED => call.failover.record_success(),
                    Some(result)
                        if result == REFUSED
                            && refusal_count < MAX_RETRY_COUNT
                            && context.may_retry_refusal(&nodes[index + 1..]) =>
                    {
                        refusal_count += 1;
                        continue;
                    }
                    _ => {}
                }
                for name in [CONNECTION, TRANSFER_ENCODING, DATE] {
                    response.headers_mut().remove(name);
                }
                response.extensions_mut().insert(ProxiedResponse);
                return Ok(Forwarded::Response(response));
            }
            Ok(committed) => return Ok(committed),
            Err(error @ ClusterError::NoQuorum(_)) => error,
            Err(ClusterError::OutcomeUnknown(reason)) if has_receipt => {
                *unknown_reason = Some(reason);
                continue;
            }
            Err(error) => return Err(error.into()),
        };
    }
    if nodes.is_empty() {
        last_error =
            context.build_no_quorum_error("no current replica of the repository is reachable from this node");
    }
    Err(last_error.into())
}
