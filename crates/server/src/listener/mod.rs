//! Accepts client connections and serves HTTP/1.1 on them.

pub(crate) mod client_stream;
pub(crate) mod movable_socket;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::Service;
use hyper_util::rt::TokioIo;
use refquorum_transport::body::box_body;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use self::client_stream::ClientStream;
use self::movable_socket::MovableSocket;
use crate::call::Origin;
use crate::connection::ConnectionState;
use crate::connection::table::Registration;
use crate::dispatch::handle_request;
use crate::response::Response;
use crate::state::Server;

const LISTEN_BACKLOG: u32 = 4096;
/// Limits the request line with the headers, and each buffer of a connection.
const MAX_BUFFER_SIZE: usize = 128 << 10;
/// A socket accepts more bytes once it has sent half of these. By default that takes megabytes, which a slow but
/// steady client does not read within `slow_client_timeout`.
const MAX_UNSENT_SIZE: u32 = 256 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options.
    socket.set_nodelay(true)?;
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_SIZE)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn accept_connections(server: Arc<Server>, listener: TcpListener) {
    loop {
        let permit = server.connections.acquire_permit().await;
        match listener.accept().await {
            Ok((stream, _)) => {
                let registration = server.connections.register_connection(permit);
                let exchange = serve_socket(server.clone(), registration.state.clone(), stream).boxed();
                spawn_connection(server.clone(), registration, exchange);
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Runs `exchange` on the executor that suits its requests, until it ends or belongs on another one.
fn spawn_connection(
    server: Arc<Server>,
    registration: Registration,
    mut exchange: BoxFuture<'static, io::Result<()>>,
) {
    let executor_id = server.executors.select_connection_executor(&registration.state, registration.key);
    let task_server = server.clone();
    let task = async move {
        let state = &registration.state;
        let result = poll_fn(|context| {
            state.waker.register(context.waker());
            match exchange.poll_unpin(context) {
                Poll::Ready(result) => Poll::Ready(Some(result)),
                // Neither a TLS handshake nor incomplete first headers end by themselves.
                _ if state.is_closing.load(Relaxed) && !state.has_received_request.load(Relaxed) => {
                    Poll::Ready(Some(Ok(())))
                }
                _ if task_server.executors.select_connection_executor(state, registration.key)
                    != executor_id =>
                {
                    Poll::Ready(None)
                }
                Poll::Pending => Poll::Pending,
            }
        });
        match result.await {
            None => spawn_connection(task_server, registration, exchange),
            Some(Err(error)) => tracing::debug!(%error, "client connection failed"),
            Some(Ok(())) => {}
        }
    };
    server.executors.spawn_on_executor(executor_id, task.boxed());
}

async fn serve_socket(server: Arc<Server>, state: Arc<ConnectionState>, stream: TcpStream) -> io::Result<()> {
    let socket = MovableSocket::new(stream);
    let Some(handshake) = server.tls_acceptor.as_ref().map(|acceptor| acceptor.read().clone()) else {
        return serve_connection(&server, &state, socket).await;
    };
    // The box keeps the TLS state out of the task of a plain connection.
    Box::pin(async {
        let stream = server.executors.run_handshake(async move { handshake.accept_connection(socket).await });
        serve_connection(&server, &state, stream.await?).await
    })
    .await
}

async fn serve_connection(
    server: &Arc<Server>,
    state: &ConnectionState,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let stream = ClientStream::new(stream, server.get_limits().slow_client_timeout, state);
    // A connection that opens during the shutdown gets one refusal, and does not delay the exit.
    let shutdown_guard = server.shutdown.create_guard();
    let mut connection = pin!(
        http1::Builder::new()
            .header_read_timeout(None)
            .max_buf_size(MAX_BUFFER_SIZE)
            .half_close(true)
            .keep_alive(shutdown_guard.is_some() && !state.exceeds_limit)
            .serve_connection(TokioIo::new(stream), ClientService { server, state })
    );
    let mut was_closing = false;
    let result = poll_fn(|context| {
        // A request that has already arrived is read first, and answered.
        let poll = connection.as_mut().poll(context);
        if poll.is_pending() && state.is_closing.load(Relaxed) && !std::mem::replace(&mut was_closing, true) {
            connection.as_mut().graceful_shutdown();
            return connection.as_mut().poll(context);
        }
        poll
    });
    result.await.map_err(io::Error::other)
}

struct ClientService<'a> {
    server: &'a Arc<Server>,
    state: &'a ConnectionState,
}

impl<'a> Service<Request<Incoming>> for ClientService<'a> {
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'a, Result<Response, Infallible>>;

    fn call(&self, request: Request<Incoming>) -> Self::Future {
        Box::pin(handle_request(self.server, request.map(box_body), Origin::Client(self.state)).map(Ok))
    }
}
