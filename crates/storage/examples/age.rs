//! Ages one repository with packing and collection, and prints the cost per push as its history grows.
//!
//! Each push adds a commit, 4 trees and 5 blobs. Half go to the default branch, and the others to branches that expire.
//!
//! `cargo run --release -p refquorum-storage --example age -- OBJECTS`
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

use std::collections::VecDeque;
use std::time::Duration;

use flate2::{Compress, Compression, FlushCompress};
use refquorum_git::{EntryHeader, EntrySource, IndexedPack, ObjectKind, PackData, PackEntry, PackManifest};
use refquorum_storage::{Storage, StorageOptions};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TREE_DEPTH: usize = 4;
const COMMITS_PER_BRANCH: usize = 20;
/// A round has this many branches and as many packs for the default branch. It ends with packing and a collection.
const BRANCHES_PER_ROUND: usize = 1200;
const RETAINED_ROUND_COUNT: usize = 3;
const ROUNDS_PER_REPORT: usize = 4;
const LOOKUP_COUNT: u32 = 10_000;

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

fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let start_time = clock_gettime(ClockId::ProcessCPUTime);
    run();
    (clock_gettime(ClockId::ProcessCPUTime) - start_time).try_into().unwrap()
}

fn read_peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim().into()
}

fn main() {
    let object_count: u64 = std::env::args().nth(1).expect("expected OBJECTS").parse().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let options = StorageOptions {
        scrub_rate: refquorum_storage::ScrubRate::Disabled,
        ..StorageOptions::new(directory.path())
    };
    let storage = Storage::open_directory(options).unwrap();
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
    let repository = RepositoryId { group: GroupId(1), key };
    let store = storage.open_objects(&repository);
    let compressor = Compress::new(Compression::none(), true);
    let (mut builder, mut unix_seconds) =
        (PackBuilder { compressor, entries: Vec::new(), data: Vec::new() }, 0);
    let mut push_commits = |mut tip: Option<ObjectId>| {
        for _ in 0..COMMITS_PER_BRANCH {
            unix_seconds += 1;
            tip = Some(builder.add_commit(tip, unix_seconds));
        }
        let manifest = PackManifest { entries: std::mem::take(&mut builder.entries), prerequisites: vec![] };
        let data = PackData::Memory(std::mem::take(&mut builder.data).into());
        store.insert_pack(IndexedPack { manifest, data }).unwrap();
        tip
    };
    let (mut main, mut branches) = (None, VecDeque::new());
    while storage.get_object_usage(&repository).unwrap().object_count < object_count {
        let (mut packing_time, mut collection_time) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..ROUNDS_PER_REPORT {
            for _ in 0..BRANCHES_PER_ROUND {
                main = push_commits(main);
                branches.push_front(push_commits(main).unwrap());
            }
            branches.truncate(RETAINED_ROUND_COUNT * BRANCHES_PER_ROUND);
            let default_branch = main.map(|tip| (RefName::from_trusted("refs/heads/main"), tip));
            packing_time += measure_cpu_time(|| store.pack_objects(default_branch).unwrap());
            let get_roots = || Ok(main.iter().chain(&branches).copied().collect::<Vec<_>>());
            collection_time +=
                measure_cpu_time(|| _ = storage.collect_and_compact_garbage(&repository, get_roots).unwrap());
        }
        let look_up_absent_oid =
            |_| _ = store.find_entry(&ObjectId::from(rand::random::<[u8; 20]>())).unwrap();
        let push_count = (2 * ROUNDS_PER_REPORT * BRANCHES_PER_ROUND * COMMITS_PER_BRANCH) as u32;
        println!(
            "objects={} data_bytes={} index_bytes={} packing/push={:.0?} collection/push={:.0?} absent_lookup={:.1?} peak_memory={}",
            storage.get_object_usage(&repository).unwrap().object_count,
            storage.get_statistics().data_bytes,
            storage.get_statistics().index_bytes,
            packing_time / push_count,
            collection_time / push_count,
            measure_cpu_time(|| (0..LOOKUP_COUNT).for_each(look_up_absent_oid)) / LOOKUP_COUNT,
            read_peak_memory(),
        );
    }
}
