//! Tracks the replicas that have merged registers without their objects, and fetches those once they fit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use refquorum_storage::Storage;
use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId};
use tokio::time::Instant;

use super::ReplicaHost;
use crate::encoding::{decode_value, encode_value};
use crate::object_transfer::disk_space::{FULL_DISK_RETRY_DELAY, is_storage_full};
use crate::rpc::RpcResult;

/// The node's metadata has a key with this prefix for each incomplete replica.
const KEY_PREFIX: &[u8] = b"incomplete/";
/// Follows each replica that stays incomplete.
const INCOMPLETE_REPLICA_PAUSE: Duration = Duration::from_millis(200);
/// A fetch that did not fit is repeated after this time, or once the free space has grown by this many bytes.
const FAILED_FETCH_DELAY: Duration = Duration::from_secs(30);
const MIN_FREED_BYTES: u64 = 4 << 20;

pub(crate) struct IncompleteReplicas {
    storage: Arc<Storage>,
    /// The number of merges without objects in each replica.
    merge_counts: RwLock<BTreeMap<RepositoryId, u64>>,
    /// Spares each vote and read the lock.
    is_empty: AtomicBool,
    /// The peers whose last heartbeat has reported an incomplete replica of any repository, or no space for objects.
    peers: RwLock<BTreeSet<NodeId>>,
}

fn build_key(repository: &RepositoryId) -> Vec<u8> {
    [KEY_PREFIX, &encode_value(repository)].concat()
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

/// The fetches that did not fit. Each repetition takes the free space for a while, which refuses other writes.
#[derive(Default)]
struct FailedFetches(BTreeMap<RepositoryId, (Instant, u64)>);

impl FailedFetches {
    fn allows_fetch(&self, repository: &RepositoryId, available_bytes: u64) -> bool {
        self.0.get(repository).is_none_or(|(time, earlier_bytes)| {
            time.elapsed() >= FAILED_FETCH_DELAY || available_bytes >= earlier_bytes + MIN_FREED_BYTES
        })
    }
}

impl ReplicaHost {
    /// Returns `None` unless a majority may need the vote of a replica that lacks objects or space for them, now or after
    /// one undetected failure. The result has the nodes of such replicas, unless the others are no majority.
    pub(crate) fn list_spare_incomplete_replicas(&self, repository: &RepositoryId) -> Option<Vec<NodeId>> {
        let replicas = &self.context.incomplete_replicas;
        let own_node = replicas.contains_replica(repository).then_some(self.context.node_id);
        if own_node.is_none() && replicas.peers.read().is_empty() {
            return None;
        }
        let mut nodes = self.context.list_responsive_replicas(repository.group);
        let running_count = nodes.len() + 1;
        nodes.retain(|peer| replicas.peers.read().contains(peer));
        nodes.extend(own_node);
        match (running_count - nodes.len()).cmp(&QUORUM_SIZE) {
            _ if nodes.is_empty() => None,
            std::cmp::Ordering::Less => Some(Vec::new()),
            std::cmp::Ordering::Equal => Some(nodes),
            std::cmp::Ordering::Greater => None,
        }
    }

    pub(super) async fn run_completions(self: Arc<Self>) {
        let incomplete_replicas = &self.context.incomplete_replicas;
        let (mut cursor, mut failures) = (None, FailedFetches::default());
        loop {
            let next = incomplete_replicas.find_next_replica(cursor.as_ref());
            cursor = next.as_ref().map(|(repository, _)| repository.clone());
            let Some((repository, merge_count)) = next else {
                tokio::time::sleep(FULL_DISK_RETRY_DELAY).await;
                continue;
            };
            let available_bytes = self.context.storage.get_disk_space().available_bytes;
            match self
                .complete_replica(&repository, failures.allows_fetch(&repository, available_bytes))
                .await
            {
                Ok(true) => {
                    incomplete_replicas.remove_replica(&repository, merge_count);
                    failures.0.remove(&repository);
                    continue;
                }
                Ok(false) => {}
                Err(error) if is_storage_full(&*error) => {
                    failures.0.insert(repository, (Instant::now(), available_bytes));
                }
                Err(error) => tracing::debug!(?repository, %error, "cannot complete a replica"),
            }
            tokio::time::sleep(INCOMPLETE_REPLICA_PAUSE).await;
        }
    }

    /// Returns whether the replica has the objects of all merges that preceded the call.
    async fn complete_replica(
        self: &Arc<Self>,
        repository: &RepositoryId,
        may_fetch: bool,
    ) -> RpcResult<bool> {
        let membership = &self.context.membership;
        // A seat copy fetches the objects of a missing repository.
        if membership.get_voting_seats(repository).is_none() {
            return Ok(!membership.has_group_data(repository.group));
        }
        let handle = self.open_replica(repository).await?;
        // An erasure waits for the permit, so no fetch returns a value that the erasure has removed.
        let _permit = handle.transfer.gate.acquire_permit();
        let task_handle = handle.clone();
        let list_oids = move || {
            let registers = task_handle.lock_replica().get_registers().clone();
            registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()).collect()
        };
        let oids = self.context.run_blocking(list_oids).await;
        let mut pin = self.transfer.pin_objects(&handle.transfer, oids).await?;
        for source in self.context.list_responsive_replicas(repository.group) {
            if pin.is_complete() || !may_fetch {
                break;
            }
            match self.fetch_objects(&handle, source, pin.get_missing().to_vec(), Vec::new(), false).await {
                Ok(fetched_pin) => pin = fetched_pin,
                Err(error) if is_storage_full(&*error) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(pin.is_complete())
    }
}
