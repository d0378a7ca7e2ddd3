//! Bounds the work and the temporary memory of one change, because the other changes of its branch wait for it.

use std::cell::Cell;

use crate::error::check_limit;
use crate::memory::PeakSize;
use crate::{ObjectReader, Result};

/// A unit is about a nanosecond of CPU time. A byte of an object costs 1 at each read.
pub(super) const MAX_LANDING_COST: u64 = 4 << 30;
/// The cost of a lookup of an object, or of a visit of a commit or of a changed entry.
pub(super) const COST_PER_ITEM: usize = 1024;

pub(super) struct Budget<'a> {
    reader: ObjectReader<'a>,
    cost: Cell<u64>,
    /// The part of `cost` whose results are in the [`super::AncestorCache`].
    cached_cost: Cell<u64>,
    temporary_size: Cell<usize>,
    /// The reservation of a batch covers the largest `temporary_size` of its changes.
    peak_size: PeakSize,
}

impl<'a> Budget<'a> {
    pub fn new(reader: ObjectReader<'a>) -> Self {
        let (cost, cached_cost, temporary_size, peak_size) = Default::default();
        Self { reader, cost, cached_cost, temporary_size, peak_size }
    }

    pub fn start_change(&self) {
        self.cost.set(0);
        self.cached_cost.set(0);
        self.temporary_size.set(0);
    }

    pub fn get_cost(&self) -> u64 {
        self.cost.get()
    }

    /// Also fails if the task has been cancelled.
    pub fn charge_cost(&self, unit_count: usize) -> Result<()> {
        self.reader.check_cancellation()?;
        self.cost.set(self.cost.get().saturating_add(unit_count as u64));
        check_limit("max_landing_cost", MAX_LANDING_COST, self.cost.get())
    }

    /// Fails unless a call that cannot be interrupted fits into the limit. A `max_cost` counts up to half of the limit.
    pub fn check_remaining_cost(&self, max_cost: usize) -> Result<()> {
        check_limit(
            "max_landing_cost",
            MAX_LANDING_COST,
            self.cost.get() + (MAX_LANDING_COST / 2).min(max_cost as u64),
        )
    }

    /// Records that a repetition of the change saves the cost since [`Self::get_cost`] returned `initial_cost`.
    pub fn record_cached_work(&self, initial_cost: u64) {
        self.cached_cost.set(self.cached_cost.get() + self.cost.get() - initial_cost);
    }

    /// Returns whether the change has exceeded its limit with work that a repetition does not need.
    pub fn is_exceeded_by_cached_work(&self) -> bool {
        self.cost.get() > MAX_LANDING_COST && self.cached_cost.get() > MAX_LANDING_COST / 4
    }

    pub fn get_memory_size(&self) -> usize {
        self.temporary_size.get()
    }

    /// Charges memory until [`Self::release_memory`] or the end of the change.
    pub fn charge_memory(&self, byte_count: usize) -> Result<()> {
        self.temporary_size.set(self.temporary_size.get() + byte_count);
        self.reader.charge_bytes(self.peak_size.record_size(self.temporary_size.get()))
    }

    pub fn release_memory(&self, byte_count: usize) {
        self.temporary_size.set(self.temporary_size.get() - byte_count);
    }

    /// Releases all that has been charged since [`Self::get_memory_size`] returned `initial_size`.
    pub fn restore_memory_size(&self, initial_size: usize) {
        self.temporary_size.set(initial_size);
    }
}
