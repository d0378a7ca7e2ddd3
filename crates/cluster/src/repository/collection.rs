//! The collections and erasures that clients request.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::ObjectId;

use crate::collector::collection::CollectionMode;
use crate::collector::erasure::{COLLECTION_POLL_INTERVAL, ReplicaErasure};
use crate::{ConfirmedRepository, Error, Relatives, Repository, Result};

impl ConfirmedRepository {
    /// Removes this replica's unreachable objects, frees their space and returns their count. Values that a
    /// ref had within `retention`, by default the configured one, count as reachable.
    pub async fn collect_garbage(&self, retention: Option<Duration>) -> Result<u64> {
        let is_truncated = self.truncate_history(retention, false).await?;
        let collector = &self.repositories.collector;
        let result =
            collector.collect_garbage(self.handle.clone(), retention, CollectionMode::Compacting).await;
        result.map_err(|error| match is_truncated {
            true => {
                Error::OutcomeUnknown(format!("the history is purged, but the collection failed: {error}"))
            }
            false => error.into(),
        })
    }

    /// Like [`Self::collect_garbage`] on every replica, after which no node has the bytes of a removed object.
    /// Returns the replicas in the order of their names, and the relatives.
    pub async fn erase_garbage(
        &self,
        retention: Option<Duration>,
    ) -> Result<(Vec<ReplicaErasure>, Relatives)> {
        let unstored_candidates = self.store_erasure_candidates().await?;
        self.truncate_history(retention, true).await?;
        let keeps_history = !retention.unwrap_or(self.repositories.context.config.retention).is_zero();
        let erasure = self.describe_erasure().filter(|_| !keeps_history);
        let result = self.repositories.collector.erase_garbage(vec![self.get_id().clone()], retention).await;
        // A full disk can refuse these writes, and must not prevent an erasure.
        if let Err(error) = self.record_erased_values(unstored_candidates).await {
            tracing::warn!(repository = ?self.get_id(), %error, "cannot record the erased values");
        }
        if let Some(erasure) = erasure.filter(|_| result.is_ok())
            && let Err(error) = self.record_confirmed_erasure(erasure).await
        {
            tracing::warn!(repository = ?self.get_id(), %error, "cannot record the erasure");
        }
        let result = self.repositories.complete_erasure(vec![self.get_id().clone()], result).await;
        result.map_err(|cause| Error::OutcomeUnknown(format!("{cause}; repeat the collection")))
    }
}

impl Repository {
    /// Delays a pin of unreachable objects whose pins an erasure waits for, until its next collection has ended.
    /// Repeated requests could otherwise keep them forever.
    pub(crate) async fn wait_for_erasure_pass(&self, oids: &[ObjectId]) {
        let objects = &self.handle.objects;
        let Some(garbage) = objects.get_awaited_garbage() else { return };
        if oids.iter().any(|oid| garbage.contains(oid)) {
            while objects.get_awaited_garbage().is_some_and(|current| Arc::ptr_eq(&current, &garbage)) {
                tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
    use refquorum_types::{ObjectFormat, RefName, RepositoryName};

    use super::*;
    use crate::test_node::TestNode;
    use crate::{Credential, MAX_INLINE_PACK_SIZE, PurgeScope, RefUpdate, RepositorySettings};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn stores_no_pack_whose_validation_ends_after_a_purge() {
        let (nodes, name) =
            (TestNode::start_cluster().await, RepositoryName::parse_str("owner/name").unwrap());
        let (repositories, object_format) = (&nodes[0].cluster.repositories, ObjectFormat::Sha1);
        let default_branch = RefName::from_trusted("refs/heads/main");
        repositories
            .create_repository(
                Credential::for_node(),
                &name,
                RepositorySettings { default_branch, object_format },
            )
            .await
            .unwrap();
        let mut repository = repositories.open_repository(&name, 0).await.unwrap();
        repository.confirm_all_refs().await.unwrap();
        let blob: Vec<u8> = std::iter::repeat_with(rand::random).take(2 * MAX_INLINE_PACK_SIZE).collect();
        let mut writer = PackWriter::new(object_format);
        writer.add_object(ObjectKind::Blob, &blob);
        let pack = PackData::Memory(writer.finish_pack().unwrap().into());
        let oid = hash_object(object_format, ObjectKind::Blob, &blob).unwrap();
        let updates =
            [RefUpdate { name: RefName::from_trusted("refs/tags/a"), old_oid: None, new_oid: Some(oid) }];

        let threads = &repository.handle.admission.validation_threads;
        let permits = threads.acquire_many(threads.available_permits() as u32).await.unwrap();
        let purge = async {
            repositories.purge_repositories(Credential::for_node(), &name, PurgeScope::All).await.unwrap();
            drop(permits);
        };
        let writer = TestNode::build_writer();
        let (result, ()) = tokio::join!(repository.update_refs(&writer, &updates, true, Some(pack)), purge);
        assert!(matches!(result, Err(Error::Moved)), "result={result:?}");
        for node in &nodes {
            let objects = node.cluster.context.storage.open_objects(repository.get_id());
            assert_eq!(objects.pin_objects(&[oid]).unwrap().get_missing(), [oid]);
        }
    }
}
