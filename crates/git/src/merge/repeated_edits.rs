//! Finds the edits of a source that the branch has made and undone, under any name that it has given their files.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::ObjectId;

use super::conflicts::Conflicts;
use super::edit_filter::{BranchEdit, LineFilter, has_distinct_lines};
use super::landed::{Patch, SourceHistory, adds_edit, may_be_rename, test_edit};
use super::objects::NewObjects;
use super::patch_hashes::{ChangedPaths, MAX_SEARCHED_ENTRY_COUNT};
use super::renames::{Destination, RenameSearch};
use super::shared_edits::{SharedEdit, SharedEdits};
use super::tree_edits::{Path, Version, apply_edits, charge_path, find_version, visit_common_files};
use super::{BatchBuilder, MergeResult};
use crate::Result;

/// For each other path that a file has had, its path and its edit in the checked patch.
type FormerPaths = BTreeMap<Vec<Vec<u8>>, (Vec<Vec<u8>>, [Version; 2])>;

/// The state of one call of [`BatchBuilder::check_repeated_edits`].
struct RepetitionCheck {
    tip_tree: ObjectId,
    result: Patch,
    /// From the checked patch to `result`. Only an edit that the branch has made before starts it.
    renames: RenameSearch,
    /// The renames that have been followed: the commit, the path at which it was found, and the path in the checked patch.
    visited_renames: BTreeSet<(ObjectId, [Vec<Vec<u8>>; 2])>,
    /// Each element has the files of one commit, and a tree that has them.
    pending_paths: Vec<(ObjectId, FormerPaths)>,
    line_filter: LineFilter,
    conflicts: Conflicts,
    /// The edits of the checked patch that the branch has made, one for each path.
    shared_edits: SharedEdits,
}

impl RepetitionCheck {
    /// Compares `commits` with `patch`, which is the checked one, or has its edits at `former_paths`.
    fn compare_commits(
        &mut self,
        objects: &NewObjects<'_>,
        history: &mut SourceHistory,
        commits: &[(ObjectId, Patch)],
        patch: Patch,
        (origin_tree, former_paths): (ObjectId, &FormerPaths),
    ) -> Result<()> {
        for &(oid, trees @ [old_tree, new_tree]) in commits {
            // The paths of the files before and after the commit.
            let mut other_paths = <[FormerPaths; 2]>::default();
            visit_common_files(objects, [trees, patch], &mut |path, [mut earlier, edit]| {
                let checked_path = former_paths.get(path).map_or(path, |(path, _)| path);
                let (side, mut paths) = (usize::from(earlier[1].is_none()), Vec::new());
                if may_be_rename(earlier, edit) && earlier[1].is_none() {
                    paths = history.list_new_paths(objects, origin_tree, trees, path)?;
                } else if may_be_rename(earlier, edit)
                    && let Destination::Renamed(old_path) =
                        history.get_rename_search([new_tree, old_tree]).find_destination(objects, path)?
                {
                    earlier[0] = find_version(objects, old_tree, &old_path)?;
                    paths.push(old_path);
                }
                if !paths.is_empty()
                    && self.visited_renames.insert((oid, [path.to_vec(), checked_path.to_vec()]))
                {
                    for other_path in paths {
                        [path, checked_path, &other_path, checked_path]
                            .into_iter()
                            .try_for_each(|path| charge_path(objects, path))?;
                        other_paths[side].insert(other_path, (checked_path.to_vec(), edit));
                    }
                }
                let change = BranchEdit { versions: earlier, summary: None, new_text: &OnceCell::new() };
                let is_exact = earlier[0] != earlier[1] && adds_edit(objects, earlier, edit)?;
                if is_exact
                    || earlier[0] != earlier[1]
                        && self.line_filter.adds_conflicting_edit(objects, change, edit)?
                {
                    self.check_result(objects, checked_path, edit, is_exact)?;
                    if self.shared_edits.get(checked_path).is_none_or(|edits| is_exact && !edits[0].is_exact)
                    {
                        charge_path(objects, checked_path)?;
                        let shared_edit = SharedEdit { edit, branch_version: earlier[1], is_exact };
                        self.shared_edits.insert(checked_path.to_vec(), vec![shared_edit]);
                    }
                }
                Ok(())
            })?;
            self.pending_paths
                .extend(trees.into_iter().zip(other_paths).filter(|(_, paths)| !paths.is_empty()));
        }
        Ok(())
    }

    /// Adds a conflict if the result adds `edit`, which the branch has made before, and the tip lacks it.
    fn check_result(
        &mut self,
        objects: &NewObjects<'_>,
        path: &Path,
        edit: [Version; 2],
        is_exact: bool,
    ) -> Result<()> {
        let find_file = |tree, path: &Path| {
            find_version(objects, tree, path).map(|version| version.filter(|(mode, _)| !mode.is_tree()))
        };
        let mut path = path.to_vec();
        if edit.iter().all(Option::is_some)
            && find_file(self.result[0], &path)?.is_none()
            && let Destination::Renamed(new_path) = self.renames.find_destination(objects, &path)?
        {
            path = new_path;
        }
        let versions = [find_file(self.result[0], &path)?, find_file(self.result[1], &path)?];
        if versions[0] != versions[1]
            && adds_edit(objects, versions, edit)?
            && test_edit(objects, find_file(self.tip_tree, &path)?, edit)? != Some(true)
            && (is_exact || !has_distinct_lines(objects, find_file(self.tip_tree, &path)?, edit)?)
        {
            self.conflicts.add_path(&path);
        }
        Ok(())
    }
}

/// Returns a patch whose trees have only the files of `modifications`, which are sorted and not empty. No path may
/// be a prefix of another.
pub(super) fn build_patch<'a>(
    objects: &mut NewObjects<'_>,
    modifications: impl Iterator<Item = (&'a Vec<Vec<u8>>, &'a [Version; 2])> + Clone,
) -> Result<Patch> {
    let [old, new] = [0, 1].map(|side| {
        let edits = Vec::from_iter(modifications.clone().map(|(path, edit)| (path.clone(), edit[side])));
        apply_edits(objects, None, &edits, 0)
            .map(|tree| tree.expect("each side of a modification has a file"))
    });
    Ok([old?, new?])
}

impl BatchBuilder<'_> {
    /// Fails if `result` adds the edit of `patch` to a file to which the branch has added it before, unless the tip still
    /// has it. An earlier commit of the source has undone it then, and not the branch.
    ///
    /// `similar_commits` are the result of [`Self::list_similar_commits`] for `commit` and `patch`. Returns the edits of
    /// `patch` that the branch has made.
    pub(super) fn check_repeated_edits(
        &mut self,
        history: &mut SourceHistory,
        (commit, patch): (ObjectId, Patch),
        result: Patch,
        similar_commits: Vec<(ObjectId, Patch)>,
    ) -> MergeResult<SharedEdits> {
        if similar_commits.is_empty() {
            return Ok(SharedEdits::new());
        }
        let object_count = self.objects.count_objects();
        let mut check = RepetitionCheck {
            tip_tree: self.objects.find_root_tree(&self.tip)?,
            result,
            renames: RenameSearch::new(patch[0], result[0]),
            visited_renames: BTreeSet::new(),
            pending_paths: Vec::new(),
            line_filter: LineFilter::default(),
            conflicts: Conflicts::default(),
            shared_edits: SharedEdits::new(),
        };
        let base_tree = self.objects.find_root_tree(&history.get_fork_point(commit))?;
        check.compare_commits(
            &self.objects,
            history,
            &similar_commits,
            patch,
            (base_tree, &FormerPaths::new()),
        )?;
        while let Some((tree, former_paths)) = check.pending_paths.pop() {
            let renamed_patch =
                build_patch(&mut self.objects, former_paths.iter().map(|(path, (_, edit))| (path, edit)))?;
            let commits = self.list_similar_commits(history, commit, renamed_patch)?;
            check.compare_commits(&self.objects, history, &commits, renamed_patch, (tree, &former_paths))?;
            self.objects.truncate_objects(object_count);
        }
        check.conflicts.check_empty().map(|()| check.shared_edits)
    }

    /// Like [`Self::check_repeated_edits`], for the paths of `result` if it applies `patch` across a rename.
    pub(super) fn check_renamed_edits(
        &mut self,
        history: &mut SourceHistory,
        commit: ObjectId,
        patch: Patch,
        result: Patch,
    ) -> MergeResult<()> {
        let list_keys = |patch| {
            ChangedPaths::compare_trees(&self.objects, patch, MAX_SEARCHED_ENTRY_COUNT)
                .map(|paths| paths.list_index_keys())
        };
        if patch == result || list_keys(patch)? == list_keys(result)? {
            return Ok(());
        }
        let similar_commits = self.list_similar_commits(history, commit, result)?;
        self.check_repeated_edits(history, (commit, result), result, similar_commits).map(drop)
    }
}
