use std::time::Duration;

use refquorum_replication::Value;
use refquorum_types::RepositoryName;

use super::*;
use crate::NodeCommand;
use crate::tables::registers::LOCK_NAME;
use crate::test_node::TestNode;

fn build_creation(repository: &ConfirmedRepository, name: &str) -> GuardedRequest {
    let (name, new) = (RefName::from_trusted(name), Some(Value::Data("value".into())));
    repository.take_snapshot().unwrap().build_request(vec![Command { name, expected: None, new }])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_nothing_without_the_authorization() {
    let nodes = TestNode::start_cluster().await;
    let credential = TestNode::issue_credential(&nodes);
    let repository = TestNode::create_repository(&nodes).await[0].confirm_write(credential).await.unwrap();
    let submit_creation = async |name| {
        repository
            .submit_request(build_creation(&repository, name), Some(repository.build_authorization()))
            .await
    };
    assert_eq!(submit_creation("refs/.first").await, UpdateOutcome::Committed);
    nodes[1].revoke_credential(credential).await;
    assert_eq!(submit_creation("refs/.second").await, UpdateOutcome::Superseded);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_no_later_step_of_a_request_after_the_revocation() {
    let nodes = TestNode::start_cluster().await;
    let (cluster, credential) = (&nodes[0].cluster, TestNode::issue_credential(&nodes));
    let repository = TestNode::create_repository(&nodes).await[0].confirm_write(credential).await.unwrap();
    nodes[1].revoke_credential(credential).await;
    let results = [
        repository.confirm_write(credential).await.map(drop),
        repository.collect_garbage(Some(Duration::ZERO)).await.map(drop),
        cluster.repositories.delete_repository(credential, repository.get_name()).await,
        cluster.membership.change_node(credential, "e", NodeCommand::Replace).await.map(drop),
    ];
    assert!(results.iter().all(|result| matches!(result, Err(Error::RevokedToken))), "results={results:?}");
    cluster.repositories.find_repository(repository.get_name()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rejects_a_write_of_any_register_after_a_rename() {
    let (nodes, credential) = (TestNode::start_cluster().await, Credential::for_node());
    let repository = TestNode::create_repository(&nodes).await[0].confirm_write(credential).await.unwrap();
    let requests = ["refs/.inside", "outside"].map(|name| (name, build_creation(&repository, name)));
    let new_name = RepositoryName::parse_str("owner/new").unwrap();
    repository.repositories.rename_repository(credential, repository.get_name(), &new_name).await.unwrap();
    for (name, request) in requests {
        let outcome = repository.propose_update(request).await.unwrap();
        assert!(matches!(outcome, UpdateOutcome::Rejected(_)), "name={name}, outcome={outcome:?}");
    }
    assert!(matches!(repository.take_snapshot(), Err(Error::Moved)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_a_write_outside_the_refs_after_a_change_of_the_lock() {
    let (nodes, credential) = (TestNode::start_cluster().await, Credential::for_node());
    let repository = TestNode::create_repository(&nodes).await[0].confirm_write(credential).await.unwrap();
    for (name, request) in
        [LOCK_NAME.as_str(), "outside"].map(|name| (name, build_creation(&repository, name)))
    {
        assert_eq!(
            repository.propose_update(request).await.unwrap(),
            UpdateOutcome::Committed,
            "name={name}"
        );
    }
}
