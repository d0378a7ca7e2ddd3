//! The receiving side of a frame connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

use crate::frame::{Decoder, Message};
use crate::tls::{READ_BUFFER_LENGTH, SharedTls};

thread_local! {
    /// Ciphertext is consumed before a poll returns, so a thread needs one buffer for any number of peers.
    static CIPHERTEXT_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_LENGTH]);
}

pub(crate) struct MessageReader {
    socket: OwnedReadHalf,
    tls: SharedTls,
    decoder: Decoder,
    /// Until the first read, `tls` may hold plaintext that arrived with the handshake.
    is_started: bool,
    /// Set after a read that filled the buffer, so that one peer's backlog does not delay the others.
    should_yield: bool,
}

impl MessageReader {
    pub fn new(socket: OwnedReadHalf, tls: SharedTls) -> Self {
        Self { socket, tls, decoder: Decoder::default(), is_started: false, should_yield: false }
    }

    /// Waits for plaintext, appends the messages that it completes, and returns its length. It is cancellation safe.
    pub async fn read_messages(&mut self, messages: &mut Vec<Message>) -> io::Result<usize> {
        let mut length = 0;
        if !std::mem::replace(&mut self.is_started, true) {
            length = self.decode_messages(&[], messages)?;
        }
        while length == 0 {
            if std::mem::take(&mut self.should_yield) {
                tokio::task::yield_now().await;
            }
            length = poll_fn(|context| self.poll_messages(context, messages)).await?;
        }
        Ok(length)
    }

    fn poll_messages(
        &mut self,
        context: &mut Context<'_>,
        messages: &mut Vec<Message>,
    ) -> Poll<io::Result<usize>> {
        CIPHERTEXT_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            self.should_yield = buffer.remaining() == 0;
            Poll::Ready(match buffer.filled() {
                [] => Err(io::ErrorKind::UnexpectedEof.into()),
                ciphertext => self.decode_messages(ciphertext, messages),
            })
        })
    }

    /// Decrypts and decodes `ciphertext`, and returns the length of the plaintext.
    fn decode_messages(&mut self, mut ciphertext: &[u8], messages: &mut Vec<Message>) -> io::Result<usize> {
        let (mut tls, mut total_length) = (self.tls.lock(), 0);
        loop {
            let mut reader = tls.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(mut plaintext) => {
                    let length = plaintext.len();
                    while let Some(message) = self.decoder.decode_message(&mut plaintext)? {
                        messages.push(message);
                    }
                    reader.consume(length);
                    total_length += length;
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if ciphertext.is_empty() => return Ok(total_length),
                Err(_) => {
                    tls.read_tls(&mut ciphertext)?;
                    tls.process_new_packets().map_err(io::Error::other)?;
                }
            }
        }
    }
}
