//! Packs and commits whose validation reads stored objects.

use std::io;
use std::time::Duration;

use refquorum_git::ObjectKind::{Blob, Commit, Tree};
use refquorum_git::delta::create_delta;
use refquorum_git::object::{FileMode, encode_commit};
use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::support::*;

/// Returns a pack with `content` as a delta on the stored `base`, and a tree that lists it as `.gitattributes`.
fn create_thin_pack(base: &[u8], content: &[u8]) -> Vec<u8> {
    let [base_oid, oid] = [base, content].map(|data| hash_object(SHA1, Blob, data).unwrap());
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&base_oid, &create_delta(base, content));
    writer.add_object(Tree, &create_tree(&[(FileMode::FILE, ".gitattributes", oid)]));
    writer.finish_pack().unwrap()
}

#[test]
fn accepts_a_delta_whose_stored_base_is_a_delta_on_its_result() {
    let mut repository = Repository::new(SHA1);
    let [root, first, second] = [b"*.a text\n", b"*.b text\n", b"*.c text\n"];
    repository.source.insert_object(Blob, root).unwrap();
    for (base, content) in [(root, first), (first, second), (second, first)] {
        repository.cache = ObjectCache::new(1 << 20);
        repository.store_pack(create_thin_pack(base, content)).unwrap();
    }
    assert!(repository.source.list_corrupt_objects().is_empty());
}

/// Removes each object when it is read. The flag tells whether that read succeeds.
struct CollectedSource(MemorySource, bool);

impl EntrySource for CollectedSource {
    fn get_object_format(&self) -> ObjectFormat {
        SHA1
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.0.find_entry(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let result =
            if self.1 { self.0.read_entry(entry, start, buffer) } else { Err(STALE_ENTRY_ERROR_KIND.into()) };
        self.0.remove_object(&entry.oid);
        result
    }

    fn report_corruption(&self, _: &StoredEntry) {}
}

#[test]
fn returns_the_pack_if_its_base_is_collected_during_the_read() {
    for size in [10, MAX_BUFFERED_OBJECT_SIZE as usize + 1] {
        let (source, cache, base) =
            (CollectedSource(MemorySource::new(SHA1), false), ObjectCache::new(1 << 20), vec![0; size]);
        let base_oid = source.0.insert_object(Blob, &base).unwrap();
        let (data, reader) =
            (create_thin_pack(&base, b"* text\n"), ObjectReader::new(&source, &cache, CacheKey(0)));
        let result =
            try_index_pack(PackData::Memory(data.into()), &reader, &Limits::default(), &mut |_| Ok(()));
        assert_eq!(result.unwrap().err().map(|pack| pack.missing_oid), Some(base_oid), "size={size}");
    }
}

#[test]
fn names_the_base_that_is_collected_after_its_delta_is_resolved() {
    // The base is too large for the cache, and the check of `.gitattributes` resolves the delta again.
    let (source, cache, base) =
        (CollectedSource(MemorySource::new(SHA1), true), ObjectCache::new(1 << 20), vec![b'\n'; 300_000]);
    let base_oid = source.0.insert_object(Blob, &base).unwrap();
    let (data, reader) =
        (create_thin_pack(&base, b"* text\n"), ObjectReader::new(&source, &cache, CacheKey(0)));
    let result = try_index_pack(PackData::Memory(data.into()), &reader, &Limits::default(), &mut |_| Ok(()));
    assert_eq!(result.unwrap().err().map(|pack| pack.absent_oids), Some(vec![base_oid]));
}

#[test]
fn uses_its_own_copy_of_a_base_that_is_collected_before_the_pin() {
    let repository = Repository::new(SHA1);
    let [root, base, result] = [b"*.a text\n", b"*.b text\n", b"*.c text\n"];
    let [root_oid, base_oid] = [root, base].map(|data| repository.source.insert_object(Blob, data).unwrap());
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&base_oid, &create_delta(base, result));
    writer.add_ref_delta(&root_oid, &create_delta(root, base));
    let mut file = refquorum_git::SpoolFile::create_named(&std::env::temp_dir()).unwrap();
    io::Write::write_all(&mut file, &writer.finish_pack().unwrap()).unwrap();
    let mut pin_prerequisites = |oids: &[ObjectId]| {
        repository.source.remove_object(&base_oid);
        if oids.contains(&base_oid) { Err(Error::MissingObject { oid: base_oid }) } else { Ok(()) }
    };
    let result = try_index_pack(
        PackData::File(file),
        &repository.get_reader(),
        &Limits::default(),
        &mut pin_prerequisites,
    );
    assert_eq!(result.unwrap().ok().map(|checked| checked.pack.manifest.prerequisites), Some(vec![root_oid]));
}

#[test]
fn audits_only_a_bounded_number_of_added_commits_and_continues_after_a_defect() {
    let (repository, signature) = (Repository::new(SHA1), create_signature());
    let insert_object = |kind, data: &[u8]| repository.source.insert_object(kind, data).unwrap();
    let insert_tree = |name, oid| insert_object(Tree, &create_tree(&[(FileMode::TREE, name, oid)]));
    let insert_commit = |tree, parents: &[ObjectId]| {
        insert_object(Commit, &encode_commit(&tree, parents, &signature, &signature, b"\n"))
    };
    let check_objects = |new_oid, current_oids: &[ObjectId], max_count| {
        let result =
            Auditor::new(repository.get_reader()).check_added_objects(&[new_oid], current_oids, max_count);
        result.map(|defect| defect.is_some()).map_err(|error| error.to_string())
    };
    let empty_tree = insert_object(Tree, b"");
    let invalid = insert_commit(insert_tree(".git", empty_tree), &[insert_commit(empty_tree, &[])]);
    let deep = insert_commit((0..2049).fold(empty_tree, |tree, _| insert_tree("a", tree)), &[invalid]);
    assert_eq!(check_objects(invalid, &[], 2), Ok(true));
    assert_eq!(check_objects(invalid, &[], 1), Err("2 exceeds the limit max_commit_count=1".into()));
    assert_eq!(check_objects(insert_commit(empty_tree, &[invalid]), &[invalid], 1), Ok(false));
    assert_eq!(check_objects(deep, &[], 3), Err("2049 exceeds the limit max_tree_depth=2048".into()));
}

#[test]
fn checks_gitmodules_in_linear_time() {
    let content = format!("[submodule \"{}\"]\n{}", "a".repeat(1_800_000), "k\n".repeat(900_000));
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send(Repository::new(SHA1).commit_files(None, &[(".gitmodules", &content)]))
    });
    // The timeout only detects a hang: a scan of the name for each setting takes more than 30 minutes.
    receiver.recv_timeout(Duration::from_secs(60)).unwrap();
}

#[test]
fn counts_cached_special_files_as_inflated() {
    let (repository, content) = (Repository::new(SHA1), vec![b'\n'; 100_000]);
    let oid = repository.source.insert_object(Blob, &content).unwrap();
    repository.get_reader().read_object(&oid).unwrap();
    let pack = create_pack(&[(Tree, &create_tree(&[(FileMode::FILE, ".gitmodules", oid)]))]);
    let limits = Limits { max_inflated_size: 50_000, ..Limits::default() };
    let result = index_pack(PackData::Memory(pack.into()), &repository.get_reader(), &limits);
    assert!(
        matches!(result, Err(Error::LimitExceeded { name: Limits::MAX_INFLATED_SIZE_NAME, .. })),
        "{result:?}"
    );
}

#[test]
fn changes_a_tree_with_duplicate_entries_only_if_it_deletes_them() {
    let repository = Repository::new(SHA1);
    let insert_object = |kind, data: &[u8]| repository.source.insert_object(kind, data).unwrap();
    let entries = [b"1", b"2"].map(|content| (FileMode::FILE, "config", insert_object(Blob, content)));
    let (tree, signature) = (insert_object(Tree, &create_tree(&entries)), create_signature());
    let parent = insert_object(Commit, &encode_commit(&tree, &[], &signature, &signature, b"\n"));
    let mut request = create_commit_request(Some(parent), &[("README", "text")]);
    let error = build_commit(&repository.get_reader(), &request).unwrap_err().to_string();
    assert!(error.contains("path \"config\": has several entries"), "{error}");
    request.changes.push(FileChange::Delete { path: b"config".into() });
    let built = build_commit(&repository.get_reader(), &request).unwrap();
    repository.store_pack(built.pack.into()).unwrap();
    assert_eq!(repository.get_reader().find_path(&built.oid, b"config").unwrap(), None);
}

#[test]
fn keeps_an_executable_that_is_written_again_after_the_deletion_of_its_directory() {
    let repository = Repository::new(SHA1);
    let write_file = |path: &str, mode| FileChange::Write { path: path.into(), mode, content: "text".into() };
    let commit_changes = |parent, changes| {
        let request = CommitRequest { changes, ..create_commit_request(parent, &[]) };
        let built = build_commit(&repository.get_reader(), &request).unwrap();
        repository.store_pack(built.pack.into()).map(|_| built.oid).unwrap()
    };
    let parent = commit_changes(
        None,
        ["a/b/run", "a/b/old", "a/old"].map(|path| write_file(path, Some(FileMode::EXECUTABLE))).into(),
    );
    let changes =
        vec![FileChange::Delete { path: "a".into() }, write_file("a/b/run", None), write_file("a/new", None)];
    let oid = commit_changes(Some(parent), changes);
    let find_mode = |path: &str| Some(repository.get_reader().find_path(&oid, path.as_bytes()).unwrap()?.0);
    let expected = [Some(FileMode::EXECUTABLE), Some(FileMode::FILE), None, None];
    assert_eq!(["a/b/run", "a/new", "a/b/old", "a/old"].map(find_mode), expected);
}

#[test]
fn counts_each_comparison_with_a_cached_tree_as_inflated() {
    let repository = Repository::new(SHA1);
    let paths: Vec<_> = (0..3000).map(|index| index.to_string()).collect();
    let (parent, _) =
        repository.commit_files(None, &paths.iter().map(|path| (&path[..], "")).collect::<Vec<_>>());
    let (_, old_tree) = repository.get_reader().find_path(&parent, b"").unwrap().unwrap();
    let old_data = repository.get_reader().read_object(&old_tree).unwrap().data;
    let limits = Limits { max_inflated_size: 4 * old_data.len() as u64, ..Limits::default() };
    for uses_deltas in [false, true] {
        let (mut writer, signature) = (PackWriter::new(SHA1), create_signature());
        for content in 0..10 {
            let blob = repository.source.insert_object(Blob, &[content]).unwrap();
            let data = create_tree(&[(FileMode::FILE, "file", blob)]);
            if uses_deltas {
                writer.add_ref_delta(&old_tree, &create_delta(&old_data, &data));
            } else {
                let tree = hash_object(SHA1, Tree, &data).unwrap();
                writer.add_object(Tree, &data);
                writer.add_object(Commit, &encode_commit(&tree, &[parent], &signature, &signature, b"\n"));
            }
        }
        let result = index_pack(
            PackData::Memory(writer.finish_pack().unwrap().into()),
            &repository.get_reader(),
            &limits,
        );
        let is_limited =
            matches!(result, Err(Error::LimitExceeded { name: Limits::MAX_INFLATED_SIZE_NAME, .. }));
        assert!(is_limited, "uses_deltas={uses_deltas}");
    }
}
