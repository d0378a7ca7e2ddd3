//! Validates packs with a correct trailer: raw entries, and compressed entries with arbitrary content.
#![no_main]

use refquorum_fuzz::{FORMAT, Repository};
use refquorum_git::delta::create_delta;
use refquorum_git::{ObjectKind, PackWriter, hash_object};

const KINDS: [ObjectKind; 4] = [ObjectKind::Blob, ObjectKind::Tree, ObjectKind::Commit, ObjectKind::Tag];

fn wrap_entries(entry_count: u8, entries: &[u8]) -> Vec<u8> {
    let pack = [b"PACK\0\0\0\x02\0\0\0", &[entry_count][..], entries].concat();
    let mut hasher = gix_hash::hasher(gix_hash::Kind::Sha1);
    hasher.update(&pack);
    [&pack, hasher.try_finalize().unwrap().as_slice()].concat()
}

/// The first byte of each `|`-separated part selects the entry type and the delta base.
fn compress_entries(repository: &Repository, input: &[u8]) -> Vec<u8> {
    let (mut writer, mut offsets) = (PackWriter::new(FORMAT), Vec::new());
    let mut objects = repository.oids.map(|oid| repository.get_reader().read_object(&oid).unwrap()).to_vec();
    for (selector, data) in input.split(|byte| *byte == b'|').filter_map(<[u8]>::split_first) {
        let (index, data) = (usize::from(selector / 4), repository.expand_oids(data));
        let mut base = objects[index % objects.len()].clone();
        let base_oid = hash_object(FORMAT, base.kind, &base.data).unwrap();
        offsets.push(match selector % 4 {
            0 if !offsets.is_empty() => writer.add_offset_delta(offsets[index % offsets.len()], &data),
            1 => writer.add_ref_delta(&base_oid, &data),
            2 => writer.add_ref_delta(&base_oid, &create_delta(&base.data, &data)),
            _ => {
                base.kind = KINDS[index % KINDS.len()];
                writer.add_object(base.kind, &data)
            }
        });
        objects.push(refquorum_git::Object { kind: base.kind, data: data.into() });
    }
    writer.finish_pack().unwrap()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [selector, input @ ..] = input else { return };
    let repository = Repository::create_sample();
    repository.check_pack(match selector {
        0..128 => compress_entries(&repository, input),
        _ => wrap_entries(selector % 4, input),
    });
});
