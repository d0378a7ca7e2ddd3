//! Lists the repositories of an owner.
//! No node knows all names, so a majority of each group contributes candidates.
//!
//! A repository that is renamed meanwhile is found through the entry of its old name, which leads to its root. If that
//! entry may have been replaced or removed before it was read, another round finds it under its new name. That entry
//! outlasts further renames, so every round misses the repository only if its names are also reused each time.
//! [`super::catalog::renamed`] lists those, and the ones that are renamed into an earlier page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use refquorum_types::{Epoch, GroupId, NodeId, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};

use super::Repositories;
use super::catalog::NameObservation;
use super::group_query::GroupResponse;
use crate::Result;
use crate::rpc::{Rpc, RpcResult};

/// Each check takes two round trips.
pub(super) const CONCURRENT_CHECK_COUNT: usize = 256;
/// Names that are created and removed at a high rate make every round look incomplete.
const MAX_ROUND_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepositoryPage {
    /// Sorted. A page that is not the last may hold fewer names than requested, or none.
    pub names: Vec<RepositoryName>,
    /// The repository of each of `names`, or `None` if a divergence hides it.
    pub ids: Vec<Option<RepositoryId>>,
    /// The `start_after` of the next page, or `None` after the last page.
    pub next_start_after: Option<RepositoryName>,
    /// Whether this is the only page, and no rename can have hidden a repository from it.
    pub is_complete: bool,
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
    type Response = GroupResponse<BTreeSet<RepositoryName>>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = repositories.context.storage.clone();
        let list_names = move |groups: &[(GroupId, Epoch)]| {
            let start_after = self.start_after.as_ref().map(RepositoryName::as_str);
            let mut names = BTreeSet::new();
            for (group, _) in groups {
                names.extend(storage.list_catalog_names(*group, &self.prefix, start_after, self.limit)?);
                while names.len() > self.limit {
                    names.pop_last();
                }
            }
            Ok(names)
        };
        repositories.scan_voting_groups(list_names).await
    }
}

impl Repositories {
    /// Lists the names that start with `prefix`, such as `owner/`. A repository that has names in the range of the
    /// page throughout the call is listed once, and a name that is unused throughout the call is not. A diverged
    /// name is listed.
    pub async fn list_repositories(
        self: &Arc<Self>,
        prefix: &str,
        start_after: Option<RepositoryName>,
        limit: usize,
    ) -> Result<RepositoryPage> {
        let request = ListNames { prefix: prefix.into(), start_after, limit };
        let mut rounds = Vec::new();
        loop {
            let observe_name = |name| async move {
                match self.observe_name(&name).await {
                    Err(error) if error.is_divergence() => Ok((name, None)),
                    result => result.map(|observation| (name, Some(observation))),
                }
            };
            let candidates = stream::iter(self.list_candidates(&request).await?);
            let current = candidates.map(observe_name).buffered(CONCURRENT_CHECK_COUNT).try_collect().await?;
            rounds.push(current);
            let (page, is_complete) = build_page(&request, &rounds);
            if is_complete || rounds.len() == MAX_ROUND_COUNT {
                return Ok(page);
            }
        }
    }

    /// Returns the first names that had an entry at the start of the call or earlier, and possibly others.
    async fn list_candidates(self: &Arc<Self>, request: &ListNames) -> Result<Vec<RepositoryName>> {
        let responses = self.query_all_groups(request.clone()).await?;
        let candidates: BTreeSet<_> = responses.into_iter().flatten().collect();
        Ok(candidates.into_iter().take(request.limit).collect())
    }
}

/// `None` stands for a diverged name.
type Observations = BTreeMap<RepositoryName, Option<NameObservation>>;

/// Combines `rounds`, of which there is at least one, and returns whether they have certainly missed no repository.
fn build_page(request: &ListNames, rounds: &[Observations]) -> (RepositoryPage, bool) {
    let (current, earlier_rounds) = rounds.split_last().expect("there is a round");
    let get_version = |round: Option<&Observations>, name: &RepositoryName| {
        round.and_then(|round| round.get(name)?.as_ref()).map_or(0, |observation| observation.entry_version)
    };
    let has_read_all_values = current
        .keys()
        .all(|name| get_version(Some(current), name) <= get_version(earlier_rounds.last(), name) + 1);
    let last_name = current.keys().next_back().filter(|_| current.len() == request.limit);
    let is_in_page = |name: &RepositoryName| {
        name.as_str().starts_with(&request.prefix)
            && Some(name) > request.start_after.as_ref()
            && last_name.is_none_or(|last_name| name <= last_name)
    };
    let observations = rounds.iter().flat_map(Observations::values).flatten();
    let repositories: Vec<_> = observations
        .filter_map(|observation| observation.repository.as_ref())
        .filter(|(name, _)| is_in_page(name))
        .collect();
    // A later observation replaces an earlier one, of a repository and of a name.
    let names_by_id: BTreeMap<_, _> = repositories.iter().map(|(name, id)| (id, name)).collect();
    let latest = repositories.iter().filter(|(name, id)| names_by_id[id] == name);
    let mut ids_by_name: BTreeMap<_, _> = latest.map(|(name, id)| (name.clone(), Some(id.clone()))).collect();
    let is_complete = has_read_all_values && ids_by_name.len() == names_by_id.len();
    for (name, _) in current.iter().filter(|(_, observation)| observation.is_none()) {
        ids_by_name.entry(name.clone()).or_default();
    }
    let is_truncated = ids_by_name.len() > request.limit;
    let (names, ids): (Vec<_>, _) = ids_by_name.into_iter().take(request.limit).unzip();
    let next_start_after = if is_truncated { names.last() } else { last_name }.cloned();
    let is_only_page = request.start_after.is_none() && next_start_after.is_none();
    (RepositoryPage { names, ids, next_start_after, is_complete: is_complete && is_only_page }, is_complete)
}
