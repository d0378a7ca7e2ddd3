use std::sync::Arc;

use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object, index_pack};
use refquorum_replication::{Ballot, Command, Message, TransactionId, UpdateRequest, Value, Vote};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectFormat, ObjectId, QUORUM_SIZE, RefName, RefTarget};

use crate::replica_host::Event;
use crate::test_node::{TestNode, wait_until};
use crate::{RefUpdate, Repository};

/// Stores a commit of one blob, and returns the commit, tree and blob. With `is_damaged`, the last byte of the blob's stream is inverted.
fn insert_commit(replica: &Repository, is_damaged: bool) -> ([ObjectId; 3], Pin) {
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
    ([commit_oid, tree_oid, blob_oid], replica.handle.objects.insert_pack(pack).unwrap())
}

/// Only the first replica receives a push, by the result of `build_message`, and its coordinator sends nothing more.
/// The four others have its commit already, with undetected damage in the blob. With `is_reachable`, the default branch
/// points to that commit.
async fn check_relayed_push(is_reachable: bool, build_message: impl FnOnce(NodeId, Vote) -> Message) {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (oids @ [oid, ..], _pin) = insert_commit(&replicas[0], false);
    let _pins: Vec<_> = replicas[1..].iter().map(|replica| insert_commit(replica, true)).collect();
    if is_reachable {
        let update =
            RefUpdate { name: RefName::from_trusted("refs/heads/main"), old_oid: None, new_oid: Some(oid) };
        let writer = TestNode::build_writer();
        assert_eq!(replicas[0].update_refs(&writer, &[update], true, None).await.unwrap(), [Ok(())]);
    }

    let Repository { repositories, handle, .. } = &replicas[0];
    let (context, name) = (&repositories.context, RefName::from_trusted("refs/heads/side"));
    let commands = vec![Command {
        name: name.clone(),
        expected: None,
        new: Some(Value::Object(RefTarget { oid, peeled: None })),
    }];
    let id = TransactionId { proposer: 1, counter: 1 };
    let request = UpdateRequest { commands, attached_oids: oids.into(), ..UpdateRequest::default() };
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
    for is_reachable in [false, true] {
        check_relayed_push(is_reachable, |_, vote| Message::Accept {
            vote,
            broadcast: false,
            is_relayed: false,
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delegate_commits_only_with_three_intact_copies() {
    for is_reachable in [false, true] {
        check_relayed_push(is_reachable, |delegate, vote| Message::Delegate {
            delegate,
            transaction: vote.transaction,
        })
        .await;
    }
}
