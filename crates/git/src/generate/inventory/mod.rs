//! Generates a full clone or peer pack from one scan of the store. See `journal/inventory-clones.md`.
//!
//! 1. `table` lists all entries of the repository in storage order.
//! 2. `marking` finds the reachable ones. It inflates each commit and tree once, without a cache.
//! 3. `writer` or `peer_writer` copies them with sequential reads.
//!
//! The cost follows the size of the store, so a clone uses this only after [`WorkBudget`] has shown
//! that it needs a significant part of it.

mod marking;
mod peer_writer;
mod table;
mod window;
mod writer;

use refquorum_types::ObjectId;

use self::marking::{Marker, Reachability};
use self::table::EntryTable;
use super::writer::PackOutput;
use super::{PackPrefix, TypedOid};
use crate::error::check_limit;
use crate::{Error, ObjectReader, Result};

/// The budget is this fraction of the stored objects. A unit of work costs about 10 times a scanned entry.
const BUDGET_DIVISOR: u64 = 64;
/// The memory of an inventory of a larger store is justified only by a larger fraction of it.
const LARGE_OBJECT_COUNT: u64 = 2_000_000;
const LARGE_BUDGET_DIVISOR: u64 = 4;
const BUDGET_NAME: &str = "work_budget";

/// The number of commits and changes that a full clone may visit one by one.
#[derive(Clone, Copy)]
pub(super) struct WorkBudget(u64);

impl WorkBudget {
    pub(super) const UNLIMITED: Self = Self(u64::MAX);

    pub(super) fn from_store(reader: &ObjectReader<'_>) -> Result<Self> {
        let object_count = reader.source.get_scanner().map(|scanner| scanner.count_entries()).transpose()?;
        Ok(match object_count.filter(|count| *count >= reader.cache.min_inventory_object_count) {
            None => Self::UNLIMITED,
            Some(count @ ..LARGE_OBJECT_COUNT) => Self(count / BUDGET_DIVISOR),
            Some(count) => Self(count / LARGE_BUDGET_DIVISOR),
        })
    }

    pub(super) fn covers_count(self, work_count: usize) -> bool {
        work_count as u64 <= self.0
    }

    /// Runs `visit_objects`, which calls its argument once per unit of work. Returns `None` if that
    /// exceeds the budget.
    pub(super) fn run_limited<T>(
        self,
        output: &mut PackOutput<'_>,
        visit_objects: impl FnOnce(&mut dyn FnMut() -> Result<()>) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut work_count = 0;
        let mut count_work = || {
            work_count += 1;
            check_limit(BUDGET_NAME, self.0, work_count)?;
            output.keep_alive()
        };
        match visit_objects(&mut count_work) {
            Err(Error::LimitExceeded { name: BUDGET_NAME, .. }) => Ok(None),
            result => result.map(Some),
        }
    }
}

/// The entries of everything that some pinned objects reach.
pub(super) struct Inventory<'a> {
    reader: ObjectReader<'a>,
    table: EntryTable,
    reachability: Reachability,
    /// The row of the first want.
    first_row: Option<u32>,
    use_offset_deltas: bool,
}

impl<'a> Inventory<'a> {
    pub(super) fn scan_store(
        reader: &ObjectReader<'a>,
        wants: &[TypedOid],
        use_offset_deltas: bool,
        output: &mut PackOutput<'_>,
    ) -> Result<Self> {
        let reader = ObjectReader { caches_entries: false, caches_delta_results: false, ..*reader };
        let mut table = EntryTable::scan_store(&reader, output)?;
        let roots = wants.iter().map(|(oid, _)| table.load_row(&reader, oid)).collect::<Result<Vec<_>>>()?;
        let reachability = Marker::new(reader, &mut table, output).mark_closure(&roots)?;
        Ok(Self { reader, table, reachability, first_row: roots.first().copied(), use_offset_deltas })
    }
}

impl PackPrefix for Inventory<'_> {
    fn count_objects(&self) -> usize {
        self.reachability.is_marked.iter().filter(|is_marked| **is_marked).count()
    }

    fn has_object(&self, oid: &ObjectId) -> Result<bool> {
        Ok(self.table.find_row(oid).is_some_and(|row| self.reachability.is_marked[row as usize]))
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        writer::write_inventory(self, output)
    }
}
