//! A task of a [`FairExecutor`](super::FairExecutor), and the functions through which it declares its flow.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use parking_lot::Mutex;

use super::{Shared, TIME_SLICE};
use crate::refusal::check_queue_delay;
use crate::{Flow, Refusal};

pub(super) type TaskFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

thread_local! {
    /// The task that this thread polls, and the start of that poll.
    static CURRENT_TASK: RefCell<Option<(Arc<Task>, Instant)>> = const { RefCell::new(None) };
}

pub(super) struct Task {
    executor: Arc<Shared>,
    /// `None` once it has completed.
    future: Mutex<Option<TaskFuture>>,
    /// That of its latest request, which pays for its polls.
    flow: Mutex<Option<Flow>>,
    /// The number of [`FlowGuard`]s. Without one, the task is unclassified.
    guard_count: AtomicUsize,
    /// Whether a wakeup has queued it.
    is_woken: AtomicBool,
    /// Whether it is among the waiting tasks of its flow.
    is_waiting: AtomicBool,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, AcqRel) {
            let flow = self.get_flow().filter(|_| self.guard_count.load(Relaxed) > 0);
            self.executor.update_queue(|queue| match flow {
                Some(flow) => queue.push_started(flow, self.clone()),
                None => queue.push_unclassified(self.clone()),
            });
        }
    }
}

impl Task {
    pub fn new(executor: Arc<Shared>, future: TaskFuture) -> Arc<Self> {
        let (flow, guard_count, is_woken, is_waiting) = Default::default();
        Arc::new(Self { executor, future: Mutex::new(Some(future)), flow, guard_count, is_woken, is_waiting })
    }

    pub fn get_flow(&self) -> Option<Flow> {
        *self.flow.lock()
    }

    /// `ends_wait` tells whether the task was taken from the waiting ones, instead of the woken ones.
    pub fn poll_future(self: &Arc<Self>, ends_wait: bool, now: Instant) {
        // The read of `is_woken` makes the work that preceded each wakeup visible.
        if ends_wait { &self.is_waiting } else { &self.is_woken }.swap(false, AcqRel);
        let (waker, mut future) = (Waker::from(self.clone()), self.future.lock());
        CURRENT_TASK.set(Some((self.clone(), now)));
        future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        CURRENT_TASK.set(None);
    }
}

/// While it exists, its task is woken in the queue of its flow.
pub struct FlowGuard(Arc<Task>);

impl Drop for FlowGuard {
    fn drop(&mut self) {
        self.0.guard_count.fetch_sub(1, Relaxed);
    }
}

/// Keeps the current task in the flow of its latest request. Returns `None` outside an executor.
pub fn hold_flow() -> Option<FlowGuard> {
    let task = CURRENT_TASK.with_borrow(|current| Some(current.as_ref()?.0.clone()))?;
    task.guard_count.fetch_add(1, Relaxed);
    Some(FlowGuard(task))
}

/// Returns whether the current task has a [`FlowGuard`].
pub fn is_flow_held() -> bool {
    CURRENT_TASK
        .with_borrow(|current| current.as_ref().is_some_and(|(task, _)| task.guard_count.load(Relaxed) > 0))
}

/// Returns the flow of the current task's latest request.
pub fn get_current_flow() -> Flow {
    CURRENT_TASK.with_borrow(|current| current.as_ref()?.0.get_flow()).unwrap_or_default()
}

/// Continues the current task's request in `flow`. A long request would delay the start of each later one of its own.
pub fn switch_flow(flow: Flow) {
    CURRENT_TASK.with_borrow(|current| current.iter().for_each(|(task, _)| *task.flow.lock() = Some(flow)));
}

/// Starts a request of the current task, at once unless `flow` is ahead of the other ready ones.
///
/// A task has one request at a time. Its future must poll this one whenever it is polled.
pub async fn enter_flow(flow: Flow) -> Result<Option<FlowGuard>, Refusal> {
    let Some(guard) = hold_flow() else { return Ok(None) };
    let task = &guard.0;
    *task.flow.lock() = Some(flow);
    task.executor.update_queue(|queue| {
        check_queue_delay(queue.get_delay(flow), "a thread")?;
        if flow.is_read() {
            queue.read_shedder.admit_read(queue.get_shared_delay())?;
        }
        if !queue.admit_request(flow) && !task.is_waiting.swap(true, Relaxed) {
            queue.push_waiting(flow, task.clone());
        }
        Ok(())
    })?;
    poll_fn(|_| if task.is_waiting.load(Relaxed) { Poll::Pending } else { Poll::Ready(()) }).await;
    Ok(Some(guard))
}

/// Yields if the current poll has used its time slice.
pub fn poll_time_slice(context: &Context<'_>) -> Poll<()> {
    if CURRENT_TASK
        .with_borrow(|current| current.as_ref().is_some_and(|(_, start)| start.elapsed() > TIME_SLICE))
    {
        let _guard = hold_flow();
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    Poll::Ready(())
}
