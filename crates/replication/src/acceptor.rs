//! The acceptor role: promises and votes.

use std::time::Duration;

use refquorum_types::{LogPosition, NodeId, RefName};

use crate::message::Promise;
use crate::pending::OpenAccept;
use crate::replica::{Nodes, UnsyncedMessage};
use crate::{Ballot, Host, MAX_SMALL_WEIGHT, Message, Priority, Record, Replica, TransactionId, Vote};

impl<H: Host> Replica<H> {
    pub(crate) fn handle_prepare(
        &mut self,
        seat: usize,
        ballot: Ballot,
        names: &[RefName],
        priority: Priority,
        protection: Duration,
    ) {
        let coordinator = self.group.seats[seat].node;
        self.host.get_ballot_clock().observe_round(ballot.round);
        let is_large_repository = self.committed.get_weight() > MAX_SMALL_WEIGHT;
        self.catch_up.peers[seat].has_large_proposal |=
            priority == Priority::Exclusive && is_large_repository;
        if !self.promises.allows_prepare(names, ballot, priority, self.now) {
            self.promises.contest_reservations(names, self.now);
            if self.promises.has_exclusive_promise(names) {
                self.check_exclusive_protections(names);
            }
            // The peers' updates can exceed the round of each Prepare that takes longer to arrive than a heartbeat.
            for name in names.iter().filter(|_| priority == Priority::Exclusive) {
                self.promises.protect_next_prepare(
                    name,
                    ballot,
                    coordinator,
                    self.now + protection,
                    self.now,
                );
            }
            return self.send_refusal(coordinator, ballot, None);
        }
        let votes = self.pending.collect_overlapping_votes(names);
        if priority == Priority::Speculative && !votes.is_empty() {
            return self.send_refusal(coordinator, ballot, None);
        }
        for vote in &votes {
            let pending = self.pending.get_or_insert(&vote.transaction, self.now);
            pending.attempted_at = self.now;
            self.catch_up.peers[seat].has_large_proposal |= pending.weight > MAX_SMALL_WEIGHT;
        }
        for name in names {
            self.promises.raise_promise(name, ballot, priority, self.now + protection, self.now);
            if priority == Priority::Exclusive {
                self.promises.set_coordinator(name, coordinator);
            }
        }
        let overlapping = names.iter().flat_map(|name| self.committed.registers.iterate_overlapping(name));
        let versions =
            overlapping.map(|(name, register)| (name.clone(), register.version, register.transaction));
        let promise = Promise { ballot, versions: versions.collect(), votes };
        self.postpone_read_timeouts(promise.versions.len());
        let ceiling_position = self.raise_ceiling(ballot);
        self.send_when_durable(ceiling_position, coordinator, Message::Promise(promise));
    }

    /// Ends the protections of `names` whose coordinator is unresponsive, or has lost its large proposal in a restart.
    pub(crate) fn check_exclusive_protections(&mut self, names: &[RefName]) {
        let is_large_repository = self.committed.get_weight() > MAX_SMALL_WEIGHT;
        let is_active = |seat: &usize| !is_large_repository || self.catch_up.peers[*seat].has_large_proposal;
        let active_seats = self.list_responsive_peers().into_iter().map(|(_, seat)| seat).filter(is_active);
        let active_nodes: Nodes =
            active_seats.chain(self.own_seat).map(|seat| self.group.seats[seat].node).collect();
        if self.promises.end_abandoned_protections(names, self.now, |node| !active_nodes.contains(&node))
            && is_large_repository
        {
            self.request_changes();
        }
    }

    /// Queues the Accept. [`Self::advance_transaction`] answers it once the transaction is ready and its
    /// objects are present.
    pub(crate) fn handle_accept(&mut self, seat: usize, vote: Vote, broadcast: bool, is_relayed: bool) {
        let Vote { ballot, transaction, accept_time } = vote;
        self.host.get_ballot_clock().observe_round(ballot.round);
        self.catch_up.peers[seat].has_near_majority = !broadcast;
        let is_chosen = self.is_chosen(transaction.id, ballot);
        let pending = self.pending.get_or_insert(&transaction, self.now);
        self.catch_up.peers[seat].has_large_proposal |= pending.weight > MAX_SMALL_WEIGHT;
        pending.attempted_at = self.now;
        pending.is_committed |= is_chosen;
        pending.has_original_accept |= !is_relayed;
        if self.now >= pending.first_seen_at + self.settings.attempt_timeout {
            pending.stalled_at = Some(self.now);
        }
        pending.accept_time = pending.accept_time.max(accept_time);
        if pending.open_accept.is_none_or(|other| other.ballot <= ballot) {
            pending.open_accept =
                Some(OpenAccept { ballot, coordinator: self.group.seats[seat].node, broadcast, accept_time });
        }
        self.woken_transactions.insert(transaction.id);
    }

    /// Answers the Accept of a transaction that is ready and whose objects are present.
    pub(crate) fn answer_accept(&mut self, accept: OpenAccept, vote: Vote) {
        let (ballot, id) = (vote.ballot, vote.transaction.id);
        if !self.promises.allows_ballot(vote.transaction.iterate_names(), ballot) {
            return self.send_refusal(accept.coordinator, ballot, Some(id));
        }
        if accept.accept_time.is_some_and(|time| !self.host.allows_accept_time(time)) {
            return self.send_refusal(accept.coordinator, ballot, Some(id));
        }
        for name in vote.transaction.iterate_names() {
            self.promises.raise_promise(name, ballot, Priority::Speculative, self.now, self.now);
        }
        // The ceiling precedes the vote in the log, so the vote's sync covers it.
        self.raise_ceiling(ballot);
        self.store_vote(vote);
        let nodes =
            if accept.broadcast { self.list_nodes() } else { Nodes::from_slice(&[accept.coordinator]) };
        let message = Message::Accepted { ballot, transaction: id };
        self.unlogged_messages.push(UnsyncedMessage { nodes, epoch: self.group.epoch, message });
    }

    /// Records `vote` in place of the votes that conflict with it.
    pub(crate) fn store_vote(&mut self, vote: Vote) {
        let id = vote.transaction.id;
        for other_id in self.pending.ids_by_name.find_overlapping(vote.transaction.iterate_names()) {
            if other_id != id {
                self.discard_vote(other_id);
            }
        }
        let sequence = Self::advance_sequence(&mut self.host, &mut self.latest_sequence);
        self.pending.set_vote(&vote, sequence, self.now);
        self.records.push(Record::Vote { transaction: id, vote: Some(vote) });
    }

    pub(crate) fn discard_vote(&mut self, id: TransactionId) {
        if self.pending.remove_vote(id) {
            self.records.push(Record::Vote { transaction: id, vote: None });
        }
    }

    pub(crate) fn send_refusal(
        &mut self,
        coordinator: NodeId,
        ballot: Ballot,
        transaction: Option<TransactionId>,
    ) {
        let (round, floor) = (self.host.get_ballot_clock().get_round(), self.promises.get_floor());
        self.send_message(&[coordinator], Message::Refusal { ballot, transaction, round, floor });
    }

    fn raise_ceiling(&self, ballot: Ballot) -> LogPosition {
        self.host
            .get_ballot_clock()
            .raise_ceiling(ballot.round, |ceiling| self.host.append_ballot_ceiling(ceiling))
    }
}
