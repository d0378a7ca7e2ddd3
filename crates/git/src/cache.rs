//! Node-wide caches of immutable data.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::RandomState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use refquorum_types::encoding::encode_value;
use refquorum_types::{ObjectId, RepositoryId};

use crate::Object;
use crate::generate::{CommitChanges, EntryVariant, LoadedEntry, SharedPack, SnapshotCache, SnapshotOptions};

/// Approximate bytes of bookkeeping per item, in addition to the inline size of its key and value.
const ITEM_OVERHEAD: usize = 96;
const MAX_SHARD_COUNT: u64 = 64;
const MIN_SHARD_SIZE: u64 = 4 << 20;
const MAX_SHARED_PACK_SIZE: u64 = 32 << 20;
const MIN_INVENTORY_OBJECT_COUNT: u64 = 8192;

/// Separates the cached data of repositories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CacheKey(pub u128);

impl CacheKey {
    /// An erasure finds the files of snapshots by this value, so it must not depend on the compiler, as `Hash` does.
    pub fn from_repository(repository: &RepositoryId) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(&encode_value(repository)))
    }
}

#[derive(Clone)]
pub(crate) struct CachedObject {
    pub(crate) object: Object,
    /// Delta depth of the stored entry when the object was cached.
    pub(crate) depth: u16,
}

pub(crate) trait HeapSize {
    fn get_heap_size(&self) -> usize;
}

impl HeapSize for CachedObject {
    fn get_heap_size(&self) -> usize {
        self.object.data.len()
    }
}

#[derive(Clone)]
pub(crate) struct ByteWeighter;

impl<K, V: HeapSize> Weighter<K, V> for ByteWeighter {
    fn weight(&self, _key: &K, value: &V) -> u64 {
        (ITEM_OVERHEAD + size_of::<(K, V)>() + value.get_heap_size()) as u64
    }
}

type ByteCache<K, V> = Cache<K, V, ByteWeighter, RandomState>;

fn create_cache<K: Eq + Hash, V: Clone + HeapSize>(
    capacity_bytes: u64,
    max_shard_count: u64,
) -> ByteCache<K, V> {
    let options = OptionsBuilder::new()
        .weight_capacity(capacity_bytes)
        .estimated_items_capacity((capacity_bytes / 2048).max(64) as usize)
        .shards((capacity_bytes / MIN_SHARD_SIZE).clamp(1, max_shard_count) as usize)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, ByteWeighter, RandomState::default(), DefaultLifecycle::default())
}

/// Caches objects, compressed entries and generated packs. A hit never proves that an object is stored.
pub struct ObjectCache {
    pub(crate) objects: ByteCache<(CacheKey, ObjectId), CachedObject>,
    pub(crate) entries: ByteCache<(CacheKey, ObjectId, EntryVariant), Arc<LoadedEntry>>,
    pub(crate) commit_changes: ByteCache<(CacheKey, ObjectId), Arc<CommitChanges>>,
    /// Generated packs by the digest of their parameters. `None` marks a pack that is too large.
    pub(crate) packs: ByteCache<(CacheKey, ObjectId), Option<Arc<SharedPack>>>,
    pub(crate) max_shared_pack_size: usize,
    pub(crate) snapshots: Option<SnapshotCache>,
    /// A full clone of a smaller store is never generated from a scan.
    pub min_inventory_object_count: u64,
}

impl ObjectCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let percent = capacity_bytes / 100;
        Self {
            objects: create_cache(35 * percent, MAX_SHARD_COUNT),
            entries: create_cache(45 * percent, MAX_SHARD_COUNT),
            commit_changes: create_cache(10 * percent, MAX_SHARD_COUNT),
            packs: create_cache(10 * percent, 1),
            max_shared_pack_size: (5 * percent).min(MAX_SHARED_PACK_SIZE) as usize,
            snapshots: None,
            min_inventory_object_count: MIN_INVENTORY_OBJECT_COUNT,
        }
    }

    /// Also keeps the trees of recent depth-1 clones in files, and opens those of earlier processes.
    pub fn enable_snapshots(self, options: SnapshotOptions) -> Self {
        Self { snapshots: Some(SnapshotCache::new(options)), ..self }
    }

    /// Deletes the snapshots that no clone has used for `max_idle_time`. Blocks on the file system.
    pub fn remove_idle_snapshots(&self, max_idle_time: Duration) {
        self.snapshots.iter().for_each(|snapshots| snapshots.remove_idle_snapshots(max_idle_time));
    }

    /// Drops everything that is cached for a repository. Blocks on the file system.
    pub fn remove_repository(&self, key: CacheKey) -> std::io::Result<()> {
        self.objects.retain(|item_key, _| item_key.0 != key);
        self.entries.retain(|item_key, _| item_key.0 != key);
        self.commit_changes.retain(|item_key, _| item_key.0 != key);
        self.packs.retain(|item_key, _| item_key.0 != key);
        self.snapshots.iter().try_for_each(|snapshots| snapshots.erase_snapshots(Some(key)))
    }

    /// Durably deletes the snapshots of all repositories. Blocks on the file system.
    pub fn erase_all_snapshots(&self) -> std::io::Result<()> {
        self.snapshots.iter().try_for_each(|snapshots| snapshots.erase_snapshots(None))
    }

    pub fn has_snapshots(&self) -> bool {
        self.snapshots.as_ref().is_some_and(|snapshots| !snapshots.is_empty())
    }

    pub fn get_snapshot_bytes(&self) -> u64 {
        self.snapshots.as_ref().map_or(0, SnapshotCache::get_disk_bytes)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.objects.weight() + self.entries.weight() + self.commit_changes.weight() + self.packs.weight()
    }
}
