//! Checks which requests must be answered, and which must be refused, during each recorded fault.

use refquorum_types::{QUORUM_SIZE, SEAT_COUNT};

use super::repository::RepositoryHistory;
use super::{Guarantee, Violation};
use crate::history::{Fault, Operation, Request, Response, SECOND, Time, Update, WATCH_TIMEOUT};

/// The limit for a refusal, and for the detection of a failure or a recovery of several nodes.
const DETECTION_TIMEOUT: Time = 2 * SECOND;
/// The upload of a larger pack is not bounded by `DETECTION_TIMEOUT`.
const MAX_TIMED_PACK_SIZE: usize = 64 << 10;
/// No timeout of a write is shorter, so overload cannot explain an earlier unknown outcome.
const MIN_WRITE_TIMEOUT: Time = SECOND;

fn list_affected_nodes(fault: &Fault) -> Vec<&String> {
    fault.stopped_nodes.iter().chain(&fault.isolated_nodes).chain(&fault.unstable_nodes).collect()
}

/// Returns true if `node` runs but reaches no majority from `effect_time` to `undo_time`.
fn lacks_majority(fault: &Fault, node: &String) -> bool {
    let is_reachable = |peer: &&String| {
        !fault.stopped_nodes.contains(peer)
            && fault.isolated_nodes.contains(peer) == fault.isolated_nodes.contains(node)
    };
    is_reachable(&node) && fault.nodes.iter().filter(is_reachable).count() < QUORUM_SIZE
}

fn excuses_failure(fault: &Fault, operation: &Operation) -> bool {
    let overlaps_interval = |start, end| operation.end >= start && operation.start <= end;
    let affected_nodes = list_affected_nodes(fault);
    let mut called_nodes = operation.second_node.iter().chain([&operation.node]);
    if called_nodes.any(|node| affected_nodes.contains(&node))
        || affected_nodes.len() > SEAT_COUNT - QUORUM_SIZE
    {
        overlaps_interval(fault.start, fault.end + DETECTION_TIMEOUT)
    } else {
        affected_nodes.len() > 1 && overlaps_interval(fault.start, fault.effect_time + DETECTION_TIMEOUT)
    }
}

fn find_refusal_violation(fault: &Fault, operation: &Operation) -> Option<(Guarantee, &'static str)> {
    let is_timed = match &operation.request {
        // A collection is local.
        Request::CollectGarbage => return None,
        // A node needs no majority to reject a token that it knows to be revoked.
        Request::UseToken { .. } if matches!(operation.response, Response::Rejected(..)) => return None,
        // Either node may have answered only the discovery, which needs no majority.
        _ if operation.second_node.is_some() => return None,
        // The duration includes the client's own work.
        _ if operation.is_git_command() => false,
        Request::UpdateRefs(transaction) => transaction.pack_size <= MAX_TIMED_PACK_SIZE,
        Request::LandChange(change) => change.pack_size <= MAX_TIMED_PACK_SIZE,
        Request::WatchRef { .. } => false,
        _ => true,
    };
    if operation.start < fault.effect_time || !lacks_majority(fault, &operation.node) {
        return None;
    }
    if is_timed && operation.end.min(fault.undo_time) > operation.start + DETECTION_TIMEOUT {
        return Some((Guarantee::RefusalTime, "no answer within 2 s without a majority"));
    }
    match &operation.response {
        _ if operation.end >= fault.undo_time => None,
        // Git does not print the body of a refused POST.
        Response::Refused(message) if message.contains("no quorum") || operation.is_git_command() => None,
        Response::Refused(_) => {
            Some((Guarantee::RefusalTime, "the refusal does not name the missing quorum"))
        }
        // A coordinator that has not yet detected the failure may have sent its Accept.
        Response::Unknown(_)
            if !operation.request.is_read() && operation.start < fault.effect_time + DETECTION_TIMEOUT =>
        {
            None
        }
        Response::Unknown(_) | Response::Invalid(_) | Response::NotSent => {
            Some((Guarantee::RefusalTime, "not refused without a majority"))
        }
        _ => Some((Guarantee::Refusal, "answered without a majority")),
    }
}

pub fn check_refusals(operation: &Operation, faults: &[&Fault], violations: &mut Vec<Violation>) {
    for fault in faults {
        if let Some((guarantee, message)) = find_refusal_violation(fault, operation) {
            violations.push(Violation::from_operation(
                guarantee,
                format!("{message} ({})", fault.description),
                operation,
            ));
        }
    }
}

/// Reads and uncontended writes must be answered, unless a fault excuses them.
pub fn check_availability(operation: &Operation, faults: &[&Fault], violations: &mut Vec<Violation>) {
    let is_covered = match &operation.request {
        Request::UpdateRefs(transaction) => transaction.is_uncontended,
        request => request.is_read(),
    };
    let has_failed =
        matches!(operation.response, Response::Refused(_) | Response::NotSent | Response::Unknown(_));
    if is_covered && has_failed && !faults.iter().any(|fault| excuses_failure(fault, operation)) {
        let last_fault = faults.iter().rfind(|fault| fault.start <= operation.end);
        let message = format!(
            "not answered with a majority (last fault: {})",
            last_fault.map_or("none", |fault| &fault.description)
        );
        violations.push(Violation::from_operation(Guarantee::Availability, message, operation));
    }
}

/// Only a fault can leave a write without an outcome, or close a connection of Git.
pub fn check_known_outcome(operation: &Operation, faults: &[&Fault], violations: &mut Vec<Violation>) {
    let overlaps_fault =
        |fault: &&Fault| operation.end >= fault.start && operation.start <= fault.end + DETECTION_TIMEOUT;
    if !matches!(operation.response, Response::Unknown(_)) || faults.iter().any(overlaps_fault) {
        return;
    }
    let guarantee = match operation.request.is_read() {
        true if operation.is_git_command() => Guarantee::StockGit,
        true => return,
        false if operation.end - operation.start <= MIN_WRITE_TIMEOUT => Guarantee::KnownOutcome,
        false => Guarantee::Availability,
    };
    violations.push(Violation::from_operation(guarantee, "no outcome without a fault", operation));
}

/// A long poll returns its known value only after its timeout, and another value soon after the change.
pub fn check_long_polls(history: &RepositoryHistory<'_>, faults: &[&Fault], violations: &mut Vec<Violation>) {
    for read in &history.reads {
        let operation = read.operation;
        let Request::WatchRef { name, known_oid } = &operation.request else { continue };
        if read.refs.get(name) == Some(known_oid) && operation.end < operation.start + WATCH_TIMEOUT {
            let message = "returned the known value before its timeout";
            violations.push(Violation::from_operation(Guarantee::LongPoll, message, operation));
        }
        let is_change = |update: &Update| update.name == *name && update.old_oid.as_ref() == Some(known_oid);
        let changes = history.writes.iter().filter(|write| write.transaction.updates.iter().any(is_change));
        let change_time = changes.filter_map(|write| write.end).min();
        if change_time.is_some_and(|time| operation.end > time.max(operation.start) + DETECTION_TIMEOUT)
            && !faults.iter().any(|fault| excuses_failure(fault, operation))
        {
            let message = "no answer within 2 s of the change";
            violations.push(Violation::from_operation(Guarantee::NotificationTime, message, operation));
        }
    }
}
