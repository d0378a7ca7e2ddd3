//! An in-memory object store for tests.

use std::io;

use bytes::Bytes;
use gix_zlib::Compression;
use parking_lot::{Mutex, RwLock};
use refquorum_types::{ObjectFormat, ObjectId};

use crate::zlib::deflate_bytes;
use crate::{
    EntryHeader, EntryScanner, EntrySource, IndexedPack, ObjectKind, OidMap, PackData, PackEntry, Result,
    StoredEntry, hash_object,
};

/// An [`EntrySource`] that keeps the first entry of each oid. The caller keeps it closed under links.
#[derive(Default)]
pub struct MemorySource {
    format: ObjectFormat,
    entries: RwLock<OidMap<StoredEntry>>,
    files: RwLock<Vec<Bytes>>,
    corrupt_oids: Mutex<Vec<ObjectId>>,
}

impl MemorySource {
    pub fn new(format: ObjectFormat) -> Self {
        Self { format, ..Self::default() }
    }

    /// Stores a whole object without validating it.
    pub fn insert_object(&self, kind: ObjectKind, data: &[u8]) -> Result<ObjectId> {
        let oid = hash_object(self.format, kind, data)?;
        let stream = deflate_bytes(data, Compression::DEFAULT);
        let header = EntryHeader::describe_whole(kind, data.len(), &stream);
        self.insert_file(stream.into(), &[PackEntry { oid, header, offset: 0 }]);
        Ok(oid)
    }

    pub fn insert_pack(&self, pack: &IndexedPack) -> io::Result<()> {
        let data = match &pack.data {
            PackData::Memory(data) => data.clone(),
            PackData::File(file) => file.get_content().read_all()?,
        };
        self.insert_file(data, &pack.manifest.entries);
        Ok(())
    }

    fn insert_file(&self, data: Bytes, new_entries: &[PackEntry]) {
        let (mut entries, mut files) = (self.entries.write(), self.files.write());
        for PackEntry { oid, header, offset } in new_entries.iter().copied() {
            entries.entry(oid).or_insert(StoredEntry { oid, header, file: files.len() as u64, offset });
        }
        files.push(data);
    }

    pub fn remove_object(&self, oid: &ObjectId) {
        self.entries.write().remove(oid);
    }

    pub fn list_objects(&self) -> Vec<ObjectId> {
        self.entries.read().keys().copied().collect()
    }

    /// Returns the oids that were passed to [`EntrySource::report_corruption`].
    pub fn list_corrupt_objects(&self) -> Vec<ObjectId> {
        self.corrupt_oids.lock().clone()
    }
}

impl EntrySource for MemorySource {
    fn get_object_format(&self) -> ObjectFormat {
        self.format
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        Ok(self.entries.read().get(oid).copied())
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let entry = self.find_entry(&entry.oid)?.ok_or(io::ErrorKind::NotFound)?;
        let length = self.read_file(entry.file, entry.offset + start, buffer)?;
        if length == buffer.len() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.corrupt_oids.lock().push(entry.oid);
    }

    fn get_scanner(&self) -> Option<&dyn EntryScanner> {
        Some(self)
    }
}

impl EntryScanner for MemorySource {
    fn count_entries(&self) -> io::Result<u64> {
        Ok(self.entries.read().len() as u64)
    }

    fn scan_entries(&self, visit_entry: &mut dyn FnMut(StoredEntry)) -> io::Result<()> {
        self.entries.read().values().copied().for_each(visit_entry);
        Ok(())
    }

    fn read_file(&self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        io::Read::read(
            &mut self.files.read()[file as usize].get(offset as usize..).unwrap_or_default(),
            buffer,
        )
    }
}
