//! Failures of `fsync` and `fdatasync`. This executable defines both, in place of the C library.

use std::collections::HashMap;
use std::ffi::c_int;
use std::fs;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_storage::{Storage, StorageOptions};
use refquorum_types::ObjectId;
use rustix::io::Errno;

use crate::fixture::*;
use crate::model::{Revision, check_segments, read_closure};
use crate::recovery::{advance_head, assert_head};

const VERSION_COUNT: u64 = 10;

/// A directory in which one sync fails.
struct FailingDisk {
    directory: PathBuf,
    /// The syncs that succeed before the failure.
    remaining_sync_count: usize,
    /// The syncs of this thread succeed and do not decrement `remaining_sync_count`.
    exempt_thread_name: Option<&'static str>,
    failed_path: Option<PathBuf>,
    /// The content of each file at its last successful sync, by inode.
    synced_contents: HashMap<u64, Vec<u8>>,
}

static DISK: Mutex<Option<FailingDisk>> = Mutex::new(None);
/// Held by the test that uses `DISK`.
static TEST_LOCK: Mutex<()> = Mutex::new(());

impl FailingDisk {
    /// A failure discards the unsynced bytes of the file, as the kernel may. Later syncs succeed.
    fn sync_file(&mut self, descriptor_path: &Path, path: PathBuf) -> Result<(), Errno> {
        let (metadata, content) = (descriptor_path.metadata().unwrap(), fs::read(descriptor_path));
        let is_exempt = self.exempt_thread_name.is_some_and(|name| thread::current().name() == Some(name));
        if is_exempt || self.failed_path.is_some() || self.remaining_sync_count > 0 {
            self.remaining_sync_count = self.remaining_sync_count.saturating_sub(usize::from(!is_exempt));
            self.synced_contents.insert(metadata.ino(), content.unwrap_or_default());
            return Ok(());
        }
        if metadata.is_file() {
            let mut synced_content = self.synced_contents.get(&metadata.ino()).cloned().unwrap_or_default();
            synced_content.resize(metadata.len() as usize, 0);
            let file = fs::File::options().write(true).open(descriptor_path).unwrap();
            file.write_all_at(&synced_content, 0).unwrap();
        }
        self.failed_path = Some(path);
        Err(Errno::IO)
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    unsafe extern "C" {
        safe fn __errno_location() -> *mut c_int;
    }
    let descriptor_path = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = descriptor_path.read_link().unwrap();
    let result = (DISK.lock().as_mut())
        .filter(|disk| path.starts_with(&disk.directory))
        .map(|disk| disk.sync_file(&descriptor_path, path));
    // SAFETY: the caller keeps the descriptor open, and the C library keeps `errno` valid for this thread.
    unsafe {
        let result = result.unwrap_or_else(|| rustix::fs::fsync(BorrowedFd::borrow_raw(descriptor)));
        result.inspect_err(|error| *__errno_location() = error.raw_os_error()).map_or(-1, |()| 0)
    }
}

#[expect(unsafe_code, reason = "it replaces a function of the C library")]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

fn install_disk(fixture: &Fixture, subdirectory: &str) {
    *DISK.lock() = Some(FailingDisk {
        directory: fixture.options.data_directory.canonicalize().unwrap().join(subdirectory),
        remaining_sync_count: usize::MAX,
        exempt_thread_name: None,
        failed_path: None,
        synced_contents: HashMap::new(),
    });
}

/// Returns false if the workload has at most `sync_index` syncs in `subdirectory`.
fn run_with_failure(subdirectory: &str, bypasses_log: bool, sync_index: usize) -> bool {
    let fixture = Fixture::with_checkpoints().bypass_log_if(bypasses_log);
    install_disk(&fixture, subdirectory);
    let storage = fixture.open_storage();
    DISK.lock().as_mut().unwrap().remaining_sync_count = sync_index;
    let durable_version = Arc::new(AtomicU64::new(0));
    let result = (1..=VERSION_COUNT).try_for_each(|version| {
        let durable_version = durable_version.clone();
        advance_head(&storage, version, move |_| durable_version.store(version, Ordering::SeqCst))
    });
    storage.close_storage();
    let Some(failed_path) = DISK.lock().take().unwrap().failed_path else {
        result.unwrap();
        return false;
    };
    println!("sync_index={sync_index}, failed_path={failed_path:?}");
    assert_eq!(std::mem::take(&mut *fixture.fatal_errors.lock()).len(), 1);
    // The scrub below must find nothing, but a read before the stop may have seen the discarded bytes.
    fixture.corruptions.lock().clear();

    let recovered = fixture.open_storage();
    assert_head(&recovered, durable_version.load(Ordering::SeqCst), storage.get_durable_position());
    advance_head(&recovered, VERSION_COUNT + 1, drop).unwrap();
    fixture.assert_healthy();
    true
}

#[test]
fn stops_at_any_failed_sync_and_recovers_everything_acknowledged() {
    let _guard = TEST_LOCK.lock();
    for (subdirectory, bypasses_log) in
        [("log", false), ("data", false), ("data", true), ("index", false), ("spool", false)]
    {
        let failure_count =
            (0..).take_while(|index| run_with_failure(subdirectory, bypasses_log, *index)).count();
        assert!(failure_count > 0, "subdirectory={subdirectory}");
    }
}

/// B405: a copy of a data directory may exist only in the page cache.
#[test]
fn syncs_every_existing_file_at_the_start() {
    let _guard = TEST_LOCK.lock();
    let fixture = Fixture::with_checkpoints().bypass_log_if(true);
    let storage = fixture.open_storage();
    advance_head(&storage, 1, drop).unwrap();
    storage.close_storage();
    drop(storage);
    let mut paths = vec![fixture.get_path(""), fixture.get_path("FORMAT")];
    for subdirectory in ["data", "index/tables"] {
        let files = fixture.list_files(subdirectory);
        assert!(!files.is_empty(), "subdirectory={subdirectory}");
        paths.extend(files.into_iter().chain([fixture.get_path(subdirectory)]));
    }
    let inodes: Vec<_> = paths.iter().map(|path| path.metadata().unwrap().ino()).collect();

    install_disk(&fixture, "");
    let _storage = fixture.open_storage();
    let disk = DISK.lock().take().unwrap();
    for (path, inode) in paths.iter().zip(inodes) {
        assert!(disk.synced_contents.contains_key(&inode) || !path.exists(), "path={path:?} is not synced");
    }
}

/// Fails one sync of packing, merging and collection, and then discards the unsynced bytes of all data files and log
/// segments, like a power loss. Returns false if there are at most `sync_index` syncs.
fn run_packing_with_failure(sync_index: usize) -> bool {
    let mut fixture = Fixture::with_small_packs();
    (fixture.options.packing.max_size.object_count, fixture.options.deletion_batch_length) = (24, 12);
    install_disk(&fixture, "");
    let (storage, random) = (fixture.open_storage(), &mut StdRng::seed_from_u64(1));
    let store = storage.open_objects(&REPOSITORY);
    let base = Revision::default().push_commits(&store, 12, random);
    let [old_main, main, branch, deleted_branch] = [(); 4].map(|()| base.push_commits(&store, 6, random));
    let roots = vec![main.get_oid(), branch.get_oid()];
    index_all_records(&storage);
    let run_maintenance = |storage: &Storage| {
        let store = storage.open_objects(&REPOSITORY);
        store.pack_objects(old_main.to_default_branch())?;
        storage.compact_data_files()?;
        store.pack_objects(main.to_default_branch())?;
        storage.collect_and_compact_garbage(&REPOSITORY, || Ok(roots.clone()))?;
        store.pack_objects(main.to_default_branch())
    };
    DISK.lock().as_mut().unwrap().remaining_sync_count = sync_index;
    let result = run_maintenance(&storage);
    storage.close_storage();
    let disk = DISK.lock().take().unwrap();
    let Some(failed_path) = disk.failed_path else {
        result.unwrap();
        return false;
    };
    println!("sync_index={sync_index}, failed_path={failed_path:?}");
    assert_eq!(std::mem::take(&mut *fixture.fatal_errors.lock()).len(), 1);
    fixture.corruptions.lock().clear();
    for path in [fixture.list_files("data"), fixture.list_files("log")].concat() {
        let content = disk.synced_contents.get(&path.metadata().unwrap().ino());
        fs::write(path, content.map_or(&[][..], Vec::as_slice)).unwrap();
    }

    let recovered = fixture.open_storage();
    let store = recovered.open_objects(&REPOSITORY);
    let garbage = [old_main.get_oid(), deleted_branch.get_oid()].into_iter();
    read_closure(&store, &garbage.filter(|oid| store.touch_objects(&[*oid]).unwrap()).collect::<Vec<_>>());
    read_closure(&store, &roots);
    run_maintenance(&recovered).unwrap();
    recovered.scrub_all().unwrap();
    read_closure(&store, &roots);
    assert_eq!(check_segments(&store).last(), main.commit.as_ref());
    recovered.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    recovered.compact_data_files().unwrap();
    assert_eq!(fixture.list_files("data"), [] as [PathBuf; 0]);
    fixture.assert_healthy();
    true
}

#[test]
fn loses_no_object_at_any_failed_sync_of_the_packed_tier() {
    let _guard = TEST_LOCK.lock();
    let failure_count = (0..).take_while(|index| run_packing_with_failure(*index)).count();
    assert!(failure_count > 50, "failure_count={failure_count}");
}

/// Packs 16 blobs and fails the sync of log records at `sync_index`. Sync 0 has the manifest, and the later ones have
/// the deletions of young entries. Returns the fixture of the closed storage, the oids and the result of the packing.
fn interrupt_packing(sync_index: usize) -> (Fixture, Vec<ObjectId>, io::Result<()>) {
    let mut fixture = Fixture::with_small_packs();
    fixture.options.deletion_batch_length = 4;
    install_disk(&fixture, "log");
    // The syncs of an empty frame after `lazy_sync_delay` and of a new segment would shift `sync_index` at random.
    let options = StorageOptions { lazy_sync_delay: Duration::from_secs(3600), ..fixture.options.clone() };
    DISK.lock().as_mut().unwrap().exempt_thread_name = Some("log-preparer");
    let storage = Storage::open_directory(options).unwrap();
    let store = storage.open_objects(&REPOSITORY);
    let oids = (0..16).map(|seed| insert_blob(&store, &generate_bytes(seed, 10_000))).collect();
    index_all_records(&storage);
    DISK.lock().as_mut().unwrap().remaining_sync_count = sync_index;
    let result = store.pack_objects(None);
    storage.close_storage();
    DISK.lock().take();
    (fixture, oids, result)
}

#[test]
fn counts_each_object_once_after_any_interruption_of_its_packing() {
    let _guard = TEST_LOCK.lock();
    for sync_index in 0.. {
        let (fixture, oids, result) = interrupt_packing(sync_index);
        let storage = fixture.open_storage();
        let count_blobs = || storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes / 10_000;
        assert_eq!(count_blobs(), 16, "sync_index={sync_index}");
        let store = storage.open_objects(&REPOSITORY);
        (16..24).for_each(|seed| _ = insert_blob(&store, &generate_bytes(seed, 10_000)));
        index_all_records(&storage);
        assert_eq!(count_blobs(), 24, "sync_index={sync_index}");
        store.pack_objects(None).unwrap();
        assert_eq!(count_blobs(), 24, "sync_index={sync_index}");
        storage.collect_garbage(&REPOSITORY, || Ok(oids)).unwrap();
        assert_eq!(count_blobs(), 16, "sync_index={sync_index}");
        if result.is_ok() {
            return assert!(sync_index > 1, "sync_index={sync_index}");
        }
    }
}

#[test]
fn counts_each_object_once_if_a_collection_follows_its_interrupted_packing() {
    collect_after_each_interruption(8);
}

#[test]
fn counts_each_object_once_if_a_collection_without_garbage_follows_its_interrupted_packing() {
    collect_after_each_interruption(0);
}

/// Interrupts a packing at each sync of the log, adds `garbage_count` unreachable blobs, and runs a collection.
fn collect_after_each_interruption(garbage_count: u64) {
    let _guard = TEST_LOCK.lock();
    for sync_index in 0.. {
        let (fixture, oids, result) = interrupt_packing(sync_index);
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        (16..16 + garbage_count).for_each(|seed| _ = insert_blob(&store, &generate_bytes(seed, 10_000)));
        storage.collect_garbage(&REPOSITORY, || Ok(oids)).unwrap();
        let blob_count = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes / 10_000;
        assert!(
            blob_count <= 16,
            "stored_bytes counts duplicates after the collection: blob_count={blob_count}, sync_index={sync_index}"
        );
        assert_eq!(blob_count, 16, "sync_index={sync_index}");
        if result.is_ok() {
            return assert!(sync_index > 1, "sync_index={sync_index}");
        }
    }
}
