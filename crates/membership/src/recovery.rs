//! Starts a new generation of the groups that have permanently lost their majority, from the remaining data.
//!
//! All five seats begin a new occupancy, and merge the data of every source before they vote. So the group
//! continues from one state, although that state may lack acknowledged updates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use refquorum_placement::{ClusterMap, NodeState};
use refquorum_types::{ClusterVersion, GroupId, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::sources::{count_intact_seats, has_sufficient_data};
use crate::{MembershipError, Occupancy, Phase, Registration, Result, SYSTEM_GROUP, State};

/// Each recovery of the system group moves the map version into the next range of this length, to a random offset in
/// its first half. The second half suffices for 500 million restarts.
const VERSION_RANGE_LENGTH: u64 = 1 << 40;

/// What one node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    map_version: u64,
    pub(crate) promised_version: u64,
    registration: Option<Registration>,
    storage_id: u64,
    occupancies: BTreeMap<GroupId, Occupancy>,
}

impl Inventory {
    pub fn new(state: &State, registration: Option<Registration>) -> Self {
        Self {
            map_version: state.get_map_version(),
            promised_version: state.restart.promised_version,
            registration,
            storage_id: state.identity.storage_id,
            occupancies: state.occupancies.clone(),
        }
    }

    pub(crate) fn find_mergeable(&self, map: &ClusterMap, group: GroupId) -> Option<&Occupancy> {
        self.occupancies.get(&group).filter(|occupancy| !occupancy.is_obsolete(map, group))
    }

    /// An invalid registration blocks no other node. Its own node reports the error.
    pub(crate) fn register_node(&self, map: ClusterMap) -> ClusterMap {
        self.registration.as_ref().and_then(|registration| registration.edit_map(&map).ok()?).unwrap_or(map)
    }
}

#[derive(Debug, Serialize)]
pub struct RecoveredGroup {
    pub group: u32,
    pub intact_replica_count: usize,
    /// The nodes whose data is merged. Without any, the group restarts empty.
    pub sources: Vec<String>,
    /// The repositories that the sources have failed to copy, and of which they have no earlier data.
    pub absent_repository_count: usize,
}

/// The answers of the reachable nodes, under the map of the node that asked.
pub struct ClusterInventory {
    pub map: Arc<ClusterMap>,
    pub inventories: BTreeMap<NodeId, Inventory>,
    /// The unreachable nodes whose data the operator discards.
    pub lost_nodes: BTreeSet<NodeId>,
}

pub struct RecoveryPlan {
    cluster: ClusterInventory,
    /// The sources of each group that has fewer than three intact replicas, with their storage ids.
    sources: BTreeMap<GroupId, BTreeMap<NodeId, u64>>,
}

impl ClusterInventory {
    pub fn plan_recovery(mut self) -> Result<RecoveryPlan> {
        for (node, inventory) in &self.inventories {
            let (name, actual, expected) =
                (self.map.get_node_name(*node), inventory.map_version, self.map.version);
            if self.lost_nodes.contains(node) {
                return Err(MembershipError::Invalid(format!(
                    "node {name:?} is listed as lost, but is reachable"
                )));
            }
            if actual != expected {
                return Err(MembershipError::Conflict(format!(
                    "node {name:?} has map_version={actual}, expected {expected}"
                )));
            }
        }
        let mut sources = BTreeMap::new();
        for (group, _) in self.map.clone().iterate_groups() {
            if self.count_intact_replicas(group) < QUORUM_SIZE {
                self.lost_nodes.extend(self.list_absent_members(group)?);
                sources.insert(group, self.select_sources(group));
            }
        }
        Ok(RecoveryPlan { cluster: self, sources })
    }

    /// Returns the count of the repository of `group` that has the fewest.
    fn count_intact_replicas(&self, group: GroupId) -> usize {
        let holders = (self.inventories.iter())
            .filter_map(|(node, inventory)| Some((*node, inventory.find_mergeable(&self.map, group)?)));
        let count_replicas = |repository| {
            let holders = holders.clone().filter(|(_, held)| held.has_repository(repository));
            count_intact_seats(&self.map, group, &holders.collect())
        };
        let counts = holders.clone().flat_map(|(_, held)| &held.missing_repositories).map(count_replicas);
        counts.fold(count_intact_seats(&self.map, group, &holders.clone().collect()), usize::min)
    }

    /// Returns whether the seat copies of an earlier recovery of `group` can complete under the current map.
    fn has_running_recovery(&self, group: GroupId) -> bool {
        let map = &*self.map;
        let can_continue = |node: &NodeId| match self.inventories.get(node) {
            Some(inventory) => {
                !map.lost_nodes.contains(node)
                    && map.get_node(*node).is_some_and(|node| node.storage_id == inventory.storage_id)
            }
            None => map.lost_nodes.contains(node),
        };
        let holders: BTreeMap<_, _> = (self.inventories.iter())
            .filter_map(|(node, inventory)| Some((*node, inventory.find_mergeable(map, group)?)))
            .collect();
        let mut repositories =
            holders.values().flat_map(|held| &held.missing_repositories).map(Some).chain([None]);
        map.list_members(group).iter().all(can_continue)
            && repositories.all(|repository| has_sufficient_data(map, group, &holders, repository))
    }

    /// Fails unless `group` can be recovered without them.
    fn list_absent_members(&self, group: GroupId) -> Result<BTreeSet<NodeId>> {
        let map = &self.map;
        let mut absent_members = map.list_members(group);
        absent_members.retain(|node| !self.inventories.contains_key(node));
        // The old epoch cannot continue elsewhere once a majority of its seats has left it.
        let seats = map.groups[group.0 as usize].seats.iter();
        if seats.filter(|seat| !absent_members.contains(&seat.node)).count() < QUORUM_SIZE {
            let names: BTreeSet<_> = absent_members.iter().map(|node| map.get_node_name(*node)).collect();
            return Err(MembershipError::Invalid(format!(
                "group {} needs {QUORUM_SIZE} running nodes, but {names:?} are unreachable; start them, with an \
                 empty data directory if theirs is lost",
                group.0,
            )));
        }
        let is_dead = |node| map.get_node(node).is_some_and(|node| node.state == NodeState::Dead);
        if let Some(node) = absent_members.difference(&self.lost_nodes).find(|node| !is_dead(**node)) {
            return Err(MembershipError::Invalid(format!(
                "node {:?} is unreachable and may have data of group {}; start it, or list it as lost",
                map.get_node_name(*node),
                group.0
            )));
        }
        Ok(absent_members)
    }

    /// Returns the holders of one generation: the latest of which a node has more than a partial copy, if any.
    fn select_sources(&self, group: GroupId) -> BTreeMap<NodeId, u64> {
        let holders = (self.inventories.iter()).filter_map(|(node, inventory)| {
            Some(((*node, inventory.storage_id), inventory.occupancies.get(&group)?))
        });
        let get_generation = |held: &Occupancy| (held.generation, held.is_obsolete(&self.map, group));
        let latest = holders.clone().map(|(_, held)| held).max_by_key(|held| {
            (held.phase != Phase::Incomplete, !held.is_obsolete(&self.map, group), held.since_epoch)
        });
        let generation = latest.map(get_generation);
        // Version 0.1.0, whose generation is 0, relabelled a source in this way when it began to merge. Until the end
        // of that merge, its data belongs with that of the sources that it had not relabelled.
        let recovery = self.map.recoveries.get(&group).filter(|recovery| recovery.generation == 0);
        let is_relabelled_source = |held: &Occupancy| {
            let label = recovery.map(|recovery| (0, Phase::Incomplete, recovery.epoch));
            generation == Some((0, true)) && label == Some((held.generation, held.phase, held.since_epoch))
        };
        holders
            .filter(|(_, held)| Some(get_generation(held)) == generation || is_relabelled_source(held))
            .map(|(source, _)| source)
            .collect()
    }
}

impl RecoveryPlan {
    pub fn describe_groups(&self) -> Vec<RecoveredGroup> {
        let describe_group = |(group, sources): (&GroupId, &BTreeMap<NodeId, u64>)| {
            let holders = sources.keys().map(|node| &self.cluster.inventories[node].occupancies[group]);
            let mut absent_repositories: BTreeSet<_> =
                holders.clone().flat_map(|held| &held.missing_repositories).collect();
            absent_repositories.retain(|id| {
                !holders.clone().any(|held| held.has_repository(id) || held.has_recovery_input(id))
            });
            let mut sources: Vec<_> =
                sources.keys().map(|node| self.cluster.map.get_node_name(*node)).collect();
            sources.sort();
            RecoveredGroup {
                group: group.0,
                intact_replica_count: self.cluster.count_intact_replicas(*group),
                sources,
                absent_repository_count: absent_repositories.len(),
            }
        };
        self.sources.iter().map(describe_group).collect()
    }

    pub fn list_source_nodes(&self) -> BTreeSet<NodeId> {
        self.sources.values().flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn list_groups_of_source(&self, node: NodeId) -> Vec<GroupId> {
        self.sources
            .iter()
            .filter(|(_, sources)| sources.contains_key(&node))
            .map(|(group, _)| *group)
            .collect()
    }

    /// Returns the sources of the group of `repository`, or none if that repository has three intact replicas.
    pub fn list_blocked_sources(&self, repository: &RepositoryId) -> BTreeSet<NodeId> {
        let (ClusterInventory { map, inventories, .. }, group) = (&self.cluster, repository.group);
        let Some(sources) = self.sources.get(&group) else { return BTreeSet::new() };
        let holders = (inventories.iter())
            .filter_map(|(node, inventory)| Some((*node, inventory.find_mergeable(map, group)?)))
            .filter(|(_, held)| held.has_repository(repository));
        let is_blocked = count_intact_seats(map, group, &holders.collect()) < QUORUM_SIZE;
        sources.keys().copied().filter(|_| is_blocked).collect()
    }

    /// Omits the groups whose running recovery would only begin its seat copies again, except `reverted_groups`, whose
    /// sources have changed. Returns `None` if no group remains.
    pub fn omit_running_recoveries(mut self, reverted_groups: &BTreeSet<GroupId>) -> Option<Self> {
        let needs_restart =
            |group: &GroupId| reverted_groups.contains(group) || !self.cluster.has_running_recovery(*group);
        self.sources.keys().any(needs_restart).then_some(())?;
        // While the register of the map is blocked, only a new generation of its group can change the map.
        self.sources.retain(|group, _| *group == SYSTEM_GROUP || needs_restart(group));
        Some(self)
    }

    /// Returns whether the register of the map is blocked too, so that the new map takes effect without a write.
    pub fn bypasses_register(&self) -> bool {
        self.sources.contains_key(&SYSTEM_GROUP)
    }

    /// An acknowledged revocation is on three voters of every group, so three intact replicas of any group include it.
    pub fn may_lose_revocations(&self) -> bool {
        let ClusterInventory { map, inventories, .. } = &self.cluster;
        map.iterate_groups().all(|(group, _)| {
            let holders = (inventories.iter())
                .filter_map(|(node, inventory)| Some((*node, inventory.find_mergeable(map, group)?)));
            count_intact_seats(map, group, &holders.collect()) < QUORUM_SIZE
        })
    }

    /// Returns whether the recovery invalidates all earlier tokens except admin tokens.
    pub fn ends_issued_tokens(&self) -> bool {
        self.cluster.map.cluster_version >= ClusterVersion::V8 && self.may_lose_revocations()
    }

    /// Returns a later version of `current` in which the groups start the random `generation`.
    ///
    /// The surviving map may be far older than one that only a lost disk holds. A version in the next range
    /// exceeds that of every map whose `lineage` is a prefix of the new one. No other map is comparable with it.
    pub fn edit_map(&self, current: &ClusterMap, generation: u64) -> Result<ClusterMap> {
        let ClusterInventory { map: planned, inventories, lost_nodes } = &self.cluster;
        if self.sources.keys().any(|id| current.get_group(*id) != planned.get_group(*id)) {
            return Err(MembershipError::Conflict(
                "the seats of a blocked group changed during the recovery".into(),
            ));
        }
        let map = lost_nodes
            .iter()
            .try_fold(current.clone(), |map, node| map.declare_node_lost(*node)?.replace_node(*node))?;
        let mut map = inventories.values().fold(map, |map, inventory| inventory.register_node(map));
        for &group in self.sources.keys() {
            let is_complete = |node: &NodeId| {
                let held =
                    inventories.get(node).and_then(|inventory| inventory.find_mergeable(planned, group));
                held.is_some_and(|held| held.is_intact() && held.missing_repositories.is_empty())
            };
            map.salvage_nodes
                .extend(current.list_members(group).into_iter().filter(|node| !is_complete(node)));
        }
        if self.ends_issued_tokens() {
            map.token_generation = generation;
        }
        let mut version = map.version + 1;
        if self.bypasses_register() {
            let promised_versions = inventories.values().map(|inventory| inventory.promised_version);
            let range_index = promised_versions.fold(version, u64::max) / VERSION_RANGE_LENGTH + 1;
            // The offset separates the epochs of independent recoveries.
            version = range_index * VERSION_RANGE_LENGTH + generation % (VERSION_RANGE_LENGTH / 2);
            map.lineage.push(generation);
            map.bypass_version = version;
        }
        Ok(map.recover_groups(&self.sources, version, generation)?)
    }
}
