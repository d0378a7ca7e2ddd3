//! The stored form of events. A replica has a row per event, ordered by register and version, and an index of these by
//! stamp. The node's metadata lists the replicas that have events in each bucket of stamps.

use std::io;
use std::ops::{ControlFlow, RangeInclusive};

use refquorum_storage::{StateBatch, Storage};
use refquorum_types::RepositoryId;

use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventId, Scope};
use crate::retention::RunningTime;
use crate::tables::keys::{EVENT_PREFIX, EVENT_STAMP_PREFIX};

/// Followed by a bucket number and a replica. The value is the running time of the first of these events.
const BUCKET_KEY_PREFIX: &[u8] = b"event_bucket/";
/// A bucket covers 131 ms.
const BUCKET_SHIFT: u32 = 17;
const BUCKET_PAGE_LENGTH: usize = 256;
/// A scan ends with the bucket in which it has visited this many replicas, even if their rows are removed.
const MAX_SCANNED_REPLICA_COUNT: usize = 8192;
/// Bounds the time for which a large transaction holds the lock of its shard.
const MAX_EVENTS_PER_RECORD: usize = 512;
/// The version and the kind.
const KEY_SUFFIX_LENGTH: usize = size_of::<u64>() + 1;

/// The version is inverted, so that the row after an event is the previous one of its register.
pub(super) fn build_key(id: &EventId) -> Vec<u8> {
    let (name, generation) = (id.register.as_str().as_bytes(), id.generation.to_be_bytes());
    [EVENT_PREFIX, name, b"\0", &generation, &(!id.version).to_be_bytes(), &[id.kind as u8]].concat()
}

/// Returns the prefix that `key` shares with the other events of its register and generation.
pub(super) fn get_register_prefix(key: &[u8]) -> &[u8] {
    &key[..key.len() - KEY_SUFFIX_LENGTH]
}

fn build_stamp_key(stamp: Stamp, key: &[u8]) -> Vec<u8> {
    [EVENT_STAMP_PREFIX, &stamp.0.to_be_bytes(), key].concat()
}

fn split_number(bytes: &[u8]) -> io::Result<(u64, &[u8])> {
    let (number, rest) = bytes.split_first_chunk().ok_or_else(|| {
        io::Error::other(format!("the event key \"{}\" is truncated", bytes.escape_ascii()))
    })?;
    Ok((u64::from_be_bytes(*number), rest))
}

pub(super) fn put_event(batch: &mut StateBatch, event: &Event) {
    let key = build_key(&event.id);
    batch.put_key(&build_stamp_key(event.stamp, &key), &[]);
    batch.put_key(&key, &encode_value(event));
}

/// Must precede the log record of `event`.
pub(super) fn put_bucket_entry(storage: &Storage, event: &Event) {
    let bucket = (event.stamp.0 >> BUCKET_SHIFT).to_be_bytes();
    let key = [BUCKET_KEY_PREFIX, &bucket, &encode_value(&event.id.replica)].concat();
    storage.put_metadata(&key, Some(&encode_value(&event.observed_at)));
}

/// Logs the `events` of `replica` under new stamps, and passes them to the waiting readers. It requests no sync.
pub(crate) fn append_events(
    context: &NodeContext,
    replica: &RepositoryId,
    events: impl IntoIterator<Item = Event>,
) {
    let (log, mut events) = (&context.event_log, events.into_iter().peekable());
    while events.peek().is_some() {
        let observed_at = context.get_running_time();
        let events = events.by_ref().take(MAX_EVENTS_PER_RECORD).map(|event| Event { observed_at, ..event });
        log.recent.append_events(&log.clock, replica, events.collect(), |previous, events| {
            let get_bucket = |event: &Event| event.stamp.0 >> BUCKET_SHIFT;
            let mut listed_bucket =
                previous.filter(|previous| previous.id.replica == *replica).map(get_bucket);
            let mut batch = StateBatch::new();
            for event in events {
                if listed_bucket.replace(get_bucket(event)) != Some(get_bucket(event)) {
                    put_bucket_entry(&context.storage, event);
                }
                put_event(&mut batch, event);
            }
            context.storage.append_batch(replica, batch)
        });
    }
}

pub(crate) fn read_event(storage: &Storage, id: &EventId) -> io::Result<Option<Event>> {
    storage.get_state(&id.replica, &build_key(id))?.map(|value| decode_value(&value)).transpose()
}

/// Returns the event of the same ref with the highest version below that of `id`.
pub(crate) fn read_previous_event(storage: &Storage, id: &EventId) -> io::Result<Option<Event>> {
    let key = build_key(id);
    let rows = storage.scan_state(&id.replica, get_register_prefix(&key), Some(&key), 1)?;
    rows.first().map(|(_, value)| decode_value(value)).transpose()
}

/// An entry of the index by stamp.
pub(super) struct StampEntry {
    pub key: Vec<u8>,
    pub stamp: Stamp,
    /// Has a later stamp if the replica has recorded a copied event again.
    pub event: Option<Event>,
}

/// Returns up to `limit` entries of `replica` in `stamps` that follow the entry with the key `start_after`.
pub(super) fn scan_stamp_index(
    storage: &Storage,
    replica: &RepositoryId,
    stamps: &RangeInclusive<Stamp>,
    start_after: Option<Vec<u8>>,
    limit: usize,
) -> io::Result<Vec<StampEntry>> {
    let start_key = start_after.unwrap_or_else(|| build_stamp_key(*stamps.start(), &[]));
    let mut entries = Vec::<StampEntry>::new();
    while entries.len() < limit {
        let length = (2 + 2 * entries.len()).min(limit - entries.len());
        let start_after = entries.last().map_or(&start_key, |last| &last.key);
        let rows = storage.scan_state(replica, EVENT_STAMP_PREFIX, Some(start_after), length)?;
        let is_last = rows.len() < length;
        for (key, _) in rows {
            let (stamp, row_key) = split_number(&key[EVENT_STAMP_PREFIX.len()..])?;
            if !stamps.contains(&Stamp(stamp)) {
                return Ok(entries);
            }
            let event = storage.get_state(replica, row_key)?.map(|value| decode_value(&value)).transpose()?;
            entries.push(StampEntry { key, stamp: Stamp(stamp), event });
        }
        if is_last {
            break;
        }
    }
    Ok(entries)
}

/// States that `replica` has had an event in `stamps`.
pub(super) struct BucketEntry {
    pub key: Vec<u8>,
    pub stamps: RangeInclusive<Stamp>,
    pub replica: RepositoryId,
    pub observed_at: RunningTime,
}

/// Passes the entries from the bucket of `start` on to `visit_entry`, in the order of their buckets.
pub(super) fn visit_buckets(
    storage: &Storage,
    start: Stamp,
    mut visit_entry: impl FnMut(BucketEntry) -> io::Result<ControlFlow<()>>,
) -> io::Result<()> {
    let mut start_after = [BUCKET_KEY_PREFIX, &(start.0 >> BUCKET_SHIFT).to_be_bytes()].concat();
    loop {
        let rows = storage.scan_metadata_page(BUCKET_KEY_PREFIX, Some(&start_after), BUCKET_PAGE_LENGTH)?;
        let Some((last_key, _)) = rows.last() else { return Ok(()) };
        start_after.clone_from(last_key);
        for (key, value) in rows {
            let (bucket, replica) = split_number(&key[BUCKET_KEY_PREFIX.len()..])?;
            let stamps = Stamp(bucket << BUCKET_SHIFT)..=Stamp(((bucket + 1) << BUCKET_SHIFT) - 1);
            let (replica, observed_at) = (decode_value(replica)?, decode_value(&value)?);
            if visit_entry(BucketEntry { key, stamps, replica, observed_at })?.is_break() {
                return Ok(());
            }
        }
    }
}

/// Returns the indexed events of `scope` in `stamps`. After about `limit` events, the scan ends early, and also returns the
/// stamp up to which it is complete. Blocks.
pub(crate) fn scan_events(
    storage: &Storage,
    scope: &Scope,
    stamps: RangeInclusive<Stamp>,
    limit: usize,
) -> io::Result<(Vec<Event>, Option<Stamp>)> {
    let (mut events, (start, mut end)) = (Vec::new(), stamps.clone().into_inner());
    // Returns the number of all events so far. It lowers `end` if the replica has too many.
    let mut scan_replica = |replica: &RepositoryId, stamps: RangeInclusive<Stamp>, end: &mut Stamp| {
        let entries = scan_stamp_index(storage, replica, &stamps, None, limit)?;
        *end = entries.get(limit - 1).map_or(*end, |last| Stamp(last.stamp.0 - 1));
        events.extend(
            entries.into_iter().filter_map(|entry| Some(Event { stamp: entry.stamp, ..entry.event? })),
        );
        io::Result::Ok(events.len())
    };
    let mut replica_count = 0;
    match scope {
        Scope::Repository(repository) => _ = scan_replica(repository, start..=end, &mut end)?,
        Scope::Cluster => visit_buckets(storage, start, |entry| {
            let (bucket_start, bucket_end) = entry.stamps.into_inner();
            if bucket_start > end {
                return Ok(ControlFlow::Break(()));
            }
            let event_count =
                scan_replica(&entry.replica, start.max(bucket_start)..=end.min(bucket_end), &mut end)?;
            replica_count += 1;
            if event_count >= limit || replica_count >= MAX_SCANNED_REPLICA_COUNT {
                end = end.min(bucket_end);
            }
            Ok(ControlFlow::Continue(()))
        })?,
    }
    Ok((events, (end < *stamps.end()).then_some(end)))
}
