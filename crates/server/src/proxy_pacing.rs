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
/// A delayed request that then finds no majority must still be refused within 2 s.
const MAX_DELAY: Duration = Duration::from_millis(500);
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

/// Dropping it before `is_sent` is set returns its time to the pacer, and removes it from the mean rate.
struct Reservation<'a> {
    pacer: &'a ProxyPacer,
    send_at: Instant,
    /// What it has added to `next_send_at`.
    interval: Duration,
    /// What it has added to `mean_rate`, as of `counted_at`.
    rate: f64,
    counted_at: Instant,
    is_sent: bool,
}

fn compute_decay(elapsed: Duration) -> f64 {
    (-elapsed.div_duration_f64(AVERAGING_TIME)).exp()
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if !self.is_sent {
            let mut state = self.pacer.state.lock();
            state.next_send_at -= self.interval;
            state.mean_rate -= self.rate * compute_decay(state.last_send_at - self.counted_at);
        }
    }
}

impl ProxyPacer {
    pub fn new(worker_count: usize) -> Self {
        let now = Instant::now();
        let state = Mutex::new(PacerState { mean_rate: 0.0, last_send_at: now, next_send_at: now });
        Self { min_rate: MIN_WORKER_SHARE * worker_count as f64, state }
    }

    /// Reserves the send time of a request that takes `cost` of CPU time.
    fn reserve_send_time(&self, cost: Duration, now: Instant) -> Reservation<'_> {
        let mut state = self.state.lock();
        let queue_end = state.next_send_at.max(now);
        let send_at = queue_end.min(now + MAX_DELAY);
        let (rate, counted_at) = (cost.div_duration_f64(AVERAGING_TIME), send_at.max(state.last_send_at));
        state.mean_rate = state.mean_rate * compute_decay(counted_at - state.last_send_at) + rate;
        state.last_send_at = counted_at;
        let allowed_rate = self.min_rate.max(RATE_FACTOR * state.mean_rate);
        state.next_send_at = queue_end.max(send_at + cost.div_f64(allowed_rate));
        let interval = state.next_send_at - queue_end;
        Reservation { pacer: self, send_at, interval, rate, counted_at, is_sent: false }
    }

    /// Delays a request that the lagging `repository` cannot answer. Returns [`ClusterError::Elsewhere`] at its send
    /// time, or [`ClusterError::Moved`], which repeats it on this node, if the replica catches up earlier.
    pub async fn delay_request(&self, repository: &Repository, cost: Duration) -> ClusterError {
        match self.wait_for_send_time(cost, || repository.is_lagging()).await {
            true => ClusterError::Elsewhere(repository.list_proxy_targets()),
            false => ClusterError::Moved,
        }
    }

    /// Returns `true` at the send time of a request, or `false` if `is_lagging` returns `false` earlier.
    async fn wait_for_send_time(&self, cost: Duration, is_lagging: impl Fn() -> bool) -> bool {
        let mut reservation = self.reserve_send_time(cost, Instant::now());
        while reservation.send_at > Instant::now() + BURST_TOLERANCE {
            tokio::time::sleep_until(reservation.send_at.min(Instant::now() + CATCH_UP_POLL_INTERVAL)).await;
            if !is_lagging() {
                return false;
            }
        }
        reservation.is_sent = true;
        true
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    const COST: Duration = Duration::from_micros(40);

    /// Returns the delay of a request that arrives at `now`.
    fn send_request(pacer: &ProxyPacer, now: Instant) -> Duration {
        let mut reservation = pacer.reserve_send_time(COST, now);
        reservation.is_sent = true;
        reservation.send_at - now
    }

    #[test]
    fn spaces_a_backlog_at_a_growing_rate_up_to_the_maximum_delay() {
        let (pacer, now) = (ProxyPacer::new(8), Instant::now());
        let delays: Vec<_> = (0..100_000).map(|_| send_request(&pacer, now)).collect();
        // 0.4 cores are 10,000 requests per second.
        for (index, expected) in [(0, 0..1), (1000, 99..101), (5000, 450..495)] {
            assert!(expected.contains(&delays[index].as_millis()), "index={index}: {:?}", delays[index]);
        }
        assert_eq!(delays.iter().max(), Some(&MAX_DELAY));
    }

    #[test]
    fn stops_delaying_a_constant_rate_above_the_initial_one() {
        let (pacer, start) = (ProxyPacer::new(8), Instant::now());
        let arrivals = (0..300_000).map(|index| start + Duration::from_micros(10 * index));
        let delays: Vec<_> = arrivals.map(|now| send_request(&pacer, now)).collect();
        assert!(delays[10_000] > BURST_TOLERANCE && delays[299_999].is_zero());
    }

    #[tokio::test(start_paused = true)]
    async fn releases_the_reservations_of_cancelled_and_locally_answered_requests() {
        let pacer = ProxyPacer::new(8);
        let start_backlog = || join_all((0..10_000).map(|_| pacer.wait_for_send_time(COST, || false)));
        assert_eq!(start_backlog().now_or_never(), None);
        // Only the requests within `BURST_TOLERANCE` have been sent.
        assert!(send_request(&pacer, Instant::now()) < 2 * BURST_TOLERANCE);
        let sent_count = start_backlog().await.into_iter().filter(|is_sent| *is_sent).count();
        assert!(sent_count < 1000, "sent_count={sent_count}");
        let now = Instant::now();
        let delays: Vec<_> = (0..=1000).map(|_| send_request(&pacer, now).as_millis()).collect();
        assert!(delays[0] == 0 && (99..101).contains(&delays[1000]), "{:?}", [delays[0], delays[1000]]);
    }
}
