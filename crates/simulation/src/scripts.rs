//! Scripted schedules for situations that random search rarely reaches.

use std::time::Duration;

use refquorum_replication::{Command, Message, Priority, Selector, UpdateOutcome, UpdateRequest};
use refquorum_types::{LogPosition, RefName};

use crate::simulation::Event;
use crate::{Delivery, Envelope, OperationId, Outcome, Scenario, Simulation, Violation};

/// Long enough for several far round trips, and shorter than a third of the attempt timeout.
const STEP_DURATION: Duration = Duration::from_millis(60);

pub struct Script {
    pub name: &'static str,
    run_steps: fn(&mut Simulation) -> Result<(), Violation>,
}

pub const SCRIPTS: [Script; 9] = [
    Script { name: "divergence", run_steps: crate::divergence::run_divergences },
    Script { name: "update-during-recovery", run_steps: run_update_during_recovery },
    Script { name: "update-after-supersession", run_steps: run_update_after_supersession },
    Script { name: "reply-after-restart", run_steps: run_reply_after_restart },
    Script { name: "low-round-in-new-epoch", run_steps: run_low_round_in_new_epoch },
    Script { name: "vote-before-cursor", run_steps: run_vote_before_cursor },
    Script {
        name: "update-after-applied-rename",
        run_steps: |simulation| run_update_after_rename(simulation, true),
    },
    Script {
        name: "update-after-voted-rename",
        run_steps: |simulation| run_update_after_rename(simulation, false),
    },
    Script { name: "endorsements-of-two-epochs", run_steps: run_endorsements_of_two_epochs },
];

impl Script {
    pub fn run_script(&self, is_traced: bool) -> Result<(), Violation> {
        let mut scenario = Scenario::build_realistic();
        (scenario.runs_anti_entropy, scenario.exchanges_rounds) = (false, false);
        let mut simulation = Simulation::new(scenario, 0, is_traced);
        (self.run_steps)(&mut simulation)?;
        simulation.check_liveness()
    }
}

/// Delivers only the messages for which `predicate` holds.
fn allow_messages(simulation: &mut Simulation, predicate: impl Fn(&Envelope) -> bool + 'static) {
    simulation.set_message_filter(
        move |envelope| if predicate(envelope) { Delivery::Deliver } else { Delivery::Drop },
    );
}

fn is_between(envelope: &Envelope, nodes: &[usize]) -> bool {
    nodes.contains(&envelope.sender) && nodes.contains(&envelope.receiver)
}

fn is_prepare_phase(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Prepare { .. } | Message::Promise(_) | Message::Refusal { .. })
}

fn is_accept(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Accept { .. })
}

fn is_vote(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Accepted { .. })
}

/// Starts an update that expects `names` to be absent, and runs one step.
fn create_refs(simulation: &mut Simulation, node: usize, names: &[&str]) -> Result<OperationId, Violation> {
    let build_command = |name: &&str| Command {
        name: RefName::from_trusted(name),
        expected: None,
        new: Some(simulation.create_value(None)),
    };
    let commands = names.iter().map(build_command).collect();
    let id = simulation.start_update(node, UpdateRequest { commands, ..UpdateRequest::default() }, true);
    simulation.advance_time(STEP_DURATION)?;
    Ok(id)
}

fn read_all_refs(simulation: &mut Simulation, node: usize) -> Result<OperationId, Violation> {
    let id = simulation.start_read(node, Selector::Prefix("".into()), true);
    simulation.advance_time(STEP_DURATION)?;
    Ok(id)
}

fn expect_outcome(
    simulation: &Simulation,
    id: OperationId,
    expected: Option<Outcome>,
) -> Result<(), Violation> {
    let actual = &simulation.get_operation(id).outcome;
    (*actual == expected)
        .then_some(())
        .ok_or_else(|| Violation(format!("script: operation {id} has {actual:?}, expected {expected:?}")))
}

/// Nodes 0 and 1 miss a rename. Unless `is_commit_delivered`, nodes 3 and 4 have only their votes for it.
fn run_update_after_rename(simulation: &mut Simulation, is_commit_delivered: bool) -> Result<(), Violation> {
    simulation.hold_ballot(0, "refs/d", Priority::Speculative);
    simulation.advance_time(STEP_DURATION)?;
    allow_messages(simulation, move |envelope| {
        is_between(envelope, &[2, 3, 4])
            && (is_commit_delivered || !matches!(envelope.message, Message::Commit { .. }))
    });
    let rename = simulation.start_rename(2, false);
    simulation.advance_time(2 * STEP_DURATION)?;
    expect_outcome(simulation, rename, Some(Outcome::Update(UpdateOutcome::Committed)))?;
    allow_messages(simulation, |_| true);
    let update = simulation.start_endorsed_push(0, "refs/d", simulation.get_valid_token());
    simulation.await_operation(update)?;
    expect_outcome(simulation, update, Some(Outcome::Update(UpdateOutcome::Superseded)))
}

/// A seat's previous occupant endorses a token whose revocation its successor and two other seats have. With the
/// endorsement of a node in the new epoch, the coordinator would count three seats.
fn run_endorsements_of_two_epochs(simulation: &mut Simulation) -> Result<(), Violation> {
    simulation.hold_ballot(0, "refs/d", Priority::Speculative);
    simulation.advance_time(STEP_DURATION)?;
    // Node 5 replaces node 1. Neither that nor node 0 learns of the epoch.
    simulation.move_seat(1);
    simulation.scenario.max_epoch_delay = Duration::MAX;
    simulation.events.retain(|_, (node, event)| *node > 1 || !matches!(event, Event::LearnGroup(_)));
    simulation.advance_time(STEP_DURATION)?;
    let token = simulation.revoke_token(&[3, 4, 5]);
    let id = simulation.start_endorsed_push(0, "refs/d", token);
    simulation.advance_time(STEP_DURATION)?;
    simulation.adopt_group(0, simulation.group);
    simulation.advance_time(2 * STEP_DURATION)?;
    expect_outcome(simulation, id, Some(Outcome::Update(UpdateOutcome::Superseded)))
}

/// Recovery selects a chosen transaction on `d`, whose new Accept is lost. If the coordinator's own update
/// of `e` committed first, its next update of `d` would use the ballot as held and replace that transaction.
fn run_update_during_recovery(simulation: &mut Simulation) -> Result<(), Violation> {
    // Only node 3 votes for a transaction on d and e. It later widens the Prepare for e.
    allow_messages(simulation, is_prepare_phase);
    create_refs(simulation, 3, &["refs/d", "refs/e"])?;
    // Nodes 1, 2 and 4 choose a transaction on d, and no node learns that.
    allow_messages(simulation, |envelope| is_between(envelope, &[1, 2, 4]) && !is_vote(envelope));
    create_refs(simulation, 1, &["refs/d"])?;
    // The Accept of a recovered transaction has no attachment.
    allow_messages(simulation, |envelope| {
        is_between(envelope, &[0, 2, 3]) && !(is_accept(envelope) && envelope.attachment.is_empty())
    });
    let own_update = create_refs(simulation, 0, &["refs/e"])?;
    create_refs(simulation, 0, &["refs/d"])?;
    expect_outcome(simulation, own_update, None)
}

/// A transaction on `d` and `e` is superseded on `d`. If its ballot then carried an update of `e`, recovery
/// would see two conflicting votes with one ballot and could discard the chosen one.
fn run_update_after_supersession(simulation: &mut Simulation) -> Result<(), Violation> {
    // Nodes 0 and 4 vote for the transaction.
    allow_messages(simulation, |envelope| {
        is_prepare_phase(envelope) || (is_accept(envelope) && envelope.receiver == 4)
    });
    create_refs(simulation, 0, &["refs/d", "refs/e"])?;
    // An update of d commits, and only nodes 0 and 1 apply it.
    allow_messages(simulation, |envelope| match envelope.message {
        Message::Accept { .. } => envelope.receiver != 4,
        Message::Commit { .. } => envelope.receiver == 0,
        _ => is_between(envelope, &[1, 2, 3]),
    });
    create_refs(simulation, 1, &["refs/d"])?;
    // An update of e commits, and only node 0 applies it.
    allow_messages(simulation, |envelope| {
        let is_report = is_vote(envelope) || matches!(envelope.message, Message::BarrierReply(_));
        is_between(envelope, &[0, 2, 3])
            && !matches!(envelope.message, Message::Commit { .. })
            && (!is_report || envelope.receiver == 0)
    });
    let acknowledged_update = create_refs(simulation, 0, &["refs/e"])?;
    allow_messages(simulation, |envelope| is_between(envelope, &[2, 3, 4]));
    let late_update = create_refs(simulation, 2, &["refs/e"])?;
    simulation.await_operation(late_update)?;
    expect_outcome(simulation, acknowledged_update, Some(Outcome::Update(UpdateOutcome::Committed)))
}

/// Barrier replies omit what node 0 has merged but not synced, and arrive after a restart has lost that.
fn run_reply_after_restart(simulation: &mut Simulation) -> Result<(), Violation> {
    allow_messages(simulation, |envelope| envelope.receiver != 0);
    create_refs(simulation, 1, &["refs/d"])?;
    allow_messages(simulation, |envelope| is_between(envelope, &[0, 2, 4]));
    read_all_refs(simulation, 0)?;
    // Node 0 asks for a complete reply again only after an interval.
    simulation.advance_time(STEP_DURATION)?;
    // The first replies of nodes 1 and 3 are empty because the digests are equal. The next hold only e.
    simulation.set_message_filter(|envelope| match envelope.message {
        _ if envelope.receiver != 0 => Delivery::Deliver,
        Message::BarrierReply(_) => Delivery::Hold,
        _ => Delivery::Drop,
    });
    simulation.start_read(0, Selector::Prefix("".into()), true);
    create_refs(simulation, 1, &["refs/e"])?;
    simulation.crash_node(0);
    simulation.start_node(0);
    allow_messages(simulation, |envelope| is_between(envelope, &[0, 1, 3]));
    simulation.advance_time(STEP_DURATION)?;
    let read = read_all_refs(simulation, 0)?;
    expect_outcome(simulation, read, Some(Outcome::Read(Ok(()))))
}

/// A promise for a high round is lost with a disk, and a low round then chooses a transaction in the new
/// epoch. Recovery must prefer it to the vote with the high round.
fn run_low_round_in_new_epoch(simulation: &mut Simulation) -> Result<(), Violation> {
    // A reservation skips many rounds. Only node 0 votes under its ballot.
    allow_messages(simulation, |envelope| is_between(envelope, &[0, 1, 2]) && is_prepare_phase(envelope));
    simulation.hold_ballot(0, "refs/d", Priority::Reserved);
    simulation.advance_time(STEP_DURATION)?;
    create_refs(simulation, 0, &["refs/d"])?;
    simulation.pause_node(0);
    simulation.replace_disks(&[2], false);
    simulation.advance_time(STEP_DURATION)?;
    allow_messages(simulation, |envelope| is_between(envelope, &[2, 3, 4]) && !is_vote(envelope));
    let chosen_update = create_refs(simulation, 3, &["refs/d"])?;
    allow_messages(simulation, |envelope| is_between(envelope, &[0, 1, 2]));
    simulation.resume_node(0);
    simulation.advance_time(4 * STEP_DURATION)?;
    allow_messages(simulation, |_| true);
    simulation.await_operation(chosen_update)?;
    expect_outcome(simulation, chosen_update, Some(Outcome::Update(UpdateOutcome::Committed)))
}

/// Node 0 stores cursors beyond its peers' votes for a chosen transaction, and a restart makes it forget
/// those votes. Incremental replies do not repeat them, so they must not complete a read.
fn run_vote_before_cursor(simulation: &mut Simulation) -> Result<(), Violation> {
    allow_messages(simulation, |envelope| is_between(envelope, &[1, 2, 3]) && !is_vote(envelope));
    create_refs(simulation, 1, &["refs/d"])?;
    allow_messages(simulation, |envelope| {
        matches!(envelope.message, Message::Barrier(_) | Message::BarrierReply(_))
    });
    read_all_refs(simulation, 0)?;
    simulation.advance_time(simulation.scenario.settings.maintenance_interval)?;
    simulation.sync_log(0, LogPosition(u64::MAX));
    simulation.crash_node(0);
    simulation.start_node(0);
    allow_messages(simulation, |envelope| match &envelope.message {
        Message::BarrierReply(reply) => reply.is_incremental,
        message => matches!(message, Message::Barrier(_)),
    });
    // The first barrier asks for complete replies, and the second for incremental ones.
    simulation.start_read(0, Selector::Prefix("".into()), true);
    let read = read_all_refs(simulation, 0)?;
    expect_outcome(simulation, read, None)
}
