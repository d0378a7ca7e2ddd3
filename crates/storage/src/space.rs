//! Keeps a reserve of free disk space, so that no write of the log or the index fails. See `docs/disk-space.md`.

use std::io;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::StorageOptions;

/// The reserve is at most this fraction of the file system.
const RESERVE_DIVISOR: u64 = 8;
/// The watermark is at least this fraction of the file system above the reserve.
const WATERMARK_DIVISOR: u64 = 20;
/// A measurement above the watermark is reused for this long, and for writes of this many bytes.
const MAX_MEASUREMENT_AGE: Duration = Duration::from_millis(100);
const MAX_UNMEASURED_BYTES: u64 = 1 << 20;
const MIN_LOG_BUDGET_BYTES: u64 = 16 << 20;

/// What a write is for, in the order in which writes are refused as the disk fills.
///
/// `growth_bytes` is what the repository has stored since its last collection, including the write.
#[derive(Clone, Copy, Debug)]
pub enum SpaceUse {
    Cache,
    PushedObjects {
        growth_bytes: u64,
    },
    /// An upload or its validation.
    TemporaryFile,
    /// An update of refs that is not a deletion.
    RefUpdate,
    /// Needs less than a push, so that a majority can store every push that a coordinator has admitted.
    ReplicatedObjects {
        growth_bytes: u64,
    },
    /// The vote for a `RefUpdate`, or its merge.
    ReplicatedRefUpdate,
    /// A collection, compaction, repair or deletion, or the merge of a repository after a reboot.
    Maintenance,
    /// A vote or merge without which a repository or a whole group stays blocked.
    UrgentRefUpdate,
}

/// One measurement of the file system of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub available_bytes: u64,
    pub capacity_bytes: u64,
    pub reserve_bytes: u64,
}

impl DiskSpace {
    /// Returns the free space below which some new objects are refused.
    pub fn get_watermark_bytes(&self) -> u64 {
        self.reserve_bytes + (2 * self.reserve_bytes).max(self.capacity_bytes / WATERMARK_DIVISOR)
    }

    /// Returns the free space that must remain after a write.
    fn get_required_bytes(&self, space_use: SpaceUse) -> u64 {
        let (reserve, watermark) = (self.reserve_bytes, self.get_watermark_bytes());
        match space_use {
            SpaceUse::Cache => watermark,
            SpaceUse::PushedObjects { growth_bytes } => reserve + growth_bytes.min(watermark - reserve),
            SpaceUse::TemporaryFile => reserve,
            SpaceUse::RefUpdate => reserve / 8 * 7,
            SpaceUse::ReplicatedObjects { growth_bytes } => reserve / 2 + growth_bytes.min(reserve / 4),
            SpaceUse::ReplicatedRefUpdate => reserve / 2,
            SpaceUse::Maintenance => reserve / 4,
            SpaceUse::UrgentRefUpdate => reserve / 16,
        }
    }

    pub fn has_room(&self, byte_count: u64, space_use: SpaceUse) -> bool {
        self.available_bytes >= self.get_required_bytes(space_use).saturating_add(byte_count)
    }

    /// Returns a use whose writes may take from the reserve, but stop no updates or votes that this space admits.
    pub(crate) fn find_next_update_limit(&self) -> SpaceUse {
        let mut limits = [SpaceUse::RefUpdate, SpaceUse::ReplicatedRefUpdate].into_iter();
        limits.find(|limit| self.has_room(0, *limit)).unwrap_or(SpaceUse::Maintenance)
    }

    /// Like [`Self::has_room`]. The error kind is `StorageFull`.
    pub fn check_room(&self, byte_count: u64, space_use: SpaceUse) -> io::Result<()> {
        if self.has_room(byte_count, space_use) {
            return Ok(());
        }
        let required_bytes = self.get_required_bytes(space_use).saturating_add(byte_count);
        let mut message =
            format!("low disk space: available_bytes={} is below {required_bytes}", self.available_bytes);
        if let SpaceUse::PushedObjects { growth_bytes } = space_use {
            message += &format!(" for a repository that has recently grown by {growth_bytes} bytes");
        }
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }

    /// Returns `options` with a log, a backlog and packs that fit into the part of the reserve that is still free.
    pub(crate) fn limit_log(&self, mut options: StorageOptions) -> StorageOptions {
        let budget = self.reserve_bytes.min(self.available_bytes).max(MIN_LOG_BUDGET_BYTES);
        options.packing.max_size.byte_count = options.packing.max_size.byte_count.min(budget / 4);
        StorageOptions {
            segment_bytes: options.segment_bytes.min(budget / 64),
            checkpoint_bytes: options.checkpoint_bytes.min(budget / 16),
            max_backlog_bytes: options.max_backlog_bytes.min(budget / 8),
            data_file_bytes: options.data_file_bytes.min(budget / 8),
            ..options
        }
    }
}

/// Returns the available and the total bytes of the file system of `path`.
pub fn measure_file_system(path: &Path) -> io::Result<(u64, u64)> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok((statistics.f_bavail * statistics.f_frsize, statistics.f_blocks * statistics.f_frsize))
}

/// Tracks the free space without a system call per write.
pub struct SpaceMonitor {
    options: StorageOptions,
    measurement: Mutex<Measurement>,
}

struct Measurement {
    space: DiskSpace,
    time: Instant,
    charged_bytes: u64,
}

impl Measurement {
    /// A file system that cannot be measured appears full.
    fn new(options: &StorageOptions) -> Self {
        let (available_bytes, capacity_bytes) =
            (options.measure_space)(&options.data_directory).unwrap_or((0, 1));
        let reserve_bytes = options.reserve_bytes.min(capacity_bytes / RESERVE_DIVISOR);
        let space = DiskSpace { available_bytes, capacity_bytes, reserve_bytes };
        Self { space, time: Instant::now(), charged_bytes: 0 }
    }
}

impl SpaceMonitor {
    pub fn new(options: &StorageOptions) -> Self {
        Self { options: options.clone(), measurement: Mutex::new(Measurement::new(options)) }
    }

    /// Returns the space before a write of `byte_count` bytes.
    pub fn measure_before_write(&self, byte_count: u64) -> DiskSpace {
        let mut measurement = self.measurement.lock();
        measurement.charged_bytes += byte_count;
        if measurement.charged_bytes > MAX_UNMEASURED_BYTES
            || measurement.time.elapsed() > MAX_MEASUREMENT_AGE
            // A temporary file that has been deleted since must not cause a refusal.
            || !measurement.space.has_room(byte_count, SpaceUse::Cache)
        {
            *measurement = Measurement { charged_bytes: byte_count, ..Measurement::new(&self.options) };
        }
        measurement.space
    }

    pub fn measure_now(&self) -> DiskSpace {
        let mut measurement = self.measurement.lock();
        *measurement = Measurement::new(&self.options);
        measurement.space
    }

    pub fn check_write(&self, byte_count: u64, space_use: SpaceUse) -> io::Result<()> {
        self.measure_before_write(byte_count).check_room(byte_count, space_use)
    }
}
