//! Many repositories: creation, idle cost, cold reads, and Zipf-skewed traffic over all of them.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;
use refquorum_git::ObjectKind;
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_types::ObjectId;

use super::timing::TimingOptions;
use crate::arguments::{parse_count, parse_rate};
use crate::client::{limit_duration, retry_step};
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::history::Outcome;
use crate::load::convert_outcome;
use crate::monorepo::{
    Monorepo, ROOT_UNIX_SECONDS, add_whole_object, create_pack_writer, encode_commit, finish_pack,
};
use crate::protocol::{FetchRequest, RefUpdate, encode_push};
use crate::random::{TextGenerator, create_random, draw_log_uniform, draw_zipf_rank};
use crate::recorder::Operation;
use crate::ref_table::{MAIN_REF, TrackedRef};
use crate::remote::{Repository, resolve_outcome};
use crate::report::round_value;
use crate::run::{PhaseKind, Run, count_threads};
use crate::worker::{Attempt, BackgroundJob, Worker, WorkerGroup, run_with_background};

const OWNER_COUNT: usize = 4096;
/// One in this many repositories has hundreds or thousands of files and some history.
const LARGE_REPOSITORY_INTERVAL: usize = 10_000;
/// Replaces `LARGE_REPOSITORY_INTERVAL` with `--size-spread`.
const SPREAD_REPOSITORY_INTERVAL: usize = 1000;
/// With `--size-spread`, the fraction of the other repositories with n commits or more is n to this power.
const COMMIT_COUNT_EXPONENT: f64 = -1.25;
const MAX_COMMIT_COUNT: usize = 2000;
const MAX_COLD_SAMPLE_COUNT: usize = 1000;
const COLD_READ_CONCURRENCY: usize = 8;
const CLONE_PERCENT: usize = 1;

#[derive(clap::Args, Debug)]
pub struct FleetOptions {
    /// Repositories
    #[arg(long = "repositories", default_value = "4000000", value_parser = parse_count, value_name = "N")]
    repository_count: usize,
    /// Give the repositories a power-law number of commits, and make ten times as many large
    #[arg(long = "size-spread")]
    has_size_spread: bool,
    /// Creations in flight
    #[arg(long, default_value = "1024", value_parser = parse_count, value_name = "N")]
    concurrency: usize,
    /// Use the repositories that an earlier run created with this --seed
    #[arg(long, requires = "seed")]
    skip_creation: bool,
    /// Kill and start every node before the cold reads, and time it until all are ready
    #[arg(long)]
    restart: bool,
    /// Length of the phase without requests
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    idle: Duration,
    /// Length of the traffic phase
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Pushes per second
    #[arg(long, default_value = "1000", value_parser = parse_rate, value_name = "RATE")]
    push_rate: f64,
    /// Reads per second
    #[arg(long, default_value = "20000", value_parser = parse_rate, value_name = "RATE")]
    read_rate: f64,
    /// The response of `GET /api/v1/cluster/routes`, for the steps that call a replica directly
    #[arg(long, value_name = "FILE")]
    routes: Option<std::path::PathBuf>,
    /// Replace the cold reads and the traffic phase by these phases, each with one push per 20 reads
    #[arg(long, value_delimiter = ',', value_name = "READ_RATE:SECONDS:any|routed")]
    steps: Vec<Step>,
    #[command(flatten)]
    timing: TimingOptions,
}

/// The time before each step in which the backlog of the previous one drains.
const STEP_PAUSE: Duration = Duration::from_secs(1);
/// The unmeasured time of each step, in which its connections open.
const STEP_WARM_UP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
struct Step {
    read_rate: f64,
    duration: Duration,
    is_routed: bool,
}

impl std::str::FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [rate, seconds, mode @ ("any" | "routed")] = text.split(':').collect::<Vec<_>>()[..] else {
            anyhow::bail!("expected READ_RATE:SECONDS:any or READ_RATE:SECONDS:routed");
        };
        Ok(Self {
            read_rate: parse_rate(rate)?,
            duration: Duration::from_secs(seconds.parse()?),
            is_routed: mode == "routed",
        })
    }
}

/// Returns the indexes of the endpoints that have a seat in each group.
fn read_routes(run: &Run, path: &std::path::Path) -> Result<Vec<Vec<usize>>> {
    #[derive(serde::Deserialize)]
    struct RoutingTable {
        groups: Vec<Vec<String>>,
    }
    let table: RoutingTable = serde_json::from_slice(&std::fs::read(path)?)?;
    let find_endpoint = |name: &String| run.target.endpoints.iter().position(|node| node.name == *name);
    Ok(table.groups.iter().map(|names| names.iter().filter_map(find_endpoint).collect()).collect())
}

struct Fleet<'a> {
    run: &'a Run,
    has_size_spread: bool,
    text_generator: TextGenerator,
    /// The commit of each repository's main, which follows from the seed and never moves.
    main_oids: Vec<OnceLock<ObjectId>>,
    /// The branch that this run pushes to, in each repository that it has used.
    work_refs: Vec<OnceLock<Box<TrackedRef>>>,
    work_ref_name: String,
    routes: Vec<Vec<usize>>,
    is_routed: AtomicBool,
}

pub fn run_scenario(run: &Run, options: &FleetOptions) -> Result<()> {
    ensure!(run.target.is_cluster(), "fleet needs --dir or --cluster");
    options.restart.then(|| run.target.get_dev_cluster()).transpose()?;
    let count = options.repository_count;
    let fleet = Fleet {
        run,
        has_size_spread: options.has_size_spread,
        text_generator: TextGenerator::new(run.seed),
        main_oids: (0..count).map(|_| OnceLock::new()).collect(),
        work_refs: (0..count).map(|_| OnceLock::new()).collect(),
        work_ref_name: format!("refs/heads/run-{:x}", rand::random::<u64>()),
        routes: options.routes.as_deref().map(|path| read_routes(run, path)).transpose()?.unwrap_or_default(),
        is_routed: options.routes.is_some().into(),
    };
    // A run with --skip-creation must not repeat the commits of the earlier run.
    run.next_stream_index
        .fetch_add(u64::from(options.skip_creation) * rand::random::<u64>(), Ordering::Relaxed);
    run.report_value("repository_count", count);
    let group = WorkerGroup::from_concurrency(run, "fleet", options.concurrency);
    if !options.skip_creation {
        run.report_value("disk_bytes_before", run.target.measure_disk_bytes());
        run.begin_phase(PhaseKind::Baseline, "creation");
        group.run_closed_loop(run, count, options.concurrency, async |worker, index| {
            fleet.create_repository(worker, index).await
        })?;
    } else {
        // Generating a large repository during the traffic would delay the other requests of that thread.
        group.run_closed_loop(run, count, group.thread_count, async |_, index| {
            if fleet.is_large(index) {
                fleet.get_main_oid(index);
            }
            Ok(true)
        })?;
    }
    run.wait_in_phase(PhaseKind::Baseline, "idle", options.idle)?;
    run.begin_phase(PhaseKind::Unmeasured, "before the cold reads");
    run.report_value("disk_bytes", run.target.measure_disk_bytes());
    if options.restart {
        run.report_value("restart_to_ready_seconds", round_value(run.target.restart_nodes()?.as_secs_f64()));
    }

    run.begin_phase(PhaseKind::Baseline, "cold reads");
    // The oldest repositories have had no request since their creation.
    let cold_count = if options.steps.is_empty() { MAX_COLD_SAMPLE_COUNT.min(count.div_ceil(10)) } else { 0 };
    let cold_group = WorkerGroup::from_concurrency(run, "cold", COLD_READ_CONCURRENCY);
    cold_group.run_closed_loop(run, cold_count, COLD_READ_CONCURRENCY, async |worker, index| {
        let node_index = worker.draw_index(worker.pools.len());
        worker.pools[node_index].open_idle_connections(1).await?;
        for operation in [Operation::ColdRefLookup, Operation::WarmRefLookup] {
            fleet.read_ref(worker, worker.begin_attempt_on(node_index), index, operation, None).await;
        }
        Ok(true)
    })?;

    run.begin_phase(PhaseKind::Unmeasured, "before the traffic");
    options.timing.wait_for_start(run)?;
    let create_jobs = |read_rate: f64, push_rate: f64| -> Vec<BackgroundJob<'_>> {
        let fleet = &fleet;
        vec![
            Box::new(move |stop| {
                fleet.send_traffic(read_rate, 6_000.0, stop, async |worker, time| {
                    fleet.send_read(worker, time).await
                })
            }),
            Box::new(move |stop| {
                fleet.send_traffic(push_rate, 1000.0, stop, async |worker, time| {
                    fleet.send_push(worker, time).await
                })
            }),
        ]
    };
    if options.steps.is_empty() {
        run_with_background(create_jobs(options.read_rate, options.push_rate), || {
            options.timing.wait_in_phases(run, "traffic", options.duration).map(|()| run.begin_final_checks())
        })?;
    }
    let mut step_start = Instant::now();
    for (index, step) in options.steps.iter().enumerate() {
        run.wait_until(step_start)?;
        fleet.is_routed.store(step.is_routed, Ordering::Relaxed);
        run_with_background(create_jobs(step.read_rate, step.read_rate / 20.0), || {
            run.wait_until(step_start + STEP_WARM_UP)?;
            let result = options.timing.wait_in_phases(run, &format!("step {index}"), step.duration);
            run.begin_final_checks();
            result
        })?;
        step_start += STEP_WARM_UP + step.duration + STEP_PAUSE;
    }
    group.run_closed_loop(run, count, options.concurrency, async |worker, index| {
        if let Some(tracked) =
            fleet.work_refs[index].get().filter(|tracked| tracked.get_history().get_current().is_some())
        {
            fleet
                .read_ref(worker, worker.begin_attempt_now(), index, Operation::RefLookup, Some(tracked))
                .await;
        }
        Ok(true)
    })
}

fn draw_commit_count(random: &mut SmallRng) -> usize {
    (random.random::<f64>().powf(COMMIT_COUNT_EXPONENT.recip()) as usize).min(MAX_COMMIT_COUNT)
}

impl Fleet<'_> {
    fn get_repository(&self, index: usize) -> Repository {
        Repository::from_name(format!("fleet-{}-{}/repository-{index}", self.run.seed, index % OWNER_COUNT))
    }

    /// Directs `attempt` to a replica of the repository at `index`, if the step is routed and an endpoint is one.
    fn route_attempt(&self, worker: &Worker<'_>, mut attempt: Attempt, index: usize) -> Attempt {
        if self.is_routed.load(Ordering::Relaxed) && !self.routes.is_empty() {
            let hash = xxhash_rust::xxh3::xxh3_64(self.get_repository(index).name.as_bytes());
            let replicas = &self.routes[(hash % self.routes.len() as u64) as usize];
            if !replicas.is_empty() {
                attempt.node_index = replicas[worker.draw_index(replicas.len())];
            }
        }
        attempt
    }

    /// Returns the last of `commit_count` new commits, and their pack. Each tree has one new file.
    fn build_commits(
        &self,
        mut parent: Option<ObjectId>,
        commit_count: usize,
        random: &mut SmallRng,
    ) -> (ObjectId, Vec<u8>) {
        let mut writer = create_pack_writer();
        for _ in 0..commit_count {
            let (mut text, length) = (Vec::new(), draw_log_uniform(random, 300, 3000));
            self.text_generator.append_text(random, length, &mut text);
            let oid = add_whole_object(&mut writer, ObjectKind::Blob, &text);
            let tree = encode_tree(&mut [TreeEntry { mode: FileMode::FILE, name: b"main.rs", oid }]);
            let tree = add_whole_object(&mut writer, ObjectKind::Tree, &tree);
            let commit = encode_commit(tree, parent, ROOT_UNIX_SECONDS, random);
            parent = Some(add_whole_object(&mut writer, ObjectKind::Commit, &commit));
        }
        (parent.expect("commit_count is at least 1"), finish_pack(writer))
    }

    fn is_large(&self, index: usize) -> bool {
        let interval =
            if self.has_size_spread { SPREAD_REPOSITORY_INTERVAL } else { LARGE_REPOSITORY_INTERVAL };
        index % interval == interval / 2
    }

    fn build_main(&self, index: usize) -> (ObjectId, Vec<u8>) {
        let mut random = create_random(self.run.seed, "fleet", index as u64);
        if !self.is_large(index) {
            let commit_count = if self.has_size_spread { draw_commit_count(&mut random) } else { 1 };
            return self.build_commits(None, commit_count, &mut random);
        }
        let (file_count, commit_count) =
            (draw_log_uniform(&mut random, 100, 3000), draw_log_uniform(&mut random, 10, 300));
        let (_, pack, tip) =
            Monorepo::generate_repository(self.run.seed ^ index as u64, file_count, commit_count);
        (tip.oid, pack)
    }

    fn get_main_oid(&self, index: usize) -> ObjectId {
        *self.main_oids[index].get_or_init(|| self.build_main(index).0)
    }

    fn get_work_ref(&self, index: usize) -> &TrackedRef {
        self.work_refs[index].get_or_init(|| Box::new(TrackedRef::new(self.work_ref_name.clone(), None)))
    }

    /// Draws by Zipf's law, with the newest repository as the busiest.
    fn draw_repository_index(&self, worker: &Worker<'_>) -> usize {
        let count = self.main_oids.len();
        count - 1 - draw_zipf_rank(&mut worker.random.borrow_mut(), count)
    }

    /// Creates the repository and pushes its main. The latency includes any retries.
    async fn create_repository(&self, worker: &Worker<'_>, index: usize) -> Result<bool> {
        let (repository, (oid, pack)) = (self.get_repository(index), self.build_main(index));
        self.main_oids[index].get_or_init(|| oid);
        let attempt = self.route_attempt(worker, worker.begin_attempt_now(), index);
        let remote = worker.get_remote(attempt.node_index, &repository);
        retry_step(async || remote.create_repository().await).await?;
        remote.apply_updates(&[RefUpdate { name: MAIN_REF, old: None, new: Some(oid) }], &pack).await?;
        worker.record_result(attempt, Operation::RepositoryCreation, Ok(()));
        Ok(true)
    }

    fn send_traffic(
        &self,
        rate: f64,
        rate_per_thread: f64,
        is_stopping: &AtomicBool,
        send_request: impl AsyncFn(&Worker<'_>, Instant) + Sync,
    ) -> Result<()> {
        let (thread_count, connection_count) =
            (count_threads(rate, rate_per_thread), self.run.connection_limit / 2);
        WorkerGroup { name: "fleet", thread_count, connection_count }.run_open_loop(
            self.run,
            rate,
            is_stopping,
            send_request,
        )
    }

    /// Reads and checks `work_ref`, or main without one.
    async fn read_ref(
        &self,
        worker: &Worker<'_>,
        attempt: Attempt,
        index: usize,
        operation: Operation,
        work_ref: Option<&TrackedRef>,
    ) {
        let (repository, name) =
            (self.get_repository(index), work_ref.map_or(MAIN_REF, |tracked| &tracked.name));
        let (remote, sent_at) = (worker.get_remote(attempt.node_index, &repository), Instant::now());
        let read = async {
            if operation == Operation::NoOpFetch {
                remote.list_ref(name).await
            } else {
                remote.look_up_ref(name).await
            }
        };
        let result = limit_duration(self.run.timeout, read).await;
        let end = Instant::now();
        let result = result.and_then(|value| match work_ref {
            Some(tracked) => tracked.check_read(value, sent_at),
            None if value == Some(self.get_main_oid(index)) => Ok(()),
            None => Err(Failure::Wrong(format!(
                "main of {} is {value:?}, expected {}",
                repository.name,
                self.get_main_oid(index)
            ))),
        });
        worker.record_result_at(attempt, operation, end, result);
    }

    async fn send_read(&self, worker: &Worker<'_>, scheduled_at: Instant) {
        let (attempt, index) = (worker.begin_attempt(scheduled_at), self.draw_repository_index(worker));
        let attempt = self.route_attempt(worker, attempt, index);
        if worker.draw_index(100) >= CLONE_PERCENT {
            let operation = [Operation::RefLookup, Operation::NoOpFetch][worker.draw_index(2)];
            let work_ref = self.work_refs[index].get().filter(|_| worker.draw_index(2) == 0);
            return self.read_ref(worker, attempt, index, operation, work_ref.map(Box::as_ref)).await;
        }
        let (repository, tip) = (self.get_repository(index), self.get_main_oid(index));
        let request = FetchRequest { wants: &[tip], ..FetchRequest::default() };
        let result = limit_duration(
            self.run.timeout,
            worker.get_remote(attempt.node_index, &repository).fetch_pack(&request),
        )
        .await;
        let end = Instant::now();
        let result = result.and_then(|pack| match pack.len() {
            // Decoding a large pack would delay the other reads of this thread.
            0..65536 => FetchedPack::decode_pack(&pack)?.check_closure(tip, false),
            _ => FetchedPack::check_commit_presence(&pack, tip),
        });
        worker.record_result_at(attempt, Operation::FullClone, end, result);
    }

    /// Sends the POST of a push to a repository that has no push in flight.
    async fn send_push(&self, worker: &Worker<'_>, scheduled_at: Instant) {
        let is_idle = |index: &usize| !self.get_work_ref(*index).get_history().has_update_in_flight();
        let index = std::iter::repeat_with(|| self.draw_repository_index(worker)).take(64).find(is_idle);
        let index = index.unwrap_or_else(|| self.draw_repository_index(worker));
        let (repository, tracked) = (self.get_repository(index), self.get_work_ref(index));
        let old = tracked.get_history().get_current();
        let (oid, pack) = self.build_commits(
            old.or_else(|| Some(self.get_main_oid(index))),
            1,
            &mut worker.random.borrow_mut(),
        );
        let body = encode_push(&[RefUpdate { name: &tracked.name, old, new: Some(oid) }], &pack);

        let (attempt, ticket) =
            (worker.begin_attempt(scheduled_at), tracked.get_history().begin_update(old, Some(oid)));
        let attempt = self.route_attempt(worker, attempt, index);
        let remote = worker.get_remote(attempt.node_index, &repository);
        let (outcome, protocol_result) =
            resolve_outcome(limit_duration(self.run.timeout, remote.post_push(&body, 1)).await);
        let (end, check_result) =
            (Instant::now(), tracked.finish_update(ticket, &outcome).and(protocol_result));
        if outcome == Outcome::Stale {
            return worker.record_result_at(attempt, Operation::SupersededPush, end, check_result);
        }
        let result = check_result.and(convert_outcome(outcome, true));
        worker.record_push_sample(attempt, end, result.is_ok());
        worker.record_result_at(attempt, Operation::PushPost, end, result);
    }
}
