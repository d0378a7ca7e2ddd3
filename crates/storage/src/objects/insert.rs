//! Stores and deletes entries.
//!
//! A duplicate replaces only a damaged entry, and is then stored whole. Every delta is thus stored after its base, which rules out
//! delta cycles. Maintenance only replaces an entry with a copy of itself, the whole object, or a delta against a whole entry.
//! A young entry can still duplicate a packed object: see [`ObjectStore::find_packed_duplicate`] and [`super::select_base`].

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use refquorum_git::{
    Content, EntrySource, IndexedPack, MAX_TOLERATED_DELTA_DEPTH, PackData, PackEntry, SpooledEntries,
    StoredEntry, TemporaryFile,
};
use refquorum_types::{LogPosition, ObjectId};

use super::data_files::HiddenState;
use super::duplicates::{DuplicateVerifier, Verification};
use super::overlay::{Overlay, StoredBatch};
use super::registry::OverlayChange;
use super::spool_writeback::SpoolWriteback;
use super::{ObjectStore, OidSet, Pin};
use crate::error::create_stopped_error;
use crate::record::{ExternalData, Header, Record, StoreObjects};
use crate::{InsertError, SpaceUse};

/// Largest pack that goes into the log. `insert_pack` treats a larger memory pack as a file pack.
pub const MAX_LOGGED_PACK_BYTES: usize = 8 << 20;
/// A file pack with more entries takes several records, and is hidden until the last is appended.
const MAX_RECORD_ENTRY_COUNT: usize = 2048;
/// Records of a bulk insertion that may await the indexer.
const MAX_UNINDEXED_RECORD_COUNT: usize = 4;

/// The location of the bytes of new entries.
#[derive(Clone)]
pub(super) enum Payload {
    /// The bytes travel with the record, and end in a shared file.
    Logged(Bytes),
    /// The bytes are in a synced file of their own.
    File { file: u64, is_hidden: bool },
}

/// What the entries of a record replace.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Replaced {
    Nothing,
    /// The indexer must look up each oid.
    Unknown,
    /// Each entry is a copy of one in this file.
    Originals {
        file: u64,
    },
}

/// The indexed entries of some oids, read outside the lock of the overlay.
struct IndexLookup {
    indexed_position: LogPosition,
    entries: io::Result<Vec<Option<StoredEntry>>>,
}

/// The state of one insertion across its records.
struct Insertion<'a> {
    verifier: DuplicateVerifier<'a>,
    verification: Verification,
    /// The entries of the pack whose stored objects are damaged.
    replacements: Vec<PackEntry>,
}

impl ObjectStore {
    /// Inserts a pack that [`Self::insert_pack`] has admitted.
    pub(super) fn store_pack(
        &self,
        pack: IndexedPack,
        verification: Verification,
    ) -> Result<Pin, InsertError> {
        if self.engine.log.is_closed() {
            return Err(create_stopped_error().into());
        }
        let _guard = self.removal_lock.try_lock_shared().ok_or_else(|| {
            io::Error::other(format!("{:?} is being removed from this node", self.repository))
        })?;
        let IndexedPack { manifest, data } = pack;
        let oids = manifest.entries.iter().map(|entry| entry.oid);
        let pin = self.register_pin(oids.chain(manifest.prerequisites.iter().copied()).collect());
        let missing = self.find_missing(&manifest.prerequisites)?;
        if !missing.is_empty() {
            return Err(InsertError::MissingPrerequisites(missing));
        }
        if manifest.entries.is_empty() {
            return Ok(pin);
        }
        self.verify_dependencies(&manifest, verification)?;
        self.schedule_collection();
        let has_deep_chain =
            manifest.entries.iter().any(|entry| entry.header.get_depth() > MAX_TOLERATED_DELTA_DEPTH);
        let content = Content::open_pack(&data);
        let insertion =
            &mut Insertion { verifier: DuplicateVerifier::new(self), verification, replacements: Vec::new() };
        match self.prepare_payload(data)? {
            Payload::File { file, .. } if manifest.entries.len() > MAX_RECORD_ENTRY_COUNT => {
                self.insert_bulk(file, manifest.entries, insertion).inspect_err(|_| {
                    // The erasure finds a file by its records, and the insertion may have appended none.
                    self.discard_payload(
                        &mut self.overlay.write(),
                        &[],
                        &Payload::File { file, is_hidden: true },
                    );
                    self.engine.data_files.abandon_file(file);
                })?
            }
            payload => _ = self.store_new_entries(&manifest.entries, payload, insertion)?,
        }
        // The base of a replacement may be a new object, which is visible only now.
        self.repair_entries(&insertion.replacements, &content)?;
        if has_deep_chain {
            self.report_deep_chain();
        }
        Ok(pin)
    }

    /// Stores each entry of `pack` that the young tier lacks, even if a pack has its object. Tests use it to create the
    /// duplicates that the releases up to 0.7.0 stored.
    #[doc(hidden)]
    pub fn insert_duplicates(&self, IndexedPack { manifest, data }: IndexedPack) -> io::Result<()> {
        self.schedule_collection();
        self.store_entries(&manifest.entries, self.prepare_payload(data)?, |_, current| current.is_none())
            .map(drop)
    }

    pub(super) fn prepare_payload(&self, data: PackData) -> io::Result<Payload> {
        let spool_file = match data {
            PackData::Memory(bytes) if is_logged(&data) => {
                return Ok(Payload::Logged(bytes));
            }
            PackData::Memory(bytes) => {
                let mut spool_file = TemporaryFile::create_file(&self.engine.directory.spool)?;
                spool_file.write_all(&bytes)?;
                spool_file
            }
            PackData::File(spool_file) => spool_file.into_named_file()?,
        };
        self.prepare_file_payload(spool_file)
    }

    pub(super) fn prepare_file_payload(&self, spool_file: TemporaryFile) -> io::Result<Payload> {
        SpoolWriteback::default().write_back_file(spool_file.as_file(), &self.engine.log)?;
        self.adopt_payload(spool_file)
    }

    pub(super) fn adopt_payload(&self, spool_file: TemporaryFile) -> io::Result<Payload> {
        match self.engine.data_files.adopt_file(spool_file) {
            Ok(file) => Ok(Payload::File { file, is_hidden: false }),
            Err(error) => {
                self.engine.stop_after_error("cannot sync a pack", error);
                Err(create_stopped_error())
            }
        }
    }

    /// A hidden entry counts as absent, so another insertion overwrites it. That is harmless for a visible
    /// entry, but a second hidden one would leave a hole in this pack: hence the lock.
    fn insert_bulk(
        &self,
        file: u64,
        entries: Vec<PackEntry>,
        insertion: &mut Insertion<'_>,
    ) -> Result<(), InsertError> {
        // The entries leave memory before the memtables fill.
        let spooled = SpooledEntries::from_entries(&entries, &self.engine.directory.spool);
        let (spooled, chunk_count) =
            (spooled.map_err(io::Error::other)?, entries.len().div_ceil(MAX_RECORD_ENTRY_COUNT));
        drop(entries);
        let _guard = self.bulk_insert_lock.lock();
        let hidden_files = &self.engine.data_files.hidden_files;
        hidden_files.write().insert(file, HiddenState::Inserting);
        let (mut entries, mut positions) = (spooled.iterate_entries(), Vec::new());
        for _ in 0..chunk_count {
            let chunk: Result<Vec<_>, _> = entries.by_ref().take(MAX_RECORD_ENTRY_COUNT).collect();
            let chunk = &chunk.map_err(io::Error::other)?;
            if let Some(index) = positions.len().checked_sub(MAX_UNINDEXED_RECORD_COUNT) {
                self.engine.block_until_indexed(positions[index])?;
            }
            let payload = Payload::File { file, is_hidden: true };
            positions.push(self.store_new_entries(chunk, payload, insertion)?);
        }
        let _overlay = self.overlay.write();
        self.engine.append_header(&Header::PublishFile { file });
        hidden_files.write().remove(&file);
        Ok(())
    }

    /// Returns the packed entry for which an insertion skips `entry`. `logged_bases` has the delta bases of a logged pack.
    ///
    /// A logged entry is stored if a pack index is unreadable, so that small pushes continue until its repair. So is a whole
    /// base whose packed entry is a delta, because the recorded depths rely on it. A damaged object is always replaced.
    pub(super) fn find_packed_duplicate(
        &self,
        entry: &PackEntry,
        logged_bases: Option<&OidSet>,
    ) -> io::Result<Option<StoredEntry>> {
        let result = self.find_packed_entry(&entry.oid);
        let Some(bases) = logged_bases.filter(|_| !self.is_object_damaged(&entry.oid)) else { return result };
        let is_whole_base = entry.header.delta.is_none() && bases.contains(&entry.oid);
        Ok(result.ok().flatten().filter(|packed| !is_whole_base || packed.header.delta.is_none()))
    }

    /// Stores those of the pinned `entries` that are absent, and verifies the stored entries of the others.
    fn store_new_entries(
        &self,
        entries: &[PackEntry],
        payload: Payload,
        insertion: &mut Insertion<'_>,
    ) -> Result<LogPosition, InsertError> {
        let lookup = self.look_up_entries(entries);
        let logged_bases = matches!(payload, Payload::Logged(_)).then(|| list_delta_bases(entries));
        let mut are_packed = Vec::new();
        let mut verify_duplicates = || {
            let mut duplicates = Vec::new();
            // An entry that only the overlay has is too recent to need a verification.
            for (entry, indexed) in entries.iter().zip(lookup.entries.iter().flatten()) {
                let packed = self.find_packed_duplicate(entry, logged_bases.as_ref())?;
                are_packed.push(packed.is_some());
                let stored = indexed.filter(|indexed| self.is_visible(indexed)).or(packed);
                duplicates.extend(stored.map(|stored| (entry, stored)));
            }
            insertion.verifier.record_damaged_objects(&duplicates, insertion.verification)
        };
        let replacements = verify_duplicates()
            .inspect_err(|_| self.discard_payload(&mut self.overlay.write(), entries, &payload))?;
        insertion.replacements.extend(replacements);
        Ok(self.store_after_lookup(entries, lookup, payload, |index, current| {
            current.is_none() && are_packed.get(index) != Some(&true)
        })?)
    }

    /// For a new oid, the lookup ends at the memtable and the Bloom filters.
    fn look_up_entries(&self, entries: &[PackEntry]) -> IndexLookup {
        IndexLookup {
            indexed_position: self.engine.index_queue.get_indexed_position(),
            entries: self.engine.index.get_entries(&self.repository, entries.iter().map(|entry| &entry.oid)),
        }
    }

    /// Atomically stores each entry for which `should_store`, given its index and the current visible entry
    /// of its oid, returns true. Returns a position that covers the change.
    pub(super) fn store_entries(
        &self,
        entries: &[PackEntry],
        payload: Payload,
        should_store: impl Fn(usize, Option<&StoredEntry>) -> bool,
    ) -> io::Result<LogPosition> {
        self.store_after_lookup(entries, self.look_up_entries(entries), payload, should_store)
    }

    fn store_after_lookup(
        &self,
        entries: &[PackEntry],
        mut lookup: IndexLookup,
        payload: Payload,
        should_store: impl Fn(usize, Option<&StoredEntry>) -> bool,
    ) -> io::Result<LogPosition> {
        let mut overlay = self.overlay.write();
        if overlay.evicted_position > lookup.indexed_position && lookup.entries.is_ok() {
            lookup = self.look_up_entries(entries);
        }
        let indexed_entries =
            lookup.entries.inspect_err(|_| self.discard_payload(&mut overlay, entries, &payload))?;

        let mut replaced = Replaced::Nothing;
        let mut selected = Vec::with_capacity(entries.len());
        for (index, (entry, indexed)) in entries.iter().zip(indexed_entries).enumerate() {
            let current = overlay.find_change(&entry.oid).unwrap_or(indexed);
            let visible = current.as_ref().filter(|current| self.is_visible(current));
            if should_store(index, visible) {
                if let (Some(inserted_oids), None) = (&mut overlay.inserted_oids, visible) {
                    inserted_oids.push(entry.oid);
                }
                if current.is_some() {
                    replaced = Replaced::Unknown;
                }
                selected.push(*entry);
            }
        }
        Ok(self.append_entries(&mut overlay, entries, selected, payload, replaced))
    }

    /// Records `entries` as dead bytes of their file, so that a compaction or an erasure finds them.
    fn discard_payload(&self, overlay: &mut Overlay, entries: &[PackEntry], payload: &Payload) {
        self.append_entries(overlay, entries, Vec::new(), payload.clone(), Replaced::Nothing);
    }

    /// Replaces each of `originals` that is still current with the copy at the same index. They are in one file
    /// and distinct, and were current in the index after `indexed_position`, while this store was open.
    ///
    /// Waits for a removal of the repository, during which an entry can neither move nor count as dead.
    pub(super) fn move_entries(
        &self,
        originals: &[StoredEntry],
        copies: &[PackEntry],
        payload: Payload,
        indexed_position: LogPosition,
    ) -> io::Result<LogPosition> {
        let _guard = self.removal_lock.lock_shared();
        let mut overlay = self.overlay.write();
        if let Some(&StoredEntry { file, .. }) = originals.first()
            && overlay.superseding_position <= indexed_position
            && !overlay.is_removing
        {
            return Ok(self.append_entries(
                &mut overlay,
                copies,
                copies.into(),
                payload,
                Replaced::Originals { file },
            ));
        }
        drop(overlay);
        self.store_entries(copies, payload, |index, current| current == originals.get(index))
    }

    /// Appends the record of `selected`, which is a subset of the `entries` of `payload`.
    fn append_entries(
        &self,
        overlay: &mut Overlay,
        entries: &[PackEntry],
        selected: Vec<PackEntry>,
        payload: Payload,
        replaced: Replaced,
    ) -> LogPosition {
        let (engine, replaces_entries) = (&self.engine, replaced != Replaced::Nothing);
        let mut shared_file = engine.data_files.shared_file.lock();
        let ((file, data_offset), data, is_hidden) = match payload {
            Payload::Logged(_) if selected.is_empty() => return engine.log.get_last_position(),
            Payload::Logged(data) => {
                (shared_file.allocate_space(&engine.data_files, data.len() as u64), Some(data), false)
            }
            Payload::File { file, is_hidden } => ((file, 0), None, is_hidden),
        };
        let store = StoreObjects {
            repository: self.repository.clone(),
            file,
            data_offset,
            added_file_bytes: entries.iter().map(|entry| entry.header.compressed_size).sum(),
            entries: selected,
            replaces_entries,
            is_hidden,
        };
        let header = match replaced {
            Replaced::Originals { file } => Header::MoveObjects { source_file: file, store },
            Replaced::Nothing | Replaced::Unknown => Header::StoreObjects(store),
        };
        let record = match data.clone() {
            Some(bytes) if shared_file.should_bypass_log() => {
                Record::with_external_data(&header, ExternalData { file, offset: data_offset, bytes })
            }
            data => Record::new(&header, data.unwrap_or_default()),
        };
        let (Header::StoreObjects(store) | Header::MoveObjects { store, .. }) = header else {
            unreachable!("the header has entries")
        };
        let batch = Arc::new(StoredBatch { file, data_offset, entries: store.entries, data });
        let change = OverlayChange::Store { batch: batch.clone(), is_new: !is_hidden && !replaces_entries };
        let position = engine.stores.append_change(&engine.log, self.clone_store(), record, change);
        drop(shared_file);

        if replaced == Replaced::Unknown {
            overlay.superseding_position = position;
        }
        overlay.add_batch(position, &batch);
        position
    }

    /// Replaces the stored entries of the same objects with `entries`, which must be whole or have a whole base. A packed
    /// entry stays, and the new one hides it. The caller holds `maintenance_lock`.
    pub(super) fn replace_entries(&self, entries: &[PackEntry], data: PackData) -> io::Result<LogPosition> {
        if let PackData::Memory(bytes) = &data {
            self.engine.space.check_write(bytes.len() as u64, SpaceUse::Maintenance)?;
        }
        self.store_entries(entries, self.prepare_payload(data)?, |_, _| true)
    }

    pub(super) fn encode_deletion(&self, oids: &OidSet) -> Record {
        let mut oids: Vec<ObjectId> = oids.iter().copied().collect();
        // The indexer looks up each entry, which is fastest in key order.
        oids.sort_unstable();
        Record::new(&Header::DeleteObjects { repository: self.repository.clone(), oids }, Bytes::new())
    }

    /// Appends `record`, the result of `encode_deletion(oids)`, and hides `oids` in constant time.
    pub(super) fn delete_entries(&self, overlay: &mut Overlay, oids: OidSet, record: Record) -> LogPosition {
        let oids = Arc::new(oids);
        let change = OverlayChange::Delete(oids.clone());
        let position = self.engine.stores.append_change(&self.engine.log, self.clone_store(), record, change);
        overlay.deletions.push_back((position, oids));
        overlay.superseding_position = position;
        position
    }
}

pub(super) fn list_delta_bases(entries: &[PackEntry]) -> OidSet {
    entries.iter().filter_map(|entry| Some(entry.header.delta?.base)).collect()
}

/// Returns whether `data` becomes a [`Payload::Logged`].
pub(super) fn is_logged(data: &PackData) -> bool {
    matches!(data, PackData::Memory(bytes) if bytes.len() <= MAX_LOGGED_PACK_BYTES)
}

/// Checks what the storage itself relies on, because a manifest may come from a peer.
pub(super) fn check_manifest(pack: &IndexedPack) -> Result<(), InsertError> {
    let length = match &pack.data {
        PackData::Memory(bytes) => bytes.len() as u64,
        PackData::File(file) => file.get_content().get_size(),
    };
    let entries = &pack.manifest.entries;
    if let Some(entry) = entries.iter().find(|entry| {
        entry.header.compressed_size == 0
            || entry.offset.saturating_add(entry.header.compressed_size) > length
    }) {
        let (oid, offset, size) = (entry.oid, entry.offset, entry.header.compressed_size);
        let detail = format!("object {oid} has {size} bytes at offset {offset} of a pack of {length} bytes");
        return Err(InsertError::InvalidManifest(detail));
    }
    let mut oids: Vec<_> = entries.iter().map(|entry| &entry.oid).collect();
    oids.sort_unstable();
    match oids.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(InsertError::InvalidManifest(format!("object {} is listed twice", pair[0]))),
        None => Ok(()),
    }
}
