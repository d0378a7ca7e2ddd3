//! Runs the commands that read `cluster.json` against a local cluster with HTTPS.

use crate::harness::*;

#[test]
fn trusts_the_authority_of_a_local_cluster_and_names_the_scheme_that_the_check_needs() {
    let cluster = TestCluster::start_private(&["--tls", "--set=group_count=8"]);
    cluster.run_admin("repo create acme/app");
    assert_eq!(cluster.run_admin("repo list acme"), "acme/app");

    let mut command = create_command(&["check", "--duration=1s", "--cluster"]);
    command.arg(cluster.get_directory().join("cluster.json"));
    let output = expect_failure(command.arg("--dir").arg(cluster.get_directory().join("check")));
    assert_contains(&output, "the check needs http:// URLs");
}
