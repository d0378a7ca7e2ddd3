//! Agents land changes that do not conflict. All changes have the same parent, which falls ever further behind.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashSet;
use parking_lot::Mutex;
use rand::RngExt;
use refquorum_git::object::TreeIterator;
use refquorum_types::{ObjectFormat, ObjectId};
use serde_json::json;

use super::HEALTHY_PHASE;
use crate::arguments::{parse_count, parse_rate};
use crate::client::{limit_duration, retry_step};
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::load::{LoadOptions, Workload, WorkloadPlan, convert_outcome};
use crate::monorepo::{create_pack_writer, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate, encode_push, parse_push_response};
use crate::random::{create_random, draw_log_uniform};
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::remote::{Remote, get_body};
use crate::run::{PhaseKind, Run, count_threads};
use crate::worker::{Worker, WorkerGroup, run_on_worker, run_with_background};

/// The standard load expects to be the only writer of main.
const SIDE_BRANCH: &str = "refs/heads/landing";
const TOKEN_CONCURRENCY: usize = 64;

#[derive(clap::Args, Debug)]
pub struct LandingOptions {
    /// Changes per second, each a whole push on a new connection
    #[arg(long, default_value = "2000", value_parser = parse_rate, value_name = "RATE")]
    landing_rate: f64,
    /// Agents, each with its own token
    #[arg(long = "agents", default_value = "2000", value_parser = parse_count, value_name = "N")]
    agent_count: usize,
    /// Length of the phase with landings, and of the healthy one before it with --beside-load
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    duration: Duration,
    /// Run the standard load too, and land on a copy of main
    #[arg(long = "beside-load")]
    is_beside_load: bool,
    #[command(flatten)]
    load: LoadOptions,
}

/// A push that adds one file.
struct PreparedChange {
    blob: ObjectId,
    body: Vec<u8>,
}

pub fn run_scenario(run: &Run, options: &LandingOptions) -> Result<()> {
    let plan = WorkloadPlan {
        unchecked_ref_names: vec![SIDE_BRANCH.into()],
        ..WorkloadPlan::from_load(&options.load)
    };
    let workload = Workload::set_up(run, plan)?;
    let (base, target) =
        (workload.get_main_tip(), if options.is_beside_load { SIDE_BRANCH } else { MAIN_REF });
    let reset_target = async |remote: Remote<'_>| {
        let update = RefUpdate { name: target, old: remote.look_up_ref(target).await?, new: Some(base.oid) };
        remote.apply_updates(&[update], &finish_pack(create_pack_writer())).await
    };
    run_on_worker(run, async |worker| Ok(reset_target(worker.draw_remote(&workload.repository)).await?))?;
    let tokens = issue_tokens(&workload, target, options.agent_count)?;

    let (name, mut random) = (target.replace("/heads/", "/land/"), create_random(run.seed, "landing", 0));
    // The cluster takes the commit of an earlier run for a repetition, so the messages do not depend on the seed.
    let mut message_random = create_random(rand::random(), "landing messages", 0);
    let prepare_change = |_| {
        let (directory_seed, size) = (random.random(), draw_log_uniform(&mut random, 500, 5000));
        let (commit, blob, pack) =
            workload.monorepo.build_addition(&base, directory_seed, size, &mut random, &mut message_random);
        PreparedChange {
            blob,
            body: encode_push(&[RefUpdate { name: &name, old: None, new: Some(commit) }], &pack),
        }
    };
    // Poisson arrivals can exceed their mean.
    let change_count = (options.landing_rate * (options.duration.as_secs_f64() + 1.0) * 1.1) as usize + 100;
    let changes: Vec<_> = (0..change_count).map(prepare_change).collect();
    let (next_index, landed_blobs) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let land_change = async |worker: &Worker<'_>, scheduled_at: Instant| {
        let (attempt, index) =
            (worker.begin_attempt(scheduled_at), next_index.fetch_add(1, Ordering::Relaxed));
        let (change, token) = (&changes[index % change_count], &tokens[index % tokens.len()]);
        let remote = worker.get_remote(attempt.node_index, &workload.repository).replace_token(Some(token));
        let result = limit_duration(run.timeout, push_change(remote, &change.body)).await;
        landed_blobs.lock().extend(result.is_ok().then_some(change.blob));
        worker.record_result(attempt, Operation::Landing, result);
    };
    let is_https = run.target.endpoints.iter().any(|endpoint| endpoint.tls.is_some());
    let thread_count = count_threads(options.landing_rate, if is_https { 400.0 } else { 2000.0 });
    let group = WorkerGroup { name: "land", thread_count, connection_count: run.connection_limit / 2 };
    let land_changes = || {
        run_with_background(
            vec![Box::new(|stop| group.run_open_loop(run, options.landing_rate, stop, land_change))],
            || run.wait_in_phase(PhaseKind::Disturbed, "landing", options.duration),
        )
    };
    match options.is_beside_load {
        false => land_changes()?,
        true => workload.run_load(&options.load, group.connection_count, || {
            run.wait_in_phase(PhaseKind::Baseline, HEALTHY_PHASE, options.duration)
                .and_then(|()| land_changes())
        })?,
    }

    run.begin_phase(PhaseKind::Unmeasured, "checks of the landings");
    let (landed_blobs, sent_count) = (HashSet::from_iter(landed_blobs.into_inner()), next_index.into_inner());
    workload.check_every_node(async |remote| {
        check_branch(remote, target, base.oid, &landed_blobs, sent_count).await
    })?;
    run_on_worker(run, async |worker| Ok(reset_target(worker.draw_remote(&workload.repository)).await?))
}

fn issue_tokens(workload: &Workload<'_>, target: &str, token_count: usize) -> Result<Vec<String>> {
    let (run, tokens) = (workload.run, vec![OnceLock::new(); token_count]);
    let group = WorkerGroup::from_concurrency(run, "setup", TOKEN_CONCURRENCY);
    group.run_closed_loop(run, token_count, TOKEN_CONCURRENCY, async |worker, index| {
        let rights = json!({"land": [target], "subject": format!("agent-{index}")});
        let token =
            retry_step(async || worker.draw_remote(&workload.repository).issue_token(rights.clone()).await)
                .await?;
        Ok(tokens[index].set(token).is_ok())
    })?;
    Ok(tokens.into_iter().filter_map(OnceLock::into_inner).collect())
}

/// Checks that the tip of `target` has each of `landed_blobs`, and at most one commit for each change that was sent.
async fn check_branch(
    remote: Remote<'_>,
    target: &str,
    base: ObjectId,
    landed_blobs: &HashSet<ObjectId>,
    sent_count: usize,
) -> Result<(), Failure> {
    let tip =
        remote.look_up_ref(target).await?.ok_or_else(|| Failure::Wrong(format!("{target} is absent")))?;
    let request =
        FetchRequest { wants: &[tip], haves: &[base], filter: Some("tree:0"), ..FetchRequest::default() };
    let (commits, mut oid, mut commit_count) =
        (FetchedPack::decode_pack(&remote.fetch_pack(&request).await?)?, tip, 0);
    while oid != base {
        (oid, commit_count) =
            (commits.get_commit(&oid)?.parents.first().copied().unwrap_or(base), commit_count + 1);
    }
    let request = FetchRequest { haves: &[], depth: Some(1), filter: Some("blob:none"), ..request };
    let trees = FetchedPack::decode_pack(&remote.fetch_pack(&request).await?)?;
    let (mut pending, mut missing_blobs) = (vec![trees.get_commit(&tip)?.tree], landed_blobs.clone());
    while let Some(oid) = pending.pop() {
        for entry in TreeIterator::new(ObjectFormat::Sha1, &trees.get_object(&oid)?.data).flatten() {
            missing_blobs.remove(&entry.oid);
            pending.extend(entry.mode.is_tree().then_some(entry.oid));
        }
    }
    let (landed_count, missing_count) = (landed_blobs.len(), missing_blobs.len());
    match missing_count == 0 && (landed_count..=sent_count).contains(&commit_count) {
        true => Ok(()),
        false => Err(Failure::Wrong(format!(
            "{target} has {commit_count} commits for {sent_count} changes, and lacks {missing_count} of {landed_count} landed files"
        ))),
    }
}

async fn push_change(remote: Remote<'_>, body: &[u8]) -> Result<(), Failure> {
    let ((mut connection, _permit), host) =
        (remote.pool.open_connection().await?, &remote.pool.endpoint.host);
    get_body(connection.exchange_request(host, &remote.build_advertisement_request()).await?, 200)?;
    let mut connection = match connection.into_idle() {
        Some(connection) => connection,
        None => remote.pool.endpoint.open_connection().await?,
    };
    let response = connection.exchange_request(host, &remote.build_push_request(body)).await?;
    convert_outcome(parse_push_response(response.status, response.body, 1)?, true)
}
