//! Races and local decisions of one node whose peers never answer.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_membership::{Continuity, State};
use refquorum_replication::{
    Ballot, Host, Message, Register, ReplacementCause, SeatCopy, Transaction, TransactionId, Value, Vote,
    Write,
};
use refquorum_storage::StateBatch;
use refquorum_transport::PeerHandler;
use refquorum_types::{
    Epoch, GroupId, NodeId, ObjectFormat, RefName, RepositoryId, RepositoryKey, RepositoryName,
};

use crate::Error;
use crate::cluster_view::witness::Witness;
use crate::encoding::encode_value;
use crate::node::peer::PeerEndpoint;
use crate::rpc::Rpc;
use crate::seat_copy::table_copy::ExportRows;
use crate::tables::history::entries::{HistoryEntry, build_key, encode_entry};
use crate::test_network::{PendingFailures, start_faulty_node};
use crate::test_node::TestNode;

const GROUP: GroupId = GroupId(0);
const REPOSITORY: RepositoryId = RepositoryId {
    group: GROUP,
    key: RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [1; 12] },
};

impl TestNode {
    async fn store_register(&self, repository: &RepositoryId, name: &str, data: Vec<u8>) {
        let transaction = TransactionId { proposer: 1, counter: 1 };
        let register = Register { version: 1, value: Some(Value::Data(data.into())), transaction };
        let copy =
            SeatCopy { registers: vec![(RefName::from_trusted(name), register)], ..SeatCopy::default() };
        let handle = self.cluster.replicas.open_replica(repository).await.unwrap();
        self.cluster.replicas.drive_replica(&handle, |replica| replica.import_seat_copies(&[copy])).unwrap();
        let storage = &self.cluster.context.storage;
        storage.wait_until_indexed(storage.get_last_position()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_of_a_group_waits_for_a_replica_that_is_loaded_meanwhile() {
    let node = TestNode::start_node().await;
    let cluster = &node.cluster;
    node.store_register(&REPOSITORY, "refs/heads/main", vec![1]).await;

    // A collection blocks the removal after the replicas have been unloaded.
    let ((start_sender, start_receiver), (end_sender, end_receiver)) = (mpsc::channel(), mpsc::channel());
    let (storage, remover) = (cluster.context.storage.clone(), cluster.clone());
    let collection = cluster.context.run_blocking(move || {
        storage.collect_garbage(&REPOSITORY, || {
            start_sender.send(()).unwrap();
            Ok(end_receiver.recv().unwrap())
        })
    });
    start_receiver.recv().unwrap();
    let removal = cluster.context.spawn_task(async move {
        let occupancy = remover.context.membership.view.load().state.occupancies.get(&GROUP).cloned();
        remover.membership.remove_group(GROUP, occupancy).await
    });
    while cluster.replicas.table.count_replicas() > 0 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let stale_handle = cluster.replicas.open_replica(&REPOSITORY).await.unwrap();
    assert_eq!(stale_handle.get_registers().count_registers(), 1);
    end_sender.send(Vec::new()).unwrap();
    collection.await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    drop(stale_handle);

    // A copy may start as soon as the removal returns, with or without an error.
    removal.await.ok();
    assert_eq!(
        cluster.replicas.open_replica(&REPOSITORY).await.unwrap().get_registers().count_registers(),
        0
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_sees_no_durable_position_beyond_the_witness() {
    let node = TestNode::start_node().await;
    // This syncs the log without a callback that advances the mark.
    node.store_register(&REPOSITORY, "refs/heads/main", vec![1]).await;
    let handle = node.cluster.replicas.open_replica(&REPOSITORY).await.unwrap();
    let position = handle.lock_replica().get_host_mut().get_durable_position();
    let mark = Witness::open_file(&node.cluster.context.config.witness_file, 0).unwrap().read_mark().unwrap();
    assert!(position <= mark.position, "position={position:?}, mark={mark:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vote_raises_the_mark_of_its_sender_before_the_next_heartbeat() {
    let (node, sender) = (TestNode::start_node().await, NodeId::from_name("b"));
    let membership = &node.cluster.context.membership;
    // The marks of this node substitute for those of the sender.
    let send_heartbeat = |mark| {
        let mut report = membership.build_report(sender);
        report.sender_mark = Some(mark);
        node.cluster.membership.handle_report(sender, report);
    };
    let old_mark = membership.marks.get_mark(0);
    send_heartbeat(old_mark);
    node.store_register(&REPOSITORY, "refs/heads/main", vec![1]).await;
    membership.advance_mark(node.cluster.context.storage.get_durable_position());
    let mut expected = membership.marks.get_mark(0);
    assert_ne!(expected, old_mark);
    expected.map_version = membership.get_map().unwrap().version;

    let message = Message::Commit { transaction: TransactionId { proposer: 1, counter: 1 } };
    let header = encode_value(&(
        REPOSITORY,
        Epoch(1),
        message,
        Some(expected.get_run_position()),
        0u64,
        None::<std::time::SystemTime>,
    ));
    PeerEndpoint(node.cluster.clone()).handle_frame(sender, header.into(), Bytes::new());
    send_heartbeat(old_mark);
    assert_eq!(membership.build_report(sender).receiver_mark, Some(expected));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proxies_a_cached_name_without_resolving_it_after_the_loss_of_the_seat() {
    let node = TestNode::start_node().await;
    let name = RepositoryName::parse_str("owner/name").unwrap();
    let catalog_id = RepositoryId { group: GROUP, key: RepositoryKey::CatalogEntry(name.clone()) };
    let entry = (&name, REPOSITORY, RefName::from_trusted("refs/heads/main"), None::<u64>);
    node.store_register(&catalog_id, "entry", encode_value(&entry)).await;
    node.cluster.repositories.open_repository(&name, 0).await.unwrap();

    // Resolving the name would fail with `NoQuorum`.
    let membership = &node.cluster.context.membership;
    membership.suspend_voting(membership.get_storage_id());
    let error = node.cluster.repositories.open_repository(&name, 0).await.err();
    assert!(matches!(error, Some(Error::Elsewhere(_))), "{error:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_mark_of_a_peer_ends_the_voting_before_its_next_frame() {
    let (node, sender) = (TestNode::start_node().await, NodeId::from_name("b"));
    let membership = &node.cluster.context.membership;
    let (mut report, mut mark) =
        (membership.build_report(sender), membership.marks.get_mark(membership.get_storage_id()));
    mark.position.0 += 1 << 30;
    report.receiver_mark = Some(mark);
    // The lock stands for a slow sync of the new storage id.
    let _guard = membership.update_lock.lock().await;
    assert!(membership.get_voting_group(GROUP).is_some());
    node.cluster.membership.handle_report(sender, report);
    assert_eq!(membership.get_voting_group(GROUP), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn votes_after_a_copy_only_once_its_index_lists_the_repositories() {
    let nodes = TestNode::start_cluster().await;
    let (driver, context) = (&nodes[0].cluster.membership, &nodes[0].cluster.context);
    let storage_id = context.membership.get_storage_id();
    context.membership.suspend_voting(storage_id);
    for node in &nodes[1..] {
        node.store_register(&REPOSITORY, "refs/heads/main", vec![1]).await;
    }
    let mut view_changes = context.membership.view_changes.subscribe();
    let mark = context.membership.marks.get_mark(storage_id);
    driver.update_state(move |state| state.handle_rollback(&mark, !storage_id)).await;
    view_changes.wait_for(|()| context.membership.get_voting_group(GROUP).is_some()).await.unwrap();
    assert!(context.storage.list_repositories(GROUP, None, 10).unwrap().contains(&REPOSITORY));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn votes_for_an_intact_repository_after_a_copy_with_failed_requests() {
    let failures = PendingFailures::default();
    let nodes =
        TestNode::start_cluster_with(async |config| start_faulty_node(config, failures.clone()).await).await;
    let (driver, context) = (&nodes[0].cluster.membership, &nodes[0].cluster.context);
    let storage_id = context.membership.get_storage_id();
    context.membership.suspend_voting(storage_id);
    for node in &nodes[1..] {
        node.store_register(&REPOSITORY, "refs/heads/main", vec![1]).await;
    }
    // The import of the batch fails, and then two imports of the repository alone.
    failures.lock().extend([ExportRows::PATH; 3]);
    let mut view_changes = context.membership.view_changes.subscribe();
    let mark = context.membership.marks.get_mark(storage_id);
    driver.update_state(move |state| state.handle_rollback(&mark, !storage_id)).await;
    view_changes.wait_for(|()| context.membership.get_voting_group(GROUP).is_some()).await.unwrap();
    assert_eq!((context.membership.count_missing_repositories(), failures.lock().len()), (0, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reversion_discards_the_votes_that_have_read_the_reverted_version() {
    let node = TestNode::start_node().await;
    let names = ["reverted", "kept"].map(RefName::from_trusted);
    let mut votes = Vec::new();
    for (name, counter) in names.iter().zip(2..) {
        node.store_register(&REPOSITORY, name.as_str(), Vec::new()).await;
        let transaction = Transaction {
            id: TransactionId { proposer: 1, counter },
            version: 2,
            writes: vec![Write { name: name.clone(), value: None }],
            read_set: vec![(name.clone(), 1)],
            removes_descendants: false,
            attached_oids: Vec::new(),
            actor: None,
        };
        votes.push(Vote {
            ballot: Ballot { epoch: Epoch::default(), round: 1, proposer: 1 },
            transaction: transaction.into(),
            accept_time: None,
        });
    }
    let handle = node.cluster.replicas.open_replica(&REPOSITORY).await.unwrap();
    let copy = node.cluster.replicas.drive_replica(&handle, |replica| {
        replica.import_seat_copies(&[SeatCopy { votes: votes.clone(), ..SeatCopy::default() }]).unwrap();
        replica.revert_registers(vec![(names[0].clone(), None)], &[]);
        replica.export_seat_copy()
    });
    assert_eq!((copy.registers.len(), &copy.votes[..]), (1, &votes[1..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_the_history_of_equal_replicas_into_the_data_of_an_earlier_release() {
    let (nodes, name) = (TestNode::start_cluster().await, RefName::from_trusted("refs/heads/main"));
    let (driver, context) = (&nodes[0].cluster.membership, &nodes[0].cluster.context);
    for node in &nodes {
        node.store_register(&REPOSITORY, name.as_str(), vec![1]).await;
    }
    for node in &nodes[1..] {
        let (storage, mut batch) = (&node.cluster.context.storage, StateBatch::new());
        let entry = HistoryEntry::new(0, None, ReplacementCause::Missed, context.get_system_time());
        batch.put_key(&build_key(&name, 0), &encode_entry(&entry, context.get_running_time()));
        storage.wait_until_indexed(storage.append_batch(&REPOSITORY, batch)).await;
    }
    let (node_id, storage_id) = (context.node_id, !context.membership.get_storage_id());
    let start_after_upgrade = move |state: &mut State| {
        state.occupancies.values_mut().for_each(|own| own.seat_index = None);
        state.handle_start(node_id, Continuity::Unverified, storage_id);
    };
    driver.update_state(start_after_upgrade).await;
    let mut view_changes = context.membership.view_changes.subscribe();
    view_changes.wait_for(|()| context.membership.get_voting_group(GROUP).is_some()).await.unwrap();
    assert!(context.storage.get_state(&REPOSITORY, &build_key(&name, 0)).unwrap().is_some());
}
