use super::*;
use crate::feed::{Event, Feed};

#[test]
fn requires_an_event_of_each_acknowledged_value_in_the_order_of_versions() {
    let writes = [create_write((0, 1), "a:>1", OK), create_write((2, 3), "a:1>2", OK)];
    for (oids, expected) in [("1 2", &[][..]), ("1", &[Events]), ("2 1", &[Events]), ("1 2 3", &[Events])] {
        assert_violations(&writes, &[create_feed("a", oids)], expected);
    }
}

#[test]
fn counts_an_event_as_proof_of_a_commit() {
    let records = [create_write((0, 1), "a:>1", UNKNOWN), create_listing((60, 61), "")];
    assert_violations(&records, &[], &[]);
    assert_violations(&records, &[create_feed("a", "1")], &[Linearizability]);
}

#[test]
fn requires_an_event_of_each_deletion() {
    let writes = ["a:>1", "a:1>", "a:>2", "a:2>"].into_iter().zip((0..).step_by(2));
    let writes: Vec<_> = writes.map(|(update, time)| create_write((time, time + 1), update, OK)).collect();
    assert_violations(&writes, &[create_feed("a", "1 - 2 -")], &[]);
    assert_violations(&writes, &[create_feed("a", "1 2 -")], &[Events]);
}

#[test]
fn rejects_the_event_of_a_rejected_write() {
    let writes = [create_write((0, 1), "a:>1", OK), create_write((2, 3), "a:>2", STALE)];
    assert_violations(&writes, &[create_feed("a", "1")], &[]);
    assert_violations(&writes, &[create_feed("a", "1 2")], &[Events]);
}

/// Returns a feed whose consumer has received `oids` at 50 s, with rising versions. `-` is a deletion.
fn create_feed(ref_name: &str, oids: &str) -> Record {
    let create_event = |(oid, version): (&str, u64)| Event {
        r#type: "ref".into(),
        repository: "o/r".into(),
        r#ref: Some(ref_name.into()),
        oid: (oid != "-").then(|| oid.into()),
        version,
        incarnation: String::new(),
        time: 50 * SECOND,
    };
    Record::Feed(Feed {
        events: oids.split(' ').zip(1..).map(create_event).collect(),
        end: 50 * SECOND,
        ..Feed::default()
    })
}
