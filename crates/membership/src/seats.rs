//! Which groups a node copies, and which data it may delete.

use refquorum_types::{GroupId, QUORUM_SIZE};

use crate::{Occupancy, PeerObserver, Phase, State, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyKind {
    /// The copy for a pending move, which leaves little for the next.
    FirstPass,
    /// The merge after which the node votes.
    Seat,
    /// Another attempt at the repositories that the merge could not read.
    MissingRepositories,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyTask {
    pub group: GroupId,
    pub kind: CopyKind,
    /// What the node records when the copy is complete.
    pub result: Occupancy,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SeatTask {
    Copy(CopyTask),
    Removal,
}

impl View {
    /// Returns what this node has to do next for `group`. The host runs one task per group at a time.
    pub fn select_task(&self, peers: &impl PeerObserver, group: GroupId) -> Option<SeatTask> {
        let map = self.state.map.as_ref().filter(|_| self.can_vote_in(group))?;
        let seats = map.get_group(group)?;
        let (kind, since_epoch, phase) = match self.find_since_epoch(group, self.node_id) {
            Some(epoch) if self.joining_groups.contains_group(group) => {
                (CopyKind::Seat, epoch, Phase::Complete)
            }
            Some(epoch) if self.partial_groups.contains_group(group) => {
                (CopyKind::MissingRepositories, epoch, Phase::Complete)
            }
            Some(_) => return None,
            None if self.preparing_groups.contains_group(group) => {
                (CopyKind::FirstPass, seats.epoch, Phase::Prepared)
            }
            None => {
                let is_redundant = !map.is_predecessor(group, self.node_id)
                    && !self.prepared_groups.contains_group(group)
                    && seats.seats.iter().all(|seat| self.has_complete_copy(peers, group, seat.node));
                return is_redundant.then_some(SeatTask::Removal);
            }
        };
        let generation = map.recoveries.get(&group).map_or(0, |recovery| recovery.generation);
        let seat_index =
            seats.find_seat(self.node_id).or_else(|| Some(self.get_pending_move(group)?.seat_index));
        let storage_id = self.state.identity.storage_id;
        let result = Occupancy {
            seat_index,
            map_version: map.version,
            ..Occupancy::new(storage_id, since_epoch, phase, generation)
        };
        Some(SeatTask::Copy(CopyTask { group, kind, result }))
    }

    /// Damaged files are redundant once the rebuild has ended, unless a recovery has continued without their data.
    /// If the rebuild needs their space, it is enough that three voters hold each remaining group.
    pub fn can_delete_damaged_files(&self, peers: &impl PeerObserver, is_disk_full: bool) -> bool {
        let Some(map) = self.state.map.as_ref().filter(|_| self.can_vote()) else { return false };
        let has_majority = |group: GroupId| {
            let seats = map.groups[group.0 as usize].seats.iter();
            seats.filter(|seat| self.has_complete_copy(peers, group, seat.node)).count() >= QUORUM_SIZE
        };
        let mut remaining_groups = (self.joining_groups.iterate_groups())
            .chain(self.partial_groups.iterate_groups())
            .chain(map.iterate_preceded_groups(self.node_id));
        !map.salvage_nodes.contains(&self.node_id)
            && remaining_groups.all(|group| is_disk_full && has_majority(group))
    }
}

impl State {
    /// Records that the node is about to store data for `task`, and returns whether it may. Earlier data keeps its
    /// description, because a merge only adds to it, but the copy of another seat advances it without its history.
    pub fn begin_copy(&mut self, task: &CopyTask) -> bool {
        let is_permitted = self.is_task_current(task) && !self.has_obsolete_data(task.group);
        if is_permitted {
            let incomplete = Occupancy { phase: Phase::Incomplete, ..task.result.clone() };
            let own = self.occupancies.entry(task.group).or_insert(incomplete);
            own.seat_index.take_if(|index| Some(*index) != task.result.seat_index);
        }
        is_permitted
    }

    /// Returns whether [`Self::begin_copy`] would permit `task` and change nothing.
    pub fn has_begun_copy(&self, task: &CopyTask) -> bool {
        let own = self.get_mergeable_occupancy(task.group).filter(|_| self.is_task_current(task));
        own.is_some_and(|own| own.seat_index.is_none() || own.seat_index == task.result.seat_index)
    }

    /// Records the result of `task`. The index must hold all of its data.
    pub fn finish_copy(&mut self, task: CopyTask) {
        if self.begin_copy(&task) {
            self.occupancies.insert(task.group, task.result);
        }
    }

    /// Returns false once a recovery or a new storage id has made the result of `task` useless.
    pub fn is_task_current(&self, task: &CopyTask) -> bool {
        task.result.storage_id == self.identity.storage_id
            && self.map.as_ref().is_some_and(|map| !task.result.is_obsolete(map, task.group))
    }

    /// Records that the node is about to remove the data of `group`, and returns whether it may: only if that is
    /// still the data of `expected`, for which the removal was decided.
    pub fn begin_removal(&mut self, group: GroupId, expected: Option<&Occupancy>) -> bool {
        let is_permitted = self.occupancies.get(&group) == expected;
        if is_permitted && let Some(own) = self.occupancies.get_mut(&group) {
            own.phase = Phase::Incomplete;
        }
        is_permitted
    }
}
