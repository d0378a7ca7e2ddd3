//! Outbound HTTP requests and their connection pool.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::timeout;

use crate::body::box_body;
use crate::connector::{MAX_HANDSHAKE_TIMEOUT_FACTOR, connect_socket, perform_handshake};
use crate::link::Link;
use crate::lost_requests::{PeerProgress, wait_for_lost_connection};
use crate::multiplex::send_short_request;
use crate::ownership::derive_connection_id;
use crate::progress::MeteredStream;
use crate::shared::Shared;
use crate::tls::READ_BUFFER_LENGTH;
use crate::{Body, ConnectionKind, RequestError};

/// Limit on the pooled connections to one peer. Further concurrent requests open connections that are not reused.
const MAX_POOL_LENGTH: usize = 256;
/// Limit on the connections to one peer that are being opened, for proxied and for other requests each.
/// Further requests wait for their turn or for a pooled connection.
const MAX_HANDSHAKE_COUNT: usize = 16;
/// Each further multiple of this many peers adds one to the divisor of `MAX_HANDSHAKE_COUNT`. Handshakes delay the
/// requests of a busy node, and delayed requests need more connections, so the total must not grow with the cluster.
const PEERS_PER_PERMIT: usize = 4;
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A request that is cancelled within the silence timeout divided by this is no sign of a lost connection.
const CANCELLATION_TIME_DIVISOR: u32 = 4;
const SILENCE_MESSAGE: &str = "the peer is unresponsive";

/// Marks a client's request. Thousands may arrive at once, so other requests do not queue behind them.
#[derive(Clone, Copy)]
pub struct ProxiedRequest;

pub(crate) struct HttpConnection {
    pub sender: SendRequest<Body>,
    /// See [`wait_for_lost_connection`].
    request_token: Weak<()>,
}

/// The HTTP connections to one peer. A connection that leaves the pool closes after its current response.
pub(crate) struct ConnectionPool {
    state: Mutex<PoolState>,
    handshake_permits: Arc<Semaphore>,
    proxy_handshake_permits: Arc<Semaphore>,
    sender_addition: Notify,
    silence_timeout: Duration,
    pub peer_progress: PeerProgress,
}

struct PoolState {
    /// Ordered by the time of the last response head. The response body may still be streaming.
    senders: VecDeque<(Instant, HttpConnection)>,
    last_check_time: Instant,
    last_clear_time: Instant,
}

impl ConnectionPool {
    pub fn new(silence_timeout: Duration) -> Self {
        Self {
            state: Mutex::new(PoolState {
                senders: VecDeque::new(),
                last_check_time: Instant::now(),
                last_clear_time: Instant::now(),
            }),
            handshake_permits: Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT)),
            proxy_handshake_permits: Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT)),
            sender_addition: Notify::new(),
            silence_timeout,
            peer_progress: PeerProgress::default(),
        }
    }

    /// Removes all connections, including those that are waiting for a response.
    pub fn remove_connections(&self) {
        let mut state = self.state.lock();
        state.senders.clear();
        state.last_clear_time = Instant::now();
    }

    /// Must be called at every heartbeat interval.
    pub fn remove_expired(&self) {
        let mut state = self.state.lock();
        let now = Instant::now();
        // After a pause of this process, the peer may have closed the connections without this side knowing yet.
        let was_paused = now - std::mem::replace(&mut state.last_check_time, now) > self.silence_timeout / 2;
        while state.senders.pop_front_if(|(time, _)| was_paused || now - *time > POOL_IDLE_TIMEOUT).is_some()
        {
        }
    }

    fn take_sender(&self) -> Option<HttpConnection> {
        self.remove_expired();
        let senders = &mut self.state.lock().senders;
        let index = senders.iter().rposition(|(_, connection)| connection.sender.is_ready())?;
        senders.remove(index).map(|(_, sender)| sender)
    }

    async fn wait_for_sender(&self) -> HttpConnection {
        loop {
            self.sender_addition.notified().await;
            if let Some(sender) = self.take_sender() {
                return sender;
            }
        }
    }

    fn has_handshakes(&self) -> bool {
        [&self.handshake_permits, &self.proxy_handshake_permits]
            .iter()
            .any(|permits| permits.available_permits() < MAX_HANDSHAKE_COUNT)
    }

    fn add_sender(&self, sender: HttpConnection, request_time: Instant) {
        let PoolState { senders, last_clear_time, .. } = &mut *self.state.lock();
        if request_time < *last_clear_time {
            return;
        }
        if senders.len() == MAX_POOL_LENGTH {
            senders.pop_front();
        }
        senders.push_back((Instant::now(), sender));
        self.sender_addition.notify_one();
    }
}

/// Adds `connection` to the pool. While requests may be waiting, it first waits until they can use it.
fn release_sender(shared: &Shared, link: &Arc<Link>, mut connection: HttpConnection, request_time: Instant) {
    if connection.sender.is_ready() || !link.pool.has_handshakes() {
        return link.pool.add_sender(connection, request_time);
    }
    let link = link.clone();
    shared.tasks.spawn_task(async move {
        if connection.sender.ready().await.is_ok() {
            link.pool.add_sender(connection, request_time);
        }
    });
}

/// Waits for a handshake permit and opens a connection. If this is cancelled later, the connection goes to the pool.
async fn open_with_permit(
    shared: &Arc<Shared>,
    link: &Arc<Link>,
    is_proxied: bool,
) -> io::Result<HttpConnection> {
    let permits = if is_proxied { &link.pool.proxy_handshake_permits } else { &link.pool.handshake_permits };
    let permit_count = shared.links.read().len().div_ceil(PEERS_PER_PERMIT).clamp(1, MAX_HANDSHAKE_COUNT);
    let permit = permits.clone().acquire_many_owned(permit_count as u32).await.map_err(io::Error::other)?;
    if link.is_silent() {
        return Err(io::Error::other(SILENCE_MESSAGE));
    }
    let (result_sender, result_receiver) = oneshot::channel();
    let (task_shared, link, start_time) = (shared.clone(), link.clone(), Instant::now());
    shared.tasks.spawn_task(async move {
        if let Err(Ok(sender)) = result_sender.send(open_connection(&task_shared, &link).await) {
            release_sender(&task_shared, &link, sender, start_time);
        }
        drop(permit);
    });
    result_receiver.await.map_err(|_| io::Error::other("the transport was shut down"))?
}

/// Counts a request as waiting for its response head, so that a failure of the peer is detected early.
struct RequestGuard<'a>(&'a Link);

impl<'a> RequestGuard<'a> {
    fn new(link: &'a Link) -> Self {
        link.request_count.fetch_add(1, Relaxed);
        Self(link)
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.request_count.fetch_sub(1, Relaxed);
    }
}

/// Is dropped if a request ends without a response. Its caller's timeout may be too short for the detection of a lost
/// connection, so the pool then removes those that have been idle since before it. A busy pool keeps all that it needs.
struct UnansweredRequest<'a> {
    pool: &'a ConnectionPool,
    sent_at: Instant,
}

impl Drop for UnansweredRequest<'_> {
    fn drop(&mut self) {
        if self.sent_at.elapsed() >= self.pool.silence_timeout / CANCELLATION_TIME_DIVISOR {
            self.pool.state.lock().senders.retain(|(time, _)| *time > self.sent_at);
        }
    }
}

pub(crate) async fn send_request(
    shared: &Arc<Shared>,
    link: &Arc<Link>,
    mut request: Request<Body>,
) -> Result<Response<Body>, RequestError> {
    let (node, request_time) = (link.node, Instant::now());
    let _guard = RequestGuard::new(link);
    if let Some(response) = send_short_request(shared, link, &mut request).await {
        return Ok(response);
    }
    let describe_failure =
        |cause: &dyn std::fmt::Display| format!("{} at {}: {cause}", link.peer.name, link.peer.address);
    let is_proxied = request.extensions().get::<ProxiedRequest>().is_some();
    loop {
        let (result, is_pooled) = match link.pool.take_sender() {
            Some(sender) => (Ok(sender), true),
            None => tokio::select! {
                biased;
                result = Box::pin(open_with_permit(shared, link, is_proxied)) => (result, false),
                sender = link.pool.wait_for_sender() => (Ok(sender), true),
            },
        };
        let mut connection =
            result.map_err(|error| RequestError::NotSent { node, reason: describe_failure(&error) })?;
        if link.is_silent() {
            return Err(RequestError::NotSent { node, reason: describe_failure(&SILENCE_MESSAGE) });
        }
        let (request_token, unanswered_request) = (
            connection.request_token.upgrade(),
            UnansweredRequest { pool: &link.pool, sent_at: Instant::now() },
        );
        let mut error = match connection.sender.try_send_request(request).await {
            Ok(response) => {
                std::mem::forget(unanswered_request);
                release_sender(shared, link, connection, request_time);
                // The closure holds the token until the body is dropped. `map_frame` would lose the size hint.
                let hold_token = move |error| (error, &request_token).0;
                return Ok(response.map(|body| box_body(body.map_err(hold_token))));
            }
            Err(error) => error,
        };
        let reason = describe_failure(error.error());
        request = match error.take_message() {
            Some(unsent_request) if is_pooled => unsent_request,
            Some(_) => return Err(RequestError::NotSent { node, reason }),
            None => return Err(RequestError::MaybeSent { node, reason }),
        };
    }
}

/// Opens a connection that closes, failing its request and bodies, when the peer is silent or bytes are lost.
pub(crate) async fn open_connection(shared: &Arc<Shared>, link: &Arc<Link>) -> io::Result<HttpConnection> {
    let silence_timeout = shared.silence_timeout;
    let handshake = async {
        let socket = BufReader::with_capacity(READ_BUFFER_LENGTH, connect_socket(shared, link).await?);
        perform_handshake(shared, link, socket, ConnectionKind::Http).await
    };
    let connection = tokio::select! {
        result = timeout(silence_timeout * MAX_HANDSHAKE_TIMEOUT_FACTOR, handshake) => result??,
        error = link.wait_for_silence() => return Err(error),
    };
    let id = derive_connection_id(connection.stream.get_ref().1)?;
    let meter = shared.connections.get_meter(link.node, id);
    let stream = MeteredStream { stream: connection.stream, meter: meter.clone() };
    let (sender, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    let (task_shared, link, task_token) = (shared.clone(), link.clone(), Arc::new(()));
    let request_token = Arc::downgrade(&task_token);
    shared.tasks.spawn_task(async move {
        let result = tokio::select! {
            biased;
            result = driver => result.map_err(io::Error::other),
            error = link.wait_for_silence() => Err(error),
            error = connection.revocation => Err(error),
            error = wait_for_lost_connection(&task_shared, &link, id, &meter, task_token) => Err(error),
        };
        if let Err(error) = result {
            tracing::debug!(peer = link.peer.name, %error, "outbound HTTP connection failed");
        }
    });
    Ok(HttpConnection { sender, request_token })
}
