//! Sources with an edit that the branch has made too, without a record.

use LandingMethod::{Merge, Rebase, Squash};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::landed_commits::{
    assert_conflict, build_numbered_text, commit_edits, commit_file, commit_rename, commit_texts,
};
use super::*;

/// A commit of one side. `Edit` adds the lines `debug` and `last`, and `Refine` replaces the former.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Edit,
    Revert,
    Refine,
    Rename,
}

/// Returns the last commit, and the path of the file in it.
fn commit_steps(repository: &Repository, parent: ObjectId, steps: &[Step]) -> (ObjectId, &'static str) {
    steps.iter().fold((parent, "file"), |(parent, path), step| {
        let text = read_file(repository, parent, path).unwrap();
        let text = match step {
            Step::Edit => format!("debug\n{text}last\n"),
            Step::Revert => text.replace("debug\n", "").replace("last\n", ""),
            Step::Refine => text.replace("debug", "trace"),
            Step::Rename => return (commit_rename(repository, parent, path, "renamed"), "renamed"),
        };
        (commit_edits(repository, parent, &format!("{step:?} after {parent}"), &[(path, Some(&text))]), path)
    })
}

/// Lists the sequences of an edit, optionally its revert or refinement, and optionally a rename at any index.
fn list_sequences() -> Vec<Vec<Step>> {
    let mut sequences = Vec::new();
    for steps in [&[Step::Edit][..], &[Step::Edit, Step::Revert], &[Step::Edit, Step::Refine]] {
        sequences.push(steps.to_vec());
        sequences.extend(
            (0..=steps.len()).map(|index| [&steps[..index], &[Step::Rename], &steps[index..]].concat()),
        );
    }
    sequences
}

/// B1033 and B1155
#[test]
fn keeps_the_revert_of_a_cherry_pick_across_refinements_and_renames() {
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("file", &build_numbered_text())]).0;
    let (first, old_tip) =
        (commit_file(&repository, base, "first", "text"), commit_file(&repository, base, "other", "text"));
    let landed_tip = land_change(&repository, old_tip, first, Rebase).unwrap();
    let (sequences, mut failures) = (list_sequences(), Vec::new());
    for (branch_steps, parent) in sequences.iter().flat_map(|steps| [(steps, old_tip), (steps, landed_tip)]) {
        let (tip, branch_path) = commit_steps(&repository, parent, branch_steps);
        for source_steps in &sequences {
            let (source, source_path) = commit_steps(&repository, first, source_steps);
            let count_step =
                |step| [branch_steps, source_steps].iter().filter(|steps| steps.contains(&step)).count();
            let path = branch_path.max(source_path);
            for method in [Rebase, Squash, Merge] {
                let result = land_change(&repository, tip, source, method);
                let is_expected = match &result {
                    Ok(oid) => {
                        let has_edit = read_file(&repository, *oid, path).unwrap().contains("last");
                        has_edit == (count_step(Step::Revert) == 0)
                    }
                    // Git merges equal contents at one path.
                    Err(MergeError::Conflict(_)) => {
                        branch_steps != source_steps || method == Rebase || count_step(Step::Revert) > 0
                    }
                    Err(_) => false,
                };
                if !is_expected {
                    let has_record = parent == landed_tip;
                    failures.push(format!("{branch_steps:?}, {source_steps:?}, {method:?}, has_record={has_record}, result={result:?}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// B1033
#[test]
fn rejects_a_squash_that_would_restore_a_reverted_file_with_changed_lines() {
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("other", "text")]).0;
    let cherry_pick = commit_edits(&repository, base, "Backport", &[("file", Some("a\nb\n"))]);
    let tip = commit_edits(&repository, cherry_pick, "Revert", &[("file", None)]);
    let source = commit_texts(&repository, base, "file", &["a\nb\n", "A\nb\n"]);
    for method in [Squash, Merge] {
        assert_conflict(land_change(&repository, tip, source, method));
    }
}

/// B1033
#[test]
fn keeps_the_revert_of_a_backport_that_squashes_two_commits() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let [first_text, second_text, third_text] =
        [("1", "1"), ("2", "2"), ("3", "2")].map(|(prefix, suffix)| format!("{prefix}\n{text}{suffix}\n"));
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let backport = commit_file(&repository, base, "file", &second_text);
    let source = commit_texts(&repository, base, "file", &[&first_text, &second_text]);
    let oid = land_change(&repository, backport, commit_file(&repository, source, "next", "text"), Squash);
    assert_eq!(read_file(&repository, oid.unwrap(), "file").unwrap(), second_text);
    let [tip, source] = [(backport, &text), (source, &third_text)]
        .map(|(parent, text)| commit_file(&repository, parent, "file", text));
    assert_conflict(land_change(&repository, tip, source, Squash));
}

/// B1153
#[test]
fn squashes_a_source_with_an_undone_conflicting_edit_after_a_backport_or_a_rename() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text), ("config", "a\nb\nc\n")]).0;
    let first = commit_file(&repository, base, "first", "text");
    let old_tip = commit_file(&repository, base, "config", "warn\nb\nc\n");
    let source = commit_texts(&repository, first, "config", &["debug\nb\nc\n", "a\nb\nc\n"]);
    let (source, _) = commit_steps(&repository, source, &[Step::Edit]);
    for parent in [old_tip, land_change(&repository, old_tip, first, Squash).unwrap()] {
        for (step, method) in [(Step::Edit, Squash), (Step::Edit, Merge), (Step::Rename, Squash)] {
            let (tip, path) = commit_steps(&repository, parent, &[step]);
            let oid = land_change(&repository, tip, source, method).unwrap();
            assert_eq!(read_file(&repository, oid, path).unwrap(), format!("debug\n{text}last\n"));
            assert_eq!(read_file(&repository, oid, "config").unwrap(), "warn\nb\nc\n");
        }
    }
}

/// Lands `source_blocks` on a branch that has gone from the first of `branch_blocks` to the second and back.
fn land_blocks(branch_blocks: [&[u32]; 2], source_blocks: [&[u32]; 2]) -> Vec<Result<ObjectId, MergeError>> {
    let format_test = |number: &u32| format!("#[test]\nfn t{number}() {{\n    init();\n    run();\n}}\n\n");
    let format_line = |number: &u32| format!("line {number}\n");
    let mut results = Vec::new();
    for format_block in [format_test, format_line] {
        let [[old, new], [first, second]] = [branch_blocks, source_blocks]
            .map(|texts| texts.map(|numbers| String::from_iter(numbers.iter().map(format_block))));
        let repository = Repository::new(SHA1);
        let base = repository.commit_files(None, &[("file", &old)]).0;
        let tip = commit_texts(&repository, base, "file", &[&new, &old]);
        let source = commit_texts(&repository, base, "file", &[&first, &second]);
        results.extend([Rebase, Squash, Merge].map(|method| land_change(&repository, tip, source, method)));
    }
    results
}

/// B1035
#[test]
fn rejects_an_undone_edit_whose_adjacent_block_the_source_has_changed() {
    let (old, new): (&[u32], &[u32]) = (&[1, 2, 3, 4], &[1, 2, 3, 9, 4]);
    for source_blocks in
        [[&[1, 2, 3][..], &[1, 2, 3, 9]], [&[1, 2, 4], &[1, 2, 9, 4]], [&[1, 2, 5, 4], &[1, 2, 5, 9, 4]]]
    {
        land_blocks([old, new], source_blocks).into_iter().for_each(assert_conflict);
    }
    land_blocks([new, old], [&[1, 2, 3, 9], &[1, 2, 3]]).into_iter().for_each(assert_conflict);
}

#[test]
fn lands_another_edit_at_the_position_of_an_undone_one() {
    let results = [
        land_blocks([&[1, 2, 3, 4], &[1, 2, 3, 9, 4]], [&[1, 2, 3], &[1, 2, 3, 8]]),
        land_blocks([&[1, 2, 3, 4, 5], &[1, 2, 9, 4, 5]], [&[2, 3, 4, 5], &[2, 4, 5]]),
    ];
    assert!(results.iter().flatten().all(Result::is_ok), "results={results:?}");
}

/// B1150
#[test]
#[should_panic(expected = "result=Ok")]
fn rejects_an_undone_edit_after_a_rename_that_changes_most_lines() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let tip = commit_texts(&repository, base, "file", &[&format!("debug\n{text}"), &text]);
    let new_text = text.replace("line 1", "another, longer line 1");
    let rename = commit_edits(&repository, base, "Move", &[("file", None), ("renamed", Some(&new_text))]);
    let source = commit_file(&repository, rename, "renamed", &format!("debug\n{new_text}"));
    let result = land_change(&repository, tip, source, Rebase);
    assert!(matches!(result, Err(MergeError::Conflict(_))), "result={result:?}");
}

/// B1151
#[test]
#[should_panic(expected = "result=Ok")]
fn rejects_an_edit_of_which_the_branch_has_made_and_undone_one_hunk() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let tip = commit_texts(&repository, base, "file", &[&format!("debug\n{text}"), &text]);
    let (source, _) = commit_steps(&repository, base, &[Step::Edit]);
    assert_conflict(land_change(&repository, tip, source, Rebase));
}

/// B1033 and B1035
#[test]
fn rejects_a_squash_that_refines_an_undone_edit_beside_a_deleted_line() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let (tip, _) = commit_steps(&repository, base, &[Step::Edit, Step::Revert]);
    let deletion = commit_file(&repository, base, "file", &text.replace("line 0\n", ""));
    let (source, _) = commit_steps(&repository, deletion, &[Step::Edit, Step::Refine]);
    for method in [Rebase, Squash, Merge] {
        assert_conflict(land_change(&repository, tip, source, method));
    }
}

/// Renames the file, refines the cherry-picked edit, or changes or deletes a block in the half of `side`. The commit may be empty.
fn commit_random_edit(
    repository: &Repository,
    random: &mut StdRng,
    parent: ObjectId,
    side: usize,
) -> ObjectId {
    let path = find_file_path(repository, parent);
    let text = read_file(repository, parent, path).unwrap();
    let separator = if text.contains("}\n\n") { "}\n\n" } else { "" };
    let block = format!("value {}\n{separator}", 15 * side + random.random_range(0..14));
    let text = match random.random_range(0..8) {
        0 if path == "file" => return commit_rename(repository, parent, path, "renamed"),
        1 | 2 => text.replacen("debug", "trace", 1),
        3..6 => text.replace(&format!("changed {block}"), &block).replace(&block, ""),
        _ => text.replace(&format!("changed {block}"), &block).replace(&block, &format!("changed {block}")),
    };
    commit_file(repository, parent, path, &text)
}

fn find_file_path(repository: &Repository, commit: ObjectId) -> &'static str {
    if read_file(repository, commit, "file").is_some() { "file" } else { "renamed" }
}

/// B1152. Both sides insert two lines among other edits, and one side removes them. The model never restores the second.
#[test]
fn keeps_the_revert_of_a_cherry_pick_among_random_edits() {
    let mut failures = Vec::new();
    for seed in select_seeds(100) {
        let (repository, random) = (Repository::new(SHA1), &mut StdRng::seed_from_u64(seed));
        let separator = ["", "}\n\n"][random.random_range(0..2)];
        let text = String::from_iter((0..30).map(|index| format!("value {index}\n{separator}")));
        let base = repository.commit_files(None, &[("file", &format!("{text}{}", build_numbered_text()))]).0;
        let indexes = [random.random_range(0..15), random.random_range(15..30)];
        let reverting_side = random.random_range(0..2);
        let [tip, source] = [0, 1].map(|side| {
            let mut head = commit_file(&repository, base, &format!("side{side}"), &side.to_string());
            for phase in 0..3 {
                for _ in 0..random.random_range(0..3) {
                    head = commit_random_edit(&repository, random, head, side);
                }
                let path = find_file_path(&repository, head);
                let text = read_file(&repository, head, path).unwrap();
                let mut lines = Vec::from_iter(text.split_inclusive('\n'));
                if phase == 0 {
                    for (index, new_line) in indexes.into_iter().zip(["debug\n", "last\n"]) {
                        let follows_index = |line: &&str| {
                            let value =
                                line.trim_end().split_once("value ").map(|(_, value)| value.parse().unwrap());
                            line.starts_with("line") || value >= Some(index)
                        };
                        lines.insert(lines.iter().position(follows_index).unwrap(), new_line);
                    }
                } else if phase == 1 && side == reverting_side {
                    lines.retain(|line| !["debug\n", "trace\n", "last\n"].contains(line));
                } else {
                    continue;
                }
                head = commit_file(&repository, head, path, &lines.concat());
            }
            head
        });
        for method in [Rebase, Squash, Merge] {
            match land_change(&repository, tip, source, method) {
                Ok(oid)
                    if !read_file(&repository, oid, find_file_path(&repository, oid))
                        .unwrap()
                        .contains("last") => {}
                Err(MergeError::Conflict(_)) => {}
                result => failures.push(format!("seed={seed}, method={method:?}, result={result:?}")),
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// B1154
#[test]
fn takes_no_empty_commit_for_the_copy_of_a_revert() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let empty_commit = commit_file(&repository, base, "file", &text);
    let [edited_text, refined_text] = ["debug", "trace"].map(|line| format!("{line}\n{text}last\n"));
    let tip = commit_texts(&repository, empty_commit, "file", &[&edited_text, &refined_text]);
    let source = commit_texts(&repository, base, "file", &[&edited_text, &text]);
    assert_conflict(land_change(&repository, tip, source, Rebase));
}

/// B1120, B1121 and B1122: the earlier commits of the source make the filters use the summaries of the branch's edits.
#[test]
fn rejects_an_undone_edit_among_wide_commits_after_other_commits_of_the_source() {
    let repository = Repository::new(SHA1);
    let paths = Vec::from_iter((0..35).map(|index| format!("{index}")));
    for has_distinct_values in [false, true] {
        let build_text = |indexes: &[usize]| {
            String::from_iter((0..100).map(|index| {
                let value = match (indexes.contains(&index), has_distinct_values) {
                    (false, _) => "old".into(),
                    (true, false) => "a longer value".into(),
                    (true, true) => format!("value {index}"),
                };
                format!("[{index}]\nstate = new\n{value}\npeer = true\n")
            }))
        };
        let base = repository.commit_files(None, &[("file", &build_text(&[]))]).0;
        let branch_states = [&[1][..], &[1, 90], &[1, 9, 90], &[1, 9, 50, 90], &[9, 50, 90], &[9, 90]];
        let tip = branch_states.iter().fold(base, |parent, indexes| {
            let (text, counter) = (build_text(indexes), parent.to_string());
            let files = paths.iter().map(|path| (path.as_str(), counter.as_str()));
            repository.commit_files(Some(parent), &Vec::from_iter(files.chain([("file", text.as_str())]))).0
        });
        let parent = commit_texts(&repository, base, "file", &[&build_text(&[20]), &build_text(&[20, 70])]);
        for method in [Rebase, Squash, Merge] {
            let [repeated, other] = [50, 51].map(|index| {
                let source = commit_edits(
                    &repository,
                    parent,
                    "Edit",
                    &[("file", Some(&build_text(&[20, 70, index])))],
                );
                land_change(&repository, tip, source, method)
            });
            assert_conflict(repeated);
            assert_eq!(
                read_file(&repository, other.unwrap(), "file").unwrap(),
                build_text(&[9, 20, 51, 70, 90])
            );
        }
    }
}

/// B1220
#[test]
fn lands_a_line_of_a_new_function_that_the_branch_has_added_to_another_one() {
    let repository = Repository::new(SHA1);
    let build_text = |numbers: &[u32], marked_numbers: &[u32]| {
        String::from_iter(numbers.iter().map(|number| {
            let line = if marked_numbers.contains(number) { "    check();\n" } else { "" };
            format!("fn t{number}() {{\n{line}    init();\n    run();\n}}\n\n")
        }))
    };
    let (old, new) = ([1, 2, 3], [1, 2, 3, 9]);
    let base = repository.commit_files(None, &[("file", &build_text(&old, &[]))]).0;
    let source = commit_texts(&repository, base, "file", &[&build_text(&new, &[]), &build_text(&new, &[9])]);
    // The branch marks a distant function, marks the adjacent one, or marks a distant one and reverts that.
    for (first_numbers, last_numbers) in [(&[1][..], &[1][..]), (&[3], &[3]), (&[1], &[])] {
        let texts = [first_numbers, last_numbers].map(|numbers| build_text(&old, numbers));
        let tip = commit_texts(&repository, base, "file", &[&texts[0], &texts[1]]);
        for method in [Rebase, Squash, Merge] {
            let oid = land_change(&repository, tip, source, method).unwrap();
            assert_eq!(
                read_file(&repository, oid, "file").unwrap(),
                build_text(&new, &[last_numbers, &[9]].concat())
            );
        }
    }
}

/// B1221
#[test]
fn merges_sides_that_have_both_added_a_directory_and_replaced_it_by_a_file() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("other", "text")]).0;
    let [tip, source] = ["branch", "source"].map(|name| {
        let parent =
            commit_file(&repository, commit_file(&repository, base, name, name), "file/nested", &text);
        let parent = commit_edits(&repository, parent, "Remove", &[("file/nested", None)]);
        commit_file(&repository, parent, "file", &text)
    });
    for method in [Squash, Merge] {
        let oid = land_change(&repository, tip, source, method).unwrap();
        assert_eq!(
            read_tree(&repository, &oid),
            read_tree(&repository, &commit_file(&repository, tip, "source", "source"))
        );
    }
}

/// B1230
#[test]
fn rejects_an_undone_edit_of_a_renamed_file_whose_path_has_been_a_directory() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file/nested", "a\nb\nc\n"), ("other", "text")]).0;
    let parent =
        commit_file(&repository, commit_rename(&repository, base, "file/nested", "second"), "file", &text);
    let tip = commit_file(&repository, base, "file/nested", "A\nb\nc\n");
    let tip = land_change(&repository, tip, parent, Rebase).unwrap();
    let tip = commit_texts(&repository, tip, "file", &[&format!("debug\n{text}"), &text]);
    let parent = commit_rename(&repository, parent, "file", "first");
    let [repeated, other] = ["debug", "trace"].map(|line| {
        let edits = [("first", Some(&format!("{line}\n{text}")[..])), ("second", Some("a\nb\nc\nd\n"))];
        land_change(&repository, tip, commit_edits(&repository, parent, "Edit", &edits), Rebase)
    });
    assert_eq!(read_file(&repository, other.unwrap(), "first").unwrap(), format!("trace\n{text}"));
    assert_conflict(repeated);
}

/// B1223
#[test]
fn rejects_a_squash_that_would_lose_the_revert_of_a_shared_rename() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let first = commit_file(&repository, base, "first", "text");
    let old_tip = commit_file(&repository, base, "file", &format!("branch\n{text}"));
    let old_tip = commit_rename(&repository, old_tip, "file", "renamed");
    let source =
        commit_rename(&repository, commit_rename(&repository, first, "file", "renamed"), "renamed", "file");
    let source = commit_file(&repository, source, "file", &format!("{text}source\n"));
    for tip in [old_tip, land_change(&repository, old_tip, first, Rebase).unwrap()] {
        for method in [Squash, Merge] {
            let result = land_change(&repository, tip, source, method);
            assert!(matches!(result, Err(MergeError::Conflict(_))), "method={method:?}, result={result:?}");
        }
    }
}

/// Lands a source that deletes `line 4` and then adds `line` in its position, on a branch that has added `line` after
/// `line 4`, has reverted that, and has then appended `suffix`.
fn check_undone_line_beside_deletion(line: &str, suffix: &str) {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text() + "}\n");
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let edited_text = text.replace("line 4\n", &format!("line 4\n{line}"));
    let tip = commit_texts(&repository, base, "file", &[&edited_text, &text, &format!("{text}{suffix}")]);
    let texts = [&text, &edited_text].map(|text| text.replace("line 4\n", ""));
    let source = commit_texts(&repository, base, "file", &[&texts[0], &texts[1]]);
    for method in [Rebase, Squash, Merge] {
        assert_conflict(land_change(&repository, tip, source, method));
    }
}

/// B1270
#[test]
fn rejects_an_undone_line_that_the_branch_has_since_added_at_another_position() {
    for suffix in ["trace\n", "debug\n"] {
        check_undone_line_beside_deletion("debug\n", suffix);
    }
}

/// B1271
#[test]
#[should_panic(expected = "result=Ok")]
fn rejects_an_undone_line_that_the_file_has_elsewhere_beside_a_deleted_line() {
    check_undone_line_beside_deletion("}\n", "trace\n");
}

/// B1272
#[test]
#[should_panic(expected = "result=Ok")]
fn rejects_a_rebase_that_restores_a_deleted_file_without_the_edit_of_the_branch() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text), ("other", "text")]).0;
    let [tip, deletion] = [commit_file(&repository, base, "file", &format!("branch\n{text}")), base]
        .map(|parent| commit_edits(&repository, parent, "Delete", &[("file", None)]));
    let source = commit_file(&repository, deletion, "file", &text);
    assert_conflict(land_change(&repository, tip, source, Rebase));
}

/// B1273
#[test]
#[should_panic(expected = "Conflict")]
fn squashes_a_source_that_replaces_all_lines_of_an_undone_edit() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let [edited_text, final_text] = ["debug\n", "trace\n"].map(|line| text.replace("line 4\n", line));
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let parent = commit_file(&repository, base, "other", "text");
    let tip = commit_texts(&repository, parent, "file", &[&edited_text, &text]);
    let source = commit_texts(&repository, base, "file", &[&edited_text, &final_text]);
    let oid = land_change(&repository, tip, source, Squash).unwrap();
    assert_eq!(read_file(&repository, oid, "file").unwrap(), final_text);
}
