//! Checks the attempts that share an idempotency key, and reduces them to one write.

use std::collections::BTreeMap;

use super::{Guarantee, Violation};
use crate::history::{Operation, Rejection, Request, Response};
use crate::workload::create_transaction;

/// Returns one acknowledged write for each key whose commit is known, and the rejections of the other keys.
/// The check of the registers then finds a second effect, or a rejection although the ref had `old_oid`.
pub fn check_attempts(operations: &[&Operation], violations: &mut Vec<Violation>) -> Vec<Operation> {
    let mut attempts_by_key: BTreeMap<&str, Vec<&Operation>> = BTreeMap::new();
    for operation in operations {
        if let Request::CreateCommit { key, .. } | Request::Keyed { key, .. } = &operation.request {
            attempts_by_key.entry(key).or_default().push(operation);
        }
    }
    let mut writes = Vec::new();
    for attempts in attempts_by_key.values() {
        if let Request::Keyed { request, .. } = &attempts[0].request {
            writes.extend(reduce_attempts(request, attempts, violations));
            continue;
        }
        match check_key(attempts, violations) {
            Some(write) => writes.push(write),
            None => writes.extend(attempts.iter().copied().filter_map(convert_rejection)),
        }
    }
    writes
}

/// Returns the rejections of `request`, and at most one write. Another client can cause a rejection before the effect.
fn reduce_attempts(
    request: &Request,
    attempts: &[&Operation],
    violations: &mut Vec<Violation>,
) -> Vec<Operation> {
    let select_attempts = |is_selected: fn(&Response) -> bool| {
        attempts.iter().copied().filter(move |attempt| is_selected(&attempt.response))
    };
    let convert_attempt =
        |attempt: &Operation, start| Operation { start, request: request.clone(), ..attempt.clone() };
    let first_success = select_attempts(Response::is_success).min_by_key(|attempt| attempt.end);
    let first_writer = select_attempts(|response| response.is_success() || response.is_indefinite())
        .min_by_key(|attempt| attempt.start);
    let mut operations = Vec::from_iter(
        first_writer.map(|writer| convert_attempt(first_success.unwrap_or(writer), writer.start)),
    );
    let first_start =
        select_attempts(|response| matches!(response, Response::Rejected(..)) || response.is_indefinite())
            .map(|attempt| attempt.start)
            .min();
    for rejection in select_attempts(|response| matches!(response, Response::Rejected(..))) {
        if first_success.is_some_and(|success| success.end < rejection.start) {
            violations.push(Violation::from_operation(
                Guarantee::Idempotency,
                "an attempt with this key committed",
                rejection,
            ));
        }
        // The rejection of a catalog request is final, so an attempt can get the one of an earlier attempt.
        let start = first_start.filter(|_| !matches!(request, Request::UpdateRefs(_)));
        operations.push(convert_attempt(rejection, start.unwrap_or(rejection.start)));
    }
    operations
}

/// Every request is valid and its parent is `old_oid`, so only another value of the ref justifies a rejection.
fn convert_rejection(attempt: &Operation) -> Option<Operation> {
    let (Request::CreateCommit { ref_name, old_oid, .. }, Response::Rejected(_, message)) =
        (&attempt.request, &attempt.response)
    else {
        return None;
    };
    Some(Operation {
        request: Request::UpdateRefs(create_transaction(ref_name, old_oid.clone(), None)),
        response: Response::Rejected(Rejection::Stale, message.clone()),
        ..attempt.clone()
    })
}

fn is_creation(attempt: &Operation) -> bool {
    matches!(attempt.response, Response::Commit { is_new: true, .. })
}

fn check_key(attempts: &[&Operation], violations: &mut Vec<Violation>) -> Option<Operation> {
    let mut add_violation = |message: &str, attempt| {
        violations.push(Violation::from_operation(Guarantee::Idempotency, message, attempt));
    };
    let successes = attempts.iter().filter(|attempt| attempt.response.is_success());
    let first_success = successes.min_by_key(|attempt| attempt.end)?;
    let (Request::CreateCommit { ref_name, old_oid, .. }, Response::Commit { oid, .. }) =
        (&first_success.request, &first_success.response)
    else {
        return None;
    };
    let mut has_creation = false;
    for attempt in attempts {
        match &attempt.response {
            Response::Rejected(..) => add_violation("an attempt with this key committed", attempt),
            Response::Commit { oid: other, .. } if other != oid => {
                add_violation(&format!("another attempt returned {oid}"), attempt);
            }
            _ if is_creation(attempt) && (has_creation || attempt.start > first_success.end) => {
                add_violation("the commit was created twice", attempt);
            }
            _ => has_creation |= is_creation(attempt),
        }
    }
    let possible_writers =
        attempts.iter().filter(|attempt| is_creation(attempt) || attempt.response.is_indefinite());
    let start =
        possible_writers.map(|attempt| attempt.start).min().filter(|start| *start <= first_success.end);
    if start.is_none() {
        add_violation("no earlier attempt can have created the commit", first_success);
    }
    Some(Operation {
        start: start.unwrap_or(first_success.start),
        request: Request::UpdateRefs(create_transaction(ref_name, old_oid.clone(), Some(oid.clone()))),
        response: Response::Success,
        ..(*first_success).clone()
    })
}
