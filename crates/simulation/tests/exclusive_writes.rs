//! Writes of a large directory, beside each other and beside small requests.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use refquorum_replication::{Command, Message, Selector, Settings, UpdateOutcome, UpdateRequest, Value};
use refquorum_simulation::{Delivery, OperationId, Outcome, Scenario, Simulation};
use refquorum_types::{RefName, SEAT_COUNT};

const FAR_NODE: usize = 4;
const FAR_ROUND_TRIP: Duration = Duration::from_millis(25);
/// Longer than `request_timeout`, and shorter than the timeout of a large attempt, which is 41 s.
const STEP_DURATION: Duration = Duration::from_secs(5);
const COMMITTED: Outcome = Outcome::Update(UpdateOutcome::Committed);

/// Starts an exclusive write of `directory` whose data gives it a weight above `MAX_SMALL_WEIGHT`.
fn start_large_write(simulation: &mut Simulation, node: usize, directory: &str) -> OperationId {
    let commands = vec![Command {
        name: RefName::from_trusted(directory),
        expected: simulation.get_chosen_value(directory),
        new: Some(Value::Data(vec![node as u8; 256 << 10].into())),
    }];
    let request = UpdateRequest { commands, is_exclusive: true, ..UpdateRequest::default() };
    simulation.start_update(node, request, false)
}

fn await_outcome(simulation: &mut Simulation, id: OperationId) -> Outcome {
    simulation.await_operation(id).unwrap().outcome.clone().unwrap()
}

fn create_large_repository() -> Simulation {
    let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_millis(20));
    scenario.settings = Settings { timeout_per_register, ..Settings::default() }.into();
    let mut simulation = Simulation::new(scenario, 0, false);
    let id = start_large_write(&mut simulation, 0, "refs/e");
    assert_eq!(await_outcome(&mut simulation, id), COMMITTED);
    simulation.advance_time(Duration::from_mins(1)).unwrap();
    simulation
}

/// Starts a write of the root on node 0, and one on [`FAR_NODE`] whose Prepare overtakes the first and whose
/// promises are held. Returns both writes, and a counter of the Prepares of node 0.
fn preempt_root_write(simulation: &mut Simulation) -> ([OperationId; 2], Rc<Cell<usize>>) {
    simulation.set_message_filter(|envelope| match envelope.message {
        Message::Prepare { .. } if envelope.sender == 0 && envelope.receiver != FAR_NODE => Delivery::Hold,
        Message::Promise(_) => Delivery::Hold,
        _ => Delivery::Deliver,
    });
    let ids = [0, FAR_NODE].map(|node| {
        let id = start_large_write(simulation, node, "refs");
        simulation.advance_time(FAR_ROUND_TRIP).unwrap();
        id
    });
    let prepare_count = Rc::new(Cell::new(0));
    let counter = prepare_count.clone();
    simulation.set_message_filter(move |envelope| match envelope.message {
        Message::Promise(_) if envelope.receiver == FAR_NODE => Delivery::Hold,
        Message::Prepare { .. } if (envelope.sender, envelope.receiver) == (0, 1) => {
            counter.update(|count| count + 1);
            Delivery::Deliver
        }
        _ => Delivery::Deliver,
    });
    simulation.advance_time(STEP_DURATION).unwrap();
    (ids, prepare_count)
}

#[test]
fn defers_the_retry_of_an_exclusive_write_until_the_higher_ballot_has_committed() {
    let simulation = &mut create_large_repository();
    let ([near_write, far_write], prepare_count) = preempt_root_write(simulation);
    assert_eq!(prepare_count.get(), 1);
    simulation.set_message_filter(|_| Delivery::Deliver);
    assert_eq!(await_outcome(simulation, far_write), COMMITTED);
    assert!(matches!(await_outcome(simulation, near_write), Outcome::Update(UpdateOutcome::Rejected(_))));
}

#[test]
fn resumes_a_deferred_exclusive_write_after_the_other_coordinator_has_stopped() {
    for is_restarted in [false, true] {
        let simulation = &mut create_large_repository();
        let ([near_write, _], _) = preempt_root_write(simulation);
        simulation.crash_node(FAR_NODE);
        if is_restarted {
            simulation.start_node(FAR_NODE);
        }
        simulation.advance_time(Duration::from_secs(2)).unwrap();
        let outcome = &simulation.get_operation(near_write).outcome;
        assert_eq!(*outcome, Some(COMMITTED), "is_restarted={is_restarted}");
    }
}

/// Starts a large write of `refs/a` on node 0, and keeps it in its Prepare phase.
fn start_slow_directory_write(simulation: &mut Simulation) {
    simulation.set_message_filter(|envelope| match envelope.message {
        Message::Promise(_) => Delivery::Hold,
        _ => Delivery::Deliver,
    });
    start_large_write(simulation, 0, "refs/a");
    simulation.advance_time(FAR_ROUND_TRIP).unwrap();
}

#[test]
fn commits_an_update_that_a_large_write_delays_beyond_the_request_timeout() {
    for (node, name) in [(0, "refs/a/b"), (1, "refs/a/b"), (0, "refs/d"), (1, "refs/d")] {
        let simulation = &mut create_large_repository();
        start_slow_directory_write(simulation);
        let push = simulation.start_push(node, &[name]);
        simulation.advance_time(STEP_DURATION).unwrap();
        simulation.set_message_filter(|_| Delivery::Deliver);
        assert_eq!(await_outcome(simulation, push), COMMITTED, "node={node}, name={name}");
    }
}

#[test]
fn refuses_a_delayed_update_without_a_majority_or_after_max_update_delay() {
    for (live_node_count, max_duration) in
        [(2, Duration::from_secs(2)), (SEAT_COUNT, Duration::from_secs(16))]
    {
        let simulation = &mut create_large_repository();
        start_slow_directory_write(simulation);
        let push = simulation.start_push(1, &["refs/a/b"]);
        (live_node_count..SEAT_COUNT).for_each(|node| simulation.crash_node(node));
        simulation.advance_time(max_duration).unwrap();
        let expected = Some(Outcome::Update(UpdateOutcome::Refused));
        assert_eq!(simulation.get_operation(push).outcome, expected, "live_node_count={live_node_count}");
    }
}

#[test]
fn answers_requests_that_wait_for_the_peers_to_apply_a_large_commit() {
    let simulation = &mut create_large_repository();
    let write = start_large_write(simulation, 0, "refs/a");
    assert_eq!(await_outcome(simulation, write), COMMITTED);
    simulation.set_message_filter(|_| Delivery::Hold);
    let read = simulation.start_read(0, Selector::Name(RefName::from_trusted("refs/e")), true);
    let push = simulation.start_push(0, &["refs/d"]);
    simulation.advance_time(STEP_DURATION).unwrap();
    simulation.set_message_filter(|_| Delivery::Deliver);
    let outcomes = [read, push].map(|id| await_outcome(simulation, id));
    assert_eq!(outcomes, [Outcome::Read(Ok(())), COMMITTED]);
}

/// Starts a write of the root on node 0, and holds the answers to its Accept if `is_proposed`, or else to its Prepare.
fn start_held_root_write(simulation: &mut Simulation, is_proposed: bool) -> OperationId {
    simulation.set_message_filter(move |envelope| match envelope.message {
        Message::Promise(_) if !is_proposed => Delivery::Hold,
        Message::Accepted { .. } => Delivery::Hold,
        _ => Delivery::Deliver,
    });
    let write = start_large_write(simulation, 0, "refs");
    simulation.advance_time(FAR_ROUND_TRIP).unwrap();
    write
}

#[test]
fn ends_a_large_write_whose_coordinator_has_lost_the_majority() {
    for (is_proposed, expected) in [(false, UpdateOutcome::Refused), (true, UpdateOutcome::Unknown)] {
        let simulation = &mut create_large_repository();
        let write = start_held_root_write(simulation, is_proposed);
        (2..SEAT_COUNT).for_each(|node| simulation.pause_node(node));
        simulation.advance_time(Duration::from_secs(6)).unwrap();
        assert_eq!(simulation.get_operation(write).outcome, Some(Outcome::Update(expected)));

        (2..SEAT_COUNT).for_each(|node| simulation.resume_node(node));
        simulation.set_message_filter(|_| Delivery::Deliver);
        simulation.advance_time(STEP_DURATION).unwrap();
        assert_eq!(simulation.get_chosen_value("refs").is_some(), is_proposed);
        for node in 0..SEAT_COUNT {
            let read = simulation.start_read(node, Selector::Name(RefName::from_trusted("refs/e")), true);
            assert_eq!(await_outcome(simulation, read), Outcome::Read(Ok(())), "node={node}");
        }
        let next_write = start_large_write(simulation, 1, "refs");
        assert_eq!(await_outcome(simulation, next_write), COMMITTED, "is_proposed={is_proposed}");
    }
}

#[test]
fn commits_a_slow_large_write_after_repeated_short_losses_of_the_majority() {
    for is_proposed in [false, true] {
        let simulation = &mut create_large_repository();
        let write = start_held_root_write(simulation, is_proposed);
        for _ in 0..4 {
            (2..SEAT_COUNT).for_each(|node| simulation.pause_node(node));
            simulation.advance_time(Duration::from_secs(3)).unwrap();
            (2..SEAT_COUNT).for_each(|node| simulation.resume_node(node));
            simulation.advance_time(STEP_DURATION).unwrap();
        }
        assert_eq!(simulation.get_operation(write).outcome, None, "is_proposed={is_proposed}");
        simulation.set_message_filter(|_| Delivery::Deliver);
        assert_eq!(await_outcome(simulation, write), COMMITTED, "is_proposed={is_proposed}");
    }
}

#[test]
fn settles_an_abandoned_large_write_once_the_majority_is_responsive() {
    let simulation = &mut create_large_repository();
    let write = start_held_root_write(simulation, true);
    simulation.set_message_filter(|_| Delivery::Drop);
    (1..SEAT_COUNT).for_each(|node| simulation.pause_node(node));
    simulation.advance_time(2 * STEP_DURATION).unwrap();
    assert_eq!(simulation.get_operation(write).outcome, Some(Outcome::Update(UpdateOutcome::Unknown)));

    (1..SEAT_COUNT).for_each(|node| simulation.resume_node(node));
    simulation.set_message_filter(|_| Delivery::Deliver);
    simulation.advance_time(STEP_DURATION).unwrap();
    assert!(simulation.get_registers(0).unwrap().get_value("refs").is_some());
}

#[test]
fn repeats_a_lost_accept_of_a_large_write_when_the_majority_returns() {
    let simulation = &mut create_large_repository();
    simulation.set_message_filter(|envelope| match envelope.message {
        Message::Accept { .. } => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let write = start_large_write(simulation, 0, "refs");
    simulation.advance_time(FAR_ROUND_TRIP).unwrap();
    (2..SEAT_COUNT).for_each(|node| simulation.pause_node(node));
    simulation.advance_time(Duration::from_secs(2)).unwrap();
    (2..SEAT_COUNT).for_each(|node| simulation.resume_node(node));
    simulation.set_message_filter(|_| Delivery::Deliver);
    simulation.advance_time(Duration::from_secs(3)).unwrap();
    assert_eq!(simulation.get_operation(write).outcome, Some(COMMITTED));
}

#[test]
fn restarts_a_large_write_only_once_for_a_flapping_majority() {
    let simulation = &mut create_large_repository();
    start_held_root_write(simulation, false);
    let prepare_count = Rc::new(Cell::new(0));
    let counter = prepare_count.clone();
    simulation.set_message_filter(move |envelope| match envelope.message {
        Message::Promise(_) => Delivery::Hold,
        Message::Prepare { .. } if envelope.receiver == 1 => {
            counter.set(counter.get() + 1);
            Delivery::Deliver
        }
        _ => Delivery::Deliver,
    });
    for _ in 0..4 {
        (2..SEAT_COUNT).for_each(|node| simulation.pause_node(node));
        simulation.advance_time(Duration::from_secs(2)).unwrap();
        (2..SEAT_COUNT).for_each(|node| simulation.resume_node(node));
        simulation.advance_time(Duration::from_secs(2)).unwrap();
    }
    assert_eq!(prepare_count.get(), 1);
}
