//! Runs the tasks of all simulated processes on one thread, in an order that the seed determines.
//!
//! Tokio supplies only the timers and the paused clock, which advances whenever no task is ready.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::random::{sample_bool, sample_duration, sample_range};

const MAX_STALL_TIME: Duration = Duration::from_millis(300);
/// More polls at one instant mean that tasks wake each other for ever.
const MAX_POLLS_PER_INSTANT: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId(usize);

/// Runs the clients, the operator and the faults. It is never stalled.
pub const CONTROL_PROCESS: ProcessId = ProcessId(0);

type TaskId = (ProcessId, u64);

struct Process {
    name: &'static str,
    is_alive: bool,
    paused_until: Instant,
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    waker: Waker,
    stalled_until: Instant,
}

#[derive(Default)]
struct ReadyQueue {
    /// Sorted, because some channels wake their receivers in a random order.
    tasks: Mutex<Vec<TaskId>>,
    executor_waker: AtomicWaker,
}

struct TaskWaker(TaskId, Arc<ReadyQueue>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut tasks = self.1.tasks.lock();
        if let Err(index) = tasks.binary_search(&self.0) {
            tasks.insert(index, self.0);
        }
        self.1.executor_waker.wake();
    }
}

struct Executor {
    started_at: Instant,
    processes: Vec<Process>,
    /// Excludes the running task.
    tasks: BTreeMap<TaskId, Task>,
    task_count: u64,
    ready_queue: Arc<ReadyQueue>,
    current_process: ProcessId,
    stall_probability: f64,
    trace_hasher: DefaultHasher,
    poll_count: u64,
}

thread_local! {
    static EXECUTOR: RefCell<Option<Executor>> = const { RefCell::new(None) };
}

fn with_executor<T>(action: impl FnOnce(&mut Executor) -> T) -> T {
    EXECUTOR.with_borrow_mut(|executor| action(executor.as_mut().expect("a simulation runs on this thread")))
}

pub struct Execution<T> {
    pub output: T,
    pub poll_count: u64,
    /// Covers the time and the task of every poll, and everything that was passed to [`add_to_trace`].
    pub trace_digest: u64,
}

/// Kills all processes, also after a panic, while their destructors can still use the executor.
struct ExecutorGuard;

impl Drop for ExecutorGuard {
    fn drop(&mut self) {
        (0..with_executor(|executor| executor.processes.len())).map(ProcessId).rev().for_each(kill_process);
        EXECUTOR.set(None);
    }
}

/// Runs `main` in the control process, and then kills all processes.
pub fn run_executor<T: 'static>(main: impl Future<Output = T> + 'static) -> Execution<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let run_tasks = async {
        let ready_queue = Arc::new(ReadyQueue::default());
        EXECUTOR.set(Some(Executor {
            started_at: Instant::now(),
            processes: Vec::new(),
            tasks: BTreeMap::new(),
            task_count: 0,
            ready_queue: ready_queue.clone(),
            current_process: CONTROL_PROCESS,
            stall_probability: 0.0,
            trace_hasher: DefaultHasher::new(),
            poll_count: 0,
        }));
        let _guard = ExecutorGuard;
        let mut output = run_in_process(create_process("control"), main).boxed_local();
        let output = poll_fn(|context| {
            let mut poll_count = 0;
            while let Some(task_id) = take_random_task(&ready_queue) {
                poll_task(task_id);
                poll_count += 1;
                assert!(poll_count < MAX_POLLS_PER_INSTANT, "the tasks do not let time advance");
            }
            ready_queue.executor_waker.register(context.waker());
            output.poll_unpin(context)
        });
        let output = output.await.expect("the control process is never killed");
        with_executor(|executor| Execution {
            output,
            poll_count: executor.poll_count,
            trace_digest: executor.trace_hasher.finish(),
        })
    };
    runtime.expect("a runtime without I/O starts").block_on(tokio::task::unconstrained(run_tasks))
}

fn take_random_task(ready_queue: &ReadyQueue) -> Option<TaskId> {
    let mut tasks = ready_queue.tasks.lock();
    let task_count = tasks.len();
    (task_count > 0).then(|| tasks.remove(sample_range(0..task_count)))
}

fn poll_task(task_id @ (process, _): TaskId) {
    let now = Instant::now();
    let take_task = |executor: &mut Executor| {
        let mut task = executor.tasks.remove(&task_id)?;
        if process != CONTROL_PROCESS && sample_bool(executor.stall_probability) {
            task.stalled_until = now + sample_duration(MAX_STALL_TIME);
        }
        task.stalled_until = task.stalled_until.max(executor.processes[process.0].paused_until);
        (task_id, now - executor.started_at).hash(&mut executor.trace_hasher);
        executor.current_process = process;
        executor.poll_count += 1;
        Some(task)
    };
    let Some(mut task) = with_executor(take_task) else { return };
    if now < task.stalled_until {
        let waker = task.waker.clone();
        spawn_task(CONTROL_PROCESS, sleep_until(task.stalled_until).map(|()| waker.wake()));
    } else if task.future.poll_unpin(&mut Context::from_waker(&task.waker)) == Poll::Ready(()) {
        return;
    }
    with_executor(|executor| executor.tasks.insert(task_id, task));
}

pub fn create_process(name: &'static str) -> ProcessId {
    with_executor(|executor| {
        executor.processes.push(Process { name, is_alive: true, paused_until: Instant::now() });
        ProcessId(executor.processes.len() - 1)
    })
}

/// Drops `future` if the process was killed.
pub fn spawn_task(process: ProcessId, future: impl Future<Output = ()> + 'static) {
    if is_process_alive(process) {
        with_executor(|executor| {
            executor.task_count += 1;
            let task_id = (process, executor.task_count);
            let waker = Waker::from(Arc::new(TaskWaker(task_id, executor.ready_queue.clone())));
            waker.wake_by_ref();
            let task = Task { future: future.boxed_local(), waker, stalled_until: executor.started_at };
            executor.tasks.insert(task_id, task);
        });
    }
}

/// Starts `future` at once. The result is `None` if the process is killed first.
pub fn run_in_process<T: 'static>(
    process: ProcessId,
    future: impl Future<Output = T> + 'static,
) -> impl Future<Output = Option<T>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    spawn_task(process, async { _ = sender.send(future.await) });
    receiver.map(Result::ok)
}

/// Drops the tasks of another process than the current one, newest first.
pub fn kill_process(process: ProcessId) {
    let (tasks, caller): (Vec<_>, _) = with_executor(|executor| {
        executor.processes[process.0].is_alive = false;
        let tasks = executor.tasks.extract_if((process, 0)..=(process, u64::MAX), |_, _| true);
        (tasks.collect(), std::mem::replace(&mut executor.current_process, process))
    });
    tasks.into_iter().rev().for_each(drop);
    with_executor(|executor| executor.current_process = caller);
}

pub fn pause_process(process: ProcessId, duration: Duration) {
    with_executor(|executor| executor.processes[process.0].paused_until = Instant::now() + duration);
}

pub fn is_process_alive(process: ProcessId) -> bool {
    with_executor(|executor| executor.processes[process.0].is_alive)
}

pub fn get_current_process() -> ProcessId {
    with_executor(|executor| executor.current_process)
}

pub fn get_process_name(process: ProcessId) -> &'static str {
    with_executor(|executor| executor.processes[process.0].name)
}

/// Sets the probability that a task of a node is delayed instead of polled, like a thread without a core.
pub fn set_stall_probability(probability: f64) {
    with_executor(|executor| executor.stall_probability = probability);
}

pub fn get_elapsed_time() -> Duration {
    with_executor(|executor| executor.started_at.elapsed())
}

pub fn add_to_trace(value: impl Hash) {
    with_executor(|executor| value.hash(&mut executor.trace_hasher));
}
