//! Computes the new shallow boundary of a deepen request.

use std::collections::VecDeque;

use refquorum_types::ObjectId;

use crate::generate::CommitGraph;
use crate::{Error, ObjectReader, OidSet, Result};

/// The depth that `git fetch --unshallow` sends.
const INFINITE_DEPTH: u32 = i32::MAX as u32;

#[derive(Debug, Default)]
pub(super) struct Deepen {
    pub(super) depth: Option<u32>,
    /// `depth` counts from the client's shallow commits instead of the wants.
    pub(super) is_relative: bool,
    pub(super) min_time: Option<i64>,
    pub(super) excluded_names: Vec<String>,
}

#[derive(Default)]
pub(super) struct ShallowUpdate {
    /// Commits that become shallow.
    pub(super) shallow: Vec<ObjectId>,
    /// Shallow commits of the client whose parents are now sent.
    pub(super) unshallow: Vec<ObjectId>,
    /// `min_time` or `excluded_names` have moved the boundary behind commits that the wants do not reach in the clone.
    pub(super) extends_beyond_wants: bool,
    /// Shallow commits of the client that no ref reaches now, if extending them would shorten one of its branches.
    pub(super) conflicting_commits: Vec<ObjectId>,
}

impl Deepen {
    pub(super) fn is_requested(&self) -> bool {
        self.depth.is_some() || self.min_time.is_some() || !self.excluded_names.is_empty()
    }

    pub(super) fn is_infinite(&self) -> bool {
        self.depth >= Some(INFINITE_DEPTH)
    }

    pub(super) fn extends_boundary(&self) -> bool {
        self.is_relative && self.depth.is_some() && !self.is_infinite()
    }

    /// A relative depth counts from `extended_commits`. `excluded_commits` are the values of `excluded_names`. `haves` is `None` if the client gets the update and the
    /// pack in separate requests.
    pub(super) fn compute_update(
        &self,
        reader: &ObjectReader<'_>,
        wants: &[ObjectId],
        client_shallow: &[ObjectId],
        extended_commits: &[ObjectId],
        excluded_commits: &[ObjectId],
        haves: Option<&[ObjectId]>,
    ) -> Result<ShallowUpdate> {
        let mut graph = CommitGraph::new(reader, &[]);
        let client_shallow_set: OidSet = client_shallow.iter().copied().collect();
        let mut extends_beyond_wants = false;
        let (boundary, interior) = match self.depth {
            Some(INFINITE_DEPTH..) => (Vec::new(), client_shallow_set.clone()),
            Some(depth) if self.is_relative => {
                let tips = [wants, haves.unwrap_or_default()].concat();
                extend_boundary(&mut graph, extended_commits, &tips, &client_shallow_set, depth)?
            }
            Some(depth) => find_boundary(&mut graph, wants, |_, _, level| level >= depth)?,
            None => {
                let min_time = Some(self.min_time.unwrap_or(i64::MIN));
                let indexes = graph.select_commits(wants, excluded_commits, min_time, &mut || Ok(()))?;
                if indexes.is_empty() {
                    return Err(Error::InvalidRequest("no commits selected for shallow requests".into()));
                }
                let selected: OidSet = indexes.iter().map(|index| graph.get_node(*index).oid).collect();
                let is_boundary = |graph: &CommitGraph<'_>, index, _| {
                    let mut parents = graph.get_node(index).parents.iter();
                    parents.any(|parent| !selected.contains(&graph.get_node(*parent).oid))
                };
                // The other refs of the client can reach selected commits behind the boundary of the wants. Git's
                // server also reports those that the client lacks, which a later fetch then fails to unshallow.
                let mut find_from = |starts: &[ObjectId]| {
                    let starts: Vec<_> =
                        starts.iter().copied().filter(|oid| selected.contains(oid)).collect();
                    find_boundary(&mut graph, &starts, is_boundary)
                };
                let reached_count = find_from(wants)?.1.len();
                let (boundary, interior) =
                    find_from(&[wants, haves.unwrap_or_default(), client_shallow].concat())?;
                extends_beyond_wants = interior.len() > reached_count;
                (boundary, interior)
            }
        };
        Ok(ShallowUpdate {
            shallow: boundary.into_iter().filter(|oid| !client_shallow_set.contains(oid)).collect(),
            unshallow: client_shallow.iter().copied().filter(|oid| interior.contains(oid)).collect(),
            extends_beyond_wants,
            conflicting_commits: Vec::new(),
        })
    }

    /// Returns whether some values of `excluded_names` may set [`ShallowUpdate::extends_beyond_wants`]. None does if each
    /// of `client_shallow` follows a want without a merge, because no commit between them can then be a boundary.
    pub(super) fn may_extend_beyond_wants(
        &self,
        reader: &ObjectReader<'_>,
        wants: &[ObjectId],
        client_shallow: &[ObjectId],
    ) -> Result<bool> {
        let mut graph = CommitGraph::new(reader, &[]);
        let (mut unreached, mut indexes) =
            (OidSet::from_iter(client_shallow.iter().copied()), VecDeque::from_iter(graph.add_nodes(wants)));
        let mut visited = foldhash::HashSet::default();
        while let Some(index) = indexes.pop_front().filter(|_| !unreached.is_empty()) {
            let node = graph.load_node(index)?;
            unreached.remove(&node.oid);
            // With `min_time`, any commit can be a boundary.
            if let [parent] = node.parents[..]
                && self.min_time.is_none()
                && visited.insert(parent)
            {
                indexes.push_back(parent);
            }
        }
        Ok(!unreached.is_empty())
    }
}

/// Returns those of `commits` that `tips` reach.
pub(super) fn select_reachable(
    reader: &ObjectReader<'_>,
    commits: &[ObjectId],
    tips: &[ObjectId],
) -> Result<Vec<ObjectId>> {
    let (mut unreached, mut reached) = (OidSet::from_iter(commits.iter().copied()), Vec::new());
    find_boundary(&mut CommitGraph::new(reader, &[]), tips, |graph, index, _| {
        reached.extend(unreached.take(&graph.get_node(index).oid));
        unreached.is_empty()
    })?;
    Ok(reached)
}

/// Like [`find_boundary`], for `depth` more commits behind each of `starts`. The boundary has no commit whose parents
/// the client has or receives for `tips`, as that would shorten a branch.
fn extend_boundary(
    graph: &mut CommitGraph<'_>,
    starts: &[ObjectId],
    tips: &[ObjectId],
    client_shallow: &OidSet,
    depth: u32,
) -> Result<(Vec<ObjectId>, OidSet)> {
    let (mut boundary, interior) = find_boundary(graph, starts, |_, _, level| level > depth)?;
    if !boundary.is_empty() {
        let complete_commits = list_complete_commits(graph, tips, client_shallow)?;
        boundary.retain(|oid| !complete_commits.contains(oid));
    }
    Ok((boundary, interior))
}

/// Returns one of the `new_shallow` commits that would shorten the history of `tips` in the client.
pub(super) fn find_shortening_commit(
    reader: &ObjectReader<'_>,
    new_shallow: &[ObjectId],
    tips: &[ObjectId],
    client_shallow: &[ObjectId],
) -> Result<Option<ObjectId>> {
    if new_shallow.is_empty() {
        return Ok(None);
    }
    let mut graph = CommitGraph::new(reader, &[]);
    let complete_commits =
        list_complete_commits(&mut graph, tips, &client_shallow.iter().copied().collect())?;
    let indexes = graph.add_nodes(new_shallow);
    let mut nodes = indexes.iter().map(|index| graph.get_node(*index));
    Ok(nodes
        .find(|node| complete_commits.contains(&node.oid) && !node.parents.is_empty())
        .map(|node| node.oid))
}

/// Returns the commits whose parents a client with `tips` has.
fn list_complete_commits(
    graph: &mut CommitGraph<'_>,
    tips: &[ObjectId],
    client_shallow: &OidSet,
) -> Result<OidSet> {
    let is_shallow = |graph: &CommitGraph<'_>, index, _| client_shallow.contains(&graph.get_node(index).oid);
    Ok(find_boundary(graph, tips, is_shallow)?.1)
}

/// Walks breadth first from `starts`, at level 1, and returns the commits where it stops and those it passes.
fn find_boundary(
    graph: &mut CommitGraph<'_>,
    starts: &[ObjectId],
    mut is_boundary: impl FnMut(&CommitGraph<'_>, u32, u32) -> bool,
) -> Result<(Vec<ObjectId>, OidSet)> {
    let (mut boundary, mut interior) = (Vec::new(), OidSet::default());
    let mut visited = foldhash::HashSet::default();
    let mut current_level = graph.add_nodes(starts).into_vec();
    let mut level = 1;
    while !current_level.is_empty() {
        for index in std::mem::take(&mut current_level).into_iter().filter(|index| visited.insert(*index)) {
            if is_boundary(graph, index, level) {
                boundary.push(graph.get_node(index).oid);
            } else {
                let node = graph.load_node(index)?;
                interior.insert(node.oid);
                current_level.extend_from_slice(&node.parents);
            }
        }
        level += 1;
    }
    Ok((boundary, interior))
}
