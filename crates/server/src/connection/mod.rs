//! Client connections: their admission, the threads that serve them, and their timeouts.

pub(crate) mod executors;
mod queue_delay;
mod reader_load;
mod reader_thread;
pub(crate) mod table;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use executors::{ExecutorKind, Executors, get_executor_kind};
pub(crate) use table::ConnectionTable;

/// A connection moves to a reader thread after this many consecutive reads. One `git fetch` usually has three.
const MIN_READER_READ_COUNT: u32 = 4;
/// A connection that has served another repository becomes hot after this many consecutive hot requests.
/// One that a load balancer shares among repositories thus rarely takes the others to the hot executors.
const MIN_HOT_REQUEST_COUNT: u32 = 16;
/// After this many bytes of one response, a connection leaves the reader threads that serve short reads.
const MIN_LARGE_RESPONSE_SIZE: usize = 128 << 10;

/// What a connection shares with its requests and with the [`ConnectionTable`].
pub(crate) struct ConnectionState {
    /// Notifies its waiters whenever everything written so far has reached the socket.
    pub flush_signal: Arc<Notify>,
    /// The connection opened beyond the limit. It closes after one request, which is refused if it is a read.
    pub exceeds_limit: bool,
    opened_at: Instant,
    /// From `opened_at` to the last write.
    last_write_milliseconds: AtomicU64,
    /// The bytes written since the start of the last request.
    response_size: AtomicUsize,
    pub has_received_request: AtomicBool,
    is_handling_request: AtomicBool,
    pub is_long_poll: AtomicBool,
    consecutive_read_count: AtomicU32,
    /// The further hot requests after which the connection is hot.
    remaining_hot_count: AtomicU32,
    /// The token id and the repository of the last advertisement for a `single_connection` token, until its push.
    pub push_permission: Mutex<Option<(u128, String)>>,
    pub is_closing: AtomicBool,
    /// Wakes the connection's task when `is_closing` is set.
    pub waker: AtomicWaker,
}

impl ConnectionState {
    fn new(opened_at: Instant, exceeds_limit: bool) -> Self {
        Self {
            flush_signal: Arc::default(),
            exceeds_limit,
            opened_at,
            last_write_milliseconds: AtomicU64::new(0),
            response_size: AtomicUsize::new(0),
            has_received_request: AtomicBool::new(false),
            is_handling_request: AtomicBool::new(false),
            is_long_poll: AtomicBool::new(false),
            consecutive_read_count: AtomicU32::new(0),
            remaining_hot_count: AtomicU32::new(1),
            push_permission: Mutex::default(),
            is_closing: AtomicBool::new(false),
            waker: AtomicWaker::new(),
        }
    }

    pub fn begin_request(&self, is_read: bool) {
        self.has_received_request.store(true, Relaxed);
        self.is_handling_request.store(true, Relaxed);
        self.response_size.store(0, Relaxed);
        let read_count =
            if is_read { self.consecutive_read_count.load(Relaxed).saturating_add(1) } else { 0 };
        self.consecutive_read_count.store(read_count, Relaxed);
    }

    /// Makes the end of the client's output abort the current request, whose body must have been read.
    pub fn begin_long_poll(&self) {
        self.is_long_poll.store(true, Relaxed);
    }

    /// Call it when the response headers are ready.
    pub fn finish_request(&self) {
        self.is_long_poll.store(false, Relaxed);
        self.is_handling_request.store(false, Relaxed);
    }

    /// Call it once the current request is authorized.
    pub fn classify_request(&self, is_hot: bool) {
        let count = if is_hot {
            self.remaining_hot_count.load(Relaxed).saturating_sub(1)
        } else {
            MIN_HOT_REQUEST_COUNT
        };
        self.remaining_hot_count.store(count, Relaxed);
    }

    pub fn select_executor_kind(&self) -> ExecutorKind {
        ExecutorKind { is_reader: self.is_reader(), is_hot: self.remaining_hot_count.load(Relaxed) == 0 }
    }

    fn is_reader(&self) -> bool {
        self.consecutive_read_count.load(Relaxed) >= MIN_READER_READ_COUNT
    }

    fn has_large_response(&self) -> bool {
        self.response_size.load(Relaxed) >= MIN_LARGE_RESPONSE_SIZE
    }

    /// Adds `size` to the bytes of the current response, and returns it.
    pub fn count_written_bytes(&self, size: usize) -> usize {
        self.response_size.store(self.response_size.load(Relaxed).saturating_add(size), Relaxed);
        size
    }

    pub fn record_write(&self) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn becomes_hot_at_once_only_if_it_has_served_no_other_request() {
        let state = ConnectionState::new(Instant::now(), false);
        // Each step has a number of requests, and whether they are hot.
        let steps = [
            (0, false, false),
            (1, true, true),
            (1, false, false),
            (MIN_HOT_REQUEST_COUNT - 1, true, false),
            (1, true, true),
        ];
        for (index, (request_count, is_hot, expected)) in steps.into_iter().enumerate() {
            (0..request_count).for_each(|_| state.classify_request(is_hot));
            assert_eq!(state.select_executor_kind().is_hot, expected, "index={index}");
        }
    }
}

/// Wakes an idle worker, which polls the sockets while this one computes.
pub(crate) async fn wake_idle_worker() {
    let mut has_yielded = !refquorum_types::trace::has_experiment('e');
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return std::task::Poll::Ready(());
        }
        context.waker().wake_by_ref();
        std::task::Poll::Pending
    })
    .await
}
