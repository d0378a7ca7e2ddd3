//! Finds the parts of a source that an import does not copy.

use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;

use super::git::{GitCommand, Head, RefListing, list_reachable_objects};
use crate::client::RefMap;

/// A Git LFS pointer has a version line, a SHA-256 and a size, in fewer than 1,024 bytes.
const LFS_POINTER_SIZES: Range<usize> = 100..1024;
/// The current version, and those of pre-releases that the Git LFS client still accepts.
const LFS_VERSION_LINES: [&str; 3] = [
    "version https://git-lfs.github.com/spec/v1",
    "version https://hawser.github.com/spec/v1",
    "version http://git-media.io/v/2",
];

/// Describes the invalid refs, the symbolic refs, and a `HEAD` that `default_branch` does not reproduce.
pub(super) fn describe_ref_omissions(listing: &RefListing, head: &Head, default_branch: &str) -> Vec<String> {
    let (mut omissions, default_ref) =
        (listing.invalid_names.clone(), format!("refs/heads/{default_branch}"));
    for (name, target) in &listing.symbolic_targets {
        if listing.refs.contains_key(name) {
            omissions.push(format!("the link of symbolic ref {name} to {target} (it is an ordinary ref)"));
        }
    }
    let head_description = match (listing.symbolic_targets.get("HEAD"), head) {
        (Some(target), _) if *target != default_ref => format!("HEAD -> {target}"),
        (None, Head::Oid(oid)) if listing.refs.get(&default_ref) != Some(oid) => {
            format!("detached HEAD {oid}")
        }
        _ => return omissions,
    };
    omissions.push(format!("{head_description} (the default branch is {default_branch})"));
    omissions
}

/// Returns `None` if `refs` reach no Git LFS pointer in `clone`.
pub(super) fn describe_lfs_omission(
    clone: &Path,
    refs: &RefMap,
    bar: &ProgressBar,
) -> Result<Option<String>> {
    let create_command =
        |subcommand, options: &[&str]| GitCommand::new(subcommand, options).with_repository(clone);
    let oids = list_reachable_objects(clone, refs, bar)?;
    let headers =
        create_command("cat-file", &["--batch-check=%(objecttype) %(objectsize) %(objectname)", "--buffer"])
            .with_input_file(oids)
            .write_output(bar)?;
    let mut candidate_oids = String::new();
    for line in BufReader::new(headers).lines() {
        if let Some((size, oid)) = line?.strip_prefix("blob ").and_then(|fields| fields.split_once(' '))
            && LFS_POINTER_SIZES.contains(&size.parse()?)
        {
            candidate_oids.extend([oid, "\n"]);
        }
    }
    let command =
        create_command("cat-file", &["--batch=%(objectsize)", "--buffer"]).with_input(candidate_oids)?;
    let (mut blobs, mut pointer_count) = (BufReader::new(command.write_output(bar)?), 0);
    while let Some(size) = blobs.by_ref().lines().next() {
        // A line feed follows the content.
        let mut content = vec![0; size?.parse::<usize>()? + 1];
        blobs.read_exact(&mut content)?;
        pointer_count +=
            usize::from(LFS_VERSION_LINES.iter().any(|line| content.starts_with(line.as_bytes())));
    }
    Ok((pointer_count > 0).then(|| format!("the content of {pointer_count} Git LFS pointers")))
}
