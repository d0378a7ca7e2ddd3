//! Creates a cluster. One founder proposes a random cluster id, and creates the map once all have promised it.

use std::collections::BTreeMap;

use refquorum_placement::{ClusterMap, INITIAL_EPOCH};
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{MembershipError, Occupancy, Phase, Result, State};

/// How far a data directory is from being a part of a cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Founding {
    /// It can only join an existing cluster.
    #[default]
    Forbidden,
    /// `init` has found it new.
    Permitted,
    /// Its empty seats are complete in the first map of `cluster_id`.
    Promised { cluster_id: u64, storage_id: u64 },
    /// A map has named one of its storage ids.
    Joined,
}

impl State {
    pub fn can_found_cluster(&self) -> bool {
        self.map.is_none() && matches!(self.founding, Founding::Permitted | Founding::Promised { .. })
    }

    /// Returns the storage id for the first map of `cluster_id`, and withdraws any earlier promise.
    pub fn promise_founding(&mut self, cluster_id: u64) -> Result<u64> {
        if !self.can_found_cluster() {
            let reason = "the node already has a cluster map, or `refquorum init` has not run on it";
            return Err(MembershipError::Conflict(reason.into()));
        }
        let storage_id = self.identity.storage_id;
        self.founding = Founding::Promised { cluster_id, storage_id };
        Ok(storage_id)
    }

    pub(crate) fn finish_founding(&mut self, node_id: NodeId, map: &ClusterMap) {
        if let Founding::Promised { cluster_id, storage_id } = self.founding
            && cluster_id == map.cluster_id
            && map.get_node(node_id).is_some_and(|node| node.storage_id == storage_id)
        {
            let occupancy = Occupancy::new(storage_id, INITIAL_EPOCH, Phase::Complete, 0);
            for (id, group) in map.iterate_groups() {
                let seat_index = group.find_seat(node_id);
                if seat_index.is_some_and(|index| group.seats[index].since_epoch == INITIAL_EPOCH) {
                    self.occupancies
                        .insert(id, Occupancy { seat_index, map_version: map.version, ..occupancy.clone() });
                }
            }
        }
        self.forbid_founding();
    }

    pub(crate) fn forbid_founding(&mut self) {
        if self.founding != Founding::Joined {
            self.founding = Founding::Forbidden;
        }
    }
}

/// Completes the result of `ClusterMap::create_initial` with the promises of all its nodes.
pub fn create_first_map(
    mut map: ClusterMap,
    cluster_id: u64,
    storage_ids: &BTreeMap<NodeId, u64>,
) -> ClusterMap {
    map.cluster_id = cluster_id;
    map.nodes.iter_mut().for_each(|node| node.storage_id = storage_ids[&node.id]);
    map
}
