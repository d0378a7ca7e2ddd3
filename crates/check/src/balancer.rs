//! A load balancer that sends each HTTP request to the next node, so that the listing and the pack request of
//! one Git command reach different nodes.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use refquorum_dev::NodeDescription;

/// Serves while `run_client` runs, and passes it the URL. The nodes must serve plain HTTP.
pub fn run_with_balancer<T>(nodes: &[NodeDescription], run_client: impl FnOnce(&str) -> T) -> io::Result<T> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (address, is_stopped) = (listener.local_addr()?, AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let clients = listener.incoming().take_while(|_| !is_stopped.load(Ordering::Acquire));
            for (client, node) in clients.flatten().zip(nodes.iter().cycle()) {
                // The client sees an error as a closed connection.
                scope.spawn(move || forward_request(&client, node).ok());
            }
        });
        let result = run_client(&format!("http://{address}"));
        is_stopped.store(true, Ordering::Release);
        TcpStream::connect(address).map(|_| result)
    })
}

/// Adds `Connection: close`, so that the client opens a new connection for its next request.
fn forward_request(mut client: &TcpStream, node: &NodeDescription) -> io::Result<()> {
    let mut server = &TcpStream::connect(node.url.trim_start_matches("http://"))?;
    let (mut reader, mut request_line) = (BufReader::new(client), String::new());
    reader.read_line(&mut request_line)?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    server.write_all(format!("{request_line}Connection: close\r\n").as_bytes())?;
    thread::scope(|scope| {
        scope.spawn(move || io::copy(&mut reader, &mut server).and(server.shutdown(Shutdown::Both)).ok());
        io::copy(&mut server, &mut client).and(client.shutdown(Shutdown::Write))
    })
}
