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

fn tune(n: &str, d: u64) -> u64 { std::env::var(n).map_or(d, |v| v.parse().unwrap()) } //TUNE
pub static TUNE_ALL: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| tune("T_ALL", 0) == 1); //TUNE
static T_MIN: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| Duration::from_micros(tune("T_MIN", 1000))); //TUNE
static T_MAX: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| Duration::from_micros(tune("T_MAX", 1500))); //TUNE
/// A thread that is awake after the first time starts the next round, and it wakes for that after the second.
const MIN_ROUND_LENGTH: Duration = Duration::from_millis(1);
const MAX_ROUND_LENGTH: Duration = Duration::from_micros(1500);
/// Reads are submitted after this time even if more tasks are ready.
const MAX_COLLECTION_TIME: Duration = Duration::from_micros(500);
/// Reads per second below which a thread polls its sockets without a delay.
const MIN_PACED_RATE: f64 = 3000.0;
/// The period over which that rate is measured.
const RATE_WINDOW_LENGTH: Duration = Duration::from_millis(50);

/// Decides when a thread polls its sockets.
struct RoundPacing {
    round_started_at: Instant,
    window_started_at: Instant,
    /// The thread's total at `window_started_at`.
    read_count: u64,
    is_paced: bool,
}

impl RoundPacing {
    fn new(now: Instant) -> Self {
        Self { round_started_at: now, window_started_at: now, read_count: 0, is_paced: false }
    }

    fn start_round(&mut self, read_count: u64, now: Instant) {
        self.round_started_at = now;
        let elapsed = now - self.window_started_at;
        if elapsed >= RATE_WINDOW_LENGTH {
            self.is_paced = (read_count - self.read_count) as f64 >= MIN_PACED_RATE * elapsed.as_secs_f64();
            (self.window_started_at, self.read_count) = (now, read_count);
        }
    }

    /// Returns the time until which a thread without ready tasks sleeps, or `None` if it polls its sockets.
    fn get_sleep_deadline(&self, now: Instant) -> Option<Instant> {
        (self.is_paced && now < self.round_started_at + *T_MIN)
            .then(|| self.round_started_at + *T_MAX)
    }
}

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
        let mut pacing = RoundPacing::new(Instant::now());
        let run_round = |context: &mut Context<'_>| {
            state.runtime_waker.take();
            pacing.start_round(self.queue_delay.get_read_count(), Instant::now());
            loop {
                let started_at = Instant::now();
                if collect_reads(|| run_ready_tasks(started_at + MAX_COLLECTION_TIME)).is_ready() {
                    return Poll::Ready(());
                }
                let now = Instant::now();
                self.load.record_busy_time(self.index, now - started_at, now);
                if !pacing.get_sleep_deadline(now).is_some_and(|deadline| state.wait_for_task(deadline)) {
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
