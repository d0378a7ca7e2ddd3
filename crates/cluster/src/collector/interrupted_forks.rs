//! Finds the interrupted forks that an erasure must cover on this node. They have no erasure count of their own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use refquorum_replication::Value;
use refquorum_storage::Storage;
use refquorum_types::RepositoryId;

use super::Collector;
use crate::environment::BlockingPool;
use crate::rpc::RpcResult;
use crate::tables::registers::catalog::{FORK_SOURCES_NAME, Root, read_stored_root};
use crate::tables::registers::fork_sources::{find_origin, find_serial, get_forked_sources, has_source};
use crate::tables::registers::records::read_stored_value;

/// Returns the forks without a stored root that have the group and the origin of one of `erased`. Blocks.
fn list_interrupted_forks(storage: &Storage, erased: &[RepositoryId]) -> io::Result<Vec<RepositoryId>> {
    let read_sources = |repository: &RepositoryId| {
        let value = read_stored_value(storage, repository, &FORK_SOURCES_NAME)?;
        io::Result::Ok(value.as_ref().and_then(Value::get_data).cloned())
    };
    let (mut origins, mut forks) = (BTreeSet::new(), Vec::new());
    for repository in erased {
        origins.insert(find_origin(repository, read_sources(repository)?.as_ref()));
    }
    for group in BTreeSet::from_iter(erased.iter().map(|repository| repository.group)) {
        for repository in storage.list_repositories(group, None, usize::MAX)? {
            // A restored repository has sources, and needs no root for its name.
            if find_serial(&repository).is_some()
                && has_source(storage, &repository, &origins)?
                && matches!(read_stored_root(storage, &repository)?, Root::Unchanged { .. })
                && read_sources(&repository)?.is_none_or(|data| !get_forked_sources(&data).is_empty())
                && !erased.contains(&repository)
            {
                forks.push(repository);
            }
        }
    }
    Ok(forks)
}

impl Collector {
    /// Erases the bytes of the collected `repositories`, and of the interrupted forks among their relatives. A stored
    /// erasure count thus covers both. The collection keeps the objects of a fork that commits.
    pub(super) async fn erase_with_interrupted_forks(
        self: &Arc<Self>,
        repositories: Vec<RepositoryId>,
    ) -> RpcResult<()> {
        let (storage, erased) = (self.context.storage.clone(), repositories.clone());
        storage.wait_until_indexed(storage.get_last_position()).await;
        let list_forks = move || list_interrupted_forks(&storage, &erased);
        let forks = self.context.run_in_pool(BlockingPool::NormalPriority, list_forks).await?;
        for fork in &forks {
            if self.context.storage.get_object_usage(fork)?.object_count > 0 {
                self.collect_local_copy(fork, None).await?;
            }
        }
        Ok(self.erase_local_bytes([repositories, forks].concat()).await?)
    }
}
