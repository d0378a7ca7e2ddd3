//! Pushes through five nodes whose replicas start, run on and leave their own threads.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_types::{ObjectFormat, ObjectId, RefName};

use super::Event;
use crate::environment::BlockingPool;
use crate::test_node::{CONDITION_TIMEOUT, TestNode};
use crate::{RefUpdate, Repository};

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
    /// Ahead of the nodes' clocks, so that their own measurements of the write rate never end.
    pacing_time: Cell<Duration>,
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

fn count_replica_threads() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let names = threads.filter_map(|thread| std::fs::read(thread.ok()?.path().join("comm")).ok());
    names.filter(|name| name == b"replica\n").count()
}

impl TestRepository {
    async fn create_repository(nodes: &[TestNode]) -> Self {
        let mut replicas = TestNode::create_repository(nodes).await;
        // With a lower `hop_count`, a lagging replica returns `Error::Elsewhere` instead of catching up.
        replicas.iter_mut().for_each(|replica| replica.hop_count = 3);
        Self { replicas, pacing_time: Cell::default() }
    }

    /// Reports a write rate above or below the thresholds, and waits until the threads start or exit.
    async fn set_pacing(&self, is_paced: bool) {
        self.pacing_time.update(|time| time + Duration::from_hours(1));
        for Repository { repositories, handle, .. } in &self.replicas {
            let write_count = if is_paced { 1 << 40 } else { 0 };
            handle.queue.lock().pacing.record_batch(write_count, self.pacing_time.get());
            repositories.replicas.submit_events(handle, [Event::Sync]);
        }
        let expected = if is_paced { self.replicas.len() } else { 0 };
        // An inline count can outlast the threads' start or exit. A loop of calls would then never yield to the pushes.
        let context = &self.replicas[0].repositories.replicas.context;
        let wait_for_threads = async {
            while context.run_in_pool(BlockingPool::NormalPriority, count_replica_threads).await != expected {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let result = tokio::time::timeout(CONDITION_TIMEOUT, wait_for_threads).await;
        assert!(
            result.is_ok(),
            "the number of replica threads is not {expected} after {CONDITION_TIMEOUT:?}"
        );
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
                assert_eq!(
                    writer.update_refs(&TestNode::build_writer(), &[update], true, Some(pack)).await.unwrap(),
                    [Ok(())]
                );
                let target = reader.read_all_refs().await.unwrap().get_ref(branch.name.as_str());
                assert_eq!(target.map(|target| target.oid), Some(oid), "{}", branch.name);
                branch.tip = Some(oid);
            }
        };
        join_all(branches.iter_mut().enumerate().map(push_branch)).await;
    }

    async fn collect_garbage(&self) {
        for replica in &self.replicas {
            TestNode::collect_garbage(replica, Some(Duration::ZERO)).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_pushes_while_replicas_start_and_leave_their_threads() {
    let nodes = TestNode::start_cluster().await;
    let repository = TestRepository::create_repository(&nodes).await;
    let create_branch =
        |index| Branch { name: RefName::from_trusted(&format!("refs/heads/{index}")), tip: None };
    let mut branches: Vec<_> = (0..BRANCH_COUNT).map(create_branch).collect();

    repository.set_pacing(true).await;
    repository.push_commits(&mut branches, false).await;
    let replaced_tips: Vec<_> = branches.iter().flat_map(|branch| branch.tip).collect();
    tokio::join!(repository.push_commits(&mut branches, true), repository.collect_garbage());
    assert_eq!(count_replica_threads(), nodes.len());

    let alternate_pacing = async {
        loop {
            repository.set_pacing(false).await;
            repository.set_pacing(true).await;
        }
    };
    tokio::select! {
        () = repository.push_commits(&mut branches, false) => {}
        () = alternate_pacing => {}
    }

    // A replica releases its recent pins with its thread.
    repository.set_pacing(false).await;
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
