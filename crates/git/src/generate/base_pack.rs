//! The pack entries of the tree of one commit, in an unlinked temporary file.
//!
//! The file holds the entries and then their sorted oids. Memory holds one checksum per block.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64;

use super::BasePackOptions;
use super::PackPrefix;
use super::writer::PackOutput;
use crate::Result;

const ENTRY_BLOCK_SIZE: usize = 256 << 10;
const OIDS_PER_BLOCK: usize = 128;

struct Block {
    offset: u64,
    length: usize,
    checksum: u64,
}

pub(super) struct BasePack {
    pub(super) tree: ObjectId,
    object_count: usize,
    pub(super) file_size: u64,
    file: File,
    entry_blocks: Vec<Block>,
    /// Each block with its first oid.
    oid_blocks: Vec<(ObjectId, Block)>,
    is_damaged: AtomicBool,
}

/// Divides its input into the blocks of a file.
struct BlockWriter<'a> {
    file: File,
    file_size: u64,
    options: &'a BasePackOptions,
    buffer: Vec<u8>,
    entry_blocks: Vec<Block>,
    has_failed: bool,
    /// Receives the flushes, which are keepalives.
    client: &'a mut dyn Write,
}

impl BlockWriter<'_> {
    fn write_block(&mut self) -> io::Result<Block> {
        let block =
            Block { offset: self.file_size, length: self.buffer.len(), checksum: xxh3_64(&self.buffer) };
        self.file_size += block.length as u64;
        let result = match self.file_size <= self.options.capacity_bytes {
            true => self.options.space_check.wrap_writer(&self.file).write_all(&self.buffer),
            false => Err(io::ErrorKind::FileTooLarge.into()),
        };
        self.buffer.clear();
        self.has_failed |= result.is_err();
        result.map(|()| block)
    }

    fn finish_entry_block(&mut self) -> io::Result<()> {
        self.write_block().map(|block| self.entry_blocks.push(block))
    }

    fn write_content(
        &mut self,
        mut oids: Vec<&ObjectId>,
        write_entries: impl FnOnce(&mut PackOutput<'_>) -> Result<()>,
    ) -> Result<Vec<(ObjectId, Block)>> {
        let mut output = PackOutput::new(None, self);
        write_entries(&mut output)?;
        output.finish_pack()?;
        self.finish_entry_block()?;
        // Comparisons of cached prefixes have no cache misses.
        let get_prefix =
            |oid: &ObjectId| oid.as_bytes().first_chunk().copied().map(u32::from_be_bytes).unwrap_or(0);
        oids.sort_by_cached_key(|oid| get_prefix(oid));
        oids.chunk_by_mut(|left, right| get_prefix(left) == get_prefix(right)).for_each(<[_]>::sort_unstable);
        let write_oid_block = |oids: &[&ObjectId]| {
            oids.iter().for_each(|oid| self.buffer.extend_from_slice(oid.as_bytes()));
            Ok((*oids[0], self.write_block()?))
        };
        oids.chunks(OIDS_PER_BLOCK).map(write_oid_block).collect()
    }
}

impl Write for BlockWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == ENTRY_BLOCK_SIZE {
            self.finish_entry_block()?;
        }
        self.buffer.write(&data[..data.len().min(ENTRY_BLOCK_SIZE - self.buffer.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.client.flush()
    }
}

impl BasePack {
    /// Writes `oids`, the closure of `tree`. Returns `None` if it exceeds `capacity_bytes` or cannot be written.
    pub(super) fn build_pack(
        tree: ObjectId,
        oids: Vec<&ObjectId>,
        write_entries: impl FnOnce(&mut PackOutput<'_>) -> Result<()>,
        options: &BasePackOptions,
        client: &mut dyn Write,
    ) -> Result<Option<Self>> {
        let Ok(file) = tempfile::tempfile_in(&options.directory) else { return Ok(None) };
        let (buffer, entry_blocks) = Default::default();
        let mut writer =
            BlockWriter { file, file_size: 0, options, buffer, entry_blocks, has_failed: false, client };
        let object_count = oids.len();
        let oid_blocks = match writer.write_content(oids, write_entries) {
            Err(_) if writer.has_failed => return Ok(None),
            result => result?,
        };
        let BlockWriter { file, file_size, entry_blocks, .. } = writer;
        let is_damaged = AtomicBool::new(false);
        Ok(Some(Self { tree, object_count, file_size, file, entry_blocks, oid_blocks, is_damaged }))
    }

    /// Returns whether a read has failed. That request fails, and later ones build a new pack.
    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    fn read_block(&self, block: &Block, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.resize(block.length, 0);
        let result = self.file.read_exact_at(buffer, block.offset).and_then(|()| {
            let describe =
                || format!("the base pack of {} fails its checksum at {}", self.tree, block.offset);
            (xxh3_64(buffer) == block.checksum).then_some(()).ok_or_else(|| io::Error::other(describe()))
        });
        result.inspect_err(|_| self.is_damaged.store(true, Ordering::Relaxed))
    }
}

impl PackPrefix for BasePack {
    fn count_objects(&self) -> usize {
        self.object_count
    }

    fn has_object(&self, oid: &ObjectId) -> Result<bool> {
        let end_index = self.oid_blocks.partition_point(|(first_oid, _)| first_oid <= oid);
        let Some((_, block)) = self.oid_blocks[..end_index].last() else { return Ok(false) };
        let (mut buffer, oid) = (Vec::new(), oid.as_bytes());
        self.read_block(block, &mut buffer)?;
        Ok(buffer.chunks_exact(oid.len()).any(|stored| stored[..4] == oid[..4] && stored == oid))
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        let mut buffer = Vec::new();
        self.entry_blocks.iter().try_for_each(|block| {
            self.read_block(block, &mut buffer)?;
            output.write_bytes(&buffer)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_each_damaged_byte() {
        let oid = ObjectId::from_bytes_or_panic(&[1; 20]);
        let build_pack = |capacity_bytes| {
            let options = BasePackOptions {
                directory: std::env::temp_dir(),
                space_check: Default::default(),
                capacity_bytes,
                min_object_count: 0,
            };
            let write_entries = |output: &mut PackOutput<'_>| output.write_bytes(b"entry");
            BasePack::build_pack(oid, vec![&oid], write_entries, &options, &mut io::sink()).unwrap()
        };
        let file_size = build_pack(u64::MAX).unwrap().file_size;
        assert!(build_pack(file_size - 1).is_none());
        for offset in 0..file_size {
            let (pack, mut byte) = (build_pack(file_size).unwrap(), [0]);
            pack.file.read_exact_at(&mut byte, offset).unwrap();
            pack.file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
            let copy_result = pack.copy_entries(&mut PackOutput::new(None, &mut io::sink()));
            assert_ne!(copy_result.is_ok(), pack.has_object(&oid).is_ok(), "offset {offset}");
            assert!(pack.is_damaged());
        }
    }
}
