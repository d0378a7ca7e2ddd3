//! Agents land changes that do not conflict. All changes have the same parent, which falls ever further behind.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::RngExt;
use refquorum_types::ObjectId;
use serde_json::json;

use super::HEALTHY_PHASE;
use crate::client::limit_duration;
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

#[derive(clap::Args, Debug)]
pub struct LandingOptions {
    /// Changes per second, each a whole push on a new connection
    #[arg(long, default_value = "2000", value_name = "RATE")]
    landing_rate: f64,
    /// Length of the healthy phase, and of the phase with landings
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    duration: Duration,
    /// Land on main without the standard load, instead of on another branch beside it
    #[arg(long = "on-main")]
    is_on_main: bool,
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
    let (base, target) = (workload.get_main_tip(), if options.is_on_main { MAIN_REF } else { SIDE_BRANCH });
    let reset_target = async |remote: Remote<'_>| {
        let update = RefUpdate { name: target, old: remote.look_up_ref(target).await?, new: Some(base.oid) };
        remote.apply_updates(&[update], &finish_pack(create_pack_writer())).await
    };
    let token = run_on_worker(run, async |worker| {
        let remote = worker.draw_remote(&workload.repository);
        reset_target(remote).await?;
        Ok(remote.issue_token(json!({"land": [target], "base_oid": base.oid.to_string()})).await?)
    })?;

    let (name, mut random) = (target.replace("/heads/", "/land/"), create_random(run.seed, "landing", 0));
    let prepare_change = |_| {
        let (directory_seed, size) = (random.random(), draw_log_uniform(&mut random, 500, 5000));
        let (commit, blob, pack) = workload.monorepo.build_addition(&base, directory_seed, size, &mut random);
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
        let (attempt, change) = (
            worker.begin_attempt(scheduled_at),
            &changes[next_index.fetch_add(1, Ordering::Relaxed) % change_count],
        );
        let remote = worker.get_remote(attempt.node_index, &workload.repository).replace_token(Some(&token));
        let result = limit_duration(run.timeout, push_change(remote, &change.body)).await;
        landed_blobs.lock().extend(result.is_ok().then_some(change.blob));
        worker.record_result(attempt, Operation::Landing, result);
    };
    let thread_count = count_threads(options.landing_rate, if run.target.has_tls() { 400.0 } else { 2000.0 });
    let group = WorkerGroup { name: "land", thread_count, connection_count: run.connection_limit / 2 };
    let land_changes = || {
        run_with_background(
            vec![Box::new(|stop| group.run_open_loop(run, options.landing_rate, stop, land_change))],
            || run.wait_in_phase(PhaseKind::Disturbed, "landing", options.duration),
        )
    };
    match options.is_on_main {
        true => land_changes()?,
        false => workload.run_load(&options.load, group.connection_count, || {
            run.wait_in_phase(PhaseKind::Baseline, HEALTHY_PHASE, options.duration)
                .and_then(|()| land_changes())
        })?,
    }

    run.begin_phase(PhaseKind::Unmeasured, "checks of the landings");
    let landed_blobs = landed_blobs.into_inner();
    workload.check_every_node(async |remote| {
        let wants = Vec::from_iter(remote.look_up_ref(target).await?);
        let pack = remote
            .fetch_pack(&FetchRequest { wants: &wants, haves: &[base.oid], ..FetchRequest::default() })
            .await?;
        FetchedPack::decode_pack(&pack)?.check_objects(&landed_blobs)
    })?;
    run_on_worker(run, async |worker| Ok(reset_target(worker.draw_remote(&workload.repository)).await?))
}

async fn push_change(remote: Remote<'_>, body: &[u8]) -> Result<(), Failure> {
    let ((mut connection, _permit), host) =
        (remote.pool.open_connection().await?, &remote.pool.endpoint.host);
    get_body(connection.exchange_request(host, &remote.build_advertisement_request()).await?, 200)?;
    let response = connection.exchange_request(host, &remote.build_push_request(body)).await?;
    convert_outcome(parse_push_response(response.status, response.body, 1)?, true)
}
