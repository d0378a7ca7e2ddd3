//! The replicated proof that an erasure has removed a replaced value of a ref. Without it, a bundle of excluded data
//! keeps the value. See `journal/bugs/b254-excluded-bundles-and-erasure.md`.

use std::collections::BTreeSet;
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
use crate::{ConfirmedRepository, Result};

/// The value is a list of [`ErasedValue`], newest first. Needs cluster version 7.
pub(crate) const ERASED_VALUES_NAME: &str = "refs/.erased-values";
/// Keeps a write of the register below the size of a large transaction.
const MAX_VALUE_COUNT: usize = 512;
/// Bounds the memory of an erasure.
const MAX_CANDIDATE_COUNT: usize = 1 << 16;
/// How long [`ConfirmCompleteness`] waits for the objects of the latest updates.
const OBJECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ErasedValue {
    /// The result of [`hash_value`].
    pub hash: u64,
    /// The value of the ref after the erasure, which may share ancestors with the erased one.
    pub successor: Option<ObjectId>,
}

#[cfg(test)]
refquorum_golden::register_type!("erased-value", ErasedValue);

/// The change time, name, version and oid of the newest history entries before an erasure.
#[derive(Default)]
pub(crate) struct ErasureCandidates(BTreeSet<(SystemTime, RefName, u64, ObjectId)>);

pub(crate) fn hash_value(name: &RefName, version: u64, oid: ObjectId) -> u64 {
    xxh3_64(format!("{name} {version} {oid}").as_bytes())
}

pub(crate) fn list_erased_values(registers: &Registers) -> io::Result<Vec<ErasedValue>> {
    registers
        .get_value(ERASED_VALUES_NAME)
        .and_then(Value::get_data)
        .map_or(Ok(Vec::new()), |data| decode_value(data))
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
    pub(crate) async fn list_erasure_candidates(&self) -> Result<ErasureCandidates> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        if !context.has_version(ClusterVersion::V7) {
            return Ok(ErasureCandidates::default());
        }
        let selectors = smallvec![Selector::Prefix("".into())];
        let read = replicas.read_registers(&self.handle, selectors, ReadOptions::WAITING, Vec::new());
        read.await.map_err(|error| context.build_no_quorum_error(error))?;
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
            Ok(ErasureCandidates(candidates))
        };
        context.run_blocking(scan_history).await
    }

    /// Records those of `candidates` that are replaced, and whose objects the local replica has removed.
    pub(crate) async fn record_erased_values(&self, candidates: ErasureCandidates) -> RpcResult<()> {
        let handle = self.handle.clone();
        let list_removed_values = move || {
            let (registers, ErasureCandidates(mut values)) = (handle.get_registers(), candidates);
            let pin = handle.objects.pin_objects(&Vec::from_iter(values.iter().map(|(.., oid)| *oid)))?;
            let absent_oids = BTreeSet::from_iter(pin.get_missing());
            values.retain(|(_, name, version, oid)| {
                registers.get_version(name.as_str()) > *version && absent_oids.contains(oid)
            });
            // An absent object is unreachable only if the replica has the objects of all current values.
            let current_oids = registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid());
            if values.is_empty() || !handle.objects.pin_objects(&Vec::from_iter(current_oids))?.is_complete()
            {
                return io::Result::Ok(Vec::new());
            }
            let build_value = |(_, name, version, oid): (_, RefName, _, _)| ErasedValue {
                hash: hash_value(&name, version, oid),
                successor: registers.get_value(name.as_str()).and_then(Value::get_oid),
            };
            Ok(values.into_iter().rev().take(MAX_VALUE_COUNT).map(build_value).collect())
        };
        let new_values = self.repositories.context.run_blocking(list_removed_values).await?;
        if new_values.is_empty() {
            return Ok(());
        }
        // A recovery from any replica with the record then has the refs that reach the ancestors of these values.
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        let members = Vec::from_iter(context.require_map()?.list_members(self.handle.id.group));
        let call_member = |node| replicas.call_node(node, ConfirmCompleteness(self.handle.id.clone()));
        try_join_all(Vec::from_iter(members.into_iter().map(call_member))).await?;
        let build_data = async |old: Option<Value>| {
            let mut values = new_values.clone();
            if let Some(data) = old.as_ref().and_then(Value::get_data) {
                values.extend(decode_for_update::<Vec<ErasedValue>>(data)?);
            }
            values.truncate(MAX_VALUE_COUNT);
            Ok(Some(encode_value(&values).into()))
        };
        Ok(self.update_horizon_register(ERASED_VALUES_NAME, build_data).await?)
    }
}
