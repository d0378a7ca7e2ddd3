//! Abstract objects with links, and the collector that deletes the unreachable ones.

use refquorum_replication::Value;
use refquorum_types::{ObjectId, RefTarget};

use crate::Simulation;
use crate::disk::Entry;
use crate::simulation::Event;

/// Bit `i` stands for the object with index `i`.
pub(crate) type ObjectSet = u128;

pub(crate) fn build_value(object_index: usize) -> Value {
    let mut bytes = [0; 20];
    bytes[0] = object_index as u8;
    Value::Object(RefTarget { oid: ObjectId::from(bytes), peeled: None })
}

pub(crate) fn build_object_set(oids: impl IntoIterator<Item = ObjectId>) -> ObjectSet {
    oids.into_iter().fold(0, |objects, oid| objects | 1 << oid.as_slice()[0])
}

/// All objects that clients have created.
#[derive(Default)]
pub(crate) struct ObjectGraph {
    closures: Vec<ObjectSet>,
}

impl ObjectGraph {
    pub fn count_objects(&self) -> usize {
        self.closures.len()
    }

    /// Returns the index of a new object, or `None` if an [`ObjectSet`] cannot hold another.
    pub fn create_object(&mut self, links: ObjectSet) -> Option<usize> {
        let index = self.closures.len();
        let object = ObjectSet::checked_shl(1, index as u32)?;
        self.closures.push(object | self.compute_closure(links));
        Some(index)
    }

    pub fn compute_closure(&self, mut roots: ObjectSet) -> ObjectSet {
        let mut closure = 0;
        while roots != 0 {
            closure |= self.closures[roots.ilog2() as usize];
            roots &= !closure;
        }
        closure
    }
}

/// The next step of a collection with retention 0. Other events run between the steps.
#[derive(Clone, Copy, Debug)]
pub(crate) enum CollectionStep {
    TakeRoots { candidates: ObjectSet },
    Trace { candidates: ObjectSet, roots: ObjectSet },
    Delete { candidates: ObjectSet },
}

impl Simulation {
    /// Starts to track touches and pins, unless a collection is in progress.
    pub(crate) fn start_collection(&mut self, node: usize) {
        let pinned_objects = self.nodes[node].collect_pinned_objects();
        let mut machine = self.nodes[node].machine.borrow_mut();
        if machine.touched_objects.is_some() {
            return;
        }
        machine.touched_objects = Some(pinned_objects);
        let candidates = machine.disk.current.objects;
        drop(machine);
        self.schedule_collection(node, CollectionStep::TakeRoots { candidates });
    }

    pub(crate) fn continue_collection(&mut self, node: usize, step: CollectionStep) {
        match step {
            CollectionStep::TakeRoots { candidates } => {
                let roots = self.call_replica(node, |replica| {
                    let registers = replica.get_registers().iterate_prefix("");
                    build_object_set(registers.filter_map(|(_, register)| register.get_oid()))
                        | build_object_set(replica.collect_vote_oids())
                });
                self.schedule_collection(node, CollectionStep::Trace { candidates, roots });
            }
            CollectionStep::Trace { candidates, roots } => {
                let candidates = candidates & !self.graph.compute_closure(roots);
                self.schedule_collection(node, CollectionStep::Delete { candidates });
            }
            CollectionStep::Delete { candidates } => {
                let mut machine = self.nodes[node].machine.borrow_mut();
                let touched_objects = machine.touched_objects.take().unwrap_or_default();
                let garbage = candidates & !self.graph.compute_closure(touched_objects);
                machine.disk.append_entry(Entry::DeleteObjects(garbage));
                self.checker.check_objects(node, &machine.disk.current, &self.graph);
                self.statistics.deleted_object_count += u64::from(garbage.count_ones());
            }
        }
    }

    fn schedule_collection(&mut self, node: usize, step: CollectionStep) {
        let delay = self.sample_delay(self.scenario.background_latency);
        self.schedule_event(delay, node, Event::Collection(step));
    }
}
