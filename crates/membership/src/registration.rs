//! Enters a new node, a new storage id, or a changed address or weight in the cluster map.

use refquorum_placement::{ClusterMap, NodeDescription, NodeState};
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Founding, MembershipError, Result, State};

/// What the map should say about a node. Its application is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    cluster_id: u64,
    pub description: NodeDescription,
    storage_id: u64,
    /// The storage id that the node wants to replace. A delayed request therefore reverts no later registration.
    replaced_storage_id: Option<u64>,
    /// The data directory has never been a part of the cluster, also not before damage emptied it.
    is_new_disk: bool,
    has_damaged_files: bool,
}

impl Registration {
    /// Returns a later version of `map`, or `None` if there is nothing to change.
    pub fn edit_map(&self, map: &ClusterMap) -> Result<Option<ClusterMap>> {
        let (name, actual, expected) = (&self.description.name, self.cluster_id, map.cluster_id);
        if actual != expected {
            return Err(MembershipError::Invalid(format!(
                "node {name:?} has cluster_id={actual:016x}, expected {expected:016x}"
            )));
        }
        if !self.changes_map(map) {
            return Ok(None);
        }
        let Some(node) = map.get_node(NodeId::from_name(name)) else {
            return Ok(Some(map.add_node(self.description.clone(), self.storage_id)?));
        };
        let mut next = map.update_node(self.description.clone())?;
        if !self.has_damaged_files {
            next.salvage_nodes.remove(&node.id);
        }
        if node.storage_id != self.storage_id {
            next = next.replace_storage(node.id, self.storage_id)?;
            if node.state == NodeState::Dead && (self.is_new_disk || map.lost_nodes.contains(&node.id)) {
                next = next.activate_node(node.id)?;
            }
        }
        Ok(Some(next))
    }

    fn changes_map(&self, map: &ClusterMap) -> bool {
        let NodeDescription { name, site, peer_address, weight } = &self.description;
        // A removed node does not add itself again.
        let Some(node) = map.get_node(NodeId::from_name(name)) else { return self.is_new_disk };
        if node.storage_id != self.storage_id {
            return self.replaced_storage_id == Some(node.storage_id);
        }
        (&node.site, &node.peer_address, node.weight) != (site, peer_address, *weight)
            || (!self.has_damaged_files && map.salvage_nodes.contains(&node.id))
    }
}

impl State {
    /// Returns the request that this node has to make under the adopted map, if any.
    pub fn build_registration(
        &self,
        description: NodeDescription,
        has_damaged_files: bool,
    ) -> Option<Registration> {
        let map = self.map.as_ref()?;
        let registration = Registration {
            cluster_id: map.cluster_id,
            storage_id: self.identity.storage_id,
            replaced_storage_id: map
                .get_node(NodeId::from_name(&description.name))
                .map(|node| node.storage_id),
            description,
            is_new_disk: self.founding != Founding::Joined && !has_damaged_files,
            has_damaged_files,
        };
        registration.changes_map(map).then_some(registration)
    }
}
