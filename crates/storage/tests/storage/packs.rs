//! Packing, merging, collection and repair of the packed tier.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_git::object::{FileMode, Signature, TreeEntry, encode_commit, encode_tree};
use refquorum_git::{
    CacheKey, EntrySource, MemoryBudget, ObjectCache, ObjectKind, ObjectReader, ShortagePolicy,
    compute_max_deltified_size,
};
use refquorum_storage::{Corruption, ObjectStore, OpenError, Storage};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};

use crate::fixture::*;
use crate::model::*;

fn list_pack_files(fixture: &Fixture) -> Vec<PathBuf> {
    let is_pack = |path: &PathBuf| fs::read(path).is_ok_and(|bytes| bytes.starts_with(b"PACK"));
    fixture.list_files("data").into_iter().filter(is_pack).collect()
}

fn count_objects(storage: &Storage) -> usize {
    storage.get_object_usage(&REPOSITORY).unwrap().object_count as usize
}

/// Packs the commits of [`insert_versions`] as history.
fn pack_versions(store: &ObjectStore, contents: impl Iterator<Item = Vec<u8>>) -> ObjectId {
    let tip = insert_versions(store, contents);
    store.pack_objects(Some((RefName::from_trusted("refs/heads/main"), tip))).unwrap();
    tip
}

/// Stores one commit per content, all for one path and without deltas.
fn insert_versions(store: &ObjectStore, contents: impl Iterator<Item = Vec<u8>>) -> ObjectId {
    let author =
        Signature { name: "a".into(), email: "a@example.com".into(), unix_seconds: 1, utc_offset_minutes: 0 };
    let tip = contents.fold(None, |parent: Option<ObjectId>, content| {
        let mut builder = PackBuilder::default();
        let entry = TreeEntry { mode: FileMode::FILE, name: b"file", oid: builder.add_blob(&content) };
        let tree = builder.add_object(ObjectKind::Tree, &encode_tree(&mut [entry]));
        let commit = builder
            .add_object(ObjectKind::Commit, &encode_commit(&tree, parent.as_slice(), &author, &author, b""));
        store.insert_pack(builder.build_pack()).unwrap();
        Some(commit)
    });
    tip.unwrap()
}

#[test]
fn writes_segments_that_stock_git_accepts_and_frees_the_young_tier() {
    for object_format in [ObjectFormat::Sha1, ObjectFormat::Sha256] {
        let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
        let id =
            RepositoryId { group: GroupId(1), key: RepositoryKey::Git { object_format, serial: [1; 12] } };
        let storage = fixture.open_storage();
        let store = storage.open_objects(&id);
        let main = Revision::default().push_commits(&store, 300, random);
        store.pack_objects(main.to_default_branch()).unwrap();
        storage.compact_data_files().unwrap();
        let tips = check_segments(&store);
        assert!(tips.len() > 6 && tips.last() == main.commit.as_ref(), "tips={tips:?}");
        assert_eq!(list_pack_files(&fixture).len(), tips.len());
        assert_eq!(storage.get_statistics().data_bytes, fixture.get_size("data"));
        let object_count = read_closure(&store, &[main.get_oid()]).len();
        assert_eq!(storage.get_object_usage(&id).unwrap().object_count, object_count as u64);

        let (history, directory) =
            (store.get_packed_history().unwrap().unwrap(), tempfile::tempdir().unwrap());
        run_git(directory.path(), &["init", "--bare", "--object-format", object_format.as_str()], b"");
        for (index, segment) in history.get_segments().iter().enumerate() {
            let pack = fs::read(fixture.get_path(&format!("data/{}", segment.id))).unwrap();
            run_git(directory.path(), &["index-pack", "--stdin", "--fix-thin", "--strict"], &pack);
            let mut entries = Vec::new();
            for kind in [ObjectKind::Commit, ObjectKind::Tree, ObjectKind::Blob] {
                let mut append_chunk = |chunk: &[u8]| Ok(std::io::Write::write_all(&mut entries, chunk)?);
                history.copy_range(index, kind, &mut append_chunk).unwrap();
            }
            assert!(entries == pack[12..pack.len() - segment.tip.as_bytes().len()]);
        }
        let listing = run_git(directory.path(), &["rev-list", "--objects", &main.get_oid().to_string()], b"");
        assert_eq!(listing.lines().count(), object_count);

        storage.remove_group(id.group).unwrap();
        storage.compact_data_files().unwrap();
        assert_eq!((fixture.get_size("data"), store.find_entry(&main.get_oid()).unwrap()), (0, None));
        assert_eq!(storage.get_object_usage(&id).unwrap(), Default::default());
        history.copy_range(0, ObjectKind::Blob, &mut |_| Ok(())).expect("a snapshot outlives its files");
        fixture.assert_healthy();
    }
}

#[test]
fn leaves_a_small_repository_in_the_young_tier() {
    let mut fixture = Fixture::new();
    fixture.options.packing.delay = Duration::ZERO;
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&store, 100, &mut StdRng::seed_from_u64(1));
    store.pack_objects(main.to_default_branch()).unwrap();
    assert_eq!((storage.list_due_packings(), fixture.list_files("data").len()), (vec![], 1));
}

#[test]
fn requests_packing_again_after_a_restart() {
    let mut fixture = Fixture::with_small_packs();
    Revision::default().push_commits(
        &fixture.open_storage().open_objects(&REPOSITORY),
        10,
        &mut StdRng::seed_from_u64(1),
    );
    fixture.options.scrub_interval = Duration::from_millis(100);
    let storage = fixture.open_storage();
    wait_until("packing is due", || storage.list_due_packings() == [REPOSITORY]);
}

/// Branch 0 is the default branch. It gets merges in both parent orders, and forced updates.
#[test]
fn keeps_exactly_the_reachable_objects_through_random_operations() {
    for seed in 0..4 {
        println!("seed={seed}");
        let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(seed));
        let (mut storage, mut branches) = (fixture.open_storage(), vec![Revision::default(); 4]);
        let mut old_revisions = vec![Revision::default()];
        for _ in 0..120 {
            let (store, index) = (storage.open_objects(&REPOSITORY), random.random_range(0..branches.len()));
            let roots: Vec<_> =
                branches[index..].iter().chain(&branches).filter_map(|branch| branch.commit).collect();
            match random.random_range(0..20) {
                0..8 => {
                    branches[index] = branches[index].push_commits(&store, random.random_range(1..20), random)
                }
                8..13 => {
                    let other = old_revisions.choose(random).unwrap();
                    let mut parents: Vec<_> =
                        other.commit.into_iter().chain(branches[index].commit).collect();
                    parents.dedup();
                    parents.truncate(random.random_range(1..=4));
                    parents.sort();
                    if let Some((revision, _)) = other.push_commit(&store, &parents, random) {
                        branches[index] = revision;
                    }
                }
                13..17 => {
                    store.pack_objects(branches[0].to_default_branch()).unwrap();
                    let reachable = read_closure(&store, branches[0].commit.as_slice());
                    assert!(check_segments(&store).iter().all(|tip| reachable.contains_key(tip)));
                    storage.compact_data_files().unwrap();
                    read_closure(&store, &roots);
                }
                17..19 => {
                    storage.collect_and_compact_garbage(&REPOSITORY, || Ok(roots.clone())).unwrap();
                    let reachable = read_closure(&store, &roots);
                    for commit in old_revisions.iter().filter_map(|revision| revision.commit) {
                        assert_eq!(
                            store.find_entry(&commit).unwrap().is_some(),
                            reachable.contains_key(&commit)
                        );
                    }
                    check_segments(&store);
                }
                _ => {
                    drop((store, storage));
                    storage = fixture.open_storage();
                }
            }
            old_revisions.push(branches[index].clone());
        }
        let store = storage.open_objects(&REPOSITORY);
        branches[1] = branches[1].push_commits(&store, 10, random);
        store.pack_objects(None).unwrap();
        let roots: Vec<_> = branches.iter().filter_map(|branch| branch.commit).collect();
        storage.collect_garbage(&REPOSITORY, || Ok(roots.clone())).unwrap();
        assert_eq!(count_objects(&storage), read_closure(&store, &roots).len());
        storage.scrub_all().unwrap();
        let object_count = count_objects(&storage) as u64;
        assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap(), object_count);
        storage.compact_data_files().unwrap();
        assert_eq!(fixture.list_files("data"), [] as [PathBuf; 0]);
        fixture.assert_healthy();
    }
}

/// Each pusher often continues from, or returns to, a commit that is garbage.
#[test]
fn loses_nothing_reachable_under_concurrent_pushes_packing_and_collection() {
    const PUSHER_COUNT: usize = 4;
    const STEPS_PER_COLLECTION: usize = 15;
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let collection_count = AtomicUsize::new(0);
    let heads = Mutex::new(vec![Revision::default(); PUSHER_COUNT]);
    let get_roots = || Ok(heads.lock().iter().filter_map(|head| head.commit).collect::<Vec<_>>());
    let (is_running, rejection_count) = (AtomicBool::new(true), AtomicUsize::new(0));
    let run_pusher = |pusher_index: usize| {
        let (random, mut revisions) =
            (&mut StdRng::seed_from_u64(pusher_index as u64), vec![Revision::default()]);
        while is_running.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(random.random_range(0..20)));
            // Otherwise each collection on a slow disk would find more packs than the last.
            if revisions.len() > STEPS_PER_COLLECTION * collection_count.load(Ordering::Relaxed) {
                continue;
            }
            let base = match random.random_range(0..10) {
                0 => Revision::default(),
                1..5 => revisions[revisions.len().saturating_sub(100)..].choose(random).unwrap().clone(),
                _ => heads.lock()[pusher_index].clone(),
            };
            let result = if random.random_bool(0.3) {
                Some((base.clone(), store.pin_objects(base.commit.as_slice()).unwrap()))
                    .filter(|(_, pin)| pin.is_complete())
            } else {
                base.push_commit(&store, base.commit.as_slice(), random)
            };
            let Some((revision, pin)) = result else {
                rejection_count.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            read_closure(&store, revisions.last().unwrap().commit.as_slice());
            heads.lock()[pusher_index] = revision.clone();
            drop(pin);
            revisions.push(revision);
        }
    };
    std::thread::scope(|scope| {
        (0..PUSHER_COUNT).for_each(|pusher_index| _ = scope.spawn(move || run_pusher(pusher_index)));
        scope.spawn(|| {
            while is_running.load(Ordering::Relaxed) {
                let default_branch = heads.lock()[0].to_default_branch();
                store.pack_objects(default_branch).unwrap();
                storage.compact_data_files().unwrap();
            }
        });
        let collect_repeatedly = || {
            (0..20).try_for_each(|_| {
                collection_count.fetch_add(1, Ordering::Relaxed);
                std::thread::sleep(Duration::from_millis(100));
                storage.collect_garbage(&REPOSITORY, get_roots).and_then(|_| storage.scrub_all())
            })
        };
        let result = scope.spawn(collect_repeatedly).join();
        is_running.store(false, Ordering::Relaxed);
        result.unwrap().unwrap();
    });
    assert!(rejection_count.into_inner() > 0 && store.get_packed_branch().unwrap().is_some());
    read_closure(&store, &get_roots().unwrap());
    check_segments(&store);
    fixture.assert_healthy();
}

#[test]
fn deltifies_the_versions_of_a_path() {
    // The bytes of a version, the version count, and the limit of the stored bytes per version.
    for (size, version_count, max_version_bytes) in [(20_000, 600, 600), (18 << 20, 3, 4000)] {
        let mut fixture = Fixture::with_small_packs();
        fixture.options.packing.max_size.object_count = 10_000;
        let storage = fixture.open_storage();
        let (store, mut content) = (storage.open_objects(&REPOSITORY), generate_bytes(1, size));
        let edit_content = |version: usize| {
            content[version * 7919 % size] ^= 1;
            content.clone()
        };
        let tip = pack_versions(&store, (0..version_count).map(edit_content));
        let stored_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes as usize;
        assert!(
            stored_bytes < size + version_count * max_version_bytes,
            "size={size}, stored_bytes={stored_bytes}"
        );
        assert_eq!(check_segments(&store), [tip]);
    }
}

#[test]
fn stores_versions_whole_if_their_delta_exceeds_the_memory_budget() {
    const BUDGET_SIZE: u64 = 4 << 20;
    let contents = || (0..4).map(|version| generate_bytes(1, (1 << 20) + version));
    let stream_versions = |store: &ObjectStore| {
        let reservation = MemoryBudget::new(BUDGET_SIZE).create_reservation(ShortagePolicy::Fail);
        let cache = ObjectCache::new(1 << 10);
        let reader = ObjectReader::new(store, &cache, CacheKey(0)).with_reservation(&reservation);
        contents().try_for_each(|content| reader.stream_object(&hash_blob(&content), &mut std::io::sink()))
    };
    for is_packed_earlier in [false, true] {
        let mut fixture = Fixture::with_small_packs();
        if is_packed_earlier {
            pack_versions(&fixture.open_storage().open_objects(&REPOSITORY), contents());
        }
        fixture.options.packing.max_deltified_size = compute_max_deltified_size(BUDGET_SIZE);
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        if is_packed_earlier {
            stream_versions(&store).unwrap_err();
            assert_eq!(storage.take_reencoding_request(), Some(REPOSITORY));
            assert_eq!(store.reencode_deltas().unwrap(), 3);
        } else {
            pack_versions(&store, contents());
        }
        assert!(!check_segments(&store).is_empty());
        stream_versions(&store).unwrap();
        fixture.assert_healthy();
    }
}

#[test]
fn keeps_a_young_entry_readable_for_a_pin_after_its_object_is_reencoded() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let contents = (1..5).map(|version| generate_bytes(1, 1000 + version));
    let oid = insert_blob(&store, &contents.clone().next_back().unwrap());
    let (_pin, entry) = (store.pin_objects(&[oid]).unwrap(), store.find_entry(&oid).unwrap().unwrap());
    pack_versions(&store, contents);
    storage.compact_data_files().unwrap();
    assert!(store.find_entry(&oid).unwrap().unwrap().header.delta.is_some());
    assert!(!fixture.get_path(&format!("data/{}", entry.file)).exists());
    let mut stream = vec![0; entry.header.compressed_size as usize];
    store.read_entry(&entry, 0, &mut stream).unwrap();
    assert_eq!(crc32fast::hash(&stream), entry.header.crc32);
}

#[test]
fn keeps_a_young_entry_readable_for_a_pin_after_it_is_moved_and_then_reencoded() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let contents = (1..5).map(|version| generate_bytes(1, 10_000 + version));
    let mut builder = PackBuilder::default();
    let oid = builder.add_blob(&contents.clone().next_back().unwrap());
    builder.add_blob(&generate_bytes(2, 100_000));
    store.insert_pack(builder.build_pack()).unwrap();
    let (_pin, entry) = (store.pin_objects(&[oid]).unwrap(), store.find_entry(&oid).unwrap().unwrap());
    storage.collect_and_compact_garbage(&REPOSITORY, || Ok(vec![oid])).unwrap();
    assert!(!fixture.get_path(&format!("data/{}", entry.file)).exists());
    pack_versions(&store, contents);
    storage.compact_data_files().unwrap();
    assert!(store.find_entry(&oid).unwrap().unwrap().header.delta.is_some());
    let mut stream = vec![0; entry.header.compressed_size as usize];
    store.read_entry(&entry, 0, &mut stream).unwrap();
    assert_eq!(crc32fast::hash(&stream), entry.header.crc32);
}

#[test]
fn rewrites_a_damaged_pack_from_repaired_objects() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let contents: Vec<_> = (1..9).map(|version| generate_bytes(1, 1000 + 50 * version)).collect();
    let tip = pack_versions(&store, contents.iter().cloned());
    let damage_entry = |content: &[u8], distance: i64| {
        let entry =
            store.get_packed_history().unwrap().unwrap().find_entry(&hash_blob(content)).unwrap().unwrap().1;
        flip_byte(
            &fixture.get_path(&format!("data/{}", entry.file)),
            entry.offset.strict_add_signed(distance),
        );
    };

    // The index has a copy of each entry header.
    damage_entry(&contents[2], -1);
    let history = store.get_packed_history().unwrap().unwrap();
    history.copy_range(0, ObjectKind::Blob, &mut |_| panic!("the chunk is damaged")).unwrap_err();
    assert_eq!(storage.list_due_packings(), [REPOSITORY]);
    store.run_due_packing(None).unwrap();
    storage.scrub_all().unwrap();
    assert_eq!(check_segments(&store), [tip]);
    fixture.assert_healthy();

    let damaged_contents = [&contents[0], &contents[4]];
    damaged_contents.iter().for_each(|content| damage_entry(content, 5));
    storage.scrub_all().unwrap();
    for content in damaged_contents {
        store.run_due_packing(None).unwrap();
        assert!(store.get_packed_history().unwrap().is_none());
        let corruption = Corruption::Object { repository: REPOSITORY, oid: hash_blob(content) };
        assert!(std::mem::take(&mut *fixture.corruptions.lock()).contains(&corruption));
        let mut builder = PackBuilder::default();
        builder.add_blob(content);
        assert_eq!(store.repair_pack(builder.build_pack()).unwrap(), 1);
    }
    fixture.corruptions.lock().clear();
    read_closure(&store, &[tip]);
    store.run_due_packing(None).unwrap();
    storage.collect_garbage(&REPOSITORY, || Ok(vec![tip])).unwrap();
    storage.scrub_all().unwrap();
    assert_eq!((check_segments(&store), count_objects(&storage)), (vec![tip], 3 * contents.len()));
    fixture.assert_healthy();
}

#[test]
fn rebuilds_damaged_pack_indexes_and_locators_and_never_reports_an_absent_object() {
    let (original, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = original.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&store, 200, random);
    let branch = main.push_commits(&store, 50, random);
    store.pack_objects(main.to_default_branch()).unwrap();
    storage.compact_data_files().unwrap();
    let (expected_segments, expected_oids) =
        (check_segments(&store), read_closure(&store, &[branch.get_oid()]));
    let pack_count = store.offer_packs().unwrap().len();
    storage.close_storage();
    for is_deleted in [false, true] {
        let mut fixture = original.copy_directory();
        fixture.options.packing = original.options.packing;
        let (packs, derived_files): (Vec<_>, Vec<_>) = fixture
            .list_files("data")
            .into_iter()
            .partition(|path| std::fs::read(path).unwrap().starts_with(b"PACK"));
        assert!(derived_files.len() > pack_count, "the repository has no locator");
        for path in derived_files {
            if is_deleted { std::fs::remove_file(path).unwrap() } else { flip_byte(&path, 20) }
        }
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        let results: Vec<_> = expected_oids.keys().map(|oid| store.find_entry(oid)).collect();
        assert!(
            results.iter().any(Result::is_err) && !results.iter().any(|result| matches!(result, Ok(None)))
        );
        storage.close_storage();

        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        assert_eq!(storage.list_due_packings(), [REPOSITORY]);
        store.run_due_packing(None).unwrap();
        assert!(packs.iter().all(|path| path.exists()));
        assert_eq!(check_segments(&store), expected_segments);
        assert!(read_closure(&store, &[branch.get_oid()]) == expected_oids);
        let repaired_count = storage.get_statistics().corruption_count;
        storage.scrub_all().unwrap();
        assert_eq!(storage.get_statistics().corruption_count, repaired_count);
        fixture.assert_healthy();
    }
}

#[test]
fn reports_a_damaged_pack_with_a_damaged_index_instead_of_an_absent_object() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let tip = pack_versions(&store, (1..9).map(|seed| generate_bytes(seed, 100)));
    let data_file = store.get_packed_history().unwrap().unwrap().get_segments()[0].id;
    [data_file, data_file + 1]
        .iter()
        .for_each(|file| flip_byte(&fixture.get_path(&format!("data/{file}")), 20));
    store.find_entry(&tip).unwrap_err();
    store.run_due_packing(None).unwrap_err();
    assert!(matches!(fixture.corruptions.lock()[..], [Corruption::Index { .. }]));
    drop((store, storage));
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Corrupt(_))));
}

#[test]
fn scrub_finds_wrong_content_that_has_a_valid_crc() {
    for is_packed in [false, true] {
        let fixture = Fixture::with_small_packs();
        let storage = fixture.open_storage();
        let (store, oid) = (storage.open_objects(&REPOSITORY), hash_blob(b"expected"));
        let [mut wrong_pack, repair_pack] = [&b"actual"[..], b"expected"].map(|content| {
            let mut builder = PackBuilder::default();
            builder.add_blob(content);
            builder.build_pack()
        });
        wrong_pack.manifest.entries[0].oid = oid;
        store.insert_pack(wrong_pack).unwrap();
        if is_packed {
            (0..10).for_each(|seed| _ = insert_blob(&store, &generate_bytes(seed, 10)));
            store.pack_objects(None).unwrap();
        }
        storage.scrub_all().unwrap();
        assert_eq!(
            std::mem::take(&mut *fixture.corruptions.lock()),
            [Corruption::Object { repository: REPOSITORY, oid }]
        );
        assert_eq!(store.repair_pack(repair_pack).unwrap(), 1);
        store.run_due_packing(None).unwrap();
        storage.scrub_all().unwrap();
        assert_eq!(read_blob(&store, &oid).unwrap(), b"expected");
        fixture.assert_healthy();
    }
}

#[test]
fn copies_packs_to_another_storage_and_rejects_damaged_or_outdated_ones() {
    let (fixtures, random) = ([(); 2].map(|()| Fixture::with_small_packs()), &mut StdRng::seed_from_u64(1));
    let storages = fixtures.each_ref().map(Fixture::open_storage);
    let [source, target] = storages.each_ref().map(|storage| storage.open_objects(&REPOSITORY));
    let main = Revision::default().push_commits(&source, 200, random);
    let branch = main.push_commits(&source, 50, random);
    source.pack_objects(main.to_default_branch()).unwrap();
    let offers = source.offer_resumable_packs().unwrap();
    let download_pack = |index: usize, damage_bytes: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = Vec::new();
        source.send_pack_files(&offers[index], &mut bytes)?;
        damage_bytes(&mut bytes);
        target.receive_pack_files(offers[index].clone(), &mut &bytes[..])
    };
    assert!(download_pack(0, &|bytes| bytes[100] ^= 1).is_err());
    assert!(download_pack(0, &|bytes| *bytes.iter_mut().nth_back(100).unwrap() ^= 1).is_err());
    assert!(download_pack(0, &|bytes| _ = bytes.pop()).is_err());

    let copy_pack = |installed, index| target.install_pack(download_pack(index, &|_| ())?, installed);
    let installed = copy_pack(Default::default(), 0).unwrap();
    storages[1].collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert!(copy_pack(installed, 1).is_err());

    copy_pack(Default::default(), 0).unwrap();
    assert!(target.find_installed_packs(&offers[1..]).unwrap().is_none());
    assert!(target.find_installed_packs(&source.offer_packs().unwrap()).unwrap().is_none());
    let installed = target.find_installed_packs(&offers).unwrap().unwrap();
    (1..offers.len()).try_fold(installed, copy_pack).unwrap();
    assert_eq!(check_segments(&target), check_segments(&source));
    assert_eq!(read_closure(&target, &[branch.get_oid()]).len(), count_objects(&storages[1]));
    storages[1].scrub_all().unwrap();
    storages[0].collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert!(download_pack(0, &|_| ()).is_err());
    fixtures.iter().for_each(Fixture::assert_healthy);
}

#[test]
fn frees_an_upload_of_objects_that_are_already_packed() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    (0..90).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, 1000)));
    let measure_bytes = || {
        storage.compact_data_files().unwrap();
        (storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes, fixture.get_size("data"))
    };
    let insert_and_pack = || {
        store.insert_duplicates(builder.build_pack()).unwrap();
        store.pack_objects(None).unwrap();
        measure_bytes()
    };
    let expected = insert_and_pack();
    store.insert_pack(builder.build_file_pack(&storage)).unwrap();
    assert_eq!(measure_bytes(), expected);
    assert_eq!(insert_and_pack(), expected);
}

#[test]
fn keeps_garbage_that_is_pinned_while_its_pack_is_rewritten() {
    type Callback = Box<dyn FnOnce() + Send>;
    let (mut fixture, on_write) = (Fixture::with_small_packs(), Arc::new(Mutex::new(None::<Callback>)));
    let callback = on_write.clone();
    fixture.options.measure_space = Arc::new(move |_| {
        callback.lock().take().into_iter().for_each(|callback| callback());
        Ok((1 << 40, 1 << 40))
    });
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let root = builder.add_blob(&generate_bytes(100, 3 << 20));
    let blobs: Vec<_> = (0..10).map(|seed| builder.add_blob(&generate_bytes(seed, 10))).collect();
    let tree = builder.add_tree(&blobs[..3], &[]);
    store.insert_pack(builder.build_pack()).unwrap();
    store.pack_objects(None).unwrap();
    let pinning_store = store.clone();
    *on_write.lock() = Some(Box::new(move || assert!(pinning_store.touch_objects(&[tree]).unwrap())));
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(vec![root])).unwrap(), 7);
    assert_eq!((read_closure(&store, &[root, tree]).len(), store.offer_packs().unwrap().len()), (5, 2));
}

#[test]
fn packs_no_object_without_its_links_while_others_arrive() {
    let mut fixture = Fixture::with_checkpoints();
    (fixture.options.segment_bytes, fixture.options.data_file_bytes) = (4 << 20, u64::MAX);
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let insert_tree = |seed: u64| {
        let mut builder = PackBuilder::default();
        let blob = builder.add_blob(&seed.to_le_bytes());
        let tree = builder.add_tree(&[blob], &[]);
        store.insert_pack(builder.build_pack()).unwrap();
        [tree, blob]
    };
    let packed_oid = (0..20_000).map(insert_tree).collect::<Vec<_>>()[0][0];
    index_all_records(&storage);
    let pairs: Vec<_> = std::thread::scope(|scope| {
        let packer = scope.spawn(|| store.pack_objects(None).unwrap());
        let seeds = (20_000..50_000).inspect(|_| std::thread::sleep(Duration::from_micros(20)));
        seeds.take_while(|_| !packer.is_finished()).map(insert_tree).collect()
    });
    let find_file = |oid| store.find_entry(&oid).unwrap().unwrap().file;
    for pair in pairs {
        assert_ne!(pair.map(|oid| find_file(oid) == find_file(packed_oid)), [true, false]);
    }
}

#[test]
fn counts_an_object_once_after_a_segment_has_copied_it_from_a_branch_pack() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let count_blobs = || storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes / 100_000;
    let contents = |seeds: std::ops::Range<u64>| seeds.map(|seed| generate_bytes(seed, 100_000));
    let pack_blobs = |seeds| {
        let oids: Vec<_> = contents(seeds).map(|content| insert_blob(&store, &content)).collect();
        store.pack_objects(None).unwrap();
        oids
    };
    let tip = insert_versions(&store, contents(0..10));
    store.pack_objects(None).unwrap();
    store.pack_objects(Some((RefName::from_trusted("refs/heads/main"), tip))).unwrap();
    assert_eq!(count_blobs(), 10);
    let roots = [vec![tip], pack_blobs(10..55)].concat();
    assert_eq!((store.offer_packs().unwrap().len(), count_blobs()), (2, 55));
    storage.collect_garbage(&REPOSITORY, || Ok(roots)).unwrap();
    assert_eq!(count_blobs(), 55);
}

const LARGE_BLOB_BYTES: usize = 100_000;

fn count_large_blobs(storage: &Storage) -> u64 {
    storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes / LARGE_BLOB_BYTES as u64
}

/// Stores 10 large blobs both in a branch pack and in a segment, and returns the tip of that segment.
fn promote_large_blobs(store: &ObjectStore) -> ObjectId {
    let tip = insert_versions(store, (0..10).map(|seed| generate_bytes(seed, LARGE_BLOB_BYTES)));
    store.pack_objects(None).unwrap();
    store.pack_objects(Some((RefName::from_trusted("refs/heads/main"), tip))).unwrap();
    tip
}

#[test]
fn counts_a_promoted_object_once_after_the_demotion_of_its_segment() {
    // Each pack has 30 objects, so only the larger limit permits a merge.
    for max_object_count in [40, 100] {
        let mut fixture = Fixture::with_small_packs();
        fixture.options.packing.max_size.object_count = max_object_count;
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        let old_tip = promote_large_blobs(&store);
        let new_tip = pack_versions(&store, (10..20).map(|seed| generate_bytes(seed, LARGE_BLOB_BYTES)));
        assert_eq!(count_large_blobs(&storage), 20, "max_object_count={max_object_count}");
        for tip in [old_tip, new_tip, old_tip] {
            store.pack_objects(Some((RefName::from_trusted("refs/heads/main"), tip))).unwrap();
            assert_eq!(count_large_blobs(&storage), 20, "max_object_count={max_object_count}");
        }
        storage.collect_garbage(&REPOSITORY, || Ok(vec![new_tip])).unwrap();
        assert_eq!(count_large_blobs(&storage), 10, "max_object_count={max_object_count}");
    }
}

#[test]
fn counts_a_promoted_object_once_in_a_copy_of_the_packs() {
    let fixtures = [(); 2].map(|()| Fixture::with_small_packs());
    let storages = fixtures.each_ref().map(Fixture::open_storage);
    let [source, target] = storages.each_ref().map(|storage| storage.open_objects(&REPOSITORY));
    promote_large_blobs(&source);
    let copy_pack = |installed, offer| {
        let mut bytes = Vec::new();
        source.send_pack_files(&offer, &mut bytes)?;
        target.install_pack(target.receive_pack_files(offer, &mut &bytes[..])?, installed)
    };
    source.offer_packs().unwrap().into_iter().try_fold(Default::default(), copy_pack).unwrap();
    assert_eq!(count_large_blobs(&storages[1]), 10);
}

#[test]
fn reads_the_logged_duplicate_of_a_packed_object_with_undetected_damage() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let (store, content) = (storage.open_objects(&REPOSITORY), generate_bytes(1, 1000));
    pack_versions(&store, (0..10).map(|seed| generate_bytes(seed, 1000)));
    let entry = store.find_entry(&hash_blob(&content)).unwrap().unwrap();
    flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 100);
    assert_eq!(read_blob(&store, &insert_blob(&store, &content)).unwrap(), content);
}

#[test]
fn keeps_the_depth_of_a_logged_delta_whose_whole_base_duplicates_a_packed_delta() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let (store, base_content) = (storage.open_objects(&REPOSITORY), generate_bytes(1, 1005));
    pack_versions(&store, (1000..1010).map(|length| generate_bytes(1, length)));
    let get_base_depth = || store.find_base(&hash_blob(&base_content)).unwrap().unwrap().header.get_depth();
    assert_ne!(get_base_depth(), 0);
    let mut builder = PackBuilder::default();
    builder.add_blob(&base_content);
    builder.add_blob_delta(&base_content, &generate_bytes(1, 1100));
    store.insert_pack(builder.build_pack()).unwrap();
    assert_eq!(get_base_depth(), 0);
}

#[test]
fn admits_a_logged_pack_under_a_size_limit_while_a_pack_index_is_damaged() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    pack_versions(&store, (1..9).map(|seed| generate_bytes(seed, 100)));
    let index_file = store.get_packed_history().unwrap().unwrap().get_segments()[0].id + 1;
    flip_byte(&fixture.get_path(&format!("data/{index_file}")), 20);
    let mut builder = PackBuilder::default();
    let oid = builder.add_blob(b"content");
    store.find_entry(&oid).unwrap_err();
    store.insert_pushed_pack(builder.build_pack(), Some(1 << 20)).unwrap();
    assert_eq!(read_blob(&store, &oid).unwrap(), b"content");
}

/// Shows the open bug B261.
#[test]
#[should_panic(expected = "the packing waits for the end of the collection")]
fn packs_a_repository_during_its_collection() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&store, 10, &mut StdRng::seed_from_u64(1));
    index_all_records(&storage);
    wait_until("packing is due", || storage.list_due_packings() == [REPOSITORY]);
    let mut packed_branch = None;
    let get_roots = || {
        store.try_run_due_packing(main.to_default_branch())?;
        packed_branch = store.get_packed_branch()?;
        Ok(vec![main.get_oid()])
    };
    storage.collect_garbage(&REPOSITORY, get_roots).unwrap();
    assert!(packed_branch.is_some(), "the packing waits for the end of the collection");
}

/// One task packs all repositories of a node, so it must not wait for the collection of one of them (B261).
#[test]
fn postpones_a_due_packing_while_its_repository_is_collected() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&store, 10, &mut StdRng::seed_from_u64(1));
    index_all_records(&storage);
    wait_until("packing is due", || storage.list_due_packings() == [REPOSITORY]);
    std::thread::scope(|scope| {
        let get_roots = || {
            let packing = scope.spawn(|| store.try_run_due_packing(main.to_default_branch()));
            wait_until("try_run_due_packing returns during the collection", || packing.is_finished());
            packing.join().unwrap().map(|()| vec![main.get_oid()])
        };
        storage.collect_garbage(&REPOSITORY, get_roots).unwrap();
    });
    assert_eq!(storage.list_due_packings(), [REPOSITORY]);
    store.try_run_due_packing(main.to_default_branch()).unwrap();
    assert_eq!(check_segments(&store).last(), main.commit.as_ref());
}

#[test]
fn postpones_a_due_packing_if_a_collection_begins_between_its_steps() {
    // The lock is not fair, so the packing may take it again before the collection.
    (0..10).for_each(|_| collect_during_packing());
}

fn collect_during_packing() {
    let (mut fixture, is_in_step) = (Fixture::with_small_packs(), Arc::new(AtomicBool::new(false)));
    let callback_flag = is_in_step.clone();
    // The first step of the packing holds its lock until the collection waits for it.
    fixture.options.measure_space = Arc::new(move |_| {
        if std::thread::current().name() == Some("packing") && !callback_flag.swap(true, Ordering::SeqCst) {
            std::thread::sleep(Duration::from_millis(100));
        }
        // Below the watermark, each write measures the space.
        Ok((23 << 20, 64 << 20))
    });
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&store, 10, &mut StdRng::seed_from_u64(1));
    index_all_records(&storage);
    wait_until("packing is due", || storage.list_due_packings() == [REPOSITORY]);
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("packing".into());
        let packing =
            builder.spawn_scoped(scope, || store.try_run_due_packing(main.to_default_branch())).unwrap();
        wait_until("the packing writes a file", || is_in_step.load(Ordering::SeqCst));
        let get_roots = || {
            wait_until("try_run_due_packing returns during the collection", || packing.is_finished());
            Ok(vec![main.get_oid()])
        };
        storage.collect_garbage(&REPOSITORY, get_roots).unwrap();
        packing.join().unwrap().unwrap();
    });
    if storage.list_due_packings() == [REPOSITORY] {
        store.try_run_due_packing(main.to_default_branch()).unwrap();
    }
    assert_eq!(check_segments(&store).last(), main.commit.as_ref());
}

/// Stores a child of `parent` with 20 new directories of 30 new files and one subdirectory that they share.
fn insert_large_commit(store: &ObjectStore, parent: Option<ObjectId>, seed: u64) -> ObjectId {
    let (mut builder, mut seeds) = (PackBuilder::default(), seed * 1000..);
    let mut add_directory = |builder: &mut PackBuilder, trees: &[ObjectId]| {
        let blobs = seeds.by_ref().take(30).map(|seed| builder.add_blob(&generate_bytes(seed, 20)));
        let blobs: Vec<_> = blobs.collect();
        builder.add_tree(&blobs, trees)
    };
    let shared_tree = add_directory(&mut builder, &[]);
    let trees: Vec<_> = (0..20).map(|_| add_directory(&mut builder, &[shared_tree])).collect();
    let tree = builder.add_tree(&[], &trees);
    let author =
        Signature { name: "a".into(), email: "a@example.com".into(), unix_seconds: 1, utc_offset_minutes: 0 };
    let commit = encode_commit(&tree, parent.as_slice(), &author, &author, b"");
    let commit = builder.add_object(ObjectKind::Commit, &commit);
    store.insert_pack(builder.build_pack()).unwrap();
    commit
}

#[test]
fn divides_a_large_commit_into_packs_that_are_closed_under_links() {
    for is_default_branch in [true, false] {
        let (fixture, copy_fixture) = (Fixture::with_small_packs(), Fixture::with_small_packs());
        let (storage, copy_storage) = (fixture.open_storage(), copy_fixture.open_storage());
        let (store, copy) = (storage.open_objects(&REPOSITORY), copy_storage.open_objects(&REPOSITORY));
        let first = insert_large_commit(&store, None, 1);
        let tip = insert_large_commit(&store, Some(first), 2);
        let build_branch = |oid| is_default_branch.then_some((RefName::from_trusted("refs/heads/main"), oid));
        store.pack_objects(build_branch(tip)).unwrap();
        let (offers, oids) = (store.offer_packs().unwrap(), read_closure(&store, &[tip]));
        let counts: Vec<_> = offers.iter().map(|offer| offer.count_objects()).collect();
        assert!(counts.iter().all(|count| *count <= 150), "counts={counts:?}");
        assert_eq!(counts.iter().sum::<u64>(), oids.len() as u64);
        let tips = offers.iter().filter_map(|offer| offer.get_tip()).filter(|tip| oids.contains_key(tip));
        assert_eq!(Vec::from_iter(tips), if is_default_branch { vec![first, tip] } else { Vec::new() });

        check_segments(&store);

        let mut installed = Default::default();
        for offer in offers {
            let mut files = Vec::new();
            store.send_pack_files(&offer, &mut files).unwrap();
            installed = copy
                .install_pack(copy.receive_pack_files(offer, &mut &files[..]).unwrap(), installed)
                .unwrap();
            let stored_oids = oids.keys().copied().filter(|oid| copy.find_entry(oid).unwrap().is_some());
            read_closure(&copy, &Vec::from_iter(stored_oids));
        }

        // A forced update demotes the partial segments of the commit that it removes.
        store.pack_objects(build_branch(first)).unwrap();
        storage.collect_garbage(&REPOSITORY, || Ok(vec![first])).unwrap();
        assert_eq!(count_objects(&storage), read_closure(&store, &[first]).len());
        fixture.assert_healthy();
    }
}

#[test]
fn divides_a_large_commit_only_if_all_of_its_packs_fit() {
    for is_default_branch in [true, false] {
        let mut fixture = Fixture::with_small_packs();
        let set_available_bytes = fixture.simulate_free_space();
        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        let tip = insert_large_commit(&store, None, 1);
        let branch = is_default_branch.then_some((RefName::from_trusted("refs/heads/main"), tip));
        index_all_records(&storage);
        // Packing needs the reserve and twice the size of the copy.
        let commit_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes;
        let required_bytes = (8 << 20) + 2 * commit_bytes;
        set_available_bytes(&storage, required_bytes - 1);
        let error = store.pack_objects(branch.clone()).unwrap_err();
        assert_eq!((error.kind(), list_pack_files(&fixture).len()), (std::io::ErrorKind::StorageFull, 0));

        if is_default_branch {
            // An object that the commit does not reach needs no space.
            insert_blob(&store, &generate_bytes(0, 100_000));
        }
        // The headers and indexes take less than the objects of this commit.
        set_available_bytes(&storage, required_bytes + commit_bytes);
        store.pack_objects(branch).unwrap();
        assert!(list_pack_files(&fixture).len() > 1);
        assert_eq!(check_segments(&store), Vec::from_iter(is_default_branch.then_some(tip)));
        fixture.assert_healthy();
    }
}

#[test]
fn reader_keeps_each_of_many_files_that_one_packing_replaces() {
    let mut fixture = Fixture::new();
    fixture.options.packing.min_size.object_count = 8;
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let base = generate_bytes(0, 9000);
    let contents = (0..300u32).map(|index| [&base[..], &index.to_be_bytes()].concat());
    let insert_file = |content: Vec<u8>| {
        let mut builder = PackBuilder::default();
        let oid = builder.add_blob(&content);
        store.insert_pack(builder.build_file_pack(&storage)).unwrap();
        store.find_entry(&oid).unwrap().unwrap()
    };
    let entries: Vec<_> = contents.clone().map(insert_file).collect();
    let pin = store.pin_objects(&[]).unwrap();
    // The segment stores the versions as deltas, so a reader cannot continue there.
    pack_versions(&store, contents);
    let has_file = |index: usize| fixture.get_path(&format!("data/{}", entries[index].file)).exists();
    wait_until("the background compaction deletes a file", || !has_file(0));
    // This waits for the end of that compaction.
    storage.erase_dead_bytes(&[]).unwrap();
    let read_entries =
        || entries.iter().for_each(|entry| store.read_entry(entry, 0, &mut [0; 9000]).unwrap());
    read_entries();
    assert!(has_file(299));
    storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
    assert!(!has_file(299));
    read_entries();
    drop(pin);
    fixture.assert_healthy();
}
