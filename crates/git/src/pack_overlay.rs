//! Reads the objects of a validated pack before it is stored.

use std::io;

use refquorum_types::{ObjectFormat, ObjectId};

use crate::{
    BYTES_PER_OID, Content, EntrySource, IndexedPack, ObjectReader, OidMap, PackEntry, Result, StoredEntry,
};

/// The `file` of the entries of the pack.
const PACK_FILE: u64 = u64::MAX;

/// The objects of a pack and of the store against which it was validated.
pub struct IndexedPackOverlay<'a> {
    store: ObjectReader<'a>,
    entries: OidMap<&'a PackEntry>,
    content: Content,
}

impl<'a> IndexedPackOverlay<'a> {
    /// The caller must have pinned the prerequisites of `pack`.
    pub fn new(store: ObjectReader<'a>, pack: &'a IndexedPack) -> Result<Self> {
        store.charge_bytes(BYTES_PER_OID * pack.manifest.entries.len())?;
        let entries = pack.manifest.entries.iter().map(|entry| (entry.oid, entry)).collect();
        Ok(Self { store, entries, content: Content::open_pack(&pack.data) })
    }

    pub fn get_reader(&self) -> ObjectReader<'_> {
        ObjectReader { source: self, ..self.store }
    }

    fn find_pack_entry(&self, oid: &ObjectId) -> Option<StoredEntry> {
        let PackEntry { oid, header, offset } = **self.entries.get(oid)?;
        Some(StoredEntry { oid, header, file: PACK_FILE, offset })
    }
}

impl EntrySource for IndexedPackOverlay<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.store.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.find_pack_entry(oid).map_or_else(|| self.store.source.find_entry(oid), |entry| Ok(Some(entry)))
    }

    fn find_base_for_entry(&self, entry: &StoredEntry, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        if entry.file != PACK_FILE {
            return self.store.source.find_base_for_entry(entry, oid);
        }
        self.find_pack_entry(oid).map_or_else(|| self.store.source.find_base(oid), |entry| Ok(Some(entry)))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        if entry.file != PACK_FILE {
            return self.store.source.read_entry(entry, start, buffer);
        }
        let start = entry.offset + start;
        buffer.copy_from_slice(&self.content.read_range(start..start + buffer.len() as u64)?);
        Ok(())
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        if entry.file != PACK_FILE {
            self.store.source.report_corruption(entry);
        }
    }
}
