//! Finds the repositories in which this node missed an update, at a cost that follows the change rate of its groups.

mod change_feed;
mod pacing;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use refquorum_types::{LogPosition, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::change_feed::{ChangeFeed, FeedPage};
use self::pacing::MergePacing;
use crate::context::{NodeContext, read_metadata};
use crate::encoding::encode_value;
use crate::environment::TaskHandle;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::replica_host::ReplicaHost;
use crate::rpc::{Router, Rpc, RpcResult, Service};

/// The cursors of version 0.1.0, under `change_cursor/`, are ignored: they may have passed a diverged repository.
const CURSOR_KEY_PREFIX: &[u8] = b"feed_cursor/";
/// The feed holds this many changes per node of the cluster, because a round of polls takes longer with more nodes.
const FEED_CAPACITY_PER_NODE: usize = 4096;
const MAX_FEED_CAPACITY: usize = 1 << 19;
/// The peers that share a group are polled in turn at this interval, and each at most once per `MIN_PEER_INTERVAL`.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MIN_PEER_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_REPOSITORY_COUNT: usize = 64;
/// After this long, one repository's catch-up no longer delays the next poll of the peer.
const REPOSITORY_TIMEOUT: Duration = Duration::from_secs(10);
/// While seats are being copied, the skipped changes are read again at this interval.
const REWIND_INTERVAL: Duration = Duration::from_mins(1);
/// A cursor is logged once it has passed this weight of changes, which bounds the comparisons that a restart repeats.
/// Logging it after every poll would make each push cause syncs on all nodes that share a group with its replicas.
const MAX_UNLOGGED_WEIGHT: usize = 4096;
/// The weight of a page, in addition to 1 for each of its digests.
const PAGE_WEIGHT: usize = 16;
const ANTI_ENTROPY_JOB: JobSpec = JobSpec::new("anti_entropy");

pub(crate) struct AntiEntropy {
    context: Arc<NodeContext>,
    replicas: Arc<ReplicaHost>,
    /// The log position that each peer last announced in a heartbeat.
    positions: Mutex<HashMap<NodeId, LogPosition>>,
    /// Begins at the first request of a peer.
    feed: Mutex<Option<ChangeFeed>>,
    pacing: MergePacing,
}

impl Service for AntiEntropy {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<ListChanges>(self);
    }
}

impl AntiEntropy {
    pub fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self {
            context: replicas.context.clone(),
            replicas,
            positions: Mutex::default(),
            feed: Mutex::default(),
            pacing: MergePacing::default(),
        }
    }

    pub fn record_position(&self, peer: NodeId, position: LogPosition) {
        self.positions.lock().insert(peer, position);
    }
}

/// This node has merged the changes up to `position` in the log of a peer's disk `storage_id`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeCursor {
    storage_id: u64,
    position: LogPosition,
}

/// How far this node has read the changes of one peer.
#[derive(Clone, Copy)]
struct PollState {
    cursor: ChangeCursor,
    /// The cursor before the first change that was skipped because its seat was being copied, and the time
    /// of that. The copy may predate the change, so the poll returns there.
    skipped: Option<(ChangeCursor, Instant)>,
    /// The weight of the pages between the logged cursor and `cursor`.
    unlogged_weight: usize,
}

/// Lists the changed repositories in which the caller has a seat, as of `map_version` or later.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListChanges {
    cursor: ChangeCursor,
    map_version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChangePage {
    digests: Vec<(RepositoryId, u128)>,
    next_cursor: ChangeCursor,
    /// Whether the cursor has passed a change, even one of a group that the caller does not share.
    has_changes: bool,
    is_last: bool,
}

impl Rpc for ListChanges {
    const PATH: &'static str = "/changes";
    type Service = AntiEntropy;
    type Response = ChangePage;

    async fn execute(self, anti_entropy: &Arc<AntiEntropy>, caller: NodeId) -> RpcResult<ChangePage> {
        let source = anti_entropy.clone();
        Ok(anti_entropy.context.run_blocking(move || source.list_shared_changes(&self, caller)).await?)
    }
}

impl AntiEntropy {
    fn list_shared_changes(&self, request: &ListChanges, caller: NodeId) -> io::Result<ChangePage> {
        let (membership, storage) = (&self.context.membership, &*self.context.storage);
        let (storage_id, cursor) = (membership.get_storage_id(), request.cursor);
        let start = if cursor.storage_id == storage_id { cursor.position } else { LogPosition::default() };
        let node_count = membership.get_map().map_or(0, |map| map.nodes.len());
        let capacity = MAX_FEED_CAPACITY.min(node_count * FEED_CAPACITY_PER_NODE);
        // The map is read after the changes, so it includes every seat whose copy may predate one of them.
        let create_filter = || {
            let map = membership
                .get_map()
                .filter(|map| map.version >= request.map_version && membership.can_vote())
                .ok_or_else(|| io::Error::other("the cluster map is outdated, or the node does not vote"))?;
            // The changes of a seat that is being copied come from its sources, which list them as well.
            Ok(move |group| {
                map.get_group(group).is_some_and(|group| group.find_seat(caller).is_some())
                    && membership.get_voting_group(group).is_some()
            })
        };
        let mut feed = self.feed.lock();
        let feed = feed.get_or_insert_with(|| ChangeFeed::new(storage.get_indexed_position()));
        let FeedPage { changes, end, has_changes, is_last } =
            feed.read_page(storage, start, capacity, create_filter)?;
        Ok(ChangePage {
            digests: changes.into_iter().map(|change| (change.repository, change.digest)).collect(),
            next_cursor: ChangeCursor { storage_id, position: end },
            has_changes,
            is_last,
        })
    }

    /// Returns the other nodes that have a seat in one of this node's groups.
    fn list_sharing_peers(&self) -> BTreeSet<NodeId> {
        let (map, own_id) = (self.context.membership.get_map(), self.context.node_id);
        let groups = map.iter().flat_map(|map| map.iterate_groups_of_node(own_id));
        groups
            .flat_map(|(_, group)| group.seats)
            .map(|seat| seat.node)
            .filter(|node| *node != own_id)
            .collect()
    }

    async fn poll_peers(
        self: &Arc<Self>,
        job: &mut Job<HashMap<NodeId, TaskHandle<Option<PollState>>>>,
    ) -> JobResult {
        let polls = &mut job.state;
        let round_end = Instant::now() + MIN_PEER_INTERVAL;
        for peer in self.list_sharing_peers() {
            let Some(state) = polls.get_mut(&peer).map_or(Some(None), FutureExt::now_or_never) else {
                continue;
            };
            polls.insert(peer, self.context.spawn_task(self.clone().poll_peer(peer, state)));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(NextStep::After(round_end.saturating_duration_since(Instant::now())))
    }

    /// Merges the changes of `peer` after `state`, and returns the new state. `None` means the stored cursor.
    async fn poll_peer(self: Arc<Self>, peer: NodeId, mut state: Option<PollState>) -> Option<PollState> {
        let membership = &self.context.membership;
        if let Some((cursor, time)) = state.and_then(|state| state.skipped)
            && (membership.count_joining_seats() + membership.count_missing_repositories() == 0
                || time.elapsed() >= REWIND_INTERVAL)
        {
            state = state.map(|state| PollState { cursor, skipped: None, ..state });
        }
        let announced_position = self.positions.lock().get(&peer).copied();
        if announced_position
            .is_none_or(|position| state.is_some_and(|state| state.cursor.position == position))
            || self.context.transport.get_round_trip(peer).is_none()
            || !membership.can_vote()
        {
            return state;
        }
        let result = self.merge_peer_changes(peer, state).await;
        result.inspect_err(|error| tracing::debug!(%peer, %error, "anti-entropy failed")).ok()
    }

    async fn merge_peer_changes(
        self: &Arc<Self>,
        peer: NodeId,
        state: Option<PollState>,
    ) -> RpcResult<PollState> {
        let key = [CURSOR_KEY_PREFIX, &peer.0.to_be_bytes()].concat();
        let PollState { mut cursor, mut skipped, mut unlogged_weight } = match state {
            Some(state) => state,
            None => PollState {
                cursor: read_metadata(&self.context.storage, &key)?.unwrap_or_default(),
                skipped: None,
                unlogged_weight: 0,
            },
        };
        loop {
            let map_version = self.context.require_map()?.version;
            let mut page = self.call_node(peer, ListChanges { cursor, map_version }).await?;
            let change_count = page.digests.len();
            page.digests.retain(|(id, _)| self.context.membership.get_voting_seats(id).is_some());
            if page.digests.len() < change_count {
                skipped.get_or_insert((cursor, Instant::now()));
            }
            cursor = page.next_cursor;
            if !page.digests.is_empty() {
                let anti_entropy = self.clone();
                let different = self
                    .context
                    .run_blocking(move || anti_entropy.select_different_repositories(page.digests))
                    .await?;
                let merges = stream::iter(different)
                    .map(|(repository, digest)| self.merge_repository(peer, repository, digest));
                let results: Vec<RpcResult<()>> =
                    merges.buffer_unordered(CONCURRENT_REPOSITORY_COUNT).collect().await;
                results.into_iter().collect::<RpcResult<()>>()?;
            }
            // Each record makes the peers poll again, so an idle cluster would never stop if every poll counted.
            if page.has_changes {
                unlogged_weight += PAGE_WEIGHT + change_count;
            }
            if unlogged_weight >= MAX_UNLOGGED_WEIGHT && skipped.is_none() {
                unlogged_weight = 0;
                self.context.storage.put_metadata(&key, Some(&encode_value(&cursor)));
            }
            if page.is_last {
                return Ok(PollState { cursor, skipped, unlogged_weight });
            }
        }
    }

    fn select_different_repositories(
        &self,
        digests: Vec<(RepositoryId, u128)>,
    ) -> io::Result<Vec<(RepositoryId, u128)>> {
        let mut different = Vec::new();
        for (repository, digest) in digests {
            if self.replicas.get_local_digest(&repository)? != digest {
                different.push((repository, digest));
            }
        }
        Ok(different)
    }

    /// Returns once the local replica includes everything that `peer` had when it reported `digest`.
    async fn merge_repository(
        self: &Arc<Self>,
        peer: NodeId,
        repository: RepositoryId,
        digest: u128,
    ) -> RpcResult<()> {
        if !self.wait_for_merge_turn(&repository, digest).await? {
            return Ok(());
        }
        let (started_at, start_sequence) = (Instant::now(), self.context.allocate_sequence());
        let mut delay = self.context.transport.get_round_trip(peer).ok_or("the peer is unresponsive")?;
        while started_at.elapsed() < REPOSITORY_TIMEOUT {
            let map = self.context.membership.get_map().ok_or("the node has no cluster map")?;
            let has_seat =
                |node| map.get_group(repository.group).is_some_and(|group| group.find_seat(node).is_some());
            if !has_seat(peer) || !has_seat(self.context.node_id) {
                return Ok(());
            }
            self.context
                .membership
                .get_voting_group(repository.group)
                .ok_or("the node is still copying the seat")?;
            let handle = self.replicas.open_replica(&repository).await?;
            self.replicas.call_replica(&handle, 0, move |replica| replica.request_peer_changes(peer)).await;
            delay = (delay * 2 + Duration::from_millis(2)).min(MIN_PEER_INTERVAL);
            tokio::time::sleep(delay).await;
            // A diverged replica merges nothing, and asks its peers for a resolution by itself.
            if handle.get_divergence().is_some()
                || self
                    .replicas
                    .call_replica(&handle, 0, move |replica| replica.has_merged_since(peer, start_sequence))
                    .await
            {
                return Ok(());
            }
        }
        Err(format!("{repository:?} did not catch up within {REPOSITORY_TIMEOUT:?}").into())
    }
}

pub(crate) fn start_jobs(anti_entropy: &Arc<AntiEntropy>) {
    anti_entropy.context.spawn_job(ANTI_ENTROPY_JOB, anti_entropy, AntiEntropy::poll_peers);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn logs_a_cursor_only_after_many_changes() {
        let nodes = TestNode::start_cluster().await;
        TestNode::create_repository(&nodes[..1]).await;
        let (source, anti_entropy) = (
            &nodes[0].cluster.context,
            Arc::new(AntiEntropy::new(nodes[1].cluster.repositories.replicas.clone())),
        );
        source.storage.wait_until_indexed(source.storage.get_last_position()).await;
        let storage = &anti_entropy.context.storage;
        let key = [CURSOR_KEY_PREFIX, &source.node_id.0.to_be_bytes()].concat();
        for (unlogged_weight, expected) in [(0, false), (MAX_UNLOGGED_WEIGHT - 1, true)] {
            let state = PollState { cursor: ChangeCursor::default(), skipped: None, unlogged_weight };
            // A loaded machine can make the peer unresponsive for a moment.
            let merge_changes = async {
                while anti_entropy.merge_peer_changes(source.node_id, Some(state)).await.is_err() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            };
            tokio::time::timeout(Duration::from_mins(1), merge_changes).await.unwrap();
            storage.wait_until_indexed(storage.get_last_position()).await;
            assert_eq!(storage.get_metadata(&key).unwrap().is_some(), expected);
        }
    }
}
