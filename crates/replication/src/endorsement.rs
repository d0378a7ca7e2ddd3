//! Endorsements, which replace the barrier before an update.
//!
//! The Accept or Delegate of an update with [`UpdateRequest::conditions`](crate::UpdateRequest::conditions) waits in
//! each replica's memory until its transaction is confirmed: three seats of one epoch have endorsed it, or a message
//! implies that another replica has counted three. To the other roles, that wait is a delay or loss of the message.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use refquorum_types::{QUORUM_SIZE, SEAT_COUNT};

use crate::learner::SeatSet;
use crate::proposal::{Goal, ProposalId};
use crate::proposer::{HostProposal, Progress};
use crate::{
    Host, Message, Replica, Submission, Timestamp, TransactionId, Unconfirmed, UpdateOutcome, UpdateRequest,
};

/// The latest message of a transaction that is not confirmed.
struct WaitingMessage<R> {
    sender_seat: usize,
    message: Unconfirmed,
    reservation: R,
    received_at: Timestamp,
    /// Set on the coordinator, which alone receives objections.
    proposal: Option<ProposalId>,
    objectors: SeatSet,
}

pub(crate) struct Endorsements<R> {
    waiting_messages: BTreeMap<TransactionId, Box<WaitingMessage<R>>>,
    /// The endorsers in the current epoch, and the time of the first. They can precede the waiting message.
    endorsers: BTreeMap<TransactionId, (SeatSet, Timestamp)>,
    /// The transactions for which [`Host::store_attachment`] is in progress.
    pub storing_ids: BTreeSet<TransactionId>,
    /// When each confirmed proposal sends [`Message::Confirmation`], unless it has ended.
    confirmation_deadlines: VecDeque<(Timestamp, ProposalId)>,
}

impl<R> Default for Endorsements<R> {
    fn default() -> Self {
        Self {
            waiting_messages: BTreeMap::new(),
            endorsers: BTreeMap::new(),
            storing_ids: BTreeSet::new(),
            confirmation_deadlines: VecDeque::new(),
        }
    }
}

impl<R> Endorsements<R> {
    pub fn is_empty(&self) -> bool {
        self.waiting_messages.is_empty() && self.endorsers.is_empty()
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.confirmation_deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub fn discard_epoch_state(&mut self) {
        self.waiting_messages.clear();
        self.endorsers.clear();
    }
}

impl<H: Host> Replica<H> {
    /// Continues a transaction after [`Host::store_attachment`]. If the host has dropped the attachment unread, its Accept
    /// counts as lost too.
    pub fn handle_store_end(&mut self, id: TransactionId, is_dropped: bool) {
        self.run_step(|replica| {
            replica.endorsements.storing_ids.remove(&id);
            if !is_dropped {
                replica.verifications.mark_verified(id);
            } else if let Some(pending) = replica.pending.by_id.get_mut(&id) {
                pending.open_accept = None;
            }
            replica.woken_transactions.insert(id);
        });
    }

    /// Sends the proposal's own transaction to all replicas, as [`Message::Unconfirmed`] if it needs endorsements.
    pub(crate) fn submit_transaction(
        &mut self,
        proposal: &mut HostProposal<H>,
        submission: Submission,
    ) -> Progress {
        let transaction = submission.get_transaction().clone();
        let is_confirmed = proposal.confirmed_id == Some(transaction.id);
        match proposal.get_request() {
            Some(UpdateRequest { conditions: Some(conditions), guard, attachment, .. }) if !is_confirmed => {
                let guard_name = guard.as_ref().map(|guard| guard.name.clone());
                let (conditions, attachment) = (conditions.clone(), attachment.clone());
                let message = Unconfirmed { submission, guard_name, conditions, attachment };
                if !self.send_unconfirmed(message, proposal.id) {
                    return withdraw_proposal::<H>(proposal);
                }
            }
            request => self.send_confirmed(submission, request),
        }
        if proposal.transaction.replace(transaction).is_none() {
            proposal.proposed_at = self.now;
        }
        None
    }

    /// Sends a submission that needs no endorsements. Without the `request` of its transaction, it is relayed.
    pub(crate) fn send_confirmed(&mut self, submission: Submission, request: Option<&UpdateRequest>) {
        // The coordinator of an endorsed update may have discarded its waiting message with the attachment.
        let is_stored = request.is_some_and(|request| request.conditions.is_none());
        self.local_messages.push_back(submission.clone().into_message(!is_stored));
        let attachment = request.map(|request| request.attachment.clone()).unwrap_or_default();
        self.send_with_attachment(&self.list_peers(), submission.into_message(request.is_none()), attachment);
    }

    /// Returns false, and sends nothing, unless this replica endorses `message`.
    fn send_unconfirmed(&mut self, message: Unconfirmed, proposal: ProposalId) -> bool {
        let own_seat = self.own_seat.expect("only a voter proposes");
        let Some(mut reservation) = self.host.reserve_memory(&message) else { return false };
        if !self.can_endorse(&message, &mut reservation) {
            return false;
        }
        let (id, attachment) = (message.submission.get_transaction().id, message.attachment.clone());
        self.send_with_attachment(
            &self.list_peers(),
            Message::Unconfirmed(Box::new(message.clone())),
            attachment,
        );
        self.insert_waiting_message(own_seat, message, reservation, Some(proposal));
        self.count_endorsement(own_seat, id);
        true
    }

    pub(crate) fn handle_unconfirmed(&mut self, seat: usize, message: Unconfirmed) {
        let (id, mut is_endorsed) = (message.submission.get_transaction().id, false);
        // An objector keeps the message too, because its vote counts once three other seats have endorsed.
        if let Some(mut reservation) = self.host.reserve_memory(&message) {
            is_endorsed = self.can_endorse(&message, &mut reservation);
            self.insert_waiting_message(seat, message, reservation, None);
        }
        match is_endorsed {
            true => self.send_message(&self.list_nodes(), Message::Endorsements(vec![id])),
            false => {
                self.send_message(&[self.group.seats[seat].node], Message::Objection { transaction: id })
            }
        }
        self.count_endorsement(seat, id);
    }

    /// A committed write of the guard is applied or voted for on three seats, so at most two pass this check.
    fn can_endorse(&mut self, message: &Unconfirmed, reservation: &mut H::Reservation) -> bool {
        let is_guard_current = message.guard_name.as_ref().is_none_or(|name| {
            let read_version = message.submission.get_transaction().get_read_version(name);
            let is_newer = self.committed.registers.get_version(name.as_str()) > read_version;
            !is_newer && !self.pending.has_vote_for_name(name)
        });
        is_guard_current && self.host.check_conditions(reservation)
    }

    fn insert_waiting_message(
        &mut self,
        sender_seat: usize,
        message: Unconfirmed,
        reservation: H::Reservation,
        proposal: Option<ProposalId>,
    ) {
        let (id, objectors) = (message.submission.get_transaction().id, SeatSet::default());
        let waiting =
            WaitingMessage { sender_seat, message, reservation, received_at: self.now, proposal, objectors };
        self.endorsements.waiting_messages.insert(id, Box::new(waiting));
    }

    pub(crate) fn count_endorsement(&mut self, seat: usize, id: TransactionId) {
        let (endorsers, _) = self.endorsements.endorsers.entry(id).or_insert((SeatSet::default(), self.now));
        endorsers.insert_seat(seat);
        if endorsers.count_seats() >= QUORUM_SIZE {
            self.confirm_transaction(id);
        }
    }

    /// Delivers the waiting message of a transaction that three seats have endorsed, and stores its attachment.
    pub(crate) fn confirm_transaction(&mut self, id: TransactionId) {
        let Some(waiting) = self.endorsements.waiting_messages.remove(&id) else { return };
        let WaitingMessage { sender_seat, message, reservation, proposal, .. } = *waiting;
        let deadline =
            proposal.map(|_| self.now + self.add_round_trips(self.settings.barrier_hedge_delay, 1));
        if let Some((proposal, deadline)) =
            proposal.and_then(|id| self.proposals.by_id.get_mut(&id)).zip(deadline)
        {
            proposal.confirmed_id = Some(id);
            self.endorsements.confirmation_deadlines.push_back((deadline, proposal.id));
        }
        if !message.attachment.is_empty() {
            self.endorsements.storing_ids.insert(id);
            self.host.store_attachment(id, message.attachment, reservation);
        }
        match message.submission {
            // The Accept counts as relayed until its attachment is stored.
            Submission::Accept { vote, broadcast } => self.handle_accept(sender_seat, vote, broadcast, true),
            Submission::Delegate { delegate, transaction } => self.handle_delegation(delegate, transaction),
        }
    }

    /// Withdraws the transaction once the seats that have neither objected nor failed are no majority.
    pub(crate) fn handle_objection(&mut self, seat: usize, id: TransactionId) {
        let peers = self.list_responsive_peers();
        let Some(waiting) = self.endorsements.waiting_messages.get_mut(&id) else { return };
        waiting.objectors.insert_seat(seat);
        let candidate_count =
            1 + peers.iter().filter(|(_, seat)| !waiting.objectors.contains_seat(*seat)).count();
        if let Some(proposal) = waiting.proposal.filter(|_| candidate_count < QUORUM_SIZE) {
            self.modify_proposal(proposal, Self::withdraw_after_objection);
        }
    }

    /// Ends a proposal whose undecided transaction has an objection and is not confirmed.
    pub(crate) fn withdraw_after_objection(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        let transaction = proposal.transaction.as_ref().filter(|_| proposal.resolution.is_none())?;
        let waiting = self.endorsements.waiting_messages.get(&transaction.id)?;
        if waiting.objectors.count_seats() > 0 { withdraw_proposal::<H>(proposal) } else { None }
    }

    /// Returns whether an update may send its transaction without a Prepare, whose promises would reveal that the
    /// registers are outdated. The outcome of a transaction that was superseded more than `commit_retention` ago stays
    /// unknown, so an update without a barrier of its own needs a recent barrier or a recently prepared ballot.
    pub(crate) fn may_omit_prepare(&self, proposal: &HostProposal<H>) -> bool {
        let Goal::Update { request: UpdateRequest { conditions: Some(_), .. }, .. } = &proposal.goal else {
            return true;
        };
        let is_recent = |time: Timestamp| self.now < time + self.settings.commit_retention / 2;
        let is_missing = |name| {
            (0..SEAT_COUNT).any(|seat| {
                self.catch_up.peers[seat].missing_registers.iterate_overlapping(name).next().is_some()
            })
        };
        let has_recent_ballot = || {
            let prepared = self.held_ballots.find_ballot(&proposal.names, self.now);
            prepared.is_some_and(|prepared| is_recent(prepared.expires_at - self.settings.ballot_lifetime))
        };
        (self.reads.last_barrier_at.is_some_and(is_recent) || has_recent_ballot())
            && !proposal.names.iter().any(is_missing)
    }

    /// Confirms the transactions that have not committed in time to the peers, which may not reach each other.
    pub(crate) fn send_due_confirmations(&mut self) {
        let now = self.now;
        while let Some((_, id)) = self
            .endorsements
            .confirmation_deadlines
            .pop_front_if(|(deadline, id)| *deadline <= now || !self.proposals.by_id.contains_key(id))
        {
            if let Some(transaction) =
                self.proposals.by_id.get(&id).and_then(|proposal| proposal.confirmed_id)
            {
                self.send_message(&self.list_peers(), Message::Confirmation { transaction });
            }
        }
    }

    pub(crate) fn expire_endorsements(&mut self) {
        let Endorsements { waiting_messages, endorsers, .. } = &mut self.endorsements;
        waiting_messages.retain(|_, waiting| self.now < waiting.received_at + self.settings.request_timeout);
        endorsers.retain(|id, (_, created_at)| {
            self.now < *created_at + self.settings.attempt_timeout || waiting_messages.contains_key(id)
        });
    }
}

/// A transaction that was sent may be confirmed on another replica, so its settlement determines the outcome.
fn withdraw_proposal<H: Host>(proposal: &mut HostProposal<H>) -> Progress {
    proposal.withdrawn_transaction = proposal.transaction.take();
    Some(UpdateOutcome::Superseded)
}
