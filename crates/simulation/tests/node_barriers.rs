//! The messages and the latency of node barriers, with the delays of [`Scenario::build_realistic`].

use std::time::Duration;

use refquorum_replication::Selector;
use refquorum_simulation::{Delivery, Outcome, Scenario, Simulation};

const NEAR_ROUND_TRIP: Duration = Duration::from_millis(1);
const FAR_ROUND_TRIP: Duration = Duration::from_millis(25);
const FAR_NODE: usize = 4;

fn measure_read(simulation: &mut Simulation, node: usize) -> Duration {
    let id = simulation.start_read(node, Selector::Prefix("".into()), true);
    let operation = simulation.await_operation(id).unwrap().clone();
    assert_eq!(operation.outcome, Some(Outcome::Read(Ok(()))), "node={node}");
    simulation.advance_time(4 * FAR_ROUND_TRIP).unwrap();
    operation.latency
}

/// Returns a cluster in which nodes 0 and 4 have their baselines, and whose replicas can no longer exchange messages.
fn start_cluster() -> Simulation {
    let mut scenario = Scenario::build_realistic();
    scenario.uses_node_barriers = true;
    let mut simulation = Simulation::new(scenario, 0, false);
    for node in [0, FAR_NODE, 0, FAR_NODE] {
        measure_read(&mut simulation, node);
    }
    simulation.start_push(2, &["refs/d"]);
    simulation.advance_time(8 * FAR_ROUND_TRIP).unwrap();
    simulation.set_message_filter(|_| Delivery::Drop);
    simulation
}

#[test]
fn reads_an_unchanged_repository_in_one_round_trip_without_a_message_of_its_replica() {
    let mut simulation = start_cluster();
    assert_eq!(measure_read(&mut simulation, 0), NEAR_ROUND_TRIP);
    assert_eq!(measure_read(&mut simulation, FAR_NODE), FAR_ROUND_TRIP);
}

#[test]
fn waits_for_a_paused_peer_in_one_read_only() {
    let mut simulation = start_cluster();
    simulation.pause_node(1);
    let latency = measure_read(&mut simulation, 0);
    assert!(latency < 10 * NEAR_ROUND_TRIP, "latency={latency:?}");
    assert_eq!(measure_read(&mut simulation, 0), NEAR_ROUND_TRIP);
}
