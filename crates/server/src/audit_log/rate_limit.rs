//! Limits the lines of requests without a valid token, which would otherwise rotate all others out of the journal.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MAX_BURST_LENGTH: u32 = 1000;

pub(super) static UNSIGNED_LIMIT: RateLimit = RateLimit::new(Duration::from_secs(1));
/// For revoked and expired tokens, whose lines a client without a signed token therefore cannot suppress.
pub(super) static SIGNED_LIMIT: RateLimit = RateLimit::new(Duration::from_millis(100));

pub(super) struct RateLimit {
    line_interval: Duration,
    /// The time from which a whole burst is admitted again, and the lines that were omitted since the last admitted one.
    state: Mutex<(Option<Instant>, u64)>,
}

impl RateLimit {
    const fn new(line_interval: Duration) -> Self {
        Self { line_interval, state: Mutex::new((None, 0)) }
    }

    /// Returns the number of lines that were omitted before this one, or `None` to omit it.
    pub fn admit_line(&self, now: Instant) -> Option<u64> {
        let (refill_time, omitted_count) = &mut *self.state.lock();
        let next_time = refill_time.map_or(now, |time| time.max(now)) + self.line_interval;
        if next_time > now + self.line_interval * MAX_BURST_LENGTH {
            *omitted_count += 1;
            return None;
        }
        *refill_time = Some(next_time);
        Some(std::mem::take(omitted_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_a_burst_and_then_one_line_per_interval() {
        let (limit, now) = (RateLimit::new(Duration::from_secs(1)), Instant::now());
        assert_eq!(
            (0..MAX_BURST_LENGTH + 5).filter_map(|_| limit.admit_line(now)).count(),
            MAX_BURST_LENGTH as usize
        );
        assert_eq!([(); 2].map(|()| limit.admit_line(now + Duration::from_secs(1))), [Some(5), None]);
    }
}
