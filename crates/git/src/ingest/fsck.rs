//! The rules that a single object must satisfy.

use std::cmp::Ordering;

use refquorum_types::{ObjectFormat, ObjectId};
use smallvec::SmallVec;

use super::entry_name::{SpecialFile, check_entry_name};
use super::gitmodules::{MAX_GITMODULES_SIZE, check_gitmodules};
use crate::error::{check_limit, quote_bytes};
use crate::object::{Commit, FileMode, TreeDiff, TreeEntry, TreeIterator, visit_links};
use crate::{Error, MAX_BUFFERED_OBJECT_SIZE, ObjectKind, ObjectReader, Result};

/// Git parses a tag only if it has this many bytes besides the hexadecimal oid of its target.
const MIN_TAG_OVERHEAD: usize = 24;
/// Git ignores the higher bits of a mode, and so may follow a link that [`TreeEntry::get_link`] does not return.
const MAX_MODE: u32 = 0o177777;
const MAX_GITATTRIBUTES_LINE_LENGTH: usize = 2047;

/// Selects the defects for which an object is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckLevel {
    Strict,
    /// Accepts unsorted and duplicate tree entries, which the old history of some repositories has.
    Import,
    /// Rejects only what Git cannot clone without `transfer.fsckObjects`.
    Clonable,
}

impl CheckLevel {
    /// Returns the level of an import into a repository with the setting `allow_fsck_errors`.
    pub fn for_import(allow_fsck_errors: bool) -> Self {
        if allow_fsck_errors { Self::Clonable } else { Self::Import }
    }
}

/// The links of an object, as differences from those of its delta base.
#[derive(Default)]
pub(crate) struct Links {
    pub(crate) added: SmallVec<[(ObjectId, ObjectKind); 4]>,
    pub(crate) removed: SmallVec<[(ObjectId, ObjectKind); 4]>,
    pub(crate) special_files: Vec<(ObjectId, SpecialFile)>,
}

/// Checks `data`. `base_data` is empty, or an object of the same kind that is checked separately.
pub(crate) fn check_object(
    format: ObjectFormat,
    oid: &ObjectId,
    kind: ObjectKind,
    data: &[u8],
    base_data: &[u8],
    level: CheckLevel,
) -> Result<Links> {
    let mut links = Links::default();
    let result = match kind {
        ObjectKind::Tree => match check_tree_entries(format, data, base_data, level, &mut links) {
            Ok(true) if level == CheckLevel::Strict => check_tree_order(format, data),
            result => result.map(drop),
        },
        _ => visit_links(format, kind, data, |link, link_kind| links.added.push((link, link_kind)))
            .map_err(|error| error.to_string())
            .and_then(|()| check_commit_or_tag(format, kind, data, level)),
    };
    result.map(|()| links).map_err(|reason| Error::InvalidObject { oid: *oid, kind, reason })
}

fn check_commit_or_tag(
    format: ObjectFormat,
    kind: ObjectKind,
    data: &[u8],
    level: CheckLevel,
) -> Result<(), String> {
    let min_tag_size = format.to_hash_kind().len_in_hex() + MIN_TAG_OVERHEAD;
    let headers = &data[..memchr::memmem::find(data, b"\n\n").map_or(data.len(), |index| index + 1)];
    let is_strict = level != CheckLevel::Clonable;
    if is_strict && kind == ObjectKind::Commit {
        Commit::parse_bytes(format, data)
            .and_then(|commit| commit.check_identity_headers())
            .map_err(|error| error.to_string())?;
    }
    Err(match kind {
        _ if is_strict && headers.contains(&0) => "NUL byte in a header".into(),
        _ if is_strict && !headers.ends_with(b"\n") => "unterminated header".into(),
        ObjectKind::Commit if is_strict && data[headers.len()..].contains(&0) => {
            "NUL byte in the message".into()
        }
        ObjectKind::Tag if data.len() < min_tag_size => {
            format!("size {} is below Git's minimum of {min_tag_size} bytes", data.len())
        }
        _ => return Ok(()),
    })
}

/// Returns whether `data` has a new name. Otherwise its entries are a subsequence of those of `base_data`.
fn check_tree_entries(
    format: ObjectFormat,
    data: &[u8],
    base_data: &[u8],
    level: CheckLevel,
    links: &mut Links,
) -> Result<bool, String> {
    let mut has_new_name = false;
    for change in TreeDiff::new(format, base_data, data) {
        let change = change.map_err(|error| error.to_string())?;
        links.removed.extend(change.old.and_then(TreeEntry::get_link));
        let Some(entry) = change.new else { continue };
        has_new_name |= change.old.is_none();
        let result = match level {
            CheckLevel::Clonable => check_clonable_entry(&entry),
            CheckLevel::Strict | CheckLevel::Import => check_tree_entry(&entry, links),
        };
        result.map_err(|reason| format!("entry {}: {reason}", quote_bytes(entry.name)))?;
        links.added.extend(entry.get_link());
    }
    Ok(has_new_name)
}

fn check_tree_entry(entry: &TreeEntry<'_>, links: &mut Links) -> Result<(), String> {
    let mode = entry.mode.normalize_mode().ok_or_else(|| format!("unknown mode {:o}", entry.mode.0))?;
    check_entry_name(entry.name)?;
    if entry.oid.is_null() {
        return Err("the oid is null".into());
    }
    for file in [SpecialFile::Gitmodules, SpecialFile::Gitattributes] {
        match (file, mode) {
            _ if !file.matches_name(entry.name) => {}
            (_, FileMode::FILE | FileMode::EXECUTABLE) => links.special_files.push((entry.oid, file)),
            // Git does not follow this link.
            (SpecialFile::Gitattributes, FileMode::SYMLINK) => {}
            _ => return Err("must be a regular file".into()),
        }
    }
    Ok(())
}

/// Git reads an entry of an unknown file type as a gitlink, which has no link.
fn check_clonable_entry(entry: &TreeEntry<'_>) -> Result<(), String> {
    match entry.name {
        b"" => check_entry_name(entry.name),
        _ if entry.mode.0 > MAX_MODE => Err(format!("unknown mode {:o}", entry.mode.0)),
        _ => Ok(()),
    }
}

fn check_tree_order(format: ObjectFormat, data: &[u8]) -> Result<(), String> {
    let mut previous: Option<TreeEntry<'_>> = None;
    // Files whose name is a prefix of the current name. File `a` and directory `a` sort around `a.txt`.
    let mut file_names = SmallVec::<[&[u8]; 8]>::new();
    for entry in TreeIterator::new(format, data) {
        let entry = entry.map_err(|error| error.to_string())?;
        while file_names.last().is_some_and(|name| !entry.name.starts_with(name)) {
            file_names.pop();
        }
        let order = previous.map_or(Ordering::Less, |previous| previous.compare_order(&entry));
        if order == Ordering::Equal || file_names.last() == Some(&entry.name) {
            return Err(format!("duplicate entry {}", quote_bytes(entry.name)));
        }
        if order == Ordering::Greater {
            return Err(format!("entry {} is not in tree order", quote_bytes(entry.name)));
        }
        if !entry.mode.is_tree() {
            file_names.push(entry.name);
        }
        previous = Some(entry);
    }
    Ok(())
}

/// Checks the blob `oid`, which a tree lists as `file`.
pub(crate) fn check_special_file(reader: &ObjectReader<'_>, oid: &ObjectId, file: SpecialFile) -> Result<()> {
    let entry = reader.get_entry(oid)?;
    let result = match file {
        SpecialFile::Gitmodules => {
            check_limit("max_gitmodules_size", MAX_GITMODULES_SIZE, entry.header.size)?;
            check_gitmodules(&reader.resolve_entry(&entry)?.object.data)
        }
        SpecialFile::Gitattributes => {
            check_limit("max_gitattributes_size", MAX_BUFFERED_OBJECT_SIZE, entry.header.size)?;
            check_gitattributes(&reader.resolve_entry(&entry)?.object.data)
        }
    };
    result.map_err(|reason| Error::InvalidObject { oid: *oid, kind: ObjectKind::Blob, reason })
}

/// Git reads `data` up to its first NUL byte.
fn check_gitattributes(data: &[u8]) -> Result<(), String> {
    let mut lines = data[..memchr::memchr(0, data).unwrap_or(data.len())].split(|byte| *byte == b'\n');
    match lines.position(|line| line.len() > MAX_GITATTRIBUTES_LINE_LENGTH) {
        Some(index) => {
            Err(format!("line {} of .gitattributes exceeds {MAX_GITATTRIBUTES_LINE_LENGTH} bytes", index + 1))
        }
        None => Ok(()),
    }
}
