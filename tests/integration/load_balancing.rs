//! `/servingz`, requests through a relay, and the load balancer configurations in `deploy/`.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use refquorum_client::create_agent;
use refquorum_dev::Partition;
use tempfile::TempDir;

use crate::harness::*;

/// The time within which `docs/operations.md` says that a load balancer avoids a failed node.
const DETECTION_TIME: Duration = Duration::from_secs(4);
/// Exceeds the bytes that a connection carries to the server without the write under test.
const MIN_WRITE_SIZE: usize = 50_000;
const HAPROXY_TEMPLATE: &str = include_str!("../../deploy/haproxy.cfg");
const NGINX_TEMPLATE: &str = include_str!("../../deploy/nginx.conf");

fn wait_for_serving_status(cluster: &TestCluster, node_name: &str, expected_status: u16) {
    wait_until(&format!("/servingz of {node_name} is {expected_status}"), || {
        let response = cluster.send_request(node_name, "GET", "/servingz", &[], &[]);
        response.is_ok_and(|response| response.status == expected_status)
    });
}

fn connect_only_to_neighbor(cluster: &TestCluster, node_name: &str, neighbor_name: &str) {
    cluster.set_partition(Partition::new(&[node_name], &[neighbor_name])).unwrap();
    wait_until("the node has no majority", || {
        cluster.send_request(node_name, "GET", "/readyz", &[], &[]).unwrap().status == 503
    });
    wait_for_serving_status(cluster, node_name, 200);
}

#[test]
fn serves_through_a_neighbor_only_while_that_has_a_majority() {
    let cluster = TestCluster::start_private(&[]);
    connect_only_to_neighbor(&cluster, EAST_1, EAST_2);
    let (remote, local) = (cluster.create_remote().issue_token(&[MAIN], 3600), GitRepository::create_empty());
    for size in [1, 2 << 20] {
        let oid = local.commit_file("file", generate_random_bytes(size));
        local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
        remote.assert_refs(&[(MAIN, &oid)]);
    }
    local.commit_file("file", "from another site");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    local.assert_mirrored_at(&remote.get_url(EAST_1));

    cluster.partition_nodes(&[EAST_1, EAST_2]).unwrap();
    let [old_oid, new_oid] = ["main", "main~"].map(|revision| local.resolve_revision(revision));
    let read_ref = || remote.send_get(EAST_1, &format!("/{MAIN}"));
    let update_ref = || remote.update_refs(EAST_1, &[(MAIN, Some(&old_oid), Some(&new_oid))]);
    // The first request arrives before either node has noticed the partition.
    for send_request in [&read_ref as &dyn Fn() -> Response, &update_ref, &read_ref] {
        let start_time = Instant::now();
        assert_eq!(send_request().expect_error(503), "no_quorum");
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    }
    for (node_name, expected_status) in [(EAST_1, 503), (EAST_2, 503), (WEST_1, 200)] {
        wait_for_serving_status(&cluster, node_name, expected_status);
    }
    cluster.heal_partition().unwrap();
    wait_for_serving_status(&cluster, EAST_1, 200);
}

#[test]
fn neighbor_without_a_replica_avoids_the_replica_without_a_majority() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1"]);
    let (remotes, local) = ([(); 24].map(|()| cluster.create_remote()), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    connect_only_to_neighbor(&cluster, EAST_1, EAST_2);
    // The next heartbeat of `EAST_1` tells its neighbor.
    std::thread::sleep(Duration::from_secs(1));
    for remote in &remotes {
        local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
        remote.assert_refs(&[(MAIN, &oid)]);
    }
}

struct Balancer {
    address: SocketAddr,
    key_file: PathBuf,
    /// The HTTPS processes of the first four of `NODES`.
    nodes: [NodeProcess; 4],
    _process: NodeProcess,
    _directory: TempDir,
}

/// Runs a configuration of `deploy/` with only its addresses and certificates replaced, until it lists `remote`.
/// `map_address` returns the address through which the balancer reaches a node.
fn start_balancer(
    cluster: &TestCluster,
    remote: &Remote,
    template: &str,
    create_balancer_command: impl Fn(&Path) -> Command,
    map_address: impl Fn(SocketAddr) -> SocketAddr,
) -> Balancer {
    let (directory, local) = (create_directory(), GitRepository::create_empty());
    let [key_file, config_file, log_file] =
        ["key.pem", "config", "log"].map(|name| directory.path().join(name));
    let key = rcgen::generate_simple_self_signed(["git.example.com".into(), "127.0.0.1".into()]).unwrap();
    std::fs::write(&key_file, key.cert.pem() + &key.signing_key.serialize_pem()).unwrap();
    let (address, key_path) =
        (TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap(), key_file.to_str().unwrap());
    let mut config = template
        .replace("/etc/refquorum/balancer.pem", key_path)
        .replace("/etc/ssl/certs/ca-certificates.crt", key_path)
        .replace(" *:443", " :443")
        .replace(" :443", &format!(" {address}"));
    let nodes = [EAST_1, EAST_2, WEST_1, WEST_2].map(|node_name| {
        let node = cluster.get_node(node_name);
        let node_address = map_address(node.url.trim_start_matches("http://").parse().unwrap());
        config = config.replace(&format!("{node_name}.example.com:443"), &node_address.to_string());
        cluster.kill_nodes(&[node_name]);
        NodeProcess::spawn_node(cluster.create_https_command(node_name, &key_file, &key_file), &node.log_file)
    });
    local.run_git(&["config", "http.sslCAInfo", key_path]);
    let wait_for_listing = |url: &str| {
        wait_until("Git lists the refs", || {
            local.create_command(&["ls-remote", url]).output().unwrap().status.success()
        });
    };
    for node_name in [EAST_1, EAST_2, WEST_1, WEST_2] {
        wait_for_listing(&remote.get_url(node_name).replace("http:", "https:"));
    }
    std::fs::write(&config_file, config).unwrap();
    std::fs::write(&log_file, "").unwrap();
    let mut command = create_balancer_command(&config_file);
    command.stdout(std::process::Stdio::null());
    let process = NodeProcess::spawn_node(command, &log_file);
    wait_for_listing(&format!("https://git:{}@{address}/{}.git", remote.token, remote.name));
    Balancer { address, key_file, nodes, _process: process, _directory: directory }
}

fn check_load_balancer(template: &str, create_balancer_command: impl Fn(&Path) -> Command) {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let patterns = [0, 1, 2, 3].map(|index| {
        format!("refs/heads/{index}{}", "/a".repeat(25) + &format!("/{}", "a".repeat(230)).repeat(4))
    });
    let long_token = remote.issue_token(&patterns.each_ref().map(String::as_str), 3600).token.clone();
    let balancer = start_balancer(&cluster, &remote, template, create_balancer_command, |address| address);
    let (nodes, key_path) = (&balancer.nodes, balancer.key_file.to_str().unwrap());
    local.run_git(&["config", "http.sslCAInfo", key_path]);
    let url = format!("https://git:{}@{}/{}.git", remote.token, balancer.address, remote.name);

    let push_commits = |count, size| {
        for _ in 0..count {
            let oid = local.commit_file("file", generate_random_bytes(size));
            local.run_git(&["push", &url, "main"]);
            assert_contains(&local.run_git(&["ls-remote", &url, MAIN]), &oid);
        }
    };
    push_commits(1, 30_000_000);
    let clone = GitRepository::clone_remote(&[&format!("--config=http.sslCAInfo={key_path}"), &url]);
    assert_eq!(clone.resolve_revision("main"), local.resolve_revision("main"));

    // The longest name of a file, with every byte encoded, beside a long token.
    let file_url =
        format!("https://{}/api/v1/repos/{}/files/{}", balancer.address, remote.name, "%61".repeat(4096));
    let request = create_agent(Some(&balancer.key_file)).unwrap().get(&file_url);
    assert_eq!(request.header("Authorization", format!("Bearer {long_token}")).call().unwrap().status(), 404);

    let check_service = || {
        std::thread::sleep(DETECTION_TIME);
        push_commits(20, 16);
    };
    for isolated_names in [&[EAST_1][..], &[EAST_1, EAST_2]] {
        cluster.partition_nodes(isolated_names).unwrap();
        check_service();
    }
    // Only the nodes that have returned can serve.
    cluster.partition_nodes(&[WEST_1, WEST_2]).unwrap();
    check_service();
    cluster.heal_partition().unwrap();
    send_signal(nodes[0].get_pid(), "STOP");
    check_service();

    cluster.partition_nodes(&[EAST_2, FAR_1]).unwrap();
    std::thread::sleep(DETECTION_TIME);
    assert_contains(&local.run_failing_git(&["ls-remote", &url]), "503");
}

/// Returns the address of a relay to `target`. It closes a connection in place of each response for which
/// `should_close` holds, given the number of bytes that the client has sent on that connection.
fn start_relay(target: SocketAddr, should_close: Arc<dyn Fn(usize) -> bool + Send + Sync>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(target) else { continue };
            let (mut reader, mut writer) = (client.try_clone().unwrap(), server.try_clone().unwrap());
            let sent_size = Arc::new(AtomicUsize::new(0));
            let size_counter = sent_size.clone();
            std::thread::spawn(move || {
                let mut buffer = [0; 16384];
                while let Ok(length @ 1..) = reader.read(&mut buffer) {
                    size_counter.fetch_add(length, SeqCst);
                    writer.write_all(&buffer[..length])?;
                }
                std::io::Result::Ok(())
            });
            let should_close = should_close.clone();
            std::thread::spawn(move || {
                let mut buffer = [0; 16384];
                while let Ok(length @ 1..) = server.read(&mut buffer)
                    && !should_close(sent_size.load(SeqCst))
                    && client.write_all(&buffer[..length]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    address
}

#[test]
#[ignore = "needs nginx; .ci/run runs it"]
fn nginx_does_not_resend_a_deletion_whose_response_is_lost() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let authorization = format!("Bearer {}", remote.token);
    let is_armed = Arc::new(AtomicBool::new(false));
    let should_close = {
        let direct_url = format!("{}/api/v1/repos/{}", cluster.get_node(FAR_1).url, remote.name);
        let (agent, authorization, is_armed) =
            (create_agent(None).unwrap(), authorization.clone(), is_armed.clone());
        let is_deleted = move || {
            let result = agent.get(&direct_url).header("Authorization", &authorization).call();
            result.is_ok_and(|response| response.status() == 404)
        };
        Arc::new(move |_| is_armed.load(SeqCst) && is_deleted() && is_armed.swap(false, SeqCst))
    };
    let map_address = |address| start_relay(address, should_close.clone());
    let balancer = start_balancer(&cluster, &remote, NGINX_TEMPLATE, create_nginx_command, map_address);
    let agent = create_agent(Some(&balancer.key_file)).unwrap();
    let url = format!("https://{}/api/v1/repos/{}", balancer.address, remote.name);
    // Only a request on a reused connection is sent again, so the pool needs one for each node.
    for _ in 0..8 {
        agent.get(&url).header("Authorization", &authorization).call().unwrap();
    }
    is_armed.store(true, SeqCst);
    let mut status = 503;
    wait_until("the deletion is not refused", || {
        status = agent.delete(&url).header("Authorization", &authorization).call().unwrap().status().as_u16();
        status != 503
    });
    assert_eq!(status, 502);
    assert!(!is_armed.load(SeqCst));
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_passes_a_large_push_and_avoids_failed_nodes() {
    check_load_balancer(HAPROXY_TEMPLATE, create_haproxy_command);
}

fn create_haproxy_command(config_file: &Path) -> Command {
    let mut command = Command::new("haproxy");
    command.args(["-db", "-f"]).arg(config_file);
    command
}

#[test]
#[ignore = "needs nginx; .ci/run runs it"]
fn nginx_passes_a_large_push_and_avoids_failed_nodes() {
    check_load_balancer(NGINX_TEMPLATE, create_nginx_command);
}

#[test]
#[ignore = "needs nginx; .ci/run runs it"]
fn nginx_checks_previously_failed_nodes_before_a_refusal() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let is_failing = Arc::new(AtomicBool::new(false));
    let map_address = |address| {
        let is_failing = is_failing.clone();
        start_relay(address, Arc::new(move |_| is_failing.load(SeqCst)))
    };
    let balancer = start_balancer(&cluster, &remote, NGINX_TEMPLATE, create_nginx_command, map_address);
    let agent = create_agent(Some(&balancer.key_file)).unwrap();
    let get_status =
        || agent.get(format!("https://{}/healthz", balancer.address)).call().unwrap().status().as_u16();
    is_failing.store(true, SeqCst);
    assert_eq!(get_status(), 503);
    is_failing.store(false, SeqCst);
    let statuses = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(get_status)).map(|thread| thread.join().unwrap())
    });
    assert_eq!(statuses, [200; 8]);
}

fn create_nginx_command(config_file: &Path) -> Command {
    let main_file = config_file.with_extension("main");
    let directories =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|name| format!("{name}_temp_path tmp;"));
    let text = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {} include config; }}",
        directories.concat()
    );
    std::fs::write(&main_file, text).unwrap();
    let mut command = Command::new("nginx");
    command.args(["-e", "stderr", "-p"]).arg(config_file.parent().unwrap()).arg("-c").arg(main_file);
    command
}

/// Pushes to `address` through a relay that closes the connection after the commit, in place of the response.
/// Git sends a probe before the larger push.
pub fn check_lost_push_response(remote: &Remote, address: SocketAddr, ca_file: Option<&Path>) {
    let local = GitRepository::create_empty();
    if let Some(ca_file) = ca_file {
        local.run_git(&["config", "http.sslCAInfo", ca_file.to_str().unwrap()]);
    }
    for size in [2 * MIN_WRITE_SIZE, 2 << 20] {
        let (oid, name) =
            (local.commit_file("file", generate_random_bytes(size)), format!("refs/heads/{size}"));
        let ref_url = format!("{}/api/v1/repos/{}/{name}", remote.cluster.get_node(FAR_1).url, remote.name);
        let (agent, authorization) = (create_agent(None).unwrap(), format!("Bearer {}", remote.token));
        let is_armed = AtomicBool::new(true);
        let should_close = move |sent_size| {
            let is_lost = sent_size > MIN_WRITE_SIZE && is_armed.swap(false, SeqCst);
            if is_lost {
                wait_until("the push has committed", || {
                    let result = agent.get(&ref_url).header("Authorization", &authorization).call();
                    result.is_ok_and(|response| response.status() == 200)
                });
            }
            is_lost
        };
        let (scheme, relay) =
            (ca_file.map_or("http", |_| "https"), start_relay(address, Arc::new(should_close)));
        let url = format!("{scheme}://git:{}@{relay}/{}.git", remote.token, remote.name);
        let output = local.run_failing_git(&["push", &url, &format!("HEAD:{name}")]);
        assert_contains(&output, "RPC failed");
        assert!(!output.contains("rejected"), "size={size}: {output}");
        assert_eq!(remote.read_ref(FAR_1, &name), Some(oid));
    }
}

#[test]
fn git_does_not_resend_a_push_whose_response_is_lost() {
    let cluster = TestCluster::get_shared();
    let address = cluster.get_node(EAST_1).url.trim_start_matches("http://").parse().unwrap();
    check_lost_push_response(&cluster.create_remote(), address, None);
}

fn check_lost_balancer_response(template: &str, create_balancer_command: impl Fn(&Path) -> Command) {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let balancer = start_balancer(&cluster, &remote, template, create_balancer_command, |address| address);
    check_lost_push_response(&remote, balancer.address, Some(&balancer.key_file));
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn git_does_not_resend_a_push_to_haproxy() {
    check_lost_balancer_response(HAPROXY_TEMPLATE, create_haproxy_command);
}

#[test]
#[ignore = "needs nginx; .ci/run runs it"]
fn git_does_not_resend_a_push_to_nginx() {
    check_lost_balancer_response(NGINX_TEMPLATE, create_nginx_command);
}

fn check_push_affinity(template: &str, create_balancer_command: impl Fn(&Path) -> Command) {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let balancer = start_balancer(&cluster, &remote, template, create_balancer_command, |address| address);
    local.run_git(&["config", "http.sslCAInfo", balancer.key_file.to_str().unwrap()]);
    let agent = create_agent(Some(&balancer.key_file)).unwrap();
    let count_requests = |node_name| {
        let url = cluster.get_node(node_name).url.replace("http:", "https:") + "/metrics";
        let text = agent.get(&url).call().unwrap().body_mut().read_to_string().unwrap();
        ["push_discovery", "receive_pack"].map(|route| {
            let prefix = format!("refquorum_http_requests_total{{route=\"{route}\",status=\"2xx\"}} ");
            text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse::<u64>().unwrap()
        })
    };
    // Returns whether east-1 and east-2 have served both requests of a new token's push.
    let push_commit = || {
        let request = serde_json::json!({"repository": remote.name, "write": [MAIN]});
        let response = cluster.call_api(FAR_1, "POST", "tokens", &request).expect_json(201);
        let token = response["token"].as_str().unwrap();
        let url = format!("https://git:{token}@{}/{}.git", balancer.address, remote.name);
        let old_counts = [EAST_1, EAST_2].map(|node_name| (node_name, count_requests(node_name)));
        local.commit_file("file", token);
        local.create_command(&["push", &url, "main"]).output().unwrap();
        old_counts.map(|(node_name, counts)| count_requests(node_name) == counts.map(|count| count + 1))
    };
    // A health check that times out moves a request, so a series may be repeated.
    wait_until("each of 8 pushes uses one node, and both nodes are used", || {
        let results = [(); 8].map(|()| push_commit());
        !results.contains(&[false; 2]) && results.iter().any(|result| *result != results[0])
    });
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_sends_both_requests_of_a_push_to_one_node() {
    check_push_affinity(HAPROXY_TEMPLATE, create_haproxy_command);
}

#[test]
#[ignore = "needs nginx; .ci/run runs it"]
fn nginx_sends_both_requests_of_a_push_to_one_node() {
    check_push_affinity(NGINX_TEMPLATE, create_nginx_command);
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_repeats_a_read_whose_connection_breaks() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, closed_count) = (cluster.create_remote(), Arc::new(AtomicUsize::new(0)));
    let counter = closed_count.clone();
    let should_close = Arc::new(move |sent_size| sent_size > 20_000 && counter.fetch_add(1, SeqCst) == 0);
    let map_address = |address| start_relay(address, should_close.clone());
    let balancer = start_balancer(&cluster, &remote, HAPROXY_TEMPLATE, create_haproxy_command, map_address);
    let url = format!("https://{}/api/v1/repos/{}", balancer.address, remote.name);
    let request = create_agent(Some(&balancer.key_file)).unwrap().get(&url);
    let request = request.header("Authorization", format!("Bearer {}", remote.token));
    let response = request.header("Padding", "a".repeat(20_000)).call().unwrap();
    assert_eq!(response.status(), 200);
    assert!(closed_count.load(SeqCst) > 1, "no connection has broken");
}

/// A closed connection in place of the 502 would make libcurl send the write again.
#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_answers_502_to_a_write_whose_response_is_lost() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    // The node's session tickets can arrive during the request, so the connection breaks only once the write has committed.
    let (agent, direct_url) = (
        create_agent(None).unwrap(),
        format!("{}/api/v1/repos/{}", cluster.get_node(FAR_1).url, remote.name),
    );
    let authorization = format!("Bearer {}", remote.token);
    let is_committed = move || {
        let response = agent.get(&direct_url).header("Authorization", &authorization).call();
        response
            .and_then(|response| response.into_body().read_to_string())
            .is_ok_and(|text| text.contains("\"max_stored_size\":1000000"))
    };
    let should_close = Arc::new(move |sent_size| {
        let is_write = sent_size > MIN_WRITE_SIZE;
        if is_write {
            wait_until("the write has committed", &is_committed);
        }
        is_write
    });
    let map_address = |address| start_relay(address, should_close.clone());
    let balancer = start_balancer(&cluster, &remote, HAPROXY_TEMPLATE, create_haproxy_command, map_address);
    let agent = create_agent(Some(&balancer.key_file)).unwrap();
    let url = format!("https://{}/api/v1/repos/{}", balancer.address, remote.name);
    let authorization = format!("Bearer {}", remote.token);
    // A response that is read to its end leaves its connection in the agent's pool, unless it closes it.
    agent.get(&url).header("Authorization", &authorization).call().unwrap().body_mut().read_to_vec().unwrap();
    let body = format!("{{\"max_stored_size\": 1000000}}{}", " ".repeat(MIN_WRITE_SIZE));
    let response = agent.patch(&url).header("Authorization", &authorization).send(body).unwrap();
    assert_eq!(response.status(), 502);
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_ends_the_long_polls_of_closed_connections() {
    const POLL_COUNT: usize = 40;
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let balancer =
        start_balancer(&cluster, &remote, HAPROXY_TEMPLATE, create_haproxy_command, |address| address);
    let agent = create_agent(Some(&balancer.key_file)).unwrap();
    let url = format!(
        "https://{}/api/v1/repos/{}/refs/heads/absent?wait_seconds=300",
        balancer.address, remote.name
    );
    let abandon_poll = || {
        let request = agent.get(&url).header("Authorization", format!("Bearer {}", remote.token));
        request.config().timeout_global(Some(std::time::Duration::from_secs(2))).build().call().ok();
    };
    std::thread::scope(|scope| (0..POLL_COUNT).for_each(|_| drop(scope.spawn(abandon_poll))));
    let count_connections = |node_name| {
        let url = cluster.get_node(node_name).url.replace("http:", "https:") + "/metrics";
        let text = agent.get(&url).call().unwrap().body_mut().read_to_string().unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix("refquorum_http_connections "));
        value.unwrap().parse::<f64>().unwrap() as usize
    };
    wait_until("the nodes have closed the connections", || {
        [EAST_1, EAST_2, WEST_1, WEST_2].map(count_connections).iter().sum::<usize>() < POLL_COUNT / 2
    });
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_ends_the_review_read_of_a_closed_connection() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let tree = crate::review_reads::push_slow_tree(&remote);
    let balancer =
        start_balancer(&cluster, &remote, HAPROXY_TEMPLATE, create_haproxy_command, |address| address);
    let agent = create_agent(Some(&balancer.key_file)).unwrap();
    let url = format!("https://{}/api/v1/repos/{}/archive?revision={tree}", balancer.address, remote.name);
    let has_reservation = |node_name| {
        let url = cluster.get_node(node_name).url.replace("http:", "https:") + "/metrics";
        let text = agent.get(&url).call().unwrap().body_mut().read_to_string().unwrap();
        !text.contains("refquorum_http_reserved_bytes{budget=\"request_memory\"} 0\n")
    };
    let request = agent.get(&url).header("Authorization", format!("Bearer {}", remote.token));
    request.config().timeout_global(Some(Duration::from_secs(1))).build().call().unwrap_err();
    let start_time = std::time::Instant::now();
    wait_until("the traversal has ended", || {
        ![EAST_1, EAST_2, WEST_1, WEST_2].into_iter().any(has_reservation)
    });
    assert!(
        start_time.elapsed() < crate::review_reads::MAX_CANCELLATION_DELAY,
        "elapsed={:?}",
        start_time.elapsed()
    );
}

fn check_slow_reader(template: &str, create_balancer_command: impl Fn(&Path) -> Command) {
    const FILE_SIZE: usize = 24 << 20;
    let cluster = TestCluster::start_private(&["--set=limits.slow_client_timeout=6s"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", generate_random_bytes(FILE_SIZE));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let balancer = start_balancer(&cluster, &remote, template, create_balancer_command, |address| address);
    let url = format!("https://{}/api/v1/repos/{}/files/file", balancer.address, remote.name);
    let request = create_agent(Some(&balancer.key_file)).unwrap().get(&url);
    let response = request.header("Authorization", format!("Bearer {}", remote.token)).call().unwrap();
    assert_eq!(response.status(), 200);
    // At 128 KiB/s, a third of a send buffer of 4 MiB takes longer than the timeout.
    let (mut reader, mut buffer) = (response.into_body().into_reader(), vec![0; 32 << 10]);
    for _ in 0..48 {
        reader.read_exact(&mut buffer).unwrap();
        std::thread::sleep(Duration::from_millis(250));
    }
    assert_eq!(48 * buffer.len() + reader.read_to_end(&mut buffer).unwrap(), FILE_SIZE);
}

#[test]
#[ignore = "needs haproxy; .ci/run runs it"]
fn haproxy_keeps_the_connection_of_a_slow_but_steady_reader() {
    check_slow_reader(HAPROXY_TEMPLATE, create_haproxy_command);
}

#[test]
#[ignore = "needs nginx; .ci/run runs it"]
fn nginx_keeps_the_connection_of_a_slow_but_steady_reader() {
    check_slow_reader(NGINX_TEMPLATE, create_nginx_command);
}
