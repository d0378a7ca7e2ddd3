//! Exact answers about the ancestry of commits. See `journal/commit-walks.md`.
//!
//! Commit times only order a walk, so wrong ones never change an answer. [`CommitGraph::load_node`] is the only reader
//! of objects, and thus the place for a stored graph.

mod ancestry;
mod log;
mod marking;

pub use log::{LogPage, LogPosition, LogQuery};
use refquorum_types::ObjectId;
use smallvec::SmallVec;

use crate::memory::PeakSize;
use crate::{BYTES_PER_OID, ObjectReader, OidMap, Result};

/// The memory of a commit and of a link to a parent, with the tables and results of the walks.
const BYTES_PER_NODE: usize = 2 * size_of::<CommitNode>() + BYTES_PER_OID + 64;
const BYTES_PER_PARENT: usize = 20;

/// The position of a commit in [`CommitGraph::nodes`].
type NodeIndex = u32;
type NodeList = SmallVec<[NodeIndex; 2]>;

struct CommitNode {
    oid: ObjectId,
    time: i64,
    parents: NodeList,
    is_loaded: bool,
}

/// The part of a repository's commit graph that one task has read. Each commit is read once for all queries.
///
/// The reader's reservation bounds its memory, and cancels its walks. Every oid that is passed to it must be a commit
/// that the caller has pinned, or an ancestor of one.
pub struct CommitGraph<'a> {
    reader: ObjectReader<'a>,
    nodes: Vec<CommitNode>,
    indexes: OidMap<NodeIndex>,
    peak_size: PeakSize,
    peak_queue_size: PeakSize,
}

impl<'a> CommitGraph<'a> {
    pub fn new(reader: ObjectReader<'a>) -> Self {
        let (nodes, indexes, peak_size, peak_queue_size) = Default::default();
        Self { reader, nodes, indexes, peak_size, peak_queue_size }
    }

    pub fn list_parents(&mut self, commit: &ObjectId) -> Result<SmallVec<[ObjectId; 2]>> {
        let index = self.add_node(commit);
        self.load_node(index)?;
        Ok(self.get_node(index).parents.iter().map(|parent| self.get_node(*parent).oid).collect())
    }

    /// Returns the index of `oid`, without reading the commit.
    fn add_node(&mut self, oid: &ObjectId) -> NodeIndex {
        *self.indexes.entry(*oid).or_insert_with(|| {
            self.nodes.push(CommitNode { oid: *oid, time: 0, parents: NodeList::new(), is_loaded: false });
            self.nodes.len() as NodeIndex - 1
        })
    }

    fn add_nodes(&mut self, oids: &[ObjectId]) -> NodeList {
        oids.iter().map(|oid| self.add_node(oid)).collect()
    }

    fn get_node(&self, index: NodeIndex) -> &CommitNode {
        &self.nodes[index as usize]
    }

    /// Reads the time and the parents of a commit.
    fn load_node(&mut self, index: NodeIndex) -> Result<&CommitNode> {
        self.reader.check_cancellation()?;
        let CommitNode { oid, is_loaded, .. } = *self.get_node(index);
        if !is_loaded {
            let (time, parents) =
                self.reader.load_commit(&oid, |commit| (commit.get_commit_time(), commit.parents))?;
            let growth = self.peak_size.record_size(BYTES_PER_NODE * (self.nodes.len() + parents.len()));
            self.reader.charge_bytes(growth + BYTES_PER_PARENT * parents.len())?;
            let parents = self.add_nodes(&parents);
            self.nodes[index as usize] = CommitNode { oid, time, parents, is_loaded: true };
        }
        Ok(self.get_node(index))
    }
}
