//! Limits the rate at which all seat copies of a node receive or send data.

use std::io::{self, BufRead, Read, Write};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_storage::sleep_thread;
use tokio::time::Instant;

/// A shorter delay is postponed, so that each sleep is longer than the timer's resolution.
const MAX_BURST: Duration = Duration::from_millis(5);
/// Bounds the interval between two writes of one among many streams.
const MAX_WRITE_BYTES: usize = 256 << 10;

pub(crate) struct Throttle {
    bytes_per_second: u64,
    /// The time at which `bytes_per_second` permits all bytes so far.
    next_allowed_at: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, next_allowed_at: Mutex::new(Instant::now()) }
    }

    /// Blocks until the rate permits `byte_count` more bytes.
    pub fn consume_bytes(&self, byte_count: usize) {
        if let Some(delay) = self.reserve_bytes(byte_count) {
            sleep_thread(delay);
        }
    }

    pub fn limit_writer(&self, writer: impl Write) -> impl Write {
        ThrottledWriter { throttle: self, writer }
    }

    /// Returns the delay after which the rate permits `byte_count` more bytes.
    pub fn reserve_bytes(&self, byte_count: usize) -> Option<Duration> {
        let cost = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        let (mut next_allowed_at, now) = (self.next_allowed_at.lock(), Instant::now());
        *next_allowed_at = now.max(*next_allowed_at) + cost;
        let delay = *next_allowed_at - now;
        (delay > MAX_BURST).then_some(delay)
    }
}

struct ThrottledWriter<'a, W> {
    throttle: &'a Throttle,
    writer: W,
}

impl<W: Write> Write for ThrottledWriter<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(MAX_WRITE_BYTES)];
        self.throttle.consume_bytes(chunk.len());
        self.writer.write_all(chunk).map(|()| chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Passes the length of each new buffer of `reader` to `record_bytes`.
pub(crate) struct MeteredReader<R, F> {
    reader: R,
    record_bytes: F,
    /// The bytes of the current buffer that are recorded and not yet consumed.
    recorded_count: usize,
}

impl<R, F> MeteredReader<R, F> {
    pub fn new(reader: R, record_bytes: F) -> Self {
        Self { reader, record_bytes, recorded_count: 0 }
    }
}

impl<R: BufRead, F: Fn(usize) -> io::Result<()>> BufRead for MeteredReader<R, F> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let buffer = self.reader.fill_buf()?;
        if buffer.len() > self.recorded_count {
            (self.record_bytes)(buffer.len() - self.recorded_count)?;
            self.recorded_count = buffer.len();
        }
        Ok(buffer)
    }

    fn consume(&mut self, length: usize) {
        self.recorded_count -= length;
        self.reader.consume(length);
    }
}

impl<R: BufRead, F: Fn(usize) -> io::Result<()>> Read for MeteredReader<R, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}
