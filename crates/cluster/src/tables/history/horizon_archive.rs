//! Keeps on disk the horizons of the refs that the register of the version horizon has dropped. Needs cluster version 8.
//!
//! The transaction that drops a ref has the votes of three replicas that have stored its horizon. Each of them has it in
//! the register until it records the row, so every majority knows of every truncation.

use std::io;

use refquorum_replication::{Record, SeatCopy, Value};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{ClusterVersion, RefName, RepositoryId};

use super::table::keeps_history;
use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::retention::{Observation, RunningTime};
use crate::tables::keys::HORIZON_ARCHIVE_PREFIX;
use crate::tables::registers::version_horizon::{RefHorizon, VERSION_HORIZON_NAME, VersionHorizon};
use crate::tables::{
    DerivedTable, ReplicaView, Row, RowRange, RowSummary, Snapshots, Step, find_newest_register,
    find_register,
};

pub(crate) struct HorizonArchiveTable;

fn build_key_prefix(name: &[u8]) -> Vec<u8> {
    [HORIZON_ARCHIVE_PREFIX, name, b"\0"].concat()
}

/// The key has the inverted horizon, so that no row replaces another, and a scan returns the highest first.
fn build_row(name: &RefName, horizon: RefHorizon) -> Row {
    let epoch = horizon.recovery_epoch.map_or(0, |epoch| epoch.0 + 1);
    let suffix = [epoch, horizon.end_version].map(|number| (!number).to_be_bytes()).concat();
    ([build_key_prefix(name.as_str().as_bytes()), suffix].concat(), encode_value(&horizon))
}

/// Returns the rows for a change of the register. Only the purge of the repository removes its value.
fn list_dropped_rows(old: Option<&Value>, new: Option<&Value>) -> io::Result<Vec<Row>> {
    if new.is_none() {
        return Ok(Vec::new());
    }
    let (old, new) = (VersionHorizon::from_value(old)?, VersionHorizon::from_value(new)?);
    let dropped_refs = old.refs.iter().filter(|(name, horizon)| new.get_ref_horizon(name) < **horizon);
    Ok(dropped_refs.map(|(name, horizon)| build_row(name, *horizon)).collect())
}

/// Returns the highest indexed horizon of `name`. The index must be as new as the register that the caller has read.
pub(crate) fn read_archived_horizon(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
) -> io::Result<RefHorizon> {
    let rows = storage.scan_state(repository, &build_key_prefix(name.as_str().as_bytes()), None, 1)?;
    rows.first().map_or(Ok(RefHorizon::default()), |(_, horizon)| decode_value(horizon))
}

/// Returns whether the ref of `key` has a row with a higher horizon.
pub(crate) fn is_superseded(storage: &Storage, repository: &RepositoryId, key: &[u8]) -> io::Result<bool> {
    let name = key[HORIZON_ARCHIVE_PREFIX.len()..].split(|byte| *byte == 0).next().unwrap_or_default();
    let rows = storage.scan_state(repository, &build_key_prefix(name), None, 1)?;
    Ok(rows.first().is_some_and(|(first_key, _)| first_key.as_slice() < key))
}

impl DerivedTable for HorizonArchiveTable {
    fn get_prefix(&self) -> &'static [u8] {
        HORIZON_ARCHIVE_PREFIX
    }

    fn record_step(&self, batch: &mut StateBatch, step: &Step<'_>) {
        for record in step.records {
            if let Record::Register { name, old, new } = record
                && name.as_str() == VERSION_HORIZON_NAME
                && step.context.has_version(ClusterVersion::V8)
            {
                let [old, new] = [old, new].map(|stored| stored.as_ref()?.register.value.as_ref());
                match list_dropped_rows(old, new) {
                    Ok(rows) => rows.iter().for_each(|(key, value)| batch.put_key(key, value)),
                    // Each listing and collection of the repository fails on the same value.
                    Err(error) => tracing::error!(%name, %error, "cannot decode the version horizon"),
                }
            }
        }
    }

    /// A row does not expire, because a disk of any age can be restored.
    fn summarize_row(&self, _: &Row) -> io::Result<RowSummary> {
        Ok(RowSummary { observed_at: RunningTime::default(), oid: None, had_majority: false })
    }

    fn put_row(
        &self,
        batch: &mut StateBatch,
        (key, value): &Row,
        _: RunningTime,
        _: &NodeContext,
    ) -> io::Result<()> {
        batch.put_key(key, value);
        Ok(())
    }

    fn observe_row(&self, _: &ReplicaView<'_>, _: &Row) -> io::Result<Observation> {
        Ok(Observation::Unknown)
    }

    fn list_ranges(
        &self,
        snapshots: Snapshots<'_>,
        is_incremental: bool,
        context: &NodeContext,
    ) -> Vec<RowRange> {
        let local = snapshots.0.get_registers().get_register(VERSION_HORIZON_NAME).cloned();
        let newest = find_newest_register(snapshots, VERSION_HORIZON_NAME);
        let lacks_rows = newest.is_some() && (!is_incremental || newest != local);
        let is_needed =
            lacks_rows && context.has_version(ClusterVersion::V8) && keeps_history(snapshots, context);
        Vec::from_iter(
            is_needed.then(|| RowRange::from_prefix(snapshots.0.get_id(), self.get_prefix().to_vec())),
        )
    }

    fn list_voted_rows(
        &self,
        copy: &SeatCopy,
        snapshots: Snapshots<'_>,
        context: &NodeContext,
    ) -> io::Result<Vec<Row>> {
        let Some(old) = find_register(copy, VERSION_HORIZON_NAME) else { return Ok(Vec::new()) };
        let newest = find_newest_register(snapshots, VERSION_HORIZON_NAME)
            .filter(|_| context.has_version(ClusterVersion::V8) && keeps_history(snapshots, context));
        list_dropped_rows(old.value.as_ref(), newest.and_then(|register| register.value).as_ref())
    }
}
