//! Polls the tasks of one thread so that each flow gets the same measured time.
//!
//! A task is unclassified until it has read a request and called [`enter_flow`]. Unclassified tasks take precedence.
//! A backlog therefore collects in the queue of its own flow, even if its connections also carry other requests.
//!
//! A backlog would still saturate the cores, and every other request would wait for one at each thread that it
//! passes. So while another flow is active, the time that this thread loses to others pauses the backlogs.

mod queue;
mod task;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Sleep, sleep};

use self::queue::{Entry, RunQueue};
pub use self::task::{
    FlowGuard, enter_flow, get_current_flow, hold_flow, is_flow_held, poll_time_slice, switch_flow,
};
use self::task::{Task, TaskFuture};

/// The executor lets its runtime look for new events after this time. That costs about 1 µs.
const TIME_SLICE: Duration = Duration::from_micros(200);
/// Unclassified tasks get at most this many times the time of the flows, so that refusals cannot take all of it.
const UNCLASSIFIED_WEIGHT: u32 = 4;
/// A longer poll was mostly a preemption or a pause of the process.
const MAX_CHARGE: Duration = Duration::from_millis(10);
/// A wait for a core or a disk pauses the backlogs for this many times as long. They keep a fifth of their rate.
const PAUSE_FACTOR: u32 = 4;
/// The period over which the utilization is measured.
const UTILIZATION_WINDOW: Duration = Duration::from_millis(20);
/// This many queued tasks count as much load as a full utilization.
const FULL_QUEUE_LENGTH: f32 = 64.0;

/// A handle of an executor. It runs as one task of a tokio runtime, whose other tasks thus take precedence.
#[derive(Clone)]
pub struct FairExecutor(Arc<Shared>);

type TaskSelector = fn(&mut RunQueue<Arc<Task>>) -> Option<Entry<Arc<Task>>>;

struct Shared(Mutex<State>);

struct State {
    queue: RunQueue<Arc<Task>>,
    /// Set while the executor is idle.
    waker: Option<Waker>,
    window_start: Instant,
    busy_time: Duration,
    /// Of the previous window.
    utilization: f32,
}

impl Shared {
    fn update_queue<T>(&self, update: impl FnOnce(&mut RunQueue<Arc<Task>>) -> T) -> T {
        let mut state = self.0.lock();
        let (result, waker) = (update(&mut state.queue), state.waker.take());
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
        result
    }
}

impl State {
    fn update_utilization(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.window_start);
        if elapsed >= UTILIZATION_WINDOW {
            self.utilization = std::mem::take(&mut self.busy_time).div_duration_f32(elapsed);
            self.window_start = now;
        }
    }
}

impl FairExecutor {
    /// Starts an executor on `runtime`.
    pub fn start_executor(runtime: &tokio::runtime::Handle) -> Self {
        let (waker, busy_time, utilization) = Default::default();
        let state =
            State { queue: RunQueue::new(), waker, window_start: Instant::now(), busy_time, utilization };
        let executor = Self(Arc::new(Shared(Mutex::new(state))));
        runtime.spawn(executor.clone().run_tasks());
        executor
    }

    pub fn spawn_task(&self, future: TaskFuture) {
        Waker::from(Task::new(self.0.clone(), future)).wake();
    }

    /// Returns the recent utilization, from 0 to 1, plus a measure of the queue's length.
    pub fn measure_load(&self) -> f32 {
        let (now, mut state) = (Instant::now(), self.0.0.lock());
        state.update_utilization(now);
        state.utilization + state.queue.get_length() as f32 / FULL_QUEUE_LENGTH
    }

    /// The time of a pause counts as queue delay.
    async fn wait_for_tasks(&self) {
        let mut pause: Option<(Instant, Pin<Box<Sleep>>)> = None;
        poll_fn(|context| {
            let mut state = self.0.0.lock();
            if let Some((started_at, _)) = pause.take() {
                state.queue.charge_time(None, MAX_CHARGE.min(started_at.elapsed()));
            }
            let idle_time = state.queue.get_idle_time();
            if idle_time == Some(Duration::ZERO) {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            drop(state);
            pause = idle_time.map(|time| (Instant::now(), Box::pin(sleep(time.min(MAX_CHARGE)))));
            if pause.as_mut().is_some_and(|(_, timer)| timer.as_mut().poll(context).is_ready()) {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await;
    }

    async fn run_tasks(self) {
        // The time that unclassified tasks may still take before the flows get a slice.
        let (mut unclassified_credit, mut time_since_yield) = (Duration::ZERO, Duration::ZERO);
        let mut lost_time = Duration::ZERO;
        loop {
            self.wait_for_tasks().await;
            let mut time = Duration::ZERO;
            if !unclassified_credit.is_zero() {
                time = self.run_slice(|queue| queue.pop_unclassified().map(Entry::Started), &mut lost_time);
                unclassified_credit = unclassified_credit.saturating_sub(time);
            }
            if time < TIME_SLICE {
                let flow_time = self.run_slice(RunQueue::pop_classified, &mut lost_time);
                if !lost_time.is_zero() {
                    let pause = PAUSE_FACTOR * std::mem::take(&mut lost_time).min(MAX_CHARGE);
                    self.0.0.lock().queue.start_pause(pause);
                }
                unclassified_credit = UNCLASSIFIED_WEIGHT * flow_time.max(TIME_SLICE);
                time += flow_time;
            }
            time_since_yield += time;
            if time_since_yield >= TIME_SLICE || !has_budget_remaining() {
                time_since_yield = Duration::ZERO;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the time that it has taken. If flows compete, it adds the part without a core to `lost_time`.
    fn run_slice(&self, pop_task: TaskSelector, lost_time: &mut Duration) -> Duration {
        let mut state = self.0.0.lock();
        let is_competing = state.queue.can_start_pause();
        let mut next_entry = has_budget_remaining().then(|| pop_task(&mut state.queue)).flatten();
        drop(state);
        if next_entry.is_none() {
            return Duration::ZERO;
        }
        let start_cpu_time = is_competing.then(read_cpu_time);
        let started_at = Instant::now();
        let mut now = started_at;
        while let Some(entry) = next_entry.take() {
            let (Entry::Started(task) | Entry::Waiting(task)) = &entry;
            task.poll_future(matches!(entry, Entry::Waiting(_)), now);
            let poll_start = std::mem::replace(&mut now, Instant::now());
            let (flow, mut state) = (task.get_flow(), self.0.0.lock());
            state.queue.charge_time(flow, MAX_CHARGE.min(now - poll_start));
            state.busy_time += now - poll_start;
            state.update_utilization(now);
            if now - started_at < TIME_SLICE && has_budget_remaining() {
                next_entry = pop_task(&mut state.queue);
            }
        }
        if let Some(start_cpu_time) = start_cpu_time {
            *lost_time += (now - started_at).saturating_sub(read_cpu_time() - start_cpu_time);
        }
        now - started_at
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;
    use crate::refusal::MAX_QUEUE_DELAY;
    use crate::{Flow, RequestClass};

    /// Each request takes `MAX_CHARGE`, so the order does not depend on the machine's speed.
    #[tokio::test]
    async fn serves_a_flow_beside_the_backlog_of_another_and_refuses_only_that() {
        let executor = FairExecutor::start_executor(&tokio::runtime::Handle::current());
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let send_request = |name: &'static str| {
            let sender = sender.clone();
            executor.spawn_task(Box::pin(async move {
                let result = enter_flow(Flow::new(name, RequestClass::Read)).await;
                if result.is_ok() {
                    std::thread::sleep(MAX_CHARGE);
                }
                sender.send((name, result.is_ok())).unwrap();
            }));
        };
        let overdue_count = MAX_QUEUE_DELAY.div_duration_f32(MAX_CHARGE) as usize + 1;
        (0..2 * overdue_count).for_each(|_| send_request("busy"));
        for _ in 0..overdue_count + 4 {
            assert_eq!(receiver.recv().await, Some(("busy", true)));
        }
        assert!(executor.measure_load() > 0.5);
        send_request("busy");
        send_request("light");
        let mut results = Vec::new();
        receiver.recv_many(&mut results, usize::MAX).await;
        while results.len() < 6 {
            results.extend(receiver.recv().await);
        }
        assert!(results.contains(&("busy", false)) && results.contains(&("light", true)), "{results:?}");
    }
}
