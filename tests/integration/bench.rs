//! Small runs of the scenarios of `refquorum bench`, which checks every answer.

use serde_json::Value;

use crate::harness::*;

/// Runs the scenario in `arguments` against `cluster`, and returns the JSON report.
fn run_bench(cluster: &TestCluster, arguments: &str) -> Value {
    let mut command = create_command(&["bench"]);
    command.args(arguments.split(' ')).args(["--seed", "1", "--json", "--dir"]).arg(cluster.get_directory());
    serde_json::from_str(&expect_success(&mut command)).unwrap()
}

#[test]
fn cleanup_race_loses_nothing_and_removes_garbage() {
    let report = run_bench(
        &TestCluster::start_private(&[]),
        "cleanup --pushes 40 --branches 40 --files 1 --read-rate 200 --push-rate 20 --baseline 1s --duration 2s",
    );
    let values = &report["values"];
    assert!(values["applied_update_count"].as_u64().unwrap() > 0, "{values}");
    assert_eq!(values["nodes_that_serve_garbage"], Value::Array(Vec::new()));
    for node_name in NODES {
        assert!(values["removed_object_counts_afterwards"][node_name].as_u64().unwrap() > 0, "{values}");
    }
}

#[test]
fn fleet_is_readable_after_a_restart() {
    let report = run_bench(
        &TestCluster::start_private(&[]),
        "fleet --repositories 100 --restart --idle 100ms --duration 1s --push-rate 20 --read-rate 200",
    );
    assert_eq!(report["values"]["repository_count"], 100);
    assert!(report["values"]["restart_to_ready_seconds"].is_number());
}
