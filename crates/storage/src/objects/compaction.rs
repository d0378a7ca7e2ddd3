//! Frees dead space: moves the live entries of a data file elsewhere and deletes the file.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use refquorum_git::{PackData, PackEntry, StoredEntry};
use refquorum_types::LogPosition;
use tempfile::NamedTempFile;

use super::ObjectStore;
use super::data_files::{DEAD_SHARE_DIVISOR, HiddenState, is_worth_compacting};
use super::insert::Payload;
use crate::background::RateLimiter;
use crate::engine::Engine;
use crate::index::keys::{Extent, Key, Table, decode_number};
use crate::record::{Header, decode_value};

const COMPACTION_BYTES_PER_SECOND: u64 = 64 << 20;
/// A purge compacts a file if 1 in this many of its bytes is dead.
const PURGE_DEAD_SHARE_DIVISOR: u64 = 32;
/// The pause before each round, in which more entries of the same files may die.
const ROUND_DELAY: Duration = Duration::from_millis(500);
/// The live entries of a file are copied to new files of at most this size and entry count.
const MAX_OUTPUT_BYTES: u64 = 64 << 20;
const MAX_OUTPUT_ENTRY_COUNT: usize = 1 << 16;
/// A smaller output goes through the log to the shared file.
const MIN_OUTPUT_FILE_BYTES: u64 = 1 << 20;
/// Entries per record. Lookups in their repository wait while a record is added to the overlay.
const MAX_RECORD_ENTRY_COUNT: usize = 256;
/// Unindexed log bytes from which compaction waits for the indexer.
const MAX_BACKLOG_BYTES: u64 = 256 << 10;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
const EXTENT_PAGE_LENGTH: usize = 64;

pub fn run_data_compactor(engine: Arc<Engine>) {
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
    compact_files(engine, || engine.data_files.take_compaction_candidates(), DEAD_SHARE_DIVISOR, limiter)
}

pub fn purge_data_files(engine: &Arc<Engine>, files: BTreeSet<u64>) -> io::Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let mut limiter = RateLimiter::new(&engine.data_files.compaction_signal, COMPACTION_BYTES_PER_SECOND);
    compact_files(engine, || files, PURGE_DEAD_SHARE_DIVISOR, &mut limiter)
}

fn compact_files(
    engine: &Arc<Engine>,
    list_files: impl FnOnce() -> BTreeSet<u64>,
    dead_share_divisor: u64,
    limiter: &mut RateLimiter<'_>,
) -> io::Result<()> {
    let _guard = engine.data_files.compaction_lock.lock();
    let mut result = Ok(());
    for file in list_files() {
        engine.data_files.compaction_signal.pause_task(Duration::ZERO)?;
        result = result.and(compact_file(engine, file, dead_share_divisor, limiter));
    }
    result
}

fn compact_file(
    engine: &Arc<Engine>,
    file: u64,
    dead_share_divisor: u64,
    limiter: &mut RateLimiter<'_>,
) -> io::Result<()> {
    let data_files = &engine.data_files;
    let is_abandoned = data_files.get_hidden_state(file) == Some(HiddenState::Abandoned);
    if !is_abandoned
        && !data_files.get_usage(file).is_some_and(|usage| is_worth_compacting(&usage, dead_share_divisor))
    {
        return Ok(());
    }
    data_files.shared_file.lock().take_if(|(shared_file, _)| *shared_file == file);
    engine.block_until_all_indexed()?;
    if is_abandoned {
        visit_extents(engine, file, |extent, _| {
            engine.block_until_indexed(engine.append_header(&Header::DiscardExtent { file, extent }))
        })?;
    } else if data_files.get_usage(file).is_some_and(|usage| usage.live_bytes > 0) {
        let mut output = Output::default();
        visit_live_entries(engine, file, |store, entries| {
            entries.iter().try_for_each(|entry| output.add_entry(store, entry, limiter))
        })?;
        output.move_entries(limiter)?;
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
    mut visit_entries: impl FnMut(&Arc<ObjectStore>, &[StoredEntry]) -> io::Result<()>,
) -> io::Result<()> {
    visit_extents(engine, file, |_, Extent { repository, oids }| {
        let mut entries = Vec::new();
        for oid in &oids {
            entries.extend(engine.index.get_entry(&repository, oid)?.filter(|entry| entry.file == file));
        }
        visit_entries(&ObjectStore::open(engine, &repository), &entries)
    })
}

/// Live entries of one file that await their copy.
#[derive(Default)]
struct Output {
    /// The entries of one future record each.
    groups: Vec<(Arc<ObjectStore>, Vec<StoredEntry>)>,
    /// The offsets of the entries. An object that was stored twice in a file is in two of its extents.
    offsets: HashSet<u64>,
    byte_count: u64,
}

impl Output {
    fn add_entry(
        &mut self,
        store: &Arc<ObjectStore>,
        entry: &StoredEntry,
        limiter: &mut RateLimiter<'_>,
    ) -> io::Result<()> {
        if self.offsets.len() == MAX_OUTPUT_ENTRY_COUNT || self.byte_count >= MAX_OUTPUT_BYTES {
            std::mem::take(self).move_entries(limiter)?;
        }
        if !self.offsets.insert(entry.offset) {
            return Ok(());
        }
        self.byte_count += entry.header.compressed_size;
        match self.groups.last_mut() {
            Some((last_store, entries))
                if Arc::ptr_eq(last_store, store) && entries.len() < MAX_RECORD_ENTRY_COUNT =>
            {
                entries.push(*entry);
            }
            _ => self.groups.push((store.clone(), vec![*entry])),
        }
        Ok(())
    }

    fn move_entries(self, limiter: &mut RateLimiter<'_>) -> io::Result<()> {
        if self.byte_count < MIN_OUTPUT_FILE_BYTES {
            return self.groups.iter().try_for_each(|(store, entries)| {
                let mut bytes = Vec::new();
                let copies = copy_streams(store, entries, &mut bytes, &mut 0, limiter)?;
                switch_to_copies(store, copies, Payload::Logged(bytes.into()))
            });
        }
        let first_store = &self.groups[0].0;
        let spool_file = NamedTempFile::new_in(&first_store.engine.directory.spool)?;
        let (mut writer, mut length) = (BufWriter::with_capacity(WRITE_BUFFER_BYTES, spool_file), 0);
        let mut copy_groups = Vec::new();
        for (store, entries) in &self.groups {
            copy_groups.push((store, copy_streams(store, entries, &mut writer, &mut length, limiter)?));
        }
        let payload = first_store.prepare_payload(PackData::File(writer.into_inner()?))?;
        copy_groups
            .into_iter()
            .try_for_each(|(store, copies)| switch_to_copies(store, copies, payload.clone()))
    }
}

/// Replaces each original that is still current with its copy in `payload`.
fn switch_to_copies(
    store: &ObjectStore,
    copies: Vec<(StoredEntry, PackEntry)>,
    payload: Payload,
) -> io::Result<()> {
    let (originals, copies): (Vec<_>, Vec<_>) = copies.into_iter().unzip();
    let position = store.store_entries(&copies, payload, |index, current| current == originals.get(index))?;
    if position.0.saturating_sub(store.engine.index_queue.get_indexed_position().0) > MAX_BACKLOG_BYTES {
        store.engine.block_until_indexed(position)?;
    }
    Ok(())
}

/// Returns each intact entry with its copy in `output`. A damaged entry is reported and stays where it is.
fn copy_streams(
    store: &ObjectStore,
    entries: &[StoredEntry],
    output: &mut impl Write,
    output_length: &mut u64,
    limiter: &mut RateLimiter<'_>,
) -> io::Result<Vec<(StoredEntry, PackEntry)>> {
    let mut copies = Vec::new();
    for entry in entries {
        let copy = PackEntry { oid: entry.oid, header: entry.header, offset: *output_length };
        let is_intact = store.verify_stream(entry, |chunk| {
            *output_length += chunk.len() as u64;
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
