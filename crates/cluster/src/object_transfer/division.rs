//! Divides a history into packs that transfer in parallel. See `journal/large-rebuilds.md`.
//!
//! The commits of one push stay in one pack, because Git stores their old objects as deltas against newer
//! ones, which a division would make the source compress again. Such commits are adjacent in the source's
//! data file, and form a *run*. Runs only affect the cost: every pack is closed under links in any case.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;
use refquorum_git::HistoryNode;
use refquorum_types::ObjectId;

/// A history is divided into this many packs, unless their sizes would be outside `NODES_PER_PACK`.
const PREFERRED_PACK_COUNT: usize = 32;
const NODES_PER_PACK: RangeInclusive<usize> = 256..=4096;
/// The longest header of an entry in a Git pack, which separates two entries of a run.
const MAX_ENTRY_GAP: u64 = 42;
/// A run that is alone in its file is probably a large push. A pack has at most this many of them.
const MAX_LARGE_RUN_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct PlannedPack {
    /// Includes the nodes that later packs link to, because the source may collect the others meanwhile.
    pub wants: Vec<ObjectId>,
    /// The links that leave the pack. Each is stored, or in one of `dependencies`.
    pub boundary: Vec<ObjectId>,
    /// Indexes of earlier packs.
    pub dependencies: Vec<usize>,
    pub node_count: usize,
}

struct History {
    /// Sorted by location.
    nodes: Vec<HistoryNode>,
    node_indexes: HashMap<ObjectId, usize>,
    /// Ranges of `nodes`.
    runs: Vec<Range<usize>>,
}

/// Divides `absent_nodes`, all of which `wants` reach.
pub(crate) fn divide_history(absent_nodes: Vec<HistoryNode>, wants: &[ObjectId]) -> Vec<PlannedPack> {
    let nodes_per_pack =
        (absent_nodes.len() / PREFERRED_PACK_COUNT).clamp(*NODES_PER_PACK.start(), *NODES_PER_PACK.end());
    History::new(absent_nodes).build_packs(wants, nodes_per_pack)
}

impl History {
    fn new(mut nodes: Vec<HistoryNode>) -> Self {
        nodes.sort_unstable_by_key(|node| (node.file, node.range.start));
        let is_adjacent = |left: &HistoryNode, right: &HistoryNode| {
            left.file == right.file && right.range.start <= left.range.end + MAX_ENTRY_GAP
        };
        let mut end = 0;
        let runs = nodes.chunk_by(is_adjacent).map(|run| {
            end += run.len();
            end - run.len()..end
        });
        let runs = runs.collect();
        let node_indexes = nodes.iter().enumerate().map(|(index, node)| (node.oid, index)).collect();
        Self { nodes, node_indexes, runs }
    }

    fn find_run_index(&self, oid: &ObjectId) -> Option<usize> {
        let node_index = *self.node_indexes.get(oid)?;
        Some(self.runs.partition_point(|run| run.end <= node_index))
    }

    /// Returns the runs depth first, each after those that it links to, unless they form a cycle.
    fn sort_runs(&self, wants: &[ObjectId]) -> Vec<Range<usize>> {
        let (mut sorted_runs, mut is_visited) = (Vec::new(), vec![false; self.runs.len()]);
        let mut pending: Vec<_> =
            wants.iter().rev().filter_map(|oid| Some((self.find_run_index(oid)?, false))).collect();
        while let Some((run_index, has_visited_links)) = pending.pop() {
            let run = self.runs[run_index].clone();
            if has_visited_links {
                sorted_runs.push(run);
            } else if !std::mem::replace(&mut is_visited[run_index], true) {
                pending.push((run_index, true));
                let links = self.nodes[run].iter().flat_map(|node| &node.links);
                let linked_runs = links.filter_map(|oid| self.find_run_index(oid));
                pending.extend(linked_runs.filter(|index| !is_visited[*index]).map(|index| (index, false)));
            }
        }
        sorted_runs
    }

    fn is_alone_in_file(&self, run: &Range<usize>) -> bool {
        let neighbors = run.start.checked_sub(1).into_iter().chain([run.end]);
        neighbors
            .filter_map(|index| self.nodes.get(index))
            .all(|node| node.file != self.nodes[run.start].file)
    }

    fn build_packs(&self, wants: &[ObjectId], nodes_per_pack: usize) -> Vec<PlannedPack> {
        let (mut packs, mut pack_indexes) = (Vec::<PlannedPack>::new(), vec![None; self.nodes.len()]);
        let (mut pack, mut large_run_count) = (PlannedPack::default(), 0);
        for run in self.sort_runs(wants) {
            large_run_count += usize::from(self.is_alone_in_file(&run));
            let unassigned = run.filter(|index| pack_indexes[*index].is_none());
            let mut pending: Vec<ObjectId> = unassigned.map(|index| self.nodes[index].oid).collect();
            while let Some(oid) = pending.pop() {
                let Some(&index) = self.node_indexes.get(&oid) else {
                    pack.boundary.push(oid);
                    continue;
                };
                match pack_indexes[index] {
                    None => {
                        pack_indexes[index] = Some(packs.len());
                        pack.node_count += 1;
                        pending.extend_from_slice(&self.nodes[index].links);
                    }
                    Some(pack_index) if pack_index == packs.len() => {}
                    Some(pack_index) => {
                        pack.boundary.push(oid);
                        pack.dependencies.push(pack_index);
                        packs[pack_index].wants.push(oid);
                    }
                }
            }
            if pack.node_count >= nodes_per_pack
                || (pack.node_count > 0 && large_run_count >= MAX_LARGE_RUN_COUNT)
            {
                packs.push(std::mem::take(&mut pack));
                large_run_count = 0;
            }
        }
        packs.extend((pack.node_count > 0).then_some(pack));
        for want in wants {
            if let Some(pack_index) = self.node_indexes.get(want).and_then(|index| pack_indexes[*index]) {
                packs[pack_index].wants.push(*want);
            }
        }
        for pack in &mut packs {
            remove_duplicates(&mut pack.wants);
            remove_duplicates(&mut pack.boundary);
            remove_duplicates(&mut pack.dependencies);
        }
        packs
    }
}

pub(crate) fn remove_duplicates<T: Ord>(values: &mut Vec<T>) {
    values.sort_unstable();
    values.dedup();
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A commit, its parents, and its file and offset. Every entry has 100 bytes.
    type Commit<'a> = (u8, &'a [u8], u64, u64);
    /// The wants, the boundary and the dependencies.
    type Pack<'a> = (&'a [u8], &'a [u8], &'a [usize]);

    fn create_oids(numbers: &[u8]) -> Vec<ObjectId> {
        numbers.iter().map(|number| ObjectId::from([*number; 20])).collect()
    }

    #[track_caller]
    fn check_packs(commits: &[Commit<'_>], wants: &[u8], nodes_per_pack: usize, expected: &[Pack<'_>]) {
        let create_node = |&(number, links, file, offset): &Commit<'_>| HistoryNode {
            oid: create_oids(&[number])[0],
            links: create_oids(links).into(),
            file,
            range: offset..offset + 100,
        };
        let packs = History::new(commits.iter().map(create_node).collect())
            .build_packs(&create_oids(wants), nodes_per_pack);
        assert_eq!(packs.iter().map(|pack| pack.node_count).sum::<usize>(), commits.len());
        let actual = packs.into_iter().map(|pack| (pack.wants, pack.boundary, pack.dependencies));
        let expected = expected.iter().map(|(wants, boundary, dependencies)| {
            (create_oids(wants), create_oids(boundary), dependencies.to_vec())
        });
        assert_eq!(actual.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
    }

    #[test]
    fn divides_a_history_of_separate_pushes() {
        // Commit 0 is stored, and the source lacks commit 9.
        let commits: [Commit<'_>; 5] =
            [(1, &[0], 0, 0), (2, &[1], 0, 900), (3, &[2], 0, 600), (4, &[1, 0], 0, 300), (5, &[4], 0, 1200)];
        let expected: [Pack<'_>; 3] = [(&[1, 2], &[0], &[]), (&[3, 4], &[0, 1, 2], &[0]), (&[5], &[4], &[1])];
        check_packs(&commits, &[3, 9, 5], 2, &expected);
    }

    #[test]
    fn keeps_the_commits_of_one_push_in_one_pack() {
        let commits: [Commit<'_>; 4] =
            [(3, &[2], 0, 0), (2, &[1], 0, 103), (1, &[], 0, 225), (4, &[3], 0, 900)];
        check_packs(&commits, &[1, 4], 1, &[(&[1, 3], &[], &[]), (&[4], &[3], &[0])]);
    }

    #[test]
    fn closes_each_pack_when_runs_form_a_cycle() {
        let commits: [Commit<'_>; 4] =
            [(1, &[], 0, 0), (3, &[2], 0, 100), (2, &[1], 0, 500), (4, &[3], 0, 900)];
        check_packs(&commits, &[4], 1, &[(&[2], &[], &[]), (&[3], &[2], &[0]), (&[4], &[3], &[1])]);
    }

    #[test]
    fn limits_the_large_pushes_of_a_pack() {
        let commits: [Commit<'_>; 5] =
            [(1, &[], 1, 0), (2, &[1], 2, 0), (3, &[2], 3, 0), (4, &[3], 4, 0), (5, &[4], 5, 0)];
        check_packs(&commits, &[5], 256, &[(&[4], &[], &[]), (&[5], &[4], &[0])]);
    }
}
