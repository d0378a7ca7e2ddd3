use futures_util::future::join_all;
use refquorum_config::TokenKeys;
use refquorum_git::merge::LandingMethod;
use refquorum_git::object::Signature;
use refquorum_git::{CommitRequest, FileChange, build_commit};
use refquorum_replication::{Command, Value};
use refquorum_types::SEAT_COUNT;

use super::queue::MAX_QUEUED_COUNT_PER_NODE;
use super::*;
use crate::retention::tests::set_row_ages;
use crate::test_network::{PendingFailures, start_faulty_node};
use crate::test_node::{TestNode, wait_until};
use crate::{Credential, RefError, RefUpdate};

const MAIN: &str = "refs/heads/main";

pub(super) fn build_file_commit(
    repository: &Repository,
    parent: Option<ObjectId>,
    path: &str,
) -> (ObjectId, Option<PackData>) {
    build_text_commit(repository, parent, path, "text".into())
}

fn build_text_commit(
    repository: &Repository,
    parent: Option<ObjectId>,
    path: &str,
    text: String,
) -> (ObjectId, Option<PackData>) {
    let author = Signature {
        name: "Test".into(),
        email: "test@example.com".into(),
        unix_seconds: 0,
        utc_offset_minutes: 0,
    };
    let changes = vec![FileChange::Write { path: path.into(), mode: None, content: text.into() }];
    let request = CommitRequest { parent, changes, committer: author.clone(), author, message: path.into() };
    let commit = build_commit(&repository.get_reader(), &request).unwrap();
    (commit.oid, Some(PackData::Memory(commit.pack)))
}

/// Returns the replicas of a repository, and the commit of its `main`.
pub(super) async fn create_main(nodes: &[TestNode]) -> (Vec<Repository>, ObjectId) {
    let replicas = TestNode::create_repository(nodes).await;
    let (oid, pack) = build_file_commit(&replicas[0], None, "base");
    let update = RefUpdate { name: RefName::from_trusted(MAIN), old_oid: None, new_oid: Some(oid) };
    assert_eq!(
        replicas[0].update_refs(&TestNode::build_writer(), &[update], true, pack).await.unwrap(),
        [Ok(())]
    );
    (replicas, oid)
}

pub(super) fn build_request(source: ObjectId) -> LandingRequest {
    let change = Change { source, method: LandingMethod::Squash, message: None, is_dry_run: false };
    LandingRequest {
        target: RefName::from_trusted(MAIN),
        change,
        old_oid: None,
        key_digest: None,
        header_digest: None,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rejects_only_the_queued_changes_whose_credentials_have_become_invalid() {
    let (nodes, keys) = (TestNode::start_cluster().await, TokenKeys::generate_new());
    nodes.iter().for_each(|node| node.cluster.context.set_token_keys(&keys));
    let ((replicas, base), cluster) = (create_main(&nodes).await, &nodes[0].cluster);
    let [key, removed_key] =
        [&keys, &TokenKeys::generate_new()].map(|keys| keys.get_signing_key().compute_fingerprint());
    let cases = [
        ("first", Credential::from_token(1, u64::MAX, key), None),
        ("revoked", Credential::from_token(2, u64::MAX, key), Some("the token has been revoked")),
        ("expired", Credential::from_token(3, 1000, key), Some("the token has expired")),
        ("removed", Credential::from_token(4, u64::MAX, removed_key), Some("the token is invalid")),
        ("last", Credential::from_token(5, u64::MAX, key), None),
    ];
    let rule = cluster.context.require_fresh_clocks();
    let writers = cases
        .map(|(_, credential, _)| RemoteWriter::new(Writer::new(credential.with_expiry_rule(rule), None)));
    nodes[1].revoke_credential(cases[1].1).await;
    let (repository, mut landings) =
        (replicas[0].confirm_write(Credential::for_node()).await.unwrap(), Vec::new());
    for ((path, ..), writer) in cases.iter().zip(&writers) {
        let (oid, pack) = build_file_commit(&repository, Some(base), path);
        let request = build_request(oid);
        let source =
            repository.stage_commit(writer, &request.target, oid, pack, false).await.unwrap().unwrap();
        let branch = (repository.get_id().clone(), request.target.clone());
        let slot = cluster.landings.queues.reserve_slot(branch, cluster.context.node_id, 0).unwrap();
        landings.push(slot.land_change(replicas[0].clone(), writer.clone(), request, source));
    }
    let outcomes = join_all(landings).await;
    let tip = repository.read_all_refs().await.unwrap().get_ref(MAIN).unwrap().oid;
    for ((path, _, expected), outcome) in cases.into_iter().zip(outcomes) {
        assert_eq!(
            outcome.unwrap().err().map(|failure| Error::from(failure).to_string()).as_deref(),
            expected
        );
        assert_eq!(
            repository.get_reader().find_path(&tip, path.as_bytes()).unwrap().is_some(),
            expected.is_none()
        );
    }

    // A revocation during the build of a batch stops its transaction.
    let writer = Writer::combine_writers(&cluster.context, &[&writers[0], &writers[1]]);
    let update = RefUpdate { name: RefName::from_trusted(MAIN), old_oid: Some(tip), new_oid: Some(tip) };
    let result = repository.update_refs(&writer, &[update], true, None).await;
    assert!(matches!(result, Err(Error::RevokedToken)), "result={result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gives_each_node_its_own_share_of_a_queue() {
    let node = TestNode::start_node().await;
    let reserve_slot = |caller, size| {
        let branch = (RepositoryId::SYSTEM, RefName::from_trusted(MAIN));
        node.cluster.landings.queues.reserve_slot(branch, NodeId(caller), size)
    };
    let mut slots: Vec<_> = std::iter::from_fn(|| reserve_slot(1, 0).ok()).collect();
    assert_eq!(slots.len(), MAX_QUEUED_COUNT_PER_NODE);
    assert!(reserve_slot(2, 0).is_ok());
    assert!(matches!(reserve_slot(2, 1 << 50), Err(Error::Overloaded(_))));
    slots.pop();
    assert!(reserve_slot(1, 0).is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_a_receipt_for_ten_minutes_or_with_a_key_for_a_day() {
    let nodes = TestNode::start_cluster().await;
    let ((replicas, base), mut identities) = (create_main(&nodes).await, Vec::new());
    for (path, key) in [("unkeyed", None), ("keyed", Some(&b"key"[..])), ("latest", None)] {
        let (oid, pack) = build_file_commit(&replicas[0], Some(base), path);
        let request = LandingRequest { key_digest: key.map(RequestDigest::from_bytes), ..build_request(oid) };
        identities.push(RequestIdentity::new(&replicas[0], &request).unwrap());
        nodes[0]
            .cluster
            .landings
            .land_change(&replicas[0], TestNode::build_writer(), request, pack, &LostNodes::default())
            .await
            .unwrap();
    }
    for (minutes, expected) in [(0, [true; 3]), (10, [false, true, true]), (24 * 60, [false, false, true])] {
        set_row_ages(&replicas, Duration::from_mins(minutes)).await;
        for replica in &replicas {
            replica.repositories.collector.prune_receipt_archive(replica.get_id(), false).await.unwrap();
        }
        let branch = replicas[0].read_branch_state(&RefName::from_trusted(MAIN)).await.unwrap();
        let digests = identities.iter().flat_map(RequestIdentity::list_digests).collect();
        let receipts = replicas[0].find_landing_receipts(&branch, digests).await.unwrap();
        assert_eq!(
            Vec::from_iter(identities.iter().map(|identity| identity.find_receipt(&receipts).is_some())),
            expected,
            "minutes={minutes}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lands_although_other_receipts_have_reached_their_limit() {
    let nodes = TestNode::start_cluster_with(async |mut config| {
        config.limits.max_refs_size = 8 << 20;
        crate::Cluster::start_node(config).await.unwrap()
    })
    .await;
    let (replicas, base) = create_main(&nodes).await;
    let (repository, mut writer) = (&replicas[0], TestNode::build_writer());
    let identity = RequestIdentity::Keyed(RequestDigest::from_bytes(b"key"));
    let receipt = identity.build_receipt(&replicas[0], base, &[]);
    let value = Value::Data(encode_value(&vec![receipt; 4000]).into());
    for index in 0.. {
        let name = RefName::from_trusted(&format!("refs/.receipts/refs/heads/{index}:"));
        let commands = vec![Command { name, expected: None, new: Some(value.clone()) }];
        let results =
            repository.update_refs_and_registers(&writer, &[], commands, None, true, None).await.unwrap();
        if results != [Ok(())] {
            assert!(
                matches!(results[..], [Err(RefError::TooManyRefs { max_size })] if max_size <= 6 << 20),
                "results={results:?}"
            );
            break;
        }
    }
    writer.set_write_prefixes(["refs/heads/".into()].iter());
    let (oid, pack) = build_file_commit(repository, Some(base), "file");
    let result = nodes[0]
        .cluster
        .landings
        .land_change(repository, writer, build_request(oid), pack, &LostNodes::default())
        .await
        .unwrap();
    assert!(!is_rejection(&Ok(result.clone())), "result={result:?}");
    assert_ne!(repository.read_all_refs().await.unwrap().get_ref(MAIN).unwrap().oid, base);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_a_change_to_no_third_replica_after_two_have_disconnected() {
    let failures = PendingFailures::default();
    let nodes =
        TestNode::start_cluster_with(async |config| start_faulty_node(config, failures.clone()).await).await;
    let ((replicas, base), mut call_counts) = (create_main(&nodes).await, Vec::new());
    for (node, replica) in nodes.iter().zip(&replicas) {
        let landings = &node.cluster.landings;
        let count_nodes =
            || landings.list_landing_nodes(replica.get_id(), &RefName::from_trusted(MAIN)).len();
        wait_until("every replica is responsive", || count_nodes() == SEAT_COUNT).await;
        *failures.lock() = vec![LandChange::PATH; SEAT_COUNT];
        landings
            .land_change(replica, TestNode::build_writer(), build_request(base), None, &LostNodes::default())
            .await
            .ok();
        call_counts.push(SEAT_COUNT - failures.lock().len());
    }
    // A node calls only the replicas that precede it.
    call_counts.sort_unstable();
    assert_eq!(call_counts, [0, 1, 2, 2, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delays_only_a_large_build_while_its_repository_has_the_maximum_number() {
    let nodes = TestNode::start_cluster_with(async |mut config| {
        config.limits.memory_budget = 1 << 30;
        crate::Cluster::start_node(config).await.unwrap()
    })
    .await;
    let (replicas, base) = create_main(&nodes).await;
    let land_text = async |parent, first_line: &str, last_line: &str| {
        let text = format!(
            "{first_line}\n{}{last_line}\n",
            String::from_iter((0..10_000).map(|index| format!("{index}\n")))
        );
        let (oid, pack) = build_text_commit(&replicas[0], Some(parent), "file", text);
        let (landings, lost_nodes) = (&nodes[0].cluster.landings, LostNodes::default());
        landings
            .land_change(&replicas[0], TestNode::build_writer(), build_request(oid), pack, &lost_nodes)
            .await
    };
    let mut permits = Vec::new();
    for replica in &replicas {
        let large_builds = &replica.handle.admission.large_builds;
        permits.push(large_builds.acquire_many(large_builds.available_permits() as u32).await.unwrap());
    }
    let result = land_text(base, "a", "b").await;
    let Ok(LandingResult::Landed { new_oid: parent, .. }) = result else { panic!("result={result:?}") };
    let _pin = replicas[0].pin_objects(vec![parent]).await.unwrap();
    land_text(parent, "A", "b").await.unwrap();
    // The stack of the diff makes this build large.
    let mut landing = std::pin::pin!(land_text(parent, "a", "B"));
    let result = tokio::time::timeout(Duration::from_secs(2), &mut landing).await;
    assert!(result.is_err(), "result={result:?}");
    drop(permits);
    let result = landing.await;
    assert!(matches!(result, Ok(LandingResult::Landed { .. })), "result={result:?}");
}

#[test]
fn reports_a_memory_shortage_as_an_overload() {
    let outcome = convert_error(refquorum_git::Error::MemoryShortage { capacity: 1 }.into());
    assert!(matches!(outcome, Err(Failure::Overloaded(_))), "outcome={outcome:?}");
}
