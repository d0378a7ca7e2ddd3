//! Requests and probes between simulated processes. Each body travels as one message.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use http::{Request, Response};
use http_body_util::BodyExt;
use refquorum_transport::body::create_full_body;
use refquorum_transport::{Body, BoxFuture, RequestError};
use refquorum_types::NodeId;
use refquorum_types::encoding::{decode_prefix, encode_value};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Endpoint;
use super::endpoint::TICK_INTERVAL;
use crate::executor::spawn_task;

/// Starts the table of the added fields of an encoded value.
const TABLE_MARKER: &[u8] = &[0x80, 0];

/// The number of a container, the index of a field in it, and the value of that field.
type TableEntry = (u64, u32, Vec<u8>);

/// Removes the added fields of the outermost struct of the encoded `value`, which an earlier release neither reads nor sends.
fn remove_added_fields(value: Bytes) -> Bytes {
    let Some(bytes) = value.strip_prefix(TABLE_MARKER) else { return value };
    let (mut entries, base): (Vec<TableEntry>, _) = decode_prefix(bytes).expect("the table is valid");
    entries.retain(|(container_number, ..)| *container_number > 0);
    let table =
        if entries.is_empty() { Vec::new() } else { [TABLE_MARKER, &encode_value(&entries)].concat() };
    [&table, base].concat().into()
}

impl Endpoint {
    /// Runs `respond` in the process of `listener`. The channel closes if the connection fails.
    fn start_exchange<T: Send + 'static>(
        &self,
        listener: &Endpoint,
        respond: BoxFuture<'static, Option<T>>,
    ) -> oneshot::Receiver<T> {
        let (route, (mut sender, receiver)) = (self.build_route(listener), oneshot::channel());
        let exchange = async move {
            let transfer_message = async |route: &super::Route| {
                sleep(route.sample_delay()).await;
                (route.wait_until_open().await && !route.sample_loss()).then_some(())
            };
            transfer_message(&route).await?;
            let receive_cancellation = async {
                sender.closed().await;
                transfer_message(&route).await
            };
            let response = tokio::select! {
                biased;
                response = respond => response?,
                Some(()) = receive_cancellation => return None,
            };
            transfer_message(&route.reverse_direction()).await?;
            sender.send(response).ok()
        };
        spawn_task(listener.process, exchange.map(drop));
        receiver
    }

    pub(super) async fn probe_peer(&self, node: NodeId, timeout: Duration) -> bool {
        let listener = self.network.find_listener(node);
        let echo = listener.map(|listener| self.start_exchange(&listener, async { Some(()) }.boxed()));
        sleep(timeout).await;
        echo.is_some_and(|mut echo| echo.try_recv().is_ok())
    }

    pub(super) async fn send_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> Result<Response<Body>, RequestError> {
        let (head, body) = request.into_parts();
        let body = body.collect().await.map(|body| body.to_bytes());
        while self.network.delayed_requests.lock().iter().any(|entry| *entry == (node, head.uri.path())) {
            sleep(Duration::from_millis(1)).await;
        }
        let names_repository =
            self.network.blocked_repository.lock().as_ref().map(encode_value).is_none_or(|id| {
                body.as_ref().is_ok_and(|body| body.windows(id.len()).any(|bytes| *bytes == *id))
            });
        let is_blocked = names_repository
            && (self.network.blocked_requests.lock().iter())
                .any(|(blocked, path)| [self.node, node].contains(blocked) && head.uri.path() == *path);
        let listener = self.network.find_listener(node).filter(|_| !is_blocked);
        let listener = listener.filter(|listener| !self.is_silent(node) && self.has_address_of(listener));
        let (Some(listener), Ok(body)) = (listener, body) else {
            sleep(Duration::from_millis(1)).await;
            return Err(RequestError::NotSent { node, reason: "cannot connect".into() });
        };
        tracing::trace!(%node, path = %head.uri, "sending a request");
        let (caller, receiver) = (self.build_route(&listener).sender, listener.clone());
        let is_legacy =
            head.uri.path() == "/read-event-log" && self.network.legacy_event_sources.lock().contains(&node);
        let build_body =
            move |bytes| create_full_body(if is_legacy { remove_added_fields(bytes) } else { bytes });
        let respond = async move {
            let request = Request::from_parts(head, build_body(body));
            let (head, body) = receiver.get_handler().handle_request(caller, request).await.into_parts();
            Some(Response::from_parts(head, build_body(body.collect().await.ok()?.to_bytes())))
        };
        let wait_for_silence = async {
            while !self.is_silent(node) {
                sleep(TICK_INTERVAL).await;
            }
        };
        let response = tokio::select! {
            biased;
            response = self.start_exchange(&listener, respond.boxed()) => response.ok(),
            () = wait_for_silence => None,
        };
        response.ok_or_else(|| RequestError::MaybeSent { node, reason: "the connection failed".into() })
    }
}
