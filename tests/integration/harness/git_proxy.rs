//! An HTTP proxy that selects a node for each request of a Git command.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Output};

use super::Remote;

pub struct GitProxy<'a> {
    remote: &'a Remote<'a>,
    listener: TcpListener,
}

impl<'a> GitProxy<'a> {
    pub fn new(remote: &'a Remote) -> Self {
        let listener = TcpListener::bind(super::MOCK_ADDRESS).unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { remote, listener }
    }

    pub fn get_url(&self) -> String {
        format!(
            "http://git:{}@{}/{}.git",
            self.remote.token,
            self.listener.local_addr().unwrap(),
            self.remote.name
        )
    }

    /// Runs `command`, and forwards each of its requests to the result of `select_node`, whose argument is
    /// whether the request is a discovery or a listing.
    pub fn run_command(
        &self,
        mut command: Command,
        mut select_node: impl FnMut(bool) -> &'static str,
    ) -> Output {
        std::thread::scope(|scope| {
            let process = scope.spawn(move || command.output().unwrap());
            while !process.is_finished() {
                let Ok((socket, _)) = self.listener.accept() else {
                    std::thread::sleep(std::time::Duration::from_millis(2));
                    continue;
                };
                let mut input = BufReader::new(socket.try_clone().unwrap());
                let start = read_request_start(&mut input);
                let is_listing = start.starts_with(b"GET") || start.windows(7).any(|word| word == b"ls-refs");
                let mut upstream = self.remote.cluster.connect_socket(select_node(is_listing));
                upstream.write_all(&start).unwrap();
                let mut response = upstream.try_clone().unwrap();
                scope.spawn(move || std::io::copy(&mut input, &mut upstream));
                _ = std::io::copy(&mut response, &mut &socket);
                _ = socket.shutdown(Shutdown::Both);
            }
            process.join().unwrap()
        })
    }
}

/// Returns the head of a request, with `Connection: close` added, and the first bytes of its body.
fn read_request_start(input: &mut BufReader<TcpStream>) -> Vec<u8> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(input.read_line(&mut head).unwrap(), 0, "closed after {head:?}");
    }
    let body = if head.starts_with("POST") { input.fill_buf().unwrap().to_vec() } else { Vec::new() };
    input.consume(body.len());
    [head.replacen("\r\n", "\r\nConnection: close\r\n", 1).into_bytes(), body].concat()
}
