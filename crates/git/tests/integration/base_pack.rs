//! Shallow clones that start with a base pack.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use refquorum_git::*;

use crate::server::answer_upload_pack;
use crate::support::*;

/// Without cached objects, the lookup count shows how much of a pack is generated.
fn open_cache(directory: &Path, capacity_bytes: u64) -> ObjectCache {
    let options = BasePackOptions {
        directory: directory.into(),
        space_check: Default::default(),
        capacity_bytes,
        min_object_count: 20,
        min_prebuilt_object_count: 40,
    };
    ObjectCache::new(100).enable_base_packs(options).unwrap()
}

fn import_history(origin: &GitDirectory, directory: &Path) -> Repository {
    let repository = Repository { cache: open_cache(directory, 1 << 30), ..Repository::new(SHA1) };
    repository
        .store_pack(origin.pipe_git("pack-objects -q --all --delta-base-offset --stdout", b""))
        .unwrap();
    repository
}

fn update_base_pack(origin: &GitDirectory, repository: &Repository, name: &str) {
    repository.get_reader().update_base_pack(Some(origin.resolve_name(name)), &File::sync_all).unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn request_clone(
    origin: &GitDirectory,
    repository: &Repository,
    name: &str,
    depth: u8,
    filter: &str,
) -> Vec<u8> {
    let filter_line = if filter.is_empty() { String::new() } else { format!("0015filter {filter}\n") };
    let want_line = format!("003cwant {} ofs-delta\n", origin.resolve_name(name));
    let request = format!("{want_line}000ddeepen {depth}\n{filter_line}00000009done\n");
    answer_upload_pack(repository, upload_pack::ProtocolVersion::V0, request.as_bytes())
}

/// Checks that the pack has exactly the selected objects, once each. Returns the lookup count.
fn check_clone(origin: &GitDirectory, repository: &Repository, name: &str, depth: u8, filter: &str) -> usize {
    repository.take_lookup_count();
    let response = request_clone(origin, repository, name, depth, filter);
    let (preamble, pack) = response.split_at(response.windows(4).position(|bytes| bytes == b"PACK").unwrap());
    let shallow_lines = str::from_utf8(preamble).unwrap().split("shallow ").skip(1);
    let shallow_file = origin.join_path(&format!("shallow-{:?}", std::thread::current().id()));
    std::fs::write(&shallow_file, shallow_lines.map(|line| format!("{}\n", &line[..40])).collect::<String>())
        .unwrap();
    let filter_option = if filter.is_empty() { String::new() } else { format!("--filter={filter}") };
    let expected = origin.run_git(&format!(
        "--shallow-file {} rev-list --objects --no-object-names {filter_option} {name}",
        shallow_file.display()
    ));
    let (clone, context) = (GitDirectory::init_repository(SHA1), format!("{name}, depth={depth}, {filter}"));
    clone.pipe_git("index-pack --stdin", pack);
    assert_eq!(clone.list_objects(), expected.lines().map(String::from).collect(), "{context}");
    assert_eq!(count_pack_objects(pack) as usize, expected.lines().count(), "{context}");
    repository.take_lookup_count()
}

/// The history copies directories, and moves them to deeper levels.
#[test]
fn sends_exactly_the_selected_objects_from_any_base_pack() {
    let (origin, directory) = (GitDirectory::generate_history(SHA1, 3, 60), tempfile::tempdir().unwrap());
    origin.run_git("switch -q --orphan unrelated");
    origin.commit_file("file", "content");
    let repository = import_history(&origin, directory.path());
    for base_name in ["main~30", "main", "side~2", "main~9", "main~40"] {
        update_base_pack(&origin, &repository, base_name);
        assert!(check_clone(&origin, &repository, base_name, 1, "") < 10, "base_name={base_name}");
        for (name, depth, filter) in [
            ("main", 1, ""),
            ("main~8", 1, ""),
            ("main~14", 7, ""),
            ("main~44", 1, ""),
            ("side", 3, "blob:none"),
            ("unrelated", 1, ""),
        ] {
            check_clone(&origin, &repository, name, depth, filter);
        }
        assert_eq!(list_files(directory.path()).len(), 1);
    }
}

#[test]
fn reads_a_deep_delta_from_the_base_pack_but_verifies_its_stored_entry() {
    let (origin, directory) = (GitDirectory::generate_history(SHA1, 3, 60), tempfile::tempdir().unwrap());
    let repository = import_history(&origin, directory.path());
    update_base_pack(&origin, &repository, "main~30");
    let oids = origin.run_git("rev-list --objects --no-object-names main~30^{tree}");
    let entries = oids.lines().map(|oid| repository.find_entry(&oid.parse().unwrap()).unwrap().unwrap());
    let (entry, reader) =
        (entries.max_by_key(|entry| entry.header.get_depth()).unwrap(), repository.get_reader());
    assert!(entry.header.get_depth() > 1);
    repository.source.remove_object(&entry.header.delta.unwrap().base);
    let object = reader.read_object(&entry.oid).unwrap();
    assert_eq!(hash_object(SHA1, object.kind, &object.data).unwrap(), entry.oid);
    reader.verify_hash(&entry).unwrap_err();
}

#[test]
fn keeps_a_pack_until_it_is_damaged_or_its_tree_is_collected() {
    let (origin, directory) = (GitDirectory::generate_history(SHA1, 4, 10), tempfile::tempdir().unwrap());
    let (mut repository, directory) = (import_history(&origin, directory.path()), directory.path());
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(|| check_clone(&origin, &repository, "main", 1, "")))
    });
    assert_eq!(repository.cache.list_base_packs(true), [repository.get_id()], "the file is not synced");
    update_base_pack(&origin, &repository, "main");
    assert_eq!(repository.cache.list_base_packs(true), []);

    repository.cache = open_cache(directory, 1 << 30);
    assert!(check_clone(&origin, &repository, "main", 1, "") < 10);
    let size = repository.cache.get_base_pack_bytes();
    let file = File::options().write(true).open(&list_files(directory)[0]).unwrap();
    file.write_all_at(b"damage", size / 2).unwrap();
    let (reader, commit) = (repository.get_reader(), origin.resolve_name("main"));
    let request = format!("003cwant {commit} ofs-delta\n000ddeepen 1\n00000009done\n");
    let Ok(upload_pack::Request::Fetch(request)) =
        upload_pack::parse_request(Default::default(), SHA1, request.as_bytes())
    else {
        panic!("the request is a fetch")
    };
    let response = request.prepare_response(&reader, &crate::server::Snapshot(Default::default())).unwrap();
    assert!(
        response.write_response(&reader, &mut Vec::new()).unwrap_err().to_string().contains("is damaged")
    );
    check_clone(&origin, &repository, "main", 1, "");
    update_base_pack(&origin, &repository, "main");

    repository.source.remove_object(&origin.resolve_name("main^{tree}"));
    check_clone(&origin, &repository, "main~3", 1, "");
    repository.get_reader().update_base_pack(None, &File::sync_all).unwrap();
    assert_eq!(list_files(directory), [] as [PathBuf; 0]);

    update_base_pack(&origin, &repository, "main~3");
    repository.cache = open_cache(directory, size / 2);
    check_clone(&origin, &repository, "main~3", 1, "");
    assert_eq!(list_files(directory), [] as [PathBuf; 0]);
}
