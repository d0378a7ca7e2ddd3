//! Selects the earlier values to which a source of a recovery returns its refs.
//!
//! A reversion undoes transactions. To undo one as a whole, each other ref that still has its value is reverted too,
//! which can undo further ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use refquorum_replication::{Registers, TransactionId};
use refquorum_types::{ObjectId, RefName, iterate_ancestors};

use crate::tables::history::entries::{HistoryEntry, build_key, build_key_prefix, decode_name};
use crate::tables::history::fallback_values::FallbackValue;
use crate::tables::history::has_history;

/// Identifies the transaction that wrote a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Writer {
    Id(TransactionId),
    /// An entry has no id, but all entries of one transaction have its time, and all its values its version.
    TimeAndVersion(SystemTime, u64),
    /// The time of a merge without objects, any of whose values may be from one transaction.
    Merge(SystemTime),
    /// The unknown transactions whose versions lie strictly between these two.
    Gap(u64, u64),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct RefValue {
    pub oid: Option<ObjectId>,
    pub version: u64,
}

/// The value to which each ref returns, or `None` if its history does not show one.
pub(crate) type Reversions = BTreeMap<RefName, Option<RefValue>>;

pub(crate) struct Findings {
    pub registers: Registers,
    /// Sorted by key, which lists the newest entry of a ref first.
    pub history: Vec<(Vec<u8>, HistoryEntry)>,
    /// By their key in `history`.
    pub fallback_values: BTreeMap<Vec<u8>, FallbackValue>,
    /// The values of registers, votes and history entries that cannot be read.
    pub lost_oids: BTreeSet<ObjectId>,
    /// The values that only another source can read. A ref keeps such a value, but only that source can return to it.
    pub remote_oids: BTreeSet<ObjectId>,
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
        let mut names = BTreeSet::from_iter(self.registers.iterate_prefix("").map(|(name, _)| name.clone()));
        // A write of its directory may have dropped the tombstone of a deleted ref.
        let deletions = self.history.iter().filter(|(_, entry)| entry.new_oid == Some(None));
        names.extend(deletions.filter_map(|(key, _)| decode_name(key).ok()));
        names.retain(has_history);
        let mut undone_writers = BTreeSet::new();
        loop {
            let (mut reversions, mut writers) = (Reversions::new(), Vec::new());
            for name in &names {
                let (skipped_writers, value) = self.select_value(name, &undone_writers);
                if !skipped_writers.is_empty() {
                    let value = value.filter(|_| !self.has_name_conflict(name, &reversions));
                    reversions.insert(name.clone(), value);
                    if self.is_lost(self.get_oid(name.as_str())) || value.is_some() {
                        writers.extend(skipped_writers);
                    }
                }
            }
            let previous_count = undone_writers.len();
            undone_writers.extend(writers);
            if !includes_related {
                return reversions;
            } else if undone_writers.len() == previous_count {
                let is_gap = |writer: &&Writer| matches!(writer, Writer::Gap(..));
                let gaps = Vec::from_iter(undone_writers.iter().filter(is_gap).copied());
                for name in names.iter().filter(|name| self.may_be_written_in_gap(name, &gaps)) {
                    reversions.entry(name.clone()).or_insert(None);
                }
                return reversions;
            }
        }
    }

    /// Returns whether this source has missed the transaction of a ref's value, and its version lies in one of `gaps`.
    fn may_be_written_in_gap(&self, name: &RefName, gaps: &[Writer]) -> bool {
        let (version, oid) = (self.registers.get_version(name.as_str()), self.get_oid(name.as_str()));
        let newest_entry = self.iterate_entries(name).next();
        newest_entry.is_none_or(|(_, entry)| entry.get_new_oid() != Some(oid))
            && gaps
                .iter()
                .any(|gap| matches!(*gap, Writer::Gap(start, end) if start < version && version < end))
    }

    /// Returns the refs that undoing whole transactions changes beyond `unreadable`, each with its value otherwise.
    pub fn select_related_refs(
        &self,
        unreadable: &Reversions,
    ) -> BTreeMap<RefName, (Option<ObjectId>, Option<RefValue>)> {
        let select_ref = |(name, value): (RefName, Option<RefValue>)| {
            let oid = match unreadable.get(&name) {
                Some(own) if *own == value => return None,
                Some(own) => own.and_then(|own| own.oid),
                None => self.get_oid(name.as_str()),
            };
            Some((name, (oid, value)))
        };
        self.select_reversions(true).into_iter().filter_map(select_ref).collect()
    }

    pub fn get_oid(&self, name: &str) -> Option<ObjectId> {
        self.registers.get_register(name)?.get_oid()
    }

    /// Returns whether the return of a deleted ref may break the directory/file rule.
    fn has_name_conflict(&self, name: &RefName, reversions: &Reversions) -> bool {
        let may_be_live = |other: &str| self.get_oid(other).is_some() || reversions.contains_key(other);
        !may_be_live(name.as_str())
            && (iterate_ancestors(name.as_str()).any(may_be_live)
                || self.registers.iterate_descendants(name).any(|(_, other)| other.value.is_some()))
    }

    /// Returns the merge without objects that has replaced the entry with `key`.
    fn find_merge(&self, key: &[u8]) -> Option<Writer> {
        self.fallback_values.get(key).map(|value| Writer::Merge(value.entry.time))
    }

    /// Finds the latest value of a ref that is readable and not undone, and returns it after the writers of the later
    /// values, which are none if that is the current one. A catch-up leaves a gap in the history. A readable ref is not
    /// reverted across one that has room for another version, because its previous value may lie in it.
    fn select_value(
        &self,
        name: &RefName,
        undone_writers: &BTreeSet<Writer>,
    ) -> (Vec<Writer>, Option<RefValue>) {
        let mut entries = self.iterate_entries(name).map(|(_, entry)| entry).peekable();
        let register = self.registers.get_register(name.as_str());
        let mut writers = Vec::from_iter(register.map(|register| Writer::Id(register.transaction)));
        let (current_oid, mut start_index) = (self.get_oid(name.as_str()), 0);
        let mut value = RefValue { oid: current_oid, version: self.registers.get_version(name.as_str()) };
        let is_undone = |writer: &Writer| match *writer {
            // The version of a dropped tombstone is unknown.
            Writer::TimeAndVersion(time, _) if register.is_none() => {
                let range = Writer::TimeAndVersion(time, 0)..=Writer::TimeAndVersion(time, u64::MAX);
                undone_writers.range(range).next().is_some()
            }
            _ => undone_writers.contains(writer),
        };
        loop {
            let change = entries.next_if(|entry| {
                entry.get_new_oid().map_or(entry.version + 1 == value.version, |oid| oid == value.oid)
            });
            let time = change.and_then(|change| change.transaction_time);
            writers.extend(time.map(|time| Writer::TimeAndVersion(time, value.version)));
            writers.extend(change.and_then(|change| self.find_merge(&build_key(name, change.version))));
            let is_remote = start_index > 0 && value.oid.is_some_and(|oid| self.remote_oids.contains(&oid));
            if !self.is_lost(value.oid) && !is_remote && !writers[start_index..].iter().any(is_undone) {
                writers.truncate(start_index);
                return (writers, Some(value));
            }
            value = match (change, entries.peek().copied()) {
                (Some(change), _) => RefValue { oid: change.oid, version: change.version },
                (None, Some(entry)) => {
                    let earlier_value = match entry.get_new_oid() {
                        Some(oid) => RefValue { oid, version: entry.version + 1 },
                        None => {
                            entries.next();
                            RefValue { oid: entry.oid, version: entry.version }
                        }
                    };
                    if earlier_value.version + 1 != value.version {
                        if !self.is_lost(current_oid) {
                            return (writers, None);
                        }
                        writers.push(Writer::Gap(earlier_value.version, value.version));
                    }
                    earlier_value
                }
                (None, None) => return (writers, None),
            };
            start_index = writers.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use refquorum_replication::{AcceptTime, Register, ReplacementCause, Value};
    use refquorum_types::RefTarget;

    use super::*;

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
                    Some(AcceptTime { truncation_count: 0, unix_time: Duration::from_secs(version) });
                let cause = ReplacementCause::Applied { accept_time, new_oid };
                let entry = HistoryEntry::new(old_version, oid, cause, SystemTime::UNIX_EPOCH);
                history.insert(build_key(&name, old_version), entry);
            }
        }
        let mut snapshot = Registers::default();
        snapshot.merge_registers(registers.into_iter().collect());
        let (history, lost_oids) = (history.into_iter().collect(), build_oid(9).into_iter().collect());
        Findings {
            registers: snapshot,
            history,
            fallback_values: BTreeMap::new(),
            lost_oids,
            remote_oids: BTreeSet::new(),
        }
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
        let mut findings = build_findings(&[&[("a", 1), ("b", 1)], &[("b", 3)], &[("a", 9), ("b", 2)]]);
        findings.history.retain(|(_, entry)| entry.version == 0);
        let values = findings.select_reversions(true).into_values();
        let actual = Vec::from_iter(values.map(|value| value.map(|value| (value.oid, value.version))));
        assert_eq!(actual, [Some((build_oid(1), 1)), None]);
    }

    #[test]
    fn reverts_all_refs_of_a_missed_transaction_that_follows_their_last_entries() {
        let mut findings = build_findings(&[&[("a", 1), ("b", 1)], &[("a", 9), ("b", 2)]]);
        findings.history.retain(|(_, entry)| entry.version == 0);
        let values = findings.select_reversions(true).into_values();
        let actual = Vec::from_iter(values.map(|value| value.map(|value| (value.oid, value.version))));
        assert_eq!(actual, [Some((build_oid(1), 1)); 2]);
    }

    #[test]
    fn lists_a_ref_as_not_revertible_if_a_missed_and_undone_transaction_may_have_written_it() {
        let mut findings = build_findings(&[
            &[("a", 1), ("b", 1), ("c", 1)],
            &[("a", 2), ("b", 2)],
            &[("a", 9)],
            &[("d", 1)],
        ]);
        findings.history.retain(|(_, entry)| entry.version == 0);
        let related = findings.select_related_refs(&findings.select_reversions(false));
        let actual =
            Vec::from_iter(related.iter().map(|(name, (_, value))| (name.as_str(), value.is_some())));
        assert_eq!(actual, [("refs/b", false)]);
    }

    #[test]
    fn lists_an_unreadable_ref_as_related_if_its_last_readable_value_is_undone() {
        let findings = build_findings(&[&[("a", 1), ("b", 1)], &[("a", 9), ("b", 2)], &[("b", 9)]]);
        let related = findings.select_related_refs(&findings.select_reversions(false));
        let actual = Vec::from_iter(
            related.iter().map(|(name, (oid, value))| (name.as_str(), *oid, value.unwrap().oid)),
        );
        assert_eq!(actual, [("refs/b", build_oid(2), build_oid(1))]);
    }

    #[test]
    fn returns_to_no_value_that_only_another_source_has() {
        let mut findings = build_findings(&[&[("a", 1)], &[("a", 2)], &[("a", 9)], &[("b", 2)]]);
        findings.remote_oids.extend(build_oid(2));
        let values = findings.select_reversions(true).into_values();
        assert_eq!(Vec::from_iter(values.map(|value| value.unwrap().oid)), [build_oid(1)]);
    }

    #[test]
    fn restores_a_deleted_ref_whose_tombstone_is_dropped() {
        let mut findings = build_findings(&[&[("a", 1), ("d/b", 1)], &[("a", 9), ("d/b", 0)]]);
        let directory =
            Register { version: 3, value: None, transaction: TransactionId { proposer: 1, counter: 3 } };
        findings.registers.merge_registers(vec![(RefName::from_trusted("refs/d"), directory)]);
        assert!(findings.registers.get_register("refs/d/b").is_none());
        let value = findings.select_reversions(true)[&RefName::from_trusted("refs/d/b")];
        assert_eq!(value.map(|value| value.oid), Some(build_oid(1)));
    }
}
