//! A client's connection, with a timeout on writes, a signal after each flush, and an error if it ends during a long poll.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

use crate::connection::ConnectionState;

pub(super) struct ClientStream<'a, S> {
    stream: S,
    write_timeout: Duration,
    /// Runs while the stream accepts no byte.
    write_timer: Option<Pin<Box<Sleep>>>,
    /// The first byte of a request that has arrived during a long poll.
    early_byte: Option<u8>,
    state: &'a ConnectionState,
}

impl<'a, S: Unpin> ClientStream<'a, S> {
    pub fn new(stream: S, write_timeout: Duration, state: &'a ConnectionState) -> Self {
        Self { stream, write_timeout, write_timer: None, early_byte: None, state }
    }

    fn poll_with_timeout<T>(
        &mut self,
        context: &mut Context<'_>,
        poll_stream: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(result) = poll_stream(Pin::new(&mut self.stream), context) {
            self.write_timer = None;
            return Poll::Ready(result);
        }
        let timer = self.write_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(self.write_timeout)));
        ready!(timer.as_mut().poll(context));
        let message = format!("the client received nothing for slow_client_timeout={:?}", self.write_timeout);
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)))
    }
}

impl<S: AsyncRead + Unpin> ClientStream<'_, S> {
    /// Fails if the client's output has ended, and otherwise wakes the task when it does.
    fn check_input(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let mut bytes = [0];
        let mut buffer = ReadBuf::new(&mut bytes);
        if self.early_byte.is_none() && Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_ready()
        {
            self.early_byte = Some(*buffer.filled().first().ok_or(io::ErrorKind::UnexpectedEof)?);
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ClientStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(byte) = self.early_byte.take_if(|_| buffer.remaining() > 0) {
            buffer.put_slice(&[byte]);
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for ClientStream<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.state.record_write();
        self.poll_with_timeout(context, |stream, context| stream.poll_write(context, data))
            .map_ok(|size| self.state.count_written_bytes(size))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.state.record_write();
        self.poll_with_timeout(context, |stream, context| stream.poll_write_vectored(context, slices))
            .map_ok(|size| self.state.count_written_bytes(size))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_with_timeout(context, S::poll_flush))?;
        self.state.flush_signal.notify_waiters();
        // While a handler runs, the connection does not read, but flushes whenever its task is polled.
        if self.state.is_long_poll.load(Relaxed) {
            self.check_input(context)?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_with_timeout(context, S::poll_shutdown)
    }
}
