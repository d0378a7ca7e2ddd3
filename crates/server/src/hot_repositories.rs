//! Finds the repositories whose requests take a large share of this node. See `journal/isolation.md`.
//!
//! Reads and writes are rated separately, so that a repository's reads do not move its pushes.
//! A request only reads one cache line, unless it is sampled.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;

use crate::request_rates::{RepositoryLoad, RequestRates, estimate_cost};

/// A request is sampled with a probability of its cost divided by this.
const SAMPLE_COST: Duration = Duration::from_micros(1600);
const WINDOW_LENGTH: Duration = Duration::from_millis(100);
/// The share of the worker threads from which requests are hot, and the share below which that ends.
const START_SHARE: f64 = 0.2;
const STOP_SHARE: f64 = 0.1;
const MAX_HOT_COUNT: usize = 8;
/// Requests stay hot, and repositories in contention, for this long after the last window that showed it.
/// A stall of the node thus does not return a backlog to the ordinary executors.
const HOLD_TIME: Duration = Duration::from_secs(1);
/// A key is the hash of a name, followed by these two bits.
const USED_BIT: u64 = 1;
const READ_BIT: u64 = 2;

pub(crate) struct HotRepositories {
    hasher: RandomState,
    worker_count: usize,
    /// 0 is an unused entry.
    hot_keys: [AtomicU64; MAX_HOT_COUNT],
    /// The box keeps the samples out of the cache line of `hot_keys`.
    window: Box<Mutex<Window>>,
    has_contention: Arc<AtomicBool>,
}

struct Window {
    started_at: Instant,
    /// The repository name and the sample count of each key.
    samples: HashMap<u64, (Box<str>, u32)>,
    rates: RequestRates,
    /// The time until which each key is hot.
    hot_ends: BTreeMap<u64, Instant>,
    contention_end: Instant,
}

impl HotRepositories {
    /// It sets `has_contention` while one repository has hot writes and another one has requests.
    pub fn new(worker_count: usize, has_contention: Arc<AtomicBool>) -> Self {
        Self {
            hasher: RandomState::default(),
            worker_count,
            hot_keys: Default::default(),
            window: Box::new(Mutex::new(Window {
                started_at: Instant::now(),
                samples: HashMap::default(),
                rates: RequestRates::new(Instant::now()),
                hot_ends: BTreeMap::new(),
                contention_end: Instant::now(),
            })),
            has_contention,
        }
    }

    fn compute_key(&self, name: &str, is_read: bool) -> u64 {
        (self.hasher.hash_one(name) << 2) | USED_BIT | if is_read { READ_BIT } else { 0 }
    }

    fn contains_key(&self, key: u64) -> bool {
        self.hot_keys.iter().any(|hot_key| hot_key.load(Relaxed) == key)
    }

    pub fn is_hot(&self, name: &str, is_read: bool) -> bool {
        self.contains_key(self.compute_key(name, is_read))
    }

    pub fn list_busiest(&self) -> Vec<RepositoryLoad> {
        let (mut window, now) = (self.window.lock(), Instant::now());
        self.close_expired_window(&mut window, now);
        window.rates.list_busiest(|name| self.is_hot(name, true) || self.is_hot(name, false))
    }

    /// Counts an authorized request to the repository `name`, and returns whether it is hot.
    pub fn record_request(&self, name: &str, is_read: bool) -> bool {
        if rand::random_ratio(estimate_cost(is_read).subsec_micros(), SAMPLE_COST.subsec_micros()) {
            self.add_sample(name, is_read, Instant::now());
        }
        self.is_hot(name, is_read)
    }

    fn add_sample(&self, name: &str, is_read: bool, now: Instant) {
        // The holder of the lock may have been preempted, and a lost sample is harmless.
        let Some(mut window) = self.window.try_lock() else { return };
        window.samples.entry(self.compute_key(name, is_read)).or_insert_with(|| (name.into(), 0)).1 += 1;
        self.close_expired_window(&mut window, now);
    }

    fn close_expired_window(&self, window: &mut Window, now: Instant) {
        let elapsed = now.saturating_duration_since(window.started_at);
        if elapsed < WINDOW_LENGTH {
            return;
        }
        window.started_at = now;
        if has_different_items(window.samples.keys().map(|key| key | READ_BIT)) {
            window.contention_end = now + HOLD_TIME;
        }
        let sample_share = SAMPLE_COST.div_duration_f64(elapsed) / self.worker_count as f64;
        let Window { samples, rates, hot_ends, contention_end, .. } = window;
        rates.advance_time(now);
        for (key, (name, count)) in samples.drain() {
            let min_share = if hot_ends.contains_key(&key) { STOP_SHARE } else { START_SHARE };
            if f64::from(count) * sample_share >= min_share {
                hot_ends.insert(key, now + HOLD_TIME);
            }
            rates.add_requests(name, key & READ_BIT != 0, SAMPLE_COST * count);
        }
        hot_ends.retain(|_, end| now < *end);
        let has_hot_writes = hot_ends.keys().any(|key| key & READ_BIT == 0);
        self.has_contention.store(has_hot_writes && now < *contention_end, Relaxed);
        let mut keys = hot_ends.keys().copied();
        self.hot_keys.iter().for_each(|hot_key| hot_key.store(keys.next().unwrap_or(0), Relaxed));
    }
}

fn has_different_items<T: PartialEq>(mut items: impl Iterator<Item = T>) -> bool {
    items.next().is_some_and(|first| items.any(|item| item != first))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_each_repository_and_kind_of_request_by_its_own_share() {
        let repositories = HotRepositories::new(8, Arc::default());
        let mut now = repositories.window.lock().started_at;
        // Each step has a number of windows and the samples in each. Eight workers fit 500 samples in a window.
        let steps =
            [(1, 99, false), (1, 101, true), (20, 51, true), (9, 0, true), (1, 49, false), (1, 99, false)];
        for (window_count, sample_count, expected) in steps {
            for _ in 0..window_count {
                (0..sample_count).for_each(|_| repositories.add_sample("a/busy", true, now));
                now += WINDOW_LENGTH;
                repositories.add_sample("a/light", true, now);
            }
            assert_eq!(repositories.is_hot("a/busy", true), expected, "sample_count={sample_count}");
            assert!(!repositories.is_hot("a/busy", false) && !repositories.is_hot("a/light", true));
        }
    }

    #[test]
    fn reports_contention_only_for_hot_writes_beside_another_repository() {
        let repositories = HotRepositories::new(1, Arc::default());
        let mut now = repositories.window.lock().started_at;
        // Each step has whether the hot requests are reads, and the repository of one further read.
        let steps = [(true, "a/busy", false), (true, "a/light", false), (false, "a/light", true)];
        let later_steps = (1..=10).map(|window_count| (false, "a/busy", window_count < 10));
        for (index, (is_read, name, expected)) in steps.into_iter().chain(later_steps).enumerate() {
            (0..100).for_each(|_| repositories.add_sample("a/busy", is_read, now));
            now += WINDOW_LENGTH;
            repositories.add_sample(name, true, now);
            assert_eq!(repositories.has_contention.load(Relaxed), expected, "index={index}");
        }
    }
}
