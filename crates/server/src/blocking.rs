//! Runs the expensive parts of requests on the low-priority threads, with bounded concurrency.

use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use refquorum_cluster::Cluster;
use refquorum_transport::Body;
use refquorum_transport::body::{BodyWriter, create_channel_body, create_full_body};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use crate::error::{Error, Result};

const TASKS_PER_WORKER_THREAD: usize = 4;
const MIN_TASK_COUNT: usize = 16;
/// While a task has waited this long, new ones are refused at once. A burst thus completes, and a standing
/// queue does not form.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each streamed response occupies a thread for as long as its client takes.
const MAX_STREAM_COUNT: usize = 512;
/// A response up to this size is sent whole, with its length.
const MAX_BUFFERED_RESPONSE_SIZE: usize = 256 << 10;
/// Input up to this size is parsed on the calling thread.
const MAX_INLINE_INPUT_SIZE: usize = 32 << 10;

/// Bounds the tasks that run at once. The others wait in order of arrival.
struct TaskQueue {
    permits: Arc<Semaphore>,
    /// Each task that has waited for `MAX_ADMISSION_DELAY` holds a clone.
    late_tasks: Arc<()>,
}

impl TaskQueue {
    fn new(task_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(task_count)), late_tasks: Arc::default() }
    }

    async fn acquire_permit(&self) -> Result<OwnedSemaphorePermit> {
        let build_error =
            |delay| Error::from_overload(format_args!("a request waited {delay:?} for a thread"));
        if Arc::strong_count(&self.late_tasks) > 1 {
            return Err(build_error(MAX_ADMISSION_DELAY));
        }
        let mut acquisition = pin!(self.permits.clone().acquire_owned());
        let result = match timeout(MAX_ADMISSION_DELAY, &mut acquisition).await {
            Err(_) => {
                let _late_task = self.late_tasks.clone();
                timeout(QUEUE_TIMEOUT - MAX_ADMISSION_DELAY, acquisition).await
            }
            result => result,
        };
        result.ok().and_then(Result::ok).ok_or_else(|| build_error(QUEUE_TIMEOUT))
    }
}

pub(crate) struct BlockingTasks {
    cluster: Arc<Cluster>,
    /// Fetches and reads of objects have their own queue, so that they delay no write.
    read_queue: TaskQueue,
    task_queue: TaskQueue,
    stream_permits: Arc<Semaphore>,
}

impl BlockingTasks {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let task_count = MIN_TASK_COUNT.max(cluster.get_config().worker_threads * TASKS_PER_WORKER_THREAD);
        Self {
            cluster,
            read_queue: TaskQueue::new(task_count),
            task_queue: TaskQueue::new(task_count),
            stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT)),
        }
    }

    async fn run_in_queue<T: Send + 'static>(
        &self,
        queue: &TaskQueue,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = queue.acquire_permit().await?;
        self.cluster.run_blocking(move || (task(), permit).0).await
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_in_queue(&self.task_queue, task).await
    }

    /// Like [`Self::run_task`], for a task that no write depends on.
    pub async fn run_read_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_in_queue(&self.read_queue, task).await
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
    /// its error is returned. A later failure aborts the response.
    pub async fn stream_output(
        &self,
        request_id: &str,
        task: impl FnOnce(&mut dyn Write) -> Result<()> + Send + 'static,
    ) -> Result<Body> {
        let (sender, receiver) = oneshot::channel();
        let mut output = ResponseOutput {
            permit: self.read_queue.acquire_permit().await?,
            stream_permits: self.stream_permits.clone(),
            sender: Some(sender),
            buffer: Vec::new(),
            writer: None,
        };
        let request_id = request_id.to_owned();
        drop(self.cluster.run_blocking(move || {
            let result = task(&mut output);
            output.finish_output(result, &request_id);
        }));
        receiver.await.expect("the task sends a body or an error")
    }
}

/// Buffers a small response. A large or slow one exchanges its task permit for a stream permit, so that
/// clones and slow clients cannot delay small fetches.
struct ResponseOutput {
    permit: OwnedSemaphorePermit,
    stream_permits: Arc<Semaphore>,
    sender: Option<oneshot::Sender<Result<Body>>>,
    buffer: Vec<u8>,
    writer: Option<BodyWriter>,
}

impl ResponseOutput {
    fn start_stream(&mut self) -> io::Result<&mut BodyWriter> {
        if let Some(sender) = self.sender.take() {
            if let Ok(permit) = self.stream_permits.clone().try_acquire_owned() {
                let (writer, body) = create_channel_body();
                self.permit = permit;
                // If the request was dropped, so is the body, and the next write fails.
                drop(sender.send(Ok(body)));
                self.writer.insert(writer).write_all(&std::mem::take(&mut self.buffer))?;
            } else {
                let reason = format!("{MAX_STREAM_COUNT} large responses are in progress");
                drop(sender.send(Err(Error::from_overload(reason))));
            }
        }
        self.writer.as_mut().ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn finish_output(self, result: Result<()>, request_id: &str) {
        match (self.sender, self.writer, result) {
            (Some(sender), _, result) => drop(sender.send(result.map(|()| create_full_body(self.buffer)))),
            (None, Some(writer), Ok(())) => drop(writer.finish()),
            // The flush delivers an error message in the output, and fails if the client has disconnected.
            (None, Some(mut writer), Err(error)) => {
                if writer.flush().is_ok() && !error.is_disconnection() {
                    error.log_error(request_id);
                }
            }
            (None, None, _) => {}
        }
    }
}

impl Write for ResponseOutput {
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
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn refuses_at_once_while_a_task_is_late() {
        let queue = TaskQueue::new(1);
        let permit = queue.acquire_permit().await.unwrap();
        let mut late_task = pin!(queue.acquire_permit());
        assert!((&mut late_task).now_or_never().is_none() && queue.acquire_permit().now_or_never().is_none());
        timeout(MAX_ADMISSION_DELAY, &mut late_task).await.unwrap_err();
        let error = queue.acquire_permit().now_or_never().unwrap().unwrap_err();
        assert_eq!(error.to_string(), "overloaded: a request waited 1s for a thread");
        drop(permit);
        drop(late_task.await.unwrap());
        drop(queue.acquire_permit().await.unwrap());
    }
}
