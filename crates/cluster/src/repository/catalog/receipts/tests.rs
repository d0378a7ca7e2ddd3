//! The states of a receipt that a client cannot reach on demand: interrupted and suspended attempts, a full name and the expiry.

use std::task::Poll;

use super::*;
use crate::retention::tests::set_row_ages;
use crate::tables::registers::catalog::CatalogEntry;
use crate::tables::registers::receipts::RECEIPT_RETENTION;
use crate::test_node::TestNode;
use crate::{PurgeScope, Repository};

fn build_request(key: &str) -> CatalogRequest {
    CatalogRequest {
        credential: Credential::for_node(),
        digest: Some(RequestDigest::from_bytes(key.as_bytes())),
        ignores_receipt_limit: false,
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
        let result = repositories.admit_attempt(request, name).await.unwrap();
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn purge_that_starts_again_after_an_effect_has_an_unknown_outcome() {
    let nodes = TestNode::start_cluster().await;
    let oldest = &TestNode::create_repository(&nodes).await[0];
    let (repositories, name, credential) = (&oldest.repositories, oldest.get_name(), Credential::for_node());
    for _ in 0..3 {
        repositories.delete_repository(credential, name).await.unwrap();
        repositories.create_repository(credential, name, build_settings(oldest)).await.unwrap();
    }
    let mut purge = Box::pin(repositories.purge_repositories(build_request("key"), name, PurgeScope::All));
    // Once the oldest repository is purged, the live one changes between all steps of the purge.
    let result = loop {
        if let Poll::Ready(result) = futures_util::poll!(&mut purge) {
            break result;
        }
        if repositories.read_root(oldest.get_id()).await.unwrap().value.is_permanently_deleted() {
            let edit_settings = |settings: &mut MutableSettings| settings.read_only ^= true;
            repositories.update_settings(credential, name, None, edit_settings).await.unwrap();
        }
    };
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "result={result:?}");
}

fn build_settings(repository: &Repository) -> RepositorySettings {
    let default_branch = repository.get_default_branch().clone();
    RepositorySettings { default_branch, object_format: repository.get_object_format() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receipts_of_a_name_block_no_admin_deletion_or_unkeyed_request() {
    let nodes = TestNode::start_cluster_with(async |mut config| {
        config.limits.max_refs_size = 8 << 20;
        crate::Cluster::start_node(config).await.unwrap()
    })
    .await;
    let repository = &TestNode::create_repository(&nodes).await[0];
    let (repositories, name) = (&repository.repositories, repository.get_name());
    let update_settings = async |request: CatalogRequest| {
        repositories.update_settings(request, name, None, |settings| settings.read_only ^= true).await
    };
    let first_result = update_settings(build_request("first")).await.unwrap();
    // Release 0.7.0 has let the receipts reach three quarters of `max_refs_size`.
    for index in 0..6 {
        let receipt = build_request(&index.to_string()).build_receipt(name).unwrap();
        assert!(repositories.swap_receipt(&receipt, None, Some(vec![0; 1 << 20].into())).await.unwrap());
    }
    let result = update_settings(build_request("second")).await;
    assert!(matches!(result, Err(Error::Overloaded(_))), "result={result:?}");
    let build_admin_request = |key| CatalogRequest { ignores_receipt_limit: true, ..build_request(key) };
    update_settings(build_admin_request("third")).await.unwrap();
    update_settings(Credential::for_node().into()).await.unwrap();
    assert_eq!(update_settings(build_request("first")).await.unwrap(), first_result);
    repositories.delete_repository(build_request("deletion"), name).await.unwrap();
    repositories
        .create_repository(build_admin_request("creation"), name, build_settings(repository))
        .await
        .unwrap();
    repositories.purge_repositories(build_admin_request("purge"), name, PurgeScope::All).await.unwrap();
}

/// Suspends an attempt after each of its steps, while a duplicate is rejected and the cause of that ends.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn suspended_rename_has_no_effect_after_the_rejection_of_a_duplicate() {
    let nodes = TestNode::start_cluster().await;
    let repository = &TestNode::create_repository(&nodes).await[0];
    let (repositories, credential, request) =
        (&repository.repositories, Credential::for_node(), build_request("key"));
    let mut rejection_count = 0;
    for step_count in 0.. {
        let [name, new_name, other_name] = ["old", "new", "other"]
            .map(|prefix| RepositoryName::parse_str(&format!("owner/{prefix}-{step_count}")).unwrap());
        repositories.create_repository(credential, &name, build_settings(repository)).await.unwrap();
        let mut attempt = Box::pin(repositories.rename_repository(request, &name, &new_name));
        let mut remaining_count = step_count;
        let early_result = std::future::poll_fn(|context| match attempt.as_mut().poll(context) {
            Poll::Ready(result) => Poll::Ready(Some(result)),
            Poll::Pending if remaining_count == 0 => Poll::Ready(None),
            Poll::Pending => {
                remaining_count -= 1;
                Poll::Pending
            }
        });
        if let Some(result) = early_result.await {
            result.unwrap();
            break;
        }
        let creation =
            repositories.create_repository(credential, &new_name, build_settings(repository)).await;
        let duplicate = repositories.rename_repository(request, &name, &new_name).await;
        assert_eq!(duplicate.is_err(), creation.is_ok(), "step_count={step_count}, duplicate={duplicate:?}");
        if creation.is_ok() {
            repositories.rename_repository(credential, &new_name, &other_name).await.unwrap();
            rejection_count += 1;
        }
        assert_eq!(attempt.await.is_err(), duplicate.is_err(), "step_count={step_count}");
        assert_eq!(
            repositories.find_repository(&name).await.is_ok(),
            duplicate.is_err(),
            "step_count={step_count}"
        );
    }
    assert!(rejection_count > 3, "rejection_count={rejection_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn result_replaces_the_proposal_of_an_interrupted_rejection() {
    let nodes = TestNode::start_cluster().await;
    let repository = &TestNode::create_repository(&nodes).await[0];
    let (repositories, name, request) =
        (&repository.repositories, repository.get_name(), build_request("key"));
    let receipt = request.build_receipt(name).unwrap();
    let propose_rejection = async |nonce| {
        let proposal = StoredRejection::Proposed { nonce }.encode_register();
        assert!(repositories.swap_receipt(&receipt, None, Some(proposal)).await.unwrap());
    };
    propose_rejection(1).await;
    repositories.delete_repository(request, name).await.unwrap();
    propose_rejection(2).await;
    repositories.undelete_repository(request.credential, name).await.unwrap();
    repositories.delete_repository(request, name).await.unwrap();
    repositories.find_repository(name).await.unwrap();
}
