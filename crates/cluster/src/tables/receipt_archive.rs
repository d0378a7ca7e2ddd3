//! Keeps on disk, until they expire, the receipts that the register of their ref has evicted.
//!
//! A replica that stores a full register also archives its oldest receipt. The transaction that evicts that receipt
//! has the votes of three replicas that have stored this register, so every majority has the receipt. The register of a
//! batch of landings is always full, and the next batch evicts all of its receipts.
//!
//! The table also has the marks of rejected requests, which their coordinator stores on a majority.
//!
//! A purge or an expiry removes all registers of a repository. A replica then archives the receipts of each in one row
//! without a ref name, from which the next owner of the repository's name answers a duplicate.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use refquorum_replication::{Record, Register, SeatCopy};
use refquorum_storage::StateBatch;
use refquorum_types::{ClusterVersion, ObjectFormat, RefName, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::keys::{RECEIPT_ENTRY_PREFIX as ENTRY_PREFIX, RECEIPT_INDEX_PREFIX as INDEX_PREFIX};
use super::registers::catalog::{ROOT_NAME, is_deletion_marker};
use super::registers::receipts::{RECEIPT_PREFIX, ReceiptKind, decode_receipts, list_next_evictions};
use super::{DerivedTable, ReplicaView, Row, RowRange, RowSummary, Snapshots, Step, find_newest_register};
use crate::encoding::{decode_value, encode_value};
use crate::retention::{Observation, RunningTime};
use crate::{NodeContext, Receipt, RequestDigest};

/// Identifies one value of a register of receipts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ArchivePosition {
    pub register_hash: u128,
    pub version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ArchiveEntry {
    pub position: ArchivePosition,
    pub receipt: Receipt,
    #[serde(with = "refquorum_types::added_field")]
    observed_at: RunningTime,
    /// All keyed receipts of a register that a purge has removed, or none for another entry. Needs cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    purged_receipts: Vec<Receipt>,
}

impl ArchivePosition {
    fn build_prefix(self) -> Vec<u8> {
        [ENTRY_PREFIX, &self.register_hash.to_be_bytes()].concat()
    }

    pub fn build_key(self) -> Vec<u8> {
        [&self.build_prefix()[..], &self.version.to_be_bytes()].concat()
    }

    /// Returns the range of the entries of the same register with later versions.
    pub fn build_range(self, repository: &RepositoryId) -> RowRange {
        let range = RowRange::from_prefix(repository, self.build_prefix());
        RowRange { start_after: Some(self.build_key()), min_version: self.version, ..range }
    }
}

pub(crate) fn build_index_prefix(digest: RequestDigest) -> Vec<u8> {
    [INDEX_PREFIX, &encode_value(&digest)].concat()
}

/// That of all marks of rejections. No register has this hash.
const REJECTION_POSITION: ArchivePosition = ArchivePosition { register_hash: u128::MAX, version: 0 };

pub(crate) fn build_rejection_prefix() -> Vec<u8> {
    REJECTION_POSITION.build_key()
}

pub(crate) fn build_rejection_key(digest: RequestDigest) -> Vec<u8> {
    [build_rejection_prefix(), encode_value(&digest)].concat()
}

pub(crate) fn add_rejection(batch: &mut StateBatch, digest: RequestDigest, context: &NodeContext) {
    let (oid, time) = (ObjectFormat::Sha1.to_hash_kind().null(), context.estimate_cluster_time());
    let receipt = Receipt {
        digest,
        oid,
        tree: oid,
        time,
        max_parent_time: None,
        kind: ReceiptKind::Rejection,
        naming_count: 0,
        header_digest: None,
    };
    let observed_at = context.get_running_time();
    ArchiveEntry { position: REJECTION_POSITION, receipt, observed_at, purged_receipts: Vec::new() }
        .add_to_batch(batch, observed_at);
}

/// No name has a NUL, so no evicted receipt has this position.
fn build_purged_position(register_name: &RefName, version: u64) -> ArchivePosition {
    ArchivePosition { register_hash: xxh3_128(format!("{register_name}\0").as_bytes()), version }
}

/// Returns the receipts of `digest` that `replica` has in the register `register_name` or in its archive, newest first. Blocks.
pub(crate) fn find_stored_receipts(
    replica: &ReplicaView<'_>,
    register_name: &RefName,
    digest: RequestDigest,
) -> io::Result<Vec<Receipt>> {
    let value = replica.registers.get_value(register_name.as_str());
    let mut receipts = decode_receipts(value).map_err(io::Error::other)?;
    for prefix in [build_purged_position(register_name, 0).build_prefix(), build_index_prefix(digest)] {
        for (_, value) in
            replica.storage.scan_state(replica.repository, &prefix, None, usize::MAX)?.iter().rev()
        {
            let ArchiveEntry { receipt, purged_receipts, .. } = decode_value(value)?;
            receipts.extend(if purged_receipts.is_empty() { vec![receipt] } else { purged_receipts });
        }
    }
    receipts.retain(|receipt| receipt.digest == digest);
    Ok(receipts)
}

/// Returns whether the archive of a permanently deleted repository keeps its rows until they expire.
pub(crate) fn keeps_purged_receipts(context: &NodeContext) -> bool {
    context.has_prepared_version(ClusterVersion::V8)
}

fn is_purged(snapshots: Snapshots<'_>) -> bool {
    find_newest_register(snapshots, ROOT_NAME.as_str())
        .is_some_and(|root| is_deletion_marker(&ROOT_NAME, root.value.as_ref()))
}

impl ArchiveEntry {
    /// Returns nothing unless `register` is a full register of receipts.
    fn iterate_entries(name: &RefName, register: &Register) -> impl Iterator<Item = Self> {
        list_next_evictions(name, register.value.as_ref()).into_iter().map(|receipt| {
            let register_hash = xxh3_128(name.as_str().as_bytes());
            let position = ArchivePosition { register_hash, version: register.version };
            Self { position, receipt, observed_at: RunningTime::default(), purged_receipts: Vec::new() }
        })
    }

    /// Returns `None` unless `register` has keyed receipts.
    fn from_purged_register(name: &RefName, register: &Register) -> Option<Self> {
        let value = register.value.as_ref().filter(|_| name.as_str().starts_with(RECEIPT_PREFIX));
        let mut purged_receipts = decode_receipts(value).ok()?;
        purged_receipts.retain(|receipt| receipt.kind != ReceiptKind::Landing);
        let receipt = *purged_receipts.first()?;
        let position = build_purged_position(name, register.version);
        Some(Self { position, receipt, observed_at: RunningTime::default(), purged_receipts })
    }

    /// The index key has the version, because a request can commit again after its receipt has expired.
    /// A mark has none, so that no search for a receipt finds it.
    fn build_keys(&self) -> Vec<Vec<u8>> {
        if self.receipt.kind == ReceiptKind::Rejection {
            return vec![build_rejection_key(self.receipt.digest)];
        } else if !self.purged_receipts.is_empty() {
            return vec![self.position.build_key()];
        }
        let index_key = [&build_index_prefix(self.receipt.digest)[..], &self.position.version.to_be_bytes()];
        let mut entry_key = self.position.build_key();
        if self.receipt.kind != ReceiptKind::Update {
            entry_key.extend(encode_value(&self.receipt.digest));
        }
        vec![entry_key, index_key.concat()]
    }

    /// Schedules no collection for the expiry: the first collection after it removes the entry.
    fn add_to_batch(mut self, batch: &mut StateBatch, observed_at: RunningTime) {
        self.observed_at = observed_at;
        let value = encode_value(&self);
        self.build_keys().iter().for_each(|key| batch.put_key(key, &value));
    }
}

pub(crate) struct ReceiptTable;

impl DerivedTable for ReceiptTable {
    fn get_prefix(&self) -> &'static [u8] {
        ENTRY_PREFIX
    }

    fn record_step(&self, batch: &mut StateBatch, step: &Step<'_>) {
        let has_deletion_marker = |record: &Record| matches!(record, Record::Register { name, new: Some(new), .. } if is_deletion_marker(name, new.register.value.as_ref()));
        let is_purge = step.records.iter().any(has_deletion_marker) && keeps_purged_receipts(step.context);
        let mut add_entry = |entry: ArchiveEntry| entry.add_to_batch(batch, step.context.get_running_time());
        for record in step.records {
            match record {
                Record::Register { name, new: Some(new), .. } => {
                    ArchiveEntry::iterate_entries(name, &new.register).for_each(&mut add_entry)
                }
                Record::Register { name, old: Some(old), new: None } if is_purge => {
                    ArchiveEntry::from_purged_register(name, &old.register)
                        .into_iter()
                        .for_each(&mut add_entry)
                }
                _ => {}
            }
        }
    }

    /// A source may have the registers of a purge that only another source has applied.
    fn list_voted_rows(
        &self,
        copy: &SeatCopy,
        snapshots: Snapshots<'_>,
        context: &NodeContext,
    ) -> io::Result<Vec<Row>> {
        if !keeps_purged_receipts(context) || !is_purged(snapshots) {
            return Ok(Vec::new());
        }
        let entries = copy
            .registers
            .iter()
            .filter_map(|(name, register)| ArchiveEntry::from_purged_register(name, register));
        Ok(entries.map(|entry| (entry.position.build_key(), encode_value(&entry))).collect())
    }

    fn summarize_row(&self, (_, value): &Row) -> io::Result<RowSummary> {
        let ArchiveEntry { observed_at, .. } = decode_value(value)?;
        // Three replicas are only certain to have the entry once its receipt is evicted.
        Ok(RowSummary { observed_at, oid: None, had_majority: false })
    }

    fn find_row_retention(&self, (_, value): &Row) -> io::Result<Option<Duration>> {
        Ok(Some(decode_value::<ArchiveEntry>(value)?.receipt.get_retention()))
    }

    fn put_row(
        &self,
        batch: &mut StateBatch,
        (_, value): &Row,
        observed_at: RunningTime,
        _: &NodeContext,
    ) -> io::Result<()> {
        decode_value(value).map(|entry: ArchiveEntry| entry.add_to_batch(batch, observed_at))
    }

    fn delete_row(&self, batch: &mut StateBatch, (_, value): &Row) -> io::Result<()> {
        decode_value(value)
            .map(|entry: ArchiveEntry| entry.build_keys().iter().for_each(|key| batch.delete_key(key)))
    }

    fn observe_row(&self, replica: &ReplicaView<'_>, (key, _): &Row) -> io::Result<Observation> {
        let Some(value) = replica.storage.get_state(replica.repository, key)? else {
            return Ok(Observation::Absent);
        };
        Ok(Observation::Age(decode_value::<ArchiveEntry>(&value)?.observed_at.compute_age(replica.now)))
    }

    /// A register that is not full in any snapshot has evicted only receipts that have expired.
    fn list_ranges(
        &self,
        (handle, copies): Snapshots<'_>,
        is_incremental: bool,
        context: &NodeContext,
    ) -> Vec<RowRange> {
        if keeps_purged_receipts(context) && is_purged((handle, copies)) {
            return vec![RowRange::from_prefix(handle.get_id(), ENTRY_PREFIX.to_vec())];
        }
        let local = handle.get_registers();
        let positions = copies.iter().flat_map(|copy| &copy.registers).filter_map(|(name, register)| {
            let version = if is_incremental { local.get_version(name.as_str()) } else { 0 };
            let entry = (register.version > version)
                .then(|| ArchiveEntry::iterate_entries(name, register).next())??;
            Some((name, ArchivePosition { version, ..entry.position }))
        });
        let may_have_rejections = matches!(handle.get_id().key, RepositoryKey::Git { .. })
            && context.has_prepared_version(ClusterVersion::V8);
        positions
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .chain(may_have_rejections.then_some(REJECTION_POSITION))
            .map(|position| position.build_range(handle.get_id()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::repository::Repositories;
    use crate::retention::tests::{build_start_time, wait_for_all_voters};
    use crate::tables::registers::receipts::RECEIPT_RETENTION;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn prunes_only_expired_receipts_and_schedules_a_collection_only_for_a_deleted_repository() {
        let nodes = TestNode::start_cluster().await;
        let replicas = TestNode::create_repository(&nodes).await;
        wait_for_all_voters(&replicas).await;
        let repository = replicas[0].get_id().clone();
        let (oid, now) = (ObjectFormat::Sha1.to_hash_kind().null(), SystemTime::now());
        for (index, node) in (0..).zip(&nodes) {
            let (context, mut batch) = (&node.cluster.context, StateBatch::new());
            // The version is the number of replicas that have observed the retention. All dates precede it.
            for version in [0, 2, 3] {
                let (digest, time) = (RequestDigest::from_bytes(b""), now - 2 * RECEIPT_RETENTION);
                let receipt = Receipt {
                    digest,
                    oid,
                    tree: oid,
                    time,
                    max_parent_time: None,
                    kind: ReceiptKind::Update,
                    naming_count: 0,
                    header_digest: None,
                };
                let position = ArchivePosition { register_hash: 0, version };
                let observed_at = build_start_time(
                    context,
                    if index < version { RECEIPT_RETENTION } else { Duration::ZERO },
                );
                ArchiveEntry { position, receipt, observed_at, purged_receipts: Vec::new() }
                    .add_to_batch(&mut batch, observed_at);
            }
            context.storage.wait_until_indexed(context.storage.append_batch(&repository, batch)).await;
        }
        let Repositories { context, collector, .. } = &*nodes[0].cluster.repositories;
        for is_deleted in [false, true] {
            collector.prune_receipt_archive(&repository, is_deleted).await.unwrap();
            context.storage.wait_until_indexed(context.storage.get_last_position()).await;
            let page = context.storage.scan_state(&repository, b"k", None, usize::MAX).unwrap();
            let entries = page.iter().map(|(_, value)| decode_value::<ArchiveEntry>(value).unwrap());
            assert_eq!(entries.map(|entry| entry.position.version).collect::<Vec<_>>(), [0, 2, 0, 2]);
            let collections =
                context.storage.list_due_collections(now + 2 * RECEIPT_RETENTION, None, 10).unwrap();
            assert_eq!(collections.iter().any(|collection| collection.repository == repository), is_deleted);
        }
    }
}
