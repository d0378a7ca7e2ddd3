//! Generates random histories as thin packs, and checks a store against them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use rand::RngExt;
use rand::rngs::StdRng;
use refquorum_git::delta::create_delta;
use refquorum_git::object::{FileMode, Signature, TreeEntry, encode_commit, encode_tree, visit_links};
use refquorum_git::{
    CacheKey, EntrySource, Error, IndexedPack, Limits, MAX_DELTA_DEPTH, ObjectCache, ObjectKind,
    ObjectReader, PackData, PackWriter, StoredEntry, hash_object, index_pack,
};
use refquorum_storage::{InsertError, ObjectStore, Pin};
use refquorum_types::{ObjectFormat, ObjectId, RefName};

use crate::fixture::*;

const DIRECTORY_COUNT: usize = 3;
const FILES_PER_DIRECTORY: usize = 4;
/// Files return to earlier contents, so pushes duplicate stored objects as deltas in both directions.
const VERSION_COUNT: u64 = 6;

#[derive(Clone, Default)]
pub struct Revision {
    pub commit: Option<ObjectId>,
    versions: [[u64; FILES_PER_DIRECTORY]; DIRECTORY_COUNT],
}

impl Revision {
    pub fn get_oid(&self) -> ObjectId {
        self.commit.unwrap()
    }

    pub fn to_default_branch(&self) -> Option<(RefName, ObjectId)> {
        Some((RefName::from_trusted("refs/heads/main"), self.commit?))
    }

    /// Returns the object of each path, and the root tree last.
    fn list_objects(&self, format: ObjectFormat) -> Vec<(ObjectId, ObjectKind, Vec<u8>)> {
        let mut objects = Vec::new();
        let mut add_object = |kind, data: Vec<u8>| {
            objects.push((hash_object(format, kind, &data).unwrap(), kind, data));
            objects.last().unwrap().0
        };
        let encode_directory = |mode, oids: Vec<ObjectId>| {
            let entries = b"abcd".chunks(1).zip(oids).map(|(name, oid)| TreeEntry { mode, name, oid });
            encode_tree(&mut entries.collect::<Vec<_>>())
        };
        let mut trees = Vec::new();
        for (directory_index, versions) in (0..).zip(self.versions) {
            let blobs = (directory_index * 10..).zip(versions).map(|(seed, version)| {
                add_object(
                    ObjectKind::Blob,
                    [generate_bytes(seed, 300), generate_bytes(version, 20)].concat(),
                )
            });
            let data = encode_directory(FileMode::FILE, blobs.collect());
            trees.push(add_object(ObjectKind::Tree, data));
        }
        add_object(ObjectKind::Tree, encode_directory(FileMode::TREE, trees));
        objects
    }

    /// Stores a commit with the files of `self`, one of them changed. Returns `None` if a needed object is absent.
    pub fn push_commit(
        &self,
        store: &ObjectStore,
        parents: &[ObjectId],
        random: &mut StdRng,
    ) -> Option<(Self, Pin)> {
        let (format, mut next) = (store.get_object_format(), self.clone());
        next.versions[random.random_range(0..DIRECTORY_COUNT)][random.random_range(0..FILES_PER_DIRECTORY)] =
            random.random_range(0..VERSION_COUNT);
        let (mut writer, objects) = (PackWriter::new(format), next.list_objects(format));
        for ((old_oid, _, old_data), (oid, kind, data)) in self.list_objects(format).iter().zip(&objects) {
            if self.commit.is_none() {
                writer.add_object(*kind, data);
            } else if old_oid != oid {
                writer.add_ref_delta(old_oid, &create_delta(old_data, data));
            }
        }
        let (name, email, unix_seconds) =
            ("a".into(), "a@example.com".into(), random.random_range(1..1 << 30));
        let author = Signature { name, email, unix_seconds, utc_offset_minutes: 0 };
        let commit = encode_commit(&objects.last().unwrap().0, parents, &author, &author, b"message");
        writer.add_object(ObjectKind::Commit, &commit);
        next.commit = hash_object(format, ObjectKind::Commit, &commit).ok();

        let (data, cache) =
            (PackData::Memory(writer.finish_pack().unwrap().into()), ObjectCache::new(1 << 20));
        let pack = match index_pack(data, &ObjectReader::new(store, &cache, CacheKey(0)), &Limits::default())
        {
            Err(Error::MissingObject { .. }) => return None,
            result => result.unwrap(),
        };
        let PackData::Memory(bytes) = &pack.data else { unreachable!("the pack is in memory") };
        let copy = IndexedPack { manifest: pack.manifest.clone(), data: PackData::Memory(bytes.clone()) };
        let pin = match store.insert_pack(pack) {
            Err(InsertError::MissingPrerequisites(_)) => return None,
            result => result.unwrap(),
        };
        // Half of the pushes leave duplicates of packed objects, like those of release 0.7.0.
        if next.get_oid().as_bytes()[0].is_multiple_of(2) {
            store.insert_duplicates(copy).unwrap();
        }
        Some((next, pin))
    }

    pub fn push_commits(&self, store: &ObjectStore, commit_count: usize, random: &mut StdRng) -> Self {
        (0..commit_count)
            .fold(self.clone(), |tip, _| tip.push_commit(store, tip.commit.as_slice(), random).unwrap().0)
    }
}

/// Reads all that `roots` reach, checks each hash, and returns the kinds by oid.
pub fn read_closure(store: &ObjectStore, roots: &[ObjectId]) -> BTreeMap<ObjectId, ObjectKind> {
    // Without a cache, each read follows a whole chain.
    let (cache, format) = (ObjectCache::new(0), store.get_object_format());
    let (reader, mut kinds, mut pending) =
        (ObjectReader::new(store, &cache, CacheKey(0)), BTreeMap::new(), roots.to_vec());
    while let Some(oid) = pending.pop() {
        if let std::collections::btree_map::Entry::Vacant(slot) = kinds.entry(oid) {
            let object = reader.read_object(&oid).unwrap();
            assert_eq!(hash_object(format, object.kind, &object.data).unwrap(), oid);
            visit_links(format, object.kind, &object.data, |link, _| pending.push(link)).unwrap();
            slot.insert(object.kind);
        }
    }
    kinds
}

/// The object count of each partial segment of `Fixture::with_small_packs`.
const PARTIAL_SEGMENT_OBJECT_COUNT: usize = 150;

/// Like [`check_segment_contents`], and asserts that the last segment is not partial.
pub fn check_segments(store: &ObjectStore) -> Vec<ObjectId> {
    let (tips, history) = (check_segment_contents(store), store.get_packed_history().unwrap());
    assert_eq!(tips.last(), history.as_ref().map(|history| &history.get_segments().last().unwrap().tip));
    tips
}

/// Asserts that each segment has exactly what its tip adds, or is partial: of the maximum size, and closed under
/// links. Returns the tips of the former.
fn check_segment_contents(store: &ObjectStore) -> Vec<ObjectId> {
    let Some(history) = store.get_packed_history().unwrap() else { return Vec::new() };
    let (mut older_oids, mut tips) = (BTreeSet::new(), Vec::new());
    for (index, segment) in history.get_segments().iter().enumerate() {
        let mut kinds;
        if store.find_entry(&segment.tip).unwrap().is_some() {
            kinds = read_closure(store, &[segment.tip]);
            assert!(older_oids.iter().all(|oid| kinds.remove(oid).is_some()), "index={index}");
            tips.push(segment.tip);
        } else {
            let mut oids = Vec::new();
            let mut add_entry = |entry: &StoredEntry| {
                oids.push(entry.oid);
                Ok(())
            };
            history.visit_entries(index, &mut add_entry).unwrap();
            kinds = read_closure(store, &oids);
            kinds.retain(|oid, _| !older_oids.contains(oid));
            assert_eq!(kinds.len(), PARTIAL_SEGMENT_OBJECT_COUNT, "index={index}");
        }
        for kind in [ObjectKind::Commit, ObjectKind::Tree, ObjectKind::Blob, ObjectKind::Tag] {
            let expected_count = kinds.values().filter(|other| **other == kind).count() as u64;
            assert_eq!(
                segment.ranges.get_range(kind).object_count,
                expected_count,
                "index={index}, kind={kind}"
            );
        }
        for oid in kinds.into_keys() {
            let (actual_index, mut entry) = history.find_entry(&oid).unwrap().unwrap();
            assert!(actual_index == index && entry.header.get_depth() <= MAX_DELTA_DEPTH);
            while let Some(delta) = entry.header.delta {
                entry = history.find_entry(&delta.base).unwrap().unwrap().1;
                assert!(entry.header.get_depth() < delta.depth);
            }
            older_oids.insert(oid);
        }
    }
    tips
}

pub fn run_git(directory: &Path, arguments: &[&str], input: &[u8]) -> String {
    let mut command = Command::new("git");
    command.current_dir(directory).args(arguments).env("GIT_CONFIG_GLOBAL", "/dev/null");
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "git {arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
