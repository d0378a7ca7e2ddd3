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

/// Writes the whole chunks of `file`, with pauses once `log` has synced meanwhile. The caller syncs the file.
pub fn write_back_gradually(file: &File, log: &Log) -> io::Result<()> {
    let initial_sync_count = log.sync_count.load(Ordering::Relaxed);
    for chunk_index in 0..file.metadata()?.len() / WRITEBACK_BYTES {
        let started_at = Instant::now();
        write_chunk(file, chunk_index * WRITEBACK_BYTES)?;
        if log.sync_count.load(Ordering::Relaxed) != initial_sync_count {
            sleep_thread(MAX_PAUSE.min(started_at.elapsed() * PAUSE_RATIO));
        }
    }
    Ok(())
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
