//! Recovery, and the answers that a fault requires or forbids.

use super::*;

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
