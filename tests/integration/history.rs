//! Ref history on replicas that missed updates.

use serde_json::json;

use crate::harness::*;

#[test]
fn undoes_a_forced_push_through_a_node_that_missed_it() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let base_oid = local.commit_file("base", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    let [discarded_oid, forced_oid] = ["discarded", "forced"].map(|path| {
        local.run_git(&["reset", "--hard", &base_oid]);
        let oid = local.commit_file(path, path);
        local.run_git(&["push", "--force", &remote.get_url(EAST_1), "main"]);
        oid
    });
    cluster.restart_nodes(&[WEST_1, WEST_2]);
    remote.wait_until_converged(EAST_1);

    let history = remote.send_get(WEST_1, &format!("/history/{MAIN}")).expect_json(200);
    let actual: Vec<_> =
        history["changes"].as_array().unwrap().iter().map(|change| &change["old_oid"]).collect();
    assert_eq!(actual, [&json!(discarded_oid), &json!(base_oid), &json!(null)]);
    remote.update_refs(WEST_1, &[(MAIN, Some(&forced_oid), Some(&discarded_oid))]).expect_status(200);
    local.run_git(&["reset", "--hard", &discarded_oid]);
    local.assert_mirrored_at(&remote.get_url(WEST_2));
}

#[test]
fn accepts_packs_that_build_on_missed_values() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let base_oid = local.commit_file("base", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    // A pack with 300,000 added bytes is spooled. Without a parent, only its deltas depend on the missed value.
    let cases = [(1, 10, true), (1, 300_000, true), (1, 10, false), (1, 300_000, false), (12, 10, true)];
    let pushes = cases.map(|case @ (value_count, added_size, has_parent)| {
        let (mut bases, mut objects, mut new_oids) = (String::new(), String::new(), Vec::new());
        for index in 0..value_count {
            local.run_git(&["reset", "--hard", &base_oid]);
            let content =
                [format!("{case:?} {index}").into_bytes(), generate_random_bytes(2 * added_size + 4000)]
                    .concat();
            let missed_oid = local.commit_file("file", &content);
            local.run_git(&["push", "--force", &remote.get_url(EAST_1), "main"]);
            let addition = generate_random_bytes(added_size);
            let mut new_oid = local.commit_file("file", [content, addition].concat());
            if !has_parent {
                new_oid = local.run_git(&["commit-tree", "-m", "Root", "HEAD^{tree}"]).trim().into();
            }
            let [tree, blob] = ["HEAD^{tree}", "HEAD:file"].map(|revision| local.resolve_revision(revision));
            bases += &format!("-{missed_oid}\n");
            objects += &format!("{new_oid}\n{tree} \n{blob} file\n");
            new_oids.push(new_oid);
        }
        let pack = local
            .run_git_with_input(&["pack-objects", "--stdout", "--window=100"], (bases + &objects).as_bytes());
        assert!(
            (added_size..added_size * 11 / 10 + 1000 * value_count).contains(&pack.len()),
            "case={case:?}, size={}",
            pack.len()
        );
        (new_oids, pack)
    });
    local.run_git(&["push", "--force", &remote.get_url(EAST_1), &format!("{base_oid}:{MAIN}")]);
    cluster.restart_nodes(&[WEST_1, WEST_2]);
    remote.wait_until_converged(EAST_1);
    // Each majority now includes both nodes that missed the values.
    cluster.kill_nodes(&[EAST_1, EAST_2]);

    for (case, (new_oids, pack)) in cases.iter().zip(pushes) {
        let name = format!("refs/heads/new-{}", new_oids[0]);
        let report = remote.send_raw_push(WEST_1, "", &[(&name, None, Some(&new_oids[0]))], &pack);
        assert!(report.contains(&format!("ok {name}")), "case={case:?}: {report}");
    }
    GitRepository::clone_remote(&["--mirror", &remote.get_url(WEST_2)]).check_objects();
}

const TOPIC: &str = "refs/heads/topics/a";

/// The values of `TOPIC`, oldest first.
struct Values<'a> {
    remote: &'a Remote<'a>,
    local: GitRepository,
    oids: Vec<Option<String>>,
}

impl<'a> Values<'a> {
    fn new(remote: &'a Remote) -> Self {
        Self { remote, local: GitRepository::create_empty(), oids: vec![None] }
    }

    /// Pushes the root commit that each letter stands for. `-` deletes the ref.
    fn push_values(&mut self, labels: &str) {
        for label in labels.chars() {
            let oid = (label != '-').then(|| {
                let stream = format!("commit refs/heads/{label}\ncommitter T <t> 1 +0000\ndata 1\n{label}\n");
                self.local.run_git_with_input(&["fast-import"], stream.as_bytes());
                self.local.resolve_revision(&label.to_string())
            });
            let refspec = format!("+{}:{TOPIC}", oid.as_deref().unwrap_or_default());
            self.local.run_git(&["push", &self.remote.get_url(EAST_1), &refspec]);
            self.oids.push(oid);
        }
    }

    fn push_missed_values(&mut self, absent_nodes: &[&str], labels: &str) {
        self.remote.wait_until_converged(EAST_1);
        self.remote.cluster.kill_nodes(absent_nodes);
        self.push_values(labels);
        self.remote.cluster.restart_nodes(absent_nodes);
        self.remote.wait_until_converged(EAST_1);
    }

    #[track_caller]
    fn assert_listed(&self, node_name: &str) {
        self.remote.wait_for_refs(node_name);
        let expected: Vec<_> = self.oids.windows(2).rev().map(|pair| json!(pair)).collect();
        for limit in [50, 2, 1] {
            let (mut actual, mut parameter) = (Vec::new(), Some(String::new()));
            while let Some(cursor) = parameter {
                let page = self
                    .remote
                    .send_get(node_name, &format!("/history/{TOPIC}?limit={limit}{cursor}"))
                    .expect_json(200);
                let changes = page["changes"].as_array().unwrap().iter();
                actual.extend(changes.map(|change| json!([change["old_oid"], change["new_oid"]])));
                parameter = page["next_cursor"].as_str().map(|cursor| format!("&cursor={cursor}"));
            }
            assert_eq!(actual, expected, "node_name={node_name}, limit={limit}");
        }
    }

    #[track_caller]
    fn assert_restorable(&self, node_name: &str) {
        for (index, oid) in self.oids.iter().flatten().enumerate() {
            let name = format!("refs/heads/restored/{index}");
            self.remote.update_refs(node_name, &[(&name, None, Some(oid))]).expect_status(200);
        }
        GitRepository::clone_remote(&["--mirror", &self.remote.get_url(node_name)]).check_objects();
    }
}

#[test]
fn lists_missed_values_between_equal_ones() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let mut values = Values::new(&remote);
    values.push_values("A");
    values.push_missed_values(&[WEST_1, WEST_2], "BA");
    NODES.into_iter().for_each(|node_name| values.assert_listed(node_name));
    values.push_missed_values(&[EAST_2, FAR_1], "-C-A");
    NODES.into_iter().for_each(|node_name| values.assert_listed(node_name));
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    values.assert_listed(WEST_1);
    values.assert_restorable(WEST_1);
}

#[test]
fn keeps_three_copies_of_missed_values_while_disks_are_replaced() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let mut values = Values::new(&remote);
    values.push_values("A");
    values.push_missed_values(&[EAST_2, WEST_2], "BC");
    for node_name in [EAST_1, WEST_1, FAR_1] {
        cluster.erase_nodes(&[node_name]);
        cluster.restart_nodes(&[node_name]);
    }
    NODES.into_iter().for_each(|node_name| values.assert_listed(node_name));
    cluster.erase_nodes(&[EAST_1, FAR_1]);
    values.assert_listed(WEST_2);
    values.assert_restorable(WEST_2);
}

#[test]
fn keeps_the_values_of_a_ref_whose_tombstone_is_purged() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let mut values = Values::new(&remote);
    cluster.kill_nodes(&[EAST_2, WEST_2]);
    values.push_values("AB-");
    // With that of `TOPIC`, these are one more tombstone than a repository keeps.
    let (names, oid): (Vec<_>, _) =
        ((0..2048).map(|index| format!("{TOPIC}{index}")).collect(), values.oids[1].as_deref());
    for (old_oid, new_oid) in [(None, oid), (oid, None)] {
        let updates: Vec<_> = names.iter().map(|name| (name.as_str(), old_oid, new_oid)).collect();
        remote.update_refs(EAST_1, &updates).expect_status(200);
    }
    // A cursor starts with a version. Only the purge gives one to a name that was never written.
    wait_until("the tombstones are purged", || {
        remote.send_get(EAST_1, &format!("/history/{TOPIC}-unwritten?cursor=1-")).status == 200
    });
    cluster.restart_nodes(&[EAST_2, WEST_2]);
    for node_name in [EAST_1, WEST_1, FAR_1] {
        cluster.erase_nodes(&[node_name]);
        cluster.restart_nodes(&[node_name]);
    }
    values.push_values("C");
    NODES.into_iter().for_each(|node_name| values.assert_listed(node_name));
    values.assert_restorable(EAST_2);
}

/// A copy of a node's data directory.
pub struct Backup {
    node_name: &'static str,
    directory: tempfile::TempDir,
}

impl Backup {
    pub fn new(remote: &Remote, node_name: &'static str) -> Self {
        let (cluster, directory) = (remote.cluster, create_directory());
        remote.wait_until_converged(EAST_1);
        // The node's votes for another repository make its last commit durable.
        cluster.create_remote().wait_until_converged(EAST_1);
        cluster.kill_nodes(&[node_name]);
        let paths = [&cluster.get_node(node_name).data_directory, &directory.path().join("data")];
        expect_success(std::process::Command::new("cp").arg("-a").args(paths));
        cluster.restart_nodes(&[node_name]);
        Self { node_name, directory }
    }

    pub fn restore_node(self, cluster: &TestCluster) {
        cluster.erase_nodes(&[self.node_name]);
        std::fs::rename(self.directory.path().join("data"), &cluster.get_node(self.node_name).data_directory)
            .unwrap();
        cluster.restart_nodes(&[self.node_name]);
    }
}

#[test]
fn restored_disk_regains_the_values_that_it_held() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let mut values = Values::new(&remote);
    values.push_values("AB");
    let backup = Backup::new(&remote, WEST_1);
    values.push_missed_values(&[EAST_2, WEST_2], "C-DB");
    backup.restore_node(&cluster);
    remote.wait_until_converged(EAST_1);
    cluster.erase_nodes(&[EAST_1, FAR_1]);
    values.assert_listed(WEST_2);
    values.assert_restorable(WEST_2);
}

#[test]
fn omits_purged_values_that_a_restored_disk_has() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let mut values = Values::new(&remote);
    values.push_values("AB");
    let backup = Backup::new(&remote, WEST_1);
    values.push_values("C");
    for node_name in NODES {
        remote.wait_until_converged(node_name);
        remote.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    }
    values.oids.drain(..3);
    values.push_values("D");

    backup.restore_node(&cluster);
    cluster.erase_nodes(&[WEST_2]);
    cluster.restart_nodes(&[WEST_2]);
    NODES.into_iter().for_each(|node_name| values.assert_listed(node_name));
}

#[test]
fn prints_more_changes_than_one_page_has() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (oids, name) = (["1", "2", "3"].map(|content| local.commit_file("file", content)), "refs/heads/a#%b");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let (mut old_oid, mut expected) = (None, Vec::new());
    for new_oid in oids.iter().cycle().take(260) {
        remote.update_refs(EAST_1, &[(name, old_oid, Some(new_oid))]).expect_status(200);
        expected.insert(0, format!("{} {new_oid}", old_oid.replace(new_oid).unwrap_or("-")));
    }
    for (option, count) in [("", 260), (" --limit 251", 251)] {
        let output = cluster.run_admin(&format!("repo history {} {name}{option}", remote.name));
        let actual: Vec<_> = output.lines().map(|line| line.split_once(' ').unwrap().1).collect();
        assert_eq!(actual, expected[..count]);
    }
    for cursor in ["x", "1-x", "2-"] {
        let response = remote.send_get(WEST_1, &format!("/history/{MAIN}?cursor={cursor}"));
        assert_contains(&response.expect_status(422).text, "cursor");
    }
}
