//! Hashes of the paths and lines that a commit changes. They only select the commits that are compared in full.

use foldhash::HashMap;
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lines::{COST_PER_LINE, load_text, split_lines};
use super::objects::NewObjects;
use super::tree_edits::{Version, get_tree, get_version, is_regular_file};
use crate::Result;
use crate::object::TreeDiff;

/// A patch beyond these limits counts as a replacement of the root directory.
const MAX_ENTRY_COUNT: usize = 4096;
const MAX_COMPARISON_COST: u64 = 64 << 20;
/// A patch beyond this limit has no line hashes.
const MAX_LINE_HASH_COUNT: usize = 4096;
const ROOT_HASH: u64 = 0;

/// The paths whose versions differ between two trees.
pub(super) struct ChangedPaths {
    /// Those that are directories in both trees.
    directories: Vec<u64>,
    others: Vec<(u64, [Version; 2])>,
}

/// Sorted hashes of the pairs of consecutive lines that a patch adds or removes. `None` matches all others.
pub(super) type LineHashes = Option<Box<[u32]>>;

impl ChangedPaths {
    pub fn compare_trees(objects: &NewObjects<'_>, roots: [ObjectId; 2]) -> Result<Self> {
        let replacement = || Self { directories: Vec::new(), others: vec![(ROOT_HASH, [None; 2])] };
        let (mut paths, initial_cost) =
            (Self { directories: Vec::new(), others: Vec::new() }, objects.budget.get_cost());
        let mut pending = Vec::from_iter((roots[0] != roots[1]).then_some((ROOT_HASH, roots)));
        while let Some((directory, [old, new])) = pending.pop() {
            paths.directories.push(directory);
            let (old, new) = (objects.load_tree(Some(old))?, objects.load_tree(Some(new))?);
            for change in TreeDiff::new(objects.reader.get_object_format(), &old, &new) {
                let is_too_large = paths.directories.len() + paths.others.len() + pending.len()
                    > MAX_ENTRY_COUNT
                    || objects.budget.get_cost() - initial_cost > MAX_COMPARISON_COST;
                // The merge reports a malformed tree if it needs that tree.
                let (Ok(change), false) = (change, is_too_large) else { return Ok(replacement()) };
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

    /// Returns the keys under which an index stores the patch.
    pub fn list_index_keys(&self) -> Vec<u64> {
        self.others.iter().map(|(hash, _)| *hash).chain(self.directories.iter().map(|hash| !hash)).collect()
    }

    /// Iterates over the keys of all patches that may change one of the same files.
    pub fn iterate_search_keys(&self) -> impl Iterator<Item = u64> {
        self.others.iter().flat_map(|(hash, _)| [*hash, !hash]).chain(self.directories.iter().copied())
    }

    pub fn compute_line_hashes(&self, objects: &NewObjects<'_>) -> Result<LineHashes> {
        let (mut hashes, initial_cost) = (Vec::new(), objects.budget.get_cost());
        for (path_hash, versions) in &self.others {
            let [Some(old), Some(new)] = versions.map(|version| version.filter(is_regular_file)) else {
                return Ok(None);
            };
            let mut growths = HashMap::<u64, i32>::default();
            for ((_, oid), sign) in [(old, -1), (new, 1)] {
                let Some(text) = load_text(objects, &oid)?.filter(|_| old.0 == new.0) else {
                    return Ok(None);
                };
                let (mut previous_hash, mut line_count) = (*path_hash, 0);
                for line in split_lines(&text).chain([&b""[..]]) {
                    *growths.entry(xxh3_64_with_seed(line, previous_hash)).or_default() += sign;
                    (previous_hash, line_count) = (xxh3_64_with_seed(line, *path_hash), line_count + 1);
                }
                objects.budget.charge_cost(COST_PER_LINE * line_count)?;
            }
            let changes = growths.into_iter().filter(|(_, growth)| *growth != 0);
            hashes.extend(changes.map(|(hash, growth)| if growth > 0 { hash } else { !hash } as u32));
            if hashes.len() > MAX_LINE_HASH_COUNT
                || objects.budget.get_cost() - initial_cost > MAX_COMPARISON_COST
            {
                return Ok(None);
            }
        }
        hashes.sort_unstable();
        // Lines can move without a change of these pairs.
        Ok((!hashes.is_empty()).then(|| hashes.into()))
    }
}

pub(super) fn has_common_hash(left: &[u32], right: &[u32]) -> bool {
    let (shorter, longer) = if left.len() < right.len() { (left, right) } else { (right, left) };
    shorter.iter().any(|hash| longer.binary_search(hash).is_ok())
}
