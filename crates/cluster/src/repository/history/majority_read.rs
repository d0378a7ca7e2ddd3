//! Makes three replicas apply every committed transaction durably. One read decides them on one replica only, and a
//! majority without that replica would propose them again with a later time and purge count.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_replication::{ReadError, Selector};
use refquorum_types::{Epoch, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::HORIZON_NAME;
use crate::replica_host::ReadOptions;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repositories, Repository, Result};

/// Makes the receiver read all registers and sync its log, as a voter of the epoch. The response is false if it cannot
/// catch up, as on a full disk, and has read only the horizon.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadDurably(RepositoryId, Epoch);

impl Rpc for ReadDurably {
    const PATH: &'static str = "/read-durably";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        let (Repositories { context, replicas, .. }, Self(repository, epoch)) = (&**repositories, self);
        let handle = replicas.open_voting_replica(&repository).await?;
        let read_prefix = |prefix: &str| {
            let selectors = smallvec![Selector::Prefix(prefix.into())];
            replicas.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new())
        };
        let is_complete = match read_prefix("").await {
            Err(ReadError::Lagging | ReadError::Undecided) => {
                read_prefix(HORIZON_NAME).await.map(|_| false)?
            }
            result => result.map(|_| true)?,
        };
        let position = context.storage.get_last_position();
        context.storage.wait_until_durable(position).await;
        context.membership.advance_mark(position);
        // The occupant of a later epoch may have copied this replica before the read.
        match context.membership.get_voting_seats(&repository) {
            Some(group) if group.epoch == epoch => Ok(is_complete),
            _ => Err(format!("this node does not vote in epoch={epoch:?}").into()),
        }
    }
}

impl Repository {
    /// Returns once three replicas have durably applied every transaction that was committed before the call.
    /// Full replicas may need the purge to catch up, so after all have tried, three that have the horizon are enough.
    pub(super) async fn read_on_majority(&self) -> Result<()> {
        let (repositories, context) = (&self.repositories, &self.repositories.context);
        let group = context.membership.get_voting_group(self.handle.id.group);
        let request =
            ReadDurably(self.handle.id.clone(), group.ok_or_else(Error::from_refused_update)?.epoch);
        let count_peers = async {
            let mut responses = repositories.call_voters(self.handle.id.group, request.clone());
            let (mut count, mut complete_count) = (0, 0);
            while complete_count < QUORUM_SIZE - 1
                && let Some((_, is_complete)) = responses.next().await
            {
                (count, complete_count) = (count + 1, complete_count + usize::from(is_complete));
            }
            count
        };
        let (own_result, peer_count) =
            tokio::join!(repositories.call_node(context.node_id, request.clone()), count_peers);
        let count = peer_count + usize::from(own_result.is_ok());
        if count < QUORUM_SIZE {
            let cause = format!("{count} of the required {QUORUM_SIZE} replicas have read the refs");
            return Err(context.build_no_quorum_error(cause));
        }
        Ok(())
    }
}
