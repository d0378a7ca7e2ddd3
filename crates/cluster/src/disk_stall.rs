//! Detects a log that makes no progress. Its node still sends heartbeats, so its peers cannot see that themselves.

use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::LogPosition;
use tokio::time::Instant;

use crate::NodeContext;

/// One sync of the log covers at most 4 MiB.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The durable position of a log that has unsynced records, and the time at which it was first seen.
#[derive(Default)]
pub(crate) struct LogProgress(Mutex<Option<(LogPosition, Instant)>>);

impl NodeContext {
    /// Every heartbeat calls this, and so samples the log.
    pub(crate) fn has_stalled_disk(&self) -> bool {
        let (mut sample, position) = (self.log_progress.0.lock(), self.storage.get_durable_position());
        sample.take_if(|(earlier_position, _)| *earlier_position != position);
        position < self.storage.get_last_position()
            && sample.get_or_insert_with(|| (position, Instant::now())).1.elapsed() > STALL_TIMEOUT
    }
}
