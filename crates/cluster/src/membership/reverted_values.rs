//! Selects the earlier values to which a source of a recovery returns its refs.
//!
//! A reversion undoes transactions. To undo one as a whole, each other ref that still has its value is reverted too,
//! which can undo further ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use refquorum_replication::{Register, Registers, TransactionId};
use refquorum_types::{ObjectId, RefName};

use crate::repository::history::entries::{HistoryEntry, build_key_prefix, decode_name};
use crate::repository::history::has_history;

/// Identifies the transaction that wrote a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Writer {
    Id(TransactionId),
    /// An entry has no id, but all entries of one transaction have its time, and all its values its version.
    TimeAndVersion(SystemTime, u64),
}

#[derive(Clone, Copy)]
pub(super) struct RefValue {
    pub oid: Option<ObjectId>,
    pub version: u64,
}

/// The value to which each ref returns, or `None` if its history does not show one.
pub(super) type Reversions = BTreeMap<RefName, Option<RefValue>>;

pub(super) struct Findings {
    pub registers: Registers,
    /// Sorted by key, which lists the newest entry of a ref first.
    pub history: Vec<(Vec<u8>, HistoryEntry)>,
    /// The registers of the fallback values in `history`, by key.
    pub fallback_registers: BTreeMap<Vec<u8>, Option<Register>>,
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
    pub fn select_reversions(&self, includes_related: bool) -> Reversions {
        let mut undone_writers = BTreeSet::new();
        loop {
            let (mut reversions, mut writers) = (Reversions::new(), Vec::new());
            for (name, register) in self.registers.iterate_prefix("").filter(|(name, _)| has_history(name)) {
                let (skipped_writers, value) = self.select_value(name, register, &undone_writers);
                if !skipped_writers.is_empty() {
                    // A ref that was deleted cannot return while its name is the directory of another.
                    let has_descendant =
                        self.registers.iterate_descendants(name).any(|(_, other)| other.value.is_some());
                    reversions.insert(name.clone(), value.filter(|_| !has_descendant));
                    if self.is_lost(register.get_oid()) || reversions[name].is_some() {
                        writers.extend(skipped_writers);
                    }
                }
            }
            let previous_count = undone_writers.len();
            undone_writers.extend(writers);
            if !includes_related || undone_writers.len() == previous_count {
                reversions.extend(
                    self.list_dropped_names(&undone_writers)
                        .filter(|_| includes_related)
                        .map(|name| (name, None)),
                );
                return reversions;
            }
        }
    }

    /// Lists the refs that an undone transaction has deleted, and whose tombstones a write of their directory has
    /// dropped. No version lies between that write and their absence, so they cannot return.
    fn list_dropped_names(&self, undone_writers: &BTreeSet<Writer>) -> impl Iterator<Item = RefName> {
        let undone_times: BTreeSet<_> = undone_writers
            .iter()
            .filter_map(
                |writer| if let Writer::TimeAndVersion(time, _) = writer { Some(*time) } else { None },
            )
            .collect();
        let deletions = self.history.iter().filter(move |(_, entry)| {
            entry.new_oid == Some(None)
                && entry.transaction_time.is_some_and(|time| undone_times.contains(&time))
        });
        let names = deletions.filter_map(|(key, _)| decode_name(key).ok());
        names.filter(|name| self.registers.get_register(name.as_str()).is_none())
    }

    /// Finds the latest value of a ref that is readable and not undone, and returns it after the writers of the later
    /// values, which are none if that is the current one. A catch-up leaves a gap in the history. A readable ref is not
    /// reverted across one, because its previous value may lie in it.
    fn select_value(
        &self,
        name: &RefName,
        register: &Register,
        undone_writers: &BTreeSet<Writer>,
    ) -> (Vec<Writer>, Option<RefValue>) {
        let mut entries = self.iterate_entries(name).map(|(_, entry)| entry).peekable();
        let (mut writers, mut start_index) = (vec![Writer::Id(register.transaction)], 0);
        let mut value = RefValue { oid: register.get_oid(), version: register.version };
        loop {
            let change = entries.next_if(|entry| {
                entry.get_new_oid().map_or(entry.version + 1 == value.version, |oid| oid == value.oid)
            });
            let time = change.and_then(|change| change.transaction_time);
            writers.extend(time.map(|time| Writer::TimeAndVersion(time, value.version)));
            if !self.is_lost(value.oid)
                && !writers[start_index..].iter().any(|writer| undone_writers.contains(writer))
            {
                writers.truncate(start_index);
                return (writers, Some(value));
            }
            value = match (change, entries.peek().copied()) {
                (Some(change), _) => RefValue { oid: change.oid, version: change.version },
                (None, Some(entry)) if self.is_lost(register.get_oid()) => match entry.get_new_oid() {
                    Some(oid) => RefValue { oid, version: entry.version + 1 },
                    None => {
                        entries.next();
                        RefValue { oid: entry.oid, version: entry.version }
                    }
                },
                (None, _) => return (writers, None),
            };
            start_index = writers.len();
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
        let list_values =
            |includes_related| {
                let reversions = findings.select_reversions(includes_related).into_iter();
                Vec::from_iter(reversions.map(|(name, value)| {
                    (name.as_str().chars().nth(5).unwrap(), value.map(|value| value.oid))
                }))
            };
        let (first, absent) = (Some(build_oid(1)), Some(None));
        assert_eq!(list_values(false), [('a', first)]);
        let expected = [('a', first), ('b', first), ('c', first), ('e', first), ('f', None), ('h', absent)];
        assert_eq!(list_values(true), expected);
    }

    #[test]
    fn reverts_only_an_unreadable_ref_across_a_gap_in_the_history() {
        let mut findings = build_findings(&[&[("a", 1), ("b", 1)], &[("a", 9), ("b", 2)]]);
        findings.history.retain(|(_, entry)| entry.version == 0);
        let values = findings.select_reversions(true).into_values();
        let actual = Vec::from_iter(values.map(|value| value.map(|value| (value.oid, value.version))));
        assert_eq!(actual, [Some((build_oid(1), 1)), None]);
    }

    #[test]
    fn names_a_deleted_ref_whose_tombstone_is_dropped() {
        let mut findings = build_findings(&[&[("a", 1), ("d/b", 1)], &[("a", 9), ("d/b", 0)]]);
        let directory =
            Register { version: 3, value: None, transaction: TransactionId { proposer: 1, counter: 3 } };
        findings.registers.merge_registers(vec![(RefName::from_trusted("refs/d"), directory)]);
        assert!(findings.registers.get_register("refs/d/b").is_none());
        assert!(findings.select_reversions(true)[&RefName::from_trusted("refs/d/b")].is_none());
    }
}
