//! Transactions, and their relation to a snapshot of registers.

use std::collections::BTreeMap;
use std::sync::Arc;

use refquorum_types::{Actor, ObjectId, RefName};
use serde::{Deserialize, Serialize};

use crate::name_index::iterate_covering_names;
use crate::{Register, Registers, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransactionId {
    /// Unique to one start of one node process.
    pub proposer: u64,
    pub counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub name: RefName,
    /// `None` deletes the register's value.
    pub value: Option<Value>,
}

/// An atomic change that is valid for exactly one state of the registers that overlap its writes.
///
/// A write also covers its directory: live descendants move to the new version, and tombstones there
/// are dropped. A no-op write of a directory name is therefore a vacuum of its tombstones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub id: TransactionId,
    /// Greater than every version in `read_set`.
    pub version: u64,
    pub writes: Vec<Write>,
    /// The version of every register that overlaps a written name, sorted by name.
    pub read_set: Vec<(RefName, u64)>,
    /// Drops the live descendants of the written names as well.
    pub removes_descendants: bool,
    /// The objects in the attachment of its Accept, and the stored ones that it links at a new path. A replica that votes
    /// without that attachment verifies its copies.
    #[serde(with = "refquorum_types::added_field")]
    pub attached_oids: Vec<ObjectId>,
    /// The token of the request. The protocol only carries it.
    #[serde(with = "refquorum_types::added_field")]
    pub actor: Option<Arc<Actor>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// An overlapping register is newer than the read set: the transaction was applied or never will be.
    Superseded,
    Ready,
    /// The read set is newer than the registers, so the replica must catch up.
    Ahead,
}

/// What a replica knows of a superseded transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    Applied,
    NotApplied,
    /// Later updates hide whether it was applied.
    Unknown,
}

impl Transaction {
    pub(crate) fn new(
        id: TransactionId,
        writes: Vec<Write>,
        removes_descendants: bool,
        registers: &Registers,
    ) -> Self {
        let overlapping = writes.iter().flat_map(|write| registers.iterate_overlapping(&write.name));
        let mut read_set: Vec<_> =
            overlapping.map(|(name, register)| (name.clone(), register.version)).collect();
        read_set.sort_unstable();
        read_set.dedup();
        let version = read_set.iter().map(|(_, version)| *version).max().unwrap_or(0) + 1;
        Self { id, version, writes, read_set, removes_descendants, attached_oids: Vec::new(), actor: None }
    }

    pub fn iterate_names(&self) -> impl Iterator<Item = &RefName> {
        self.writes.iter().map(|write| &write.name)
    }

    /// Returns the objects that a replica must hold to vote for or apply this transaction.
    pub fn collect_oids(&self) -> Vec<ObjectId> {
        self.writes.iter().filter_map(|write| write.value.as_ref()?.get_oid()).collect()
    }

    /// Returns the version of `name` in the read set, by the rule of [`Registers::get_version`].
    pub(crate) fn get_read_version(&self, name: &RefName) -> u64 {
        let find_version = |name: &str| {
            let index = self.read_set.binary_search_by(|(other, _)| other.as_str().cmp(name)).ok()?;
            Some(self.read_set[index].1)
        };
        find_version(name.as_str())
            .or_else(|| iterate_covering_names(name.as_str()).filter_map(find_version).max())
            .unwrap_or(0)
    }

    pub(crate) fn get_status(&self, registers: &Registers) -> Status {
        // The entries of the read set before this index equal their registers, and need no second search.
        let mut equal_count = 0;
        for (name, register) in self.iterate_names().flat_map(|name| registers.iterate_overlapping(name)) {
            let next_entry = self.read_set.get(equal_count);
            if next_entry.is_some_and(|(other, version)| *version == register.version && other == name) {
                equal_count += 1;
            } else if register.version > self.get_read_version(name) {
                return Status::Superseded;
            }
        }
        let is_newer = |(name, version): &(RefName, u64)| *version > registers.get_version(name.as_str());
        if self.read_set[equal_count..].iter().any(is_newer) { Status::Ahead } else { Status::Ready }
    }

    /// Returns whether a written register carries this transaction's id, which proves that it committed.
    pub(crate) fn is_last_writer(&self, registers: &Registers) -> bool {
        let mut written = registers.find_registers(self.iterate_names().map(RefName::as_str));
        written.any(|(_, register)| register.transaction == self.id)
    }

    /// Returns `Some` if this transaction, which was ready before the last change of `registers`, is now
    /// superseded. That change applied the transaction `applied_id`, or else merged a snapshot.
    pub(crate) fn find_resolution(
        &self,
        registers: &Registers,
        applied_id: Option<TransactionId>,
    ) -> Option<Resolution> {
        if applied_id == Some(self.id) || self.is_last_writer(registers) {
            Some(Resolution::Applied)
        } else if self.get_status(registers) != Status::Superseded {
            None
        } else if applied_id.is_some()
            || self.iterate_names().any(|name| registers.get_version(name.as_str()) <= self.version)
        {
            Some(Resolution::NotApplied)
        } else {
            Some(Resolution::Unknown)
        }
    }

    /// Returns the registers that change when this transaction is applied to `registers`, where it is ready.
    pub(crate) fn compute_changes(&self, registers: &Registers) -> Vec<(RefName, Register)> {
        let mut changes = BTreeMap::new();
        if !self.removes_descendants {
            let descendants = self.iterate_names().flat_map(|name| registers.iterate_descendants(name));
            for (name, register) in descendants.filter(|(_, register)| register.value.is_some()) {
                changes.insert(name.clone(), Register { version: self.version, ..register.clone() });
            }
        }
        for Write { name, value } in &self.writes {
            changes.insert(
                name.clone(),
                Register { version: self.version, value: value.clone(), transaction: self.id },
            );
        }
        changes.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_transaction(counter: u64, name: &str, is_live: bool, registers: &Registers) -> Transaction {
        let value = is_live.then(|| Value::Data(counter.to_string().into()));
        let writes = vec![Write { name: RefName::from_trusted(name), value }];
        Transaction::new(TransactionId { proposer: 0, counter }, writes, false, registers)
    }

    fn apply_write(registers: &mut Registers, counter: u64, name: &str, is_live: bool) -> TransactionId {
        let transaction = build_transaction(counter, name, is_live, registers);
        registers.merge_registers(transaction.compute_changes(registers));
        transaction.id
    }

    #[test]
    fn lifts_live_descendants_and_drops_tombstones_on_a_directory_write() {
        let mut registers = Registers::default();
        apply_write(&mut registers, 1, "a/b", true);
        // `a-b` sorts between `a` and `a/b`, but is not in the directory.
        apply_write(&mut registers, 2, "a-b", false);
        apply_write(&mut registers, 3, "a/c", true);
        let old_snapshot = registers.collect_registers();
        apply_write(&mut registers, 4, "a/c", false);
        apply_write(&mut registers, 5, "a", false);
        registers.merge_registers(old_snapshot);
        let actual: Vec<_> =
            registers.iterate_prefix("").map(|(name, register)| (name.as_str(), register.version)).collect();
        assert_eq!(actual, [("a", 3), ("a-b", 1), ("a/b", 3)]);
        assert_eq!(registers.get_version("a/c"), 3);
    }

    #[test]
    fn resolves_a_transaction_that_a_directory_write_supersedes() {
        let mut registers = Registers::default();
        let transaction = build_transaction(1, "a/b", true, &registers);
        let sibling_id = apply_write(&mut registers, 2, "a/c", true);
        assert_eq!(transaction.find_resolution(&registers, Some(sibling_id)), None);
        let vacuum_id = apply_write(&mut registers, 3, "a", false);
        assert_eq!(transaction.find_resolution(&registers, Some(vacuum_id)), Some(Resolution::NotApplied));
        assert_eq!(transaction.find_resolution(&registers, None), Some(Resolution::Unknown));
    }
}
