//! An immutable hash table at the start of a file. A lookup needs no memory and mostly one read.
//!
//! Records are sorted by hash. Each is in its home block, which is proportional to its hash, or in a later one if
//! that is full. A block has a CRC-32, the hash of the first record in any later block, and records with a length byte.

use std::io::{self, Read, Write};

use super::manifest::BlockTable;
use crate::error::create_corruption_error;
use crate::objects::DataFiles;
use crate::scrub::ScrubLimiter;

const BLOCK_BYTES: usize = 2048;
const CHECKSUM_BYTES: usize = 4;
const BLOCK_HEADER_BYTES: usize = CHECKSUM_BYTES + 8;
/// The mean bytes of records per home block.
const TARGET_BLOCK_BYTES: u64 = 1850;

type Block = [u8; BLOCK_BYTES];

impl BlockTable {
    pub fn get_length(&self) -> u64 {
        self.block_count * BLOCK_BYTES as u64
    }

    pub fn verify_blocks(
        &self,
        files: &DataFiles,
        file: u64,
        limiter: &mut ScrubLimiter<'_>,
    ) -> io::Result<()> {
        (0..self.block_count).try_for_each(|block_index| {
            read_block(files, file, block_index).and_then(|block| limiter.record_read(block.len() as u64, 1))
        })
    }

    /// Fails at the first block of `input` that fails its checksum.
    pub fn copy_blocks(&self, input: &mut dyn Read, output: &mut dyn Write) -> io::Result<()> {
        let mut block = [0; BLOCK_BYTES];
        (0..self.block_count).try_for_each(|block_index| {
            input.read_exact(&mut block)?;
            if block[..CHECKSUM_BYTES] != compute_checksum(block_index, &block) {
                return Err(io::Error::other(format!(
                    "block {block_index} of a copied index failed its checksum"
                )));
            }
            output.write_all(&block)
        })
    }

    fn select_home_block(&self, hash: u64) -> u64 {
        ((u128::from(hash) * u128::from(self.home_block_count)) >> u64::BITS) as u64
    }

    /// Passes the records that may have `hash`, with their block and slot, to `match_record` until it has a result.
    pub fn find_record<T>(
        &self,
        files: &DataFiles,
        file: u64,
        hash: u64,
        mut match_record: impl FnMut(u64, usize, &[u8]) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        for block_index in self.select_home_block(hash)..self.block_count {
            let block = read_block(files, file, block_index)?;
            for (slot, record) in iterate_records(&block).enumerate() {
                if let Some(result) = match_record(block_index, slot, record)? {
                    return Ok(Some(result));
                }
            }
            if block[CHECKSUM_BYTES..BLOCK_HEADER_BYTES] > hash.to_be_bytes()[..] {
                break;
            }
        }
        Ok(None)
    }
}

fn compute_checksum(block_index: u64, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (crc32fast::hash(&block[CHECKSUM_BYTES..]) ^ block_index as u32).to_le_bytes()
}

pub fn read_block(files: &DataFiles, file: u64, block_index: u64) -> io::Result<Block> {
    let mut block = [0; BLOCK_BYTES];
    files.read_data(file, block_index * BLOCK_BYTES as u64, &mut block)?;
    if block[..CHECKSUM_BYTES] != compute_checksum(block_index, &block) {
        return Err(create_corruption_error(format!(
            "block {block_index} of data file {file} failed its checksum"
        )));
    }
    Ok(block)
}

pub fn iterate_records(block: &Block) -> impl Iterator<Item = &[u8]> {
    let mut bytes = &block[BLOCK_HEADER_BYTES..];
    std::iter::from_fn(move || {
        let (length, remainder) = bytes.split_first().filter(|(length, _)| **length > 0)?;
        let (record, remainder) = remainder.split_at_checked((*length).into())?;
        bytes = remainder;
        Some(record)
    })
}

pub struct BlockTableWriter<'a> {
    output: &'a mut dyn Write,
    table: BlockTable,
    block: Vec<u8>,
}

impl<'a> BlockTableWriter<'a> {
    /// `record_bytes` is the total length of the `record_count` records.
    pub fn new(output: &'a mut dyn Write, record_count: u64, record_bytes: u64) -> Self {
        let home_block_count = (record_count + record_bytes).div_ceil(TARGET_BLOCK_BYTES);
        Self {
            output,
            table: BlockTable { home_block_count, block_count: 0 },
            block: vec![0; BLOCK_HEADER_BYTES],
        }
    }

    /// The hashes of successive calls must not decrease.
    pub fn add_record(&mut self, hash: u64, record: &[u8]) -> io::Result<()> {
        while self.table.block_count < self.table.select_home_block(hash)
            || self.block.len() + 1 + record.len() > BLOCK_BYTES
        {
            self.write_block(hash)?;
        }
        self.block.push(record.len().try_into().expect("a record has less than 256 bytes"));
        self.block.extend_from_slice(record);
        Ok(())
    }

    pub fn finish_table(mut self) -> io::Result<BlockTable> {
        self.write_block(u64::MAX)?;
        Ok(self.table)
    }

    fn write_block(&mut self, next_hash: u64) -> io::Result<()> {
        self.block.resize(BLOCK_BYTES, 0);
        self.block[CHECKSUM_BYTES..BLOCK_HEADER_BYTES].copy_from_slice(&next_hash.to_be_bytes());
        let checksum = compute_checksum(self.table.block_count, &self.block);
        self.block[..CHECKSUM_BYTES].copy_from_slice(&checksum);
        self.output.write_all(&self.block)?;
        self.block.truncate(BLOCK_HEADER_BYTES);
        self.table.block_count += 1;
        Ok(())
    }
}
