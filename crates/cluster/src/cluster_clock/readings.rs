//! Bounds the time of day by the clocks that peers have read after a request arrived. No I/O.
//!
//! Freshness is causal. A node numbers its messages by one counter, and each reading has the counter of the message
//! that it answers, so neither a suspension nor a delayed message makes an old reading fresh.

use refquorum_types::{NodeId, QUORUM_SIZE};
use smallvec::SmallVec;

use super::MAX_SITE_CLOCK_COUNT;

/// A Unix time or a monotonic time.
pub(super) type Microseconds = i64;
pub(super) type SiteHash = u64;

#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub node: NodeId,
    pub site: SiteHash,
    /// That of the message that the peer had received before it read its clock.
    pub counter: u64,
    /// The peer's time of day less the local monotonic time at the arrival of the reading.
    pub offset: Microseconds,
}

/// The clock of this node, which is always fresh.
#[derive(Clone, Copy, Debug)]
pub(super) struct LocalClock {
    pub site: SiteHash,
    pub time: Microseconds,
    pub monotonic_time: Microseconds,
}

/// With at most two wrong clocks, a correct clock has reached `min_time`, and one has not exceeded `max_time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TimeBounds {
    pub min_time: Microseconds,
    pub max_time: Microseconds,
}

impl TimeBounds {
    /// Returns `None` unless three clocks agree.
    pub fn has_reached_time(self, time: Microseconds) -> Option<bool> {
        (time <= self.min_time || self.max_time < time).then_some(time <= self.min_time)
    }

    pub fn get_uncertainty(self) -> Microseconds {
        self.max_time.saturating_sub(self.min_time)
    }
}

/// The two freshest readings that form a quorum with the local clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FreshestQuorum {
    pub min_counter: u64,
    pub max_offset: Microseconds,
}

/// The latest reading of each peer, by descending `counter`.
#[derive(Debug, Default)]
pub(super) struct Readings(Vec<Reading>);

/// Returns the values of the first three of `clocks` that are not all at one site, whose nodes may share a time server.
fn select_quorum<T>(clocks: impl Iterator<Item = (SiteHash, T)>) -> Option<[T; QUORUM_SIZE]> {
    let mut sites = SmallVec::<[SiteHash; QUORUM_SIZE]>::new();
    let selected_values = clocks.filter_map(|(site, value)| {
        (sites.iter().filter(|other| **other == site).count() < MAX_SITE_CLOCK_COUNT).then(|| {
            sites.push(site);
            value
        })
    });
    SmallVec::from_iter(selected_values.take(QUORUM_SIZE)).into_inner().ok()
}

impl Readings {
    pub fn add_reading(&mut self, reading: Reading) {
        if let Some(index) = self.0.iter().position(|other| other.node == reading.node) {
            if self.0[index].counter > reading.counter {
                return;
            }
            self.0.remove(index);
        }
        self.0.insert(self.0.partition_point(|other| other.counter >= reading.counter), reading);
    }

    pub fn find_freshest_quorum(&self, local_site: SiteHash) -> Option<FreshestQuorum> {
        let peers = self.0.iter().map(|reading| (reading.site, Some(reading)));
        let [_, first, second] = select_quorum([(local_site, None)].into_iter().chain(peers))?;
        Some(FreshestQuorum { min_counter: second?.counter, max_offset: first?.offset.max(second?.offset) })
    }

    /// Returns `None` unless `local` and the readings with at least `min_counter` include a quorum.
    pub fn compute_bounds(&self, local: LocalClock, min_counter: u64) -> Option<TimeBounds> {
        let fresh_readings = self.0.iter().take_while(|reading| reading.counter >= min_counter);
        let mut clocks: SmallVec<[_; 8]> = fresh_readings
            .map(|reading| (reading.site, reading.offset.saturating_add(local.monotonic_time)))
            .chain([(local.site, local.time)])
            .collect();
        clocks.sort_unstable_by_key(|(_, time)| *time);
        let [.., min_time] = select_quorum(clocks.iter().copied().rev())?;
        let [.., max_time] = select_quorum(clocks.iter().copied())?;
        Some(TimeBounds { min_time, max_time })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TRUE_TIME: Microseconds = 1000;
    const MONOTONIC_TIME: Microseconds = 70;
    const ARRIVAL_COUNTER: u64 = 50;
    const SEED_COUNT: u64 = 20_000;

    #[derive(Debug)]
    struct Case {
        readings: Readings,
        local: LocalClock,
        /// The sites and times of the local clock and of the fresh readings.
        fresh_clocks: Vec<(SiteHash, Microseconds)>,
    }

    /// `is_wrong` takes the index and the site of a node. Each peer also has an outdated reading with any time.
    fn generate_case(random: &mut StdRng, is_wrong: impl Fn(u64, SiteHash) -> bool) -> Case {
        let mut nodes = Vec::from_iter((0..random.random_range(5..10)).map(|index| {
            let time =
                if is_wrong(index, index % 3) { random.random_range(0..2 * TRUE_TIME) } else { TRUE_TIME };
            (NodeId(index), index % 3, time)
        }));
        nodes.shuffle(random);
        let local = LocalClock { site: nodes[0].1, time: nodes[0].2, monotonic_time: MONOTONIC_TIME };
        let (mut messages, mut fresh_clocks) = (Vec::new(), vec![(local.site, local.time)]);
        for &(node, site, time) in &nodes[1..] {
            let (counter, offset) =
                (random.random_range(0..ARRIVAL_COUNTER), random.random_range(0..2 * TRUE_TIME));
            messages.push(Reading { node, site, counter, offset });
            if random.random_bool(0.7) {
                let counter = ARRIVAL_COUNTER + random.random_range(0..3);
                messages.push(Reading { node, site, counter, offset: time - MONOTONIC_TIME });
                fresh_clocks.push((site, time));
            }
        }
        messages.shuffle(random);
        let mut readings = Readings::default();
        messages.into_iter().for_each(|reading| readings.add_reading(reading));
        Case { readings, local, fresh_clocks }
    }

    fn has_quorum(case: &Case, predicate: impl Fn(Microseconds) -> bool) -> bool {
        let sites = Vec::from_iter(
            case.fresh_clocks.iter().filter(|(_, time)| predicate(*time)).map(|(site, _)| site),
        );
        sites.len() >= QUORUM_SIZE && sites.iter().any(|site| *site != sites[0])
    }

    #[test]
    fn decides_exactly_if_three_fresh_clocks_agree() {
        for seed in 0..SEED_COUNT {
            let random = &mut StdRng::seed_from_u64(seed);
            let case = generate_case(random, |_, _| true);
            let bounds = case.readings.compute_bounds(case.local, ARRIVAL_COUNTER);
            for expiry_time in case.fresh_clocks.iter().flat_map(|(_, time)| [*time, time + 1]) {
                let is_expired = has_quorum(&case, |time| time >= expiry_time);
                let expected =
                    (is_expired || has_quorum(&case, |time| time < expiry_time)).then_some(is_expired);
                let actual = bounds.and_then(|bounds| bounds.has_reached_time(expiry_time));
                assert_eq!(actual, expected, "seed={seed}, expiry_time={expiry_time}, {case:?}");
            }
        }
    }

    #[test]
    fn bounds_the_true_time_despite_two_wrong_clocks_or_one_wrong_site() {
        for seed in 0..SEED_COUNT {
            let is_wrong = |index, site| if seed % 2 == 0 { index < 2 } else { site == 0 };
            let case = generate_case(&mut StdRng::seed_from_u64(seed), is_wrong);
            let bounds = case.readings.compute_bounds(case.local, ARRIVAL_COUNTER);
            let contains_true_time =
                |bounds: TimeBounds| (bounds.min_time..=bounds.max_time).contains(&TRUE_TIME);
            assert!(bounds.is_none_or(contains_true_time), "seed={seed}, {case:?}");
            if has_quorum(&case, |time| time == TRUE_TIME) {
                assert_eq!(bounds.map(TimeBounds::get_uncertainty), Some(0), "seed={seed}, {case:?}");
            }
        }
    }

    #[test]
    fn freshest_quorum_has_the_highest_counter_with_bounds_and_limits_them() {
        for seed in 0..SEED_COUNT {
            let Case { readings, local, .. } = generate_case(&mut StdRng::seed_from_u64(seed), |_, _| true);
            let quorum = readings.find_freshest_quorum(local.site).unwrap();
            let bounds = readings.compute_bounds(local, quorum.min_counter).unwrap();
            assert!(bounds.max_time <= local.time.max(quorum.max_offset + MONOTONIC_TIME), "seed={seed}");
            assert_eq!(readings.compute_bounds(local, quorum.min_counter + 1), None, "seed={seed}");
        }
    }
}
