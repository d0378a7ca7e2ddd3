//! Compares landings with stock Git. `LANDING_CASE_COUNT` sets the number of random cases.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use refquorum_git::landing::{BatchBuilder, Change, ChangeResult, LandingMethod};
use refquorum_git::object::{Commit, FileMode};
use refquorum_git::*;
use refquorum_types::ObjectId;

use crate::support::*;

const NAMES: [&str; 4] = ["a", "a.b", "b", "c"];

/// The mode and the lines of each file.
#[derive(Clone, Default)]
struct Files(BTreeMap<String, (FileMode, Vec<String>)>);

struct Generator {
    random: StdRng,
    /// The share of new lines that come from a small alphabet, which makes the alignment of a diff ambiguous.
    repetition_probability: f64,
}

impl Generator {
    fn generate_lines(&mut self, max_count: usize) -> Vec<String> {
        let generate_line =
            |generator: &mut Self| match generator.random.random_bool(generator.repetition_probability) {
                true => format!("{}\n", generator.random.random_range(0..3)),
                false => format!("line {}\n", generator.random.random::<u32>()),
            };
        (0..self.random.random_range(0..=max_count)).map(|_| generate_line(self)).collect()
    }

    fn generate_path(&mut self) -> String {
        let names = (0..self.random.random_range(1..=3)).map(|_| *NAMES.choose(&mut self.random).unwrap());
        names.collect::<Vec<_>>().join("/")
    }

    fn edit_lines(&mut self, lines: &mut Vec<String>) {
        let start = self.random.random_range(0..=lines.len());
        let range = start..lines.len().min(start + self.random.random_range(0..5));
        let inserted_lines = match self.random.random_range(0..8) {
            0 => lines[range].to_vec(),
            1 => lines.drain(range).collect(),
            2 => return lines.last_mut().into_iter().for_each(|line| line.retain(|letter| letter != '\n')),
            _ => return drop(lines.splice(range, self.generate_lines(3))),
        };
        let index = self.random.random_range(0..=lines.len());
        lines.splice(index..index, inserted_lines);
    }

    fn edit_files(&mut self, files: &mut Files, edits_only_lines: bool) {
        let (new_path, path) = (self.generate_path(), files.0.keys().cloned().choose(&mut self.random));
        let Some(path) = path else { return };
        match self.random.random_range(0..if edits_only_lines { 1 } else { 7 }) {
            0 | 1 => self.edit_lines(&mut files.0.get_mut(&path).unwrap().1),
            2 => drop(files.0.remove(&path)),
            3 => {
                files.0.get_mut(&path).unwrap().0 =
                    *[FileMode::EXECUTABLE, FileMode::SYMLINK].choose(&mut self.random).unwrap()
            }
            4 => files.write_file(&new_path, (FileMode::FILE, self.generate_lines(3))),
            5 => files.rename_path(&path, &new_path),
            _ => {
                files.rename_path(path.rsplit_once('/').map_or(&path, |(directory, _)| directory), &new_path)
            }
        }
    }
}

fn is_within(path: &str, directory: &str) -> bool {
    path.strip_prefix(directory).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Files {
    fn write_file(&mut self, path: &str, file: (FileMode, Vec<String>)) {
        self.0.retain(|other, _| !is_within(other, path) && !is_within(path, other));
        self.0.insert(path.into(), file);
    }

    fn rename_path(&mut self, old_path: &str, new_path: &str) {
        for (path, file) in self.0.extract_if(.., |path, _| is_within(path, old_path)).collect::<Vec<_>>() {
            self.write_file(&path.replacen(old_path, new_path, 1), file);
        }
    }

    /// Commits these files in place of `old_files`.
    fn commit_files(
        &self,
        repository: &Repository,
        parent: Option<ObjectId>,
        old_files: &Self,
        message: String,
    ) -> ObjectId {
        let deletions = old_files.0.keys().map(|path| FileChange::Delete { path: path.clone().into() });
        let writes = self.0.iter().map(|(path, (mode, lines))| FileChange::Write {
            path: path.clone().into(),
            mode: *mode,
            content: lines.concat().into(),
        });
        // One commit cannot write a file in place of a directory whose files it deletes one by one.
        let commit_changes = |parent, changes| {
            let request =
                CommitRequest { changes, message: message.clone(), ..create_commit_request(parent, &[]) };
            let built = build_commit(&repository.get_reader(), &request).unwrap();
            repository.store_pack(built.pack.into()).unwrap();
            built.oid
        };
        commit_changes(Some(commit_changes(parent, deletions.collect())), writes.collect())
    }
}

/// Lands `sources` on `tip` as one batch, and stores its objects.
fn land_changes(
    repository: &Repository,
    ancestors: &mut AncestorSet,
    tip: ObjectId,
    sources: &[ObjectId],
    method: LandingMethod,
) -> Vec<Result<ChangeResult>> {
    let reader = repository.get_reader();
    let mut builder = BatchBuilder::new(&reader, ancestors, tip, 1_700_000_000).unwrap();
    let results =
        sources.iter().map(|&source| builder.add_change(&Change { source, method, message: None })).collect();
    repository.store_pack(builder.finish_batch().unwrap().pack.into()).unwrap();
    results
}

fn read_tree(repository: &Repository, commit: &ObjectId) -> ObjectId {
    Commit::parse_bytes(SHA1, &repository.get_reader().read_object(commit).unwrap().data).unwrap().tree
}

/// Returns the result of `git merge-tree` for each pair of commits, or nothing for one on which Git fails an assertion.
fn merge_with_git(git: &GitDirectory, cases: &[[ObjectId; 2]]) -> Vec<String> {
    let input: String = cases.iter().map(|[ours, theirs]| format!("{ours} {theirs}\n")).collect();
    let output = git.try_git("merge-tree --stdin --name-only --no-messages", input.as_bytes());
    match cases {
        _ if output.status.success() => {
            str::from_utf8(&output.stdout).unwrap().split_terminator("\0\0").map(String::from).collect()
        }
        [_] => vec![String::new()],
        _ => cases.chunks(cases.len().div_ceil(8)).flat_map(|cases| merge_with_git(git, cases)).collect(),
    }
}

#[test]
fn merges_like_git_or_reports_a_conflict() {
    let case_count = std::env::var("LANDING_CASE_COUNT").map_or(3000, |count| count.parse().unwrap());
    let (repository, git) = (Repository::new(SHA1), GitDirectory::init_repository(SHA1));
    let generate_case = |seed: u64| {
        let repetition_probability = [0.0, 0.3, 0.6, 0.9][seed as usize / 2 % 4];
        let mut generator = Generator { random: StdRng::seed_from_u64(seed), repetition_probability };
        let (mut files, edits_only_lines) = (Files::default(), seed.is_multiple_of(2));
        for _ in 0..if edits_only_lines { 1 } else { 8 } {
            files.write_file(&generator.generate_path(), (FileMode::FILE, generator.generate_lines(40)));
        }
        let base = files.commit_files(&repository, None, &Files::default(), format!("base {seed}"));
        let mut shared_files = files.clone();
        if generator.random.random_bool(0.2) {
            generator.edit_files(&mut shared_files, edits_only_lines);
        }
        ["ours", "theirs"].map(|side| {
            let mut new_files = shared_files.clone();
            (0..generator.random.random_range(1..=3))
                .for_each(|_| generator.edit_files(&mut new_files, edits_only_lines));
            new_files.commit_files(&repository, Some(base), &files, side.into())
        })
    };
    let cases: Vec<_> = (0..case_count).map(generate_case).collect();
    git.pipe_git("index-pack --stdin", &repository.generate_pack(cases.as_flattened(), &[]));
    let git_results = merge_with_git(&git, &cases);
    assert_eq!(git_results.len(), cases.len());

    let (mut landed_counts, mut clean_counts, mut different_seeds) = ([0; 8], [0; 8], Vec::new());
    for (seed, (&[ours, theirs], git_result)) in cases.iter().zip(git_results).enumerate() {
        let results =
            land_changes(&repository, &mut AncestorSet::default(), ours, &[theirs], LandingMethod::Merge);
        clean_counts[seed % 8] += usize::from(git_result.starts_with('1'));
        if let ChangeResult::Landed(oid) = results[0].as_ref().unwrap() {
            let is_equal = format!("1\0{}", read_tree(&repository, oid)) == git_result;
            different_seeds.extend((!is_equal && !git_result.is_empty()).then_some(seed));
            landed_counts[seed % 8] += 1;
        }
    }
    println!("landed_counts={landed_counts:?}, clean_counts={clean_counts:?}");
    assert_eq!(different_seeds, [0; 0]);
    assert!(landed_counts[..4].iter().zip(clean_counts).all(|(landed, clean)| 2 * landed > clean));
}

#[test]
fn lands_a_batch_like_a_sequence_of_git_commands() {
    let repository = Repository::new(SHA1);
    let commit_files = |parent, files: &[_]| repository.commit_files(Some(parent), files).0;
    let base = repository.commit_files(None, &[("d/text", "1\n2\n3\n4\n5\n"), ("d/e/f", "f")]).0;
    let tip = commit_files(base, &[("d/text", "one\n2\n3\n4\n5\n")]);
    let first = commit_files(tip, &[("d/e/g", "g")]);
    let edit = commit_files(base, &[("d/text", "1\n2\n3\n4\nfive\n")]);
    let sources = [
        first,
        // A commit that becomes empty, one that was empty, and a revert.
        [&[("d/e/g", "g")][..], &[], &[("d/e/f", "x")], &[("d/e/f", "f")], &[("h", "h")]]
            .into_iter()
            .fold(base, commit_files),
        commit_files(commit_files(base, &[("i", "i")]), &[("d/text", "uno\n2\n3\n4\n5\n")]),
        edit,
        commit_files(edit, &[("j", "j")]),
        first,
        base,
    ];
    let cases = [
        (LandingMethod::Rebase, "rebase -q --reapply-cherry-picks main SOURCE; checkout -q -B main"),
        (LandingMethod::Squash, "merge -q --squash SOURCE; diff --cached --no-patch; commit -q -C SOURCE"),
        (LandingMethod::Merge, "merge -q --no-ff --no-edit SOURCE"),
    ];
    for (method, commands) in cases {
        let git = GitDirectory::init_repository(SHA1);
        git.pipe_git("index-pack --stdin", &repository.generate_pack(&sources, &[]));
        git.run_git(&format!("reset -q --hard {tip}"));
        let results = land_changes(&repository, &mut AncestorSet::default(), tip, &sources, method);
        for (index, (source, result)) in sources.iter().zip(results).enumerate() {
            let ChangeResult::Landed(oid) = result.as_ref().unwrap() else {
                assert_eq!((index, result.unwrap()), (2, ChangeResult::Conflict(vec![b"d/text".into()])));
                continue;
            };
            // `git commit` fails if a squash changes nothing.
            for command in commands.replace("SOURCE", &source.to_string()).split(';') {
                assert!(
                    git.try_git(command, b"").status.success() || command.contains("commit"),
                    "{command}"
                );
            }
            git.pipe_git("index-pack --stdin --strict", &repository.generate_pack(&[*oid], &[]));
            let read_log =
                |name: &str| git.run_git(&format!("log --topo-order --format=%T,%an,%cn,%s {name}"));
            assert_eq!(read_log(&oid.to_string()), read_log("main"), "method={method:?}, index={index}");
        }
    }
}

#[test]
fn follows_a_tip_that_other_updates_move() {
    let (repository, ancestors) = (Repository::new(SHA1), &mut AncestorSet::default());
    let commit_file = |parent, path| repository.commit_files(parent, &[(path, path)]).0;
    let base = commit_file(None, "base");
    let [left, right] = ["left", "right"].map(|path| commit_file(Some(base), path));
    let mut land_change =
        |tip, source, method| land_changes(&repository, ancestors, tip, &[source], method).remove(0);
    let Ok(ChangeResult::Landed(merge)) = land_change(left, right, LandingMethod::Merge) else { panic!() };
    assert_eq!(land_change(merge, right, LandingMethod::Merge).unwrap(), ChangeResult::Landed(merge));
    // After a forced update, the branch lacks `right` again.
    assert_eq!(land_change(base, right, LandingMethod::Rebase).unwrap(), ChangeResult::Landed(right));
    let Ok(ChangeResult::Landed(other_merge)) = land_change(right, left, LandingMethod::Merge) else {
        panic!()
    };
    let errors = [
        (land_change(other_merge, merge, LandingMethod::Squash), "several merge bases"),
        (land_change(base, merge, LandingMethod::Rebase), "cannot land the merge commit"),
        (land_change(base, commit_file(None, "root"), LandingMethod::Merge), "no common ancestor"),
        (land_change(base, read_tree(&repository, &base), LandingMethod::Merge), "expected a commit"),
    ];
    for (result, expected) in errors {
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains(expected)), "{result:?}");
    }
}
