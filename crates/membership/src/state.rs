//! The durable membership state of a node, and its transitions at a start and at the adoption of a map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use refquorum_placement::ClusterMap;
use refquorum_types::{Epoch, GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::{Continuity, Declaration, Founding, Mark, RestartState, Revocations, TicketState};

/// The identity of the data directory. It lasts as long as the node can prove that it has lost no vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub storage_id: u64,
    /// Set once an adopted map has named `storage_id`.
    pub is_registered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The data of the group is partial: it is being copied or removed.
    Incomplete,
    Complete,
    /// Complete, and the seat passed directly to the occupancy that began in `successor_epoch`.
    Released {
        successor_epoch: Epoch,
    },
    /// The first pass of a pending move is complete.
    Prepared,
    /// The data was complete, but a mark proves that later votes are missing.
    RolledBack,
    /// The data is one of the inputs from which a recovery starts its generation.
    RecoverySource,
}

/// Describes the data that a node holds of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupancy {
    /// If this is not the node's current storage id, the data is unverified.
    pub storage_id: u64,
    /// For a pending move, the epoch in which the copy began.
    pub since_epoch: Epoch,
    pub phase: Phase,
    /// That of the group's latest recovery when the copy began, or 0.
    #[serde(with = "refquorum_types::added_field")]
    pub generation: u64,
    /// The repositories that the copy could not read. The node does not vote for them.
    #[serde(with = "refquorum_types::added_field")]
    pub missing_repositories: BTreeSet<RepositoryId>,
    /// Those of `missing_repositories` of which the node still has the intact replica of its previous occupancy.
    #[serde(with = "refquorum_types::added_field")]
    pub unmerged_repositories: BTreeSet<RepositoryId>,
    /// The seat whose ref history the data includes, up to the versions of its registers. Seats with equal registers
    /// can have different histories, because a catch-up copies none.
    #[serde(with = "refquorum_types::added_field")]
    pub seat_index: Option<usize>,
    /// A version of the map that names `storage_id`, or 0.
    #[serde(with = "refquorum_types::added_field")]
    pub map_version: u64,
    /// Those of `missing_repositories` whose data is still an input of the recovery, but no intact replica.
    #[serde(with = "refquorum_types::added_field")]
    pub input_repositories: BTreeSet<RepositoryId>,
    /// Those of `unmerged_repositories` whose registers and votes are merged, but whose objects or history did not
    /// fit. The node is an acceptor for them, so that they can be deleted.
    #[serde(with = "refquorum_types::added_field")]
    pub acceptor_repositories: BTreeSet<RepositoryId>,
}

impl Occupancy {
    pub fn new(storage_id: u64, since_epoch: Epoch, phase: Phase, generation: u64) -> Self {
        let (missing_repositories, unmerged_repositories, seat_index) = Default::default();
        Self {
            storage_id,
            since_epoch,
            phase,
            generation,
            missing_repositories,
            unmerged_repositories,
            seat_index,
            map_version: 0,
            input_repositories: BTreeSet::new(),
            acceptor_repositories: BTreeSet::new(),
        }
    }

    /// Returns whether this data of `repository` is an input of the recovery that no merge has completed.
    pub fn has_recovery_input(&self, repository: &RepositoryId) -> bool {
        self.phase == Phase::RecoverySource
            || (self.is_intact() && self.input_repositories.contains(repository))
    }

    /// Returns whether a merge from all members may count this data for `repository`.
    pub fn has_repository(&self, repository: &RepositoryId) -> bool {
        !self.missing_repositories.contains(repository) || self.unmerged_repositories.contains(repository)
    }

    /// Returns whether the node may have voted with this data, and is not known to have lost any of it.
    pub fn is_intact(&self) -> bool {
        matches!(self.phase, Phase::Complete | Phase::Released { .. })
    }

    /// Returns whether this data should contain `mark`, which is of its storage or of a later one. The mark of an
    /// earlier storage may be absent, because the merge has made up for it.
    fn should_contain(&self, mark: &Mark) -> bool {
        self.storage_id == mark.storage_id || self.map_version < mark.map_version
    }

    /// Returns whether a recovery of `group` has excluded this data. It may hold other updates under the same
    /// versions, and must never be merged.
    pub fn is_obsolete(&self, map: &ClusterMap, group: GroupId) -> bool {
        let recovery = map.recoveries.get(&group);
        self.generation != recovery.map_or(0, |recovery| recovery.generation)
            || recovery.is_some_and(|recovery| self.since_epoch < recovery.epoch)
    }
}

/// Each method that takes a `random_id` uses it if the node needs a new storage id.
#[derive(Clone, Default)]
pub struct State {
    pub identity: Identity,
    pub founding: Founding,
    pub map: Option<Arc<ClusterMap>>,
    pub revocations: Arc<Revocations>,
    pub occupancies: BTreeMap<GroupId, Occupancy>,
    pub restart: RestartState,
    /// The declarations that are pending under `map`.
    pub declarations: BTreeSet<Declaration>,
    /// The generations of the recoveries to which this data directory has reported its data.
    pub reported_generations: BTreeSet<u64>,
    pub tickets: TicketState,
}

impl State {
    pub fn get_map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Returns the occupancy of `group` if it belongs to the current storage.
    pub fn get_verified_occupancy(&self, group: GroupId) -> Option<&Occupancy> {
        self.get_mergeable_occupancy(group).filter(|own| own.storage_id == self.identity.storage_id)
    }

    /// Returns the occupancy of `group` unless it is obsolete.
    pub fn get_mergeable_occupancy(&self, group: GroupId) -> Option<&Occupancy> {
        let map = self.map.as_ref()?;
        self.occupancies.get(&group).filter(|own| !own.is_obsolete(map, group))
    }

    pub fn has_obsolete_data(&self, group: GroupId) -> bool {
        self.occupancies.contains_key(&group) && self.get_mergeable_occupancy(group).is_none()
    }

    /// Makes this node a new occupant of all its seats. It keeps its data as a source for the merges.
    pub(crate) fn replace_identity(&mut self, random_id: u64) {
        self.identity = Identity { storage_id: random_id, is_registered: false };
        self.tickets = TicketState::default();
    }

    pub fn handle_start(&mut self, node_id: NodeId, continuity: Continuity, random_id: u64) {
        // A crash may have lost the records that follow an adopted map.
        let node = self.map.as_ref().and_then(|map| map.get_node(node_id));
        self.identity.is_registered |= node.is_some_and(|node| node.storage_id == self.identity.storage_id);
        self.restart.handle_adoption(self.get_map_version());
        self.remove_ended_declarations();
        if self.identity.is_registered {
            self.founding = Founding::Joined;
        }
        if continuity == Continuity::RolledBack {
            self.mark_rolled_back(|_| true);
            self.forbid_founding();
        }
        self.remove_outdated_ticket();
        let awaits_redemption = continuity == Continuity::Unverified && self.has_pending_ticket();
        if continuity != Continuity::Verified && !awaits_redemption {
            self.replace_identity(random_id);
        }
    }

    /// Handles a peer's `mark` that the data directory lacks.
    pub fn handle_rollback(&mut self, mark: &Mark, random_id: u64) {
        self.mark_rolled_back(|own| own.should_contain(mark));
        if self.identity.storage_id == mark.storage_id {
            self.replace_identity(random_id);
        }
    }

    /// Returns whether [`Self::handle_rollback`] would change anything.
    pub(crate) fn relies_on_mark(&self, mark: &Mark) -> bool {
        self.identity.storage_id == mark.storage_id
            || self.occupancies.values().any(|own| own.should_contain(mark) && own.is_intact())
    }

    fn mark_rolled_back(&mut self, is_affected: impl Fn(&Occupancy) -> bool) {
        for own in self.occupancies.values_mut().filter(|own| own.is_intact() && is_affected(own)) {
            own.phase = Phase::RolledBack;
        }
    }

    /// Returns whether the node has a map, but has neither registered in its cluster nor any data of it.
    pub fn can_leave_cluster(&self) -> bool {
        self.map.is_some() && self.founding != Founding::Joined && self.occupancies.is_empty()
    }

    /// Handles a voter of another cluster. An empty node may have fetched its map from a disk of a former cluster.
    pub fn handle_foreign_voter(&mut self, random_id: u64) {
        if self.can_leave_cluster() {
            *self = Self::default();
            self.replace_identity(random_id);
        }
    }

    /// Adopts `map`, which is newer and of the same cluster.
    pub(crate) fn adopt_map(&mut self, node_id: NodeId, map: Arc<ClusterMap>, random_id: u64) {
        // A recovery identifies its sources by storage id, which all images with a ticket share.
        let list_generations =
            |map: &ClusterMap| Vec::from_iter(map.recoveries.values().map(|recovery| recovery.generation));
        if self.map.as_deref().map(list_generations) != Some(list_generations(&map)) {
            self.discard_ticket(random_id);
        }
        self.finish_founding(node_id, &map);
        self.release_seats(node_id, &map);
        self.enter_generations(node_id, &map);
        match map.get_node(node_id).map(|node| node.storage_id == self.identity.storage_id) {
            Some(true) if map.lost_nodes.contains(&node_id) => {
                tracing::warn!("this node was declared lost; merging from the peers before it votes again");
                self.replace_identity(random_id);
            }
            Some(true) => (self.identity.is_registered, self.founding) = (true, Founding::Joined),
            Some(false) if self.identity.is_registered => {
                tracing::error!("the cluster map names a later disk of this node; rebuilding from the peers");
                self.replace_identity(random_id);
            }
            None if self.founding == Founding::Joined => {
                tracing::warn!(
                    "this node was removed from the cluster; to add it again, erase its data directory and run `refquorum cluster activate`"
                );
            }
            _ => {}
        }
        self.restart.handle_adoption(map.version);
        self.map = Some(map);
    }

    pub(crate) fn remove_ended_declarations(&mut self) {
        self.declarations
            .retain(|declaration| self.map.as_ref().is_some_and(|map| declaration.is_pending(map)));
    }

    fn release_seats(&mut self, node_id: NodeId, map: &ClusterMap) {
        for (id, old) in self.map.iter().flat_map(|old| old.iterate_groups_of_node(node_id)) {
            let (Some(seat_index), Some(new)) = (old.find_seat(node_id), map.get_group(id)) else { continue };
            let successor = new.seats[seat_index];
            if let Some(own) = self.occupancies.get_mut(&id)
                && (own.phase, own.since_epoch) == (Phase::Complete, old.seats[seat_index].since_epoch)
                && successor.node != node_id
                && successor.since_epoch.0 == old.epoch.0 + 1
            {
                own.phase = Phase::Released { successor_epoch: successor.since_epoch };
            }
        }
    }

    /// Carries the data over into the generations of which this data directory is a source, also after a reboot. An
    /// earlier copy of it has another storage id and has not reported to the recovery, so its data becomes obsolete.
    fn enter_generations(&mut self, node_id: NodeId, map: &ClusterMap) {
        let storage_id = self.identity.storage_id;
        for (&group, recovery) in &map.recoveries {
            if let Some(own) = self.occupancies.get_mut(&group)
                && own.is_obsolete(map, group)
                && let Some(sources) = &recovery.sources
                && (sources.get(&node_id) == Some(&storage_id)
                    || (sources.contains_key(&node_id)
                        && self.reported_generations.contains(&recovery.generation)))
            {
                *own = Occupancy::new(storage_id, recovery.epoch, Phase::RecoverySource, recovery.generation);
            }
        }
    }
}
