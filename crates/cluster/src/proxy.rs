//! Proxies client requests between nodes.
//!
//! A replica that has just stopped must not hold a request until its heartbeats are missed. So a slow request
//! makes the sender probe the replica, and move on if it is silent. `intents.rs` makes that safe for a write.

mod lost_nodes;

use std::sync::{Arc, OnceLock};

use http::header::RETRY_AFTER;
use http::{HeaderName, HeaderValue, Request, Response, StatusCode, Uri};
use http_body_util::BodyExt;
use refquorum_transport::body::{box_body, create_full_body};
use refquorum_transport::{Body, BoxFuture, ProxiedRequest, RequestError, ShortRequest};
use refquorum_types::{NodeId, ObjectId, RefName};
use tokio::sync::{Semaphore, SemaphorePermit};

pub use self::lost_nodes::LostNodes;
use crate::environment::Executor;
use crate::object_transfer::ObjectTransfer;
use crate::replica_host::intents::Intents;
use crate::{Error, NodeContext, ProxiedWrite, Result};

/// Marks a proxied write, and identifies the sender's attempt.
const ATTEMPT_HEADER: HeaderName = HeaderName::from_static("refquorum-attempt");
/// Marks a proxied client request, and counts the nodes that it has passed.
pub(crate) const HOP_COUNT_HEADER: HeaderName = HeaderName::from_static("refquorum-hop-count");
/// One hop reaches the name's group, one a renamed repository's group, and one a current replica.
pub(crate) const MAX_HOP_COUNT: u8 = 3;

/// A proxied request holds memory, and possibly a peer connection, until its response. Further ones are refused.
const MAX_PROXIED_COUNT: usize = 4096;

/// Bounds the requests of one kind that a node proxies at once.
pub struct ProxyLimit {
    permits: Semaphore,
    max_count: usize,
    description: &'static str,
}

impl ProxyLimit {
    /// `description` names the requests, in the plural.
    pub const fn new(max_count: usize, description: &'static str) -> Self {
        Self { permits: Semaphore::const_new(max_count), max_count, description }
    }

    pub fn take_permit(&self) -> Result<SemaphorePermit<'_>> {
        let Self { permits, max_count, description } = self;
        let refuse_request =
            |_| Error::Overloaded(format!("this node is already proxying {max_count} {description}"));
        permits.try_acquire().map_err(refuse_request)
    }
}

/// The extension of a write whose receiver declares no transaction. Without a response, its outcome is unknown.
#[derive(Clone, Copy)]
pub struct UndeclaredWrite {
    /// A receipt limits all attempts of the write to one effect, so it may be sent again after an unknown outcome.
    pub has_receipt: bool,
}

/// Serves the client requests that peers have proxied.
pub trait ProxyHandler: Send + Sync {
    fn serve_request(&self, request: Request<Body>, hop_count: u8) -> BoxFuture<'static, Response<Body>>;

    /// Starts the task that serves a ref read for `uri`.
    fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>);
}

/// The result of proxying a request.
pub enum Forwarded {
    Response(Response<Body>),
    /// The replica did not answer, but the write has given these refs these values, and changed no others.
    Committed(Vec<(RefName, Option<ObjectId>)>),
}

fn parse_header<T: std::str::FromStr>(request: &Request<Body>, name: HeaderName) -> Option<T> {
    request.headers().get(name)?.to_str().ok()?.parse().ok()
}

pub struct Proxy {
    context: Arc<NodeContext>,
    intents: Arc<Intents>,
    transfer: Arc<ObjectTransfer>,
    handler: OnceLock<Box<dyn ProxyHandler>>,
    limit: ProxyLimit,
}

impl Proxy {
    pub(crate) fn new(intents: Arc<Intents>, transfer: Arc<ObjectTransfer>) -> Self {
        Self {
            context: intents.context.clone(),
            intents,
            transfer,
            handler: OnceLock::new(),
            limit: ProxyLimit::new(MAX_PROXIED_COUNT, "requests"),
        }
    }

    pub(crate) fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>) {
        match self.handler.get() {
            Some(handler) => handler.spawn_short_request(uri, task),
            None => self.context.environment.spawn_task(Executor::Workers, task),
        }
    }

    /// Sets the handler of proxied client requests. Only the first call has an effect.
    pub fn set_handler(&self, handler: Box<dyn ProxyHandler>) {
        self.handler.get_or_init(|| handler);
    }

    pub(crate) async fn serve_proxied_request(
        &self,
        sender: NodeId,
        mut request: Request<Body>,
    ) -> Response<Body> {
        let Some(handler) = self.handler.get() else {
            let mut response = Response::new(create_full_body("overloaded: the node is starting"));
            *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(1));
            return response;
        };
        if let Some(attempt_id) = parse_header(&request, ATTEMPT_HEADER) {
            request.extensions_mut().insert(ProxiedWrite { sender, attempt_id });
        }
        let hop_count = parse_header(&request, HOP_COUNT_HEADER).unwrap_or(MAX_HOP_COUNT);
        handler.serve_request(request, hop_count).await
    }

    /// Only ref reads measure the load of `node`, because the latency of other requests depends on their size.
    async fn send_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> Result<Response<Body>, RequestError> {
        let read =
            request.extensions().get::<ShortRequest>().map(|_| self.context.peer_loads.start_read(node));
        let result = self.context.transport.send_request(node, request).await;
        if let Some(mut read) = read {
            read.has_failed = result.as_ref().map_or(true, |response| response.status().is_server_error());
        }
        result
    }

    /// Proxies a client request, which has passed `hop_count` nodes before this one, to the first of `nodes`.
    /// A write that a peer has proxied keeps its [`ProxiedWrite`] extension.
    ///
    /// After [`Error::NoQuorum`] the caller may try the remaining nodes, with the same `lost_nodes`. Only a write can fail with
    /// [`Error::OutcomeUnknown`].
    pub async fn forward_request(
        &self,
        nodes: &[NodeId],
        mut request: Request<Body>,
        hop_count: u8,
        is_write: bool,
        lost_nodes: &LostNodes,
    ) -> Result<Forwarded> {
        let Some(&node) = nodes.first().filter(|_| hop_count < MAX_HOP_COUNT) else {
            return Err(self
                .context
                .build_no_quorum_error("no current replica of the repository is reachable"));
        };
        // Such a replica may be unable to catch up.
        let is_in_reserve = |node: &NodeId| self.transfer.is_peer_in_reserve(*node);
        if is_in_reserve(&node) && !nodes.iter().all(is_in_reserve) {
            return Err(Error::NoQuorum(format!("the replica on node {node} has low disk space")));
        }
        let next_nodes = &nodes[1..];
        lost_nodes.check_target(&self.context, node, next_nodes).await?;
        lost_nodes.insert_header(request.headers_mut());
        let _permit = self.limit.take_permit()?;
        let connection_use = request.extensions().get().copied().unwrap_or_default();
        let needs_connection = request.extensions().get::<ShortRequest>().is_none();
        let connection_permit =
            needs_connection.then(|| self.context.reserve_peer_connection(connection_use)).transpose()?;
        let undeclared_write = request.extensions().get::<UndeclaredWrite>().copied();
        let has_alternative = !next_nodes.is_empty();
        let may_continue = has_alternative && undeclared_write.is_none_or(|write| write.has_receipt);
        self.context.counters.forwarded_requests.inc();
        request.extensions_mut().insert(ProxiedRequest);
        request.headers_mut().insert(HOP_COUNT_HEADER, HeaderValue::from(u16::from(hop_count) + 1));
        let attempt = is_write.then(|| self.intents.start_attempt(request.extensions_mut().remove()));
        if let Some(attempt) = &attempt {
            request.headers_mut().insert(ATTEMPT_HEADER, attempt.id.into());
        }
        let reason = tokio::select! {
            biased;
            result = self.send_request(node, request) => match result {
                Ok(mut response) => {
                    lost_nodes.take_header(response.headers_mut());
                    if !needs_connection {
                        return Ok(Forwarded::Response(response));
                    }
                    // The closure holds the permit until the body is dropped. `map_frame` would lose the size hint.
                    let hold_permit = move |error| (error, &connection_permit).0;
                    return Ok(Forwarded::Response(response.map(|body| box_body(body.map_err(hold_permit)))));
                }
                Err(error) if !error.may_have_been_sent() => return Err(Error::NoQuorum(error.to_string())),
                Err(error) => {
                    lost_nodes.record_loss(node);
                    error.to_string()
                }
            },
            true = lost_nodes.should_abandon_node(&self.context, node, next_nodes), if may_continue => {
                lost_nodes.record_loss(node);
                format!("the replica on node {node} does not answer")
            }
            () = self.context.peer_connectivity.wait_for_stalled_disk(node), if has_alternative => {
                format!("the disk of node {node} is stalled")
            }
        };
        if undeclared_write.is_some() {
            return Err(Error::OutcomeUnknown(reason));
        }
        // A replica declares a transaction only after its previous one has failed, so at most one commits.
        for intent in attempt.map(|attempt| attempt.end_attempt()).unwrap_or_default().iter().rev() {
            if Box::pin(self.intents.settle_intent(intent, node)).await? {
                return Ok(Forwarded::Committed(intent.list_ref_writes()));
            }
        }
        Err(Error::NoQuorum(reason))
    }
}
