//! Applies changes to the tip of a branch in memory, as `git rebase`, `git merge --squash` and `git merge --no-ff` do.

mod lines;
mod objects;
mod trees;

use std::io::Write;

use bytes::Bytes;
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use self::objects::NewObjects;
use self::trees::merge_trees;
use crate::error::check_limit;
use crate::graph::NewCommits;
use crate::object::Commit;
use crate::{AncestorMark, AncestorSet, CommitGraph, Error, ObjectKind, ObjectReader, Result};

const MAX_LANDED_COMMIT_COUNT: u64 = 10_000;
/// Bounds the time and memory of one change.
const MAX_CHANGE_SIZE: usize = 256 << 20;
/// A batch takes no further change once it has created this many bytes of objects.
const MAX_BATCH_SIZE: usize = 8 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeResult {
    /// The tip of the branch after the change. It has not moved if the branch had all of the change.
    Landed(ObjectId),
    /// The first paths that conflict.
    Conflict(Vec<Vec<u8>>),
}

/// The objects of a sequence of changes.
pub struct BuiltBatch {
    /// A thin pack of the new objects, for [`crate::index_pack`].
    pub pack: Bytes,
    /// The earlier commits of the branch that are parents of its new ones.
    pub boundary: Vec<ObjectId>,
}

pub struct BatchBuilder<'a> {
    objects: NewObjects<'a>,
    graph: CommitGraph<'a>,
    ancestors: &'a mut AncestorSet,
    start_mark: AncestorMark,
    tip: ObjectId,
    boundary: Vec<ObjectId>,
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
    /// Starts at `tip`, which the caller has pinned. `ancestors` then follows the tip of the batch.
    pub fn new(
        reader: &'a ObjectReader<'a>,
        ancestors: &'a mut AncestorSet,
        tip: ObjectId,
        unix_seconds: u64,
    ) -> Result<Self> {
        let mut graph = CommitGraph::new(reader);
        ancestors.move_tip(&mut graph, tip)?;
        let (objects, start_mark) = (NewObjects::new(reader), ancestors.get_mark());
        Ok(Self { objects, graph, ancestors, start_mark, tip, boundary: vec![tip], unix_seconds })
    }

    /// Returns the state to which the [`AncestorSet`] returns if the batch does not commit.
    pub fn get_start_mark(&self) -> AncestorMark {
        self.start_mark
    }

    pub fn get_tip(&self) -> ObjectId {
        self.tip
    }

    pub fn is_full(&self) -> bool {
        self.objects.created_size >= MAX_BATCH_SIZE
    }

    /// Applies a change whose source the caller has pinned. After a conflict or an error, the batch is unchanged.
    pub fn add_change(&mut self, change: &Change) -> Result<ChangeResult> {
        let object_count = self.objects.count_objects();
        let result = self.apply_change(change);
        if !matches!(result, Ok(ChangeResult::Landed(_))) {
            self.objects.truncate_objects(object_count);
        }
        result
    }

    pub fn finish_batch(mut self) -> Result<BuiltBatch> {
        self.boundary.sort_unstable();
        self.boundary.dedup();
        Ok(BuiltBatch { pack: self.objects.build_pack()?, boundary: self.boundary })
    }

    fn apply_change(&mut self, change: &Change) -> Result<ChangeResult> {
        let Change { source, method, .. } = *change;
        self.load_commit(&source, |_, _| ())?;
        let new = self.ancestors.list_new_commits(&mut self.graph, source, MAX_LANDED_COMMIT_COUNT)?;
        if new.boundary.is_empty() {
            return Err(Error::InvalidRequest(format!("{source} and the target have no common ancestor")));
        }
        let added_commits = match method {
            _ if new.commits.is_empty() => Ok(Vec::new()),
            LandingMethod::Rebase => self.rebase_commits(&new)?,
            LandingMethod::Squash | LandingMethod::Merge => self.merge_commits(change, new)?,
        };
        Ok(match added_commits {
            Ok(commits) => {
                self.tip = commits.last().copied().unwrap_or(self.tip);
                self.ancestors.add_commits(self.tip, commits);
                ChangeResult::Landed(self.tip)
            }
            Err(paths) => ChangeResult::Conflict(paths),
        })
    }

    /// Returns the commits that the branch gains, of which the last is its tip, or the paths that conflict.
    fn rebase_commits(&mut self, new: &NewCommits) -> Result<Result<Vec<ObjectId>, Vec<Vec<u8>>>> {
        let (mut added_commits, max_size) = (Vec::new(), self.objects.created_size + MAX_CHANGE_SIZE);
        let (mut tip, mut tip_tree) = (self.tip, self.load_tree(&self.tip)?);
        let load_links = |oid| match self.load_commit(oid, |commit, _| (commit.tree, commit.parents))? {
            (tree, parents) if parents.len() == 1 => Ok((*oid, tree, parents[0])),
            _ => Err(Error::InvalidRequest(format!(
                "the method rebase cannot land the merge commit {oid}; use squash or merge"
            ))),
        };
        for (oid, tree, parent) in new.commits.iter().rev().map(load_links).collect::<Result<Vec<_>>>()? {
            if parent == tip {
                (tip, tip_tree) = (oid, tree);
            } else {
                let parent_tree = self.load_tree(&parent)?;
                let merged_tree = match merge_trees(&mut self.objects, [parent_tree, tip_tree, tree])? {
                    Ok(merged_tree) => merged_tree,
                    Err(paths) => return Ok(Err(paths)),
                };
                // Git drops a commit that becomes empty, and keeps one that was empty.
                if merged_tree == tip_tree && tree != parent_tree {
                    continue;
                }
                let text = self.copy_text(&oid, None)?;
                (tip, tip_tree) = (self.add_commit(merged_tree, &[tip], text)?, merged_tree);
            }
            added_commits.push(tip);
            check_limit("max_landed_size", max_size as u64, self.objects.created_size as u64)?;
        }
        Ok(Ok(added_commits))
    }

    /// Returns the same as [`Self::rebase_commits`].
    fn merge_commits(
        &mut self,
        change: &Change,
        new: NewCommits,
    ) -> Result<Result<Vec<ObjectId>, Vec<Vec<u8>>>> {
        let (source, tip) = (change.source, self.tip);
        let [base] = self.graph.remove_redundant(new.boundary.clone())?[..] else {
            return Err(Error::InvalidRequest(format!(
                "{source} and the target have several merge bases; merge the target into it first"
            )));
        };
        let trees = [self.load_tree(&base)?, self.load_tree(&tip)?, self.load_tree(&source)?];
        let tree = match merge_trees(&mut self.objects, trees)? {
            Ok(tree) => tree,
            Err(paths) => return Ok(Err(paths)),
        };
        if change.method == LandingMethod::Squash {
            let text = self.copy_text(&source, change.message.as_deref())?;
            let commit = (tree != trees[1]).then(|| self.add_commit(tree, &[tip], text)).transpose()?;
            return Ok(Ok(Vec::from_iter(commit)));
        }
        let default_message = format!("Merge commit '{source}'");
        let text = self.copy_text(&source, Some(change.message.as_deref().unwrap_or(&default_message)))?;
        let commit =
            self.add_commit(tree, &[tip, source], CommitText { author: text.committer.clone(), ..text })?;
        let is_earlier = |oid: &&ObjectId| !self.ancestors.is_added_after(oid, self.start_mark);
        self.boundary.extend(new.boundary.iter().filter(is_earlier));
        Ok(Ok(new.commits.into_iter().chain([commit]).collect()))
    }

    fn load_commit<T>(
        &self,
        oid: &ObjectId,
        extract_fields: impl FnOnce(Commit<'_>, &[u8]) -> T,
    ) -> Result<T> {
        let data = self.objects.load_data(oid, ObjectKind::Commit)?;
        let commit = Commit::parse_bytes(self.objects.reader.get_object_format(), &data);
        Ok(extract_fields(commit.map_err(|error| error.attach_object(oid, ObjectKind::Commit))?, &data))
    }

    fn load_tree(&self, commit: &ObjectId) -> Result<ObjectId> {
        self.load_commit(commit, |commit, _| commit.tree)
    }

    /// Returns the text of `oid` with the present commit time, and without headers such as a signature.
    fn copy_text(&self, oid: &ObjectId, message: Option<&str>) -> Result<CommitText> {
        self.load_commit(oid, |commit, data| {
            let identity_length = memchr::memrchr(b'>', commit.committer).map_or(0, |index| index + 1);
            let time = format!(" {} +0000", self.unix_seconds);
            let mut headers = data.split_inclusive(|byte| *byte == b'\n').take_while(|line| *line != b"\n");
            let body = match message {
                Some(message) => format!("\n{}\n", message.trim_end()).into_bytes(),
                None => {
                    let encoding = headers.find(|line| line.starts_with(b"encoding ")).unwrap_or_default();
                    [encoding, b"\n", commit.get_message()].concat()
                }
            };
            let committer = [&commit.committer[..identity_length], time.as_bytes()].concat();
            CommitText { author: commit.author.to_vec(), committer, body }
        })
    }

    fn add_commit(&mut self, tree: ObjectId, parents: &[ObjectId], text: CommitText) -> Result<ObjectId> {
        let mut data = format!("tree {tree}\n").into_bytes();
        parents.iter().try_for_each(|parent| writeln!(data, "parent {parent}"))?;
        let CommitText { author, committer, body } = text;
        data.extend([b"author ", &author[..], b"\ncommitter ", &committer, b"\n", &body].concat());
        self.objects.add_object(ObjectKind::Commit, data, None)
    }
}
