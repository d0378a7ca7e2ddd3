//! Finds the parts in which two versions of a text differ, in linear time and without hashing their common lines.
//!
//! The regions are not minimal, but all lines outside of them are equal and in the same order.

use foldhash::HashMap;

use super::budget::Budget;
use super::lines::{COST_PER_LINE, split_lines};
use crate::Result;

/// A region ends where this many bytes are equal, so that a repeated line such as `}` does not misalign the remainder.
const MIN_MATCH_LENGTH: usize = 128;

/// The old and the new lines, between one common line on each side. An empty line stands for the start or the end of a text.
pub(super) type Region<'a> = [Vec<&'a [u8]>; 2];

pub(super) fn list_changed_regions<'a>(budget: &Budget<'_>, texts: [&'a [u8]; 2]) -> Result<Vec<Region<'a>>> {
    Ok(list_bounded_regions(budget, texts, u64::MAX)?.expect("no cost exceeds u64::MAX"))
}

/// Returns `None` once the cost of `budget` exceeds `max_cost`.
pub(super) fn list_bounded_regions<'a>(
    budget: &Budget<'_>,
    mut texts: [&'a [u8]; 2],
    max_cost: u64,
) -> Result<Option<Vec<Region<'a>>>> {
    let mut regions = Vec::new();
    loop {
        let equal_length = count_equal_bytes(texts);
        if texts.iter().all(|text| text.len() == equal_length) {
            return Ok(Some(regions));
        }
        let common_text = &texts[0][..find_line_start(&texts[0][..equal_length])];
        let previous_line =
            &common_text[find_line_start(&common_text[..common_text.len().saturating_sub(1)])..];
        texts = texts.map(|text| &text[common_text.len()..]);
        let Some(offsets) = find_next_match(budget, texts, max_cost)? else { return Ok(None) };
        regions.push([0, 1].map(|side| {
            let (changed_text, remainder) = texts[side].split_at(offsets[side]);
            texts[side] = remainder;
            let lines = [previous_line].into_iter().chain(split_lines(changed_text));
            lines.chain([get_first_line(remainder)]).collect()
        }));
    }
}

fn count_equal_bytes([old, new]: [&[u8]; 2]) -> usize {
    let chunks = old.chunks_exact(MIN_MATCH_LENGTH).zip(new.chunks_exact(MIN_MATCH_LENGTH));
    let length = MIN_MATCH_LENGTH * chunks.take_while(|(old, new)| old == new).count();
    length + old[length..].iter().zip(&new[length..]).take_while(|(old, new)| old == new).count()
}

/// Returns the offset after the last newline of `text`.
fn find_line_start(text: &[u8]) -> usize {
    memchr::memrchr(b'\n', text).map_or(0, |index| index + 1)
}

fn get_first_line(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(b'\n', text).map_or(text.len(), |index| index + 1)]
}

/// Returns the offsets of the first lines from which `texts` are equal for a line and [`MIN_MATCH_LENGTH`], or to their ends.
fn find_next_match(budget: &Budget<'_>, texts: [&[u8]; 2], max_cost: u64) -> Result<Option<[usize; 2]>> {
    let (mut offsets, mut offsets_by_prefix) = ([0; 2], <[HashMap<&[u8], usize>; 2]>::default());
    while budget.get_cost() <= max_cost {
        budget.charge_cost(2 * COST_PER_LINE)?;
        for side in [0, 1] {
            let remainder = &texts[side][offsets[side]..];
            let line_length = get_first_line(remainder).len();
            let prefix = &remainder[..line_length.max(MIN_MATCH_LENGTH).min(remainder.len())];
            if let Some(&offset) = offsets_by_prefix[1 - side].get(prefix) {
                offsets[1 - side] = offset;
                return Ok(Some(offsets));
            }
            offsets_by_prefix[side].entry(prefix).or_insert(offsets[side]);
            offsets[side] += line_length;
        }
    }
    Ok(None)
}
