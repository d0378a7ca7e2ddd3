//! Keeps a node that has missed a revocation from serving the token. See `journal/revocation.md`.
//!
//! An acknowledged revocation is durable on a majority of every group, and every frame carries the version of its
//! sender's list. A barrier therefore reveals it, and every request has one. A write that waits after its barrier
//! relies on one of its group that began within [`CONFIRMATION_LIFETIME`], and a revocation that a node may have
//! missed waits longer than that.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_replication::{Authorization, ReadError, Timestamp};
use refquorum_types::{GroupId, NodeId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::register::select_register;
use super::{ReadOptions, ReplicaHandle, ReplicaHost};
use crate::credential::RevocationKey;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Result};

pub(crate) const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);
/// How long a read waits for a revocation list that its barrier has revealed.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Times at which barriers of one group began, in milliseconds since the start of the node.
#[derive(Default)]
pub(crate) struct Confirmation {
    /// [`CONFIRMATION_LIFETIME`] after the latest barrier whose revocations this node has adopted.
    valid_until: AtomicU64,
    /// The value of `valid_until` for which a renewal was last started.
    renewed_for: AtomicU64,
}

#[derive(Default)]
pub(super) struct RevocationTracker {
    confirmations: Mutex<HashMap<GroupId, Arc<Confirmation>>>,
    /// The highest version in any frame.
    announced_version: AtomicU64,
    /// The sender and time of the latest frame whose version this node had not adopted.
    last_announcement: Mutex<Option<(NodeId, Timestamp)>>,
}

impl RevocationTracker {
    pub fn get_confirmation(&self, group: GroupId) -> Arc<Confirmation> {
        self.confirmations.lock().entry(group).or_default().clone()
    }
}

/// Asks a voter for `repository` whether the token is revoked. The error is the cause of a refusal.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CheckToken {
    repository: RepositoryId,
    token_id: u128,
    expires_at: u64,
    #[serde(with = "refquorum_types::added_field")]
    issuer_id: Option<u128>,
    #[serde(with = "refquorum_types::added_field")]
    admin_id: Option<u128>,
}

impl Rpc for CheckToken {
    const PATH: &'static str = "/check-token";
    type Service = ReplicaHost;
    type Response = Result<bool, String>;

    async fn execute(self, replicas: &Arc<ReplicaHost>, _caller: NodeId) -> RpcResult<Self::Response> {
        let key = RevocationKey {
            id: self.token_id,
            expires_at: self.expires_at,
            issuer_id: self.issuer_id,
            admin_id: self.admin_id,
            signing_key: None,
        };
        match replicas.clone().renew_confirmation(replicas.open_voting_replica(&self.repository).await?).await
        {
            Ok(()) => Ok(Ok(replicas.context.has_revocation(key))),
            // The caller asks the next voter.
            Err(error @ (ReadError::NotVoter | ReadError::Lagging)) => Err(error.into()),
            Err(error) => Ok(Err(error.to_string())),
        }
    }
}

impl ReplicaHost {
    /// Must precede the delivery of the frame that carries `version`.
    pub(super) fn observe_revocation_version(&self, sender: NodeId, version: u64) {
        if !self.context.membership.enforces_revocations(version) {
            *self.revocations.last_announcement.lock() = Some((sender, self.context.started_at.elapsed()));
            self.revocations.announced_version.fetch_max(version, Release);
        }
    }

    /// Adopts the revocations that a complete barrier, which began after `started_at`, has revealed.
    pub(super) async fn adopt_revealed_revocations(
        &self,
        handle: &ReplicaHandle,
        started_at: Timestamp,
    ) -> Result<(), ReadError> {
        let (membership, version) =
            (&self.context.membership, self.revocations.announced_version.load(Acquire));
        if !membership.enforces_revocations(version) {
            let announcement =
                self.revocations.last_announcement.lock().filter(|(_, time)| *time >= started_at);
            if let Some((peer, _)) = announcement {
                let adoption =
                    tokio::time::timeout(ADOPTION_TIMEOUT, membership.wait_for_revocations(peer, version));
                Box::pin(adoption).await.map_err(|_| ReadError::Lagging)?;
            }
        }
        let valid_until = (started_at + CONFIRMATION_LIFETIME).as_millis() as u64;
        // Most reads of a busy group only load the shared value.
        if handle.confirmation.valid_until.load(Relaxed) < valid_until {
            handle.confirmation.valid_until.fetch_max(valid_until, Release);
        }
        Ok(())
    }

    /// Returns once this node has every revocation that was acknowledged before the call.
    pub(crate) async fn confirm_revocations(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
    ) -> Result<(), ReadError> {
        let valid_until = handle.confirmation.valid_until.load(Acquire);
        let remaining_time =
            Duration::from_millis(valid_until).saturating_sub(self.context.started_at.elapsed());
        if remaining_time.is_zero() {
            return Box::pin(self.clone().renew_confirmation(handle.clone())).await;
        }
        // A group with continuous writes and no reads never waits for the barrier.
        if remaining_time < CONFIRMATION_LIFETIME / 2
            && handle.confirmation.renewed_for.swap(valid_until, Relaxed) != valid_until
        {
            self.context.spawn_task(self.clone().renew_confirmation(handle.clone()));
        }
        Ok(())
    }

    /// Repeats `is_token_valid` after the replica's own waits for a lock and a ballot.
    pub(crate) fn build_authorization(
        self: &Arc<Self>,
        handle: &ReplicaHandle,
        is_token_valid: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Authorization {
        // The replica owns the result, and this host owns the replica.
        let (replicas, confirmation) = (Arc::downgrade(self), handle.confirmation.clone());
        Authorization(Arc::new(move || {
            replicas.upgrade().is_some_and(|replicas| !replicas.lacks_revocations(&confirmation))
                && is_token_valid()
        }))
    }

    /// Returns whether a peer has announced a list that may have been acknowledged without this node.
    fn lacks_revocations(&self, confirmation: &Confirmation) -> bool {
        !self.context.membership.enforces_revocations(self.revocations.announced_version.load(Acquire))
            && Duration::from_millis(confirmation.valid_until.load(Acquire))
                <= self.context.started_at.elapsed()
    }

    /// Reads a name that no update overlaps, so that the read waits for its barrier only.
    async fn renew_confirmation(self: Arc<Self>, handle: Arc<ReplicaHandle>) -> Result<(), ReadError> {
        let selectors = smallvec![select_register(&RefName::from_trusted("confirmation"))];
        self.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new()).await.map(drop)
    }

    /// Fails if a revocation of the token was acknowledged before the call, or this node has removed its key. It needs a
    /// majority for `repository`, but no seat.
    pub(crate) async fn check_token(
        self: &Arc<Self>,
        repository: RepositoryId,
        token: Option<RevocationKey>,
    ) -> Result<()> {
        let Some(RevocationKey { id: token_id, expires_at, issuer_id, admin_id, .. }) = token else {
            return Ok(());
        };
        let request = CheckToken { repository, token_id, expires_at, issuer_id, admin_id };
        match self.call_coordinator(request.repository.group, |_| request.clone()).await? {
            true => Err(Error::RevokedToken),
            false => self.context.check_forwarded_token(token),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica_host::register::SwapRegister;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_no_swap_after_the_removal_of_the_key() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, repository) = (&nodes[0].cluster.repositories.replicas, RepositoryId::SYSTEM);
        let (name, new) = (RefName::from_trusted("test"), Some("value".into()));
        let swap = SwapRegister { repository, name, expected: None, new, removes_descendants: false };
        let credential = TestNode::issue_credential(&nodes);
        // The called node still has the key, and passes the swap to another coordinator.
        TestNode::issue_credential(&nodes[1..]);
        replicas.revocations.announced_version.store(u64::MAX, Release);
        *replicas.revocations.last_announcement.lock() =
            Some((nodes[1].cluster.context.node_id, Timestamp::MAX));
        replicas.revocations.get_confirmation(swap.repository.group).valid_until.store(0, Release);
        let result = replicas.swap_register(credential, swap.clone()).await;
        assert!(matches!(result, Err(Error::RevokedToken)), "result={result:?}");

        let replicas = &nodes[1].cluster.repositories.replicas;
        let check_result = replicas.check_token(RepositoryId::SYSTEM, credential.get_revocation_key()).await;
        let results = (check_result, replicas.swap_register(credential, swap).await);
        let is_rejected = matches!(results, (Err(Error::InvalidToken(_)), Err(Error::InvalidToken(_))));
        assert!(is_rejected, "results={results:?}");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn skips_the_coordinators_that_lack_the_key() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, repository) = (&nodes[0].cluster.repositories.replicas, RepositoryId::SYSTEM);
        let (name, new) = (RefName::from_trusted("test"), Some("value".into()));
        let swap = SwapRegister { repository, name, expected: None, new, removes_descendants: false };
        let credential = TestNode::issue_credential(&nodes);
        let last_id = replicas.context.list_coordinators(swap.repository.group).last().unwrap();
        for node in nodes[1..].iter().filter(|node| node.cluster.context.node_id != last_id) {
            TestNode::issue_credential(std::slice::from_ref(node));
        }
        // The called node passes the swap to the other coordinators.
        replicas.revocations.announced_version.store(u64::MAX, Release);
        *replicas.revocations.last_announcement.lock() =
            Some((nodes[1].cluster.context.node_id, Timestamp::MAX));
        replicas.revocations.get_confirmation(swap.repository.group).valid_until.store(0, Release);
        assert!(replicas.swap_register(credential, swap).await.unwrap());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn moves_on_from_a_coordinator_that_cannot_adopt_a_revocation() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, repository) = (&nodes[0].cluster.repositories.replicas, RepositoryId::SYSTEM);
        let (revocations, peer) = (&replicas.revocations, nodes[1].cluster.context.node_id);
        *revocations.last_announcement.lock() = Some((peer, Timestamp::MAX));
        revocations.announced_version.store(u64::MAX, Release);
        revocations.get_confirmation(repository.group).valid_until.store(0, Release);

        let credential = TestNode::issue_credential(&nodes);
        let check_result = replicas.check_token(repository.clone(), credential.get_revocation_key()).await;
        let (name, new) = (RefName::from_trusted("test"), Some("value".into()));
        let swap = SwapRegister { repository, name, expected: None, new, removes_descendants: false };
        let results = (check_result, replicas.swap_register(credential, swap).await);
        assert!(matches!(results, (Ok(()), Ok(true))), "results={results:?}");
    }
}
