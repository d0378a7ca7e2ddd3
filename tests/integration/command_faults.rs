//! Commands beside a failing load balancer, and before a power loss.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;

use crate::harness::*;

#[test]
fn repeats_a_read_on_the_next_url_after_a_bad_gateway() {
    let (cluster, listener) = (TestCluster::get_shared(), TcpListener::bind(MOCK_ADDRESS).unwrap());
    let urls = format!("http://{},{}", listener.local_addr().unwrap(), cluster.get_node(EAST_1).url);
    let balancer = std::thread::spawn(move || {
        let mut socket = listener.accept().unwrap().0;
        BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
        write!(socket, "HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\nContent-Length: 0\r\n\r\n").unwrap();
    });
    let mut command = create_command(&["cluster", "status", "--url", &urls]);
    assert_contains(&expect_success(command.env("REFQUORUM_TOKEN", cluster.sign_admin_token())), EAST_1);
    balancer.join().unwrap();
}

#[test]
fn syncs_the_directory_of_a_cursor_file() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, path) = (cluster.create_remote(), directory.path().canonicalize().unwrap());
    let events = cluster.create_admin_command(&format!("events {}", remote.name));
    let mut strace = Command::new("strace");
    strace.args(["-f", "-qq", "-e", "trace=fsync", "-P"]).arg(&path).arg("-o").arg(path.join("trace"));
    strace.arg(events.get_program()).args(events.get_args()).arg("--cursor-file").arg(path.join("cursor"));
    expect_success(&mut strace);
    assert_contains(&std::fs::read_to_string(path.join("trace")).unwrap(), "fsync(");
}

#[test]
fn rejects_a_cursor_file_in_a_missing_directory() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, path) = (cluster.create_remote(), directory.path().join("unmounted"));
    let mut events = cluster.create_admin_command(&format!("events {}", remote.name));
    assert_contains(&expect_failure(events.arg("--cursor-file").arg(path.join("cursor"))), "unmounted");
    assert!(!path.exists());
}
