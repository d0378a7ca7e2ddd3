//! Lands changes on a branch: one replica applies them to the tip, and commits them in batches.
//!
//! The choice of that replica is a hint. Several may land on a branch at once, beside ordinary updates, because each batch
//! is a compare-and-swap of the branch and its receipts. See `journal/landing.md`.

mod batch;
mod queue;
mod receipts;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::quality::FixedState;
use refquorum_git::landing::{Change, ChangeResult};
use refquorum_scheduler::{Phase, start_phase};
use refquorum_types::{NodeId, RefName, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub(crate) use self::queue::LandingQueues;
use self::queue::QueuedChange;
pub(crate) use self::receipts::SequenceSamples;
use super::Repositories;
use crate::encoding::encode_value;
use crate::object_transfer::attachment::store_attachment;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, PushedPack, Repository, RequestDigest, Result};

/// With this hop count a replica that lags catches up, instead of passing the request on.
const FINAL_HOP_COUNT: u8 = 2;

#[derive(Clone, Serialize, Deserialize)]
struct LandingRequest {
    target: RefName,
    change: Change,
    /// Of two requests with one digest, at most one moves the branch.
    digest: RequestDigest,
    token_ids: [Option<u128>; 2],
}

/// The answer of one replica. Only after `Unknown` can the request still take effect through it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Outcome {
    Finished(ChangeResult),
    MissingTarget,
    Invalid(String),
    RevokedToken,
    Overloaded(String),
    /// Another replica may be able to land the change.
    Unavailable(String),
    Moved,
    Unknown(String),
}

impl Outcome {
    fn from_error(error: &Error) -> Self {
        match error {
            Error::OutcomeUnknown(message) => Self::Unknown(message.clone()),
            Error::InvalidRequest(message) | Error::Git(refquorum_git::Error::InvalidRequest(message)) => {
                Self::Invalid(message.clone())
            }
            Error::Git(error) if error.is_client_error() => Self::Invalid(error.to_string()),
            Error::Overloaded(message) => Self::Overloaded(message.clone()),
            Error::NoQuorum(message) => Self::Unavailable(message.clone()),
            Error::RepositoryNotFound(_) | Error::Moved => Self::Moved,
            error => Self::Unavailable(error.to_string()),
        }
    }
}

/// Asks the receiver to land a change whose source the caller has pinned.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LandChange {
    name: RepositoryName,
    repository: RepositoryId,
    request: LandingRequest,
    subject: Option<Arc<str>>,
    /// The pushed objects, if they are small.
    attachment: Bytes,
}

impl Rpc for LandChange {
    const PATH: &'static str = "/land-change";
    /// The receiver may have to fetch a large source.
    const TIMEOUT: Duration = Duration::from_mins(10);
    type Service = Repositories;
    type Response = Outcome;

    async fn execute(self, repositories: &Arc<Repositories>, caller: NodeId) -> RpcResult<Outcome> {
        match self.queue_change(repositories, caller).await {
            Ok(outcome) => Ok(outcome.await?),
            Err(error) => Ok(Outcome::from_error(&error)),
        }
    }
}

impl LandChange {
    async fn queue_change(
        self,
        repositories: &Arc<Repositories>,
        caller: NodeId,
    ) -> Result<oneshot::Receiver<Outcome>> {
        let Self { name, repository: id, request, subject, attachment } = self;
        let repository =
            Repository { subject, ..repositories.open_repository(&name, FINAL_HOP_COUNT).await? };
        if repository.handle.id != id {
            return Err(Error::Moved);
        }
        repositories.context.check_load()?;
        let (handle, source) = (&repository.handle, request.change.source);
        let _pushed_objects = (caller != repositories.context.node_id && !attachment.is_empty())
            .then(|| store_attachment(&handle.transfer, attachment, Instant::now()));
        let mut pin = repository.pin_objects(vec![source]).await?;
        if !pin.is_complete() {
            let fetched =
                Box::pin(repositories.replicas.fetch_objects(handle, caller, vec![source], Vec::new())).await;
            let build_error = || Error::NoQuorum(format!("the landing replica cannot fetch {source}"));
            pin = fetched.filter(|pin| pin.is_complete()).ok_or_else(build_error)?;
        }
        let ((sender, receiver), queued_at) = (oneshot::channel(), Instant::now());
        QueuedChange { repository, request, caller, queued_at, is_isolated: false, sender, _source_pin: pin }
            .enter_queue();
        Ok(receiver)
    }
}

impl Repository {
    /// Lands `change` on the branch `target`, and returns `None` if that does not exist. `pack` may have the source.
    ///
    /// For at least ten minutes, a request with the same target, source and `key` gets the same commit.
    pub async fn land_change(
        &self,
        target: &RefName,
        change: Change,
        key: Option<&str>,
        pack: Option<PushedPack>,
    ) -> Result<Option<ChangeResult>> {
        let _timer = start_phase(Phase::Commit);
        let (_pins, attachment) = self.store_local_commit(change.source, pack).await?;
        let digest = RequestDigest::from_bytes(&encode_value(&(change.source, key)));
        let request = LandChange {
            name: self.get_name().clone(),
            repository: self.handle.id.clone(),
            request: LandingRequest { target: target.clone(), change, digest, token_ids: self.token_ids },
            subject: self.subject.clone(),
            attachment,
        };
        let (context, nodes) = (&self.repositories.context, self.list_landing_nodes(target));
        let (mut unknown_reason, mut error) = (None, Error::Moved);
        for (index, &node) in nodes.iter().enumerate() {
            let outcome = tokio::select! {
                biased;
                result = self.repositories.call_node(node, request.clone()) => match result {
                    Ok(outcome) => outcome,
                    Err(error) if error.may_have_had_effect() => Outcome::Unknown(error.to_string()),
                    Err(error) => Outcome::Unavailable(error.to_string()),
                },
                false = context.probe_after_delay(node), if node != context.node_id && index + 1 < nodes.len() => {
                    Outcome::Unknown(format!("the replica on node {node} does not answer"))
                }
            };
            let result = match outcome {
                Outcome::Finished(result @ ChangeResult::Landed(_)) => return Ok(Some(result)),
                Outcome::Finished(conflict) => Ok(Some(conflict)),
                Outcome::MissingTarget => Ok(None),
                Outcome::Invalid(message) => Err(Error::InvalidRequest(message)),
                Outcome::RevokedToken => Err(Error::RevokedToken),
                Outcome::Overloaded(message) => Err(Error::Overloaded(message)),
                Outcome::Moved => Err(Error::Moved),
                Outcome::Unavailable(message) => {
                    error = Error::NoQuorum(message);
                    // Each replica without a majority takes as long to refuse.
                    if context.list_responsive_replicas(self.handle.id.group).len() < 2 {
                        break;
                    } else {
                        continue;
                    }
                }
                Outcome::Unknown(message) => {
                    unknown_reason = Some(message);
                    continue;
                }
            };
            // A replica that has not answered may yet land the change, on a tip with which it has no conflict.
            return unknown_reason.map_or(result, |reason| Err(Error::OutcomeUnknown(reason)));
        }
        Err(unknown_reason.map_or(error, Error::OutcomeUnknown))
    }

    /// Returns the responsive replicas in the same order on every node. A site with one replica is last, because it is
    /// usually the far one.
    fn list_landing_nodes(&self, target: &RefName) -> Vec<NodeId> {
        let (context, id) = (&self.repositories.context, &self.handle.id);
        let (map, mut nodes) =
            (context.membership.get_map(), context.list_coordinators(id.group).collect::<Vec<_>>());
        let get_site = |node| Some(&map.as_ref()?.get_node(node)?.site);
        let sites: Vec<_> = nodes.iter().map(|node| get_site(*node)).collect();
        nodes.sort_by_cached_key(|node| {
            let is_alone = sites.iter().filter(|site| **site == get_site(*node)).count() < 2;
            (is_alone, FixedState::default().hash_one((id, target, node)))
        });
        nodes
    }
}
