//! Packing and removal between the steps of a collection of packs.

use std::cell::Cell;
use std::io;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_git::{EntrySource, ObjectKind};
use refquorum_storage::{ObjectStore, RootSource};
use refquorum_types::ObjectId;

use crate::fixture::*;
use crate::model::*;

/// Runs `task` on another thread while the collection of the packs waits for a page of retained roots.
struct InterruptedRoots<'a> {
    current_roots: Vec<ObjectId>,
    /// Visited once `task` has returned.
    retained_roots: Vec<ObjectId>,
    task: &'a (dyn Fn() + Sync),
    listing_count: Cell<usize>,
}

impl RootSource for InterruptedRoots<'_> {
    fn list_current_roots(&self) -> io::Result<Vec<ObjectId>> {
        Ok(self.current_roots.clone())
    }

    fn visit_retained_roots(
        &self,
        visit_page: &mut dyn FnMut(&[ObjectId]) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.listing_count.replace(1) == 1 {
            std::thread::scope(|scope| {
                let (thread, mut result) = (scope.spawn(self.task), Ok(()));
                wait_until("the task has run between two steps", || {
                    result = visit_page(&self.current_roots);
                    result.is_err() || thread.is_finished()
                });
                result
            })?;
        }
        visit_page(&self.retained_roots)
    }
}

fn has_object(store: &ObjectStore, oid: ObjectId) -> bool {
    store.find_entry(&oid).unwrap().is_some()
}

#[test]
fn keeps_the_links_and_bases_of_objects_that_are_packed_during_the_collection() {
    let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(1));
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let old_main = Revision::default().push_commits(&store, 10, random);
    let [landed, continued, deleted] = [(); 3].map(|()| old_main.push_commits(&store, 10, random));
    let contents = [1000, 1001].map(|size| generate_bytes(1000, size));
    insert_blob(&store, &contents[0]);
    store.pack_objects(old_main.to_default_branch()).unwrap();

    // Only young objects reach the packed commits of `continued`, and only a young delta needs the packed base.
    let [main, branch] = [landed, continued].map(|revision| revision.push_commits(&store, 10, random));
    let mut builder = PackBuilder::default();
    let delta = builder.add_blob_delta(&contents[0], &contents[1]);
    store.insert_pack(builder.build_pack()).unwrap();
    let roots = InterruptedRoots {
        current_roots: vec![old_main.get_oid()],
        retained_roots: vec![main.get_oid(), branch.get_oid(), delta],
        task: &|| {
            [&main, &deleted].into_iter().for_each(|tip| store.pack_objects(tip.to_default_branch()).unwrap())
        },
        listing_count: Cell::new(0),
    };
    storage.collect_garbage(&REPOSITORY, roots).unwrap();
    assert_eq!(check_segments(&store).last(), main.commit.as_ref());
    read_closure(&store, &[main.get_oid(), branch.get_oid(), delta]);
    assert!(!has_object(&store, deleted.get_oid()));

    storage.collect_garbage(&REPOSITORY, || Ok(vec![main.get_oid(), delta])).unwrap();
    assert!(!has_object(&store, hash_blob(&contents[0])) && !has_object(&store, branch.get_oid()));
    storage.scrub_all().unwrap();
    fixture.assert_healthy();
}

#[test]
fn ends_the_collection_of_a_repository_that_is_removed_meanwhile() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let branch = Revision::default().push_commits(&store, 10, &mut StdRng::seed_from_u64(1));
    store.pack_objects(None).unwrap();
    let roots = InterruptedRoots {
        current_roots: vec![branch.get_oid()],
        retained_roots: Vec::new(),
        task: &|| storage.remove_group(REPOSITORY.group).unwrap(),
        listing_count: Cell::new(0),
    };
    let error = storage.collect_garbage(&REPOSITORY, roots).unwrap_err();
    assert_eq!(error.to_string(), "a pack was repaired or removed during its collection");
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 0);
    fixture.assert_healthy();
}

#[test]
fn keeps_the_links_of_garbage_that_is_repaired_during_the_collection() {
    let fixture = Fixture::with_small_packs();
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let blobs: Vec<_> = (0..30).map(|seed| builder.add_blob(&generate_bytes(seed, 10))).collect();
    store.insert_pack(builder.build_pack()).unwrap();
    store.pack_objects(None).unwrap();
    let mut builder = PackBuilder::default();
    let tree = builder.add_tree(&blobs[1..3], &[]);
    store.insert_pack(builder.build_pack()).unwrap();
    (30..40).for_each(|seed| _ = insert_blob(&store, &generate_bytes(seed, 10)));
    store.pack_objects(None).unwrap();
    let entry =
        store.find_entry(&tree).unwrap().filter(|entry| entry.header.kind == ObjectKind::Tree).unwrap();
    flip_byte(&fixture.get_path(&format!("data/{}", entry.file)), entry.offset + 10);
    let roots = InterruptedRoots {
        current_roots: vec![blobs[0]],
        retained_roots: Vec::new(),
        task: &|| assert_eq!(store.repair_pack(builder.build_pack()).unwrap(), 1),
        listing_count: Cell::new(0),
    };
    // The tree counts as a root, and its damaged entry cannot be copied.
    storage.collect_garbage(&REPOSITORY, roots).unwrap_err();
    assert_eq!(read_closure(&store, &[tree]).len(), 3);
    store.run_due_repairs().unwrap();
    storage.collect_garbage(&REPOSITORY, || Ok(vec![blobs[0]])).unwrap();
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 1);
}

#[test]
fn installs_no_copied_pack_whose_links_a_collection_in_progress_removes() {
    let fixtures = [(); 2].map(|()| Fixture::with_small_packs());
    let storages = fixtures.each_ref().map(Fixture::open_storage);
    let [source, target] = storages.each_ref().map(|storage| storage.open_objects(&REPOSITORY));
    Revision::default().push_commits(&source, 100, &mut StdRng::seed_from_u64(1));
    source.pack_objects(None).unwrap();
    let copy_pack = |index: usize, installed| {
        let pack = target.create_incoming_pack(source.offer_packs()?.swap_remove(index))?;
        for part in pack.offer.list_parts() {
            let mut bytes = Vec::new();
            source.send_pack_part(&pack.offer, &part, &mut bytes)?;
            target.receive_pack_part(&pack, &part, &mut &bytes[..])?;
        }
        target.install_pack(target.verify_incoming_pack(pack)?, installed)
    };
    let installed = copy_pack(0, Default::default()).unwrap();
    std::thread::scope(|scope| {
        let (sender, receiver) = std::sync::mpsc::channel();
        let installer = scope.spawn(move || receiver.recv().map(|()| copy_pack(1, installed)));
        // The installation reaches the lock while the collection lists its roots.
        let list_roots = || {
            _ = sender.send(());
            std::thread::sleep(std::time::Duration::from_millis(200));
            Ok(vec![hash_blob(b"absent")])
        };
        storages[1].collect_garbage(&REPOSITORY, list_roots).unwrap();
        assert!(installer.join().unwrap().unwrap().is_err());
    });
    assert_eq!(storages[1].get_object_usage(&REPOSITORY).unwrap().object_count, 0);
}
