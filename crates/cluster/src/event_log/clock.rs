//! A hybrid logical clock over the monotonic clock. It orders the events of one node, and never reads the time of day.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_storage::Storage;
use refquorum_types::{ClusterVersion, Epoch, LogPosition};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::NodeContext;
use crate::context::read_metadata;
use crate::encoding::encode_value;

const CEILING_KEY: &[u8] = b"event_stamp_ceiling";
/// The logged ceiling is this far ahead of the clock. It is renewed halfway, so that a reader rarely waits for a sync.
const CEILING_DISTANCE: Duration = Duration::from_secs(2);

/// A value of an [`EventClock`], in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(pub u64);

impl Stamp {
    pub fn add_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }

    pub fn subtract_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros() as u64))
    }
}

/// No stamp exceeds `stamp` before a later ceiling is appended. The next run of the node starts from it.
#[derive(Clone, Copy, Default)]
struct Ceiling {
    stamp: Stamp,
    position: LogPosition,
}

pub(crate) struct EventClock {
    storage: Arc<Storage>,
    started_at: Instant,
    /// The value of the clock at `started_at`. Only it moves when a peer is ahead.
    offset: AtomicU64,
    last_stamp: AtomicU64,
    /// The stamp from which the ceiling must be renewed.
    renewal_stamp: AtomicU64,
    /// The previous and the latest one.
    ceilings: Mutex<[Ceiling; 2]>,
}

impl EventClock {
    pub fn load_stored(storage: Arc<Storage>) -> io::Result<Self> {
        let Stamp(ceiling) = read_metadata(&storage, CEILING_KEY)?.unwrap_or_default();
        Ok(Self {
            storage,
            started_at: Instant::now(),
            offset: ceiling.into(),
            last_stamp: ceiling.into(),
            renewal_stamp: 0.into(),
            ceilings: Mutex::default(),
        })
    }

    /// Returns a stamp that is at least each allocated or observed one.
    pub fn get_stamp(&self) -> Stamp {
        let stamp = Stamp(self.offset.load(Ordering::Acquire)).add_duration(self.started_at.elapsed());
        stamp.max(Stamp(self.last_stamp.load(Ordering::Acquire)))
    }

    /// Advances the clock to the `stamp` of a peer.
    pub fn observe_stamp(&self, stamp: Stamp) {
        self.offset.fetch_max(stamp.subtract_duration(self.started_at.elapsed()).0, Ordering::AcqRel);
    }

    /// Returns the first of `count` consecutive stamps that exceed all earlier ones.
    pub fn allocate_stamps(&self, count: u64) -> Stamp {
        let now = self.get_stamp().0;
        self.last_stamp.fetch_max(now, Ordering::AcqRel);
        let previous = self.last_stamp.fetch_add(count, Ordering::AcqRel);
        let last = Stamp(previous + count);
        if last.0 >= self.renewal_stamp.load(Ordering::Acquire) {
            let (mut ceilings, stamp) = (self.ceilings.lock(), last.add_duration(CEILING_DISTANCE));
            if stamp > ceilings[1].stamp {
                let position = self.storage.put_metadata(CEILING_KEY, Some(&encode_value(&stamp)));
                *ceilings = [ceilings[1], Ceiling { stamp, position }];
                self.renewal_stamp.store(last.add_duration(CEILING_DISTANCE / 2).0, Ordering::Release);
            }
        }
        Stamp(previous + 1)
    }

    /// Returns a stamp that all later allocations exceed, also after a crash.
    pub async fn allocate_durable_stamp(&self) -> Stamp {
        let stamp = self.allocate_stamps(1);
        let [previous, latest] = *self.ceilings.lock();
        let ceiling = if stamp <= previous.stamp { previous } else { latest };
        self.storage.wait_until_durable(ceiling.position).await;
        stamp
    }
}

/// What the destination of a seat copy adopts from the event log of each source.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogBounds {
    pruned_stamp: Stamp,
    clock_stamp: Stamp,
    #[serde(with = "refquorum_types::added_field")]
    pruned_epoch: Epoch,
}

impl NodeContext {
    /// Returns the stamp for a peer message. It is the default, and so absent from the message, in cluster version 6.
    pub(crate) fn export_event_stamp(&self) -> Stamp {
        match self.has_version(ClusterVersion::V7) {
            true => self.event_log.clock.get_stamp(),
            false => Stamp::default(),
        }
    }

    pub(crate) fn export_log_bounds(&self) -> LogBounds {
        LogBounds {
            pruned_stamp: self.event_log.get_pruned_stamp(),
            clock_stamp: self.export_event_stamp(),
            pruned_epoch: self.event_log.get_pruned_epoch(),
        }
    }

    /// Logs the bounds of a source. The clock of an empty or restored disk is behind the positions of existing cursors.
    pub(crate) fn import_log_bounds(&self, bounds: LogBounds) {
        if bounds != LogBounds::default() {
            self.event_log.clock.observe_stamp(bounds.clock_stamp);
            self.event_log.clock.allocate_stamps(1);
            self.event_log.raise_pruned_stamp(bounds.pruned_stamp);
            self.event_log.raise_pruned_epoch(bounds.pruned_epoch);
        }
    }
}
