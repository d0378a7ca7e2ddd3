//! Selects the earlier values to which a source of a recovery returns its refs.
//!
//! A reversion undoes transactions. To undo one as a whole, each other ref that still has its value is reverted too,
//! which can undo further ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use refquorum_replication::{Register, Registers, TransactionId};
use refquorum_types::{ObjectId, RefName};

use crate::repository::history::entries::{HistoryEntry, build_key_prefix};
use crate::repository::history::has_history;

/// Identifies the transaction that wrote a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Writer {
    Id(TransactionId),
    /// An entry has no id, but all entries of one transaction have its time, and all its values its version.
    TimeAndVersion(SystemTime, u64),
}

/// The entry of the value to which each ref returns, or `None` if its history has no such value.
pub(super) type Reversions<'a> = BTreeMap<&'a RefName, Option<&'a HistoryEntry>>;

pub(super) struct Findings {
    pub registers: Registers,
    /// Sorted by key, which lists the newest entry of a ref first.
    pub history: Vec<(Vec<u8>, HistoryEntry)>,
    /// The registers of the fallback values in `history`, by key.
    pub fallback_registers: BTreeMap<Vec<u8>, Register>,
    /// The values of registers, votes and history entries that cannot be read.
    pub lost_oids: BTreeSet<ObjectId>,
}

impl Findings {
    pub fn is_lost(&self, oid: Option<ObjectId>) -> bool {
        oid.is_some_and(|oid| self.lost_oids.contains(&oid))
    }

    pub fn iterate_entries(
        &self,
        name: &RefName,
    ) -> impl Iterator<Item = &(Vec<u8>, HistoryEntry)> + use<'_> {
        let prefix = build_key_prefix(name);
        let start = self.history.partition_point(|(key, _)| *key < prefix);
        self.history[start..].iter().take_while(move |(key, _)| key.starts_with(&prefix))
    }

    /// Returns the unreadable refs, and with `includes_related` the other refs of the undone transactions.
    pub fn select_reversions(&self, includes_related: bool) -> Reversions<'_> {
        let mut undone_writers = BTreeSet::new();
        loop {
            let (mut reversions, mut writers) = (Reversions::new(), Vec::new());
            for (name, register) in self.registers.iterate_prefix("").filter(|(name, _)| has_history(name)) {
                let (skipped_writers, entry) = self.select_value(name, register, &undone_writers);
                if !skipped_writers.is_empty() {
                    // A ref that was deleted cannot return while its name is the directory of another.
                    let has_descendant =
                        self.registers.iterate_descendants(name).any(|(_, other)| other.value.is_some());
                    reversions.insert(name, entry.filter(|_| !has_descendant));
                    if self.is_lost(register.get_oid()) || reversions[name].is_some() {
                        writers.extend(skipped_writers);
                    }
                }
            }
            let previous_count = undone_writers.len();
            undone_writers.extend(writers);
            if !includes_related || undone_writers.len() == previous_count {
                return reversions;
            }
        }
    }

    /// Finds the latest value of a ref that is readable and not undone. Returns the writers of the later values, which
    /// are none if that is the current one, and its entry.
    fn select_value(
        &self,
        name: &RefName,
        register: &Register,
        undone_writers: &BTreeSet<Writer>,
    ) -> (Vec<Writer>, Option<&HistoryEntry>) {
        let mut older_entries = self.iterate_entries(name).map(|(_, entry)| entry);
        let (mut writers, mut start_index) = (vec![Writer::Id(register.transaction)], 0);
        let (mut oid, mut version, mut entry) = (register.get_oid(), register.version, None);
        loop {
            let older_entry = older_entries.next();
            let change = older_entry.filter(|older| older.new_oid.is_none_or(|new_oid| new_oid == oid));
            writers.extend(
                change.and_then(|change| Some(Writer::TimeAndVersion(change.transaction_time?, version))),
            );
            if !self.is_lost(oid)
                && !writers[start_index..].iter().any(|writer| undone_writers.contains(writer))
            {
                writers.truncate(start_index);
                return (writers, entry);
            }
            let Some(older) = older_entry else { return (writers, None) };
            (oid, version, entry, start_index) = (older.oid, older.version, older_entry, writers.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use refquorum_replication::{AcceptTime, ReplacementCause, Value};
    use refquorum_types::RefTarget;

    use super::*;
    use crate::repository::history::entries::build_key;

    fn build_oid(value: u8) -> Option<ObjectId> {
        (value > 0).then(|| ObjectId::from([value; 20]))
    }

    /// Each of `transactions` sets refs to values, where 0 is absent. Value 9 is unreadable.
    fn build_findings(transactions: &[&[(&str, u8)]]) -> Findings {
        let (mut registers, mut history) = (BTreeMap::<RefName, Register>::new(), BTreeMap::new());
        for (version, writes) in (1..).zip(transactions) {
            for (name, value) in *writes {
                let (name, new_oid) = (RefName::from_trusted(&format!("refs/{name}")), build_oid(*value));
                let value = new_oid.map(|oid| Value::Object(RefTarget { oid, peeled: None }));
                let transaction = TransactionId { proposer: 1, counter: version };
                let old = registers.insert(name.clone(), Register { version, value, transaction });
                let (old_version, oid) = old.map_or((version - 1, None), |old| (old.version, old.get_oid()));
                let accept_time =
                    Some(AcceptTime { purge_count: 0, unix_time: Duration::from_secs(version) });
                let cause = ReplacementCause::Applied { accept_time, new_oid };
                let entry = HistoryEntry::new(old_version, oid, cause, SystemTime::UNIX_EPOCH);
                history.insert(build_key(&name, old_version), entry);
            }
        }
        let mut snapshot = Registers::default();
        snapshot.merge_registers(registers.into_iter().collect());
        let (history, lost_oids) = (history.into_iter().collect(), build_oid(9).into_iter().collect());
        Findings { registers: snapshot, history, fallback_registers: BTreeMap::new(), lost_oids }
    }

    #[test]
    fn reverts_each_ref_that_still_has_a_value_of_an_undone_transaction() {
        let findings = build_findings(&[
            &[("a", 1), ("b", 1), ("c", 1), ("d", 1), ("e", 1), ("f", 1), ("g", 1)],
            &[("a", 9), ("b", 2), ("c", 2), ("d", 2), ("e", 0), ("f", 0)],
            &[("g", 2)],
            &[("d", 3), ("f/x", 1)],
            &[("a", 9), ("c", 4), ("h", 1)],
        ]);
        let list_values = |includes_related| {
            let reversions = findings.select_reversions(includes_related).into_iter();
            Vec::from_iter(
                reversions.map(|(name, entry)| (&name.as_str()[5..], entry.map(|entry| entry.oid))),
            )
        };
        let (first, absent) = (Some(build_oid(1)), Some(None));
        assert_eq!(list_values(false), [("a", first)]);
        let expected = [("a", first), ("b", first), ("c", first), ("e", first), ("f", None), ("h", absent)];
        assert_eq!(list_values(true), expected);
    }
}
