//! Each guarantee has histories that violate it, beside similar ones that do not.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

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

#[test]
fn rejects_a_lost_write() {
    let prefix = [create_write((0, 1), "a:>1", OK), create_write((0, 1), "b:>1", UNKNOWN)];
    assert_violations(&prefix, &[create_listing((1001, 1002), "a=1")], &[]);
    assert_violations(&prefix, &[create_listing((1001, 1002), "")], &[Durability]);
}

#[test]
fn rejects_an_old_value_and_a_second_winner() {
    let prefix = [create_write((0, 1), "a:>1", OK), create_write((2, 9), "a:1>2", OK)];
    assert_violations(&prefix, &[create_listing((3, 4), "a=1"), create_listing((5, 6), "a=2")], &[]);
    assert_violations(
        &prefix,
        &[create_listing((3, 4), "a=2"), create_listing((5, 6), "a=1")],
        &[Linearizability],
    );
    assert_violations(&prefix, &[create_listing((10, 11), "a=1")], &[Linearizability]);
    assert_violations(&prefix, &[create_write((3, 4), "a:1>3", OK)], &[Linearizability]);
    assert_violations(&prefix, &[create_write((3, 4), "a:1>3", STALE)], &[]);
}

#[test]
fn treats_a_rejection_as_a_read() {
    let prefix = [create_write((0, 1), "a:>1 b:>1", OK)];
    for response in [STALE, MISSING, CONFLICT, NOT_FOUND] {
        assert_violations(&prefix, &[create_write((2, 3), "a:1>2", response.clone())], &[Linearizability]);
        assert_violations(&prefix, &[create_write((2, 3), "a:1>2 b:1>2", response)], &[Linearizability]);
    }
    assert_violations(&prefix, &[create_write((2, 3), "a:1>2 b:>2", STALE)], &[]);
    let suffix = [
        create_write((2, 9), "a:1>2", OK),
        create_write((3, 4), "a:1>3", STALE),
        create_listing((5, 6), "a=1 b=1"),
    ];
    assert_violations(&prefix, &suffix, &[Linearizability]);
}

#[test]
fn applies_an_unknown_write_at_most_once_at_any_later_time() {
    let prefix = [
        create_write((0, 1), "a:>1", OK),
        create_write((2, 3), "a:1>", UNKNOWN),
        create_listing((4, 5), "a=1"),
        create_listing((6, 7), ""),
    ];
    assert_violations(&prefix, &[create_write((8, 9), "a:>1", OK), create_listing((10, 11), "a=1")], &[]);
    assert_violations(&prefix, &[create_listing((8, 9), "a=1")], &[Linearizability]);
    assert_violations(
        &prefix,
        &[create_write((8, 9), "a:>1", OK), create_listing((10, 11), "")],
        &[Linearizability],
    );
    assert_violations(
        &[create_listing((0, 1), "a=1")],
        &[create_write((2, 3), "a:>1", UNKNOWN)],
        &[Linearizability],
    );
}

#[test]
fn rejects_the_effect_of_a_failed_write() {
    for response in [create_refusal("no quorum"), Response::NotSent] {
        let prefix = [create_write((0, 1), "a:>1", response)];
        assert_violations(&prefix, &[create_listing((2, 3), "a=1")], &[Linearizability, Outcomes]);
    }
    assert_violations(
        &[create_write((0, 1), "a:>1", Response::Invalid("HTTP 500".into()))],
        &[],
        &[Outcomes],
    );
}

#[test]
fn rejects_a_partly_visible_transaction() {
    let cases = [
        ("a:1>2 b:1>2", "a=2 b=2", "a=2 b=1"),
        ("a:1>2 b:1>", "a=2", "a=2 b=1"),
        ("a:1>2 b:1>", "a=2", "a=1"),
        ("a:1>2 c:>2", "a=2 b=1 c=2", "a=2 b=1"),
        ("a:1>2 c:>2", "a=1 b=1", "a=1 b=1 c=2"),
    ];
    for (updates, whole, part) in cases {
        let prefix = [create_write((0, 1), "a:>1 b:>1", OK), create_write((2, 9), updates, OK)];
        assert_violations(&prefix, &[create_listing((3, 4), whole)], &[]);
        assert_violations(&prefix, &[create_listing((3, 4), part)], &[Atomicity]);
    }
    let prefix = [
        create_write((0, 1), "a:>1 b:>1", OK),
        create_write((2, 9), "a:1>2 b:1>2", OK),
        create_write((3, 9), "a:2>3", OK),
    ];
    assert_violations(&prefix, &[create_listing((4, 5), "a=3 b=1")], &[Atomicity]);
    let prefix = [create_write((0, 1), "a:>1 b:>1", UNKNOWN), create_read("o/r", (2, 3), "a", "a=1")];
    assert_violations(&prefix, &[create_read("o/r", (4, 5), "b", "")], &[Linearizability]);
}

#[test]
fn rejects_conflicting_names() {
    let prefix = [create_write((0, 1), "a:>1", OK)];
    assert_violations(
        &prefix,
        &[create_write((2, 3), "a/b:>2", CONFLICT), create_write((2, 3), "ab:>2", OK)],
        &[],
    );
    assert_violations(&prefix, &[create_write((2, 5), "a/b:>2", OK), create_write((3, 4), "a:1>", OK)], &[]);
    assert_violations(&prefix, &[create_write((2, 3), "a/b:>2", OK)], &[NameConflicts]);
    let suffix = [
        create_write((2, 9), "a/b:>2", OK),
        create_write((2, 9), "a:1>", OK),
        create_listing((3, 4), "a=1 a/b=2"),
    ];
    assert_violations(&prefix, &suffix, &[NameConflicts]);
}

#[test]
fn rejects_a_failed_fetch_of_a_reachable_value() {
    let create_fetch = |ref_name: &str, response| {
        create_operation(
            "o/r",
            (2, 5),
            Request::Fetch { ref_name: ref_name.into(), oid: "1".into() },
            response,
        )
    };
    let prefix = [create_write((0, 1), "a:>1", OK)];
    assert_violations(&prefix, &[create_fetch("a", MISSING), create_write((3, 4), "a:1>", OK)], &[]);
    assert_violations(&prefix, &[create_fetch("a", MISSING), create_listing((6, 7), "a=1")], &[Closure]);
    assert_violations(
        &prefix,
        &[create_fetch("a", Response::Invalid("the pack lacks an object".into()))],
        &[Closure],
    );
    assert_violations(&[], &[create_fetch("refs/heads/main", MISSING)], &[Closure]);
    assert_violations(
        &[],
        &[Record::Clone { node: "n1".into(), repository: "o/r".into(), error: Some("fsck".into()) }],
        &[Closure],
    );
}

#[test]
fn rejects_wrong_answers_about_repositories() {
    let (first, second) = ("o/catalog-0-a", "o/catalog-0-b");
    let create_repository = |name, interval, branch: &str, response| {
        create_operation(
            name,
            interval,
            Request::CreateRepository { default_branch: branch.into() },
            response,
        )
    };
    let create_description =
        |name, response| create_operation(name, (6, 7), Request::DescribeRepository, response);
    let prefix = [
        create_repository(first, (0, 1), "x", OK),
        create_operation(first, (2, 3), create_update_request("m:>1"), OK),
        create_operation(first, (4, 5), Request::RenameRepository { new_name: second.into() }, OK),
    ];
    let deletion = create_operation(second, (6, 7), Request::DeleteRepository, OK);
    let create_fetch = |name, response| {
        create_operation(name, (6, 7), Request::Fetch { ref_name: "m".into(), oid: "1".into() }, response)
    };
    let list_repository = |name, response| create_operation(name, (6, 7), Request::ListRepository, response);
    let cases: [(&[Record], &[Guarantee]); 15] = [
        (&[create_fetch(second, OK), list_repository(second, OK), list_repository(first, NOT_FOUND)], &[]),
        (&[create_fetch(second, MISSING), deletion.clone()], &[]),
        (&[create_fetch(second, MISSING)], &[Catalog]),
        (&[create_fetch(first, OK)], &[Catalog]),
        (&[list_repository(first, OK)], &[Catalog]),
        (&[list_repository(second, NOT_FOUND)], &[Catalog]),
        (
            &[
                create_description(first, NOT_FOUND),
                create_description(second, Response::DefaultBranch("x".into())),
            ],
            &[],
        ),
        (&[create_read(second, (6, 7), "*", "m=1"), create_repository(second, (6, 7), "y", EXISTS)], &[]),
        (
            &[
                deletion.clone(),
                create_repository(second, (8, 9), "y", UNKNOWN),
                create_read(second, (10, 11), "*", ""),
            ],
            &[],
        ),
        (&[create_description(first, Response::DefaultBranch("x".into()))], &[Catalog]),
        (&[create_description(second, NOT_FOUND)], &[Catalog]),
        (&[create_read(second, (6, 7), "*", "")], &[Catalog]),
        (&[create_repository(second, (6, 7), "y", OK)], &[Catalog]),
        (
            &[deletion.clone(), create_operation(second, (8, 9), create_update_request("m:1>2"), OK)],
            &[Catalog],
        ),
        (
            &[
                deletion,
                create_repository(second, (8, 9), "y", OK),
                create_read(second, (10, 11), "*", "m=1"),
            ],
            &[Catalog],
        ),
    ];
    cases.iter().for_each(|(suffix, expected)| assert_violations(&prefix, suffix, expected));
}

#[test]
fn rejects_diverged_replicas_and_a_failed_recovery() {
    let create_replicas = |state: &str, digest: &str| {
        let mut replicas = NODES.map(|node| Replica {
            node: node.into(),
            state: "voting".into(),
            ref_digest: Some("1".into()),
        });
        (replicas[4].state, replicas[4].ref_digest) = (state.into(), Some(digest.into()));
        [Record::Replicas { repository: "o/r".into(), replicas: replicas.into() }]
    };
    assert_violations(&create_replicas("voting", "1"), &[], &[]);
    assert_violations(&create_replicas("voting", "2"), &[], &[Convergence]);
    assert_violations(&create_replicas("joining", "1"), &[], &[Convergence]);
    assert_violations(&[Record::RecoveryFailure { time: 0, message: "a is stuck".into() }], &[], &[Recovery]);
    assert_eq!(check_history(&[])[0].guarantee, Recovery);
}

/// Stops the last `stopped_count` nodes from 10 s to 20 s.
fn create_fault(stopped_count: usize) -> [Record; 1] {
    let nodes = Vec::from(NODES.map(String::from));
    let stopped_nodes = nodes[NODES.len() - stopped_count..].to_vec();
    let (start, end) = (10 * SECOND, 20 * SECOND);
    [Record::Fault(Fault {
        nodes,
        stopped_nodes,
        start,
        effect_time: start,
        undo_time: end,
        end,
        ..Fault::default()
    })]
}

#[test]
fn requires_a_prompt_refusal_without_a_majority() {
    let cases: [(_, _, &[Guarantee]); 8] = [
        ((11, 13), create_refusal("no quorum: 2 of 5"), &[]),
        ((11, 13), UNKNOWN, &[]),
        ((19, 21), OK, &[]),
        ((11, 12), OK, &[Refusal]),
        ((11, 14), create_refusal("no quorum: 2 of 5"), &[RefusalTime]),
        ((11, 12), create_refusal("try again"), &[RefusalTime]),
        ((13, 14), UNKNOWN, &[RefusalTime]),
        ((15, 21), OK, &[RefusalTime]),
    ];
    for (interval, response, expected) in cases {
        assert_violations(&create_fault(3), &[create_write(interval, "a:>1", response)], expected);
    }
    assert_violations(&create_fault(3), &[create_listing((11, 12), "")], &[Refusal]);
}

#[test]
fn requires_answers_with_a_majority() {
    let cases: [(_, _, &[Guarantee]); 5] = [
        (1, 11, &[Availability]),
        (2, 11, &[]),
        (2, 13, &[Availability]),
        (3, 21, &[]),
        (3, 23, &[Availability]),
    ];
    for (stopped_count, start, expected) in cases {
        let read = create_operation(
            "o/r",
            (start, start + 1),
            Request::ReadRefs(vec!["a".into()]),
            create_refusal("no quorum"),
        );
        assert_violations(&create_fault(stopped_count), &[read], expected);
    }
}

#[test]
fn rejects_a_second_effect_of_an_idempotency_key() {
    let create_attempt = |interval, response| {
        let request = Request::CreateCommit { ref_name: "a".into(), old_oid: None, key: "k".into() };
        create_operation("o/r", interval, request, response)
    };
    let create_answer =
        |interval, oid: &str, is_new| create_attempt(interval, Response::Commit { oid: oid.into(), is_new });
    let prefix = [
        create_attempt((0, 1), UNKNOWN),
        create_answer((2, 3), "1", false),
        create_write((4, 5), "a:1>", OK),
    ];
    assert_violations(&prefix, &[create_answer((6, 7), "1", false), create_listing((8, 9), "")], &[]);
    assert_violations(&prefix, &[create_answer((6, 7), "1", true)], &[Idempotency]);
    assert_violations(&prefix, &[create_answer((6, 7), "2", false)], &[Idempotency]);
    assert_violations(&prefix, &[create_attempt((6, 7), STALE)], &[Idempotency]);
    assert_violations(&prefix, &[create_listing((8, 9), "a=1")], &[Linearizability]);
    assert_violations(
        &[create_answer((0, 2), "1", true)],
        &[create_answer((1, 3), "1", true)],
        &[Idempotency],
    );
    let refusal = create_attempt((0, 1), create_refusal("no quorum"));
    assert_violations(&[refusal], &[create_answer((2, 3), "1", false)], &[Idempotency]);
}

#[test]
fn rejects_an_early_outdated_or_late_long_poll() {
    let prefix =
        [create_write((0, 1), "a:>1", OK), create_write((30, 31), "a:1>2", OK), create_fault(1)[0].clone()];
    let cases: [(_, _, &[Guarantee]); 5] = [
        ((20, 23), "1", &[]),
        ((30, 33), "2", &[]),
        ((20, 22), "1", &[LongPoll]),
        ((29, 32), "1", &[Linearizability]),
        ((31, 34), "2", &[NotificationTime]),
    ];
    for (interval, oid, expected) in cases {
        let request = Request::WatchRef { name: "a".into(), known_oid: "1".into() };
        let response = Response::Refs([("a".into(), oid.into())].into());
        assert_violations(&prefix, &[create_operation("o/r", interval, request, response)], expected);
    }
}

/// Runs concurrent clients against one correct register, whose answer to some writes is lost.
fn generate_correct_history(random: &mut StdRng) -> Vec<Record> {
    let (mut records, mut values) = (Vec::new(), vec![String::new()]);
    for time in 10..300 {
        let interval = (time - random.random_range(0..5), time + random.random_range(0..5));
        let current = values[values.len() - 1].clone();
        if random.random() {
            records.push(create_listing(
                interval,
                &if current.is_empty() { String::new() } else { format!("a={current}") },
            ));
            continue;
        }
        let old = values[values.len().saturating_sub(random.random_range(1..3))].clone();
        let new = if random.random_ratio(1, 4) { String::new() } else { time.to_string() };
        let is_unknown = random.random_ratio(1, 8);
        let response = if is_unknown {
            UNKNOWN
        } else if old == current {
            OK
        } else {
            STALE
        };
        records.push(create_write(interval, &format!("a:{old}>{new}"), response));
        if old == current && (!is_unknown || random.random()) {
            values.push(new);
        }
    }
    records
}

#[test]
fn accepts_random_correct_histories_and_rejects_an_old_value_in_each() {
    for seed in 0..50 {
        let records = generate_correct_history(&mut StdRng::seed_from_u64(seed));
        assert_violations(&records, &[], &[]);
        let find_oid = |record: &Record| match record {
            Record::Operation(Operation { response: Response::Refs(refs), .. }) => refs.get("a").cloned(),
            _ => None,
        };
        let first_oid = records.iter().find_map(find_oid).unwrap();
        assert_violations(
            &records,
            &[create_listing((290, 291), &format!("a={first_oid}"))],
            &[Linearizability],
        );
    }
}
