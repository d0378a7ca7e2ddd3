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
use crate::replica_host::majority_read::call_nodes;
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
        let list_peers = || context.list_responsive_replicas(self.handle.id.group).into_iter().collect();
        let count_answers =
            |peers, needed_count| call_nodes(repositories, peers, request.clone()).take(needed_count).count();
        let (own_result, peer_count) = tokio::join!(
            repositories.call_node(context.node_id, request.clone()),
            count_peer_answers(list_peers, count_answers)
        );
        let count = peer_count + usize::from(own_result.is_ok());
        if count < QUORUM_SIZE {
            let cause = format!("{count} of the required {QUORUM_SIZE} replicas have durably read all refs");
            return Err(context.build_no_quorum_error(cause));
        }
        Ok(())
    }
}

/// Calls each peer once, until enough for a majority have answered. One that returns meanwhile replaces one that fails.
async fn count_peer_answers<F: Future<Output = usize>>(
    list_peers: impl Fn() -> Vec<NodeId>,
    count_answers: impl Fn(Vec<NodeId>, usize) -> F,
) -> usize {
    let (mut called_peers, mut count) = (Vec::new(), 0);
    loop {
        let mut peers = list_peers();
        peers.retain(|peer| !called_peers.contains(peer));
        if count + 1 >= QUORUM_SIZE || peers.is_empty() {
            return count;
        }
        called_peers.extend_from_slice(&peers);
        count += count_answers(peers, QUORUM_SIZE - 1 - count).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// B1090. Peer 2 fails during the first call, and peer 3 returns if it is in `later_peers`.
    #[tokio::test]
    async fn calls_a_peer_that_returns_while_another_fails() {
        for (later_peers, expected) in [(vec![1, 3], 2), (vec![1], 1)] {
            let responsive_peers = RefCell::new(vec![1, 2]);
            let list_peers = || responsive_peers.borrow().iter().copied().map(NodeId).collect();
            let count_answers = |peers: Vec<NodeId>, _| {
                responsive_peers.replace(later_peers.clone());
                std::future::ready(peers.iter().filter(|peer| later_peers.contains(&peer.0)).count())
            };
            assert_eq!(count_peer_answers(list_peers, count_answers).await, expected);
        }
    }
}
