//! The admission of catalog requests, and the threads of TLS handshakes.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::harness::*;

/// Sends all creations before it reads a response.
fn create_repositories(cluster: &TestCluster, owner: &str, request_count: usize) -> Vec<String> {
    let send_creation = |index| {
        let mut socket = cluster.connect_socket(EAST_1);
        let request = format!(
            "PUT /api/v1/repos/{owner}/app-{index} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\
             Authorization: Bearer {}\r\n\r\n",
            cluster.description.admin_token
        );
        socket.write_all(request.as_bytes()).unwrap();
        socket
    };
    let sockets: Vec<_> = (0..request_count).map(send_creation).collect();
    sockets.iter().map(|socket| std::io::read_to_string(socket).unwrap()).collect()
}

#[test]
fn refuses_the_excess_of_many_creations_that_wait_for_peers() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let signal_peers = |signal| {
        for node_name in [EAST_2, WEST_1, WEST_2, FAR_1] {
            send_signal(cluster.get_node(node_name).pid.unwrap(), signal);
        }
    };
    let count_refusals = |owner, request_count| {
        let responses = create_repositories(&cluster, owner, request_count);
        responses.iter().filter(|response| response.contains("\"overloaded\"")).count()
    };
    // Each admitted creation now lasts until its timeout, whatever the speed of the machine.
    signal_peers("STOP");
    let refusal_counts = [count_refusals("many", 1500), count_refusals("few", 100)];
    signal_peers("CONT");
    assert!(refusal_counts[0] > 0 && refusal_counts[1] == 0, "refusal_counts={refusal_counts:?}");
    wait_until("a creation succeeds", || !create_repositories(&cluster, "later", 1)[0].contains(" 503 "));
}

/// Returns the nanoseconds for which the threads of `pid` with the name `thread_name` have run.
fn read_cpu_time(pid: u32, thread_name: &str) -> u64 {
    let read_thread_time = |entry: fs::DirEntry| {
        fs::read_to_string(entry.path().join("comm")).ok().filter(|name| name.trim() == thread_name)?;
        fs::read_to_string(entry.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()
    };
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().filter_map(read_thread_time).sum()
}

#[test]
fn computes_tls_handshakes_on_their_own_threads() {
    const HANDSHAKE_COUNT: u64 = 500;
    /// Less than a key exchange and a signature take on any processor.
    const MIN_HANDSHAKE_NANOSECONDS: u64 = 20_000;
    let cluster = TestCluster::start_private(&["--tls", "--set=group_count=8"]);
    let node = cluster.get_node(EAST_1);
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth());
    let mut client_hello = Vec::new();
    let mut connection = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    connection.write_tls(&mut client_hello).unwrap();
    let initial_time = read_cpu_time(node.pid.unwrap(), "handshake");
    for _ in 0..HANDSHAKE_COUNT {
        let mut socket = TcpStream::connect(node.url.strip_prefix("https://").unwrap()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(&client_hello).unwrap();
        socket.read_exact(&mut [0]).unwrap();
    }
    let cpu_time = read_cpu_time(node.pid.unwrap(), "handshake") - initial_time;
    assert!(cpu_time > HANDSHAKE_COUNT * MIN_HANDSHAKE_NANOSECONDS, "cpu_time={cpu_time}");
}
