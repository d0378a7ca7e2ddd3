//! Computes the pauses of a scrub pass from its progress and its elapsed time.

use std::time::Duration;

/// Leaves a day of each week for `scrub_interval` and for downtime.
const MAX_PASS_DURATION: Duration = Duration::from_hours(6 * 24);
/// The rate of work that takes about a tenth of a core.
const BACKGROUND_COST_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// A pass with a fixed rate makes up for no longer delay.
const MAX_FIXED_RATE_DELAY: Duration = Duration::from_secs(1);

/// The stored bytes that the scrub covers per second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScrubRate {
    Disabled,
    /// A low background rate, or whatever a pass needs to end within [`MAX_PASS_DURATION`].
    Automatic,
    /// Must be positive.
    BytesPerSecond(u64),
}

pub(super) struct Schedule {
    is_automatic: bool,
    bytes_per_second: f64,
    /// The time from the start by which the covered bytes were due.
    due_time: Duration,
}

impl Schedule {
    /// `total_bytes` includes those that the pass has covered before a restart.
    pub fn new(rate: ScrubRate, total_bytes: u64) -> Self {
        let bytes_per_second = match rate {
            ScrubRate::BytesPerSecond(rate) => rate as f64,
            _ => total_bytes.max(1) as f64 / MAX_PASS_DURATION.as_secs_f64(),
        };
        Self { is_automatic: rate == ScrubRate::Automatic, bytes_per_second, due_time: Duration::ZERO }
    }

    /// Records work of `cost_bytes` that has covered `stored_bytes`. Returns the pause that follows it, or `None` if
    /// the pass is late.
    pub fn compute_pause(
        &mut self,
        stored_bytes: u64,
        cost_bytes: u64,
        elapsed: Duration,
    ) -> Option<Duration> {
        self.due_time += Duration::from_secs_f64(stored_bytes as f64 / self.bytes_per_second);
        if !self.is_automatic {
            self.due_time = self.due_time.max(elapsed.saturating_sub(MAX_FIXED_RATE_DELAY));
            return self.due_time.checked_sub(elapsed);
        }
        let background_pause = Duration::from_secs_f64(cost_bytes as f64 / BACKGROUND_COST_BYTES_PER_SECOND);
        Some(self.due_time.checked_sub(elapsed)?.min(background_pause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_COUNT: u64 = 10_000;
    const TERABYTE: u64 = 1_000_000_000_000;

    /// Returns the hours of a pass in `run_count` runs, whose thread covers 100 MB/s at three times their cost.
    fn simulate_pass(rate: ScrubRate, total_bytes: u64, run_count: u64) -> u64 {
        let (mut schedule, mut elapsed) = (Schedule::new(rate, total_bytes), Duration::ZERO);
        let step_bytes = total_bytes / STEP_COUNT;
        for _ in 0..STEP_COUNT / run_count {
            elapsed += Duration::from_secs_f64(step_bytes as f64 / 1e8);
            elapsed += schedule.compute_pause(step_bytes, 3 * step_bytes, elapsed).unwrap_or_default();
        }
        (elapsed.as_secs_f64() * run_count as f64 / 3600.0).round() as u64
    }

    #[test]
    fn pass_takes_at_most_six_days_or_follows_the_fixed_rate() {
        let cases = [
            (ScrubRate::Automatic, TERABYTE / 10, 1, 10),
            (ScrubRate::Automatic, 15 * TERABYTE, 1, 144),
            (ScrubRate::Automatic, 15 * TERABYTE, 20, 144),
            (ScrubRate::BytesPerSecond(50_000_000), 18 * TERABYTE, 1, 100),
            (ScrubRate::BytesPerSecond(1_000_000), 18 * TERABYTE, 1, 5000),
        ];
        for (rate, total_bytes, run_count, expected_hours) in cases {
            let actual_hours = simulate_pass(rate, total_bytes, run_count);
            assert_eq!(
                actual_hours, expected_hours,
                "rate={rate:?}, total_bytes={total_bytes}, run_count={run_count}"
            );
        }
    }
}
