//! The runtimes of a node other than the one that serves clients.

use std::io;
use std::ops::Deref;

use rustix::process::{getpid, getpriority_process, setpriority_process};
use rustix::thread::gettid;
use tokio::runtime::{Builder, Handle, Runtime};

/// Added to the nice value of the blocking threads. The scheduler then prefers a request thread that wakes up.
const BLOCKING_NICE_OFFSET: i32 = 10;
/// Every push passes through the frame threads several times, so their waits for a core add up. A negative
/// offset needs `CAP_SYS_NICE` or `RLIMIT_NICE`, and is omitted without them.
const FRAME_NICE_OFFSET: i32 = -10;
/// Most of the blocking threads wait for a slow client or peer.
const MAX_BLOCKING_THREAD_COUNT: usize = 1024;

/// Sets the nice value of this thread, and of those that it starts, relative to that of the main thread.
fn set_thread_priority(nice_offset: i32) {
    let result = getpriority_process(Some(getpid()))
        .and_then(|nice_value| setpriority_process(Some(gettid()), nice_value + nice_offset));
    if let Err(error) = result {
        tracing::debug!(%error, nice_offset, "cannot change the priority of a thread");
    }
}

/// A runtime that may be dropped on a thread of another one.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub fn new_for_frames(thread_count: usize) -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread()
                .thread_name("frames")
                .worker_threads(thread_count)
                .on_thread_start(|| set_thread_priority(FRAME_NICE_OFFSET))
                .enable_all()
                .build()?,
        )))
    }

    /// Returns a runtime for long computations in `spawn_blocking`, which run at a low priority.
    pub fn new_for_blocking() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder
            .thread_name("blocking")
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .on_thread_start(|| set_thread_priority(BLOCKING_NICE_OFFSET));
        Ok(Self(Some(builder.build()?)))
    }
}

impl Deref for BackgroundRuntime {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        self.0.as_ref().expect("the runtime exists until the drop").handle()
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
