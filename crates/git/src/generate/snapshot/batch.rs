//! The format of a snapshot's file, from which a restarted node loads the index.
//!
//! The file is a sequence of batches. Each has the length and the checksum of its [`BatchHeader`], that header, and the
//! entries of its rows. No write is synced: the batches before the first invalid header are a valid snapshot, and each
//! clone verifies the entries. A change of this format needs another [`super::SNAPSHOT_FILE_PREFIX`].

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use refquorum_types::encoding::{decode_value, encode_value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::SnapshotCache;
use super::file::Snapshot;
use super::index::RowRecord;
use crate::Result;
use crate::generate::writer::PackOutput;

const PREFIX_LENGTH: usize = size_of::<u32>() + size_of::<u64>();
/// Bounds the allocation for a damaged length. The links of the largest tree take less than half of it.
const MAX_HEADER_LENGTH: usize = 8 << 20;

/// The end of the batches that the index has.
#[derive(Clone, Copy)]
pub(super) struct BatchPosition {
    offset: u64,
    /// Seeds the checksum of the next header, whose row indexes are valid only after exactly these batches.
    checksum: u64,
}

impl BatchPosition {
    /// The file name seeds the first checksum, because a power loss can expose the blocks of a deleted snapshot.
    pub(super) fn from_path(path: &Path) -> Self {
        Self { offset: 0, checksum: xxh3_64(path.file_name().unwrap_or_default().as_encoded_bytes()) }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct BatchHeader {
    /// See [`Snapshot::compacted_size`].
    pub(super) compacted_size: u64,
    pub(super) rows: Vec<RowRecord>,
}

pub(super) struct Batch {
    header: BatchHeader,
    entries_offset: u64,
    end: BatchPosition,
}

impl Batch {
    fn new(header: BatchHeader, encoded_header: &[u8], start: BatchPosition) -> Self {
        let entries_offset = start.offset + (PREFIX_LENGTH + encoded_header.len()) as u64;
        let end = BatchPosition {
            offset: entries_offset + header.rows.iter().map(|row| u64::from(row.length)).sum::<u64>(),
            checksum: xxh3_64_with_seed(encoded_header, start.checksum),
        };
        Self { header, entries_offset, end }
    }

    /// Returns the batch at `start`, and its bytes before the entries.
    pub(super) fn encode_header(header: BatchHeader, start: BatchPosition) -> (Self, Vec<u8>) {
        let encoded = encode_value(&header);
        let batch = Self::new(header, &encoded, start);
        let bytes =
            [&(encoded.len() as u32).to_le_bytes()[..], &batch.end.checksum.to_le_bytes(), &encoded].concat();
        (batch, bytes)
    }

    /// Returns `None` if the header at `start` is incomplete, unreadable or damaged.
    fn read_header(file: &File, start: BatchPosition) -> Option<Self> {
        let mut prefix = [0; PREFIX_LENGTH];
        file.read_exact_at(&mut prefix, start.offset).ok()?;
        let length = u32::from_le_bytes(*prefix.first_chunk()?) as usize;
        let mut encoded = (length <= MAX_HEADER_LENGTH).then(|| vec![0; length])?;
        file.read_exact_at(&mut encoded, start.offset + PREFIX_LENGTH as u64).ok()?;
        if xxh3_64_with_seed(&encoded, start.checksum) != u64::from_le_bytes(*prefix.last_chunk()?) {
            return None;
        }
        Some(Self::new(decode_value(&encoded).ok()?, &encoded, start))
    }

    pub(super) fn compute_index_size(&self) -> u64 {
        self.header.rows.iter().map(RowRecord::compute_index_size).sum::<usize>() as u64
    }

    /// Adds the rows to the index of `snapshot`, and returns the start of the next batch.
    pub(super) fn index_rows(&self, snapshot: &Snapshot) -> BatchPosition {
        let (mut index, mut offset) = (snapshot.index.write(), self.entries_offset);
        for row in &self.header.rows {
            index.add_row(row, offset);
            offset += u64::from(row.length);
        }
        self.end
    }
}

/// Indexes the file of an earlier process, unless that is done. The caller holds [`Snapshot::bulk_lock`]. If `output`
/// fails, the next call continues. Any other failure closes `snapshot`.
pub(super) fn load_index(
    cache: &SnapshotCache,
    snapshot: &Snapshot,
    output: &mut PackOutput<'_>,
) -> Result<()> {
    while !snapshot.is_loaded.load(SeqCst) {
        load_next_batch(cache, snapshot).inspect_err(|_| snapshot.mark_closed())?;
        output.keep_alive()?;
    }
    Ok(())
}

fn load_next_batch(cache: &SnapshotCache, snapshot: &Snapshot) -> std::io::Result<()> {
    let mut position = snapshot.append_lock.lock();
    snapshot.check_open()?;
    let is_complete = |batch: &Batch| batch.end.offset <= snapshot.file_size.load(SeqCst);
    if let Some(batch) = Batch::read_header(&snapshot.file, *position).filter(is_complete) {
        cache.reserve_capacity(snapshot, 0, batch.compute_index_size())?;
        snapshot.compacted_size.store(batch.header.compacted_size, SeqCst);
        *position = batch.index_rows(snapshot);
        return Ok(());
    }
    snapshot.file.set_len(position.offset)?;
    (&snapshot.file).seek(SeekFrom::Start(position.offset))?;
    snapshot.file_size.store(position.offset, SeqCst);
    // An update appends its root last. Without a root, a full snapshot would count as a tree that does not fit.
    let mut index = snapshot.index.write();
    if let Some(last_row) = index.count_rows().checked_sub(1) {
        index.record_root(last_row);
        // The headers of the first update lack its size. It was interrupted unless it has reached the trees.
        if !index.get_links(index.get_row(last_row)).is_empty() {
            _ = snapshot.compacted_size.compare_exchange(0, position.offset, SeqCst, SeqCst);
        }
    }
    snapshot.is_loaded.store(true, SeqCst);
    Ok(())
}

#[cfg(test)]
mod tests {
    use refquorum_types::{GroupId, ObjectFormat, ObjectId, RepositoryId, RepositoryKey};

    use super::*;
    use crate::CacheKey;

    #[test]
    fn keeps_the_encoding_that_the_file_prefix_names() {
        let row = RowRecord {
            oid: ObjectId::Sha1([1; 20]),
            length: 2,
            checksum: 3,
            base: Some(4),
            links: vec![5, 6],
            min_hash: 7.try_into().ok(),
        };
        let header = BatchHeader { compacted_size: 8, rows: vec![row] };
        let (batch, bytes) = Batch::encode_header(header, BatchPosition::from_path(Path::new("name")));
        let expected = [&[8, 1, 0][..], &[1; 20], &[2, 3, 1, 4, 2, 5, 6, 1, 7]].concat();
        assert_eq!(
            (super::super::SNAPSHOT_FILE_PREFIX, &bytes[PREFIX_LENGTH..]),
            ("snapshot1-", &expected[..])
        );
        assert_eq!(batch.end.offset, bytes.len() as u64 + 2);
    }

    #[test]
    fn keeps_the_repository_key_that_the_file_prefix_names() {
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] };
        let expected = xxhash_rust::xxh3::xxh3_128(&[&[3, 2, 0][..], &[1; 12]].concat());
        assert_eq!(CacheKey::from_repository(&RepositoryId { group: GroupId(3), key }), CacheKey(expected));
    }
}
