//! Clusters, HTTP requests and Git clients for the tests.

mod cluster;
mod commits;
mod deployment;
mod git;
mod git_proxy;
mod http;
mod load;
pub mod memory;
pub mod pack;
mod preload;
mod process;
mod remote;
mod request_hook;
mod socket;

use std::process::{Command, Output};
use std::time::{Duration, Instant};

pub use cluster::{EAST_1, EAST_2, FAR_1, NODES, TestCluster, WEST_1, WEST_2, is_audit_line};
pub use commits::build_file_commit;
pub use deployment::Deployment;
pub use git::GitRepository;
pub use git_proxy::GitProxy;
pub use http::Response;
pub use load::Workload;
pub use preload::{DiskState, PreloadedNode, ProcessFault, preload_faults};
pub use process::NodeProcess;
pub use remote::{RefUpdate, Remote};
pub use socket::{build_creation, exchange_request};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_refquorum");
/// Bounds every wait. It detects hangs and says nothing about speed.
pub const TIMEOUT: Duration = Duration::from_secs(90);
/// For mock servers. The nodes of other tests keep calling the former ports of their stopped peers on 127.0.0.1.
pub const MOCK_ADDRESS: &str = "127.0.0.2:0";
pub const MAIN: &str = "refs/heads/main";

pub fn create_directory() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

pub fn generate_random_bytes(length: usize) -> Vec<u8> {
    std::iter::repeat_with(rand::random).take(length).collect()
}

pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments);
    command
}

pub fn send_signal(pid: u32, signal: &str) {
    expect_success(Command::new("sh").args(["-c", &format!("kill -{signal} {pid}")]));
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < TIMEOUT,
            "timeout={TIMEOUT:?} exceeded while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn assert_contains(actual: &str, expected: &str) {
    assert!(actual.contains(expected), "expected {expected:?} in:\n{actual}");
}

fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr[..]].concat()).into_owned()
}

/// Returns the trimmed standard output of a command that must succeed.
#[track_caller]
pub fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{:?} failed:\n{}", command.get_args(), format_output(&output));
    String::from_utf8_lossy(&output.stdout).trim().to_owned()
}

/// Returns all output of a command that must fail.
#[track_caller]
pub fn expect_failure(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{:?} succeeded:\n{}", command.get_args(), format_output(&output));
    format_output(&output)
}

/// Returns all output of `command` on a pseudo-terminal, whatever its exit status is.
pub fn run_on_terminal(command: &Command) -> String {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line: String =
        words.map(|word| format!("'{}' ", word.to_str().unwrap().replace('\'', r"'\''"))).collect();
    let mut script = Command::new("script");
    script.args(["--quiet", "--command", &line, "/dev/null"]).envs([("TERM", "xterm"), ("SHELL", "/bin/sh")]);
    script.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    format_output(&script.output().unwrap())
}
