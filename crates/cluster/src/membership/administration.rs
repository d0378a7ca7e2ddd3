//! The operator's view of the cluster, and the operator's changes to its map.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_placement::{ClusterMap, Node, NodeState};
use refquorum_types::{ClusterVersion, GroupId, NodeId, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use crate::repository::catalog::name_repair::list_unchecked_groups;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeCommand {
    /// Moves the seats of a live node to other nodes.
    Drain,
    /// Marks the node dead, and refills its seats without it.
    Replace,
    /// Reverses `Drain` or `Replace`, or lets a removed node join again.
    Activate,
    /// Removes a node that holds no seat.
    Remove,
}

#[derive(Debug, Serialize)]
pub struct ClusterStatus {
    pub cluster_id: String,
    /// The generations of the recoveries of group 0, oldest first.
    pub lineage: Vec<String>,
    /// The current generations of all groups that have had a recovery.
    pub group_generations: BTreeSet<String>,
    pub map_version: u64,
    pub cluster_version: ClusterVersion,
    /// Exceeds `cluster_version` while an upgrade waits for confirmations.
    pub prepared_version: ClusterVersion,
    pub group_count: usize,
    /// 0 until an upgraded cluster enables cells.
    pub cell_count: u32,
    /// Whether no seat has to move, no declaration is pending, and every node that holds a seat votes in all of them
    /// under this map and has checked their names.
    pub is_settled: bool,
    /// Unreachable or stalled nodes for which a group waits until they return or are declared lost.
    pub awaited_nodes: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub dedicated_groups: Vec<DedicatedGroup>,
    /// The cluster time, in seconds since the Unix epoch. All three times are `None` until this node has read three clocks.
    pub unix_time: Option<u64>,
    pub unix_milliseconds: Option<u64>,
    /// A time that three clocks have reached.
    pub confirmed_unix_milliseconds: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub site: String,
    pub peer_address: String,
    pub weight: u32,
    pub cell: u32,
    /// `active`, `draining` or `dead`.
    pub state: &'static str,
    pub is_declared_lost: bool,
    pub seat_count: usize,
    pub is_reachable: bool,
    /// Absent if the node is unreachable.
    #[serde(flatten)]
    pub report: Option<NodeReport>,
}

/// What a node reports of itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub map_version: u64,
    pub is_ready: bool,
    pub voting_seat_count: usize,
    pub joining_seat_count: usize,
    /// Pending moves to this node.
    pub incoming_seat_count: usize,
    /// Groups in which the node has no seat any more, and whose data it has not removed, or after a reboot erased, yet.
    pub retained_group_count: usize,
    /// Repositories that the seat copies could not read, and for which the node does not vote.
    pub missing_repository_count: usize,
    /// Groups whose repositories the node has not compared with the catalog since the latest recovery.
    pub unchecked_group_count: usize,
    /// Progress of the seat copies since the start of the process.
    pub copied_repository_count: u64,
    pub copied_bytes: u64,
    pub stored_bytes: u64,
    pub available_bytes: u64,
    /// The release of the binary, or `None` before 0.7.0.
    #[serde(with = "refquorum_types::added_field")]
    pub version: Option<String>,
    #[serde(with = "refquorum_types::added_field")]
    pub has_stalled_disk: bool,
}

#[derive(Debug, Serialize)]
pub struct DedicatedGroup {
    pub group: u32,
    pub nodes: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeNode;

impl Rpc for DescribeNode {
    const PATH: &'static str = "/describe-node";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Service = MembershipDriver;
    type Response = NodeReport;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<NodeReport> {
        let context = &driver.context;
        let (view, storage) = (context.membership.view.load_full(), context.storage.get_statistics());
        let mut retained_groups = driver.list_unerased_groups(&view)?;
        retained_groups.extend(view.iterate_retained_groups());
        Ok(NodeReport {
            map_version: view.state.get_map_version(),
            is_ready: driver.context.is_ready(),
            voting_seat_count: view.voting_groups.count_groups(),
            joining_seat_count: view.joining_groups.count_groups(),
            incoming_seat_count: view.preparing_groups.count_groups() + view.prepared_groups.count_groups(),
            retained_group_count: retained_groups.len(),
            missing_repository_count: view.iterate_missing_repositories().count(),
            unchecked_group_count: list_unchecked_groups(&context.storage, &view)?.len(),
            copied_repository_count: driver.context.counters.copied_repositories.get(),
            copied_bytes: driver.context.counters.copied_bytes.get(),
            stored_bytes: storage.log_bytes + storage.index_bytes + storage.data_bytes,
            available_bytes: context.storage.get_disk_space().available_bytes,
            version: Some(env!("CARGO_PKG_VERSION").into()),
            has_stalled_disk: context.has_stalled_disk(),
        })
    }
}

pub(crate) fn find_node(map: &ClusterMap, name: &str) -> Result<NodeId> {
    let node = map.nodes.iter().find(|node| node.name == name).map(|node| node.id);
    node.ok_or_else(|| Error::InvalidRequest(format!("node {name:?} is not in the cluster map")))
}

impl MembershipDriver {
    /// Describes the cluster by this node's map. This needs no majority.
    pub async fn describe_cluster(self: &Arc<Self>) -> Result<ClusterStatus> {
        let map = self.context.require_listing_map()?;
        let mut seat_counts = foldhash::HashMap::<NodeId, usize>::default();
        for seat in map.groups.iter().flat_map(|group| &group.seats) {
            *seat_counts.entry(seat.node).or_default() += 1;
        }
        let view = self.context.membership.view.load_full();
        let lost_nodes = &map.lost_nodes | &view.state.list_declared_nodes();
        let describe_node = |node: &Node| {
            let seat_count = seat_counts.get(&node.id).map_or(0, |count| *count);
            self.describe_node(
                node.clone(),
                map.get_node_cell(node.id),
                seat_count,
                lost_nodes.contains(&node.id),
            )
        };
        let nodes = join_all(map.nodes.iter().map(describe_node)).await;
        let is_node_settled = |node: &NodeStatus| {
            let is_voting = |report: &NodeReport| {
                (report.map_version, report.voting_seat_count) == (map.version, node.seat_count)
                    && (report.missing_repository_count, report.unchecked_group_count) == (0, 0)
                    && !report.has_stalled_disk
            };
            node.seat_count == 0 || node.report.as_ref().is_some_and(is_voting)
        };
        let dedicated_groups = map.dedicated_groups.iter().map(|(group, nodes)| DedicatedGroup {
            group: group.0,
            nodes: nodes.iter().filter_map(|node| Some(map.get_node(*node)?.name.clone())).collect(),
        });
        let has_measurement = self.context.get_cluster_time().is_some();
        let [cluster_time, confirmed_time] =
            [self.context.estimate_cluster_time(), self.context.get_confirmed_time()]
                .map(|time| time.duration_since(std::time::UNIX_EPOCH).ok().filter(|_| has_measurement));
        Ok(ClusterStatus {
            cluster_id: format!("{:016x}", map.cluster_id),
            lineage: map.lineage.iter().map(|generation| format!("{generation:016x}")).collect(),
            group_generations: map
                .recoveries
                .values()
                .map(|recovery| format!("{:016x}", recovery.generation))
                .collect(),
            map_version: map.version,
            cluster_version: map.cluster_version,
            prepared_version: map.prepared_version,
            group_count: map.groups.len(),
            cell_count: map.cell_count,
            is_settled: nodes.iter().all(is_node_settled)
                && view.state.declarations.is_empty()
                && map.is_balanced()
                && map.advance_cells().is_none()
                && map.record_complete_copies(|_, _| true).is_none(),
            awaited_nodes: self.context.list_awaited_nodes(),
            nodes,
            dedicated_groups: dedicated_groups.collect(),
            unix_time: cluster_time.map(|time| time.as_secs()),
            unix_milliseconds: cluster_time.map(|time| time.as_millis() as u64),
            confirmed_unix_milliseconds: confirmed_time.map(|time| time.as_millis() as u64),
        })
    }

    async fn describe_node(
        self: &Arc<Self>,
        node: Node,
        cell: u32,
        seat_count: usize,
        is_declared_lost: bool,
    ) -> NodeStatus {
        let report = match self.context.is_node_responsive(node.id) {
            true => self.call_node(node.id, DescribeNode).await.ok(),
            false => None,
        };
        let state = match node.state {
            NodeState::Active => "active",
            NodeState::Draining => "draining",
            NodeState::Dead => "dead",
        };
        let Node { name, site, peer_address, weight, .. } = node;
        NodeStatus {
            name,
            site,
            peer_address,
            weight,
            cell,
            state,
            is_declared_lost,
            seat_count,
            is_reachable: report.is_some(),
            report,
        }
    }

    /// Commits `command` and returns the new version of the map. The seats move in the background.
    pub async fn change_node(
        self: &Arc<Self>,
        credential: Credential,
        name: &str,
        command: NodeCommand,
    ) -> Result<u64> {
        let edit = |map: &ClusterMap| {
            let node = match NodeId::from_name(name) {
                node if command == NodeCommand::Activate && map.removed_nodes.contains(&node) => node,
                _ => find_node(map, name)?,
            };
            Ok(Some(match command {
                NodeCommand::Drain => map.drain_node(node)?,
                NodeCommand::Replace => map.replace_node(node)?,
                NodeCommand::Activate => map.activate_node(node)?,
                NodeCommand::Remove => map.remove_node(node)?,
            }))
        };
        self.update_map(credential, edit).await
    }

    /// Returns the version of the map that has cells. The seats move in the background.
    pub async fn form_cells(self: &Arc<Self>, credential: Credential) -> Result<u64> {
        self.context.require_version(ClusterVersion::V7, "placement in cells")?;
        self.update_map(credential, |map| Ok(Some(map.enable_cells()))).await
    }

    /// Returns the version of this node's map, and the names of the occupants of each group that are not dead.
    pub fn list_routes(&self) -> Result<(u64, Vec<Vec<String>>)> {
        let map = self.context.require_listing_map()?;
        let groups = map.groups.iter().map(|group| {
            let nodes = group.seats.iter().filter_map(|seat| map.get_node(seat.node));
            nodes.filter(|node| node.state != NodeState::Dead).map(|node| node.name.clone()).collect()
        });
        Ok((map.version, groups.collect()))
    }

    /// Reserves the named nodes for `group`, or with `None` ends the reservation.
    /// Returns the new version of the map.
    pub async fn dedicate_group(
        self: &Arc<Self>,
        credential: Credential,
        group: GroupId,
        node_names: Option<&[String]>,
    ) -> Result<u64> {
        let edit = |map: &ClusterMap| {
            let Some(names) = node_names else { return Ok(Some(map.release_group(group)?)) };
            let nodes = names.iter().map(|name| find_node(map, name)).collect::<Result<Vec<_>>>()?;
            let nodes = nodes.try_into().map_err(|_| {
                Error::InvalidRequest(format!("nodes has {} names, expected {SEAT_COUNT}", names.len()))
            })?;
            Ok(Some(map.dedicate_group(group, nodes)?))
        };
        self.update_map(credential, edit).await
    }
}
