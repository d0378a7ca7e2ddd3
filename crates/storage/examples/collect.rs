//! Measures one collection of a large repository. Each commit adds 4 trees and 5 blobs, and every third
//! commit is on an unreachable branch.
//!
//! `cargo run --release -p refquorum-storage --example collect -- OBJECTS`
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

use std::time::Instant;

use flate2::{Compress, Compression, FlushCompress};
use refquorum_git::{EntryHeader, IndexedPack, ObjectKind, PackData, PackEntry, PackManifest};
use refquorum_storage::{Storage, StorageOptions};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RepositoryId, RepositoryKey};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TREE_DEPTH: usize = 4;
const OBJECTS_PER_COMMIT: usize = 2 * TREE_DEPTH + 2;
const COMMITS_PER_PACK: usize = 100;

struct PackBuilder {
    compressor: Compress,
    entries: Vec<PackEntry>,
    data: Vec<u8>,
}

impl PackBuilder {
    /// The oid is random, because the storage does not verify it.
    fn add_object(&mut self, kind: ObjectKind, content: &[u8]) -> ObjectId {
        let (oid, offset) = (ObjectId::from_bytes_or_panic(&rand::random::<[u8; 20]>()), self.data.len());
        self.data.reserve(content.len() + 64);
        self.compressor.reset();
        self.compressor.compress_vec(content, &mut self.data, FlushCompress::Finish).unwrap();
        let stream = &self.data[offset..];
        let (size, compressed_size) = (content.len() as u64, stream.len() as u64);
        let header = EntryHeader { kind, size, delta: None, compressed_size, crc32: crc32fast::hash(stream) };
        self.entries.push(PackEntry { oid, header, offset: offset as u64 });
        oid
    }

    fn add_commit(&mut self, parent: Option<ObjectId>, unix_seconds: usize) -> ObjectId {
        let mut child = ("100644", self.add_object(ObjectKind::Blob, b"leaf"));
        for _ in 0..TREE_DEPTH {
            let blob = self.add_object(ObjectKind::Blob, b"file");
            let parts = [b"100644 a\0", blob.as_bytes(), child.0.as_bytes(), b" b\0", child.1.as_bytes()];
            child = ("40000", self.add_object(ObjectKind::Tree, &parts.concat()));
        }
        let parent_line = parent.map(|oid| format!("parent {oid}\n")).unwrap_or_default();
        let signature = format!("a <a> {unix_seconds} +0000");
        let content = format!("tree {}\n{parent_line}author {signature}\ncommitter {signature}\n\n", child.1);
        self.add_object(ObjectKind::Commit, content.as_bytes())
    }
}

fn print_memory(label: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let lines = status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    println!("{label}: {}", lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "));
}

fn main() {
    let object_count: usize = std::env::args().nth(1).expect("expected OBJECTS").parse().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::open_directory(StorageOptions::new(directory.path())).unwrap();
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
    let repository = RepositoryId { group: GroupId(1), key };
    let store = storage.open_objects(&repository);
    let compressor = Compress::new(Compression::none(), true);
    let mut builder = PackBuilder { compressor, entries: Vec::new(), data: Vec::new() };
    let mut tips = [None; 2];
    for commit_index in 1..=object_count / OBJECTS_PER_COMMIT {
        let tip = &mut tips[usize::from(commit_index % 3 == 0)];
        *tip = Some(builder.add_commit(*tip, commit_index));
        if commit_index % COMMITS_PER_PACK == 0 || commit_index == object_count / OBJECTS_PER_COMMIT {
            let manifest =
                PackManifest { entries: std::mem::take(&mut builder.entries), prerequisites: vec![] };
            let data = PackData::Memory(std::mem::take(&mut builder.data).into());
            store.insert_pack(IndexedPack { manifest, data }).unwrap();
            if storage.get_backlog_bytes() > 4 << 20 {
                storage.block_until_indexed(storage.get_last_position()).unwrap();
            }
        }
    }
    print_memory("before the collection");
    let start_time = Instant::now();
    let removed_count = storage.collect_garbage(&repository, || Ok(Vec::from_iter(tips[0]))).unwrap();
    println!("removed {removed_count} objects in {:.1?}", start_time.elapsed());
    print_memory("after the collection");
}
