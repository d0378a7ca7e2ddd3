//! Checks a history against the guarantees. It uses nothing but the records.

mod atomicity;
mod availability;
mod catalog;
mod events;
mod idempotency;
mod landing;
mod ref_history;
mod refs;
mod repository;
mod revocation;
mod search;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use refquorum_types::SEAT_COUNT;

use self::repository::RepositoryHistory;
use crate::history::{Operation, Record, Rejection, Replica, Request, Response, Time};
use crate::workload::get_catalog_set;

/// See `docs/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    Durability,
    Linearizability,
    Closure,
    Atomicity,
    Refusal,
    Outcomes,
    KnownOutcome,
    StockGit,
    History,
    Revocation,
    NameConflicts,
    Catalog,
    Idempotency,
    Landing,
    LongPoll,
    Events,
    Convergence,
    Recovery,
    RefusalTime,
    Availability,
    NotificationTime,
}

impl Guarantee {
    /// Returns true if an overloaded machine can violate the guarantee by itself.
    pub fn depends_on_speed(self) -> bool {
        matches!(self, Self::RefusalTime | Self::Availability | Self::NotificationTime)
    }
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub guarantee: Guarantee,
    pub message: String,
    pub operation: Option<Operation>,
}

impl Violation {
    fn from_operation(guarantee: Guarantee, message: impl Into<String>, operation: &Operation) -> Self {
        Self { guarantee, message: message.into(), operation: Some(operation.clone()) }
    }
}

pub fn has_converged(replicas: &[Replica]) -> bool {
    let is_current = |replica: &Replica| {
        replica.state == "voting"
            && replica.ref_digest.is_some()
            && replica.ref_digest == replicas[0].ref_digest
    };
    replicas.len() == SEAT_COUNT && replicas.iter().all(is_current)
}

/// Returns the guarantee that the response violates in any state.
fn find_forbidden_response(operation: &Operation, retention: Time) -> Option<Guarantee> {
    match (&operation.request, &operation.response) {
        (_, Response::Invalid(_)) if operation.is_git_command() => Some(Guarantee::StockGit),
        (Request::Fetch { .. }, Response::Invalid(_)) => Some(Guarantee::Closure),
        (Request::ReadLog { .. }, Response::Invalid(_) | Response::Rejected(..)) => Some(Guarantee::Closure),
        (_, Response::Invalid(_)) => Some(Guarantee::Outcomes),
        (Request::ReadRefs(_), Response::Rejected(rejection, _)) if operation.is_git_command() => {
            let may_have_expired =
                *rejection == Rejection::MissingObject && operation.end - operation.start >= retention;
            (!may_have_expired).then_some(Guarantee::StockGit)
        }
        _ => None,
    }
}

/// Returns the violations, ordered by guarantee and time.
pub fn check_history(records: &[Record]) -> Vec<Violation> {
    let (mut operations, mut faults, mut violations) = (Vec::new(), Vec::new(), Vec::new());
    let mut add_violation =
        |guarantee, message| violations.push(Violation { guarantee, message, operation: None });
    let (mut healing_time, mut retention, mut are_faults_recorded) = (Time::MAX, 0, false);
    let mut feeds = Vec::new();
    for record in records {
        match record {
            Record::Setup { retention: time, are_faults_recorded: are_recorded } => {
                (retention, are_faults_recorded) = (*time, *are_recorded);
            }
            Record::Operation(operation) => operations.push(operation),
            Record::Fault(fault) => faults.push(fault),
            Record::Feed(feed) => feeds.push(feed),
            Record::Healed(time) => healing_time = *time,
            Record::Replicas { repository, replicas } if !has_converged(replicas) => {
                add_violation(
                    Guarantee::Convergence,
                    format!("the replicas of {repository} are {replicas:?}"),
                );
            }
            Record::Clone { node, repository, error: Some(error) } => {
                add_violation(Guarantee::Closure, format!("clone of {repository} through {node}: {error}"));
            }
            Record::RecoveryFailure { message, .. } => add_violation(Guarantee::Recovery, message.clone()),
            Record::Replicas { .. } | Record::Clone { .. } => {}
        }
    }
    if healing_time == Time::MAX {
        add_violation(Guarantee::Recovery, "the history ends before the final reads".into());
    }

    are_faults_recorded |= !faults.is_empty();
    revocation::check_revocations(&operations, &mut violations);
    let keyed_writes = idempotency::check_attempts(&operations, &mut violations);
    let all_writes: Vec<_> = operations.iter().copied().chain(&keyed_writes).collect();
    feeds.iter().for_each(|feed| events::check_feed(feed, &all_writes, &mut violations));
    feeds.retain(|feed| !feed.follows_unrecorded_writes);
    let mut repositories: BTreeMap<&str, Vec<&Operation>> = BTreeMap::new();
    let mut catalog_sets: BTreeMap<&str, Vec<&Operation>> = BTreeMap::new();
    for operation in operations {
        match get_catalog_set(&operation.repository) {
            _ if matches!(operation.request, Request::Keyed { .. }) => {}
            Some(set_name) => catalog_sets.entry(set_name).or_default().push(operation),
            None => repositories.entry(&operation.repository).or_default().push(operation),
        }
        if let Some(guarantee) = find_forbidden_response(operation, retention) {
            violations.push(Violation::from_operation(
                guarantee,
                "the interface does not allow this answer",
                operation,
            ));
        }
        availability::check_refusals(operation, &faults, &mut violations);
        if are_faults_recorded {
            availability::check_known_outcome(operation, &faults, &mut violations);
            if get_catalog_set(&operation.repository).is_none() {
                availability::check_availability(operation, &faults, &mut violations);
            }
        }
    }
    for write in &keyed_writes {
        match get_catalog_set(&write.repository) {
            Some(set_name) => catalog_sets.entry(set_name).or_default().push(write),
            None => repositories.entry(&write.repository).or_default().push(write),
        }
    }
    for (_, operations) in
        repositories.extract_if(.., |name, _| name.ends_with(crate::landing::REPOSITORY_SUFFIX))
    {
        landing::check_landings(&operations, &mut violations);
    }
    for (name, operations) in repositories {
        let events = feeds.iter().flat_map(|feed| &feed.events).filter(|event| event.repository == name);
        let history = RepositoryHistory::new(operations, events.collect());
        events::check_values(&history, &mut violations);
        refs::check_read_values(&history, &mut violations);
        refs::check_registers(&history, healing_time, &mut violations);
        refs::check_fetches(&history, &mut violations);
        // An external fault may be a SIGTERM, which ends long polls early.
        if are_faults_recorded {
            availability::check_long_polls(&history, &faults, &mut violations);
        }
        ref_history::check_retained_values(&history, retention, &mut violations);
        atomicity::check_atomicity(&history, &mut violations);
    }
    catalog_sets.values().for_each(|operations| catalog::check_catalog(operations, &mut violations));
    violations.sort_by_key(|violation| {
        (violation.guarantee, violation.operation.as_ref().map(|operation| operation.end))
    });
    violations
}
