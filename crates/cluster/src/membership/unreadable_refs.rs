//! Lets a recovery continue without the values that reach an object of which no source has an intact copy.
//!
//! A source takes back only its own registers, so the merge prefers any readable value of another source.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::RecoveryPlan;
use refquorum_replication::{Register, Value};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId, iterate_ancestors};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use super::reverted_values::{Findings, RefValue, Reversions};
use crate::RelatedRefsAction;
use crate::object_transfer::repair::FindCopies;
use crate::replica_host::ReplicaHandle;
use crate::repository::catalog::find_stored_name;
use crate::repository::history::entries::{HISTORY_PREFIX, build_key, decode_entry};
use crate::repository::history::fallback_values::{FallbackValue, list_fallback_values};
use crate::rpc::{Rpc, RpcResult, Service};

/// A value that the source `node` holds, and that no source can read.
#[derive(Debug, Serialize, Deserialize)]
pub struct UnreadableRef {
    /// `None` for a deleted repository.
    pub repository: Option<String>,
    pub name: RefName,
    pub node: String,
    pub oid: String,
    /// The latest earlier value that `node` can read.
    pub readable_oid: Option<String>,
}

/// A readable value that the source `node` holds, and whose push a reversion undoes for another ref.
#[derive(Debug, Serialize, Deserialize)]
pub struct RelatedRef {
    /// `None` for a deleted repository.
    pub repository: Option<String>,
    pub name: RefName,
    pub node: String,
    /// `None` if that push has deleted the ref.
    pub oid: Option<String>,
    pub previous_oid: Option<String>,
    /// `false` if the history lacks the previous value, if that would break the directory/file rule, or if a write of
    /// the directory has dropped the tombstone.
    pub is_revertible: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct DamageReport {
    pub unreadable_refs: Vec<UnreadableRef>,
    pub related_refs: Vec<RelatedRef>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListDamagedRepositories;

impl Rpc for ListDamagedRepositories {
    const PATH: &'static str = "/list-damaged-repositories";
    type Service = MembershipDriver;
    type Response = Vec<RepositoryId>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let mut repositories = BTreeSet::from_iter(driver.context.storage.list_damaged_repositories());
        repositories.extend(driver.context.incomplete_replicas.list_replicas());
        Ok(repositories.into_iter().collect())
    }
}

/// Asks for the versions of names, whether or not the receiver votes.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadVersions(RepositoryId, Vec<RefName>);

impl Rpc for ReadVersions {
    const PATH: &'static str = "/read-versions";
    type Service = MembershipDriver;
    type Response = Vec<u64>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Vec<u64>> {
        let registers = driver.replicas.open_replica(&self.0).await?.get_registers().clone();
        let get_version = |name: &RefName| registers.get_register(name.as_str()).map_or(0, |own| own.version);
        Ok(self.1.iter().map(get_version).collect())
    }
}

/// Verifies all objects of a source, repairs them from `peers`, and lists the refs that remain unreadable.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckRefs {
    repository: RepositoryId,
    peers: Vec<NodeId>,
    should_revert: bool,
    related_refs: Option<RelatedRefsAction>,
}

impl Rpc for CheckRefs {
    const PATH: &'static str = "/check-refs";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = MembershipDriver;
    type Response = DamageReport;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (context, handle) = (&driver.context, driver.replicas.open_replica(&self.repository).await?);
        let mut findings = loop {
            driver.transfer.repair_objects(&self.repository, &self.peers).await?;
            let (storage, local) = (context.storage.clone(), handle.clone());
            let unrepaired_oids = handle.objects.list_damaged_objects();
            let findings = context.run_blocking(move || Findings::verify_replica(&storage, &local)).await?;
            // Each repair can reveal more damage below the repaired object.
            if handle.objects.list_damaged_objects() == unrepaired_oids {
                break findings;
            }
        };
        // A source that lacked the space for a value gets it from another one in the merge.
        let pin = driver
            .transfer
            .pin_objects(&handle.transfer, findings.lost_oids.iter().copied().collect())
            .await?;
        for &peer in self.peers.iter().filter(|_| !pin.is_complete()) {
            let request = FindCopies(handle.id.clone(), pin.get_missing().to_vec());
            let peer_oids = driver.transfer.call_node(peer, request).await?;
            findings.lost_oids.retain(|oid| !peer_oids.contains(oid));
        }
        let mut reversions = findings.select_reversions(self.related_refs == Some(RelatedRefsAction::Revert));
        let (repository, node) = (
            find_stored_name(&context.storage, &handle.id)?.map(|name| name.to_string()),
            &context.config.name,
        );
        let get_oid = |value: Option<RefValue>| Some(value?.oid?.to_string());
        let mut report = DamageReport::default();
        for (name, entry) in &findings.select_reversions(true) {
            let (repository, node, oid) = (repository.clone(), node.clone(), findings.get_oid(name));
            match oid.filter(|_| findings.is_lost(oid)) {
                Some(oid) => {
                    let (oid, readable_oid) = (oid.to_string(), get_oid(reversions[name]));
                    report.unreadable_refs.push(UnreadableRef {
                        repository,
                        name: name.clone(),
                        node,
                        oid,
                        readable_oid,
                    });
                }
                None => report.related_refs.push(RelatedRef {
                    repository,
                    name: name.clone(),
                    node,
                    oid: oid.map(|oid| oid.to_string()),
                    previous_oid: get_oid(*entry),
                    is_revertible: entry.is_some(),
                }),
            }
        }
        if self.should_revert {
            reversions.retain(|name, entry| entry.is_some() || findings.is_lost(findings.get_oid(name)));
            driver.revert_refs(&handle, &self.peers, &findings, reversions).await?;
        }
        Ok(report)
    }
}

impl Findings {
    /// Blocks.
    fn verify_replica(storage: &Storage, handle: &ReplicaHandle) -> io::Result<Self> {
        let replica = handle.lock_replica();
        let (registers, mut roots) = (replica.get_registers().clone(), replica.collect_vote_oids());
        drop(replica);
        storage.block_until_indexed(storage.get_last_position())?;
        let entries = storage.scan_state(&handle.id, HISTORY_PREFIX, None, usize::MAX)?.into_iter();
        let mut history: BTreeMap<_, _> = entries
            .map(|(key, value)| decode_entry(&key, &value).map(|entry| (key, entry)))
            .collect::<Result<_, _>>()?;
        let mut fallback_registers = BTreeMap::new();
        for FallbackValue { history_key, entry, register } in list_fallback_values(storage, &handle.id)? {
            fallback_registers.insert(history_key.clone(), register);
            history.entry(history_key).or_insert(entry);
        }
        roots.extend(registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));
        roots.extend(history.values().flat_map(|entry| [entry.oid, entry.get_new_oid().flatten()]).flatten());
        Ok(Self {
            registers,
            history: history.into_iter().collect(),
            fallback_registers,
            lost_oids: handle.objects.list_unreadable_roots(&roots)?.into_iter().collect(),
        })
    }

    fn get_oid(&self, name: &RefName) -> Option<ObjectId> {
        self.registers.get_register(name.as_str())?.get_oid()
    }
}

impl MembershipDriver {
    /// Lists the unreadable refs of the repositories that have no majority and a known damaged object. With
    /// `should_revert`, the sources then forget those values, unless they have related refs and `related_refs` is
    /// `None`. Returns `None` if there is no such repository.
    pub(super) async fn check_recovery_sources(
        self: &Arc<Self>,
        plan: &RecoveryPlan,
        should_revert: bool,
        related_refs: Option<RelatedRefsAction>,
    ) -> RpcResult<Option<DamageReport>> {
        let mut checks = Vec::new();
        for node in plan.list_source_nodes() {
            for repository in self.call_node(node, ListDamagedRepositories).await? {
                let mut peers = plan.list_blocked_sources(&repository);
                checks.extend(peers.remove(&node).then_some((node, repository, peers)));
            }
        }
        let mut report = DamageReport::default();
        // The first pass lets each source repair what another one needs from it. The sources run one at a time,
        // because each compares its reversions with the registers of the others.
        for should_revert in [false, should_revert].into_iter().take(1 + usize::from(should_revert)) {
            if related_refs.is_none() && !report.related_refs.is_empty() {
                break;
            }
            report = DamageReport::default();
            for (node, repository, peers) in checks.iter().cloned() {
                let request =
                    CheckRefs { repository, peers: peers.into_iter().collect(), should_revert, related_refs };
                let source_report = self.call_node(node, request).await?;
                report.unreadable_refs.extend(source_report.unreadable_refs);
                report.related_refs.extend(source_report.related_refs);
            }
        }
        Ok((!checks.is_empty()).then_some(report))
    }

    /// Returns each ref of `selection` to its earlier value, and deletes the unreadable votes and history.
    async fn revert_refs(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        peers: &[NodeId],
        findings: &Findings,
        selection: Reversions,
    ) -> RpcResult<()> {
        let names: Vec<_> = selection.keys().cloned().collect();
        // No entry retains the value before a gap in the history.
        let oids: Vec<_> = selection.values().filter_map(|value| value.as_ref()?.oid).collect();
        let pin = self.transfer.pin_objects(&handle.transfer, oids).await?;
        if !pin.is_complete() {
            return Err("a collection has removed an earlier value; repeat the command".into());
        }
        let mut peer_versions = vec![0; names.len()];
        for &peer in peers {
            let versions = self.call_node(peer, ReadVersions(handle.id.clone(), names.clone())).await?;
            peer_versions.iter_mut().zip(versions).for_each(|(max, version)| *max = version.max(*max));
        }
        let (registers, mut batch, mut reversions) = (&findings.registers, StateBatch::new(), Vec::new());
        for (name, peer_version) in names.into_iter().zip(peer_versions) {
            let ancestors = iterate_ancestors(name.as_str()).map(|ancestor| registers.get_version(ancestor));
            let entry = selection[&name];
            let version = ancestors.chain(entry.map(|entry| entry.version)).max().unwrap_or(0);
            // Only a fallback value has the transaction of `version`. A peer's register of it would look diverged otherwise.
            let fallback = entry.and_then(|_| findings.fallback_registers.get(&build_key(&name, version)));
            let register = match entry.filter(|_| peer_version < version) {
                // The version of an absent name is a guess, so a tombstone could supersede the value of a peer.
                _ if let Some(fallback) = fallback
                    && fallback.as_ref().and_then(Register::get_oid) == entry.and_then(|entry| entry.oid) =>
                {
                    fallback.clone()
                }
                Some(entry) => {
                    let reader = self.transfer.build_reader(&handle.transfer);
                    let target = entry.oid.map(|oid| reader.peel_object(&oid)).transpose()?;
                    let own = registers.get_register(name.as_str()).expect("a reverted ref has a register");
                    Some(Register { version, value: target.map(|(_, target)| Value::Object(target)), ..*own })
                }
                None => None,
            };
            let end_version =
                entry.filter(|_| register.is_some()).map_or(peer_version, |entry| entry.version);
            let later_entries =
                findings.iterate_entries(&name).filter(|(_, entry)| entry.version >= end_version);
            later_entries.for_each(|(key, _)| batch.delete_key(key));
            tracing::warn!(repository = ?handle.id, %name, ?register, "reverting a ref for a value that no source can read");
            reversions.push((name, register));
        }
        let lost_entries = findings.history.iter().filter(|(_, entry)| findings.is_lost(entry.oid));
        lost_entries.for_each(|(key, _)| batch.delete_key(key));
        let (storage, lost_oids) =
            (&self.context.storage, Vec::from_iter(findings.lost_oids.iter().copied()));
        let weight = reversions.len();
        self.replicas
            .call_replica(handle, weight, move |replica| replica.revert_registers(reversions, &lost_oids))
            .await;
        storage.wait_until_indexed(storage.append_batch(&handle.id, batch)).await;
        Ok(())
    }
}
