//! The operator's declaration that a node is lost, and the nodes for which it is needed.
//!
//! While group 0 cannot write the map, a declaration is pending: the members of group 0 store it, and all nodes pass it
//! on. Only the map ends it, so no node, and no restored image of one, can apply it later.

use std::collections::BTreeSet;

use refquorum_placement::ClusterMap;
use refquorum_types::{NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};

use crate::{MembershipError, PeerObserver, Result, State, View};

/// Those without a confirmation sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Declaration {
    accepts_data_loss: bool,
    pub node: NodeId,
    /// These two are the values for `node` in the map under which the declaration was made.
    storage_id: u64,
    withdrawal_count: u64,
}

impl Declaration {
    /// Returns `None` unless `map` lists `node`.
    pub fn new(map: &ClusterMap, node: NodeId, accepts_data_loss: bool) -> Option<Self> {
        let withdrawal_count = map.withdrawal_counts.get(&node).copied().unwrap_or(0);
        Some(Self { accepts_data_loss, node, storage_id: map.get_node(node)?.storage_id, withdrawal_count })
    }

    /// Returns false once `map` has the declaration, has withdrawn it, or names another storage of the node.
    pub fn is_pending(&self, map: &ClusterMap) -> bool {
        !map.lost_nodes.contains(&self.node)
            && Self::new(map, self.node, self.accepts_data_loss) == Some(*self)
    }
}

/// Refuses to declare a second member of a group lost unless `accepts_data_loss`. `declared_nodes` are the earlier
/// declarations that `map` lacks.
fn check_declaration(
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
    /// Records a pending declaration.
    pub fn declare_node_lost(&mut self, declaration: Declaration) -> Result<()> {
        let map = self.map.as_ref().filter(|map| declaration.is_pending(map));
        let map = map
            .ok_or_else(|| MembershipError::Conflict("the cluster map changed during the request".into()))?;
        check_declaration(map, &self.list_declared_nodes(), declaration.node, declaration.accepts_data_loss)?;
        self.declarations.insert(declaration);
        Ok(())
    }

    /// Returns the nodes of the pending declarations that may take effect.
    pub fn list_declared_nodes(&self) -> BTreeSet<NodeId> {
        self.map.as_ref().map(|map| self.select_declared_nodes(map)).unwrap_or_default()
    }

    /// Nodes that did not reach each other may have accepted two unconfirmed declarations in one group.
    fn select_declared_nodes(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::new();
        for declaration in self.declarations.iter().filter(|declaration| declaration.is_pending(map)) {
            if check_declaration(map, &nodes, declaration.node, declaration.accepts_data_loss).is_ok() {
                nodes.insert(declaration.node);
            }
        }
        nodes
    }
}

impl View {
    /// Returns a later version of `map` that ends all pending declarations, or `None` if there are none. It withdraws
    /// those of the nodes that have returned.
    pub fn resolve_declarations(&self, peers: &impl PeerObserver, map: &ClusterMap) -> Option<ClusterMap> {
        let declared_nodes = self.state.select_declared_nodes(map);
        let mut next = None;
        for declaration @ Declaration { node, .. } in &self.state.declarations {
            let current = next.as_ref().unwrap_or(map);
            if declaration.is_pending(current) {
                next = Some(match declared_nodes.contains(node) && !self.is_reachable(peers, *node) {
                    true => current.declare_node_lost(*node).expect("the map lists the node"),
                    false => current.withdraw_declarations(*node),
                });
            }
        }
        next
    }

    /// Returns a later version of `map` in which `node` is lost, after the pending declarations.
    pub fn add_declaration(
        &self,
        peers: &impl PeerObserver,
        map: &ClusterMap,
        node: NodeId,
        accepts_data_loss: bool,
    ) -> Result<ClusterMap> {
        let resolved = self.resolve_declarations(peers, map);
        let map = resolved.as_ref().unwrap_or(map);
        check_declaration(map, &BTreeSet::new(), node, accepts_data_loss)?;
        Ok(map.declare_node_lost(node)?)
    }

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
        let declared_nodes = self.state.list_declared_nodes();
        awaited_nodes.retain(|node| !map.lost_nodes.contains(node) && !declared_nodes.contains(node));
        awaited_nodes
    }
}
