//! Checks that the modules of `cluster` and `server` depend only on their own layer and lower ones.

mod rules;
mod source;
mod tests;

use std::path::Path;

use rules::{Layers, list_violations};

const CLUSTER_LAYERS: Layers = &[
    &["node"],
    &["migration"],
    &["events"],
    &["landing"],
    &["recovery"],
    &["seat_copy"],
    &["membership"],
    &["maintenance"],
    &["repository"],
    &["divergence"],
    &["anti_entropy"],
    &["proxy"],
    &["collector"],
    &["replica_host"],
    &["admission"],
    &["object_transfer"],
    &["tables"],
    &["credential"],
    // `NodeContext` and its fields.
    &[
        "context",
        "cluster_clock",
        "cluster_version",
        "cluster_view",
        "disk_stall",
        "event_log",
        "peer_connections",
        "retention",
        "rpc",
    ],
    &["data_directory"],
    &["job"],
    &["environment"],
    &["error"],
    &["encoding", "repetition"],
];

const SERVER_LAYERS: Layers = &[
    &["node"],
    &["listener"],
    &["peer_requests"],
    &["dispatch"],
    &["smart_http"],
    &["route_proxy"],
    &["api"],
    &["read_batch"],
    &["token_expiry"],
    &["proxy"],
    &["idempotency"],
    &["body"],
    &["listing"],
    &["access"],
    &["audit_log"],
    &["call"],
    &["state"],
    &["tls"],
    &["metrics"],
    &["log_output"],
    &["hot_repositories"],
    &["request_rates"],
    &["proxy_pacing"],
    &["blocking"],
    &["catalog_limits"],
    &["route"],
    &["response"],
    &["budget"],
    &["clone_queue"],
    &["task_queue"],
    &["connection"],
    &["token"],
    &["error"],
    &["error_message"],
];

fn check_crate(crate_name: &str, layers: Layers) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("crates").join(crate_name).join("src");
    let violations = list_violations(layers, &|path| std::fs::read_to_string(directory.join(path)).ok());
    assert!(violations.is_empty(), "crate {crate_name} violates its layers:\n{}", violations.join("\n"));
}

#[test]
fn cluster_depends_only_downward() {
    check_crate("cluster", CLUSTER_LAYERS);
}

#[test]
fn server_depends_only_downward() {
    check_crate("server", SERVER_LAYERS);
}
