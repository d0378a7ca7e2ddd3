//! `MERGE_FIRST_SEED` and `MERGE_CASE_COUNT` select other cases.

use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::generator::Generator;
use super::*;

fn select_seeds(default_count: u64) -> Range<u64> {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed = read_variable("MERGE_FIRST_SEED", 0);
    first_seed..first_seed + read_variable("MERGE_CASE_COUNT", default_count)
}

#[test]
fn merges_like_git_or_reports_a_conflict() {
    let (repository, git) = (Repository::new(SHA1), GitDirectory::init_repository(SHA1));
    let generate_case = |seed: u64| {
        let mut generator = Generator::new(seed);
        let mut files = generator.generate_files(if seed.is_multiple_of(2) { 1 } else { 8 });
        let base = files.commit_files(&repository, &[], &format!("Base {seed}"));
        if generator.random.random_bool(0.2) {
            generator.edit_files(&mut files);
        }
        ["Ours", "Theirs"].map(|message| {
            let mut files = files.clone();
            (0..generator.random.random_range(1..=3)).for_each(|_| generator.edit_files(&mut files));
            files.commit_files(&repository, &[base], message)
        })
    };
    let cases: Vec<_> = select_seeds(3000).map(generate_case).collect();
    git.pipe_git("index-pack --stdin", &repository.generate_pack(cases.as_flattened(), &[]));
    assert!(compare_merges(&repository, &git, &cases) > 0.8);
}

/// Lands `change` on `tip` with Git's commands, and returns whether they succeed.
fn land_with_git(git: &GitDirectory, tip: ObjectId, Change { source, method, .. }: &Change) -> bool {
    git.run_git(&format!("checkout -q -f --detach {tip}"));
    let command = match method {
        LandingMethod::Rebase => format!("rebase -q {tip} {source}"),
        LandingMethod::Squash => format!("merge -q --squash {source}"),
        LandingMethod::Merge => format!("merge -q --no-ff --no-edit --into-name master {source}"),
    };
    let is_success = git.try_git(&command, b"").status.success();
    if *method == LandingMethod::Squash {
        // This fails if the squash has changed nothing.
        git.try_git(&format!("commit -q -C {source}"), b"");
    }
    if !is_success {
        // A command that has crashed leaves its lock.
        std::fs::remove_file(git.join_path(".git/index.lock")).ok();
        git.try_git("rebase --abort", b"");
    }
    is_success
}

/// Returns whether the branch has a copy of a commit that only `source` reaches. Each original has its own message.
fn has_repeated_commit(git: &GitDirectory, tip: ObjectId, source: ObjectId) -> bool {
    let [ours, theirs] = [(source, tip), (tip, source)]
        .map(|(start, end)| git.run_git(&format!("log --format=%s {start}..{end}")));
    theirs.lines().any(|message| ours.lines().any(|other| other == message))
}

#[test]
fn lands_batches_like_single_changes_and_like_git() {
    let (repository, git) = (Repository::new(SHA1), GitDirectory::init_repository(SHA1));
    let (mut clean_count, mut landed_count, mut different_count) = (0, 0, 0);
    // The file system rejects the empty target of a random link.
    git.run_git("config core.symlinks false");
    for seed in select_seeds(12) {
        let (mut generator, mut cache) = (Generator::new(seed), AncestorCache::default());
        let files = generator.generate_files(24);
        let mut tip = files.commit_files(&repository, &[], &format!("Base {seed}"));
        // A change continues any earlier one, which may have landed by any method or not at all.
        let (mut sources, mut changes) = (vec![(tip, files)], Vec::new());
        for change_index in 0..12 {
            let (mut source, mut files) = sources.choose(&mut generator.random).unwrap().clone();
            for commit_index in 0..generator.random.random_range(0..=2) {
                generator.edit_files(&mut files);
                source = files.commit_files(
                    &repository,
                    &[source],
                    &format!("Change {change_index}.{commit_index}"),
                );
            }
            let methods = [LandingMethod::Rebase, LandingMethod::Squash, LandingMethod::Merge];
            changes.push(create_change(source, *methods.choose(&mut generator.random).unwrap()));
            sources.push((source, files));
        }
        for batch in changes.chunks(generator.random.random_range(2..=12)) {
            for (change, result) in batch.iter().zip(land_changes(&repository, &mut cache, tip, batch)) {
                let context = format!("seed={seed}, tip={tip}, change={change:?}");
                let single_result = land_change(&repository, tip, change.source, change.method);
                assert_eq!(format!("{result:?}"), format!("{single_result:?}"), "{context}");
                let oid = *result.as_ref().unwrap_or(&tip);
                git.pipe_git(
                    "unpack-objects --strict",
                    &repository.generate_pack(&[oid, change.source], &[]),
                );
                let is_clean = land_with_git(&git, tip, change);
                clean_count += u32::from(is_clean);
                if result.is_err() {
                    continue;
                }
                let describe_history =
                    |name: &str| git.run_git(&format!("log --topo-order --format=%T,%an,%s {name} ^{tip}"));
                let expected = is_clean.then(|| describe_history("HEAD"));
                let actual = Some(describe_history(&oid.to_string()));
                // Git applies a commit again if it was empty, or if its first rebase has changed the context of its patch.
                if actual != expected
                    && change.method == LandingMethod::Rebase
                    && has_repeated_commit(&git, tip, change.source)
                {
                    different_count += 1;
                } else {
                    assert_eq!(actual, expected, "{context}");
                }
                (tip, landed_count) = (oid, landed_count + 1);
            }
        }
    }
    println!("clean_count={clean_count}, landed_count={landed_count}, different_count={different_count}");
    assert!(landed_count > clean_count * 3 / 4 && different_count <= clean_count / 20);
}
