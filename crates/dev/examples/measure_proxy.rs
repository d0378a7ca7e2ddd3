//! Measures the delay proxy's accuracy, idle and under load.
//!
//! Run with `cargo run --release -p refquorum-dev --example measure_proxy`.

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use refquorum_dev::proxy::DelayProxy;
use refquorum_transport::{ConnectionKind, Preamble};
use refquorum_types::NodeId;

const NODES: [&str; 5] = ["east-1", "east-2", "west-1", "west-2", "far-1"];
const NEAR_RTT: Duration = Duration::from_millis(1);
const FAR_RTT: Duration = Duration::from_millis(25);
const PHASE_DURATION: Duration = Duration::from_secs(3);
const MESSAGE_LENGTH: usize = 200;
/// Each of the 20 links echoes its messages, so the proxy carries 200,000 messages/s.
const MESSAGE_INTERVAL: Duration = Duration::from_micros(200);

fn start_echo_server() -> io::Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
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
    stream.write_all(&Preamble { kind, source: NodeId::from_name(source) }.encode())?;
    stream.write_all(&[0])?;
    stream.read_exact(&mut [0])?;
    Ok(stream)
}

/// Returns the sorted round trips of one message at a time.
fn measure_round_trips(mut stream: TcpStream) -> io::Result<Vec<Duration>> {
    let end_time = Instant::now() + PHASE_DURATION;
    let mut round_trips = Vec::new();
    while Instant::now() < end_time {
        let send_time = Instant::now();
        stream.write_all(&[0; MESSAGE_LENGTH])?;
        stream.read_exact(&mut [0; MESSAGE_LENGTH])?;
        round_trips.push(send_time.elapsed());
        thread::sleep(Duration::from_millis(1));
    }
    round_trips.sort();
    Ok(round_trips)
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
    probes: &[(&str, SocketAddr)],
    load: Vec<TcpStream>,
    length: usize,
    interval: Duration,
) -> io::Result<()> {
    let initial_cpu_time = read_proxy_cpu_time()?;
    thread::scope(|scope| {
        let generators: Vec<_> =
            load.iter().map(|stream| scope.spawn(|| generate_load(stream, length, interval))).collect();
        let measure_link =
            |address| measure_round_trips(open_connection("east-1", address, ConnectionKind::Frames)?);
        let measurements: Vec<_> = probes
            .iter()
            .map(|&(link, address)| (link, scope.spawn(move || measure_link(address))))
            .collect();
        println!("{name}");
        for (link, measurement) in measurements {
            let round_trips = measurement.join().expect("a probe panicked")?;
            let [p1, p50, p90, p99] =
                [1, 50, 90, 99].map(|percent| round_trips[round_trips.len() * percent / 100].as_micros());
            println!("  {link:<10} round trip in us: p1 {p1}, p50 {p50}, p90 {p90}, p99 {p99}");
        }
        let rates = generators.into_iter().map(|generator| generator.join().expect("a generator panicked"));
        let bytes_per_second = rates.sum::<io::Result<f64>>()?;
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
        addresses.insert(name, proxy.add_node(name, site, ([127, 0, 0, 1], 0).into(), echo_address)?);
    }
    let probes = [
        ("no proxy", echo_address),
        ("same site", addresses["east-2"]),
        ("near", addresses["west-1"]),
        ("far", addresses["far-1"]),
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
