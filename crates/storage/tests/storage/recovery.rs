//! Crashes: torn writes, lost page cache and killed processes.

use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_storage::{StateBatch, Storage, StorageOptions};
use refquorum_types::{GroupId, LogPosition, ObjectId};

use crate::fixture::*;

const BLOCK_BYTES: u64 = 4096;

/// Returns the file and offset of each written block of a log that has not recycled a segment, in order.
pub fn list_log_blocks(fixture: &Fixture) -> Vec<(PathBuf, u64)> {
    let get_number = |path: &PathBuf| path.file_name()?.to_str()?.split('-').next()?.parse::<u64>().ok();
    let mut paths = fixture.list_files("log");
    paths.retain(|path| get_number(path).is_some());
    paths.sort_by_key(get_number);
    let mut blocks = Vec::new();
    for path in paths {
        for (index, block) in fs::read(&path).unwrap().chunks(BLOCK_BYTES as usize).enumerate() {
            if block.iter().any(|byte| *byte != 0) {
                blocks.push((path.clone(), index as u64 * BLOCK_BYTES));
            }
        }
    }
    blocks
}

/// Returns what a power loss leaves: a log that ends `offset` bytes into the block at `block_index`.
fn truncate_log(fixture: &Fixture, block_index: usize, mut offset: u64) -> Fixture {
    let copy = fixture.copy_directory();
    for (path, block_offset) in &list_log_blocks(&copy)[block_index..] {
        let zeros = vec![0; (BLOCK_BYTES - offset) as usize];
        fs::File::options()
            .write(true)
            .open(path)
            .unwrap()
            .write_all_at(&zeros, block_offset + offset)
            .unwrap();
        offset = 0;
    }
    copy
}

/// Returns the position of the empty frame in this block, if it holds one: a header and then only zeros.
pub fn parse_empty_frame((path, offset): &(PathBuf, u64)) -> Option<LogPosition> {
    let mut block = [0; BLOCK_BYTES as usize];
    fs::File::open(path).unwrap().read_exact_at(&mut block, *offset).unwrap();
    let is_empty = block[16..24].iter().chain(&block[40..]).all(|byte| *byte == 0);
    is_empty.then(|| LogPosition(u64::from_le_bytes(block[8..16].try_into().unwrap())))
}

/// Waits for the empty frame after the last record, and returns the image of a crash.
pub fn crash_when_idle(fixture: &Fixture, storage: &Storage) -> Fixture {
    index_all_records(storage);
    let end = Some(storage.get_last_position());
    wait_until("an empty frame follows", || {
        list_log_blocks(fixture).iter().any(|block| parse_empty_frame(block) == end)
    });
    fixture.copy_directory()
}

fn generate_content(index: u64) -> Vec<u8> {
    // Every tenth record spans several segments.
    generate_bytes(index, if index % 10 == 9 { 150_000 } else { 3000 })
}

/// Stores a blob and then the counter `index + 1`, and waits for both.
fn push_blob(storage: &Storage, index: u64) -> LogPosition {
    insert_blob(&storage.open_objects(&REPOSITORY), &generate_content(index));
    let position = put_state(storage, &REPOSITORY, b"count", &(index + 1).to_be_bytes());
    storage.block_until_indexed(position).unwrap();
    position
}

/// Checks every blob that the counter covers, and returns the counter.
fn verify_blobs(storage: &Storage) -> u64 {
    let value = storage.get_state(&REPOSITORY, b"count").unwrap();
    let count = value.map_or(0, |value| u64::from_be_bytes(value.try_into().unwrap()));
    let store = storage.open_objects(&REPOSITORY);
    for content in (0..count).map(generate_content) {
        assert!(read_blob(&store, &hash_blob(&content)).unwrap() == content);
    }
    count
}

#[test]
fn recovers_a_prefix_from_any_truncation() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let block_counts: Vec<_> = (0..12)
        .map(|index| {
            push_blob(&storage, index);
            list_log_blocks(&fixture).len()
        })
        .collect();
    let image = crash_when_idle(&fixture, &storage);
    let mut random = StdRng::seed_from_u64(1);
    let block_count = list_log_blocks(&image).len();
    for block_index in (1..block_count).filter(|index| *index < 16 || index % 4 == 0) {
        let offset = [0, 20, random.random_range(0..BLOCK_BYTES)][block_index % 3];
        let copy = truncate_log(&image, block_index, offset);
        // Nothing has synced the data files.
        copy.list_files("data").iter().for_each(|path| fs::write(path, b"garbage").unwrap());
        let storage = copy.open_storage();
        let count = verify_blobs(&storage);
        let min_count = block_counts.iter().filter(|count| **count <= block_index).count() as u64;
        assert!(count >= min_count, "block_index={block_index}, count={count}, min_count={min_count}");

        // The new frames follow a torn frame or the fragments of an incomplete record.
        let position = push_blob(&storage, count);
        let second_copy = crash_when_idle(&copy, &storage);
        let storage = second_copy.open_storage();
        assert_eq!(verify_blobs(&storage), count + 1, "block_index={block_index}");
        assert!(storage.get_durable_position() >= position);
    }
}

#[test]
fn recycles_segments_and_ignores_their_stale_frames() {
    let fixture = Fixture::with_checkpoints();
    for round in 1..=3 {
        let storage = fixture.open_storage();
        (verify_blobs(&storage)..round * 100).for_each(|index| _ = push_blob(&storage, index));
    }
    let storage = fixture.open_storage();
    assert_eq!(verify_blobs(&storage), 300);
    let (written_bytes, log_bytes) = (storage.get_durable_position().0, fixture.get_size("log"));
    assert!(log_bytes < written_bytes / 2, "log_bytes={log_bytes}, written_bytes={written_bytes}");
    fixture.assert_healthy();
}

#[test]
fn never_shows_part_of_a_large_pack() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let mut builder = PackBuilder::default();
    let oids: Vec<_> = (0..7000).map(|seed| builder.add_blob(&generate_bytes(seed, 20))).collect();
    storage.open_objects(&REPOSITORY).insert_pack(builder.build_file_pack(&storage)).unwrap();
    let image = crash_when_idle(&fixture, &storage);
    assert!(image.copy_directory().open_storage().open_objects(&REPOSITORY).touch_objects(&oids).unwrap());

    let block_count = list_log_blocks(&image).len();
    for block_index in [2, block_count / 2, block_count * 9 / 10] {
        let copy = truncate_log(&image, block_index, 0);
        let storage = copy.open_storage();
        let store = storage.open_objects(&REPOSITORY);
        assert_eq!(
            store.pin_objects(&oids).unwrap().get_missing().len(),
            oids.len(),
            "block_index={block_index}"
        );
        let oid = insert_blob(&store, &generate_bytes(0, 20));
        storage.compact_data_files().unwrap();
        assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 1);
        assert!(copy.get_size("data") < 100);
        assert_eq!(read_blob(&store, &oid).unwrap(), generate_bytes(0, 20));
        store.insert_pack(builder.build_file_pack(&storage)).unwrap();
        assert!(store.touch_objects(&oids).unwrap());
    }
}

#[test]
fn finishes_an_interrupted_removal() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    let mut builder = PackBuilder::default();
    (0..10_000).for_each(|seed| _ = builder.add_blob(&generate_bytes(seed, 20)));
    storage.open_objects(&REPOSITORY).insert_pack(builder.build_pack()).unwrap();
    put_state(&storage, &REPOSITORY, b"key", b"value");
    storage.remove_group(REPOSITORY.group).unwrap();
    storage.close_storage();
    // An empty index substitutes for the last checkpoint before the crash.
    let empty = Fixture::new();
    let _empty_storage = empty.open_storage();
    fs::remove_dir_all(fixture.get_path("index")).unwrap();
    fs::rename(empty.copy_directory().get_path("index"), fixture.get_path("index")).unwrap();

    let copy = truncate_log(&fixture, list_log_blocks(&fixture).len() - 7, 0);
    let storage = copy.open_storage();
    assert_eq!(storage.list_repositories(GroupId(1), None, 1).unwrap(), []);
    assert_eq!(storage.get_object_usage(&REPOSITORY).unwrap().object_count, 0);
}

const DIRECTORY_VARIABLE: &str = "REFQUORUM_STORAGE_TEST_DIRECTORY";

fn read_head(storage: &Storage) -> Option<(u64, ObjectId)> {
    let value = storage.get_state(&REPOSITORY, b"head").unwrap()?;
    let (version, oid) = value.split_first_chunk().unwrap();
    Some((u64::from_be_bytes(*version), ObjectId::from_bytes_or_panic(oid)))
}

/// Replaces the head, and passes its position to `on_durable`. Some versions also collect and compact.
pub fn advance_head(
    storage: &Storage,
    version: u64,
    on_durable: impl FnOnce(LogPosition) + Send + 'static,
) -> io::Result<()> {
    let mut builder = PackBuilder::default();
    let blobs =
        [version, version + 1, version + 2].map(|seed| builder.add_blob(&generate_bytes(seed, 20_000)));
    let tree = builder.add_tree(&blobs, &[]);
    let pack =
        if version.is_multiple_of(7) { builder.build_file_pack(storage) } else { builder.build_pack() };
    let _pin = storage.open_objects(&REPOSITORY).insert_pack(pack).map_err(io::Error::other)?;
    let mut batch = StateBatch::new();
    batch.put_key(b"head", &[&version.to_be_bytes(), tree.as_bytes()].concat());
    let position = storage.append_batch(&REPOSITORY, batch);
    storage.notify_when_durable(position, Box::new(move || on_durable(position)));
    if version.is_multiple_of(5) {
        storage.collect_garbage(&REPOSITORY, || Ok(vec![tree]))?;
        storage.compact_data_files()?;
    }
    Ok(())
}

/// Asserts that a recovered storage has a complete head of `durable_version` or later.
pub fn assert_head(storage: &Storage, durable_version: u64, durable_position: LogPosition) {
    assert!(storage.get_durable_position() >= durable_position);
    let head = read_head(storage);
    assert!(head.map_or(0, |(version, _)| version) >= durable_version, "head={head:?}");
    if let Some((_, tree)) = head {
        assert_eq!(assert_closure(&storage.open_objects(&REPOSITORY), &[tree]), 4);
    }
    storage.scrub_all().unwrap();
}

/// Replaces the head forever, and prints each durable version.
fn run_workload(options: StorageOptions) -> ! {
    let storage = Storage::open_directory(options).unwrap();
    let mut version = read_head(&storage).map_or(0, |(version, _)| version);
    loop {
        version += 1;
        advance_head(&storage, version, move |position| println!("\ndurable {version} {}", position.0))
            .unwrap();
    }
}

#[test]
fn keeps_durable_records_when_killed() {
    let fixture = Fixture::with_checkpoints();
    if let Some(data_directory) = env::var_os(DIRECTORY_VARIABLE) {
        // Each run writes a few packs through the log, and the others past it.
        let options = StorageOptions {
            data_directory: data_directory.into(),
            max_logged_pack_bytes_per_second: 500_000,
            ..fixture.options.clone()
        };
        drop(fixture);
        run_workload(options);
    }
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..25 {
        let mut child = Command::new(env::current_exe().unwrap())
            .args(["--exact", "recovery::keeps_durable_records_when_killed", "--nocapture"])
            .env(DIRECTORY_VARIABLE, &fixture.options.data_directory)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut acknowledgements = lines.filter_map(|line| {
            let line = line.unwrap();
            let (version, position) = line.strip_prefix("durable ")?.split_once(' ')?;
            Some((version.parse::<u64>().ok()?, LogPosition(position.parse().ok()?)))
        });
        let first = acknowledgements.next().expect("the workload starts");
        std::thread::sleep(Duration::from_micros(random.random_range(0..80_000)));
        child.kill().unwrap();
        child.wait().unwrap();
        let (durable_version, durable_position) = acknowledgements.last().unwrap_or(first);

        assert_head(&fixture.open_storage(), durable_version, durable_position);
        fixture.assert_healthy();
    }
}
