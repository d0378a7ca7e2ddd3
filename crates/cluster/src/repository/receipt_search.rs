//! Finds an archived receipt on a majority.

use std::sync::Arc;

use futures_util::StreamExt;
use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::encoding::decode_value;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::receipt_archive::{ArchiveEntry, build_index_prefix};
use crate::{Receipt, Repository, RequestDigest, Result};

/// Asks a voter for the archived receipt of a request.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindReceipt {
    repository: RepositoryId,
    digest: RequestDigest,
}

impl Rpc for FindReceipt {
    const PATH: &'static str = "/find-receipt";
    type Service = Repositories;
    type Response = Option<Receipt>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Repositories { context, replicas, .. } = &**repositories;
        replicas.open_voting_replica(&self.repository).await?;
        context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        let page = context.storage.scan_state(&self.repository, &build_index_prefix(self.digest), None, 1)?;
        // A node that has lost its seat meanwhile may have removed entries.
        replicas.open_voting_replica(&self.repository).await?;
        let entry = page.first().map(|(_, value)| decode_value::<ArchiveEntry>(value)).transpose()?;
        Ok(entry.map(|entry| entry.receipt))
    }
}

impl Repository {
    /// Finds the receipt of `digest` if a transaction that had committed before the call has evicted it.
    pub(crate) async fn find_archived_receipt(&self, digest: RequestDigest) -> Result<Option<Receipt>> {
        let (repositories, context) = (&self.repositories, &self.repositories.context);
        let request = FindReceipt { repository: self.handle.id.clone(), digest };
        let local_response = request.clone().execute(repositories, context.node_id).await.ok();
        let peer_responses =
            repositories.call_voters(self.handle.id.group, request).map(|(_, receipt)| receipt);
        let mut responses = std::pin::pin!(futures_util::stream::iter(local_response).chain(peer_responses));
        for _ in 0..QUORUM_SIZE {
            let receipt = responses.next().await.ok_or_else(|| {
                context.build_no_quorum_error(format!(
                    "fewer than {QUORUM_SIZE} replicas searched their receipts"
                ))
            })?;
            if receipt.is_some() {
                return Ok(receipt);
            }
        }
        Ok(None)
    }
}
