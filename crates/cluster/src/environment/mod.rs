//! Everything through which a node meets the outside, except its storage. A simulation replaces it.
//!
//! Monotonic time and sleeps come from `tokio::time`, whose clock a simulation pauses.

mod keepalive;
mod peer_network;
mod runtimes;
mod system;
mod vm_generation;

use std::io::{self, BufRead, Write};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::SystemTime;

use futures_util::FutureExt;
use futures_util::future::Fuse;
use refquorum_transport::{Body, BoxFuture};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub(crate) use keepalive::{KEEPALIVE_INTERVAL, TRANSFER_IDLE_TIMEOUT};
pub use peer_network::PeerNetwork;
pub use runtimes::BackgroundRuntime;
pub(crate) use system::SystemEnvironment;
pub(crate) use vm_generation::VmGeneration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Executor {
    Workers,
    /// Runs the peers' messages, so that client requests cannot delay a vote or a barrier.
    Frames,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingPool {
    LowPriority,
    /// For work that takes locks which pushes need.
    NormalPriority,
}

/// Handles the expired deadlines, and returns the next one.
pub type TimerCallback = Box<dyn FnMut() -> Option<Instant> + Send>;
/// Makes a timer run its callback again soon.
pub type TimerWaker = Box<dyn Fn() + Send + Sync>;
/// Writes a body, and returns whether it is complete.
pub type BodyProducer = Box<dyn FnOnce(&mut dyn Write) -> bool + Send>;
pub type BodyConsumer = Box<dyn FnOnce(&mut dyn BufRead) + Send>;

/// The clock, the randomness and the threads of one node. No method runs its task before it returns.
pub trait Environment: Send + Sync {
    fn get_system_time(&self) -> SystemTime;

    /// Returns the clock that measures retentions. A simulation advances it separately for each node.
    fn get_monotonic_time(&self) -> Instant {
        Instant::now()
    }

    /// Returns the generation counter of the virtual machine at the start of the process, or 0 without one.
    fn get_vm_generation(&self) -> u64;

    /// Ends the process if the generation counter has changed, because its memory may be that of an older snapshot.
    fn exit_if_resumed(&self);

    fn generate_random(&self) -> u64;

    /// Returns the highest version with which this node creates a cluster. A simulated upgrade begins with a lower one.
    fn get_founding_version(&self) -> refquorum_types::ClusterVersion {
        refquorum_types::ClusterVersion::NEWEST
    }

    fn spawn_task(&self, executor: Executor, task: BoxFuture<'static, ()>);

    fn spawn_blocking(&self, pool: BlockingPool, task: Box<dyn FnOnce() + Send>);

    /// Runs `callback` after each wakeup, and at the deadline that it last returned.
    fn start_timer(&self, callback: TimerCallback) -> io::Result<TimerWaker>;

    /// Returns what the blocking `producer` writes. The body fails unless it is complete.
    fn produce_body(&self, producer: BodyProducer) -> Body;

    /// Passes `body`, which a peer's `produce_body` has returned, to the blocking `consumer`.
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
