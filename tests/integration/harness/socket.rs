//! Requests on a plain socket, for tests that control when each byte is sent.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use super::{Remote, TIMEOUT, TestCluster, assert_contains};

/// Returns the body of a push that creates `ref_name`.
pub fn build_creation(ref_name: &str, oid: &str, pack: &[u8]) -> Vec<u8> {
    let command = format!("{} {oid} {ref_name}\0report-status", "0".repeat(oid.len()));
    [format!("{:04x}{command}0000", command.len() + 4).as_bytes(), pack].concat()
}

/// A push that the node has started to read, and that lacks its last byte.
pub struct Upload {
    socket: TcpStream,
    last_byte: u8,
}

impl TestCluster {
    pub fn connect_socket(&self, node_name: &str) -> TcpStream {
        let socket = TcpStream::connect(self.get_node(node_name).url.trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }
}

impl Remote<'_> {
    /// Sends the headers of a request to a Git route. The node closes the connection after its response.
    pub fn send_raw_request(&self, node_name: &str, method: &str, suffix: &str, headers: &str) -> TcpStream {
        let mut socket = self.cluster.connect_socket(node_name);
        let request = format!(
            "{method} /{}.git/{suffix} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\
             Authorization: Bearer {}\r\n{headers}\r\n\r\n",
            self.name, self.token
        );
        socket.write_all(request.as_bytes()).unwrap();
        socket
    }

    pub fn start_upload(&self, node_name: &str, body: &[u8]) -> Upload {
        let headers = format!("Expect: 100-continue\r\nContent-Length: {}", body.len());
        let (last_byte, start) = body.split_last().unwrap();
        let socket = self.send_raw_request(node_name, "POST", "git-receive-pack", &headers);
        let mut upload = Upload { socket, last_byte: *last_byte };
        assert_contains(&upload.read_headers(), "100 Continue");
        upload.socket.write_all(start).unwrap();
        upload
    }
}

impl Upload {
    pub fn send_last_byte(&mut self) {
        self.socket.write_all(&[self.last_byte]).unwrap();
    }

    pub fn read_headers(&mut self) -> String {
        let (mut headers, mut byte) = (String::new(), [0]);
        while !headers.ends_with("\r\n\r\n") {
            self.socket.read_exact(&mut byte).unwrap();
            headers.push(byte[0].into());
        }
        headers
    }

    /// Reads until the node closes the connection.
    pub fn read_response(&mut self) -> String {
        std::io::read_to_string(&self.socket).unwrap()
    }

    pub fn finish_upload(&mut self) -> String {
        self.send_last_byte();
        self.read_response()
    }
}

/// Calls the JSON API on a keep-alive connection, and returns the response with its headers.
pub fn exchange_request(
    mut socket: &TcpStream,
    remote: &Remote,
    method: &str,
    suffix: &str,
    body: &str,
) -> String {
    let request = format!(
        "{method} /api/v1/repos/{}{suffix} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{body}",
        remote.name,
        remote.token,
        body.len()
    );
    socket.write_all(request.as_bytes()).unwrap();
    let (mut reader, mut response) = (BufReader::new(socket), String::new());
    while !response.ends_with("\r\n\r\n") {
        assert_ne!(reader.read_line(&mut response).unwrap(), 0, "closed after {response:?}");
    }
    let length = response.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    reader.take(length.parse().unwrap()).read_to_string(&mut response).unwrap();
    response
}
