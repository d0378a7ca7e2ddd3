//! Fetch throughput per server core, on a generated, an imported or an existing repository.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use refquorum_git::ObjectKind;
use refquorum_git::object::{FileMode, TreeEntry, TreeIterator, encode_tree};
use refquorum_types::{ObjectFormat, ObjectId};
use serde_json::json;

use super::main_job::collect_on_every_node;
use crate::arguments::{BULK_TIMEOUT, parse_count};
use crate::client::{limit_duration, retry_step};
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::load::{MonorepoOptions, Workload, WorkloadPlan, create_empty_repository};
use crate::monorepo::{add_whole_object, create_pack_writer, encode_commit, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate, iterate_listed_refs};
use crate::random::{TextGenerator, draw_zipf_rank};
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::remote::{Remote, Repository};
use crate::report::round_value;
use crate::run::{PhaseKind, Run};
use crate::stock::run_git;
use crate::worker::{Attempt, Worker, WorkerGroup, run_on_worker};

/// One-commit fetches ask for one of this many newest commits.
const RECENT_COMMIT_COUNT: usize = 256;
const NEW_FILE_NAME: &[u8] = b"refquorum-bench.rs";

#[derive(clap::Args, Debug)]
pub struct FetchOptions {
    /// Use this existing repository of the cluster instead of a generated one
    #[arg(long, value_name = "OWNER/NAME")]
    repository: Option<String>,
    /// Push HEAD of this local Git repository as main, instead of generating one
    #[arg(long, value_name = "PATH", conflicts_with = "repository")]
    import: Option<PathBuf>,
    /// The branch to fetch from an existing repository
    #[arg(long = "ref", default_value = MAIN_REF, value_name = "REF")]
    ref_name: String,
    /// Measured time of each kind of fetch
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Clients of no-op and one-commit fetches, each with one request in flight
    #[arg(long, default_value = "64", value_parser = parse_count, value_name = "N")]
    concurrency: usize,
    /// Clients of clones
    #[arg(long, default_value = "8", value_parser = parse_count, value_name = "N")]
    clone_concurrency: usize,
    /// Clients that fetch each new commit at once
    #[arg(long = "simultaneous-clients", default_value = "200", value_parser = parse_count, value_name = "N")]
    simultaneous_client_count: usize,
    /// New commits for those clients, pushed to a temporary branch. With 0, nothing is written
    #[arg(long = "rounds", default_value = "20", value_name = "N")]
    round_count: usize,
    /// Push this many commits to the generated main, one at a time. Measure then, and again after a compaction
    #[arg(long = "pushes", value_parser = parse_count, value_name = "N", conflicts_with_all = ["repository", "import"])]
    push_count: Option<usize>,
    #[command(flatten)]
    monorepo: MonorepoOptions,
}

type CommitChain = Vec<(ObjectId, Vec<ObjectId>)>;

struct FetchBenchmark<'a> {
    run: &'a Run,
    options: &'a FetchOptions,
    repository: Repository,
    /// Starts the name of each phase.
    phase_prefix: &'a str,
    tip: ObjectId,
    /// `tip`, then the other distinct values of the branches.
    branch_tips: Vec<ObjectId>,
    /// The root tree of `tip`.
    tree: Vec<u8>,
    /// The newest commits on the first-parent chain, each with its parents.
    recent_commits: CommitChain,
    pack_count: AtomicU64,
    pack_bytes: AtomicU64,
}

pub fn run_scenario(run: &Run, options: &FetchOptions) -> Result<()> {
    let Some(push_count) = options.push_count else {
        return measure_fetches(run, options, &prepare_repository(run, options)?, "");
    };
    let dev_cluster = run.target.get_dev_cluster().ok();
    ensure!(dev_cluster.is_some() || run.target.is_stock_git(), "--pushes needs --dir or --stock-git");
    let workload = Workload::set_up(run, WorkloadPlan::from_monorepo(&options.monorepo))?;
    workload.push_main_commits(push_count).context("cannot push to main")?;
    measure_fetches(run, options, &workload.repository, "pushed_")?;

    run.begin_phase(PhaseKind::Unmeasured, "compaction");
    run.target.finish_setup()?;
    if dev_cluster.is_some() {
        collect_on_every_node(&workload)?;
        // The snapshots and caches of the first measurement must not serve the second.
        run.target.restart_nodes()?;
    }
    measure_fetches(run, options, &workload.repository, "compacted_")
}

fn measure_fetches(
    run: &Run,
    options: &FetchOptions,
    repository: &Repository,
    phase_prefix: &str,
) -> Result<()> {
    let mut benchmark = run_on_worker(run, async |worker| {
        FetchBenchmark::list_branches(run, worker, options, repository, phase_prefix).await
    })?;
    let tip = [benchmark.tip];
    let full_clone = FetchRequest { wants: &tip, ..FetchRequest::default() };
    benchmark.measure_each_node("first_full_clone", &full_clone)?;
    (benchmark.tree, benchmark.recent_commits) =
        run_on_worker(run, async |worker| benchmark.inspect_repository(worker).await)?;

    benchmark.measure_throughput("no_op_fetch", options.concurrency, async |worker| {
        let attempt = worker.begin_attempt_now();
        let remote = worker.get_remote(attempt.node_index, repository);
        let result =
            limit_duration(run.timeout, remote.list_ref(&options.ref_name)).await.and_then(|value| {
                let describe = || {
                    Failure::Wrong(format!("{} is {value:?}, expected {}", options.ref_name, benchmark.tip))
                };
                (value == Some(benchmark.tip)).then_some(()).ok_or_else(describe)
            });
        worker.record_result(attempt, Operation::NoOpFetch, result.clone());
        result.is_ok()
    })?;
    benchmark.measure_throughput("one_commit_fetch", options.concurrency, async |worker| {
        let rank = draw_zipf_rank(&mut worker.random.borrow_mut(), benchmark.recent_commits.len());
        let (oid, haves) = &benchmark.recent_commits[rank];
        let request = FetchRequest { wants: &[*oid], haves, is_thin: true, ..FetchRequest::default() };
        benchmark.send_fetch(worker, worker.begin_attempt_now(), Operation::OneCommitFetch, &request).await
    })?;
    benchmark.measure_throughput("shallow_clone", options.clone_concurrency, async |worker| {
        let request = FetchRequest { depth: Some(1), ..full_clone };
        benchmark.send_fetch(worker, worker.begin_attempt_now(), Operation::ShallowClone, &request).await
    })?;
    benchmark.measure_throughput("full_clone", options.clone_concurrency, async |worker| {
        benchmark.send_fetch(worker, worker.begin_attempt_now(), Operation::FullClone, &full_clone).await
    })?;
    if benchmark.branch_tips.len() > 1 {
        let request = FetchRequest { wants: &benchmark.branch_tips, ..full_clone };
        benchmark.measure_each_node("all_branches_clone", &request)?;
    }
    benchmark.measure_simultaneous_fetches()
}

fn prepare_repository(run: &Run, options: &FetchOptions) -> Result<Repository> {
    if let Some(path) = &options.import {
        let repository = run.target.select_repository(format!("bench/import-{}", run.seed));
        create_empty_repository(run, &repository)?;
        let url = format!("{}{}", run.target.endpoints[0].get_url(), repository.git_path);
        run_git(
            path,
            Some(run.target.get_git_access(run.target.token.as_deref())),
            &["push", &url, &format!("HEAD:{}", options.ref_name)],
        )?;
        run.target.finish_setup()?;
        run.report_value("repository", &repository.name);
        return Ok(repository);
    }
    if options.repository.is_some() || run.target.is_url() {
        ensure!(
            options.repository.is_none() || run.target.is_cluster(),
            "--repository needs --dir or --cluster"
        );
        return Ok(run.target.select_repository(options.repository.clone().unwrap_or_default()));
    }
    Ok(Workload::set_up(run, WorkloadPlan::from_monorepo(&options.monorepo))?.repository)
}

impl<'a> FetchBenchmark<'a> {
    async fn list_branches(
        run: &'a Run,
        worker: &Worker<'_>,
        options: &'a FetchOptions,
        repository: &Repository,
        phase_prefix: &'a str,
    ) -> Result<Self> {
        let remote = worker.draw_remote(repository);
        let tip = retry_step(async || remote.list_ref(&options.ref_name).await).await?;
        let tip =
            tip.with_context(|| format!("{} has no ref {}; pass --ref", repository.name, options.ref_name))?;
        let parse_tips = |body: &[u8]| iterate_listed_refs(body).map(|listed| Ok(listed?.1)).collect();
        let other_tips: HashSet<_> =
            retry_step(async || remote.list_refs("refs/heads/", parse_tips).await).await?;
        let branch_tips = [tip].into_iter().chain(other_tips.into_iter().filter(|oid| *oid != tip)).collect();
        let (tree, recent_commits, pack_count, pack_bytes) = Default::default();
        let repository = repository.clone();
        Ok(Self {
            run,
            options,
            repository,
            phase_prefix,
            tip,
            branch_tips,
            tree,
            recent_commits,
            pack_count,
            pack_bytes,
        })
    }

    /// Clones the branch, shallow and in full, and checks both packs completely. Returns the root tree and the
    /// newest commits.
    async fn inspect_repository(&self, worker: &Worker<'_>) -> Result<(Vec<u8>, CommitChain)> {
        let (remote, tip) = (worker.draw_remote(&self.repository), self.tip);
        let clone_branch = async |depth: Option<u32>| {
            let request = FetchRequest { wants: &[tip], depth, ..FetchRequest::default() };
            let pack =
                FetchedPack::decode_pack(&limit_duration(BULK_TIMEOUT, remote.fetch_pack(&request)).await?)?;
            pack.check_closure(tip, depth.is_some()).map(|()| pack)
        };
        clone_branch(Some(1)).await?;
        let pack = clone_branch(None).await?;
        let (mut recent_commits, mut next_oid) = (Vec::new(), Some(tip));
        while let Some(oid) = next_oid.filter(|_| recent_commits.len() < RECENT_COMMIT_COUNT) {
            let parents = pack.get_commit(&oid)?.parents.to_vec();
            next_oid = parents.first().copied();
            recent_commits.extend((!parents.is_empty() || oid == tip).then_some((oid, parents)));
        }
        Ok((pack.get_object(&pack.get_commit(&tip)?.tree)?.data.to_vec(), recent_commits))
    }

    /// Runs `send_request`, which returns whether it was answered, in a closed loop.
    fn measure_throughput(
        &self,
        name: &str,
        concurrency: usize,
        send_request: impl AsyncFn(&Worker<'_>) -> bool + Sync,
    ) -> Result<()> {
        self.measure_phase(name, |start| {
            let (group, answer_count) =
                (WorkerGroup::from_concurrency(self.run, "fetch", concurrency), AtomicU64::new(0));
            group.run_closed_loop(self.run, u32::MAX as usize, concurrency, async |worker, _| {
                answer_count.fetch_add(send_request(worker).await.into(), Ordering::Relaxed);
                Ok(start.elapsed() < self.options.duration)
            })?;
            Ok(answer_count.into_inner())
        })
    }

    /// Sends one clone to each node in turn.
    fn measure_each_node(&self, name: &str, request: &FetchRequest<'_>) -> Result<()> {
        self.measure_phase(name, |_| {
            run_on_worker(self.run, async |worker| {
                let mut answer_count = 0;
                for node_index in 0..self.run.target.endpoints.len() {
                    let attempt = worker.begin_attempt_on(node_index);
                    answer_count +=
                        u64::from(self.send_fetch(worker, attempt, Operation::FullClone, request).await);
                }
                Ok(answer_count)
            })
        })
    }

    /// Reports the cost of `send_requests`, which gets the start time and returns the number of answers.
    fn measure_phase(&self, name: &str, send_requests: impl FnOnce(Instant) -> Result<u64>) -> Result<()> {
        let (run, name) = (self.run, &format!("{}{name}", self.phase_prefix));
        run.begin_phase(PhaseKind::Baseline, name);
        let (usage_before, start) = (run.target.sample_usage(), Instant::now());
        let answer_count = send_requests(start)? as f64;
        let cpu_seconds: f64 = run
            .target
            .sample_usage()
            .iter()
            .map(|usage| usage.subtract_earlier(&usage_before).cpu_seconds)
            .sum();
        let [pack_count, pack_bytes] =
            [&self.pack_count, &self.pack_bytes].map(|counter| counter.swap(0, Ordering::Relaxed));
        let summary = json!({
            "per_second": round_value(answer_count / start.elapsed().as_secs_f64()),
            "per_server_core_second": (cpu_seconds > 0.0).then(|| round_value(answer_count / cpu_seconds)),
            "mean_pack_bytes": pack_bytes.checked_div(pack_count),
        });
        run.report_value(name, summary);
        Ok(())
    }

    async fn send_fetch(
        &self,
        worker: &Worker<'_>,
        attempt: Attempt,
        operation: Operation,
        request: &FetchRequest<'_>,
    ) -> bool {
        let remote = worker.get_remote(attempt.node_index, &self.repository);
        let timeout = if request.haves.is_empty() { BULK_TIMEOUT } else { self.run.timeout };
        let result = limit_duration(timeout, remote.fetch_pack(request)).await;
        let end = Instant::now();
        let check_pack = async {
            let pack = result?;
            self.pack_count.fetch_add(1, Ordering::Relaxed);
            self.pack_bytes.fetch_add(pack.len() as u64, Ordering::Relaxed);
            remote.check_commit_presence(request, &pack).await
        };
        let result = check_pack.await;
        worker.record_result_at(attempt, operation, end, result.clone());
        result.is_ok()
    }

    fn measure_simultaneous_fetches(&self) -> Result<()> {
        let (run, client_count) = (self.run, self.options.simultaneous_client_count);
        let (name, text_generator) =
            (&format!("refs/heads/refquorum-bench-{}", run.seed), TextGenerator::new(run.seed));
        let mut value = None;
        let mut run_round = || {
            let parent = value.unwrap_or(self.tip);
            let oid = run_on_worker(run, async |worker| {
                let (oid, pack) = self.build_commit(worker, &text_generator, parent)?;
                self.apply_update(
                    worker.draw_remote(&self.repository),
                    RefUpdate { name, old: value, new: Some(oid) },
                    &pack,
                )
                .await?;
                Ok(oid)
            })?;
            value = Some(oid);
            let request =
                FetchRequest { wants: &[oid], haves: &[parent], is_thin: true, ..FetchRequest::default() };
            let group = WorkerGroup::from_concurrency(run, "fetch", client_count);
            let (barrier, start) = (Barrier::new(group.thread_count), OnceLock::new());
            group.run_threads(run, async |worker| {
                barrier.wait();
                let start = *start.get_or_init(Instant::now);
                let send_fetch = |_| {
                    let attempt = worker.begin_attempt_now().replace_start(start);
                    self.send_fetch(worker, attempt, Operation::SimultaneousFetch, &request)
                };
                Ok(join_all(worker.iterate_share(client_count).map(send_fetch)).await)
            })?;
            run.check_interrupt()
        };
        let result = self.measure_phase("simultaneous_fetch", |_| {
            (0..self.options.round_count).try_for_each(|_| run_round())?;
            Ok(self.pack_count.load(Ordering::Relaxed))
        });
        run.begin_final_checks();
        if value.is_some() {
            let deletion = RefUpdate { name, old: value, new: None };
            run_on_worker(run, async |worker| {
                self.apply_update(worker.draw_remote(&self.repository), deletion, &[]).await
            })?;
        }
        result
    }

    async fn apply_update(&self, remote: Remote<'_>, update: RefUpdate<'_>, pack: &[u8]) -> Result<()> {
        remote.apply_updates(&[update], pack).await.with_context(|| format!("cannot update {}", update.name))
    }

    /// Returns a child of `parent` whose tree is that of the tip with one more file, and its pack.
    fn build_commit(
        &self,
        worker: &Worker<'_>,
        text_generator: &TextGenerator,
        parent: ObjectId,
    ) -> Result<(ObjectId, Vec<u8>)> {
        let (random, mut text, mut writer) =
            (&mut *worker.random.borrow_mut(), Vec::new(), create_pack_writer());
        text_generator.append_text(random, 8000, &mut text);
        let blob = add_whole_object(&mut writer, ObjectKind::Blob, &text);
        let mut entries: Vec<_> =
            TreeIterator::new(ObjectFormat::Sha1, &self.tree).collect::<Result<_, _>>()?;
        entries.retain(|entry| entry.name != NEW_FILE_NAME);
        entries.push(TreeEntry { mode: FileMode::FILE, name: NEW_FILE_NAME, oid: blob });
        let tree = add_whole_object(&mut writer, ObjectKind::Tree, &encode_tree(&mut entries));
        // The commit is dated after the tip, as a real one would be, so that negotiation stays short.
        let unix_seconds = std::time::UNIX_EPOCH.elapsed()?.as_secs();
        let oid = add_whole_object(
            &mut writer,
            ObjectKind::Commit,
            &encode_commit(tree, Some(parent), unix_seconds, random),
        );
        Ok((oid, finish_pack(writer)))
    }
}
