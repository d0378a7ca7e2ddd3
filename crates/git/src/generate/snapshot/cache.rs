//! The snapshots of a node, and their disk and memory capacity.

use std::cmp::Reverse;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::directory;
use super::file::{Snapshot, SnapshotKey};
use crate::{CacheKey, SpaceCheck};

/// Bounds the file descriptors.
const MAX_SNAPSHOT_COUNT: usize = 128;
/// Keeps the row and link indexes within 32 bits.
const MAX_MEMORY_SIZE: u64 = 16 << 30;
/// A repository whose first tree did not fit gets no snapshot for this long.
const RETRY_DELAY: Duration = Duration::from_mins(5);
const MAX_FAILURE_COUNT: usize = 1024;

#[derive(Clone, Debug)]
pub struct SnapshotOptions {
    /// No other cache may use it at the same time.
    pub directory: PathBuf,
    pub space_check: SpaceCheck,
    /// Total size of the files, including those that are being written or have been replaced. 0 disables snapshots.
    pub disk_capacity_bytes: u64,
    /// Total memory of their indexes.
    pub memory_capacity_bytes: u64,
    /// A clone of a smaller tree creates no snapshot.
    pub min_object_count: usize,
}

struct CachedSnapshot {
    snapshot: Arc<Snapshot>,
    used_at: Instant,
    /// False while a compaction writes it.
    is_published: bool,
}

impl CachedSnapshot {
    fn is_current(&self) -> bool {
        self.is_published && !self.snapshot.is_retired()
    }

    fn is_unused(&self) -> bool {
        Arc::strong_count(&self.snapshot) == 1
    }
}

pub(crate) struct SnapshotCache {
    pub(super) options: SnapshotOptions,
    /// Has every open snapshot, so that an erasure finds it and the capacity covers it. Only unused ones are removed.
    snapshots: Mutex<Vec<CachedSnapshot>>,
    /// Held from the removal of a snapshot until its file is closed, which takes too long for the lock of `snapshots`.
    removal_lock: Mutex<()>,
    failure_times: Cache<SnapshotKey, Instant>,
}

fn find_current(snapshots: &mut [CachedSnapshot], key: SnapshotKey) -> Option<Arc<Snapshot>> {
    let cached = snapshots.iter_mut().find(|cached| cached.snapshot.key == key && cached.is_current())?;
    cached.used_at = Instant::now();
    Some(cached.snapshot.clone())
}

/// Returns the total disk and memory sizes.
fn sum_sizes(snapshots: &[CachedSnapshot]) -> (u64, u64) {
    snapshots.iter().fold((0, 0), |(disk_size, memory_size), CachedSnapshot { snapshot, .. }| {
        (disk_size + snapshot.file_size.load(SeqCst), memory_size + snapshot.memory_size.load(SeqCst))
    })
}

impl SnapshotCache {
    /// Keeps the files of earlier processes within the capacity. Of those with one key it keeps the largest, because a
    /// compaction may have been interrupted.
    pub(crate) fn new(options: SnapshotOptions) -> Self {
        let (mut opened, mut snapshots) = (directory::open_snapshots(&options.directory), Vec::new());
        opened.sort_by_key(|snapshot| Reverse(snapshot.file_size.load(SeqCst)));
        for snapshot in opened {
            let free_size = options.disk_capacity_bytes - sum_sizes(&snapshots).0;
            if (1..=free_size).contains(&snapshot.file_size.load(SeqCst))
                && snapshots.len() < MAX_SNAPSHOT_COUNT
                && find_current(&mut snapshots, snapshot.key).is_none()
            {
                snapshots.push(CachedSnapshot {
                    snapshot: snapshot.into(),
                    used_at: Instant::now(),
                    is_published: true,
                });
            } else {
                snapshot.unlink_file();
            }
        }
        let (snapshots, removal_lock) = (snapshots.into(), Mutex::default());
        Self { options, snapshots, removal_lock, failure_times: Cache::new(MAX_FAILURE_COUNT) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.snapshots.lock().is_empty()
    }

    pub(crate) fn get_disk_bytes(&self) -> u64 {
        sum_sizes(&self.snapshots.lock()).0
    }

    pub(crate) fn remove_idle_snapshots(&self, max_idle_time: Duration) {
        let is_idle = |cached: &mut CachedSnapshot| {
            cached.is_unused() && (!cached.is_current() || cached.used_at.elapsed() >= max_idle_time)
        };
        let _guard = self.removal_lock.lock();
        let removed: Vec<_> = self.snapshots.lock().extract_if(.., is_idle).collect();
        removed.iter().for_each(|cached| cached.snapshot.unlink_file());
    }

    /// Truncates and deletes the files of `repository`, or of all repositories. A clone that is in progress may have one
    /// open that has an erased object.
    pub(crate) fn erase_snapshots(&self, repository: Option<CacheKey>) -> io::Result<()> {
        let mut erased = Vec::new();
        for cached in self
            .snapshots
            .lock()
            .iter()
            .filter(|cached| repository.is_none_or(|key| cached.snapshot.key.repository == key))
        {
            // Under the lock, so that no compaction creates a copy that `erased` lacks.
            cached.snapshot.mark_closed();
            erased.push(cached.snapshot.clone());
        }
        let result = erased.into_iter().try_for_each(|snapshot| snapshot.erase_file());
        self.remove_idle_snapshots(Duration::MAX);
        result.and(directory::delete_files(&self.options.directory, repository))
    }

    pub(super) fn find_snapshot(&self, key: SnapshotKey) -> Option<Arc<Snapshot>> {
        find_current(&mut self.snapshots.lock(), key)
    }

    /// Returns the current snapshot of `key` or a new one, unless none can be created.
    pub(super) fn open_snapshot(&self, key: SnapshotKey) -> Option<Arc<Snapshot>> {
        self.find_snapshot(key).or_else(|| {
            if self.failure_times.get(&key).is_some_and(|time| time.elapsed() < RETRY_DELAY) {
                return None;
            }
            self.limit_snapshot_count();
            let mut snapshots = self.snapshots.lock();
            find_current(&mut snapshots, key).or_else(|| self.create_snapshot(&mut snapshots, key, true))
        })
    }

    /// Returns an empty snapshot that no clone finds before [`Self::publish_replacement`].
    pub(super) fn create_replacement(&self, source: &Snapshot) -> Option<Arc<Snapshot>> {
        self.limit_snapshot_count();
        let mut snapshots = self.snapshots.lock();
        if source.is_retired() { None } else { self.create_snapshot(&mut snapshots, source.key, false) }
    }

    /// Has no effect if `source` has been erased or found damaged.
    pub(super) fn publish_replacement(&self, source: &Snapshot, target: &Arc<Snapshot>) {
        for cached in self.snapshots.lock().iter_mut().filter(|cached| Arc::ptr_eq(&cached.snapshot, target))
        {
            cached.is_published = !source.is_retired();
            source.mark_retired();
        }
    }

    fn limit_snapshot_count(&self) {
        if self.snapshots.lock().len() == MAX_SNAPSHOT_COUNT {
            self.evict_snapshot();
        }
    }

    fn create_snapshot(
        &self,
        snapshots: &mut Vec<CachedSnapshot>,
        key: SnapshotKey,
        is_published: bool,
    ) -> Option<Arc<Snapshot>> {
        if snapshots.len() == MAX_SNAPSHOT_COUNT {
            return None;
        }
        let snapshot = Arc::new(directory::create_snapshot(&self.options.directory, key).ok()?);
        snapshots.push(CachedSnapshot { snapshot: snapshot.clone(), used_at: Instant::now(), is_published });
        Some(snapshot)
    }

    /// Removes one unused snapshot: a retired one, or else the least recently used. Returns false if there is none.
    fn evict_snapshot(&self) -> bool {
        let (_guard, mut snapshots) = (self.removal_lock.lock(), self.snapshots.lock());
        let candidates = snapshots.iter().enumerate().filter(|(_, cached)| cached.is_unused());
        let index = candidates
            .min_by_key(|(_, cached)| (cached.is_current(), cached.used_at))
            .map(|(index, _)| index);
        let removed = index.map(|index| snapshots.swap_remove(index));
        drop(snapshots);
        removed.inspect(|cached| cached.snapshot.unlink_file()).is_some()
    }

    /// Adds to the sizes of `snapshot`, and evicts other snapshots if necessary.
    pub(super) fn reserve_capacity(
        &self,
        snapshot: &Snapshot,
        disk_size: u64,
        memory_size: u64,
    ) -> io::Result<()> {
        loop {
            let snapshots = self.snapshots.lock();
            let (total_disk_size, total_memory_size) = sum_sizes(&snapshots);
            if total_disk_size + disk_size <= self.options.disk_capacity_bytes
                && total_memory_size + memory_size <= self.options.memory_capacity_bytes.min(MAX_MEMORY_SIZE)
            {
                snapshot.file_size.fetch_add(disk_size, SeqCst);
                snapshot.memory_size.fetch_add(memory_size, SeqCst);
                return Ok(());
            }
            drop(snapshots);
            if !self.evict_snapshot() {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
        }
    }

    /// Closes `snapshot` after a failed append.
    pub(super) fn close_unwritable(&self, snapshot: &Snapshot) {
        let is_current =
            self.find_snapshot(snapshot.key).is_some_and(|current| std::ptr::eq(&*current, snapshot));
        if is_current && !snapshot.has_root() {
            self.failure_times.insert(snapshot.key, Instant::now());
        }
        snapshot.mark_closed();
    }
}
