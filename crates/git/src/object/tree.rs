//! Trees and the differences between two trees.

use std::cmp::Ordering;
use std::io::Write;

use refquorum_types::{ObjectFormat, ObjectId};

use crate::delta::measure_common_prefix;
use crate::{ObjectKind, SyntaxError};

/// The mode of a tree entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileMode(pub u32);

impl FileMode {
    pub const TREE: Self = Self(0o40000);
    pub const FILE: Self = Self(0o100644);
    pub const EXECUTABLE: Self = Self(0o100755);
    pub const SYMLINK: Self = Self(0o120000);
    pub const GITLINK: Self = Self(0o160000);

    /// Returns the canonical mode, such as `FILE` for 100664, or `None` for an unknown file type.
    pub fn normalize_mode(self) -> Option<Self> {
        match self.0 & !0o7777 {
            0o100000 => Some(if self.0 & 0o100 == 0 { Self::FILE } else { Self::EXECUTABLE }),
            file_type @ (0o40000 | 0o120000 | 0o160000) => Some(Self(file_type)),
            _ => None,
        }
    }

    pub fn is_tree(self) -> bool {
        self.0 & !0o7777 == Self::TREE.0
    }

    /// Returns the kind of the linked object, or `None` for a gitlink, which is never followed.
    pub fn get_link_kind(self) -> Option<ObjectKind> {
        match self.normalize_mode()? {
            Self::TREE => Some(ObjectKind::Tree),
            Self::GITLINK => None,
            _ => Some(ObjectKind::Blob),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeEntry<'a> {
    pub mode: FileMode,
    pub name: &'a [u8],
    pub oid: ObjectId,
}

impl TreeEntry<'_> {
    /// Returns the oid and kind of the linked object, or `None` for a gitlink.
    pub(crate) fn get_link(self) -> Option<(ObjectId, ObjectKind)> {
        Some((self.oid, self.mode.get_link_kind()?))
    }

    /// Compares in tree order, in which the name of a directory sorts as if it ended in `/`. Two entries are equal only
    /// if their names are, and both or neither is a directory, even if an imported name contains `/`.
    pub fn compare_order(&self, other: &TreeEntry<'_>) -> Ordering {
        let length = self.name.len().min(other.name.len());
        self.name[..length]
            .cmp(&other.name[..length])
            .then_with(|| self.iterate_sort_key(length).cmp(other.iterate_sort_key(length)))
            .then_with(|| other.mode.is_tree().cmp(&self.mode.is_tree()))
    }

    fn iterate_sort_key(&self, start: usize) -> impl Iterator<Item = u8> {
        self.name[start..].iter().copied().chain(self.mode.is_tree().then_some(b'/'))
    }
}

/// Iterates over the entries of a tree. It ends after the first error.
#[derive(Clone)]
pub struct TreeIterator<'a> {
    data: &'a [u8],
    oid_length: usize,
}

impl<'a> TreeIterator<'a> {
    pub fn new(format: ObjectFormat, data: &'a [u8]) -> Self {
        Self { data, oid_length: format.to_hash_kind().len_in_bytes() }
    }

    /// Returns the length of the next entry without parsing it.
    fn get_entry_length(&self) -> Option<usize> {
        Some(memchr::memchr(0, self.data)? + 1 + self.oid_length).filter(|length| *length <= self.data.len())
    }

    fn parse_entry(&mut self) -> Result<TreeEntry<'a>, SyntaxError> {
        let length = self.get_entry_length().ok_or(SyntaxError("truncated tree entry"))?;
        let (entry, remainder) = self.data.split_at(length);
        let (text, oid) = entry.split_at(length - self.oid_length);
        let mut mode = 0;
        let mut index = 0;
        while matches!(text[index], b'0'..=b'7') && mode <= 0o177777 {
            mode = mode * 8 + u32::from(text[index] - b'0');
            index += 1;
        }
        if index == 0 || text[index] != b' ' {
            return Err(SyntaxError("malformed mode in tree entry"));
        }
        self.data = remainder;
        let name = &text[index + 1..text.len() - 1];
        Ok(TreeEntry { mode: FileMode(mode), name, oid: ObjectId::from_bytes_or_panic(oid) })
    }
}

impl<'a> Iterator for TreeIterator<'a> {
    type Item = Result<TreeEntry<'a>, SyntaxError>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.data.is_empty()).then(|| self.parse_entry().inspect_err(|_| self.data = &[]))
    }
}

/// Sorts `entries` in tree order and serializes them.
pub fn encode_tree(entries: &mut [TreeEntry<'_>]) -> Vec<u8> {
    entries.sort_by(|left, right| left.compare_order(right));
    let mut data = Vec::with_capacity(entries.len() * 48);
    for entry in entries {
        write!(data, "{:o} ", entry.mode.0).expect("writing to a Vec cannot fail");
        data.extend_from_slice(entry.name);
        data.push(0);
        data.extend_from_slice(entry.oid.as_slice());
    }
    data
}

/// A difference at one position in tree order. A file that becomes a directory is two changes, so the links of `old`
/// and `new` have the same kind.
pub(crate) struct TreeChange<'a> {
    pub(crate) old: Option<TreeEntry<'a>>,
    pub(crate) new: Option<TreeEntry<'a>>,
}

/// Iterates over the entries that differ between two trees. Even if `new` is not sorted, each of its
/// entries is either reported or byte-identical to an entry of `old`. It ends after the first error.
pub(crate) struct TreeDiff<'a> {
    old: TreeIterator<'a>,
    new: TreeIterator<'a>,
    boundaries: Option<EntryBoundaries<'a>>,
}

/// The boundary of an entry is the number of bytes that follow it in its tree. Known boundaries of the old tree
/// give those of the identical entries, which then need no parsing.
struct EntryBoundaries<'a> {
    old: &'a [u32],
    new: &'a mut Vec<u32>,
}

impl EntryBoundaries<'_> {
    /// Returns the length of the entries within the next `common_length` bytes of both remainders.
    fn skip_entries(&mut self, old_length: usize, new_length: usize, common_length: usize) -> usize {
        let start = self.old.partition_point(|boundary| *boundary as usize >= old_length);
        let end = self.old.partition_point(|boundary| *boundary as usize >= old_length - common_length);
        let skipped = &self.old[start..end];
        self.new.extend(skipped.iter().map(|boundary| new_length as u32 - (old_length as u32 - boundary)));
        skipped.last().map_or(0, |boundary| old_length - *boundary as usize)
    }
}

impl<'a> TreeDiff<'a> {
    pub(crate) fn new(format: ObjectFormat, old: &'a [u8], new: &'a [u8]) -> Self {
        Self { old: TreeIterator::new(format, old), new: TreeIterator::new(format, new), boundaries: None }
    }

    /// Appends the boundaries of the entries of the new tree to `new`. `old` is that output for the old tree.
    /// If it is incomplete, the identical entries after its end are reported too.
    pub(crate) fn track_boundaries(self, old: &'a [u32], new: &'a mut Vec<u32>) -> Self {
        Self { boundaries: Some(EntryBoundaries { old, new }), ..self }
    }

    fn skip_identical_entries(&mut self) {
        let common_length = measure_common_prefix(self.old.data, self.new.data);
        let mut skipped_length = common_length;
        if let Some(boundaries) = &mut self.boundaries {
            skipped_length = boundaries.skip_entries(self.old.data.len(), self.new.data.len(), common_length);
        } else if common_length < self.old.data.len().max(self.new.data.len()) {
            let mut common = TreeIterator { data: &self.new.data[..common_length], ..self.new };
            while let Some(length) = common.get_entry_length() {
                common.data = &common.data[length..];
            }
            skipped_length -= common.data.len();
        }
        self.old.data = &self.old.data[skipped_length..];
        self.new.data = &self.new.data[skipped_length..];
    }

    fn find_change(&mut self) -> Result<Option<TreeChange<'a>>, SyntaxError> {
        self.skip_identical_entries();
        let (old_data, new_data) = (self.old.data, self.new.data);
        let mut change = TreeChange { old: self.old.next().transpose()?, new: self.new.next().transpose()? };
        match (&change.old, &change.new) {
            (None, None) => return Ok(None),
            (Some(old), Some(new)) => match old.compare_order(new) {
                Ordering::Less => (change.new, self.new.data) = (None, new_data),
                Ordering::Greater => (change.old, self.old.data) = (None, old_data),
                Ordering::Equal => {}
            },
            _ => {}
        }
        if let Some(boundaries) = self.boundaries.as_mut().filter(|_| change.new.is_some()) {
            boundaries.new.push(self.new.data.len() as u32);
        }
        Ok(Some(change))
    }
}

impl<'a> Iterator for TreeDiff<'a> {
    type Item = Result<TreeChange<'a>, SyntaxError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_change().inspect_err(|_| (self.old.data, self.new.data) = (&[], &[])).transpose()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn reports_the_same_changes_with_known_boundaries() {
        let (mut random, format) = (SmallRng::seed_from_u64(1), ObjectFormat::Sha1);
        let names: Vec<_> = (0..40).map(|index| "n".repeat(index + 1)).collect();
        let (mut old, mut old_boundaries) = (Vec::new(), Vec::new());
        for round in 0..500 {
            let create_entry = |name| {
                let oid = ObjectId::from([random.random_bool(0.05).into(); 20]);
                random.random_bool(0.9).then_some(TreeEntry { mode: FileMode::FILE, name, oid })
            };
            let mut entries: Vec<_> = names.iter().map(String::as_bytes).filter_map(create_entry).collect();
            let (new, mut new_boundaries) = (encode_tree(&mut entries), Vec::new());
            let list_changes = |diff: TreeDiff<'_>| -> Vec<_> {
                let describe_change = |change: TreeChange<'_>| format!("{:?}", (change.old, change.new));
                diff.map(|change| describe_change(change.unwrap())).collect()
            };
            let diff =
                TreeDiff::new(format, &old, &new).track_boundaries(&old_boundaries, &mut new_boundaries);
            assert_eq!(list_changes(diff), list_changes(TreeDiff::new(format, &old, &new)), "round={round}");
            assert_eq!(new_boundaries.len(), entries.len(), "round={round}");
            (old, old_boundaries) = (new, new_boundaries);
        }
    }
}
