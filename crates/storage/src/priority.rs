//! Scheduling priorities of a node's threads.

use rustix::process::{getpid, getpriority_process, setpriority_process};
use rustix::thread::gettid;

use crate::scheduler::get_virtual_scheduler;

/// An offset from the nice value of the main thread.
#[derive(Clone, Copy, Debug)]
pub enum ThreadPriority {
    /// For the threads that every push passes through several times, so that their waits for a core add up.
    /// It needs `CAP_SYS_NICE` or `RLIMIT_NICE`, and has no effect without them.
    High = -10,
    /// For long computations. The scheduler then prefers a request thread that wakes up.
    Low = 10,
}

/// Sets the priority of this thread and of those that it starts.
pub fn set_thread_priority(priority: ThreadPriority) {
    if get_virtual_scheduler().is_some() {
        return;
    }
    let result = getpriority_process(Some(getpid()))
        .and_then(|nice_value| setpriority_process(Some(gettid()), nice_value + priority as i32));
    if let Err(error) = result {
        tracing::debug!(%error, ?priority, "cannot change the priority of a thread");
    }
}
