use std::sync::Arc;

use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object, index_pack};
use refquorum_replication::{Ballot, Command, Message, TransactionId, UpdateRequest, Value, Vote};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectFormat, ObjectId, QUORUM_SIZE, RefName, RefTarget};

use crate::Repository;
use crate::replica_host::Event;
use crate::test_node::{TestNode, wait_until};

/// Stores a commit of one blob. With `is_damaged`, the last byte of the blob's stream is inverted.
fn insert_commit(replica: &Repository, is_damaged: bool) -> (ObjectId, Pin) {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    let mut add_object = |kind, data: &[u8]| {
        writer.add_object(kind, data);
        hash_object(ObjectFormat::Sha1, kind, data).unwrap()
    };
    let blob_oid = add_object(ObjectKind::Blob, b"duplicate");
    let tree_oid = add_object(ObjectKind::Tree, &[b"100644 file\0", blob_oid.as_bytes()].concat());
    let identity = "A <a@example.com> 1 +0000";
    let commit = format!("tree {tree_oid}\nauthor {identity}\ncommitter {identity}\n\nMessage\n");
    let commit_oid = add_object(ObjectKind::Commit, commit.as_bytes());
    let (mut data, transfer) = (writer.finish_pack().unwrap(), &replica.repositories.replicas.transfer);
    let reader = transfer.build_reader(&replica.handle.transfer);
    let mut pack = index_pack(PackData::Memory(data.clone().into()), &reader, &transfer.pack_limits).unwrap();
    if is_damaged {
        let entry = pack.manifest.entries.iter().find(|entry| entry.oid == blob_oid).unwrap();
        data[(entry.offset + entry.header.compressed_size - 1) as usize] ^= 0xff;
        pack.data = PackData::Memory(data.into());
    }
    (commit_oid, replica.handle.objects.insert_pack(pack).unwrap())
}

/// Only the first replica receives a push, by the result of `build_message`, and its coordinator sends nothing more.
/// The four others have its commit already, with undetected damage in the blob.
async fn check_relayed_push(build_message: impl FnOnce(NodeId, Vote) -> Message) {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (oid, _pin) = insert_commit(&replicas[0], false);
    let _pins: Vec<_> = replicas[1..].iter().map(|replica| insert_commit(replica, true)).collect();

    let Repository { repositories, handle, .. } = &replicas[0];
    let (context, name) = (&repositories.context, RefName::from_trusted("refs/heads/main"));
    let commands = vec![Command {
        name: name.clone(),
        expected: None,
        new: Some(Value::Object(RefTarget { oid, peeled: None })),
    }];
    let id = TransactionId { proposer: 1, counter: 1 };
    let request = UpdateRequest { commands, ..UpdateRequest::default() };
    let transaction = Arc::new(request.build_transaction(id, &handle.get_registers()));
    let epoch = context.membership.get_voting_group(handle.id.group).unwrap().epoch;
    let ballot = Ballot { epoch, round: context.ballot_clock.get_round() + 1, proposer: id.proposer };
    let message = build_message(context.node_id, Vote { ballot, transaction, accept_time: None });
    let event = Event::Message { sender: nodes[4].cluster.context.node_id, epoch, message, objects: None };
    repositories.replicas.submit_events(handle, [event]);

    wait_until("the push has committed", || handle.get_registers().get_value(name.as_str()).is_some()).await;
    let is_intact =
        |replica: &&Repository| replica.handle.objects.list_unreadable_roots(&[oid]).unwrap().is_empty();
    let intact_count = replicas.iter().filter(is_intact).count();
    assert!(intact_count >= QUORUM_SIZE, "the push has committed with intact_count={intact_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_coordinator_commits_only_with_three_intact_copies() {
    check_relayed_push(|_, vote| Message::Accept { vote, broadcast: false, is_relayed: false }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delegate_commits_only_with_three_intact_copies() {
    check_relayed_push(|delegate, vote| Message::Delegate { delegate, transaction: vote.transaction }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verifies_only_the_objects_that_no_have_reaches() {
    let nodes = TestNode::start_cluster().await;
    let replica = TestNode::create_repository(&nodes).await.remove(0);
    let (oid, _pin) = insert_commit(&replica, true);
    for (haves, expected) in [(&[oid][..], true), (&[], false)] {
        let actual =
            replica.repositories.replicas.verify_new_objects(&replica.handle, &[oid], haves).unwrap();
        assert_eq!(actual, expected, "haves={haves:?}");
        assert_eq!(replica.handle.objects.has_damaged_objects(), !expected, "haves={haves:?}");
    }
}
