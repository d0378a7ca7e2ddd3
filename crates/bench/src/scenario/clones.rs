//! The server's cost of each kind of clone, and of clients that are far behind, on the large repository.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures_util::future::join_all;
use serde_json::json;

use super::old_clone::push_from_old_clone;
use crate::arguments::parse_count;
use crate::load::{MonorepoOptions, Workload, WorkloadPlan};
use crate::monorepo::Ancestor;
use crate::protocol::FetchRequest;
use crate::recorder::Operation;
use crate::report::round_value;
use crate::run::PhaseKind;
use crate::run::Run;
use crate::usage::ProcessUsage;
use crate::worker::WorkerGroup;

#[derive(clap::Args, Debug)]
pub struct CloneOptions {
    /// The parts to run, in this order
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "shallow,treeless,blobless,full,behind,small-push,old-push,burst"
    )]
    parts: Vec<Part>,
    /// How many commits the clients of `behind` lack
    #[arg(long = "behind", value_delimiter = ',', default_value = "100,10000", value_parser = parse_count, value_name = "N,N...")]
    fetch_distances: Vec<usize>,
    /// How many commits the clone of `old-push` lacks, at least
    #[arg(long = "push-behind", default_value = "100000", value_parser = parse_count, value_name = "N")]
    push_distance: usize,
    /// Repetitions of each clone, fetch and small push after the first
    #[arg(long = "repeats", default_value = "3", value_name = "N")]
    repeat_count: usize,
    /// Simultaneous depth-1 clones of `burst`
    #[arg(long = "burst-clients", default_value = "300", value_parser = parse_count, value_name = "N")]
    burst_client_count: usize,
    /// Before each first request, restart the nodes and evict the server's files from the page cache
    #[arg(long = "cold")]
    is_cold: bool,
    #[command(flatten)]
    monorepo: MonorepoOptions,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Part {
    Shallow,
    Treeless,
    Blobless,
    Full,
    Behind,
    SmallPush,
    OldPush,
    Burst,
}

/// A fetch of main, and the object counts that its pack may have.
struct FetchCase<'a> {
    operation: Operation,
    request: FetchRequest<'a>,
    object_counts: std::ops::RangeInclusive<u32>,
}

struct CloneBenchmark<'a> {
    workload: &'a Workload<'a>,
    options: &'a CloneOptions,
}

pub fn run_scenario(run: &Run, options: &CloneOptions) -> Result<()> {
    ensure!(
        options.monorepo.is_large,
        "`bench clones` needs --large; `bench fetch` measures other repositories"
    );
    let is_local = run.target.get_dev_cluster().is_ok() || run.target.is_stock_git();
    ensure!(is_local || !options.is_cold, "--cold needs --dir or --stock-git");
    let workload = &Workload::set_up(run, WorkloadPlan::from_monorepo(&options.monorepo))?;
    let cached = workload.cached.as_ref().context("the large repository has no cache")?;
    let (benchmark, ancestors) = (CloneBenchmark { workload, options }, &cached.snapshot.ancestors);
    for part in &options.parts {
        let (tip, last) = (workload.get_main_tip(), ancestors[ancestors.len() - 1]);
        // Each later commit of main has one parent, and a date that is one second later.
        let commit_count =
            last.commit_count + (tip.generation - cached.snapshot.get_tip().generation) as usize;
        let clone = FetchRequest { wants: &[tip.oid], ..FetchRequest::default() };
        let describe_clone = |operation, filter, count: u32| FetchCase {
            operation,
            request: FetchRequest { filter, ..clone },
            object_counts: count..=count,
        };
        // A server may add objects to a depth-1 clone or to a fetch.
        let shallow_clone = FetchCase {
            operation: Operation::ShallowClone,
            request: FetchRequest { depth: Some(1), ..clone },
            object_counts: ancestors[0].object_count..=tip.object_count,
        };
        match part {
            Part::Shallow => benchmark.measure_fetches("shallow_clone", &shallow_clone)?,
            Part::Treeless => benchmark.measure_fetches(
                "treeless_clone",
                &describe_clone(Operation::TreelessClone, Some("tree:0"), commit_count as u32),
            )?,
            Part::Blobless => benchmark.measure_fetches(
                "blobless_clone",
                &describe_clone(Operation::BloblessClone, Some("blob:none"), tip.commit_and_tree_count),
            )?,
            Part::Full => benchmark.measure_fetches(
                "full_clone",
                &describe_clone(Operation::FullClone, None, tip.object_count),
            )?,
            Part::Behind => {
                for distance in &options.fetch_distances {
                    let Ancestor { oid, object_count, .. } =
                        workload.find_ancestor(commit_count.saturating_sub(*distance))?;
                    let request = FetchRequest { haves: &[oid], is_thin: true, ..clone };
                    let object_counts = tip.object_count - object_count..=tip.object_count;
                    let case = FetchCase { operation: Operation::OutdatedFetch, request, object_counts };
                    benchmark.measure_fetches(&format!("fetch_{distance}_behind"), &case)?;
                }
            }
            Part::SmallPush => benchmark.measure_first_and_repeated("small_push", |name, count| {
                measure_cost(run, name, count, || workload.push_main_commits(count).map(|()| None))
            })?,
            Part::OldPush => push_from_old_clone(workload, cached, options.push_distance)?,
            Part::Burst => benchmark.send_fetches(
                "shallow_clone_burst",
                &shallow_clone,
                options.burst_client_count,
                true,
            )?,
        }
    }
    run.begin_final_checks();
    workload.check_listings()
}

/// Runs the phase `name`, and reports the server's cost for each of its `request_count` requests.
/// `send_requests` returns the bytes of all fetched packs.
pub(super) fn measure_cost(
    run: &Run,
    name: &str,
    request_count: usize,
    send_requests: impl FnOnce() -> Result<Option<u64>>,
) -> Result<()> {
    run.begin_phase(PhaseKind::Baseline, name);
    let (earlier, start) = (run.target.sample_usage(), Instant::now());
    let pack_bytes = send_requests()?;
    let seconds = start.elapsed().as_secs_f64();
    let samples = run.target.sample_usage();
    let total = samples
        .iter()
        .fold(ProcessUsage::default(), |total, usage| total.add_counters(&usage.subtract_earlier(&earlier)));
    let divide_count = |count: u64| (!samples.is_empty()).then(|| count / request_count as u64);
    let cost = json!({
        "total_seconds": round_value(seconds),
        "server_cpu_seconds": (!samples.is_empty()).then(|| round_value(total.cpu_seconds / request_count as f64)),
        "disk_read_bytes": divide_count(total.disk_read_bytes),
        "read_calls": divide_count(total.read_call_count),
        "pack_bytes": pack_bytes.map(|bytes| bytes / request_count as u64),
    });
    run.report_value(name, cost);
    run.begin_phase(PhaseKind::Unmeasured, "between the phases");
    run.check_interrupt()
}

impl CloneBenchmark<'_> {
    /// Calls `measure` with the name of a phase and its request count.
    fn measure_first_and_repeated(
        &self,
        name: &str,
        measure: impl Fn(&str, usize) -> Result<()>,
    ) -> Result<()> {
        if self.options.is_cold {
            self.workload.run.target.drop_caches()?;
        }
        measure(&format!("{}_{name}", if self.options.is_cold { "cold" } else { "first" }), 1)?;
        match self.options.repeat_count {
            0 => Ok(()),
            count => measure(&format!("repeated_{name}"), count),
        }
    }

    fn measure_fetches(&self, name: &str, case: &FetchCase<'_>) -> Result<()> {
        self.measure_first_and_repeated(name, |name, count| self.send_fetches(name, case, count, false))
    }

    /// Sends `count` fetches: all at once and spread over the nodes, or one at a time to the first node.
    fn send_fetches(
        &self,
        name: &str,
        case: &FetchCase<'_>,
        count: usize,
        is_simultaneous: bool,
    ) -> Result<()> {
        let (run, pack_bytes) = (self.workload.run, AtomicU64::new(0));
        let (round_count, client_count) = if is_simultaneous { (1, count) } else { (count, 1) };
        let run_round = || {
            WorkerGroup::from_concurrency(run, "clone", client_count).run_threads(run, async |worker| {
                let send_fetch = async |index: usize| {
                    let attempt = worker.begin_attempt_on(index % worker.pools.len());
                    let remote = worker.get_remote(attempt.node_index, &self.workload.repository);
                    let result = remote.stream_pack(&case.request).await;
                    let result = result.and_then(|pack| pack.check_object_count(case.object_counts.clone()));
                    let result = result.map(|pack| _ = pack_bytes.fetch_add(pack.size, Ordering::Relaxed));
                    worker.record_result(attempt, case.operation, result);
                };
                Ok(join_all(worker.iterate_share(client_count).map(send_fetch)).await)
            })
        };
        measure_cost(run, name, count, || {
            (0..round_count).try_for_each(|_| run_round().map(drop))?;
            Ok(Some(pack_bytes.load(Ordering::Relaxed)))
        })
    }
}
