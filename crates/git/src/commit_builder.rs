//! Builds a commit from file changes.

use std::collections::BTreeMap;

use bytes::Bytes;
use refquorum_types::ObjectId;

use crate::delta::create_delta;
use crate::error::{check_kind, check_limit, quote_bytes};
use crate::ingest::check_entry_name;
use crate::object::{FileMode, Signature, TreeEntry, TreeIterator, encode_commit, encode_tree};
use crate::{Error, ObjectKind, ObjectReader, OidSet, PackWriter, Result, hash_object};

/// Maximum number of components of a path. It bounds the recursion of the builder.
const MAX_PATH_DEPTH: u64 = 256;
/// The memory of the parsed entries, the new version and the delta of a changed tree.
const BYTES_PER_TREE_BYTE: usize = 8;
/// The memory of a changed directory: a node of its map of children, and the record of its new tree.
const BYTES_PER_DIRECTORY: usize = 1536;
/// The memory of a changed name in a directory: its slots in the maps of changes and of entries, and its new object.
const BYTES_PER_NAME: usize = 512;

#[derive(Clone, Debug)]
pub enum FileChange {
    /// Creates or replaces a file. `mode` is `FILE`, `EXECUTABLE` or `SYMLINK`. Without it, the file is
    /// executable if the parent commit has an executable at `path`.
    Write { path: Vec<u8>, mode: Option<FileMode>, content: Bytes },
    /// Like `Write`, for a stored blob that the caller has pinned, or with the mode `GITLINK` for any commit.
    Link { path: Vec<u8>, mode: Option<FileMode>, oid: ObjectId },
    /// Deletes a file or a directory, which must exist.
    Delete { path: Vec<u8> },
}

impl FileChange {
    fn get_path(&self) -> &[u8] {
        let (Self::Write { path, .. } | Self::Link { path, .. } | Self::Delete { path }) = self;
        path
    }
}

#[derive(Clone, Copy)]
enum FileContent<'a> {
    New(&'a [u8]),
    Linked(&'a ObjectId),
}

#[derive(Clone, Debug)]
pub struct CommitRequest {
    pub parent: Option<ObjectId>,
    /// Deletions apply before writes, so one commit can replace a file by a directory.
    pub changes: Vec<FileChange>,
    pub author: Signature,
    pub committer: Signature,
    pub message: String,
}

#[derive(Clone, Debug)]
pub struct BuiltCommit {
    pub oid: ObjectId,
    pub tree: ObjectId,
    /// The committer time of the parent in Unix seconds, or 0 without a parent.
    pub parent_time: i64,
    /// A thin pack of the new objects, for [`crate::index_pack`].
    pub pack: Bytes,
}

/// The changes at and below one path.
#[derive(Default)]
struct PathChanges<'a> {
    path: &'a [u8],
    is_deleted: bool,
    file: Option<(Option<FileMode>, FileContent<'a>)>,
    children: BTreeMap<&'a [u8], PathChanges<'a>>,
}

fn reject_path(path: &[u8], reason: &str) -> Error {
    Error::InvalidRequest(format!("path {}: {reason}", quote_bytes(path)))
}

/// Builds the commit that applies `request.changes` to the tree of `request.parent`.
pub fn build_commit(reader: &ObjectReader<'_>, request: &CommitRequest) -> Result<BuiltCommit> {
    check_signature("author", &request.author)?;
    check_signature("committer", &request.committer)?;
    if request.message.contains('\0') {
        return Err(Error::InvalidRequest("message contains a NUL byte".into()));
    }
    reader.charge_bytes(estimate_path_memory(&request.changes))?;
    let mut root = PathChanges::default();
    request.changes.iter().try_for_each(|change| root.insert_change(change))?;
    let (mut parent_tree, mut parent_time) = (None, 0);
    if let Some(parent) = &request.parent {
        check_kind(parent, ObjectKind::Commit, reader.get_entry(parent)?.header.kind)?;
        (parent_tree, parent_time) =
            reader.load_commit(parent, |commit| (Some(commit.tree), commit.get_commit_time()))?;
    }
    let mut builder =
        Builder { reader, pack: PackWriter::new(reader.get_object_format()), oids: OidSet::default() };
    let tree = match builder.build_tree(parent_tree, &root, false)? {
        Some(tree) => tree,
        None => builder.add_object(ObjectKind::Tree, &[], None)?,
    };
    let mut commit = encode_commit(
        &tree,
        request.parent.as_slice(),
        &request.author,
        &request.committer,
        request.message.as_bytes(),
    );
    if !commit.ends_with(b"\n") {
        commit.push(b'\n');
    }
    let oid = builder.add_object(ObjectKind::Commit, &commit, None)?;
    Ok(BuiltCommit { oid, tree, parent_time, pack: builder.pack.finish_pack()?.into() })
}

/// Returns the memory that the builder needs for the distinct names and directories of `changes`.
fn estimate_path_memory(changes: &[FileChange]) -> usize {
    let mut paths: Vec<&[u8]> = changes.iter().map(FileChange::get_path).collect();
    paths.sort_unstable();
    let count_new_directories = |(path, previous): (&&[u8], &&[u8])| {
        let common_length = path.iter().zip(*previous).take_while(|(left, right)| left == right).count();
        path[common_length..].iter().filter(|byte| **byte == b'/').count().min(MAX_PATH_DEPTH as usize)
    };
    let directory_count: usize =
        paths.iter().zip([&&[][..]].into_iter().chain(&paths)).map(count_new_directories).sum();
    BYTES_PER_NAME * paths.len() + (BYTES_PER_NAME + BYTES_PER_DIRECTORY) * directory_count
}

fn check_signature(role: &str, signature: &Signature) -> Result<()> {
    let reason = if signature.name.trim().is_empty() {
        "name is empty"
    } else if [&signature.name, &signature.email].iter().any(|field| field.contains(['<', '>', '\n', '\0'])) {
        "name or email contains <, >, a newline or a NUL byte"
    } else if signature.unix_seconds < 0 || signature.utc_offset_minutes.unsigned_abs() >= 24 * 60 {
        "time is before 1970, or its UTC offset is 24 hours or more"
    } else {
        return Ok(());
    };
    Err(Error::InvalidRequest(format!("{role} {reason}")))
}

impl<'a> PathChanges<'a> {
    fn insert_change(&mut self, change: &'a FileChange) -> Result<()> {
        let path = change.get_path();
        let names = path.split(|byte| *byte == b'/');
        check_limit("max_path_depth", MAX_PATH_DEPTH, names.clone().count() as u64)?;
        if path.contains(&0) {
            return Err(reject_path(path, "contains a NUL byte"));
        }
        let (mut node, mut end) = (self, 0);
        for name in names {
            check_entry_name(name).map_err(|reason| reject_path(path, &reason))?;
            node = node.children.entry(name).or_default();
            node.path = &path[..end + name.len()];
            end += name.len() + 1;
        }
        let is_duplicate = match change {
            FileChange::Delete { .. } => std::mem::replace(&mut node.is_deleted, true),
            FileChange::Write {
                mode: mode @ (None | Some(FileMode::FILE | FileMode::EXECUTABLE | FileMode::SYMLINK)),
                content,
                ..
            } => node.file.replace((*mode, FileContent::New(content))).is_some(),
            FileChange::Link {
                mode:
                    mode @ (None
                    | Some(FileMode::FILE | FileMode::EXECUTABLE | FileMode::SYMLINK | FileMode::GITLINK)),
                oid,
                ..
            } => node.file.replace((*mode, FileContent::Linked(oid))).is_some(),
            FileChange::Write { mode: Some(mode), .. } | FileChange::Link { mode: Some(mode), .. } => {
                return Err(reject_path(path, &format!("unsupported mode {:o}", mode.0)));
            }
        };
        if is_duplicate { Err(reject_path(path, "is listed twice")) } else { Ok(()) }
    }
}

struct Builder<'a> {
    reader: &'a ObjectReader<'a>,
    pack: PackWriter,
    oids: OidSet,
}

impl Builder<'_> {
    fn add_object(
        &mut self,
        kind: ObjectKind,
        data: &[u8],
        base: Option<(ObjectId, &[u8])>,
    ) -> Result<ObjectId> {
        let oid = hash_object(self.reader.get_object_format(), kind, data)?;
        if base.is_none_or(|(base_oid, _)| base_oid != oid) && self.oids.insert(oid) {
            match base {
                Some((base_oid, base_data)) => {
                    self.pack.add_ref_delta(&base_oid, &create_delta(base_data, data))
                }
                None => self.pack.add_object(kind, data),
            };
        }
        Ok(oid)
    }

    /// Returns the oid of the changed tree, or `None` if it is empty. With `is_deleted`, no entry of the old tree is kept.
    fn build_tree(
        &mut self,
        old_oid: Option<ObjectId>,
        changes: &PathChanges<'_>,
        is_deleted: bool,
    ) -> Result<Option<ObjectId>> {
        let old_data =
            old_oid.map(|oid| self.reader.load_data(&oid, ObjectKind::Tree)).transpose()?.unwrap_or_default();
        self.reader.charge_bytes(BYTES_PER_TREE_BYTE * old_data.len())?;
        let mut entries = BTreeMap::new();
        if let Some(old_oid) = &old_oid {
            for entry in TreeIterator::new(self.reader.get_object_format(), &old_data) {
                let entry = entry.map_err(|error| error.attach_object(old_oid, ObjectKind::Tree))?;
                // An imported tree can repeat a name. The new tree cannot, so it would lose an entry.
                if entries.insert(entry.name, (entry.mode, entry.oid)).is_some()
                    && !is_deleted
                    && !changes.children.get(entry.name).is_some_and(|child| child.is_deleted)
                {
                    let separator: &[u8] = if changes.path.is_empty() { b"" } else { b"/" };
                    return Err(reject_path(
                        &[changes.path, separator, entry.name].concat(),
                        "has several entries in its directory, so a commit that changes the directory must delete it",
                    ));
                }
            }
        }
        let old_entries: Vec<_> = changes.children.keys().map(|name| entries.remove(name)).collect();
        if is_deleted {
            entries.clear();
        }
        for ((name, child), old_entry) in changes.children.iter().zip(old_entries) {
            if let Some(entry) = self.build_entry(old_entry, child, is_deleted)? {
                entries.insert(name, entry);
            }
        }
        if entries.is_empty() {
            return Ok(None);
        }
        let mut entries: Vec<_> =
            entries.into_iter().map(|(name, (mode, oid))| TreeEntry { mode, name, oid }).collect();
        self.add_object(ObjectKind::Tree, &encode_tree(&mut entries), old_oid.map(|oid| (oid, &old_data[..])))
            .map(Some)
    }

    fn build_entry(
        &mut self,
        old_entry: Option<(FileMode, ObjectId)>,
        changes: &PathChanges<'_>,
        is_directory_deleted: bool,
    ) -> Result<Option<(FileMode, ObjectId)>> {
        let mut entry = old_entry.filter(|_| !is_directory_deleted && !changes.is_deleted);
        if changes.is_deleted && old_entry.is_none() {
            return Err(reject_path(changes.path, "does not exist"));
        }
        if !changes.children.is_empty() {
            if entry.is_some_and(|(mode, _)| !mode.is_tree()) {
                return Err(reject_path(changes.path, "is not a directory"));
            }
            let old_tree = old_entry.filter(|(mode, _)| mode.is_tree()).map(|(_, oid)| oid);
            entry = self.build_tree(old_tree, changes, entry.is_none())?.map(|oid| (FileMode::TREE, oid));
        }
        if let Some((mode, content)) = changes.file {
            if entry.is_some_and(|(mode, _)| mode.is_tree()) {
                return Err(reject_path(changes.path, "is a directory"));
            }
            let old_mode = old_entry.and_then(|(mode, _)| mode.normalize_mode());
            let mode =
                mode.or(old_mode.filter(|mode| *mode == FileMode::EXECUTABLE)).unwrap_or(FileMode::FILE);
            let oid = match content {
                FileContent::New(data) => self.add_object(ObjectKind::Blob, data, None)?,
                FileContent::Linked(oid) if mode == FileMode::GITLINK => *oid,
                FileContent::Linked(oid) => match self.reader.get_entry(oid)?.header.kind {
                    ObjectKind::Blob => *oid,
                    kind => {
                        return Err(reject_path(
                            changes.path,
                            &format!("oid={oid} is a {kind}, expected a blob"),
                        ));
                    }
                },
            };
            entry = Some((mode, oid));
        }
        Ok(entry)
    }
}
