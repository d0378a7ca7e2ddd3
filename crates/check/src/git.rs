//! Runs the `git` program with its default settings, and classifies its failures.

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::history::{Refs, Rejection, Response};

/// Git waits for a silent server without a limit by default.
const IDLE_TIMEOUT_SECONDS: &str = "30";
const REFUSAL_KEYWORDS: [&str; 4] = ["no quorum", "overloaded", "error: 503", "error: 429"];
const STALE_KEYWORDS: [&str; 3] = ["stale", "(fetch first)", "(non-fast-forward)"];
/// Git also prints "Authentication failed", without a message of the server, if the connection after the 401 fails.
const CONNECTION_ERROR_KEYWORDS: [&str; 3] =
    ["RPC failed; curl", "unable to access", "Authentication failed"];

/// A temporary directory for one clone.
pub struct LocalRepository(TempDir);

pub fn format_remote_url(base_url: &str, token: &str, repository: &str) -> String {
    format!("{}/{repository}.git", base_url.replacen("://", &format!("://git:{token}@"), 1))
}

fn classify_failure(message: String) -> Response {
    let has_keyword = |keywords: &[&str]| keywords.iter().any(|keyword| message.contains(keyword));
    if has_keyword(&["outcome unknown", "error: 504"]) {
        Response::Unknown(message)
    } else if has_keyword(&REFUSAL_KEYWORDS) {
        Response::Refused(message)
    } else if has_keyword(&["not our ref"]) {
        Response::Rejected(Rejection::MissingObject, message)
    } else if has_keyword(&STALE_KEYWORDS) {
        Response::Rejected(Rejection::Stale, message)
    } else if has_keyword(&CONNECTION_ERROR_KEYWORDS) && !has_keyword(&["URL returned error", "remote: "]) {
        Response::Unknown(message)
    } else {
        Response::Invalid(message)
    }
}

impl LocalRepository {
    pub fn create_directory(parent: &Path) -> Result<Self, Response> {
        tempfile::tempdir_in(parent).map(Self).map_err(|error| {
            Response::Invalid(format!("cannot create a directory in {}: {error}", parent.display()))
        })
    }

    /// Returns the trimmed standard output.
    pub fn run_git(&self, arguments: &[&str]) -> Result<String, Response> {
        let mut command = Command::new("git");
        command.args(arguments).current_dir(&self.0).env_clear();
        command.envs(std::env::vars_os().filter(|(name, _)| name == "PATH"));
        // Without this, a command after a failed clone would use a repository above the directory.
        command.envs(self.0.path().parent().map(|parent| ("GIT_CEILING_DIRECTORIES", parent)));
        command.envs([
            ("GIT_CONFIG_NOSYSTEM", "1"),
            ("GIT_TERMINAL_PROMPT", "0"),
            ("GIT_HTTP_LOW_SPEED_LIMIT", "1"),
            ("GIT_HTTP_LOW_SPEED_TIME", IDLE_TIMEOUT_SECONDS),
            ("GIT_AUTHOR_NAME", "refquorum check"),
            ("GIT_COMMITTER_NAME", "refquorum check"),
            ("EMAIL", "check@example.com"),
        ]);
        let output =
            command.output().map_err(|error| Response::Invalid(format!("cannot run git: {error}")))?;
        match output.status.success() {
            true => Ok(String::from_utf8_lossy(&output.stdout).trim().into()),
            false => Err(classify_failure(format!(
                "git {} ended with {}: {}",
                arguments[0],
                output.status,
                String::from_utf8_lossy(&output.stderr).trim()
            ))),
        }
    }

    /// Returns the refs under `local_prefix`, with `remote_prefix` in its position.
    pub fn list_refs(&self, local_prefix: &str, remote_prefix: &str) -> Result<Refs, Response> {
        let listing = self.run_git(&["for-each-ref", "--format=%(refname) %(objectname)"])?;
        let refs = listing.lines().filter_map(|line| line.strip_prefix(local_prefix)?.split_once(' '));
        Ok(refs
            .filter(|(name, _)| *name != "HEAD")
            .map(|(name, oid)| (format!("{remote_prefix}{name}"), oid.into()))
            .collect())
    }

    pub fn list_remote_branches(&self) -> Result<Refs, Response> {
        self.list_refs("refs/remotes/origin/", "refs/heads/")
    }

    /// Omits the remote-tracking refs of deleted branches, which a fetch keeps by default.
    pub fn list_fetched_branches(&self) -> Result<Refs, Response> {
        let fetch_head = std::fs::read_to_string(self.0.path().join(".git/FETCH_HEAD"))
            .map_err(|error| Response::Invalid(format!("cannot read FETCH_HEAD: {error}")))?;
        let mut refs = self.list_remote_branches()?;
        refs.retain(|name, _| fetch_head.contains(&format!("branch '{}'", &name["refs/heads/".len()..])));
        Ok(refs)
    }
}
