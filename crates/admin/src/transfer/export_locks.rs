//! Coordinates the exports into one directory, and removes the temporary files of those that were killed.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use refquorum_config::TEMPORARY_FILE_PREFIX;
use rustix::fs::OFlags;
use tempfile::{NamedTempFile, TempPath};

use super::export_files::REPLACED_DIRECTORY;

/// It is not a valid owner.
pub(super) const LOCK_DIRECTORY: &str = ".locks";
/// Every running export has a shared lock on this file in `LOCK_DIRECTORY`. Releases 0.3.0 and 0.4.0 left such a file
/// in the directory of each owner.
const LOCK_FILE: &str = ".lock";
/// A stopped export must not keep the later ones from ending.
const LOCK_TIMEOUT: Duration = Duration::from_mins(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Protects the temporary files of one run from their removal by another.
pub(super) struct DirectoryLock {
    lock_directory: PathBuf,
    /// Outlasts the run only if that is killed.
    _marker_file: TempPath,
    _file: File,
}

/// Excludes other runs from one item. Whoever holds it from the first read of the cluster to the last write never
/// replaces files by an older state.
pub(super) struct ItemLock {
    path: PathBuf,
    _file: File,
}

/// Follows no symbolic link, and changes the mode only of a file that it has created.
fn open_lock_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
    loop {
        match options.clone().create_new(true).open(path) {
            // Other users may export too. A file system without modes needs none.
            Ok(file) => {
                _ = file.set_permissions(Permissions::from_mode(0o666));
                return Ok(file);
            }
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            Err(_) => {}
        }
        match options.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result,
        }
    }
}

/// Returns whether it has created `path`, which then has the access rights of `export_directory` as far as the user
/// and the file system allow. Fails if `path` is a symbolic link.
fn create_lock_directory(export_directory: &Path, path: &Path) -> io::Result<bool> {
    fs::create_dir_all(export_directory)?;
    let is_created = match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
        result => result.map(|()| true)?,
    };
    let flags = OFlags::NOFOLLOW | OFlags::DIRECTORY;
    let directory = File::options().read(true).custom_flags(flags.bits().cast_signed()).open(path)?;
    if is_created {
        let metadata = fs::metadata(export_directory)?;
        let (uid, gid) = (Some(metadata.uid()), Some(metadata.gid()));
        _ = fchown(&directory, uid, gid).or_else(|_| fchown(&directory, None, gid));
        _ = directory.set_permissions(metadata.permissions());
    }
    Ok(is_created)
}

/// Returns false if another process has a lock on `file`.
fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

impl DirectoryLock {
    /// Creates `export_directory` if it is absent. Removes the files of killed runs if no other run is in progress.
    pub fn lock_directory(export_directory: &Path) -> io::Result<Self> {
        let lock_directory = export_directory.join(LOCK_DIRECTORY);
        let is_first_run = create_lock_directory(export_directory, &lock_directory)?;
        let file = open_lock_file(&lock_directory.join(LOCK_FILE))?;
        if try_lock_file(&file)? {
            let mut stale_entries = fs::read_dir(&lock_directory)?.collect::<io::Result<Vec<_>>>()?;
            stale_entries
                .retain(|entry| entry.file_name().to_string_lossy().starts_with(TEMPORARY_FILE_PREFIX));
            if is_first_run || !stale_entries.is_empty() {
                // Files that cannot be removed must not prevent a backup.
                let result = remove_temporary_files(export_directory, 1)
                    .and_then(|()| stale_entries.iter().try_for_each(|entry| fs::remove_file(entry.path())));
                if let Err(error) = result {
                    eprintln!("cannot remove the temporary files in {}: {error}", export_directory.display());
                }
            }
            file.unlock()?;
        }
        file.lock_shared()?;
        let marker_file =
            NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, &lock_directory)?.into_temp_path();
        Ok(Self { lock_directory, _marker_file: marker_file, _file: file })
    }

    /// Waits up to `LOCK_TIMEOUT` until no other run has the lock of `item_name`, which is the name of a repository or a file.
    pub fn lock_item(&self, item_name: &str, bar: &ProgressBar) -> Result<ItemLock> {
        let path = self.lock_directory.join(TEMPORARY_FILE_PREFIX.to_owned() + &item_name.replace('/', "@"));
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let lock_file = || loop {
            let file = open_lock_file(&path)?;
            if !try_lock_file(&file)? {
                bar.suspend(|| eprintln!("waiting for another export of {item_name}"));
                while !try_lock_file(&file)? {
                    if Instant::now() >= deadline {
                        let message = format!("another export still has the lock after {LOCK_TIMEOUT:?}");
                        return Err(io::Error::new(ErrorKind::TimedOut, message));
                    }
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            // The previous holder removes the file.
            match fs::metadata(&path) {
                Ok(metadata) if metadata.ino() == file.metadata()?.ino() => return Ok(file),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                Ok(_) | Err(_) => {}
            }
        };
        let file = lock_file().with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(ItemLock { path, _file: file })
    }
}

impl Drop for ItemLock {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

/// Returns whether `file_name` is that of a temporary file of releases up to 0.4.0, or of Git's lock for one.
fn is_old_temporary_name(file_name: &str) -> bool {
    let suffix = file_name.strip_suffix(".lock").unwrap_or(file_name).strip_prefix(".tmp");
    suffix.is_some_and(|suffix| suffix.len() == 6 && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric()))
}

/// Removes the temporary files in `directory`, and in its subdirectories down to `max_depth`.
fn remove_temporary_files(directory: &Path, max_depth: usize) -> io::Result<()> {
    let entries = match fs::read_dir(directory) {
        // For example `lost+found`.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(()),
        result => result?,
    };
    // Other programs create files with the old names too.
    let has_old_exports = directory.join(LOCK_FILE).exists();
    for entry in entries {
        let entry = entry?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        if file_name.starts_with(TEMPORARY_FILE_PREFIX)
            || (has_old_exports && is_old_temporary_name(&file_name))
        {
            fs::remove_file(entry.path())?;
        } else if max_depth > 0 && !file_name.starts_with('.') && entry.path().is_dir() {
            // It has one export directory per subdirectory.
            let depth = if file_name == REPLACED_DIRECTORY { max_depth + 1 } else { max_depth - 1 };
            remove_temporary_files(&entry.path(), depth)?;
        }
    }
    Ok(())
}
