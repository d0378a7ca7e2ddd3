//! Removes the bytes that a crash has left at the end of a data file without a record.
//!
//! A pack that bypasses the log, and the output of a compaction, reach their file before their records. These follow
//! in the order of their offsets, and a process appends to no file of an earlier one. So only a tail can lack records,
//! and nothing tells whose objects it has.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::compaction::{list_live_ranges, visit_extents};
use crate::engine::Engine;
use crate::pacing::Pacer;

/// The last entry of a file is usually in one of this many last extents.
const SEARCHED_EXTENT_COUNT: usize = 16;
/// The checksum that follows the last entry of a pack.
const MAX_TRAILER_BYTES: u64 = 32;

/// Truncates each file of an earlier process after its last live entry, once per process. Returns the files that a
/// compaction must replace instead, because a reader may use their dead entries.
///
/// The caller holds `compaction_lock`, and all records are indexed.
pub(super) fn truncate_file_tails(engine: &Arc<Engine>, pacer: &Pacer) -> io::Result<Vec<u64>> {
    let (data_files, mut retained_files) = (&engine.data_files, Vec::new());
    for &file in data_files.list_files().range(..data_files.unchecked_file_bound.load(Ordering::Relaxed)) {
        let Some(length) = find_truncated_length(engine, file, pacer)? else { continue };
        if data_files.is_retained(file) {
            retained_files.push(file);
        } else {
            let descriptor = data_files.open_for_writing(file)?;
            descriptor.set_len(length)?;
            if let Err(error) = descriptor.sync_all() {
                engine.stop_after_error("cannot sync a truncated data file", error);
                return Err(crate::error::create_stopped_error());
            }
        }
    }
    if retained_files.is_empty() {
        data_files.unchecked_file_bound.store(0, Ordering::Relaxed);
    }
    Ok(retained_files)
}

/// Returns the end of the last live entry of `file`, if more than the trailer of a pack follows it.
fn find_truncated_length(engine: &Arc<Engine>, file: u64, pacer: &Pacer) -> io::Result<Option<u64>> {
    let data_files = &engine.data_files;
    let length = match data_files.open_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?.metadata()?.len(),
    };
    // The records count the streams of the objects, without the headers and trailers of their packs.
    let usage = data_files.get_usage(file).filter(|usage| !usage.is_hidden && usage.total_bytes < length);
    let Some(uncounted_bytes) = usage.map(|usage| length - usage.total_bytes) else { return Ok(None) };
    // A file whose only uncounted bytes are its tail has no pack header, and so no trailer.
    let is_last_offset = |offset| length.saturating_sub(offset) <= MAX_TRAILER_BYTES.min(uncounted_bytes - 1);

    let mut extents = VecDeque::new();
    visit_extents(engine, file, pacer, |_, extent| {
        extents.truncate(SEARCHED_EXTENT_COUNT - 1);
        extents.push_front(extent);
        Ok(())
    })?;
    for extent in extents {
        for oid in extent.oids.iter().rev() {
            pacer.pace_task();
            let entry = engine.index.get_entry(&extent.repository, oid)?.filter(|entry| entry.file == file);
            if entry.is_some_and(|entry| is_last_offset(entry.offset + entry.header.compressed_size)) {
                return Ok(None);
            }
        }
    }

    let end_offset =
        list_live_ranges(engine, file, pacer)?.into_iter().map(|(_, end)| end).max().unwrap_or(0);
    Ok(data_files.get_usage(file).and(Some(end_offset)).filter(|offset| !is_last_offset(*offset)))
}
