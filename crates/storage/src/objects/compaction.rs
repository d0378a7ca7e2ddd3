//! Frees dead space: moves the live entries of a data file elsewhere and deletes the file.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use refquorum_git::{PackEntry, StoredEntry, TemporaryFile};
use refquorum_types::{LogPosition, RepositoryId};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::ObjectStore;
use super::data_files::{DEAD_SHARE_DIVISOR, HiddenState, needs_compaction};
use super::file_tails::truncate_file_tails;
use super::insert::Payload;
use crate::SpaceUse;
use crate::background::{RateLimiter, WritebackCursor};
use crate::engine::Engine;
use crate::index::keys::{Extent, FileUsage, Key, Table, decode_number};
use crate::pacing::{Pacer, Urgency};
use crate::record::{Header, decode_value};

const COMPACTION_BYTES_PER_SECOND: u64 = 64 << 20;
/// A requested compaction rewrites a file if 1 in this many of its bytes is dead.
const REQUESTED_DEAD_SHARE_DIVISOR: u64 = 32;
/// The pause before each round, in which more entries of the same files may die.
const ROUND_DELAY: Duration = Duration::from_millis(500);
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The live entries of a file are copied to new files, which end after the extent that reaches one of these.
const MAX_OUTPUT_BYTES: u64 = 64 << 20;
const MAX_OUTPUT_ENTRY_COUNT: usize = 1 << 16;
/// A smaller output goes through the log to the shared file.
const MIN_OUTPUT_FILE_BYTES: u64 = 1 << 20;
/// Entries per record. Lookups in their repository wait while a record is added to the overlay.
const MAX_RECORD_ENTRY_COUNT: usize = 256;
/// Unindexed log bytes from which compaction waits for the indexer.
const MAX_BACKLOG_BYTES: u64 = 64 << 10;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
const EXTENT_PAGE_LENGTH: usize = 64;

pub fn run_data_compactor(engine: Arc<Engine>) {
    let signal = &engine.data_files.compaction_signal;
    while signal.wait_for_work() && signal.pause_task(ROUND_DELAY).is_ok() {
        engine.data_files.close_released_files();
        let result = compact_data_files(&engine, Urgency::Background);
        if let Some(error) = result.err().filter(|_| !signal.is_stopped()) {
            tracing::warn!(%error, "cannot compact a data file");
        }
    }
}

/// A file that fails becomes a candidate again at its next change, such as a repair, or at a restart.
pub fn compact_data_files(engine: &Arc<Engine>, urgency: Urgency) -> io::Result<()> {
    compact_files(
        engine,
        || Ok(engine.data_files.take_compaction_candidates()),
        |usage| needs_compaction(usage, DEAD_SHARE_DIVISOR),
        urgency,
    )
}

/// Has a lower threshold and a larger share of a core than the background compaction.
pub fn compact_listed_files(engine: &Arc<Engine>, files: BTreeSet<u64>) -> io::Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    compact_files(
        engine,
        || Ok(files),
        |usage| needs_compaction(usage, REQUESTED_DEAD_SHARE_DIVISOR),
        Urgency::Requested,
    )
}

/// Compacts each file that has any dead bytes and has received a pack of a selected repository. The index does not
/// tell whose bytes are dead: a duplicate never had an entry.
pub fn compact_files_of_repositories(
    engine: &Arc<Engine>,
    is_selected: impl Fn(&RepositoryId) -> bool,
) -> io::Result<()> {
    let has_dead_bytes = |usage: &FileUsage| !usage.is_hidden && usage.live_bytes < usage.total_bytes;
    let list_files = || {
        engine.block_until_all_indexed()?;
        let (data_files, pacer) = (&engine.data_files, engine.write_load.create_pacer(Urgency::Requested));
        let mut files = BTreeSet::from_iter(truncate_file_tails(engine, &pacer)?);
        for file in data_files.list_files() {
            if data_files.get_hidden_state(file) == Some(HiddenState::Abandoned) {
                files.insert(file);
            } else if data_files.get_usage(file).is_some_and(|usage| has_dead_bytes(&usage)) {
                visit_extents(engine, file, &pacer, |_, extent| {
                    files.extend(is_selected(&extent.repository).then_some(file));
                    Ok(())
                })?;
            }
        }
        Ok(files)
    };
    compact_files(engine, list_files, has_dead_bytes, Urgency::Requested)
}

fn compact_files(
    engine: &Arc<Engine>,
    list_files: impl FnOnce() -> io::Result<BTreeSet<u64>>,
    should_compact: fn(&FileUsage) -> bool,
    urgency: Urgency,
) -> io::Result<()> {
    let mut guard = engine.data_files.compaction_lock.lock();
    let mut result = Ok(());
    for file in list_files()? {
        engine.data_files.compaction_signal.pause_task(Duration::ZERO)?;
        // Packing an import takes minutes, for which no erasure may wait.
        while urgency == Urgency::Background && engine.data_files.deletion_lock.is_locked() {
            drop(guard);
            engine.data_files.compaction_signal.pause_task(DELETION_POLL_INTERVAL)?;
            guard = engine.data_files.compaction_lock.lock();
        }
        if urgency == Urgency::Background && engine.data_files.postpone_deletion(file) {
            continue;
        }
        let add_context =
            |error: io::Error| io::Error::new(error.kind(), format!("data file {file}: {error}"));
        result = result.and(compact_file(engine, file, should_compact, urgency).map_err(add_context));
    }
    result
}

fn compact_file(
    engine: &Arc<Engine>,
    file: u64,
    should_compact: fn(&FileUsage) -> bool,
    urgency: Urgency,
) -> io::Result<()> {
    let data_files = &engine.data_files;
    let is_abandoned = data_files.get_hidden_state(file) == Some(HiddenState::Abandoned);
    if !is_abandoned && !data_files.get_usage(file).is_some_and(|usage| should_compact(&usage)) {
        return Ok(());
    }
    data_files.shared_file.lock().seal_file(file);
    engine.block_until_all_indexed()?;
    let pacer = &engine.write_load.create_pacer(urgency);
    let bytes_per_second = if urgency == Urgency::Immediate { u64::MAX } else { COMPACTION_BYTES_PER_SECOND };
    let limiter = &mut RateLimiter::new(&data_files.compaction_signal, bytes_per_second);
    if is_abandoned {
        visit_extents(engine, file, pacer, |extent, _| {
            engine.block_until_indexed(engine.append_header(&Header::DiscardExtent { file, extent }))
        })?;
    } else if let Some(live_bytes @ 1..) = data_files.get_usage(file).map(|usage| usage.live_bytes) {
        // A copy that cannot finish would only use space, because the file is deleted after its last entry.
        let check_room = || engine.space.measure_now().check_room(live_bytes, SpaceUse::Maintenance);
        check_room().or_else(|_| deallocate_dead_ranges(engine, file, pacer).and_then(|()| check_room()))?;
        let mut output = Output::new(engine, pacer);
        visit_live_entries(engine, file, pacer, |store, entries| {
            entries.iter().for_each(|entry| output.add_entry(store, entry));
            if output.is_full() {
                output.move_entries(limiter)?;
                output = Output::new(engine, pacer);
            }
            Ok(())
        })?;
        output.move_entries(limiter)?;
    }
    if let Some(live_bytes @ 1..) = data_files.get_usage(file).map(|usage| usage.live_bytes) {
        return Err(io::Error::other(format!("live_bytes={live_bytes} cannot move until they are repaired")));
    }
    engine.block_until_indexed(engine.append_header(&Header::RemoveFile { file }))?;
    data_files.delete_file(file)
}

/// Returns the sorted start and end offsets of the live entries of `file`. Fails if they do not add up to its live bytes,
/// so that a caller may destroy the rest.
pub(super) fn list_live_ranges(
    engine: &Arc<Engine>,
    file: u64,
    pacer: &Pacer,
) -> io::Result<Vec<(u64, u64)>> {
    let mut ranges = Vec::new();
    visit_live_entries(engine, file, pacer, |_, entries| {
        ranges
            .extend(entries.iter().map(|entry| (entry.offset, entry.offset + entry.header.compressed_size)));
        Ok(())
    })?;
    ranges.sort_unstable();
    ranges.dedup();
    let live_bytes: u64 = ranges.iter().map(|(start, end)| end - start).sum();
    engine.block_until_all_indexed()?;
    match engine.data_files.get_usage(file).map(|usage| usage.live_bytes) {
        Some(expected) if expected > live_bytes => Err(io::Error::other(format!(
            "data file {file} has live_bytes={expected}, but its extents lead to {live_bytes}"
        ))),
        _ => Ok(ranges),
    }
}

/// Frees the whole blocks of the sealed `file` that hold no live entry, if the file system can and no reader retains the file.
fn deallocate_dead_ranges(engine: &Arc<Engine>, file: u64, pacer: &Pacer) -> io::Result<()> {
    let live_ranges = list_live_ranges(engine, file, pacer)?;
    if !engine.data_files.begin_deallocation(file) {
        return Ok(());
    }
    let descriptor = engine.data_files.open_existing_for_writing(file)?;
    let (metadata, mut dead_start) = (descriptor.metadata()?, 0u64);
    for (live_start, live_end) in live_ranges.into_iter().chain([(metadata.len(), metadata.len())]) {
        let start = dead_start.next_multiple_of(metadata.blksize());
        if let length @ 1.. = (live_start - live_start % metadata.blksize()).saturating_sub(start) {
            match fallocate(
                &descriptor,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                start,
                length,
            ) {
                Err(Errno::OPNOTSUPP) => break,
                result => result?,
            }
        }
        dead_start = dead_start.max(live_end);
    }
    Ok(())
}

pub(super) fn visit_extents(
    engine: &Engine,
    file: u64,
    pacer: &Pacer,
    mut visit_extent: impl FnMut(LogPosition, Extent) -> io::Result<()>,
) -> io::Result<()> {
    let prefix = Key::new(Table::Extent).add_number(file);
    engine.index.visit_pages(&prefix, EXTENT_PAGE_LENGTH, pacer, |page| {
        page.iter().try_for_each(|(key, value)| {
            visit_extent(LogPosition(decode_number(&key[prefix.len()..])?), decode_value(value)?)
        })
    })
}

/// Passes the entries that the index locates in `file` to `visit_entries`, an extent at a time.
/// Their store is opened before they are looked up.
pub fn visit_live_entries(
    engine: &Arc<Engine>,
    file: u64,
    pacer: &Pacer,
    mut visit_entries: impl FnMut(&Arc<ObjectStore>, &[StoredEntry]) -> io::Result<()>,
) -> io::Result<()> {
    visit_extents(engine, file, pacer, |_, Extent { repository, oids }| {
        let (store, mut entries) = (ObjectStore::open_store(engine, &repository), Vec::new());
        for oid in &oids {
            entries.extend(engine.index.get_entry(&repository, oid)?.filter(|entry| entry.file == file));
            pacer.pace_task();
        }
        visit_entries(&store, &entries)
    })
}

/// The intact entries of a group, and their copies.
type Copies = (Vec<StoredEntry>, Vec<PackEntry>);

/// Live entries of one file that await their copy.
struct Output<'a> {
    engine: &'a Engine,
    pacer: &'a Pacer,
    /// The entries were looked up after this position was indexed.
    indexed_position: LogPosition,
    /// The entries of one future record each.
    groups: Vec<(Arc<ObjectStore>, Vec<StoredEntry>)>,
    /// The offsets of the entries. An object that was stored twice in a file is listed twice in its extents.
    offsets: HashSet<u64>,
    byte_count: u64,
}

impl<'a> Output<'a> {
    fn new(engine: &'a Engine, pacer: &'a Pacer) -> Self {
        let indexed_position = engine.index_queue.get_indexed_position();
        Self {
            engine,
            pacer,
            indexed_position,
            groups: Vec::new(),
            offsets: HashSet::default(),
            byte_count: 0,
        }
    }

    fn is_full(&self) -> bool {
        self.offsets.len() >= MAX_OUTPUT_ENTRY_COUNT || self.byte_count >= MAX_OUTPUT_BYTES
    }

    fn add_entry(&mut self, store: &Arc<ObjectStore>, entry: &StoredEntry) {
        if !self.offsets.insert(entry.offset) {
            return;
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
    }

    /// Returns once the moves are indexed, even after an error, so that no later lookup finds an original.
    fn move_entries(&self, limiter: &mut RateLimiter<'_>) -> io::Result<()> {
        let result = if self.byte_count < MIN_OUTPUT_FILE_BYTES {
            self.move_through_log(limiter)
        } else {
            self.move_to_file(limiter)
        };
        result.and(self.engine.block_until_all_indexed())
    }

    /// Starts again with the intact entries of `copy_groups`. No record would count the copy of a damaged one.
    fn move_intact_entries<'b>(
        &self,
        copy_groups: impl IntoIterator<Item = (&'b Arc<ObjectStore>, Copies)>,
        limiter: &mut RateLimiter<'_>,
    ) -> io::Result<()> {
        let mut output =
            Self { indexed_position: self.indexed_position, ..Self::new(self.engine, self.pacer) };
        for (store, (originals, _)) in copy_groups {
            originals.iter().for_each(|entry| output.add_entry(store, entry));
        }
        output.move_entries(limiter)
    }

    fn move_through_log(&self, limiter: &mut RateLimiter<'_>) -> io::Result<()> {
        self.groups.iter().try_for_each(|(store, entries)| {
            let mut bytes = Vec::new();
            let copies =
                self.copy_streams(store, entries, &mut 0, limiter, |chunk, _| bytes.write_all(chunk))?;
            if copies.0.len() < entries.len() {
                return self.move_intact_entries([(store, copies)], limiter);
            }
            self.switch_to_copies(store, copies, Payload::Logged(bytes.into()))
        })
    }

    fn move_to_file(&self, limiter: &mut RateLimiter<'_>) -> io::Result<()> {
        let spool_file = TemporaryFile::create_file(&self.engine.directory.spool)?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, spool_file);
        let (mut length, mut writeback, mut copy_groups) = (0, WritebackCursor::default(), Vec::new());
        for (store, entries) in &self.groups {
            let copies = self.copy_streams(store, entries, &mut length, limiter, |chunk, end_offset| {
                writer.write_all(chunk)?;
                writeback
                    .start_writeback(writer.get_ref().as_file(), end_offset - writer.buffer().len() as u64)
            })?;
            copy_groups.push((store, copies));
        }
        if copy_groups.iter().map(|(_, (originals, _))| originals.len()).sum::<usize>() < self.offsets.len() {
            drop(writer);
            return self.move_intact_entries(copy_groups, limiter);
        }
        let payload = self.groups[0].0.adopt_payload(writer.into_inner()?)?;
        // Each group needs its record even after an error, because no erasure would find its bytes otherwise.
        let mut result = Ok(());
        for (store, copies) in copy_groups {
            result = result.and(self.switch_to_copies(store, copies, payload.clone()));
        }
        result
    }

    /// Passes each chunk and its end offset to `write_chunk`. A damaged entry is reported and stays where it is.
    fn copy_streams(
        &self,
        store: &ObjectStore,
        entries: &[StoredEntry],
        output_length: &mut u64,
        limiter: &mut RateLimiter<'_>,
        mut write_chunk: impl FnMut(&[u8], u64) -> io::Result<()>,
    ) -> io::Result<Copies> {
        let mut copies = Copies::default();
        for entry in entries {
            let copy = PackEntry { oid: entry.oid, header: entry.header, offset: *output_length };
            let is_intact = store.verify_stream(entry, |chunk| {
                *output_length += chunk.len() as u64;
                self.pacer.pace_task();
                limiter.consume_bytes(chunk.len() as u64)?;
                self.engine.space.check_write(chunk.len() as u64, SpaceUse::Maintenance)?;
                write_chunk(chunk, *output_length)
            })?;
            if is_intact {
                copies.extend([(*entry, copy)]);
            } else {
                store.report_if_current(entry)?;
            }
        }
        Ok(copies)
    }

    fn switch_to_copies(
        &self,
        store: &ObjectStore,
        (originals, copies): Copies,
        payload: Payload,
    ) -> io::Result<()> {
        let position = store.move_entries(&originals, &copies, payload, self.indexed_position)?;
        if position.0.saturating_sub(self.engine.index_queue.get_indexed_position().0) > MAX_BACKLOG_BYTES {
            self.engine.block_until_indexed(position)?;
        }
        self.pacer.pace_task();
        Ok(())
    }
}
