//! The threads that serve connections: the work-stealing workers, and reader threads with an event loop each.
//!
//! A connection starts on the workers, and moves to a reader thread while it sends only reads. Reads then
//! stay in the cache of one core, and no number of them delays a push. See `journal/read-capacity.md`.
//!
//! A second set of both kinds serves hot repositories, whose backlog thus waits in its own queues.
//! See `journal/isolation.md`.
//!
//! TLS handshakes need no token, so they have threads of their own too, and their backlog delays no request.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures_util::future::{BoxFuture, join_all};
use refquorum_cluster::BackgroundRuntime;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use super::ConnectionState;
use super::queue_delay::QueueDelay;
use super::reader_load::ReaderLoad;
use super::reader_thread::ReaderThread;

const WORKERS_PER_READER_THREAD: usize = 2;
const WORKERS_PER_HANDSHAKE_THREAD: usize = 2;
/// Belongs to no set. It differs from that of the workers, so that a socket moves to the handshake threads and back.
const HANDSHAKE_EXECUTOR_ID: ExecutorId = (ExecutorKind::WORKERS, usize::MAX);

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

struct ExecutorSet {
    /// The workers, followed by the reader threads.
    entries: Vec<(Executor, Arc<QueueDelay>)>,
    reader_load: Arc<ReaderLoad>,
    spawn_count: AtomicUsize,
}

impl ExecutorSet {
    fn start_threads(is_hot: bool, worker_count: usize) -> io::Result<Self> {
        let reader_count = worker_count.div_ceil(WORKERS_PER_READER_THREAD);
        let reader_load = Arc::new(ReaderLoad::new(reader_count, Instant::now()));
        let start_executor = |index: usize| {
            let (kind, queue_delay) =
                (ExecutorKind { is_reader: index > 0, is_hot }, Arc::<QueueDelay>::default());
            let initialize_thread = move || CURRENT_EXECUTOR.set((kind, index));
            let executor = match kind {
                ExecutorKind::WORKERS => Executor::Workers(Handle::current()),
                ExecutorKind::HOT_WORKERS => Executor::HotWorkers(BackgroundRuntime::start_workers(
                    "hot-worker",
                    worker_count,
                    initialize_thread,
                )?),
                _ => Executor::Reader(
                    ReaderThread {
                        index: index - 1,
                        load: reader_load.clone(),
                        queue_delay: queue_delay.clone(),
                    }
                    .start_thread(if is_hot { "hot-reader" } else { "reader" }, initialize_thread)?,
                ),
            };
            Ok((executor, queue_delay))
        };
        let entries = (0..=reader_count).map(start_executor).collect::<io::Result<_>>()?;
        Ok(Self { entries, reader_load, spawn_count: AtomicUsize::new(0) })
    }
}

pub(crate) struct Executors {
    /// The ordinary set and the hot one.
    sets: [ExecutorSet; 2],
    /// `None` without TLS.
    handshakes: Option<BackgroundRuntime>,
}

impl Executors {
    /// Uses the current runtime as the workers, and starts the other threads.
    pub fn start_threads(worker_count: usize, has_tls: bool) -> io::Result<Self> {
        let start_set = |is_hot| ExecutorSet::start_threads(is_hot, worker_count);
        let start_handshake_threads = || {
            let thread_count = worker_count.div_ceil(WORKERS_PER_HANDSHAKE_THREAD);
            BackgroundRuntime::start_workers("handshake", thread_count, || {
                CURRENT_EXECUTOR.set(HANDSHAKE_EXECUTOR_ID)
            })
        };
        let handshakes = has_tls.then(start_handshake_threads).transpose()?;
        Ok(Self { sets: [start_set(false)?, start_set(true)?], handshakes })
    }

    /// Runs `handshake` on the handshake threads. Dropping the future cancels it.
    pub async fn run_handshake<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (mut sender, receiver) = oneshot::channel();
        let task = async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = handshake => drop(sender.send(result)),
            }
        };
        self.handshakes.as_ref().expect("a node with TLS has handshake threads").spawn(task);
        receiver.await.map_err(io::Error::other)?
    }

    fn get_set(&self, kind: ExecutorKind) -> &ExecutorSet {
        &self.sets[usize::from(kind.is_hot)]
    }

    /// Returns the queue delay of the executor that runs the caller.
    pub fn get_queue_delay(&self) -> &QueueDelay {
        let (kind, index) = get_executor_id();
        &self.get_set(kind).entries[index].1
    }

    fn select_executor(&self, kind: ExecutorKind, key: usize, has_large_response: bool) -> ExecutorId {
        let load = &self.get_set(kind).reader_load;
        (kind, if kind.is_reader { 1 + load.select_thread(key, has_large_response) } else { 0 })
    }

    /// Returns the executor on which the connection with the table key `key` belongs now.
    pub fn select_connection_executor(&self, state: &ConnectionState, key: usize) -> ExecutorId {
        self.select_executor(state.select_executor_kind(), key, state.has_large_response())
    }

    pub fn spawn_on_executor(&self, (kind, index): ExecutorId, task: Task) {
        self.get_set(kind).entries[index].0.spawn_task(task);
    }

    /// The active reader threads of a set get tasks in turn.
    pub fn spawn_task(&self, kind: ExecutorKind, task: Task) {
        let key = if kind.is_reader { self.get_set(kind).spawn_count.fetch_add(1, Relaxed) } else { 0 };
        self.spawn_on_executor(self.select_executor(kind, key, false), task);
    }

    /// Runs forever. The caller must be neither a worker nor a reader thread.
    pub async fn measure_queue_delays(&self) {
        let entries = self.sets.iter().flat_map(|set| &set.entries);
        join_all(entries.map(|(executor, delay)| delay.run_probes(|task| executor.spawn_task(task)))).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn runs_other_tasks_while_every_hot_thread_is_blocked() {
        let (executors, barrier) = (Executors::start_threads(1, false).unwrap(), Arc::new(Barrier::new(3)));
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
