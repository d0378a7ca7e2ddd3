//! One snapshot: a file and its index.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};
use refquorum_types::ObjectId;

use super::batch::BatchPosition;
use super::index::{Index, Row, RowSet};
use crate::temporary_file::delete_file;
use crate::{CacheKey, Result};

/// One read covers at most this many bytes, or one larger entry.
pub(super) const READ_SIZE: usize = 128 << 10;
pub(super) const MAX_ROWS_PER_READ: usize = 512;
/// Reading a longer range of unselected entries costs more than another system call.
const MAX_GAP_SIZE: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SnapshotKey {
    pub(super) repository: CacheKey,
    pub(super) has_blobs: bool,
}

/// The lock order is `bulk_lock`, `append_lock`, and then either `index` or the list of the cache.
pub(super) struct Snapshot {
    pub(super) key: SnapshotKey,
    path: PathBuf,
    pub(super) file: File,
    /// Never held during I/O.
    pub(super) index: RwLock<Index>,
    /// Held for each change of `file`, and during a compaction. Never held during a write to a client.
    pub(super) append_lock: Mutex<BatchPosition>,
    /// Held while the index is loaded, and during a large update or a compaction.
    pub(super) bulk_lock: Mutex<()>,
    /// False until `index` has every valid batch of the file. Nothing is appended before that.
    pub(super) is_loaded: AtomicBool,
    /// The file size after the first update or the last compaction, or 0 before those.
    pub(super) compacted_size: AtomicU64,
    pub(super) file_size: AtomicU64,
    pub(super) memory_size: AtomicU64,
    is_retired: AtomicBool,
    is_closed: AtomicBool,
}

pub(super) fn compute_checksum(entry: &[u8]) -> u32 {
    crc32fast::hash(entry)
}

impl Snapshot {
    pub(super) fn new(key: SnapshotKey, path: PathBuf, file: File, file_size: u64) -> Self {
        let (index, bulk_lock, compacted_size, memory_size, is_retired, is_closed) = Default::default();
        let append_lock = BatchPosition::from_path(&path).into();
        let (is_loaded, file_size) = ((file_size == 0).into(), file_size.into());
        Self {
            key,
            path,
            file,
            index,
            append_lock,
            bulk_lock,
            is_loaded,
            compacted_size,
            file_size,
            memory_size,
            is_retired,
            is_closed,
        }
    }

    /// After a failure, the next erasure or start finds the file by its name.
    pub(super) fn unlink_file(&self) {
        _ = delete_file(&self.path);
    }

    pub(super) fn find_row(&self, oid: &ObjectId) -> Option<u32> {
        self.index.read().find_row(oid)
    }

    /// Returns whether an update has been completed.
    pub(super) fn has_root(&self) -> bool {
        !self.index.read().roots.is_empty()
    }

    /// Hides this snapshot from new clones.
    pub(super) fn mark_retired(&self) {
        self.is_retired.store(true, SeqCst);
    }

    pub(super) fn is_retired(&self) -> bool {
        self.is_retired.load(SeqCst)
    }

    /// Like [`Self::mark_retired`], and also fails each later append.
    pub(super) fn mark_closed(&self) {
        self.mark_retired();
        self.is_closed.store(true, SeqCst);
    }

    pub(super) fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    pub(super) fn check_open(&self) -> io::Result<()> {
        if self.is_closed() { Err(io::Error::other("the clone snapshot is closed")) } else { Ok(()) }
    }

    /// Truncates the file. The clones that use it read their remaining objects from the object store.
    pub(super) fn erase_file(&self) -> io::Result<()> {
        self.mark_closed();
        let _guard = self.append_lock.lock();
        self.file.set_len(0).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot truncate a clone snapshot: {error}"))
        })?;
        self.file_size.store(0, SeqCst);
        Ok(())
    }

    /// Passes each of `rows` to `visit_entry` with its verified entry. That is `None` if the file does not have it
    /// or it is damaged, which retires this snapshot.
    pub(super) fn visit_entries(
        &self,
        rows: &RowSet,
        mut visit_entry: impl FnMut(u32, &Row, Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let (mut row_indexes, mut batch, mut buffer) =
            (rows.iterate_rows().peekable(), Vec::new(), Vec::new());
        while let Some(first_index) = row_indexes.next() {
            let index = self.index.read();
            let first_row = *index.get_row(first_index);
            let (start, mut end) = (first_row.extent.offset, first_row.extent.get_end());
            batch.push((first_index, first_row));
            while let Some(row) = row_indexes.peek().map(|row_index| index.get_row(*row_index))
                && batch.len() < MAX_ROWS_PER_READ
                && row.extent.offset - end <= MAX_GAP_SIZE
                && row.extent.get_end() - start <= READ_SIZE as u64
            {
                end = row.extent.get_end();
                batch.extend(row_indexes.next().map(|row_index| (row_index, *row)));
            }
            drop(index);
            let length = (end - start) as usize;
            buffer.resize(length.max(buffer.len()), 0);
            let is_readable = self.file.read_exact_at(&mut buffer[..length], start).is_ok();
            for (row_index, row) in &batch {
                let entry = &buffer[(row.extent.offset - start) as usize..][..row.extent.length as usize];
                let is_valid = is_readable && compute_checksum(entry) == row.extent.checksum;
                if !is_valid {
                    self.mark_retired();
                }
                visit_entry(*row_index, row, (is_valid && !entry.is_empty()).then_some(entry))?;
            }
            batch.clear();
        }
        Ok(())
    }
}
