//! Creates and deletes many branches, to show that state does not grow with the names ever used.

use std::time::Instant;

use anyhow::Result;

use crate::arguments::parse_count;
use crate::client::{limit_duration, retry_step};
use crate::history::RefValue;
use crate::load::{MonorepoOptions, Workload, WorkloadPlan};
use crate::monorepo::{create_pack_writer, finish_pack};
use crate::protocol::{RefUpdate, iterate_listed_refs};
use crate::recorder::Operation;
use crate::ref_table::{RefTable, TrackedRef};
use crate::run::{PhaseKind, Run};
use crate::worker::{Worker, WorkerGroup, run_on_worker};

/// The churn is reported in this many phases, so that growth shows as a trend.
const PHASE_COUNT: usize = 4;
const LISTING_SAMPLE_COUNT: usize = 20;

#[derive(clap::Args, Debug)]
pub struct ChurnOptions {
    /// Branches to create and delete, each with a new name
    #[arg(long = "names", default_value = "1000000", value_parser = parse_count, value_name = "N")]
    name_count: usize,
    /// Branches per atomic push
    #[arg(long, default_value = "10", value_parser = parse_count, value_name = "N")]
    batch_size: usize,
    /// Clients, each with one request in flight
    #[arg(long, default_value = "256", value_parser = parse_count, value_name = "N")]
    concurrency: usize,
    #[command(flatten)]
    monorepo: MonorepoOptions,
}

pub fn run_scenario(run: &Run, options: &ChurnOptions) -> Result<()> {
    let workload = Workload::set_up(run, WorkloadPlan::from_monorepo(&options.monorepo))?;
    measure_listings(&workload, "before the churn")?;
    run.report_value("disk_bytes_before", run.target.measure_disk_bytes());
    let batch_count = options.name_count.div_ceil(options.batch_size);
    let (tip, empty_pack) = (Some(workload.get_main_tip().oid), finish_pack(create_pack_writer()));
    let group = WorkerGroup::from_concurrency(run, "churn", options.concurrency);
    for phase_index in 0..PHASE_COUNT {
        run.begin_phase(PhaseKind::Baseline, &format!("churn {} of {PHASE_COUNT}", phase_index + 1));
        let [first_index, end_index] =
            [phase_index, phase_index + 1].map(|index| batch_count * index / PHASE_COUNT);
        group.run_closed_loop(
            run,
            end_index - first_index,
            options.concurrency,
            async |worker, offset| {
                let prefix = format!("refs/heads/churn/{}/", first_index + offset);
                let size =
                    options.batch_size.min(options.name_count - (first_index + offset) * options.batch_size);
                let names: Vec<_> = (0..size).map(|index| format!("{prefix}{index}")).collect();
                let batch = Batch { workload: &workload, worker, prefix: &prefix, names: &names };
                batch.update_refs(Operation::BranchCreation, None, tip, &empty_pack).await?;
                batch.update_refs(Operation::BranchDeletion, tip, None, &[]).await?;
                Ok(true)
            },
        )?;
    }
    measure_listings(&workload, "after the churn")?;
    run.report_value("name_count", options.name_count);
    run.report_value("disk_bytes_after", run.target.measure_disk_bytes());
    workload.check_listings()
}

struct Batch<'a> {
    workload: &'a Workload<'a>,
    worker: &'a Worker<'a>,
    prefix: &'a str,
    names: &'a [String],
}

impl Batch<'_> {
    /// Pushes until the update is applied, and checks it with a listing through a random node.
    async fn update_refs(
        &self,
        operation: Operation,
        old: RefValue,
        new: RefValue,
        pack: &[u8],
    ) -> Result<()> {
        let (worker, repository) = (self.worker, &self.workload.repository);
        let updates: Vec<_> = self.names.iter().map(|name| RefUpdate { name, old, new }).collect();
        let attempt = worker.begin_attempt_now();
        let result = worker.get_remote(attempt.node_index, repository).apply_updates(&updates, pack).await;
        worker.record_result(attempt, operation, result.clone());
        result?;

        let table = RefTable::new(self.names.iter().map(|name| TrackedRef::new(name.clone(), new)).collect());
        let check_body =
            |body: &[u8]| table.check_listing(0..self.names.len(), iterate_listed_refs(body), Instant::now());
        let attempt = worker.begin_attempt_now();
        let remote = worker.get_remote(attempt.node_index, repository);
        let result = retry_step(async || remote.list_refs(self.prefix, check_body).await).await;
        worker.record_result(attempt, Operation::PrefixListing, result);
        Ok(())
    }
}

fn measure_listings(workload: &Workload<'_>, phase_name: &str) -> Result<()> {
    workload.run.begin_phase(PhaseKind::Baseline, phase_name);
    run_on_worker(workload.run, async |worker| {
        for _ in 0..LISTING_SAMPLE_COUNT {
            let attempt = worker.begin_attempt_now();
            let listing =
                workload.read_listing(worker.get_remote(attempt.node_index, &workload.repository), "refs/");
            worker.record_checked_result(
                attempt,
                Operation::FullListing,
                limit_duration(workload.run.timeout, listing).await,
            );
        }
        Ok(())
    })?;
    workload.run.begin_phase(PhaseKind::Unmeasured, "checks");
    Ok(())
}
