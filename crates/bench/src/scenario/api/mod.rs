//! Times each JSON route through every node, in one phase per route and input size.

mod events;
mod fixture;
mod long_poll;
mod reads;
mod repositories;
mod reviews;
mod writes;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use self::fixture::Fixture;
use crate::arguments::parse_count;
use crate::client::limit_duration;
use crate::failure::{Failure, format_excerpt};
use crate::recorder::Operation;
use crate::remote::{Remote, Repository};
use crate::run::{PhaseKind, Run};
use crate::worker::{Worker, WorkerGroup};

#[derive(clap::Args, Debug)]
pub struct ApiOptions {
    /// The parts of the scenario to run
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "reads,reviews,writes,repositories,long-poll,events,ref-counts"
    )]
    parts: Vec<Part>,
    /// Length of each phase
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Clients per node, each with one request in flight
    #[arg(long = "clients", default_value = "2", value_parser = parse_count, value_name = "N")]
    client_count: usize,
    /// Size of the large file
    #[arg(long, default_value = "4000000", value_parser = parse_count, value_name = "BYTES")]
    large_file_size: usize,
    /// Entries of the large tree and transaction, and up to their limits of the long history and large page
    #[arg(long = "entries", default_value = "5000", value_parser = parse_count, value_name = "N")]
    entry_count: usize,
    /// Long polls on main, divided among the nodes. The descriptor limit may reduce it
    #[arg(long = "waiters", default_value = "20000", value_parser = parse_count, value_name = "N")]
    waiter_count: usize,
    /// Updates of main that the long polls wait for, through each node in turn
    #[arg(long = "rounds", default_value = "5", value_parser = parse_count, value_name = "N")]
    round_count: usize,
    /// Numbers of other refs at which scoped pushes are timed, in ascending order
    #[arg(long, value_delimiter = ',', default_value = "100,20000,1000000", value_parser = parse_count, value_name = "N")]
    ref_counts: Vec<usize>,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
enum Part {
    Reads,
    Reviews,
    Writes,
    Repositories,
    LongPoll,
    Events,
    RefCounts,
}

struct Scenario<'a> {
    run: &'a Run,
    options: &'a ApiOptions,
    fixture: Fixture,
    /// Gives each client of each phase its own ref and repository names.
    next_client_id: AtomicUsize,
    cpu_microseconds_by_phase: &'a Mutex<serde_json::Map<String, serde_json::Value>>,
}

/// A sequence of requests through one node.
struct Client<'a> {
    id: usize,
    worker: &'a Worker<'a>,
    node_index: usize,
    /// The repository of the fixture, with the admin token.
    remote: Remote<'a>,
    /// Counts the measured requests of all clients of the phase.
    request_count: &'a AtomicUsize,
}

pub fn run_scenario(run: &Run, options: &ApiOptions) -> Result<()> {
    ensure!(run.target.is_cluster(), "the scenario api needs --dir or --cluster");
    ensure!(options.ref_counts.is_sorted(), "--ref-counts {:?} is not ascending", options.ref_counts);
    let cpu_microseconds_by_phase = Mutex::default();
    let result = options.parts.iter().try_for_each(|part| {
        // With a repository of its own, a part does not depend on the refs that another one leaves.
        let repository = Repository::from_name(format!("bench/api-{}-{part:?}", run.seed).to_lowercase());
        let scenario = Scenario {
            run,
            options,
            fixture: Fixture::set_up(run, repository, options)?,
            next_client_id: AtomicUsize::new(0),
            cpu_microseconds_by_phase: &cpu_microseconds_by_phase,
        };
        match part {
            Part::Reads => scenario.measure_reads(),
            Part::Reviews => scenario.measure_reviews(),
            Part::Writes => scenario.measure_writes(),
            Part::Repositories => scenario.measure_repositories(),
            Part::LongPoll => scenario.measure_long_polls(),
            Part::Events => scenario.measure_events(),
            Part::RefCounts => scenario.measure_ref_counts(),
        }
    });
    run.report_value("cluster_cpu_microseconds_per_request", cpu_microseconds_by_phase.into_inner());
    result
}

impl Scenario<'_> {
    /// Runs a phase in which each client repeats `send_requests` on the state that it has from
    /// `create_state`. A client stops at its first miss, after which its state is unknown.
    fn measure_phase<S>(
        &self,
        name: &str,
        create_state: impl AsyncFn(&Client<'_>) -> Result<S, Failure> + Sync,
        send_requests: impl AsyncFn(&Client<'_>, &mut S) -> Option<()> + Sync,
    ) -> Result<()> {
        let (run, request_count) = (self.run, AtomicUsize::new(0));
        let node_count = run.target.endpoints.len();
        let client_count = node_count * self.options.client_count;
        // With a thread per client, checking a large answer delays no other request.
        let group =
            WorkerGroup { name: "api", thread_count: client_count, connection_count: run.connection_limit };
        let (barrier, start) = (Barrier::new(client_count), OnceLock::new());
        group.run_threads(run, async |worker| {
            let node_index = worker.index % node_count;
            let client = Client {
                id: self.next_client_id.fetch_add(1, Ordering::Relaxed),
                worker,
                node_index,
                remote: worker.get_remote(node_index, &self.fixture.repository),
                request_count: &request_count,
            };
            let state = create_state(&client).await;
            barrier.wait();
            let (start_time, _) = start.get_or_init(|| {
                run.begin_phase(PhaseKind::Baseline, name);
                (Instant::now(), self.sum_cpu_seconds())
            });
            let mut state = state?;
            while send_requests(&client, &mut state).await.is_some()
                && start_time.elapsed() < self.options.duration
            {
                run.check_interrupt()?;
            }
            Ok(())
        })?;
        if let Some(((_, Some(start_seconds)), end_seconds)) = start.get().zip(self.sum_cpu_seconds()) {
            let microseconds = (end_seconds - start_seconds) * 1e6 / request_count.into_inner().max(1) as f64;
            self.cpu_microseconds_by_phase.lock().insert(name.into(), (microseconds as u64).into());
        }
        run.begin_phase(PhaseKind::Unmeasured, "setup");
        Ok(())
    }

    /// Returns the CPU time of all nodes, if they run on this machine.
    fn sum_cpu_seconds(&self) -> Option<f64> {
        self.run.target.sample_usage().iter().map(|usage| usage.cpu_seconds).reduce(|sum, next| sum + next)
    }
}

impl Client<'_> {
    /// Times `request`, and then checks its answer. Returns `None` for a miss.
    async fn measure_request<T, U>(
        &self,
        operation: Operation,
        request: impl Future<Output = Result<T, Failure>>,
        check_answer: impl AsyncFnOnce(T) -> Result<U, Failure>,
    ) -> Option<U> {
        let (attempt, timeout) = (self.worker.begin_attempt_on(self.node_index), self.worker.run.timeout);
        let answer = limit_duration(timeout, request).await;
        let end = Instant::now();
        let result = limit_duration(timeout, async { check_answer(answer?).await }).await;
        self.worker.record_result_at(
            attempt,
            operation,
            end,
            result.as_ref().map(drop).map_err(Clone::clone),
        );
        self.request_count.fetch_add(1, Ordering::Relaxed);
        result.ok()
    }

    /// Returns the repository of the fixture on the next node.
    fn get_other_remote(&self) -> Remote<'_> {
        self.worker.get_remote((self.node_index + 1) % self.worker.pools.len(), self.remote.repository)
    }
}

fn check_equality<T: PartialEq + std::fmt::Debug>(
    subject: &str,
    actual: T,
    expected: T,
) -> Result<(), Failure> {
    if actual == expected {
        return Ok(());
    }
    let [actual, expected] = [actual, expected].map(|value| format_excerpt(format!("{value:?}").as_bytes()));
    Err(Failure::Wrong(format!("{subject} is {actual}, expected {expected}")))
}
