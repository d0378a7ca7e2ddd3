//! Tells a bad sector of the log or the index from an outage of the disk, which must never discard a node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::Advice;

use crate::OpenError;
use crate::background::Signal;
use crate::directory::Directory;
use crate::error::is_device_error;

const ATTEMPT_COUNT: u32 = 8;

/// Reads from the device, and not from the page cache.
fn read_uncached(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
    let (mut buffer, mut offset) = (vec![0; 256 << 10], 0);
    while let length @ 1.. = file.read_at(&mut buffer, offset)? {
        offset += length as u64;
    }
    Ok(())
}

impl Directory {
    /// Returns whether each read of `path` during `duration` fails, while the disk delivers the format marker between
    /// them. Fails if it does not, or once `stop_signal` is stopped.
    pub fn has_bad_sector(&self, path: &Path, duration: Duration, stop_signal: &Signal) -> io::Result<bool> {
        for _ in 0..ATTEMPT_COUNT {
            match read_uncached(path) {
                Err(error) if is_device_error(&error) => read_uncached(&self.get_format_path())?,
                result => return result.map(|()| false),
            }
            stop_signal.pause_task(duration / ATTEMPT_COUNT)?;
        }
        Ok(true)
    }

    /// Fails with [`OpenError::Corrupt`] if a file of the log or the index has a bad sector.
    pub fn check_sectors(&self, duration: Duration) -> Result<(), OpenError> {
        for directory in [&self.log, &self.index, &self.index.join("tables")] {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                if path.is_file() && self.has_bad_sector(&path, duration, &Signal::default())? {
                    return Err(OpenError::Corrupt(format!(
                        "{} has been unreadable for {duration:?}",
                        path.display()
                    )));
                }
            }
        }
        Ok(())
    }
}
