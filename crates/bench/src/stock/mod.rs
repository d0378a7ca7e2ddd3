//! Servers and clients for comparison: stock Git, and a server that does no work.

mod http_backend;
pub mod local_server;
mod no_op_server;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Output, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
pub use http_backend::{StockGit, configure_repository, repack_repository};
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

fn convert_to_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).trim().to_owned()
}

/// Runs `git ARGUMENTS` in `directory` and returns its trimmed standard output.
pub fn run_git(directory: &Path, access: Option<GitAccess<'_>>, arguments: &[&str]) -> Result<String> {
    Ok(convert_to_text(&execute_git(directory, access, arguments, |_| Ok(()))?.stdout))
}

/// Like [`run_git`], but returns the standard error.
pub fn run_git_for_messages(directory: &Path, access: GitAccess<'_>, arguments: &[&str]) -> Result<String> {
    Ok(convert_to_text(&execute_git(directory, Some(access), arguments, |_| Ok(()))?.stderr))
}

/// Like [`run_git`], for a command that reads all of its standard input before it prints much.
pub fn run_git_with_input(
    directory: &Path,
    arguments: &[&str],
    write_input: impl FnOnce(&mut ChildStdin) -> Result<()>,
) -> Result<String> {
    Ok(convert_to_text(&run_git_for_bytes(directory, arguments, write_input)?))
}

pub fn run_git_for_bytes(
    directory: &Path,
    arguments: &[&str],
    write_input: impl FnOnce(&mut ChildStdin) -> Result<()>,
) -> Result<Vec<u8>> {
    Ok(execute_git(directory, None, arguments, write_input)?.stdout)
}

fn execute_git(
    directory: &Path,
    access: Option<GitAccess<'_>>,
    arguments: &[&str],
    write_input: impl FnOnce(&mut ChildStdin) -> Result<()>,
) -> Result<Output> {
    let mut command = create_git_command("git", directory, access);
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run git in {}", directory.display()))?;
    let input_result = write_input(child.stdin.as_mut().context("git has no standard input")?);
    let output = child.wait_with_output()?;
    let (line, status) = (arguments.join(" "), output.status);
    ensure!(status.success(), "git {line} ended with {status}: {}", convert_to_text(&output.stderr));
    input_result.map(|()| output)
}
