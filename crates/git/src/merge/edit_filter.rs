//! Excludes the versions of a file that cannot have an edit, for a fraction of the cost of a merge.
//!
//! A merge keeps each hunk of a side together with its two adjacent lines, or it is a conflict. Its result therefore has
//! each pair of consecutive lines that this side has and the base lacks.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use gix_imara_diff::InternedInput;
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::budget::COST_PER_ITEM;
use super::changed_regions::list_changed_regions;
use super::edit_summaries::{EditSummary, hash_lines};
use super::landed::test_edit;
use super::lines::{COST_PER_LINE, compute_hunks, load_text, split_lines};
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

/// An edit of the branch, whose new version a filter tests.
#[derive(Clone, Copy)]
pub(super) struct BranchEdit<'a> {
    pub versions: [Version; 2],
    pub summary: Option<&'a EditSummary>,
    /// The result of [`load_text`] for the new version, which the filters share.
    pub new_text: &'a OnceCell<Option<Bytes>>,
}

impl<'a> BranchEdit<'a> {
    /// Returns the summary if the old version is the blob `oid`.
    fn get_summary_from(&self, oid: ObjectId) -> Option<&'a EditSummary> {
        self.summary.filter(|_| self.versions[0].is_some_and(|(_, old)| old == oid))
    }

    /// `oid` is the blob of the new version.
    fn load_new_text(&self, objects: &NewObjects<'_>, oid: &ObjectId) -> Result<Option<Bytes>> {
        if let Some(text) = self.new_text.get() {
            return Ok(text.clone());
        }
        load_text(objects, oid).map(|text| self.new_text.get_or_init(|| text).clone())
    }
}

/// Has the new pairs of each edit that it has seen, and the last blob that has lacked one, with the hash of that pair.
#[derive(Default)]
pub(super) struct EditFilter(HashMap<[ObjectId; 2], NewPairs>);

type NewPairs = (Vec<LinePair>, Option<(ObjectId, u32)>);

impl EditFilter {
    /// Returns false if no merge of `edit` can result in the new version of `change`, and `None` if the filter does not apply to them.
    pub fn has_new_pairs(
        &mut self,
        objects: &NewObjects<'_>,
        change: BranchEdit<'_>,
        [old, new]: [Version; 2],
    ) -> Result<Option<bool>> {
        let [Some((_, old)), Some((_, new)), Some((_, oid))] =
            [old, new, change.versions[1]].map(|version| version.filter(is_regular_file))
        else {
            return Ok(None);
        };
        let (pairs, last_mismatch) = match self.0.entry([old, new]) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert((list_new_pairs(objects, [old, new])?, None)),
        };
        if pairs.is_empty() {
            return Ok(None);
        }
        if let Some((last_oid, hash)) = last_mismatch
            && change.get_summary_from(*last_oid).is_some_and(|summary| !summary.may_add_lines(*hash))
        {
            *last_oid = oid;
            return Ok(Some(false));
        }
        let Some(text) = change.load_new_text(objects, &oid)? else { return Ok(None) };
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
                *last_mismatch = Some((oid, hash_lines(lines)));
                return Ok(Some(false));
            }
        }
        Ok(Some(true))
    }
}

/// The lines of an edit's old text around its first change. The first and the last one are unique in both of its texts.
struct HunkContext {
    first_line: Range<usize>,
    last_line: Range<usize>,
    line_hashes: [u32; 2],
    /// The last blob that has had the context, and its offset there.
    last_match: Option<(ObjectId, usize)>,
}

/// Has the context of each edit that it has seen. Unlike [`EditFilter`], it distinguishes equal hunks by their positions.
#[derive(Default)]
pub(super) struct ContextFilter(HashMap<[ObjectId; 2], Option<HunkContext>>);

impl ContextFilter {
    /// Returns true if the new version of `change` lacks the first hunk of `edit`, because it has the old lines between
    /// the same unique lines.
    pub fn has_old_context(
        &mut self,
        objects: &NewObjects<'_>,
        change: BranchEdit<'_>,
        [old, new]: [Version; 2],
    ) -> Result<bool> {
        let [Some((_, old)), Some((_, new)), Some((_, oid))] =
            [old, new, change.versions[1]].map(|version| version.filter(is_regular_file))
        else {
            return Ok(false);
        };
        let context = match self.0.entry([old, new]) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(find_hunk_context(objects, [old, new])?),
        };
        let Some(HunkContext { first_line, last_line, line_hashes, last_match }) = context else {
            return Ok(false);
        };
        if let Some((last_oid, offset)) = *last_match
            && let Some(summary) = change.get_summary_from(last_oid)
            && !line_hashes.iter().any(|hash| summary.may_add_lines(*hash))
            && let Some(offset) =
                summary.map_range(objects, offset..offset + last_line.end - first_line.start)?
        {
            *last_match = Some((oid, offset));
            return Ok(true);
        }
        let Some(text) = change.load_new_text(objects, &oid)? else { return Ok(false) };
        let old_text = objects.load_data(&old, ObjectKind::Blob)?;
        objects.budget.charge_cost(3 * text.len())?;
        let find_only_match = |range: Range<usize>| {
            let offsets = memchr::memmem::find_iter(&text, &old_text[range]);
            let mut offsets = offsets.filter(|offset| *offset == 0 || text[offset - 1] == b'\n');
            offsets.next().filter(|_| offsets.next().is_none())
        };
        let offset = find_only_match(first_line.start..last_line.end).filter(|_| {
            [first_line, last_line].iter().all(|line| find_only_match((*line).clone()).is_some())
        });
        *last_match = offset.map(|offset| (oid, offset));
        Ok(offset.is_some())
    }
}

fn find_hunk_context(objects: &NewObjects<'_>, [old, new]: [ObjectId; 2]) -> Result<Option<HunkContext>> {
    objects.budget.charge_memory(2 * BYTES_PER_OID + size_of::<HunkContext>())?;
    let (Some(old), Some(new)) = (load_text(objects, &old)?, load_text(objects, &new)?) else {
        return Ok(None);
    };
    objects.budget.charge_cost(COST_PER_LINE * (split_lines(&old).count() + split_lines(&new).count()))?;
    let counts_by_line = count_lines([&old, &new]);
    let equal_count = split_lines(&old).zip(split_lines(&new)).take_while(|(old, new)| old == new).count();
    let (mut first_line, mut offset) = (None, 0);
    for (index, line) in split_lines(&old).enumerate() {
        let range = offset..offset + line.len();
        offset = range.end;
        if counts_by_line[line] != [1, 1] || !line.ends_with(b"\n") {
            continue;
        } else if index >= equal_count {
            return Ok(first_line.map(|first_line: Range<usize>| HunkContext {
                line_hashes: [&old[first_line.clone()], line].map(hash_lines),
                first_line,
                last_line: range,
                last_match: None,
            }));
        }
        first_line = Some(range);
    }
    Ok(None)
}

/// Up to [`MAX_PAIR_COUNT`] lines that only the old text of an edit has, and as many that only the new one has.
type DistinctLines = [Vec<Vec<u8>>; 2];

/// Has the distinct lines of each edit that it has seen. Unlike a merge, it recognizes an edit whose adjacent lines differ.
#[derive(Default)]
pub(super) struct LineFilter(HashMap<[ObjectId; 2], DistinctLines>);

impl LineFilter {
    /// Returns whether `change` adds and removes the distinct lines of `edit`, the first of them at the same position, and
    /// its result conflicts with `edit`.
    pub fn adds_conflicting_edit(
        &mut self,
        objects: &NewObjects<'_>,
        branch_edit @ BranchEdit { versions: change, summary, .. }: BranchEdit<'_>,
        edit: [Version; 2],
    ) -> Result<bool> {
        let [Some(change_oids), Some(edit_oids)] = [change, edit].map(|versions| {
            let [old, new] = versions.map(|version| version.filter(is_regular_file));
            old.zip(new).map(|(old, new)| [old.1, new.1])
        }) else {
            return Ok(false);
        };
        let distinct_lines = match self.0.entry(edit_oids) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(list_distinct_lines(objects, edit_oids)?),
        };
        if let Some(summary) = summary {
            let [removed_line, added_line] = distinct_lines.each_ref().map(|lines| lines.first());
            objects.budget.charge_cost(removed_line.into_iter().chain(added_line).map(Vec::len).sum())?;
            if removed_line.is_some_and(|line| !summary.may_remove_line(hash_lines(line)))
                || added_line.is_some_and(|line| !summary.may_add_lines(hash_lines(line)))
            {
                return Ok(false);
            }
        }
        if distinct_lines.iter().all(Vec::is_empty) {
            return Ok(false);
        } else if distinct_lines[1].is_empty() {
            // Any larger replacement removes these lines too.
            let [change_growth, edit_growth] = [change_oids, edit_oids].map(|[old, new]| {
                Result::<u64>::Ok(objects.find_size(&new)?.wrapping_sub(objects.find_size(&old)?))
            });
            if change_growth? != edit_growth? {
                return Ok(false);
            }
        }
        for side in [1, 0] {
            let text = match side {
                0 => load_text(objects, &change_oids[0])?,
                _ => branch_edit.load_new_text(objects, &change_oids[1])?,
            };
            let Some(text) = text else { return Ok(false) };
            for line_side in [1, 0] {
                for line in &distinct_lines[line_side] {
                    objects.budget.charge_cost(text.len())?;
                    if contains_line(&text, line) != (line_side == side) {
                        return Ok(false);
                    }
                }
            }
        }
        let side = usize::from(!distinct_lines[1].is_empty());
        Ok(has_equal_position(objects, [edit_oids[side], change_oids[side]], &distinct_lines[side][0])?
            && test_edit(objects, change[1], edit)?.is_none())
    }
}

/// Returns whether `version` has the distinct lines that `edit` adds, the first of them at the same position, and none that
/// it removes. `edit` has some.
pub(super) fn has_distinct_lines(
    objects: &NewObjects<'_>,
    version: Version,
    [old, new]: [Version; 2],
) -> Result<bool> {
    let [Some((_, old)), Some((_, new)), Some((_, oid))] =
        [old, new, version].map(|version| version.filter(is_regular_file))
    else {
        return Ok(false);
    };
    let Some(text) = load_text(objects, &oid)? else { return Ok(false) };
    let memory_size = objects.budget.get_memory_size();
    let [removed_lines, added_lines] = list_distinct_lines(objects, [old, new])?;
    objects.budget.charge_cost(text.len() * (removed_lines.len() + added_lines.len()))?;
    objects.budget.restore_memory_size(memory_size);
    Ok(added_lines.iter().all(|line| contains_line(&text, line))
        && !removed_lines.iter().any(|line| contains_line(&text, line))
        && added_lines.first().map_or(Ok(true), |line| has_equal_position(objects, [new, oid], line))?)
}

/// Returns whether the first `line` of the first blob and some `line` of the second one follow the same anchor, which is
/// the nearest other line that each blob has once.
fn has_equal_position(objects: &NewObjects<'_>, [left, right]: [ObjectId; 2], line: &[u8]) -> Result<bool> {
    let (Some(left), Some(right)) = (load_text(objects, &left)?, load_text(objects, &right)?) else {
        return Ok(false);
    };
    objects
        .budget
        .charge_cost(2 * COST_PER_LINE * (split_lines(&left).count() + split_lines(&right).count()))?;
    let counts_by_line = count_lines([&left, &right]);
    let [left_anchors, right_anchors] = [&left, &right].map(|text| {
        let (mut anchor, mut anchors) = (None, Vec::new());
        for other_line in split_lines(text) {
            if other_line == line {
                anchors.push(anchor);
            } else if counts_by_line[other_line] == [1, 1] {
                anchor = Some(other_line);
            }
        }
        anchors
    });
    Ok(left_anchors.first().is_some_and(|anchor| right_anchors.contains(anchor)))
}

fn count_lines(texts: [&[u8]; 2]) -> HashMap<&[u8], [u32; 2]> {
    let mut counts_by_line = HashMap::<&[u8], [u32; 2]>::default();
    for (side, text) in texts.into_iter().enumerate() {
        split_lines(text).for_each(|line| counts_by_line.entry(line).or_default()[side] += 1);
    }
    counts_by_line
}

/// Only the last line of a text can lack a newline.
fn contains_line(text: &[u8], line: &[u8]) -> bool {
    let is_line_start = |offset: usize| offset == 0 || text[offset - 1] == b'\n';
    match line.ends_with(b"\n") {
        true => memchr::memmem::find_iter(text, line).any(is_line_start),
        false => text.ends_with(line) && is_line_start(text.len() - line.len()),
    }
}

fn list_distinct_lines(objects: &NewObjects<'_>, [old, new]: [ObjectId; 2]) -> Result<DistinctLines> {
    objects.budget.charge_memory(2 * BYTES_PER_OID + 2 * MAX_PAIR_COUNT * size_of::<Vec<u8>>())?;
    let (Some(old), Some(new)) = (load_text(objects, &old)?, load_text(objects, &new)?) else {
        return Ok(DistinctLines::default());
    };
    objects.budget.charge_cost(COST_PER_LINE * (split_lines(&old).count() + split_lines(&new).count()))?;
    let distinct_lines = [[&old, &new], [&new, &old]].map(|[text, other_text]| {
        let other_lines = HashSet::from_iter(split_lines(other_text));
        let lines = Vec::from_iter(split_lines(text).filter(|line| !other_lines.contains(line)));
        let step = lines.len().div_ceil(MAX_PAIR_COUNT).max(1);
        Vec::from_iter(lines.into_iter().step_by(step).map(Vec::from))
    });
    objects.budget.charge_memory(distinct_lines.iter().flatten().map(Vec::len).sum())?;
    Ok(distinct_lines)
}

/// Has the result of [`hash_hunks`] for each later change that it has seen.
#[derive(Default)]
pub(super) struct UndoFilter(HashMap<[ObjectId; 2], Option<HashSet<u64>>>);

impl UndoFilter {
    /// Returns false if `change` undoes no hunk of `edit`. To do so, it must remove a pair that the hunk adds, or the reverse.
    pub fn may_undo_edit(
        &mut self,
        objects: &NewObjects<'_>,
        change: [Version; 2],
        edit: [Version; 2],
    ) -> Result<bool> {
        let [Some(change), Some(edit)] = [change, edit].map(|versions| {
            let [old, new] = versions.map(|version| version.filter(is_regular_file));
            old.zip(new).filter(|(old, new)| old.0 == new.0).map(|(old, new)| [old.1, new.1])
        }) else {
            return Ok(true);
        };
        let change_hashes = match self.0.entry(change) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let hashes = hash_hunks(objects, change)?;
                let hash_count = hashes.as_ref().map_or(0, HashSet::len);
                objects.budget.charge_memory(2 * BYTES_PER_OID + 2 * size_of::<u64>() * hash_count)?;
                entry.insert(hashes)
            }
        };
        let Some(change_hashes) = change_hashes else { return Ok(true) };
        Ok(hash_hunks(objects, edit)?
            .is_none_or(|hashes| hashes.iter().any(|hash| change_hashes.contains(&!hash))))
    }
}

/// Returns the hashes of the pairs in and around the hunks between two texts, with the complement for a removed pair.
fn hash_hunks(objects: &NewObjects<'_>, [old, new]: [ObjectId; 2]) -> Result<Option<HashSet<u64>>> {
    let (Some(old), Some(new)) = (load_text(objects, &old)?, load_text(objects, &new)?) else {
        return Ok(None);
    };
    let mut hashes = HashSet::default();
    for [old_lines, new_lines] in list_changed_regions(&objects.budget, [&old, &new])? {
        let mut input = InternedInput::default();
        input.update_before(old_lines.iter().copied());
        input.update_after(new_lines.iter().copied());
        objects.budget.charge_cost(COST_PER_ITEM)?;
        for hunk in compute_hunks(&objects.budget, &input)?.0 {
            for (lines, range, mask) in [(&old_lines, hunk.before, u64::MAX), (&new_lines, hunk.after, 0)] {
                let lines =
                    &lines[range.start.saturating_sub(1) as usize..lines.len().min(range.end as usize + 1)];
                hashes.extend(
                    lines
                        .array_windows()
                        .map(|[first, second]| mask ^ xxh3_64_with_seed(second, xxh3_64(first))),
                );
            }
        }
    }
    Ok(Some(hashes))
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
    objects.budget.charge_memory(3 * BYTES_PER_OID + MAX_PAIR_COUNT * size_of::<LinePair>())?;
    let (Some(old), Some(new)) = (load_text(objects, &old)?, load_text(objects, &new)?) else {
        return Ok(Vec::new());
    };
    objects.budget.charge_cost(COST_PER_LINE * (split_lines(&old).count() + split_lines(&new).count()))?;
    let old_hashes = HashSet::from_iter(iterate_pairs(&old).map(|(_, hash)| hash));
    let pairs = Vec::from_iter(iterate_pairs(&new).filter(|(_, hash)| !old_hashes.contains(hash)));
    let step = pairs.len().div_ceil(MAX_PAIR_COUNT).max(1);
    Ok(pairs.iter().step_by(step).map(|(pair, _)| pair.clone()).collect())
}
