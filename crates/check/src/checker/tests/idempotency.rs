//! Histories of writes with the header `Idempotency-Key`.

use super::*;

#[test]
fn rejects_a_second_effect_of_a_keyed_deletion() {
    let record = |interval, request, response| create_operation("o/catalog-0-a", interval, request, response);
    let create = |interval, response| {
        record(interval, Request::CreateRepository { default_branch: "a".into() }, response)
    };
    let delete = |interval, response| {
        record(
            interval,
            Request::Keyed { key: "k".into(), request: Box::new(Request::DeleteRepository) },
            response,
        )
    };
    for first_response in [OK, UNKNOWN] {
        let prefix =
            [create((0, 1), OK), delete((2, 3), first_response), create((4, 5), OK), delete((6, 7), OK)];
        assert_violations(&prefix, &[create((8, 9), EXISTS)], &[]);
        assert_violations(&prefix, &[create((8, 9), OK)], &[Catalog]);
    }
    let prefix = [create((0, 1), OK), delete((2, 3), OK)];
    assert_violations(&prefix, &[delete((4, 5), NOT_FOUND)], &[Idempotency]);
    assert_violations(&[delete((0, 1), NOT_FOUND)], &[create((2, 3), OK), delete((4, 5), OK)], &[]);
    assert_violations(&[create((0, 1), OK)], &[delete((2, 3), NOT_FOUND)], &[Catalog]);
}

#[test]
fn rejects_an_outdated_rejection_of_a_keyed_transaction() {
    let update = |interval, response| {
        let request = Request::Keyed { key: "k".into(), request: Box::new(create_update_request("a:1>2")) };
        create_operation("o/r", interval, request, response)
    };
    let prefix = [update((0, 1), STALE), create_write((2, 3), "a:>1", OK)];
    assert_violations(&prefix, &[update((4, 5), OK)], &[]);
    assert_violations(&prefix, &[update((4, 5), STALE)], &[Linearizability]);
}
