//! Compressed object entries: the unit that packs, the object store and replication exchange.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use refquorum_types::{ObjectFormat, ObjectId};
use serde::{Deserialize, Serialize};

use crate::SpoolFile;
use crate::packed::PackedHistory;

/// Git cannot apply a delta with fewer bytes of instructions. Only a delta with an empty result has fewer.
pub const MIN_DELTA_SIZE: u64 = 4;
/// The depth to which validation and collection limit delta chains. It is Git's default `pack.depth`.
pub const MAX_DELTA_DEPTH: u16 = 50;
/// A longer chain does not wait for an ordinary collection. A replica can exceed [`MAX_DELTA_DEPTH`] in normal
/// operation, because its entry of a base can be deeper than that of the replica that validated a delta.
pub const MAX_TOLERATED_DELTA_DEPTH: u16 = 2 * MAX_DELTA_DEPTH;
/// The error of [`EntrySource::read_entry`] for an entry that was replaced or deleted after its lookup.
pub const STALE_ENTRY_ERROR_KIND: io::ErrorKind = io::ErrorKind::StaleNetworkFileHandle;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObjectKind {
    Commit,
    Tree,
    Blob,
    Tag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub base: ObjectId,
    /// Length of the inflated delta instructions.
    pub size: u64,
    /// Number of deltas between this entry and a whole object, including this one, at validation.
    /// The real depth differs on a replica that has another entry for an object of the chain.
    pub depth: u16,
}

/// Describes one zlib stream that holds a whole object or a delta, without a pack entry header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryHeader {
    pub kind: ObjectKind,
    /// Length of the object after inflation and delta application.
    pub size: u64,
    pub delta: Option<Delta>,
    pub compressed_size: u64,
    /// CRC-32 of the zlib stream.
    pub crc32: u32,
}

impl EntryHeader {
    /// Returns the recorded [`Delta::depth`], or 0 for a whole entry.
    pub fn get_depth(&self) -> u16 {
        self.delta.map_or(0, |delta| delta.depth)
    }

    /// Returns whether this is a delta below [`MIN_DELTA_SIZE`], which version 0.1.0 accepted.
    pub fn is_short_delta(&self) -> bool {
        self.delta.is_some_and(|delta| delta.size < MIN_DELTA_SIZE)
    }

    /// Describes the zlib `stream` of a whole object of `size` bytes.
    pub(crate) fn describe_whole(kind: ObjectKind, size: usize, stream: &[u8]) -> Self {
        let (size, compressed_size) = (size as u64, stream.len() as u64);
        Self { kind, size, delta: None, compressed_size, crc32: crc32fast::hash(stream) }
    }
}

/// An entry in an [`EntrySource`]. Only the source and its [`EntryScanner`] interpret `file` and `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredEntry {
    pub oid: ObjectId,
    pub header: EntryHeader,
    pub file: u64,
    pub offset: u64,
}

/// The objects of one repository. The set is closed under links and delta bases.
pub trait EntrySource: Send + Sync {
    fn get_object_format(&self) -> ObjectFormat;

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>>;

    /// Looks up the base of a delta. A source with several entries per object returns one that forms no cycle,
    /// which the results of [`Self::find_entry`] may.
    fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.find_entry(oid)
    }

    /// Like [`Self::find_base`], for a source whose choice depends on the location of the delta `entry`.
    fn find_base_for_entry(&self, _entry: &StoredEntry, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.find_base(oid)
    }

    /// Returns `None` if the source has no segment.
    fn get_packed_history(&self) -> io::Result<Option<Arc<dyn PackedHistory>>> {
        Ok(None)
    }

    /// Fills `buffer` from the zlib stream of `entry`, starting `start` bytes into it.
    /// The entry stays readable for as long as its object is pinned, even if compaction moves it.
    /// The caller verifies `entry.header.crc32`.
    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Reports that the stored bytes of `entry` failed their checksum.
    fn report_corruption(&self, entry: &StoredEntry);

    /// Reports a chain of more than [`MAX_TOLERATED_DELTA_DEPTH`] deltas, or one that exceeds the memory budget.
    /// The source should re-encode it.
    fn report_deep_chain(&self) {}

    /// Returns the bulk access that full clones use, if the source has it.
    fn get_scanner(&self) -> Option<&dyn EntryScanner> {
        None
    }
}

/// Bulk access to an [`EntrySource`] whose `file` and `offset` locate a zlib stream.
pub trait EntryScanner {
    /// Returns the approximate number of entries that a scan visits.
    fn count_entries(&self) -> io::Result<u64>;

    /// Visits each entry at most once. It may miss recent entries, and visit some that are being deleted.
    fn scan_entries(&self, visit_entry: &mut dyn FnMut(StoredEntry)) -> io::Result<()>;

    /// Reads a prefix of `buffer` and returns its length. The file may be deleted or not written yet.
    fn read_file(&self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
}

/// The bytes of a pack. A file is deleted on drop unless the object store takes it over.
#[derive(Debug)]
pub enum PackData {
    Memory(Bytes),
    File(SpoolFile),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackEntry {
    pub oid: ObjectId,
    pub header: EntryHeader,
    /// Start of the zlib stream in the pack data.
    pub offset: u64,
}

/// The result of validating a pack. A replica stores the pack from this, without inflating it again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackManifest {
    /// One entry per distinct oid. A delta whose base is in the pack comes after that base.
    pub entries: Vec<PackEntry>,
    /// Objects outside the pack that imply all of its outside links and delta bases.
    pub prerequisites: Vec<ObjectId>,
}

#[derive(Debug)]
pub struct IndexedPack {
    pub manifest: PackManifest,
    pub data: PackData,
}
