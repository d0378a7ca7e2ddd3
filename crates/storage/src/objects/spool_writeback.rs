//! Writes a large pack to the disk without queueing its pages ahead of the log's syncs.
//!
//! A fixed pace that exceeds the disk's bandwidth builds a queue as long as the pack, so only one chunk is
//! in flight. See `journal/push-interference.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering;
use std::time::Duration;

use nix::libc;
use tokio::time::Instant;

use crate::background::WRITEBACK_BYTES;
use crate::log::Log;
use crate::scheduler::sleep_thread;

/// The ratio of the pause after a chunk to the time of its write.
const PAUSE_RATIO: u32 = 3;
/// Keeps a pack progressing on a disk that is slow or saturated.
const MAX_PAUSE: Duration = Duration::from_millis(4);

impl crate::Storage {
    /// Syncs a large file that is no part of the storage. Blocks.
    pub fn sync_file_gradually(&self, file: &File) -> io::Result<()> {
        write_back_gradually(file, &self.engine.log).and_then(|()| file.sync_data())
    }
}

/// The log counts as idle after this time without a sync.
const LOG_IDLE_TIME: Duration = Duration::from_millis(50);

/// Writes the whole chunks of a growing file, with pauses while the log is active. The owner syncs the file.
pub struct GradualWriteback<'a> {
    file: &'a File,
    log: &'a Log,
    sync_count: u64,
    /// The time at which `sync_count` was last seen to change.
    synced_at: Option<Instant>,
    offset: u64,
}

impl<'a> GradualWriteback<'a> {
    pub fn new(file: &'a File, log: &'a Log, offset: u64) -> Self {
        Self { file, log, sync_count: log.sync_count.load(Ordering::Relaxed), synced_at: None, offset }
    }

    pub fn write_chunks_before(&mut self, end_offset: u64) -> io::Result<()> {
        while self.offset + WRITEBACK_BYTES <= end_offset {
            let started_at = Instant::now();
            write_chunk(self.file, self.offset)?;
            self.offset += WRITEBACK_BYTES;
            let sync_count = self.log.sync_count.load(Ordering::Relaxed);
            if std::mem::replace(&mut self.sync_count, sync_count) != sync_count {
                self.synced_at = Some(started_at);
            }
            if self.synced_at.is_some_and(|time| time.elapsed() < LOG_IDLE_TIME) {
                sleep_thread(MAX_PAUSE.min(started_at.elapsed() * PAUSE_RATIO));
            }
        }
        Ok(())
    }
}

/// Runs a [`GradualWriteback`] of a complete file.
pub fn write_back_gradually(file: &File, log: &Log) -> io::Result<()> {
    GradualWriteback::new(file, log, 0).write_chunks_before(file.metadata()?.len())
}

/// Waits until the disk has the chunk at `offset`. A later sync does not repeat an error that this returns.
#[expect(unsafe_code, reason = "neither rustix nor nix wraps sync_file_range")]
fn write_chunk(file: &File, offset: u64) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: The call takes no pointer, and `file` keeps the descriptor open.
    let result = unsafe {
        libc::sync_file_range(file.as_raw_fd(), offset.cast_signed(), WRITEBACK_BYTES.cast_signed(), flags)
    };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}
