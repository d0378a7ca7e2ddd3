//! Lets a recovery continue without the values that reach an object of which no source has an intact copy.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use refquorum_git::ObjectReader;
use refquorum_membership::RecoveryPlan;
use refquorum_replication::{Register, TransactionId, Value};
use refquorum_storage::Storage;
use refquorum_types::{GroupId, NodeId, ObjectId, RefName, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};

use super::command::RelatedRefsChoice;
use super::reversion_plans::{KeptValue, ReversionPlan};
use super::reverted_values::{Findings, RefValue};
use crate::RelatedRefsAction;
use crate::membership::MembershipDriver;
use crate::replica_host::ReplicaHandle;
use crate::repository::history::confirmed_erasures::CONFIRMED_ERASURES_NAME;
use crate::repository::history::erased_values::ERASED_VALUES_NAME;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{build_key, decode_entry};
use crate::tables::history::fallback_values::visit_fallback_values;
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::catalog::find_stored_name;

const REPOSITORY_PAGE_SIZE: usize = 256;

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

/// A readable value that the source `node` holds or returns to, and whose push or merge a reversion undoes for another ref.
#[derive(Debug, Serialize, Deserialize)]
pub struct RelatedRef {
    /// `None` for a deleted repository.
    pub repository: Option<String>,
    pub name: RefName,
    pub node: String,
    /// `None` if that push has deleted the ref.
    pub oid: Option<String>,
    pub previous_oid: Option<String>,
    /// `false` if the history lacks the previous value or the push, or if the value may break the directory/file rule.
    pub is_revertible: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DamageReport {
    pub unreadable_refs: Vec<UnreadableRef>,
    pub related_refs: Vec<RelatedRef>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListDamagedRepositories;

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

/// Verifies all objects that the receiver has in a group, so that [`ListDamagedRepositories`] includes the damage that no
/// read has found. Needs cluster version 8.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyGroup(GroupId);

impl Rpc for VerifyGroup {
    const PATH: &'static str = "/verify-group";
    const TIMEOUT: Duration = Duration::from_hours(24);
    type Service = MembershipDriver;
    type Response = ();

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<()> {
        let (context, mut start_after) = (&driver.context, None);
        loop {
            let mut page =
                context.storage.list_repositories(self.0, start_after.as_ref(), REPOSITORY_PAGE_SIZE)?;
            for repository in page.iter().filter(|id| matches!(id.key, RepositoryKey::Git { .. })) {
                let (storage, handle) =
                    (context.storage.clone(), driver.replicas.open_replica(repository).await?);
                context.run_blocking(move || Findings::verify_replica(&storage, &handle).map(drop)).await?;
            }
            let Some(last_repository) = page.pop() else { return Ok(()) };
            start_after = Some(last_repository);
        }
    }
}

/// Asks which of the objects the receiver can read with all that they reach. It verifies their hashes.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindReadableRoots(RepositoryId, Vec<ObjectId>);

impl Rpc for FindReadableRoots {
    const PATH: &'static str = "/find-readable-roots";
    const TIMEOUT: Duration = CheckRefs::TIMEOUT;
    type Service = MembershipDriver;
    type Response = BTreeSet<ObjectId>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (objects, mut roots) =
            (driver.context.storage.open_objects(&self.0), BTreeSet::from_iter(self.1.clone()));
        for oid in driver.context.run_blocking(move || objects.list_unreadable_roots(&self.1)).await? {
            roots.remove(&oid);
        }
        Ok(roots)
    }
}

/// Verifies all objects of a source, repairs them from `peers`, and plans the reversion of the unreadable refs.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckRefs {
    repository: RepositoryId,
    peers: Vec<NodeId>,
    related_refs: Option<RelatedRefsAction>,
}

impl Rpc for CheckRefs {
    const PATH: &'static str = "/check-refs";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = MembershipDriver;
    type Response = (DamageReport, ReversionPlan);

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
            let request = FindReadableRoots(handle.id.clone(), pin.get_missing().to_vec());
            let peer_oids = driver.call_node(peer, request).await?;
            findings.lost_oids.retain(|oid| !peer_oids.contains(oid));
            findings.remote_oids.extend(peer_oids);
        }
        let mut reversions = findings.select_reversions(false);
        let (unreadable_names, related_refs) =
            (Vec::from_iter(reversions.keys().cloned()), findings.select_related_refs(&reversions));
        if self.related_refs == Some(RelatedRefsAction::Revert) {
            let revertible = related_refs.iter().filter(|(_, (_, value))| value.is_some());
            reversions.extend(revertible.map(|(name, (_, value))| (name.clone(), *value)));
        }
        let (repository, node) = (
            find_stored_name(&context.storage, &handle.id)?.map(|name| name.to_string()),
            &context.config.name,
        );
        let get_oid = |value: Option<RefValue>| Some(value?.oid?.to_string());
        let mut report = DamageReport::default();
        for name in unreadable_names {
            report.unreadable_refs.push(UnreadableRef {
                repository: repository.clone(),
                node: node.clone(),
                oid: findings.get_oid(name.as_str()).expect("an unreadable ref has a value").to_string(),
                readable_oid: get_oid(reversions[&name]),
                name,
            });
        }
        for (name, (oid, value)) in related_refs {
            report.related_refs.push(RelatedRef {
                repository: repository.clone(),
                name,
                node: node.clone(),
                oid: oid.map(|oid| oid.to_string()),
                previous_oid: get_oid(value),
                is_revertible: value.is_some(),
            });
        }
        let (reader, mut values) = (driver.transfer.build_reader(&handle.transfer), BTreeMap::new());
        for (name, value) in reversions {
            let value = value.map(|value| findings.build_kept_value(&reader, &name, value)).transpose()?;
            values.insert(name, value.unwrap_or_default());
        }
        // A lost value may have shared objects with an erased one, of which only an excluded node has intact copies.
        for name in [ERASED_VALUES_NAME, CONFIRMED_ERASURES_NAME] {
            if !findings.lost_oids.is_empty() && findings.registers.get_register(name).is_some() {
                values.insert(RefName::from_trusted(name), KeptValue::default());
            }
        }
        Ok((report, ReversionPlan { values, lost_oids: findings.lost_oids }))
    }
}

impl Findings {
    /// Leaves `lost_oids` and `remote_oids` empty. Blocks.
    pub(crate) fn load_replica(storage: &Storage, handle: &ReplicaHandle) -> io::Result<Self> {
        let registers = handle.lock_replica().get_registers().clone();
        storage.block_until_indexed(storage.get_last_position())?;
        let entries = storage.scan_state(&handle.id, HISTORY_PREFIX, None, usize::MAX)?.into_iter();
        let mut history: BTreeMap<_, _> = entries
            .map(|(key, value)| decode_entry(&key, &value).map(|entry| (key, entry)))
            .collect::<Result<_, _>>()?;
        let mut fallback_values = BTreeMap::new();
        visit_fallback_values(storage, &handle.id, |value, _| {
            if history.get(&value.history_key).is_none_or(|entry| entry.get_new_oid().is_none()) {
                history.insert(value.history_key.clone(), value.entry.clone());
            }
            fallback_values.insert(value.history_key.clone(), value);
        })?;
        let history = history.into_iter().collect();
        Ok(Self {
            registers,
            history,
            fallback_values,
            lost_oids: BTreeSet::new(),
            remote_oids: BTreeSet::new(),
        })
    }

    /// Blocks.
    fn verify_replica(storage: &Storage, handle: &ReplicaHandle) -> io::Result<Self> {
        let mut roots = handle.lock_replica().collect_vote_oids();
        let findings = Self::load_replica(storage, handle)?;
        roots.extend(findings.registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));
        let entries = findings.history.iter().map(|(_, entry)| entry);
        roots.extend(entries.flat_map(|entry| [entry.oid, entry.get_new_oid().flatten()]).flatten());
        Ok(Self {
            lost_oids: handle.objects.list_unreadable_roots(&roots)?.into_iter().collect(),
            ..findings
        })
    }

    fn build_kept_value(
        &self,
        reader: &ObjectReader<'_>,
        name: &RefName,
        value: RefValue,
    ) -> RpcResult<KeptValue> {
        let RefValue { oid, version } = value;
        if let Some(fallback) = self.fallback_values.get(&build_key(name, version))
            && fallback.entry.oid == oid
        {
            // The version of an absent name is a guess, so it must not supersede the value of another source.
            let register = fallback.register.clone();
            return Ok(register.map_or_else(KeptValue::default, |register| KeptValue {
                version,
                register: Some(register),
                is_exact: true,
            }));
        }
        let value =
            oid.map(|oid| reader.peel_object(&oid)).transpose()?.map(|(_, target)| Value::Object(target));
        let own = self.registers.get_register(name.as_str());
        let transaction = own.map_or(TransactionId { proposer: 0, counter: 0 }, |own| own.transaction);
        Ok(KeptValue { version, register: Some(Register { version, value, transaction }), is_exact: false })
    }
}

impl MembershipDriver {
    /// Makes each source record the damaged objects of its groups in `plan`.
    pub(crate) async fn verify_recovery_sources(self: &Arc<Self>, plan: &RecoveryPlan) -> RpcResult<()> {
        let verify_source = async |node| {
            for group in plan.list_groups_of_source(node) {
                self.call_node(node, VerifyGroup(group)).await?;
            }
            RpcResult::Ok(())
        };
        try_join_all(plan.list_source_nodes().into_iter().map(verify_source)).await.map(drop)
    }

    /// Lists the unreadable refs of the repositories that have no majority and a known damaged object. With
    /// `should_revert`, the sources then forget those values, unless `choice` does not cover their related refs. Returns
    /// `None` if there is no such repository, and otherwise also the groups in which a source has reverted a ref.
    pub(crate) async fn check_recovery_sources(
        self: &Arc<Self>,
        plan: &RecoveryPlan,
        should_revert: bool,
        choice: RelatedRefsChoice,
    ) -> RpcResult<Option<(DamageReport, BTreeSet<GroupId>)>> {
        let (mut report, mut plans) = (DamageReport::default(), BTreeMap::<_, BTreeMap<_, _>>::new());
        let (mut checks, mut pass_count) = (BTreeSet::new(), 0);
        loop {
            // A source can find damage in another repository meanwhile, after which all passes are repeated.
            for node in plan.list_source_nodes() {
                for repository in self.call_node(node, ListDamagedRepositories).await? {
                    // The check of a lagging source does not reach the later values of the others.
                    let sources = plan.list_blocked_sources(&repository);
                    for &source in sources.iter().filter(|_| sources.contains(&node)) {
                        let peers = Vec::from_iter(sources.iter().copied().filter(|peer| *peer != source));
                        if checks.insert((source, repository.clone(), peers)) {
                            pass_count = 0;
                        }
                    }
                }
            }
            if pass_count > 0 && choice.check_related_refs(&report.related_refs).is_err() {
                return Ok(Some((report, BTreeSet::new())));
            }
            // The first pass lets each source repair what another one needs from it.
            if checks.is_empty() || pass_count > usize::from(should_revert) {
                break;
            }
            (report, pass_count) = (DamageReport::default(), pass_count + 1);
            for (node, repository, peers) in checks.iter().cloned() {
                let request =
                    CheckRefs { repository: repository.clone(), peers, related_refs: choice.action };
                let (source_report, source_plan) = self.call_node(node, request).await?;
                report.unreadable_refs.extend(source_report.unreadable_refs);
                report.related_refs.extend(source_report.related_refs);
                plans.entry(repository).or_default().insert(node, source_plan);
            }
        }
        let mut reverted_groups = BTreeSet::new();
        for (repository, plans) in plans.into_iter().filter(|_| should_revert) {
            if plans.values().any(|plan| !plan.values.is_empty()) {
                reverted_groups.insert(repository.group);
            }
            self.apply_reversion_plans(&repository, plan.list_blocked_sources(&repository), plans).await?;
        }
        Ok((!checks.is_empty()).then_some((report, reverted_groups)))
    }
}
