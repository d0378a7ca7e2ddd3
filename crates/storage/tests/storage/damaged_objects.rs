//! Objects that are known to be damaged, and their repair.

use std::fs;

use refquorum_git::{EntrySource, IndexedPack};
use refquorum_storage::{Corruption, ObjectStore, OpenError, Storage};
use refquorum_types::ObjectId;

use crate::fixture::*;

fn build_blob_pack(content: &[u8]) -> IndexedPack {
    let mut builder = PackBuilder::default();
    builder.add_blob(content);
    builder.build_pack()
}

fn insert_tree(store: &ObjectStore, blobs: &[ObjectId]) -> ObjectId {
    let mut builder = PackBuilder::default();
    let oid = builder.add_tree(blobs, &[]);
    store.insert_pack(builder.build_pack()).unwrap();
    oid
}

fn damage_object(fixture: &Fixture, storage: &Storage, oid: &ObjectId) {
    index_all_records(storage);
    let store = storage.open_objects(&REPOSITORY);
    let entry = store.find_entry(oid).unwrap().unwrap();
    flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 9);
    wait_until("no copy in memory hides the damage", || read_blob(&store, oid).is_err());
}

#[test]
fn nothing_that_reaches_a_damaged_object_counts_as_a_copy_until_the_repair() {
    let (fixture, content) = (Fixture::new(), generate_bytes(1, 100));
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let blob = insert_blob(&store, &content);
    let tree = insert_tree(&store, &[blob]);
    damage_object(&fixture, &storage, &blob);
    assert!(!store.touch_objects(&[tree]).unwrap());
    storage.close_storage();

    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    assert!(!store.touch_objects(&[tree]).unwrap());
    assert_eq!(store.repair_pack(build_blob_pack(&content)).unwrap(), 1);
    assert!(store.touch_objects(&[tree]).unwrap());
    storage.close_storage();
    assert!(fixture.open_storage().open_objects(&REPOSITORY).touch_objects(&[tree]).unwrap());
}

#[test]
fn neither_serves_nor_repairs_from_content_with_another_hash() {
    let (fixture, oid) = (Fixture::new(), hash_blob(b"expected"));
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let build_wrong_pack = || {
        let mut pack = build_blob_pack(b"actual");
        pack.manifest.entries[0].oid = oid;
        pack
    };
    store.insert_pack(build_wrong_pack()).unwrap();
    storage.scrub_all().unwrap();
    store.repair_pack(build_wrong_pack()).unwrap_err();
    assert!(!read_blob(&store, &oid).unwrap_err().is_client_error());
}

#[test]
fn collection_keeps_the_repaired_copies_of_a_damaged_pack() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let contents: Vec<_> = (0..10).map(|seed| generate_bytes(seed, 100)).collect();
    let blobs: Vec<_> = contents.iter().map(|content| insert_blob(&store, content)).collect();
    let tree = insert_tree(&store, &blobs);
    store.pack_objects(None).unwrap();
    blobs[..2].iter().for_each(|oid| damage_object(&fixture, &storage, oid));
    assert_eq!(store.repair_pack(build_blob_pack(&contents[0])).unwrap(), 1);
    storage.close_storage();

    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    storage.collect_garbage(&REPOSITORY, || Ok(vec![tree])).unwrap();
    assert_eq!(store.repair_pack(build_blob_pack(&contents[1])).unwrap(), 1);
    store.run_due_packing(None).unwrap();
    fixture.corruptions.lock().clear();
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
    assert_eq!(read_blob(&store, &blobs[0]).unwrap(), contents[0]);
}

#[test]
fn rewrites_a_pack_whose_damaged_object_has_an_intact_older_copy() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let (store, content) = (storage.open_objects(&REPOSITORY), generate_bytes(0, 100));
    // The second pack is too small for a merge, and gets a duplicate of `content`.
    for seeds in [1..40, 40..50] {
        insert_duplicate_blob(&store, &content);
        seeds.for_each(|seed| _ = insert_blob(&store, &generate_bytes(seed, 100)));
        store.pack_objects(None).unwrap();
    }
    storage.compact_data_files().unwrap();
    let find_content = |path| {
        let offset = fs::read(&path).unwrap().windows(content.len()).position(|bytes| bytes == content)?;
        Some((path, offset as u64))
    };
    let oldest_file = format!("data/{}", store.find_entry(&hash_blob(&content)).unwrap().unwrap().file);
    let mut paths = fixture.list_files("data").into_iter().filter(|path| !path.ends_with(&oldest_file));
    let (path, offset) = paths.find_map(find_content).unwrap();
    flip_byte(&path, offset);
    storage.scrub_all().unwrap();
    store.run_due_packing(None).unwrap();
    assert!(!path.exists(), "the damaged pack {path:?} remains");
    assert!(store.touch_objects(&[hash_blob(&content)]).unwrap());
}

#[test]
fn collection_reports_the_live_delta_of_a_damaged_unreachable_base() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let base_content = generate_bytes(1, 1000);
    let content = [&base_content[..], b"suffix"].concat();
    let (base, oid) = (builder.add_blob(&base_content), builder.add_blob_delta(&base_content, &content));
    store.insert_pack(builder.build_pack()).unwrap();
    damage_object(&fixture, &storage, &base);
    storage.collect_garbage(&REPOSITORY, || Ok(vec![oid])).unwrap_err();
    assert!(fixture.corruptions.lock().contains(&Corruption::Object { repository: REPOSITORY, oid }));

    assert_eq!(store.repair_pack(build_blob_pack(&content)).unwrap(), 1);
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(vec![oid])).unwrap(), 1);
    assert_eq!(read_blob(&store, &oid).unwrap(), content);
    assert!(store.touch_objects(&[oid]).unwrap());
}

#[test]
fn refuses_a_later_format_whatever_its_layout() {
    let fixture = Fixture::new();
    fixture.open_storage();
    let mut bytes = [&b"refquorum"[..], &u16::MAX.to_le_bytes(), &[0; 8]].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    fs::write(fixture.get_path("FORMAT"), bytes).unwrap();
    fs::remove_dir_all(fixture.get_path("index")).unwrap();
    fs::write(fixture.get_path("DAMAGED"), "detail").unwrap();
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::UnsupportedFormat { .. })));
}

#[test]
fn trace_accepts_only_the_objects_that_reach_no_damage() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let base_content = generate_bytes(1, 1000);
    let base = builder.add_blob(&base_content);
    let delta = builder.add_blob_delta(&base_content, &[&base_content[..], b"suffix"].concat());
    let other = builder.add_blob(&generate_bytes(2, 1000));
    store.insert_pack(builder.build_pack()).unwrap();
    let trees = [&[base, other][..], &[delta], &[other]].map(|blobs| insert_tree(&store, blobs));
    let list_accepted = || {
        store.trace_damage(&trees).unwrap();
        trees.map(|tree| store.touch_objects(&[tree]).unwrap())
    };
    damage_object(&fixture, &storage, &base);
    assert_eq!(list_accepted(), [false, false, true]);
    assert_eq!(store.list_unreadable_roots(&trees).unwrap(), trees[..2]);
    damage_object(&fixture, &storage, &other);
    assert_eq!(list_accepted(), [false; 3]);
}

#[test]
fn stores_an_object_with_a_damaged_oid_under_its_hash() {
    let (fixture, oid, wrong_oid) = (Fixture::new(), hash_blob(b"content"), hash_blob(b"other"));
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    builder.add_blob(b"content");
    let tree = builder.add_tree(&[oid], &[]);
    let mut pack = builder.build_pack();
    pack.manifest.entries[0].oid = wrong_oid;
    store.insert_pack(pack).unwrap();
    storage.scrub_all().unwrap();
    assert!(store.confirm_damage(&wrong_oid).unwrap());
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(vec![tree])).unwrap(), 1);
    assert_eq!(read_blob(&store, &oid).unwrap(), b"content");
    assert!(!store.has_damaged_objects());
}

#[test]
fn collection_removes_damaged_garbage_from_a_pack_with_a_repaired_object() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let contents: Vec<_> = (0..10).map(|seed| generate_bytes(seed, 100)).collect();
    let blobs: Vec<_> = contents.iter().map(|content| insert_blob(&store, content)).collect();
    let tree = insert_tree(&store, &blobs[1..]);
    store.pack_objects(None).unwrap();
    blobs[..2].iter().for_each(|oid| damage_object(&fixture, &storage, oid));
    assert_eq!(store.repair_pack(build_blob_pack(&contents[1])).unwrap(), 1);
    assert_eq!(storage.collect_garbage(&REPOSITORY, || Ok(vec![tree])).unwrap(), 1);
    fixture.corruptions.lock().clear();
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
    assert!(store.touch_objects(&[tree]).unwrap());
}
