//! Lists the repositories whose replicas have diverged, and resolves one for an operator.

mod corrections;
pub(crate) mod history_comparison;
mod previous_values;
mod replaced_pushes;
#[cfg(test)]
mod tests;
mod unattributed_writes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_replication::{DiscardedWrite, Divergence, SeatCopy, Selector, Value};
use refquorum_types::{NodeId, QUORUM_SIZE, RefName, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use self::corrections::Correction;
pub(crate) use self::unattributed_writes::record_unattributed_writes;
use crate::credential::RevocationKey;
use crate::replica_host::{ReadOptions, ReplicaHandle, ReplicaHost};
use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::tables::history::has_history;
use crate::tables::registers::catalog::find_stored_name;
use crate::tables::registers::records::list_diverged_repositories;
use crate::{Credential, Error, NodeContext, Result};

/// The id of a divergence of the cluster's own registers.
pub const SYSTEM_DIVERGENCE_ID: &str = "system";
/// Bounds the wait until a majority has merged a resolution.
const SPREAD_TIMEOUT: Duration = Duration::from_mins(1);
const SPREAD_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize)]
pub struct DivergenceDescription {
    pub id: String,
    /// `None` for the cluster's own registers, and for a deleted repository.
    pub repository: Option<String>,
    /// The replicas that refuse the repository.
    pub replicas: Vec<DivergedReplica>,
}

/// The register in which a replica has found the divergence, with that replica's own value.
#[derive(Debug, Serialize, Deserialize)]
pub struct DivergedReplica {
    pub node: String,
    pub name: RefName,
    pub version: u64,
    /// An oid, or the checksum of an internal record. `None` means absent.
    pub value: Option<String>,
}

/// What a resolution or recovery does with the other refs of a transaction that it discards for one ref. No register
/// shows whether its client asked for atomicity, so only the operator can choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RelatedRefsAction {
    Keep,
    Revert,
}

/// The refs that a resolution has changed or kept besides the diverged ones.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ResolutionReport {
    pub reverted_refs: Vec<RefName>,
    /// These keep the value of that update, because no replica retains the previous one.
    pub unreverted_refs: Vec<RefName>,
    /// These are deleted, or stay deleted, because another ref is their directory or lies in it.
    pub conflicting_refs: Vec<RefName>,
    /// These keep their values, because the history does not show whether their push is discarded.
    pub ambiguous_refs: Vec<RefName>,
}

pub struct Divergences {
    replicas: Arc<ReplicaHost>,
}

impl Service for Divergences {
    fn get_context(&self) -> &NodeContext {
        &self.replicas.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<ListDivergences>(self);
        router.add_rpc::<ExportDiverged>(self);
        router.add_rpc::<ResolveDivergence>(self);
        router.add_rpc::<corrections::StoreCorrections>(self);
        router.add_rpc::<history_comparison::CompareChanges>(self);
        router.add_rpc::<previous_values::ReadChanges>(self);
        router.add_rpc::<replaced_pushes::ListAdjacentWrites>(self);
        router.add_rpc::<replaced_pushes::ListContradictions>(self);
        router.add_rpc::<replaced_pushes::ReadEntries>(self);
    }
}

fn format_id(repository: &RepositoryId) -> String {
    match &repository.key {
        RepositoryKey::System => SYSTEM_DIVERGENCE_ID.into(),
        RepositoryKey::CatalogEntry(name) => format!("name:{name}"),
        RepositoryKey::Git { serial, .. } => serial.iter().map(|byte| format!("{byte:02x}")).collect(),
    }
}

#[derive(Serialize, Deserialize)]
struct ListDivergences;

impl Rpc for ListDivergences {
    const PATH: &'static str = "/list-divergences";
    type Service = Divergences;
    type Response = Vec<(RepositoryId, Option<String>, DivergedReplica)>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        let context = service.get_context();
        let storage = context.storage.clone();
        let list_repositories = move || -> io::Result<Vec<_>> {
            let repositories = list_diverged_repositories(&storage)?.into_iter();
            repositories
                .map(|repository| Ok((find_stored_name(&storage, &repository)?, repository)))
                .collect()
        };
        let mut items = Vec::new();
        for (repository_name, repository) in context.run_blocking(list_repositories).await? {
            let handle = service.replicas.open_replica(&repository).await?;
            let Some(Divergence { name, .. }) = handle.get_divergence() else { continue };
            let registers = handle.get_registers();
            let value = registers.get_value(name.as_str()).map(|value| match value {
                Value::Object(target) => target.oid.to_string(),
                Value::Data(data) => format!("{:08x}", crc32fast::hash(data)),
            });
            let (node, version) = (context.config.name.clone(), registers.get_version(name.as_str()));
            let replica = DivergedReplica { node, name, version, value };
            items.push((repository, repository_name.map(|name| name.to_string()), replica));
        }
        Ok(items)
    }
}

/// Stops the receiver's replica, and returns its state.
#[derive(Serialize, Deserialize)]
struct ExportDiverged(RepositoryId, Divergence);

impl Rpc for ExportDiverged {
    const PATH: &'static str = "/export-diverged";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Service = Divergences;
    type Response = SeatCopy;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<SeatCopy> {
        let handle = service.replicas.open_voting_replica(&self.0).await?;
        Ok(service
            .replicas
            .call_replica(&handle, handle.get_registers().count_registers(), |replica| {
                replica.report_divergence(self.1);
                replica.export_seat_copy()
            })
            .await)
    }
}

/// Runs on the replica whose values are kept. The inner error says why nothing was changed.
#[derive(Serialize, Deserialize)]
struct ResolveDivergence {
    id: String,
    skips_unreachable: bool,
    related_refs: Option<RelatedRefsAction>,
    token: Option<RevocationKey>,
}

impl Rpc for ResolveDivergence {
    const PATH: &'static str = "/resolve-divergence";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = Divergences;
    type Response = Result<ResolutionReport, String>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        let context = service.get_context();
        let repositories = list_diverged_repositories(&context.storage)?;
        let absence = || format!("node {:?} has no divergence with id={:?}", context.config.name, self.id);
        let Some(repository) = repositories.iter().find(|repository| format_id(repository) == self.id) else {
            return Ok(Err(absence()));
        };
        let handle = service.replicas.open_voting_replica(repository).await?;
        let Some(divergence) = handle.get_divergence() else { return Ok(Err(absence())) };
        let (map, sources) = (context.require_map()?, context.list_responsive_replicas(repository.group));
        let seats = map.get_group(repository.group).into_iter().flat_map(|group| group.seats);
        let unreachable = seats.filter(|seat| seat.node != context.node_id && !sources.contains(&seat.node));
        let names: BTreeSet<_> =
            unreachable.filter_map(|seat| Some(&map.get_node(seat.node)?.name)).collect();
        if sources.len() + 1 < QUORUM_SIZE {
            return Ok(Err(format!(
                "a resolution needs {QUORUM_SIZE} voters, but {names:?} are unreachable or joining"
            )));
        } else if !names.is_empty() && !self.skips_unreachable {
            return Ok(Err(format!(
                "{names:?} are unreachable or joining; --skip-unreachable discards the updates that only they have"
            )));
        }
        let mut copies = Vec::new();
        for &source in &sources {
            copies.push(
                service.call_node(source, ExportDiverged(repository.clone(), divergence.clone())).await?,
            );
        }
        let copies: Arc<[SeatCopy]> = copies.into();
        let (mut writes, ambiguous_refs, corrections) =
            service.list_discarded_writes(&handle, &sources, copies.clone()).await?;
        let related_names: Vec<_> =
            writes.iter().filter(|write| has_history(&write.name)).map(|write| write.name.as_str()).collect();
        match self.related_refs {
            None if !related_names.is_empty() => {
                return Ok(Err(format!(
                    "a discarded push also wrote {related_names:?}; pass --related-refs revert if it was atomic, \
                     or else --related-refs keep"
                )));
            }
            Some(RelatedRefsAction::Keep) => writes.retain(|write| !has_history(&write.name)),
            _ => {}
        }
        service.send_corrections(repository, &sources, corrections).await;
        let report = match service.store_resolution(&handle, &sources, copies, writes, self.token).await {
            Err(error)
                if matches!(error.downcast_ref(), Some(Error::RevokedToken | Error::InvalidToken(_))) =>
            {
                return Ok(Err(error.to_string()));
            }
            result => result?,
        };
        service.wait_for_majority(&handle).await?;
        Ok(Ok(ResolutionReport { ambiguous_refs, ..report }))
    }
}

impl Divergences {
    pub(crate) fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self { replicas }
    }

    /// Lists the divergences that the responsive nodes know of.
    pub async fn list_divergences(self: &Arc<Self>) -> Result<Vec<DivergenceDescription>> {
        let (context, mut descriptions) = (self.get_context(), BTreeMap::new());
        let map = context.require_map()?;
        let nodes = map.nodes.iter().filter(|node| context.is_node_responsive(node.id));
        let requests: Vec<_> = nodes.map(|node| self.call_node(node.id, ListDivergences)).collect();
        for response in join_all(requests).await {
            for (repository, name, replica) in
                response.map_err(|error| Error::Overloaded(error.to_string()))?
            {
                let description =
                    descriptions.entry(repository).or_insert_with_key(|repository| DivergenceDescription {
                        id: format_id(repository),
                        repository: None,
                        replicas: Vec::new(),
                    });
                description.repository = description.repository.take().or(name);
                description.replicas.push(replica);
                description.replicas.sort_by(|left, right| left.node.cmp(&right.node));
            }
        }
        Ok(descriptions.into_values().collect())
    }

    /// Ends the divergence `id`. The diverged refs keep the values that they have on the node `kept_node_name`.
    pub async fn resolve_divergence(
        self: &Arc<Self>,
        credential: Credential,
        id: String,
        kept_node_name: &str,
        skips_unreachable: bool,
        related_refs: Option<RelatedRefsAction>,
    ) -> Result<ResolutionReport> {
        let node = NodeId::from_name(kept_node_name);
        if self.get_context().require_map()?.get_node(node).is_none() {
            return Err(Error::InvalidRequest(format!("the cluster has no node {kept_node_name:?}")));
        }
        match self
            .call_node(
                node,
                ResolveDivergence {
                    id,
                    skips_unreachable,
                    related_refs,
                    token: credential.get_revocation_key(),
                },
            )
            .await
        {
            Ok(result) => result.map_err(Error::InvalidRequest),
            Err(error) if error.may_have_been_sent() => Err(Error::OutcomeUnknown(error.to_string())),
            Err(error) => Err(Error::NoQuorum(error.to_string())),
        }
    }

    /// Also returns the names of [`ResolutionReport::ambiguous_refs`], and the corrections of the history.
    async fn list_discarded_writes(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        sources: &[NodeId],
        copies: Arc<[SeatCopy]>,
    ) -> RpcResult<(Vec<DiscardedWrite>, Vec<RefName>, Vec<Correction>)> {
        let (weight, task_copies) = (copies.iter().map(|copy| copy.registers.len()).sum(), copies.clone());
        let preview = self
            .replicas
            .call_replica(handle, weight, move |replica| replica.preview_resolution(&task_copies));
        let related = self.find_replaced_pushes(&handle.id, sources, &preview.await).await?;
        let unattributed_names = self.find_unattributed_writes(handle, sources, copies.clone()).await?;
        let lists = self.replicas.call_replica(handle, weight, move |replica| {
            [related.discarded, related.ambiguous]
                .map(|writes| replica.list_discarded_writes(&copies, &writes))
        });
        let [discarded, candidates] = lists.await;
        let discarded_names: BTreeSet<_> = discarded.iter().map(|write| &write.name).collect();
        let names: BTreeSet<_> =
            candidates.into_iter().map(|write| write.name).chain(unattributed_names).collect();
        let ambiguous_names =
            names.into_iter().filter(|name| has_history(name) && !discarded_names.contains(name)).collect();
        Ok((discarded, ambiguous_names, related.corrections))
    }

    async fn store_resolution(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        sources: &[NodeId],
        copies: Arc<[SeatCopy]>,
        reverted_writes: Vec<DiscardedWrite>,
        token: Option<RevocationKey>,
    ) -> RpcResult<ResolutionReport> {
        let (mut previous_values, mut pins) =
            self.find_previous_values(handle, sources, &reverted_writes).await?;
        let (mut report, weight) =
            (ResolutionReport::default(), copies.iter().map(|copy| copy.registers.len()).sum());
        for DiscardedWrite { name, own_value, .. } in reverted_writes {
            if let Some(value) = own_value {
                previous_values.entry(name.clone()).or_insert(value);
            }
            match (has_history(&name), previous_values.contains_key(&name)) {
                (true, true) => report.reverted_refs.push(name),
                (true, false) => report.unreverted_refs.push(name),
                (false, _) => {}
            }
        }
        let mut sources = sources.iter();
        let try_resolution = || {
            let (copies, values) = (copies.clone(), previous_values.clone());
            self.replicas
                .call_replica(handle, weight, move |replica| replica.resolve_divergence(&copies, &values))
        };
        let deleted_names = loop {
            // Diverged system registers refuse this check. The request for their resolution is signed instead.
            if handle.id != RepositoryId::SYSTEM {
                self.replicas.check_token(RepositoryId::SYSTEM, token).await?;
            }
            let wants = match try_resolution().await {
                Ok(deleted_names) => break deleted_names,
                Err(wants) => wants,
            };
            let source = sources.next().ok_or("cannot fetch the objects of the other replicas")?;
            pins.extend(self.replicas.fetch_objects(handle, *source, wants, Vec::new(), false).await);
        };
        report.reverted_refs.retain(|name| !deleted_names.contains(name));
        report.unreverted_refs.retain(|name| !deleted_names.contains(name));
        report.conflicting_refs.extend(deleted_names);
        let storage = &self.get_context().storage;
        storage.wait_until_indexed(storage.get_last_position()).await;
        Ok(report)
    }

    /// A replica answers a barrier only after it has merged the resolution.
    async fn wait_for_majority(&self, handle: &Arc<ReplicaHandle>) -> RpcResult<()> {
        let deadline = tokio::time::Instant::now() + SPREAD_TIMEOUT;
        loop {
            let selectors = smallvec![Selector::Prefix("".into())];
            match self.replicas.read_registers(handle, selectors, ReadOptions::WAITING, Vec::new()).await {
                Ok(_) => return Ok(()),
                Err(error) if tokio::time::Instant::now() >= deadline => {
                    return Err(format!(
                        "the resolution is stored, but no majority has merged it yet: {error}"
                    )
                    .into());
                }
                Err(_) => tokio::time::sleep(SPREAD_POLL_INTERVAL).await,
            }
        }
    }
}
