//! A replica that sends heartbeats, but whose downloads or disk make no progress.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::NodeId;

use crate::harness::pack::*;
use crate::harness::*;

const BLOB_SIZE: usize = 200_000;
const HTTP_CONNECTION_KIND: u8 = 2;

/// How a pack gets from `EAST_1` to `FAR_1`.
#[derive(Clone, Copy, Default, PartialEq)]
enum Transfer {
    /// `EAST_1` sends it during the upload, as for any ordinary large push.
    #[default]
    Stream,
    Download,
}

/// A relay in front of a peer port, which stalls the transfers from `EAST_1` to `FAR_1` in the middle of a pack.
#[derive(Default)]
struct Relay {
    transfer: Transfer,
    /// The transfers that may still begin to stall.
    remaining_count: AtomicUsize,
    /// The stalled transfers whose connection `FAR_1` has not closed.
    stalled_count: AtomicUsize,
    is_released: AtomicBool,
}

impl Relay {
    fn insert_relay(cluster: &TestCluster, transfer: Transfer, max_stall_count: usize) -> Arc<Self> {
        let node_name = if transfer == Transfer::Download { EAST_1 } else { FAR_1 };
        cluster.kill_nodes(&[node_name]);
        let config_file = cluster.get_config_file(node_name);
        let mut config: toml::Table = fs::read_to_string(&config_file).unwrap().parse().unwrap();
        let listen_address = &mut config["peer_network"]["listen_address"];
        let public_address = listen_address.as_str().unwrap().to_owned();
        // The same port is free on another loopback address.
        let node_address = public_address.replace("127.0.0.1", "127.0.0.2");
        *listen_address = node_address.clone().into();
        fs::write(&config_file, config.to_string()).unwrap();
        let relay = Arc::new(Self { transfer, remaining_count: max_stall_count.into(), ..Self::default() });
        let (listener, listener_relay) = (TcpListener::bind(public_address).unwrap(), relay.clone());
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (relay, server) = (listener_relay.clone(), TcpStream::connect(&node_address));
                std::thread::spawn(move || relay.relay_connection(&client, &server?));
            }
        });
        cluster.restart_nodes(&[node_name]);
        relay
    }

    fn relay_connection(&self, mut client: &TcpStream, mut server: &TcpStream) -> io::Result<()> {
        let mut preamble = [0; 16];
        client.read_exact(&mut preamble)?;
        server.write_all(&preamble)?;
        [client, server].iter().try_for_each(|socket| socket.set_nodelay(true))?;
        let (caller_name, mut sender, mut receiver) = match self.transfer {
            Transfer::Stream => (EAST_1, client, server),
            Transfer::Download => (FAR_1, server, client),
        };
        let is_far_transfer = preamble[7] == HTTP_CONNECTION_KIND
            && preamble[8..] == NodeId::from_name(caller_name).0.to_be_bytes();
        let is_closed = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                _ = io::copy(&mut receiver, &mut sender);
                is_closed.store(true, SeqCst);
                sender.shutdown(Shutdown::Both)
            });
            let prefix_size = BLOB_SIZE as u64 / 2;
            if io::copy(&mut sender.take(prefix_size), &mut receiver).is_ok_and(|size| size == prefix_size)
                && is_far_transfer
                && self.remaining_count.try_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_ok()
            {
                self.stalled_count.fetch_add(1, SeqCst);
                while !self.is_released.load(SeqCst) && !is_closed.load(SeqCst) {
                    std::thread::sleep(Duration::from_millis(5));
                }
                self.stalled_count.fetch_sub(1, SeqCst);
            }
            _ = io::copy(&mut sender, &mut receiver);
            receiver.shutdown(Shutdown::Both)
        })
    }
}

fn push_large_branch(remote: &Remote, transfer: Transfer, index: usize) {
    let mut pack = PackWriter::new(FORMAT);
    let blob = add_object(&mut pack, ObjectKind::Blob, &generate_random_bytes(BLOB_SIZE));
    let tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let (oid, name) = (add_commit(&mut pack, tree, None), format!("refs/heads/{index}"));
    // A push with an invalid ref name is not streamed, so the peers download its pack.
    let updates = [(&*name, None, Some(&*oid)), ("refs/heads/..", None, Some(&*oid))];
    let updates = if transfer == Transfer::Download { &updates[..] } else { &updates[..1] };
    let report = remote.send_raw_push(EAST_1, "", updates, &pack.finish_pack().unwrap());
    assert_contains(&report, &format!("ok {name}"));
}

fn assert_bounded_transfer_count(transfer: Transfer, expected_max_count: usize) {
    let cluster = TestCluster::start_private(&[]);
    let (relay, remote) = (Relay::insert_relay(&cluster, transfer, usize::MAX), cluster.create_remote());
    let mut max_count = 0;
    for index in 0..120 {
        push_large_branch(&remote, transfer, index);
        max_count = max_count.max(relay.stalled_count.load(SeqCst));
    }
    assert!((1..=expected_max_count).contains(&max_count), "max_count={max_count}");
    relay.is_released.store(true, SeqCst);
    remote.wait_until_converged(EAST_1);
}

#[test]
fn slow_replica_has_a_bounded_number_of_downloads_and_catches_up() {
    // The limit is 32. The relay notices the end of a download a little after the next one has begun.
    assert_bounded_transfer_count(Transfer::Download, 64);
}

#[test]
fn slow_replica_has_a_bounded_number_of_streams_and_catches_up() {
    // The limit is 16, with the same margin.
    assert_bounded_transfer_count(Transfer::Stream, 32);
}

fn assert_catch_up_after_stall(transfer: Transfer) {
    let cluster = TestCluster::start_private(&[]);
    let (relay, remote) = (Relay::insert_relay(&cluster, transfer, 1), cluster.create_remote());
    for index in (0..).take_while(|_| relay.remaining_count.load(SeqCst) > 0) {
        assert!(index < 1000, "no transfer has stalled");
        push_large_branch(&remote, transfer, index);
    }
    remote.wait_until_converged(EAST_1);
    // If the announcement of a stream overtakes its start, `FAR_1` downloads the pack without waiting for the timeout.
    wait_until("FAR_1 ends the stalled transfer", || relay.stalled_count.load(SeqCst) == 0);
}

#[test]
fn replica_catches_up_after_a_download_has_stalled() {
    assert_catch_up_after_stall(Transfer::Download);
}

#[test]
fn replica_catches_up_after_a_stream_has_stalled() {
    assert_catch_up_after_stall(Transfer::Stream);
}

#[test]
fn proxying_node_moves_on_from_a_replica_with_a_stalled_disk() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=16"]);
    let node = PreloadedNode::replace_process(&cluster, EAST_1);
    let mut remotes: Vec<_> = (0..48).map(|_| cluster.create_remote()).collect();
    remotes.retain(|remote| !remote.send_get(WEST_1, "").expect_status(200).text.contains("east-3"));
    let local = GitRepository::create_empty();
    let oid = local.commit_file("file", generate_random_bytes(BLOB_SIZE));
    node.set_disk_state(DiskState::BlockedSyncs);
    let pack = local.create_pack(&["main"]);
    std::thread::scope(|scope| {
        for remote in &remotes {
            scope.spawn(|| {
                let push = || remote.send_raw_push("east-3", "", &[(MAIN, None, Some(&oid))], &pack);
                wait_until("the push is acknowledged", || push().contains("ok refs/heads/main"));
            });
        }
    });
    let get_status = || cluster.send_request(EAST_1, "GET", "/servingz", &[], &[]).unwrap().status;
    wait_until("the node is not serving", || get_status() == 503);
    node.set_disk_state(DiskState::Healthy);
    wait_until("the node is serving", || get_status() == 200);
}

#[test]
fn rebooted_node_merges_beside_a_replica_with_a_stalled_disk() {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let workload = Workload::create_repositories(&cluster, 2);
    let node = PreloadedNode::replace_process(&cluster, EAST_2);
    node.set_disk_state(DiskState::BlockedSyncs);
    cluster.kill_nodes(&[EAST_1]);
    cluster.reboot_node(EAST_1).unwrap();
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    workload.assert_complete(EAST_1);
}
