//! One direction of a proxied connection: a bounded queue of bytes with delivery deadlines.

use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use super::socket::read_with_age;

/// The time that the proxy itself adds to a delayed message: a timer wake-up and a write.
const HOP_COST: Duration = Duration::from_micros(50);
/// Chunks that are due within this period are delivered together, which saves timer wake-ups under load.
const EARLY_DELIVERY_PERIOD: Duration = Duration::from_micros(20);
/// The queue holds this many bytes per second of delay, which bounds the throughput of a connection.
const MAX_BYTES_PER_SECOND: f64 = 400e6;
const MIN_CAPACITY: usize = 256 * 1024;
const MAX_CAPACITY: usize = 64 * 1024 * 1024;

/// Bytes that arrived together. A length of 0 is the end of the stream.
struct Chunk {
    deadline: Instant,
    length: usize,
}

pub(super) struct Pipe {
    delay: Duration,
    capacity: usize,
    bytes: VecDeque<u8>,
    /// The chunks that are not yet due. They cover `bytes[due_length..]`.
    chunks: VecDeque<Chunk>,
    due_length: usize,
    is_readable: bool,
    /// Whether the source has closed, so that a short read may be followed by the end of the stream.
    is_source_closing: bool,
    is_writable: bool,
    has_read_end: bool,
    is_finished: bool,
}

impl Pipe {
    pub fn new(one_way_delay: Duration) -> Self {
        Self {
            delay: one_way_delay.saturating_sub(HOP_COST),
            capacity: ((one_way_delay.as_secs_f64() * MAX_BYTES_PER_SECOND) as usize)
                .clamp(MIN_CAPACITY, MAX_CAPACITY),
            bytes: VecDeque::new(),
            chunks: VecDeque::new(),
            due_length: 0,
            is_readable: false,
            is_source_closing: false,
            is_writable: false,
            has_read_end: false,
            is_finished: false,
        }
    }

    /// Queues `bytes`, or the end of the stream if `bytes` is empty.
    pub fn push_chunk(&mut self, bytes: &[u8], send_time: Instant) {
        self.bytes.extend(bytes);
        self.chunks.push_back(Chunk { deadline: send_time + self.delay, length: bytes.len() });
        self.has_read_end |= bytes.is_empty();
    }

    pub fn mark_readable(&mut self, is_source_closing: bool) {
        self.is_readable = true;
        self.is_source_closing |= is_source_closing;
    }

    pub fn mark_writable(&mut self) {
        self.is_writable = true;
    }

    pub fn has_read_end(&self) -> bool {
        self.has_read_end
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn can_read(&self) -> bool {
        let used_size = self.bytes.len() + self.chunks.len() * size_of::<Chunk>();
        self.is_readable && !self.has_read_end && !self.is_finished && used_size < self.capacity
    }

    /// Returns the deadline of the next chunk, unless delivery is waiting for the destination.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.chunks.front().filter(|_| self.due_length == 0).map(|chunk| chunk.deadline)
    }

    /// Reads at most once, so that one connection cannot occupy its worker. An error ends the stream.
    pub fn read_chunk(&mut self, source: &TcpStream, buffer: &mut [u8]) {
        if !self.can_read() {
            return;
        }
        match read_with_age(source, buffer) {
            Ok((length, age)) => {
                self.is_readable = length == buffer.len() || self.is_source_closing;
                self.push_chunk(&buffer[..length], Instant::now() - age.min(self.delay));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
            Err(_) => self.push_chunk(&[], Instant::now()),
        }
    }

    /// Marks the bytes whose deadline has passed as due, and returns whether any byte is due.
    pub fn release_chunks(&mut self, now: Instant) -> bool {
        let is_due = |chunk: &mut Chunk| chunk.length > 0 && chunk.deadline <= now + EARLY_DELIVERY_PERIOD;
        while let Some(chunk) = self.chunks.pop_front_if(is_due) {
            self.due_length += chunk.length;
        }
        self.due_length > 0
    }

    /// Writes the bytes that are due, and then the end of the stream if that is due.
    pub fn deliver_chunks(&mut self, mut destination: &TcpStream, now: Instant) {
        self.release_chunks(now);
        while self.due_length > 0 && self.is_writable {
            let (front, back) = self.bytes.as_slices();
            let front = &front[..front.len().min(self.due_length)];
            let back = &back[..self.due_length - front.len()];
            match destination.write_vectored(&[IoSlice::new(front), IoSlice::new(back)]) {
                Ok(length) => {
                    self.bytes.drain(..length);
                    self.due_length -= length;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(_) => return self.finish_stream(),
            }
        }
        if self.bytes.is_empty() {
            self.bytes.shrink_to(MIN_CAPACITY);
            if self.get_deadline().is_some_and(|deadline| deadline <= now) {
                // This fails only if the destination has already closed.
                let _ = destination.shutdown(Shutdown::Write);
                self.finish_stream();
            }
        }
    }

    /// Discards the queue and stops reading.
    pub fn finish_stream(&mut self) {
        (self.bytes, self.chunks, self.due_length, self.is_finished) =
            (VecDeque::new(), VecDeque::new(), 0, true);
    }
}
