//! Finds the path to which one side of a merge has moved a file. It follows Git's three passes (identical content, a
//! unique file name, similar content), but gives no answer where Git would have to rank several candidates.

use refquorum_types::ObjectId;

use super::lines::MAX_MERGED_FILE_SIZE;
use super::objects::NewObjects;
use super::tree_edits::{Path, charge_path, check_path_depth, compare_entries, get_tree, is_regular_file};
use crate::chunk_lengths::ChunkLengths;
use crate::{ObjectKind, OidMap, Result};

const MIN_SIMILARITY_PERCENT: u64 = 50;
const MIN_SAME_NAME_SIMILARITY_PERCENT: u64 = 75;
/// Git's `merge.renameLimit`.
const MAX_CANDIDATE_COUNT: usize = 7000;
/// These bound the time for which the other changes of the branch wait.
const MAX_COMPARED_ENTRY_COUNT: usize = 200_000;
const MAX_COMPARED_SIZE: u64 = 256 << 20;
const COST_PER_CANDIDATE: usize = 32;
const DELETED: usize = 0;
const ADDED: usize = 1;

pub(super) enum Destination {
    Deleted,
    Renamed(Vec<Vec<u8>>),
    Unknown,
}

struct Candidate {
    path: Vec<Vec<u8>>,
    oid: ObjectId,
    is_regular: bool,
    size: u64,
    chunk_lengths: Option<ChunkLengths>,
}

#[derive(Default)]
struct Candidates {
    /// The deleted and the added files, except for the empty ones, which Git never pairs in a merge. Sorted by path.
    files: [Vec<Candidate>; 2],
    indexes_by_oid: OidMap<[Vec<usize>; 2]>,
    /// The files that may be left after the first pass.
    unpaired_indexes: [Vec<usize>; 2],
    entry_count: usize,
    compared_size: u64,
}

pub(super) struct RenameSearch {
    trees: [ObjectId; 2],
    candidates: Option<Candidates>,
}

impl RenameSearch {
    pub fn new(base: ObjectId, side: ObjectId) -> Self {
        Self { trees: [base, side], candidates: None }
    }

    /// `path` is a file of the base that the side lacks.
    pub fn find_destination(&mut self, objects: &NewObjects<'_>, path: &Path) -> Result<Destination> {
        let candidates = self.load_candidates(objects)?;
        if candidates.entry_count > MAX_COMPARED_ENTRY_COUNT {
            return Ok(Destination::Unknown);
        }
        let Ok(source) = candidates.files[DELETED].binary_search_by(|file| file.path[..].cmp(path)) else {
            return Ok(Destination::Deleted);
        };
        Ok(match candidates.find_targets(objects, source)?.as_deref() {
            Some([]) => Destination::Deleted,
            Some([target]) => Destination::Renamed(candidates.files[ADDED][*target].path.clone()),
            _ => Destination::Unknown,
        })
    }

    /// Like [`Self::find_destination`], with each equal or else each similar file if the destination is unknown.
    pub fn list_possible_destinations(
        &mut self,
        objects: &NewObjects<'_>,
        path: &Path,
    ) -> Result<Vec<Vec<Vec<u8>>>> {
        let candidates = self.load_candidates(objects)?;
        let Ok(source) = candidates.files[DELETED].binary_search_by(|file| file.path[..].cmp(path)) else {
            return Ok(Vec::new());
        };
        let equal_targets = candidates.indexes_by_oid[&candidates.files[DELETED][source].oid][ADDED].clone();
        let targets = match candidates.find_targets(objects, source)? {
            Some(targets) => targets,
            None if !equal_targets.is_empty() => equal_targets,
            None => {
                objects.budget.charge_cost(COST_PER_CANDIDATE * candidates.unpaired_indexes[ADDED].len())?;
                candidates.list_similar_files(objects, ADDED, |target| [source, target])?.unwrap_or_default()
            }
        };
        let paths = targets.into_iter().map(|target| &candidates.files[ADDED][target].path);
        paths.map(|path| charge_path(objects, path).map(|()| path.clone())).collect()
    }

    fn load_candidates(&mut self, objects: &NewObjects<'_>) -> Result<&mut Candidates> {
        Ok(match &mut self.candidates {
            Some(candidates) => candidates,
            absent => absent.insert(Candidates::collect_files(objects, self.trees)?),
        })
    }
}

impl Candidates {
    fn collect_files(objects: &NewObjects<'_>, trees: [ObjectId; 2]) -> Result<Self> {
        let mut candidates = Self::default();
        candidates.add_directory(objects, &mut Vec::new(), trees.map(Some))?;
        candidates.unpaired_indexes = candidates.files.each_ref().map(|files| {
            let is_unpaired = |index: &usize| {
                let [sources, targets] = &candidates.indexes_by_oid[&files[*index].oid];
                sources.len() != targets.len()
            };
            (0..files.len()).filter(is_unpaired).collect()
        });
        Ok(candidates)
    }

    fn add_directory(
        &mut self,
        objects: &NewObjects<'_>,
        path: &mut Vec<Vec<u8>>,
        [old, new]: [Option<ObjectId>; 2],
    ) -> Result<()> {
        check_path_depth(path)?;
        let (changes, size) = compare_entries(objects, old, new)?;
        for (name, versions) in changes {
            self.entry_count += 1;
            if self.entry_count > MAX_COMPARED_ENTRY_COUNT {
                break;
            }
            path.push(name);
            let files = versions.map(|version| version.filter(|(mode, _)| !mode.is_tree()));
            if let [Some(file @ (mode, oid)), None] | [None, Some(file @ (mode, oid))] = files
                && !oid.is_empty_blob()
            {
                charge_path(objects, path)?;
                let side = if files[0].is_some() { DELETED } else { ADDED };
                let size = mode.get_link_kind().map_or(Ok(0), |_| objects.find_size(&oid))?;
                self.indexes_by_oid.entry(oid).or_default()[side].push(self.files[side].len());
                let (path, is_regular) = (path.clone(), is_regular_file(&file));
                self.files[side].push(Candidate { path, oid, is_regular, size, chunk_lengths: None });
            }
            self.add_directory(objects, path, versions.map(get_tree))?;
            path.pop();
        }
        objects.budget.release_memory(size);
        Ok(())
    }

    /// Returns the added files that Git may pair with the deleted `source`, or `None` if that depends on other pairs.
    fn find_targets(&mut self, objects: &NewObjects<'_>, source: usize) -> Result<Option<Vec<usize>>> {
        let file = &self.files[DELETED][source];
        let list_same_names = |indexes: &[Vec<usize>; 2]| {
            [DELETED, ADDED].map(|side| {
                let has_same_name = |index: &usize| self.files[side][*index].path.last() == file.path.last();
                Vec::from_iter(indexes[side].iter().copied().filter(has_same_name))
            })
        };
        let [sources, targets] = &self.indexes_by_oid[&file.oid];
        if let Some(target) = targets.first() {
            let is_pair = sources.len() == 1 && self.files[ADDED][*target].is_regular == file.is_regular;
            return Ok(is_pair.then(|| targets.clone()));
        } else if self.unpaired_indexes.iter().any(|indexes| indexes.len() > MAX_CANDIDATE_COUNT) {
            return Ok(None);
        }
        objects
            .budget
            .charge_cost(COST_PER_CANDIDATE * self.unpaired_indexes.iter().map(Vec::len).sum::<usize>())?;
        let [sources, targets] = list_same_names(&self.unpaired_indexes);
        if let ([_], &[target]) = (&sources[..], &targets[..])
            && self.indexes_by_oid[&self.files[ADDED][target].oid][DELETED].is_empty()
            && self.test_similarity(objects, [source, target], MIN_SAME_NAME_SIMILARITY_PERCENT)?
                == Some(true)
        {
            return Ok(Some(targets));
        }
        let targets = self.list_similar_files(objects, ADDED, |target| [source, target])?;
        if let Some(&[target]) = targets.as_deref() {
            let sources = self.list_similar_files(objects, DELETED, |source| [source, target])?;
            return Ok(targets.filter(|_| sources == Some(vec![source])));
        }
        Ok(targets)
    }

    fn list_similar_files(
        &mut self,
        objects: &NewObjects<'_>,
        side: usize,
        build_pair: impl Fn(usize) -> [usize; 2],
    ) -> Result<Option<Vec<usize>>> {
        let mut indexes = Vec::new();
        for index in self.unpaired_indexes[side].clone() {
            match self.test_similarity(objects, build_pair(index), MIN_SIMILARITY_PERCENT)? {
                Some(is_similar) => indexes.extend(is_similar.then_some(index)),
                None => return Ok(None),
            }
        }
        Ok(Some(indexes))
    }

    /// Returns `None` if the comparison would exceed a limit.
    fn test_similarity(
        &mut self,
        objects: &NewObjects<'_>,
        [source, target]: [usize; 2],
        min_percent: u64,
    ) -> Result<Option<bool>> {
        let [sources, targets] = &mut self.files;
        let (source, target) = (&mut sources[source], &mut targets[target]);
        let max_size = source.size.max(target.size);
        let is_sufficient = |common_size: u64| 100 * common_size >= min_percent * max_size;
        if !(source.is_regular && target.is_regular && is_sufficient(source.size.min(target.size))) {
            return Ok(Some(false));
        }
        self.compared_size += max_size;
        if max_size > MAX_MERGED_FILE_SIZE || self.compared_size > MAX_COMPARED_SIZE {
            return Ok(None);
        }
        objects.budget.charge_cost(max_size as usize)?;
        let common_size =
            source.load_chunk_lengths(objects)?.compute_common_size(target.load_chunk_lengths(objects)?);
        Ok(Some(is_sufficient(common_size)))
    }
}

impl Candidate {
    fn load_chunk_lengths(&mut self, objects: &NewObjects<'_>) -> Result<&ChunkLengths> {
        Ok(match &mut self.chunk_lengths {
            Some(lengths) => lengths,
            absent => {
                let lengths = ChunkLengths::from_content(&objects.load_data(&self.oid, ObjectKind::Blob)?);
                objects.budget.charge_memory(lengths.estimate_memory())?;
                absent.insert(lengths)
            }
        })
    }
}
