//! Decides the votes of this node. After a crash or a seat copy, or without its coordinator, only votes may be left of an
//! acknowledged update. It has no event until a read settles them, and the cluster's feed reads no repository.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use refquorum_replication::Selector;
use refquorum_types::{Epoch, GroupId, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::Events;
use crate::event_log::clock::Stamp;
use crate::job::{Job, JobResult, NextStep};
use crate::replica_host::ReadOptions;
use crate::rpc::RpcResult;
use crate::tables::registers::records::list_voted_repositories;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A settlement counts for the maximum lag, and at least this long.
const MIN_VALIDITY: Duration = Duration::from_secs(5);

/// States that each vote from before `start` was decided, and had its event, by `end`. The default states nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Settlement {
    pub start: Stamp,
    pub end: Stamp,
}

impl Settlement {
    /// That of a group whose votes the node has not recently settled in the current epoch.
    const PENDING: Self = Self { start: Stamp(0), end: Stamp(u64::MAX) };

    /// Returns `start` if a consumer at `position` has read the events of the settled votes.
    pub fn get_settled_stamp(self, position: Stamp) -> Option<Stamp> {
        (self.end <= position).then_some(self.start)
    }
}

/// The latest settlement of each group in which the node votes.
#[derive(Default)]
pub(super) struct Settlements(Mutex<BTreeMap<(GroupId, Epoch), Settlement>>);

impl Events {
    /// Returns the settlement that holds for all of `groups`. An old one does not count, because a replica that is unloaded
    /// without a majority can keep a vote.
    pub(super) fn combine_settlements(&self, groups: &[(GroupId, Epoch)]) -> Settlement {
        let min_end =
            self.context.event_log.clock.get_stamp().subtract_duration(self.get_max_lag().max(MIN_VALIDITY));
        let settlements = self.settlements.0.lock();
        let get_settlement = |group| {
            settlements
                .get(group)
                .copied()
                .filter(|settlement| settlement.end >= min_end)
                .unwrap_or(Settlement::PENDING)
        };
        let combine = |left: Settlement, right: Settlement| Settlement {
            start: left.start.min(right.start),
            end: left.end.max(right.end),
        };
        groups.iter().map(get_settlement).reduce(combine).unwrap_or_default()
    }

    /// Returns once each vote that this node had for `repository` is superseded.
    async fn settle_repository(&self, repository: &RepositoryId) -> RpcResult<()> {
        if self.context.membership.get_acceptor_seats(repository).is_none() {
            return Ok(());
        }
        let handle = self.replicas.open_replica(repository).await?;
        if handle.get_divergence().is_none() {
            let selectors = smallvec![Selector::Prefix("".into())];
            self.replicas.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new()).await?;
        }
        Ok(())
    }

    /// Settles the present votes in the sorted `groups`, except for the stored ones of a replica that this process has
    /// never loaded. A [`Settlement`] covers those.
    pub(super) async fn settle_recent_votes(&self, groups: &[(GroupId, Epoch)]) -> RpcResult<()> {
        let mut repositories = self.replicas.table.list_voted_repositories();
        repositories.retain(|id| groups.binary_search_by_key(&id.group, |(group, _)| *group).is_ok());
        join_all(repositories.iter().map(|id| self.settle_repository(id))).await.into_iter().collect()
    }

    /// Repeats the search twice per maximum lag, because the positions of absent nodes wait for it.
    pub(super) async fn settle_votes(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let mut result: JobResult = Ok(NextStep::After(POLL_INTERVAL));
        if !self.has_cluster_reader.swap(false, Ordering::Relaxed) {
            return result;
        }
        let (clock, storage) = (&self.context.event_log.clock, &self.context.storage);
        let groups = self.context.membership.list_voting_groups();
        self.settlements.0.lock().retain(|group, _| groups.binary_search(group).is_ok());
        for (group, epoch) in groups {
            let (start, previous) =
                (clock.get_stamp(), self.settlements.0.lock().get(&(group, epoch)).copied());
            if previous.is_some_and(|previous| start < previous.start.add_duration(self.get_max_lag() / 2))
                || !self.context.reaches_majority(group)
            {
                continue;
            }
            storage.wait_until_indexed(storage.get_last_position()).await;
            let storage = storage.clone();
            let repositories =
                self.context.run_blocking(move || list_voted_repositories(&storage, group)).await?;
            let mut is_settled = true;
            for repository in repositories {
                if let Err(error) = self.settle_repository(&repository).await {
                    (result, is_settled) = (Err(error), false);
                }
            }
            if is_settled {
                self.settlements
                    .0
                    .lock()
                    .insert((group, epoch), Settlement { start, end: clock.get_stamp() });
            }
        }
        result
    }
}
