//! Segments that several repositories share by hard links.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_git::{CacheKey, EntrySource, ObjectCache, ObjectKind, ObjectReader};
use refquorum_storage::{ObjectStore, Storage};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};

use crate::fixture::*;
use crate::model::*;

const MIB: u64 = 1 << 20;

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
    source.pack_for_sharing(&get_branch(), first.commit, first.get_oid()).unwrap();
    assert_eq!(link_fork(&storage, 0, first.get_oid()), None);

    let second = first.push_commits(&source, 220, random);
    let third = second.push_commits(&source, 300, random);
    for commit in [&second, &second, &third, &second, &first] {
        source.pack_for_sharing(&get_branch(), third.commit, commit.get_oid()).unwrap();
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
    let (mut fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let set_available_bytes = fixture.simulate_free_space();
    let storage = fixture.open_storage();
    let source = storage.open_objects(&REPOSITORY);
    let parent = Revision::default().push_commits(&source, 5, random);
    let main = parent.push_commits(&source, 1, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    for index in 0..2 {
        assert_eq!(link_fork(&storage, index, main.get_oid()), main.commit);
    }
    let (get_roots, [first, second]) = (|| Ok(vec![parent.get_oid()]), [0, 1].map(build_fork_id));
    let erase_garbage = |fork| storage.collect_all_garbage(fork, get_roots, Duration::from_secs(30));

    set_available_bytes(&storage, 7 * MIB);
    assert_eq!(erase_garbage(&first).unwrap_err().kind(), ErrorKind::StorageFull);
    let error = storage.collect_and_compact_garbage(&first, get_roots).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    set_available_bytes(&storage, 20 * MIB);
    assert_eq!(storage.collect_garbage(&first, get_roots).unwrap(), 0);
    assert_eq!(list_inodes(&fixture, &storage.open_objects(&first)), list_inodes(&fixture, &source));
    assert!(erase_garbage(&first).unwrap() > 0);
    set_available_bytes(&storage, 30 * MIB);
    assert!(storage.collect_garbage(&second, get_roots).unwrap() > 0);
    // The source now has the last link.
    set_available_bytes(&storage, 3 * MIB);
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

/// Packs a commit for each of `contents` into one segment, which fork 0 links. Returns the commits.
fn share_segment(storage: &Storage, contents: &[Vec<u8>]) -> Vec<ObjectId> {
    let (source, mut builder, mut commits) =
        (storage.open_objects(&REPOSITORY), PackBuilder::default(), Vec::new());
    for content in contents {
        let blob = builder.add_blob(content);
        let tree = builder.add_tree(&[blob], &[]);
        let parent = commits.last().map_or(String::new(), |parent| format!("parent {parent}\n"));
        let commit = format!("tree {tree}\n{parent}author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
        commits.push(builder.add_object(ObjectKind::Commit, commit.as_bytes()));
    }
    source.insert_pack(builder.build_file_pack(storage)).unwrap();
    let tip = commits[commits.len() - 1];
    source.pack_objects(Some((get_branch(), tip))).unwrap();
    assert_eq!(link_fork(storage, 0, tip), Some(tip));
    commits
}

#[test]
fn erases_a_shared_segment_that_is_mostly_garbage_on_a_full_disk() {
    // Above the reserve, and within it.
    for available_bytes in [8 * MIB + 100_000, 5 * MIB] {
        let mut fixture = Fixture::with_small_packs();
        let set_available_bytes = fixture.simulate_free_space();
        let storage = fixture.open_storage();
        let commits =
            share_segment(&storage, &[100, 200, 1 << 20].map(|size| generate_bytes(size as u64, size)));
        set_available_bytes(&storage, available_bytes);
        for repository in [build_fork_id(0), REPOSITORY] {
            let result =
                storage.collect_all_garbage(&repository, || Ok(vec![commits[1]]), Duration::from_secs(30));
            assert_eq!(result.unwrap(), 3);
            assert_eq!(read_closure(&storage.open_objects(&repository), &commits[1..2]).len(), 6);
        }
        fixture.assert_healthy();
    }
}

#[test]
fn rewrite_of_a_shared_segment_leaves_the_space_of_ref_updates() {
    let mut fixture = Fixture::with_small_packs();
    let set_available_bytes = fixture.simulate_free_space();
    let storage = fixture.open_storage();
    let commits =
        share_segment(&storage, &[100, 200_000, 1 << 20].map(|size| generate_bytes(size as u64, size)));
    for limit in [7 * MIB, 4 * MIB] {
        set_available_bytes(&storage, limit + 100_000);
        let error = storage.collect_and_compact_garbage(&REPOSITORY, || Ok(vec![commits[1]])).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull, "limit={limit}");
    }
}

/// Damages the packed entry of `oid`, and stores its repaired copy.
fn damage_packed_object(fixture: &Fixture, store: &ObjectStore, oid: ObjectId) {
    let (cache, mut builder) = (ObjectCache::new(0), PackBuilder::default());
    let read_object = || ObjectReader::new(store, &cache, CacheKey(0)).read_object(&oid);
    let (entry, object) = (store.find_entry(&oid).unwrap().unwrap(), read_object().unwrap());
    builder.add_object(object.kind, &object.data);
    flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 5);
    assert!(read_object().is_err());
    assert_eq!(store.repair_pack(builder.build_pack()).unwrap(), 1);
    assert!(store.has_damage());
}

#[test]
fn repositories_share_the_repair_of_a_shared_segment_unless_that_is_damaged_too() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let contents = [1, 2, 3].map(|seed| generate_bytes(seed, 1000));
    let commits = share_segment(&storage, &contents);
    (1..4).for_each(|index| assert_eq!(link_fork(&storage, index, commits[2]), Some(commits[2])));
    let repositories = [REPOSITORY].into_iter().chain((0..4).map(build_fork_id));
    let stores: Vec<_> = repositories.map(|repository| storage.open_objects(&repository)).collect();
    let oid = hash_blob(&contents[0]);
    let flip_blob = |store: &ObjectStore| {
        let entry = store.find_entry(&oid).unwrap().unwrap();
        flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 5);
    };
    let repair_segment = |store: &ObjectStore| {
        let (cache, mut builder) = (ObjectCache::new(0), PackBuilder::default());
        assert!(ObjectReader::new(store, &cache, CacheKey(0)).read_object(&oid).is_err());
        builder.add_blob(&contents[0]);
        assert_eq!(store.repair_pack(builder.build_pack()).unwrap(), 1);
        store.run_due_packing(None).unwrap();
        assert!(!store.has_damage());
        assert_eq!(read_closure(store, &commits).len(), 9);
        list_inodes(&fixture, store)
    };
    flip_blob(&stores[0]);
    let first_inodes = repair_segment(&stores[0]);
    assert_eq!(repair_segment(&stores[1]), first_inodes);

    // No repository knows of this damage.
    flip_byte(&list_segment_paths(&fixture, &stores[1])[0], 20);
    let second_inodes = repair_segment(&stores[2]);
    assert_ne!(second_inodes, first_inodes);
    assert_eq!(repair_segment(&stores[3]), second_inodes);
    assert_eq!(repair_segment(&stores[4]), second_inodes);

    for repository in [build_fork_id(1), build_fork_id(2)] {
        storage.collect_garbage(&repository, || Ok(Vec::new())).unwrap();
        storage.erase_dead_bytes(&[repository]).unwrap();
    }
    index_all_records(&storage);
    let crashed = fixture.copy_directory();
    assert_eq!(read_closure(&crashed.open_storage().open_objects(&build_fork_id(3)), &commits).len(), 9);
}

#[test]
fn repaired_copy_of_a_reachable_object_does_not_block_an_erasure() {
    let mut fixture = Fixture::with_small_packs();
    let set_available_bytes = fixture.simulate_free_space();
    let storage = fixture.open_storage();
    let (store, contents) =
        (storage.open_objects(&REPOSITORY), [1, 2, 3].map(|seed| generate_bytes(seed, 1000)));
    let commits = share_segment(&storage, &contents);
    damage_packed_object(&fixture, &store, hash_blob(&contents[0]));
    insert_blob(&store, b"secret");

    set_available_bytes(&storage, 7 * MIB);
    assert_eq!(store.run_due_packing(None).unwrap_err().kind(), ErrorKind::StorageFull);
    let result = storage.collect_all_garbage(&REPOSITORY, || Ok(commits.clone()), Duration::from_secs(1));
    assert_eq!(result.unwrap(), 1);
    assert_eq!(read_closure(&store, &commits).len(), 9);

    set_available_bytes(&storage, 20 * MIB);
    store.run_due_packing(None).unwrap();
    assert!(!store.has_damage());
}

#[test]
fn erasure_repairs_a_shared_segment_to_remove_the_copy_of_an_unreachable_object() {
    let mut fixture = Fixture::with_small_packs();
    let set_available_bytes = fixture.simulate_free_space();
    let storage = fixture.open_storage();
    let (store, contents) =
        (storage.open_objects(&REPOSITORY), [1, 2, 3].map(|seed| generate_bytes(seed, 1000)));
    let commits = share_segment(&storage, &contents);
    // This copy keeps all garbage of the segment.
    damage_packed_object(&fixture, &store, commits[2]);
    let erase_garbage = |timeout| storage.collect_all_garbage(&REPOSITORY, || Ok(vec![commits[1]]), timeout);

    set_available_bytes(&storage, 7 * MIB);
    assert_eq!(erase_garbage(Duration::from_millis(100)).unwrap_err().kind(), ErrorKind::StorageFull);
    set_available_bytes(&storage, 20 * MIB);
    erase_garbage(Duration::from_secs(30)).unwrap();
    assert_eq!(store.find_entry(&hash_blob(&contents[2])).unwrap(), None);
}
