//! The event loop of a reader thread.
//!
//! A read waits for the next barrier anyway, so a thread with many reads does not wake for each one. It works in
//! rounds: it polls its sockets, runs the ready tasks, submits their reads with one barrier, and sleeps. Other
//! threads still wake it, so the completion of a barrier is not delayed. See `journal/read-rounds.md`.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use refquorum_cluster::collect_reads;
use tokio::runtime::Builder;
use tokio::sync::mpsc;
use tokio::task::LocalSet;
use tokio::task::coop::unconstrained;

use super::queue_delay::QueueDelay;
use super::reader_load::ReaderLoad;

/// The time between two polls of the sockets. It exceeds a replica's longest interval between barriers, so that a
/// round rarely leaves its barrier to the timer thread.
const ROUND_LENGTH: Duration = Duration::from_micros(1100);
/// Reads are submitted after this time even if more tasks are ready.
const MAX_COLLECTION_TIME: Duration = Duration::from_micros(500);

/// Wakes the thread from either of its waits: the sleep within a round, and the runtime's poll of the sockets.
struct ReaderWaker {
    has_ready_task: AtomicBool,
    thread: Thread,
    /// Registered only between two rounds.
    runtime_waker: AtomicWaker,
}

impl Wake for ReaderWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_ready_task.swap(true, SeqCst) {
            match self.runtime_waker.take() {
                Some(waker) => waker.wake(),
                None => self.thread.unpark(),
            }
        }
    }
}

impl ReaderWaker {
    /// Returns whether a task has become ready before `deadline`.
    fn wait_for_task(&self, deadline: Instant) -> bool {
        while !self.has_ready_task.load(SeqCst) {
            let Some(timeout) = deadline.checked_duration_since(Instant::now()) else { return false };
            thread::park_timeout(timeout);
        }
        true
    }
}

pub(super) struct ReaderThread {
    pub index: usize,
    pub load: Arc<ReaderLoad>,
    pub queue_delay: Arc<QueueDelay>,
}

impl ReaderThread {
    /// Returns the sender of the thread's tasks. The thread ends when that is dropped.
    pub fn start_thread(
        self,
        thread_name: &str,
        initialize_thread: impl FnOnce() + Send + 'static,
    ) -> io::Result<mpsc::UnboundedSender<BoxFuture<'static, ()>>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let spawn_tasks = async move {
            initialize_thread();
            while let Some(task) = unconstrained(receiver.recv()).await {
                tokio::task::spawn_local(task);
            }
        };
        let run_thread = move || {
            let tasks = LocalSet::new();
            runtime.block_on(self.run_rounds(tasks.run_until(spawn_tasks)));
        };
        thread::Builder::new().name(thread_name.into()).spawn(run_thread)?;
        Ok(sender)
    }

    /// Each poll is one round. The runtime polls the sockets and timers between two of them.
    async fn run_rounds(&self, tasks: impl Future<Output = ()>) {
        let state = Arc::new(ReaderWaker {
            has_ready_task: AtomicBool::new(false),
            thread: thread::current(),
            runtime_waker: AtomicWaker::new(),
        });
        let (mut tasks, waker) = (pin!(tasks), Waker::from(state.clone()));
        let mut run_ready_tasks = |deadline: Instant| loop {
            state.has_ready_task.store(false, SeqCst);
            let poll = tasks.as_mut().poll(&mut Context::from_waker(&waker));
            if poll.is_ready() || !state.has_ready_task.load(SeqCst) || Instant::now() >= deadline {
                return poll;
            }
        };
        let mut recorded_read_count = 0;
        let run_round = |context: &mut Context<'_>| {
            state.runtime_waker.take();
            let round_end = Instant::now() + ROUND_LENGTH;
            loop {
                let started_at = Instant::now();
                if collect_reads(|| run_ready_tasks(started_at + MAX_COLLECTION_TIME)).is_ready() {
                    return Poll::Ready(());
                }
                let now = Instant::now();
                let read_count = self.queue_delay.get_read_count() - recorded_read_count;
                recorded_read_count += read_count;
                let is_paced = self.load.record_work(self.index, read_count, now - started_at, now);
                if !(is_paced && now < round_end && state.wait_for_task(round_end)) {
                    break;
                }
            }
            state.runtime_waker.register(context.waker());
            // Either this swap sees a wakeup, or that wakeup follows it and sees the registration.
            if state.has_ready_task.swap(false, SeqCst) {
                waker.wake_by_ref();
            }
            Poll::Pending
        };
        poll_fn(run_round).await
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;
    use tokio::sync::oneshot;

    use super::*;

    /// Each request needs a wakeup by its socket, one by a timer and one by another thread. A lost one blocks the test.
    #[tokio::test]
    async fn serves_sockets_timers_and_remote_wakeups_with_and_without_pacing() {
        for reads_per_request in [0, 10_000] {
            let (load, queue_delay) =
                (Arc::new(ReaderLoad::new(1, Instant::now())), Arc::<QueueDelay>::default());
            let reader = ReaderThread { index: 0, load, queue_delay: queue_delay.clone() };
            let task_sender = reader.start_thread("reader", || {}).unwrap();
            let (mut client, server) = UnixStream::pair().unwrap();
            let server = server.into_std().unwrap();
            let (barrier_sender, mut barriers) = mpsc::unbounded_channel();
            let serve_requests = async move {
                let mut server = UnixStream::from_std(server).unwrap();
                while let Ok(request) = server.read_u8().await {
                    (0..reads_per_request).for_each(|_| queue_delay.admit_read().unwrap());
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    tokio::task::yield_now().await;
                    let (sender, receiver) = oneshot::channel();
                    barrier_sender.send(sender).unwrap();
                    let () = receiver.await.unwrap();
                    server.write_u8(request).await.unwrap();
                }
            };
            task_sender.send(Box::pin(serve_requests)).unwrap();
            let send_requests = async {
                for request in 0..200 {
                    client.write_u8(request).await.unwrap();
                    barriers.recv().await.unwrap().send(()).unwrap();
                    assert_eq!(client.read_u8().await.unwrap(), request);
                }
            };
            tokio::time::timeout(Duration::from_secs(120), send_requests).await.expect("a wakeup was lost");
        }
    }
}
