//! The three-way merge of one text file.
//!
//! Git's result depends on how its diff aligns repeated lines. This merge therefore relies only on anchors: lines that each
//! of the three versions has exactly once. Between two anchors, the sides must agree or one must equal the base.

use std::ops::Range;

use imara_diff::{Algorithm, Diff, Interner, Token};

/// Git treats a file as binary if this prefix has a NUL byte.
const BINARY_TEST_LENGTH: usize = 8000;
/// Bounds the time of [`has_competing_run`].
const MAX_CROSSING_RUN_COUNT: usize = 256;

/// Returns `None` unless Git merges the versions without a conflict too.
pub(super) fn merge_lines(base: &[u8], ours: &[u8], theirs: &[u8]) -> Option<Vec<u8>> {
    let texts = [base, ours, theirs];
    if texts.iter().any(|text| text[..text.len().min(BINARY_TEST_LENGTH)].contains(&0)) {
        return None;
    }
    let mut interner = Interner::new(base.len() / 32);
    let versions = texts.map(|text| -> Vec<Token> {
        text.split_inclusive(|byte| *byte == b'\n').map(|line| interner.intern(line)).collect()
    });
    let anchors = find_anchors(&versions, interner.num_tokens())?;
    let (mut segments, mut starts) = (Vec::with_capacity(anchors.len() + 1), [0; 3]);
    for ends in anchors.into_iter().chain([versions.each_ref().map(Vec::len)]) {
        segments.push((
            [0, 1, 2].map(|side| &versions[side][starts[side]..ends[side]]),
            versions[0].get(ends[0]),
        ));
        starts = ends.map(|end| end + 1);
    }
    let mut output = Vec::with_capacity(ours.len());
    for (index, &([base_lines, our_lines, their_lines], anchor)) in segments.iter().enumerate() {
        // An adjacent change on one side can alter how Git aligns a change that both sides have.
        let neighbors = &segments[index.saturating_sub(1)..segments.len().min(index + 2)];
        let lines = match (our_lines == base_lines, their_lines == base_lines) {
            (true, _) => their_lines,
            (_, true) => our_lines,
            _ if neighbors.iter().all(|([_, ours, theirs], _)| ours == theirs) => our_lines,
            _ => return None,
        };
        lines.iter().chain(anchor).for_each(|line| output.extend_from_slice(interner[*line]));
    }
    Some(output)
}

/// Returns the line indexes of each anchor, in order. Returns `None` if the diff of a side changes one, as after a move.
fn find_anchors(versions: &[Vec<Token>; 3], token_count: u32) -> Option<Vec<[usize; 3]>> {
    let mut occurrences: Vec<[Range<usize>; 3]> = vec![[0..0, 0..0, 0..0]; token_count as usize];
    for (side, lines) in versions.iter().enumerate() {
        for (index, line) in lines.iter().enumerate() {
            let range = &mut occurrences[line.0 as usize][side];
            *range = if range.end == 0 { index } else { range.start }..index + 1;
        }
    }
    let anchors: Vec<[usize; 3]> = (versions[0].iter())
        .map(|line| &occurrences[line.0 as usize])
        .filter(|ranges| ranges.iter().all(|range| range.len() == 1))
        .map(|ranges| ranges.each_ref().map(|range| range.start))
        .collect();
    let mut diff = Diff::default();
    for side in [1, 2] {
        let find_base_index = |line: Token| {
            Some(&occurrences[line.0 as usize][0]).filter(|range| range.len() == 1).map(|range| range.start)
        };
        let pairs: Vec<_> = anchors.iter().map(|indexes| (indexes[0], indexes[side])).collect();
        if !pairs.is_sorted_by_key(|(_, index)| index)
            || has_competing_run(&versions[0], &versions[side], &pairs, find_base_index)
        {
            return None;
        }
        for algorithm in [Algorithm::Histogram, Algorithm::Myers] {
            diff.compute_with(algorithm, &versions[0], &versions[side], token_count);
            if anchors.iter().any(|indexes| diff.is_removed(indexes[0] as u32)) {
                return None;
            }
        }
    }
    Some(anchors)
}

/// Git's diff first matches the longest run of equal lines that has a line which is unique in `base`. Returns whether
/// such a run crosses one of `anchors`, and is as long as that anchor's own run.
fn has_competing_run(
    base: &[Token],
    side: &[Token],
    anchors: &[(usize, usize)],
    find_base_index: impl Fn(Token) -> Option<usize>,
) -> bool {
    let (mut anchor_run_lengths, mut crossing_runs) = (Vec::new(), Vec::new());
    // The end of the last run in `side`, its offset to `base`, and its length.
    let mut last_run = (0, 0, 0);
    for (index, base_index) in
        side.iter().enumerate().filter_map(|(index, line)| Some((index, find_base_index(*line)?)))
    {
        let (offset, passed_count) = (index.wrapping_sub(base_index), anchor_run_lengths.len());
        if index >= last_run.0 || offset != last_run.1 {
            let is_equal = |(left, right): &(&Token, &Token)| left == right;
            let before_count =
                base[..base_index].iter().rev().zip(side[..index].iter().rev()).take_while(is_equal).count();
            let after_count = base[base_index..].iter().zip(&side[index..]).take_while(is_equal).count();
            last_run = (index + after_count, offset, before_count + after_count);
            let base_count = anchors.partition_point(|anchor| anchor.0 < base_index);
            if base_count != passed_count {
                crossing_runs.push((base_count.min(passed_count)..base_count.max(passed_count), last_run.2));
            }
            if crossing_runs.len() > MAX_CROSSING_RUN_COUNT {
                return true;
            }
        }
        anchor_run_lengths
            .extend((anchors.get(passed_count) == Some(&(base_index, index))).then_some(last_run.2));
    }
    crossing_runs
        .into_iter()
        .any(|(crossed, length)| anchor_run_lengths[crossed].iter().any(|other| *other <= length))
}
