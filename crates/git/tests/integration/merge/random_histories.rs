//! Random merges, and random sequences of changes.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::generator::Generator;
use super::*;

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
pub(super) fn land_with_git(
    git: &GitDirectory,
    tip: ObjectId,
    Change { source, method, .. }: &Change,
) -> bool {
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

/// Rebases only the commits of `source` that have not landed, and returns whether that succeeds.
///
/// `landings` has each landed source, and its commit if it was squashed. A part of such a source has landed only if that
/// commit has its edits.
fn rebase_new_commits(
    git: &GitDirectory,
    tip: ObjectId,
    source: ObjectId,
    landings: &[(ObjectId, Option<ObjectId>)],
) -> bool {
    let find_base = |oids: &str| git.run_git(&format!("merge-base {source} {oids}")).trim().to_owned();
    let mut upstream = landings[0].0.to_string();
    for (landed_source, squash) in landings {
        let next = find_base(&format!("{upstream} {landed_source}"));
        let has_edits = |squash: ObjectId| {
            let output = git.try_git(&format!("merge-tree --merge-base={upstream} {squash} {next}"), b"");
            let tree = git.resolve_name(&format!("{squash}^{{tree}}"));
            output.status.success() && output.stdout.starts_with(tree.to_string().as_bytes())
        };
        if git.resolve_name(&next) == *landed_source || squash.is_none_or(has_edits) {
            upstream = next;
        }
    }
    git.try_git(&format!("rebase -q --onto {tip} {upstream} {source}"), b"").status.success()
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
        let mut landings = vec![(tip, None)];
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
                // Git applies a commit again if it was empty or squashed, or if its first rebase has changed its context.
                if actual != expected && change.method == LandingMethod::Rebase {
                    let is_clean = rebase_new_commits(&git, tip, change.source, &landings);
                    assert_eq!(actual, is_clean.then(|| describe_history("HEAD")), "{context}");
                    different_count += 1;
                } else {
                    assert_eq!(actual, expected, "{context}");
                }
                let squash = (change.method == LandingMethod::Squash).then_some(oid);
                landings.extend((oid != tip).then_some((change.source, squash)));
                (tip, landed_count) = (oid, landed_count + 1);
            }
        }
    }
    println!("clean_count={clean_count}, landed_count={landed_count}, different_count={different_count}");
    assert!(landed_count > clean_count * 3 / 4);
}

#[test]
fn expects_the_rebase_of_a_commit_whose_edit_a_squash_lacks() {
    let (repository, git) = (Repository::new(SHA1), GitDirectory::init_repository(SHA1));
    let commit_file = |parent, path, text| repository.commit_files(parent, &[(path, text)]).0;
    let base = commit_file(None, "file", "a\nb\nc\n");
    let first = commit_file(Some(base), "file", "A\nb\nc\n");
    let [squashed, source] =
        [("file", "a\nb\nC\n"), ("next", "text")].map(|(path, text)| commit_file(Some(first), path, text));
    let tip = land_change(&repository, base, squashed, LandingMethod::Squash).unwrap();
    git.pipe_git("unpack-objects --strict", &repository.generate_pack(&[tip, squashed, source], &[]));
    git.run_git(&format!("checkout -q --detach {tip}"));
    assert!(rebase_new_commits(&git, tip, source, &[(base, None), (squashed, Some(tip))]));
    assert_eq!(git.pipe_git("show HEAD:file", b""), b"A\nb\nC\n");
}
