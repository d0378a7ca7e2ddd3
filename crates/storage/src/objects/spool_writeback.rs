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
use refquorum_git::SpoolContent;
use tokio::time::Instant;

use crate::Storage;
use crate::background::WRITEBACK_BYTES;
use crate::log::Log;
use crate::scheduler::sleep_thread;

/// The ratio of the pause after a chunk to the time of its write.
const PAUSE_RATIO: u32 = 3;
/// Keeps a pack progressing on a disk that is slow or saturated.
const MAX_PAUSE: Duration = Duration::from_millis(4);

/// The progress of the writeback of one file, which may still grow.
#[derive(Default)]
pub struct SpoolWriteback {
    written_chunk_count: u64,
    initial_sync_count: Option<u64>,
}

impl SpoolWriteback {
    /// Writes the new whole chunks of `content`, so that its insertion has less to sync. Blocks.
    /// After an error, the file must not be inserted, because its sync would not report that error again.
    pub fn write_back_content(&mut self, storage: &Storage, content: &SpoolContent) -> io::Result<()> {
        self.write_back_file(content.as_file(), &storage.engine.log)
    }

    /// Writes the new whole chunks of `file`, with pauses once `log` has synced meanwhile. The caller syncs the file.
    pub(super) fn write_back_file(&mut self, file: &File, log: &Log) -> io::Result<()> {
        let initial_sync_count =
            *self.initial_sync_count.get_or_insert(log.sync_count.load(Ordering::Relaxed));
        for chunk_index in self.written_chunk_count..file.metadata()?.len() / WRITEBACK_BYTES {
            let started_at = Instant::now();
            write_chunk(file, chunk_index * WRITEBACK_BYTES)?;
            self.written_chunk_count += 1;
            if log.sync_count.load(Ordering::Relaxed) != initial_sync_count {
                sleep_thread(MAX_PAUSE.min(started_at.elapsed() * PAUSE_RATIO));
            }
        }
        Ok(())
    }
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
