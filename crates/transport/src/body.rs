//! The streaming body of peer requests and responses, and its constructors.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Empty, Full};
use hyper::body::Frame;
use tokio::sync::mpsc;

/// Bytes that a [`BodyWriter`] collects before it sends a chunk.
const CHUNK_LENGTH: usize = 64 * 1024;
/// Bytes that a channel body buffers before its writer waits.
const CHANNEL_SIZE: usize = 4 * CHUNK_LENGTH;

pub type BodyError = Box<dyn std::error::Error + Send + Sync>;
pub type Body = UnsyncBoxBody<Bytes, BodyError>;

pub fn create_empty_body() -> Body {
    box_body(Empty::new())
}

pub fn create_full_body(content: impl Into<Bytes>) -> Body {
    box_body(Full::new(content.into()))
}

/// Converts any body, such as that of a client request, to a [`Body`].
pub fn box_body<B>(body: B) -> Body
where
    B: hyper::body::Body<Data = Bytes> + Send + 'static,
    B::Error: Into<BodyError>,
{
    body.map_err(Into::into).boxed_unsync()
}

/// Returns a body that yields what is written to the writer, with backpressure.
///
/// The body fails unless [`BodyWriter::finish`] is called, so a truncated body is never taken as complete.
pub fn create_channel_body() -> (BodyWriter, Body) {
    create_chunked_channel_body(CHUNK_LENGTH)
}

/// Like [`create_channel_body`], with chunks of `chunk_length` bytes. Each chunk can cost a wakeup of both threads.
pub fn create_chunked_channel_body(chunk_length: usize) -> (BodyWriter, Body) {
    let (sender, receiver) = mpsc::channel(CHANNEL_SIZE.div_ceil(chunk_length));
    (
        BodyWriter { sender, buffer: Vec::new(), chunk_length },
        box_body(ChannelBody { receiver, is_finished: false }),
    )
}

/// The blocking side of [`create_channel_body`]. Its methods panic on a thread that runs asynchronous tasks.
///
/// They return `BrokenPipe` after the body is dropped.
pub struct BodyWriter {
    /// `None` marks the end of the body.
    sender: mpsc::Sender<Option<Bytes>>,
    buffer: Vec<u8>,
    chunk_length: usize,
}

impl BodyWriter {
    /// Sends the buffered bytes and ends the body.
    pub fn finish(mut self) -> io::Result<()> {
        io::Write::flush(&mut self)?;
        self.send_chunk(None)
    }

    fn send_chunk(&self, chunk: Option<Bytes>) -> io::Result<()> {
        let result = self.sender.blocking_send(chunk);
        result.map_err(|_| io::Error::new(io::ErrorKind::BrokenPipe, "the receiver of the body was dropped"))
    }
}

impl io::Write for BodyWriter {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == self.chunk_length {
            self.flush()?;
            self.buffer.reserve_exact(self.chunk_length);
        }
        let length = data.len().min(self.chunk_length - self.buffer.len());
        self.buffer.extend_from_slice(&data[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let chunk = std::mem::take(&mut self.buffer);
        self.send_chunk(Some(chunk.into()))
    }
}

struct ChannelBody {
    receiver: mpsc::Receiver<Option<Bytes>>,
    is_finished: bool,
}

impl hyper::body::Body for ChannelBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        if self.is_finished {
            return Poll::Ready(None);
        }
        let message = ready!(self.receiver.poll_recv(context));
        self.is_finished = matches!(message, Some(None));
        Poll::Ready(match message {
            Some(chunk) => chunk.map(|chunk| Ok(Frame::data(chunk))),
            None => Some(Err("the body writer was dropped before it finished".into())),
        })
    }
}

/// Reads a body from a blocking thread. It panics on a thread that runs asynchronous tasks.
pub struct BodyReader {
    body: Body,
    chunk: Bytes,
    runtime: tokio::runtime::Handle,
}

impl BodyReader {
    /// Must be called in the context of a tokio runtime, which includes `spawn_blocking`.
    pub fn new(body: Body) -> Self {
        Self { body, chunk: Bytes::new(), runtime: tokio::runtime::Handle::current() }
    }
}

impl io::BufRead for BodyReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.chunk.is_empty() {
            let Some(frame) = self.runtime.block_on(self.body.frame()) else { break };
            self.chunk = frame.map_err(io::Error::other)?.into_data().unwrap_or_default();
        }
        Ok(&self.chunk)
    }

    fn consume(&mut self, length: usize) {
        bytes::Buf::advance(&mut self.chunk, length);
    }
}

impl io::Read for BodyReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = io::BufRead::fill_buf(self)?.read(output)?;
        io::BufRead::consume(self, length);
        Ok(length)
    }
}
