//! State, metadata, listings and waiting.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_storage::{OpenError, StateBatch};
use refquorum_types::{GroupId, LogPosition, RepositoryId, RepositoryKey, RepositoryName};

use crate::fixture::*;

#[test]
fn matches_a_model_across_checkpoints_and_restarts() {
    let fixture = Fixture::with_checkpoints();
    let mut random = StdRng::seed_from_u64(1);
    let mut model = BTreeMap::new();
    for _ in 0..4 {
        let storage = fixture.open_storage();
        for _ in 0..500 {
            let mut batch = StateBatch::new();
            for _ in 0..random.random_range(1..6) {
                let key = vec![random.random_range(0..3), random.random_range(250..=255)];
                if random.random_bool(0.3) {
                    batch.delete_key(&key);
                    model.remove(&key);
                } else {
                    let value = generate_bytes(random.random(), random.random_range(0..900));
                    batch.put_key(&key, &value);
                    model.insert(key, value);
                }
            }
            storage.append_batch(&REPOSITORY, batch);
        }
        index_all_records(&storage);
        let starts: [Option<&[u8]>; 5] = [None, Some(&[0]), Some(&[1, 252]), Some(&[1, 255]), Some(&[9])];
        for (prefix, start_after) in
            [&[][..], &[1]].into_iter().flat_map(|prefix| starts.map(|start| (prefix, start)))
        {
            let is_selected = |key: &[u8]| key.starts_with(prefix) && Some(key) > start_after;
            let expected: Vec<_> =
                model.clone().into_iter().filter(|(key, _)| is_selected(key)).take(9).collect();
            let actual = storage.scan_state(&REPOSITORY, prefix, start_after, 9).unwrap();
            assert!(actual == expected, "prefix={prefix:?}, start_after={start_after:?}");
        }
    }
    fixture.assert_healthy();
}

#[test]
fn scans_never_see_part_of_a_batch() {
    let fixture = Fixture::with_checkpoints();
    let storage = fixture.open_storage();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for version in 0..300_u32 {
                let mut batch = StateBatch::new();
                (0..200_u8).for_each(|key| batch.put_key(&[key], &version.to_be_bytes().repeat(8)));
                storage.block_until_indexed(storage.append_batch(&REPOSITORY, batch)).unwrap();
            }
        });
        while !writer.is_finished() {
            let items = storage.scan_state(&REPOSITORY, b"", None, usize::MAX).unwrap();
            assert!(items.len().is_multiple_of(200) && items.iter().all(|(_, value)| *value == items[0].1));
        }
    });
}

#[test]
fn lists_repositories_in_order() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let names = ["a/b", "a/b-c", "a/bc", "ab/c", "b/a"].map(|name| RepositoryName::parse_str(name).unwrap());
    let mut keys = vec![RepositoryKey::System];
    keys.extend(names.iter().cloned().map(RepositoryKey::CatalogEntry));
    keys.extend([0, 7, 255].map(|serial| create_repository_id(1, serial).key));
    let expected: Vec<_> = keys.into_iter().map(|key| RepositoryId { group: GroupId(1), key }).collect();
    assert!(expected.is_sorted());
    for (index, repository) in expected.iter().chain([&create_repository_id(2, 1)]).enumerate() {
        (0..=index as u8 * 20).for_each(|key| _ = put_state(&storage, repository, &[255 - key], b""));
    }
    index_all_records(&storage);
    assert_eq!(storage.list_repositories(GroupId(1), None, 100).unwrap(), expected);
    for (index, start_after) in expected.iter().enumerate() {
        let actual = storage.list_repositories(GroupId(1), Some(start_after), 2).unwrap();
        assert_eq!(actual, expected[index + 1..expected.len().min(index + 3)]);
    }
    let list_names =
        |prefix, start_after| storage.list_catalog_names(GroupId(1), prefix, start_after, 9).unwrap();
    assert_eq!(list_names("", None), names);
    assert_eq!(list_names("a/", None), names[..3]);
    assert_eq!(list_names("a/", Some("a/b")), names[1..3]);
    assert_eq!(list_names("a/", Some("b")), []);
}

#[test]
fn lists_only_the_latest_change_of_each_repository() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let positions = [(1, 10), (2, 20), (1, 11), (3, 30)].map(|(serial, digest)| {
        let mut batch = StateBatch::new();
        batch.set_digest(digest);
        let position = storage.append_batch(&create_repository_id(1, serial), batch);
        index_all_records(&storage);
        position
    });
    let list_changes = |after| {
        storage
            .list_changes(after, 10)
            .unwrap()
            .iter()
            .map(|change| (change.position, change.digest))
            .collect::<Vec<_>>()
    };
    assert_eq!(list_changes(LogPosition(0)), [(positions[1], 20), (positions[2], 11), (positions[3], 30)]);
    assert_eq!(list_changes(positions[2]), [(positions[3], 30)]);
    assert_eq!(storage.get_digest(&REPOSITORY).unwrap(), Some(11));
}

#[test]
fn keeps_metadata_and_locks_the_directory() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Locked(_))));
    storage.put_metadata(b"a1", Some(b"x"));
    storage.put_metadata(b"a2", Some(b"y"));
    storage.put_metadata(b"b", Some(b"z"));
    let position = storage.put_metadata(b"a1", None);
    std::mem::forget(storage.create_spool_file().unwrap());
    storage.close_storage();
    assert!(storage.block_until_indexed(storage.put_metadata(b"late", Some(b""))).is_err());

    let storage = fixture.open_storage();
    assert_eq!(storage.get_durable_position(), position);
    assert_eq!(storage.scan_metadata(b"a").unwrap(), [(b"a2".to_vec(), b"y".to_vec())]);
    assert_eq!(storage.get_metadata(b"b").unwrap().unwrap(), b"z");
    assert!(fixture.list_files("spool").is_empty());
}

#[test]
fn keeps_a_clone_snapshot_unless_the_storage_is_new_or_lacks_its_reserve() {
    let mut fixture = Fixture::new();
    let path = fixture.get_path("spool").join(format!("{}0", refquorum_git::SNAPSHOT_FILE_PREFIX));
    std::fs::create_dir_all(fixture.get_path("spool")).unwrap();
    // The reserve is 8 MiB.
    for (available_bytes, expected_count) in [(64 << 20, 0), (9 << 20, 1), (7 << 20, 0)] {
        fixture.options.measure_space = std::sync::Arc::new(move |_| Ok((available_bytes, 64 << 20)));
        std::fs::write(&path, "entries").unwrap();
        fixture.open_storage().close_storage();
        assert_eq!(fixture.list_files("spool").len(), expected_count, "available_bytes={available_bytes}");
    }
}

#[test]
fn calls_waiters_on_another_thread() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let position = put_state(&storage, &REPOSITORY, b"key", b"value");
    // The second round waits for a position that is already durable.
    for _ in 0..2 {
        let (sender, receiver) = mpsc::channel();
        let mutex = Arc::new(Mutex::new(sender));
        let (callback_mutex, callback_storage) = (mutex.clone(), storage.clone());
        let guard = mutex.lock();
        let callback = move || callback_mutex.lock().send(callback_storage.get_durable_position()).unwrap();
        storage.notify_when_durable(position, Box::new(callback));
        drop(guard);
        assert_eq!(receiver.recv().unwrap(), position);
    }
}

#[tokio::test]
async fn syncs_with_and_without_waiters() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let position = put_state(&storage, &REPOSITORY, b"key", b"1");
    storage.wait_until_durable(position).await;
    assert_eq!(storage.get_durable_position(), position);
    storage.wait_until_indexed(put_state(&storage, &REPOSITORY, b"key", b"2")).await;
    assert_eq!(storage.get_state(&REPOSITORY, b"key").unwrap().unwrap(), b"2");
    put_state(&storage, &REPOSITORY, b"key", b"3");
    wait_until("the backlog is empty", || storage.get_backlog_bytes() == 0);
    assert_eq!(storage.get_state(&REPOSITORY, b"key").unwrap().unwrap(), b"3");
}

#[test]
fn keeps_the_due_times_that_a_collection_does_not_cover() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let past = SystemTime::UNIX_EPOCH + Duration::from_secs(1000);
    let future = past + Duration::from_secs(1 << 33);
    let schedule_collection = |due_time| {
        let mut batch = StateBatch::new();
        batch.schedule_collection(due_time);
        storage.block_until_indexed(storage.append_batch(&REPOSITORY, batch)).unwrap();
    };
    let list_due_times = |now| {
        storage
            .list_due_collections(now, None, 10)
            .unwrap()
            .iter()
            .map(|collection| collection.due_time)
            .collect::<Vec<_>>()
    };
    schedule_collection(past);
    storage
        .collect_garbage(&REPOSITORY, || {
            schedule_collection(past);
            Ok(Vec::new())
        })
        .unwrap();
    assert_eq!(list_due_times(future), [past]);
    storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert_eq!(list_due_times(future), Vec::<SystemTime>::new());

    schedule_collection(future);
    schedule_collection(past);
    assert_eq!(list_due_times(SystemTime::now()), [past]);
    storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert_eq!(list_due_times(SystemTime::now()), Vec::<SystemTime>::new());
    assert_eq!(list_due_times(future), [future]);

    let get_roots = || {
        schedule_collection(past);
        Ok(Vec::new())
    };
    storage.collect_garbage(&REPOSITORY, get_roots).unwrap();
    assert_eq!(list_due_times(future), [past]);
    storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert_eq!(list_due_times(future), [future]);
}

#[test]
fn summarizes_repositories_with_any_number_of_keys() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store_repository = |key_count: u8| {
        let (repository, mut batch) = (create_repository_id(1, key_count), StateBatch::new());
        let entries = vec![(vec![b'a'], vec![key_count]), (vec![b'c', key_count], Vec::new())];
        let digest = (!key_count.is_multiple_of(3)).then_some(u128::from(key_count));
        (0..key_count).for_each(|index| batch.put_key(&[b'b', index], b""));
        entries.iter().for_each(|(key, value)| batch.put_key(key, value));
        digest.into_iter().for_each(|digest| batch.set_digest(digest));
        storage.append_batch(&repository, batch);
        let key_hash =
            (0..key_count).fold(0, |hash, index| hash ^ xxhash_rust::xxh3::xxh3_128(&[b'b', index]));
        refquorum_storage::RepositorySummary { repository, entries, digest, key_hash }
    };
    let expected: Vec<_> = (0..50).map(store_repository).collect();
    put_state(&storage, &create_repository_id(2, 0), b"a", b"");
    index_all_records(&storage);
    let summarize = |start_after, limit| {
        storage.summarize_repositories(GroupId(1), start_after, limit, &[b"a", b"c"], Some(b"b")).unwrap()
    };
    assert_eq!(summarize(None, 100), expected);
    assert_eq!(summarize(Some(&expected[19].repository), 20), expected[20..40]);
}
