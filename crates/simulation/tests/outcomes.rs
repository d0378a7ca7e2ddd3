//! An update has a known outcome although later writes have removed its traces from the registers.

use std::time::Duration;

use refquorum_replication::{Command, Message, Selector, Settings, UpdateOutcome, UpdateRequest};
use refquorum_simulation::{Delivery, OperationId, Outcome, Scenario, Simulation};
use refquorum_types::{RefName, SEAT_COUNT};

const FAR_NODE: usize = 4;
/// Longer than a commit through the far node takes.
const STEP_DURATION: Duration = Duration::from_millis(100);

fn build_request(simulation: &mut Simulation, name: &str, is_deletion: bool) -> UpdateRequest {
    let expected = simulation.get_chosen_value(name);
    let new = (!is_deletion).then(|| simulation.create_value(expected.as_ref()));
    let commands = vec![Command { name: RefName::from_trusted(name), expected, new }];
    UpdateRequest { commands, ..UpdateRequest::default() }
}

fn await_outcome(simulation: &mut Simulation, id: OperationId) -> UpdateOutcome {
    match simulation.await_operation(id).unwrap().outcome.clone() {
        Some(Outcome::Update(outcome)) => outcome,
        outcome => panic!("operation {id} ends with {outcome:?}"),
    }
}

fn commit_update(simulation: &mut Simulation, start_update: impl FnOnce(&mut Simulation) -> OperationId) {
    let id = start_update(simulation);
    assert_eq!(await_outcome(simulation, id), UpdateOutcome::Committed);
    simulation.advance_time(STEP_DURATION).unwrap();
}

/// Each moves `refs/d` to a later version.
const LATER_WRITES: [fn(&mut Simulation) -> OperationId; 3] = [
    |simulation| simulation.start_rename(0, false),
    |simulation| simulation.start_rename(0, true),
    |simulation| simulation.start_push(0, &["refs/d"]),
];

/// Runs `check_case` on a creation, an update and a deletion of `refs/d`, with each of [`LATER_WRITES`], for a
/// transaction that commits and one that does not. It returns the outcome.
fn check_cases(
    check_case: impl Fn(&mut Simulation, UpdateRequest, bool, fn(&mut Simulation) -> OperationId) -> UpdateOutcome,
) {
    for (exists, is_deletion) in [(false, false), (true, false), (true, true)] {
        for (write_index, start_later_write) in LATER_WRITES.into_iter().enumerate() {
            for commits in [false, true] {
                let simulation = &mut Simulation::new(Scenario::build_realistic(), 0, false);
                let name = if exists { "refs/d" } else { "refs/e" };
                commit_update(simulation, |simulation| simulation.start_push(0, &[name]));
                let mut request = build_request(simulation, "refs/d", is_deletion);
                simulation.fix_transaction(FAR_NODE, &mut request);
                let actual = check_case(simulation, request, commits, start_later_write);
                assert!(
                    actual != UpdateOutcome::Unknown && commits == (actual == UpdateOutcome::Committed),
                    "actual={actual:?}, exists={exists}, is_deletion={is_deletion}, write_index={write_index}, \
                     commits={commits}"
                );
            }
        }
    }
}

#[test]
fn learns_the_outcome_of_an_update_that_a_merge_has_skipped() {
    check_cases(|simulation, request, commits, start_later_write| {
        simulation.set_message_filter(move |envelope| match envelope.message {
            Message::Delegate { .. } if commits => Delivery::Deliver,
            _ if envelope.sender == FAR_NODE || envelope.receiver == FAR_NODE => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        let id = simulation.start_update(FAR_NODE, request, true);
        simulation.advance_time(STEP_DURATION).unwrap();
        (0..2).for_each(|_| commit_update(simulation, start_later_write));
        simulation.set_message_filter(|_| Delivery::Deliver);
        await_outcome(simulation, id)
    });
}

#[test]
fn settles_a_claim_whose_refs_have_later_versions() {
    check_cases(|simulation, request, commits, start_later_write| {
        let transaction = request.fixed_transaction.clone().unwrap();
        // The node that settles the claim misses every transaction.
        simulation.crash_node(3);
        if commits {
            commit_update(simulation, |simulation| simulation.start_update(FAR_NODE, request, true));
        }
        simulation.crash_node(FAR_NODE);
        (0..2).for_each(|_| commit_update(simulation, start_later_write));
        simulation.start_node(3);
        let id = simulation.start_settlement(3, transaction);
        await_outcome(simulation, id)
    });
}

/// The rename has so many registers that it may take longer than the `request_timeout` of the push.
#[test]
fn waits_beyond_the_request_timeout_for_a_long_write_of_the_root() {
    let mut scenario = Scenario::build_realistic();
    let settings = Settings { timeout_per_register: Duration::from_secs(2), ..Settings::default() };
    let push_timeout = settings.request_timeout + 4 * 2 * settings.timeout_per_register;
    scenario.settings = settings.into();
    let simulation = &mut Simulation::new(scenario, 0, false);
    commit_update(simulation, |simulation| simulation.start_push(0, &["refs/a/b", "refs/a/c", "refs/e"]));
    commit_update(simulation, |simulation| simulation.start_push(2, &["refs/d"]));
    simulation.set_message_filter(|envelope| match envelope.message {
        Message::Accepted { .. } => Delivery::Hold,
        _ => Delivery::Deliver,
    });
    simulation.start_rename(0, false);
    let push = simulation.start_push(2, &["refs/d"]);
    simulation.advance_time(push_timeout + STEP_DURATION).unwrap();
    simulation.set_message_filter(|_| Delivery::Deliver);
    assert_ne!(await_outcome(simulation, push), UpdateOutcome::Unknown);
}

/// Clients create and delete refs, as reads make every node merge snapshots. No message is lost.
#[test]
fn has_no_unknown_outcome_beside_vacuums() {
    let clients = [(0, "refs/a/b"), (2, "refs/a/c"), (3, "refs/d"), (FAR_NODE, "refs/e")];
    for seed in 0..20 {
        let mut scenario = Scenario::build_realistic();
        scenario.settings = Settings { min_vacuum_count: 1, ..Settings::default() }.into();
        scenario.jitter_percent = 100;
        let simulation = &mut Simulation::new(scenario, seed, false);
        let mut ids = [None; 4];
        for step in 0..1000 {
            simulation.start_read(step % SEAT_COUNT, Selector::Prefix("".into()), true);
            for ((node, name), id) in clients.into_iter().zip(&mut ids) {
                if id.is_none_or(|id| simulation.get_operation(id).outcome.is_some()) {
                    let outcome = id.map(|id| await_outcome(simulation, id));
                    assert_ne!(outcome, Some(UpdateOutcome::Unknown), "seed={seed}, node={node}");
                    let is_deletion = simulation.get_chosen_value(name).is_some();
                    let request = build_request(simulation, name, is_deletion);
                    *id = Some(simulation.start_update(node, request, true));
                }
            }
            simulation.advance_time(Duration::from_millis(1)).unwrap();
        }
        assert!(simulation.get_registers(0).unwrap().get_version("refs") > 0, "seed={seed} has no vacuum");
    }
}
