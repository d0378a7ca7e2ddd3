//! The event feed of one repository and of the cluster. `docs/events.md` states its guarantees and their reasons.
//!
//! Every replica logs each change that it applies or merges. A reader follows the logs of all nodes, so it needs no
//! order among them, and a cursor is a position in each.

mod cursor;
mod event;
mod log;
pub(crate) mod maintenance;
mod reader;
mod source;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::{NodeId, RepositoryId};
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::cursor::EventCursor;
pub(crate) use self::event::Annotation;
pub use self::event::{Event, EventKind};
pub(crate) use self::log::EventLog;
use self::log::hash_repository;
use self::reader::Scope;
use self::source::{ReadEntries, WatchEntries};
use crate::rpc::{Router, Service};
use crate::{NodeContext, Result};

/// Microseconds since 1970.
pub(crate) type Stamp = u64;

const SECOND: Stamp = 1_000_000;
/// A node refuses a reader whose clock is further ahead, because its later stamps must exceed that time.
const MAX_CLOCK_SKEW: Stamp = 5 * SECOND;
/// An event is not repeated if its replicas log it within this time.
const OVERLAP: Stamp = SECOND / 10;
/// After a change of the seats, a reader reads the copied entries of this time before its position.
const MAX_COPY_OVERLAP: Stamp = 2 * SECOND;
/// A waiting reader reads the nodes at most and at least this often.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(10);
const MAX_READ_INTERVAL: Duration = Duration::from_secs(5);
const WATCH_RETRY_DELAY: Duration = Duration::from_secs(1);

fn convert_duration(duration: Duration) -> Stamp {
    duration.as_micros().try_into().unwrap_or(Stamp::MAX)
}

pub struct EventPage {
    pub events: Vec<Event>,
    pub next_cursor: EventCursor,
}

#[derive(Default)]
struct NodeWatch {
    latest_stamp: Stamp,
    is_running: bool,
}

pub struct EventFeed {
    context: Arc<NodeContext>,
    /// All waiting readers of the cluster's feed share one request per node.
    watches: Mutex<BTreeMap<NodeId, NodeWatch>>,
    /// The highest stamp that a watch has reported. It also notifies the end of each watch.
    reported_stamp: watch::Sender<Stamp>,
}

impl Service for EventFeed {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<ReadEntries>(self);
        router.add_rpc::<WatchEntries>(self);
    }
}

impl EventFeed {
    pub(crate) fn new(context: Arc<NodeContext>) -> Self {
        Self { context, watches: Mutex::default(), reported_stamp: watch::Sender::new(0) }
    }

    pub(crate) fn start_tasks(&self) {
        self.context.spawn_task(self.context.clone().run_event_maintenance());
    }

    /// Returns the events after `cursor`, of all repositories or of one in which this node has a seat. It waits up to
    /// `timeout` for the first. Without a cursor it returns the present position.
    pub async fn read_events(
        self: &Arc<Self>,
        repository: Option<&RepositoryId>,
        cursor: Option<EventCursor>,
        timeout: Duration,
    ) -> Result<EventPage> {
        let deadline = Instant::now() + timeout;
        let Some(mut cursor) = cursor else {
            let scope = Scope::new(&*self.context.require_map()?, repository);
            return Ok(EventPage { events: Vec::new(), next_cursor: self.create_cursor(&scope).await? });
        };
        let mut signal = repository.map(|id| self.context.event_log.watch_repository(hash_repository(id)));
        loop {
            let (started_at, until) = (Instant::now(), self.context.get_stamp());
            let scope = Scope::new(&*self.context.require_map()?, repository);
            let (page, end) = self.read_page(&scope, &cursor, until).await?;
            if !page.events.is_empty() || (end == until && Instant::now() >= deadline) {
                return Ok(page);
            }
            cursor = page.next_cursor;
            let wait_for_entry = async {
                tokio::time::sleep_until(started_at + MIN_READ_INTERVAL).await;
                match &mut signal {
                    Some(signal) => _ = signal.changed().await,
                    None => self.wait_for_any_entry(&scope, until).await,
                }
            };
            if end == until {
                tokio::time::timeout_at(deadline.min(started_at + MAX_READ_INTERVAL), wait_for_entry)
                    .await
                    .ok();
            }
        }
    }

    async fn wait_for_any_entry(self: &Arc<Self>, scope: &Scope<'_>, after: Stamp) {
        let mut reported_stamp = self.reported_stamp.subscribe();
        while *reported_stamp.borrow_and_update() <= after {
            scope.nodes.iter().for_each(|node| self.start_watch(*node));
            reported_stamp.changed().await.ok();
        }
    }

    fn start_watch(self: &Arc<Self>, node: NodeId) {
        let mut watches = self.watches.lock();
        let watch = watches.entry(node).or_default();
        if std::mem::replace(&mut watch.is_running, true) {
            return;
        }
        let (feed, known_stamp) = (self.clone(), watch.latest_stamp);
        self.context.spawn_task(async move {
            let result = feed.call_node(node, WatchEntries(known_stamp)).await;
            if result.is_err() {
                tokio::time::sleep(WATCH_RETRY_DELAY).await;
            }
            let latest_stamp = result.unwrap_or(known_stamp);
            feed.watches.lock().insert(node, NodeWatch { latest_stamp, is_running: false });
            // A node whose clock has jumped ahead must not keep the readers from waiting.
            let stamp = latest_stamp.min(feed.context.get_stamp() + MAX_CLOCK_SKEW)
                * Stamp::from(latest_stamp != known_stamp);
            feed.reported_stamp.send_modify(|reported| *reported = stamp.max(*reported));
        });
    }
}
