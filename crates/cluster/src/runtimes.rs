//! The runtimes of a node other than the one that serves clients.

use std::io;
use std::ops::Deref;

use tokio::runtime::{Builder, Handle, Runtime};

/// The nice value of the blocking threads. The scheduler then prefers a request thread that wakes up.
const NICE_VALUE: i32 = 10;
/// Most of the blocking threads wait for a slow client or peer.
const MAX_BLOCKING_THREAD_COUNT: usize = 1024;

/// A runtime that may be dropped on a thread of another one.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub fn new_for_frames(thread_count: usize) -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread()
                .thread_name("frames")
                .worker_threads(thread_count)
                .enable_all()
                .build()?,
        )))
    }

    /// Returns a runtime for long computations in `spawn_blocking`, which run at a low priority.
    pub fn new_for_blocking() -> io::Result<Self> {
        let lower_priority = || {
            if let Err(error) =
                rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICE_VALUE)
            {
                tracing::debug!(%error, "cannot lower the priority of a thread");
            }
        };
        let mut builder = Builder::new_current_thread();
        builder
            .thread_name("blocking")
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .on_thread_start(lower_priority);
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
