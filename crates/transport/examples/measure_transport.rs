//! Measures the frame path over loopback: `cargo run --release -p refquorum-transport --example measure_transport`.
//!
//! The last measurement needs about 4,000 file descriptors.

#[path = "../tests/transport/credentials.rs"]
mod credentials;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use credentials::Authority;
use http::{Request, Response};
use parking_lot::Mutex;
use refquorum_transport::{Body, BoxFuture, Frame, Peer, PeerHandler, Transport, TransportOptions};
use refquorum_types::NodeId;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

const RUN_DURATION: Duration = Duration::from_secs(1);

/// A header is a flag that marks a reply, a timestamp, and padding.
struct ReplyHandler {
    transport: Transport,
    start_time: Instant,
    round_trips: Mutex<Vec<Duration>>,
    reply_count: AtomicU64,
}

impl PeerHandler for ReplyHandler {
    fn handle_frame(&self, from: NodeId, header: Bytes, _: Bytes) {
        if header[0] == 0 {
            self.transport.enqueue_frame(from, Frame::from_header([&[1], &header[1..]].concat()));
        } else {
            let send_time = Duration::from_nanos(u64::from_le_bytes(*header[1..].first_chunk().unwrap()));
            self.round_trips.lock().push(self.start_time.elapsed() - send_time);
            self.reply_count.fetch_add(1, Relaxed);
        }
    }

    fn build_heartbeat(&self, _: NodeId) -> Bytes {
        Bytes::from_static(&[0; 32])
    }

    fn handle_heartbeat(&self, _: NodeId, _: Bytes) {}

    fn handle_request(&self, _: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        Box::pin(async { Response::new(request.into_body()) })
    }
}

/// Starts a node without peers on `runtime`. The defaults of its intervals are multiplied by `interval_factor`.
fn start_node(
    authority: &Authority,
    runtime: &Runtime,
    index: usize,
    interval_factor: u32,
) -> (Peer, Arc<ReplyHandler>) {
    let name = format!("node-{index}");
    let credentials = authority.issue_credentials(&name, &[authority]);
    let mut options = TransportOptions::new(&name, ([127, 0, 0, 1], 0).into(), credentials);
    options.heartbeat_interval *= interval_factor;
    options.silence_timeout *= interval_factor;
    let transport = runtime.block_on(Transport::bind_listener(options)).unwrap();
    let peer = Peer { name, address: transport.get_local_address().to_string() };
    let (round_trips, reply_count) = Default::default();
    let handler = Arc::new(ReplyHandler { transport, start_time: Instant::now(), round_trips, reply_count });
    handler.transport.start_serving(handler.clone());
    (peer, handler)
}

fn create_runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

/// Connects `center` to each of `others`, and returns their identifiers once they are responsive.
async fn connect_nodes(
    center: &(Peer, Arc<ReplyHandler>),
    others: &[(Peer, Arc<ReplyHandler>)],
) -> Vec<NodeId> {
    center.1.transport.set_peers(others.iter().map(|(peer, _)| peer.clone()).collect());
    others.iter().for_each(|(_, handler)| handler.transport.set_peers(vec![center.0.clone()]));
    let nodes: Vec<_> = others.iter().map(|(peer, _)| NodeId::from_name(&peer.name)).collect();
    while !nodes.iter().all(|&node| center.1.transport.get_round_trip(node).is_some()) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    nodes
}

fn get_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Runs one idle node on this thread. Each of its peers sends it heartbeats at the period of a cluster of that size.
fn measure_heartbeats(authority: &Authority, node_count: usize) {
    let (runtime, peer_runtime) =
        (Builder::new_current_thread().enable_all().build().unwrap(), create_runtime());
    let interval_factor = (node_count as u32 - 1).div_ceil(5);
    let center = start_node(authority, &runtime, 0, 1);
    let others: Vec<_> =
        (1..node_count).map(|index| start_node(authority, &peer_runtime, index, interval_factor)).collect();
    runtime.block_on(async {
        connect_nodes(&center, &others).await;
        tokio::time::sleep(RUN_DURATION).await;
        let start_cpu_time = get_cpu_time(ClockId::ThreadCPUTime);
        tokio::time::sleep(10 * RUN_DURATION).await;
        let cpu_time = (get_cpu_time(ClockId::ThreadCPUTime) - start_cpu_time) / 10;
        println!("heartbeat CPU time of one of {node_count} nodes: {cpu_time:.1?} per second");
    });
}

/// Sends `burst_length` frames to each node from a thread outside the runtime, then sleeps for `delay`.
fn measure_round_trips(handler: &ReplyHandler, nodes: &[NodeId], load: (usize, usize, Duration)) {
    let (attachment_length, burst_length, delay) = load;
    let attachment = Bytes::from(vec![7; attachment_length]);
    let (start_time, start_cpu_time, mut frame_count) =
        (Instant::now(), get_cpu_time(ClockId::ProcessCPUTime), 0);
    let mut call_time = Duration::ZERO;
    let wait_for_replies = |reply_count: u64| {
        while handler.reply_count.load(Relaxed) < reply_count {
            std::thread::sleep(Duration::from_micros(50));
        }
    };
    while start_time.elapsed() < RUN_DURATION {
        let send_time = handler.start_time.elapsed();
        let header = Bytes::from([&[0][..], &(send_time.as_nanos() as u64).to_le_bytes(), &[0; 91]].concat());
        for &node in nodes.iter().cycle().take(burst_length * nodes.len()) {
            let frame = Frame { header: header.clone(), attachment: attachment.clone() };
            frame_count += u64::from(handler.transport.enqueue_frame(node, frame));
        }
        handler.transport.flush();
        call_time += handler.start_time.elapsed() - send_time;
        std::thread::sleep(delay);
        wait_for_replies(frame_count.saturating_sub((16 * burst_length * nodes.len()) as u64));
    }
    wait_for_replies(frame_count);
    handler.reply_count.store(0, Relaxed);
    let mut round_trips = std::mem::take(&mut *handler.round_trips.lock());
    round_trips.sort();
    let frame_rate = frame_count as f64 / start_time.elapsed().as_secs_f64();
    println!(
        "| {attachment_length} | {burst_length} | {frame_rate:.0} | {:.0} | {:.0?} | {:.0?} | {:.1?} | {:.1?} |",
        frame_rate * (100 + attachment_length) as f64 / 1e6,
        round_trips[round_trips.len() / 2],
        round_trips[round_trips.len() * 99 / 100],
        call_time / frame_count as u32,
        (get_cpu_time(ClockId::ProcessCPUTime) - start_cpu_time) / frame_count as u32,
    );
}

fn main() {
    let (authority, runtimes) = (Authority::new("ca"), [(); 5].map(|()| create_runtime()));
    let cluster: Vec<_> = runtimes
        .iter()
        .enumerate()
        .map(|(index, runtime)| start_node(&authority, runtime, index, 1))
        .collect();
    let nodes = runtimes[0].block_on(connect_nodes(&cluster[0], &cluster[1..]));
    println!(
        "| attachment | burst | frames/s | MB/s | p50 | p99 | caller time per frame | CPU per round trip |"
    );
    let delay = Duration::from_micros(500);
    for load in [(0, 1, delay), (8192, 1, delay), (0, 16, Duration::ZERO), (65536, 1, Duration::ZERO)] {
        for _ in 0..3 {
            measure_round_trips(&cluster[0].1, &nodes, load);
        }
    }
    drop(runtimes);
    for node_count in [10, 100, 1000] {
        measure_heartbeats(&authority, node_count);
    }
}
