//! Admits growth that a node's allowance does not cover, by counting the updates in flight on all nodes.
//!
//! An update stores a reservation on a majority, and then reads the reservations of a majority. Of any set of
//! concurrent updates, the last one to be stored therefore counts all. One that has ended before a seat's answer
//! is covered by the read of the refs that follows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId, SEAT_COUNT};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

use crate::admission::quota::{
    PendingSizes, Quota, QuotaPermit, RESERVATION_LIFETIME, compute_quota_threshold,
};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repositories, Repository, Result};

/// Shorter than the timeout of `refs/.lock`, which the update may hold.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest backoff, as a multiple of the duration of an attempt.
const MAX_BACKOFF_FACTOR: u32 = 16;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UpdateReservation {
    repository: RepositoryId,
    quota: Quota,
    id: u64,
    /// `None` removes the reservation.
    size: Option<u64>,
    revokes_allowance: bool,
}

impl Rpc for UpdateReservation {
    const PATH: &'static str = "/update-reservation";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = Repositories;
    type Response = PendingSizes;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<PendingSizes> {
        let handle = repositories.replicas.get_or_insert_handle(&self.repository);
        let account = handle.admission.quotas.get_account(self.quota);
        let Some(size) = self.size else {
            account.remove_reservation(self.id);
            return Ok(PendingSizes::default());
        };
        Ok(account.store_reservation(self.id, size, self.revokes_allowance))
    }
}

/// The number of a round of requests, and its request.
type Round = (u32, UpdateReservation);
/// The number of a round, a seat's node, and its answer unless the request has failed.
type SeatAnswer = (u32, NodeId, Option<PendingSizes>);

/// Exists on the seats until it is dropped.
struct QuotaReservation {
    round: watch::Sender<Round>,
    answers: mpsc::UnboundedReceiver<SeatAnswer>,
}

/// Sends the latest round to `node`, repeats it as a renewal, and finally removes the reservation. One request is in
/// flight at a time, so that the removal overtakes none.
async fn maintain_reservation(
    repositories: Arc<Repositories>,
    node: NodeId,
    mut round: watch::Receiver<Round>,
    answers: mpsc::UnboundedSender<SeatAnswer>,
) {
    loop {
        let (number, request) = round.borrow_and_update().clone();
        let answer = repositories.call_node(node, request.clone()).await.ok();
        answers.send((number, node, answer)).ok();
        if let Ok(Err(_)) = timeout(RESERVATION_LIFETIME / 4, round.changed()).await {
            repositories.call_node(node, UpdateReservation { size: None, ..request }).await.ok();
            return;
        }
    }
}

impl QuotaReservation {
    /// Returns once a majority has stored `request`.
    async fn store_on_majority(repository: &Repository, request: UpdateReservation) -> Result<Self> {
        let (repositories, context) = (&repository.repositories, &repository.repositories.context);
        let group = context.membership.get_voting_group(request.repository.group).ok_or(Error::Moved)?;
        let (round, (sender, answers)) = (watch::Sender::new((0, request)), mpsc::unbounded_channel());
        for seat in group.seats {
            context.spawn_task(maintain_reservation(
                repositories.clone(),
                seat.node,
                round.subscribe(),
                sender.clone(),
            ));
        }
        let mut reservation = Self { round, answers };
        reservation.wait_for_majority(repository).await?;
        Ok(reservation)
    }

    /// Returns the size of the updates in flight, including this one.
    async fn read_pending_size(&mut self, repository: &Repository, revokes_allowance: bool) -> Result<u64> {
        self.round.send_modify(|(number, request)| {
            (*number, request.revokes_allowance) = (*number + 1, revokes_allowance)
        });
        let answers = self.wait_for_majority(repository).await?;
        let reservations: BTreeMap<_, _> =
            answers.iter().flat_map(|answer| answer.reservations.iter().copied()).collect();
        Ok(answers.iter().map(|answer| answer.own_size).chain(reservations.into_values()).sum())
    }

    /// Returns the answers to the latest round of a majority that includes this node.
    async fn wait_for_majority(&mut self, repository: &Repository) -> Result<Vec<PendingSizes>> {
        let (context, expected_number) = (&repository.repositories.context, self.round.borrow().0);
        let mut answers = BTreeMap::new();
        while let Some((number, node, answer)) = self.answers.recv().await {
            if number == expected_number {
                answers.insert(node, answer);
            }
            let success_count = answers.values().flatten().count();
            if success_count >= QUORUM_SIZE && answers.contains_key(&context.node_id) {
                return Ok(answers.into_values().flatten().collect());
            } else if answers.len() - success_count > SEAT_COUNT - QUORUM_SIZE {
                break;
            }
        }
        Err(context.build_no_quorum_error(format!(
            "fewer than {QUORUM_SIZE} of {SEAT_COUNT} replicas stored the reservation"
        )))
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
            let mut usage = measure_usage().await?;
            // The reservation of an update that can never fit would only delay those that do.
            if usage + size > limit {
                self.wait_for_current_size().await?;
                usage = measure_usage().await?;
                if usage + size > limit {
                    return Ok(Err(usage + size));
                }
            }
            let (mut revokes_allowance, mut backoff_factor) = (usage + size > threshold, 2);
            loop {
                let (started_at, id) =
                    (Instant::now(), self.repositories.context.environment.generate_random());
                let request = UpdateReservation {
                    repository: self.handle.id.clone(),
                    quota,
                    id,
                    size: Some(size),
                    revokes_allowance,
                };
                let mut reservation = QuotaReservation::store_on_majority(self, request).await?;
                let total_size = loop {
                    let renew_allowance = account.prepare_renewal();
                    let pending_size = reservation.read_pending_size(self, revokes_allowance).await?;
                    self.wait_for_current_size().await?;
                    let usage = measure_usage().await?;
                    if usage + size > limit {
                        return Ok(Err(usage + size));
                    } else if usage + pending_size <= threshold {
                        renew_allowance();
                    } else if !std::mem::replace(&mut revokes_allowance, true) {
                        continue;
                    }
                    break usage + pending_size;
                };
                if total_size <= limit {
                    return Ok(Ok(Box::new(reservation.round) as QuotaPermit));
                }
                drop(reservation);
                let fraction = self.repositories.context.environment.generate_random() % 1024;
                tokio::time::sleep(started_at.elapsed() * backoff_factor * fraction as u32 / 1024).await;
                backoff_factor = MAX_BACKOFF_FACTOR.min(2 * backoff_factor);
            }
        };
        timeout(RESERVATION_TIMEOUT, reserve).await.map_err(|_| {
            Error::Overloaded(format!("an update of {size} bytes waited {RESERVATION_TIMEOUT:?} for others that may use the rest of limit={limit}"))
        })?
    }
}
