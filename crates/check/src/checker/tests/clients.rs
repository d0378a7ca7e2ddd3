//! Stock Git, the ref history, revocations and unknown outcomes.

use super::*;

fn create_setup(retention_seconds: Time, are_faults_recorded: bool) -> Record {
    Record::Setup { retention: retention_seconds * SECOND, are_faults_recorded }
}

#[test]
fn rejects_a_failed_git_command() {
    let cases: [(_, _, _, &[Guarantee]); 7] = [
        (100, false, Response::Invalid("nonexistent object".into()), &[StockGit]),
        (100, false, MISSING, &[StockGit]),
        (0, false, MISSING, &[]),
        (100, false, UNKNOWN, &[]),
        (100, true, UNKNOWN, &[StockGit, Availability]),
        (100, false, create_refusal("overloaded"), &[]),
        (100, true, create_refusal("overloaded"), &[Availability]),
    ];
    for (retention_seconds, are_faults_recorded, response, expected) in cases {
        let mut clone = create_operation("o/r", (1, 2), Request::ReadRefs(vec!["*".into()]), response);
        if let Record::Operation(operation) = &mut clone {
            operation.interface = "git clone".into();
        }
        assert_violations(&[create_setup(retention_seconds, are_faults_recorded)], &[clone], expected);
    }
}

#[test]
fn rejects_a_history_without_a_retained_value() {
    let prefix = [
        create_setup(100, false),
        create_write((0, 1), "a:>1", OK),
        create_write((2, 3), "a:1>2", OK),
        create_write((4, 5), "a:2>1", OK),
        create_write((6, 7), "a:2>3", STALE),
        create_write((6, 7), "a:1>4", UNKNOWN),
    ];
    let create_read = |oids: &str| {
        let response = Response::Values(oids.split(' ').map(Into::into).collect());
        (Request::ReadHistory { ref_name: "a".into() }, response)
    };
    let create_fetch = |oid: &str| (Request::Fetch { ref_name: "a".into(), oid: oid.into() }, MISSING);
    let restoration = Request::RestoreValues { ref_name: "a".into(), oids: vec!["2".into()] };
    let cases: [(_, _, &[Guarantee]); 13] = [
        (10, create_read("1 2 1"), &[]),
        (10, create_read("4 1 2 1"), &[]),
        (10, create_read("1 1"), &[History]),
        (10, create_read("1 2"), &[History]),
        (10, create_read("1 2 2 1"), &[History]),
        (10, create_read("3 1 2 1"), &[History]),
        (102, create_read("1"), &[]),
        (10, create_fetch("2"), &[History]),
        (10, create_fetch("4"), &[]),
        (102, create_fetch("2"), &[]),
        (10, (restoration.clone(), MISSING), &[History]),
        (102, (restoration, MISSING), &[]),
        (10, (create_update_request("a:1>2"), MISSING), &[History]),
    ];
    for (start, (request, response), expected) in cases {
        assert_violations(
            &prefix,
            &[create_operation("o/r", (start, start + 1), request, response)],
            expected,
        );
    }
}

#[test]
fn rejects_the_acceptance_of_a_revoked_token() {
    let unauthorized = || Response::Rejected(Rejection::Unauthorized, String::new());
    let cases: [(_, _, _, &[Guarantee]); 6] = [
        (OK, (3, 6), OK, &[]),
        (OK, (6, 7), OK, &[Revocation]),
        (OK, (6, 7), unauthorized(), &[]),
        (OK, (0, 1), unauthorized(), &[Revocation]),
        (UNKNOWN, (6, 7), OK, &[]),
        (create_refusal("no quorum"), (6, 7), unauthorized(), &[Revocation]),
    ];
    for (revocation_response, interval, response, expected) in cases {
        let revocation =
            create_operation("o/r", (2, 5), Request::RevokeToken { id: "1".into() }, revocation_response);
        let request = create_operation("o/r", interval, Request::UseToken { id: "1".into() }, response);
        assert_violations(&[revocation], &[request], expected);
    }
}

#[test]
fn rejects_an_unknown_outcome_without_a_fault() {
    let fault = Record::Fault(Fault {
        start: 10 * SECOND,
        end: 20 * SECOND,
        nodes: NODES.map(String::from).into(),
        ..Fault::default()
    });
    let cases: [(_, &[Guarantee]); 4] =
        [((1, 2), &[KnownOutcome]), ((1, 3), &[Availability]), ((11, 12), &[]), ((23, 24), &[KnownOutcome])];
    for (interval, expected) in cases {
        let write = [create_write(interval, "a:>1", UNKNOWN)];
        assert_violations(&[create_setup(0, true), fault.clone()], &write, expected);
        assert_violations(&[create_setup(0, false)], &write, &[]);
    }
}
