//! The standard load on one repository, beside large pushes, clones and overloads of others.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use refquorum_git::ObjectKind;
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_types::ObjectId;

use super::HEALTHY_PHASE;
use crate::arguments::{BULK_TIMEOUT, CommonOptions, parse_count, parse_rate};
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::load::{LoadOptions, ReadMix, Workload, WorkloadPlan, create_empty_repository};
use crate::monorepo::{ROOT_UNIX_SECONDS, add_whole_object, create_pack_writer, encode_commit, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate};
use crate::random::create_random;
use crate::recorder::Operation;
use crate::remote::Repository;
use crate::run::{PhaseKind, Run};
use crate::target::Target;
use crate::worker::{Worker, WorkerGroup, run_on_worker};

const BLOB_SIZE: usize = 16 << 10;
/// The hot repository's load may open all connections but one in this many.
const MEASURED_CONNECTION_DIVISOR: usize = 4;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    LargePushes,
    Clones,
    HotReads,
    HotPushes,
}

#[derive(clap::Args, Debug)]
pub struct IsolationOptions {
    /// Loads on the other repositories, one per phase
    #[arg(long, value_delimiter = ',', default_value = "large-pushes,clones,hot-reads,hot-pushes")]
    parts: Vec<Part>,
    /// Length of each phase. That of the large pushes lasts until all are acknowledged
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Large pushes, sent one after another
    #[arg(long = "large-pushes", default_value = "6", value_parser = parse_count, value_name = "N")]
    large_push_count: usize,
    /// Size of each large push and of each clone
    #[arg(long, default_value = "50000000", value_parser = parse_count, value_name = "BYTES")]
    large_pack_size: usize,
    /// Clones in flight
    #[arg(long = "clones", default_value = "16", value_parser = parse_count, value_name = "N")]
    clone_count: usize,
    /// JSON lookups per second that are offered to the hot repository
    #[arg(long, default_value = "700000", value_parser = parse_rate, value_name = "RATE")]
    hot_read_rate: f64,
    /// POSTs per second that are offered to the hot repository
    #[arg(long, default_value = "30000", value_parser = parse_rate, value_name = "RATE")]
    hot_push_rate: f64,
    #[command(flatten)]
    load: LoadOptions,
}

/// A root commit with incompressible files.
pub(super) struct LargeCommit {
    pub ref_name: String,
    pub oid: ObjectId,
    pub pack: Vec<u8>,
}

impl LargeCommit {
    pub fn generate_from_seed(seed: u64, index: usize, size: usize) -> Self {
        let (mut random, mut writer) = (create_random(seed, "large", index as u64), create_pack_writer());
        let mut blob = [0; BLOB_SIZE];
        let add_file = |number: usize| {
            random.fill_bytes(&mut blob);
            (number.to_string(), add_whole_object(&mut writer, ObjectKind::Blob, &blob))
        };
        let files: Vec<_> = (0..size.div_ceil(BLOB_SIZE)).map(add_file).collect();
        let mut entries: Vec<_> = files
            .iter()
            .map(|(name, oid)| TreeEntry { mode: FileMode::FILE, name: name.as_bytes(), oid: *oid })
            .collect();
        let tree = add_whole_object(&mut writer, ObjectKind::Tree, &encode_tree(&mut entries));
        let commit = encode_commit(tree, None, ROOT_UNIX_SECONDS, &mut random);
        let oid = add_whole_object(&mut writer, ObjectKind::Commit, &commit);
        Self { ref_name: format!("refs/heads/large-{index}"), oid, pack: finish_pack(writer) }
    }

    async fn send_push(&self, worker: &Worker<'_>, repository: &Repository) -> Result<()> {
        let attempt = worker.begin_attempt_now();
        let update = RefUpdate { name: &self.ref_name, old: None, new: Some(self.oid) };
        worker.get_remote(attempt.node_index, repository).apply_updates(&[update], &self.pack).await?;
        worker.record_result(attempt, Operation::BranchCreation, Ok(()));
        Ok(())
    }

    async fn send_clone(&self, worker: &Worker<'_>, repository: &Repository, is_fully_checked: bool) {
        let (attempt, wants) = (worker.begin_attempt_now(), [self.oid]);
        let request = FetchRequest { wants: &wants, ..FetchRequest::default() };
        let remote = worker.get_remote(attempt.node_index, repository);
        let result = limit_duration(BULK_TIMEOUT, remote.fetch_pack(&request)).await;
        let end = Instant::now();
        let result = result.and_then(|pack| match is_fully_checked {
            true => FetchedPack::decode_pack(&pack)?.check_closure(self.oid, false),
            false => FetchedPack::check_commit_presence(&pack, self.oid),
        });
        worker.record_result_at(attempt, Operation::FullClone, end, result);
    }
}

pub fn run_scenario(run: &Run, options: &IsolationOptions, common: &CommonOptions) -> Result<()> {
    ensure!(run.target.is_cluster(), "isolation needs --dir or --cluster");
    let workload = Workload::set_up(run, WorkloadPlan::from_load(&options.load))?;
    // The hot repository has its own run, so that its requests are not among the measured ones.
    let mut hot_run = Run::start_run(Target::open_target(&common.target)?, common)?;
    hot_run.seed = run.seed.wrapping_add(1);
    let mut hot_monorepo = options.load.monorepo.clone();
    hot_monorepo.cache_directory = hot_monorepo.cache_directory.map(|directory| directory.join("hot"));
    let hot_workload = Workload::set_up(&hot_run, WorkloadPlan::from_monorepo(&hot_monorepo))?;

    let large_repository = &Repository::from_name(format!("bench/large-{}", run.seed));
    create_empty_repository(run, large_repository)?;
    let commit_count = 1 + options.large_push_count * usize::from(options.parts.contains(&Part::LargePushes));
    let commits =
        WorkerGroup::from_concurrency(run, "setup", commit_count).run_threads(run, async |worker| {
            let generate_commit =
                |index| LargeCommit::generate_from_seed(run.seed, index, options.large_pack_size);
            Ok(worker.iterate_share(commit_count).map(generate_commit).collect::<Vec<_>>())
        })?;
    let mut commits = commits.iter().flatten();
    let cloned_commit = commits.next().expect("commit_count is at least 1");
    run_on_worker(run, async |worker| cloned_commit.send_push(worker, large_repository).await)?;

    let idle_load = LoadOptions {
        push_rate: 0.0,
        main_rate: 0.0,
        read_rate: 0.0,
        read_mix: ReadMix { lookup: 1.0, ..ReadMix::default() },
        full_listing_rate: 0.0,
        clone_rate: 0.0,
        is_post_only: true,
        git_client_count: 0,
        ..options.load.clone()
    };
    let run_part = |part: &Part| {
        run.begin_phase(PhaseKind::Unmeasured, "between the phases");
        match part {
            Part::LargePushes => {
                run.begin_phase(PhaseKind::Disturbed, "large pushes");
                commits.clone().try_for_each(|commit| {
                    run_on_worker(run, async |worker| commit.send_push(worker, large_repository).await)
                })
            }
            Part::Clones => {
                run.begin_phase(PhaseKind::Disturbed, "clones");
                let (deadline, count) = (Instant::now() + options.duration, options.clone_count);
                let group = WorkerGroup::from_concurrency(run, "clone", count);
                group.run_closed_loop(run, usize::MAX / 2, count, async |worker, index| {
                    cloned_commit.send_clone(worker, large_repository, index.is_multiple_of(16)).await;
                    Ok(Instant::now() < deadline)
                })
            }
            Part::HotReads => {
                let load = LoadOptions { read_rate: options.hot_read_rate, ..idle_load.clone() };
                run_hot_phase(run, "hot reads", &hot_workload, &load, options.duration)
            }
            Part::HotPushes => {
                let load = LoadOptions { push_rate: options.hot_push_rate, ..idle_load.clone() };
                run_hot_phase(run, "hot pushes", &hot_workload, &load, options.duration)
            }
        }
    };
    let hot_connection_count = run.connection_limit - run.connection_limit / MEASURED_CONNECTION_DIVISOR;
    let result = workload.run_load(&options.load, hot_connection_count, || {
        run.wait_in_phase(PhaseKind::Baseline, HEALTHY_PHASE, options.duration)?;
        options.parts.iter().try_for_each(run_part)
    });
    for message in std::mem::take(&mut hot_run.recorder.lock().wrong_messages).into_keys() {
        run.report_violation(&hot_workload.repository.name, Failure::Wrong(message));
    }
    result
}

/// Runs the phase `name` of `run` beside `load`, and reports the answers per second that `load` got.
fn run_hot_phase(
    run: &Run,
    name: &str,
    hot_workload: &Workload<'_>,
    load: &LoadOptions,
    duration: Duration,
) -> Result<()> {
    let (hot_run, mut phase_index) = (hot_workload.run, 0);
    hot_workload.run_load(load, run.connection_limit / MEASURED_CONNECTION_DIVISOR, || {
        hot_run.begin_phase(PhaseKind::Baseline, "hot repository");
        phase_index = hot_run.get_phase_id().get_index();
        run.wait_in_phase(PhaseKind::Disturbed, name, duration)?;
        run.begin_phase(PhaseKind::Unmeasured, "between the phases");
        Ok(())
    })?;
    let recorder = hot_run.recorder.lock();
    let rows = recorder.rows.iter().filter(|(key, _)| key.phase_index == phase_index);
    let answer_count: u64 = rows.map(|(_, latencies)| latencies.completion_count).sum();
    let key = format!("{}_answered_per_second", name.replace(' ', "_"));
    run.report_value(&key, (answer_count as f64 / duration.as_secs_f64()).round());
    Ok(())
}
