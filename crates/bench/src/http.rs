//! A minimal HTTP/1.1 client connection that reuses one buffer for all responses.

use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::FutureExt;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use sirocco::Format;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

const MIN_READ_SIZE: usize = 2048;
const MAX_INFLATED_SIZE: usize = 1 << 30;
/// An idle connection keeps a buffer of at most this size.
const MAX_IDLE_BUFFER_SIZE: usize = 4 << 20;
/// Each growth copies the buffer, whereas its unused pages cost nothing.
const LARGE_BUFFER_GROWTH_FACTOR: usize = 32;

pub struct Request<'a> {
    pub method: &'a str,
    /// The parts of the request target, in order. Unused parts are empty.
    pub path: [&'a str; 4],
    pub token: Option<&'a str>,
    /// Further header lines, each with its CRLF.
    pub headers: &'a str,
    pub body: &'a [u8],
}

impl Request<'_> {
    pub fn encode_request(&self, host: &str, output: &mut Vec<u8>) {
        let mut append = |parts: &[&str]| parts.iter().for_each(|part| output.extend(part.as_bytes()));
        append(&[self.method, " "]);
        append(&self.path);
        append(&[" HTTP/1.1\r\nHost: ", host, "\r\n", self.headers]);
        if let Some(token) = self.token {
            append(&["Authorization: Bearer ", token, "\r\n"]);
        }
        if self.method != "GET" {
            write!(output, "Content-Length: {}\r\n", self.body.len()).expect("a Vec accepts every write");
        }
        output.extend_from_slice(b"\r\n");
        output.extend_from_slice(self.body);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Response<'a> {
    pub status: u16,
    pub body: &'a [u8],
}

#[derive(Default)]
struct Head {
    length: usize,
    status: u16,
    content_length: Option<usize>,
    is_chunked: bool,
    is_gzip: bool,
    closes_connection: bool,
}

fn parse_head(bytes: &[u8]) -> io::Result<Option<Head>> {
    let mut headers = [const { MaybeUninit::uninit() }; 48];
    let mut response = httparse::Response::new(&mut []);
    let status = httparse::ParserConfig::default()
        .parse_response_with_uninit_headers(&mut response, bytes, &mut headers)
        .map_err(io::Error::other)?;
    let httparse::Status::Complete(length) = status else { return Ok(None) };
    let mut head = Head { length, status: response.code.unwrap_or(0), ..Head::default() };
    head.closes_connection = response.version == Some(0);
    for header in response.headers.iter() {
        let has_name = |name: &str| header.name.eq_ignore_ascii_case(name);
        if has_name("content-length") {
            let length = str::from_utf8(header.value).ok().and_then(|value| value.parse().ok());
            head.content_length = Some(length.ok_or_else(|| io::Error::other("invalid Content-Length"))?);
        } else if has_name("transfer-encoding") {
            head.is_chunked = header.value.eq_ignore_ascii_case(b"chunked");
        } else if has_name("content-encoding") {
            head.is_gzip = header.value.eq_ignore_ascii_case(b"gzip");
        } else if has_name("connection") {
            head.closes_connection = header.value.eq_ignore_ascii_case(b"close");
        }
    }
    if head.status == 204 {
        head.content_length = Some(0);
    }
    Ok(Some(head))
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub async fn open_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    // Closing with RST leaves no TIME_WAIT entry. At one connection per push, those entries
    // would use up the 28,000 ephemeral ports of an address pair.
    socket.set_zero_linger()?;
    Ok(socket)
}

pub struct Connection {
    stream: Box<dyn Stream>,
    buffer: Vec<u8>,
    is_reusable: bool,
}

impl Connection {
    pub async fn connect_to_address(address: SocketAddr) -> io::Result<Self> {
        Ok(Self::from_stream(open_socket(address).await?))
    }

    /// Makes a full handshake. Any thread may poll the future; `socket` stays registered with its own runtime.
    pub async fn start_tls(
        socket: TcpStream,
        (config, name): (Arc<ClientConfig>, ServerName<'static>),
    ) -> io::Result<Self> {
        Ok(Self::from_stream(Box::pin(TlsConnector::from(config).connect(name, socket)).await?))
    }

    fn from_stream(stream: impl Stream + 'static) -> Self {
        Self { stream: Box::new(stream), buffer: Vec::new(), is_reusable: true }
    }

    /// Sends `request` except for its last `withheld_length` bytes, which `send_bytes` sends later.
    pub async fn send_request(
        &mut self,
        host: &str,
        request: &Request<'_>,
        withheld_length: usize,
    ) -> io::Result<()> {
        self.is_reusable = false;
        self.buffer.clear();
        request.encode_request(host, &mut self.buffer);
        let result = self.stream.write_all(&self.buffer[..self.buffer.len() - withheld_length]).await;
        self.buffer.clear();
        result?;
        self.stream.flush().await
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    pub async fn receive_response(&mut self) -> io::Result<Response<'_>> {
        let head = loop {
            self.read_more().await?;
            if let Some(head) = parse_head(&self.buffer)? {
                break head;
            }
        };
        let end = if head.is_chunked {
            self.read_chunks(head.length).await?
        } else if let Some(content_length) = head.content_length {
            let end = head.length.saturating_add(content_length);
            self.read_until_length(end).await?;
            end
        } else {
            self.stream.read_to_end(&mut self.buffer).await?;
            self.buffer.len()
        };
        self.is_reusable = !head.closes_connection && (head.is_chunked || head.content_length.is_some());
        let mut body_range = head.length..end;
        if head.is_gzip {
            self.buffer = sirocco::decompress(Format::Gzip, &self.buffer[body_range], MAX_INFLATED_SIZE)
                .map_err(io::Error::other)?;
            body_range = 0..self.buffer.len();
        }
        Ok(Response { status: head.status, body: &self.buffer[body_range] })
    }

    pub async fn exchange_request(&mut self, host: &str, request: &Request<'_>) -> io::Result<Response<'_>> {
        // A server can answer and close before it has read the whole body.
        let send_result = self.send_request(host, request, 0).await;
        self.receive_response().await.map_err(|error| send_result.err().unwrap_or(error))
    }

    /// Returns this idle connection unless the server has closed it. Usually makes no system call.
    pub fn into_open(mut self) -> Option<Self> {
        self.stream.read(&mut [0]).now_or_never().is_none().then_some(self)
    }

    pub fn has_response_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Returns the connection if it can carry another request.
    pub fn into_idle(mut self) -> Option<Self> {
        if self.buffer.capacity() > MAX_IDLE_BUFFER_SIZE {
            self.buffer = Vec::new();
        }
        self.is_reusable.then_some(self)
    }

    async fn read_more(&mut self) -> io::Result<()> {
        let length = self.buffer.len();
        if self.buffer.capacity() - length < MIN_READ_SIZE {
            let is_large = length > MAX_IDLE_BUFFER_SIZE;
            self.buffer.reserve(if is_large {
                length * (LARGE_BUFFER_GROWTH_FACTOR - 1)
            } else {
                MIN_READ_SIZE
            });
        }
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed by the server")),
            _ => Ok(()),
        }
    }

    async fn read_until_length(&mut self, length: usize) -> io::Result<()> {
        while self.buffer.len() < length {
            self.read_more().await?;
        }
        Ok(())
    }

    /// Decodes a chunked body in place from `start`, and returns the end of the decoded bytes.
    async fn read_chunks(&mut self, start: usize) -> io::Result<usize> {
        let (mut cursor, mut end) = (start, start);
        loop {
            let status = httparse::parse_chunk_size(&self.buffer[cursor..])
                .map_err(|_| io::Error::other("invalid chunk size"))?;
            let httparse::Status::Complete((prefix_length, size)) = status else {
                self.read_more().await?;
                continue;
            };
            let data_start = cursor + prefix_length;
            cursor = data_start.saturating_add(size as usize).saturating_add(2);
            self.read_until_length(cursor).await?;
            if size == 0 {
                return Ok(end);
            }
            self.buffer.copy_within(data_start..cursor - 2, end);
            end += size as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::testing::iterate_mutations;

    /// The nodes of other tests keep calling the former ports of their stopped peers on 127.0.0.1.
    const MOCK_ADDRESS: &str = "127.0.0.2:0";
    const CHUNKED: &[u8] =
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n";

    async fn receive_bytes(listener: &TcpListener, bytes: &[u8]) -> io::Result<(u16, Vec<u8>)> {
        let mut connection = Connection::connect_to_address(listener.local_addr()?).await?;
        listener.accept().await?.0.write_all(bytes).await?;
        connection.receive_response().await.map(|response| (response.status, response.body.to_vec()))
    }

    #[tokio::test]
    async fn decodes_each_framing_and_reports_truncation() {
        let listener = TcpListener::bind(MOCK_ADDRESS).await.unwrap();
        let sized = b"HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\nabcde";
        for bytes in [CHUNKED, sized, b"HTTP/1.0 200 OK\r\n\r\nabcde"] {
            assert_eq!(receive_bytes(&listener, bytes).await.unwrap(), (200, b"abcde".to_vec()));
        }
        for bytes in [CHUNKED, sized] {
            for length in 0..bytes.len() {
                assert!(receive_bytes(&listener, &bytes[..length]).await.is_err(), "length={length}");
            }
        }
    }

    #[tokio::test]
    async fn returns_no_more_than_it_received_for_mutated_responses() {
        let listener = TcpListener::bind(MOCK_ADDRESS).await.unwrap();
        for bytes in iterate_mutations(CHUNKED, 500) {
            let body_length = receive_bytes(&listener, &bytes).await.map_or(0, |(_, body)| body.len());
            assert!(body_length <= bytes.len());
        }
    }
}
