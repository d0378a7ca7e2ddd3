//! The entries of a census, by rank. A lookup costs a fraction of one in the index, and
//! evicts nothing from the index's cache.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use refquorum_git::StoredEntry;

use crate::background::{WRITEBACK_BYTES, WritebackCursor};
use crate::record::{decode_value, encode_into};

/// Entries per block, which is the unit of a read. Each has a length byte.
const BLOCK_LENGTH: usize = 16;
const MAX_RECENT_ENTRY_COUNT: usize = 4096;

pub struct EntryList {
    directory: PathBuf,
    max_memory_bytes: usize,
    /// The first blocks. The others are in `file`, which has no name.
    memory: Vec<u8>,
    file: Option<(BufWriter<File>, WritebackCursor)>,
    /// The end of each block in the concatenation of `memory` and `file`, after an initial 0.
    block_ends: Vec<u64>,
    /// The CRC-32 of each block. The file is never synced, so a failed write shows only here.
    checksums: Vec<u32>,
    open_block: Vec<u8>,
    entry_count: usize,
    /// A direct-mapped cache by index. A trace reads an entry to mark it, and soon again to load its object.
    recent_entries: Mutex<Vec<Option<(usize, StoredEntry)>>>,
}

impl EntryList {
    pub fn new(directory: PathBuf, max_memory_bytes: usize) -> Self {
        let (memory, checksums, open_block) = Default::default();
        Self {
            directory,
            max_memory_bytes,
            memory,
            file: None,
            block_ends: vec![0],
            checksums,
            open_block,
            entry_count: 0,
            recent_entries: Mutex::default(),
        }
    }

    pub fn add_entry(&mut self, entry: &StoredEntry) -> io::Result<()> {
        let start = self.open_block.len();
        self.open_block.push(0);
        encode_into(entry, &mut self.open_block);
        self.open_block[start] =
            u8::try_from(self.open_block.len() - start - 1).expect("an entry has under 256 bytes");
        self.entry_count += 1;
        if self.entry_count.is_multiple_of(BLOCK_LENGTH) { self.close_block() } else { Ok(()) }
    }

    /// Must precede every read.
    pub fn finish_list(&mut self) -> io::Result<()> {
        self.close_block()?;
        self.recent_entries.get_mut().resize(self.entry_count.min(MAX_RECENT_ENTRY_COUNT), None);
        self.file.as_mut().map_or(Ok(()), |(writer, _)| writer.flush())
    }

    fn close_block(&mut self) -> io::Result<()> {
        if self.file.is_none() && self.memory.len() + self.open_block.len() > self.max_memory_bytes {
            let file = tempfile::tempfile_in(&self.directory)?;
            self.file =
                Some((BufWriter::with_capacity(WRITEBACK_BYTES as usize, file), WritebackCursor::default()));
        }
        let end = self.block_ends[self.block_ends.len() - 1] + self.open_block.len() as u64;
        if let Some((writer, writeback)) = &mut self.file {
            writer.write_all(&self.open_block)?;
            writeback.start_writeback(
                writer.get_ref(),
                end - (self.memory.len() + writer.buffer().len()) as u64,
            )?;
        } else {
            self.memory.extend_from_slice(&self.open_block);
        }
        self.block_ends.push(end);
        self.checksums.push(crc32fast::hash(&self.open_block));
        self.open_block.clear();
        Ok(())
    }

    pub fn read_entry(&self, index: usize) -> io::Result<StoredEntry> {
        let slot = &mut self.recent_entries.lock()[index % MAX_RECENT_ENTRY_COUNT];
        if let Some((_, entry)) = slot.filter(|(recent_index, _)| *recent_index == index) {
            return Ok(entry);
        }
        let entry = self.visit_block(index / BLOCK_LENGTH, |values| {
            decode_value(values.nth(index % BLOCK_LENGTH).unwrap_or_default())
        })?;
        *slot = Some((index, entry));
        Ok(entry)
    }

    /// Passes each index and its entry to `visit_entry`, in order.
    pub fn visit_entries(&self, mut visit_entry: impl FnMut(usize, StoredEntry)) -> io::Result<()> {
        (0..self.block_ends.len() - 1).try_for_each(|block| {
            self.visit_block(block, |values| {
                (block * BLOCK_LENGTH..)
                    .zip(values)
                    .try_for_each(|(index, value)| decode_value(value).map(|entry| visit_entry(index, entry)))
            })
        })
    }

    fn visit_block<T>(
        &self,
        block: usize,
        visit_values: impl FnOnce(&mut dyn Iterator<Item = &[u8]>) -> io::Result<T>,
    ) -> io::Result<T> {
        let (start, end) = (self.block_ends[block], self.block_ends[block + 1]);
        let mut buffer;
        let mut bytes = match (&self.file, start.checked_sub(self.memory.len() as u64)) {
            (Some((writer, _)), Some(offset)) => {
                buffer = vec![0; (end - start) as usize];
                writer.get_ref().read_exact_at(&mut buffer, offset)?;
                if crc32fast::hash(&buffer) != self.checksums[block] {
                    return Err(io::Error::other(format!(
                        "block {block} of a temporary list failed its checksum"
                    )));
                }
                &buffer[..]
            }
            _ => &self.memory[start as usize..end as usize],
        };
        visit_values(&mut std::iter::from_fn(|| {
            let length = *bytes.split_off_first()?;
            bytes.split_off(..usize::from(length))
        }))
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::{EntryHeader, ObjectKind};
    use refquorum_types::ObjectId;

    use super::*;

    #[test]
    fn reads_every_entry_from_memory_or_from_the_file() {
        let header =
            EntryHeader { kind: ObjectKind::Blob, size: 9, delta: None, compressed_size: 5, crc32: 1 };
        let oid = ObjectId::from_bytes_or_panic(&[7; 32]);
        for (count, max_memory_bytes) in [(0, 0), (32, 0), (32, 1 << 20), (1000, 3000), (50_001, 3000)] {
            let mut list = EntryList::new(std::env::temp_dir(), max_memory_bytes);
            let expected: Vec<_> = (0..count).map(|index| (index, (index as u64).pow(3))).collect();
            for &(_, offset) in &expected {
                list.add_entry(&StoredEntry { oid, header, file: 1, offset }).unwrap();
            }
            list.finish_list().unwrap();
            let mut actual = Vec::new();
            list.visit_entries(|index, entry| actual.push((index, entry.offset))).unwrap();
            assert!(actual == expected, "count={count}, max_memory_bytes={max_memory_bytes}");
            assert!(
                expected.iter().all(|(index, offset)| list.read_entry(*index).unwrap().offset == *offset)
            );
            if let Some((writer, _)) = list.file.as_ref().filter(|_| count > 0) {
                writer.get_ref().write_all_at(b"damage", 1).unwrap();
                assert!(list.visit_entries(|_, _| ()).is_err());
            }
        }
    }
}
