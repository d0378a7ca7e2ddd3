//! The recent values of each ref, as this replica applied them. They keep their objects for the
//! retention period, so that a forced update or a deletion can be undone.

use std::io;
use std::time::SystemTime;

use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_value, encode_value};
use crate::replica_host::ReplicaHandle;
use crate::{Repository, Result};

pub(crate) const HISTORY_PREFIX: &[u8] = b"h";
const PAGE_SIZE: usize = 1024;

/// One change of a ref. A replica that caught up records several updates as one change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
    pub time: SystemTime,
}

pub(crate) fn build_key_prefix(name: &RefName) -> Vec<u8> {
    [HISTORY_PREFIX, name.as_str().as_bytes(), b"\0"].concat()
}

/// The inverted version ends the key, so that a scan returns the newest entry first.
pub(crate) fn put_history_entry(
    batch: &mut StateBatch,
    name: &RefName,
    version: u64,
    old_oid: Option<ObjectId>,
    new_oid: Option<ObjectId>,
    time: SystemTime,
) {
    let key = [&build_key_prefix(name)[..], &(!version).to_be_bytes()].concat();
    batch.put_key(
        &key,
        &encode_value(&HistoryEntry { old_oid, new_oid, time: time.max(SystemTime::UNIX_EPOCH) }),
    );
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
    let pacer = storage.create_pacer();
    loop {
        pacer.pace_task();
        let page = storage.scan_state(repository, HISTORY_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
        let mut batch = StateBatch::new();
        for (key, value) in &page {
            let entry: HistoryEntry = decode_value(value)?;
            if is_expired(entry.time) {
                batch.delete_key(key);
            } else if let Some(old_oid) = entry.old_oid {
                retained.oids.push(old_oid);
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

/// Returns up to `limit` of this node's changes of a ref with their versions, newest first.
pub(crate) async fn scan_history(
    storage: &Storage,
    handle: &ReplicaHandle,
    name: &RefName,
    limit: usize,
) -> io::Result<Vec<(u64, HistoryEntry)>> {
    let last_position = handle.lock_replica().get_last_position();
    storage.wait_until_indexed(last_position).await;
    let decode_entry = |(key, value): &(Vec<u8>, _)| {
        let inverted_version = key.last_chunk().expect("a history key ends with a version");
        Ok((!u64::from_be_bytes(*inverted_version), decode_value(AsRef::<[u8]>::as_ref(value))?))
    };
    storage.scan_state(&handle.id, &build_key_prefix(name), None, limit)?.iter().map(decode_entry).collect()
}

impl Repository {
    /// Returns up to `limit` changes of a ref that this replica has applied, newest first, without a barrier.
    pub async fn list_local_history(&self, name: &RefName, limit: usize) -> Result<Vec<HistoryEntry>> {
        let entries = scan_history(&self.repositories.context.storage, &self.handle, name, limit).await?;
        Ok(entries.into_iter().map(|(_, entry)| entry).collect())
    }
}
