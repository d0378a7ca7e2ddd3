//! Copies the ref history of all sources with a seat, so that three seats keep holding each replaced value.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_membership::SourceClaim;
use refquorum_replication::{Register, Registers, ReplacementCause, SeatCopy};
use refquorum_storage::{Pin, SpaceUse, StateBatch, Storage};
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId, RepositoryKey, iterate_ancestors};
use serde::{Deserialize, Serialize};

use super::import::list_haves;
use crate::membership::MembershipDriver;
use crate::object_transfer::fetch::Purpose;
use crate::replica_host::ReplicaHandle;
use crate::repository::catalog::{ROOT_NAME, is_deletion_marker};
use crate::repository::history::entries::{
    HISTORY_PREFIX, HistoryEntry, build_end_key, build_key, build_key_prefix, decode_entry, encode_entry,
};
use crate::repository::history::{HORIZON_NAME, Horizon, has_history};
use crate::rpc::{Rpc, RpcResult, Service};

/// The objects of one response are fetched together, so a larger one has more parallel packs.
const MAX_SCANNED_ENTRY_COUNT: usize = 32_768;
/// A scan starts with this many entries, and doubles their number while it needs all of them.
const MIN_SCAN_LENGTH: usize = 8;
const MAX_ENTRIES_PER_RECORD: usize = 4096;
const MAX_RANGE_COUNT: usize = 1024;

/// The keys and values of entries of one repository.
type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// The entries from `min_version` on whose keys start with `prefix` and follow `start_after`.
#[derive(Clone, Serialize, Deserialize)]
struct HistoryRange {
    repository: RepositoryId,
    prefix: Vec<u8>,
    start_after: Option<Vec<u8>>,
    min_version: u64,
}

impl HistoryRange {
    /// Returns the entries that it finds within `budget`, and the rest of the range.
    fn scan_entries(mut self, storage: &Storage, budget: &mut usize) -> io::Result<(Entries, Option<Self>)> {
        let (mut entries, mut length) = (Vec::new(), MIN_SCAN_LENGTH);
        while *budget > 0 {
            length = length.min(*budget);
            let page =
                storage.scan_state(&self.repository, &self.prefix, self.start_after.as_deref(), length)?;
            let is_last = page.len() < length;
            (*budget, length) = (*budget - page.len(), length * 2);
            for (key, value) in page {
                if decode_entry(&key, &value)?.version < self.min_version {
                    (self.start_after, length) = (Some(build_end_key(&key)), MIN_SCAN_LENGTH);
                } else {
                    self.start_after = Some(key.clone());
                    entries.push((key, value));
                }
            }
            if is_last {
                return Ok((entries, None));
            }
        }
        Ok((entries, Some(self)))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportHistory {
    role: SourceClaim,
    ranges: Vec<HistoryRange>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ExportedHistory {
    /// The entries of the first ranges of the request.
    pages: Vec<Entries>,
    /// What the last page omits of its range.
    rest: Option<HistoryRange>,
}

impl Rpc for ExportHistory {
    const PATH: &'static str = "/export-history";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = ExportedHistory;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<ExportedHistory> {
        let (Self { role, ranges }, storage) = (self, driver.context.storage.clone());
        // The exported registers may be newer than the index.
        storage.wait_until_indexed(storage.get_last_position()).await;
        let export = move |_: &MembershipDriver| {
            let (mut history, mut budget) = (ExportedHistory::default(), MAX_SCANNED_ENTRY_COUNT);
            for range in ranges {
                let entries;
                (entries, history.rest) = range.scan_entries(&storage, &mut budget)?;
                history.pages.push(entries);
                if history.rest.is_some() {
                    break;
                }
            }
            io::Result::Ok(history)
        };
        Ok(driver.export_data(role, caller, export).await?.value)
    }
}

/// A repository with the snapshot of each source, including its votes.
pub(crate) type Snapshots<'a> = (&'a Arc<ReplicaHandle>, &'a [SeatCopy]);

fn find_register<'a>(copy: &'a SeatCopy, name: &str) -> Option<&'a Register> {
    let index = copy.registers.binary_search_by(|(other, _)| other.as_str().cmp(name)).ok()?;
    Some(&copy.registers[index].1)
}

/// Follows [`Registers::get_version`]. No register is older than its ancestors.
fn get_version(copy: &SeatCopy, name: &RefName) -> u64 {
    let names = iterate_ancestors(name.as_str()).chain([name.as_str()]);
    names.filter_map(|name| Some(find_register(copy, name)?.version)).max().unwrap_or(0)
}

pub(crate) fn get_horizon((handle, copies): Snapshots<'_>) -> Horizon {
    let values = copies.iter().map(|copy| find_register(copy, HORIZON_NAME)?.value.as_ref());
    values
        .map(Horizon::from_value)
        .fold(Horizon::from_registers(&handle.get_registers()), Horizon::merge_horizon)
}

/// Returns whether the repository has a history after the import. A source may be a backup from before its purge.
fn keeps_history((handle, copies): Snapshots<'_>) -> bool {
    let (local, name) = (handle.get_registers(), ROOT_NAME.as_str());
    let roots = copies.iter().filter_map(|copy| find_register(copy, name)).chain(local.get_register(name));
    let newest_root = roots.max_by_key(|root| root.version);
    matches!(handle.id.key, RepositoryKey::Git { .. })
        && !newest_root.is_some_and(|root| is_deletion_marker(&ROOT_NAME, root.value.as_ref()))
}

/// Returns the entries that the source of `copy` will write for its votes once it has caught up.
fn list_voted_entries(copy: &SeatCopy, local: &Registers, copies: &[SeatCopy], time: SystemTime) -> Entries {
    let writes = copy.votes.iter().flat_map(|vote| {
        let cause = ReplacementCause::Voted { accept_time: vote.accept_time };
        vote.transaction.iterate_names().map(move |name| (name, cause))
    });
    let entries = writes.filter(|(name, _)| has_history(name)).filter_map(|(name, cause)| {
        let version = get_version(copy, name);
        let is_replaced = local.get_version(name.as_str()) > version
            || copies.iter().any(|other| get_version(other, name) > version);
        let oid = find_register(copy, name.as_str()).and_then(Register::get_oid);
        is_replaced
            .then(|| (build_key(name, version), encode_entry(&HistoryEntry::new(version, oid, cause, time))))
    });
    entries.collect()
}

fn list_ranges((handle, copies): Snapshots<'_>, is_incremental: bool) -> Vec<HistoryRange> {
    let local = handle.get_registers();
    let build_range = |prefix, min_version| HistoryRange {
        repository: handle.id.clone(),
        prefix,
        start_after: None,
        min_version,
    };
    if !is_incremental || local.is_empty() {
        return vec![build_range(HISTORY_PREFIX.to_vec(), 0)];
    }
    let registers = copies.iter().flat_map(|copy| &copy.registers);
    let newer = registers.filter(|(name, register)| register.version > local.get_version(name.as_str()));
    let names: BTreeMap<&str, &RefName> = newer.map(|(name, _)| (name.as_str(), name)).collect();
    let mut ranges = Vec::new();
    for (text, name) in &names {
        if !iterate_ancestors(text).any(|ancestor| names.contains_key(ancestor)) {
            // A write of the name has dropped the tombstones in its directory, which name refs with entries.
            let prefixes = [build_key_prefix(name), [HISTORY_PREFIX, text.as_bytes(), b"/"].concat()];
            ranges.extend(prefixes.map(|prefix| build_range(prefix, local.get_version(text))));
        }
    }
    ranges
}

impl MembershipDriver {
    /// Copies the entries of `sources`, with their objects. It must precede the import of the snapshots, so that
    /// the registers of an interrupted copy are never newer than its history.
    ///
    /// With `is_incremental`, the local history is complete for this seat up to the local registers.
    pub(crate) async fn copy_history(
        self: &Arc<Self>,
        sources: &[(NodeId, SourceClaim)],
        repositories: &[Snapshots<'_>],
        is_incremental: bool,
    ) -> RpcResult<()> {
        let repositories: BTreeMap<_, _> = repositories
            .iter()
            .filter(|snapshots| keeps_history(**snapshots))
            .map(|snapshots| (&snapshots.0.id, *snapshots))
            .collect();
        if self.context.config.retention.is_zero() {
            return Ok(());
        }
        let all_ranges: VecDeque<_> =
            repositories.values().flat_map(|snapshots| list_ranges(*snapshots, is_incremental)).collect();
        for (index, source) in sources.iter().enumerate() {
            let mut voted_entries = Vec::new();
            for &(handle, copies) in repositories.values() {
                let time = self.context.estimate_cluster_time();
                let entries = list_voted_entries(&copies[index], &handle.get_registers(), copies, time);
                voted_entries.push(((handle, copies), entries));
            }
            self.store_pages(source, voted_entries).await?;
            let mut ranges = all_ranges.clone();
            while !ranges.is_empty() {
                let requested = ranges.iter().take(MAX_RANGE_COUNT).cloned().collect();
                let request = ExportHistory { role: source.1, ranges: requested };
                let ExportedHistory { pages, rest } = self.call_node(source.0, request).await?;
                if pages.is_empty() {
                    // The source is a member without data.
                    break;
                }
                let mut merged_pages = BTreeMap::<_, Entries>::new();
                for (range, entries) in ranges.drain(..pages.len()).zip(pages) {
                    merged_pages.entry(range.repository).or_default().extend(entries);
                }
                rest.into_iter().for_each(|rest| ranges.push_front(rest));
                let pages =
                    merged_pages.into_iter().map(|(id, entries)| (repositories[&id], entries)).collect();
                self.store_pages(source, pages).await?;
            }
        }
        Ok(())
    }

    async fn store_pages(
        self: &Arc<Self>,
        source: &(NodeId, SourceClaim),
        pages: Vec<(Snapshots<'_>, Entries)>,
    ) -> RpcResult<()> {
        let mut pins = Vec::new();
        for (snapshots, entries) in pages {
            if !entries.is_empty() {
                pins.extend(self.store_entries(source, snapshots, entries).await?);
            }
        }
        if !pins.is_empty() {
            // Only the entries keep the objects afterwards, and a collection reads them from the index.
            self.context.storage.wait_until_indexed(self.context.storage.get_last_position()).await;
        }
        Ok(())
    }

    /// Appends those of `entries` that are new, after their objects. Returns the pin of these objects.
    async fn store_entries(
        self: &Arc<Self>,
        (source, role): &(NodeId, SourceClaim),
        (handle, copies): Snapshots<'_>,
        entries: Entries,
    ) -> RpcResult<Option<Pin>> {
        let (storage, repository, horizon) =
            (self.context.storage.clone(), handle.id.clone(), get_horizon((handle, copies)));
        let select_new_entries = move || {
            let mut new_entries = Vec::new();
            for (key, value) in entries {
                let entry = decode_entry(&key, &value)?;
                let local = storage.get_state(&repository, &key)?.map(|value| decode_entry(&key, &value));
                let is_preferred = |local: HistoryEntry| {
                    (horizon.is_purged(&local) || entry.get_priority() > local.get_priority())
                        && !entry.contradicts_entry(&local)
                };
                if !horizon.is_purged(&entry) && local.transpose()?.is_none_or(is_preferred) {
                    new_entries.push((key, value, entry));
                }
            }
            io::Result::Ok(new_entries)
        };
        let mut entries = self.context.run_blocking(select_new_entries).await?;
        let Some(oldest_time) = entries.iter().map(|(.., entry)| entry.time).min() else { return Ok(None) };
        let oids: Vec<ObjectId> = entries.iter().filter_map(|(.., entry)| entry.oid).collect();
        let mut pin = self.transfer.pin_objects(&handle.transfer, oids.clone()).await?;
        if !pin.is_complete() {
            let (haves, purpose) = (list_haves(handle, &[]), Purpose::Copy { is_throttled: true });
            self.transfer.fetch_history(&handle.transfer, *source, pin.get_missing(), haves, purpose).await?;
            pin = self.transfer.pin_objects(&handle.transfer, oids).await?;
        }
        if !pin.is_complete() {
            // A source that still has its role lacks only the objects of entries that it has pruned meanwhile.
            self.call_node(*source, ExportHistory { role: *role, ranges: Vec::new() }).await?;
            let absent_oids: BTreeSet<_> = pin.get_missing().iter().collect();
            entries.retain(|(.., entry)| entry.oid.is_none_or(|oid| !absent_oids.contains(&oid)));
        }
        let size = entries.iter().map(|(key, value, _)| key.len() + value.len()).sum();
        self.context.storage.check_write(size as u64, SpaceUse::Maintenance)?;
        for entries in entries.chunks(MAX_ENTRIES_PER_RECORD) {
            let mut batch = StateBatch::new();
            entries.iter().for_each(|(key, value, _)| batch.put_key(key, value));
            batch.schedule_collection(oldest_time + self.context.config.retention);
            self.context.storage.append_batch(&handle.id, batch);
        }
        let transfer = self.transfer.clone();
        self.context.run_blocking(move || transfer.wait_for_copy_capacity(size)).await;
        Ok(Some(pin))
    }
}
