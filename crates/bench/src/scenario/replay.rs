//! Replays the history of a real repository as the pushes that would have made it.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use refquorum_types::ObjectId;

use super::clones::measure_cost;
use crate::arguments::{BULK_TIMEOUT, parse_count};
use crate::client::limit_duration;
use crate::load::{convert_outcome, create_empty_repository};
use crate::protocol::{FetchRequest, RefUpdate, encode_push};
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::run::{Run, get_core_count};
use crate::stock::{run_git, run_git_for_bytes};
use crate::worker::run_on_worker;

#[derive(clap::Args, Debug)]
pub struct ReplayOptions {
    /// A local Git repository with SHA-1. The packs of its history must fit in memory
    path: PathBuf,
    /// Replay at most this many last commits of the first-parent chain of HEAD. The first push has all earlier ones
    #[arg(long = "pushes", value_parser = parse_count, value_name = "N")]
    push_count: Option<usize>,
    /// After the pushes, wait at most this long until the nodes of --dir are idle
    #[arg(long, default_value = "5min", value_parser = humantime::parse_duration, value_name = "DURATION")]
    settle_timeout: std::time::Duration,
}

/// Returns the thin pack that `git push` sends for `update`.
fn build_pack(path: &Path, update: &RefUpdate<'_>) -> Result<Vec<u8>> {
    let revisions = [(update.new, ""), (update.old, "^")];
    let lines = revisions.into_iter().filter_map(|(oid, prefix)| Some(format!("{prefix}{}\n", oid?)));
    let arguments = [
        "pack-objects",
        "--revs",
        "--thin",
        "--delta-base-offset",
        "--no-use-bitmap-index",
        "--stdout",
        "-q",
    ];
    run_git_for_bytes(path, &arguments, |input| Ok(input.write_all(lines.collect::<String>().as_bytes())?))
}

pub fn run_scenario(run: &Run, options: &ReplayOptions) -> Result<()> {
    let (path, repository) =
        (&options.path, run.target.select_repository(format!("bench/replay-{}", run.seed)));
    let limit = format!("--max-count={}", options.push_count.unwrap_or(i32::MAX as usize));
    let chain = run_git(path, None, &["rev-list", "--first-parent", "--reverse", &limit, "HEAD", "--"])?;
    let oids =
        chain.lines().map(|line| ObjectId::from_hex(line.as_bytes())).collect::<Result<Vec<_>, _>>()?;
    let tip = *oids.last().context("HEAD has no commit")?;
    ensure!(matches!(tip, ObjectId::Sha1(_)), "{} does not use SHA-1", path.display());
    let object_count: u32 =
        run_git(path, None, &["rev-list", "--objects", "--count", "HEAD", "--"])?.parse()?;
    let old_values = [None].into_iter().chain(oids.iter().copied().map(Some));
    let updates: Vec<_> =
        old_values.zip(&oids).map(|(old, new)| RefUpdate { name: MAIN_REF, old, new: Some(*new) }).collect();
    let build_push = |update: &RefUpdate<'_>| {
        run.check_interrupt()?;
        Ok(encode_push(&[*update], &build_pack(path, update)?))
    };
    let bodies = std::thread::scope(|scope| {
        let chunks = updates.chunks(updates.len().div_ceil(get_core_count()));
        let threads: Vec<_> =
            chunks.map(|chunk| scope.spawn(|| chunk.iter().map(build_push).collect::<Vec<_>>())).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("building a push does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    create_empty_repository(run, &repository)?;
    run.report_value("repository", &repository.name);
    run.report_value("disk_bytes_before", run.target.measure_disk_bytes());

    measure_cost(run, "replayed_push", bodies.len(), || {
        run_on_worker(run, async |worker| {
            for (body, oid) in bodies.iter().zip(&oids) {
                run.check_interrupt()?;
                let attempt = worker.begin_attempt_on(0);
                let outcome =
                    limit_duration(BULK_TIMEOUT, worker.get_remote(0, &repository).post_push(body, 1)).await;
                // An old commit can be one that the server's checks of objects reject.
                let result = outcome.and_then(|outcome| convert_outcome(outcome, false));
                worker.record_result(attempt, Operation::PushPost, result.clone());
                result.with_context(|| format!("cannot push commit {oid}"))?;
            }
            Ok(Some(bodies.iter().map(|body| body.len() as u64).sum()))
        })
    })?;
    run.wait_until_idle(options.settle_timeout)?;
    run.report_value("disk_bytes", run.target.measure_disk_bytes());

    let node_count = run.target.endpoints.len();
    measure_cost(run, "first_full_clone", node_count, || {
        run_on_worker(run, async |worker| {
            let (request, mut pack_bytes) = (FetchRequest { wants: &[tip], ..FetchRequest::default() }, 0);
            for node_index in 0..node_count {
                let attempt = worker.begin_attempt_on(node_index);
                let result = worker.get_remote(node_index, &repository).stream_pack(&request).await;
                let result = result.and_then(|pack| pack.check_object_count(object_count..=object_count));
                worker.record_result(
                    attempt,
                    Operation::FullClone,
                    result.map(|pack| pack_bytes += pack.size),
                );
            }
            Ok(Some(pack_bytes))
        })
    })
}
