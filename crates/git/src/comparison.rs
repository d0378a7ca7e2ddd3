//! Compares two trees path by path, and two files line by line.

use std::fmt::Write;

use imara_diff::{Algorithm, Diff, Hunk, InternedInput};
use refquorum_types::ObjectId;

use crate::memory::PeakSize;
use crate::object::{FileMode, TreeDiff, TreeEntry};
use crate::{ObjectKind, ObjectReader, Result};

/// Lines before and after each change, as in Git.
const CONTEXT_LENGTH: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathChange {
    /// That of a directory ends in `/`, so paths ascend in byte order.
    pub path: Vec<u8>,
    pub old: Option<(FileMode, ObjectId)>,
    pub new: Option<(FileMode, ObjectId)>,
}

impl PathChange {
    pub fn is_directory(&self) -> bool {
        self.new.or(self.old).is_some_and(|(mode, _)| mode.is_tree())
    }
}

/// Yields each differing file and directory, like `git diff-tree -r -t`. It reads only the trees that differ.
pub struct TreeComparison<'a> {
    reader: ObjectReader<'a>,
    start_after: Vec<u8>,
    /// The next one is last.
    pending: Vec<PathChange>,
    /// The last result, if it is a directory.
    unexpanded: Option<PathChange>,
    pending_size: usize,
    peak_size: PeakSize,
}

impl<'a> TreeComparison<'a> {
    /// `old` and `new` are pinned trees. `start_after` is empty or the path of an earlier result.
    pub fn new(reader: ObjectReader<'a>, old: Option<ObjectId>, new: ObjectId, start_after: &[u8]) -> Self {
        let [old, new] = [old, Some(new)].map(|oid| oid.map(|oid| (FileMode::TREE, oid)));
        let (unexpanded, start_after) =
            (Some(PathChange { path: Vec::new(), old, new }), start_after.to_vec());
        Self {
            reader,
            start_after,
            pending: Vec::new(),
            unexpanded,
            pending_size: 0,
            peak_size: PeakSize::default(),
        }
    }

    fn expand_directory(&mut self, directory: &PathChange) -> Result<()> {
        let load_tree = |entry: Option<(FileMode, ObjectId)>| {
            entry.map_or(Ok(Default::default()), |(_, oid)| self.reader.load_data(&oid, ObjectKind::Tree))
        };
        let (old_data, new_data, start) =
            (load_tree(directory.old)?, load_tree(directory.new)?, self.pending.len());
        let describe_entry =
            |entry: TreeEntry<'_>| (entry.mode.normalize_mode().unwrap_or(entry.mode), entry.oid);
        for change in TreeDiff::new(self.reader.get_object_format(), &old_data, &new_data) {
            let (_, tree) = directory.new.or(directory.old).expect("a change has a side");
            let change = change.map_err(|error| error.attach_object(&tree, ObjectKind::Tree))?;
            let (old, new) = (change.old.map(describe_entry), change.new.map(describe_entry));
            let Some(entry) = change.new.or(change.old).filter(|_| old != new) else { continue };
            let path =
                [&directory.path[..], entry.name, if entry.mode.is_tree() { b"/" } else { b"" }].concat();
            if path > self.start_after || entry.mode.is_tree() && self.start_after.starts_with(&path) {
                self.pending_size += 2 * size_of::<PathChange>() + path.len();
                self.reader.charge_bytes(self.peak_size.record_size(self.pending_size))?;
                self.pending.push(PathChange { path, old, new });
            }
        }
        // An old tree can be unsorted.
        self.pending[start..].reverse();
        self.pending[start..].sort_by(|left, right| right.path.cmp(&left.path));
        Ok(())
    }

    fn find_next_change(&mut self) -> Result<Option<PathChange>> {
        loop {
            self.unexpanded.take().map_or(Ok(()), |directory| self.expand_directory(&directory))?;
            let Some(change) = self.pending.pop() else { return Ok(None) };
            self.pending_size -= 2 * size_of::<PathChange>() + change.path.len();
            self.unexpanded = change.is_directory().then(|| change.clone());
            if change.path > self.start_after {
                return Ok(Some(change));
            }
        }
    }
}

impl Iterator for TreeComparison<'_> {
    type Item = Result<PathChange>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next_change().transpose()
    }
}

/// Returns the hunks of a unified diff, without file headers.
pub fn format_patch(old: &str, new: &str) -> String {
    let input = InternedInput::new(old, new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_lines(&input);
    let (changes, mut patch) = (Vec::from_iter(diff.hunks()), String::new());
    let append_lines = |patch: &mut String, marker: char, tokens: &[_], start: u32, end: u32| {
        for line in tokens[start as usize..end as usize].iter().map(|token| input.interner[*token]) {
            patch.push(marker);
            patch.push_str(line);
            patch.push_str(if line.ends_with('\n') { "" } else { "\n\\ No newline at end of file\n" });
        }
    };
    let format_range = |start: u32, end: u32| match end - start {
        0 => format!("{start},0"),
        1 => format!("{end}"),
        length => format!("{},{length}", start + 1),
    };
    for hunk in changes.chunk_by(|left, right| right.before.start - left.before.end <= 2 * CONTEXT_LENGTH) {
        let (first, last) = (&hunk[0], &hunk[hunk.len() - 1]);
        let leading_count = CONTEXT_LENGTH.min(first.before.start);
        let trailing_count = CONTEXT_LENGTH.min(input.before.len() as u32 - last.before.end);
        let (mut position, end) = (first.before.start - leading_count, last.before.end + trailing_count);
        let new_range = format_range(first.after.start - leading_count, last.after.end + trailing_count);
        writeln!(patch, "@@ -{} +{new_range} @@", format_range(position, end))
            .expect("a String takes any text");
        for Hunk { before, after } in hunk {
            append_lines(&mut patch, ' ', &input.before, position, before.start);
            append_lines(&mut patch, '-', &input.before, before.start, before.end);
            append_lines(&mut patch, '+', &input.after, after.start, after.end);
            position = before.end;
        }
        append_lines(&mut patch, ' ', &input.before, position, end);
    }
    patch
}
