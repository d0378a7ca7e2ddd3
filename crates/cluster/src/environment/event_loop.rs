//! A thread that polls its own sockets and timers. See `journal/event-loops.md`.
#![allow(clippy::disallowed_methods)]

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use refquorum_storage::{ThreadPriority, set_thread_priority};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{TimerCallback, TimerSetter};

/// The thread exits when this is dropped.
pub(crate) struct EventLoop {
    pub runtime: Handle,
    _exit_sender: oneshot::Sender<()>,
}

impl EventLoop {
    pub fn start_thread(thread_name: &str) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (_exit_sender, exit_receiver)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name(thread_name.into()).spawn(move || {
            set_thread_priority(ThreadPriority::High);
            runtime.block_on(exit_receiver).ok()
        })?;
        Ok(Self { runtime: handle, _exit_sender })
    }
}

/// Barriers need deadlines finer than the runtime's 1 ms. Setting a timerfd also wakes no thread.
#[expect(
    deprecated,
    reason = "the replacement is unsafe only for types that, unlike OwnedFd, can close early"
)]
pub(super) fn start_timer(runtime: &Handle, mut callback: TimerCallback) -> io::Result<TimerSetter> {
    let _context = runtime.enter();
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    let timer: Arc<AsyncFd<OwnedFd>> = Arc::new(AsyncFd::with_interest(descriptor, Interest::READABLE)?);
    let task_timer = timer.clone();
    runtime.spawn(async move {
        // Setting the timer resets its expiration count, so the descriptor needs no read.
        while let Ok(mut readiness) = task_timer.readable().await {
            readiness.clear_ready();
            callback();
        }
    });
    Ok(Box::new(move |deadline| {
        // A zero `it_value` would disarm the timer.
        let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = delay.try_into().expect("the difference of two instants fits a timespec");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(timer.get_ref(), TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor and the setting are valid");
    }))
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn runs_the_callback_once_after_the_latest_deadline() {
        let (event_loop, (sender, mut receiver)) =
            (EventLoop::start_thread("test").unwrap(), mpsc::unbounded_channel());
        let set_deadline =
            start_timer(&event_loop.runtime, Box::new(move || sender.send(Instant::now()).unwrap())).unwrap();
        for microseconds in [0, 300, 2000, 0] {
            set_deadline(Instant::now() + Duration::from_hours(1));
            let deadline = Instant::now() + Duration::from_micros(microseconds);
            set_deadline(deadline);
            assert!(receiver.recv().await.unwrap() >= deadline, "microseconds={microseconds}");
        }
        drop(event_loop);
        assert_eq!(receiver.recv().await, None);
    }
}
