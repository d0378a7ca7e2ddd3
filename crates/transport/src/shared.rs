//! The state that all tasks of one transport share.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use refquorum_types::NodeId;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

use crate::drain::Drain;
use crate::frame::{Frame, FrameKind};
use crate::link::Link;
use crate::outbox::Admission;
use crate::ownership::ConnectionRegistry;
use crate::pacing::Pacer;
use crate::statistics::Counters;
use crate::tls::TlsContext;

pub(crate) struct Shared {
    pub node: NodeId,
    pub protocol_versions: watch::Sender<RangeInclusive<u16>>,
    pub heartbeat_interval: Duration,
    pub silence_timeout: Duration,
    pub max_queue_bytes: usize,
    /// The origin of heartbeat timestamps.
    pub start_time: Instant,
    pub tls: watch::Sender<Arc<TlsContext>>,
    pub links: RwLock<HashMap<NodeId, Arc<Link>>>,
    pub pacer: Pacer,
    /// Whether every peer is to get a heartbeat before its turn.
    pub has_heartbeat_request: AtomicBool,
    pub counters: Arc<Counters>,
    pub drain: Drain,
    pub connections: ConnectionRegistry,
    pub tasks: TaskSet,
    pub frame_tasks: TaskSet,
}

impl Shared {
    pub fn get_link(&self, node: NodeId) -> Option<Arc<Link>> {
        self.links.read().get(&node).cloned()
    }

    /// Queues `frame` until the next flush of the pacer. Returns false if it was dropped.
    pub fn enqueue_frame(&self, link: &Arc<Link>, kind: FrameKind, frame: Frame) -> bool {
        let length = frame.get_length();
        let admission = link.push_frame(kind, frame);
        match admission {
            Admission::NeedsFlush => self.pacer.add_link(link),
            Admission::Appended => {}
            Admission::Dropped => self.counters.dropped.add_frames(1, length),
        }
        admission != Admission::Dropped
    }
}

/// The tasks of one transport.
pub(crate) struct TaskSet {
    runtime: Handle,
    /// `None` after `shutdown`.
    tasks: Mutex<Option<JoinSet<()>>>,
}

impl TaskSet {
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, tasks: Mutex::new(Some(JoinSet::new())) }
    }

    /// Drops `task` and returns `None` after `shutdown`.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> Option<AbortHandle> {
        let mut tasks = self.tasks.lock();
        let tasks = tasks.as_mut()?;
        while tasks.try_join_next().is_some() {}
        Some(tasks.spawn_on(task, &self.runtime))
    }

    /// Aborts all tasks and waits until they are dropped.
    pub async fn shutdown(&self) {
        let tasks = self.tasks.lock().take();
        if let Some(mut tasks) = tasks {
            tasks.shutdown().await;
        }
    }
}
