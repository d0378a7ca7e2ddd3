//! Changes the cluster map and the revocation list in their registers, and broadcasts the committed values.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use refquorum_membership::{Revocations, SYSTEM_GROUP, StateUpdate};
use refquorum_placement::ClusterMap;
use refquorum_replication::Value;
use refquorum_types::{NodeId, RefName, RepositoryId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::MembershipDriver;
use crate::cluster_view::version_gate::{FETCH_STATE_PATH, OFFER_STATE_PATH};
use crate::cluster_view::{MAP_REGISTER, REVOCATION_REGISTER};
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::registers::records::read_stored_value;
use crate::{Credential, Error, Result};

pub(super) const MAX_ATTEMPT_COUNT: usize = 32;
const REGISTER_POLL_INTERVAL: Duration = Duration::from_millis(250);
const OFFER_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const STATE_FETCH_JOB: JobSpec = JobSpec::new("state_fetch")
    .with_retry(Duration::ZERO, "cannot fetch the cluster map")
    .allow_transient_failures();
pub(super) const STATE_OFFER_JOB: JobSpec = JobSpec::new("state_offer").with_start_delay(OFFER_INTERVAL);
pub(super) const REGISTER_POLL_JOB: JobSpec = JobSpec::new("register_poll")
    .with_start_delay(REGISTER_POLL_INTERVAL)
    .with_retry(REGISTER_POLL_INTERVAL, "cannot read the system registers");

/// Asks for the state that is newer than the caller's.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchState {
    map_version: u64,
    revocation_version: u64,
}

impl Rpc for FetchState {
    const PATH: &'static str = FETCH_STATE_PATH;
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = MembershipDriver;
    type Response = StateUpdate;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<StateUpdate> {
        let update = driver.build_update(self.map_version, self.revocation_version);
        Ok(update.ok_or("the node has no cluster map")?)
    }
}

/// Delivers an update sooner than a heartbeat would. The response follows its adoption, and is `true` if the
/// receiver refuses the update as foreign.
#[derive(Serialize, Deserialize)]
pub(crate) struct OfferState {
    update: StateUpdate,
    /// Signs [`build_offer_message`] with a token key, or is empty. A receiver whose map has the sender as removed needs
    /// it, because the holder of such a key can also add the node again. Only maps of cluster version 8 have such nodes.
    #[serde(with = "refquorum_types::added_field")]
    signature: Vec<u8>,
}

/// The transport authenticates `sender`, so no other node can use the signature.
fn build_offer_message(sender: NodeId, map: &ClusterMap) -> Vec<u8> {
    encode_value(&(OFFER_STATE_PATH, sender, map.cluster_id, map.version))
}

impl Rpc for OfferState {
    const PATH: &'static str = OFFER_STATE_PATH;
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Service = MembershipDriver;
    type Response = bool;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<bool> {
        let membership = &driver.context.membership;
        if driver.is_removed_node(caller) {
            let own_version = membership.view.load().state.get_map_version();
            let map = self.update.map.as_ref();
            let map = map.filter(|map| map.version > own_version && map.get_node(caller).is_some());
            let map = map.ok_or("the calling node was removed")?;
            let (keys, message) = (driver.context.token_keys.load_full(), build_offer_message(caller, map));
            if !keys.is_some_and(|keys| keys.verify_peer_message(&message, &self.signature)) {
                driver.refused_offers.lock().insert(caller, map.version);
                return Err("the calling node was removed, and has no token key of the receiver".into());
            }
        }
        let is_foreign = membership.view.load().state.is_foreign_update(&self.update);
        match is_foreign {
            true => membership.record_foreign_peer(caller),
            false => driver.adopt_update(self.update).await,
        }
        Ok(is_foreign)
    }
}

impl MembershipDriver {
    fn build_update(&self, map_version: u64, revocation_version: u64) -> Option<StateUpdate> {
        let membership = &self.context.membership;
        let update = membership.view.load().state.build_update(map_version, revocation_version)?;
        Some(StateUpdate { revocation_position: membership.revocations.get_durable_position(), ..update })
    }

    fn sign_offer(&self, update: StateUpdate) -> OfferState {
        let message = update.map.as_ref().map(|map| build_offer_message(self.context.node_id, map));
        let signature = self
            .context
            .token_keys
            .load_full()
            .zip(message)
            .map(|(keys, message)| keys.sign_peer_message(&message));
        OfferState { update, signature: signature.unwrap_or_default() }
    }

    pub(crate) async fn adopt_update(self: &Arc<Self>, update: StateUpdate) {
        if self.context.membership.view.load().state.needs_update(&update) {
            if let Err(error) = self.raise_format(update.get_versions().prepared).await {
                return tracing::error!(%error, "cannot raise the disk format for a new cluster map");
            }
            if self.context.membership.get_map().is_none() {
                let has_log = update.revocation_position.sequence > 0;
                self.context.membership.revocations.set_awaits_first_copy(&self.context.storage, has_log);
            }
            let (node_id, random_id) = (self.context.node_id, self.context.environment.generate_random());
            self.update_state(move |state| state.handle_update(node_id, update, random_id)).await;
        }
    }

    pub(crate) async fn fetch_state(self: &Arc<Self>, peer: NodeId) -> RpcResult<()> {
        let view = self.context.membership.view.load_full();
        let (map_version, revocation_version) =
            (view.state.get_map_version(), self.context.membership.get_revocation_version());
        let update = self.call_node(peer, FetchState { map_version, revocation_version }).await?;
        self.adopt_update(update).await;
        Ok(())
    }

    /// Each further report of a newer peer repeats a failed fetch.
    pub(super) async fn fetch_newer_state(
        self: &Arc<Self>,
        job: &mut Job<Option<watch::Receiver<Option<NodeId>>>>,
    ) -> JobResult {
        if let Some(newer_peer) = &mut job.state {
            newer_peer.changed().await.ok();
        }
        let peer = *job
            .state
            .get_or_insert_with(|| self.context.membership.newer_peer.subscribe())
            .borrow_and_update();
        if let Some(peer) = peer {
            self.fetch_state(peer).await?;
        }
        Ok(NextStep::Immediately)
    }

    /// Offers the state to the members that answer but do not list this node. Such a node has no map or an old one,
    /// and the `peers` of its configuration may all have been replaced.
    pub(super) async fn offer_state(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let view = self.context.membership.view.load_full();
        let has_system_seat = view.find_since_epoch(SYSTEM_GROUP, self.context.node_id).is_some();
        // After the loss of the system group, any node may have the only map.
        let is_responsible =
            has_system_seat || self.context.list_responsive_replicas(SYSTEM_GROUP).is_empty();
        let Some(map) = view.state.map.as_ref().filter(|_| is_responsible) else {
            return Ok(NextStep::After(OFFER_INTERVAL));
        };
        let offer_state = async |node| {
            if self.context.transport.probe_peer(node, OFFER_INTERVAL / 2).await
                && !self.context.is_node_responsive(node)
                && let Some(update) = self.build_update(0, 0)
                && self.call_node(node, self.sign_offer(update)).await.is_ok_and(|is_foreign| is_foreign)
            {
                self.context.membership.record_foreign_peer(node);
            }
        };
        let nodes = map.nodes.iter().map(|node| node.id);
        join_all(nodes.filter(|node| !self.context.is_node_responsive(*node)).map(offer_state)).await;
        Ok(NextStep::After(OFFER_INTERVAL))
    }

    /// Adopts the values that the local system replica has committed, because their proposer may have failed
    /// before it told anyone.
    pub(super) async fn poll_registers(self: &Arc<Self>, job: &mut Job<Option<u128>>) -> JobResult {
        let digest = self.context.storage.get_digest(&RepositoryId::SYSTEM)?;
        if digest != job.state {
            let (map, revocations) =
                (self.read_local_register(MAP_REGISTER)?, self.read_local_register(REVOCATION_REGISTER)?);
            self.adopt_update(StateUpdate {
                cluster_id: self.context.require_map()?.cluster_id,
                map,
                revocations,
                ..StateUpdate::default()
            })
            .await;
            self.adopt_local_batch().await?;
        }
        job.state = digest;
        Ok(NextStep::After(REGISTER_POLL_INTERVAL))
    }

    pub(super) fn read_local_register<T: DeserializeOwned>(&self, name: &str) -> std::io::Result<Option<T>> {
        let value =
            read_stored_value(&self.context.storage, &RepositoryId::SYSTEM, &RefName::from_trusted(name))?;
        value.as_ref().and_then(Value::get_data).map(|bytes| decode_value(bytes)).transpose()
    }

    /// Replaces the value of a system register by the result of `edit`, unless that is `None`, and returns
    /// the committed value. `adopted` is this node's copy from before the call. It replaces a register that is
    /// absent, or that is older because a recovery has lost or bypassed a change.
    ///
    /// `T` retains its unknown fields, and a value that has any is not replaced.
    pub(crate) async fn update_system_register<T: Serialize + DeserializeOwned>(
        self: &Arc<Self>,
        credential: Credential,
        name: &str,
        adopted: Arc<T>,
        get_version: fn(&T) -> u64,
        edit: impl Fn(&T) -> Result<Option<T>>,
    ) -> Result<Arc<T>> {
        let (repository, name) = (RepositoryId::SYSTEM, RefName::from_trusted(name));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let request = ReadRegister { repository: repository.clone(), name: name.clone() };
            let expected = self.replicas.read_register(request).await?;
            let stored: Option<Arc<T>> = expected.as_deref().map(decode_value).transpose()?;
            let current = stored.filter(|stored| get_version(stored) >= get_version(&adopted));
            let current = current.unwrap_or_else(|| adopted.clone());
            let Some(value) = edit(&current)? else { return Ok(current) };
            decode_for_update::<T>(&encode_value(&current))?;
            let new = Some(Bytes::from(encode_value(&value)));
            let (repository, name) = (repository.clone(), name.clone());
            if self
                .replicas
                .swap_register(
                    credential,
                    SwapRegister { repository, name, expected, new, removes_descendants: false },
                )
                .await?
            {
                return Ok(Arc::new(value));
            }
        }
        Err(Error::Overloaded(format!("concurrent requests keep changing the system register {name}")))
    }

    /// Commits the result of `edit`, unless that is `None`, and returns the version of the committed map.
    pub(crate) async fn update_map(
        self: &Arc<Self>,
        credential: Credential,
        edit: impl Fn(&ClusterMap) -> Result<Option<ClusterMap>>,
    ) -> Result<u64> {
        let is_edited = AtomicBool::new(false);
        let edit =
            |map: &ClusterMap| edit(map).inspect(|next| is_edited.store(next.is_some(), Ordering::Relaxed));
        let map = self
            .update_system_register(
                credential,
                MAP_REGISTER,
                self.context.require_map()?,
                |map| map.version,
                edit,
            )
            .await?;
        // A value that was only read has not passed `writes_bypassed_map`.
        if is_edited.into_inner() {
            self.broadcast_update(Some(map.clone()), None).await?;
        }
        Ok(map.version)
    }

    /// Returns once this node and the responsive peers have adopted the committed values.
    pub(crate) async fn broadcast_update(
        self: &Arc<Self>,
        map: Option<Arc<ClusterMap>>,
        revocations: Option<Arc<Revocations>>,
    ) -> Result<()> {
        let own_map = self.context.require_map()?;
        let own_update = self.context.membership.view.load().state.build_update(u64::MAX, u64::MAX);
        let update = StateUpdate { map, revocations, ..own_update.unwrap_or_default() };
        let nodes =
            own_map.nodes.iter().map(|node| node.id).filter(|node| self.context.is_node_responsive(*node));
        // A peer that misses the offer fetches the update after its next heartbeat.
        join_all(
            nodes.map(|node| {
                self.call_node(node, OfferState { update: update.clone(), signature: Vec::new() })
            }),
        )
        .await;
        Ok(())
    }
}
