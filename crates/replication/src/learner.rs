//! The learner role: counts votes, applies committed transactions, and wakes what waits for a change.

use refquorum_types::{QUORUM_SIZE, RefName};

use crate::proposal::ProposalId;
use crate::transaction::Status;
use crate::{Ballot, Host, Message, Register, Replica, Timestamp, TransactionId, Vote};

/// A set of seat indexes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SeatSet(u8);

impl SeatSet {
    /// Returns whether `seat` was absent.
    pub fn insert_seat(&mut self, seat: usize) -> bool {
        let previous = self.0;
        self.0 |= 1 << seat;
        self.0 != previous
    }

    pub fn contains_seat(self, seat: usize) -> bool {
        self.0 & 1 << seat != 0
    }

    pub fn count_seats(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl FromIterator<usize> for SeatSet {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |bits, seat| bits | 1 << seat))
    }
}

/// The votes for one transaction under one ballot.
#[derive(Debug)]
pub(crate) struct Tally {
    pub voters: SeatSet,
    pub created_at: Timestamp,
    /// The local proposal that sent the Accept.
    pub proposal: Option<ProposalId>,
}

impl<H: Host> Replica<H> {
    pub(crate) fn get_tally_mut(&mut self, id: TransactionId, ballot: Ballot) -> &mut Tally {
        let tally = Tally { voters: SeatSet::default(), created_at: self.now, proposal: None };
        self.tallies.entry((id, ballot)).or_insert(tally)
    }

    pub(crate) fn is_chosen(&self, id: TransactionId, ballot: Ballot) -> bool {
        self.tallies.get(&(id, ballot)).is_some_and(|tally| tally.voters.count_seats() >= QUORUM_SIZE)
    }

    pub(crate) fn handle_accepted(&mut self, seat: usize, ballot: Ballot, id: TransactionId) {
        self.confirm_transaction(id);
        let tally = self.get_tally_mut(id, ballot);
        if !tally.voters.insert_seat(seat) || tally.voters.count_seats() != QUORUM_SIZE {
            return;
        }
        self.proposals.woken_ids.extend(self.tallies[&(id, ballot)].proposal);
        if ballot.proposer == self.host.get_ballot_clock().get_proposer() {
            self.send_message(&self.list_nodes(), Message::Commit { transaction: id });
        }
        self.mark_committed(id);
    }

    /// Notes that a transaction is committed. An unknown one is ignored: catch-up delivers its effect.
    pub(crate) fn mark_committed(&mut self, id: TransactionId) {
        self.confirm_transaction(id);
        if let Some(pending) = self.pending.by_id.get_mut(&id) {
            pending.is_committed = true;
            self.woken_transactions.insert(id);
        }
    }

    /// Drops, applies or votes for a pending transaction, as far as the local state allows.
    pub(crate) fn advance_transaction(&mut self, id: TransactionId) {
        let Some(pending) = self.pending.by_id.get_mut(&id) else { return };
        let transaction = pending.transaction.clone();
        (pending.lacks_objects, pending.lacks_space) = (false, false);
        match transaction.get_status(&self.committed.registers) {
            Status::Superseded => {
                if pending.is_committed {
                    self.remember_commit(transaction);
                } else if let Some(accept) = pending.open_accept {
                    self.send_refusal(accept.coordinator, accept.ballot, Some(id));
                }
                self.discard_vote(id);
                self.pending.remove_transaction(id);
            }
            _ if !pending.is_committed && pending.open_accept.is_none() => {}
            Status::Ahead => self.schedule_catch_up(),
            Status::Ready if self.endorsements.storing_ids.contains(&id) => {}
            Status::Ready => {
                let has_space = self.has_space_for_transaction(&self.pending.by_id[&id]);
                let oids = self.collect_required_oids(&transaction);
                let pending = self.pending.get_or_insert(&transaction, self.now);
                pending.lacks_space = !has_space;
                if has_space && !self.host.touch_objects(&oids) {
                    pending.lacks_objects = true;
                    self.catch_up.should_fetch_transactions = true;
                }
                if pending.lacks_space || pending.lacks_objects {
                    for name in transaction.iterate_names().take_while(|_| pending.is_committed) {
                        self.host.report_unapplied_change(name);
                    }
                    return;
                }
                // The coordinator may be waiting for this vote even if the others' votes reached this replica.
                let (accept, is_committed) = (pending.open_accept.take(), pending.is_committed);
                if accept.is_some() && !pending.has_original_accept && self.require_verification(&transaction)
                {
                    self.pending.get_or_insert(&transaction, self.now).open_accept = accept;
                } else if let Some(accept) = accept {
                    self.answer_accept(
                        accept,
                        Vote {
                            ballot: accept.ballot,
                            transaction: transaction.clone(),
                            accept_time: accept.accept_time,
                        },
                    );
                }
                if is_committed {
                    self.records.push(crate::Record::Applied(transaction.clone()));
                    self.change_registers(transaction.compute_changes(&self.committed.registers), Some(id));
                }
            }
        }
    }

    /// Changes `committed`, by the whole transaction `applied_id` or else by one whole snapshot.
    /// The caller has touched the objects.
    pub(crate) fn change_registers(
        &mut self,
        registers: Vec<(RefName, Register)>,
        applied_id: Option<TransactionId>,
    ) {
        let names: Vec<RefName> = registers.iter().map(|(name, _)| name.clone()).collect();
        let mut deleted_names = Vec::new();
        for (name, register) in &registers {
            self.promises.end_protection(name, register.transaction.proposer);
            deleted_names.extend(register.value.is_none().then(|| name.clone()));
        }
        let (start_index, voted_values) =
            (self.records.len(), applied_id.is_none().then(|| self.list_voted_values(&names)));
        let allocate_sequence = || Self::advance_sequence(&mut self.host, &mut self.latest_sequence);
        self.committed.insert_registers(registers, allocate_sequence, &mut self.records);
        self.record_replaced_values(start_index, applied_id, voted_values);
        self.have_registers_changed |= !names.is_empty();
        self.woken_transactions.extend(self.pending.ids_by_name.find_overlapping(&names));
        self.proposals.handle_change(&names, &self.committed.registers, applied_id);
        self.prune_missing_registers(&names);
        self.reads.should_check_blocked = true;
        if applied_id.is_some() {
            self.vacuum_early(&deleted_names);
        } else {
            self.clear_resolved_divergence();
        }
    }
}
