//! Bounds the time of a traversal, because a few objects can have exponentially many paths.

use crate::Result;
use crate::error::check_limit;

const MAX_TRAVERSAL_COST: u64 = 2 << 30;

/// A byte of an object or of a path costs 1 at each visit.
#[derive(Clone, Copy, Default)]
pub(crate) struct TraversalCost(pub(super) usize);

impl TraversalCost {
    pub(crate) fn charge_units(&mut self, unit_count: usize) -> Result<()> {
        self.0 += unit_count;
        check_limit("max_traversal_cost", MAX_TRAVERSAL_COST, self.0 as u64)
    }
}
