//! Finds silent damage: verifies the index tables and the hash of every live entry, one data file at a time.

mod schedule;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use refquorum_git::{CacheKey, ObjectCache, ObjectReader, StoredEntry};
use tokio::time::Instant;

use self::schedule::Schedule;
pub use self::schedule::ScrubRate;
use crate::engine::Engine;
use crate::index::keys::{Key, Progress, RepositoryUsage, Table, decode_repository};
use crate::objects::visit_live_entries;
use crate::pacing::{Pacer, Urgency};
use crate::record::{Header, decode_value};

/// The longest pause between a start and the first pass.
const START_DELAY: Duration = Duration::from_secs(60);
/// Each entry counts as this many extra bytes, for its index lookup.
const LOOKUP_COST_BYTES: u64 = 512;
/// Hashing this many bytes of content counts as one byte.
const HASHED_BYTES_PER_BYTE: u64 = 8;
const USAGE_PAGE_LENGTH: usize = 1024;
const OBJECT_CACHE_BYTES: u64 = 32 << 20;
/// A pack is read once for its checksums and once for its entries.
pub(crate) const PACK_READ_COUNT: u64 = 2;
/// The scrub pauses after this much work.
const BURST_COST_BYTES: u64 = 256 << 10;
/// A cursor with this bit has the id of the next index table, and any other the number of the next data file.
const TABLE_CURSOR_FLAG: u64 = 1 << 63;

/// Pauses a pass according to its [`Schedule`].
pub(crate) struct ScrubLimiter<'a> {
    engine: &'a Engine,
    schedule: Schedule,
    started_at: Instant,
    /// Applies only while the pass is not late.
    pacer: Pacer,
    /// The bytes of the current data file that no verification has covered.
    uncovered_bytes: u64,
    burst_stored_bytes: u64,
    burst_cost_bytes: u64,
}

impl<'a> ScrubLimiter<'a> {
    fn new(engine: &'a Engine, rate: ScrubRate) -> Self {
        Self {
            engine,
            schedule: Schedule::new(
                rate,
                engine.data_files.get_total_bytes() + engine.index.get_disk_bytes(),
            ),
            started_at: Instant::now(),
            pacer: engine.write_load.create_pacer(Urgency::Background),
            uncovered_bytes: 0,
            burst_stored_bytes: 0,
            burst_cost_bytes: 0,
        }
    }

    /// Records work of `cost_bytes` that covers `stored_bytes`. Fails once the scrub is stopped.
    fn record_work(&mut self, stored_bytes: u64, cost_bytes: u64) -> io::Result<()> {
        self.uncovered_bytes = self.uncovered_bytes.saturating_sub(stored_bytes);
        self.burst_stored_bytes += stored_bytes;
        self.burst_cost_bytes += cost_bytes;
        if self.burst_cost_bytes < BURST_COST_BYTES {
            return Ok(());
        }
        let (stored_bytes, cost_bytes) =
            (std::mem::take(&mut self.burst_stored_bytes), std::mem::take(&mut self.burst_cost_bytes));
        let pause = self.schedule.compute_pause(stored_bytes, cost_bytes, self.started_at.elapsed());
        if pause.is_some() {
            self.pacer.pace_task();
        }
        self.pacer.run_unpaced(|| self.engine.scrub_signal.pause_task(pause.unwrap_or_default()))
    }

    /// Records a read of `byte_count` bytes of a file that the pass reads `read_count` times.
    pub fn record_read(&mut self, byte_count: u64, read_count: u64) -> io::Result<()> {
        self.record_work(byte_count / read_count, byte_count)
    }
}

pub fn run_scrub(engine: Arc<Engine>) {
    let rate = engine.options.scrub_rate;
    let mut delay = START_DELAY.min(engine.options.scrub_interval);
    while rate != ScrubRate::Disabled && engine.scrub_signal.pause_task(delay).is_ok() {
        if let Some(error) = resume_pass(&engine, rate).err().filter(|_| !engine.scrub_signal.is_stopped()) {
            tracing::warn!(%error, "cannot finish a scrub pass");
        }
        delay = engine.options.scrub_interval;
    }
}

/// Requests the packing that a restart, a failure or an older release has left undone.
fn request_packing(engine: &Engine) -> io::Result<()> {
    let (prefix, pacer) = (Key::new(Table::Usage), engine.write_load.create_pacer(Urgency::Background));
    engine.index.visit_pages(&prefix, USAGE_PAGE_LENGTH, &pacer, |page| {
        for (key, value) in page {
            let usage: RepositoryUsage = decode_value(value)?;
            // The default branch may reach objects of a branch pack.
            let (young_size, has_packs) = (usage.get_young_size(), usage.branch_packs.object_count > 0);
            engine.packing_queue.record_change(
                &decode_repository(&key[prefix.len()..])?,
                young_size,
                has_packs,
            );
        }
        engine.scrub_signal.pause_task(Duration::ZERO)
    })
}

fn resume_pass(engine: &Arc<Engine>, rate: ScrubRate) -> io::Result<()> {
    request_packing(engine)?;
    let progress: Progress = engine.index.get_latest(&Key::new(Table::Progress))?.unwrap_or_default();
    let save_cursor = |next_file| _ = engine.append_header(&Header::AdvanceScrub { next_file });
    let result = scrub_storage(engine, progress.next_scrub_file, rate, save_cursor);
    if !engine.scrub_signal.is_stopped() {
        save_cursor(0);
    }
    result
}

/// Verifies the index tables and then the data files, from `cursor` on. After each, passes the next to `save_cursor`.
/// The error of one data file is returned after the others have been verified.
pub fn scrub_storage(
    engine: &Arc<Engine>,
    mut cursor: u64,
    rate: ScrubRate,
    save_cursor: impl Fn(u64),
) -> io::Result<()> {
    let mut limiter = ScrubLimiter::new(engine, rate);
    let count_bytes = |byte_count| engine.scrubbed_bytes.fetch_add(byte_count, Ordering::Relaxed);
    if cursor == 0 || cursor >= TABLE_CURSOR_FLAG {
        let consume_bytes = |byte_count| {
            count_bytes(byte_count);
            limiter.record_read(byte_count, 1)
        };
        let first_table = std::mem::take(&mut cursor) & !TABLE_CURSOR_FLAG;
        engine
            .index
            .verify_tables(first_table, consume_bytes, |table| save_cursor(TABLE_CURSOR_FLAG | table))?;
    }
    // The limiter makes all pauses.
    let pacer = engine.write_load.create_pacer(Urgency::Immediate);
    let (mut result, mut intact_inodes) = (Ok(()), BTreeSet::new());
    for file in engine.data_files.list_files().split_off(&cursor) {
        limiter.uncovered_bytes = engine.data_files.get_usage(file).map_or(0, |usage| usage.total_bytes);
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let file_result = visit_live_entries(engine, file, &pacer, |store, entries| {
            let reader = ObjectReader::new(&**store, &cache, CacheKey::from_repository(&store.repository));
            let read_count = if entries.is_empty() { PACK_READ_COUNT } else { 1 };
            let verify_entry = |limiter: &mut ScrubLimiter<'_>, entry: &StoredEntry| {
                limiter.record_work(0, LOOKUP_COST_BYTES + entry.header.size / HASHED_BYTES_PER_BYTE)?;
                if !store.verify_entry(&reader, entry, |chunk| {
                    limiter.record_read(chunk.len() as u64, read_count)
                })? {
                    store.report_if_current(entry)?;
                }
                count_bytes(entry.header.compressed_size);
                Ok(())
            };
            if entries.is_empty() {
                // Each repository records the damage of its own link, so only an intact file is skipped.
                let inode = engine.data_files.find_shared_inode(file);
                if !inode.is_some_and(|inode| intact_inodes.contains(&inode)) {
                    store.scrub_packed_file(file, &mut limiter, verify_entry)?;
                    let is_intact =
                        || store.check_intact().is_ok() && engine.data_files.get_usage(file).is_some();
                    intact_inodes.extend(inode.filter(|_| is_intact()));
                }
                return Ok(());
            }
            entries.iter().try_for_each(|entry| verify_entry(&mut limiter, entry))
        });
        engine.scrub_signal.pause_task(Duration::ZERO)?;
        result = result.and(file_result);
        save_cursor(file + 1);
        limiter.record_work(limiter.uncovered_bytes, 0)?;
    }
    result
}
