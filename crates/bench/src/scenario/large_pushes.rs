//! Times the POST of large pushes through each node, one at a time.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::isolation::LargeCommit;
use crate::arguments::{BULK_TIMEOUT, parse_count};
use crate::client::limit_duration;
use crate::history::Outcome;
use crate::load::create_empty_repository;
use crate::protocol::{RefUpdate, encode_push};
use crate::recorder::Operation;
use crate::remote::{Repository, get_body};
use crate::run::{PhaseKind, Run};
use crate::worker::{Worker, run_on_worker};

#[derive(clap::Args, Debug)]
pub struct LargePushOptions {
    /// Pack sizes, one per phase
    #[arg(long, value_delimiter = ',', value_parser = parse_count, value_name = "BYTES")]
    #[arg(default_value = "100000,200000,1000000,10000000,100000000")]
    sizes: Vec<usize>,
    /// Pushes of each size through each node
    #[arg(long = "pushes", default_value = "21", value_parser = parse_count, value_name = "N")]
    push_count: usize,
    /// A node gets fewer pushes, but at least one, if those of a size would exceed this total
    #[arg(long, default_value = "50000000", value_parser = parse_count, value_name = "BYTES")]
    max_total_size: usize,
}

pub fn run_scenario(run: &Run, options: &LargePushOptions) -> Result<()> {
    ensure!(run.target.is_cluster(), "large-pushes needs --dir or --cluster");
    let repository = &Repository::from_name(format!("bench/large-{}", run.seed));
    create_empty_repository(run, repository)?;
    run_on_worker(run, async |worker| {
        let mut commit_index = 0;
        for &size in &options.sizes {
            run.begin_phase(PhaseKind::Baseline, &format!("{size} bytes"));
            let mut medians = BTreeMap::new();
            for (node_index, endpoint) in run.target.endpoints.iter().enumerate() {
                let mut durations = Vec::new();
                for _ in 0..(options.max_total_size / size).clamp(1, options.push_count) {
                    run.check_interrupt()?;
                    commit_index += 1;
                    let commit = LargeCommit::generate_from_seed(run.seed, commit_index, size);
                    durations.push(measure_push(worker, node_index, repository, &commit).await?);
                }
                durations.sort_unstable();
                medians.insert(&endpoint.name, durations[durations.len() / 2] as f64 / 1000.0);
            }
            run.report_value(&format!("median_post_milliseconds of {size} bytes"), medians);
        }
        Ok(())
    })
}

/// Pushes `commit` with a token for its branch, and checks the branch on a random node. Returns the POST's microseconds.
async fn measure_push(
    worker: &Worker<'_>,
    node_index: usize,
    repository: &Repository,
    commit: &LargeCommit,
) -> Result<u128> {
    let LargeCommit { ref_name, oid, pack } = commit;
    let body = encode_push(&[RefUpdate { name: ref_name, old: None, new: Some(*oid) }], pack);
    let remote = worker.get_remote(node_index, repository);
    let token = remote.create_token(ref_name).await?;
    let remote = remote.replace_token(Some(&token));
    let advertisement = remote.build_advertisement_request();
    remote.pool.send_read(&advertisement, |response| get_body(response, 200).map(drop)).await?;
    let attempt = worker.begin_attempt_on(node_index);
    let outcome = limit_duration(BULK_TIMEOUT, remote.post_push(&body, 1)).await?;
    let duration = attempt.scheduled_at.elapsed();
    ensure!(matches!(outcome, Outcome::Acknowledged), "the push of {ref_name} has outcome={outcome:?}");
    worker.record_result(attempt, Operation::PushPost, Ok(()));
    let actual = worker.draw_remote(repository).list_ref(ref_name).await?;
    ensure!(actual == Some(*oid), "{ref_name} is {actual:?} after the push of {oid}");
    Ok(duration.as_micros())
}
