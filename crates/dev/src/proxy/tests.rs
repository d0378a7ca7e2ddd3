use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::ports::{PortReservations, get_loopback_address};

const NEAR_RTT: Duration = Duration::from_millis(4);
const FAR_RTT: Duration = Duration::from_millis(30);
const SILENCE_PERIOD: Duration = Duration::from_millis(200);
const IO_TIMEOUT: Duration = Duration::from_secs(30);

struct Fixture {
    proxy: DelayProxy,
    /// The proxy address and the listener of each node.
    nodes: HashMap<&'static str, (SocketAddr, TcpListener)>,
    _ports: PortReservations,
    _runtime: tokio::runtime::Runtime,
}

impl Fixture {
    fn new() -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let _guard = runtime.enter();
        let proxy = DelayProxy::start_threads(NEAR_RTT, FAR_RTT).unwrap();
        let mut ports = PortReservations::default();
        let nodes = ["east-1", "east-2", "west-1", "far-1"].map(|name| {
            let node_address = get_loopback_address(ports.reserve_free_port().unwrap());
            let site = name.split_once('-').unwrap().0;
            proxy.set_site(name, site);
            let proxy_address = proxy.add_listener(name, get_loopback_address(0), node_address).unwrap();
            (name, (proxy_address, TcpListener::bind(node_address).unwrap()))
        });
        Self { proxy, nodes: nodes.into(), _ports: ports, _runtime: runtime }
    }

    /// Returns both ends of a connection.
    fn connect_nodes(&self, source: &str, destination: &str) -> (TcpStream, TcpStream) {
        let (proxy_address, listener) = &self.nodes[destination];
        let client = open_connection(source, *proxy_address);
        let (mut server, _) = listener.accept().unwrap();
        server.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        let mut bytes = [0; Preamble::LENGTH];
        server.read_exact(&mut bytes).unwrap();
        assert_eq!(Preamble::parse_bytes(&bytes).unwrap().source, NodeId::from_name(source));
        (client, server)
    }
}

fn open_connection(source: &str, proxy_address: SocketAddr) -> TcpStream {
    let mut client = TcpStream::connect(proxy_address).unwrap();
    client.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    client
        .write_all(
            &Preamble { kind: ConnectionKind::Frames, source: NodeId::from_name(source) }.encode_bytes(),
        )
        .unwrap();
    client
}

fn measure_round_trip((client, server): &mut (TcpStream, TcpStream)) -> Duration {
    let start_time = Instant::now();
    let mut byte = [0];
    client.write_all(b"x").unwrap();
    server.read_exact(&mut byte).unwrap();
    server.write_all(&byte).unwrap();
    client.read_exact(&mut byte).unwrap();
    assert_eq!(&byte, b"x");
    start_time.elapsed()
}

fn assert_silent(stream: &mut TcpStream) {
    stream.set_read_timeout(Some(SILENCE_PERIOD)).unwrap();
    assert_eq!(stream.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
    stream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
}

fn read_to_end(stream: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    bytes
}

#[test]
fn delays_each_link_by_its_round_trip() {
    let fixture = Fixture::new();
    let cases = [
        ("east-1", "east-2", Duration::ZERO),
        ("east-1", "west-1", NEAR_RTT),
        ("east-1", "far-1", FAR_RTT),
        ("far-1", "west-1", FAR_RTT),
    ];
    for (source, destination, expected) in cases {
        let configured =
            fixture.proxy.0.find_round_trip(NodeId::from_name(source), NodeId::from_name(destination));
        assert_eq!(configured, Some(expected), "{source} to {destination}");
        let actual = measure_round_trip(&mut fixture.connect_nodes(source, destination));
        assert!(actual + Duration::from_micros(200) >= expected, "{source} to {destination}: {actual:?}");
    }
}

#[test]
fn keeps_streams_intact_across_repeated_partitions() {
    let fixture = Fixture::new();
    let mut expected = vec![0; 24 << 20];
    SmallRng::seed_from_u64(1).fill_bytes(&mut expected);
    for destination in ["east-2", "far-1"] {
        let (mut client, server) = fixture.connect_nodes("east-1", destination);
        let mut client_writer = client.try_clone().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(move || io::copy(&mut &server, &mut &server).unwrap());
            scope.spawn(|| {
                for chunk in expected.chunks(1_000_003) {
                    client_writer.write_all(chunk).unwrap();
                    fixture.proxy.set_partition(&Partition::new(&["east-1"], &[])).unwrap();
                    std::thread::sleep(Duration::from_millis(2));
                    fixture.proxy.set_partition(&Partition::default()).unwrap();
                }
                client_writer.shutdown(Shutdown::Write).unwrap();
            });
            assert!(read_to_end(&mut client) == expected, "destination={destination}");
        });
    }
}

#[test]
fn partition_holds_bytes_closes_and_new_connections_until_healed() {
    let fixture = Fixture::new();
    let (mut client, mut server) = fixture.connect_nodes("west-1", "east-1");
    fixture.proxy.set_partition(&Partition::new(&["east-1", "east-2"], &[])).unwrap();
    client.write_all(b"request").unwrap();
    drop(client);
    let (proxy_address, listener) = &fixture.nodes["west-1"];
    let mut new_client = open_connection("east-1", *proxy_address);
    assert_silent(&mut server);
    assert_silent(&mut new_client);
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    listener.set_nonblocking(false).unwrap();
    measure_round_trip(&mut fixture.connect_nodes("east-1", "east-2"));
    measure_round_trip(&mut fixture.connect_nodes("west-1", "far-1"));

    fixture.proxy.set_partition(&Partition::default()).unwrap();
    assert_eq!(read_to_end(&mut server), b"request");
    listener.accept().unwrap().0.read_exact(&mut [0; Preamble::LENGTH]).unwrap();
}

#[test]
fn blocked_destination_blocks_only_its_own_source() {
    let fixture = Fixture::new();
    let (mut client, mut server) = fixture.connect_nodes("east-1", "far-1");
    client.set_write_timeout(Some(SILENCE_PERIOD)).unwrap();
    let mut written_length = 0;
    while let Ok(length) = client.write(&[7; 1 << 16]) {
        written_length += length;
        assert!(written_length < 256 << 20, "the proxy applies no backpressure");
    }
    // Connections are assigned in turn, so one of these shares the blocked connection's thread.
    for _ in 0..fixture.proxy.0.frame_pool.workers.len() {
        measure_round_trip(&mut fixture.connect_nodes("east-1", "west-1"));
    }
    drop(client);
    assert_eq!(read_to_end(&mut server).len(), written_length);
}

#[test]
fn closes_connections_to_stopped_nodes_and_from_unknown_nodes() {
    let mut fixture = Fixture::new();
    assert_eq!(read_to_end(&mut open_connection("north-1", fixture.nodes["east-1"].0)), b"");
    let proxy_address = fixture.nodes.remove("far-1").unwrap().0;
    assert_eq!(read_to_end(&mut open_connection("east-1", proxy_address)), b"");
}
