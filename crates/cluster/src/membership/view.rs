//! The membership state of a node, and the immutable snapshot of it that requests read.

use std::collections::BTreeMap;
use std::sync::Arc;

use refquorum_placement::{ClusterMap, Move, Recovery};
use refquorum_types::{Epoch, Group, GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::revocation::Revocations;

/// The identity of the data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    pub storage_id: u64,
    /// Set once an adopted map has named `storage_id`. If a later map names another, this is an old copy.
    pub is_registered: bool,
}

impl Identity {
    pub const FOUNDER: Self = Self { storage_id: 0, is_registered: true };

    pub fn generate_random() -> Self {
        Self { storage_id: rand::random_range(1..=u64::MAX), is_registered: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    /// The data of the group is partial: it is being copied or removed.
    Incomplete,
    Complete,
    /// The seat passed directly to the occupancy that began in `successor_epoch`, and the data is unchanged.
    Released {
        successor_epoch: Epoch,
    },
    /// The first pass of a pending move is complete.
    Prepared,
}

/// The latest occupancy of a group for which this node may hold data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Occupancy {
    pub storage_id: u64,
    /// For a pending move, the epoch in which the copy began.
    pub since_epoch: Epoch,
    pub phase: Phase,
}

#[derive(Clone)]
pub(super) struct State {
    pub identity: Identity,
    /// Whether the peers' marks have been compared since the start. This is the only field that is not stored.
    pub is_verified: bool,
    pub map: Option<Arc<ClusterMap>>,
    pub revocations: Arc<Revocations>,
    pub occupancies: BTreeMap<GroupId, Occupancy>,
}

impl State {
    pub fn get_map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Returns the occupancy of `group` if it belongs to the current storage.
    pub fn get_occupancy(&self, group: GroupId) -> Option<Occupancy> {
        self.occupancies.get(&group).copied().filter(|other| other.storage_id == self.identity.storage_id)
    }

    /// Makes this node a new occupant of all its seats. It keeps its data, which shortens the copies.
    pub fn replace_identity(&mut self) {
        // No peer can have a mark of the new storage id.
        (self.identity, self.is_verified) = (Identity::generate_random(), true);
    }

    /// Adopts `map`, which is newer and of the same cluster.
    pub fn adopt_map(&mut self, node_id: NodeId, map: Arc<ClusterMap>) {
        for (id, old) in self.map.iter().flat_map(|old| old.iterate_groups_of_node(node_id)) {
            let (Some(seat_index), Some(new)) = (old.find_seat(node_id), map.get_group(id)) else { continue };
            let successor = new.seats[seat_index];
            if let Some(occupancy) = self.occupancies.get_mut(&id)
                && (occupancy.phase, occupancy.since_epoch)
                    == (Phase::Complete, old.seats[seat_index].since_epoch)
                && successor.node != node_id
                && successor.since_epoch.0 == old.epoch.0 + 1
            {
                occupancy.phase = Phase::Released { successor_epoch: successor.since_epoch };
            }
        }
        match map.get_node(node_id) {
            Some(node) if node.storage_id == self.identity.storage_id => self.identity.is_registered = true,
            Some(_) if self.identity.is_registered => {
                tracing::error!("the cluster map names a later disk of this node; rebuilding from the peers");
                self.replace_identity();
            }
            None if self.identity.is_registered => {
                tracing::warn!(
                    "this node was removed from the cluster; erase its data directory to add it again"
                );
            }
            _ => {}
        }
        self.map = Some(map);
    }
}

/// A bitmap of groups, without trailing zero bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GroupSet(Vec<u8>);

impl GroupSet {
    fn insert_group(&mut self, group: GroupId) {
        let index = group.0 as usize / 8;
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] |= 1 << (group.0 % 8);
    }

    pub fn contains_group(&self, group: GroupId) -> bool {
        self.0.get(group.0 as usize / 8).is_some_and(|byte| byte & (1 << (group.0 % 8)) != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_groups(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = GroupId> {
        let bytes = (0..).step_by(8).zip(&self.0).filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(first, _)| first..first + 8).map(GroupId).filter(|group| self.contains_group(*group))
    }
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<I: IntoIterator<Item = GroupId>>(groups: I) -> Self {
        let mut set = Self::default();
        groups.into_iter().for_each(|group| set.insert_group(group));
        set
    }
}

pub(super) struct View {
    node_id: NodeId,
    pub revision: u64,
    pub state: State,
    /// Whether the map names this node with its current storage.
    pub is_member: bool,
    pub voting_groups: GroupSet,
    /// The groups in which this node has a seat whose copy is not complete.
    pub joining_groups: GroupSet,
    /// The groups in which this node can supply its successor by itself.
    pub released_groups: GroupSet,
    /// The groups in which this node is the destination of a pending move, before and after its first pass.
    pub preparing_groups: GroupSet,
    pub prepared_groups: GroupSet,
}

impl View {
    pub fn new(node_id: NodeId, revision: u64, state: State) -> Self {
        let node = state.map.as_ref().and_then(|map| map.get_node(node_id));
        let is_member = node.is_some_and(|node| node.storage_id == state.identity.storage_id);
        let [
            mut voting_groups,
            mut joining_groups,
            mut released_groups,
            mut preparing_groups,
            mut prepared_groups,
        ] = <[GroupSet; 5]>::default();
        let pending_moves = state.map.iter().flat_map(|map| map.pending_moves.values());
        let incoming_groups: GroupSet =
            pending_moves.filter(|pending| pending.to == node_id).map(|pending| pending.group).collect();
        for (id, group) in state.map.iter().flat_map(|map| map.iterate_groups()) {
            let since_epoch = group.find_seat(node_id).map(|index| group.seats[index].since_epoch);
            let occupancy = state.get_occupancy(id).filter(|_| is_member);
            let is_incoming = incoming_groups.contains_group(id);
            let groups = match (since_epoch, occupancy.map(|own| (own.phase, own.since_epoch))) {
                (Some(expected), Some((Phase::Complete, actual))) if expected == actual => &mut voting_groups,
                (Some(_), _) => &mut joining_groups,
                (None, Some((Phase::Prepared, _))) if is_incoming => &mut prepared_groups,
                (None, _) if is_incoming => &mut preparing_groups,
                (None, Some((Phase::Released { .. }, _))) => &mut released_groups,
                (None, _) => continue,
            };
            groups.insert_group(id);
        }
        if !state.is_verified {
            (voting_groups, released_groups) = Default::default();
        }
        Self {
            node_id,
            revision,
            state,
            is_member,
            voting_groups,
            joining_groups,
            released_groups,
            preparing_groups,
            prepared_groups,
        }
    }

    /// Returns the groups in which this node does not vote although it has a seat, or will under a later map.
    pub fn collect_nonvoting_groups(&self) -> GroupSet {
        let sets = [&self.joining_groups, &self.preparing_groups, &self.prepared_groups];
        sets.into_iter().flat_map(GroupSet::iterate_groups).collect()
    }

    /// Iterates over the groups whose data this node holds without a seat or a pending move.
    pub fn iterate_retained_groups(&self) -> impl Iterator<Item = GroupId> {
        self.state.occupancies.keys().copied().filter(|group| {
            self.find_since_epoch(*group, self.node_id).is_none()
                && self.get_pending_move(*group).is_none_or(|pending| pending.to != self.node_id)
        })
    }

    /// Returns whether a recovery of `group` has excluded the data that this node holds of it.
    pub fn has_obsolete_data(&self, group: GroupId) -> bool {
        let pair = self.state.map.as_ref().zip(self.state.occupancies.get(&group));
        pair.is_some_and(|(map, own)| map.is_data_obsolete(group, self.node_id, own.since_epoch))
    }

    pub fn get_pending_move(&self, group: GroupId) -> Option<&Move> {
        self.state.map.as_ref()?.pending_moves.get(&group)
    }

    /// Returns the recovery with which `node` began to occupy its seat in `group`.
    pub fn find_recovery(&self, group: GroupId, node: NodeId) -> Option<&Recovery> {
        let recovery = self.state.map.as_ref()?.recoveries.get(&group)?;
        (self.find_since_epoch(group, node) == Some(recovery.epoch)).then_some(recovery)
    }

    pub fn can_vote(&self) -> bool {
        self.is_member && self.state.is_verified
    }

    pub fn get_group(&self, group: GroupId) -> Option<&Group> {
        self.state.map.as_ref()?.get_group(group)
    }

    pub fn get_voting_group(&self, group: GroupId) -> Option<&Group> {
        self.get_group(group).filter(|_| self.voting_groups.contains_group(group))
    }

    /// Returns the epoch in which `node` began to occupy its seat in `group`.
    pub fn find_since_epoch(&self, group: GroupId, node: NodeId) -> Option<Epoch> {
        let group = self.get_group(group)?;
        Some(group.seats[group.find_seat(node)?].since_epoch)
    }
}

#[cfg(test)]
mod tests {
    use refquorum_placement::{INITIAL_EPOCH, NodeDescription};

    use super::*;

    const GROUP: GroupId = GroupId(0);

    fn describe_node(name: &str) -> NodeDescription {
        NodeDescription { name: name.into(), site: "east".into(), peer_address: "host:1".into(), weight: 1 }
    }

    /// Returns the state of the founder "a" in a cluster with one group and the spare nodes "x" and "y".
    fn create_founder() -> (NodeId, State, ClusterMap) {
        let map = ClusterMap::create_initial(["a", "b", "c", "d", "e"].map(describe_node).into(), 1).unwrap();
        let map = map.add_node(describe_node("x"), 1).unwrap().add_node(describe_node("y"), 2).unwrap();
        let occupancy = Occupancy { storage_id: 0, since_epoch: INITIAL_EPOCH, phase: Phase::Complete };
        let state = State {
            identity: Identity::FOUNDER,
            is_verified: true,
            map: Some(Arc::new(map.clone())),
            revocations: Arc::default(),
            occupancies: [(GROUP, occupancy)].into(),
        };
        (NodeId::from_name("a"), state, map)
    }

    fn move_seat(map: &ClusterMap, from: &str, to: &str) -> ClusterMap {
        let (from, to) = (NodeId::from_name(from), NodeId::from_name(to));
        let seat_index = map.groups[0].find_seat(from).unwrap();
        map.apply_moves(&[Move { group: GROUP, seat_index, from, to }]).unwrap()
    }

    #[test]
    fn votes_only_with_verified_storage_and_a_complete_current_occupancy() {
        let (node_id, state, map) = create_founder();
        let is_voting = |state: State| View::new(node_id, 0, state).get_voting_group(GROUP).is_some();
        let adopt_map = |map: ClusterMap| {
            let mut state = state.clone();
            state.adopt_map(node_id, Arc::new(map));
            state
        };
        assert!(is_voting(state.clone()));
        assert!(is_voting(adopt_map(move_seat(&map, "b", "x"))));
        assert!(!is_voting(State { is_verified: false, ..state.clone() }));
        assert!(!is_voting(State { identity: Identity::generate_random(), ..state.clone() }));
        assert!(!is_voting(adopt_map(move_seat(&move_seat(&map, "a", "x"), "x", "a"))));

        let old_copy = adopt_map(map.replace_storage(node_id, 7).unwrap());
        assert!(![0, 7].contains(&old_copy.identity.storage_id) && !old_copy.identity.is_registered);
        assert!(!is_voting(old_copy));
    }

    #[test]
    fn supplies_only_the_direct_successor() {
        let (node_id, state, map) = create_founder();
        let first_move = move_seat(&map, "a", "x");
        for (map, expected) in [(move_seat(&first_move, "x", "y"), false), (first_move, true)] {
            let mut state = state.clone();
            state.adopt_map(node_id, Arc::new(map));
            assert_eq!(View::new(node_id, 0, state).released_groups.contains_group(GROUP), expected);
        }
    }
}
