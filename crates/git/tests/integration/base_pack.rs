//! Depth-1 clones that start with a cached base pack.

use std::time::Duration;

use refquorum_git::*;

use crate::server::answer_upload_pack;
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

/// Creates 400 files, and then changes one in each of 20 commits. The last commit restores a file.
fn create_origin() -> GitDirectory {
    let (origin, text) = (GitDirectory::init_repository(SHA1), format!("{:?}", Vec::from_iter(0..200)));
    let format_path = |index| format!("{}/{index}", index % 20);
    for index in 0..400 {
        std::fs::create_dir_all(origin.join_path(&(index % 20).to_string())).unwrap();
        std::fs::write(origin.join_path(&format_path(index)), format!("{text}{index}")).unwrap();
    }
    origin.commit_file("file", "");
    (0..19).for_each(|index| origin.commit_file(&format_path(index), &format!("{index}{text}")));
    origin.commit_file(&format_path(18), &format!("{text}18"));
    origin
}

/// Checks that the pack has exactly the commit `name` and its tree, and no object twice. Returns the lookup count.
fn check_clone(origin: &GitDirectory, repository: &Repository, name: &str) -> usize {
    let oid = origin.resolve_name(name);
    let request = format!("003cwant {oid} ofs-delta\n000ddeepen 1\n00000009done\n");
    repository.take_lookup_count();
    let response = answer_upload_pack(repository, upload_pack::ProtocolVersion::V0, request.as_bytes());
    let pack = &response[response.windows(4).position(|bytes| bytes == b"PACK").unwrap()..];
    let clone = GitDirectory::init_repository(SHA1);
    std::fs::write(clone.join_path(".git/shallow"), format!("{oid}\n")).unwrap();
    clone.pipe_git("index-pack --stdin --strict", pack);
    let expected = clone.run_git(&format!("rev-list --objects --no-object-names {oid}"));
    assert!(clone.list_objects() == expected.lines().map(String::from).collect(), "name={name}");
    assert_eq!(count_pack_objects(pack) as usize, clone.list_objects().len(), "name={name}");
    repository.take_lookup_count()
}

#[test]
fn sends_exactly_the_tree_of_the_cloned_commit() {
    let origin = create_origin();
    let repository = import_history(&origin, 1 << 30);
    let first_lookup_count = check_clone(&origin, &repository, "HEAD~3");
    let size = repository.cache.get_base_pack_bytes();
    assert!(check_clone(&origin, &repository, "HEAD~3") < first_lookup_count / 5);
    assert_eq!(repository.cache.get_base_pack_bytes(), size);
    // The first three tips reach the cached one. The others do not, as after forced updates.
    for distance in (0..3).rev().chain(4..12) {
        check_clone(&origin, &repository, &format!("HEAD~{distance}"));
        assert!(repository.cache.get_base_pack_bytes() < 5 * size);
    }
    repository.cache.remove_idle_base_packs(Duration::from_hours(1));
    assert!(repository.cache.get_base_pack_bytes() > 0);
    repository.cache.remove_idle_base_packs(Duration::ZERO);
    assert_eq!(repository.cache.get_base_pack_bytes(), 0);
}

#[test]
fn builds_one_pack_for_concurrent_clones_within_the_capacity() {
    let origin = create_origin();
    let repository = import_history(&origin, 1 << 30);
    let first_lookup_count = check_clone(&origin, &repository, "HEAD~20");
    let old_size = repository.cache.get_base_pack_bytes();
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(|| check_clone(&origin, &repository, "HEAD")))
    });
    assert!(check_clone(&origin, &repository, "HEAD") < first_lookup_count / 5);
    assert!(repository.cache.get_base_pack_bytes() < old_size * 5 / 2);

    let repository = import_history(&origin, old_size);
    for name in ["HEAD", "HEAD~19", "HEAD~20", "HEAD"] {
        check_clone(&origin, &repository, name);
        assert!(repository.cache.get_base_pack_bytes() <= old_size);
    }
}
