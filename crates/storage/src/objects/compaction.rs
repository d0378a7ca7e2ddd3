//! Frees dead space: moves the live entries of a data file elsewhere and deletes the file.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use refquorum_git::{PackData, PackEntry, StoredEntry};
use refquorum_types::LogPosition;
use tempfile::NamedTempFile;

use super::ObjectStore;
use super::data_files::{HiddenState, is_worth_compacting};
use crate::background::{RateLimiter, lower_thread_priority};
use crate::engine::Engine;
use crate::index::keys::{Extent, Key, Table, decode_number};
use crate::record::{Header, decode_value};

const COMPACTION_BYTES_PER_SECOND: u64 = 64 << 20;
/// The pause before each round, in which more entries of the same files may die.
const ROUND_DELAY: Duration = Duration::from_millis(500);
/// Entries move through the log in records of about this size.
const MOVE_BATCH_BYTES: u64 = 128 << 10;
/// A larger entry moves to a file of its own, so that it does not delay a sync of the log.
const MAX_LOGGED_ENTRY_BYTES: u64 = 1 << 20;
/// Unindexed log bytes from which compaction waits for the indexer.
const MAX_BACKLOG_BYTES: u64 = 1 << 20;
const EXTENT_PAGE_LENGTH: usize = 64;

pub fn run_data_compactor(engine: Arc<Engine>) {
    lower_thread_priority();
    let signal = &engine.data_files.compaction_signal;
    while signal.wait_for_work() && signal.pause_task(ROUND_DELAY).is_ok() {
        let result = compact_data_files(&engine, &mut RateLimiter::new(signal, COMPACTION_BYTES_PER_SECOND));
        if let Some(error) = result.err().filter(|_| !signal.is_stopped()) {
            tracing::warn!(%error, "cannot compact a data file");
        }
    }
}

/// A file that fails becomes a candidate again at its next change, such as a repair, or at a restart.
pub fn compact_data_files(engine: &Arc<Engine>, limiter: &mut RateLimiter<'_>) -> io::Result<()> {
    let _guard = engine.data_files.compaction_lock.lock();
    let mut result = Ok(());
    for file in engine.data_files.take_compaction_candidates() {
        engine.data_files.compaction_signal.pause_task(Duration::ZERO)?;
        result = result.and(compact_file(engine, file, limiter));
    }
    result
}

fn compact_file(engine: &Arc<Engine>, file: u64, limiter: &mut RateLimiter<'_>) -> io::Result<()> {
    let data_files = &engine.data_files;
    let is_abandoned = data_files.get_hidden_state(file) == Some(HiddenState::Abandoned);
    if !is_abandoned && !data_files.get_usage(file).is_some_and(|usage| is_worth_compacting(&usage)) {
        return Ok(());
    }
    data_files.shared_file.lock().take_if(|(shared_file, _)| *shared_file == file);
    engine.block_until_all_indexed()?;
    if is_abandoned {
        visit_extents(engine, file, |extent, _| {
            engine.block_until_indexed(engine.append_header(&Header::DiscardExtent { file, extent }))
        })?;
    } else if data_files.get_usage(file).is_some_and(|usage| usage.live_bytes > 0) {
        visit_live_entries(engine, file, |store, entries| move_entries(store, entries, limiter))?;
        engine.block_until_all_indexed()?;
    }
    if let Some(live_bytes @ 1..) = data_files.get_usage(file).map(|usage| usage.live_bytes) {
        return Err(io::Error::other(format!("data file {file} still has live_bytes={live_bytes}")));
    }
    engine.block_until_indexed(engine.append_header(&Header::RemoveFile { file }))?;
    data_files.delete_file(file)
}

fn visit_extents(
    engine: &Engine,
    file: u64,
    mut visit_extent: impl FnMut(LogPosition, Extent) -> io::Result<()>,
) -> io::Result<()> {
    let prefix = Key::new(Table::Extent).add_number(file);
    engine.index.visit_pages(&prefix, EXTENT_PAGE_LENGTH, |page| {
        page.iter().try_for_each(|(key, value)| {
            visit_extent(LogPosition(decode_number(&key[prefix.len()..])?), decode_value(value)?)
        })
    })
}

/// Passes the entries that the index locates in `file` to `visit_entries`, an extent at a time.
pub fn visit_live_entries(
    engine: &Arc<Engine>,
    file: u64,
    mut visit_entries: impl FnMut(&ObjectStore, &[StoredEntry]) -> io::Result<()>,
) -> io::Result<()> {
    visit_extents(engine, file, |_, Extent { repository, oids }| {
        let mut entries = Vec::new();
        for oid in &oids {
            entries.extend(engine.index.get_entry(&repository, oid)?.filter(|entry| entry.file == file));
        }
        visit_entries(&ObjectStore::open(engine, &repository), &entries)
    })
}

fn move_entries(
    store: &ObjectStore,
    mut entries: &[StoredEntry],
    limiter: &mut RateLimiter<'_>,
) -> io::Result<()> {
    let engine = &store.engine;
    while let Some(first) = entries.first() {
        let mut batch_bytes = 0;
        let fitting_entries = entries.iter().take_while(|entry| {
            batch_bytes += entry.header.compressed_size;
            batch_bytes <= MOVE_BATCH_BYTES
        });
        let (batch, remainder) = entries.split_at(fitting_entries.count().max(1));
        entries = remainder;
        let (copies, data) = if first.header.compressed_size > MAX_LOGGED_ENTRY_BYTES {
            let mut spool_file = NamedTempFile::new_in(&engine.directory.spool)?;
            (copy_streams(store, batch, &mut spool_file, limiter)?, PackData::File(spool_file))
        } else {
            let mut bytes = Vec::new();
            (copy_streams(store, batch, &mut bytes, limiter)?, PackData::Memory(bytes.into()))
        };
        let (originals, copies): (Vec<_>, Vec<_>) = copies.into_iter().unzip();
        let is_unchanged = |index, current: Option<&StoredEntry>| current == originals.get(index);
        let position = store.store_entries(&copies, store.prepare_payload(data)?, is_unchanged)?;
        if position.0.saturating_sub(engine.index_queue.get_indexed_position().0) > MAX_BACKLOG_BYTES {
            engine.block_until_indexed(position)?;
        }
    }
    Ok(())
}

/// Returns each intact entry with its copy in `output`. A damaged entry is reported and stays where it is.
fn copy_streams(
    store: &ObjectStore,
    entries: &[StoredEntry],
    output: &mut impl Write,
    limiter: &mut RateLimiter<'_>,
) -> io::Result<Vec<(StoredEntry, PackEntry)>> {
    let mut copies = Vec::new();
    let mut output_length = 0;
    for entry in entries {
        let copy = PackEntry { oid: entry.oid, header: entry.header, offset: output_length };
        let is_intact = store.verify_stream(entry, |chunk| {
            output_length += chunk.len() as u64;
            limiter.consume_bytes(chunk.len() as u64)?;
            output.write_all(chunk)
        })?;
        if is_intact {
            copies.push((*entry, copy));
        } else {
            store.report_if_current(entry)?;
        }
    }
    Ok(copies)
}
