//! Detects an export directory whose volume is not mounted.
//!
//! The file system does not tell an unused mount point from a new directory. Each export therefore records the mount
//! point of its directory outside the volume, in the state directory of its user.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use xxhash_rust::xxh3::xxh3_128;

/// The mount points that have held an export directory. Each has a file with the inode number of the volume's root.
pub(super) struct VolumeRecords {
    /// `None` for a user without a home directory.
    directory: Option<PathBuf>,
}

fn is_mount_point(path: &Path) -> Result<bool> {
    match statx(CWD, path, AtFlags::empty(), StatxFlags::empty()) {
        Ok(status) if status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) => {
            Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        }
        // Linux before 5.8 lacks the attribute.
        _ => Ok(fs::metadata(path)?.dev() != fs::metadata(path.join(".."))?.dev()),
    }
}

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve_prefix =
        |prefix: &Path| Some(prefix.canonicalize().ok()?.join(path.strip_prefix(prefix).ok()?));
    Ok(path.ancestors().find_map(resolve_prefix).context("cannot resolve /")?.components().collect())
}

impl VolumeRecords {
    pub fn from_environment() -> Self {
        let state_directory = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|path| path.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        Self { directory: state_directory.map(|path| path.join("refquorum/export-volumes")) }
    }

    fn build_record_path(&self, mount_point: &Path) -> Option<PathBuf> {
        Some(self.directory.as_ref()?.join(format!("{:032x}", xxh3_128(mount_point.as_os_str().as_bytes()))))
    }

    /// Fails if `export_directory` is at or below a recorded mount point whose volume is absent.
    pub fn check_mounted(&self, export_directory: &Path) -> Result<()> {
        for path in resolve_path(export_directory)?.ancestors() {
            let Some(record_path) = self.build_record_path(path) else { break };
            // Without access to the state directory, `record_volume` has stored nothing, and warns.
            if fs::symlink_metadata(&record_path).is_err() {
                continue;
            }
            let recorded_inode = fs::read_to_string(&record_path)
                .with_context(|| format!("cannot read {}", record_path.display()))?;
            // A sandbox may have mounted the directory onto itself, which keeps the inode number.
            let is_mounted = match fs::metadata(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => false,
                result => {
                    let metadata = result.with_context(|| format!("cannot read {}", path.display()))?;
                    is_mount_point(path)? || recorded_inode == metadata.ino().to_string()
                }
            };
            ensure!(
                is_mounted,
                "the volume of an earlier export is not mounted at {}: mount it, or delete {} if it is no longer used",
                path.display(),
                record_path.display()
            );
        }
        Ok(())
    }

    /// Records the mount point of `export_directory`, unless that is the root directory.
    pub fn record_volume(&self, export_directory: &Path) -> Result<()> {
        for path in export_directory.canonicalize()?.ancestors().filter(|path| path.parent().is_some()) {
            if !is_mount_point(path)? {
                continue;
            }
            let (directory, record_path) = (self.directory.as_ref().zip(self.build_record_path(path)))
                .context("neither XDG_STATE_HOME nor HOME is set")?;
            let inode = fs::metadata(path)?.ino().to_string();
            if fs::read_to_string(&record_path).is_ok_and(|recorded_inode| recorded_inode == inode) {
                break;
            }
            let write_record = || {
                fs::create_dir_all(directory)?;
                let file = tempfile::NamedTempFile::new_in(directory)?;
                fs::write(file.path(), inode)?;
                file.as_file().sync_all()?;
                file.persist(&record_path)?;
                fs::File::open(directory)?.sync_all()
            };
            return write_record().with_context(|| format!("cannot write {}", record_path.display()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_only_the_directories_of_an_unmounted_volume() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let (records, mount_point) =
            (VolumeRecords { directory: Some(root.join("state")) }, root.join("backup"));
        records.record_volume(Path::new("/proc/self")).unwrap();
        records.check_mounted(Path::new("/proc/absent")).unwrap();

        // The record now states that `/proc` was mounted at `mount_point`.
        let record_path = records.build_record_path(&mount_point).unwrap();
        fs::rename(records.build_record_path(Path::new("/proc")).unwrap(), &record_path).unwrap();
        records.check_mounted(&mount_point.join("git")).unwrap_err();
        fs::create_dir(&mount_point).unwrap();
        std::os::unix::fs::symlink(&mount_point, root.join("link")).unwrap();
        for path in ["backup", "backup/", "backup/git/2027-01-31", "link/git"] {
            let message = records.check_mounted(&root.join(path)).unwrap_err().to_string();
            assert!(message.contains("is not mounted"), "path={path}, message={message}");
        }
        records.check_mounted(&root.join("other")).unwrap();
        fs::write(record_path, fs::metadata(&mount_point).unwrap().ino().to_string()).unwrap();
        records.check_mounted(&mount_point).unwrap();
    }
}
