//! Reads the ref files of a source on this machine, because Git takes an unreadable directory for an empty one, and a
//! symbolic link without a target for an absent file.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use super::git::{GitCommand, RefListing};
use super::is_path_present;
use super::source::Source;
use crate::client::RefMap;

/// Git looks for the repository at the path of a source with these suffixes, in this order.
const REPOSITORY_SUFFIXES: [&str; 4] = ["/.git", "", ".git/.git", ".git"];
/// Git continues without any of these if it is a symbolic link without a target.
const OPTIONAL_PATHS: [&str; 4] = ["packed-refs", "shallow", "reftable", "reftable/tables.list"];
/// A linked work tree does not share these with its repository.
const WORK_TREE_PREFIXES: [&str; 3] = ["refs/bisect/", "refs/rewritten/", "refs/worktree/"];

/// The loose refs of a source from before Git reads it. A URL of a server and a bundle have none.
#[derive(Default)]
pub(super) struct LooseRefs {
    common_directory: PathBuf,
    /// The content of each file whose name the cluster accepts.
    contents: RefMap,
}

impl LooseRefs {
    pub fn read_source(source: &Source, bar: &ProgressBar) -> Result<Self> {
        let Some(path) = source.get_local_path() else { return Ok(Self::default()) };
        // Git reports a path without a repository.
        let Some(git_directory) = find_git_directory(&path)? else { return Ok(Self::default()) };
        let read_directory = |option| -> Result<PathBuf> {
            let command = GitCommand::new("rev-parse", &["--path-format=absolute", option]);
            let output = command.with_git_directory(&git_directory).run_command(bar)?;
            Ok(OsStr::from_bytes(output.strip_suffix(b"\n").unwrap_or(&output)).into())
        };
        let common_directory = read_directory("--git-common-dir")?;
        for path in OPTIONAL_PATHS {
            is_path_present(&common_directory.join(path))?;
        }
        let mut contents = BTreeMap::new();
        read_ref_files(&common_directory, Path::new("refs"), &mut contents)?;
        let is_shared = |name: &String| !WORK_TREE_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
        if !contents.keys().all(is_shared) && read_directory("--git-dir")? != common_directory {
            contents.retain(|name, _| is_shared(name));
        }
        Ok(Self { common_directory, contents: RefListing::from_refs(&contents).refs })
    }

    /// Fails if `listing` lacks the value of a ref file that has not changed meanwhile. Returns the omissions, which are
    /// the symbolic refs without a target.
    pub fn check_listing(&self, listing: &RefListing) -> Result<Vec<String>> {
        let mut omissions = Vec::new();
        for (name, content) in &self.contents {
            let listed_oid = listing.refs.get(name);
            if let Some(target) = content.strip_prefix("ref:").filter(|_| listed_oid.is_none()) {
                omissions.push(format!("symbolic ref {name} (its target {} does not exist)", target.trim()));
            }
            let is_oid = !content.is_empty() && content.bytes().all(|byte| byte.is_ascii_hexdigit());
            if is_oid && listed_oid.is_none_or(|oid| !oid.eq_ignore_ascii_case(content)) {
                let path = self.common_directory.join(name);
                ensure!(
                    read_ref_file(&path)?.as_ref() != Some(content),
                    "git has not read the value {content} of {}",
                    path.display()
                );
            }
        }
        Ok(omissions)
    }
}

/// Returns the first directory with a `HEAD`, or file that refers to one. Git would skip an unreadable one.
fn find_git_directory(path: &Path) -> Result<Option<PathBuf>> {
    // A file is a bundle.
    if is_path_present(path)? && fs::metadata(path)?.is_file() {
        return Ok(None);
    }
    for suffix in REPOSITORY_SUFFIXES {
        let mut candidate = path.components().collect::<PathBuf>().into_os_string();
        candidate.push(suffix);
        let candidate = PathBuf::from(candidate);
        let is_repository = is_path_present(&candidate)?
            && (fs::metadata(&candidate)?.is_file() || is_path_present(&candidate.join("HEAD"))?);
        if is_repository {
            return Ok(Some(candidate));
        }
    }
    Ok(None)
}

/// Returns `None` for a path that a concurrent Git command has deleted.
fn allow_missing_path<T>(path: &Path, result: io::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn read_ref_file(path: &Path) -> Result<Option<String>> {
    Ok(allow_missing_path(path, fs::read(path))?.map(|bytes| String::from_utf8_lossy(&bytes).trim().into()))
}

/// Adds the files at and below `name` to `contents`.
fn read_ref_files(common_directory: &Path, name: &Path, contents: &mut RefMap) -> Result<()> {
    let path = common_directory.join(name);
    let Some(mut metadata) = allow_missing_path(&path, fs::symlink_metadata(&path))? else { return Ok(()) };
    if metadata.is_symlink() {
        metadata = fs::metadata(&path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    if metadata.is_dir() {
        let entries = fs::read_dir(&path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        for file_name in allow_missing_path(&path, entries)?.iter().flatten().map(fs::DirEntry::file_name) {
            // No ref has such a name.
            if !file_name.as_bytes().starts_with(b".") && !file_name.as_bytes().ends_with(b".lock") {
                read_ref_files(common_directory, &name.join(file_name), contents)?;
            }
        }
    } else if let Some(name) = name.to_str().filter(|_| metadata.is_file()) {
        contents.extend(read_ref_file(&path)?.map(|content| (name.into(), content)));
    }
    Ok(())
}
