//! Removes unreachable objects from every node, and their bytes from its files and caches.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_git::CacheKey;
use refquorum_placement::{ClusterMap, INITIAL_EPOCH, Node};
use refquorum_replication::Selector;
use refquorum_transport::RequestError;
use refquorum_types::{GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use tokio::time::Instant;

use super::collection::{CollectionMode, Collector};
use crate::environment::BlockingPool;
use crate::membership::{build_bundle_directory, list_quarantine_directories};
use crate::replica_host::ReadOptions;
use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::{Error, NodeContext, Repository, Result};

/// How long a node waits to vote in a group whose data it holds, or to have removed that data.
const SEAT_TIMEOUT: Duration = Duration::from_secs(10);
const SEAT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What one replica did in an erasure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaErasure {
    pub node: String,
    pub removed_object_count: u64,
}

/// The names of the nodes that may still hold the bytes, each with the reason.
#[derive(Debug)]
pub(super) struct ErasureFailures(Vec<(String, String)>);

impl fmt::Display for ErasureFailures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes: Vec<_> = self.0.iter().map(|(name, reason)| format!("{name} ({reason})")).collect();
        write!(formatter, "the objects are not erased from {}", nodes.join(", "))
    }
}

/// Makes the receiver collect `repositories`. The response is the number of removed objects.
#[derive(Clone, Serialize, Deserialize)]
struct EraseGarbage {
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
        let retention = self.retention.unwrap_or(collector.context.config.retention);
        let mut removed_count = 0;
        for repository in &self.repositories {
            removed_count += collector.collect_local_copy(repository, retention).await?;
        }
        if self.erases_bytes {
            let eraser = collector.clone();
            let erase_bytes = move || eraser.erase_local_bytes(&self.repositories);
            collector.context.run_in_pool(BlockingPool::NormalPriority, erase_bytes).await?;
        }
        Ok(removed_count)
    }
}

impl Service for Collector {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<EraseGarbage>(self);
    }
}

/// Returns whether `node` has a seat in `group`, or is copying the group for a pending move.
fn is_assigned(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    map.get_group(group).is_some_and(|group| group.find_seat(node).is_some())
        || map.pending_moves.get(&group).is_some_and(|pending| pending.to == node)
}

/// The map does not record former occupants, so any node may be one once a seat has changed.
fn may_have_held(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    is_assigned(map, group, node) || map.get_group(group).is_some_and(|group| group.epoch != INITIAL_EPOCH)
}

impl Repository {
    /// Like [`Self::collect_garbage`] on every replica, after which no node has the bytes of a removed object.
    /// Returns the replicas in the order of their names.
    pub async fn erase_garbage(&self, retention: Option<Duration>) -> Result<Vec<ReplicaErasure>> {
        self.read_refs([]).await?;
        self.purge_history(retention).await?;
        let result = self.repositories.collector.erase_garbage(vec![self.get_id().clone()], retention).await;
        result.map_err(|failures| Error::OutcomeUnknown(format!("{failures}; repeat the collection")))
    }
}

impl Collector {
    /// Asks every node of the cluster, because a former occupant of a seat can have bytes in its files.
    /// The erasure continues if the client disconnects.
    pub(super) async fn erase_garbage(
        self: &Arc<Self>,
        repositories: Vec<RepositoryId>,
        retention: Option<Duration>,
    ) -> Result<Vec<ReplicaErasure>, ErasureFailures> {
        let request = EraseGarbage { repositories, retention, erases_bytes: false };
        self.context.spawn_task(self.clone().run_erasure(request)).await
    }

    /// A replica can fetch an object again until all have removed it, so the bytes are erased in a second round.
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
            let result = match self.context.is_node_responsive(node) {
                true => self.call_node(node, request.clone()).await.map_err(|error| match error {
                    RequestError::MaybeSent { reason, .. } => reason,
                    error => error.to_string(),
                }),
                false => Err("unreachable".into()),
            };
            let is_required = request.repositories.iter().any(|id| may_have_held(&map, id.group, node));
            if is_required { result } else { result.or(Ok(0)) }
        };
        let mut nodes = map.nodes.clone();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        let calls: Vec<_> = nodes.iter().map(|node| call_node(node.id)).collect();
        let results = join_all(calls).await;
        (map, nodes.into_iter().zip(results).collect())
    }

    /// A node that does not vote cannot learn which objects are unreachable, and its copy may be needed whole.
    async fn collect_local_copy(
        self: &Arc<Self>,
        repository: &RepositoryId,
        retention: Duration,
    ) -> RpcResult<u64> {
        let (context, deadline) = (&self.context, Instant::now() + SEAT_TIMEOUT);
        while context.membership.get_voting_group(repository.group).is_none() {
            context.storage.wait_until_indexed(context.storage.get_last_position()).await;
            let reason = if is_assigned(&*context.require_map()?, repository.group, context.node_id) {
                "it does not vote in the repository's group yet"
            } else if context.storage.get_object_usage(repository)?.object_count > 0 {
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
        let all_refs = smallvec![Selector::Prefix("".into())];
        self.replicas.read_registers(&handle, all_refs, ReadOptions::WAITING, Vec::new()).await?;
        Ok(self.collect_garbage(handle, retention, CollectionMode::Exhaustive).await?)
    }

    fn erase_local_bytes(&self, repositories: &[RepositoryId]) -> RpcResult<()> {
        self.context.storage.erase_dead_bytes(repositories)?;
        for repository in repositories {
            self.replicas.transfer.object_cache.remove_repository(CacheKey::from_repository(repository));
        }
        let mut directories =
            repositories.iter().map(|id| build_bundle_directory(&self.context.config.data_directory, id));
        if let Some(path) =
            directories.find(|path| path.read_dir().is_ok_and(|mut entries| entries.next().is_some()))
        {
            return Err(format!("the bundles in {} may contain them", path.display()).into());
        }
        match list_quarantine_directories(&self.context.config.data_directory)?.first() {
            Some(path) => Err(format!("the damaged data in {} may contain them", path.display()).into()),
            None => Ok(()),
        }
    }
}
