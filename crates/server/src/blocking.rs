//! Runs the expensive parts of requests on the low-priority threads, with bounded concurrency.

use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use refquorum_cluster::Cluster;
use refquorum_git::{CancellationGuard, MemoryBudget, Reservation, ShortagePolicy};
use refquorum_transport::Body;
use refquorum_transport::body::{BodyWriter, box_body, create_chunked_channel_body, create_full_body};
use refquorum_types::RepositoryId;
use tokio::sync::oneshot;

use crate::connection::get_executor_kind;
use crate::error::Result;
use crate::task_queue::{ReadPermits, ReadQuotaTable, ReadQuotas, TaskQueue};

const TASKS_PER_WORKER_THREAD: usize = 4;
const MIN_TASK_COUNT: usize = 16;
/// A response up to this size is sent whole, with its length.
const MAX_BUFFERED_RESPONSE_SIZE: usize = 256 << 10;
/// The memory of the output buffers of a task, and the additional memory of those of a stream.
const TASK_BUFFER_SIZE: usize = 2 * MAX_BUFFERED_RESPONSE_SIZE;
const STREAM_BUFFER_SIZE: usize = 512 << 10;
const STREAM_CHUNK_SIZE: usize = 256 << 10;
/// Input up to this size is parsed on the calling thread.
const MAX_INLINE_INPUT_SIZE: usize = 32 << 10;
/// Bounds the work of a query that its cost limits underestimate. The load balancers wait longer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct BlockingTasks {
    cluster: Arc<Cluster>,
    /// Fetches and reads of objects have their own queues, so that they delay no write.
    read_quotas: ReadQuotaTable,
    query_quotas: ReadQuotaTable,
    commit_quotas: ReadQuotaTable,
    task_queue: TaskQueue,
    hot_task_queue: TaskQueue,
}

impl BlockingTasks {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let task_count = MIN_TASK_COUNT.max(cluster.context.config.worker_threads * TASKS_PER_WORKER_THREAD);
        Self {
            cluster,
            read_quotas: ReadQuotaTable::new(task_count),
            query_quotas: ReadQuotaTable::new(task_count),
            commit_quotas: ReadQuotaTable::new(task_count),
            task_queue: TaskQueue::new(task_count),
            hot_task_queue: TaskQueue::new(task_count),
        }
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let queue = if get_executor_kind().is_hot { &self.hot_task_queue } else { &self.task_queue };
        let permit = queue.acquire_permit().await?;
        self.cluster.context.run_blocking(move || (task(), permit).0).await
    }

    /// Like [`Self::run_task`], for the creation of a commit. One repository cannot take all permits.
    pub async fn run_commit_task<T: Send + 'static>(
        &self,
        repository: &RepositoryId,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permits = self.commit_quotas.get_quotas(repository).acquire_task_permits().await?;
        self.cluster.context.run_blocking(move || (task(), permits).0).await
    }

    /// Like [`Self::run_task`], for a task that no write depends on. Dropping the future cancels the task.
    pub async fn run_read_task<T: Send + 'static>(
        &self,
        repository: &RepositoryId,
        task: impl FnOnce(&Reservation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reservation, _guard) = self.admit_read(&self.read_quotas.get_quotas(repository)).await?;
        self.cluster.context.run_blocking(move || task(&reservation)).await
    }

    /// Like [`Self::run_read_task`], for a read of the JSON API. It has its own queues, so that long traversals delay
    /// no fetch. The task fails after [`QUERY_TIMEOUT`].
    pub async fn run_query_task<T: Send + 'static>(
        &self,
        repository: &RepositoryId,
        task: impl FnOnce(&Reservation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reservation, guard) = self.admit_read(&self.query_quotas.get_quotas(repository)).await?;
        wait_for_query(self.cluster.context.run_blocking(move || task(&reservation)), guard).await
    }

    /// The permits bound the small tasks. The memory budget bounds a task that has become large, until its end.
    /// The guard must live as long as the result of the task is needed.
    async fn admit_read(&self, quotas: &ReadQuotas) -> Result<(Reservation, CancellationGuard)> {
        let mut reservation =
            self.cluster.context.memory_budget.create_read_reservation(ShortagePolicy::WaitOrFail);
        reservation.hold_while_small(quotas.acquire_task_permits().await?);
        let guard = reservation.create_cancellation_guard();
        Ok((reservation, guard))
    }

    /// Runs `task`, whose cost is proportional to `input_size`, on the calling thread if that is small.
    pub async fn run_sized_task<T: Send + 'static>(
        &self,
        input_size: usize,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if input_size <= MAX_INLINE_INPUT_SIZE { task() } else { Box::pin(self.run_task(task)).await }
    }

    /// Returns a body with the output of `task`. If `task` fails before it has flushed or filled the buffer,
    /// its error is returned. A later failure truncates the response. Dropping the future or the body cancels `task`,
    /// even while that writes nothing.
    pub async fn stream_output(
        &self,
        repository: &RepositoryId,
        request_id: &str,
        task: impl FnOnce(&Reservation, &mut dyn Write) -> Result<()> + Send + 'static,
    ) -> Result<Body> {
        self.start_output_task(repository, request_id, task).await?.await
    }

    /// Like [`Self::stream_output`], but returns as soon as `task` is admitted.
    pub async fn start_output_task(
        &self,
        repository: &RepositoryId,
        request_id: &str,
        task: impl FnOnce(&Reservation, &mut dyn Write) -> Result<()> + Send + 'static,
    ) -> Result<BoxFuture<'static, Result<Body>>> {
        let quotas = self.read_quotas.get_quotas(repository);
        let (reservation, guard) = self.admit_read(&quotas).await?;
        let (sender, receiver) = oneshot::channel();
        let (request_id, budget) = (request_id.to_owned(), self.cluster.context.memory_budget.clone());
        drop(self.cluster.context.run_blocking(move || {
            let mut output = ResponseOutput {
                reservation: &reservation,
                stream_permits: None,
                quotas,
                sender: Some(sender),
                buffer: Vec::new(),
                writer: None,
            };
            let result = reservation.charge_bytes(TASK_BUFFER_SIZE).map_err(Into::into);
            let result = result.and_then(|()| task(&reservation, &mut output));
            output.finish_output(result, &budget, &request_id);
        }));
        Ok(Box::pin(async {
            let body: Body = receiver.await.expect("the task sends a body or an error")?;
            if body.size_hint().exact().is_some() {
                return Ok(body);
            }
            Ok(box_body(body.map_err(move |error| {
                let _guard = &guard;
                error
            })))
        }))
    }
}

async fn wait_for_query<T>(task: impl Future<Output = Result<T>>, guard: CancellationGuard) -> Result<T> {
    let mut task = pin!(task);
    if let Ok(result) = tokio::time::timeout(QUERY_TIMEOUT, &mut task).await {
        return result;
    }
    guard.expire_task("max_read_seconds", QUERY_TIMEOUT);
    task.await
}

/// Buffers a small response. A large or slow one exchanges its task permits for stream permits, so that
/// clones and slow clients cannot delay small fetches.
struct ResponseOutput<'a> {
    reservation: &'a Reservation,
    stream_permits: Option<ReadPermits>,
    quotas: ReadQuotas,
    sender: Option<oneshot::Sender<Result<Body>>>,
    buffer: Vec<u8>,
    writer: Option<BodyWriter>,
}

impl ResponseOutput<'_> {
    fn admit_stream(&mut self) -> Result<()> {
        self.stream_permits = Some(self.quotas.acquire_stream_permits()?);
        Ok(self.reservation.start_stream(STREAM_BUFFER_SIZE)?)
    }

    fn start_stream(&mut self) -> io::Result<&mut BodyWriter> {
        if let Some(sender) = self.sender.take() {
            match self.admit_stream() {
                Ok(()) => {
                    let (writer, body) = create_chunked_channel_body(STREAM_CHUNK_SIZE);
                    // If the request was dropped, so is the body, and the next write fails.
                    drop(sender.send(Ok(body)));
                    self.writer.insert(writer).write_all(&std::mem::take(&mut self.buffer))?;
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        }
        self.writer.as_mut().ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn finish_output(self, result: Result<()>, budget: &Arc<MemoryBudget>, request_id: &str) {
        match (self.sender, self.writer, result) {
            (Some(sender), _, result) => {
                let content = result.and_then(|()| Ok(budget.reserve_response(self.buffer.into())?));
                drop(sender.send(content.map(create_full_body)));
            }
            (None, Some(writer), Ok(())) => drop(writer.finish()),
            // A failed body would discard the error message in the output. The client detects a truncated pack by
            // its trailer, and a truncated file by its `Content-Length`.
            (None, Some(writer), Err(error)) => {
                if writer.finish().is_ok() && !error.is_disconnection() {
                    error.log_error(request_id);
                }
            }
            (None, None, _) => {}
        }
    }
}

impl Write for ResponseOutput<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.sender.is_some() && self.buffer.len() + data.len() <= MAX_BUFFERED_RESPONSE_SIZE {
            return self.buffer.write(data);
        }
        self.start_stream()?.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.start_stream()?.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fails_a_query_after_its_timeout() {
        let mut reservation = MemoryBudget::new(1 << 30).create_read_reservation(ShortagePolicy::Fail);
        let guard = reservation.create_cancellation_guard();
        let task = async {
            for _ in 0..2 * QUERY_TIMEOUT.as_secs() {
                reservation.charge_bytes(0)?;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            Ok(())
        };
        let message = wait_for_query(task, guard).await.unwrap_err().to_string();
        assert!(message.contains("exceeds the limit max_read_seconds=120"), "{message}");
    }
}
