//! The state of the proposals that this node coordinates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use refquorum_types::RefName;

use crate::held_ballots::PreparedBallot;
use crate::learner::SeatSet;
use crate::name_index::NameIndex;
use crate::transaction::Resolution;
use crate::weight::select_large_weight;
use crate::{Ballot, Priority, Registers, Timestamp, Transaction, TransactionId, UpdateRequest, Vote};

/// Increases in order of arrival.
pub(crate) type ProposalId = u64;

#[expect(clippy::large_enum_variant, reason = "each proposal is boxed, and most are updates")]
pub(crate) enum Goal<T> {
    /// Commit a caller's commands. `has_barrier` is set once a read has made a rejection final.
    Update { token: T, request: UpdateRequest, has_barrier: bool },
    /// Commit a transaction that a peer has built, unless it is superseded.
    Delegated(Arc<Transaction>),
    /// Make an undecided transaction superseded, by committing it or a no-op. A caller may await its outcome.
    Settle(Arc<Transaction>, Option<T>),
    /// Commit a no-op on a directory name, which drops the tombstones in it.
    Vacuum(RefName),
    /// Hold a ballot for an expected update.
    Hold,
}

pub(crate) enum Phase {
    /// Waits for the local lock, then starts an attempt.
    Queued,
    /// Waits for the read that confirms a rejection.
    Confirming,
    /// Waits for the end of the attempt timer, or for a change of its names.
    Backoff,
    /// Waits for a majority of promises, and then to catch up to the versions that they report.
    Preparing { ballot: Ballot, promisers: SeatSet, versions: Vec<(RefName, u64)>, votes: Vec<Vote> },
    /// Waits for the transactions that recovery selected to commit under the ballot.
    Recovering { prepared: PreparedBallot, transactions: Vec<Arc<Transaction>> },
    /// Waits for the proposal's own transaction to commit.
    Accepting { prepared: PreparedBallot },
    /// Waits for a peer to commit the proposal's own transaction.
    Delegated,
    /// Waits for a peer to tell whether a superseded transaction has committed.
    Querying,
}

impl Phase {
    pub fn get_ballot(&self) -> Option<Ballot> {
        match self {
            Self::Preparing { ballot, .. } => Some(*ballot),
            Self::Recovering { prepared, .. } | Self::Accepting { prepared } => Some(prepared.ballot),
            Self::Queued | Self::Confirming | Self::Backoff | Self::Delegated | Self::Querying => None,
        }
    }
}

pub(crate) struct Proposal<T> {
    pub id: ProposalId,
    pub goal: Goal<T>,
    pub priority: Priority,
    /// The names to prepare: a minimal cover of the written names, widened by recovery.
    pub names: Vec<RefName>,
    pub phase: Phase,
    /// The proposal's own transaction, from its first Accept or its delegation until it is superseded.
    pub transaction: Option<Arc<Transaction>>,
    /// The own transaction that is known to have three endorsements.
    pub confirmed_id: Option<TransactionId>,
    /// Set when an update ends for lack of endorsements. Its caller gets the outcome of this transaction's settlement.
    pub withdrawn_transaction: Option<Arc<Transaction>>,
    /// Set by the change of the registers that supersedes `transaction`.
    pub resolution: Option<Resolution>,
    /// The outcome of the transaction of [`Goal::Settle`], if a recent commit has shown it.
    pub settled_resolution: Option<Resolution>,
    pub has_lock: bool,
    pub attempt_count: u32,
    /// The result of [`Host::get_truncation_count`](crate::Host::get_truncation_count) at the start of the attempt.
    pub truncation_count: u128,
    /// The attempts that have ended with neither a majority nor a refusal.
    pub timeout_count: u32,
    /// The consecutive maintenance passes that found no responsive majority. Only large proposals count them.
    pub no_majority_pass_count: u32,
    pub refusers: SeatSet,
    /// The weight of the registers that the proposal involves, which extends its timeouts.
    pub weight: usize,
    /// The size that an update adds to the registers.
    pub growth: usize,
    /// The greatest weight of a transaction or merge that the proposal has waited for at its deadline.
    pub blocking_weight: usize,
    /// When the current attempt or backoff ends.
    pub phase_ends_at: Timestamp,
    /// The earlier of `phase_ends_at` and `deadline`.
    pub timeout_at: Timestamp,
    pub started_at: Timestamp,
    /// When `transaction` was first sent.
    pub proposed_at: Timestamp,
    /// When the peers were first asked for an outcome.
    pub queried_at: Option<Timestamp>,
    pub deadline: Timestamp,
    /// Set once `deadline` has been extended. The proposal then builds no further transaction for an update.
    pub is_overdue: bool,
}

impl<T> Proposal<T> {
    /// Records the outcome of the transaction that the caller waits for.
    pub fn set_resolution(&mut self, resolution: Resolution) {
        match self.goal {
            Goal::Settle(..) => self.settled_resolution = Some(resolution),
            _ => self.resolution = Some(resolution),
        }
    }

    pub fn get_request(&self) -> Option<&UpdateRequest> {
        match &self.goal {
            Goal::Update { request, .. } => Some(request),
            _ => None,
        }
    }

    /// Returns whether a caller awaits the outcome.
    pub fn has_caller(&self) -> bool {
        matches!(self.goal, Goal::Update { .. } | Goal::Settle(_, Some(_)))
    }

    /// Updates and vacuums queue behind each other. The others must not delay an update.
    pub fn needs_lock(&self) -> bool {
        matches!(self.goal, Goal::Update { .. } | Goal::Delegated(_) | Goal::Vacuum(_))
    }
}

/// The proposals and their indexes. A proposal is taken out of `by_id` while it advances.
pub(crate) struct Proposals<T> {
    pub by_id: BTreeMap<ProposalId, Box<Proposal<T>>>,
    pub ids_by_name: NameIndex<ProposalId>,
    /// The proposals in [`Phase::Preparing`].
    pub ids_by_ballot: BTreeMap<Ballot, ProposalId>,
    pub timeouts: BTreeSet<(Timestamp, ProposalId)>,
    pub woken_ids: BTreeSet<ProposalId>,
    pub next_id: ProposalId,
    pub settle_count: usize,
    /// The sums over all proposals, and over the large ones.
    pub growth: usize,
    pub large_weight: usize,
}

impl<T> Default for Proposals<T> {
    fn default() -> Self {
        Self {
            by_id: BTreeMap::new(),
            ids_by_name: NameIndex::default(),
            ids_by_ballot: BTreeMap::new(),
            timeouts: BTreeSet::new(),
            woken_ids: BTreeSet::new(),
            next_id: 0,
            settle_count: 0,
            growth: 0,
            large_weight: 0,
        }
    }
}

impl<T> Proposals<T> {
    pub fn has_updates(&self) -> bool {
        self.by_id.values().any(|proposal| proposal.has_caller())
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.timeouts.first().map(|(time, _)| *time)
    }

    /// Wakes the proposals that a change of `names` affects, and resolves their superseded transactions
    /// before a further change can hide the result.
    pub fn handle_change(
        &mut self,
        names: &[RefName],
        registers: &Registers,
        applied_id: Option<TransactionId>,
    ) {
        for id in self.ids_by_name.find_overlapping(names) {
            self.woken_ids.insert(id);
            let proposal = self.by_id.get_mut(&id).expect("no proposal advances during a change");
            if let (Some(transaction), None) = (&proposal.transaction, proposal.resolution) {
                proposal.resolution = transaction.find_resolution(registers, applied_id);
            }
        }
    }

    pub fn iterate_overlapping(&self, names: &[RefName]) -> impl Iterator<Item = &Proposal<T>> {
        self.ids_by_name
            .find_overlapping(names)
            .into_iter()
            .filter_map(|id| self.by_id.get(&id).map(Box::as_ref))
    }

    /// Takes the lock, unless an overlapping proposal has it or has waited for it longer.
    pub fn acquire_lock(&self, proposal: &mut Proposal<T>) -> bool {
        let is_ahead = |other: &Proposal<T>| {
            other.has_lock
                || (other.id < proposal.id && other.needs_lock() && matches!(other.phase, Phase::Queued))
        };
        proposal.has_lock = proposal.has_lock || !self.iterate_overlapping(&proposal.names).any(is_ahead);
        proposal.has_lock
    }

    /// Releases the lock, or the position in its queue.
    pub fn release_lock(&mut self, proposal: &mut Proposal<T>) {
        proposal.has_lock = false;
        let queued =
            self.iterate_overlapping(&proposal.names).filter(|other| matches!(other.phase, Phase::Queued));
        let queued_ids: Vec<ProposalId> = queued.map(|other| other.id).collect();
        self.woken_ids.extend(queued_ids);
    }

    /// Enters `phase`, which ends at `timeout_at` or at the proposal's deadline.
    pub fn set_phase(&mut self, proposal: &mut Proposal<T>, phase: Phase, timeout_at: Timestamp) {
        self.end_phase(proposal);
        if let Phase::Preparing { ballot, .. } = phase {
            self.ids_by_ballot.insert(ballot, proposal.id);
        }
        (proposal.phase, proposal.refusers) = (phase, SeatSet::default());
        self.set_timeout(proposal, timeout_at);
    }

    pub fn set_timeout(&mut self, proposal: &mut Proposal<T>, timeout_at: Timestamp) {
        self.timeouts.remove(&(proposal.timeout_at, proposal.id));
        (proposal.phase_ends_at, proposal.timeout_at) = (timeout_at, timeout_at.min(proposal.deadline));
        self.timeouts.insert((proposal.timeout_at, proposal.id));
    }

    pub fn widen_names(&mut self, proposal: &mut Proposal<T>, names: Vec<RefName>, added_weight: usize) {
        self.large_weight +=
            select_large_weight(proposal.weight + added_weight) - select_large_weight(proposal.weight);
        proposal.weight += added_weight;
        self.ids_by_name.remove_key(&proposal.names, proposal.id);
        self.ids_by_name.insert_key(&names, proposal.id);
        proposal.names = names;
    }

    /// Removes a proposal that was taken out of `by_id` from the indexes.
    pub fn remove_proposal(&mut self, proposal: &mut Proposal<T>) {
        self.end_phase(proposal);
        self.growth -= proposal.growth;
        self.large_weight -= select_large_weight(proposal.weight);
        self.settle_count -= usize::from(matches!(proposal.goal, Goal::Settle(_, None)));
        self.ids_by_name.remove_key(&proposal.names, proposal.id);
        if proposal.needs_lock() {
            self.release_lock(proposal);
        }
    }

    fn end_phase(&mut self, proposal: &Proposal<T>) {
        self.timeouts.remove(&(proposal.timeout_at, proposal.id));
        if let Phase::Preparing { ballot, .. } = proposal.phase {
            self.ids_by_ballot.remove(&ballot);
        }
    }
}
