//! Precise timers and open-loop arrival schedules.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Arrival times are multiples of this, so a thread arms its timer at most 10,000 times a second.
const SCHEDULE_RESOLUTION_NANOSECONDS: u64 = 100_000;

/// A timerfd. It wakes about 60 µs after a deadline; `tokio::time::sleep` is 1 to 2 ms late.
pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[expect(
        deprecated,
        reason = "the replacement is unsafe only for types that, unlike OwnedFd, can close early"
    )]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        AsyncFd::with_interest(descriptor, Interest::READABLE).map(Self)
    }

    pub async fn wait_until(&mut self, deadline: Instant) -> io::Result<()> {
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Ok(());
            }
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: remaining.try_into().map_err(io::Error::other)?,
            };
            rustix::time::timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &setting)?;
            // Arming resets the expiration count, so the descriptor needs no read.
            self.0.readable().await?.clear_ready();
        }
    }
}

/// Send times that do not depend on any response.
pub struct Schedule {
    start: Instant,
    elapsed_seconds: f64,
    rate: f64,
    /// Draws the intervals of a Poisson process. Without it, the intervals are constant.
    random: Option<SmallRng>,
}

impl Schedule {
    pub fn new(start: Instant, rate: f64, random: Option<SmallRng>) -> Self {
        Self { start, elapsed_seconds: 0.0, rate, random }
    }

    /// Returns part `index` of `count` of the arrivals at constant intervals, of which the first is at `start`.
    pub fn from_periodic_share(start: Instant, total_rate: f64, index: usize, count: usize) -> Self {
        let elapsed_seconds = (index as f64 - count as f64) / total_rate;
        Self { start, elapsed_seconds, rate: total_rate / count as f64, random: None }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn draw_next_time(&mut self) -> Instant {
        let interval = self.random.as_mut().map_or(1.0, |random| -(1.0 - random.random::<f64>()).ln());
        self.elapsed_seconds += interval / self.rate;
        let nanoseconds = (self.elapsed_seconds * 1e9) as u64;
        self.start + Duration::from_nanos(nanoseconds - nanoseconds % SCHEDULE_RESOLUTION_NANOSECONDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_random;

    #[test]
    fn schedules_the_requested_rate() {
        let start = Instant::now();
        let mut schedule = Schedule::new(start, 50_000.0, Some(create_random(1, "schedule", 0)));
        let last_time = (0..100_000).map(|_| schedule.draw_next_time()).last().unwrap();
        let seconds = (last_time - start).as_secs_f64();
        assert!((1.97..2.03).contains(&seconds), "100,000 arrivals at 50,000/s took {seconds} s");
    }

    #[test]
    fn interleaves_periodic_shares() {
        let start = Instant::now();
        for (index, expected_seconds) in [(0, [0, 4]), (1, [2, 6])] {
            let mut schedule = Schedule::from_periodic_share(start, 0.5, index, 2);
            let actual = [(); 2].map(|()| schedule.draw_next_time() - start);
            assert_eq!(actual, expected_seconds.map(Duration::from_secs), "index={index}");
        }
    }

    #[tokio::test]
    async fn never_wakes_before_the_deadline() {
        let mut timer = Timer::new().unwrap();
        for microseconds in [0, 1, 300, 2_000, 50] {
            let deadline = Instant::now() + Duration::from_micros(microseconds);
            timer.wait_until(deadline).await.unwrap();
            assert!(Instant::now() >= deadline, "microseconds={microseconds}");
        }
    }
}
