//! The settings and callbacks of a [`Storage`](crate::Storage).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use refquorum_git::compute_max_deltified_size;
use refquorum_git::packed::PackSize;

use crate::space::measure_file_system;
use crate::{Corruption, ScrubRate};

const MIB: u64 = 1 << 20;

pub type FatalErrorCallback = Arc<dyn Fn(&io::Error) + Send + Sync>;
pub type CorruptionCallback = Arc<dyn Fn(Corruption) + Send + Sync>;
type SpaceCallback = Arc<dyn Fn(&Path) -> io::Result<(u64, u64)> + Send + Sync>;

#[derive(Clone, Copy)]
pub struct PackingOptions {
    /// Fewer objects and bytes stay in the young tier.
    pub min_size: PackSize,
    /// No merge exceeds this size. Objects outside the default branch are packed at once from half of it.
    pub max_size: PackSize,
    /// Otherwise they are packed after this time.
    pub delay: Duration,
    /// A larger object is neither a delta nor a base in a pack.
    pub max_deltified_size: u64,
}

impl Default for PackingOptions {
    fn default() -> Self {
        Self {
            min_size: PackSize { object_count: 4096, byte_count: 32 * MIB },
            max_size: PackSize { object_count: 1 << 19, byte_count: 512 * MIB },
            delay: Duration::from_mins(10),
            max_deltified_size: compute_max_deltified_size(u64::MAX),
        }
    }
}

#[derive(Clone)]
pub struct StorageOptions {
    /// Created if it is absent. The storage owns everything in it.
    pub data_directory: PathBuf,
    /// Size of one log segment. The log of a new node starts with smaller segments and doubles them.
    pub segment_bytes: u64,
    /// Amount of log between two checkpoints of the index. It bounds the replay after a crash.
    pub checkpoint_bytes: u64,
    /// Longest time that a record stays unsynced when nobody waits for it.
    pub lazy_sync_delay: Duration,
    /// Bytes of appended but unindexed records from which the storage reports an overload.
    pub max_backlog_bytes: u64,
    /// Above this rate, small packs go straight to their data file instead of through the log.
    pub max_logged_pack_bytes_per_second: u64,
    /// Size at which a shared data file receives no further packs.
    pub data_file_bytes: u64,
    /// Time from the insertion of a pack to the collection that removes it if no root reaches it.
    pub unreferenced_object_lifetime: Duration,
    /// Objects per deletion record of a collection.
    pub deletion_batch_length: usize,
    pub packing: PackingOptions,
    /// Capacity of the cache of index blocks.
    pub index_cache_bytes: u64,
    /// Capacity of the cache of object entries.
    pub entry_cache_bytes: u64,
    pub scrub_rate: ScrubRate,
    /// Pause between two scrub passes.
    pub scrub_interval: Duration,
    /// A file of the log or the index is damaged once it has been unreadable for this long on a working disk.
    pub bad_sector_timeout: Duration,
    /// Free space that no push may use, up to an eighth of the file system. With less, the log is smaller.
    pub reserve_bytes: u64,
    /// Returns the available and the total bytes of the file system of a directory.
    pub measure_space: SpaceCallback,
    /// Called once when a write or sync fails. No position becomes durable afterwards.
    /// The default logs the error and aborts the process.
    pub on_fatal_error: FatalErrorCallback,
    /// Called for each failed checksum, on the thread that found it. It must not block. The default logs.
    pub on_corruption: CorruptionCallback,
}

impl StorageOptions {
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self {
            data_directory: data_directory.into(),
            segment_bytes: 32 * MIB,
            checkpoint_bytes: 128 * MIB,
            lazy_sync_delay: Duration::from_millis(20),
            max_backlog_bytes: 256 * MIB,
            max_logged_pack_bytes_per_second: 40 * MIB,
            data_file_bytes: 64 * MIB,
            unreferenced_object_lifetime: Duration::from_secs(14 * 24 * 3600),
            deletion_batch_length: 2048,
            packing: PackingOptions::default(),
            index_cache_bytes: 256 * MIB,
            entry_cache_bytes: 64 * MIB,
            scrub_rate: ScrubRate::Automatic,
            scrub_interval: Duration::from_secs(6 * 3600),
            bad_sector_timeout: Duration::from_secs(8),
            reserve_bytes: 2048 * MIB,
            measure_space: Arc::new(measure_file_system),
            on_fatal_error: Arc::new(|error| {
                tracing::error!(%error, "storage failed; aborting");
                std::process::abort();
            }),
            on_corruption: Arc::new(|corruption| tracing::error!(%corruption, "storage is corrupt")),
        }
    }
}
