//! Answers a consumer's request: with its first cursor, or with the next page once that has an event.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::cursor::Positions;
use super::feed::{Feed, FeedHandle};
use super::{EventCursor, Events};
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventKind, Scope};
use crate::replica_host::majority_read::call_nodes;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Repository, Result};

/// How long a request waits for a majority of every group, or for the cluster map of its cursor.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a refresh waits for a node that no majority needs.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(500);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at which a waiting request checks its feed for a new map and for failed sources.
const FEED_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A request that finds only duplicates and filtered events returns an empty page this long after its timeout.
const MAX_EXTRA_SCAN_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub struct EventPage {
    pub events: Vec<Event>,
    pub next_cursor: EventCursor,
}

/// Makes the receiver answer a request for the cluster's feed, so that one node per site follows all logs.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadClusterPage {
    cursor: Option<EventCursor>,
    timeout: Duration,
    owners: Option<Vec<String>>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum PageError {
    CursorExpired(String),
    NoQuorum(String),
}

impl Rpc for ReadClusterPage {
    const PATH: &'static str = "/read-cluster-events";
    const TIMEOUT: Duration = Duration::from_mins(6);
    type Service = Events;
    type Response = Result<EventPage, PageError>;

    async fn execute(self, events: &Arc<Events>, _caller: NodeId) -> RpcResult<Self::Response> {
        let mut is_stopping = events.is_stopping.subscribe();
        let result = tokio::select! {
            biased;
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => return Err("the node is shutting down".into()),
            result = events.read_page(&Scope::Cluster, self.cursor, self.timeout, self.owners.as_deref()) => result,
        };
        match result {
            Err(Error::CursorExpired(message)) => Ok(Err(PageError::CursorExpired(message))),
            Err(Error::NoQuorum(message)) => Ok(Err(PageError::NoQuorum(message))),
            result => Ok(Ok(result?)),
        }
    }
}

/// Returns `event` as a reader of `owners` sees it. A rename to another owner appears as a deletion.
fn restrict_event(mut event: Event, owners: &[String]) -> Option<Event> {
    let is_readable = |name: &RepositoryName| owners.iter().any(|owner| owner == name.get_owner());
    event.previous_name = event.previous_name.filter(is_readable);
    if !event.repository_name.as_ref().is_some_and(is_readable) {
        (event.id.kind, event.repository_name) = (EventKind::Deleted, Some(event.previous_name.take()?));
    }
    Some(event)
}

impl Events {
    /// Returns the events of `repository` after `cursor`, and waits up to `timeout` for the first. A barrier follows, which
    /// confirms the name and reveals the revocations.
    pub async fn read_repository_events(
        self: &Arc<Self>,
        repository: &Repository,
        cursor: Option<EventCursor>,
        timeout: Duration,
    ) -> Result<EventPage> {
        // The local replica then has recorded or skipped every acknowledged update.
        if cursor.is_none() || timeout.is_zero() || !self.context.has_version(ClusterVersion::V7) {
            repository.read_all_refs().await?;
        }
        self.context.require_version(ClusterVersion::V7, "an event feed")?;
        let scope = Scope::Repository(repository.get_id().clone());
        let mut read = std::pin::pin!(self.read_page(&scope, cursor, timeout, None));
        loop {
            // A cached name may belong to an earlier repository, which gets no further event.
            let monitor_replica = async {
                repository.confirm_root().await?;
                repository.wait_for_isolation().await
            };
            let result = tokio::select! {
                biased;
                result = &mut read => Some(result),
                result = monitor_replica => result.map(|()| None)?,
            };
            repository.read_refs([]).await?;
            if let Some(mut page) = result.transpose()? {
                for event in &mut page.events {
                    event.repository_name.get_or_insert_with(|| repository.entry.get_creation_name().clone());
                }
                return Ok(page);
            }
        }
    }

    /// Like [`Self::read_repository_events`], for the repositories of `owners`, or for all. No barrier follows.
    pub async fn read_cluster_events(
        self: &Arc<Self>,
        cursor: Option<EventCursor>,
        timeout: Duration,
        owners: Option<Vec<String>>,
    ) -> Result<EventPage> {
        self.context.require_version(ClusterVersion::V7, "an event feed")?;
        let (started_at, request) = (Instant::now(), ReadClusterPage { cursor, timeout, owners });
        match call_nodes(self, Vec::from_iter(self.select_cluster_reader()), request.clone()).next().await {
            Some((_, Ok(page))) => Ok(page),
            Some((_, Err(PageError::CursorExpired(message)))) => Err(Error::CursorExpired(message)),
            Some((_, Err(PageError::NoQuorum(message)))) => Err(Error::NoQuorum(message)),
            None => {
                let timeout = timeout.saturating_sub(started_at.elapsed());
                self.read_page(&Scope::Cluster, request.cursor, timeout, request.owners.as_deref()).await
            }
        }
    }

    /// Ends the requests that peers have passed to this node, which then answer them themselves.
    pub(crate) fn refuse_peer_readers(&self) {
        self.is_stopping.send_replace(true);
    }

    /// Returns the first responsive occupant of the system group in this site, unless that is this node.
    fn select_cluster_reader(&self) -> Option<NodeId> {
        let (context, map) = (&self.context, self.context.membership.get_map()?);
        let is_candidate = |node: &NodeId| {
            map.get_node(*node).is_some_and(|node| node.site == context.config.site)
                && context.is_node_responsive(*node)
        };
        let node =
            map.get_group(RepositoryId::SYSTEM.group)?.seats.iter().map(|seat| seat.node).find(is_candidate);
        // In a partial partition, the other node may reach fewer logs than this one.
        node.filter(|node| *node != context.node_id && context.peer_connectivity.is_uniform())
    }

    async fn read_page(
        self: &Arc<Self>,
        scope: &Scope,
        cursor: Option<EventCursor>,
        timeout: Duration,
        owners: Option<&[String]>,
    ) -> Result<EventPage> {
        let Some(mut cursor) = cursor else {
            let (handle, ends) = self.refresh_feed(scope).await?;
            let next_cursor =
                Positions::from_ends(&handle.feed.topology, &ends).build_cursor(&handle.feed.topology);
            return Ok(EventPage { events: Vec::new(), next_cursor });
        };
        let (deadline, mut refreshed_handle) = (Instant::now() + timeout, None::<Arc<FeedHandle>>);
        loop {
            let mut view_changes = self.context.membership.view_changes.subscribe();
            let handle = match &refreshed_handle {
                Some(handle) => handle.clone(),
                None => self.open_cursor_feed(scope, &cursor).await?,
            };
            let mut new_events = handle.feed.new_events.subscribe();
            let mut page = self.advance_cursor(&handle.feed, &mut cursor).await?;
            if let Some(owners) = owners {
                page.events =
                    page.events.into_iter().filter_map(|event| restrict_event(event, owners)).collect();
            } else if *scope == Scope::Cluster {
                // Omits the renames of purged repositories.
                page.events.retain(|event| event.repository_name.is_some());
            }
            let now = Instant::now();
            if !page.events.is_empty() || (page.has_more && now >= deadline + MAX_EXTRA_SCAN_TIME) {
                return Ok(EventPage { events: page.events, next_cursor: cursor });
            } else if page.has_more {
                tokio::task::yield_now().await;
            } else if refreshed_handle.is_some() && page.has_majority {
                return Ok(EventPage { events: page.events, next_cursor: cursor });
            } else if refreshed_handle.is_some() || has_lost_majority(&handle.feed) {
                return Err(self.build_no_majority_error());
            } else if now >= deadline {
                // An empty page states that no acknowledged change is left, which the caches cannot tell.
                refreshed_handle = Some(self.refresh_feed(scope).await?.0);
            } else {
                tokio::select! {
                    biased;
                    _ = timeout_at(deadline.min(now + FEED_POLL_INTERVAL), new_events.changed()) => {}
                    _ = view_changes.changed() => {}
                }
            }
        }
    }

    fn build_no_majority_error(&self) -> Error {
        self.context.build_no_quorum_error(format_args!(
            "fewer than {QUORUM_SIZE} replicas of a group supply their events"
        ))
    }

    /// Opens the feed of `scope` once this node has the map under which `cursor` was issued.
    async fn open_cursor_feed(
        self: &Arc<Self>,
        scope: &Scope,
        cursor: &EventCursor,
    ) -> Result<Arc<FeedHandle>> {
        let started_at = Instant::now();
        loop {
            let handle = self.open_feed(scope)?;
            if handle.feed.topology.feed_id != cursor.feed_id {
                return Err(Error::CursorExpired(
                    "it belongs to another feed, or to an earlier repository of this name".into(),
                ));
            } else if handle.feed.topology.version >= cursor.topology_version {
                return Ok(handle);
            } else if started_at.elapsed() >= MAJORITY_TIMEOUT {
                return Err(Error::NoQuorum("the cluster map of this node is older than the cursor".into()));
            }
            tokio::time::sleep(MAP_POLL_INTERVAL).await;
        }
    }

    /// Makes the feed of `scope` read all reachable logs to their ends, and returns those. Concurrent calls share requests.
    async fn refresh_feed(self: &Arc<Self>, scope: &Scope) -> Result<(Arc<FeedHandle>, Vec<Option<Stamp>>)> {
        let started_at = Instant::now();
        loop {
            let (handle, mut number) = (self.open_feed(scope)?, 0);
            let (feed, mut answers) = (&handle.feed, handle.feed.answers.subscribe());
            feed.refresh_number
                .send_modify(|last_number| (*last_number, number) = (*last_number + 1, *last_number + 1));
            while Arc::ptr_eq(&handle, &self.open_feed(scope)?) {
                let (mut ends, mut has_pending_source) = (Vec::new(), false);
                for cache in feed.caches.iter().map(|cache| cache.lock()) {
                    let end =
                        cache.last_answer.and_then(|(answered, end)| (answered >= number).then_some(end));
                    has_pending_source |= end.is_none() && cache.failing_since.is_none();
                    ends.push(end);
                }
                let has_majority = feed.topology.compute_majority_value(|index| ends[index].is_some());
                if has_majority && (!has_pending_source || started_at.elapsed() >= MINORITY_TIMEOUT) {
                    return Ok((handle, ends));
                } else if !has_pending_source && started_at.elapsed() >= MAJORITY_TIMEOUT {
                    return Err(self.build_no_majority_error());
                }
                _ = tokio::time::timeout(MAP_POLL_INTERVAL, answers.changed()).await;
            }
        }
    }
}

fn has_lost_majority(feed: &Feed) -> bool {
    let is_usable = |index: usize| {
        feed.caches[index].lock().failing_since.is_none_or(|since| since.elapsed() < MAJORITY_TIMEOUT)
    };
    !feed.topology.compute_majority_value(is_usable)
}
