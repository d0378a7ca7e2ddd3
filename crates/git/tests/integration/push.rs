//! Pushes with the real client.

use std::sync::atomic::Ordering;

use refquorum_git::receive_pack::HaveList;

use crate::server::Server;
use crate::support::*;

#[test]
fn reports_each_result_to_git() {
    let server = Server::start_server(SHA1);
    let (client, url) = (GitDirectory::init_repository(SHA1), &server.url);
    client.commit_file("a", "1");
    client.run_git(&format!("push -q --atomic {url} main main:other"));
    client.run_git(&format!("push -q {url} :other main:copy"));
    assert_eq!(server.last_push_object_count.load(Ordering::Relaxed), 0);
    client.run_git(&format!("push -q {url} :copy"));
    assert_eq!(server.repository.refs.read().keys().collect::<Vec<_>>(), ["refs/heads/main"]);

    let get_push_error = |arguments: &str| {
        String::from_utf8(client.try_git(&format!("push {url} {arguments}"), b"").stderr).unwrap()
    };
    assert!(
        get_push_error("-o reject main:other")
            .contains("[remote rejected] main -> other (rejected by option)")
    );
    client.commit_file(".gitmodules", "[submodule \"a\"]\n\tpath = a\n\turl = --option\n");
    assert!(get_push_error("main").contains("disallowed submodule url"));
}

#[test]
fn receives_only_new_objects_from_outdated_clones() {
    let origin = GitDirectory::generate_history(SHA1, 3, 200);
    let server = Server::start_server(SHA1);
    origin.run_git(&format!("push -q --mirror {}", server.url));
    for (index, options) in ["--single-branch", "--depth 1"].into_iter().enumerate() {
        let clone = GitDirectory::new();
        clone.run_git(&format!("clone -q --no-tags {options} -b v44 {} .", server.url));
        clone.commit_file("new", options);
        clone.run_git(&format!("push -q {}/scoped HEAD:refs/heads/agent{index}", server.url));
        assert_eq!(server.last_push_object_count.load(Ordering::Relaxed), 3, "options={options}");
    }
}

#[test]
fn updates_have_list_incrementally() {
    let repository = Repository::new(SHA1);
    let reader = repository.get_reader();
    let mut commits = vec![repository.commit_files(None, &[]).0];
    for _ in 0..4200 {
        commits.push(repository.commit_files(commits.last().copied(), &[]).0);
    }
    let build_list =
        |index: usize, previous| HaveList::build_list(&reader, &commits[index], previous).unwrap();
    let previous = build_list(4190, None);
    // The second case is a forced update to an older commit.
    for index in [4200, 100] {
        let (actual, expected) = (build_list(index, Some(&previous)), build_list(index, None));
        assert_eq!(actual.get_dense_lines(), expected.get_dense_lines(), "index={index}");
        assert_eq!(actual.get_sparse_lines(), expected.get_sparse_lines(), "index={index}");
    }
    assert!((3000..6000).contains(&previous.get_sparse_lines().len()));
}
