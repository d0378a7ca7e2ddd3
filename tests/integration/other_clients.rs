//! Git implementations other than `git`. `tests/clients/run` installs them and runs these tests.
//!
//! Each client program takes `COMMAND URL DIRECTORY ARGUMENT`. The argument of `clone` and `fetch` is a
//! depth, where 0 means unlimited, and that of `push` is a refspec.

use std::path::PathBuf;
use std::process::Command;

use refquorum_config::CertificateAuthority;

use crate::harness::*;

struct Client {
    /// A program in the client directory or on the `PATH`, and its first arguments.
    command_line: &'static [&'static str],
    can_push: bool,
    needs_https: bool,
}

fn check_client(client: Client) {
    let client_directory = std::env::var_os("REFQUORUM_CLIENT_DIRECTORY").map(PathBuf::from);
    let client_directory = client_directory.expect("tests/clients/run sets REFQUORUM_CLIENT_DIRECTORY");
    let key_directory = create_directory();
    let get_key_path = |name: &str| key_directory.path().join(name);
    let cluster =
        if client.needs_https { TestCluster::start_private(&[]).into() } else { TestCluster::get_shared() };
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    let git_url = remote.get_url(EAST_1);
    // Some clients also count the depth from `lightweight`, and dulwich raises an exception when it deepens
    // a clone with a tag of anything but a commit.
    local.run_git(&["tag", "--delete", "lightweight", "nested", "tree"]);
    local.run_git(&["push", "--mirror", &git_url]);
    let mut url = remote.get_url(WEST_1);
    let _https_node = client.needs_https.then(|| {
        let authority = CertificateAuthority::generate_new().unwrap();
        authority
            .get_key_and_certificate()
            .create_files(&get_key_path("ca.pem"), &get_key_path("ca.key"))
            .unwrap();
        let files = ["https.pem", "https.key"].map(get_key_path);
        authority.issue_node_certificate("localhost").unwrap().create_files(&files[0], &files[1]).unwrap();
        cluster.kill_nodes(&[WEST_1]);
        let node = NodeProcess::spawn_node(
            cluster.create_https_command(WEST_1, &files[0], &files[1]),
            &cluster.get_node(WEST_1).log_file,
        );
        url = url.replace("http:", "https:").replace("127.0.0.1", "localhost");
        wait_until("the node serves HTTPS", || {
            let mut command = local.create_command(&["ls-remote", &url]);
            command.env("GIT_SSL_CAINFO", get_key_path("ca.pem")).output().unwrap().status.success()
        });
        node
    });
    let create_client_command = |command: &str, clone: &GitRepository, argument: &str| {
        let (program, arguments) = client.command_line.split_first().unwrap();
        let mut process =
            Command::new(if program.contains('/') { client_directory.join(program) } else { program.into() });
        process.current_dir(&client_directory).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        process.env("HOME", key_directory.path());
        process.envs([("GIT_COMMITTER_NAME", "Tester"), ("GIT_COMMITTER_EMAIL", "tester@example.com")]);
        process.envs(client.needs_https.then(|| ("GIT_SSL_CAINFO", get_key_path("ca.pem"))));
        process.args(arguments).args([command, &url]).arg(clone.get_path()).arg(argument);
        process
    };
    let run_client = |command: &str, clone: &GitRepository, argument: &str| {
        expect_success(&mut create_client_command(command, clone, argument));
        clone.run_git(&["fsck", "--full"]);
    };

    let [clone, shallow_clone] = ["0", "2"].map(|depth| {
        let clone = GitRepository::create_uninitialized();
        run_client("clone", &clone, depth);
        assert_eq!(clone.run_git(&["symbolic-ref", "HEAD"]), MAIN, "depth={depth}");
        assert_eq!(clone.resolve_revision("HEAD"), local.resolve_revision("main"), "depth={depth}");
        clone
    });
    assert_eq!(clone.count_commits("HEAD"), 60);
    assert_eq!(clone.resolve_revision("v25"), local.resolve_revision("v25"));
    assert_eq!(shallow_clone.count_commits("HEAD"), 2);

    // Commits that the server lacks make the negotiation take several requests.
    clone.run_git(&["reset", "--hard"]);
    for _ in 0..40 {
        clone.run_git(&["commit", "--allow-empty", "-m", "Unpublished"]);
    }
    let oid = local.commit_file("directory-0/file-0", "A new version");
    local.run_git(&["push", &git_url, "main"]);
    for (clone, depth, expected_count) in [(&clone, "0", 61), (&shallow_clone, "4", 4)] {
        run_client("fetch", clone, depth);
        assert_eq!(clone.resolve_revision("origin/main"), oid, "depth={depth}");
        assert_eq!(clone.count_commits("origin/main"), expected_count, "depth={depth}");
    }
    if !client.can_push {
        return;
    }

    for size in [10, 2 << 20] {
        let oid = clone.commit_file("file", generate_random_bytes(size));
        run_client("push", &clone, "refs/heads/main:refs/heads/new");
        local.run_git(&["fetch", &git_url, "new"]);
        assert_eq!(local.resolve_revision("FETCH_HEAD"), oid, "size={size}");
    }
    let output =
        expect_failure(&mut create_client_command("push", &clone, "refs/heads/main:refs/heads/new/nested"));
    assert_contains(&output, "name conflicts with refs/heads/new");
    run_client("push", &clone, ":refs/heads/new");
    assert_eq!(remote.list_refs(EAST_1), local.list_refs());
}

#[test]
#[ignore = "run tests/clients/run"]
fn serves_libgit2() {
    let command_line = &["python/bin/python", "python_client.py", "libgit2"];
    check_client(Client { command_line, can_push: true, needs_https: false });
}

#[test]
#[ignore = "run tests/clients/run"]
fn serves_dulwich() {
    let command_line = &["python/bin/python", "python_client.py", "dulwich"];
    check_client(Client { command_line, can_push: true, needs_https: false });
}

#[test]
#[ignore = "run tests/clients/run"]
fn serves_isomorphic_git() {
    check_client(Client {
        command_line: &["node", "isomorphic_git_client.mjs"],
        can_push: true,
        needs_https: false,
    });
}

#[test]
#[ignore = "run tests/clients/run"]
fn serves_jgit() {
    let command_line = &["java", "-cp", "java:java/*", "JGitClient"];
    check_client(Client { command_line, can_push: true, needs_https: false });
}

#[test]
#[ignore = "run tests/clients/run"]
fn serves_gitoxide() {
    check_client(Client {
        command_line: &["gitoxide/debug/gitoxide-client"],
        can_push: false,
        needs_https: true,
    });
}
