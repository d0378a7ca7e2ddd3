//! Makes three replicas apply every committed transaction durably. One read decides them on one replica only, and a
//! majority without that replica would propose them again with a later time and truncation count.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_replication::Selector;
use refquorum_types::{Epoch, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use crate::replica_host::ReadOptions;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repositories, Repository, Result};

/// Makes the receiver read all registers and sync its log, as a voter of the epoch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadDurably(RepositoryId, Epoch);

impl Rpc for ReadDurably {
    const PATH: &'static str = "/read-durably";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        let (Repositories { context, replicas, .. }, Self(repository, epoch)) = (&**repositories, self);
        let handle = replicas.open_acceptor_replica(&repository).await?;
        let selectors = smallvec![Selector::Prefix("".into())];
        replicas.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new()).await?;
        let position = context.storage.get_last_position();
        context.storage.wait_until_durable(position).await;
        context.membership.advance_mark(position);
        // The occupant of a later epoch may have copied this replica before the read.
        match context.membership.get_acceptor_seats(&repository) {
            Some(group) if group.epoch == epoch => Ok(()),
            _ => Err(format!("this node does not vote in epoch={epoch:?}").into()),
        }
    }
}

impl Repository {
    /// Returns once three replicas have durably applied every transaction that was committed before the call.
    pub(super) async fn read_on_majority(&self) -> Result<()> {
        let (repositories, context) = (&self.repositories, &self.repositories.context);
        let group = context.membership.get_voting_group(self.handle.id.group);
        let request =
            ReadDurably(self.handle.id.clone(), group.ok_or_else(Error::from_refused_update)?.epoch);
        let (own_result, peer_count) = tokio::join!(
            repositories.call_node(context.node_id, request.clone()),
            repositories.call_voters(self.handle.id.group, request).take(QUORUM_SIZE - 1).count()
        );
        let count = peer_count + usize::from(own_result.is_ok());
        if count < QUORUM_SIZE {
            let cause = format!("{count} of the required {QUORUM_SIZE} replicas have read all refs");
            return Err(context.build_no_quorum_error(cause));
        }
        Ok(())
    }
}
