//! The stored history of one replica: a state key for each value that a ref has lost.

use std::io;
use std::time::SystemTime;

use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_value, encode_value};

pub(crate) const HISTORY_PREFIX: &[u8] = b"h";
/// Ends each key, except those that version 0.1.0 wrote.
const KEY_SUFFIX: u8 = 1;
const PAGE_SIZE: usize = 1024;

/// The value that a ref had at `version`. A later version replaced it at `time` or earlier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HistoryEntry {
    pub version: u64,
    pub oid: Option<ObjectId>,
    pub time: SystemTime,
    /// Only in an entry of version 0.1.0: the value at `version + 1`. After a catch-up, the `oid` of such an
    /// entry is that of an unknown earlier version.
    pub next_oid: Option<Option<ObjectId>>,
}

pub(crate) fn build_key_prefix(name: &RefName) -> Vec<u8> {
    [HISTORY_PREFIX, name.as_str().as_bytes(), b"\0"].concat()
}

/// The version is inverted, so that a scan returns the newest entry of a ref first.
pub(crate) fn build_key(name: &RefName, version: u64) -> Vec<u8> {
    let inverted_version = (!version.saturating_add(1)).to_be_bytes();
    [HISTORY_PREFIX, name.as_str().as_bytes(), b"\0", &inverted_version, &[KEY_SUFFIX]].concat()
}

/// Returns a key that follows all entries of the ref of `key`, and precedes those of the next ref.
pub(crate) fn build_end_key(key: &[u8]) -> Vec<u8> {
    key.iter().copied().take_while(|byte| *byte != 0).chain([1]).collect()
}

pub(crate) fn encode_entry(oid: Option<ObjectId>, time: SystemTime) -> impl AsRef<[u8]> {
    encode_value(&(oid, time))
}

pub(crate) fn decode_entry(key: &[u8], value: &[u8]) -> io::Result<HistoryEntry> {
    let tail = key.splitn(2, |byte| *byte == 0).nth(1).and_then(<[u8]>::split_first_chunk);
    let Some((inverted_version, suffix)) = tail else {
        let message = format!("the history key \"{}\" has no version", key.escape_ascii());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    };
    let (oid, next_oid, time) = match suffix {
        [] => decode_value(value).map(|(oid, next_oid, time)| (oid, Some(next_oid), time))?,
        _ => decode_value(value).map(|(oid, time)| (oid, None, time))?,
    };
    let version = (!u64::from_be_bytes(*inverted_version)).saturating_sub(1);
    Ok(HistoryEntry { version, oid, time, next_oid })
}

/// Returns up to `limit` indexed entries of `name` below `end_version`, newest first.
pub(crate) fn scan_entries(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
    end_version: u64,
    limit: usize,
) -> io::Result<Vec<HistoryEntry>> {
    let (prefix, start_after) = (build_key_prefix(name), build_key(name, end_version));
    let page = storage.scan_state(repository, &prefix, Some(&start_after), limit)?;
    page.iter().map(|(key, value)| decode_entry(key, value)).collect()
}

/// The history that remains after pruning.
#[derive(Default)]
pub(crate) struct RetainedHistory {
    pub oids: Vec<ObjectId>,
    pub oldest_time: Option<SystemTime>,
}

/// Deletes the indexed entries for which `is_expired` holds, and returns what the others retain.
pub(crate) fn prune_history(
    storage: &Storage,
    repository: &RepositoryId,
    is_expired: impl Fn(SystemTime) -> bool,
) -> io::Result<RetainedHistory> {
    let (mut retained, mut start_after) = (RetainedHistory::default(), None::<Vec<u8>>);
    let (pacer, horizon) = (storage.create_pacer(), super::Horizon::read_stored(storage, repository)?);
    loop {
        pacer.pace_task();
        let page = storage.scan_state(repository, HISTORY_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
        let mut batch = StateBatch::new();
        for (key, value) in &page {
            let entry = decode_entry(key, value)?;
            if is_expired(entry.time) || horizon.is_purged(entry.time) {
                batch.delete_key(key);
            } else if let Some(oid) = entry.oid {
                retained.oids.push(oid);
                retained.oldest_time =
                    Some(retained.oldest_time.map_or(entry.time, |time| time.min(entry.time)));
            }
        }
        if !batch.is_empty() {
            storage.block_until_indexed(storage.append_batch(repository, batch))?;
        }
        if page.len() < PAGE_SIZE {
            return Ok(retained);
        }
        start_after = page.into_iter().next_back().map(|(key, _)| key);
    }
}
