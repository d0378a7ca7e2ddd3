//! Measures the frame path over loopback: `cargo run --release -p refquorum-transport --example measure_transport`.
//!
//! The last measurement needs about 7,000 file descriptors.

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
use tokio::runtime::Runtime;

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
            self.transport.enqueue(from, Frame::from_header([&[1], &header[1..]].concat()));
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

/// Starts fully connected nodes with a runtime each. Returns the handler and the peers of the first.
fn start_nodes(node_count: usize) -> (Vec<Runtime>, Arc<ReplyHandler>, Vec<NodeId>) {
    let authority = Authority::new("ca");
    let (mut runtimes, mut handlers, mut peers) = (Vec::new(), Vec::<Arc<ReplyHandler>>::new(), Vec::new());
    for index in 0..node_count {
        let name = format!("node-{index}");
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let credentials = authority.issue_credentials(&name, &[&authority]);
        let options = TransportOptions::new(&name, ([127, 0, 0, 1], 0).into(), credentials);
        let transport = runtime.block_on(Transport::bind(options)).unwrap();
        peers.push(Peer { name, address: transport.get_local_address().to_string() });
        let (round_trips, reply_count) = Default::default();
        let handler =
            Arc::new(ReplyHandler { transport, start_time: Instant::now(), round_trips, reply_count });
        handler.transport.start(handler.clone());
        handlers.push(handler);
        runtimes.push(runtime);
    }
    let nodes: Vec<_> = peers[1..].iter().map(|peer| NodeId::from_name(&peer.name)).collect();
    handlers.iter().for_each(|handler| handler.transport.set_peers(peers.clone()));
    while !nodes.iter().all(|&node| handlers[0].transport.get_round_trip(node).is_some()) {
        std::thread::sleep(Duration::from_millis(10));
    }
    (runtimes, handlers.swap_remove(0), nodes)
}

fn get_process_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

/// Sends `burst_length` frames to each node from a thread outside the runtime, then sleeps for `delay`.
fn measure_round_trips(handler: &ReplyHandler, nodes: &[NodeId], load: (usize, usize, Duration)) {
    let (attachment_length, burst_length, delay) = load;
    let attachment = Bytes::from(vec![7; attachment_length]);
    let (start_time, start_cpu_time, mut frame_count) = (Instant::now(), get_process_cpu_time(), 0);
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
            frame_count += u64::from(handler.transport.enqueue(node, frame));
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
        (get_process_cpu_time() - start_cpu_time) / frame_count as u32,
    );
}

fn main() {
    let (runtimes, handler, nodes) = start_nodes(5);
    println!(
        "| attachment | burst | frames/s | MB/s | p50 | p99 | caller time per frame | CPU per round trip |"
    );
    let delay = Duration::from_micros(500);
    for load in [(0, 1, delay), (8192, 1, delay), (0, 16, Duration::ZERO), (65536, 1, Duration::ZERO)] {
        for _ in 0..3 {
            measure_round_trips(&handler, &nodes, load);
        }
    }
    drop(runtimes);

    let _nodes = start_nodes(80);
    std::thread::sleep(RUN_DURATION);
    let start_cpu_time = get_process_cpu_time();
    std::thread::sleep(RUN_DURATION);
    println!(
        "heartbeat CPU time of each of 80 nodes: {:.0?} per second",
        (get_process_cpu_time() - start_cpu_time) / 80
    );
}
