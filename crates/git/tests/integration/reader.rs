//! Object reads, reachability and the commit builder.

use std::collections::BTreeSet;
use std::io;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use refquorum_git::object::FileMode;
use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::support::*;

/// Inverts the last byte of every stream.
struct DamagedSource(MemorySource);

impl EntrySource for DamagedSource {
    fn get_object_format(&self) -> ObjectFormat {
        SHA1
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.0.find_entry(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_entry(entry, start, buffer)?;
        if start + buffer.len() as u64 == entry.header.compressed_size {
            *buffer.last_mut().unwrap() ^= 0xff;
        }
        Ok(())
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.0.report_corruption(entry);
    }
}

#[test]
fn reports_corruption_before_any_output() {
    for size in [10, 1 << 20] {
        let (source, cache) = (DamagedSource(MemorySource::new(SHA1)), ObjectCache::new(1 << 20));
        let reader = ObjectReader::new(&source, &cache, CacheKey(0));
        let mut data = vec![0; size];
        StdRng::seed_from_u64(0).fill_bytes(&mut data);
        let oid = source.0.insert_object(ObjectKind::Blob, &data).unwrap();
        let mut output = Vec::new();
        let results = [
            reader.read_object(&oid).map(drop),
            reader.stream_object(&oid, &mut output),
            write_pack(&reader, &[oid], &[], &PackOptions::THIN, &mut output),
        ];
        assert!(
            results.iter().all(|result| matches!(result, Err(Error::CorruptEntry { .. }))),
            "size={size}"
        );
        assert_eq!((output.len(), source.0.list_corrupt_objects()), (0, vec![oid; 3]));
    }
}

#[test]
fn marks_the_objects_that_git_lists() {
    let origin = GitDirectory::generate_history(SHA1, 6, 60);
    let repository = Repository::new(SHA1);
    repository.store_pack(origin.pipe_git("pack-objects -q --all --stdout", b"")).unwrap();
    let mut reachable = ReachableSet::default();
    let mut names = String::new();
    for name in ["blob-tag", "nested", "side", "main"] {
        names = format!("{names} {name}");
        reachable.add_roots(&repository.get_reader(), [origin.resolve_name(name)]).unwrap();
        let expected: BTreeSet<ObjectId> = origin
            .run_git(&format!("rev-list --objects --no-object-names {names}"))
            .lines()
            .map(|hex| hex.parse().unwrap())
            .collect();
        assert!(expected.iter().all(|oid| reachable.contains_object(oid)), "names={names}");
        assert_eq!(reachable.get_object_count(), expected.len(), "names={names}");
    }
}

#[test]
fn reencodes_a_delta_as_a_whole_entry() {
    let repository = Repository::new(SHA1);
    let (first, _) = repository.commit_files(None, &[("a", "1")]);
    let (_, manifest) = repository.commit_files(Some(first), &[("b", "2")]);
    let oid = manifest.entries.iter().find(|entry| entry.header.delta.is_some()).unwrap().oid;
    let (header, stream) =
        repository.get_reader().encode_whole_entry(&repository.find_entry(&oid).unwrap().unwrap()).unwrap();
    assert_eq!((header.delta, header.crc32), (None, crc32fast::hash(&stream)));
    assert_eq!(
        hash_object(SHA1, header.kind, &pack::inflate_bytes(&stream, header.size).unwrap().0).unwrap(),
        oid
    );
}

#[test]
fn builds_commits_that_git_accepts() {
    let repository = Repository::new(SHA1);
    let reader = repository.get_reader();
    let (first, _) =
        repository.commit_files(None, &[("a", "1"), ("a.txt", "2"), ("d/e/f", "3"), ("g/h", "4")]);
    let build_changes = |files: &[(&str, &str)], deleted_paths: &[&str]| {
        let mut request = create_commit_request(Some(first), files);
        request
            .changes
            .extend(deleted_paths.iter().map(|path| FileChange::Delete { path: path.as_bytes().into() }));
        build_commit(&reader, &request)
    };
    let second = build_changes(&[("a/b", "5"), ("g", "6")], &["a", "d/e/f", "g/h"]).unwrap();
    repository.store_pack(second.pack.into()).unwrap();
    let clone = GitDirectory::init_repository(SHA1);
    clone.pipe_git("index-pack --stdin --strict", &repository.generate_pack(&[second.oid], &[]));
    assert_eq!(clone.run_git(&format!("ls-tree -r -t --name-only {}", second.oid)), "a.txt\na\na/b\ng");
    let expected_blob = clone.resolve_name(&format!("{}:a/b", second.oid));
    assert_eq!(reader.find_path(&second.oid, b"a/b").unwrap(), Some((FileMode::FILE, expected_blob)));
    assert_eq!(reader.find_path(&second.oid, b"a/b/c").unwrap(), None);

    let cases = [
        ("a/b", "is not a directory"),
        ("d", "is a directory"),
        ("x//y", "empty"),
        (".git/config", ".git name"),
    ];
    for (path, expected) in cases {
        assert!(build_changes(&[(path, "")], &[]).unwrap_err().to_string().contains(expected), "path={path}");
    }
    assert!(build_changes(&[], &["none"]).unwrap_err().to_string().contains("does not exist"));
}
