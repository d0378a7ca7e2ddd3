//! The threads that serve connections: the work-stealing workers, and reader threads with an event loop each.
//!
//! A connection starts on the workers, and moves to a reader thread while it sends only reads. Reads then
//! stay in the cache of one core, and no number of them delays a push. See `journal/read-capacity.md`.

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{BoxFuture, join_all};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use super::queue_delay::QueueDelay;

pub(crate) const WORKERS_INDEX: usize = 0;
const WORKERS_PER_READER_THREAD: usize = 2;

type Task = BoxFuture<'static, ()>;

thread_local! {
    static EXECUTOR_INDEX: Cell<usize> = const { Cell::new(WORKERS_INDEX) };
}

/// The answer holds only until the next `await`, at which a connection can move to another thread.
pub(crate) fn is_reader_thread() -> bool {
    EXECUTOR_INDEX.get() != WORKERS_INDEX
}

pub(crate) struct Executors {
    workers: Handle,
    /// Reader thread `n` has the executor index `n + 1`.
    readers: Vec<mpsc::UnboundedSender<Task>>,
    /// By executor index.
    queue_delays: Vec<QueueDelay>,
    selection_count: AtomicUsize,
}

impl Executors {
    /// Uses the current runtime as the workers.
    pub fn start_readers(worker_count: usize) -> io::Result<Self> {
        let reader_count = worker_count.div_ceil(WORKERS_PER_READER_THREAD);
        Ok(Self {
            workers: Handle::current(),
            readers: (1..=reader_count).map(start_reader).collect::<io::Result<_>>()?,
            queue_delays: (0..=reader_count).map(|_| QueueDelay::default()).collect(),
            selection_count: AtomicUsize::new(0),
        })
    }

    /// Returns the queue delay of the executor that runs the caller.
    pub fn get_queue_delay(&self) -> &QueueDelay {
        &self.queue_delays[EXECUTOR_INDEX.get()]
    }

    pub fn select_reader_index(&self) -> usize {
        1 + self.selection_count.fetch_add(1, Relaxed) % self.readers.len()
    }

    pub fn spawn_task(&self, executor_index: usize, task: Task) {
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

fn start_reader(executor_index: usize) -> io::Result<mpsc::UnboundedSender<Task>> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    // A barrier wakes many tasks from another thread. A `LocalSet` then wakes its thread once, whereas the
    // runtime would make a system call for each task.
    let spawn_tasks = async move {
        EXECUTOR_INDEX.set(executor_index);
        while let Some(task) = receiver.recv().await {
            tokio::task::spawn_local(task);
        }
    };
    let run_reader = move || LocalSet::new().block_on(&runtime, spawn_tasks);
    std::thread::Builder::new().name("reader".into()).spawn(run_reader)?;
    Ok(sender)
}
