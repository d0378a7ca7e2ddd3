//! Bounds the growth of a repository's registers that a node coordinates without the other nodes' knowledge.
//!
//! An update holds a part of its node's allowance until a read of all refs has followed its end. Once the registers
//! are above the threshold of [`compute_size_threshold`], every such read makes its node reject further growth, so
//! each node adds at most one allowance.

use parking_lot::Mutex;
use refquorum_types::SEAT_COUNT;

pub(crate) fn compute_allowance(max_refs_size: u64) -> usize {
    max_refs_size as usize / 256
}

/// Returns the size above which a coordinator rejects growth.
pub(crate) fn compute_size_threshold(max_refs_size: u64) -> usize {
    max_refs_size as usize - SEAT_COUNT * compute_allowance(max_refs_size)
}

#[derive(Default)]
pub(crate) struct GrowthCounter(Mutex<GrowthTotals>);

#[derive(Default)]
struct GrowthTotals {
    started_size: usize,
    ended_size: usize,
    /// The value of `ended_size` at the start of the latest successful read.
    confirmed_size: usize,
}

/// Its drop marks the end of the update.
pub(crate) struct GrowthPermit<'a> {
    counter: &'a GrowthCounter,
    size: usize,
    /// Set once per quarter of the allowance, so that a read in the background renews it before an update waits.
    pub should_confirm: bool,
}

impl Drop for GrowthPermit<'_> {
    fn drop(&mut self) {
        self.counter.0.lock().ended_size += self.size;
    }
}

impl GrowthCounter {
    pub fn try_acquire_permit(&self, size: usize, allowance: usize) -> Option<GrowthPermit<'_>> {
        let mut totals = self.0.lock();
        (totals.started_size - totals.confirmed_size + size <= allowance).then(|| {
            totals.started_size += size;
            GrowthPermit { counter: self, size, should_confirm: totals.started_size % (allowance / 4) < size }
        })
    }

    /// Runs `read`, a read of all refs. Its success frees the allowance of the updates that ended before it.
    pub async fn confirm_growth<T, E>(&self, read: impl Future<Output = Result<T, E>>) -> Result<(), E> {
        let ended_size = self.0.lock().ended_size;
        read.await?;
        let mut totals = self.0.lock();
        totals.confirmed_size = totals.confirmed_size.max(ended_size);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frees_the_allowance_only_by_a_read_that_starts_after_the_update() {
        let counter = GrowthCounter::default();
        let permit = counter.try_acquire_permit(100, 100).unwrap();
        let concurrent_read = async {
            drop(permit);
            Ok::<_, ()>(())
        };
        counter.confirm_growth(concurrent_read).await.unwrap();
        counter.confirm_growth(async { Err::<(), _>(()) }).await.unwrap_err();
        assert!(counter.try_acquire_permit(1, 100).is_none());
        counter.confirm_growth(async { Ok::<_, ()>(()) }).await.unwrap();
        assert!(counter.try_acquire_permit(100, 100).is_some());
    }
}
