//! In a partial partition, a node without a majority proxies its requests to a relay: a peer that has one.
//! Heartbeats tell which peer does. An outdated report costs only a refusal.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_membership::ReportClass;
use refquorum_types::{Group, GroupId, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::{Error, NodeContext, Result};

const STALL_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The part of a heartbeat that tells what its sender reaches. The default is that of a healthy cluster.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Connectivity {
    /// Sorted.
    pub unresponsive_nodes: Vec<NodeId>,
    /// The sender reaches no majority of voters in most groups.
    lacks_majority: bool,
    pub has_stalled_disk: bool,
}

impl Connectivity {
    fn is_impaired(&self) -> bool {
        self.lacks_majority || self.has_stalled_disk
    }

    fn reaches_majority(&self, group: &Group) -> bool {
        group.seats.iter().filter(|seat| self.reaches_node(seat.node)).count() >= QUORUM_SIZE
    }

    fn reaches_node(&self, node: NodeId) -> bool {
        self.unresponsive_nodes.binary_search(&node).is_err()
    }
}

/// The reports that affect routing: those of impaired peers, of peers that reach a node which this one does not, and
/// of peers that may lack the majority of a group although this node has it.
#[derive(Default)]
pub(crate) struct PeerConnectivity(ArcSwap<BTreeMap<NodeId, Connectivity>>);

impl PeerConnectivity {
    /// Moves the peers that lack a majority, of most groups or of `group`, or have a stalled disk to the end of `nodes`.
    pub fn sort_nodes(&self, nodes: &mut [NodeId], group: Option<&Group>) {
        let reports = self.0.load();
        let rank_report = |report: &Connectivity| {
            let lacks_group = group.is_some_and(|group| !report.reaches_majority(group));
            (report.has_stalled_disk || lacks_group, report.lacks_majority)
        };
        nodes.sort_by_key(|node| reports.get(node).map(rank_report).unwrap_or_default());
    }

    /// Returns whether all nodes that this one reaches are equally able to serve a group.
    pub fn is_uniform(&self) -> bool {
        self.0.load().is_empty()
    }

    pub async fn wait_for_stalled_disk(&self, node: NodeId) {
        loop {
            tokio::time::sleep(STALL_POLL_INTERVAL).await;
            if self.0.load().get(&node).is_some_and(|report| report.has_stalled_disk) {
                return;
            }
        }
    }
}

/// Everything on which the set of groups without a majority depends.
#[derive(PartialEq, Eq)]
struct MajorityInputs {
    view_revision: u64,
    vote_revision: u64,
    responsive_peers: Vec<NodeId>,
}

/// The last result of `NodeContext::list_groups_without_majority`, which each heartbeat and `/servingz` need.
#[derive(Default)]
pub(crate) struct MajorityCache(Mutex<Option<(MajorityInputs, Arc<[Group]>)>>);

impl NodeContext {
    pub(crate) fn build_connectivity(&self) -> Connectivity {
        let lacks_majority = self.covers_most_groups(self.list_groups_without_majority().len());
        Connectivity {
            unresponsive_nodes: self.list_unresponsive_peers(),
            lacks_majority,
            has_stalled_disk: self.has_stalled_disk(),
        }
    }

    pub(crate) fn record_connectivity(&self, peer: NodeId, report: Connectivity) {
        self.isolated_peers.record_report(peer, report.lacks_majority && !report.reaches_node(self.node_id));
        let is_relevant = report.is_impaired()
            || self.list_unresponsive_peers().into_iter().any(|node| report.reaches_node(node))
            || (report.unresponsive_nodes.len() >= QUORUM_SIZE
                && report.unresponsive_nodes.iter().any(|node| self.is_node_responsive(*node)));
        let (report, reports) = (is_relevant.then_some(report), &self.peer_connectivity.0);
        if reports.load().get(&peer) != report.as_ref() {
            reports.rcu(|reports| {
                let others =
                    reports.iter().filter(|(node, _)| **node != peer && self.is_node_responsive(**node));
                let entries = others.chain(report.iter().map(|report| (&peer, report)));
                entries.map(|(node, report)| (*node, report.clone())).collect::<BTreeMap<_, _>>()
            });
        }
    }

    /// Returns whether the node can answer requests to most groups, itself or through a relay. A few groups without
    /// a majority must not take every node out of the load balancers.
    pub fn is_serving(&self) -> bool {
        let groups = self.list_groups_without_majority();
        if !self.covers_most_groups(groups.len()) {
            return true;
        }
        let reports = self.peer_connectivity.0.load();
        let relays =
            reports.iter().filter(|(node, report)| !report.is_impaired() && self.is_node_available(**node));
        let relays: Vec<_> = relays.map(|(_, report)| report).collect();
        let lacks_relay = |group: &&Group| !relays.iter().any(|report| report.reaches_majority(group));
        !self.covers_most_groups(groups.iter().filter(lacks_relay).count())
    }

    /// Returns whether a peer may lack a majority that this node has, or the reverse.
    pub fn has_partial_partition(&self) -> bool {
        !self.peer_connectivity.is_uniform()
    }

    /// Returns whether one of `nodes` may answer a request that another node has refused. Without a majority, each would
    /// take as long to refuse it. The request may need the groups of a name and of its repository.
    pub fn may_retry_refusal(&self, nodes: &[NodeId]) -> bool {
        let reports = self.peer_connectivity.0.load();
        nodes.iter().any(|node| !reports.get(node).is_some_and(Connectivity::is_impaired))
            && self.list_groups_without_majority().is_empty()
    }

    /// Fails with [`Error::Elsewhere`] if only a relay can serve a client's request to `group`, or if this node has a stalled
    /// disk and another replica can serve it.
    pub(crate) fn check_connectivity(&self, group: GroupId, hop_count: u8) -> Result<()> {
        let relays = match hop_count {
            0 if self.has_reported_stall() && self.reaches_majority(group) => {
                self.list_unimpaired_replicas(group)
            }
            0 => self.list_relays(group),
            _ => Vec::new(),
        };
        if relays.is_empty() { Ok(()) } else { Err(Error::Elsewhere(relays)) }
    }

    /// Returns whether this node lacks the majority of a group, and a peer may reach it.
    pub(crate) fn may_use_relays(&self) -> bool {
        !self.peer_connectivity.is_uniform() && !self.list_groups_without_majority().is_empty()
    }

    /// Like `check_connectivity`, for an administrative request.
    pub fn check_system_connectivity(&self, hop_count: u8) -> Result<()> {
        self.check_connectivity(RepositoryId::SYSTEM.group, hop_count)
    }

    /// Like `check_connectivity`, for a catalog operation, which can involve the groups of two names and of several
    /// repositories. A relay must reach a majority of every group that this node does, and of another.
    pub fn check_catalog_connectivity(&self, hop_count: u8) -> Result<()> {
        let reports = self.peer_connectivity.0.load();
        if hop_count > 0 || reports.values().all(Connectivity::is_impaired) {
            return Ok(());
        }
        let (map, own_report) = (self.require_map()?, self.build_connectivity());
        let count_groups = |report: &Connectivity| {
            map.groups.iter().try_fold(0, |count, group| match report.reaches_majority(group) {
                true => Some(count + 1),
                false => (!own_report.reaches_majority(group)).then_some(count),
            })
        };
        let own_count = count_groups(&own_report);
        let candidates =
            reports.iter().filter(|(_, report)| !report.is_impaired()).filter_map(|(node, report)| {
                let count = Some(count_groups(report)).filter(|count| *count > own_count)?;
                Some((Reverse(count), self.transport.get_round_trip(*node)?, *node))
            });
        let mut relays: Vec<_> = candidates.collect();
        relays.sort_unstable();
        let relays: Vec<_> = relays.into_iter().map(|(.., node)| node).collect();
        if relays.is_empty() { Ok(()) } else { Err(Error::Elsewhere(relays)) }
    }

    /// Returns whether `peer`, which reaches other nodes than this one, reaches a majority of `group`.
    pub(super) fn reports_majority(&self, peer: NodeId, group: GroupId) -> bool {
        let (reports, view) = (self.peer_connectivity.0.load(), self.membership.view.load());
        let report = reports.get(&peer).zip(view.get_group(group));
        report.is_some_and(|(report, group)| !report.is_impaired() && report.reaches_majority(group))
    }

    /// Returns the responsive peers that reach a majority of `group`, nearest first, or none if this node does.
    fn list_relays(&self, group: GroupId) -> Vec<NodeId> {
        let reports = self.peer_connectivity.0.load();
        if reports.values().all(Connectivity::is_impaired) || self.reaches_majority(group) {
            return Vec::new();
        }
        let group = self.membership.view.load().get_group(group).copied();
        let candidates = reports.iter().filter(|(_, report)| {
            !report.is_impaired() && group.is_some_and(|group| report.reaches_majority(&group))
        });
        let mut relays: Vec<_> =
            candidates.filter_map(|(node, _)| Some((self.transport.get_round_trip(*node)?, *node))).collect();
        relays.sort_unstable();
        relays.into_iter().map(|(_, node)| node).collect()
    }

    /// Returns the other voters of `group` that report neither a stalled disk nor the lack of a majority, best first.
    fn list_unimpaired_replicas(&self, group: GroupId) -> Vec<NodeId> {
        let (reports, mut nodes) = (self.peer_connectivity.0.load(), self.list_proxy_targets(group));
        nodes.retain(|node| !reports.contains_key(node) || self.reports_majority(*node, group));
        nodes
    }

    /// Returns true before the node has a map.
    fn covers_most_groups(&self, group_count: usize) -> bool {
        self.membership.get_map().is_none_or(|map| 2 * group_count > map.groups.len())
    }

    /// Returns the groups of which this node reaches fewer than three voters. One with a stalled disk counts, because
    /// it still answers reads.
    fn list_groups_without_majority(&self) -> Arc<[Group]> {
        let (view, peers) = (self.membership.view.load(), &self.membership.peers);
        let Some(map) = &view.state.map else { return Arc::default() };
        let nodes = map.nodes.iter().map(|node| node.id);
        let inputs = MajorityInputs {
            view_revision: view.revision,
            vote_revision: peers.vote_revision.load(Ordering::Acquire),
            responsive_peers: nodes
                .filter(|node| *node != self.node_id && self.is_node_responsive(*node))
                .collect(),
        };
        if let Some((_, groups)) = self.majority_cache.0.lock().as_ref().filter(|(old, _)| *old == inputs) {
            return groups.clone();
        }
        let reports = peers.reports.read();
        let responsive_reports: HashMap<_, _> = (inputs.responsive_peers.iter())
            .filter_map(|node| Some((*node, reports.get(node)?)))
            .filter(|(_, (_, class))| *class != ReportClass::ForeignCluster)
            .collect();
        let is_voter = |id, node| match node == self.node_id {
            true => view.voting_groups.contains_group(id),
            false => responsive_reports.get(&node).is_some_and(|(report, _)| report.is_voting(id)),
        };
        let groups = map.iterate_groups().filter(|(id, group)| {
            group.seats.iter().filter(|seat| is_voter(*id, seat.node)).count() < QUORUM_SIZE
        });
        let groups: Arc<[Group]> = groups.map(|(_, group)| *group).collect();
        *self.majority_cache.0.lock() = Some((inputs, groups.clone()));
        groups
    }
}
