//! Full clones that start with a cached base pack.

use std::time::Duration;

use refquorum_git::*;
use refquorum_types::ObjectId;

use crate::support::*;

fn import_history(origin: &GitDirectory, capacity_bytes: u64) -> Repository {
    let mut repository = Repository::new(SHA1);
    // Without cached objects, the lookup count shows how much of a pack is generated.
    let options = BasePackOptions {
        directory: std::env::temp_dir(),
        space_check: Default::default(),
        capacity_bytes,
        min_object_count: 100,
    };
    repository.cache = ObjectCache::new(100).enable_base_packs(options);
    repository
        .store_pack(origin.pipe_git("pack-objects -q --all --delta-base-offset --stdout", b""))
        .unwrap();
    repository
}

/// Checks that the pack for `names` has exactly what they reach, once each. Returns the lookup count.
fn check_clone(origin: &GitDirectory, repository: &Repository, names: &str) -> usize {
    let wants: Vec<ObjectId> = names.split(' ').map(|name| origin.resolve_name(name)).collect();
    repository.take_lookup_count();
    origin.check_full_pack(names, &repository.generate_pack(&wants, &[]));
    repository.take_lookup_count()
}

#[test]
fn sends_exactly_the_reachable_objects() {
    let origin = GitDirectory::generate_history(SHA1, 4, 64);
    // The last commit restores objects of the base pack.
    origin.run_git("checkout -q main~10 -- d0/e0");
    origin.run_git("commit -q -m restore");
    let repository = import_history(&origin, 1 << 30);
    let first_lookup_count = check_clone(&origin, &repository, "main~1");
    let size = repository.cache.get_base_pack_bytes();
    assert!(check_clone(&origin, &repository, "main~1") < 5);
    assert!(check_clone(&origin, &repository, "main") < first_lookup_count / 5);
    check_clone(&origin, &repository, "main side nested tree-tag blob-tag main~7");
    assert_eq!(repository.cache.get_base_pack_bytes(), size);
    // As after forced updates: these tips do not reach the cached ones.
    for names in ["main~2", "side", "main~20 main", "main~25", "main~30", "main~3", "tree-tag"] {
        check_clone(&origin, &repository, names);
        assert!(repository.cache.get_base_pack_bytes() <= 4 * size);
    }
    repository.cache.remove_idle_base_packs(Duration::from_hours(1));
    assert!(repository.cache.get_base_pack_bytes() > 0);
    repository.cache.remove_idle_base_packs(Duration::ZERO);
    assert_eq!(repository.cache.get_base_pack_bytes(), 0);
}

#[test]
fn replaces_an_outdated_pack_within_the_capacity() {
    let origin = GitDirectory::generate_history(SHA1, 5, 40);
    let repository = import_history(&origin, 1 << 30);
    check_clone(&origin, &repository, "main~20");
    let old_size = repository.cache.get_base_pack_bytes();
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(|| check_clone(&origin, &repository, "main")))
    });
    assert!(check_clone(&origin, &repository, "main") < 5);

    let repository = import_history(&origin, old_size);
    for name in ["main", "main~20", "main~21", "main"] {
        check_clone(&origin, &repository, name);
        assert!(repository.cache.get_base_pack_bytes() <= old_size);
    }
}
