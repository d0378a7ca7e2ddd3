//! The moving averages of the request rates of this node's busiest repositories.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use serde::Serialize;
use utoipa::ToSchema;

/// CPU times of a read, and of a write or a push advertisement with its work on all replicas.
const READ_COST: Duration = Duration::from_micros(40);
const WRITE_COST: Duration = Duration::from_micros(800);
const AVERAGING_TIME: Duration = Duration::from_secs(10);
/// Above this many repositories, the less busy half is removed.
const MAX_TRACKED_COUNT: usize = 512;
const MAX_LISTED_COUNT: usize = 20;

pub(crate) fn estimate_cost(is_read: bool) -> Duration {
    if is_read { READ_COST } else { WRITE_COST }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct RepositoryLoad {
    /// `OWNER/NAME`, as requested.
    pub name: String,
    pub reads_per_second: f64,
    /// Includes push advertisements.
    pub writes_per_second: f64,
    /// Whether its reads or writes run on the threads for hot repositories.
    pub is_hot: bool,
}

#[derive(Clone, Copy, Default)]
struct Rates {
    reads_per_second: f64,
    writes_per_second: f64,
}

impl Rates {
    fn compute_cost(self) -> Duration {
        READ_COST.mul_f64(self.reads_per_second) + WRITE_COST.mul_f64(self.writes_per_second)
    }
}

pub(crate) struct RequestRates {
    rates_by_name: HashMap<Box<str>, Rates>,
    updated_at: Instant,
}

impl RequestRates {
    pub fn new(now: Instant) -> Self {
        Self { rates_by_name: HashMap::default(), updated_at: now }
    }

    pub fn advance_time(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.updated_at);
        self.updated_at += elapsed;
        let decay = (-elapsed.div_duration_f64(AVERAGING_TIME)).exp();
        for rates in self.rates_by_name.values_mut() {
            rates.reads_per_second *= decay;
            rates.writes_per_second *= decay;
        }
        let mut costs: Vec<_> = self.rates_by_name.values().map(|rates| rates.compute_cost()).collect();
        let max_removed_cost = match costs.len() {
            ..=MAX_TRACKED_COUNT => READ_COST / 10,
            count => *costs.select_nth_unstable(count - MAX_TRACKED_COUNT / 2).1,
        };
        self.rates_by_name.retain(|_, rates| rates.compute_cost() > max_removed_cost);
    }

    /// Adds requests that together take `total_cost`.
    pub fn add_requests(&mut self, name: Box<str>, is_read: bool, total_cost: Duration) {
        let rates = self.rates_by_name.entry(name).or_default();
        let rate = if is_read { &mut rates.reads_per_second } else { &mut rates.writes_per_second };
        *rate += total_cost.div_duration_f64(estimate_cost(is_read)) / AVERAGING_TIME.as_secs_f64();
    }

    pub fn list_busiest(&self, is_hot: impl Fn(&str) -> bool) -> Vec<RepositoryLoad> {
        let mut entries: Vec<_> = self.rates_by_name.iter().map(|(name, rates)| (&**name, rates)).collect();
        entries.sort_unstable_by_key(|(name, rates)| (std::cmp::Reverse(rates.compute_cost()), *name));
        let describe_load = |(name, rates): (&str, &Rates)| RepositoryLoad {
            name: name.to_string(),
            reads_per_second: rates.reads_per_second,
            writes_per_second: rates.writes_per_second,
            is_hot: is_hot(name),
        };
        entries.into_iter().take(MAX_LISTED_COUNT).map(describe_load).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_by_cost_among_many_repositories_and_removes_idle_ones() {
        let mut now = Instant::now();
        let mut rates = RequestRates::new(now);
        for step in 0..600 {
            now += Duration::from_millis(100);
            rates.advance_time(now);
            assert!(rates.rates_by_name.len() <= MAX_TRACKED_COUNT);
            rates.add_requests("a/read".into(), true, 100 * READ_COST);
            rates.add_requests("a/written".into(), false, 10 * WRITE_COST);
            (0..100)
                .for_each(|index| rates.add_requests(format!("{step}/{index}").into(), false, WRITE_COST));
        }
        let loads = rates.list_busiest(|_| false);
        assert_eq!(
            (loads.len(), &*loads[0].name, &*loads[1].name),
            (MAX_LISTED_COUNT, "a/written", "a/read")
        );
        assert!((99.0..101.0).contains(&loads[0].writes_per_second));
        assert!((990.0..1010.0).contains(&loads[1].reads_per_second));
        rates.advance_time(now + Duration::from_mins(3));
        assert!(rates.list_busiest(|_| false).is_empty());
    }
}
