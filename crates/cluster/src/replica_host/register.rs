//! Linearizable access to internal registers, from any node: locally, or through a node that has a seat.

use std::sync::Arc;

use bytes::Bytes;
use refquorum_placement::ClusterMap;
use refquorum_replication::{Command, ReadError, Rejection, Selector, UpdateOutcome, UpdateRequest, Value};
use refquorum_types::{Epoch, GroupId, NodeId, RefName, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::intents::{Intent, Intents};
use super::register_space::RegisterChange;
use super::{ReadOptions, ReplicaHost};
use crate::cluster_view::{MAP_REGISTER, Membership, REVOCATION_REGISTER};
use crate::credential::RevocationKey;
use crate::encoding::decode_value;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, Error, Result};

/// Selects `name` without the registers in its directory. No register name contains a NUL.
pub(crate) fn select_register(name: &RefName) -> Selector {
    Selector::Prefix(format!("{name}/\0").into())
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadRegister {
    pub repository: RepositoryId,
    pub name: RefName,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionedRegister {
    pub value: Option<Bytes>,
    /// Every write raises it, including a deletion.
    pub version: u64,
    /// The latest recovery that the answering node knew of after the read.
    pub recovery_epoch: Option<Epoch>,
    /// The size of all registers of the repository, or 0 from a node of a release up to 0.7.0.
    #[serde(with = "refquorum_types::added_field")]
    pub registers_size: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CoordinatedRead {
    read: ReadRegister,
    /// Unset while the caller has another voter to ask.
    waits_while_lagging: bool,
}

impl Rpc for CoordinatedRead {
    const PATH: &'static str = "/read-register";
    type Service = ReplicaHost;
    type Response = Result<VersionedRegister, String>;

    async fn execute(self, replicas: &Arc<ReplicaHost>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Self { read: ReadRegister { repository, name }, waits_while_lagging } = self;
        let handle = replicas.open_acceptor_replica(&repository).await?;
        let options = ReadOptions { waits_while_lagging, ..ReadOptions::WAITING };
        let result = match replicas
            .read_registers(&handle, smallvec![select_register(&name)], options, Vec::new())
            .await
        {
            Err(error @ ReadError::NotVoter) => return Err(error.into()),
            Err(error @ ReadError::Lagging) if !waits_while_lagging => return Err(error.into()),
            result => result,
        };
        let get_data = |registers: refquorum_replication::Registers| VersionedRegister {
            value: registers.get_value(name.as_str()).and_then(Value::get_data).cloned(),
            version: registers.get_version(name.as_str()),
            recovery_epoch: replicas.context.membership.get_recovery_epoch(),
            registers_size: handle.get_registers_size() as u64,
        };
        Ok(result.map(get_data).map_err(|error| error.to_string()))
    }
}

/// A compare-and-swap. `None` means absent.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SwapRegister {
    pub repository: RepositoryId,
    pub name: RefName,
    pub expected: Option<Bytes>,
    pub new: Option<Bytes>,
    /// Deletes every register in the directory of `name`.
    pub removes_descendants: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SwapOutcome {
    Swapped,
    Stale,
    NotVoter,
    Refused,
    Unknown,
    /// The message of the refusal.
    LowDiskSpace(String),
    /// The token is revoked, or its key is removed.
    Revoked,
    /// Refused by a replica that is behind another one.
    Lagging,
}

/// A swap on behalf of the client that has `token`, or without one, of a node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AuthorizedSwap {
    swap: SwapRegister,
    token: Option<RevocationKey>,
    /// Commits atomically with `swap`, in the same repository. Requires cluster version 7.
    #[serde(with = "refquorum_types::added_field")]
    second_swap: Option<SwapRegister>,
    #[serde(with = "refquorum_types::added_field")]
    actor: Option<Arc<refquorum_types::Actor>>,
}

impl Rpc for AuthorizedSwap {
    const PATH: &'static str = "/swap-register";
    const TIMEOUT: std::time::Duration = std::time::Duration::from_mins(5);
    type Service = ReplicaHost;
    type Response = SwapOutcome;

    async fn execute(self, replicas: &Arc<ReplicaHost>, _caller: NodeId) -> RpcResult<SwapOutcome> {
        let (Self { swap, token, second_swap, actor }, context) = (self, replicas.context.clone());
        let is_voter = || replicas.context.membership.get_acceptor_seats(&swap.repository).is_some();
        if !is_voter() {
            return Ok(SwapOutcome::NotVoter);
        }
        let handle = replicas.open_replica(&swap.repository).await?;
        let is_token_valid = move || context.check_forwarded_token(token).is_ok();
        let latest_transaction = Arc::new(std::sync::Mutex::default());
        let request = UpdateRequest {
            is_exclusive: handle.get_registers().iterate_prefix(&format!("{}/", swap.name)).next().is_some(),
            commands: std::iter::once(&swap)
                .chain(&second_swap)
                .map(|swap| Command {
                    name: swap.name.clone(),
                    expected: swap.expected.clone().map(Value::Data),
                    new: swap.new.clone().map(Value::Data),
                })
                .collect(),
            removes_descendants: swap.removes_descendants,
            // The first batch of revocations replaces their list, but the limit would count both. The receipts of a
            // name are limited before their requests take effect, because every later write depends on their publication.
            ignores_size_limit: matches!(swap.repository.key, RepositoryKey::CatalogEntry(_))
                || (swap.repository == RepositoryId::SYSTEM
                    && second_swap.as_ref().is_some_and(|seal| seal.name.as_str() == REVOCATION_REGISTER)),
            actor,
            latest_transaction: Some(latest_transaction.clone()),
            authorization: token.map(|_| replicas.build_authorization(&handle, is_token_valid.clone())),
            ..UpdateRequest::default()
        };
        let change = RegisterChange::from_commands(&handle.id, &request.commands);
        if let Err(error) = replicas.check_update_space(handle.id.group, change) {
            return Ok(SwapOutcome::LowDiskSpace(error.to_string()));
        }
        let confirmation = if token.is_some() { replicas.confirm_revocations(&handle).await } else { Ok(()) };
        let mut outcome = match confirmation {
            Ok(()) => replicas.update_registers(&handle, request).await,
            Err(ReadError::Lagging) => return Ok(SwapOutcome::Lagging),
            Err(_) => UpdateOutcome::Refused,
        };
        let transaction = latest_transaction.lock().expect("no holder of the lock panics").take();
        if let Some(transaction) = transaction.filter(|_| outcome == UpdateOutcome::Unknown && !is_voter()) {
            let intent = Intent { repository: swap.repository.clone(), transaction };
            let intents = Arc::new(Intents::new(replicas.clone()));
            outcome = match Box::pin(intents.settle_intent(&intent, replicas.context.node_id)).await {
                Ok(true) => UpdateOutcome::Committed,
                Ok(false) => return Ok(SwapOutcome::NotVoter),
                Err(_) => UpdateOutcome::Unknown,
            };
        }
        Ok(match outcome {
            UpdateOutcome::Committed if replicas.context.membership.writes_bypassed_map(&swap) => {
                SwapOutcome::Unknown
            }
            UpdateOutcome::Committed => SwapOutcome::Swapped,
            UpdateOutcome::Rejected(rejections) => match rejections[..] {
                [(_, Rejection::SizeLimit { .. }), ..] => SwapOutcome::Refused,
                _ => SwapOutcome::Stale,
            },
            UpdateOutcome::Superseded if !is_token_valid() => SwapOutcome::Revoked,
            // The authorization has failed because this node lacks a revocation list.
            UpdateOutcome::Superseded if token.is_some() => SwapOutcome::Lagging,
            UpdateOutcome::Refused if !is_voter() => SwapOutcome::NotVoter,
            UpdateOutcome::Refused if !handle.list_ahead_peers().is_empty() => SwapOutcome::Lagging,
            UpdateOutcome::Refused | UpdateOutcome::Superseded => SwapOutcome::Refused,
            UpdateOutcome::Unknown => SwapOutcome::Unknown,
        })
    }
}

const NO_REPLICA_MESSAGE: &str = "no current voting replica is reachable";

impl ReplicaHost {
    pub(crate) async fn read_register(self: &Arc<Self>, request: ReadRegister) -> Result<Option<Bytes>> {
        Ok(self.read_versioned_register(request).await?.value)
    }

    pub(crate) async fn read_versioned_register(
        self: &Arc<Self>,
        request: ReadRegister,
    ) -> Result<VersionedRegister> {
        let build_request = |is_last| CoordinatedRead { read: request.clone(), waits_while_lagging: is_last };
        self.call_coordinator(request.repository.group, build_request).await
    }

    /// Executes a read on the first voter of `group` that answers. `build_request` is told whether no voter follows.
    pub(super) async fn call_coordinator<T, R>(
        self: &Arc<Self>,
        group: GroupId,
        build_request: impl Fn(bool) -> R,
    ) -> Result<T>
    where
        R: Rpc<Service = Self, Response = Result<T, String>> + Sync,
    {
        let mut nodes = self.list_coordinators_by_space(group).into_iter().peekable();
        while let Some(node) = nodes.next() {
            if let Ok(result) = self.call_node(node, build_request(nodes.peek().is_none())).await {
                return result.map_err(|cause| self.context.build_no_quorum_error(cause));
            }
        }
        Err(self.context.build_no_quorum_error(NO_REPLICA_MESSAGE))
    }

    /// Returns whether the register held the expected value. Fails if `credential` becomes invalid before the swap
    /// is proposed.
    pub(crate) async fn swap_register(
        self: &Arc<Self>,
        credential: Credential,
        swap: SwapRegister,
    ) -> Result<bool> {
        self.swap_registers(credential, swap, None).await
    }

    /// Like [`Self::swap_register`], for a transaction that also performs `second_swap` in the same repository.
    pub(crate) async fn swap_registers(
        self: &Arc<Self>,
        credential: Credential,
        swap: SwapRegister,
        second_swap: Option<SwapRegister>,
    ) -> Result<bool> {
        let actor = self.context.build_actor(&credential);
        let request = AuthorizedSwap { swap, token: credential.get_revocation_key(), second_swap, actor };
        let mut is_rejected = false;
        for node in self.list_coordinators_by_space(request.swap.repository.group) {
            self.context.check_credential(credential)?;
            match self.call_node(node, request.clone()).await {
                Ok(SwapOutcome::Swapped) => return Ok(true),
                Ok(SwapOutcome::Stale) => return Ok(false),
                Ok(SwapOutcome::NotVoter | SwapOutcome::Lagging) => {}
                // A coordinator that has not reloaded its keys rejects a token that the next one may accept.
                Ok(SwapOutcome::Revoked) => is_rejected = true,
                Ok(SwapOutcome::Refused) => {
                    return Err(self.context.build_no_quorum_error(Error::describe_refused_update()));
                }
                Ok(SwapOutcome::LowDiskSpace(message)) => return Err(Error::Overloaded(message)),
                Ok(SwapOutcome::Unknown) => return Err(Error::from_unknown_update()),
                Err(error) if error.may_have_been_sent() => {
                    return Err(Error::OutcomeUnknown(error.to_string()));
                }
                Err(_) => {}
            }
        }
        if is_rejected {
            return self.context.check_credential(credential).and(Err(Error::RevokedToken));
        }
        Err(self.context.build_no_quorum_error(NO_REPLICA_MESSAGE))
    }
}

impl Membership {
    /// Returns whether `request` writes a map whose proposer has missed a restart or recovery of the system group.
    /// Such a map can be committed, because those leave the register unchanged, but no node may adopt it.
    fn writes_bypassed_map(&self, request: &SwapRegister) -> bool {
        let is_map = request.repository == RepositoryId::SYSTEM && request.name.as_str() == MAP_REGISTER;
        let new =
            request.new.as_ref().filter(|_| is_map).and_then(|bytes| decode_value::<ClusterMap>(bytes).ok());
        new.zip(self.get_map()).is_some_and(|(new, own)| new.bypass_version < own.bypass_version)
    }
}
