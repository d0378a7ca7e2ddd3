//! From which nodes the new occupant of a seat merges, and when their data is enough.

use std::collections::BTreeMap;

use refquorum_placement::ClusterMap;
use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::{CopyKind, CopyTask, MembershipError, Occupancy, PeerObserver, Phase, Result, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceRole {
    /// One of at least three voters of other seats.
    Voter,
    /// The previous occupant of the caller's seat, whose data is verified.
    Predecessor,
    /// One of all members that are not lost, with whatever data it has.
    Member,
}

/// What the caller of an export assumes about its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceAssumption {
    pub group: GroupId,
    cluster_id: u64,
    generation: u64,
    /// The epoch since which the caller has occupied its seat, or `None` for the destination of a pending move.
    pub since_epoch: Option<Epoch>,
    /// The epoch since which the source has occupied its seat.
    source_epoch: Option<Epoch>,
    role: SourceRole,
}

impl SourceAssumption {
    /// Runs on the source, before and after it reads its data. Returns the occupancy to which that data belongs.
    /// With `None`, the source must export nothing.
    pub fn check_source<'a>(&self, view: &'a View, caller: NodeId) -> Result<Option<&'a Occupancy>> {
        let (group, state) = (self.group, &view.state);
        let is_same_generation = state.map.as_ref().is_some_and(|map| {
            map.cluster_id == self.cluster_id
                && map.recoveries.get(&group).map_or(0, |recovery| recovery.generation) == self.generation
        });
        let is_destination = view.get_pending_move(group).is_some_and(|pending| pending.to == caller);
        let has_role = match self.role {
            SourceRole::Voter => {
                view.voting_groups.contains_group(group)
                    && view.find_since_epoch(group, view.node_id) == self.source_epoch
            }
            SourceRole::Predecessor => {
                let expected = self.since_epoch.map(|successor_epoch| Phase::Released { successor_epoch });
                view.released_groups.contains_group(group)
                    && state.get_verified_occupancy(group).map(|own| own.phase) == expected
            }
            SourceRole::Member => true,
        };
        if is_same_generation
            && has_role
            && view.find_since_epoch(group, caller) == self.since_epoch
            && (self.since_epoch.is_some() || is_destination)
        {
            return Ok(state.get_mergeable_occupancy(group));
        }
        let map_version = state.get_map_version();
        Err(MembershipError::Conflict(format!("{self:?} does not hold under map_version={map_version}")))
    }
}

/// The nodes from which one page of a copy is merged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sources {
    pub role: SourceRole,
    /// Never includes this node.
    pub assumptions: Vec<(NodeId, SourceAssumption)>,
    group: GroupId,
}

impl Sources {
    /// Returns whether the merge reaches every acknowledged update of `repository`, or with `None` of every
    /// repository that is missing nowhere. `occupancies` has the result of each assumption's check, and `view` a map
    /// that is at least as new as those of the sources.
    pub fn is_sufficient(
        &self,
        view: &View,
        occupancies: &[Option<Occupancy>],
        repository: Option<&RepositoryId>,
    ) -> bool {
        let Some(map) = &view.state.map else { return false };
        let nodes = self.assumptions.iter().map(|(node, _)| *node);
        let own = view.state.get_mergeable_occupancy(self.group).filter(|_| self.role == SourceRole::Member);
        let holders: BTreeMap<NodeId, &Occupancy> =
            (nodes.clone().zip(occupancies.iter().map(Option::as_ref)))
                .chain([(view.node_id, own)])
                .filter_map(|(node, occupancy)| Some((node, occupancy?)))
                .collect();
        let is_complete =
            |held: &&&Occupancy| repository.is_none_or(|id| !held.missing_repositories.contains(id));
        match self.role {
            SourceRole::Voter => holders.values().filter(is_complete).count() >= QUORUM_SIZE,
            SourceRole::Predecessor => holders.values().any(|held| is_complete(&held)),
            SourceRole::Member => {
                // The map may have changed since the selection.
                let is_heard = |member| member == view.node_id || nodes.clone().any(|node| node == member);
                let mut replicas = holders.clone();
                replicas.retain(|_, held| repository.is_none_or(|id| held.has_repository(id)));
                let intact_nodes = list_intact_holders(map, self.group, &replicas);
                map.has_required_members(self.group, is_heard, |node| intact_nodes.contains(&node))
                    && has_sufficient_data(map, self.group, &holders, repository)
            }
        }
    }
}

/// Returns the number of seats of `group` for which a distinct one of `holders` has an intact replica. An occupant
/// whose copy of the seat never completed does not substitute for its predecessor.
pub(crate) fn count_intact_seats(
    map: &ClusterMap,
    group: GroupId,
    holders: &BTreeMap<NodeId, &Occupancy>,
) -> usize {
    list_intact_holders(map, group, holders).len()
}

pub(crate) fn list_intact_holders(
    map: &ClusterMap,
    group: GroupId,
    holders: &BTreeMap<NodeId, &Occupancy>,
) -> Vec<NodeId> {
    let mut counted_nodes = Vec::new();
    for (seat_index, seat) in map.groups[group.0 as usize].seats.iter().enumerate() {
        let predecessors = map.get_predecessors(group).iter().filter(|old| old.seat_index == seat_index);
        let nodes = predecessors.clone().map(|old| old.node).chain([seat.node]);
        let first_epochs = [Epoch::default()].into_iter().chain(predecessors.map(|old| old.successor_epoch));
        let holder = nodes.zip(first_epochs).find(|(node, first_epoch)| {
            !counted_nodes.contains(node)
                && holders.get(node).is_some_and(|held| held.is_intact() && held.since_epoch >= *first_epoch)
        });
        counted_nodes.extend(holder.map(|(node, _)| node));
    }
    counted_nodes
}

/// Returns whether `holders` have three intact replicas, or all the data from which a recovery starts. With `None`,
/// that applies to every repository that is missing nowhere.
pub(crate) fn has_sufficient_data(
    map: &ClusterMap,
    group: GroupId,
    holders: &BTreeMap<NodeId, &Occupancy>,
    repository: Option<&RepositoryId>,
) -> bool {
    let has_repository = |held: &Occupancy| repository.is_none_or(|id| held.has_repository(id));
    let has_input = |node| {
        holders.get(node).is_some_and(|held| {
            held.phase == Phase::RecoverySource
                || (held.is_intact() && has_repository(held))
                || repository.is_some_and(|id| held.has_recovery_input(id))
        })
    };
    let mut replicas = holders.clone();
    replicas.retain(|_, held| has_repository(held));
    let recovery_sources = map.recoveries.get(&group).and_then(|recovery| recovery.sources.as_ref());
    count_intact_seats(map, group, &replicas) >= QUORUM_SIZE
        || recovery_sources.is_some_and(|sources| sources.keys().all(has_input))
}

impl View {
    /// Returns whether this node's data of `repository` counts as the intact replica of a seat.
    pub fn has_intact_replica(&self, repository: &RepositoryId) -> bool {
        let own =
            self.state.get_mergeable_occupancy(repository.group).filter(|own| own.has_repository(repository));
        let holders = own.map(|own| (self.node_id, own)).into_iter().collect();
        self.state.map.as_ref().is_some_and(|map| count_intact_seats(map, repository.group, &holders) > 0)
    }

    /// Returns the first three of `voters`, or else the previous occupant of this node's seat, or else all members.
    /// `voters` are the other reachable voters of the group, best first.
    pub fn select_sources(
        &self,
        peers: &impl PeerObserver,
        task: &CopyTask,
        voters: &[NodeId],
    ) -> Option<Sources> {
        let (map, group) = (self.state.map.as_ref()?, task.group);
        let since_epoch = (task.kind != CopyKind::FirstPass).then_some(task.result.since_epoch);
        let build_sources = |role, nodes: &[NodeId]| {
            let (cluster_id, generation) = (map.cluster_id, task.result.generation);
            let assumptions = nodes.iter().map(|&node| {
                let source_epoch = self.find_since_epoch(group, node);
                (node, SourceAssumption { group, cluster_id, generation, since_epoch, source_epoch, role })
            });
            Sources { role, assumptions: assumptions.collect(), group }
        };
        let select_members = || {
            let mut reachable = Vec::from_iter(map.list_members(group));
            reachable.retain(|node| *node != self.node_id && self.is_reachable(peers, *node));
            let is_complete =
                map.has_required_members(group, |node| self.is_reachable(peers, node), |_| true);
            (is_complete && !reachable.is_empty()).then(|| build_sources(SourceRole::Member, &reachable))
        };
        let select_voters =
            |count| (voters.len() >= QUORUM_SIZE).then(|| build_sources(SourceRole::Voter, &voters[..count]));
        let select_predecessor = || {
            let predecessor = map.get_predecessors(group).iter().find(|old| {
                Some(old.successor_epoch) == since_epoch
                    && peers.test_peer(old.node, |report| report.released_groups.contains_group(group))
            });
            predecessor.map(|old| build_sources(SourceRole::Predecessor, &[old.node]))
        };
        match task.kind {
            CopyKind::FirstPass => select_voters(QUORUM_SIZE),
            CopyKind::Seat => select_voters(QUORUM_SIZE).or_else(select_predecessor).or_else(select_members),
            // Any node may be the only one that can read the repository, and others may lack it too.
            CopyKind::MissingRepositories => select_members().or_else(|| select_voters(voters.len())),
        }
    }
}
