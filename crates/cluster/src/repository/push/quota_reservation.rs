//! Admits growth that a node's allowance does not cover, by counting the updates in flight on all nodes.
//!
//! An update becomes pending before it asks the seats, so of two concurrent ones at least one counts the other.
//! One that has ended before a seat's answer is covered by the read that follows.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_types::{NodeId, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::admission::quota::{Quota, QuotaPermit, compute_quota_threshold};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repositories, Repository, Result};

/// Shorter than the timeout of `refs/.lock`, which the update may hold.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest backoff, as a multiple of the duration of an attempt.
const MAX_BACKOFF_FACTOR: u32 = 16;

/// Asks for the size of the updates that a node is coordinating under `quota`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReportPendingSize {
    repository: RepositoryId,
    quota: Quota,
    revokes_allowance: bool,
}

impl Rpc for ReportPendingSize {
    const PATH: &'static str = "/report-pending-size";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = Repositories;
    type Response = u64;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<u64> {
        let handle = repositories.replicas.get_or_insert_handle(&self.repository);
        Ok(handle.admission.quotas.get_account(self.quota).report_pending_size(self.revokes_allowance))
    }
}

impl Repository {
    /// Admits `size` by this node's allowance, if `usage`, that of the local replica, is far enough from `limit`.
    pub(super) fn try_reserve_quota(
        &self,
        quota: Quota,
        size: u64,
        usage: u64,
        limit: u64,
    ) -> Option<QuotaPermit> {
        self.handle.admission.quotas.get_account(quota).try_acquire_permit(size, usage, limit)
    }

    /// Waits until `size` fits into `limit` beside the updates in flight. `measure_usage` returns the usage of the
    /// local replica. The inner error is the sum of that and `size`, if it exceeds `limit` by itself.
    pub(super) async fn reserve_quota<F: Future<Output = Result<u64>>>(
        &self,
        quota: Quota,
        size: u64,
        limit: u64,
        measure_usage: impl Fn() -> F,
    ) -> Result<Result<QuotaPermit, u64>> {
        let (account, threshold) =
            (self.handle.admission.quotas.get_account(quota), compute_quota_threshold(limit));
        let reserve = async {
            let usage = measure_usage().await?;
            let (mut revokes_allowance, mut backoff_factor) = (usage + size > threshold, 2);
            loop {
                let (started_at, permit) = (Instant::now(), account.add_pending_size(size));
                let renew_allowance = account.prepare_renewal();
                let pending_size = self.sum_pending_sizes(quota, revokes_allowance).await?;
                self.wait_for_current_size().await?;
                let usage = measure_usage().await?;
                if usage + size > limit {
                    return Ok(Err(usage + size));
                } else if usage + pending_size <= threshold {
                    renew_allowance();
                    return Ok(Ok(permit));
                } else if !std::mem::replace(&mut revokes_allowance, true) {
                    continue;
                } else if usage + pending_size <= limit {
                    return Ok(Ok(permit));
                }
                drop(permit);
                let fraction = self.repositories.context.environment.generate_random() % 1024;
                tokio::time::sleep(started_at.elapsed() * backoff_factor * fraction as u32 / 1024).await;
                backoff_factor = MAX_BACKOFF_FACTOR.min(2 * backoff_factor);
            }
        };
        timeout(RESERVATION_TIMEOUT, reserve).await.map_err(|_| {
            Error::Overloaded(format!("an update of {size} bytes waited {RESERVATION_TIMEOUT:?} for others that may use the rest of limit={limit}"))
        })?
    }

    /// A seat that does not answer counts as idle, so that its failure stops no write.
    async fn sum_pending_sizes(&self, quota: Quota, revokes_allowance: bool) -> Result<u64> {
        let (repositories, repository) = (&self.repositories, self.handle.id.clone());
        let group = repositories.context.membership.get_voting_group(repository.group).ok_or(Error::Moved)?;
        let request = ReportPendingSize { repository, quota, revokes_allowance };
        let sizes =
            join_all(group.seats.map(|seat| repositories.call_node(seat.node, request.clone()))).await;
        Ok(sizes.into_iter().flatten().sum())
    }
}
