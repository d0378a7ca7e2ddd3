//! Node-wide limits on the bytes of uploaded files and of cached responses.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use refquorum_config::NodeConfig;
use refquorum_config::units::GIB;
use refquorum_git::MemoryBudget;

use crate::error::{Error, Result};

pub(crate) struct Budgets {
    pub request_memory: Arc<MemoryBudget>,
    pub spool_files: Arc<ByteBudget>,
    /// Each upload in a file holds a clone.
    pub spooled_uploads: Arc<()>,
    pub response_cache: Arc<ByteBudget>,
}

impl Budgets {
    pub fn new(config: &NodeConfig, request_memory: Arc<MemoryBudget>) -> Self {
        let max_pack_size = config.limits.max_pack_size;
        Self {
            request_memory,
            spool_files: ByteBudget::new("uploads in progress", max_pack_size.saturating_mul(4).max(4 * GIB)),
            spooled_uploads: Arc::default(),
            response_cache: ByteBudget::new("cached advertisements", config.cache.response_size),
        }
    }
}

pub(crate) struct ByteBudget {
    /// Names the bytes in the error message.
    description: &'static str,
    capacity: u64,
    reserved_size: AtomicU64,
}

/// A share of a [`ByteBudget`], released on drop.
pub(crate) struct Reservation {
    budget: Arc<ByteBudget>,
    size: u64,
}

impl ByteBudget {
    pub fn new(description: &'static str, capacity: u64) -> Arc<Self> {
        Arc::new(Self { description, capacity, reserved_size: AtomicU64::new(0) })
    }

    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { budget: self.clone(), size: 0 }
    }

    pub fn get_reserved_size(&self) -> u64 {
        self.reserved_size.load(Ordering::Relaxed)
    }
}

impl Reservation {
    /// Fails without waiting, and changes nothing, if the budget cannot cover `size`.
    pub fn set_size(&mut self, size: usize) -> Result<()> {
        let (size, ByteBudget { description, capacity, reserved_size }) = (size as u64, &*self.budget);
        if size != self.size {
            let compute_total = |total| Some(total - self.size + size).filter(|total| total <= capacity);
            reserved_size
                .try_update(Ordering::Relaxed, Ordering::Relaxed, compute_total)
                .map_err(|_| Error::from_overload(format_args!("{description} exceed {capacity} bytes")))?;
            self.size = size;
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.reserved_size.fetch_sub(self.size, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_beyond_capacity_and_releases_on_drop() {
        let budget = ByteBudget::new("buffers", 100);
        let (mut first, mut second) = (budget.create_reservation(), budget.create_reservation());
        first.set_size(60).unwrap();
        second.set_size(40).unwrap();
        assert_eq!(second.set_size(41).unwrap_err().to_string(), "overloaded: buffers exceed 100 bytes");
        assert_eq!(budget.get_reserved_size(), 100);
        drop(first);
        second.set_size(100).unwrap();
        second.set_size(10).unwrap();
        assert_eq!(budget.get_reserved_size(), 10);
    }
}
