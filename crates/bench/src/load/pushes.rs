//! Builds the agents' pushes ahead of their send times, and sends them.

use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::SmallRng;

use super::agent_pushes::{PUSHES_PER_BUILDER_SECOND, PushBuilder, draw_agent};
use super::{Branch, LoadOptions, Workload};
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::history::{Outcome, RefValue, UpdateTicket};
use crate::protocol::{
    RefUpdate, check_scoped_ref_count, encode_push, iterate_advertised_refs, parse_push_response,
};
use crate::random::create_random;
use crate::recorder::Operation;
use crate::remote::{Remote, get_body, resolve_outcome};
use crate::run::count_threads;
use crate::worker::{Attempt, Worker, WorkerGroup, run_with_background};

/// Only pushes up to this size count toward the push percentiles.
const MAX_SMALL_PUSH_SIZE: usize = 64 << 10;
/// How far the builders run ahead of the senders.
const LOOKAHEAD_SECONDS: f64 = 0.3;
/// Builders and senders poll the queues, so that sending a push never has to wake a thread.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct PreparedPush {
    pub(super) old: RefValue,
    pub(super) new: RefValue,
    body: Vec<u8>,
}

impl PreparedPush {
    pub fn new(update: RefUpdate<'_>, pack: &[u8]) -> Self {
        Self { old: update.old, new: update.new, body: encode_push(&[update], pack) }
    }
}

/// The registered update and the time at which its POST was sent. It outlives a timeout of the push.
type SentPost = Option<(UpdateTicket, Instant)>;

/// Maps the outcome of a valid update with a current old value to a result.
/// Only a cluster is known to have no other reason for a rejection.
pub fn convert_outcome(outcome: Outcome, is_cluster: bool) -> Result<(), Failure> {
    match outcome {
        Outcome::Acknowledged => Ok(()),
        Outcome::Stale => Err(Failure::Wrong("a push of a current old value was rejected as stale".into())),
        Outcome::Rejected(reason) if is_cluster => {
            Err(Failure::Wrong(format!("a valid push was rejected: {reason}")))
        }
        Outcome::Rejected(reason) | Outcome::Refused(reason) => Err(Failure::Refused(reason)),
        Outcome::Unknown(reason) => Err(Failure::Failed(reason)),
    }
}

/// One queue of agent indexes and their pushes for each sending thread.
pub struct PushQueues<'a> {
    workload: &'a Workload<'a>,
    options: &'a LoadOptions,
    builder: PushBuilder<'a>,
    queues: Vec<Mutex<VecDeque<(usize, PreparedPush)>>>,
    max_queue_length: usize,
    /// While a queue is empty, only the oldest scheduled push polls it.
    poll_locks: Vec<tokio::sync::Mutex<()>>,
}

impl<'a> PushQueues<'a> {
    pub fn new(workload: &'a Workload<'a>, options: &'a LoadOptions, sender_count: usize) -> Result<Self> {
        let total_length =
            ((options.push_rate * LOOKAHEAD_SECONDS) as usize).max(16).min(workload.agents.len() / 4);
        let builder = PushBuilder::new(workload, options);
        builder.prebuild_pushes(total_length)?;
        Ok(Self {
            workload,
            options,
            builder,
            queues: (0..sender_count).map(|_| Mutex::default()).collect(),
            max_queue_length: total_length.div_ceil(sender_count.max(1)).max(1),
            poll_locks: (0..sender_count).map(|_| Default::default()).collect(),
        })
    }

    fn build_pushes(&self, is_stopping: &AtomicBool) -> Result<()> {
        let run_builder = |builder_index: usize| {
            let stream_index = builder_index * self.workload.shard.count + self.workload.shard.index;
            let mut random = create_random(self.workload.run.seed, "builder", stream_index as u64);
            while !is_stopping.load(Ordering::Relaxed) {
                let shortest =
                    self.queues.iter().map(|queue| (queue.lock().len(), queue)).min_by_key(|entry| entry.0);
                let queue =
                    shortest.filter(|(length, _)| *length < self.max_queue_length).map(|(_, queue)| queue);
                match queue.and_then(|queue| Some((queue, self.claim_agent(&mut random)?))) {
                    Some((queue, agent_index)) => {
                        let push = self.builder.take_next_push(agent_index, &mut random);
                        queue.lock().push_back((agent_index, push));
                    }
                    None => std::thread::sleep(QUEUE_POLL_INTERVAL),
                }
            }
        };
        std::thread::scope(|scope| {
            for index in 0..count_threads(self.options.push_rate, PUSHES_PER_BUILDER_SECOND) {
                std::thread::Builder::new()
                    .name("build".into())
                    .spawn_scoped(scope, move || run_builder(index))?;
            }
            Ok(())
        })
    }

    /// Draws an idle agent by Zipf's law and marks it busy.
    fn claim_agent(&self, random: &mut SmallRng) -> Option<usize> {
        let agents = &self.workload.agents;
        // Most candidates are busy, and a load leaves their cache lines shared.
        let try_claim =
            |flag: &AtomicBool| !flag.load(Ordering::Relaxed) && !flag.swap(true, Ordering::Acquire);
        draw_agent(random, agents.len(), |index| try_claim(&agents[*index].is_busy))
    }

    /// Builds and sends pushes until `is_stopping`. The builders outlast the last scheduled push.
    pub fn send_pushes(&self, group: WorkerGroup, is_stopping: &AtomicBool) -> Result<()> {
        let send_push = async |worker: &Worker<'_>, time| self.send_next_push(worker, time).await;
        run_with_background(vec![Box::new(|stop| self.build_pushes(stop))], || {
            group.run_open_loop(self.workload.run, self.options.push_rate, is_stopping, send_push)
        })
    }

    async fn send_next_push(&self, worker: &Worker<'_>, scheduled_at: Instant) {
        let operation = if self.options.is_post_only { Operation::PushPost } else { Operation::WholePush };
        let attempt = worker.begin_attempt_now().replace_start(scheduled_at);
        let poll_guard = self.poll_locks[worker.index].lock().await;
        let (agent_index, push) = loop {
            if let Some(entry) = self.queues[worker.index].lock().pop_front() {
                break entry;
            }
            if scheduled_at.elapsed() > worker.run.timeout {
                let failure =
                    Failure::Failed("the generator had no push: too few cores or idle branches".into());
                return worker.record_result(attempt, operation, Err(failure));
            }
            tokio::time::sleep(QUEUE_POLL_INTERVAL).await;
        };
        drop(poll_guard);
        worker.record_lag(attempt);
        let operation = if push.body.len() > MAX_SMALL_PUSH_SIZE { Operation::LargePush } else { operation };
        let agent = &self.workload.agents[agent_index];
        if self.workload.send_push(worker, attempt, self.options, agent, &push, operation).await {
            self.workload.add_recent_agent(agent_index);
        }
        agent.is_busy.store(false, Ordering::Release);
    }
}

impl Workload<'_> {
    /// Sends, checks and records one push, and returns whether it was acknowledged.
    pub(super) async fn send_push(
        &self,
        worker: &Worker<'_>,
        attempt: Attempt,
        options: &LoadOptions,
        branch: &Branch,
        push: &PreparedPush,
        operation: Operation,
    ) -> bool {
        let (remote, tracked) = (self.get_remote(worker, attempt.node_index, branch), self.get_ref(branch));
        let mut post = None;
        let exchange = self.exchange_push(remote, options, branch, push, &mut post);
        let exchange_result = limit_duration(self.run.timeout, exchange).await;
        let end = Instant::now();

        let post_start = post.as_ref().map(|(_, sent_at)| *sent_at);
        let outcome = match post {
            Some((ticket, _)) => {
                let (outcome, protocol_result) = resolve_outcome(exchange_result);
                tracked.finish_update(ticket, &outcome).and(protocol_result).map(|()| outcome)
            }
            None => exchange_result,
        };
        // A push with an unknown outcome, or a concurrent one on main, can supersede the old value.
        let is_superseded = match &outcome {
            Ok(Outcome::Stale) => true,
            // Stock Git names no reason, and its answer to the loser can precede that to the winner.
            Ok(Outcome::Rejected(_)) if !self.run.target.is_cluster() => {
                tracked.get_history().may_be_superseded(push.old)
            }
            Ok(Outcome::Rejected(_)) => tracked.get_history().get_current() != push.old,
            _ => false,
        };
        if is_superseded {
            worker.record_result_at(attempt, Operation::SupersededPush, end, Ok(()));
        } else {
            let result =
                outcome.clone().and_then(|outcome| convert_outcome(outcome, self.run.target.is_cluster()));
            if let (Operation::WholePush, Some(post_start)) = (operation, post_start) {
                worker.record_latency(attempt, Operation::PushPost, end - post_start, &result);
            }
            if matches!(operation, Operation::WholePush | Operation::PushPost) {
                worker.record_push_sample(attempt, end, result.is_ok());
            }
            worker.record_result_at(attempt, operation, end, result);
        }
        if matches!(outcome, Ok(Outcome::Unknown(_) | Outcome::Stale)) {
            self.refresh_ref(worker, tracked).await;
        }
        outcome == Ok(Outcome::Acknowledged)
    }

    async fn exchange_push(
        &self,
        remote: Remote<'_>,
        options: &LoadOptions,
        branch: &Branch,
        push: &PreparedPush,
        post: &mut SentPost,
    ) -> Result<Outcome, Failure> {
        let (tracked, endpoint) = (self.get_ref(branch), &remote.pool.endpoint);
        let begin_post = || Some((tracked.get_history().begin_update(push.old, push.new), Instant::now()));
        if options.is_post_only {
            *post = begin_post();
            return remote.post_push(&push.body, 1).await;
        }
        let (mut connection, _permit) = remote.pool.open_connection().await?;
        let sent_at = Instant::now();
        let advertisement = get_body(
            connection.exchange_request(&endpoint.host, &remote.build_advertisement_request()).await?,
            200,
        )?;
        if self.check_advertisement(options, branch, advertisement, sent_at)? != push.old {
            return Ok(Outcome::Stale);
        }
        let mut connection = match connection.into_idle() {
            Some(connection) => connection,
            None => endpoint.open_connection().await?,
        };
        *post = begin_post();
        let response =
            connection.exchange_request(&endpoint.host, &remote.build_push_request(&push.body)).await?;
        parse_push_response(response.status, response.body, 1)
    }

    /// Checks every advertised ref, and returns the value of `branch`.
    fn check_advertisement(
        &self,
        options: &LoadOptions,
        branch: &Branch,
        body: &[u8],
        sent_at: Instant,
    ) -> Result<RefValue, Failure> {
        let (own_name, mut own_value) = (self.get_ref(branch).name.as_bytes(), None);
        let refs = iterate_advertised_refs(body)?.inspect(|listed| match listed {
            Ok((name, oid)) if *name == own_name => own_value = Some(*oid),
            _ => {}
        });
        if options.is_unscoped || !self.run.target.is_cluster() {
            self.table.check_listing(self.table.find_range("refs/"), refs, sent_at)?;
        } else {
            // The other branches are optional, because only the small directories are advertised.
            let refs = refs.collect::<Result<Vec<_>, _>>()?;
            check_scoped_ref_count(refs.len())?;
            let listed_indexes = refs.iter().filter_map(|(name, _)| self.table.find_index(name));
            let indexes: BTreeSet<_> =
                listed_indexes.chain([branch.ref_index, self.main.ref_index]).collect();
            self.table.check_listing(indexes, refs.into_iter().map(Ok), sent_at)?;
        }
        Ok(own_value)
    }
}
