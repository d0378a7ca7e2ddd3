//! Unified diffs with the defaults of `git diff`.

use bytes::Bytes;
use gix_imara_diff::{Algorithm, Diff, Hunk, InternedInput, Token};

use super::PathChange;
use crate::chunk_lengths::is_binary;
use crate::error::check_kind;
use crate::memory::PeakSize;
use crate::{ObjectKind, ObjectReader, Result};

/// Lines before and after each change.
const CONTEXT_LENGTH: u32 = 3;
const MAX_HEADING_LENGTH: usize = 80;
const MAX_COMPARED_FILE_SIZE: u64 = 1 << 20;
/// The search for the common lines cannot be interrupted. Its worst case for this many lines takes under a second.
const MAX_SEARCHED_LINE_COUNT: usize = 1 << 17;
/// Up to this many added and removed lines, the search is short for any number of lines.
const MAX_CHEAP_EDIT_COUNT: usize = 64;
/// The search passes each line about once per edit, up to the cutoff of its heuristic.
const MAX_PASS_COUNT: usize = 512;
/// This many visits of a line take about as long as reading and comparing one byte.
const LINE_VISITS_PER_BYTE: usize = 8;
/// The memory of the tables of a comparison.
const BYTES_PER_LINE: usize = 96;

/// Why a change has no patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatchOmission {
    Submodule,
    TooLarge,
    Binary,
}

pub struct PatchBuilder<'a> {
    reader: ObjectReader<'a>,
    compared_size: usize,
    peak_size: PeakSize,
}

impl<'a> PatchBuilder<'a> {
    pub fn new(reader: ObjectReader<'a>) -> Self {
        Self { reader, compared_size: 0, peak_size: PeakSize::default() }
    }

    /// Returns the total size of the files that it has read, plus the equivalent of its searches.
    pub fn get_compared_size(&self) -> usize {
        self.compared_size
    }

    /// Returns the hunks for a file, without the headers that name it.
    pub fn build_patch(&mut self, change: &PathChange) -> Result<Result<Vec<u8>, PatchOmission>> {
        if change.old.map(|version| version.oid) == change.new.map(|version| version.oid) {
            return Ok(Ok(Vec::new()));
        }
        let mut contents = [Bytes::new(), Bytes::new()];
        for (content, version) in contents.iter_mut().zip([change.old, change.new]) {
            let Some(version) = version else { continue };
            if version.mode.get_link_kind().is_none() {
                return Ok(Err(PatchOmission::Submodule));
            }
            let entry = self.reader.get_entry(&version.oid)?;
            check_kind(&version.oid, ObjectKind::Blob, entry.header.kind)?;
            if entry.header.size > MAX_COMPARED_FILE_SIZE {
                return Ok(Err(PatchOmission::TooLarge));
            }
            *content = self.reader.resolve_entry(&entry)?.object.data;
            self.compared_size += content.len();
            if is_binary(content) {
                return Ok(Err(PatchOmission::Binary));
            }
        }
        let searched_count = count_searched_lines(&contents[0], &contents[1]);
        if searched_count > MAX_SEARCHED_LINE_COUNT && !has_few_edits(&contents[0], &contents[1]) {
            return Ok(Err(PatchOmission::TooLarge));
        }
        let estimate_memory = |content: &Bytes| {
            3 * content.len() + BYTES_PER_LINE * memchr::memchr_iter(b'\n', content).count()
        };
        self.reader.charge_bytes(self.peak_size.record_size(contents.iter().map(estimate_memory).sum()))?;
        let input = InternedInput::new(&contents[0][..], &contents[1][..]);
        let mut diff = Diff::compute(Algorithm::Myers, &input);
        diff.postprocess_lines(&input);
        let edit_count = (diff.count_additions() + diff.count_removals()) as usize;
        self.compared_size += searched_count * edit_count.min(MAX_PASS_COUNT) / LINE_VISITS_PER_BYTE;
        Ok(Ok(format_hunks(&input, &diff)))
    }
}

/// Counts the lines of both texts between their common first and last lines, or none if either has no line there.
fn count_searched_lines(old: &[u8], new: &[u8]) -> usize {
    let [old_lines, new_lines] = [old, new].map(|text| text.split_inclusive(|byte| *byte == b'\n'));
    let is_equal = |(old_line, new_line): &(&[u8], &[u8])| old_line == new_line;
    let common_count = old_lines.clone().zip(new_lines.clone()).take_while(is_equal).count()
        + old_lines.clone().rev().zip(new_lines.clone().rev()).take_while(is_equal).count();
    match [old_lines, new_lines].map(|lines| lines.count().saturating_sub(common_count)) {
        [0, _] | [_, 0] => 0,
        [old_count, new_count] => old_count + new_count,
    }
}

/// Returns whether at most [`MAX_CHEAP_EDIT_COUNT`] added and removed lines turn `old` into `new`.
///
/// This is the greedy search of Myers, which reads the texts at most twice per edit.
fn has_few_edits(old: &[u8], new: &[u8]) -> bool {
    fn skip_line(text: &[u8]) -> &[u8] {
        memchr::memchr(b'\n', text).map_or(&[], |index| &text[index + 1..])
    }
    fn skip_common_lines([old, new]: [&[u8]; 2]) -> [&[u8]; 2] {
        let length = old.iter().zip(new).take_while(|(old_byte, new_byte)| old_byte == new_byte).count();
        let offset = memchr::memrchr(b'\n', &old[..length]).map_or(0, |index| index + 1);
        [&old[offset..], &new[offset..]]
    }
    // For each number of removals among the edits so far, the shortest remainders of both texts.
    let mut remainders = vec![skip_common_lines([old, new])];
    for _ in 0..=MAX_CHEAP_EDIT_COUNT {
        if remainders.iter().any(|[old, new]| old == new) {
            return true;
        }
        let apply_edit = |removal_count: usize| {
            let addition = remainders.get(removal_count).map(|&[old, new]| [old, skip_line(new)]);
            let removal = remainders[..removal_count].last().map(|&[old, new]| [skip_line(old), new]);
            addition.into_iter().chain(removal).min_by_key(|[old, new]| old.len() + new.len())
        };
        remainders = (0..=remainders.len()).filter_map(apply_edit).map(skip_common_lines).collect();
    }
    false
}

fn format_hunks(input: &InternedInput<&[u8]>, diff: &Diff) -> Vec<u8> {
    let append_lines = |patch: &mut Vec<u8>, marker: u8, tokens: &[Token], start: u32, end: u32| {
        for line in tokens[start as usize..end as usize].iter().map(|token| input.interner[*token]) {
            patch.push(marker);
            patch.extend_from_slice(line);
            if !line.ends_with(b"\n") {
                patch.extend_from_slice(b"\n\\ No newline at end of file\n");
            }
        }
    };
    let (changes, mut patch) = (Vec::from_iter(diff.hunks()), Vec::new());
    let (mut heading, mut previous_start) = (None, 0);
    for hunk in changes.chunk_by(|left, right| right.before.start - left.before.end <= 2 * CONTEXT_LENGTH) {
        let (first, last) = (&hunk[0], &hunk[hunk.len() - 1]);
        let leading_count = CONTEXT_LENGTH.min(first.before.start);
        let trailing_count = CONTEXT_LENGTH.min(input.before.len() as u32 - last.before.end);
        let (mut position, end) = (first.before.start - leading_count, last.before.end + trailing_count);
        let new_range = format_range(first.after.start - leading_count, last.after.end + trailing_count);
        patch.extend(format!("@@ -{} +{new_range} @@", format_range(position, end)).bytes());
        let preceding =
            &input.before[std::mem::replace(&mut previous_start, position as usize)..position as usize];
        heading =
            preceding.iter().rev().find_map(|token| extract_heading(input.interner[*token])).or(heading);
        patch.extend(heading.into_iter().flat_map(|heading| b" ".iter().chain(heading)).chain(b"\n"));
        for Hunk { before, after } in hunk {
            append_lines(&mut patch, b' ', &input.before, position, before.start);
            append_lines(&mut patch, b'-', &input.before, before.start, before.end);
            append_lines(&mut patch, b'+', &input.after, after.start, after.end);
            position = before.end;
        }
        append_lines(&mut patch, b' ', &input.before, position, end);
    }
    patch
}

fn format_range(start: u32, end: u32) -> String {
    match end - start {
        0 => format!("{start},0"),
        1 => format!("{end}"),
        length => format!("{},{length}", start + 1),
    }
}

/// Returns the text for the headers of the following hunks, if `line` starts like an identifier.
fn extract_heading(line: &[u8]) -> Option<&[u8]> {
    line.first().filter(|byte| byte.is_ascii_alphabetic() || b"_$".contains(byte))?;
    let heading = line[..line.len().min(MAX_HEADING_LENGTH)].trim_ascii_end();
    heading.utf8_chunks().next().map(|chunk| chunk.valid().as_bytes())
}
