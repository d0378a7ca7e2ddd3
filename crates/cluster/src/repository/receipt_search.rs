//! Finds archived receipts on a majority.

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

    async fn execute(self, repositories: &Arc<Repositories>, caller: NodeId) -> RpcResult<Self::Response> {
        let request = FindReceipts { repository: self.repository, digests: vec![self.digest] };
        Ok(request.execute(repositories, caller).await?.pop())
    }
}

/// Like [`FindReceipt`], for several requests. Needs cluster version 7.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindReceipts {
    repository: RepositoryId,
    digests: Vec<RequestDigest>,
}

impl Rpc for FindReceipts {
    const PATH: &'static str = "/find-receipts";
    type Service = Repositories;
    type Response = Vec<Receipt>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Repositories { context, replicas, .. } = &**repositories;
        replicas.open_voting_replica(&self.repository).await?;
        context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        let mut receipts = Vec::new();
        for digest in self.digests {
            for (_, value) in
                context.storage.scan_state(&self.repository, &build_index_prefix(digest), None, 1)?
            {
                receipts.push(decode_value::<ArchiveEntry>(&value)?.receipt);
            }
        }
        // A node that has lost its seat meanwhile may have removed entries.
        replicas.open_voting_replica(&self.repository).await?;
        Ok(receipts)
    }
}

impl Repository {
    /// Finds the receipt of `digest` if a transaction that had committed before the call has evicted it.
    pub(crate) async fn find_archived_receipt(&self, digest: RequestDigest) -> Result<Option<Receipt>> {
        Ok(self.search_majority(FindReceipt { repository: self.handle.id.clone(), digest }, 1).await?.pop())
    }

    /// Like [`Self::find_archived_receipt`], for each of `digests`. The result has no order, and may have duplicates.
    pub(crate) async fn find_archived_receipts(&self, digests: Vec<RequestDigest>) -> Result<Vec<Receipt>> {
        let digest_count = digests.len();
        self.search_majority(FindReceipts { repository: self.handle.id.clone(), digests }, digest_count).await
    }

    /// Collects the responses of a majority, or up to the first that has all `digest_count` receipts.
    async fn search_majority<R>(&self, request: R, digest_count: usize) -> Result<Vec<Receipt>>
    where
        R: Rpc<Service = Repositories, Response: IntoIterator<Item = Receipt>> + Clone + Sync,
    {
        let (repositories, mut receipts) = (&self.repositories, Vec::new());
        let mut responses = std::pin::pin!(repositories.call_all_voters(self.handle.id.group, request));
        for _ in 0..QUORUM_SIZE {
            let previous_count = receipts.len();
            receipts.extend(responses.next().await.ok_or_else(|| {
                let cause = format!("fewer than {QUORUM_SIZE} replicas searched their receipts");
                repositories.context.build_no_quorum_error(cause)
            })?);
            if receipts.len() - previous_count == digest_count {
                break;
            }
        }
        Ok(receipts)
    }
}
