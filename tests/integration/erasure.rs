//! An erasing collection and a purge remove a secret from every file of every node.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::*;
use crate::history::Backup;
use crate::packing::{SMALL_PACKS, list_packs};
use crate::snapshot_clones::SMALL_SNAPSHOT_CACHE;

/// Random bytes, which zlib stores verbatim.
pub struct Secret(pub Vec<u8>);

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

impl Secret {
    pub fn generate_new() -> Self {
        Self(generate_random_bytes(2000))
    }

    /// Searches the data directory, including its unlinked files that the node has open. A header of a log frame
    /// can split the secret, so either of two samples counts.
    pub fn find_files(&self, cluster: &TestCluster, node_name: &str) -> Vec<PathBuf> {
        let description = cluster.read_description().unwrap();
        let node = description.get_node(node_name).unwrap();
        let descriptors =
            node.pid.into_iter().flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap());
        let open_files = descriptors.flatten().map(|entry| entry.path()).filter(|path| {
            path.read_link()
                .is_ok_and(|target| target.starts_with(node.data_directory.canonicalize().unwrap()))
        });
        let has_sample = |bytes: Vec<u8>| {
            bytes.windows(16).any(|window| window == &self.0[100..116] || window == &self.0[1000..1016])
        };
        let paths = list_files(&node.data_directory).into_iter().chain(open_files);
        paths.filter(|path| std::fs::read(path).is_ok_and(has_sample)).collect()
    }

    pub fn wait_until_stored(&self, cluster: &TestCluster, node_names: &[&str]) {
        for node_name in node_names {
            wait_until("the node stores the secret", || !self.find_files(cluster, node_name).is_empty());
        }
    }

    #[track_caller]
    pub fn assert_erased(&self, cluster: &TestCluster) {
        for node in &cluster.description.nodes {
            assert_eq!(self.find_files(cluster, &node.name), [] as [PathBuf; 0], "node={}", node.name);
        }
    }
}

/// Pushes a harmless commit, and one with a secret on top of it.
pub fn push_secret(remote: &Remote, local: &GitRepository) -> Secret {
    let secret = Secret::generate_new();
    local.commit_file("harmless", generate_random_bytes(20_000));
    local.commit_file("secret", &secret.0);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    secret
}

pub fn rewind_main(remote: &Remote, local: &GitRepository) {
    local.run_git(&["push", &remote.get_url(EAST_1), "+main~:refs/heads/main"]);
}

#[test]
fn collection_through_one_url_erases_a_secret_from_data_files_logs_and_snapshots() {
    let cluster = TestCluster::start_private(&[SMALL_SNAPSHOT_CACHE]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    // A clone of this many objects leaves a snapshot.
    for number in 0..4200 {
        std::fs::write(local.get_path().join(number.to_string()), number.to_string()).unwrap();
    }
    local.run_git(&["add", "."]);
    local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let secret = push_secret(&remote, &local);
    // A replica that is behind would proxy the clone.
    remote.wait_until_converged(EAST_1);
    GitRepository::clone_remote(&["--no-checkout", "--depth=1", &remote.get_url(WEST_1)]);
    let is_snapshot = |path: &PathBuf| {
        path.read_link().is_ok_and(|target| target.parent().is_some_and(|parent| parent.ends_with("spool")))
    };
    // This restarts the node, which keeps its snapshot.
    let backup = Backup::new(&remote, WEST_1);
    wait_until("the restarted node has opened its snapshot", || {
        secret.find_files(&cluster, WEST_1).iter().any(is_snapshot)
    });
    secret.wait_until_stored(&cluster, &NODES);
    rewind_main(&remote, &local);

    let mut command = create_command(&["repo", "gc", &remote.name, "--retention", "0s"]);
    expect_success(
        command.args(["--url", &cluster.get_node(EAST_2).url]).env("REFQUORUM_TOKEN", &remote.token),
    );
    secret.assert_erased(&cluster);
    let secret_oid = local.resolve_revision("main");
    for node_name in NODES {
        GitRepository::create_empty().run_failing_git(&["fetch", &remote.get_url(node_name), &secret_oid]);
        remote.send_get(node_name, &format!("/files/secret?revision={secret_oid}")).expect_status(404);
    }
    cluster.kill_nodes(&NODES);
    cluster.restart_nodes(&NODES);
    for node_name in NODES {
        let clone = GitRepository::clone_remote(&["--no-checkout", &remote.get_url(node_name)]);
        assert_eq!(clone.resolve_revision("HEAD"), local.resolve_revision("main~"));
    }
    secret.assert_erased(&cluster);
    backup.restore_node(&cluster);
    wait_until("the restored disk is erased", || secret.find_files(&cluster, WEST_1).is_empty());
}

#[test]
fn erasure_names_a_stopped_replica_and_its_repetition_completes_it() {
    let cluster = TestCluster::start_private(&[]);
    for command in ["gc --retention 0s", "purge"] {
        let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
        let secret = push_secret(&remote, &local);
        secret.wait_until_stored(&cluster, &NODES);
        cluster.kill_nodes(&[WEST_2]);
        rewind_main(&remote, &local);
        remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
        let line = format!("repo {command} {}", remote.name);
        assert_contains(
            &expect_failure(&mut cluster.create_admin_command(&line)),
            "not erased from west-2 (",
        );

        cluster.restart_nodes(&[WEST_2]);
        cluster.wait_until_settled(EAST_1);
        cluster.run_admin(&line);
        secret.assert_erased(&cluster);
    }
}

#[test]
fn purge_erases_every_repository_of_the_name() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let deleted_secret = push_secret(&remote, &GitRepository::create_empty());
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    let live_secret = push_secret(&remote, &GitRepository::create_empty());
    let other_remote = cluster.create_remote();
    push_secret(&other_remote, &GitRepository::create_empty());
    [&deleted_secret, &live_secret].iter().for_each(|secret| secret.wait_until_stored(&cluster, &NODES));

    remote.call_api(FAR_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    [&deleted_secret, &live_secret].iter().for_each(|secret| secret.assert_erased(&cluster));
    for node_name in NODES {
        GitRepository::clone_remote(&[&other_remote.get_url(node_name)]);
    }
}

#[test]
fn erasure_reaches_a_former_replica() {
    let mut cluster = TestCluster::start_private(&["--set", "group_count=4"]);
    let node = cluster.add_node("far").unwrap();
    cluster.wait_until_ready(&node.name, TIMEOUT).unwrap();
    cluster.description.nodes.push(node);
    cluster.wait_until_settled(EAST_1);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = push_secret(&remote, &local);
    let description = remote.send_get(EAST_1, "").expect_json(200);
    let former_replica = description["replicas"][2].as_str().unwrap();
    secret.wait_until_stored(&cluster, &[former_replica]);
    cluster.run_admin(&format!("cluster drain {former_replica}"));
    wait_until("the seat has moved", || !remote.send_get(EAST_1, "").text.contains(former_replica));
    cluster.wait_until_settled(EAST_1);
    rewind_main(&remote, &local);

    cluster.kill_nodes(&[former_replica]);
    let request = json!({"retention_seconds": 0, "erase": true});
    assert_contains(
        &remote.call_api(EAST_1, "POST", "/gc", &request).expect_status(504).text,
        former_replica,
    );
    assert_ne!(secret.find_files(&cluster, former_replica), [] as [PathBuf; 0]);
    cluster.restart_nodes(&[former_replica]);
    wait_until("the erasure succeeds", || remote.call_api(EAST_1, "POST", "/gc", &request).status == 200);
    secret.assert_erased(&cluster);
}

#[test]
fn erases_a_secret_while_the_repository_receives_pushes() {
    let cluster = TestCluster::start_private(&[]);
    let workload = Workload::create_repositories(&cluster, 1);
    let remote = &workload.remotes[0];
    workload.run_under_load(&NODES, || {
        for node_name in NODES {
            let (local, secret) = (GitRepository::create_empty(), Secret::generate_new());
            local.commit_file("secret", &secret.0);
            for refspec in ["main:leak", ":leak"] {
                local.run_git(&["push", &remote.get_url(node_name), refspec]);
            }
            let request = json!({"retention_seconds": 0, "erase": true});
            remote.call_api(node_name, "POST", "/gc", &request).expect_status(200);
            secret.assert_erased(&cluster);
            workload.wait_for_pushes();
        }
    });
    NODES.into_iter().for_each(|node_name| workload.assert_complete(node_name));
}

#[test]
fn collection_erases_a_secret_from_the_packed_history() {
    let cluster = TestCluster::start_private(&SMALL_PACKS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(50));
    let secret = push_secret(&remote, &local);
    for node_name in NODES {
        wait_until("a pack has the secret", || {
            let paths = secret.find_files(&cluster, node_name);
            let packs = list_packs(&cluster, node_name);
            packs.len() > 2 && paths.iter().any(|path| packs.last() == Some(path))
        });
    }
    rewind_main(&remote, &local);
    remote
        .call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true}))
        .expect_status(200);
    secret.assert_erased(&cluster);
    GitRepository::clone_remote(&[&remote.get_url(WEST_1)]).check_objects();
}
