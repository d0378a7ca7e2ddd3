//! The three-way merge of trees. `ours` is the branch, and `theirs` is the change.
//!
//! It visits only the paths that the change has modified. It looks for a rename only where one can alter the result: if
//! one side lacks a file that the other has changed or lacks too.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::ObjectId;

use super::attributes::has_text_driver;
use super::lines::merge_lines;
use super::objects::NewObjects;
use super::renames::{Destination, RenameSearch};
use super::tree_edits::{
    Path, Version, apply_edits, compare_entries, find_entries, find_version, get_tree, is_regular_file,
};
use super::{MergeError, MergeResult};
use crate::error::check_limit;
use crate::object::FileMode;
use crate::{ObjectKind, Result};

/// Bounds the recursion.
pub(super) const MAX_PATH_DEPTH: u64 = 256;
/// A larger file that both sides have changed is a conflict, because the other changes wait for its merge.
pub(super) const MAX_MERGED_FILE_SIZE: u64 = 4 << 20;
const MAX_CONFLICT_COUNT: usize = 100;
/// The memory of one component of an edited path, without its bytes.
const BYTES_PER_COMPONENT: usize = 128;

/// Returns the result if at most one side differs from `base`, or both agree.
fn merge_values<T: PartialEq>([base, ours, theirs]: [T; 3]) -> Option<T> {
    if base == ours { Some(theirs) } else { (base == theirs || ours == theirs).then_some(ours) }
}

pub(super) fn charge_path(objects: &NewObjects<'_>, path: &Path) -> Result<()> {
    objects.reader.charge_bytes(path.iter().map(|name| BYTES_PER_COMPONENT + name.len()).sum())
}

struct TreeMerge<'m, 'a> {
    objects: &'m mut NewObjects<'a>,
    roots: [ObjectId; 3],
    /// What the result changes in `ours`.
    edits: BTreeMap<Vec<Vec<u8>>, Version>,
    /// The files that both sides have changed, and at least one has removed.
    removed_files: Vec<(Vec<Vec<u8>>, [Version; 3])>,
    conflicts: BTreeSet<Vec<u8>>,
}

/// Returns the merged root tree.
pub(super) fn merge_trees(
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
    if !conflicts.is_empty() {
        return Err(MergeError::Conflict(Vec::from_iter(conflicts)));
    }
    match apply_edits(objects, Some(ours), &Vec::from_iter(edits), 0)? {
        Some(tree) => Ok(tree),
        None => Ok(objects.add_object(ObjectKind::Tree, Vec::new(), None)?),
    }
}

impl TreeMerge<'_, '_> {
    fn record_conflict(&mut self, path: &Path) {
        if self.conflicts.len() < MAX_CONFLICT_COUNT {
            self.conflicts.insert(path.join(&b'/'));
        }
    }

    fn merge_directory(
        &mut self,
        path: &mut Vec<Vec<u8>>,
        [base, ours, theirs]: [Option<ObjectId>; 3],
    ) -> Result<()> {
        check_limit("max_path_depth", MAX_PATH_DEPTH, path.len() as u64)?;
        let mut changes = compare_entries(self.objects, base, theirs)?;
        if theirs.is_none() {
            for (name, [base_version, _]) in compare_entries(self.objects, base, ours)? {
                changes.entry(name).or_insert([base_version, None]);
            }
        }
        let our_versions =
            find_entries(self.objects, ours, &Vec::from_iter(changes.keys().map(Vec::as_slice)))?;
        for ((name, [base_version, their_version]), our_version) in changes.into_iter().zip(our_versions) {
            path.push(name);
            charge_path(self.objects, path)?;
            // The other side may have renamed the directory, in which case Git asks where the new entry belongs.
            if base_version.is_none() && (ours.is_none() || theirs.is_none()) {
                self.record_conflict(path);
            } else {
                self.merge_entry(path, [base_version, our_version, their_version])?;
            }
            path.pop();
        }
        Ok(())
    }

    fn merge_entry(
        &mut self,
        path: &mut Vec<Vec<u8>>,
        versions @ [base, ours, theirs]: [Version; 3],
    ) -> Result<()> {
        let count_trees = || versions.into_iter().filter_map(get_tree).count();
        if base == ours {
            self.edits.insert(path.clone(), theirs);
        } else if count_trees() == versions.iter().flatten().count() {
            // Equal directories are merged too, because the sides may have moved a file to different paths.
            self.merge_directory(path, versions.map(get_tree))?;
        } else if count_trees() > 0 {
            self.record_conflict(path);
        } else if ours.is_none() || theirs.is_none() {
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
                    self.record_conflict(&path);
                    continue;
                }
            };
            self.merge_file(new_path, versions)?;
            self.edits.insert(path, None);
        }
        Ok(())
    }

    fn merge_file(&mut self, path: &Path, versions: [Version; 3]) -> Result<()> {
        let mut version: Option<(FileMode, ObjectId)> = None;
        if let [Some(base), Some(ours), Some(theirs)] =
            versions.map(|version| version.filter(is_regular_file))
        {
            let mode = merge_values([base.0, ours.0, theirs.0]);
            version = mode.zip(self.merge_contents(path, [base.1, ours.1, theirs.1])?);
        }
        match version {
            Some(_) => drop(self.edits.insert(path.to_vec(), version)),
            None => self.record_conflict(path),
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
        let mut texts = Vec::new();
        for oid in &oids {
            if self.objects.find_size(oid)? > MAX_MERGED_FILE_SIZE {
                return Ok(None);
            }
            texts.push(self.objects.load_data(oid, ObjectKind::Blob)?);
        }
        self.objects.reader.charge_object(texts.iter().map(|text| text.len() as u64).sum())?;
        let text = merge_lines([&texts[0], &texts[1], &texts[2]]);
        text.map(|text| self.objects.add_object(ObjectKind::Blob, text, Some(oids[1]))).transpose()
    }
}
