//! Segments that several repositories share by hard links.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_git::{EntrySource, ObjectKind};
use refquorum_storage::{ObjectStore, Storage};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};

use crate::fixture::*;
use crate::model::*;

fn build_fork_id(index: u8) -> RepositoryId {
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [100 + index; 12] };
    RepositoryId { group: GroupId(7), key }
}

fn get_branch() -> RefName {
    RefName::from_trusted("refs/heads/main")
}

fn link_fork(storage: &Storage, index: u8, commit: ObjectId) -> Option<ObjectId> {
    let (source, fork) = (storage.open_objects(&REPOSITORY), storage.open_objects(&build_fork_id(index)));
    fork.link_reachable_segments(&source, commit, &get_branch()).unwrap().map(|(tip, _pin)| tip)
}

fn list_segment_paths(fixture: &Fixture, store: &ObjectStore) -> Vec<PathBuf> {
    let history = store.get_packed_history().unwrap().unwrap();
    history.get_segments().iter().map(|segment| fixture.get_path(&format!("data/{}", segment.id))).collect()
}

fn list_inodes(fixture: &Fixture, store: &ObjectStore) -> Vec<u64> {
    list_segment_paths(fixture, store).iter().map(|path| fs::metadata(path).unwrap().ino()).collect()
}

#[test]
fn links_only_what_the_commit_reaches_and_keeps_it_after_the_source_is_erased() {
    let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let source = storage.open_objects(&REPOSITORY);
    let old = Revision::default().push_commits(&source, 280, random);
    let (branch, main) = (old.push_commits(&source, 30, random), old.push_commits(&source, 90, random));
    source.pack_objects(main.to_default_branch()).unwrap();
    let source_oids = read_closure(&source, &[main.get_oid(), branch.get_oid()]);
    let mut tips = Vec::new();
    for (index, commit) in (0..).zip([old.get_oid(), branch.get_oid(), main.get_oid()]) {
        let (tip, fork) =
            (link_fork(&storage, index, commit).unwrap(), storage.open_objects(&build_fork_id(index)));
        let (reachable, linked) = (read_closure(&source, &[commit]), read_closure(&fork, &[tip]));
        assert!(linked.keys().all(|oid| reachable.contains_key(oid)));
        for oid in source_oids.keys() {
            assert_eq!(fork.find_entry(oid).unwrap().is_some(), linked.contains_key(oid), "oid={oid}");
        }
        assert!(check_segments(&fork).len() > 6, "the fork needs a locator");
        assert!(list_inodes(&fixture, &source).starts_with(&list_inodes(&fixture, &fork)));
        tips.push(tip);
    }
    assert!(tips[0] == tips[1] && tips[2] == main.get_oid());

    storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    storage.erase_dead_bytes(&[REPOSITORY, build_fork_id(2)]).unwrap();
    storage.collect_garbage(&build_fork_id(0), || Ok(Vec::new())).unwrap();
    index_all_records(&storage);
    let crashed = fixture.copy_directory();
    for (fixture, storage) in [(&fixture, storage), (&crashed, crashed.open_storage())] {
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        for index in [1, 2] {
            read_closure(&storage.open_objects(&build_fork_id(index)), &[tips[usize::from(index)]]);
        }
        storage.scrub_all().unwrap();
        storage.remove_group(build_fork_id(0).group).unwrap();
        storage.compact_data_files().unwrap();
        assert_eq!(fixture.get_size("data"), 0);
        fixture.assert_healthy();
    }
}

#[test]
fn group_size_counts_a_shared_segment_once() {
    let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let source = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&source, 90, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    for index in 0..3 {
        assert_eq!(link_fork(&storage, index, main.get_oid()), main.commit);
    }
    index_all_records(&storage);
    let expected = [build_fork_id(0), REPOSITORY]
        .map(|repository| (repository.group, storage.get_object_usage(&repository).unwrap().stored_bytes));
    assert_eq!(storage.compute_group_sizes().unwrap(), expected.into());
}

#[test]
fn packs_a_small_source_once_and_merges_no_linked_segment() {
    let (fixture, random) = (Fixture::new(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let (source, fork) = (storage.open_objects(&REPOSITORY), storage.open_objects(&build_fork_id(0)));
    let first = Revision::default().push_commits(&source, 5, random);
    source.pack_for_sharing(&get_branch(), first.get_oid()).unwrap();
    assert_eq!(link_fork(&storage, 0, first.get_oid()), None);

    let second = first.push_commits(&source, 220, random);
    let third = second.push_commits(&source, 300, random);
    for commit in [&second, &second, &third, &second, &first] {
        source.pack_for_sharing(&get_branch(), commit.get_oid()).unwrap();
    }
    assert_eq!(check_segments(&source), [second.get_oid(), third.get_oid()]);
    assert_eq!(link_fork(&storage, 0, third.get_oid()), third.commit);
    let inodes = list_inodes(&fixture, &source);
    for store in [&source, &fork] {
        store.pack_objects(third.to_default_branch()).unwrap();
    }
    storage.collect_garbage(&build_fork_id(0), || Ok(vec![third.get_oid()])).unwrap();
    assert_eq!((check_segments(&source).len(), list_inodes(&fixture, &fork)), (1, inodes));
}

#[test]
fn links_no_segment_of_a_source_that_awaits_a_repair() {
    let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let source = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&source, 30, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    link_fork(&storage, 0, main.get_oid());
    let measure_scrub = || {
        let byte_count = storage.get_statistics().scrubbed_bytes;
        storage.scrub_all().unwrap();
        storage.get_statistics().scrubbed_bytes - byte_count
    };
    let stored_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes;
    assert!(measure_scrub() < stored_bytes * 3 / 2, "the scrub reads an intact file once");
    let (fork, path) = (storage.open_objects(&build_fork_id(0)), &list_segment_paths(&fixture, &source)[0]);
    flip_byte(path, fs::metadata(path).unwrap().len() - 1);
    storage.scrub_all().unwrap();
    let second_fork = storage.open_objects(&build_fork_id(1));
    second_fork.link_reachable_segments(&source, main.get_oid(), &get_branch()).unwrap_err();

    let damaged_inode = fs::metadata(path).unwrap().ino();
    // The descriptor keeps the number of the inode from being reused.
    let _file = fs::File::open(path).unwrap();
    for store in [&source, &fork] {
        store.pack_objects(main.to_default_branch()).unwrap();
        assert!(!list_inodes(&fixture, store).contains(&damaged_inode));
        read_closure(store, &[main.get_oid()]);
    }
    assert_eq!(link_fork(&storage, 1, main.get_oid()), main.commit);
}

#[test]
fn links_a_segment_that_has_the_maximum_number_of_links() {
    const MAX_EXT4_LINK_COUNT: usize = 65_000;
    let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let source = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&source, 5, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    let (path, directory) = (&list_segment_paths(&fixture, &source)[0], fixture.get_path("links"));
    fs::create_dir(&directory).unwrap();
    // Other file systems have a higher limit or none.
    for index in 1..MAX_EXT4_LINK_COUNT {
        fs::hard_link(path, directory.join(index.to_string())).unwrap();
    }
    for index in 0..2 {
        assert_eq!(link_fork(&storage, index, main.get_oid()), main.commit);
        let fork = storage.open_objects(&build_fork_id(index));
        assert_eq!(list_inodes(&fixture, &fork), list_inodes(&fixture, &source));
        read_closure(&fork, &[main.get_oid()]);
    }
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
}

#[test]
fn rewrites_a_shared_segment_only_with_spare_disk_space() {
    const MIB: u64 = 1 << 20;
    let (mut fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let available_bytes = Arc::new(AtomicU64::new(64 * MIB));
    let measured_bytes = available_bytes.clone();
    // The reserve is 8 MiB, and the watermark 24 MiB.
    fixture.options.measure_space = Arc::new(move |_| Ok((measured_bytes.load(Ordering::SeqCst), 64 * MIB)));
    let storage = fixture.open_storage();
    let set_available_bytes = |byte_count| {
        available_bytes.store(byte_count, Ordering::SeqCst);
        wait_until("the space is measured", || storage.get_disk_space().available_bytes == byte_count);
    };
    let source = storage.open_objects(&REPOSITORY);
    let parent = Revision::default().push_commits(&source, 5, random);
    let main = parent.push_commits(&source, 1, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    for index in 0..2 {
        assert_eq!(link_fork(&storage, index, main.get_oid()), main.commit);
    }
    let (get_roots, [first, second]) = (|| Ok(vec![parent.get_oid()]), [0, 1].map(build_fork_id));
    let erase_garbage = |fork| storage.collect_all_garbage(fork, get_roots, Duration::from_secs(30));

    set_available_bytes(7 * MIB);
    assert_eq!(erase_garbage(&first).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    set_available_bytes(20 * MIB);
    assert_eq!(storage.collect_garbage(&first, get_roots).unwrap(), 0);
    assert_eq!(list_inodes(&fixture, &storage.open_objects(&first)), list_inodes(&fixture, &source));
    assert!(erase_garbage(&first).unwrap() > 0);
    set_available_bytes(30 * MIB);
    assert!(storage.collect_garbage(&second, get_roots).unwrap() > 0);
    // The source now has the last link.
    set_available_bytes(3 * MIB);
    assert!(storage.collect_garbage(&REPOSITORY, get_roots).unwrap() > 0);
    fixture.assert_healthy();
}

#[test]
fn scrub_finds_damaged_checksums_in_the_index_of_a_fork_after_the_repair_of_its_source() {
    let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let (source, fork) = (storage.open_objects(&REPOSITORY), storage.open_objects(&build_fork_id(0)));
    let main = Revision::default().push_commits(&source, 5, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    link_fork(&storage, 0, main.get_oid());
    let copy_commits = |store: &ObjectStore| {
        store.get_packed_history().unwrap().unwrap().copy_range(0, ObjectKind::Commit, &mut |_| Ok(()))
    };
    let index_file = source.get_packed_history().unwrap().unwrap().get_segments()[0].id + 1;
    let path = fixture.get_path(&format!("data/{index_file}"));
    flip_byte(&path, fs::metadata(&path).unwrap().len() - 1);
    copy_commits(&source).unwrap_err();
    source.repair_pack_indexes().unwrap();

    storage.scrub_all().unwrap_err();
    fork.repair_pack_indexes().unwrap();
    copy_commits(&fork).unwrap();
}
