//! Failure detection and round-trip estimation.
//!
//! Silence is counted in timer expirations that this process observed, never in elapsed time. A pause of this
//! process therefore counts as one expiration, and does not make its peers appear unresponsive.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const CHECKS_PER_TIMEOUT: u32 = 5;
/// Samples over which the minimum round trip is taken.
const SAMPLE_WINDOW: usize = 32;

/// Counts the occasions on which data arrived from one peer.
#[derive(Default)]
pub(crate) struct ActivityCounter(AtomicU64);

impl ActivityCounter {
    pub fn record_activity(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Returns the value of the counter.
    pub fn get_count(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Returns an error once no activity has been recorded for `timeout`.
    pub async fn wait_for_silence(&self, timeout: Duration) -> io::Error {
        let mut silent_check_count = 0;
        while silent_check_count < CHECKS_PER_TIMEOUT {
            let previous_count = self.get_count();
            tokio::time::sleep(timeout / CHECKS_PER_TIMEOUT).await;
            silent_check_count = if self.get_count() == previous_count { silent_check_count + 1 } else { 0 };
        }
        io::Error::new(io::ErrorKind::TimedOut, format!("the peer was unresponsive for {timeout:?}"))
    }
}

/// The minimum of the last `SAMPLE_WINDOW` round trips.
#[derive(Default)]
pub(crate) struct RoundTripEstimator {
    samples: [Option<Duration>; SAMPLE_WINDOW],
    next_index: usize,
}

impl RoundTripEstimator {
    pub fn add_sample(&mut self, round_trip: Duration) {
        self.samples[self.next_index] = Some(round_trip);
        self.next_index = (self.next_index + 1) % SAMPLE_WINDOW;
    }

    pub fn get_estimate(&self) -> Option<Duration> {
        self.samples.iter().flatten().copied().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_an_increase_only_after_a_full_window() {
        let (low, high) = (Duration::from_millis(1), Duration::from_millis(25));
        let mut estimator = RoundTripEstimator::default();
        assert_eq!(estimator.get_estimate(), None);
        estimator.add_sample(low);
        for _ in 0..SAMPLE_WINDOW {
            assert_eq!(estimator.get_estimate(), Some(low));
            estimator.add_sample(high);
        }
        assert_eq!(estimator.get_estimate(), Some(high));
    }
}
