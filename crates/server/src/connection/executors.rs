//! The threads that serve connections: the work-stealing workers, and reader threads with an event loop each.
//!
//! A connection starts on the workers, and moves to a reader thread while it sends only reads. Reads then
//! stay in the cache of one core, and no number of them delays a push. See `journal/read-capacity.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use super::queue_delay::QueueDelay;

pub(crate) const WORKERS_INDEX: usize = 0;
const WORKERS_PER_READER_THREAD: usize = 2;
/// A busy reader thread polls its sockets once in this interval.
const BATCH_INTERVAL: Duration = Duration::from_micros(200);
/// A reader thread is busy after a window with at least this many reads, which is about two per batch.
const MIN_BUSY_READ_COUNT: u64 = 160;
const RATE_WINDOW: Duration = Duration::from_millis(20);

type Task = BoxFuture<'static, ()>;

pub(crate) struct Executors {
    workers: Handle,
    /// Reader thread `n` has the executor index `n + 1`.
    readers: Vec<mpsc::UnboundedSender<Task>>,
    /// By executor index.
    queue_delays: Vec<Arc<QueueDelay>>,
    moved_connection_count: AtomicUsize,
}

impl Executors {
    /// Uses the current runtime as the workers.
    pub fn start_readers(worker_count: usize) -> io::Result<Self> {
        let reader_count = worker_count.div_ceil(WORKERS_PER_READER_THREAD);
        let queue_delays: Vec<_> = (0..=reader_count).map(|_| Arc::default()).collect();
        Ok(Self {
            workers: Handle::current(),
            readers: queue_delays[1..].iter().map(start_reader).collect::<io::Result<_>>()?,
            queue_delays,
            moved_connection_count: AtomicUsize::new(0),
        })
    }

    pub fn get_queue_delay(&self, executor_index: usize) -> &QueueDelay {
        &self.queue_delays[executor_index]
    }

    pub(super) fn select_reader_index(&self) -> usize {
        1 + self.moved_connection_count.fetch_add(1, Relaxed) % self.readers.len()
    }

    pub(super) fn spawn_task(&self, executor_index: usize, task: Task) {
        match executor_index {
            WORKERS_INDEX => drop(self.workers.spawn(task)),
            _ => drop(self.readers[executor_index - 1].send(task)),
        }
    }

    /// Runs forever. The caller must be neither a worker nor a reader thread.
    pub async fn measure_queue_delays(&self) {
        let queue_delays = self.queue_delays.iter().enumerate();
        join_all(
            queue_delays.map(|(index, delay)| delay.run_probes(move |task| self.spawn_task(index, task))),
        )
        .await;
    }
}

fn start_reader(queue_delay: &Arc<QueueDelay>) -> io::Result<mpsc::UnboundedSender<Task>> {
    let batcher = Arc::new(Mutex::new(Batcher::new(Instant::now())));
    let (unpark_batcher, queue_delay) = (batcher.clone(), queue_delay.clone());
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_park(move || std::thread::sleep(batcher.lock().get_sleep_time(Instant::now())))
        .on_thread_unpark(move || {
            unpark_batcher.lock().begin_batch(Instant::now(), queue_delay.get_read_count())
        })
        .build()?;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    // A barrier wakes many tasks from another thread. A `LocalSet` then wakes its thread once, whereas the
    // runtime would make a system call for each task.
    let spawn_tasks = async move {
        while let Some(task) = receiver.recv().await {
            tokio::task::spawn_local(task);
        }
    };
    let run_reader = move || LocalSet::new().block_on(&runtime, spawn_tasks);
    std::thread::Builder::new().name("reader".into()).spawn(run_reader)?;
    Ok(sender)
}

/// Makes a busy thread sleep between batches instead of waiting on its sockets, where each request would cost
/// an inter-processor interrupt and a context switch.
struct Batcher {
    batch_start: Instant,
    window_start: Instant,
    /// The read count at `window_start`.
    read_count: u64,
    is_busy: bool,
}

impl Batcher {
    fn new(now: Instant) -> Self {
        Self { batch_start: now, window_start: now, read_count: 0, is_busy: false }
    }

    fn begin_batch(&mut self, now: Instant, read_count: u64) {
        self.batch_start = now;
        if now - self.window_start >= RATE_WINDOW {
            self.is_busy = read_count - self.read_count >= MIN_BUSY_READ_COUNT;
            (self.window_start, self.read_count) = (now, read_count);
        }
    }

    fn get_sleep_time(&self, now: Instant) -> Duration {
        if self.is_busy { BATCH_INTERVAL.saturating_sub(now - self.batch_start) } else { Duration::ZERO }
    }
}
