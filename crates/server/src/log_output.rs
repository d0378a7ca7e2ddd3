//! Writes the node's log without ever waiting for its reader. See `journal/audit-log.md`.
//!
//! All lines pass through one bounded queue. A diagnostic line is written before its caller continues if the output has
//! room, so it survives an abort. Audit lines are written in batches. A write to a terminal or a regular file can block
//! although `poll` reports room, so only the thread of the log writes to those.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, Stderr};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::Errno;

/// A writable pipe or socket takes `PIPE_BUF` bytes without blocking.
const MAX_WRITE_SIZE: usize = 4096;
const MAX_QUEUE_SIZE: usize = 16 << 20;
const MAX_UNAUTHENTICATED_SIZE: usize = 1 << 20;
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
const THREAD_NAME: &str = "log-output";
/// How long a diagnostic line waits for the thread of the log. No later one waits until the queue has been empty.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// How long an exiting process waits for the reader of its log.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) static STANDARD_ERROR: LazyLock<LogOutput<Stderr>> =
    LazyLock::new(|| LogOutput::new(io::stderr()));

#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// The line is dropped once the queue exceeds `MAX_UNAUTHENTICATED_SIZE`.
    Unauthenticated,
    /// The line is dropped once the queue exceeds that by half of `MAX_QUEUE_SIZE`.
    Low,
    High,
}

#[derive(Default)]
struct Queue {
    bytes: VecDeque<u8>,
    /// The number of bytes that have left the queue.
    removed_size: u64,
    is_write_requested: bool,
    is_stalled: bool,
}

pub(crate) struct LogOutput<F> {
    /// Locked during a write, which can wait for a disk. `queue` is not.
    file: Mutex<F>,
    /// Set unless `file` is a pipe or a socket.
    can_block: bool,
    queue: Mutex<Queue>,
    write_requests: Condvar,
    removals: Condvar,
    pub dropped_lines: Counter,
}

impl<F: AsFd> LogOutput<F> {
    fn new(file: F) -> Self {
        let file_type = fstat(&file).map(|status| FileType::from_raw_mode(status.st_mode));
        let can_block = !matches!(file_type, Ok(FileType::Fifo | FileType::Socket));
        let (queue, write_requests, removals, dropped_lines) = Default::default();
        Self { file: Mutex::new(file), can_block, queue, write_requests, removals, dropped_lines }
    }

    /// Makes no system call. `line` ends with a newline.
    pub fn enqueue_line(&self, line: &[u8], priority: Priority) {
        let max_size = match priority {
            Priority::Unauthenticated => MAX_UNAUTHENTICATED_SIZE,
            Priority::Low => MAX_UNAUTHENTICATED_SIZE + MAX_QUEUE_SIZE / 2,
            Priority::High => MAX_QUEUE_SIZE,
        };
        let mut queue = self.queue.lock();
        match queue.bytes.len() + line.len() <= max_size {
            true => queue.bytes.extend(line),
            false => _ = self.dropped_lines.inc(),
        }
    }

    /// Writes the lines that are queued at the call. Returns false if the file had no room for all of them.
    fn write_queued_lines(&self) -> bool {
        let (file, mut chunk) = (self.file.lock(), Vec::new());
        let mut remaining_size = self.queue.lock().bytes.len();
        while remaining_size > 0 {
            if poll(&mut [PollFd::new(&*file, PollFlags::OUT)], Some(&Timespec::default())) != Ok(1) {
                return false;
            }
            chunk.clear();
            chunk.extend(self.queue.lock().bytes.range(..remaining_size.min(MAX_WRITE_SIZE)));
            // Another process may write to the same file, and must not split a line.
            chunk.truncate(
                chunk.iter().rposition(|byte| *byte == b'\n').map_or(chunk.len(), |index| index + 1),
            );
            let size = match rustix::io::write(&*file, &chunk) {
                Ok(size) => size,
                Err(Errno::AGAIN | Errno::INTR) => return false,
                Err(_) => {
                    self.dropped_lines.inc_by(chunk.iter().filter(|byte| **byte == b'\n').count() as u64);
                    chunk.len()
                }
            };
            let mut queue = self.queue.lock();
            queue.bytes.drain(..size);
            queue.removed_size += size as u64;
            queue.is_stalled &= !queue.bytes.is_empty();
            self.removals.notify_all();
            remaining_size -= size;
        }
        true
    }

    /// Returns once the thread of the log has written the lines that are queued at the call, or after `timeout`.
    fn wait_until_written(&self, timeout: Duration) {
        let mut queue = self.queue.lock();
        let end_size = queue.removed_size + queue.bytes.len() as u64;
        queue.is_write_requested = true;
        self.write_requests.notify_one();
        self.removals.wait_while_for(&mut queue, |queue| queue.removed_size < end_size, timeout);
        queue.is_stalled |= queue.removed_size < end_size;
    }

    fn write_diagnostic_line(&self, line: &[u8]) {
        self.enqueue_line(line, Priority::High);
        if !self.can_block {
            self.write_queued_lines();
        } else if !self.queue.lock().is_stalled && std::thread::current().name() != Some(THREAD_NAME) {
            self.wait_until_written(STALL_TIMEOUT);
        }
    }

    /// One step of the thread of the log. The result is that of [`Self::write_queued_lines`].
    fn write_next_batch(&self) -> bool {
        let mut queue = self.queue.lock();
        self.write_requests.wait_while_for(&mut queue, |queue| !queue.is_write_requested, WRITE_INTERVAL);
        queue.is_write_requested = false;
        drop(queue);
        self.write_queued_lines()
    }
}

/// The standard error of a node. Each call of `write` must pass whole lines.
pub struct LogWriter;

impl LogWriter {
    /// Starts the thread that writes the queued lines, and makes a panic write them too.
    pub fn start_output() -> io::Result<()> {
        // The default hook would lose the queue at the abort, and a stalled reader would prevent the abort.
        std::panic::set_hook(Box::new(|info| {
            let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
            let mut message = format!("thread '{}' {info}\n", thread.name().unwrap_or("<unnamed>"));
            if backtrace.status() == BacktraceStatus::Captured {
                message += &format!("{backtrace}\n");
            }
            STANDARD_ERROR.enqueue_line(message.as_bytes(), Priority::High);
            Self::drain_queue();
        }));
        let write_batches = || {
            let mut reported_count = 0;
            loop {
                if STANDARD_ERROR.write_next_batch() && STANDARD_ERROR.dropped_lines.get() > reported_count {
                    tracing::warn!(total_count = STANDARD_ERROR.dropped_lines.get(), "dropped log lines");
                    reported_count = STANDARD_ERROR.dropped_lines.get();
                }
            }
        };
        std::thread::Builder::new().name(THREAD_NAME.into()).spawn(write_batches).map(drop)
    }

    /// Writes the queued lines before the process ends, unless the reader takes more than 2 s.
    pub fn drain_queue() {
        if STANDARD_ERROR.can_block {
            return STANDARD_ERROR.wait_until_written(FLUSH_TIMEOUT);
        }
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while !STANDARD_ERROR.write_queued_lines() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl io::Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        STANDARD_ERROR.write_diagnostic_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_whole_lines_of_low_priority_while_the_reader_is_stalled() {
        let (reader, writer) = io::pipe().unwrap();
        let (output, mut expected) = (LogOutput::new(writer), String::new());
        for index in 0.. {
            let line = format!("{index} {}\n", "x".repeat(index * 37 % (2 * MAX_WRITE_SIZE)));
            output.enqueue_line(line.as_bytes(), Priority::Low);
            output.write_queued_lines();
            if output.dropped_lines.get() > 0 {
                break;
            }
            expected += &line;
        }
        let last_line = "y".repeat(3 * MAX_WRITE_SIZE) + "\n";
        output.enqueue_line(last_line.as_bytes(), Priority::High);
        assert!(!output.write_queued_lines() && output.dropped_lines.get() == 1);

        let reader = std::thread::spawn(|| io::read_to_string(reader).unwrap());
        while !output.write_queued_lines() {
            std::thread::yield_now();
        }
        drop(output);
        assert!(reader.join().unwrap() == expected + &last_line);
    }

    #[test]
    fn panic_writes_the_queue_and_ends_despite_a_stalled_reader() {
        const LINE_COUNT_VARIABLE: &str = "REFQUORUM_TEST_QUEUED_LINE_COUNT";
        if let Ok(line_count) = std::env::var(LINE_COUNT_VARIABLE) {
            LogWriter::start_output().unwrap();
            STANDARD_ERROR.enqueue_line(&b"line\n".repeat(line_count.parse().unwrap()), Priority::Low);
            panic!("violated invariant");
        }
        // Nothing reads the pipe before the exit.
        let run_child = |line_count: usize| {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap())
                .args(["panic_writes_the_queue_and_ends_despite_a_stalled_reader", "--nocapture"])
                .env(LINE_COUNT_VARIABLE, line_count.to_string())
                .stdout(std::process::Stdio::null())
                .stderr(std::process::Stdio::piped())
                .spawn()
                .unwrap();
            assert!(!child.wait().unwrap().success());
            io::read_to_string(child.stderr.unwrap()).unwrap()
        };
        let output = run_child(1);
        assert!(
            output.starts_with("line\nthread ") && output.contains("violated invariant"),
            "output={output}"
        );
        assert!(run_child(1 << 20).lines().all(|line| line == "line"));
    }

    #[test]
    fn waits_for_a_blocked_write_at_most_once_and_writes_the_lines_later() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let output = LogOutput::new(file.reopen().unwrap());
        // The thread of the log holds this lock while its write blocks.
        let blocked_write = output.file.lock();
        std::thread::scope(|scope| {
            let caller = scope.spawn(|| (0..1000).for_each(|_| output.write_diagnostic_line(b"line\n")));
            let deadline = Instant::now() + 100 * STALL_TIMEOUT;
            while !caller.is_finished() && Instant::now() < deadline {
                std::thread::sleep(WRITE_INTERVAL);
            }
            let is_finished = caller.is_finished();
            drop(blocked_write);
            assert!(is_finished);
        });
        assert!(output.write_next_batch() && !output.queue.lock().is_stalled);
        assert_eq!(std::fs::read_to_string(file.path()).unwrap(), "line\n".repeat(1000));
    }

    #[test]
    fn lines_without_a_valid_token_leave_half_of_the_queue_to_the_others() {
        let (output, line) = (LogOutput::new(io::pipe().unwrap().1), [b'\n'; 1024]);
        (0..MAX_QUEUE_SIZE / line.len()).for_each(|_| output.enqueue_line(&line, Priority::Unauthenticated));
        let dropped_count = output.dropped_lines.get();
        (0..MAX_QUEUE_SIZE / 2 / line.len()).for_each(|_| output.enqueue_line(&line, Priority::Low));
        assert_eq!(output.dropped_lines.get(), dropped_count);
    }

    #[test]
    fn counts_the_lines_of_a_failed_write() {
        let output = LogOutput::new(std::fs::File::options().write(true).open("/dev/full").unwrap());
        (0..3).for_each(|_| output.enqueue_line(b"line\n", Priority::Low));
        assert!(output.write_queued_lines());
        assert_eq!(output.dropped_lines.get(), 3);
    }
}
