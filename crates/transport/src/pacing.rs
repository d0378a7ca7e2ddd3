//! Decides when queued frames are written.
//!
//! A node of a large cluster sends few frames to each of many peers, so every frame is a packet. When packets start
//! to queue, the node therefore writes in cycles, and the frames of one cycle share a packet per peer. That bounds the
//! packet rate at any request rate. Without queueing, and in a cluster of five nodes, frames are written at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::link::Link;

/// Heartbeats over which the median queueing delay is taken. One slow peer does not move it.
const SAMPLE_WINDOW: usize = 16;
/// A median queueing delay up to this is noise.
const TOLERATED_DELAY: Duration = Duration::from_millis(1);
/// The cycle tends toward this multiple of the excess delay, by `1 / SMOOTHING_FACTOR` per heartbeat.
const GAIN: u32 = 4;
const SMOOTHING_FACTOR: u32 = 64;
/// A longer cycle would save little, because a node then sends at most 5,000 packets per second.
const MAX_CYCLE_PER_PEER: Duration = Duration::from_micros(200);
const MAX_CYCLE: Duration = Duration::from_millis(20);
/// The resolution of timers.
const MIN_CYCLE: Duration = Duration::from_millis(1);

/// Derives the write cycle from the amounts by which heartbeats exceed their peer's minimum round trip.
#[derive(Default)]
struct CycleController {
    samples: [Duration; SAMPLE_WINDOW],
    next_index: usize,
    cycle: Duration,
}

impl CycleController {
    /// Returns the new cycle, or zero if frames are to be written at once.
    fn add_sample(&mut self, queueing_delay: Duration, peer_count: usize) -> Duration {
        self.samples[self.next_index] = queueing_delay;
        self.next_index = (self.next_index + 1) % SAMPLE_WINDOW;
        let mut samples = self.samples;
        let median = *samples.select_nth_unstable(SAMPLE_WINDOW / 2).1;
        let limit = MAX_CYCLE.min(MAX_CYCLE_PER_PEER * peer_count as u32);
        let target = limit.min(median.saturating_sub(TOLERATED_DELAY).saturating_mul(GAIN));
        self.cycle = (self.cycle * (SMOOTHING_FACTOR - 1) + target) / SMOOTHING_FACTOR;
        if self.cycle < MIN_CYCLE { Duration::ZERO } else { self.cycle }
    }
}

#[derive(Default)]
pub(crate) struct Pacer {
    /// The links that have frames waiting for a flush.
    links: Mutex<VecDeque<Arc<Link>>>,
    /// Lets a flush with nothing to write skip the lock.
    has_links: AtomicBool,
    controller: Mutex<CycleController>,
    cycle_nanoseconds: AtomicU64,
    cycle_signal: Notify,
    /// Set while `run_cycles` is responsible for `links`.
    is_cycling: AtomicBool,
}

impl Pacer {
    /// Adds `link` unless it is present, so the list is bounded even if no flush follows.
    pub fn add_link(&self, link: &Arc<Link>) {
        let mut links = self.links.lock();
        if !links.iter().any(|pending| Arc::ptr_eq(pending, link)) {
            links.push_back(link.clone());
        }
        self.has_links.store(true, Release);
    }

    /// Writes the pending frames, unless the next cycle will.
    pub fn flush(&self) {
        if self.has_links.load(Acquire) && !self.is_cycling.load(Relaxed) {
            self.write_links();
        }
    }

    /// Flushes the links that are pending now. Concurrent callers divide them among themselves.
    fn write_links(&self) {
        let mut remaining_count = usize::MAX;
        while remaining_count > 0 {
            let mut links = self.links.lock();
            let Some(link) = links.pop_front() else { return };
            remaining_count = links.len().min(remaining_count - 1);
            self.has_links.store(!links.is_empty(), Release);
            drop(links);
            link.outbox.flush();
        }
    }

    pub fn record_queueing_delay(&self, delay: Duration, peer_count: usize) {
        let cycle = self.controller.lock().add_sample(delay, peer_count);
        if self.cycle_nanoseconds.swap(cycle.as_nanos() as u64, Relaxed) == 0 && !cycle.is_zero() {
            self.cycle_signal.notify_one();
        }
    }

    /// Returns the time between two writes to a peer, or zero if frames are written at once.
    pub fn get_cycle(&self) -> Duration {
        Duration::from_nanos(self.cycle_nanoseconds.load(Relaxed))
    }

    /// Runs until the task is aborted.
    pub async fn run_cycles(&self) {
        loop {
            let (cycle, start_time) = (self.get_cycle(), tokio::time::Instant::now());
            // The lock in `write_links` orders this store before the flush of any link that it does not find.
            self.is_cycling.store(!cycle.is_zero(), Relaxed);
            self.write_links();
            match cycle.is_zero() {
                true => self.cycle_signal.notified().await,
                false => tokio::time::sleep_until(start_time + cycle).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_the_cycle_from_the_median_delay_and_the_peer_count() {
        // Each case has the peer count, the repeating delays in ms, and the expected cycle in ms.
        let cases: [(usize, &[u64], u128); 7] = [
            (4, &[50], 0),
            (9, &[50], 2),
            (99, &[1], 0),
            (99, &[3], 8),
            (99, &[0, 0, 0, 900], 0),
            (99, &[50], 20),
            (999, &[50], 20),
        ];
        for (peer_count, delays, expected) in cases {
            let mut controller = CycleController::default();
            let delays = delays.iter().cycle().take(1000).map(|delay| Duration::from_millis(*delay));
            let cycle = delays.map(|delay| controller.add_sample(delay, peer_count)).last().unwrap();
            assert_eq!((cycle.as_micros() + 500) / 1000, expected, "peer_count={peer_count}");
            let cycle = (0..300).map(|_| controller.add_sample(Duration::ZERO, peer_count)).last();
            assert_eq!(cycle, Some(Duration::ZERO), "peer_count={peer_count}");
        }
    }
}
