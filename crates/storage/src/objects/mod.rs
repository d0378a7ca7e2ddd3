//! The objects of one repository: lookups through the overlay, the entry cache, the index and the packs.
//!
//! Locks are taken in this order: `sharing_lock`, `maintenance_lock`, `removal_lock`, `bulk_insert_lock`, `overlay` or `packs`, others.

mod admission;
mod census;
mod collector;
mod compaction;
mod damage;
mod damage_trace;
mod data_files;
mod dependencies;
mod duplicates;
mod entry_list;
mod file_tails;
mod garbage;
mod insert;
mod overlay;
mod packed;
mod pin;
mod reencoding;
mod registry;
mod removal;
mod repair;
pub(crate) mod roots;
mod shared_file;
mod spool_writeback;
mod spooled_bitmap;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

pub use admission::get_stored_size;
pub(crate) use compaction::{
    compact_data_files, compact_files_of_repositories, compact_listed_files, run_data_compactor,
    visit_live_entries,
};
pub(crate) use damage::{Damage, DamageTable};
pub(crate) use data_files::{DataFiles, DataWriter};
pub use duplicates::Verification;
pub use insert::MAX_LOGGED_PACK_BYTES;
pub use packed::{InstalledPacks, OfferedPack, ReceivedPack};
pub use pin::Pin;
use refquorum_git::packed::PackedHistory;
use refquorum_git::{EntryScanner, EntrySource, ObjectReader, STALE_ENTRY_ERROR_KIND, StoredEntry};
use refquorum_types::{ObjectFormat, ObjectId, RepositoryId};
pub(crate) use registry::StoreRegistry;
pub(crate) use shared_file::ExternalDataWriter;
pub use spool_writeback::SpoolWriteback;

use self::admission::UnindexedBytes;
use self::damage_trace::IntactRoots;
use self::overlay::Overlay;
use self::pin::PinTable;
use crate::engine::Engine;
use crate::error::is_data_loss;
use crate::pacing::Urgency;
use crate::packs::PackSet;
use crate::scheduler::BlockingLock;
use crate::spinning_lock::{SpinningLock, SpinningMutex};

const COPY_CHUNK_BYTES: u64 = 256 << 10;

type OidSet = foldhash::HashSet<ObjectId>;

/// The objects of one repository. The set is closed under links and delta bases.
pub struct ObjectStore {
    engine: Arc<Engine>,
    pub(crate) repository: RepositoryId,
    weak_self: Weak<Self>,
    overlay: SpinningLock<Overlay>,
    pins: SpinningMutex<PinTable>,
    /// `None` until the first use.
    packs: parking_lot::RwLock<Option<Arc<PackSet>>>,
    /// Makes concurrent forks wait for the one that packs their history.
    sharing_lock: BlockingLock,
    /// Held by a collection, a step of packing, a repair or a removal.
    maintenance_lock: BlockingLock,
    /// Shared by insertions and moves, so that no removal comes between their lookups and their record.
    removal_lock: BlockingLock,
    bulk_insert_lock: BlockingLock,
    is_collection_scheduled: AtomicBool,
    unindexed_bytes: parking_lot::Mutex<UnindexedBytes>,
    intact_roots: parking_lot::Mutex<IntactRoots>,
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
                packs: parking_lot::RwLock::default(),
                sharing_lock: BlockingLock::default(),
                maintenance_lock: BlockingLock::default(),
                removal_lock: BlockingLock::default(),
                bulk_insert_lock: BlockingLock::default(),
                is_collection_scheduled: AtomicBool::new(false),
                unindexed_bytes: parking_lot::Mutex::default(),
                intact_roots: parking_lot::Mutex::default(),
            })
        })
    }

    fn clone_store(&self) -> Arc<Self> {
        self.weak_self.upgrade().expect("the caller holds a reference")
    }

    fn is_visible(&self, entry: &StoredEntry) -> bool {
        self.engine.data_files.get_hidden_state(entry.file).is_none()
    }

    fn find_young_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        Ok(self.find_any_entry(oid)?.filter(|entry| self.is_visible(entry)))
    }

    /// Returns the young entry of `oid` and its oldest packed one.
    fn list_current_entries(&self, oid: &ObjectId) -> io::Result<Vec<StoredEntry>> {
        Ok(self.find_young_entry(oid)?.into_iter().chain(self.find_packed_entry(oid)?).collect())
    }

    /// Returns the young entry of `oid`, even a hidden one.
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
            None => {
                self.engine.data_files.read_data(entry.file, entry.offset + start, buffer)?;
                // The check follows the read, because the range may be deallocated meanwhile.
                if self.engine.data_files.has_deallocated_ranges(entry.file)
                    && self.find_any_entry(&entry.oid)? != Some(*entry)
                {
                    let message = format!("data file {} no longer holds object {}", entry.file, entry.oid);
                    return Err(io::Error::new(io::ErrorKind::NotFound, message));
                }
                Ok(())
            }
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

    /// Like [`Self::verify_stream`], and also checks the hash of the content. An entry whose base is damaged or
    /// gone counts as intact, and `reader` reports that base.
    pub(crate) fn verify_entry(
        &self,
        reader: &ObjectReader<'_>,
        entry: &StoredEntry,
        consume_chunk: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let is_own_damage =
            |error| matches!(error, refquorum_git::Error::CorruptEntry { oid } if oid == entry.oid);
        Ok(self.verify_stream(entry, consume_chunk)?
            && reader.verify_hash(entry).unwrap_or_else(|error| !is_own_damage(error)))
    }

    /// Reports `entry` as damaged unless it has been moved, replaced or deleted.
    pub(crate) fn report_if_current(&self, entry: &StoredEntry) -> io::Result<()> {
        if self.list_current_entries(&entry.oid)?.contains(entry) {
            self.report_corruption(entry);
        }
        Ok(())
    }

    /// Returns the entries that a read of `oid` can use: as the object itself, and as a delta base.
    fn list_used_entries(&self, oid: &ObjectId) -> io::Result<Vec<StoredEntry>> {
        let mut entries: Vec<_> = self.find_entry(oid)?.into_iter().chain(self.find_base(oid)?).collect();
        entries.dedup();
        Ok(entries)
    }

    /// Reads the stream of `entry`, wherever it has moved. Passes a current entry whose bytes are lost to `report_loss`.
    fn read_current_location(
        &self,
        entry: &StoredEntry,
        start: u64,
        buffer: &mut [u8],
        report_loss: impl FnOnce(&StoredEntry),
    ) -> io::Result<()> {
        let mut entry = *entry;
        loop {
            let error = match self.read_location(&entry, start, buffer) {
                Err(error) if is_data_loss(&error) => error,
                result => return result,
            };
            let current_entries = self.list_current_entries(&entry.oid)?;
            if current_entries.contains(&entry) {
                report_loss(&entry);
                return Err(error);
            }
            let identify_stream = |StoredEntry { header, .. }: &StoredEntry| {
                (header.crc32, header.compressed_size, header.delta.map(|delta| delta.base))
            };
            match current_entries.into_iter().find(|moved| identify_stream(moved) == identify_stream(&entry))
            {
                Some(moved) => entry = moved,
                None => return self.read_superseded_stream(&entry, start, buffer),
            }
        }
    }

    fn read_superseded_stream(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let key = (entry.oid, entry.header.crc32);
        let location =
            self.pins.lock().superseded.iter().find_map(|superseded| superseded.locations.get(&key).copied());
        if location.is_some_and(|location| self.read_location(&location, start, buffer).is_ok()) {
            return Ok(());
        }
        let stream =
            self.pins.lock().superseded.iter().find_map(|superseded| superseded.streams.get(&key).cloned());
        let stream = stream.ok_or_else(|| {
            io::Error::new(
                STALE_ENTRY_ERROR_KIND,
                format!("object {} was collected or packed while it was read", entry.oid),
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
        self.find_young_entry(oid)?.map_or_else(|| self.find_packed_entry(oid), |entry| Ok(Some(entry)))
    }

    fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        select_base(self.find_young_entry(oid)?, || self.find_packed_entry(oid))
    }

    fn get_packed_history(&self) -> io::Result<Option<Arc<dyn PackedHistory>>> {
        self.open_history()
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (length, size) = (buffer.len() as u64, entry.header.compressed_size);
        if start.saturating_add(length) > size {
            let message = format!("cannot read {length} bytes at {start} from an entry of {size} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        // Wrong content can have a valid CRC.
        if self.is_object_damaged(&entry.oid) {
            return Err(io::Error::other(format!(
                "stored object {} is corrupt and awaits a repair",
                entry.oid
            )));
        }
        self.read_current_location(entry, start, buffer, |lost| self.report_corruption(lost))
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.request_pack_repair(entry);
        self.engine.record_damage(&self.repository, Damage::Object(entry.oid));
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
        let files = &self.engine.data_files;
        let read = || std::os::unix::fs::FileExt::read_at(&*files.open_file(file)?, buffer, offset);
        files.read_progress.track_read(read)
    }
}

impl Drop for ObjectStore {
    fn drop(&mut self) {
        self.engine.stores.forget_store(&self.repository);
    }
}

/// Selects the entry of a delta base. A young delta that duplicates a packed object can be part of a cycle, whereas
/// the chain of a packed entry stays in its own and older packs. A young whole entry may be a repaired copy.
fn select_base(
    young: Option<StoredEntry>,
    find_packed: impl FnOnce() -> io::Result<Option<StoredEntry>>,
) -> io::Result<Option<StoredEntry>> {
    if young.is_some_and(|entry| entry.header.delta.is_none()) {
        Ok(young)
    } else {
        Ok(find_packed()?.or(young))
    }
}

fn convert_git_error(error: refquorum_git::Error) -> io::Error {
    match error {
        refquorum_git::Error::Io(error) => error,
        error => io::Error::other(error),
    }
}
