//! Finds the repositories whose requests take a large share of this node. See `journal/isolation.md`.
//!
//! Reads and writes are rated separately, so that a repository's reads do not lower the priority of its pushes.
//! A request only reads one cache line, unless it is sampled.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;

/// CPU times of a read, and of a write or a push advertisement with its work on all replicas.
const READ_COST: Duration = Duration::from_micros(40);
const WRITE_COST: Duration = Duration::from_micros(800);
/// A request is sampled with a probability of its cost divided by this.
const SAMPLE_COST: Duration = Duration::from_micros(1600);
const WINDOW_LENGTH: Duration = Duration::from_millis(100);
/// The share of the worker threads from which requests are hot, and the share below which that ends.
const START_SHARE: f64 = 0.2;
const STOP_SHARE: f64 = 0.1;
const MAX_HOT_COUNT: usize = 8;

pub(crate) struct HotRepositories {
    hasher: RandomState,
    worker_count: usize,
    /// 0 is an unused entry.
    hot_keys: [AtomicU64; MAX_HOT_COUNT],
    /// The box keeps the samples out of the cache line of `hot_keys`.
    window: Box<Mutex<Window>>,
}

struct Window {
    started_at: Instant,
    sample_counts: HashMap<u64, u32>,
}

impl HotRepositories {
    pub fn new(worker_count: usize) -> Self {
        Self {
            hasher: RandomState::default(),
            worker_count,
            hot_keys: Default::default(),
            window: Box::new(Mutex::new(Window {
                started_at: Instant::now(),
                sample_counts: HashMap::default(),
            })),
        }
    }

    fn compute_key(&self, name: &str, is_read: bool) -> u64 {
        self.hasher.hash_one((name, is_read)) | 1
    }

    fn contains_key(&self, key: u64) -> bool {
        self.hot_keys.iter().any(|hot_key| hot_key.load(Relaxed) == key)
    }

    pub fn is_hot(&self, name: &str, is_read: bool) -> bool {
        self.contains_key(self.compute_key(name, is_read))
    }

    /// Counts an authorized request to the repository `name`, and returns whether it is hot.
    pub fn record_request(&self, name: &str, is_read: bool) -> bool {
        let (key, cost) = (self.compute_key(name, is_read), if is_read { READ_COST } else { WRITE_COST });
        if rand::random_ratio(cost.subsec_micros(), SAMPLE_COST.subsec_micros()) {
            self.add_sample(key, Instant::now());
        }
        self.contains_key(key)
    }

    fn add_sample(&self, key: u64, now: Instant) {
        // A thread does not wait for one of a lower priority, which may have been preempted.
        let Some(mut window) = self.window.try_lock() else { return };
        *window.sample_counts.entry(key).or_default() += 1;
        let elapsed = now.saturating_duration_since(window.started_at);
        if elapsed < WINDOW_LENGTH {
            return;
        }
        window.started_at = now;
        let sample_share = SAMPLE_COST.div_duration_f64(elapsed) / self.worker_count as f64;
        let is_hot = |&(key, count): &(u64, u32)| {
            f64::from(count) * sample_share >= if self.contains_key(key) { STOP_SHARE } else { START_SHARE }
        };
        let mut entries: Vec<_> = window.sample_counts.drain().filter(is_hot).collect();
        entries.sort_unstable();
        for (index, hot_key) in self.hot_keys.iter().enumerate() {
            hot_key.store(entries.get(index).map_or(0, |(key, _)| *key), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_each_repository_and_kind_of_request_by_its_own_share() {
        let repositories = HotRepositories::new(8);
        let mut now = repositories.window.lock().started_at;
        let [busy_key, light_key] = ["a/busy", "a/light"].map(|name| repositories.compute_key(name, true));
        // A window of eight workers has 500 samples.
        let steps =
            [(99, false), (101, true), (51, true), (49, false), (99, false), (5000, true), (0, false)];
        for (sample_count, expected) in steps {
            (0..sample_count).for_each(|_| repositories.add_sample(busy_key, now));
            now += WINDOW_LENGTH;
            repositories.add_sample(light_key, now);
            assert_eq!(repositories.is_hot("a/busy", true), expected, "sample_count={sample_count}");
            assert!(!repositories.is_hot("a/busy", false) && !repositories.is_hot("a/light", true));
        }
    }
}
