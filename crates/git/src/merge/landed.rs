//! Decides which commits of a source have landed before. See `journal/landed-commits.md`.
//!
//! A record in a commit of the branch proves that a source has landed. A commit of the branch with the same patch does
//! not: if its edit has been undone since, the source may be older or newer than that decision, which is a conflict.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use refquorum_types::ObjectId;

use super::ancestors::{CommitSummary, MAX_RECORDED_COMMIT_COUNT, load_summary};
use super::budget::COST_PER_ITEM;
use super::conflicts::Conflicts;
use super::edit_filter::{BranchEdit, ContextFilter, EditFilter, LineFilter, UndoFilter};
use super::edit_summaries::EditSummaryCache;
use super::lines::{is_mergeable, load_text, merge_blobs, merge_lines};
use super::objects::NewObjects;
use super::patch_hashes::{ChangedPaths, LineSearch, MAX_INDEXED_ENTRY_COUNT, MAX_SEARCHED_ENTRY_COUNT};
use super::renames::{Destination, RenameSearch};
use super::tree_edits::{FileVisitor, Path, Version, find_version, is_regular_file, visit_common_files};
use super::trees::{merge_trees, merge_values};
use super::{BatchBuilder, MergeError, MergeResult};
use crate::{ObjectKind, OidMap, OidSet, Result};

/// An author line and a message that more commits since the base have select no candidates.
const MAX_FINGERPRINT_MATCH_COUNT: usize = 16;

/// The trees before and after a change.
pub(super) type Patch = [ObjectId; 2];

/// What is known about the commits of one source that the tip does not reach.
#[derive(Default)]
pub(super) struct SourceHistory {
    /// The commits that a record names, and their ancestors.
    pub landed_oids: OidSet,
    /// The commit of the source for which a commit of the branch stands.
    pub originals: OidMap<ObjectId>,
    /// The trees before and after each commit that a rebase has applied.
    pub rebased_patches: OidMap<Patch>,
    /// For a commit with one parent, its nearest ancestor that is a merge commit or belongs to the branch.
    fork_points: OidMap<ObjectId>,
    /// A fork point, and the stored commits of the branch that it does not reach, with their topological indexes.
    last_range: Option<(ObjectId, OidMap<u32>)>,
    edit_summaries: EditSummaryCache,
    /// Their memory stays charged.
    rename_searches: HashMap<Patch, RenameSearch>,
}

impl SourceHistory {
    pub fn get_fork_point(&self, commit: ObjectId) -> ObjectId {
        *self.fork_points.get(&commit).unwrap_or(&commit)
    }

    pub fn get_rename_search(&mut self, [old, new]: Patch) -> &mut RenameSearch {
        self.rename_searches.entry([old, new]).or_insert_with(|| RenameSearch::new(old, new))
    }

    /// Lists the possible new paths of a file that `patch` removes. A commit since the older `origin_tree`, which has the
    /// file too, may have added its copy.
    pub fn list_new_paths(
        &mut self,
        objects: &NewObjects<'_>,
        origin_tree: ObjectId,
        patch: Patch,
        path: &Path,
    ) -> Result<Vec<Vec<Vec<u8>>>> {
        let paths = self.get_rename_search(patch).list_possible_destinations(objects, path)?;
        if !paths.is_empty() {
            return Ok(paths);
        }
        self.get_rename_search([origin_tree, patch[1]]).list_possible_destinations(objects, path)
    }
}

impl BatchBuilder<'_> {
    /// `commits` are in topological order.
    pub(super) fn load_source_history(&self, commits: &[CommitSummary]) -> SourceHistory {
        let mut history = SourceHistory::default();
        for commit in commits.iter().rev() {
            for copy in self.ancestors.iterate_recorded_copies(&commit.oid) {
                history.originals.insert(copy, commit.oid);
                history.landed_oids.insert(commit.oid);
            }
            if history.landed_oids.contains(&commit.oid) {
                history.landed_oids.extend(commit.parents.iter().copied());
            }
        }
        for commit in commits {
            if let [parent] = commit.parents[..] {
                history.fork_points.insert(commit.oid, *history.fork_points.get(&parent).unwrap_or(&parent));
            }
        }
        history
    }

    /// Fails if the source is stacked on a part of a squash, and the result of that squash lacks an edit of that part.
    pub(super) fn check_partial_squashes(&mut self, commits: &[CommitSummary]) -> MergeResult<()> {
        // The ancestors of a landed source, and for each other recorded commit its squash and the end of its linear range.
        let (mut complete_oids, mut ranges) = (OidSet::default(), OidMap::<(ObjectId, ObjectId)>::default());
        let oids = OidSet::from_iter(commits.iter().map(|commit| commit.oid));
        let mut sources_by_copy = OidMap::<Vec<ObjectId>>::default();
        for commit in commits.iter().rev() {
            if !complete_oids.contains(&commit.oid) {
                let mut copies = Vec::from_iter(self.ancestors.iterate_recorded_copies(&commit.oid));
                copies.sort_unstable();
                for copy in copies {
                    if let Entry::Vacant(entry) = sources_by_copy.entry(copy) {
                        entry.insert(load_summary(&self.objects, copy)?.landed_sources);
                    }
                    if sources_by_copy[&copy][0] == commit.oid {
                        complete_oids.insert(commit.oid);
                    }
                    ranges.entry(commit.oid).or_insert((copy, commit.oid));
                }
            }
            if complete_oids.contains(&commit.oid) {
                complete_oids.extend(commit.parents.iter().copied());
                continue;
            }
            let Some(&(copy, end)) = ranges.get(&commit.oid) else { continue };
            let [parent] = commit.parents[..] else {
                ranges.extend(commit.parents.iter().map(|parent| (*parent, (copy, *parent))));
                if end != commit.oid {
                    self.check_squashed_range(copy, [commit.oid, end])?;
                }
                continue;
            };
            let sources = &sources_by_copy[&copy];
            if sources.get(MAX_RECORDED_COMMIT_COUNT) == Some(&end) {
                // The record omits the commits that follow, so any of those of the source may have landed.
                self.check_equal_trees([
                    self.objects.find_root_tree(&parent)?,
                    commits[commits.len() - 1].tree,
                ])?;
            }
            let is_squashed = sources.contains(&parent)
                || sources.get(MAX_RECORDED_COMMIT_COUNT).is_some_and(|first| *first != commit.oid);
            if is_squashed
                && oids.contains(&parent)
                && !ranges.contains_key(&parent)
                && !complete_oids.contains(&parent)
            {
                ranges.insert(parent, (copy, end));
            } else {
                self.check_squashed_range(copy, [parent, end])?;
            }
        }
        Ok(())
    }

    /// Fails unless the commit `squash` has the edits between the commits of `range`.
    fn check_squashed_range(&mut self, squash: ObjectId, [start, end]: [ObjectId; 2]) -> MergeResult<()> {
        let [start, squash, end] = [start, squash, end].map(|oid| self.objects.find_root_tree(&oid));
        let trees = [start?, squash?, end?];
        self.check_merge_result(trees, trees[1])
    }

    /// Fails with a conflict unless the merge of `trees` results in `expected_tree`.
    pub(super) fn check_merge_result(
        &mut self,
        trees: [ObjectId; 3],
        expected_tree: ObjectId,
    ) -> MergeResult<()> {
        self.probe_tree(|builder| {
            let tree = merge_trees(&mut builder.objects, trees)?;
            builder.check_equal_trees([expected_tree, tree]).map(|()| tree)
        })
        .map(drop)
    }

    /// Returns whether `oid` of the branch may be a copy of the stored `commit`. It is not if `commit` reaches it, or if it
    /// stands for an ancestor of `commit`.
    pub(super) fn is_candidate(
        &mut self,
        history: &mut SourceHistory,
        commit: ObjectId,
        oid: ObjectId,
    ) -> Result<bool> {
        let fork_point = history.get_fork_point(commit);
        let range = match &mut history.last_range {
            Some((start, range)) if *start == fork_point => range,
            other => {
                let range = self.ancestors.list_stored_range(&self.objects, fork_point)?;
                &mut other.insert((fork_point, OidMap::from_iter(range.into_iter().zip(0..)))).1
            }
        };
        let is_known = match self.ancestors.is_added(&oid) {
            true => self.ancestors.is_ancestor(&self.objects, &oid, &commit)?,
            false => !range.contains_key(&oid),
        };
        let original = history.originals.get(&oid);
        Ok(!is_known
            && !original
                .map_or(Ok(false), |original| self.ancestors.is_ancestor(&self.objects, original, &commit))?)
    }

    /// Compares `oid` with its first parent, which it has.
    pub(super) fn load_patch(&self, oid: ObjectId) -> Result<Patch> {
        let CommitSummary { tree, parents, .. } = load_summary(&self.objects, oid)?;
        Ok([self.objects.find_root_tree(&parents[0])?, tree])
    }

    /// Lists the candidates for a copy of `commit` that have its author line and message.
    pub(super) fn list_fingerprint_matches(
        &mut self,
        history: &mut SourceHistory,
        commit: &CommitSummary,
    ) -> Result<Vec<(ObjectId, Patch)>> {
        let mut matches = Vec::new();
        for oid in self.ancestors.list_commits_by_keys(&self.objects, &[commit.fingerprint])? {
            if self.is_candidate(history, commit.oid, oid)? {
                if matches.len() == MAX_FINGERPRINT_MATCH_COUNT {
                    return Ok(Vec::new());
                }
                matches.push((oid, self.load_patch(oid)?));
            }
        }
        Ok(matches)
    }

    /// Lists the candidates for a copy of the stored `commit` that have made the edit of `patch` in some file, or have
    /// created or removed a file that it edits. A merge commit has done so only if none of its parents has.
    pub(super) fn list_similar_commits(
        &mut self,
        history: &mut SourceHistory,
        commit: ObjectId,
        patch: Patch,
    ) -> Result<Vec<(ObjectId, Patch)>> {
        let paths = ChangedPaths::compare_trees(&self.objects, patch, MAX_SEARCHED_ENTRY_COUNT)?;
        let (mut similar_commits, mut filter, mut compared_oids) =
            (Vec::new(), EditFilter::default(), OidSet::default());
        let (memory_size, mut has_partial_edit) = (self.objects.budget.get_memory_size(), false);
        let initial_cache_size = history.edit_summaries.memory_size;
        let (mut context_filter, mut line_filter) = (ContextFilter::default(), LineFilter::default());
        for search in [LineSearch::Unique, LineSearch::Exhaustive] {
            let (mut oids, initial_count) = (Vec::new(), similar_commits.len());
            for oid in self.ancestors.list_similar_commits(&self.objects, &paths, search)? {
                if compared_oids.insert(oid) && self.is_candidate(history, commit, oid)? {
                    oids.push(oid);
                }
            }
            // A filter derives its result for a version from that for the previous one.
            if let Some((_, indexes)) = &history.last_range {
                oids.sort_by_cached_key(|oid| *indexes.get(oid).unwrap_or(&u32::MAX));
            }
            for oid in oids {
                let (objects, earlier_patch, mut is_similar) = (&self.objects, self.load_patch(oid)?, false);
                let parents = load_summary(objects, oid)?.parents;
                visit_shared_edits(objects, earlier_patch, (patch, &paths), &mut |path, [earlier, edit]| {
                    if is_similar {
                        return Ok(());
                    }
                    let mut changes = vec![earlier];
                    for parent in &parents[1..] {
                        let version = find_version(objects, objects.find_root_tree(parent)?, path)?
                            .filter(|(mode, _)| !mode.is_tree());
                        if version == earlier[1] {
                            return Ok(());
                        }
                        changes.push([version, earlier[1]]);
                    }
                    if changes.iter().all(|change| may_be_rename(*change, edit)) {
                        is_similar = true;
                        return Ok(());
                    }
                    let summary = history.edit_summaries.load_summary(objects, earlier)?;
                    let branch_edit = BranchEdit { versions: earlier, summary, new_text: &OnceCell::new() };
                    let has_pairs = filter.has_new_pairs(objects, branch_edit, edit)?;
                    is_similar = has_pairs != Some(false);
                    if is_similar && context_filter.has_old_context(objects, branch_edit, edit)? {
                        is_similar = false;
                        has_partial_edit |= has_pairs == Some(true);
                        return Ok(());
                    }
                    let may_apply = std::mem::replace(&mut is_similar, true);
                    for versions in changes {
                        let change = BranchEdit {
                            versions,
                            summary: summary.filter(|_| versions == earlier),
                            ..branch_edit
                        };
                        is_similar = is_similar
                            && (may_apply && adds_edit(objects, versions, edit)?
                                || line_filter.adds_conflicting_edit(objects, change, edit)?);
                    }
                    has_partial_edit = has_partial_edit
                        || !is_similar
                            && has_pairs == Some(true)
                            && test_edit(objects, earlier[1], edit)? != Some(true);
                    Ok(())
                })?;
                similar_commits.extend(is_similar.then_some((oid, earlier_patch)));
            }
            similar_commits[initial_count..].sort_unstable();
            // A later commit may have completed such an edit with lines that the file has elsewhere.
            if !has_partial_edit {
                break;
            }
        }
        self.objects
            .budget
            .restore_memory_size(memory_size + history.edit_summaries.memory_size - initial_cache_size);
        Ok(similar_commits)
    }

    /// Fails unless `tip_tree` has the edits of `commit`, or has replaced them. `copy` is the result of `patch` on the
    /// branch, and `result` is that on `tip_tree`.
    pub(super) fn check_copy(
        &mut self,
        history: &mut SourceHistory,
        (commit, patch): (&CommitSummary, Patch),
        copy: ObjectId,
        tip_tree: ObjectId,
        result: MergeResult<ObjectId>,
    ) -> MergeResult<()> {
        let [old, new] = self.load_patch(copy)?;
        // A diff can align repeated lines so that `result` has an edit twice. Without the copy, it has no such choice.
        match self.probe_tree(|builder| {
            let reverted_tree = merge_trees(&mut builder.objects, [new, tip_tree, old])?;
            merge_trees(&mut builder.objects, [patch[0], reverted_tree, patch[1]])
        }) {
            Ok(tree) if tree == tip_tree => return Ok(()),
            Ok(_) | Err(MergeError::Conflict(_)) => {}
            Err(error) => return Err(error),
        }
        let tree = match result {
            Ok(tree) => tree,
            // Later commits have changed these lines. A commit with another author line or message may be newer.
            Err(error) => {
                if load_summary(&self.objects, copy)?.fingerprint != commit.fingerprint {
                    return Err(error);
                }
                let reverts = self.list_similar_commits(history, commit.oid, [new, old])?;
                return self.find_copy([new, old], &reverts)?.map_or(Ok(()), |_| Err(error));
            }
        };
        let (objects, mut conflicts) = (&self.objects, Conflicts::default());
        let mut renames = RenameSearch::new(new, tip_tree);
        visit_common_files(objects, [[tip_tree, tree]], &mut |path, [[tip_version, _]]| {
            if tip_version.is_some()
                || !matches!(renames.find_destination(objects, path)?, Destination::Renamed(_))
            {
                conflicts.add_path(path);
            }
            Ok(())
        })?;
        conflicts.check_empty()
    }

    /// Fails if `result` makes an edit of one of `copies` again, which none of `new_patches` does.
    pub(super) fn check_restored_edits(
        &self,
        copies: &[ObjectId],
        new_patches: &[Patch],
        result: Patch,
    ) -> MergeResult<()> {
        let (objects, mut conflicts) = (&self.objects, Conflicts::default());
        for copy in copies {
            let Some(parent) = load_summary(objects, *copy)?.parents.first().copied() else { continue };
            let patch = [objects.find_root_tree(&parent)?, objects.find_root_tree(copy)?];
            visit_common_files(objects, [patch, result], &mut |path, [edit, result]| {
                if adds_edit(objects, result, edit)? {
                    for [old, new] in new_patches {
                        let versions =
                            [find_version(objects, *old, path)?, find_version(objects, *new, path)?];
                        if versions[0] != versions[1] && adds_edit(objects, versions, edit)? {
                            return Ok(());
                        }
                    }
                    conflicts.add_path(path);
                }
                Ok(())
            })?;
        }
        conflicts.check_empty()
    }

    /// Fails if `merged_tree` lacks an edit of `patch` that `source_tree` has. A merge omits an edit that undoes an earlier
    /// one of the source, although the branch has that one.
    pub(super) fn check_omitted_edits(
        &self,
        filter: &mut UndoFilter,
        patch: Patch,
        [base_tree, source_tree, merged_tree]: [ObjectId; 3],
    ) -> MergeResult<()> {
        let (objects, mut conflicts) = (&self.objects, Conflicts::default());
        let pairs = [patch, [base_tree, patch[0]], [source_tree, merged_tree]];
        visit_common_files(objects, pairs, &mut |path, [edit, _, [source, merged]]| {
            if filter.may_undo_edit(objects, [source, merged], edit)?
                && test_edit(objects, merged, edit)? == Some(false)
                && test_edit(objects, source, edit)? == Some(true)
            {
                conflicts.add_path(path);
            }
            Ok(())
        })?;
        conflicts.check_empty()
    }

    /// Returns the first of `commits` that is the result of applying `patch` to its parent. An empty commit is no
    /// copy, although each patch that its parent already has would give its tree.
    pub(super) fn find_copy(
        &mut self,
        patch: Patch,
        commits: &[(ObjectId, Patch)],
    ) -> MergeResult<Option<ObjectId>> {
        for &(oid, [parent_tree, tree]) in commits.iter().filter(|(_, [old, new])| old != new) {
            match self
                .probe_tree(|builder| merge_trees(&mut builder.objects, [patch[0], parent_tree, patch[1]]))
            {
                Ok(merged_tree) if merged_tree == tree => return Ok(Some(oid)),
                Ok(_) | Err(MergeError::Conflict(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Fails with a conflict in the files that differ between `trees`.
    pub(super) fn check_equal_trees(&self, trees: [ObjectId; 2]) -> MergeResult<()> {
        let mut conflicts = Conflicts::default();
        visit_common_files(&self.objects, [trees], &mut |path, _| {
            conflicts.add_path(path);
            Ok(())
        })?;
        conflicts.check_empty()
    }
}

/// Visits the files that both patches change, with their edits in that order. `paths` are those of `patch`.
pub(super) fn visit_shared_edits(
    objects: &NewObjects<'_>,
    earlier_patch: Patch,
    (patch, paths): (Patch, &ChangedPaths),
    visit_file: &mut FileVisitor<'_, 2>,
) -> Result<()> {
    // The visit costs as much as its first patch has entries.
    if paths.count_entries() > MAX_INDEXED_ENTRY_COUNT {
        return visit_common_files(objects, [earlier_patch, patch], visit_file);
    }
    visit_common_files(objects, [patch, earlier_patch], &mut |path, [edit, earlier]| {
        visit_file(path, [earlier, edit])
    })
}

/// Returns whether `earlier` creates or removes a file that `edit` modifies.
pub(super) fn may_be_rename(earlier: [Version; 2], edit: [Version; 2]) -> bool {
    earlier.contains(&None) && !edit.contains(&None)
}

/// Returns whether the change from `old` to `new` includes `edit`.
pub(super) fn adds_edit(
    objects: &NewObjects<'_>,
    [old, new]: [Version; 2],
    edit: [Version; 2],
) -> Result<bool> {
    Ok(match test_edit(objects, new, edit)? {
        Some(true) => test_edit(objects, old, edit)? != Some(true),
        // A diff can align repeated lines so that `edit` applies to its own result again.
        _ => old != new && includes_rebased_edit(objects, [old, new], edit)?,
    })
}

/// Applies `edit` to `old`, and returns whether that changes it and `new` has that change.
fn includes_rebased_edit(
    objects: &NewObjects<'_>,
    [old, new]: [Version; 2],
    edit: [Version; 2],
) -> Result<bool> {
    let result = compare_merge(objects, [old, new], edit)?;
    let [Some(base), Some(old), Some(edited), Some(new)] =
        [edit[0], old, edit[1], new].map(|version| version.filter(is_regular_file))
    else {
        return Ok(result == Some(true));
    };
    if result != Some(false) || merge_values([base.1, old.1, edited.1]).is_some() {
        return Ok(result == Some(true));
    }
    // The change may have further edits.
    let (Some(rebased), Some(old), Some(new)) = (
        merge_blobs(objects, [base.1, old.1, edited.1])?.filter(|text| is_mergeable(text)),
        load_text(objects, &old.1)?,
        load_text(objects, &new.1)?,
    ) else {
        return Ok(false);
    };
    Ok(old != rebased
        && merge_lines(&objects.budget, [&old, &new, &rebased])?.is_some_and(|text| new == text))
}

/// Returns whether `edit` leaves `version` unchanged, or `None` if it conflicts with `version`.
pub(super) fn test_edit(
    objects: &NewObjects<'_>,
    version: Version,
    edit: [Version; 2],
) -> Result<Option<bool>> {
    compare_merge(objects, [version; 2], edit)
}

/// Returns whether the edit from `old` to `new` turns `version` into `expected`, or `None` if it conflicts with `version`.
fn compare_merge(
    objects: &NewObjects<'_>,
    [version, expected]: [Version; 2],
    [old, new]: [Version; 2],
) -> Result<Option<bool>> {
    objects.budget.charge_cost(COST_PER_ITEM)?;
    let [Some(base), Some(ours), Some(theirs), Some(expected)] =
        [old, version, new, expected].map(|version| version.filter(is_regular_file))
    else {
        return Ok([old, new].contains(&version).then_some(expected == new));
    };
    let oids = [base.1, ours.1, theirs.1];
    let has_content = match merge_values(oids) {
        Some(oid) => oid == expected.1,
        None => match merge_blobs(objects, oids)? {
            Some(text) => {
                objects.find_size(&expected.1)? == text.len() as u64
                    && objects.load_data(&expected.1, ObjectKind::Blob)? == text
            }
            None => return Ok(None),
        },
    };
    Ok(Some(has_content && merge_values([base.0, ours.0, theirs.0]) == Some(expected.0)))
}
