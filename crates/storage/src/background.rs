//! Signals and I/O rate limits for the background tasks.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::Advice;

use crate::error::create_stopped_error;
use crate::scheduler::Condvar;

/// Wakes or stops one background task.
#[derive(Default)]
pub struct Signal {
    state: Mutex<SignalState>,
    changed: Condvar,
}

#[derive(Default)]
struct SignalState {
    has_work: bool,
    is_stopped: bool,
}

impl Signal {
    pub fn notify_work(&self) {
        self.state.lock().has_work = true;
        self.changed.notify_all();
    }

    pub fn stop_task(&self) {
        self.state.lock().is_stopped = true;
        self.changed.notify_all();
    }

    /// Blocks until there is work, and returns false instead once the task is stopped.
    pub fn wait_for_work(&self) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| !state.has_work && !state.is_stopped);
        state.has_work = false;
        !state.is_stopped
    }

    /// Sleeps for `duration`, and fails as soon as the task is stopped.
    pub fn pause_task(&self, duration: Duration) -> io::Result<()> {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_stopped, duration);
        if state.is_stopped { Err(create_stopped_error()) } else { Ok(()) }
    }

    pub fn is_stopped(&self) -> bool {
        self.state.lock().is_stopped
    }
}

/// Writeback starts after this many bytes, so that a sync has no burst of dirty pages to write.
pub const WRITEBACK_BYTES: u64 = 256 << 10;

/// The offset up to which the writeback of a growing file has been started.
#[derive(Default)]
pub struct WritebackCursor(u64);

impl WritebackCursor {
    pub fn from_offset(offset: u64) -> Self {
        Self(offset - offset % WRITEBACK_BYTES)
    }

    /// Starts the writeback of the whole chunks before `end_offset`, and does not wait for it.
    pub fn start_writeback(&mut self, file: &File, end_offset: u64) -> io::Result<()> {
        let end = Self::from_offset(end_offset);
        if let Some(length) = NonZeroU64::new(end.0.saturating_sub(self.0)) {
            // This advice starts the writeback of dirty pages, and evicts only clean pages.
            rustix::fs::fadvise(file, self.0, Some(length), Advice::DontNeed)?;
            *self = end;
        }
        Ok(())
    }
}

/// Limits a background task to a byte rate.
pub struct RateLimiter<'a> {
    signal: &'a Signal,
    bytes_per_second: u64,
    current_burst_bytes: u64,
}

impl<'a> RateLimiter<'a> {
    const BURST_BYTES: u64 = 256 << 10;

    pub fn new(signal: &'a Signal, bytes_per_second: u64) -> Self {
        Self { signal, bytes_per_second, current_burst_bytes: 0 }
    }

    /// Pauses after each burst. It fails once the task is stopped.
    pub fn consume_bytes(&mut self, byte_count: u64) -> io::Result<()> {
        self.current_burst_bytes += byte_count;
        if self.current_burst_bytes < Self::BURST_BYTES {
            return Ok(());
        }
        let seconds = std::mem::take(&mut self.current_burst_bytes) as f64 / self.bytes_per_second as f64;
        self.signal.pause_task(Duration::from_secs_f64(seconds))
    }
}
