//! Answers a consumer's request: with its first cursor, or with the next page once that has an event.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_placement::ClusterMap;
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE, RefName, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::cursor::Positions;
use super::feed::{Feed, FeedHandle};
use super::page::Refresh;
use super::settlement::Settlement;
use super::topology::get_topology_version;
use super::{EventCursor, Events};
use crate::cluster_view::MAP_REGISTER;
use crate::encoding::decode_value;
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventKind, Scope};
use crate::replica_host::majority_read::call_nodes;
use crate::replica_host::register::ReadRegister;
use crate::rpc::{Rpc, RpcResult};
use crate::{ConnectionUse, Error, Repository, Result};

/// How long a request waits for a majority of every group, or for the cluster map of its cursor.
const MAJORITY_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a majority of a group may fail to supply its events before a long poll is refused.
const LONG_POLL_FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a refresh waits for a node that no majority needs, or for a majority that is unresponsive.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(500);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at which a waiting request checks its feed for a new map and for failed sources.
const FEED_POLL_INTERVAL: Duration = Duration::from_secs(1);
const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A request that finds only duplicates, filtered events or undecided votes returns an empty page this long after its timeout.
const MAX_EXTRA_SCAN_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize, Deserialize)]
pub struct EventPage {
    pub events: Vec<Event>,
    pub next_cursor: EventCursor,
    /// `None` in the response of a peer of release 0.7.0.
    #[serde(with = "refquorum_types::added_field")]
    is_end: Option<bool>,
}

impl EventPage {
    /// Returns whether the consumer now has the event of every change that was acknowledged before its request.
    pub fn is_end(&self) -> bool {
        self.is_end.unwrap_or(self.events.is_empty())
    }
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

    async fn execute(self, events: &Arc<Events>, caller: NodeId) -> RpcResult<Self::Response> {
        let _permit = events.context.reserve_connection_with(caller, ConnectionUse::ClusterPage)?;
        // A busy minority would fill every page, so the caller would never get a refusal or the other events.
        if has_lost_majority(&events.open_feed(&Scope::Cluster)?.feed) {
            return Err(events.build_no_majority_error().into());
        }
        let mut is_stopping = events.is_stopping.subscribe();
        let result = tokio::select! {
            biased;
            _ = is_stopping.wait_for(|is_stopping| *is_stopping) => return Err("the node is shutting down".into()),
            result = events.read_page(&Scope::Cluster, self.cursor, self.timeout, self.owners.as_deref(), None) => result,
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
        let mut page = self.read_repository_page(repository, cursor, timeout).await?;
        if page.events.is_empty() && !page.is_end() && !timeout.is_zero() {
            page = self.read_repository_page(repository, Some(page.next_cursor), Duration::ZERO).await?;
        }
        repository.read_refs([]).await?;
        for event in &mut page.events {
            event.repository_name.get_or_insert_with(|| repository.entry.get_creation_name().clone());
        }
        Ok(page)
    }

    /// The page can have `is_end` only after a read of all refs, which settles the votes. A long poll usually omits that.
    async fn read_repository_page(
        self: &Arc<Self>,
        repository: &Repository,
        cursor: Option<EventCursor>,
        timeout: Duration,
    ) -> Result<EventPage> {
        let (clock, mut settlement) = (&self.context.event_log.clock, None);
        let is_lagging = |cursor: &EventCursor| cursor.is_lagging(self.get_max_lag());
        // The local replica then has recorded or skipped every acknowledged update.
        if cursor.as_ref().is_none_or(is_lagging)
            || timeout.is_zero()
            || !self.context.has_version(ClusterVersion::V7)
        {
            let start = clock.get_stamp();
            repository.read_all_refs().await?;
            settlement = Some(Settlement { start, end: clock.get_stamp() });
        }
        self.context.require_version(ClusterVersion::V7, "an event feed")?;
        let scope = Scope::Repository(repository.get_id().clone());
        let mut read = std::pin::pin!(self.read_page(&scope, cursor, timeout, None, settlement));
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
            if let Some(Ok(page)) = result {
                return Ok(page);
            }
            repository.read_refs([]).await?;
            result.transpose()?;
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
        let call_reader = async {
            let node = self.select_cluster_reader()?;
            // Beyond the limit of either node, this one follows the logs itself, with a few connections for all requests.
            let _permit = self.context.reserve_peer_connection(ConnectionUse::ClusterPage).ok()?;
            call_nodes(self, vec![node], request.clone()).next().await
        };
        match call_reader.await {
            Some((_, Ok(page))) => Ok(page),
            Some((_, Err(PageError::CursorExpired(message)))) => Err(Error::CursorExpired(message)),
            Some((_, Err(PageError::NoQuorum(message))))
                if !self.context.may_retry_refusal(&[self.context.node_id]) =>
            {
                Err(Error::NoQuorum(message))
            }
            // The reader may be unable to reach the logs that this node can.
            Some((_, Err(PageError::NoQuorum(_)))) | None => {
                let timeout = timeout.saturating_sub(started_at.elapsed());
                self.read_page(&Scope::Cluster, request.cursor, timeout, request.owners.as_deref(), None)
                    .await
            }
        }
    }

    /// Ends the requests that peers have passed to this node, which then answer them themselves.
    pub(crate) fn refuse_peer_readers(&self) {
        self.is_stopping.send_replace(true);
    }

    /// Returns the first responsive occupant of the system group in this site, unless that is this node or runs release 0.7.0,
    /// whose empty page does not prove the end of the feed.
    fn select_cluster_reader(&self) -> Option<NodeId> {
        let (context, map) = (&self.context, self.context.membership.get_map()?);
        let is_candidate = |node: &NodeId| {
            map.get_node(*node).is_some_and(|node| node.site == context.config.site)
                && context.is_node_responsive(*node)
        };
        let node =
            map.get_group(RepositoryId::SYSTEM.group)?.seats.iter().map(|seat| seat.node).find(is_candidate);
        let node = node.filter(|node| !context.lacks_peer_support(*node, ClusterVersion::V8));
        // In a partial partition, the other node may reach fewer logs than this one.
        node.filter(|node| *node != context.node_id && context.peer_connectivity.is_uniform())
    }

    async fn read_page(
        self: &Arc<Self>,
        scope: &Scope,
        cursor: Option<EventCursor>,
        timeout: Duration,
        owners: Option<&[String]>,
        read_settlement: Option<Settlement>,
    ) -> Result<EventPage> {
        let Some(mut cursor) = cursor else {
            let (handle, ends) = self.refresh_feed(scope).await?;
            let next_cursor =
                Positions::from_ends(&handle.feed.topology, &ends).build_cursor(&handle.feed.topology);
            return Ok(EventPage { events: Vec::new(), next_cursor, is_end: Some(true) });
        };
        let deadline = Instant::now() + timeout;
        let mut refresh = None::<Refresh>;
        loop {
            let mut view_changes = self.context.membership.view_changes.subscribe();
            let handle = match &refresh {
                Some(refresh) => refresh.handle.clone(),
                None => self.open_cursor_feed(scope, &cursor).await?,
            };
            let (mut new_events, mut next_cursor) = (handle.feed.new_events.subscribe(), cursor.clone());
            let mut page = self.advance_cursor(&handle.feed, &mut next_cursor, read_settlement).await?;
            if let Some(owners) = owners {
                page.events =
                    page.events.into_iter().filter_map(|event| restrict_event(event, owners)).collect();
            } else if *scope == Scope::Cluster {
                // Omits the renames of purged repositories.
                page.events.retain(|event| event.repository_name.is_some());
            }
            let has_events = !page.events.is_empty();
            if has_events && timeout.is_zero() && !page.has_more && refresh.is_none() {
                // The last page of a busy feed has events. Without a majority, it is still delivered.
                refresh = self.settle_and_refresh_feed(scope, None).await.ok();
                if refresh.is_some() {
                    continue;
                }
            }
            cursor = next_cursor;
            let is_end = refresh.as_ref().is_some_and(|refresh| page.has_reached(refresh));
            let (now, is_refreshed) = (Instant::now(), refresh.is_some());
            let is_overdue = now >= deadline + MAX_EXTRA_SCAN_TIME
                && (page.has_more || (is_refreshed && page.has_majority));
            if has_events || is_overdue || (is_end && !page.has_more) {
                return Ok(EventPage { events: page.events, next_cursor: cursor, is_end: Some(is_end) });
            } else if page.has_more {
                tokio::task::yield_now().await;
            } else if is_refreshed && page.has_majority {
                // The sources are still settling their votes.
                tokio::time::sleep(SETTLEMENT_POLL_INTERVAL).await;
                refresh = Some(self.settle_and_refresh_feed(scope, refresh).await?);
            } else if is_refreshed || has_lost_majority(&handle.feed) {
                return Err(self.build_no_majority_error());
            } else if now >= deadline && *scope != Scope::Cluster && read_settlement.is_none() {
                return Ok(EventPage { events: Vec::new(), next_cursor: cursor, is_end: Some(false) });
            } else if now >= deadline {
                // An empty page states that no acknowledged change is left, which the caches cannot tell.
                refresh = Some(self.settle_and_refresh_feed(scope, None).await?);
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
                return Err(match self.is_discarded_version(scope, cursor.topology_version).await? {
                    true => Error::CursorExpired("a recovery has discarded its cluster map".into()),
                    false => Error::NoQuorum("the cluster map of this node is older than the cursor".into()),
                });
            }
            tokio::time::sleep(MAP_POLL_INTERVAL).await;
        }
    }

    /// Returns whether a majority confirms that no map has reached `topology_version`. Two recoveries from one backup
    /// get their versions in random order.
    async fn is_discarded_version(&self, scope: &Scope, topology_version: u64) -> Result<bool> {
        let request =
            ReadRegister { repository: RepositoryId::SYSTEM, name: RefName::from_trusted(MAP_REGISTER) };
        if !self.context.reaches_majority(request.repository.group) {
            return Ok(false);
        }
        let value = self.replicas.read_register(request).await?;
        let stored_map: Option<Arc<ClusterMap>> = value.as_deref().map(decode_value).transpose()?;
        // The map of a recovery takes effect before it is stored.
        let mut maps = stored_map.into_iter().chain([self.context.require_map()?]);
        Ok(maps.all(|map| get_topology_version(&map, scope) < topology_version))
    }

    /// The logs are read after the settlement, because a merge can supersede a vote without its event. Three other replicas
    /// have recorded that event by then. The settlements for the `previous` refresh of the request still count.
    async fn settle_and_refresh_feed(
        self: &Arc<Self>,
        scope: &Scope,
        previous: Option<Refresh>,
    ) -> Result<Refresh> {
        if *scope != Scope::Cluster {
            // This node has read all refs, and may be the only reachable one with the events of that read.
            let (handle, log_ends) = self.refresh_feed(scope).await?;
            let mut sources = handle.feed.topology.sources.iter().zip(&log_ends);
            let has_own_log =
                sources.any(|(source, end)| source.node == self.context.node_id && end.is_some());
            let is_settled = vec![has_own_log; log_ends.len()];
            return Ok(Refresh { handle, log_ends, is_settled, settlement_number: None });
        }
        let settled_handle = self.open_feed(scope)?;
        let previous = previous.filter(|previous| Arc::ptr_eq(&previous.handle, &settled_handle));
        let number = increment_number(&settled_handle.feed.settlement_number);
        let min_number = previous.and_then(|previous| previous.settlement_number).unwrap_or(number);
        let is_settled = wait_for_settlement(&settled_handle.feed, min_number, number).await;
        let (handle, log_ends) = self.refresh_feed(scope).await?;
        let (is_settled, settlement_number) = match Arc::ptr_eq(&handle, &settled_handle) {
            true => (is_settled, Some(min_number)),
            false => (vec![false; log_ends.len()], None),
        };
        Ok(Refresh { handle, log_ends, is_settled, settlement_number })
    }

    /// Makes the feed of `scope` read all reachable logs to their ends, and returns those. Concurrent calls share requests.
    async fn refresh_feed(self: &Arc<Self>, scope: &Scope) -> Result<(Arc<FeedHandle>, Vec<Option<Stamp>>)> {
        let started_at = Instant::now();
        loop {
            let handle = self.open_feed(scope)?;
            let (feed, mut answers) = (&handle.feed, handle.feed.answers.subscribe());
            let number = increment_number(&feed.refresh_number);
            while Arc::ptr_eq(&handle, &self.open_feed(scope)?) {
                let (mut ends, mut has_pending_source) = (Vec::new(), false);
                for cache in feed.caches.iter().map(|cache| cache.lock()) {
                    let end =
                        cache.last_answer.and_then(|(answered, end)| (answered >= number).then_some(end));
                    has_pending_source |= end.is_none() && cache.failing_since.is_none();
                    ends.push(end);
                }
                let has_majority = feed.topology.compute_majority_value(|index| ends[index].is_some());
                let is_responsive =
                    |index: usize| self.context.is_node_responsive(feed.topology.sources[index].node);
                let timeout = if feed.topology.compute_majority_value(is_responsive) {
                    MAJORITY_TIMEOUT
                } else {
                    MINORITY_TIMEOUT
                };
                if has_majority && (!has_pending_source || started_at.elapsed() >= MINORITY_TIMEOUT) {
                    return Ok((handle, ends));
                } else if !has_pending_source && started_at.elapsed() >= timeout {
                    return Err(self.build_no_majority_error());
                }
                _ = tokio::time::timeout(MAP_POLL_INTERVAL, answers.changed()).await;
            }
        }
    }
}

/// Returns the new value.
fn increment_number(sender: &watch::Sender<u64>) -> u64 {
    let mut number = 0;
    sender.send_modify(|last_number| (*last_number, number) = (*last_number + 1, *last_number + 1));
    number
}

/// Returns for each source whether it has settled its votes for `min_number` or a later one. Waits for a majority of every
/// group while the pending requests for `last_number` can complete one, for at most [`MAJORITY_TIMEOUT`].
async fn wait_for_settlement(feed: &Feed, min_number: u64, last_number: u64) -> Vec<bool> {
    let (deadline, mut answers) = (Instant::now() + MAJORITY_TIMEOUT, feed.answers.subscribe());
    loop {
        let caches = feed.caches.iter().map(|cache| cache.lock());
        let (is_settled, is_pending): (Vec<_>, Vec<_>) = caches
            .map(|cache| (cache.settled_number >= min_number, cache.attempted_number < last_number))
            .unzip();
        if feed.topology.compute_majority_value(|index| is_settled[index])
            || !feed.topology.compute_majority_value(|index| is_settled[index] || is_pending[index])
            || Instant::now() >= deadline
        {
            return is_settled;
        }
        _ = timeout_at(deadline, answers.changed()).await;
    }
}

fn has_lost_majority(feed: &Feed) -> bool {
    let is_usable = |index: usize| {
        feed.caches[index]
            .lock()
            .failing_since
            .is_none_or(|since| since.elapsed() < LONG_POLL_FAILURE_TIMEOUT)
    };
    !feed.topology.compute_majority_value(is_usable)
}
