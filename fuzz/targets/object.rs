//! An object is accepted as a delta exactly if it is accepted whole. A blob is checked as `.gitmodules`.
#![no_main]

use std::sync::LazyLock;

use refquorum_fuzz::{FORMAT, Repository};
use refquorum_git::delta::create_delta;
use refquorum_git::object::{Commit, FileMode, TreeEntry, encode_tree};
use refquorum_git::{Object, ObjectKind, PackWriter, hash_object};

static REPOSITORY: LazyLock<Repository> = LazyLock::new(Repository::create_sample);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [selector, input @ ..] = input else { return };
    let base_oid = REPOSITORY.oids[usize::from(*selector) % REPOSITORY.oids.len()];
    let Object { kind, data: base } = REPOSITORY.get_reader().read_object(&base_oid).unwrap();
    let data = REPOSITORY.expand_oids(input);
    if let Ok(commit) = Commit::parse_bytes(FORMAT, &data) {
        _ = (commit.get_commit_time(), commit.get_message());
    }
    let mut writers = [(); 2].map(|()| PackWriter::new(FORMAT));
    writers[0].add_object(kind, &data);
    writers[1].add_ref_delta(&base_oid, &create_delta(&base, &data));
    let [is_accepted_whole, is_accepted_as_delta] = writers.map(|mut writer| {
        if kind == ObjectKind::Blob {
            let oid = hash_object(FORMAT, kind, &data).unwrap();
            let entry = TreeEntry { mode: FileMode::FILE, name: b".gitmodules", oid };
            writer.add_object(ObjectKind::Tree, &encode_tree(&mut [entry]));
        }
        REPOSITORY.validate_pack(writer.finish_pack().unwrap()).is_ok()
    });
    assert_eq!(is_accepted_whole, is_accepted_as_delta);
});
