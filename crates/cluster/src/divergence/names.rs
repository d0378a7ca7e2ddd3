//! The repository names whose catalog entries have ever diverged on this node.
//!
//! The repository of each side validates its own entry, also after a resolution. So a request for such a name must
//! read the catalog instead of a cached or local entry.

use std::collections::BTreeSet;
use std::io;

use arc_swap::ArcSwap;
use refquorum_storage::Storage;
use refquorum_types::{RepositoryId, RepositoryKey, RepositoryName};

use crate::replica_host::list_ever_diverged_repositories;

#[derive(Default)]
pub(crate) struct DivergedNames(ArcSwap<BTreeSet<RepositoryName>>);

impl DivergedNames {
    pub fn load_stored(storage: &Storage) -> io::Result<Self> {
        let names = Self::default();
        list_ever_diverged_repositories(storage)?.iter().for_each(|id| names.record_divergence(id));
        Ok(names)
    }

    pub fn record_divergence(&self, repository: &RepositoryId) {
        if let RepositoryKey::CatalogEntry(name) = &repository.key {
            self.0.rcu(|names| names.iter().chain([name]).cloned().collect::<BTreeSet<_>>());
        }
    }

    pub fn contains_name(&self, name: &RepositoryName) -> bool {
        self.0.load().contains(name)
    }
}
