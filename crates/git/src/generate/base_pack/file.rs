//! The file of a base pack: the whole pack entries of the trees and then of the blobs, a table with one row per object
//! in the order of the oids, and a footer with a checksum per block. Memory holds only the footer.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BufMut};
use refquorum_types::encoding::{decode_value, encode_into};
use refquorum_types::{ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::pack::{inflate_bytes, read_entry_header};
use crate::{ObjectKind, Result, hash_object};

/// The seed of the footer's checksum. A file of another version fails it, and is deleted.
const FORMAT_VERSION: u64 = 1;
const ENTRY_BLOCK_SIZE: usize = 128 << 10;
const ROWS_PER_BLOCK: usize = 64;
const OFFSET_SIZE: usize = 6;
const ROW_FIELDS_SIZE: usize = size_of::<u32>() + 2 * OFFSET_SIZE;
/// The offset and the checksum of the footer.
const TRAILER_SIZE: usize = 2 * size_of::<u64>();

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub(super) oid: ObjectId,
    /// The entries of distinct trees that name the object. The root has 1.
    pub(super) link_count: u32,
    pub(super) bytes: Range<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Contents {
    pub(super) repository: RepositoryId,
    pub(super) tree: ObjectId,
    /// Of the trees and of the blobs.
    pub(super) object_counts: [usize; 2],
    pub(super) ranges: [Range<u64>; 2],
}

#[derive(Serialize, Deserialize)]
struct Footer {
    contents: Contents,
    entry_checksums: Vec<u64>,
    /// The first oid and the checksum of each block.
    row_blocks: Vec<(ObjectId, u64)>,
}

pub(super) struct BasePack {
    /// The checksum of the footer, which covers all bytes.
    pub(super) id: u64,
    footer: Footer,
    pub(super) file: File,
    pub(super) file_size: u64,
    is_damaged: AtomicBool,
}

/// Its `Write` takes the entries.
pub(super) struct BasePackWriter<W: Write> {
    output: BufWriter<W>,
    block: Vec<u8>,
    entry_checksums: Vec<u64>,
}

impl<W: Write> Write for BasePackWriter<W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.block.len() == ENTRY_BLOCK_SIZE {
            self.finish_block().map(|checksum| self.entry_checksums.push(checksum))?;
        }
        self.block.write(&data[..data.len().min(ENTRY_BLOCK_SIZE - self.block.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<W: Write> BasePackWriter<W> {
    pub(super) fn new(output: W) -> Self {
        let output = BufWriter::with_capacity(ENTRY_BLOCK_SIZE, output);
        Self { output, block: Vec::new(), entry_checksums: Vec::new() }
    }

    fn finish_block(&mut self) -> io::Result<u64> {
        self.output.write_all(&self.block)?;
        let checksum = xxh3_64(&self.block);
        self.block.clear();
        Ok(checksum)
    }

    /// `rows` are in the order of their oids.
    pub(super) fn finish_file(
        mut self,
        contents: Contents,
        rows: impl Iterator<Item = io::Result<Row>>,
    ) -> io::Result<()> {
        self.finish_block().map(|checksum| self.entry_checksums.push(checksum))?;
        let (mut rows, mut row_blocks, mut footer_offset) =
            (rows.peekable(), Vec::new(), contents.ranges[1].end);
        while rows.peek().is_some() {
            let mut first_oid = None;
            for row in rows.by_ref().take(ROWS_PER_BLOCK) {
                let Row { oid, link_count, bytes } = row?;
                first_oid.get_or_insert(oid);
                self.block.put_slice(oid.as_bytes());
                self.block.put_u32(link_count);
                [bytes.start, bytes.end]
                    .into_iter()
                    .for_each(|offset| self.block.put_uint(offset, OFFSET_SIZE));
            }
            footer_offset += self.block.len() as u64;
            row_blocks.extend(first_oid.zip(Some(self.finish_block()?)));
        }
        encode_into(&Footer { contents, entry_checksums: self.entry_checksums, row_blocks }, &mut self.block);
        let checksum = xxh3_64_with_seed(&self.block, FORMAT_VERSION);
        [footer_offset, checksum].into_iter().for_each(|value| self.block.put_u64(value));
        self.output.write_all(&self.block)?;
        self.output.flush()
    }
}

impl BasePack {
    pub(super) fn from_file(file: File) -> io::Result<Self> {
        let create_error = || io::Error::other("the footer of a base pack is damaged");
        let (file_size, mut trailer) = (file.metadata()?.len(), [0; TRAILER_SIZE]);
        let end = file_size.checked_sub(TRAILER_SIZE as u64).ok_or_else(create_error)?;
        file.read_exact_at(&mut trailer, end)?;
        let (start, checksum) = ((&trailer[..]).get_u64(), (&trailer[size_of::<u64>()..]).get_u64());
        let mut bytes = vec![0; end.checked_sub(start).ok_or_else(create_error)? as usize];
        file.read_exact_at(&mut bytes, start)?;
        let footer =
            (xxh3_64_with_seed(&bytes, FORMAT_VERSION) == checksum).then(|| decode_value(&bytes).ok());
        Ok(Self {
            id: checksum,
            footer: footer.flatten().ok_or_else(create_error)?,
            file,
            file_size,
            is_damaged: false.into(),
        })
    }

    pub(super) fn get_contents(&self) -> &Contents {
        &self.footer.contents
    }

    pub(super) fn count_objects(&self) -> usize {
        self.get_contents().object_counts.iter().sum()
    }

    /// Returns whether a read has failed. That request fails, and the pack is replaced.
    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Fills `buffer` from `offset`, and returns the result of `verify_bytes`.
    fn read_verified<T>(
        &self,
        offset: u64,
        buffer: &mut [u8],
        verify_bytes: impl FnOnce(&[u8]) -> Option<T>,
    ) -> io::Result<T> {
        let describe =
            || format!("the base pack of tree {} is damaged at {offset}", self.get_contents().tree);
        let result = self.file.read_exact_at(buffer, offset);
        let result = result.and_then(|()| verify_bytes(buffer).ok_or_else(|| io::Error::other(describe())));
        result.inspect_err(|_| self.is_damaged.store(true, Ordering::Relaxed))
    }

    fn read_block(&self, offset: u64, buffer: &mut [u8], checksum: u64) -> io::Result<()> {
        self.read_verified(offset, buffer, |bytes| (xxh3_64(bytes) == checksum).then_some(()))
    }

    fn get_row_size(&self) -> usize {
        self.get_contents().tree.as_bytes().len() + ROW_FIELDS_SIZE
    }

    fn read_row_block(&self, block_index: usize) -> io::Result<Vec<u8>> {
        let first_index = block_index * ROWS_PER_BLOCK;
        let mut block = vec![0; ROWS_PER_BLOCK.min(self.count_objects() - first_index) * self.get_row_size()];
        let offset = self.get_contents().ranges[1].end + (first_index * self.get_row_size()) as u64;
        self.read_block(offset, &mut block, self.footer.row_blocks[block_index].1).map(|()| block)
    }

    pub(super) fn find_row(&self, oid: &ObjectId) -> io::Result<Option<Row>> {
        let end_index = self.footer.row_blocks.partition_point(|(first_oid, _)| first_oid <= oid);
        let Some(block_index) = end_index.checked_sub(1) else { return Ok(None) };
        let (block, key) = (self.read_row_block(block_index)?, oid.as_bytes());
        let mut rows = block.chunks_exact(self.get_row_size());
        Ok(rows.find(|row| row[..4] == key[..4] && row.starts_with(key)).map(decode_row))
    }

    pub(super) fn iterate_rows(&self) -> impl Iterator<Item = io::Result<Row>> {
        (0..self.footer.row_blocks.len()).flat_map(|block_index| match self.read_row_block(block_index) {
            Ok(block) => block.chunks_exact(self.get_row_size()).map(decode_row).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// Returns the content of an object, which the store may have collected.
    pub(super) fn read_object(&self, row: &Row, kind: ObjectKind) -> io::Result<Vec<u8>> {
        let format = self.get_contents().repository.get_object_format();
        self.read_verified(
            row.bytes.start,
            &mut vec![0; (row.bytes.end - row.bytes.start) as usize],
            |mut entry| {
                let (_, size) = read_entry_header(&mut entry, format).ok()?;
                let (data, _) = inflate_bytes(entry, size)?;
                (hash_object(format, kind, &data).ok()? == row.oid).then_some(data)
            },
        )
    }

    /// Passes the entries in `ranges`, which ascend, to `consume_chunk`.
    pub(super) fn copy_ranges(
        &self,
        ranges: impl Iterator<Item = Range<u64>>,
        mut consume_chunk: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut block, mut block_bytes) = (vec![0; ENTRY_BLOCK_SIZE], 0..0);
        for mut range in ranges {
            while !range.is_empty() {
                if !block_bytes.contains(&range.start) {
                    let block_index = range.start as usize / ENTRY_BLOCK_SIZE;
                    let start = (block_index * ENTRY_BLOCK_SIZE) as u64;
                    block_bytes =
                        start..self.get_contents().ranges[1].end.min(start + ENTRY_BLOCK_SIZE as u64);
                    let buffer = &mut block[..(block_bytes.end - start) as usize];
                    self.read_block(start, buffer, self.footer.entry_checksums[block_index])?;
                }
                let end = range.end.min(block_bytes.end);
                consume_chunk(
                    &block[(range.start - block_bytes.start) as usize..(end - block_bytes.start) as usize],
                )?;
                range.start = end;
            }
        }
        Ok(())
    }
}

fn decode_row(row: &[u8]) -> Row {
    let (oid, mut fields) = row.split_at(row.len() - ROW_FIELDS_SIZE);
    let (oid, link_count) = (ObjectId::from_bytes_or_panic(oid), fields.get_u32());
    Row { oid, link_count, bytes: fields.get_uint(OFFSET_SIZE)..fields.get_uint(OFFSET_SIZE) }
}

#[cfg(test)]
mod tests {
    use refquorum_types::{GroupId, RepositoryKey};

    use super::*;

    #[test]
    fn detects_each_damaged_byte() {
        let (file, tree) = (tempfile::tempfile().unwrap(), ObjectId::from_bytes_or_panic(&[1; 20]));
        let key = RepositoryKey::Git { object_format: Default::default(), serial: [1; 12] };
        let repository = RepositoryId { group: GroupId(1), key };
        let (mut writer, row) = (BasePackWriter::new(&file), Row { oid: tree, link_count: 1, bytes: 0..5 });
        writer.write_all(b"entry").unwrap();
        let contents = Contents { repository, tree, object_counts: [1, 0], ranges: [0..5, 5..5] };
        writer.finish_file(contents, [Ok(row.clone())].into_iter()).unwrap();
        let is_intact = || {
            BasePack::from_file(file.try_clone().unwrap()).is_ok_and(|pack| {
                let copy_result = pack.copy_ranges(std::iter::once(0..5), |_| Ok(()));
                let is_intact =
                    copy_result.is_ok() && pack.find_row(&tree).is_ok_and(|found| found.is_some());
                assert_ne!(is_intact, pack.is_damaged());
                is_intact
            })
        };
        for offset in 0..file.metadata().unwrap().len() {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
            assert!(!is_intact(), "offset={offset}");
            file.write_all_at(&byte, offset).unwrap();
            assert!(is_intact(), "offset={offset}");
        }
    }
}
