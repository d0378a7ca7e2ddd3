//! Sends one request to the voters of a group.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE, RepositoryId};

use crate::replica_host::majority_read::call_nodes;
use crate::rpc::{Rpc, RpcResult};
use crate::{Repositories, Result};

/// A request is repeated at this interval while the voters adopt a new map.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAP_ADOPTION_TIMEOUT: Duration = Duration::from_secs(1);

impl Repositories {
    /// Like [`call_nodes`], for the other voters of `group`.
    pub(crate) fn call_voters<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        group: GroupId,
        request: R,
    ) -> impl Stream<Item = (NodeId, R::Response)> {
        call_nodes(self, self.context.list_responsive_replicas(group).into_iter().collect(), request)
    }

    /// Like [`Self::call_voters`], but includes this node if it is a voter.
    pub(crate) fn call_all_voters<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        group: GroupId,
        request: R,
    ) -> impl Stream<Item = R::Response> {
        call_nodes(self, self.context.list_coordinators(group).collect(), request)
            .map(|(_, response)| response)
    }

    /// Returns the responses of a majority of one epoch. Across epochs, a seat copy may have read its sources between the
    /// answers of two voters, or one voter may have been replaced. `request` is idempotent, and `action` describes it.
    pub(crate) async fn call_majority<T, R>(
        self: &Arc<Self>,
        group: GroupId,
        request: R,
        action: &str,
    ) -> Result<Vec<T>>
    where
        R: Rpc<Service = Self, Response = (Epoch, T)> + Clone + Sync,
    {
        let get_epoch = || self.context.membership.view.load().get_group(group).map(|seats| seats.epoch);
        let deadline = tokio::time::Instant::now() + MAP_ADOPTION_TIMEOUT;
        loop {
            let (own_epoch, mut values_by_epoch) = (get_epoch(), BTreeMap::<_, Vec<_>>::new());
            let mut responses = pin!(self.call_all_voters(group, request.clone()));
            while let Some((epoch, value)) = responses.next().await {
                let values = values_by_epoch.entry(epoch).or_default();
                values.push(value);
                if values.len() == QUORUM_SIZE {
                    return Ok(std::mem::take(values));
                }
            }
            let has_one_epoch =
                values_by_epoch.into_keys().map(Some).chain([get_epoch()]).all(|epoch| epoch == own_epoch);
            if has_one_epoch || tokio::time::Instant::now() >= deadline {
                let cause = format!("fewer than {QUORUM_SIZE} replicas of one epoch {action}");
                return Err(self.context.build_no_quorum_error(cause));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Answers a request of [`Self::call_majority`]. Repeats `execute` until this node has voted for `repository` in one
    /// epoch before and after it, because a node that loses its seat removes rows.
    pub(crate) async fn execute_in_one_epoch<T, F: Future<Output = RpcResult<T>>>(
        &self,
        repository: &RepositoryId,
        execute: impl Fn() -> F,
    ) -> RpcResult<(Epoch, T)> {
        let get_epoch = || {
            let seats = self.context.membership.get_voting_seats(repository);
            seats
                .map(|seats| seats.epoch)
                .ok_or_else(|| format!("the node is not a voter of {:?}", repository.group))
        };
        loop {
            let epoch = get_epoch()?;
            let value = execute().await?;
            if get_epoch()? == epoch {
                return Ok((epoch, value));
            }
        }
    }
}
