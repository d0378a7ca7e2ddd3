//! A thread that forwards a set of connections, woken by socket events and by one timerfd.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use slab::Slab;

use super::connection::{Connection, get_connection_index};
use crate::Partition;

const COMMAND_TOKEN: Token = Token(usize::MAX);
const TIMER_TOKEN: Token = Token(usize::MAX - 1);
const READ_BUFFER_SIZE: usize = 64 * 1024;
/// A long sleep ends this much early and a short one follows, because an idle core takes long to wake.
const EARLY_WAKE_PERIOD: Duration = Duration::from_micros(180);
const LONG_SLEEP_TIME: Duration = Duration::from_millis(1);
const NICE_VALUE: i32 = -10;
const MAX_EVENT_COUNT: usize = 256;

pub(super) enum Command {
    AddConnection(Box<Connection>),
    /// The worker drops the sender when it has applied the partition.
    SetPartition(Partition, Sender<Infallible>),
    Exit,
}

pub(super) struct WorkerHandle {
    commands: Sender<Command>,
    waker: Arc<Waker>,
}

impl WorkerHandle {
    pub fn start_thread(thread_name: &str) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), COMMAND_TOKEN)?);
        // Unlike a sleep or an epoll timeout, a timerfd is not subject to the thread's timer slack.
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER_TOKEN, Interest::READABLE)?;
        let (sender, commands) = mpsc::channel();
        let mut worker = Worker {
            poll,
            _waker: Arc::clone(&waker),
            timer,
            timer_deadline: None,
            commands,
            partition: Partition::default(),
            entries: Slab::new(),
            deadlines: BTreeSet::new(),
            ready_indexes: Vec::new(),
            buffer: vec![0; READ_BUFFER_SIZE],
        };
        let thread = std::thread::Builder::new().name(thread_name.into());
        thread.spawn(move || {
            // A network does not wait for a core. This fails without the permission to raise a priority.
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICE_VALUE);
            worker.run_loop().expect("the delay proxy's epoll set or timerfd failed")
        })?;
        Ok(Self { commands: sender, waker })
    }

    pub fn send_command(&self, command: Command) -> io::Result<()> {
        self.commands.send(command).map_err(|_| io::Error::other("a delay proxy thread has exited"))?;
        self.waker.wake()
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        let _ = self.send_command(Command::Exit);
    }
}

struct Entry {
    connection: Connection,
    /// This connection's key in `Worker::deadlines`.
    deadline: Option<Instant>,
}

struct Worker {
    poll: Poll,
    /// A wake-up is lost if the waker is dropped before the next poll.
    _waker: Arc<Waker>,
    timer: OwnedFd,
    timer_deadline: Option<Instant>,
    commands: Receiver<Command>,
    partition: Partition,
    entries: Slab<Entry>,
    deadlines: BTreeSet<(Instant, usize)>,
    /// Connections to serve in the next iteration.
    ready_indexes: Vec<usize>,
    buffer: Vec<u8>,
}

impl Worker {
    fn run_loop(&mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(MAX_EVENT_COUNT);
        let mut batch = Vec::new();
        loop {
            let timeout = self.arm_timer()?;
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                match event.token() {
                    COMMAND_TOKEN if !self.execute_commands() => return Ok(()),
                    COMMAND_TOKEN => {}
                    TIMER_TOKEN => self.timer_deadline = None,
                    token => {
                        let index = get_connection_index(token);
                        self.entries[index].connection.record_readiness(event);
                        self.ready_indexes.push(index);
                    }
                }
            }
            let now = Instant::now();
            let due_deadlines = self.deadlines.iter().take_while(|(deadline, _)| *deadline <= now);
            self.ready_indexes.extend(due_deadlines.map(|(_, index)| index));
            std::mem::swap(&mut batch, &mut self.ready_indexes);
            batch.sort_unstable();
            batch.dedup();
            for index in batch.drain(..) {
                self.serve_connection(index);
            }
        }
    }

    /// Arms the timer for the earliest deadline if the next poll may block, and returns that poll's timeout.
    fn arm_timer(&mut self) -> io::Result<Option<Duration>> {
        if !self.ready_indexes.is_empty() {
            return Ok(Some(Duration::ZERO));
        }
        let Some(&(deadline, _)) = self.deadlines.first() else { return Ok(None) };
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        if remaining_time.is_zero() {
            return Ok(Some(Duration::ZERO));
        }
        if self.timer_deadline != Some(deadline) {
            let sleep_time = if remaining_time > LONG_SLEEP_TIME {
                remaining_time - EARLY_WAKE_PERIOD
            } else {
                remaining_time
            };
            let it_value = Timespec::try_from(sleep_time).map_err(io::Error::other)?;
            // Setting the timer also clears its expiration count, so the timer is never read.
            timerfd_settime(
                &self.timer,
                TimerfdTimerFlags::empty(),
                &Itimerspec { it_interval: Timespec::default(), it_value },
            )?;
            self.timer_deadline = Some(deadline);
        }
        Ok(None)
    }

    /// Returns whether the worker continues.
    fn execute_commands(&mut self) -> bool {
        loop {
            match self.commands.try_recv() {
                Ok(Command::AddConnection(mut connection)) => {
                    connection.apply_partition(&self.partition);
                    let vacant_entry = self.entries.vacant_entry();
                    if connection.register_source(self.poll.registry(), vacant_entry.key()).is_ok() {
                        self.ready_indexes.push(vacant_entry.key());
                        vacant_entry.insert(Entry { connection: *connection, deadline: None });
                    }
                }
                Ok(Command::SetPartition(partition, _completion_guard)) => {
                    for (index, entry) in &mut self.entries {
                        entry.connection.apply_partition(&partition);
                        self.ready_indexes.push(index);
                    }
                    self.partition = partition;
                }
                Err(TryRecvError::Empty) => return true,
                Ok(Command::Exit) | Err(TryRecvError::Disconnected) => return false,
            }
        }
    }

    fn serve_connection(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        entry.connection.transfer_bytes(self.poll.registry(), index, &mut self.buffer);
        let is_finished = entry.connection.is_finished();
        let deadline = entry.connection.get_deadline().filter(|_| !is_finished);
        if deadline != entry.deadline {
            if let Some(previous_deadline) = std::mem::replace(&mut entry.deadline, deadline) {
                self.deadlines.remove(&(previous_deadline, index));
            }
            self.deadlines.extend(deadline.map(|deadline| (deadline, index)));
        }
        if is_finished {
            self.entries.remove(index).connection.deregister_sockets(self.poll.registry());
        } else if entry.connection.can_read() {
            self.ready_indexes.push(index);
        }
    }
}
