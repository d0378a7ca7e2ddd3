//! Computes the new shallow boundary of a deepen request.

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
}

impl Deepen {
    pub(super) fn is_requested(&self) -> bool {
        self.depth.is_some() || self.min_time.is_some() || !self.excluded_names.is_empty()
    }

    /// `excluded_commits` are the values of `excluded_names`.
    pub(super) fn compute_update(
        &self,
        reader: &ObjectReader<'_>,
        wants: &[ObjectId],
        client_shallow: &[ObjectId],
        excluded_commits: &[ObjectId],
    ) -> Result<ShallowUpdate> {
        let mut graph = CommitGraph::new(reader, &[]);
        let (boundary, interior) = match self.depth {
            Some(INFINITE_DEPTH..) => (Vec::new(), client_shallow.iter().copied().collect()),
            Some(depth) if self.is_relative => {
                find_boundary(&mut graph, client_shallow, |_, _, level| level > depth)?
            }
            Some(depth) => find_boundary(&mut graph, wants, |_, _, level| level >= depth)?,
            None => {
                let min_time = Some(self.min_time.unwrap_or(i64::MIN));
                let selected = graph.select_commits(wants, excluded_commits, min_time, &mut || Ok(()))?;
                if selected.is_empty() {
                    return Err(Error::InvalidRequest("no commits selected for shallow requests".into()));
                }
                let selected: OidSet = selected.iter().map(|index| graph.get_node(*index).oid).collect();
                let starts: Vec<_> = wants.iter().copied().filter(|want| selected.contains(want)).collect();
                find_boundary(&mut graph, &starts, |graph, index, _| {
                    graph
                        .get_node(index)
                        .parents
                        .iter()
                        .any(|parent| !selected.contains(&graph.get_node(*parent).oid))
                })?
            }
        };
        let client_shallow_set: OidSet = client_shallow.iter().copied().collect();
        Ok(ShallowUpdate {
            shallow: boundary.into_iter().filter(|oid| !client_shallow_set.contains(oid)).collect(),
            unshallow: client_shallow.iter().copied().filter(|oid| interior.contains(oid)).collect(),
        })
    }
}

/// Walks breadth first from `starts`, at level 1, and returns the commits where it stops and those it passes.
fn find_boundary(
    graph: &mut CommitGraph<'_>,
    starts: &[ObjectId],
    is_boundary: impl Fn(&CommitGraph<'_>, u32, u32) -> bool,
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
