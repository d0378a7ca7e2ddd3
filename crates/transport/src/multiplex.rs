//! Short requests that travel on the frame connection, where they share packets and need no connection of their own.
//!
//! Such a request is idempotent. Whenever this path gives no response, the caller repeats it over HTTP.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use parking_lot::Mutex;
use refquorum_types::encoding::{decode_value, encode_into};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::body::create_full_body;
use crate::frame::{Frame, FrameKind};
use crate::link::Link;
use crate::shared::Shared;
use crate::{Body, PeerHandler};

/// A longer body would delay the frames behind it.
const MAX_BODY_LENGTH: u64 = 32 << 10;
/// A request is repeated over HTTP after this many silence timeouts, because the peer may have dropped the response.
const TIMEOUT_FACTOR: u32 = 2;

/// Marks a request that has no effect, and whose response is prompt and usually short.
///
/// The peer may execute it twice, and does not cancel it when the caller does.
#[derive(Clone, Copy)]
pub struct ShortRequest;

type Headers<'a> = Vec<(&'a str, &'a [u8])>;

#[derive(Serialize, Deserialize)]
struct RequestHead<'a> {
    id: u64,
    method: &'a str,
    uri: &'a str,
    #[serde(borrow)]
    headers: Headers<'a>,
}

#[cfg(test)]
refquorum_golden::register_type!("request-head", RequestHead<'static>);

#[derive(Serialize, Deserialize)]
struct ResponseHead<'a> {
    id: u64,
    /// `None` if the response is too long for a frame.
    status: Option<u16>,
    #[serde(borrow)]
    headers: Headers<'a>,
}

#[cfg(test)]
refquorum_golden::register_type!("response-head", ResponseHead<'static>);

fn list_headers(headers: &HeaderMap) -> Headers<'_> {
    headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect()
}

fn parse_headers(headers: Headers<'_>) -> Option<HeaderMap> {
    let parse_header = |(name, value): (&str, &[u8])| {
        Some((HeaderName::from_bytes(name.as_bytes()).ok()?, HeaderValue::from_bytes(value).ok()?))
    };
    headers.into_iter().map(parse_header).collect()
}

fn encode_frame(head: &impl Serialize, body: Bytes) -> Frame {
    let mut header = Vec::with_capacity(512);
    encode_into(head, &mut header);
    Frame { header: header.into(), attachment: body }
}

/// Returns whether the frame was queued. The other ready tasks of the thread run first, and share the write.
async fn send_frame(shared: &Shared, link: &Arc<Link>, kind: FrameKind, frame: Frame) -> bool {
    let is_queued = shared.enqueue_frame(link, kind, frame);
    tokio::task::yield_now().await;
    shared.pacer.flush();
    is_queued
}

/// Returns the content of a short body, and leaves an equal body in its place.
async fn read_short_body(body: &mut Body) -> Option<Bytes> {
    body.size_hint().exact().filter(|length| *length <= MAX_BODY_LENGTH)?;
    let content = body.collect().await.ok()?.to_bytes();
    *body = create_full_body(content.clone());
    Some(content)
}

/// The requests to one peer that have no response yet, by id.
#[derive(Default)]
pub(crate) struct PendingRequests(Mutex<HashMap<u64, oneshot::Sender<Response<Body>>>>);

impl PendingRequests {
    /// Must be called when a request or a response may have been lost.
    pub fn abandon_requests(&self) {
        self.0.lock().clear();
    }

    pub fn handle_response(&self, frame: Frame) -> Option<()> {
        let head: ResponseHead<'_> = decode_value(&frame.header).ok()?;
        let sender = self.0.lock().remove(&head.id)?;
        let mut response = Response::new(create_full_body(frame.attachment));
        *response.status_mut() = StatusCode::from_u16(head.status?).ok()?;
        *response.headers_mut() = parse_headers(head.headers)?;
        sender.send(response).ok()
    }
}

/// Removes the entry of a request that is cancelled.
struct PendingRequest<'a> {
    requests: &'a PendingRequests,
    id: u64,
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.requests.0.lock().remove(&self.id);
    }
}

/// Returns `None` if `request` must be sent over HTTP.
pub(crate) async fn send_short_request(
    shared: &Shared,
    link: &Arc<Link>,
    request: &mut Request<Body>,
) -> Option<Response<Body>> {
    request.extensions().get::<ShortRequest>().and(link.get_round_trip())?;
    let body = read_short_body(request.body_mut()).await?;
    // A random id cannot match the late response to a request of this node's previous process.
    let (id, (sender, receiver)) = (rand::random(), oneshot::channel());
    let (method, uri) = (request.method().as_str(), request.uri().path_and_query()?.as_str());
    let frame =
        encode_frame(&RequestHead { id, method, uri, headers: list_headers(request.headers()) }, body);
    link.pending_requests.0.lock().insert(id, sender);
    let _entry = PendingRequest { requests: &link.pending_requests, id };
    send_frame(shared, link, FrameKind::Request, frame).await.then_some(())?;
    tokio::time::timeout(shared.silence_timeout * TIMEOUT_FACTOR, receiver).await.ok()?.ok()
}

/// Starts the request in `frame`. Returns `None` if it is malformed.
pub(crate) fn start_short_request(
    shared: &Arc<Shared>,
    link: &Arc<Link>,
    handler: &dyn PeerHandler,
    frame: Frame,
) -> Option<()> {
    let RequestHead { id, method, uri, headers } = decode_value(&frame.header).ok()?;
    let mut request =
        Request::builder().method(method).uri(uri).body(create_full_body(frame.attachment)).ok()?;
    *request.headers_mut() = parse_headers(headers)?;
    request.extensions_mut().insert(ShortRequest);
    let uri = request.uri().clone();
    let response = handler.handle_request(link.node, request);
    let (shared, link) = (shared.clone(), link.clone());
    let task = async move {
        let (parts, mut body) = response.await.into_parts();
        let body = read_short_body(&mut body).await;
        let status = body.is_some().then_some(parts.status.as_u16());
        let head = ResponseHead { id, status, headers: list_headers(&parts.headers) };
        send_frame(&shared, &link, FrameKind::Response, encode_frame(&head, body.unwrap_or_default())).await;
    };
    handler.spawn_short_request(&uri, Box::pin(task));
    Some(())
}
