//! Spaces the requests that lagging replicas proxy. See `journal/replica-selection.md`.
//!
//! A node that resumes has a backlog of thousands of requests. Proxied at once, they would saturate peers that
//! every majority needs until this node has caught up.

use std::time::Duration;

use parking_lot::Mutex;
use refquorum_cluster::{Error as ClusterError, Repository};
use tokio::time::Instant;

/// The initial rate, as a share of the time of this node's worker threads.
const MIN_WORKER_SHARE: f64 = 0.05;
/// The rate may be this multiple of its moving average, so it grows exponentially while a backlog lasts.
const RATE_FACTOR: f64 = 2.0;
const AVERAGING_TIME: Duration = Duration::from_millis(500);
/// A request may precede its send time by this much.
const BURST_TOLERANCE: Duration = Duration::from_millis(5);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Rates are in CPU-seconds per second.
pub(crate) struct ProxyPacer {
    min_rate: f64,
    state: Mutex<PacerState>,
}

struct PacerState {
    /// As of `last_send_at`.
    mean_rate: f64,
    last_send_at: Instant,
    next_send_at: Instant,
}

impl ProxyPacer {
    pub fn new(worker_count: usize) -> Self {
        let now = Instant::now();
        let state = Mutex::new(PacerState { mean_rate: 0.0, last_send_at: now, next_send_at: now });
        Self { min_rate: MIN_WORKER_SHARE * worker_count as f64, state }
    }

    /// Returns the send time of a request that takes `cost` of CPU time.
    fn reserve_send_time(&self, cost: Duration, now: Instant) -> Instant {
        let mut state = self.state.lock();
        let send_at = state.next_send_at.max(now);
        let decay = (-(send_at - state.last_send_at).div_duration_f64(AVERAGING_TIME)).exp();
        state.mean_rate = state.mean_rate * decay + cost.div_duration_f64(AVERAGING_TIME);
        state.last_send_at = send_at;
        state.next_send_at = send_at + cost.div_f64(self.min_rate.max(RATE_FACTOR * state.mean_rate));
        send_at
    }

    /// Delays a request that the lagging `repository` cannot answer. Returns [`ClusterError::Elsewhere`] at its send
    /// time, or [`ClusterError::Moved`], which repeats it on this node, if the replica catches up earlier.
    pub async fn delay_request(&self, repository: &Repository, cost: Duration) -> ClusterError {
        let send_at = self.reserve_send_time(cost, Instant::now());
        while send_at > Instant::now() + BURST_TOLERANCE {
            tokio::time::sleep_until(send_at.min(Instant::now() + CATCH_UP_POLL_INTERVAL)).await;
            if !repository.is_lagging() {
                return ClusterError::Moved;
            }
        }
        ClusterError::Elsewhere(repository.list_proxy_targets())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_micros(40);

    #[test]
    fn spaces_a_backlog_at_a_growing_rate() {
        let (pacer, now) = (ProxyPacer::new(8), Instant::now());
        let delays: Vec<_> = (0..100_000).map(|_| pacer.reserve_send_time(COST, now) - now).collect();
        // 0.4 cores are 10,000 requests per second.
        for (index, expected) in [(0, 0..1), (1000, 99..101), (99_999, 1500..2500)] {
            assert!(expected.contains(&delays[index].as_millis()), "index={index}: {:?}", delays[index]);
        }
    }

    #[test]
    fn stops_delaying_a_constant_rate_above_the_initial_one() {
        let (pacer, start) = (ProxyPacer::new(8), Instant::now());
        let arrivals = (0..300_000).map(|index| start + Duration::from_micros(10 * index));
        let delays: Vec<_> = arrivals.map(|now| pacer.reserve_send_time(COST, now) - now).collect();
        assert!(delays[10_000] > BURST_TOLERANCE && delays[299_999].is_zero());
    }
}
