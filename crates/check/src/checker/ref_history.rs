//! Checks that every acknowledged value stays listed, fetchable and restorable for the cluster's `retention`.

use std::collections::HashMap;

use super::repository::{RefValue, RepositoryHistory};
use super::{Guarantee, Violation};
use crate::history::{Operation, Rejection, Request, Response, Time};

pub fn check_retained_values(
    history: &RepositoryHistory<'_>,
    retention: Time,
    violations: &mut Vec<Violation>,
) {
    let has_collection =
        history.operations.iter().any(|operation| operation.request == Request::CollectGarbage);
    let retention = if has_collection { 0 } else { retention };
    for operation in &history.operations {
        if let Some(message) = find_violation(history, retention, operation) {
            violations.push(Violation::from_operation(Guarantee::History, message, operation));
        }
    }
}

fn find_violation(history: &RepositoryHistory<'_>, retention: Time, operation: &Operation) -> Option<String> {
    // The writes of a value that precede the operation, and that cannot have expired before its end.
    let count_retained_writes = |value: RefValue<'_>| {
        let writes =
            history.writers.get(&value).into_iter().flatten().map(|(index, _)| &history.writes[*index]);
        writes
            .filter(|write| write.end.is_some_and(|end| end <= operation.start))
            .filter(|write| operation.end < write.start.saturating_add(retention))
            .count()
    };
    let is_retained = |name: &str, oid: &str| count_retained_writes((name, oid)) > 0;
    match (&operation.request, &operation.response) {
        (Request::ReadHistory { ref_name }, Response::Values(oids)) => {
            let mut listed_counts = HashMap::<RefValue<'_>, usize>::new();
            oids.iter().for_each(|oid| *listed_counts.entry((ref_name, oid)).or_default() += 1);
            let written_values = history.writers.keys().filter(|(name, _)| name == ref_name);
            written_values.chain(listed_counts.keys()).find_map(|value| {
                let expected = count_retained_writes(*value)..=history.writers.get(value).map_or(0, Vec::len);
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
