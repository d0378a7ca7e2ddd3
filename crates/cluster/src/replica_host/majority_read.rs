//! Reads a table on several voters, because a replica lacks the rows of the changes that it has missed.

use std::io;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use refquorum_types::{NodeId, RepositoryId};

use super::ReplicaHost;
use crate::environment::BlockingPool;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::ReplicaView;
use crate::tables::registers::version_horizon::Truncations;

/// Returns the responses of `nodes` as they arrive. It omits a node that fails or is unavailable.
pub(crate) fn call_nodes<R: Rpc + Clone + Sync>(
    service: &Arc<R::Service>,
    nodes: Vec<NodeId>,
    request: R,
) -> impl Stream<Item = (NodeId, R::Response)> {
    let call_node = |node| {
        let (call, context) = (service.call_node(node, request.clone()), service.get_context());
        async move {
            tokio::select! {
                biased;
                _ = context.wait_until_unavailable(node) => None,
                response = call => Some((node, response.ok()?)),
            }
        }
    };
    nodes.into_iter().map(call_node).collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
}

impl ReplicaHost {
    /// Runs the blocking `read_rows`, and fails unless this node is a voter before and after it.
    pub(crate) async fn read_as_voter<T: Send + 'static>(
        self: &Arc<Self>,
        repository: &RepositoryId,
        read_rows: impl FnOnce(&ReplicaView<'_>) -> io::Result<T> + Send + 'static,
    ) -> RpcResult<T> {
        let (handle, storage) = (self.open_voting_replica(repository).await?, self.context.storage.clone());
        let registers = self.call_replica(&handle, 0, |replica| replica.get_registers().clone()).await;
        storage.wait_until_indexed(storage.get_last_position()).await;
        let now = self.context.get_running_time();
        let read_view = move || {
            let (repository, truncations) = (&handle.id, &Truncations::from_registers(&registers)?);
            read_rows(&ReplicaView { storage: &storage, repository, registers: &registers, truncations, now })
        };
        let result = self.context.run_in_pool(BlockingPool::NormalPriority, read_view).await?;
        // A node that has lost its seat meanwhile may have removed rows.
        self.open_voting_replica(repository).await?;
        Ok(result)
    }
}
