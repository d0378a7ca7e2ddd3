//! Stores the objects of a fork on a majority before its transaction. No object crosses the network, unless a replica
//! of the source lacks it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_storage::Pin;
use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::object_transfer::fork_objects::ForkContent;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repositories, Result};

/// Makes the receiver store the objects of `fork`. The caller has pinned them in `source`. Needs cluster version 7.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StageFork {
    pub(super) source: RepositoryId,
    pub(super) fork: RepositoryId,
    pub(super) content: ForkContent,
}

impl Rpc for StageFork {
    const PATH: &'static str = "/stage-fork";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, caller: NodeId) -> RpcResult<()> {
        repositories.context.spawn_task(self.store_objects(repositories.clone(), caller)).await.map(drop)
    }
}

impl StageFork {
    async fn store_objects(self, repositories: Arc<Repositories>, caller: NodeId) -> RpcResult<Pin> {
        let (replicas, commit) = (&repositories.replicas, self.content.commit);
        let source = replicas.open_acceptor_replica(&self.source).await?;
        let fork = replicas.open_acceptor_replica(&self.fork).await?;
        let pin_source = async {
            match source.objects.pin_objects(&[commit])? {
                pin if pin.is_complete() || caller == replicas.context.node_id => Ok(pin),
                _ => replicas.fetch_objects(&source, caller, vec![commit], Vec::new(), false).await,
            }
        };
        let branch = self.content.shared_history.as_ref().map(|(branch, _)| branch.as_str());
        let source_tip = branch.and_then(|branch| source.get_registers().get_register(branch)?.get_oid());
        let (source, fork) = (source.transfer.clone(), fork.transfer.clone());
        repositories.transfer.store_fork_objects(source, fork, self.content, source_tip, pin_source).await
    }
}

impl Repositories {
    /// Returns the pin of this replica once it and enough others for a majority have the objects. The rest continue.
    pub(super) async fn stage_fork(self: &Arc<Self>, request: StageFork) -> Result<Pin> {
        let start_call = |peer| {
            let (repositories, request) = (self.clone(), request.clone());
            self.context.spawn_task(async move { repositories.call_node(peer, request).await })
        };
        let peers = self.context.list_responsive_replicas(request.fork.group);
        let mut calls: FuturesUnordered<_> = peers.into_iter().map(start_call).collect();
        let source = self.context.storage.open_objects(&request.source);
        let own_copy = self.context.spawn_task(request.store_objects(self.clone(), self.context.node_id));
        let pin = own_copy.await.map_err(|error| {
            let message = format!("this replica cannot store the objects of the fork: {error}");
            if source.has_damage() {
                std::io::Error::other(message).into()
            } else {
                Error::Overloaded(message)
            }
        })?;
        let (mut copy_count, mut cause) = (1, String::new());
        while copy_count < QUORUM_SIZE {
            match calls.next().await {
                Some(Ok(())) => copy_count += 1,
                Some(Err(error)) => cause = format!(": {error}"),
                None => {
                    return Err(self.context.build_no_quorum_error(format!(
                        "{copy_count} of the required {QUORUM_SIZE} replicas stored the objects of the fork{cause}"
                    )));
                }
            }
        }
        Ok(pin)
    }
}
