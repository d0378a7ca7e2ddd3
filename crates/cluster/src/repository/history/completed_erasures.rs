//! The replicated proof that an erasure has succeeded while every replica had all earlier updates. A recovery from any
//! replica with this proof loses none of them, so a bundle of excluded data needs no value that the erasure has
//! removed. See `journal/bugs/b254-excluded-bundles-and-erasure.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::try_join_all;
use refquorum_replication::{Registers, Selector, Value};
use refquorum_types::{ClusterVersion, NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::collector::erasure::COLLECTION_POLL_INTERVAL;
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::replica_host::{ReadOptions, ReplicaHost};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{decode_name, visit_entries};
use crate::tables::registers::horizon::Horizon;
use crate::{ConfirmedRepository, Result};

/// The value is a [`CompletedErasures`]. Needs cluster version 7.
const COMPLETED_ERASURES_NAME: &str = "refs/.completed-erasures";
/// Keeps a write of the register below the size of a large transaction.
const MAX_HASH_COUNT: usize = 2048;
/// Bounds the memory of an erasure.
const MAX_CANDIDATE_COUNT: usize = 1 << 16;
/// How long [`ConfirmCompleteness`] waits for the objects of the latest updates.
const OBJECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CompletedErasures {
    /// For a generation of the group, an erasure count that every replica had before the proof of the last erasure with
    /// a retention of 0. Data with a lower count has only updates that every replica with the proof has too.
    pub erasure_counts: BTreeMap<u64, u64>,
    /// The [`hash_value`] of the replaced values whose objects are removed, newest first.
    pub value_hashes: Vec<u64>,
}

#[cfg(test)]
refquorum_golden::register_type!("completed-erasures", CompletedErasures);

impl CompletedErasures {
    pub fn from_registers(registers: &Registers) -> io::Result<Self> {
        let data = registers.get_value(COMPLETED_ERASURES_NAME).and_then(Value::get_data);
        data.map_or(Ok(Self::default()), |data| decode_value(data))
    }
}

/// The state of a repository before an erasure.
pub(crate) struct ErasureStart {
    generation: u64,
    erasure_count: u64,
    /// The change time, name, version and oid of the newest history entries.
    candidates: BTreeSet<(SystemTime, RefName, u64, ObjectId)>,
}

pub(crate) fn hash_value(name: &RefName, version: u64, oid: ObjectId) -> u64 {
    xxh3_64(format!("{name} {version} {oid}").as_bytes())
}

/// Succeeds once the receiver has every update that was acknowledged before the call, with its objects. Needs cluster
/// version 7.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmCompleteness(RepositoryId);

impl Rpc for ConfirmCompleteness {
    const PATH: &'static str = "/confirm-completeness";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = ReplicaHost;
    type Response = ();

    async fn execute(self, replicas: &Arc<ReplicaHost>, _caller: NodeId) -> RpcResult<()> {
        let (handle, selectors) =
            (replicas.open_replica(&self.0).await?, smallvec![Selector::Prefix("".into())]);
        let registers = replicas.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new()).await?;
        let mut oids =
            Vec::from_iter(registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));
        let deadline = Instant::now() + OBJECT_TIMEOUT;
        loop {
            let objects = handle.objects.clone();
            let list_missing_oids = move || objects.pin_objects(&oids).map(|pin| pin.get_missing().to_vec());
            oids = replicas.context.run_blocking(list_missing_oids).await?;
            let Some(oid) = oids.first() else { return Ok(()) };
            if Instant::now() >= deadline {
                return Err(format!("the replica lacks oid={oid} after {OBJECT_TIMEOUT:?}").into());
            }
            tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
        }
    }
}

impl ConfirmedRepository {
    fn get_generation(&self) -> Result<u64> {
        let map = self.repositories.context.require_map()?;
        Ok(map.recoveries.get(&self.handle.id.group).map_or(0, |recovery| recovery.generation))
    }

    /// Returns `None` before cluster version 7.
    pub(crate) async fn read_erasure_start(&self) -> Result<Option<ErasureStart>> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        if !context.has_version(ClusterVersion::V7) {
            return Ok(None);
        }
        let (generation, selectors) = (self.get_generation()?, smallvec![Selector::Prefix("".into())]);
        let read = replicas.read_registers(&self.handle, selectors, ReadOptions::WAITING, Vec::new());
        let registers = read.await.map_err(|error| context.build_no_quorum_error(error))?;
        let erasure_count = Horizon::from_registers(&registers).erasure_count;
        let (storage, repository) = (context.storage.clone(), self.handle.id.clone());
        storage.wait_until_indexed(storage.get_last_position()).await;
        let scan_history = move || {
            let mut candidates = BTreeSet::new();
            visit_entries(&storage, &repository, |entries| {
                for (key, entry) in entries {
                    let Some(oid) = entry.oid else { continue };
                    candidates.insert((entry.get_change_time(), decode_name(key)?, entry.version, oid));
                    if candidates.len() > MAX_CANDIDATE_COUNT {
                        candidates.pop_first();
                    }
                }
                Ok(())
            })?;
            Ok(Some(ErasureStart { generation, erasure_count, candidates }))
        };
        context.run_blocking(scan_history).await
    }

    /// Writes the proof of the erasure that began at `start`, and has succeeded on all nodes.
    pub(crate) async fn record_erasure(
        &self,
        start: ErasureStart,
        retention: Option<Duration>,
    ) -> RpcResult<()> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        let (ErasureStart { generation, erasure_count, mut candidates }, handle) =
            (start, self.handle.clone());
        // The replicas confirm the updates that have replaced a value only if those precede the request.
        let registers = handle.get_registers();
        candidates.retain(|(_, name, version, _)| registers.get_version(name.as_str()) > *version);
        let members = Vec::from_iter(context.require_map()?.list_members(handle.id.group));
        let call_member = |node| replicas.call_node(node, ConfirmCompleteness(handle.id.clone()));
        try_join_all(Vec::from_iter(members.into_iter().map(call_member))).await?;
        if self.get_generation()? != generation {
            return Err("a recovery has started during the erasure".into());
        }
        let hash_removed_values = move || {
            let pin = handle.objects.pin_objects(&Vec::from_iter(candidates.iter().map(|(.., oid)| *oid)))?;
            let absent_oids = BTreeSet::from_iter(pin.get_missing());
            let values = candidates.iter().rev().filter(|(.., oid)| absent_oids.contains(oid));
            let hashes = values.map(|(_, name, version, oid)| hash_value(name, *version, *oid));
            io::Result::Ok(Vec::from_iter(hashes.take(MAX_HASH_COUNT)))
        };
        let new_hashes = context.run_blocking(hash_removed_values).await?;
        let build_data = async |old: Option<Value>| {
            let data = old.as_ref().and_then(Value::get_data);
            let mut erasures =
                data.map_or(Ok(CompletedErasures::default()), |data| decode_for_update(data))?;
            if retention == Some(Duration::ZERO) {
                let count = erasures.erasure_counts.entry(generation).or_default();
                *count = (*count).max(erasure_count + 1);
            }
            erasures.value_hashes.splice(..0, new_hashes.iter().copied());
            erasures.value_hashes.truncate(MAX_HASH_COUNT);
            Ok(Some(encode_value(&erasures).into()))
        };
        Ok(self.update_horizon_register(COMPLETED_ERASURES_NAME, build_data).await?)
    }
}
