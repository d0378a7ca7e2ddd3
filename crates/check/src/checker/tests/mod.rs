//! Each guarantee has histories that violate it, beside similar ones that do not.

mod catalog;
mod clients;
mod events;
mod faults;
mod idempotency;
mod landing;
mod refs;

use super::Guarantee::*;
use super::{Guarantee, check_history};
use crate::history::{
    Fault, Operation, Record, Rejection, Replica, Request, Response, SECOND, Time, Transaction, Update,
};

const HEALING_TIME: Time = 1000;
const NODES: [&str; 5] = ["n1", "n2", "n3", "n4", "n5"];
const OK: Response = Response::Success;
const UNKNOWN: Response = Response::Unknown(String::new());
const STALE: Response = Response::Rejected(Rejection::Stale, String::new());
const CONFLICT: Response = Response::Rejected(Rejection::NameConflict, String::new());
const MISSING: Response = Response::Rejected(Rejection::MissingObject, String::new());
const NOT_FOUND: Response = Response::Rejected(Rejection::RepositoryNotFound, String::new());
const EXISTS: Response = Response::Rejected(Rejection::RepositoryExists, String::new());

/// In seconds.
type Interval = (Time, Time);

fn create_refusal(message: &str) -> Response {
    Response::Refused(message.into())
}

fn create_operation(
    repository: &str,
    (start, end): Interval,
    request: Request,
    response: Response,
) -> Record {
    let (start, end, node, interface) = (start * SECOND, end * SECOND, NODES[0].into(), String::new());
    Record::Operation(Operation {
        start,
        end,
        node,
        second_node: None,
        interface,
        repository: repository.into(),
        request,
        response,
    })
}

/// `updates` has the form `NAME:OLD>NEW ...`, in which an empty value is an absent ref.
fn create_update_request(updates: &str) -> Request {
    let parse_update = |text: &str| {
        let (name, values) = text.split_once(':').unwrap();
        let (old, new) = values.split_once('>').unwrap();
        let [old_oid, new_oid] = [old, new].map(|value| (!value.is_empty()).then(|| value.to_owned()));
        Update { name: name.into(), old_oid, new_oid }
    };
    Request::UpdateRefs(Transaction {
        updates: updates.split(' ').map(parse_update).collect(),
        ..Transaction::default()
    })
}

fn create_write(interval: Interval, updates: &str, response: Response) -> Record {
    create_operation("o/r", interval, create_update_request(updates), response)
}

/// `refs` has the form `NAME=VALUE ...`.
fn create_read(repository: &str, interval: Interval, pattern: &str, refs: &str) -> Record {
    let refs =
        refs.split(' ').filter_map(|text| text.split_once('=')).map(|(name, oid)| (name.into(), oid.into()));
    create_operation(
        repository,
        interval,
        Request::ReadRefs(vec![pattern.into()]),
        Response::Refs(refs.collect()),
    )
}

fn create_listing(interval: Interval, refs: &str) -> Record {
    create_read("o/r", interval, "*", refs)
}

#[track_caller]
fn assert_violations(prefix: &[Record], suffix: &[Record], expected: &[Guarantee]) {
    let violations = check_history(&[prefix, suffix, &[Record::Healed(HEALING_TIME * SECOND)]].concat());
    let mut actual: Vec<_> = violations.iter().map(|violation| violation.guarantee).collect();
    actual.dedup();
    assert_eq!(actual, expected, "{violations:#?}");
}
