//! Resolves a divergence that only the history entries of version 0.1.0 show.

use std::time::{Duration, SystemTime};

use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_replication::{Register, TransactionId};
use refquorum_storage::StateBatch;
use refquorum_types::{ObjectFormat, ObjectId, RepositoryName};

use super::*;
use crate::encoding::encode_value;
use crate::tables::history::entries::build_key_prefix;
use crate::tables::keys::HISTORY_PREFIX;
use crate::test_node::{TestNode, wait_until};
use crate::{Credential, RefUpdate, Repository, RepositorySettings};

/// A tag, its new version, its old and new value, and the microseconds since the first change. Value 0 is absent.
type Change = (&'static str, u64, u8, u8, u64);

const COMMON_CHANGES: [Change; 4] =
    [("main", 1, 0, 1, 0), ("other", 1, 0, 1, 5), ("related", 1, 0, 1, 10), ("topic", 1, 0, 1, 15)];
/// One transaction writes `main`, `related` and `topic`. Further ones write `other` and `topic/next`.
const DISCARDED_CHANGES: [Change; 6] = [
    ("main", 2, 1, 2, 10_000),
    ("related", 2, 1, 2, 10_005),
    ("topic", 2, 1, 0, 10_010),
    ("other", 2, 1, 2, 12_000),
    ("topic/next", 3, 0, 1, 14_000),
    ("main", 3, 2, 4, 90_000),
];
const KEPT_CHANGES: [Change; 6] = [
    ("main", 2, 1, 3, 50_000),
    ("main", 3, 3, 4, 60_000),
    ("other", 2, 1, 2, 90_000),
    ("related", 2, 1, 2, 90_005),
    ("topic", 2, 1, 0, 90_010),
    ("topic/next", 3, 0, 1, 90_015),
];

fn build_name(tag: &str) -> RefName {
    RefName::from_trusted(&format!("refs/tags/{tag}"))
}

fn compute_oid(value: u8) -> Option<ObjectId> {
    (value > 0).then(|| hash_object(ObjectFormat::Sha1, ObjectKind::Blob, &[value]).unwrap())
}

async fn push_values(repository: &Repository, updates: &[(&str, u8, u8)]) {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    let values: BTreeSet<_> = updates.iter().map(|update| update.2).filter(|value| *value > 0).collect();
    values.into_iter().for_each(|value| _ = writer.add_object(ObjectKind::Blob, &[value]));
    let build_update = |&(tag, old, new): &(&str, u8, u8)| RefUpdate {
        name: build_name(tag),
        old_oid: compute_oid(old),
        new_oid: compute_oid(new),
    };
    let updates: Vec<_> = updates.iter().map(build_update).collect();
    let pack = PackData::Memory(writer.finish_pack().unwrap().into());
    assert!(
        repository
            .update_refs(&TestNode::build_writer(), &updates, true, Some(pack))
            .await
            .unwrap()
            .iter()
            .all(Result::is_ok)
    );
}

/// Returns five replicas with the merged registers. The first two have the history of the discarded side.
async fn create_replicas() -> (Vec<TestNode>, Vec<Repository>) {
    let (nodes, name) = (TestNode::start_cluster().await, RepositoryName::parse_str("a/b").unwrap());
    let default_branch = RefName::from_trusted("refs/heads/main");
    let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
    nodes[0].cluster.repositories.create_repository(Credential::for_node(), &name, settings).await.unwrap();
    let mut replicas = Vec::new();
    for node in &nodes {
        replicas.push(node.cluster.repositories.open_repository(&name, 2).await.unwrap());
    }
    for updates in [
        &COMMON_CHANGES.map(|(tag, _, old, new, _)| (tag, old, new))[..],
        &[("main", 1, 2), ("related", 1, 2), ("topic", 1, 0)],
        &[("other", 1, 2)],
        &[("topic/next", 0, 1)],
        &[("main", 2, 4)],
    ] {
        push_values(&replicas[0], updates).await;
        for replica in &replicas {
            replica.read_all_refs().await.unwrap();
        }
    }
    let (start_time, base_version) = (SystemTime::now(), get_base_version(&replicas[0]));
    for (index, node) in nodes.iter().enumerate() {
        let (storage, id, mut batch) =
            (&node.cluster.context.storage, replicas[0].get_id(), StateBatch::new());
        storage.wait_until_indexed(storage.get_last_position()).await;
        let entries = storage.scan_state(id, HISTORY_PREFIX, None, usize::MAX).unwrap();
        entries.iter().for_each(|(key, _)| batch.delete_key(key));
        let changes = if index < 2 { DISCARDED_CHANGES } else { KEPT_CHANGES };
        for (tag, version, old, new, microseconds) in COMMON_CHANGES.into_iter().chain(changes) {
            let key = [&build_key_prefix(&build_name(tag))[..], &(!(base_version + version)).to_be_bytes()]
                .concat();
            let time = start_time + Duration::from_micros(microseconds);
            batch.put_key(&key, &encode_value(&(compute_oid(old), compute_oid(new), time)));
        }
        storage.wait_until_indexed(storage.append_batch(id, batch)).await;
    }
    (nodes, replicas)
}

fn get_base_version(replica: &Repository) -> u64 {
    replica.get_local_refs().0.get_version("refs")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_the_changes_of_both_sides_and_joins_none_across_them() {
    let (_nodes, replicas) = create_replicas().await;
    for limit in [1, 2, 10] {
        let (mut actual, mut cursor) = (Vec::new(), None);
        while actual.is_empty() || cursor.is_some() {
            let page = replicas[0].list_history(&build_name("main"), cursor, limit).await.unwrap();
            actual.extend(page.changes.iter().map(|change| (change.old_oid, change.new_oid)));
            cursor = page.next_cursor;
        }
        let expected =
            [(3, 4), (1, 3), (1, 2), (0, 1)].map(|(old, new)| (compute_oid(old), compute_oid(new)));
        assert_eq!(actual, expected, "limit={limit}");
    }
}

/// Resolves the divergence with the values of the node at `index`.
async fn resolve_divergence(nodes: &[TestNode], replicas: &[Repository], index: usize) -> ResolutionReport {
    let (service, id) = (&nodes[index].cluster.divergences, replicas[index].get_id());
    let (version, transactions) =
        (get_base_version(&replicas[index]) + 2, [TransactionId { proposer: 0, counter: 0 }; 2]);
    let divergence = Divergence { name: build_name("main"), version, transactions };
    ExportDiverged(id.clone(), divergence).execute(service, service.get_context().node_id).await.unwrap();
    wait_until("the divergence is indexed and four peers respond", || {
        !list_diverged_repositories(&service.get_context().storage).unwrap().is_empty()
            && service.get_context().list_responsive_replicas(id.group).len() == 4
    })
    .await;

    service
        .resolve_divergence(
            Credential::for_node(),
            format_id(id),
            &service.get_context().config.name,
            true,
            Some(RelatedRefsAction::Revert),
        )
        .await
        .unwrap()
}

/// The kept node has merged the value of the other side, or both sides have reached one value.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reverts_no_ref_unless_the_side_of_the_kept_node_leads_to_the_resolved_value() {
    let (nodes, replicas) = create_replicas().await;
    let report = resolve_divergence(&nodes, &replicas, 0).await;
    assert_eq!(
        (report.reverted_refs, report.ambiguous_refs),
        (vec![], ["related", "topic"].map(build_name).into())
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reverts_only_the_other_refs_of_a_replaced_push_and_reports_a_name_conflict() {
    let (nodes, replicas) = create_replicas().await;
    let report = resolve_divergence(&nodes, &replicas, 4).await;
    assert_eq!(
        (report.reverted_refs, report.unreverted_refs, report.conflicting_refs),
        (vec![build_name("related")], vec![], vec![build_name("topic")])
    );
    let refs = replicas[4].read_all_refs().await.unwrap();
    for (tag, value) in [("main", 4), ("other", 2), ("related", 1), ("topic", 0), ("topic/next", 1)] {
        assert_eq!(
            refs.get_ref(build_name(tag).as_str()).map(|target| target.oid),
            compute_oid(value),
            "tag={tag}"
        );
    }
}

async fn delete_history(node: &TestNode, repository: &RepositoryId) {
    let (storage, mut batch) = (&node.cluster.context.storage, StateBatch::new());
    storage.wait_until_indexed(storage.get_last_position()).await;
    let entries = storage.scan_state(repository, HISTORY_PREFIX, None, usize::MAX).unwrap();
    entries.iter().for_each(|(key, _)| batch.delete_key(key));
    storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resolution_corrects_the_history_of_the_discarded_side() {
    let (nodes, replicas) = create_replicas().await;
    push_values(&replicas[4], &[("replaced", 0, 3)]).await;
    resolve_divergence(&nodes, &replicas, 4).await;
    for node in &nodes[2..] {
        delete_history(node, replicas[0].get_id()).await;
    }
    wait_until("the first replica has merged the resolution", || get_base_version(&replicas[0]) >= 1 << 40)
        .await;
    let page = replicas[0].list_history(&build_name("main"), None, 10).await.unwrap();
    let actual: Vec<_> = page.changes.iter().map(|change| (change.old_oid, change.new_oid)).collect();
    assert_eq!(actual, [(3, 4), (1, 2), (0, 1)].map(|(old, new)| (compute_oid(old), compute_oid(new))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_the_refs_of_the_discarded_side_that_no_history_attributes_to_a_push() {
    let (nodes, replicas) = create_replicas().await;
    let (id, registers) = (replicas[0].get_id(), replicas[0].get_local_refs().0);
    let version = get_base_version(&replicas[0]) + 10;
    let divergence = Divergence {
        name: build_name("main"),
        version: version + 1,
        transactions: [TransactionId { proposer: 0, counter: 0 }; 2],
    };
    for node in &nodes {
        let service = &node.cluster.divergences;
        let request = ExportDiverged(id.clone(), divergence.clone());
        request.execute(service, service.get_context().node_id).await.unwrap();
    }
    let build_register = |tag, version, counter, source_tag| {
        let value = registers.get_value(build_name(source_tag).as_str()).cloned();
        (build_name(tag), Register { version, value, transaction: TransactionId { proposer: 1, counter } })
    };
    for (index, node) in nodes.iter().enumerate() {
        let registers = match index < 2 {
            true => vec![
                build_register("main", version + 1, 2, "other"),
                build_register("related", version, 1, "main"),
            ],
            false => vec![build_register("main", version + 1, 3, "main")],
        };
        let (copies, host) = ([SeatCopy { registers, ..SeatCopy::default() }], &node.cluster.replicas);
        let handle = host.open_replica(id).await.unwrap();
        host.call_replica(&handle, 0, move |replica| replica.import_seat_copies(&copies)).await.unwrap();
        delete_history(node, id).await;
    }
    let report = resolve_divergence(&nodes, &replicas, 4).await;
    assert_eq!((report.reverted_refs, report.ambiguous_refs), (vec![], vec![build_name("related")]));
}
