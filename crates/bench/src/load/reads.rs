//! The reads of the standard load: lookups, listings, fetches and clones.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::Result;
use rand::RngExt;
use refquorum_storage::{ThreadPriority, set_thread_priority};
use refquorum_types::ObjectId;

use super::options::ReadMix;
use super::{Branch, RECENT_AGENT_COUNT, Workload};
use crate::arguments::BULK_TIMEOUT;
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::history::RefValue;
use crate::protocol::{FetchRequest, iterate_listed_refs};
use crate::random::draw_zipf_rank;
use crate::recorder::Operation;
use crate::ref_table::TrackedRef;
use crate::remote::Remote;
use crate::worker::{Worker, WorkerGroup};

const MAIN_PERCENT: u32 = 30;
const RECENT_BRANCH_PERCENT: u32 = 50;
/// One in this many fetches and clones is decoded and checked completely.
const FULL_CHECK_INTERVAL: usize = 16;

impl Workload<'_> {
    /// Reads `tracked` with `ls-refs` and checks the answer.
    pub async fn read_ref(&self, remote: Remote<'_>, tracked: &TrackedRef) -> Result<RefValue, Failure> {
        let sent_at = Instant::now();
        let value = remote.list_ref(&tracked.name).await?;
        tracked.check_read(value, sent_at).map(|()| value)
    }

    /// Lists `prefix` with `ls-refs` and checks the answer. Returns the time at which it arrived.
    pub async fn read_listing(&self, remote: Remote<'_>, prefix: &str) -> Result<Instant, Failure> {
        let sent_at = Instant::now();
        let check_body = |body: &[u8]| {
            let end = Instant::now();
            self.table
                .check_listing(self.table.find_range(prefix), iterate_listed_refs(body), sent_at)
                .map(|()| end)
        };
        remote.list_refs(prefix, check_body).await
    }

    /// Reads `tracked` through a live node, unmeasured, to resolve unknown outcomes.
    pub async fn refresh_ref(&self, worker: &Worker<'_>, tracked: &TrackedRef) {
        let (node_count, first_index) = (worker.pools.len(), worker.draw_index(worker.pools.len()));
        let mut indexes = (first_index..first_index + node_count).map(|index| index % node_count);
        let node_index = indexes.find(|index| !self.run.fault_flags[*index].load(Ordering::Relaxed));
        let remote = worker.get_remote(node_index.unwrap_or(first_index), &self.repository);
        if let Err(failure @ Failure::Wrong(_)) =
            limit_duration(self.run.timeout, self.read_ref(remote, tracked)).await
        {
            self.run.report_violation(&remote.pool.endpoint.name, failure);
        }
    }

    fn draw_branch(&self, worker: &Worker<'_>) -> &Branch {
        let random = &mut *worker.random.borrow_mut();
        match random.random_range(0..100) {
            percentile if percentile < MAIN_PERCENT => &self.main,
            percentile if percentile < MAIN_PERCENT + RECENT_BRANCH_PERCENT => {
                self.get_recent_agent(draw_zipf_rank(random, RECENT_AGENT_COUNT))
            }
            _ => &self.agents[draw_zipf_rank(random, self.agents.len())],
        }
    }

    /// Returns the repository on a node, with the token of a random agent.
    fn draw_reader<'b>(&'b self, worker: &'b Worker<'_>, node_index: usize) -> Remote<'b> {
        self.get_remote(worker, node_index, &self.agents[worker.draw_index(self.agents.len())])
    }

    pub(super) fn send_ref_reads(
        &self,
        group: WorkerGroup,
        rate: f64,
        mix: ReadMix,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        let has_api = self.run.target.is_cluster();
        group.run_open_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let attempt = worker.begin_attempt(scheduled_at);
            let operation = match worker.random.borrow_mut().random::<f64>() * (1.0 - mix.fetch) {
                fraction if fraction < mix.lookup && has_api => Operation::RefLookup,
                fraction if fraction < mix.lookup + mix.no_op => Operation::NoOpFetch,
                _ => Operation::PrefixListing,
            };
            let read = self.send_ref_read(worker, self.draw_reader(worker, attempt.node_index), operation);
            worker.record_result(attempt, operation, limit_duration(self.run.timeout, read).await);
        })
    }

    async fn send_ref_read(
        &self,
        worker: &Worker<'_>,
        remote: Remote<'_>,
        operation: Operation,
    ) -> Result<(), Failure> {
        let sent_at = Instant::now();
        if operation == Operation::PrefixListing {
            let age = draw_zipf_rank(&mut worker.random.borrow_mut(), RECENT_AGENT_COUNT);
            let prefix = self.get_ref(self.get_recent_agent(age)).name.trim_end_matches("work");
            if !self.run.target.is_cluster() || worker.draw_index(2) == 0 {
                return self.read_listing(remote, prefix).await.map(drop);
            }
            let indexes = self.table.find_range(prefix);
            return remote
                .look_up_refs(prefix, |refs| self.table.check_listing(indexes, refs, sent_at))
                .await;
        }
        let branch = self.draw_branch(worker);
        let tracked = self.get_ref(branch);
        if operation == Operation::RefLookup {
            return tracked.check_read(remote.look_up_ref(&tracked.name).await?, sent_at);
        }
        let check_body =
            |body: &[u8]| self.table.check_listing([branch.ref_index], iterate_listed_refs(body), sent_at);
        remote.list_refs(&tracked.name, check_body).await
    }

    pub(super) fn send_full_listings(
        &self,
        group: WorkerGroup,
        rate: f64,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        group.run_open_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let attempt = worker.begin_attempt_now().replace_start(scheduled_at);
            let listing = self.read_listing(self.draw_reader(worker, attempt.node_index), "refs/");
            let result = limit_duration(self.run.timeout, listing).await;
            worker.record_checked_result(attempt, Operation::FullListing, result);
        })
    }

    /// Sends `ls-refs` and then a fetch by a client that has the parent of the listed commit.
    pub(super) fn send_fetches(&self, group: WorkerGroup, rate: f64, is_stopping: &AtomicBool) -> Result<()> {
        group.run_open_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let attempt = worker.begin_attempt(scheduled_at);
            let (remote, branch) = (self.draw_reader(worker, attempt.node_index), self.draw_branch(worker));
            let is_fully_checked = worker.draw_index(FULL_CHECK_INTERVAL) == 0;
            let fetch = async {
                let value = self.read_ref(remote, self.get_ref(branch)).await?;
                let commit =
                    value.and_then(|oid| branch.find_commit(oid)).unwrap_or_else(|| self.get_main_tip());
                let (wants, haves) = (&[commit.oid], commit.parent.as_slice());
                let request =
                    FetchRequest { wants, haves, is_thin: !is_fully_checked, ..FetchRequest::default() };
                let (end, pack) = self.fetch_value(remote, branch, value, &request).await?;
                match is_fully_checked {
                    true => FetchedPack::decode_pack(&pack)?.check_objects(&commit.new_oids)?,
                    false => remote.check_commit_presence(&request, &pack).await?,
                }
                Ok(end)
            };
            let result = limit_duration(self.run.timeout, fetch).await;
            worker.record_checked_result(attempt, Operation::OneCommitFetch, result);
        })
    }

    /// Fetches after `branch` was read as `value`. The commit may be unknown only if the branch moved.
    async fn fetch_value(
        &self,
        remote: Remote<'_>,
        branch: &Branch,
        value: RefValue,
        request: &FetchRequest<'_>,
    ) -> Result<(Instant, Vec<u8>), Failure> {
        let (result, tracked) = (remote.fetch_timed_pack(request).await, self.get_ref(branch));
        if let Some(message) = result.as_ref().err().and_then(Failure::get_error_packet)
            && self.read_ref(remote, tracked).await? == value
        {
            return Err(Failure::Wrong(format!("cannot fetch the value of {}: {message}", tracked.name)));
        }
        result
    }

    /// Lists main, fetches it with the options of `request`, and records the result. `create_check` gets the
    /// value of main, and returns the check of the pack, which runs on a thread of low priority.
    async fn send_clone<F: FnOnce(&[u8]) -> Result<(), Failure> + Send + 'static>(
        &self,
        worker: &Worker<'_>,
        scheduled_at: Instant,
        operation: Operation,
        request: FetchRequest<'_>,
        create_check: impl FnOnce(ObjectId) -> F,
    ) {
        let attempt = worker.begin_attempt(scheduled_at);
        let remote = self.draw_reader(worker, attempt.node_index);
        let clone = async {
            let value = self.read_ref(remote, self.get_ref(&self.main)).await?;
            let tip = value.expect("the history allows main no absence after the setup");
            let (request, check_pack) = (FetchRequest { wants: &[tip], ..request }, create_check(tip));
            Ok((self.fetch_value(remote, &self.main, value, &request).await?, check_pack))
        };
        let ((end, pack), check_pack) = match limit_duration(BULK_TIMEOUT, clone).await {
            Ok(answer) => answer,
            Err(failure) => return worker.record_result(attempt, operation, Err(failure)),
        };
        let check = tokio::task::spawn_blocking(move || {
            set_thread_priority(ThreadPriority::Low);
            check_pack(&pack)
        });
        worker.record_result_at(
            attempt,
            operation,
            end,
            check.await.expect("checking a pack does not panic"),
        );
    }

    pub(super) fn send_blobless_clones(
        &self,
        group: WorkerGroup,
        rate: f64,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        let request = FetchRequest { filter: Some("blob:none"), ..FetchRequest::default() };
        group.run_periodic_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let create_check = |tip| {
                let commit = self.main.find_commit(tip);
                move |pack: &[u8]| match commit {
                    Some(commit) => FetchedPack::check_object_count(pack, commit.commit_and_tree_count),
                    None => {
                        Err(Failure::Failed(format!("main has moved too far from {tip} to check its clone")))
                    }
                }
            };
            self.send_clone(worker, scheduled_at, Operation::BloblessClone, request, create_check).await;
        })
    }

    pub(super) fn send_clones(&self, group: WorkerGroup, rate: f64, is_stopping: &AtomicBool) -> Result<()> {
        let is_first_clone = AtomicBool::new(true);
        let request = FetchRequest { depth: Some(1), ..FetchRequest::default() };
        group.run_periodic_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let create_check = |tip| {
                let is_fully_checked = is_first_clone.swap(false, Ordering::Relaxed)
                    || worker.draw_index(FULL_CHECK_INTERVAL) == 0;
                move |pack: &[u8]| match is_fully_checked {
                    true => FetchedPack::decode_pack(pack)?.check_closure(tip, true),
                    false => FetchedPack::check_commit_presence(pack, tip),
                }
            };
            self.send_clone(worker, scheduled_at, Operation::ShallowClone, request, create_check).await;
        })
    }
}
