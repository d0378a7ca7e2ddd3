//! Reads, writes and fetches of refs.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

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
    assert_violations(&[create_write((0, 1), "a:>2", OK)], &[create_attempt((2, 3), STALE)], &[]);
    assert_violations(&[], &[create_attempt((2, 3), STALE)], &[Linearizability]);
    let refusal = create_attempt((0, 1), create_refusal("no quorum"));
    assert_violations(&[refusal], &[create_answer((2, 3), "1", false)], &[Idempotency]);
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
