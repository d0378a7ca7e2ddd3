//! Checks that the last acknowledged settings of a repository apply on every node.

use super::{Guarantee, Violation};
use crate::history::{Operation, Rejection, Request, Response, Time};

/// `operations` are those of one repository. One that overlaps a change of the settings is not checked.
pub fn check_settings(operations: &[&Operation], violations: &mut Vec<Violation>) {
    let is_change = |operation: &&&Operation| {
        matches!(operation.request, Request::UpdateSettings { .. })
            && (operation.response.is_success() || operation.response.is_indefinite())
    };
    let changes: Vec<_> = operations.iter().filter(is_change).collect();
    let get_end = |change: &Operation| if change.response.is_success() { change.end } else { Time::MAX };
    for operation in operations {
        let earlier_changes = changes.iter().filter(|change| change.start <= operation.end);
        let Some(last) = earlier_changes.clone().max_by_key(|change| change.start) else { continue };
        let is_settled = get_end(last) < operation.start
            && earlier_changes.filter(|change| get_end(change) >= last.start).count() == 1;
        let Request::UpdateSettings { default_branch, is_protected } = &last.request else { continue };
        let is_consistent = match (&operation.request, &operation.response) {
            (_, Response::DefaultBranch(name)) => name == default_branch,
            (Request::UpdateRefs(transaction), Response::Success) => {
                !(*is_protected && transaction.is_rewrite)
            }
            (Request::UpdateRefs(transaction), Response::Rejected(Rejection::Protected, _)) => {
                *is_protected && transaction.is_rewrite
            }
            _ => true,
        };
        if is_settled && !is_consistent {
            let message = format!("the last acknowledged change was {:?}", last.request);
            violations.push(Violation::from_operation(Guarantee::Settings, message, operation));
        }
    }
}
