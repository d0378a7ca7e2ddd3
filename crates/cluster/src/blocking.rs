//! Threads for long computations, scheduled below the threads that serve small requests.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// The nice value of the threads. The scheduler then prefers a request thread that wakes up.
const NICE_VALUE: i32 = 10;
/// Most of the threads wait for a slow client or peer.
const MAX_THREAD_COUNT: usize = 1024;

pub(crate) struct BlockingPool(Option<Runtime>);

impl BlockingPool {
    pub fn new() -> io::Result<Self> {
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
            .max_blocking_threads(MAX_THREAD_COUNT)
            .on_thread_start(lower_priority);
        Ok(Self(Some(builder.build()?)))
    }

    /// Starts `task` at once. It runs to its end even if the returned future is dropped.
    pub fn run_task<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let runtime = self.0.as_ref().expect("the runtime exists until the pool is dropped");
        let join_handle = runtime.spawn_blocking(task);
        async { join_handle.await.expect("a blocking task neither panics nor is cancelled") }
    }
}

impl Drop for BlockingPool {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
