//! The last readable value of each ref that a replica has merged without its objects. A recovery returns to it if no
//! source has those objects. It expires like an entry, but is neither listed nor copied, because its replacement is
//! unknown.

use std::io;

use refquorum_replication::{Record, Register, ReplacementCause};
use refquorum_storage::{ObjectStore, StateBatch, Storage};
use refquorum_types::RepositoryId;

use super::entries::{HistoryEntry, build_key, decode_entry, encode_entry};
use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};

/// Precedes the key that the value would have in the history.
const KEY_PREFIX: &[u8] = b"f";

pub(crate) struct FallbackValue {
    pub history_key: Vec<u8>,
    pub entry: HistoryEntry,
    /// `None` if the name was absent.
    pub register: Option<Register>,
}

impl FallbackValue {
    pub fn delete_value(&self, batch: &mut StateBatch) {
        batch.delete_key(&[KEY_PREFIX, &self.history_key].concat());
    }
}

/// Adds the fallback values for the `records` of one step to their `batch`. `purge_count` is that of the replica.
pub(crate) fn record_fallback_values(
    batch: &mut StateBatch,
    records: &[Record],
    purge_count: u128,
    objects: &ObjectStore,
    context: &NodeContext,
) {
    let is_readable = |register: &Register| {
        register.get_oid().is_none_or(|oid| objects.touch_objects(&[oid]).unwrap_or(false))
    };
    for record in records {
        if let Record::Register { name, old, new: Some(new) } = record
            && let register = old.as_ref().map(|old| &old.register)
            && register.is_none_or(|old| old.version < new.register.version && is_readable(old))
            && !is_readable(&new.register)
        {
            let version = register.map_or(new.register.version - 1, |old| old.version);
            let (oid, time) = (register.and_then(Register::get_oid), context.estimate_cluster_time());
            let entry = HistoryEntry {
                purge_count,
                ..HistoryEntry::new(version, oid, ReplacementCause::Missed, time)
            };
            let key = [KEY_PREFIX, &build_key(name, version)].concat();
            batch.put_key(&key, &encode_value(&(encode_entry(&entry), register)));
        }
    }
}

pub(crate) fn list_fallback_values(
    storage: &Storage,
    repository: &RepositoryId,
) -> io::Result<Vec<FallbackValue>> {
    let decode_fallback = |(key, value): (Vec<u8>, Vec<u8>)| {
        let (history_key, (entry_bytes, register)): (_, (Vec<u8>, _)) =
            (key[KEY_PREFIX.len()..].to_vec(), decode_value(&value)?);
        Ok(FallbackValue { entry: decode_entry(&history_key, &entry_bytes)?, history_key, register })
    };
    storage.scan_state(repository, KEY_PREFIX, None, usize::MAX)?.into_iter().map(decode_fallback).collect()
}
