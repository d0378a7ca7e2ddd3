//! Follows the logs of a scope's nodes while it has consumers, and caches their ends. Consumers that keep up share the
//! requests of one task per node.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::{AbortHandle, BoxFuture, abortable, join};
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use refquorum_types::Epoch;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Events;
use super::settlement::Settlement;
use super::source::{ExpectedSeats, LogSlice, ReadEventLog, WaitForEvent};
use super::topology::{Source, Topology, get_topology_version};
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventId, Scope};
use crate::replica_host::majority_read::call_nodes;
use crate::rpc::Rpc;
use crate::{ConnectionUse, Result};

const MAX_IDLE_TIME: Duration = Duration::from_secs(10);
/// The total size of the cached events of all feeds.
const MAX_CACHE_SIZE: usize = 64 << 20;
const MAX_CACHED_AGE: Duration = Duration::from_secs(10);
/// A new cache starts this far before the first position that it serves, to recognize the events that another replica
/// has recorded slightly earlier.
const DUPLICATE_WINDOW: Duration = Duration::from_millis(500);
const MAX_SLICE_LENGTH: usize = 2048;
/// The minimum time between two reads of one log.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(2);
/// The same for a peer, unless a consumer has requested a refresh. A repository's feed needs its peers only for the
/// values that the local replica has skipped.
const CLUSTER_PEER_INTERVAL: Duration = Duration::from_millis(50);
const REPOSITORY_PEER_INTERVAL: Duration = Duration::from_millis(200);
/// The position in an idle log must advance too, because a new occupancy is read from the lowest position.
const MAX_CLUSTER_READ_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The cached end of one node's log.
pub(super) struct LogCache {
    /// Sorted by stamp. It has every event after `min_position`, up to `end`.
    events: VecDeque<Event>,
    stamps: HashMap<EventId, Stamp>,
    min_position: Stamp,
    end: Stamp,
    settlement: Settlement,
    /// The number of the latest refresh that the node has answered, and the end of its log in the latest answer.
    pub last_answer: Option<(u64, Stamp)>,
    pub failing_since: Option<Instant>,
    /// The latest [`Feed::settlement_number`] for which the request to the node has ended, and has succeeded.
    pub attempted_number: u64,
    pub settled_number: u64,
    total_size: Arc<AtomicUsize>,
}

impl LogCache {
    fn new(min_position: Stamp, total_size: Arc<AtomicUsize>) -> Self {
        let (events, stamps, settlement, last_answer, failing_since, attempted_number, settled_number) =
            Default::default();
        let end = min_position.subtract_duration(DUPLICATE_WINDOW);
        Self {
            events,
            stamps,
            min_position,
            end,
            settlement,
            last_answer,
            failing_since,
            attempted_number,
            settled_number,
            total_size,
        }
    }

    fn append_slice(&mut self, slice: LogSlice) {
        if slice.pruned_stamp > self.end {
            self.min_position = self.min_position.max(slice.pruned_stamp);
        }
        (self.end, self.settlement) = (self.end.max(slice.end), slice.settlement);
        for event in slice.events {
            self.total_size.fetch_add(event.estimate_size(), Ordering::Relaxed);
            self.stamps.entry(event.id.clone()).or_insert(event.stamp);
            self.events.push_back(event);
        }
        self.evict_events(self.end);
    }

    fn evict_events(&mut self, now: Stamp) {
        let min_stamp = now.subtract_duration(MAX_CACHED_AGE);
        let is_evicted = |event: &mut Event| {
            event.stamp < min_stamp || self.total_size.load(Ordering::Relaxed) > MAX_CACHE_SIZE
        };
        while let Some(event) = self.events.pop_front_if(is_evicted) {
            self.total_size.fetch_sub(event.estimate_size(), Ordering::Relaxed);
            self.stamps.remove(&event.id);
            self.min_position = self.min_position.max(event.stamp);
        }
    }

    /// Returns `None` if the cache may lack an event after `position`.
    pub fn read_slice(&self, position: Stamp, limit: usize) -> Option<LogSlice> {
        (position >= self.min_position).then(|| {
            let start_index = self.events.partition_point(|event| event.stamp <= position);
            let events = self.events.range(start_index..).take(limit + 1).cloned().collect();
            let end = self.last_answer.map_or(position, |_| self.end);
            let mut slice = LogSlice {
                events,
                end,
                has_more: false,
                pruned_stamp: Stamp(0),
                pruned_epoch: Epoch(0),
                settlement: self.settlement,
            };
            slice.truncate_events(limit);
            slice
        })
    }

    pub fn has_reached(&self, position: Stamp) -> bool {
        self.end >= position
    }

    pub fn find_stamp(&self, id: &EventId) -> Option<Stamp> {
        self.stamps.get(id).copied()
    }
}

impl Drop for LogCache {
    fn drop(&mut self) {
        self.total_size.fetch_sub(self.events.iter().map(Event::estimate_size).sum(), Ordering::Relaxed);
    }
}

pub(super) struct Feed {
    pub topology: Topology,
    /// One for each source.
    pub caches: Vec<Mutex<LogCache>>,
    /// The number of the latest refresh, which makes every task read its log at once.
    pub refresh_number: watch::Sender<u64>,
    /// Each increment makes all sources of the cluster's feed settle their votes.
    pub settlement_number: watch::Sender<u64>,
    /// Changes after each request of a task.
    pub answers: watch::Sender<()>,
    /// Changes when a cache has new events, or its source answers again.
    pub new_events: watch::Sender<()>,
}

impl Feed {
    pub fn build_expected_seats(&self, source_index: usize) -> ExpectedSeats {
        let Topology { scope, sources, copy_epochs, .. } = &self.topology;
        let Source { node, epoch_hash, .. } = sources[source_index];
        ExpectedSeats { scope: scope.clone(), epoch_hash, copy_epoch: copy_epochs.get(&node).copied() }
    }
}

/// Keeps the tasks of a feed running.
pub(super) struct FeedHandle {
    pub feed: Arc<Feed>,
    purge_count: u64,
    tasks: Vec<AbortHandle>,
}

impl Drop for FeedHandle {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

#[derive(Default)]
pub(super) struct Feeds {
    /// Each with the time of its last use.
    handles: Mutex<BTreeMap<Scope, (Arc<FeedHandle>, Instant)>>,
    total_size: Arc<AtomicUsize>,
}

impl Feeds {
    /// Also evicts the old events of the other feeds.
    pub fn remove_idle_feeds(&self, now: Stamp) {
        let feeds: Vec<_> = self.handles.lock().values().map(|(handle, _)| handle.feed.clone()).collect();
        feeds.iter().flat_map(|feed| &feed.caches).for_each(|cache| cache.lock().evict_events(now));
        let is_idle = |_: &Scope, (_, used_at): &mut (_, Instant)| used_at.elapsed() >= MAX_IDLE_TIME;
        // The caches are freed after the lock is released.
        let _idle_feeds: Vec<_> = self.handles.lock().extract_if(.., is_idle).collect();
    }
}

impl Events {
    /// Returns the feed of `scope` under the current map, and the current seat copies.
    pub(super) fn open_feed(self: &Arc<Self>, scope: &Scope) -> Result<Arc<FeedHandle>> {
        let (log, mut handles) = (&self.context.event_log, self.feeds.handles.lock());
        let (map, purge_count) = (self.context.require_map()?, log.get_purge_count());
        let copy_epochs = self.context.list_copy_epochs(&map, scope);
        if let Some((handle, used_at)) = handles.get_mut(scope)
            && handle.feed.topology.version == get_topology_version(&map, scope)
            && handle.feed.topology.copy_epochs == copy_epochs
            // No request reaches the feed of a purged repository.
            && (handle.purge_count == purge_count || *scope != Scope::Cluster)
        {
            *used_at = Instant::now();
            return Ok(handle.clone());
        }
        let topology = Topology::new(&map, scope.clone(), copy_epochs);
        let min_position = log.clock.get_stamp().subtract_duration(DUPLICATE_WINDOW);
        let create_cache = |_| Mutex::new(LogCache::new(min_position, self.feeds.total_size.clone()));
        let (refresh_number, settlement_number, answers, new_events) = Default::default();
        let caches = topology.sources.iter().map(create_cache).collect();
        let feed =
            Arc::new(Feed { topology, caches, refresh_number, settlement_number, answers, new_events });
        let start_task = |source_index| {
            let (task, abort_handle) = abortable(join(
                self.clone().follow_log(feed.clone(), source_index),
                self.clone().request_settlements(feed.clone(), source_index),
            ));
            self.context.spawn_task(task);
            abort_handle
        };
        let tasks = (0..feed.caches.len()).map(start_task).collect();
        let handle = Arc::new(FeedHandle { feed, purge_count, tasks });
        let _outdated_feed = handles.insert(scope.clone(), (handle.clone(), Instant::now()));
        drop(handles);
        Ok(handle)
    }

    /// Like [`Self::call_source`], for a single consumer. Its peer connection counts for the client's request.
    pub(super) async fn call_source_for_consumer<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        feed: &Feed,
        source_index: usize,
        request: R,
    ) -> Result<Option<R::Response>> {
        let node = feed.topology.sources[source_index].node;
        let _permit = self.context.reserve_connection_with(node, ConnectionUse::EventRead)?;
        Ok(self.call_source(feed, source_index, request).await)
    }

    /// Returns `None` if the source fails or is unresponsive.
    pub(super) async fn call_source<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        feed: &Feed,
        source_index: usize,
        request: R,
    ) -> Option<R::Response> {
        let node = Some(feed.topology.sources[source_index].node)
            .filter(|node| self.context.is_node_responsive(*node))?;
        // A request to this node has no timeout of its own, and can wait for a stalled disk.
        let response = tokio::time::timeout(R::TIMEOUT, call_nodes(self, vec![node], request).next()).await;
        response.ok()?.map(|(_, response)| response)
    }

    /// Sends requests of its own, because an undecided vote must not delay the events of the source.
    async fn request_settlements(self: Arc<Self>, feed: Arc<Feed>, source_index: usize) {
        let (mut numbers, mut number) = (feed.settlement_number.subscribe(), 0);
        while let Ok(next_number) = numbers.wait_for(|next| *next > number).await.map(|next| *next) {
            number = next_number;
            let seats = feed.build_expected_seats(source_index);
            let request = ReadEventLog { seats, after: Stamp(u64::MAX), limit: 0, settles_votes: true };
            let is_settled = self.call_source(&feed, source_index, request).await.is_some();
            {
                let mut cache = feed.caches[source_index].lock();
                cache.attempted_number = number;
                if is_settled {
                    cache.settled_number = number;
                }
            }
            feed.answers.send_replace(());
            tokio::time::sleep(MIN_READ_INTERVAL).await;
        }
    }

    async fn follow_log(self: Arc<Self>, feed: Arc<Feed>, source_index: usize) {
        let (cache, mut refresh_numbers) = (&feed.caches[source_index], feed.refresh_number.subscribe());
        // It outlives a refresh, because the cancellation of a peer request closes its connection.
        let mut pending_wait = None;
        loop {
            let (refresh_number, after) = (*refresh_numbers.borrow_and_update(), cache.lock().end);
            let local_stamp = self.context.event_log.clock.get_stamp();
            let request = ReadEventLog {
                seats: feed.build_expected_seats(source_index),
                after,
                limit: MAX_SLICE_LENGTH,
                settles_votes: false,
            };
            let Some(slice) = self.call_source(&feed, source_index, request).await else {
                cache.lock().failing_since.get_or_insert_with(Instant::now);
                feed.answers.send_replace(());
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            let (has_events, has_more, end) = (!slice.events.is_empty(), slice.has_more, slice.end);
            let has_recovered = {
                let mut cache = cache.lock();
                let answered_number =
                    if has_more { cache.last_answer.map_or(0, |last| last.0) } else { refresh_number };
                cache.last_answer = Some((answered_number, end));
                cache.append_slice(slice);
                cache.failing_since.take().is_some()
            };
            feed.answers.send_replace(());
            if has_events || has_recovered {
                feed.new_events.send_replace(());
            }
            if !has_more {
                tokio::time::sleep(MIN_READ_INTERVAL).await;
                let create_wait = || self.wait_for_log(&feed, source_index, end.max(after), local_stamp);
                tokio::select! {
                    biased;
                    () = pending_wait.get_or_insert_with(create_wait) => pending_wait = None,
                    _ = refresh_numbers.changed() => {}
                }
            }
        }
    }

    /// Returns once the log of a source may have an event after `end`, which it has returned after `local_stamp`. The
    /// wait is at most half of the maximum lag, so that the position in an idle log does not expire.
    fn wait_for_log<'a>(
        self: &'a Arc<Self>,
        feed: &'a Feed,
        source_index: usize,
        end: Stamp,
        local_stamp: Stamp,
    ) -> BoxFuture<'a, ()> {
        let (scope, recent) = (&feed.topology.scope, &self.context.event_log.recent);
        let wait = async move {
            if *scope == Scope::Cluster {
                tokio::time::sleep(CLUSTER_PEER_INTERVAL).await;
                let deadline = Instant::now() + MAX_CLUSTER_READ_INTERVAL;
                while self.call_source(feed, source_index, WaitForEvent(end)).await == Some(false)
                    && Instant::now() < deadline
                {}
            } else if feed.topology.sources[source_index].node == self.context.node_id {
                recent.wait_for_event(scope, end).await;
            } else {
                // A replica records the value at which a catch-up ends, so an idle feed needs no open request.
                tokio::join!(
                    recent.wait_for_event(scope, local_stamp),
                    tokio::time::sleep(REPOSITORY_PEER_INTERVAL)
                );
            }
        };
        tokio::time::timeout(self.get_max_lag() / 2, wait).map(drop).boxed()
    }
}
