//! The outbound state of one peer, and the task that keeps its frame connection open and sends its heartbeats.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use refquorum_types::NodeId;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval_at, sleep};

use crate::client::ConnectionPool;
use crate::connector::{Connection, REJECTION_DELAY, connect_frame_stream};
use crate::frame::{Echo, MAX_HEARTBEAT_PAYLOAD_LENGTH, Record};
use crate::liveness::{ActivityCounter, RoundTripEstimator};
use crate::outbox::Outbox;
use crate::shared::Shared;
use crate::{Peer, PeerHandler};

/// Heartbeat intervals, beyond the round trip, after which a peer without an echo has no round trip.
const MAX_MISSED_INTERVALS: u32 = 3;
/// A silent peer gets a heartbeat once in this many intervals, so that few accumulate in its socket.
const SILENT_HEARTBEAT_PERIOD: u32 = 10;

pub(crate) struct Link {
    pub peer: Peer,
    pub node: NodeId,
    pub outbox: Outbox,
    pub pool: ConnectionPool,
    pub echoes: ActivityCounter,
    /// Signalled when the peer opens a frame connection to this node.
    pub inbound_signal: Notify,
    /// Requests a heartbeat before the next one is due.
    probe_signal: Notify,
    /// Set at each tick once echoes are missing for the silence timeout. Any data from the peer clears it.
    pub is_silent: AtomicBool,
    /// 0 if the peer is unresponsive.
    round_trip_nanoseconds: AtomicU64,
}

impl Link {
    pub fn new(peer: Peer, shared: &Shared) -> Self {
        Self {
            node: NodeId::from_name(&peer.name),
            peer,
            outbox: Outbox::new(shared.max_queue_bytes, shared.counters.clone()),
            pool: ConnectionPool::new(shared.silence_timeout),
            echoes: ActivityCounter::default(),
            inbound_signal: Notify::new(),
            probe_signal: Notify::new(),
            is_silent: AtomicBool::new(false),
            round_trip_nanoseconds: AtomicU64::new(0),
        }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.round_trip_nanoseconds.load(Relaxed)))
            .filter(|duration| !duration.is_zero())
    }

    /// Returns whether an echo arrives. If none does within `passive_time`, it sends a heartbeat and waits for `timeout`.
    pub async fn probe_peer(&self, passive_time: Duration, timeout: Duration) -> bool {
        let echo_count = self.echoes.get_count();
        sleep(passive_time).await;
        if self.echoes.get_count() == echo_count {
            self.probe_signal.notify_one();
            sleep(timeout).await;
        }
        self.echoes.get_count() != echo_count
    }

    fn set_round_trip(&self, round_trip: Option<Duration>) {
        self.round_trip_nanoseconds
            .store(round_trip.map_or(0, |duration| duration.as_nanos().max(1) as u64), Relaxed);
    }
}

/// The parts of an open frame connection that only the link task uses.
struct Session {
    socket: Arc<TcpStream>,
    revocation: BoxFuture<'static, io::Error>,
    has_echo: bool,
    /// Whether the credentials were reloaded after the handshake.
    is_outdated: bool,
}

impl Session {
    /// Writes queued frames until the next echo or an error. It is cancellation safe.
    async fn wait_for_echo(&mut self, outbox: &Outbox) -> io::Result<Echo> {
        tokio::select! {
            biased;
            Err(error) = outbox.run_writer(&self.socket) => Err(error),
            result = outbox.read_echo(&self.socket) => result,
            error = &mut self.revocation => Err(error),
        }
    }
}

struct LinkTask<'a> {
    shared: &'a Shared,
    link: &'a Link,
    handler: &'a dyn PeerHandler,
    session: Option<Session>,
    estimator: RoundTripEstimator,
    /// Ticks that were not skipped since the last echo or handshake.
    missed_tick_count: u32,
    /// Ticks since the last one that was due to send a heartbeat.
    skipped_tick_count: u32,
    /// Whether a probe has sent a heartbeat since the last echo or handshake.
    is_probing: bool,
    reconnect_delay: Duration,
}

/// Runs until the task is aborted.
///
/// A silent connection stays open while a new one is attempted beside it, and the first to respond is kept: the old
/// one after a pause of the peer, the new one after a partition, when TCP retransmits too rarely.
pub(crate) async fn run_link(shared: Arc<Shared>, link: Arc<Link>, handler: Arc<dyn PeerHandler>) {
    let mut task = LinkTask {
        shared: &shared,
        link: &link,
        handler: &*handler,
        session: None,
        estimator: RoundTripEstimator::default(),
        missed_tick_count: 0,
        skipped_tick_count: 0,
        is_probing: false,
        reconnect_delay: Duration::ZERO,
    };
    let mut ticker = interval_at(shared.start_time, shared.heartbeat_interval);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut contexts = shared.tls.subscribe();
    let mut attempt = None;
    loop {
        if !task.needs_connection() {
            attempt = None;
        } else if attempt.is_none() {
            attempt =
                Some(connect_frame_stream(&shared, &link, std::mem::take(&mut task.reconnect_delay)).boxed());
        }
        let echo =
            OptionFuture::from(task.session.as_mut().map(|session| session.wait_for_echo(&link.outbox)));
        tokio::select! {
            biased;
            Some(result) = echo => match result {
                Ok(echo) => task.handle_echo(echo),
                Err(error) => task.handle_disconnection(&error),
            },
            Some(connection) = OptionFuture::from(attempt.as_mut()) => {
                attempt = None;
                task.handle_connection(connection);
            }
            _ = ticker.tick() => task.handle_tick(),
            () = link.probe_signal.notified() => task.handle_probe(),
            Ok(()) = contexts.changed() => {
                attempt = None;
                task.handle_reload();
            }
        }
    }
}

impl LinkTask<'_> {
    fn get_silence(&self) -> Duration {
        self.shared.heartbeat_interval.saturating_mul(self.missed_tick_count)
    }

    fn is_silent(&self) -> bool {
        self.get_silence() > self.shared.silence_timeout
    }

    fn needs_connection(&self) -> bool {
        self.is_silent() || self.session.as_ref().is_none_or(|session| session.is_outdated)
    }

    fn reset_silence(&mut self) {
        self.missed_tick_count = 0;
        self.is_probing = false;
        self.link.is_silent.store(false, Relaxed);
    }

    fn handle_connection(&mut self, connection: Connection) {
        let (socket, tls) = connection.stream.into_inner();
        let socket = Arc::new(socket);
        self.link.outbox.connect(socket.clone(), tls);
        self.session =
            Some(Session { socket, revocation: connection.revocation, has_echo: false, is_outdated: false });
        self.reset_silence();
        self.send_heartbeat();
    }

    fn handle_disconnection(&mut self, error: &io::Error) {
        tracing::info!(peer = self.link.peer.name, %error, "peer disconnected");
        // In TLS 1.3 the client completes its handshake before the server has verified its certificate.
        if self.session.take().is_some_and(|session| !session.has_echo) {
            self.reconnect_delay = REJECTION_DELAY;
        }
        self.link.set_round_trip(None);
        self.link.outbox.disconnect();
    }

    fn handle_reload(&mut self) {
        self.link.pool.clear();
        if let Some(session) = &mut self.session {
            session.is_outdated = true;
        }
    }

    fn handle_echo(&mut self, echo: Echo) {
        if self.session.as_mut().is_some_and(|session| !std::mem::replace(&mut session.has_echo, true)) {
            tracing::info!(peer = self.link.peer.name, "peer connected");
        }
        if let Some(timestamp) = echo.timestamp {
            self.estimator
                .add_sample(self.shared.start_time.elapsed().saturating_sub(Duration::from_nanos(timestamp)));
        }
        self.reset_silence();
        self.link.echoes.record_activity();
        self.link.set_round_trip(self.estimator.get_estimate().filter(|_| echo.can_reply));
    }

    fn handle_probe(&mut self) {
        if self.session.is_some() && !std::mem::replace(&mut self.is_probing, true) {
            self.send_heartbeat();
        }
    }

    fn handle_tick(&mut self) {
        self.link.pool.remove_expired();
        self.skipped_tick_count += 1;
        let is_due =
            self.shared.heartbeat_interval * self.skipped_tick_count >= self.shared.get_heartbeat_period();
        if !is_due && self.missed_tick_count == 0 && self.link.get_round_trip().is_some() {
            return;
        }
        self.skipped_tick_count = 0;
        self.missed_tick_count = self.missed_tick_count.saturating_add(1);
        let round_trip = self.link.get_round_trip().unwrap_or_default();
        if self.get_silence() > self.shared.heartbeat_interval * MAX_MISSED_INTERVALS + round_trip {
            self.link.set_round_trip(None);
        }
        if self.is_silent() {
            self.link.is_silent.store(true, Relaxed);
            self.link.outbox.drop_queued_frames();
        }
        if self.session.is_some()
            && (!self.is_silent() || self.missed_tick_count.is_multiple_of(SILENT_HEARTBEAT_PERIOD))
        {
            self.send_heartbeat();
        }
    }

    fn send_heartbeat(&self) {
        let mut payload = self.handler.build_heartbeat(self.link.node);
        if payload.len() > MAX_HEARTBEAT_PAYLOAD_LENGTH {
            tracing::error!(
                length = payload.len(),
                MAX_HEARTBEAT_PAYLOAD_LENGTH,
                "heartbeat payload is too long"
            );
            payload.clear();
        }
        let timestamp = self.shared.start_time.elapsed().as_nanos() as u64;
        self.link.outbox.push_heartbeat(Record::from_heartbeat(timestamp, payload));
        self.link.outbox.flush();
    }
}
