//! The objects of one repository: lookups through the overlay, the entry cache and the index.
//!
//! Locks are taken in this order: `maintenance_lock`, `removal_lock`, `bulk_insert_lock`, `overlay`, others.

mod admission;
mod census;
mod collector;
mod compaction;
mod data_files;
mod entry_list;
mod garbage;
mod insert;
mod overlay;
mod pin;
mod reencoding;
mod registry;
mod removal;
mod repair;
mod shared_file;
mod spool_writeback;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

pub use admission::get_stored_size;
pub(crate) use compaction::{
    compact_data_files, compact_files_of_repositories, compact_listed_files, run_data_compactor,
    visit_live_entries,
};
pub(crate) use data_files::{DataFiles, DataWriter};
pub use insert::MAX_LOGGED_PACK_BYTES;
pub use pin::Pin;
use refquorum_git::{EntryScanner, EntrySource, StoredEntry};
use refquorum_types::{ObjectFormat, ObjectId, RepositoryId};
pub(crate) use registry::StoreRegistry;
pub(crate) use shared_file::ExternalDataWriter;

use self::admission::UnindexedBytes;
use self::overlay::Overlay;
use self::pin::PinTable;
use crate::Corruption;
use crate::engine::Engine;
use crate::pacing::Urgency;
use crate::scheduler::BlockingLock;
use crate::spinning_lock::{SpinningLock, SpinningMutex};

const COPY_CHUNK_BYTES: u64 = 256 << 10;

type OidSet = foldhash::HashSet<ObjectId>;

/// The objects of one repository. The set is closed under links and delta bases.
pub struct ObjectStore {
    engine: Arc<Engine>,
    repository: RepositoryId,
    weak_self: Weak<Self>,
    overlay: SpinningLock<Overlay>,
    pins: SpinningMutex<PinTable>,
    /// Held by a collection, a repair or a removal.
    maintenance_lock: BlockingLock,
    /// Shared by insertions and moves, so that no removal comes between their lookups and their record.
    removal_lock: BlockingLock,
    bulk_insert_lock: BlockingLock,
    is_collection_scheduled: AtomicBool,
    unindexed_bytes: parking_lot::Mutex<UnindexedBytes>,
}

impl ObjectStore {
    pub(crate) fn open_store(engine: &Arc<Engine>, repository: &RepositoryId) -> Arc<Self> {
        engine.stores.open_store(repository, || {
            Arc::new_cyclic(|weak_self| Self {
                engine: engine.clone(),
                repository: repository.clone(),
                weak_self: weak_self.clone(),
                overlay: SpinningLock::default(),
                pins: SpinningMutex::default(),
                maintenance_lock: BlockingLock::default(),
                removal_lock: BlockingLock::default(),
                bulk_insert_lock: BlockingLock::default(),
                is_collection_scheduled: AtomicBool::new(false),
                unindexed_bytes: parking_lot::Mutex::default(),
            })
        })
    }

    fn clone_store(&self) -> Arc<Self> {
        self.weak_self.upgrade().expect("the caller holds a reference")
    }

    fn is_visible(&self, entry: &StoredEntry) -> bool {
        self.engine.data_files.get_hidden_state(entry.file).is_none()
    }

    /// Returns the current entry of `oid`, even a hidden one.
    fn find_any_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        let indexed_position = self.engine.index_queue.get_indexed_position();
        if let Some(entry) = self.overlay.read().find_change(oid) {
            return Ok(entry);
        }
        // The cache and the index were current for `oid` at that check, and reflect only later changes since.
        let (cache, cache_key) = (&self.engine.stores.entry_cache, (self.repository.clone(), *oid));
        if let Some(entry) = cache.get(&cache_key) {
            return Ok(Some(entry));
        }
        let Some(entry) = self.engine.index.get_entry(&self.repository, oid)? else { return Ok(None) };
        let overlay = self.overlay.read();
        if overlay.evicted_position <= indexed_position && overlay.find_change(oid).is_none() {
            cache.insert(cache_key, entry);
        }
        Ok(Some(entry))
    }

    /// Reads from the location of `entry`, which compaction may have deleted.
    fn read_location(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let stream = self.overlay.read().find_stream(entry);
        match stream {
            Some(stream) => io::Read::read_exact(&mut &stream[start as usize..], buffer),
            None => self.engine.data_files.read_data(entry.file, entry.offset + start, buffer),
        }
    }

    /// Passes the stream of `entry` to `consume_chunk` and returns whether it is intact. Reports nothing.
    pub(crate) fn verify_stream(
        &self,
        entry: &StoredEntry,
        mut consume_chunk: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let length = entry.header.compressed_size;
        let mut buffer = vec![0; length.min(COPY_CHUNK_BYTES) as usize];
        let mut hasher = crc32fast::Hasher::new();
        for start in (0..length).step_by(COPY_CHUNK_BYTES as usize) {
            let chunk = &mut buffer[..(length - start).min(COPY_CHUNK_BYTES) as usize];
            match self.read_location(entry, start, chunk) {
                Err(error) if is_data_loss(&error) => return Ok(false),
                result => result?,
            }
            hasher.update(chunk);
            consume_chunk(chunk)?;
        }
        Ok(hasher.finalize() == entry.header.crc32)
    }

    /// Reports `entry` as damaged unless it has been moved, replaced or deleted.
    pub(crate) fn report_if_current(&self, entry: &StoredEntry) -> io::Result<()> {
        if self.find_entry(&entry.oid)? == Some(*entry) {
            self.report_corruption(entry);
        }
        Ok(())
    }

    fn read_superseded_stream(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let key = (entry.oid, entry.header.crc32);
        let stream =
            self.pins.lock().superseded.iter().find_map(|superseded| superseded.streams.get(&key).cloned());
        let stream = stream.ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::NotFound,
                format!("object {} was collected while it was read", entry.oid),
            )
        })?;
        io::Read::read_exact(&mut stream.get(start as usize..).unwrap_or_default(), buffer)
    }
}

impl EntrySource for ObjectStore {
    fn get_object_format(&self) -> ObjectFormat {
        self.repository.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        Ok(self.find_any_entry(oid)?.filter(|entry| self.is_visible(entry)))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (length, size) = (buffer.len() as u64, entry.header.compressed_size);
        if start.saturating_add(length) > size {
            let message = format!("cannot read {length} bytes at {start} from an entry of {size} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut entry = *entry;
        loop {
            let error = match self.read_location(&entry, start, buffer) {
                Err(error) if is_data_loss(&error) => error,
                result => return result,
            };
            match self.find_entry(&entry.oid)? {
                Some(current) if current == entry => {
                    self.report_corruption(&entry);
                    return Err(error);
                }
                Some(moved) if moved.header == entry.header => entry = moved,
                _ => return self.read_superseded_stream(&entry, start, buffer),
            }
        }
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        let corruption = Corruption::Object { repository: self.repository.clone(), oid: entry.oid };
        self.engine.health.report_corruption(corruption);
    }

    fn report_deep_chain(&self) {
        self.engine.stores.reencoding_requests.lock().insert(self.repository.clone());
    }

    fn get_scanner(&self) -> Option<&dyn EntryScanner> {
        Some(self)
    }
}

impl EntryScanner for ObjectStore {
    fn count_entries(&self) -> io::Result<u64> {
        Ok(self.engine.index.get_object_usage(&self.repository)?.object_count)
    }

    fn scan_entries(&self, visit_entry: &mut dyn FnMut(StoredEntry)) -> io::Result<()> {
        self.scan_unordered_entries(&self.engine.write_load.create_pacer(Urgency::Immediate), visit_entry)
    }

    fn read_file(&self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        std::os::unix::fs::FileExt::read_at(&*self.engine.data_files.open_file(file)?, buffer, offset)
    }
}

impl Drop for ObjectStore {
    fn drop(&mut self) {
        self.engine.stores.forget_store(&self.repository);
    }
}

/// Returns whether a read failed because the file is deleted, truncated or on an unreadable sector.
fn is_data_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

fn convert_git_error(error: refquorum_git::Error) -> io::Error {
    match error {
        refquorum_git::Error::Io(error) => error,
        error => io::Error::other(error),
    }
}
