//! Builds unique commits as thin packs, on any parent that a client has built before.

use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::StdRng;
use rand::{Rng, RngExt};
use refquorum_git::object::{FileMode, Signature, TreeEntry, encode_commit, encode_tree};
use refquorum_git::{
    CacheKey, CommitRequest, FileChange, Limits, MemorySource, ObjectCache, ObjectKind, ObjectReader,
    PackData, PackWriter, build_commit, hash_object, index_pack,
};
use refquorum_types::ObjectFormat;

use crate::client::parse_oid;

const CACHE_SIZE: u64 = 32 << 20;
const DIRECTORY_COUNT: u32 = 3;
const FILE_COUNT: u32 = 6;

pub struct Commit {
    pub oid: String,
    pub pack: Vec<u8>,
}

pub struct CommitStore {
    source: MemorySource,
    cache: ObjectCache,
    commit_count: AtomicU64,
}

pub fn create_empty_pack() -> Vec<u8> {
    PackWriter::new(ObjectFormat::Sha1).finish_pack().expect("an empty pack is valid")
}

fn create_signature(serial: u64) -> Signature {
    Signature {
        name: "refquorum check".into(),
        email: "check@example.com".into(),
        unix_seconds: 1_700_000_000 + serial as i64,
        utc_offset_minutes: 0,
    }
}

/// Returns a commit whose tree has only `file`, which is a name and a content. `parent` may be any commit.
pub fn create_flat_commit(parent: Option<&str>, message: &str, file: Option<(&str, &[u8])>) -> Commit {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    writer.set_compression_level(0);
    let mut add_object = |kind, data: &[u8]| {
        writer.add_object(kind, data);
        hash_object(ObjectFormat::Sha1, kind, data).expect("the data has no collision attack")
    };
    let mut entries = Vec::from_iter(file.map(|(name, content)| TreeEntry {
        mode: FileMode::FILE,
        name: name.as_bytes(),
        oid: add_object(ObjectKind::Blob, content),
    }));
    let (tree, signature) = (add_object(ObjectKind::Tree, &encode_tree(&mut entries)), create_signature(0));
    let message = format!("{message}\n");
    let data =
        encode_commit(&tree, parent.map(parse_oid).as_slice(), &signature, &signature, message.as_bytes());
    let oid = add_object(ObjectKind::Commit, &data).to_string();
    Commit { oid, pack: writer.finish_pack().expect("the data has no collision attack") }
}

impl Default for CommitStore {
    fn default() -> Self {
        Self {
            source: MemorySource::new(ObjectFormat::Sha1),
            cache: ObjectCache::new(CACHE_SIZE),
            commit_count: AtomicU64::new(0),
        }
    }
}

impl CommitStore {
    /// Writes one file of `content_size` random bytes. A `parent` that no client built is ignored.
    pub fn create_commit(&self, random: &mut StdRng, parent: Option<&str>, content_size: usize) -> Commit {
        let mut content = vec![0; content_size];
        random.fill_bytes(&mut content);
        let path = format!(
            "directory-{}/file-{}",
            random.random_range(0..DIRECTORY_COUNT),
            random.random_range(0..FILE_COUNT)
        );
        self.write_files(parent, vec![(path, content)])
    }

    /// Returns a root commit with `file_count` different files.
    pub fn create_wide_commit(&self, file_count: usize) -> Commit {
        let create_file =
            |index: usize| (format!("wide-{}/{index}", index.isqrt()), index.to_string().into());
        self.write_files(None, (0..file_count).map(create_file).collect())
    }

    fn write_files(&self, parent: Option<&str>, files: Vec<(String, Vec<u8>)>) -> Commit {
        let reader = ObjectReader::new(&self.source, &self.cache, CacheKey(0));
        let create_change = |(path, content): (String, Vec<u8>)| FileChange::Write {
            path: path.into(),
            mode: FileMode::FILE,
            content: content.into(),
        };
        let serial = self.commit_count.fetch_add(1, Ordering::Relaxed);
        let signature = create_signature(serial);
        let request = CommitRequest {
            parent: parent
                .map(parse_oid)
                .filter(|oid| reader.find_header(oid).is_ok_and(|header| header.is_some())),
            changes: files.into_iter().map(create_change).collect(),
            author: signature.clone(),
            committer: signature,
            message: format!("Commit {serial}"),
        };
        let commit = build_commit(&reader, &request).expect("the store has the closure of the parent");
        let indexed_pack = index_pack(PackData::Memory(commit.pack.clone()), &reader, &Limits::default());
        self.source
            .insert_pack(&indexed_pack.expect("a built pack is valid"))
            .expect("the pack is in memory");
        Commit { oid: commit.oid.to_string(), pack: commit.pack.into() }
    }
}
