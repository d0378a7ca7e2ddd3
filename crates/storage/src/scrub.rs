//! Finds silent damage: verifies the index tables and the hash of every live entry, one data file at a time.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use refquorum_git::{CacheKey, ObjectCache, ObjectReader, StoredEntry};

use crate::background::RateLimiter;
use crate::engine::Engine;
use crate::index::keys::{Key, Progress, RepositoryUsage, Table, decode_repository};
use crate::objects::visit_live_entries;
use crate::pacing::Urgency;
use crate::record::{Header, decode_value};

/// The longest pause between a start and the first pass.
const START_DELAY: Duration = Duration::from_secs(60);
/// Each entry counts as this many extra bytes, for its index lookup.
const LOOKUP_COST_BYTES: u64 = 512;
/// Hashing this many bytes of content counts as one byte.
const HASHED_BYTES_PER_BYTE: u64 = 8;
const USAGE_PAGE_LENGTH: usize = 1024;
const OBJECT_CACHE_BYTES: u64 = 32 << 20;

pub fn run_scrub(engine: Arc<Engine>) {
    let bytes_per_second = engine.options.scrub_bytes_per_second;
    let mut delay = START_DELAY.min(engine.options.scrub_interval);
    while bytes_per_second > 0 && engine.scrub_signal.pause_task(delay).is_ok() {
        if let Some(error) =
            resume_pass(&engine, bytes_per_second).err().filter(|_| !engine.scrub_signal.is_stopped())
        {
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

fn resume_pass(engine: &Arc<Engine>, bytes_per_second: u64) -> io::Result<()> {
    request_packing(engine)?;
    let progress: Progress = engine.index.get_latest(&Key::new(Table::Progress))?.unwrap_or_default();
    let save_cursor = |next_file| _ = engine.append_header(&Header::AdvanceScrub { next_file });
    let result = scrub_storage(engine, progress.next_scrub_file, bytes_per_second, save_cursor);
    if !engine.scrub_signal.is_stopped() {
        save_cursor(0);
    }
    result
}

/// Verifies the index and the data files from `first_file` on. After each, passes the next to `save_cursor`.
/// The error of one data file is returned after the others have been verified.
pub fn scrub_storage(
    engine: &Arc<Engine>,
    first_file: u64,
    bytes_per_second: u64,
    save_cursor: impl Fn(u64),
) -> io::Result<()> {
    let mut limiter = RateLimiter::new(&engine.scrub_signal, bytes_per_second);
    let count_bytes = |byte_count| engine.scrubbed_bytes.fetch_add(byte_count, Ordering::Relaxed);
    engine.index.verify_tables(|byte_count| {
        count_bytes(byte_count);
        limiter.consume_bytes(byte_count)
    })?;
    let pacer = engine.write_load.create_pacer(Urgency::Background);
    let mut result = Ok(());
    for file in engine.data_files.list_files().split_off(&first_file) {
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let file_result = visit_live_entries(engine, file, &pacer, |store, entries| {
            let reader = ObjectReader::new(&**store, &cache, CacheKey::from_repository(&store.repository));
            let verify_entry = |limiter: &mut RateLimiter<'_>, entry: &StoredEntry| {
                pacer.pace_task();
                limiter.consume_bytes(LOOKUP_COST_BYTES + entry.header.size / HASHED_BYTES_PER_BYTE)?;
                if !store.verify_entry(&reader, entry, |chunk| limiter.consume_bytes(chunk.len() as u64))? {
                    store.report_if_current(entry)?;
                }
                count_bytes(entry.header.compressed_size);
                Ok(())
            };
            if entries.is_empty() {
                return store.scrub_packed_file(file, &mut limiter, verify_entry);
            }
            entries.iter().try_for_each(|entry| verify_entry(&mut limiter, entry))
        });
        engine.scrub_signal.pause_task(Duration::ZERO)?;
        result = result.and(file_result);
        save_cursor(file + 1);
    }
    result
}
