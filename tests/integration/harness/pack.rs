//! Packs that `git` would not write.

use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use refquorum_types::{ObjectFormat, ObjectId};

use super::{EAST_1, MAIN, Remote};

pub const FORMAT: ObjectFormat = ObjectFormat::Sha1;

pub fn add_object(pack: &mut PackWriter, kind: ObjectKind, data: &[u8]) -> ObjectId {
    pack.add_object(kind, data);
    hash_object(FORMAT, kind, data).unwrap()
}

/// Adds a tree whose entries have `mode` and are named by their indexes.
pub fn add_tree(pack: &mut PackWriter, mode: FileMode, oids: impl IntoIterator<Item = ObjectId>) -> ObjectId {
    let named_oids: Vec<_> =
        oids.into_iter().enumerate().map(|(index, oid)| (format!("{index:06}"), oid)).collect();
    let mut entries: Vec<_> =
        named_oids.iter().map(|(name, oid)| TreeEntry { mode, name: name.as_bytes(), oid: *oid }).collect();
    add_object(pack, ObjectKind::Tree, &encode_tree(&mut entries))
}

pub fn add_commit(pack: &mut PackWriter, tree: ObjectId, parent: Option<&str>) -> String {
    let parent_line = parent.map(|oid| format!("parent {oid}\n")).unwrap_or_default();
    let commit = format!("tree {tree}\n{parent_line}author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
    add_object(pack, ObjectKind::Commit, commit.as_bytes()).to_string()
}

/// Adds a commit of `tree`, pushes it to `main`, and returns its oid and the report.
pub fn push_tree(
    remote: &Remote,
    mut pack: PackWriter,
    tree: ObjectId,
    parent: Option<&str>,
) -> (String, String) {
    let oid = add_commit(&mut pack, tree, parent);
    let report =
        remote.send_raw_push(EAST_1, "", &[(MAIN, parent, Some(&oid))], &pack.finish_pack().unwrap());
    (oid, report)
}
