//! Pages of commits in the default order of `git log`, with its simplification of the history of a path.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use super::{CommitGraph, NodeIndex, NodeList};
use crate::diff::FileVersion;
use crate::{BYTES_PER_OID, ObjectKind, Result};

/// These bound the oids of a [`LogPosition`], whose base64 must fit in the 8 KiB that nginx allows for a request line.
const MAX_FRONTIER_SIZE: usize = 4 << 10;
const MAX_OLDEST_VISITED_COUNT: usize = 16;

pub struct LogQuery<'a> {
    /// A commit that is omitted with its ancestors.
    pub excluded: Option<ObjectId>,
    /// A file or directory. Only the commits that change it are listed.
    pub path: Option<&'a [u8]>,
    /// A page ends once it has reached any of these three limits.
    pub max_commit_count: usize,
    pub max_visit_count: usize,
    pub max_size: usize,
}

pub struct LogPage {
    /// Each oid with the content of its object.
    pub commits: Vec<(ObjectId, Bytes)>,
    pub next_position: Option<LogPosition>,
}

/// The state of a walk from `start` after `visit_count` commits.
#[derive(Serialize, Deserialize)]
pub struct LogPosition {
    start: ObjectId,
    visit_count: u32,
    /// Usually saves the repetition of those visits.
    frontier: Option<Frontier>,
}

#[derive(Serialize, Deserialize)]
struct Frontier {
    /// In the order of their visits.
    queued: Vec<ObjectId>,
    /// The visited commits with the earliest times.
    oldest_visited: Vec<(i64, ObjectId)>,
    /// The earliest time of the other visited commits.
    min_other_time: Option<i64>,
    has_visited_root: bool,
}

impl LogPosition {
    pub fn from_tip(tip: ObjectId) -> Self {
        Self { start: tip, visit_count: 0, frontier: None }
    }

    /// Returns the commits that the caller of [`CommitGraph::list_log_page`] must pin.
    pub fn list_tips(&self) -> Vec<ObjectId> {
        self.frontier.iter().flat_map(|frontier| &frontier.queued).copied().chain([self.start]).collect()
    }
}

impl CommitGraph<'_> {
    pub fn list_log_page(&mut self, query: &LogQuery<'_>, position: &LogPosition) -> Result<LogPage> {
        let (start, excluded) =
            (self.add_node(&position.start), query.excluded.map(|oid| self.add_node(&oid)));
        let range = excluded.map(|excluded| self.list_range_nodes(start, &[excluded])).transpose()?;
        let range = range.map(HashSet::from_iter);
        if let Some(frontier) = &position.frontier {
            let mut walk = LogWalk::new(self, query, range.as_ref(), position.start);
            walk.restore_frontier(frontier, position.visit_count)?;
            if let Some(page) = walk.list_page()? {
                return Ok(page);
            }
        }
        let mut walk = LogWalk::new(self, query, range.as_ref(), position.start);
        walk.enqueue_node(start)?;
        for _ in 0..position.visit_count {
            if walk.visit_next_commit()?.is_none() {
                break;
            }
        }
        Ok(walk.list_page()?.expect("only a restored walk is ambiguous"))
    }
}

/// Visits the newest of the queued commits, and queues its parents.
struct LogWalk<'w, 'a> {
    graph: &'w mut CommitGraph<'a>,
    query: &'w LogQuery<'w>,
    /// The commits that `query.excluded` does not reach.
    range: Option<&'w HashSet<NodeIndex>>,
    start: ObjectId,
    visit_count: u32,
    /// Commits of equal time are in the order of insertion.
    queue: BinaryHeap<(i64, Reverse<usize>, NodeIndex)>,
    /// The queued and visited commits, except those that `min_other_time` stands for.
    discovered: HashSet<NodeIndex>,
    oldest_visited: BinaryHeap<(i64, ObjectId)>,
    min_other_time: Option<i64>,
    /// The `min_other_time` of the restored frontier. An earlier page may have visited any commit from this time on.
    min_ambiguous_time: Option<i64>,
    is_ambiguous: bool,
    /// Whether the walk has followed no parent of some commit.
    has_visited_root: bool,
    path_versions: HashMap<NodeIndex, Option<FileVersion>>,
}

impl<'w, 'a> LogWalk<'w, 'a> {
    fn new(
        graph: &'w mut CommitGraph<'a>,
        query: &'w LogQuery<'w>,
        range: Option<&'w HashSet<NodeIndex>>,
        start: ObjectId,
    ) -> Self {
        Self {
            graph,
            query,
            range,
            start,
            visit_count: 0,
            queue: BinaryHeap::new(),
            discovered: HashSet::default(),
            oldest_visited: BinaryHeap::new(),
            min_other_time: None,
            min_ambiguous_time: None,
            is_ambiguous: false,
            has_visited_root: false,
            path_versions: HashMap::default(),
        }
    }

    fn restore_frontier(&mut self, frontier: &Frontier, visit_count: u32) -> Result<()> {
        self.graph.add_nodes(&frontier.queued).into_iter().try_for_each(|index| self.enqueue_node(index))?;
        self.discovered.extend(frontier.oldest_visited.iter().map(|(_, oid)| self.graph.add_node(oid)));
        self.oldest_visited.extend(&frontier.oldest_visited);
        (self.min_other_time, self.min_ambiguous_time) = (frontier.min_other_time, frontier.min_other_time);
        (self.visit_count, self.has_visited_root) = (visit_count, frontier.has_visited_root);
        Ok(())
    }

    fn into_position(self) -> LogPosition {
        let has_frontier =
            self.visit_count > 0 && self.queue.len() * self.start.as_slice().len() <= MAX_FRONTIER_SIZE;
        let queue = self.queue.into_sorted_vec();
        let frontier = has_frontier.then(|| Frontier {
            queued: queue.iter().rev().map(|(.., index)| self.graph.get_node(*index).oid).collect(),
            oldest_visited: self.oldest_visited.into_vec(),
            min_other_time: self.min_other_time,
            has_visited_root: self.has_visited_root,
        });
        LogPosition { start: self.start, visit_count: self.visit_count, frontier }
    }

    /// Returns `None` if the walk has queued a commit that an earlier page may have visited.
    fn list_page(mut self) -> Result<Option<LogPage>> {
        let (mut commits, mut size) = (Vec::new(), 0);
        for _ in 0..self.query.max_visit_count {
            let Some((oid, is_listed)) = self.visit_next_commit()? else { break };
            if self.is_ambiguous {
                return Ok(None);
            }
            if is_listed {
                let data = self.graph.reader.load_data(&oid, ObjectKind::Commit)?;
                self.graph.reader.charge_bytes(data.len())?;
                size += data.len();
                commits.push((oid, data));
            }
            if commits.len() >= self.query.max_commit_count || size >= self.query.max_size {
                break;
            }
        }
        Ok(Some(LogPage { commits, next_position: (!self.queue.is_empty()).then(|| self.into_position()) }))
    }

    fn is_in_range(&self, index: NodeIndex) -> bool {
        self.range.is_none_or(|range| range.contains(&index))
    }

    fn enqueue_node(&mut self, index: NodeIndex) -> Result<()> {
        if self.is_in_range(index) && self.discovered.insert(index) {
            let time = self.graph.load_node(index)?.time;
            self.is_ambiguous |= self.min_ambiguous_time.is_some_and(|min_time| time >= min_time);
            self.queue.push((time, Reverse(self.discovered.len()), index));
        }
        Ok(())
    }

    /// Returns the commit, and whether the log lists it.
    fn visit_next_commit(&mut self) -> Result<Option<(ObjectId, bool)>> {
        let Some((time, _, index)) = self.queue.pop() else { return Ok(None) };
        let (oid, (parents, is_listed)) = (self.graph.get_node(index).oid, self.simplify_commit(index)?);
        self.has_visited_root |= !parents.iter().any(|parent| self.is_in_range(*parent));
        parents.into_iter().try_for_each(|parent| self.enqueue_node(parent))?;
        self.visit_count = self.visit_count.saturating_add(1);
        self.oldest_visited.push((time, oid));
        if self.oldest_visited.len() > MAX_OLDEST_VISITED_COUNT {
            let evicted_time = self.oldest_visited.pop().map(|(time, _)| time);
            self.min_other_time = self.min_other_time.into_iter().chain(evicted_time).min();
        }
        // Every visited commit reaches the only queued one, which therefore reaches none of them.
        if let ([(.., next)], false) = (self.queue.as_slice(), self.has_visited_root) {
            (self.start, self.visit_count) = (self.graph.get_node(*next).oid, 0);
            (self.min_other_time, self.min_ambiguous_time) = (None, None);
            self.oldest_visited.clear();
        }
        Ok(Some((oid, is_listed)))
    }

    /// Returns the parents to follow, and whether the commit changes the path. Like Git, it follows only the first
    /// parent that has the same version, and compares with the ancestors of `excluded` only for lack of other parents.
    fn simplify_commit(&mut self, index: NodeIndex) -> Result<(NodeList, bool)> {
        let parents = self.graph.get_node(index).parents.clone();
        let Some(path) = self.query.path else { return Ok((parents, true)) };
        let version = self.find_path_version(index, path)?;
        let mut is_changed = parents.is_empty() && version.is_some();
        for &parent in &parents {
            let is_relevant =
                self.is_in_range(parent) || Some(self.graph.get_node(parent).oid) == self.query.excluded;
            let is_same = self.find_path_version(parent, path)? == version;
            if is_relevant && is_same {
                return Ok((NodeList::from_slice(&[parent]), false));
            }
            is_changed |= !is_same;
        }
        Ok((parents, is_changed))
    }

    fn find_path_version(&mut self, index: NodeIndex, path: &[u8]) -> Result<Option<FileVersion>> {
        if let Some(version) = self.path_versions.get(&index) {
            return Ok(*version);
        }
        let reader = self.graph.reader;
        reader.charge_bytes(BYTES_PER_OID)?;
        let tree = reader.load_commit(&self.graph.get_node(index).oid, |commit| commit.tree)?;
        let version = reader.find_tree_path(tree, path)?.map(|(mode, oid)| FileVersion::new(mode, oid));
        self.path_versions.insert(index, version);
        Ok(version)
    }
}
