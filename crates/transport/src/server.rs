//! Accepts and authenticates inbound connections, and passes them to a link task or to the request handler.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use refquorum_types::NodeId;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use crate::body::box_body;
use crate::connector::Connection;
use crate::drain::{DRAIN_PATH, serve_drain_request};
use crate::frame::{Decoder, Echo, Message, Record};
use crate::lost_requests::{PROGRESS_PATH, serve_progress};
use crate::ownership::{
    CONNECTION_IDS_PATH, ConnectionId, RegisteredConnection, derive_connection_id, serve_connection_ids,
};
use crate::progress::MeteredStream;
use crate::session::FrameConnection;
use crate::shared::Shared;
use crate::tls::{READ_BUFFER_LENGTH, has_node_name, wait_for_revocation};
use crate::version::{add_version_check, explain_handshake_error, get_negotiated_version};
use crate::{ConnectionKind, PeerHandler, Preamble};

/// Limits on connections that are not yet authenticated.
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Delay after a failed `accept`, such as for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

struct Server {
    shared: Arc<Shared>,
    handler: Arc<dyn PeerHandler>,
}

/// Runs until the task is aborted.
pub(crate) async fn run_server(shared: Arc<Shared>, listener: TcpListener, handler: Arc<dyn PeerHandler>) {
    let server = Arc::new(Server { shared, handler });
    let handshake_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
    while let Ok(permit) = handshake_permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, address)) => {
                server.shared.tasks.spawn_task(server.clone().dispatch_connection(socket, address, permit));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn read_preamble(mut socket: TcpStream) -> io::Result<(Preamble, std::net::TcpStream)> {
    socket.set_nodelay(true)?;
    let mut bytes = [0; Preamble::LENGTH];
    socket.read_exact(&mut bytes).await?;
    let preamble =
        Preamble::parse_bytes(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    Ok((preamble, socket.into_std()?))
}

fn log_rejection(address: SocketAddr, error: io::Error) {
    match error.kind() {
        io::ErrorKind::InvalidData => tracing::warn!(%address, %error, "rejected a peer connection"),
        _ => tracing::debug!(%address, %error, "inbound handshake did not complete"),
    }
}

/// Answers the heartbeats of a node that is not in the peer list, so that its requests do not fail as unresponsive.
async fn echo_heartbeats(mut stream: TlsStream<TcpStream>) -> io::Result<()> {
    let mut decoder = Decoder::default();
    loop {
        let mut input = stream.fill_buf().await?;
        if input.is_empty() {
            return Ok(());
        }
        let (length, mut last_timestamp) = (input.len(), None);
        while let Some(message) = decoder.decode_message(&mut input)? {
            if let Message::Heartbeat { timestamp, .. } = message {
                last_timestamp = Some(timestamp);
            }
        }
        stream.consume(length);
        if last_timestamp.is_some() {
            let record = Record::from_echo(Echo { timestamp: last_timestamp, is_listed: false });
            stream.write_all(&record.get_slices().concat()).await?;
            stream.flush().await?;
        }
    }
}

impl Server {
    /// Moves the connection to the runtime for its kind.
    async fn dispatch_connection(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        permit: OwnedSemaphorePermit,
    ) {
        match timeout(HANDSHAKE_TIMEOUT, read_preamble(socket)).await.map_err(io::Error::from).flatten() {
            Ok((preamble, socket)) => {
                let tasks = match preamble.kind {
                    ConnectionKind::Frames => &self.shared.frame_tasks,
                    ConnectionKind::Http => &self.shared.tasks,
                };
                tasks.spawn_task(self.clone().serve_connection(preamble, socket, address, permit));
            }
            Err(error) => log_rejection(address, error),
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        preamble: Preamble,
        socket: std::net::TcpStream,
        address: SocketAddr,
        permit: OwnedSemaphorePermit,
    ) {
        let Preamble { kind, source: node } = preamble;
        let drain_guard = match kind {
            ConnectionKind::Frames => None,
            ConnectionKind::Http => {
                let Some(guard) = self.shared.drain.register_connection() else { return };
                // A node that is not in the peer list cannot be asked to close its connections.
                self.shared.get_link(node).and(Some(guard))
            }
        };
        let service = async {
            let socket = TcpStream::from_std(socket)?;
            io::Result::Ok(match kind {
                ConnectionKind::Frames => {
                    self.serve_frames(node, self.authenticate_peer(preamble, socket).await?).boxed()
                }
                ConnectionKind::Http => {
                    let socket = BufReader::with_capacity(READ_BUFFER_LENGTH, socket);
                    let connection = self.authenticate_peer(preamble, socket).await?;
                    self.serve_requests(
                        node,
                        derive_connection_id(connection.stream.get_ref().1)?,
                        connection,
                    )
                }
            })
        };
        let result = timeout(HANDSHAKE_TIMEOUT, service).await.map_err(io::Error::from).flatten();
        drop(permit);
        match result {
            Ok(service) => {
                if let Err(error) = service.await {
                    tracing::debug!(%node, ?kind, %error, "inbound peer connection failed");
                }
            }
            Err(error) => log_rejection(address, error),
        }
        drop(drain_guard);
    }

    /// Performs the TLS handshake and verifies the source of the preamble against the client certificate.
    async fn authenticate_peer<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        Preamble { kind, source: node }: Preamble,
        socket: S,
    ) -> io::Result<Connection<TlsStream<S>>> {
        let contexts = self.shared.tls.subscribe();
        let versions = self.shared.protocol_versions.borrow().clone();
        let acceptor = contexts.borrow().create_acceptor(&versions);
        let stream = acceptor.accept(socket).await;
        let stream = stream.map_err(|error| explain_handshake_error(error, &versions))?;
        let protocol_version = get_negotiated_version(stream.get_ref().1)?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        if !chain.first().is_some_and(|certificate| has_node_name(certificate, node)) {
            let message = format!("the client certificate does not name the source node {node}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let connection = matches!(kind, ConnectionKind::Http)
            .then(|| RegisteredConnection::new(&self.shared, node, stream.get_ref().1));
        let revocation = wait_for_revocation(contexts, chain, connection.transpose()?);
        let revocation = add_version_check(revocation, &self.shared.protocol_versions, protocol_version);
        Ok(Connection { stream, protocol_version, revocation })
    }

    fn serve_requests(
        &self,
        node: NodeId,
        id: ConnectionId,
        connection: Connection<TlsStream<BufReader<TcpStream>>>,
    ) -> BoxFuture<'_, io::Result<()>> {
        let service = service_fn(move |request: http::Request<Incoming>| {
            let response = match request.uri().path() {
                DRAIN_PATH => std::future::ready(serve_drain_request(&self.shared, node)).boxed(),
                CONNECTION_IDS_PATH => std::future::ready(serve_connection_ids(&self.shared, node)).boxed(),
                PROGRESS_PATH => std::future::ready(serve_progress(&self.shared, node)).boxed(),
                _ => self.handler.handle_request(node, request.map(box_body)),
            };
            response.map(Ok::<_, Infallible>)
        });
        let mut builder = http1::Builder::new();
        builder.header_read_timeout(None).auto_date_header(false);
        let stream =
            MeteredStream { stream: connection.stream, meter: self.shared.connections.get_meter(node, id) };
        let service = builder.serve_connection(TokioIo::new(stream), service).boxed();
        Box::pin(async move {
            tokio::select! {
                biased;
                result = service => result.map_err(io::Error::other),
                Some(error) = self.wait_for_silence(node) => Err(error),
                error = connection.revocation => Err(error),
            }
        })
    }

    /// Returns `None` once `node` is not in the peer list.
    async fn wait_for_silence(&self, node: NodeId) -> Option<io::Error> {
        loop {
            // A peer that has just returned may open an HTTP connection before its frame connection.
            sleep(self.shared.silence_timeout).await;
            let error = self.shared.get_link(node)?.wait_for_silence().await;
            if self.shared.get_link(node)?.is_silent() {
                return Some(error);
            }
        }
    }

    async fn serve_frames(
        &self,
        node: NodeId,
        connection: Connection<TlsStream<TcpStream>>,
    ) -> io::Result<()> {
        let Connection { mut stream, protocol_version, revocation } = connection;
        // The peer may abandon this connection in favor of another one, until it writes to it.
        if timeout(HANDSHAKE_TIMEOUT, stream.fill_buf()).await??.is_empty() {
            return Ok(());
        }
        let Some(link) = self.shared.get_link(node) else {
            return tokio::select! {
                result = echo_heartbeats(stream) => result,
                error = revocation => Err(error),
            };
        };
        let (socket, tls) = stream.into_inner();
        let connection = FrameConnection { socket, tls: tls.into(), protocol_version, revocation };
        link.accepted_connections
            .send(connection)
            .await
            .map_err(|_| io::Error::other("the peer left the peer list"))
    }
}
