use std::time::Duration;

use futures_util::FutureExt;
use refquorum_git::delta::DeltaEncoder;
use refquorum_git::object::Signature;
use refquorum_git::{CommitRequest, Limits, PackWriter, build_commit, hash_object, index_pack};
use refquorum_types::{ObjectFormat, RepositoryName};

use super::*;
use crate::test_node::{TestNode, push_blob_to_ref, wait_until};
use crate::{Cluster, RepositorySettings};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_a_stored_commit_only_once_a_majority_has_it() {
    check_copies_precede_proposal(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_a_small_pack_only_once_a_majority_has_its_parent() {
    check_copies_precede_proposal(Some(ObjectKind::Commit)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_a_small_pack_only_once_a_majority_has_its_tree() {
    check_copies_precede_proposal(Some(ObjectKind::Tree)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_a_small_pack_only_once_a_majority_has_the_target_of_its_tag() {
    check_copies_precede_proposal(Some(ObjectKind::Tag)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proposes_a_small_pack_only_once_a_majority_has_the_new_values_outside_it() {
    check_copies_precede_proposal(Some(ObjectKind::Blob)).await;
}

/// The receivers of an attachment hash its duplicates within the timeout of the transaction.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attaches_no_small_pack_whose_duplicates_are_large() {
    let nodes = TestNode::start_cluster().await;
    let repository = TestNode::create_repository(&nodes).await.remove(0);
    let (base, mut writer) = (vec![0; 1 << 20], PackWriter::new(ObjectFormat::Sha1));
    let base_oid = hash_object(ObjectFormat::Sha1, ObjectKind::Blob, &base).unwrap();
    writer.add_object(ObjectKind::Blob, &base);
    for copy_count in 5..10 {
        let mut delta = DeltaEncoder::new(base.len(), base.len() * copy_count);
        (0..copy_count).for_each(|_| delta.copy_range(0, base.len()));
        writer.add_ref_delta(&base_oid, &delta.into_bytes());
    }
    let data = bytes::Bytes::from(writer.finish_pack().unwrap());
    let build_pack =
        || index_pack(PackData::Memory(data.clone()), &repository.get_reader(), &Limits::default()).unwrap();
    assert!(repository.build_attachment(&build_pack()).unwrap().is_some());
    let _pin = repository.handle.objects.insert_pack(build_pack()).unwrap();
    assert!(repository.build_attachment(&build_pack()).unwrap().is_none());
}

/// Points a ref to a commit that only the coordinator stores, to a new commit that links to that commit or its
/// tree, or to a new tag of it, according to `link_kind`. With `Blob`, the first has a pack of an unrelated blob.
async fn check_copies_precede_proposal(link_kind: Option<ObjectKind>) {
    let nodes = TestNode::start_cluster().await;
    let (repositories, name) = (&nodes[0].cluster.repositories, RepositoryName::parse_str("a/b").unwrap());
    let branch = RefName::from_trusted("refs/heads/main");
    let settings = RepositorySettings { default_branch: branch.clone(), object_format: ObjectFormat::Sha1 };
    repositories.create_repository(Credential::for_node(), &name, settings).await.unwrap();
    let repository = repositories.open_repository(&name, 0).await.unwrap();
    let author = Signature { name: "a".into(), email: "a".into(), unix_seconds: 0, utc_offset_minutes: 0 };
    let request = CommitRequest {
        parent: None,
        changes: Vec::new(),
        committer: author.clone(),
        author,
        message: "a".into(),
    };
    let commit = build_commit(&repository.get_reader(), &request).unwrap();
    let reservation = repositories.context.memory_budget.create_reservation(ShortagePolicy::Fail);
    let pack =
        repository.validate_pack(PackData::Memory(commit.pack), u64::MAX, false, &reservation).unwrap();
    let confirmed = repository.confirm_write(Credential::for_node()).await.unwrap();
    let _stored_pack = confirmed.store_pack(pack.ok().unwrap(), &[]).unwrap();

    // The peers cannot fetch from the coordinator while the test holds their permits.
    let mut permits = Vec::new();
    for node in &nodes[1..] {
        let transfer = &node.cluster.repositories.transfer;
        let take_permit = || {
            tokio::task::unconstrained(transfer.wait_for_fetch_permit(repositories.context.node_id))
                .now_or_never()
        };
        permits.extend(std::iter::from_fn(take_permit));
    }
    let child =
        build_commit(&repository.get_reader(), &CommitRequest { parent: Some(commit.oid), ..request });
    let (new_oid, pack) = match (link_kind, child.unwrap()) {
        (None, _) => (commit.oid, None),
        (Some(ObjectKind::Commit), child) => (child.oid, Some(PackData::Memory(child.pack))),
        (Some(ObjectKind::Blob), _) => {
            let mut writer = PackWriter::new(ObjectFormat::Sha1);
            writer.add_object(ObjectKind::Blob, b"unrelated");
            (commit.oid, Some(PackData::Memory(writer.finish_pack().unwrap().into())))
        }
        (Some(ObjectKind::Tag), _) => {
            let content = format!("object {}\ntype commit\ntag a\ntagger a <a> 0 +0000\n\na\n", commit.oid);
            let mut writer = PackWriter::new(ObjectFormat::Sha1);
            writer.add_object(ObjectKind::Tag, content.as_bytes());
            let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Tag, content.as_bytes()).unwrap();
            (oid, Some(PackData::Memory(writer.finish_pack().unwrap().into())))
        }
        (Some(ObjectKind::Tree), _) => {
            let tree = hash_object(ObjectFormat::Sha1, ObjectKind::Tree, b"").unwrap();
            let content = format!("tree {tree}\nauthor a <a> 0 +0000\ncommitter a <a> 0 +0000\n\nb\n");
            let mut writer = PackWriter::new(ObjectFormat::Sha1);
            writer.add_object(ObjectKind::Commit, content.as_bytes());
            let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Commit, content.as_bytes()).unwrap();
            (oid, Some(PackData::Memory(writer.finish_pack().unwrap().into())))
        }
    };
    let name = if link_kind == Some(ObjectKind::Tag) { RefName::from_trusted("refs/tags/a") } else { branch };
    let updates = [RefUpdate { name, old_oid: None, new_oid: Some(new_oid) }];
    let writer = TestNode::build_writer();
    let mut update = std::pin::pin!(repository.update_refs(&writer, &updates, true, pack));
    tokio::time::timeout(Duration::from_secs(1), &mut update)
        .await
        .expect_err("the update waits for the copies");
    repository.read_all_refs().await.unwrap();
    drop(permits);
    assert_eq!(update.await.unwrap(), [Ok(())]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_with_a_barrier_while_a_majority_has_no_memory_for_unconfirmed_packs() {
    let nodes = TestNode::start_cluster().await;
    let name = TestNode::create_repository(&nodes).await[0].get_name().clone();
    let Cluster { context, repositories, .. } = &*nodes[0].cluster;
    let capacity = context.unconfirmed_bytes.available_permits();
    nodes[2..].iter().for_each(|node| _ = node.cluster.context.unconfirmed_bytes.forget_permits(capacity));
    // A node whose peers seem unresponsive, as on a loaded machine, starts with the barrier.
    for index in (0..100).take_while(|_| context.counters.endorsement_fallbacks.get() == 0) {
        let repository = repositories.open_repository(&name, 0).await.unwrap();
        push_blob_to_ref(&repository, RefName::from_trusted(&format!("refs/tags/{index}")), 1000)
            .await
            .unwrap();
    }
    assert_eq!(
        (context.counters.endorsed_updates.get(), context.counters.endorsement_fallbacks.get()),
        (0, 1)
    );
    let is_released =
        |node: &TestNode| node.cluster.context.unconfirmed_bytes.available_permits() == capacity;
    wait_until("the unconfirmed pack has expired", || nodes[..2].iter().all(is_released)).await;
}
