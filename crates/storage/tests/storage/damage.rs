//! Flipped bytes, lost files and failing writes.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::EntrySource;
use refquorum_storage::{Corruption, OpenError, Storage};

use crate::fixture::*;
use crate::recovery::{crash_when_idle, list_log_blocks, parse_empty_frame};

const KEY_COUNT: u8 = 20;

fn write_keys(storage: &Storage) {
    for key in 0..KEY_COUNT {
        let value = generate_bytes(key.into(), 1000);
        storage.block_until_indexed(put_state(storage, &REPOSITORY, &[key], &value)).unwrap();
    }
}

/// Asserts that no read returns a wrong answer, and returns whether damage was reported.
fn detect_damage(fixture: &Fixture) -> bool {
    let storage = match fixture.try_open_storage() {
        Err(OpenError::Corrupt(_)) => return true,
        result => result.unwrap(),
    };
    for key in 0..KEY_COUNT {
        if let Ok(value) = storage.get_state(&REPOSITORY, &[key]) {
            assert!(value == Some(generate_bytes(key.into(), 1000)), "key={key}");
        }
    }
    if storage.scrub_all().is_ok() {
        fixture.assert_healthy();
        return false;
    }
    assert!(matches!(fixture.corruptions.lock()[..], [Corruption::Index { .. }]));
    storage.close_storage();
    assert!(matches!(fixture.try_open_storage(), Err(OpenError::Corrupt(_))));
    true
}

#[test]
fn detects_a_flipped_byte_in_any_frame_with_records() {
    let fixture = Fixture::new();
    let storage = fixture.open_storage();
    write_keys(&storage);
    let image = crash_when_idle(&fixture, &storage);
    let mut blocks = list_log_blocks(&image);
    blocks.retain(|block| parse_empty_frame(block).is_none());
    assert_eq!(blocks.len(), usize::from(KEY_COUNT));
    for (index, (path, offset)) in blocks.into_iter().enumerate() {
        // The first 40 bytes are the frame header.
        for byte_offset in [index as u64 * 2 % 40, 50] {
            let copy = image.copy_directory();
            flip_byte(&copy.get_path("log").join(path.file_name().unwrap()), offset + byte_offset);
            assert!(detect_damage(&copy), "index={index}, byte_offset={byte_offset}");
        }
    }
}

#[test]
fn detects_flipped_bytes_in_the_index() {
    let fixture = Fixture::new();
    write_keys(&fixture.open_storage());
    let mut random = StdRng::seed_from_u64(1);
    for path in fixture.list_files("index").into_iter().chain([fixture.get_path("FORMAT")]) {
        let relative_path = path.strip_prefix(&fixture.options.data_directory).unwrap();
        // The last byte of `current` names the checksum algorithm and is never read.
        let length = path.metadata().unwrap().len() - u64::from(path.ends_with("current"));
        for round in 0..(length / 100).clamp(10, 120) {
            // The end of a table holds its metadata.
            let offset =
                random.random_range(if round % 2 == 0 { 0 } else { length.saturating_sub(1500) }..length);
            let copy = fixture.copy_directory();
            flip_byte(&copy.options.data_directory.join(relative_path), offset);
            assert!(detect_damage(&copy), "path={relative_path:?}, offset={offset}");
        }
    }
}

#[test]
fn detects_lost_files() {
    let fixture = Fixture::new();
    write_keys(&fixture.open_storage());
    assert!(!detect_damage(&fixture.copy_directory()));
    for name in ["FORMAT", "index/current", "index/tables", "index", "log", "data"] {
        let copy = fixture.copy_directory();
        fs::remove_file(copy.get_path(name)).or_else(|_| fs::remove_dir_all(copy.get_path(name))).unwrap();
        assert!(detect_damage(&copy), "name={name}");
    }
    let copy = fixture.copy_directory();
    fs::File::options().write(true).open(&copy.list_files("log")[0]).unwrap().set_len(4096).unwrap();
    assert!(detect_damage(&copy));
}

#[test]
fn detects_an_index_and_a_log_of_different_ages() {
    let fixture = Fixture::with_checkpoints();
    write_keys(&fixture.open_storage());
    let old = fixture.copy_directory();
    let storage = fixture.open_storage();
    (0..50).for_each(|_| write_keys(&storage));
    storage.close_storage();
    for name in ["index", "log"] {
        let copy = fixture.copy_directory();
        fs::remove_dir_all(copy.get_path(name)).unwrap();
        fs::rename(old.get_path(name), copy.get_path(name)).unwrap();
        assert!(matches!(copy.try_open_storage(), Err(OpenError::Corrupt(_))), "name={name}");
    }
}

#[test]
fn finds_and_repairs_damaged_objects() {
    let mut fixture = Fixture::new();
    let contents = [generate_bytes(1, 5000), generate_bytes(2, 5000), generate_bytes(3, 5000)];
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let oids = contents.each_ref().map(|content| insert_blob(&store, content));
    let entries = oids.map(|oid| store.find_entry(&oid).unwrap().unwrap());
    storage.close_storage();
    entries[..2].iter().for_each(|entry| flip_byte(&fixture.list_files("data")[0], entry.offset + 99));

    fixture.options.scrub_interval = Duration::from_millis(10);
    let storage = fixture.open_storage();
    wait_until("the scrub reports", || fixture.corruptions.lock().len() >= 2);
    let expected = oids.map(|oid| Corruption::Object { repository: REPOSITORY, oid });
    assert_eq!(fixture.corruptions.lock()[..2], expected[..2]);
    let store = storage.open_objects(&REPOSITORY);
    assert!(read_blob(&store, &oids[0]).is_err());

    let mut builder = PackBuilder::default();
    builder.add_blob(&contents[0]);
    builder.add_blob_delta(&contents[0], &contents[1]);
    builder.add_blob(&contents[2]);
    assert_eq!(store.repair_pack(builder.build_pack()).unwrap(), 2);
    assert!(oids.iter().zip(&contents).all(|(oid, content)| read_blob(&store, oid).unwrap() == *content));

    storage.close_storage();
    fixture.list_files("data").iter().for_each(|path| fs::remove_file(path).unwrap());
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    assert!(read_blob(&store, &oids[2]).is_err());
    assert_eq!(store.repair_pack(builder.build_file_pack(&storage)).unwrap(), 3);
    assert!(oids.iter().zip(&contents).all(|(oid, content)| read_blob(&store, oid).unwrap() == *content));
}

#[test]
fn acknowledges_nothing_after_a_failed_write() {
    for name in ["log", "data", "index"] {
        let fixture = Fixture::with_checkpoints();
        let storage = fixture.open_storage();
        // Without its directory, creating a file fails as it does on a full disk.
        fs::rename(fixture.get_path(name), fixture.get_path("moved")).unwrap();
        let mut builder = PackBuilder::default();
        builder.add_blob(&generate_bytes(1, 500_000));
        // The log may already have failed to create its spare segment.
        _ = storage.open_objects(&REPOSITORY).insert_pack(builder.build_pack());
        wait_until("the error is reported", || !fixture.fatal_errors.lock().is_empty());

        let position = put_state(&storage, &REPOSITORY, b"key", b"value");
        let (sender, receiver) = mpsc::channel();
        storage.notify_when_durable(position, Box::new(move || sender.send(()).unwrap()));
        assert!(receiver.recv().is_err(), "name={name}");
        assert!(storage.get_durable_position() < position);
        storage.close_storage();
        assert_eq!(fixture.fatal_errors.lock().len(), 1);
    }
}
