//! The result of a run, as JSON and as tables.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::Ordering;

use indicatif::HumanBytes;
use serde::{Serialize, Serializer};
use serde_json::Value;

use crate::recorder::{Latencies, MISS_MICROSECONDS, Operation, Recorder};
use crate::run::{Phase, PhaseKind, Run, get_core_count};
use crate::summary::Summary;
use crate::usage::ProcessUsage;

/// Milliseconds. `None` means that the request at that rank is a miss.
#[derive(Serialize)]
pub struct Percentiles {
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl Percentiles {
    fn from_quantiles(get_quantile: impl Fn(f64) -> Option<f64>) -> Self {
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.9, 0.99, 0.999, 1.0].map(get_quantile);
        Self { p50_ms, p90_ms, p99_ms, p999_ms, max_ms }
    }

    pub fn from_latencies(latencies: &Latencies) -> Self {
        Self::from_quantiles(|quantile| latencies.get_quantile(quantile))
    }
}

#[derive(Serialize)]
struct Row {
    operation: Operation,
    /// A site, `all` for all live nodes, or `faulted`.
    site: String,
    request_count: u64,
    /// Answers that arrived during the phase. Under overload, fewer than the requests sent.
    answers_per_second: f64,
    refused_count: u64,
    failed_count: u64,
    wrong_count: u64,
    /// Lets the reports of several generators be merged.
    buckets: Vec<(u64, u64)>,
    #[serde(flatten)]
    latency: Percentiles,
}

#[derive(Serialize)]
struct ProcessReport {
    cpu_cores: f64,
    #[serde(flatten)]
    usage: ProcessUsage,
}

#[derive(Serialize)]
pub struct PhaseReport {
    pub name: String,
    pub is_disturbed: bool,
    /// The start and end of each occurrence, in seconds since the start of the run.
    pub intervals: Vec<(f64, f64)>,
    seconds: f64,
    rows: Vec<Row>,
    generator_lag: Option<Percentiles>,
    generator_cpu_cores: f64,
    servers: Vec<ProcessReport>,
    summary: Summary,
}

#[derive(Serialize)]
pub struct SeriesPoint {
    pub site: String,
    pub second: u64,
    request_count: usize,
    miss_count: usize,
    #[serde(flatten)]
    pub latency: Percentiles,
}

#[derive(Serialize)]
pub struct Report {
    target: String,
    seed: u64,
    core_count: usize,
    /// Why the run ended early.
    error: Option<String>,
    pub wrong_answer_count: u64,
    wrong_answers: BTreeMap<String, u64>,
    misses: BTreeMap<String, u64>,
    #[serde(serialize_with = "serialize_pairs")]
    values: Vec<(String, Value)>,
    pub phases: Vec<PhaseReport>,
    pub push_series: Vec<SeriesPoint>,
}

fn serialize_pairs<S: Serializer>(pairs: &[(String, Value)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(pairs.iter().map(|(key, value)| (key, value)))
}

pub fn round_value(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl Report {
    /// The last of `phases` only marks the end of the run.
    pub fn build_report(
        run: &Run,
        phases: &[Phase],
        values: Vec<(String, Value)>,
        error: Option<&anyhow::Error>,
    ) -> Self {
        let recorder = std::mem::take(&mut *run.recorder.lock());
        let is_reported = |index: &usize| {
            let phase = &phases[*index];
            phase.kind != PhaseKind::Unmeasured
                && phases[..*index].iter().all(|other| other.name != phase.name)
        };
        let build_phase_report = |index: usize| build_phase(run, &recorder, phases, &phases[index]);
        let phase_reports: Vec<_> = (0..phases.len()).filter(is_reported).map(build_phase_report).collect();
        let intervals = || phase_reports.iter().flat_map(|phase| &phase.intervals);
        let is_measured = |second: f64| intervals().any(|(start, end)| (*start..*end).contains(&second));
        let series: BTreeMap<_, _> = recorder
            .push_series
            .into_iter()
            .filter(|((_, second), _)| is_measured(*second as f64 + 0.5))
            .collect();
        let build_point = |((site_index, second), mut samples): ((usize, u64), Vec<u32>)| {
            samples.sort_unstable();
            let get_quantile = |quantile: f64| {
                let sample = samples[(quantile * samples.len() as f64).ceil() as usize - 1];
                (sample != MISS_MICROSECONDS).then(|| f64::from(sample) / 1000.0)
            };
            SeriesPoint {
                site: run.site_names[site_index].clone(),
                second,
                request_count: samples.len(),
                miss_count: samples.iter().filter(|sample| **sample == MISS_MICROSECONDS).count(),
                latency: Percentiles::from_quantiles(get_quantile),
            }
        };
        Self {
            target: run.target.description.clone(),
            seed: run.seed,
            core_count: get_core_count(),
            error: error.map(|error| format!("{error:#}")),
            wrong_answer_count: run.counters.wrong_count.load(Ordering::Relaxed),
            wrong_answers: recorder.wrong_messages,
            misses: recorder.miss_messages,
            values,
            push_series: series.into_iter().map(build_point).collect(),
            phases: phase_reports,
        }
    }
}

/// Merges every occurrence of the phase `first`.
fn build_phase(run: &Run, recorder: &Recorder, phases: &[Phase], first: &Phase) -> PhaseReport {
    let (mut intervals, mut generator_seconds, mut lag) = (Vec::new(), 0.0, Latencies::default());
    let mut servers: Vec<ProcessUsage> = Vec::new();
    let is_in_phase = |index: usize| phases[index].name == first.name;
    for [start, end] in phases.array_windows().filter(|[start, _]| start.name == first.name) {
        intervals.push((round_value(start.start.as_secs_f64()), round_value(end.start.as_secs_f64())));
        generator_seconds += end.generator_usage.cpu_seconds - start.generator_usage.cpu_seconds;
        for usage in end.server_usage.iter().map(|usage| usage.subtract_earlier(&start.server_usage)) {
            match servers.iter_mut().find(|server| server.name == usage.name) {
                Some(server) => {
                    *server = ProcessUsage { cpu_seconds: server.cpu_seconds + usage.cpu_seconds, ..usage }
                }
                None => servers.push(usage),
            }
        }
    }
    for (_, group_lag) in recorder.lags.iter().filter(|((index, _), _)| is_in_phase(*index)) {
        lag.merge_from(group_lag);
    }
    let seconds = intervals.iter().map(|(start, end)| end - start).sum::<f64>().max(1e-3);

    let site_labels: Vec<&str> =
        run.site_names.iter().map(String::as_str).chain(["all", "faulted"]).collect();
    let (all_index, faulted_index) = (run.site_names.len(), run.site_names.len() + 1);
    let mut rows: BTreeMap<(Operation, usize), Latencies> = BTreeMap::new();
    for (key, latencies) in recorder.rows.iter().filter(|(key, _)| is_in_phase(key.phase_index)) {
        let total_index = key.site_index.map(|_| all_index).filter(|_| run.site_names.len() > 1);
        for label_index in [key.site_index.unwrap_or(faulted_index)].into_iter().chain(total_index) {
            rows.entry((key.operation, label_index)).or_default().merge_from(latencies);
        }
    }
    let build_row = |((operation, label_index), latencies): ((Operation, usize), Latencies)| Row {
        operation,
        site: site_labels[label_index].to_owned(),
        request_count: latencies.get_request_count(),
        answers_per_second: round_value(latencies.completion_count as f64 / seconds),
        refused_count: latencies.refused_count,
        failed_count: latencies.failed_count,
        wrong_count: latencies.wrong_count,
        buckets: latencies.list_buckets(),
        latency: Percentiles::from_latencies(&latencies),
    };
    let build_server =
        |usage: ProcessUsage| ProcessReport { cpu_cores: round_value(usage.cpu_seconds / seconds), usage };
    PhaseReport {
        name: first.name.clone(),
        is_disturbed: first.kind == PhaseKind::Disturbed,
        intervals,
        seconds: round_value(seconds),
        rows: rows.into_iter().map(build_row).filter(|row| row.request_count > 0).collect(),
        generator_lag: (lag.get_request_count() > 0).then(|| Percentiles::from_latencies(&lag)),
        generator_cpu_cores: round_value(generator_seconds / seconds),
        servers: servers.into_iter().map(build_server).collect(),
        summary: Summary::build_summary(recorder, &run.site_names, is_in_phase),
    }
}

pub fn format_milliseconds(value: Option<f64>) -> String {
    value.map_or_else(|| "miss".to_owned(), |value| format!("{value:.2}"))
}

fn write_cells(
    output: &mut fmt::Formatter<'_>,
    operation: &str,
    site: &str,
    cells: &[impl fmt::Display],
) -> fmt::Result {
    write!(output, "{operation:<25}{site:<10}")?;
    cells.iter().try_for_each(|cell| write!(output, " {cell:>9}"))?;
    writeln!(output)
}

impl PhaseReport {
    fn write_summary(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "\n== summary of {} ({:.1} s), in ms ==\n{}", self.name, self.seconds, self.summary)?;
        write!(output, "CPU: generator {:.2} cores", self.generator_cpu_cores)?;
        if !self.servers.is_empty() {
            let cpu_seconds: f64 = self.servers.iter().map(|server| server.usage.cpu_seconds).sum();
            write!(output, "; nodes {:.2} cores, {cpu_seconds:.1} s", cpu_seconds / self.seconds)?;
        }
        writeln!(output)
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "\n== {} ({:.1} s) ==", self.name, self.seconds)?;
        let titles = [
            "requests",
            "answers/s",
            "refused",
            "failed",
            "p50 ms",
            "p90 ms",
            "p99 ms",
            "p99.9 ms",
            "max ms",
        ];
        write_cells(output, "operation", "site", &titles)?;
        for row in &self.rows {
            let Percentiles { p50_ms, p90_ms, p99_ms, p999_ms, max_ms } = row.latency;
            let mut cells = vec![row.request_count.to_string(), format!("{:.1}", row.answers_per_second)];
            cells.extend(
                [row.refused_count, row.failed_count + row.wrong_count].map(|count| count.to_string()),
            );
            cells.extend([p50_ms, p90_ms, p99_ms, p999_ms, max_ms].map(format_milliseconds));
            let operation = serde_json::to_value(row.operation).map_err(|_| fmt::Error)?;
            write_cells(output, operation.as_str().unwrap_or_default(), &row.site, &cells)?;
        }
        write!(output, "generator: {:.2} cores", self.generator_cpu_cores)?;
        if let Some(lag) = &self.generator_lag {
            let [p50, p99, max] = [lag.p50_ms, lag.p99_ms, lag.max_ms].map(format_milliseconds);
            write!(output, "; send lag p50 {p50} ms, p99 {p99} ms, max {max} ms")?;
        }
        for ProcessReport { cpu_cores, usage } in &self.servers {
            write!(output, "\n{}: {cpu_cores:.2} cores", usage.name)?;
            if let (Some(resident), Some(peak)) = (usage.resident_bytes, usage.peak_resident_bytes) {
                write!(output, "; {} resident, peak {}", HumanBytes(resident), HumanBytes(peak))?;
            }
        }
        writeln!(output)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "target: {}; seed {}; {} cores", self.target, self.seed, self.core_count)?;
        self.phases.iter().try_for_each(|phase| write!(output, "{phase}"))?;
        writeln!(output)?;
        self.values.iter().try_for_each(|(key, value)| writeln!(output, "{key}: {value}"))?;
        for (message, count) in self.misses.iter().chain(&self.wrong_answers) {
            writeln!(output, "{count:>8} x {message}")?;
        }
        for phase in self.phases.iter().filter(|phase| phase.generator_lag.is_some()) {
            phase.write_summary(output)?;
        }
        writeln!(output, "wrong answers: {}", self.wrong_answer_count)
    }
}
