//! Spaces the batches of a replica that has thousands of writes per second.
//!
//! A batch costs one write and one wakeup per peer and one log sync, whatever its size. Without spacing,
//! batches stay small until those fixed costs have used all idle cores.

use std::time::Duration;

use refquorum_replication::Timestamp;

/// The period over which the write rate is measured.
const WINDOW_LENGTH: Duration = Duration::from_millis(50);
/// Writes per second from which batches are spaced, and below which that ends.
const START_RATE: f64 = 4000.0;
const STOP_RATE: f64 = 3000.0;
/// The interval is proportional to the rate, up to `MAX_INTERVAL` at this rate.
const MAX_INTERVAL_RATE: f64 = 8000.0;
const MAX_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Pacing {
    window_start: Timestamp,
    write_count: usize,
    /// The minimum time between the starts of two batches.
    interval: Option<Duration>,
}

impl Pacing {
    pub fn get_interval(&self) -> Option<Duration> {
        self.interval
    }

    pub fn record_batch(&mut self, write_count: usize, now: Timestamp) {
        self.write_count += write_count;
        let elapsed = now.saturating_sub(self.window_start);
        if elapsed >= WINDOW_LENGTH {
            let rate = std::mem::take(&mut self.write_count) as f64 / elapsed.as_secs_f64();
            let min_rate = if self.interval.is_some() { STOP_RATE } else { START_RATE };
            self.interval =
                (rate >= min_rate).then(|| MAX_INTERVAL.mul_f64((rate / MAX_INTERVAL_RATE).min(1.0)));
            self.window_start = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_batches_only_at_a_high_write_rate() {
        let (mut pacing, mut now) = (Pacing::default(), Timestamp::ZERO);
        let cases =
            [(400, None), (3200, None), (8000, Some(500)), (3200, Some(200)), (64_000, Some(500)), (0, None)];
        for (rate, expected) in cases {
            now += Duration::from_secs(1);
            pacing.record_batch(rate, now);
            assert_eq!(pacing.get_interval(), expected.map(Duration::from_micros), "rate={rate}");
        }
    }
}
