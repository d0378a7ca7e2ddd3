//! Checks a branch on which changes land. It only moves forward, so its longest log is the order of all its values.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{Guarantee, Violation};
use crate::history::{
    Change, LogEntry, Operation, Rejection, Request, Response, Time, Update, matches_pattern,
};

/// A part of the message for a key whose rejection is final.
const REJECTED_KEY_MESSAGE: &str = "an earlier attempt with this idempotency key was rejected";

/// The values of one branch, and the times between which each was committed.
struct Branch<'a> {
    name: &'a str,
    log: &'a [LogEntry],
    /// The start of the latest read that returned a log. Only a later value can be absent from `log`.
    log_start: Time,
    indexes: HashMap<&'a str, usize>,
    /// The start of the first request that can have written each entry.
    start_times: Vec<Time>,
    /// The first time at which a client saw each entry or a later one. It has one more element than `log`.
    end_times: Vec<Time>,
}

fn find_direct_push(operation: &Operation) -> Option<&Update> {
    let Request::UpdateRefs(transaction) = &operation.request else { return None };
    transaction.updates.first()
}

/// Returns the value of the branch `name` that `operation` has read or written.
fn find_observed_value<'a>(operation: &'a Operation, name: &str) -> Option<Option<&'a str>> {
    match (&operation.request, &operation.response) {
        (Request::ReadRefs(patterns), Response::Refs(refs)) if matches_pattern(patterns, name) => {
            Some(refs.get(name).map(String::as_str))
        }
        (Request::ReadLog { ref_name }, Response::Log(log)) if ref_name == name => {
            Some(log.last().map(|entry| &*entry.oid))
        }
        (Request::LandChange(change), Response::Landed(oid)) if change.ref_name == name => Some(Some(oid)),
        (_, Response::Success) => find_direct_push(operation)
            .filter(|update| update.name == name)
            .map(|update| update.new_oid.as_deref()),
        _ => None,
    }
}

/// `operations` are those of one repository.
pub fn check_landings(operations: &[&Operation], violations: &mut Vec<Violation>) {
    let mut logs: BTreeMap<&str, (&[LogEntry], Time)> = BTreeMap::new();
    for operation in operations {
        if let (Request::ReadLog { ref_name }, Response::Log(log)) = (&operation.request, &operation.response)
        {
            let (longest, start) = logs.entry(ref_name).or_default();
            (*longest, *start) =
                (if log.len() > longest.len() { &log[..] } else { *longest }, operation.start.max(*start));
        }
    }
    for (name, (log, log_start)) in logs {
        let indexes = log.iter().enumerate().map(|(index, entry)| (&*entry.oid, index)).collect();
        let (start_times, end_times) = (Vec::new(), vec![Time::MAX; log.len() + 1]);
        let mut branch = Branch { name, log, log_start, indexes, start_times, end_times };
        branch.check_observations(operations, violations);
        branch.check_entries(operations, violations);
        for operation in operations {
            let message = branch.find_order_violation(operation, operations);
            violations
                .extend(message.map(|text| Violation::from_operation(Guarantee::Landing, text, operation)));
        }
    }
}

impl<'a> Branch<'a> {
    fn find_change<'b>(&self, operation: &'b Operation) -> Option<&'b Change> {
        match &operation.request {
            Request::LandChange(change) if change.ref_name == self.name => Some(change),
            _ => None,
        }
    }

    /// Checks that the log has every value that a client saw before it, and sets `end_times`.
    fn check_observations(&mut self, operations: &[&Operation], violations: &mut Vec<Violation>) {
        let mut lost_oids = HashSet::new();
        for operation in operations {
            let Some(Some(oid)) = find_observed_value(operation, self.name) else { continue };
            let is_log = matches!(operation.response, Response::Log(_));
            match self.indexes.get(oid) {
                Some(index) => self.end_times[*index] = self.end_times[*index].min(operation.end),
                None if (is_log || operation.end < self.log_start) && lost_oids.insert(oid) => {
                    let message = format!("the log of {} lacks {oid}", self.name);
                    violations.push(Violation::from_operation(Guarantee::Landing, message, operation));
                }
                None => {}
            }
        }
        for index in (0..self.log.len()).rev() {
            self.end_times[index] = self.end_times[index].min(self.end_times[index + 1]);
        }
    }

    /// Checks that each entry is the only effect of a request that has not failed, and sets `start_times`.
    fn check_entries(&mut self, operations: &[&Operation], violations: &mut Vec<Violation>) {
        // By the message of a change, or the oid of a direct push.
        let mut attempts: HashMap<&str, Vec<&Operation>> = HashMap::new();
        for operation in operations {
            let direct_oid = || find_direct_push(operation)?.new_oid.as_deref();
            if let Some(key) = self.find_change(operation).map(|change| &*change.message).or_else(direct_oid)
            {
                attempts.entry(key).or_default().push(operation);
            }
        }
        let mut messages = HashSet::new();
        for (index, entry) in self.log.iter().enumerate() {
            let attempts =
                attempts.get(&*entry.message).or(attempts.get(&*entry.oid)).map_or(&[][..], Vec::as_slice);
            let writers = attempts
                .iter()
                .filter(|attempt| attempt.response.is_success() || attempt.response.is_indefinite());
            let writer = writers.min_by_key(|attempt| attempt.start);
            let parent_oid = index.checked_sub(1).map(|index| &self.log[index].oid);
            let is_expected = |writer: &Operation| match self.find_change(writer) {
                Some(change) => entry.keeps_files && entry.added_paths == change.path.as_slice(),
                None => find_direct_push(writer).is_some_and(|update| update.old_oid.as_ref() == parent_oid),
            };
            let problem = match writer {
                _ if !messages.insert(&entry.message) => Some("has landed twice"),
                None => Some("has no acknowledged or unknown request"),
                Some(writer) if !is_expected(writer) => Some("differs from its request"),
                Some(writer) if writer.start > self.end_times[index] => {
                    Some("was committed before its request")
                }
                Some(_) => None,
            };
            violations.extend(problem.map(|problem| Violation {
                guarantee: Guarantee::Landing,
                message: format!("{entry:?} on {} {problem}", self.name),
                operation: writer.or(attempts.first()).map(|operation| (*operation).clone()),
            }));
            self.start_times.push(writer.map_or(0, |writer| writer.start));
        }
    }

    /// Returns true if the branch can have had exactly `entry_count` entries during `operation`.
    fn may_have_length(&self, entry_count: usize, operation: &Operation) -> bool {
        self.end_times[entry_count] >= operation.start
            && entry_count.checked_sub(1).is_none_or(|index| self.start_times[index] <= operation.end)
    }

    /// Returns true if the branch can have had `path` during `operation`.
    fn may_have_path(&self, path: &String, operation: &Operation) -> bool {
        let mut has_path = false;
        self.log.iter().enumerate().any(|(index, entry)| {
            has_path = entry.added_paths.contains(path) || has_path && entry.keeps_files;
            has_path && self.may_have_length(index + 1, operation)
        })
    }

    fn find_order_violation(&self, operation: &Operation, operations: &[&Operation]) -> Option<&'static str> {
        let count_entries = |oid: Option<&str>| oid.map_or(Some(0), |oid| Some(self.indexes.get(oid)? + 1));
        let is_logged = operation.end < self.log_start;
        let direct_push = find_direct_push(operation).filter(|update| update.name == self.name);
        match (self.find_change(operation), direct_push, &operation.response) {
            (Some(change), _, Response::Landed(oid)) => {
                let entry = &self.log[*self.indexes.get(&**oid)?];
                (entry.message != change.message).then_some("the oid is that of another change")
            }
            (Some(change), _, Response::Rejected(Rejection::MergeConflict, _)) => {
                let own_index = self.log.iter().position(|entry| entry.message == change.message);
                if own_index.is_some_and(|index| self.end_times[index] < operation.start) {
                    return Some("an equal request had landed the change");
                }
                let is_justified =
                    change.path.as_ref().is_some_and(|path| self.may_have_path(path, operation));
                (is_logged && !is_justified).then_some("no value of the branch conflicts with the change")
            }
            (Some(change), _, Response::Rejected(_, text))
                if change.key.is_some()
                    && text.starts_with("HTTP 422")
                    && text.contains(REJECTED_KEY_MESSAGE) =>
            {
                if self.log.iter().any(|entry| entry.message == change.message) {
                    return Some("the change has landed although its rejection was final");
                }
                // An attempt without an answer can have its conflict at any later time. `operation` counts too, because
                // a proxy repeats it after the loss of a replica.
                let may_have_conflict = |other: &&Operation| {
                    let end = if other.response.is_indefinite() {
                        operation.end
                    } else {
                        other.end.min(operation.end)
                    };
                    other.start <= operation.end
                        && self.find_change(other).is_some_and(|other| other.message == change.message)
                        && change.path.as_ref().is_some_and(|path| {
                            self.may_have_path(path, &Operation { end, ..(*other).clone() })
                        })
                };
                (is_logged && !operations.iter().any(may_have_conflict))
                    .then_some("no attempt can have had a conflict")
            }
            (_, Some(update), Response::Rejected(Rejection::Stale, _)) => {
                let next_start = self.start_times.get(count_entries(update.old_oid.as_deref())?);
                let is_justified = next_start.is_some_and(|start| *start <= operation.end);
                (is_logged && !is_justified).then_some("the branch had the old value")
            }
            (Some(_), _, Response::Rejected(..)) | (_, Some(_), Response::Rejected(..)) => {
                Some("the request is valid")
            }
            (_, _, Response::Rejected(..)) if matches!(operation.request, Request::Fetch { .. }) => {
                Some("the branch reaches the value")
            }
            _ if operation.request.is_read() => {
                let entry_count = count_entries(find_observed_value(operation, self.name)?)?;
                (self.end_times[entry_count] < operation.start)
                    .then_some("a later value was seen before the read")
            }
            _ => None,
        }
    }
}
