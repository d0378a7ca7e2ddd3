//! The three-way merge of trees. `ours` is the branch, and `theirs` is the change.
//!
//! It visits only the paths that the change has modified. It looks for a rename only where one can alter the result: if
//! one side lacks a file that the other has changed or lacks too.

use std::collections::BTreeMap;

use refquorum_types::ObjectId;

use super::MergeResult;
use super::attributes::has_text_driver;
use super::conflicts::Conflicts;
use super::lines::merge_blobs;
use super::objects::NewObjects;
use super::renames::{Destination, RenameSearch};
use super::tree_edits::{
    Path, Version, apply_edits, charge_path, check_path_depth, compare_entries, find_entries, find_version,
    get_tree, is_regular_file,
};
use crate::object::FileMode;
use crate::{ObjectKind, Result};

/// Returns the result if at most one side differs from `base`, or both agree.
pub(super) fn merge_values<T: PartialEq>([base, ours, theirs]: [T; 3]) -> Option<T> {
    if base == ours { Some(theirs) } else { (base == theirs || ours == theirs).then_some(ours) }
}

struct TreeMerge<'m, 'a> {
    objects: &'m mut NewObjects<'a>,
    roots: [ObjectId; 3],
    /// What the result changes in `ours`.
    edits: BTreeMap<Vec<Vec<u8>>, Version>,
    /// The files that both sides have changed, and at least one has removed.
    removed_files: Vec<(Vec<Vec<u8>>, [Version; 3])>,
    conflicts: Conflicts,
}

/// Returns the merged root tree.
pub(super) fn merge_trees(objects: &mut NewObjects<'_>, roots: [ObjectId; 3]) -> MergeResult<ObjectId> {
    let memory_size = objects.budget.get_memory_size();
    let result = merge_roots(objects, roots);
    objects.budget.restore_memory_size(memory_size);
    result
}

fn merge_roots(
    objects: &mut NewObjects<'_>,
    roots @ [base, ours, theirs]: [ObjectId; 3],
) -> MergeResult<ObjectId> {
    if base == theirs {
        return Ok(ours);
    } else if base == ours {
        objects.copy_object(theirs, ObjectKind::Tree, Some(ours))?;
        return Ok(theirs);
    }
    let (edits, removed_files, conflicts) = Default::default();
    let mut merge = TreeMerge { objects, roots, edits, removed_files, conflicts };
    merge.merge_directory(&mut Vec::new(), roots.map(Some))?;
    merge.merge_removed_files()?;
    let TreeMerge { edits, conflicts, .. } = merge;
    conflicts.check_empty()?;
    match apply_edits(objects, Some(ours), &Vec::from_iter(edits), 0)? {
        Some(tree) => Ok(tree),
        None => Ok(objects.add_object(ObjectKind::Tree, Vec::new(), None)?),
    }
}

impl TreeMerge<'_, '_> {
    fn merge_directory(
        &mut self,
        path: &mut Vec<Vec<u8>>,
        [base, ours, theirs]: [Option<ObjectId>; 3],
    ) -> Result<()> {
        check_path_depth(path)?;
        let (mut changes, mut size) = compare_entries(self.objects, base, theirs)?;
        if theirs.is_none() {
            let (our_changes, our_size) = compare_entries(self.objects, base, ours)?;
            size += our_size;
            for (name, [base_version, _]) in our_changes {
                changes.entry(name).or_insert([base_version, None]);
            }
        }
        let our_versions =
            find_entries(self.objects, ours, &Vec::from_iter(changes.keys().map(Vec::as_slice)))?;
        for ((name, [base_version, their_version]), our_version) in changes.into_iter().zip(our_versions) {
            path.push(name);
            // The other side may have renamed the directory, in which case Git asks where the new entry belongs.
            if base_version.is_none() && (ours.is_none() || theirs.is_none()) {
                self.conflicts.add_path(path);
            } else {
                self.merge_entry(path, [base_version, our_version, their_version])?;
            }
            path.pop();
        }
        self.objects.budget.release_memory(size);
        Ok(())
    }

    fn merge_entry(
        &mut self,
        path: &mut Vec<Vec<u8>>,
        versions @ [base, ours, theirs]: [Version; 3],
    ) -> Result<()> {
        let count_trees = || versions.into_iter().filter_map(get_tree).count();
        if base == ours {
            charge_path(self.objects, path)?;
            self.edits.insert(path.clone(), theirs);
        } else if count_trees() == versions.iter().flatten().count() {
            // Equal directories are merged too, because the sides may have moved a file to different paths.
            self.merge_directory(path, versions.map(get_tree))?;
        } else if count_trees() > 0 {
            self.conflicts.add_path(path);
        } else if ours.is_none() || theirs.is_none() {
            charge_path(self.objects, path)?;
            self.removed_files.push((path.clone(), versions));
        } else if ours != theirs {
            self.merge_file(path, versions)?;
        }
        Ok(())
    }

    fn merge_removed_files(&mut self) -> Result<()> {
        let mut searches = [1, 2].map(|side| RenameSearch::new(self.roots[0], self.roots[side]));
        for (path, mut versions) in std::mem::take(&mut self.removed_files) {
            let mut destinations = Vec::new();
            for side in [1, 2] {
                if versions[side].is_none() {
                    destinations.push((side, searches[side - 1].find_destination(self.objects, &path)?));
                }
            }
            let new_path = match &destinations[..] {
                [(_, Destination::Deleted), (_, Destination::Deleted)] => continue,
                // The sides have added the same file there, or it is a conflict already.
                [(_, Destination::Renamed(left)), (_, Destination::Renamed(right))] if left == right => {
                    continue;
                }
                [(side, Destination::Renamed(new_path))]
                    if find_version(self.objects, self.roots[3 - side], new_path)?.is_none() =>
                {
                    versions[*side] = find_version(self.objects, self.roots[*side], new_path)?;
                    new_path
                }
                _ => {
                    self.conflicts.add_path(&path);
                    continue;
                }
            };
            self.merge_file(new_path, versions)?;
            self.edits.insert(path, None);
        }
        Ok(())
    }

    fn merge_file(&mut self, path: &Path, versions: [Version; 3]) -> Result<()> {
        charge_path(self.objects, path)?;
        let mut version: Option<(FileMode, ObjectId)> = None;
        if let [Some(base), Some(ours), Some(theirs)] =
            versions.map(|version| version.filter(is_regular_file))
        {
            let mode = merge_values([base.0, ours.0, theirs.0]);
            version = mode.zip(self.merge_contents(path, [base.1, ours.1, theirs.1])?);
        }
        match version {
            Some(_) => drop(self.edits.insert(path.to_vec(), version)),
            None => self.conflicts.add_path(path),
        }
        Ok(())
    }

    fn merge_contents(&mut self, path: &Path, oids: [ObjectId; 3]) -> Result<Option<ObjectId>> {
        if let Some(oid) = merge_values(oids) {
            return Ok(Some(oid));
        }
        // Git reads the attributes from its working tree, which may be that of either side.
        for root in &self.roots[1..] {
            if !has_text_driver(self.objects, *root, path)? {
                return Ok(None);
            }
        }
        let text = merge_blobs(self.objects, oids)?;
        text.map(|text| self.objects.add_object(ObjectKind::Blob, text, Some(oids[1]))).transpose()
    }
}
