//! Everything through which a node meets the outside, except its storage. A simulation replaces it.
//!
//! Monotonic time and sleeps come from `tokio::time`, whose clock a simulation pauses.

mod event_loop;
mod peer_network;
mod runtimes;
mod system;

use std::io::{self, BufRead, Write};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::SystemTime;

use futures_util::FutureExt;
use futures_util::future::Fuse;
use refquorum_transport::{Body, BoxFuture};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use peer_network::PeerNetwork;
pub use runtimes::BackgroundRuntime;
pub(crate) use system::SystemEnvironment;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Executor {
    Workers,
    /// The index is below [`Environment::get_loop_count`].
    EventLoop(LoopKind, usize),
}

/// No client request runs on these threads, so none can delay a vote or a barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoopKind {
    /// Reads the peers' messages, and runs the replicas while it keeps up.
    Peers,
    /// Runs the replicas of a peer loop with a backlog.
    Replicas,
    /// Performs the effects of the replicas that have a thread.
    Outputs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingPool {
    LowPriority,
    /// For work that takes locks which pushes need.
    NormalPriority,
}

pub type TimerCallback = Box<dyn FnMut() + Send>;
/// Replaces the deadline of a timer.
pub type TimerSetter = Box<dyn Fn(Instant) + Send + Sync>;
/// Writes a body, and returns whether it is complete.
pub type BodyProducer = Box<dyn FnOnce(&mut dyn Write) -> bool + Send>;
pub type BodyConsumer = Box<dyn FnOnce(&mut dyn BufRead) + Send>;

/// The clock, the randomness and the threads of one node. No method runs its task before it returns.
pub trait Environment: Send + Sync {
    fn get_system_time(&self) -> SystemTime;

    fn generate_random(&self) -> u64;

    /// Returns the number of event loops of each [`LoopKind`].
    fn get_loop_count(&self) -> usize;

    fn spawn_task(&self, executor: Executor, task: BoxFuture<'static, ()>);

    fn spawn_blocking(&self, pool: BlockingPool, task: Box<dyn FnOnce() + Send>);

    /// Returns a timer without a deadline. It runs `callback` once whenever its deadline expires.
    fn start_timer(&self, executor: Executor, callback: TimerCallback) -> io::Result<TimerSetter>;

    /// Returns what the blocking `producer` writes. The body fails unless it is complete.
    fn produce_body(&self, producer: BodyProducer) -> Body;

    /// Passes `body` to the blocking `consumer`.
    fn consume_body(&self, body: Body, consumer: BodyConsumer);
}

/// The result of a task, which runs to its end even if this is dropped. A task is cancelled only when its node
/// stops, and the handle then stays pending.
pub struct TaskHandle<T>(Fuse<oneshot::Receiver<T>>);

impl<T> TaskHandle<T> {
    pub(crate) fn create_channel() -> (oneshot::Sender<T>, Self) {
        let (sender, receiver) = oneshot::channel();
        (sender, Self(receiver.fuse()))
    }
}

impl<T> Future for TaskHandle<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match self.0.poll_unpin(context) {
            Poll::Ready(Ok(result)) => Poll::Ready(result),
            _ => Poll::Pending,
        }
    }
}
