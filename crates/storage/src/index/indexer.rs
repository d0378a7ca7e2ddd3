//! The thread that applies durable records, and the checkpoints that let the log recycle its segments.

use std::io;
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::LogPosition;

use super::Applier;
use crate::engine::Engine;
use crate::log::Callback;
use crate::objects::DataWriter;
use crate::pacing::WriteRateMeter;
use crate::record::Record;
use crate::scheduler::{Condvar, JoinHandle, generate_random, simulate_disk_latency, spawn_thread};

/// The pause between two groups while nobody waits. A key that changes several times in a group is written
/// once, and most votes are deleted in the group that puts them.
const GROUP_INTERVAL: Duration = Duration::from_millis(50);
const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// Time without records after which the overlays are emptied.
const IDLE_DELAY: Duration = Duration::from_millis(250);
/// Log bytes for which indexed entries stay in the overlays.
const OVERLAY_RETENTION_BYTES: u64 = 8 << 20;
const MAX_MEMTABLE_BYTES: u64 = 32 << 20;
/// Replicas receive the same records. With a fixed limit they would all write their checkpoints at once,
/// and no majority would have an idle disk.
const CHECKPOINT_PERCENTS: RangeInclusive<u64> = 70..=100;
const MAX_GROUP_RECORD_COUNT: usize = 4096;

/// The durable records that await the indexer, and the callers that wait for them.
pub struct IndexQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
    indexed_position: AtomicU64,
    is_checkpoint_requested: AtomicBool,
}

#[derive(Default)]
struct QueueState {
    records: Vec<Record>,
    waiters: Vec<(LogPosition, Callback)>,
    is_indexer_idle: bool,
    is_input_finished: bool,
    has_indexer_exited: bool,
}

impl IndexQueue {
    pub fn new(position: u64) -> Self {
        Self {
            state: Mutex::default(),
            changed: Condvar::new(),
            indexed_position: AtomicU64::new(position),
            is_checkpoint_requested: AtomicBool::new(false),
        }
    }

    pub fn get_indexed_position(&self) -> LogPosition {
        LogPosition(self.indexed_position.load(Ordering::Acquire))
    }

    /// Makes the indexer start a checkpoint after the group of records that it applies now or next.
    pub fn request_checkpoint(&self) {
        self.is_checkpoint_requested.store(true, Ordering::Release);
    }

    pub fn push_records(&self, records: Vec<Record>) {
        let mut state = self.state.lock();
        state.records.extend(records);
        if state.is_indexer_idle || !state.waiters.is_empty() {
            self.changed.notify_one();
        }
    }

    /// Makes the indexer apply the queued records, write a checkpoint and exit.
    pub fn finish_input(&self) {
        self.state.lock().is_input_finished = true;
        self.changed.notify_one();
    }

    /// Calls `callback`, possibly inline, once `position` is indexed. Drops it if the indexer exits first.
    pub fn add_waiter(&self, position: LogPosition, callback: Callback) {
        let mut state = self.state.lock();
        if position <= self.get_indexed_position() {
            callback();
        } else if !state.has_indexer_exited {
            state.waiters.push((position, callback));
            self.changed.notify_one();
        }
    }

    /// Returns the next records, which are none after `IDLE_DELAY`, or `None` at the end of the input.
    fn take_records(&self, has_idle_work: bool) -> Option<Vec<Record>> {
        let mut state = self.state.lock();
        let can_pause = |state: &mut QueueState| {
            !state.is_input_finished && (state.waiters.is_empty() || state.records.is_empty())
        };
        self.changed.wait_while_for(&mut state, can_pause, GROUP_INTERVAL);
        state.is_indexer_idle = true;
        let is_idle = |state: &mut QueueState| state.records.is_empty() && !state.is_input_finished;
        if has_idle_work {
            self.changed.wait_while_for(&mut state, is_idle, IDLE_DELAY);
        } else {
            self.changed.wait_while(&mut state, is_idle);
        }
        state.is_indexer_idle = false;
        (!state.records.is_empty() || !state.is_input_finished).then(|| take(&mut state.records))
    }

    fn advance_position(&self, position: LogPosition) {
        let mut state = self.state.lock();
        self.indexed_position.store(position.0, Ordering::Release);
        let ready: Vec<_> = state.waiters.extract_if(.., |(awaited, _)| *awaited <= position).collect();
        drop(state);
        ready.into_iter().for_each(|(_, callback)| callback());
    }
}

struct Indexer {
    engine: Arc<Engine>,
    data_writer: DataWriter,
    checkpoint_position: LogPosition,
    checkpoint_thread: Option<JoinHandle>,
    /// The next checkpoint is due at this percentage of the limits.
    checkpoint_percent: u64,
    write_rate: WriteRateMeter,
}

fn choose_checkpoint_percent() -> u64 {
    let (min_percent, max_percent) = CHECKPOINT_PERCENTS.into_inner();
    min_percent + generate_random() % (max_percent - min_percent + 1)
}

/// `checkpoint_position` is the last record in the synced index.
pub fn run_indexer(engine: Arc<Engine>, data_writer: DataWriter, checkpoint_position: LogPosition) {
    let mut indexer = Indexer {
        write_rate: WriteRateMeter::new(engine.write_load.clone()),
        engine,
        data_writer,
        checkpoint_position,
        checkpoint_thread: None,
        checkpoint_percent: choose_checkpoint_percent(),
    };
    if let Err(error) = indexer.index_records() {
        indexer.engine.stop_after_error("cannot update the index", error);
    }
    indexer.join_checkpoint();
    let mut state = indexer.engine.index_queue.state.lock();
    state.has_indexer_exited = true;
    state.waiters.clear();
}

impl Indexer {
    fn index_records(&mut self) -> io::Result<()> {
        let engine = self.engine.clone();
        let mut has_idle_work = false;
        while let Some(records) = engine.index_queue.take_records(has_idle_work) {
            has_idle_work = !records.is_empty();
            if records.is_empty() {
                engine.write_load.disable_pauses();
                engine.stores.evict_overlays(engine.index_queue.get_indexed_position(), 0);
            }
            for group in records.chunks(MAX_GROUP_RECORD_COUNT) {
                simulate_disk_latency();
                let position = self.apply_group(group)?;
                engine.index_queue.advance_position(position);
                engine.stores.evict_overlays(position, OVERLAY_RETENTION_BYTES);
                if engine.index_queue.is_checkpoint_requested.swap(false, Ordering::AcqRel)
                    || self.is_checkpoint_due(position)
                {
                    self.start_checkpoint()?;
                }
            }
        }
        engine.write_load.disable_pauses();
        self.start_checkpoint()
    }

    fn apply_group(&mut self, records: &[Record]) -> io::Result<LogPosition> {
        let mut position = self.engine.index_queue.get_indexed_position();
        let mut applier = Applier::new(&self.engine.index, &self.engine.data_files, &mut self.data_writer)?;
        for record in records {
            position.0 += record.get_length();
            let (header, data) = record.get_fields();
            applier.apply_record(position, header, data)?;
        }
        applier.commit_records()?;
        for (repository, usage) in &applier.changed_repositories {
            self.engine.packing_queue.record_change(repository, usage.get_young_size(), usage.has_packs());
        }
        self.write_rate.count_items(applier.new_item_count);
        Ok(position)
    }

    /// While a checkpoint runs, the limits double. Beyond that the indexer waits and the backlog grows.
    fn is_checkpoint_due(&self, position: LogPosition) -> bool {
        let percent = if self.is_checkpoint_running() { 200 } else { self.checkpoint_percent };
        // Small records that are synced one by one take many times their length in the log.
        let segment_bytes = self.engine.ring.sum_full_bytes_after(self.checkpoint_position.0);
        segment_bytes.max(position.0 - self.checkpoint_position.0)
            >= self.engine.options.checkpoint_bytes / 100 * percent
            || self.engine.index.get_memtable_bytes() >= MAX_MEMTABLE_BYTES / 100 * percent
    }

    fn start_checkpoint(&mut self) -> io::Result<()> {
        // Lookups search only one sealed memtable.
        if self.is_checkpoint_running() {
            self.engine.write_load.disable_pauses();
        }
        self.join_checkpoint();
        let engine = self.engine.clone();
        if engine.health.has_failed() {
            return Ok(());
        }
        let Some(memtable) = engine.index.seal_memtable() else { return Ok(()) };
        let position = engine.index_queue.get_indexed_position();
        let unsynced_files = self.data_writer.take_unsynced_files();
        self.checkpoint_position = position;
        self.checkpoint_percent = choose_checkpoint_percent();
        self.checkpoint_thread = Some(spawn_thread("checkpoint", move || {
            let signal = &engine.index_compaction_signal;
            while engine.index.needs_compaction_first() && signal.pause_task(COMPACTION_POLL_INTERVAL).is_ok()
            {
            }
            let result = engine
                .data_files
                .sync_files(&unsynced_files)
                .and_then(|()| engine.index.flush_memtable(memtable))
                .and_then(|()| engine.ring.recycle_segments(position.0));
            match result {
                Ok(()) => signal.notify_work(),
                Err(error) => engine.stop_after_error("cannot write a checkpoint", error),
            }
        })?);
        Ok(())
    }

    fn is_checkpoint_running(&self) -> bool {
        self.checkpoint_thread.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    fn join_checkpoint(&mut self) {
        if let Some(thread) = self.checkpoint_thread.take() {
            thread.join().expect("the checkpoint thread does not panic");
        }
    }
}
