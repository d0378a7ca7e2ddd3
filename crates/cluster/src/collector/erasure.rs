//! Removes unreachable objects from every node, and their bytes from its files and caches.
//!
//! The horizon register counts the erasures of a repository, and each replica stores the count that it has completed.
//! Until the two are equal, the replica offers no object by oid, so none returns to a replica that has removed it.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use futures_util::future::join_all;
use refquorum_git::CacheKey;
use refquorum_placement::{ClusterMap, Node};
use refquorum_replication::Selector;
use refquorum_storage::StateBatch;
use refquorum_transport::RequestError;
use refquorum_types::{GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use tokio::time::Instant;

use super::Collector;
use super::bundle_files::{build_bundle_directory, list_paths};
use super::collection::{CollectionMode, PIN_TIMEOUT};
use crate::Result;
use crate::cluster_view::health::HealthProblem;
use crate::data_directory::list_quarantine_directories;
use crate::encoding::encode_value;
use crate::environment::BlockingPool;
use crate::replica_host::{ReadOptions, ReplicaHandle};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::erasure_counts::read_stored_count;
use crate::tables::events::pruning::erase_purged_events;
use crate::tables::history::erasure_candidates::{MAX_VALUE_COUNT, select_removed_candidates};
use crate::tables::keys::{COLLECTED_COUNT_KEY, ERASED_COUNT_KEY};
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon};

/// How long a node waits to vote in a group whose data it holds, or to have removed that data.
const SEAT_TIMEOUT: Duration = Duration::from_secs(10);
const SEAT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long an erasure waits for the clones that read a replaced file with a removed object.
const READER_TIMEOUT: Duration = Duration::from_mins(5);
/// How long a peer's request for objects waits for the collection of an erasure.
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const COLLECTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What one replica did in an erasure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaErasure {
    pub node: String,
    pub removed_object_count: u64,
}

/// The names of the nodes that may still hold the bytes, each with the reason.
#[derive(Debug)]
pub(crate) struct ErasureFailures(Vec<(String, String)>);

impl fmt::Display for ErasureFailures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes: Vec<_> = self.0.iter().map(|(name, reason)| format!("{name} ({reason})")).collect();
        write!(formatter, "the objects are not erased from {}", nodes.join(", "))
    }
}

/// Makes the receiver collect `repositories`. The response is the number of removed objects.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct EraseGarbage {
    repositories: Vec<RepositoryId>,
    /// The default is the receiver's `retention`.
    retention: Option<Duration>,
    /// Whether the receiver then erases the bytes of all objects that it has ever removed from them.
    erases_bytes: bool,
}

impl Rpc for EraseGarbage {
    const PATH: &'static str = "/erase-garbage";
    /// The time grows with the repositories. The transport fails a request to an unresponsive node sooner.
    const TIMEOUT: Duration = Duration::from_hours(24);
    type Service = Collector;
    type Response = u64;

    async fn execute(self, collector: &Arc<Collector>, _caller: NodeId) -> RpcResult<u64> {
        // The work continues if the caller disconnects, so that the lock of each replica covers its collection.
        let task_collector = collector.clone();
        collector.context.spawn_task(async move { task_collector.run_local_round(self).await }).await
    }
}

/// Returns whether `node` has a seat in `group`, or is copying the group for a pending move.
fn is_assigned(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    map.get_group(group).is_some_and(|group| group.find_seat(node).is_some())
        || map.pending_moves.get(&group).is_some_and(|pending| pending.to == node)
}

impl Collector {
    /// Asks every node of the cluster, because the map records neither the former occupants of a seat nor the
    /// destinations of cancelled moves, which can have bytes in their files.
    /// The erasure continues if the client disconnects.
    pub(crate) async fn erase_garbage(
        self: &Arc<Self>,
        repositories: Vec<RepositoryId>,
        retention: Option<Duration>,
    ) -> Result<Vec<ReplicaErasure>, ErasureFailures> {
        let request = EraseGarbage { repositories, retention, erases_bytes: false };
        self.context.spawn_task(self.clone().run_erasure(request)).await
    }

    /// A push that fails during the first round can copy its objects to a replica that has finished that round.
    /// The second round removes those, and erases the bytes.
    async fn run_erasure(
        self: Arc<Self>,
        mut request: EraseGarbage,
    ) -> Result<Vec<ReplicaErasure>, ErasureFailures> {
        let (_, first_results) = self.run_erasure_round(&request).await;
        request.erases_bytes = true;
        let (map, results) = self.run_erasure_round(&request).await;

        let (mut erasures, mut failures) = (Vec::new(), Vec::new());
        for (node, result) in results {
            let first_result = first_results.iter().find(|(other, _)| other.id == node.id);
            let first_result = first_result.map_or(Ok(0), |(_, result)| result.clone());
            match result.and_then(|count| Ok(count + first_result?)) {
                Ok(removed_object_count) => {
                    if request.repositories.iter().any(|id| is_assigned(&map, id.group, node.id)) {
                        erasures.push(ReplicaErasure { node: node.name, removed_object_count });
                    }
                }
                Err(reason) => failures.push((node.name, reason)),
            }
        }
        if failures.is_empty() { Ok(erasures) } else { Err(ErasureFailures(failures)) }
    }

    /// Returns the current map, and the result of each of its nodes in the order of their names.
    async fn run_erasure_round(
        self: &Arc<Self>,
        request: &EraseGarbage,
    ) -> (Arc<ClusterMap>, Vec<(Node, Result<u64, String>)>) {
        let map = self.context.membership.get_map().expect("a node that has resolved a name has a map");
        let call_node = async |node: NodeId| {
            tokio::select! {
                biased;
                problem = self.context.wait_until_unavailable(node) => Err(match problem {
                    HealthProblem::Unreachable => "unreachable".into(),
                    problem => format!("it {problem}"),
                }),
                result = self.call_node(node, request.clone()) => result.map_err(|error| match error {
                    RequestError::MaybeSent { reason, .. } => reason,
                    error => error.to_string(),
                }),
            }
        };
        let mut nodes = map.nodes.clone();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        let calls: Vec<_> = nodes.iter().map(|node| call_node(node.id)).collect();
        let results = join_all(calls).await;
        (map, nodes.into_iter().zip(results).collect())
    }

    async fn run_local_round(self: &Arc<Self>, request: EraseGarbage) -> RpcResult<u64> {
        let mut removed_count = 0;
        for repository in &request.repositories {
            removed_count += self.collect_local_copy(repository, request.retention).await?;
        }
        if request.erases_bytes {
            self.erase_with_interrupted_forks(request.repositories.clone()).await?;
            for repository in &request.repositories {
                let path = build_bundle_directory(&self.context.config.data_directory, repository);
                if !list_paths(&path).is_ok_and(|bundles| bundles.is_empty()) {
                    return Err(format!("the bundles in {} may contain them", path.display()).into());
                }
            }
            if let Some(path) = list_quarantine_directories(&self.context.config.data_directory)?.first() {
                return Err(format!("the damaged data in {} may contain them", path.display()).into());
            }
        }
        Ok(removed_count)
    }

    /// A node that does not vote cannot learn which objects are unreachable, and its copy may be needed whole.
    pub(crate) async fn collect_local_copy(
        self: &Arc<Self>,
        repository: &RepositoryId,
        retention: Option<Duration>,
    ) -> RpcResult<u64> {
        let (context, deadline) = (&self.context, Instant::now() + SEAT_TIMEOUT);
        while context.membership.get_voting_group(repository.group).is_none() {
            context.storage.wait_until_indexed(context.storage.get_last_position()).await;
            let reason = if is_assigned(&*context.require_map()?, repository.group, context.node_id) {
                "it does not vote in the repository's group yet"
            } else if context.membership.has_group_data(repository.group)
                || context.storage.get_object_usage(repository)?.object_count > 0
            {
                context.membership.requested_removals.lock().insert(repository.group);
                "it retains the repository's group until all five replicas vote"
            } else {
                return Ok(0);
            };
            if Instant::now() >= deadline {
                return Err(reason.into());
            }
            tokio::time::sleep(SEAT_POLL_INTERVAL).await;
        }
        let handle = self.replicas.open_replica(repository).await?;
        let _guard = handle.erasure_lock.lock().await;
        Ok(self.collect_as_voter(&handle, retention).await?)
    }

    /// The caller holds `erasure_lock`.
    async fn collect_as_voter(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        retention: Option<Duration>,
    ) -> io::Result<u64> {
        // Only a read that begins after an erasure includes all updates that preceded it.
        let read_count = async |selector| {
            let read =
                self.replicas.read_registers(handle, smallvec![selector], ReadOptions::WAITING, Vec::new());
            io::Result::Ok(Horizon::from_registers(&read.await.map_err(io::Error::other)?).erasure_count)
        };
        let erasure_count = read_count(Selector::Prefix(HORIZON_NAME.into())).await?;
        read_count(Selector::Prefix("".into())).await?;
        self.collect_for_erasure(handle, retention, erasure_count).await
    }

    /// The caller holds `erasure_lock`, and the replica has all updates that preceded the erasure `erasure_count`.
    async fn collect_for_erasure(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        retention: Option<Duration>,
        erasure_count: u64,
    ) -> io::Result<u64> {
        tokio::time::timeout(PIN_TIMEOUT, handle.transfer.gate.wait_for_insertions()).await.map_err(
            |_| io::Error::other(format!("it still receives objects that it requested {PIN_TIMEOUT:?} ago")),
        )?;
        let removed_count =
            self.collect_garbage(handle.clone(), retention, CollectionMode::Exhaustive).await?;
        let (context, repository) = (self.context.clone(), handle.id.clone());
        self.context
            .run_in_pool(BlockingPool::NormalPriority, move || erase_purged_events(&context, &repository))
            .await?;
        let (storage, repository) = (self.context.storage.clone(), handle.id.clone());
        let (max_count, collected_count) = if self.is_repository_deleted(&repository) {
            (0, u64::MAX)
        } else {
            (MAX_VALUE_COUNT, erasure_count)
        };
        let prune_candidates =
            move || select_removed_candidates(&storage, &repository, max_count, collected_count);
        self.context.run_in_pool(BlockingPool::NormalPriority, prune_candidates).await?;
        self.raise_count(&handle.id, COLLECTED_COUNT_KEY, erasure_count).await?;
        if self.read_count(&handle.id, ERASED_COUNT_KEY)? < erasure_count {
            self.schedule_collection(&handle.id, self.context.get_system_time());
        }
        Ok(removed_count)
    }

    pub(crate) async fn erase_local_bytes(
        self: &Arc<Self>,
        repositories: Vec<RepositoryId>,
    ) -> io::Result<()> {
        let read_count = |repository| self.read_count(repository, COLLECTED_COUNT_KEY);
        let counts: Vec<_> = repositories.iter().map(read_count).collect::<io::Result<_>>()?;
        let (storage, ids) = (self.context.storage.clone(), repositories.clone());
        let replicas = self.replicas.clone();
        let erase_bytes = move || {
            storage.erase_dead_bytes(&ids)?;
            storage.close_replaced_files(&ids, READER_TIMEOUT)?;
            let cache = &replicas.transfer.object_cache;
            ids.iter().try_for_each(|id| cache.remove_repository(CacheKey::from_repository(id)))
        };
        self.context.run_in_pool(BlockingPool::NormalPriority, erase_bytes).await?;
        for (repository, count) in repositories.iter().zip(counts) {
            self.context.event_log.invalidate_caches(repository);
            self.raise_count(repository, ERASED_COUNT_KEY, count).await?;
        }
        Ok(())
    }

    fn read_count(&self, repository: &RepositoryId, key: &[u8]) -> io::Result<u64> {
        read_stored_count(&self.context.storage, repository, key)
    }

    /// Writes no key on a node that has removed the repository's group.
    async fn raise_count(&self, repository: &RepositoryId, key: &[u8], count: u64) -> io::Result<()> {
        let storage = &self.context.storage;
        if self.read_count(repository, key)?
            < count.min(Horizon::read_stored(storage, repository)?.erasure_count)
        {
            let mut batch = StateBatch::new();
            batch.put_key(key, &encode_value(&count));
            storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
        }
        Ok(())
    }

    /// Completes an erasure whose coordinator has not reached this replica. Returns whether there was one.
    pub(crate) async fn complete_missed_erasure(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
    ) -> io::Result<bool> {
        if self.read_count(&handle.id, ERASED_COUNT_KEY)? >= handle.transfer.gate.get_erasure_count()
            || self.context.membership.get_voting_group(handle.id.group).is_none()
        {
            return Ok(false);
        }
        if let Ok(_guard) = handle.erasure_lock.try_lock() {
            self.collect_as_voter(handle, None).await?;
            self.erase_with_interrupted_forks(vec![handle.id.clone()]).await.map_err(io::Error::other)?;
        }
        Ok(true)
    }

    /// Removes the objects of erasures that a restored disk or an interrupted copy has missed. It follows an import of the voters'
    /// snapshots, so that the node serves none of these objects once it votes.
    pub(crate) async fn collect_after_import(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
    ) -> io::Result<()> {
        let erasure_count = handle.transfer.gate.get_erasure_count();
        if erasure_count > 0 && self.read_count(&handle.id, COLLECTED_COUNT_KEY)? < erasure_count {
            let _guard = handle.erasure_lock.lock().await;
            self.collect_for_erasure(handle, None, erasure_count).await?;
        }
        Ok(())
    }

    /// Returns whether the replica has removed the objects of its erasures, and of the first `min_count`.
    pub(crate) fn has_collected(&self, handle: &ReplicaHandle, min_count: u64) -> io::Result<bool> {
        let erasure_count = handle.transfer.gate.get_erasure_count().max(min_count);
        Ok(erasure_count == 0 || self.read_count(&handle.id, COLLECTED_COUNT_KEY)? >= erasure_count)
    }

    /// Waits until [`Self::has_collected`] holds. Starts the collection unless one is in progress.
    pub(crate) async fn wait_until_collected(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        min_count: u64,
    ) -> RpcResult<()> {
        let (collector, task_handle) = (self.clone(), handle.clone());
        self.context.spawn_task(async move {
            if let Ok(_guard) = task_handle.erasure_lock.try_lock()
                && let Err(error) = collector.collect_as_voter(&task_handle, None).await
            {
                tracing::warn!(repository = ?task_handle.id, %error, "cannot complete an erasure");
            }
        });
        let deadline = Instant::now() + OFFER_TIMEOUT;
        while !self.has_collected(handle, min_count)? {
            if Instant::now() >= deadline {
                return Err(
                    format!("the replica has not completed an erasure after {OFFER_TIMEOUT:?}").into()
                );
            }
            tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
        }
        Ok(())
    }
}
