//! The one interface for walks over parents. See `journal/commit-graph.md`.
//!
//! A commit of a segment comes from the stored graph, and has a generation number. Any other commit is read from its
//! object, and ranks above all of those. Commit times only order a walk, so wrong ones never change an answer.

mod ancestor_set;
mod ancestry;
mod selection;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::sync::Arc;

pub(crate) use ancestor_set::NewCommits;
pub use ancestor_set::{AncestorMark, AncestorSet};
pub use ancestry::HistoryWalk;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use refquorum_types::ObjectId;
pub(crate) use selection::{CommitSelection, PackedCommits};
use smallvec::SmallVec;

use crate::memory::PeakSize;
use crate::packed::{GraphCommit, GraphReader, PackedHistory};
use crate::{ObjectReader, Result};

/// A walk of at most this many commits does not open the stored graph.
const MAX_SHORT_WALK_LENGTH: usize = 16;
/// The memory of a commit and of a link to a parent, with the tables of a walk.
const BYTES_PER_NODE: usize = 2 * size_of::<CommitNode>() + 64;
const BYTES_PER_PARENT: usize = 20;

type StoredGraph = GraphReader<Arc<dyn PackedHistory>>;

pub(crate) struct CommitNode {
    pub(crate) oid: ObjectId,
    pub(crate) time: i64,
    /// Empty for a shallow commit.
    pub(crate) parents: SmallVec<[u32; 2]>,
    pub(crate) is_shallow: bool,
    /// Valid if `location` is [`Location::Packed`].
    position: u64,
    location: Location,
    /// It reaches every commit with a lower position.
    is_cut: bool,
    is_loaded: bool,
    marks: selection::Marks,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Location {
    Unknown,
    Unpacked,
    Packed,
}

impl CommitNode {
    fn get_position(&self) -> Option<u64> {
        (self.location == Location::Packed).then_some(self.position)
    }
}

/// Yields the commits outside the segments by descending time, and then the others by descending position.
#[derive(Default)]
struct CommitQueue {
    entries: BinaryHeap<(u64, i64, Reverse<usize>, u32)>,
    insertion_count: usize,
}

impl CommitQueue {
    fn push_node(&mut self, graph: &mut CommitGraph<'_>, index: u32) -> Result<()> {
        let position = graph.locate_node(index)?;
        let time = if position.is_some() { 0 } else { graph.load_node(index)?.time };
        self.insertion_count += 1;
        self.entries.push((position.unwrap_or(u64::MAX), time, Reverse(self.insertion_count), index));
        Ok(())
    }

    /// Returns `None` if no queued commit can reach one at `min_position`.
    fn pop_node_from(&mut self, min_position: u64) -> Option<u32> {
        self.entries.peek().filter(|(position, ..)| *position >= min_position)?;
        self.pop_node()
    }

    fn pop_node(&mut self) -> Option<u32> {
        self.entries.pop().map(|(.., index)| index)
    }
}

/// The part of a repository's commit graph that one task has read, which it charges to the reader's reservation.
///
/// Every oid that is passed to it must be a stored commit that the caller has pinned, or one of its ancestors.
pub struct CommitGraph<'a> {
    reader: &'a ObjectReader<'a>,
    /// The outer `None` means that it is not opened yet.
    stored: Option<Option<StoredGraph>>,
    /// A node is identified by its index.
    nodes: Vec<CommitNode>,
    indexes: HashTable<u32>,
    hasher: RandomState,
    loaded_count: usize,
    has_shallow_commits: bool,
    peak_size: PeakSize,
}

impl<'a> CommitGraph<'a> {
    pub fn new(reader: &'a ObjectReader<'a>) -> Self {
        let (nodes, indexes, hasher, peak_size) = Default::default();
        Self {
            reader,
            stored: None,
            nodes,
            indexes,
            hasher,
            loaded_count: 0,
            has_shallow_commits: false,
            peak_size,
        }
    }

    /// Treats `shallow_commits` as if they had no parents.
    pub(crate) fn with_shallow_commits(reader: &'a ObjectReader<'a>, shallow_commits: &[ObjectId]) -> Self {
        let mut graph = Self { has_shallow_commits: !shallow_commits.is_empty(), ..Self::new(reader) };
        for index in graph.add_nodes(shallow_commits) {
            graph.nodes[index as usize].is_shallow = true;
        }
        graph
    }

    pub fn list_parents(&mut self, commit: &ObjectId) -> Result<SmallVec<[ObjectId; 2]>> {
        let index = self.add_node(commit);
        self.load_node(index)?;
        Ok(self.get_node(index).parents.iter().map(|parent| self.get_node(*parent).oid).collect())
    }

    /// Returns the index of `oid`, without reading the commit. Indexes ascend in the order of discovery.
    pub(crate) fn add_node(&mut self, oid: &ObjectId) -> u32 {
        let Self { nodes, indexes, hasher, .. } = self;
        let hash = hasher.hash_one(oid);
        if let Some(index) = indexes.find(hash, |index| nodes[*index as usize].oid == *oid) {
            return *index;
        }
        nodes.push(CommitNode {
            oid: *oid,
            time: 0,
            parents: SmallVec::new(),
            is_shallow: false,
            position: 0,
            location: Location::Unknown,
            is_cut: false,
            is_loaded: false,
            marks: Default::default(),
        });
        let index = nodes.len() as u32 - 1;
        indexes.insert_unique(hash, index, |index| hasher.hash_one(nodes[*index as usize].oid));
        index
    }

    pub(crate) fn add_nodes(&mut self, oids: &[ObjectId]) -> SmallVec<[u32; 2]> {
        oids.iter().map(|oid| self.add_node(oid)).collect()
    }

    pub(crate) fn get_node(&self, index: u32) -> &CommitNode {
        &self.nodes[index as usize]
    }

    /// Returns `None` if the repository has no readable segment.
    pub(crate) fn open_stored_graph(&mut self) -> Result<Option<&mut StoredGraph>> {
        if self.stored.is_none() {
            let (history, format) =
                (self.reader.source.get_packed_history()?, self.reader.get_object_format());
            self.stored = Some(history.map(|history| GraphReader::new(history, format)));
        }
        Ok(self.stored.as_mut().and_then(Option::as_mut))
    }

    fn read_packed_commit(&mut self, position: u64) -> Result<GraphCommit> {
        let stored = self.open_stored_graph()?.expect("only the stored graph has positions");
        Ok(stored.read_commit(position)?.0)
    }

    fn add_packed_node(&mut self, position: u64) -> Result<u32> {
        let commit = self.read_packed_commit(position)?;
        let index = self.add_node(&commit.oid);
        let node = &mut self.nodes[index as usize];
        (node.location, node.position) = (Location::Packed, position);
        node.is_cut = commit.is_cut && !self.has_shallow_commits;
        Ok(index)
    }

    /// Returns the position of a commit, if a segment has it.
    fn locate_node(&mut self, index: u32) -> Result<Option<u64>> {
        let CommitNode { oid, location, .. } = *self.get_node(index);
        if location == Location::Unknown {
            match self.open_stored_graph()?.map_or(Ok(None), |stored| stored.find_position(&oid))? {
                Some(position) => _ = self.add_packed_node(position)?,
                None => self.nodes[index as usize].location = Location::Unpacked,
            }
        }
        Ok(self.get_node(index).get_position())
    }

    /// Reads the time and the parents of a commit.
    pub(crate) fn load_node(&mut self, index: u32) -> Result<&CommitNode> {
        let CommitNode { oid, is_loaded, is_shallow, .. } = *self.get_node(index);
        if is_loaded {
            return Ok(self.get_node(index));
        }
        self.loaded_count += 1;
        if self.loaded_count > MAX_SHORT_WALK_LENGTH {
            self.locate_node(index)?;
        }
        let position = self.get_node(index).get_position();
        let commit = position.map(|position| self.read_packed_commit(position)).transpose()?;
        let (time, parents) = match position.zip(commit.and_then(|commit| commit.links)) {
            Some((position, links)) => {
                let distances =
                    links.parent_distances.into_iter().filter(|distance| *distance > 0 && !is_shallow);
                let parents = distances.map(|distance| self.add_packed_node(position - u64::from(distance)));
                (links.time.into(), parents.collect::<Result<_>>()?)
            }
            None => {
                let (time, parents) =
                    self.reader.load_commit(&oid, |commit| (commit.get_commit_time(), commit.parents))?;
                (time, self.add_nodes(if is_shallow { &[] } else { &parents }))
            }
        };
        let growth = self.peak_size.record_size(BYTES_PER_NODE * self.nodes.len());
        self.reader.charge_bytes(growth + BYTES_PER_PARENT * parents.len())?;
        let node = &mut self.nodes[index as usize];
        (node.time, node.parents, node.is_loaded) = (time, parents, true);
        Ok(node)
    }
}
