//! The dashboard and the alert rules in `deploy`, evaluated by Prometheus.

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;

#[test]
#[ignore = "needs prometheus and promtool"]
fn prometheus_has_series_for_every_dashboard_query_and_evaluates_every_alert() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let targets = NODES.map(|name| cluster.get_node(name).url.trim_start_matches("http://"));
    let config = json!({
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/deploy/alerts.yml")],
        "scrape_configs": [{"job_name": "refquorum", "static_configs": [{"targets": targets}]}],
    });
    std::fs::write(directory.path().join("prometheus.yml"), config.to_string()).unwrap();
    let (mut command, log_file) = (Command::new("prometheus"), directory.path().join("log"));
    std::fs::write(&log_file, "").unwrap();
    command.current_dir(directory.path());
    command.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address=127.0.0.1:0",
    ]);
    let _process = NodeProcess::spawn_node(command, &log_file);
    let find_url = || {
        let log = std::fs::read_to_string(&log_file).ok()?;
        Some(format!("http://{}", log.split_once("\"Listening on\" address=")?.1.split_once('\n')?.0))
    };
    wait_until("Prometheus listens", || find_url().is_some());
    let url = find_url().unwrap();

    let dashboard: Value = serde_json::from_str(include_str!("../../deploy/grafana-dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = Vec::from_iter(panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()));
    assert!(targets.len() >= 15, "target_count={}", targets.len());
    for target in targets {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        wait_until(&format!("{query} has a series"), || {
            let output = Command::new("promtool").args(["query", "instant", &url, &query]).output().unwrap();
            output.status.success() && String::from_utf8(output.stdout).unwrap().contains("=>")
        });
    }
    wait_until("every alert rule has been evaluated without an error", || {
        let mut response =
            ureq::get(format!("{url}/api/v1/rules")).config().proxy(None).build().call().unwrap();
        let response: Value = serde_json::from_str(&response.body_mut().read_to_string().unwrap()).unwrap();
        response["data"]["groups"][0]["rules"].as_array().unwrap().iter().all(|rule| rule["health"] == "ok")
    });
}
