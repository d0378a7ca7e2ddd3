//! The `keys`, `init` and `node` commands.

use std::fs;

use refquorum_config::TokenKeys;

use crate::harness::*;

#[test]
fn creates_and_rotates_keys_without_overwriting_files() {
    let directory = create_directory();
    let create_keys_command = |line: &str| {
        let mut command = create_command(&["keys"]);
        command.args(line.split(' ')).current_dir(&directory);
        command
    };
    let run_keys = |line: &str| expect_success(&mut create_keys_command(line));
    for line in [
        "create-ca --dir keys",
        "create-node east-1 east-2 --dir keys",
        "create-token-key --file tokens.toml",
    ] {
        run_keys(line);
        assert_contains(&expect_failure(&mut create_keys_command(line)), "exists");
    }
    assert_eq!(fs::read_dir(directory.path().join("keys")).unwrap().count(), 6);

    let load_keys = || TokenKeys::load_file(&directory.path().join("tokens.toml")).unwrap();
    let old_id = load_keys().get_signing_key().id.clone();
    let new_id = run_keys("add-token-key --file tokens.toml");
    run_keys(&format!("promote-token-key {new_id} --file tokens.toml"));
    run_keys(&format!("remove-token-key {old_id} --file tokens.toml"));
    assert_eq!(load_keys().get_keys().iter().map(|key| &key.id).collect::<Vec<_>>(), [&new_id]);
}

#[test]
fn reports_an_invalid_configuration_file() {
    let directory = create_directory();
    fs::write(directory.path().join("invalid.toml"), "retention = 'two weeks'").unwrap();
    for subcommand in ["node", "init"] {
        let run_command =
            |file| expect_failure(create_command(&[subcommand, "--config", file]).current_dir(&directory));
        assert_contains(&run_command("absent.toml"), "cannot read absent.toml");
        assert_contains(&run_command("invalid.toml"), "retention = 'two weeks'");
    }
}

#[test]
fn init_does_not_change_a_data_directory_that_has_data() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    cluster.kill_node(EAST_1).unwrap();
    let config_file = cluster.get_config_file(EAST_1);
    assert_contains(
        &expect_success(create_command(&["init", "--config"]).arg(config_file)),
        "unchanged: it already",
    );
    cluster.restart_nodes(&[EAST_1]);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}
