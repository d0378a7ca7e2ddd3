//! Finds the divergences that later versions have replaced: each node compares the history entries of version 0.1.0
//! with its peers once. Such an entry has the exact value of a ref at one version, unless it is a deletion.

use std::io;
use std::sync::Arc;

use refquorum_replication::{Divergence, TransactionId};
use refquorum_storage::Storage;
use refquorum_types::{Epoch, NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Divergences;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{build_key_prefix, decode_entry, decode_name};
use crate::tables::keys::HISTORY_PREFIX;

pub(crate) const PAGE_SIZE: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(crate) struct Change {
    name: RefName,
    version: u64,
    oid: ObjectId,
}

fn decode_change(key: &[u8], value: &[u8]) -> io::Result<Option<Change>> {
    let entry = decode_entry(key, value)?;
    let Some(oid) = entry.next_oid.flatten() else { return Ok(None) };
    Ok(Some(Change { name: decode_name(key)?, version: entry.version + 1, oid }))
}

/// Returns the next changes after the key `cursor`, and advances it. Only the end has an empty result.
pub(crate) fn scan_changes(
    storage: &Storage,
    repository: &RepositoryId,
    cursor: &mut Option<Vec<u8>>,
) -> io::Result<Vec<Change>> {
    loop {
        let mut page = storage.scan_state(repository, HISTORY_PREFIX, cursor.as_deref(), PAGE_SIZE)?;
        let changes = page.iter().filter_map(|(key, value)| decode_change(key, value).transpose());
        let changes: Vec<_> = changes.collect::<io::Result<_>>()?;
        let Some((last_key, _)) = page.pop() else { return Ok(changes) };
        *cursor = Some(last_key);
        if !changes.is_empty() {
            return Ok(changes);
        }
    }
}

/// Makes the receiver report a divergence if its history has another value for one of the versions. The response
/// has the name and version of each such change.
///
/// Both nodes must vote in the epoch. A node that a recovery has excluded has versions that were used again.
#[derive(Serialize, Deserialize)]
pub(super) struct CompareChanges(RepositoryId, Vec<Change>, Epoch);

impl Rpc for CompareChanges {
    const PATH: &'static str = "/compare-changes";
    type Service = Divergences;
    type Response = Vec<(RefName, u64)>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        if service.get_voting_epoch(&self.0) != Some(self.2) {
            return Err(format!("this node does not vote in epoch={:?}", self.2).into());
        }
        let (storage, repository) = (service.get_context().storage.clone(), self.0.clone());
        let find_contradictions = move || -> io::Result<_> {
            let mut contradictions = Vec::new();
            for Change { name, version, oid } in self.1 {
                let key = [&build_key_prefix(&name)[..], &(!version).to_be_bytes()].concat();
                let Some(value) = storage.get_state(&repository, &key)? else { continue };
                if let Some(own) = decode_change(&key, &value)?.filter(|own| own.oid != oid) {
                    tracing::error!(?repository, %name, version, %own.oid, %oid, "a ref had two values at one version");
                    contradictions.push((name, version));
                }
            }
            Ok(contradictions)
        };
        let contradictions = service.get_context().run_blocking(find_contradictions).await?;
        let Some((name, version)) = contradictions.first().cloned() else { return Ok(contradictions) };
        let divergence =
            Divergence { name, version, transactions: [TransactionId { proposer: 0, counter: 0 }; 2] };
        let handle = service.replicas.open_voting_replica(&self.0).await?;
        service.replicas.call_replica(&handle, 0, |replica| replica.report_divergence(divergence)).await;
        let storage = &service.get_context().storage;
        storage.wait_until_indexed(storage.get_last_position()).await;
        Ok(contradictions)
    }
}

impl Divergences {
    fn get_voting_epoch(&self, repository: &RepositoryId) -> Option<Epoch> {
        self.get_context().membership.get_voting_group(repository.group).map(|group| group.epoch)
    }

    /// Returns the names and versions for which `peer` has another value.
    pub(crate) async fn send_changes(
        self: &Arc<Self>,
        repository: &RepositoryId,
        peer: NodeId,
    ) -> RpcResult<Vec<(RefName, u64)>> {
        let (context, mut cursor, mut contradictions) = (self.get_context(), None, Vec::new());
        let epoch = self.get_voting_epoch(repository);
        loop {
            let (storage, id) = (context.storage.clone(), repository.clone());
            let scan_page = move || scan_changes(&storage, &id, &mut cursor).map(|changes| (changes, cursor));
            let (changes, next_cursor) = context.run_blocking(scan_page).await?;
            if changes.is_empty() {
                return Ok(contradictions);
            }
            let epoch = epoch.ok_or("this node does not vote in the group")?;
            contradictions
                .extend(self.call_node(peer, CompareChanges(repository.clone(), changes, epoch)).await?);
            cursor = next_cursor;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use refquorum_storage::StateBatch;
    use refquorum_types::{GroupId, ObjectFormat, RepositoryKey};

    use super::*;
    use crate::encoding::encode_value;
    use crate::test_node::{TestNode, wait_until};

    #[tokio::test(flavor = "multi_thread")]
    async fn compares_only_changes_from_the_voting_epoch() {
        let node = TestNode::start_node().await;
        let (service, storage) = (&node.cluster.divergences, &node.cluster.context.storage);
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: Default::default() };
        let repository = RepositoryId { group: GroupId(0), key };
        wait_until("the node votes", || service.get_voting_epoch(&repository).is_some()).await;
        let voting_epoch = service.get_voting_epoch(&repository).unwrap();

        // The entry has the encoding of version 0.1.0: the previous oid, the oid at `version`, and the time.
        let (name, version) = (RefName::from_trusted("refs/heads/main"), 1_u64);
        let entry = (None::<ObjectId>, Some(ObjectId::from([1; 20])), SystemTime::now());
        let mut batch = StateBatch::new();
        batch.put_key(
            &[&build_key_prefix(&name)[..], &(!version).to_be_bytes()].concat(),
            &encode_value(&entry),
        );
        storage.wait_until_indexed(storage.append_batch(&repository, batch)).await;

        let handle = node.cluster.replicas.open_replica(&repository).await.unwrap();
        let compare_change = |epoch| {
            let change = Change { name: name.clone(), version, oid: ObjectId::from([2; 20]) };
            CompareChanges(repository.clone(), vec![change], epoch).execute(service, NodeId::from_name("b"))
        };
        for epoch in [voting_epoch.0.wrapping_sub(1), voting_epoch.0 + 1].map(Epoch) {
            let result = compare_change(epoch).await;
            assert_eq!(handle.get_divergence(), None, "epoch={epoch:?}");
            assert!(result.is_err(), "the sender must repeat the request after epoch={epoch:?}");
        }
        compare_change(voting_epoch).await.unwrap();
        assert_eq!(handle.get_divergence().map(|divergence| divergence.name), Some(name));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn resolves_no_divergence_for_a_revoked_token() {
        let nodes = TestNode::start_cluster().await;
        let (cluster, name) = (&nodes[0].cluster, RefName::from_trusted("refs/heads/main"));
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: Default::default() };
        let (repository, storage) = (RepositoryId { group: GroupId(0), key }, &cluster.context.storage);
        let (entry, mut batch) =
            ((None::<ObjectId>, Some(ObjectId::from([1; 20])), SystemTime::now()), StateBatch::new());
        batch.put_key(
            &[&build_key_prefix(&name)[..], &(!1_u64).to_be_bytes()].concat(),
            &encode_value(&entry),
        );
        storage.wait_until_indexed(storage.append_batch(&repository, batch)).await;
        let (service, change) =
            (&cluster.divergences, Change { name, version: 1, oid: ObjectId::from([2; 20]) });
        let request =
            CompareChanges(repository.clone(), vec![change], service.get_voting_epoch(&repository).unwrap());
        request.execute(service, NodeId::from_name("b")).await.unwrap();
        storage.wait_until_indexed(storage.get_last_position()).await;

        let credential = TestNode::issue_credential(&nodes);
        nodes[0].revoke_credential(credential).await;
        let resolution = service.resolve_divergence(
            credential,
            crate::divergence::format_id(&repository),
            "a",
            true,
            None,
        );
        let error = resolution.await.unwrap_err();
        assert_eq!(error.to_string(), crate::Error::RevokedToken.to_string());
        assert!(cluster.replicas.open_replica(&repository).await.unwrap().get_divergence().is_some());
    }
}
