//! Full clones and peer packs that are generated from a scan of the store.

use std::io;

use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::peer::check_objects;
use crate::support::*;

/// A store that changes during the scan: it misses some entries, and some reads of files fail.
struct ChangingSource<'a> {
    repository: &'a Repository,
    /// One in this many entries and reads is affected.
    period: u64,
}

impl EntrySource for ChangingSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        SHA1
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.repository.find_entry(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.repository.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        panic!("{} is intact", entry.oid);
    }

    fn get_scanner(&self) -> Option<&dyn EntryScanner> {
        Some(self)
    }
}

impl EntryScanner for ChangingSource<'_> {
    fn count_entries(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn scan_entries(&self, visit_entry: &mut dyn FnMut(StoredEntry)) -> io::Result<()> {
        self.repository.source.scan_entries(&mut |entry| {
            if u64::from(entry.header.crc32) % self.period != 0 {
                visit_entry(entry);
            }
        })
    }

    fn read_file(&self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        match (file + offset) % self.period {
            0 => Err(io::ErrorKind::NotFound.into()),
            1 => Ok(buffer.len()).inspect(|_| buffer.fill(0)),
            _ => self.repository.source.read_file(file, offset, buffer),
        }
    }
}

/// Pushes each commit of `origin` as a thin pack of its own, and then the tags.
fn push_each_commit(origin: &GitDirectory) -> Repository {
    let repository = Repository::new(SHA1);
    let commits = origin.run_git("rev-list --reverse --topo-order --parents --branches");
    for revisions in commits.lines().map(|line| line.replace(' ', "\n^") + "\n") {
        let pack =
            origin.pipe_git("pack-objects -q --revs --thin --no-reuse-delta --stdout", revisions.as_bytes());
        repository.store_pack(pack).unwrap();
    }
    repository.store_pack(origin.pipe_git("pack-objects -q --all --stdout", b"")).unwrap();
    repository
}

#[test]
fn sends_exactly_the_reachable_objects() {
    let origin = GitDirectory::generate_history(SHA1, 6, 48);
    let imported = Repository::new(SHA1);
    imported.store_pack(origin.pipe_git("pack-objects -q --all --delta-base-offset --stdout", b"")).unwrap();
    for repository in [imported, push_each_commit(&origin)] {
        for names in ["main side nested tree-tag blob-tag", "side", "main~20", "tree-tag main~30:d2"] {
            let wants: Vec<_> = names.split(' ').map(|name| origin.resolve_name(name)).collect();
            for (period, use_offset_deltas) in [(u64::MAX, true), (50, false), (4, true)] {
                let (source, mut pack) = (ChangingSource { repository: &repository, period }, Vec::new());
                let reader = ObjectReader::new(&source, &repository.cache, CacheKey(1));
                let options = PackOptions { use_offset_deltas, ..PackOptions::default() };
                write_pack(&reader, &wants, &[], &options, &mut pack).unwrap();
                origin.check_full_pack(names, &pack);

                let (replica, mut pack) = (Repository::new(SHA1), Vec::new());
                write_scanned_peer_pack(&reader, &wants, &mut pack).unwrap();
                let pack = read_peer_pack(&pack[..], usize::MAX, &std::env::temp_dir()).unwrap();
                replica.source.insert_pack(&pack).unwrap();
                check_objects(&replica, SHA1, &origin, names);
            }
        }
    }
}

#[test]
fn looks_up_few_objects_and_is_as_small_as_the_pack_of_git() {
    let origin = GitDirectory::generate_history(SHA1, 7, 150);
    let expected = origin.pipe_git("pack-objects -q --revs --delta-base-offset --stdout", b"main\n");
    let (wants, imported) = ([origin.resolve_name("main")], Repository::new(SHA1));
    imported.store_pack(expected.clone()).unwrap();
    imported.take_lookup_count();
    for (index, repository) in [&imported, &push_each_commit(&origin)].into_iter().enumerate() {
        let size = repository.generate_pack(&wants, &[]).len();
        assert!(size <= expected.len() * 6 / 5, "index={index}, size={size}, expected={}", expected.len());
    }
    let lookup_count = imported.take_lookup_count();
    assert!(lookup_count < count_pack_objects(&expected) as usize / 4, "lookup_count={lookup_count}");
}
