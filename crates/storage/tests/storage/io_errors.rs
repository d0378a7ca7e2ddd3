//! Failed reads and writes. This executable defines `read` and `pread64`, in place of the C library.

use std::ffi::{c_int, c_void};
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::thread::ThreadId;

use nix::libc;
use parking_lot::Mutex;
use refquorum_git::EntrySource;
use refquorum_storage::{Corruption, OpenError, Storage};
use refquorum_types::ObjectId;
use rustix::io::Errno;

use crate::fixture::*;

/// Fails the reads of one thread in `directory` whose indexes are in `failing_indexes`.
struct ReadFault {
    thread: ThreadId,
    directory: PathBuf,
    errno: Errno,
    failing_indexes: Range<usize>,
    read_count: usize,
}

static READ_FAULTS: Mutex<Vec<ReadFault>> = Mutex::new(Vec::new());

fn inject_read_error(descriptor: c_int) -> bool {
    let mut faults = READ_FAULTS.lock();
    faults.iter_mut().filter(|fault| fault.thread == std::thread::current().id()).any(|fault| {
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}"));
        if !path.is_ok_and(|path| path.starts_with(&fault.directory)) {
            return false;
        }
        fault.read_count += 1;
        nix::errno::Errno::set_raw(fault.errno.raw_os_error());
        fault.failing_indexes.contains(&(fault.read_count - 1))
    })
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize {
    // SAFETY: the arguments are those of the caller.
    if inject_read_error(descriptor) {
        -1
    } else {
        unsafe { libc::syscall(libc::SYS_read, descriptor, buffer, length) as isize }
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    if inject_read_error(descriptor) {
        return -1;
    }
    // SAFETY: the arguments are those of the caller.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset) as isize }
}

/// Returns the result of `action`, and whether one of its reads in `subdirectory` has failed.
fn run_with_read_errors<T>(
    fixture: &Fixture,
    subdirectory: &str,
    (errno, failing_indexes): (Errno, Range<usize>),
    action: impl FnOnce() -> T,
) -> (T, bool) {
    let (thread, directory) =
        (std::thread::current().id(), fixture.get_path(subdirectory).canonicalize().unwrap());
    READ_FAULTS.lock().push(ReadFault { thread, directory, errno, failing_indexes, read_count: 0 });
    let result = action();
    let fault = READ_FAULTS.lock().extract_if(.., |fault| fault.thread == thread).next().unwrap();
    (result, fault.read_count > fault.failing_indexes.start)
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
            let fault = (Errno::IO, read_index..read_index + 1);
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
    let fault = || (Errno::IO, 0..usize::MAX);
    for subdirectory in ["log", "index", "index/tables"] {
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
            ((Errno::NOMEM, read_index..usize::MAX), || storage.remove_group(REPOSITORY.group));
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
