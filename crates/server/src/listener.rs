//! Accepts client connections and serves HTTP/1.1 on them.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::Service;
use hyper_util::rt::{TokioIo, TokioTimer};
use refquorum_transport::body::box_body;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, Semaphore};

use crate::call::Origin;
use crate::client_stream::ClientStream;
use crate::dispatch::handle_request;
use crate::node::Server;
use crate::response::Response;

const LISTEN_BACKLOG: u32 = 4096;
const MAX_CONNECTION_COUNT: u64 = 100_000;
/// Limits the request line with the headers, and each buffer of a connection.
const MAX_BUFFER_SIZE: usize = 128 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this option.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn accept_connections(server: Arc<Server>, listener: TcpListener) {
    // Clients must leave descriptors for the storage and the peers.
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT.min(descriptor_limit / 2) as usize));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => {
                let server = server.clone();
                tokio::spawn(async move {
                    server.metrics.open_connections.inc();
                    if let Err(error) = serve_socket(&server, stream).await {
                        tracing::debug!(%error, "client connection failed");
                    }
                    server.metrics.open_connections.dec();
                    drop(permit);
                });
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_socket(server: &Arc<Server>, stream: TcpStream) -> io::Result<()> {
    let Some(handshake) = server.tls_acceptor.as_ref().map(|acceptor| acceptor.read().clone()) else {
        return serve_connection(server, stream).await;
    };
    // The box keeps the TLS state out of the task of a plain connection.
    Box::pin(async {
        let timeout = server.get_limits().slow_client_timeout;
        serve_connection(server, tokio::time::timeout(timeout, handshake.accept(stream)).await??).await
    })
    .await
}

async fn serve_connection(
    server: &Arc<Server>,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let (timeout, flush_signal) = (server.get_limits().slow_client_timeout, Arc::new(Notify::new()));
    let service = ClientService { server, flush_signal: &flush_signal };
    // A connection that opens during the shutdown gets one refusal, and does not delay the exit.
    let mut shutdown_guard = server.shutdown.create_guard();
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(timeout)
            .max_buf_size(MAX_BUFFER_SIZE)
            .half_close(true)
            .keep_alive(shutdown_guard.is_some())
            .serve_connection(
                TokioIo::new(ClientStream::new(stream, timeout, flush_signal.clone())),
                service
            )
    );
    let mut shutdown = pin!(
        async {
            match &mut shutdown_guard {
                Some(guard) => guard.wait_for_shutdown().await,
                None => std::future::pending().await,
            }
        }
        .fuse()
    );
    let mut is_registered = false;
    let result = poll_fn(|context| {
        // Polling the signal takes a shared lock, and the waker of a task never changes.
        if (!std::mem::replace(&mut is_registered, true) || server.shutdown.has_started())
            && shutdown.as_mut().poll(context).is_ready()
        {
            connection.as_mut().graceful_shutdown();
        }
        connection.as_mut().poll(context)
    });
    result.await.map_err(io::Error::other)
}

struct ClientService<'a> {
    server: &'a Arc<Server>,
    flush_signal: &'a Arc<Notify>,
}

impl<'a> Service<Request<Incoming>> for ClientService<'a> {
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'a, Result<Response, Infallible>>;

    fn call(&self, request: Request<Incoming>) -> Self::Future {
        Box::pin(
            handle_request(self.server, request.map(box_body), Origin::Client(self.flush_signal)).map(Ok),
        )
    }
}
