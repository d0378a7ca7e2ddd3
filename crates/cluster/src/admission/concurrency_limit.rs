//! Limits the pushes in flight of one repository by their latency, while it competes with other repositories.
//!
//! A push passes through the cores, links and logs of a majority, so its latency shows a queue at any of them.
//! The limit moves that queue here, where it delays no other repository. See `journal/isolation.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

const MIN_LIMIT: f64 = 2.0;
/// The change of the limit per push. Half of the pushes are late at its equilibrium.
const LIMIT_STEP: f64 = 0.2;
/// A push is late if it takes this much longer than the fastest recent one. A third of it halves the delay of other
/// repositories, but also the throughput of this one.
const TOLERATED_DELAY: Duration = Duration::from_millis(9);
/// The fastest push counts for one to two such periods, so that the limit recovers after the loss of a site.
const PERIOD_LENGTH: Duration = Duration::from_secs(1);
/// The limit always allows this many pushes per second and worker thread.
const MIN_RATE_PER_WORKER: f64 = 150.0;

pub(crate) struct ConcurrencyLimit {
    permits: Semaphore,
    max_count: usize,
    min_rate: f64,
    state: Mutex<LimitState>,
}

struct LimitState {
    limit: f64,
    /// The permits that are available or held. It follows `limit` as they are released.
    permit_count: usize,
    period_start: Instant,
    /// Of the current period and the previous one.
    min_latencies: [Duration; 2],
}

pub(crate) struct LimitPermit<'a> {
    limit: &'a ConcurrencyLimit,
    permit: SemaphorePermit<'a>,
    acquired_at: Instant,
}

impl ConcurrencyLimit {
    pub fn new(max_count: usize, worker_count: usize) -> Self {
        let state = LimitState {
            limit: max_count as f64,
            permit_count: max_count,
            period_start: Instant::now(),
            min_latencies: [Duration::MAX; 2],
        };
        let min_rate = MIN_RATE_PER_WORKER * worker_count as f64;
        Self { permits: Semaphore::new(max_count), max_count, min_rate, state: Mutex::new(state) }
    }

    pub async fn acquire_permit(&self) -> LimitPermit<'_> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        LimitPermit { limit: self, permit, acquired_at: Instant::now() }
    }
}

impl LimitPermit<'_> {
    /// Releases the permit of a push that has committed at `now`. A dropped one leaves the limit unchanged.
    pub fn record_commit(self, now: Instant) {
        let ConcurrencyLimit { permits, max_count, min_rate, state } = self.limit;
        let (latency, mut state) = (now.saturating_duration_since(self.acquired_at), state.lock());
        if now >= state.period_start + PERIOD_LENGTH {
            (state.period_start, state.min_latencies) = (now, [latency, state.min_latencies[0]]);
        }
        state.min_latencies[0] = state.min_latencies[0].min(latency);
        let is_late = latency > state.min_latencies[0].min(state.min_latencies[1]) + TOLERATED_DELAY;
        let exceeds_min_rate = state.limit > min_rate * latency.as_secs_f64();
        let step = if is_late && exceeds_min_rate { -LIMIT_STEP } else { LIMIT_STEP };
        state.limit = (state.limit + step).clamp(MIN_LIMIT, *max_count as f64);
        if state.permit_count > state.limit as usize {
            state.permit_count -= 1;
            self.permit.forget();
        } else if state.permit_count < state.limit as usize {
            state.permit_count += 1;
            permits.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn keeps_the_queue_short_and_the_minimum_rate() {
        // Each case has the round trip and the service time per push, in microseconds, and the expected limit.
        let cases = [
            (2000, 0, 384..=384),
            (2000, 500, 18..=20),
            (25_000, 100, 90..=92),
            // A queue that others cause does not reduce the rate below 300 per second.
            (2000, 4000, 384..=384),
        ];
        for (round_trip, service_time, expected) in cases {
            let (limit, now) = (ConcurrencyLimit::new(384, 2), Instant::now());
            let commit_push = |queue_length: usize| {
                let latency = Duration::from_micros(round_trip + service_time * queue_length as u64);
                let permit = limit.acquire_permit().now_or_never().unwrap();
                LimitPermit { acquired_at: now, ..permit }.record_commit(now + latency);
            };
            commit_push(0);
            (0..3000).for_each(|_| commit_push(limit.permits.available_permits()));
            let actual = limit.permits.available_permits();
            assert!(
                expected.contains(&actual),
                "round_trip={round_trip}, service_time={service_time}: {actual}"
            );
        }
    }

    #[test]
    fn recovers_after_the_round_trip_rises() {
        let (limit, mut now) = (ConcurrencyLimit::new(384, 2), Instant::now());
        for (latency_ms, push_count, expected) in
            [(2, 1, 384..=384), (25, 1900, 7..=8), (25, 4100, 384..=384)]
        {
            for _ in 0..push_count {
                now += Duration::from_millis(1);
                let permit = limit.acquire_permit().now_or_never().unwrap();
                LimitPermit { acquired_at: now - Duration::from_millis(latency_ms), ..permit }
                    .record_commit(now);
            }
            let actual = limit.permits.available_permits();
            assert!(expected.contains(&actual), "push_count={push_count}: {actual}");
        }
    }
}
