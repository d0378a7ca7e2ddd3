//! Many clients wait for main to change, and some then fetch the new commit from another node.

use std::cell::Cell;
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use refquorum_types::ObjectId;
use serde_json::{Value, json};

use super::{Scenario, check_equality};
use crate::arguments::BULK_TIMEOUT;
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::pool::Pool;
use crate::protocol::{FetchRequest, RefUpdate};
use crate::random::create_random;
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::remote::{Remote, parse_json};
use crate::report::round_value;
use crate::run::PhaseKind;
use crate::worker::{Worker, WorkerGroup};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// One update of main. The last thread of the group sends it, and the other threads wait for it.
struct Round<'a> {
    scenario: &'a Scenario<'a>,
    index: usize,
    waiter_count: usize,
    old_oid: ObjectId,
    new_oid: ObjectId,
    pack: Vec<u8>,
    barrier: Barrier,
    acknowledged_at: OnceLock<Instant>,
}

impl Scenario<'_> {
    pub(super) fn measure_long_polls(&self) -> Result<()> {
        let run = self.run;
        let node_count = run.target.endpoints.len();
        let thread_count =
            WorkerGroup::from_concurrency(run, "poll", self.options.waiter_count).thread_count + 1;
        // Each thread may open one more connection per node, for a fetch or the update.
        let max_waiter_count = run.connection_limit.saturating_sub(thread_count * node_count);
        let waiter_count = self.options.waiter_count.min(max_waiter_count);
        // `waiter_count` bounds the connections, so no pool needs to.
        let group = WorkerGroup { name: "poll", thread_count, connection_count: u32::MAX as usize };
        let (mut old_oid, mut last_delays) = (self.fixture.commit_oid, Vec::new());
        for index in 0..self.options.round_count {
            run.check_interrupt()?;
            let (new_oid, pack) =
                self.fixture.build_pack(old_oid, &mut create_random(run.seed, "poll", index as u64));
            let (barrier, acknowledged_at) = (Barrier::new(thread_count), OnceLock::new());
            let round = Round {
                scenario: self,
                index,
                waiter_count,
                old_oid,
                new_oid,
                pack,
                barrier,
                acknowledged_at,
            };
            let delays = group.run_threads(run, async |worker| match worker.index + 1 == thread_count {
                true => round.update_main(worker).await.map(|()| Duration::ZERO),
                false => Ok(round.wait_for_update(worker).await),
            })?;
            last_delays
                .extend(delays.into_iter().max().map(|delay| round_value(delay.as_secs_f64() * 1000.0)));
            old_oid = new_oid;
        }
        run.report_value("waiter_count", waiter_count);
        run.report_value("last_notification_ms_by_round", last_delays);
        Ok(())
    }
}

impl Round<'_> {
    async fn update_main(&self, worker: &Worker<'_>) -> Result<()> {
        let (run, node_index) = (worker.run, self.index % worker.pools.len());
        self.barrier.wait();
        // The nodes receive the long polls during this time.
        tokio::time::sleep(self.scenario.options.duration).await;
        run.begin_phase(PhaseKind::Baseline, "long poll");
        let update = RefUpdate { name: MAIN_REF, old: Some(self.old_oid), new: Some(self.new_oid) };
        let attempt = worker.begin_attempt_on(node_index);
        let remote = worker.get_remote(node_index, &self.scenario.fixture.repository);
        let result = remote.apply_updates(&[update], &self.pack).await;
        let end = *self.acknowledged_at.get_or_init(Instant::now);
        worker.record_result_at(attempt, Operation::PushPost, end, result.clone());
        self.barrier.wait();
        run.begin_phase(PhaseKind::Unmeasured, "setup");
        Ok(result?)
    }

    /// Returns the time from the acknowledgement to this thread's last notification.
    async fn wait_for_update(&self, worker: &Worker<'_>) -> Duration {
        let node_count = worker.pools.len();
        let indexes = (worker.index..self.waiter_count).step_by(worker.thread_count - 1);
        let node_indexes: Vec<_> =
            (worker.index..).take(indexes.len()).map(|index| index % node_count).collect();
        // A connection that cannot be opened now is opened again by its long poll.
        let open_connections = |(node_index, pool)| {
            let count = node_indexes.iter().filter(|index| **index == node_index).count();
            limit_duration(BULK_TIMEOUT, Pool::open_idle_connections(pool, count + 1))
        };
        join_all(worker.pools.iter().enumerate().map(open_connections)).await;
        self.barrier.wait();

        let route = format!("/{MAIN_REF}?known_oid={}&wait_seconds={}", self.old_oid, WAIT_TIMEOUT.as_secs());
        let has_fetched = vec![Cell::new(false); node_count];
        let get_remote =
            |index: usize| worker.get_remote(index % node_count, &self.scenario.fixture.repository);
        let send_poll = async |node_index: usize| {
            let request = get_remote(node_index).call_route("GET", &route, &[], 200);
            let answer = limit_duration(WAIT_TIMEOUT + worker.run.timeout, request).await;
            let end = Instant::now();
            // The first notification of each node is the earliest time at which a client can fetch.
            if answer.is_ok() && !has_fetched[node_index].replace(true) {
                let attempt = worker.begin_attempt_on((node_index + 1) % node_count);
                let result =
                    limit_duration(worker.run.timeout, self.check_fetch(get_remote(node_index + 1))).await;
                worker.record_result(attempt, Operation::OneCommitFetch, result);
            }
            (node_index, end, answer)
        };
        let answers: Vec<_> =
            node_indexes.into_iter().map(send_poll).collect::<FuturesUnordered<_>>().collect().await;

        let (start, mut last_delay) = (*self.acknowledged_at.wait(), Duration::ZERO);
        let expected = json!({"name": MAIN_REF, "oid": self.new_oid.to_string()});
        for (node_index, end, answer) in answers {
            let result = answer
                .and_then(|body| check_equality("the notification", &parse_json::<Value>(&body)?, &expected));
            let attempt = worker.begin_attempt_on(node_index).replace_start(start);
            worker.record_result_at(attempt, Operation::Notification, end.max(start), result);
            last_delay = last_delay.max(end.saturating_duration_since(start));
        }
        self.barrier.wait();
        last_delay
    }

    /// Fetches the new commit by its oid, without a listing that would let the node catch up first.
    async fn check_fetch(&self, remote: Remote<'_>) -> Result<(), Failure> {
        let request =
            FetchRequest { wants: &[self.new_oid], haves: &[self.old_oid], ..FetchRequest::default() };
        let pack = remote.fetch_pack(&request).await.map_err(|failure| match failure.get_error_packet() {
            Some(message) => Failure::Wrong(format!("cannot fetch a notified commit: {message}")),
            None => failure,
        })?;
        FetchedPack::check_commit_presence(&pack, self.new_oid)
    }
}
