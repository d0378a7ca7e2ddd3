//! No intact entry is dropped in favor of a duplicate with undetected damage.

use std::ops::Range;
use std::sync::Arc;

use refquorum_git::{CacheKey, EntrySource, ObjectCache, ObjectReader, StoredEntry};
use refquorum_storage::{InsertError, ObjectStore, Storage, Verification};
use refquorum_types::ObjectId;

use crate::fixture::*;

/// Reopens the storage, so that no copy in memory hides the damage of `entry`.
fn damage_entry(
    fixture: &Fixture,
    storage: Arc<Storage>,
    entry: StoredEntry,
) -> (Arc<Storage>, Arc<ObjectStore>) {
    storage.close_storage();
    flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 9);
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    (storage, store)
}

fn find_entry(storage: &Storage, oid: &ObjectId) -> StoredEntry {
    storage.open_objects(&REPOSITORY).find_entry(oid).unwrap().unwrap()
}

fn assert_blob(store: &ObjectStore, expected: &[u8]) {
    let (cache, mut actual) = (ObjectCache::new(1 << 20), Vec::new());
    ObjectReader::new(store, &cache, CacheKey(0)).stream_object(&hash_blob(expected), &mut actual).unwrap();
    assert!(actual == expected);
    assert!(!store.has_damaged_objects());
}

fn insert_blobs(store: &ObjectStore, seeds: Range<u64>) -> Vec<ObjectId> {
    seeds.map(|seed| insert_blob(store, &generate_bytes(seed, 100))).collect()
}

#[test]
fn insertion_replaces_a_damaged_duplicate() {
    // The size of the blob, whether it is packed, and the other entries of a file pack.
    let cases = [
        (100, false, None),
        (100, false, Some(1)),
        (100, true, Some(1)),
        (100, true, Some(3000)),
        (9 << 20, false, Some(1)),
    ];
    for (size, is_packed, other_count) in cases {
        let (fixture, content) = (Fixture::with_small_packs(), generate_bytes(0, size));
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        let oid = insert_blob(&store, &content);
        if is_packed {
            insert_blobs(&store, 1..10);
            store.pack_objects(None).unwrap();
        }
        let entry = find_entry(&storage, &oid);
        let ((storage, store), mut builder) =
            (damage_entry(&fixture, storage, entry), PackBuilder::default());
        builder.add_blob(&content);
        (0..other_count.unwrap_or(0u32)).for_each(|index| _ = builder.add_blob(&index.to_le_bytes()));
        let pack =
            if other_count.is_some() { builder.build_file_pack(&storage) } else { builder.build_pack() };
        store.insert_pack(pack).unwrap();
        assert_blob(&store, &content);
        storage.close_storage();
        assert_blob(&fixture.open_storage().open_objects(&REPOSITORY), &content);
    }
}

#[test]
fn insertion_replaces_a_duplicate_whose_delta_base_is_damaged() {
    let (fixture, base_content) = (Fixture::new(), generate_bytes(0, 1000));
    let (storage, content) = (fixture.open_storage(), [&base_content[..], b"suffix"].concat());
    let mut builder = PackBuilder::default();
    let base = builder.add_blob(&base_content);
    builder.add_blob_delta(&base_content, &content);
    storage.open_objects(&REPOSITORY).insert_pack(builder.build_pack()).unwrap();
    let entry = find_entry(&storage, &base);
    let ((_storage, store), mut builder) = (damage_entry(&fixture, storage, entry), PackBuilder::default());
    // This delta would form a cycle with the stored one.
    builder.add_blob(&content);
    builder.add_blob_delta(&content, &base_content);
    store.insert_pack(builder.build_pack()).unwrap();
    assert_blob(&store, &content);
    assert_blob(&store, &base_content);
}

#[test]
fn bounded_verification_refuses_only_large_duplicates() {
    let (fixture, mut builder) = (Fixture::new(), PackBuilder::default());
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    builder.add_blob(&vec![0; 1 << 20]);
    store.insert_replicated_pack(builder.build_pack(), Verification::Bounded).unwrap();
    index_all_records(&storage);
    let oid = builder.add_blob(b"new");
    let result = store.insert_replicated_pack(builder.build_pack(), Verification::Bounded);
    assert!(matches!(result, Err(InsertError::WouldBlock)), "result={result:?}");
    assert!(!store.touch_objects(&[oid]).unwrap());
}

/// Packs a blob of `size` bytes, stores it again and damages the packed entry. `drop_duplicate` gets all oids.
fn check_maintenance(size: usize, drop_duplicate: impl Fn(&Storage, &ObjectStore, Vec<ObjectId>)) {
    for is_delta in [false, true] {
        let (fixture, content, base_content) =
            (Fixture::with_small_packs(), generate_bytes(0, size), generate_bytes(1, 100));
        let storage = fixture.open_storage();
        let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
        let oids = [vec![insert_blob(&store, &content)], insert_blobs(&store, 1..40)].concat();
        store.pack_objects(None).unwrap();
        let entry = find_entry(&storage, &oids[0]);
        _ = if is_delta {
            builder.add_blob_delta(&base_content, &content)
        } else {
            builder.add_blob(&content)
        };
        store.insert_duplicates(builder.build_pack()).unwrap();
        let (storage, store) = damage_entry(&fixture, storage, entry);
        drop_duplicate(&storage, &store, oids.clone());
        assert_blob(&store, &content);

        store.run_due_packing(None).unwrap();
        storage.collect_garbage(&REPOSITORY, || Ok(oids)).unwrap();
        storage.scrub_all().unwrap();
        assert_blob(&store, &content);
    }
}

#[test]
fn packing_keeps_the_young_duplicate_of_a_damaged_entry() {
    check_maintenance(1000, |_, store, _| {
        insert_blobs(store, 40..50);
        store.pack_objects(None).unwrap();
    });
}

#[test]
fn collection_keeps_the_young_duplicate_of_a_damaged_entry() {
    // The trace of the young tier stops at a packed tree.
    let (fixture, content, mut builder) =
        (Fixture::with_small_packs(), generate_bytes(0, 100), PackBuilder::default());
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let tree = builder.add_tree(&insert_blobs(&store, 0..10), &[]);
    store.insert_pack(builder.build_pack()).unwrap();
    store.pack_objects(None).unwrap();
    let entry = find_entry(&storage, &hash_blob(&content));
    insert_duplicate_blob(&store, &content);
    let (storage, store) = damage_entry(&fixture, storage, entry);
    storage.collect_garbage(&REPOSITORY, || Ok(vec![tree])).unwrap();
    assert_blob(&store, &content);

    store.run_due_packing(None).unwrap();
    storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert!(!store.touch_objects(&[entry.oid]).unwrap());
}

#[test]
fn collection_keeps_the_packed_duplicate_of_a_damaged_entry() {
    check_maintenance(100, |storage, store, oids| {
        insert_blobs(store, 40..50);
        store.pack_objects(None).unwrap();
        storage.collect_garbage(&REPOSITORY, || Ok(oids)).unwrap();
    });
}

#[test]
fn merge_keeps_the_packed_duplicate_of_a_damaged_entry() {
    check_maintenance(100, |_, store, _| {
        insert_blobs(store, 40..85);
        store.pack_objects(None).unwrap();
    });
}

#[test]
fn repair_uses_a_duplicate_in_a_younger_pack() {
    check_maintenance(100, |_, store, oids| {
        insert_blobs(store, 40..50);
        store.pack_objects(None).unwrap();
        read_blob(store, &oids[0]).unwrap_err();
        assert!(!store.confirm_damage(&oids[0]).unwrap());
    });
}

#[test]
fn insertion_records_damage_in_the_chain_of_a_delta_base() {
    let (fixture, mut builder) = (Fixture::new(), PackBuilder::default());
    let storage = fixture.open_storage();
    let contents = [1000, 1010, 1020].map(|length| generate_bytes(1, length));
    let root = builder.add_blob(&contents[0]);
    builder.add_blob_delta(&contents[0], &contents[1]);
    storage.open_objects(&REPOSITORY).insert_pack(builder.build_pack()).unwrap();
    let entry = find_entry(&storage, &root);
    let ((_storage, store), mut builder) = (damage_entry(&fixture, storage, entry), PackBuilder::default());
    let oid = builder.add_blob_delta(&contents[1], &contents[2]);
    let mut pack = builder.build_pack();
    // The parent of a pushed commit implies its delta bases.
    pack.manifest.prerequisites.clear();
    let _pin = store.insert_replicated_pack(pack, Verification::Bounded).unwrap();
    store.trace_damage(&[oid]).unwrap();
    assert_eq!((store.list_damaged_objects(), store.touch_objects(&[oid]).unwrap()), (vec![root], false));
}

#[test]
fn scrub_reports_a_delta_against_another_kind() {
    let (fixture, mut builder) = (Fixture::new(), PackBuilder::default());
    let (storage, base) = (fixture.open_storage(), generate_bytes(1, 1000));
    let tree = builder.add_object(refquorum_git::ObjectKind::Tree, &base);
    let oid = builder.add_blob_delta(&base, &generate_bytes(1, 1010));
    let mut pack = builder.build_pack();
    pack.manifest.prerequisites.clear();
    pack.manifest.entries[1].header.delta.as_mut().unwrap().base = tree;
    let store = storage.open_objects(&REPOSITORY);
    let _pin = store.insert_pack(pack).unwrap();
    index_all_records(&storage);
    storage.scrub_all().unwrap();
    assert_eq!(store.list_damaged_objects(), [oid]);
    insert_blob(&store, &generate_bytes(1, 1010));
    assert_blob(&store, &generate_bytes(1, 1010));
}
