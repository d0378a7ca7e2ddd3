//! Opens outbound connections, and decides when a failed frame connection is attempted again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;

use crate::link::Link;
use crate::ownership::RegisteredConnection;
use crate::session::FrameConnection;
use crate::shared::Shared;
use crate::tls::wait_for_revocation;
use crate::version::{add_version_check, explain_handshake_error, get_negotiated_version};
use crate::{ConnectionKind, Preamble};

/// Delay after a refused or reset attempt.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Delay after either side rejected the TLS handshake.
pub(crate) const REJECTION_DELAY: Duration = Duration::from_secs(1);
/// The handshake timeout doubles from the silence timeout up to this multiple of it.
pub(crate) const MAX_HANDSHAKE_TIMEOUT_FACTOR: u32 = 16;

/// An authenticated TLS stream.
pub(crate) struct Connection<S> {
    pub stream: S,
    pub protocol_version: u16,
    /// Completes if reloaded credentials no longer trust the peer, or if `protocol_version` is retired.
    pub revocation: BoxFuture<'static, io::Error>,
}

/// Connects to the first address of the peer that accepts within half the silence timeout.
///
/// The kernel would retransmit a lost SYN only after 1, 3 and 7 s, which is too late when a partition ends.
pub(crate) async fn connect_socket(shared: &Shared, link: &Link) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::other("the host has no address"));
    for address in lookup_host(&link.peer.address).await? {
        result = timeout(shared.silence_timeout / 2, TcpStream::connect(address))
            .await
            .map_err(Into::into)
            .flatten();
        if result.is_ok() {
            break;
        }
    }
    let socket = result?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Sends the preamble and performs the TLS handshake.
pub(crate) async fn perform_handshake<S: AsyncRead + AsyncWrite + Unpin>(
    shared: &Arc<Shared>,
    link: &Link,
    mut socket: S,
    kind: ConnectionKind,
) -> io::Result<Connection<TlsStream<S>>> {
    let server_name = ServerName::try_from(link.peer.name.clone())
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    let contexts = shared.tls.subscribe();
    let versions = shared.protocol_versions.borrow().clone();
    let connector = contexts.borrow().create_connector(&versions);
    socket.write_all(&Preamble { kind, source: shared.node }.encode_bytes()).await?;
    let stream = connector.connect(server_name, socket).await;
    let stream = stream.map_err(|error| explain_handshake_error(error, &versions))?;
    let protocol_version = get_negotiated_version(stream.get_ref().1)?;
    shared.counters.opened_connections.fetch_add(1, Relaxed);
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    let connection = matches!(kind, ConnectionKind::Http)
        .then(|| RegisteredConnection::new(shared, link.node, stream.get_ref().1));
    let revocation = wait_for_revocation(contexts, chain, connection.transpose()?);
    let revocation = add_version_check(revocation, &shared.protocol_versions, protocol_version);
    Ok(Connection { stream, protocol_version, revocation })
}

/// Attempts a frame connection, first after `delay`, until one succeeds.
///
/// The kernel of a paused peer accepts the socket and leaves the handshake unanswered. That attempt stays open for
/// a growing timeout, so few sockets accumulate in the peer's backlog and the last one completes when it resumes.
pub(crate) async fn connect_frame_stream(
    shared: &Arc<Shared>,
    link: &Link,
    mut delay: Duration,
) -> FrameConnection {
    let mut timeout_factor = 1;
    loop {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let attempt = async {
            let socket = connect_socket(shared, link).await?;
            let handshake = perform_handshake(shared, link, socket, ConnectionKind::Frames);
            let result = timeout(shared.silence_timeout * timeout_factor, handshake).await;
            timeout_factor =
                if result.is_err() { MAX_HANDSHAKE_TIMEOUT_FACTOR.min(2 * timeout_factor) } else { 1 };
            result?
        };
        let result: io::Result<Connection<_>> = attempt.await;
        delay = match result {
            Ok(Connection { stream, protocol_version, revocation }) => {
                let (socket, tls) = stream.into_inner();
                return FrameConnection { socket, tls: tls.into(), protocol_version, revocation };
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => Duration::ZERO,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(peer = link.peer.name, address = link.peer.address, %error, "peer handshake failed");
                REJECTION_DELAY
            }
            Err(error) => {
                tracing::trace!(peer = link.peer.name, address = link.peer.address, %error, "cannot connect to peer");
                RETRY_DELAY
            }
        };
    }
}
