//! Expires and truncates entries whose ages and dates the tests set.

use std::time::Duration;

use refquorum_storage::StateBatch;
use refquorum_types::{Epoch, ObjectId, RefName};

use crate::retention::tests::{set_row_ages, wait_for_all_voters};
use crate::tables::Row;
use crate::tables::history::entries::{HistoryEntry, decode_entry, encode_entry};
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::version_horizon::{MAX_HORIZON_SIZE, VERSION_HORIZON_NAME};
use crate::test_node::{TestNode, push_blob_to_ref, wait_until};
use crate::{Error, RefUpdate, Repository, Result};

const HOUR: Duration = Duration::from_hours(1);

fn read_rows(replica: &Repository) -> Vec<Row> {
    replica
        .repositories
        .context
        .storage
        .scan_state(replica.get_id(), HISTORY_PREFIX, None, usize::MAX)
        .unwrap()
}

/// Stores `rows` with age 0, after `edit_entry`.
async fn write_rows(replica: &Repository, rows: &[Row], edit_entry: impl Fn(&mut HistoryEntry)) {
    let (context, mut batch) = (&replica.repositories.context, StateBatch::new());
    for (key, value) in rows {
        let mut entry = decode_entry(key, value).unwrap();
        edit_entry(&mut entry);
        batch.put_key(key, &encode_entry(&entry, context.get_running_time()));
    }
    context.storage.wait_until_indexed(context.storage.append_batch(replica.get_id(), batch)).await;
}

async fn update_refs(
    replica: &Repository,
    names: &[RefName],
    old_oid: Option<ObjectId>,
    new_oid: Option<ObjectId>,
) {
    let updates: Vec<_> =
        names.iter().map(|name| RefUpdate { name: name.clone(), old_oid, new_oid }).collect();
    assert!(
        replica
            .update_refs(&TestNode::build_writer(), &updates, true, None)
            .await
            .unwrap()
            .iter()
            .all(Result::is_ok)
    );
}

/// Creates and deletes `ref_count` tags of one blob. Each replica then has two entries for each.
async fn create_history(ref_count: usize) -> (Vec<TestNode>, Vec<Repository>, Vec<RefName>) {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    wait_for_all_voters(&replicas).await;
    let names: Vec<_> =
        (0..ref_count).map(|index| RefName::from_trusted(&format!("refs/tags/{index:040}"))).collect();
    let oid = Some(push_blob_to_ref(&replicas[0], names[0].clone(), 10).await.unwrap());
    update_refs(&replicas[0], &names[1..], None, oid).await;
    update_refs(&replicas[0], &names, oid, None).await;
    wait_until("the entries are indexed", || read_rows(&replicas[0]).len() == 2 * ref_count).await;
    for replica in &replicas {
        let get_version =
            |replica: &Repository| replica.handle.get_registers().get_version(names[0].as_str());
        wait_until("the replica has caught up", || get_version(replica) == get_version(&replicas[0])).await;
        write_rows(replica, &read_rows(&replicas[0]), |_| {}).await;
    }
    (nodes, replicas, names)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expires_an_entry_once_three_replicas_have_observed_the_retention() {
    let (nodes, replicas, _) = create_history(1).await;
    for (replica_count, expected) in [(2, 0), (3, 1)] {
        set_row_ages(&replicas[..replica_count], nodes[0].cluster.context.config.retention).await;
        assert_eq!(
            TestNode::collect_garbage(&replicas[0], None).await.unwrap(),
            expected,
            "replica_count={replica_count}"
        );
    }
    set_row_ages(&replicas, nodes[0].cluster.context.config.retention).await;
    for replica in &replicas[1..] {
        assert_eq!(TestNode::collect_garbage(replica, None).await.unwrap(), 1);
        assert_eq!(read_rows(replica), []);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_truncation_until_the_age_of_an_old_entry_is_proven() {
    let (nodes, replicas, _) = create_history(1).await;
    let max_retention = nodes[0].cluster.context.config.retention;
    for replica in &replicas {
        let set_date =
            |entry: &mut HistoryEntry| entry.transaction_time = Some(entry.time - 3 * max_retention);
        write_rows(replica, &read_rows(replica), set_date).await;
    }
    set_row_ages(&replicas[..2], 3 * max_retention).await;
    for retention in [HOUR, 2 * max_retention] {
        let result = TestNode::collect_garbage(&replicas[0], Some(retention)).await;
        assert!(
            matches!(&result, Err(Error::NoQuorum(cause)) if cause.contains("refs/tags/")),
            "result={result:?}"
        );
        assert_eq!(TestNode::collect_garbage(&replicas[0], None).await.unwrap(), 0);
    }
    set_row_ages(&replicas[..3], HOUR).await;
    // This replica has observed no age, and four others still have the entries.
    assert_eq!(TestNode::collect_garbage(&replicas[4], Some(HOUR)).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn truncates_more_refs_than_the_register_holds() {
    let (_nodes, replicas, names) = create_history(1200).await;
    let backup = read_rows(&replicas[4]);
    set_row_ages(&replicas[..3], HOUR).await;
    assert_eq!(TestNode::collect_garbage(&replicas[4], Some(HOUR)).await.unwrap(), 1);
    let registers = replicas[4].handle.get_registers();
    assert!(registers.get_value(VERSION_HORIZON_NAME).unwrap().get_data().unwrap().len() <= MAX_HORIZON_SIZE);

    write_rows(&replicas[4], &backup, |_| {}).await;
    assert_eq!(replicas[4].list_history(&names[0], None, 10).await.unwrap().changes, []);
    TestNode::collect_garbage(&replicas[4], None).await.unwrap();
    assert_eq!(read_rows(&replicas[4]).len(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_an_entry_that_repeats_a_truncated_version_after_a_recovery() {
    let (_nodes, replicas, names) = create_history(1).await;
    let rows = read_rows(&replicas[0]);
    set_row_ages(&replicas, HOUR).await;
    TestNode::collect_garbage(&replicas[0], Some(HOUR)).await.unwrap();
    for (recovery_epoch, expected) in [(None, 0), (Some(Epoch(9)), 2)] {
        for replica in &replicas {
            write_rows(replica, &rows, |entry| entry.recovery_epoch = recovery_epoch).await;
        }
        assert_eq!(replicas[0].list_history(&names[0], None, 10).await.unwrap().changes.len(), expected);
    }
}
