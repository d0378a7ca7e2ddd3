//! Ages one repository with packing and collection, and prints the cost per push as its history grows.
//!
//! Each measured push adds a commit, 4 trees, 5 blobs and an entry of the ref history. Half go to the default branch, and
//! the others to branches that expire after `RETAINED_ROUNDS`. Before each measurement, wide commits grow the default
//! branch to the next of `OBJECTS`. A later run continues in the same `DIRECTORY`.
//!
//! `cargo run --release -p refquorum-storage --example age -- DIRECTORY RETAINED_ROUNDS OBJECTS...`
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flate2::{Compress, Compression, FlushCompress};
use refquorum_git::{EntryHeader, EntrySource, IndexedPack, ObjectKind, PackData, PackEntry, PackManifest};
use refquorum_storage::{ObjectStore, RootSource, StateBatch, Storage, StorageOptions};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPOSITORY: RepositoryId = RepositoryId {
    group: GroupId(1),
    key: RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] },
};
const TIP_KEY: &[u8] = b"tip";
const HISTORY_PREFIX: &[u8] = b"h";
const HISTORY_PAGE_LENGTH: usize = 1024;
const TREE_DEPTH: usize = 4;
const COMMITS_PER_BRANCH: usize = 20;
/// A round has this many branches and as many packs for the default branch. It ends with packing.
const BRANCHES_PER_ROUND: usize = 1200;
/// A collection follows each such fraction of the retention, which is a node's mean interval.
const COLLECTIONS_PER_RETENTION: usize = 3;
const MEASURED_COLLECTION_COUNT: usize = 2;
const BLOBS_PER_WIDE_COMMIT: usize = 998;
const WIDE_COMMITS_PER_SEGMENT: usize = 520;
const LOOKUP_COUNT: u32 = 10_000;

struct PackBuilder {
    compressor: Compress,
    entries: Vec<PackEntry>,
    data: Vec<u8>,
    unix_seconds: u64,
}

impl PackBuilder {
    /// The oid is random, because the storage does not verify it.
    fn add_object(&mut self, kind: ObjectKind, content: &[u8]) -> ObjectId {
        let (oid, offset) = (generate_oid(), self.data.len());
        self.data.reserve(content.len() + 64);
        self.compressor.reset();
        self.compressor.compress_vec(content, &mut self.data, FlushCompress::Finish).unwrap();
        let stream = &self.data[offset..];
        let (size, compressed_size) = (content.len() as u64, stream.len() as u64);
        let header = EntryHeader { kind, size, delta: None, compressed_size, crc32: crc32fast::hash(stream) };
        self.entries.push(PackEntry { oid, header, offset: offset as u64 });
        oid
    }

    fn add_deep_tree(&mut self) -> ObjectId {
        let mut child = ("100644", self.add_object(ObjectKind::Blob, b"leaf"));
        for _ in 0..TREE_DEPTH {
            let blob = self.add_object(ObjectKind::Blob, b"file");
            let parts = [b"100644 a\0", blob.as_bytes(), child.0.as_bytes(), b" b\0", child.1.as_bytes()];
            child = ("40000", self.add_object(ObjectKind::Tree, &parts.concat()));
        }
        child.1
    }

    fn add_wide_tree(&mut self) -> ObjectId {
        let (offset, mut content) = (self.data.len() as u64, Vec::new());
        self.add_object(ObjectKind::Blob, b"");
        let header = self.entries.pop().unwrap().header;
        let stream = self.data.split_off(offset as usize);
        for index in 0..BLOBS_PER_WIDE_COMMIT {
            let oid = generate_oid();
            self.entries.push(PackEntry { oid, header, offset: self.data.len() as u64 });
            self.data.extend(&stream);
            content.extend([format!("100644 {index:03}\0").as_bytes(), oid.as_bytes()].concat());
        }
        self.add_object(ObjectKind::Tree, &content)
    }

    fn add_commit(&mut self, tree: ObjectId, parent: Option<ObjectId>) -> ObjectId {
        self.unix_seconds += 1;
        let parent_line = parent.map(|oid| format!("parent {oid}\n")).unwrap_or_default();
        let signature = format!("a <a> {} +0000", self.unix_seconds);
        let content = format!("tree {tree}\n{parent_line}author {signature}\ncommitter {signature}\n\n");
        self.add_object(ObjectKind::Commit, content.as_bytes())
    }

    fn insert_objects(&mut self, store: &ObjectStore) {
        let manifest = PackManifest { entries: std::mem::take(&mut self.entries), prerequisites: vec![] };
        let data = PackData::Memory(std::mem::take(&mut self.data).into());
        store.insert_pack(IndexedPack { manifest, data }).unwrap();
    }
}

fn generate_oid() -> ObjectId {
    ObjectId::from(rand::random::<[u8; 20]>())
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

/// The default branch and the history entries from `first_round` on. A listing deletes the other entries.
struct Roots<'a> {
    workload: &'a Workload,
    first_round: usize,
}

impl RootSource for Roots<'_> {
    fn list_current_roots(&self) -> io::Result<Vec<ObjectId>> {
        Ok(Vec::from_iter(self.workload.main))
    }

    fn visit_retained_roots(
        &self,
        visit_page: &mut dyn FnMut(&[ObjectId]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (storage, mut start_after) = (&self.workload.storage, None::<Vec<u8>>);
        let first_key = [HISTORY_PREFIX, &self.first_round.to_be_bytes()].concat();
        loop {
            let page = storage.scan_state(
                &REPOSITORY,
                HISTORY_PREFIX,
                start_after.as_deref(),
                HISTORY_PAGE_LENGTH,
            )?;
            let (expired, retained) = page.split_at(page.partition_point(|(key, _)| *key < first_key));
            let mut batch = StateBatch::new();
            expired.iter().for_each(|(key, _)| batch.delete_key(key));
            storage.append_batch(&REPOSITORY, batch);
            visit_page(&Vec::from_iter(retained.iter().map(|(_, oid)| ObjectId::from_bytes_or_panic(oid))))?;
            let Some((key, _)) = page.into_iter().next_back() else { return Ok(()) };
            start_after = Some(key);
        }
    }
}

struct Workload {
    storage: Arc<Storage>,
    store: Arc<ObjectStore>,
    builder: PackBuilder,
    main: Option<ObjectId>,
}

impl Workload {
    fn count_objects(&self) -> u64 {
        self.storage.get_object_usage(&REPOSITORY).unwrap().object_count
    }

    fn pack_objects(&self) {
        let position = self.storage.put_metadata(TIP_KEY, self.main.as_ref().map(|tip| tip.as_bytes()));
        self.storage.block_until_indexed(position).unwrap();
        self.store
            .pack_objects(self.main.map(|tip| (RefName::from_trusted("refs/heads/main"), tip)))
            .unwrap();
    }

    fn grow_history(&mut self, object_count: u64) {
        while self.count_objects() < object_count {
            for _ in 0..WIDE_COMMITS_PER_SEGMENT {
                let tree = self.builder.add_wide_tree();
                self.main = Some(self.builder.add_commit(tree, self.main));
                self.builder.insert_objects(&self.store);
            }
            self.pack_objects();
        }
    }

    fn push_commits(&mut self, round: usize, mut tip: Option<ObjectId>) -> Option<ObjectId> {
        let mut batch = StateBatch::new();
        for _ in 0..COMMITS_PER_BRANCH {
            let tree = self.builder.add_deep_tree();
            let commit = self.builder.add_commit(tree, tip);
            let key =
                [HISTORY_PREFIX, &round.to_be_bytes(), &self.builder.unix_seconds.to_be_bytes()].concat();
            batch.put_key(&key, commit.as_bytes());
            tip = Some(commit);
        }
        self.builder.insert_objects(&self.store);
        self.storage.append_batch(&REPOSITORY, batch);
        tip
    }

    /// Returns the CPU time of the packing.
    fn run_round(&mut self, round: usize) -> Duration {
        for _ in 0..BRANCHES_PER_ROUND {
            self.main = self.push_commits(round, self.main);
            self.push_commits(round, self.main);
        }
        measure_cpu_time(|| self.pack_objects())
    }

    fn collect_garbage(&self, first_round: usize) -> Duration {
        let roots = Roots { workload: self, first_round };
        measure_cpu_time(|| _ = self.storage.collect_garbage(&REPOSITORY, roots).unwrap())
    }

    /// Fills the retention, and then measures in the steady state.
    fn print_costs(&mut self, retained_round_count: usize) {
        self.collect_garbage(usize::MAX);
        (0..retained_round_count).for_each(|round| _ = self.run_round(round));
        let interval = retained_round_count.div_ceil(COLLECTIONS_PER_RETENTION);
        let (mut packing_time, mut collection_time) = (Duration::ZERO, Duration::ZERO);
        for round in 1..=MEASURED_COLLECTION_COUNT * interval {
            packing_time += self.run_round(retained_round_count + round - 1);
            if round.is_multiple_of(interval) {
                collection_time += self.collect_garbage(round);
            }
        }
        let look_up_absent_oid = |_| _ = self.store.find_entry(&generate_oid()).unwrap();
        let push_count =
            (MEASURED_COLLECTION_COUNT * interval * 2 * BRANCHES_PER_ROUND * COMMITS_PER_BRANCH) as u32;
        println!(
            "objects={} packs={} data_bytes={} index_bytes={} packing/push={:.0?} collection/push={:.0?} absent_lookup={:.1?} peak_memory={}",
            self.count_objects(),
            self.store.offer_packs().unwrap().len(),
            self.storage.get_statistics().data_bytes,
            self.storage.get_statistics().index_bytes,
            packing_time / push_count,
            collection_time / push_count,
            measure_cpu_time(|| (0..LOOKUP_COUNT).for_each(look_up_absent_oid)) / LOOKUP_COUNT,
            read_peak_memory(),
        );
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments.next().expect("expected DIRECTORY");
    let retained_round_count = arguments.next().expect("expected RETAINED_ROUNDS").parse().unwrap();
    let options = StorageOptions { scrub_bytes_per_second: 0, ..StorageOptions::new(directory) };
    let storage = Storage::open_directory(options).unwrap();
    let compressor = Compress::new(Compression::none(), true);
    let mut workload = Workload {
        store: storage.open_objects(&REPOSITORY),
        builder: PackBuilder { compressor, entries: Vec::new(), data: Vec::new(), unix_seconds: 0 },
        main: storage.get_metadata(TIP_KEY).unwrap().map(|tip| ObjectId::from_bytes_or_panic(&tip)),
        storage,
    };
    for object_count in arguments {
        workload.grow_history(object_count.parse().unwrap());
        workload.print_costs(retained_round_count);
    }
}
