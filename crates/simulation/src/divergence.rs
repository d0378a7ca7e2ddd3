//! A script that starts from disks which disagree on one version of a ref, as after a rollback that nobody noticed.

use std::time::Duration;

use refquorum_replication::{
    Divergence, Message, ReadError, Register, Selector, TransactionId, UpdateOutcome, Value,
};
use refquorum_types::{RefName, SEAT_COUNT};

use crate::disk::Disk;
use crate::node::PinOwner;
use crate::objects::build_object_set;
use crate::{Delivery, OperationId, Outcome, Simulation, Violation};

const DIVERGED_NAME: &str = "refs/d";
/// With `is_atomic`, the discarded transaction creates it together with [`DIVERGED_NAME`].
const COMPANION_NAME: &str = "refs/a/c";
/// Nodes 3 and 4 hold the other value.
const KEPT_NODE: usize = 3;
const STEP_DURATION: Duration = Duration::from_secs(3);
const COMMITTED: Outcome = Outcome::Update(UpdateOutcome::Committed);
const REFUSED: Outcome = Outcome::Update(UpdateOutcome::Refused);
const DIVERGED: Outcome = Outcome::Read(Err(ReadError::Diverged));

/// The event that first compares the two registers.
#[derive(Clone, Copy, Debug)]
enum Trigger {
    Read,
    Update,
    /// A node that has neither register learns both from its peers.
    LaggingRead,
    SeatCopy,
}

pub(crate) fn run_divergences(simulation: &mut Simulation) -> Result<(), Violation> {
    let triggers = [Trigger::Read, Trigger::Update, Trigger::LaggingRead, Trigger::SeatCopy];
    for (trigger, is_atomic) in
        triggers.map(|trigger| (trigger, false)).into_iter().chain([(Trigger::Read, true)])
    {
        let simulation = &mut Simulation::new(simulation.scenario.clone(), 0, simulation.is_traced);
        simulation.run_divergence(trigger, is_atomic).map_err(|violation| {
            Violation(format!("{violation} after {trigger:?}, is_atomic={is_atomic}"))
        })?;
    }
    Simulation::new(simulation.scenario.clone(), 0, simulation.is_traced).run_divergence_after_vacuum()
}

impl Simulation {
    fn require_outcome(&mut self, id: OperationId, expected: Outcome) -> Result<(), Violation> {
        match &self.await_operation(id)?.outcome {
            Some(actual) if *actual == expected => Ok(()),
            actual => Err(Violation(format!(
                "divergence: operation {id} ends with {actual:?}, expected {expected:?}"
            ))),
        }
    }

    fn require_read(&mut self, node: usize, expected: Outcome) -> Result<(), Violation> {
        let id = self.start_read(node, Selector::Prefix("".into()), true);
        self.require_outcome(id, expected)
    }

    fn require_push(&mut self, node: usize, name: &str, expected: Outcome) -> Result<(), Violation> {
        let id = self.start_push(node, &[name]);
        self.require_outcome(id, expected)
    }

    fn require_value(&self, node: usize, name: &str, expected: Option<&Value>) -> Result<(), Violation> {
        match self.get_registers(node).and_then(|registers| registers.get_value(name)) {
            actual if actual == expected => Ok(()),
            actual => {
                Err(Violation(format!("divergence: {name} is {actual:?} on n{node}, expected {expected:?}")))
            }
        }
    }

    /// Syncs the log of `node` and ends its process.
    fn stop_node(&mut self, node: usize) {
        let position = self.nodes[node].machine.borrow().disk.current.position;
        self.sync_log(node, position);
        self.crash_node(node);
    }

    /// Rewrites the disks, and returns the value of [`KEPT_NODE`]. That side lacks [`COMPANION_NAME`], or else has
    /// `refs/a/b` in place of `refs/a`.
    fn plant_divergence(&mut self, trigger: Trigger, is_atomic: bool) -> Value {
        let value = self.create_value(None);
        for node in 0..SEAT_COUNT {
            self.stop_node(node);
            let mut image = self.nodes[node].machine.borrow().disk.durable.clone();
            image.cursors = Default::default();
            if node >= KEPT_NODE {
                if is_atomic {
                    image.registers.remove(COMPANION_NAME).expect("every node has COMPANION_NAME");
                } else {
                    let mut stored = image.registers.remove("refs/a").expect("every node has refs/a");
                    stored.register.transaction.proposer += 1;
                    image.registers.insert(RefName::from_trusted("refs/a/b"), stored);
                }
                let stored = image.registers.get_mut(DIVERGED_NAME).expect("every node has DIVERGED_NAME");
                stored.register.transaction.proposer += 1;
                stored.register.value = Some(value.clone());
                image.objects |= build_object_set(value.get_oid());
            } else if node == 2 && matches!(trigger, Trigger::LaggingRead) {
                let stored = image.registers.remove(DIVERGED_NAME).expect("every node has DIVERGED_NAME");
                image.objects &= !build_object_set(stored.register.get_oid());
            }
            self.nodes[node].machine.borrow_mut().disk = Disk::new(image);
        }
        (0..SEAT_COUNT).for_each(|node| self.start_node(node));
        (0..SEAT_COUNT).for_each(|node| self.measure_round_trips(node));
        value
    }

    fn run_divergence(&mut self, trigger: Trigger, is_atomic: bool) -> Result<(), Violation> {
        if is_atomic {
            let id = self.start_push(0, &[DIVERGED_NAME, COMPANION_NAME]);
            self.require_outcome(id, COMMITTED)?;
        } else {
            for name in [DIVERGED_NAME, "refs/a"] {
                self.require_push(0, name, COMMITTED)?;
            }
        }
        self.advance_time(STEP_DURATION)?;
        // The coordinator loses its record of the commit, so this acknowledged update remains as votes only.
        self.set_message_filter(|envelope| match envelope.message {
            Message::Commit { .. } => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        self.require_push(0, "refs/e", COMMITTED)?;
        self.crash_node(0);
        self.set_message_filter(|_| Delivery::Deliver);
        self.checker.is_model_void = true;
        let value = self.plant_divergence(trigger, is_atomic);

        match trigger {
            Trigger::Read => self.require_read(KEPT_NODE, DIVERGED)?,
            Trigger::LaggingRead => self.require_read(2, DIVERGED)?,
            Trigger::Update => self.require_push(2, DIVERGED_NAME, REFUSED)?,
            Trigger::SeatCopy => {
                self.set_message_filter(|_| Delivery::Drop);
                self.replace_disks(&[0, 1], false);
                self.advance_time(STEP_DURATION)?;
                self.require_read(0, DIVERGED)?;
                self.set_message_filter(|envelope| match envelope.message {
                    Message::Diverged(_) => Delivery::Deliver,
                    _ => Delivery::Drop,
                });
            }
        }
        self.advance_time(STEP_DURATION)?;
        // Nodes that agree with each other refuse too, also after a restart and on a new disk.
        self.stop_node(KEPT_NODE);
        self.stop_node(4);
        self.set_message_filter(|_| Delivery::Drop);
        self.advance_time(STEP_DURATION)?;
        for node in 0..3 {
            self.stop_node(node);
            self.start_node(node);
        }
        self.replace_disks(&[4], false);
        self.advance_time(STEP_DURATION)?;
        for node in [0, 1, 2, 4] {
            self.require_read(node, DIVERGED)?;
            self.require_push(node, "refs/e", REFUSED)?;
        }

        // Node 0 misses the resolution, and then reports the old divergence to the others.
        self.stop_node(0);
        self.start_node(KEPT_NODE);
        self.set_message_filter(|_| Delivery::Deliver);
        let copies = [1, 2].map(|node| self.call_replica(node, |replica| replica.export_seat_copy()));
        let writes = self.call_replica(KEPT_NODE, |replica| replica.list_discarded_writes(&copies, &[]));
        let values = writes.into_iter().filter_map(|write| Some((write.name, write.own_value?))).collect();
        while let Err(oids) =
            self.call_replica(KEPT_NODE, |replica| replica.resolve_divergence(&copies, &values))
        {
            let objects = self.graph.compute_closure(build_object_set(oids));
            self.nodes[KEPT_NODE].pin_objects(PinOwner::Join, objects);
        }
        self.advance_time(STEP_DURATION)?;
        self.start_node(0);
        self.require_read(0, DIVERGED)?;
        self.advance_time(STEP_DURATION)?;
        for node in 0..SEAT_COUNT {
            self.require_read(node, Outcome::Read(Ok(())))?;
            self.require_value(node, DIVERGED_NAME, Some(&value))?;
            self.require_value(node, "refs/e", self.get_chosen_value("refs/e").as_ref())?;
            self.require_value(node, "refs/a/b", self.get_chosen_value("refs/a").as_ref())?;
            self.require_value(node, "refs/a", None)?;
            self.require_value(node, COMPANION_NAME, None)?;
        }
        self.require_push(0, "refs/e", COMMITTED)
    }

    /// Both sides apply one push of `refs/a/b` and `refs/e`. `refs/a/b` then gets its next version from a push on
    /// [`KEPT_NODE`], and from a tombstone vacuum of `refs/a` in a seat copy. The first push is not discarded.
    fn run_divergence_after_vacuum(&mut self) -> Result<(), Violation> {
        let [directory, diverged_name, companion_name] =
            ["refs/a", "refs/a/b", "refs/e"].map(RefName::from_trusted);
        let id = self.start_push(KEPT_NODE, &[diverged_name.as_str(), companion_name.as_str()]);
        self.require_outcome(id, COMMITTED)?;
        self.advance_time(STEP_DURATION)?;
        let mut copy = self.call_replica(0, |replica| replica.export_seat_copy());
        self.require_push(KEPT_NODE, diverged_name.as_str(), COMMITTED)?;
        self.advance_time(STEP_DURATION)?;

        let kept = self
            .get_registers(KEPT_NODE)
            .and_then(|registers| registers.get_register(diverged_name.as_str()));
        let Register { version, transaction, .. } = *kept.expect("KEPT_NODE has refs/a/b");
        let (_, copied) =
            copy.registers.iter_mut().find(|(name, _)| *name == diverged_name).expect("n0 has refs/a/b");
        copied.version = version;
        let divergence =
            Divergence { name: diverged_name, version, transactions: [transaction, copied.transaction] };
        self.checker.is_model_void = true;
        self.call_replica(KEPT_NODE, |replica| replica.report_divergence(divergence));
        let mut vacuumed_copy = copy.clone();
        let transaction = TransactionId { proposer: transaction.proposer + 1, ..transaction };
        vacuumed_copy.registers.insert(0, (directory, Register { version, value: None, transaction }));

        // Without the directory register, the first push itself has written the diverged version.
        for (copy, expected) in [(copy, vec![companion_name]), (vacuumed_copy, vec![])] {
            let writes = self.call_replica(KEPT_NODE, |replica| replica.list_discarded_writes(&[copy], &[]));
            let actual: Vec<_> = writes.into_iter().map(|write| write.name).collect();
            if actual != expected {
                return Err(Violation(format!(
                    "divergence: the discarded writes are {actual:?}, expected {expected:?}"
                )));
            }
        }
        Ok(())
    }
}
