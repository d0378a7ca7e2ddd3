//! Applies changes to the tip of a branch in memory, as `git rebase`, `git merge --squash` and `git merge --no-ff` do.
//! Where it cannot compute Git's result, it reports a conflict. See `docs/landing.md`.

mod ancestors;
mod attributes;
mod budget;
mod changed_regions;
mod conflicts;
mod edit_filter;
mod edit_summaries;
mod landed;
mod lines;
mod objects;
mod patch_hashes;
mod renames;
mod repeated_edits;
mod shared_edits;
mod source_renames;
mod tree_edits;
mod trees;

use std::io::Write;

use bytes::Bytes;
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

pub use self::ancestors::AncestorCache;
use self::ancestors::{
    Ancestors, CommitSummary, MAX_RECORDED_COMMIT_COUNT, SOURCE_HEADER, list_boundary, load_summary,
};
use self::budget::MAX_LANDING_COST;
use self::edit_filter::UndoFilter;
use self::landed::SourceHistory;
use self::objects::NewObjects;
use self::shared_edits::{SharedEdits, append_distinct_edits, append_edits};
use self::source_renames::SourceStep;
use self::trees::merge_trees;
use crate::error::{check_limit, quote_bytes};
use crate::{Error, ObjectKind, ObjectReader, Result};

/// Bounds the time and memory of one change.
const MAX_LANDED_SIZE: u64 = 256 << 20;
/// A batch takes no further change once its objects have this many bytes.
const MAX_BATCH_SIZE: usize = 3 << 20;
/// Nor does it once its changes have had this cost.
const MAX_BATCH_COST: u64 = MAX_LANDING_COST / 8;
const MAX_REPORTED_COMMIT_COUNT: usize = 100;
/// Bounds the recursion for merge bases that have several merge bases themselves.
const MAX_MERGE_BASE_DEPTH: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LandingMethod {
    #[default]
    Rebase,
    Squash,
    Merge,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub source: ObjectId,
    pub method: LandingMethod,
    /// Replaces the default message of a squash or a merge.
    pub message: Option<String>,
    /// Computes the result, and leaves the batch unchanged.
    pub is_dry_run: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// Has the first paths that conflict.
    #[error("merge conflict in {} paths", .0.len())]
    Conflict(Vec<Vec<u8>>),
    /// The [`AncestorCache`] has the partial result, so a repetition continues the work.
    #[error(
        "the commits since the base of the change are not indexed yet, because of max_landing_cost={MAX_LANDING_COST}"
    )]
    IncompleteIndex,
    #[error(transparent)]
    Other(#[from] Error),
}

type MergeResult<T> = Result<T, MergeError>;

#[derive(Debug)]
pub struct AppliedChange {
    /// The tip after the change. It has not moved if the branch had all of the change.
    pub oid: ObjectId,
    /// The last 100 commits of the source that a rebase has omitted because the branch had them.
    pub skipped_oids: Vec<ObjectId>,
}

/// What a change does to the branch.
#[derive(Default)]
struct ChangeEffect {
    /// The commits that the branch gains, of which the last is its tip.
    added_commits: Vec<CommitSummary>,
    skipped_oids: Vec<ObjectId>,
}

/// Applies a sequence of changes. Each has the result that it would have alone, on the result of the previous one.
pub struct BatchBuilder<'a> {
    objects: NewObjects<'a>,
    ancestors: Ancestors<'a>,
    tip: ObjectId,
    unix_seconds: u64,
    total_cost: u64,
}

/// The headers and the message of a new commit, except for its tree and parents.
struct CommitText {
    author: Vec<u8>,
    committer: Vec<u8>,
    encoding: Option<Vec<u8>>,
    message: Vec<u8>,
}

impl<'a> BatchBuilder<'a> {
    /// Starts at `tip`, which the caller has pinned. New commits have the committer time `unix_seconds`.
    pub fn new(
        reader: ObjectReader<'a>,
        cache: &'a mut AncestorCache,
        tip: ObjectId,
        unix_seconds: u64,
    ) -> Result<Self> {
        let objects = NewObjects::new(reader);
        Ok(Self {
            ancestors: Ancestors::new(&objects, cache, tip)?,
            objects,
            tip,
            unix_seconds,
            total_cost: 0,
        })
    }

    pub fn get_tip(&self) -> ObjectId {
        self.tip
    }

    pub fn is_full(&self) -> bool {
        self.objects.size >= MAX_BATCH_SIZE || self.total_cost >= MAX_BATCH_COST
    }

    /// Returns whether the tip is or reaches the commit `oid`, which need not be stored.
    pub fn reaches_commit(&mut self, oid: &ObjectId) -> Result<bool> {
        self.objects.budget.start_change();
        self.ancestors.reaches_commit(&self.objects, oid)
    }

    /// Applies a change whose source the caller has pinned. After an error, the batch is unchanged. After one of the
    /// reader's reservation, it must take no further change.
    ///
    /// The pack gets a copy of those of the stored `unreplicated_oids` that the result needs.
    pub fn add_change(
        &mut self,
        change: &Change,
        unreplicated_oids: &[ObjectId],
    ) -> MergeResult<AppliedChange> {
        let (object_count, old_tip) = (self.objects.count_objects(), self.tip);
        self.objects.unreplicated_oids = unreplicated_oids.iter().copied().collect();
        self.objects.budget.start_change();
        let result =
            self.apply_change(change).and_then(|ChangeEffect { added_commits, mut skipped_oids }| {
                let oid = added_commits.last().map_or(old_tip, |commit| commit.oid);
                if !change.is_dry_run {
                    self.ancestors.add_commits(&self.objects, &added_commits)?;
                    self.tip = oid;
                }
                let start = skipped_oids.len().saturating_sub(MAX_REPORTED_COMMIT_COUNT);
                Ok(AppliedChange { oid, skipped_oids: skipped_oids.split_off(start) })
            });
        if self.tip == old_tip {
            self.objects.truncate_objects(object_count);
        }
        self.total_cost = self.total_cost.saturating_add(self.objects.budget.get_cost());
        if self.objects.budget.is_exceeded_by_cached_work() {
            Err(MergeError::IncompleteIndex)
        } else {
            result
        }
    }

    /// Returns a thin pack of the new objects, for [`crate::index_pack`].
    pub fn build_pack(self) -> Result<Bytes> {
        self.objects.build_pack()
    }

    fn apply_change(&mut self, change: &Change) -> MergeResult<ChangeEffect> {
        let (source, message) = (change.source, change.message.as_deref());
        let mut commits = self.ancestors.list_new_commits(&self.objects, source)?;
        if commits.is_empty() {
            return Ok(ChangeEffect::default());
        } else if list_boundary(&commits).is_empty() {
            return Err(
                Error::InvalidRequest(format!("{source} and the target have no common ancestor")).into()
            );
        }
        let mut history = self.load_source_history(&commits);
        if change.method == LandingMethod::Rebase {
            self.check_partial_squashes(&commits)?;
            let (effect, tree) = self.rebase_commits(&commits, &mut history)?;
            self.check_omitted_commits(&commits, &history, tree)?;
            return Ok(effect);
        }
        let (base_tree, tree) = self.merge_commits(&commits)?;
        self.check_landed_commits(&commits, &mut history, base_tree, tree)?;
        if change.method == LandingMethod::Merge {
            for commit in &commits {
                self.objects.copy_object(commit.oid, ObjectKind::Commit, None)?;
            }
            let text =
                self.copy_text(&source, Some(message.unwrap_or(&format!("Merge commit '{source}'"))))?;
            let text = CommitText { author: text.committer.clone(), ..text };
            commits.push(self.add_commit(tree, &[self.tip, source], text, &[])?);
        } else if tree == self.objects.find_root_tree(&self.tip)? {
            commits.clear();
        } else {
            let oids = commits.iter().rev().map(|commit| commit.oid);
            let mut new_oids = oids.filter(|oid| *oid == source || !history.landed_oids.contains(oid));
            let mut sources = Vec::from_iter(new_oids.by_ref().take(MAX_RECORDED_COMMIT_COUNT));
            sources.extend(new_oids.next_back());
            commits =
                vec![self.add_commit(tree, &[self.tip], self.copy_text(&source, message)?, &sources)?];
        }
        Ok(ChangeEffect { added_commits: commits, skipped_oids: Vec::new() })
    }

    /// Applies those of `commits` that have one parent and have not landed. Also returns the resulting tree.
    fn rebase_commits(
        &mut self,
        commits: &[CommitSummary],
        history: &mut SourceHistory,
    ) -> MergeResult<(ChangeEffect, ObjectId)> {
        let (mut effect, initial_size) = (ChangeEffect::default(), self.objects.size);
        let (mut tip, mut tip_tree) = (self.tip, self.objects.find_root_tree(&self.tip)?);
        for commit in commits {
            let [parent] = commit.parents[..] else { continue };
            let new_commit = if parent == tip {
                self.objects.copy_object(commit.oid, ObjectKind::Commit, None)?;
                load_summary(&self.objects, commit.oid)?
            } else if let Some(tree) = self.rebase_tree(commit, history, tip_tree)? {
                history.rebased_patches.insert(commit.oid, [tip_tree, tree]);
                self.add_commit(tree, &[tip], self.copy_text(&commit.oid, None)?, &[commit.oid])?
            } else {
                effect.skipped_oids.push(commit.oid);
                continue;
            };
            (tip, tip_tree) = (new_commit.oid, new_commit.tree);
            effect.added_commits.push(new_commit);
            check_limit("max_landed_size", MAX_LANDED_SIZE, (self.objects.size - initial_size) as u64)?;
        }
        if list_boundary(commits) != [self.tip] {
            let steps = self.list_source_steps(commits, history)?;
            self.check_source_renames(history, &steps, [self.objects.find_root_tree(&self.tip)?, tip_tree])?;
        }
        Ok((effect, tip_tree))
    }

    /// Applies `commit`, which has one parent, to `tip_tree`. Returns `None` if the branch has had it.
    fn rebase_tree(
        &mut self,
        commit: &CommitSummary,
        history: &mut SourceHistory,
        tip_tree: ObjectId,
    ) -> MergeResult<Option<ObjectId>> {
        if history.landed_oids.contains(&commit.oid) {
            return Ok(None);
        }
        let patch = [self.objects.find_root_tree(&commit.parents[0])?, commit.tree];
        let similar_commits = self.list_similar_commits(history, commit.oid, patch)?;
        // The author line and the message also find a copy with other paths.
        let mut candidates =
            if patch[0] == patch[1] { Vec::new() } else { self.list_fingerprint_matches(history, commit)? };
        candidates.extend(&similar_commits);
        let copy = self.find_copy(patch, &candidates)?;
        history.originals.extend(copy.map(|copy| (copy, commit.oid)));
        match (merge_trees(&mut self.objects, [patch[0], tip_tree, patch[1]]), copy) {
            (Ok(tree), Some(_)) if tree == tip_tree => Ok(None),
            (result @ (Ok(_) | Err(MergeError::Conflict(_))), Some(copy)) => {
                self.check_copy(history, (commit, patch), copy, tip_tree, result).map(|()| None)
            }
            (Err(error), _) => Err(error),
            (Ok(tree), None) => {
                self.check_repeated_edits(history, (commit.oid, patch), [tip_tree, tree], similar_commits)?;
                self.check_renamed_edits(history, commit.oid, patch, [tip_tree, tree])?;
                // Git drops a commit that becomes empty, and keeps one that was empty.
                Ok((tree != tip_tree || patch[0] == patch[1]).then_some(tree))
            }
        }
    }

    /// Git's rebase omits a merge commit, and silently loses the edits that only it has. Fails if `rebased_tree` has.
    fn check_omitted_commits(
        &mut self,
        commits: &[CommitSummary],
        history: &SourceHistory,
        rebased_tree: ObjectId,
    ) -> MergeResult<()> {
        let is_omitted =
            |commit: &&CommitSummary| commit.parents.len() != 1 && !history.landed_oids.contains(&commit.oid);
        let has_tree = |result, expected| match result {
            Ok(tree) => Ok(tree == expected),
            Err(MergeError::Conflict(_) | MergeError::Other(Error::InvalidRequest(_))) => Ok(false),
            Err(error) => Err(error),
        };
        for CommitSummary { oid, tree, parents, .. } in commits.iter().rev().filter(is_omitted) {
            if parents.len() == 2
                && has_tree(self.probe_tree(|builder| builder.merge_bases(parents, 0)), *tree)?
            {
                continue;
            } else if has_tree(
                self.probe_tree(|builder| Ok(builder.merge_commits(commits)?.1)),
                rebased_tree,
            )? {
                break;
            }
            return Err(Error::InvalidRequest(format!(
                "method=rebase would lose changes of the merge commit {oid}; use squash or merge"
            ))
            .into());
        }
        Ok(())
    }

    /// A merge does not know which of `commits` have landed since its base. Fails if `merged_tree` therefore repeats an
    /// edit that the branch has undone, or lacks the source's revert of one.
    fn check_landed_commits(
        &mut self,
        commits: &[CommitSummary],
        history: &mut SourceHistory,
        base_tree: ObjectId,
        merged_tree: ObjectId,
    ) -> MergeResult<()> {
        let source = &commits[commits.len() - 1];
        let mut copies = Vec::from_iter(history.originals.keys().copied());
        copies.sort_unstable();
        let new_commits =
            Vec::from_iter(commits.iter().filter(|commit| !history.landed_oids.contains(&commit.oid)));
        for copy in &copies {
            if self.ancestors.is_ancestor(&self.objects, copy, &source.oid)? {
                continue;
            }
            self.check_partial_squashes(commits)?;
            // A rebase would omit the edits of a merge commit, such as the resolution of a conflict.
            if new_commits.iter().any(|commit| commit.parents.len() != 1) {
                break;
            }
            // The new commits are linear, so their parent is the base that a merge would have if it knew the records.
            let parent = new_commits.first().map_or(source.oid, |commit| commit.parents[0]);
            let trees =
                [self.objects.find_root_tree(&parent)?, self.objects.find_root_tree(&self.tip)?, source.tree];
            let result = (self.check_merge_result(trees, merged_tree))
                .and_then(|()| self.check_merged_files(commits, history, &copies, [base_tree, merged_tree]))
                .and_then(|shared_edits| self.check_shared_edits(shared_edits, trees, merged_tree));
            if !matches!(result, Err(MergeError::Conflict(_))) {
                return result;
            }
            // Only a rebase accounts for the new commits that have landed without a record.
            let (object_count, result) =
                (self.objects.count_objects(), self.rebase_commits(commits, history));
            self.check_equal_trees([result?.1, merged_tree])?;
            self.objects.truncate_objects(object_count);
            return Ok(());
        }
        let shared_edits = self.check_merged_files(commits, history, &copies, [base_tree, merged_tree])?;
        let trees = [base_tree, self.objects.find_root_tree(&self.tip)?, source.tree];
        self.check_shared_edits(shared_edits, trees, merged_tree)
    }

    /// The part of [`Self::check_landed_commits`] that compares single files. `copies` have the records of `commits`.
    ///
    /// Returns the edits of the commits without a record that the branch has made too.
    fn check_merged_files(
        &mut self,
        commits: &[CommitSummary],
        history: &mut SourceHistory,
        copies: &[ObjectId],
        [base_tree, merged_tree]: [ObjectId; 2],
    ) -> MergeResult<SharedEdits> {
        let (source, mut steps) = (&commits[commits.len() - 1], self.list_source_steps(commits, history)?);
        let mut patches = Vec::from_iter(steps.iter().filter(|step| !step.has_landed).map(|step| step.patch));
        let (result, total_patch) =
            ([self.objects.find_root_tree(&self.tip)?, merged_tree], [base_tree, source.tree]);
        self.check_restored_edits(copies, &patches, result)?;
        self.check_renamed_edits(history, source.oid, total_patch, result)?;
        if patches != [total_patch] {
            let step =
                SourceStep { commit: source.oid, patch: total_patch, has_landed: false, rebased_patch: None };
            self.check_source_renames(history, &[step], result)?;
        }
        steps.iter_mut().for_each(|step| step.commit = source.oid);
        let renamed_edits = self.check_source_renames(history, &steps, result)?;
        let is_commit_patch = patches.first() == Some(&total_patch);
        patches.insert(0, total_patch);
        patches.dedup();
        let (mut filter, mut shared_edits) = (UndoFilter::default(), SharedEdits::new());
        for (index, patch) in patches.into_iter().enumerate() {
            let similar_commits = self.list_similar_commits(history, source.oid, patch)?;
            let edits = self.check_repeated_edits(history, (source.oid, patch), result, similar_commits)?;
            if index > 0 || is_commit_patch {
                append_edits(&mut shared_edits, edits);
            }
            self.check_omitted_edits(&mut filter, patch, [base_tree, source.tree, merged_tree])?;
        }
        append_distinct_edits(&mut shared_edits, renamed_edits);
        Ok(shared_edits)
    }

    /// Returns the result of `build_tree`, and discards its objects.
    fn probe_tree(
        &mut self,
        build_tree: impl FnOnce(&mut Self) -> MergeResult<ObjectId>,
    ) -> MergeResult<ObjectId> {
        let object_count = self.objects.count_objects();
        let result = build_tree(self);
        self.objects.truncate_objects(object_count);
        result
    }

    /// Returns the trees of the base and of the result of a merge of the tip with the last of `commits`, which are all
    /// that the tip lacks of it.
    fn merge_commits(&mut self, commits: &[CommitSummary]) -> MergeResult<(ObjectId, ObjectId)> {
        let bases = self.ancestors.graph.list_independent_commits(&list_boundary(commits))?;
        let (base_tree, tip_tree) = (self.merge_bases(&bases, 0)?, self.objects.find_root_tree(&self.tip)?);
        Ok((
            base_tree,
            merge_trees(&mut self.objects, [base_tree, tip_tree, commits[commits.len() - 1].tree])?,
        ))
    }

    /// Returns the tree of the only merge base, or the merge of two.
    fn merge_bases(&mut self, bases: &[ObjectId], depth: usize) -> MergeResult<ObjectId> {
        match bases {
            [base] => Ok(self.objects.find_root_tree(base)?),
            [left, right] if depth < MAX_MERGE_BASE_DEPTH => {
                let bases = self.ancestors.graph.find_merge_bases(left, right)?;
                let base_tree = self.merge_bases(&bases, depth + 1)?;
                let trees = [base_tree, self.objects.find_root_tree(left)?, self.objects.find_root_tree(right)?];
                merge_trees(&mut self.objects, trees)
            }
            _ => Err(Error::InvalidRequest(
                "the merge bases of the source and the target cannot be combined; merge the target into the source first".into(),
            )
            .into()),
        }
    }

    /// Returns the text of `oid` with the present commit time, and without headers such as a signature.
    fn copy_text(&self, oid: &ObjectId, message: Option<&str>) -> Result<CommitText> {
        self.objects.load_commit(oid, |commit| {
            let identity_length = memchr::memrchr(b'>', commit.committer).map_or(0, |index| index + 1);
            let time = format!(" {} +0000", self.unix_seconds);
            let committer = [&commit.committer[..identity_length], time.as_bytes()].concat();
            let mut encoding = commit.get_encoding().filter(|name| message.is_none() || !is_utf8_name(name));
            // The header `encoding` applies to the identities and to the message, which is in UTF-8 if it is new.
            if let Some(name) = encoding.take_if(|_| message.is_some_and(|text| !text.is_ascii()))
                && !(commit.author.is_ascii() && committer.is_ascii())
            {
                return Err(Error::InvalidRequest(format!(
                    "message must be ASCII, because the author or committer of {oid} has the encoding {}",
                    quote_bytes(name)
                )));
            }
            let message = message.map_or_else(
                || commit.get_message().to_vec(),
                |text| format!("{}\n", text.trim_end()).into(),
            );
            Ok(CommitText {
                author: commit.author.to_vec(),
                committer,
                encoding: encoding.map(Vec::from),
                message,
            })
        })?
    }

    /// `sources` are the commits that the new one replaces.
    fn add_commit(
        &mut self,
        tree: ObjectId,
        parents: &[ObjectId],
        text: CommitText,
        sources: &[ObjectId],
    ) -> Result<CommitSummary> {
        let mut data = format!("tree {tree}\n").into_bytes();
        parents.iter().try_for_each(|parent| writeln!(data, "parent {parent}"))?;
        let CommitText { author, committer, encoding, message } = text;
        data.extend([b"author ", &author[..], b"\ncommitter ", &committer, b"\n"].concat());
        data.extend(encoding.into_iter().flat_map(|name| [b"encoding ", &name[..], b"\n"].concat()));
        if !sources.is_empty() {
            let oids = String::from_iter(sources.iter().map(|oid| format!(" {oid}")));
            writeln!(data, "{SOURCE_HEADER} {tree}{oids}")?;
        }
        data.extend([b"\n", &message[..]].concat());
        let oid = self.objects.add_object(ObjectKind::Commit, data, None)?;
        load_summary(&self.objects, oid)
    }
}

fn is_utf8_name(encoding: &[u8]) -> bool {
    encoding.eq_ignore_ascii_case(b"utf-8") || encoding.eq_ignore_ascii_case(b"utf8")
}
