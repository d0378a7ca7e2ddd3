//! The settings of one schedule. Each enables only some faults, so that rare combinations occur often.

use std::time::Duration;

use crate::faults::{FAULT_WEIGHTS, Fault};
use crate::network::Conditions;
use crate::random::{choose_item, choose_weighted, sample_range};

pub const FOUNDER_NAMES: [&str; 5] = ["east-1", "east-2", "west-1", "west-2", "far-1"];
const SPARE_NAMES: [&str; 2] = ["far-2", "east-3"];
/// Exceeds the duration of every schedule.
pub const LONG_RETENTION: Duration = Duration::from_hours(24);

#[derive(Debug)]
pub struct Scenario {
    pub node_names: Vec<&'static str>,
    pub group_count: u32,
    pub retention: Duration,
    pub replacement_timeout: Duration,
    pub copy_rate: u64,
    pub conditions: Conditions,
    pub max_disk_latency: Duration,
    pub stall_probability: f64,
    pub client_count: usize,
    pub landing_client_count: usize,
    pub max_request_interval: Duration,
    pub fault_count: usize,
    pub max_fault_interval: Duration,
    pub fault_weights: Vec<(Fault, u32)>,
    /// Whether any set of clocks jumps, stops or misses a suspension.
    pub has_clock_faults: bool,
}

impl Scenario {
    pub fn generate_scenario() -> Self {
        let choose_milliseconds = |values: &[u64]| Duration::from_millis(choose_item(values));
        let scale_weight = |&(fault, weight): &(Fault, u32)| match fault {
            Fault::Start => (fault, weight),
            _ => (fault, weight * choose_item(&[0, 0, 1, 1, 4])),
        };
        Self {
            node_names: [&FOUNDER_NAMES[..], &SPARE_NAMES[..sample_range(0..=SPARE_NAMES.len())]].concat(),
            group_count: choose_item(&[1, 2, 4]),
            retention: choose_weighted(&[
                (Duration::ZERO, 1),
                (Duration::from_secs(5), 1),
                (LONG_RETENTION, 3),
            ]),
            replacement_timeout: Duration::from_secs(choose_item(&[2, 3600, 3600])),
            copy_rate: choose_item(&[64 << 10, 1 << 20, 128 << 20]),
            conditions: Conditions {
                far_delay: choose_milliseconds(&[1, 12]),
                max_jitter: choose_milliseconds(&[0, 3, 30]),
                loss_probability: choose_item(&[0.0, 0.0, 0.01, 0.05]),
                long_delay_probability: choose_item(&[0.0, 0.0, 0.005]),
            },
            max_disk_latency: choose_milliseconds(&[0, 2, 20]),
            stall_probability: choose_item(&[0.0, 0.0, 0.002, 0.02]),
            client_count: sample_range(2..=4),
            landing_client_count: 0,
            max_request_interval: choose_milliseconds(&[300, 1000]),
            fault_count: sample_range(5..=30),
            max_fault_interval: choose_milliseconds(&[500, 2000, 4000]),
            fault_weights: FAULT_WEIGHTS.iter().map(scale_weight).collect(),
            has_clock_faults: false,
        }
    }
}
