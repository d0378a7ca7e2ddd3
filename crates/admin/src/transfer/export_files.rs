//! The files of one repository in an export directory. `OWNER/NAME.json` describes the repository, and
//! `OWNER/NAME.bundle` is a standard Git bundle of all its refs.
//!
//! The replacement of the metadata file commits an export. Its bundle is `OWNER/NAME.bundle.new` from just before
//! that until just after, and the checksum in the metadata tells which of the two bundles belongs to it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use refquorum_config::{FileAccess, TEMPORARY_FILE_PREFIX, read_text, replace_file};
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};
use xxhash_rust::xxh3::Xxh3;

use crate::client::RepositorySettings;

/// Has one export directory per repository whose name another one has taken. It is not a valid owner.
pub(super) const REPLACED_DIRECTORY: &str = "@replaced";
const READ_BUFFER_SIZE: usize = 1 << 20;

/// What a bundle cannot express. Releases before 0.3.0 wrote none of the optional fields.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Metadata {
    /// A file system that ignores letter case does not preserve it in the path.
    pub name: Option<String>,
    pub id: Option<String>,
    #[serde(flatten)]
    pub settings: RepositorySettings,
    pub max_stored_size: Option<u64>,
    /// False for a repository without refs, of which Git writes no bundle.
    pub has_bundle: bool,
    pub bundle_xxh3_128: Option<String>,
}

pub(super) fn compute_checksum(path: &Path) -> io::Result<String> {
    let (mut reader, mut hasher) =
        (BufReader::with_capacity(READ_BUFFER_SIZE, File::open(path)?), Xxh3::new());
    while let buffer @ [_, ..] = reader.fill_buf()? {
        hasher.update(buffer);
        let length = buffer.len();
        reader.consume(length);
    }
    Ok(format!("{:032x}", hasher.digest128()))
}

fn remove_if_present(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}

/// A bundle that an export may replace at any time. Its descriptor keeps the inode number from being reused.
pub(super) struct OpenBundle<'a> {
    pub path: &'a Path,
    file: File,
}

impl OpenBundle<'_> {
    /// No file returns to a path, so a success means that every read of `path` so far was of one file.
    pub fn check_unchanged(&self) -> Result<()> {
        let inode = self.file.metadata()?.ino();
        ensure!(
            fs::metadata(self.path).is_ok_and(|metadata| metadata.ino() == inode),
            "{} was replaced while it was read: repeat the restore",
            self.path.display()
        );
        Ok(())
    }
}

/// A caller that changes the files must hold the item lock of `name`.
pub(super) struct ExportFiles<'a> {
    export_directory: &'a Path,
    name: &'a RepositoryName,
    metadata_file: PathBuf,
    bundle_file: PathBuf,
    new_bundle_file: PathBuf,
}

impl<'a> ExportFiles<'a> {
    pub fn new(export_directory: &'a Path, name: &'a RepositoryName) -> Self {
        let [metadata_file, bundle_file, new_bundle_file] = ["json", "bundle", "bundle.new"]
            .map(|extension| export_directory.join(format!("{name}.{extension}")));
        Self { export_directory, name, metadata_file, bundle_file, new_bundle_file }
    }

    fn get_owner_directory(&self) -> &Path {
        self.bundle_file.parent().expect("the owner is a directory")
    }

    pub fn read_metadata(&self) -> Result<Metadata> {
        serde_json::from_str(&read_text(&self.metadata_file)?)
            .with_context(|| format!("invalid file {}", self.metadata_file.display()))
    }

    /// Returns the name in `metadata` if it differs from the path, but only in letter case.
    pub fn find_other_case(&self, metadata: &Metadata) -> Option<RepositoryName> {
        let name = RepositoryName::parse_str(metadata.name.as_ref()?).ok()?;
        (name != *self.name && name.as_str().eq_ignore_ascii_case(self.name.as_str())).then_some(name)
    }

    fn is_new_bundle_committed(&self, metadata: &Metadata) -> io::Result<bool> {
        Ok(self.new_bundle_file.try_exists()?
            && metadata.bundle_xxh3_128 == Some(compute_checksum(&self.new_bundle_file)?))
    }

    /// Returns the bundle that `metadata` describes, after it has verified the checksum.
    pub fn find_bundle(&self, metadata: &Metadata) -> Result<OpenBundle<'_>> {
        if let Ok(file) = File::open(&self.new_bundle_file)
            && self.is_new_bundle_committed(metadata)?
        {
            return Ok(OpenBundle { path: &self.new_bundle_file, file });
        }
        let path = self.bundle_file.display();
        let file = File::open(&self.bundle_file).with_context(|| format!("cannot read {path}"))?;
        if let Some(expected) = &metadata.bundle_xxh3_128 {
            let actual =
                compute_checksum(&self.bundle_file).with_context(|| format!("cannot read {path}"))?;
            ensure!(
                actual == *expected || self.read_metadata()? == *metadata,
                "{path} was replaced while it was read: repeat the restore"
            );
            ensure!(actual == *expected, "{path} is damaged: checksum={actual}, expected {expected}");
        }
        Ok(OpenBundle { path: &self.bundle_file, file })
    }

    pub fn create_temporary_file(&self) -> Result<TempPath> {
        fs::create_dir_all(self.get_owner_directory())?;
        Ok(NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, self.get_owner_directory())?.into_temp_path())
    }

    /// Completes or discards an export that was interrupted.
    pub fn recover_files(&self) -> Result<()> {
        if self.new_bundle_file.try_exists()? {
            let metadata = self.metadata_file.try_exists()?.then(|| self.read_metadata()).transpose()?;
            match metadata {
                Some(metadata) if self.is_new_bundle_committed(&metadata)? => self.publish_bundle()?,
                _ => fs::remove_file(&self.new_bundle_file)?,
            }
        }
        Ok(())
    }

    fn publish_bundle(&self) -> io::Result<()> {
        fs::rename(&self.new_bundle_file, &self.bundle_file)?;
        File::open(self.get_owner_directory())?.sync_all()
    }

    /// Replaces both files atomically. `bundle` is a synced file of `create_temporary_file`. `is_superseded` tells
    /// whether stored files of another or an unknown repository have nothing that the new ones lack.
    pub fn replace_files(
        &self,
        metadata: &Metadata,
        bundle: Option<TempPath>,
        is_superseded: impl Fn(&Metadata, &Path) -> bool,
    ) -> Result<()> {
        self.recover_files()?;
        match self.read_metadata() {
            Ok(stored) if stored.id == metadata.id => {}
            Ok(stored) if let Some(other_name) = self.find_other_case(&stored) => anyhow::bail!(
                "{} is the export of {other_name}, because the file system ignores letter case: export one of them to another directory",
                self.metadata_file.display()
            ),
            Ok(stored) if is_superseded(&stored, &self.bundle_file) => {}
            stored => self.copy_replaced_files(stored.ok().and_then(|stored| stored.id))?,
        }
        let has_bundle = bundle.is_some();
        if let Some(bundle) = bundle {
            bundle.persist(&self.new_bundle_file)?;
            File::open(self.get_owner_directory())?.sync_all()?;
        }
        replace_file(&self.metadata_file, &(serde_json::to_string(metadata)? + "\n"), FileAccess::Public)?;
        Ok(if has_bundle { self.publish_bundle() } else { remove_if_present(&self.bundle_file) }?)
    }

    /// Durably copies the files, if there are any, into `REPLACED_DIRECTORY`.
    fn copy_replaced_files(&self, id: Option<String>) -> Result<()> {
        let key = match id.filter(|id| RepositoryName::is_valid_owner(id)) {
            Some(id) => id,
            None => format!("unknown-{}", UNIX_EPOCH.elapsed()?.as_secs()),
        };
        let directory = self.export_directory.join(REPLACED_DIRECTORY).join(key);
        let copies = ExportFiles::new(&directory, self.name);
        for (source, target) in
            [(&self.bundle_file, &copies.bundle_file), (&self.metadata_file, &copies.metadata_file)]
        {
            if source.try_exists()? {
                let copy = copies.create_temporary_file()?;
                fs::copy(source, &copy).with_context(|| format!("cannot copy to {}", target.display()))?;
                File::open(&copy)?.sync_all()?;
                copy.persist(target)?;
                // The owner, the key, `REPLACED_DIRECTORY` and the export directory.
                target.ancestors().skip(1).take(4).try_for_each(|path| File::open(path)?.sync_all())?;
            }
        }
        Ok(())
    }
}
