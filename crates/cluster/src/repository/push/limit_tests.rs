//! The size limits under concurrent updates through all nodes.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_git::Error as GitError;
use refquorum_replication::estimate_size;
use refquorum_types::{ObjectId, RefName};

use crate::admission::quota::Quota;
use crate::test_node::{TestNode, push_blob_to_ref};
use crate::{Cluster, Error, RefUpdate, Repository, Result};

async fn push_blob(repository: &Repository, size: usize) -> Result<ObjectId> {
    push_blob_to_ref(repository, RefName::from_trusted(&format!("refs/tags/{}", rand::random::<u64>())), size)
        .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn admits_only_the_concurrent_packs_that_fit_max_stored_size() {
    const LIMIT: u64 = 100_000;
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (repositories, name) = (&nodes[0].cluster.repositories, replicas[0].get_name());
    repositories.update_settings(name, |settings| settings.max_stored_size = Some(LIMIT)).await.unwrap();
    // The second size fits into the allowance of a node.
    for (size, expected) in [(48_700, 2), (1_000, 2)] {
        futures_util::future::try_join_all(replicas.iter().map(Repository::read_all_refs)).await.unwrap();
        let results = join_all(replicas.iter().map(|replica| push_blob(replica, size))).await;
        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        assert_eq!(results.len() - errors.len(), expected, "size={size}, errors={errors:?}");
        let is_rejection = |error: &&Error| matches!(error, Error::Git(GitError::LimitExceeded { .. }));
        assert!(errors.iter().all(is_rejection), "size={size}, errors={errors:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_concurrent_creations_within_max_scope_percent() {
    const MAX_REFS_SIZE: usize = 8 << 20;
    let nodes = TestNode::start_cluster_with(async |mut config| {
        (config.limits.max_refs_size, config.limits.max_scope_percent) = (MAX_REFS_SIZE as u64, 2);
        Cluster::start_node(config).await.unwrap()
    })
    .await;
    let mut replicas = TestNode::create_repository(&nodes).await;
    let (oid, prefix) = (push_blob(&replicas[0], 1).await.unwrap(), Arc::from("refs/tags/agent/"));
    replicas.iter_mut().for_each(|replica| replica.set_write_prefixes([&prefix].into_iter()));

    // A transaction of 2 refs is admitted without the lock. Overload may refuse any of them.
    let create_refs = async |index: usize| {
        let build_update = |item| RefUpdate {
            name: RefName::from_trusted(&format!("{prefix}{index}-{item}-{:x<200}", "")),
            old_oid: None,
            new_oid: Some(oid),
        };
        let updates: Vec<_> = (0..[2, 40][index % 2]).map(build_update).collect();
        replicas[index % replicas.len()].update_refs(&updates, true, None).await.ok()
    };
    join_all((0..60).map(create_refs)).await;
    let registers = replicas[0].read_all_refs().await.unwrap().0;
    let size: usize = registers.iterate_prefix(&prefix).map(|(name, _)| estimate_size(name, None)).sum();
    assert!((MAX_REFS_SIZE / 100..=MAX_REFS_SIZE / 50).contains(&size), "size={size}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_the_reservation_of_an_unreachable_node() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let reserve_size =
        |index: usize, size| replicas[index].reserve_quota(Quota::StoredSize, size, 100, || async { Ok(0) });
    let _first_permit = reserve_size(0, 60).await.unwrap().unwrap();
    nodes[0].cluster.context.transport.shutdown().await;
    let result = tokio::time::timeout(Duration::from_secs(1), reserve_size(1, 41)).await;
    assert!(!matches!(result, Ok(Ok(_))), "size=41 does not wait for size=60 with limit=100");
    reserve_size(1, 40).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rejects_an_oversized_update_without_revoking_an_allowance() {
    let nodes = TestNode::start_cluster().await;
    let repository = &TestNode::create_repository(&nodes).await[0];
    let result = repository.reserve_quota(Quota::StoredSize, 6401, 6400, || async { Ok(0) }).await;
    assert_eq!(result.unwrap().err(), Some(6401));
    assert!(repository.try_reserve_quota(Quota::StoredSize, 1, 0, 6400).is_some());
}
