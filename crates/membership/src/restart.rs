//! Changes the map while the system group has no majority of registered occupants, as after a power loss.
//!
//! This is one round of Paxos whose ballot is the version of the new map, and whose quorum is every member of the
//! system group that is not lost, or omitted under a lowered `tolerated_rollback_count`.
//! Any map that a node may have adopted is held by three members, so an intact one
//! reports it or a descendant. The new map descends from the newest that is reported.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use refquorum_placement::ClusterMap;
use refquorum_types::{NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};

use crate::sources::{has_sufficient_data, list_intact_holders};
use crate::{Inventory, MembershipError, PeerObserver, Result, SYSTEM_GROUP, State, View};

/// Exceeds the versions of undecided writes of the map, and those that the edits of a restart consume.
const VERSION_INCREMENT: u64 = 1000;

/// The acceptor state of a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartState {
    /// The node does not vote in the system group until it has adopted this version. 0 once it has.
    pub(crate) promised_version: u64,
    accepted_map: Option<Arc<ClusterMap>>,
}

impl RestartState {
    pub(crate) fn is_pending(&self) -> bool {
        self.promised_version != 0
    }

    pub(crate) fn handle_adoption(&mut self, map_version: u64) {
        if map_version >= self.promised_version {
            *self = Self::default();
        }
    }
}

/// The answer of a member, which it builds after [`State::promise_restart`] has taken effect.
#[derive(Serialize, Deserialize)]
pub struct RestartPromise<Ballot> {
    pub inventory: Inventory,
    pub accepted_map: Option<Arc<ClusterMap>>,
    /// The value of the map's register in the member's replica, and its votes for further values.
    pub committed_map: Option<Arc<ClusterMap>>,
    pub voted_maps: Vec<(Ballot, Arc<ClusterMap>)>,
}

impl State {
    /// Stops voting in the system group, and returns the map that this node has accepted in an earlier round.
    pub fn promise_restart(
        &mut self,
        cluster_id: u64,
        base_version: u64,
        version: u64,
    ) -> Result<Option<Arc<ClusterMap>>> {
        let (map_version, promised_version) = (self.get_map_version(), self.restart.promised_version);
        if !self.is_in_cluster(cluster_id) || map_version != base_version || version <= promised_version {
            return Err(MembershipError::Conflict(format!(
                "cannot promise version={version} from base_version={base_version}: the node has \
                 map_version={map_version} and promised_version={promised_version}"
            )));
        }
        // An image from before the promise could still redeem the ticket, and then vote.
        if self.has_pending_ticket() {
            return Err(MembershipError::Conflict(format!(
                "cannot promise version={version}: the node has a pending shutdown ticket"
            )));
        }
        self.restart.promised_version = version;
        Ok(self.restart.accepted_map.clone())
    }

    /// `map` may be adopted once every member of its round has accepted it.
    pub fn accept_restart(&mut self, map: Arc<ClusterMap>) -> Result<()> {
        let (version, promised_version) = (map.version, self.restart.promised_version);
        if !self.is_in_cluster(map.cluster_id) || version != promised_version {
            return Err(MembershipError::Conflict(format!(
                "cannot accept version={version}: the node has promised_version={promised_version}"
            )));
        }
        self.restart.accepted_map = Some(map);
        Ok(())
    }

    fn is_in_cluster(&self, cluster_id: u64) -> bool {
        self.map.as_ref().is_some_and(|map| map.cluster_id == cluster_id)
    }
}

/// The coordinator's side of one round.
pub struct RestartPlan {
    pub base: Arc<ClusterMap>,
    /// The nodes that have to answer each step.
    pub members: Vec<NodeId>,
    declared_nodes: BTreeSet<NodeId>,
}

impl View {
    /// Returns a plan if the system group needs a restart, all its members are present, and this node is the first.
    pub fn plan_restart(&self, peers: &impl PeerObserver) -> Option<RestartPlan> {
        let base = self.state.map.clone()?;
        let (members, absent_members): (Vec<_>, Vec<_>) =
            base.list_members(SYSTEM_GROUP).into_iter().partition(|node| self.is_reachable(peers, *node));
        let mut declared_nodes = self.state.list_declared_nodes();
        declared_nodes.retain(|node| absent_members.contains(node) || !self.is_reachable(peers, *node));
        let is_lost = |node| base.lost_nodes.contains(node) || declared_nodes.contains(node);
        let has_members = absent_members.iter().all(is_lost)
            || base.has_required_members(SYSTEM_GROUP, |node| members.contains(&node), |_| true);
        if members.first() != Some(&self.node_id) || !has_members {
            return None;
        }
        let own_report = self.build_report(self.node_id, None, None);
        let test_member = |node, predicate: &dyn Fn(&crate::Report) -> bool| match node == self.node_id {
            true => predicate(&own_report),
            false => peers.test_peer(node, predicate),
        };
        let occupants = base.groups[SYSTEM_GROUP.0 as usize].seats.map(|seat| seat.node);
        // A registered occupant needs no change of the map to merge and vote.
        let registered_count =
            occupants.iter().filter(|node| test_member(**node, &|report| report.can_vote)).count();
        let is_needed = registered_count < QUORUM_SIZE
            || absent_members.iter().any(|node| declared_nodes.contains(node))
            || occupants.iter().any(|node| test_member(*node, &|report| report.has_pending_restart));
        let has_same_map = |node: &NodeId| test_member(*node, &|report| report.map_version == base.version);
        let is_redeeming = |node: &NodeId| test_member(*node, &|report| report.has_pending_ticket);
        if !is_needed || !members.iter().all(has_same_map) || members.iter().any(is_redeeming) {
            return None;
        }
        Some(RestartPlan { base, members, declared_nodes })
    }
}

impl RestartPlan {
    fn check_inventories<'a>(
        &self,
        omissible_member_count: usize,
        inventories: impl ExactSizeIterator<Item = &'a Inventory>,
    ) -> Result<()> {
        assert_eq!(inventories.len(), self.members.len(), "every member must answer");
        let holders: BTreeMap<_, _> = (self.members.iter().zip(inventories))
            .filter_map(|(node, inventory)| {
                Some((*node, inventory.find_mergeable(&self.base, SYSTEM_GROUP)?))
            })
            .collect();
        let mut map = self.base.set_omissible_member_count(omissible_member_count);
        map.lost_nodes.extend(&self.declared_nodes);
        let intact_nodes = list_intact_holders(&map, SYSTEM_GROUP, &holders);
        if !map.has_required_members(
            SYSTEM_GROUP,
            |node| self.members.contains(&node),
            |node| intact_nodes.contains(&node),
        ) {
            return Err(MembershipError::Conflict(format!(
                "group 0 has {} intact members, and waits for the absent ones",
                intact_nodes.len()
            )));
        }
        if self.members.len() >= QUORUM_SIZE && has_sufficient_data(&self.base, SYSTEM_GROUP, &holders, None)
        {
            return Ok(());
        }
        Err(MembershipError::Invalid(format!(
            "group 0 has fewer than {QUORUM_SIZE} intact replicas; see `refquorum cluster recover`"
        )))
    }

    /// Returns the version for the promises. `inventories` are in the order of `members`.
    pub fn select_version(&self, inventories: &[Inventory]) -> Result<u64> {
        self.check_inventories(self.base.omissible_member_count, inventories.iter())?;
        let promised_versions = inventories.iter().map(|inventory| inventory.promised_version);
        Ok(promised_versions.fold(self.base.version, u64::max) + VERSION_INCREMENT)
    }

    /// Returns the map of `version`, which registers the members. `promises` are in the order of `members`.
    pub fn build_map<Ballot: Ord>(
        &self,
        version: u64,
        promises: &[RestartPromise<Ballot>],
    ) -> Result<ClusterMap> {
        // Of the votes for one version, only that with the highest ballot can have been committed.
        let votes = promises.iter().flat_map(|promise| &promise.voted_maps);
        let voted_map = votes.max_by_key(|(ballot, map)| (map.version, ballot)).map(|(_, map)| map);
        let other_maps =
            promises.iter().flat_map(|promise| promise.accepted_map.iter().chain(&promise.committed_map));
        // The last of equal versions is selected, so a committed map takes precedence over a vote.
        let newest =
            voted_map.into_iter().chain(other_maps).chain([&self.base]).max_by_key(|map| map.version);
        let mut map = ClusterMap::clone(newest.expect("the base is a candidate"));
        // The newest map may have raised `tolerated_rollback_count`.
        let omissible_member_count = map.omissible_member_count.min(self.base.omissible_member_count);
        self.check_inventories(omissible_member_count, promises.iter().map(|promise| &promise.inventory))?;
        for node in &self.declared_nodes {
            // The newest map may have removed the node.
            map = map.declare_node_lost(*node).unwrap_or(map);
        }
        map = promises.iter().fold(map, |map, promise| promise.inventory.register_node(map));
        if map.version >= version {
            return Err(MembershipError::Conflict(format!(
                "version={version} does not exceed {}",
                map.version
            )));
        }
        (map.version, map.bypass_version) = (version, version);
        map.groups[SYSTEM_GROUP.0 as usize].epoch.0 += 1;
        Ok(map)
    }
}
