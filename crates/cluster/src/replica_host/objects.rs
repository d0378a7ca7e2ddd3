//! Fetches of objects for a loaded replica, whose refs tell the source what it may omit.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use refquorum_replication::{FetchKind, FetchRequest, Replica};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Event, ReplicaHandle, ReplicaHost};
use crate::object_transfer::disk_space::{FULL_DISK_RETRY_DELAY, is_storage_full};
use crate::object_transfer::pushed_pack::PushedPackId;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{PackStreams, Result};

/// Spares a full replica the download of objects that do not fit, unless another replica fails or is slow.
const SPARE_PULL_DELAY: Duration = Duration::from_millis(500);

/// Asks the receiver to fetch from the caller. The response tells whether it has all `wants` afterwards.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PullObjects {
    repository: RepositoryId,
    wants: Vec<ObjectId>,
    haves: Vec<ObjectId>,
    /// The pack that the receiver inserts first, even if it has `wants`. Release 0.6.0 ignores it.
    #[serde(with = "refquorum_types::added_field")]
    pushed_pack_id: Option<PushedPackId>,
}

impl Rpc for PullObjects {
    const PATH: &'static str = "/pull-objects";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = ReplicaHost;
    type Response = bool;

    async fn execute(self, replicas: &Arc<ReplicaHost>, caller: NodeId) -> RpcResult<bool> {
        let Self { repository, wants, haves, pushed_pack_id } = self;
        let (task_replicas, handle) = (replicas.clone(), replicas.open_acceptor_replica(&repository).await?);
        if pushed_pack_id.is_none()
            && replicas.transfer.pin_objects(&handle.transfer, wants.clone()).await?.is_complete()
        {
            return Ok(true);
        }
        // When the caller has enough copies it disconnects. That leaves a fetch that has not begun to the catch-up,
        // whereas the task continues.
        let permit = replicas.transfer.wait_for_fetch_permit(caller).await;
        let fetch = async move {
            let _permit = permit;
            let mut _pin = None;
            if let Some(id) = pushed_pack_id {
                let (transfer, haves) =
                    (&task_replicas.transfer, [haves.clone(), list_common_tips(&handle)].concat());
                _pin = Some(
                    transfer.pull_pushed_pack(&handle.transfer, caller, id, wants.clone(), haves).await?,
                );
            }
            task_replicas.fetch_objects(&handle, caller, wants, haves, true).await
        };
        let pin = replicas.context.spawn_task(fetch).await;
        Ok(pin.is_ok_and(|pin| pin.is_complete()))
    }
}

impl ReplicaHost {
    /// Copies the objects that no attachment carries to a majority before their transaction starts, so that the
    /// transaction is undecided, and blocks readers, for a round trip only. `own_copy` returns whether this replica
    /// has the objects. `spare_nodes` are asked only after [`SPARE_PULL_DELAY`]. A peer pulls `pushed_pack` unless
    /// its stream succeeds. A copy counts only if its replica can also store the vote.
    pub(crate) async fn replicate_objects(
        self: &Arc<Self>,
        handle: &ReplicaHandle,
        wants: Vec<ObjectId>,
        haves: Vec<ObjectId>,
        pushed_pack: Option<(PushedPackId, Option<&PackStreams>)>,
        own_copy: impl Future<Output = bool>,
        spare_nodes: &[NodeId],
    ) -> Result<()> {
        let streams = pushed_pack.and_then(|(_, streams)| streams);
        let has_streamed_wants = streams.is_some_and(|streams| streams.has_tips(&wants));
        let pushed_pack_id = pushed_pack.map(|(id, _)| id);
        let request = PullObjects { repository: handle.id.clone(), wants, haves, pushed_pack_id };
        let peers = self.context.list_responsive_replicas(handle.id.group).into_iter();
        let wait_if_spare = async |node| {
            if spare_nodes.contains(&node) {
                tokio::time::sleep(SPARE_PULL_DELAY).await;
            }
        };
        let pull_objects = async |peer| {
            let mut request = request.clone();
            if let Some(streams) = streams
                && streams.wait_for_outcome(peer).await
            {
                if has_streamed_wants {
                    return Ok(true);
                }
                request.pushed_pack_id = None;
            }
            wait_if_spare(peer).await;
            match self.call_node(peer, request.clone()).await {
                // The connection may have been lost, and the request is idempotent.
                Err(error) if error.may_have_been_sent() => self.call_node(peer, request.clone()).await,
                result => result,
            }
        };
        let can_vote =
            async |peer| pull_objects(peer).await.unwrap_or(false) && self.has_space_for_deciding_vote(peer);
        let mut pulls: FuturesUnordered<_> = peers.map(|peer| can_vote(peer).left_future()).collect();
        pulls.push(wait_if_spare(self.context.node_id).then(|()| own_copy).right_future());
        let (started_at, mut copy_count) = (Instant::now(), 0);
        while copy_count < QUORUM_SIZE {
            let Some(has_copy) = pulls.next().await else {
                return Err(self.context.build_no_quorum_error(format!(
                    "{copy_count} of the required {QUORUM_SIZE} replicas stored the objects and have disk space for a vote"
                )));
            };
            copy_count += usize::from(has_copy);
        }
        // The remaining streams continue, and their receivers have begun as early as the others.
        if has_streamed_wants {
            return Ok(());
        }
        // A replica that is still fetching at the commit has to delay or proxy its reads of the ref.
        let remaining_count = pulls.len().saturating_sub(spare_nodes.len());
        tokio::time::timeout(started_at.elapsed() / 2, pulls.take(remaining_count).count()).await.ok();
        Ok(())
    }

    /// Performs a fetch of the replica, and reports its end.
    pub(super) async fn run_fetch(self: Arc<Self>, handle: Arc<ReplicaHandle>, request: FetchRequest) {
        let FetchRequest { kind, source, wants, haves } = request;
        let result = self.fetch_objects(&handle, source, wants, haves, false).await;
        if result.as_ref().is_err_and(|error| is_storage_full(&**error)) {
            match kind {
                FetchKind::Merge => self.call_replica(&handle, 0, Replica::merge_without_objects).await,
                FetchKind::Transactions => tokio::time::sleep(FULL_DISK_RETRY_DELAY).await,
            }
        }
        self.submit_events(&handle, [Event::FetchEnd { kind, _pin: result.ok() }]);
    }

    /// Fetches from `source` those of `wants` that are absent, and pins those that are present afterwards.
    /// `haves` are likely ancestors. With `is_push`, `source` may still have the pushed pack, and the caller holds
    /// the fetch permit.
    pub(crate) async fn fetch_objects(
        &self,
        handle: &ReplicaHandle,
        source: NodeId,
        wants: Vec<ObjectId>,
        mut haves: Vec<ObjectId>,
        is_push: bool,
    ) -> RpcResult<Pin> {
        // The forks that wait for the download of their shared packs must not take all permits.
        let _segments_pin = self.transfer.link_before_fetch(&handle.transfer, source, &wants).await?;
        let _permit = if is_push { None } else { Some(self.transfer.wait_for_fetch_permit(source).await) };
        haves.extend(list_common_tips(handle));
        self.transfer.fetch_and_pin(&handle.transfer, source, wants, haves, is_push).await
    }
}

impl ReplicaHandle {
    pub const USUAL_DEFAULT_BRANCHES: [&str; 2] = ["refs/heads/main", "refs/heads/master"];
}

/// Returns the local tips from which a new branch most likely starts.
pub(crate) fn list_common_tips(handle: &ReplicaHandle) -> Vec<ObjectId> {
    let registers = handle.get_registers();
    let usual_names = ReplicaHandle::USUAL_DEFAULT_BRANCHES.into_iter();
    let names = usual_names.chain(handle.default_branch.get().map(|name| name.as_str()));
    // A request without haves tells the source that the replica is empty.
    let first_oid = registers.iterate_prefix("refs/").find_map(|(_, register)| register.get_oid());
    names
        .filter_map(|name| registers.get_register(name))
        .filter_map(|register| register.get_oid())
        .chain(first_oid)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::SocketAddr;

    use http::{Request, Response};
    use parking_lot::Mutex;
    use refquorum_transport::*;
    use refquorum_types::RefName;

    use super::*;
    use crate::MAX_INLINE_PACK_SIZE;
    use crate::environment::PeerNetwork;
    use crate::test_network::{forward_methods, start_node_with_network};
    use crate::test_node::{TestNode, push_blob_to_ref, wait_until};

    /// Fails the first [`PullObjects`] to each peer, and records that peer.
    struct FirstPullFailingNetwork(Transport, Arc<Mutex<BTreeSet<NodeId>>>);

    impl PeerNetwork for FirstPullFailingNetwork {
        fn send_request(
            &self,
            node: NodeId,
            request: Request<Body>,
        ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
            if request.uri().path() != PullObjects::PATH || !self.1.lock().insert(node) {
                return Box::pin(self.0.send_request(node, request));
            }
            Box::pin(std::future::ready(Err(RequestError::MaybeSent {
                node,
                reason: "connection reset".into(),
            })))
        }

        forward_methods! {
            start_serving(handler: Arc<dyn PeerHandler>);
            set_peers(peers: Vec<Peer>);
            enqueue_frame(to: NodeId, frame: Frame) -> bool;
            flush();
            request_heartbeats();
            get_write_delay() -> Duration;
            probe_peer(node: NodeId, timeout: Duration) -> BoxFuture<'_, bool>;
            reload_credentials(credentials: &Credentials) -> Result<(), TransportError>;
            get_local_address() -> SocketAddr;
            get_statistics() -> Statistics;
            shutdown() -> BoxFuture<'_, ()>;
        }

        /// A loaded machine must not make a peer unresponsive.
        fn get_round_trip(&self, _node: NodeId) -> Option<Duration> {
            Some(Duration::from_millis(1))
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn repeats_a_pull_whose_connection_has_failed() {
        let failed_peers = Arc::new(Mutex::default());
        let create_network = |transport| FirstPullFailingNetwork(transport, failed_peers.clone());
        let start_node = async |config| start_node_with_network(config, create_network).await;
        let nodes = TestNode::start_cluster_with(start_node).await;
        let (replicas, name) =
            (TestNode::create_repository(&nodes).await, RefName::from_trusted("refs/tags/a"));
        // A node is ready once two of its peers have reported that they vote.
        let count_peers =
            || nodes[0].cluster.context.list_responsive_replicas(replicas[0].get_id().group).len();
        wait_until("the coordinator knows of four voting peers", || count_peers() == 4).await;
        push_blob_to_ref(&replicas[0], name, 2 * MAX_INLINE_PACK_SIZE).await.unwrap();
        assert_eq!(failed_peers.lock().len(), 4);
    }
}
