//! The state that all tasks of one transport share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use refquorum_types::NodeId;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

use crate::link::Link;
use crate::statistics::Counters;
use crate::tls::TlsContext;

pub(crate) struct Shared {
    pub node: NodeId,
    pub heartbeat_interval: Duration,
    pub silence_timeout: Duration,
    pub max_queue_bytes: usize,
    /// The origin of heartbeat timestamps.
    pub start_time: Instant,
    pub tls: watch::Sender<Arc<TlsContext>>,
    pub links: RwLock<HashMap<NodeId, Arc<Link>>>,
    pub pending_links: PendingLinks,
    /// Whether every peer is to get a heartbeat before its turn.
    pub has_heartbeat_request: AtomicBool,
    pub counters: Arc<Counters>,
    pub tasks: TaskSet,
    pub frame_tasks: TaskSet,
}

impl Shared {
    pub fn get_link(&self, node: NodeId) -> Option<Arc<Link>> {
        self.links.read().get(&node).cloned()
    }
}

/// The links that have frames waiting for a flush.
#[derive(Default)]
pub(crate) struct PendingLinks {
    links: Mutex<std::collections::VecDeque<Arc<Link>>>,
    /// Lets a flush with nothing to write skip the lock.
    has_links: AtomicBool,
}

impl PendingLinks {
    /// Adds `link` unless it is present, so the list is bounded even if no flush follows.
    pub fn add_link(&self, link: &Arc<Link>) {
        let mut links = self.links.lock();
        if !links.iter().any(|pending| Arc::ptr_eq(pending, link)) {
            links.push_back(link.clone());
        }
        self.has_links.store(true, Release);
    }

    /// Flushes the links that are pending now. Concurrent callers divide them among themselves.
    pub fn flush(&self) {
        let mut remaining_count = usize::MAX;
        while remaining_count > 0 && self.has_links.load(Acquire) {
            let mut links = self.links.lock();
            let Some(link) = links.pop_front() else { return };
            remaining_count = links.len().min(remaining_count - 1);
            self.has_links.store(!links.is_empty(), Release);
            drop(links);
            link.outbox.flush();
        }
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
