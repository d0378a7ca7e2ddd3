//! Lists the repositories that have ever been renamed, in the order of their ids, which no rename changes.
//!
//! This completes a listing of the names that has ended before it. A repository that existed throughout both either
//! had its first name throughout that listing, or has a root with a rename throughout this one.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use refquorum_replication::Value;
use refquorum_storage::Storage;
use refquorum_types::{NodeId, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use crate::repository::group_query::GroupResponse;
use crate::repository::listing::CONCURRENT_CHECK_COUNT;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::registers::catalog::{ROOT_NAME, RepositoryState, Root};
use crate::tables::registers::records::{read_stored_value, read_stored_votes};
use crate::{Repositories, Result};

/// The repositories and catalog entries that each node examines for one page.
const MAX_SCANNED_COUNT: usize = 4096;

pub struct RenamedPage {
    /// In the order of the ids. A page that is not the last may be short or empty.
    pub repositories: Vec<(RepositoryName, RepositoryId)>,
    /// The `start_after` of the next page, or `None` after the last page.
    pub next_start_after: Option<RepositoryId>,
}

/// Returns the name in `root` if that is the result of a rename, and its repository is live.
fn find_new_name(root: &Root) -> Option<&RepositoryName> {
    match root {
        Root::Named { name, .. } => Some(name),
        Root::Recorded { record, .. } => {
            let is_renamed = record.state == RepositoryState::Live && record.entry.rename_nonce.is_some();
            is_renamed.then_some(&record.entry.name)
        }
        Root::Unchanged { .. } | Root::Deleted => None,
    }
}

/// Returns whether the stored root, or a vote for it, has the result of a rename that starts with `prefix`.
fn is_candidate(storage: &Storage, repository: &RepositoryId, prefix: &str) -> io::Result<bool> {
    let has_new_name = |value: &Option<Value>| {
        Root::decode_register(value.as_ref())
            .is_ok_and(|root| find_new_name(&root).is_some_and(|name| name.as_str().starts_with(prefix)))
    };
    // The votes are read first, because a commit replaces a vote by the register.
    let votes = read_stored_votes(storage, repository)?;
    let mut writes = votes.iter().flat_map(|vote| &vote.transaction.writes);
    Ok(writes.any(|write| write.name == *ROOT_NAME && has_new_name(&write.value))
        || has_new_name(&read_stored_value(storage, repository, &ROOT_NAME)?))
}

/// Asks for the first repositories that are renamed by the receiver's stored state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanRenamed {
    prefix: String,
    start_after: Option<RepositoryId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ScannedRange {
    candidates: Vec<RepositoryId>,
    /// The last id of the range, or `None` if the range includes all later ids.
    last_id: Option<RepositoryId>,
}

impl Rpc for ScanRenamed {
    const PATH: &'static str = "/renamed-repositories";
    type Service = Repositories;
    type Response = GroupResponse<ScannedRange>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = repositories.context.storage.clone();
        let scan_range = move |_: &[_]| {
            let ids = storage.list_all_repositories(self.start_after.as_ref(), MAX_SCANNED_COUNT)?;
            let (last_id, mut candidates) = (ids.get(MAX_SCANNED_COUNT - 1).cloned(), Vec::new());
            for id in ids.into_iter().filter(|id| matches!(id.key, RepositoryKey::Git { .. })) {
                candidates.extend(is_candidate(&storage, &id, &self.prefix)?.then_some(id));
            }
            Ok(ScannedRange { candidates, last_id })
        };
        repositories.scan_voting_groups(scan_range).await
    }
}

/// Returns the first `limit` candidates of the range that all `ranges` include, and the last id that they cover.
fn merge_ranges(ranges: Vec<ScannedRange>, limit: usize) -> ScannedRange {
    let last_id = ranges.iter().filter_map(|range| range.last_id.clone()).min();
    let candidates: BTreeSet<_> = ranges.into_iter().flat_map(|range| range.candidates).collect();
    let is_in_range = |id: &RepositoryId| last_id.as_ref().is_none_or(|last_id| id <= last_id);
    let candidates: Vec<_> = candidates.into_iter().take_while(is_in_range).take(limit).collect();
    ScannedRange { last_id: candidates.get(limit - 1).cloned().or(last_id), candidates }
}

impl Repositories {
    /// Lists the renamed repositories whose names start with `prefix`. It omits the diverged ones, which cannot be
    /// renamed, so that a listing of the names has them. `limit` is at least 1.
    pub async fn list_renamed_repositories(
        self: &Arc<Self>,
        prefix: &str,
        start_after: Option<RepositoryId>,
        limit: usize,
    ) -> Result<RenamedPage> {
        let range = merge_ranges(
            self.query_all_groups(ScanRenamed { prefix: prefix.into(), start_after }).await?,
            limit,
        );
        let read_name = |id| async move {
            match self.read_root(&id).await {
                Err(error) if error.is_divergence() => Ok(None),
                result => result.map(|root| Some((find_new_name(&root.value)?.clone(), id))),
            }
        };
        let names = stream::iter(range.candidates).map(read_name).buffered(CONCURRENT_CHECK_COUNT);
        let names = names.try_collect::<Vec<_>>().await?.into_iter().flatten();
        let repositories = names.filter(|(name, _)| name.as_str().starts_with(prefix)).collect();
        Ok(RenamedPage { repositories, next_start_after: range.last_id })
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::GroupId;

    use super::*;

    #[test]
    fn page_ends_with_the_shortest_range_or_at_the_limit() {
        let build_id = |group| RepositoryId { group: GroupId(group), key: RepositoryKey::System };
        let build_range = |(groups, last_group): (&[u32], Option<u32>)| ScannedRange {
            candidates: groups.iter().copied().map(build_id).collect(),
            last_id: last_group.map(build_id),
        };
        for (limit, expected) in [(9, (&[1, 2, 3][..], Some(4))), (2, (&[1, 2], Some(2)))] {
            let ranges = [(&[2, 5][..], None), (&[1, 2], Some(4)), (&[3, 6], Some(7))];
            let (actual, expected) =
                (merge_ranges(ranges.map(build_range).into(), limit), build_range(expected));
            assert_eq!((actual.candidates, actual.last_id), (expected.candidates, expected.last_id));
        }
    }
}
