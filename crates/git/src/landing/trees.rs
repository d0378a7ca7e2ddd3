//! The three-way merge of trees. It visits only the paths that the landed change has modified.
//!
//! It detects no renames. Wherever one could alter Git's result, a path is missing on one side and has changed or is
//! missing on the other, which is a conflict here.

use std::collections::BTreeMap;

use refquorum_types::ObjectId;

use super::lines::merge_lines;
use super::objects::NewObjects;
use crate::error::check_limit;
use crate::object::{FileMode, TreeDiff, TreeEntry, TreeIterator, encode_tree};
use crate::{ObjectKind, Result};

/// Bounds the recursion.
const MAX_MERGED_DEPTH: u64 = 256;
/// A larger file that both sides have changed is a conflict, because the other changes wait for its merge.
const MAX_MERGED_FILE_SIZE: u64 = 4 << 20;
const MAX_CONFLICT_COUNT: usize = 100;

/// The canonical mode and the oid of a path in one version.
type Version = Option<(FileMode, ObjectId)>;

fn get_version(entry: &TreeEntry<'_>) -> Version {
    Some((entry.mode.normalize_mode().unwrap_or(entry.mode), entry.oid))
}

/// Returns the result if at most one side differs from `base`, or both agree.
fn merge_values<T: PartialEq>(base: T, ours: T, theirs: T) -> Option<T> {
    if base == ours { Some(theirs) } else { (base == theirs || ours == theirs).then_some(ours) }
}

struct TreeMerge<'m, 'a> {
    objects: &'m mut NewObjects<'a>,
    /// The components of the path that is being merged.
    path: Vec<Vec<u8>>,
    conflicts: Vec<Vec<u8>>,
}

/// Returns the merged root tree, or the first paths that conflict.
pub(super) fn merge_trees(
    objects: &mut NewObjects<'_>,
    [base, ours, theirs]: [ObjectId; 3],
) -> Result<Result<ObjectId, Vec<Vec<u8>>>> {
    if base == theirs || base == ours {
        return Ok(Ok(if base == theirs { ours } else { theirs }));
    }
    let mut merge = TreeMerge { objects, path: Vec::new(), conflicts: Vec::new() };
    let tree = merge.merge_directory(Some(base), ours, theirs)?;
    match tree {
        _ if !merge.conflicts.is_empty() => Ok(Err(merge.conflicts)),
        Some(tree) => Ok(Ok(tree)),
        None => objects.add_object(ObjectKind::Tree, Vec::new(), None).map(Ok),
    }
}

impl TreeMerge<'_, '_> {
    fn record_conflict(&mut self) {
        if self.conflicts.len() < MAX_CONFLICT_COUNT {
            self.conflicts.push(self.path.join(&b'/'));
        }
    }

    /// Returns `None` for an empty directory. The result is meaningless after a conflict.
    fn merge_directory(
        &mut self,
        base: Option<ObjectId>,
        ours: ObjectId,
        theirs: ObjectId,
    ) -> Result<Option<ObjectId>> {
        check_limit("max_path_depth", MAX_MERGED_DEPTH, self.path.len() as u64)?;
        let format = self.objects.reader.get_object_format();
        let load_tree = |oid: ObjectId| self.objects.load_data(&oid, ObjectKind::Tree);
        let base_data = base.map(load_tree).transpose()?.unwrap_or_default();
        let (our_data, their_data) = (load_tree(ours)?, load_tree(theirs)?);

        let mut changes: BTreeMap<&[u8], (Version, Version)> = BTreeMap::new();
        for change in TreeDiff::new(format, &base_data, &their_data) {
            let change = change.map_err(|error| error.attach_object(&theirs, ObjectKind::Tree))?;
            change.old.iter().for_each(|entry| changes.entry(entry.name).or_default().0 = get_version(entry));
            change.new.iter().for_each(|entry| changes.entry(entry.name).or_default().1 = get_version(entry));
        }
        let entries: Result<Vec<_>, _> = TreeIterator::new(format, &our_data).collect();
        let mut entries = entries.map_err(|error| error.attach_object(&ours, ObjectKind::Tree))?;
        // An imported tree may be unsorted or have duplicates.
        if !entries.is_sorted_by(|left, right| left.compare_order(right).is_lt()) {
            self.record_conflict();
            return Ok(None);
        }

        let (mut removed_indexes, mut added_entries) = (Vec::new(), Vec::new());
        for (name, (base_version, their_version)) in changes.into_iter().filter(|(_, (old, new))| old != new)
        {
            let find_entry = |mode| {
                entries
                    .binary_search_by(|entry| entry.compare_order(&TreeEntry { mode, name, oid: ours }))
                    .ok()
            };
            let index = find_entry(FileMode::FILE).or_else(|| find_entry(FileMode::TREE));
            self.path.push(name.to_vec());
            let our_version = index.and_then(|index| get_version(&entries[index]));
            let version = self.merge_path(base_version, our_version, their_version)?;
            self.path.pop();
            match (index, version) {
                (Some(index), Some((mode, oid))) if mode.is_tree() == entries[index].mode.is_tree() => {
                    entries[index] = TreeEntry { mode, name, oid };
                }
                _ => {
                    removed_indexes.extend(index);
                    added_entries.extend(version.map(|(mode, oid)| TreeEntry { mode, name, oid }));
                }
            }
        }
        removed_indexes.sort_unstable();
        let is_kept = |(index, _): &(usize, _)| removed_indexes.binary_search(index).is_err();
        entries.iter_mut().for_each(|entry| entry.mode = entry.mode.normalize_mode().unwrap_or(entry.mode));
        let mut entries: Vec<_> = entries
            .into_iter()
            .enumerate()
            .filter(is_kept)
            .map(|(_, entry)| entry)
            .chain(added_entries)
            .collect();
        if entries.is_empty() || !self.conflicts.is_empty() {
            return Ok(None);
        }
        self.objects
            .add_object(ObjectKind::Tree, encode_tree(&mut entries), Some((ours, &our_data)))
            .map(Some)
    }

    /// Merges a path whose version in `theirs` differs from that in `base`.
    fn merge_path(&mut self, base: Version, ours: Version, theirs: Version) -> Result<Version> {
        let is_file = |mode| matches!(mode, FileMode::FILE | FileMode::EXECUTABLE);
        let version = match (base, ours, theirs) {
            _ if base == ours => return Ok(theirs),
            // Equal directories are merged too, because both sides may have removed a file from them.
            (
                None | Some((FileMode::TREE, _)),
                Some((FileMode::TREE, ours)),
                Some((FileMode::TREE, theirs)),
            ) => {
                let tree = self.merge_directory(base.map(|(_, oid)| oid), ours, theirs)?;
                return Ok(tree.map(|oid| (FileMode::TREE, oid)));
            }
            (Some((FileMode::TREE, _)), ..) | (_, Some((FileMode::TREE, _)), _) => None,
            (_, Some(_), _) if ours == theirs => ours,
            (Some(base), Some(ours), Some(theirs)) if [base.0, ours.0, theirs.0].into_iter().all(is_file) => {
                merge_values(base.0, ours.0, theirs.0).zip(self.merge_file([base.1, ours.1, theirs.1])?)
            }
            _ => None,
        };
        if version.is_none() {
            self.record_conflict();
        }
        Ok(version)
    }

    fn merge_file(&mut self, oids @ [base, ours, theirs]: [ObjectId; 3]) -> Result<Option<ObjectId>> {
        if let Some(oid) = merge_values(base, ours, theirs) {
            return Ok(Some(oid));
        }
        let mut texts = Vec::new();
        for oid in &oids {
            if self.objects.find_size(oid)? > MAX_MERGED_FILE_SIZE {
                return Ok(None);
            }
            texts.push(self.objects.load_data(oid, ObjectKind::Blob)?);
        }
        let add_blob = |data| self.objects.add_object(ObjectKind::Blob, data, Some((ours, &texts[1])));
        merge_lines(&texts[0], &texts[1], &texts[2]).map(add_blob).transpose()
    }
}
