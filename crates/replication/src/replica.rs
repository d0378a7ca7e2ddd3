//! The state of one replica, and the entry points that dispatch events to its roles.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_types::{Epoch, Group, LogPosition, NodeId, ObjectId, QUORUM_SIZE, SEAT_COUNT, Seat};
use smallvec::SmallVec;

use crate::catch_up::CatchUp;
use crate::committed::Committed;
use crate::endorsement::Endorsements;
use crate::held_ballots::HeldBallots;
use crate::learner::Tally;
use crate::outcome::RecentCommits;
use crate::pending::PendingTable;
use crate::promises::Promises;
use crate::proposal::Proposals;
use crate::reader::Reads;
use crate::silent_coordinator::SentVotes;
use crate::verification::Verifications;
use crate::{
    Ballot, Divergence, Host, Message, Record, Registers, Sequence, Settings, StoredState, Timestamp,
    TransactionId,
};

pub(crate) type Nodes = SmallVec<[NodeId; SEAT_COUNT]>;

/// A message that is sent once the log is durable up to some position.
pub(crate) struct UnsyncedMessage {
    pub nodes: Nodes,
    pub epoch: Epoch,
    pub message: Message,
}

/// One repository on one node.
pub struct Replica<H: Host> {
    pub(crate) host: H,
    pub(crate) settings: Arc<Settings>,
    /// The time at which the current step began.
    pub(crate) now: Timestamp,
    /// The seats as of the last step in which this node voted.
    pub(crate) group: Group,
    /// This node's seat, or `None` while it does not vote.
    pub(crate) own_seat: Option<usize>,

    pub(crate) committed: Committed,
    /// While this is set, the replica refuses every request.
    pub(crate) divergence: Option<Divergence>,
    pub(crate) pending: PendingTable,
    pub(crate) recent_commits: RecentCommits,
    pub(crate) promises: Promises,
    pub(crate) sent_votes: [SentVotes; SEAT_COUNT],
    pub(crate) tallies: BTreeMap<(TransactionId, Ballot), Tally>,
    pub(crate) proposals: Proposals<H::UpdateToken>,
    pub(crate) held_ballots: HeldBallots,
    pub(crate) endorsements: Endorsements<H::Reservation>,
    pub(crate) reads: Reads<H::ReadToken>,
    pub(crate) catch_up: CatchUp,
    pub(crate) verifications: Verifications,
    pub(crate) maintenance_at: Option<Timestamp>,
    /// Set if the size limit has rejected an update since the last maintenance that found no vacuum necessary.
    pub(crate) has_rejected_growth: bool,
    /// At least the sequence of every register and vote.
    pub(crate) latest_sequence: Sequence,

    // Work that the current step still has to do.
    pub(crate) local_messages: VecDeque<Message>,
    pub(crate) woken_transactions: BTreeSet<TransactionId>,
    pub(crate) records: Vec<Record>,
    pub(crate) have_registers_changed: bool,
    /// Messages that depend on `records`.
    pub(crate) unlogged_messages: Vec<UnsyncedMessage>,

    unsynced_messages: Vec<(LogPosition, UnsyncedMessage)>,
    last_position: LogPosition,
}

impl<H: Host> Replica<H> {
    /// Loads a replica. After [`Self::prepare_unload`], `stored` must include every record that was appended.
    pub fn new(mut host: H, settings: Arc<Settings>, stored: StoredState) -> Self {
        let now = host.get_time();
        let mut pending = PendingTable::new(host.get_ballot_clock().get_proposer());
        for vote in &stored.votes {
            pending.set_vote(vote, host.allocate_sequence(), now);
        }
        let latest_sequence = host.allocate_sequence();
        let vacant_seat = Seat { node: host.get_node_id(), since_epoch: Epoch::default() };
        Self {
            settings,
            now,
            group: Group { epoch: Epoch::default(), seats: [vacant_seat; SEAT_COUNT] },
            own_seat: None,
            committed: Committed::new(stored.registers),
            divergence: stored.divergence,
            pending,
            recent_commits: RecentCommits::default(),
            promises: Promises::new(host.get_ballot_clock().get_floor()),
            sent_votes: Default::default(),
            tallies: BTreeMap::new(),
            proposals: Proposals::default(),
            held_ballots: HeldBallots::default(),
            endorsements: Endorsements::default(),
            reads: Reads::default(),
            catch_up: CatchUp::new(stored.cursors, latest_sequence),
            verifications: Verifications::default(),
            maintenance_at: None,
            has_rejected_growth: false,
            latest_sequence,
            local_messages: VecDeque::new(),
            woken_transactions: BTreeSet::new(),
            records: Vec::new(),
            have_registers_changed: false,
            unlogged_messages: Vec::new(),
            unsynced_messages: Vec::new(),
            last_position: LogPosition::default(),
            host,
        }
    }

    /// Prepares to drop a replica for which [`Self::has_requests`] is false. No other call may follow.
    pub fn prepare_unload(&mut self) {
        let floor = self.promises.forget_promises(Timestamp::MAX);
        self.host.get_ballot_clock().raise_floor(floor);
    }

    /// Returns whether a caller waits for a read or an update, or the host owes a callback.
    pub fn has_requests(&self) -> bool {
        !self.reads.is_empty()
            || self.proposals.has_updates()
            || self.catch_up.is_fetching()
            || self.verifications.is_running()
            || !self.endorsements.storing_ids.is_empty()
            || !self.unsynced_messages.is_empty()
    }

    pub fn get_host_mut(&mut self) -> &mut H {
        &mut self.host
    }

    /// Returns the local registers, which may be older than an acknowledged update.
    pub fn get_registers(&self) -> &Registers {
        &self.committed.registers
    }

    pub fn get_digest(&self) -> u128 {
        self.committed.statistics.digest
    }

    /// Returns the position of the last record that this replica appended.
    pub fn get_last_position(&self) -> LogPosition {
        self.last_position
    }

    /// Returns whether this replica has voted for a transaction that its registers have not superseded.
    pub fn has_votes(&self) -> bool {
        self.pending.has_votes()
    }

    /// Returns the objects of this replica's votes. They and the registers are the roots of a collection.
    pub fn collect_vote_oids(&self) -> Vec<ObjectId> {
        self.pending.collect_all_votes().iter().flat_map(|vote| vote.transaction.collect_oids()).collect()
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let deadlines =
            [self.proposals.get_next_deadline(), self.reads.get_next_deadline(), self.catch_up.check_at];
        deadlines
            .into_iter()
            .chain([self.endorsements.get_next_deadline(), self.maintenance_at])
            .flatten()
            .min()
    }

    /// Handles a message that `sender` sent in `epoch`. Messages of other epochs are ignored.
    pub fn handle_message(&mut self, sender: NodeId, epoch: Epoch, message: Message) {
        self.run_step(|replica| {
            if replica.own_seat.is_some()
                && epoch == replica.group.epoch
                && let Some(seat) = replica.group.find_seat(sender)
            {
                replica.dispatch_message(seat, message);
            }
        });
    }

    /// Sends the messages whose records have become durable.
    pub fn handle_sync(&mut self) {
        self.run_step(|replica| {
            let durable_position = replica.host.get_durable_position();
            let synced =
                replica.unsynced_messages.extract_if(.., |(position, _)| *position <= durable_position);
            for (_, unsynced) in synced.collect::<Vec<_>>() {
                if replica.own_seat.is_some() && unsynced.epoch == replica.group.epoch {
                    replica.record_sent_vote(&unsynced.nodes, &unsynced.message);
                    replica.send_message(&unsynced.nodes, unsynced.message);
                }
            }
        });
    }

    /// Handles the deadlines that have passed. It may be called at any time.
    pub fn handle_timeout(&mut self) {
        self.run_step(|replica| {
            replica.expire_proposals();
            replica.send_due_confirmations();
            replica.expire_reads();
            replica.check_catch_up();
            replica.run_maintenance();
        });
    }

    /// Runs `action` and everything that follows from it, then logs all changes as one atomic batch.
    pub(crate) fn run_step<T>(&mut self, action: impl FnOnce(&mut Self) -> T) -> T {
        self.now = self.host.get_time();
        if self.pending.large_weight > 0 {
            self.reads.delayed_at = self.reads.delayed_at.max(self.now);
        }
        self.refresh_group();
        let result = action(self);
        self.broadcast_overdue_votes();
        loop {
            if let Some(id) = self.woken_transactions.pop_first() {
                self.advance_transaction(id);
            } else if let Some(message) = self.local_messages.pop_front() {
                let own_seat = self.own_seat.expect("only a voter sends messages");
                self.dispatch_message(own_seat, message);
            } else if let Some(id) = self.proposals.woken_ids.pop_first() {
                self.advance_proposal(id);
            } else if !self.advance_catch_up() && !self.advance_reads() {
                break;
            }
        }
        self.flush_records();
        self.schedule_maintenance();
        result
    }

    fn dispatch_message(&mut self, seat: usize, message: Message) {
        self.sent_votes[seat].silent_since = self.now;
        // A peer that is loading stays overdue.
        let is_answer = !matches!(message, Message::Loading);
        let unanswered_since = self.catch_up.peers[seat].unanswered_since.take_if(|_| is_answer);
        if unanswered_since.is_some_and(|since| self.now >= since + self.settings.attempt_timeout) {
            // The peer may have restarted, or have promised ballots in a partition, and then refuses the held ones.
            self.held_ballots.discard_rounds(self.host.get_ballot_clock().get_round());
        }
        if self.refuse_while_diverged(seat, &message) {
            return;
        }
        match message {
            Message::Diverged(divergence) => self.record_divergence(divergence),
            Message::Prepare { ballot, names, priority, protection } => {
                self.handle_prepare(seat, ballot, &names, priority, protection);
            }
            Message::Promise(promise) => self.handle_promise(seat, promise),
            Message::Accept { vote, broadcast, is_relayed } => {
                self.confirm_transaction(vote.transaction.id);
                self.handle_accept(seat, vote, broadcast, is_relayed)
            }
            Message::Unconfirmed(message) => self.handle_unconfirmed(seat, *message),
            Message::Endorsements(ids) => ids.into_iter().for_each(|id| self.count_endorsement(seat, id)),
            Message::Objection { transaction } => self.handle_objection(seat, transaction),
            Message::Confirmation { transaction } => self.confirm_transaction(transaction),
            Message::Accepted { ballot, transaction } => self.handle_accepted(seat, ballot, transaction),
            Message::Refusal { ballot, transaction, round, floor } => {
                self.held_ballots.discard_rounds(floor);
                self.handle_refusal(seat, ballot, transaction, round)
            }
            Message::Delegate { delegate, transaction } => {
                self.verifications.mark_verified(transaction.id);
                self.handle_delegation(delegate, transaction)
            }
            Message::Commit { transaction } => self.mark_committed(transaction),
            Message::OutcomeQuery { proposal, transaction } => {
                self.handle_outcome_query(seat, proposal, &transaction)
            }
            Message::Outcome { proposal, transaction, is_committed } => {
                self.handle_outcome(proposal, transaction, is_committed)
            }
            Message::Barrier(request) => self.handle_barrier(seat, request),
            Message::BarrierReply(reply) => self.handle_barrier_reply(seat, reply),
            Message::Loading => self.reads.delayed_at = self.reads.delayed_at.max(self.now),
            Message::Release { proposer, names } => {
                names.iter().for_each(|name| self.promises.end_protection(name, proposer));
            }
        }
    }

    /// Adopts a change of the seats. A quorum counts replies of one epoch, so every attempt starts again.
    fn refresh_group(&mut self) {
        let group = self.host.get_group();
        let own_seat = group.and_then(|group| group.find_seat(self.host.get_node_id()));
        let group = group.unwrap_or(self.group);
        if own_seat == self.own_seat && group.epoch == self.group.epoch {
            return;
        }
        if self
            .own_seat
            .is_some_and(|seat| own_seat != Some(seat) || group.seats[seat] != self.group.seats[seat])
        {
            self.discard_occupancy_state();
        }
        (self.group, self.own_seat) = (group, own_seat);
        self.held_ballots = HeldBallots::default();
        self.tallies.clear();
        self.sent_votes = Default::default();
        self.endorsements.discard_epoch_state();
        for pending in self.pending.by_id.values_mut() {
            pending.open_accept = None;
        }
        self.reset_changed_seats();
        self.restart_proposals();
        self.restart_reads();
    }

    fn flush_records(&mut self) {
        if self.records.is_empty() {
            assert!(self.unlogged_messages.is_empty(), "a vote has no log record");
            return;
        }
        let digest = std::mem::take(&mut self.have_registers_changed).then(|| self.get_digest());
        self.last_position = self.host.append_records(std::mem::take(&mut self.records), digest);
        if !self.unlogged_messages.is_empty() {
            self.unsynced_messages
                .extend(self.unlogged_messages.drain(..).map(|message| (self.last_position, message)));
            self.host.request_sync(self.last_position);
        }
    }

    pub(crate) fn allocate_transaction_id(&mut self) -> TransactionId {
        let proposer = self.host.get_ballot_clock().get_proposer();
        TransactionId { proposer, counter: self.host.allocate_sequence().counter }
    }

    /// Returns the sequence of a new change. Peers would never receive a change below their cursors.
    pub(crate) fn advance_sequence(host: &mut H, latest_sequence: &mut Sequence) -> Sequence {
        let sequence = host.allocate_sequence();
        assert!(sequence > *latest_sequence, "{sequence:?} does not exceed {latest_sequence:?}");
        *latest_sequence = sequence;
        sequence
    }

    pub(crate) fn send_message(&mut self, nodes: &[NodeId], message: Message) {
        self.send_with_attachment(nodes, message, Bytes::new());
    }

    pub(crate) fn send_with_attachment(&mut self, nodes: &[NodeId], message: Message, attachment: Bytes) {
        let own_id = self.host.get_node_id();
        let peers: Nodes = nodes.iter().copied().filter(|node| *node != own_id).collect();
        if peers.is_empty() {
            self.local_messages.extend((!nodes.is_empty()).then_some(message));
            return;
        }
        if peers.len() < nodes.len() {
            self.local_messages.push_back(message.clone());
        }
        self.host.send_message(&peers, self.group.epoch, message, attachment);
    }

    pub(crate) fn send_when_durable(&mut self, position: LogPosition, node: NodeId, message: Message) {
        if position <= self.host.get_durable_position() {
            self.send_message(&[node], message);
        } else {
            let nodes = Nodes::from_slice(&[node]);
            self.unsynced_messages
                .push((position, UnsyncedMessage { nodes, epoch: self.group.epoch, message }));
            self.host.request_sync(position);
        }
    }

    pub(crate) fn list_nodes(&self) -> Nodes {
        self.group.seats.iter().map(|seat| seat.node).collect()
    }

    pub(crate) fn list_peers(&self) -> Nodes {
        self.iterate_peer_seats().map(|seat| self.group.seats[seat].node).collect()
    }

    pub(crate) fn iterate_peer_seats(&self) -> impl Iterator<Item = usize> + use<H> {
        let own_seat = self.own_seat;
        (0..SEAT_COUNT).filter(move |seat| own_seat.is_some_and(|own_seat| own_seat != *seat))
    }

    /// Returns the round trips and seats of the responsive peers, nearest first. The host takes a second to
    /// notice a failure, so a peer whose reply is overdue counts as farther than all others until it sends a message.
    pub(crate) fn list_responsive_peers(&self) -> SmallVec<[(Duration, usize); SEAT_COUNT]> {
        let get_round_trip =
            |seat: usize| Some((self.host.get_round_trip(self.group.seats[seat].node)?, seat));
        let mut peers: SmallVec<[_; SEAT_COUNT]> =
            self.iterate_peer_seats().filter_map(get_round_trip).collect();
        let max_round_trip = peers.iter().map(|(round_trip, _)| *round_trip).max().unwrap_or_default();
        for (round_trip, seat) in &mut peers {
            if self.is_overdue(*seat, *round_trip) {
                *round_trip += max_round_trip;
            }
        }
        peers.sort_unstable();
        peers
    }

    /// Returns whether the peer in `seat` has sent nothing since a barrier that it should have answered.
    pub(crate) fn is_overdue(&self, seat: usize, round_trip: Duration) -> bool {
        let timeout = self.settings.barrier_hedge_delay + 2 * (round_trip + self.host.get_write_delay());
        self.catch_up.peers[seat].unanswered_since.is_some_and(|since| self.now >= since + timeout)
    }

    /// Returns the round trip to the peer that completes the nearest majority, if one is responsive.
    pub(crate) fn get_quorum_round_trip(&self) -> Option<Duration> {
        self.list_responsive_peers().get(QUORUM_SIZE - 2).map(|(round_trip, _)| *round_trip)
    }

    /// Returns whether a request that started at `started_at` should be refused before its deadline.
    pub(crate) fn has_waited_without_majority(&self, started_at: Timestamp) -> bool {
        self.now >= started_at + self.settings.no_majority_timeout && self.get_quorum_round_trip().is_none()
    }

    /// Returns `base` plus `round_trip_count` quorum round trips.
    pub(crate) fn add_round_trips(&self, base: Duration, round_trip_count: u32) -> Duration {
        base + (self.get_quorum_round_trip().unwrap_or_default() + self.host.get_write_delay())
            * round_trip_count
    }

    pub(crate) fn get_request_timeout(&self, weight: usize) -> Duration {
        self.settings.request_timeout + 4 * self.get_size_allowance(weight)
    }

    /// Returns the time that work of `weight` may add to a timeout.
    pub(crate) fn get_size_allowance(&self, weight: usize) -> Duration {
        self.settings.timeout_per_register * u32::try_from(weight).unwrap_or(u32::MAX)
    }
}

/// Moves `deadline` to `time` if that is earlier.
pub(crate) fn lower_deadline(deadline: &mut Option<Timestamp>, time: Timestamp) {
    *deadline = Some(deadline.map_or(time, |deadline| deadline.min(time)));
}
