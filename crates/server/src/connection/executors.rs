//! The threads that serve connections: the work-stealing workers, and reader threads with an event loop each.
//!
//! A connection starts on the workers, and moves to a reader thread while it sends only reads. Reads then
//! stay in the cache of one core, and no number of them delays a push. See `journal/read-capacity.md`.
//!
//! A second set of both kinds serves hot repositories, whose backlog thus waits in its own queues.
//! See `journal/isolation.md`.

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{BoxFuture, join_all};
use refquorum_cluster::BackgroundRuntime;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use super::queue_delay::QueueDelay;

const WORKERS_PER_READER_THREAD: usize = 2;

type Task = BoxFuture<'static, ()>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ExecutorKind {
    pub is_reader: bool,
    pub is_hot: bool,
}

impl ExecutorKind {
    pub const WORKERS: Self = Self { is_reader: false, is_hot: false };
    pub const HOT_WORKERS: Self = Self { is_reader: false, is_hot: true };
}

/// The kind of an executor, and its index in its set.
pub(crate) type ExecutorId = (ExecutorKind, usize);

thread_local! {
    static CURRENT_EXECUTOR: Cell<ExecutorId> = const { Cell::new((ExecutorKind::WORKERS, 0)) };
}

/// The answer holds only until the next `await`, at which a connection can move to another thread.
pub(crate) fn get_executor_kind() -> ExecutorKind {
    CURRENT_EXECUTOR.get().0
}

pub(crate) fn get_executor_id() -> ExecutorId {
    CURRENT_EXECUTOR.get()
}

enum Executor {
    Workers(Handle),
    HotWorkers(BackgroundRuntime),
    Reader(mpsc::UnboundedSender<Task>),
}

impl Executor {
    fn spawn_task(&self, task: Task) {
        match self {
            Self::Workers(runtime) => drop(runtime.spawn(task)),
            Self::HotWorkers(runtime) => drop(runtime.spawn(task)),
            Self::Reader(sender) => drop(sender.send(task)),
        }
    }
}

pub(crate) struct Executors {
    /// The ordinary set and the hot one. Each has its workers, followed by its reader threads.
    sets: [Vec<(Executor, QueueDelay)>; 2],
    selection_counts: [AtomicUsize; 2],
}

impl Executors {
    /// Uses the current runtime as the workers, and starts the other threads.
    pub fn start_threads(worker_count: usize) -> io::Result<Self> {
        let start_executor = |is_hot, index| {
            let kind = ExecutorKind { is_reader: index > 0, is_hot };
            let initialize_thread = move || CURRENT_EXECUTOR.set((kind, index));
            let executor = match kind {
                ExecutorKind::WORKERS => Executor::Workers(Handle::current()),
                ExecutorKind::HOT_WORKERS => Executor::HotWorkers(BackgroundRuntime::start_workers(
                    "hot-worker",
                    worker_count,
                    initialize_thread,
                )?),
                _ => start_reader(if is_hot { "hot-reader" } else { "reader" }, initialize_thread)?,
            };
            io::Result::Ok((executor, QueueDelay::default()))
        };
        let start_set = |is_hot, reader_count| {
            (0..=reader_count).map(|index| start_executor(is_hot, index)).collect::<io::Result<_>>()
        };
        let reader_count = worker_count.div_ceil(WORKERS_PER_READER_THREAD);
        let sets = [start_set(false, reader_count)?, start_set(true, reader_count)?];
        Ok(Self { sets, selection_counts: Default::default() })
    }

    /// Returns the queue delay of the executor that runs the caller.
    pub fn get_queue_delay(&self) -> &QueueDelay {
        let (kind, index) = get_executor_id();
        &self.sets[usize::from(kind.is_hot)][index].1
    }

    /// The reader threads of a set get tasks in turn.
    pub fn spawn_task(&self, kind: ExecutorKind, task: Task) {
        let set_index = usize::from(kind.is_hot);
        let (set, selection_count) = (&self.sets[set_index], &self.selection_counts[set_index]);
        let index =
            if kind.is_reader { 1 + selection_count.fetch_add(1, Relaxed) % (set.len() - 1) } else { 0 };
        set[index].0.spawn_task(task);
    }

    /// Runs forever. The caller must be neither a worker nor a reader thread.
    pub async fn measure_queue_delays(&self) {
        let entries = self.sets.iter().flatten();
        join_all(entries.map(|(executor, delay)| delay.run_probes(|task| executor.spawn_task(task)))).await;
    }
}

fn start_reader(
    thread_name: &str,
    initialize_thread: impl FnOnce() + Send + 'static,
) -> io::Result<Executor> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    // A barrier wakes many tasks from another thread. A `LocalSet` then wakes its thread once, whereas the
    // runtime would make a system call for each task.
    let spawn_tasks = async move {
        initialize_thread();
        while let Some(task) = receiver.recv().await {
            tokio::task::spawn_local(task);
        }
    };
    let run_reader = move || LocalSet::new().block_on(&runtime, spawn_tasks);
    std::thread::Builder::new().name(thread_name.into()).spawn(run_reader)?;
    Ok(Executor::Reader(sender))
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn runs_other_tasks_while_every_hot_thread_is_blocked() {
        let (executors, barrier) = (Executors::start_threads(1).unwrap(), Arc::new(Barrier::new(3)));
        for is_hot in [true, false] {
            for is_reader in [true, false] {
                let (kind, barrier) = (ExecutorKind { is_reader, is_hot }, barrier.clone());
                let (sender, receiver) = oneshot::channel();
                let task = async move {
                    sender.send(get_executor_kind()).unwrap();
                    is_hot.then(|| barrier.wait());
                };
                executors.spawn_task(kind, Box::pin(task));
                assert_eq!(receiver.await.unwrap(), kind);
            }
        }
        barrier.wait();
    }
}
