//! The part of a node's event log that is in memory: its clock and its newest events. See `docs/events.md`.

pub(crate) mod clock;
pub(crate) mod event;
mod expiry;
mod recent;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use refquorum_storage::Storage;
use refquorum_types::{Epoch, RepositoryId};
use serde::Serialize;

use self::clock::{EventClock, Stamp};
use self::expiry::ExpiredStamps;
use self::recent::RecentEvents;
use crate::context::read_metadata;
use crate::encoding::encode_value;

const PRUNED_STAMP_KEY: &[u8] = b"pruned_event_stamp";
const PRUNED_EPOCH_KEY: &[u8] = b"pruned_event_epoch";

pub(crate) struct EventLog {
    storage: Arc<Storage>,
    pub clock: EventClock,
    pub recent: RecentEvents,
    pub expired_stamps: ExpiredStamps,
    /// The lock orders the log records of the value.
    pruned_stamp: Mutex<Stamp>,
    pruned_epoch: Mutex<Epoch>,
    purge_count: AtomicU64,
}

impl EventLog {
    pub fn load_stored(storage: Arc<Storage>) -> io::Result<Self> {
        let clock = EventClock::load_stored(storage.clone())?;
        Ok(Self {
            recent: RecentEvents::new(clock.get_stamp()),
            expired_stamps: ExpiredStamps::load_stored(&storage)?,
            pruned_stamp: Mutex::new(read_metadata(&storage, PRUNED_STAMP_KEY)?.unwrap_or_default()),
            pruned_epoch: Mutex::new(read_metadata(&storage, PRUNED_EPOCH_KEY)?.unwrap_or_default()),
            purge_count: AtomicU64::new(0),
            clock,
            storage,
        })
    }

    /// Returns the stamp up to which this node, or a source of one of its seat copies, may have deleted expired events.
    pub fn get_pruned_stamp(&self) -> Stamp {
        *self.pruned_stamp.lock()
    }

    /// Must precede the log records that delete or omit the events up to `stamp`.
    pub fn raise_pruned_stamp(&self, stamp: Stamp) {
        self.raise_stored_value(&self.pruned_stamp, PRUNED_STAMP_KEY, stamp);
    }

    /// Returns the epoch of the latest recovery whose generation has one of the events of [`Self::get_pruned_stamp`], or 0.
    pub fn get_pruned_epoch(&self) -> Epoch {
        *self.pruned_epoch.lock()
    }

    /// Must precede the log records that delete or omit an event of the generation that began in `epoch`.
    pub fn raise_pruned_epoch(&self, epoch: Epoch) {
        self.raise_stored_value(&self.pruned_epoch, PRUNED_EPOCH_KEY, epoch);
    }

    fn raise_stored_value<T: Ord + Serialize>(&self, current: &Mutex<T>, key: &[u8], value: T) {
        let mut current = current.lock();
        if value > *current {
            self.storage.put_metadata(key, Some(&encode_value(&value)));
            *current = value;
        }
    }

    /// Returns a number that changes whenever the cached events of this node may include purged ones.
    pub fn get_purge_count(&self) -> u64 {
        self.purge_count.load(Ordering::Acquire)
    }

    /// Makes the readers of `repository` use the index, from which an erasure may have deleted its events.
    pub fn invalidate_caches(&self, repository: &RepositoryId) {
        self.recent.evict_repository(repository);
        self.purge_count.fetch_add(1, Ordering::AcqRel);
    }
}
