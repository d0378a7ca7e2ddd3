//! Failed and partial reads and writes.

use std::cell::Cell;
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nix::errno::Errno;
use refquorum_git::EntrySource;
use refquorum_storage::{Corruption, OpenError, Storage};
use refquorum_types::ObjectId;

use crate::fixture::*;
use crate::system_calls::{
    DAMAGED_INODE_PATHS, DESCRIPTOR_LIMIT_DIRECTORIES, FAILING_OPEN_PATHS, FAILING_UNLINK_DIRECTORIES,
    SHORT_WRITE_DIRECTORIES, run_with_read_hook,
};

/// Fails the reads of `action` in `subdirectory` whose indexes are in `failing_indexes`. Also returns whether it had any.
fn run_with_read_errors<T>(
    fixture: &Fixture,
    subdirectory: &str,
    (errno, failing_indexes): (Errno, Range<usize>),
    action: impl FnOnce() -> T,
) -> (T, bool) {
    let (directory, first_index) =
        (fixture.get_path(subdirectory).canonicalize().unwrap(), failing_indexes.start);
    let read_count = Rc::new(Cell::new(0));
    let counter = read_count.clone();
    let fail_read = move |path: &Path| {
        let is_failing =
            path.starts_with(&directory) && failing_indexes.contains(&counter.replace(counter.get() + 1));
        if is_failing { Err(errno) } else { Ok(()) }
    };
    (run_with_read_hook(fail_read, action), read_count.get() > first_index)
}

/// Stores a state key and a tree of `blob_count` blobs, and returns the oid of the tree.
fn store_repository(storage: &Storage, blob_count: u64) -> ObjectId {
    let mut builder = PackBuilder::default();
    let blobs: Vec<_> = (0..blob_count).map(|seed| builder.add_blob(&generate_bytes(seed, 10))).collect();
    let tree = builder.add_tree(&blobs, &[]);
    storage.open_objects(&REPOSITORY).insert_pack(builder.build_pack()).unwrap();
    storage.block_until_indexed(put_state(storage, &REPOSITORY, b"key", b"value")).unwrap();
    tree
}

fn assert_repository(storage: &Storage, tree: ObjectId, blob_count: u64) {
    let store = storage.open_objects(&REPOSITORY);
    assert_eq!(assert_closure(&store, &[tree]) as u64, blob_count + 1);
    for content in (0..blob_count).map(|seed| generate_bytes(seed, 10)) {
        assert_eq!(read_blob(&store, &hash_blob(&content)).unwrap(), content);
    }
    assert_eq!(storage.get_state(&REPOSITORY, b"key").unwrap().as_deref(), Some(&b"value"[..]));
}

#[test]
fn keeps_the_data_after_a_failed_write_of_the_index() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let tree = store_repository(&storage, 10);
    // The last checkpoint cannot create its table.
    fs::rename(fixture.get_path("index"), fixture.get_path("moved")).unwrap();
    storage.close_storage();
    fs::rename(fixture.get_path("moved"), fixture.get_path("index")).unwrap();
    assert_eq!((fixture.fatal_errors.lock().len(), &fixture.corruptions.lock()[..]), (1, &[][..]));
    assert_repository(&fixture.open_storage(), tree, 10);
}

#[test]
fn takes_no_short_write_of_the_index_for_damage() {
    let (fixture, value) = (Fixture::new(), generate_bytes(1, 100_000));
    let storage = fixture.open_storage();
    SHORT_WRITE_DIRECTORIES.lock().push(fixture.get_path("index/tables").canonicalize().unwrap());
    // The block of this value bypasses the write buffer.
    put_state(&storage, &REPOSITORY, b"key", &value);
    storage.close_storage();
    let storage = fixture.open_storage();
    storage.scrub_all().unwrap();
    assert!(storage.get_state(&REPOSITORY, b"key").unwrap() == Some(value));
    fixture.assert_healthy();
}

#[test]
fn takes_no_single_failed_read_for_damage() {
    let original = Fixture::with_small_packs();
    let storage = original.open_storage();
    let tree = store_repository(&storage, 10);
    storage.open_objects(&REPOSITORY).pack_objects(None).unwrap();
    storage.close_storage();
    for subdirectory in ["index", "log", "data"] {
        for read_index in 0.. {
            let fixture = original.copy_directory();
            let read_everything = || match fixture.try_open_storage() {
                Ok(storage) => _ = (storage.open_objects(&REPOSITORY).find_entry(&tree), storage.scrub_all()),
                Err(error) => {
                    assert!(matches!(error, OpenError::Io(_)), "{subdirectory} {read_index}: {error}")
                }
            };
            let fault = (Errno::EIO, read_index..read_index + 1);
            let ((), has_failed) = run_with_read_errors(&fixture, subdirectory, fault, read_everything);
            assert_eq!(
                *fixture.corruptions.lock(),
                [],
                "subdirectory={subdirectory}, read_index={read_index}"
            );
            if !has_failed {
                assert!(read_index > 0, "subdirectory={subdirectory}");
                break;
            }
        }
    }
}

#[test]
fn takes_an_unreadable_log_or_index_for_damage() {
    let original = Fixture::new();
    store_repository(&original.open_storage(), 10);
    let fault = || (Errno::EIO, 0..usize::MAX);
    for subdirectory in ["log", "index", "index/tables", "FORMAT"] {
        let fixture = original.copy_directory();
        let (result, _) =
            run_with_read_errors(&fixture, subdirectory, fault(), || fixture.try_open_storage());
        assert!(matches!(result, Err(OpenError::Corrupt(_))), "subdirectory={subdirectory}");
    }
    let fixture = original.copy_directory();
    fs::write(&fixture.list_files("index/tables")[0], "").unwrap();
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Corrupt(_))));

    let fixture = original.copy_directory();
    let storage = fixture.open_storage();
    run_with_read_errors(&fixture, "index", fault(), || storage.scrub_all()).0.unwrap_err();
    assert!(matches!(fixture.corruptions.lock()[..], [Corruption::Index { .. }]));
    storage.close_storage();
    let copy = fixture.copy_directory();
    let (result, _) = run_with_read_errors(&copy, "index/tables", fault(), || copy.try_open_storage());
    assert!(matches!(result, Err(OpenError::Corrupt(_))));
    // The table has become readable again.
    assert!(fixture.open_storage().get_state(&REPOSITORY, b"key").unwrap().is_some());
}

#[test]
fn takes_no_outage_of_the_disk_for_damage() {
    let original = Fixture::with_small_packs();
    let storage = original.open_storage();
    let tree = store_repository(&storage, 10);
    storage.open_objects(&REPOSITORY).pack_objects(None).unwrap();
    storage.close_storage();
    for first_index in 0.. {
        let fixture = original.copy_directory();
        let read_everything = || {
            let Ok(storage) = fixture
                .try_open_storage()
                .map_err(|error| assert!(matches!(error, OpenError::Io(_)), "{error}"))
            else {
                return;
            };
            let store = storage.open_objects(&REPOSITORY);
            _ = (storage.get_state(&REPOSITORY, b"key"), store.find_entry(&tree), storage.scrub_all());
            _ = store.run_due_packing(None);
        };
        if !run_with_read_errors(&fixture, "", (Errno::EIO, first_index..usize::MAX), read_everything).1 {
            return assert!(first_index > 10, "first_index={first_index}");
        }
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        assert!(store.list_damaged_objects().iter().all(|oid| !store.confirm_damage(oid).unwrap()));
        assert_repository(&storage, tree, 10);
    }
}

#[test]
fn repeated_removal_finishes_an_interrupted_one() {
    let original = Fixture::new();
    let storage = original.open_storage();
    // The removal fails in this repository. The next one has no key left by which a scan could find it.
    let store = storage.open_objects(&create_repository_id(REPOSITORY.group.0, 0));
    (0..300).for_each(|seed| _ = insert_blob(&store, &generate_bytes(seed, 10)));
    put_state(&storage, &create_repository_id(REPOSITORY.group.0, 0), b"key", b"value");
    put_state(&storage, &REPOSITORY, b"key", b"value");
    storage.close_storage();
    for read_index in 0.. {
        let fixture = original.copy_directory();
        let storage = fixture.open_storage();
        // Like a replica, this keeps the store open.
        let _store = storage.open_objects(&REPOSITORY);
        let (fault, remove_group) =
            ((Errno::ENOMEM, read_index..usize::MAX), || storage.remove_group(REPOSITORY.group));
        if run_with_read_errors(&fixture, "index", fault, remove_group).0.is_ok() {
            return assert!(read_index > 1, "read_index={read_index}");
        }
        remove_group().unwrap();
        let tree = store_repository(&storage, 10);
        assert_repository(&storage, tree, 10);
        storage.close_storage();
        assert_repository(&fixture.open_storage(), tree, 10);
    }
}

#[test]
fn takes_an_unreadable_pack_and_index_for_damage_unless_the_disk_has_an_outage() {
    for (subdirectory, is_damage) in [("", false), ("data", true)] {
        let fixture = Fixture::with_small_packs();
        let storage = fixture.open_storage();
        let tree = store_repository(&storage, 10);
        storage.open_objects(&REPOSITORY).pack_objects(None).unwrap();
        storage.close_storage();
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        let fault = (Errno::EIO, 0..usize::MAX);
        assert!(run_with_read_errors(&fixture, "data", fault.clone(), || store.find_entry(&tree)).0.is_err());
        assert!(
            run_with_read_errors(&fixture, subdirectory, fault, || store.repair_pack_indexes()).0.is_err()
        );
        let corruptions = fixture.corruptions.lock();
        let has_report = corruptions.iter().any(|corruption| matches!(corruption, Corruption::Index { .. }));
        assert_eq!(has_report, is_damage, "subdirectory={subdirectory:?}, corruptions={corruptions:?}");
    }
}

#[test]
fn takes_an_error_of_damaged_file_system_metadata_for_damage() {
    let original = Fixture::new();
    let storage = original.open_storage();
    store_repository(&storage, 1);
    storage.close_storage();
    for errno in [Errno::EBADMSG, Errno::EUCLEAN] {
        let fixture = original.copy_directory();
        let storage = fixture.open_storage();
        _ = run_with_read_errors(&fixture, "data", (errno, 0..usize::MAX), || storage.scrub_all());
        assert!(storage.has_damaged_objects(&REPOSITORY), "errno={errno}");
        for subdirectory in ["log", "index"] {
            let fixture = original.copy_directory();
            let (result, _) = run_with_read_errors(&fixture, subdirectory, (errno, 0..usize::MAX), || {
                fixture.try_open_storage()
            });
            assert!(
                matches!(result, Err(OpenError::Corrupt(_))),
                "errno={errno}, subdirectory={subdirectory}"
            );
        }
    }
}

#[test]
fn fails_an_erasure_while_an_unused_file_has_a_damaged_inode() {
    for subdirectory in ["data", "spool"] {
        let fixture = Fixture::new();
        let storage = fixture.open_storage();
        fs::write(fixture.get_path(subdirectory).join("1000"), "secret").unwrap();
        let fault = (Errno::EBADMSG, 0..usize::MAX);
        let (result, _) =
            run_with_read_errors(&fixture, subdirectory, fault, || storage.erase_dead_bytes(&[REPOSITORY]));
        assert!(result.is_err_and(|error| error.to_string().contains("1000")), "subdirectory={subdirectory}");
    }
}

#[test]
fn creates_a_new_storage_beside_an_entry_whose_damaged_inode_cannot_move() {
    for name in ["FORMAT", "data", "spool"] {
        let fixture = Fixture::new();
        store_repository(&fixture.open_storage(), 1);
        let (root, path) = (&fixture.options.data_directory, fixture.get_path(name).canonicalize().unwrap());
        DAMAGED_INODE_PATHS.lock().push((path.clone(), Errno::EBADMSG));
        Storage::move_contents(root, &fixture.get_path("damaged")).unwrap();
        let storage = fixture.open_storage();
        assert_eq!(storage.get_state(&REPOSITORY, b"key").unwrap(), None, "name={name}");
        let tree = store_repository(&storage, 2);
        storage.close_storage();
        assert_eq!(Storage::list_abandoned_directories(root).unwrap().contains(&path), name != "FORMAT");

        // A check of the file system repairs the inode.
        DAMAGED_INODE_PATHS.lock().retain(|(other, _)| *other != path);
        assert_repository(&fixture.open_storage(), tree, 2);
    }
}

#[test]
fn erases_a_file_whose_deletion_has_failed() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    insert_blob(&storage.open_objects(&REPOSITORY), &generate_bytes(1, 1000));
    index_all_records(&storage);
    let (path, moved_path) = (fixture.list_files("data").remove(0), fixture.get_path("moved"));
    // The `unlink` of a directory fails.
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap(), 1);
    for _ in 0..2 {
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap_err();
    }
    fs::remove_dir(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
    assert!(!path.exists());
}

#[test]
fn erases_the_file_of_an_insertion_whose_lookup_has_failed() {
    let original = Fixture::new();
    store_repository(&original.open_storage(), 1000);
    for read_index in 0.. {
        let (fixture, mut builder) = (original.copy_directory(), PackBuilder::default());
        let (storage, expected_files) = (fixture.open_storage(), fixture.list_files("data"));
        // The lookup of a stored object passes the Bloom filter.
        (0..20).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, 10)));
        let pack = builder.build_file_pack(&storage);
        let (store, fault) = (storage.open_objects(&REPOSITORY), (Errno::ENOMEM, read_index..usize::MAX));
        if run_with_read_errors(&fixture, "index", fault, || store.insert_pack(pack)).0.is_ok() {
            return assert!(read_index > 0);
        }
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        assert_eq!(fixture.list_files("data"), expected_files, "read_index={read_index}");
    }
}

#[test]
fn erases_a_spool_file_whose_deletion_has_failed() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let directory = fixture.get_path("spool").canonicalize().unwrap();
    let [mut dropped_file, open_file] = [(); 2].map(|()| storage.create_spool_file().unwrap());
    dropped_file.write_all(b"secret").unwrap();
    FAILING_UNLINK_DIRECTORIES.lock().push(directory.clone());
    drop(dropped_file);
    let error = storage.erase_dead_bytes(&[REPOSITORY]).unwrap_err();
    assert!(error.to_string().contains("spool/"), "{error}");
    Fixture::new().open_storage().erase_dead_bytes(&[REPOSITORY]).expect("another storage is unaffected");

    FAILING_UNLINK_DIRECTORIES.lock().retain(|other| *other != directory);
    storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
    assert_eq!((fixture.list_files("spool").len(), fixture.get_size("spool")), (1, 0));
    drop(open_file);
}

/// Fails each lookup of `path` and its descendants during `action`.
fn run_with_lookup_errors<T>(path: &Path, errno: Errno, action: impl FnOnce() -> T) -> T {
    DAMAGED_INODE_PATHS.lock().push((path.into(), errno));
    let result = action();
    DAMAGED_INODE_PATHS.lock().retain(|(other, _)| other != path);
    result
}

#[test]
fn opens_and_locks_a_storage_whose_lock_file_has_a_damaged_inode() {
    let fixture = Fixture::new();
    let tree = store_repository(&fixture.open_storage(), 1);
    let path = fixture.get_path("LOCK").canonicalize().unwrap();
    let assert_locked = || assert!(matches!(fixture.try_open_storage(), Err(OpenError::Locked(_))));
    for errno in [Errno::EBADMSG, Errno::EUCLEAN, Errno::EIO] {
        let storage = run_with_lookup_errors(&path, errno, || fixture.open_storage());
        assert_repository(&storage, tree, 1);
        run_with_lookup_errors(&path, errno, assert_locked);
        assert_locked();
    }
}

#[test]
fn opens_no_locked_storage_after_one_failed_open_of_its_lock_file() {
    let fixture = Fixture::new();
    fixture.open_storage().close_storage();
    let path = fixture.get_path("LOCK").canonicalize().unwrap();
    // Releases up to 0.5.0 lock only this file.
    let lock_file = fs::File::open(&path).unwrap();
    lock_file.lock().unwrap();
    FAILING_OPEN_PATHS.lock().push(path);
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Io(_))));
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Locked(_))));
}

#[test]
fn replaces_a_relocated_storage_that_has_a_damaged_inode() {
    let names = ["", "FORMAT", "log", "data", "DAMAGED", "UNREADABLE", "FORMAT.new"];
    for (name, errno) in names.into_iter().flat_map(|name| [(name, Errno::EUCLEAN), (name, Errno::EIO)]) {
        println!("name={name:?}, errno={errno}");
        let fixture = Fixture::new();
        let root = &fixture.options.data_directory.canonicalize().unwrap();
        fs::create_dir(root.join("relocated")).unwrap();
        store_repository(&fixture.open_storage(), 1);
        let path = root.join("relocated").join(name);
        let tree = run_with_lookup_errors(&path, errno, || {
            assert!(matches!(fixture.try_open_storage(), Err(OpenError::Corrupt(_))));
            Storage::move_contents(root, &fixture.get_path("damaged")).unwrap();
            let storage = fixture.open_storage();
            assert_eq!(storage.get_state(&REPOSITORY, b"key").unwrap(), None);
            let has_objects = ["", "log", "data"].contains(&name);
            assert_eq!(Storage::list_abandoned_directories(root).unwrap().contains(&path), has_objects);
            store_repository(&storage, 2)
        });

        // A check of the file system has repaired the inode.
        assert_repository(&fixture.open_storage(), tree, 2);
        Storage::list_abandoned_directories(root).unwrap().iter().try_for_each(fs::remove_dir_all).unwrap();
        assert_repository(&fixture.open_storage(), tree, 2);
    }
}

#[test]
fn takes_no_failed_lookup_during_an_outage_for_damage() {
    let fixture = Fixture::new();
    fs::create_dir(fixture.get_path("relocated")).unwrap();
    let tree = store_repository(&fixture.open_storage(), 1);
    let path = fixture.get_path("relocated").canonicalize().unwrap();
    let open_storage = || run_with_lookup_errors(&path, Errno::EIO, || fixture.try_open_storage());
    let (result, _) = run_with_read_errors(&fixture, "", (Errno::EIO, 0..usize::MAX), open_storage);
    assert!(matches!(result, Err(OpenError::Io(_))));
    assert_repository(&fixture.open_storage(), tree, 1);
}

#[test]
fn opens_a_storage_with_an_unreadable_unused_file_and_erases_it_later() {
    for directory in ["data", "spool"] {
        let fixture = Fixture::new();
        insert_blob(&fixture.open_storage().open_objects(&REPOSITORY), b"old");
        // A crash has left the next data file without a record.
        let last_path = fixture.list_files("data").pop().unwrap();
        let next_file = last_path.file_name().unwrap().to_str().unwrap().parse::<u64>().unwrap() + 1;
        let path = fixture.get_path(directory).canonicalize().unwrap().join(next_file.to_string());
        fs::write(&path, b"secret").unwrap();
        let storage = run_with_lookup_errors(&path, Errno::EIO, || {
            let storage = fixture.open_storage();
            insert_blob(&storage.open_objects(&REPOSITORY), b"new");
            index_all_records(&storage);
            storage.erase_dead_bytes(&[REPOSITORY]).unwrap_err();
            storage
        });
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        assert!(!path.exists(), "path={path:?}");
        storage.close_storage();

        let storage = fixture.open_storage();
        for content in [b"old", b"new"] {
            assert_eq!(read_blob(&storage.open_objects(&REPOSITORY), &hash_blob(content)).unwrap(), content);
        }
        fixture.assert_healthy();
    }
}

/// Asserts that `action` reads a file in `subdirectory`, and that the storage would report each such read if it blocked.
fn assert_reads_are_tracked(
    fixture: &Fixture,
    storage: &Arc<Storage>,
    subdirectory: &str,
    action: impl FnOnce(),
) {
    let (directory, storage) = (fixture.get_path(subdirectory).canonicalize().unwrap(), storage.clone());
    let counts = Rc::new(Cell::new((0, 0)));
    let counter = counts.clone();
    let sample_progress = move |path: &Path| {
        if path.starts_with(&directory) {
            // The first sample can start the next generation.
            let is_tracked = storage.find_blocked_read().or_else(|| storage.find_blocked_read()).is_some();
            counter.update(|(read_count, tracked_count)| {
                (read_count + 1, tracked_count + usize::from(is_tracked))
            });
        }
        Ok(())
    };
    run_with_read_hook(sample_progress, action);
    let (read_count, tracked_count) = counts.get();
    assert!(read_count > 0, "the action has read no file in {subdirectory:?}");
    assert_eq!(tracked_count, read_count, "a read is not tracked");
}

/// B980
#[test]
fn tracks_the_lookups_and_scans_of_the_index() {
    let mut fixture = Fixture::new();
    fixture.options.index_cache_bytes = 0;
    store_repository(&fixture.open_storage(), 1);
    let storage = fixture.open_storage();
    assert_reads_are_tracked(&fixture, &storage, "index", || {
        assert!(storage.get_state(&REPOSITORY, b"key").unwrap().is_some());
    });
    assert_reads_are_tracked(&fixture, &storage, "index", || {
        assert_eq!(storage.scan_state(&REPOSITORY, b"k", None, 2).unwrap().len(), 1);
    });
}

/// The expected failure of B983.
#[test]
#[should_panic(expected = "a read is not tracked")]
fn tracks_the_reads_of_a_spool_file() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let mut file = storage.create_spool_file().unwrap();
    file.write_all(b"content").unwrap();
    assert_reads_are_tracked(&fixture, &storage, "", || drop(file.get_content().read_all().unwrap()));
}

/// B982
#[test]
fn continues_the_log_after_a_lack_of_descriptors() {
    for errno in [Errno::EMFILE, Errno::ENFILE] {
        let fixture = Fixture::new();
        let storage = fixture.open_storage();
        let position =
            run_with_lookup_errors(&fixture.get_path("log").canonicalize().unwrap(), errno, || {
                // The records exceed the segments that exist.
                let positions = (0..64)
                    .map(|seed| put_state(&storage, &REPOSITORY, b"key", &generate_bytes(seed, 16 << 10)));
                let position = positions.max().unwrap();
                storage.notify_when_durable(position, Box::new(|| {}));
                std::thread::sleep(Duration::from_millis(500));
                assert!(storage.get_durable_position() < position, "the log has needed no new segment");
                position
            });
        fixture.assert_healthy();
        storage.block_until_indexed(position).unwrap();
    }
}

/// Stores a blob and closes the storage, without and with one `EMFILE` in `subdirectory`.
fn assert_survives_one_failed_open(subdirectory: &str) {
    for has_failed_open in [false, true] {
        let fixture = Fixture::new();
        let storage = fixture.open_storage();
        let directory = fixture.get_path(subdirectory).canonicalize().unwrap();
        DESCRIPTOR_LIMIT_DIRECTORIES.lock().extend(has_failed_open.then(|| directory.clone()));
        insert_blob(&storage.open_objects(&REPOSITORY), b"content");
        storage.close_storage();
        assert!(
            !DESCRIPTOR_LIMIT_DIRECTORIES.lock().contains(&directory),
            "no file in {directory:?} was opened"
        );
        let errors = fixture.fatal_errors.lock().clone();
        assert!(
            errors.is_empty(),
            "the storage has stopped: has_failed_open={has_failed_open}, errors={errors:?}"
        );
    }
}

/// The expected failure of B1185.
#[test]
#[should_panic(expected = "the storage has stopped: has_failed_open=true")]
fn continues_a_checkpoint_after_a_lack_of_descriptors() {
    assert_survives_one_failed_open("index/tables");
}

/// The expected failure of B1185.
#[test]
#[should_panic(expected = "the storage has stopped: has_failed_open=true")]
fn continues_the_indexing_after_a_lack_of_descriptors() {
    assert_survives_one_failed_open("data");
}
