//! Measures the storage under open-loop pushes: each is a 6 KB pack of 9 objects, a vote and a commit.
//!
//! `cargo run --release -p refquorum-storage --example load -- NODES PUSHES_PER_SECOND SECONDS REPOSITORIES`
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::RngExt;
use refquorum_git::{EntryHeader, EntrySource, IndexedPack, ObjectKind, PackData, PackEntry, PackManifest};
use refquorum_storage::{StateBatch, Storage, StorageOptions};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RepositoryId, RepositoryKey};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OBJECT_COUNT: u64 = 9;
const OBJECT_BYTES: u64 = 680;
const BRANCH_COUNT: u64 = 20_000;

fn create_repository_id(index: u64) -> RepositoryId {
    let hash = xxhash_rust::xxh3::xxh3_128(&index.to_le_bytes()).to_le_bytes();
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: *hash.first_chunk().unwrap() };
    RepositoryId { group: GroupId(hash[15].into()), key }
}

fn create_oid(push_index: u64, object_index: u64) -> ObjectId {
    let hash = xxhash_rust::xxh3::xxh3_128_with_seed(&push_index.to_le_bytes(), object_index);
    ObjectId::from_bytes_or_panic(&[&hash.to_le_bytes()[..], &[0; 4]].concat())
}

fn print_percentiles(name: &str, mut durations: Vec<Duration>) {
    durations.sort_unstable();
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|rank| durations[((durations.len() - 1) as f64 * rank) as usize]);
    println!("{name}: p50={p50:.1?} p99={p99:.1?} p99.9={p999:.1?} max={max:.1?}");
}

/// Returns the duration of the calls of each push, and the time from its scheduled start until it is durable.
fn run_pushes(
    storage: &Arc<Storage>,
    rate: u64,
    push_count: u64,
    repository_count: u64,
) -> [Vec<Duration>; 2] {
    let mut random = rand::rng();
    let data: Bytes = (0..OBJECT_COUNT * OBJECT_BYTES).map(|_| random.random::<u8>()).collect();
    let (sender, receiver) = mpsc::channel();
    let mut call_durations = Vec::new();
    let mut scheduled_time = Instant::now();
    for push_index in 0..push_count {
        scheduled_time += Duration::from_secs_f64(-random.random::<f64>().ln() / rate as f64);
        std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
        let repository = create_repository_id(push_index % repository_count);
        let create_entry = |index| {
            let offset = index * OBJECT_BYTES;
            let crc32 = crc32fast::hash(&data[offset as usize..][..OBJECT_BYTES as usize]);
            let header = EntryHeader {
                kind: ObjectKind::Blob,
                size: 2000,
                delta: None,
                compressed_size: OBJECT_BYTES,
                crc32,
            };
            PackEntry { oid: create_oid(push_index, index), header, offset }
        };
        let prerequisites =
            push_index.checked_sub(BRANCH_COUNT * repository_count).map(|index| create_oid(index, 0));
        let manifest = PackManifest {
            entries: (0..OBJECT_COUNT).map(create_entry).collect(),
            prerequisites: prerequisites.into_iter().collect(),
        };
        let (vote_key, ref_key) =
            (format!("v{push_index:016}"), format!("rrefs/heads/agent-{}", push_index % BRANCH_COUNT));

        let start_time = Instant::now();
        let store = storage.open_objects(&repository);
        let _pin = store.insert_pack(IndexedPack { manifest, data: PackData::Memory(data.clone()) }).unwrap();
        let mut vote = StateBatch::new();
        vote.put_key(vote_key.as_bytes(), &data[..200]);
        let position = storage.append_batch(&repository, vote);
        let (sender, callback_storage) = (sender.clone(), storage.clone());
        let commit_push = move || {
            let latency = scheduled_time.elapsed();
            let mut commit = StateBatch::new();
            commit.delete_key(vote_key.as_bytes());
            commit.put_key(ref_key.as_bytes(), create_oid(push_index, 0).to_string().as_bytes());
            commit.set_digest(push_index.into());
            callback_storage.append_batch(&repository, commit);
            sender.send(latency).unwrap();
        };
        storage.notify_when_durable(position, Box::new(commit_push));
        call_durations.push(start_time.elapsed());
    }
    drop(sender);
    [call_durations, receiver.iter().collect()]
}

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|argument| argument.parse().unwrap()).collect();
    let [node_count, rate, seconds, repository_count] = arguments[..] else {
        panic!("expected NODES PUSHES_PER_SECOND SECONDS REPOSITORIES");
    };
    let directory = tempfile::tempdir().unwrap();
    let open_node = |index: u64| {
        Storage::open_directory(StorageOptions::new(directory.path().join(index.to_string()))).unwrap()
    };
    let start_time = Instant::now();
    let nodes: Vec<_> = (0..node_count).map(open_node).collect();
    println!("create one node: {:.1?}", start_time.elapsed() / node_count as u32);

    let push_count = rate * seconds;
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = nodes
            .iter()
            .map(|node| scope.spawn(move || run_pushes(node, rate, push_count, repository_count)))
            .collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for (index, name) in ["calls of one push", "scheduled to durable"].into_iter().enumerate() {
        print_percentiles(name, results.iter().flat_map(|durations| durations[index].clone()).collect());
    }
    println!("{:?}", nodes[0].get_statistics());
    drop(nodes);

    let start_time = Instant::now();
    let storage = open_node(0);
    println!("reopen: {:.1?}, index_bytes={}", start_time.elapsed(), storage.get_statistics().index_bytes);
    let time_lookup = |_| {
        let push_index = rand::random_range(0..push_count);
        let start_time = Instant::now();
        let store = storage.open_objects(&create_repository_id(push_index % repository_count));
        assert!(store.find_entry(&create_oid(push_index, 1)).unwrap().is_some());
        start_time.elapsed()
    };
    print_percentiles("uncached lookup", (0..10_000).map(time_lookup).collect());
}
