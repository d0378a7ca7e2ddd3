//! Reads request bodies: decompression, the slow-client timeout, and buffering within the memory budget.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use flate2::write::GzDecoder;
use http::header::{CONTENT_ENCODING, EXPECT};
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use refquorum_config::Limits;
use refquorum_git::upload_pack::WantMeter;
use refquorum_git::{MemoryBudget, Reservation, ShortagePolicy};
use refquorum_transport::Body;

use crate::error::{Error, Result};

/// A decompression step ends once it has this much output, so that other tasks can run.
const DECODED_CHUNK_SIZE: usize = 32 << 10;
/// A body up to this size that arrives in one piece stays in the buffer of its connection.
const MAX_UNBUDGETED_SIZE: u64 = 4096;
/// A body is in memory together with its parsed form.
const MEMORY_PER_BODY_BYTE: usize = 4;

pub(crate) struct RequestBody {
    body: Body,
    timeout: Duration,
    /// The start and the total time limit of the body, until a pack begins.
    command_limit: Option<(Instant, Duration)>,
    decoder: Option<Box<Decoder>>,
    /// The client sends the body only after the first read, which answers `Expect: 100-continue`.
    awaits_continue: bool,
    is_finished: bool,
    has_failed: bool,
    /// The decompressed body of a write that accepts an idempotency key, once it has been read.
    pub content: Option<Bytes>,
}

struct Decoder {
    writer: GzDecoder<Vec<u8>>,
    input: Bytes,
}

impl RequestBody {
    pub fn new(body: Body, headers: &HeaderMap, limits: &Limits) -> Self {
        let is_finished = body.is_end_stream();
        let awaits_continue = !is_finished && headers.contains_key(EXPECT);
        Self {
            body,
            timeout: limits.slow_client_timeout,
            command_limit: (!is_finished).then(|| (Instant::now(), limits.command_timeout)),
            decoder: None,
            awaits_continue,
            is_finished,
            has_failed: false,
            content: None,
        }
    }

    /// Applies the `Content-Encoding` header. Call it before the first read.
    pub fn select_encoding(&mut self, headers: &HeaderMap) -> Result<()> {
        let Some(encoding) = headers.get(CONTENT_ENCODING).filter(|_| !self.is_finished) else {
            return Ok(());
        };
        match &encoding.as_bytes().to_ascii_lowercase()[..] {
            b"identity" => {}
            b"gzip" | b"x-gzip" => {
                self.decoder =
                    Some(Box::new(Decoder { writer: GzDecoder::new(Vec::new()), input: Bytes::new() }));
            }
            _ => {
                let message = format!("unsupported Content-Encoding {encoding:?}, expected gzip");
                return Err(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_encoding", message));
            }
        }
        Ok(())
    }

    /// Lifts `command_timeout`, because a pack may take any time.
    pub fn end_command_section(&mut self) {
        self.command_limit = None;
    }

    /// Returns whether it is known that [`Self::read_chunk`] would return `None`.
    pub fn is_finished(&self) -> bool {
        self.is_finished && self.decoder.is_none()
    }

    async fn read_encoded_chunk(&mut self) -> Result<Option<Bytes>> {
        if self.is_finished {
            return Ok(None);
        }
        self.awaits_continue = false;
        let remaining_time =
            self.command_limit.map_or(Duration::MAX, |(start, limit)| limit.saturating_sub(start.elapsed()));
        let frame = tokio::time::timeout(self.timeout.min(remaining_time), self.body.frame()).await;
        self.has_failed = matches!(frame, Err(_) | Ok(Some(Err(_))));
        let frame = frame.map_err(|_| {
            let message = match self.command_limit.filter(|_| remaining_time < self.timeout) {
                Some((_, limit)) => format!("the request did not arrive within command_timeout={limit:?}"),
                None => format!("the client sent nothing for slow_client_timeout={:?}", self.timeout),
            };
            Error::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        })?;
        let frame = frame
            .transpose()
            .map_err(|error| Error::from_malformed(format_args!("cannot read the request body: {error}")))?;
        self.is_finished = frame.is_none() || self.body.is_end_stream();
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }

    /// Returns the next decompressed bytes, which may be empty, or `None` at the end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let Some(mut decoder) = self.decoder.take() else { return self.read_encoded_chunk().await };
        let reject_stream = |error| Error::from_malformed(format_args!("invalid gzip body: {error}"));
        if decoder.input.is_empty() {
            match self.read_encoded_chunk().await? {
                Some(chunk) => decoder.input = chunk,
                None => return Ok(Some(decoder.writer.finish().map_err(reject_stream)?.into())),
            }
        } else {
            tokio::task::yield_now().await;
        }
        while !decoder.input.is_empty() && decoder.writer.get_ref().len() < DECODED_CHUNK_SIZE {
            match decoder.writer.write(&decoder.input).map_err(reject_stream)? {
                0 => return Err(Error::from_malformed("invalid gzip body: data follows the trailer")),
                length => decoder.input.advance(length),
            }
        }
        let output = std::mem::take(decoder.writer.get_mut());
        self.decoder = Some(decoder);
        Ok(Some(output.into()))
    }

    /// Reads the whole body, which may have at most `max_size` bytes after decompression, beside `want` lines of
    /// `max_want_size` bytes. If that is 0, the body is JSON, and is also charged for its parser.
    pub async fn read_to_end(
        &mut self,
        budget: &Arc<MemoryBudget>,
        max_size: u64,
        max_want_size: u64,
    ) -> Result<Bytes> {
        if self.is_finished() {
            return Ok(Bytes::new());
        }
        let check_size = |size| match size > max_size {
            true => Err(Error::from_size_limit("max_request_size", max_size)),
            false => Ok(()),
        };
        check_size(self.body.size_hint().lower().saturating_sub(max_want_size))?;
        let (mut buffer, mut want_meter) = (None::<Buffer>, WantMeter::default());
        let mut parsed_size = 0;
        while let Some(chunk) = self.read_chunk().await? {
            if buffer.is_none()
                && self.is_finished()
                && chunk.len() as u64 <= max_size.min(MAX_UNBUDGETED_SIZE)
            {
                return Ok(chunk);
            }
            let buffer = buffer.get_or_insert_with(|| Buffer::new(budget));
            check_size(((buffer.as_ref().len() + chunk.len()) as u64).saturating_sub(max_want_size))?;
            buffer.append_bytes(&chunk)?;
            if max_want_size > 0 {
                check_size(buffer.as_ref().len() as u64 - want_meter.measure_wants(buffer.as_ref()))?;
            } else {
                parsed_size += estimate_parsed_size(&chunk);
            }
        }
        if let Some(Buffer { bytes, reservation }) = &buffer {
            reservation.charge_transfer_bytes(
                parsed_size.saturating_sub((MEMORY_PER_BODY_BYTE - 1) * bytes.len()),
            )?;
        }
        Ok(buffer.map(Bytes::from_owner).unwrap_or_default())
    }

    /// Discards the rest for at most `duration`, and returns whether the body ended. A client that is still
    /// sending when the connection closes sees a reset instead of the response.
    pub async fn discard_rest(&mut self, duration: Duration) -> bool {
        if !self.is_finished && !self.awaits_continue && !self.has_failed {
            let discard = async { while let Ok(Some(_)) = self.read_encoded_chunk().await {} };
            self.has_failed |= tokio::time::timeout(duration, discard).await.is_err();
        }
        self.is_finished
    }
}

/// Returns an upper estimate of the memory that the parser takes for a part of a JSON body.
fn estimate_parsed_size(json: &[u8]) -> usize {
    let estimate_size = |pair: &[u8]| match pair {
        [b'\\', b'"'] => 1,
        // Each string has two, and is an element of a vector that grows by doubling.
        [_, b'"'] => size_of::<String>(),
        // The parser's error quotes a whole string, with an escape of 6 or more bytes for each unprintable character.
        [_, 0x7f] => 10,
        [_, 0x80..=0xff] => 6,
        _ => 1,
    };
    // The first byte has no predecessor in this part.
    json.windows(2).map(estimate_size).sum::<usize>() + size_of::<String>()
}

/// Received bytes, counted against a budget until they are dropped.
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    reservation: Reservation,
}

impl Buffer {
    pub fn new(budget: &Arc<MemoryBudget>) -> Self {
        Self { bytes: Vec::new(), reservation: budget.create_reservation(ShortagePolicy::Fail) }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.reservation.charge_transfer_bytes(MEMORY_PER_BODY_BYTE * bytes.len())?;
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// Removes and returns the bytes from `offset` on.
    pub fn split_off(&mut self, budget: &Arc<MemoryBudget>, offset: usize) -> Result<Vec<u8>> {
        let mut bytes = std::mem::replace(self, Self::new(budget)).bytes;
        let tail = bytes.split_off(offset);
        self.append_bytes(&bytes).map(|()| tail)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use flate2::Compression;
    use flate2::write::GzEncoder;
    use http_body_util::StreamBody;
    use hyper::body::Frame;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use refquorum_transport::body::box_body;

    use super::*;

    const MAX_SIZE: usize = 200_000;

    fn compress_bytes(content: &[u8]) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(content).unwrap();
        encoder.finish().unwrap()
    }

    async fn decode_body(
        encoded: &[u8],
        chunk_size: usize,
        budget: &Arc<MemoryBudget>,
    ) -> Result<Bytes, u16> {
        let create_frame = |chunk: &[u8]| Ok::<_, Infallible>(Frame::data(Bytes::copy_from_slice(chunk)));
        let frames: Vec<_> = encoded.chunks(chunk_size).map(create_frame).collect();
        let headers = HeaderMap::from_iter([(CONTENT_ENCODING, "gzip".parse().unwrap())]);
        let body = box_body(StreamBody::new(futures_util::stream::iter(frames)));
        let mut body = RequestBody::new(body, &headers, &Limits::default());
        body.select_encoding(&headers).unwrap();
        let result = body.read_to_end(budget, MAX_SIZE as u64, 0).await;
        result.map_err(|error| error.classify_error().0.as_u16())
    }

    #[tokio::test]
    async fn limits_the_decompressed_size() {
        let content = vec![b'a'; MAX_SIZE];
        let encoded = compress_bytes(&content);
        for chunk_size in [1, 7, usize::MAX] {
            assert_eq!(
                decode_body(&encoded, chunk_size, &MemoryBudget::new(u64::MAX)).await.unwrap(),
                content
            );
        }
        assert_eq!(
            decode_body(&compress_bytes(&[b'a'; MAX_SIZE + 1]), 100, &MemoryBudget::new(u64::MAX)).await,
            Err(413)
        );
        let budget = MemoryBudget::new(4 << 20);
        let _other_response = budget.reserve_response(vec![0; 3 << 20].into()).unwrap();
        assert_eq!(decode_body(&encoded, 100, &budget).await, Err(503));
    }

    #[tokio::test]
    async fn never_returns_damaged_content() {
        let mut rng = StdRng::seed_from_u64(1);
        let content: Vec<u8> = (0..2000).map(|_| rng.random_range(b'a'..b'e')).collect();
        let encoded = compress_bytes(&content);
        for step in 0..3000 {
            let (mut mutant, index) = (encoded.clone(), rng.random_range(0..encoded.len()));
            match step % 3 {
                0 => mutant.truncate(index),
                1 => mutant[index] ^= 1 << rng.random_range(0..8),
                _ => mutant.push(rng.random()),
            }
            // A flipped bit can be in a header field that no checksum covers.
            match decode_body(&mutant, rng.random_range(1..200), &MemoryBudget::new(u64::MAX)).await {
                Ok(actual) => assert!(step % 3 == 1 && actual == content, "step={step}"),
                Err(status) => assert_eq!(status, 400, "step={step}"),
            }
        }
    }
}
