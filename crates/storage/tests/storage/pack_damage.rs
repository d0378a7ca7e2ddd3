//! Damage of pack indexes and locators, and the packs of a corrupt storage.

use std::fs;
use std::path::PathBuf;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_git::packed::GraphBlock;
use refquorum_git::{EntrySource, ObjectKind};
use refquorum_storage::{Corruption, ObjectStore, OpenError, Storage};
use refquorum_types::ObjectId;

use crate::fixture::*;
use crate::model::*;
use crate::packs::{list_pack_files, pack_versions};

/// Packs a default branch with merges and another branch, and returns their tips.
fn pack_branches(storage: &Storage, random: &mut StdRng) -> [ObjectId; 2] {
    let store = storage.open_objects(&REPOSITORY);
    let main = (0..20).fold(Revision::default().push_commits(&store, 1, random), |main, _| {
        let [first, second] = [(); 2].map(|()| main.push_commits(&store, 4, random));
        let merge = first.push_commit(&store, &[first.get_oid(), second.get_oid()], random).unwrap().0;
        store.pack_objects(merge.to_default_branch()).unwrap();
        merge
    });
    let branch = main.push_commits(&store, 60, random);
    store.pack_objects(main.to_default_branch()).unwrap();
    storage.compact_data_files().unwrap();
    [main.get_oid(), branch.get_oid()]
}

/// Returns the indexes and the locators, if the young tier is empty.
fn list_index_files(fixture: &Fixture) -> Vec<PathBuf> {
    let packs = list_pack_files(fixture);
    fixture.list_files("data").into_iter().filter(|path| !packs.contains(path)).collect()
}

fn read_graph(store: &ObjectStore) -> Vec<GraphBlock> {
    let history = store.get_packed_history().unwrap().unwrap();
    let segments = history.get_segments().iter().enumerate();
    assert!(
        segments.clone().all(|(_, segment)| segment.ranges.get_range(ObjectKind::Commit).object_count > 0)
    );
    segments.map(|(index, _)| history.read_graph_block(index, 0).unwrap()).collect()
}

#[test]
fn repairs_damaged_and_deleted_pack_indexes_and_locators_from_local_data() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let roots = pack_branches(&storage, &mut StdRng::seed_from_u64(1));
    let store = storage.open_objects(&REPOSITORY);
    let (expected_objects, expected_tips, expected_graph) =
        (read_closure(&store, &roots), check_segments(&store), read_graph(&store));
    let paths = list_index_files(&fixture);
    assert!(paths.len() > list_pack_files(&fixture).len(), "expected a locator");
    drop((store, storage));
    for (index, path) in paths.iter().enumerate() {
        if index % 2 == 0 { flip_byte(path, 20) } else { fs::remove_file(path).unwrap() }
    }

    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    storage.scrub_all().unwrap();
    assert!(storage.has_damaged_pack_index(&REPOSITORY) && storage.list_due_packings() == [REPOSITORY]);
    // A lookup fails instead of reporting an absent object.
    assert!(expected_objects.keys().all(|oid| !matches!(store.find_entry(oid), Ok(None))));
    let corruptions = std::mem::take(&mut *fixture.corruptions.lock());
    assert!(corruptions.iter().all(|corruption| matches!(corruption, Corruption::PackIndex { .. })));
    assert_eq!(corruptions.len(), paths.len());
    // A pack may need the index of an older one that has a higher file number.
    (0..paths.len()).find(|_| store.run_due_repairs().is_ok()).unwrap();

    assert!(!storage.has_damaged_pack_index(&REPOSITORY) && !paths.iter().any(|path| path.exists()));
    assert_eq!((read_closure(&store, &roots), check_segments(&store)), (expected_objects, expected_tips));
    assert!(read_graph(&store) == expected_graph);
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
}

#[test]
fn reports_damage_of_both_a_pack_and_its_index_as_damage_of_the_node() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let tip = pack_versions(&store, (1..9).map(|seed| generate_bytes(seed, 100)));
    let pack_file = store.get_packed_history().unwrap().unwrap().get_segments()[0].id;
    flip_byte(&fixture.get_path(&format!("data/{}", pack_file + 1)), 20);
    // This turns the first commit into a blob, which only the trailer shows.
    flip_byte(&fixture.get_path(&format!("data/{pack_file}")), 12);
    store.find_entry(&tip).unwrap_err();
    store.run_due_packing(None).unwrap_err();
    assert!(matches!(
        fixture.corruptions.lock()[..],
        [Corruption::PackIndex { .. }, Corruption::Index { .. }]
    ));
    drop((store, storage));
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Corrupt(_))));
}

#[test]
fn salvages_the_packs_of_a_corrupt_storage_up_to_the_first_missing_one() {
    for missing_index in [None, Some(3)] {
        let fixture = Fixture::with_small_packs();
        let storage = fixture.open_storage();
        let mut roots = Vec::from(pack_branches(&storage, &mut StdRng::seed_from_u64(1)));
        let history = storage.open_objects(&REPOSITORY).get_packed_history().unwrap().unwrap();
        let mut segments = history.get_segments().to_vec();
        drop((history, storage));
        if let Some(index) = missing_index {
            fs::remove_file(fixture.get_path(&format!("data/{}", segments[index].id))).unwrap();
            segments.truncate(index);
            roots = vec![segments[index - 1].tip];
        }
        fs::remove_dir_all(fixture.get_path("log")).unwrap();
        assert!(matches!(fixture.try_open_storage(), Err(OpenError::Corrupt(_))));
        let damaged_directory = fixture.get_path("damaged");
        Storage::move_contents(&fixture.options.data_directory, &damaged_directory).unwrap();
        let byte_count = fixture.open_storage().salvage_packs(&damaged_directory).unwrap();
        fs::remove_dir_all(damaged_directory).unwrap();

        let storage = fixture.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        assert_eq!(fixture.get_size("data"), byte_count);
        assert_eq!(check_segments(&store), Vec::from_iter(segments.iter().map(|segment| segment.tip)));
        read_closure(&store, &roots);
        storage.scrub_all().unwrap();
        fixture.assert_healthy();
    }
}
