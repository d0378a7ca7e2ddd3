//! Lets a node learn the outcome of a write that it has proxied to a replica which then stops answering.
//!
//! The replica declares each transaction to the proxying node before it proposes it. Once that node has ended
//! the attempt, it grants no further intent, so it knows every transaction that can commit, and settles them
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
pub(crate) struct Intent {
    pub repository: RepositoryId,
    pub transaction: Arc<Transaction>,
}

impl Intent {
    /// Returns the written refs with their new values, without the internal registers.
    pub fn list_ref_writes(&self) -> Vec<(RefName, Option<ObjectId>)> {
        let writes = self.transaction.writes.iter().filter(|write| has_history(&write.name));
        writes.map(|write| (write.name.clone(), write.value.as_ref().and_then(Value::get_oid))).collect()
    }
}

struct AttemptState {
    /// Set if this node has itself received the write from a peer, which must grant each intent too.
    upstream: Option<ProxiedWrite>,
    intents: Vec<Intent>,
}

/// The writes that this node is proxying, by attempt id.
#[derive(Default)]
struct Attempts(Mutex<HashMap<u64, AttemptState>>);

/// One attempt to proxy a write. Intents are granted until it is ended or dropped.
pub(crate) struct Attempt<'a> {
    attempts: &'a Attempts,
    pub id: u64,
}

impl Attempt<'_> {
    /// Returns the granted intents.
    pub fn end_attempt(&self) -> Vec<Intent> {
        self.attempts.0.lock().remove(&self.id).map(|state| state.intents).unwrap_or_default()
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.end_attempt();
    }
}

/// The response tells whether the intent is granted.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeclareIntent {
    attempt_id: u64,
    #[serde(rename = "claim")]
    intent: Intent,
}

impl Rpc for DeclareIntent {
    const PATH: &'static str = "/claim-transaction";
    type Service = Intents;
    type Response = bool;

    async fn execute(self, intents: &Arc<Intents>, _caller: NodeId) -> RpcResult<bool> {
        let upstream = intents.attempts.0.lock().get(&self.attempt_id).and_then(|state| state.upstream);
        if let Some(upstream) = upstream {
            intents.declare_intent(upstream, self.intent.clone()).await?;
        }
        let mut attempts = intents.attempts.0.lock();
        Ok(attempts.get_mut(&self.attempt_id).map(|state| state.intents.push(self.intent)).is_some())
    }
}

/// The response tells whether the transaction has committed, if that is known.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SettleTransaction(Intent);

impl Rpc for SettleTransaction {
    const PATH: &'static str = "/settle-transaction";
    type Service = Intents;
    type Response = Option<bool>;

    async fn execute(self, intents: &Arc<Intents>, _caller: NodeId) -> RpcResult<Option<bool>> {
        let Intent { repository, transaction } = self.0;
        let (handle, (sender, receiver)) =
            (intents.replicas.open_voting_replica(&repository).await?, oneshot::channel());
        intents.replicas.call_replica(&handle, transaction.compute_weight(), |replica| {
            replica.start_settlement(transaction, sender)
        });
        Ok(match receiver.await? {
            UpdateOutcome::Committed => Some(true),
            UpdateOutcome::Superseded => Some(false),
            _ => None,
        })
    }
}

pub(crate) struct Intents {
    pub context: Arc<NodeContext>,
    replicas: Arc<ReplicaHost>,
    attempts: Attempts,
}

impl Service for Intents {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<DeclareIntent>(self);
        router.add_rpc::<SettleTransaction>(self);
    }
}

impl Intents {
    pub fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self { context: replicas.context.clone(), replicas, attempts: Attempts::default() }
    }

    pub fn start_attempt(&self, upstream: Option<ProxiedWrite>) -> Attempt<'_> {
        let id = self.context.environment.generate_random();
        self.attempts.0.lock().insert(id, AttemptState { upstream, intents: Vec::new() });
        Attempt { attempts: &self.attempts, id }
    }

    /// Fails unless the node that has proxied `write` allows this node to propose the transaction.
    pub(crate) fn declare_intent(
        self: &Arc<Self>,
        write: ProxiedWrite,
        intent: Intent,
    ) -> BoxFuture<'_, Result<()>> {
        let request = DeclareIntent { attempt_id: write.attempt_id, intent };
        Box::pin(async move {
            let is_granted = self.call_node(write.sender, request).await.unwrap_or(false);
            let message = "the proxying node has withdrawn the request or does not answer";
            is_granted.then_some(()).ok_or_else(|| Error::NoQuorum(message.into()))
        })
    }

    /// Decides the transaction through a replica other than `failed_node`, and returns whether it has committed.
    pub(crate) async fn settle_intent(
        self: &Arc<Self>,
        intent: &Intent,
        failed_node: NodeId,
    ) -> Result<bool> {
        for node in
            self.context.list_coordinators(intent.repository.group).filter(|node| *node != failed_node)
        {
            if let Ok(result) = self.call_node(node, SettleTransaction(intent.clone())).await {
                return result.ok_or_else(Error::from_unknown_update);
            }
        }
        Err(Error::from_unknown_update())
    }
}
