//! Reads whose result nobody awaits.

use refquorum_git::*;

use crate::support::*;

#[test]
fn a_cancellation_ends_the_inflation_of_a_large_blob() {
    let repository = Repository::new(SHA1);
    let oid = repository.source.insert_object(ObjectKind::Blob, &vec![0; 8 << 20]).unwrap();
    let mut reservation = MemoryBudget::new(1 << 30).create_reservation(ShortagePolicy::Fail);
    let guard = reservation.create_cancellation_guard();
    let reader = repository.get_reader().with_reservation(&reservation);
    reader.stream_object(&oid, &mut std::io::sink()).unwrap();
    drop(guard);
    let error = reader.stream_object(&oid, &mut std::io::sink()).unwrap_err();
    assert_eq!(error.to_string(), "I/O error: the request was cancelled");
}
