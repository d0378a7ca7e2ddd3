//! The ages of the register values that expire: the root of a deleted repository, receipts, and the owners of a name.
//! The import checkpoint in a root has an age too, which the other writes of that root keep.
//!
//! A key has the name and a hash of the value, so a row never applies to a later value. The row that a seat copy has
//! stored takes precedence over the one that the import of the register then records. A value without a row precedes
//! cluster version 7.

use std::collections::BTreeSet;
use std::io;

use refquorum_replication::{Record, Value};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{RefName, RepositoryId};
use xxhash_rust::xxh3::xxh3_128;

use super::deletion::is_retained_root;
use super::keys::REGISTER_AGE_PREFIX;
use super::registers::catalog::{ImportCheckpoint, ROOT_NAME, Root};
use super::registers::receipts::{OWNERS_NAME, RECEIPT_PREFIX};
use super::registers::records::read_stored_value;
use super::{
    DerivedTable, ReplicaView, Row, RowPage, RowRange, RowSummary, Snapshots, Step, find_newest_register,
};
use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::retention::name_checks::exclude_name_checks;
use crate::retention::{Observation, RunningTime};

pub(crate) const COPIED_SUFFIX: u8 = 0;
const RECORDED_SUFFIX: u8 = 1;
/// Ends the key prefix of a checkpoint's age. It is longer than a hash, so no other key prefix ends with it.
const CHECKPOINT_LABEL: &[u8] = b"import-checkpoint";

pub(crate) struct RegisterAgeTable;

fn has_age(name: &RefName, value: &Value) -> bool {
    name.as_str().starts_with(RECEIPT_PREFIX)
        || name.as_str() == OWNERS_NAME
        || (*name == *ROOT_NAME && is_retained_root(value))
}

pub(crate) fn build_key_prefix(name: &RefName, value: &Value) -> Vec<u8> {
    let hash = xxh3_128(value.get_data().map_or(&[], |data| data));
    [REGISTER_AGE_PREFIX, name.as_str().as_bytes(), b"\0", &hash.to_be_bytes()].concat()
}

pub(crate) fn build_checkpoint_key_prefix(checkpoint: &ImportCheckpoint) -> Vec<u8> {
    let hash = xxh3_128(&encode_value(checkpoint));
    [REGISTER_AGE_PREFIX, ROOT_NAME.as_str().as_bytes(), b"\0", &hash.to_be_bytes(), CHECKPOINT_LABEL]
        .concat()
}

fn is_checkpoint_key_prefix(key_prefix: &[u8]) -> bool {
    key_prefix.ends_with(CHECKPOINT_LABEL)
}

/// Returns the key prefix of each age that the register `name` has with `value`.
fn list_key_prefixes(name: &RefName, value: &Value) -> Vec<Vec<u8>> {
    let root = (*name == *ROOT_NAME).then(|| Root::decode_register(Some(value)).ok()).flatten();
    let checkpoint = root
        .filter(|root| !root.is_permanently_deleted())
        .and_then(|root| root.get_record()?.settings.import_checkpoint);
    let value_prefix = has_age(name, value).then(|| build_key_prefix(name, value));
    value_prefix.into_iter().chain(checkpoint.as_ref().map(build_checkpoint_key_prefix)).collect()
}

pub(crate) fn build_key(key_prefix: &[u8], suffix: u8) -> Vec<u8> {
    [key_prefix, &[suffix]].concat()
}

/// Returns the register's name, and `key` without its suffix.
pub(crate) fn decode_key(key: &[u8]) -> io::Result<(RefName, &[u8])> {
    let name = key[REGISTER_AGE_PREFIX.len()..].split(|byte| *byte == 0).next().unwrap_or_default();
    Ok((RefName::from_trusted(str::from_utf8(name).map_err(io::Error::other)?), &key[..key.len() - 1]))
}

/// Returns when this replica has stored `value`, provided that the indexed register has it before and after the call.
/// For a deletion, the result is later by the time up to `now` in which undeletions were refused.
pub(crate) fn read_start_time(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
    value: &Value,
    now: RunningTime,
) -> io::Result<RunningTime> {
    let start_time = read_row_time(storage, repository, &build_key_prefix(name, value))?;
    if *name == *ROOT_NAME { exclude_name_checks(storage, start_time, now) } else { Ok(start_time) }
}

fn read_row_time(storage: &Storage, repository: &RepositoryId, key_prefix: &[u8]) -> io::Result<RunningTime> {
    let rows = storage.scan_state(repository, key_prefix, None, 1)?;
    rows.first().map_or(Ok(RunningTime::default()), |(_, time)| decode_value(time))
}

impl DerivedTable for RegisterAgeTable {
    fn get_prefix(&self) -> &'static [u8] {
        REGISTER_AGE_PREFIX
    }

    fn record_step(&self, batch: &mut StateBatch, step: &Step<'_>) {
        for record in step.records {
            let Record::Register { name, old, new } = record else { continue };
            let [old, new] = [old, new].map(|stored| {
                let value = stored.as_ref().and_then(|stored| stored.register.value.as_ref());
                value.map(|value| list_key_prefixes(name, value)).unwrap_or_default()
            });
            if old == new || !step.context.uses_running_time() {
                continue;
            }
            for key_prefix in old.iter().filter(|key_prefix| !new.contains(key_prefix)) {
                batch.delete_key(&build_key(key_prefix, COPIED_SUFFIX));
                batch.delete_key(&build_key(key_prefix, RECORDED_SUFFIX));
            }
            for key_prefix in new.iter().filter(|key_prefix| !old.contains(key_prefix)) {
                let key = build_key(key_prefix, RECORDED_SUFFIX);
                batch.put_key(&key, &encode_value(&step.context.get_running_time()));
            }
        }
    }

    fn summarize_row(&self, (_, time): &Row) -> io::Result<RowSummary> {
        Ok(RowSummary { observed_at: decode_value(time)?, oid: None, had_majority: false })
    }

    fn put_row(
        &self,
        batch: &mut StateBatch,
        (key, _): &Row,
        observed_at: RunningTime,
        context: &NodeContext,
    ) -> io::Result<()> {
        batch.put_key(key, &encode_value(&observed_at));
        let (name, key_prefix) = decode_key(key)?;
        if name == *ROOT_NAME && !is_checkpoint_key_prefix(key_prefix) {
            batch.schedule_collection(context.compute_expiry_time(observed_at));
        }
        Ok(())
    }

    fn observe_row(&self, replica: &ReplicaView<'_>, (key, _): &Row) -> io::Result<Observation> {
        let (name, key_prefix) = decode_key(key)?;
        let start_time =
            read_current_start_time(replica.storage, replica.repository, &name, key_prefix, replica.now)?;
        Ok(start_time.map_or(Observation::Unknown, |time| Observation::Age(time.compute_age(replica.now))))
    }

    fn list_ranges(&self, snapshots: Snapshots<'_>, _is_incremental: bool, _: &NodeContext) -> Vec<RowRange> {
        let (handle, copies) = snapshots;
        let (local, registers) = (handle.get_registers(), copies.iter().flat_map(|copy| &copy.registers));
        let names: BTreeSet<_> = registers
            .filter_map(|(name, register)| {
                (!list_key_prefixes(name, register.value.as_ref()?).is_empty()).then_some(name)
            })
            .collect();
        let list_missing_prefixes = |name: &RefName| {
            let list_prefixes =
                |value: Option<&Value>| value.map(|value| list_key_prefixes(name, value)).unwrap_or_default();
            let newest_value =
                find_newest_register(snapshots, name.as_str()).and_then(|register| register.value);
            let local_prefixes = list_prefixes(local.get_value(name.as_str()));
            list_prefixes(newest_value.as_ref())
                .into_iter()
                .filter(move |prefix| !local_prefixes.contains(prefix))
        };
        let build_range =
            |prefix: Vec<u8>| RowRange::from_prefix(handle.get_id(), build_key(&prefix, COPIED_SUFFIX));
        names.into_iter().flat_map(list_missing_prefixes).map(build_range).collect()
    }

    /// A range is the key of one copied row. The source derives it, because it may have another row or none.
    fn scan_rows(&self, storage: &Storage, range: RowRange, _budget: &mut usize) -> io::Result<RowPage> {
        let (name, key_prefix) = decode_key(&range.prefix)?;
        // During a check of the names, a deletion is exported with the age 0.
        let start_time =
            read_current_start_time(storage, &range.repository, &name, key_prefix, RunningTime::MAX)?;
        Ok((Vec::from_iter(start_time.map(|time| (range.prefix, encode_value(&time)))), None))
    }
}

/// Returns `None` unless the indexed register has the value or the checkpoint of `key_prefix`.
pub(crate) fn read_current_start_time(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
    key_prefix: &[u8],
    now: RunningTime,
) -> io::Result<Option<RunningTime>> {
    if is_checkpoint_key_prefix(key_prefix) {
        let has_checkpoint =
            || {
                let value = read_stored_value(storage, repository, name)?;
                io::Result::Ok(value.is_some_and(|value| {
                    list_key_prefixes(name, &value).iter().any(|other| other == key_prefix)
                }))
            };
        if !has_checkpoint()? {
            return Ok(None);
        }
        let start_time = read_row_time(storage, repository, key_prefix)?;
        return Ok(has_checkpoint()?.then_some(start_time));
    }
    let value = read_stored_value(storage, repository, name)?;
    let Some(value) = value.filter(|value| build_key_prefix(name, value) == key_prefix) else {
        return Ok(None);
    };
    let start_time = read_start_time(storage, repository, name, &value, now)?;
    // A concurrent change of the register deletes its rows.
    Ok((read_stored_value(storage, repository, name)? == Some(value)).then_some(start_time))
}
