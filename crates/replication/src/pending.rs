//! The transactions that a replica knows of and has not yet seen superseded.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use refquorum_types::{NodeId, RefName, SEAT_COUNT};

use crate::name_index::NameIndex;
use crate::weight::select_large_weight;
use crate::{AcceptTime, Ballot, Sequence, Timestamp, Transaction, TransactionId, Vote};

/// An Accept that has been neither voted for nor refused.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenAccept {
    pub ballot: Ballot,
    pub coordinator: NodeId,
    pub broadcast: bool,
    pub accept_time: Option<AcceptTime>,
}

#[derive(Debug)]
pub(crate) struct Pending {
    pub transaction: Arc<Transaction>,
    pub weight: usize,
    /// Its part of [`PendingTable::peer_growth`].
    peer_growth: usize,
    pub first_seen_at: Timestamp,
    /// When a Prepare or an Accept for it was last handled, or else `first_seen_at`.
    pub attempted_at: Timestamp,
    /// That of its latest Accept.
    pub accept_time: Option<AcceptTime>,
    /// This replica's vote, and the sequence at which it first voted for the transaction.
    vote: Option<(Ballot, Sequence)>,
    pub open_accept: Option<OpenAccept>,
    /// For each peer that reported a vote in a barrier reply, that peer's sequence of the vote.
    pub reported_sequences: [Option<Sequence>; SEAT_COUNT],
    pub is_committed: bool,
    /// An Accept that is not relayed has arrived, so the vote needs no verification.
    pub has_original_accept: bool,
    /// The vote or the application waits for objects.
    pub lacks_objects: bool,
    /// The vote or the application waits for disk space.
    pub lacks_space: bool,
    /// When an Accept last arrived although an earlier attempt has had the time to commit.
    pub stalled_at: Option<Timestamp>,
    pub fetch_count: usize,
    /// The earliest time for another fetch of its objects.
    pub next_fetch_at: Timestamp,
}

impl Pending {
    pub fn get_vote(&self) -> Option<Vote> {
        self.vote.map(|(ballot, _)| Vote {
            ballot,
            transaction: self.transaction.clone(),
            accept_time: self.accept_time,
        })
    }

    pub fn get_vote_sequence(&self) -> Option<Sequence> {
        self.vote.map(|(_, sequence)| sequence)
    }

    /// Returns whether a read may have to wait for this transaction.
    pub fn blocks_reads(&self) -> bool {
        self.vote.is_some() || self.reported_sequences.iter().any(Option::is_some)
    }
}

#[derive(Debug, Default)]
pub(crate) struct PendingTable {
    pub by_id: BTreeMap<TransactionId, Pending>,
    pub ids_by_name: NameIndex<TransactionId>,
    ids_by_vote_sequence: BTreeMap<Sequence, TransactionId>,
    own_proposer: u64,
    /// The size of the registers that the transactions of other proposers create.
    pub peer_growth: usize,
    /// The weight of the large transactions.
    pub large_weight: usize,
}

impl PendingTable {
    pub fn new(own_proposer: u64) -> Self {
        Self { own_proposer, ..Self::default() }
    }

    pub fn get_or_insert(&mut self, transaction: &Arc<Transaction>, now: Timestamp) -> &mut Pending {
        self.by_id.entry(transaction.id).or_insert_with(|| {
            self.ids_by_name.insert_key(transaction.iterate_names(), transaction.id);
            let weight = transaction.compute_weight();
            let peer_growth =
                if transaction.id.proposer == self.own_proposer { 0 } else { transaction.compute_growth() };
            self.large_weight += select_large_weight(weight);
            self.peer_growth += peer_growth;
            Pending {
                transaction: transaction.clone(),
                weight,
                peer_growth,
                first_seen_at: now,
                attempted_at: now,
                accept_time: None,
                vote: None,
                open_accept: None,
                reported_sequences: [None; SEAT_COUNT],
                is_committed: false,
                has_original_accept: false,
                lacks_objects: false,
                lacks_space: false,
                stalled_at: None,
                fetch_count: 0,
                next_fetch_at: now,
            }
        })
    }

    pub fn remove_transaction(&mut self, id: TransactionId) {
        self.remove_vote(id);
        if let Some(pending) = self.by_id.remove(&id) {
            self.large_weight -= select_large_weight(pending.weight);
            self.peer_growth -= pending.peer_growth;
            self.ids_by_name.remove_key(pending.transaction.iterate_names(), id);
        }
    }

    /// Records a vote. A repeated vote replaces the ballot and keeps the first sequence.
    pub fn set_vote(&mut self, vote: &Vote, sequence: Sequence, now: Timestamp) {
        let pending = self.get_or_insert(&vote.transaction, now);
        let sequence = pending.get_vote_sequence().unwrap_or(sequence);
        pending.vote = Some((vote.ballot, sequence));
        pending.accept_time = pending.accept_time.max(vote.accept_time);
        self.ids_by_vote_sequence.insert(sequence, vote.transaction.id);
    }

    /// Returns whether there was a vote.
    pub fn remove_vote(&mut self, id: TransactionId) -> bool {
        let vote = self.by_id.get_mut(&id).and_then(|pending| pending.vote.take());
        vote.is_some_and(|(_, sequence)| self.ids_by_vote_sequence.remove(&sequence).is_some())
    }

    pub fn has_votes(&self) -> bool {
        !self.ids_by_vote_sequence.is_empty()
    }

    /// Returns whether this replica has voted for a write of exactly `name`.
    pub fn has_vote_for_name(&self, name: &RefName) -> bool {
        self.ids_by_name.get_keys(name).iter().any(|id| self.by_id[id].get_vote_sequence().is_some())
    }

    pub fn collect_overlapping_votes(&self, names: &[RefName]) -> Vec<Vote> {
        self.ids_by_name.find_overlapping(names).iter().filter_map(|id| self.by_id[id].get_vote()).collect()
    }

    pub fn collect_all_votes(&self) -> Vec<Vote> {
        self.by_id.values().filter_map(Pending::get_vote).collect()
    }

    pub fn collect_votes_after(&self, cursor: Sequence) -> Vec<(Sequence, Arc<Transaction>)> {
        let ids = self.ids_by_vote_sequence.range((Bound::Excluded(cursor), Bound::Unbounded));
        ids.map(|(sequence, id)| (*sequence, self.by_id[id].transaction.clone())).collect()
    }
}
