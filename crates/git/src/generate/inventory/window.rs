//! Reads neighboring entries with one system call.

use super::table::Row;
use crate::EntrySource;

const MIN_READ_SIZE: usize = 2 << 10;
const MAX_READ_SIZE: usize = 512 << 10;
/// A read that skips at most this many bytes counts as sequential.
const MAX_GAP_SIZE: u64 = 16 << 10;

/// A buffered range of one file. It doubles while the reads are sequential.
pub(super) struct ReadWindow<'a> {
    source: &'a dyn EntrySource,
    file: u64,
    offset: u64,
    length: usize,
    buffer: Vec<u8>,
}

impl<'a> ReadWindow<'a> {
    pub(super) fn new(source: &'a dyn EntrySource) -> Self {
        Self { source, file: 0, offset: 0, length: 0, buffer: vec![0; MAX_READ_SIZE] }
    }

    /// Returns the verified zlib stream of `row`, or `None` if it is large or is not at its location.
    /// The caller then uses an [`crate::ObjectReader`], which follows a moved entry and reports damage.
    pub(super) fn read_stream(&mut self, row: &Row) -> Option<&[u8]> {
        let size = Some(row.compressed_size as usize).filter(|size| *size <= MAX_READ_SIZE)?;
        let (is_ahead, end) =
            (row.file == self.file && row.offset >= self.offset, self.offset + self.length as u64);
        if !is_ahead || row.offset + size as u64 > end {
            let is_sequential = is_ahead && row.offset <= end + MAX_GAP_SIZE;
            let read_size = if is_sequential { 2 * self.length } else { 0 };
            let buffer = &mut self.buffer[..read_size.clamp(MIN_READ_SIZE, MAX_READ_SIZE).max(size)];
            self.length = self.source.get_scanner()?.read_file(row.file, row.offset, buffer).unwrap_or(0);
            (self.file, self.offset) = (row.file, row.offset);
        }
        let stream = self.buffer[..self.length][(row.offset - self.offset) as usize..].get(..size)?;
        (crc32fast::hash(stream) == row.crc32).then_some(stream)
    }
}
