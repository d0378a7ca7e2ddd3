//! The standard load: agents push to their own branches of a monorepo while the fleet reads it.

mod agent_pushes;
mod git_clients;
mod import;
mod main_branch;
mod options;
mod pushes;
mod reads;
mod revocations;
mod setup;
mod verification;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
pub use import::create_empty_repository;
pub use options::{LoadOptions, MonorepoOptions, ReadMix, Shard};
use parking_lot::Mutex;
pub use pushes::convert_outcome;
use refquorum_types::ObjectId;
pub use setup::WorkloadPlan;

use crate::monorepo::{Commit, Monorepo};
use crate::ref_table::{RefTable, TrackedRef};
use crate::remote::{Remote, Repository};
use crate::run::{PhaseKind, Run, count_threads};
use crate::worker::{BackgroundJob, Worker, WorkerGroup, run_with_background};

const RECENT_AGENT_COUNT: usize = 1024;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A branch with one writer.
pub struct Branch {
    pub ref_index: usize,
    token: Option<String>,
    /// The newest commits that were built for the branch, oldest first.
    commits: Mutex<VecDeque<Arc<Commit>>>,
    max_commit_count: usize,
    /// Set from building a push until its outcome, because the next push builds on it.
    is_busy: AtomicBool,
}

impl Branch {
    fn new(ref_index: usize, max_commit_count: usize) -> Self {
        Self {
            ref_index,
            token: None,
            commits: Mutex::default(),
            max_commit_count,
            is_busy: AtomicBool::new(false),
        }
    }

    pub fn add_commit(&self, commit: Arc<Commit>) {
        let mut commits = self.commits.lock();
        if commits.len() == self.max_commit_count {
            commits.pop_front();
        }
        commits.push_back(commit);
    }

    fn find_commit(&self, oid: ObjectId) -> Option<Arc<Commit>> {
        self.commits.lock().iter().rfind(|commit| commit.oid == oid).cloned()
    }
}

/// A monorepo on the target, and its expected state.
pub struct Workload<'a> {
    pub run: &'a Run,
    pub repository: Repository,
    pub monorepo: Monorepo,
    pub table: RefTable,
    pub main: Branch,
    /// The agents of this shard.
    agents: Vec<Branch>,
    shard: Shard,
    /// A ring of the indexes of the agents that pushed last.
    recent_agents: Vec<AtomicUsize>,
    push_count: AtomicUsize,
}

impl Workload<'_> {
    pub fn get_ref(&self, branch: &Branch) -> &TrackedRef {
        self.table.get_ref(branch.ref_index)
    }

    /// Returns the repository on a node, with the token of `branch`.
    pub fn get_remote<'b>(
        &'b self,
        worker: &'b Worker<'_>,
        node_index: usize,
        branch: &'b Branch,
    ) -> Remote<'b> {
        let remote = worker.get_remote(node_index, &self.repository);
        remote.replace_token(branch.token.as_deref().or(remote.token))
    }

    /// Returns the commit that `branch` is confirmed to point to, if it is still in memory.
    fn find_tip(&self, branch: &Branch) -> Option<Arc<Commit>> {
        branch.find_commit(self.get_ref(branch).get_history().get_current()?)
    }

    /// Returns a recent commit that main reaches.
    pub fn get_main_tip(&self) -> Arc<Commit> {
        let get_newest_commit = || self.main.commits.lock().back().cloned();
        self.find_tip(&self.main).or_else(get_newest_commit).expect("main has a commit since the setup")
    }

    fn add_recent_agent(&self, agent_index: usize) {
        let slot = self.push_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1) % RECENT_AGENT_COUNT;
        self.recent_agents[slot].store(agent_index, Ordering::Relaxed);
    }

    /// Returns the agent of the push that was acknowledged `age` pushes ago.
    fn get_recent_agent(&self, age: usize) -> &Branch {
        let slot = self.push_count.load(Ordering::Relaxed).wrapping_sub(age) % RECENT_AGENT_COUNT;
        &self.agents[self.recent_agents[slot].load(Ordering::Relaxed)]
    }

    /// Runs the load for the warm-up and while `drive` runs, then checks the final state.
    /// `drive` may open `reserved_connection_count` connections.
    pub fn run_load(
        &self,
        options: &LoadOptions,
        reserved_connection_count: usize,
        drive: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let run = self.run;
        run.report_value("load", options);
        self.set_up_revocations(options)?;
        let connection_count = run.connection_limit.saturating_sub(reserved_connection_count);
        let create_group = |name, thread_count, connection_percent: usize| WorkerGroup {
            name,
            thread_count,
            connection_count: connection_count * connection_percent / 100,
        };
        let has_long_advertisements = options.is_unscoped || !run.target.is_cluster();
        let is_https = run.target.endpoints.iter().any(|endpoint| endpoint.tls.is_some());
        // A long advertisement or a handshake blocks its thread, and would delay the other agents on it.
        let push_thread_count = match options.is_post_only {
            true => count_threads(options.push_rate, 4000.0),
            false if has_long_advertisements => count_threads(options.push_rate, 16.0) * 4,
            false => count_threads(options.push_rate, if is_https { 40.0 } else { 500.0 }),
        };
        let push_queues = pushes::PushQueues::new(self, options, push_thread_count)?;
        let git_clients = git_clients::GitClients::set_up(self, options)?;
        let clone_rate_per_thread = if options.monorepo.is_large { 0.0625 } else { 5.0 };
        let fetch_rate = options.read_rate * options.read_mix.fetch;
        let ref_read_rate = options.read_rate - fetch_rate;

        // Each kind of request has its own threads, so that checking a clone delays no push or read.
        let push_group = create_group("push", push_thread_count, 20);
        // Threads that are rarely idle cost less per read, but each needs spare capacity to recover from a delay.
        let read_thread_count =
            count_threads(ref_read_rate, 10_000.0).min(3 + count_threads(ref_read_rate, 60_000.0));
        let read_group = create_group("read", read_thread_count, 64);
        let fetch_group = create_group("fetch", count_threads(fetch_rate, 2000.0), 10);
        let listing_group = create_group("listing", count_threads(options.full_listing_rate, 100.0), 1);
        let expected_ready_count = run.ready_worker_count.load(Ordering::Relaxed)
            + [push_group, read_group, fetch_group, listing_group]
                .iter()
                .map(|group| group.thread_count)
                .sum::<usize>();
        let jobs: Vec<BackgroundJob<'_>> = vec![
            Box::new(|stop| push_queues.send_pushes(push_group, stop)),
            Box::new(|stop| {
                self.move_main(
                    create_group("main", count_threads(options.main_rate, f64::MAX), 1),
                    options,
                    stop,
                )
            }),
            Box::new(|stop| self.send_ref_reads(read_group, ref_read_rate, options.read_mix, stop)),
            Box::new(|stop| self.send_fetches(fetch_group, fetch_rate, stop)),
            Box::new(|stop| self.send_full_listings(listing_group, options.full_listing_rate, stop)),
            Box::new(|stop| {
                self.send_clones(
                    create_group("clone", count_threads(options.clone_rate, clone_rate_per_thread), 4),
                    options.clone_rate,
                    stop,
                )
            }),
            Box::new(|stop| {
                let rate = options.blobless_clone_rate;
                self.send_blobless_clones(
                    create_group("blobless", count_threads(rate, clone_rate_per_thread / 2.0), 1),
                    rate,
                    stop,
                )
            }),
            Box::new(|stop| {
                let rate = options.revocation_rate;
                self.send_revocations(create_group("revocation", count_threads(rate, 2000.0), 2), rate, stop)
            }),
            Box::new(|stop| git_clients.send_pushes(stop)),
        ];
        run_with_background(jobs, || {
            let deadline = Instant::now() + run.timeout;
            while run.ready_worker_count.load(Ordering::Relaxed) < expected_ready_count
                && Instant::now() < deadline
            {
                run.wait_until(Instant::now() + READINESS_POLL_INTERVAL)?;
            }
            run.wait_in_phase(PhaseKind::Unmeasured, "warm-up", options.warm_up)?;
            let result = drive();
            run.begin_final_checks();
            result
        })?;
        self.check_final_state()
    }
}
