//! Seat replacement. An ideal oracle issues the epochs, and they reach the nodes with a delay.

use rand::RngExt;
use refquorum_replication::{Replica, SeatCopy};
use refquorum_types::{Epoch, Group, NodeId, QUORUM_SIZE, SEAT_COUNT, Seat};

use crate::disk::{Disk, Entry, Image};
use crate::node::PinOwner;
use crate::objects::build_object_set;
use crate::simulation::Event;
use crate::{NODE_COUNT, Simulation};

/// The progress of a new occupant.
#[derive(Default)]
pub(crate) struct Join {
    is_scheduled: bool,
    since_epoch: Epoch,
    copies: Vec<SourcedCopy>,
    has_fetched: bool,
}

struct SourcedCopy {
    node: usize,
    seat: usize,
    copy: SeatCopy,
}

impl Simulation {
    /// Iterates over the nodes that have completed the copy for their seat in the latest epoch.
    pub(crate) fn iterate_voters(&self) -> impl Iterator<Item = usize> {
        let is_voting = |seat: &&Seat| {
            let machine = self.nodes[seat.node.0 as usize].machine.borrow();
            machine.disk.durable.voting_since == Some(seat.since_epoch)
        };
        self.group.seats.iter().filter(is_voting).map(|seat| seat.node.0 as usize)
    }

    /// Crashes `nodes` and replaces their disks by empty ones, or by their backups if `uses_backup` is set.
    /// Does nothing if fewer than three voters would remain.
    pub(crate) fn replace_disks(&mut self, nodes: &[usize], uses_backup: bool) {
        if self.iterate_voters().filter(|voter| !nodes.contains(voter)).count() < QUORUM_SIZE {
            return;
        }
        trace!(self, "disks of {nodes:?} are lost, uses_backup={uses_backup}");
        self.statistics.lost_disk_count += nodes.len() as u64;
        let find_seat = |node: &usize| Some((self.group.find_seat(NodeId(*node as u64))?, *node));
        self.raise_epoch(&nodes.iter().filter_map(find_seat).collect::<Vec<_>>());
        for &node in nodes {
            self.inject_crash(node);
        }
        for &node in nodes {
            let backup = self.nodes[node].backup.clone().filter(|_| uses_backup);
            let image = backup.unwrap_or_else(|| Image::new(self.group, None));
            let image = Image { group: self.group, voting_since: None, ..image };
            self.nodes[node].machine.borrow_mut().disk = Disk::new(image);
            self.nodes[node].machine.borrow_mut().invalidations = Default::default();
        }
    }

    /// Gives `seat` to the spare node. Its occupant stays alive and votes until it learns the epoch.
    pub(crate) fn move_seat(&mut self, seat: usize) {
        let spare = (0..NODE_COUNT).find(|node| self.group.find_seat(NodeId(*node as u64)).is_none());
        if let Some(spare) = spare.filter(|_| self.iterate_voters().count() == SEAT_COUNT) {
            self.statistics.moved_seat_count += 1;
            self.raise_epoch(&[(seat, spare)]);
        }
    }

    /// Begins an epoch with new occupancies, given as pairs of a seat and a node.
    pub(crate) fn raise_epoch(&mut self, occupancies: &[(usize, usize)]) {
        self.group.epoch.0 += 1;
        for &(seat, node) in occupancies {
            self.group.seats[seat] = Seat { node: NodeId(node as u64), since_epoch: self.group.epoch };
        }
        trace!(self, "oracle issues {:?}", self.group);
        self.announce_group();
    }

    pub(crate) fn announce_group(&mut self) {
        for node in 0..NODE_COUNT {
            let mut delay = self.sample_delay(self.scenario.background_latency);
            if self.random.random() {
                delay += self.sample_duration(self.scenario.max_epoch_delay);
            }
            self.schedule_event(delay, node, Event::LearnGroup(Box::new(self.group)));
        }
    }

    /// Logs a newer `group`. The replica sees it once the entry is durable.
    pub(crate) fn adopt_group(&mut self, node: usize, group: Group) {
        if group.epoch > self.nodes[node].machine.borrow().disk.current.group.epoch {
            self.append_and_sync(node, Entry::AdoptGroup(group));
        }
    }

    fn append_and_sync(&mut self, node: usize, entry: Entry) {
        let position = self.nodes[node].machine.borrow_mut().disk.append_entry(entry);
        self.schedule_sync(node, position);
    }

    /// Returns the seat of `node` and the start of its occupancy, if it still has to copy for it.
    fn find_joining_seat(&self, node: usize) -> Option<(usize, Epoch)> {
        let machine = self.nodes[node].machine.borrow();
        let group = &machine.disk.durable.group;
        let seat = group.find_seat(machine.node_id)?;
        let since_epoch = group.seats[seat].since_epoch;
        (machine.disk.current.voting_since != Some(since_epoch)).then_some((seat, since_epoch))
    }

    pub(crate) fn schedule_join(&mut self, node: usize) {
        if self.find_joining_seat(node).is_some()
            && !std::mem::replace(&mut self.get_join_mut(node).is_scheduled, true)
        {
            let delay = self.sample_delay(self.scenario.background_latency);
            self.schedule_event(delay, node, Event::Join);
        }
    }

    fn get_join_mut(&mut self, node: usize) -> &mut Join {
        &mut self.nodes[node].get_process_mut().join
    }

    /// Takes one more copy, or imports the copies. Other events run between these steps.
    pub(crate) fn continue_join(&mut self, node: usize) {
        self.get_join_mut(node).is_scheduled = false;
        let Some((seat, since_epoch)) = self.find_joining_seat(node) else { return };
        let join = self.get_join_mut(node);
        if join.since_epoch != since_epoch {
            *join = Join { since_epoch, ..Join::default() };
        }
        if join.copies.len() < QUORUM_SIZE {
            self.take_seat_copy(node, seat, since_epoch);
        } else {
            self.import_seat_copies(node, since_epoch);
        }
        self.schedule_join(node);
    }

    fn take_seat_copy(&mut self, node: usize, own_seat: usize, since_epoch: Epoch) {
        let first_source = self.random.random_range(0..NODE_COUNT);
        for source in (0..NODE_COUNT).map(|offset| (first_source + offset) % NODE_COUNT) {
            let machine = self.nodes[source].machine.borrow();
            let has_adopted = machine.disk.durable.group.epoch >= since_epoch;
            let seat = machine.find_voting_seat().filter(|seat| has_adopted && *seat != own_seat);
            drop(machine);
            if let Some(seat) = seat
                && self.is_reachable(node, source)
                && self.get_join_mut(node).copies.iter().all(|copy| copy.seat != seat)
            {
                let copy = self.call_replica(source, |replica| replica.export_seat_copy());
                let invalidations = self.nodes[source].machine.borrow().invalidations;
                self.nodes[node].machine.borrow_mut().invalidations.merge_counts(invalidations);
                trace!(self, "n{node} copies from n{source}: {copy:?}");
                return self.get_join_mut(node).copies.push(SourcedCopy { node: source, seat, copy });
            }
        }
    }

    fn import_seat_copies(&mut self, node: usize, since_epoch: Epoch) {
        let join = std::mem::take(self.get_join_mut(node));
        let copies: [_; QUORUM_SIZE] = std::array::from_fn(|index| join.copies[index].copy.clone());
        self.nodes[node].unpin_objects(PinOwner::Join);
        let is_full = !self.nodes[node].has_space_for_objects()
            && self.nodes[node].machine.borrow().reboot_epoch == Some(since_epoch);
        let import_copies =
            if is_full { Replica::import_without_objects } else { Replica::import_seat_copies };
        match self.call_replica(node, |replica| import_copies(replica, &copies)) {
            Ok(()) => self.append_and_sync(node, Entry::StartVoting(since_epoch)),
            // The sources have collected some objects, so the join starts again with new copies.
            Err(_) if join.has_fetched => {}
            Err(oids) => {
                let wants = build_object_set(oids);
                for copy in &join.copies {
                    self.transfer_objects(node, copy.node, wants, PinOwner::Join);
                }
                *self.get_join_mut(node) = Join { has_fetched: true, ..join };
            }
        }
    }

    /// Checks that every chosen write would survive the loss of the disks that may still be lost.
    pub(crate) fn check_durability(&mut self) {
        let machines: Vec<_> = self.iterate_voters().map(|node| self.nodes[node].machine.clone()).collect();
        let machines: Vec<_> = machines.iter().map(|machine| machine.borrow()).collect();
        let images: Vec<&Image> = machines.iter().map(|machine| &machine.disk.durable).collect();
        self.checker.check_durability(&images);
    }
}
