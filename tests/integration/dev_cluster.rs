//! The `dev` commands.

use std::fs;
use std::process::Command;

use crate::harness::*;

fn create_dev_command(cluster: &TestCluster, arguments: &[&str]) -> Command {
    let mut command = create_command(&[&["dev"], arguments].concat());
    command.arg("--dir").arg(cluster.get_directory());
    command
}

fn get_pid(cluster: &TestCluster, node_name: &str) -> Option<u32> {
    cluster.read_description().unwrap().get_node(node_name).unwrap().pid
}

/// Returns the state letter of a process, or `None` if it has exited.
fn read_process_state(pid: u32) -> Option<char> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    status.rsplit_once(") ")?.1.chars().next().filter(|state| *state != 'Z')
}

#[test]
fn commands_have_taken_effect_when_they_exit() {
    let cluster = TestCluster::start_private(&[]);
    let run_dev = |arguments: &[&str]| expect_success(&mut create_dev_command(&cluster, arguments));
    let run_failing_dev = |arguments: &[&str]| expect_failure(&mut create_dev_command(&cluster, arguments));
    let pid = get_pid(&cluster, FAR_1).unwrap();
    for _ in 0..3 {
        run_dev(&["pause", FAR_1]);
        assert_eq!(read_process_state(pid), Some('T'));
        run_dev(&["resume", FAR_1]);
        assert_ne!(read_process_state(pid), Some('T'));
    }
    run_dev(&["partition", "east-1,east-2"]);
    run_dev(&["heal"]);
    std::thread::scope(|scope| {
        for node_name in NODES {
            scope.spawn(|| {
                let old_pid = get_pid(&cluster, node_name).unwrap();
                run_dev(&["kill", node_name]);
                assert_eq!((get_pid(&cluster, node_name), read_process_state(old_pid)), (None, None));
                run_dev(&["start", node_name]);
                assert!(read_process_state(get_pid(&cluster, node_name).unwrap()).is_some());
            });
        }
    });
    assert_eq!(run_dev(&["add-node", "west"]), "west-3");
    assert!(get_pid(&cluster, "west-3").is_some());
    assert_contains(&run_failing_dev(&["kill", "north-1"]), "unknown node \"north-1\"");
    assert_contains(&run_failing_dev(&["partition", "east-1,east-9"]), "unknown node \"east-9\"");
    assert_contains(&run_failing_dev(&["up"]), "already running");
}

#[test]
fn leaves_no_process_and_reopens_with_its_data_ports_and_token() {
    let mut cluster = TestCluster::start_private(&[]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    local.run_git(&["push", &cluster.open_remote("demo/hello").get_url(EAST_1), "main"]);
    for is_graceful in [true, false] {
        let pids = NODES.map(|node_name| get_pid(&cluster, node_name).unwrap());
        cluster.pause_node(WEST_1).unwrap();
        let have_nodes_exited = || pids.iter().all(|pid| read_process_state(*pid).is_none());
        if is_graceful {
            assert!(cluster.process.stop_cluster().unwrap().success());
            assert!(have_nodes_exited() && !cluster.get_directory().join("cluster.json").exists());
            fs::remove_dir_all(&cluster.get_node(EAST_1).data_directory).unwrap();
        } else {
            cluster.process.kill_cluster().unwrap();
            wait_until("all nodes have exited", have_nodes_exited);
        }
        assert_contains(&expect_failure(&mut create_dev_command(&cluster, &["heal"])), "not running");
        assert_contains(
            &expect_failure(&mut create_dev_command(&cluster, &["up", "--sites=east=5"])),
            "differs",
        );
        cluster.reopen_cluster();
        assert_eq!(cluster.read_description().unwrap().admin_token, cluster.description.admin_token);
        local.assert_mirrored_at(&cluster.open_remote("demo/hello").get_url(EAST_1));
    }
}

#[test]
fn rejects_invalid_settings_and_foreign_directories() {
    let directory = create_directory();
    let run_up = |argument| {
        expect_failure(
            create_command(&["dev", "up", "--base-port=0", argument, "--dir"]).arg(directory.path()),
        )
    };
    assert_contains(&run_up("--set=retension=1day"), "unknown field `retension`");
    assert_contains(&run_up("--sites=east=2,west=2"), "actual 4");
    fs::create_dir(directory.path().join("keys")).unwrap();
    assert_contains(&run_up("--far-rtt=30ms"), "is not part of a dev cluster");
}

#[test]
fn reopens_a_cluster_whose_founder_was_removed() {
    let mut cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=4"]);
    cluster.run_admin("cluster drain east-1");
    let remove_node = || cluster.call_api(WEST_1, "DELETE", "cluster/nodes/east-1", &serde_json::Value::Null);
    wait_until("east-1 is removed", || remove_node().status == 200);
    assert!(cluster.process.stop_cluster().unwrap().success());
    cluster.reopen_cluster();
    assert!(cluster.open_remote("demo/hello").list_refs(WEST_1).is_empty());
}
