//! The ages of the register values that expire: the root of a deleted repository, receipts, and the owners of a name.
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
use super::registers::catalog::ROOT_NAME;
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
    let rows = storage.scan_state(repository, &build_key_prefix(name, value), None, 1)?;
    let start_time = rows.first().map_or(Ok(RunningTime::default()), |(_, time)| decode_value(time))?;
    if *name == *ROOT_NAME { exclude_name_checks(storage, start_time, now) } else { Ok(start_time) }
}

impl DerivedTable for RegisterAgeTable {
    fn get_prefix(&self) -> &'static [u8] {
        REGISTER_AGE_PREFIX
    }

    fn record_step(&self, batch: &mut StateBatch, step: &Step<'_>) {
        for record in step.records {
            let Record::Register { name, old, new } = record else { continue };
            let [old, new] = [old, new]
                .map(|stored| stored.as_ref()?.register.value.as_ref().filter(|value| has_age(name, value)));
            if old == new || !step.context.uses_running_time() {
                continue;
            }
            if let Some(key_prefix) = old.map(|old| build_key_prefix(name, old)) {
                batch.delete_key(&build_key(&key_prefix, COPIED_SUFFIX));
                batch.delete_key(&build_key(&key_prefix, RECORDED_SUFFIX));
            }
            if let Some(new) = new {
                let key = build_key(&build_key_prefix(name, new), RECORDED_SUFFIX);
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
        if decode_key(key)?.0 == *ROOT_NAME {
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
            .filter_map(|(name, register)| has_age(name, register.value.as_ref()?).then_some(name))
            .collect();
        let build_range = |name: &RefName| {
            let value = find_newest_register(snapshots, name.as_str())?.value?;
            let key = build_key(&build_key_prefix(name, &value), COPIED_SUFFIX);
            (has_age(name, &value) && local.get_value(name.as_str()) != Some(&value))
                .then(|| RowRange::from_prefix(handle.get_id(), key))
        };
        names.into_iter().filter_map(build_range).collect()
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

/// Returns `None` unless the indexed register has the value of `key_prefix`.
pub(crate) fn read_current_start_time(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
    key_prefix: &[u8],
    now: RunningTime,
) -> io::Result<Option<RunningTime>> {
    let value = read_stored_value(storage, repository, name)?;
    let Some(value) = value.filter(|value| build_key_prefix(name, value) == key_prefix) else {
        return Ok(None);
    };
    let start_time = read_start_time(storage, repository, name, &value, now)?;
    // A concurrent change of the register deletes its rows.
    Ok((read_stored_value(storage, repository, name)? == Some(value)).then_some(start_time))
}
