//! Takes back registers and votes whose objects are lost, as a restoration of an older disk would.

use std::sync::Arc;

use refquorum_types::{ObjectId, RefName};

use crate::transaction::Status;
use crate::{Host, Register, Replica, StoredRegister};

impl<H: Host> Replica<H> {
    /// Replaces each register of `reversions` with an earlier one, or with `None` forgets it, and discards the votes
    /// that need one of `lost_oids` or a reverted version. No earlier register may be older than an ancestor of its name.
    ///
    /// The host calls this only while the repository has fewer than three intact replicas, before a recovery.
    pub fn revert_registers(&mut self, reversions: Vec<(RefName, Option<Register>)>, lost_oids: &[ObjectId]) {
        self.run_step(|replica| {
            let oids = reversions.iter().filter_map(|(_, register)| register.as_ref()?.get_oid());
            replica.tolerate_absent_objects(&oids.collect::<Vec<_>>());
            for (name, register) in reversions {
                let sequence = Self::advance_sequence(&mut replica.host, &mut replica.latest_sequence);
                let stored = register.map(|register| Arc::new(StoredRegister { register, sequence }));
                replica.records.push(replica.committed.replace_register(name, stored));
                replica.have_registers_changed = true;
            }
            for vote in replica.pending.collect_all_votes() {
                let transaction = vote.transaction;
                // A vote that has read a reverted version could never be decided.
                if transaction.get_status(&replica.committed.registers) == Status::Ahead
                    || transaction.collect_oids().iter().any(|oid| lost_oids.contains(oid))
                {
                    replica.discard_vote(transaction.id);
                    replica.pending.remove_transaction(transaction.id);
                }
            }
        });
    }
}
