//! The verification of stored objects before the vote for a relayed Accept.
//!
//! The insertion of a pushed pack verifies the stored duplicates of its objects. Only the coordinator of the push has
//! that pack. See `journal/bugs/b273-vote-without-attachment.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use crate::{Host, Replica, Transaction, TransactionId};

/// A transaction that is evicted before its vote is verified again.
const MAX_VERIFIED_ID_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct Verifications {
    running_ids: BTreeSet<TransactionId>,
    /// Oldest first. A delegation precedes the pending entry of its transaction, and a verification can outlast it.
    verified_ids: VecDeque<TransactionId>,
}

impl Verifications {
    pub fn is_running(&self) -> bool {
        !self.running_ids.is_empty()
    }

    pub fn mark_verified(&mut self, id: TransactionId) {
        if self.verified_ids.len() == MAX_VERIFIED_ID_COUNT {
            self.verified_ids.pop_front();
        }
        self.verified_ids.push_back(id);
    }
}

impl<H: Host> Replica<H> {
    /// Ends a call of [`Host::verify_objects`]. Unless `has_succeeded`, the vote needs another verification.
    pub fn handle_verification_end(&mut self, id: TransactionId, has_succeeded: bool) {
        self.run_step(|replica| {
            replica.verifications.running_ids.remove(&id);
            if has_succeeded {
                replica.verifications.mark_verified(id);
            }
            if replica.pending.by_id.get(&id).is_some_and(|pending| pending.open_accept.is_some()) {
                replica.woken_transactions.insert(id);
            }
        });
    }

    /// Returns whether the open Accept of the ready `transaction` must not be answered yet. If so, a verification is
    /// running afterwards, unless the transaction has committed without this replica's vote.
    pub(crate) fn require_verification(&mut self, transaction: &Arc<Transaction>) -> bool {
        let (id, pending) = (transaction.id, &self.pending.by_id[&transaction.id]);
        if transaction.attached_oids.is_empty()
            || self.verifications.verified_ids.iter().rev().any(|other| *other == id)
        {
            return false;
        }
        if !pending.is_committed && self.verifications.running_ids.insert(id) {
            self.host.verify_objects(transaction.clone());
        }
        true
    }
}
