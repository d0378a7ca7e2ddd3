//! Pushes through five nodes whose replicas move to, run on and leave their own threads.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_types::{ObjectFormat, ObjectId, RefName, RepositoryName};

use super::Event;
use crate::replica_host::loops::MIN_BACKLOG_EVENT_COUNT;
use crate::test_node::{TestNode, wait_until};
use crate::{RefUpdate, Repository, RepositorySettings};

const BRANCH_COUNT: usize = 16;
/// Each branch is pushed this many times in a phase, through each node in turn.
const PUSH_COUNT_PER_PHASE: usize = 10;

struct Branch {
    name: RefName,
    tip: Option<ObjectId>,
}

struct TestRepository {
    /// The repository on each node.
    replicas: Vec<Repository>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    is_enabled: AtomicBool,
    /// The replicas whose backlog is running on a thread of its own.
    moved_count: AtomicUsize,
}

/// Returns a commit with an empty tree, and its pack.
fn build_commit(parent: Option<ObjectId>, message: &str) -> (ObjectId, PackData) {
    let tree = hash_object(ObjectFormat::Sha1, ObjectKind::Tree, b"").unwrap();
    let parent = parent.map(|parent| format!("parent {parent}\n")).unwrap_or_default();
    let identity = "Agent <agent@example.com> 1750000000 +0000";
    let commit = format!("tree {tree}\n{parent}author {identity}\ncommitter {identity}\n\n{message}\n");
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    writer.add_object(ObjectKind::Commit, commit.as_bytes());
    writer.add_object(ObjectKind::Tree, b"");
    let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Commit, commit.as_bytes()).unwrap();
    (oid, PackData::Memory(writer.finish_pack().unwrap().into()))
}

/// Queues a backlog whose last event queues the next one while `backlog` is enabled.
fn extend_backlog(replica: Repository, backlog: Arc<Backlog>, was_moved: bool) {
    let Repository { repositories, handle, .. } = replica.clone();
    let action = move |_: &mut _| {
        let is_moved = was_moved || !matches!(std::thread::current().name(), Some("peers" | "replicas"));
        backlog.moved_count.fetch_add(usize::from(is_moved && !was_moved), SeqCst);
        match backlog.is_enabled.load(SeqCst) {
            true => extend_backlog(replica, backlog, is_moved),
            false => _ = backlog.moved_count.fetch_sub(usize::from(is_moved), SeqCst),
        }
    };
    let event = Event::Call { weight: 0, action: Box::new(action) };
    let backlog_events = std::iter::repeat_with(|| Event::Sync).take(MIN_BACKLOG_EVENT_COUNT);
    repositories.replicas.submit_events(&handle, backlog_events.chain([event]));
}

impl TestRepository {
    async fn create_repository(nodes: &[TestNode]) -> Self {
        let name = RepositoryName::parse_str("owner/name").unwrap();
        let default_branch = RefName::from_trusted("refs/heads/main");
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        nodes[0].cluster.repositories.create_repository(&name, settings).await.unwrap();
        let replicas =
            join_all(nodes.iter().map(|node| node.cluster.repositories.open_repository(&name, 0))).await;
        Self { replicas: replicas.into_iter().map(Result::unwrap).collect(), backlog: Arc::default() }
    }

    /// Starts or ends a backlog at each replica, and waits until all or none run on their threads.
    async fn set_backlog(&self, is_enabled: bool) {
        self.backlog.is_enabled.store(is_enabled, SeqCst);
        for replica in self.replicas.iter().filter(|_| is_enabled) {
            extend_backlog(replica.clone(), self.backlog.clone(), false);
        }
        let expected = if is_enabled { self.replicas.len() } else { 0 };
        let is_reached = || self.backlog.moved_count.load(SeqCst) == expected;
        wait_until(&format!("{expected} replicas run on threads"), is_reached).await;
    }

    /// Checks each push with a read through another node. A forced push starts a new history.
    async fn push_commits(&self, branches: &mut [Branch], is_forced: bool) {
        let push_branch = async |(branch_index, branch): (usize, &mut Branch)| {
            for node_index in branch_index..branch_index + PUSH_COUNT_PER_PHASE {
                let message = format!("{} after {:?}", branch.name, branch.tip);
                let (oid, pack) = build_commit(branch.tip.filter(|_| !is_forced), &message);
                let update = RefUpdate { name: branch.name.clone(), old_oid: branch.tip, new_oid: Some(oid) };
                let [writer, reader] =
                    [0, 2].map(|step| &self.replicas[(node_index + step) % self.replicas.len()]);
                assert_eq!(writer.update_refs(&[update], true, Some(pack.into())).await.unwrap(), [Ok(())]);
                let target = reader.read_all_refs().await.unwrap().get_ref(branch.name.as_str());
                assert_eq!(target.map(|target| target.oid), Some(oid), "{}", branch.name);
                branch.tip = Some(oid);
            }
        };
        join_all(branches.iter_mut().enumerate().map(push_branch)).await;
    }

    async fn collect_garbage(&self) {
        for replica in &self.replicas {
            replica.collect_garbage(Some(Duration::ZERO)).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_pushes_while_replicas_move_to_and_from_their_threads() {
    let nodes = TestNode::start_cluster().await;
    let repository = TestRepository::create_repository(&nodes).await;
    let create_branch =
        |index| Branch { name: RefName::from_trusted(&format!("refs/heads/{index}")), tip: None };
    let mut branches: Vec<_> = (0..BRANCH_COUNT).map(create_branch).collect();

    repository.set_backlog(true).await;
    repository.push_commits(&mut branches, false).await;
    let replaced_tips: Vec<_> = branches.iter().flat_map(|branch| branch.tip).collect();
    tokio::join!(repository.push_commits(&mut branches, true), repository.collect_garbage());
    assert_eq!(repository.backlog.moved_count.load(SeqCst), nodes.len());

    let alternate_backlog = async {
        loop {
            repository.set_backlog(false).await;
            repository.set_backlog(true).await;
        }
    };
    tokio::select! {
        () = repository.push_commits(&mut branches, false) => {}
        () = alternate_backlog => {}
    }

    // A replica releases its recent pins when its queue is empty.
    repository.set_backlog(false).await;
    repository.push_commits(&mut branches, false).await;
    repository.collect_garbage().await;
    for replica in &repository.replicas {
        let refs = replica.read_all_refs().await.unwrap();
        let is_stored = |oid: &ObjectId| replica.get_reader().find_header(oid).unwrap().is_some();
        for Branch { name, tip } in &branches {
            assert_eq!(refs.get_ref(name.as_str()).map(|target| target.oid), *tip, "{name}");
            assert!(tip.as_ref().is_some_and(is_stored), "{name}");
        }
        assert_eq!(replaced_tips.iter().find(|oid| is_stored(oid)), None);
    }
}
