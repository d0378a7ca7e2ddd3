//! Generator threads. Each has its own runtime, connections, random stream and measurements.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use refquorum_storage::{ThreadPriority, set_thread_priority};

use crate::client::{Endpoint, limit_duration};
use crate::clock::{Schedule, Timer};
use crate::failure::Failure;
use crate::pool::Pool;
use crate::random::create_random;
use crate::recorder::{MISS_MICROSECONDS, Operation, Recorder, RowKey};
use crate::remote::{Remote, Repository};
use crate::run::{PhaseId, Run};

/// How often a worker publishes its request count and checks whether to stop.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// From this many requests a second on, a worker sends and receives once per `BATCH_INTERVAL` and sleeps in
/// between, so that no response has to wake it. Both delays count toward the measured latency.
const MIN_BATCHED_RATE: f64 = 25_000.0;
const BATCH_INTERVAL: Duration = Duration::from_micros(200);
/// A request holds its connection longest at the site `far`, so its nodes get more of them.
const FAR_CONNECTION_WEIGHT: usize = 3;
/// An open loop starts with enough TLS connections for a server that does not answer for this long.
const CONNECTION_RESERVE_SECONDS: f64 = 0.25;

/// A group of threads with the same job.
#[derive(Clone, Copy)]
pub struct WorkerGroup {
    pub name: &'static str,
    pub thread_count: usize,
    /// Divided among the threads and the nodes.
    pub connection_count: usize,
}

impl WorkerGroup {
    /// Returns a group for a closed loop of `concurrency` requests.
    pub fn from_concurrency(run: &Run, name: &'static str, concurrency: usize) -> Self {
        let thread_count = crate::run::get_core_count().div_ceil(4).min(concurrency);
        Self { name, thread_count, connection_count: run.connection_limit }
    }

    /// Runs `job` once on each thread, and returns the results when all have ended.
    pub fn run_threads<T: Send>(
        self,
        run: &Run,
        job: impl AsyncFn(&Worker<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let run_thread = |index| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let worker = Worker::new(run, self, index);
            // One future holds all requests of the thread, so tokio's budget would delay them.
            runtime.block_on(tokio::task::coop::unconstrained(job(&worker)))
        };
        std::thread::scope(|scope| {
            let spawn_thread = |index| {
                std::thread::Builder::new()
                    .name(self.name.into())
                    .spawn_scoped(scope, move || run_thread(index))
            };
            let threads = (0..self.thread_count).map(spawn_thread).collect::<Result<Vec<_>, _>>()?;
            threads.into_iter().map(join_thread).collect()
        })
    }

    /// Calls `send_request` at Poisson arrival times until `is_stopping`, whatever the responses.
    pub fn run_open_loop(
        self,
        run: &Run,
        rate: f64,
        is_stopping: &AtomicBool,
        send_request: impl AsyncFn(&Worker<'_>, Instant) + Sync,
    ) -> Result<()> {
        let send_requests = async |worker: &Worker<'_>| {
            let thread_rate = rate / self.thread_count as f64;
            worker.open_reserve_connections(thread_rate).await;
            run.ready_worker_count.fetch_add(1, Ordering::Relaxed);
            // Reduces the send lag that local nodes cause. `SCHED_FIFO` would raise their latency; see
            // `journal/generator-over-https.md`.
            set_thread_priority(ThreadPriority::High);
            let random = SmallRng::from_rng(&mut *worker.random.borrow_mut());
            let schedule = Schedule::new(Instant::now(), thread_rate, Some(random));
            worker.follow_schedule(schedule, is_stopping, |time| send_request(worker, time)).await
        };
        self.run_threads(run, send_requests).map(drop)
    }

    /// Calls `send_request` at constant intervals until `is_stopping`, on each thread in turn.
    pub fn run_periodic_loop(
        self,
        run: &Run,
        rate: f64,
        is_stopping: &AtomicBool,
        send_request: impl AsyncFn(&Worker<'_>, Instant) + Sync,
    ) -> Result<()> {
        let start = Instant::now();
        let send_requests = async |worker: &Worker<'_>| {
            let schedule = Schedule::from_periodic_share(start, rate, worker.index, self.thread_count);
            worker.follow_schedule(schedule, is_stopping, |time| send_request(worker, time)).await
        };
        self.run_threads(run, send_requests).map(drop)
    }

    /// Runs `job` for each index in `0..count`, `concurrency` at a time. It ends at the first error,
    /// or when `job` returns false.
    pub fn run_closed_loop(
        self,
        run: &Run,
        count: usize,
        concurrency: usize,
        job: impl AsyncFn(&Worker<'_>, usize) -> Result<bool> + Sync,
    ) -> Result<()> {
        let next_index = AtomicUsize::new(0);
        let run_client = async |worker: &Worker<'_>| {
            let take_index =
                || Some(next_index.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < count);
            while let Some(index) = take_index() {
                run.check_interrupt()?;
                if !job(worker, index).await.inspect_err(|_| next_index.store(count, Ordering::Relaxed))? {
                    break;
                }
            }
            anyhow::Ok(())
        };
        let run_clients = async |worker: &Worker<'_>| {
            try_join_all(worker.iterate_share(concurrency).map(|_| run_client(worker))).await.map(drop)
        };
        self.run_threads(run, run_clients).map(drop)
    }
}

fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs `job` on one worker.
pub fn run_on_worker<T: Send>(run: &Run, job: impl AsyncFn(&Worker<'_>) -> Result<T> + Sync) -> Result<T> {
    Ok(WorkerGroup::from_concurrency(run, "control", 1).run_threads(run, job)?.remove(0))
}

/// The start of a measured request.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub node_index: usize,
    /// Latency is measured from here.
    pub scheduled_at: Instant,
    phase_id: PhaseId,
    was_faulted: bool,
}

impl Attempt {
    pub fn replace_start(self, scheduled_at: Instant) -> Self {
        Self { scheduled_at, ..self }
    }
}

pub struct Worker<'a> {
    pub run: &'a Run,
    pub index: usize,
    pub thread_count: usize,
    pub pools: Vec<Pool>,
    pub random: RefCell<SmallRng>,
    group_name: &'static str,
    site_indexes: Vec<usize>,
    recorder: RefCell<Recorder>,
    unpublished_count: Cell<u64>,
    published_at: Cell<Instant>,
}

impl<'a> Worker<'a> {
    fn new(run: &'a Run, group: WorkerGroup, index: usize) -> Self {
        let endpoints = &run.target.endpoints;
        let get_weight = |endpoint: &Endpoint| if endpoint.site == "far" { FAR_CONNECTION_WEIGHT } else { 1 };
        let total_weight = group.thread_count * endpoints.iter().map(get_weight).sum::<usize>();
        let create_pool = |endpoint: &Endpoint| {
            let size = (group.connection_count * get_weight(endpoint)).div_ceil(total_weight);
            Pool::new(endpoint.clone(), size, run.timeout / 2, run.counters.clone())
        };
        let find_site = |site: &String| run.site_names.iter().position(|name| name == site);
        Self {
            run,
            index,
            thread_count: group.thread_count,
            pools: endpoints.iter().map(create_pool).collect(),
            random: create_random(
                run.seed,
                group.name,
                run.next_stream_index.fetch_add(1, Ordering::Relaxed),
            )
            .into(),
            group_name: group.name,
            site_indexes: endpoints.iter().filter_map(|endpoint| find_site(&endpoint.site)).collect(),
            recorder: RefCell::default(),
            unpublished_count: Cell::new(0),
            published_at: Cell::new(Instant::now()),
        }
    }

    /// A connection that cannot be opened now is opened on demand, and measured, during the load.
    async fn open_reserve_connections(&self, rate: f64) {
        let count = (rate * CONNECTION_RESERVE_SECONDS / self.pools.len() as f64).ceil() as usize;
        let pools = self.pools.iter().filter(|pool| pool.endpoint.tls.is_some());
        join_all(pools.map(|pool| limit_duration(self.run.timeout, pool.open_idle_connections(count)))).await;
    }

    /// Iterates over this worker's part of `0..count`.
    pub fn iterate_share(&self, count: usize) -> impl Iterator<Item = usize> + use<> {
        (self.index..count).step_by(self.thread_count)
    }

    pub fn draw_index(&self, count: usize) -> usize {
        self.random.borrow_mut().random_range(0..count)
    }

    /// Returns `repository` on a node, with the target's own token.
    pub fn get_remote<'b>(&'b self, node_index: usize, repository: &'b Repository) -> Remote<'b> {
        Remote { pool: &self.pools[node_index], repository, token: self.run.target.token.as_deref() }
    }

    pub fn draw_remote<'b>(&'b self, repository: &'b Repository) -> Remote<'b> {
        self.get_remote(self.draw_index(self.pools.len()), repository)
    }

    /// Starts a request through a random node, and records how late it is.
    pub fn begin_attempt(&self, scheduled_at: Instant) -> Attempt {
        let attempt = self.begin_attempt_now().replace_start(scheduled_at);
        self.record_lag(attempt);
        attempt
    }

    /// Records that `attempt` is sent now.
    pub fn record_lag(&self, attempt: Attempt) {
        let key = (attempt.phase_id.get_index(), self.group_name);
        let lag = attempt.scheduled_at.elapsed();
        self.recorder.borrow_mut().lags.entry(key).or_default().add_result(lag, Ok(()));
    }

    /// Starts a request through a random node, without a schedule.
    pub fn begin_attempt_now(&self) -> Attempt {
        self.begin_attempt_on(self.draw_index(self.pools.len()))
    }

    pub fn begin_attempt_on(&self, node_index: usize) -> Attempt {
        let was_faulted = self.run.fault_flags[node_index].load(Ordering::Relaxed);
        Attempt { node_index, scheduled_at: Instant::now(), phase_id: self.run.get_phase_id(), was_faulted }
    }

    /// Records a request that ends now.
    pub fn record_result(&self, attempt: Attempt, operation: Operation, result: Result<(), Failure>) {
        self.record_result_at(attempt, operation, Instant::now(), result);
    }

    /// Records a request whose answer arrived at the time in `result`, and was checked afterwards.
    pub fn record_checked_result(
        &self,
        attempt: Attempt,
        operation: Operation,
        result: Result<Instant, Failure>,
    ) {
        let end = result.as_ref().map_or_else(|_| Instant::now(), |end| *end);
        self.record_result_at(attempt, operation, end, result.map(drop));
    }

    /// Records a request that ended at `end`, before its answer was checked.
    pub fn record_result_at(
        &self,
        attempt: Attempt,
        operation: Operation,
        end: Instant,
        result: Result<(), Failure>,
    ) {
        self.record_latency(attempt, operation, end - attempt.scheduled_at, &result);
        if let Err(failure) = &result {
            let counters = &self.run.counters;
            let is_wrong = matches!(failure, Failure::Wrong(_));
            (if is_wrong { &counters.wrong_count } else { &counters.miss_count })
                .fetch_add(1, Ordering::Relaxed);
            if is_wrong || self.find_live_site(attempt).is_some() {
                self.recorder
                    .borrow_mut()
                    .add_message(&self.pools[attempt.node_index].endpoint.name, failure);
            }
        }
        self.unpublished_count.update(|count| count + 1);
        if end - self.published_at.get() > POLL_INTERVAL {
            self.published_at.set(end);
            self.run.counters.request_count.fetch_add(self.unpublished_count.take(), Ordering::Relaxed);
        }
    }

    /// Records a part of a request that is also recorded as a whole.
    pub fn record_latency(
        &self,
        attempt: Attempt,
        operation: Operation,
        latency: Duration,
        result: &Result<(), Failure>,
    ) {
        let (last_phase_id, rows) = (self.run.get_phase_id(), &mut self.recorder.borrow_mut().rows);
        let phase_index = attempt.phase_id.select_index(last_phase_id);
        let key = RowKey { phase_index, operation, site_index: self.find_live_site(attempt) };
        rows.entry(key).or_default().add_result(latency, result.as_ref().copied());
        let completion_key = RowKey { phase_index: last_phase_id.get_index(), ..key };
        rows.entry(completion_key).or_default().completion_count += u64::from(result.is_ok());
    }

    /// Adds a push to the time series.
    pub fn record_push_sample(&self, attempt: Attempt, end: Instant, is_answered: bool) {
        let Some(site_index) = self.find_live_site(attempt) else { return };
        let key = (site_index, (attempt.scheduled_at - self.run.start).as_secs());
        let sample =
            if is_answered { (end - attempt.scheduled_at).as_micros() as u32 } else { MISS_MICROSECONDS };
        self.recorder.borrow_mut().push_series.entry(key).or_default().push(sample);
    }

    fn find_live_site(&self, attempt: Attempt) -> Option<usize> {
        let is_faulted =
            attempt.was_faulted || self.run.fault_flags[attempt.node_index].load(Ordering::Relaxed);
        (!is_faulted).then(|| self.site_indexes[attempt.node_index])
    }

    /// Calls `start_request` at each scheduled time until `is_stopping`, then awaits the requests.
    pub async fn follow_schedule<F: Future<Output = ()>>(
        &self,
        mut schedule: Schedule,
        is_stopping: &AtomicBool,
        mut start_request: impl FnMut(Instant) -> F,
    ) -> Result<()> {
        let (mut timer, mut requests) = (Timer::new()?, FuturesUnordered::new());
        let mut next_time = schedule.draw_next_time();
        while !is_stopping.load(Ordering::Relaxed) {
            let now = Instant::now();
            while next_time <= now {
                requests.push(start_request(next_time));
                next_time = schedule.draw_next_time();
            }
            let mut wait = pin!(async {
                if schedule.get_rate() >= MIN_BATCHED_RATE {
                    std::thread::sleep(BATCH_INTERVAL.saturating_sub(now.elapsed()));
                    tokio::task::yield_now().await;
                    return Ok(());
                }
                // A worker that is behind its schedule must still poll its sockets.
                if next_time <= Instant::now() {
                    tokio::task::yield_now().await;
                }
                timer.wait_until(next_time.min(now + POLL_INTERVAL)).await
            });
            std::future::poll_fn(|context| {
                while let Poll::Ready(Some(())) = requests.poll_next_unpin(context) {}
                wait.as_mut().poll(context)
            })
            .await?;
        }
        requests.collect::<()>().await;
        Ok(())
    }
}

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        self.run.counters.request_count.fetch_add(self.unpublished_count.take(), Ordering::Relaxed);
        let mut recorder = self.run.recorder.lock();
        recorder.merge_from(self.recorder.take());
        for pool in &self.pools {
            recorder.merge_from(Recorder { connection_waits: pool.waits.take(), ..Recorder::default() });
        }
    }
}

/// A background job that runs until its flag is set.
pub type BackgroundJob<'a> = Box<dyn FnOnce(&AtomicBool) -> Result<()> + Send + 'a>;

/// Runs `jobs` on threads of their own for as long as `drive` runs on this one.
pub fn run_with_background(jobs: Vec<BackgroundJob<'_>>, drive: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_stopping = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let threads: Vec<_> = jobs.into_iter().map(|job| scope.spawn(move || job(is_stopping))).collect();
        let result = drive();
        is_stopping.store(true, Ordering::Relaxed);
        threads.into_iter().map(join_thread).fold(result, Result::and)
    })
}
