//! Frame delivery, heartbeats and reconnection.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use refquorum_transport::{Frame, MAX_FRAME_LENGTH, Peer, TransportOptions};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::credentials::Authority;
use crate::fixture::{Node, Proxy, create_options, start_pair, wait_until};

fn create_frame(thread_index: u8, sequence: usize) -> Frame {
    let length = if sequence.is_multiple_of(1000) { 150_000 } else { sequence % 50 };
    Frame {
        header: [&[thread_index][..], &sequence.to_le_bytes()].concat().into(),
        attachment: (0..length).map(|index| (index + sequence) as u8).collect(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_frames_of_concurrent_threads_in_order() {
    const FRAME_COUNT: usize = 3000;
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    std::thread::scope(|scope| {
        for thread_index in 0..4 {
            let (east, west) = (&east, &west);
            scope.spawn(move || {
                for frame in (0..FRAME_COUNT).map(|sequence| create_frame(thread_index, sequence)) {
                    assert!(east.send_frame(west.id, frame));
                }
            });
        }
    });
    wait_until("all frames arrive", || {
        west.transport.get_statistics().received_frames == 4 * FRAME_COUNT as u64
    })
    .await;
    let mut sequences = [0; 4];
    for (from, frame) in west.handler.frames.lock().iter() {
        let sequence = &mut sequences[usize::from(frame.header[0])];
        assert!(
            *from == east.id && *frame == create_frame(frame.header[0], *sequence),
            "sequence={sequence}"
        );
        *sequence += 1;
    }
    assert_eq!(east.transport.get_statistics().sent_bytes, west.transport.get_statistics().received_bytes);
    assert_eq!(*west.handler.heartbeat.lock(), Some((east.id, west.id.to_string().into())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delivers_a_frame_that_exceeds_the_queue_limit_and_the_silence_timeout() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    let initial_count = proxy.connection_count.load(SeqCst);
    assert!(!east.send_frame(west.id, Frame::from_header(vec![0; MAX_FRAME_LENGTH + 1])));
    proxy.chunk_delay_milliseconds.store(2, SeqCst);
    let frame = Frame::from_header((0..12 << 20).map(|index| (index % 251) as u8).collect::<Bytes>());
    assert!(east.send_frame(west.id, frame.clone()));
    wait_until("the frame arrives", || !west.handler.frames.lock().is_empty()).await;
    assert!(west.handler.frames.lock()[0].1 == frame);
    assert_eq!(proxy.connection_count.load(SeqCst), initial_count);
}

#[tokio::test]
async fn bounds_the_queue_and_the_connections_of_a_paused_peer() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    let initial_count = proxy.connection_count.load(SeqCst);
    proxy.is_paused.send_replace(true);
    let frame = Frame::from_header(vec![0; 1 << 20]);
    let accepted_count = (0..100).filter(|_| east.transport.enqueue_frame(west.id, frame.clone())).count();
    east.transport.flush();
    assert_eq!(accepted_count, 4);
    assert_eq!(east.transport.get_statistics().dropped_frames, 96);
    wait_until("the round trip is unknown", || !east.can_reach(&west)).await;
    sleep(Duration::from_secs(5)).await;
    assert!(!east.send_frame(west.id, Frame::from_header("dropped")));
    // Each node makes attempts after 1, 2 and 4 s.
    assert!(proxy.connection_count.load(SeqCst) <= initial_count + 2 * 3);
    proxy.is_paused.send_replace(false);
    east.deliver_frame(&west, "after the pause").await;
    wait_until("the round trip is known", || east.can_reach(&west)).await;
}

#[tokio::test]
async fn replaces_a_connection_that_stays_silent() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    proxy.first_forwarded_index.store(usize::MAX, SeqCst);
    wait_until("the round trip is unknown", || !east.can_reach(&west)).await;
    proxy.first_forwarded_index.store(proxy.connection_count.load(SeqCst), SeqCst);
    east.deliver_frame(&west, "after the partition").await;
}

#[tokio::test]
async fn keeps_peers_responsive_across_its_own_pause() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    let initial_count = proxy.connection_count.load(SeqCst);
    // This blocks the only runtime thread, and with it both nodes.
    std::thread::sleep(Duration::from_millis(1500));
    for _ in 0..20 {
        assert!(east.can_reach(&west) && east.send_frame(west.id, Frame::default()));
        sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(proxy.connection_count.load(SeqCst), initial_count);
}

#[tokio::test]
async fn reconnects_to_a_restarted_peer() {
    let authority = Authority::new("ca");
    let (east, west, _proxy) = start_pair(&authority).await;
    west.transport.shutdown().await;
    assert_eq!(Arc::strong_count(&west.handler), 1);
    wait_until("frames are dropped", || !east.send_frame(west.id, Frame::default())).await;
    assert!(!east.can_reach(&west));
    let listen_address = west.transport.get_local_address();
    let west =
        Node::start_node(TransportOptions { listen_address, ..create_options(&authority, "west-1") }).await;
    west.transport.set_peers(vec![east.peer.clone()]);
    east.deliver_frame(&west, "to the restarted node").await;
    west.deliver_frame(&east, "from the restarted node").await;
}

#[tokio::test]
async fn follows_changes_of_the_peer_list() {
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    east.transport.set_peers(Vec::new());
    assert!(!east.send_frame(west.id, Frame::default()));
    wait_until("the removed peer has no round trip", || !west.can_reach(&east)).await;
    east.transport.set_peers(vec![west.peer.clone()]);
    wait_until("both nodes are connected", || east.can_reach(&west) && west.can_reach(&east)).await;
    east.deliver_frame(&west, "to the new address").await;
    let connection_count = east.transport.get_statistics().opened_connections;
    east.transport.set_peers(vec![west.peer.clone()]);
    assert!(east.send_frame(west.id, Frame::default()));
    east.deliver_frame(&west, "with an unchanged entry").await;
    assert_eq!(east.transport.get_statistics().opened_connections, connection_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settles_on_one_connection_when_all_nodes_connect_at_once() {
    let authority = Authority::new("ca");
    let options = (0..8).map(|index| create_options(&authority, &format!("east-{index}")));
    let nodes = futures_util::future::join_all(options.map(Node::start_node)).await;
    for node in &nodes {
        node.transport.set_peers(nodes.iter().map(|node| node.peer.clone()).collect());
    }
    for source in &nodes {
        for destination in nodes.iter().filter(|node| node.id != source.id) {
            source.deliver_frame(destination, "after the concurrent attempts").await;
        }
    }
    let count_connections =
        || nodes.iter().map(|node| node.transport.get_statistics().opened_connections).sum::<u64>();
    sleep(Duration::from_millis(500)).await;
    let connection_count = count_connections();
    sleep(Duration::from_millis(1200)).await;
    assert_eq!(count_connections(), connection_count);
}

/// Like `start_pair`, and gives the first node 99 further peers, which point at a listener that never accepts.
async fn start_large_cluster() -> (Node, Node, Arc<Proxy>, TcpListener) {
    let authority = Authority::new("ca");
    let east = Node::start_node(create_options(&authority, "east-1")).await;
    let west = Node::start_node(create_options(&authority, "west-1")).await;
    let (proxy, listener) = (Arc::new(Proxy::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let idle_address = listener.local_addr().unwrap().to_string();
    let idle_peers =
        (0..99).map(|index| Peer { name: format!("idle-{index}"), address: idle_address.clone() });
    west.transport.set_peers(vec![Peer { address: idle_address.clone(), ..east.peer.clone() }]);
    east.transport.set_peers(idle_peers.chain([proxy.add_listener(&west).await]).collect());
    wait_until("the round trip is known", || east.can_reach(&west)).await;
    (east, west, proxy, listener)
}

#[tokio::test]
async fn delivers_frames_in_write_cycles_while_heartbeats_are_delayed() {
    let (east, west, proxy, _listener) = start_large_cluster().await;
    proxy.chunk_delay_milliseconds.store(20, SeqCst);
    wait_until("the write cycle starts", || {
        east.transport.request_heartbeats();
        !east.transport.get_statistics().write_cycle.is_zero()
    })
    .await;
    tokio::task::yield_now().await;
    let frame_count = west.transport.get_statistics().received_frames;
    assert!(east.send_frame(west.id, Frame::default()));
    assert_eq!(east.transport.get_statistics().sent_frames, frame_count);
    wait_until("the frame arrives", || west.transport.get_statistics().received_frames > frame_count).await;
}

#[tokio::test]
async fn detects_a_pause_at_the_heartbeat_rate_of_a_large_cluster() {
    let (east, west, proxy, _listener) = start_large_cluster().await;
    for _ in 0..120 {
        assert!(east.can_reach(&west));
        sleep(Duration::from_millis(10)).await;
    }
    proxy.is_paused.send_replace(true);
    wait_until("the round trip is unknown", || {
        east.send_frame(west.id, Frame::default());
        !east.can_reach(&west)
    })
    .await;
}
