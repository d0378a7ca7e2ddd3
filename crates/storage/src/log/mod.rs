//! The group-commit log. The position of a record is the offset of its end in the stream of all records.

mod frame;
mod recovery;
mod ring;
mod writer;

use std::io;
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
pub use recovery::{create_log, recover_log};
use refquorum_types::LogPosition;
pub use ring::Ring;
use tokio::time::Instant;
pub use writer::FrameWriter;

use crate::health::Health;
use crate::record::Record;
use crate::scheduler::Condvar;

/// Unsynced bytes from which the log syncs although nobody waits.
const EAGER_SYNC_BYTES: u64 = 256 << 10;

pub type Callback = Box<dyn FnOnce() + Send>;

pub struct Log {
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    last_position: AtomicU64,
    durable_position: AtomicU64,
    pub sync_count: AtomicU64,
    pub sync_nanoseconds: AtomicU64,
}

#[derive(Default)]
struct Queue {
    records: Vec<Record>,
    record_bytes: u64,
    waiters: Vec<(LogPosition, Callback)>,
    /// Whether the writer sleeps without a timeout. Otherwise an append needs no wakeup.
    is_writer_idle: bool,
    is_closed: bool,
}

/// Closes the log and drops its waiters when the writer ends, also by unwinding. They may refer to the storage.
struct WriterGuard<'a>(&'a Log);

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        let closed_queue = Queue { is_closed: true, ..Queue::default() };
        let abandoned_queue = std::mem::replace(&mut *self.0.queue.lock(), closed_queue);
        drop(abandoned_queue);
    }
}

impl Log {
    pub fn new(position: u64) -> Self {
        Self {
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            last_position: AtomicU64::new(position),
            durable_position: AtomicU64::new(position),
            sync_count: AtomicU64::new(0),
            sync_nanoseconds: AtomicU64::new(0),
        }
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition(self.last_position.load(Ordering::Acquire))
    }

    pub fn get_durable_position(&self) -> LogPosition {
        LogPosition(self.durable_position.load(Ordering::Acquire))
    }

    /// After `close_log`, the returned position never becomes durable.
    pub fn append_record(&self, record: Record) -> LogPosition {
        let (length, external_length) = (record.get_length(), record.get_external_length());
        let mut queue = self.queue.lock();
        let position = self.last_position.fetch_add(length, Ordering::AcqRel) + length;
        if !queue.is_closed {
            queue.records.push(record);
            queue.record_bytes += length + external_length;
        }
        let needs_wakeup = queue.is_writer_idle || queue.record_bytes >= EAGER_SYNC_BYTES;
        drop(queue);
        if needs_wakeup {
            self.queue_changed.notify_one();
        }
        LogPosition(position)
    }

    /// After `close_log`, `callback` is dropped without a call.
    pub fn add_waiter(&self, position: LogPosition, callback: Callback) {
        let last_position = self.get_last_position();
        assert!(position <= last_position, "{position:?} is after the last record at {last_position:?}");
        let mut queue = self.queue.lock();
        if !queue.is_closed {
            queue.waiters.push((position, callback));
        }
        drop(queue);
        self.queue_changed.notify_one();
    }

    /// Makes the writer sync the queued records and exit.
    pub fn close_log(&self) {
        self.queue.lock().is_closed = true;
        self.queue_changed.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_closed
    }

    /// Passes the queued records to `write_external_data`, writes them, calls their waiters and passes them to
    /// `forward_records`, until the log is closed or the storage has failed.
    pub fn run_writer(
        &self,
        writer: FrameWriter,
        lazy_sync_delay: Duration,
        health: &Health,
        write_external_data: impl FnMut(&[Record]) -> io::Result<()>,
        forward_records: impl Fn(Vec<Record>),
    ) {
        let _guard = WriterGuard(self);
        if let Err(error) =
            self.write_records(writer, lazy_sync_delay, health, write_external_data, forward_records)
        {
            health
                .report_fatal_error(&io::Error::new(error.kind(), format!("cannot write the log: {error}")));
        }
    }

    fn write_records(
        &self,
        mut writer: FrameWriter,
        lazy_sync_delay: Duration,
        health: &Health,
        mut write_external_data: impl FnMut(&[Record]) -> io::Result<()>,
        forward_records: impl Fn(Vec<Record>),
    ) -> io::Result<()> {
        // An empty frame follows the last records, so that damage to them does not look like a torn tail.
        let mut ends_with_empty_frame = false;
        let mut deadline = Instant::now() + lazy_sync_delay;
        loop {
            let mut queue = self.queue.lock();
            let mut is_due = false;
            while !is_due && queue.waiters.is_empty() {
                if queue.is_closed || queue.record_bytes >= EAGER_SYNC_BYTES {
                    is_due = true;
                } else if queue.records.is_empty() && ends_with_empty_frame {
                    queue.is_writer_idle = true;
                    self.queue_changed.wait(&mut queue);
                    queue.is_writer_idle = false;
                    deadline = Instant::now() + lazy_sync_delay;
                } else {
                    is_due = self.queue_changed.wait_until(&mut queue, deadline);
                }
            }
            let mut waiters = take(&mut queue.waiters);
            let must_write = is_due
                || Instant::now() >= deadline
                || waiters.iter().any(|(position, _)| position.0 > writer.get_position());
            let mut records = Vec::new();
            if must_write {
                records = take(&mut queue.records);
                queue.record_bytes = 0;
            }
            let is_last_round = must_write && queue.is_closed && records.is_empty();
            drop(queue);

            if !records.is_empty() || (must_write && !ends_with_empty_frame) {
                let start_time = Instant::now();
                write_external_data(&records)?;
                writer.write_parts(records.iter().flat_map(Record::get_parts))?;
                self.sync_count.fetch_add(1, Ordering::Relaxed);
                self.sync_nanoseconds.fetch_add(start_time.elapsed().as_nanos() as u64, Ordering::Relaxed);
                ends_with_empty_frame = records.is_empty();
                deadline = Instant::now() + lazy_sync_delay;
            }
            if health.has_failed() {
                return Ok(());
            }
            self.durable_position.store(writer.get_position(), Ordering::Release);
            waiters.sort_by_key(|(position, _)| *position);
            waiters.into_iter().for_each(|(_, callback)| callback());
            if !records.is_empty() {
                forward_records(records);
            }
            if is_last_round {
                return Ok(());
            }
        }
    }
}
