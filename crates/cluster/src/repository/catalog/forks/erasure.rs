//! Lets an erasure find the forks that may hold its objects.
//!
//! No replica stores an object of a fork before the register of its sources is committed, and the commit is pinned in
//! the source meanwhile. An erasure waits for the pins of what it removes, so afterwards a majority shows that register.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use refquorum_replication::Value;
use refquorum_storage::Storage;
use refquorum_types::{ClusterVersion, GroupId, NodeId, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::repository::catalog::refuse_if_unknown;
use crate::repository::group_query::GroupResponse;
use crate::repository::listing::CONCURRENT_CHECK_COUNT;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::registers::catalog::{FORK_SOURCES_NAME, RepositoryState, Root};
use crate::tables::registers::records::{read_stored_value, read_stored_votes};
use crate::{Credential, Error, Repositories, Repository, Result};

const MAX_FORK_DEPTH: usize = 1000;

type Serial = [u8; 12];

/// The forks, also the indirect ones, that may hold objects which an erasure has removed from their source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ForkNames {
    pub live: BTreeSet<RepositoryName>,
    /// The names under which forks were deleted and are not purged yet.
    pub deleted: BTreeSet<RepositoryName>,
}

fn find_serial(repository: &RepositoryId) -> Option<Serial> {
    match repository.key {
        RepositoryKey::Git { serial, .. } => Some(serial),
        RepositoryKey::System | RepositoryKey::CatalogEntry(_) => None,
    }
}

/// Returns whether the stored register of the sources of `repository`, or a vote for it, has one of `serials`.
fn has_source(storage: &Storage, repository: &RepositoryId, serials: &BTreeSet<Serial>) -> io::Result<bool> {
    let has_serial = |value: &Option<Value>| {
        let data = value.as_ref().and_then(Value::get_data);
        data.is_some_and(|data| data.as_chunks().0.iter().any(|serial| serials.contains(serial)))
    };
    // The votes are read first, because a commit replaces a vote by the register.
    let votes = read_stored_votes(storage, repository)?;
    let mut writes = votes.iter().flat_map(|vote| &vote.transaction.writes);
    Ok(writes.any(|write| write.name == *FORK_SOURCES_NAME && has_serial(&write.value))
        || has_serial(&read_stored_value(storage, repository, &FORK_SOURCES_NAME)?))
}

/// Asks for the forks of `sources` by the receiver's stored state. Needs cluster version 7.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindForks {
    sources: Vec<RepositoryId>,
}

impl Rpc for FindForks {
    const PATH: &'static str = "/find-forks";
    const TIMEOUT: Duration = Duration::from_mins(5);
    type Service = Repositories;
    type Response = GroupResponse<Vec<RepositoryId>>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = repositories.context.storage.clone();
        let groups: BTreeSet<GroupId> = self.sources.iter().map(|source| source.group).collect();
        let serials: BTreeSet<_> = self.sources.iter().filter_map(find_serial).collect();
        let find_forks = move |_: &[_]| {
            let mut forks = Vec::new();
            for group in &groups {
                for repository in storage.list_repositories(*group, None, usize::MAX)? {
                    if find_serial(&repository).is_some() && has_source(&storage, &repository, &serials)? {
                        forks.push(repository);
                    }
                }
            }
            Ok(forks)
        };
        repositories.scan_voting_groups(find_forks).await
    }
}

impl Repositories {
    /// Returns the value of the register for a fork of `source`.
    pub(super) async fn list_fork_sources(&self, source: &Repository) -> Result<Vec<u8>> {
        let mut serials = Vec::new();
        if source.entry.is_fork {
            let read = ReadRegister { repository: source.get_id().clone(), name: FORK_SOURCES_NAME.clone() };
            serials.extend(self.replicas.read_register(read).await?.into_iter().flatten());
        }
        if serials.len() >= MAX_FORK_DEPTH * size_of::<Serial>() {
            return Err(Error::InvalidRequest(format!(
                "source.repository={} ends a chain of max_fork_depth={MAX_FORK_DEPTH} forks",
                source.get_name()
            )));
        }
        serials.extend(find_serial(source.get_id()).into_iter().flatten());
        Ok(serials)
    }

    pub(super) async fn record_fork_sources(
        &self,
        credential: Credential,
        fork: &RepositoryId,
        serials: Vec<u8>,
    ) -> Result<()> {
        let swap = SwapRegister {
            repository: fork.clone(),
            name: FORK_SOURCES_NAME.clone(),
            expected: None,
            new: Some(serials.into()),
            removes_descendants: false,
        };
        // Only this request writes the register.
        self.replicas.swap_register(credential, swap).await.map(drop).map_err(refuse_if_unknown)
    }

    /// Follows an erasure of `sources`. Erases the objects of their interrupted forks, and returns the other forks.
    pub(crate) async fn erase_interrupted_forks(
        self: &Arc<Self>,
        sources: Vec<RepositoryId>,
    ) -> Result<ForkNames> {
        if !self.context.has_version(ClusterVersion::V7) {
            return Ok(ForkNames::default());
        }
        let groups = sources.iter().map(|source| source.group).collect();
        let responses = self.query_groups(FindForks { sources }, Some(&groups)).await?;
        let forks: BTreeSet<_> = responses.into_iter().flatten().collect();
        let mut names = ForkNames::default();
        let nameless_forks = self.collect_fork_names(forks, &mut names).await?;
        if !nameless_forks.is_empty() {
            // This waits for the forks in progress, and keeps the objects of those that commit.
            let erasure = self.collector.erase_garbage(nameless_forks.clone(), None).await;
            erasure.map_err(|failures| Error::OutcomeUnknown(failures.to_string()))?;
            self.collect_fork_names(nameless_forks, &mut names).await?;
        }
        Ok(names)
    }

    /// Adds the names of `forks` to `names`, and returns the forks that have never had one.
    async fn collect_fork_names(
        &self,
        forks: impl IntoIterator<Item = RepositoryId>,
        names: &mut ForkNames,
    ) -> Result<Vec<RepositoryId>> {
        let read_root = |fork| async move { self.read_root(&fork).await };
        let (mut roots, mut nameless_forks) =
            (stream::iter(forks).map(read_root).buffered(CONCURRENT_CHECK_COUNT), Vec::new());
        while let Some(root) = roots.try_next().await? {
            match root.value {
                Root::Recorded { record, .. } if record.state == RepositoryState::Live => {
                    names.live.insert(record.entry.name);
                }
                Root::Recorded { record, .. } => _ = names.deleted.insert(record.entry.name),
                Root::Unchanged { .. } => nameless_forks.push(root.repository),
                Root::Named { .. } | Root::Deleted => {}
            }
        }
        Ok(nameless_forks)
    }
}
