//! Lands changes on a branch: one replica applies them to the tip, and commits them in batches.
//!
//! The choice of that replica is a hint. Several may land on a branch at once, beside ordinary updates, because each batch
//! is a compare-and-swap of the branch and its receipts. See `journal/landing.md`.

mod batch;
mod identity;
mod outcome;
mod queue;
#[cfg(test)]
mod repetition_tests;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_git::merge::Change;
use refquorum_git::{CommitGraph, PackData, ShortagePolicy};
use refquorum_types::{
    ClusterVersion, NodeId, ObjectId, RefName, RepositoryId, RepositoryKey, RepositoryName,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::identity::RequestIdentity;
pub use self::outcome::LandingResult;
use self::outcome::{Failure, Outcome, convert_error, convert_rejection, is_rejection};
use self::queue::Queues;
use crate::encoding::encode_value;
use crate::environment::BlockingPool;
use crate::repository::{RemoteWriter, StagedCommit};
use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::{
    ConfirmedRepository, ConnectionUse, Error, LostNodes, MAX_INLINE_PACK_SIZE, NodeContext, Repositories,
    Repository, RequestDigest, Result, Writer,
};

#[derive(Clone, Serialize, Deserialize)]
pub struct LandingRequest {
    /// The full name of a branch.
    pub target: RefName,
    pub change: Change,
    /// The tip on which alone the change may land.
    pub old_oid: Option<ObjectId>,
    /// Identifies a request with an idempotency key. Without one, all other fields do, except for `is_dry_run`.
    pub key_digest: Option<RequestDigest>,
    /// See [`KeyedWrite::header_digest`](crate::KeyedWrite::header_digest). Needs cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    pub header_digest: Option<RequestDigest>,
}

/// Passes the changes that this node receives to their landing replicas, and lands those that it is passed.
pub struct Landings {
    repositories: Arc<Repositories>,
    queues: Arc<Queues>,
}

impl Service for Landings {
    fn get_context(&self) -> &NodeContext {
        &self.repositories.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<LandChange>(self);
    }
}

/// Asks the receiver to confirm the name and the credential, and to land the change.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LandChange {
    name: RepositoryName,
    repository: RepositoryId,
    /// That against which the sender has checked the token.
    token_key: RepositoryKey,
    writer: RemoteWriter,
    request: LandingRequest,
    /// A small pack of the client, which the sender has not validated.
    pack: Option<Bytes>,
}

impl Rpc for LandChange {
    const PATH: &'static str = "/land-change";
    /// The receiver may have to fetch a large source.
    const TIMEOUT: Duration = Duration::from_mins(10);
    type Service = Landings;
    type Response = Outcome;

    async fn execute(self, landings: &Arc<Landings>, caller: NodeId) -> RpcResult<Outcome> {
        let _permit = match landings.get_context().reserve_connection_with(caller, ConnectionUse::Landing) {
            Ok(permit) => permit,
            Err(error) => return Ok(convert_error(error)),
        };
        Ok(Box::pin(landings.land_locally(self, caller)).await.unwrap_or_else(convert_error))
    }
}

/// Stores and pins the source. If that is rejected, it returns the outcome, which is that of an earlier attempt if
/// there was one: the source may have been collected since, or a limit may have been reached.
async fn stage_source(
    repository: &ConfirmedRepository,
    writer: &RemoteWriter,
    request: &LandingRequest,
    pack: Option<PackData>,
    needs_majority: bool,
) -> Result<Result<StagedCommit, Outcome>> {
    let (target, source) = (&request.target, request.change.source);
    let outcome = match repository.stage_commit(writer, target, source, pack, needs_majority).await {
        Ok(Ok(staged)) => return Ok(Ok(staged)),
        Ok(Err(error)) => convert_rejection(error),
        Err(error) => convert_error(error),
    };
    if is_rejection(&outcome) {
        let branch = repository.read_branch_state(target).await?;
        let identity = RequestIdentity::new(repository, request)?;
        let receipts = repository.find_landing_receipts(&branch, identity.list_digests()).await?;
        if let Some(receipt) = identity.find_receipt(&receipts) {
            // The receipt may be newer than `branch`, so the tip is read again.
            let is_valid = !receipt.needs_ancestry_check()
                || reaches_commit(repository, repository.read_branch_state(target).await?.tip, receipt.oid)
                    .await?;
            return Ok(Err(receipt.build_outcome(is_valid)));
        }
    }
    Ok(Err(outcome))
}

/// Returns whether `tip`, which a read has returned, is or reaches the commit `oid`.
async fn reaches_commit(repository: &Repository, tip: Option<ObjectId>, oid: ObjectId) -> Result<bool> {
    let Some(tip) = tip else { return Ok(false) };
    let pin = repository.pin_objects(vec![tip]).await?;
    if !pin.is_complete() {
        return Err(Error::Overloaded(format!(
            "the branch has been rewritten since its value {tip} was read"
        )));
    }
    let (context, task_repository) = (&repository.repositories.context, repository.clone());
    let mut reservation = context.memory_budget.create_read_reservation(ShortagePolicy::WaitOrFail);
    let _guard = reservation.create_cancellation_guard();
    let task = move || {
        let reader = task_repository.get_reader().with_reservation(&reservation);
        Ok(reader.find_header(&oid)?.is_some() && CommitGraph::new(reader).is_ancestor(&oid, &tip)?)
    };
    context.run_in_pool(BlockingPool::NormalPriority, task).await
}

impl Landings {
    pub(crate) fn new(repositories: Arc<Repositories>) -> Self {
        Self { queues: Arc::new(Queues::new(repositories.context.clone())), repositories }
    }

    /// Lands a change through the local replica `repository`. `pack` may have its source.
    ///
    /// It declares no transaction to a node that has proxied the request, so that node needs [`crate::UndeclaredWrite`].
    pub async fn land_change(
        self: &Arc<Self>,
        repository: &Repository,
        writer: Writer,
        request: LandingRequest,
        pack: Option<PackData>,
        lost_nodes: &LostNodes,
    ) -> Result<LandingResult> {
        let context = self.get_context();
        if !context.has_version(ClusterVersion::V7) {
            // The barrier reveals an upgrade after which another node may have executed an earlier attempt.
            repository.confirm_root().await?;
            context.require_version(ClusterVersion::V7, "landing")?;
        }
        let writer = RemoteWriter::new(writer);
        let (pack, staged) = match pack {
            None => (None, None),
            Some(PackData::Memory(bytes)) if bytes.len() <= MAX_INLINE_PACK_SIZE => (Some(bytes), None),
            pack => {
                let confirmed = repository.confirm_write(writer.credential).await?;
                match Box::pin(stage_source(&confirmed, &writer, &request, pack, true)).await? {
                    Ok(staged) => (None, Some(staged)),
                    Err(outcome) => return Ok(outcome?),
                }
            }
        };
        let (name, token_key) = (repository.get_name().clone(), repository.get_token_key());
        let message =
            LandChange { name, repository: repository.get_id().clone(), token_key, writer, request, pack };
        let outcome = self.call_replicas(&message, lost_nodes, repository.get_hop_count() > 0).await;
        if let (Some(_), Ok(LandingResult::MissingObject(oid))) = (&staged, &outcome) {
            // Only this replica pins the pushed objects, so a collection can remove the other copies.
            return Err(Error::NoQuorum(format!("the landing replica could not fetch object {oid}")));
        }
        if outcome.is_ok() && !is_rejection(&outcome) {
            repository.record_endorsed_commit();
        }
        Ok(outcome?)
    }

    /// Passes the change to one replica after the other, until one has a result.
    ///
    /// With `is_proxied`, this node does not land the change itself after a loss, which its own crash would hide from
    /// the proxying node.
    async fn call_replicas(
        self: &Arc<Self>,
        message: &LandChange,
        lost_nodes: &LostNodes,
        is_proxied: bool,
    ) -> Outcome {
        let (context, nodes) =
            (self.get_context(), self.list_landing_nodes(&message.repository, &message.request.target));
        let (mut outcome, mut unknown_reason) = (Err(Failure::Moved), None);
        let mut has_new_loss = false;
        for (index, &node) in nodes.iter().enumerate() {
            if is_proxied && has_new_loss && node == context.node_id {
                continue;
            }
            let next_nodes = &nodes[index + 1..];
            if let Err(error) = lost_nodes.check_target(context, node, next_nodes).await {
                outcome = convert_error(error);
                continue;
            }
            let _permit = match context.reserve_connection_with(node, ConnectionUse::Landing) {
                Ok(permit) => permit,
                Err(error) => {
                    outcome = convert_error(error);
                    break;
                }
            };
            let old_loss_count = lost_nodes.count_nodes();
            let has_alternative = node != context.node_id && !next_nodes.is_empty();
            outcome = tokio::select! {
                biased;
                result = self.call_node(node, message.clone()) => result.unwrap_or_else(|error| {
                    if !error.may_have_been_sent() {
                        return Err(Failure::Unavailable(error.to_string()));
                    }
                    lost_nodes.record_loss(node);
                    Err(Failure::Unknown(error.to_string()))
                }),
                true = lost_nodes.should_abandon_node(context, node, next_nodes), if has_alternative => {
                    lost_nodes.record_loss(node);
                    Err(Failure::Unknown(format!("the replica on node {node} does not answer")))
                }
                () = context.peer_connectivity.wait_for_stalled_disk(node), if has_alternative => {
                    Err(Failure::Unknown(format!("the disk of node {node} is stalled")))
                }
            };
            has_new_loss |= lost_nodes.count_nodes() > old_loss_count;
            match &outcome {
                Err(Failure::Unknown(reason)) if message.request.change.is_dry_run => {
                    outcome = Err(Failure::Unavailable(reason.clone()));
                }
                Err(Failure::Unknown(reason)) => unknown_reason = Some(reason.clone()),
                Err(Failure::Unavailable(_)) => {}
                _ => break,
            }
            // Each replica without a majority takes as long to refuse.
            if !context.reaches_majority(message.repository.group) {
                break;
            }
        }
        match unknown_reason {
            // A replica that has not answered may yet land the change, on a tip with which it has no conflict.
            Some(reason) if outcome.is_err() || is_rejection(&outcome) => Err(Failure::Unknown(reason)),
            _ => outcome,
        }
    }

    /// Returns the responsive replicas in the same order on every node. A site with one replica is last, because it is
    /// usually the far one.
    fn list_landing_nodes(&self, repository: &RepositoryId, target: &RefName) -> Vec<NodeId> {
        let context = self.get_context();
        let (map, mut nodes) =
            (context.membership.get_map(), Vec::from_iter(context.list_coordinators(repository.group)));
        let get_site = |node| Some(&map.as_ref()?.get_node(node)?.site);
        let seats = context.membership.get_voting_group(repository.group).map(|group| group.seats);
        let sites: Vec<_> = seats.into_iter().flatten().map(|seat| get_site(seat.node)).collect();
        nodes.sort_by_cached_key(|node| {
            let is_alone = sites.iter().filter(|site| **site == get_site(*node)).count() < 2;
            (is_alone, xxh3_64(&encode_value(&(repository, target, node))))
        });
        nodes
    }

    async fn land_locally(&self, message: LandChange, caller: NodeId) -> Result<Outcome> {
        let LandChange { name, repository: id, token_key, mut writer, request, pack } = message;
        let size = pack.as_ref().map_or(0, Bytes::len)
            + request.change.message.as_ref().map_or(0, String::len)
            + writer.estimate_memory();
        let slot = self.queues.reserve_slot((id.clone(), request.target.clone()), caller, size)?;
        writer.credential = self.get_context().renew_credential(writer.credential);
        let repository = self.repositories.open_repository(&name, 0).await?;
        repository.check_current()?;
        let confirmed = repository.confirm_write(writer.credential).await?;
        if (repository.get_id(), repository.get_token_key()) != (&id, token_key) {
            return Err(Error::Moved);
        }
        let permit = slot.wait_for_staging().await?;
        let result = stage_source(&confirmed, &writer, &request, pack.map(PackData::Memory), false).await?;
        drop(permit);
        Ok(match result {
            Ok(source) => slot.land_change(repository, writer, request, source).await?,
            Err(outcome) => outcome,
        })
    }
}

impl NodeContext {
    /// Returns `credential` with an expiry that the clocks of this node's next barrier decide, if fresh clocks do.
    fn renew_credential(&self, credential: crate::Credential) -> crate::Credential {
        match credential.needs_fresh_clocks() {
            true => credential.with_expiry_rule(self.require_fresh_clocks()),
            false => credential,
        }
    }
}
