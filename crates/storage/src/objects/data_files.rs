//! The files that hold the bytes of objects. Small packs of all repositories are appended to a shared
//! file; a large pack is a file of its own, like each of the packed tier.
//! A file is named by a number that is never reused.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use refquorum_git::TemporaryFile;

use super::shared_file::SharedFile;
use crate::StorageOptions;
use crate::background::{Signal, WRITEBACK_BYTES, WritebackCursor};
use crate::directory::{ignore_device_error, remove_unused_file, sync_directory};
use crate::error::repeat_failed_read;
use crate::index::Index;
use crate::index::keys::{FileUsage, Key, Table, decode_number};
use crate::read_progress::ReadProgress;
use crate::record::decode_value;
use crate::scheduler::BlockingLock;

const MAX_OPEN_FILE_COUNT: usize = 256;
/// The most data files that one step of maintenance keeps open for older readers.
const MAX_RETAINED_DESCRIPTOR_COUNT: usize = 256;
/// The background compaction waits until 1 in this many bytes of a file is dead.
pub const DEAD_SHARE_DIVISOR: u64 = 4;
/// A file with live entries and fewer dead bytes is never compacted.
const MIN_DEAD_BYTES: u64 = 64 << 10;

/// Why the entries of a file are invisible.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HiddenState {
    Inserting,
    Abandoned,
}

/// Keeps a replaced file readable: after its deletion if it has a descriptor, and otherwise by postponing that.
pub struct FileLease(OnceLock<Arc<File>>);

pub struct DataFiles {
    directory: PathBuf,
    next_file: AtomicU64,
    /// A file with a lower number may have a tail without records.
    pub unchecked_file_bound: AtomicU64,
    descriptors: Cache<u64, Arc<File>>,
    /// Replaced files that older readers may use.
    retained_files: Mutex<HashMap<u64, Weak<FileLease>>>,
    /// The compactor closes these, because freeing a large file takes milliseconds.
    released_files: Mutex<Vec<Arc<FileLease>>>,
    usages: Mutex<Usages>,
    /// The files whose deletion has failed. No record names them any more.
    undeleted_files: Mutex<BTreeSet<u64>>,
    /// The files whose dead ranges may read as zeros.
    deallocated_files: RwLock<BTreeSet<u64>>,
    pub hidden_files: RwLock<HashMap<u64, HiddenState>>,
    /// A record that allocates from it is appended under this lock.
    pub shared_file: Mutex<SharedFile>,
    pub read_progress: Arc<ReadProgress>,
    pub compaction_signal: Signal,
    pub compaction_lock: BlockingLock,
    /// Shared by packing and the collections that delete several batches. Background compaction waits for them,
    /// because it would otherwise copy entries that are about to die.
    pub deletion_lock: BlockingLock,
}

#[derive(Default)]
struct Usages {
    by_file: HashMap<u64, FileUsage>,
    total_bytes: u64,
    compaction_candidates: BTreeSet<u64>,
}

impl DataFiles {
    pub fn open_directory(directory: &Path, options: &StorageOptions, index: &Index) -> io::Result<Self> {
        let files = Self {
            directory: directory.into(),
            next_file: AtomicU64::new(0),
            unchecked_file_bound: AtomicU64::new(0),
            read_progress: index.read_progress.clone(),
            descriptors: Cache::new(MAX_OPEN_FILE_COUNT),
            retained_files: Mutex::default(),
            released_files: Mutex::default(),
            usages: Mutex::default(),
            undeleted_files: Mutex::default(),
            deallocated_files: RwLock::default(),
            hidden_files: RwLock::default(),
            shared_file: Mutex::new(SharedFile::new(options)),
            compaction_signal: Signal::default(),
            compaction_lock: BlockingLock::default(),
            deletion_lock: BlockingLock::default(),
        };
        for item in index.scan_prefix(&Key::new(Table::File), None) {
            let (key, value) = item?;
            files.replace_usage(decode_number(&key[1..])?, Some(decode_value(&value)?));
        }
        Ok(files)
    }

    /// Deletes the files that the replayed index does not know, and abandons unfinished insertions.
    pub fn finish_recovery(&self, next_file: u64) -> io::Result<()> {
        self.next_file.store(next_file, Ordering::Relaxed);
        self.unchecked_file_bound.store(next_file, Ordering::Relaxed);
        let hidden_files: Vec<_> = self
            .usages
            .lock()
            .by_file
            .iter()
            .filter(|(_, usage)| usage.is_hidden)
            .map(|(file, _)| *file)
            .collect();
        hidden_files.into_iter().for_each(|file| self.abandon_file(file));
        for entry in fs::read_dir(&self.directory)? {
            let file = entry?.file_name().to_str().and_then(|name| name.parse().ok());
            if let Some(file) = file.filter(|file| self.get_usage(*file).is_none()) {
                // If the file remains, a new one with its number would be unwritable, or be deleted by an erasure.
                self.next_file.fetch_max(file.saturating_add(1), Ordering::Relaxed);
                self.delete_file(file).or_else(|error| ignore_device_error(&self.get_path(file), error))?;
            }
        }
        Ok(())
    }

    pub(super) fn get_path(&self, file: u64) -> PathBuf {
        self.directory.join(file.to_string())
    }

    pub fn allocate_file(&self) -> u64 {
        self.next_file.fetch_add(1, Ordering::Relaxed)
    }

    pub fn open_for_writing(&self, file: u64) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.get_path(file))
    }

    pub fn open_existing_for_writing(&self, file: u64) -> io::Result<File> {
        File::options().write(true).open(self.get_path(file))
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        sync_directory(&self.directory)
    }

    /// Makes `spool_file` a durable data file. It is deleted at the next start unless a record names it.
    pub fn adopt_file(&self, spool_file: TemporaryFile) -> io::Result<u64> {
        let file = self.allocate_file();
        spool_file.as_file().sync_all()?;
        spool_file.rename_file(&self.get_path(file))?;
        self.sync_directory()?;
        Ok(file)
    }

    /// Returns a new number for the immutable `file`. The caller syncs the directory before a record names it.
    pub fn link_file(&self, file: u64) -> io::Result<u64> {
        let link = self.allocate_file();
        fs::hard_link(self.get_path(file), self.get_path(link)).map(|()| link)
    }

    /// Returns the inode number of `file` if that has several links.
    pub fn find_shared_inode(&self, file: u64) -> Option<u64> {
        fs::metadata(self.get_path(file))
            .ok()
            .filter(|metadata| metadata.nlink() > 1)
            .map(|metadata| metadata.ino())
    }

    pub fn count_links(&self, file: u64) -> u64 {
        fs::metadata(self.get_path(file)).map_or(1, |metadata| metadata.nlink())
    }

    /// Replaces the immutable `file` by a copy, which has no other link. The caller keeps `file` from being deleted.
    /// `check_write` gets the length of each write, and can fail it.
    pub fn replace_inode(
        &self,
        file: u64,
        spool_directory: &Path,
        check_write: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let (original, copy) =
            (File::open(self.get_path(file))?, TemporaryFile::create_file(spool_directory)?);
        for _ in 0..original.metadata()?.len().div_ceil(WRITEBACK_BYTES) {
            check_write(WRITEBACK_BYTES)?;
            io::copy(&mut io::Read::take(&original, WRITEBACK_BYTES), &mut copy.as_file())?;
        }
        copy.as_file().sync_all()?;
        copy.rename_file(&self.get_path(file))?;
        self.descriptors.remove(&file);
        Ok(())
    }

    pub fn open_file(&self, file: u64) -> io::Result<Arc<File>> {
        let result =
            self.descriptors.get_or_insert_with(&file, || File::open(self.get_path(file)).map(Arc::new));
        result.or_else(|error| self.find_lease(file).and_then(|lease| lease.0.get().cloned()).ok_or(error))
    }

    fn find_lease(&self, file: u64) -> Option<Arc<FileLease>> {
        self.retained_files.lock().get(&file).and_then(Weak::upgrade)
    }

    /// Keeps `files` readable until the result is passed to [`Self::release_files`].
    pub fn retain_files(&self, files: impl Iterator<Item = u64>) -> Vec<(u64, Arc<FileLease>)> {
        let retain_file = |(index, file)| {
            let mut retained_files = self.retained_files.lock();
            let lease = retained_files.get(&file).and_then(Weak::upgrade);
            let lease = lease.unwrap_or_else(|| Arc::new(FileLease(OnceLock::new())));
            retained_files.insert(file, Arc::downgrade(&lease));
            drop(retained_files);
            if index < MAX_RETAINED_DESCRIPTOR_COUNT {
                self.open_leased_file(file, &lease);
            }
            (file, lease)
        };
        files.enumerate().map(retain_file).collect()
    }

    /// If the file cannot be opened, its readers get that error too.
    fn open_leased_file(&self, file: u64, lease: &FileLease) {
        if let Ok(descriptor) = self.open_file(file) {
            lease.0.get_or_init(|| descriptor);
        }
    }

    pub fn is_retained(&self, file: u64) -> bool {
        self.retained_files.lock().get(&file).is_some_and(|lease| lease.strong_count() > 0)
    }

    /// Returns true if readers retain `file` without a descriptor. The compaction that follows its release then examines
    /// it again.
    pub fn postpone_deletion(&self, file: u64) -> bool {
        let is_postponed = self.find_lease(file).is_some_and(|lease| lease.0.get().is_none());
        self.usages.lock().compaction_candidates.extend(is_postponed.then_some(file));
        is_postponed
    }

    pub fn release_files(&self, leases: impl Iterator<Item = Arc<FileLease>>) {
        self.released_files.lock().extend(leases);
        self.compaction_signal.notify_work();
    }

    pub fn close_released_files(&self) {
        let leases = std::mem::take(&mut *self.released_files.lock());
        drop(leases);
        self.retained_files.lock().retain(|_, lease| lease.strong_count() > 0);
    }

    /// Returns false while readers retain `file`. The compaction that follows its release then examines it again.
    pub fn begin_deallocation(&self, file: u64) -> bool {
        if self.is_retained(file) {
            self.usages.lock().compaction_candidates.insert(file);
            return false;
        }
        self.deallocated_files.write().insert(file);
        true
    }

    pub fn has_deallocated_ranges(&self, file: u64) -> bool {
        self.deallocated_files.read().contains(&file)
    }

    pub fn read_data(&self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        repeat_failed_read(|| {
            self.read_progress.track_read(|| self.open_file(file)?.read_exact_at(buffer, offset))
        })
    }

    pub fn delete_file(&self, file: u64) -> io::Result<()> {
        self.find_lease(file).into_iter().for_each(|lease| self.open_leased_file(file, &lease));
        let result = remove_unused_file(&self.get_path(file));
        self.descriptors.remove(&file);
        let mut undeleted_files = self.undeleted_files.lock();
        if result.is_ok() {
            undeleted_files.remove(&file)
        } else {
            undeleted_files.insert(file)
        };
        result
    }

    /// Continues after an error, so that [`Self::repeat_failed_deletions`] knows each remaining file.
    pub fn delete_files(&self, files: impl IntoIterator<Item = u64>) -> io::Result<()> {
        let mut result = Ok(());
        for file in files {
            result = result.and(self.delete_file(file));
        }
        result
    }

    pub fn repeat_failed_deletions(&self) -> io::Result<()> {
        let files = self.undeleted_files.lock().clone();
        let results = files.into_iter().map(|file| {
            self.delete_file(file).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("cannot delete {}: {error}", self.get_path(file).display()),
                )
            })
        });
        results.reduce(Result::and).unwrap_or(Ok(()))
    }

    pub fn sync_files(&self, files: &[Arc<File>]) -> io::Result<()> {
        files.iter().try_for_each(|file| file.sync_data())?;
        if files.is_empty() { Ok(()) } else { self.sync_directory() }
    }

    pub fn get_hidden_state(&self, file: u64) -> Option<HiddenState> {
        self.hidden_files.read().get(&file).copied()
    }

    /// Hides `file` for the life of the process, because caches may still hold its entries.
    pub fn abandon_file(&self, file: u64) {
        self.hidden_files.write().insert(file, HiddenState::Abandoned);
        self.usages.lock().compaction_candidates.insert(file);
        self.compaction_signal.notify_work();
    }

    pub fn get_usage(&self, file: u64) -> Option<FileUsage> {
        self.usages.lock().by_file.get(&file).copied()
    }

    /// Mirrors a change to the file table of the index.
    pub fn replace_usage(&self, file: u64, usage: Option<FileUsage>) {
        let mut usages = self.usages.lock();
        let old = match usage {
            Some(usage) => usages.by_file.insert(file, usage),
            None => usages.by_file.remove(&file),
        };
        usages.total_bytes += usage.unwrap_or_default().total_bytes;
        usages.total_bytes -= old.unwrap_or_default().total_bytes;
        if usage.is_some_and(|usage| needs_compaction(&usage, DEAD_SHARE_DIVISOR))
            && usages.compaction_candidates.insert(file)
        {
            self.compaction_signal.notify_work();
        }
    }

    pub fn take_compaction_candidates(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.usages.lock().compaction_candidates)
    }

    pub fn list_files(&self) -> BTreeSet<u64> {
        let files: Vec<_> = self.usages.lock().by_file.keys().copied().collect();
        files.into_iter().collect()
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.usages.lock().total_bytes
    }
}

pub fn needs_compaction(usage: &FileUsage, dead_share_divisor: u64) -> bool {
    let dead_bytes = usage.total_bytes.saturating_sub(usage.live_bytes);
    !usage.is_hidden
        && (usage.live_bytes == 0 || dead_bytes >= MIN_DEAD_BYTES.max(usage.total_bytes / dead_share_divisor))
}

/// Copies packs from log records to the shared files. Replay writes the same bytes at the same offsets.
#[derive(Default)]
pub struct DataWriter {
    current: Option<CurrentFile>,
    buffer: Vec<u8>,
    unsynced_files: HashMap<u64, Arc<File>>,
}

struct CurrentFile {
    number: u64,
    descriptor: Arc<File>,
    buffer_offset: u64,
    writeback: WritebackCursor,
}

impl DataWriter {
    pub fn write_data(&mut self, files: &DataFiles, file: u64, offset: u64, data: &[u8]) -> io::Result<()> {
        let is_contiguous = self.current.as_ref().is_some_and(|current| {
            current.number == file && current.buffer_offset + self.buffer.len() as u64 == offset
        });
        if !is_contiguous {
            self.flush_buffer()?;
            let descriptor = Arc::new(files.open_for_writing(file)?);
            self.unsynced_files.entry(file).or_insert_with(|| descriptor.clone());
            let writeback = WritebackCursor::from_offset(offset);
            self.current = Some(CurrentFile { number: file, descriptor, buffer_offset: offset, writeback });
        }
        self.buffer.extend_from_slice(data);
        if self.buffer.len() as u64 >= WRITEBACK_BYTES { self.flush_buffer() } else { Ok(()) }
    }

    pub fn flush_buffer(&mut self) -> io::Result<()> {
        let Some(current) = &mut self.current else { return Ok(()) };
        current.descriptor.write_all_at(&self.buffer, current.buffer_offset)?;
        current.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        current.writeback.start_writeback(&current.descriptor, current.buffer_offset)
    }

    /// Closes `file`, so that deleting it frees its space. Must follow `flush_buffer`.
    pub fn close_file(&mut self, file: u64) {
        self.current.take_if(|current| current.number == file);
        self.unsynced_files.remove(&file);
    }

    /// Must follow `flush_buffer`.
    pub fn take_unsynced_files(&mut self) -> Vec<Arc<File>> {
        self.current = None;
        self.unsynced_files.drain().map(|(_, descriptor)| descriptor).collect()
    }
}
