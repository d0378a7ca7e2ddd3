//! Chooses how many reader threads serve short reads. Each active thread has its own wakeups and barriers, so the
//! fewest that carry the load use the least CPU time. The other threads send the large responses.
//! It also decides whether the threads sleep between their [rounds](super::reader_thread).

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The period over which the utilization and the rate are measured.
const WINDOW_LENGTH: Duration = Duration::from_millis(50);
/// Reads per second from which rounds are paced. It counts all threads: with a rate per thread, more threads would end
/// the pacing, whose absence would keep the utilization too high to remove them.
const MIN_PACED_RATE: f64 = 3000.0;
/// Threads are added above this mean utilization, and all are used once either group of threads is saturated.
const MAX_UTILIZATION: f64 = 0.7;
const SATURATED_UTILIZATION: f64 = 0.85;
/// Threads are removed if the remaining ones would have stayed below this utilization for `SHRINK_DELAY`.
const SHRUNK_UTILIZATION: f64 = 0.6;
const SHRINK_DELAY: Duration = Duration::from_millis(250);

struct Window {
    started_at: Instant,
    read_count: u64,
    /// The result of the previous window.
    is_paced: bool,
    active_busy_time: Duration,
    inactive_busy_time: Duration,
    /// The end of the last window that needed all active threads.
    needed_at: Instant,
}

pub(super) struct ReaderLoad {
    thread_count: usize,
    /// The threads with a lower index are active.
    active_count: AtomicUsize,
    window: Box<Mutex<Window>>,
}

impl ReaderLoad {
    pub fn new(thread_count: usize, now: Instant) -> Self {
        let window = Window {
            started_at: now,
            read_count: 0,
            is_paced: false,
            active_busy_time: Duration::ZERO,
            inactive_busy_time: Duration::ZERO,
            needed_at: now,
        };
        Self { thread_count, active_count: AtomicUsize::new(1), window: Box::new(Mutex::new(window)) }
    }

    /// Returns the index of a thread. Consecutive values of `key` are spread evenly.
    pub fn select_thread(&self, key: usize, has_large_response: bool) -> usize {
        let active_count = self.active_count.load(Relaxed);
        match self.thread_count - active_count {
            inactive_count @ 1.. if has_large_response => active_count + key % inactive_count,
            _ => key % active_count,
        }
    }

    /// Records that the thread at `thread_index` has admitted `read_count` reads and run tasks for `busy_time`, until
    /// `now`. Returns whether it is to sleep until the end of its round.
    pub fn record_work(
        &self,
        thread_index: usize,
        read_count: u64,
        busy_time: Duration,
        now: Instant,
    ) -> bool {
        let mut window = self.window.lock();
        window.read_count += read_count;
        match thread_index < self.active_count.load(Relaxed) {
            true => window.active_busy_time += busy_time,
            false => window.inactive_busy_time += busy_time,
        }
        if now >= window.started_at + WINDOW_LENGTH {
            self.finish_window(&mut window, now);
        }
        // The sleep would limit a large response to one socket buffer per round.
        window.is_paced && thread_index < self.active_count.load(Relaxed)
    }

    fn finish_window(&self, window: &mut Window, now: Instant) {
        let elapsed = now - std::mem::replace(&mut window.started_at, now);
        window.is_paced =
            std::mem::take(&mut window.read_count) as f64 >= MIN_PACED_RATE * elapsed.as_secs_f64();
        let active_count = self.active_count.load(Relaxed);
        let active_load = std::mem::take(&mut window.active_busy_time).div_duration_f64(elapsed);
        let inactive_load = std::mem::take(&mut window.inactive_busy_time).div_duration_f64(elapsed);
        let is_saturated = |load, count: usize| count > 0 && load > SATURATED_UTILIZATION * count as f64;
        let count_threads =
            |utilization: f64| ((active_load / utilization).ceil() as usize).clamp(1, self.thread_count);
        let (min_count, max_count) = if is_saturated(active_load, active_count)
            || is_saturated(inactive_load, self.thread_count - active_count)
        {
            (self.thread_count, self.thread_count)
        } else {
            (count_threads(MAX_UTILIZATION), count_threads(SHRUNK_UTILIZATION))
        };
        if max_count >= active_count || now >= window.needed_at + SHRINK_DELAY {
            window.needed_at = now;
            self.active_count.store(active_count.clamp(min_count, max_count), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn paces_only_the_active_threads_and_only_at_a_high_total_rate() {
        let mut now = Instant::now();
        let load = ReaderLoad::new(2, now);
        for (read_count, expected) in [(70, false), (80, true), (0, false)] {
            assert!(!load.record_work(1, read_count, Duration::ZERO, now), "read_count={read_count}");
            now += WINDOW_LENGTH;
            assert_eq!(
                load.record_work(0, read_count, Duration::ZERO, now),
                expected,
                "read_count={read_count}"
            );
        }
    }

    #[test]
    fn adds_threads_at_once_and_removes_them_after_a_delay() {
        // Each step has a number of windows, the utilization of each thread in percent, and the expected threads
        // of short reads and of large responses.
        let steps = [
            (1, [65, 0, 0, 0], 0..1, 1..4),
            (1, [10, 100, 100, 0], 0..1, 1..4),
            (1, [75, 0, 0, 0], 0..2, 2..4),
            (20, [33, 33, 0, 0], 0..2, 2..4),
            (1, [90, 90, 0, 0], 0..4, 0..4),
            (4, [5, 5, 5, 5], 0..4, 0..4),
            (1, [5, 5, 5, 5], 0..1, 1..4),
            (1, [5, 100, 100, 100], 0..4, 0..4),
        ];
        let mut now = Instant::now();
        let load = ReaderLoad::new(4, now);
        for (index, (window_count, percentages, short, large)) in steps.into_iter().enumerate() {
            for _ in 0..window_count {
                for (thread_index, percentage) in percentages.into_iter().enumerate() {
                    load.record_work(thread_index, 0, WINDOW_LENGTH * percentage / 100, now);
                }
                now += WINDOW_LENGTH;
                load.record_work(0, 0, Duration::ZERO, now);
            }
            let actual = [false, true].map(|is_large| {
                (0..12).map(|key| load.select_thread(key, is_large)).collect::<BTreeSet<_>>()
            });
            assert_eq!(actual, [short, large].map(BTreeSet::from_iter), "index={index}");
        }
    }
}
