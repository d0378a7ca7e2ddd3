//! The group-commit log, the index and the object store of one node.
//!
//! Every change is a record of one totally ordered log. A record is acknowledged once the log is synced;
//! another thread then applies it to the index and the data files. `docs/storage.md` gives the formats.

mod background;
mod bad_sectors;
mod batch;
mod directory;
mod engine;
mod erasure;
mod error;
mod format_marker;
#[cfg(test)]
mod golden_tests;
mod health;
mod index;
mod log;
mod objects;
mod options;
mod pacing;
mod packs;
mod priority;
mod queries;
mod read_progress;
mod record;
mod scheduler;
mod scrub;
mod space;
mod spinning_lock;
mod storage;
mod summaries;

pub use batch::{MAX_KEY_LENGTH, StateBatch};
pub use error::{Corruption, InsertError, OpenError};
pub use objects::roots::{RootSource, RootVisitor};
pub use objects::{
    InstalledPacks, MAX_LOGGED_PACK_BYTES, ObjectStore, OfferedPack, Pin, ReceivedPack, SpoolWriteback,
    Verification, get_stored_size,
};
pub use options::{CorruptionCallback, FatalErrorCallback, PackingOptions, StorageOptions};
pub use pacing::Pacer;
pub use priority::{ThreadPriority, set_thread_priority};
pub use queries::{Change, DueCollection, KeyValue, ObjectUsage};
pub use scheduler::{BlockingLock, VirtualScheduler, set_virtual_scheduler, sleep_thread};
pub use scrub::ScrubRate;
pub use space::{DiskSpace, SpaceUse};
pub use spinning_lock::SpinningMutex;
pub use storage::{Statistics, Storage};
pub use summaries::RepositorySummary;
