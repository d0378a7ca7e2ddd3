//! Updates without a barrier, with the delays of [`Scenario::build_realistic`].

use std::time::Duration;

use refquorum_replication::{Priority, Selector, UpdateOutcome};
use refquorum_simulation::{Delivery, Envelope, Outcome, Scenario, Simulation};

const NAME: &str = "refs/d";
const FAR_NODE: usize = 4;
const FAR_ROUND_TRIP: Duration = Duration::from_millis(25);

/// Returns a cluster in which `node` has answered a push advertisement.
fn start_advertised_cluster(node: usize, holds_ballot: bool) -> Simulation {
    let mut simulation = Simulation::new(Scenario::build_realistic(), 0, false);
    simulation.start_push(0, &["refs/a/c"]);
    simulation.advance_time(4 * FAR_ROUND_TRIP).unwrap();
    if holds_ballot {
        simulation.hold_ballot(node, NAME, Priority::Speculative);
    }
    simulation.start_read(node, Selector::Prefix("".into()), true);
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    simulation
}

fn drop_messages(simulation: &mut Simulation, predicate: impl Fn(&Envelope) -> bool + 'static) {
    simulation.set_message_filter(
        move |envelope| if predicate(envelope) { Delivery::Drop } else { Delivery::Deliver },
    );
}

/// Returns the latency of a push with token 0, which must end with `expected`.
fn measure_push(simulation: &mut Simulation, node: usize, expected: UpdateOutcome) -> Duration {
    let id = simulation.start_endorsed_push(node, NAME, 0);
    let operation = simulation.await_operation(id).unwrap().clone();
    assert_eq!(operation.outcome, Some(Outcome::Update(expected)));
    simulation.check_liveness().unwrap();
    operation.latency
}

#[test]
fn commits_in_one_far_round_trip_with_a_ballot_or_a_delegate() {
    for holds_ballot in [true, false] {
        let mut simulation = start_advertised_cluster(FAR_NODE, holds_ballot);
        let latency = measure_push(&mut simulation, FAR_NODE, UpdateOutcome::Committed);
        assert_eq!(latency.div_duration_f64(FAR_ROUND_TRIP).round(), 1.0, "holds_ballot={holds_ballot}");
    }
}

#[test]
fn adds_one_message_within_a_site_to_a_near_round_trip_and_a_sync() {
    let latency = measure_push(&mut start_advertised_cluster(0, true), 0, UpdateOutcome::Committed);
    assert_eq!(latency, Duration::from_micros(1500));
}

#[test]
fn commits_only_if_fewer_than_three_seats_have_the_revocation() {
    for (nodes, expected) in
        [(&[1, 2][..], UpdateOutcome::Committed), (&[1, 2, 3], UpdateOutcome::Superseded)]
    {
        let mut simulation = start_advertised_cluster(0, true);
        simulation.revoke_token(nodes);
        let latency = measure_push(&mut simulation, 0, expected);
        assert!(latency < 2 * FAR_ROUND_TRIP, "nodes={nodes:?}, latency={latency:?}");
    }
}

#[test]
fn commits_before_the_attempt_timeout_if_the_peers_cannot_reach_each_other() {
    let mut simulation = start_advertised_cluster(0, true);
    drop_messages(&mut simulation, |envelope| envelope.sender != 0 && envelope.receiver != 0);
    let latency = measure_push(&mut simulation, 0, UpdateOutcome::Committed);
    assert!(latency < Duration::from_millis(10), "latency={latency:?}");
}

#[test]
fn rejects_a_push_whose_coordinator_has_missed_updates_that_no_peer_remembers() {
    let mut simulation = start_advertised_cluster(0, true);
    drop_messages(&mut simulation, |envelope| envelope.sender == 0 || envelope.receiver == 0);
    simulation.pause_node(0);
    for _ in 0..2 {
        simulation.start_push(1, &[NAME]);
        simulation.advance_time(Duration::from_secs(4)).unwrap();
    }
    drop_messages(&mut simulation, |_| false);
    simulation.resume_node(0);
    let mut request = simulation.build_push(&[NAME]);
    request.commands[0].expected = None;
    let id = simulation.start_endorsed_update(0, request, true, 0);
    let outcome = &simulation.await_operation(id).unwrap().outcome;
    assert!(matches!(outcome, Some(Outcome::Update(UpdateOutcome::Rejected(_)))), "outcome={outcome:?}");
}
