//! Measures the delay proxy's accuracy, idle and under load.
//!
//! Run with `cargo run --release -p refquorum-dev --example measure_proxy`.

#[path = "../src/proxy/socket.rs"]
mod socket;

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use refquorum_dev::proxy::DelayProxy;
use refquorum_transport::{ConnectionKind, Preamble};
use refquorum_types::NodeId;

const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const NODES: [&str; 5] = ["east-1", "east-2", "west-1", "west-2", "far-1"];
const NEAR_RTT: Duration = Duration::from_millis(1);
const FAR_RTT: Duration = Duration::from_millis(25);
const PHASE_DURATION: Duration = Duration::from_secs(3);
const MESSAGE_LENGTH: usize = 200;
/// Each of the 20 links echoes its messages, so the proxy carries 200,000 messages/s.
const MESSAGE_INTERVAL: Duration = Duration::from_micros(200);

fn start_echo_server() -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(ANY_PORT)?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            thread::spawn(move || {
                stream.set_nodelay(true)?;
                stream.read_exact(&mut [0; Preamble::LENGTH])?;
                io::copy(&mut BufReader::with_capacity(1 << 16, &stream), &mut &stream)
            });
        }
    });
    Ok(address)
}

fn open_connection(source: &str, address: SocketAddr, kind: ConnectionKind) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    stream.write_all(&Preamble { kind, source: NodeId::from_name(source) }.encode_bytes())?;
    Ok(stream)
}

/// Both ends of a connection from east-1, which one thread uses alternately.
struct Probe {
    link_name: &'static str,
    ends: [TcpStream; 2],
}

impl Probe {
    /// Connects through the proxy to a new node in `site`, or directly if `site` is `None`.
    fn connect_ends(proxy: &DelayProxy, link_name: &'static str, site: Option<&str>) -> io::Result<Self> {
        let listener = TcpListener::bind(ANY_PORT)?;
        let mut address = listener.local_addr()?;
        if let Some(site) = site {
            proxy.set_site(link_name, site);
            address = proxy.add_listener(link_name, ANY_PORT, address)?;
        }
        let client = open_connection("east-1", address, ConnectionKind::Frames)?;
        let (mut server, _) = listener.accept()?;
        server.read_exact(&mut [0; Preamble::LENGTH])?;
        socket::configure_socket(&client)?;
        socket::configure_socket(&server)?;
        Ok(Self { link_name, ends: [client, server] })
    }

    /// Returns sorted round trips, each leg from the write to the kernel's receive timestamp.
    /// That leaves out the time to wake the receiving thread, which a real network adds too.
    fn measure_round_trips(&self) -> io::Result<Vec<Duration>> {
        let measure_leg = |mut sender: &TcpStream, receiver| -> io::Result<Duration> {
            let send_time = Instant::now();
            sender.write_all(&[0; MESSAGE_LENGTH])?;
            let (_, age) = socket::read_with_age(receiver, &mut [0; MESSAGE_LENGTH])?;
            Ok(send_time.elapsed().saturating_sub(age))
        };
        let [client, server] = &self.ends;
        let end_time = Instant::now() + PHASE_DURATION;
        let mut round_trips = Vec::new();
        while Instant::now() < end_time {
            round_trips.push(measure_leg(client, server)? + measure_leg(server, client)?);
            thread::sleep(Duration::from_millis(1));
        }
        round_trips.sort();
        Ok(round_trips)
    }
}

/// Writes `length` bytes every `interval`, and returns the echoed bytes per second.
fn generate_load(stream: &TcpStream, length: usize, interval: Duration) -> io::Result<f64> {
    let start_time = Instant::now();
    thread::scope(|scope| {
        let reader =
            scope.spawn(|| io::copy(&mut BufReader::with_capacity(1 << 16, stream), &mut io::sink()));
        let (message, mut send_time) = (vec![0; length], start_time);
        while start_time.elapsed() < PHASE_DURATION {
            (&mut &*stream).write_all(&message)?;
            send_time += interval;
            thread::sleep(send_time.saturating_duration_since(Instant::now()));
        }
        stream.shutdown(Shutdown::Write)?;
        Ok(reader.join().expect("the reader panicked")? as f64 / start_time.elapsed().as_secs_f64())
    })
}

fn read_proxy_cpu_time() -> io::Result<Duration> {
    let mut nanoseconds = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let read_file = |name| std::fs::read_to_string(task.as_ref().ok()?.path().join(name)).ok();
        if read_file("comm").is_some_and(|name| name.starts_with("proxy-")) {
            nanoseconds +=
                read_file("schedstat").and_then(|text| text.split(' ').next()?.parse().ok()).unwrap_or(0);
        }
    }
    Ok(Duration::from_nanos(nanoseconds))
}

fn run_phase(
    name: &str,
    probes: &[Probe],
    load: Vec<TcpStream>,
    length: usize,
    interval: Duration,
) -> io::Result<()> {
    let initial_cpu_time = read_proxy_cpu_time()?;
    thread::scope(|scope| {
        let generators: Vec<_> =
            load.iter().map(|stream| scope.spawn(|| generate_load(stream, length, interval))).collect();
        let measurements: Vec<_> = probes
            .iter()
            .map(|probe| (probe.link_name, scope.spawn(|| probe.measure_round_trips())))
            .collect();
        println!("{name}");
        for (link, measurement) in measurements {
            let round_trips = measurement.join().expect("a probe panicked")?;
            let [p1, p50, p90, p99] =
                [1, 50, 90, 99].map(|percent| round_trips[round_trips.len() * percent / 100].as_micros());
            println!("  {link:<10} round trip in us: p1 {p1}, p50 {p50}, p90 {p90}, p99 {p99}");
        }
        let rates = generators.into_iter().map(|generator| generator.join().expect("a generator panicked"));
        let bytes_per_second = rates.sum::<io::Result<f64>>()?.abs();
        let core_count = (read_proxy_cpu_time()? - initial_cpu_time).div_duration_f64(PHASE_DURATION);
        let (megabytes, message_count) = (bytes_per_second / 1e6, 2.0 * bytes_per_second / length as f64);
        println!(
            "  {megabytes:.0} MB/s each way, {message_count:.0} messages/s, proxy CPU {core_count:.2} cores"
        );
        Ok(())
    })
}

fn main() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _guard = runtime.enter();
    let proxy = DelayProxy::start_threads(NEAR_RTT, FAR_RTT)?;
    let echo_address = start_echo_server()?;
    let mut addresses = HashMap::new();
    for name in NODES {
        let site = name.trim_end_matches(['-', '1', '2']);
        proxy.set_site(name, site);
        addresses.insert(name, proxy.add_listener(name, ANY_PORT, echo_address)?);
    }
    let probes = [
        Probe::connect_ends(&proxy, "no proxy", None)?,
        Probe::connect_ends(&proxy, "same site", Some("east"))?,
        Probe::connect_ends(&proxy, "near", Some("west"))?,
        Probe::connect_ends(&proxy, "far", Some("far"))?,
    ];
    run_phase("idle", &probes, Vec::new(), MESSAGE_LENGTH, MESSAGE_INTERVAL)?;

    let pairs = NODES.iter().flat_map(|source| NODES.iter().map(move |destination| (source, destination)));
    let links = pairs.filter(|(source, destination)| source != destination);
    let streams = links
        .map(|(source, destination)| open_connection(source, addresses[destination], ConnectionKind::Frames));
    run_phase(
        "small messages on 20 links",
        &probes,
        streams.collect::<io::Result<_>>()?,
        MESSAGE_LENGTH,
        MESSAGE_INTERVAL,
    )?;

    for (name, kind) in
        [("bulk HTTP to far", ConnectionKind::Http), ("bulk frames to far", ConnectionKind::Frames)]
    {
        run_phase(
            name,
            &probes,
            vec![open_connection("east-1", addresses["far-1"], kind)?],
            1 << 16,
            Duration::ZERO,
        )?;
    }
    Ok(())
}
