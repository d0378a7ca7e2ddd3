//! Suspends the threads of a runtime that its load does not need.
//!
//! Tokio wakes a second thread whenever two tasks are ready. For tasks of 20 µs, that wakeup and the second thread's
//! cold caches cost more time than the parallelism saves. See `journal/push-timeline.md`.
//!
//! A thread is suspended by a task that blocks it, so the scheduler counts it as busy and never wakes it.
#![allow(clippy::disallowed_methods, reason = "a simulation has no runtime with threads")]

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// The period over which the idle time is measured. It bounds how long a blocked task delays the others.
const WINDOW_LENGTH: Duration = Duration::from_millis(20);
/// All threads resume after a window in which fewer than this many were idle on average.
const MIN_IDLE_THREAD_COUNT: f64 = 0.15;
/// One thread is suspended after `SHRINK_WINDOW_COUNT` windows in which more than this many were idle on average.
const MAX_IDLE_THREAD_COUNT: f64 = 1.3;
const SHRINK_WINDOW_COUNT: u32 = 10;

/// Sums the time for which the threads of a runtime are parked.
pub(super) struct IdleTime {
    parked_count: u32,
    updated_at: Instant,
    total: Duration,
}

impl IdleTime {
    pub fn new() -> Self {
        Self { parked_count: 0, updated_at: Instant::now(), total: Duration::ZERO }
    }

    pub fn add_parked_threads(&mut self, difference: i32) {
        let now = Instant::now();
        self.total += (now - std::mem::replace(&mut self.updated_at, now)) * self.parked_count;
        self.parked_count = self.parked_count.strict_add_signed(difference);
    }

    /// Returns the total so far, and the time at which it was computed.
    fn compute_total(&mut self) -> (Duration, Instant) {
        self.add_parked_threads(0);
        (self.total, self.updated_at)
    }
}

/// Dropping it resumes all threads and ends the limit.
pub(super) struct ThreadLimit {
    _stop_sender: mpsc::Sender<()>,
}

impl ThreadLimit {
    pub fn start_thread(runtime: Handle, idle_time: Arc<Mutex<IdleTime>>) -> io::Result<Self> {
        let (_stop_sender, stop_receiver) = mpsc::channel();
        let run_thread = move || {
            refquorum_storage::set_thread_priority(refquorum_storage::ThreadPriority::High);
            let (mut suspensions, mut idle_counts) = (Vec::new(), Vec::new());
            let mut previous = idle_time.lock().compute_total();
            while stop_receiver.recv_timeout(WINDOW_LENGTH) == Err(RecvTimeoutError::Timeout) {
                let current = idle_time.lock().compute_total();
                let idle_count = (current.0 - previous.0).div_duration_f64(current.1 - previous.1);
                previous = current;
                idle_counts.push(idle_count);
                if idle_count < MIN_IDLE_THREAD_COUNT {
                    suspensions.clear();
                    idle_counts.clear();
                } else if idle_counts.len() == SHRINK_WINDOW_COUNT as usize
                    && idle_counts.drain(..).sum::<f64>() > MAX_IDLE_THREAD_COUNT * f64::from(SHRINK_WINDOW_COUNT)
                {
                    suspensions.extend(suspend_thread(&runtime));
                }
            }
        };
        std::thread::Builder::new().name("thread-limit".into()).spawn(run_thread)?;
        Ok(Self { _stop_sender })
    }
}

/// Blocks one thread of `runtime` until the result is dropped. Returns `None` if no thread is free within a window.
fn suspend_thread(runtime: &Handle) -> Option<mpsc::Sender<()>> {
    let ((resume_sender, resume_receiver), (start_sender, start_receiver)) = (mpsc::channel(), mpsc::channel());
    runtime.spawn(async move {
        // A task from another thread can run before the one in the thread's LIFO slot, which no thread can steal.
        // After a yield, this task comes from the local queue, so that slot is empty.
        tokio::task::yield_now().await;
        _ = start_sender.send(());
        _ = resume_receiver.recv();
    });
    start_receiver.recv_timeout(WINDOW_LENGTH).ok()?;
    // The suspended thread may have been the one that polls the sockets and timers. A woken thread takes that over.
    runtime.spawn(async {});
    Some(resume_sender)
}
