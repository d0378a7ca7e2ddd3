//! The replicated proof that an erasure has removed a replaced value of a ref. Without it, a bundle of excluded data
//! keeps the value. See `journal/bugs/b254-excluded-bundles-and-erasure.md`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use refquorum_replication::{Registers, Selector, Value};
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::collector::erasure::COLLECTION_POLL_INTERVAL;
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::replica_host::{ReadOptions, ReplicaHost};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::erasure_candidates::{
    ErasureCandidate, ErasureStart, MAX_VALUE_COUNT, delete_candidates, list_newest_candidates,
    select_removed_candidates, store_candidates,
};
use crate::tables::registers::horizon::Horizon;
use crate::{ConfirmedRepository, Repositories, Result};

/// The value is a list of [`ErasedValue`], newest first. Release 0.6.0 replicates it, and never reads it.
pub(crate) const ERASED_VALUES_NAME: &str = "refs/.erased-values";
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

pub(crate) fn hash_value(name: &RefName, version: u64, oid: ObjectId) -> u64 {
    xxh3_64(format!("{name} {version} {oid}").as_bytes())
}

pub(crate) fn list_erased_values(registers: &Registers) -> io::Result<Vec<ErasedValue>> {
    registers
        .get_value(ERASED_VALUES_NAME)
        .and_then(Value::get_data)
        .map_or(Ok(Vec::new()), |data| decode_value(data))
}

/// Succeeds once the receiver has every update that was acknowledged before the call, with its objects. Release 0.6.0
/// lacks it.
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

/// Makes a voter keep the values of its history until it has collected for the next erasure.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoreErasureCandidates(RepositoryId, ErasureStart);

impl Rpc for StoreErasureCandidates {
    const PATH: &'static str = "/store-erasure-candidates";
    const TIMEOUT: Duration = Duration::from_hours(1);
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        let Self(repository, start) = self;
        let store = repositories.replicas.read_as_voter(&repository, move |replica| {
            store_candidates(replica.storage, replica.repository, start)
        });
        store.await
    }
}

/// Asks a voter for its newest candidates whose objects it lacks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListRemovedCandidates(RepositoryId);

impl Rpc for ListRemovedCandidates {
    const PATH: &'static str = "/list-removed-candidates";
    const TIMEOUT: Duration = ConfirmCompleteness::TIMEOUT;
    type Service = Repositories;
    type Response = Vec<ErasureCandidate>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let read = repositories.replicas.read_as_voter(&self.0, |replica| {
            select_removed_candidates(replica.storage, replica.repository, MAX_VALUE_COUNT, 0)
        });
        read.await
    }
}

/// Makes a voter delete the candidates that no erasure needs again, because they have ref names and oids.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeleteErasureCandidates(RepositoryId, Vec<ErasureCandidate>);

impl Rpc for DeleteErasureCandidates {
    const PATH: &'static str = "/delete-erasure-candidates";
    const TIMEOUT: Duration = ConfirmCompleteness::TIMEOUT;
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        let Self(repository, candidates) = self;
        let delete = repositories.replicas.read_as_voter(&repository, move |replica| {
            delete_candidates(replica.storage, replica.repository, &candidates)
        });
        delete.await
    }
}

impl ConfirmedRepository {
    /// Precedes the truncation of an erasure. A full disk can refuse the candidates, and must not prevent the erasure.
    /// Returns those that the local replica has not stored.
    pub(crate) async fn store_erasure_candidates(&self) -> Result<BTreeSet<ErasureCandidate>> {
        let (repositories, context) = (&self.repositories, &self.repositories.context);
        let selectors = smallvec![Selector::Prefix("".into())];
        let read =
            repositories.replicas.read_registers(&self.handle, selectors, ReadOptions::WAITING, Vec::new());
        let registers = read.await.map_err(|error| context.build_no_quorum_error(error))?;
        let erasure_count = Horizon::from_registers(&registers).erasure_count;
        let start = ErasureStart { erasure_count, recovery_epoch: context.membership.get_recovery_epoch() };
        let request = StoreErasureCandidates(self.handle.id.clone(), start);
        let (own_result, _) = tokio::join!(
            repositories.call_node(context.node_id, request.clone()),
            repositories.call_voters(self.handle.id.group, request).take(QUORUM_SIZE - 1).count()
        );
        let Err(error) = own_result else { return Ok(BTreeSet::new()) };
        tracing::warn!(repository = ?self.handle.id, %error, "cannot store the candidates of an erasure");
        let (storage, repository) = (context.storage.clone(), self.handle.id.clone());
        storage.wait_until_indexed(storage.get_last_position()).await;
        Ok(context.run_blocking(move || list_newest_candidates(&storage, &repository, start)).await?)
    }

    /// Records the removed values among `candidates` and those of the voters, which then delete theirs.
    pub(crate) async fn record_erased_values(
        &self,
        mut candidates: BTreeSet<ErasureCandidate>,
    ) -> RpcResult<()> {
        // This replica may have missed an earlier attempt.
        let (repositories, id) = (&self.repositories, &self.handle.id);
        let responses: Vec<_> =
            repositories.call_all_voters(id.group, ListRemovedCandidates(id.clone())).collect().await;
        let stored_candidates = BTreeSet::from_iter(responses.into_iter().flatten());
        candidates.extend(stored_candidates.iter().cloned());
        let (recorded_values, recovery_epoch) =
            (self.record_candidates(candidates).await?, repositories.context.membership.get_recovery_epoch());
        let is_obsolete = |ErasureCandidate { name, version, oid, start, .. }: &ErasureCandidate| {
            start.recovery_epoch < recovery_epoch
                || recorded_values.contains(&hash_value(name, *version, *oid))
        };
        let obsolete_candidates = Vec::from_iter(stored_candidates.into_iter().filter(is_obsolete));
        if !obsolete_candidates.is_empty() {
            let request = DeleteErasureCandidates(id.clone(), obsolete_candidates);
            repositories.call_all_voters(id.group, request).count().await;
        }
        Ok(())
    }

    /// Succeeds once every member has all updates that were acknowledged before the call, with their objects.
    pub(super) async fn confirm_completeness(&self) -> RpcResult<()> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        let members = Vec::from_iter(context.require_map()?.list_members(self.handle.id.group));
        let call_member = |node| replicas.call_node(node, ConfirmCompleteness(self.handle.id.clone()));
        try_join_all(Vec::from_iter(members.into_iter().map(call_member))).await?;
        Ok(())
    }

    /// Records the `values` that are replaced, and whose objects the local replica has removed. Returns their hashes.
    async fn record_candidates(&self, mut values: BTreeSet<ErasureCandidate>) -> RpcResult<BTreeSet<u64>> {
        let (handle, recovery_epoch) =
            (self.handle.clone(), self.repositories.context.membership.get_recovery_epoch());
        let list_removed_values = move || {
            let registers = handle.get_registers().clone();
            let pin = handle.objects.pin_objects(&Vec::from_iter(values.iter().map(|value| value.oid)))?;
            let absent_oids = BTreeSet::from_iter(pin.get_missing());
            // A later recovery may have lost a ref that reached the ancestors of a value.
            values.retain(|ErasureCandidate { name, version, oid, start, .. }| {
                registers.get_version(name.as_str()) > *version
                    && absent_oids.contains(oid)
                    && start.recovery_epoch == recovery_epoch
            });
            // An absent object is unreachable only if the replica has the objects of all current values.
            let current_oids = registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid());
            if values.is_empty() || !handle.objects.pin_objects(&Vec::from_iter(current_oids))?.is_complete()
            {
                return io::Result::Ok(Vec::new());
            }
            let build_value = |ErasureCandidate { name, version, oid, .. }| ErasedValue {
                hash: hash_value(&name, version, oid),
                successor: registers.get_value(name.as_str()).and_then(Value::get_oid),
            };
            Ok(values.into_iter().rev().map(build_value).collect())
        };
        let new_values = self.repositories.context.run_blocking(list_removed_values).await?;
        if new_values.is_empty() {
            return Ok(BTreeSet::new());
        }
        // A recovery from any replica with the record then has the refs that reach the ancestors of these values.
        self.confirm_completeness().await?;
        let build_data = async |old: Option<Value>| {
            let mut values = new_values.clone();
            if let Some(data) = old.as_ref().and_then(Value::get_data) {
                values.extend(decode_for_update::<Vec<ErasedValue>>(data)?);
            }
            let mut hashes = BTreeSet::new();
            values.retain(|value| hashes.insert(value.hash));
            values.truncate(MAX_VALUE_COUNT);
            let data = encode_value(&values).into();
            Ok((old.as_ref().and_then(Value::get_data) != Some(&data)).then_some(data))
        };
        self.update_horizon_register(ERASED_VALUES_NAME, build_data).await?;
        Ok(new_values.iter().map(|value| value.hash).collect())
    }
}
