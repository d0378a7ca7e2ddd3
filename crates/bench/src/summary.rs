//! The main figures of a phase on one line, and whether the generator sent its requests on time.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::recorder::{Latencies, Operation};
use crate::report::{format_milliseconds, round_value};
use crate::usage::ProcessUsage;

/// The p99 of the send lag may always be this long.
const ALLOWED_LAG_MILLISECONDS: f64 = 1.0;
/// A longer one may be this fraction of the p99 of the same requests at the near sites.
const ALLOWED_LAG_FRACTION: f64 = 0.1;
/// With fewer requests, as in a recovery of a few milliseconds, a p99 is only their maximum.
const MIN_LAG_SAMPLE_COUNT: u64 = 100;

/// The operation, the site and the latencies of requests through live nodes.
pub type SiteRow<'a> = (Operation, &'a str, &'a Latencies);

#[derive(Serialize)]
pub struct Summary {
    /// `None` is a miss. Every site other than `far` is near.
    #[serde(flatten, serialize_with = "serialize_latencies")]
    latencies: Vec<(String, Option<f64>)>,
    /// Of requests through live nodes.
    miss_count: u64,
    node_cpu_cores: Option<f64>,
    node_cpu_microseconds_per_push: Option<u64>,
    max_node_resident_mib: Option<u64>,
    pub is_on_time: bool,
}

fn serialize_latencies<S: Serializer>(
    pairs: &[(String, Option<f64>)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(pairs.iter().map(|(key, value)| (format!("{key}_ms"), value)))
}

/// Returns whether `lag` is small beside `latencies`, which include it.
fn is_lag_acceptable(lag: &Latencies, latencies: &Latencies) -> bool {
    let relative_limit = latencies.get_quantile(0.99).unwrap_or(0.0) * ALLOWED_LAG_FRACTION;
    lag.get_request_count() < MIN_LAG_SAMPLE_COUNT
        || lag.get_quantile(0.99).is_none_or(|lag| lag <= relative_limit.max(ALLOWED_LAG_MILLISECONDS))
}

impl Summary {
    /// `lags` has the send lags of the pushes and of the reads.
    pub fn build_summary(
        rows: &[SiteRow<'_>],
        lags: &[Latencies; 2],
        servers: &[ProcessUsage],
        seconds: f64,
    ) -> Self {
        let merge_rows = |operations: &[Operation], is_included: fn(&str) -> bool| {
            let mut merged = Latencies::default();
            let rows = rows
                .iter()
                .filter(|(operation, site, _)| operations.contains(operation) && is_included(site));
            rows.for_each(|(_, _, latencies)| merged.merge_from(latencies));
            merged
        };
        let merge_by_distance = |operations: &[Operation]| {
            [merge_rows(operations, |site| site != "far"), merge_rows(operations, |site| site == "far")]
        };
        // The POST of a whole push is also recorded by itself.
        let has_whole_pushes = rows.iter().any(|(operation, ..)| *operation == Operation::WholePush);
        let push = if has_whole_pushes { Operation::WholePush } else { Operation::PushPost };
        let [near_push, far_push] = merge_by_distance(&[push]);
        let [near_read, far_read] = merge_by_distance(&[Operation::RefLookup, Operation::NoOpFetch]);
        let [near_large_push, far_large_push] = merge_by_distance(&[Operation::LargePush]);
        let clones = merge_rows(&[Operation::ShallowClone], |_| true);

        let (p50, p99, max) = (("p50", 0.5), ("p99", 0.99), ("max", 1.0));
        let figures: [(_, _, &[_]); 9] = [
            ("near_push", &near_push, &[p50, p99, max]),
            ("far_push", &far_push, &[p50, p99, max]),
            ("near_large_push", &near_large_push, &[p50, p99]),
            ("far_large_push", &far_large_push, &[p50, p99]),
            ("near_read", &near_read, &[p99]),
            ("far_read", &far_read, &[p99]),
            ("shallow_clone", &clones, &[p99]),
            ("push_lag", &lags[0], &[p99]),
            ("read_lag", &lags[1], &[p99]),
        ];
        let mut latencies = Vec::new();
        for (name, row, quantiles) in figures.into_iter().filter(|(_, row, _)| row.get_request_count() > 0) {
            latencies.extend(
                quantiles.iter().map(|(suffix, rank)| (format!("{name}_{suffix}"), row.get_quantile(*rank))),
            );
        }

        let counted_rows =
            rows.iter().filter(|(operation, ..)| !has_whole_pushes || *operation != Operation::PushPost);
        let cpu_seconds =
            (!servers.is_empty()).then(|| servers.iter().map(|usage| usage.cpu_seconds).sum::<f64>());
        let push_rows = [&near_push, &far_push, &near_large_push, &far_large_push];
        let push_count = push_rows.iter().map(|row| row.completion_count).sum();
        let select_measured = |rows: [&Latencies; 4]| {
            rows.into_iter().find(|row| row.get_request_count() > 0).cloned().unwrap_or_default()
        };
        let pushes = select_measured([&near_push, &near_large_push, &far_push, &far_large_push]);
        let reads = select_measured([&near_read, &far_read, &near_push, &far_push]);
        Self {
            latencies,
            miss_count: counted_rows
                .map(|(.., row)| row.refused_count + row.failed_count + row.wrong_count)
                .sum(),
            node_cpu_cores: cpu_seconds.map(|cpu_seconds| round_value(cpu_seconds / seconds)),
            node_cpu_microseconds_per_push: cpu_seconds
                .and_then(|time| ((time * 1e6) as u64).checked_div(push_count)),
            max_node_resident_mib: servers.iter().filter_map(|usage| Some(usage.resident_bytes? >> 20)).max(),
            is_on_time: is_lag_acceptable(&lags[0], &pushes) && is_lag_acceptable(&lags[1], &reads),
        }
    }

    pub fn has_latencies(&self) -> bool {
        !self.latencies.is_empty()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.latencies {
            write!(output, "{name}={} ", format_milliseconds(*value))?;
        }
        write!(output, "misses={}", self.miss_count)?;
        if let Some(cores) = self.node_cpu_cores {
            write!(output, " node_cores={cores:.2}")?;
        }
        let counts = [
            ("cpu_us_per_push", self.node_cpu_microseconds_per_push),
            ("max_node_mib", self.max_node_resident_mib),
        ];
        for (name, count) in counts.into_iter().filter_map(|(name, count)| Some((name, count?))) {
            write!(output, " {name}={count}")?;
        }
        write!(output, " on_time={}", self.is_on_time)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::failure::Failure;

    fn create_latencies(microseconds: u64) -> Latencies {
        let mut latencies = Latencies::default();
        (0..MIN_LAG_SAMPLE_COUNT)
            .for_each(|_| latencies.add_result(Duration::from_micros(microseconds), Ok(())));
        latencies
    }

    #[test]
    fn merges_the_near_sites_and_counts_each_missed_push_once() {
        let (fast, slow, mut refused) =
            (create_latencies(3000), create_latencies(5000), Latencies::default());
        refused.add_result(Duration::ZERO, Err(&Failure::Refused(String::new())));
        let rows = [
            (Operation::WholePush, "east", &fast),
            (Operation::WholePush, "west", &slow),
            (Operation::WholePush, "far", &refused),
            (Operation::PushPost, "far", &refused),
        ];
        let line = Summary::build_summary(&rows, &Default::default(), &[], 1.0).to_string();
        assert!(line.contains("near_push_p99=5.00 ") && line.contains("far_push_p50=miss "), "{line}");
        assert!(line.ends_with("misses=1 on_time=true"), "{line}");
    }

    #[test]
    fn marks_a_send_lag_that_is_not_small_beside_the_latency() {
        for (lag, latency, expected) in [(900, 2000, true), (2000, 47_000, true), (40_000, 47_000, false)] {
            let (latencies, lags) =
                (create_latencies(latency), [Latencies::default(), create_latencies(lag)]);
            let summary =
                Summary::build_summary(&[(Operation::RefLookup, "east", &latencies)], &lags, &[], 1.0);
            assert_eq!(summary.is_on_time, expected, "lag={lag}, latency={latency}");
        }
    }
}
