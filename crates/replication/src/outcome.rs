//! Finds the outcome of a transaction whose registers have all moved beyond its version.
//!
//! The first transaction that superseded it is the transaction itself, or one that excludes it. Each replica
//! remembers the transactions that it has recently seen commit, so whichever applied that one can tell.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::name_index::NameMap;
use crate::proposal::{Goal, Phase, ProposalId};
use crate::proposer::HostProposal;
use crate::transaction::Resolution;
use crate::{Host, MAX_SMALL_WEIGHT, Message, Replica, Sequence, Timestamp, Transaction, TransactionId};

/// Beside this many proposals, no refusal is postponed. The updates that wait for one directory thus leave half of
/// the pushes that a node admits to the other directories.
const MAX_POSTPONED_COUNT: usize = 192;

/// Committed transactions whose effects the local registers include.
#[derive(Debug, Default)]
pub(crate) struct RecentCommits {
    by_expiry: BTreeMap<(Timestamp, TransactionId), Arc<Transaction>>,
    /// Those above `max_inline_weight`, each with a sequence that is not below those of its changes.
    large_by_id: BTreeMap<TransactionId, (Sequence, Arc<Transaction>)>,
}

impl RecentCommits {
    pub fn is_empty(&self) -> bool {
        self.by_expiry.is_empty()
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        while let Some(entry) = self.by_expiry.first_entry().filter(|entry| entry.key().0 <= now) {
            self.large_by_id.remove(&entry.remove().id);
        }
    }

    pub fn contains_large(&self, id: TransactionId) -> bool {
        self.large_by_id.contains_key(&id)
    }

    pub fn iterate_large_after(&self, cursor: Sequence) -> impl Iterator<Item = &Transaction> {
        let later = self.large_by_id.values().filter(move |(sequence, _)| *sequence > cursor);
        later.map(|(_, transaction)| &**transaction)
    }

    fn find_resolution(&self, transaction: &Transaction) -> Resolution {
        let names: NameMap<()> = transaction.iterate_names().map(|name| (name.clone(), ())).collect();
        for other in self.by_expiry.values().rev() {
            if other.id == transaction.id {
                return Resolution::Applied;
            }
            // Both transactions cover the longer one of two overlapping names. If both had committed, the
            // later would have read that name at the version of the earlier, or above.
            let mut shared_names = other.iterate_names().flat_map(|other_name| {
                let overlapping = names.iterate_overlapping(other_name);
                overlapping.map(move |(name, ())| name.max(other_name))
            });
            if shared_names.any(|name| {
                other.get_read_version(name) < transaction.version
                    && transaction.get_read_version(name) < other.version
            }) {
                return Resolution::NotApplied;
            }
        }
        Resolution::Unknown
    }
}

impl<H: Host> Replica<H> {
    pub(crate) fn remember_commit(&mut self, transaction: Arc<Transaction>) {
        let weight = transaction.compute_weight();
        let retention = self.settings.commit_retention + self.get_size_allowance(weight);
        self.recent_commits.remove_expired(self.now);
        self.postpone_read_timeouts(weight);
        if weight > self.settings.max_inline_weight {
            self.recent_commits
                .large_by_id
                .insert(transaction.id, (self.latest_sequence, transaction.clone()));
        }
        self.recent_commits.by_expiry.insert((self.now + retention, transaction.id), transaction);
    }

    /// Returns the superseded transaction whose outcome the caller of `proposal` awaits, if that is still unknown.
    fn find_unresolved_transaction(&self, proposal: &HostProposal<H>) -> Option<Arc<Transaction>> {
        match &proposal.goal {
            Goal::Update { .. } if proposal.resolution == Some(Resolution::Unknown) => {
                proposal.transaction.clone()
            }
            Goal::Settle(transaction, Some(_)) if proposal.settled_resolution.is_none() => {
                let resolution = transaction.find_resolution(&self.committed.registers, None);
                (resolution == Some(Resolution::Unknown)).then(|| transaction.clone())
            }
            _ => None,
        }
    }

    /// Resolves what the registers leave unknown, and returns whether `proposal` must wait for a peer to do so.
    pub(crate) fn query_outcome(&mut self, proposal: &mut HostProposal<H>) -> bool {
        let Some(transaction) = self.find_unresolved_transaction(proposal) else { return false };
        if matches!(proposal.phase, Phase::Querying) {
            return true;
        }
        let resolution = self.recent_commits.find_resolution(&transaction);
        if resolution != Resolution::Unknown {
            proposal.set_resolution(resolution);
            return false;
        }
        proposal.queried_at.get_or_insert(self.now);
        self.proposals.release_lock(proposal);
        self.start_phase(proposal, Phase::Querying);
        self.send_message(&self.list_peers(), Message::OutcomeQuery { proposal: proposal.id, transaction });
        true
    }

    pub(crate) fn handle_outcome_query(
        &mut self,
        seat: usize,
        proposal: ProposalId,
        transaction: &Transaction,
    ) {
        let resolution = match transaction.find_resolution(&self.committed.registers, None) {
            None => return,
            Some(Resolution::Unknown) => self.recent_commits.find_resolution(transaction),
            Some(resolution) => resolution,
        };
        if resolution != Resolution::Unknown {
            let is_committed = resolution == Resolution::Applied;
            let message = Message::Outcome { proposal, transaction: transaction.id, is_committed };
            self.send_message(&[self.group.seats[seat].node], message);
        }
    }

    pub(crate) fn handle_outcome(&mut self, id: ProposalId, transaction: TransactionId, is_committed: bool) {
        self.modify_proposal(id, |replica, proposal| {
            if replica.find_unresolved_transaction(proposal).is_some_and(|other| other.id == transaction) {
                proposal.set_resolution(if is_committed {
                    Resolution::Applied
                } else {
                    Resolution::NotApplied
                });
                replica.proposals.woken_ids.insert(id);
            }
            None
        });
    }

    /// Postpones the deadline of a proposal that would be refused or have an unknown outcome although a majority is
    /// responsive, and returns whether it did. A transaction gets a whole `request_timeout` from its first
    /// Accept or query, and the time that an overlapping transaction, any large one or a merge may take.
    pub(crate) fn extend_deadline(&mut self, proposal: &mut HostProposal<H>) -> bool {
        let waiting_since = match proposal.goal {
            Goal::Update { .. } if proposal.transaction.is_some() => proposal.proposed_at,
            Goal::Update { .. } => return self.postpone_refusal(proposal),
            Goal::Settle(_, Some(_)) => proposal.started_at,
            _ => return false,
        };
        if self.get_quorum_round_trip().is_none() {
            return false;
        }
        let overlapping_ids = self.pending.ids_by_name.find_overlapping(&proposal.names);
        let transaction_weights = overlapping_ids.iter().map(|id| self.pending.by_id[id].weight);
        // The peers may still be applying a large transaction that has committed here.
        let has_large_work = self.has_large_coordinator() || !self.recent_commits.large_by_id.is_empty();
        let exclusive_weight = (has_large_work || self.promises.has_exclusive_promise(&proposal.names))
            .then(|| self.committed.get_weight());
        let weights = transaction_weights.chain(exclusive_weight).chain([self.get_backlog_weight()]);
        proposal.blocking_weight = weights.fold(proposal.blocking_weight, usize::max);
        let max_deadline = waiting_since.max(proposal.queried_at.unwrap_or_default())
            + self.get_request_timeout(proposal.blocking_weight);
        if max_deadline <= self.now {
            return false;
        }
        (proposal.deadline, proposal.is_overdue) =
            (max_deadline.min(self.now + self.settings.attempt_timeout), true);
        self.proposals.set_timeout(proposal, proposal.phase_ends_at);
        true
    }

    /// Lets a small update without a transaction wait for a large transaction, as a read does.
    fn postpone_refusal(&mut self, proposal: &mut HostProposal<H>) -> bool {
        let is_delayed = self.proposals.large_weight > 0
            || self.has_large_coordinator()
            || self.now < self.reads.delayed_at + self.settings.request_timeout;
        if !is_delayed
            || proposal.weight > MAX_SMALL_WEIGHT
            || self.proposals.by_id.len() >= MAX_POSTPONED_COUNT
            || self.now >= proposal.started_at + self.settings.max_update_delay
            || self.get_quorum_round_trip().is_none()
        {
            return false;
        }
        // Only a barrier reply shows that the large proposal of a peer has ended.
        self.request_changes();
        proposal.deadline = self.now + self.settings.attempt_timeout;
        self.proposals.set_timeout(proposal, proposal.phase_ends_at);
        true
    }
}
