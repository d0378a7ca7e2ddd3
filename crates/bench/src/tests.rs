//! Runs the scenarios that need only Git's protocol against stock Git, and against a faulty proxy.

use std::collections::HashMap;
use std::process::ExitCode;
use std::sync::Arc;

use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;

use crate::http::{Connection, Request};
use crate::stock::StockGit;
use crate::stock::local_server::LocalServer;
use crate::{BenchArguments, run_bench};

const SMALL_MONOREPO: &str = "--branches 40 --files 1 --commits 5";
const SMALL_LOAD: &str = "--warm-up 0s --push-rate 10 --read-rate 30 --main-rate 5 --max-push-size 100000 \
                          --read-mix no-op=2,listing=1,fetch=1";

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    arguments: BenchArguments,
}

/// Runs `bench ARGUMENTS`, in which `DIR` stands for a temporary directory, and returns its report.
fn run_command(arguments: &str) -> anyhow::Result<(ExitCode, Value)> {
    let directory = TempDir::new()?;
    let line = format!("bench {arguments} --timeout 60s --output DIR/report.json --plot DIR/plot.svg");
    let words = line.split_whitespace().map(|word| word.replace("DIR", directory.path().to_str().unwrap()));
    let exit_code = run_bench(Command::try_parse_from(words)?.arguments)?;
    assert!(std::fs::read_to_string(directory.path().join("plot.svg"))?.ends_with("</svg>\n"));
    Ok((exit_code, serde_json::from_slice(&std::fs::read(directory.path().join("report.json"))?)?))
}

/// Runs a scenario that must have no wrong answer, and only answers to each of `operations`.
fn check_scenario(arguments: &str, operations: &[&str]) -> Value {
    let (exit_code, report) = run_command(arguments).unwrap();
    assert_eq!(exit_code, ExitCode::SUCCESS, "{}", report["wrong_answers"]);
    let rows =
        || report["phases"].as_array().unwrap().iter().flat_map(|phase| phase["rows"].as_array().unwrap());
    for operation in operations {
        let is_answered = |row: &Value| row["operation"] == *operation && row["max_ms"].is_number();
        assert!(rows().any(is_answered), "no answer to {operation}: {}", report["misses"]);
    }
    report
}

#[test]
fn runs_the_main_job() {
    let arguments = format!(
        "--stock-git DIR --seed 1 --duration 2s --clone-rate 4 --git-clients 1 {SMALL_MONOREPO} {SMALL_LOAD}"
    );
    let operations = [
        "whole_push",
        "push_post",
        "main_push",
        "no_op_fetch",
        "one_commit_fetch",
        "shallow_clone",
        "git_push",
        "git_push_to_no_op_server",
    ];
    assert_ne!(check_scenario(&arguments, &operations)["push_series"], serde_json::json!([]));
}

#[test]
fn finds_one_winner_in_each_round_of_a_race() {
    let arguments = format!(
        "race --stock-git DIR --racers 12 --rounds 3 --round-interval 0s --baseline 0s {SMALL_MONOREPO} {SMALL_LOAD}"
    );
    assert_eq!(
        check_scenario(&arguments, &["race_winner", "race_loser"])["values"]["wins_by_site"]["stock-git"],
        3
    );
}

#[test]
fn runs_the_fetch_and_churn_scenarios() {
    let arguments = "fetch --stock-git DIR --duration 100ms --concurrency 2 --simultaneous-clients 3 --rounds 2 --pushes 2";
    let operations = ["no_op_fetch", "one_commit_fetch", "shallow_clone", "full_clone", "simultaneous_fetch"];
    check_scenario(&format!("{arguments} {SMALL_MONOREPO}"), &operations);
    let arguments = format!("churn --stock-git DIR --names 45 --concurrency 2 {SMALL_MONOREPO}");
    check_scenario(&arguments, &["branch_creation", "branch_deletion"]);
}

#[test]
fn shares_a_monorepo_between_shards_and_refuses_to_reuse_it() {
    let directory = TempDir::new().unwrap();
    let server = StockGit::start_server(directory.path()).unwrap();
    let arguments = format!(
        "--url {}/monorepo.git --seed 2 --duration 1s --prebuild 500ms {SMALL_MONOREPO} {SMALL_LOAD}",
        server.get_url()
    );
    std::thread::scope(|scope| {
        for shard in ["0/2", "1/2"] {
            let arguments = format!("{arguments} --shard {shard}");
            scope.spawn(move || check_scenario(&arguments, &["whole_push", "no_op_fetch"]));
        }
    });
    assert!(run_command(&arguments).unwrap_err().to_string().contains("cannot import main"));
}

#[test]
fn fails_on_a_server_that_caches_the_value_of_main() {
    let directory = TempDir::new().unwrap();
    let server = StockGit::start_server(directory.path()).unwrap();
    let address = server.get_url().trim_start_matches("http://").parse().unwrap();
    let cache = Arc::new(Mutex::new(HashMap::<Bytes, Bytes>::new()));
    let forward_request = move |request: http::Request<Bytes>| {
        let cache = cache.clone();
        async move {
            let service = request.uri().path().rsplit('/').next().unwrap();
            let headers = match service {
                "refs" => String::new(),
                "git-upload-pack" => {
                    format!("Git-Protocol: version=2\r\nContent-Type: application/x-{service}-request\r\n")
                }
                _ => format!("Content-Type: application/x-{service}-request\r\n"),
            };
            let (method, path) = (request.method().as_str(), request.uri().to_string());
            let forwarded = Request {
                method,
                path: [&path, "", "", ""],
                token: None,
                headers: &headers,
                body: request.body(),
            };
            let mut connection = Connection::connect_to_address(address).await?;
            let mut body =
                Bytes::copy_from_slice(connection.exchange_request("localhost", &forwarded).await?.body);
            if request.body().ends_with(b"ref-prefix refs/heads/main\n0000") {
                body = cache.lock().entry(request.body().clone()).or_insert(body).clone();
            }
            Ok(http::Response::new(body))
        }
    };
    let proxy = LocalServer::start_server(1, forward_request).unwrap();
    let arguments = format!(
        "--url {}/monorepo.git --seed 3 --duration 3s {SMALL_MONOREPO} {SMALL_LOAD}",
        proxy.get_url()
    );
    let (exit_code, report) = run_command(&arguments).unwrap();
    assert_eq!(exit_code, ExitCode::FAILURE);
    assert!(report["wrong_answers"].to_string().contains("before the read"), "{}", report["wrong_answers"]);
}
