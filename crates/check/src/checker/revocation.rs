//! Checks that a token works until its revocation begins, and never after the acknowledgement.

use std::collections::HashMap;

use super::{Guarantee, Violation};
use crate::history::{Operation, Rejection, Request, Response};

pub fn check_revocations(operations: &[&Operation], violations: &mut Vec<Violation>) {
    let mut revocations = HashMap::new();
    for operation in operations {
        if let Request::RevokeToken { id } = &operation.request
            && (operation.response.is_success() || operation.response.is_indefinite())
        {
            revocations.insert(id, operation);
        }
    }
    for operation in operations {
        let is_revoked = |id| {
            revocations.get(id).is_some_and(|revocation| {
                revocation.response.is_success() && revocation.end <= operation.start
            })
        };
        let may_be_revoked =
            |id| revocations.get(id).is_some_and(|revocation| revocation.start <= operation.end);
        let message = match (&operation.request, &operation.response) {
            (Request::UseToken { id }, Response::Success) if is_revoked(id) => "a revoked token was accepted",
            (Request::UseToken { id }, Response::Rejected(Rejection::Unauthorized, _))
                if may_be_revoked(id) =>
            {
                continue;
            }
            (Request::UseToken { .. } | Request::RevokeToken { .. }, Response::Rejected(..)) => {
                "a valid request was rejected"
            }
            _ => continue,
        };
        violations.push(Violation::from_operation(Guarantee::Revocation, message, operation));
    }
}
