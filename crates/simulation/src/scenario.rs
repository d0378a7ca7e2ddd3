//! The parameters of one schedule. Each seed enables its own subset of the faults and operations.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use refquorum_replication::Settings;

use crate::faults::Fault;
use crate::network::MESSAGE_KIND_COUNT;
use crate::workload::Request;
use crate::{NODE_COUNT, Random};

/// The site of each node. Site 2 is far.
const SITES: [usize; NODE_COUNT] = [0, 0, 1, 1, 2, 0];

#[derive(Clone, Debug)]
pub struct Scenario {
    pub settings: Arc<Settings>,
    /// Set if the timeouts are unrelated to each other, so that a request may expire in a healthy cluster.
    pub(crate) has_arbitrary_timeouts: bool,
    pub(crate) clock_rate_percents: [u32; NODE_COUNT],
    pub(crate) total_clock_regression: Duration,
    /// Set if some reads defer their barrier, and some expedite it.
    pub(crate) varies_reads: bool,
    /// Set if most updates need endorsements, and revocations and erasures occur.
    pub(crate) uses_endorsements: bool,

    /// One-way, indexed by sender and receiver.
    pub(crate) latencies: [[Duration; NODE_COUNT]; NODE_COUNT],
    pub(crate) sync_latency: Duration,
    /// The duration of one step of a collection, a seat copy or the spread of an epoch.
    pub(crate) background_latency: Duration,
    pub jitter_percent: u32,
    /// Set if each link delivers in order, as a TCP connection does. Duplicates still arrive late.
    pub(crate) preserves_order: bool,
    pub(crate) long_delay_probability: f64,
    pub(crate) max_long_delay: Duration,
    pub(crate) loss_probabilities: [f64; MESSAGE_KIND_COUNT],
    pub(crate) duplication_probability: f64,
    pub(crate) fetch_failure_probability: f64,
    /// The probability that a node misjudges whether a peer is responsive.
    pub(crate) detection_error_probability: f64,
    /// The probability of a crash right after a message, a sync or a step of a collection.
    pub(crate) crash_probability: f64,
    pub(crate) max_outage: Duration,

    pub(crate) heartbeat_interval: Duration,
    pub(crate) exchanges_rounds: bool,
    pub(crate) runs_anti_entropy: bool,
    /// If not zero, heartbeats carry no epochs, and half of the nodes learn an epoch up to this much later.
    pub(crate) max_epoch_delay: Duration,
}

/// What a schedule does before the cluster heals.
#[derive(Clone, Debug)]
pub(crate) struct Workload {
    pub step_count: u32,
    pub max_step_interval: Duration,
    pub fault_probability: f64,
    pub faults: Vec<(Fault, u32)>,
    pub requests: Vec<(Request, u32)>,
    pub names: Vec<&'static str>,
    /// The probability that a request goes to the node of the previous one, which may hold a ballot.
    pub node_affinity: f64,
    pub deletion_probability: f64,
    pub attachment_probability: f64,
}

fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

/// Keeps each element with `probability`, and at least one.
fn choose_subset<T: Copy>(random: &mut Random, values: &[T], probability: f64) -> Vec<T> {
    let subset: Vec<T> = values.iter().copied().filter(|_| random.random_bool(probability)).collect();
    if subset.is_empty() { vec![choose_value(random, values)] } else { subset }
}

fn build_latencies(near: Duration, far: Duration) -> [[Duration; NODE_COUNT]; NODE_COUNT] {
    SITES.map(|sender| {
        SITES.map(|receiver| match (sender, receiver) {
            _ if sender == receiver => near / 10,
            (2, _) | (_, 2) => far,
            _ => near,
        })
    })
}

/// Scales the default timeouts together, or independently if `is_arbitrary` is set.
fn generate_settings(random: &mut Random, is_arbitrary: bool) -> Settings {
    let defaults = Settings::default();
    let divisor = choose_value(random, &[1, 4, 16, 16, 64]);
    let percents: &[u32] = if is_arbitrary { &[10, 30, 100, 300] } else { &[80, 100, 125] };
    let mut scale = |duration: Duration| duration * choose_value(random, percents) / 100 / divisor;
    Settings {
        max_read_delay: Settings::default().max_read_delay,
        max_update_delay: defaults.max_update_delay,
        request_timeout: scale(defaults.request_timeout),
        no_majority_timeout: scale(defaults.no_majority_timeout),
        attempt_timeout: scale(defaults.attempt_timeout),
        timeout_per_register: scale(defaults.timeout_per_register),
        backoff_unit: scale(defaults.backoff_unit),
        min_barrier_interval: defaults.min_barrier_interval / divisor,
        max_barrier_interval: defaults.max_barrier_interval / divisor,
        deferred_barrier_interval: defaults.deferred_barrier_interval / divisor,
        barrier_hedge_delay: scale(defaults.barrier_hedge_delay),
        max_barrier_backoff: defaults.max_barrier_backoff / divisor,
        catch_up_delay: scale(defaults.catch_up_delay),
        lag_timeout: scale(defaults.lag_timeout),
        max_missing_count: 64 / divisor as usize,
        settle_timeout: scale(defaults.settle_timeout),
        maintenance_interval: scale(defaults.maintenance_interval / 2),
        ballot_lifetime: scale(defaults.ballot_lifetime / 16),
        commit_retention: scale(defaults.commit_retention / 4),
        near_round_trip: Duration::from_millis(choose_value(random, &[0, 5, 5, 1000])),
        min_vacuum_count: choose_value(random, &[1, 1, 2, 4096]),
        max_inline_weight: match divisor {
            4 => 0,
            64 => 3,
            _ => defaults.max_inline_weight,
        },
        max_registers_size: defaults.max_registers_size,
    }
}

impl Scenario {
    /// Returns a scenario without faults or jitter, with the default settings: round trips of 1 ms between
    /// nodes 0, 1 and nodes 2, 3, and of 25 ms to node 4; a sync takes 0.4 ms.
    pub fn build_realistic() -> Self {
        Self {
            settings: Arc::new(Settings::default()),
            has_arbitrary_timeouts: false,
            clock_rate_percents: [100; NODE_COUNT],
            total_clock_regression: Duration::ZERO,
            varies_reads: false,
            uses_endorsements: false,
            latencies: build_latencies(Duration::from_micros(500), Duration::from_micros(12_500)),
            sync_latency: Duration::from_micros(400),
            background_latency: Duration::from_millis(1),
            jitter_percent: 0,
            preserves_order: true,
            long_delay_probability: 0.0,
            max_long_delay: Duration::ZERO,
            loss_probabilities: [0.0; MESSAGE_KIND_COUNT],
            duplication_probability: 0.0,
            fetch_failure_probability: 0.0,
            detection_error_probability: 0.0,
            crash_probability: 0.0,
            max_outage: Duration::ZERO,
            heartbeat_interval: Duration::from_millis(50),
            exchanges_rounds: true,
            runs_anti_entropy: true,
            max_epoch_delay: Duration::ZERO,
        }
    }

    pub(crate) fn generate_scenario(random: &mut Random, uses_endorsements: bool) -> Self {
        let has_arbitrary_timeouts = random.random_bool(0.4);
        let near = Duration::from_micros(500);
        let mut latencies = build_latencies(near, near * choose_value(random, &[1, 4, 25]));
        if random.random() {
            latencies.as_flattened_mut().fill_with(|| near * random.random_range(1..=20) / 5);
        }
        let base_loss = choose_value(random, &[0.0, 0.0, 0.02, 0.1, 0.25]);
        let max_skew_percent = choose_value(random, &[0, 5, 30]);
        Self {
            settings: Arc::new(generate_settings(random, has_arbitrary_timeouts)),
            has_arbitrary_timeouts,
            clock_rate_percents: std::array::from_fn(|_| {
                random.random_range(100 - max_skew_percent..=100 + max_skew_percent)
            }),
            total_clock_regression: Duration::ZERO,
            varies_reads: true,
            uses_endorsements,
            latencies,
            sync_latency: Duration::from_micros(choose_value(random, &[50, 400, 2000])),
            background_latency: Duration::from_micros(choose_value(random, &[200, 1000, 5000])),
            jitter_percent: choose_value(random, &[0, 50, 400]),
            preserves_order: random.random_bool(0.2),
            long_delay_probability: choose_value(random, &[0.0, 0.02, 0.1, 0.3]),
            max_long_delay: Duration::from_millis(choose_value(random, &[10, 50, 250])),
            loss_probabilities: std::array::from_fn(|_| {
                if random.random_bool(0.15) { choose_value(random, &[0.3, 0.5, 0.9]) } else { base_loss }
            }),
            duplication_probability: choose_value(random, &[0.0, 0.02, 0.2]),
            fetch_failure_probability: choose_value(random, &[0.0, 0.1, 0.6]),
            detection_error_probability: choose_value(random, &[0.0, 0.0, 0.2]),
            crash_probability: choose_value(random, &[0.0, 0.0, 0.003, 0.02]),
            max_outage: Duration::from_millis(choose_value(random, &[1, 10, 100])),
            heartbeat_interval: Duration::from_millis(choose_value(random, &[5, 20, 100])),
            exchanges_rounds: random.random(),
            runs_anti_entropy: random.random(),
            max_epoch_delay: Duration::from_millis(choose_value(random, &[0, 0, 100, 1000])),
        }
    }

    /// Ends the faults, and makes the network and the disks fast relative to the timeouts.
    pub(crate) fn heal_faults(&mut self) {
        let latency = self.settings.attempt_timeout.min(self.settings.request_timeout / 8) / 400;
        *self = Self {
            settings: self.settings.clone(),
            has_arbitrary_timeouts: self.has_arbitrary_timeouts,
            clock_rate_percents: self.clock_rate_percents,
            varies_reads: self.varies_reads,
            uses_endorsements: self.uses_endorsements,
            latencies: build_latencies(latency, 8 * latency),
            sync_latency: latency,
            background_latency: latency,
            jitter_percent: self.jitter_percent.min(50),
            preserves_order: false,
            heartbeat_interval: self.settings.maintenance_interval,
            exchanges_rounds: self.exchanges_rounds,
            ..Self::build_realistic()
        };
    }

    /// Returns a bound on the time that a replica takes to answer a request in a healed cluster.
    pub(crate) fn get_request_duration(&self) -> Duration {
        self.settings.request_timeout + self.settings.lag_timeout + 100 * self.settings.timeout_per_register
    }
}

impl Workload {
    pub fn generate_workload(random: &mut Random) -> Self {
        let name_probability = choose_value(random, &[0.4, 0.7, 1.0]);
        let fault_kind_probability = choose_value(random, &[0.1, 0.25, 0.5]);
        let mut requests = choose_subset(random, &Request::WEIGHTS, 0.6);
        requests.push((Request::SingleUpdate, 4));
        Self {
            step_count: random.random_range(10..100),
            max_step_interval: Duration::from_millis(choose_value(random, &[2, 8, 8, 32, 100])),
            fault_probability: choose_value(random, &[0.03, 0.1, 0.3, 0.5]),
            faults: choose_subset(random, &Fault::WEIGHTS, fault_kind_probability),
            requests,
            names: choose_subset(random, &crate::model::NAMES[1..], name_probability),
            node_affinity: choose_value(random, &[0.0, 0.5, 0.8]),
            deletion_probability: choose_value(random, &[0.1, 0.3, 0.6]),
            attachment_probability: choose_value(random, &[0.0, 0.8, 1.0]),
        }
    }
}
