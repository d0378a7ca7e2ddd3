//! Corrects the base of a merge for the edits that both sides have made, as by a cherry-pick.
//!
//! Git's base lacks such an edit, so its revert on one side equals no change, and the other side's version wins.

use std::collections::BTreeMap;

use refquorum_types::ObjectId;

use super::conflicts::Conflicts;
use super::edit_filter::has_distinct_lines;
use super::landed::test_edit;
use super::lines::merge_blobs;
use super::objects::NewObjects;
use super::tree_edits::{Edit, Path, Version, apply_edits, find_version, is_regular_file};
use super::trees::merge_values;
use super::{BatchBuilder, MergeResult};
use crate::{ObjectKind, Result};

/// An edit of one file by a commit of the source, which a commit of the branch has made too.
pub(super) struct SharedEdit {
    pub edit: [Version; 2],
    /// The file in that commit of the branch.
    pub branch_version: Version,
    /// False if that commit only adds and removes the same distinct lines, so that no merge finds the edit in the branch.
    pub is_exact: bool,
}

/// The shared edits of each path, oldest first.
pub(super) type SharedEdits = BTreeMap<Vec<Vec<u8>>, Vec<SharedEdit>>;

pub(super) fn append_edits(edits: &mut SharedEdits, new_edits: SharedEdits) {
    new_edits.into_iter().for_each(|(path, new_edits)| edits.entry(path).or_default().extend(new_edits));
}

/// Appends those of `new_edits` that `edits` lacked before the call.
pub(super) fn append_distinct_edits(edits: &mut SharedEdits, new_edits: SharedEdits) {
    for (path, mut new_edits) in new_edits {
        let edits = edits.entry(path).or_default();
        new_edits.retain(|new| edits.iter().all(|old| old.edit != new.edit));
        edits.extend(new_edits);
    }
}

/// Applies a shared edit to the base's `version`. Returns `None` if it depends on an edit that only the source has made.
fn apply_shared_edit(
    objects: &mut NewObjects<'_>,
    version: Version,
    &SharedEdit { edit: [old, new], branch_version, .. }: &SharedEdit,
) -> Result<Option<Version>> {
    if version == old || version == new {
        return Ok(Some(new));
    }
    if let [Some(base), Some(ours), Some(theirs)] =
        [old, version, new].map(|file| file.filter(is_regular_file))
        && let Some(mode) = merge_values([base.0, ours.0, theirs.0])
        && let Some(text) = merge_blobs(objects, [base.1, ours.1, theirs.1])?
    {
        return Ok(Some(Some((mode, objects.add_object(ObjectKind::Blob, text, None)?))));
    }
    // The commit of the branch may be a squash of this edit and of earlier ones.
    Ok((test_edit(objects, branch_version, [version, new])? == Some(true)).then_some(new))
}

fn has_file(objects: &NewObjects<'_>, tree: ObjectId, path: &Path) -> Result<bool> {
    Ok(find_version(objects, tree, path)?.is_some_and(|(mode, _)| !mode.is_tree()))
}

impl BatchBuilder<'_> {
    /// Fails unless the merge of `trees` also results in `merged_tree` if its base has `shared_edits`.
    /// Both sides must still have each of them that does not apply to the base.
    pub(super) fn check_shared_edits(
        &mut self,
        shared_edits: SharedEdits,
        [base_tree, tip_tree, source_tree]: [ObjectId; 3],
        merged_tree: ObjectId,
    ) -> MergeResult<()> {
        let mut conflicts = Conflicts::default();
        self.probe_tree(|builder| {
            let (objects, mut edits) = (&mut builder.objects, Vec::<Edit>::new());
            for (path, shared_edits) in shared_edits {
                // A tree cannot have a file and a directory at one path, so it gets the one that both sides have.
                if let Some((prefix, _)) = edits.last().filter(|(prefix, _)| path.starts_with(prefix))
                    && has_file(objects, tip_tree, prefix)?
                    && has_file(objects, source_tree, prefix)?
                {
                    continue;
                }
                // The source has reverted a shared removal or rename, and the merge would keep that of the branch.
                if shared_edits.iter().any(|shared| shared.edit[1].is_none())
                    && has_file(objects, source_tree, &path)?
                    && !has_file(objects, merged_tree, &path)?
                {
                    conflicts.add_path(&path);
                }
                let base_version = find_version(objects, base_tree, &path)?;
                let mut version = base_version;
                // A removal may be one half of a rename, which the merge finds only if its base has the file.
                for shared_edit in shared_edits.iter().filter(|shared| shared.edit[1].is_some()) {
                    let has_lines = |tree| {
                        has_distinct_lines(objects, find_version(objects, tree, &path)?, shared_edit.edit)
                    };
                    if !shared_edit.is_exact && has_lines(tip_tree)? && has_lines(source_tree)? {
                        continue;
                    }
                    if let Some(new_version) = apply_shared_edit(objects, version, shared_edit)? {
                        version = new_version;
                        continue;
                    }
                    for tree in [tip_tree, source_tree] {
                        if test_edit(objects, find_version(objects, tree, &path)?, shared_edit.edit)?
                            != Some(true)
                        {
                            conflicts.add_path(&path);
                        }
                    }
                }
                edits.extend((version != base_version).then_some((path, version)));
            }
            if !edits.is_empty() {
                let tree = apply_edits(objects, Some(base_tree), &edits, 0)?.expect("each edit adds a file");
                builder.check_merge_result([tree, tip_tree, source_tree], merged_tree)?;
            }
            Ok(merged_tree)
        })?;
        conflicts.check_empty()
    }
}
