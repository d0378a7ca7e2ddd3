//! An incremental barrier reply names large transactions by id, because its receiver usually has them from their
//! Accepts. A receiver that cannot resolve an id treats the reply as lost, and a complete reply has no references.

use std::sync::Arc;

use refquorum_types::RefName;

use crate::message::BarrierReply;
use crate::{Host, Register, Replica, Transaction};

impl Transaction {
    /// Returns true only if a replica that has this committed transaction has reached the version of `register`.
    fn implies_register(&self, name: &RefName, register: &Register) -> bool {
        register.version == self.version
            && (register.transaction == self.id || self.writes[0].name.covers_name(name.as_str()))
    }
}

impl<H: Host> Replica<H> {
    /// Replaces the large votes of `reply`, and the registers of recent large commits, by transaction ids.
    pub(crate) fn insert_references(&self, mut reply: BarrierReply) -> BarrierReply {
        if !reply.is_incremental {
            return reply;
        }
        let large_votes = reply.votes.extract_if(.., |(_, transaction)| {
            self.pending.by_id[&transaction.id].weight > self.settings.max_inline_weight
        });
        reply.references.votes =
            large_votes.map(|(sequence, transaction)| (sequence, transaction.id)).collect();
        for transaction in self.recent_commits.iterate_large_after(reply.start) {
            let register_count = reply.registers.len();
            reply.registers.retain(|(name, register)| !transaction.implies_register(name, register));
            reply
                .references
                .commits
                .extend((reply.registers.len() < register_count).then_some(transaction.id));
        }
        reply
    }

    /// Applies the commits that `reply` names and restores its votes. Returns whether it is then a whole snapshot.
    pub(crate) fn resolve_references(&mut self, reply: &mut BarrierReply) -> bool {
        for &id in &reply.references.commits {
            self.mark_committed(id);
            while let Some(id) = self.woken_transactions.pop_first() {
                self.advance_transaction(id);
            }
        }
        for &(sequence, id) in &reply.references.votes {
            match self.pending.by_id.get(&id) {
                Some(pending) => reply.votes.push((sequence, Arc::clone(&pending.transaction))),
                None if self.recent_commits.contains_large(id) => {}
                None => return false,
            }
        }
        reply.references.commits.iter().all(|id| self.recent_commits.contains_large(*id))
    }
}
