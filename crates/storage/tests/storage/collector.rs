//! Collection and compaction, alone and against concurrent pushes and reads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_git::EntrySource;
use refquorum_storage::InsertError;
use refquorum_types::ObjectId;

use crate::fixture::*;

#[test]
fn keeps_what_roots_pins_and_touches_reach() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let trees = [0, 1, 2, 3, 4].map(|seed| {
        let mut builder = PackBuilder::default();
        let blob = builder.add_blob(&generate_bytes(seed, 100));
        let tree = builder.add_tree(&[blob], &[]);
        store.insert_pack(builder.build_pack()).unwrap();
        tree
    });
    let pin = store.pin_objects(&trees[1..2]).unwrap();
    let mut builder = PackBuilder::default();
    let late_tree = builder.add_tree(&[], &trees[3..4]);
    let get_roots = || {
        assert!(store.touch_objects(&trees[2..3]).unwrap());
        store.insert_pack(builder.build_pack()).unwrap();
        Ok(vec![trees[0], hash_blob(b"absent")])
    };
    assert_eq!(storage.collect_garbage(&REPOSITORY, get_roots).unwrap(), 2);
    assert_eq!(assert_closure(&store, &[trees[0], trees[1], trees[2], late_tree]), 9);
    assert!(!store.touch_objects(&trees[4..]).unwrap());

    drop(pin);
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(vec![trees[0]])).unwrap(), 7);
    let oid = insert_blob(&store, &generate_bytes(4, 100));
    assert_eq!(read_blob(&store, &oid).unwrap(), generate_bytes(4, 100));
    storage.close_storage();
    let storage = fixture.open_storage();
    assert_eq!(assert_closure(&storage.open_objects(&REPOSITORY), &[trees[0], oid]), 3);
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 3);
}

#[test]
fn counts_the_bytes_stored_during_a_collection_towards_the_next() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let old_oid = insert_blob(&store, &generate_bytes(1, 10_000));
    let get_roots = || Ok(vec![old_oid, insert_blob(&store, &generate_bytes(2, 1000))]);
    assert_eq!(storage.collect_garbage(&REPOSITORY, get_roots).unwrap(), 0);
    let added_bytes = storage.get_object_usage(&REPOSITORY).unwrap().added_bytes;
    assert!((1000..1100).contains(&added_bytes), "added_bytes={added_bytes}");
}

/// The census keeps 4 bytes of each oid in memory. The oids here are arbitrary, because the storage trusts them.
#[test]
fn distinguishes_oids_that_share_their_first_bytes() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let oids = [1, 2, 3, 4, 5].map(|byte| ObjectId::from_bytes_or_panic(&[&[7; 19][..], &[byte]].concat()));
    let insert_object = |oid: ObjectId| {
        let mut builder = PackBuilder::default();
        builder.add_blob(oid.as_bytes());
        let mut pack = builder.build_pack();
        pack.manifest.entries[0].oid = oid;
        store.insert_pack(pack).unwrap()
    };
    oids[..4].iter().for_each(|oid| drop(insert_object(*oid)));
    let _pin = store.pin_objects(&[oids[3], oids[4]]).unwrap();
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(vec![oids[1], oids[4]])).unwrap(), 2);
    assert_eq!(store.pin_objects(&oids).unwrap().get_missing(), [oids[0], oids[2], oids[4]]);
}

#[test]
fn rewrites_a_delta_whose_base_is_garbage() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let base = generate_bytes(1, 200_000);
    let mut builder = PackBuilder::default();
    builder.add_blob(&base);
    builder.add_blob_delta(&base, &base[..100_000]);
    let oid = builder.add_blob_delta(&base[..100_000], &base[..5000]);
    store.insert_pack(builder.build_pack()).unwrap();
    let _pin = store.pin_objects(&[oid]).unwrap();
    let old_entry = store.find_entry(&oid).unwrap().unwrap();

    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap(), 2);
    storage.compact_data_files().unwrap();
    assert_eq!(read_blob(&store, &oid).unwrap(), base[..5000]);
    assert!(fixture.get_size("data") < 6000);
    let mut old_stream = vec![0; old_entry.header.compressed_size as usize];
    store.read_entry(&old_entry, 0, &mut old_stream).unwrap();
    assert_eq!(crc32fast::hash(&old_stream), old_entry.header.crc32);
    fixture.assert_healthy();
}

#[test]
fn frees_garbage_while_old_entries_stay_readable() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let mut oids: Vec<_> = (0..100).map(|seed| insert_blob(&store, &generate_bytes(seed, 10_000))).collect();
    let mut builder = PackBuilder::default();
    oids.extend([100, 101].map(|seed| builder.add_blob(&generate_bytes(seed, 2_000_000))));
    store.insert_pack(builder.build_file_pack(&storage)).unwrap();
    let roots: Vec<_> = oids.into_iter().step_by(2).collect();
    let old_entries: Vec<_> = roots.iter().map(|oid| store.find_entry(oid).unwrap().unwrap()).collect();

    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(roots)).unwrap(), 51);
    let live_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes;
    wait_until("only live bytes remain", || fixture.get_size("data") == live_bytes);
    for entry in old_entries {
        assert_ne!(store.find_entry(&entry.oid).unwrap().unwrap().file, entry.file);
        let mut stream = vec![0; entry.header.compressed_size as usize];
        store.read_entry(&entry, 0, &mut stream).unwrap();
        assert_eq!(crc32fast::hash(&stream), entry.header.crc32);
    }
    fixture.assert_healthy();
}

#[test]
fn keeps_the_store_closed_between_deletion_batches() {
    let mut fixture = Fixture::new();
    fixture.options.deletion_batch_length = 2;
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let mut trees = Vec::new();
    for seed in 0..300 {
        let (mut builder, base) = (PackBuilder::default(), generate_bytes(seed, 200));
        builder.add_blob(&base);
        let blob = builder.add_blob_delta(&base, &base[..150]);
        let parent = trees.last().map(|(tree, _)| *tree).filter(|_| seed % 3 != 0);
        trees.push((builder.add_tree(&[blob], parent.as_slice()), blob));
        store.insert_pack(builder.build_pack()).unwrap();
    }
    let pins = std::thread::scope(|scope| {
        let collector = scope.spawn(|| storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap());
        wait_until("the first batch is deleted", || storage.get_statistics().removed_object_count > 0);
        let pins: Vec<_> = trees.iter().map(|(tree, _)| store.pin_objects(&[*tree]).unwrap()).collect();
        assert!(collector.join().unwrap() > 0);
        pins
    });
    for ((tree, blob), _) in trees.iter().zip(&pins).filter(|(_, pin)| pin.is_complete()) {
        assert_closure(&store, &[*tree]);
        assert_eq!(read_blob(&store, blob).unwrap().len(), 150);
    }
    drop(pins);
    storage.collect_and_compact_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap();
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 0);
    wait_until("the data files are deleted", || fixture.get_size("data") == 0);
    fixture.assert_healthy();
}

#[test]
fn requested_compaction_frees_a_small_share_of_a_file_before_it_returns() {
    let mut fixture = Fixture::new();
    fixture.options.data_file_bytes = 64 << 20;
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let oids: Vec<_> = (0..300).map(|seed| insert_blob(&store, &generate_bytes(seed, 5000))).collect();
    assert_eq!(storage.collect_and_compact_garbage(&REPOSITORY, || Ok(oids[20..].to_vec())).unwrap(), 20);
    assert_eq!(fixture.get_size("data"), storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes);
    (20..300).for_each(|seed| {
        assert_eq!(read_blob(&store, &oids[seed]).unwrap(), generate_bytes(seed as u64, 5000))
    });
}

#[test]
fn keeps_a_collection_scheduled_until_an_unreferenced_pack_is_removed() {
    let mut fixture = Fixture::new();
    fixture.options.unreferenced_object_lifetime = Duration::ZERO;
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let count_due_collections = || storage.list_due_collections(SystemTime::now(), None, 10).unwrap().len();
    let pin = store.pin_objects(&[insert_blob(&store, b"rejected")]).unwrap();
    index_all_records(&storage);
    assert_eq!(count_due_collections(), 1);
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap(), 0);
    assert_eq!(count_due_collections(), 1);
    drop(pin);
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(Vec::new())).unwrap(), 1);
    assert_eq!(count_due_collections(), 0);
}

/// Each push links to a tree that may be garbage, and has a delta on a blob that is garbage once it commits.
#[test]
fn loses_nothing_reachable_under_concurrent_pushes() {
    const PUSHER_COUNT: usize = 4;
    let mut fixture = Fixture::with_checkpoints();
    fixture.options.checkpoint_bytes = 4 << 20;
    fixture.options.segment_bytes = 1 << 20;
    fixture.options.deletion_batch_length = 64;
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let heads = Mutex::new([None; PUSHER_COUNT]);
    let get_roots = || Ok(heads.lock().iter().flatten().copied().collect::<Vec<_>>());
    let (is_running, reuse_count) = (AtomicBool::new(true), AtomicUsize::new(0));
    let run_pusher = |pusher_index: usize| {
        let mut random = StdRng::seed_from_u64(pusher_index as u64);
        let mut old_trees = Vec::new();
        while is_running.load(Ordering::Relaxed) {
            // Few distinct contents, so that pushes duplicate objects that the collector is deleting.
            let base = generate_bytes(random.random_range(0..100), 3000);
            let content = [&base[..], &[random.random()]].concat();
            let mut builder = PackBuilder::default();
            builder.add_blob(&base);
            let blob = builder.add_blob_delta(&base, &content);
            let recent_trees = &old_trees[old_trees.len().saturating_sub(60)..];
            let reused = recent_trees.choose(&mut random).copied().filter(|_| random.random_bool(0.5));
            let tree = builder.add_tree(&[blob], reused.as_slice());
            // The sync of a file pack separates its pin from its record.
            let pack =
                if pusher_index == 0 { builder.build_file_pack(&storage) } else { builder.build_pack() };
            let pin = match store.insert_pack(pack) {
                Err(InsertError::MissingPrerequisites(_)) => continue,
                result => result.unwrap(),
            };
            heads.lock()[pusher_index] = Some(tree);
            drop(pin);
            reuse_count.fetch_add(reused.iter().len(), Ordering::Relaxed);
            old_trees.push(tree);
            assert_closure(&store, &[tree]);
            assert!(read_blob(&store, &blob).unwrap() == content);
            if old_trees.len() % 4 == 0 {
                index_all_records(&storage);
            }
        }
    };
    std::thread::scope(|scope| {
        (0..PUSHER_COUNT).for_each(|pusher_index| _ = scope.spawn(move || run_pusher(pusher_index)));
        scope.spawn(|| {
            while is_running.load(Ordering::Relaxed) {
                storage.compact_data_files().unwrap();
            }
        });
        let collect_repeatedly =
            || (0..100).try_for_each(|_| storage.collect_garbage(&REPOSITORY, get_roots).map(drop));
        let result = scope.spawn(collect_repeatedly).join();
        is_running.store(false, Ordering::Relaxed);
        result.unwrap().unwrap();
    });
    assert!(reuse_count.into_inner() > 0 && storage.get_statistics().removed_object_count > 0);
    storage.collect_garbage(&REPOSITORY, get_roots).unwrap();
    let object_count = storage.get_object_usage(&REPOSITORY).unwrap().object_count;
    assert_eq!(assert_closure(&store, &get_roots().unwrap()) as u64, object_count);
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
}
