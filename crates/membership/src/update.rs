//! The part of the state that nodes pass to each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use refquorum_placement::ClusterMap;
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Revocations, State};

/// Committed values. `None` means that the receiver already has the value.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StateUpdate {
    pub cluster_id: u64,
    pub map: Option<Arc<ClusterMap>>,
    pub revocations: Option<Arc<Revocations>>,
    /// [`State::declared_nodes`], with the version of the map under which they hold.
    pub declarations: (u64, BTreeSet<NodeId>),
}

impl State {
    /// Returns what a node with the given versions lacks, or `None` without a map.
    pub fn build_update(&self, map_version: u64, revocation_version: u64) -> Option<StateUpdate> {
        let map = self.map.as_ref()?;
        let needs_revocations = map_version == 0 || self.revocations.version > revocation_version;
        Some(StateUpdate {
            cluster_id: map.cluster_id,
            map: (map.version > map_version).then(|| map.clone()),
            revocations: needs_revocations.then(|| self.revocations.clone()),
            declarations: (map.version, self.declared_nodes.clone()),
        })
    }

    pub(crate) fn lacks_declarations(&self, map_version: u64, nodes: &BTreeSet<NodeId>) -> bool {
        map_version == self.get_map_version() && !nodes.is_subset(&self.declared_nodes)
    }

    /// Returns whether [`Self::handle_update`] would change anything.
    pub fn needs_update(&self, update: &StateUpdate) -> bool {
        // The first map comes with the revocations, so that the node never accepts a revoked token.
        let Some(own) = &self.map else { return update.map.is_some() && update.revocations.is_some() };
        own.cluster_id == update.cluster_id
            && update.map.as_ref().is_none_or(|map| map.cluster_id == own.cluster_id)
            && (update.map.as_ref().is_some_and(|map| map.version > own.version)
                || update.revocations.as_ref().is_some_and(|list| list.version > self.revocations.version)
                || self.lacks_declarations(update.declarations.0, &update.declarations.1))
    }

    pub fn handle_update(&mut self, node_id: NodeId, update: StateUpdate, random_id: u64) {
        if !self.needs_update(&update) {
            return;
        }
        if let Some(map) = update.map.filter(|map| map.version > self.get_map_version()) {
            tracing::info!(version = map.version, "adopting a cluster map");
            self.adopt_map(node_id, map, random_id);
        }
        if let Some(list) = update.revocations.filter(|list| list.version > self.revocations.version) {
            self.revocations = list;
        }
        if update.declarations.0 == self.get_map_version() {
            self.declared_nodes.extend(update.declarations.1);
        }
    }
}
