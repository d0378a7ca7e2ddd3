//! The open object stores of a node, their shared entry cache and the eviction of their overlays.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use refquorum_git::{ObjectKind, StoredEntry};
use refquorum_types::{LogPosition, ObjectId, RepositoryId};

use super::overlay::StoredBatch;
use super::{ObjectStore, OidSet};
use crate::log::Log;
use crate::record::Record;

const MAX_PACK_OWNER_COUNT: usize = 16_384;
const MAX_REPAIRED_SEGMENT_COUNT: usize = 1024;

type CacheKey = (RepositoryId, ObjectId);
/// Includes an estimate of the cache's own bytes per entry.
const CACHED_ENTRY_BYTES: usize = size_of::<(CacheKey, StoredEntry)>() + 48;

/// Indexed records leave the overlays early beyond this many oids. Records of compactions, deletions and file
/// packs have many oids per log byte, and an overlay grows under the lock that every push needs.
const MAX_RETAINED_OID_COUNT: usize = 12_000;

/// Records of one repository leave its overlay under one lock until they have this many oids.
const EVICTION_BATCH_OID_COUNT: usize = 128;

pub struct StoreRegistry {
    stores: Mutex<HashMap<RepositoryId, Weak<ObjectStore>>>,
    /// Changed only under the overlay lock of the entry's store, or while the overlay shadows the entry.
    pub entry_cache: Cache<CacheKey, StoredEntry>,
    /// The results of lookups in packs, by manifest version and oid.
    pub packed_entry_cache: Cache<(u64, ObjectId), Option<StoredEntry>>,
    /// The repository that has last got a pack from a copy. It may have replaced that since.
    pub pack_owners: Cache<crate::packs::PackKey, RepositoryId>,
    /// The repository that has last replaced a damaged segment, and its new data file.
    pub repaired_segments: Cache<crate::packs::SegmentKey, (RepositoryId, u64)>,
    /// The records in the overlays, in log order. Each keeps its store open. `None` after shutdown.
    evictions: Mutex<Option<VecDeque<Eviction>>>,
    /// The oids of all `evictions`. It changes only under their lock.
    overlay_oid_count: AtomicUsize,
    /// The external data of all `evictions`, which log positions do not count.
    external_bytes: AtomicU64,
    /// The repositories in which a deep delta chain has been seen.
    pub reencoding_requests: Mutex<BTreeSet<RepositoryId>>,
}

struct Eviction {
    position: LogPosition,
    store: Arc<ObjectStore>,
    change: OverlayChange,
    external_length: u64,
}

pub enum OverlayChange {
    /// `is_new`: the entries are visible and replace none, so the entry cache has none of the oids.
    Store {
        batch: Arc<StoredBatch>,
        is_new: bool,
    },
    Delete(Arc<OidSet>),
}

impl OverlayChange {
    fn count_oids(&self) -> usize {
        match self {
            Self::Store { batch, .. } => batch.entries.len(),
            Self::Delete(oids) => oids.len(),
        }
    }
}

impl StoreRegistry {
    pub fn new(cache_bytes: u64) -> Self {
        let capacity = (cache_bytes as usize / CACHED_ENTRY_BYTES).max(1);
        let entry_cache = Cache::new(capacity);
        // Growth would copy a shard while the overlay lock is held.
        entry_cache.reserve(capacity);
        Self {
            stores: Mutex::default(),
            entry_cache,
            packed_entry_cache: Cache::new(capacity.div_ceil(4)),
            pack_owners: Cache::new(MAX_PACK_OWNER_COUNT),
            repaired_segments: Cache::new(MAX_REPAIRED_SEGMENT_COUNT),
            reencoding_requests: Mutex::default(),
            evictions: Mutex::new(Some(VecDeque::new())),
            overlay_oid_count: AtomicUsize::new(0),
            external_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn open_store(
        &self,
        repository: &RepositoryId,
        create_store: impl FnOnce() -> Arc<ObjectStore>,
    ) -> Arc<ObjectStore> {
        let mut stores = self.stores.lock();
        stores.get(repository).and_then(Weak::upgrade).unwrap_or_else(|| {
            let store = create_store();
            stores.insert(repository.clone(), Arc::downgrade(&store));
            store
        })
    }

    pub(super) fn forget_store(&self, repository: &RepositoryId) {
        let mut stores = self.stores.lock();
        if stores.get(repository).is_some_and(|store| store.strong_count() == 0) {
            stores.remove(repository);
        }
    }

    /// Appends the record of a change that the caller, under the overlay lock, adds to the overlay.
    pub(super) fn append_change(
        &self,
        log: &Log,
        store: Arc<ObjectStore>,
        record: Record,
        change: OverlayChange,
    ) -> LogPosition {
        let mut evictions = self.evictions.lock();
        let external_length = record.get_external_length();
        let position = log.append_record(record);
        if let Some(evictions) = &mut *evictions {
            self.overlay_oid_count.fetch_add(change.count_oids(), Ordering::Relaxed);
            self.external_bytes.fetch_add(external_length, Ordering::Relaxed);
            evictions.push_back(Eviction { position, store, change, external_length });
        }
        position
    }

    pub fn get_external_bytes(&self) -> u64 {
        self.external_bytes.load(Ordering::Relaxed)
    }

    /// Removes the indexed records from the overlays, except those of the last `retained_bytes` of log.
    pub fn evict_overlays(&self, indexed_position: LogPosition, retained_bytes: u64) {
        loop {
            let evictions = self.pop_evictions(indexed_position, retained_bytes);
            let Some(Eviction { store, .. }) = evictions.first() else { return };
            evictions.iter().for_each(|eviction| self.update_entry_cache(eviction));
            let mut overlay = store.overlay.write();
            for Eviction { position, change, .. } in &evictions {
                overlay.evicted_position = *position;
                match change {
                    OverlayChange::Store { batch, .. } => overlay.remove_batch(*position, batch),
                    OverlayChange::Delete(_) => _ = overlay.deletions.pop_front(),
                }
            }
        }
    }

    /// Must be called in log order, while the overlay still shadows the oids of the change.
    fn update_entry_cache(&self, Eviction { store, change, .. }: &Eviction) {
        let create_key = |oid: &ObjectId| (store.repository.clone(), *oid);
        let remove_entry = |oid| _ = self.entry_cache.remove(&create_key(oid));
        match change {
            OverlayChange::Delete(oids) => oids.iter().for_each(remove_entry),
            OverlayChange::Store { batch, is_new: false } => {
                batch.entries.iter().map(|entry| &entry.oid).for_each(remove_entry)
            }
            // Every replica looks up the parent of the next push, but few need its trees.
            OverlayChange::Store { batch, is_new: true } => {
                for entry in batch.entries.iter().filter(|entry| entry.header.kind == ObjectKind::Commit) {
                    self.entry_cache.insert(create_key(&entry.oid), batch.locate_entry(entry));
                }
            }
        }
    }

    /// Returns the next due evictions that belong to one store.
    fn pop_evictions(&self, indexed_position: LogPosition, retained_bytes: u64) -> Vec<Eviction> {
        let (mut due_evictions, mut oid_count) = (Vec::<Eviction>::new(), 0);
        let mut evictions = self.evictions.lock();
        let is_full = self.overlay_oid_count.load(Ordering::Relaxed) > MAX_RETAINED_OID_COUNT
            || self.get_external_bytes() > 0;
        let limit = indexed_position.0.saturating_sub(if is_full { 0 } else { retained_bytes });
        while oid_count < EVICTION_BATCH_OID_COUNT
            && let Some(evictions) = &mut *evictions
            && let Some(eviction) = evictions.pop_front_if(|eviction| {
                eviction.position.0 <= limit
                    && due_evictions.first().is_none_or(|first| Arc::ptr_eq(&first.store, &eviction.store))
            })
        {
            oid_count += eviction.change.count_oids();
            self.external_bytes.fetch_sub(eviction.external_length, Ordering::Relaxed);
            due_evictions.push(eviction);
        }
        self.overlay_oid_count.fetch_sub(oid_count, Ordering::Relaxed);
        due_evictions
    }

    /// Releases the stores, which would otherwise form a reference cycle with the engine.
    pub fn close_registry(&self) {
        let evictions = self.evictions.lock().take();
        drop(evictions);
    }
}
