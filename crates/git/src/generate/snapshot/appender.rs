//! Appends entries to a snapshot in batches. Any number of appenders may use one snapshot concurrently.

use std::io::{self, Write};
use std::sync::atomic::Ordering::SeqCst;

use foldhash::HashMap;
use refquorum_types::ObjectId;

use super::SnapshotCache;
use super::batch::{Batch, BatchHeader};
use super::file::{Snapshot, compute_checksum};
use super::index::{Index, MAX_NEW_BASE_DEPTH, RowRecord};
use super::similarity::MinHash;
use crate::pack::{EntryType, encode_entry_header};
use crate::{BYTES_PER_OID, OidMap};

/// The memory of the entries of one write.
pub(super) const BATCH_SIZE: usize = 64 << 10;

pub(super) struct NewEntry {
    pub(super) oid: ObjectId,
    /// A whole entry, a ref delta against `base`, or nothing if the object is to be streamed from the object store.
    pub(super) bytes: Vec<u8>,
    pub(super) base: Option<ObjectId>,
    pub(super) links: Vec<ObjectId>,
    /// Offers the object as a base to later blobs with the same value.
    pub(super) min_hash: Option<MinHash>,
}

impl NewEntry {
    pub(super) fn from_oid(oid: ObjectId) -> Self {
        Self { oid, bytes: Vec::new(), base: None, links: Vec::new(), min_hash: None }
    }
}

/// Returns the rows of `entries`, which are to follow those of `index`.
fn build_records(index: &Index, entries: &[NewEntry]) -> Vec<RowRecord> {
    let mut new_rows = OidMap::default();
    let build_record = |(entry, row_index): (&NewEntry, u32)| {
        let get_row = |oid: &ObjectId| {
            index
                .find_row(oid)
                .or_else(|| new_rows.get(oid).copied())
                .expect("an object follows its base and links")
        };
        let record = RowRecord {
            oid: entry.oid,
            length: entry.bytes.len() as u32,
            checksum: compute_checksum(&entry.bytes),
            base: entry.base.as_ref().map(get_row),
            links: entry.links.iter().map(get_row).collect(),
            min_hash: entry.min_hash,
        };
        new_rows.insert(entry.oid, row_index);
        record
    };
    entries.iter().zip(index.count_rows()..).map(build_record).collect()
}

pub(super) fn encode_entry(entry_type: EntryType, size: u64, stream: &[u8]) -> Vec<u8> {
    let mut header = Vec::new();
    encode_entry_header(&mut header, entry_type, size);
    [&header, stream].concat()
}

pub(super) struct Appender<'a> {
    cache: &'a SnapshotCache,
    snapshot: &'a Snapshot,
    batch: Vec<NewEntry>,
    /// The delta depth of each object of `batch`.
    batch_depths: OidMap<u8>,
    batch_bases: HashMap<MinHash, ObjectId>,
    batch_size: usize,
}

impl<'a> Appender<'a> {
    pub(super) fn new(cache: &'a SnapshotCache, snapshot: &'a Snapshot) -> Self {
        let (batch, batch_depths, batch_bases, batch_size) = Default::default();
        Self { cache, snapshot, batch, batch_depths, batch_bases, batch_size }
    }

    pub(super) fn has_object(&self, oid: &ObjectId) -> bool {
        self.find_depth(oid).is_some()
    }

    fn find_depth(&self, oid: &ObjectId) -> Option<u8> {
        self.batch_depths.get(oid).copied().or_else(|| {
            let index = self.snapshot.index.read();
            Some(index.get_row(index.find_row(oid)?).depth)
        })
    }

    pub(super) fn find_similar_blob(&self, min_hash: MinHash) -> Option<ObjectId> {
        self.batch_bases
            .get(&min_hash)
            .copied()
            .or_else(|| self.snapshot.index.read().find_similar_blob(min_hash))
    }

    /// [`Self::has_object`] must hold for the base and the links of `entry`.
    pub(super) fn add_entry(&mut self, entry: NewEntry) -> io::Result<()> {
        if !self.batch_depths.contains_key(&entry.oid) {
            let depth =
                entry.base.and_then(|base| self.find_depth(&base)).map_or(0, |depth| depth.saturating_add(1));
            self.batch_depths.insert(entry.oid, depth);
            self.batch_bases
                .extend(entry.min_hash.filter(|_| depth <= MAX_NEW_BASE_DEPTH).map(|hash| (hash, entry.oid)));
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
        let (snapshot, mut entries) = (self.snapshot, std::mem::take(&mut self.batch));
        self.batch_depths.clear();
        self.batch_bases.clear();
        self.batch_size = 0;
        let mut position = snapshot.append_lock.lock();
        snapshot.check_open()?;
        entries.retain(|entry| snapshot.find_row(&entry.oid).is_none());
        if entries.is_empty() {
            return Ok(());
        }
        let rows = build_records(&snapshot.index.read(), &entries);
        let header = BatchHeader { compacted_size: snapshot.compacted_size.load(SeqCst), rows };
        let (batch, header_bytes) = Batch::encode_header(header, *position);
        let parts = [&header_bytes[..]].into_iter().chain(entries.iter().map(|entry| &entry.bytes[..]));
        let bytes = parts.collect::<Vec<_>>().concat();
        self.cache
            .reserve_capacity(snapshot, bytes.len() as u64, batch.compute_index_size())
            .and_then(|()| self.cache.options.space_check.wrap_writer(&snapshot.file).write_all(&bytes))
            .inspect_err(|_| self.cache.close_unwritable(snapshot))?;
        *position = batch.index_rows(snapshot);
        Ok(())
    }
}
