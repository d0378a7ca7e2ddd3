//! The main figures of a phase, with the near sites merged.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::recorder::{Latencies, Operation, Recorder};
use crate::report::{Percentiles, format_milliseconds};

#[derive(Serialize)]
struct SummaryRow {
    name: String,
    request_count: u64,
    miss_count: u64,
    #[serde(flatten)]
    latency: Percentiles,
}

#[derive(Serialize)]
pub struct Summary(Vec<SummaryRow>);

impl Summary {
    /// Omits the requests through faulted nodes. Every site except `far` is near.
    pub fn build_summary(
        recorder: &Recorder,
        site_names: &[String],
        is_in_phase: impl Fn(usize) -> bool,
    ) -> Self {
        let iterate_rows = || recorder.rows.iter().filter(|(key, _)| is_in_phase(key.phase_index));
        // The POST of a whole push is also recorded as `PushPost`.
        let small_push = match iterate_rows().any(|(key, _)| key.operation == Operation::WholePush) {
            true => Operation::WholePush,
            false => Operation::PushPost,
        };
        let measures: [(&str, &[Operation]); 5] = [
            ("push_up_to_64_kb", &[small_push]),
            ("push_of_any_size", &[small_push, Operation::LargePush]),
            ("ref_read", &[Operation::RefLookup, Operation::NoOpFetch]),
            ("shallow_clone", &[Operation::ShallowClone]),
            ("blobless_clone", &[Operation::BloblessClone]),
        ];
        let mut summary = Self(Vec::new());
        for (measure, operations) in measures {
            for (label, is_far) in [("near", false), ("far", true)] {
                let rows = iterate_rows().filter(|(key, _)| {
                    operations.contains(&key.operation)
                        && key.site_index.is_some_and(|index| (site_names[index] == "far") == is_far)
                });
                summary.add_row(format!("{measure} {label}"), rows.map(|(_, latencies)| latencies));
            }
        }
        let mut lags_by_group: BTreeMap<&str, Vec<&Latencies>> = BTreeMap::new();
        for ((_, group_name), lag) in recorder.lags.iter().filter(|((index, _), _)| is_in_phase(*index)) {
            lags_by_group.entry(group_name).or_default().push(lag);
        }
        for (group_name, lags) in lags_by_group {
            summary.add_row(format!("send_lag {group_name}"), lags);
        }
        let waits = recorder.connection_waits.iter().filter(|(index, _)| is_in_phase(**index));
        summary.add_row("connection_wait".into(), waits.map(|(_, waits)| waits));
        summary
    }

    /// Adds the union of `parts`, unless it is empty.
    fn add_row<'a>(&mut self, name: String, parts: impl IntoIterator<Item = &'a Latencies>) {
        let mut total = Latencies::default();
        parts.into_iter().for_each(|part| total.merge_from(part));
        let (request_count, miss_count) = (total.get_request_count(), total.get_miss_count());
        if request_count > 0 {
            self.0.push(SummaryRow {
                name,
                request_count,
                miss_count,
                latency: Percentiles::from_latencies(&total),
            });
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|SummaryRow { name, request_count, miss_count, latency }| {
            let [p50, p99] = [latency.p50_ms, latency.p99_ms].map(format_milliseconds);
            writeln!(
                output,
                "{name:<21} p99 {p99:>8}  p50 {p50:>8}  {request_count} requests, {miss_count} misses"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::recorder::RowKey;

    #[test]
    fn merges_the_near_sites_and_counts_each_push_once() {
        let mut recorder = Recorder::default();
        for (phase_index, operation, site_index, milliseconds) in [
            (1, Operation::WholePush, Some(0), 5),
            (1, Operation::PushPost, Some(0), 3),
            (1, Operation::WholePush, Some(1), 6),
            (1, Operation::LargePush, Some(1), 30),
            (1, Operation::WholePush, Some(2), 60),
            (1, Operation::WholePush, None, 900),
            (0, Operation::WholePush, Some(0), 900),
        ] {
            let row = recorder.rows.entry(RowKey { phase_index, operation, site_index }).or_default();
            row.add_result(Duration::from_millis(milliseconds), Ok(()));
        }
        let summary =
            Summary::build_summary(&recorder, &["east", "west", "far"].map(String::from), |index| index == 1);
        let actual: Vec<_> =
            summary.0.iter().map(|row| (row.name.as_str(), row.request_count, row.latency.p99_ms)).collect();
        let expected = [
            ("push_up_to_64_kb near", 2, Some(6.0)),
            ("push_up_to_64_kb far", 1, Some(60.0)),
            ("push_of_any_size near", 3, Some(30.0)),
            ("push_of_any_size far", 1, Some(60.0)),
        ];
        assert_eq!(actual, expected);
    }
}
