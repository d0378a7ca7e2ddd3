//! Insertion, lookup and removal of objects.

use std::sync::Arc;

use refquorum_git::{EntrySource, ObjectKind};
use refquorum_storage::{InsertError, ObjectUsage, StateBatch};
use refquorum_types::{GroupId, LogPosition};

use crate::fixture::*;
use crate::recovery::crash_when_idle;

#[test]
fn serves_objects_at_once_and_after_a_restart() {
    let fixture = Fixture::with_checkpoints();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    assert!(Arc::ptr_eq(&store, &storage.open_objects(&REPOSITORY)));
    let contents: Vec<_> = (0..300).map(|seed| generate_bytes(seed, 3000)).collect();
    for content in &contents {
        assert_eq!(read_blob(&store, &insert_blob(&store, content)).unwrap(), *content);
    }
    assert!(
        !storage.open_objects(&create_repository_id(1, 2)).touch_objects(&[hash_blob(&contents[0])]).unwrap()
    );
    storage.close_storage();

    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    assert!(contents.iter().all(|content| read_blob(&store, &hash_blob(content)).unwrap() == *content));
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 300);
    fixture.assert_healthy();
}

#[test]
fn writes_a_pack_once_above_the_rate_limit() {
    let fixture = Fixture::new().bypass_log_if(true);
    let storage = fixture.open_storage();
    let contents: Vec<_> = (0..20).map(|seed| generate_bytes(seed, 50_000)).collect();
    contents.iter().for_each(|content| _ = insert_blob(&storage.open_objects(&REPOSITORY), content));
    let image = crash_when_idle(&fixture, &storage);
    assert!(storage.get_last_position().0 < 50_000, "{:?}", storage.get_last_position());
    wait_until("the backlog is empty", || storage.get_backlog_bytes() == 0);

    let storage = image.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    assert!(contents.iter().all(|content| read_blob(&store, &hash_blob(content)).unwrap() == *content));
    image.assert_healthy();
}

#[test]
fn forgets_a_commit_that_leaves_the_overlay_together_with_its_deletion() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let oid = builder.add_object(ObjectKind::Commit, b"unreachable");
    store.insert_pack(builder.build_pack()).unwrap();
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap(), 1);
    wait_until("the overlay is empty", || Arc::strong_count(&store) == 1);
    assert_eq!(store.find_entry(&oid).unwrap(), None);
}

#[test]
fn closes_an_idle_store() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    insert_blob(&store, b"content");
    let weak_store = Arc::downgrade(&store);
    drop(store);
    wait_until("the store is dropped", || weak_store.strong_count() == 0);
    assert_eq!(read_blob(&storage.open_objects(&REPOSITORY), &hash_blob(b"content")).unwrap(), b"content");
}

#[test]
fn rejects_missing_prerequisites_and_invalid_manifests() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let mut builder = PackBuilder::default();
    let tree = builder.add_tree(&[hash_blob(b"absent")], &[]);
    let result = store.insert_pack(builder.build_pack());
    assert!(matches!(result, Err(InsertError::MissingPrerequisites(oids)) if oids == [hash_blob(b"absent")]));

    let mut pack = builder.build_pack();
    pack.manifest.entries[0].offset = u64::MAX;
    assert!(matches!(store.insert_pack(pack), Err(InsertError::InvalidManifest(_))));
    let mut pack = builder.build_pack();
    pack.manifest.entries.extend_from_within(..);
    assert!(matches!(store.insert_pack(pack), Err(InsertError::InvalidManifest(_))));
    assert_eq!(store.pin_objects(&[tree]).unwrap().get_missing(), [tree]);
}

#[test]
fn keeps_the_first_entry_so_that_deltas_form_no_cycle() {
    let fixture = Fixture::new();
    let first = generate_bytes(1, 1000);
    let second = [&first[..], b"suffix"].concat();
    // The second round finds the entries in the index instead of the overlay.
    for _ in 0..2 {
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        insert_blob(&store, &first);
        for (base, content) in [(&first, &second), (&second, &first)] {
            let mut builder = PackBuilder::default();
            builder.add_blob_delta(base, content);
            store.insert_pack(builder.build_pack()).unwrap();
        }
        assert_eq!(store.find_entry(&hash_blob(&first)).unwrap().unwrap().header.delta, None);
        assert_eq!(read_blob(&store, &hash_blob(&second)).unwrap(), second);
    }
}

#[test]
fn stores_concurrent_duplicates_once() {
    let fixture = Fixture::with_checkpoints();
    let storage = fixture.open_storage();
    let mut builder = PackBuilder::default();
    let oids: Vec<_> = (0..5000).map(|seed| builder.add_blob(&generate_bytes(seed, 20))).collect();
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                storage.open_objects(&REPOSITORY).insert_pack(builder.build_file_pack(&storage)).unwrap()
            });
            scope.spawn(|| {
                for seed in 0..5000 {
                    insert_blob(&storage.open_objects(&REPOSITORY), &generate_bytes(seed, 20));
                }
            });
        }
    });
    storage.compact_data_files().unwrap();
    assert!(storage.open_objects(&REPOSITORY).touch_objects(&oids).unwrap());
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 5000);
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
}

#[test]
fn removes_a_group_and_frees_its_space() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let kept = create_repository_id(2, 1);
    let content = generate_bytes(0, 100_000);
    for repository in [&REPOSITORY, &kept] {
        let mut batch = StateBatch::new();
        batch.put_key(b"key", b"value");
        batch.set_digest(1);
        storage.append_batch(repository, batch);
        insert_blob(&storage.open_objects(repository), &content);
    }
    let stateless_store = storage.open_objects(&create_repository_id(1, 2));
    let mut builder = PackBuilder::default();
    let oids: Vec<_> = (1..10_000).map(|seed| builder.add_blob(&generate_bytes(seed, 20))).collect();
    stateless_store.insert_pack(builder.build_file_pack(&storage)).unwrap();
    storage.remove_group(GroupId(1)).unwrap();

    assert_eq!(storage.list_repositories(GroupId(1), None, 10).unwrap(), []);
    assert_eq!(storage.list_changes(LogPosition(0), 10).unwrap().len(), 1);
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap(), ObjectUsage::default());
    assert_eq!(stateless_store.pin_objects(&oids).unwrap().get_missing().len(), oids.len());
    wait_until("the data files shrink", || (100_000..110_000).contains(&fixture.get_size("data")));
    assert_eq!(read_blob(&storage.open_objects(&kept), &hash_blob(&content)).unwrap(), content);

    let store = storage.open_objects(&REPOSITORY);
    assert_eq!(read_blob(&store, &insert_blob(&store, &content)).unwrap(), content);
    fixture.assert_healthy();
}

/// The removal hides all objects at once, and deletes them a page at a time.
#[test]
fn compacts_a_file_whose_repository_is_being_removed() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let mut builder = PackBuilder::default();
    (0..60_000).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, 20)));
    storage.open_objects(&REPOSITORY).insert_pack(builder.build_file_pack(&storage)).unwrap();
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| storage.remove_group(REPOSITORY.group).unwrap());
        while !removal.is_finished() {
            storage.compact_data_files().unwrap();
        }
    });
    storage.compact_data_files().unwrap();
    assert_eq!((storage.get_statistics().data_bytes, fixture.get_size("data")), (0, 0));
    fixture.assert_healthy();
}
