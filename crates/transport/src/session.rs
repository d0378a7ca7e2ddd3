//! The task that keeps the frame connection of one peer open, reads it, and sends its heartbeats.
//!
//! Two nodes share one frame connection, so the TCP acknowledgement of a message travels with its reply. Either node
//! opens it, and a new connection replaces the current one. If both open one at once, the lower `NodeId` keeps its own.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::mpsc;

use crate::PeerHandler;
use crate::connector::{REJECTION_DELAY, RETRY_DELAY, connect_frame_stream};
use crate::frame::{Echo, FrameKind, MAX_HEARTBEAT_PAYLOAD_LENGTH, Message, Record};
use crate::link::Link;
use crate::liveness::Liveness;
use crate::multiplex::start_short_request;
use crate::reader::MessageReader;
use crate::shared::Shared;

/// A heartbeat may wait behind long frames. An echo after each this many bytes shows the sender their progress.
const PROGRESS_ECHO_LENGTH: usize = 16 << 10;

/// An authenticated frame connection.
pub(crate) struct FrameConnection {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub protocol_version: u16,
    /// Completes if reloaded credentials no longer trust the peer, or if `protocol_version` is retired.
    pub revocation: BoxFuture<'static, io::Error>,
}

struct Session {
    reader: MessageReader,
    write_half: Arc<OwnedWriteHalf>,
    revocation: BoxFuture<'static, io::Error>,
    /// False only for a connection of this node that the peer has not yet accepted.
    is_confirmed: bool,
    /// Stays open until the confirmation, so that the peer is never without a connection.
    predecessor: Option<Arc<OwnedWriteHalf>>,
    /// Whether the credentials were reloaded after the handshake.
    is_outdated: bool,
    last_echo_time: Instant,
    unechoed_length: usize,
}

struct LinkTask<'a> {
    shared: &'a Arc<Shared>,
    link: &'a Arc<Link>,
    handler: &'a dyn PeerHandler,
}

/// Runs until the task is aborted.
///
/// A silent connection stays open while a new one is attempted beside it, and the first to respond is kept: the old
/// one after a pause of the peer, the new one after a partition, when TCP retransmits too rarely.
pub(crate) async fn run_link(
    shared: Arc<Shared>,
    link: Arc<Link>,
    handler: Arc<dyn PeerHandler>,
    mut accepted_connections: mpsc::Receiver<FrameConnection>,
) {
    let task = LinkTask { shared: &shared, link: &link, handler: &*handler };
    let has_precedence = shared.node < link.node;
    let mut contexts = shared.tls.subscribe();
    let (mut session, mut attempt, mut reconnect_delay) = (None::<Session>, None, Duration::ZERO);
    loop {
        if !link.is_silent() && session.as_ref().is_some_and(|session| !session.is_outdated) {
            attempt = None;
        } else if attempt.is_none() {
            attempt =
                Some(connect_frame_stream(&shared, &link, std::mem::take(&mut reconnect_delay)).boxed());
        }
        let transfer = OptionFuture::from(session.as_mut().map(|session| task.transfer_data(session)));
        tokio::select! {
            biased;
            Some(result) = transfer => if let Err(error) = result {
                task.handle_disconnection(&error);
                // In TLS 1.3 the client completes its handshake before the server has verified its certificate.
                reconnect_delay = match session.take().is_some_and(|session| session.is_confirmed) {
                    true if has_precedence => Duration::ZERO,
                    true => RETRY_DELAY,
                    false => REJECTION_DELAY,
                };
            },
            Some(connection) = accepted_connections.recv() => {
                let is_concurrent = !link.is_silent() && session.as_ref().is_some_and(|session| !session.is_confirmed);
                if !(is_concurrent && has_precedence) {
                    session = Some(task.start_session(connection, session.take(), true));
                }
            }
            Some(connection) = OptionFuture::from(attempt.as_mut()) => {
                attempt = None;
                session = Some(task.start_session(connection, session.take(), false));
            }
            () = link.heartbeat_signal.notified() => if session.is_some() {
                task.send_heartbeat();
            },
            Ok(()) = contexts.changed() => {
                attempt = None;
                link.pool.remove_connections();
                session.iter_mut().for_each(|session| session.is_outdated = true);
            }
        }
    }
}

impl LinkTask<'_> {
    fn start_session(
        &self,
        connection: FrameConnection,
        previous: Option<Session>,
        is_inbound: bool,
    ) -> Session {
        let (read_half, write_half) = connection.socket.into_split();
        let (write_half, tls) = (Arc::new(write_half), Arc::new(Mutex::new(connection.tls)));
        self.link.protocol_version.store(connection.protocol_version, Relaxed);
        self.link.outbox.set_connection(write_half.clone(), tls.clone(), self.build_heartbeat());
        self.link.update_liveness(Liveness::handle_connection);
        self.link.pending_requests.abandon_requests();
        self.link.outbox.flush();
        if is_inbound {
            self.log_connection();
        }
        Session {
            reader: MessageReader::new(read_half, tls),
            write_half,
            revocation: connection.revocation,
            is_confirmed: is_inbound,
            predecessor: previous.filter(|_| !is_inbound).map(|session| session.write_half),
            is_outdated: false,
            last_echo_time: Instant::now(),
            unechoed_length: 0,
        }
    }

    fn log_connection(&self) {
        let protocol_version = self.link.protocol_version.load(Relaxed);
        tracing::info!(peer = self.link.peer.name, protocol_version, "peer connected");
    }

    fn handle_disconnection(&self, error: &io::Error) {
        tracing::info!(peer = self.link.peer.name, %error, "peer disconnected");
        self.link.update_liveness(Liveness::handle_disconnection);
        self.link.outbox.drop_connection();
        self.link.pending_requests.abandon_requests();
    }

    /// Reads and writes until an error, or until a silent peer responds. It is cancellation safe.
    async fn transfer_data(&self, session: &mut Session) -> io::Result<()> {
        let (write_half, mut messages) = (session.write_half.clone(), Vec::new());
        loop {
            let length = tokio::select! {
                biased;
                Err(error) = self.link.outbox.run_writer(&write_half) => return Err(error),
                error = &mut session.revocation => return Err(error),
                result = session.reader.read_messages(&mut messages) => result?,
            };
            // A peer that has resumed must get the replies to these messages.
            let was_silent = self.link.record_read();
            if !std::mem::replace(&mut session.is_confirmed, true) {
                session.predecessor = None;
                self.log_connection();
            }
            let timestamp = self.deliver_messages(&mut messages);
            session.unechoed_length += length;
            if timestamp.is_some()
                || (session.unechoed_length >= PROGRESS_ECHO_LENGTH
                    && session.last_echo_time.elapsed() >= self.shared.heartbeat_interval)
            {
                self.link.outbox.push_echo(Echo { timestamp, is_listed: true });
                self.link.outbox.flush();
                (session.last_echo_time, session.unechoed_length) = (Instant::now(), 0);
            }
            self.shared.pacer.flush();
            if was_silent {
                return Ok(());
            }
        }
    }

    /// Empties `messages`, and returns the timestamp of the last heartbeat among them.
    fn deliver_messages(&self, messages: &mut Vec<Message>) -> Option<u64> {
        let (mut last_timestamp, mut frame_count, mut frame_bytes) = (None, 0, 0);
        for message in messages.drain(..) {
            match message {
                Message::Frame(kind, frame) => {
                    frame_count += 1;
                    frame_bytes += frame.get_length();
                    match kind {
                        FrameKind::Protocol => {
                            self.handler.handle_frame(self.link.node, frame.header, frame.attachment)
                        }
                        FrameKind::Request => {
                            _ = start_short_request(self.shared, self.link, self.handler, frame)
                        }
                        FrameKind::Response => _ = self.link.pending_requests.handle_response(frame),
                    }
                }
                Message::Heartbeat { timestamp, payload } => {
                    last_timestamp = Some(timestamp);
                    self.handler.handle_heartbeat(self.link.node, payload);
                }
                Message::Echo(echo) => {
                    let now = self.shared.start_time.elapsed();
                    if let Some(delay) = self.link.update_liveness(|liveness| liveness.handle_echo(echo, now))
                    {
                        self.shared.pacer.record_queueing_delay(delay, self.shared.links.read().len());
                    }
                }
            }
        }
        self.shared.counters.received.add_frames(frame_count, frame_bytes);
        last_timestamp
    }

    fn send_heartbeat(&self) {
        self.link.outbox.push_heartbeat(self.build_heartbeat());
        self.link.outbox.flush();
    }

    fn build_heartbeat(&self) -> Record {
        let mut payload = self.handler.build_heartbeat(self.link.node);
        if payload.len() > MAX_HEARTBEAT_PAYLOAD_LENGTH {
            tracing::error!(
                length = payload.len(),
                MAX_HEARTBEAT_PAYLOAD_LENGTH,
                "heartbeat payload is too long"
            );
            payload.clear();
        }
        let timestamp = self.shared.start_time.elapsed().as_nanos() as u64;
        Record::from_heartbeat(timestamp, payload)
    }
}
