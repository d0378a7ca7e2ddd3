//! Accepts and authenticates inbound connections, and delivers their frames and requests to the handler.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::body::box_body;
use crate::frame::{Decoder, Echo, Message};
use crate::liveness::ActivityCounter;
use crate::shared::Shared;
use crate::tls::{READ_BUFFER_LENGTH, has_node_name, wait_for_revocation};
use crate::{ConnectionKind, PeerHandler, Preamble};

/// Limits on connections that are not yet authenticated.
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Delay after a failed `accept`, such as for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Releases the frame connection of a peer that disappeared without closing it.
const FRAME_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Bytes after which the replies to a batch of frames are flushed although more input is available.
const MAX_BATCH_LENGTH: usize = 32 << 10;

type Stream = tokio_rustls::server::TlsStream<BufReader<TcpStream>>;

/// The state that the inbound connections of one node share.
#[derive(Default)]
struct Source {
    /// Counts reads of the frame connection.
    activity: ActivityCounter,
    /// Changes when a new frame connection replaces the current one.
    replacement_signal: watch::Sender<()>,
    /// Held by the frame reader, so that frames of two connections never interleave.
    reader_lock: tokio::sync::Mutex<()>,
}

struct Server {
    shared: Arc<Shared>,
    handler: Arc<dyn PeerHandler>,
    sources: Mutex<HashMap<NodeId, Weak<Source>>>,
}

/// Runs until the task is aborted.
pub(crate) async fn run_server(shared: Arc<Shared>, listener: TcpListener, handler: Arc<dyn PeerHandler>) {
    let server = Arc::new(Server { shared, handler, sources: Mutex::default() });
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
        Preamble::parse(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    Ok((preamble, socket.into_std()?))
}

fn log_rejection(address: SocketAddr, error: io::Error) {
    match error.kind() {
        io::ErrorKind::InvalidData => tracing::warn!(%address, %error, "rejected a peer connection"),
        _ => tracing::debug!(%address, %error, "inbound handshake did not complete"),
    }
}

/// Performs the TLS handshake and verifies the source against the client certificate.
async fn authenticate_connection(
    acceptor: TlsAcceptor,
    preamble: Preamble,
    socket: std::net::TcpStream,
) -> io::Result<Stream> {
    let socket = TcpStream::from_std(socket)?;
    let stream = acceptor.accept(BufReader::with_capacity(READ_BUFFER_LENGTH, socket)).await?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    if !certificate.is_some_and(|certificate| has_node_name(certificate, preamble.source)) {
        let message = format!("the client certificate does not name the source node {}", preamble.source);
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(stream)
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
        let contexts = self.shared.tls.subscribe();
        let acceptor = contexts.borrow().acceptor.clone();
        let result = timeout(HANDSHAKE_TIMEOUT, authenticate_connection(acceptor, preamble, socket)).await;
        drop(permit);
        let stream = match result.map_err(io::Error::from).flatten() {
            Ok(stream) => stream,
            Err(error) => return log_rejection(address, error),
        };
        let source = self.get_source(node);
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let (service, silence_timeout) = match kind {
            ConnectionKind::Frames => (self.serve_frames(node, &source, stream).boxed(), FRAME_IDLE_TIMEOUT),
            ConnectionKind::Http => (self.serve_requests(node, stream), self.shared.silence_timeout),
        };
        let result = tokio::select! {
            biased;
            result = service => result,
            error = source.activity.wait_for_silence(silence_timeout) => Err(error),
            error = wait_for_revocation(contexts, chain) => Err(error),
        };
        if let Err(error) = result {
            tracing::debug!(%node, ?kind, %error, "inbound peer connection failed");
        }
    }

    fn get_source(&self, node: NodeId) -> Arc<Source> {
        let mut sources = self.sources.lock();
        sources.get(&node).and_then(Weak::upgrade).unwrap_or_else(|| {
            let source = Arc::default();
            sources.retain(|_, source| source.strong_count() > 0);
            sources.insert(node, Arc::downgrade(&source));
            source
        })
    }

    fn serve_requests(&self, node: NodeId, stream: Stream) -> BoxFuture<'_, io::Result<()>> {
        let service = service_fn(move |request: http::Request<Incoming>| {
            self.handler.handle_request(node, request.map(box_body)).map(Ok::<_, Infallible>)
        });
        let mut builder = http1::Builder::new();
        builder.header_read_timeout(None).auto_date_header(false);
        builder.serve_connection(TokioIo::new(stream), service).map_err(io::Error::other).boxed()
    }

    async fn serve_frames(&self, node: NodeId, source: &Source, mut stream: Stream) -> io::Result<()> {
        // The sender may abandon this connection in favor of its previous one, until it writes to it.
        if stream.fill_buf().await?.is_empty() {
            return Ok(());
        }
        source.replacement_signal.send_replace(());
        let mut replacement = source.replacement_signal.subscribe();
        let _reader_guard = source.reader_lock.lock().await;
        if let Some(link) = self.shared.get_link(node) {
            link.inbound_signal.notify_one();
        }
        let mut reader =
            FrameReader { server: self, node, stream, decoder: Decoder::default(), timestamp: None };
        tokio::select! {
            biased;
            result = reader.read_frames(source) => result,
            _ = replacement.changed() => Ok(()),
        }
    }
}

struct FrameReader<'a> {
    server: &'a Server,
    node: NodeId,
    stream: Stream,
    decoder: Decoder,
    /// The timestamp of the latest heartbeat that has no echo yet.
    timestamp: Option<u64>,
}

impl FrameReader<'_> {
    async fn read_frames(&mut self, source: &Source) -> io::Result<()> {
        let shared = &*self.server.shared;
        let mut last_echo_time = Instant::now();
        while !self.stream.fill_buf().await?.is_empty() {
            source.activity.record_activity();
            let link = shared.get_link(self.node);
            // A peer that has resumed must get replies before its next echo arrives.
            if let Some(link) = link.as_ref().filter(|link| link.is_silent.load(Relaxed)) {
                link.is_silent.store(false, Relaxed);
            }
            let result = poll_fn(|context| Poll::Ready(self.deliver_batch(context, link.is_some()))).await;
            shared.pending_links.flush();
            result?;

            // An echo without a timestamp keeps the connection alive while a heartbeat is behind a long frame.
            if self.timestamp.is_some() || last_echo_time.elapsed() > shared.get_heartbeat_period() * 3 / 2 {
                let can_reply = link.is_some_and(|link| link.outbox.is_connected());
                self.stream.write_all(&Echo { timestamp: self.timestamp.take(), can_reply }.encode()).await?;
                self.stream.flush().await?;
                last_echo_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Decodes the available input. Messages reach the handler only if `is_peer`.
    fn deliver_batch(&mut self, context: &mut Context<'_>, is_peer: bool) -> io::Result<()> {
        let (mut batch_length, mut frame_count, mut frame_bytes) = (0, 0, 0);
        while batch_length < MAX_BATCH_LENGTH
            && let Poll::Ready(mut input) = Pin::new(&mut self.stream).poll_fill_buf(context)?
            && !input.is_empty()
        {
            let input_length = input.len();
            while let Some(message) = self.decoder.decode_message(&mut input)? {
                match message {
                    Message::Frame(frame) if is_peer => {
                        frame_count += 1;
                        frame_bytes += frame.get_length();
                        self.server.handler.handle_frame(self.node, frame.header, frame.attachment);
                    }
                    Message::Frame(_) => {}
                    Message::Heartbeat { timestamp, payload } => {
                        self.timestamp = Some(timestamp);
                        if is_peer {
                            self.server.handler.handle_heartbeat(self.node, payload);
                        }
                    }
                }
            }
            self.stream.consume(input_length);
            batch_length += input_length;
        }
        self.server.shared.counters.received.add_frames(frame_count, frame_bytes);
        Ok(())
    }
}
