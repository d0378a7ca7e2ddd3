//! Delegation: a coordinator whose majority is far away has a peer with a near majority propose its transaction.
//!
//! That takes one far round trip instead of two for a Prepare and an Accept. The transaction is complete, so it
//! commits at most once, whoever proposes it. After a timeout, the coordinator proposes it itself.

use std::sync::Arc;

use refquorum_types::{NodeId, SEAT_COUNT};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::name_index::compute_minimal_cover;
use crate::proposal::{Goal, Phase, Proposal};
use crate::proposer::Progress;
use crate::{Host, Priority, Replica, Submission, Transaction};

/// A larger transaction takes longer to process at one more replica than the round trip that it would save.
const MAX_DELEGATED_WEIGHT: usize = 512;

impl<H: Host> Replica<H> {
    /// Returns whether the nearest responsive majority is within `near_round_trip`.
    pub(crate) fn has_near_majority(&self) -> bool {
        self.get_quorum_round_trip().is_some_and(|time| time <= self.settings.near_round_trip)
    }

    /// Returns the seat that should propose the first attempt of an update. The same name gives the same seat,
    /// which then often holds a ballot.
    pub(crate) fn choose_delegate(&self, proposal: &Proposal<H::UpdateToken>) -> Option<usize> {
        let is_preparing = |other: &Proposal<_>| matches!(other.goal, Goal::Hold);
        if proposal.weight > MAX_DELEGATED_WEIGHT
            || self.has_near_majority()
            || self.proposals.iterate_overlapping(&proposal.names).any(is_preparing)
        {
            return None;
        }
        // A near peer cannot be much closer to a majority than this node, and a farther one saves no time.
        let (near_round_trip, quorum_round_trip) =
            (self.settings.near_round_trip, self.get_quorum_round_trip()?);
        let is_candidate = |seat: &usize| {
            let round_trip = self.host.get_round_trip(self.group.seats[*seat].node).unwrap_or_default();
            self.catch_up.peers[*seat].has_near_majority
                && round_trip > near_round_trip
                && round_trip <= quorum_round_trip + near_round_trip
                && !self.is_overdue(*seat, round_trip)
        };
        let seats: SmallVec<[usize; SEAT_COUNT]> = self.iterate_peer_seats().filter(is_candidate).collect();
        let hash = xxh3_64(proposal.names[0].as_str().as_bytes()) as usize;
        seats.get(hash % seats.len().max(1)).copied()
    }

    /// Sends the transaction to every peer, so that each has its objects before the delegate's Accept arrives.
    pub(crate) fn delegate_transaction(
        &mut self,
        proposal: &mut Proposal<H::UpdateToken>,
        transaction: Arc<Transaction>,
        seat: usize,
    ) -> Progress {
        let delegate = self.group.seats[seat].node;
        let allowance = self.settings.lag_timeout + self.get_size_allowance(proposal.weight);
        let timeout_at = self.now + self.add_round_trips(allowance, 2);
        self.proposals.set_phase(proposal, Phase::Delegated, timeout_at);
        let progress = self.submit_transaction(proposal, Submission::Delegate { delegate, transaction });
        if progress.is_none() {
            self.catch_up.peers[seat].unanswered_since.get_or_insert(self.now);
        }
        progress
    }

    pub(crate) fn handle_delegation(&mut self, delegate: NodeId, transaction: Arc<Transaction>) {
        if delegate != self.host.get_node_id() {
            return;
        }
        let names = compute_minimal_cover(transaction.iterate_names().cloned());
        self.start_proposal(Goal::Delegated(transaction), names, Priority::Normal);
    }
}
