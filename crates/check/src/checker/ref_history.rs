//! Checks that every acknowledged value stays listed, fetchable and restorable for the cluster's `retention`, unless a
//! collection purges it, and that no purged change is listed.

use std::collections::HashMap;

use super::repository::{RefValue, RepositoryHistory, Write};
use super::{Guarantee, Violation};
use crate::history::{Operation, Rejection, Request, Response, Time, Update};

pub fn check_retained_values(
    history: &RepositoryHistory<'_>,
    retention: Time,
    violations: &mut Vec<Violation>,
) {
    let operations = history.operations.iter().copied();
    let collections: Vec<_> =
        operations.filter(|operation| operation.request == Request::CollectGarbage).collect();
    for operation in &history.operations {
        if let Some(message) = find_violation(history, retention, &collections, operation) {
            violations.push(Violation::from_operation(Guarantee::History, message, operation));
        }
    }
}

fn find_violation(
    history: &RepositoryHistory<'_>,
    retention: Time,
    collections: &[&Operation],
    operation: &Operation,
) -> Option<String> {
    let list_writers = |value: RefValue<'_>| {
        let writers = history.writers.get(&value).into_iter().flatten();
        writers.map(|(index, update)| (&history.writes[*index], *update)).collect::<Vec<_>>()
    };
    let may_be_purged = |write: &Write<'_>, update: &Update| {
        // The write has taken effect after the start of every read that returned its old value.
        let old_value = update.old_oid.as_deref().map(|oid| (update.name.as_str(), oid));
        let old_value = old_value.filter(|value| history.find_only_writer(*value).is_some());
        let read_start =
            old_value.and_then(|value| history.read_times.get(&value)).map_or(0, |times| times.1);
        collections.iter().any(|collection| {
            collection.start < operation.end
                && (collection.response.is_indefinite() || write.start.max(read_start) < collection.end)
        })
    };
    let is_purged = |write: &Write<'_>| {
        collections.iter().any(|collection| {
            collection.response.is_success()
                && collection.end <= operation.start
                && write.end.is_some_and(|end| end <= collection.start)
        })
    };
    // The writes of a value that precede the operation, and that cannot have expired before its end.
    let count_retained_writes = |value: RefValue<'_>| {
        list_writers(value)
            .into_iter()
            .filter(|(write, _)| write.end.is_some_and(|end| end <= operation.start))
            .filter(|(write, _)| operation.end < write.start.saturating_add(retention))
            .filter(|(write, update)| !may_be_purged(write, update))
            .count()
    };
    let is_retained = |name: &str, oid: &str| count_retained_writes((name, oid)) > 0;
    match (&operation.request, &operation.response) {
        (Request::ReadHistory { ref_name }, Response::Values(oids)) => {
            let mut listed_counts = HashMap::<RefValue<'_>, usize>::new();
            oids.iter().for_each(|oid| *listed_counts.entry((ref_name, oid)).or_default() += 1);
            let written_values = history.writers.keys().filter(|(name, _)| name == ref_name);
            written_values.chain(listed_counts.keys()).find_map(|value| {
                let max_count = list_writers(*value).iter().filter(|(write, _)| !is_purged(write)).count();
                let expected = count_retained_writes(*value)..=max_count;
                let actual = listed_counts.get(value).copied().unwrap_or(0);
                (!expected.contains(&actual))
                    .then(|| format!("{} is listed {actual} times, expected {expected:?}", value.1))
            })
        }
        (Request::ReadHistory { .. }, Response::Rejected(..)) => Some("the repository exists".into()),
        (Request::Fetch { ref_name, oid }, Response::Rejected(..)) => {
            is_retained(ref_name, oid).then(|| "a retained value cannot be fetched".into())
        }
        (Request::RestoreValues { ref_name, oids }, Response::Rejected(..)) => oids
            .iter()
            .all(|oid| is_retained(ref_name, oid))
            .then(|| "a retained value cannot be restored".into()),
        (Request::UpdateRefs(transaction), Response::Rejected(Rejection::MissingObject, _)) => transaction
            .updates
            .iter()
            .all(|update| update.new_oid.as_ref().is_some_and(|oid| is_retained(&update.name, oid)))
            .then(|| "a retained value cannot be restored".into()),
        _ => None,
    }
}
