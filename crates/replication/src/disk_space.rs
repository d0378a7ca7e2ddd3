//! The rules of a replica whose disk is nearly full.
//!
//! Without space for objects, it merges the registers alone. It can then vote for the deletion of the repository, and
//! collect what the refs no longer reach. Without space for registers, it stores only the votes and merges
//! that no other replica can replace.

use refquorum_types::ObjectId;

use crate::pending::Pending;
use crate::{Host, Registers, Replica, Transaction};

impl<H: Host> Replica<H> {
    /// Merges the snapshot of the [`FetchKind::Merge`](crate::FetchKind::Merge) in progress, whose objects do not fit.
    pub fn merge_without_objects(&mut self) {
        self.run_step(|replica| {
            let Some(snapshot) = replica.catch_up.get_fetched_snapshot() else { return };
            if replica.has_space_for_merge(snapshot) {
                let (registers, oids) = replica.select_newer_registers(snapshot);
                replica.tolerate_absent_objects(&oids);
                replica.change_registers(registers, None);
            }
        });
    }

    /// Precedes the records of registers with the values `oids`, some of which may be absent.
    pub(crate) fn tolerate_absent_objects(&mut self, oids: &[ObjectId]) {
        if !self.host.touch_objects(oids) {
            self.host.record_absent_objects();
        }
    }

    /// Returns the objects that this replica needs to vote for or apply `transaction`. They include the replaced
    /// values, because three voters must retain those for the history.
    pub(crate) fn collect_required_oids(&self, transaction: &Transaction) -> Vec<ObjectId> {
        let mut oids = transaction.collect_oids();
        if self.host.may_lack_objects() {
            oids.extend(self.collect_local_oids(transaction.iterate_names()));
        }
        oids
    }

    /// Returns whether `pending` does not commit without this replica. It would block its refs and every write of the
    /// root, because an undecided transaction can only be completed.
    fn is_vote_needed(&self, pending: &Pending) -> bool {
        let is_recent = |time| self.now < time + self.settings.request_timeout;
        pending.open_accept.is_some() && !pending.is_committed && pending.stalled_at.is_some_and(is_recent)
    }

    /// A transaction for which this replica has voted is always applied.
    pub(crate) fn has_space_for_transaction(&self, pending: &Pending) -> bool {
        let writes = pending.transaction.writes.iter().map(|write| (&write.name, write.value.as_ref()));
        pending.get_vote_sequence().is_some() || self.host.has_space(writes, self.is_vote_needed(pending))
    }

    /// A merge is urgent if a read that no other replica can answer waits for it, or a vote that is needed.
    pub(crate) fn has_space_for_merge(&self, snapshot: &Registers) -> bool {
        let iterate_writes =
            || snapshot.iterate_prefix("").map(|(name, register)| (name, register.value.as_ref()));
        let awaits_vote = |pending| self.is_vote_needed(pending);
        self.host.has_space(iterate_writes(), false)
            || ((self.reads.has_waiting_caller() || self.pending.by_id.values().any(awaits_vote))
                && self.host.has_space(iterate_writes(), true))
    }
}
