//! The bytes of removed objects leave every file.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use refquorum_git::EntrySource;
use refquorum_storage::Storage;
use refquorum_types::ObjectId;

use crate::fixture::*;

const PIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns incompressible content, which zlib stores verbatim.
fn generate_secret(seed: u64) -> Vec<u8> {
    generate_bytes(u64::MAX - seed, 2000)
}

/// A frame header can split the content, so either of two samples counts.
fn find_files(fixture: &Fixture, content: &[u8]) -> Vec<PathBuf> {
    let has_sample = |bytes: Vec<u8>| {
        bytes.windows(16).any(|window| window == &content[100..116] || window == &content[1000..1016])
    };
    fixture.list_files("").into_iter().filter(|path| std::fs::read(path).is_ok_and(has_sample)).collect()
}

fn erase_garbage(storage: &Storage, roots: &[ObjectId]) {
    storage.collect_all_garbage(&REPOSITORY, || Ok(Vec::from(roots)), PIN_TIMEOUT).unwrap();
    storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
}

#[test]
fn erases_every_copy_of_an_object_that_an_earlier_run_removed() {
    for bypasses_log in [false, true] {
        let (fixture, secret) = (Fixture::with_checkpoints().bypass_log_if(bypasses_log), generate_secret(0));
        let (storage, mut roots) = (fixture.open_storage(), Vec::new());
        // All copies but the first are duplicates, which have no entry in the index.
        for seed in 0..40 {
            let mut builder = PackBuilder::default();
            builder.add_blob(&secret);
            roots.push(builder.add_blob(&generate_bytes(seed, 20_000)));
            let pack = if seed % 10 == 9 { builder.build_file_pack(&storage) } else { builder.build_pack() };
            storage.open_objects(&REPOSITORY).insert_pack(pack).unwrap();
            index_all_records(&storage);
        }
        assert_eq!(storage.collect_and_compact_garbage(&REPOSITORY, || Ok(roots.clone())).unwrap(), 1);
        drop(storage);
        let paths = find_files(&fixture, &secret);
        let is_in_directory = |name| paths.iter().any(|path| path.starts_with(fixture.get_path(name)));
        assert_eq!((is_in_directory("data"), is_in_directory("log")), (true, !bypasses_log));

        let storage = fixture.open_storage();
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        assert_eq!(find_files(&fixture, &secret), [] as [PathBuf; 0], "bypasses_log={bypasses_log}");

        drop(storage);
        let storage = fixture.open_storage();
        for (seed, oid) in (0..).zip(&roots) {
            assert_eq!(
                read_blob(&storage.open_objects(&REPOSITORY), oid).unwrap(),
                generate_bytes(seed, 20_000)
            );
        }
        fixture.assert_healthy();
    }
}

#[test]
fn erases_a_removed_group() {
    let (fixture, secret) = (Fixture::new(), generate_secret(0));
    let storage = fixture.open_storage();
    insert_blob(&storage.open_objects(&REPOSITORY), &secret);
    let other_store = storage.open_objects(&create_repository_id(2, 2));
    let other_oid = insert_blob(&other_store, b"other");
    storage.remove_group(REPOSITORY.group).unwrap();
    assert_eq!(find_files(&fixture, &secret).len(), 2);
    storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
    assert_eq!(find_files(&fixture, &secret), [] as [PathBuf; 0]);
    assert_eq!(read_blob(&other_store, &other_oid).unwrap(), b"other");
}

#[test]
fn waits_for_a_pin_and_fails_at_the_timeout() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let pin = store.pin_objects(&[insert_blob(&store, b"secret")]).unwrap();
    let result = storage.collect_all_garbage(&REPOSITORY, || Ok(Vec::new()), Duration::from_millis(100));
    assert_eq!(result.unwrap_err().to_string(), "requests still use 1 unreachable objects after 100ms");

    let pins = parking_lot::Mutex::new(vec![Some(pin), None, None]);
    let release_pin_in_third_call = || {
        pins.lock().pop();
        Ok(Vec::new())
    };
    assert_eq!(storage.collect_all_garbage(&REPOSITORY, release_pin_in_third_call, PIN_TIMEOUT).unwrap(), 1);
}

#[test]
fn erases_while_another_repository_is_written() {
    let fixture = Fixture::with_checkpoints();
    let (storage, other_repository) = (fixture.open_storage(), create_repository_id(2, 2));
    let is_finished = AtomicBool::new(false);
    let write_blobs = || {
        let seeds = (0..2000).take_while(|_| !is_finished.load(Ordering::Relaxed));
        let write_blob = |seed| {
            index_all_records(&storage);
            insert_blob(&storage.open_objects(&other_repository), &generate_bytes(seed, 3000))
        };
        seeds.map(write_blob).collect::<Vec<_>>()
    };
    let oids = std::thread::scope(|scope| {
        let writer = scope.spawn(write_blobs);
        for seed in 0..8 {
            insert_blob(&storage.open_objects(&REPOSITORY), &generate_secret(seed));
            erase_garbage(&storage, &[]);
            assert_eq!(find_files(&fixture, &generate_secret(seed)), [] as [PathBuf; 0], "seed={seed}");
        }
        is_finished.store(true, Ordering::Relaxed);
        writer.join().unwrap()
    });
    drop(storage);
    let storage = fixture.open_storage();
    for (seed, oid) in (0..).zip(&oids) {
        assert_eq!(
            read_blob(&storage.open_objects(&other_repository), oid).unwrap(),
            generate_bytes(seed, 3000)
        );
    }
    fixture.assert_healthy();
}

#[test]
fn erases_a_packed_object_that_is_the_base_of_packed_and_young_deltas() {
    let (fixture, secret) = (Fixture::with_small_packs(), generate_secret(0));
    let storage = fixture.open_storage();
    let (store, mut roots) = (storage.open_objects(&REPOSITORY), Vec::new());
    let contents = [3000, 3001].map(|length| generate_bytes(1, length));
    let base = [&contents[1][..], &secret].concat();
    let mut pack_with_blobs = |seeds: std::ops::Range<u64>| {
        roots.extend(seeds.map(|seed| insert_blob(&store, &generate_bytes(seed, 10))));
        store.pack_objects(None).unwrap();
    };
    let insert_delta = |content: &[u8]| {
        let mut builder = PackBuilder::default();
        builder.add_blob_delta(&base, content);
        store.insert_pack(builder.build_pack()).unwrap();
    };
    let pin = store.pin_objects(&[insert_blob(&store, &base)]).unwrap();
    pack_with_blobs(0..40);
    insert_delta(&contents[0]);
    pack_with_blobs(40..50);
    insert_delta(&contents[1]);
    roots.extend(contents.iter().map(|content| hash_blob(content)));

    let error = storage.collect_all_garbage(&REPOSITORY, || Ok(roots.clone()), Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("still use 1 unreachable objects"), "error={error}");
    drop(pin);
    erase_garbage(&storage, &roots);
    assert_eq!(find_files(&fixture, &secret), [] as [PathBuf; 0]);
    contents.iter().for_each(|content| assert!(read_blob(&store, &hash_blob(content)).unwrap() == *content));
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
}

#[test]
fn erases_the_bytes_that_a_crash_left_without_a_record() {
    for is_compacted in [false, true] {
        let (fixture, secret) = (Fixture::new().bypass_log_if(true), generate_secret(0));
        let (storage, other_repository) = (fixture.open_storage(), create_repository_id(2, 2));
        let (store, content) = (storage.open_objects(&other_repository), generate_bytes(0, 2 << 20));
        let mut builder = PackBuilder::default();
        let oid = builder.add_blob(&content);
        if is_compacted {
            builder.add_blob(&generate_bytes(1, 1 << 20));
        }
        store.insert_pack(builder.build_pack()).unwrap();
        storage.collect_and_compact_garbage(&other_repository, || Ok(vec![oid])).unwrap();
        drop((store, storage));
        // A pack that bypasses the log, like the output of a compaction, reaches the file before its record.
        let [path] = &fixture.list_files("data")[..] else { panic!("is_compacted={is_compacted}") };
        std::fs::write(path, [std::fs::read(path).unwrap(), secret.clone()].concat()).unwrap();

        let storage = fixture.open_storage();
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        assert_eq!(find_files(&fixture, &secret), [] as [PathBuf; 0], "is_compacted={is_compacted}");
        assert!(read_blob(&storage.open_objects(&other_repository), &oid).unwrap() == content);
        storage.scrub_all().unwrap();
        fixture.assert_healthy();
    }
}

#[test]
fn keeps_a_replaced_file_readable_and_waits_only_if_it_has_a_removed_object() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let mut roots: Vec<_> = (0..20).map(|seed| insert_blob(&store, &generate_bytes(seed, 10))).collect();
    store.pack_objects(None).unwrap();
    let (pin, file) =
        (store.pin_objects(&roots[..1]).unwrap(), store.find_entry(&roots[0]).unwrap().unwrap().file);
    while store.find_entry(&roots[0]).unwrap().unwrap().file == file {
        // Any dead bytes of a shared file would count as those of a removed object.
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        let first_seed = roots.len() as u64;
        assert!(first_seed < 200, "the pack in file={file} is not merged");
        roots
            .extend((first_seed..first_seed + 20).map(|seed| insert_blob(&store, &generate_bytes(seed, 10))));
        store.pack_objects(None).unwrap();
    }
    let read_file = || store.get_scanner().unwrap().read_file(file, 0, &mut [0]);
    erase_garbage(&storage, &roots);
    read_file().unwrap();
    storage.close_replaced_files(&[REPOSITORY], Duration::ZERO).unwrap();

    roots.remove(1);
    erase_garbage(&storage, &roots);
    storage.close_replaced_files(&[REPOSITORY], Duration::ZERO).unwrap_err();
    read_file().unwrap();
    drop(pin);
    storage.close_replaced_files(&[REPOSITORY], Duration::ZERO).unwrap();
    read_file().unwrap_err();
}

#[test]
fn compaction_leaves_no_copy_of_a_damaged_entry() {
    // The larger output is a file of its own, and the smaller one goes through the log.
    for kept_length in [1000, 2 << 20] {
        let (fixture, secret) = (Fixture::new(), generate_secret(0));
        let (storage, mut builder) = (fixture.open_storage(), PackBuilder::default());
        let kept = generate_bytes(0, kept_length);
        let (secret_oid, kept_oid) = (builder.add_blob(&secret), builder.add_blob(&kept));
        builder.add_blob(b"garbage");
        let store = storage.open_objects(&REPOSITORY);
        store.insert_pack(builder.build_file_pack(&storage)).unwrap();
        storage.collect_garbage(&REPOSITORY, || Ok(vec![secret_oid, kept_oid])).unwrap();
        let entry = store.find_entry(&secret_oid).unwrap().unwrap();
        flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 500);
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap_err();

        erase_garbage(&storage, &[kept_oid]);
        assert_eq!(find_files(&fixture, &secret), [] as [PathBuf; 0], "kept_length={kept_length}");
        assert!(read_blob(&store, &kept_oid).unwrap() == kept);
    }
}

#[test]
fn repeats_an_erasure_after_a_crash_that_left_the_log_partly_zeroed() {
    let (fixture, secret) = (Fixture::with_checkpoints(), generate_secret(0));
    let storage = fixture.open_storage();
    let (store, mut roots) = (storage.open_objects(&REPOSITORY), Vec::new());
    for seed in 0..40 {
        let mut builder = PackBuilder::default();
        builder.add_blob(&secret);
        roots.push(builder.add_blob(&generate_bytes(seed, 10_000)));
        store.insert_pack(builder.build_pack()).unwrap();
        index_all_records(&storage);
    }
    storage.collect_all_garbage(&REPOSITORY, || Ok(roots.clone()), PIN_TIMEOUT).unwrap();
    let segments = fixture.list_files("log").into_iter();
    let old_segments: Vec<_> = segments.filter_map(|path| Some((std::fs::read(&path).ok()?, path))).collect();
    storage.erase_dead_bytes(&[REPOSITORY]).unwrap();

    // The blocks of an unsynced write reach the disk in any order, so each image keeps another subset of the old ones.
    for (period, remainder) in [(1, 0), (2, 0), (2, 1), (3, 2)] {
        let image = fixture.copy_directory();
        for (old_bytes, path) in &old_segments {
            let path = image.get_path("log").join(path.file_name().unwrap());
            let Ok(mut bytes) = std::fs::read(&path) else { continue };
            if bytes.iter().all(|byte| *byte == 0) {
                let blocks =
                    bytes.chunks_mut(4096).zip(old_bytes.chunks(4096)).skip(remainder).step_by(period);
                blocks.for_each(|(block, old_block)| block.copy_from_slice(old_block));
                std::fs::write(&path, bytes).unwrap();
            }
        }
        assert!(period > 1 || !find_files(&image, &secret).is_empty(), "no zeroed segment had the secret");
        let storage = image.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        assert!(
            (0..)
                .zip(&roots)
                .all(|(seed, oid)| read_blob(&store, oid).unwrap() == generate_bytes(seed, 10_000))
        );
        assert!(store.find_entry(&hash_blob(&secret)).unwrap().is_none());
        storage.erase_dead_bytes(&[REPOSITORY]).unwrap();
        assert_eq!(find_files(&image, &secret), [] as [PathBuf; 0], "period={period}, remainder={remainder}");
        image.assert_healthy();
    }
}
