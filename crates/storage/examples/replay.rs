//! Stores Git packs as successive pushes to the default branch, packs them, and prints the disk use.
//!
//! Each line of the input has the new tip and the path of a thin pack.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

use std::time::Duration;

use refquorum_git::{CacheKey, EntrySource, Limits, ObjectCache, ObjectReader, PackData, index_pack};
use refquorum_storage::{Storage, StorageOptions};
use refquorum_types::{GroupId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PUSHES_PER_PACKING: usize = 1000;

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = StorageOptions::new(directory.path());
    options.packing.min_size.object_count = 1;
    let storage = Storage::open_directory(options).unwrap();
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
    let repository = RepositoryId { group: GroupId(1), key };
    let (store, cache) = (storage.open_objects(&repository), ObjectCache::new(256 << 20));
    let lines: Vec<_> = std::io::stdin().lines().map(Result::unwrap).collect();
    let (mut tip, mut packing_time) = (None, Duration::ZERO);
    for lines in lines.chunks(PUSHES_PER_PACKING) {
        for line in lines {
            let (hex, path) = line.split_once(' ').expect("expected TIP PATH");
            let data = PackData::Memory(std::fs::read(path).unwrap().into());
            let pack = index_pack(data, &ObjectReader::new(&*store, &cache, CacheKey(0)), &Limits::default());
            store.insert_pack(pack.unwrap()).unwrap();
            tip =
                Some((RefName::from_trusted("refs/heads/main"), ObjectId::from_hex(hex.as_bytes()).unwrap()));
        }
        let start_time = clock_gettime(ClockId::ThreadCPUTime);
        store.pack_objects(tip.clone()).unwrap();
        packing_time += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start_time).unwrap();
    }
    storage.compact_data_files().unwrap();
    for segment in store.get_packed_history().unwrap().unwrap().get_segments() {
        println!(
            "{:?}",
            segment
                .ranges
                .0
                .each_ref()
                .map(|range| (range.object_count, range.bytes.end - range.bytes.start))
        );
    }
    println!("{:?}", storage.get_object_usage(&repository).unwrap());
    println!("data_bytes={}, packing_cpu_time={packing_time:.1?}", storage.get_statistics().data_bytes);
}
