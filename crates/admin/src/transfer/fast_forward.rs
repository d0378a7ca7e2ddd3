//! Selects the refs of `repo import --fast-forward`, which discards no push.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;

use super::checkpoint::CheckpointState;
use super::git::GitCommand;
use super::import::Import;
use super::push::ObjectSource;
use super::upload::{has_directory_conflict, is_staging_ref};
use crate::client::{RefMap, RepositoryDescription};
use crate::history::read_history;

/// The `erasure_version` of a repository that has had no erasure.
const INITIAL_ERASURE_VERSION: &str = "0-0";
/// The concurrent requests for the histories of one repository's refs.
const HISTORY_READER_COUNT: usize = 8;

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

fn has_erasure(description: &RepositoryDescription) -> bool {
    description.erasure_version.as_deref().is_some_and(|version| version != INITIAL_ERASURE_VERSION)
}

/// Fails if the update of `remote_refs` to `source_refs` would undo a deletion or a forced update.
pub(super) fn check_no_reverted_push(
    import: &Import,
    description: &RepositoryDescription,
    source: ObjectSource,
    remote_refs: &RefMap,
    source_refs: &RefMap,
) -> Result<()> {
    let updates: Vec<_> =
        source_refs.iter().filter(|(name, oid)| remote_refs.get(*name) != Some(oid)).collect();
    let Some((first_name, _)) = updates.first() else { return Ok(()) };
    ensure!(
        !has_erasure(description),
        "an erasure has purged the ref history, so the update of {first_name} may restore erased commits: use `git push`"
    );
    let read_state = || CheckpointState::read_state(import.client, import.name, description);
    let moves_ref = updates.iter().any(|(name, _)| remote_refs.contains_key(*name));
    if read_state()?.is_some_and(|state| !state.may_revert_push(moves_ref)) {
        return Ok(());
    }
    // Creations need no objects, whose extraction from an export is slow.
    let clone = moves_ref.then(|| source.prepare_clone(import.bar)).transpose()?;
    let check_update = |&(name, new_oid): &(&String, &String)| {
        let mut lost_oids = HashSet::new();
        read_history(import.client, import.name, name, usize::MAX, |change| {
            lost_oids.extend(change.old_oid.clone());
            Ok(())
        })?;
        if lost_oids.is_empty() {
            return Ok(());
        }
        let Some((old_oid, clone)) = remote_refs.get(name).zip(clone) else {
            bail!(
                "{name} was deleted in the repository: delete it in the source too, or create it with `git push`"
            )
        };
        if let Some(oid) = find_removed_oid(clone, old_oid, new_oid, &lost_oids, import.bar)? {
            bail!(
                "a forced update has removed {oid} from {name}, and the update may restore it or an ancestor: reset the ref in \
                 the source too, or update it with `git push`"
            );
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let readers: Vec<_> = (updates.chunks(updates.len().div_ceil(HISTORY_READER_COUNT)))
            .map(|chunk| scope.spawn(|| chunk.iter().try_for_each(check_update)))
            .collect();
        readers.into_iter().try_for_each(|reader| reader.join().expect("a reader panicked"))
    })?;
    // An entry may have expired during the reads, so this needs a later state.
    read_state()?.map_or(Ok(()), |state| state.check_history_coverage(remote_refs))
}

/// Returns a commit that the update from `old_oid` to `new_oid` adds, and that `lost_oids` reach. One of those that
/// `clone` lacks may have any ancestor, so it is returned too.
fn find_removed_oid(
    clone: &Path,
    old_oid: &str,
    new_oid: &str,
    lost_oids: &HashSet<String>,
    bar: &ProgressBar,
) -> Result<Option<String>> {
    let run_git = |subcommand, option, input| {
        GitCommand::new(subcommand, &[option]).with_repository(clone).with_input(input)?.read_text(bar)
    };
    let lost_lines: String = lost_oids.iter().map(|oid| format!("{oid}\n")).collect();
    let lookups = run_git("cat-file", "--batch-check=%(objectname)", lost_lines.clone())?;
    if let Some(oid) = lookups.lines().find_map(|line| line.strip_suffix(" missing")) {
        return Ok(Some(oid.into()));
    }
    let removed_oids = run_git("rev-list", "--stdin", format!("{lost_lines}^{old_oid}\n"))?;
    if removed_oids.is_empty() {
        return Ok(None);
    }
    let removed_oids: HashSet<_> = removed_oids.lines().collect();
    let added_oids = run_git("rev-list", "--stdin", format!("{new_oid}\n^{old_oid}\n"))?;
    Ok(added_oids.lines().find(|oid| removed_oids.contains(oid)).map(Into::into))
}

/// Returns false unless `clone` has both oids as commits.
fn is_ancestor(clone: &Path, old_oid: &str, new_oid: &str, bar: &ProgressBar) -> Result<bool> {
    let lookup = GitCommand::new("cat-file", &["--batch-check=%(objecttype)"]).with_repository(clone);
    Ok(lookup.with_input(format!("{old_oid}\n{new_oid}\n"))?.read_text(bar)? == "commit\ncommit"
        && GitCommand::new("merge-base", &["--is-ancestor", old_oid, new_oid])
            .with_repository(clone)
            .test_condition()?)
}
