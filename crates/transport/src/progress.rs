//! Counts the plaintext bytes that one end of an HTTP connection has read and written.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// Whether the last read found no bytes. It is false while the consumer applies backpressure.
    pub is_reading: bool,
}

impl Progress {
    /// Returns whether this end waits for bytes that `other` has written.
    pub fn is_waiting_for(&self, other: &Self) -> bool {
        self.is_reading && self.read_bytes < other.written_bytes
    }
}

/// The progress of a [`MeteredStream`], and the time at which it last read or wrote a byte.
pub(crate) struct ProgressMeter(Mutex<(Progress, Instant)>);

impl Default for ProgressMeter {
    fn default() -> Self {
        Self(Mutex::new((Progress::default(), Instant::now())))
    }
}

impl ProgressMeter {
    pub fn get_progress(&self) -> Progress {
        self.0.lock().0
    }

    pub fn get_transfer_time(&self) -> Instant {
        self.0.lock().1
    }

    fn record_read(&self, length: usize, is_pending: bool) {
        let (progress, transfer_time) = &mut *self.0.lock();
        progress.is_reading = is_pending;
        if length > 0 {
            (progress.read_bytes, *transfer_time) = (progress.read_bytes + length as u64, Instant::now());
        }
    }

    fn record_write(&self, length: usize) -> usize {
        let (progress, transfer_time) = &mut *self.0.lock();
        (progress.written_bytes, *transfer_time) = (progress.written_bytes + length as u64, Instant::now());
        length
    }
}

pub(crate) struct MeteredStream<S> {
    pub stream: S,
    pub meter: Arc<ProgressMeter>,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.meter.record_read(buffer.filled().len() - previous_length, result.is_pending());
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data).map_ok(|length| self.meter.record_write(length))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream)
            .poll_write_vectored(context, slices)
            .map_ok(|length| self.meter.record_write(length))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
