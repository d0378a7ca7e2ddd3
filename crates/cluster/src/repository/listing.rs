//! Lists the repositories of an owner.
//! No node knows all names, so a majority of each group contributes candidates.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Result};

/// Each check takes two round trips.
const CONCURRENT_CHECK_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepositoryPage {
    /// Sorted. A page that is not the last may hold fewer names than requested, or none.
    pub names: Vec<RepositoryName>,
    /// The repository of each of `names`, or `None` if a divergence hides it.
    pub ids: Vec<Option<RepositoryId>>,
    /// The `start_after` of the next page, or `None` after the last page.
    pub next_start_after: Option<RepositoryName>,
}

/// Asks for the first names that have a catalog register or a vote on the receiver.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListNames {
    prefix: String,
    start_after: Option<RepositoryName>,
    limit: usize,
}

impl Rpc for ListNames {
    const PATH: &'static str = "/names";
    type Service = Repositories;
    /// The groups in which the receiver votes, with their epochs, and the names.
    type Response = (Vec<(GroupId, Epoch)>, BTreeSet<RepositoryName>);

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (storage, groups) =
            (repositories.context.storage.clone(), repositories.context.membership.list_voting_groups());
        storage.wait_until_indexed(storage.get_last_position()).await;
        let list_names = move || {
            let start_after = self.start_after.as_ref().map(RepositoryName::as_str);
            let mut names = BTreeSet::new();
            for (group, _) in &groups {
                names.extend(storage.list_catalog_names(*group, &self.prefix, start_after, self.limit)?);
                while names.len() > self.limit {
                    names.pop_last();
                }
            }
            RpcResult::Ok((groups, names))
        };
        let (mut groups, names) = repositories.context.run_blocking(list_names).await?;
        // A seat that moved away meanwhile may have lost its names.
        let voting_groups = repositories.context.membership.list_voting_groups();
        groups.retain(|group| voting_groups.binary_search(group).is_ok());
        Ok((groups, names))
    }
}

impl Repositories {
    /// Lists the names that start with `prefix`, such as `owner/`. A repository that exists throughout the
    /// call is listed, and one that does not exist at any time during the call is not. A diverged name is listed.
    pub async fn list_repositories(
        self: &Arc<Self>,
        prefix: &str,
        start_after: Option<RepositoryName>,
        limit: usize,
    ) -> Result<RepositoryPage> {
        let map = self.context.require_map()?;
        let request = ListNames { prefix: prefix.into(), start_after, limit };
        let nodes =
            map.nodes.iter().map(|node| node.id).filter(|node| self.context.is_node_responsive(*node));
        let start_call = |node| {
            let (repositories, request) = (self.clone(), request.clone());
            // As a task, a call whose response is not awaited completes and keeps its connection.
            self.context.spawn_task(async move { repositories.call_node(node, request).await })
        };
        let mut responses: FuturesUnordered<_> = nodes.map(start_call).collect();

        // A committed entry has a vote or a register on at least one replica of every majority of one epoch.
        let (mut epochs, mut candidates) = (vec![Vec::new(); map.groups.len()], BTreeSet::new());
        let has_majority = |epochs: &[Epoch]| {
            epochs.iter().any(|epoch| epochs.iter().filter(|other| *other == epoch).count() >= QUORUM_SIZE)
        };
        while let Some(group) = epochs.iter().position(|epochs| !has_majority(epochs)) {
            let response = responses.next().await.ok_or_else(|| {
                Error::NoQuorum(format!(
                    "fewer than {QUORUM_SIZE} replicas of placement group {group} answered"
                ))
            })?;
            if let Ok((groups, names)) = response {
                groups.into_iter().for_each(|(group, epoch)| epochs[group.0 as usize].push(epoch));
                candidates.extend(names);
            }
        }
        let candidates: Vec<RepositoryName> = candidates.into_iter().take(limit).collect();
        let next_start_after = candidates.last().filter(|_| candidates.len() == limit).cloned();
        let check_name = |name: RepositoryName| async move {
            match self.find_repository_id(&name).await {
                Err(error) if error.is_divergence() => Ok(Some((name, None))),
                result => result.map(|id| id.map(|id| (name, Some(id)))),
            }
        };
        let checked: Vec<_> =
            stream::iter(candidates).map(check_name).buffered(CONCURRENT_CHECK_COUNT).try_collect().await?;
        let (names, ids) = checked.into_iter().flatten().unzip();
        Ok(RepositoryPage { names, ids, next_start_after })
    }
}
