//! The history as a derived table.

use std::io;

use refquorum_replication::{Record, Register, ReplacedValue, ReplacementCause, SeatCopy};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{RefName, RepositoryKey, iterate_ancestors};

use super::entries::{
    HistoryEntry, build_end_key, build_key, decode_entry, decode_name, encode_entry, find_retained_entry,
    scan_entries,
};
use super::has_history;
use crate::NodeContext;
use crate::retention::{Observation, RunningTime};
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::catalog::{ROOT_NAME, is_deletion_marker};
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon};
use crate::tables::registers::version_horizon::VERSION_HORIZON_NAME;
use crate::tables::{
    CopyDestination, DerivedTable, ReplicaView, Row, RowPage, RowRange, RowSummary, Snapshots, Step,
    find_newest_register, find_register, list_version_ranges,
};

pub(crate) struct HistoryTable;

/// Follows [`refquorum_replication::Registers::get_version`]. No register is older than its ancestors.
fn get_version(copy: &SeatCopy, name: &RefName) -> u64 {
    let names = iterate_ancestors(name.as_str()).chain([name.as_str()]);
    names.filter_map(|name| Some(find_register(copy, name)?.version)).max().unwrap_or(0)
}

/// Returns whether the repository has a history after the import. A source may be a backup from before its purge.
pub(super) fn keeps_history(snapshots: Snapshots<'_>, context: &NodeContext) -> bool {
    let root = find_newest_register(snapshots, ROOT_NAME.as_str());
    matches!(snapshots.0.get_id().key, RepositoryKey::Git { .. })
        && !context.config.retention.is_zero()
        && !root.is_some_and(|root| is_deletion_marker(&ROOT_NAME, root.value.as_ref()))
}

/// A replica that applies the creation of a ref records the version before that of the transaction, and one that has
/// only voted for it records the earlier version of its directory. `expected` has no entry with its own key.
fn observe_creation(
    replica: &ReplicaView<'_>,
    name: &RefName,
    expected: &HistoryEntry,
) -> io::Result<Observation> {
    let ReplicaView { storage, repository, truncations, now, .. } = *replica;
    if expected.new_oid.is_none()
        && let Some(entry) = find_retained_entry(storage, repository, truncations, name, expected, u64::MAX)?
    {
        return Ok(Observation::Age(entry.observed_at.compute_age(now)));
    }
    let may_be_equal = |entry: &HistoryEntry| {
        entry.oid.is_none() && entry.new_oid.is_none() && !truncations.is_truncated(name, entry)
    };
    let earlier_entries = scan_entries(storage, repository, name, expected.version, 1)?;
    Ok(if earlier_entries.iter().any(may_be_equal) { Observation::Unknown } else { Observation::Absent })
}

impl DerivedTable for HistoryTable {
    fn get_prefix(&self) -> &'static [u8] {
        HISTORY_PREFIX
    }

    fn record_step(&self, batch: &mut StateBatch, step: &Step<'_>) {
        let (context, retention, mut has_new_horizon) = (step.context, step.context.config.retention, false);
        for record in step.records {
            match record {
                Record::Register { name, .. }
                    if matches!(name.as_str(), HORIZON_NAME | VERSION_HORIZON_NAME) =>
                {
                    has_new_horizon |= name.as_str() == HORIZON_NAME;
                    batch.schedule_collection(context.get_system_time());
                }
                Record::Replaced(value @ ReplacedValue { name, version, oid, cause, .. })
                    if has_history(name) =>
                {
                    let needs_entry = match cause {
                        ReplacementCause::Missed => false,
                        // A value that is merged together with a truncation may be one that the truncation has removed.
                        ReplacementCause::Resolved => !has_new_horizon,
                        ReplacementCause::Applied { .. } | ReplacementCause::Voted { .. } => true,
                    };
                    if needs_entry && !retention.is_zero() {
                        let entry = HistoryEntry::new(*version, *oid, *cause, step.get_date());
                        let mut entry = HistoryEntry {
                            actor: value.actor.clone(),
                            old_transaction: value.old_transaction,
                            new_transaction: value.new_transaction,
                            ..entry.apply_context(context)
                        };
                        if *cause == ReplacementCause::Resolved {
                            entry.truncation_count = step.truncation_count;
                        }
                        batch.put_key(
                            &build_key(name, *version),
                            &encode_entry(&entry, context.get_running_time()),
                        );
                    }
                    if oid.is_some() {
                        batch.schedule_collection(context.get_system_time() + retention);
                    }
                }
                _ => {}
            }
        }
    }

    fn summarize_row(&self, (key, value): &Row) -> io::Result<RowSummary> {
        let entry = decode_entry(key, value)?;
        Ok(RowSummary { observed_at: entry.observed_at, oid: entry.oid, had_majority: entry.had_majority() })
    }

    fn put_row(
        &self,
        batch: &mut StateBatch,
        (key, value): &Row,
        observed_at: RunningTime,
        context: &NodeContext,
    ) -> io::Result<()> {
        let entry = decode_entry(key, value)?;
        batch.put_key(key, &encode_entry(&entry, observed_at));
        batch.schedule_collection(context.compute_expiry_time(observed_at));
        Ok(())
    }

    fn observe_row(&self, replica: &ReplicaView<'_>, (key, value): &Row) -> io::Result<Observation> {
        let (name, expected) = (decode_name(key)?, decode_entry(key, value)?);
        if replica
            .truncations
            .read_archived_horizon(replica.storage, replica.repository, &name)?
            .is_truncated(&expected)
        {
            return Ok(Observation::Truncated);
        }
        let stored = replica.storage.get_state(replica.repository, key)?;
        let entry = stored.map(|value| decode_entry(key, &value)).transpose()?;
        match entry.filter(|entry| !replica.truncations.is_truncated(&name, entry)) {
            // After a recovery, a ref can repeat a version with another value.
            Some(entry) if entry.oid == expected.oid || entry.next_oid.is_some() => {
                Ok(Observation::Age(entry.observed_at.compute_age(replica.now)))
            }
            _ if replica.registers.get_version(name.as_str()) <= expected.version => Ok(Observation::Unknown),
            _ if expected.oid.is_none() => observe_creation(replica, &name, &expected),
            _ => Ok(Observation::Absent),
        }
    }

    fn list_ranges(
        &self,
        snapshots: Snapshots<'_>,
        is_incremental: bool,
        context: &NodeContext,
    ) -> Vec<RowRange> {
        match keeps_history(snapshots, context) {
            true => list_version_ranges(HISTORY_PREFIX, snapshots, is_incremental),
            false => Vec::new(),
        }
    }

    fn list_voted_rows(
        &self,
        copy: &SeatCopy,
        snapshots: Snapshots<'_>,
        context: &NodeContext,
    ) -> io::Result<Vec<Row>> {
        if copy.votes.is_empty() || !keeps_history(snapshots, context) {
            return Ok(Vec::new());
        }
        let (local, copies) = (snapshots.0.get_registers(), snapshots.1);
        let date = Horizon::from_snapshots(snapshots).limit_date(context.estimate_cluster_time());
        let writes = copy.votes.iter().flat_map(|vote| {
            vote.transaction.writes.iter().map(move |write| {
                (&write.name, ReplacementCause::from_vote(vote, write), &vote.transaction.actor)
            })
        });
        let rows = writes.filter(|(name, ..)| has_history(name)).filter_map(|(name, cause, actor)| {
            let version = get_version(copy, name);
            let is_replaced = local.get_version(name.as_str()) > version
                || copies.iter().any(|other| get_version(other, name) > version);
            let oid = find_register(copy, name.as_str()).and_then(Register::get_oid);
            let entry = HistoryEntry::new(version, oid, cause, date).apply_context(context);
            let entry = HistoryEntry { actor: actor.clone(), ..entry };
            is_replaced.then(|| (build_key(name, version), encode_entry(&entry, context.get_running_time())))
        });
        Ok(rows.collect())
    }

    /// Skips the entries of each ref that precede `range.min_version`.
    fn scan_rows(&self, storage: &Storage, range: RowRange, budget: &mut usize) -> io::Result<RowPage> {
        let min_version = range.min_version;
        range.scan_rows(storage, budget, |(key, value)| {
            Ok((decode_entry(key, value)?.version < min_version).then(|| build_end_key(key)))
        })
    }

    fn merge_copied_row(
        &self,
        (key, value): Row,
        local: Option<&Row>,
        &CopyDestination { storage, repository, truncations }: &CopyDestination<'_>,
    ) -> io::Result<Option<Row>> {
        let (name, entry) = (decode_name(&key)?, decode_entry(&key, &value)?);
        let is_truncated = |entry| truncations.has_truncated_entry(storage, repository, &name, entry);
        if is_truncated(&entry)? {
            return Ok(None);
        }
        let local = local.map(|(key, value)| decode_entry(key, value)).transpose()?;
        let merged = match &local {
            Some(local) if entry.contradicts_entry(local) => return Ok(None),
            Some(local) if !is_truncated(local)? => {
                Some(local.clone().merge_entry(entry.clone())).filter(|merged| merged != local)
            }
            _ => return Ok(Some((key, value))),
        };
        Ok(merged.map(|merged| (key, encode_entry(&merged, merged.observed_at))))
    }
}
