//! Applies changes to the tip of a branch in memory, as `git rebase`, `git merge --squash` and `git merge --no-ff` do.
//! Where it cannot compute Git's result, it reports a conflict. See `docs/landing.md`.

mod ancestors;
mod attributes;
mod lines;
mod objects;
mod renames;
mod tree_edits;
mod trees;

use std::io::Write;

use bytes::Bytes;
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

pub use self::ancestors::AncestorCache;
use self::ancestors::{Ancestors, CommitSummary, list_boundary, load_summary};
use self::objects::NewObjects;
use self::trees::merge_trees;
use crate::error::check_limit;
use crate::{Error, ObjectKind, ObjectReader, Result};

/// Bounds the time and memory of one change.
const MAX_LANDED_SIZE: u64 = 256 << 20;
/// A batch takes no further change once its objects have this many bytes.
const MAX_BATCH_SIZE: usize = 3 << 20;
/// Bounds the commits of the branch with which one rebased commit is compared.
const MAX_COMPARED_COMMIT_COUNT: usize = 8;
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
    #[error(transparent)]
    Other(#[from] Error),
}

type MergeResult<T> = Result<T, MergeError>;

/// Applies a sequence of changes. Each has the result that it would have alone, on the result of the previous one.
pub struct BatchBuilder<'a> {
    objects: NewObjects<'a>,
    ancestors: Ancestors<'a>,
    tip: ObjectId,
    unix_seconds: u64,
}

/// The headers and the message of a new commit, except for its tree and parents.
struct CommitText {
    author: Vec<u8>,
    committer: Vec<u8>,
    /// The `encoding` line, if any, a blank line and the message.
    body: Vec<u8>,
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
        Ok(Self { ancestors: Ancestors::new(&objects, cache, tip)?, objects, tip, unix_seconds })
    }

    pub fn get_tip(&self) -> ObjectId {
        self.tip
    }

    pub fn is_full(&self) -> bool {
        self.objects.size >= MAX_BATCH_SIZE
    }

    /// Applies a change whose source the caller has pinned, and returns the tip after it. That has not moved if the
    /// branch had all of the change. After an error, the batch is unchanged.
    ///
    /// The pack gets a copy of those of the stored `unreplicated_oids` that the result needs.
    pub fn add_change(&mut self, change: &Change, unreplicated_oids: &[ObjectId]) -> MergeResult<ObjectId> {
        let object_count = self.objects.count_objects();
        self.objects.unreplicated_oids = unreplicated_oids.iter().copied().collect();
        let result = self.apply_change(change);
        if change.is_dry_run || result.as_ref().ok().is_none_or(Vec::is_empty) {
            self.objects.truncate_objects(object_count);
        }
        let added_commits = result?;
        let tip = added_commits.last().map_or(self.tip, |commit| commit.oid);
        if !change.is_dry_run {
            added_commits.iter().for_each(|commit| self.ancestors.add_commit(commit));
            self.tip = tip;
        }
        Ok(tip)
    }

    /// Returns a thin pack of the new objects, for [`crate::index_pack`].
    pub fn build_pack(self) -> Result<Bytes> {
        self.objects.build_pack()
    }

    /// Returns the commits that the branch gains, of which the last is its tip.
    fn apply_change(&mut self, change: &Change) -> MergeResult<Vec<CommitSummary>> {
        let (source, message) = (change.source, change.message.as_deref());
        let mut commits = self.ancestors.list_new_commits(&self.objects, source)?;
        if commits.is_empty() {
            return Ok(commits);
        } else if list_boundary(&commits).is_empty() {
            return Err(
                Error::InvalidRequest(format!("{source} and the target have no common ancestor")).into()
            );
        } else if change.method == LandingMethod::Rebase {
            return self.rebase_commits(&commits);
        }
        let tree = self.merge_commits(&commits)?;
        if change.method == LandingMethod::Squash {
            if tree == self.objects.find_root_tree(&self.tip)? {
                return Ok(Vec::new());
            }
            return Ok(vec![self.add_commit(tree, &[self.tip], self.copy_text(&source, message)?)?]);
        }
        for commit in &commits {
            self.objects.copy_object(commit.oid, ObjectKind::Commit, None)?;
        }
        let text = self.copy_text(&source, Some(message.unwrap_or(&format!("Merge commit '{source}'"))))?;
        let text = CommitText { author: text.committer.clone(), ..text };
        commits.push(self.add_commit(tree, &[self.tip, source], text)?);
        Ok(commits)
    }

    fn rebase_commits(&mut self, commits: &[CommitSummary]) -> MergeResult<Vec<CommitSummary>> {
        let (mut added_commits, initial_size) = (Vec::new(), self.objects.size);
        let (mut tip, mut tip_tree) = (self.tip, self.objects.find_root_tree(&self.tip)?);
        for commit in commits {
            let [parent] = commit.parents[..] else { continue };
            let new_commit = if parent == tip {
                self.objects.copy_object(commit.oid, ObjectKind::Commit, None)?;
                load_summary(&self.objects, commit.oid)?
            } else {
                let parent_tree = self.objects.find_root_tree(&parent)?;
                if self.has_rebased_copy(commit, parent_tree, &commits[commits.len() - 1].oid)? {
                    continue;
                }
                let tree = merge_trees(&mut self.objects, [parent_tree, tip_tree, commit.tree])?;
                // Git drops a commit that becomes empty, and keeps one that was empty.
                if tree == tip_tree && commit.tree != parent_tree {
                    continue;
                }
                self.add_commit(tree, &[tip], self.copy_text(&commit.oid, None)?)?
            };
            (tip, tip_tree) = (new_commit.oid, new_commit.tree);
            added_commits.push(new_commit);
            check_limit("max_landed_size", MAX_LANDED_SIZE, (self.objects.size - initial_size) as u64)?;
        }
        // Git omits a merge commit, and silently loses the edits that only it has.
        if let Some(CommitSummary { oid, .. }) = commits.iter().rfind(|commit| commit.parents.len() != 1)
            && self.probe_tree(|builder| builder.merge_commits(commits))? != tip_tree
        {
            return Err(Error::InvalidRequest(format!(
                "method=rebase would lose changes of the merge commit {oid}; use squash or merge"
            ))
            .into());
        }
        Ok(added_commits)
    }

    /// Returns whether the branch has a result of a rebase of `commit` that `source` does not reach. Applying `commit`
    /// again would undo the later changes of its lines.
    fn has_rebased_copy(
        &mut self,
        commit: &CommitSummary,
        parent_tree: ObjectId,
        source: &ObjectId,
    ) -> MergeResult<bool> {
        let candidates = self.ancestors.iterate_by_fingerprint(commit.fingerprint);
        for oid in Vec::from_iter(candidates.take(MAX_COMPARED_COMMIT_COUNT)) {
            let candidate = load_summary(&self.objects, oid)?;
            let [parent] = candidate.parents[..] else { continue };
            let trees = [parent_tree, self.objects.find_root_tree(&parent)?, commit.tree];
            match self.probe_tree(|builder| merge_trees(&mut builder.objects, trees)) {
                Ok(tree) if tree == candidate.tree => {
                    let is_stored = self.objects.reader.find_header(&oid)?.is_some();
                    if !(is_stored && self.ancestors.graph.is_ancestor(&oid, source)?) {
                        return Ok(true);
                    }
                }
                Ok(_) | Err(MergeError::Conflict(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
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

    /// Returns the tree of a merge of the tip with the last of `commits`, which are all that the tip lacks of it.
    fn merge_commits(&mut self, commits: &[CommitSummary]) -> MergeResult<ObjectId> {
        let (mut bases, graph) = (Vec::new(), &mut self.ancestors.graph);
        'boundary: for oid in list_boundary(commits) {
            for index in (0..bases.len()).rev() {
                if graph.is_ancestor(&bases[index], &oid)? {
                    bases.swap_remove(index);
                } else if graph.is_ancestor(&oid, &bases[index])? {
                    continue 'boundary;
                }
            }
            bases.push(oid);
        }
        let (base_tree, tip_tree) = (self.merge_bases(&bases, 0)?, self.objects.find_root_tree(&self.tip)?);
        merge_trees(&mut self.objects, [base_tree, tip_tree, commits[commits.len() - 1].tree])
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
            let body = match (message, commit.get_encoding()) {
                (Some(message), _) => format!("\n{}\n", message.trim_end()).into_bytes(),
                (None, Some(encoding)) => [b"encoding ", encoding, b"\n\n", commit.get_message()].concat(),
                (None, None) => [b"\n", commit.get_message()].concat(),
            };
            let committer = [&commit.committer[..identity_length], time.as_bytes()].concat();
            CommitText { author: commit.author.to_vec(), committer, body }
        })
    }

    fn add_commit(
        &mut self,
        tree: ObjectId,
        parents: &[ObjectId],
        text: CommitText,
    ) -> Result<CommitSummary> {
        let mut data = format!("tree {tree}\n").into_bytes();
        parents.iter().try_for_each(|parent| writeln!(data, "parent {parent}"))?;
        let CommitText { author, committer, body } = text;
        data.extend([b"author ", &author[..], b"\ncommitter ", &committer, b"\n", &body].concat());
        let oid = self.objects.add_object(ObjectKind::Commit, data, None)?;
        load_summary(&self.objects, oid)
    }
}
