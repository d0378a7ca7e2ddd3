//! Selects the earlier values to which a source of a recovery returns its refs.
//!
//! A reversion undoes transactions. To undo one as a whole, each other ref that still has its value is reverted too,
//! which can undo further ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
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
    /// An entry may have no id, but all entries of one transaction have its time, and all its values its version.
    /// That is `None` if neither a register nor a later entry has it.
    TimeAndVersion(SystemTime, Option<u64>),
    /// The time of a merge without objects, any of whose values may be from one transaction.
    Merge(SystemTime),
    /// The unknown transactions whose versions lie strictly between these two.
    Gap(u64, u64),
    /// The version of a missed transaction whose `Id` is known. Only registers can be compared with that id.
    Version(u64),
}

/// The result of [`Findings::select_value`].
struct Selection {
    /// The writers of the values after `value`, which are none if that is the current one.
    skipped_writers: Vec<Writer>,
    value: Option<RefValue>,
    /// The possible versions of the transaction of `value`, unless the history shows that transaction.
    missed_versions: Option<RangeInclusive<u64>>,
    /// Whether a register has the id of that transaction.
    has_id: bool,
}

impl Selection {
    fn without_value(skipped_writers: Vec<Writer>) -> Self {
        Self { skipped_writers, value: None, missed_versions: None, has_id: false }
    }

    /// Returns whether the source has missed the transaction of `value`, and it may be one of `writers`.
    fn may_have_missed_writer(&self, writers: &BTreeSet<Writer>) -> bool {
        self.missed_versions.as_ref().is_some_and(|versions| {
            writers.range(Writer::Gap(0, 0)..).any(|writer| match *writer {
                Writer::Gap(start, end) => start < *versions.end() && *versions.start() < end,
                Writer::Version(version) => !self.has_id && versions.contains(&version),
                _ => false,
            })
        })
    }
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
        let changes = self.history.iter().filter(|(_, entry)| entry.new_oid.is_some());
        names.extend(changes.filter_map(|(key, _)| decode_name(key).ok()));
        names.retain(has_history);
        let (mut undone_writers, min_versions) = (BTreeSet::new(), self.compute_min_versions());
        loop {
            let (mut reversions, mut writers) = (Reversions::new(), Vec::new());
            for name in &names {
                let Selection { skipped_writers, value, .. } =
                    self.select_value(name, &undone_writers, &min_versions);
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
                for name in names {
                    if self
                        .select_value(&name, &undone_writers, &min_versions)
                        .may_have_missed_writer(&undone_writers)
                    {
                        reversions.insert(name, None);
                    }
                }
                return reversions;
            }
        }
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

    /// Returns the lowest possible version of the transaction of each time. It exceeds those of all replaced values.
    fn compute_min_versions(&self) -> BTreeMap<SystemTime, u64> {
        let mut min_versions = BTreeMap::new();
        for (_, entry) in &self.history {
            let version = min_versions.entry(entry.get_change_time()).or_default();
            *version = (entry.version + 1).max(*version);
        }
        min_versions
    }

    /// Finds the latest value of a ref that is readable and not undone. A catch-up leaves a gap in the history. A readable
    /// ref is not reverted across one that has room for another version, because its previous value may lie in it.
    fn select_value(
        &self,
        name: &RefName,
        undone_writers: &BTreeSet<Writer>,
        min_versions: &BTreeMap<SystemTime, u64>,
    ) -> Selection {
        let mut entries = self.iterate_entries(name).map(|(_, entry)| entry).peekable();
        let register = self.registers.get_register(name.as_str());
        let mut writers = Vec::from_iter(register.map(|register| Writer::Id(register.transaction)));
        let (current_oid, mut start_index) = (self.get_oid(name.as_str()), 0);
        let mut value = RefValue { oid: current_oid, version: self.registers.get_version(name.as_str()) };
        // The version of a dropped tombstone is unknown.
        let (mut has_id, mut is_version_exact) = (register.is_some(), register.is_some());
        // The transaction that wrote `value`, according to the register or the entry that replaced it.
        let mut transaction = register.map(|register| register.transaction);
        let ancestors = iterate_ancestors(name.as_str());
        let directory_version = ancestors.map(|name| self.registers.get_version(name)).max().unwrap_or(0);
        let is_undone = |writer: &Writer| match *writer {
            Writer::TimeAndVersion(time, None) => {
                undone_writers.range(*writer..=Writer::TimeAndVersion(time, Some(u64::MAX))).next().is_some()
            }
            Writer::TimeAndVersion(time, _)
                if undone_writers.contains(&Writer::TimeAndVersion(time, None)) =>
            {
                true
            }
            _ => undone_writers.contains(writer),
        };
        loop {
            let has_same_id = |entry: &HistoryEntry| Some(entry.new_transaction? == transaction?);
            let change = entries.next_if(|entry| {
                entry.get_new_oid().map_or(entry.version + 1 == value.version, |oid| oid == value.oid)
                    && has_same_id(entry) != Some(false)
            });
            let time = change.and_then(|change| change.transaction_time);
            let merge = change.and_then(|change| self.find_merge(&build_key(name, change.version)));
            let exact_version = is_version_exact.then_some(value.version);
            // After the transaction of `change`, two missed ones may have replaced the value and restored it.
            let change_version = change
                .map(|change| min_versions[&change.get_change_time()])
                .filter(|version| version + 2 <= value.version);
            let writer_version = exact_version.filter(|_| change_version.is_none());
            writers.extend(
                time.map(|time| Writer::TimeAndVersion(time, writer_version)).into_iter().chain(merge),
            );
            // The entry of a vote may be that of a failed transaction.
            let is_missed = merge.is_none() && change.is_none_or(|change| change.new_oid.is_none());
            let earlier_entry = entries.peek().copied();
            // A write of a directory moves the value to its own version.
            let min_version = exact_version
                .filter(|version| *version > directory_version)
                .unwrap_or_else(|| change.or(earlier_entry).map_or(0, |entry| entry.version) + 1);
            let is_remote = start_index > 0 && value.oid.is_some_and(|oid| self.remote_oids.contains(&oid));
            // A later transaction that writes the same value again leaves no entry either.
            let repeats_undone_value = earlier_entry
                .filter(|entry| change.is_none() && entry.new_oid == Some(value.oid))
                .is_some_and(|entry| is_undone(&Writer::TimeAndVersion(entry.get_change_time(), None)));
            if !self.is_lost(value.oid)
                && !is_remote
                && !repeats_undone_value
                && !writers[start_index..].iter().any(is_undone)
            {
                writers.truncate(start_index);
                let missed_versions =
                    Some(min_version..=value.version).filter(|range| is_missed && !range.is_empty());
                return Selection { skipped_writers: writers, value: Some(value), missed_versions, has_id };
            }
            writers.extend(is_missed.then(|| match has_id {
                true => Writer::Version(value.version),
                false => Writer::Gap(min_version.saturating_sub(1), value.version + 1),
            }));
            let may_be_restored = change.and_then(has_same_id).is_none();
            writers.extend(
                change_version
                    .filter(|_| may_be_restored)
                    .map(|version| Writer::Gap(version, value.version + u64::from(!has_id))),
            );
            let Some(entry) = change.or(earlier_entry) else {
                // The deletion of the ref undoes all its earlier transactions.
                writers.extend((value.version > 1).then_some(Writer::Gap(0, value.version)));
                return Selection::without_value(writers);
            };
            // The entry of a creation has no exact version, and no entry has that of its new value.
            let mut earlier_value = RefValue { oid: entry.oid, version: entry.version };
            (is_version_exact, transaction) = (entry.oid.is_some(), entry.old_transaction);
            if change.is_none() {
                if let Some(oid) = entry.get_new_oid() {
                    earlier_value = RefValue { oid, version: entry.version + 1 };
                    is_version_exact = earlier_value.version + 1 == value.version;
                    transaction = entry.new_transaction;
                } else {
                    entries.next();
                }
                if earlier_value.version + 1 != value.version {
                    if !self.is_lost(current_oid) {
                        return Selection::without_value(writers);
                    }
                    writers.push(Writer::Gap(earlier_value.version, value.version));
                }
            }
            (value, has_id, start_index) = (earlier_value, false, writers.len());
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

    /// Each of `transactions` sets refs to values, where 0 is absent. Values 8 and 9 are unreadable.
    fn build_findings(transactions: &[&[(&str, u8)]]) -> Findings {
        let (mut registers, mut history) = (BTreeMap::<RefName, Register>::new(), BTreeMap::new());
        for (version, writes) in (1..).zip(transactions) {
            for (name, value) in *writes {
                let (name, new_oid) = (RefName::from_trusted(&format!("refs/{name}")), build_oid(*value));
                let value = new_oid.map(|oid| Value::Object(RefTarget { oid, peeled: None }));
                let transaction = TransactionId { proposer: 1, counter: version };
                let old = registers.insert(name.clone(), Register { version, value, transaction });
                let old_transaction = old.as_ref().map(|old| old.transaction);
                let (old_version, oid) = old.map_or((version - 1, None), |old| (old.version, old.get_oid()));
                let accept_time =
                    Some(AcceptTime { truncation_count: 0, unix_time: Duration::from_secs(version) });
                let cause = ReplacementCause::Applied { accept_time, new_oid };
                let entry = HistoryEntry::new(old_version, oid, cause, SystemTime::UNIX_EPOCH);
                let entry = HistoryEntry { old_transaction, new_transaction: Some(transaction), ..entry };
                history.insert(build_key(&name, old_version), entry);
            }
        }
        let mut snapshot = Registers::default();
        snapshot.merge_registers(registers.into_iter().collect());
        let (history, lost_oids) =
            (history.into_iter().collect(), [8, 9].into_iter().filter_map(build_oid).collect());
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

    /// Returns each related ref with whether it is revertible, on a source that has missed the transactions `missed_versions`.
    fn list_related_refs(transactions: &[&[(&str, u8)]], missed_versions: &[u64]) -> Vec<(String, bool)> {
        select_related_names(build_findings(transactions), missed_versions)
    }

    fn select_related_names(mut findings: Findings, missed_versions: &[u64]) -> Vec<(String, bool)> {
        let build_time = |version: &u64| SystemTime::UNIX_EPOCH + Duration::from_secs(*version);
        let missed_times = Vec::from_iter(missed_versions.iter().map(build_time));
        findings.history.retain(|(_, entry)| !missed_times.contains(&entry.get_change_time()));
        let related = findings.select_related_refs(&findings.select_reversions(false));
        related.into_iter().map(|(name, (_, value))| (name.to_string(), value.is_some())).collect()
    }

    #[test]
    fn lists_the_refs_of_a_missed_transaction_below_a_later_update() {
        let transactions: [&[_]; 4] =
            [&[("a", 1), ("b", 1), ("c", 1)], &[("a", 8), ("b", 2)], &[("a", 9)], &[("d", 1)]];
        assert_eq!(list_related_refs(&transactions, &[2, 4]), [("refs/b".into(), false)]);
        assert_eq!(list_related_refs(&transactions, &[]), [("refs/b".into(), true)]);
    }

    #[test]
    fn lists_the_refs_of_missed_transactions_that_have_restored_an_unreadable_value() {
        let transactions: [&[_]; 4] =
            [&[("a", 1), ("b", 1), ("c", 1)], &[("a", 9), ("c", 2)], &[("a", 8), ("b", 2)], &[("a", 9)]];
        let expected = [("refs/b".into(), false), ("refs/c".into(), true)];
        assert_eq!(list_related_refs(&transactions, &[3, 4]), expected);
        let mut findings = build_findings(&transactions);
        for (_, entry) in &mut findings.history {
            (entry.old_transaction, entry.new_transaction) = (None, None);
        }
        assert_eq!(select_related_names(findings, &[3, 4]), expected);
    }

    #[test]
    fn lists_a_readable_ref_that_a_missed_and_undone_transaction_has_restored() {
        let transactions: [&[_]; 5] = [
            &[("a", 1), ("b", 1), ("c", 1)],
            &[("b", 2)],
            &[("a", 8), ("b", 1)],
            &[("a", 9)],
            &[("a", 8), ("b", 3)],
        ];
        for count in [4, 5] {
            let actual = list_related_refs(&transactions[..count], &[2, 3, 4]);
            assert_eq!(actual, [("refs/b".into(), false)], "count={count}");
        }
    }

    #[test]
    fn lists_a_ref_whose_undone_value_later_transactions_have_written_again() {
        let transactions: [&[_]; 4] =
            [&[("a", 1), ("b", 1)], &[("a", 9), ("b", 2)], &[("b", 2)], &[("b", 2)]];
        assert_eq!(list_related_refs(&transactions[..3], &[3]), [("refs/b".into(), true)]);
        assert_eq!(list_related_refs(&transactions, &[3, 4]), [("refs/b".into(), false)]);
    }

    #[test]
    fn lists_the_refs_of_a_missed_transaction_after_a_write_of_their_directory() {
        let mut findings =
            build_findings(&[&[("a", 1), ("b", 1), ("c", 1)], &[("a", 8), ("b", 2)], &[("a", 9)]]);
        let root =
            Register { version: 4, value: None, transaction: TransactionId { proposer: 1, counter: 4 } };
        let registers = findings.registers.iterate_prefix("");
        let registers = registers.map(|(name, old)| (name.clone(), Register { version: 4, ..old.clone() }));
        let snapshot = Vec::from_iter([(RefName::from_trusted("refs"), root)].into_iter().chain(registers));
        findings.registers.merge_registers(snapshot);
        assert_eq!(select_related_names(findings, &[2, 3]), [("refs/b".into(), false)]);
    }

    #[test]
    fn lists_the_refs_of_a_missed_transaction_that_has_created_an_unreadable_ref() {
        let transactions: [&[_]; 3] = [&[("b", 1), ("c", 1)], &[("a", 2), ("b", 2)], &[("a", 9)]];
        assert_eq!(list_related_refs(&transactions, &[2, 3]), [("refs/b".into(), false)]);
    }

    #[test]
    fn lists_an_unreadable_ref_that_returns_to_a_value_of_a_missed_and_undone_transaction() {
        for missed_value in [0, 2] {
            let transactions: [&[_]; 3] =
                [&[("a", 1), ("b", 1)], &[("a", 9), ("b", missed_value)], &[("b", 8)]];
            assert_eq!(list_related_refs(&transactions, &[2]), [("refs/b".into(), false)]);
        }
    }

    #[test]
    fn reverts_the_refs_of_an_applied_transaction_whose_version_a_missed_one_has_replaced() {
        let transactions: [&[_]; 4] =
            [&[("a", 1), ("b", 1)], &[("b", 2)], &[("a", 8), ("b", 3)], &[("a", 9)]];
        assert_eq!(list_related_refs(&transactions, &[4]), [("refs/b".into(), true)]);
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
