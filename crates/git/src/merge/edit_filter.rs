//! Excludes the versions of a file that cannot have an edit, for a fraction of the cost of a merge.
//!
//! A merge keeps each hunk of a side together with its two adjacent lines, or it is a conflict. Its result therefore has
//! each pair of consecutive lines that this side has and the base lacks.

use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64;

use super::lines::{COST_PER_LINE, load_text, split_lines};
use super::objects::NewObjects;
use super::tree_edits::{Version, is_regular_file};
use crate::{BYTES_PER_OID, ObjectKind, Result};

/// The filter searches for at most this many pairs of an edit, which are spread over it.
const MAX_PAIR_COUNT: usize = 16;

/// Two consecutive lines of a text, or its first or its last line.
#[derive(Clone)]
struct LinePair {
    range: Range<usize>,
    is_prefix: bool,
    is_suffix: bool,
}

/// Has the new pairs of each edit that it has seen.
#[derive(Default)]
pub(super) struct EditFilter(HashMap<[ObjectId; 2], Vec<LinePair>>);

impl EditFilter {
    /// Returns false if no merge of `edit` can result in `version`, and `None` if the filter does not apply to them.
    pub fn has_new_pairs(
        &mut self,
        objects: &NewObjects<'_>,
        version: Version,
        [old, new]: [Version; 2],
    ) -> Result<Option<bool>> {
        let [Some((_, old)), Some((_, new)), Some((_, oid))] =
            [old, new, version].map(|version| version.filter(is_regular_file))
        else {
            return Ok(None);
        };
        let pairs = match self.0.entry([old, new]) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(list_new_pairs(objects, [old, new])?),
        };
        if pairs.is_empty() {
            return Ok(None);
        }
        let Some(text) = load_text(objects, &oid)? else { return Ok(None) };
        let new_text = objects.load_data(&new, ObjectKind::Blob)?;
        for LinePair { range, is_prefix, is_suffix } in pairs {
            objects.budget.charge_cost(text.len())?;
            let lines = &new_text[range.clone()];
            let has_pair = match (is_prefix, is_suffix) {
                (true, _) => text.starts_with(lines),
                (_, true) => text.ends_with(lines),
                _ => memchr::memmem::find(&text, lines).is_some(),
            };
            if !has_pair {
                return Ok(Some(false));
            }
        }
        Ok(Some(true))
    }
}

/// Iterates over the pairs of `text` and their hashes.
fn iterate_pairs(text: &[u8]) -> impl Iterator<Item = (LinePair, u64)> {
    let (mut start, mut middle) = (0, 0);
    split_lines(text).chain([&b""[..]]).map(move |line| {
        let pair = LinePair {
            range: start..middle + line.len(),
            is_prefix: middle == 0,
            is_suffix: line.is_empty(),
        };
        (start, middle) = (middle, pair.range.end);
        let hash = xxh3_64(&text[pair.range.clone()]) ^ u64::from(pair.is_prefix);
        (pair, hash)
    })
}

/// Lists up to [`MAX_PAIR_COUNT`] pairs of the blob `new` that the blob `old` lacks.
fn list_new_pairs(objects: &NewObjects<'_>, [old, new]: [ObjectId; 2]) -> Result<Vec<LinePair>> {
    objects.budget.charge_memory(2 * BYTES_PER_OID + MAX_PAIR_COUNT * size_of::<LinePair>())?;
    let (Some(old), Some(new)) = (load_text(objects, &old)?, load_text(objects, &new)?) else {
        return Ok(Vec::new());
    };
    objects.budget.charge_cost(COST_PER_LINE * (split_lines(&old).count() + split_lines(&new).count()))?;
    let old_hashes = HashSet::from_iter(iterate_pairs(&old).map(|(_, hash)| hash));
    let pairs = Vec::from_iter(iterate_pairs(&new).filter(|(_, hash)| !old_hashes.contains(hash)));
    let step = pairs.len().div_ceil(MAX_PAIR_COUNT).max(1);
    Ok(pairs.iter().step_by(step).map(|(pair, _)| pair.clone()).collect())
}
