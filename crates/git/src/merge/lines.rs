//! The three-way merge of one text file, on the histogram diff that Git's `ort` strategy uses.

use bytes::Bytes;
use gix_imara_diff::{Algorithm, Diff, Hunk, InternedInput};
use refquorum_types::ObjectId;

use super::budget::Budget;
use super::objects::NewObjects;
use crate::chunk_lengths::is_binary;
use crate::{ObjectKind, Result};

/// A larger file that both sides have changed is a conflict, because the other changes wait for its merge.
pub(super) const MAX_MERGED_FILE_SIZE: u64 = 4 << 20;
/// The diff takes quadratic time in the worst case, and cannot be interrupted.
const MAX_LINE_COUNT: usize = 1 << 16;
/// The cost of hashing a line and of its lookup.
pub(super) const COST_PER_LINE: usize = 64;
/// The diff recurses at most once per line of the shorter text, with a frame of less than this size.
const STACK_SIZE_PER_LINE: usize = 1024;
/// Any caller has this much free stack.
const MIN_STACK_SIZE: usize = 256 << 10;

pub(super) fn split_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|byte| *byte == b'\n')
}

/// Returns `None` for a blob that cannot be merged by lines.
pub(super) fn load_text(objects: &NewObjects<'_>, oid: &ObjectId) -> Result<Option<Bytes>> {
    if objects.find_size(oid)? > MAX_MERGED_FILE_SIZE {
        return Ok(None);
    }
    let text = objects.load_data(oid, ObjectKind::Blob)?;
    Ok(is_mergeable(&text).then_some(text))
}

pub(super) fn is_mergeable(text: &[u8]) -> bool {
    !is_binary(text) && memchr::memchr_iter(b'\n', text).count() <= MAX_LINE_COUNT
}

/// Merges the blobs of the base and of both sides. Returns `None` for a conflict.
pub(super) fn merge_blobs(objects: &NewObjects<'_>, oids: [ObjectId; 3]) -> Result<Option<Vec<u8>>> {
    let mut texts = Vec::new();
    for oid in &oids {
        let Some(text) = load_text(objects, oid)? else { return Ok(None) };
        texts.push(text);
    }
    objects.reader.charge_object(texts.iter().map(|text| text.len() as u64).sum())?;
    merge_lines(&objects.budget, [&texts[0], &texts[1], &texts[2]])
}

/// Returns the hunks, and the number of lines that the shift of a hunk has matched again.
pub(super) fn compute_hunks(budget: &Budget<'_>, input: &InternedInput<&[u8]>) -> Result<(Vec<Hunk>, u32)> {
    let run_diff = || {
        let mut diff = Diff::compute(Algorithm::Histogram, input);
        let (split_count, removal_count) = (diff.hunks().count(), diff.count_removals());
        diff.postprocess_no_heuristic(input);
        (Vec::from_iter(diff.hunks()), removal_count.saturating_sub(diff.count_removals()), split_count)
    };
    let line_count = input.before.len() + input.after.len();
    let max_split_count = input.before.len().min(input.after.len());
    let stack_size = STACK_SIZE_PER_LINE * max_split_count;
    budget.charge_cost(COST_PER_LINE * line_count)?;
    // The diff scans the remaining lines again after each split.
    budget.check_remaining_cost(max_split_count * line_count)?;
    budget.charge_memory(stack_size)?;
    let (hunks, rematched_count, split_count) = match stack_size <= MIN_STACK_SIZE {
        true => run_diff(),
        false => std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().stack_size(MIN_STACK_SIZE + stack_size);
            let thread = builder.spawn_scoped(scope, run_diff)?;
            std::io::Result::Ok(thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload)))
        })?,
    };
    budget.release_memory(stack_size);
    budget.charge_cost(split_count * line_count)?;
    Ok((hunks, rematched_count))
}

/// Returns whether at most `line_count` lines of the base are between two of the sorted `hunks` of different sides.
fn has_close_hunks(hunks: &[(usize, Hunk)], line_count: u32) -> bool {
    hunks.array_windows().any(|[(side, hunk), (next_side, next_hunk)]| {
        side != next_side && next_hunk.before.start <= hunk.before.end + line_count
    })
}

/// Returns `None` for a conflict: different edits of the same or adjacent lines.
pub(super) fn merge_lines(budget: &Budget<'_>, [base, ours, theirs]: [&[u8]; 3]) -> Result<Option<Vec<u8>>> {
    let (mut input, mut hunks, mut rematched_count) =
        (InternedInput::default(), Vec::<(usize, Hunk)>::new(), 0);
    input.update_before(split_lines(base));
    let mut sides = [Vec::new(), Vec::new()];
    for (side, text) in [ours, theirs].into_iter().enumerate() {
        input.update_after(split_lines(text));
        let (side_hunks, side_rematched_count) = compute_hunks(budget, &input)?;
        rematched_count += side_rematched_count;
        hunks.extend(side_hunks.into_iter().map(|hunk| (side, hunk)));
        sides[side] = std::mem::take(&mut input.after);
    }
    hunks.sort_by_key(|(_, hunk)| hunk.before.start);
    // Recent versions of Git match the lines of a shifted hunk again. In older ones, those lines stay in the hunk.
    if rematched_count > 0 && has_close_hunks(&hunks, rematched_count) {
        return Ok(None);
    }

    // The lines of the base and of each side that precede these indexes are merged.
    let (mut base_end, mut side_ends) = (0, [0; 2]);
    let (mut lines, mut hunks) = (Vec::with_capacity(sides[0].len()), hunks.into_iter().peekable());
    while let Some(base_start) = hunks.peek().map(|(_, hunk)| hunk.before.start as usize) {
        lines.extend_from_slice(&input.before[base_end..base_start]);
        let side_starts = side_ends.map(|end| end + base_start - base_end);
        let mut growths = [None; 2];
        base_end = base_start;
        while let Some((side, hunk)) = hunks.next_if(|(_, hunk)| hunk.before.start as usize <= base_end) {
            base_end = base_end.max(hunk.before.end as usize);
            *growths[side].get_or_insert(0) += hunk.after.len() as isize - hunk.before.len() as isize;
        }
        side_ends = [0, 1].map(|side| {
            (side_starts[side] + base_end - base_start).strict_add_signed(growths[side].unwrap_or(0))
        });
        let [our_lines, their_lines] = [0, 1].map(|side| &sides[side][side_starts[side]..side_ends[side]]);
        lines.extend_from_slice(match growths {
            [None, _] => their_lines,
            [_, Some(_)] if our_lines != their_lines => return Ok(None),
            _ => our_lines,
        });
    }
    let mut output = Vec::with_capacity(ours.len());
    for line in lines.iter().chain(&input.before[base_end..]) {
        output.extend_from_slice(input.interner[*line]);
    }
    Ok(Some(output))
}
