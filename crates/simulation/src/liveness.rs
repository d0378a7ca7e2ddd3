//! The checks of a healed cluster: requests succeed, replicas converge, and no transient state is left.

use rand::RngExt;
use refquorum_replication::{Replica, Selector, UpdateOutcome};
use refquorum_types::SEAT_COUNT;

use crate::full_disks::FreeSpace;
use crate::model::NAMES;
use crate::simulation::Event;
use crate::{NODE_COUNT, OperationId, Outcome, Simulation, Violation};

/// With arbitrary timeouts a request may expire before a blocking transaction is settled.
const ARBITRARY_TIMEOUT_ATTEMPT_COUNT: usize = 200;
const CONCURRENT_UPDATE_COUNT: usize = 6;

impl Simulation {
    /// Ends all faults and checks the cluster's recovery.
    pub fn check_liveness(&mut self) -> Result<(), Violation> {
        self.heal_cluster()?;
        // Without early requests, the background work alone must settle what the faults have left.
        if self.random.random() {
            self.await_convergence()?;
        }
        for node in self.iterate_voters().collect::<Vec<_>>() {
            self.probe_node(node, |simulation| {
                simulation.start_read(node, Selector::Prefix("".into()), true)
            })?;
            let name = NAMES[self.random.random_range(1..NAMES.len())];
            self.probe_node(node, |simulation| simulation.start_push(node, &[name]))?;
        }
        if !self.scenario.has_arbitrary_timeouts {
            self.check_known_outcomes()?;
        }
        self.await_convergence()?;
        if self.scenario.uses_endorsements {
            self.spread_all_invalidations();
            for node in self.iterate_voters().collect::<Vec<_>>() {
                let (name, token) = (NAMES[self.random.random_range(1..NAMES.len())], self.get_valid_token());
                self.probe_node(node, |simulation| simulation.start_endorsed_push(node, name, token))?;
            }
            self.await_convergence()?;
        }
        self.check_durability();
        self.checker.get_result()
    }

    fn heal_cluster(&mut self) -> Result<(), Violation> {
        trace!(self, "the cluster heals");
        self.check_durability();
        let clock_regression = self.scenario.total_clock_regression;
        let max_latency = self.scenario.latencies.as_flattened().iter().copied().max().unwrap_or_default();
        self.scenario.heal_faults();
        self.network.blocked_links = Default::default();
        self.set_message_filter(|_| crate::Delivery::Deliver);
        for node in 0..NODE_COUNT {
            self.nodes[node].clock_offset += clock_regression;
            self.nodes[node].machine.borrow_mut().free_space = FreeSpace::Objects;
            self.start_node(node);
            self.resume_node(node);
        }
        // Whatever is still delayed arrives now, in order.
        for (node, event) in std::mem::take(&mut self.events).into_values() {
            if let Event::Timer(_) = event {
                self.nodes[node].get_process_mut().timer_at = None;
            } else {
                self.schedule_event(self.scenario.background_latency, node, event);
            }
        }
        self.announce_group();
        for node in 0..NODE_COUNT {
            self.measure_round_trips(node);
            self.call_replica(node, Replica::handle_timeout);
        }
        // A timeout that began before the faults ended includes up to four of the old round trips.
        self.advance_time(12 * max_latency)?;
        for id in 0..self.checker.operations.len() {
            self.await_operation(id)?;
        }
        let is_complete = |simulation: &Self| {
            let has_adopted = |node: &usize| {
                simulation.nodes[*node].machine.borrow().disk.durable.group == simulation.group
            };
            simulation.iterate_voters().filter(has_adopted).count() == SEAT_COUNT
        };
        if !self.run_until(self.scenario.get_request_duration(), is_complete)? {
            return Err(Violation("liveness: a new occupant does not vote".into()));
        }
        Ok(())
    }

    /// Requires the operation that `start_operation` starts to get a definite answer.
    fn probe_node(
        &mut self,
        node: usize,
        start_operation: impl Fn(&mut Self) -> OperationId,
    ) -> Result<(), Violation> {
        let attempt_count =
            if self.scenario.has_arbitrary_timeouts { ARBITRARY_TIMEOUT_ATTEMPT_COUNT } else { 1 };
        let mut outcome = None;
        for _ in 0..attempt_count {
            let id = start_operation(self);
            outcome = self.await_operation(id)?.outcome.clone();
            if let Some(
                Outcome::Read(Ok(()))
                | Outcome::Update(UpdateOutcome::Committed | UpdateOutcome::Rejected(_)),
            ) = outcome
            {
                return Ok(());
            }
        }
        Err(Violation(format!("liveness: {outcome:?} from n{node} in a healed cluster")))
    }

    /// Requires concurrent updates and writes of the root to end without an unknown outcome.
    fn check_known_outcomes(&mut self) -> Result<(), Violation> {
        let (voters, first_id) = (self.iterate_voters().collect::<Vec<_>>(), self.checker.operations.len());
        for _ in 0..CONCURRENT_UPDATE_COUNT {
            let node = voters[self.random.random_range(0..voters.len())];
            // The barrier makes the node merge snapshots, which can skip the version of its transaction.
            self.start_read(node, Selector::Prefix("".into()), true);
            let (name_index, removes_descendants) = (self.random.random_range(0..3), self.random.random());
            match name_index {
                0 => self.start_rename(node, removes_descendants),
                _ => self.start_push(node, &[NAMES[NAMES.len() - name_index]]),
            };
            let interval = self.sample_duration(32 * self.scenario.sync_latency);
            self.advance_time(interval)?;
        }
        for id in first_id..self.checker.operations.len() {
            if self.await_operation(id)?.outcome == Some(Outcome::Update(UpdateOutcome::Unknown)) {
                return Err(Violation(format!(
                    "liveness: update {id} has an unknown outcome in a healed cluster"
                )));
            }
        }
        Ok(())
    }

    fn await_convergence(&mut self) -> Result<(), Violation> {
        let settings = self.scenario.settings.clone();
        // A far replica starts a vacuum in one of 80 maintenance passes.
        for _ in 0..500 {
            if self.find_transient_state().is_none() {
                return Ok(());
            }
            self.advance_time(settings.maintenance_interval + settings.ballot_lifetime / 4)?;
        }
        self.find_transient_state().map_or(Ok(()), |text| Err(Violation(format!("liveness: {text}"))))
    }

    /// Describes the first difference from an idle, converged cluster.
    ///
    /// A voter has a deadline while it has a pending transaction, a tally, a promise or a held ballot.
    fn find_transient_state(&self) -> Option<String> {
        let mut digests = Vec::new();
        for (node, state) in self.nodes.iter().enumerate() {
            let replica = state.get_replica().expect("a healed node keeps its replica loaded");
            if replica.has_requests() || replica.get_next_deadline().is_some() {
                return Some(format!("n{node} still has a request or a timer"));
            }
            if state.machine.borrow().reservations.iter().any(|reservation| reservation.strong_count() > 0) {
                return Some(format!("n{node} still has a message that waits for endorsements"));
            }
            if !self.iterate_voters().any(|voter| voter == node) {
                continue;
            }
            let (registers, image) = (replica.get_registers(), &state.machine.borrow().disk.current);
            let is_behind =
                |name: &&str| registers.get_version(name) < self.checker.model.get_latest(name).version;
            if let Some(name) = NAMES.into_iter().find(is_behind) {
                return Some(format!("n{node} lacks the latest version of {name}"));
            }
            if !image.votes.is_empty() || replica.is_lagging() || image.may_lack_objects {
                return Some(format!("n{node} still has a vote or is lagging"));
            }
            let live_count = NAMES.into_iter().filter(|name| registers.get_value(name).is_some()).count();
            let tombstone_count = image.registers.len() - live_count;
            if tombstone_count > self.scenario.settings.min_vacuum_count.max(live_count) {
                return Some(format!("n{node} keeps {tombstone_count} tombstones"));
            }
            digests.extend([replica.get_digest(), image.digest]);
        }
        digests.iter().any(|digest| *digest != digests[0]).then(|| format!("digests differ: {digests:x?}"))
    }
}
