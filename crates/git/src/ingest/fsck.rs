//! The rules that a single object must satisfy.

use std::cmp::Ordering;

use gix_validate::path::component::{self, Mode, Options};
use refquorum_types::{ObjectFormat, ObjectId};
use smallvec::SmallVec;

use crate::error::quote_bytes;
use crate::object::{FileMode, TreeDiff, TreeEntry, TreeIterator, visit_links};
use crate::{Error, ObjectKind, Result, SyntaxError};

/// Maximum length of the name of a tree entry, as in Git's `fsck.largePathname`.
const MAX_ENTRY_NAME_LENGTH: usize = 4096;

/// The links of an object, as differences from those of its delta base.
#[derive(Default)]
pub(super) struct Links {
    pub(super) added: SmallVec<[(ObjectId, ObjectKind); 4]>,
    pub(super) removed: SmallVec<[(ObjectId, ObjectKind); 4]>,
    pub(super) gitmodules_blobs: Vec<ObjectId>,
}

/// Checks `data`. `base_data` is empty, or an object of the same kind that is checked separately.
pub(super) fn check_object(
    format: ObjectFormat,
    oid: &ObjectId,
    kind: ObjectKind,
    data: &[u8],
    base_data: &[u8],
) -> Result<Links> {
    let mut links = Links::default();
    let result = if kind == ObjectKind::Tree {
        check_tree(format, data, base_data, &mut links)
    } else {
        let headers = &data[..memchr::memmem::find(data, b"\n\n").unwrap_or(data.len())];
        visit_links(format, kind, data, |link, link_kind| links.added.push((link, link_kind)))
            .and(if headers.contains(&0) { Err(SyntaxError("NUL byte in a header")) } else { Ok(()) })
            .map_err(|error| error.to_string())
    };
    result.map(|()| links).map_err(|reason| Error::InvalidObject { oid: *oid, kind, reason })
}

fn check_tree(format: ObjectFormat, data: &[u8], base_data: &[u8], links: &mut Links) -> Result<(), String> {
    let mut has_new_name = false;
    for change in TreeDiff::new(format, base_data, data) {
        let change = change.map_err(|error| error.to_string())?;
        links.removed.extend(change.old.and_then(TreeEntry::get_link));
        let Some(entry) = change.new else { continue };
        has_new_name |= change.old.is_none();
        let reject_entry = |reason: &str| format!("entry {}: {reason}", quote_bytes(entry.name));
        let mode = entry
            .mode
            .normalize_mode()
            .ok_or_else(|| reject_entry(&format!("unknown mode {:o}", entry.mode.0)))?;
        if check_entry_name(entry.name).map_err(|reason| reject_entry(&reason))? == NameClass::Gitmodules {
            if !matches!(mode, FileMode::FILE | FileMode::EXECUTABLE) {
                return Err(reject_entry(".gitmodules must be a regular file"));
            }
            links.gitmodules_blobs.push(entry.oid);
        }
        links.added.extend(entry.get_link());
    }
    // Without a new name, the entries are a subsequence of the sorted entries of the base.
    if has_new_name { check_tree_order(format, data) } else { Ok(()) }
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NameClass {
    Ordinary,
    /// `.gitmodules`, or a name that HFS+ or NTFS treats as equal to it.
    Gitmodules,
}

/// Checks the name of a tree entry, and returns the reason if a checkout of it would be unsafe.
pub(crate) fn check_entry_name(name: &[u8]) -> Result<NameClass, String> {
    if name.len() > MAX_ENTRY_NAME_LENGTH {
        return Err(format!("name length {} exceeds {MAX_ENTRY_NAME_LENGTH} bytes", name.len()));
    }
    let options = Options { protect_windows: false, protect_hfs: true, protect_ntfs: true };
    // The validator reports the aliases of .gitmodules only for a symbolic link.
    let validate_name =
        |name: &[u8]| gix_validate::path::component(name.into(), Some(Mode::Symlink), options).err();
    // NTFS also separates components with backslashes.
    let alias_errors = name
        .split(|byte| *byte == b'\\')
        .filter(|part| part.len() < name.len())
        .filter_map(validate_name)
        .filter(|error| matches!(error, component::Error::DotGitDir | component::Error::SymlinkedGitModules));
    validate_name(name).into_iter().chain(alias_errors).try_fold(
        NameClass::Ordinary,
        |_, error| match error {
            component::Error::SymlinkedGitModules => Ok(NameClass::Gitmodules),
            error => Err(error.to_string()),
        },
    )
}
