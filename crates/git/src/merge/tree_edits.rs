//! Reads, compares and replaces the entries of stored or new trees.

use std::collections::BTreeMap;

use refquorum_types::ObjectId;

use super::budget::COST_PER_ITEM;
use super::objects::NewObjects;
use crate::error::check_limit;
use crate::object::{FileMode, TreeDiff, TreeEntry, TreeIterator, encode_tree};
use crate::{ObjectKind, Result, SyntaxError};

/// The components of a path.
pub(super) type Path = [Vec<u8>];
/// The canonical mode and the oid of a path in one tree.
pub(super) type Version = Option<(FileMode, ObjectId)>;
pub(super) type Edit = (Vec<Vec<u8>>, Version);
type ChangedEntries = BTreeMap<Vec<u8>, [Version; 2]>;
pub(super) type FileVisitor<'a, const N: usize> = dyn FnMut(&Path, [[Version; 2]; N]) -> Result<()> + 'a;

/// Bounds the recursion.
const MAX_PATH_DEPTH: u64 = 256;
/// The memory of a changed entry and of its versions in other trees, without its name.
const BYTES_PER_CHANGED_ENTRY: usize = 384;
/// The memory of one component of a path, without its bytes.
const BYTES_PER_COMPONENT: usize = 128;
/// The memory of a tree and of its parsed entries, per byte of the tree.
const PARSED_SIZE_FACTOR: usize = 6;
/// Only an import can have stored such a tree.
const UNSORTED_ERROR: SyntaxError = SyntaxError("a tree with unsorted or repeated names cannot be merged");

pub(super) fn check_path_depth(path: &Path) -> Result<()> {
    check_limit("max_path_depth", MAX_PATH_DEPTH, path.len() as u64)
}

/// Charges a copy of `path`.
pub(super) fn charge_path(objects: &NewObjects<'_>, path: &Path) -> Result<()> {
    let size = path.iter().map(|name| BYTES_PER_COMPONENT + name.len()).sum();
    objects.budget.charge_cost(2 * size)?;
    objects.budget.charge_memory(size)
}

pub(super) fn get_version(entry: &TreeEntry<'_>) -> Version {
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

/// Returns the names whose versions differ between two directories, and their charged size, which the caller releases.
pub(super) fn compare_entries(
    objects: &NewObjects<'_>,
    old: Option<ObjectId>,
    new: Option<ObjectId>,
) -> Result<(ChangedEntries, usize)> {
    let (mut changes, mut total_size) = (ChangedEntries::new(), 0);
    let Some(oid) = new.or(old) else { return Ok((changes, 0)) };
    let (old_data, new_data) = (objects.load_tree(old)?, objects.load_tree(new)?);
    objects.reader.charge_object((old_data.len() + new_data.len()) as u64)?;
    for change in TreeDiff::new(objects.reader.get_object_format(), &old_data, &new_data) {
        let change = change.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
        let size = BYTES_PER_CHANGED_ENTRY + change.new.or(change.old).map_or(0, |entry| entry.name.len());
        objects.budget.charge_cost(COST_PER_ITEM)?;
        objects.budget.charge_memory(size)?;
        total_size += size;
        for (side, entry) in [change.old, change.new].iter().enumerate() {
            let Some(entry) = entry else { continue };
            let version = &mut changes.entry(entry.name.to_vec()).or_default()[side];
            if std::mem::replace(version, get_version(entry)).is_some() {
                return Err(UNSORTED_ERROR.attach_object(&[old, new][side].unwrap_or(oid), ObjectKind::Tree));
            }
        }
    }
    changes.retain(|_, [old, new]| old != new);
    Ok((changes, total_size))
}

/// Visits each file that differs within every pair of root trees. The pair with the fewest differences should be first.
pub(super) fn visit_common_files<const N: usize>(
    objects: &NewObjects<'_>,
    pairs: [[ObjectId; 2]; N],
    visit_file: &mut FileVisitor<'_, N>,
) -> Result<()> {
    visit_directory(objects, &mut Vec::new(), pairs.map(|pair| pair.map(Some)), visit_file)
}

fn visit_directory<const N: usize>(
    objects: &NewObjects<'_>,
    path: &mut Vec<Vec<u8>>,
    pairs: [[Option<ObjectId>; 2]; N],
    visit_file: &mut FileVisitor<'_, N>,
) -> Result<()> {
    if pairs.iter().any(|[old, new]| old == new) {
        return Ok(());
    }
    check_path_depth(path)?;
    let (changes, size) = compare_entries(objects, pairs[0][0], pairs[0][1])?;
    let names = Vec::from_iter(changes.keys().map(Vec::as_slice));
    let columns = pairs[1..].as_flattened().iter().map(|tree| find_entries(objects, *tree, &names));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    for (index, (name, first_pair)) in changes.into_iter().enumerate() {
        let mut versions = [first_pair; N];
        for (version, column) in versions[1..].as_flattened_mut().iter_mut().zip(&columns) {
            *version = column[index];
        }
        path.push(name);
        let files = versions.map(|pair| pair.map(|version| version.filter(|(mode, _)| !mode.is_tree())));
        if files.iter().all(|[old, new]| old != new) {
            visit_file(path, files)?;
        }
        visit_directory(objects, path, versions.map(|pair| pair.map(get_tree)), visit_file)?;
        path.pop();
    }
    objects.budget.release_memory(size);
    Ok(())
}

/// Applies the sorted `edits` to `tree`, which is at their first `depth` components. Returns `None` for an empty directory.
pub(super) fn apply_edits(
    objects: &mut NewObjects<'_>,
    tree: Option<ObjectId>,
    edits: &[Edit],
    depth: usize,
) -> Result<Option<ObjectId>> {
    let (data, mut entries) = (objects.load_tree(tree)?, Vec::new());
    objects.budget.charge_memory(PARSED_SIZE_FACTOR * data.len())?;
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
    let oid =
        (!entries.is_empty()).then(|| objects.add_object(ObjectKind::Tree, encode_tree(&mut entries), tree));
    objects.budget.release_memory(PARSED_SIZE_FACTOR * data.len());
    oid.transpose()
}
