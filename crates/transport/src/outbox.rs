//! The send queue of one peer, and the non-blocking writer that any thread can run.
//!
//! One thread at a time writes. Frames that are queued meanwhile form its next batch, so the number of system calls
//! per frame falls as the load rises.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

use crate::frame::{Echo, Frame, FrameKind, MAX_FRAME_LENGTH, Record};
use crate::statistics::Counters;
use crate::tls::SharedTls;

/// Limits on one TLS write.
const MAX_WRITE_LENGTH: usize = 128 << 10;
const MAX_WRITE_RECORD_COUNT: usize = 256;
/// Covers the headers and tags of the TLS records of one write.
const TLS_OVERHEAD_LENGTH: usize = 256;
/// Writes after which a flushing thread leaves the remainder to the link task.
const MAX_WRITES_PER_FLUSH: usize = 4;
/// An empty queue keeps at most this many slots allocated.
const MAX_IDLE_CAPACITY: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum WriteState {
    /// Everything has been written.
    #[default]
    Idle,
    /// There is data, and a flush is due to write it.
    Pending,
    /// There is data, and the link task is due to write it.
    Deferred,
    /// A thread is writing, and checks the queue again before it stops.
    Writing,
}

#[derive(Default)]
struct Queue {
    records: VecDeque<Record>,
    frame_count: usize,
    frame_bytes: usize,
    /// Memory of the batch that the stream is writing. It counts toward the limit.
    batch_memory: usize,
    has_heartbeat: bool,
    has_echo: bool,
    is_connected: bool,
    state: WriteState,
}

impl Queue {
    fn get_memory(&self) -> usize {
        self.frame_bytes + self.records.len() * size_of::<Record>()
    }

    /// Returns whether the queue was idle.
    fn push_record(&mut self, record: Record) -> bool {
        self.records.push_back(record);
        let was_idle = self.state == WriteState::Idle;
        if was_idle {
            self.state = WriteState::Pending;
        }
        was_idle
    }

    /// Exchanges the records with `empty`, and returns their frame count and frame bytes.
    fn take_records(&mut self, empty: &mut VecDeque<Record>) -> (usize, usize) {
        std::mem::swap(&mut self.records, empty);
        (self.has_heartbeat, self.has_echo) = (false, false);
        (std::mem::take(&mut self.frame_count), std::mem::take(&mut self.frame_bytes))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Dropped,
    /// The frame joined data that is already due to be written.
    Appended,
    /// The outbox was idle, so the caller must arrange a `flush`.
    NeedsFlush,
}

/// The lock order is `stream`, then `queue`. The queue lock is never held during encryption or a system call.
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    stream: Mutex<Option<Stream>>,
    writer_signal: Notify,
    max_queue_bytes: usize,
    counters: Arc<Counters>,
}

impl Outbox {
    pub fn new(max_queue_bytes: usize, counters: Arc<Counters>) -> Self {
        Self {
            queue: Mutex::default(),
            stream: Mutex::new(None),
            writer_signal: Notify::new(),
            max_queue_bytes,
            counters,
        }
    }

    pub fn push_frame(&self, kind: FrameKind, frame: Frame) -> Admission {
        let length = frame.get_length();
        let mut queue = self.queue.lock();
        let is_full = queue.get_memory() + queue.batch_memory > self.max_queue_bytes;
        if !queue.is_connected || is_full || length > MAX_FRAME_LENGTH {
            return Admission::Dropped;
        }
        queue.frame_count += 1;
        queue.frame_bytes += length;
        if queue.push_record(Record::from_frame(kind, frame)) {
            Admission::NeedsFlush
        } else {
            Admission::Appended
        }
    }

    /// Queues a heartbeat regardless of the limit, unless one is already queued.
    pub fn push_heartbeat(&self, record: Record) {
        let mut queue = self.queue.lock();
        if !std::mem::replace(&mut queue.has_heartbeat, true) {
            queue.push_record(record);
        }
    }

    /// Queues an echo regardless of the limit, unless one is already queued.
    pub fn push_echo(&self, echo: Echo) {
        let mut queue = self.queue.lock();
        if !std::mem::replace(&mut queue.has_echo, true) {
            queue.push_record(Record::from_echo(echo));
        }
    }

    /// Replaces the connection. The batch that the previous one was writing is lost. `heartbeat` precedes all
    /// queued frames, so that the peer checks its payload before it acts on one.
    pub fn set_connection(&self, socket: Arc<OwnedWriteHalf>, tls: SharedTls, heartbeat: Record) {
        // `Stream::encrypt_batch` limits the buffer.
        tls.lock().set_buffer_limit(None);
        let mut stream = self.stream.lock();
        *stream = Some(Stream {
            socket,
            tls,
            batch: VecDeque::new(),
            encrypted_length: 0,
            ciphertext: Vec::new(),
            sent_length: 0,
        });
        let mut queue = self.queue.lock();
        queue.push_record(heartbeat);
        queue.records.rotate_right(1);
        queue.has_heartbeat = true;
        queue.is_connected = true;
        queue.batch_memory = 0;
    }

    pub fn drop_connection(&self) {
        self.queue.lock().is_connected = false;
        *self.stream.lock() = None;
        self.drop_queued_frames();
    }

    pub fn drop_queued_frames(&self) {
        let mut records = VecDeque::new();
        let (frame_count, frame_bytes) = self.queue.lock().take_records(&mut records);
        self.counters.dropped.add_frames(frame_count, frame_bytes);
    }

    /// Writes pending data from the calling thread. Returns false if it left some to `run_writer`.
    pub fn flush(&self) -> bool {
        {
            let mut queue = self.queue.lock();
            if !matches!(queue.state, WriteState::Pending | WriteState::Deferred) {
                return true;
            }
            queue.state = WriteState::Writing;
        }
        let mut stream = self.stream.lock();
        let result = stream
            .as_mut()
            .map_or(Err(io::ErrorKind::NotConnected.into()), |stream| self.write_queue(stream));
        match result {
            Ok(()) => true,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.queue.lock().state = WriteState::Deferred;
                self.writer_signal.notify_one();
                false
            }
            // The link task detects the failure when it next reads.
            Err(_) => {
                *stream = None;
                let mut queue = self.queue.lock();
                queue.is_connected = false;
                queue.state = WriteState::Idle;
                true
            }
        }
    }

    /// Writes until the queue is idle. Returns `WouldBlock` if the socket is full or the write limit is reached.
    fn write_queue(&self, stream: &mut Stream) -> io::Result<()> {
        let mut write_count = 0;
        loop {
            stream.write_ciphertext()?;
            if stream.batch.is_empty() {
                stream.batch.shrink_to(MAX_IDLE_CAPACITY);
                let mut queue = self.queue.lock();
                queue.batch_memory = queue.get_memory();
                if queue.records.is_empty() {
                    queue.state = WriteState::Idle;
                    return Ok(());
                }
                let (frame_count, frame_bytes) = queue.take_records(&mut stream.batch);
                drop(queue);
                self.counters.sent.add_frames(frame_count, frame_bytes);
            }
            if write_count == MAX_WRITES_PER_FLUSH {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            stream.encrypt_batch()?;
            write_count += 1;
        }
    }

    /// Writes what a flush has left. It returns only on an error, and is cancellation safe.
    pub async fn run_writer(&self, socket: &OwnedWriteHalf) -> io::Result<Infallible> {
        loop {
            while self.queue.lock().state != WriteState::Deferred {
                self.writer_signal.notified().await;
            }
            socket.writable().await?;
            if !self.flush() {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// The sending side of a frame connection.
struct Stream {
    socket: Arc<OwnedWriteHalf>,
    tls: SharedTls,
    batch: VecDeque<Record>,
    /// Bytes of the first record of `batch` that are already encrypted.
    encrypted_length: usize,
    ciphertext: Vec<u8>,
    /// Bytes of `ciphertext` that the socket has taken.
    sent_length: usize,
}

impl Stream {
    /// Encrypts the start of `batch` directly from the buffers of its records.
    fn encrypt_batch(&mut self) -> io::Result<()> {
        let records = self.batch.iter().take(MAX_WRITE_RECORD_COUNT);
        let mut slices = Vec::with_capacity(3 * records.len());
        let (mut skip_length, mut available_length) = (self.encrypted_length, MAX_WRITE_LENGTH);
        for slice in records.flat_map(Record::get_slices) {
            let start = skip_length.min(slice.len());
            let length = available_length.min(slice.len() - start);
            skip_length -= start;
            available_length -= length;
            if length > 0 {
                slices.push(IoSlice::new(&slice[start..start + length]));
            }
        }
        let mut tls = self.tls.lock();
        self.encrypted_length += tls.writer().write_vectored(&slices)?;
        self.ciphertext.reserve(MAX_WRITE_LENGTH - available_length + TLS_OVERHEAD_LENGTH);
        while tls.wants_write() {
            tls.write_tls(&mut self.ciphertext)?;
        }
        drop(tls);
        while let Some(record) =
            self.batch.pop_front_if(|record| record.get_length() <= self.encrypted_length)
        {
            self.encrypted_length -= record.get_length();
        }
        Ok(())
    }

    fn write_ciphertext(&mut self) -> io::Result<()> {
        while self.sent_length < self.ciphertext.len() {
            self.sent_length += self.socket.try_write(&self.ciphertext[self.sent_length..])?;
        }
        (self.ciphertext, self.sent_length) = (Vec::new(), 0);
        Ok(())
    }
}
