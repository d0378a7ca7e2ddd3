//! The operator's declaration that a node is lost, and the nodes for which it is needed.

use std::collections::BTreeSet;

use refquorum_placement::ClusterMap;
use refquorum_types::{NodeId, QUORUM_SIZE};

use crate::{MembershipError, PeerObserver, Result, State, View};

/// Refuses to declare a second member of a group lost unless `accepts_data_loss`. `declared_nodes` are the earlier
/// declarations that `map` lacks.
pub fn check_declaration(
    map: &ClusterMap,
    declared_nodes: &BTreeSet<NodeId>,
    node: NodeId,
    accepts_data_loss: bool,
) -> Result<()> {
    for (group, _) in map.iterate_groups().filter(|_| !accepts_data_loss) {
        let members = map.list_members(group);
        if members.contains(&node)
            && let Some(other) =
                map.lost_nodes.union(declared_nodes).find(|other| **other != node && members.contains(other))
        {
            return Err(MembershipError::Invalid(format!(
                "node {:?} of group {} is already declared lost; without {:?} too, acknowledged updates may be lost \
                 if any other member was restored from an older image. To accept that, add --accept-data-loss",
                map.get_node_name(*other),
                group.0,
                map.get_node_name(node),
            )));
        }
    }
    Ok(())
}

impl State {
    /// Records a declaration for the restart of the system group from `map_version`.
    pub fn declare_node_lost(
        &mut self,
        map_version: u64,
        node: NodeId,
        accepts_data_loss: bool,
    ) -> Result<()> {
        let map = self.map.as_ref().filter(|map| map.version == map_version);
        let map = map
            .ok_or_else(|| MembershipError::Conflict("the cluster map changed during the request".into()))?;
        check_declaration(map, &self.declared_nodes, node, accepts_data_loss)?;
        self.declared_nodes.insert(node);
        Ok(())
    }
}

impl View {
    /// Returns the unreachable members for which the merges of a group without a majority wait.
    pub fn list_awaited_nodes(&self, peers: &impl PeerObserver) -> BTreeSet<NodeId> {
        let mut awaited_nodes = BTreeSet::new();
        let Some(map) = &self.state.map else { return awaited_nodes };
        let unreachable_nodes: BTreeSet<_> =
            map.nodes.iter().map(|node| node.id).filter(|node| !self.is_reachable(peers, *node)).collect();
        for (id, group) in map.iterate_groups().filter(|_| !unreachable_nodes.is_empty()) {
            if group.seats.iter().filter(|seat| self.is_voter(peers, id, seat.node)).count() < QUORUM_SIZE {
                let members = map.list_members(id);
                // With fewer running members, no declaration helps.
                if members.difference(&unreachable_nodes).count() >= QUORUM_SIZE {
                    awaited_nodes.extend(members.intersection(&unreachable_nodes));
                }
            }
        }
        awaited_nodes
            .retain(|node| !map.lost_nodes.contains(node) && !self.state.declared_nodes.contains(node));
        awaited_nodes
    }
}
