//! The state that all threads of one run share: the target, the phases and the merged measurements.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use parking_lot::Mutex;
use serde::Serialize;

use crate::arguments::CommonOptions;
use crate::failure::Failure;
use crate::recorder::Recorder;
use crate::report::Report;
use crate::target::Target;
use crate::usage::ProcessUsage;

/// Descriptors that are not for connections: timers, runtimes, pipes and files.
const RESERVED_DESCRIPTOR_COUNT: usize = 600;
const MAX_DESCRIPTOR_COUNT: u64 = 1 << 16;
const PHASE_KIND_COUNT: usize = 3;

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns how many threads send `rate` requests a second if one thread sends `rate_per_thread`.
pub fn count_threads(rate: f64, rate_per_thread: f64) -> usize {
    ((rate / rate_per_thread).ceil() as usize).min(get_core_count())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PhaseKind {
    /// Setup, warm-up and checks. Answers are checked, but latencies are not reported.
    Unmeasured,
    Baseline,
    /// A fault or an added load. It also gets the baseline requests that complete during it.
    Disturbed,
}

#[derive(Clone, Copy)]
pub struct PhaseId(usize);

impl PhaseId {
    pub fn get_index(self) -> usize {
        self.0 / PHASE_KIND_COUNT
    }

    /// Returns the index of the phase for a request that started in `self` and ended in `last`.
    pub fn select_index(self, last: Self) -> usize {
        let has_kind = |id: Self, kind: PhaseKind| id.0 % PHASE_KIND_COUNT == kind as usize;
        let is_overtaken = has_kind(self, PhaseKind::Baseline) && has_kind(last, PhaseKind::Disturbed);
        (if is_overtaken { last } else { self }).get_index()
    }
}

/// The start of a phase, which is also the end of the previous one.
pub struct Phase {
    pub name: String,
    pub kind: PhaseKind,
    pub start: Duration,
    pub generator_usage: ProcessUsage,
    pub server_usage: Vec<ProcessUsage>,
}

#[derive(Default)]
pub struct Counters {
    pub request_count: AtomicU64,
    pub miss_count: AtomicU64,
    pub wrong_count: AtomicU64,
    is_interrupted: AtomicBool,
    phase_id: AtomicUsize,
}

impl Counters {
    pub fn get_phase_id(&self) -> PhaseId {
        PhaseId(self.phase_id.load(Ordering::Relaxed))
    }
}

pub struct Run {
    pub target: Target,
    pub seed: u64,
    pub timeout: Duration,
    pub start: Instant,
    /// How many connections the descriptor limit allows.
    pub connection_limit: usize,
    pub site_names: Vec<String>,
    /// By node index, whether the node is faulted or has not yet recovered.
    pub fault_flags: Vec<AtomicBool>,
    pub counters: Arc<Counters>,
    pub recorder: Mutex<Recorder>,
    /// Gives each worker a random stream of its own.
    pub next_stream_index: AtomicU64,
    /// The open-loop workers that have opened their connections.
    pub ready_worker_count: AtomicUsize,
    phases: Mutex<Vec<Phase>>,
    values: Mutex<Vec<(String, serde_json::Value)>>,
    progress: ProgressBar,
}

impl Run {
    pub fn start_run(target: Target, options: &CommonOptions) -> Result<Self> {
        let descriptor_limit = refquorum_dev::raise_descriptor_limit()?.min(MAX_DESCRIPTOR_COUNT) as usize;
        let mut site_names: Vec<String> = Vec::new();
        for endpoint in &target.endpoints {
            site_names.extend((!site_names.contains(&endpoint.site)).then(|| endpoint.site.clone()));
        }
        let counters = Arc::new(Counters::default());
        watch_interrupts(counters.clone())?;
        let run = Self {
            seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            timeout: options.timeout,
            start: Instant::now(),
            // Stock Git's front has the other end of each connection in this process.
            connection_limit: descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT)
                / if target.is_cluster() { 1 } else { 2 },
            site_names,
            fault_flags: target.endpoints.iter().map(|_| AtomicBool::new(false)).collect(),
            progress: create_progress_bar(counters.clone())?,
            counters,
            target,
            recorder: Mutex::default(),
            next_stream_index: AtomicU64::new(0),
            ready_worker_count: AtomicUsize::new(0),
            phases: Mutex::default(),
            values: Mutex::default(),
        };
        run.begin_phase(PhaseKind::Unmeasured, "setup");
        Ok(run)
    }

    /// Ends the current phase. Phases with the same name are reported as one.
    pub fn begin_phase(&self, kind: PhaseKind, name: &str) {
        let generator_usage = ProcessUsage::read_process("generator", std::process::id()).unwrap_or_default();
        let (server_usage, start) = (self.target.sample_usage(), self.start.elapsed());
        let mut phases = self.phases.lock();
        self.counters.phase_id.store(phases.len() * PHASE_KIND_COUNT + kind as usize, Ordering::Relaxed);
        phases.push(Phase { name: name.to_owned(), kind, start, generator_usage, server_usage });
        self.progress.set_message(name.to_owned());
        if self.progress.is_hidden() {
            eprintln!("[{:7.1} s] {name}", start.as_secs_f64());
        }
    }

    /// Ends the last measured phase.
    pub fn begin_final_checks(&self) {
        self.begin_phase(PhaseKind::Unmeasured, "final checks");
    }

    /// Runs a phase in which this thread only waits.
    pub fn wait_in_phase(&self, kind: PhaseKind, name: &str, duration: Duration) -> Result<()> {
        if !duration.is_zero() {
            self.begin_phase(kind, name);
        }
        self.wait_until(Instant::now() + duration)
    }

    pub fn get_phase_id(&self) -> PhaseId {
        self.counters.get_phase_id()
    }

    /// Blocks until `deadline`. Fails if the run is interrupted.
    pub fn wait_until(&self, deadline: Instant) -> Result<()> {
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            self.check_interrupt()?;
            std::thread::sleep(remaining.min(Duration::from_millis(50)));
        }
        self.check_interrupt()
    }

    pub fn check_interrupt(&self) -> Result<()> {
        ensure!(!self.counters.is_interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    /// Adds a parameter or a result of the scenario to the report.
    pub fn report_value(&self, key: &str, value: impl Serialize) {
        let value = serde_json::to_value(value).expect("reported values have string keys");
        self.values.lock().push((key.to_owned(), value));
    }

    /// Counts the failure of an unmeasured check as a wrong answer.
    pub fn report_violation(&self, node_name: &str, failure: Failure) {
        let (Failure::Refused(message) | Failure::Failed(message) | Failure::Wrong(message)) = failure;
        self.counters.wrong_count.fetch_add(1, Ordering::Relaxed);
        self.recorder.lock().add_message(node_name, &Failure::Wrong(message));
    }

    pub fn finish_report(self, error: Option<&anyhow::Error>) -> Report {
        self.begin_phase(PhaseKind::Unmeasured, "report");
        self.progress.finish_and_clear();
        let values = std::mem::take(&mut *self.values.lock());
        Report::build_report(&self, &self.phases.lock(), values, error)
    }
}

/// Makes the first SIGINT end the run in order, which reverts its faults. The second one exits.
fn watch_interrupts(counters: Arc<Counters>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    std::thread::spawn(move || {
        while runtime.block_on(tokio::signal::ctrl_c()).is_ok() {
            if counters.is_interrupted.swap(true, Ordering::Relaxed) {
                std::process::exit(130);
            }
        }
    });
    Ok(())
}

fn create_progress_bar(counters: Arc<Counters>) -> Result<ProgressBar> {
    let write_counters = move |_: &ProgressState, output: &mut dyn std::fmt::Write| {
        let [requests, misses, wrong] =
            [&counters.request_count, &counters.miss_count, &counters.wrong_count]
                .map(|counter| indicatif::HumanCount(counter.load(Ordering::Relaxed)));
        write!(output, "{requests} requests, {misses} misses, {wrong} wrong").ok();
    };
    let style = ProgressStyle::with_template("{spinner} [{elapsed_precise}] {msg}: {counters}")?;
    let progress = ProgressBar::new_spinner().with_style(style.with_key("counters", write_counters));
    progress.enable_steady_tick(Duration::from_millis(250));
    Ok(progress)
}
