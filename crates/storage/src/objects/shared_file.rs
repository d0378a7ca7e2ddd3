//! Allocates space for small packs, and writes them past the log while their rate is high.
//!
//! A pack in the log costs one sync, and a second write later. A pack that bypasses the log is written once,
//! but its commit takes a second sync, which also updates the file system's metadata.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tokio::time::Instant;

use super::DataFiles;
use crate::StorageOptions;
use crate::record::Record;

const RATE_WINDOW: Duration = Duration::from_millis(500);
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// The data file that receives the small packs of all repositories.
pub struct SharedFile {
    /// Its number and length.
    current: Option<(u64, u64)>,
    max_file_bytes: u64,
    max_window_bytes: u64,
    window_start: Instant,
    /// The bytes allocated in the current and in the previous window.
    window_bytes: [u64; 2],
}

impl SharedFile {
    pub fn new(options: &StorageOptions) -> Self {
        let max_window_bytes = options.max_logged_pack_bytes_per_second as f64 * RATE_WINDOW.as_secs_f64();
        Self {
            current: None,
            max_file_bytes: options.data_file_bytes,
            max_window_bytes: max_window_bytes as u64,
            window_start: Instant::now(),
            window_bytes: [0; 2],
        }
    }

    /// Reserves `length` bytes and returns their file and offset.
    pub fn allocate_space(&mut self, files: &DataFiles, length: u64) -> (u64, u64) {
        let elapsed = self.window_start.elapsed();
        if elapsed >= RATE_WINDOW {
            self.window_bytes = [0, if elapsed < 2 * RATE_WINDOW { self.window_bytes[0] } else { 0 }];
            self.window_start += elapsed;
        }
        self.window_bytes[0] += length;
        let current = self.current.filter(|(_, offset)| *offset < self.max_file_bytes);
        let (file, offset) = current.unwrap_or_else(|| (files.allocate_file(), 0));
        self.current = Some((file, offset + length));
        (file, offset)
    }

    pub fn should_bypass_log(&self) -> bool {
        self.window_bytes.iter().any(|bytes| *bytes > self.max_window_bytes)
    }

    /// Ends the allocations from `file`.
    pub fn seal_file(&mut self, file: u64) {
        self.current.take_if(|(current_file, _)| *current_file == file);
    }
}

/// Makes the external data of records durable, before the log writes the records.
#[derive(Default)]
pub struct ExternalDataWriter {
    buffer: Vec<u8>,
    /// The last file whose directory entry is synced.
    synced_file: Option<u64>,
}

impl ExternalDataWriter {
    pub fn write_data(&mut self, files: &DataFiles, records: &[Record]) -> io::Result<()> {
        let parts: Vec<_> = records.iter().filter_map(Record::get_external_data).collect();
        for parts in parts.chunk_by(|left, right| left.file == right.file) {
            let (file, mut buffer_offset) = (parts[0].file, parts[0].offset);
            let descriptor = files.open_for_writing(file)?;
            for part in parts {
                if part.offset != buffer_offset + self.buffer.len() as u64
                    || self.buffer.len() >= WRITE_BUFFER_BYTES
                {
                    self.flush_buffer(&descriptor, std::mem::replace(&mut buffer_offset, part.offset))?;
                }
                self.buffer.extend_from_slice(&part.bytes);
            }
            self.flush_buffer(&descriptor, buffer_offset)?;
            descriptor.sync_data()?;
            if self.synced_file.replace(file) != Some(file) {
                files.sync_directory()?;
            }
        }
        Ok(())
    }

    fn flush_buffer(&mut self, descriptor: &File, offset: u64) -> io::Result<()> {
        descriptor.write_all_at(&self.buffer, offset)?;
        self.buffer.clear();
        Ok(())
    }
}
