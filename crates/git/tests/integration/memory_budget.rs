//! Requests whose memory is out of proportion to their input.

use refquorum_git::object::{FileMode, encode_commit};
use refquorum_git::*;

use crate::support::*;

const BUDGET_SIZE: u64 = 16 << 20;

#[test]
fn charges_the_directories_of_a_commit_request() {
    let repository = Repository::new(SHA1);
    let reservation = MemoryBudget::new(BUDGET_SIZE).create_reservation(ShortagePolicy::Fail);
    let paths: Vec<_> = (0..200).map(|index| format!("{index}{}", "/d".repeat(255))).collect();
    let request = create_commit_request(None, &paths.iter().map(|path| (&path[..], "")).collect::<Vec<_>>());
    let result = build_commit(&repository.get_reader().with_reservation(&reservation), &request);
    assert!(matches!(result, Err(Error::LimitExceeded { name: "memory_budget", .. })));
}

#[test]
fn sends_versions_whole_if_their_delta_would_exceed_the_budget() {
    let mut repository = Repository::new(SHA1);
    let signature = create_signature();
    let tip = (0..2).fold(None, |parent, version| {
        let insert_object = |kind, data: &[u8]| repository.source.insert_object(kind, data).unwrap();
        let blob = insert_object(ObjectKind::Blob, &vec![0; (3 << 20) + version]);
        let tree = insert_object(ObjectKind::Tree, &create_tree(&[(FileMode::FILE, "file", blob)]));
        Some(insert_object(
            ObjectKind::Commit,
            &encode_commit(&tree, Option::as_slice(&parent), &signature, &signature, b""),
        ))
    });
    for min_inventory_object_count in [0, u64::MAX] {
        repository.cache.min_inventory_object_count = min_inventory_object_count;
        let reservation = MemoryBudget::new(BUDGET_SIZE).create_reservation(ShortagePolicy::Fail);
        let (reader, mut pack) = (repository.get_reader().with_reservation(&reservation), Vec::new());
        write_pack(&reader, tip.as_slice(), &[], &PackOptions::THIN, &mut pack).unwrap();
        assert_eq!(count_pack_objects(&pack), 6);
    }
}
