//! Requests whose memory or descriptors are out of proportion to their input.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use refquorum_git::delta::DeltaEncoder;
use refquorum_git::object::{FileMode, encode_commit};
use refquorum_git::*;

use crate::support::*;

const BUDGET_SIZE: u64 = 16 << 20;

#[test]
fn charges_the_directories_of_a_commit_request() {
    let repository = Repository::new(SHA1);
    let reservation = MemoryBudget::new(BUDGET_SIZE).create_reservation(ShortagePolicy::Fail);
    let paths: Vec<_> = (0..200).map(|index| format!("{index}{}", "/d".repeat(255))).collect();
    let request = create_commit_request(None, &paths.iter().map(|path| (&path[..], "")).collect::<Vec<_>>());
    let result = build_commit(&repository.get_reader().with_reservation(&reservation), &request);
    assert!(matches!(result, Err(Error::LimitExceeded { name: "memory_budget", .. })));
}

#[test]
fn sends_versions_whole_if_their_delta_would_exceed_the_budget() {
    let mut repository = Repository::new(SHA1);
    let signature = create_signature();
    let tip = (0..2).fold(None, |parent, version| {
        let insert_object = |kind, data: &[u8]| repository.source.insert_object(kind, data).unwrap();
        let blob = insert_object(ObjectKind::Blob, &vec![0; (3 << 20) + version]);
        let tree = insert_object(ObjectKind::Tree, &create_tree(&[(FileMode::FILE, "file", blob)]));
        Some(insert_object(
            ObjectKind::Commit,
            &encode_commit(&tree, Option::as_slice(&parent), &signature, &signature, b""),
        ))
    });
    for min_inventory_object_count in [0, u64::MAX] {
        repository.cache.min_inventory_object_count = min_inventory_object_count;
        let reservation = MemoryBudget::new(BUDGET_SIZE).create_reservation(ShortagePolicy::Fail);
        let (reader, mut pack) = (repository.get_reader().with_reservation(&reservation), Vec::new());
        write_pack(&reader, tip.as_slice(), &[], &PackOptions::THIN, &mut pack).unwrap();
        assert_eq!(count_pack_objects(&pack), 6);
    }
}

#[test]
fn keeps_the_waiting_delta_bases_in_one_file() {
    for (size, level_count) in [(1 << 20, 40), (MAX_BUFFERED_OBJECT_SIZE as usize + 1, 6)] {
        // Each level has two deltas on the previous one, and each of these is a base. One of them must wait.
        let (mut writer, mut content) = (PackWriter::new(SHA1), vec![0; size]);
        writer.add_object(ObjectKind::Blob, &content);
        let mut expected_oids = vec![hash_object(SHA1, ObjectKind::Blob, &content).unwrap()];
        let mut add_delta = |base: &[u8], suffix: u8| {
            let (mut delta, content) =
                (DeltaEncoder::new(base.len(), base.len() + 1), [base, &[suffix]].concat());
            delta.copy_range(0, base.len());
            delta.insert_bytes(&[suffix]);
            writer.add_ref_delta(&hash_object(SHA1, ObjectKind::Blob, base).unwrap(), &delta.into_bytes());
            expected_oids.push(hash_object(SHA1, ObjectKind::Blob, &content).unwrap());
            content
        };
        for _ in 0..level_count {
            let [next_content, side_content] = [1, 2].map(|suffix| add_delta(&content, suffix));
            add_delta(&side_content, 3);
            content = next_content;
        }
        let (directory, max_file_count) = (tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
        let (path, max_count) = (directory.path().to_owned(), max_file_count.clone());
        let count_files = move |_| {
            let targets =
                std::fs::read_dir("/proc/self/fd")?.filter_map(|entry| entry.ok()?.path().read_link().ok());
            max_count
                .fetch_max(targets.filter(|target| target.starts_with(&path)).count(), Ordering::Relaxed);
            Ok(())
        };
        let (temporary_directory, space_check) = (directory.path().into(), SpaceCheck::new(count_files));
        let limits = Limits { temporary_directory, space_check, ..Limits::default() };
        let data = PackData::Memory(writer.finish_pack().unwrap().into());
        let pack = index_pack(data, &Repository::new(SHA1).get_reader(), &limits).unwrap();
        let mut oids: Vec<_> = pack.manifest.entries.iter().map(|entry| entry.oid).collect();
        [&mut oids, &mut expected_oids].into_iter().for_each(|oids| oids.sort());
        assert_eq!(oids, expected_oids, "size={size}");
        let max_file_count = max_file_count.load(Ordering::Relaxed);
        assert!((1..=4).contains(&max_file_count), "size={size}, max_file_count={max_file_count}");
    }
}

#[test]
fn streams_a_blob_whose_oversized_delta_was_stored_whole_after_a_failed_pack() {
    let (repository, base, content) = (Repository::new(SHA1), vec![0; 3 << 20], vec![0; (3 << 20) + 1]);
    let mut writer = PackWriter::new(SHA1);
    let base_oid = repository.source.insert_object(ObjectKind::Blob, &base).unwrap();
    writer.add_ref_delta(&base_oid, &delta::create_delta(&base, &content));
    let oid = repository.store_pack(writer.finish_pack().unwrap()).unwrap().entries[0].oid;
    let generate_pack = || {
        let reservation = MemoryBudget::new(BUDGET_SIZE).create_reservation(ShortagePolicy::Fail);
        let (reader, mut pack) = (repository.get_reader().with_reservation(&reservation), Vec::new());
        // With a have, the pack comes from the cached entries and not from a scan.
        write_pack(&reader, &[oid], &[base_oid], &PackOptions::default(), &mut pack).map(|()| pack)
    };
    assert!(matches!(generate_pack(), Err(Error::LimitExceeded { name: "memory_budget", .. })));
    repository.source.remove_object(&oid);
    repository.source.insert_object(ObjectKind::Blob, &content).unwrap();
    assert_eq!(repository.validate_pack(generate_pack().unwrap()).unwrap().manifest.entries[0].oid, oid);
}
