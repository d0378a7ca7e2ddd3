//! Client connections: their admission, the threads that serve them, and their timeouts.

mod abandonment;
mod client_stream;
mod executors;
mod listener;
mod movable_socket;
mod table;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

pub(crate) use executors::{Executors, get_loop_index};
use futures_util::task::AtomicWaker;
pub(crate) use listener::start_listeners;
use parking_lot::Mutex;
pub(crate) use table::ConnectionTable;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

/// A connection is lasting after this many requests. One `git fetch` or `git push` usually has three.
const MIN_LASTING_REQUEST_COUNT: u32 = 4;
/// A lasting connection selects its event loop again after this many requests.
const REQUESTS_PER_SELECTION: u32 = 64;

/// What a connection shares with its requests and with the [`ConnectionTable`].
pub(crate) struct ConnectionState {
    /// Notifies its waiters whenever everything written so far has reached the socket.
    pub flush_signal: Arc<Notify>,
    /// The connection opened beyond the limit. It closes after one request, which is refused if it is a read.
    pub exceeds_limit: bool,
    opened_at: Instant,
    /// From `opened_at` to the last write.
    last_write_milliseconds: AtomicU64,
    socket: Mutex<Weak<OwnedWriteHalf>>,
    request_count: AtomicU32,
    should_select_loop: AtomicBool,
    is_handling_request: AtomicBool,
    consecutive_read_count: AtomicU32,
    is_closing: AtomicBool,
    /// Wakes the connection's task when `is_closing` is set.
    waker: AtomicWaker,
}

impl ConnectionState {
    fn new(opened_at: Instant, exceeds_limit: bool) -> Self {
        Self {
            flush_signal: Arc::default(),
            exceeds_limit,
            opened_at,
            last_write_milliseconds: AtomicU64::new(0),
            socket: Mutex::default(),
            request_count: AtomicU32::new(0),
            should_select_loop: AtomicBool::new(false),
            is_handling_request: AtomicBool::new(false),
            consecutive_read_count: AtomicU32::new(0),
            is_closing: AtomicBool::new(false),
            waker: AtomicWaker::new(),
        }
    }

    pub fn begin_request(&self, is_read: bool) {
        let request_count = self.request_count.fetch_add(1, Relaxed).wrapping_add(1);
        if request_count % REQUESTS_PER_SELECTION == MIN_LASTING_REQUEST_COUNT {
            self.should_select_loop.store(true, Relaxed);
        }
        self.is_handling_request.store(true, Relaxed);
        let read_count =
            if is_read { self.consecutive_read_count.load(Relaxed).saturating_add(1) } else { 0 };
        self.consecutive_read_count.store(read_count, Relaxed);
    }

    /// Call it when the response headers are ready.
    pub fn finish_request(&self) {
        self.is_handling_request.store(false, Relaxed);
    }

    fn is_reader(&self) -> bool {
        self.consecutive_read_count.load(Relaxed) >= MIN_LASTING_REQUEST_COUNT
    }

    fn record_write(&self) {
        self.last_write_milliseconds.store(self.opened_at.elapsed().as_millis() as u64, Relaxed);
    }

    /// Returns the time since the last response byte, or zero while a handler runs. Received bytes do not
    /// count, so a client cannot keep a connection by sending its headers slowly.
    fn get_idle_time(&self, now: Instant) -> Duration {
        let last_write = Duration::from_millis(self.last_write_milliseconds.load(Relaxed));
        match self.is_handling_request.load(Relaxed) {
            true => Duration::ZERO,
            false => now.saturating_duration_since(self.opened_at + last_write),
        }
    }

    /// Closes the connection once its current response, if any, is complete.
    fn start_closing(&self) {
        self.is_closing.store(true, Relaxed);
        self.waker.wake();
    }
}
