//! Tells a bad sector of the log, the index, the format marker or their inodes from an outage of the disk, which must never discard a node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::Advice;

use crate::OpenError;
use crate::background::Signal;
use crate::directory::{Directory, probe_entry};
use crate::error::is_device_error;

const ATTEMPT_COUNT: u32 = 8;

/// Reads from the device, and not from the page cache.
fn read_uncached(path: &Path) -> io::Result<()> {
    read_uncached_file(&File::open(path)?)
}

fn read_uncached_file(file: &File) -> io::Result<()> {
    rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
    let (mut buffer, mut offset) = (vec![0; 256 << 10], 0);
    while let length @ 1.. = file.read_at(&mut buffer, offset)? {
        offset += length as u64;
    }
    Ok(())
}

impl Directory {
    /// Returns the format marker, or a log segment if that is `path`.
    fn find_reference_file(&self, path: &Path) -> io::Result<PathBuf> {
        if path != self.get_format_path() {
            return Ok(self.get_format_path());
        }
        let paths = fs::read_dir(&self.log)?.filter_map(|entry| Some(entry.ok()?.path()));
        let segments = paths.filter(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0));
        segments.min().ok_or_else(|| io::Error::other(format!("cannot read {}", path.display())))
    }

    /// Returns whether each read of `path` during `duration` fails, while the disk delivers another file between
    /// them. Fails if it does not, or once `stop_signal` is stopped.
    pub fn has_bad_sector(&self, path: &Path, duration: Duration, stop_signal: &Signal) -> io::Result<bool> {
        for _ in 0..ATTEMPT_COUNT {
            match read_uncached(path) {
                Err(error) if is_device_error(&error) => read_uncached(&self.find_reference_file(path)?)?,
                result => return result.map(|()| false),
            }
            stop_signal.pause_task(duration / ATTEMPT_COUNT)?;
        }
        Ok(true)
    }

    /// Returns whether each [`probe_entry`] of `path` during `duration` fails, while the disk stores and delivers a new
    /// file between them. Fails if it does not. No existing file is the evidence, because `path` may contain them all.
    fn has_unreadable_inode(&self, path: &Path, duration: Duration) -> io::Result<bool> {
        for _ in 0..ATTEMPT_COUNT {
            match probe_entry(path) {
                Err(error) if is_device_error(&error) => {
                    let file = tempfile::tempfile_in(&self.outer_root)?;
                    file.write_all_at(&[1; 4096], 0)?;
                    file.sync_all()?;
                    read_uncached_file(&file)?;
                }
                _ => return Ok(false),
            }
            Signal::default().pause_task(duration / ATTEMPT_COUNT)?;
        }
        Ok(true)
    }

    /// Fails with [`OpenError::Corrupt`] if a directory, a marker, or a file of the log or the index has a bad sector.
    pub fn check_sectors(&self, duration: Duration) -> Result<(), OpenError> {
        let create_error = |path: &Path| {
            OpenError::Corrupt(format!("{} has been unreadable for {duration:?}", path.display()))
        };
        for path in [&self.root].into_iter().chain(&self.list_entries()) {
            if self.has_unreadable_inode(path, duration)? {
                return Err(create_error(path));
            }
        }
        let check_file = |path: &Path| match self.has_unreadable_inode(path, duration)?
            || (path.is_file() && self.has_bad_sector(path, duration, &Signal::default())?)
        {
            true => Err(create_error(path)),
            false => Ok(()),
        };
        check_file(&self.get_format_path())?;
        for directory in [&self.log, &self.index, &self.index.join("tables")] {
            fs::read_dir(directory)?.try_for_each(|entry| check_file(&entry?.path()))?;
        }
        Ok(())
    }
}
