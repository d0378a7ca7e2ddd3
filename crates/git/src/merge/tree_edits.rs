//! Reads, compares and replaces the entries of stored or new trees.

use std::collections::BTreeMap;

use refquorum_types::ObjectId;

use super::objects::NewObjects;
use crate::object::{FileMode, TreeDiff, TreeEntry, TreeIterator, encode_tree};
use crate::{ObjectKind, Result, SyntaxError};

/// The components of a path.
pub(super) type Path = [Vec<u8>];
/// The canonical mode and the oid of a path in one tree.
pub(super) type Version = Option<(FileMode, ObjectId)>;
pub(super) type Edit = (Vec<Vec<u8>>, Version);

/// Only an import can have stored such a tree.
const UNSORTED_ERROR: SyntaxError = SyntaxError("a tree with unsorted or repeated names cannot be merged");

fn get_version(entry: &TreeEntry<'_>) -> Version {
    Some((entry.mode.normalize_mode().unwrap_or(entry.mode), entry.oid))
}

pub(super) fn get_tree(version: Version) -> Option<ObjectId> {
    version.filter(|(mode, _)| mode.is_tree()).map(|(_, oid)| oid)
}

pub(super) fn is_regular_file((mode, _): &(FileMode, ObjectId)) -> bool {
    matches!(*mode, FileMode::FILE | FileMode::EXECUTABLE)
}

pub(super) fn find_version(objects: &NewObjects<'_>, root: ObjectId, path: &Path) -> Result<Version> {
    path.iter().try_fold(Some((FileMode::TREE, root)), |version, name| {
        Ok(find_entries(objects, get_tree(version), &[name])?[0])
    })
}

/// Returns the version in `tree` of each of the sorted `names`.
pub(super) fn find_entries(
    objects: &NewObjects<'_>,
    tree: Option<ObjectId>,
    names: &[&[u8]],
) -> Result<Vec<Version>> {
    let (mut versions, mut missing_count) = (vec![None; names.len()], names.len());
    let Some(oid) = tree else { return Ok(versions) };
    for entry in TreeIterator::new(objects.reader.get_object_format(), &objects.load_tree(tree)?) {
        let entry = entry.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
        if let Ok(index) = names.binary_search(&entry.name) {
            missing_count -= usize::from(versions[index].is_none());
            versions[index] = get_version(&entry);
        }
        if missing_count == 0 {
            break;
        }
    }
    Ok(versions)
}

/// Returns the names whose versions differ between two directories.
pub(super) fn compare_entries(
    objects: &NewObjects<'_>,
    old: Option<ObjectId>,
    new: Option<ObjectId>,
) -> Result<BTreeMap<Vec<u8>, [Version; 2]>> {
    let mut changes = BTreeMap::<_, [Version; 2]>::new();
    let Some(oid) = new.or(old) else { return Ok(changes) };
    let (old_data, new_data) = (objects.load_tree(old)?, objects.load_tree(new)?);
    objects.reader.charge_object((old_data.len() + new_data.len()) as u64)?;
    for change in TreeDiff::new(objects.reader.get_object_format(), &old_data, &new_data) {
        let change = change.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
        for (side, entry) in [change.old, change.new].iter().enumerate() {
            let Some(entry) = entry else { continue };
            let version = &mut changes.entry(entry.name.to_vec()).or_default()[side];
            if std::mem::replace(version, get_version(entry)).is_some() {
                return Err(UNSORTED_ERROR.attach_object(&[old, new][side].unwrap_or(oid), ObjectKind::Tree));
            }
        }
    }
    changes.retain(|_, [old, new]| old != new);
    Ok(changes)
}

/// Applies the sorted `edits` to `tree`, which is at their first `depth` components. Returns `None` for an empty directory.
pub(super) fn apply_edits(
    objects: &mut NewObjects<'_>,
    tree: Option<ObjectId>,
    edits: &[Edit],
    depth: usize,
) -> Result<Option<ObjectId>> {
    let (data, mut entries) = (objects.load_tree(tree)?, Vec::new());
    if let Some(oid) = tree {
        let attach_tree = |error: SyntaxError| error.attach_object(&oid, ObjectKind::Tree);
        for entry in TreeIterator::new(objects.reader.get_object_format(), &data) {
            let entry = entry.map_err(attach_tree)?;
            entries.push(TreeEntry { mode: entry.mode.normalize_mode().unwrap_or(entry.mode), ..entry });
        }
        if !entries.is_sorted_by(|left, right| left.compare_order(right).is_lt()) {
            return Err(attach_tree(UNSORTED_ERROR));
        }
    }
    let (mut removed_indexes, mut added_entries) = (Vec::new(), Vec::new());
    for mut edits in edits.chunk_by(|left, right| left.0[depth] == right.0[depth]) {
        let name = &edits[0].0[depth][..];
        let find_index = |mode| {
            entries.binary_search_by(|entry| entry.compare_order(&TreeEntry { mode, name, ..*entry })).ok()
        };
        let index = find_index(FileMode::FILE).or_else(|| find_index(FileMode::TREE));
        let old_version = index.and_then(|index| get_version(&entries[index]));
        let mut version = old_version;
        if edits[0].0.len() == depth + 1 {
            (version, edits) = (edits[0].1, &edits[1..]);
            if let Some((mode, oid)) = version
                && let Some(kind) = mode.get_link_kind()
            {
                let previous = old_version.filter(|(mode, _)| mode.get_link_kind() == Some(kind));
                objects.copy_object(oid, kind, previous.map(|(_, oid)| oid))?;
            }
        }
        if !edits.is_empty() {
            version =
                apply_edits(objects, get_tree(version), edits, depth + 1)?.map(|oid| (FileMode::TREE, oid));
        }
        match (index, version.map(|(mode, oid)| TreeEntry { mode, name, oid })) {
            (Some(index), Some(entry)) if entry.mode.is_tree() == entries[index].mode.is_tree() => {
                entries[index] = entry
            }
            (_, entry) => {
                removed_indexes.extend(index);
                added_entries.extend(entry);
            }
        }
    }
    removed_indexes.sort_unstable();
    let mut indexes = 0..;
    entries.retain(|_| indexes.next().is_some_and(|index| removed_indexes.binary_search(&index).is_err()));
    entries.extend(added_entries);
    (!entries.is_empty())
        .then(|| objects.add_object(ObjectKind::Tree, encode_tree(&mut entries), tree))
        .transpose()
}
