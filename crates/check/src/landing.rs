//! The changes that the clients land, and the log of a branch on which they land.
//!
//! A change adds one file or none to an empty tree, and each direct push empties the tree again. A second landing of a
//! change is therefore not empty, and shows in the log.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, RngExt};
use refquorum_git::object::{self, FileMode, Signature, TreeEntry, TreeIterator, encode_commit, encode_tree};
use refquorum_git::{Object, ObjectKind, PackWriter, hash_object};
use refquorum_types::{ObjectFormat, ObjectId};

use crate::client::parse_oid;
use crate::commits::Commit;
use crate::history::{Change, LogEntry, Transaction};
use crate::workload::create_transaction;

/// Of a repository with such a name, only the branches whose logs are read are checked. They only move forward, by
/// landings and by [`create_direct_push`].
pub const REPOSITORY_SUFFIX: &str = "/landing";
const CONFLICTING_PATH: &str = "conflicting";

/// Builds a commit whose tree has only `file`.
fn create_flat_commit(parent: Option<&str>, message: &str, file: Option<(&str, &[u8])>) -> Commit {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    writer.set_compression_level(0);
    let mut add_object = |kind, data: &[u8]| {
        writer.add_object(kind, data);
        hash_object(ObjectFormat::Sha1, kind, data).expect("the data is no SHA-1 collision")
    };
    let mut entries = Vec::from_iter(file.map(|(name, content)| TreeEntry {
        mode: FileMode::FILE,
        name: name.as_bytes(),
        oid: add_object(ObjectKind::Blob, content),
    }));
    let (name, email) = ("refquorum check".into(), "check@example.com".into());
    let signature = Signature { name, email, unix_seconds: 1_700_000_000, utc_offset_minutes: 0 };
    let (tree, message) = (add_object(ObjectKind::Tree, &encode_tree(&mut entries)), format!("{message}\n"));
    let data =
        encode_commit(&tree, parent.map(parse_oid).as_slice(), &signature, &signature, message.as_bytes());
    let oid = add_object(ObjectKind::Commit, &data).to_string();
    Commit { oid, pack: writer.finish_pack().expect("the data is no SHA-1 collision") }
}

/// Returns a change and its pack. `base_oid` is a direct push on `ref_name`.
pub fn create_change(
    random: &mut StdRng,
    ref_name: &str,
    base_oid: &str,
    content_size: usize,
) -> (Change, Vec<u8>) {
    let message = format!("change-{:016x}", random.random::<u64>());
    let method = ["rebase", "rebase", "squash", "merge"][random.random_range(0..4)];
    let path = match random.random_range(0..8) {
        0 => Some(CONFLICTING_PATH.to_owned()),
        1..5 if method == "rebase" => None,
        _ => Some(message.clone()),
    };
    let mut content = vec![0; content_size];
    random.fill_bytes(&mut content);
    content.extend(message.bytes());
    let Commit { oid, pack } =
        create_flat_commit(Some(base_oid), &message, path.as_deref().map(|path| (path, &content[..])));
    let change = Change {
        ref_name: ref_name.into(),
        source_oid: oid,
        key: None,
        method: method.into(),
        message,
        path,
        pack_size: pack.len(),
    };
    (change, pack)
}

/// Returns a fast-forward of `ref_name` to an empty tree, and its pack.
pub fn create_direct_push(
    random: &mut StdRng,
    ref_name: &str,
    old_oid: Option<String>,
) -> (Transaction, Vec<u8>) {
    let message = format!("direct-{:016x}", random.random::<u64>());
    let Commit { oid, pack } = create_flat_commit(old_oid.as_deref(), &message, None);
    (create_transaction(ref_name, old_oid, Some(oid)), pack)
}

/// Returns the first-parent history of `tip`, oldest first, or `None` if an object is missing or malformed.
pub fn read_log(
    tip: ObjectId,
    mut load_object: impl FnMut(&ObjectId) -> Option<Object>,
) -> Option<Vec<LogEntry>> {
    let (mut commits, mut next_oid) = (Vec::new(), Some(tip));
    while let Some(oid) = next_oid {
        let data = load_object(&oid)?.data;
        let commit = object::Commit::parse_bytes(ObjectFormat::Sha1, &data).ok()?;
        commits.push((oid, String::from_utf8_lossy(commit.get_message()).trim().to_owned(), commit.tree));
        next_oid = commit.parents.first().copied();
    }
    let mut parent_files = BTreeMap::new();
    let create_entry = |(oid, message, tree): (ObjectId, String, ObjectId)| {
        let data = load_object(&tree)?.data;
        let files = TreeIterator::new(ObjectFormat::Sha1, &data).map(|entry| {
            entry.ok().map(|entry| (String::from_utf8_lossy(entry.name).into_owned(), entry.oid))
        });
        let files = files.collect::<Option<BTreeMap<_, _>>>()?;
        let added_paths = files.keys().filter(|path| !parent_files.contains_key(*path)).cloned().collect();
        let keeps_files = parent_files.iter().all(|(path, oid)| files.get(path) == Some(oid));
        parent_files = files;
        Some(LogEntry { oid: oid.to_string(), message, added_paths, keeps_files })
    };
    commits.into_iter().rev().map(create_entry).collect()
}
