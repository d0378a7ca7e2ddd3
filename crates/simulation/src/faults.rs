//! The faults that a schedule injects.

use std::time::Duration;

use rand::RngExt;
use refquorum_types::{LogPosition, SEAT_COUNT};

use crate::simulation::Event;
use crate::{NODE_COUNT, Simulation};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    Crash,
    CrashAll,
    Pause,
    Unload,
    Partition,
    OneWayPartition,
    BlockRandomLinks,
    HealLinks,
    ClockJump,
    Collection,
    LoseDisk,
    LoseTwoDisks,
    /// Takes a backup of a disk, or rolls the disk back to it.
    Rollback,
    MoveSeat,
    FillDisks,
    RebootFullNode,
}

impl Fault {
    /// Each fault with its weight in a scenario that enables it.
    pub const WEIGHTS: [(Self, u32); 16] = [
        (Self::Crash, 8),
        (Self::CrashAll, 1),
        (Self::Pause, 4),
        (Self::Unload, 8),
        (Self::Partition, 4),
        (Self::OneWayPartition, 2),
        (Self::BlockRandomLinks, 4),
        (Self::HealLinks, 6),
        (Self::ClockJump, 3),
        (Self::Collection, 16),
        (Self::LoseDisk, 2),
        (Self::LoseTwoDisks, 1),
        (Self::Rollback, 3),
        (Self::MoveSeat, 2),
        (Self::FillDisks, 6),
        (Self::RebootFullNode, 2),
    ];
}

impl Simulation {
    pub(crate) fn inject_fault(&mut self, fault: Fault) {
        let node = self.random.random_range(0..NODE_COUNT);
        let is_running = self.nodes[node].is_running();
        trace!(self, "fault {fault:?} with n{node}");
        match fault {
            Fault::Crash => self.inject_crash(node),
            Fault::CrashAll => (0..NODE_COUNT).for_each(|node| self.inject_crash(node)),
            Fault::Pause if is_running => {
                self.pause_node(node);
                let delay = self.sample_duration(self.scenario.max_outage);
                self.schedule_event(delay, node, Event::Resume);
            }
            Fault::Unload => (0..NODE_COUNT).for_each(|node| self.try_unload(node)),
            Fault::Collection if is_running => self.start_collection(node),
            Fault::Pause | Fault::Collection => {}
            Fault::Partition | Fault::OneWayPartition => {
                let sides: [bool; NODE_COUNT] = std::array::from_fn(|_| self.random.random());
                let is_symmetric = matches!(fault, Fault::Partition);
                self.network.blocked_links =
                    sides.map(|sender| sides.map(|receiver| sender != receiver && (sender || is_symmetric)));
            }
            Fault::BlockRandomLinks => {
                for is_blocked in self.network.blocked_links.as_flattened_mut() {
                    *is_blocked = self.random.random_bool(0.25);
                }
            }
            Fault::HealLinks => self.network.blocked_links = Default::default(),
            Fault::ClockJump => self.shift_clock(node),
            Fault::LoseDisk => self.replace_disks(&[node], false),
            Fault::LoseTwoDisks => {
                let other_node = (node + self.random.random_range(1..NODE_COUNT)) % NODE_COUNT;
                self.replace_disks(&[node, other_node], false);
            }
            Fault::Rollback if self.nodes[node].backup.is_some() => self.replace_disks(&[node], true),
            Fault::Rollback => {
                for state in &mut self.nodes {
                    state.backup = Some(state.machine.borrow().disk.durable.clone());
                }
            }
            Fault::FillDisks => self.fill_disks(),
            Fault::RebootFullNode => self.reboot_full_node(node),
            Fault::MoveSeat => self.move_seat(node % SEAT_COUNT),
        }
    }

    /// Crashes `node`, keeps a random prefix of its unsynced entries, and schedules its restart.
    pub(crate) fn inject_crash(&mut self, node: usize) {
        let machine = self.nodes[node].machine.borrow();
        let positions = machine.disk.durable.position.0..=machine.disk.current.position.0;
        drop(machine);
        if self.random.random() {
            let position = LogPosition(self.random.random_range(positions));
            self.sync_log(node, position);
        }
        self.crash_node(node);
        let delay = self.sample_duration(self.scenario.max_outage);
        self.schedule_event(delay, node, Event::Start);
    }

    /// Ends the process of `node`, which loses all of its unsynced entries.
    pub fn crash_node(&mut self, node: usize) {
        if self.nodes[node].process.take().is_none() {
            return;
        }
        trace!(self, "n{node} crashes");
        self.statistics.crash_count += 1;
        self.nodes[node].machine.borrow_mut().disk.discard_unsynced_entries();
        self.events.retain(|_, (other_node, event)| *other_node != node || !event.is_local());
        self.checker.abort_operations(node);
        self.check_durability();
    }

    pub fn pause_node(&mut self, node: usize) {
        self.nodes[node].get_process_mut().deferred_events.get_or_insert_default();
    }

    pub fn resume_node(&mut self, node: usize) {
        let process = self.nodes[node].process.as_mut();
        for event in process.and_then(|process| process.deferred_events.take()).unwrap_or_default() {
            self.schedule_event(Duration::ZERO, node, event);
        }
    }

    /// Unloads the replica of `node` with probability 0.5, if it has no requests.
    fn try_unload(&mut self, node: usize) {
        if !self.nodes[node].is_running() || self.random.random() {
            return;
        }
        let process = self.nodes[node].get_process_mut();
        if let Some(mut replica) = process.replica.take_if(|replica| !replica.has_requests()) {
            replica.prepare_unload();
            trace!(self, "n{node} unloads");
        }
    }

    fn shift_clock(&mut self, node: usize) {
        let shift = self.sample_duration(4 * self.scenario.settings.ballot_lifetime);
        let offset = &mut self.nodes[node].clock_offset;
        if self.random.random() {
            *offset += shift;
        } else {
            *offset = offset.saturating_sub(shift);
            self.scenario.total_clock_regression += shift;
        }
        self.arm_timer(node);
    }
}
