//! Requests to a replica that cannot fetch the objects of an update.

use futures_util::FutureExt;

use super::*;
use crate::retention::tests::wait_for_all_voters;
use crate::test_node::{TestNode, push_blob_to_ref, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_replica_proxies_a_read_after_two_hops() {
    check_lagging_replica(2, async |repository| repository.read_all_refs().await.map(drop)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_replica_proxies_a_small_update() {
    // The new name conflicts with the missing one, so the Prepare needs that register.
    let name = RefName::from_trusted("refs/tags/large/small");
    check_lagging_replica(0, async |repository| push_blob_to_ref(repository, name, 16).await.map(drop)).await;
}

async fn check_lagging_replica(hop_count: u8, send_request: impl AsyncFnOnce(&Repository) -> Result<()>) {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    wait_for_all_voters(&replicas).await;
    // The last node cannot fetch objects while the test holds its permits.
    let (repositories, mut permits) = (&replicas[4].repositories, Vec::new());
    for node in &nodes[..4] {
        let take_permit = || {
            let permit = repositories.transfer.wait_for_fetch_permit(node.cluster.context.node_id);
            tokio::task::unconstrained(permit).now_or_never()
        };
        permits.extend(std::iter::from_fn(take_permit));
    }
    push_blob_to_ref(&replicas[0], RefName::from_trusted("refs/tags/large"), 2 * MAX_INLINE_PACK_SIZE)
        .await
        .unwrap();
    replicas[4].read_all_refs().await.map(drop).expect_err("the replica lacks the objects");
    wait_until("the replica lags", || replicas[4].is_lagging()).await;
    let repository = repositories.open_repository(replicas[4].get_name(), hop_count).await.unwrap();
    let result = send_request(&repository).await;
    assert!(matches!(&result, Err(Error::Elsewhere(nodes)) if !nodes.is_empty()), "result={result:?}");
}
