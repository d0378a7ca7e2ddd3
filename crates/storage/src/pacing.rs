//! Spreads the CPU time of maintenance evenly, so that a request never waits long for its core.
//!
//! A lower priority is no alternative: maintenance shares locks with pushes, and would be preempted inside them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scheduler::sleep_thread;

/// A task pauses after it has run for this long.
const TIME_SLICE: Duration = Duration::from_micros(400);
/// A longer slice was mostly a wait, and counts as this long.
const MAX_COUNTED_TIME_SLICE: Duration = Duration::from_millis(25);
/// The share of a core that each task gets while the node has any writes.
const MIN_CORE_SHARE: f32 = 0.15;
/// Each task gets a further core per this many new objects and state records per second, so it keeps up.
const ITEMS_PER_CORE_SECOND: f32 = 50_000.0;
const RATE_WINDOW: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Background,
    /// An operator waits for the task, which gets at least half a core.
    Requested,
    /// The task never pauses.
    Immediate,
}

/// The writes that maintenance has not caused itself, from which the pauses follow.
#[derive(Clone, Default)]
pub struct WriteLoad(Arc<LoadCounters>);

#[derive(Default)]
struct LoadCounters {
    /// The ratio of a pause to the slice before it, as the bits of an `f32`.
    pause_ratio: AtomicU32,
    item_count: AtomicU64,
}

impl WriteLoad {
    /// Holds until the rate is measured again.
    pub fn disable_pauses(&self) {
        self.0.pause_ratio.store(0, Ordering::Relaxed);
    }

    fn set_write_rate(&self, items_per_second: f32) {
        let share = (MIN_CORE_SHARE + items_per_second / ITEMS_PER_CORE_SECOND).min(1.0);
        self.0.pause_ratio.store((1.0 / share - 1.0).to_bits(), Ordering::Relaxed);
    }

    fn compute_pause(&self, slice: Duration, urgency: Urgency) -> Duration {
        let ratio = f32::from_bits(self.0.pause_ratio.load(Ordering::Relaxed));
        slice.min(MAX_COUNTED_TIME_SLICE).mul_f32(match urgency {
            Urgency::Background => ratio,
            Urgency::Requested => ratio.min(1.0),
            Urgency::Immediate => 0.0,
        })
    }

    fn get_item_count(&self) -> u64 {
        self.0.item_count.load(Ordering::Relaxed)
    }

    pub fn create_pacer(&self, urgency: Urgency) -> Pacer {
        Pacer {
            load: self.clone(),
            urgency,
            end_item_count: u64::MAX,
            slice_start: Mutex::new(Instant::now()),
        }
    }
}

/// Updates a [`WriteLoad`].
pub struct WriteRateMeter {
    load: WriteLoad,
    window_start: Instant,
    item_count: u64,
}

impl WriteRateMeter {
    pub fn new(load: WriteLoad) -> Self {
        Self { load, window_start: Instant::now(), item_count: 0 }
    }

    pub fn count_items(&mut self, item_count: u64) {
        self.load.0.item_count.fetch_add(item_count, Ordering::Relaxed);
        self.item_count += item_count;
        let elapsed = self.window_start.elapsed();
        if elapsed >= RATE_WINDOW {
            match std::mem::take(&mut self.item_count) {
                0 => self.load.disable_pauses(),
                count => self.load.set_write_rate(count as f32 / elapsed.as_secs_f32()),
            }
            self.window_start = Instant::now();
        }
    }
}

/// The pauses of one task.
pub struct Pacer {
    load: WriteLoad,
    urgency: Urgency,
    end_item_count: u64,
    slice_start: Mutex<Instant>,
}

impl Pacer {
    /// Ends the pauses once `item_count` further items have been written.
    pub(crate) fn expire_after(self, item_count: u64) -> Self {
        Self { end_item_count: self.load.get_item_count() + item_count, ..self }
    }

    /// Runs work that grows with the duration of the task, so that a pause for it would cause more of it.
    pub(crate) fn run_unpaced<T>(&self, work: impl FnOnce() -> T) -> T {
        let (started_at, result) = (Instant::now(), work());
        *self.slice_start.lock() += started_at.elapsed();
        result
    }

    /// Pauses if the slice has ended. The caller must hold no lock that a request needs.
    pub fn pace_task(&self) {
        let mut slice_start = self.slice_start.lock();
        let slice = slice_start.elapsed();
        if slice >= TIME_SLICE {
            if self.load.get_item_count() < self.end_item_count {
                sleep_thread(self.load.compute_pause(slice, self.urgency));
            }
            *slice_start = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortens_the_pauses_as_the_write_rate_rises() {
        let load = WriteLoad::default();
        assert_eq!(load.compute_pause(TIME_SLICE, Urgency::Background), Duration::ZERO);
        let cases = [(5_000.0, 1, 3), (17_500.0, 1, 1), (17_500.0, 1000, 25), (50_000.0, 1, 0), (1e9, 1, 0)];
        for (items_per_second, slice_ms, expected_ms) in cases {
            load.set_write_rate(items_per_second);
            let actual_ms =
                load.compute_pause(Duration::from_millis(slice_ms), Urgency::Background).as_secs_f64()
                    * 1000.0;
            assert_eq!(actual_ms.round() as u64, expected_ms, "rate={items_per_second}, slice_ms={slice_ms}");
        }
    }
}
