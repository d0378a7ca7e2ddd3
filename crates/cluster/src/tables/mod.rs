//! The stored state of a replica: its registers, and the tables that it derives from their changes and keeps on disk
//! until they expire.

pub(crate) mod deletion;
pub(crate) mod erasure_counts;
pub(crate) mod events;
pub(crate) mod history;
pub(crate) mod keys;
pub(crate) mod receipt_archive;
pub(crate) mod register_ages;
pub(crate) mod registers;

use std::collections::BTreeSet;
use std::io;
use std::time::SystemTime;

use refquorum_replication::{Record, Register, Registers, SeatCopy};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{ObjectId, RepositoryId, iterate_ancestors};
use serde::{Deserialize, Serialize};

use self::events::recorder::EventRecorder;
use self::events::table::EventTable;
use self::history::horizon_archive::HorizonArchiveTable;
use self::history::table::HistoryTable;
use self::receipt_archive::ReceiptTable;
use self::register_ages::RegisterAgeTable;
use self::registers::horizon::Horizon;
use self::registers::version_horizon::Truncations;
use crate::NodeContext;
use crate::retention::{Observation, RunningTime};

/// A scan starts with this many rows, and doubles their number while it needs all of them.
const MIN_SCAN_LENGTH: usize = 8;

pub(crate) type Table = &'static dyn DerivedTable;

/// A seat copy completes the first table before the others, because it truncates their rows.
pub(crate) const TABLES: [Table; 5] =
    [&HorizonArchiveTable, &HistoryTable, &ReceiptTable, &RegisterAgeTable, &EventTable];

/// A state key and its value.
pub(crate) type Row = (Vec<u8>, Vec<u8>);

/// The first rows of a range, and the rest of that range.
pub(crate) type RowPage = (Vec<Row>, Option<RowRange>);

/// A repository with the snapshot of each source of a seat copy, including its votes.
pub(crate) type Snapshots<'a> = (&'a dyn LocalReplica, &'a [SeatCopy]);

/// The destination of a seat copy.
pub(crate) trait LocalReplica: Sync {
    fn get_id(&self) -> &RepositoryId;

    fn get_registers(&self) -> Registers;
}

/// A replica records a row in the log record of a change, so the three voters of a transaction hold its rows, and any
/// majority includes a holder. A seat copy keeps that true, because it takes the rows of all its sources.
pub(crate) trait DerivedTable: Sync {
    /// Returns the entry of [`keys`] that starts the key of each row.
    fn get_prefix(&self) -> &'static [u8];

    /// Adds the rows for the records of `step` to their `batch`.
    fn record_step(&self, batch: &mut StateBatch, step: &Step<'_>);

    fn summarize_row(&self, row: &Row) -> io::Result<RowSummary>;

    /// Returns the retention of `row`, if it is not the same for all rows of the table.
    fn find_row_retention(&self, _row: &Row) -> io::Result<Option<std::time::Duration>> {
        Ok(None)
    }

    /// Adds a copied row to `batch`, with `observed_at` in place of the time of its source.
    fn put_row(
        &self,
        batch: &mut StateBatch,
        row: &Row,
        observed_at: RunningTime,
        context: &NodeContext,
    ) -> io::Result<()>;

    fn delete_row(&self, batch: &mut StateBatch, (key, _): &Row) -> io::Result<()> {
        batch.delete_key(key);
        Ok(())
    }

    /// Returns what `replica` knows of the `row` of another one. Blocks.
    fn observe_row(&self, replica: &ReplicaView<'_>, row: &Row) -> io::Result<Observation>;

    /// Returns what a seat copy requests from each source. With `is_incremental`, the local rows are complete for this
    /// seat up to the local registers.
    fn list_ranges(
        &self,
        snapshots: Snapshots<'_>,
        is_incremental: bool,
        context: &NodeContext,
    ) -> Vec<RowRange>;

    /// Returns the rows that the source of `copy` will record for its registers and votes once it has caught up.
    fn list_voted_rows(
        &self,
        _copy: &SeatCopy,
        _snapshots: Snapshots<'_>,
        _context: &NodeContext,
    ) -> io::Result<Vec<Row>> {
        Ok(Vec::new())
    }

    /// Returns the rows of `range` that a source finds by reading up to `budget` rows, which it subtracts. Blocks.
    fn scan_rows(&self, storage: &Storage, range: RowRange, budget: &mut usize) -> io::Result<RowPage> {
        range.scan_rows(storage, budget, |_| Ok(None))
    }

    /// Returns the part of a source's `row` that this node may store. Blocks.
    fn redact_copied_row(&self, _storage: &Storage, row: Row) -> io::Result<Option<Row>> {
        Ok(Some(row))
    }

    /// Returns the row that a seat copy stores for `copied`, or `None` to keep the `local` one with that key. Blocks.
    fn merge_copied_row(
        &self,
        copied: Row,
        local: Option<&Row>,
        _destination: &CopyDestination<'_>,
    ) -> io::Result<Option<Row>> {
        Ok(local.is_none().then_some(copied))
    }
}

pub(crate) struct CopyDestination<'a> {
    pub storage: &'a Storage,
    pub repository: &'a RepositoryId,
    /// Those of the registers after the import.
    pub truncations: &'a Truncations,
}

/// Returns the table of a key, or of a key prefix that a peer has sent.
pub(crate) fn find_table(key: &[u8]) -> io::Result<Table> {
    let table = TABLES.into_iter().find(|table| key.starts_with(table.get_prefix()));
    table.ok_or_else(|| io::Error::other(format!("no table has the key \"{}\"", key.escape_ascii())))
}

/// The records that a replica appends together.
pub(crate) struct Step<'a> {
    pub context: &'a NodeContext,
    pub records: &'a [Record],
    /// That of the replica.
    pub truncation_count: u128,
    /// The newest one that the replica has applied or voted for.
    pub horizon: Horizon,
    pub event_recorder: &'a EventRecorder,
}

impl Step<'_> {
    pub fn get_date(&self) -> SystemTime {
        self.horizon.limit_date(self.context.estimate_cluster_time())
    }
}

pub(crate) struct RowSummary {
    /// The start of the row's age on the replica that has stored it.
    pub observed_at: RunningTime,
    /// The object that the row keeps from collection.
    pub oid: Option<ObjectId>,
    /// Whether three replicas have recorded the row, unless its transaction has failed.
    pub had_majority: bool,
}

/// A voter whose index has the rows of all changes up to `registers`.
pub(crate) struct ReplicaView<'a> {
    pub storage: &'a Storage,
    pub repository: &'a RepositoryId,
    pub registers: &'a Registers,
    pub truncations: &'a Truncations,
    pub now: RunningTime,
}

/// The rows from `min_version` on whose keys start with `prefix` and follow `start_after`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RowRange {
    pub repository: RepositoryId,
    pub prefix: Vec<u8>,
    pub start_after: Option<Vec<u8>>,
    pub min_version: u64,
}

impl RowRange {
    pub fn from_prefix(repository: &RepositoryId, prefix: Vec<u8>) -> Self {
        Self { repository: repository.clone(), prefix, start_after: None, min_version: 0 }
    }

    /// Implements [`DerivedTable::scan_rows`]. `find_skip_key` excludes a row by returning the key after which to continue.
    pub fn scan_rows(
        mut self,
        storage: &Storage,
        budget: &mut usize,
        find_skip_key: impl Fn(&Row) -> io::Result<Option<Vec<u8>>>,
    ) -> io::Result<RowPage> {
        let (mut rows, mut length) = (Vec::new(), MIN_SCAN_LENGTH);
        while *budget > 0 {
            length = length.min(*budget);
            let page =
                storage.scan_state(&self.repository, &self.prefix, self.start_after.as_deref(), length)?;
            let is_last = page.len() < length;
            (*budget, length) = (*budget - page.len(), length * 2);
            for row in page {
                if let Some(key) = find_skip_key(&row)? {
                    (self.start_after, length) = (Some(key), MIN_SCAN_LENGTH);
                } else {
                    self.start_after = Some(row.0.clone());
                    rows.push(row);
                }
            }
            if is_last {
                return Ok((rows, None));
            }
        }
        Ok((rows, Some(self)))
    }
}

/// Implements [`DerivedTable::list_ranges`] for keys that continue `table_prefix` with a register's name and a NUL.
pub(crate) fn list_version_ranges(
    table_prefix: &[u8],
    snapshots: Snapshots<'_>,
    is_incremental: bool,
) -> Vec<RowRange> {
    let (handle, copies) = snapshots;
    let local = handle.get_registers();
    let build_range =
        |prefix, min_version| RowRange { min_version, ..RowRange::from_prefix(handle.get_id(), prefix) };
    if !is_incremental || local.is_empty() {
        return vec![build_range(table_prefix.to_vec(), 0)];
    }
    let registers = copies.iter().flat_map(|copy| &copy.registers);
    let newer = registers.filter(|(name, register)| register.version > local.get_version(name.as_str()));
    let names: BTreeSet<&str> = newer.map(|(name, _)| name.as_str()).collect();
    let mut ranges = Vec::new();
    for name in &names {
        if !iterate_ancestors(name).any(|ancestor| names.contains(ancestor)) {
            // A write of the name has dropped the tombstones in its directory, which name refs with rows.
            let prefixes = [b"\0", b"/"].map(|separator| [table_prefix, name.as_bytes(), separator].concat());
            ranges.extend(prefixes.map(|prefix| build_range(prefix, local.get_version(name))));
        }
    }
    ranges
}

pub(crate) fn find_register<'a>(copy: &'a SeatCopy, name: &str) -> Option<&'a Register> {
    let index = copy.registers.binary_search_by(|(other, _)| other.as_str().cmp(name)).ok()?;
    Some(&copy.registers[index].1)
}

/// Returns the register `name` as the import of `snapshots` leaves it.
pub(crate) fn find_newest_register((handle, copies): Snapshots<'_>, name: &str) -> Option<Register> {
    let local = handle.get_registers();
    let registers =
        copies.iter().filter_map(|copy| find_register(copy, name)).chain(local.get_register(name));
    registers.max_by_key(|register| register.version).cloned()
}
