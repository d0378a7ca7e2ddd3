//! Pairs deleted files with added ones, as `git diff --find-renames` does by default.

use std::cmp::Reverse;
use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use refquorum_types::ObjectId;

use super::cost::TraversalCost;
use super::similarity::{MAX_SCORE, ScoredFile};
use super::{FileVersion, TreeComparison, TreePosition};
use crate::{ObjectReader, Result};

const MIN_SCORE: u64 = MAX_SCORE / 2;
/// From this score on, two files whose name no other candidate has are paired without a search for a better pair.
const MIN_SAME_NAME_SCORE: u64 = MAX_SCORE / 4 * 3;
/// The square of Git's `diff.renameLimit`.
const MAX_SCORED_PAIR_COUNT: usize = 1000 * 1000;
const MAX_IDENTICAL_SOURCE_COUNT: usize = 100;
const MAX_SOURCES_PER_TARGET: usize = 4;
/// The memory of a candidate without its path and position, with its slots in the tables.
const BYTES_PER_CANDIDATE: usize = 4 * size_of::<Candidate>();

struct Candidate {
    path: Vec<u8>,
    name_start: usize,
    position: TreePosition,
    file: ScoredFile,
    is_paired: bool,
}

impl Candidate {
    fn get_name(&self) -> &[u8] {
        &self.path[self.name_start..]
    }
}

/// The renames between two trees, by the positions of their [`TreeComparison`].
#[derive(Default)]
pub struct Renames {
    sources_by_target: HashMap<TreePosition, (Vec<u8>, FileVersion)>,
    sources: HashSet<TreePosition>,
}

impl Renames {
    pub fn detect_renames(reader: ObjectReader<'_>, old_tree: ObjectId, new_tree: ObjectId) -> Result<Self> {
        let mut search = RenameSearch {
            reader,
            cost: TraversalCost::default(),
            sources: Vec::new(),
            targets: Vec::new(),
            renames: Self::default(),
        };
        let mut comparison = TreeComparison::new(reader, Some(old_tree), new_tree);
        while let Some(change) = comparison.next().transpose()? {
            let (candidates, version) = match (change.old, change.new) {
                _ if change.is_directory() => continue,
                (Some(version), None) => (&mut search.sources, version),
                (None, Some(version)) => (&mut search.targets, version),
                _ => continue,
            };
            reader.charge_bytes(
                BYTES_PER_CANDIDATE + 2 * change.path.len() + size_of::<usize>() * comparison.get_depth(),
            )?;
            candidates.push(Candidate {
                name_start: memchr::memrchr(b'/', &change.path).map_or(0, |index| index + 1),
                path: change.path,
                position: comparison.get_position(),
                file: ScoredFile::new(version),
                is_paired: false,
            });
        }
        search.cost = comparison.cost;
        search.record_pairs(search.find_identical_pairs());
        let pairs = search.find_same_name_pairs()?;
        search.record_pairs(pairs);
        let pairs = search.find_similar_pairs()?;
        search.record_pairs(pairs);
        Ok(search.renames)
    }

    /// Returns the old path and version of the file that is added at `position`.
    pub fn find_source(&self, position: &TreePosition) -> Option<&(Vec<u8>, FileVersion)> {
        self.sources_by_target.get(position)
    }

    pub fn is_source(&self, position: &TreePosition) -> bool {
        self.sources.contains(position)
    }
}

/// The indexes of a source and a target.
type Pair = (usize, usize);

struct RenameSearch<'a> {
    reader: ObjectReader<'a>,
    cost: TraversalCost,
    /// The deleted and the added files that are not paired yet.
    sources: Vec<Candidate>,
    targets: Vec<Candidate>,
    renames: Renames,
}

impl RenameSearch<'_> {
    /// Records each pair that shares no file with an earlier one. This invalidates all indexes.
    fn record_pairs(&mut self, pairs: Vec<Pair>) {
        for (source_index, target_index) in pairs {
            let (source, target) = (&mut self.sources[source_index], &mut self.targets[target_index]);
            if !source.is_paired && !target.is_paired {
                (source.is_paired, target.is_paired) = (true, true);
                self.renames.sources.insert(std::mem::take(&mut source.position));
                let old_file = (source.path.clone(), source.file.version);
                self.renames.sources_by_target.insert(std::mem::take(&mut target.position), old_file);
            }
        }
        self.sources.retain(|source| !source.is_paired);
        self.targets.retain(|target| !target.is_paired);
    }

    /// Among identical sources, a target prefers one with its own name.
    fn find_identical_pairs(&self) -> Vec<Pair> {
        let get_key =
            |version: FileVersion| (version.oid, (!version.is_regular_file()).then_some(version.mode.0));
        let mut sources_by_key = HashMap::<_, VecDeque<usize>>::default();
        for (index, source) in self.sources.iter().enumerate() {
            sources_by_key.entry(get_key(source.file.version)).or_default().push_back(index);
        }
        let find_pair = |(target_index, target): (usize, &Candidate)| {
            let indexes = sources_by_key.get_mut(&get_key(target.file.version))?;
            let has_same_name = |index: &usize| self.sources[*index].get_name() == target.get_name();
            let position = indexes.iter().take(MAX_IDENTICAL_SOURCE_COUNT).position(has_same_name);
            Some((indexes.remove(position.unwrap_or(0))?, target_index))
        };
        self.targets.iter().enumerate().filter_map(find_pair).collect()
    }

    fn find_same_name_pairs(&mut self) -> Result<Vec<Pair>> {
        let [sources_by_name, targets_by_name] = [&self.sources, &self.targets].map(|candidates| {
            let mut unique_indexes = HashMap::default();
            for (index, candidate) in candidates.iter().enumerate() {
                unique_indexes
                    .entry(candidate.get_name())
                    .and_modify(|index| *index = None)
                    .or_insert(Some(index));
            }
            unique_indexes
        });
        let unscored_pairs: Vec<Pair> = sources_by_name
            .into_iter()
            .filter_map(|(name, index)| index.zip(*targets_by_name.get(name)?))
            .collect();
        let mut pairs = Vec::new();
        for (source_index, target_index) in unscored_pairs {
            let (source, target) =
                (&mut self.sources[source_index].file, &mut self.targets[target_index].file);
            let score = source.compute_score(target, &self.reader, &mut self.cost, MIN_SAME_NAME_SCORE)?;
            pairs.extend(score.map(|_| (source_index, target_index)));
        }
        Ok(pairs)
    }

    /// Returns the best sources of each target, by descending score. Equal names break a tie.
    fn find_similar_pairs(&mut self) -> Result<Vec<Pair>> {
        if self.sources.len() * self.targets.len() > MAX_SCORED_PAIR_COUNT {
            return Ok(Vec::new());
        }
        let mut ranked_pairs = Vec::new();
        for (target_index, target) in self.targets.iter_mut().enumerate() {
            let start = ranked_pairs.len();
            for (source_index, source) in self.sources.iter_mut().enumerate() {
                if let Some(score) =
                    source.file.compute_score(&mut target.file, &self.reader, &mut self.cost, MIN_SCORE)?
                {
                    ranked_pairs.push((
                        Reverse((score, source.get_name() == target.get_name())),
                        target_index,
                        source_index,
                    ));
                }
            }
            ranked_pairs[start..].sort_unstable();
            ranked_pairs.truncate(start + MAX_SOURCES_PER_TARGET);
        }
        ranked_pairs.sort_unstable();
        Ok(ranked_pairs
            .into_iter()
            .map(|(_, target_index, source_index)| (source_index, target_index))
            .collect())
    }
}
