//! Proxies client requests between nodes.
//!
//! A replica that has just stopped must not hold a request until its heartbeats are missed. So a slow request
//! makes the sender probe the replica, and move on if it is silent. A write can move on only if it will never
//! run there, so its body is sent only after the replica has asked for it with `100 Continue`.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use http::header::{EXPECT, RETRY_AFTER};
use http::{HeaderName, HeaderValue, Request, Response, StatusCode};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::Body as _;
use refquorum_transport::body::{box_body, create_full_body};
use refquorum_transport::{Body, BoxFuture, ProxiedRequest};
use refquorum_types::NodeId;
use tokio::sync::{Notify, Semaphore};

use crate::{Cluster, Error, Result};

/// Marks a proxied client request, and counts the nodes that it has passed.
pub(crate) const HOP_COUNT_HEADER: HeaderName = HeaderName::from_static("refquorum-hop-count");
/// One hop reaches the name's group, one a renamed repository's group, and one a current replica.
const MAX_HOP_COUNT: u8 = 3;
/// The wait before a probe, and for its response. Each is extended by four round trips.
const PROBE_DELAY: Duration = Duration::from_millis(50);

/// Each proxied request occupies a peer connection until its response, so further ones are refused.
const MAX_PROXIED_COUNT: usize = 4096;
static PROXY_PERMITS: Semaphore = Semaphore::const_new(MAX_PROXIED_COUNT);

/// Serves a client request that a peer has proxied, given its hop count.
pub type ProxyHandler = Box<dyn Fn(Request<Body>, u8) -> BoxFuture<'static, Response<Body>> + Send + Sync>;

/// Holds back a request body. Whoever sets `is_decided` first either releases the body or withdraws it.
#[derive(Default)]
struct BodyGate {
    is_decided: AtomicBool,
    release_signal: Notify,
}

impl BodyGate {
    fn install_gate(request: &mut Request<Body>) -> Arc<Self> {
        let gate = Arc::new(Self::default());
        let (callback_gate, body_gate) = (gate.clone(), gate.clone());
        hyper::ext::on_informational(request, move |_| {
            if !callback_gate.is_decided.swap(true, Ordering::SeqCst) {
                callback_gate.release_signal.notify_one();
            }
        });
        request.headers_mut().insert(EXPECT, HeaderValue::from_static("100-continue"));
        let frames = BodyStream::new(std::mem::take(request.body_mut()));
        let released_frames = stream::once(async move {
            body_gate.release_signal.notified().await;
            frames
        });
        *request.body_mut() = box_body(StreamBody::new(released_frames.flatten()));
        gate
    }

    /// Returns whether the body has not been sent, and never will be.
    fn withdraw_body(&self) -> bool {
        !self.is_decided.swap(true, Ordering::SeqCst)
    }
}

fn build_refusal(message: &'static str) -> Response<Body> {
    let mut response = Response::new(create_full_body(message));
    *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(1));
    response
}

impl Cluster {
    /// Sets the handler of proxied client requests. Only the first call has an effect.
    pub fn set_proxy_handler(&self, handler: ProxyHandler) {
        self.proxy_handler.get_or_init(|| handler);
    }

    pub(crate) async fn serve_proxied_request(&self, mut request: Request<Body>) -> Response<Body> {
        let hop_count =
            request.headers().get(HOP_COUNT_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        if request.headers_mut().remove(EXPECT).is_some() {
            // Reading the body sends `100 Continue`.
            let Some(Ok(first_frame)) = request.body_mut().frame().await else {
                return build_refusal("overloaded: the proxying node withdrew the request");
            };
            let frames =
                stream::iter([Ok(first_frame)]).chain(BodyStream::new(std::mem::take(request.body_mut())));
            *request.body_mut() = box_body(StreamBody::new(frames));
        }
        match self.proxy_handler.get() {
            Some(handler) => handler(request, hop_count.unwrap_or(MAX_HOP_COUNT)).await,
            None => build_refusal("overloaded: the node is starting"),
        }
    }

    /// Proxies a client request, which has passed `hop_count` nodes before this one, to the first of `nodes`.
    ///
    /// After [`Error::NoQuorum`] the caller may try the remaining nodes. Only a write can fail with
    /// [`Error::OutcomeUnknown`].
    pub async fn forward_request(
        self: &Arc<Self>,
        nodes: &[NodeId],
        mut request: Request<Body>,
        hop_count: u8,
        is_write: bool,
    ) -> Result<Response<Body>> {
        let Some(&node) = nodes.first().filter(|_| hop_count < MAX_HOP_COUNT) else {
            return Err(Error::NoQuorum("no current replica of the repository is reachable".into()));
        };
        let _permit = PROXY_PERMITS.try_acquire().map_err(|_| {
            Error::Overloaded(format!("this node is already proxying {MAX_PROXIED_COUNT} requests"))
        })?;
        self.counters.forwarded_requests.inc();
        request.extensions_mut().insert(ProxiedRequest);
        request.headers_mut().insert(HOP_COUNT_HEADER, HeaderValue::from(u16::from(hop_count) + 1));
        let gate =
            (is_write && !request.body().is_end_stream()).then(|| BodyGate::install_gate(&mut request));
        let withdraw_request = || !is_write || gate.as_ref().is_some_and(|gate| gate.withdraw_body());
        let mut response = pin!(self.shared.transport.request(node, request));
        let result = tokio::select! {
            biased;
            result = &mut response => result,
            false = self.probe_after_delay(node), if nodes.len() > 1 => match withdraw_request() {
                true => return Err(Error::NoQuorum(format!("the replica on node {node} does not answer"))),
                false => response.await,
            },
        };
        result.map_err(|error| match error.may_have_been_sent() && !withdraw_request() {
            true => Error::OutcomeUnknown(error.to_string()),
            false => Error::NoQuorum(error.to_string()),
        })
    }

    /// Returns whether `node` answers a probe in time.
    async fn probe_after_delay(&self, node: NodeId) -> bool {
        let delay = PROBE_DELAY + 4 * self.shared.transport.get_round_trip(node).unwrap_or_default();
        tokio::time::sleep(delay).await;
        self.shared.transport.probe_peer(node, delay).await
    }
}
