//! Hashes of the paths and lines that a commit changes. They only select the commits that are compared in full.

use foldhash::HashMap;
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::changed_regions::list_changed_regions;
use super::lines::{COST_PER_LINE, load_text, split_lines};
use super::objects::NewObjects;
use super::tree_edits::{Version, get_tree, get_version, is_regular_file};
use crate::Result;
use crate::object::TreeDiff;

/// Bounds the memory of a commit in the index.
pub(super) const MAX_INDEXED_ENTRY_COUNT: usize = 32;
/// Bounds the memory of the keys that are computed on demand for a commit with more entries.
pub(super) const MAX_REFINED_ENTRY_COUNT: usize = 1024;
pub(super) const MAX_SEARCHED_ENTRY_COUNT: usize = 4096;
/// The index key of each patch in which a changed directory counts as replaced.
pub(super) const TRUNCATION_KEY: u64 = 1;
const MAX_COMPARISON_COST: u64 = 64 << 20;
/// The files beyond this limit have no line hashes in the index.
const MAX_LINE_HASH_COUNT: usize = 1024;
const ROOT_HASH: u64 = 0;
const LINE: usize = 0;
const PAIR: usize = 1;

/// The paths whose versions differ between two trees.
pub(super) struct ChangedPaths {
    /// Those that are directories in both trees.
    directories: Vec<u64>,
    others: Vec<(u64, [Version; 2])>,
}

/// Sorted hashes. A commit may have made an edit of a patch if its `index_hashes` have one of the patch's `search_hashes`.
#[derive(Default)]
pub(super) struct LineHashes {
    pub index_hashes: Vec<u32>,
    pub search_hashes: Vec<u32>,
}

/// Selects the `search_hashes` of a text file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LineSearch {
    /// The lines and the pairs of lines that one version lacks, if there are any, because many edits share a line such as `}`.
    Unique,
    /// All pairs whose counts differ.
    Exhaustive,
}

impl ChangedPaths {
    /// A directory whose changed entries would exceed `max_entry_count` counts as replaced.
    pub fn compare_trees(
        objects: &NewObjects<'_>,
        roots: [ObjectId; 2],
        max_entry_count: usize,
    ) -> Result<Self> {
        let (mut paths, initial_cost) =
            (Self { directories: Vec::new(), others: Vec::new() }, objects.budget.get_cost());
        let mut pending = Vec::from_iter((roots[0] != roots[1]).then_some((ROOT_HASH, roots)));
        while let Some((directory, [old, new])) = pending.pop() {
            let remaining_count = max_entry_count.saturating_sub(paths.count_entries() + pending.len() + 1);
            if objects.budget.get_cost() - initial_cost > MAX_COMPARISON_COST {
                paths.others.push((directory, [None; 2]));
                continue;
            }
            let (old, new) = (objects.load_tree(Some(old))?, objects.load_tree(Some(new))?);
            let changes =
                TreeDiff::new(objects.reader.get_object_format(), &old, &new).take(remaining_count + 1);
            // The merge reports a malformed tree if it needs that tree.
            let changes = changes.collect::<Result<Vec<_>, _>>().ok();
            let Some(changes) = changes.filter(|changes| changes.len() <= remaining_count) else {
                paths.others.push((directory, [None; 2]));
                continue;
            };
            paths.directories.push(directory);
            for change in changes {
                let Some(entry) = change.new.or(change.old) else { continue };
                let hash = xxh3_64_with_seed(entry.name, directory);
                let versions = [change.old, change.new].map(|entry| get_version(&entry?));
                match versions.map(get_tree) {
                    [Some(old), Some(new)] => pending.push((hash, [old, new])),
                    _ => paths.others.push((hash, versions)),
                }
            }
        }
        Ok(paths)
    }

    pub fn count_entries(&self) -> usize {
        self.directories.len() + self.others.len()
    }

    /// Returns the keys under which an index stores the patch.
    pub fn list_index_keys(&self) -> Vec<u64> {
        let is_truncated = self.others.iter().any(|(_, versions)| *versions == [None; 2]);
        let keys = self.others.iter().map(|(hash, _)| *hash).chain(self.directories.iter().map(|hash| !hash));
        keys.chain(is_truncated.then_some(TRUNCATION_KEY)).collect()
    }

    /// Iterates over the keys of all patches that may change one of the same files.
    pub fn iterate_search_keys(&self) -> impl Iterator<Item = u64> {
        self.others.iter().flat_map(|(hash, _)| [*hash, !hash]).chain(self.directories.iter().copied())
    }

    /// Lists the keys of all patches that may change a file that this one removes.
    pub fn list_removal_keys(&self) -> Vec<u64> {
        let removals = self.others.iter().filter(|(_, [_, new])| new.is_none());
        let mut keys = Vec::from_iter(removals.flat_map(|(hash, _)| [*hash, !hash]));
        if !keys.is_empty() {
            keys.extend(&self.directories);
        }
        keys
    }

    /// The hash of a path stands for any change of it, and its complement for a change without line hashes.
    pub fn compute_line_hashes(&self, objects: &NewObjects<'_>, search: LineSearch) -> Result<LineHashes> {
        let (mut hashes, initial_cost, mut line_hash_count) =
            (LineHashes::default(), objects.budget.get_cost(), 0);
        let directories = self.directories.iter().map(|hash| (*hash, None));
        for (path_hash, versions) in
            directories.chain(self.others.iter().map(|(hash, pair)| (*hash, Some(*pair))))
        {
            let has_budget = objects.budget.get_cost() - initial_cost <= MAX_COMPARISON_COST;
            let file_hashes = match versions {
                None => Some(LineHashes::default()),
                Some(versions) if has_budget => compute_file_hashes(objects, path_hash, versions, search)?,
                Some(_) => None,
            };
            hashes.index_hashes.push(path_hash as u32);
            match &file_hashes {
                Some(file) => {
                    hashes.search_hashes.extend(file.search_hashes.iter().chain([&(!path_hash as u32)]))
                }
                None => hashes.search_hashes.push(path_hash as u32),
            }
            match file_hashes.filter(|file| line_hash_count + file.index_hashes.len() <= MAX_LINE_HASH_COUNT)
            {
                Some(file) => {
                    line_hash_count += file.index_hashes.len();
                    hashes.index_hashes.extend(file.index_hashes);
                }
                None => hashes.index_hashes.push(!path_hash as u32),
            }
        }
        hashes.index_hashes.sort_unstable();
        hashes.search_hashes.sort_unstable();
        Ok(hashes)
    }
}

/// Hashes the lines and the pairs of consecutive lines whose counts differ between two versions of a text file.
fn compute_file_hashes(
    objects: &NewObjects<'_>,
    path_hash: u64,
    versions: [Version; 2],
    search: LineSearch,
) -> Result<Option<LineHashes>> {
    let [Some(old), Some(new)] = versions.map(|version| version.filter(is_regular_file)) else {
        return Ok(None);
    };
    if old.0 != new.0 {
        return Ok(None);
    }
    let (Some(old), Some(new)) = (load_text(objects, &old.1)?, load_text(objects, &new.1)?) else {
        return Ok(None);
    };
    // The change of the count of each line and of each pair, and its count in `old`.
    let mut counts = <[HashMap<u64, (i32, i32)>; 2]>::default();
    for region in list_changed_regions(&objects.budget, [&old, &new])? {
        for (lines, growth) in region.into_iter().zip([-1, 1]) {
            objects.budget.charge_cost(2 * COST_PER_LINE * lines.len())?;
            visit_line_hashes(path_hash, lines, |kind, hash| {
                counts[kind].entry(hash).or_default().0 += growth
            });
        }
    }
    counts.iter_mut().for_each(|counts| counts.retain(|_, (growth, _)| *growth != 0));
    let encode_change =
        |(hash, (growth, _)): (&u64, &(i32, i32))| if *growth > 0 { *hash } else { !hash } as u32;
    let mut search_hashes = Vec::new();
    if search == LineSearch::Unique {
        objects.budget.charge_cost(COST_PER_LINE * memchr::memchr_iter(b'\n', &old).count())?;
        let lines = [&b""[..]].into_iter().chain(split_lines(&old)).chain([&b""[..]]);
        visit_line_hashes(path_hash, lines, |kind, hash| {
            counts[kind].get_mut(&hash).into_iter().for_each(|(_, old_count)| *old_count += 1)
        });
        let changes = counts.iter().flatten();
        search_hashes
            .extend(changes.filter(|(_, (growth, count))| [0, -growth].contains(count)).map(encode_change));
    }
    if search_hashes.is_empty() {
        search_hashes.extend(counts[PAIR].iter().map(encode_change));
    }
    let index_hashes = Vec::from_iter(counts.iter().flatten().map(encode_change));
    // Lines can move without a change of the pairs.
    Ok((!search_hashes.is_empty()).then_some(LineHashes { index_hashes, search_hashes }))
}

/// Visits the hash of each [`LINE`] and of each [`PAIR`] of consecutive lines.
fn visit_line_hashes<'a>(
    path_hash: u64,
    lines: impl IntoIterator<Item = &'a [u8]>,
    mut visit_hash: impl FnMut(usize, u64),
) {
    let mut previous_hash = None;
    for line in lines {
        let hash = xxh3_64_with_seed(line, path_hash);
        visit_hash(LINE, hash);
        if let Some(previous_hash) = previous_hash.replace(hash) {
            visit_hash(PAIR, xxh3_64_with_seed(line, previous_hash));
        }
    }
}

pub(super) fn has_common_hash(left: &[u32], right: &[u32]) -> bool {
    let (shorter, longer) = if left.len() < right.len() { (left, right) } else { (right, left) };
    shorter.iter().any(|hash| longer.binary_search(hash).is_ok())
}
