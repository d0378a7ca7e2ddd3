//! Finds the other refs of a discarded push whose diverged ref has a later version, so that no register has its id.
//!
//! Version 0.1.0 wrote the history entries of one transaction in one loop, each with that transaction's version and
//! the current time. They are therefore adjacent in time on every replica that has applied it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_replication::{KnownWrite, Register, Registers};
use refquorum_storage::Storage;
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Divergences;
use super::corrections::{Correction, list_corrections};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{HistoryEntry, decode_entry, decode_name, scan_entries};
use crate::tables::keys::HISTORY_PREFIX;

/// An iteration of that loop took microseconds, and a further transaction needs a round trip and a log sync.
const MAX_ENTRY_INTERVAL: Duration = Duration::from_micros(250);
const PAGE_SIZE: usize = 1024;
const SCAN_TIMEOUT: Duration = Duration::from_mins(20);

pub(super) struct RelatedWrites {
    /// Those of the pushes that lost against a push of the kept node, which leads to the resolved value.
    pub discarded: Vec<KnownWrite>,
    /// Those of both sides, if the history does not show that the kept node's side leads to the resolved value.
    pub ambiguous: Vec<KnownWrite>,
    pub corrections: Vec<Correction>,
}

/// Asks for the names and versions at which the receiver's history contradicts that of one of the nodes.
#[derive(Serialize, Deserialize)]
pub(super) struct ListContradictions(RepositoryId, Vec<NodeId>);

impl Rpc for ListContradictions {
    const PATH: &'static str = "/list-contradictions";
    const TIMEOUT: Duration = SCAN_TIMEOUT;
    type Service = Divergences;
    type Response = Vec<(RefName, u64)>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        let mut contradictions = Vec::new();
        for peer in self.1 {
            contradictions.extend(service.send_changes(&self.0, peer).await?);
        }
        Ok(contradictions)
    }
}

/// Asks for up to [`PAGE_SIZE`] entries of a ref below a version, newest first.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadEntries(RepositoryId, RefName, u64);

impl Rpc for ReadEntries {
    const PATH: &'static str = "/read-history-entries";
    type Service = Divergences;
    type Response = Vec<HistoryEntry>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = service.get_context().storage.clone();
        let read_entries = move || scan_entries(&storage, &self.0, &self.1, self.2, PAGE_SIZE);
        Ok(service.get_context().run_blocking(read_entries).await?)
    }
}

/// Asks for the writes that the receiver has recorded together with each of these, or `None` for one that it lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct ListAdjacentWrites(RepositoryId, Vec<KnownWrite>);

impl Rpc for ListAdjacentWrites {
    const PATH: &'static str = "/list-adjacent-writes";
    const TIMEOUT: Duration = SCAN_TIMEOUT;
    type Service = Divergences;
    type Response = Vec<Option<BTreeSet<KnownWrite>>>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = service.get_context().storage.clone();
        Ok(service.get_context().run_blocking(move || self.list_writes(&storage)).await?)
    }
}

impl ListAdjacentWrites {
    fn list_writes(&self, storage: &Storage) -> io::Result<Vec<Option<BTreeSet<KnownWrite>>>> {
        let mut writes_by_version: BTreeMap<_, Vec<(SystemTime, KnownWrite)>> =
            self.1.iter().map(|write| (write.version, Vec::new())).collect();
        let mut start_after = None::<Vec<u8>>;
        loop {
            let mut page = storage.scan_state(&self.0, HISTORY_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
            for (key, value) in &page {
                let entry = decode_entry(key, value)?;
                let version = entry.version + 1;
                if let (Some(oid), Some(writes)) = (entry.next_oid, writes_by_version.get_mut(&version)) {
                    writes.push((entry.time, KnownWrite { name: decode_name(key)?, version, oid }));
                }
            }
            let Some((last_key, _)) = page.pop() else { break };
            start_after = Some(last_key);
        }
        writes_by_version.values_mut().for_each(|writes| writes.sort());
        let find_adjacent_writes = |expected: &KnownWrite| {
            let mut runs = writes_by_version[&expected.version]
                .chunk_by(|left, right| right.0 <= left.0 + MAX_ENTRY_INTERVAL);
            let run = runs.find(|run| run.iter().any(|(_, write)| write == expected))?;
            Some(run.iter().map(|(_, write)| write.clone()).filter(|write| write != expected).collect())
        };
        Ok(self.1.iter().map(find_adjacent_writes).collect())
    }
}

/// Returns the values through which a ref has reached `oid`, according to the `entries` of all replicas.
///
/// The earliest entry of a change is from a replica that applied it, and has its exact old value.
fn collect_ancestry(mut entries: Vec<HistoryEntry>, mut oid: Option<ObjectId>) -> BTreeSet<ObjectId> {
    entries.sort_by_key(|entry| (!entry.version, entry.get_new_oid().is_none(), entry.time));
    let mut oids = BTreeSet::from_iter(oid);
    for same_version in entries.chunk_by(|left, right| left.version == right.version) {
        if let Some(entry) =
            same_version.iter().find(|entry| entry.get_new_oid().is_none_or(|new_oid| new_oid == oid))
        {
            oid = entry.oid;
            oids.extend(oid);
        }
    }
    oids
}

impl Divergences {
    /// Returns the other writes of the pushes that the history contradicts.
    pub(super) async fn find_replaced_pushes(
        self: &Arc<Self>,
        repository: &RepositoryId,
        sources: &[NodeId],
        resolved: &Registers,
    ) -> RpcResult<RelatedWrites> {
        let nodes = [&[self.get_context().node_id], sources].concat();
        let mut contradictions = BTreeMap::<RefName, BTreeSet<u64>>::new();
        for (index, node) in nodes.iter().enumerate() {
            let request = ListContradictions(repository.clone(), nodes[index + 1..].to_vec());
            for (name, version) in self.call_node(*node, request).await? {
                contradictions.entry(name).or_default().insert(version);
            }
        }
        let (mut discarded_writes, mut ambiguous_writes) = (BTreeSet::new(), BTreeSet::new());
        let mut corrections = Vec::new();
        for (name, versions) in contradictions {
            let min_version = versions.first().expect("a contradiction has a version") - 1;
            let own_entries = self.read_all_entries(repository, &nodes[..1], &name, min_version).await?;
            let mut entries = self.read_all_entries(repository, sources, &name, min_version).await?;
            entries.extend(own_entries.iter().cloned());
            corrections.extend(list_corrections(&name, entries.clone()));
            let oid = resolved.get_register(name.as_str()).and_then(Register::get_oid);
            let ancestry = collect_ancestry(entries.clone(), oid);
            for version in versions {
                let list_oids = |entries: &[HistoryEntry]| -> Vec<ObjectId> {
                    entries
                        .iter()
                        .filter(|entry| entry.version + 1 == version)
                        .filter_map(|entry| entry.next_oid?)
                        .collect()
                };
                let is_own_side_kept = list_oids(&own_entries).iter().any(|oid| ancestry.contains(oid));
                for oid in list_oids(&entries) {
                    let write = KnownWrite { name: name.clone(), version, oid: Some(oid) };
                    if !is_own_side_kept {
                        ambiguous_writes.insert(write);
                    } else if !ancestry.contains(&oid) {
                        discarded_writes.insert(write);
                    }
                }
            }
        }
        Ok(RelatedWrites {
            corrections,
            discarded: self
                .list_adjacent_writes(repository, &nodes, discarded_writes.into_iter().collect())
                .await?,
            ambiguous: self
                .list_adjacent_writes(repository, &nodes, ambiguous_writes.into_iter().collect())
                .await?,
        })
    }

    async fn read_all_entries(
        self: &Arc<Self>,
        repository: &RepositoryId,
        nodes: &[NodeId],
        name: &RefName,
        min_version: u64,
    ) -> RpcResult<Vec<HistoryEntry>> {
        let mut entries = Vec::new();
        for node in nodes {
            let mut end_version = u64::MAX;
            while end_version > min_version {
                let page =
                    self.call_node(*node, ReadEntries(repository.clone(), name.clone(), end_version)).await?;
                end_version = page.last().map_or(0, |entry| entry.version);
                entries.extend(page.into_iter().filter(|entry| entry.version >= min_version));
            }
        }
        Ok(entries)
    }

    /// A merge also writes adjacent entries, so a write counts only if all nodes that have the discarded one agree.
    async fn list_adjacent_writes(
        self: &Arc<Self>,
        repository: &RepositoryId,
        nodes: &[NodeId],
        discarded_writes: Vec<KnownWrite>,
    ) -> RpcResult<Vec<KnownWrite>> {
        let mut common_writes = vec![None::<BTreeSet<_>>; discarded_writes.len()];
        for node in nodes.iter().filter(|_| !discarded_writes.is_empty()) {
            let request = ListAdjacentWrites(repository.clone(), discarded_writes.clone());
            for (common, writes) in common_writes.iter_mut().zip(self.call_node(*node, request).await?) {
                if let Some(writes) = writes {
                    common.get_or_insert_with(|| writes.clone()).retain(|write| writes.contains(write));
                }
            }
        }
        Ok(common_writes.into_iter().flatten().flatten().collect())
    }
}
