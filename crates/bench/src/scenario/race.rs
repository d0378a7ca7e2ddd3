//! The race on main: in each round, every racer pushes a different child of the same commit at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use rand::RngExt;

use super::HEALTHY_PHASE;
use crate::arguments::parse_count;
use crate::client::limit_duration;
use crate::clock::Timer;
use crate::history::Outcome;
use crate::load::{LoadOptions, Workload, WorkloadPlan, convert_outcome};
use crate::monorepo::{Change, Commit};
use crate::pool::Pool;
use crate::protocol::{RefUpdate, encode_push};
use crate::random::draw_log_uniform;
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::remote::resolve_outcome;
use crate::run::{PhaseKind, Run};
use crate::worker::{Worker, WorkerGroup, run_on_worker};

/// Lets every thread wake before the start of a round.
const START_DELAY: Duration = Duration::from_millis(5);

#[derive(clap::Args, Debug)]
pub struct RaceOptions {
    /// Agents that push to main in each round
    #[arg(long = "racers", default_value = "2000", value_parser = parse_count, value_name = "N")]
    racer_count: usize,
    /// Rounds
    #[arg(long = "rounds", default_value = "60", value_parser = parse_count, value_name = "N")]
    round_count: usize,
    /// Least time between the starts of two rounds
    #[arg(long, default_value = "500ms", value_parser = humantime::parse_duration, value_name = "DURATION")]
    round_interval: Duration,
    /// Length of the healthy phase before the race
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    baseline: Duration,
    #[command(flatten)]
    load: LoadOptions,
}

struct Racer {
    node_index: usize,
    commit: Arc<Commit>,
}

pub fn run_scenario(run: &Run, options: &RaceOptions) -> Result<()> {
    // Only the racers move main.
    let load = LoadOptions { main_rate: 0.0, ..options.load.clone() };
    let workload = Workload::set_up(run, WorkloadPlan::from_load(&load))?;
    workload.run_load(&load, options.racer_count, || {
        run.wait_in_phase(PhaseKind::Baseline, HEALTHY_PHASE, options.baseline)?;
        run.begin_phase(PhaseKind::Disturbed, "race");
        let mut wins_by_site: BTreeMap<&str, usize> =
            run.site_names.iter().map(|site| (site.as_str(), 0)).collect();
        let mut candidates = Vec::new();
        for _ in 0..options.round_count {
            let deadline = Instant::now() + options.round_interval;
            candidates.extend(run_round(&workload, options.racer_count)?);
            let tracked = workload.get_ref(&workload.main);
            run_on_worker(run, async |worker| {
                workload.refresh_ref(worker, tracked).await;
                Ok(())
            })?;
            // The history has checked that no other racer of this old value was acknowledged.
            let value = tracked.get_history().get_current();
            if let Some(winner) = candidates.iter().find(|racer| Some(racer.commit.oid) == value) {
                workload.main.add_commit(winner.commit.clone());
                *wins_by_site.entry(&run.target.endpoints[winner.node_index].site).or_default() += 1;
                candidates.clear();
            }
            run.wait_until(deadline)?;
        }
        run.report_value("racer_count", options.racer_count);
        run.report_value("rounds_without_winner", options.round_count - wins_by_site.values().sum::<usize>());
        run.report_value("wins_by_site", wins_by_site);
        Ok(())
    })
}

/// Returns the racers whose push was or may have been applied.
fn run_round(workload: &Workload<'_>, racer_count: usize) -> Result<Vec<Racer>> {
    let (run, tip) = (workload.run, workload.get_main_tip());
    let group = WorkerGroup::from_concurrency(run, "race", racer_count);
    let (barrier, start) = (Barrier::new(group.thread_count), OnceLock::new());
    let racers = group.run_threads(run, async |worker| {
        let node_count = worker.pools.len();
        let first_node_index = worker.draw_index(node_count);
        let build_push = |(position, _): (usize, usize)| {
            let random = &mut *worker.random.borrow_mut();
            let change =
                Change { directory_seed: random.random(), size: draw_log_uniform(random, 1000, 5000) };
            let (commit, pack) = workload.monorepo.build_pack(&tip, change, random);
            let body = encode_push(
                &[RefUpdate { name: MAIN_REF, old: Some(tip.oid), new: Some(commit.oid) }],
                &pack,
            );
            (Racer { node_index: (first_node_index + position) % node_count, commit }, body)
        };
        let pushes: Vec<_> = worker.iterate_share(racer_count).enumerate().map(build_push).collect();
        // A connection that cannot be opened now is opened again, and measured, in the race.
        let open_connections = |pool| {
            limit_duration(run.timeout, Pool::open_idle_connections(pool, pushes.len().div_ceil(node_count)))
        };
        join_all(worker.pools.iter().map(open_connections)).await;
        barrier.wait();
        let start = *start.get_or_init(|| Instant::now() + START_DELAY);
        Timer::new()?.wait_until(start).await?;
        Ok(join_all(pushes.into_iter().map(|(racer, body)| send_push(workload, worker, start, racer, body)))
            .await)
    })?;
    Ok(racers.into_iter().flatten().flatten().collect())
}

async fn send_push(
    workload: &Workload<'_>,
    worker: &Worker<'_>,
    start: Instant,
    racer: Racer,
    body: Vec<u8>,
) -> Option<Racer> {
    let (tracked, is_cluster) = (workload.get_ref(&workload.main), worker.run.target.is_cluster());
    let attempt = worker.begin_attempt_on(racer.node_index).replace_start(start);
    let remote = workload.get_remote(worker, racer.node_index, &workload.main);
    let ticket = tracked.get_history().begin_update(racer.commit.parent, Some(racer.commit.oid));
    let (outcome, protocol_result) =
        resolve_outcome(limit_duration(worker.run.timeout, remote.post_push(&body, 1)).await);
    let end = Instant::now();
    let (operation, result) = match &outcome {
        Outcome::Acknowledged => (Operation::RaceWinner, Ok(())),
        Outcome::Stale => (Operation::RaceLoser, Ok(())),
        // Stock Git's reason does not say that the old value was stale.
        Outcome::Rejected(_) if !is_cluster => (Operation::RaceLoser, Ok(())),
        _ => (Operation::RaceLoser, convert_outcome(outcome.clone(), is_cluster)),
    };
    worker.record_result_at(
        attempt,
        operation,
        end,
        tracked.finish_update(ticket, &outcome).and(protocol_result).and(result),
    );
    matches!(outcome, Outcome::Acknowledged | Outcome::Unknown(_)).then_some(racer)
}
