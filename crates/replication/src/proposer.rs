//! The coordinator role: the life cycle of a proposal, from its start to its outcome.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{QUORUM_SIZE, RefName};

use crate::learner::SeatSet;
use crate::message::Promise;
use crate::name_index::compute_minimal_cover;
use crate::proposal::{Goal, Phase, Proposal, ProposalId};
use crate::transaction::{Resolution, Status};
use crate::weight::{select_large_weight, sum_name_weights};
use crate::{
    Ballot, Host, MAX_SMALL_WEIGHT, Message, Priority, Replica, Selector, Timestamp, Transaction,
    TransactionId, UpdateOutcome, UpdateRequest,
};

/// A large proposal ends after this many consecutive maintenance passes without a responsive majority. Unlike
/// elapsed time, the count does not grow during a long step or a pause of this node.
const MAX_NO_MAJORITY_PASS_COUNT: u32 = 5;

pub(crate) type HostProposal<H> = Proposal<<H as Host>::UpdateToken>;

/// `Some` ends the proposal. Only the outcome of an update is reported.
pub(crate) type Progress = Option<UpdateOutcome>;

impl<H: Host> Replica<H> {
    /// Starts an update. The caller keeps its new objects pinned until [`Host::complete_update`].
    pub fn start_update(&mut self, request: UpdateRequest, token: H::UpdateToken) {
        assert!(!request.commands.is_empty(), "an update has at least one command");
        let growth = match self.check_size_limit(&request) {
            Ok(growth) => growth,
            Err(rejections) => {
                self.run_step(|replica| replica.has_rejected_growth = true);
                return self.host.complete_update(token, UpdateOutcome::Rejected(rejections));
            }
        };
        self.run_step(|replica| {
            let names = compute_minimal_cover(request.commands.iter().map(|command| command.name.clone()));
            let priority = if request.is_exclusive { Priority::Exclusive } else { Priority::Normal };
            replica
                .start_proposal(Goal::Update { token, request, has_barrier: false }, names, priority)
                .growth = growth;
            replica.proposals.growth += growth;
        });
    }

    /// Decides a transaction that another node may have proposed. The outcome is `Committed`, `Superseded`
    /// or `Unknown`.
    pub fn start_settlement(&mut self, transaction: Arc<Transaction>, token: H::UpdateToken) {
        self.run_step(|replica| replica.queue_settlement(transaction, token));
    }

    fn queue_settlement(&mut self, transaction: Arc<Transaction>, token: H::UpdateToken) {
        let names = compute_minimal_cover(transaction.iterate_names().cloned());
        self.start_proposal(Goal::Settle(transaction, Some(token)), names, Priority::Normal);
    }

    /// Tries once to hold a ballot for `name` and its directory, so that an update there needs no Prepare.
    pub fn hold_ballot(&mut self, name: RefName, priority: Priority) {
        self.run_step(|replica| {
            let names = vec![name];
            let is_unnecessary = priority == Priority::Speculative
                && (replica.find_held_ballot(&names).is_some()
                    || replica.proposals.iterate_overlapping(&names).next().is_some());
            if !is_unnecessary {
                replica.start_proposal(Goal::Hold, names, priority);
            }
        });
    }

    pub(crate) fn start_proposal(
        &mut self,
        goal: Goal<H::UpdateToken>,
        names: Vec<RefName>,
        priority: Priority,
    ) -> &mut HostProposal<H> {
        let id = self.proposals.next_id;
        self.proposals.next_id += 1;
        let weight = match (&goal, priority) {
            (Goal::Settle(transaction, _) | Goal::Delegated(transaction), _) => transaction.compute_weight(),
            (_, Priority::Exclusive) => self.committed.get_weight(),
            (Goal::Update { request, .. }, _) => request.compute_weight(),
            _ => 2 * names.len(),
        };
        let deadline = self.now + self.get_request_timeout(weight);
        self.proposals.ids_by_name.insert_key(&names, id);
        self.proposals.timeouts.insert((deadline, id));
        self.proposals.woken_ids.insert(id);
        let proposal = Proposal {
            id,
            goal,
            priority,
            names,
            phase: Phase::Queued,
            transaction: None,
            confirmed_id: None,
            withdrawn_transaction: None,
            resolution: None,
            settled_resolution: None,
            has_lock: false,
            attempt_count: 0,
            truncation_count: 0,
            timeout_count: 0,
            no_majority_pass_count: 0,
            refusers: SeatSet::default(),
            weight,
            growth: 0,
            blocking_weight: 0,
            phase_ends_at: deadline,
            timeout_at: deadline,
            started_at: self.now,
            proposed_at: self.now,
            queried_at: None,
            deadline,
            is_overdue: false,
        };
        self.proposals.large_weight += select_large_weight(weight);
        self.proposals.by_id.entry(id).or_insert(Box::new(proposal))
    }

    /// Runs `action` on a proposal, and ends the proposal if it returns an outcome.
    pub(crate) fn modify_proposal(
        &mut self,
        id: ProposalId,
        action: impl FnOnce(&mut Self, &mut HostProposal<H>) -> Progress,
    ) {
        let Some(mut proposal) = self.proposals.by_id.remove(&id) else { return };
        let Some(outcome) = action(self, &mut proposal) else {
            self.proposals.by_id.insert(id, proposal);
            return;
        };
        self.proposals.remove_proposal(&mut proposal);
        // An exclusive proposal that ends without a write would block its directory until a timeout.
        if proposal.priority == Priority::Exclusive && proposal.attempt_count > 0 && self.own_seat.is_some() {
            let proposer = self.host.get_ballot_clock().get_proposer();
            self.send_message(&self.list_nodes(), Message::Release { proposer, names: proposal.names });
        }
        match proposal.goal {
            Goal::Update { token, .. } => match proposal.withdrawn_transaction {
                Some(transaction) => self.queue_settlement(transaction, token),
                None => self.host.complete_update(token, outcome),
            },
            Goal::Settle(transaction, Some(token)) => {
                let find_resolution = || transaction.find_resolution(&self.committed.registers, None);
                let outcome = match proposal.settled_resolution.or_else(find_resolution) {
                    Some(Resolution::Applied) => UpdateOutcome::Committed,
                    Some(Resolution::NotApplied) => UpdateOutcome::Superseded,
                    Some(Resolution::Unknown) | None => UpdateOutcome::Unknown,
                };
                self.host.complete_update(token, outcome);
            }
            _ => {}
        }
    }

    pub(crate) fn handle_promise(&mut self, seat: usize, promise: Promise) {
        let Some(&id) = self.proposals.ids_by_ballot.get(&promise.ballot) else { return };
        let divergence = promise.versions.iter().find_map(|(name, version, transaction)| {
            self.committed.registers.check_register(name, *version, *transaction)
        });
        if let Some(divergence) = divergence {
            return self.record_divergence(divergence);
        }
        self.modify_proposal(id, |replica, proposal| {
            let Phase::Preparing { promisers, versions, votes, .. } = &mut proposal.phase else {
                return None;
            };
            if promisers.count_seats() >= QUORUM_SIZE || !promisers.insert_seat(seat) {
                return None;
            }
            for (name, version, transaction) in promise.versions {
                if replica.committed.registers.get_version(name.as_str()) < version {
                    replica.mark_committed(transaction);
                    versions.push((name, version));
                }
            }
            votes.extend(promise.votes);
            if promisers.count_seats() == QUORUM_SIZE {
                replica.proposals.woken_ids.insert(id);
            }
            None
        });
    }

    pub(crate) fn handle_refusal(
        &mut self,
        seat: usize,
        ballot: Ballot,
        transaction: Option<TransactionId>,
        round: u64,
    ) {
        self.host.get_ballot_clock().observe_round(round);
        let id = match transaction {
            Some(transaction) => self.tallies.get(&(transaction, ballot)).and_then(|tally| tally.proposal),
            None => self.proposals.ids_by_ballot.get(&ballot).copied(),
        };
        let Some(id) = id else { return };
        self.modify_proposal(id, |replica, proposal| {
            if proposal.phase.get_ballot() != Some(ballot) || !proposal.refusers.insert_seat(seat) {
                return None;
            }
            if !replica.has_near_majority_without(proposal.refusers) {
                return replica.end_attempt(proposal);
            }
            // The other acceptors can still form a majority, but one of those that remain may be down.
            let allowance = replica.settings.lag_timeout + replica.get_size_allowance(proposal.weight);
            let timeout_at = proposal.timeout_at.min(replica.now + replica.add_round_trips(allowance, 2));
            replica.proposals.set_timeout(proposal, timeout_at);
            None
        });
    }

    /// Returns whether the seats other than `refusers` can form a majority sooner than a new attempt would.
    fn has_near_majority_without(&self, refusers: SeatSet) -> bool {
        let max_round_trip = self.add_round_trips(self.settings.backoff_unit, 2);
        let peers = self.list_responsive_peers();
        let near_seats = peers.iter().filter(|(time, _)| *time <= max_round_trip).map(|(_, seat)| *seat);
        near_seats.chain(self.own_seat).filter(|seat| !refusers.contains_seat(*seat)).count() >= QUORUM_SIZE
    }

    /// Continues an update whose confirming read has ended.
    pub(crate) fn handle_confirmation(&mut self, id: ProposalId, is_confirmed: bool) {
        self.modify_proposal(id, |replica, proposal| {
            if let Goal::Update { has_barrier, .. } = &mut proposal.goal {
                *has_barrier |= is_confirmed;
            }
            replica.requeue_proposal(proposal)
        });
    }

    pub(crate) fn expire_proposals(&mut self) {
        while let Some(&(timeout_at, id)) = self.proposals.timeouts.first()
            && timeout_at <= self.now
        {
            self.modify_proposal(id, |replica, proposal| match proposal.phase {
                _ if proposal.deadline <= replica.now => match replica.extend_deadline(proposal) {
                    true => None,
                    false => abandon_proposal(proposal),
                },
                Phase::Backoff => replica.requeue_proposal(proposal),
                _ => {
                    proposal.timeout_count += u32::from(proposal.refusers.count_seats() == 0);
                    replica.end_attempt(proposal)
                }
            });
        }
    }

    /// Runs in each maintenance pass. The timeouts of a large proposal allow for the work of its peers, and can
    /// exceed a minute, which its caller should not wait for if they are unresponsive.
    pub(crate) fn expire_proposals_without_majority(&mut self) {
        let has_majority = self.get_quorum_round_trip().is_some();
        let (mut expired_ids, mut interrupted_ids) = (Vec::new(), Vec::new());
        for proposal in self.proposals.by_id.values_mut() {
            if proposal.weight > MAX_SMALL_WEIGHT && proposal.has_caller() {
                let pass_count = &mut proposal.no_majority_pass_count;
                // Only the first timeout is brought forward, or a flapping majority would end every attempt.
                if has_majority && *pass_count > 0 && proposal.timeout_count == 0 {
                    interrupted_ids.extend(proposal.phase.get_ballot().map(|_| proposal.id));
                }
                *pass_count = if has_majority { 0 } else { *pass_count + 1 };
                expired_ids.extend((*pass_count >= MAX_NO_MAJORITY_PASS_COUNT).then_some(proposal.id));
            }
        }
        for id in expired_ids {
            self.modify_proposal(id, |_, proposal| abandon_proposal(proposal));
        }
        // The Prepare or Accept may have been lost while the majority was unresponsive.
        for id in interrupted_ids {
            self.modify_proposal(id, |replica, proposal| {
                proposal.timeout_count += 1;
                replica.requeue_proposal(proposal)
            });
        }
    }

    pub(crate) fn restart_proposals(&mut self) {
        for id in self.proposals.by_id.keys().copied().collect::<Vec<_>>() {
            self.modify_proposal(id, |replica, proposal| match proposal.phase {
                Phase::Confirming => None,
                _ => replica.requeue_proposal(proposal),
            });
        }
    }

    pub(crate) fn requeue_proposal(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        self.proposals.set_phase(proposal, Phase::Queued, Timestamp::MAX);
        self.proposals.woken_ids.insert(proposal.id);
        None
    }

    /// Discards the ballot after a refusal or a timeout, and waits for a random time.
    pub(crate) fn end_attempt(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        if let Some(outcome) = self.withdraw_after_objection(proposal) {
            return Some(outcome);
        }
        // Of several replicas that settle a large transaction, only the one with the highest ballot continues.
        let is_outbid = matches!(proposal.goal, Goal::Settle(_, None))
            && proposal.weight > MAX_SMALL_WEIGHT
            && proposal.refusers.count_seats() > 0
            && self.has_large_coordinator();
        if is_outbid || matches!(proposal.goal, Goal::Hold) {
            return abandon_proposal(proposal);
        }
        // The retries of the updates that wait for a large transaction would prolong it.
        let is_postponed = proposal.transaction.is_none()
            && self.now >= proposal.started_at + self.get_request_timeout(proposal.weight);
        let unit = match is_postponed {
            true => self.settings.attempt_timeout,
            false => self.add_round_trips(self.settings.backoff_unit, 1),
        };
        let max_backoff = (unit * proposal.attempt_count.min(8)).min(self.settings.attempt_timeout)
            + self.get_size_allowance(select_large_weight(sum_name_weights(&proposal.names))) / 8;
        let backoff = max_backoff * (self.host.generate_random() % 1024) as u32 / 1024;
        self.proposals.set_phase(proposal, Phase::Backoff, self.now + backoff + Duration::from_micros(1));
        None
    }

    pub(crate) fn advance_proposal(&mut self, id: ProposalId) {
        self.modify_proposal(id, |replica, proposal| {
            if replica.own_seat.is_none() || replica.divergence.is_some() {
                return abandon_proposal(proposal);
            }
            if replica.query_outcome(proposal) {
                return None;
            }
            if let Some(outcome) =
                replica.check_own_transaction(proposal).or_else(|| replica.check_goal(proposal))
            {
                return Some(outcome);
            }
            // After a pause, messages can precede the timeout, which would then leave a new Accept's outcome unknown.
            if proposal.deadline <= replica.now
                && proposal.transaction.is_none()
                && matches!(proposal.goal, Goal::Update { .. })
                && !replica.extend_deadline(proposal)
            {
                return abandon_proposal(proposal);
            }
            match proposal.phase {
                Phase::Queued | Phase::Backoff => replica.start_attempt(proposal),
                Phase::Preparing { .. } => replica.start_recovery(proposal),
                Phase::Recovering { .. } => replica.finish_recovery(proposal),
                Phase::Confirming | Phase::Accepting { .. } | Phase::Delegated | Phase::Querying => None,
            }
        });
    }

    /// Determines the outcome of the proposal's own transaction once it is superseded.
    fn check_own_transaction(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        let resolution = proposal.resolution.take()?;
        let transaction = proposal.transaction.take()?;
        if let Phase::Accepting { prepared } = &proposal.phase
            && self.is_chosen(transaction.id, prepared.ballot)
        {
            assert!(
                resolution != Resolution::NotApplied,
                "{:?} and a transaction that excludes it are both chosen",
                transaction.id
            );
            self.held_ballots.insert_ballot(prepared.clone());
            return Some(UpdateOutcome::Committed);
        }
        match resolution {
            Resolution::Applied => Some(UpdateOutcome::Committed),
            Resolution::Unknown => Some(UpdateOutcome::Unknown),
            Resolution::NotApplied if proposal.is_overdue => Some(UpdateOutcome::Superseded),
            Resolution::NotApplied => {
                self.proposals.set_phase(proposal, Phase::Queued, Timestamp::MAX);
                None
            }
        }
    }

    /// Ends a proposal that has become unnecessary or whose commands fail. Every rejection is a read.
    fn check_goal(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        let registers = &self.committed.registers;
        match &proposal.goal {
            Goal::Settle(transaction, _) | Goal::Delegated(transaction)
                if transaction.get_status(registers) == Status::Superseded =>
            {
                Some(UpdateOutcome::Committed)
            }
            Goal::Vacuum(directory) if !self.needs_vacuum() && !self.allows_early_vacuum(directory) => {
                Some(UpdateOutcome::Committed)
            }
            // Each Prepare of a vacuum makes every replica list the directory, and would undo the other's attempt.
            Goal::Vacuum(_)
                if matches!(proposal.phase, Phase::Queued | Phase::Backoff)
                    && self.promises.protects_other_proposer(
                        &proposal.names,
                        self.host.get_ballot_clock().get_proposer(),
                        self.now,
                    ) =>
            {
                Some(UpdateOutcome::Superseded)
            }
            Goal::Update { request, has_barrier, .. }
                if proposal.transaction.is_none() && !matches!(proposal.phase, Phase::Confirming) =>
            {
                let rejections = request.find_rejections(registers);
                if rejections.is_empty() {
                    return None;
                }
                if *has_barrier {
                    return Some(UpdateOutcome::Rejected(rejections));
                }
                let selectors = request.commands.iter().map(|command| Selector::Name(command.name.clone()));
                self.start_confirmation(selectors.collect(), proposal.id);
                self.proposals.set_phase(proposal, Phase::Confirming, Timestamp::MAX);
                self.proposals.release_lock(proposal);
                None
            }
            _ => None,
        }
    }
}

/// Once an Accept has been sent, the absence of a result means "unknown", never a refusal.
fn abandon_proposal<T>(proposal: &Proposal<T>) -> Progress {
    Some(if proposal.transaction.is_some() { UpdateOutcome::Unknown } else { UpdateOutcome::Refused })
}
