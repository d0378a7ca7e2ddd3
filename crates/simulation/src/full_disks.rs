//! Disks that lack the space for objects, or for registers too.

use rand::RngExt;
use refquorum_types::{NodeId, QUORUM_SIZE};

use crate::disk::Entry;
use crate::node::PinOwner;
use crate::{NODE_COUNT, Simulation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FreeSpace {
    Exhausted,
    UrgentRegisters,
    Registers,
    Objects,
}

impl Simulation {
    /// Gives each disk a random amount of space.
    pub(crate) fn fill_disks(&mut self) {
        let levels =
            [FreeSpace::Exhausted, FreeSpace::UrgentRegisters, FreeSpace::Registers, FreeSpace::Registers];
        for node in &self.nodes {
            let level = levels.get(self.random.random_range(0..2 * levels.len()));
            node.machine.borrow_mut().free_space = level.copied().unwrap_or(FreeSpace::Objects);
        }
    }

    /// Makes `node` a new occupant that keeps its data, and may therefore merge without the objects.
    pub(crate) fn reboot_full_node(&mut self, node: usize) {
        let voters: Vec<_> = self.iterate_voters().collect();
        if let Some(seat) = self.group.find_seat(NodeId(node as u64))
            && voters.len() > QUORUM_SIZE
            && voters.contains(&node)
        {
            self.raise_epoch(&[(seat, node)]);
            self.inject_crash(node);
            let mut machine = self.nodes[node].machine.borrow_mut();
            (machine.free_space, machine.reboot_epoch) = (FreeSpace::Registers, Some(self.group.epoch));
            (machine.disk.durable.group, machine.disk.durable.voting_since) = (self.group, None);
            machine.disk.discard_unsynced_entries();
        }
    }

    /// Fetches the objects of the registers that `node` has merged without them.
    pub(crate) fn complete_replica(&mut self, node: usize) {
        let machine = self.nodes[node].machine.clone();
        if !machine.borrow().disk.current.may_lack_objects {
            return;
        }
        let roots = machine.borrow().disk.current.collect_register_objects();
        for source in 0..NODE_COUNT {
            self.transfer_objects(node, source, roots, PinOwner::Completion);
        }
        self.nodes[node].unpin_objects(PinOwner::Completion);
        let disk = &mut machine.borrow_mut().disk;
        if roots & !disk.current.objects == 0 {
            disk.append_entry(Entry::MayLackObjects(false));
        }
    }
}
