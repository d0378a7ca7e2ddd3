//! Appends entries to a snapshot in batches. Any number of appenders may use one snapshot concurrently.

use std::io::{self, Write};
use std::sync::atomic::Ordering::SeqCst;

use gix_zlib::Compression;
use refquorum_types::ObjectId;

use super::SnapshotCache;
use super::file::{Snapshot, compute_checksum};
use super::index::{BYTES_PER_LINK, BYTES_PER_ROW, Extent};
use crate::pack::{EntryType, encode_entry_header};
use crate::zlib::deflate_bytes;
use crate::{BYTES_PER_OID, Object, OidSet};

/// The memory of the entries of one write.
pub(super) const BATCH_SIZE: usize = 64 << 10;

pub(super) struct NewEntry {
    pub(super) oid: ObjectId,
    /// A whole entry, a ref delta against `base`, or nothing if the object is to be streamed from the object store.
    pub(super) bytes: Vec<u8>,
    pub(super) base: Option<ObjectId>,
    pub(super) links: Vec<ObjectId>,
}

pub(super) fn encode_entry(entry_type: EntryType, size: u64, stream: &[u8]) -> Vec<u8> {
    let mut header = Vec::new();
    encode_entry_header(&mut header, entry_type, size);
    [&header, stream].concat()
}

/// Uses the default compression for trees too, because many clones copy the result.
pub(super) fn compress_object(object: &Object) -> Vec<u8> {
    let stream = deflate_bytes(&object.data, Compression::DEFAULT);
    encode_entry(EntryType::Whole(object.kind), object.data.len() as u64, &stream)
}

pub(super) struct Appender<'a> {
    cache: &'a SnapshotCache,
    snapshot: &'a Snapshot,
    batch: Vec<NewEntry>,
    batch_oids: OidSet,
    batch_size: usize,
}

impl<'a> Appender<'a> {
    pub(super) fn new(cache: &'a SnapshotCache, snapshot: &'a Snapshot) -> Self {
        Self { cache, snapshot, batch: Vec::new(), batch_oids: OidSet::default(), batch_size: 0 }
    }

    pub(super) fn has_object(&self, oid: &ObjectId) -> bool {
        self.batch_oids.contains(oid) || self.snapshot.find_row(oid).is_some()
    }

    /// [`Self::has_object`] must hold for the base and the links of `entry`.
    pub(super) fn add_entry(&mut self, entry: NewEntry) -> io::Result<()> {
        if self.batch_oids.insert(entry.oid) {
            self.batch_size +=
                size_of::<NewEntry>() + BYTES_PER_OID + entry.bytes.len() + size_of_val(&entry.links[..]);
            self.batch.push(entry);
        }
        if self.batch_size >= BATCH_SIZE { self.flush_batch() } else { Ok(()) }
    }

    /// A failure closes the snapshot.
    pub(super) fn flush_batch(&mut self) -> io::Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        let (snapshot, mut batch) = (self.snapshot, std::mem::take(&mut self.batch));
        self.batch_oids.clear();
        self.batch_size = 0;
        let _guard = snapshot.append_lock.lock();
        snapshot.check_open()?;
        batch.retain(|entry| snapshot.find_row(&entry.oid).is_none());
        let bytes = batch.iter().map(|entry| &entry.bytes[..]).collect::<Vec<_>>().concat();
        let memory_size: usize =
            batch.iter().map(|entry| BYTES_PER_ROW + BYTES_PER_LINK * entry.links.len()).sum();
        let mut offset = snapshot.file_size.load(SeqCst);
        self.cache
            .reserve_capacity(snapshot, bytes.len() as u64, memory_size as u64)
            .and_then(|()| self.cache.options.space_check.wrap_writer(&snapshot.file).write_all(&bytes))
            .inspect_err(|_| self.cache.close_unwritable(snapshot))?;
        let mut index = snapshot.index.write();
        for NewEntry { oid, bytes, base, links } in &batch {
            let extent = Extent { offset, length: bytes.len() as u32, checksum: compute_checksum(bytes) };
            index.add_row(*oid, extent, *base, links);
            offset = extent.get_end();
        }
        Ok(())
    }
}
