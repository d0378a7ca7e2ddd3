//! Damaged objects of which no peer has a copy.

use std::fs;
use std::os::unix::fs::FileExt;

use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::ObjectFormat;
use serde_json::{Value, json};

use crate::disks::read_counter;
use crate::harness::pack::{add_commit, add_object, add_tree};
use crate::harness::*;

const SIDE: &str = "refs/heads/side";

/// Returns a commit of one incompressible blob, the blob's oid and their pack.
pub fn build_commit(content: &[u8], parent: Option<&str>) -> (String, String, Vec<u8>) {
    let mut pack = PackWriter::new(ObjectFormat::Sha1);
    let blob = add_object(&mut pack, ObjectKind::Blob, content);
    let tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    (add_commit(&mut pack, tree, parent), blob.to_string(), pack.finish_pack().unwrap())
}

pub fn push_content(remote: &Remote, ref_name: &str, parent: Option<&str>, content: &[u8]) -> String {
    push_content_through(remote, EAST_1, ref_name, parent, content)
}

fn push_content_through(
    remote: &Remote,
    node_name: &str,
    ref_name: &str,
    parent: Option<&str>,
    content: &[u8],
) -> String {
    let (oid, _, pack) = build_commit(content, parent);
    assert_contains(
        &remote.send_raw_push(node_name, "", &[(ref_name, parent, Some(&oid))], &pack),
        "ok refs/",
    );
    oid
}

/// Stops east-1, so that no replay of its log restores the data files, and inverts a byte of each of `contents`.
pub fn stop_and_damage_node(cluster: &TestCluster, contents: &[&[u8]]) {
    stop_and_damage_named_node(cluster, EAST_1, contents);
}

pub fn stop_and_damage_named_node(cluster: &TestCluster, node_name: &str, contents: &[&[u8]]) {
    let description = cluster.read_description().unwrap();
    let node = description.get_node(node_name).unwrap();
    send_signal(node.pid.unwrap(), "TERM");
    cluster.wait_until_stopped(node_name);
    for content in contents {
        let mut paths =
            fs::read_dir(node.data_directory.join("data")).unwrap().map(|entry| entry.unwrap().path());
        let find_content = |path| {
            let offset = fs::read(&path).unwrap().windows(32).position(|bytes| bytes == &content[..32])?;
            Some((path, offset as u64))
        };
        let (path, offset) = paths.find_map(find_content).unwrap();
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[!content[0]], offset).unwrap();
    }
}

#[test]
fn damaged_object_of_a_rejected_push_never_counts_in_a_vote() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=scrub_interval=1s"]);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(2000));
    let (oid, blob, pack) = build_commit(&content, None);
    // A branch must point to a commit, so only east-1 stores the objects.
    assert_contains(&remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&blob))], &pack), "ng refs/");
    stop_and_damage_node(&cluster, &[&content]);
    cluster.restart_nodes(&[EAST_1]);
    wait_until("east-1 finds the damage", || cluster.read_log(EAST_1).contains("repairing an object"));

    cluster.kill_nodes(&[WEST_2, FAR_1]);
    wait_until("the push is acknowledged", || {
        let report = remote.try_raw_push(WEST_1, "", &[(MAIN, None, Some(&oid))], &pack);
        report.is_ok_and(|report| report.text.contains("ok refs/"))
            || remote.try_get(WEST_1, "/refs").is_some_and(|response| response.text.contains(&oid))
    });
    cluster.erase_nodes(&[EAST_2, WEST_1]);
    cluster.restart_nodes(&NODES);
    remote.wait_until_converged(EAST_1);
    GitRepository::clone_remote(&["--mirror", &remote.get_url(WEST_1)]).check_objects();
}

pub fn recover_groups(cluster: &TestCluster, request: &Value) -> Value {
    let mut report = Value::Null;
    wait_until("the recovery lists the group", || {
        report =
            serde_json::from_str(&cluster.call_api(EAST_1, "POST", "cluster/recover", request).text).unwrap();
        report["groups"][0].is_object()
    });
    report
}

fn damage_source_and_erase_others(cluster: &TestCluster, contents: &[&[u8]]) {
    stop_and_damage_node(cluster, contents);
    cluster.erase_nodes(&NODES[1..]);
    NODES.iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    wait_until("east-1 listens", || cluster.send_request(EAST_1, "GET", "/readyz", &[], &[]).is_ok());
    for node_name in NODES {
        wait_until("the node has a map", || {
            cluster.read_node_status(EAST_1, node_name)["map_version"].as_u64() > Some(0)
        });
    }
}

/// Damages `contents` on east-1, erases the other nodes, and recovers the group without the repository.
pub fn leave_only_damaged_source(cluster: &TestCluster, contents: &[&[u8]]) {
    damage_source_and_erase_others(cluster, contents);
    // Only the copies of the first recovery reveal the damage.
    recover_groups(cluster, &json!({"accept_data_loss": true, "skip_verification": true}));
    wait_until("the other nodes have skipped the repository", || {
        NODES[1..]
            .iter()
            .all(|node_name| cluster.read_node_status(EAST_1, node_name)["missing_repository_count"] == 1)
    });
}

#[test]
fn first_recovery_finds_the_damage_that_no_source_has_read() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, contents) = (cluster.create_remote(), [(); 2].map(|()| generate_random_bytes(2000)));
    let first_oid = push_content(&remote, MAIN, None, &contents[0]);
    let second_oid = push_content(&remote, MAIN, Some(&first_oid), &contents[1]);
    remote.wait_until_converged(EAST_1);
    damage_source_and_erase_others(&cluster, &[&contents[1]]);
    for accepts_data_loss in [false, true] {
        let report = recover_groups(&cluster, &json!({"accept_data_loss": accepts_data_loss}));
        assert_eq!(report["unreadable_refs"][0]["oid"], second_oid, "report={report}");
    }
    cluster.wait_until_settled(EAST_1);
    remote.wait_until_converged(EAST_1);
    remote.assert_refs(&[(MAIN, &first_oid)]);
}

#[test]
fn recovery_reverts_a_whole_push_only_if_the_operator_selects_that() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, contents) = (cluster.create_remote(), [(); 3].map(|()| generate_random_bytes(2000)));
    let base_oid = push_content(&remote, MAIN, None, &contents[0]);
    let intact_oid = push_content(&remote, "refs/heads/intact", None, &contents[1]);
    let (lost_oid, _, pack) = build_commit(&contents[2], None);
    let commands = [(MAIN, Some(&*base_oid), Some(&*intact_oid)), (SIDE, None, Some(&*lost_oid))];
    assert_contains(&remote.send_raw_push(EAST_1, "atomic", &commands, &pack), "ok refs/");
    remote.wait_until_converged(EAST_1);
    leave_only_damaged_source(&cluster, &[&contents[2]]);

    wait_until("the recovery demands a choice", || {
        let response =
            cluster.call_api(EAST_1, "POST", "cluster/recover", &json!({"accept_data_loss": true}));
        assert_ne!(response.status, 200, "{}", response.text);
        response.text.contains("also wrote refs/heads/main")
    });
    let report = recover_groups(&cluster, &json!({"accept_data_loss": true, "related_refs": "revert"}));
    assert_eq!(report["related_refs"][0]["previous_oid"], base_oid);
    cluster.wait_until_settled(EAST_1);
    remote.wait_until_converged(EAST_1);
    remote.assert_refs(&[("refs/heads/intact", &intact_oid), (MAIN, &base_oid)]);
}

#[test]
fn recovery_reverts_only_the_refs_that_no_source_can_read() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, contents) = (cluster.create_remote(), [(); 4].map(|()| generate_random_bytes(2000)));
    let first_oid = push_content(&remote, MAIN, None, &contents[0]);
    let second_oid = push_content(&remote, MAIN, Some(&first_oid), &contents[1]);
    let side_oid = push_content(&remote, SIDE, None, &contents[2]);
    let intact_oid = push_content(&remote, "refs/heads/intact", None, &contents[3]);
    remote.wait_until_converged(EAST_1);
    leave_only_damaged_source(&cluster, &[&contents[1], &contents[2]]);
    for accepts_data_loss in [false, true] {
        let report = recover_groups(&cluster, &json!({"accept_data_loss": accepts_data_loss}));
        let describe_ref = |entry: &Value| json!([entry["name"], entry["oid"], entry["readable_oid"]]);
        let actual: Vec<_> =
            report["unreadable_refs"].as_array().into_iter().flatten().map(describe_ref).collect();
        assert_eq!(actual, [json!([MAIN, second_oid, first_oid]), json!([SIDE, side_oid, null])]);
    }
    cluster.wait_until_settled(EAST_1);
    remote.wait_until_converged(EAST_1);
    remote.assert_refs(&[("refs/heads/intact", &intact_oid), (MAIN, &first_oid)]);

    push_content(&remote, MAIN, Some(&first_oid), &generate_random_bytes(2000));
    wait_until("the push of the lost commit is acknowledged", || {
        let (oid, _, pack) = build_commit(&contents[2], None);
        remote.send_raw_push(EAST_1, "", &[(SIDE, None, Some(&oid))], &pack).contains("ok refs/")
    });
    GitRepository::clone_remote(&["--mirror", &remote.get_url(FAR_1)]).check_objects();
}

#[test]
fn metrics_show_damage_at_a_start_and_the_duration_of_response_bodies() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    cluster.kill_nodes(&[EAST_1]);
    fs::write(cluster.get_node(EAST_1).data_directory.join("index/current"), "damaged").unwrap();
    cluster.restart_nodes(&[EAST_1]);
    assert_eq!(read_counter(&cluster, EAST_1, "refquorum_corruptions_total"), 1);
    let remote = cluster.create_remote();
    push_content(&remote, MAIN, None, b"content");
    GitRepository::clone_remote(&[&remote.get_url(EAST_1)]);
    let name = r#"http_response_body_duration_seconds_count{route="upload_pack"}"#;
    wait_until("the body is counted", || read_counter(&cluster, EAST_1, name) > 0);
}

#[test]
fn node_rebuilds_a_pack_index_that_its_merge_after_a_reboot_needs() {
    let cluster = TestCluster::start_private(&[
        "--set=group_count=1",
        "--set=packing.min_object_count=3",
        "--set=packing.delay=1s",
    ]);
    let remote = cluster.create_remote();
    let oid = push_content(&remote, MAIN, None, b"first");
    let directory = cluster.get_node(EAST_1).data_directory.join("data");
    let oid_bytes = refquorum_types::ObjectId::from_hex(oid.as_bytes()).unwrap();
    let mut index_path = None;
    wait_until("east-1 has only a pack and its index", || {
        let mut paths: Vec<_> =
            fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path()).collect();
        let has_oid = |path: &_| {
            fs::read(path).is_ok_and(|bytes| bytes.windows(20).any(|bytes| bytes == oid_bytes.as_bytes()))
        };
        index_path = paths.iter().position(has_oid).map(|index| paths.remove(index));
        index_path.is_some() && paths.len() == 1
    });
    stop_and_damage_node(&cluster, &[]);
    fs::remove_file(index_path.unwrap()).unwrap();
    push_content_through(&remote, WEST_1, MAIN, Some(&oid), b"second");
    cluster.reboot_node(EAST_1).unwrap();
    remote.wait_until_converged(WEST_1);
    assert!(!cluster.read_log(EAST_1).contains("moving it aside"));
}

#[test]
fn node_with_a_damaged_excluded_object_saves_its_other_refs_and_rejoins() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(2000));
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    let oids = [(SIDE, &content[..]), (MAIN, b"intact")].map(|(ref_name, content)| {
        let (oid, _, pack) = build_commit(content, None);
        wait_until("the push is acknowledged", || {
            remote.try_raw_push(EAST_1, "", &[(ref_name, None, Some(&oid))], &pack).ok();
            remote.try_get(EAST_1, "/refs").is_some_and(|response| response.text.contains(&oid))
        });
        oid
    });
    stop_and_damage_node(&cluster, &[&content]);
    cluster.erase_nodes(&[EAST_2, WEST_1]);
    [FAR_1, WEST_2, EAST_2, WEST_1].iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    wait_until("the group is recovered", || {
        let output =
            cluster.create_admin_command("cluster recover --lost east-1 --accept-data-loss").output();
        output.unwrap().status.success()
    });
    remote.wait_for_refs(WEST_1);

    cluster.restart_nodes(&[EAST_1]);
    let find_entry = |path: &std::path::Path| path.read_dir().unwrap().next().unwrap().unwrap().path();
    let path = find_entry(&find_entry(&cluster.get_node(EAST_1).data_directory.join("excluded")));
    let heads = GitRepository::create_empty().run_git(&["bundle", "list-heads", path.to_str().unwrap()]);
    assert_eq!(oids.map(|oid| heads.contains(&oid)), [false, true], "{heads}");
}

#[test]
fn verification_reports_a_damaged_blob_that_no_peer_can_supply() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(4000));
    push_content(&remote, MAIN, None, &content);
    remote.wait_until_converged(EAST_1);
    let create_command = || cluster.create_admin_command(&format!("repo verify --objects {}", remote.name));
    expect_success(&mut create_command());
    NODES.iter().for_each(|node_name| stop_and_damage_named_node(&cluster, node_name, &[&content]));
    cluster.restart_nodes(&NODES);
    wait_until("the verification reports the damage", || {
        let output = create_command().output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        format!("{output:?}").contains("refs/heads/main: it reaches an object that is damaged")
    });
    // A replica that knows of the damage needs no option.
    let url = &cluster.get_node(EAST_1).url;
    let mut command = crate::harness::create_command(&["repo", "verify", &remote.name, "--url", url]);
    command.env("REFQUORUM_TOKEN", cluster.sign_admin_token());
    wait_until("a plain verification reports the damage", || {
        format!("{:?}", command.output().unwrap())
            .contains("refs/heads/main: it reaches an object that is damaged")
    });
}

#[test]
fn first_read_of_a_damaged_object_continues_on_another_replica() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remotes, contents) =
        ([(); 4].map(|()| cluster.create_remote()), [(); 4].map(|()| generate_random_bytes(2000)));
    let oids: Vec<_> = remotes
        .iter()
        .zip(&contents)
        .map(|(remote, content)| push_content(remote, MAIN, None, content))
        .collect();
    remotes.iter().for_each(|remote| _ = remote.wait_until_converged(EAST_1));
    stop_and_damage_node(&cluster, &contents.each_ref().map(Vec::as_slice));
    cluster.restart_nodes(&[EAST_1]);
    cluster.wait_until_settled(EAST_1);

    remotes[0].send_get(EAST_1, "/files/000000").expect_status(200);
    GitRepository::clone_remote(&[&remotes[1].get_url(EAST_1)]);
    let request = json!({"source": {"repository": remotes[2].name}});
    cluster.open_remote("damaged/fork").call_api(EAST_1, "PUT", "", &request).expect_status(201);
    let (mut pack, edited) = (PackWriter::new(ObjectFormat::Sha1), [&contents[3][..], b"edit"].concat());
    let hash_blob = |data| refquorum_git::hash_object(ObjectFormat::Sha1, ObjectKind::Blob, data).unwrap();
    pack.add_ref_delta(&hash_blob(&contents[3]), &refquorum_git::delta::create_delta(&contents[3], &edited));
    let tree = add_tree(&mut pack, FileMode::FILE, [hash_blob(&edited)]);
    let oid = add_commit(&mut pack, tree, Some(&oids[3]));
    let update = (MAIN, Some(&*oids[3]), Some(&*oid));
    assert_contains(
        &remotes[3].send_raw_push(EAST_1, "", &[update], &pack.finish_pack().unwrap()),
        "ok refs/",
    );
}

#[test]
fn streamed_push_that_finds_a_damaged_object_continues_on_another_replica() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(2000));
    let base_oid = push_content(&remote, MAIN, None, &content);
    remote.wait_until_converged(EAST_1);
    stop_and_damage_node(&cluster, &[&content]);
    cluster.restart_nodes(&[EAST_1]);
    cluster.wait_until_settled(EAST_1);

    let (mut pack, edited) = (PackWriter::new(ObjectFormat::Sha1), [&content[..], b"edit"].concat());
    let hash_blob = |data| refquorum_git::hash_object(ObjectFormat::Sha1, ObjectKind::Blob, data).unwrap();
    pack.add_ref_delta(&hash_blob(&content), &refquorum_git::delta::create_delta(&content, &edited));
    let large_blob = add_object(&mut pack, ObjectKind::Blob, &generate_random_bytes(1 << 20));
    let tree = add_tree(&mut pack, FileMode::FILE, [hash_blob(&edited), large_blob]);
    let oid = add_commit(&mut pack, tree, Some(&base_oid));
    let update = (MAIN, Some(&*base_oid), Some(&*oid));
    assert_contains(&remote.send_raw_push(EAST_1, "", &[update], &pack.finish_pack().unwrap()), "ok refs/");
}
