use super::*;
use crate::history::{Change, LogEntry};

const BRANCH: &str = "refs/heads/main";
const MERGE_CONFLICT: Response = Response::Rejected(Rejection::MergeConflict, String::new());

/// Every change adds the file `file-C`, in which C is the first character of its name.
fn create_attempt(interval: Interval, name: &str, response: Response) -> Record {
    let path = Some(format!("file-{}", &name[..1]));
    let change = Change { ref_name: BRANCH.into(), message: name.into(), path, ..Change::default() };
    create_operation("o/r", interval, Request::LandChange(change), response)
}

fn create_success(interval: Interval, name: &str, oid: &str) -> Record {
    create_attempt(interval, name, Response::Landed(oid.into()))
}

fn create_push(interval: Interval, values: &str, response: Response) -> Record {
    create_write(interval, &format!("{BRANCH}:{values}"), response)
}

/// `entries` has the form `OID=CHANGE ...`. An entry without a change is a direct push.
fn create_entries(entries: &str) -> Vec<LogEntry> {
    let parse_entry = |text: &str| {
        let (oid, name) = text.split_once('=').map_or((text, None), |(oid, name)| (oid, Some(name)));
        LogEntry {
            oid: oid.into(),
            message: name.unwrap_or(oid).into(),
            added_paths: Vec::from_iter(name.map(|name| format!("file-{}", &name[..1]))),
            keeps_files: name.is_some(),
        }
    };
    entries.split(' ').map(parse_entry).collect()
}

fn create_log(log: Vec<LogEntry>) -> Record {
    create_operation("o/r", (90, 91), Request::ReadLog { ref_name: BRANCH.into() }, Response::Log(log))
}

#[track_caller]
fn assert_log(records: &[Record], entries: &str, expected: &[Guarantee]) {
    assert_entries(records, create_entries(entries), expected);
}

#[track_caller]
fn assert_entries(records: &[Record], log: Vec<LogEntry>, expected: &[Guarantee]) {
    let mut records = [records, &[create_push((0, 1), ">0", OK), create_log(log)]].concat();
    for record in &mut records {
        if let Record::Operation(operation) = record {
            operation.repository = "o/landing".into();
        }
    }
    assert_violations(&records, &[], expected);
}

#[test]
fn requires_one_landing_of_an_acknowledged_change() {
    let records = [create_attempt((2, 3), "a", UNKNOWN), create_push((4, 5), "1>2", UNKNOWN)];
    assert_log(&records, "0", &[]);
    assert_log(&records, "0 1=a 2", &[]);
    assert_log(&records, "0 1=a 2 3=a", &[Landing]);
    let records = [create_success((2, 3), "a", "1"), create_success((2, 3), "b", "2")];
    assert_log(&records, "0 1=a 2=b", &[]);
    assert_log(&records, "0 1=a", &[Landing]);
    assert_log(&records, "0 1=b 2=a", &[Landing]);
}

#[test]
fn accepts_a_final_rejection_only_after_a_conflict() {
    let text = "HTTP 422: an earlier attempt with this idempotency key was rejected, which is final";
    let unkeyed_rejection = create_attempt((8, 9), "a2", Response::Rejected(Rejection::Other, text.into()));
    let mut rejection = unkeyed_rejection.clone();
    if let Record::Operation(Operation { request: Request::LandChange(change), .. }) = &mut rejection {
        change.key = Some("a2".into());
    }
    let history = [create_success((2, 3), "a1", "1"), create_push((6, 7), "1>2", OK), rejection];
    assert_log(&history, "0 1=a1 2", &[Landing]);
    for response in [MERGE_CONFLICT, UNKNOWN] {
        let records = [&history[..], &[create_attempt((4, 5), "a2", response)]].concat();
        assert_log(&records, "0 1=a1 2", &[]);
    }
    let records = [&history[..], &[create_attempt((4, 5), "a2", UNKNOWN)]].concat();
    assert_log(&records, "0 1=a1 2 3=a2", &[Landing]);
    let records =
        [&history[..2], &[unkeyed_rejection, create_attempt((4, 5), "a2", MERGE_CONFLICT)]].concat();
    assert_log(&records, "0 1=a1 2", &[Landing]);
    let records = [&history[..], &[create_attempt((10, 11), "a2", UNKNOWN)]].concat();
    assert_log(&records, "0 1=a1 2", &[Landing]);
}

#[test]
fn forbids_an_effect_of_a_failed_request() {
    assert_log(&[create_attempt((2, 3), "a", create_refusal(""))], "0 1=a", &[Landing]);
    assert_log(&[create_push((2, 3), "0>1", create_refusal(""))], "0 1", &[Landing]);
    let mut records = vec![create_attempt((2, 3), "a", create_refusal("")), create_success((6, 7), "a", "1")];
    assert_log(&records, "0 1=a", &[]);
    records.push(create_listing((4, 5), &format!("{BRANCH}=1")));
    assert_log(&records, "0 1=a", &[Landing]);
}

#[test]
fn orders_reads_and_changes_by_time() {
    let records = [create_success((2, 3), "a", "2"), create_success((4, 5), "b", "1")];
    assert_log(&records, "0 1=b 2=a", &[Landing]);
    for (interval, expected) in [((2, 4), &[][..]), ((4, 5), &[Landing])] {
        let records = [create_success((2, 3), "a", "1"), create_listing(interval, &format!("{BRANCH}=0"))];
        assert_log(&records, "0 1=a", expected);
    }
}

#[test]
fn requires_a_cause_for_a_rejection() {
    for (interval, expected) in [((2, 3), &[Landing][..]), ((6, 7), &[]), ((10, 11), &[Landing])] {
        let conflict = create_attempt(interval, "a2", MERGE_CONFLICT);
        let records = [create_success((4, 5), "a1", "1"), create_push((8, 9), "1>2", OK), conflict];
        assert_log(&records, "0 1=a1 2", expected);
    }
    let records = [create_success((2, 3), "a", "1"), create_attempt((4, 5), "a", MERGE_CONFLICT)];
    assert_log(&records, "0 1=a", &[Landing]);
    for (interval, expected) in [((2, 3), &[Landing][..]), ((6, 7), &[])] {
        assert_log(
            &[create_success((4, 5), "a", "1"), create_push(interval, "0>2", STALE)],
            "0 1=a",
            expected,
        );
    }
}

#[test]
fn requires_a_landed_commit_to_keep_the_other_files() {
    let mut log = create_entries("0 1=a");
    log[1].keeps_files = false;
    assert_entries(&[create_success((2, 3), "a", "1")], log, &[Landing]);
}

#[test]
fn requires_every_value_to_stay_fetchable() {
    for (response, expected) in [(OK, &[][..]), (MISSING, &[Landing])] {
        let request = Request::Fetch { ref_name: BRANCH.into(), oid: "0".into() };
        assert_log(&[create_operation("o/r", (2, 3), request, response)], "0", expected);
    }
}
