//! Servers and clients for comparison: stock Git, and a server that does no work.

mod http_backend;
pub mod local_server;
mod no_op_server;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
pub use http_backend::StockGit;
pub use no_op_server::NoOpServer;

/// Git's `--exec-path`. With a relative program name and a cleared environment, `Command` would fork
/// the generator, which stalls all of its threads, instead of calling `posix_spawn`.
static PROGRAM_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    let output = Command::new("git").arg("--exec-path").output().map(|output| output.stdout);
    OsStr::from_bytes(output.unwrap_or_default().trim_ascii_end()).into()
});

/// What Git needs to reach a remote.
#[derive(Default)]
pub struct GitAccess<'a> {
    pub token: Option<&'a str>,
    pub ca_file: Option<&'a Path>,
}

/// Returns a command for one of Git's programs that ignores the user's configuration and proxies.
fn create_git_command(program: &str, directory: &Path, access: Option<GitAccess<'_>>) -> Command {
    let mut command = Command::new(PROGRAM_DIRECTORY.join(program));
    command.current_dir(directory).stdin(Stdio::null()).env_clear();
    command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command.env("GIT_CONFIG_NOSYSTEM", "1").env("GIT_TERMINAL_PROMPT", "0");
    let GitAccess { token, ca_file } = access.unwrap_or_default();
    command.envs(ca_file.map(|path| ("GIT_SSL_CAINFO", path)));
    if let Some(token) = token {
        // The environment keeps the token out of the process list.
        command.env("GIT_CONFIG_COUNT", "1").env("GIT_CONFIG_KEY_0", "http.extraHeader");
        command.env("GIT_CONFIG_VALUE_0", format!("Authorization: Bearer {token}"));
    }
    command
}

/// Runs `git ARGUMENTS` in `directory` and returns its trimmed standard output.
pub fn run_git(directory: &Path, access: Option<GitAccess<'_>>, arguments: &[&str]) -> Result<String> {
    let output = create_git_command("git", directory, access).args(arguments).output();
    let output = output.with_context(|| format!("cannot run git in {}", directory.display()))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "git {} ended with {}: {}",
        arguments.join(" "),
        output.status,
        message.trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
