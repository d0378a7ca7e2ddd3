//! A short run of `refquorum check`. See `docs/guarantees.md`.

use crate::harness::*;

/// Returns the number of successful operations in a row of the report.
fn parse_success_count(report: &str, operation: &str) -> usize {
    let counts = report.lines().find_map(|line| line.strip_prefix(operation));
    counts.and_then(|counts| counts.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}

#[test]
fn keeps_the_guarantees_under_faults() {
    let parent = create_directory();
    let directory = parent.path().join("run");
    let mut command = create_command(&["check", "--seed=1", "--clients-per-node=1", "--ignore-timing"]);
    command.args(["--retention=0s", "--faults=isolate-two,kill-all,erase-two", "--dir"]).arg(&directory);
    let report = expect_success(&mut command);
    assert_contains(&report, "3 recorded faults");
    for operation in ["push", "atomic push", "lookup", "listing", "fetch", "git clone", "mirror clone"] {
        assert!(parse_success_count(&report, operation) > 0, "no successful {operation} in:\n{report}");
    }

    // The same history fails once its acknowledged writes are relabeled as refused.
    let history_file = directory.join("history.jsonl");
    let check_file = || {
        let mut command = create_command(&["check", "--ignore-timing", "--history"]);
        command.arg(&history_file);
        command
    };
    expect_success(&mut check_file());
    let history = std::fs::read_to_string(&history_file).unwrap();
    std::fs::write(&history_file, history.replace(r#""Success""#, r#"{"Refused":""}"#)).unwrap();
    assert_contains(&expect_failure(&mut check_file()), "VIOLATED: Outcomes");
}

#[test]
fn keeps_retained_values_through_erased_disks() {
    let parent = create_directory();
    let mut command = create_command(&["check", "--seed=1", "--clients-per-node=1", "--ignore-timing"]);
    command.args(["--faults=erase-two", "--dir"]).arg(parent.path().join("run"));
    let report = expect_success(&mut command);
    assert_contains(&report, "1 recorded faults");
    for operation in ["history", "restore values"] {
        assert!(parse_success_count(&report, operation) > 0, "no successful {operation} in:\n{report}");
    }
}

#[test]
fn keeps_retained_values_and_repositories_through_reboots_and_restored_images() {
    let parent = create_directory();
    let mut command = create_command(&["check", "--seed=2", "--clients-per-node=1", "--ignore-timing"]);
    command
        .args(["--faults=reboot-several,reboot-all,restore-image", "--dir"])
        .arg(parent.path().join("run"));
    let report = expect_success(&mut command);
    assert_contains(&report, "3 recorded faults");
    for operation in ["git shallow clone", "git fetch", "history", "restore values", "revoke token"] {
        assert!(parse_success_count(&report, operation) > 0, "no successful {operation} in:\n{report}");
    }
}

/// Checks `Availability`, `RefusalTime` and `NotificationTime` too, which other tests could break by using all cores.
#[test]
#[ignore = "needs an idle machine"]
fn keeps_the_time_guarantees_under_faults() {
    let parent = create_directory();
    let mut command = create_command(&["check", "--seed=1", "--clients-per-node=1"]);
    command.arg(
        "--faults=pause-one,kill-one,isolate-one,pause-two,kill-two,isolate-two,isolate-site,stop-three",
    );
    let report = expect_success(command.arg("--dir").arg(parent.path().join("run")));
    assert_contains(&report, "8 recorded faults");
    for operation in ["push", "lookup", "long poll"] {
        assert!(parse_success_count(&report, operation) > 0, "no successful {operation} in:\n{report}");
    }
}
