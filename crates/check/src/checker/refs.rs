//! Checks each ref as a compare-and-swap register. A rejection counts as a read.

use std::collections::{BTreeMap, HashSet};

use super::repository::RepositoryHistory;
use super::search::{Entry, Obligation, Step, check_entries};
use super::{Guarantee, Violation};
use crate::history::{Rejection, Request, Response, Time, Transaction, has_name_conflict, matches_pattern};

#[derive(PartialEq)]
enum RefStep<'a> {
    Swap { old: Option<&'a str>, new: Option<&'a str> },
    Equals(Option<&'a str>),
    Differs(Option<&'a str>),
}

impl<'a> Step for RefStep<'a> {
    type State = Option<&'a str>;

    fn apply_step(&self, state: &Self::State) -> Option<Self::State> {
        match self {
            Self::Swap { old, new } => (old == state).then_some(*new),
            Self::Equals(value) => (value == state).then_some(*state),
            Self::Differs(value) => (value != state).then_some(*state),
        }
    }

    fn is_read(&self) -> bool {
        !matches!(self, Self::Swap { .. })
    }
}

/// Returns the names that must be absent for `transaction` to create its refs.
fn list_conflicting_names<'a>(history: &RepositoryHistory<'a>, transaction: &Transaction) -> Vec<&'a str> {
    let created_names: Vec<_> = transaction
        .updates
        .iter()
        .filter(|update| update.old_oid.is_none() && update.new_oid.is_some())
        .map(|update| &update.name)
        .collect();
    let has_conflict = |name: &&str| created_names.iter().any(|created| has_name_conflict(name, created));
    history.names.iter().copied().filter(has_conflict).collect()
}

/// Returns the observations of which at least one must hold, or `None` if the rejection implies nothing.
fn list_rejection_causes<'a>(
    history: &RepositoryHistory<'a>,
    transaction: &'a Transaction,
    rejection: Rejection,
) -> Option<Vec<(&'a str, RefStep<'a>)>> {
    let stale_refs = transaction
        .updates
        .iter()
        .map(|update| (update.name.as_str(), RefStep::Differs(update.old_oid.as_deref())));
    match rejection {
        Rejection::MissingObject if transaction.reuses_objects => None,
        // The closure of a current value is never missing.
        Rejection::Stale | Rejection::MissingObject => Some(stale_refs.collect()),
        Rejection::NameConflict => {
            // The old values need not have matched, so every new value counts as a creation.
            let new_names = || transaction.updates.iter().filter(|update| update.new_oid.is_some());
            let names = history
                .names
                .iter()
                .filter(|name| new_names().any(|update| has_name_conflict(name, &update.name)));
            Some(names.map(|name| (*name, RefStep::Differs(None))).collect())
        }
        Rejection::RepositoryNotFound
        | Rejection::RepositoryExists
        | Rejection::MergeConflict
        | Rejection::Unauthorized
        | Rejection::Forbidden
        | Rejection::Other => Some(Vec::new()),
    }
}

pub fn check_registers(history: &RepositoryHistory<'_>, healing_time: Time, violations: &mut Vec<Violation>) {
    let mut registers: BTreeMap<&str, Vec<Entry<RefStep<'_>>>> = BTreeMap::new();
    let mut add_entry = |name, operation_index, (start, end), step, obligation| {
        registers.entry(name).or_default().push(Entry { operation_index, start, end, step, obligation });
    };
    for write in &history.writes {
        let obligation = if write.end.is_some() { Obligation::Required } else { Obligation::Optional };
        let interval = (write.start, write.end.unwrap_or(Time::MAX));
        for update in &write.transaction.updates {
            let step = RefStep::Swap { old: update.old_oid.as_deref(), new: update.new_oid.as_deref() };
            add_entry(update.name.as_str(), write.operation_index, interval, step, obligation);
        }
        for name in list_conflicting_names(history, write.transaction) {
            if write.end.is_some() && write.transaction.updates.iter().all(|update| update.name != name) {
                add_entry(name, write.operation_index, interval, RefStep::Equals(None), obligation);
            }
        }
    }
    for read in &history.reads {
        for name in history.names.iter().filter(|name| matches_pattern(read.patterns, name)) {
            let step = RefStep::Equals(read.refs.get(*name).map(String::as_str));
            let interval = (read.start, read.operation.end);
            add_entry(name, read.operation_index, interval, step, Obligation::Required);
        }
    }
    // The rejections that have several possible causes, or none.
    let mut unexplained_indexes = HashSet::new();
    for (index, operation) in history.operations.iter().enumerate() {
        if let (Request::UpdateRefs(transaction), Response::Rejected(rejection, _)) =
            (&operation.request, &operation.response)
            && let Some(causes) = list_rejection_causes(history, transaction, *rejection)
        {
            let obligation = if causes.len() == 1 { Obligation::Required } else { Obligation::Query };
            if obligation == Obligation::Query {
                unexplained_indexes.insert(index);
            }
            for (name, step) in causes {
                add_entry(name, index, (operation.start, operation.end), step, obligation);
            }
        }
    }
    for (name, entries) in &registers {
        match check_entries(entries) {
            Ok(possible_indexes) => {
                possible_indexes.iter().for_each(|index| _ = unexplained_indexes.remove(index))
            }
            Err(failure) => {
                // The search ended early, so it has not refuted the remaining queries.
                entries.iter().for_each(|entry| _ = unexplained_indexes.remove(&entry.operation_index));
                let operation = history.operations[failure.operation_index];
                let guarantee = match &operation.request {
                    Request::UpdateRefs(transaction)
                        if transaction.updates.iter().all(|update| update.name != *name) =>
                    {
                        Guarantee::NameConflicts
                    }
                    _ if operation.start >= healing_time => Guarantee::Durability,
                    _ => Guarantee::Linearizability,
                };
                violations.push(Violation::from_operation(
                    guarantee,
                    format!("{name}: {}", failure.reason),
                    operation,
                ));
            }
        }
    }
    for index in unexplained_indexes {
        let operation = history.operations[index];
        violations.push(Violation::from_operation(
            Guarantee::Linearizability,
            "no state justifies the rejection",
            operation,
        ));
    }
}

/// Checks what one read shows by itself: only values that may have been written, and no conflicting names.
pub fn check_read_values(history: &RepositoryHistory<'_>, violations: &mut Vec<Violation>) {
    let mut reported_values = HashSet::new();
    for read in &history.reads {
        for (name, oid) in read.refs {
            if !history.writers.contains_key(&(name, oid)) && reported_values.insert((name, oid)) {
                let message = format!("{name} is {oid}, which no acknowledged or unknown write set");
                violations.push(Violation::from_operation(Guarantee::Outcomes, message, read.operation));
            }
            let mut parents = name.match_indices('/').map(|(index, _)| &name[..index]);
            if let Some(parent) = parents.find(|parent| read.refs.contains_key(*parent)) {
                let message = format!("{parent} and {name} both exist");
                violations.push(Violation::from_operation(Guarantee::NameConflicts, message, read.operation));
            }
        }
    }
    for operation in history.operations.iter().filter(|operation| !operation.is_git_command()) {
        if let (Request::ReadRefs(_) | Request::WatchRef { .. }, Response::Rejected(..)) =
            (&operation.request, &operation.response)
        {
            violations.push(Violation::from_operation(
                Guarantee::Linearizability,
                "the repository exists",
                operation,
            ));
        }
    }
}

/// A fetch may fail only if its value may have been unreachable at some time during the fetch.
pub fn check_fetches(history: &RepositoryHistory<'_>, violations: &mut Vec<Violation>) {
    for operation in &history.operations {
        if let (Request::Fetch { ref_name, oid }, Response::Rejected(..)) =
            (&operation.request, &operation.response)
        {
            let value = (ref_name.as_str(), oid.as_str());
            let was_current = history
                .find_only_writer(value)
                .is_some_and(|(write, _)| write.end.is_some_and(|end| end <= operation.start))
                && history.read_times.get(&value).is_some_and(|(_, last_start)| *last_start >= operation.end);
            if was_current || ref_name == crate::workload::MAIN_BRANCH {
                let message = "the value was reachable during the whole fetch";
                violations.push(Violation::from_operation(Guarantee::Closure, message, operation));
            }
        }
    }
}
