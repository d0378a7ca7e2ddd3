//! Pushes and reads that continue while a test changes the cluster.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::{EAST_1, GitRepository, Remote, TestCluster, wait_until};

/// Repositories with a history, and every ref of them that was acknowledged.
pub struct Workload<'a> {
    pub remotes: Vec<Remote<'a>>,
    local: GitRepository,
    acknowledged_refs: Mutex<Vec<(usize, String, String)>>,
}

/// Sets its flag when it is dropped, so that a panic also stops the writers.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl<'a> Workload<'a> {
    pub fn create_repositories(cluster: &'a TestCluster, repository_count: usize) -> Self {
        let local = GitRepository::create_with_history(30);
        let remotes: Vec<_> = (0..repository_count).map(|_| cluster.create_remote()).collect();
        for remote in &remotes {
            local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
        }
        Self { remotes, local, acknowledged_refs: Mutex::default() }
    }

    /// Pushes a new commit to a new ref, and returns the ref and its oid if the push was acknowledged.
    pub fn push_commit(&self, remote_index: usize, node_name: &str) -> Option<(String, String)> {
        let ref_name = format!("refs/heads/load/{:x}", rand::random::<u64>());
        let oid = self.local.run_git(&["commit-tree", "main^{tree}", "-p", "main", "-m", &ref_name]);
        let (url, refspec) = (self.remotes[remote_index].get_url(node_name), format!("{oid}:{ref_name}"));
        self.local.create_command(&["push", &url, &refspec]).output().unwrap().status.success().then(|| {
            self.acknowledged_refs.lock().push((remote_index, ref_name.clone(), oid.clone()));
            (ref_name, oid)
        })
    }

    /// Runs `action` while clients push through `node_names`, and read each acknowledged ref through all of them.
    pub fn run_under_load(&self, node_names: &[&str], action: impl FnOnce()) {
        let is_stopped = AtomicBool::new(false);
        let run_client = |offset: usize| {
            for index in (offset..).step_by(3).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                let remote_index = index / 3 % self.remotes.len();
                let writer_node = node_names[index / 2 % node_names.len()];
                let Some((ref_name, oid)) = self.push_commit(remote_index, writer_node) else { continue };
                for node_name in node_names {
                    if let Some(response) =
                        self.remotes[remote_index].try_get(node_name, &format!("/{ref_name}"))
                    {
                        assert_eq!(response.expect_json(200)["oid"], oid, "{ref_name} on {node_name}");
                    }
                }
            }
        };
        std::thread::scope(|scope| {
            let _guard = StopGuard(&is_stopped);
            scope.spawn(|| run_client(0));
            scope.spawn(|| run_client(1));
            self.wait_for_pushes();
            action();
        });
    }

    /// Waits until the clients have had more pushes acknowledged.
    pub fn wait_for_pushes(&self) {
        let expected_count = self.acknowledged_refs.lock().len() + 5;
        wait_until("pushes are acknowledged", || self.acknowledged_refs.lock().len() >= expected_count);
    }

    /// Checks that clones through `node_name` have every acknowledged ref with all of its objects.
    #[track_caller]
    pub fn assert_complete(&self, node_name: &str) {
        for (remote_index, remote) in self.remotes.iter().enumerate() {
            let mut expected_refs: BTreeMap<_, _> = self.local.list_refs();
            let acknowledged_refs = self.acknowledged_refs.lock().clone().into_iter();
            expected_refs.extend(
                acknowledged_refs.filter(|entry| entry.0 == remote_index).map(|(_, name, oid)| (name, oid)),
            );
            remote.wait_for_refs(node_name);
            let mirror = GitRepository::clone_remote(&["--mirror", &remote.get_url(node_name)]);
            mirror.check_objects();
            let actual_refs = mirror.list_refs();
            for (ref_name, oid) in &expected_refs {
                assert_eq!(
                    actual_refs.get(ref_name),
                    Some(oid),
                    "{ref_name} of {} on {node_name}",
                    remote.name
                );
            }
        }
    }
}
