//! Times the events of an open-loop sequence of branch creations, for one consumer on each node.

use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::Deserialize;
use serde_json::json;

use super::{Scenario, check_equality};
use crate::client::{limit_duration, retry_step};
use crate::failure::Failure;
use crate::http::{Request, Response};
use crate::recorder::Operation;
use crate::remote::{get_body, parse_json};
use crate::run::PhaseKind;
use crate::worker::{Worker, WorkerGroup};

/// The ref updates per second of the main job.
const UPDATE_RATE: f64 = 400.0;

#[derive(Deserialize)]
struct Event {
    repository: String,
    r#ref: Option<String>,
    oid: Option<String>,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<Event>,
    next_cursor: String,
}

/// The last thread of the group sends the updates, and each other one follows the feed through one node.
struct Phase<'a> {
    scenario: &'a Scenario<'a>,
    name: String,
    feed_path: String,
    ref_prefix: String,
    barrier: Barrier,
    /// For each update, the time of its acknowledgement, or `None` for a miss.
    acknowledgement_times: OnceLock<Vec<Option<Instant>>>,
}

impl Scenario<'_> {
    pub(super) fn measure_events(&self) -> Result<()> {
        let (run, repository_path) = (self.run, format!("repos/{}/events", self.fixture.repository.name));
        let thread_count = run.target.endpoints.len() + 1;
        let group = WorkerGroup { name: "events", thread_count, connection_count: run.connection_limit };
        for (scope, feed_path) in [("repository", repository_path), ("cluster", "events".into())] {
            let phase = Phase {
                scenario: self,
                name: format!("{scope} events"),
                feed_path,
                ref_prefix: format!("refs/heads/{scope}/"),
                barrier: Barrier::new(thread_count),
                acknowledgement_times: OnceLock::new(),
            };
            let counts = group.run_threads(run, async |worker| match worker.index + 1 == thread_count {
                true => phase.send_updates(worker).map(|()| Ok(0)).await,
                false => phase.follow_feed(worker).await,
            })?;
            run.report_value(&format!("repeated_{scope}_event_count"), counts.into_iter().sum::<usize>());
            run.begin_phase(PhaseKind::Unmeasured, "setup");
        }
        Ok(())
    }
}

impl Phase<'_> {
    fn count_updates(&self) -> usize {
        (self.scenario.options.duration.as_secs_f64() * UPDATE_RATE).ceil() as usize
    }

    async fn send_updates(&self, worker: &Worker<'_>) {
        let fixture = &self.scenario.fixture;
        self.barrier.wait();
        worker.run.begin_phase(PhaseKind::Baseline, &self.name);
        let start = Instant::now();
        let send_update = async |index: usize| {
            let (node_index, send_time) =
                (index % worker.pools.len(), start + Duration::from_secs_f64(index as f64 / UPDATE_RATE));
            tokio::time::sleep_until(send_time.into()).await;
            let (name, oid) = (format!("{}{index}", self.ref_prefix), fixture.commit_oid.to_string());
            let body = json!({"updates": [{"name": name, "old_oid": null, "new_oid": oid}]}).to_string();
            let attempt = worker.begin_attempt_on(node_index).replace_start(send_time);
            let remote = worker.get_remote(node_index, &fixture.repository);
            let request = remote.call_route("POST", "/ref-transactions", body.as_bytes(), 200);
            let (result, end) = (limit_duration(worker.run.timeout, request).await.map(drop), Instant::now());
            worker.record_result_at(attempt, Operation::RefTransaction, end, result.clone());
            (index, result.ok().map(|()| end))
        };
        let mut times: Vec<_> =
            (0..self.count_updates()).map(send_update).collect::<FuturesUnordered<_>>().collect().await;
        times.sort_unstable();
        self.acknowledgement_times.get_or_init(|| times.into_iter().map(|(_, time)| time).collect());
    }

    async fn read_page(&self, worker: &Worker<'_>, query: &str) -> Result<Page, Failure> {
        let remote = worker.get_remote(worker.index, &self.scenario.fixture.repository);
        let path = ["/api/v1/", &self.feed_path, query, ""];
        let request = Request { method: "GET", path, token: remote.token, headers: "", body: &[] };
        let parse_page = |response: Response<'_>| parse_json(get_body(response, 200)?);
        retry_step(async || remote.pool.send_read(&request, parse_page).await).await
    }

    /// Returns the number of repeated events. An event that is missing from a page that has waited after the last
    /// acknowledgement is a wrong answer.
    async fn follow_feed(&self, worker: &Worker<'_>) -> Result<usize> {
        let (fixture, first_page) = (&self.scenario.fixture, self.read_page(worker, "").await);
        self.barrier.wait();
        let (mut cursor, mut receipts, mut repeated_count) =
            (first_page?.next_cursor, vec![None; self.count_updates()], 0);
        loop {
            worker.run.check_interrupt()?;
            let has_all_updates = self.acknowledgement_times.get().is_some();
            let page = self.read_page(worker, &format!("?cursor={cursor}&wait_seconds=1")).await?;
            let received_at = Instant::now();
            if has_all_updates && page.events.is_empty() {
                break;
            }
            for event in page.events.into_iter().filter(|event| event.repository == fixture.repository.name) {
                let index =
                    event.r#ref.and_then(|name| name.strip_prefix(&self.ref_prefix)?.parse::<usize>().ok());
                if let Some(receipt) = index.and_then(|index| receipts.get_mut(index)) {
                    repeated_count += usize::from(receipt.is_some());
                    receipt.get_or_insert((received_at, event.oid));
                }
            }
            if has_all_updates && receipts.iter().all(Option::is_some) {
                break;
            }
            cursor = page.next_cursor;
        }
        for (start, receipt) in self.acknowledgement_times.wait().iter().zip(receipts) {
            let Some(start) = *start else { continue };
            let (end, oid) = receipt.unwrap_or((start, None));
            let result = check_equality("the oid of the event", oid, Some(fixture.commit_oid.to_string()));
            let attempt = worker.begin_attempt_on(worker.index).replace_start(start);
            worker.record_result_at(attempt, Operation::Notification, end.max(start), result);
        }
        Ok(repeated_count)
    }
}
