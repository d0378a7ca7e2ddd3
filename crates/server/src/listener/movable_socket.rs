//! A socket that follows its connection from one runtime to another.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use arrayvec::ArrayVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::connection::executors::{ExecutorId, get_executor_id};

/// Up to this size, a copy and `send` cost less than `writev`.
const MAX_JOINED_SIZE: usize = 1024;

pub(super) struct MovableSocket {
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    /// The executor whose runtime `stream` is registered with.
    executor_id: ExecutorId,
}

impl MovableSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), executor_id: get_executor_id() }
    }

    /// Returns the stream, registered with the current runtime.
    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.executor_id != get_executor_id() {
            self.executor_id = get_executor_id();
            self.stream =
                self.stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = self.get_stream()?.poll_read(context, buffer);
        if poll.is_ready() { refquorum_types::trace::record_step("read"); }
        poll
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        refquorum_types::trace::record_step("write");
        self.get_stream()?.poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        refquorum_types::trace::record_step("write");
        let mut joined = ArrayVec::<u8, MAX_JOINED_SIZE>::new();
        match slices.iter().all(|slice| joined.try_extend_from_slice(slice).is_ok()) {
            true => self.get_stream()?.poll_write(context, &joined),
            false => self.get_stream()?.poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
