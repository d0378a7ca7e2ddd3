//! The repository names whose catalog entries have ever diverged on this node.
//!
//! The repository of each side validates its own entry, also after a resolution. So a request for such a name must
//! read the catalog instead of a cached or local entry.

use std::collections::BTreeSet;
use std::io;

use arc_swap::ArcSwap;
use refquorum_storage::Storage;
use refquorum_types::{RepositoryId, RepositoryKey, RepositoryName};

use crate::encoding::{decode_value, encode_value};

/// The node's metadata has a key with this prefix for each repository that has ever diverged.
const DIVERGENCE_KEY_PREFIX: &[u8] = b"divergence/";
/// The same for each repository whose latest divergence is resolved, and has left no repository without a name.
const NAME_CHECK_KEY_PREFIX: &[u8] = b"checked_divergence/";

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

/// Precedes the batch that records a divergence of `repository`.
pub(crate) fn index_divergence(storage: &Storage, repository: &RepositoryId) {
    let id = encode_value(repository);
    storage.put_metadata(&[DIVERGENCE_KEY_PREFIX, &id].concat(), Some(&id));
    storage.put_metadata(&[NAME_CHECK_KEY_PREFIX, &id].concat(), None);
}

pub(crate) fn record_checked_divergence(storage: &Storage, repository: &RepositoryId) {
    let id = encode_value(repository);
    storage.put_metadata(&[NAME_CHECK_KEY_PREFIX, &id].concat(), Some(&id));
}

pub(crate) fn has_checked_divergence(storage: &Storage, repository: &RepositoryId) -> io::Result<bool> {
    Ok(storage.get_metadata(&[NAME_CHECK_KEY_PREFIX, &encode_value(repository)].concat())?.is_some())
}

pub(crate) fn list_ever_diverged_repositories(storage: &Storage) -> io::Result<Vec<RepositoryId>> {
    storage.scan_metadata(DIVERGENCE_KEY_PREFIX)?.iter().map(|(_, id)| decode_value(id)).collect()
}
