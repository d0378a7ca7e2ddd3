//! The runtimes of a node other than that of its workers.

use std::io;
use std::ops::Deref;

use refquorum_storage::{ThreadPriority, set_thread_priority};
use tokio::runtime::{Builder, Handle, Runtime};

use super::thread_limit::{IdleTime, ThreadLimit};

/// Most of the blocking threads wait for a slow client or peer.
const MAX_BLOCKING_THREAD_COUNT: usize = 1024;

/// A runtime that may be dropped on a thread of another one.
pub struct BackgroundRuntime(Option<Runtime>, Option<ThreadLimit>);

impl BackgroundRuntime {
    pub fn start_workers(
        thread_name: &str,
        thread_count: usize,
        initialize_thread: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.thread_name(thread_name).worker_threads(thread_count).on_thread_start(initialize_thread);
        Ok(Self(Some(builder.enable_all().build()?), None))
    }

    pub(crate) fn new_for_frames(thread_count: usize) -> io::Result<Self> {
        if refquorum_types::trace::has_experiment('F') {
            let idle_time = std::sync::Arc::new(parking_lot::Mutex::new(IdleTime::new()));
            let create_callback = |difference| {
                let idle_time = idle_time.clone();
                move || idle_time.lock().add_parked_threads(difference)
            };
            let runtime = Builder::new_multi_thread()
                .thread_name("frames")
                .worker_threads(thread_count)
                .on_thread_start(|| set_thread_priority(ThreadPriority::High))
                .on_thread_park(create_callback(1))
                .on_thread_unpark(create_callback(-1))
                .enable_all()
                .build()?;
            let limit = ThreadLimit::start_thread(runtime.handle().clone(), idle_time)?;
            return Ok(Self(Some(runtime), Some(limit)));
        }
        Self::start_workers("frames", thread_count, || set_thread_priority(ThreadPriority::High))
    }

    /// Returns a runtime for long computations in `spawn_blocking`, which run at a low priority.
    pub(crate) fn new_for_blocking() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder
            .thread_name("blocking")
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .on_thread_start(|| set_thread_priority(ThreadPriority::Low));
        Ok(Self(Some(builder.build()?), None))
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
