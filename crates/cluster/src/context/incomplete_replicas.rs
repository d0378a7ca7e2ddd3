//! Tracks the replicas that have merged registers without their objects.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use refquorum_storage::Storage;
use refquorum_types::{NodeId, RepositoryId};

use crate::encoding::{decode_value, encode_value};

/// The node's metadata has a key with this prefix for each incomplete replica.
const KEY_PREFIX: &[u8] = b"incomplete/";

fn build_key(repository: &RepositoryId) -> Vec<u8> {
    [KEY_PREFIX, &encode_value(repository)].concat()
}

pub(crate) struct IncompleteReplicas {
    storage: Arc<Storage>,
    /// The number of merges without objects in each replica.
    merge_counts: RwLock<BTreeMap<RepositoryId, u64>>,
    /// Spares each vote and read the lock.
    is_empty: AtomicBool,
    /// The peers whose last heartbeat has reported an incomplete replica of any repository, or no space for objects.
    pub(crate) peers: RwLock<BTreeSet<NodeId>>,
}

impl IncompleteReplicas {
    pub fn load_stored(storage: Arc<Storage>) -> io::Result<Self> {
        let entries = storage.scan_metadata(KEY_PREFIX)?;
        let counts = entries.iter().map(|(_, id)| Ok((decode_value(id)?, 0))).collect::<io::Result<_>>()?;
        Ok(Self {
            storage,
            merge_counts: RwLock::new(counts),
            is_empty: entries.is_empty().into(),
            peers: RwLock::default(),
        })
    }

    pub fn contains_replica(&self, repository: &RepositoryId) -> bool {
        self.has_replicas() && self.merge_counts.read().contains_key(repository)
    }

    pub fn has_replicas(&self) -> bool {
        !self.is_empty.load(Ordering::Acquire)
    }

    pub fn record_peer(&self, peer: NodeId, may_lack_objects: bool) {
        let mut peers = self.peers.write();
        if may_lack_objects {
            peers.insert(peer)
        } else {
            peers.remove(&peer)
        };
    }

    pub fn list_replicas(&self) -> Vec<RepositoryId> {
        self.merge_counts.read().keys().cloned().collect()
    }

    /// The caller holds the lock of the replica, and appends the records of the merge afterwards.
    pub(crate) fn record_merge(&self, repository: &RepositoryId) {
        let mut merge_counts = self.merge_counts.write();
        *merge_counts.entry(repository.clone()).or_insert_with(|| {
            tracing::warn!(?repository, "low disk space: merging refs without their objects");
            self.storage.put_metadata(&build_key(repository), Some(&encode_value(repository)));
            0
        }) += 1;
        self.is_empty.store(false, Ordering::Release);
    }

    /// Has no effect if another merge has followed `merge_count`.
    pub(crate) fn remove_replica(&self, repository: &RepositoryId, merge_count: u64) {
        let mut merge_counts = self.merge_counts.write();
        if merge_counts.get(repository) == Some(&merge_count) {
            merge_counts.remove(repository);
            self.storage.put_metadata(&build_key(repository), None);
            self.is_empty.store(merge_counts.is_empty(), Ordering::Release);
        }
    }

    pub(crate) fn find_next_replica(
        &self,
        start_after: Option<&RepositoryId>,
    ) -> Option<(RepositoryId, u64)> {
        let range = (start_after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.merge_counts.read().range(range).next().map(|(id, count)| (id.clone(), *count))
    }
}
