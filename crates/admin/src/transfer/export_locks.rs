//! Coordinates the exports into one directory, and removes the temporary files of those that were killed.
//!
//! Another user may be able to write to that directory. Each access below it is therefore relative to a directory
//! descriptor, and follows no symbolic link.

use std::ffi::{CString, OsStr};
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use parking_lot::RwLock;
use refquorum_config::TEMPORARY_FILE_PREFIX;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, fstat, mkdirat, openat, statat, unlinkat};
use rustix::io::Errno;

use super::legacy_export::REPLACED_DIRECTORY;

/// It is not a valid owner.
const LOCK_DIRECTORY: &str = ".locks";
/// Every running export has a shared lock on this file in `LOCK_DIRECTORY`. Releases 0.3.0 and 0.4.0 left such a file
/// in the directory of each owner.
const LOCK_FILE: &str = ".lock";
/// A stopped export must not keep the later ones from ending.
const LOCK_TIMEOUT: Duration = Duration::from_mins(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Protects the temporary files of one run from their removal by another.
pub(super) struct DirectoryLock {
    lock_directory: File,
    /// Only for messages.
    lock_directory_path: PathBuf,
    /// This file outlasts the run only if that is killed.
    marker_name: String,
    file: File,
    /// Whether the lock on `file` is exclusive. Each call of `run_exclusively_if_full` has a read lock while it runs.
    is_exclusive: RwLock<bool>,
}

/// Excludes other runs from one item. Whoever holds it from the first read of the cluster to the last write never
/// adds an older state after a newer one.
pub(super) struct ItemLock<'a> {
    lock_directory: &'a File,
    file_name: String,
    _file: File,
}

fn open_entry(directory: &File, name: impl rustix::path::Arg, flags: OFlags) -> Result<File, Errno> {
    openat(directory, name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::from(0o666)).map(File::from)
}

fn list_entry_names(directory: &File) -> Result<Vec<CString>, Errno> {
    Dir::read_from(directory)?.map(|entry| Ok(entry?.file_name().into())).collect()
}

fn has_temporary_prefix(name: &CString) -> bool {
    name.as_bytes().starts_with(TEMPORARY_FILE_PREFIX.as_bytes())
}

/// Changes the mode only of a file that it has created.
fn open_lock_file(lock_directory: &File, file_name: &str) -> io::Result<File> {
    loop {
        match open_entry(lock_directory, file_name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL) {
            // Other users may export too. A file system without modes needs none.
            Ok(file) => {
                _ = file.set_permissions(Permissions::from_mode(0o666));
                return Ok(file);
            }
            Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        match open_entry(lock_directory, file_name, OFlags::RDWR) {
            Err(Errno::NOENT) => {}
            result => return Ok(result?),
        }
    }
}

/// Opens the subdirectory `name`, and returns whether it has created it. In that case it has the access rights of
/// `parent`, as far as the user and the file system allow.
pub(super) fn create_shared_directory(parent: &File, name: &OsStr) -> io::Result<(File, bool)> {
    let is_created = match mkdirat(parent, name, Mode::from(0o777)) {
        Err(Errno::EXIST) => false,
        result => result.map(|()| true)?,
    };
    let directory = open_entry(parent, name, OFlags::DIRECTORY)?;
    if is_created {
        let metadata = parent.metadata()?;
        let (uid, gid) = (Some(metadata.uid()), Some(metadata.gid()));
        _ = fchown(&directory, uid, gid).or_else(|_| fchown(&directory, None, gid));
        _ = directory.set_permissions(metadata.permissions());
    }
    Ok((directory, is_created))
}

/// Returns false if another process has a lock on `file`.
fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Waits up to `deadline` for the exclusive lock on `file`.
fn wait_for_lock(file: &File, deadline: Instant, item_name: &str, bar: &ProgressBar) -> io::Result<()> {
    if try_lock_file(file)? {
        return Ok(());
    }
    bar.suspend(|| eprintln!("waiting for another export of {item_name}"));
    while !try_lock_file(file)? {
        if Instant::now() >= deadline {
            let message = format!("another export still has the lock after {LOCK_TIMEOUT:?}");
            return Err(io::Error::new(ErrorKind::TimedOut, message));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl DirectoryLock {
    /// Creates `export_directory` if it is absent. Removes the files of killed runs if no other run is in progress.
    pub fn lock_directory(export_directory: &Path) -> Result<Self> {
        Self::acquire_lock(export_directory).with_context(|| {
            format!("cannot create or lock {}", export_directory.join(LOCK_DIRECTORY).display())
        })
    }

    fn acquire_lock(export_directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(export_directory)?;
        let directory = File::open(export_directory)?;
        let (lock_directory, is_first_run) = create_shared_directory(&directory, LOCK_DIRECTORY.as_ref())?;
        let file = open_lock_file(&lock_directory, LOCK_FILE)?;
        if try_lock_file(&file)? {
            let mut stale_names = list_entry_names(&lock_directory)?;
            stale_names.retain(has_temporary_prefix);
            if is_first_run || !stale_names.is_empty() {
                // Files that cannot be removed must not prevent a backup.
                let result = remove_temporary_files(&directory, 1).and_then(|()| {
                    stale_names.iter().try_for_each(|name| unlinkat(&lock_directory, name, AtFlags::empty()))
                });
                if let Err(error) = result {
                    eprintln!("cannot remove the temporary files in {}: {error}", export_directory.display());
                }
            }
            file.unlock()?;
        }
        file.lock_shared()?;
        let nanoseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let marker_name = format!("{TEMPORARY_FILE_PREFIX}{}-{nanoseconds}", std::process::id());
        // Without the marker, the next writer of each repository still removes its temporary files.
        if let Err(error) = open_lock_file(&lock_directory, &marker_name)
            && !is_disk_full(&error)
        {
            return Err(error);
        }
        let lock_directory_path = export_directory.join(LOCK_DIRECTORY);
        Ok(Self { lock_directory, lock_directory_path, marker_name, file, is_exclusive: RwLock::new(false) })
    }

    /// Waits up to `LOCK_TIMEOUT` until no other run has the lock of `item_name`, which is the name of a repository or a file.
    pub fn lock_item(&self, item_name: &str, bar: &ProgressBar) -> Result<ItemLock<'_>> {
        let lock_directory = &self.lock_directory;
        let file_name = TEMPORARY_FILE_PREFIX.to_owned() + &item_name.replace('/', "@");
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let lock_file = || -> io::Result<File> {
            loop {
                let file = open_lock_file(lock_directory, &file_name)?;
                wait_for_lock(&file, deadline, item_name, bar)?;
                // The previous holder removes the file.
                match statat(lock_directory, &file_name, AtFlags::SYMLINK_NOFOLLOW) {
                    Ok(status) if status.st_ino == fstat(&file)?.st_ino => return Ok(file),
                    Ok(_) | Err(Errno::NOENT) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        };
        let file = lock_file().with_context(|| {
            format!("cannot lock {}", self.lock_directory_path.join(&file_name).display())
        })?;
        Ok(ItemLock { lock_directory, file_name, _file: file })
    }

    /// Calls `action` while no other run has `item_name`. If the disk has no space for the item's lock file, this run
    /// excludes all others until it ends, which needs no new file. The run must take no lock with `lock_item`.
    pub fn run_exclusively_if_full<T>(
        &self,
        item_name: &str,
        bar: &ProgressBar,
        action: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        loop {
            let is_exclusive = self.is_exclusive.read();
            match (!*is_exclusive).then(|| self.lock_item(item_name, bar)).transpose() {
                Ok(_item_lock) => return action(),
                Err(error) if error.downcast_ref().is_some_and(is_disk_full) => drop(is_exclusive),
                Err(error) => return Err(error),
            }
            self.upgrade_lock(bar).with_context(|| {
                format!(
                    "the disk is full, and cannot lock {}",
                    self.lock_directory_path.join(LOCK_FILE).display()
                )
            })?;
        }
    }

    /// The conversion of a file lock is not atomic, so it waits until this run has no item and no temporary file.
    fn upgrade_lock(&self, bar: &ProgressBar) -> io::Result<()> {
        let mut is_exclusive = self.is_exclusive.write();
        if !*is_exclusive {
            self.file.unlock()?;
            if let Err(error) =
                wait_for_lock(&self.file, Instant::now() + LOCK_TIMEOUT, "any repository", bar)
            {
                return self.file.lock_shared().and(Err(error));
            }
            *is_exclusive = true;
        }
        Ok(())
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        _ = unlinkat(&self.lock_directory, &self.marker_name, AtFlags::empty());
    }
}

impl Drop for ItemLock<'_> {
    fn drop(&mut self) {
        _ = unlinkat(self.lock_directory, &self.file_name, AtFlags::empty());
    }
}

/// Returns whether `file_name` is that of a temporary file of releases up to 0.4.0, or of Git's lock for one.
fn is_old_temporary_name(file_name: &str) -> bool {
    let suffix = file_name.strip_suffix(".lock").unwrap_or(file_name).strip_prefix(".tmp");
    suffix.is_some_and(|suffix| suffix.len() == 6 && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric()))
}

/// Removes a file, or a directory that has only files.
fn remove_temporary_entry(directory: &File, name: &CString) -> Result<(), Errno> {
    let Ok(subdirectory) = open_entry(directory, name, OFlags::DIRECTORY) else {
        return unlinkat(directory, name, AtFlags::empty());
    };
    for file_name in list_entry_names(&subdirectory)? {
        if !matches!(file_name.as_bytes(), b"." | b"..") {
            unlinkat(&subdirectory, file_name, AtFlags::empty())?;
        }
    }
    unlinkat(directory, name, AtFlags::REMOVEDIR)
}

/// Removes the temporary files in `directory`, and in its subdirectories down to `max_depth`.
fn remove_temporary_files(directory: &File, max_depth: usize) -> Result<(), Errno> {
    let names = match list_entry_names(directory) {
        Err(Errno::ACCESS) => return Ok(()),
        result => result?,
    };
    // Other programs create files with the old names too.
    let has_old_exports = names.iter().any(|name| name.as_bytes() == LOCK_FILE.as_bytes());
    for name in &names {
        let file_name = name.to_string_lossy();
        if has_temporary_prefix(name) || (has_old_exports && is_old_temporary_name(&file_name)) {
            remove_temporary_entry(directory, name)?;
        } else if max_depth > 0 && !file_name.starts_with('.') {
            // It has one export directory per subdirectory.
            let depth = if file_name == REPLACED_DIRECTORY { max_depth + 1 } else { max_depth - 1 };
            match open_entry(directory, name, OFlags::DIRECTORY) {
                // A file, a symbolic link, a removed entry, or a directory such as `lost+found`.
                Err(Errno::NOTDIR | Errno::LOOP | Errno::NOENT | Errno::ACCESS | Errno::PERM) => {}
                subdirectory => remove_temporary_files(&subdirectory?, depth)?,
            }
        }
    }
    Ok(())
}
