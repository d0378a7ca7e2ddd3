//! The state of one peer, and the task that ticks all of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::sync::{Notify, mpsc};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::Peer;
use crate::client::ConnectionPool;
use crate::frame::{Frame, FrameKind};
use crate::liveness::{Liveness, Tick, is_heartbeat_due};
use crate::multiplex::PendingRequests;
use crate::outbox::{Admission, Outbox};
use crate::session::FrameConnection;
use crate::shared::Shared;

/// Requested heartbeats are sent at most once in this many intervals.
const REQUESTED_HEARTBEAT_PERIOD: usize = 4;

pub(crate) struct Link {
    pub peer: Peer,
    pub node: NodeId,
    pub outbox: Outbox,
    pub pool: ConnectionPool,
    pub pending_requests: PendingRequests,
    /// Passes the frame connections that the peer opened to the link task.
    pub accepted_connections: mpsc::Sender<FrameConnection>,
    /// Makes the link task send a heartbeat, and check whether it needs a new connection.
    pub heartbeat_signal: Notify,
    /// Requests that have no response head yet.
    pub request_count: AtomicUsize,
    /// The version of the latest frame connection, or 0 before the first.
    pub protocol_version: AtomicU16,
    has_sent_frame: AtomicBool,
    /// Counts the reads of the frame connection.
    read_count: AtomicU64,
    /// `read_count` when a probe last sent a heartbeat.
    probed_read_count: AtomicU64,
    state: Mutex<LinkState>,
    /// Copies of the results of `Liveness`, for the hot paths. The round trip is 0 if the peer is unresponsive.
    round_trip_nanoseconds: AtomicU64,
    is_silent: AtomicBool,
    silence_signal: Notify,
}

struct LinkState {
    liveness: Liveness,
    /// The values at the previous tick.
    read_count: u64,
    had_requests: bool,
}

impl Link {
    pub fn new(peer: Peer, shared: &Shared, accepted_connections: mpsc::Sender<FrameConnection>) -> Self {
        let liveness = Liveness::new(shared.heartbeat_interval, shared.silence_timeout);
        Self {
            node: NodeId::from_name(&peer.name),
            peer,
            outbox: Outbox::new(shared.max_queue_bytes, shared.counters.clone()),
            pool: ConnectionPool::new(shared.silence_timeout),
            pending_requests: PendingRequests::default(),
            accepted_connections,
            heartbeat_signal: Notify::new(),
            request_count: AtomicUsize::new(0),
            protocol_version: AtomicU16::new(0),
            has_sent_frame: AtomicBool::new(false),
            read_count: AtomicU64::new(0),
            probed_read_count: AtomicU64::new(0),
            state: Mutex::new(LinkState { liveness, read_count: 0, had_requests: false }),
            round_trip_nanoseconds: AtomicU64::new(0),
            is_silent: AtomicBool::new(false),
            silence_signal: Notify::new(),
        }
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.round_trip_nanoseconds.load(Relaxed)))
            .filter(|duration| !duration.is_zero())
    }

    /// Returns whether the peer has owed a response for the silence timeout.
    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }

    pub async fn wait_for_silence(&self) -> std::io::Error {
        let signal = self.silence_signal.notified();
        if !self.is_silent() {
            signal.await;
        }
        std::io::Error::new(std::io::ErrorKind::TimedOut, "the peer is unresponsive")
    }

    /// Fails the requests of a link that has left the peer list.
    pub fn fail_requests(&self) {
        self.is_silent.store(true, Relaxed);
        self.silence_signal.notify_waiters();
    }

    pub fn push_frame(&self, kind: FrameKind, frame: Frame) -> Admission {
        if self.is_silent() {
            return Admission::Dropped;
        }
        if kind != FrameKind::Response && !self.has_sent_frame.load(Relaxed) {
            self.has_sent_frame.store(true, Relaxed);
        }
        self.outbox.push_frame(kind, frame)
    }

    /// Returns whether the peer was silent before this read.
    pub fn record_read(&self) -> bool {
        self.read_count.fetch_add(1, Relaxed);
        let was_silent = self.is_silent();
        if self.get_round_trip().is_none() {
            self.update_liveness(Liveness::handle_data);
        }
        was_silent
    }

    pub fn update_liveness<T>(&self, update: impl FnOnce(&mut Liveness) -> T) -> T {
        let liveness = &mut self.state.lock().liveness;
        let result = update(liveness);
        self.publish_liveness(liveness);
        result
    }

    fn publish_liveness(&self, liveness: &Liveness) {
        let round_trip = liveness.get_round_trip().map_or(0, |duration| duration.as_nanos().max(1) as u64);
        self.round_trip_nanoseconds.store(round_trip, Relaxed);
        if !self.is_silent.swap(liveness.is_silent(), Relaxed) && liveness.is_silent() {
            self.outbox.drop_queued_frames();
            self.pending_requests.abandon_requests();
            self.silence_signal.notify_waiters();
            self.heartbeat_signal.notify_one();
        }
    }

    /// Returns whether data arrives. If none does within `passive_time`, it sends a heartbeat and waits for `timeout`.
    pub async fn probe_peer(&self, passive_time: Duration, timeout: Duration) -> bool {
        let read_count = self.read_count.load(Relaxed);
        sleep(passive_time).await;
        if self.read_count.load(Relaxed) == read_count {
            if self.probed_read_count.swap(read_count, Relaxed) != read_count {
                self.heartbeat_signal.notify_one();
            }
            sleep(timeout).await;
        }
        self.read_count.load(Relaxed) != read_count
    }

    fn handle_tick(&self, is_heartbeat_due: bool) {
        self.pool.remove_expired();
        let state = &mut *self.state.lock();
        let (read_count, has_requests) =
            (self.read_count.load(Relaxed), self.request_count.load(Relaxed) > 0);
        let is_waiting = std::mem::replace(&mut state.had_requests, has_requests) && has_requests;
        let tick = Tick {
            has_received: std::mem::replace(&mut state.read_count, read_count) != read_count,
            is_used: self.has_sent_frame.swap(false, Relaxed) || is_waiting,
            is_heartbeat_due,
        };
        if state.liveness.handle_tick(tick) {
            self.heartbeat_signal.notify_one();
        }
        self.publish_liveness(&state.liveness);
    }
}

/// Runs until the task is aborted. It wakes only the link tasks that have a heartbeat to send.
pub(crate) async fn run_ticker(shared: Arc<Shared>) {
    let mut ticker = interval(shared.heartbeat_interval);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut next_request_index = 0;
    for tick_index in 0.. {
        ticker.tick().await;
        let is_requested =
            tick_index >= next_request_index && shared.has_heartbeat_request.swap(false, Relaxed);
        if is_requested {
            next_request_index = tick_index + REQUESTED_HEARTBEAT_PERIOD;
        }
        let links = shared.links.read();
        for (peer_index, link) in links.values().enumerate() {
            link.handle_tick(is_requested || is_heartbeat_due(tick_index, peer_index, links.len()));
        }
    }
}
