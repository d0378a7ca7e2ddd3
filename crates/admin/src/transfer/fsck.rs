//! Reports what `git fsck` finds in the history that an import copies.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;

use super::git::{GitCommand, list_reachable_objects};
use crate::client::RefMap;

const MAX_REPORTED_FINDING_COUNT: usize = 10;

/// Returns the oid in a line such as `warning in tree OID: hasDotgit: contains '.git'`.
fn parse_finding_oid(line: &str) -> Option<&str> {
    let object = line.strip_prefix("error in ").or_else(|| line.strip_prefix("warning in "))?;
    Some(object.split_once(':')?.0.split_once(' ')?.1)
}

/// Describes the defects of the objects that `refs` reach in `clone`.
pub(super) fn describe_fsck_findings(clone: &Path, refs: &RefMap, bar: &ProgressBar) -> Result<Vec<String>> {
    bar.set_message("running git fsck");
    let command = GitCommand::new("fsck", &["--full", "--no-dangling", "--no-progress"]);
    let diagnostics = command.with_repository(clone).read_diagnostics()?;
    let mut lines_by_oid: HashMap<&str, Vec<&str>> = HashMap::new();
    for (oid, line) in diagnostics.lines().filter_map(|line| Some((parse_finding_oid(line)?, line))) {
        lines_by_oid.entry(oid).or_default().push(line);
    }
    if lines_by_oid.is_empty() {
        return Ok(Vec::new());
    }
    // A clone of a local source shares its unreachable objects too.
    let mut lines = Vec::new();
    for oid in BufReader::new(list_reachable_objects(clone, refs, bar)?).lines() {
        lines.extend(lines_by_oid.remove(oid?.as_str()).unwrap_or_default());
    }
    let format_finding = |line: &&str| format!("git fsck: {}", line.replace(char::is_control, " "));
    let mut findings: Vec<_> = lines.iter().take(MAX_REPORTED_FINDING_COUNT).map(format_finding).collect();
    if lines.len() > findings.len() {
        findings.push(format!("git fsck: {} more findings", lines.len() - findings.len()));
    }
    Ok(findings)
}
