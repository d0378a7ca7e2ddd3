//! Selects the refs of `repo import --fast-forward`, which discards no commit.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;

use super::git::GitCommand;
use super::upload::{has_directory_conflict, is_staging_ref};
use crate::client::RefMap;

/// Returns `source_refs`, whose objects are in `clone`, and the `remote_refs` that the source lacks.
/// Fails if that needs a forced update or a deletion.
pub(super) fn merge_refs(
    clone: &Path,
    remote_refs: &RefMap,
    source_refs: &RefMap,
    bar: &ProgressBar,
) -> Result<RefMap> {
    let mut merged_refs = source_refs.clone();
    for (name, old_oid) in remote_refs.iter().filter(|(name, oid)| !is_staging_ref(name, oid)) {
        match source_refs.get(name) {
            None if has_directory_conflict(source_refs, name) => {
                bail!(
                    "{name} conflicts with a ref name of the source: delete it, or pass --overwrite instead"
                )
            }
            None => drop(merged_refs.insert(name.clone(), old_oid.clone())),
            Some(new_oid) => ensure!(
                new_oid == old_oid
                    || (!name.starts_with("refs/tags/") && is_ancestor(clone, old_oid, new_oid, bar)?),
                "the update of {name} from {old_oid} to {new_oid} is no fast-forward: pass --overwrite instead to force it"
            ),
        }
    }
    Ok(merged_refs)
}

/// Returns false unless `clone` has both oids as commits.
fn is_ancestor(clone: &Path, old_oid: &str, new_oid: &str, bar: &ProgressBar) -> Result<bool> {
    let lookup = GitCommand::new("cat-file", &["--batch-check=%(objecttype)"]).with_repository(clone);
    Ok(lookup.with_input(format!("{old_oid}\n{new_oid}\n"))?.read_text(bar)? == "commit\ncommit"
        && GitCommand::new("merge-base", &["--is-ancestor", old_oid, new_oid])
            .with_repository(clone)
            .test_condition()?)
}
