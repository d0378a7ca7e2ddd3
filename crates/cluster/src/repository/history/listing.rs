//! Lists the changes of a ref from the entries of a majority.

use std::cmp::Reverse;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, io};

use futures_util::StreamExt;
use refquorum_replication::Selector;
use refquorum_types::{Actor, NodeId, ObjectId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::encode_value;
use crate::replica_host::ReplicaHandle;
use crate::repository::Repositories;
use crate::retention::{Observations, RunningTime};
use crate::rpc::{Rpc, RpcResult};
use crate::tables::history::entries::{HistoryEntry, build_key, encode_entry, is_expired, scan_entries};
use crate::tables::registers::horizon::Horizon;
use crate::tables::registers::version_horizon::{RefHorizon, Truncations, VERSION_HORIZON_NAME};
use crate::{Error, Repository, Result};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefChange {
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
    pub time: SystemTime,
    pub actor: Option<Arc<Actor>>,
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
    /// A hash of the repository's id and the ref's name. The cursors of version 0.2.0 lack it.
    ref_hash: Option<u64>,
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-", self.version)?;
        self.oid.map_or(Ok(()), |oid| write!(formatter, "{oid}"))?;
        self.ref_hash.map_or(Ok(()), |hash| write!(formatter, "-{hash:x}"))
    }
}

impl FromStr for HistoryCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = |(version, rest): (&str, &str)| {
            let (hex, hash) = rest.split_once('-').map_or((rest, None), |(hex, hash)| (hex, Some(hash)));
            let ref_hash = hash.map(|hash| u64::from_str_radix(hash, 16)).transpose().ok()?;
            let oid = (!hex.is_empty()).then(|| hex.parse()).transpose().ok()?;
            Some(Self { version: version.parse().ok()?, oid, ref_hash })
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
    /// The replica may have dropped the entries that these two truncate.
    horizon: Horizon,
    #[serde(with = "refquorum_types::added_field")]
    ref_horizon: RefHorizon,
}

impl ListEntries {
    async fn read_page(
        &self,
        repositories: &Repositories,
        handle: &Arc<ReplicaHandle>,
    ) -> io::Result<EntryPage> {
        let Repositories { context, replicas, .. } = repositories;
        let name = self.name.clone();
        let (voted_values, last_position) = replicas
            .call_replica(handle, 0, |replica| {
                (replica.list_voted_values(&[name]), replica.get_last_position())
            })
            .await;
        context.storage.wait_until_indexed(last_position).await;
        let mut entries =
            scan_entries(&context.storage, &handle.id, &self.name, self.end_version, self.limit)?;
        let start_version =
            entries.last().filter(|_| entries.len() == self.limit).map_or(0, |entry| entry.version);
        // A replica that has voted for an update and not yet applied it holds the old value in its register.
        if let Some(value) = voted_values.into_iter().find(|value| value.name == self.name)
            && value.version < self.end_version
            && !context.config.retention.is_zero()
        {
            let time = context.estimate_cluster_time();
            let entry = HistoryEntry::new(value.version, value.oid, value.cause, time).apply_context(context);
            entries.insert(0, HistoryEntry { actor: value.actor, ..entry });
        }
        let (registers, last_position) = replicas
            .call_replica(handle, 0, |replica| (replica.get_registers().clone(), replica.get_last_position()))
            .await;
        let truncations = Truncations::from_registers(&registers)?;
        if truncations.versions.truncation_id.is_some() {
            context.storage.wait_until_indexed(last_position).await;
        }
        let archived_horizon = truncations.read_archived_horizon(&context.storage, &handle.id, &self.name)?;
        let ref_horizon = truncations.versions.get_ref_horizon(&self.name).max(archived_horizon);
        Ok(EntryPage { entries, start_version, horizon: truncations.horizon, ref_horizon })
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
    /// Returns whether the page has the applied change of every version in its range. A truncated entry does not count,
    /// because a replica that has missed a later Accept of the transaction dates it too early.
    fn is_contiguous(&self, end_version: u64, horizon: Horizon) -> bool {
        let exact_entries = self.entries.iter().filter(|entry| {
            entry.new_oid.is_some() && !horizon.is_truncated(entry) && !self.ref_horizon.is_truncated(entry)
        });
        exact_entries.map(|entry| entry.version).eq((self.start_version..end_version).rev())
    }

    /// Merges the untruncated entries of each version, in the range that all `pages` cover.
    /// A version of a divergence has one for each side.
    fn merge_pages(pages: Vec<Self>, horizon: Horizon) -> Self {
        let start_version = pages.iter().map(|page| page.start_version).max().unwrap_or(0);
        let horizon = pages.iter().map(|page| page.horizon).fold(horizon, Horizon::merge_horizon);
        let ref_horizon = pages.iter().map(|page| page.ref_horizon).max().unwrap_or_default();
        let mut entries: Vec<_> = pages.into_iter().flat_map(|page| page.entries).collect();
        entries.retain(|entry| {
            entry.version >= start_version && !horizon.is_truncated(entry) && !ref_horizon.is_truncated(entry)
        });
        entries.sort_by_key(|entry| Reverse((entry.version, entry.get_priority())));
        let mut merged = Vec::<HistoryEntry>::new();
        for entry in entries {
            let mut same_version = merged.iter().rev().take_while(|other| other.version == entry.version);
            if same_version.all(|other| other.contradicts_entry(&entry)) {
                merged.push(entry);
            } else if let Some(last) = merged.pop() {
                merged.push(last.merge_entry(entry));
            }
        }
        merged.chunk_by_mut(|left, right| left.version == right.version).for_each(<[_]>::reverse);
        Self { entries: merged, start_version, horizon, ref_horizon }
    }
}

/// Sets the `new_oid` of each of `entries`, newest first, that has only votes, if the next known value is the one of
/// such a vote or has the next version. `next` is the version and value that follow them, and afterwards the oldest entry's.
fn confirm_successors(entries: &mut [HistoryEntry], next: &mut (u64, Option<ObjectId>)) {
    for entry in entries {
        let (next_version, next_oid) = std::mem::replace(next, (entry.version, entry.oid));
        entry.select_vote(next_oid);
        if entry.voted_oid.is_some_and(|oid| oid == next_oid || entry.version + 1 == next_version) {
            entry.new_oid = Some(next_oid);
        }
    }
}

/// Returns whether `entry` gives a change. One without a `new_oid` takes it from the next entry, which is certain
/// to exist only within the `retention`.
fn is_listed(entry: &HistoryEntry, horizon: Horizon, now: SystemTime, retention: Duration) -> bool {
    !horizon.is_truncated(entry)
        && (entry.new_oid.is_some() || !is_expired(entry.get_change_time(), now, retention))
}

/// Returns the changes that lead through `entries`, newest first, to `new_oid`, each with its old version.
fn list_changes(entries: &[HistoryEntry], mut new_oid: Option<ObjectId>) -> Vec<(u64, RefChange)> {
    let mut changes = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        let mut older_entries = entries[index..].iter().skip_while(|other| other.version == entry.version);
        // After a divergence, only the entry itself shows which of the two values it has replaced.
        let older_entry = older_entries.next().filter(|older_entry| {
            entry.next_oid.is_some()
                && older_entries.next().is_none_or(|other| other.version < older_entry.version)
        });
        let old_oid = older_entry.and_then(|older_entry| older_entry.next_oid).unwrap_or(entry.oid);
        new_oid = entry.next_oid.flatten().or(entry.new_oid.unwrap_or(new_oid));
        if old_oid != new_oid {
            // A vote for another value has failed, or is not the last of the changes that this one stands for.
            let actor = entry.actor.clone().filter(|_| entry.voted_oid.is_none_or(|oid| oid == new_oid));
            changes
                .push((entry.version, RefChange { old_oid, new_oid, time: entry.get_change_time(), actor }));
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
        let context = &self.repositories.context;
        let snapshot = self
            .read_refs([name.clone(), RefName::from_trusted(VERSION_HORIZON_NAME)].map(Selector::Name))
            .await?;
        let mut horizon = self.read_horizon().await?;
        let (version, target) = (snapshot.0.get_version(name.as_str()), snapshot.get_ref(name.as_str()));
        let ref_hash = Some(xxh3_64(&encode_value(&(&self.handle.id, name))));
        let cursor =
            cursor.unwrap_or(HistoryCursor { version, oid: target.map(|target| target.oid), ref_hash });
        if cursor.version > version || cursor.ref_hash.or(ref_hash) != ref_hash {
            return Err(Error::InvalidRequest(format!("cursor={cursor} is not in the history of {name}")));
        }
        // One further change proves that there is a next page, and another can correct its old value.
        let (repository, change_count) = (self.handle.id.clone(), limit.saturating_add(2));
        let mut request =
            ListEntries { repository, name: name.clone(), end_version: cursor.version, limit: change_count };
        let (mut entries, mut changes, mut next) = (Vec::new(), Vec::new(), (cursor.version, cursor.oid));
        while changes.len() < change_count && request.end_version > 0 {
            let mut page = self.read_majority_page(&request, horizon).await?;
            self.remove_orphaned_entries(name, &mut page).await?;
            confirm_successors(&mut page.entries, &mut next);
            context.require_change_date().await?;
            let now = context.estimate_cluster_time();
            horizon = horizon.merge_horizon(page.horizon);
            entries.extend(page.entries);
            entries.retain(|entry| is_listed(entry, horizon, now, context.config.retention));
            (changes, request.end_version) = (list_changes(&entries, cursor.oid), page.start_version);
        }
        // A cursor cannot separate the changes of one version.
        let is_continuation = |index: usize| index > 0 && changes[index].0 == changes[index - 1].0;
        let length = (limit..changes.len()).find(|index| !is_continuation(*index)).unwrap_or(changes.len());
        let has_next_page = changes.len() > length || request.end_version > 0;
        changes.truncate(length);
        let last_change = changes.last().filter(|_| has_next_page);
        Ok(HistoryPage {
            next_cursor: last_change.map(|(version, change)| HistoryCursor {
                version: *version,
                oid: change.old_oid,
                ref_hash,
            }),
            changes: changes.into_iter().map(|(_, change)| change).collect(),
        })
    }

    /// Merges the pages of three voters, unless this replica has a contiguous one and can have missed no horizon.
    async fn read_majority_page(&self, request: &ListEntries, horizon: Horizon) -> Result<EntryPage> {
        let own_page = request.read_page(&self.repositories, &self.handle).await?;
        let has_version_horizon = self.handle.get_registers().get_value(VERSION_HORIZON_NAME).is_some();
        if !has_version_horizon && own_page.is_contiguous(request.end_version, horizon) {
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
        Ok(EntryPage::merge_pages(pages.into_iter().map(|(_, page)| page).collect(), horizon))
    }

    /// Removes the entries that three voters lack: those of votes, and all once a truncation has relied on that.
    async fn remove_orphaned_entries(&self, name: &RefName, page: &mut EntryPage) -> Result<()> {
        let (Repositories { context, collector, .. }, repository) = (&*self.repositories, &self.handle.id);
        let mut orphaned_versions = Vec::new();
        if context.uses_running_time() {
            let truncations = Truncations::from_registers(&self.handle.get_registers())?;
            let checks_all = truncations.get_partial_truncation_id().is_some();
            let is_candidate =
                |entry: &&HistoryEntry| entry.had_majority() && (checks_all || entry.new_oid.is_none());
            let entries: Vec<_> = page.entries.iter().filter(is_candidate).collect();
            let build_row = |entry: &&HistoryEntry| {
                (build_key(name, entry.version), encode_entry(entry, RunningTime::default()))
            };
            let is_final = |result: &Observations| result.is_orphaned() || result.get_proven_age().is_some();
            let results =
                collector.observe_rows(repository, entries.iter().map(build_row).collect(), is_final).await;
            let orphans = entries.iter().zip(results).filter(|(_, result)| result.is_orphaned());
            orphaned_versions.extend(orphans.map(|(entry, _)| entry.version));
        } else if page.horizon.has_truncation_time() {
            let entries = page.entries.iter().map(|entry| (name.clone(), entry.clone())).collect();
            let failed_votes = collector.select_failed_votes(repository, entries).await;
            orphaned_versions.extend(failed_votes.iter().map(|(_, entry)| entry.version));
        }
        page.entries.retain(|entry| !orphaned_versions.contains(&entry.version));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use refquorum_replication::{AcceptTime, ReplacementCause};

    use super::*;
    use crate::tables::history::entries::{build_key, decode_entry};

    #[test]
    fn splits_the_merged_changes_of_the_first_release() {
        let build_oid = |number: u8| (number > 0).then(|| ObjectId::from([number; 20]));
        let (name, time) = (RefName::from_trusted("refs/heads/a"), SystemTime::UNIX_EPOCH);
        let mut entries =
            vec![decode_entry(&build_key(&name, 9), &encode_value(&(build_oid(3), time))).unwrap()];
        // One replica merged value 3 after a truncation had raised its version to 9, and another skipped value 2.
        for (new_version, old, new) in [(9u64, 0, 3), (3, 1, 3), (2, 1, 2), (1, 0, 1)] {
            let key = [&b"hrefs/heads/a\0"[..], &(!new_version).to_be_bytes()].concat();
            entries.push(decode_entry(&key, &encode_value(&(build_oid(old), build_oid(new), time))).unwrap());
        }
        let expected = [(9, 3), (2, 2), (1, 1), (0, 0)].map(|(version, old)| {
            (version, RefChange { old_oid: build_oid(old), new_oid: build_oid(old + 1), time, actor: None })
        });
        assert_eq!(list_changes(&entries, build_oid(4)), expected);
    }

    #[test]
    fn lists_a_confirmed_vote_whatever_its_date() {
        let build_oid = |number: u8| Some(ObjectId::from([number; 20]));
        let (accept_time, retention) = (Some(AcceptTime::default()), Duration::from_secs(1));
        let (cause, now) =
            (ReplacementCause::Voted { accept_time, voted_oid: build_oid(2) }, SystemTime::now());
        for (next_version, next_oid, expected) in [(9, 2, true), (4, 7, true), (9, 7, false)] {
            let mut entries = [HistoryEntry::new(3, build_oid(1), cause, now)];
            confirm_successors(&mut entries, &mut (next_version, build_oid(next_oid)));
            let actual = is_listed(&entries[0], Horizon::default(), now, retention);
            assert_eq!(actual, expected, "next_version={next_version}, next_oid={next_oid}");
        }
    }

    #[test]
    fn attributes_no_change_to_the_token_of_a_failed_vote() {
        let build_oid = |number: u8| Some(ObjectId::from([number; 20]));
        let cause = ReplacementCause::Voted { accept_time: None, voted_oid: build_oid(2) };
        for (next_oid, expected) in [(2, true), (7, false)] {
            let actor = Some(Arc::new(Actor::from_token([1; 16], None)));
            let mut entries =
                [HistoryEntry { actor, ..HistoryEntry::new(3, build_oid(1), cause, SystemTime::UNIX_EPOCH) }];
            confirm_successors(&mut entries, &mut (4, build_oid(next_oid)));
            let changes = list_changes(&entries, build_oid(next_oid));
            assert_eq!(changes[0].1.actor.is_some(), expected, "next_oid={next_oid}");
        }
    }

    #[test]
    fn lists_the_vote_that_leads_to_the_next_value_in_either_order() {
        let build_oid = |number: u8| Some(ObjectId::from([number; 20]));
        let build_actor = |number: u8| Some(Arc::new(Actor::from_token([number; 16], None)));
        let build_entry = |number: u8, voted_oid| {
            let accept_time =
                Some(AcceptTime { truncation_count: 0, unix_time: Duration::from_secs(number.into()) });
            let cause = ReplacementCause::Voted { accept_time, voted_oid };
            HistoryEntry {
                actor: build_actor(number),
                ..HistoryEntry::new(3, build_oid(1), cause, SystemTime::now())
            }
        };
        for (failed_oid, expected_actor) in [(build_oid(7), build_actor(1)), (build_oid(2), None)] {
            let votes = [build_entry(1, build_oid(2)), build_entry(2, failed_oid)];
            for order in [[0, 1], [1, 0]] {
                // A seat copy stores the merged entry.
                let key = build_key(&RefName::from_trusted("refs/heads/a"), 3);
                let copied = votes[order[0]].clone().merge_entry(votes[order[1]].clone());
                let copied = decode_entry(&key, &encode_entry(&copied, RunningTime::default())).unwrap();
                for entries in [order.map(|index| votes[index].clone()).to_vec(), vec![copied]] {
                    let (horizon, ref_horizon) = Default::default();
                    let build_page =
                        |entry| EntryPage { entries: vec![entry], start_version: 0, horizon, ref_horizon };
                    let mut page =
                        EntryPage::merge_pages(entries.into_iter().map(build_page).collect(), horizon);
                    confirm_successors(&mut page.entries, &mut (9, build_oid(2)));
                    page.entries.retain(|entry| {
                        is_listed(entry, horizon, SystemTime::now(), Duration::from_hours(1))
                    });
                    let (time, actor) = (votes[0].get_change_time(), expected_actor.clone());
                    let expected = RefChange { old_oid: build_oid(1), new_oid: build_oid(2), time, actor };
                    assert_eq!(list_changes(&page.entries, build_oid(2)), [(3, expected)], "order={order:?}");
                }
            }
        }
    }

    #[test]
    fn joins_no_entries_across_a_gap() {
        let build_oid = |version: u64| Some(ObjectId::from([version as u8; 20]));
        let (accept_time, retention) = (Some(AcceptTime::default()), Duration::from_secs(1));
        let now = SystemTime::UNIX_EPOCH + retention;
        // Lagging replicas have only now written these two entries, and all others have expired.
        let voted = HistoryEntry::new(
            3,
            build_oid(3),
            ReplacementCause::Voted { accept_time, voted_oid: build_oid(4) },
            now,
        );
        let cause = ReplacementCause::Applied { accept_time, new_oid: build_oid(2) };
        let mut entries = vec![voted, HistoryEntry::new(1, build_oid(1), cause, now)];
        confirm_successors(&mut entries, &mut (5, build_oid(5)));
        entries.retain(|entry| is_listed(entry, Horizon::default(), now, retention));
        let expected = RefChange {
            old_oid: build_oid(1),
            new_oid: build_oid(2),
            time: SystemTime::UNIX_EPOCH,
            actor: None,
        };
        assert_eq!(list_changes(&entries, build_oid(5)), [(1, expected)]);
    }
}
