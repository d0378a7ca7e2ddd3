//! Passes committed batches between nodes, and copies a log that no retained batches lead to.

use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::{BatchPosition, RevocationBatch, RevocationLog, RevocationPage, SYSTEM_GROUP};
use refquorum_types::{NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::MAX_MESSAGE_TOKEN_COUNT;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};

/// A new node stops awaiting its first copy once no peer has announced a log for this long, if it reaches enough
/// peers for a recovery.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const REVOCATION_FETCH_JOB: JobSpec = JobSpec::new("revocation_fetch")
    .with_retry(Duration::ZERO, "cannot fetch the revoked tokens")
    .allow_transient_failures();

/// Delivers a batch sooner than a heartbeat would. The response follows its sync.
#[derive(Serialize, Deserialize)]
pub(super) struct OfferBatch {
    cluster_id: u64,
    batch: Arc<RevocationBatch>,
}

impl Rpc for OfferBatch {
    const PATH: &'static str = "/offer-revocations";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = MembershipDriver;
    /// The version of the receiver's map after the sync.
    type Response = u64;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<u64> {
        let (store, position) = (&driver.context.membership.revocations, self.batch.get_position());
        driver.get_cluster_log(self.cluster_id)?;
        if !driver.append_batches(self.cluster_id, vec![self.batch]).await {
            store.observe_position(caller, position);
        }
        tokio::time::timeout(Self::TIMEOUT, store.wait_until_durable(position)).await?;
        // Until a node votes, an image without the batch can redeem its shutdown ticket under the same map.
        match driver.context.membership.can_vote() {
            true => Ok(driver.context.require_map()?.version),
            false => Err("the node has stored the batch, but does not vote yet".into()),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct FetchBatches {
    cluster_id: u64,
    position: BatchPosition,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FetchedBatches {
    /// `None` if the caller must copy the log.
    batches: Option<Vec<Arc<RevocationBatch>>>,
    last_position: BatchPosition,
    /// The version of the map under which the node voted in the system group before it read its log.
    voter_map_version: Option<u64>,
}

impl Rpc for FetchBatches {
    const PATH: &'static str = "/fetch-revocations";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = MembershipDriver;
    type Response = FetchedBatches;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<FetchedBatches> {
        let view = driver.context.membership.get_view();
        let log = driver.get_cluster_log(self.cluster_id)?;
        Ok(FetchedBatches {
            batches: log.list_batches(self.position, MAX_MESSAGE_TOKEN_COUNT),
            last_position: log.get_position(),
            voter_map_version: view.get_voting_group(SYSTEM_GROUP).map(|_| view.state.get_map_version()),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct FetchPage {
    cluster_id: u64,
    start_id: u128,
}

impl Rpc for FetchPage {
    const PATH: &'static str = "/copy-revocations";
    type Service = MembershipDriver;
    type Response = RevocationPage;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<RevocationPage> {
        Ok(driver.get_cluster_log(self.cluster_id)?.build_page(self.start_id, MAX_MESSAGE_TOKEN_COUNT))
    }
}

type Announcements = watch::Receiver<Option<(NodeId, BatchPosition)>>;

impl MembershipDriver {
    fn get_cluster_log(&self, cluster_id: u64) -> RpcResult<Arc<RevocationLog>> {
        match self.context.require_map()?.cluster_id == cluster_id {
            true => Ok(self.context.membership.revocations.get_log()),
            false => Err(format!("the node is no member of the cluster with cluster_id={cluster_id}").into()),
        }
    }

    /// Appends those of `batches` that continue the log, and returns whether it has then reached the last one.
    pub(super) async fn append_batches(&self, cluster_id: u64, batches: Vec<Arc<RevocationBatch>>) -> bool {
        let store = &self.context.membership.revocations;
        let last_position = batches.last().map(|batch| batch.get_position()).unwrap_or_default();
        if last_position > store.get_position() {
            let edit =
                |log: &mut RevocationLog| batches.into_iter().for_each(|batch| _ = log.append_batch(batch));
            self.context.update_revocation_log(cluster_id, edit).await;
        }
        store.get_position() >= last_position
    }

    /// Sends `batch` to the responsive peers. One that misses it fetches it after the next frame or heartbeat.
    pub(super) fn offer_batch(self: &Arc<Self>, cluster_id: u64, batch: &Arc<RevocationBatch>) {
        let (context, version) = (&self.context, batch.get_position().get_version());
        let map = context.membership.get_map();
        let nodes = map.iter().flat_map(|map| &map.nodes).map(|node| node.id);
        for node in nodes.filter(|node| *node != context.node_id && context.is_node_responsive(*node)) {
            let (driver, offer) = (self.clone(), OfferBatch { cluster_id, batch: batch.clone() });
            context.spawn_task(async move {
                if let Ok(map_version) = driver.call_node(node, offer).await {
                    let mut acknowledgements = driver.context.membership.revocations.acknowledgements.lock();
                    let latest = acknowledgements.entry(node).or_default();
                    *latest = (version, map_version).max(*latest);
                }
            });
        }
    }

    fn reaches_two_peers(&self) -> bool {
        let (context, map) = (&self.context, self.context.membership.get_map());
        let nodes = map.iter().flat_map(|map| &map.nodes).map(|node| node.id);
        nodes.filter(|node| *node != context.node_id && context.is_node_responsive(*node)).count()
            >= QUORUM_SIZE - 1
    }

    /// Each further announcement of a later position repeats a failed fetch.
    pub(super) async fn fetch_announced_revocations(
        self: &Arc<Self>,
        job: &mut Job<Option<Announcements>>,
    ) -> JobResult {
        let store = &self.context.membership.revocations;
        let was_awaiting = store.awaits_first_copy() && self.reaches_two_peers();
        if let Some(announcements) = &mut job.state
            && tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, announcements.changed()).await.is_err()
        {
            if was_awaiting && self.reaches_two_peers() {
                store.set_awaits_first_copy(&self.context.storage, false);
            }
            return Ok(NextStep::Immediately);
        }
        let announcement = *job.state.get_or_insert_with(|| store.newer_peer.subscribe()).borrow_and_update();
        if let Some((peer, _)) = announcement.filter(|(_, position)| *position > store.get_position()) {
            self.fetch_revocations(peer).await?;
        }
        Ok(NextStep::Immediately)
    }

    /// Returns once this node's log durably has a position that `peer` had after the call. The result is the version
    /// of the map under which `peer` then voted in the system group.
    pub(crate) async fn fetch_revocations(self: &Arc<Self>, peer: NodeId) -> RpcResult<Option<u64>> {
        let (store, cluster_id) =
            (&self.context.membership.revocations, self.context.require_map()?.cluster_id);
        loop {
            let position = store.get_position();
            let response = self.call_node(peer, FetchBatches { cluster_id, position }).await?;
            match response.batches {
                Some(batches) => _ = self.append_batches(cluster_id, batches).await,
                None => {
                    let _guard = self.revocations.copy_lock.lock().await;
                    if store.get_position() == position {
                        let copy = self.copy_log(peer, cluster_id).await?;
                        self.context.update_revocation_log(cluster_id, |log| log.adopt_copy(copy)).await;
                    }
                }
            }
            self.get_cluster_log(cluster_id)?;
            if store.get_position() >= response.last_position {
                store.wait_until_durable(response.last_position).await;
                return Ok(response.voter_map_version);
            }
        }
    }

    async fn copy_log(self: &Arc<Self>, peer: NodeId, cluster_id: u64) -> RpcResult<RevocationLog> {
        tracing::info!(%peer, "copying the revoked tokens");
        let build_error = || format!("peer {peer} has replaced its revocation log during the copy").into();
        let (mut copy, mut last_position, mut next_id) =
            (RevocationLog::default(), BatchPosition { sequence: 1, id: 0 }, Some(0));
        while let Some(start_id) = next_id {
            let page = self.call_node(peer, FetchPage { cluster_id, start_id }).await?;
            if page.get_position() < last_position {
                return Err(build_error());
            }
            (last_position, next_id) = (page.get_position(), page.next_id);
            let add_page = move || {
                copy.add_page(page);
                copy
            };
            copy = self.context.run_blocking(add_page).await;
        }
        while copy.get_position() < last_position {
            let response =
                self.call_node(peer, FetchBatches { cluster_id, position: copy.get_position() }).await?;
            let batches = response.batches.filter(|batches| !batches.is_empty()).ok_or_else(build_error)?;
            let append_batches = move || {
                let is_contiguous = batches.into_iter().all(|batch| copy.append_batch(batch));
                is_contiguous.then_some(copy)
            };
            copy = self.context.run_blocking(append_batches).await.ok_or_else(build_error)?;
        }
        Ok(copy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn only_a_voter_acknowledges_an_offered_batch() {
        let node = TestNode::start_node().await;
        let (driver, context) = (&node.cluster.membership, &node.cluster.context);
        let (membership, store) = (&context.membership, &context.membership.revocations);
        let offer_token = async |sequence: u64| {
            let (log, position) = (store.get_log(), BatchPosition { sequence, id: sequence });
            let tokens = vec![(sequence.into(), u64::MAX)];
            let batch = Arc::new(log.build_batch(position, tokens, log.get_bounds(), 0, store.observe_age()));
            let offer = OfferBatch { cluster_id: context.require_map().unwrap().cluster_id, batch };
            let response = offer.execute(driver, NodeId::from_name("b")).await;
            assert!(context.is_token_revoked(sequence.into(), u64::MAX));
            response
        };
        assert!(offer_token(1).await.is_ok());
        membership.suspend_voting(membership.get_storage_id());
        assert!(offer_token(2).await.is_err());
    }
}
