//! A simulated node: its clock, its process, and the calls into its replica.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use refquorum_replication::{
    BallotClock, FetchKind, FetchRequest, Replica, Sequence, Timestamp, TransactionId,
};
use refquorum_types::{LogPosition, NodeId};

use crate::disk::{Disk, Image};
use crate::full_disks::FreeSpace;
use crate::host::{Effect, Machine, SimulatedHost};
use crate::membership::Join;
use crate::network::MergeMark;
use crate::objects::{ObjectSet, build_object_set};
use crate::simulation::Event;
use crate::{NODE_COUNT, OperationId, Random, Simulation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PinOwner {
    Update(OperationId),
    TransactionFetch,
    MergeFetch,
    Join,
    Completion,
}

impl From<FetchKind> for PinOwner {
    fn from(kind: FetchKind) -> Self {
        match kind {
            FetchKind::Transactions => Self::TransactionFetch,
            FetchKind::Merge => Self::MergeFetch,
        }
    }
}

/// The state that a crash destroys.
pub(crate) struct Process {
    pub ballot_clock: Rc<BallotClock>,
    /// `None` while the repository is unloaded.
    pub replica: Option<Box<Replica<SimulatedHost>>>,
    pub pins: BTreeMap<PinOwner, ObjectSet>,
    pub join: Join,
    pub merge_marks: [Option<MergeMark>; NODE_COUNT],
    /// Set during a pause: the events that wait for its end.
    pub deferred_events: Option<Vec<Event>>,
    /// The global time of the earliest timer event.
    pub timer_at: Option<Duration>,
}

pub(crate) struct Node {
    pub machine: Rc<RefCell<Machine>>,
    pub process: Option<Process>,
    /// The local time is `clock_offset` plus `clock_rate_percent` of the global time.
    pub clock_offset: Duration,
    pub clock_rate_percent: u32,
    /// An older copy of the disk, to roll back to.
    pub backup: Option<Image>,
}

impl Node {
    pub fn new(index: usize, image: Image, clock_rate_percent: u32, random: &mut Random) -> Self {
        let machine = Machine {
            node_id: NodeId(index as u64),
            local_time: Timestamp::ZERO,
            random: Random::seed_from_u64(random.random()),
            disk: Disk::new(image),
            sequence: Sequence::default(),
            round_trips: [None; NODE_COUNT],
            has_large_message: [false; NODE_COUNT],
            touched_objects: None,
            verified_ids: Default::default(),
            unconfirmed_ids: Default::default(),
            effects: Vec::new(),
            free_space: FreeSpace::Objects,
            reboot_epoch: None,
            invalidations: Default::default(),
            reservations: Vec::new(),
        };
        Self {
            machine: Rc::new(RefCell::new(machine)),
            process: None,
            clock_offset: Duration::from_millis(random.random_range(0..100_000)),
            clock_rate_percent,
            backup: None,
        }
    }

    /// Returns whether the process exists and is not paused.
    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.deferred_events.is_none())
    }

    pub fn has_space_for_objects(&self) -> bool {
        self.machine.borrow().free_space == FreeSpace::Objects
    }

    pub fn get_process_mut(&mut self) -> &mut Process {
        self.process.as_mut().expect("the node has a process")
    }

    pub fn get_replica(&self) -> Option<&Replica<SimulatedHost>> {
        self.process.as_ref()?.replica.as_deref()
    }

    pub fn get_local_time(&self, now: Duration) -> Timestamp {
        self.clock_offset + now * self.clock_rate_percent / 100
    }

    pub fn pin_objects(&mut self, owner: PinOwner, objects: ObjectSet) {
        self.machine.borrow_mut().store_objects(objects);
        *self.get_process_mut().pins.entry(owner).or_default() |= objects;
    }

    pub fn unpin_objects(&mut self, owner: PinOwner) -> ObjectSet {
        self.get_process_mut().pins.remove(&owner).unwrap_or_default()
    }

    pub fn collect_pinned_objects(&self) -> ObjectSet {
        let machine = self.machine.borrow();
        let reserved = machine.reservations.iter().filter_map(|objects| Some(objects.upgrade()?.get()));
        let pinned = self.process.iter().flat_map(|process| process.pins.values().copied());
        pinned.chain(reserved).fold(0, |all, objects| all | objects)
    }
}

impl Simulation {
    /// Starts the process of `node`, unless it has one.
    pub fn start_node(&mut self, node: usize) {
        if self.nodes[node].process.is_some() {
            return;
        }
        trace!(self, "n{node} starts");
        let mut machine = self.nodes[node].machine.borrow_mut();
        machine.disk.durable.generation += 1;
        machine.disk.discard_unsynced_entries();
        machine.sequence = Sequence { generation: machine.disk.durable.generation, counter: 0 };
        machine.touched_objects = None;
        self.checker.check_objects(node, &machine.disk.current, &self.graph);
        self.start_count += 1;
        let proposer = self.random.random_range(0..10) * 100_000 + self.start_count * 10 + node as u64;
        let ballot_clock = Rc::new(BallotClock::new(proposer, machine.disk.durable.ballot_ceiling));
        drop(machine);
        self.nodes[node].process = Some(Process {
            ballot_clock,
            replica: None,
            pins: BTreeMap::new(),
            join: Join::default(),
            merge_marks: Default::default(),
            deferred_events: None,
            timer_at: None,
        });
        self.measure_round_trips(node);
        let delay = self.sample_delay(self.scenario.heartbeat_interval);
        self.schedule_event(delay, node, Event::Heartbeat);
        self.schedule_join(node);
    }

    /// Calls the replica of `node`, which is loaded if necessary, and carries out its effects.
    pub(crate) fn call_replica<T>(
        &mut self,
        node: usize,
        action: impl FnOnce(&mut Replica<SimulatedHost>) -> T,
    ) -> T {
        let local_time = self.nodes[node].get_local_time(self.now);
        let machine = self.nodes[node].machine.clone();
        machine.borrow_mut().local_time = local_time;
        let process = self.nodes[node].get_process_mut();
        let replica = process.replica.get_or_insert_with(|| {
            let stored = machine.borrow().disk.current.build_stored_state();
            let host = SimulatedHost { machine: machine.clone(), ballot_clock: process.ballot_clock.clone() };
            let replica = Replica::new(host, self.scenario.settings.clone(), stored);
            self.checker.check_snapshot(node, replica.get_registers());
            Box::new(replica)
        });
        let result = action(replica);
        let effects = std::mem::take(&mut machine.borrow_mut().effects);
        for effect in effects {
            self.perform_effect(node, effect);
        }
        self.arm_timer(node);
        result
    }

    fn perform_effect(&mut self, node: usize, effect: Effect) {
        match effect {
            Effect::Send(envelope) => self.send_envelope(envelope),
            Effect::Append { have_registers_changed } => {
                let machine = self.nodes[node].machine.borrow();
                self.checker.check_objects(node, &machine.disk.current, &self.graph);
                if let Some(divergence) = &machine.disk.current.divergence {
                    self.checker.report_violation(format!("agreement: n{node} reports {divergence:?}"));
                }
                if let Some(replica) = self.nodes[node].get_replica().filter(|_| have_registers_changed) {
                    let registers = replica.get_registers().iterate_prefix("");
                    let versions = registers.map(|(name, register)| (name, register.version));
                    trace!(self, "n{node} has {:?}", versions.collect::<Vec<_>>());
                    self.checker.check_snapshot(node, replica.get_registers());
                }
            }
            Effect::VoteWithoutObjects => {
                self.checker.report_violation(format!("closure: n{node} votes without objects"))
            }
            Effect::VoteWithoutVerification => {
                self.checker.report_violation(format!("closure: n{node} votes without a verification"))
            }
            Effect::Verify(id) => {
                let delay = self.sample_delay(self.scenario.sync_latency / 4);
                self.schedule_event(delay, node, Event::VerificationEnd(id));
            }
            Effect::Sync(position) => self.schedule_sync(node, position),
            Effect::Fetch(request) => {
                let delay = self.sample_delay(2 * self.scenario.latencies[node][request.source.0 as usize]);
                self.schedule_event(delay, node, Event::FetchTransfer(request));
            }
            Effect::PinPrerequisites(id) => {
                let stored_objects = self.nodes[node].machine.borrow().disk.current.objects;
                self.checker.endorsements.record_pin(node, id, stored_objects);
            }
            Effect::Store(id, attachment, reservation) => {
                let delay = self.sample_delay(self.scenario.sync_latency / 8);
                self.schedule_event(delay, node, Event::Store(id, attachment, Box::new(reservation)));
            }
            Effect::CompleteRead(id, result) => {
                trace!(self, "n{node} ends read {id}: {:?}", result.as_ref().err());
                self.checker.complete_read(id, result, self.now);
            }
            Effect::CompleteUpdate(id, outcome) => {
                trace!(self, "n{node} ends update {id}: {outcome:?}");
                self.nodes[node].unpin_objects(PinOwner::Update(id));
                self.checker.complete_update(id, outcome, self.now);
            }
        }
    }

    pub(crate) fn arm_timer(&mut self, node: usize) {
        let state = &mut self.nodes[node];
        let Some(deadline) = state.get_replica().and_then(Replica::get_next_deadline) else { return };
        let local_delay = deadline.saturating_sub(state.get_local_time(self.now));
        let delay = local_delay * 100 / state.clock_rate_percent + Duration::from_nanos(10);
        let timer_at = self.now + delay;
        let process = state.get_process_mut();
        if process.timer_at.is_none_or(|armed_at| timer_at + Duration::from_nanos(10) < armed_at) {
            process.timer_at = Some(timer_at);
            self.schedule_event(delay, node, Event::Timer(timer_at));
        }
    }

    pub(crate) fn handle_timer(&mut self, node: usize, timer_at: Duration) {
        let process = self.nodes[node].get_process_mut();
        if process.timer_at.take_if(|armed_at| *armed_at == timer_at).is_some() && process.replica.is_some() {
            self.call_replica(node, Replica::handle_timeout);
        }
    }

    pub(crate) fn schedule_sync(&mut self, node: usize, position: LogPosition) {
        let delay = self.sample_delay(self.scenario.sync_latency);
        self.schedule_event(delay, node, Event::SyncEnd(position));
    }

    /// Makes the log of `node` durable up to `position`, and reports the durable votes to the checker.
    pub(crate) fn sync_log(&mut self, node: usize, position: LogPosition) {
        let votes = self.nodes[node].machine.borrow_mut().disk.sync_entries(position);
        for vote in votes {
            if self.checker.count_vote(node, &vote) {
                trace!(self, "chosen: {vote:?}");
            }
        }
    }

    /// Copies and pins the closures of those `wants` that `source` has. The transfer may fail in part.
    pub(crate) fn transfer_objects(&mut self, node: usize, source: usize, wants: ObjectSet, owner: PinOwner) {
        let mut objects = wants & self.nodes[source].machine.borrow().disk.current.objects;
        if !self.is_reachable(node, source) || !self.nodes[node].has_space_for_objects() {
            objects = 0;
        } else if self.random.random_bool(self.scenario.fetch_failure_probability) {
            objects &= self.random.random::<ObjectSet>();
        }
        self.nodes[node].pin_objects(owner, self.graph.compute_closure(objects));
    }

    /// A verification fails as often as a fetch.
    pub(crate) fn finish_verification(&mut self, node: usize, id: TransactionId) {
        let is_intact = !self.random.random_bool(self.scenario.fetch_failure_probability);
        self.nodes[node].machine.borrow_mut().verified_ids.extend(is_intact.then_some(id));
        self.call_replica(node, |replica| replica.handle_verification_end(id, is_intact));
    }

    pub(crate) fn handle_fetch_transfer(&mut self, node: usize, request: FetchRequest) {
        let wants = build_object_set(request.wants);
        self.transfer_objects(node, request.source.0 as usize, wants, request.kind.into());
        let delay = self.sample_delay(self.scenario.sync_latency / 4);
        self.schedule_event(delay, node, Event::FetchEnd(request.kind));
    }
}
