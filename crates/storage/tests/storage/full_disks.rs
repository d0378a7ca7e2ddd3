//! The space that deletions and collections need.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use refquorum_git::{EntrySource, ObjectKind};
use refquorum_types::RefName;

use crate::fixture::*;

#[test]
fn bounds_the_log_while_small_records_are_synced_one_by_one() {
    let fixture = Fixture::with_checkpoints();
    let storage = fixture.open_storage();
    // Each takes a frame of 4 KiB.
    (0..600)
        .for_each(|_| storage.block_until_indexed(put_state(&storage, &REPOSITORY, b"key", b"")).unwrap());
    let log_bytes = storage.get_statistics().log_bytes;
    assert!(log_bytes <= 8 * fixture.options.checkpoint_bytes, "log_bytes={log_bytes}");
}

#[test]
fn collection_frees_a_file_whose_live_entries_do_not_fit_beside_it() {
    let (mut fixture, quota_bytes) = (Fixture::new(), Arc::new(AtomicU64::new(1 << 30)));
    let directories = ["data", "spool"].map(|name| fixture.get_path(name));
    let measure_used_bytes = move || -> u64 {
        let entries = directories.iter().flat_map(|directory| directory.read_dir().unwrap());
        entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|metadata| 512 * metadata.blocks()).sum()
    };
    let (quota, measure) = (quota_bytes.clone(), measure_used_bytes.clone());
    // The reserve is 8 MiB, of which a collection leaves 2 MiB.
    fixture.options.measure_space =
        Arc::new(move |_| Ok((quota.load(Ordering::SeqCst).saturating_sub(measure()), 64 << 20)));
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let contents: Vec<_> = (0..16).map(|seed| generate_bytes(seed, 500_000)).collect();
    let blobs: Vec<_> = contents.iter().map(|content| builder.add_blob(content)).collect();
    store.insert_pack(builder.build_file_pack(&storage)).unwrap();
    quota_bytes.store(measure_used_bytes() + (3 << 20), Ordering::SeqCst);

    storage
        .collect_and_compact_garbage(&REPOSITORY, || Ok(blobs.iter().copied().step_by(2).collect::<Vec<_>>()))
        .unwrap();
    assert!(measure_used_bytes() < 5 << 20, "used_bytes={}", measure_used_bytes());
    assert!(
        contents.iter().step_by(2).all(|content| read_blob(&store, &hash_blob(content)).unwrap() == *content)
    );
    fixture.assert_healthy();
}

#[test]
fn collection_stores_one_whole_object_for_the_deltas_of_a_removed_base() {
    for is_packed in [false, true] {
        let fixture = Fixture::with_small_packs();
        let storage = fixture.open_storage();
        let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
        let base = generate_bytes(0, 50_000);
        builder.add_blob(&base);
        let contents: Vec<_> =
            (1..30).map(|seed| [base.clone(), generate_bytes(seed, 20)].concat()).collect();
        let oids: Vec<_> = contents.iter().map(|content| builder.add_blob_delta(&base, content)).collect();
        store.insert_pack(builder.build_pack()).unwrap();
        if is_packed {
            store.pack_objects(None).unwrap();
        }
        assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(oids.clone())).unwrap(), 1);
        let stored_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes;
        assert!(stored_bytes < 60_000, "is_packed={is_packed}, stored_bytes={stored_bytes}");
        assert!(oids.iter().zip(&contents).all(|(oid, content)| read_blob(&store, oid).unwrap() == *content));
    }
}

#[test]
fn deallocation_gives_no_zeros_to_the_reader_of_a_packed_object() {
    for is_pinned in [true, false] {
        let (mut fixture, available_bytes) = (Fixture::with_small_packs(), Arc::new(AtomicU64::new(1 << 30)));
        let measured_bytes = available_bytes.clone();
        fixture.options.measure_space =
            Arc::new(move |_| Ok((measured_bytes.load(Ordering::SeqCst), 64 << 20)));
        let storage = fixture.open_storage();
        let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
        let blobs: Vec<_> = (0..10).map(|seed| builder.add_blob(&generate_bytes(seed, 100_000))).collect();
        let tree = builder.add_tree(&blobs, &[]);
        let commit = format!("tree {tree}\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
        let tip = builder.add_object(ObjectKind::Commit, commit.as_bytes());
        // This one stays in the file, and has no room for a copy.
        builder.add_blob(&generate_bytes(10, 100_000));
        store.insert_pack(builder.build_file_pack(&storage)).unwrap();
        let (_pin, entry) =
            (is_pinned.then(|| store.pin_objects(&[tip])), store.find_entry(&blobs[5]).unwrap().unwrap());
        let path = fixture.get_path(&format!("data/{}", entry.file));
        let file = std::fs::File::open(path).unwrap();
        let allocated_blocks = file.metadata().unwrap().blocks();

        store.pack_objects(Some((RefName::from_trusted("refs/heads/main"), tip))).unwrap();
        available_bytes.store(0, Ordering::SeqCst);
        _ = storage.compact_data_files();
        let mut stream = vec![0; entry.header.compressed_size as usize];
        store.read_entry(&entry, 0, &mut stream).unwrap();
        assert_eq!(crc32fast::hash(&stream), entry.header.crc32, "is_pinned={is_pinned}");
        assert!(!is_pinned || file.metadata().unwrap().blocks() >= allocated_blocks);
    }
}

/// Stores `chains` as deltas, each starting at `base`, and keeps their last versions. Returns the stored bytes.
fn collect_delta_chains(base: &[u8], chains: &[Vec<Vec<u8>>], keeps_base: bool, is_packed: bool) -> u64 {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let mut roots = Vec::from_iter(Some(builder.add_blob(base)).filter(|_| keeps_base));
    for chain in chains {
        let bases = [base].into_iter().chain(chain.iter().map(Vec::as_slice));
        let oids: Vec<_> =
            bases.zip(chain).map(|(base, content)| builder.add_blob_delta(base, content)).collect();
        roots.extend(oids.last());
    }
    store.insert_pack(builder.build_pack()).unwrap();
    if is_packed {
        store.pack_objects(None).unwrap();
    }
    assert!(storage.collect_garbage(&REPOSITORY, || Ok(roots)).unwrap() > 0);
    let mut contents = chains.iter().filter_map(|chain| chain.last());
    assert!(contents.all(|content| read_blob(&store, &hash_blob(content)).unwrap() == *content));
    storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes
}

#[test]
fn collection_shares_bases_among_squashed_and_dissimilar_deltas() {
    let base = generate_bytes(0, 50_000);
    let append_bytes = |content: &[u8], seed| [content, &generate_bytes(seed, 20)].concat();
    let build_chains =
        |build_chain: &dyn Fn(u64) -> Vec<Vec<u8>>| (1..12).map(build_chain).collect::<Vec<_>>();
    let squashed =
        build_chains(&|seed| vec![append_bytes(&base, seed), append_bytes(&append_bytes(&base, seed), 99)]);
    let truncated =
        build_chains(&|seed| vec![append_bytes(&base[..if seed == 1 { 1000 } else { 50_000 }], seed)]);
    let halves =
        build_chains(&|seed| vec![append_bytes(&base[seed as usize % 2 * 25_000..][..25_000], seed)]);
    for (name, chains, keeps_base) in
        [("squashed", squashed, true), ("truncated", truncated, false), ("halves", halves, false)]
    {
        for is_packed in [false, true] {
            let stored_bytes = collect_delta_chains(&base, &chains, keeps_base, is_packed);
            assert!(
                stored_bytes < 110_000,
                "name={name}, is_packed={is_packed}, stored_bytes={stored_bytes}"
            );
        }
    }
}

#[test]
fn counts_an_object_once_while_it_is_packed() {
    let mut fixture = Fixture::with_small_packs();
    (fixture.options.packing.max_size.object_count, fixture.options.deletion_batch_length) = (1000, 4);
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    (0..400).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, 1000)));
    store.insert_pack(builder.build_pack()).unwrap();
    index_all_records(&storage);
    let read_stored_bytes = || storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes;
    // A pack also counts the headers of its entries.
    let max_bytes = read_stored_bytes() / 100 * 101;
    std::thread::scope(|scope| {
        let packing = scope.spawn(|| store.pack_objects(None).unwrap());
        while !packing.is_finished() {
            let stored_bytes = read_stored_bytes();
            assert!(stored_bytes <= max_bytes, "stored_bytes={stored_bytes}, max_bytes={max_bytes}");
            std::thread::yield_now();
        }
    });
}

#[test]
fn index_rewrites_no_table_that_exceeds_the_free_space() {
    for available_bytes in [0, 3 << 20] {
        let mut fixture = Fixture::with_checkpoints();
        let checkpoint_bytes = std::mem::replace(&mut fixture.options.checkpoint_bytes, 1 << 30);
        let storage = fixture.open_storage();
        for index in 0..2000u64 {
            put_state(&storage, &REPOSITORY, &index.to_be_bytes(), &generate_bytes(index, 1000));
        }
        // This writes one table of 2 MB, which exceeds the 1 MiB that maintenance may use.
        drop(storage);
        let (old_files, storage) = (fixture.list_files("index"), fixture.open_storage());
        wait_until("a new version of the tree has the table in its last level", || {
            fixture.list_files("index").iter().any(|path| !old_files.contains(path))
        });
        drop(storage);
        let free_bytes = Arc::new(AtomicU64::new(available_bytes));
        let measured_bytes = free_bytes.clone();
        fixture.options.measure_space =
            Arc::new(move |_| Ok((measured_bytes.load(Ordering::SeqCst), 64 << 20)));
        let get_size = |path: &std::path::PathBuf| path.metadata().unwrap().len();
        let large_table = fixture.list_files("index/tables").into_iter().max_by_key(get_size).unwrap();
        fixture.options.checkpoint_bytes = checkpoint_bytes;

        // Each shutdown adds an overlapping run to level 0.
        let key = 1000u64.to_be_bytes();
        for value in 0..24u8 {
            let storage = fixture.open_storage();
            storage.block_until_indexed(put_state(&storage, &REPOSITORY, &key, &[value])).unwrap();
        }
        let storage = fixture.open_storage();
        let has_large_table = || fixture.list_files("index/tables").contains(&large_table);
        assert!(has_large_table(), "available_bytes={available_bytes}");
        if available_bytes > 0 {
            wait_until("the small tables are merged", || fixture.list_files("index/tables").len() < 20);
        } else {
            free_bytes.store(64 << 20, Ordering::SeqCst);
            wait_until("the compaction has resumed", || !has_large_table());
        }
        assert_eq!(storage.get_state(&REPOSITORY, &key).unwrap().unwrap()[..], [23]);
        fixture.assert_healthy();
    }
}

/// Runs `run_count` sessions with `available_bytes` of a reserve of 8 MiB. Each shutdown adds a run to level 0.
fn add_index_runs(fixture: &mut Fixture, available_bytes: u64, run_count: u16) {
    fixture.options.measure_space = Arc::new(move |_| Ok((available_bytes, 64 << 20)));
    for value in 0..run_count {
        let storage = fixture.open_storage();
        storage.block_until_indexed(put_state(&storage, &REPOSITORY, b"key", &value.to_be_bytes())).unwrap();
    }
}

#[test]
fn index_merges_small_tables_below_a_quarter_of_the_reserve() {
    let mut fixture = Fixture::with_checkpoints();
    add_index_runs(&mut fixture, 1 << 20, 24);
    let _storage = fixture.open_storage();
    wait_until("the tables are merged", || fixture.list_files("index/tables").len() <= 21);
    fixture.assert_healthy();
}

#[test]
fn shutdowns_without_space_for_a_compaction_keep_the_index_readable() {
    let mut fixture = Fixture::with_checkpoints();
    add_index_runs(&mut fixture, 0, 260);
    let storage = fixture.open_storage();
    storage.block_until_indexed(storage.get_last_position()).unwrap();
    assert_eq!(storage.get_state(&REPOSITORY, b"key").unwrap().unwrap()[..], 259u16.to_be_bytes());
}
