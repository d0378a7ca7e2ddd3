//! Decides which commits of a source have landed before. See `journal/landed-commits.md`.
//!
//! A record in a commit of the branch proves that a source has landed. A commit of the branch with the same patch does
//! not: if its edit has been undone since, the source may be older or newer than that decision, which is a conflict.

use refquorum_types::ObjectId;

use super::ancestors::{CommitSummary, load_summary};
use super::budget::COST_PER_ITEM;
use super::conflicts::Conflicts;
use super::lines::merge_blobs;
use super::objects::NewObjects;
use super::tree_edits::{Version, is_regular_file, visit_common_files};
use super::trees::{merge_trees, merge_values};
use super::{BatchBuilder, MergeError, MergeResult};
use crate::{ObjectKind, OidMap, OidSet, Result};

/// The trees before and after a change.
pub(super) type Patch = [ObjectId; 2];

/// What is known about the commits of one source that the tip does not reach.
#[derive(Default)]
pub(super) struct SourceHistory {
    /// The commits that a record names, and their ancestors.
    pub landed_oids: OidSet,
    /// The commit of the source for which a commit of the branch stands.
    pub originals: OidMap<ObjectId>,
    /// For a commit with one parent, its nearest ancestor that is a merge commit or belongs to the branch.
    fork_points: OidMap<ObjectId>,
    /// A fork point, and the stored commits of the branch that it does not reach.
    last_range: Option<(ObjectId, OidSet)>,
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

    /// Lists the commits of the branch that have made the edit of `patch` in some file, except for those that the stored `commit`
    /// reaches, and those that stand for one of its ancestors.
    pub(super) fn list_similar_commits(
        &mut self,
        history: &mut SourceHistory,
        commit: ObjectId,
        patch: Patch,
    ) -> Result<Vec<(ObjectId, Patch)>> {
        let (mut similar_commits, fork_point) =
            (Vec::new(), *history.fork_points.get(&commit).unwrap_or(&commit));
        for oid in self.ancestors.list_similar_commits(&self.objects, patch)? {
            let range = match &mut history.last_range {
                Some((start, range)) if *start == fork_point => range,
                other => {
                    let range = self.ancestors.list_stored_range(&self.objects, fork_point)?;
                    &mut other.insert((fork_point, OidSet::from_iter(range))).1
                }
            };
            let is_known = match self.ancestors.is_added(&oid) {
                true => self.ancestors.is_ancestor(&self.objects, &oid, &commit)?,
                false => !range.contains(&oid),
            };
            let original = history.originals.get(&oid);
            if is_known
                || original.map_or(Ok(false), |original| {
                    self.ancestors.is_ancestor(&self.objects, original, &commit)
                })?
            {
                continue;
            }
            let CommitSummary { tree, parents, .. } = load_summary(&self.objects, oid)?;
            let (objects, mut has_edit) = (&self.objects, false);
            let earlier_patch = [objects.find_root_tree(&parents[0])?, tree];
            visit_common_files(objects, [earlier_patch, patch], &mut |_, [earlier, edit]| {
                has_edit = has_edit || adds_edit(objects, earlier, edit)?;
                Ok(())
            })?;
            similar_commits.extend(has_edit.then_some((oid, earlier_patch)));
        }
        Ok(similar_commits)
    }

    /// Returns the first of `commits` that is the result of applying `patch` to its parent.
    pub(super) fn find_copy(
        &mut self,
        patch: Patch,
        commits: &[(ObjectId, Patch)],
    ) -> MergeResult<Option<ObjectId>> {
        for &(oid, [parent_tree, tree]) in commits {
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

    /// Fails if `result` adds the edit of `patch` to a file to which one of `commits` has added it before.
    pub(super) fn check_repeated_edits(
        &self,
        patch: Patch,
        result: Patch,
        commits: &[(ObjectId, Patch)],
    ) -> MergeResult<()> {
        let (objects, mut conflicts) = (&self.objects, Conflicts::default());
        for (_, earlier_patch) in commits {
            visit_common_files(
                objects,
                [*earlier_patch, patch, result],
                &mut |path, [earlier, edit, result]| {
                    if adds_edit(objects, earlier, edit)? && adds_edit(objects, result, edit)? {
                        conflicts.add_path(path);
                    }
                    Ok(())
                },
            )?;
        }
        conflicts.check_empty()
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

fn adds_edit(objects: &NewObjects<'_>, [old, new]: [Version; 2], edit: [Version; 2]) -> Result<bool> {
    Ok(contains_edit(objects, new, edit)? && !contains_edit(objects, old, edit)?)
}

/// Returns whether the edit from `old` to `new` leaves `version` unchanged.
fn contains_edit(objects: &NewObjects<'_>, version: Version, [old, new]: [Version; 2]) -> Result<bool> {
    objects.budget.charge_cost(COST_PER_ITEM)?;
    let [Some(base), Some(ours), Some(theirs)] =
        [old, version, new].map(|version| version.filter(is_regular_file))
    else {
        return Ok(version == new);
    };
    let oids = [base.1, ours.1, theirs.1];
    Ok(merge_values([base.0, ours.0, theirs.0]) == Some(ours.0)
        && match merge_values(oids) {
            Some(oid) => oid == ours.1,
            None => match merge_blobs(objects, oids)? {
                Some(text) => objects.load_data(&ours.1, ObjectKind::Blob)? == text,
                None => false,
            },
        })
}
