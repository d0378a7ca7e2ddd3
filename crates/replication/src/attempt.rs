//! One attempt of a proposal: Prepare, recovery and Accept under one ballot.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{QUORUM_SIZE, RefName};

use crate::held_ballots::PreparedBallot;
use crate::learner::SeatSet;
use crate::name_index::{compute_minimal_cover, is_covered};
use crate::proposal::{Goal, Phase};
use crate::proposer::{HostProposal, Progress};
use crate::recovery::{collect_undecided_votes, select_votes};
use crate::transaction::Status;
use crate::{
    AcceptTime, Ballot, Host, Message, Priority, Replica, Submission, Transaction, UpdateOutcome,
    UpdateRequest, Vote, Write,
};

/// A reservation must last until a client has fetched the ref's value, rebased and pushed. It is also limited to a
/// third of the timeout of the updates that it delays.
const RESERVED_ROUND_TRIP_COUNT: u32 = 16;

impl<H: Host> Replica<H> {
    pub(crate) fn find_held_ballot(&self, names: &[RefName]) -> Option<PreparedBallot> {
        let prepared = self.held_ballots.find_ballot(names, self.now)?;
        // Without a responsive majority an Accept would have an unknown outcome, where a Prepare is refused.
        (self.promises.allows_ballot(names, prepared.ballot) && self.get_quorum_round_trip().is_some())
            .then_some(prepared)
    }

    pub(crate) fn start_attempt(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        if proposal.transaction.is_none() && self.has_waited_without_majority(proposal.started_at) {
            return Some(UpdateOutcome::Refused);
        }
        if proposal.needs_lock() && !self.proposals.acquire_lock(proposal) {
            return None;
        }
        if self.should_defer_retry(proposal) {
            self.proposals.set_phase(proposal, Phase::Backoff, self.now + self.settings.lag_timeout);
            return None;
        }
        proposal.attempt_count += 1;
        // Only a Prepare after a truncation proves that the registers hold no value that the truncation has removed.
        proposal.truncation_count = self.host.get_truncation_count();
        self.held_ballots
            .observe_truncation_count(proposal.truncation_count, self.host.get_ballot_clock().get_round());
        if proposal.priority == Priority::Normal
            && proposal.needs_lock()
            && proposal.transaction.is_none()
            && self.may_omit_prepare(proposal)
        {
            if let Some(prepared) = self.find_held_ballot(&proposal.names) {
                self.held_ballots.remove_ballot(&prepared);
                return self.propose_own_transaction(proposal, prepared);
            }
            if proposal.attempt_count == 1
                && matches!(proposal.goal, Goal::Update { .. })
                && let Some(seat) = self.choose_delegate(proposal)
            {
                let Some(transaction) = self.build_own_transaction(&proposal.goal) else {
                    return Some(UpdateOutcome::Superseded);
                };
                return self.delegate_transaction(proposal, transaction, seat);
            }
        }
        let priority = proposal.priority;
        let ballot = self.host.get_ballot_clock().allocate_ballot(self.group.epoch, priority);
        let protection = match priority {
            Priority::Speculative => Duration::ZERO,
            Priority::Reserved => self
                .add_round_trips(self.settings.lag_timeout, RESERVED_ROUND_TRIP_COUNT)
                .min(self.settings.request_timeout / 3),
            Priority::Normal | Priority::Exclusive => self.get_attempt_timeout(proposal),
        };
        let phase = Phase::Preparing {
            ballot,
            promisers: SeatSet::default(),
            versions: Vec::new(),
            votes: Vec::new(),
        };
        self.start_phase(proposal, phase);
        let names = proposal.names.clone();
        self.send_message(&self.list_nodes(), Message::Prepare { ballot, names, priority, protection });
        None
    }

    /// Returns whether an exclusive proposal must wait for that of another node, whose attempt a new Prepare would
    /// undo. A first attempt does not wait, because a far node would then lose every race.
    fn should_defer_retry(&mut self, proposal: &HostProposal<H>) -> bool {
        if proposal.priority != Priority::Exclusive || proposal.attempt_count == 0 {
            return false;
        }
        self.check_exclusive_protections(&proposal.names);
        let proposer = self.host.get_ballot_clock().get_proposer();
        self.promises.protects_other_proposer(&proposal.names, proposer, self.now)
    }

    /// A large message that is sent again delays the answer to the first, so each timeout doubles the allowance.
    fn get_attempt_timeout(&self, proposal: &HostProposal<H>) -> Duration {
        self.add_round_trips(self.settings.attempt_timeout, 4)
            + self.get_size_allowance(proposal.weight << proposal.timeout_count.min(3))
    }

    pub(crate) fn start_phase(&mut self, proposal: &mut HostProposal<H>, phase: Phase) {
        let timeout_at = self.now + self.get_attempt_timeout(proposal);
        self.proposals.set_phase(proposal, phase, timeout_at);
    }

    /// With a majority of promises and the registers that they report, proposes what may be committed.
    pub(crate) fn start_recovery(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        let Phase::Preparing { ballot, promisers, versions, votes } = &mut proposal.phase else {
            return None;
        };
        if promisers.count_seats() < QUORUM_SIZE {
            return None;
        }
        let registers = &self.committed.registers;
        versions.retain(|(name, version)| registers.get_version(name.as_str()) < *version);
        if !versions.is_empty() {
            self.request_changes();
            return None;
        }
        let (ballot, votes) = (*ballot, collect_undecided_votes(std::mem::take(votes), registers));
        let written_names = || votes.iter().flat_map(|vote| vote.transaction.iterate_names());
        if !written_names().all(|name| is_covered(&proposal.names, name)) {
            let names = compute_minimal_cover(proposal.names.iter().chain(written_names()).cloned());
            let added_weight = votes.iter().map(|vote| vote.transaction.compute_weight()).sum::<usize>();
            self.proposals.widen_names(proposal, names, added_weight);
            return self.requeue_proposal(proposal);
        }
        let votes = select_votes(votes);
        let transactions: Vec<_> = votes.iter().map(|vote| vote.transaction.clone()).collect();
        for vote in votes {
            self.send_recovered_accept(proposal, ballot, vote);
        }
        let expires_at = self.now + self.settings.ballot_lifetime;
        let prepared = PreparedBallot { ballot, names: proposal.names.clone(), expires_at };
        self.start_phase(proposal, Phase::Recovering { prepared, transactions });
        self.finish_recovery(proposal)
    }

    pub(crate) fn finish_recovery(&mut self, proposal: &mut HostProposal<H>) -> Progress {
        let Phase::Recovering { prepared, transactions } = &proposal.phase else { return None };
        if transactions
            .iter()
            .any(|recovered| recovered.get_status(&self.committed.registers) != Status::Superseded)
        {
            return None;
        }
        // A ballot stays usable only if everything that it carried is known to have committed.
        let is_committed = |recovered: &Arc<Transaction>| {
            self.is_chosen(recovered.id, prepared.ballot)
                || recovered.is_last_writer(&self.committed.registers)
        };
        if !transactions.iter().all(is_committed) {
            return self.end_attempt(proposal);
        }
        let prepared = prepared.clone();
        self.propose_own_transaction(proposal, prepared)
    }

    /// Returns the transaction that reaches `goal`, if there is one that is ready.
    fn build_own_transaction(&mut self, goal: &Goal<H::UpdateToken>) -> Option<Arc<Transaction>> {
        let (id, registers) = (self.allocate_transaction_id(), &self.committed.registers);
        let build_no_op = |name: &RefName| {
            let write = Write { name: name.clone(), value: registers.get_value(name.as_str()).cloned() };
            Some(Arc::new(Transaction::new(id, vec![write], false, registers)))
        };
        match goal {
            Goal::Update { request: UpdateRequest { authorization: Some(check), .. }, .. }
                if !(check.0)() =>
            {
                None
            }
            Goal::Update { request: UpdateRequest { fixed_transaction: Some(fixed), .. }, .. }
            | Goal::Delegated(fixed) => (fixed.get_status(registers) == Status::Ready).then(|| fixed.clone()),
            Goal::Update { request, .. } => {
                let transaction = Arc::new(request.build_transaction(id, registers));
                if let Some(latest) = &request.latest_transaction {
                    *latest.lock().expect("no holder of the lock panics") = Some(transaction.clone());
                }
                Some(transaction)
            }
            Goal::Settle(transaction, _) => build_no_op(&transaction.writes[0].name),
            Goal::Vacuum(name) => build_no_op(name),
            Goal::Hold => None,
        }
    }

    fn propose_own_transaction(
        &mut self,
        proposal: &mut HostProposal<H>,
        prepared: PreparedBallot,
    ) -> Progress {
        // A transaction that was sent may still commit, so it is proposed again under its own id.
        let Some(transaction) =
            proposal.transaction.clone().or_else(|| self.build_own_transaction(&proposal.goal))
        else {
            self.held_ballots.insert_ballot(prepared);
            return Some(UpdateOutcome::Superseded);
        };
        let accept = self.prepare_accept(proposal, prepared.ballot, transaction, None);
        self.start_phase(proposal, Phase::Accepting { prepared });
        self.submit_transaction(proposal, accept)
    }

    /// A reported vote proves that `transaction` is confirmed, so its Accept needs no endorsements.
    fn send_recovered_accept(
        &mut self,
        proposal: &mut HostProposal<H>,
        ballot: Ballot,
        Vote { transaction, accept_time, .. }: Vote,
    ) {
        let is_own = proposal.transaction.as_ref().is_some_and(|own| own.id == transaction.id);
        if is_own {
            proposal.confirmed_id = Some(transaction.id);
        }
        let accept = self.prepare_accept(proposal, ballot, transaction, accept_time);
        self.send_confirmed(accept, proposal.get_request().filter(|_| is_own));
    }

    /// Returns the Accept of `transaction`, and assigns its votes and refusals to `proposal`.
    fn prepare_accept(
        &mut self,
        proposal: &HostProposal<H>,
        ballot: Ballot,
        transaction: Arc<Transaction>,
        voted_time: Option<AcceptTime>,
    ) -> Submission {
        self.get_tally_mut(transaction.id, ballot).proposal = Some(proposal.id);
        let broadcast = !self.has_near_majority();
        let accept_time = self.host.get_accept_time(proposal.truncation_count, voted_time);
        Submission::Accept { vote: Vote { ballot, transaction, accept_time }, broadcast }
    }
}
