//! The newest events of a node, which readers get before the log is synced. Each shard has its own lock.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use futures_util::future::select_all;
use parking_lot::Mutex;
use refquorum_types::{GroupId, LogPosition, RepositoryId};
use tokio::sync::Notify;

use super::clock::{EventClock, Stamp};
use super::event::{Event, Scope};

const SHARD_COUNT: usize = 16;
const MAX_SHARD_SIZE: usize = 1 << 20;

/// The events up to `stamp` may be only in the index, which has them once it has reached `position`.
#[derive(Clone, Copy, Default)]
pub(crate) struct EvictionMark {
    pub stamp: Stamp,
    pub position: LogPosition,
}

impl EvictionMark {
    fn raise_mark(&mut self, other: Self) {
        *self = Self { stamp: self.stamp.max(other.stamp), position: self.position.max(other.position) };
    }
}

#[derive(Default)]
struct Shard {
    /// Sorted by stamp, each with the position of its log record.
    events: VecDeque<(Event, LogPosition)>,
    size: usize,
    eviction_mark: EvictionMark,
    waiters: BTreeMap<Scope, Arc<Notify>>,
}

impl Shard {
    fn iterate_events<'a>(&'a self, scope: &'a Scope, after: Stamp) -> impl Iterator<Item = &'a Event> {
        let start_index = self.events.partition_point(|(event, _)| event.stamp <= after);
        self.events.range(start_index..).map(|(event, _)| event).filter(|event| scope.contains_event(event))
    }

    fn evict_events(&mut self, max_size: usize) {
        while self.size > max_size {
            let (event, position) = self.events.pop_front().expect("size is the sum over the events");
            self.size -= event.estimate_size();
            self.eviction_mark.raise_mark(EvictionMark { stamp: event.stamp, position });
        }
    }
}

pub(crate) struct RecentEvents([Mutex<Shard>; SHARD_COUNT]);

impl RecentEvents {
    /// `start` is at least the stamp of each event of the earlier runs.
    pub(super) fn new(start: Stamp) -> Self {
        let eviction_mark = EvictionMark { stamp: start, ..EvictionMark::default() };
        Self(std::array::from_fn(|_| Mutex::new(Shard { eviction_mark, ..Shard::default() })))
    }

    fn get_shard(&self, replica: &RepositoryId) -> &Mutex<Shard> {
        &self.0[FixedState::default().hash_one(replica) as usize % SHARD_COUNT]
    }

    fn get_shards(&self, scope: &Scope) -> &[Mutex<Shard>] {
        match scope {
            Scope::Cluster => &self.0,
            Scope::Repository(repository) => std::slice::from_ref(self.get_shard(repository)),
        }
    }

    /// Stamps the `events` of `replica`, and passes them to `log_events` with the previous event of the shard. The lock
    /// covers both, so a reader that has allocated a stamp finds every event below it.
    pub fn append_events(
        &self,
        clock: &EventClock,
        replica: &RepositoryId,
        mut events: Vec<Event>,
        log_events: impl FnOnce(Option<&Event>, &[Event]) -> LogPosition,
    ) {
        let mut shard = self.get_shard(replica).lock();
        let Stamp(first_stamp) = clock.allocate_stamps(events.len() as u64);
        (first_stamp..).zip(&mut events).for_each(|(stamp, event)| event.stamp = Stamp(stamp));
        let position = log_events(shard.events.back().map(|(event, _)| event), &events);
        for event in events {
            shard.size += event.estimate_size();
            shard.events.push_back((event, position));
            shard.evict_events(MAX_SHARD_SIZE);
        }
        let signals =
            [Scope::Cluster, Scope::Repository(replica.clone())].map(|scope| shard.waiters.remove(&scope));
        drop(shard);
        signals.iter().flatten().for_each(|signal| signal.notify_waiters());
    }

    /// Notes that a seat copy stores an event of `replica` under `stamp`. It is indexed before the node votes.
    pub fn record_copied_event(&self, replica: &RepositoryId, stamp: Stamp) {
        self.get_shard(replica)
            .lock()
            .eviction_mark
            .raise_mark(EvictionMark { stamp, ..EvictionMark::default() });
    }

    /// Returns the first `limit` events after `after` of each shard, and the part of the log that they may omit.
    pub fn list_events(&self, scope: &Scope, after: Stamp, limit: usize) -> (Vec<Event>, EvictionMark) {
        let (mut events, mut eviction_mark) = (Vec::new(), EvictionMark::default());
        for shard in self.get_shards(scope) {
            let shard = shard.lock();
            events.extend(shard.iterate_events(scope, after).take(limit).cloned());
            eviction_mark.raise_mark(shard.eviction_mark);
        }
        (events, eviction_mark)
    }

    /// Returns the events whose log records follow `indexed_position`.
    pub fn list_unindexed_events(&self, scope: &Scope, indexed_position: LogPosition) -> Vec<Event> {
        let mut events = Vec::new();
        for shard in self.get_shards(scope).iter().map(Mutex::lock) {
            let newest = shard.events.iter().rev().take_while(|(_, position)| *position > indexed_position);
            events
                .extend(newest.map(|(event, _)| event).filter(|event| scope.contains_event(event)).cloned());
        }
        events
    }

    /// Returns once the node may have an event of `scope` after `after`.
    pub async fn wait_for_event(&self, scope: &Scope, after: Stamp) {
        let mut notifications = Vec::new();
        for shard in self.get_shards(scope) {
            let mut shard = shard.lock();
            if shard.eviction_mark.stamp > after || shard.iterate_events(scope, after).next().is_some() {
                return;
            }
            notifications
                .push(Box::pin(shard.waiters.entry(scope.clone()).or_default().clone().notified_owned()));
        }
        select_all(notifications).await;
    }

    pub fn remove_unused_signals(&self) {
        self.0
            .iter()
            .for_each(|shard| shard.lock().waiters.retain(|_, signal| Arc::strong_count(signal) > 1));
    }

    /// Follows the removal of the rows of `group`. The node may vote in it again, with the events of another generation.
    pub fn remove_group(&self, group: GroupId) {
        for mut shard in self.0.iter().map(Mutex::lock) {
            shard.events.retain(|(event, _)| event.id.replica.group != group);
            shard.size = shard.events.iter().map(|(event, _)| event.estimate_size()).sum();
        }
    }

    pub(super) fn evict_repository(&self, repository: &RepositoryId) {
        for mut shard in self.0.iter().map(Mutex::lock) {
            if shard.events.iter().any(|(event, _)| event.repository == *repository) {
                shard.evict_events(0);
            }
        }
    }
}
