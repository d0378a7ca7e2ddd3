//! Lets the receiver of a streamed peer body tell a slow producer from a lost connection.
//!
//! Each chunk follows its length in four bytes. While the producer is silent, the sender adds empty chunks.

use std::io::{self, BufRead, Read};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use refquorum_transport::Body;
use refquorum_transport::body::{BodyError, BodyReader, box_body};
use tokio::time::timeout;

pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// A transfer fails if it receives nothing, not even a keepalive, for this time.
pub(crate) const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Maps each result of waiting at most `duration` for the next data of `body`. `None` is a timeout.
fn map_chunks<const N: usize>(
    body: Body,
    duration: Duration,
    map_chunk: fn(Option<Bytes>) -> Result<[Bytes; N], BodyError>,
) -> Body {
    let chunks = stream::try_unfold(body.into_data_stream(), move |mut chunks| async move {
        let chunk = match timeout(duration, chunks.next()).await {
            Ok(None) => return Ok::<_, BodyError>(None),
            Ok(chunk) => chunk.transpose()?,
            Err(_) => None,
        };
        Ok(Some((
            stream::iter(map_chunk(chunk)?.map(|chunk| Ok::<_, BodyError>(Frame::data(chunk)))),
            chunks,
        )))
    });
    box_body(StreamBody::new(chunks.try_flatten()))
}

pub(super) fn add_keepalives(body: Body) -> Body {
    map_chunks(body, KEEPALIVE_INTERVAL, |chunk| {
        let chunk = chunk.unwrap_or_default();
        Ok([Bytes::copy_from_slice(&u32::try_from(chunk.len())?.to_le_bytes()), chunk])
    })
}

/// Reads the result of [`add_keepalives`] from a blocking thread.
pub(super) struct KeepaliveReader(io::Take<BodyReader>);

impl KeepaliveReader {
    pub fn new(body: Body) -> Self {
        let body = map_chunks(body, TRANSFER_IDLE_TIMEOUT, |chunk| {
            Ok([chunk.ok_or_else(|| format!("the peer has sent nothing for {TRANSFER_IDLE_TIMEOUT:?}"))?])
        });
        Self(BodyReader::new(body).take(0))
    }
}

impl BufRead for KeepaliveReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.0.limit() == 0 && !self.0.get_mut().fill_buf()?.is_empty() {
            let mut length = [0; 4];
            self.0.get_mut().read_exact(&mut length)?;
            self.0.set_limit(u32::from_le_bytes(length).into());
        }
        self.0.fill_buf()
    }

    fn consume(&mut self, length: usize) {
        self.0.consume(length);
    }
}

impl Read for KeepaliveReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.0.read(output)
    }
}

#[cfg(test)]
mod tests {
    use refquorum_transport::body::create_full_body;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delivers_the_data_of_a_producer_that_is_silent_for_longer_than_the_timeout() {
        let slow_chunks = stream::iter(["first", "second"]).then(|text| async move {
            tokio::time::sleep(2 * TRANSFER_IDLE_TIMEOUT).await;
            Ok::<_, BodyError>(Frame::data(Bytes::from(text)))
        });
        let (mut body, mut encoded) = (add_keepalives(box_body(StreamBody::new(slow_chunks))), Vec::new());
        while let Some(frame) = timeout(TRANSFER_IDLE_TIMEOUT, body.frame()).await.unwrap() {
            encoded.extend(frame.unwrap().into_data().unwrap());
        }
        let read_text = || io::read_to_string(KeepaliveReader::new(create_full_body(encoded))).unwrap();
        #[allow(clippy::disallowed_methods)]
        let actual = tokio::task::spawn_blocking(read_text).await.unwrap();
        assert_eq!(actual, "firstsecond");
    }
}
