//! Detects a log or a read that makes no progress. Its node still sends heartbeats, so its peers cannot see that themselves.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::LogPosition;
use tokio::time::Instant;

use crate::{Error, NodeContext};

/// One sync of the log covers at most 4 MiB.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a client's request that is running on this node waits for the end of a reported stall.
const REQUEST_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The position at which an operation is waiting, and the time at which it was first seen.
struct StallTimer<T>(Mutex<Option<(T, Instant)>>);

impl<T> Default for StallTimer<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: PartialEq> StallTimer<T> {
    /// Returns whether `sample_position` has had the same value for [`STALL_TIMEOUT`].
    fn is_stalled(&self, sample_position: impl FnOnce() -> Option<T>) -> bool {
        let (mut sample, position) = (self.0.lock(), sample_position());
        sample.take_if(|(earlier_position, _)| Some(&*earlier_position) != position.as_ref());
        position.is_some_and(|position| {
            sample.get_or_insert_with(|| (position, Instant::now())).1.elapsed() > STALL_TIMEOUT
        })
    }
}

#[derive(Default)]
pub(crate) struct DiskProgress {
    log: StallTimer<LogPosition>,
    reads: StallTimer<u64>,
    last_result: AtomicBool,
}

impl NodeContext {
    /// Every heartbeat calls this, and so samples the log and the reads of objects.
    pub(crate) fn has_stalled_disk(&self) -> bool {
        let (storage, DiskProgress { log, reads, last_result }) = (&self.storage, &self.disk_progress);
        let find_unsynced_position = || {
            Some(storage.get_durable_position()).filter(|position| *position < storage.get_last_position())
        };
        let is_stalled =
            log.is_stalled(find_unsynced_position) | reads.is_stalled(|| storage.find_blocked_read());
        last_result.store(is_stalled, Ordering::Relaxed);
        is_stalled
    }

    /// Returns the last result of [`Self::has_stalled_disk`], without a lock.
    pub(crate) fn has_reported_stall(&self) -> bool {
        self.disk_progress.last_result.load(Ordering::Relaxed)
    }

    /// Returns the error that ends a client's request once a stall has lasted for [`REQUEST_STALL_TIMEOUT`] of it. The waits
    /// for the log, for the index and for blocking tasks have no timeout of their own.
    pub async fn wait_for_stall_timeout(&self, is_write: bool) -> Error {
        let mut stall_duration = Duration::ZERO;
        while stall_duration < REQUEST_STALL_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
            stall_duration =
                if self.has_reported_stall() { stall_duration + POLL_INTERVAL } else { Duration::ZERO };
        }
        let message = format!("node {} has a stalled disk", self.config.name);
        if is_write { Error::OutcomeUnknown(message) } else { Error::Overloaded(message) }
    }
}
