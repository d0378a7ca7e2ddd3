//! Reports the size of a repository. Packing stores objects in both tiers for a while, and they count once.

use std::io;

use foldhash::HashMap;
use parking_lot::RwLock;
use refquorum_types::RepositoryId;

use crate::ObjectUsage;
use crate::engine::Engine;

/// The usage of each repository before the move of its young objects to a new pack, while that is in progress.
#[derive(Default)]
pub struct UsagesBeforePacking(RwLock<HashMap<RepositoryId, ObjectUsage>>);

impl Engine {
    pub fn get_object_usage(&self, repository: &RepositoryId) -> io::Result<ObjectUsage> {
        let earlier_usages = self.usages_before_packing.0.read();
        let mut usage = self.index.get_object_usage(repository)?.add_tiers(1);
        if let Some(earlier) = earlier_usages.get(repository) {
            let added_bytes = usage.added_bytes.saturating_sub(earlier.added_bytes);
            usage.stored_bytes = usage.stored_bytes.min(earlier.stored_bytes + added_bytes);
        }
        Ok(usage)
    }

    /// Runs `move_objects`, during which only insertions raise the reported `stored_bytes`. The caller holds the
    /// `maintenance_lock` of `repository`, so no collection resets `added_bytes`.
    pub fn run_with_capped_usage(
        &self,
        repository: &RepositoryId,
        move_objects: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let usage = self.get_object_usage(repository)?;
        self.usages_before_packing.0.write().insert(repository.clone(), usage);
        let result = move_objects();
        self.usages_before_packing.0.write().remove(repository);
        result
    }
}
