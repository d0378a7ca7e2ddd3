//! Describes the edits of the branch that are compared with several commits of a source. With the result for the version
//! before such an edit, a filter then gets the result for the version after it without reading that version.

use std::collections::hash_map::Entry;
use std::ops::Range;

use foldhash::HashMap;
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64;

use super::budget::COST_PER_ITEM;
use super::changed_regions::list_bounded_regions;
use super::lines::{COST_PER_LINE, load_text};
use super::objects::NewObjects;
use super::tree_edits::{Version, is_regular_file};
use crate::Result;

/// The cache takes no further edit once it has this many bytes.
const MAX_CACHE_SIZE: usize = 8 << 20;
/// The memory of an entry, with the spare capacity of the map.
const BYTES_PER_ENTRY: usize = 2 * size_of::<([ObjectId; 2], SummaryState)>();

/// The difference between two versions of a text file.
pub(super) struct EditSummary {
    /// The replaced bytes of the old text, in order, and the length of the replacement of each range.
    replacements: Vec<(Range<usize>, usize)>,
    /// The sorted results of [`hash_lines`] for the added lines and pairs of lines, and their complements for the removed lines.
    hashes: Vec<u32>,
}

pub(super) fn hash_lines(lines: &[u8]) -> u32 {
    xxh3_64(lines) as u32
}

impl EditSummary {
    /// Returns false if the edit adds no line and no pair of consecutive lines with `hash`.
    pub fn may_add_lines(&self, hash: u32) -> bool {
        self.hashes.binary_search(&hash).is_ok()
    }

    pub fn may_remove_line(&self, hash: u32) -> bool {
        self.hashes.binary_search(&!hash).is_ok()
    }

    /// Returns the offset in the new text of `range` of the old text, or `None` if the edit changes that range.
    pub fn map_range(&self, objects: &NewObjects<'_>, range: Range<usize>) -> Result<Option<usize>> {
        objects.budget.charge_cost(self.replacements.len())?;
        let mut offset = range.start;
        for (old_range, new_length) in self.replacements.iter().take_while(|(old, _)| old.start < range.end) {
            if old_range.end > range.start {
                return Ok(None);
            }
            offset = offset + new_length - old_range.len();
        }
        Ok(Some(offset))
    }
}

enum SummaryState {
    /// A summary costs as much as it saves in one comparison, so it is computed for the second one.
    ComparedOnce,
    Computed(Option<Box<EditSummary>>),
}

#[derive(Default)]
pub(super) struct EditSummaryCache {
    states: HashMap<[ObjectId; 2], SummaryState>,
    /// Stays charged until the end of the change.
    pub memory_size: usize,
}

impl EditSummaryCache {
    pub fn load_summary(
        &mut self,
        objects: &NewObjects<'_>,
        edit: [Version; 2],
    ) -> Result<Option<&EditSummary>> {
        let [Some((_, old)), Some((_, new))] = edit.map(|version| version.filter(is_regular_file)) else {
            return Ok(None);
        };
        let (has_capacity, mut size) = (self.memory_size < MAX_CACHE_SIZE, 0);
        let state = match self.states.entry([old, new]) {
            Entry::Vacant(_) if !has_capacity => return Ok(None),
            Entry::Vacant(entry) => {
                size = BYTES_PER_ENTRY;
                entry.insert(SummaryState::ComparedOnce)
            }
            Entry::Occupied(mut entry) => {
                if has_capacity && matches!(entry.get(), SummaryState::ComparedOnce) {
                    let summary = compute_summary(objects, [old, new])?;
                    size = summary.as_ref().map_or(0, |EditSummary { replacements, hashes }| {
                        size_of::<EditSummary>() + size_of_val(&replacements[..]) + size_of_val(&hashes[..])
                    });
                    entry.insert(SummaryState::Computed(summary.map(Box::new)));
                }
                entry.into_mut()
            }
        };
        self.memory_size += size;
        objects.budget.charge_memory(size)?;
        Ok(match state {
            SummaryState::ComparedOnce => None,
            SummaryState::Computed(summary) => summary.as_deref(),
        })
    }
}

/// Returns `None` unless both blobs are texts whose comparison costs about as much as a read of one of them, or less.
fn compute_summary(objects: &NewObjects<'_>, [old, new]: [ObjectId; 2]) -> Result<Option<EditSummary>> {
    let (Some(old), Some(new)) = (load_text(objects, &old)?, load_text(objects, &new)?) else {
        return Ok(None);
    };
    let max_cost = objects.budget.get_cost() + (COST_PER_ITEM + new.len() / 2) as u64;
    let Some(regions) = list_bounded_regions(&objects.budget, [&old, &new], max_cost)? else {
        return Ok(None);
    };
    let (mut replacements, mut hashes) = (Vec::with_capacity(regions.len()), Vec::new());
    for [old_lines, new_lines] in regions {
        objects.budget.charge_cost(COST_PER_LINE * (old_lines.len() + new_lines.len()))?;
        let [removed_lines, added_lines] = [&old_lines, &new_lines].map(|lines| &lines[1..lines.len() - 1]);
        let [old_length, new_length] =
            [removed_lines, added_lines].map(|lines| lines.iter().map(|line| line.len()).sum::<usize>());
        let start = old_lines[1].as_ptr().addr() - old.as_ptr().addr();
        replacements.push((start..start + old_length, new_length));
        hashes.extend(removed_lines.iter().map(|line| !hash_lines(line)));
        hashes.extend(added_lines.iter().map(|line| hash_lines(line)));
        hashes.extend(new_lines.windows(2).map(|pair| hash_lines(&pair.concat())));
    }
    hashes.sort_unstable();
    hashes.shrink_to_fit();
    Ok(Some(EditSummary { replacements, hashes }))
}
