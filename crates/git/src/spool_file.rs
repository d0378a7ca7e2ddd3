//! Temporary files whose reads are verified. They are never synced, so nothing else reveals a lost page.

use std::fs::File;
use std::io::{self, BufRead, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use crate::temporary_file::{TemporaryFile, TemporaryPath};

/// The unit of a checksum and of a read.
const BLOCK_SIZE: u64 = 4 << 10;
const MAX_READ_BUFFER_SIZE: u64 = 1 << 20;

/// An append-only temporary file, with the CRC-32 of each block in memory.
#[derive(Debug)]
pub struct SpoolFile {
    content: SpoolContent,
    /// `None` for an unnamed file.
    path: Option<TemporaryPath>,
}

/// The bytes that a [`SpoolFile`] had at one time. They stay readable after the file is renamed or deleted.
#[derive(Clone, Debug)]
pub struct SpoolContent {
    file: Arc<File>,
    size: u64,
    /// The last block may be partial.
    checksums: Arc<Vec<u32>>,
}

impl SpoolFile {
    pub fn create_named(directory: &Path) -> io::Result<Self> {
        let TemporaryFile { path, file } = TemporaryFile::create_file(directory)?;
        Ok(Self::from_parts(file, Some(path)))
    }

    pub(crate) fn create_unnamed(directory: &Path) -> io::Result<Self> {
        Ok(Self::from_parts(tempfile::tempfile_in(directory)?, None))
    }

    fn from_parts(file: File, path: Option<TemporaryPath>) -> Self {
        Self { content: SpoolContent { file: Arc::new(file), size: 0, checksums: Arc::default() }, path }
    }

    pub fn get_content(&self) -> &SpoolContent {
        &self.content
    }

    /// Returns `None` for an unnamed file.
    pub fn get_directory(&self) -> Option<&Path> {
        self.path.as_ref()?.get_directory()
    }

    /// Returns the file for its sync and rename. Fails for an unnamed file.
    pub fn into_named_file(self) -> io::Result<TemporaryFile> {
        let path = self.path.ok_or_else(|| io::Error::other("the spool file has no name"))?;
        let file = Arc::try_unwrap(self.content.file).or_else(|shared| shared.try_clone())?;
        Ok(TemporaryFile { path, file })
    }

    pub(crate) fn truncate_file(&mut self, size: u64) -> io::Result<()> {
        let block_start = size - size % BLOCK_SIZE;
        let last_block = self.content.read_range(block_start..size)?;
        self.content.file.set_len(size)?;
        let checksums = Arc::make_mut(&mut self.content.checksums);
        checksums.truncate((block_start / BLOCK_SIZE) as usize);
        checksums.extend((!last_block.is_empty()).then(|| crc32fast::hash(&last_block)));
        self.content.size = size;
        Ok(())
    }
}

impl Write for SpoolFile {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let SpoolContent { file, size, checksums } = &mut self.content;
        file.write_all_at(data, *size)?;
        let checksums = Arc::make_mut(checksums);
        let (head, tail) =
            data.split_at(data.len().min((size.next_multiple_of(BLOCK_SIZE) - *size) as usize));
        if let Some(checksum) = checksums.last_mut() {
            let mut hasher = crc32fast::Hasher::new_with_initial(*checksum);
            hasher.update(head);
            *checksum = hasher.finalize();
        }
        checksums.extend(tail.chunks(BLOCK_SIZE as usize).map(crc32fast::hash));
        *size += data.len() as u64;
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpoolContent {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// No error has a kind that a parser takes for invalid input.
    pub fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.end > self.size {
            return Err(io::Error::other(format!(
                "range={range:?} exceeds a spool file of {} bytes",
                self.size
            )));
        }
        let start = range.start - range.start % BLOCK_SIZE;
        let mut data = vec![0; (range.end.next_multiple_of(BLOCK_SIZE).min(self.size) - start) as usize];
        self.file.read_exact_at(&mut data, start).map_err(|error| {
            io::Error::other(format!("cannot read a spool file at offset {start}: {error}"))
        })?;
        for (block, block_index) in data.chunks(BLOCK_SIZE as usize).zip(start / BLOCK_SIZE..) {
            if crc32fast::hash(block) != self.checksums[block_index as usize] {
                let offset = block_index * BLOCK_SIZE;
                return Err(io::Error::other(format!("a spool file failed its checksum at offset {offset}")));
            }
        }
        Ok(Bytes::from(data).slice((range.start - start) as usize..(range.end - start) as usize))
    }

    pub fn read_all(&self) -> io::Result<Bytes> {
        self.read_range(0..self.size)
    }

    pub fn open_range(&self, range: Range<u64>) -> impl BufRead + Send + use<> {
        RangeReader { content: self.clone(), unread_range: range, buffer: Bytes::new() }
    }
}

struct RangeReader {
    content: SpoolContent,
    unread_range: Range<u64>,
    buffer: Bytes,
}

impl BufRead for RangeReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.buffer.is_empty() && !self.unread_range.is_empty() {
            let Range { start, end } = self.unread_range;
            let end = end.min(start - start % BLOCK_SIZE + MAX_READ_BUFFER_SIZE);
            self.buffer = self.content.read_range(start..end)?;
            self.unread_range.start = end;
        }
        Ok(&self.buffer)
    }

    fn consume(&mut self, length: usize) {
        bytes::Buf::advance(&mut self.buffer, length);
    }
}

impl Read for RangeReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|length| self.consume(*length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifies_every_block_after_appends_and_a_truncation() {
        let expected: Vec<_> = (0..20_000u32).map(|index| (index % 251) as u8).collect();
        for truncated_size in [0, 4096, 5000] {
            let mut file = SpoolFile::create_unnamed(&std::env::temp_dir()).unwrap();
            expected.chunks(3001).for_each(|chunk| file.write_all(chunk).unwrap());
            file.truncate_file(truncated_size as u64).unwrap();
            file.write_all(&expected[truncated_size..]).unwrap();
            let content = file.get_content();
            assert!(content.read_all().unwrap() == expected, "truncated_size={truncated_size}");
            assert!(content.read_range(4000..9000).unwrap() == expected[4000..9000]);
            for offset in [0, 4095, 4096, 19_999] {
                content.file.write_all_at(&[!expected[offset]], offset as u64).unwrap();
                let mut reader = content.open_range(offset as u64..offset as u64 + 1);
                assert!(reader.fill_buf().is_err(), "offset={offset}");
                content.file.write_all_at(&[expected[offset]], offset as u64).unwrap();
            }
        }
    }
}
