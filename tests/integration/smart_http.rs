//! The HTTP rules of Git clients, large listings, and nodes without a replica.

use std::io::{Read, Write};

use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn accepts_probes_and_compressed_pushes() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let send_post = |service: &str, encoding: &str, body: &[u8]| {
        remote.send_git_request(WEST_1, service, &[("Content-Encoding", encoding)], body).unwrap()
    };
    for service in ["git-upload-pack", "git-receive-pack"] {
        let response = send_post(service, "identity", b"0000").expect_status(200);
        assert_eq!(response.headers["Content-Type"], format!("application/x-{service}-result"));
        assert_eq!((response.headers["X-Request-Id"].len(), &*response.text), (16, ""));
        send_post(service, "br", b"0000").expect_status(415);
        send_post(service, "gzip", b"0000 is not a gzip stream").expect_status(400);
    }
    let oid = local.commit_file("file", generate_random_bytes(300_000));
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(&build_creation(MAIN, &oid, &local.create_pack(&[&oid]))).unwrap();
    assert_contains(
        &send_post("git-receive-pack", "gzip", &encoder.finish().unwrap()).text,
        "ok refs/heads/main",
    );
    local.assert_mirrored_at(&remote.get_url(FAR_1));
}

#[test]
fn stalled_upload_delays_no_other_push_to_its_ref() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let first_oid = local.commit_file("file", "1");
    let body = build_creation(MAIN, &first_oid, &local.create_pack(&[&first_oid]));
    let mut upload = remote.start_upload(EAST_1, &body);
    let second_oid = local.commit_file("file", "2");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    assert_contains(&upload.finish_upload(), "ng refs/heads/main stale");
    remote.assert_refs(&[(MAIN, &second_oid)]);
}

#[test]
fn large_listings_follow_every_change() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(30));
    let (url, oid, tag_oid) =
        (remote.get_url(EAST_1), local.resolve_revision("main"), local.resolve_revision("v25"));
    let create_refs =
        |number| format!("create refs/heads/b/{number} {oid}\ncreate refs/tags/t/{number} {tag_oid}\n");
    local.run_git_with_input(
        &["update-ref", "--stdin"],
        (0..700).map(create_refs).collect::<String>().as_bytes(),
    );
    let deletions: String = (0..300).map(|number| format!("delete refs/heads/b/{number}\n")).collect();
    for commands in ["", "update refs/heads/b/350 main~1\n", "create refs/a/first main\n", &deletions] {
        local.run_git_with_input(&["update-ref", "--stdin"], commands.as_bytes());
        local.run_git(&["push", "--quiet", "--mirror", &url]);
        for (version, options) in [("0", &[][..]), ("2", &[]), ("2", &["--heads", "--tags"])] {
            let list_refs = |url: &str| {
                let setting = format!("protocol.version={version}");
                local.run_git(&[&["-c", &setting, "ls-remote", "--symref"], options, &[url]].concat())
            };
            assert!(list_refs(&url) == list_refs("."), "version={version}, options={options:?}");
        }
        assert!(remote.list_refs(EAST_1) == local.list_refs());
    }
    let mut request =
        remote.send_raw_request(EAST_1, "GET", "info/refs?service=git-receive-pack", "Accept-Encoding: gzip");
    let mut response = Vec::new();
    request.read_to_end(&mut response).unwrap();
    assert_contains(&String::from_utf8_lossy(&response[..300]), "content-encoding: gzip");
}

#[test]
fn serves_a_sha256_repository() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.open_remote("tests/sha256"), GitRepository::create_empty());
    remote.call_api(EAST_1, "PUT", "", &json!({"object_format": "md5"})).expect_error(422);
    remote.call_api(EAST_1, "PUT", "", &json!({"object_format": "sha256"})).expect_status(201);
    let sha1_oid = local.commit_file("file", "1");
    let report =
        remote.send_raw_push(WEST_1, "", &[(MAIN, None, Some(&sha1_oid))], &local.create_pack(&["main"]));
    assert_contains(&report, "ng refs/heads/main the client uses object format sha1");

    let local = GitRepository::create_with_format("sha256");
    local.commit_file("file", "1");
    local.commit_file("file", "2");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let clone = GitRepository::clone_remote(&["--depth=1", &remote.get_url(FAR_1)]);
    let oid = clone.commit_file("file", "3");
    clone.run_git(&["push", "origin", "main"]);
    assert_eq!(oid.len(), 64);
    remote.assert_refs(&[(MAIN, &oid)]);
}

#[test]
fn read_only_token_cannot_push() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "1");
    let url = remote.issue_token(&[], 3600).get_url(EAST_1);
    assert_contains(&local.run_failing_git(&["push", &url, "main"]), "read-only");
    assert_eq!(local.run_git(&["ls-remote", &url]), "");
}

#[test]
fn node_without_a_replica_proxies_every_request() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(30));
    let replicas = remote.send_get(EAST_1, "").expect_json(200)["replicas"].clone();
    let mut names = cluster.description.nodes.iter().map(|node| &*node.name);
    let proxy_name = names.find(|name| !replicas.as_array().unwrap().contains(&json!(name))).unwrap();
    let url = remote.get_url(proxy_name);
    local.run_git(&["push", "--mirror", &url]);
    let oid = local.commit_file("large", generate_random_bytes(2 << 20));
    local.run_git(&["push", &url, "main"]);
    local.assert_mirrored_at(&url);
    assert_contains(&local.run_failing_git(&["push", &url, ":main"]), "default branch");

    let request = json!({"repository": remote.name});
    cluster.call_api(proxy_name, "POST", "tokens", &request).expect_status(201);
    remote.update_refs(proxy_name, &[("refs/heads/new", None, Some(&oid))]).expect_status(200);
    assert_eq!(remote.read_ref(proxy_name, "refs/heads/new"), Some(oid.clone()));
    remote.call_api(proxy_name, "DELETE", "", &Value::Null).expect_status(204);
    assert_eq!(remote.send_get(proxy_name, "/refs").expect_error(404), "repository_not_found");
    let report = remote.send_raw_push(proxy_name, "", &[("refs/heads/new", Some(&oid), None)], &[]);
    assert_contains(&report, "ng refs/heads/new repository");
}
