//! The state that the new occupant of a seat copies before it votes.

use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};

use crate::divergence::collect_divergences;
use crate::recovery::{collect_undecided_votes, select_votes};
use crate::{Divergence, Host, Register, Registers, Replica, Vote};

/// One snapshot of a replica. The default stands for a voter that has no state for the repository.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatCopy {
    pub registers: Vec<(RefName, Register)>,
    pub votes: Vec<Vote>,
    pub divergence: Option<Divergence>,
}

impl<H: Host> Replica<H> {
    /// The host calls this only as a voter that has durably adopted the epoch of the new occupant.
    pub fn export_seat_copy(&self) -> SeatCopy {
        SeatCopy {
            registers: self.committed.registers.collect_registers(),
            votes: self.pending.collect_all_votes(),
            divergence: self.divergence.clone(),
        }
    }

    /// Returns the objects that an import of `copies` needs.
    pub fn list_import_oids(&self, copies: &[SeatCopy]) -> Vec<ObjectId> {
        self.merge_seat_copies(copies).2
    }

    /// Returns the newest registers of this replica and `copies`, and their votes that may be committed.
    pub(crate) fn combine_seat_copies(&self, copies: &[SeatCopy]) -> (Registers, Vec<Vote>) {
        let mut merged = self.committed.registers.clone();
        let mut votes = self.pending.collect_all_votes();
        for copy in copies {
            merged.merge_registers(copy.registers.clone());
            votes.extend(copy.votes.iter().cloned());
        }
        let votes = select_votes(collect_undecided_votes(votes, &merged));
        (merged, votes)
    }

    /// Returns the registers and votes that an import of `copies` stores, and their objects.
    fn merge_seat_copies(&self, copies: &[SeatCopy]) -> (Vec<(RefName, Register)>, Vec<Vote>, Vec<ObjectId>) {
        let (merged, votes) = self.combine_seat_copies(copies);
        let (registers, mut oids) = self.select_newer_registers(&merged);
        if self.host.may_lack_objects() {
            oids = merged.iterate_prefix("").filter_map(|(_, register)| register.get_oid()).collect();
        }
        oids.extend(votes.iter().flat_map(|vote| vote.transaction.collect_oids()));
        (registers, votes, oids)
    }

    /// Adopts `copies` while this node does not vote yet. Before it votes, the host imports those of three
    /// distinct other seats in one call, and makes the resulting records durable.
    ///
    /// If the copies prove or report a divergence, the replica stores them only as input for its resolution.
    ///
    /// If objects are absent, nothing changes and the error lists all that the result needs. The host
    /// fetches them and calls again, with new copies if the sources no longer have them.
    pub fn import_seat_copies(&mut self, copies: &[SeatCopy]) -> Result<(), Vec<ObjectId>> {
        self.run_step(|replica| {
            let (registers, votes, oids) = replica.merge_seat_copies(copies);
            if !replica.host.touch_objects(&oids) {
                return Err(oids);
            }
            replica.store_seat_copies(copies, registers, votes);
            Ok(())
        })
    }

    /// Like [`Self::import_seat_copies`], without the objects of the registers. The replica then votes, but replaces no
    /// lost holder of those. A vote needs its objects: it blocks its names, and its only other holder may be lost.
    pub fn import_without_objects(&mut self, copies: &[SeatCopy]) -> Result<(), Vec<ObjectId>> {
        self.run_step(|replica| {
            let (registers, votes, oids) = replica.merge_seat_copies(copies);
            let mut vote_oids: Vec<_> =
                votes.iter().flat_map(|vote| vote.transaction.collect_oids()).collect();
            // A vote also retains the values that it replaces, for the history.
            let (merged, _) = replica.combine_seat_copies(copies);
            let names = votes.iter().flat_map(|vote| vote.transaction.iterate_names());
            vote_oids.extend(names.filter_map(|name| merged.get_register(name.as_str())?.get_oid()));
            if !replica.host.touch_objects(&vote_oids) {
                return Err(vote_oids);
            }
            replica.tolerate_absent_objects(&oids);
            replica.store_seat_copies(copies, registers, votes);
            Ok(())
        })
    }

    fn store_seat_copies(
        &mut self,
        copies: &[SeatCopy],
        registers: Vec<(RefName, Register)>,
        votes: Vec<Vote>,
    ) {
        let divergences = collect_divergences(&self.committed.registers, copies);
        self.change_registers(registers, None);
        divergences.into_iter().for_each(|divergence| self.record_divergence(divergence));
        votes.into_iter().for_each(|vote| self.store_vote(vote));
    }
}
