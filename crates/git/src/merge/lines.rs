//! The three-way merge of one text file, on the histogram diff that Git's `ort` strategy uses.

use gix_imara_diff::{Algorithm, Diff, Hunk, InternedInput};

use crate::chunk_lengths::is_binary;

/// The diff takes quadratic time in the worst case, while the other changes of the branch wait.
const MAX_LINE_COUNT: usize = 1 << 16;

fn split_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|byte| *byte == b'\n')
}

fn is_mergeable(text: &[u8]) -> bool {
    !is_binary(text) && memchr::memchr_iter(b'\n', text).count() <= MAX_LINE_COUNT
}

/// Returns whether at most `line_count` lines of the base are between two of the sorted `hunks` of different sides.
fn has_close_hunks(hunks: &[(usize, Hunk)], line_count: u32) -> bool {
    hunks.array_windows().any(|[(side, hunk), (next_side, next_hunk)]| {
        side != next_side && next_hunk.before.start <= hunk.before.end + line_count
    })
}

/// Returns `None` for a conflict: different edits of the same or adjacent lines.
pub(super) fn merge_lines(texts @ [base, ours, theirs]: [&[u8]; 3]) -> Option<Vec<u8>> {
    if !texts.into_iter().all(is_mergeable) {
        return None;
    }
    let (mut input, mut hunks, mut rematched_count) =
        (InternedInput::default(), Vec::<(usize, Hunk)>::new(), 0);
    input.update_before(split_lines(base));
    let sides = [(0, ours), (1, theirs)].map(|(side, text)| {
        input.update_after(split_lines(text));
        let mut diff = Diff::compute(Algorithm::Histogram, &input);
        let removal_count = diff.count_removals();
        diff.postprocess_no_heuristic(&input);
        rematched_count += removal_count.saturating_sub(diff.count_removals());
        hunks.extend(diff.hunks().map(|hunk| (side, hunk)));
        std::mem::take(&mut input.after)
    });
    hunks.sort_by_key(|(_, hunk)| hunk.before.start);
    // Recent versions of Git match the lines of a shifted hunk again. In older ones, those lines stay in the hunk.
    if rematched_count > 0 && has_close_hunks(&hunks, rematched_count) {
        return None;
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
            [_, Some(_)] if our_lines != their_lines => return None,
            _ => our_lines,
        });
    }
    let mut output = Vec::with_capacity(ours.len());
    for line in lines.iter().chain(&input.before[base_end..]) {
        output.extend_from_slice(input.interner[*line]);
    }
    Some(output)
}
