//! Decides when the common commits suffice to send a pack.

use refquorum_types::ObjectId;

use crate::generate::CommitGraph;
use crate::{ObjectReader, Result};

/// Returns whether each of `wants` reaches a commit that the client has. As in Git, the search ends at
/// commits older than every have. A wrong `false` only costs another round.
pub(super) fn is_ready(reader: &ObjectReader<'_>, wants: &[ObjectId], haves: &[ObjectId]) -> Result<bool> {
    if haves.is_empty() {
        return Ok(false);
    }
    let mut graph = CommitGraph::new(reader, &[]);
    let mut reaches_have = foldhash::HashMap::default();
    let mut min_time = i64::MAX;
    for have in graph.add_nodes(haves) {
        let node = graph.load_node(have)?;
        min_time = min_time.min(node.time);
        reaches_have.extend(node.parents.iter().chain([&have]).map(|index| (*index, true)));
    }
    for want in graph.add_nodes(wants) {
        // A depth-first search, with the position of the next parent of each commit on the current path.
        let mut path: Vec<(u32, usize)> = Vec::new();
        let mut next_index = Some(want);
        loop {
            if let Some(index) = next_index {
                match reaches_have.get(&index) {
                    Some(true) => break,
                    Some(false) => {}
                    None => {
                        reaches_have.insert(index, false);
                        if graph.load_node(index)?.time >= min_time {
                            path.push((index, 0));
                        }
                    }
                }
            }
            let Some((index, parent_position)) = path.last_mut() else { return Ok(false) };
            next_index = graph.get_node(*index).parents.get(*parent_position).copied();
            *parent_position += 1;
            if next_index.is_none() {
                path.pop();
            }
        }
        reaches_have.extend(path.into_iter().map(|(index, _)| (index, true)));
    }
    Ok(true)
}
