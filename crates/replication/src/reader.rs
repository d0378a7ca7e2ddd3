//! The reader role: barriers, and reads that wait for what a barrier revealed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{QUORUM_SIZE, RefName, SEAT_COUNT, iterate_ancestors};
use smallvec::SmallVec;

use crate::learner::SeatSet;
use crate::proposal::ProposalId;
use crate::replica::lower_deadline;
use crate::transaction::Status;
use crate::{Host, MAX_SMALL_WEIGHT, Replica, Sequence, Settings, Timestamp, Transaction, TransactionId};

/// Further reads wait for a reply or a retry when this many barriers are in flight.
const MAX_BARRIER_COUNT: usize = 128;
/// After a barrier for this many selectors, the next one waits longest, which leaves more CPU to the reads.
const MIN_BUSY_SELECTOR_COUNT: usize = 24;

/// The registers that a read covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selector {
    /// Every name that overlaps this one.
    Name(RefName),
    /// Every name that starts with these bytes, and the directories above them. Empty selects all names.
    Prefix(Arc<str>),
    /// Every name in this range of the byte order, and the directories above its start.
    Range(Arc<Range<String>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("fewer than {QUORUM_SIZE} of {SEAT_COUNT} replicas answered")]
    NoQuorum,
    #[error("an update of the requested refs is still undecided")]
    Undecided,
    #[error("this replica is catching up")]
    Lagging,
    #[error("this node is not a voting replica of the repository")]
    NotVoter,
    #[error("the replicas have diverged; an operator must run `refquorum cluster divergence list`")]
    Diverged,
}

#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// Whether a replica that is far behind catches up instead of failing the read.
    pub waits_while_lagging: bool,
    /// Whether the barrier may wait up to `deferred_barrier_interval` for further reads to share it.
    pub is_deferrable: bool,
}

impl ReadOptions {
    pub const WAITING: Self = Self { waits_while_lagging: true, is_deferrable: false };
}

enum Waiter<T> {
    /// With `waits_while_lagging` unset, the read fails early so that another replica can answer it.
    Caller {
        token: T,
        waits_while_lagging: bool,
    },
    Proposal(ProposalId),
}

struct Read<T> {
    waiter: Waiter<T>,
    selectors: SmallVec<[Selector; 2]>,
    started_at: Timestamp,
}

/// The reads that arrived before one barrier was sent.
struct Barrier<T> {
    id: Sequence,
    reads: Vec<Read<T>>,
    asked_seats: SeatSet,
    started_at: Timestamp,
    /// The sequence of each seat that has replied to this barrier or a later one, and of the own seat.
    sequences: [Option<Sequence>; SEAT_COUNT],
}

/// A read whose barrier is complete.
struct BlockedRead<T> {
    read: Read<T>,
    /// Versions that the local registers must reach.
    versions: Vec<(RefName, u64)>,
    /// Transactions that must be superseded.
    transactions: Vec<Arc<Transaction>>,
    check_at: Timestamp,
}

pub(crate) struct Reads<T> {
    unsent: Vec<Read<T>>,
    barriers: VecDeque<Barrier<T>>,
    blocked: Vec<BlockedRead<T>>,
    pub should_check_blocked: bool,
    /// The earliest time for the next barrier.
    send_at: Option<Timestamp>,
    /// Replaces `send_at` while every unsent read is deferrable.
    deferred_send_at: Option<Timestamp>,
    has_unsent_deferrable_read: bool,
    /// When the oldest barrier is retried.
    retry_at: Option<Timestamp>,
    retried_at: Timestamp,
    blocked_check_at: Option<Timestamp>,
    /// When a peer was last loading its replica, or a large transaction was pending. Either delays barrier replies.
    /// After a large promise or commit, it is the future time by which the peers should have processed it.
    pub delayed_at: Timestamp,
    /// A time at or before the start of the latest complete barrier.
    pub last_barrier_at: Option<Timestamp>,
}

impl<T> Default for Reads<T> {
    fn default() -> Self {
        Self {
            unsent: Vec::new(),
            barriers: VecDeque::new(),
            blocked: Vec::new(),
            should_check_blocked: false,
            send_at: None,
            deferred_send_at: None,
            has_unsent_deferrable_read: false,
            retry_at: None,
            retried_at: Timestamp::ZERO,
            blocked_check_at: None,
            delayed_at: Timestamp::ZERO,
            last_barrier_at: None,
        }
    }
}

impl<T> Reads<T> {
    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty() && self.barriers.is_empty() && self.blocked.is_empty()
    }

    /// Returns whether a caller waits until this replica has caught up.
    pub fn has_waiting_caller(&self) -> bool {
        self.blocked.iter().any(|blocked| {
            !blocked.versions.is_empty()
                && matches!(blocked.read.waiter, Waiter::Caller { waits_while_lagging: true, .. })
        })
    }

    fn has_barrier_to_send(&self) -> bool {
        !self.unsent.is_empty() && self.barriers.len() < MAX_BARRIER_COUNT
    }

    fn get_send_time(&self) -> Option<Timestamp> {
        self.deferred_send_at.max(self.send_at)
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let send_at = self.get_send_time().filter(|_| self.has_barrier_to_send());
        [send_at, self.retry_at, self.blocked_check_at].into_iter().flatten().min()
    }

    /// Counts a reply of `seat` for the barrier `id` and all earlier ones.
    pub fn record_reply(&mut self, seat: usize, id: Sequence, sequence: Sequence) {
        for barrier in self.barriers.iter_mut().take_while(|barrier| barrier.id <= id) {
            barrier.sequences[seat].get_or_insert(sequence);
        }
    }
}

impl<H: Host> Replica<H> {
    /// Starts linearizable reads that share a barrier. Each snapshot is current for its selected registers only.
    pub fn start_reads(
        &mut self,
        reads: impl IntoIterator<Item = (SmallVec<[Selector; 2]>, ReadOptions, H::ReadToken)>,
    ) {
        self.run_step(|replica| {
            for (selectors, ReadOptions { waits_while_lagging, is_deferrable }, token) in reads {
                let deferred_send_at = replica.reads.deferred_send_at;
                replica.queue_read(selectors, Waiter::Caller { token, waits_while_lagging });
                if is_deferrable {
                    replica.reads.deferred_send_at = deferred_send_at;
                    replica.reads.has_unsent_deferrable_read = true;
                }
            }
        });
    }

    /// Sends the barrier of the waiting reads now, instead of after the interval between barriers.
    pub fn expedite_barrier(&mut self) {
        self.run_step(|replica| {
            if !replica.reads.unsent.is_empty() {
                replica.reads.send_at = None;
            }
        });
    }

    pub(crate) fn start_confirmation(&mut self, selectors: SmallVec<[Selector; 2]>, id: ProposalId) {
        self.queue_read(selectors, Waiter::Proposal(id));
    }

    fn queue_read(&mut self, selectors: SmallVec<[Selector; 2]>, waiter: Waiter<H::ReadToken>) {
        self.reads.deferred_send_at = None;
        self.reads.unsent.push(Read { waiter, selectors, started_at: self.now });
    }

    fn finish_read(&mut self, read: Read<H::ReadToken>, result: Result<(), ReadError>) {
        match read.waiter {
            Waiter::Caller { token, .. } => {
                self.host.complete_read(token, result.map(|()| self.committed.registers.clone()));
            }
            Waiter::Proposal(id) => self.handle_confirmation(id, result.is_ok()),
        }
    }

    /// Discards the replies that were counted in the previous epoch.
    pub(crate) fn restart_reads(&mut self) {
        self.reads.unsent.extend(self.reads.barriers.drain(..).flat_map(|barrier| barrier.reads));
        self.reads.unsent.extend(self.reads.blocked.drain(..).map(|blocked| blocked.read));
        (self.reads.deferred_send_at, self.reads.retry_at, self.reads.blocked_check_at) = (None, None, None);
    }

    /// Does one piece of work for the reads, and returns whether there was any.
    pub(crate) fn advance_reads(&mut self) -> bool {
        let is_complete =
            |barrier: &mut Barrier<_>| barrier.sequences.iter().flatten().count() >= QUORUM_SIZE;
        if (self.own_seat.is_none() || self.divergence.is_some()) && !self.reads.unsent.is_empty() {
            let error = if self.own_seat.is_none() { ReadError::NotVoter } else { ReadError::Diverged };
            for read in std::mem::take(&mut self.reads.unsent) {
                self.finish_read(read, Err(error));
            }
        } else if let Some(barrier) = self.reads.barriers.pop_front_if(is_complete) {
            self.complete_barrier(barrier);
        } else if std::mem::take(&mut self.reads.should_check_blocked) && !self.reads.blocked.is_empty() {
            self.release_blocked_reads();
        } else if self.reads.has_barrier_to_send() && Some(self.now) >= self.reads.get_send_time() {
            self.start_barrier();
        } else {
            return false;
        }
        true
    }

    /// Chooses the peers for a new barrier: the nearest two, and one spare so that a paused peer costs no time.
    /// It chooses all while a reply is overdue, which shows when that peer is back, and if the majority is far,
    /// where a retry after the loss of a site would cost several far round trips.
    fn choose_barrier_seats(&self) -> SeatSet {
        let peers = self.list_responsive_peers();
        let is_overdue = |(_, seat): &(_, usize)| {
            let round_trip = self.host.get_round_trip(self.group.seats[*seat].node);
            self.is_overdue(*seat, round_trip.unwrap_or_default())
        };
        match peers.get(..QUORUM_SIZE) {
            Some(nearest)
                if nearest[QUORUM_SIZE - 2].0 <= self.settings.near_round_trip
                    && !peers.iter().any(is_overdue) =>
            {
                nearest.iter().map(|(_, seat)| *seat).collect()
            }
            _ => self.iterate_peer_seats().collect(),
        }
    }

    /// Asks the peers that the oldest barrier has not gone to, or else all peers again. That has a backoff, because
    /// the retries of all replicas of a node would otherwise keep an overloaded peer from answering any in time.
    fn retry_barrier(&mut self) {
        let Some(oldest) = self.reads.barriers.front() else { return };
        let unasked: SeatSet =
            self.iterate_peer_seats().filter(|seat| !oldest.asked_seats.contains_seat(*seat)).collect();
        let age = self.reads.retried_at.saturating_sub(oldest.started_at);
        let backoff_end = self.reads.retried_at + age.min(self.settings.max_barrier_backoff);
        if unasked.count_seats() == 0 && self.now < backoff_end {
            self.reads.retry_at = Some(self.now + self.add_round_trips(self.settings.lag_timeout, 2));
            return;
        }
        self.reads.retried_at = self.now;
        let all_seats: SeatSet = self.iterate_peer_seats().collect();
        self.reads.barriers.iter_mut().for_each(|barrier| barrier.asked_seats = all_seats);
        self.send_barrier(
            if unasked.count_seats() > 0 { unasked } else { all_seats },
            self.settings.lag_timeout,
        );
    }

    /// Sends a barrier for the unsent reads.
    fn start_barrier(&mut self) {
        let Some(own_seat) = self.own_seat else { return };
        let asked_seats = self.choose_barrier_seats();
        let id = self.send_barrier(asked_seats, self.settings.barrier_hedge_delay);
        let Settings { min_barrier_interval, max_barrier_interval, .. } = *self.settings;
        let round_trip = self.get_quorum_round_trip().unwrap_or_default();
        let selector_count: usize = self.reads.unsent.iter().map(|read| read.selectors.len()).sum();
        let interval = match selector_count {
            ..MIN_BUSY_SELECTOR_COUNT => (round_trip / 4).clamp(min_barrier_interval, max_barrier_interval),
            _ => max_barrier_interval,
        };
        self.reads.send_at = Some(self.now + interval);
        self.reads.deferred_send_at = std::mem::take(&mut self.reads.has_unsent_deferrable_read)
            .then(|| self.now + self.settings.deferred_barrier_interval);
        let mut sequences = [None; SEAT_COUNT];
        sequences[own_seat] = Some(self.latest_sequence);
        let reads = std::mem::take(&mut self.reads.unsent);
        self.reads.barriers.push_back(Barrier { id, reads, asked_seats, started_at: self.now, sequences });
    }

    /// Sends a barrier to `seats`, and returns its id. A retry follows after `retry_delay` plus two round trips.
    fn send_barrier(&mut self, seats: SeatSet, retry_delay: Duration) -> Sequence {
        let id = self.host.allocate_sequence();
        for seat in self.iterate_peer_seats().filter(|seat| seats.contains_seat(*seat)) {
            self.send_barrier_request(seat, id);
        }
        let retry_at = self.now + self.add_round_trips(retry_delay, 2);
        lower_deadline(&mut self.reads.retry_at, retry_at);
        id
    }

    fn complete_barrier(&mut self, barrier: Barrier<H::ReadToken>) {
        self.reads.retry_at = None;
        if !self.reads.barriers.is_empty() {
            self.reads.retry_at = Some(self.now + self.add_round_trips(self.settings.barrier_hedge_delay, 2));
        }
        let check_at = self.now + self.add_round_trips(self.settings.lag_timeout, 2);
        self.reads.last_barrier_at = barrier.reads.last().map(|read| read.started_at);
        let is_lagging = self.is_lagging();
        for read in barrier.reads {
            let limit = if is_lagging && read.fails_while_lagging() { 1 } else { usize::MAX };
            let versions = self.collect_missing_versions(&read.selectors, &barrier.sequences, limit);
            if limit == 1 && !versions.is_empty() {
                self.finish_read(read, Err(ReadError::Lagging));
                continue;
            }
            let transactions = self.collect_undecided_transactions(&read.selectors, &barrier.sequences);
            if versions.is_empty() && transactions.is_empty() {
                self.finish_read(read, Ok(()));
            } else {
                self.reads.blocked.push(BlockedRead { read, versions, transactions, check_at });
                lower_deadline(&mut self.reads.blocked_check_at, check_at);
            }
        }
    }

    /// Returns up to `limit` selected versions that a replying peer has and this replica lacks.
    fn collect_missing_versions(
        &self,
        selectors: &[Selector],
        sequences: &[Option<Sequence>; SEAT_COUNT],
        limit: usize,
    ) -> Vec<(RefName, u64)> {
        let mut versions = Vec::new();
        for (peer, _) in self.catch_up.peers.iter().zip(sequences).filter(|(_, sequence)| sequence.is_some())
        {
            let missing = &peer.missing_registers;
            for selector in selectors.iter().filter(|_| !missing.is_empty()) {
                let selected: Box<dyn Iterator<Item = _>> = match selector {
                    Selector::Name(name) => Box::new(missing.iterate_overlapping(name)),
                    Selector::Prefix(prefix) => Box::new(
                        missing
                            .find_registers(iterate_ancestors(prefix))
                            .chain(missing.iterate_prefix(prefix)),
                    ),
                    Selector::Range(range) => Box::new(
                        missing
                            .find_registers(iterate_ancestors(&range.start))
                            .chain(missing.iterate_range(range)),
                    ),
                };
                versions
                    .extend(selected.take(limit).map(|(name, register)| (name.clone(), register.version)));
            }
        }
        versions
    }

    /// Returns the selected transactions that a replying seat had voted for when it replied.
    fn collect_undecided_transactions(
        &self,
        selectors: &[Selector],
        sequences: &[Option<Sequence>; SEAT_COUNT],
    ) -> Vec<Arc<Transaction>> {
        if self.pending.by_id.is_empty() {
            return Vec::new();
        }
        let mut ids = SmallVec::<[TransactionId; 4]>::new();
        for selector in selectors {
            match selector {
                Selector::Name(name) => ids.extend(self.pending.ids_by_name.find_overlapping([name])),
                Selector::Prefix(prefix) => ids.extend(self.pending.ids_by_name.iterate_prefix(prefix)),
                Selector::Range(range) => ids.extend(self.pending.ids_by_name.iterate_range(range)),
            }
        }
        ids.sort_unstable();
        ids.dedup();
        let undecided = ids.iter().map(|id| &self.pending.by_id[id]).filter(|pending| {
            (0..SEAT_COUNT).any(|seat| {
                let is_own = Some(seat) == self.own_seat;
                let vote_sequence =
                    if is_own { pending.get_vote_sequence() } else { pending.reported_sequences[seat] };
                vote_sequence.zip(sequences[seat]).is_some_and(|(voted, replied)| voted <= replied)
            })
        });
        undecided.map(|pending| pending.transaction.clone()).collect()
    }

    fn release_blocked_reads(&mut self) {
        let (registers, pending) = (&self.committed.registers, &self.pending);
        let is_superseded = |transaction: &mut Arc<Transaction>| {
            !pending.by_id.contains_key(&transaction.id)
                && transaction.get_status(registers) == Status::Superseded
        };
        let released = self.reads.blocked.extract_if(.., |blocked| {
            while blocked
                .versions
                .pop_if(|(name, version)| registers.get_version(name.as_str()) >= *version)
                .is_some()
            {}
            while blocked.versions.is_empty() && blocked.transactions.pop_if(is_superseded).is_some() {}
            blocked.versions.is_empty() && blocked.transactions.is_empty()
        });
        for blocked in released.collect::<Vec<_>>() {
            self.finish_read(blocked.read, Ok(()));
        }
        if self.reads.blocked.is_empty() {
            self.reads.blocked_check_at = None;
        }
    }

    /// Accounts for a step of `weight` that every replica runs. It lasts beyond `now`, and a peer may begin it later.
    pub(crate) fn postpone_read_timeouts(&mut self, weight: usize) {
        if weight > MAX_SMALL_WEIGHT {
            self.reads.delayed_at = self.reads.delayed_at.max(self.now + self.get_size_allowance(weight) / 4);
        }
    }

    pub(crate) fn expire_reads(&mut self) {
        let now = self.now;
        if self.reads.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            let has_majority = self.get_quorum_round_trip().is_some();
            let (settings, delayed_at) = (&self.settings, self.reads.delayed_at);
            let is_expired = |read: &mut Read<_>| match has_majority {
                true => read.compute_deadline(settings, delayed_at) <= now,
                false => read.started_at + settings.no_majority_timeout <= now,
            };
            let expired =
                self.reads.barriers.iter_mut().flat_map(|barrier| barrier.reads.extract_if(.., is_expired));
            for read in expired.collect::<Vec<_>>() {
                self.finish_read(read, Err(ReadError::NoQuorum));
            }
            self.reads.barriers.retain(|barrier| !barrier.reads.is_empty());
            self.retry_barrier();
        }
        if self.reads.blocked_check_at.take_if(|check_at| *check_at <= now).is_some() {
            self.check_blocked_reads();
        }
    }

    /// Fails the blocked reads that cannot wait longer, and works toward the release of the others.
    fn check_blocked_reads(&mut self) {
        let interval = self.add_round_trips(self.settings.lag_timeout, 2);
        let is_lagging = self.is_lagging();
        let delayed_at = self.get_quorum_round_trip().map_or(Timestamp::ZERO, |_| self.reads.delayed_at);
        for mut blocked in std::mem::take(&mut self.reads.blocked) {
            if blocked.check_at <= self.now {
                if is_lagging && blocked.read.fails_while_lagging() {
                    self.finish_read(blocked.read, Err(ReadError::Lagging));
                    continue;
                }
                if blocked.read.compute_deadline(&self.settings, delayed_at) <= self.now {
                    let error =
                        if blocked.versions.is_empty() { ReadError::Undecided } else { ReadError::Lagging };
                    self.finish_read(blocked.read, Err(error));
                    continue;
                }
                blocked.check_at = self.now + interval;
                self.request_changes();
                // A merge that lacked space may have become urgent.
                self.schedule_catch_up();
                for transaction in &blocked.transactions {
                    self.settle_transaction(transaction, self.settings.settle_timeout);
                }
            }
            // Checks are at least a quarter of the interval apart, so that each handles many reads.
            lower_deadline(&mut self.reads.blocked_check_at, blocked.check_at.max(self.now + interval / 4));
            self.reads.blocked.push(blocked);
        }
    }
}

impl<T> Read<T> {
    fn compute_deadline(&self, settings: &Settings, delayed_at: Timestamp) -> Timestamp {
        delayed_at.clamp(self.started_at, self.started_at + settings.max_read_delay)
            + settings.request_timeout
    }

    fn fails_while_lagging(&self) -> bool {
        matches!(self.waiter, Waiter::Caller { waits_while_lagging: false, .. })
    }
}
