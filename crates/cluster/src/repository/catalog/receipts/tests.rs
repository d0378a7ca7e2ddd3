//! The states of a receipt that a client cannot reach on demand: an interrupted rename, and the expiry.

use super::*;
use crate::Repository;
use crate::retention::tests::set_row_ages;
use crate::tables::registers::catalog::CatalogEntry;
use crate::tables::registers::receipts::RECEIPT_RETENTION;
use crate::test_node::TestNode;

fn build_request(key: &str) -> CatalogRequest {
    CatalogRequest {
        credential: Credential::for_node(),
        digest: Some(RequestDigest::from_bytes(key.as_bytes())),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn next_owner_of_a_name_publishes_the_receipt_of_an_interrupted_rename() {
    let nodes = TestNode::start_cluster().await;
    let repository = &TestNode::create_repository(&nodes).await[0];
    let (repositories, name, request) =
        (&repository.repositories, repository.get_name(), build_request("key"));
    let (new_name, credential) = (RepositoryName::parse_str("owner/new").unwrap(), request.credential);
    let resolution = repositories.resolve_valid_name(name).await.unwrap();
    let mut record = RootRecord { receipt: request.build_receipt(name), ..resolution.build_record() };
    (record.entry.name, record.entry.rename_nonce) = (new_name.clone(), Some(1));
    let (settings, _) = CatalogResult::from_record(&record).into_settings();
    assert!(repositories.assign_name(credential, None, &resolution.root, record).await.unwrap());

    repositories.create_repository(credential, name, settings).await.unwrap();
    repositories.rename_repository(request, name, &new_name).await.unwrap();
    assert_ne!(repositories.find_repository(name).await.unwrap(), *repository.get_id());
    assert_eq!(repositories.find_repository(&new_name).await.unwrap(), *repository.get_id());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_a_receipt_once_three_replicas_have_observed_its_age() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (repositories, name, request) =
        (&replicas[0].repositories, replicas[0].get_name(), build_request("key"));
    repositories.delete_repository(request, name).await.unwrap();
    repositories.undelete_repository(request.credential, name).await.unwrap();
    let catalog_id = repositories.get_catalog_id(name).unwrap();
    for (replica_count, expected) in [(2, true), (3, false)] {
        set_repository_ages(&replicas[..replica_count], &catalog_id).await;
        let sweep = SweepReceipts { catalog_id: catalog_id.clone(), digest: RequestDigest::from_bytes(b"") };
        sweep.execute(repositories, repositories.context.node_id).await.unwrap();
        let result = repositories.find_result(request, name).await.unwrap();
        assert_eq!(result.is_some(), expected, "replica_count={replica_count}");
    }
}

/// Makes the receipts in `catalog_id` as old as their retention on the nodes of `replicas`.
async fn set_repository_ages(replicas: &[Repository], catalog_id: &RepositoryId) {
    let mut catalog_replicas = Vec::new();
    for replica in replicas {
        let handle = replica.repositories.replicas.open_replica(catalog_id).await.unwrap();
        let entry = Arc::new(CatalogEntry { repository: catalog_id.clone(), ..(*replica.entry).clone() });
        catalog_replicas.push(Repository { handle, entry, ..replica.clone() });
    }
    set_row_ages(&catalog_replicas, RECEIPT_RETENTION).await;
}
