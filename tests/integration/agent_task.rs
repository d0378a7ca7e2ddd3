//! The commands of `docs/agents.md`.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::*;

#[test]
fn completes_the_documented_task() {
    let (cluster, directory) = (TestCluster::get_shared(), GitRepository::create_uninitialized());
    let blocks = include_str!("../../docs/agents.md").split("```sh\n").skip(1);
    let mut script: String = blocks.map(|block| block.split_once("```").unwrap().0).collect();
    script += "echo \"$AGENT_TOKEN\"";
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_refquorum")).parent().unwrap();
    let git_command = directory.create_command(&[]);
    let output = expect_success(
        Command::new("sh")
            .args(["-euc", &script])
            .current_dir(directory.get_path())
            .envs(git_command.get_envs().filter_map(|(name, value)| Some((name, value?))))
            .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
            .env("REFQUORUM_URL", &cluster.get_node(EAST_1).url)
            .env("REFQUORUM_TOKEN", cluster.sign_admin_token()),
    );

    let (mut remote, oid) =
        (cluster.open_remote("acme/parser"), directory.run_git(&["-C", "work", "rev-parse", "HEAD"]));
    remote.assert_refs(&[(MAIN, oid.trim())]);
    assert_contains(&output, "+fn parse_line() {}");
    let mut events = output.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let is_landing =
        |event: Value| event["ref"] == MAIN && event["oid"] == oid.trim() && event["subject"] == "agent 42";
    assert!(events.any(is_landing), "output={output}");
    remote.token = output.lines().last().unwrap().into();
    remote.send_get(WEST_1, "/refs").expect_error(401);
}
