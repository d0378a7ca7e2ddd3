//! Limits the requests of one kind that a node has in progress to those that it can complete before their timeouts.
//!
//! The limit is a minimum plus the number of successes in about the last `target_latency`. By Little's law, a
//! request then takes about that long at most, wherever the bottleneck is. The excess waits here, where it costs the
//! peers nothing, or is refused.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::{Error, Result};

/// This many requests may run however slow they are.
pub(crate) const MIN_LIMIT: usize = 64;
/// For `OVERLOAD_TIME` after a refusal, a request that finds this many waiting is refused at once.
const MAX_OVERLOADED_QUEUE_LENGTH: usize = 64;
const OVERLOAD_TIME: Duration = Duration::from_secs(1);
/// The requests are congested once this many are in progress beyond those that `CONGESTED_LATENCY` explains.
const MIN_CONGESTED_COUNT: usize = MIN_LIMIT / 2;
pub(crate) const CONGESTED_LATENCY: Duration = Duration::from_millis(100);

pub struct RequestLimit {
    /// The plural that names the requests in a refusal.
    description: &'static str,
    target_latency: Duration,
    queue_timeout: Duration,
    permits: Semaphore,
    queue_length: AtomicUsize,
    state: Mutex<LimitState>,
}

struct LimitState {
    /// The permits that are available or held.
    permit_count: usize,
    /// As of `updated_at`. It decays with the time constant `target_latency`.
    success_count: f64,
    updated_at: Instant,
    refused_at: Option<Instant>,
}

/// Counts one request as in progress until it is dropped.
pub struct RequestPermit<'a> {
    limit: &'a RequestLimit,
    permit: Option<SemaphorePermit<'a>>,
    has_succeeded: bool,
}

/// Is counted in an atomic counter until it is dropped.
pub(crate) struct CounterGuard<'a>(&'a AtomicUsize);

impl<'a> CounterGuard<'a> {
    /// Also returns the previous value of `counter`.
    pub fn increment_counter(counter: &'a AtomicUsize) -> (Self, usize) {
        (Self(counter), counter.fetch_add(1, Ordering::Relaxed))
    }
}

impl Drop for CounterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl RequestLimit {
    /// `target_latency` must be well below the timeouts of the requests.
    pub fn new(description: &'static str, target_latency: Duration, queue_timeout: Duration) -> Self {
        let state = LimitState {
            permit_count: MIN_LIMIT,
            success_count: 0.0,
            updated_at: Instant::now(),
            refused_at: None,
        };
        Self {
            description,
            target_latency,
            queue_timeout,
            permits: Semaphore::new(MIN_LIMIT),
            queue_length: AtomicUsize::new(0),
            state: Mutex::new(state),
        }
    }

    /// Adds `success_count` successes, and moves the permits toward the limit. Returns whether they still exceed it.
    fn update_limit(&self, state: &mut LimitState, success_count: f64) -> bool {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut state.updated_at, now);
        state.success_count *= (-elapsed.div_duration_f64(self.target_latency)).exp();
        state.success_count += success_count;
        let limit = MIN_LIMIT + state.success_count as usize;
        if state.permit_count < limit {
            self.permits.add_permits(limit - std::mem::replace(&mut state.permit_count, limit));
        } else if state.permit_count > limit {
            state.permit_count -= self.permits.forget_permits(state.permit_count - limit);
        }
        state.permit_count > limit
    }

    fn wrap_permit<'a>(&'a self, permit: SemaphorePermit<'a>) -> RequestPermit<'a> {
        RequestPermit { limit: self, permit: Some(permit), has_succeeded: false }
    }

    pub(crate) fn try_acquire_permit(&self) -> Option<RequestPermit<'_>> {
        let mut state = self.state.lock();
        self.update_limit(&mut state, 0.0);
        // Mostly unused permits end an overload. Otherwise the refusals of each burst would cause those of the next.
        if 4 * self.permits.available_permits() > 3 * state.permit_count {
            state.refused_at = None;
        }
        drop(state);
        self.permits.try_acquire().ok().map(|permit| self.wrap_permit(permit))
    }

    /// Returns whether many requests are in progress, and take long on average.
    pub(crate) fn is_congested(&self) -> bool {
        let state = self.state.lock();
        let explained_count = state.success_count * CONGESTED_LATENCY.div_duration_f64(self.target_latency);
        state.permit_count.saturating_sub(self.permits.available_permits())
            > MIN_CONGESTED_COUNT + explained_count as usize
    }

    /// A burst waits for up to `queue_timeout`. During a lasting overload, the queue is short.
    pub async fn acquire_permit(&self) -> Result<RequestPermit<'_>> {
        if let Some(permit) = self.try_acquire_permit() {
            return Ok(permit);
        }
        let (_guard, queue_length) = CounterGuard::increment_counter(&self.queue_length);
        if (queue_length < MAX_OVERLOADED_QUEUE_LENGTH
            || self.state.lock().refused_at.is_none_or(|time| time.elapsed() > OVERLOAD_TIME))
            && let Ok(Ok(permit)) = tokio::time::timeout(self.queue_timeout, self.permits.acquire()).await
        {
            return Ok(self.wrap_permit(permit));
        }
        self.state.lock().refused_at = Some(Instant::now());
        Err(Error::Overloaded(format!(
            "this node receives more {} than the replicas can complete",
            self.description
        )))
    }
}

impl RequestPermit<'_> {
    /// Releases the permit of a request that the replicas have answered. A dropped one does not raise the limit.
    pub fn record_success(mut self) {
        self.has_succeeded = true;
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.state.lock();
        if self.limit.update_limit(&mut state, self.has_succeeded.into())
            && let Some(permit) = self.permit.take()
        {
            state.permit_count -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures_util::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const TARGET_LATENCY: Duration = Duration::from_millis(500);

    #[derive(Debug, Default)]
    struct Counts {
        success_count: usize,
        timeout_count: usize,
        refusal_count: usize,
    }

    /// Runs clients that retry after 1 s, against a peer that also works on requests that have timed out.
    /// Returns the results of the last 10 s of 20.
    async fn run_clients(limit: &RequestLimit, client_count: usize, service_time: Duration) -> Counts {
        let (started_at, counts) = (Instant::now(), RefCell::new(Counts::default()));
        let busy_until = RefCell::new(started_at);
        let run_client = async |index: usize| {
            sleep(Duration::from_millis(index as u64 % 1000)).await;
            while started_at.elapsed() < Duration::from_secs(20) {
                let is_counted = usize::from(started_at.elapsed() >= Duration::from_secs(10));
                if let Ok(permit) = limit.acquire_permit().await {
                    let end = Instant::now().max(*busy_until.borrow()) + service_time;
                    busy_until.replace(end);
                    if tokio::time::timeout(3 * TARGET_LATENCY, sleep_until(end)).await.is_ok() {
                        permit.record_success();
                        counts.borrow_mut().success_count += is_counted;
                        continue;
                    }
                    counts.borrow_mut().timeout_count += is_counted;
                } else {
                    counts.borrow_mut().refusal_count += is_counted;
                }
                sleep(Duration::from_secs(1)).await;
            }
        };
        join_all((0..client_count).map(run_client)).await;
        counts.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_the_throughput_during_an_overload_and_refuses_nothing_after_it() {
        let limit = RequestLimit::new("requests", TARGET_LATENCY, Duration::from_secs(2));
        for (client_count, is_overloaded) in [(5000, true), (600, false)] {
            let counts = run_clients(&limit, client_count, Duration::from_millis(2)).await;
            assert!(counts.success_count >= 4500 && counts.timeout_count == 0, "counts={counts:?}");
            assert_eq!(counts.refusal_count > 0, is_overloaded, "counts={counts:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queues_frequent_bursts_again_after_an_overload() {
        let limit = RequestLimit::new("requests", TARGET_LATENCY, Duration::from_secs(2));
        for (latency, expects_refusals) in [(10, false), (2500, true), (10, false), (10, false)] {
            let run_request = async |_| {
                let Ok(permit) = limit.acquire_permit().await else { return true };
                sleep(Duration::from_millis(latency)).await;
                permit.record_success();
                false
            };
            let has_refusals = join_all((0..1000).map(run_request)).await.contains(&true);
            assert_eq!(has_refusals, expects_refusals, "latency={latency}");
            sleep(OVERLOAD_TIME / 4).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn admits_few_slow_requests_and_a_burst_of_fast_ones() {
        for (request_count, latency) in
            [(MIN_LIMIT, Duration::from_mins(1)), (20_000, Duration::from_millis(50))]
        {
            let limit = RequestLimit::new("requests", TARGET_LATENCY, Duration::from_secs(10));
            let run_request = async |_| {
                let permit = limit.acquire_permit().await.unwrap();
                sleep(latency).await;
                permit.record_success();
            };
            join_all((0..request_count).map(run_request)).await;
            sleep(20 * TARGET_LATENCY).await;
            let permits: Vec<_> = std::iter::from_fn(|| limit.try_acquire_permit()).collect();
            assert_eq!(permits.len(), MIN_LIMIT, "request_count={request_count}");
        }
    }
}
