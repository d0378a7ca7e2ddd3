//! Message rounds, measured in virtual time with the delays of [`Scenario::build_realistic`].

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use refquorum_replication::{
    Command, Message, Priority, ReadError, Rejection, Selector, Settings, UpdateOutcome, UpdateRequest, Value,
};
use refquorum_simulation::{Delivery, Operation, OperationId, Outcome, Scenario, Simulation};
use refquorum_types::{NodeId, RefName, SEAT_COUNT};

const NEAR_ROUND_TRIP: Duration = Duration::from_millis(1);
const FAR_ROUND_TRIP: Duration = Duration::from_millis(25);
const SYNC_LATENCY: Duration = Duration::from_micros(400);
const FAR_NODE: usize = 4;
const COMMITTED: Option<Outcome> = Some(Outcome::Update(UpdateOutcome::Committed));

/// Returns an idle cluster whose nodes have each logged a ballot ceiling.
fn start_cluster(seed: u64, jitter_percent: u32) -> Simulation {
    let mut scenario = Scenario::build_realistic();
    scenario.jitter_percent = jitter_percent;
    let mut simulation = Simulation::new(scenario, seed, false);
    measure_push(&mut simulation, 0, "refs/a/c");
    simulation
}

/// Returns the latency of an operation that must end with `expected`, once the cluster is idle again.
fn measure_operation(simulation: &mut Simulation, id: OperationId, expected: Option<Outcome>) -> Duration {
    let Operation { outcome, latency, .. } = simulation.await_operation(id).unwrap().clone();
    assert_eq!(outcome, expected, "operation={id}");
    simulation.advance_time(4 * FAR_ROUND_TRIP).unwrap();
    latency
}

fn measure_push(simulation: &mut Simulation, node: usize, name: &str) -> Duration {
    let id = simulation.start_push(node, &[name]);
    measure_operation(simulation, id, COMMITTED)
}

fn measure_read(simulation: &mut Simulation, node: usize, name: &str) -> Duration {
    let id = simulation.start_read(node, Selector::Name(RefName::from_trusted(name)), true);
    measure_operation(simulation, id, Some(Outcome::Read(Ok(()))))
}

/// Runs one client for each pair of a node and a name, each with one push in flight, for `duration`.
/// Returns the pushes of each client.
fn run_clients(
    simulation: &mut Simulation,
    clients: &[(usize, &str)],
    duration: Duration,
) -> Vec<Vec<Operation>> {
    let deadline = simulation.get_time() + duration;
    let mut ids: Vec<_> =
        clients.iter().map(|(node, name)| vec![simulation.start_push(*node, &[name])]).collect();
    while let Some(remaining) = deadline.checked_sub(simulation.get_time()).filter(|time| !time.is_zero()) {
        let is_idle = |simulation: &Simulation, ids: &[OperationId]| {
            simulation.get_operation(ids[ids.len() - 1]).outcome.is_some()
        };
        simulation.run_until(remaining, |simulation| ids.iter().any(|ids| is_idle(simulation, ids))).unwrap();
        for (ids, (node, name)) in ids.iter_mut().zip(clients) {
            if is_idle(simulation, ids) {
                ids.push(simulation.start_push(*node, &[name]));
            }
        }
    }
    let mut await_push = |id: &OperationId| simulation.await_operation(*id).unwrap().clone();
    ids.iter().map(|ids| ids.iter().map(&mut await_push).collect()).collect()
}

fn is_rejected(operation: &Operation) -> bool {
    matches!(operation.outcome, Some(Outcome::Update(UpdateOutcome::Rejected(_))))
}

#[test]
fn commits_in_one_round_trip_with_a_held_ballot_and_in_two_without() {
    let simulation = &mut start_cluster(0, 0);
    assert_eq!(measure_push(simulation, 1, "refs/d"), 2 * NEAR_ROUND_TRIP + SYNC_LATENCY);
    assert_eq!(measure_push(simulation, 1, "refs/d"), NEAR_ROUND_TRIP + SYNC_LATENCY);
}

#[test]
fn commits_at_the_far_site_in_one_far_round_trip_without_a_ballot() {
    let simulation = &mut start_cluster(0, 0);
    for near_round_trip_count in [2, 1] {
        let expected = FAR_ROUND_TRIP + near_round_trip_count * NEAR_ROUND_TRIP + SYNC_LATENCY;
        assert_eq!(measure_push(simulation, FAR_NODE, "refs/d"), expected);
    }
}

#[test]
fn commits_at_the_far_site_when_the_delegate_is_paused() {
    let simulation = &mut start_cluster(0, 0);
    // Only node 0 has shown that its majority is near.
    simulation.pause_node(0);
    assert!(measure_push(simulation, FAR_NODE, "refs/d") < 8 * FAR_ROUND_TRIP);
}

#[test]
fn commits_in_one_round_trip_after_a_speculative_prepare() {
    for (node, round_trip) in [(1, NEAR_ROUND_TRIP), (FAR_NODE, FAR_ROUND_TRIP)] {
        for held_name in ["refs/a/c", "refs/a"] {
            let simulation = &mut start_cluster(0, 0);
            simulation.hold_ballot(node, held_name, Priority::Speculative);
            let read = simulation.start_read(node, Selector::Prefix("refs/a/".into()), true);
            assert_eq!(simulation.await_operation(read).unwrap().latency, round_trip);
            let actual = measure_push(simulation, node, "refs/a/c");
            assert_eq!(actual, round_trip + SYNC_LATENCY, "node={node}, held_name={held_name}");
        }
    }
}

#[test]
fn reads_in_one_round_trip() {
    for (node, round_trip) in [(1, NEAR_ROUND_TRIP), (FAR_NODE, FAR_ROUND_TRIP)] {
        let simulation = &mut start_cluster(0, 0);
        for _ in 0..3 {
            assert_eq!(measure_read(simulation, node, "refs/a/c"), round_trip, "node={node}");
            measure_push(simulation, 2, "refs/a/c");
        }
    }
}

#[test]
fn adds_no_latency_for_one_paused_replica() {
    for paused_node in 1..SEAT_COUNT {
        let simulation = &mut start_cluster(0, 0);
        simulation.pause_node(paused_node);
        // The read starts before a heartbeat can reveal the pause.
        assert_eq!(measure_read(simulation, 0, "refs/a/c"), NEAR_ROUND_TRIP, "paused_node={paused_node}");
        assert_eq!(measure_push(simulation, 0, "refs/a/c"), NEAR_ROUND_TRIP + SYNC_LATENCY);
        assert_eq!(measure_push(simulation, 0, "refs/d"), 2 * NEAR_ROUND_TRIP + SYNC_LATENCY);
        assert_eq!(measure_read(simulation, 0, "refs/d"), NEAR_ROUND_TRIP, "paused_node={paused_node}");
    }
}

#[test]
fn does_not_make_a_near_read_wait_for_a_far_coordinator() {
    let simulation = &mut start_cluster(0, 0);
    simulation.hold_ballot(FAR_NODE, "refs/d", Priority::Speculative);
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    simulation.start_push(FAR_NODE, &["refs/d"]);
    simulation.advance_time(FAR_ROUND_TRIP / 2).unwrap();
    assert_eq!(measure_read(simulation, 0, "refs/d"), NEAR_ROUND_TRIP);
    // Without a ballot, the far node delegates, and the read waits as for a near coordinator.
    simulation.start_push(FAR_NODE, &["refs/e"]);
    simulation.advance_time(FAR_ROUND_TRIP / 2 + NEAR_ROUND_TRIP).unwrap();
    assert_eq!(measure_read(simulation, 0, "refs/e"), NEAR_ROUND_TRIP + SYNC_LATENCY);
}

#[test]
fn adds_one_round_trip_to_fetch_objects_that_are_not_attached() {
    let simulation = &mut start_cluster(0, 0);
    for _ in 0..3 {
        let expected = simulation.get_chosen_value("refs/a/c");
        let new = Some(simulation.create_value(expected.as_ref()));
        let commands = vec![Command { name: RefName::from_trusted("refs/a/c"), expected, new }];
        let id = simulation.start_update(0, UpdateRequest { commands, ..UpdateRequest::default() }, false);
        let actual = measure_operation(simulation, id, COMMITTED);
        assert!(actual <= 2 * (NEAR_ROUND_TRIP + SYNC_LATENCY), "actual={actual:?}");
    }
}

#[test]
fn decides_a_race_of_five_nodes_with_one_winner() {
    for seed in 0..100 {
        let simulation = &mut start_cluster(seed, 30);
        let ids: Vec<_> = (0..SEAT_COUNT).map(|node| simulation.start_push(node, &["refs/a/c"])).collect();
        let pushes: Vec<_> = ids.iter().map(|id| simulation.await_operation(*id).unwrap().clone()).collect();
        assert_eq!(pushes.iter().filter(|push| push.outcome == COMMITTED).count(), 1, "seed={seed}");
        assert_eq!(pushes.iter().filter(|push| is_rejected(push)).count(), SEAT_COUNT - 1, "seed={seed}");
        for (node, push) in pushes.iter().enumerate() {
            assert!(push.latency < get_race_bound(node), "seed={seed}, node={node}, push={push:?}");
        }
    }
}

/// A near node never waits for the far one, and the far node needs a Prepare and a confirming read.
fn get_race_bound(node: usize) -> Duration {
    if node == FAR_NODE { 3 * FAR_ROUND_TRIP } else { FAR_ROUND_TRIP }
}

#[test]
fn starves_no_near_node_in_a_continuous_race() {
    for seed in 0..4 {
        let simulation = &mut start_cluster(seed, 30);
        let clients: Vec<_> = (0..SEAT_COUNT).map(|node| (node, "refs/d")).collect();
        for (node, pushes) in run_clients(simulation, &clients, Duration::from_secs(1)).iter().enumerate() {
            for push in pushes {
                let is_decided = push.outcome == COMMITTED || is_rejected(push);
                assert!(is_decided && push.latency < get_race_bound(node), "seed={seed}, push={push:?}");
            }
            let commit_count = pushes.iter().filter(|push| push.outcome == COMMITTED).count();
            assert!(node == FAR_NODE || commit_count > 0, "seed={seed}, node={node}");
        }
    }
}

#[test]
fn commits_at_the_far_node_after_a_reservation() {
    for microseconds in (0..800).step_by(200) {
        let simulation = &mut start_cluster(0, 0);
        measure_push(simulation, 0, "refs/d");
        simulation.hold_ballot(FAR_NODE, "refs/d", Priority::Reserved);
        // The Prepare arrives in each stage of a near push, which does not end the reservation.
        simulation.advance_time(FAR_ROUND_TRIP / 2 - Duration::from_micros(550 + microseconds)).unwrap();
        let near_push = simulation.start_push(0, &["refs/d"]);
        simulation.await_operation(near_push).unwrap();
        let competing_push = simulation.start_push(0, &["refs/d"]);
        simulation.advance_time(FAR_ROUND_TRIP).unwrap();
        let far_push = simulation.start_push(FAR_NODE, &["refs/d"]);
        measure_operation(simulation, far_push, COMMITTED);
        assert!(
            is_rejected(simulation.await_operation(competing_push).unwrap()),
            "microseconds={microseconds}"
        );
    }
}

#[test]
fn keeps_a_reservation_for_the_round_trips_of_a_pull_and_a_push() {
    let simulation = &mut start_cluster(0, 0);
    measure_push(simulation, 0, "refs/d");
    simulation.hold_ballot(FAR_NODE, "refs/d", Priority::Reserved);
    simulation.advance_time(FAR_ROUND_TRIP).unwrap();
    let competing_push = simulation.start_push(0, &["refs/d"]);
    simulation.advance_time(12 * FAR_ROUND_TRIP).unwrap();
    let far_push = simulation.start_push(FAR_NODE, &["refs/d"]);
    measure_operation(simulation, far_push, COMMITTED);
    assert!(is_rejected(simulation.await_operation(competing_push).unwrap()));
}

#[test]
fn commits_an_exclusive_write_against_streams_of_updates() {
    let clients = [(0, "refs/a/b"), (1, "refs/a/c"), (2, "refs/d"), (3, "refs/e")];
    for (node, bound) in [(1, FAR_ROUND_TRIP), (FAR_NODE, 8 * FAR_ROUND_TRIP)] {
        for seed in 0..8 {
            let simulation = &mut start_cluster(seed, 30);
            run_clients(simulation, &clients, Duration::from_millis(20));
            let rename = simulation.start_rename(node, false);
            let mut operations = run_clients(simulation, &clients, bound).concat();
            operations.push(simulation.await_operation(rename).unwrap().clone());
            for operation in operations {
                let is_expected = operation.outcome == COMMITTED && operation.latency < bound;
                assert!(is_expected, "node={node}, seed={seed}, operation={operation:?}");
            }
        }
    }
}

/// The coordinator of a large repository sends each Prepare only after a heartbeat has announced its round.
#[test]
fn commits_an_exclusive_write_whose_prepares_follow_higher_ballots() {
    let simulation = &mut start_cluster(0, 0);
    let hold_prepares = |simulation: &mut Simulation| {
        simulation.set_message_filter(|envelope| match envelope.message {
            Message::Prepare { priority: Priority::Exclusive, .. } => Delivery::Hold,
            _ => Delivery::Deliver,
        });
    };
    hold_prepares(simulation);
    let rename = simulation.start_rename(0, false);
    for name in ["refs/a/b", "refs/d"] {
        simulation.advance_time(4 * FAR_ROUND_TRIP).unwrap();
        simulation.start_push(1, &[name]);
        simulation.advance_time(FAR_ROUND_TRIP).unwrap();
        simulation.set_message_filter(|_| Delivery::Deliver);
        hold_prepares(simulation);
    }
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    assert_eq!(simulation.get_operation(rename).outcome, COMMITTED);
}

#[test]
fn does_not_block_updates_after_an_exclusive_write_is_rejected() {
    let simulation = &mut start_cluster(0, 0);
    let first_rename = simulation.start_rename(0, false);
    let second_rename = simulation.start_rename(FAR_NODE, false);
    assert_eq!(simulation.await_operation(first_rename).unwrap().outcome, COMMITTED);
    assert!(is_rejected(simulation.await_operation(second_rename).unwrap()));
    simulation.advance_time(FAR_ROUND_TRIP).unwrap();
    assert_eq!(measure_push(simulation, 2, "refs/d"), 2 * NEAR_ROUND_TRIP + SYNC_LATENCY);
}

#[test]
fn rejects_only_creations_at_the_size_limit() {
    let (mut scenario, max_size) = (Scenario::build_realistic(), 100);
    scenario.settings = Settings { max_registers_size: max_size, ..Settings::default() }.into();
    let simulation = &mut Simulation::new(scenario, 0, false);
    measure_push(simulation, 0, "refs/d");
    let creation = simulation.start_push(0, &["refs/d", "refs/e"]);
    let expected = UpdateOutcome::Rejected(vec![(1, Rejection::SizeLimit { max_size })]);
    measure_operation(simulation, creation, Some(Outcome::Update(expected)));
    measure_push(simulation, 0, "refs/d");
    let deletion = simulation.start_rename(0, true);
    measure_operation(simulation, deletion, COMMITTED);
}

#[test]
fn replaces_the_held_ballots_that_a_restarted_replica_refuses() {
    let simulation = &mut start_cluster(0, 0);
    measure_push(simulation, 1, "refs/d");
    measure_push(simulation, 1, "refs/a/c");
    simulation.crash_node(0);
    simulation.start_node(0);
    simulation.advance_time(4 * FAR_ROUND_TRIP).unwrap();
    // The other replicas commit this push, and the refusal of node 0 reports its floor.
    assert_eq!(measure_push(simulation, 1, "refs/a/c"), NEAR_ROUND_TRIP + SYNC_LATENCY);
    simulation.pause_node(2);
    simulation.hold_ballot(1, "refs/d", Priority::Speculative);
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    assert_eq!(measure_push(simulation, 1, "refs/d"), NEAR_ROUND_TRIP + SYNC_LATENCY);
}

#[test]
fn replaces_the_held_ballots_that_a_replica_refuses_after_a_partition() {
    let simulation = &mut start_cluster(0, 0);
    measure_push(simulation, 1, "refs/d");
    simulation.set_message_filter(|envelope| match envelope.sender == 0 || envelope.receiver == 0 {
        true => Delivery::Drop,
        false => Delivery::Deliver,
    });
    // Node 0 promises its own, higher ballot, and its floor stays 0.
    simulation.hold_ballot(0, "refs/d", Priority::Speculative);
    measure_read(simulation, 1, "refs/d");
    simulation.advance_time(Settings::default().attempt_timeout).unwrap();
    simulation.set_message_filter(|_| Delivery::Deliver);
    measure_read(simulation, 1, "refs/d");
    simulation.pause_node(2);
    simulation.hold_ballot(1, "refs/d", Priority::Speculative);
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    assert_eq!(measure_push(simulation, 1, "refs/d"), NEAR_ROUND_TRIP + SYNC_LATENCY);
}

#[test]
fn replaces_the_held_ballots_when_a_stopped_replica_returns() {
    let simulation = &mut start_cluster(0, 0);
    measure_push(simulation, 1, "refs/d");
    simulation.crash_node(0);
    measure_read(simulation, 1, "refs/d");
    simulation.advance_time(Settings::default().attempt_timeout).unwrap();
    simulation.start_node(0);
    simulation.advance_time(4 * FAR_ROUND_TRIP).unwrap();
    measure_read(simulation, 1, "refs/d");
    simulation.pause_node(2);
    simulation.hold_ballot(1, "refs/d", Priority::Speculative);
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    assert_eq!(measure_push(simulation, 1, "refs/d"), NEAR_ROUND_TRIP + SYNC_LATENCY);
}

#[test]
fn does_not_refer_requests_to_a_peer_that_has_missed_the_same_updates() {
    let mut scenario = Scenario::build_realistic();
    scenario.settings = Settings { max_missing_count: 2, ..Settings::default() }.into();
    let (simulation, returning_nodes) = (&mut Simulation::new(scenario, 0, false), [2, 3]);
    measure_push(simulation, 0, "refs/a/c");
    simulation.crash_node(2);
    measure_push(simulation, 0, "refs/d");
    simulation.crash_node(3);
    for name in ["refs/a/b", "refs/a/c", "refs/e"] {
        measure_push(simulation, 0, name);
    }
    returning_nodes.into_iter().for_each(|node| simulation.start_node(node));
    let id = simulation.start_read(2, Selector::Prefix("refs/".into()), false);
    assert_eq!(simulation.await_operation(id).unwrap().outcome, Some(Outcome::Read(Err(ReadError::Lagging))));
    simulation.advance_time(NEAR_ROUND_TRIP).unwrap();
    assert_eq!(simulation.list_ahead_peers(2), [NodeId(0), NodeId(1)]);
    simulation.advance_time(8 * FAR_ROUND_TRIP).unwrap();
    assert_eq!(simulation.list_ahead_peers(2), []);
}

#[test]
fn counts_updates_in_progress_against_the_size_limit() {
    // The second update starts on the same node, or on one that has voted for the first.
    for (node, delay) in [(0, Duration::ZERO), (1, 2 * NEAR_ROUND_TRIP)] {
        let (mut scenario, max_size) = (Scenario::build_realistic(), 100);
        scenario.settings = Settings { max_registers_size: max_size, ..Settings::default() }.into();
        let simulation = &mut Simulation::new(scenario, 0, false);
        let first = simulation.start_push(0, &["refs/d"]);
        simulation.advance_time(delay).unwrap();
        assert_eq!(simulation.get_operation(first).outcome, None);
        let second = simulation.start_push(node, &["refs/e"]);
        let expected =
            Some(Outcome::Update(UpdateOutcome::Rejected(vec![(0, Rejection::SizeLimit { max_size })])));
        measure_operation(simulation, second, expected.clone());
        measure_operation(simulation, first, COMMITTED);

        let commands = vec![Command { name: RefName::from_trusted("refs/e"), expected: None, new: None }];
        let deletion =
            simulation.start_update(node, UpdateRequest { commands, ..UpdateRequest::default() }, false);
        measure_operation(simulation, deletion, expected);
    }
}

#[test]
fn doubles_the_timeout_of_a_large_transaction_before_it_is_sent_again() {
    let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_secs(5));
    scenario.settings = Settings { timeout_per_register, ..Settings::default() }.into();
    let simulation = &mut Simulation::new(scenario, 0, false);
    let (sender, receiver) = std::sync::mpsc::channel();
    simulation.set_message_filter(move |envelope| {
        sender.send(envelope.receiver).unwrap();
        Delivery::Drop
    });
    let id = simulation.start_push(0, &["refs/d"]);
    measure_operation(simulation, id, Some(Outcome::Update(UpdateOutcome::Refused)));
    // The deadline is at 41.5 s, and the Prepares are sent at about 0, 10 and 30 s.
    assert_eq!(receiver.try_iter().filter(|node| *node == 1).count(), 3);
}

#[test]
fn keeps_a_quarter_of_the_size_limit_for_refs() {
    let mut scenario = Scenario::build_realistic();
    scenario.settings = Settings { max_registers_size: 1000, ..Settings::default() }.into();
    let simulation = &mut Simulation::new(scenario, 0, false);
    let rejection = UpdateOutcome::Rejected(vec![(0, Rejection::SizeLimit { max_size: 750 })]);
    for (name, size, expected) in [("refs/d", 700, UpdateOutcome::Committed), ("refs/e", 1, rejection)] {
        let new = Some(Value::Data(vec![0; size].into()));
        let commands = vec![Command { name: RefName::from_trusted(name), expected: None, new }];
        let id = simulation.start_update(0, UpdateRequest { commands, ..UpdateRequest::default() }, false);
        measure_operation(simulation, id, Some(Outcome::Update(expected)));
    }
    measure_push(simulation, 0, "refs/e");
}

#[test]
fn omits_a_large_transaction_from_the_barrier_replies_to_its_acceptors() {
    let simulation = &mut start_cluster(0, 0);
    let read_on_all_nodes = |simulation: &mut Simulation| {
        for _ in 0..100 {
            for node in 0..SEAT_COUNT {
                simulation.start_read(node, Selector::Name(RefName::from_trusted("refs/a/c")), true);
            }
            simulation.advance_time(2 * NEAR_ROUND_TRIP).unwrap();
        }
    };
    read_on_all_nodes(simulation);
    let (sender, receiver) = std::sync::mpsc::channel();
    simulation.set_message_filter(move |envelope| {
        sender.send(envelope.message.compute_weight()).unwrap();
        Delivery::Deliver
    });
    let new = Some(Value::Data(vec![0; 256 << 10].into()));
    let commands = vec![Command { name: RefName::from_trusted("refs/d"), expected: None, new }];
    let id = simulation.start_update(0, UpdateRequest { commands, ..UpdateRequest::default() }, false);
    read_on_all_nodes(simulation);
    measure_operation(simulation, id, COMMITTED);
    assert_eq!(receiver.try_iter().filter(|weight| *weight > 2048).count(), SEAT_COUNT - 1);
}

#[test]
fn names_the_peers_that_are_ahead_by_one_update() {
    let simulation = &mut start_cluster(0, 0);
    [2, 3].into_iter().for_each(|node| simulation.crash_node(node));
    measure_push(simulation, 0, "refs/d");
    [2, 3].into_iter().for_each(|node| simulation.start_node(node));
    simulation.start_read(2, Selector::Prefix("refs/".into()), false);
    simulation.advance_time(NEAR_ROUND_TRIP + NEAR_ROUND_TRIP / 2).unwrap();
    assert_eq!(simulation.list_ahead_peers(2), [NodeId(0), NodeId(1)]);
}

#[test]
fn ends_the_exclusive_protection_of_a_stopped_coordinator() {
    let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_secs(60));
    scenario.settings = Settings { timeout_per_register, ..Settings::default() }.into();
    let simulation = &mut Simulation::new(scenario, 0, false);
    measure_push(simulation, 0, "refs/a/c");
    simulation.start_rename(FAR_NODE, false);
    simulation.advance_time(FAR_ROUND_TRIP * 3 / 4).unwrap();
    simulation.crash_node(FAR_NODE);
    let latency = measure_push(simulation, 1, "refs/d");
    assert!(latency < Duration::from_secs(5), "latency={latency:?}");
}

#[test]
fn reads_soon_after_the_coordinator_of_a_large_transaction_has_stopped() {
    for (is_restarted, has_votes) in [(false, true), (true, true), (true, false)] {
        let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_millis(20));
        scenario.settings = Settings { timeout_per_register, ..Settings::default() }.into();
        let simulation = &mut Simulation::new(scenario, 0, false);
        let write_large_root = |simulation: &mut Simulation, byte| {
            let (expected, new) =
                (simulation.get_chosen_value("refs"), Some(Value::Data(vec![byte; 256 << 10].into())));
            let commands = vec![Command { name: RefName::from_trusted("refs"), expected, new }];
            simulation.start_update(
                0,
                UpdateRequest { commands, is_exclusive: true, ..UpdateRequest::default() },
                false,
            )
        };
        let first_write = write_large_root(simulation, 1);
        measure_operation(simulation, first_write, COMMITTED);
        simulation.set_message_filter(move |envelope| match envelope.message {
            Message::Accepted { .. } => Delivery::Drop,
            Message::Accept { .. } if !has_votes => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        write_large_root(simulation, 2);
        simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
        simulation.crash_node(0);
        simulation.set_message_filter(|_| Delivery::Deliver);
        if is_restarted {
            simulation.start_node(0);
        }
        let latency = measure_read(simulation, 1, "refs/d") + measure_push(simulation, 1, "refs/d");
        assert!(
            latency < Duration::from_secs(5),
            "is_restarted={is_restarted}, has_votes={has_votes}, latency={latency:?}"
        );
    }
}

#[test]
fn leaves_the_settlement_of_a_large_transaction_to_the_highest_ballot() {
    let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_millis(20));
    scenario.settings = Settings { timeout_per_register, ..Settings::default() }.into();
    let simulation = &mut Simulation::new(scenario, 0, false);
    let hold_votes = |message: &Message| match message {
        Message::Accepted { .. } => Delivery::Hold,
        _ => Delivery::Deliver,
    };
    simulation.set_message_filter(move |envelope| hold_votes(&envelope.message));
    let name = RefName::from_trusted("refs");
    let command = Command {
        name: name.clone(),
        expected: simulation.get_chosen_value("refs"),
        new: Some(Value::Data(vec![1; 256 << 10].into())),
    };
    simulation.start_update(0, UpdateRequest { commands: vec![command], ..UpdateRequest::default() }, false);
    simulation.advance_time(2 * FAR_ROUND_TRIP).unwrap();
    simulation.crash_node(0);

    // The held votes stand for attempts that take seconds.
    let ballots = Rc::new(RefCell::new(BTreeSet::new()));
    let seen_ballots = ballots.clone();
    simulation.set_message_filter(move |envelope| {
        if let Message::Prepare { ballot, .. } = envelope.message {
            seen_ballots.borrow_mut().insert(ballot);
        }
        hold_votes(&envelope.message)
    });
    let reads: Vec<_> =
        (1..SEAT_COUNT).map(|node| simulation.start_read(node, Selector::Name(name.clone()), true)).collect();
    simulation.advance_time(Duration::from_secs(10)).unwrap();
    assert!((2..SEAT_COUNT).contains(&ballots.borrow().len()), "ballots={ballots:?}");
    simulation.set_message_filter(|_| Delivery::Deliver);
    for read in reads {
        measure_operation(simulation, read, Some(Outcome::Read(Ok(()))));
    }
}

/// A long poll ends only once its replica has applied the update.
#[test]
fn applies_the_acknowledged_update_of_a_stopped_coordinator_within_2_s_without_a_read() {
    for delay_milliseconds in (0..1000).step_by(100) {
        let simulation = &mut start_cluster(0, 0);
        simulation.advance_time(Duration::from_millis(delay_milliseconds)).unwrap();
        simulation.set_message_filter(|envelope| match envelope.message {
            Message::Commit { .. } if envelope.sender == 0 => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        let push = simulation.start_push(0, &["refs/d"]);
        assert_eq!(simulation.await_operation(push).unwrap().outcome, COMMITTED);
        simulation.crash_node(0);
        simulation.advance_time(Duration::from_millis(1800)).unwrap();
        let has_update = |node| simulation.get_registers(node).unwrap().get_value("refs/d").is_some();
        assert!((1..SEAT_COUNT).all(has_update), "delay_milliseconds={delay_milliseconds}");
    }
}

#[test]
fn refuses_an_update_whose_promises_arrive_during_a_pause_that_outlasts_its_timeout() {
    let simulation = &mut start_cluster(0, 0);
    let push = simulation.start_push(1, &["refs/d"]);
    simulation.advance_time(NEAR_ROUND_TRIP / 4).unwrap();
    simulation.pause_node(1);
    simulation.advance_time(Duration::from_secs(5)).unwrap();
    simulation.resume_node(1);
    measure_operation(simulation, push, Some(Outcome::Update(UpdateOutcome::Refused)));
}

/// The steps of a large transaction delay all messages of its repository, on some replicas until after its commit.
#[test]
fn awaits_the_outcome_of_an_update_beside_a_large_transaction_of_other_names() {
    for (node, is_committed) in [(0, false), (1, false), (0, true)] {
        let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_millis(20));
        scenario.settings = Settings { timeout_per_register, ..Settings::default() }.into();
        let simulation = &mut Simulation::new(scenario, 0, false);
        let new = Some(Value::Data(vec![0; 256 << 10].into()));
        let commands = vec![Command { name: RefName::from_trusted("refs/e"), expected: None, new }];
        let id = simulation.start_update(0, UpdateRequest { commands, ..UpdateRequest::default() }, false);
        if is_committed {
            measure_operation(simulation, id, COMMITTED);
        }
        simulation.set_message_filter(|envelope| match envelope.message {
            Message::Accepted { .. } => Delivery::Hold,
            _ => Delivery::Deliver,
        });
        let push = simulation.start_push(node, &["refs/d"]);
        simulation.advance_time(Duration::from_secs(5)).unwrap();
        simulation.set_message_filter(|_| Delivery::Deliver);
        measure_operation(simulation, push, COMMITTED);
    }
}

#[test]
fn answers_reads_without_the_commit_of_a_paused_coordinator() {
    let simulation = &mut start_cluster(0, 0);
    measure_read(simulation, 1, "refs/a/c");
    let push = simulation.start_push(0, &["refs/a/c"]);
    simulation.advance_time(NEAR_ROUND_TRIP).unwrap();
    simulation.pause_node(0);
    let start_read = |_| {
        simulation.advance_time(NEAR_ROUND_TRIP).unwrap();
        simulation.start_read(1, Selector::Name(RefName::from_trusted("refs/a/c")), true)
    };
    for read in (0..10).map(start_read).collect::<Vec<_>>() {
        let latency = measure_operation(simulation, read, Some(Outcome::Read(Ok(()))));
        assert!(latency < 8 * NEAR_ROUND_TRIP, "latency={latency:?}");
    }
    simulation.resume_node(0);
    measure_operation(simulation, push, COMMITTED);
}

#[test]
fn repeats_an_unanswered_barrier_with_a_backoff() {
    let simulation = &mut start_cluster(0, 0);
    let (selector, settings) = (Selector::Name(RefName::from_trusted("refs/a/c")), Settings::default());
    let request_count = Rc::new(RefCell::new(0));
    let drop_messages = |simulation: &mut Simulation| {
        let request_count = request_count.clone();
        simulation.set_message_filter(move |envelope| {
            let is_request = envelope.receiver == 1 && matches!(envelope.message, Message::Barrier(_));
            *request_count.borrow_mut() += usize::from(is_request);
            Delivery::Drop
        });
    };
    for loss_time in [100, 400, 1000].map(Duration::from_millis) {
        drop_messages(simulation);
        let id = simulation.start_read(0, selector.clone(), true);
        simulation.advance_time(loss_time).unwrap();
        simulation.set_message_filter(|_| Delivery::Deliver);
        let latency = measure_operation(simulation, id, Some(Outcome::Read(Ok(()))));
        assert!(
            latency < loss_time + loss_time.min(settings.max_barrier_backoff) + 3 * settings.lag_timeout,
            "latency={latency:?}"
        );
    }
    request_count.take();
    drop_messages(simulation);
    let id = simulation.start_read(0, selector, true);
    let latency = measure_operation(simulation, id, Some(Outcome::Read(Err(ReadError::NoQuorum))));
    assert!(latency < settings.request_timeout + 3 * settings.lag_timeout, "latency={latency:?}");
    assert!(*request_count.borrow() <= 9, "request_count={request_count:?}");
}
