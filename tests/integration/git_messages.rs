//! The errors that scripts match contain the messages of stock Git's server.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::harness::*;

/// Calls `check_server` with the URLs of an empty stock repository and of an empty one in the cluster.
fn check_both_servers(check_server: impl Fn(&str)) {
    let (cluster, stock) = (TestCluster::get_shared(), GitRepository::create_empty());
    check_server(stock.get_path().to_str().unwrap());
    check_server(&cluster.create_remote().get_url(EAST_1));
}

#[test]
fn reports_an_absent_commit_like_stock_git() {
    check_both_servers(|url| {
        let (local, oid) = (GitRepository::create_with_history(2), "1".repeat(40));
        local.run_git(&["push", url, "main:topic"]);
        let expected = format!("remote error: upload-pack: not our ref {oid}");
        assert_contains(&local.run_failing_git(&["fetch", url, &oid]), &expected);
    });
}

#[test]
fn reports_a_lost_race_like_stock_git() {
    check_both_servers(|url| {
        let (local, hook_directory) = (GitRepository::create_empty(), create_directory());
        let [first, second, _] = ["1", "2", "3"].map(|content| local.commit_file("file", content));
        let hook_file = hook_directory.path().join("pre-push");
        let setting = format!("core.hooksPath={}", hook_directory.path().display());
        for (concurrent_oid, expected) in [
            (&*first, "reference already exists".into()),
            (&second, format!("is at {second} but expected {first}")),
            ("", "unable to resolve reference 'refs/heads/topic'".into()),
        ] {
            // The hook runs between the advertisement and the commands.
            let script = format!("#!/bin/sh\ngit push --no-verify {url} {concurrent_oid}:refs/heads/topic\n");
            fs::write(&hook_file, script).unwrap();
            fs::set_permissions(&hook_file, fs::Permissions::from_mode(0o755)).unwrap();
            let output = local.run_failing_git(&["-c", &setting, "push", url, "main:topic"]);
            assert_contains(&output, &format!("cannot lock ref 'refs/heads/topic': {expected}"));
        }
    });
}
