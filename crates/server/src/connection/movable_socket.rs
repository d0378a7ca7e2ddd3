//! A client's socket, which follows its connection from one event loop to another.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use arrayvec::ArrayVec;
use nix::libc;
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, sockopt_impl};
use refquorum_scheduler::{FlowGuard, hold_flow, poll_time_slice};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::ConnectionState;
use super::executors::get_loop_index;

/// Up to this size, a copy and `send` cost less than `writev`.
const MAX_JOINED_SIZE: usize = 1024;
/// A write of this size waits for the next time slice, if its task has used one.
const MIN_YIELDING_SIZE: usize = 16 << 10;
/// Bounds the time of one system call.
const MAX_WRITE_SIZE: usize = 256 << 10;

sockopt_impl!(TcpInfo, GetOnly, libc::SOL_TCP, libc::TCP_INFO, libc::tcp_info);

/// `TCP_ESTABLISHED` of Linux.
const ESTABLISHED_STATE: u8 = 1;

pub(super) struct SocketStatus {
    /// Whether neither side has shut the connection down.
    pub is_established: bool,
    pub time_since_receiving: Duration,
    pub time_since_sending: Duration,
}

impl ConnectionState {
    pub(super) fn read_socket_status(&self) -> io::Result<SocketStatus> {
        let socket = self.socket.lock().upgrade().ok_or(io::ErrorKind::NotConnected)?;
        let information = getsockopt((*socket).as_ref(), TcpInfo)?;
        Ok(SocketStatus {
            is_established: information.tcpi_state == ESTABLISHED_STATE,
            time_since_receiving: Duration::from_millis(information.tcpi_last_data_recv.into()),
            time_since_sending: Duration::from_millis(information.tcpi_last_data_sent.into()),
        })
    }
}

pub(super) struct MovableSocket {
    /// `None` after a failed registration. `state` has a weak reference to the second half.
    halves: Option<(OwnedReadHalf, Arc<OwnedWriteHalf>)>,
    /// The event loop with which the socket is registered.
    loop_index: Option<usize>,
    state: Arc<ConnectionState>,
    /// Keeps the rest of a response in the flow of its request.
    blocked_write: Option<FlowGuard>,
}

impl MovableSocket {
    pub fn new(stream: TcpStream, state: Arc<ConnectionState>) -> Self {
        let mut socket = Self { halves: None, loop_index: None, state, blocked_write: None };
        socket.set_stream(stream);
        socket
    }

    fn set_stream(&mut self, stream: TcpStream) {
        let (reader, writer) = stream.into_split();
        let writer = Arc::new(writer);
        *self.state.socket.lock() = Arc::downgrade(&writer);
        (self.halves, self.loop_index) = (Some((reader, writer)), get_loop_index());
    }

    /// Returns the socket, registered with the current event loop.
    fn get_socket(&mut self) -> io::Result<&mut OwnedReadHalf> {
        if self.loop_index != get_loop_index()
            && let Some((reader, writer)) = self.halves.take()
        {
            match Arc::try_unwrap(writer) {
                Ok(writer) => {
                    let stream = reader.reunite(writer).expect("the halves are of one stream");
                    self.set_stream(TcpStream::from_std(stream.into_std()?)?);
                }
                Err(writer) => self.halves = Some((reader, writer)),
            }
        }
        self.halves.as_mut().map(|(reader, _)| reader).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        size: usize,
        send_bytes: impl Fn(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        if size >= MIN_YIELDING_SIZE {
            ready!(poll_time_slice(context));
        }
        self.blocked_write = None;
        let stream: &TcpStream = (*self.get_socket()?).as_ref();
        while stream.poll_write_ready(context)?.is_ready() {
            match send_bytes(stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
        self.blocked_write = hold_flow();
        Poll::Pending
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(self.get_socket()?).poll_read(context, buffer)
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, data.len(), |stream| {
            stream.try_write(&data[..data.len().min(MAX_WRITE_SIZE)])
        })
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut joined = ArrayVec::<u8, MAX_JOINED_SIZE>::new();
        if slices.iter().all(|slice| joined.try_extend_from_slice(slice).is_ok()) {
            return self.poll_write(context, &joined);
        }
        let mut size = 0;
        let slice_count = slices.iter().take_while(|slice| {
            size += slice.len();
            size <= MAX_WRITE_SIZE
        });
        match slice_count.count() {
            count if slices[..count].iter().all(|slice| slice.is_empty()) => {
                self.poll_write(context, &slices[count])
            }
            count => self.poll_send(context, size, |stream| stream.try_write_vectored(&slices[..count])),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The drop of the write half, which follows, shuts the socket down.
    fn poll_shutdown(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
