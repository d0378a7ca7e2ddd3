//! Measures the CPU time of a random sample of the requests, and charges it to their repositories.
//!
//! A sample covers the polls of the handler and its blocking tasks. It omits the connection and the replication.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use refquorum_cluster::{NodeContext, Repository, RequestLoad};
use refquorum_types::{GroupId, RepositoryName};
use rustix::time::{ClockId, clock_gettime};

/// One in this many requests is measured. Each reading of a thread's CPU time is a system call.
const SAMPLE_INTERVAL: u32 = 32;

thread_local! {
    /// The sample of the request that this thread polls.
    static CURRENT_SAMPLE: RefCell<Option<Arc<Sample>>> = const { RefCell::new(None) };
}

/// It is charged when the request and all of its blocking tasks have ended.
struct Sample {
    context: Arc<NodeContext>,
    /// Stays empty if this node only proxies the request.
    repository: OnceLock<(RepositoryName, GroupId)>,
    cpu_nanoseconds: AtomicU64,
}

impl Sample {
    fn measure_call<T>(&self, call: impl FnOnce() -> T) -> T {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (start_time, result) = (read_clock(), call());
        let duration = read_clock().saturating_sub(start_time);
        self.cpu_nanoseconds.fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
        result
    }
}

impl Drop for Sample {
    fn drop(&mut self) {
        if let Some((name, group)) = self.repository.take() {
            let request_count = u64::from(SAMPLE_INTERVAL);
            let cpu_microseconds = *self.cpu_nanoseconds.get_mut() * request_count / 1000;
            self.context.load_meter.add_load(name, group, RequestLoad { cpu_microseconds, request_count });
        }
    }
}

/// Runs the `handler` of a request.
pub(crate) fn sample_request<'a, F: Future>(
    context: &Arc<NodeContext>,
    mut handler: Pin<&'a mut F>,
) -> impl Future<Output = F::Output> + use<'a, F> {
    let sample = rand::random_ratio(1, SAMPLE_INTERVAL).then(|| {
        Arc::new(Sample {
            context: context.clone(),
            repository: OnceLock::new(),
            cpu_nanoseconds: AtomicU64::new(0),
        })
    });
    poll_fn(move |task_context| {
        let Some(sample) = &sample else { return handler.as_mut().poll(task_context) };
        let outer_sample = CURRENT_SAMPLE.replace(Some(sample.clone()));
        let result = sample.measure_call(|| handler.as_mut().poll(task_context));
        CURRENT_SAMPLE.set(outer_sample);
        result
    })
}

/// Charges the current request to `repository`, of which this node has a replica.
pub(crate) fn charge_repository(repository: &Repository) {
    CURRENT_SAMPLE.with_borrow(|sample| {
        if let Some(sample) = sample {
            sample.repository.get_or_init(|| (repository.get_name().clone(), repository.get_id().group));
        }
    });
}

/// Returns `task` for another thread, as a part of the current request.
pub(crate) fn charge_task<T>(task: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let sample = CURRENT_SAMPLE.with_borrow(Clone::clone);
    move || match sample {
        Some(sample) => sample.measure_call(task),
        None => task(),
    }
}
