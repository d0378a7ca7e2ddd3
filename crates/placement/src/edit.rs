//! Edits of the cluster map. Each returns the next version.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{ClusterVersion, Epoch, Group, GroupId, NodeId, SEAT_COUNT, Seat};

use crate::map::has_duplicate;
use crate::site::SiteSummary;
use crate::{ClusterMap, Move, Node, NodeDescription, NodeState, PlacementError, Predecessor, Recovery};

impl ClusterMap {
    fn create_next_version(&self) -> Self {
        Self { version: self.version + 1, ..self.clone() }
    }

    fn find_node_index(&self, node: NodeId) -> Result<usize, PlacementError> {
        self.node_indexes.get(&node).copied().ok_or(PlacementError::UnknownNode(node))
    }

    fn edit_node(&self, node: NodeId, edit: impl FnOnce(&mut Node)) -> Result<Self, PlacementError> {
        let mut map = self.create_next_version();
        edit(&mut map.nodes[self.find_node_index(node)?]);
        Ok(map)
    }

    /// Also cancels the pending moves that the new state makes wrong or unnecessary.
    fn set_node_state(&self, node: NodeId, state: NodeState) -> Result<Self, PlacementError> {
        let mut map = self.edit_node(node, |node| node.state = state)?;
        map.pending_moves
            .retain(|_, pending| node != if state == NodeState::Active { pending.from } else { pending.to });
        Ok(map)
    }

    /// Returns whether `node` was declared lost.
    fn remove_declaration(&mut self, node: NodeId) -> bool {
        self.returning_nodes.remove(&node);
        self.replaced_nodes.remove(&node);
        self.lost_nodes.remove(&node)
    }

    /// Makes `node` a new occupant of all its seats, after its disk was lost or rolled back.
    ///
    /// The epochs increase even if `storage_id` is unchanged.
    pub fn replace_storage(&self, node: NodeId, storage_id: u64) -> Result<Self, PlacementError> {
        let mut map = self.edit_node(node, |node| node.storage_id = storage_id)?;
        if map.remove_declaration(node) && map.cluster_version >= ClusterVersion::V7 {
            let get_site = |node: NodeId| self.get_node(node).map(|node| &node.site);
            let other_nodes = map.lost_nodes.iter().filter(|other| get_site(**other) == get_site(node));
            map.returning_nodes.extend(other_nodes);
        }
        for group in &mut map.groups {
            if let Some(seat_index) = group.find_seat(node) {
                begin_occupancy(group, seat_index, node);
            }
        }
        Ok(map)
    }

    /// Adds an active node without seats to an existing site.
    pub fn add_node(&self, description: NodeDescription, storage_id: u64) -> Result<Self, PlacementError> {
        let node = Node::from_description(description, storage_id)?;
        if self.removed_nodes.contains(&node.id) {
            return Err(PlacementError::InvalidNode {
                name: node.name,
                reason: "it was removed, and joins only after `refquorum cluster activate`",
            });
        }
        if !self.nodes.iter().any(|other| other.site == node.site) {
            return Err(PlacementError::UnknownSite { site: node.site });
        }
        let mut map = self.create_next_version();
        map.nodes.push(node);
        map.index_nodes()?;
        Ok(map)
    }

    /// Changes the peer address or weight.
    pub fn update_node(&self, description: NodeDescription) -> Result<Self, PlacementError> {
        let update = Node::from_description(description, 0)?;
        if self.nodes[self.find_node_index(update.id)?].site != update.site {
            return Err(PlacementError::InvalidNode { name: update.name, reason: "its site cannot change" });
        }
        self.edit_node(update.id, |node| {
            (node.peer_address, node.weight) = (update.peer_address, update.weight)
        })
    }

    /// Fails if the other nodes of the site cannot hold the seats of `node`.
    pub fn drain_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        let map = self.set_node_state(node, NodeState::Draining)?;
        SiteSummary::new(&map).get_site_of_node(map.find_node_index(node)?).validate_capacity()?;
        Ok(map)
    }

    /// The node keeps its seats until its site has another node for them.
    pub fn mark_node_dead(&self, node: NodeId) -> Result<Self, PlacementError> {
        self.set_node_state(node, NodeState::Dead)
    }

    /// Marks `node` dead. Its seats wait for no timeout, even if it is declared lost.
    pub fn replace_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        let mut map = self.mark_node_dead(node)?;
        map.record_replacement(node);
        Ok(map)
    }

    fn record_replacement(&mut self, node: NodeId) {
        if self.lost_nodes.contains(&node) && self.cluster_version >= ClusterVersion::V7 {
            self.replaced_nodes.insert(node);
        }
    }

    /// Marks `node` dead, and lets merges proceed without it until `replace_storage`.
    /// The seats of a node that is dead already still wait for no timeout.
    pub fn declare_node_lost(&self, node: NodeId) -> Result<Self, PlacementError> {
        let mut map = self.mark_node_dead(node)?;
        let was_dead = self.nodes[self.find_node_index(node)?].state == NodeState::Dead;
        if map.lost_nodes.insert(node) && was_dead {
            map.record_replacement(node);
        }
        Ok(map)
    }

    /// Ends the declarations of `node` that were made under this version or an earlier one, and are not in the map.
    pub fn withdraw_declarations(&self, node: NodeId) -> Self {
        let mut map = self.create_next_version();
        *map.withdrawal_counts.entry(node).or_default() += 1;
        map
    }

    /// Reverses `drain_node` or `mark_node_dead`. The node stays the occupant of the seats that have not moved.
    /// For a removed node, it permits `add_node`.
    pub fn activate_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        if self.removed_nodes.contains(&node) {
            let mut map = self.create_next_version();
            map.removed_nodes.remove(&node);
            return Ok(map);
        }
        self.set_node_state(node, NodeState::Active)
    }

    /// Fails while the node holds a seat, is a predecessor or is dedicated to a group.
    pub fn remove_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        let mut map = self.create_next_version();
        let name = map.nodes.remove(self.find_node_index(node)?).name;
        if let seat_count @ 1.. = self.iterate_groups_of_node(node).count() {
            return Err(PlacementError::NodeHoldsSeats { name, seat_count });
        }
        if let group_count @ 1.. = self.iterate_preceded_groups(node).count() {
            return Err(PlacementError::SuccessorsDoNotVote { name, group_count });
        }
        if let Some((&group, _)) = self.dedicated_groups.iter().find(|(_, nodes)| nodes.contains(&node)) {
            return Err(PlacementError::NodeIsDedicated { name, group });
        }
        map.pending_moves.retain(|_, pending| pending.to != node);
        map.remove_declaration(node);
        map.node_cells.remove(&node);
        map.withdrawal_counts.remove(&node);
        map.salvage_nodes.remove(&node);
        if self.cluster_version >= ClusterVersion::V8 {
            map.removed_nodes.insert(node);
        }
        map.index_nodes()?;
        Ok(map)
    }

    /// Reserves `nodes` for `group`: its seats move to them, and their seats in undedicated groups move away.
    ///
    /// `nodes` must be active and, in any order, in the sites of the group's seats. Several groups may share them.
    pub fn dedicate_group(
        &self,
        group: GroupId,
        nodes: [NodeId; SEAT_COUNT],
    ) -> Result<Self, PlacementError> {
        let seats = self.get_group(group).ok_or(PlacementError::UnknownGroup(group))?.seats;
        let mut map = self.create_next_version();
        let (expected, actual) =
            (self.get_sorted_sites(seats.map(|seat| seat.node))?, self.get_sorted_sites(nodes)?);
        if expected != actual || has_duplicate(&nodes) {
            return Err(PlacementError::SiteMismatch { group, expected, actual });
        }
        map.dedicated_groups.insert(group, nodes);
        map.pending_moves.retain(|id, pending| *id != group && !nodes.contains(&pending.to));
        let summary = SiteSummary::new(&map);
        for index in nodes.map(|node| map.node_indexes[&node]) {
            let node = &map.nodes[index];
            if node.state != NodeState::Active {
                return Err(PlacementError::InvalidNode {
                    name: node.name.clone(),
                    reason: "it is not active",
                });
            }
            summary.get_site_of_node(index).validate_capacity()?;
        }
        Ok(map)
    }

    fn get_sorted_sites(&self, nodes: [NodeId; SEAT_COUNT]) -> Result<Vec<String>, PlacementError> {
        let sites = nodes.into_iter().map(|node| Ok(self.nodes[self.find_node_index(node)?].site.clone()));
        let mut sites = sites.collect::<Result<Vec<_>, _>>()?;
        sites.sort();
        Ok(sites)
    }

    /// The first step of an upgrade, after which no node can return to a release without `version`.
    pub fn prepare_version(&self, version: ClusterVersion) -> Self {
        Self { prepared_version: self.prepared_version.max(version), ..self.create_next_version() }
    }

    pub fn activate_version(&self, version: ClusterVersion) -> Self {
        Self { cluster_version: self.cluster_version.max(version), ..self.prepare_version(version) }
    }

    /// Reverses `dedicate_group`.
    pub fn release_group(&self, group: GroupId) -> Result<Self, PlacementError> {
        let mut map = self.create_next_version();
        map.dedicated_groups.remove(&group).ok_or(PlacementError::GroupNotDedicated(group))?;
        map.pending_moves.remove(&group);
        Ok(map)
    }

    /// Gives each seat its new occupant under a new epoch. Fails as a whole if any move does not fit this version.
    pub fn apply_moves(&self, moves: &[Move]) -> Result<Self, PlacementError> {
        let mut map = self.create_next_version();
        let mut moved_groups = BTreeSet::new();
        for &seat_move in moves {
            let Move { group: group_id, seat_index, from, to } = seat_move;
            let group =
                map.groups.get_mut(group_id.0 as usize).ok_or(PlacementError::UnknownGroup(group_id))?;
            let (source, destination) =
                (&self.nodes[self.find_node_index(from)?], &self.nodes[self.find_node_index(to)?]);
            let violations = [
                (!moved_groups.insert(group_id), "the group has another move in this step"),
                (group.find_seat(from) != Some(seat_index), "the source does not occupy the seat"),
                (group.find_seat(to).is_some(), "the destination already has a seat in the group"),
                (destination.state != NodeState::Active, "the destination is not active"),
                (destination.site != source.site, "the destination is in another site"),
            ];
            if let Some((_, reason)) = violations.into_iter().find(|&(is_violated, _)| is_violated) {
                return Err(PlacementError::InvalidMove { seat_move, reason });
            }
            begin_occupancy(group, seat_index, to);
            let predecessor = Predecessor { node: from, seat_index, successor_epoch: group.epoch };
            map.predecessors.entry(group_id).or_default().push(predecessor);
            map.pending_moves.remove(&group_id);
        }
        Ok(map)
    }

    /// Returns the map of `version` in which each group in `sources` starts `generation`, with a new occupancy in
    /// every seat. The sources of a group are nodes with their storage ids.
    pub fn recover_groups(
        &self,
        sources: &BTreeMap<GroupId, BTreeMap<NodeId, u64>>,
        version: u64,
        generation: u64,
    ) -> Result<Self, PlacementError> {
        assert!(version > self.version, "version={version} does not exceed {}", self.version);
        let mut map = Self { version, ..self.clone() };
        for (&id, sources) in sources {
            sources.keys().try_for_each(|node| self.find_node_index(*node).map(drop))?;
            let group = map.groups.get_mut(id.0 as usize).ok_or(PlacementError::UnknownGroup(id))?;
            // No epoch exceeds the version of its map.
            let epoch = Epoch(version);
            *group = Group { epoch, seats: group.seats.map(|seat| Seat { since_epoch: epoch, ..seat }) };
            // A source without a seat remains a member until all running occupants have its data.
            let mut predecessors = Vec::new();
            for &node in sources.keys().filter(|node| group.find_seat(**node).is_none()) {
                let seats =
                    (0..SEAT_COUNT).filter(|index| !self.lost_nodes.contains(&group.seats[*index].node));
                predecessors.extend(seats.map(|seat_index| Predecessor {
                    node,
                    seat_index,
                    successor_epoch: epoch,
                }));
            }
            map.predecessors.insert(id, predecessors);
            map.pending_moves.remove(&id);
            map.recoveries.insert(id, Recovery { epoch, generation, sources: Some(sources.clone()) });
        }
        map.predecessors.retain(|_, predecessors| !predecessors.is_empty());
        Ok(map)
    }
}

fn begin_occupancy(group: &mut Group, seat_index: usize, node: NodeId) {
    group.epoch = Epoch(group.epoch.0 + 1);
    group.seats[seat_index] = Seat { node, since_epoch: group.epoch };
}
