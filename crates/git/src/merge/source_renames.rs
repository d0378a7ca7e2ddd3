//! Finds the edits that the branch has made and undone in a file that the source renames.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::ObjectId;

use super::ancestors::CommitSummary;
use super::landed::{Patch, SourceHistory, visit_shared_edits};
use super::patch_hashes::{ChangedPaths, MAX_SEARCHED_ENTRY_COUNT};
use super::repeated_edits::build_patch;
use super::shared_edits::{SharedEdits, append_distinct_edits, append_edits};
use super::tree_edits::{Version, charge_path, find_version, is_regular_file, visit_common_files};
use super::{BatchBuilder, MergeResult};
use crate::Result;

type OwnedPath = Vec<Vec<u8>>;
type Modifications = BTreeMap<OwnedPath, [Version; 2]>;

/// One or more consecutive commits of a source.
pub(super) struct SourceStep {
    /// No commit of the branch that this one reaches is compared with the step.
    pub commit: ObjectId,
    pub patch: Patch,
    pub has_landed: bool,
    /// The trees before and after the step in a rebase that applies it.
    pub rebased_patch: Option<Patch>,
}

/// A file that the branch has changed and the source has renamed.
#[derive(Clone)]
struct RenamedFile {
    original_path: OwnedPath,
    /// The tree in which the file has got its current path.
    origin_tree: ObjectId,
}

/// Adds a modification to the first of `groups` whose tree can have it: none of its paths is `path`, contains it, or is in it.
fn insert_modification(groups: &mut Vec<Modifications>, path: OwnedPath, versions: [Version; 2]) {
    let is_compatible = |group: &&mut Modifications| {
        (1..path.len()).all(|length| !group.contains_key(&path[..length]))
            && group.range::<OwnedPath, _>(&path..).next().is_none_or(|(next, _)| !next.starts_with(&path))
    };
    match groups.iter_mut().find(is_compatible) {
        Some(group) => drop(group.insert(path, versions)),
        None => groups.push(Modifications::from([(path, versions)])),
    }
}

impl BatchBuilder<'_> {
    /// Returns a step for each of `commits` that has one parent and has not landed, and one for the landed commits before it.
    pub(super) fn list_source_steps(
        &self,
        commits: &[CommitSummary],
        history: &SourceHistory,
    ) -> Result<Vec<SourceStep>> {
        let mut steps = Vec::new();
        for commit in commits.iter().filter(|commit| !history.landed_oids.contains(&commit.oid)) {
            let [parent] = commit.parents[..] else { continue };
            let (parent_tree, fork_point) =
                (self.objects.find_root_tree(&parent)?, history.get_fork_point(parent));
            if fork_point != parent && history.landed_oids.contains(&parent) {
                let patch = [self.objects.find_root_tree(&fork_point)?, parent_tree];
                steps.push(SourceStep { commit: parent, patch, has_landed: true, rebased_patch: None });
            }
            steps.push(SourceStep {
                commit: commit.oid,
                patch: [parent_tree, commit.tree],
                has_landed: false,
                rebased_patch: history.rebased_patches.get(&commit.oid).copied(),
            });
        }
        Ok(steps)
    }

    /// Like [`Self::check_repeated_edits`], for the files that `steps` rename, at the paths that they have had before.
    pub(super) fn check_source_renames(
        &mut self,
        history: &mut SourceHistory,
        steps: &[SourceStep],
        result: Patch,
    ) -> MergeResult<SharedEdits> {
        let mut files = BTreeMap::new();
        for step in steps {
            let origin_tree = self.objects.find_root_tree(&history.get_fork_point(step.commit))?;
            for path in self.list_removed_branch_files(history, step)? {
                files.entry(path.clone()).or_insert(RenamedFile { original_path: path, origin_tree });
            }
        }
        if files.is_empty() {
            return Ok(SharedEdits::new());
        }
        let step_edits = steps.iter().map(|step| self.follow_files(history, step, &mut files));
        let step_edits = step_edits.collect::<Result<Vec<_>>>()?;
        let object_count = self.objects.count_objects();
        // A later step may change the lines of an edit, so that `result` has only a part of it.
        for (step, [edits, rebased_edits]) in steps.iter().zip(&step_edits) {
            let mut groups = Vec::new();
            rebased_edits
                .iter()
                .for_each(|(path, edit)| insert_modification(&mut groups, path.clone(), *edit));
            for rebased_edits in groups {
                let edits = rebased_edits.keys().map(|path| (path, &edits[path]));
                let (patch, result) = (
                    build_patch(&mut self.objects, edits)?,
                    build_patch(&mut self.objects, rebased_edits.iter())?,
                );
                let similar_commits = self.list_similar_commits(history, step.commit, patch)?;
                self.check_repeated_edits(history, (step.commit, patch), result, similar_commits)?;
                self.objects.truncate_objects(object_count);
            }
        }
        // A file with several possible paths is in several elements.
        let mut results = Vec::<Modifications>::new();
        for (path, RenamedFile { original_path, .. }) in files {
            let find_file =
                |tree, path| find_version(&self.objects, tree, path).map(|file| file.filter(is_regular_file));
            let tip_version = find_file(result[0], &path)?.or(find_file(result[0], &original_path)?);
            let versions = [tip_version, find_file(result[1], &path)?];
            if versions.contains(&None) {
                continue;
            }
            insert_modification(&mut results, original_path, versions);
        }
        let mut all_edits = SharedEdits::new();
        for result in results {
            let mut shared_edits = SharedEdits::new();
            for (step, [edits, _]) in steps.iter().zip(&step_edits) {
                let edits = edits.iter().filter(|(path, _)| result.contains_key(*path));
                if edits.clone().next().is_none() {
                    continue;
                }
                let results = edits.clone().map(|(path, _)| (path, &result[path]));
                let (patch, result) =
                    (build_patch(&mut self.objects, edits)?, build_patch(&mut self.objects, results)?);
                let similar_commits = self.list_similar_commits(history, step.commit, patch)?;
                let edits =
                    self.check_repeated_edits(history, (step.commit, patch), result, similar_commits)?;
                append_edits(&mut shared_edits, edits);
                self.objects.truncate_objects(object_count);
            }
            append_distinct_edits(&mut all_edits, shared_edits);
        }
        Ok(all_edits)
    }

    /// Lists the files that `step` removes and a commit of the branch has written.
    fn list_removed_branch_files(
        &mut self,
        history: &mut SourceHistory,
        step: &SourceStep,
    ) -> Result<BTreeSet<OwnedPath>> {
        let paths = ChangedPaths::compare_trees(&self.objects, step.patch, MAX_SEARCHED_ENTRY_COUNT)?;
        let mut removed_paths = BTreeSet::new();
        for oid in self.ancestors.list_commits_by_paths(&self.objects, &paths.list_removal_keys())? {
            if self.is_candidate(history, step.commit, oid)? {
                let (objects, earlier_patch) = (&self.objects, self.load_patch(oid)?);
                visit_shared_edits(
                    objects,
                    earlier_patch,
                    (step.patch, &paths),
                    &mut |path, [earlier, edit]| {
                        if earlier[1].is_some() && edit[1].is_none() && removed_paths.insert(path.to_vec()) {
                            charge_path(objects, path)?;
                        }
                        Ok(())
                    },
                )?;
            }
        }
        Ok(removed_paths)
    }

    /// Applies the renames of `step` to the keys of `files`. Returns its new edits of them, and their results in a
    /// rebase, by their original paths.
    fn follow_files(
        &self,
        history: &mut SourceHistory,
        step: &SourceStep,
        files: &mut BTreeMap<OwnedPath, RenamedFile>,
    ) -> Result<[Modifications; 2]> {
        let mut rebased_edits = Modifications::new();
        let (objects, mut edits, mut renamed_files) = (&self.objects, Modifications::new(), Vec::new());
        visit_common_files(objects, [step.patch], &mut |path, [mut edit]| {
            let Some(RenamedFile { original_path, origin_tree }) = files.get(path).cloned() else {
                return Ok(());
            };
            charge_path(objects, &original_path)?;
            let mut last_path = path.to_vec();
            if edit[1].is_none() {
                files.remove(path);
                for new_path in history.list_new_paths(objects, origin_tree, step.patch, path)? {
                    edit[1] = find_version(objects, step.patch[1], &new_path)?;
                    let file =
                        RenamedFile { original_path: original_path.clone(), origin_tree: step.patch[1] };
                    last_path.clone_from(&new_path);
                    renamed_files.push((new_path, file));
                }
            }
            if !step.has_landed && !edit.contains(&None) && edit[0] != edit[1] {
                // The rebase has already checked an edit at the original path.
                if let Some([old, new]) = step.rebased_patch
                    && (path != original_path || path != last_path)
                {
                    let versions =
                        [find_version(objects, old, path)?, find_version(objects, new, &last_path)?];
                    if versions.iter().all(|version| version.as_ref().is_some_and(is_regular_file)) {
                        rebased_edits.insert(original_path.clone(), versions);
                    }
                }
                edits.insert(original_path, edit);
            }
            Ok(())
        })?;
        files.extend(renamed_files);
        Ok([edits, rebased_edits])
    }
}
