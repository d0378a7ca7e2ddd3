//! The part of the state that nodes pass to each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use refquorum_placement::ClusterMap;
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{BatchPosition, Declaration, Revocations, State, Versions};

/// Committed values. `None` means that the receiver already has the value.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StateUpdate {
    pub cluster_id: u64,
    pub map: Option<Arc<ClusterMap>>,
    pub revocations: Option<Arc<Revocations>>,
    pub declarations: BTreeSet<Declaration>,
    /// That of the sender's map, also if `map` is `None`.
    #[serde(with = "refquorum_types::added_field")]
    pub lineage: Vec<u64>,
    /// Those of the sender's map, also if `map` is `None`.
    #[serde(with = "refquorum_types::added_field")]
    pub versions: Versions,
    /// That of the sender's revocation log, for a node that adopts its first map.
    #[serde(with = "refquorum_types::added_field")]
    pub revocation_position: BatchPosition,
}

impl StateUpdate {
    pub fn get_versions(&self) -> Versions {
        self.map.as_deref().map(Versions::from_map).unwrap_or_default().max(self.versions)
    }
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
            declarations: self.declarations.clone(),
            lineage: map.lineage.clone(),
            versions: Versions::from_map(map),
            revocation_position: BatchPosition::default(),
        })
    }

    /// Returns whether a map is of another cluster, or it and the own map each lack a recovery of the other.
    pub(crate) fn is_foreign_map(&self, cluster_id: u64, lineage: &[u64]) -> bool {
        self.map.as_ref().is_some_and(|own| {
            own.cluster_id != cluster_id
                || !(own.lineage.starts_with(lineage) || lineage.starts_with(&own.lineage))
        })
    }

    pub fn is_foreign_update(&self, update: &StateUpdate) -> bool {
        self.is_foreign_map(update.cluster_id, &update.lineage)
            || update.map.as_ref().is_some_and(|map| self.is_foreign_map(map.cluster_id, &map.lineage))
    }

    fn is_superseded_by(&self, map: &ClusterMap) -> bool {
        self.map.as_ref().is_none_or(|own| map.version > own.version && map.lineage.starts_with(&own.lineage))
    }

    pub(crate) fn lacks_declarations(&self, declarations: &BTreeSet<Declaration>) -> bool {
        let mut unknown = declarations.difference(&self.declarations);
        self.map.as_ref().is_some_and(|map| unknown.any(|declaration| declaration.is_pending(map)))
    }

    /// Returns the union of both lists under the higher version, or `None` if that is the own list.
    fn merge_revocations(&self, list: &Arc<Revocations>) -> Option<Arc<Revocations>> {
        match list.version > self.revocations.version {
            true => Some(list.merge_list(&self.revocations).map_or_else(|| list.clone(), Arc::new)),
            false => self.revocations.merge_list(list).map(Arc::new),
        }
    }

    /// Returns whether [`Self::handle_update`] would change anything.
    pub fn needs_update(&self, update: &StateUpdate) -> bool {
        // The first map comes with the revocations, so that the node never accepts a revoked token.
        if self.map.is_none() {
            return update.map.is_some() && update.revocations.is_some();
        }
        !self.is_foreign_update(update)
            && (update.map.as_ref().is_some_and(|map| self.is_superseded_by(map))
                || update.revocations.as_ref().is_some_and(|list| self.merge_revocations(list).is_some())
                || update.get_versions() > self.get_versions()
                || self.lacks_declarations(&update.declarations))
    }

    pub fn handle_update(&mut self, node_id: NodeId, update: StateUpdate, random_id: u64) {
        if !self.needs_update(&update) {
            return;
        }
        let versions = self.get_versions().max(update.get_versions());
        if let Some(map) = update.map.filter(|map| self.is_superseded_by(map)) {
            tracing::info!(version = map.version, "adopting a cluster map");
            self.adopt_map(node_id, map, random_id);
        }
        // The map of a recovery from disks that precede an upgrade is newer, but has lower versions.
        if let Some(map) =
            self.map.as_mut().filter(|map| Versions::from_map(map) < versions).map(Arc::make_mut)
        {
            (map.prepared_version, map.cluster_version) = (versions.prepared, versions.active);
        }
        if let Some(list) = update.revocations.and_then(|list| self.merge_revocations(&list)) {
            self.revocations = list;
        }
        self.declarations.extend(update.declarations);
        self.remove_ended_declarations();
    }
}
