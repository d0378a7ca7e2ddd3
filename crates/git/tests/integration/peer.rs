//! Transfers between replicas.

use std::collections::BTreeSet;

use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::fuzz::mutate_bytes;
use crate::support::*;

fn encode_pack(source: &Repository, wants: &[ObjectId], haves: &[ObjectId], is_exact: bool) -> Vec<u8> {
    let mut pack = Vec::new();
    write_peer_pack(&source.get_reader(), wants, haves, is_exact, &mut pack).unwrap();
    pack
}

fn decode_pack(pack: &[u8], max_memory_size: usize) -> Result<IndexedPack> {
    read_peer_pack(pack, max_memory_size, &std::env::temp_dir())
}

/// Checks that `replica` has exactly the objects that `names` reach in `origin`, with the right content.
pub fn check_objects(replica: &Repository, format: ObjectFormat, origin: &GitDirectory, names: &str) {
    let expected = origin.run_git(&format!("rev-list --objects --no-object-names {names}"));
    let actual: BTreeSet<_> = replica.source.list_objects().iter().map(ObjectId::to_string).collect();
    assert_eq!(actual, expected.lines().map(String::from).collect(), "names={names}");
    for oid in replica.source.list_objects() {
        let Object { kind, data } = replica.get_reader().read_object(&oid).unwrap();
        assert_eq!(hash_object(format, kind, &data).unwrap(), oid);
    }
}

#[test]
fn copies_history_in_steps() {
    for (format, is_exact, max_memory_size) in [(SHA1, true, 1 << 20), (ObjectFormat::Sha256, false, 1000)] {
        let (origin, source) = (GitDirectory::generate_history(format, 3, 50), Repository::new(format));
        source
            .store_pack(origin.pipe_git("pack-objects -q --all --delta-base-offset --stdout", b""))
            .unwrap();
        let (replica, mut haves, mut names) = (Repository::new(format), Vec::new(), String::new());
        for name in ["main~30", "side", "nested", "main~1", "main", "tree-tag", "blob-tag"] {
            let want = origin.resolve_name(name);
            let pack =
                decode_pack(&encode_pack(&source, &[want], &haves, is_exact), max_memory_size).unwrap();
            assert_eq!(pack.manifest.prerequisites, haves);
            let mut depths = std::collections::HashMap::new();
            for PackEntry { oid, header, .. } in &pack.manifest.entries {
                if let Some(delta) = header.delta {
                    let stored = replica.get_reader().find_header(&delta.base).unwrap();
                    assert!(stored.is_some() || depths.contains_key(&delta.base), "the base of {oid}");
                    assert!(depths.get(&delta.base).is_none_or(|depth| delta.depth == depth + 1));
                }
                depths.insert(*oid, header.delta.map_or(0, |delta| delta.depth));
            }
            replica.source.insert_pack(&pack).unwrap();
            haves.push(want);
            names += &format!(" {name}");
            check_objects(&replica, format, &origin, &names);
        }
    }
}

#[test]
fn lists_history_within_limits() {
    let repository = Repository::new(SHA1);
    let mut commits = Vec::new();
    for index in 0..5 {
        commits.insert(0, repository.commit_files(commits.first().copied(), &[("a", &index.to_string())]).0);
    }
    let list_oids = |boundary: &[ObjectId], max_depth, max_count| -> Vec<_> {
        let tips = [commits[0], ObjectId::from([1; 20])];
        let nodes = list_history(&repository.get_reader(), &tips, boundary, max_depth, max_count).unwrap();
        assert_eq!(nodes[0].links[..], commits[1..2]);
        nodes.iter().map(|node| node.oid).collect()
    };
    assert_eq!(list_oids(&[], usize::MAX, 9), commits);
    assert_eq!(list_oids(&commits[3..4], 9, 9), commits[..3]);
    assert_eq!(list_oids(&[], 2, 9), commits[..2]);
    assert_eq!(list_oids(&[], usize::MAX, 4), commits[..4]);
}

#[test]
fn rejects_truncated_packs_and_damaged_streams() {
    let repository = Repository::new(SHA1);
    let (first, _) = repository.commit_files(None, &[("a", "1"), ("d/b", "2")]);
    let (second, _) = repository.commit_files(Some(first), &[("d/b", "3")]);
    let mut pack = encode_pack(&repository, &[second], &[first], true);
    assert!((0..pack.len()).all(|length| decode_pack(&pack[..length], 100).is_err()));
    for seed in 0..5000 {
        if let Ok(IndexedPack { manifest, data: PackData::Memory(data) }) =
            decode_pack(&mutate_bytes(&pack, seed), 1 << 20)
        {
            assert_eq!(
                manifest.entries.iter().map(|entry| entry.header.compressed_size).sum::<u64>(),
                data.len() as u64
            );
        }
    }
    *pack.last_mut().unwrap() ^= 1;
    assert!(decode_pack(&pack, 100).unwrap_err().to_string().contains("fails its CRC"));
}
