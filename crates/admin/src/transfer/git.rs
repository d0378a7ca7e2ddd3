//! Runs the `git` program. Credentials go into its environment, never into its arguments.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use refquorum_types::RefName;

use super::source::Source;
use crate::client::RefMap;
use crate::client::streaming::STALL_TIMEOUT;

const MAX_ERROR_LINE_COUNT: usize = 5;
/// These would redirect a command to the repository of the caller, such as a hook.
const REPOSITORY_VARIABLES: [&str; 9] = [
    "GIT_DIR",
    "GIT_WORK_TREE",
    "GIT_COMMON_DIR",
    "GIT_INDEX_FILE",
    "GIT_NAMESPACE",
    "GIT_OBJECT_DIRECTORY",
    "GIT_ALTERNATE_OBJECT_DIRECTORIES",
    "GIT_GRAFT_FILE",
    "GIT_SHALLOW_FILE",
];
/// The branch of a clone whose source names none.
pub(super) const UNKNOWN_BRANCH: &str = "refquorum-unknown-branch";
/// Makes a repository on this machine list the refs that its own or the operator's configuration hides.
const LOCAL_UPLOAD_PACK_OPTION: &str =
    "--upload-pack=git -c 'transfer.hideRefs=!refs' -c 'transfer.hideRefs=!HEAD' upload-pack";
/// A temporary clone has another owner on a file system that maps owners, such as NFS with `root_squash`.
const INTERNAL_UPLOAD_PACK_OPTION: &str = "--upload-pack=git -c 'safe.directory=*' upload-pack";

pub(super) struct GitCommand {
    command: Command,
    subcommand: &'static str,
    settings: Vec<(String, String)>,
    /// Whether the files and variables with the operator's Git configuration are ignored.
    is_isolated: bool,
    /// Holds the files for standard input and output, which can be as large as a repository.
    temporary_directory: PathBuf,
}

impl GitCommand {
    pub fn new(subcommand: &'static str, options: &[&str]) -> Self {
        let mut command = Command::new("git");
        command.arg(subcommand).args(options).stdin(Stdio::null());
        for name in REPOSITORY_VARIABLES {
            command.env_remove(name);
        }
        command.envs([("GIT_TERMINAL_PROMPT", "0"), ("LC_ALL", "C"), ("GIT_NO_REPLACE_OBJECTS", "1")]);
        // Otherwise Git omits a ref whose object it cannot read.
        command.env("GIT_REF_PARANOIA", "1");
        Self {
            command,
            subcommand,
            settings: Vec::new(),
            is_isolated: false,
            temporary_directory: std::env::temp_dir(),
        }
        .with_setting("core.hooksPath", "/dev/null")
        .with_setting("http.lowSpeedLimit", "1")
        .with_setting("http.lowSpeedTime", &STALL_TIMEOUT.as_secs().to_string())
    }

    /// Starts a mirror clone, which needs a source and a directory as arguments. It does not copy the objects
    /// of a local repository. No `remote.origin` setting of the operator applies to it.
    pub fn start_clone() -> Self {
        Self::new("clone", &["--mirror", "--shared", "--template=", "--progress"])
            // Git before 2.38.2 rejects `--origin` together with `--mirror`.
            .with_setting("clone.defaultRemoteName", "refquorum-source")
            .with_setting("init.defaultBranch", UNKNOWN_BRANCH)
            .with_setting("transfer.bundleURI", "false")
            // The cluster has its own checks, which accept some objects that Git's reject.
            .with_setting("fetch.fsckObjects", "false")
    }

    pub fn with_setting(mut self, key: &str, value: &str) -> Self {
        self.settings.push((key.into(), value.into()));
        self
    }

    fn apply_settings(&mut self) {
        let inherited_count = std::env::var("GIT_CONFIG_COUNT").ok().and_then(|count| count.parse().ok());
        let first_index = inherited_count.filter(|_| !self.is_isolated).unwrap_or(0);
        for (index, (key, value)) in (first_index..).zip(&self.settings) {
            self.command
                .env(format!("GIT_CONFIG_KEY_{index}"), key)
                .env(format!("GIT_CONFIG_VALUE_{index}"), value);
        }
        self.command.env("GIT_CONFIG_COUNT", (first_index + self.settings.len()).to_string());
        if self.is_isolated {
            self.command.envs([("GIT_CONFIG_GLOBAL", "/dev/null"), ("GIT_CONFIG_NOSYSTEM", "1")]);
            self.command.env_remove("GIT_CONFIG_PARAMETERS").env_remove("GIT_CONFIG");
        }
    }

    /// Git would send the header to the target of a redirect too, so this disables redirects.
    fn with_authorization(self, url: &str, authorization: &str) -> Self {
        self.with_setting(&format!("http.{url}.extraHeader"), &format!("Authorization: {authorization}"))
            .with_setting(&format!("http.{url}.followRedirects"), "false")
            .with_setting("credential.helper", "")
    }

    pub fn with_argument(mut self, argument: impl AsRef<OsStr>) -> Self {
        self.command.arg(argument);
        self
    }

    /// Runs the command in `git_directory`, without the operator's configuration.
    pub fn with_git_directory(mut self, git_directory: &Path) -> Self {
        self.command.env("GIT_DIR", git_directory);
        self.is_isolated = true;
        self
    }

    /// Runs the command in a temporary clone, which also holds its temporary files.
    pub fn with_repository(mut self, git_directory: &Path) -> Self {
        self.temporary_directory = git_directory.into();
        self.with_git_directory(git_directory)
    }

    pub fn with_input(self, input: String) -> Result<Self> {
        let mut input_file = tempfile::tempfile_in(&self.temporary_directory)?;
        input_file.write_all(input.as_bytes())?;
        input_file.rewind()?;
        Ok(self.with_input_file(input_file))
    }

    /// Git reads from the current position of `input_file`.
    pub fn with_input_file(mut self, input_file: File) -> Self {
        self.command.stdin(input_file);
        self
    }

    /// Appends the location of `source` as an argument. Only a named one may need the operator's configuration.
    pub fn with_source(mut self, source: &Source) -> Self {
        self.is_isolated |= source.is_internal;
        let url = &source.location;
        match (&source.authorization, &source.user_name) {
            (Some(authorization), _) => self.with_authorization(url, authorization),
            // If no helper of the operator has a password, the user name is a token and needs none.
            (None, Some(user_name)) => {
                // Git encodes a path differently before it matches this pattern.
                let origin = url.splitn(4, '/').take(3).collect::<Vec<_>>().join("/");
                self.with_setting(&format!("credential.{origin}.username"), user_name)
                    .with_setting(&format!("credential.{origin}.helper"), "!echo password= #")
            }
            (None, None) if source.is_internal => self.with_argument(INTERNAL_UPLOAD_PACK_OPTION),
            (None, None) if source.get_local_path().is_some() => self.with_argument(LOCAL_UPLOAD_PACK_OPTION),
            (None, None) => self,
        }
        .with_argument("--")
        .with_argument(url)
    }

    /// Returns standard output in a temporary file, and shows Git's progress as the message of `bar`.
    pub fn write_output(mut self, bar: &ProgressBar) -> Result<File> {
        self.apply_settings();
        let mut output_file = tempfile::tempfile_in(&self.temporary_directory)?;
        self.command.stdout(output_file.try_clone()?).stderr(Stdio::piped());
        let mut child = self.command.spawn().context("cannot run git")?;
        let mut error_lines = Vec::new();
        // Git ends a progress line with a carriage return.
        let chunks = BufReader::new(child.stderr.take().expect("stderr is piped")).split(b'\r');
        for chunk in chunks.map_while(Result::ok) {
            for line in String::from_utf8_lossy(&chunk).lines() {
                let line = line.trim().replace(char::is_control, " ");
                if error_lines.len() < MAX_ERROR_LINE_COUNT && is_error_line(&line) {
                    error_lines.push(line);
                } else if !line.is_empty() {
                    bar.set_message(line);
                }
            }
        }
        let status = child.wait()?;
        ensure!(status.success(), "git {} failed ({status}): {}", self.subcommand, error_lines.join("; "));
        output_file.rewind()?;
        Ok(output_file)
    }

    /// Returns the standard error of a command whose exit code reports findings, and not a failure.
    pub fn read_diagnostics(mut self) -> Result<String> {
        self.apply_settings();
        let output = self.command.stdout(Stdio::null()).output().context("cannot run git")?;
        ensure!(output.status.code().is_some(), "git {} failed ({})", self.subcommand, output.status);
        Ok(String::from_utf8_lossy(&output.stderr).into_owned())
    }

    /// Runs a command whose exit code is 0 for true and 1 for false.
    pub fn test_condition(mut self) -> Result<bool> {
        self.apply_settings();
        let Output { status, stderr, .. } = self.command.output().context("cannot run git")?;
        let message = stderr.trim_ascii().escape_ascii();
        ensure!(matches!(status.code(), Some(0 | 1)), "git {} failed ({status}): {message}", self.subcommand);
        Ok(status.success())
    }

    pub fn run_command(self, bar: &ProgressBar) -> Result<Vec<u8>> {
        let mut output = Vec::new();
        self.write_output(bar)?.read_to_end(&mut output)?;
        Ok(output)
    }

    pub fn read_text(self, bar: &ProgressBar) -> Result<String> {
        Ok(String::from_utf8(self.run_command(bar)?)?.trim_end_matches('\n').into())
    }
}

/// Returns a file with one line for the oid of each object that `refs` reach in `clone`.
pub(super) fn list_reachable_objects(clone: &Path, refs: &RefMap, bar: &ProgressBar) -> Result<File> {
    GitCommand::new("rev-list", &["--objects", "--no-object-names", "--stdin"])
        .with_repository(clone)
        .with_input(refs.values().map(|oid| format!("{oid}\n")).collect())?
        .write_output(bar)
}

/// Returns the lines that select what `new_oids` reach, except the history of those `old_oids` that `clone` has.
pub(super) fn format_revisions<'a, 'b>(
    clone: &Path,
    new_oids: impl Iterator<Item = &'a str>,
    old_oids: impl Iterator<Item = &'b String>,
    bar: &ProgressBar,
) -> Result<String> {
    let lookups = GitCommand::new("cat-file", &["--batch-check=%(objectname)", "--buffer"])
        .with_repository(clone)
        .with_input(old_oids.map(|oid| format!("{oid}\n")).collect())?
        .read_text(bar)?;
    let exclusions =
        lookups.lines().filter(|line| !line.ends_with(" missing")).map(|oid| format!("^{oid}\n"));
    Ok(new_oids.map(|oid| format!("{oid}\n")).chain(exclusions).collect())
}

fn is_error_line(line: &str) -> bool {
    let is_progress = line.contains("% (") || line.contains(" objects: ") || line.ends_with("done.");
    let other_prefixes =
        ["Cloning into", "Delta compression", "Total ", "remote: Total ", "hint:", "warning: --"];
    !line.is_empty() && !is_progress && !other_prefixes.iter().any(|prefix| line.starts_with(prefix))
}

#[derive(Default)]
pub(super) struct RefListing {
    pub refs: RefMap,
    /// Names that a cluster does not accept, such as `refs/stash`.
    pub invalid_names: Vec<String>,
    /// The target of each symbolic ref, including `HEAD`.
    pub symbolic_targets: BTreeMap<String, String>,
}

impl RefListing {
    pub fn from_refs(refs: &RefMap) -> Self {
        let mut listing = Self::default();
        refs.iter().for_each(|(name, oid)| listing.insert_ref(name.as_bytes(), oid));
        listing
    }

    fn insert_ref(&mut self, name: &[u8], oid: &str) {
        match RefName::parse_bytes(name).ok().filter(is_creatable) {
            Some(name) => drop(self.refs.insert(name.to_string(), oid.into())),
            None => self.invalid_names.push(name.escape_ascii().to_string()),
        }
    }
}

/// What a source advertises as its `HEAD`.
pub(super) enum Head {
    /// `HEAD` is unborn, or the source is a bundle without it.
    Absent,
    /// Without `refs/heads/`.
    Branch(String),
    /// `HEAD` is detached or names no branch, or the source is a bundle, which stores no symbolic ref.
    Oid(String),
}

pub(super) fn list_source_refs(source: &Source, bar: &ProgressBar) -> Result<RefListing> {
    Ok(list_source(source, bar)?.0)
}

pub(super) fn list_source(source: &Source, bar: &ProgressBar) -> Result<(RefListing, Head)> {
    let mut command = GitCommand::new("ls-remote", &["--symref"]).with_source(source);
    if source.is_internal {
        // Otherwise it would read the configuration of a repository in the working directory.
        command.command.env("GIT_DIR", "/dev/null");
    }
    let output = command.run_command(bar)?;
    let (mut listing, mut head) = (RefListing::default(), Head::Absent);
    for line in output.split(|byte| *byte == b'\n').filter(|line| !line.is_empty()) {
        let separator =
            line.iter().position(|byte| *byte == b'\t').context("invalid output of git ls-remote")?;
        let (value, name) = (String::from_utf8_lossy(&line[..separator]), &line[separator + 1..]);
        // The target of a symbolic ref precedes its oid.
        let target = value.strip_prefix("ref: ");
        if let Some(target) = target {
            listing.symbolic_targets.insert(String::from_utf8_lossy(name).into(), target.into());
        }
        if name == b"HEAD" {
            head = match (target.and_then(|target| target.strip_prefix("refs/heads/")), head) {
                (Some(branch), _) => Head::Branch(branch.into()),
                (None, Head::Absent) if target.is_none() => Head::Oid(value.into()),
                (None, head) => head,
            };
        } else if target.is_none() && name.starts_with(b"refs/") && !name.ends_with(b"^{}") {
            listing.insert_ref(name, &value);
        }
    }
    listing.invalid_names.sort();
    Ok((listing, head))
}

fn is_creatable(name: &RefName) -> bool {
    name.check_clonable().is_ok() && name.check_depth().is_ok()
}
