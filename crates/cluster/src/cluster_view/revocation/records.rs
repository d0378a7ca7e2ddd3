//! Stores the revocation log in the node's metadata.

use std::io;

use refquorum_membership::{RevocationLog, RevocationSummary};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::LogPosition;
use serde::Serialize;

use crate::context::read_metadata;
use crate::encoding::{decode_value, encode_value};

const SUMMARY_KEY: &[u8] = b"revocation_summary";
const AWAITS_COPY_KEY: &[u8] = b"awaits_revocations";
/// The id or the sequence follows in big-endian order.
const ENTRY_KEY_PREFIX: &[u8] = b"revoked/";
const BATCH_KEY_PREFIX: &[u8] = b"revocation_batch/";
const MAX_RECORD_ENTRY_COUNT: usize = 16_384;

#[cfg(test)]
refquorum_golden::register_type!("revocation-summary", RevocationSummary);
#[cfg(test)]
refquorum_golden::register_type!("revocation-entry", refquorum_membership::RevocationEntry);
#[cfg(test)]
refquorum_golden::register_type!("revocation-batch", refquorum_membership::RevocationBatch);

pub(super) fn load_log(storage: &Storage) -> io::Result<RevocationLog> {
    let mut log = RevocationLog::default();
    let Some(summary) = read_metadata(storage, SUMMARY_KEY)? else { return Ok(log) };
    // Ids start with random bits, so each scan holds a small part of the entries in memory.
    for first_byte in 0..=u8::MAX {
        for (key, value) in storage.scan_metadata(&[ENTRY_KEY_PREFIX, &[first_byte]].concat())? {
            let id = key[ENTRY_KEY_PREFIX.len()..].try_into();
            let id = id.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            log.load_entry(u128::from_be_bytes(id), decode_value(&value)?);
        }
    }
    let batches = storage.scan_metadata(BATCH_KEY_PREFIX)?.into_iter().map(|(_, value)| decode_value(&value));
    log.finish_loading(summary, batches.collect::<io::Result<_>>()?);
    Ok(log)
}

pub(super) fn load_awaits_first_copy(storage: &Storage) -> io::Result<bool> {
    Ok(read_metadata(storage, AWAITS_COPY_KEY)?.unwrap_or(false))
}

pub(super) fn store_awaits_first_copy(storage: &Storage, value: bool) {
    storage.put_metadata(AWAITS_COPY_KEY, Some(&encode_value(&value)));
}

fn write_key(record: &mut StateBatch, prefix: &[u8], suffix: &[u8], value: Option<impl Serialize>) {
    let key = [prefix, suffix].concat();
    match value {
        Some(value) => record.put_key(&key, &encode_value(&value)),
        None => record.delete_key(&key),
    }
}

fn build_record(log: &RevocationLog, ids: &[u128], sequences: &[u64]) -> StateBatch {
    let mut record = StateBatch::new();
    for id in ids {
        write_key(&mut record, ENTRY_KEY_PREFIX, &id.to_be_bytes(), log.get_entry(*id));
    }
    for sequence in sequences {
        write_key(&mut record, BATCH_KEY_PREFIX, &sequence.to_be_bytes(), log.get_batch(*sequence));
    }
    record
}

/// Appends the changed keys of `new`, and returns a position at which it is durable. Every prefix of the records
/// revokes all that `old` does.
pub(super) async fn append_changes(
    storage: &Storage,
    old: &RevocationLog,
    new: &RevocationLog,
    (ids, sequences): (Vec<u128>, Vec<u64>),
) -> LogPosition {
    if ids.is_empty() && new.build_summary() == old.build_summary() {
        return storage.get_last_position();
    }
    let mut chunks = ids.chunks(MAX_RECORD_ENTRY_COUNT);
    let last_chunk = chunks.next_back().unwrap_or_default();
    for chunk in chunks {
        let mut record = build_record(new, chunk, &[]);
        record.put_key(SUMMARY_KEY, &encode_value(&new.build_partial_summary(old)));
        storage.wait_until_indexed(storage.update_metadata(record)).await;
    }
    let mut record = build_record(new, last_chunk, &sequences);
    record.put_key(SUMMARY_KEY, &encode_value(&new.build_summary()));
    storage.update_metadata(record)
}

pub(super) fn delete_log(storage: &Storage, log: &RevocationLog) {
    if log.build_summary() == RevocationSummary::default() {
        return;
    }
    let (empty_log, (ids, sequences)) = (RevocationLog::default(), log.list_keys());
    let mut record = build_record(&empty_log, &[], &sequences);
    record.put_key(SUMMARY_KEY, &encode_value(&empty_log.build_summary()));
    storage.update_metadata(record);
    for chunk in ids.chunks(MAX_RECORD_ENTRY_COUNT) {
        storage.update_metadata(build_record(&empty_log, chunk, &[]));
    }
}
