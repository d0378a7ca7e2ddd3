//! The rate of the scrub, and its progress across restarts.

use std::time::{Duration, Instant};

use refquorum_storage::ScrubRate;

use crate::fixture::*;

const FILE_BYTES: u64 = 256 << 10;

#[test]
fn resumed_pass_follows_the_rate_and_does_not_repeat_the_index() {
    let mut fixture = Fixture::new();
    let storage = fixture.open_storage();
    for seed in 0..16u8 {
        insert_blob(&storage.open_objects(&REPOSITORY), &generate_bytes(seed.into(), FILE_BYTES as usize));
    }
    index_all_records(&storage);
    let entry_bytes = storage.get_object_usage(&REPOSITORY).unwrap().stored_bytes / 16;
    storage.close_storage();

    fixture.options.scrub_interval = Duration::from_millis(1);
    fixture.options.scrub_rate = ScrubRate::BytesPerSecond(2 * FILE_BYTES);
    let scrub_files = || {
        let (started_at, storage) = (Instant::now(), fixture.open_storage());
        wait_until("two files are verified", || storage.get_statistics().scrubbed_bytes >= 2 * entry_bytes);
        assert!(started_at.elapsed() >= Duration::from_millis(500));
        storage.close_storage();
        storage.get_statistics().scrubbed_bytes % entry_bytes
    };
    let index_bytes = [scrub_files(), scrub_files()];
    assert!(index_bytes[0] > 0 && index_bytes[1] == 0, "index_bytes={index_bytes:?}");
}
