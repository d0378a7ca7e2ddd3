//! Checks that a feed has an event for every acknowledged change since its first cursor, and none for a failed one.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::repository::RepositoryHistory;
use super::{Guarantee, Violation};
use crate::feed::Feed;
use crate::history::{Operation, Request, Time};
use crate::workload::get_catalog_set;

/// The type, repository, ref and oid of an event.
type Change<'a> = (&'a str, &'a str, Option<&'a str>, Option<&'a str>);

fn list_changes(operation: &Operation) -> Vec<Change<'_>> {
    let repository = &*operation.repository;
    match &operation.request {
        Request::UpdateRefs(transaction) => {
            // A Git client does not send an update that changes nothing.
            let updates = transaction.updates.iter().filter(|update| update.old_oid != update.new_oid);
            updates
                .map(|update| ("ref", repository, Some(&*update.name), update.new_oid.as_deref()))
                .collect()
        }
        Request::CreateRepository { .. } => vec![("repository_created", repository, None, None)],
        Request::RenameRepository { new_name } => vec![("repository_renamed", new_name, None, None)],
        Request::DeleteRepository => vec![("repository_deleted", repository, None, None)],
        Request::UndeleteRepository => vec![("repository_undeleted", repository, None, None)],
        _ => Vec::new(),
    }
}

/// Checks that each event has a value that may have been written, and a higher version than the value that it replaced.
pub fn check_values(history: &RepositoryHistory<'_>, violations: &mut Vec<Violation>) {
    let events = history.events.iter().filter_map(|event| Some((event.get_value()?, *event)));
    // The history has no writes of the other refs.
    let events: BTreeMap<_, _> = events.filter(|((name, _), _)| history.names.contains(name)).collect();
    for (value, event) in &events {
        let previous_event = history.find_only_writer(*value).and_then(|(_, update)| {
            let old_value = (value.0, update.old_oid.as_deref()?);
            history.find_only_writer(old_value).and(events.get(&old_value))
        });
        let message = match previous_event {
            _ if !history.writers.contains_key(value) => {
                format!("no acknowledged or unknown write set {event:?}")
            }
            Some(previous)
                if previous.incarnation == event.incarnation && previous.version >= event.version =>
            {
                format!("{event:?} has replaced {previous:?}")
            }
            _ => continue,
        };
        violations.push(Violation { guarantee: Guarantee::Events, message, operation: None });
    }
}

/// Returns for each set of catalog names the latest time at which a purge may have erased its events.
fn find_purge_ends<'a>(operations: &[&'a Operation]) -> HashMap<&'a str, Time> {
    let mut ends = HashMap::new();
    for Operation { repository, request, response, end, .. } in operations {
        if let (Request::PurgeRepository, Some(set)) = (request, get_catalog_set(repository))
            && (response.is_success() || response.is_indefinite())
        {
            let latest_end = ends.entry(set).or_default();
            *latest_end = Time::max(*latest_end, if response.is_success() { *end } else { Time::MAX });
        }
    }
    ends
}

pub fn check_feed(feed: &Feed, operations: &[&Operation], violations: &mut Vec<Violation>) {
    let description = format!("the {} of {}", feed.name, feed.repository.as_deref().unwrap_or("the cluster"));
    let mut messages =
        Vec::from_iter(feed.error.iter().map(|error| format!("{description} failed: {error}")));
    let (mut changes_by_version, mut event_counts) = (HashMap::new(), HashMap::<Change<'_>, usize>::new());
    for event in &feed.events {
        let change = (&*event.r#type, &*event.repository, event.r#ref.as_deref(), event.oid.as_deref());
        match changes_by_version
            .insert((&event.incarnation, &event.r#type, &event.r#ref, event.version), change)
        {
            None => *event_counts.entry(change).or_default() += 1,
            Some(other) if other != change => {
                messages.push(format!("{description} has {other:?} with the version of {event:?}"));
            }
            Some(_) => {}
        }
        if feed.repository.as_ref().is_some_and(|repository| *repository != event.repository) {
            messages.push(format!("{description} has {event:?}"));
        }
    }
    let to_violation = |message| Violation { guarantee: Guarantee::Events, message, operation: None };
    violations.extend(messages.into_iter().map(to_violation));

    // Each change maps to an operation that requested it, and to whether all of those have failed.
    let mut requests = HashMap::<Change<'_>, (&Operation, bool)>::new();
    let mut unmatched_counts = event_counts.clone();
    let purge_ends = find_purge_ends(operations);
    for operation in operations {
        let is_covered = feed.error.is_none()
            && operation.start >= feed.start
            && operation.end <= feed.end
            && feed.repository.as_ref().is_none_or(|repository| *repository == operation.repository);
        let may_be_purged = get_catalog_set(&operation.repository)
            .and_then(|set| purge_ends.get(set))
            .is_some_and(|end| *end >= operation.start);
        for change in list_changes(operation) {
            let has_failed = !operation.response.is_success() && !operation.response.is_indefinite();
            requests.entry(change).or_insert((operation, true)).1 &= has_failed;
            if is_covered
                && operation.response.is_success()
                && (!may_be_purged || change.0 == "repository_deleted")
            {
                match unmatched_counts.get_mut(&change).filter(|count| **count > 0) {
                    Some(count) => *count -= 1,
                    None => {
                        let message = format!("{description} lacks the event {change:?}");
                        violations.push(Violation::from_operation(Guarantee::Events, message, operation));
                    }
                }
            }
        }
    }
    // Unrecorded requests delete refs and repositories too, and only the node knows the oid of a commit request.
    let commit_refs: HashSet<_> = operations
        .iter()
        .filter_map(|operation| match &operation.request {
            Request::CreateCommit { ref_name, .. } => Some((&*operation.repository, Some(&**ref_name))),
            _ => None,
        })
        .collect();
    for (change, (operation, has_failed)) in requests {
        let has_known_writers = change.3.is_some() && !commit_refs.contains(&(change.1, change.2));
        if has_failed && has_known_writers && event_counts.contains_key(&change) {
            let message = format!("{description} has the event {change:?}, whose write has failed");
            violations.push(Violation::from_operation(Guarantee::Events, message, operation));
        }
    }
}
