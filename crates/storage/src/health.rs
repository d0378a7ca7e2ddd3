//! Reports fatal errors and corruption to the owner of the storage.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crate::background::Signal;
use crate::directory::Directory;
use crate::{Corruption, CorruptionCallback, FatalErrorCallback, StorageOptions};

pub struct Health {
    directory: Arc<Directory>,
    on_fatal_error: FatalErrorCallback,
    on_corruption: CorruptionCallback,
    bad_sector_timeout: Duration,
    pub stop_signal: Signal,
    has_failed: AtomicBool,
    is_index_damaged: AtomicBool,
    pub corruption_count: AtomicU64,
}

impl Health {
    pub fn new(options: &StorageOptions, directory: Arc<Directory>) -> Self {
        Self {
            directory,
            on_fatal_error: options.on_fatal_error.clone(),
            on_corruption: options.on_corruption.clone(),
            bad_sector_timeout: options.bad_sector_timeout,
            stop_signal: Signal::default(),
            has_failed: AtomicBool::new(false),
            is_index_damaged: AtomicBool::new(false),
            corruption_count: AtomicU64::new(0),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::SeqCst)
    }

    pub fn report_fatal_error(&self, error: &io::Error) {
        if !self.has_failed.swap(true, Ordering::SeqCst) {
            (self.on_fatal_error)(error);
        }
    }

    pub fn report_corruption(&self, corruption: Corruption) {
        self.corruption_count.fetch_add(1, Ordering::Relaxed);
        (self.on_corruption)(corruption);
    }

    /// Returns whether the file at `path` stays unreadable while the disk works. Blocks.
    pub fn has_bad_sector(&self, path: &Path) -> bool {
        self.directory.has_bad_sector(path, self.bad_sector_timeout, &self.stop_signal).unwrap_or(false)
    }

    /// Reports the index as damaged if the table at `path` has a bad sector. Blocks. The next open checks that again,
    /// and keeps the data if the table has become readable.
    pub fn inspect_unreadable_table(&self, path: &Path) {
        // The marker comes first, because a shutdown interrupts the check.
        let detail = format!("{} is unreadable", path.display());
        if let Err(error) = self.directory.mark_unreadable(&detail) {
            tracing::error!(%error, "cannot mark the data directory as unreadable");
        }
        if self.has_bad_sector(path) && !self.is_index_damaged.swap(true, Ordering::SeqCst) {
            self.report_corruption(Corruption::Index { detail });
        }
    }

    /// Reports `error` from an operation on the index if it means damage, and returns it.
    pub fn inspect_index_error(&self, error: io::Error) -> io::Error {
        if error.kind() == io::ErrorKind::InvalidData && !self.is_index_damaged.swap(true, Ordering::SeqCst) {
            let detail = error.to_string();
            if let Err(error) = self.directory.mark_damaged(&detail) {
                tracing::error!(%error, "cannot mark the data directory as damaged");
            }
            self.report_corruption(Corruption::Index { detail });
        }
        error
    }
}
