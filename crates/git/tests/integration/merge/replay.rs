//! Repeats the merges of a real history.

use refquorum_git::ObjectKind;
use refquorum_types::ObjectId;

use super::compare_merges;
use crate::support::*;

#[test]
#[ignore = "needs the path of a Git repository in MERGE_REPLAY_DIRECTORY"]
fn merges_most_of_what_git_merges_in_a_real_history() {
    let (repository, git) = (Repository::new(SHA1), GitDirectory::new());
    git.run_git(&format!(
        "clone -q --mirror --shared {} .",
        std::env::var("MERGE_REPLAY_DIRECTORY").unwrap()
    ));
    let oids = git.pipe_git("rev-list --all --objects --no-object-names --missing=allow-any", b"");
    let objects = git.pipe_git("cat-file --batch", &oids);
    let mut input = &objects[..];
    while let Some(header_length) = input.iter().position(|byte| *byte == b'\n') {
        let fields: Vec<_> = str::from_utf8(&input[..header_length]).unwrap().split(' ').collect();
        let (data, remainder) = input[header_length + 1..].split_at(fields[2].parse().unwrap());
        repository
            .source
            .insert_object(ObjectKind::parse_bytes(fields[1].as_bytes()).unwrap(), data)
            .unwrap();
        input = &remainder[1..];
    }
    let parse_parents =
        |line: &str| Vec::from_iter(line.split(' ').map(|oid| oid.parse().unwrap())).try_into().unwrap();
    let mut cases: Vec<[ObjectId; 2]> = git
        .run_git("log --all --min-parents=2 --max-parents=2 --format=%P")
        .lines()
        .map(parse_parents)
        .collect();
    // A merge whose one side reaches the other has nothing to combine.
    cases.retain(|[ours, theirs]| {
        git.run_git(&format!("merge-base --independent {ours} {theirs}")).lines().count() == 2
    });
    assert!(compare_merges(&repository, &git, &cases) >= 0.95);
}
