//! Lists the changes of a ref from the entries of a majority.

use std::cmp::Reverse;
use std::str::FromStr;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, io};

use futures_util::StreamExt;
use refquorum_replication::Selector;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Horizon;
use super::entries::{HistoryEntry, scan_entries};
use crate::replica_host::ReplicaHandle;
use crate::repository::Repositories;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Repository, Result};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefChange {
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
    pub time: SystemTime,
}

pub struct HistoryPage {
    /// Newest first.
    pub changes: Vec<RefChange>,
    pub next_cursor: Option<HistoryCursor>,
}

/// Selects the changes that led to `oid` at `version`. Versions are equal on all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryCursor {
    version: u64,
    oid: Option<ObjectId>,
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-", self.version)?;
        self.oid.map_or(Ok(()), |oid| write!(formatter, "{oid}"))
    }
}

impl FromStr for HistoryCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = |(version, hex): (&str, &str)| {
            let oid = (!hex.is_empty()).then(|| hex.parse()).transpose().ok()?;
            Some(Self { version: version.parse().ok()?, oid })
        };
        text.split_once('-').and_then(parse_fields).ok_or("expected the next_cursor of an earlier page")
    }
}

/// Lists up to `limit` of the receiver's entries of a ref below `end_version`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListEntries {
    repository: RepositoryId,
    name: RefName,
    end_version: u64,
    limit: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EntryPage {
    /// All that the replica has from `start_version` to the request's `end_version`, newest first.
    entries: Vec<HistoryEntry>,
    start_version: u64,
}

impl ListEntries {
    async fn read_page(
        &self,
        repositories: &Repositories,
        handle: &Arc<ReplicaHandle>,
    ) -> io::Result<EntryPage> {
        let Repositories { context, replicas, .. } = repositories;
        let (registers, last_position) = replicas
            .call_replica(handle, 0, |replica| (replica.get_registers().clone(), replica.get_last_position()))
            .await;
        context.storage.wait_until_indexed(last_position).await;
        let mut entries =
            scan_entries(&context.storage, &handle.id, &self.name, self.end_version, self.limit)?;
        let start_version =
            entries.last().filter(|_| entries.len() == self.limit).map_or(0, |entry| entry.version);
        let (horizon, version) =
            (Horizon::from_registers(&registers), registers.get_version(self.name.as_str()));
        entries.retain(|entry| !horizon.is_purged(entry.time));
        // A replica that has voted for an update and not yet applied it holds the old value in its register.
        if version < self.end_version && !context.config.retention.is_zero() {
            let oid = registers.get_register(self.name.as_str()).and_then(|register| register.get_oid());
            let time = horizon.clamp_time(context.get_system_time());
            entries.insert(0, HistoryEntry { version, oid, time, next_oid: None });
        }
        Ok(EntryPage { entries, start_version })
    }
}

impl Rpc for ListEntries {
    const PATH: &'static str = "/history-entries";
    type Service = Repositories;
    type Response = EntryPage;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<EntryPage> {
        let handle = repositories.replicas.open_voting_replica(&self.repository).await?;
        let page = self.read_page(repositories, &handle).await?;
        // A node that has lost its seat meanwhile may have removed entries.
        repositories.replicas.open_voting_replica(&self.repository).await?;
        Ok(page)
    }
}

impl EntryPage {
    /// Returns whether the page has the exact value of every version in its range.
    fn is_contiguous(&self, end_version: u64) -> bool {
        let exact_entries = self.entries.iter().filter(|entry| entry.next_oid.is_none());
        exact_entries.map(|entry| entry.version).eq((self.start_version..end_version).rev())
    }
}

/// Returns the changes that lead through `entries`, newest first, to `new_oid`, each with its old version.
fn list_changes(entries: &[HistoryEntry], mut new_oid: Option<ObjectId>) -> Vec<(u64, RefChange)> {
    let mut changes = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        let older_entry = entries.get(index + 1).filter(|_| entry.next_oid.is_some());
        let old_oid = older_entry.and_then(|older_entry| older_entry.next_oid).unwrap_or(entry.oid);
        if old_oid != new_oid {
            changes.push((entry.version, RefChange { old_oid, new_oid, time: entry.time }));
        }
        new_oid = old_oid;
    }
    changes
}

impl Repository {
    /// Returns up to `limit` changes of a ref, from `cursor` or else from its current value.
    pub async fn list_history(
        &self,
        name: &RefName,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> Result<HistoryPage> {
        let snapshot = self.read_refs([Selector::Name(name.clone())]).await?;
        let (version, target) = (snapshot.0.get_version(name.as_str()), snapshot.get_ref(name.as_str()));
        let cursor = cursor.unwrap_or(HistoryCursor { version, oid: target.map(|target| target.oid) });
        if cursor.version > version {
            return Err(Error::InvalidRequest(format!("cursor={cursor} is not in the history of {name}")));
        }
        // One further change proves that there is a next page, and another can correct its old value.
        let (repository, change_count) = (self.handle.id.clone(), limit.saturating_add(2));
        let mut request =
            ListEntries { repository, name: name.clone(), end_version: cursor.version, limit: change_count };
        let (mut entries, mut changes) = (Vec::new(), Vec::new());
        while changes.len() < change_count && request.end_version > 0 {
            let page = self.read_majority_page(&request).await?;
            entries.extend(page.entries);
            (changes, request.end_version) = (list_changes(&entries, cursor.oid), page.start_version);
        }
        let has_next_page = changes.len() > limit;
        changes.truncate(limit);
        let last_change = changes.last().filter(|_| has_next_page);
        Ok(HistoryPage {
            next_cursor: last_change
                .map(|(version, change)| HistoryCursor { version: *version, oid: change.old_oid }),
            changes: changes.into_iter().map(|(_, change)| change).collect(),
        })
    }

    /// Returns the earliest entry of each version, in the range that the pages of three voters cover.
    async fn read_majority_page(&self, request: &ListEntries) -> Result<EntryPage> {
        let own_page = request.read_page(&self.repositories, &self.handle).await?;
        if own_page.is_contiguous(request.end_version) {
            return Ok(own_page);
        }
        let responses = self.repositories.call_voters(self.handle.id.group, request.clone());
        let mut pages: Vec<_> = responses.take(QUORUM_SIZE - 1).collect().await;
        pages.push((self.repositories.context.node_id, own_page));
        if pages.len() < QUORUM_SIZE {
            let count = pages.len();
            return Err(Error::NoQuorum(format!(
                "{count} of the required {QUORUM_SIZE} replicas sent their history"
            )));
        }
        self.repositories.replicas.open_voting_replica(&self.handle.id).await.map_err(|_| Error::Moved)?;
        let start_version = pages.iter().map(|(_, page)| page.start_version).max().unwrap_or(0);
        let mut entries: Vec<_> = pages.into_iter().flat_map(|(_, page)| page.entries).collect();
        entries.retain(|entry| entry.version >= start_version);
        entries.sort_by_key(|entry| (Reverse(entry.version), entry.time));
        entries.dedup_by_key(|entry| entry.version);
        Ok(EntryPage { entries, start_version })
    }
}

#[cfg(test)]
mod tests {
    use super::super::entries::{build_key, decode_entry, encode_entry};
    use super::*;
    use crate::encoding::encode_value;

    #[test]
    fn splits_the_merged_changes_of_the_first_release() {
        let build_oid = |number: u8| (number > 0).then(|| ObjectId::from([number; 20]));
        let (name, time) = (RefName::from_trusted("refs/heads/a"), SystemTime::UNIX_EPOCH);
        let mut entries =
            vec![decode_entry(&build_key(&name, 9), encode_entry(build_oid(3), time).as_ref()).unwrap()];
        // One replica merged value 3 after a purge had raised its version to 9, and another skipped value 2.
        for (new_version, old, new) in [(9u64, 0, 3), (3, 1, 3), (2, 1, 2), (1, 0, 1)] {
            let key = [&b"hrefs/heads/a\0"[..], &(!new_version).to_be_bytes()].concat();
            entries.push(decode_entry(&key, &encode_value(&(build_oid(old), build_oid(new), time))).unwrap());
        }
        let expected = [(9, 3), (2, 2), (1, 1), (0, 0)].map(|(version, old)| {
            (version, RefChange { old_oid: build_oid(old), new_oid: build_oid(old + 1), time })
        });
        assert_eq!(list_changes(&entries, build_oid(4)), expected);
    }
}
