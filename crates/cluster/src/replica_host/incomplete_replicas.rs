//! Tracks the replicas that have merged registers without their objects, and fetches those once they fit.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use refquorum_storage::Storage;
use refquorum_types::{ObjectId, RepositoryId};

use super::{ReplicaHandle, ReplicaHost};
use crate::encoding::{decode_value, encode_value};
use crate::object_transfer::disk_space::{FULL_DISK_RETRY_DELAY, is_storage_full};
use crate::rpc::RpcResult;

/// The node's metadata has a key with this prefix for each incomplete replica.
const KEY_PREFIX: &[u8] = b"incomplete/";

pub(crate) struct IncompleteReplicas {
    storage: Arc<Storage>,
    /// The number of merges without objects in each replica.
    merge_counts: RwLock<BTreeMap<RepositoryId, u64>>,
    /// Spares each vote and read the lock.
    is_empty: AtomicBool,
}

fn build_key(repository: &RepositoryId) -> Vec<u8> {
    [KEY_PREFIX, &encode_value(repository)].concat()
}

impl IncompleteReplicas {
    pub fn load_stored(storage: Arc<Storage>) -> io::Result<Self> {
        let entries = storage.scan_metadata(KEY_PREFIX)?;
        let counts = entries.iter().map(|(_, id)| Ok((decode_value(id)?, 0))).collect::<io::Result<_>>()?;
        Ok(Self { storage, merge_counts: RwLock::new(counts), is_empty: entries.is_empty().into() })
    }

    pub fn contains_replica(&self, repository: &RepositoryId) -> bool {
        !self.is_empty.load(Ordering::Acquire) && self.merge_counts.read().contains_key(repository)
    }

    pub fn list_replicas(&self) -> Vec<RepositoryId> {
        self.merge_counts.read().keys().cloned().collect()
    }

    /// The caller holds the lock of the replica, and appends the records of the merge afterwards.
    pub(super) fn record_merge(&self, repository: &RepositoryId) {
        let mut merge_counts = self.merge_counts.write();
        *merge_counts.entry(repository.clone()).or_insert_with(|| {
            tracing::warn!(?repository, "low disk space: merging refs without their objects");
            self.storage.put_metadata(&build_key(repository), Some(&encode_value(repository)));
            0
        }) += 1;
        self.is_empty.store(false, Ordering::Release);
    }

    /// Has no effect if another merge has followed `merge_count`.
    fn remove_replica(&self, repository: &RepositoryId, merge_count: u64) {
        let mut merge_counts = self.merge_counts.write();
        if merge_counts.get(repository) == Some(&merge_count) {
            merge_counts.remove(repository);
            self.storage.put_metadata(&build_key(repository), None);
            self.is_empty.store(merge_counts.is_empty(), Ordering::Release);
        }
    }

    fn find_next_replica(&self, start_after: Option<&RepositoryId>) -> Option<(RepositoryId, u64)> {
        let range = (start_after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.merge_counts.read().range(range).next().map(|(id, count)| (id.clone(), *count))
    }
}

/// Blocks.
fn list_root_oids(handle: &ReplicaHandle) -> Vec<ObjectId> {
    let replica = handle.lock_replica();
    let (registers, mut oids) = (replica.get_registers().clone(), replica.collect_vote_oids());
    drop(replica);
    oids.extend(registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));
    oids
}

impl ReplicaHost {
    pub(super) async fn run_completions(self: Arc<Self>) {
        let (incomplete_replicas, mut cursor) = (&self.context.incomplete_replicas, None);
        loop {
            let next = incomplete_replicas.find_next_replica(cursor.as_ref());
            cursor = next.as_ref().map(|(repository, _)| repository.clone());
            let Some((repository, merge_count)) = next else {
                tokio::time::sleep(FULL_DISK_RETRY_DELAY).await;
                continue;
            };
            match self.complete_replica(&repository).await {
                Ok(true) => incomplete_replicas.remove_replica(&repository, merge_count),
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(?repository, %error, "cannot complete a replica");
                    tokio::time::sleep(FULL_DISK_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns whether the replica has the objects of all merges that preceded the call.
    async fn complete_replica(self: &Arc<Self>, repository: &RepositoryId) -> RpcResult<bool> {
        let membership = &self.context.membership;
        // A seat copy fetches the objects of a missing repository.
        if membership.get_voting_seats(repository).is_none() {
            return Ok(!membership.has_group_data(repository.group));
        }
        let handle = self.open_replica(repository).await?;
        // An erasure waits for the permit, so no fetch returns a value that the erasure has removed.
        let _permit = handle.transfer.gate.acquire_permit();
        let task_handle = handle.clone();
        let oids = self.context.run_blocking(move || list_root_oids(&task_handle)).await;
        let mut pin = self.transfer.pin_objects(&handle.transfer, oids).await?;
        for source in self.context.list_responsive_replicas(repository.group) {
            if pin.is_complete() {
                break;
            }
            match self.fetch_objects(&handle, source, pin.get_missing().to_vec(), Vec::new(), false).await {
                Ok(fetched_pin) => pin = fetched_pin,
                Err(error) if is_storage_full(&*error) => return Err(error),
                Err(_) => {}
            }
        }
        pin.get_missing().first().map_or(Ok(true), |oid| Err(format!("no peer has sent object {oid}").into()))
    }
}
