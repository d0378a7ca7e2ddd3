//! Start-time fair queueing of tasks, without I/O or a clock of its own.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;

use super::TIME_SLICE;
use crate::Flow;
use crate::refusal::ReadShedder;

/// A flow has a backlog while its oldest new request has waited this long.
const BACKLOG_DELAY: Duration = Duration::from_millis(5);
/// A flow without a backlog counts as active for this long after a request.
const ACTIVITY_TIME: Duration = Duration::from_millis(250);
/// With fewer flows, a long delay comes from a burst or a few long polls, which refusals would not shorten.
const MIN_SHARING_FLOW_COUNT: usize = 128;

/// Why a task is to be polled.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Entry<T> {
    /// A request of its flow can continue.
    Started(T),
    /// Its new request may start.
    Waiting(T),
}

struct FlowState<T> {
    /// The virtual time up to which the flow has been served.
    finish_time: Duration,
    /// Both have the `clock` of each arrival.
    started: VecDeque<(Duration, T)>,
    waiting: VecDeque<(Duration, T)>,
    /// Whether it is in `suspended_flows` instead of `order`.
    is_suspended: bool,
}

pub(super) struct RunQueue<T> {
    /// The tasks without a request, with the `clock` of each arrival.
    unclassified: VecDeque<(Duration, T)>,
    /// The flows that have tasks, or have been served beyond `virtual_time`.
    flows: HashMap<Flow, FlowState<T>>,
    /// Each of `flows` that is not suspended, with at most its `finish_time`.
    order: BinaryHeap<Reverse<(Duration, Flow)>>,
    /// The `finish_time` of the least served flow.
    virtual_time: Duration,
    /// The sum of all charges and pauses. Queue delays use it, so that a pause of the process is not taken for overload.
    clock: Duration,
    length: usize,
    waiting_count: usize,
    /// The wait of the latest task that left its flow empty.
    light_flow_delay: Duration,
    pub read_shedder: ReadShedder,
    /// Until this `clock`, flows with a backlog start no request while another flow is active.
    pause_end: Duration,
    /// The `clock` until which a flow without a backlog is active.
    activity_end: Duration,
    /// May also have flows that have been resumed.
    suspended_flows: Vec<Flow>,
}

impl<T> RunQueue<T> {
    pub fn new() -> Self {
        let (unclassified, flows, order, virtual_time, clock, length) = Default::default();
        let (light_flow_delay, waiting_count, pause_end, activity_end, suspended_flows) = Default::default();
        Self {
            unclassified,
            flows,
            order,
            virtual_time,
            clock,
            length,
            waiting_count,
            light_flow_delay,
            read_shedder: ReadShedder::default(),
            pause_end,
            activity_end,
            suspended_flows,
        }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    fn get_state(&mut self, flow: Flow) -> &mut FlowState<T> {
        self.flows.entry(flow).or_insert_with(|| {
            self.order.push(Reverse((self.virtual_time, flow)));
            FlowState {
                finish_time: self.virtual_time,
                started: VecDeque::new(),
                waiting: VecDeque::new(),
                is_suspended: false,
            }
        })
    }

    fn resume_flow(&mut self, flow: Flow) {
        if let Some(state) = self.flows.get_mut(&flow).filter(|state| state.is_suspended) {
            (state.is_suspended, state.finish_time) = (false, state.finish_time.max(self.virtual_time));
            self.order.push(Reverse((state.finish_time, flow)));
        }
    }

    /// Returns whether [`Self::start_pause`] could delay a request.
    pub fn can_start_pause(&self) -> bool {
        (self.pause_end..self.activity_end).contains(&self.clock) && self.waiting_count > 0
    }

    /// A pause is never extended, so the backlogs run between any two.
    pub fn start_pause(&mut self, time: Duration) {
        if self.can_start_pause() {
            self.pause_end = self.clock + time;
        }
    }

    /// Returns the time until a task can run: zero if one is ready, and `None` without any.
    pub fn get_idle_time(&self) -> Option<Duration> {
        let is_paused = self.unclassified.is_empty() && self.order.is_empty();
        (self.length > 0).then(|| if is_paused { self.get_remaining_pause() } else { Duration::ZERO })
    }

    fn get_remaining_pause(&self) -> Duration {
        self.pause_end.min(self.activity_end).saturating_sub(self.clock)
    }

    pub fn push_unclassified(&mut self, task: T) {
        self.length += 1;
        self.unclassified.push_back((self.clock, task));
    }

    pub fn push_started(&mut self, flow: Flow, task: T) {
        self.length += 1;
        let clock = self.clock;
        self.get_state(flow).started.push_back((clock, task));
        self.resume_flow(flow);
    }

    pub fn push_waiting(&mut self, flow: Flow, task: T) {
        self.length += 1;
        self.waiting_count += 1;
        let clock = self.clock;
        self.get_state(flow).waiting.push_back((clock, task));
    }

    /// Returns whether a new request may start without waiting.
    pub fn admit_request(&mut self, flow: Flow) -> bool {
        let state = self.flows.get(&flow);
        let has_waiters = state.is_some_and(|state| !state.waiting.is_empty());
        if !has_waiters && self.waiting_count > 0 {
            self.activity_end = self.clock + ACTIVITY_TIME;
        }
        self.length == 0
            || !has_waiters && state.is_none_or(|state| state.finish_time <= self.virtual_time + TIME_SLICE)
    }

    /// Returns the longest wait of a request that is, or may be, one of `flow`.
    pub fn get_delay(&self, flow: Flow) -> Duration {
        let oldest_tasks =
            [self.flows.get(&flow).and_then(|state| state.waiting.front()), self.unclassified.front()];
        oldest_tasks.into_iter().flatten().map(|(arrival, _)| self.clock - *arrival).max().unwrap_or_default()
    }

    /// Returns the delay that even a flow with a single request has, because of the number of flows.
    pub fn get_shared_delay(&self) -> Duration {
        if self.flows.len() < MIN_SHARING_FLOW_COUNT {
            return Duration::ZERO;
        }
        self.unclassified
            .front()
            .map(|(arrival, _)| self.clock - *arrival)
            .unwrap_or_default()
            .max(self.light_flow_delay)
    }

    pub fn pop_unclassified(&mut self) -> Option<T> {
        let (_, task) = self.unclassified.pop_front()?;
        self.length -= 1;
        Some(task)
    }

    /// Returns a task of the least served flow, which continues its started requests before it starts another.
    pub fn pop_classified(&mut self) -> Option<Entry<T>> {
        // The loop would forget all charges, although the next unclassified tasks probably belong to these flows.
        if self.length == self.unclassified.len() && self.flows.len() < self.length {
            return None;
        }
        let is_paused = !self.get_remaining_pause().is_zero();
        while let Some(flow) = self.suspended_flows.pop_if(|_| !is_paused) {
            self.resume_flow(flow);
        }
        loop {
            let mut first = self.order.peek_mut()?;
            let Reverse((time, flow)) = *first;
            let state = self.flows.get_mut(&flow).expect("each flow in `order` has a state");
            if time < state.finish_time {
                first.0.0 = state.finish_time;
                continue;
            }
            self.virtual_time = time;
            let arrival = state.waiting.front().map(|(arrival, _)| *arrival);
            if let Some((woken_at, task)) = state.started.pop_front() {
                self.length -= 1;
                if self.length == self.unclassified.len() + self.waiting_count {
                    self.light_flow_delay = Duration::ZERO;
                } else if state.started.is_empty() && arrival.is_none() {
                    self.light_flow_delay = self.clock - woken_at;
                }
                return Some(Entry::Started(task));
            } else if is_paused && arrival.is_some_and(|arrival| self.clock - arrival >= BACKLOG_DELAY) {
                state.is_suspended = true;
                self.suspended_flows.push(flow);
            } else if let Some((_, task)) = state.waiting.pop_front() {
                (self.length, self.waiting_count) = (self.length - 1, self.waiting_count - 1);
                return Some(Entry::Waiting(task));
            } else {
                self.flows.remove(&flow);
            }
            PeekMut::pop(first);
        }
    }

    pub fn charge_time(&mut self, flow: Option<Flow>, time: Duration) {
        self.clock += time;
        if let Some(flow) = flow {
            self.get_state(flow).finish_time += time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RequestClass;

    fn create_flows<const COUNT: usize>() -> [Flow; COUNT] {
        std::array::from_fn(|index| Flow::new(index, RequestClass::Read))
    }

    #[test]
    fn divides_the_time_equally_whatever_the_cost_and_number_of_requests() {
        let (mut queue, flows) = (RunQueue::new(), create_flows::<3>());
        let (costs, mut totals) = ([10, 300, 2000].map(Duration::from_micros), [Duration::ZERO; 3]);
        for (index, backlog) in [5000, 1, 20].into_iter().enumerate() {
            (0..backlog).for_each(|_| queue.push_waiting(flows[index], index));
        }
        for _ in 0..50_000 {
            let Some(Entry::Waiting(index)) = queue.pop_classified() else { panic!("a task is lost") };
            queue.charge_time(Some(flows[index]), costs[index]);
            queue.push_waiting(flows[index], index);
            totals[index] += costs[index];
            assert!(totals.iter().all(|total| total.abs_diff(totals[0]) <= costs[2]), "totals={totals:?}");
        }
    }

    #[test]
    fn pauses_only_the_new_requests_of_a_backlog_beside_an_active_flow() {
        let (mut queue, [busy, light]) = (RunQueue::new(), create_flows());
        let pause = 2 * BACKLOG_DELAY;
        (0..4).for_each(|index| queue.push_waiting(busy, index));
        queue.charge_time(Some(busy), BACKLOG_DELAY);
        queue.start_pause(pause);
        assert_eq!(queue.pop_classified(), Some(Entry::Waiting(0)));

        assert!(queue.admit_request(light));
        queue.start_pause(pause);
        queue.start_pause(2 * pause);
        assert_eq!((queue.pop_classified(), queue.get_idle_time()), (None, Some(pause)));
        queue.push_started(busy, 4);
        queue.push_waiting(light, 5);
        assert_eq!(queue.get_idle_time(), Some(Duration::ZERO));
        let entries: Vec<_> = std::iter::from_fn(|| queue.pop_classified()).collect();
        assert!(
            entries.len() == 2
                && entries.contains(&Entry::Started(4))
                && entries.contains(&Entry::Waiting(5))
        );

        queue.charge_time(None, pause);
        assert_eq!(queue.pop_classified(), Some(Entry::Waiting(1)));
        queue.start_pause(2 * ACTIVITY_TIME);
        assert_eq!(queue.pop_classified(), None);
        queue.charge_time(None, ACTIVITY_TIME);
        assert_eq!(queue.pop_classified(), Some(Entry::Waiting(2)));
    }

    #[test]
    fn reports_a_shared_delay_only_while_many_flows_wait() {
        const TASK_COUNT: usize = 4 * MIN_SHARING_FLOW_COUNT;
        for (flow_count, expected) in
            [(TASK_COUNT, 99 * TIME_SLICE), (MIN_SHARING_FLOW_COUNT - 1, Duration::ZERO)]
        {
            let (mut queue, flows) = (RunQueue::new(), create_flows::<TASK_COUNT>());
            flows[..flow_count]
                .iter()
                .cycle()
                .take(TASK_COUNT)
                .for_each(|flow| queue.push_started(*flow, *flow));
            for served_count in 1..=TASK_COUNT {
                let Some(Entry::Started(flow)) = queue.pop_classified() else { panic!("a task is lost") };
                queue.charge_time(Some(flow), TIME_SLICE);
                if served_count == 100 {
                    assert_eq!(queue.get_shared_delay(), expected, "flow_count={flow_count}");
                }
            }
            assert_eq!(queue.get_shared_delay(), Duration::ZERO, "flow_count={flow_count}");
        }
    }

    #[test]
    fn keeps_a_backlog_and_its_delay_within_its_flow() {
        let (mut queue, [busy, light]) = (RunQueue::new(), create_flows());
        (0..3).for_each(|index| queue.push_waiting(busy, index));
        queue.push_started(busy, 3);
        assert_eq!(queue.pop_classified(), Some(Entry::Started(3)));
        queue.charge_time(Some(busy), 5 * TIME_SLICE);
        assert_eq!([busy, light].map(|flow| queue.admit_request(flow)), [false, true]);
        assert_eq!([busy, light].map(|flow| queue.get_delay(flow)), [5 * TIME_SLICE, Duration::ZERO]);
        queue.push_started(light, 4);
        let expected = [Entry::Started(4), Entry::Waiting(0), Entry::Waiting(1), Entry::Waiting(2)];
        assert_eq!(std::iter::from_fn(|| queue.pop_classified()).collect::<Vec<_>>(), expected);
        assert!(queue.flows.is_empty() && queue.get_length() == 0);
    }
}
