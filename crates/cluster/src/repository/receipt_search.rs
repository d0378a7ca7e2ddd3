//! Finds archived receipts on a majority.
//!
//! A request can commit again after its receipt has expired, and each replica collects expired receipts by itself. The
//! result of a request is therefore its receipt with the highest version.

use std::cmp::Reverse;
use std::sync::Arc;

use futures_util::StreamExt;
use refquorum_types::{ClusterVersion, GroupId, NodeId, QUORUM_SIZE, RepositoryId};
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

    async fn execute(self, repositories: &Arc<Repositories>, caller: NodeId) -> RpcResult<Self::Response> {
        let receipts = FindVersionedReceipts(self).execute(repositories, caller).await?;
        Ok(receipts.into_iter().map(|found| found.receipt).collect())
    }
}

/// Like [`FindReceipts`], with the version of each receipt. Needs cluster version 8.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindVersionedReceipts(FindReceipts);

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionedReceipt {
    /// That of the register which had the receipt, or 0 if the response has none.
    version: u64,
    receipt: Receipt,
}

impl From<Receipt> for VersionedReceipt {
    fn from(receipt: Receipt) -> Self {
        Self { version: 0, receipt }
    }
}

impl Rpc for FindVersionedReceipts {
    const PATH: &'static str = "/find-versioned-receipts";
    type Service = Repositories;
    type Response = Vec<VersionedReceipt>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Repositories { context, replicas, .. }, FindReceipts { repository, digests }) =
            (&**repositories, self.0);
        replicas.open_voting_replica(&repository).await?;
        context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        let mut receipts = Vec::new();
        for digest in digests {
            let mut rows =
                context.storage.scan_state(&repository, &build_index_prefix(digest), None, usize::MAX)?;
            if let Some((_, value)) = rows.pop() {
                let ArchiveEntry { position, receipt, .. } = decode_value(&value)?;
                receipts.push(VersionedReceipt { version: position.version, receipt });
            }
        }
        // A node that has lost its seat meanwhile may have removed entries.
        replicas.open_voting_replica(&repository).await?;
        Ok(receipts)
    }
}

impl Repository {
    /// Finds the receipt of `digest` if a transaction that had committed before the call has evicted it.
    pub(crate) async fn find_archived_receipt(&self, digest: RequestDigest) -> Result<Option<Receipt>> {
        let receipts = match self.repositories.context.has_version(ClusterVersion::V7) {
            true => self.find_archived_receipts(vec![digest]).await?,
            false => {
                let request = FindReceipt { repository: self.handle.id.clone(), digest };
                self.repositories.search_majority(self.handle.id.group, request).await?
            }
        };
        Ok(receipts.first().copied())
    }

    /// Like [`Self::find_archived_receipt`], for each of `digests`. The newest receipt of a digest precedes its others.
    pub(crate) async fn find_archived_receipts(&self, digests: Vec<RequestDigest>) -> Result<Vec<Receipt>> {
        self.repositories.search_archives(&self.handle.id, digests).await
    }
}

impl Repositories {
    /// Like [`Repository::find_archived_receipts`], but this node needs no replica of `repository`.
    pub(super) async fn search_archives(
        self: &Arc<Self>,
        repository: &RepositoryId,
        digests: Vec<RequestDigest>,
    ) -> Result<Vec<Receipt>> {
        let request = FindReceipts { repository: repository.clone(), digests };
        match self.context.has_version(ClusterVersion::V8) {
            true => self.search_majority(repository.group, FindVersionedReceipts(request)).await,
            false => self.search_majority(repository.group, request).await,
        }
    }

    /// Returns the receipts in the responses of a majority, newest first. Their times order those without a version.
    async fn search_majority<R>(self: &Arc<Self>, group: GroupId, request: R) -> Result<Vec<Receipt>>
    where
        R: Rpc<Service = Repositories, Response: IntoIterator<Item: Into<VersionedReceipt>>> + Clone + Sync,
    {
        let mut receipts = Vec::<VersionedReceipt>::new();
        let mut responses = std::pin::pin!(self.call_all_voters(group, request));
        for _ in 0..QUORUM_SIZE {
            let response = responses.next().await.ok_or_else(|| {
                let cause = format!("fewer than {QUORUM_SIZE} replicas searched their receipts");
                self.context.build_no_quorum_error(cause)
            })?;
            receipts.extend(response.into_iter().map(Into::into));
        }
        receipts.sort_by_key(|found| Reverse((found.version, found.receipt.time)));
        Ok(receipts.into_iter().map(|found| found.receipt).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use refquorum_storage::StateBatch;
    use refquorum_types::ObjectFormat;

    use super::*;
    use crate::encoding::encode_value;
    use crate::retention::tests::wait_for_all_voters;
    use crate::tables::receipt_archive::ArchivePosition;
    use crate::tables::registers::receipts::ReceiptKind;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn finds_the_receipt_of_the_latest_execution() {
        let nodes = TestNode::start_cluster().await;
        let replicas = TestNode::create_repository(&nodes).await;
        wait_for_all_voters(&replicas).await;
        let (digest, now) = (RequestDigest::from_bytes(b""), SystemTime::now());
        // The clocks were set back between the executions.
        let build_receipt = |version: u64| {
            let (oid, time) = (ObjectFormat::Sha1.to_hash_kind().null(), now - Duration::from_secs(version));
            Receipt {
                digest,
                oid,
                tree: oid,
                time,
                max_parent_time: None,
                kind: ReceiptKind::Update,
                naming_count: 0,
                header_digest: None,
            }
        };
        for (node, versions) in nodes.iter().zip([&[1_u64][..], &[1], &[1, 2], &[1, 2], &[1, 2]]) {
            let (storage, mut batch) = (&node.cluster.context.storage, StateBatch::new());
            for &version in versions {
                let key = [&build_index_prefix(digest)[..], &version.to_be_bytes()].concat();
                let entry = (ArchivePosition { register_hash: 0, version }, build_receipt(version));
                batch.put_key(&key, &encode_value(&entry));
            }
            storage.wait_until_indexed(storage.append_batch(replicas[0].get_id(), batch)).await;
        }
        for replica in &replicas {
            assert_eq!(replica.find_archived_receipt(digest).await.unwrap(), Some(build_receipt(2)));
        }
    }
}
