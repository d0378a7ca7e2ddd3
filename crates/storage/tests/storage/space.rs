//! The admission of packs by free disk space and by the size limit of a repository.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use refquorum_git::IndexedPack;
use refquorum_storage::{InsertError, get_stored_size};

use crate::fixture::*;

const MIB: u64 = 1 << 20;

fn build_pack(seed: u64, length: u64) -> IndexedPack {
    let mut builder = PackBuilder::default();
    builder.add_blob(&generate_bytes(seed, length as usize));
    builder.build_pack()
}

#[test]
fn refuses_growing_repositories_first_and_pushes_before_replication() {
    let (mut fixture, available_bytes) = (Fixture::new(), Arc::new(AtomicU64::new(64 * MIB)));
    let measured_bytes = available_bytes.clone();
    // The reserve is 8 MiB.
    fixture.options.measure_space = Arc::new(move |_| Ok((measured_bytes.load(Ordering::SeqCst), 64 * MIB)));
    let storage = fixture.open_storage();
    let stores = [storage.open_objects(&REPOSITORY), storage.open_objects(&create_repository_id(1, 2))];
    stores[0].insert_pack(build_pack(0, 4 * MIB)).unwrap();
    index_all_records(&storage);
    for (mebibytes, refusal_count) in [(13, 0), (11, 1), (7, 2), (5, 3), (3, 4), (13, 0)] {
        available_bytes.store(mebibytes * MIB, Ordering::SeqCst);
        wait_until("the space is measured", || storage.get_disk_space().available_bytes == mebibytes * MIB);
        let pushes = stores.each_ref().map(|store| store.insert_pushed_pack(build_pack(1, 9), None).is_err());
        let copies = stores.each_ref().map(|store| store.insert_pack(build_pack(2, 9)).is_err());
        let expected: [_; 4] = std::array::from_fn(|index| index < refusal_count);
        assert_eq!([pushes, copies].concat(), expected, "mebibytes={mebibytes}");
        stores[0].insert_pushed_pack(PackBuilder::default().build_pack(), Some(0)).unwrap();
    }
}

#[test]
fn holds_the_size_limit_against_concurrent_and_unindexed_packs() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let (store, limit) = (&storage.open_objects(&REPOSITORY), get_stored_size(&build_pack(0, 1000)) * 10);
    let insert_pack = |seed| match store.insert_pushed_pack(build_pack(seed, 1000), Some(limit)) {
        Err(InsertError::SizeLimit { .. }) => false,
        result => result.map(|_| true).unwrap(),
    };
    std::thread::scope(|scope| (0..32).for_each(|seed| _ = scope.spawn(move || insert_pack(seed))));
    index_all_records(&storage);
    let stored_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes;
    assert!((limit / 2..=limit).contains(&stored_bytes), "stored_bytes={stored_bytes}, limit={limit}");
    storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    index_all_records(&storage);
    assert!((40..45).all(insert_pack));
}

#[test]
fn rejects_no_pack_for_the_reservation_of_another() {
    for is_other_stored in [true, false] {
        let fixture = Fixture::new();
        let storage = fixture.open_storage();
        let (store, size) = (storage.open_objects(&REPOSITORY), get_stored_size(&build_pack(0, 10_000)));
        let limit = size * if is_other_stored { 2 } else { 1 } + size / 2;
        store.reserve_bytes(size, limit).unwrap();
        if is_other_stored {
            store.insert_pack(build_pack(0, 10_000)).unwrap();
            index_all_records(&storage);
        }
        let result = store.try_insert_pushed_pack(build_pack(1, 10_000), Some(limit));
        assert!(matches!(result, Err(InsertError::UndecidedSize { .. })), "result={result:?}");
        // The end of the reservation follows a record that is not indexed yet.
        storage.put_metadata(b"key", Some(b"value"));
        store.release_bytes(size, true);
        store.insert_pushed_pack(build_pack(1, 10_000), Some(limit)).unwrap();
        let result = store.insert_pushed_pack(build_pack(2, 10_000), Some(limit));
        assert!(matches!(result, Err(InsertError::SizeLimit { .. })), "result={result:?}");
    }
}

#[test]
fn deletes_only_unused_segments_to_start_on_a_full_disk() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    for seed in 0..10 {
        storage.open_objects(&REPOSITORY).insert_pack(build_pack(seed, 50_000)).unwrap();
    }
    storage.close_storage();
    let storage = fixture.open_storage();
    storage.open_objects(&REPOSITORY).insert_pack(build_pack(10, 50_000)).unwrap();
    index_all_records(&storage);
    let mut crashed = fixture.copy_directory();
    let log_bytes = crashed.get_size("log");
    crashed.options.measure_space = Arc::new(|_| Ok((0, 64 * MIB)));
    for _ in 0..2 {
        let storage = crashed.open_storage();
        assert!(crashed.get_size("log") < log_bytes / 2);
        for content in (0..=10).map(|seed| generate_bytes(seed, 50_000)) {
            assert!(read_blob(&storage.open_objects(&REPOSITORY), &hash_blob(&content)).unwrap() == content);
        }
    }
    crashed.assert_healthy();
}

#[test]
fn counts_only_the_absent_objects_of_a_pack_against_the_size_limit() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let push_blobs = |blob_count, limit, is_file| {
        let mut builder = PackBuilder::default();
        (0..blob_count).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, 10_000)));
        index_all_records(&storage);
        let pack = if is_file { builder.build_file_pack(&storage) } else { builder.build_pack() };
        store.insert_pushed_pack(pack, Some(limit)).map(drop)
    };
    push_blobs(10, 115_000, false).unwrap();
    // The objects are packed after the first iteration.
    for is_file in [false, true, false] {
        push_blobs(10, 1, is_file).unwrap();
        push_blobs(11, 115_000, is_file).unwrap();
        assert!(matches!(push_blobs(12, 115_000, is_file), Err(InsertError::SizeLimit { .. })));
        store.pack_objects(None).unwrap();
    }
}

#[test]
fn holds_the_size_limit_against_logged_duplicates_of_packed_objects() {
    for blob_size in [400, 10_000] {
        let fixture = Fixture::with_small_packs();
        let storage = fixture.open_storage();
        let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
        (0..20).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, blob_size)));
        store.insert_pack(builder.build_pack()).unwrap();
        store.pack_objects(None).unwrap();
        let get_stored_bytes = || {
            index_all_records(&storage);
            storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes
        };
        let limit = get_stored_bytes();
        store.insert_pushed_pack(builder.build_pack(), Some(limit)).unwrap();
        assert_eq!(get_stored_bytes(), limit, "blob_size={blob_size}");
    }
}

#[test]
fn admits_a_pack_as_soon_as_space_is_free_again() {
    let (mut fixture, available_bytes) = (Fixture::new(), Arc::new(AtomicU64::new(64 * MIB)));
    let measured_bytes = available_bytes.clone();
    fixture.options.measure_space = Arc::new(move |_| Ok((measured_bytes.load(Ordering::SeqCst), 64 * MIB)));
    let (storage, pack) = (fixture.open_storage(), build_pack(0, 9));
    available_bytes.store(MIB, Ordering::SeqCst);
    wait_until("the space is measured", || storage.get_disk_space().available_bytes == MIB);
    available_bytes.store(64 * MIB, Ordering::SeqCst);
    storage.open_objects(&REPOSITORY).insert_pushed_pack(pack, None).unwrap();
}
