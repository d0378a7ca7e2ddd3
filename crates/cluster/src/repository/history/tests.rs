//! Orders a truncation with a transaction whose Accept is delayed or misdated.

use std::sync::Arc;
use std::time::Duration;

use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_replication::{
    Ballot, Command, Host, Message, TransactionId, UpdateOutcome, UpdateRequest, Vote,
};
use refquorum_types::{ObjectFormat, ObjectId, RefName, RepositoryName};

use super::erased_values::{hash_value, list_erased_values};
use crate::replica_host::Event;
use crate::retention::tests::wait_for_all_voters;
use crate::tables::history::erasure_candidates::{ErasureStart, list_newest_candidates};
use crate::test_node::{TestNode, wait_until};
use crate::{Credential, RefUpdate, Repository, RepositorySettings};

/// Returns the nodes, their replicas of a new repository, and the name and the oid of its one tag.
async fn create_tag() -> (Vec<TestNode>, Vec<Repository>, RefName, Option<ObjectId>) {
    let (nodes, repository_name) =
        (TestNode::start_cluster().await, RepositoryName::parse_str("a/b").unwrap());
    let (name, object_format) = (RefName::from_trusted("refs/tags/a"), ObjectFormat::Sha1);
    let settings =
        RepositorySettings { default_branch: RefName::from_trusted("refs/heads/main"), object_format };
    nodes[0]
        .cluster
        .repositories
        .create_repository(Credential::for_node(), &repository_name, settings)
        .await
        .unwrap();
    let mut replicas = Vec::new();
    for node in &nodes {
        replicas.push(node.cluster.repositories.open_repository(&repository_name, 0).await.unwrap());
    }
    let (repository, mut writer) = (&replicas[0], PackWriter::new(object_format));
    writer.add_object(ObjectKind::Blob, b"");
    let oid = hash_object(object_format, ObjectKind::Blob, b"").ok();
    let creation = RefUpdate { name: name.clone(), old_oid: None, new_oid: oid };
    let pack = PackData::Memory(writer.finish_pack().unwrap().into());
    assert_eq!(
        repository.update_refs(&TestNode::build_writer(), &[creation], true, Some(pack)).await.unwrap(),
        [Ok(())]
    );
    (nodes, replicas, name, oid)
}

/// Returns the Accept of a deletion of `name` that `repository` would send now.
fn build_deletion(repository: &Repository, name: &RefName) -> Vote {
    let (context, registers) = (&repository.repositories.context, repository.handle.get_registers());
    let expected = registers.get_value(name.as_str()).cloned();
    let commands = vec![Command { name: name.clone(), expected, new: None }];
    let id = TransactionId { proposer: 1, counter: 1 };
    let deletion = UpdateRequest { commands, ..UpdateRequest::default() }.build_transaction(id, &registers);
    let epoch = context.membership.get_voting_group(repository.get_id().group).unwrap().epoch;
    let ballot = Ballot { epoch, round: context.ballot_clock.get_round() + 1, proposer: id.proposer };
    let truncation_count = repository.handle.truncation_count.get_count();
    let accept_time = repository.handle.lock_replica().get_host_mut().get_accept_time(truncation_count, None);
    Vote { ballot, transaction: Arc::new(deletion), accept_time }
}

/// Delivers the Accept of `vote` from the first of `replicas` to all.
fn deliver_accept(replicas: &[Repository], vote: &Vote) {
    let (sender, epoch) = (replicas[0].repositories.context.node_id, vote.ballot.epoch);
    for replica in replicas {
        let message = Message::Accept { vote: vote.clone(), broadcast: true, is_relayed: false };
        let event = Event::Message { sender, epoch, message, objects: None };
        replica.repositories.replicas.submit_events(&replica.handle, [event]);
    }
}

async fn assert_history(
    replicas: &[Repository],
    name: &RefName,
    expected: &[(Option<ObjectId>, Option<ObjectId>)],
) {
    for replica in replicas {
        let changes = replica.list_history(name, None, 10).await.unwrap().changes;
        let actual: Vec<_> = changes.iter().map(|change| (change.old_oid, change.new_oid)).collect();
        assert_eq!(actual, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_an_update_that_was_built_before_a_truncation() {
    let (_nodes, replicas, name, oid) = create_tag().await;
    let vote = build_deletion(&replicas[0], &name);
    TestNode::collect_garbage(&replicas[0], Some(Duration::ZERO)).await.unwrap();
    // The delayed Accept arrives, and its coordinator then makes another attempt.
    deliver_accept(&replicas, &vote);
    let deletion = RefUpdate { name: name.clone(), old_oid: oid, new_oid: None };
    replicas[0].update_refs(&TestNode::build_writer(), &[deletion], true, None).await.unwrap();
    assert_history(&replicas, &name, &[(oid, None)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn truncates_a_change_that_is_dated_after_the_truncation() {
    let (_nodes, replicas, name, _) = create_tag().await;
    let mut vote = build_deletion(&replicas[0], &name);
    vote.accept_time.as_mut().unwrap().unix_time += Duration::from_hours(1);
    deliver_accept(&replicas, &vote);
    wait_until("the tag is deleted", || replicas[0].get_local_refs().get_ref(name.as_str()).is_none()).await;
    TestNode::collect_garbage(&replicas[0], Some(Duration::ZERO)).await.unwrap();
    assert_history(&replicas, &name, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn truncates_an_entry_whose_count_exceeds_that_of_the_register() {
    let (_nodes, replicas, name, _) = create_tag().await;
    let mut vote = build_deletion(&replicas[0], &name);
    // A recovery has lost three truncations of epoch 0, and no replica has their count in memory.
    vote.accept_time.as_mut().unwrap().truncation_count = 3;
    deliver_accept(&replicas, &vote);
    wait_until("the tag is deleted", || replicas[0].get_local_refs().get_ref(name.as_str()).is_none()).await;
    TestNode::collect_garbage(&replicas[0], Some(Duration::ZERO)).await.unwrap();
    assert_history(&replicas, &name, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prepares_a_new_ballot_after_a_peer_reports_a_truncation() {
    // The creation leaves the first replica a held ballot for the tag.
    let (_nodes, replicas, name, oid) = create_tag().await;
    let (handle, names) = (&replicas[0].handle, [name.clone()]);
    let expected = handle.get_registers().get_value(name.as_str()).cloned();
    let commands = vec![Command { name: name.clone(), expected, new: None }];
    let (sender, outcome) = tokio::sync::oneshot::channel();
    handle.truncation_count.raise_count(1);
    let voted_values = replicas[0].repositories.replicas.call_replica(handle, 0, move |replica| {
        replica.start_update(UpdateRequest { commands, ..UpdateRequest::default() }, sender);
        replica.list_voted_values(&names)
    });
    // Without a Prepare, a vote with the new count could be for a value that the truncation has removed.
    assert_eq!(voted_values.await, []);
    assert_eq!(outcome.await.unwrap(), UpdateOutcome::Committed);
    assert_history(&replicas, &name, &[(oid, None), (None, oid)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_an_erased_value_that_no_voter_has_stored_as_a_candidate() {
    let (_nodes, replicas, name, oid) = create_tag().await;
    wait_for_all_voters(&replicas).await;
    let (repository, repositories) = (&replicas[0], &replicas[0].repositories);
    let version = repository.handle.get_registers().get_version(name.as_str());
    let deletion = RefUpdate { name: name.clone(), old_oid: oid, new_oid: None };
    repository.update_refs(&TestNode::build_writer(), &[deletion], true, None).await.unwrap();
    let confirmed = repository.confirm_local_write(Credential::for_node()).await.unwrap();
    let storage = &repositories.context.storage;
    storage.wait_until_indexed(storage.get_last_position()).await;
    let start = ErasureStart { erasure_count: 0, recovery_epoch: None };
    let candidates = list_newest_candidates(storage, repository.get_id(), start).unwrap();

    confirmed.truncate_history(Some(Duration::ZERO), true).await.unwrap();
    repositories.collector.erase_garbage(vec![repository.get_id().clone()], None).await.unwrap();
    confirmed.record_erased_values(candidates).await.unwrap();
    let values = list_erased_values(&repository.handle.get_registers().clone()).unwrap();
    assert_eq!(
        Vec::from_iter(values.iter().map(|value| value.hash)),
        [hash_value(&name, version, oid.unwrap())]
    );
}
