//! Ancestor tests, merge bases and ranges against stock Git.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::object::{Signature, encode_commit};
use refquorum_git::*;
use refquorum_types::ObjectId;

use crate::support::*;

fn insert_commit(repository: &Repository, parents: &[ObjectId], time: i64, message: &str) -> ObjectId {
    let tree = repository.source.insert_object(ObjectKind::Tree, b"").unwrap();
    let signature = Signature { unix_seconds: time, ..create_signature() };
    let data = encode_commit(&tree, parents, &signature, &signature, message.as_bytes());
    repository.source.insert_object(ObjectKind::Commit, &data).unwrap()
}

/// Commit `index` has the time `1000 + index`.
fn insert_linear_history(repository: &Repository, commit_count: i64) -> Vec<ObjectId> {
    let mut commits = Vec::new();
    for index in 0..commit_count {
        commits.push(insert_commit(repository, commits.last().copied().as_slice(), 1000 + index, "linear"));
    }
    commits
}

/// By `seed`, the times ascend, are equal, are sometimes wrong, are random or descend.
fn insert_random_history(repository: &Repository, random: &mut StdRng, seed: u64) -> Vec<ObjectId> {
    let (mut commits, width) = (Vec::<ObjectId>::new(), random.random_range(2..40));
    for index in 0..300usize {
        let parent_count =
            if index == 0 || random.random_bool(0.02) { 0 } else { [1, 1, 1, 2, 2, 3][index % 6] };
        let parents: BTreeSet<_> = (0..parent_count)
            .map(|_| commits[random.random_range(index.saturating_sub(width)..index)])
            .collect();
        let time = match seed % 5 {
            1 => 0,
            2 if random.random_bool(0.1) => random.random_range(0..300),
            3 => random.random_range(0..300),
            4 => 300 - index,
            _ => index,
        };
        commits.push(insert_commit(
            repository,
            &Vec::from_iter(parents),
            1000 + time as i64,
            &index.to_string(),
        ));
    }
    commits
}

fn list_oids(git: &GitDirectory, arguments: &str) -> BTreeSet<ObjectId> {
    let output = git.try_git(arguments, b"");
    assert_eq!(String::from_utf8_lossy(&output.stderr), "", "arguments={arguments}");
    String::from_utf8(output.stdout).unwrap().lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn agrees_with_git_on_random_histories_with_any_commit_times() {
    let (mut multiple_base_count, mut ancestor_count) = (0, 0);
    for seed in 0..10 {
        let (repository, mut random) = (Repository::new(SHA1), StdRng::seed_from_u64(seed));
        let (commits, git) =
            (insert_random_history(&repository, &mut random, seed), GitDirectory::init_repository(SHA1));
        git.pipe_git("index-pack --stdin", &repository.generate_pack(&commits, &[]));
        // Generation numbers make Git's merge bases independent of the times.
        let commit_lines: String = commits.iter().map(|oid| format!("{oid}\n")).collect();
        git.pipe_git("commit-graph write --stdin-commits", commit_lines.as_bytes());
        let mut graph = CommitGraph::new(repository.get_reader());
        for _ in 0..20 {
            let [left, right, other] = [(); 3].map(|()| commits[random.random_range(0..commits.len())]);
            let context = format!("seed={seed}, left={left}, right={right}, other={other}");
            // `git rev-list LEFT..RIGHT` is itself inexact with wrong times.
            let [left_set, right_set, other_set] =
                [left, right, other].map(|oid| list_oids(&git, &format!("rev-list {oid}")));
            for oid in &commits {
                assert_eq!(
                    graph.is_ancestor(oid, &right).unwrap(),
                    right_set.contains(oid),
                    "{context}, oid={oid}"
                );
            }
            ancestor_count += usize::from(right_set.contains(&left));

            // A new graph has no node that an earlier query has loaded.
            graph = CommitGraph::new(repository.get_reader());
            let mut bases = graph.find_merge_bases(&left, &right).unwrap();
            bases.sort();
            assert_eq!(
                bases,
                Vec::from_iter(list_oids(&git, &format!("merge-base --all {left} {right}"))),
                "{context}"
            );
            multiple_base_count += usize::from(bases.len() > 1);

            let difference = &right_set - &left_set;
            for (excluded, expected) in
                [(&[left, other][..], &difference - &other_set), (&[left], difference), (&[], right_set)]
            {
                graph = CommitGraph::new(repository.get_reader());
                let mut listed = BTreeSet::new();
                for oid in graph.list_range(&right, excluded).unwrap() {
                    let parents = graph.list_parents(&oid).unwrap();
                    assert!(
                        parents.iter().all(|parent| listed.contains(parent) || !expected.contains(parent)),
                        "{context}"
                    );
                    assert!(listed.insert(oid), "{context}");
                }
                assert_eq!(listed, expected, "{context}");
            }
        }
    }
    assert!(multiple_base_count > 10 && ancestor_count > 10, "{multiple_base_count}, {ancestor_count}");
}

#[test]
fn lists_a_range_with_more_branch_points_than_one_search_has_targets() {
    let repository = Repository::new(SHA1);
    let main = insert_linear_history(&repository, 150);
    let mut expected: Vec<_> =
        main.iter().map(|oid| insert_commit(&repository, &[*oid], 5000, "topic")).collect();
    let tip = insert_commit(&repository, &expected, 5001, "merge");
    let mut excluded =
        insert_commit(&repository, &[main[149], expected.remove(140), expected.remove(3)], 1, "merge");
    for _ in 0..200 {
        excluded = insert_commit(&repository, &[excluded], 1, "early");
    }
    expected.push(tip);
    assert_eq!(
        CommitGraph::new(repository.get_reader()).list_range(&tip, &[main[149], excluded]).unwrap(),
        expected
    );
}

#[test]
fn reads_only_commits_near_the_merge_base_with_any_time_of_a_branch() {
    let repository = Repository::new(SHA1);
    let main = insert_linear_history(&repository, 2000);
    for time in [1, 2995, 1 << 40] {
        let first = insert_commit(&repository, &[main[1990]], time, "first");
        let second = insert_commit(&repository, &[first], time, "second");
        repository.cache.remove_repository(CacheKey(1)).unwrap();
        let mut graph = CommitGraph::new(repository.get_reader());
        assert!(graph.is_ancestor(&main[1990], &second).unwrap());
        assert!(!graph.is_ancestor(&main[1999], &second).unwrap());
        assert!(!graph.is_ancestor(&second, &main[1999]).unwrap());
        assert_eq!(graph.find_merge_bases(&second, &main[1999]).unwrap(), [main[1990]]);
        assert_eq!(graph.list_range(&second, &[main[1999]]).unwrap(), [first, second]);
        assert_eq!(graph.list_range(&main[1999], &[second]).unwrap(), main[1991..]);
        let lookup_count = repository.take_lookup_count();
        assert!(lookup_count < 50, "time={time}, lookup_count={lookup_count}");
    }
}

#[test]
fn fails_beyond_the_memory_budget_and_after_a_cancellation() {
    let repository = Repository::new(SHA1);
    let main = insert_linear_history(&repository, 2000);
    let mut reservation = MemoryBudget::new(256 << 10).create_reservation(ShortagePolicy::Fail);
    let guard = reservation.create_cancellation_guard();
    let mut graph = CommitGraph::new(repository.get_reader().with_reservation(&reservation));
    assert!(graph.is_ancestor(&main[1900], &main[1999]).unwrap());
    let result = graph.is_ancestor(&main[0], &main[1999]);
    assert!(matches!(result, Err(Error::LimitExceeded { name: "memory_budget", .. })), "{result:?}");
    drop(guard);
    let error = graph.is_ancestor(&main[1900], &main[1999]).unwrap_err();
    assert_eq!(error.to_string(), "I/O error: the request was cancelled");
}

#[test]
fn walks_from_the_commits_of_a_pack_that_is_not_stored() {
    let (client, server) = (Repository::new(SHA1), Repository::new(SHA1));
    let main = insert_linear_history(&client, 10);
    server.store_pack(client.generate_pack(&[main[4]], &[])).unwrap();
    let pack = server.validate_pack(client.generate_pack(&[main[9]], &[main[4]])).unwrap();
    server.cache.remove_repository(CacheKey(1)).unwrap();
    let result = CommitGraph::new(server.get_reader()).is_ancestor(&main[2], &main[9]);
    assert!(matches!(result, Err(Error::MissingObject { .. })), "{result:?}");
    let overlay = IndexedPackOverlay::new(server.get_reader(), &pack).unwrap();
    assert_eq!(CommitGraph::new(overlay.get_reader()).list_range(&main[9], &[main[2]]).unwrap(), main[3..]);
}

/// Returns the commits of all pages, and the largest number of commits that one page has read.
fn list_log_pages(
    repository: &Repository,
    tip: ObjectId,
    excluded: Option<ObjectId>,
    max_commit_count: usize,
) -> (Vec<ObjectId>, usize) {
    let query = LogQuery { excluded, path: None, max_commit_count, max_visit_count: 1000, max_size: 1 << 20 };
    let (mut next_position, mut oids, mut max_lookup_count) =
        (Some(LogPosition::from_tip(tip)), Vec::new(), 0);
    while let Some(position) = next_position {
        repository.cache.remove_repository(CacheKey(1)).unwrap();
        repository.take_lookup_count();
        let page = CommitGraph::new(repository.get_reader()).list_log_page(&query, &position).unwrap();
        max_lookup_count = max_lookup_count.max(repository.take_lookup_count());
        oids.extend(page.commits.iter().map(|(oid, _)| oid));
        next_position = page.next_position;
    }
    (oids, max_lookup_count)
}

#[test]
fn pages_of_a_log_have_the_order_of_git_with_any_commit_times() {
    for seed in 10..20 {
        let (repository, mut random) = (Repository::new(SHA1), StdRng::seed_from_u64(seed));
        let (commits, git) =
            (insert_random_history(&repository, &mut random, seed), GitDirectory::init_repository(SHA1));
        git.pipe_git("index-pack --stdin", &repository.generate_pack(&commits, &[]));
        for (index, limit) in [(299, 1), (298, 7), (297, 40), (296, 1000)] {
            let (tip, excluded) = (commits[index], commits[random.random_range(0..index)]);
            let mut expected: Vec<ObjectId> =
                git.run_git(&format!("rev-list {tip}")).lines().map(|line| line.parse().unwrap()).collect();
            assert_eq!(
                list_log_pages(&repository, tip, None, limit).0,
                expected,
                "seed={seed}, limit={limit}"
            );
            let excluded_set = list_oids(&git, &format!("rev-list {excluded}"));
            expected.retain(|oid| !excluded_set.contains(oid));
            assert_eq!(
                list_log_pages(&repository, tip, Some(excluded), limit).0,
                expected,
                "seed={seed}, limit={limit}"
            );
        }
    }
}

#[test]
fn a_page_of_a_log_does_not_read_the_earlier_pages() {
    let repository = Repository::new(SHA1);
    let main = insert_linear_history(&repository, 500);
    let old_branch = insert_commit(&repository, &[main[0]], 1001, "old");
    let merge = insert_commit(&repository, &[main[499], old_branch], 2000, "merge");
    let equal_time_tip =
        (0..501).fold(main[0], |parent, _| insert_commit(&repository, &[parent], 1000, "equal"));
    for tip in [merge, equal_time_tip] {
        let (oids, max_lookup_count) = list_log_pages(&repository, tip, None, 50);
        assert_eq!(oids.len(), 502);
        assert!(max_lookup_count <= 52, "max_lookup_count={max_lookup_count}");
    }
}

#[test]
fn orders_merge_bases_of_equal_time_like_git() {
    let (repository, mut random) = (Repository::new(SHA1), StdRng::seed_from_u64(1));
    let (mut pairs, mut all_commits) = (Vec::new(), Vec::new());
    for history_index in 0..100 {
        let (mut commits, mut time) = (Vec::<ObjectId>::new(), 1000);
        for index in 0..12 {
            let mut parents: Vec<_> =
                (0..index.min(2)).map(|_| commits[random.random_range(index.max(4) - 4..index)]).collect();
            parents.dedup();
            time += i64::from(random.random_bool(0.25));
            commits.push(insert_commit(&repository, &parents, time, &format!("{history_index} {index}")));
        }
        pairs.extend(
            [(10, 11), (11, 10), (9, 10), (11, 9)].map(|(left, right)| (commits[left], commits[right])),
        );
        all_commits.extend(commits);
    }
    let (git, mut multiple_base_count) = (GitDirectory::init_repository(SHA1), 0);
    git.pipe_git("index-pack --stdin", &repository.generate_pack(&all_commits, &[]));
    for (left, right) in pairs {
        let bases = CommitGraph::new(repository.get_reader()).find_merge_bases(&left, &right).unwrap();
        if bases.len() > 1 {
            let actual = Vec::from_iter(bases.iter().map(ToString::to_string)).join("\n");
            assert_eq!(actual, git.run_git(&format!("merge-base --all {left} {right}")));
            multiple_base_count += 1;
        }
    }
    assert!(multiple_base_count > 30, "multiple_base_count={multiple_base_count}");
}
