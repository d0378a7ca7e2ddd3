//! The cleanup race: collection with retention 0 on every node while pushes are mid-flight.

use std::collections::BTreeMap;
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use refquorum_git::PackWriter;

use super::HEALTHY_PHASE;
use crate::arguments::{BULK_TIMEOUT, parse_count};
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::history::{Outcome, RefValue};
use crate::http::Connection;
use crate::load::{LoadOptions, Workload, WorkloadPlan, convert_outcome};
use crate::monorepo::{Change, Commit, create_pack_writer, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate, encode_push, parse_push_response};
use crate::random::{create_random, draw_log_uniform};
use crate::recorder::Operation;
use crate::ref_table::TrackedRef;
use crate::remote::resolve_outcome;
use crate::run::{PhaseKind, Run};
use crate::worker::{Worker, WorkerGroup, run_on_worker};

const PUSHES_PER_DELETED_BRANCH: usize = 10;
const REFS_PER_PUSH: usize = 500;
const COLLECTION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args, Debug)]
pub struct CleanupOptions {
    /// Pushes that are mid-flight when the collection starts
    #[arg(long = "pushes", default_value = "10000", value_parser = parse_count, value_name = "N")]
    push_count: usize,
    /// The pushes complete at random times in this period, while every node collects repeatedly
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Length of the healthy phase before the collection
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    baseline: Duration,
    #[command(flatten)]
    load: LoadOptions,
}

/// How update `index` uses the commit of the deleted branch with the same index, if there is one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reuse {
    None,
    AsParent,
    EmptyPack,
    RefTransaction,
}

/// The creation of one ref during the collection.
struct PlannedUpdate<'a> {
    tracked: &'a TrackedRef,
    reuse: Reuse,
    /// The commits that main does not reach, oldest first.
    chain: Vec<Arc<Commit>>,
    body: Vec<u8>,
}

struct Cleanup<'a> {
    workload: &'a Workload<'a>,
    options: &'a CleanupOptions,
    base: Arc<Commit>,
    /// The ref index and the commit of each branch that is deleted when the collection starts.
    deleted_branches: Vec<(usize, Arc<Commit>)>,
    removed_counts: Mutex<BTreeMap<String, u64>>,
}

fn format_ref(directory: &str, index: usize) -> String {
    format!("refs/heads/cleanup/{directory}/{index}")
}

pub fn run_scenario(run: &Run, options: &CleanupOptions) -> Result<()> {
    let (push_count, limit) = (options.push_count, run.connection_limit * 3 / 4);
    ensure!(run.target.is_cluster(), "cleanup needs --dir or --cluster");
    ensure!(
        push_count <= limit,
        "--pushes {push_count} exceeds the {limit} connections that the descriptor limit allows"
    );
    let deleted_count = push_count.div_ceil(PUSHES_PER_DELETED_BRANCH).max(4);
    let created_names = (0..push_count).map(|index| format_ref("created", index));
    let extra_ref_names =
        created_names.chain((0..deleted_count).map(|index| format_ref("deleted", index))).collect();
    let workload =
        Workload::set_up(run, WorkloadPlan { extra_ref_names, ..WorkloadPlan::from_load(&options.load) })?;
    let cleanup = Cleanup::set_up(&workload, options, deleted_count)?;
    let updates: Vec<_> = (0..push_count).map(|index| cleanup.plan_update(index)).collect();

    workload.run_load(&options.load, push_count, || {
        run.wait_in_phase(PhaseKind::Baseline, HEALTHY_PHASE, options.baseline)?;
        run.begin_phase(PhaseKind::Disturbed, "cleanup");
        cleanup.run_race(&updates)
    })?;
    run.report_value(
        "removed_object_counts_during_race",
        std::mem::take(&mut *cleanup.removed_counts.lock()),
    );

    // One more collection, so that the check also covers the last acknowledged updates.
    cleanup.collect_everywhere()?;
    let applied: Vec<_> =
        updates.iter().filter(|update| update.tracked.get_history().get_current().is_some()).collect();
    workload.check_commits(&applied.iter().map(|update| update.chain.clone()).collect::<Vec<_>>())?;
    let reuses_objects = |update: &&PlannedUpdate<'_>| update.reuse != Reuse::None;
    run.report_value("update_count", updates.len());
    run.report_value("applied_update_count", applied.len());
    run.report_value("reusing_update_count", updates.iter().filter(reuses_objects).count());
    run.report_value("applied_reusing_update_count", applied.iter().copied().filter(reuses_objects).count());
    run.report_value("disk_bytes_with_created_refs", run.target.measure_disk_bytes());

    let ref_indexes: Vec<_> =
        applied.iter().map(|update| workload.table.get_index(&update.tracked.name)).collect();
    run_on_worker(run, async |worker| cleanup.delete_refs(worker, &ref_indexes).await)?;
    workload.check_listings()?;
    cleanup.collect_everywhere()?;
    run.report_value("removed_object_counts_afterwards", &*cleanup.removed_counts.lock());
    run.report_value("disk_bytes_without_created_refs", run.target.measure_disk_bytes());
    cleanup.report_remaining_garbage()
}

impl<'a> Cleanup<'a> {
    fn set_up(workload: &'a Workload<'a>, options: &'a CleanupOptions, deleted_count: usize) -> Result<Self> {
        let base = workload.get_main_tip();
        let mut cleanup =
            Self { workload, options, base, deleted_branches: Vec::new(), removed_counts: Mutex::default() };
        for first_index in (0..deleted_count).step_by(REFS_PER_PUSH) {
            let (mut writer, mut values) = (create_pack_writer(), Vec::<(usize, RefValue)>::new());
            for index in first_index..deleted_count.min(first_index + REFS_PER_PUSH) {
                let commit = cleanup.build_commit(&cleanup.base, "deleted", index, &mut writer);
                let ref_index = workload.table.get_index(&format_ref("deleted", index));
                values.push((ref_index, Some(commit.oid)));
                cleanup.deleted_branches.push((ref_index, commit));
            }
            let pack = finish_pack(writer);
            run_on_worker(workload.run, async |worker| {
                Ok(workload.set_refs(worker.draw_remote(&workload.repository), &values, &pack).await?)
            })?;
        }
        Ok(cleanup)
    }

    fn build_commit(
        &self,
        parent: &Commit,
        purpose: &str,
        index: usize,
        writer: &mut PackWriter,
    ) -> Arc<Commit> {
        let mut random = create_random(self.workload.run.seed, purpose, index as u64);
        // The same directory for both purposes makes a reusing push a delta against deleted trees.
        let change =
            Change { directory_seed: index as u64, size: draw_log_uniform(&mut random, 1000, 10_000) };
        self.workload.monorepo.build_commit(parent, change, &mut random, writer)
    }

    fn plan_update(&self, index: usize) -> PlannedUpdate<'a> {
        let table = &self.workload.table;
        let tracked = table.get_ref(table.get_index(&format_ref("created", index)));
        let reused_commit = self
            .deleted_branches
            .get(index)
            .filter(|_| !index.is_multiple_of(4))
            .map(|branch| branch.1.clone());
        let reuse = reused_commit.as_ref().map_or(Reuse::None, |_| {
            [Reuse::AsParent, Reuse::EmptyPack, Reuse::RefTransaction][index % 4 - 1]
        });
        let (mut chain, mut writer) = (Vec::from_iter(reused_commit), create_pack_writer());
        if matches!(reuse, Reuse::None | Reuse::AsParent) {
            chain.push(self.build_commit(chain.last().unwrap_or(&self.base), "created", index, &mut writer));
        }
        let update = RefUpdate { name: &tracked.name, old: None, new: chain.last().map(|commit| commit.oid) };
        PlannedUpdate { tracked, reuse, chain, body: encode_push(&[update], &finish_pack(writer)) }
    }

    /// Sends part of every push, then deletes the branches and collects while the pushes complete.
    fn run_race(&self, updates: &[PlannedUpdate<'_>]) -> Result<()> {
        let run = self.workload.run;
        let group = WorkerGroup::from_concurrency(run, "cleanup", updates.len());
        let barrier = Barrier::new(group.thread_count);
        let run_thread = async |worker: &Worker<'_>| {
            let mut started_updates = Vec::new();
            for update in worker.iterate_share(updates.len()).map(|index| &updates[index]) {
                let node_index = worker.draw_index(worker.pools.len());
                let connection =
                    limit_duration(run.timeout, self.start_push(worker, node_index, update)).await;
                started_updates.push(self.finish_update(worker, node_index, update, connection));
            }
            barrier.wait();
            let delete_and_collect = async {
                if worker.index != 0 {
                    return Ok(());
                }
                let deadline = Instant::now() + self.options.duration;
                self.delete_refs(
                    worker,
                    &self.deleted_branches.iter().map(|branch| branch.0).collect::<Vec<_>>(),
                )
                .await?;
                self.collect_until(worker, deadline).await;
                anyhow::Ok(())
            };
            tokio::join!(delete_and_collect, join_all(started_updates)).0
        };
        group.run_threads(run, run_thread).map(drop)
    }

    /// Returns the connection and the part of the body that it has not sent.
    async fn start_push<'b>(
        &self,
        worker: &Worker<'_>,
        node_index: usize,
        update: &'b PlannedUpdate<'_>,
    ) -> Result<Option<(Connection, &'b [u8])>, Failure> {
        if update.reuse == Reuse::RefTransaction {
            return Ok(None);
        }
        let remote = worker.get_remote(node_index, &self.workload.repository);
        let mut connection = remote.pool.endpoint.open_connection().await?;
        let rest = &update.body[worker.draw_index(update.body.len())..];
        connection
            .send_request(&remote.pool.endpoint.host, &remote.build_push_request(&update.body), rest.len())
            .await?;
        Ok(Some((connection, rest)))
    }

    async fn finish_update(
        &self,
        worker: &Worker<'_>,
        node_index: usize,
        update: &PlannedUpdate<'_>,
        connection: Result<Option<(Connection, &[u8])>, Failure>,
    ) {
        // Reusing updates cluster at the start, where they race with the deletion and the first collection.
        let exponent = if update.reuse == Reuse::None { 1 } else { 3 };
        let fraction = worker.random.borrow_mut().random::<f64>().powi(exponent);
        tokio::time::sleep(self.options.duration.mul_f64(fraction)).await;

        let (tracked, new) = (update.tracked, update.chain.last().map(|commit| commit.oid));
        let (attempt, ticket) =
            (worker.begin_attempt_on(node_index), tracked.get_history().begin_update(None, new));
        let exchange = async {
            let Some((mut connection, rest)) = connection? else {
                let remote = worker.get_remote(node_index, &self.workload.repository);
                return remote
                    .post_ref_transaction(&[RefUpdate { name: &tracked.name, old: None, new }])
                    .await;
            };
            // The server can have answered and closed already.
            connection.send_bytes(rest).await.ok();
            let response = connection.receive_response().await?;
            parse_push_response(response.status, response.body, 1)
        };
        let (outcome, protocol_result) = resolve_outcome(limit_duration(worker.run.timeout, exchange).await);
        let result = tracked.finish_update(ticket, &outcome).and(protocol_result).and(match outcome {
            // The collection can have removed the reused objects first.
            Outcome::Rejected(_) if update.reuse != Reuse::None => Ok(()),
            outcome => convert_outcome(outcome, true),
        });
        let operation = if update.reuse == Reuse::RefTransaction {
            Operation::RefTransaction
        } else {
            Operation::ResumedPush
        };
        worker.record_result(attempt, operation, result);
    }

    async fn delete_refs(&self, worker: &Worker<'_>, ref_indexes: &[usize]) -> Result<()> {
        for batch in ref_indexes.chunks(REFS_PER_PUSH) {
            let values: Vec<_> = batch.iter().map(|ref_index| (*ref_index, None)).collect();
            self.workload.set_refs(worker.draw_remote(&self.workload.repository), &values, &[]).await?;
        }
        Ok(())
    }

    /// Collects on every node at least once, and again until `deadline`.
    async fn collect_until(&self, worker: &Worker<'_>, deadline: Instant) {
        let collect_on_node = async |node_index| loop {
            let (attempt, remote) = (
                worker.begin_attempt_on(node_index),
                worker.get_remote(node_index, &self.workload.repository),
            );
            let result = limit_duration(BULK_TIMEOUT, remote.collect_garbage()).await;
            *self.removed_counts.lock().entry(remote.pool.endpoint.name.clone()).or_default() +=
                result.as_ref().unwrap_or(&0);
            worker.record_result(attempt, Operation::GarbageCollection, result.map(drop));
            if Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(COLLECTION_INTERVAL).await;
        };
        join_all((0..worker.pools.len()).map(collect_on_node)).await;
    }

    fn collect_everywhere(&self) -> Result<()> {
        run_on_worker(self.workload.run, async |worker| {
            self.collect_until(worker, Instant::now()).await;
            Ok(())
        })
    }

    /// Reports the nodes that still serve the commit of a deleted branch that nothing reused.
    fn report_remaining_garbage(&self) -> Result<()> {
        let node_names = Mutex::new(Vec::new());
        let request = FetchRequest {
            wants: &[self.deleted_branches[0].1.oid],
            haves: &[self.base.oid],
            ..FetchRequest::default()
        };
        self.workload.check_every_node(async |remote| {
            match remote.fetch_pack(&request).await {
                Ok(_) => node_names.lock().push(remote.pool.endpoint.name.clone()),
                Err(failure) if failure.get_error_packet().is_some() => {}
                Err(failure) => return Err(failure),
            }
            Ok(())
        })?;
        self.workload.run.report_value("nodes_that_serve_garbage", node_names.into_inner());
        Ok(())
    }
}
