//! Nodes on loopback ports, and a proxy that injects network faults between them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use refquorum_transport::body::create_full_body;
use refquorum_transport::*;
use refquorum_types::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::credentials::Authority;

/// Records what it receives. `/echo` returns the request body, `/hold` stores it and never responds,
/// `/respond` returns the stored body, and `/long` returns 1 MiB.
#[derive(Default)]
pub struct RecordingHandler {
    pub frames: Mutex<Vec<(NodeId, Frame)>>,
    pub heartbeat: Mutex<Option<(NodeId, Bytes)>>,
    pub held_body: Mutex<Option<Body>>,
}

impl PeerHandler for RecordingHandler {
    fn handle_frame(&self, from: NodeId, header: Bytes, attachment: Bytes) {
        self.frames.lock().push((from, Frame { header, attachment }));
    }

    fn build_heartbeat(&self, to: NodeId) -> Bytes {
        to.to_string().into()
    }

    fn handle_heartbeat(&self, from: NodeId, payload: Bytes) {
        *self.heartbeat.lock() = Some((from, payload));
    }

    fn handle_request(&self, from: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        if request.uri() == "/hold" {
            *self.held_body.lock() = Some(request.into_body());
            return Box::pin(std::future::pending());
        }
        if request.uri() == "/respond" {
            return Box::pin(std::future::ready(Response::new(self.held_body.lock().take().unwrap())));
        }
        if request.uri() == "/long" {
            return Box::pin(std::future::ready(Response::new(create_full_body(vec![7; 1 << 20]))));
        }
        let response = Response::builder().header("source", from.to_string()).body(request.into_body());
        Box::pin(std::future::ready(response.unwrap()))
    }
}

pub struct Node {
    pub id: NodeId,
    pub peer: Peer,
    pub transport: Transport,
    pub handler: Arc<RecordingHandler>,
}

pub fn create_options(authority: &Authority, name: &str) -> TransportOptions {
    TransportOptions::new(name, ([127, 0, 0, 1], 0).into(), authority.issue_credentials(name, &[authority]))
}

impl Node {
    pub async fn start_node(options: TransportOptions) -> Self {
        let name = options.node_name.clone();
        let transport = Transport::bind_listener(options).await.unwrap();
        let handler = Arc::new(RecordingHandler::default());
        transport.start_serving(handler.clone());
        let address = transport.get_local_address().to_string();
        Self { id: NodeId::from_name(&name), peer: Peer { name, address }, transport, handler }
    }

    pub fn can_reach(&self, other: &Self) -> bool {
        self.transport.get_round_trip(other.id).is_some()
    }

    pub fn send_frame(&self, to: NodeId, frame: Frame) -> bool {
        let is_queued = self.transport.enqueue_frame(to, frame);
        self.transport.flush();
        is_queued
    }

    /// Sends frames to `other` until one arrives.
    pub async fn deliver_frame(&self, other: &Self, header: &'static str) {
        let expected = (self.id, Frame::from_header(header));
        wait_until(header, || {
            self.send_frame(other.id, expected.1.clone());
            other.handler.frames.lock().contains(&expected)
        })
        .await;
    }

    pub async fn post_body(
        &self,
        other: &Self,
        path: &str,
        body: Body,
    ) -> Result<Response<Body>, RequestError> {
        self.transport.send_request(other.id, Request::post(path).body(body).unwrap()).await
    }

    pub async fn post_short_request(
        &self,
        other: &Self,
        path: &str,
        content: Bytes,
    ) -> Result<Response<Body>, RequestError> {
        let request = Request::post(path).extension(ShortRequest).body(create_full_body(content));
        self.transport.send_request(other.id, request.unwrap()).await
    }

    pub async fn assert_echo(&self, other: &Self) {
        let response = self.post_body(other, "/echo", create_full_body("content")).await.unwrap();
        assert_eq!(response.headers()["source"], self.id.to_string());
        assert_eq!(response.into_body().collect().await.unwrap().to_bytes(), "content");
    }
}

/// Starts two connected nodes. Both reach each other through the proxy.
pub async fn start_pair(authority: &Authority) -> (Node, Node, Arc<Proxy>) {
    let east = Node::start_node(TransportOptions {
        max_queue_bytes: 4 << 20,
        ..create_options(authority, "east-1")
    })
    .await;
    let west = Node::start_node(create_options(authority, "west-1")).await;
    let proxy = Arc::new(Proxy::default());
    // `west` connects last, and only once, so no attempt is in progress after the return.
    east.transport.set_peers(vec![east.peer.clone(), proxy.add_listener(&west).await]);
    wait_until("the first node has connected", || east.transport.get_statistics().opened_connections == 1)
        .await;
    sleep(Duration::from_millis(20)).await;
    west.transport.set_peers(vec![proxy.add_listener(&east).await, west.peer.clone()]);
    wait_until("both nodes are connected", || east.can_reach(&west) && west.can_reach(&east)).await;
    (east, west, proxy)
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout: {description}");
        sleep(Duration::from_millis(5)).await;
    }
}

#[derive(Default)]
pub struct Proxy {
    pub connection_count: AtomicUsize,
    /// Connections with a lower index forward nothing and never close.
    pub first_forwarded_index: AtomicUsize,
    /// The same, for HTTP connections only.
    pub first_forwarded_http_index: AtomicUsize,
    /// While true, data waits as it does in the sockets of a paused process.
    pub is_paused: watch::Sender<bool>,
    /// Delay before each chunk of at most 16 KiB.
    pub chunk_delay_milliseconds: AtomicU64,
    /// Replaces the source in each preamble.
    pub source_override: Mutex<Option<NodeId>>,
}

impl Proxy {
    /// Returns the entry of `node` with an address of this proxy.
    pub async fn add_listener(self: &Arc<Self>, node: &Node) -> Peer {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { address: listener.local_addr().unwrap().to_string(), ..node.peer.clone() };
        let (proxy, target) = (self.clone(), node.transport.get_local_address());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(proxy.clone().forward_connection(client, target));
            }
        });
        peer
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        target: SocketAddr,
    ) -> std::io::Result<()> {
        let index = self.connection_count.fetch_add(1, SeqCst);
        let mut bytes = [0; Preamble::LENGTH];
        client.read_exact(&mut bytes).await?;
        let mut preamble = Preamble::parse_bytes(&bytes).unwrap();
        preamble.source = self.source_override.lock().unwrap_or(preamble.source);
        let is_http = matches!(preamble.kind, ConnectionKind::Http);
        let mut server = TcpStream::connect(target).await?;
        server.write_all(&preamble.encode_bytes()).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.into_split(), server.into_split());
        tokio::select! {
            result = self.forward_data(index, is_http, client_reader, server_writer) => result,
            result = self.forward_data(index, is_http, server_reader, client_writer) => result,
        }
    }

    async fn forward_data(
        &self,
        index: usize,
        is_http: bool,
        mut reader: OwnedReadHalf,
        mut writer: OwnedWriteHalf,
    ) -> std::io::Result<()> {
        writer.as_ref().set_nodelay(true)?;
        let mut buffer = vec![0; 16 << 10];
        loop {
            let length = reader.read(&mut buffer).await.unwrap_or(0);
            drop(self.is_paused.subscribe().wait_for(|is_paused| !is_paused).await);
            if index < self.first_forwarded_index.load(SeqCst)
                || (is_http && index < self.first_forwarded_http_index.load(SeqCst))
            {
                std::future::pending::<()>().await;
            }
            if length == 0 {
                return Ok(());
            }
            if let delay @ 1.. = self.chunk_delay_milliseconds.load(SeqCst) {
                sleep(Duration::from_millis(delay)).await;
            }
            writer.write_all(&buffer[..length]).await?;
        }
    }
}
