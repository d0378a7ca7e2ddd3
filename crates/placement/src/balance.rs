//! The rule by which weighted items are balanced: groups among cells, and seats among nodes.
//!
//! Each permitted move lowers the sum of `load² / capacity`, so balancing ends. For items of equal weight, the
//! minimum of that sum is the Sainte-Laguë apportionment.

use crate::apportionment::compute_rank;

#[derive(Clone, Copy, Default)]
pub(crate) struct Bin {
    pub capacity: f64,
    pub load: f64,
    pub target: f64,
    /// The share by which another bin must be more loaded before this one receives an item from it.
    pub margin: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Neither bin passes its target, so no later move has to compensate.
    Coarse,
    /// Distributes the remainders.
    Fine,
}

pub(crate) const PHASES: [Phase; 2] = [Phase::Coarse, Phase::Fine];

impl Bin {
    /// Returns the cost of adding `weight`. The bin with the lowest cost receives an item.
    pub fn compute_cost(&self, weight: f64) -> f64 {
        (2.0 * self.load + weight) / self.capacity
    }

    pub fn can_release(&self, weight: f64, phase: Phase) -> bool {
        self.load > self.target && (phase == Phase::Fine || self.load - weight >= self.target)
    }

    pub fn can_receive(&self, source: &Self, weight: f64, phase: Phase) -> bool {
        self.compute_cost(weight) * (1.0 + self.margin) < source.compute_cost(-weight)
            && (phase == Phase::Fine || self.load + weight <= self.target)
    }
}

/// Divides `total_load` among the targets of the bins with `indexes`, by capacity.
pub(crate) fn set_targets(bins: &mut [Bin], indexes: &[usize], total_load: f64) {
    let total_capacity: f64 = indexes.iter().map(|&index| bins[index].capacity).sum();
    for &index in indexes {
        bins[index].target = total_load * bins[index].capacity / total_capacity;
    }
}

/// Returns the index with the lowest key. Ties depend on `group`, so that each node shares groups with its whole cell.
pub(crate) fn find_cheapest<K: PartialOrd>(
    group: usize,
    indexes: impl Iterator<Item = usize>,
    get_key: impl Fn(usize) -> K,
) -> Option<usize> {
    let entries = indexes.map(|index| ((get_key(index), compute_rank(group as u64, index as u64)), index));
    entries.reduce(|best, next| if next.0 < best.0 { next } else { best }).map(|(_, index)| index)
}
