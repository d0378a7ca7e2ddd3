//! The events of this node's replicas. Each gets a stamp from the node's clock, above every stamp that was read.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound::{Excluded, Included};
use std::time::SystemTime;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_replication::Record;
use refquorum_storage::Storage;
use refquorum_types::{GroupId, LogPosition, RepositoryId};
use tokio::sync::watch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::store::{Entry, append_entries};
use super::{Event, SECOND, Stamp, convert_duration};
use crate::context::{NodeContext, read_metadata};
use crate::encoding::encode_value;

const CEILING_KEY: &[u8] = b"event_ceiling";
/// After a restart, stamps are ahead of the clock for at most this long.
const CEILING_STEP: Stamp = SECOND;
/// A page ends between two stamps, so a large change gets several.
const MAX_ENTRIES_PER_STAMP: usize = 64;
const MAX_TAIL_LENGTH: usize = 16_384;

struct State {
    /// No new entry of a voter has this stamp or a lower one.
    floor: Stamp,
    /// The last two logged bounds of `floor`, with their positions.
    ceilings: [(Stamp, LogPosition); 2],
    /// All entries after `tail_start`, so that a reader that keeps up needs neither a sync nor the index.
    tail: BTreeMap<(Stamp, u128), (GroupId, Entry)>,
    tail_start: Stamp,
    watchers: HashMap<u64, watch::Sender<()>>,
    changed_groups: BTreeSet<GroupId>,
}

pub(crate) struct EventLog {
    state: Mutex<State>,
    /// The highest stamp of a voter's entry in this process.
    pub(super) latest_stamp: watch::Sender<Stamp>,
}

pub(super) fn hash_repository(repository: &RepositoryId) -> u64 {
    xxh3_64(&encode_value(repository))
}

fn convert_time(time: SystemTime) -> Stamp {
    convert_duration(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

impl EventLog {
    pub fn load_stored(storage: &Storage, now: SystemTime) -> io::Result<Self> {
        let ceiling = read_metadata(storage, CEILING_KEY)?.unwrap_or(0);
        let state = State {
            floor: ceiling,
            ceilings: [(ceiling, LogPosition::default()); 2],
            tail: BTreeMap::new(),
            // The entries of the previous process can be just above its floor.
            tail_start: convert_time(now).max(ceiling) + CEILING_STEP,
            watchers: HashMap::default(),
            changed_groups: BTreeSet::new(),
        };
        Ok(Self { state: Mutex::new(state), latest_stamp: watch::Sender::new(0) })
    }

    /// Returns once all entries up to `stamp` are appended, and no further one can be, even after a restart.
    pub(super) async fn raise_floor(&self, storage: &Storage, stamp: Stamp) {
        let position = {
            let mut state = self.state.lock();
            state.floor = state.floor.max(stamp);
            // The ceiling is renewed early, so that a reader that keeps up never waits for its sync.
            if stamp + CEILING_STEP / 2 > state.ceilings[1].0 {
                let ceiling = stamp + CEILING_STEP;
                let position = storage.put_metadata(CEILING_KEY, Some(&encode_value(&ceiling)));
                storage.notify_when_durable(position, Box::new(|| ()));
                state.ceilings = [state.ceilings[1], (ceiling, position)];
            }
            state.ceilings[usize::from(stamp > state.ceilings[0].0)].1
        };
        storage.wait_until_durable(position).await;
    }

    /// Returns the entries in `(after, until]` that `predicate` selects, or `None` if only the index has all of them.
    pub(super) fn read_tail(
        &self,
        after: Stamp,
        until: Stamp,
        predicate: impl Fn(GroupId, &Entry) -> bool,
    ) -> Option<Vec<Entry>> {
        let state = self.state.lock();
        let range = state.tail.range((Excluded((after, u128::MAX)), Included((until.max(after), u128::MAX))));
        let entries = range.filter(|(_, (group, entry))| predicate(*group, entry));
        (after >= state.tail_start).then(|| entries.map(|(_, (_, entry))| entry.clone()).collect())
    }

    /// Returns a signal of the later entries of a repository.
    pub(super) fn watch_repository(&self, repository_hash: u64) -> watch::Receiver<()> {
        let watchers = &mut self.state.lock().watchers;
        if watchers.len() == watchers.capacity() {
            watchers.retain(|_, signal| !signal.is_closed());
            watchers.reserve(watchers.len());
        }
        watchers.entry(repository_hash).or_default().subscribe()
    }

    pub(super) fn take_changed_groups(&self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.state.lock().changed_groups)
    }

    pub(super) fn insert_copies(&self, storage: &Storage, group: GroupId, mut entries: Vec<Entry>) {
        entries.iter_mut().for_each(|entry| entry.is_copy = true);
        self.state.lock().insert_entries(storage, group, entries);
    }

    fn insert_new_entries(&self, context: &NodeContext, group: GroupId, mut entries: Vec<Entry>) {
        let mut state = self.state.lock();
        let first_stamp = context.get_stamp().max(state.floor + 1);
        for (index, entry) in entries.iter_mut().enumerate() {
            entry.stamp = first_stamp + (index / MAX_ENTRIES_PER_STAMP) as Stamp;
        }
        let Some(&Entry { stamp: last_stamp, repository_hash, .. }) = entries.last() else { return };
        state.insert_entries(&context.storage, group, entries);
        state.changed_groups.insert(group);
        state.watchers.get(&repository_hash).inspect(|signal| signal.send_replace(()));
        drop(state);
        self.latest_stamp.send_modify(|stamp| *stamp = last_stamp.max(*stamp));
    }
}

impl State {
    fn insert_entries(&mut self, storage: &Storage, group: GroupId, entries: Vec<Entry>) {
        append_entries(storage, group, &entries);
        for entry in entries.into_iter().filter(|entry| entry.stamp > self.tail_start) {
            self.tail.insert((entry.stamp, entry.id), (group, entry));
        }
        while self.tail.len() > MAX_TAIL_LENGTH
            && let Some(((stamp, _), _)) = self.tail.pop_first()
        {
            self.tail_start = self.tail_start.max(stamp);
        }
    }
}

impl NodeContext {
    pub(crate) fn get_stamp(&self) -> Stamp {
        convert_time(self.get_system_time())
    }

    /// Returns the stamp below which no cursor is valid.
    pub(super) fn get_oldest_stamp(&self) -> Stamp {
        self.get_stamp().saturating_sub(convert_duration(self.config.event_retention))
    }

    /// Logs the events of one step of a replica. It must precede the append of `records`, so that no crash keeps a
    /// register without its event. Unless `is_voter`, the step imports a seat copy, whose changes are not new.
    pub(crate) fn record_events(&self, repository: &RepositoryId, records: &[Record], is_voter: bool) {
        let events = records.iter().filter_map(|record| Event::from_record(record, repository, self));
        let entries = events.map(|(event, stamp)| {
            let (repository_hash, event) = (hash_repository(&event.repository), encode_value(&event));
            Entry { stamp, id: xxh3_128(&event), repository_hash, is_copy: false, event: event.into() }
        });
        let entries: Vec<_> =
            entries.filter(|entry| is_voter || entry.stamp > self.get_oldest_stamp()).collect();
        match is_voter {
            _ if entries.is_empty() => {}
            true => self.event_log.insert_new_entries(self, repository.group, entries),
            false => self.event_log.insert_copies(&self.storage, repository.group, entries),
        }
    }
}
