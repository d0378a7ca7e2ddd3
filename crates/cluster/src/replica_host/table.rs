//! Loads a replica on first use, and unloads it when it is idle.

use std::any::Any;
use std::hash::BuildHasher;
use std::io;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, MutexGuard, RwLock};
use refquorum_replication::{Divergence, Registers, Replica};
use refquorum_storage::{ObjectStore, SpinningMutex};
use refquorum_types::{GroupId, NodeId, RefName, RepositoryId};

use super::ReplicaHost;
use super::driver::{EventQueue, ReplicaView};
use super::host::NodeHost;
use super::large_messages::SendQueues;
use super::revocation::Confirmation;
use crate::admission::Admission;
use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::object_transfer::TransferTarget;
use crate::object_transfer::insertion_gate::update_insertion_gate;
use crate::rpc::RpcResult;
use crate::tables::LocalReplica;
use crate::tables::registers::horizon::KnownTruncationCount;
use crate::tables::registers::records::load_state;

const SHARD_COUNT: usize = 64;
const SHORT_LOCK_TIMEOUT: Duration = Duration::from_millis(1);
/// A replica with fewer state keys loads on the calling thread.
const MAX_INLINE_KEY_COUNT: usize = 256;
const MAX_SNAPSHOT_IDLE_TIME: Duration = Duration::from_hours(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(500);
/// Eviction passes without a use after which a replica is unloaded.
const MAX_IDLE_PASSES: u32 = 120;
/// With more replicas in memory than this, two idle passes are enough for a small replica.
const MAX_RESIDENT_COUNT: usize = 8192;
pub(super) const REPLICA_EVICTION_JOB: JobSpec =
    JobSpec::new("replica_eviction").with_start_delay(EVICTION_INTERVAL);

/// One repository in memory. A handle from [`ReplicaHost::open_replica`] is loaded, and is not evicted.
pub(crate) struct ReplicaHandle {
    pub id: RepositoryId,
    pub objects: Arc<ObjectStore>,
    pub admission: Admission,
    pub transfer: Arc<TransferTarget>,
    /// Known once a client has opened the repository on this node.
    pub default_branch: OnceLock<RefName>,
    pub caller_cache: OnceLock<Box<dyn Any + Send + Sync>>,
    pub truncation_count: Arc<KnownTruncationCount>,
    /// Held while the replica completes an erasure.
    pub erasure_lock: tokio::sync::Mutex<()>,
    pub(crate) confirmation: Arc<Confirmation>,
    /// The reads of clients that are in progress with a permit of their own.
    pub(super) read_permit_count: AtomicUsize,
    pub(super) queue: SpinningMutex<EventQueue>,
    pub(super) send_queues: Arc<SendQueues>,
    pub(super) view: RwLock<ReplicaView>,
    replica: OnceLock<Mutex<Replica<NodeHost>>>,
    load_lock: tokio::sync::Mutex<()>,
    idle_passes: AtomicU32,
}

impl ReplicaHandle {
    /// Locks the replica to inspect it. Calls that have effects go through [`ReplicaHost::drive_replica`].
    /// A large step holds the lock for seconds, so a task uses [`ReplicaHost::call_replica`] instead.
    pub fn lock_replica(&self) -> MutexGuard<'_, Replica<NodeHost>> {
        self.replica.get().expect("the table returns only loaded replicas").lock()
    }

    /// Fails while another thread holds the lock for a long operation.
    pub(super) fn try_lock_replica(&self) -> Option<MutexGuard<'_, Replica<NodeHost>>> {
        let replica = self.replica.get().expect("the table returns only loaded replicas");
        replica.try_lock_for(SHORT_LOCK_TIMEOUT)
    }

    /// Returns the local registers, which may be outdated.
    pub fn get_registers(&self) -> Registers {
        self.view.read().registers.clone()
    }

    /// See [`Replica::list_ahead_peers`].
    pub fn list_ahead_peers(&self) -> Vec<NodeId> {
        self.view.read().ahead_peers.clone()
    }

    /// See [`Replica::is_lagging`].
    pub fn is_lagging(&self) -> bool {
        self.view.read().is_lagging
    }

    /// See [`Replica::is_far_behind`].
    pub fn is_far_behind(&self) -> bool {
        self.view.read().is_far_behind
    }

    pub fn get_divergence(&self) -> Option<Divergence> {
        self.view.read().divergence.clone()
    }

    /// See [`Replica::get_registers_size`].
    pub fn get_registers_size(&self) -> usize {
        self.view.read().registers_size
    }

    fn is_loaded(&self) -> bool {
        self.replica.get().is_some()
    }
}

type Shard = RwLock<HashMap<RepositoryId, Arc<ReplicaHandle>>>;

pub(crate) struct ReplicaTable {
    shards: [Shard; SHARD_COUNT],
    /// The replicas that have a vote, also after they are unloaded. It omits those that this process has never loaded.
    voted_repositories: [Mutex<HashSet<RepositoryId>>; SHARD_COUNT],
    hasher: RandomState,
}

impl Default for ReplicaTable {
    fn default() -> Self {
        Self {
            shards: std::array::from_fn(|_| Shard::default()),
            voted_repositories: std::array::from_fn(|_| Mutex::default()),
            hasher: RandomState::default(),
        }
    }
}

impl ReplicaTable {
    fn get_shard_index(&self, repository: &RepositoryId) -> usize {
        self.hasher.hash_one(repository) as usize % SHARD_COUNT
    }

    fn get_shard(&self, repository: &RepositoryId) -> &Shard {
        &self.shards[self.get_shard_index(repository)]
    }

    /// Must precede the messages of the step that has changed `has_votes`.
    pub(super) fn record_votes(&self, repository: &RepositoryId, has_votes: bool) {
        let mut repositories = self.voted_repositories[self.get_shard_index(repository)].lock();
        match has_votes {
            true => repositories.insert(repository.clone()),
            false => repositories.remove(repository),
        };
    }

    /// Returns the replicas that have a vote, sorted, among those that this process has loaded at any time.
    pub fn list_voted_repositories(&self) -> Vec<RepositoryId> {
        let mut repositories = Vec::new();
        for shard in &self.voted_repositories {
            repositories.extend(shard.lock().iter().cloned());
        }
        repositories.sort_unstable();
        repositories
    }

    /// Returns the replica if it is in memory. This does not count as a use.
    pub fn find_replica(&self, repository: &RepositoryId) -> Option<Arc<ReplicaHandle>> {
        self.get_shard(repository).read().get(repository).filter(|handle| handle.is_loaded()).cloned()
    }

    /// Returns the replicas in memory for which `predicate` holds. This does not count as a use.
    pub fn list_replicas(&self, predicate: impl Fn(&RepositoryId) -> bool) -> Vec<Arc<ReplicaHandle>> {
        let mut handles = Vec::new();
        for shard in &self.shards {
            handles.extend(
                shard.read().values().filter(|handle| handle.is_loaded() && predicate(&handle.id)).cloned(),
            );
        }
        // The order of a hash map would differ between runs of a simulation.
        handles.sort_unstable_by(|left: &Arc<ReplicaHandle>, right| left.id.cmp(&right.id));
        handles
    }

    pub fn count_replicas(&self) -> usize {
        self.shards.iter().map(|shard| shard.read().len()).sum()
    }
}

impl ReplicaHost {
    /// The replica of the handle may not be loaded.
    pub(super) fn get_or_insert_handle(&self, repository: &RepositoryId) -> Arc<ReplicaHandle> {
        let shard = self.table.get_shard(repository);
        let existing = shard.read().get(repository).cloned();
        let handle = existing.unwrap_or_else(|| {
            let create_handle = || ReplicaHandle {
                id: repository.clone(),
                objects: self.context.storage.open_objects(repository),
                admission: Admission::new(self.context.config.worker_threads),
                transfer: self.transfer.create_target(repository),
                default_branch: OnceLock::new(),
                caller_cache: OnceLock::new(),
                truncation_count: Arc::default(),
                erasure_lock: tokio::sync::Mutex::new(()),
                confirmation: self.revocations.get_confirmation(repository.group),
                read_permit_count: AtomicUsize::new(0),
                queue: SpinningMutex::default(),
                send_queues: Arc::default(),
                view: RwLock::default(),
                replica: OnceLock::new(),
                load_lock: tokio::sync::Mutex::new(()),
                idle_passes: AtomicU32::new(0),
            };
            shard.write().entry(repository.clone()).or_insert_with(|| Arc::new(create_handle())).clone()
        });
        if handle.idle_passes.load(Ordering::Relaxed) != 0 {
            handle.idle_passes.store(0, Ordering::Relaxed);
        }
        handle
    }

    /// Returns whether the replica is loaded afterwards. Of two concurrent loads, the first is kept.
    fn load_replica(&self, handle: &ReplicaHandle, key_limit: usize) -> io::Result<bool> {
        let Some(state) = load_state(&self.context.storage, &handle.id, key_limit)? else { return Ok(false) };
        let host = NodeHost::new(
            self.context.clone(),
            handle.id.clone(),
            handle.objects.clone(),
            handle.send_queues.clone(),
            handle.transfer.clone(),
            handle.truncation_count.clone(),
            &state,
        );
        handle.replica.get_or_init(|| {
            for (name, stored) in &state.registers {
                update_insertion_gate(&handle.transfer.gate, name, &stored.register);
            }
            let replica = Replica::new(host, self.settings.clone(), state);
            *handle.view.write() = ReplicaView::new(&replica);
            self.table.record_votes(&handle.id, replica.has_votes());
            Mutex::new(replica)
        });
        Ok(true)
    }

    /// Returns the replica, unless it is too large to load without blocking.
    pub(crate) fn try_open_replica(
        &self,
        repository: &RepositoryId,
    ) -> io::Result<Option<Arc<ReplicaHandle>>> {
        let handle = self.get_or_insert_handle(repository);
        let is_loaded = handle.is_loaded()
            || (handle.load_lock.try_lock().is_ok() && self.load_replica(&handle, MAX_INLINE_KEY_COUNT)?);
        Ok(is_loaded.then_some(handle))
    }

    pub(crate) async fn open_replica(
        self: &Arc<Self>,
        repository: &RepositoryId,
    ) -> io::Result<Arc<ReplicaHandle>> {
        if let Some(handle) = self.try_open_replica(repository)? {
            return Ok(handle);
        }
        let handle = self.get_or_insert_handle(repository);
        let load_guard = handle.load_lock.lock().await;
        if !handle.is_loaded() {
            let (replicas, handle) = (self.clone(), handle.clone());
            self.context.run_blocking(move || replicas.load_replica(&handle, usize::MAX)).await?;
        }
        drop(load_guard);
        Ok(handle)
    }

    /// Opens the replica for a peer's request that only a voter may answer.
    pub(crate) async fn open_voting_replica(
        self: &Arc<Self>,
        repository: &RepositoryId,
    ) -> RpcResult<Arc<ReplicaHandle>> {
        let group = repository.group;
        if self.context.membership.get_voting_seats(repository).is_none() {
            return Err(format!("the node is not a voter of {group:?}").into());
        }
        Ok(self.open_replica(repository).await?)
    }

    /// Like [`Self::open_voting_replica`], for a request that needs neither all objects nor the history.
    pub(crate) async fn open_acceptor_replica(
        self: &Arc<Self>,
        repository: &RepositoryId,
    ) -> RpcResult<Arc<ReplicaHandle>> {
        match self.context.membership.get_acceptor_seats(repository) {
            Some(_) => Ok(self.open_replica(repository).await?),
            None => self.open_voting_replica(repository).await,
        }
    }

    pub(crate) fn get_local_digest(&self, repository: &RepositoryId) -> io::Result<u128> {
        match self.table.find_replica(repository) {
            Some(handle) => Ok(handle.view.read().digest),
            None => Ok(self.context.storage.get_digest(repository)?.unwrap_or(0)),
        }
    }

    pub(super) async fn run_eviction(self: &Arc<Self>, _: &mut Job) -> JobResult {
        if self.transfer.object_cache.has_snapshots() {
            let replicas = self.clone();
            self.context
                .run_blocking(move || {
                    replicas.transfer.object_cache.remove_idle_snapshots(MAX_SNAPSHOT_IDLE_TIME)
                })
                .await;
        }
        let replica_count = self.table.count_replicas();
        if replica_count > 0 {
            let replicas = self.clone();
            let evict = move || replicas.evict_idle_replicas(replica_count > MAX_RESIDENT_COUNT);
            self.context.run_in_pool(BlockingPool::NormalPriority, evict).await;
        }
        Ok(NextStep::After(EVICTION_INTERVAL))
    }

    fn evict_idle_replicas(&self, exceeds_resident_limit: bool) {
        for shard in &self.table.shards {
            let mut handles = shard.write();
            let evicted = handles.extract_if(|_, handle| {
                let idle_passes = handle.idle_passes.fetch_add(1, Ordering::Relaxed);
                handle.transfer.deferred_attachments.remove_expired();
                // The shard lock prevents new references, so a count of 1 proves that nobody uses the handle.
                idle_passes >= 2
                    && Arc::strong_count(handle) == 1
                    && self.unload_replica(handle, idle_passes, exceeds_resident_limit)
            });
            let evicted: Vec<_> = evicted.collect();
            let capacity = 2 * handles.len();
            handles.shrink_to(capacity);
            drop(handles);
            drop(evicted);
        }
    }

    /// Unloads the replicas of `group` that nobody uses, and returns whether none remains.
    pub(crate) fn unload_group(&self, group: GroupId) -> bool {
        let mut is_unloaded = true;
        for shard in &self.table.shards {
            shard.write().retain(|repository, handle| {
                let is_kept = repository.group != group
                    || Arc::strong_count(handle) > 1
                    || !self.unload_replica(handle, MAX_IDLE_PASSES, true);
                is_unloaded &= repository.group != group || !is_kept;
                is_kept
            });
        }
        is_unloaded
    }

    /// Returns whether the replica was unloaded. The next load reads the index, so that must be current.
    fn unload_replica(&self, handle: &ReplicaHandle, idle_passes: u32, exceeds_resident_limit: bool) -> bool {
        if !handle.is_loaded() {
            return true;
        }
        let mut replica = handle.lock_replica();
        let is_small = replica.get_registers().count_registers() < MAX_INLINE_KEY_COUNT;
        if (idle_passes < MAX_IDLE_PASSES && !(exceeds_resident_limit && is_small))
            || replica.has_requests()
            || replica.get_last_position() > self.context.storage.get_indexed_position()
        {
            return false;
        }
        replica.prepare_unload();
        self.timers.move_deadline(&handle.id, replica.get_host_mut().timer_deadline, None);
        true
    }
}

impl LocalReplica for ReplicaHandle {
    fn get_id(&self) -> &RepositoryId {
        &self.id
    }

    fn get_registers(&self) -> Registers {
        ReplicaHandle::get_registers(self)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use refquorum_replication::Selector;
    use refquorum_types::{ObjectFormat, RepositoryKey};

    use super::*;
    use crate::replica_host::ReadOptions;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn read_waits_for_peers_that_load_longer_than_the_request_timeout() {
        let nodes = TestNode::start_cluster().await;
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
        let (repository, replicas) = (RepositoryId { group: GroupId(0), key }, &nodes[0].cluster.replicas);
        let peer_handles: Vec<_> =
            nodes[1..].iter().map(|node| node.cluster.replicas.get_or_insert_handle(&repository)).collect();
        let load_guards = join_all(peer_handles.iter().map(|handle| handle.load_lock.lock())).await;

        let handle = replicas.open_replica(&repository).await.unwrap();
        let selectors = [Selector::Prefix("".into())].into_iter().collect();
        let mut read =
            std::pin::pin!(replicas.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new()));
        let early_result = tokio::time::timeout(2 * replicas.settings.request_timeout, &mut read).await;
        assert_eq!(early_result.ok().map(Result::err), None);
        drop(load_guards);
        read.await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn update_without_a_barrier_waits_for_loading_peers() {
        use refquorum_replication::{Command, UpdateOutcome, UpdateRequest, Value};
        let nodes = TestNode::start_cluster().await;
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
        let (repository, replicas) = (RepositoryId { group: GroupId(0), key }, &nodes[0].cluster.replicas);
        let peer_handles: Vec<_> =
            nodes[1..].iter().map(|node| node.cluster.replicas.get_or_insert_handle(&repository)).collect();
        let load_guards = join_all(peer_handles.iter().map(|handle| handle.load_lock.lock())).await;

        let handle = replicas.open_replica(&repository).await.unwrap();
        let name = refquorum_types::RefName::from_trusted("refs/.test");
        let commands = vec![Command { name, expected: None, new: Some(Value::Data("value".into())) }];
        let request = UpdateRequest { commands, ..UpdateRequest::default() };
        let mut update = std::pin::pin!(replicas.update_registers(&handle, request));
        let early_result = tokio::time::timeout(2 * replicas.settings.request_timeout, &mut update).await;
        assert_eq!(early_result.ok(), None);
        drop(load_guards);
        assert_eq!(update.await, UpdateOutcome::Committed);
    }
}
