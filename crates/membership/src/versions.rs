//! Decides when the cluster version may be prepared and activated. `docs/formats.md` states the guarantees.

use refquorum_placement::{ClusterMap, Node, NodeState};
use refquorum_types::{ClusterVersion, GroupId, NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};

use crate::{PeerObserver, State, View};

/// The versions of an adopted map. Each step of an upgrade increases them in the derived order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Versions {
    pub prepared: ClusterVersion,
    pub active: ClusterVersion,
}

impl Versions {
    pub fn from_map(map: &ClusterMap) -> Self {
        Self { prepared: map.prepared_version, active: map.cluster_version }
    }
}

/// What prevents the next step of an upgrade.
#[derive(Debug, PartialEq, Eq)]
pub enum UpgradeBlocker {
    /// These nodes are not dead, and do not satisfy the condition of the step.
    Nodes(Vec<NodeId>),
    /// Fewer than three voters of this group satisfy it.
    Group(GroupId),
}

impl State {
    /// Returns the oldest versions before the node has joined.
    pub fn get_versions(&self) -> Versions {
        self.map.as_deref().map(Versions::from_map).unwrap_or_default()
    }

    /// Returns whether this node ignores `sender`, which has adopted `versions`. It does so if the activation of the
    /// prepared version does not wait for `sender`, and may therefore have happened.
    pub fn is_fenced_sender(&self, sender: NodeId, versions: Versions) -> bool {
        self.map.as_ref().is_some_and(|map| {
            versions.prepared < map.cluster_version
                || (versions.prepared < map.prepared_version && !map.get_node(sender).is_some_and(is_awaited))
        })
    }
}

fn is_awaited(node: &Node) -> bool {
    node.state != NodeState::Dead
}

impl View {
    /// Checks `condition` for every peer that is not dead in `map`, and for a majority of each group that votes under the
    /// map of this view. Without that majority, dead nodes beyond a partition could continue a group under the old version.
    pub fn find_upgrade_blocker(
        &self,
        peers: &impl PeerObserver,
        map: &ClusterMap,
        condition: impl Fn(NodeId) -> bool,
    ) -> Option<UpgradeBlocker> {
        let condition = |node| node == self.node_id || condition(node);
        let nodes = map.nodes.iter().filter(|node| is_awaited(node) && !condition(node.id));
        let nodes: Vec<_> = nodes.map(|node| node.id).collect();
        if !nodes.is_empty() {
            return Some(UpgradeBlocker::Nodes(nodes));
        }
        map.iterate_groups().find_map(|(id, group)| {
            let seats = group.seats.iter();
            let voters =
                seats.filter(|seat| condition(seat.node) && self.is_confirmed_voter(peers, id, seat.node));
            (voters.count() < QUORUM_SIZE).then_some(UpgradeBlocker::Group(id))
        })
    }
}
