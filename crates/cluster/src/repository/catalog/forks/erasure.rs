//! Lets an erasure find the relatives of a repository, which may hold its objects.
//!
//! No replica stores an object of a fork before the register of its sources is committed, and the commit is pinned in
//! the source meanwhile. An erasure waits for the pins of what it removes, so afterwards a majority shows that register.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use refquorum_types::{ClusterVersion, Epoch, GroupId, NodeId, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use crate::collector::erasure::{ErasureFailures, ReplicaErasure};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::repository::catalog::{MAX_ATTEMPT_COUNT, build_contention_error, refuse_if_unknown};
use crate::repository::group_query::GroupResponse;
use crate::repository::listing::CONCURRENT_CHECK_COUNT;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::registers::catalog::{FORK_SOURCES_NAME, RepositoryState, Root};
use crate::tables::registers::fork_sources::{
    Serial, find_serial, get_forked_sources, has_source, lacks_sources, list_origins,
};
use crate::{Credential, Error, Repositories, Repository, Result};

const MAX_FORK_DEPTH: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelativeNames {
    pub live: BTreeSet<RepositoryName>,
    /// The names under which repositories were deleted and are not purged yet.
    pub deleted: BTreeSet<RepositoryName>,
}

/// The repositories that may hold objects which an erasure has removed from another one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Relatives {
    /// Its direct and indirect forks.
    pub forks: RelativeNames,
    /// The others with its origin, such as its sources and their forks.
    pub others: RelativeNames,
    /// The purged ones of both kinds, which have no name.
    pub purged_serials: BTreeSet<Serial>,
}

/// Asks for the forks of `sources` by the receiver's stored state. Needs cluster version 7.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindForks {
    sources: Vec<RepositoryId>,
    /// Searches all groups, and also returns the repositories with the serials of `sources`. A restored repository
    /// can be in any group. In their groups, it also returns the forks without sources. Needs cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    searches_all_groups: bool,
}

impl Rpc for FindForks {
    const PATH: &'static str = "/find-forks";
    const TIMEOUT: Duration = Duration::from_mins(5);
    type Service = Repositories;
    type Response = GroupResponse<Vec<RepositoryId>>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = repositories.context.storage.clone();
        let source_groups: BTreeSet<GroupId> = self.sources.iter().map(|source| source.group).collect();
        let serials: BTreeSet<_> = self.sources.iter().filter_map(find_serial).collect();
        let find_forks = move |groups: &[(GroupId, Epoch)]| {
            let mut forks = Vec::new();
            for (group, _) in
                groups.iter().filter(|(group, _)| self.searches_all_groups || source_groups.contains(group))
            {
                for repository in storage.list_repositories(*group, None, usize::MAX)? {
                    let Some(serial) = find_serial(&repository) else { continue };
                    if (self.searches_all_groups && serials.contains(&serial))
                        || has_source(&storage, &repository, &serials)?
                        || (self.searches_all_groups
                            && source_groups.contains(group)
                            && lacks_sources(&storage, &repository)?)
                    {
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
    pub(crate) async fn read_fork_sources(&self, repository: &RepositoryId) -> Result<Option<Bytes>> {
        let read = ReadRegister { repository: repository.clone(), name: FORK_SOURCES_NAME.clone() };
        self.replicas.read_register(read).await
    }

    /// Returns the value of the register for a fork of `source`.
    pub(super) async fn list_fork_sources(&self, source: &Repository) -> Result<Vec<u8>> {
        let mut serials =
            Vec::from_iter(self.read_fork_sources(source.get_id()).await?.into_iter().flatten());
        if serials.len() >= MAX_FORK_DEPTH * size_of::<Serial>() {
            return Err(Error::InvalidRequest(format!(
                "source.repository={} ends a chain of max_fork_depth={MAX_FORK_DEPTH} forks",
                source.get_name()
            )));
        }
        serials.extend(find_serial(source.get_id()).into_iter().flatten());
        Ok(serials)
    }

    pub(crate) async fn record_fork_sources(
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

    /// Makes the repository `name` a relative of those that have `origin`. Needs cluster version 8.
    pub async fn add_origin(
        self: &Arc<Self>,
        credential: Credential,
        name: &RepositoryName,
        origin: Serial,
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let repository = self.resolve_valid_name(name).await?.root.repository;
            let expected = self.read_fork_sources(&repository).await?;
            let own_serial = find_serial(&repository).expect("a name leads to a Git repository");
            let mut serials = expected.as_ref().map_or_else(|| own_serial.repeat(2), |data| data.to_vec());
            if origin == own_serial || serials.as_chunks().0.contains(&origin) {
                return Ok(());
            } else if serials.len() >= MAX_FORK_DEPTH * size_of::<Serial>() {
                return Err(Error::InvalidRequest(format!(
                    "{name} has max_fork_depth={MAX_FORK_DEPTH} sources"
                )));
            }
            serials.extend(origin.repeat(2));
            let (name, new) = (FORK_SOURCES_NAME.clone(), Some(serials.into()));
            let swap = SwapRegister { repository, name, expected, new, removes_descendants: false };
            if self.replicas.swap_register(credential, swap).await? {
                return Ok(());
            }
        }
        Err(build_contention_error(name))
    }

    /// Erases the interrupted forks whatever the `result` of the erasure of `erased`. The error has the failures of both.
    pub(crate) async fn complete_erasure(
        self: &Arc<Self>,
        erased: Vec<RepositoryId>,
        result: Result<Vec<ReplicaErasure>, ErasureFailures>,
    ) -> Result<(Vec<ReplicaErasure>, Relatives), String> {
        match (result, self.erase_interrupted_forks(erased).await) {
            (Ok(erasures), Ok(relatives)) => Ok((erasures, relatives)),
            (Ok(_), Err(error)) => Err(format!("the check of the forks failed: {error}")),
            (Err(failures), Ok(_)) => Err(failures.to_string()),
            (Err(failures), Err(error)) => {
                Err(format!("{failures}, and the check of the forks failed: {error}"))
            }
        }
    }

    /// Follows an erasure of `erased`. Erases the objects of the interrupted forks among their relatives, and returns the
    /// other relatives.
    pub(crate) async fn erase_interrupted_forks(
        self: &Arc<Self>,
        erased: Vec<RepositoryId>,
    ) -> Result<Relatives> {
        if !self.context.has_version(ClusterVersion::V7) {
            return Ok(Relatives::default());
        }
        let (mut repositories, mut relatives) = (self.find_relatives(&erased).await?, Relatives::default());
        repositories.retain(|repository| !erased.contains(repository));
        let serials = erased.iter().filter_map(find_serial).collect();
        let nameless_forks = self.collect_relative_names(repositories, &serials, &mut relatives).await?;
        if !nameless_forks.is_empty() {
            // This waits for the forks in progress, and keeps the objects of those that commit.
            let erasure = self.collector.erase_garbage(nameless_forks.clone(), None).await;
            erasure.map_err(|failures| Error::OutcomeUnknown(failures.to_string()))?;
            self.collect_relative_names(nameless_forks, &serials, &mut relatives).await?;
        }
        Ok(relatives)
    }

    /// Returns the repositories that have the origin of one of `erased`.
    async fn find_relatives(self: &Arc<Self>, erased: &[RepositoryId]) -> Result<BTreeSet<RepositoryId>> {
        let origins = self.read_origins(erased).await?;
        if !self.context.has_version(ClusterVersion::V8) {
            let groups = origins.iter().map(|origin| origin.group).collect();
            let request =
                FindForks { sources: origins.iter().cloned().collect(), searches_all_groups: false };
            let relatives = self.query_groups(request, Some(&groups)).await?.into_iter().flatten();
            return Ok(relatives.chain(origins).collect());
        }
        // An export of release 0.7.0 has no origin, so the origin of a fork that is restored from it is the exported
        // fork. The register of that one outlasts its purge, and joins the two families.
        let (mut relatives, mut searched_serials, mut sources) = (BTreeSet::new(), BTreeSet::new(), origins);
        let mut origin_serials: BTreeSet<_> = sources.iter().filter_map(find_serial).collect();
        while !sources.is_empty() {
            searched_serials.extend(sources.iter().filter_map(find_serial));
            let request = FindForks { sources: sources.into_iter().collect(), searches_all_groups: true };
            let found: BTreeSet<_> = self.query_groups(request, None).await?.into_iter().flatten().collect();
            let is_origin =
                |id: &&RepositoryId| find_serial(id).is_some_and(|serial| origin_serials.contains(&serial));
            sources = self.read_origins(&Vec::from_iter(found.iter().filter(is_origin).cloned())).await?;
            origin_serials.extend(sources.iter().filter_map(find_serial));
            sources.extend(found.iter().cloned());
            sources.retain(|id| find_serial(id).is_some_and(|serial| !searched_serials.contains(&serial)));
            relatives.extend(found);
        }
        Ok(relatives)
    }

    /// The group of each result is that of the repository which has it as an origin.
    async fn read_origins(&self, repositories: &[RepositoryId]) -> Result<BTreeSet<RepositoryId>> {
        let mut origins = BTreeSet::new();
        for repository in repositories {
            for serial in list_origins(repository, self.read_fork_sources(repository).await?.as_ref()) {
                let key = RepositoryKey::Git { object_format: repository.get_object_format(), serial };
                origins.insert(RepositoryId { group: repository.group, key });
            }
        }
        Ok(origins)
    }

    /// Adds the names of `repositories` to `relatives`, and returns those that have never had one. `serials` are those of
    /// the erased repositories.
    async fn collect_relative_names(
        self: &Arc<Self>,
        repositories: impl IntoIterator<Item = RepositoryId>,
        serials: &BTreeSet<Serial>,
        relatives: &mut Relatives,
    ) -> Result<Vec<RepositoryId>> {
        let read_registers =
            |id| async move { try_join(self.read_root(&id), self.read_fork_sources(&id)).await };
        let roots = stream::iter(repositories).map(read_registers).buffered(CONCURRENT_CHECK_COUNT);
        let roots: Vec<_> = roots.try_collect().await?;
        let unchanged_roots = roots.iter().filter(|(root, _)| matches!(root.value, Root::Unchanged { .. }));
        let unchanged_ids = unchanged_roots.map(|(root, _)| root.repository.clone()).collect();
        let (mut creation_names, mut nameless_forks) =
            (self.find_creation_names(unchanged_ids).await?, Vec::new());
        for (root, sources) in roots {
            let is_fork = sources
                .is_some_and(|data| get_forked_sources(&data).iter().any(|serial| serials.contains(serial)));
            let names = if is_fork { &mut relatives.forks } else { &mut relatives.others };
            match root.value {
                Root::Recorded { record, .. } if record.state == RepositoryState::Live => {
                    names.live.insert(record.entry.name);
                }
                Root::Recorded { record, .. } => _ = names.deleted.insert(record.entry.name),
                Root::Named { name, .. } => _ = names.live.insert(name),
                Root::Unchanged { .. } => match creation_names.remove(&root.repository) {
                    Some(name) => _ = names.live.insert(name),
                    None => nameless_forks.push(root.repository),
                },
                Root::Deleted => relatives.purged_serials.extend(find_serial(&root.repository)),
            }
        }
        Ok(nameless_forks)
    }
}
