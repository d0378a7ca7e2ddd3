//! Starts the writeback of index tables while the tree writes them.
//!
//! The tree syncs a table when it is complete. Without this, all of its pages would then go to the disk at
//! once, and the syncs of the log would wait behind them.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lsm_tree::{AbstractTree, TableId};

use super::Index;
use crate::background::{Signal, WritebackCursor};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A flush and a compaction each write one table at a time, but one may start many while the other writes one.
const MAX_FOLLOWED_TABLE_COUNT: usize = 8;

#[derive(Default)]
pub struct TableWriteback {
    pub signal: Signal,
    writer_count: AtomicUsize,
}

impl TableWriteback {
    /// Runs `write_tables`, which is a flush or a compaction.
    pub(super) fn follow_writer<T>(&self, write_tables: impl FnOnce() -> T) -> T {
        self.writer_count.fetch_add(1, Ordering::SeqCst);
        self.signal.notify_work();
        let result = write_tables();
        self.writer_count.fetch_sub(1, Ordering::SeqCst);
        result
    }
}

impl Index {
    /// Runs until the signal is stopped. The writeback is only advice, so a failure is left to the sync.
    pub fn run_table_writeback(&self) {
        let (signal, directory) = (&self.writeback.signal, self.tree.tree_config().path.join("tables"));
        let mut next_id = self.tree.next_table_id();
        while signal.wait_for_work() {
            let mut tables: Vec<(TableId, Option<File>, WritebackCursor)> = Vec::new();
            while signal.pause_task(POLL_INTERVAL).is_ok() {
                let end_id = self.tree.next_table_id();
                tables.extend((next_id..end_id).map(|id| (id, None, WritebackCursor::default())));
                next_id = end_id;
                if self.writeback.writer_count.load(Ordering::SeqCst) == 0 {
                    break;
                }
                tables.drain(..tables.len().saturating_sub(MAX_FOLLOWED_TABLE_COUNT));
                for (id, file, cursor) in &mut tables {
                    if file.is_none() {
                        *file = File::open(directory.join(id.to_string())).ok();
                    }
                    if let Some(Err(error)) = file.as_ref().map(|file| advance_to_end(file, cursor)) {
                        tracing::debug!(id, %error, "cannot start the writeback of an index table");
                    }
                }
            }
        }
    }
}

fn advance_to_end(file: &File, cursor: &mut WritebackCursor) -> io::Result<()> {
    cursor.start_writeback(file, file.metadata()?.len())
}
