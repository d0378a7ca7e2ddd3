//! One random schedule: requests and faults, followed by the liveness checks.

use std::ops::AddAssign;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_replication::UpdateOutcome;

use crate::scenario::Workload;
use crate::{NODE_COUNT, Outcome, Random, Scenario, Simulation, Violation};

/// The odd seeds from this one on use endorsements.
pub const FIRST_ENDORSEMENT_SEED: u64 = 2001;

/// What schedules have exercised. The outcomes are those of the requests issued while faults were injected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub event_count: u64,
    pub answered_read_count: u64,
    pub committed_count: u64,
    /// The committed updates that needed endorsements.
    pub endorsed_count: u64,
    /// The updates that began after a revocation, erasure, rename or purge that forbids them.
    pub invalidated_count: u64,
    pub rejected_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    pub crash_count: u64,
    pub lost_disk_count: u64,
    pub moved_seat_count: u64,
    pub deleted_object_count: u64,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.event_count += other.event_count;
        self.answered_read_count += other.answered_read_count;
        self.committed_count += other.committed_count;
        self.endorsed_count += other.endorsed_count;
        self.invalidated_count += other.invalidated_count;
        self.rejected_count += other.rejected_count;
        self.refused_count += other.refused_count;
        self.unknown_count += other.unknown_count;
        self.crash_count += other.crash_count;
        self.lost_disk_count += other.lost_disk_count;
        self.moved_seat_count += other.moved_seat_count;
        self.deleted_object_count += other.deleted_object_count;
    }
}

/// Runs the schedule of `seed`. With `is_traced`, it prints every event.
pub fn run_schedule(seed: u64, is_traced: bool) -> Result<Statistics, Violation> {
    let mut random = Random::seed_from_u64(seed);
    let scenario = Scenario::generate_scenario(&mut random, seed >= FIRST_ENDORSEMENT_SEED && seed % 2 == 1);
    let workload = Workload::generate_workload(&mut random);
    let mut simulation = Simulation::new(scenario, random.random(), is_traced);
    trace!(simulation, "{:?}\n{workload:?}", simulation.scenario);

    let mut node = 0;
    for _ in 0..workload.step_count {
        if !random.random_bool(workload.node_affinity) {
            node = random.random_range(0..NODE_COUNT);
        }
        if random.random_bool(workload.fault_probability) {
            simulation.inject_fault(choose_weighted(&mut random, &workload.faults));
        } else if simulation.nodes[node].is_running() {
            simulation.issue_request(node, choose_weighted(&mut random, &workload.requests), &workload);
        }
        let interval = simulation.sample_duration(workload.max_step_interval);
        simulation.advance_time(interval)?;
    }
    let operation_count = simulation.checker.operations.len();
    simulation.check_liveness()?;

    let mut statistics = simulation.statistics;
    for (id, operation) in simulation.checker.operations[..operation_count].iter().enumerate() {
        match operation.outcome {
            Some(Outcome::Read(Ok(()))) => statistics.answered_read_count += 1,
            Some(Outcome::Update(UpdateOutcome::Committed)) => {
                statistics.committed_count += 1;
                statistics.endorsed_count += u64::from(simulation.checker.endorsements.contains_update(id));
            }
            Some(Outcome::Update(UpdateOutcome::Rejected(_))) => statistics.rejected_count += 1,
            Some(
                Outcome::Update(UpdateOutcome::Refused | UpdateOutcome::Superseded) | Outcome::Read(Err(_)),
            ) => statistics.refused_count += 1,
            Some(Outcome::Update(UpdateOutcome::Unknown) | Outcome::Aborted) | None => {
                statistics.unknown_count += 1
            }
        }
    }
    Ok(statistics)
}

fn choose_weighted<T: Copy>(random: &mut Random, items: &[(T, u32)]) -> T {
    items.choose_weighted(random, |(_, weight)| *weight).expect("items has a positive weight").0
}
