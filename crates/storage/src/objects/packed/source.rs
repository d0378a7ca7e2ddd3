//! Reads both tiers for a long task. It paces the task, and evicts nothing from the caches of requests.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLockWriteGuard};
use quick_cache::sync::Cache;
use refquorum_git::{CacheKey, EntrySource, ObjectCache, ObjectReader, StoredEntry};
use refquorum_types::{ObjectFormat, ObjectId};

use crate::objects::{ObjectStore, OidSet, select_base};
use crate::pacing::{Pacer, Urgency};
use crate::packs::{PackSet, PackedEntry};

const OBJECT_CACHE_BYTES: u64 = 128 << 20;
const MAX_RECENT_ENTRY_COUNT: usize = 1 << 16;
const WALK_CACHE_BYTES: u64 = 2 << 20;
const MAX_WALK_ENTRY_COUNT: usize = 256;
/// The interval of the check for a shutdown, and of [`MaintenanceSource::shrink_untraced_roots`].
const STEPS_PER_CHECK: usize = 1024;

pub(super) struct MaintenanceSource<'a> {
    pub(super) store: &'a ObjectStore,
    pub(super) pacer: Pacer,
    object_cache: ObjectCache,
    /// By manifest version and oid.
    recent_entries: Cache<(u64, ObjectId), Option<PackedEntry>>,
    step_count: AtomicUsize,
    /// In a collection, the packed objects that requests have pinned and that it has yet to trace.
    pub(super) packed_roots: Option<Mutex<OidSet>>,
    /// If false, [`Self::lock_maintenance`] fails with [`io::ErrorKind::WouldBlock`] instead of waiting.
    pub(super) waits_for_lock: bool,
}

impl<'a> MaintenanceSource<'a> {
    pub(super) fn new(store: &'a ObjectStore, urgency: Urgency) -> Self {
        Self::with_cache_sizes(store, urgency, OBJECT_CACHE_BYTES, MAX_RECENT_ENTRY_COUNT)
    }

    /// For a request that reads each commit once. Its caches hold only the recent delta bases.
    pub(super) fn for_commit_walk(store: &'a ObjectStore) -> Self {
        Self::with_cache_sizes(store, Urgency::Immediate, WALK_CACHE_BYTES, MAX_WALK_ENTRY_COUNT)
    }

    fn with_cache_sizes(
        store: &'a ObjectStore,
        urgency: Urgency,
        cache_bytes: u64,
        entry_count: usize,
    ) -> Self {
        Self {
            store,
            pacer: store.engine.write_load.create_pacer(urgency),
            object_cache: ObjectCache::new(cache_bytes),
            recent_entries: Cache::new(entry_count),
            step_count: AtomicUsize::new(0),
            packed_roots: None,
            waits_for_lock: true,
        }
    }

    pub(super) fn lock_maintenance(&self) -> io::Result<RwLockWriteGuard<'a, ()>> {
        match self.waits_for_lock {
            true => Ok(self.store.maintenance_lock.lock()),
            false => self.store.maintenance_lock.try_lock().ok_or_else(|| io::ErrorKind::WouldBlock.into()),
        }
    }

    pub(super) fn get_reader(&self) -> ObjectReader<'_> {
        ObjectReader::new(self, &self.object_cache, CacheKey::from_repository(&self.store.repository))
    }

    /// Fails once the storage has stopped.
    pub(super) fn pace_step(&self) -> io::Result<()> {
        self.pacer.pace_task();
        if self.step_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(STEPS_PER_CHECK) {
            self.store.engine.data_files.compaction_signal.pause_task(Duration::ZERO)?;
            self.pacer.run_unpaced(|| self.shrink_untraced_roots(&*self.store.load_packs()?))?;
        }
        Ok(())
    }

    /// Moves the untraced roots that `packs` have to `packed_roots`, and drops the others.
    pub(super) fn shrink_untraced_roots(&self, packs: &PackSet) -> io::Result<()> {
        let Some(packed_roots) = &self.packed_roots else { return Ok(()) };
        let roots = self.store.pins.lock().untraced_pack_roots.as_mut().map(std::mem::take);
        for oid in roots.iter().flatten().flat_map(|roots| roots.iter()) {
            if self.find_packed_entry(packs, oid)?.is_some() {
                packed_roots.lock().insert(*oid);
            }
        }
        Ok(())
    }

    pub(super) fn find_packed_entry(
        &self,
        packs: &PackSet,
        oid: &ObjectId,
    ) -> io::Result<Option<PackedEntry>> {
        if packs.count_packs() == 0 {
            return Ok(None);
        }
        let key = (packs.manifest.version, *oid);
        if let Some(found) = self.recent_entries.get(&key) {
            return Ok(found);
        }
        packs.find_oldest_entry(oid, usize::MAX).inspect(|found| self.recent_entries.insert(key, *found))
    }

    /// Returns the entries of a pack in the order of their offsets.
    pub(super) fn list_pack_entries(
        &self,
        packs: &PackSet,
        pack_index: usize,
    ) -> io::Result<Vec<PackedEntry>> {
        let mut entries =
            Vec::with_capacity(packs.manifest.packs[pack_index].ranges.count_objects() as usize);
        for found in packs.iterate_entries(pack_index) {
            self.pace_step()?;
            entries.push(found?);
        }
        entries.sort_by_cached_key(|found| found.entry.offset);
        Ok(entries)
    }

    pub(super) fn find_young_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.pace_step()?;
        let (store, change) = (self.store, self.store.overlay.read().find_change(oid));
        let entry = change.map_or_else(|| store.engine.index.get_entry(&store.repository, oid), Ok)?;
        Ok(entry.filter(|entry| store.is_visible(entry)))
    }

    /// Returns the young entry of `oid` if it can replace a damaged packed one.
    pub(super) fn find_repaired_copy(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        Ok(self.find_young_entry(oid)?.filter(|copy| copy.header.delta.is_none()))
    }

    fn find_current_packed_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        Ok(self.find_packed_entry(&*self.store.load_packs()?, oid)?.map(|found| found.entry))
    }
}

impl EntrySource for MaintenanceSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.store.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.find_young_entry(oid)?
            .map_or_else(|| self.find_current_packed_entry(oid), |entry| Ok(Some(entry)))
    }

    fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        select_base(self.find_young_entry(oid)?, || self.find_current_packed_entry(oid))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.pace_step()?;
        self.store.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.store.report_corruption(entry);
    }
}
