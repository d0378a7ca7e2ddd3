//! Orders the batches: a system register holds the latest one, and a compare-and-swap replaces it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_membership::{BatchPosition, RevocationBatch, SYSTEM_GROUP};
use refquorum_types::{QUORUM_SIZE, RefName, RepositoryId};
use tokio::time::Instant;

use super::POLL_INTERVAL;
use super::sequencer::RevocationRequest;
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::membership::MembershipDriver;
use crate::membership::synchronization::MAX_ATTEMPT_COUNT;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::{Error, Result};

const BATCH_REGISTER: &str = "revocation-batch";
/// How long a batch waits until a majority of the system group has its predecessor.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(5);

impl MembershipDriver {
    /// Adopts the batch that the local system replica has committed, because its proposer may have failed.
    pub(in crate::membership) async fn adopt_local_batch(self: &Arc<Self>) -> Result<()> {
        let batches = Vec::from_iter(self.read_local_register(BATCH_REGISTER)?);
        self.append_batches(self.context.require_map()?.cluster_id, batches).await;
        Ok(())
    }

    /// Returns the value of the register, once this node's log revokes all that the committed batches do.
    pub(super) async fn read_latest_batch(self: &Arc<Self>) -> Result<Option<Bytes>> {
        let name = RefName::from_trusted(BATCH_REGISTER);
        let value =
            self.replicas.read_register(ReadRegister { repository: RepositoryId::SYSTEM, name }).await?;
        if let Some(bytes) = &value {
            self.adopt_latest_batch(decode_value(bytes)?).await?;
        }
        Ok(value)
    }

    /// Every majority of the system group has the predecessors of `batch`, unless a recovery has lost them.
    async fn adopt_latest_batch(self: &Arc<Self>, batch: Arc<RevocationBatch>) -> Result<()> {
        let map = self.context.require_map()?;
        let append_batch = || self.append_batches(map.cluster_id, vec![batch.clone()]);
        if append_batch().await {
            return Ok(());
        }
        let seats = map.get_group(SYSTEM_GROUP).into_iter().flat_map(|group| group.seats);
        let mut fetches: FuturesUnordered<_> = seats.map(|seat| self.fetch_revocations(seat.node)).collect();
        let mut voter_count = 0;
        while let Some(result) = fetches.next().await {
            voter_count += usize::from(result.is_ok_and(|version| version == Some(map.version)));
            if append_batch().await {
                return Ok(());
            }
        }
        if voter_count < QUORUM_SIZE {
            return Err(self.context.build_no_quorum_error("no reachable node has the latest revocations"));
        }
        tracing::warn!(position = ?batch.get_position(), "the predecessor of a batch of revocations is lost");
        let add_tokens = move |log: &mut refquorum_membership::RevocationLog| {
            log.add_uncommitted(batch.tokens.iter().copied(), batch.get_bounds());
        };
        self.context.update_revocation_log(map.cluster_id, add_tokens).await;
        Ok(())
    }

    /// Commits `request` as one batch, starts its transfer to all nodes, and returns its position.
    pub(super) async fn commit_batch(self: &Arc<Self>, request: &RevocationRequest) -> Result<BatchPosition> {
        let store = &self.context.membership.revocations;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let expected = self.read_latest_batch().await?;
            let (log, map, mut request) = (store.get_log(), self.context.require_map()?, request.clone());
            // No sequence from before a bypass of the register is used again.
            let (mut last_sequence, mut seal) = (log.get_position().sequence.max(map.bypass_version), None);
            match expected.as_deref().map(decode_for_update::<RevocationBatch>).transpose()? {
                Some(latest) if latest.get_position() > log.get_position() => {
                    last_sequence = last_sequence.max(latest.get_position().sequence);
                    request.add_tokens(&latest.tokens, latest.get_bounds());
                }
                Some(_) => {}
                None => seal = Some(self.build_list_seal(&mut request).await?),
            }
            self.wait_for_system_majority(log.get_position()).await?;
            let position =
                BatchPosition { sequence: last_sequence + 1, id: self.context.environment.generate_random() };
            let (now, observation) = (self.get_confirmed_unix_time(), store.observe_age());
            let batch = Arc::new(log.build_batch(position, request.tokens, request.bounds, now, observation));
            let swap = SwapRegister {
                repository: RepositoryId::SYSTEM,
                name: RefName::from_trusted(BATCH_REGISTER),
                expected,
                new: Some(encode_value(&batch).into()),
                removes_descendants: false,
            };
            if self.replicas.swap_registers(request.credential, swap, seal).await? {
                self.offer_batch(map.cluster_id, &batch);
                self.append_batches(map.cluster_id, vec![batch]).await;
                return Ok(position);
            }
        }
        Err(Error::Overloaded(format!(
            "concurrent requests keep changing the system register {BATCH_REGISTER}"
        )))
    }

    /// The register may lose a batch only once the logs of a majority of its voters have it.
    async fn wait_for_system_majority(&self, position: BatchPosition) -> Result<()> {
        let (deadline, version) = (Instant::now() + PREDECESSOR_TIMEOUT, position.get_version());
        while version > 0 && !self.has_system_majority(version) {
            if Instant::now() >= deadline {
                let cause = "the previous revocation has not reached a majority of placement group 0";
                return Err(self.context.build_no_quorum_error(cause));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn has_system_majority(&self, version: u64) -> bool {
        let view = self.context.membership.get_view();
        self.has_voting_majority(&view, SYSTEM_GROUP, |node| self.has_revocations(&view, node, version))
    }
}
