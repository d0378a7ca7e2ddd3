//! The immutable snapshot of the state that requests read.

use std::collections::BTreeMap;

use refquorum_placement::{ClusterMap, Move};
use refquorum_types::{Epoch, Group, GroupId, NodeId, RepositoryId};

use crate::{GroupSet, Phase, SYSTEM_GROUP, State};

pub struct View {
    pub(crate) node_id: NodeId,
    pub revision: u64,
    pub state: State,
    /// The epoch of the latest recovery of any group.
    pub recovery_epoch: Option<Epoch>,
    /// Whether the map names this node with its current storage, and no shutdown ticket is pending.
    is_registered: bool,
    pub voting_groups: GroupSet,
    /// Those of `voting_groups` that have missing repositories.
    pub partial_groups: GroupSet,
    /// The groups in which this node has a seat but does not vote.
    pub joining_groups: GroupSet,
    /// The groups in which this node can supply its successor by itself.
    pub released_groups: GroupSet,
    /// The groups in which this node is the destination of a pending move, before and after its first pass.
    pub preparing_groups: GroupSet,
    pub prepared_groups: GroupSet,
    seat_hashes: BTreeMap<NodeId, u64>,
}

/// Returns for each occupant a hash of its groups, and of the epochs in which it began to occupy their seats.
fn compute_seat_hashes(map: &ClusterMap) -> BTreeMap<NodeId, u64> {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut hashes = BTreeMap::new();
    for (id, group) in map.iterate_groups() {
        for seat in &group.seats {
            let hash: &mut u64 = hashes.entry(seat.node).or_default();
            for number in [u64::from(id.0), seat.since_epoch.0] {
                *hash = (hash.rotate_left(23) ^ !number).wrapping_mul(MULTIPLIER);
            }
        }
    }
    hashes
}

impl View {
    /// With `is_suspended`, the node does not vote, because a rollback is known but not yet recorded in `state`.
    pub fn new(node_id: NodeId, revision: u64, state: State, is_suspended: bool) -> Self {
        let map = state.map.clone();
        let node = map.as_ref().and_then(|map| map.get_node(node_id));
        let mut view = Self {
            node_id,
            revision,
            is_registered: !is_suspended
                && !state.has_pending_ticket()
                && node.is_some_and(|node| node.storage_id == state.identity.storage_id),
            recovery_epoch: map
                .iter()
                .flat_map(|map| map.recoveries.values())
                .map(|recovery| recovery.epoch)
                .max(),
            state,
            voting_groups: GroupSet::default(),
            partial_groups: GroupSet::default(),
            joining_groups: GroupSet::default(),
            released_groups: GroupSet::default(),
            preparing_groups: GroupSet::default(),
            prepared_groups: GroupSet::default(),
            seat_hashes: map.as_deref().map(compute_seat_hashes).unwrap_or_default(),
        };
        map.iter().flat_map(|map| map.iterate_groups()).for_each(|(group, _)| view.classify_group(group));
        view
    }

    fn classify_group(&mut self, group: GroupId) {
        let occupancy = self.state.get_verified_occupancy(group).filter(|_| self.can_vote_in(group));
        let is_incoming = self.is_incoming(group);
        let since_epoch = self.find_since_epoch(group, self.node_id);
        let groups = match (since_epoch, occupancy.map(|own| (own.phase, own.since_epoch))) {
            (Some(expected), Some((Phase::Complete, actual))) if expected == actual => {
                if occupancy.is_some_and(|own| !own.missing_repositories.is_empty()) {
                    self.partial_groups.insert_group(group);
                }
                &mut self.voting_groups
            }
            (Some(_), _) => &mut self.joining_groups,
            (None, Some((Phase::Prepared, _))) if is_incoming => &mut self.prepared_groups,
            (None, _) if is_incoming => &mut self.preparing_groups,
            (None, Some((Phase::Released { .. }, _))) => &mut self.released_groups,
            (None, _) => return,
        };
        groups.insert_group(group);
    }

    pub(crate) fn get_seat_hash(&self, node: NodeId) -> u64 {
        self.seat_hashes.get(&node).copied().unwrap_or_default()
    }

    /// Returns whether the node votes in the seats that it has finished copying.
    pub fn can_vote(&self) -> bool {
        self.is_registered
    }

    pub(crate) fn can_vote_in(&self, group: GroupId) -> bool {
        let awaits_restart = group == SYSTEM_GROUP
            && self.state.restart.is_pending()
            && self.find_since_epoch(group, self.node_id).is_some();
        self.is_registered && !awaits_restart
    }

    fn is_incoming(&self, group: GroupId) -> bool {
        self.get_pending_move(group).is_some_and(|pending| pending.to == self.node_id)
    }

    /// Iterates over the groups whose data this node holds without a seat or a pending move.
    pub fn iterate_retained_groups(&self) -> impl Iterator<Item = GroupId> {
        let groups = self.state.occupancies.keys().copied();
        groups.filter(|group| {
            self.find_since_epoch(*group, self.node_id).is_none() && !self.is_incoming(*group)
        })
    }

    /// Iterates over the repositories for which this node does not vote although it votes in their groups.
    pub fn iterate_missing_repositories(&self) -> impl Iterator<Item = &RepositoryId> {
        self.partial_groups
            .iterate_groups()
            .flat_map(|group| self.state.occupancies[&group].missing_repositories.iter())
    }

    pub fn get_pending_move(&self, group: GroupId) -> Option<&Move> {
        self.state.map.as_ref()?.pending_moves.get(&group)
    }

    pub fn get_group(&self, group: GroupId) -> Option<&Group> {
        self.state.map.as_ref()?.get_group(group)
    }

    pub fn get_voting_group(&self, group: GroupId) -> Option<&Group> {
        self.get_group(group).filter(|_| self.voting_groups.contains_group(group))
    }

    /// Returns the seats of `repository` if this node votes for it.
    pub fn get_voting_seats(&self, repository: &RepositoryId) -> Option<&Group> {
        let group = repository.group;
        let is_missing = self.partial_groups.contains_group(group)
            && self.state.occupancies[&group].missing_repositories.contains(repository);
        self.get_voting_group(group).filter(|_| !is_missing)
    }

    /// Like [`Self::get_voting_seats`], but includes the missing repositories whose registers are merged.
    pub fn get_acceptor_seats(&self, repository: &RepositoryId) -> Option<&Group> {
        let group = repository.group;
        self.get_voting_seats(repository).or_else(|| {
            self.get_voting_group(group)
                .filter(|_| self.state.occupancies[&group].acceptor_repositories.contains(repository))
        })
    }

    /// Returns the epoch in which `node` began to occupy its seat in `group`.
    pub fn find_since_epoch(&self, group: GroupId, node: NodeId) -> Option<Epoch> {
        let group = self.get_group(group)?;
        Some(group.seats[group.find_seat(node)?].since_epoch)
    }
}
