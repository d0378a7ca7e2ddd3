//! Detects a log or a read that makes no progress. Its node still sends heartbeats, so its peers cannot see that themselves.

use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::LogPosition;
use tokio::time::Instant;

use crate::NodeContext;

/// One sync of the log covers at most 4 MiB.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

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
}

impl NodeContext {
    /// Every heartbeat calls this, and so samples the log and the reads of objects.
    pub(crate) fn has_stalled_disk(&self) -> bool {
        let (storage, DiskProgress { log, reads }) = (&self.storage, &self.disk_progress);
        let find_unsynced_position = || {
            Some(storage.get_durable_position()).filter(|position| *position < storage.get_last_position())
        };
        log.is_stalled(find_unsynced_position) | reads.is_stalled(|| storage.find_blocked_read())
    }
}
