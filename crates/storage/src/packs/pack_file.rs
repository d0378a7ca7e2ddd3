//! A pack and its index file, which has a block table of the entries and then the checksums of the pack.
//!
//! A record of the table is an oid, and the encoded header and offset of its zlib stream.

use std::io::{self, Read, Write};
use std::ops::Range;

use refquorum_git::StoredEntry;
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block_table::{BlockTableWriter, iterate_records, read_block};
use super::manifest::{IndexLayout, PackRecord};
use crate::error::create_corruption_error;
use crate::index::keys::decode_oid;
use crate::objects::DataFiles;
use crate::record::{decode_value, encode_into};

/// The bytes of a pack that share a checksum.
const CHUNK_BYTES: u64 = 128 << 10;
/// More than the records that fit into a block.
const SLOTS_PER_BLOCK: u64 = 80;

pub fn hash_oid(hash_seed: u64, oid: &ObjectId) -> u64 {
    xxh3_64_with_seed(oid.as_bytes(), hash_seed)
}

/// Computes the CRC-32 of each chunk of a pack.
pub struct ChecksumWriter<'a> {
    output: &'a mut dyn Write,
    length: u64,
    hasher: crc32fast::Hasher,
    checksums: Vec<u8>,
}

impl<'a> ChecksumWriter<'a> {
    pub fn new(output: &'a mut dyn Write) -> Self {
        Self { output, length: 0, hasher: crc32fast::Hasher::new(), checksums: Vec::new() }
    }

    pub fn finish_checksums(mut self) -> Vec<u8> {
        self.checksums.extend(self.hasher.finalize().to_le_bytes());
        self.checksums
    }
}

impl Write for ChecksumWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min((CHUNK_BYTES - self.length % CHUNK_BYTES) as usize)];
        self.output.write_all(bytes)?;
        self.hasher.update(bytes);
        self.length += bytes.len() as u64;
        if !bytes.is_empty() && self.length.is_multiple_of(CHUNK_BYTES) {
            self.checksums.extend(std::mem::take(&mut self.hasher).finalize().to_le_bytes());
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

pub fn write_pack_index<'a>(
    output: &mut dyn Write,
    hash_seed: u64,
    entries: impl Iterator<Item = &'a StoredEntry>,
    checksums: &[u8],
) -> io::Result<IndexLayout> {
    let encode_record = |entry: &StoredEntry, record: &mut Vec<u8>| {
        record.clear();
        record.extend_from_slice(entry.oid.as_bytes());
        encode_into(&(entry.header, entry.offset), record);
    };
    let (mut record, mut record_bytes, mut hashed_entries) = (Vec::new(), 0, Vec::new());
    for entry in entries {
        encode_record(entry, &mut record);
        record_bytes += record.len() as u64;
        hashed_entries.push((hash_oid(hash_seed, &entry.oid), entry));
    }
    hashed_entries.sort_unstable_by_key(|(hash, _)| *hash);
    let mut writer = BlockTableWriter::new(output, hashed_entries.len() as u64, record_bytes);
    for (hash, entry) in hashed_entries {
        encode_record(entry, &mut record);
        writer.add_record(hash, &record)?;
    }
    let table = writer.finish_table()?;
    output.write_all(checksums)?;
    Ok(IndexLayout { table, checksums_crc32: crc32fast::hash(checksums) })
}

/// The position of an entry is unique in its pack, and below [`PackRecord::count_positions`].
impl PackRecord {
    pub fn count_positions(&self) -> u64 {
        self.layout.table.block_count * SLOTS_PER_BLOCK
    }

    fn decode_entry(
        &self,
        block_index: u64,
        slot: usize,
        oid: ObjectId,
        value: &[u8],
    ) -> io::Result<(u64, StoredEntry)> {
        let (header, offset) = decode_value(value)?;
        Ok((
            block_index * SLOTS_PER_BLOCK + slot as u64,
            StoredEntry { oid, header, file: self.data.number, offset },
        ))
    }

    /// Returns the position and the entry of `oid`, whose hash is `hash`.
    pub(super) fn find_entry(
        &self,
        files: &DataFiles,
        oid: &ObjectId,
        hash: u64,
    ) -> io::Result<Option<(u64, StoredEntry)>> {
        let key = oid.as_bytes();
        self.layout.table.find_record(files, self.index.number, hash, |block_index, slot, record| {
            let value = if record[0] == key[0] { record.strip_prefix(key) } else { None };
            value.map(|value| self.decode_entry(block_index, slot, *oid, value)).transpose()
        })
    }

    /// Returns the positions and the entries of one block, in the order of their hashes.
    pub(super) fn read_entries(
        &self,
        files: &DataFiles,
        oid_length: usize,
        block_index: u64,
    ) -> io::Result<Vec<(u64, StoredEntry)>> {
        let block = read_block(files, self.index.number, block_index)?;
        let decode_record = |(slot, record): (usize, &[u8])| {
            let (oid, value) = record.split_at(oid_length);
            self.decode_entry(block_index, slot, decode_oid(oid)?, value)
        };
        iterate_records(&block).enumerate().map(decode_record).collect()
    }

    pub(super) fn read_checksums(&self, files: &DataFiles) -> io::Result<Vec<u8>> {
        let (file, bytes) = (self.index.number, self.layout.table.get_length()..self.index.length);
        let mut content = vec![0; (bytes.end - bytes.start) as usize];
        files.read_data(file, bytes.start, &mut content)?;
        if crc32fast::hash(&content) != self.layout.checksums_crc32 {
            return Err(create_corruption_error(format!(
                "bytes {bytes:?} of data file {file} failed their checksum"
            )));
        }
        Ok(content)
    }

    /// Verifies and copies the index file, which is the remainder of `input`.
    pub fn copy_index(&self, input: &mut dyn Read, output: &mut dyn Write) -> io::Result<()> {
        self.layout.table.copy_blocks(input, output)?;
        let mut checksums = Vec::new();
        input.read_to_end(&mut checksums)?;
        if crc32fast::hash(&checksums) != self.layout.checksums_crc32 {
            return Err(io::Error::other("the checksums in a copied index are damaged"));
        }
        output.write_all(&checksums)
    }

    /// Passes `bytes` of the pack to `consume_chunk`, and returns false instead at the first damaged chunk.
    pub(super) fn copy_bytes<E: From<io::Error>>(
        &self,
        files: &DataFiles,
        checksums: &[u8],
        mut bytes: Range<u64>,
        mut consume_chunk: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<bool, E> {
        let mut buffer = vec![0; CHUNK_BYTES.min(self.data.length) as usize];
        while !bytes.is_empty() {
            let chunk_index = bytes.start / CHUNK_BYTES;
            let start = chunk_index * CHUNK_BYTES;
            let chunk = &mut buffer[..CHUNK_BYTES.min(self.data.length - start) as usize];
            match files.read_data(self.data.number, start, chunk) {
                Err(error) if crate::error::is_data_loss(&error) => return Ok(false),
                result => result?,
            }
            if checksums.as_chunks().0[chunk_index as usize] != crc32fast::hash(chunk).to_le_bytes() {
                return Ok(false);
            }
            let end = bytes.end.min(start + CHUNK_BYTES);
            consume_chunk(&chunk[(bytes.start - start) as usize..(end - start) as usize])?;
            bytes.start = end;
        }
        Ok(true)
    }
}
