//! The send queue of one peer, and the non-blocking writer that any thread can run.
//!
//! One thread at a time writes. Frames that are queued meanwhile form its next batch, so the number of system calls
//! per frame falls as the load rises.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice, Read, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::ClientConnection;
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::frame::{Echo, Frame, MAX_FRAME_LENGTH, Record};
use crate::statistics::Counters;

/// Limits on one TLS write.
const MAX_WRITE_LENGTH: usize = 128 << 10;
const MAX_WRITE_RECORD_COUNT: usize = 256;
/// Writes after which a flushing thread leaves the remainder to the link task.
const MAX_WRITES_PER_FLUSH: usize = 4;
/// An empty queue keeps at most this many slots allocated.
const MAX_IDLE_CAPACITY: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum WriteState {
    /// Everything has been written.
    #[default]
    Idle,
    /// There is data, and a flush or the link task is due to write it.
    Pending,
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
        self.has_heartbeat = false;
        (std::mem::take(&mut self.frame_count), std::mem::take(&mut self.frame_bytes))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Dropped,
    /// The frame joined data that is already due to be written.
    Appended,
    /// The outbox was idle, so the caller must call `flush` or `wake_writer`.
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

    pub fn push_frame(&self, frame: Frame) -> Admission {
        let length = frame.get_length();
        let mut queue = self.queue.lock();
        let is_full = queue.get_memory() + queue.batch_memory > self.max_queue_bytes;
        if !queue.is_connected || is_full || length > MAX_FRAME_LENGTH {
            return Admission::Dropped;
        }
        queue.frame_count += 1;
        queue.frame_bytes += length;
        if queue.push_record(Record::from_frame(frame)) { Admission::NeedsFlush } else { Admission::Appended }
    }

    /// Queues a heartbeat regardless of the limit, unless one is already queued.
    pub fn push_heartbeat(&self, record: Record) {
        let mut queue = self.queue.lock();
        if !std::mem::replace(&mut queue.has_heartbeat, true) {
            queue.push_record(record);
        }
    }

    pub fn is_connected(&self) -> bool {
        self.queue.lock().is_connected
    }

    /// Replaces the connection. The batch that the previous one was writing is lost.
    pub fn connect(&self, socket: Arc<TcpStream>, mut tls: ClientConnection) {
        // `Stream::encrypt_batch` limits the buffer.
        tls.set_buffer_limit(None);
        let mut stream = self.stream.lock();
        *stream =
            Some(Stream { socket, tls, batch: VecDeque::new(), written_length: 0, echo_buffer: Vec::new() });
        let mut queue = self.queue.lock();
        queue.is_connected = true;
        queue.batch_memory = 0;
    }

    pub fn disconnect(&self) {
        self.queue.lock().is_connected = false;
        *self.stream.lock() = None;
        self.drop_queued_frames();
    }

    pub fn drop_queued_frames(&self) {
        let mut records = VecDeque::new();
        let (frame_count, frame_bytes) = self.queue.lock().take_records(&mut records);
        self.counters.dropped.add_frames(frame_count, frame_bytes);
    }

    pub fn wake_writer(&self) {
        self.writer_signal.notify_one();
    }

    /// Writes pending data from the calling thread. Returns false if it left some to `run_writer`.
    pub fn flush(&self) -> bool {
        {
            let mut queue = self.queue.lock();
            if queue.state != WriteState::Pending {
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
                self.queue.lock().state = WriteState::Pending;
                self.wake_writer();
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

    /// Writes whatever no flush writes. It returns only on an error, and is cancellation safe.
    pub async fn run_writer(&self, socket: &TcpStream) -> io::Result<Infallible> {
        loop {
            if self.queue.lock().state != WriteState::Pending {
                self.writer_signal.notified().await;
            }
            socket.writable().await?;
            if !self.flush() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the next echo. It is cancellation safe.
    pub async fn read_echo(&self, socket: &TcpStream) -> io::Result<Echo> {
        loop {
            let result = self.stream.lock().as_mut().ok_or(io::ErrorKind::NotConnected)?.read_echo();
            match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => socket.readable().await?,
                result => return result,
            }
        }
    }
}

/// The sending side of a frame connection.
struct Stream {
    socket: Arc<TcpStream>,
    tls: ClientConnection,
    batch: VecDeque<Record>,
    /// Bytes of the first record of `batch` that are already encrypted.
    written_length: usize,
    echo_buffer: Vec<u8>,
}

impl Stream {
    /// Encrypts the start of `batch` directly from the buffers of its records.
    fn encrypt_batch(&mut self) -> io::Result<()> {
        let records = self.batch.iter().take(MAX_WRITE_RECORD_COUNT);
        let mut slices = Vec::with_capacity(3 * records.len());
        let (mut skip_length, mut available_length) = (self.written_length, MAX_WRITE_LENGTH);
        for slice in records.flat_map(Record::get_slices) {
            let start = skip_length.min(slice.len());
            let length = available_length.min(slice.len() - start);
            skip_length -= start;
            available_length -= length;
            if length > 0 {
                slices.push(IoSlice::new(&slice[start..start + length]));
            }
        }
        self.written_length += self.tls.writer().write_vectored(&slices)?;
        while let Some(record) = self.batch.pop_front_if(|record| record.get_length() <= self.written_length)
        {
            self.written_length -= record.get_length();
        }
        Ok(())
    }

    fn write_ciphertext(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut NonBlockingSocket(&self.socket))?;
        }
        Ok(())
    }

    fn read_echo(&mut self) -> io::Result<Echo> {
        loop {
            let missing_length = (Echo::LENGTH - self.echo_buffer.len()) as u64;
            match self.tls.reader().take(missing_length).read_to_end(&mut self.echo_buffer) {
                Ok(_) => {
                    let bytes = *self.echo_buffer.first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
                    self.echo_buffer.clear();
                    return Ok(Echo::parse(bytes));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.tls.read_tls(&mut NonBlockingSocket(&self.socket))?;
                    self.tls.process_new_packets().map_err(io::Error::other)?;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

struct NonBlockingSocket<'a>(&'a TcpStream);

impl Read for NonBlockingSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(buffer)
    }
}

impl Write for NonBlockingSocket<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.0.try_write(data)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
