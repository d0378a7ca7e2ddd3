//! The conditions under which tombstones are vacuumed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use refquorum_replication::{Command, Message, Priority, Settings, UpdateRequest};
use refquorum_simulation::{Delivery, Scenario, Simulation};
use refquorum_types::RefName;

/// A replica starts a vacuum at random, so the refs are created and deleted this many times.
const ROUND_COUNT: usize = 20;

/// Returns whether `deleted_names` lose their tombstones, which never outnumber the live refs of the repository.
fn is_vacuumed(deleted_names: [&str; 2], live_names: [&str; 2]) -> bool {
    let mut scenario = Scenario::build_realistic();
    scenario.settings = Settings { min_vacuum_count: 1, ..Settings::default() }.into();
    let mut simulation = Simulation::new(scenario, 1, false);
    simulation.start_push(0, &live_names);
    (0..ROUND_COUNT).any(|_| {
        let id = simulation.start_push(0, &deleted_names);
        simulation.await_operation(id).unwrap();
        let commands = deleted_names.map(|name| Command {
            name: RefName::from_trusted(name),
            expected: simulation.get_chosen_value(name),
            new: None,
        });
        simulation.start_update(
            0,
            UpdateRequest { commands: commands.into(), ..UpdateRequest::default() },
            true,
        );
        simulation.advance_time(Duration::from_secs(2)).unwrap();
        simulation.get_registers(0).unwrap().get_register(deleted_names[0]).is_none()
    })
}

#[test]
fn vacuums_early_only_a_directory_that_is_mostly_tombstones() {
    assert!(is_vacuumed(["refs/a/b", "refs/a/c"], ["refs/d", "refs/e"]));
    assert!(!is_vacuumed(["refs/a/b", "refs/d"], ["refs/a/c", "refs/e"]));
}

#[test]
fn starts_no_second_vacuum_during_a_slow_one() {
    let (mut scenario, timeout_per_register) = (Scenario::build_realistic(), Duration::from_secs(60));
    scenario.settings = Settings { min_vacuum_count: 1, timeout_per_register, ..Settings::default() }.into();
    let (mut simulation, names) = (Simulation::new(scenario, 1, false), ["refs/a/b", "refs/a/c"]);
    let id = simulation.start_push(0, &names);
    simulation.await_operation(id).unwrap();
    // No vacuum gets a promise.
    let (senders, mut vacuum_ballots) = (Rc::new(RefCell::new(BTreeSet::new())), BTreeSet::new());
    let recorded_senders = senders.clone();
    simulation.set_message_filter(move |envelope| match &envelope.message {
        Message::Prepare { priority: Priority::Exclusive, ballot, .. } => {
            recorded_senders.borrow_mut().insert(envelope.sender);
            vacuum_ballots.insert(*ballot);
            Delivery::Deliver
        }
        Message::Promise(promise) if vacuum_ballots.contains(&promise.ballot) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let commands = names.map(|name| Command {
        name: RefName::from_trusted(name),
        expected: simulation.get_chosen_value(name),
        new: None,
    });
    simulation.start_update(0, UpdateRequest { commands: commands.into(), ..UpdateRequest::default() }, true);
    simulation.advance_time(Duration::from_secs(1)).unwrap();
    let first_senders = senders.borrow().clone();
    simulation.advance_time(Duration::from_secs(15)).unwrap();
    assert!(!first_senders.is_empty());
    assert_eq!(*senders.borrow(), first_senders);
}
