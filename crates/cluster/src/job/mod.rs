//! Runs background jobs: repeats their steps, retries failed ones, and records their status.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{AbortHandle, BoxFuture, abortable};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The minimum time between two warnings of one job. Other failures are logged at the debug level.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct JobSpec {
    name: &'static str,
    failure_message: &'static str,
    start_delay: Duration,
    retry_delay: Duration,
    warning_delay: Duration,
}

impl JobSpec {
    /// `name` is the label of the job in the metrics and the log.
    pub const fn new(name: &'static str) -> Self {
        Self {
            name,
            failure_message: "a job has failed",
            start_delay: Duration::ZERO,
            retry_delay: Duration::from_secs(1),
            warning_delay: Duration::ZERO,
        }
    }

    pub const fn with_start_delay(self, start_delay: Duration) -> Self {
        Self { start_delay, ..self }
    }

    pub const fn with_retry(self, retry_delay: Duration, failure_message: &'static str) -> Self {
        Self { retry_delay, failure_message, ..self }
    }

    /// Logs a warning only once all steps have failed for [`WARNING_INTERVAL`].
    pub const fn allow_transient_failures(self) -> Self {
        Self { warning_delay: WARNING_INTERVAL, ..self }
    }
}

/// When the next step of a job runs.
pub(crate) enum NextStep {
    /// The step itself must wait for work.
    Immediately,
    After(Duration),
    Never,
}

/// After an error, the next step follows the job's `retry_delay`.
pub(crate) type JobResult = Result<NextStep, Box<dyn Error + Send + Sync>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum JobPhase {
    /// In a step, or before the next regular one.
    #[default]
    Running,
    /// In the delay after a failed step.
    Retrying,
    Complete,
    Cancelled,
}

impl JobPhase {
    pub const LABELS: [(Self, &str); 4] = [
        (Self::Running, "running"),
        (Self::Retrying, "retrying"),
        (Self::Complete, "complete"),
        (Self::Cancelled, "cancelled"),
    ];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct JobStatus {
    pub phase: JobPhase,
    pub failure_count: u64,
}

/// The argument of a job's steps.
pub(crate) struct Job<T = ()> {
    /// Kept between steps, also after a failure.
    pub state: T,
    status: Arc<Mutex<JobStatus>>,
}

/// An `async fn(&Arc<S>, &mut Job<T>) -> JobResult`. Unlike `AsyncFn`, this bound requires a future that is `Send`.
pub(crate) trait JobStep<'a, S: 'a, T: 'a>:
    Fn(&'a Arc<S>, &'a mut Job<T>) -> Self::Future + Send + 'static
{
    type Future: Future<Output = JobResult> + Send;
}

impl<'a, S: 'a, T: 'a, F, R> JobStep<'a, S, T> for F
where
    F: Fn(&'a Arc<S>, &'a mut Job<T>) -> R + Send + 'static,
    R: Future<Output = JobResult> + Send,
{
    type Future = R;
}

impl<T> Job<T> {
    /// Counts the failure of one item, after which the step continues with the other items.
    pub fn count_failure(&self) {
        self.status.lock().failure_count += 1;
    }
}

/// The jobs of one node, by name.
#[derive(Default)]
pub(crate) struct JobRegistry(Mutex<BTreeMap<&'static str, JobEntry>>);

struct JobEntry {
    status: Arc<Mutex<JobStatus>>,
    abort_handle: AbortHandle,
}

impl JobRegistry {
    /// Returns the task that repeats `run_step` until it returns [`NextStep::Never`], or the job is cancelled.
    pub fn register_job<S: Send + Sync + 'static, T: Send + 'static>(
        &self,
        spec: JobSpec,
        service: Arc<S>,
        state: T,
        run_step: impl for<'a> JobStep<'a, S, T>,
    ) -> BoxFuture<'static, ()> {
        let status = Arc::<Mutex<JobStatus>>::default();
        let mut job = Job { state, status: status.clone() };
        let (task, abort_handle) = abortable(async move {
            let (mut delay, mut failing_since, mut warned_at) = (spec.start_delay, None, None::<Instant>);
            loop {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                job.status.lock().phase = JobPhase::Running;
                let result = run_step(&service, &mut job).await;
                failing_since = result.is_err().then(|| failing_since.unwrap_or_else(Instant::now));
                delay = match result {
                    Ok(NextStep::Immediately) => Duration::ZERO,
                    Ok(NextStep::After(delay)) => delay,
                    Ok(NextStep::Never) => break,
                    Err(error) => {
                        if failing_since.is_some_and(|time| time.elapsed() >= spec.warning_delay)
                            && warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
                        {
                            tracing::warn!(%error, job = spec.name, "{}", spec.failure_message);
                            warned_at = Some(Instant::now());
                        } else {
                            tracing::debug!(%error, job = spec.name, "{}", spec.failure_message);
                        }
                        job.count_failure();
                        job.status.lock().phase = JobPhase::Retrying;
                        spec.retry_delay
                    }
                };
            }
            job.status.lock().phase = JobPhase::Complete;
        });
        let previous = self.0.lock().insert(spec.name, JobEntry { status, abort_handle });
        assert!(previous.is_none(), "two jobs have the name {}", spec.name);
        task.map(drop).boxed()
    }

    /// Drops each job at its current or next `await`. The tasks that a step has spawned run to their end.
    pub fn cancel_jobs(&self) {
        self.0.lock().values().for_each(|entry| entry.abort_handle.abort());
    }

    pub fn list_statuses(&self) -> Vec<(&'static str, JobStatus)> {
        let get_status = |entry: &JobEntry| {
            let status = *entry.status.lock();
            match entry.abort_handle.is_aborted() && status.phase != JobPhase::Complete {
                true => JobStatus { phase: JobPhase::Cancelled, ..status },
                false => status,
            }
        };
        self.0.lock().iter().map(|(name, entry)| (*name, get_status(entry))).collect()
    }
}
