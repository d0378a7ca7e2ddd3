//! Keeps on disk, until they expire, the receipts that the register of their ref has evicted.
//!
//! A replica that stores a full register also archives its oldest receipt. The transaction that evicts that receipt
//! has the votes of three replicas that have stored this register, so every majority has the receipt.

use std::io;
use std::sync::Arc;

use futures_util::StreamExt;
use refquorum_replication::Register;
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{NodeId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::receipts::find_next_eviction;
use super::{Collector, Repositories};
use crate::encoding::{decode_value, encode_value};
use crate::rpc::{Rpc, RpcResult};
use crate::{Receipt, Repository, RequestDigest, Result};

/// Starts the state keys of the entries, which are ordered by register and version.
const ENTRY_PREFIX: &[u8] = b"ke";
/// Starts the state keys of a second copy of each entry, which are ordered by request digest.
const INDEX_PREFIX: &[u8] = b"ki";
const PAGE_SIZE: usize = 1024;

/// Identifies one value of a register of receipts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ArchivePosition {
    register_hash: u128,
    pub version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ArchiveEntry {
    pub position: ArchivePosition,
    receipt: Receipt,
}

impl ArchivePosition {
    fn build_prefix(self) -> Vec<u8> {
        [ENTRY_PREFIX, &self.register_hash.to_be_bytes()].concat()
    }

    fn build_key(self) -> Vec<u8> {
        [&self.build_prefix()[..], &self.version.to_be_bytes()].concat()
    }

    /// Returns up to `limit` indexed entries of the same register with later versions, oldest first.
    pub fn scan_later_entries(
        self,
        storage: &Storage,
        repository: &RepositoryId,
        limit: usize,
    ) -> io::Result<Vec<ArchiveEntry>> {
        let page = storage.scan_state(repository, &self.build_prefix(), Some(&self.build_key()), limit)?;
        page.iter().map(|(_, value)| decode_value(value)).collect()
    }
}

fn build_index_prefix(digest: RequestDigest) -> Vec<u8> {
    [INDEX_PREFIX, &encode_value(&digest)].concat()
}

impl ArchiveEntry {
    /// Returns `None` unless `register` is a full register of receipts.
    pub fn from_register(name: &RefName, register: &Register) -> Option<Self> {
        let receipt = find_next_eviction(name, register.value.as_ref())?;
        let register_hash = xxh3_128(name.as_str().as_bytes());
        Some(Self { position: ArchivePosition { register_hash, version: register.version }, receipt })
    }

    /// The index key has the version, because a request can commit again after its receipt has expired.
    fn build_keys(&self) -> [Vec<u8>; 2] {
        let index_key = [&build_index_prefix(self.receipt.digest)[..], &self.position.version.to_be_bytes()];
        [self.position.build_key(), index_key.concat()]
    }

    /// Schedules no collection for the expiry: the first collection after it removes the entry.
    pub fn add_to_batch(&self, batch: &mut StateBatch) {
        let value = encode_value(self);
        self.build_keys().iter().for_each(|key| batch.put_key(key, &value));
    }
}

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

impl Collector {
    /// Deletes the expired entries, or with `is_deleted` all. Blocks.
    pub(crate) fn prune_receipt_archive(
        &self,
        repository: &RepositoryId,
        is_deleted: bool,
    ) -> io::Result<()> {
        let (storage, now) = (&self.context.storage, self.context.get_confirmed_time());
        let (pacer, mut start_after) = (storage.create_pacer(), None::<Vec<u8>>);
        loop {
            let mut page = storage.scan_state(repository, ENTRY_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
            let mut batch = StateBatch::new();
            for (_, value) in &page {
                let entry: ArchiveEntry = decode_value(value)?;
                if is_deleted || entry.receipt.is_expired(now) {
                    entry.build_keys().iter().for_each(|key| batch.delete_key(key));
                }
            }
            if !batch.is_empty() {
                storage.block_until_indexed(storage.append_batch(repository, batch))?;
            }
            if page.len() < PAGE_SIZE {
                return Ok(());
            }
            start_after = page.pop().map(|(key, _)| key);
            pacer.pace_task();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use refquorum_types::{GroupId, ObjectFormat, RepositoryKey};

    use super::*;
    use crate::repository::receipts::RECEIPT_RETENTION;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn prunes_only_expired_receipts_unless_the_repository_is_deleted() {
        let nodes = TestNode::start_cluster().await;
        let Repositories { context, collector, .. } = &*nodes[0].cluster.repositories;
        context.require_cluster_time().await.unwrap();
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: Default::default() };
        let (repository, now) = (RepositoryId { group: GroupId(0), key }, SystemTime::now());
        let (oid, mut batch) = (ObjectFormat::Sha1.to_hash_kind().null(), StateBatch::new());
        for (version, time) in [(1, now - 2 * RECEIPT_RETENTION), (2, now)] {
            let receipt = Receipt {
                digest: RequestDigest::from_bytes(b""),
                oid,
                tree: oid,
                time,
                max_parent_time: None,
            };
            let position = ArchivePosition { register_hash: 0, version };
            ArchiveEntry { position, receipt }.add_to_batch(&mut batch);
        }
        context.storage.wait_until_indexed(context.storage.append_batch(&repository, batch)).await;
        for (is_deleted, expected) in [(false, &[2, 2][..]), (true, &[])] {
            tokio::task::block_in_place(|| collector.prune_receipt_archive(&repository, is_deleted)).unwrap();
            let page = context.storage.scan_state(&repository, b"k", None, usize::MAX).unwrap();
            let entries = page.iter().map(|(_, value)| decode_value::<ArchiveEntry>(value).unwrap());
            assert_eq!(entries.map(|entry| entry.position.version).collect::<Vec<_>>(), expected);
        }
        let collections =
            context.storage.list_due_collections(now + 2 * RECEIPT_RETENTION, None, 10).unwrap();
        assert!(collections.iter().all(|collection| collection.repository != repository));
    }
}
