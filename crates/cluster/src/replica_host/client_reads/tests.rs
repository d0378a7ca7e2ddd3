use futures_util::FutureExt;
use futures_util::future::join_all;
use refquorum_replication::ReadError;

use crate::Error;
use crate::admission::request_limit::{CONGESTED_LATENCY, MIN_LIMIT};
use crate::test_node::TestNode;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_only_the_first_read_of_a_reading_request_at_the_limit() {
    let nodes = TestNode::start_cluster().await;
    let (writer, cluster) = (TestNode::create_repository(&nodes[..1]).await.remove(0), &nodes[0].cluster);
    let open_reader = async || {
        let repository = cluster.repositories.open_repository(writer.get_name(), 0).await.unwrap();
        repository.require_read_admission();
        repository
    };
    let admitted_reader = open_reader().await;
    admitted_reader.read_all_refs().await.unwrap();
    assert!(!cluster.replicas.has_congested_reads());

    let limit = &cluster.replicas.client_reads.limit;
    let permits: Vec<_> = std::iter::from_fn(|| limit.try_acquire_permit()).collect();
    // A read bypasses the limit while a loaded machine makes the peers unresponsive.
    let mut errors = Vec::new();
    while errors.len() < 10 && !matches!(errors.last(), Some(Some(Error::Overloaded(_)))) {
        errors.push(open_reader().await.read_all_refs().await.err());
    }
    assert!(matches!(errors.last(), Some(Some(Error::Overloaded(_)))), "errors={errors:?}");
    assert!(cluster.replicas.has_congested_reads());
    admitted_reader.read_all_refs().await.unwrap();
    writer.read_all_refs().await.unwrap();
    drop(permits);
    open_reader().await.read_all_refs().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_the_blocked_reads_of_one_repository_once() {
    let nodes = TestNode::start_cluster().await;
    let (repository, replicas) =
        (TestNode::create_repository(&nodes[..1]).await.remove(0), &nodes[0].cluster.replicas);
    let start_read = |_| replicas.run_client_read(&repository.handle, std::future::pending());
    let mut reads = Box::pin(tokio::task::unconstrained(join_all((0..10 * MIN_LIMIT).map(start_read))));
    assert!((&mut reads).now_or_never().is_none());
    let limit = &replicas.client_reads.limit;
    let permits: Vec<_> = std::iter::from_fn(|| limit.try_acquire_permit()).collect();
    assert_eq!(permits.len(), MIN_LIMIT - 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_congestion_for_a_burst_only_once_a_read_has_been_slow() {
    let nodes = TestNode::start_cluster().await;
    let (repository, replicas) =
        (TestNode::create_repository(&nodes[..1]).await.remove(0), &nodes[0].cluster.replicas);
    let limit = &replicas.client_reads.limit;
    let _permits: Vec<_> = (1..MIN_LIMIT).map(|_| limit.try_acquire_permit().unwrap()).collect();
    assert!(replicas.run_client_read(&repository.handle, std::future::pending()).now_or_never().is_none());
    assert!(!replicas.has_congested_reads());

    // A read reports nothing while a loaded machine makes the peers unresponsive.
    for _ in 0..50 {
        let read = tokio::time::sleep(2 * CONGESTED_LATENCY).map(|()| Err(ReadError::NoQuorum));
        assert!(replicas.run_client_read(&repository.handle, read).await.is_ok());
        if replicas.has_congested_reads() {
            return;
        }
    }
    panic!("no slow read has reported a congestion");
}
