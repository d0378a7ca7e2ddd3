use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use refquorum_git::object::{FileMode, Signature, TreeEntry, encode_commit, encode_tree};
use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_types::ObjectFormat;

use super::*;
use crate::collector::bundle_files::build_bundle_directory;
use crate::object_transfer::fork_objects::MAX_CONCURRENT_FORK_COUNT;
use crate::object_transfer::pushed_pack::PushedPackId;
use crate::replica_host::register::SwapRegister;
use crate::rpc::Rpc;
use crate::test_node::{TestNode, wait_until};
use crate::{PurgeScope, RefUpdate, Relatives};

fn get_fork_name() -> RepositoryName {
    RepositoryName::parse_str("owner/fork").unwrap()
}

/// Sets the default branch to a root commit whose only file has `content`.
async fn push_root_commit(repository: &Repository, content: &[u8]) -> ObjectId {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    let mut add_object = |kind, data: &[u8]| {
        writer.add_object(kind, data);
        hash_object(ObjectFormat::Sha1, kind, data).unwrap()
    };
    let author =
        Signature { name: "a".into(), email: "a@example.com".into(), unix_seconds: 1, utc_offset_minutes: 0 };
    let entry = TreeEntry { mode: FileMode::FILE, name: b"file", oid: add_object(ObjectKind::Blob, content) };
    let tree = add_object(ObjectKind::Tree, &encode_tree(&mut [entry]));
    let commit = add_object(ObjectKind::Commit, &encode_commit(&tree, &[], &author, &author, b""));
    let name = repository.get_default_branch().clone();
    let old_oid = repository.read_all_refs().await.unwrap().get_ref(name.as_str()).map(|target| target.oid);
    let (updates, pack) =
        ([RefUpdate { name, old_oid, new_oid: Some(commit) }], writer.finish_pack().unwrap());
    let writer = TestNode::build_writer();
    let results = repository.update_refs(&writer, &updates, true, Some(PackData::Memory(pack.into()))).await;
    assert_eq!(results.unwrap(), [Ok(())]);
    commit
}

async fn create_fork(source: &Repository, commit: ObjectId) -> Result<RepositorySettings> {
    let (pins, branch) = (vec![source.pin_objects(vec![commit]).await?], source.get_default_branch().clone());
    let fork_source = ForkSource { repository: source.clone(), commit, merge_base: None, pins };
    source.repositories.create_fork(Credential::for_node(), &get_fork_name(), branch, fork_source).await
}

/// Returns the id in the entry of the fork, once a request has written that.
async fn wait_for_entry(repositories: &Repositories) -> RepositoryId {
    loop {
        match repositories.read_entry(&get_fork_name()).await.unwrap() {
            Some(entry) => return entry.repository,
            None => tokio::time::sleep(Duration::from_millis(5)).await,
        }
    }
}

fn has_object(node: &TestNode, repository: &RepositoryId, oid: ObjectId) -> bool {
    node.cluster.context.storage.open_objects(repository).pin_objects(&[oid]).unwrap().is_complete()
}

/// Keeps the last three `replicas` from storing a fork.
fn block_majority(replicas: &[Repository]) -> Vec<tokio::sync::SemaphorePermit<'_>> {
    let semaphores = replicas[2..].iter().map(|replica| &replica.handle.transfer.fork_permits);
    semaphores
        .map(|semaphore| semaphore.try_acquire_many(MAX_CONCURRENT_FORK_COUNT as u32).unwrap())
        .collect()
}

/// Returns a fork without a name, and its commit, which the first node has stored.
async fn create_interrupted_fork(nodes: &[TestNode], replicas: &[Repository]) -> (RepositoryId, ObjectId) {
    let (source, repositories) = (&replicas[0], &replicas[0].repositories);
    let (commit, permits) = (push_root_commit(source, b"secret").await, block_majority(replicas));
    let wait_for_objects = async {
        let fork = wait_for_entry(repositories).await;
        wait_until("the coordinator has the objects", || has_object(&nodes[0], &fork, commit)).await;
        fork
    };
    let fork = tokio::select! {
        result = create_fork(source, commit) => panic!("the fork has ended without a majority: {result:?}"),
        fork = wait_for_objects => fork,
    };
    drop(permits);
    (fork, commit)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_that_has_missed_an_erasure_removes_the_objects_of_an_interrupted_fork() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (source, (fork, commit)) = (&replicas[0], create_interrupted_fork(&nodes, &replicas).await);
    push_root_commit(source, b"harmless").await;
    let confirmed = source.confirm_write(Credential::for_node()).await.unwrap();
    confirmed.truncate_history(Some(Duration::ZERO), true).await.unwrap();
    assert!(source.repositories.collector.complete_missed_erasure(&source.handle).await.unwrap());
    assert!(!has_object(&nodes[0], &fork, commit));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_erasure_removes_the_objects_of_an_interrupted_fork() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (source, (fork, commit)) = (&replicas[0], create_interrupted_fork(&nodes, &replicas).await);
    let directory = build_bundle_directory(&nodes[4].cluster.context.config.data_directory, source.get_id());
    std::fs::create_dir_all(directory.join("unnamed.bundle")).unwrap();
    let purge =
        source.repositories.purge_repositories(Credential::for_node(), source.get_name(), PurgeScope::All);
    let message = purge.await.unwrap_err().to_string();
    assert!(message.contains("not erased from e ("), "message={message}");
    assert!(!nodes.iter().any(|node| has_object(node, &fork, commit)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_fork_is_absent_and_an_erasure_of_the_source_removes_its_objects() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (source, repositories) = (&replicas[0], &replicas[0].repositories);
    let (fork, commit) = create_interrupted_fork(&nodes, &replicas).await;
    let result = repositories.find_repository(&get_fork_name()).await;
    assert!(matches!(result, Err(Error::RepositoryNotFound(_))), "result={result:?}");

    let second_commit = push_root_commit(source, b"harmless").await;
    let confirmed = source.confirm_write(Credential::for_node()).await.unwrap();
    assert_eq!(confirmed.erase_garbage(Some(Duration::ZERO)).await.unwrap().1, Relatives::default());
    assert!(!nodes.iter().any(|node| has_object(node, &fork, commit)));

    create_fork(source, second_commit).await.unwrap();
    let forks = repositories.purge_repositories(Credential::for_node(), source.get_name(), PurgeScope::All);
    assert_eq!(forks.await.unwrap().forks.live, [get_fork_name()].into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fork_in_progress_loses_its_name_to_a_creation_and_survives_a_fence() {
    for is_created in [true, false] {
        let nodes = TestNode::start_cluster().await;
        let replicas = TestNode::create_repository(&nodes).await;
        let (source, repositories, name) = (&replicas[0], &replicas[1].repositories, get_fork_name());
        let (commit, permits) = (push_root_commit(source, b"text").await, block_majority(&replicas));
        let compete_for_name = async {
            wait_for_entry(repositories).await;
            let (credential, default_branch) = (Credential::for_node(), source.get_default_branch().clone());
            let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
            match is_created {
                true => repositories.create_repository(credential, &name, settings).await.unwrap(),
                false => drop(repositories.prepare_entry_replacement(credential, &name).await.unwrap()),
            }
            drop(permits);
        };
        let (result, ()) = tokio::join!(create_fork(source, commit), compete_for_name);
        assert_eq!(matches!(result, Err(Error::RepositoryExists(_))), is_created, "result={result:?}");
        let refs =
            source.repositories.open_repository(&name, 0).await.unwrap().read_all_refs().await.unwrap();
        assert_eq!(refs.get_ref("refs/heads/main").map(|target| target.oid), (!is_created).then_some(commit));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_of_a_missed_fork_links_the_packs_of_an_earlier_one() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let content: Vec<u8> = (0..1 << 20).map(|_| rand::random()).collect();
    let (source, commit) = (&replicas[0], push_root_commit(&replicas[0], &content).await);
    let shared_history = Some((source.get_default_branch().clone(), commit));
    let content = ForkContent { commit, branch: source.get_default_branch().clone(), shared_history };
    let (coordinator, late_node) = (nodes[0].cluster.context.node_id, &replicas[4].repositories.replicas);
    for index in 0..3 {
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [index; 12] };
        let fork = RepositoryId { group: source.get_id().group, key };
        let staging =
            StageFork { source: source.get_id().clone(), fork: fork.clone(), content: content.clone() };
        staging.execute(&source.repositories, coordinator).await.unwrap();
        let handle = late_node.open_acceptor_replica(&fork).await.unwrap();
        let pin = late_node.fetch_objects(&handle, coordinator, vec![commit], Vec::new(), false).await;
        assert!(pin.unwrap().is_complete());
    }
    let files = std::fs::read_dir(nodes[4].cluster.context.config.data_directory.join("data")).unwrap();
    let files = files.filter_map(|file| file.unwrap().metadata().ok());
    assert_eq!(files.filter(|file| file.len() >= 1 << 20 && file.nlink() == 3).count(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_of_a_fork_includes_its_sources() {
    let nodes = TestNode::start_cluster().await;
    let source = TestNode::create_repository(&nodes).await.remove(0);
    create_fork(&source, push_root_commit(&source, b"secret").await).await.unwrap();
    let fork = source.repositories.open_repository(&get_fork_name(), 0).await.unwrap();
    let registers = fork.read_root_and_erasure_version().await.unwrap().0.0;
    let get_transaction = |name: &RefName| registers.get_register(name.as_str()).unwrap().transaction;
    assert_eq!(get_transaction(&FORK_SOURCES_NAME), get_transaction(&ROOT_NAME));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_transaction_of_a_restore_includes_its_origin() {
    let nodes = TestNode::start_cluster().await;
    let repository = TestNode::create_repository(&nodes).await.remove(0);
    let (repositories, name, credential) =
        (&repository.repositories, repository.get_name(), Credential::for_node());
    repositories.add_origin(credential, name, [7; 12]).await.unwrap();
    let checkpoint = repositories.build_import_checkpoint(1, Duration::ZERO).await.unwrap();
    let set_checkpoint = |settings: &mut MutableSettings| settings.import_checkpoint = Some(checkpoint);
    repositories.update_settings(credential, name, None, set_checkpoint).await.unwrap();
    let snapshot = repository.read_root_and_erasure_version().await.unwrap().0;
    let get_transaction = |name: &RefName| snapshot.0.get_register(name.as_str()).unwrap().transaction;
    assert_eq!(get_transaction(&FORK_SOURCES_NAME), get_transaction(&ROOT_NAME));
    assert_eq!(repository.list_added_origins(&snapshot), [[7; 12]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn erasure_names_a_fork_that_has_lost_its_sources() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (source, repositories, credential) =
        (&replicas[0], &replicas[0].repositories, Credential::for_node());
    create_fork(source, push_root_commit(source, b"secret").await).await.unwrap();
    let deletion = SwapRegister {
        repository: wait_for_entry(repositories).await,
        name: FORK_SOURCES_NAME.clone(),
        expected: Some(repositories.list_fork_sources(source).await.unwrap().into()),
        new: None,
        removes_descendants: false,
    };
    assert!(repositories.replicas.swap_register(credential, deletion).await.unwrap());
    let relatives =
        repositories.purge_repositories(credential, source.get_name(), PurgeScope::All).await.unwrap();
    assert_eq!(relatives.others.live, [get_fork_name()].into());
}

/// Shows the open bug B1181.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the purge of a fork omits its source: has_lost_sources=true")]
async fn erasure_in_a_fork_that_has_lost_its_sources_names_them() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let (source, repositories, credential) =
        (&replicas[0], &replicas[0].repositories, Credential::for_node());
    let commit = push_root_commit(source, b"secret").await;
    for has_lost_sources in [false, true] {
        create_fork(source, commit).await.unwrap();
        if has_lost_sources {
            let deletion = SwapRegister {
                repository: wait_for_entry(repositories).await,
                name: FORK_SOURCES_NAME.clone(),
                expected: Some(repositories.list_fork_sources(source).await.unwrap().into()),
                new: None,
                removes_descendants: false,
            };
            assert!(repositories.replicas.swap_register(credential, deletion).await.unwrap());
        }
        let relatives =
            repositories.purge_repositories(credential, &get_fork_name(), PurgeScope::All).await.unwrap();
        assert!(
            relatives.others.live.contains(source.get_name()),
            "the purge of a fork omits its source: has_lost_sources={has_lost_sources}"
        );
    }
}

/// Shows the open bug B1188. The last node has missed the creation of both forks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a fork has its own copy of a shared segment: is_push=true")]
async fn push_to_a_missed_fork_links_the_packs_of_its_source() {
    let nodes = TestNode::start_cluster().await;
    let replicas = TestNode::create_repository(&nodes).await;
    let content: Vec<u8> = (0..1 << 20).map(|_| rand::random()).collect();
    let (source, commit) = (&replicas[0], push_root_commit(&replicas[0], &content).await);
    let shared_history = Some((source.get_default_branch().clone(), commit));
    let content = ForkContent { commit, branch: source.get_default_branch().clone(), shared_history };
    let (coordinator, late_node) = (nodes[0].cluster.context.node_id, &replicas[4].repositories.replicas);
    for (index, is_push) in (0..).zip([false, true]) {
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [index; 12] };
        let fork = RepositoryId { group: source.get_id().group, key };
        let staging =
            StageFork { source: source.get_id().clone(), fork: fork.clone(), content: content.clone() };
        staging.execute(&source.repositories, coordinator).await.unwrap();
        // These are the steps of `PullObjects`.
        let handle = late_node.open_acceptor_replica(&fork).await.unwrap();
        if is_push {
            let (target, id) = (&handle.transfer, PushedPackId(0));
            late_node
                .transfer
                .pull_pushed_pack(target, coordinator, id, vec![commit], Vec::new())
                .await
                .unwrap();
        }
        let pin = late_node.fetch_objects(&handle, coordinator, vec![commit], Vec::new(), true).await;
        assert!(pin.unwrap().is_complete());
        assert!(
            !handle.objects.offer_packs().unwrap().is_empty(),
            "a fork has its own copy of a shared segment: is_push={is_push}"
        );
    }
}
