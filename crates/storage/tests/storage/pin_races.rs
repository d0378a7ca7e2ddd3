//! Requests that arrive at a chosen read of a maintenance task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use refquorum_storage::ObjectStore;

use crate::fixture::*;
use crate::system_calls::run_with_read_hook;

#[test]
fn keeps_garbage_that_is_pinned_after_the_last_trace_of_its_pack() {
    let (mut fixture, collected_store) =
        (Fixture::with_small_packs(), Arc::new(Mutex::new(None::<Arc<ObjectStore>>)));
    // A pin during the rewrite makes the last trace read the pack index, after it has taken the list of pins.
    let pinning_store = collected_store.clone();
    fixture.options.measure_space = Arc::new(move |_| {
        let store = pinning_store.lock().take();
        store.into_iter().for_each(|store| assert!(!store.touch_objects(&[hash_blob(b"absent")]).unwrap()));
        Ok((1 << 40, 1 << 40))
    });
    let storage = fixture.open_storage();
    let (store, mut builder) = (storage.open_objects(&REPOSITORY), PackBuilder::default());
    let root = builder.add_blob(&generate_bytes(100, 3 << 20));
    let blobs: Vec<_> = (0..10).map(|seed| builder.add_blob(&generate_bytes(seed, 10))).collect();
    let tree = builder.add_tree(&blobs[..3], &[]);
    store.insert_pack(builder.build_pack()).unwrap();
    store.pack_objects(None).unwrap();
    storage.compact_data_files().unwrap();
    *collected_store.lock() = Some(store.clone());

    let (directory, old_file_count) = (fixture.get_path("data"), fixture.list_files("data").len());
    let is_pinned = Arc::new(AtomicBool::new(false));
    let (pinning_store, flag) = (store.clone(), is_pinned.clone());
    let pin_after_rewrite = move |_: &_| {
        let has_new_pack = directory.read_dir().unwrap().count() == old_file_count + 2;
        if has_new_pack && !flag.swap(true, Ordering::SeqCst) {
            assert!(pinning_store.touch_objects(&[tree]).unwrap());
        }
        Ok(())
    };
    let result =
        run_with_read_hook(pin_after_rewrite, || storage.collect_garbage(&REPOSITORY, || Ok(vec![root])));
    assert!(is_pinned.load(Ordering::SeqCst));
    assert_eq!((result.unwrap(), assert_closure(&store, &[root, tree])), (7, 5));
}
