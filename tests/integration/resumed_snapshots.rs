//! A regular file stands in for the vmclock device. No test resumes a real virtual machine.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use crate::harness::*;
use crate::transfer::write_script;

const COUNTER_OFFSET: u64 = 104;

#[test]
fn node_stops_voting_after_a_change_of_the_generation_until_it_has_merged() {
    let (cluster, directory) = (TestCluster::start_private(&["--set", "group_count=8"]), create_directory());
    let (path, config_path) = (directory.path().join("vmclock"), cluster.get_config_file(EAST_1));
    fs::write(&path, [&b"VCLK"[..], &[0; 20], &0x100_u64.to_le_bytes(), &[0; 80]].concat()).unwrap();
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("vmclock_file = {path:?}\n{config}")).unwrap();
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let mut node = PreloadedNode::replace_process(&cluster, EAST_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    remote.wait_for_refs(WEST_1);

    File::options().write(true).open(&path).unwrap().write_all_at(&[1], COUNTER_OFFSET).unwrap();
    remote.call_api(WEST_1, "GET", "/refs", &serde_json::Value::Null).expect_status(503);
    assert_eq!(node.process.wait_for_exit().code(), Some(1));
    assert_contains(&cluster.read_log(EAST_1), "resumed from a snapshot");

    // The witness is that of the previous generation.
    let _node = PreloadedNode::spawn_process(&cluster, EAST_1, 0);
    wait_until("west-1 reaches east-1", || cluster.read_node_status(WEST_1, EAST_1)["is_reachable"] == true);
    remote.call_api(WEST_1, "GET", "/refs", &serde_json::Value::Null).expect_status(503);
    assert_contains(&cluster.read_log(EAST_1), "no witness");
    [WEST_2, FAR_1].iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    assert_eq!(remote.wait_for_refs(EAST_1)[MAIN], oid);
}

#[test]
fn only_a_node_of_a_dev_cluster_starts_beside_an_unreadable_counter() {
    let (cluster, directory) = (TestCluster::start_private(&["--set", "group_count=8"]), create_directory());
    let wrapper = directory.path().join("refquorum");
    // With `-D`, the node keeps the id of this process.
    let options = "-D -qq -o /dev/null -P /dev/vmclock0 -e inject=openat:error=EACCES";
    write_script(&wrapper, &format!("#!/bin/sh\nexec strace {options} '{EXECUTABLE}' \"$@\""));
    cluster.kill_nodes(&[EAST_1]);
    let mut node = Command::new(&wrapper);
    node.args(["node", "--config"]).arg(cluster.get_config_file(EAST_1));
    assert_contains(&expect_failure(&mut node), "cannot read the generation counter");

    expect_success(cluster.create_admin_command("dev start east-1").arg("--binary").arg(&wrapper));
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
}
