//! Archives with the files of `git archive`.

mod attributes;
mod conversion;
mod placeholders;
mod writer;

use std::io::Write;

use refquorum_types::ObjectId;

use self::attributes::{ATTRIBUTES_FILE_NAME, AttributeStack};
use self::conversion::Conversion;
use crate::diff::{FileVersion, TraversalCost, TreeComparison};
use crate::error::{check_limit, quote_bytes};
use crate::ingest::check_entry_name;
use crate::object::{FileMode, TreeIterator};
use crate::{Error, MAX_BUFFERED_OBJECT_SIZE, ObjectKind, ObjectReader, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFormat {
    Tar,
    TarGzip,
}

/// A selection of files, all of whose paths are safe to extract.
pub struct Archive {
    commit: Option<ObjectId>,
    tree: ObjectId,
    /// The selected file or directory. Empty for the whole tree.
    path: Vec<u8>,
}

struct ArchiveEntry<'a> {
    path: &'a [u8],
    version: FileVersion,
    conversion: Conversion,
}

impl Archive {
    /// Selects `path` in the pinned commit, tag or tree `root`. Returns `None` if `path` does not exist.
    pub fn select_files(reader: ObjectReader<'_>, root: &ObjectId, path: &[u8]) -> Result<Option<Self>> {
        let names: Vec<_> = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()).collect();
        names
            .iter()
            .try_for_each(|name| check_entry_name(name))
            .map_err(|reason| reject_path(path, &reason))?;
        let (oid, kind) = reader.peel_tags(*root, reader.get_entry(root)?.header.kind, |_| {})?;
        let (Some((_, tree)), Some(_)) = (reader.find_path(&oid, b"")?, reader.find_path(&oid, path)?) else {
            return Ok(None);
        };
        let archive =
            Self { commit: (kind == ObjectKind::Commit).then_some(oid), tree, path: names.join(&b'/') };
        let check_link = &mut |entry: ArchiveEntry<'_>| match entry.version.mode {
            FileMode::SYMLINK => {
                let size = reader.get_entry(&entry.version.oid)?.header.size;
                check_limit("max_link_size", MAX_BUFFERED_OBJECT_SIZE, size)
            }
            _ => Ok(()),
        };
        archive.visit_entries(reader, check_link).map(|()| Some(archive))
    }

    /// After a failure, `output` has neither the end marker of tar nor the trailer of gzip.
    pub fn write_archive(
        &self,
        reader: ObjectReader<'_>,
        format: ArchiveFormat,
        output: &mut dyn Write,
    ) -> Result<()> {
        writer::write_archive(self, reader, format, output)
    }

    /// Visits the entries in tree order. A directory is an entry if it has a file, even one with `export-ignore`.
    fn visit_entries(
        &self,
        reader: ObjectReader<'_>,
        visit_entry: &mut dyn FnMut(ArchiveEntry<'_>) -> Result<()>,
    ) -> Result<()> {
        let (mut listing, mut attributes) =
            (TreeComparison::new(reader, None, self.tree), AttributeStack::new(reader)?);
        enter_directory(&reader, &mut attributes, &mut listing.cost, b"", 0, &self.tree)?;
        // The depth, path length and version of each directory above the current path that is not visited yet.
        let mut pending_directories = Vec::<(usize, usize, FileVersion)>::new();
        while let Some(change) = listing.next().transpose()? {
            let (path, version, depth) = (&change.path[..], change.get_latest_version(), listing.get_depth());
            if !is_within(path, &self.path) && !is_within(&self.path, path) {
                listing.skip_directory();
                continue;
            }
            pending_directories
                .truncate(pending_directories.partition_point(|(other_depth, ..)| *other_depth < depth));
            let is_blob = version.mode.get_link_kind() == Some(ObjectKind::Blob);
            match (
                attributes.find_conversion(&mut listing.cost, path, depth, !is_blob)?,
                change.is_directory(),
            ) {
                (None, true) => listing.skip_directory(),
                (Some(_), true) => {
                    enter_directory(&reader, &mut attributes, &mut listing.cost, path, depth, &version.oid)?;
                    pending_directories.push((depth, path.len(), version));
                }
                (conversion, false) => {
                    for (_, length, version) in pending_directories.drain(..) {
                        visit_entry(ArchiveEntry {
                            path: &path[..length],
                            version,
                            conversion: Conversion::default(),
                        })?;
                    }
                    conversion.map_or(Ok(()), |conversion| {
                        visit_entry(ArchiveEntry { path, version, conversion })
                    })?;
                }
            }
        }
        Ok(())
    }
}

fn is_within(path: &[u8], directory: &[u8]) -> bool {
    directory.is_empty() || matches!(path.strip_prefix(directory), Some([] | [b'/', ..]))
}

fn reject_path(path: &[u8], reason: &str) -> Error {
    Error::InvalidRequest(format!("path {} is unsafe to extract: {reason}", quote_bytes(path)))
}

/// Checks the names in a tree, which an import may have stored unchecked, and adds its attributes.
fn enter_directory(
    reader: &ObjectReader<'_>,
    attributes: &mut AttributeStack<'_>,
    cost: &mut TraversalCost,
    path: &[u8],
    depth: usize,
    oid: &ObjectId,
) -> Result<()> {
    let data = reader.load_data(oid, ObjectKind::Tree)?;
    reader.charge_object(data.len() as u64)?;
    let mut names = foldhash::HashSet::default();
    for entry in TreeIterator::new(reader.get_object_format(), &data) {
        let entry = entry.map_err(|error| error.attach_object(oid, ObjectKind::Tree))?;
        let reject_entry = |reason: &str| {
            reject_path(&[path, if depth == 0 { b"" } else { b"/" }, entry.name].concat(), reason)
        };
        check_entry_name(entry.name).map_err(|reason| reject_entry(&reason))?;
        // A directory would be extracted through a symbolic link of the same name.
        if !names.insert(entry.name) {
            return Err(reject_entry("its directory has several entries of that name"));
        }
        if entry.name == ATTRIBUTES_FILE_NAME.as_bytes()
            && FileVersion::new(entry.mode, entry.oid).is_regular_file()
        {
            attributes.push_file(cost, path, depth, &entry.oid)?;
        }
    }
    Ok(())
}
