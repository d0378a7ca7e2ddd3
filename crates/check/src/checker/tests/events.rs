use super::*;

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
