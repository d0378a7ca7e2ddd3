//! Builds unique commits as thin packs, on any parent that a client has built before.

use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::StdRng;
use rand::{Rng, RngExt};
use refquorum_git::object::{FileMode, Signature};
use refquorum_git::{
    CacheKey, CommitRequest, FileChange, Limits, MemorySource, ObjectCache, ObjectReader, PackData,
    PackWriter, build_commit, index_pack,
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
        let reader = ObjectReader::new(&self.source, &self.cache, CacheKey(0));
        let mut content = vec![0; content_size];
        random.fill_bytes(&mut content);
        let path = format!(
            "directory-{}/file-{}",
            random.random_range(0..DIRECTORY_COUNT),
            random.random_range(0..FILE_COUNT)
        );
        let serial = self.commit_count.fetch_add(1, Ordering::Relaxed);
        let signature = Signature {
            name: "refquorum check".into(),
            email: "check@example.com".into(),
            unix_seconds: 1_700_000_000 + serial as i64,
            utc_offset_minutes: 0,
        };
        let request = CommitRequest {
            parent: parent
                .map(parse_oid)
                .filter(|oid| reader.find_header(oid).is_ok_and(|header| header.is_some())),
            changes: vec![FileChange::Write {
                path: path.into(),
                mode: Some(FileMode::FILE),
                content: content.into(),
            }],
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
