//! Divides units of anything that requests hold, such as threads or bytes in flight, among flows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::phases::{Phase, start_phase};
use crate::refusal::{MAX_QUEUE_DELAY, check_queue_delay};
use crate::{Flow, Refusal};

/// A flow may hold this many times the units that it leaves free. One flow thus gets 4/5 of the capacity, two get
/// 4/9 each, and a further one finds free units without waiting for theirs.
const MAX_HELD_PER_FREE: usize = 4;
/// Bounds the wait of a request that the queue has accepted.
const WAIT_TIMEOUT: Duration = MAX_QUEUE_DELAY.saturating_mul(10);

/// Serves the flow that holds the fewest units first, and each flow in order of arrival.
#[derive(Clone)]
pub struct FairSemaphore(Arc<Shared>);

struct Shared {
    resource: &'static str,
    capacity: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    free_count: usize,
    /// The flows that hold units or wait for them.
    flows: HashMap<Flow, FlowState>,
    /// The held units and the first ticket of each flow that waits.
    order: BTreeSet<(usize, u64, Flow)>,
    next_ticket: u64,
}

#[derive(Default)]
struct FlowState {
    held_count: usize,
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    unit_count: usize,
    arrived_at: Instant,
    /// Its drop signals the grant.
    _sender: oneshot::Sender<()>,
}

/// Releases its units when it is dropped.
pub struct Permit {
    semaphore: Arc<Shared>,
    flow: Flow,
    unit_count: usize,
    /// Identifies its waiter until the grant.
    ticket: u64,
}

impl FlowState {
    fn can_take(&self, unit_count: usize, free_count: usize) -> bool {
        free_count.checked_sub(unit_count).is_some_and(|remaining_count| {
            self.held_count == 0 || self.held_count + unit_count <= MAX_HELD_PER_FREE * remaining_count
        })
    }
}

impl State {
    /// `update` also gets the number of free units, which follows the flow's `held_count`.
    fn update_flow<T>(&mut self, flow: Flow, update: impl FnOnce(&mut FlowState, usize) -> T) -> T {
        let state = self.flows.entry(flow).or_default();
        let get_key = |state: &FlowState| Some((state.held_count, *state.waiters.first_key_value()?.0, flow));
        let (old_key, old_count) = (get_key(state), state.held_count);
        let result = update(state, self.free_count);
        self.free_count = self.free_count + old_count - state.held_count;
        old_key.map(|key| self.order.remove(&key));
        self.order.extend(get_key(state));
        if state.held_count == 0 && state.waiters.is_empty() {
            self.flows.remove(&flow);
        }
        result
    }

    fn grant_waiters(&mut self) {
        let grant_first = |state: &mut FlowState, free_count| {
            let unit_count = state.waiters.first_key_value()?.1.unit_count;
            state.can_take(unit_count, free_count).then(|| {
                state.held_count += unit_count;
                state.waiters.pop_first()
            })
        };
        while let Some(&(_, _, flow)) = self.order.first()
            && self.update_flow(flow, grant_first).is_some()
        {}
    }
}

impl FairSemaphore {
    /// `resource` names the units in refusals.
    pub fn new(resource: &'static str, capacity: usize) -> Self {
        let state = Mutex::new(State { free_count: capacity, ..State::default() });
        Self(Arc::new(Shared { resource, capacity, state }))
    }

    /// Returns the permit, and the signal of its grant if it must wait.
    fn request_permit(
        &self,
        flow: Flow,
        unit_count: usize,
        may_wait: bool,
    ) -> Result<(Permit, Option<oneshot::Receiver<()>>), Refusal> {
        let (unit_count, resource) = (unit_count.min(self.0.capacity), self.0.resource);
        let mut state = self.0.state.lock();
        state.next_ticket += 1;
        let (ticket, first_held_count) = (state.next_ticket, state.order.first().map(|key| key.0));
        let receiver = state.update_flow(flow, |state, free_count| {
            let is_first = first_held_count.is_none_or(|held_count| state.held_count < held_count);
            if is_first && state.can_take(unit_count, free_count) {
                state.held_count += unit_count;
                return Ok(None);
            } else if !may_wait {
                return Err(Refusal::Share { resource });
            } else if let Some((_, oldest)) = state.waiters.first_key_value() {
                check_queue_delay(oldest.arrived_at.elapsed(), resource)?;
            }
            let (_sender, receiver) = oneshot::channel();
            state.waiters.insert(ticket, Waiter { unit_count, arrived_at: Instant::now(), _sender });
            Ok(Some(receiver))
        })?;
        Ok((Permit { semaphore: self.0.clone(), flow, unit_count, ticket }, receiver))
    }

    /// For units that are held for so long that a wait would not help.
    pub fn try_acquire_permit(&self, flow: Flow, unit_count: usize) -> Result<Permit, Refusal> {
        self.request_permit(flow, unit_count, false).map(|(permit, _)| permit)
    }

    /// A `unit_count` above the capacity takes the whole capacity.
    pub async fn acquire_permit(&self, flow: Flow, unit_count: usize) -> Result<Permit, Refusal> {
        let _timer = start_phase(Phase::Queue);
        let (permit, receiver) = self.request_permit(flow, unit_count, true)?;
        if let Some(receiver) = receiver
            && tokio::time::timeout(WAIT_TIMEOUT, receiver).await.is_err()
        {
            return Err(Refusal::QueueDelay { resource: self.0.resource, delay: WAIT_TIMEOUT });
        }
        Ok(permit)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.semaphore.state.lock();
        state.update_flow(self.flow, |state, _| {
            if state.waiters.remove(&self.ticket).is_none() {
                state.held_count -= self.unit_count;
            }
        });
        state.grant_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;
    use crate::RequestClass;

    fn create_flow(name: &str) -> Flow {
        Flow::new(name, RequestClass::Read)
    }

    fn take_share(semaphore: &FairSemaphore, name: &str, unit_count: usize) -> Vec<Permit> {
        std::iter::from_fn(|| semaphore.try_acquire_permit(create_flow(name), unit_count).ok()).collect()
    }

    #[test]
    fn leaves_units_for_further_flows() {
        let semaphore = FairSemaphore::new("bytes", 1000);
        let shares = [("a", 100), ("b", 1), ("c", 1)].map(|(name, size)| take_share(&semaphore, name, size));
        assert_eq!(shares.each_ref().map(Vec::len), [8, 160, 32]);
        drop(shares);
        assert_eq!(take_share(&semaphore, "a", 5000).len(), 1);
        assert!(semaphore.0.state.lock().flows.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn equalizes_the_shares_of_waiting_flows() {
        let semaphore = FairSemaphore::new("threads", 90);
        let mut permits = take_share(&semaphore, "a", 1);
        let mut waiters = ["a", "b"].map(|name| {
            let acquire_permit = |_| Box::pin(semaphore.acquire_permit(create_flow(name), 1).fuse());
            (0..100).map(acquire_permit).collect::<Vec<_>>()
        });
        let mut poll_waiters = || {
            waiters
                .each_mut()
                .map(|waiters| waiters.iter_mut().filter_map(FutureExt::now_or_never).collect::<Vec<_>>())
        };
        let first_grants = poll_waiters();
        assert_eq!((permits.len(), first_grants.each_ref().map(Vec::len)), (72, [0, 14]));
        permits.clear();
        assert_eq!(poll_waiters().map(|grants| grants.len()), [40, 26]);
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_only_the_flow_whose_request_is_overdue() {
        let (semaphore, flow) = (FairSemaphore::new("threads", 5), create_flow("busy"));
        let permits = take_share(&semaphore, "busy", 1);
        let mut overdue_request = pin!(semaphore.acquire_permit(flow, 1));
        assert!(tokio::time::timeout(MAX_QUEUE_DELAY, &mut overdue_request).await.is_err());
        let refusal = semaphore.acquire_permit(flow, 1).now_or_never().unwrap().err().unwrap();
        assert_eq!(refusal.to_string(), "requests of this repository have waited 500ms for threads");
        assert_eq!(take_share(&semaphore, "light", 1).len(), 1);
        assert_eq!(
            overdue_request.await.err(),
            Some(Refusal::QueueDelay { resource: "threads", delay: WAIT_TIMEOUT })
        );
        drop(permits);
        assert_eq!(take_share(&semaphore, "busy", 1).len(), 4);
    }
}
