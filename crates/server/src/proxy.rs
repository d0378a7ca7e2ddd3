//! Passes a request to a node that can answer it, and serves the requests that peers pass to this node.

use std::sync::Arc;
use std::time::Duration;

use http::header::{ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, DATE, TRANSFER_ENCODING};
use http::{HeaderName, HeaderValue, Method, Request, StatusCode, Uri};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use refquorum_cluster::{
    Error as ClusterError, Forwarded, ProxiedWrite, ProxyHandler, ProxyLimit, UnclaimedWrite,
};
use refquorum_config::SIGNATURE_HEADER;
use refquorum_transport::body::{box_body, create_full_body};
use refquorum_transport::{Body, BoxFuture, ShortRequest};
use refquorum_types::NodeId;
use tokio::sync::oneshot;

use crate::api::commits::describe_settled_commit;
use crate::api::refs::{MAX_WAIT_SECONDS, build_transaction_response};
use crate::call::{Call, Origin, WAITED_TIME_HEADER};
use crate::connection::{ExecutorKind, get_executor_kind};
use crate::dispatch::{REQUEST_ID_HEADER, handle_request};
use crate::error::Result;
use crate::node::Server;
use crate::response::Response;
use crate::route::{RepositoryRoute, Route, find_parameter};
use crate::smart_http::GIT_PROTOCOL_HEADER;
use crate::token::{CONFIRM_EXPIRY_HEADER, ProxiedResponse};

/// Marks the refusal of a node that is shutting down, which another replica would not repeat.
const SHUTDOWN_HEADER: HeaderName = HeaderName::from_static("refquorum-shutdown");
/// Hot repositories leave the rest of the node's limit on proxied requests to the others.
static HOT_LIMIT: ProxyLimit = ProxyLimit::new(3584, "requests to hot repositories");
/// So do long polls, each of which counts for minutes.
static LONG_POLL_LIMIT: ProxyLimit = ProxyLimit::new(3072, "long polls");

pub(crate) struct PeerRequestHandler(pub Arc<Server>);

impl ProxyHandler for PeerRequestHandler {
    fn serve_request(&self, request: Request<Body>, hop_count: u8) -> BoxFuture<'static, Response> {
        let kind = self.select_executor_kind(request.method(), request.uri());
        let (server, response) = (self.0.clone(), serve_peer_request(self.0.clone(), request, hop_count));
        Box::pin(async move {
            if !kind.is_hot || get_executor_kind().is_hot {
                return response.await;
            }
            let (mut sender, receiver) = oneshot::channel();
            let task = async move {
                tokio::select! {
                    response = response => drop(sender.send(response)),
                    () = sender.closed() => {}
                }
            };
            server.executors.spawn_task(ExecutorKind::HOT_WORKERS, Box::pin(task));
            receiver.await.expect("the executors outlive the requests")
        })
    }

    /// Like those of clients, the reads of peers run on the reader threads, where they cannot delay a push.
    fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>) {
        let method = if uri.path().ends_with("/git-upload-pack") { &Method::POST } else { &Method::GET };
        self.0.executors.spawn_task(self.select_executor_kind(method, uri), task);
    }
}

impl PeerRequestHandler {
    fn select_executor_kind(&self, method: &Method, uri: &Uri) -> ExecutorKind {
        let Ok(route) = Route::parse_request(method, uri.path(), uri.query()) else {
            return ExecutorKind::WORKERS;
        };
        let is_hot = |name| self.0.hot_repositories.is_hot(name, route.is_read());
        ExecutorKind { is_reader: route.is_read(), is_hot: route.get_repository_name().is_some_and(is_hot) }
    }
}

async fn serve_peer_request(server: Arc<Server>, request: Request<Body>, hop_count: u8) -> Response {
    let guard = server.shutdown.create_guard();
    let mut response = handle_request(&server, request, Origin::Peer { hop_count }).await;
    if guard.is_none() {
        response.headers_mut().insert(SHUTDOWN_HEADER, HeaderValue::from(1));
    } else if response.body().size_hint().exact().is_none() {
        // The closure holds the guard until the streamed body is dropped.
        return response.map(|body| box_body(body.map_frame(move |frame| (frame, &guard).0)));
    }
    response
}

/// Returns whether the request only reads refs, and does not wait for a change.
fn is_ref_read(call: &Call<'_>, route: Route<'_>) -> bool {
    let Route::Repository(_, route) = route else { return false };
    match route {
        RepositoryRoute::FetchDiscovery | RepositoryRoute::PushDiscovery | RepositoryRoute::ListRefs => true,
        RepositoryRoute::ReadRef { .. } => find_parameter(call.head.uri.query(), "wait_seconds").is_none(),
        RepositoryRoute::UploadPack => {
            call.body.get(4..).is_some_and(|line| line.starts_with(b"command=ls-refs"))
        }
        _ => false,
    }
}

pub(crate) fn is_long_poll(call: &Call<'_>, route: Route<'_>) -> bool {
    matches!(route, Route::Repository(_, RepositoryRoute::ReadRef { .. })) && !is_ref_read(call, route)
}

/// A shutdown of this node ends the wait, as it does on a replica.
async fn forward_long_poll(call: &Call<'_>, nodes: &[NodeId]) -> Result<Response> {
    let _permit = LONG_POLL_LIMIT.take_permit()?;
    if let Some(mut guard) = call.server.shutdown.create_guard() {
        tokio::select! {
            result = poll_replicas(call, nodes, Duration::ZERO) => return result,
            () = guard.wait_for_shutdown() => {}
        }
    }
    poll_replicas(call, nodes, Duration::from_secs(MAX_WAIT_SECONDS)).await
}

/// Continues the wait, less `skipped_time`, on the next node after a refusal by a replica that has lost its majority.
async fn poll_replicas(call: &Call<'_>, mut nodes: &[NodeId], skipped_time: Duration) -> Result<Response> {
    loop {
        let mut attempt_count = 0;
        let create_request = || {
            attempt_count += 1;
            let mut request = Request::new(create_full_body(call.body.clone()));
            let milliseconds = (call.get_waited_time() + skipped_time).as_millis() as u64;
            request.headers_mut().insert(WAITED_TIME_HEADER, milliseconds.into());
            Ok(request)
        };
        let Forwarded::Response(response) = forward_call(call, nodes, false, create_request).await? else {
            unreachable!("only a write commits")
        };
        nodes = &nodes[attempt_count..];
        if response.status() != StatusCode::SERVICE_UNAVAILABLE || nodes.is_empty() {
            return Ok(response);
        }
    }
}

/// Proxies any request other than a push.
pub(crate) async fn forward_route(call: &Call<'_>, nodes: &[NodeId], route: Route<'_>) -> Result<Response> {
    if is_long_poll(call, route) {
        return forward_long_poll(call, nodes).await;
    }
    let create_request = || {
        let mut request = Request::new(create_full_body(call.body.clone()));
        if is_ref_read(call, route) {
            request.extensions_mut().insert(ShortRequest);
        } else if matches!(route, Route::Admin(_)) && route.is_write() {
            request.extensions_mut().insert(UnclaimedWrite);
        }
        Ok(request)
    };
    match (forward_call(call, nodes, route.is_write(), create_request).await?, route) {
        (Forwarded::Response(response), _) => Ok(response),
        (Forwarded::Committed(names), Route::Repository(_, RepositoryRoute::UpdateRefs)) => {
            Ok(build_transaction_response(names.len()))
        }
        (Forwarded::Committed(writes), _) => match writes[..] {
            [(_, Some(oid))] => Box::pin(describe_settled_commit(call, nodes, oid)).await,
            _ => Err(ClusterError::OutcomeUnknown("the replica stopped before it answered".into()).into()),
        },
    }
}

/// Tries `nodes` in order. A write goes to the next node only if it has no effect through the previous one.
pub(crate) async fn forward_call(
    call: &Call<'_>,
    nodes: &[NodeId],
    is_write: bool,
    mut create_request: impl FnMut() -> Result<Request<Body>>,
) -> Result<Forwarded> {
    let _permit = get_executor_kind().is_hot.then(|| HOT_LIMIT.take_permit()).transpose()?;
    let mut last_error = ClusterError::Elsewhere(Vec::new());
    for index in 0..nodes.len() {
        let mut request = create_request()?;
        *request.method_mut() = call.head.method.clone();
        *request.uri_mut() = call.head.uri.path_and_query().cloned().map(Into::into).unwrap_or_default();
        for name in [
            AUTHORIZATION,
            ACCEPT_ENCODING,
            GIT_PROTOCOL_HEADER,
            const { HeaderName::from_static(SIGNATURE_HEADER) },
        ] {
            if let Some(value) = call.head.headers.get(&name) {
                request.headers_mut().insert(name, value.clone());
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
                for name in [CONNECTION, TRANSFER_ENCODING, DATE] {
                    response.headers_mut().remove(name);
                }
                response.extensions_mut().insert(ProxiedResponse);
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
