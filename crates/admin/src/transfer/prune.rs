//! Deletes the generations that no restore within a duration needs.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use refquorum_types::RepositoryName;

use super::clock::Clocks;
use super::export_locks::DirectoryLock;
use super::generation_store::{ExportedName, GenerationStore, list_exported_names};
use crate::bulk::{Outcome, Parallelism, Selector};
use crate::client::Client;
use crate::output::Output;

#[derive(clap::Args)]
pub struct PruneArguments {
    #[arg(value_name = "EXPORT_DIR")]
    export_directory: PathBuf,
    /// Keep what `repo restore --at` needs for any time within this duration. 0s keeps the newest generation's chain
    #[arg(long = "keep", value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Duration,
    /// The default is every repository
    #[arg(long, value_name = "OWNER/NAME", value_parser = RepositoryName::parse_str)]
    repository: Option<RepositoryName>,
    #[command(flatten)]
    parallelism: Parallelism,
}

pub(crate) fn prune_exports(
    client: Option<&Client>,
    output: Output,
    arguments: &PruneArguments,
) -> Result<()> {
    let PruneArguments { export_directory, retention, repository, parallelism } = arguments;
    let names =
        list_exported_names(export_directory, repository.clone().map(Selector::Repository).as_slice())?;
    let confirmed_time = if retention.is_zero() { None } else { read_confirmed_time(client) };
    let directory_lock = DirectoryLock::lock_directory(export_directory)?;
    let prune_repository = |entry: &ExportedName, bar: &ProgressBar| {
        let store = GenerationStore::new(export_directory, &entry.path_name);
        store.run_removal(&directory_lock, bar, |writer| {
            let numbers = store.list_numbers()?;
            let removable_numbers = select_removable_numbers(&store, &numbers, *retention, confirmed_time)
                .context("no generation is deleted")?;
            writer.remove_migrated_files()?;
            removable_numbers.iter().rev().try_for_each(|number| writer.remove_generation(*number))?;
            let status = if removable_numbers.is_empty() { "unchanged" } else { "pruned" };
            Ok(Outcome::from_success(
                status,
                format!("deleted {} of {} generations", removable_numbers.len(), numbers.len()),
            ))
        })
    };
    parallelism.process_repositories(output, &names, |entry| &entry.name, prune_repository)
}

/// Returns a time that three clocks of the cluster have reached.
fn read_confirmed_time(client: Option<&Client>) -> Option<SystemTime> {
    let time = client.and_then(|client| Clocks::measure_cluster(client).ok()?.read_confirmed_time());
    if time.is_none() {
        eprintln!(
            "no cluster confirms the local time, so --keep ends at each repository's newest generation with a confirmed time"
        );
    }
    time
}

fn select_removable_numbers(
    store: &GenerationStore,
    numbers: &[u64],
    retention: Duration,
    confirmed_time: Option<SystemTime>,
) -> Result<BTreeSet<u64>> {
    let Some((_, older_numbers)) = numbers.split_last() else { return Ok(BTreeSet::new()) };
    let (mut removable_numbers, cutoff_time): (BTreeSet<_>, _) = if retention.is_zero() {
        (older_numbers.iter().copied().collect(), None)
    } else {
        let read_export_time = |number: &u64| store.read_generation(*number).ok()?.get_confirmed_time();
        let now = confirmed_time.or_else(|| numbers.iter().rev().find_map(read_export_time));
        let Some(cutoff_time) = now.and_then(|now| now.min(SystemTime::now()).checked_sub(retention)) else {
            return Ok(BTreeSet::new());
        };
        let read_time = |number: &u64| Some(store.read_generation(*number).ok()?.manifest.completed_at);
        let times: Vec<_> = numbers.iter().map(read_time).collect();
        let indexes = list_expired_indexes(&times, cutoff_time);
        (indexes.into_iter().map(|index| numbers[index]).collect(), Some(cutoff_time))
    };
    for &number in older_numbers {
        if store.read_tombstone(number)?.unwrap_or_default().parse_required_name(cutoff_time)?.is_some() {
            removable_numbers.remove(&number);
        }
    }
    // The chains of the remaining generations. Each generation is in one, because only the newest gets a child.
    let (mut chains, mut required_numbers) = (Vec::new(), BTreeSet::new());
    for number in numbers.iter().rev().filter(|number| !removable_numbers.contains(number)) {
        if !required_numbers.contains(number) {
            let chain = store.read_chain(*number)?;
            required_numbers.extend(chain.0.iter().map(|generation| generation.number));
            chains.push(chain);
        }
    }
    removable_numbers.retain(|number| !required_numbers.contains(number));
    // Otherwise a removable generation could be the last one that can be restored.
    if !removable_numbers.is_empty() {
        chains.iter().try_for_each(|chain| chain.read_refs().and_then(|_| chain.verify_bundles()))?;
    }
    Ok(removable_numbers)
}

/// Returns the indexes of the generations that a later one had superseded at `cutoff_time`. `times` has `None` for an
/// unreadable manifest. A generation supersedes none with a later time, because one of those two times is wrong.
fn list_expired_indexes(times: &[Option<SystemTime>], cutoff_time: SystemTime) -> BTreeSet<usize> {
    let (mut indexes, mut superseding_time) = (BTreeSet::new(), None);
    for (index, time) in times.iter().enumerate().rev() {
        if superseding_time.is_some() && *time <= superseding_time {
            indexes.insert(index);
        }
        superseding_time = superseding_time.max(time.filter(|time| *time <= cutoff_time));
    }
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expires_only_generations_that_were_superseded_at_the_cutoff_time() {
        // The cutoff time is 50, and 0 stands for an unreadable manifest.
        let cases: [(&[u64], &[usize]); 7] = [
            (&[10], &[]),
            (&[10, 20, 51], &[0]),
            (&[10, 20, 50], &[0, 1]),
            (&[40, 60, 1, 2], &[2]),
            (&[10, 99, 20, 60], &[0]),
            (&[10, 0, 60], &[]),
            (&[10, 0, 20], &[0, 1]),
        ];
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        for (seconds, expected) in cases {
            let times: Vec<_> =
                seconds.iter().map(|&seconds| (seconds > 0).then(|| build_time(seconds))).collect();
            assert_eq!(
                Vec::from_iter(list_expired_indexes(&times, build_time(50))),
                expected,
                "seconds={seconds:?}"
            );
        }
    }
}
