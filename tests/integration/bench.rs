//! Small runs of the scenarios of `refquorum bench`, which checks every answer.

use serde_json::Value;

use crate::harness::*;

/// Runs the scenario in `arguments` against `cluster`, and returns the JSON report.
fn run_bench(cluster: &TestCluster, arguments: &str) -> Value {
    let mut command = create_command(&["bench"]);
    command.args(arguments.split(' ')).args(["--seed", "1", "--json", "--dir"]).arg(cluster.get_directory());
    serde_json::from_str(&expect_success(&mut command)).unwrap()
}

/// A run in which every request is refused has no wrong answer either.
#[track_caller]
fn assert_answered(report: &Value, operations: &[&str]) {
    let rows =
        || report["phases"].as_array().unwrap().iter().flat_map(|phase| phase["rows"].as_array().unwrap());
    for operation in operations {
        let is_answered = |row: &Value| row["operation"] == *operation && row["p50_ms"].is_number();
        assert!(rows().any(is_answered), "no answer to {operation}: {}", report["misses"]);
    }
}

#[test]
fn main_job_recovers_from_a_far_pause_a_lost_site_and_an_erased_disk() {
    let report = run_bench(
        &TestCluster::start_private(&["--set=group_count=8"]),
        "main --branches 40 --files 1 --read-rate 200 --push-rate 20 --warm-up 0s --duration 1s --fault-gap 200ms \
         --fault pause:far-1@200ms+1500ms --fault partition:west@1s+500ms --fault erase:east-1@2s+200ms",
    );
    assert_eq!(report["values"]["recoveries"].as_array().unwrap().len(), 4, "{}", report["values"]);
    assert_answered(&report, &["whole_push", "ref_lookup", "no_op_fetch"]);
}

#[test]
fn main_job_runs_over_https_with_real_git_clients_and_a_restart() {
    let cluster = TestCluster::start_private(&["--tls", "--set=group_count=8"]);
    assert!(cluster.get_node(EAST_1).url.starts_with("https://"));
    let report = run_bench(
        &cluster,
        "main --branches 40 --files 1 --read-rate 200 --push-rate 20 --warm-up 0s --duration 1s --git-clients 1 \
         --fault-gap 200ms --fault kill:far-1@500ms+200ms",
    );
    assert_answered(&report, &["whole_push", "ref_lookup", "git_push"]);
}

#[test]
fn main_job_clones_a_repository_of_the_large_shape() {
    let report = run_bench(
        &TestCluster::start_private(&["--set=group_count=8"]),
        "main --large --branches 40 --files 15000 --commits 200 --read-rate 200 --push-rate 20 --warm-up 0s \
         --duration 8s --clone-rate 2 --blobless-clone-rate 4",
    );
    assert_answered(&report, &["whole_push", "shallow_clone", "blobless_clone"]);
}

#[test]
fn main_job_reuses_its_repository_on_the_same_cluster_and_on_another_one() {
    let cache_directory = tempfile::tempdir().unwrap();
    let clusters = [(); 2].map(|()| TestCluster::start_private(&["--set=group_count=8"]));
    let create_bench_command = |cluster_index: usize, arguments: &str| {
        let common =
            "--files 1 --commits 5 --read-rate 200 --push-rate 20 --warm-up 0s --blobless-clone-rate 10";
        let mut command = create_command(&["bench"]);
        command.args(arguments.split(' ')).args(common.split(' ')).arg("--reuse").arg(cache_directory.path());
        command.args(["--json", "--dir"]).arg(clusters[cluster_index].get_directory());
        command
    };
    // Later runs find a moved main, surplus branches, missing branches, a main that a race has moved, and nothing.
    let runs = [
        (0, "main --duration 1s --branches 40 --seed 1"),
        (0, "main --duration 1s --branches 20 --seed 1 --main-rate 0"),
        (0, "main --duration 1s --branches 20 --seed 1 --main-rate 0"),
        (0, "race --baseline 1s --branches 30 --racers 5 --rounds 1 --round-interval 0s"),
        (0, "main --duration 1s --branches 30"),
        (1, "main --duration 1s --branches 30"),
    ];
    for (cluster_index, arguments) in runs {
        let output = expect_success(&mut create_bench_command(cluster_index, arguments));
        let report: Value = serde_json::from_str(&output).unwrap();
        assert_eq!(report["values"]["repository"], "bench/monorepo-1-small-1-files-5-commits");
        assert_answered(&report, &["whole_push", "blobless_clone"]);
        assert_eq!(report["phases"][0]["summary"][0]["name"], "push_up_to_64_kb near");
    }

    std::fs::write(cache_directory.path().join("small-1-files-5-commits-v1/state"), "corrupt data").unwrap();
    let output = create_bench_command(0, "main").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("invalid checksum"), "{output:?}");
}

#[test]
fn main_job_reports_disk_use_per_interval_and_for_the_live_data() {
    let report = run_bench(
        &TestCluster::start_private(&["--set=group_count=8"]),
        "main --branches 40 --files 1 --read-rate 200 --push-rate 20 --warm-up 0s --duration 1s \
         --report-interval 500ms --collect-afterwards",
    );
    for key in ["disk_bytes after 500ms", "disk_bytes after 1s", "disk_bytes_of_live_data"] {
        assert!(report["values"][key]["far-1"].as_u64() > Some(0), "key={key}: {}", report["values"]);
    }
}

#[test]
fn race_on_main_has_one_winner_in_each_round() {
    let report = run_bench(
        &TestCluster::start_private(&[]),
        "race --branches 40 --files 1 --read-rate 200 --push-rate 20 --warm-up 0s --baseline 0s --racers 50 \
         --rounds 5 --round-interval 0s",
    );
    let win_counts = report["values"]["wins_by_site"].as_object().unwrap().values();
    assert_eq!(win_counts.map(|count| count.as_u64().unwrap()).sum::<u64>(), 5);
}

#[test]
fn isolation_measures_the_standard_load_beside_each_other_load() {
    let report = run_bench(
        &TestCluster::start_private(&[]),
        "isolation --branches 40 --files 1 --read-rate 200 --push-rate 20 --warm-up 0s --duration 500ms \
         --large-pushes 1 --large-pack-size 1000000 --clones 2 --hot-read-rate 500 --hot-push-rate 50",
    );
    let names: Vec<_> = report["phases"].as_array().unwrap().iter().map(|phase| &phase["name"]).collect();
    assert_eq!(names, ["healthy", "large pushes", "clones", "hot reads", "hot pushes"]);
    assert!(report["values"]["hot_reads_answered_per_second"].is_number());
}

#[test]
fn large_pushes_reports_each_size_for_each_node() {
    let report = run_bench(&TestCluster::get_shared(), "large-pushes --sizes 200000,600000 --pushes 1");
    for size in [200_000, 600_000] {
        let medians = &report["values"][format!("median_post_milliseconds of {size} bytes")];
        assert!(NODES.iter().all(|node_name| medians[node_name].is_number()), "medians={medians}");
    }
}

#[test]
fn churn_creates_and_deletes_every_branch() {
    let report = run_bench(
        &TestCluster::start_private(&[]),
        "churn --branches 40 --files 1 --names 4000 --concurrency 5",
    );
    let rows =
        report["phases"].as_array().unwrap().iter().flat_map(|phase| phase["rows"].as_array().unwrap());
    let deletions = rows.filter(|row| row["operation"] == "branch_deletion" && row["site"] == "all");
    assert_eq!(deletions.map(|row| row["request_count"].as_u64().unwrap()).sum::<u64>(), 400);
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
        "fleet --repositories 100 --size-spread --restart --idle 100ms --duration 1s --push-rate 20 --read-rate 200",
    );
    assert_eq!(report["values"]["repository_count"], 100);
    assert!(report["values"]["restart_to_ready_seconds"].is_number());
    assert_answered(&report, &["cold_ref_lookup", "ref_lookup", "push_post"]);
}

#[test]
fn api_routes_answer_correctly_and_every_waiter_is_notified() {
    let report = run_bench(
        &TestCluster::start_private(&[]),
        "api --duration 20ms --clients 1 --entries 20 --large-file-size 300000 --waiters 50 --rounds 2 \
         --ref-counts 10,300 --timeout 30s",
    );
    let phases = report["phases"].as_array().unwrap();
    let count_requests = |phase_name: &str, operation: &str| {
        let rows = &phases.iter().find(|phase| phase["name"] == phase_name).unwrap()["rows"];
        let is_total = |row: &&Value| row["operation"] == operation && row["site"] == "all";
        rows.as_array().unwrap().iter().find(is_total).unwrap()["request_count"].as_u64().unwrap()
    };
    assert_eq!(count_requests("long poll", "notification"), 100);
    for phase_name in ["repository events", "cluster events"] {
        assert_eq!(count_requests(phase_name, "notification"), 8 * NODES.len() as u64);
    }
    assert!(count_requests("commit retry", "commit_retry") >= NODES.len() as u64);
    assert!(count_requests("push beside 300 refs", "whole_push") >= NODES.len() as u64);
    assert_answered(&report, &["whole_push"]);
}

#[test]
fn landing_runs_twice_with_one_seed_on_one_cluster() {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let cache_directory = tempfile::tempdir().unwrap();
    let arguments = format!(
        "land --branches 20 --files 1 --duration 1s --agents 10 --landing-rate 50 --timeout 60s --reuse {}",
        cache_directory.path().display()
    );
    for _ in 0..2 {
        assert_answered(&run_bench(&cluster, &arguments), &["landing"]);
    }
}

#[test]
fn landing_runs_beside_the_standard_load() {
    let report = run_bench(
        &TestCluster::start_private(&["--set=group_count=8"]),
        "land --beside-load --branches 20 --files 1 --read-rate 200 --push-rate 20 --warm-up 0s --duration 2s \
         --agents 10 --landing-rate 50 --timeout 60s",
    );
    assert_answered(&report, &["landing", "whole_push"]);
}
