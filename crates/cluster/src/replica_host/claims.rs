//! Lets a node learn the outcome of a write that it has proxied to a replica which then stops answering.
//!
//! The replica claims each transaction from the proxying node before it proposes it. Once that node has ended
//! the attempt, it grants no further claim, so it knows every transaction that can commit, and settles them
//! through another replica.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_replication::{Transaction, UpdateOutcome, Value};
use refquorum_transport::BoxFuture;
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::ReplicaHost;
use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::tables::history::has_history;
use crate::{Error, NodeContext, Result};

/// The extension of a write request that `sender` has proxied.
#[derive(Clone, Copy, Debug)]
pub struct ProxiedWrite {
    pub(crate) sender: NodeId,
    pub(crate) attempt_id: u64,
}

/// A transaction that may have been proposed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub repository: RepositoryId,
    pub transaction: Arc<Transaction>,
}

impl Claim {
    /// Returns the written refs with their new values, without the internal registers.
    pub fn list_ref_writes(&self) -> Vec<(RefName, Option<ObjectId>)> {
        let writes = self.transaction.writes.iter().filter(|write| has_history(&write.name));
        writes.map(|write| (write.name.clone(), write.value.as_ref().and_then(Value::get_oid))).collect()
    }
}

struct AttemptState {
    /// Set if this node has itself received the write from a peer, which must grant each claim too.
    upstream: Option<ProxiedWrite>,
    claims: Vec<Claim>,
}

/// The writes that this node is proxying, by attempt id.
#[derive(Default)]
struct Attempts(Mutex<HashMap<u64, AttemptState>>);

/// One attempt to proxy a write. Claims are granted until it is ended or dropped.
pub(crate) struct Attempt<'a> {
    attempts: &'a Attempts,
    pub id: u64,
}

impl Attempt<'_> {
    /// Returns the granted claims.
    pub fn end_attempt(&self) -> Vec<Claim> {
        self.attempts.0.lock().remove(&self.id).map(|state| state.claims).unwrap_or_default()
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.end_attempt();
    }
}

/// The response tells whether the claim is granted.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClaimTransaction {
    attempt_id: u64,
    claim: Claim,
}

impl Rpc for ClaimTransaction {
    const PATH: &'static str = "/claim-transaction";
    type Service = Claims;
    type Response = bool;

    async fn execute(self, claims: &Arc<Claims>, _caller: NodeId) -> RpcResult<bool> {
        let upstream = claims.attempts.0.lock().get(&self.attempt_id).and_then(|state| state.upstream);
        if let Some(upstream) = upstream {
            claims.claim_transaction(upstream, self.claim.clone()).await?;
        }
        let mut attempts = claims.attempts.0.lock();
        Ok(attempts.get_mut(&self.attempt_id).map(|state| state.claims.push(self.claim)).is_some())
    }
}

/// The response tells whether the transaction has committed, if that is known.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SettleTransaction(Claim);

impl Rpc for SettleTransaction {
    const PATH: &'static str = "/settle-transaction";
    type Service = Claims;
    type Response = Option<bool>;

    async fn execute(self, claims: &Arc<Claims>, _caller: NodeId) -> RpcResult<Option<bool>> {
        let Claim { repository, transaction } = self.0;
        let (handle, (sender, receiver)) =
            (claims.replicas.open_voting_replica(&repository).await?, oneshot::channel());
        claims.replicas.call_replica(&handle, transaction.compute_weight(), |replica| {
            replica.start_settlement(transaction, sender)
        });
        Ok(match receiver.await? {
            UpdateOutcome::Committed => Some(true),
            UpdateOutcome::Superseded => Some(false),
            _ => None,
        })
    }
}

pub(crate) struct Claims {
    pub context: Arc<NodeContext>,
    replicas: Arc<ReplicaHost>,
    attempts: Attempts,
}

impl Service for Claims {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<ClaimTransaction>(self);
        router.add_rpc::<SettleTransaction>(self);
    }
}

impl Claims {
    pub fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self { context: replicas.context.clone(), replicas, attempts: Attempts::default() }
    }

    pub fn start_attempt(&self, upstream: Option<ProxiedWrite>) -> Attempt<'_> {
        let id = self.context.environment.generate_random();
        self.attempts.0.lock().insert(id, AttemptState { upstream, claims: Vec::new() });
        Attempt { attempts: &self.attempts, id }
    }

    /// Fails unless the node that has proxied `write` allows this node to propose the transaction.
    pub(crate) fn claim_transaction(
        self: &Arc<Self>,
        write: ProxiedWrite,
        claim: Claim,
    ) -> BoxFuture<'_, Result<()>> {
        let request = ClaimTransaction { attempt_id: write.attempt_id, claim };
        Box::pin(async move {
            let is_granted = self.call_node(write.sender, request).await.unwrap_or(false);
            let message = "the proxying node has withdrawn the request or does not answer";
            is_granted.then_some(()).ok_or_else(|| Error::NoQuorum(message.into()))
        })
    }

    /// Decides the transaction through a replica other than `failed_node`, and returns whether it has committed.
    pub(crate) async fn settle_claim(self: &Arc<Self>, claim: &Claim, failed_node: NodeId) -> Result<bool> {
        for node in self.context.list_coordinators(claim.repository.group).filter(|node| *node != failed_node)
        {
            if let Ok(result) = self.call_node(node, SettleTransaction(claim.clone())).await {
                return result.ok_or_else(Error::from_unknown_update);
            }
        }
        Err(Error::from_unknown_update())
    }
}
