//! Runs the expensive parts of requests on the low-priority threads, with bounded concurrency.

use std::io::{self, Write};
use std::sync::Arc;

use refquorum_cluster::Cluster;
use refquorum_git::{MemoryBudget, Reservation, ShortagePolicy};
use refquorum_scheduler::{
    FairSemaphore, Flow, Permit, Phase, RequestClass, get_current_flow, start_phase, switch_flow,
};
use refquorum_transport::Body;
use refquorum_transport::body::{BodyWriter, create_chunked_body, create_full_body};
use refquorum_types::RepositoryId;
use tokio::sync::oneshot;

use crate::error::Result;
use crate::load_sampling::charge_task;

/// A response up to this size is sent whole, with its length.
const MAX_BUFFERED_RESPONSE_SIZE: usize = 256 << 10;
/// The memory of the output buffers of a task, and the additional memory of those of a stream.
const TASK_BUFFER_SIZE: usize = 2 * MAX_BUFFERED_RESPONSE_SIZE;
const STREAM_BUFFER_SIZE: usize = 512 << 10;
/// Input up to this size is parsed on the calling thread.
const MAX_INLINE_INPUT_SIZE: usize = 32 << 10;

pub(crate) struct BlockingTasks {
    cluster: Arc<Cluster>,
}

impl BlockingTasks {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster }
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _timer = start_phase(Phase::Generation);
        let permit = self.cluster.context.shares.threads.acquire_permit(get_current_flow(), 1).await?;
        self.cluster.context.run_blocking(charge_task(move || (task(), permit).0)).await
    }

    /// Like [`Self::run_task`], for a task that no write depends on.
    pub async fn run_read_task<T: Send + 'static>(
        &self,
        repository: &RepositoryId,
        task: impl FnOnce(&Reservation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _timer = start_phase(Phase::Generation);
        let reservation = self.admit_read(Flow::new(repository, RequestClass::Read)).await?;
        self.cluster.context.run_blocking(charge_task(move || task(&reservation))).await
    }

    /// The permits bound the small tasks. The memory budget bounds a task that has become large, until its end.
    async fn admit_read(&self, flow: Flow) -> Result<Reservation> {
        let reservation = self.cluster.context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        reservation.hold_while_small(self.cluster.context.shares.threads.acquire_permit(flow, 1).await?);
        Ok(reservation)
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
    /// its error is returned. A later failure truncates the response.
    pub async fn stream_output(
        &self,
        repository: &RepositoryId,
        request_id: &str,
        task: impl FnOnce(&Reservation, &mut dyn Write) -> Result<()> + Send + 'static,
    ) -> Result<Body> {
        self.stream_sized_output(repository, request_id, false, task).await
    }

    /// Like [`Self::stream_output`]. If `may_be_large` and no thread permit is free, the task starts with its stream
    /// permit. A burst of clones saturates the cores, so it would otherwise be refused for its own delay.
    pub async fn stream_sized_output(
        &self,
        repository: &RepositoryId,
        request_id: &str,
        may_be_large: bool,
        task: impl FnOnce(&Reservation, &mut dyn Write) -> Result<()> + Send + 'static,
    ) -> Result<Body> {
        let _timer = start_phase(Phase::Generation);
        let (sender, receiver) = oneshot::channel();
        let (flow, streams) =
            (Flow::new(repository, RequestClass::Read), self.cluster.context.shares.streams.clone());
        let (threads, mut stream_permit) = (&self.cluster.context.shares.threads, None);
        let reservation = self.cluster.context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        match threads.try_acquire_permit(flow, 1) {
            Ok(permit) => reservation.hold_while_small(permit),
            Err(_) => {
                stream_permit = may_be_large.then(|| streams.try_acquire_permit(flow, 1).ok()).flatten();
                if stream_permit.is_none() {
                    reservation.hold_while_small(threads.acquire_permit(flow, 1).await?);
                }
            }
        }
        let (request_id, budget) = (request_id.to_owned(), self.cluster.context.memory_budget.clone());
        drop(self.cluster.context.run_blocking(charge_task(move || {
            let mut output = ResponseOutput {
                reservation: &reservation,
                stream_permit,
                flow,
                streams,
                sender: Some(sender),
                buffer: Vec::new(),
                writer: None,
            };
            let result = reservation.charge_bytes(TASK_BUFFER_SIZE).map_err(Into::into);
            let result = result.and_then(|()| task(&reservation, &mut output));
            output.finish_output(result, &budget, &request_id);
        })));
        let body = receiver.await.expect("the task sends a body or an error")?;
        if hyper::body::Body::size_hint(&body).exact().is_none() {
            switch_flow(Flow::new(repository, RequestClass::Stream));
        }
        Ok(body)
    }
}

/// Buffers a small response. A large or slow one exchanges its thread permit for a stream permit, so that
/// clones and slow clients cannot delay small fetches.
struct ResponseOutput<'a> {
    reservation: &'a Reservation,
    stream_permit: Option<Permit>,
    flow: Flow,
    streams: FairSemaphore,
    sender: Option<oneshot::Sender<Result<Body>>>,
    buffer: Vec<u8>,
    writer: Option<BodyWriter>,
}

impl ResponseOutput<'_> {
    fn admit_stream(&mut self) -> Result<()> {
        if self.stream_permit.is_none() {
            self.stream_permit = Some(self.streams.try_acquire_permit(self.flow, 1)?);
        }
        self.reservation.mark_long_lived()?;
        Ok(self.reservation.charge_bytes(STREAM_BUFFER_SIZE)?)
    }

    fn start_stream(&mut self) -> io::Result<&mut BodyWriter> {
        if let Some(sender) = self.sender.take() {
            match self.admit_stream() {
                Ok(()) => {
                    let (writer, body) = create_chunked_body(MAX_BUFFERED_RESPONSE_SIZE);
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
