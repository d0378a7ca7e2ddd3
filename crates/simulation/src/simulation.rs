//! The event loop and its virtual clock.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use refquorum_replication::{FetchKind, FetchRequest, Registers, Replica, TransactionId};
use refquorum_types::{Epoch, Group, LogPosition, NodeId, Seat};

use crate::checker::Checker;
use crate::disk::Image;
use crate::host::Reservation;
use crate::network::Network;
use crate::node::Node;
use crate::objects::{CollectionStep, ObjectGraph};
use crate::{Envelope, NODE_COUNT, Operation, OperationId, Random, Scenario, Statistics, Violation};

/// A schedule with more events than this is in a livelock.
const MAX_EVENT_COUNT: u64 = 1_000_000;

#[derive(Debug)]
pub(crate) enum Event {
    Message(Box<Envelope>),
    Timer(Duration),
    SyncEnd(LogPosition),
    FetchTransfer(FetchRequest),
    FetchEnd(FetchKind),
    VerificationEnd(TransactionId),
    Store(TransactionId, Bytes, Box<Reservation>),
    Collection(CollectionStep),
    Heartbeat,
    Join,
    LearnGroup(Box<Group>),
    Start,
    Resume,
}

impl Event {
    /// Returns whether the event ends with the process that scheduled it.
    pub fn is_local(&self) -> bool {
        !matches!(self, Self::Message(_) | Self::LearnGroup(_) | Self::Start)
    }
}

/// One repository on a simulated cluster. Nodes 0 to 4 hold the seats at first.
pub struct Simulation {
    pub(crate) now: Duration,
    pub(crate) is_traced: bool,
    pub(crate) scenario: Scenario,
    pub(crate) random: Random,
    /// The node and event by time and order of scheduling.
    pub(crate) events: BTreeMap<(Duration, u64), (usize, Event)>,
    scheduled_count: u64,
    pub(crate) start_count: u64,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    /// The latest seats that the membership oracle has issued.
    pub(crate) group: Group,
    pub(crate) graph: ObjectGraph,
    pub(crate) checker: Checker,
    pub(crate) statistics: Statistics,
}

impl Simulation {
    pub fn new(scenario: Scenario, seed: u64, is_traced: bool) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let epoch = Epoch(1);
        let seats = std::array::from_fn(|node| Seat { node: NodeId(node as u64), since_epoch: epoch });
        let group = Group { epoch, seats };
        let build_node = |node| {
            Node::new(node, Image::new(group, Some(epoch)), scenario.clock_rate_percents[node], &mut random)
        };
        let nodes = (0..NODE_COUNT).map(build_node).collect();
        let mut simulation = Self {
            now: Duration::ZERO,
            is_traced,
            scenario,
            random,
            events: BTreeMap::new(),
            scheduled_count: 0,
            start_count: 0,
            nodes,
            network: Network::default(),
            group,
            graph: ObjectGraph::default(),
            checker: Checker::default(),
            statistics: Statistics::default(),
        };
        (0..NODE_COUNT).for_each(|node| simulation.start_node(node));
        (0..NODE_COUNT).for_each(|node| simulation.measure_round_trips(node));
        simulation
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the result of [`Replica::list_ahead_peers`](refquorum_replication::Replica::list_ahead_peers).
    pub fn list_ahead_peers(&self, node: usize) -> Vec<NodeId> {
        self.nodes[node].get_replica().map(|replica| replica.list_ahead_peers()).unwrap_or_default()
    }

    pub fn get_operation(&self, id: OperationId) -> &Operation {
        &self.checker.operations[id]
    }

    /// Returns `None` if `node` is stopped or its replica is not loaded.
    pub fn get_registers(&self, node: usize) -> Option<&Registers> {
        Some(self.nodes[node].get_replica()?.get_registers())
    }

    /// Runs the events of the next `duration`.
    pub fn advance_time(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Runs events until the operation ends. It is a violation if that takes many request timeouts.
    pub fn await_operation(&mut self, id: OperationId) -> Result<&Operation, Violation> {
        let timeout = 8 * self.scenario.get_request_duration();
        if !self.run_until(timeout, |simulation| simulation.get_operation(id).outcome.is_some())? {
            return Err(Violation(format!("liveness: operation {id} has no outcome after {timeout:?}")));
        }
        Ok(self.get_operation(id))
    }

    /// Runs events until `predicate` holds or `timeout` has passed, and returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        predicate: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now + timeout;
        loop {
            self.checker.get_result()?;
            if predicate(self) {
                return Ok(true);
            }
            let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline) else {
                self.now = deadline;
                return Ok(false);
            };
            let ((time, _), (node, event)) = entry.remove_entry();
            self.now = time;
            self.statistics.event_count += 1;
            if self.statistics.event_count > MAX_EVENT_COUNT {
                return Err(Violation(format!("liveness: more than {MAX_EVENT_COUNT} events")));
            }
            self.dispatch_event(node, event);
        }
    }

    pub(crate) fn schedule_event(&mut self, delay: Duration, node: usize, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((self.now + delay, self.scheduled_count), (node, event));
    }

    /// Returns `base` with the scenario's jitter and, rarely, its long delay.
    pub(crate) fn sample_delay(&mut self, base: Duration) -> Duration {
        let mut delay = base + base * self.random.random_range(0..=self.scenario.jitter_percent) / 100;
        if self.random.random_bool(self.scenario.long_delay_probability) {
            delay += self.sample_duration(self.scenario.max_long_delay);
        }
        delay
    }

    /// Returns a duration up to `max_duration` that is spread over several orders of magnitude.
    pub(crate) fn sample_duration(&mut self, max_duration: Duration) -> Duration {
        max_duration * self.random.random_range(1..=64) / (64 << self.random.random_range(0..6))
    }

    fn dispatch_event(&mut self, node: usize, event: Event) {
        match (&mut self.nodes[node].process, &event) {
            (_, Event::Start) => return self.start_node(node),
            (_, Event::Resume) => return self.resume_node(node),
            (None, _) => return,
            (Some(process), _) => {
                if let Some(deferred_events) = &mut process.deferred_events {
                    return deferred_events.push(event);
                }
            }
        }
        trace!(self, "n{node} {event:?}");
        let may_crash = matches!(event, Event::Message(_) | Event::SyncEnd(_) | Event::Collection(_));
        match event {
            Event::Message(envelope) => self.deliver_envelope(*envelope),
            Event::Timer(timer_at) => self.handle_timer(node, timer_at),
            Event::SyncEnd(position) => {
                self.sync_log(node, position);
                self.call_replica(node, Replica::handle_sync);
                self.schedule_join(node);
            }
            Event::FetchTransfer(request) => self.handle_fetch_transfer(node, request),
            Event::VerificationEnd(id) => self.finish_verification(node, id),
            Event::FetchEnd(kind) => {
                self.nodes[node].unpin_objects(kind.into());
                if kind == FetchKind::Merge && !self.nodes[node].has_space_for_objects() {
                    self.call_replica(node, |replica| replica.merge_without_objects());
                }
                self.call_replica(node, |replica| replica.handle_fetch_end(kind));
            }
            Event::Store(id, attachment, reservation) => {
                self.handle_store(node, id, &attachment, &reservation)
            }
            Event::Collection(step) => self.continue_collection(node, step),
            Event::Heartbeat => {
                self.complete_replica(node);
                self.handle_heartbeat(node);
            }
            Event::Join => self.continue_join(node),
            Event::LearnGroup(group) => self.adopt_group(node, *group),
            Event::Start | Event::Resume => {}
        }
        if may_crash && self.random.random_bool(self.scenario.crash_probability) {
            self.inject_crash(node);
        }
    }
}
