//! Sends a request to all nodes, and waits for a majority of every placement group, or of selected ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_placement::ClusterMap;
use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE};
use tokio::time::Instant;

use super::Repositories;
use crate::Result;
use crate::rpc::{Rpc, RpcResult, Service};

const MAP_PROPAGATION_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The groups for which a node answers as a voter, with their epochs, and its answer.
pub(super) type GroupResponse<T> = (Vec<(GroupId, Epoch)>, T);

/// The responses to all attempts of one query.
struct Responses<T> {
    /// The nodes that have answered for each group, once per epoch.
    voters: Vec<BTreeSet<(Epoch, NodeId)>>,
    values: Vec<T>,
}

impl Repositories {
    /// Returns responses that cover a majority of one epoch of each group. They include a vote or a register of every
    /// write that had committed before the call.
    pub(super) async fn query_all_groups<T: Send + 'static, R>(self: &Arc<Self>, request: R) -> Result<Vec<T>>
    where
        R: Rpc<Service = Self, Response = GroupResponse<T>> + Clone + Sync,
    {
        self.query_groups(request, None).await
    }

    /// Like [`Self::query_all_groups`], but with `groups` it needs no majority of any other group.
    pub(super) async fn query_groups<T: Send + 'static, R>(
        self: &Arc<Self>,
        request: R,
        groups: Option<&BTreeSet<GroupId>>,
    ) -> Result<Vec<T>>
    where
        R: Rpc<Service = Self, Response = GroupResponse<T>> + Clone + Sync,
    {
        let (mut responses, mut deadline) = (Responses { voters: Vec::new(), values: Vec::new() }, None);
        loop {
            let (map, started_at) = (self.context.require_map()?, Instant::now());
            let Err(group) = self.collect_responses(&map, &request, groups, &mut responses).await else {
                return Ok(responses.values);
            };
            // While a new map spreads, the voters of a group can be divided between two epochs.
            let is_changing =
                responses.voters[group].iter().any(|(epoch, _)| *epoch != map.groups[group].epoch)
                    || self.context.require_map()?.version != map.version;
            // An attempt can take longer than the timeout, so the last one starts after it.
            if !is_changing || started_at >= *deadline.get_or_insert(Instant::now() + MAP_PROPAGATION_TIMEOUT)
            {
                return Err(self.context.build_no_quorum_error(format!(
                    "fewer than {QUORUM_SIZE} replicas of placement group {group} answered"
                )));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Adds to `responses` until they cover `required_groups`, by default all. Fails with the index of a group without a majority.
    async fn collect_responses<T: Send + 'static, R>(
        self: &Arc<Self>,
        map: &ClusterMap,
        request: &R,
        required_groups: Option<&BTreeSet<GroupId>>,
        responses: &mut Responses<T>,
    ) -> Result<(), usize>
    where
        R: Rpc<Service = Self, Response = GroupResponse<T>> + Clone + Sync,
    {
        let nodes =
            map.nodes.iter().map(|node| node.id).filter(|node| self.context.is_node_responsive(*node));
        let start_call = |node| {
            let (repositories, request) = (self.clone(), request.clone());
            // As a task, a call whose response is not awaited completes and keeps its connection.
            self.context.spawn_task(async move { (node, repositories.call_node(node, request).await) })
        };
        let mut calls: FuturesUnordered<_> = nodes.map(start_call).collect();

        let Responses { voters, values } = responses;
        voters.resize(map.groups.len(), BTreeSet::new());
        let has_majority = |voters: &BTreeSet<(Epoch, NodeId)>| {
            let count_voters = |epoch| voters.iter().filter(|(other, _)| other == epoch).count();
            voters.iter().any(|(epoch, _)| count_voters(epoch) >= QUORUM_SIZE)
        };
        let is_required = |index: usize| {
            required_groups.is_none_or(|groups| groups.iter().any(|group| group.0 as usize == index))
        };
        while let Some(group) =
            (0..voters.len()).find(|&index| is_required(index) && !has_majority(&voters[index]))
        {
            if let (node, Ok((groups, value))) = calls.next().await.ok_or(group)? {
                groups
                    .into_iter()
                    .for_each(|(group, epoch)| _ = voters[group.0 as usize].insert((epoch, node)));
                values.push(value);
            }
        }
        Ok(())
    }

    /// Runs the blocking `scan_index` on the groups in which this node votes, after all earlier writes are indexed.
    pub(super) async fn scan_voting_groups<T: Send + 'static>(
        &self,
        scan_index: impl Fn(&[(GroupId, Epoch)]) -> RpcResult<T> + Send + Sync + 'static,
    ) -> RpcResult<GroupResponse<T>> {
        let (storage, scan_index) = (&self.context.storage, Arc::new(scan_index));
        loop {
            let (groups, scan_index) = (self.context.membership.list_voting_groups(), scan_index.clone());
            storage.wait_until_indexed(storage.get_last_position()).await;
            let scan_groups = move || scan_index(&groups).map(|value| (groups, value));
            let (groups, value) = self.context.run_blocking(scan_groups).await?;
            // A seat that moved away meanwhile may have lost its data. Omitting every group with a new epoch would
            // leave the caller without a majority, and without a sign of the new map.
            let voting_groups = self.context.membership.list_voting_groups();
            if groups.iter().all(|group| voting_groups.binary_search(group).is_ok()) {
                return Ok((groups, value));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use http::{Request, Response};
    use parking_lot::Mutex;
    use refquorum_transport::body::create_full_body;
    use refquorum_transport::*;
    use refquorum_types::{ObjectFormat, RepositoryId, RepositoryKey, RepositoryName};

    use super::*;
    use crate::encoding::encode_value;
    use crate::environment::PeerNetwork;
    use crate::repository::catalog::forks::erasure::FindForks;
    use crate::repository::listing::ListNames;
    use crate::test_network::{forward_methods, start_node_with_network};
    use crate::test_node::TestNode;

    /// Answers each [`ListNames`] and [`FindForks`] after [`MAP_PROPAGATION_TIMEOUT`], with the next epoch of its receiver.
    struct SlowNetwork(Transport, Mutex<Vec<(&'static str, u64)>>);

    impl PeerNetwork for SlowNetwork {
        fn send_request(
            &self,
            node: NodeId,
            request: Request<Body>,
        ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
            if ![ListNames::PATH, FindForks::PATH].contains(&request.uri().path()) {
                return Box::pin(self.0.send_request(node, request));
            }
            let mut epochs = self.1.lock();
            let index = epochs.iter().position(|(name, _)| NodeId::from_name(name) == node);
            let groups = Vec::from_iter(index.map(|index| (GroupId(0), Epoch(epochs.remove(index).1))));
            Box::pin(async move {
                tokio::time::sleep(MAP_PROPAGATION_TIMEOUT).await;
                let response = (groups, BTreeSet::<RepositoryName>::new());
                Ok(Response::new(create_full_body(encode_value(&response))))
            })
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

    /// Lists through "a", whose peers answer with `epochs` in order, and afterwards without the group.
    async fn list_with_epochs(epochs: &[(&'static str, u64)]) -> Result<()> {
        let create_network = |transport| SlowNetwork(transport, Mutex::new(epochs.to_vec()));
        let start_node = async |config| start_node_with_network(config, create_network).await;
        let nodes = TestNode::start_cluster_with(start_node).await;
        nodes[0].cluster.repositories.list_repositories("", None, 1).await.map(drop)
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn repeats_a_slow_query_and_combines_the_responses_of_one_epoch() {
        let first_epochs = [("b", 101), ("c", 101), ("d", 100), ("e", 100)];
        let second_epochs = [("b", 102), ("c", 102), ("d", 101), ("e", 101)];
        list_with_epochs(&[first_epochs, second_epochs].concat()).await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn search_for_relatives_needs_a_majority_of_every_group() {
        for (group_count, expected) in [(1, true), (2, false)] {
            let epochs = vec![("b", 100), ("c", 100), ("d", 100)];
            let create_network = |transport| SlowNetwork(transport, Mutex::new(epochs.clone()));
            let start_node = async |config| {
                start_node_with_network(
                    refquorum_config::NodeConfig { group_count, ..config },
                    create_network,
                )
                .await
            };
            let nodes = TestNode::start_cluster_with(start_node).await;
            let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
            let sources = vec![RepositoryId { group: GroupId(0), key }];
            let result = nodes[0].cluster.repositories.erase_interrupted_forks(sources).await;
            assert_eq!(result.is_ok(), expected, "group_count={group_count}, result={result:?}");
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn counts_the_repeated_responses_of_a_node_once() {
        let result = list_with_epochs(&[("b", 100), ("c", 100)].repeat(3)).await;
        assert!(matches!(result, Err(crate::Error::NoQuorum(_))), "result={result:?}");
    }
}
