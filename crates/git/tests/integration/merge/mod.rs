//! Compares landings with stock Git.

mod cases;
mod cherry_picks;
mod continued_branches;
mod generator;
mod landed_commits;
mod limits;
mod random_histories;
mod replay;

use std::ops::Range;

use refquorum_git::merge::{AncestorCache, BatchBuilder, Change, LandingMethod, MergeError};
use refquorum_git::object::Commit;
use refquorum_types::ObjectId;

use crate::support::*;

fn create_change(source: ObjectId, method: LandingMethod) -> Change {
    Change { source, method, message: None, is_dry_run: false }
}

/// Lands `changes` on `tip` as one batch, and stores its objects.
fn land_changes(
    repository: &Repository,
    cache: &mut AncestorCache,
    tip: ObjectId,
    changes: &[Change],
) -> Vec<Result<ObjectId, MergeError>> {
    let mut builder = BatchBuilder::new(repository.get_reader(), cache, tip, 1_700_000_000).unwrap();
    let results = changes.iter().map(|change| Ok(builder.add_change(change, &[])?.oid)).collect();
    repository.store_pack(builder.build_pack().unwrap().into()).unwrap();
    results
}

fn land_change(
    repository: &Repository,
    tip: ObjectId,
    source: ObjectId,
    method: LandingMethod,
) -> Result<ObjectId, MergeError> {
    land_changes(repository, &mut AncestorCache::default(), tip, &[create_change(source, method)]).remove(0)
}

fn read_tree(repository: &Repository, commit: &ObjectId) -> ObjectId {
    Commit::parse_bytes(SHA1, &repository.get_reader().read_object(commit).unwrap().data).unwrap().tree
}

fn read_file(repository: &Repository, commit: ObjectId, path: &str) -> Option<String> {
    let reader = repository.get_reader();
    let (_, oid) = reader.find_path(&commit, path.as_bytes()).unwrap()?;
    Some(String::from_utf8(reader.read_object(&oid).unwrap().data.into()).unwrap())
}

/// `MERGE_FIRST_SEED` and `MERGE_CASE_COUNT` select other cases.
fn select_seeds(default_count: u64) -> Range<u64> {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("MERGE_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("MERGE_CASE_COUNT", default_count)
}

/// Returns the output of `git merge-tree` for each pair of commits, or nothing for one on which Git fails.
fn merge_with_git(git: &GitDirectory, cases: &[[ObjectId; 2]]) -> Vec<String> {
    let input: String = cases.iter().map(|[ours, theirs]| format!("{ours} {theirs}\n")).collect();
    let output = git.try_git("merge-tree --stdin --name-only --no-messages", input.as_bytes());
    match cases {
        _ if output.status.success() => {
            String::from_utf8_lossy(&output.stdout).split_terminator("\0\0").map(String::from).collect()
        }
        [_] => vec![String::new()],
        _ => cases.chunks(cases.len().div_ceil(8)).flat_map(|cases| merge_with_git(git, cases)).collect(),
    }
}

/// Checks that each of `cases` has Git's result or is rejected. Returns the share of Git's clean merges that land.
fn compare_merges(repository: &Repository, git: &GitDirectory, cases: &[[ObjectId; 2]]) -> f64 {
    let git_results = merge_with_git(git, cases);
    assert_eq!(git_results.len(), cases.len());
    let (mut landed_count, mut clean_count, mut different_cases) = (0, 0, Vec::new());
    for (index, (&[ours, theirs], expected)) in cases.iter().zip(git_results).enumerate() {
        clean_count += u32::from(expected.starts_with('1'));
        if let Ok(oid) = land_change(repository, ours, theirs, LandingMethod::Merge)
            && !expected.is_empty()
        {
            landed_count += 1;
            different_cases.extend(
                (format!("1\0{}", read_tree(repository, &oid)) != expected).then_some((index, ours, theirs)),
            );
        }
    }
    println!("case_count={}, clean_count={clean_count}, landed_count={landed_count}", cases.len());
    assert_eq!(different_cases, []);
    f64::from(landed_count) / f64::from(clean_count)
}
