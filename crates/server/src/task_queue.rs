//! Bounds the blocking tasks and streamed responses of the node, and the share of each repository.

use std::hash::{BuildHasher, Hash};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::FixedState;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::{Error, Result};

/// While a task has waited this long, new ones are refused at once. A burst thus completes, and a standing
/// queue does not form.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each streamed response occupies a thread for as long as its client takes.
const MAX_STREAM_COUNT: usize = 640;
const MAX_STREAMS_PER_REPOSITORY: usize = 512;
/// Repositories are hashed to this many quotas, so that none has a state of its own.
const QUOTA_COUNT: usize = 256;

/// Bounds the tasks that run at once. The others wait in order of arrival.
pub(crate) struct TaskQueue {
    permits: Arc<Semaphore>,
    /// Each task that has waited for `MAX_ADMISSION_DELAY` holds a clone.
    overdue_tasks: Arc<()>,
}

impl TaskQueue {
    pub fn new(task_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(task_count)), overdue_tasks: Arc::default() }
    }

    pub async fn acquire_permit(&self) -> Result<OwnedSemaphorePermit> {
        let build_error =
            |delay| Error::from_overload(format_args!("a request waited {delay:?} for a thread"));
        if Arc::strong_count(&self.overdue_tasks) > 1 {
            return Err(build_error(MAX_ADMISSION_DELAY));
        }
        let mut acquisition = pin!(self.permits.clone().acquire_owned());
        let result = match timeout(MAX_ADMISSION_DELAY, &mut acquisition).await {
            Err(_) => {
                let _overdue_task = self.overdue_tasks.clone();
                timeout(QUEUE_TIMEOUT - MAX_ADMISSION_DELAY, acquisition).await
            }
            result => result,
        };
        result.ok().and_then(Result::ok).ok_or_else(|| build_error(QUEUE_TIMEOUT))
    }
}

/// The limits on fetches and reads of objects, or on the creation of commits.
struct ReadQuota {
    queue: TaskQueue,
    max_stream_count: usize,
    stream_permits: Arc<Semaphore>,
}

impl ReadQuota {
    fn new(task_count: usize, max_stream_count: usize) -> Arc<Self> {
        let stream_permits = Arc::new(Semaphore::new(max_stream_count));
        Arc::new(Self { queue: TaskQueue::new(task_count), max_stream_count, stream_permits })
    }

    fn acquire_stream_permit(&self) -> Result<OwnedSemaphorePermit> {
        self.stream_permits.clone().try_acquire_owned().map_err(|_| {
            Error::from_overload(format_args!("{} large responses are in progress", self.max_stream_count))
        })
    }
}

/// The quota of a repository and that of the node. The backlog of a repository waits for the first.
pub(crate) struct ReadQuotas([Arc<ReadQuota>; 2]);

pub(crate) type ReadPermits = [OwnedSemaphorePermit; 2];

impl ReadQuotas {
    pub async fn acquire_task_permits(&self) -> Result<ReadPermits> {
        Ok([self.0[0].queue.acquire_permit().await?, self.0[1].queue.acquire_permit().await?])
    }

    pub fn acquire_stream_permits(&self) -> Result<ReadPermits> {
        Ok([self.0[0].acquire_stream_permit()?, self.0[1].acquire_stream_permit()?])
    }
}

pub(crate) struct ReadQuotaTable {
    repository_quotas: Vec<Arc<ReadQuota>>,
    node_quota: Arc<ReadQuota>,
}

impl ReadQuotaTable {
    /// One repository may run `task_count` tasks, and the node half as many more.
    pub fn new(task_count: usize) -> Self {
        let create_quota = |_| ReadQuota::new(task_count, MAX_STREAMS_PER_REPOSITORY);
        Self {
            repository_quotas: (0..QUOTA_COUNT).map(create_quota).collect(),
            node_quota: ReadQuota::new(task_count + task_count / 2, MAX_STREAM_COUNT),
        }
    }

    pub fn get_quotas(&self, repository: impl Hash) -> ReadQuotas {
        let index = FixedState::default().hash_one(repository) as usize % QUOTA_COUNT;
        ReadQuotas([self.repository_quotas[index].clone(), self.node_quota.clone()])
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn refuses_at_once_while_a_task_is_overdue() {
        let queue = TaskQueue::new(1);
        let permit = queue.acquire_permit().await.unwrap();
        let mut overdue_task = pin!(queue.acquire_permit());
        assert!(
            (&mut overdue_task).now_or_never().is_none() && queue.acquire_permit().now_or_never().is_none()
        );
        timeout(MAX_ADMISSION_DELAY, &mut overdue_task).await.unwrap_err();
        let error = queue.acquire_permit().now_or_never().unwrap().unwrap_err();
        assert_eq!(error.to_string(), "overloaded: a request waited 1s for a thread");
        drop(permit);
        drop(overdue_task.await.unwrap());
        drop(queue.acquire_permit().await.unwrap());
    }

    #[tokio::test]
    async fn admits_a_read_beside_the_backlog_of_another_repository() {
        let table = ReadQuotaTable::new(16);
        let (busy, idle) = (table.get_quotas("a/busy"), table.get_quotas("a/idle"));
        let mut backlog: Vec<_> = (0..100).map(|_| Box::pin(busy.acquire_task_permits())).collect();
        let permits: Vec<_> = backlog.iter_mut().filter_map(FutureExt::now_or_never).collect();
        assert_eq!(permits.len(), 16);
        drop(idle.acquire_task_permits().now_or_never().unwrap().unwrap());

        let streams = [&busy, &idle]
            .map(|quotas| std::iter::from_fn(|| quotas.acquire_stream_permits().ok()).collect::<Vec<_>>());
        let expected = [MAX_STREAMS_PER_REPOSITORY, MAX_STREAM_COUNT - MAX_STREAMS_PER_REPOSITORY];
        assert_eq!(streams.each_ref().map(Vec::len), expected);
    }
}
