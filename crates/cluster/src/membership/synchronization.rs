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

use super::{Membership, MembershipDriver};
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::replica_host::read_stored_value;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, Error, Result};

pub(crate) const MAP_REGISTER: &str = "map";
pub(crate) const REVOCATION_REGISTER: &str = "revocations";
const MAX_ATTEMPT_COUNT: usize = 32;
const REGISTER_POLL_INTERVAL: Duration = Duration::from_millis(250);
const OFFER_INTERVAL: Duration = Duration::from_secs(1);

/// Asks for the state that is newer than the caller's.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchState {
    map_version: u64,
    revocation_version: u64,
}

impl Rpc for FetchState {
    const PATH: &'static str = "/fetch-state";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = MembershipDriver;
    type Response = StateUpdate;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<StateUpdate> {
        let state = &driver.context.membership.view.load().state;
        Ok(state
            .build_update(self.map_version, self.revocation_version)
            .ok_or("the node has no cluster map")?)
    }
}

/// Delivers an update sooner than a heartbeat would. The response follows its adoption, and is `true` if the
/// receiver refuses the update as foreign.
#[derive(Serialize, Deserialize)]
pub(crate) struct OfferState(StateUpdate);

impl Rpc for OfferState {
    const PATH: &'static str = "/offer-state";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Service = MembershipDriver;
    type Response = bool;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<bool> {
        let membership = &driver.context.membership;
        let is_foreign = membership.view.load().state.is_foreign_update(&self.0);
        match is_foreign {
            true => membership.record_foreign_peer(caller),
            false => driver.adopt_update(self.0).await,
        }
        Ok(is_foreign)
    }
}

impl Membership {
    /// Returns whether `request` writes a map whose proposer has missed a restart or recovery of the system group.
    /// Such a map can be committed, because those leave the register unchanged, but no node may adopt it.
    pub fn writes_bypassed_map(&self, request: &SwapRegister) -> bool {
        let is_map = request.repository == RepositoryId::SYSTEM && request.name.as_str() == MAP_REGISTER;
        let new =
            request.new.as_ref().filter(|_| is_map).and_then(|bytes| decode_value::<ClusterMap>(bytes).ok());
        new.zip(self.get_map()).is_some_and(|(new, own)| new.bypass_version < own.bypass_version)
    }
}

impl MembershipDriver {
    pub(crate) async fn adopt_update(self: &Arc<Self>, update: StateUpdate) {
        if self.context.membership.view.load().state.needs_update(&update) {
            if let Err(error) = self.raise_format(update.get_versions().prepared).await {
                return tracing::error!(%error, "cannot raise the disk format for a new cluster map");
            }
            let (node_id, random_id) = (self.context.node_id, self.context.environment.generate_random());
            self.update_state(move |state| state.handle_update(node_id, update, random_id)).await;
        }
    }

    pub(crate) async fn fetch_state(self: &Arc<Self>, peer: NodeId) -> RpcResult<()> {
        let view = self.context.membership.view.load_full();
        let (map_version, revocation_version) =
            (view.state.get_map_version(), view.state.revocations.version);
        let update = self.call_node(peer, FetchState { map_version, revocation_version }).await?;
        self.adopt_update(update).await;
        Ok(())
    }

    pub(crate) async fn run_state_fetches(self: Arc<Self>) {
        let mut newer_peer = self.context.membership.newer_peer.subscribe();
        loop {
            let peer = *newer_peer.borrow_and_update();
            if let Some(peer) = peer
                && let Err(error) = self.fetch_state(peer).await
            {
                tracing::debug!(%peer, %error, "cannot fetch the cluster map");
            }
            newer_peer.changed().await.ok();
        }
    }

    /// Offers the state to the members that answer but do not list this node. Such a node has no map or an old one,
    /// and the `peers` of its configuration may all have been replaced.
    pub(crate) async fn run_state_offers(self: Arc<Self>) {
        loop {
            tokio::time::sleep(OFFER_INTERVAL).await;
            let view = self.context.membership.view.load_full();
            let has_system_seat = view.find_since_epoch(SYSTEM_GROUP, self.context.node_id).is_some();
            // After the loss of the system group, any node may have the only map.
            let is_responsible =
                has_system_seat || self.context.list_responsive_replicas(SYSTEM_GROUP).is_empty();
            let Some(map) = view.state.map.as_ref().filter(|_| is_responsible) else { continue };
            let offer_state = async |node| {
                if self.context.transport.probe_peer(node, OFFER_INTERVAL / 2).await
                    && !self.context.is_node_responsive(node)
                    && let Some(update) = view.state.build_update(0, 0)
                    && self.call_node(node, OfferState(update)).await.is_ok_and(|is_foreign| is_foreign)
                {
                    self.context.membership.record_foreign_peer(node);
                }
            };
            let nodes = map.nodes.iter().map(|node| node.id);
            join_all(nodes.filter(|node| !self.context.is_node_responsive(*node)).map(offer_state)).await;
        }
    }

    /// Adopts the values that the local system replica has committed, because their proposer may have failed
    /// before it told anyone.
    pub(crate) async fn run_register_polls(self: Arc<Self>) {
        let mut adopted_digest = None;
        loop {
            tokio::time::sleep(REGISTER_POLL_INTERVAL).await;
            let poll = async {
                let digest = self.context.storage.get_digest(&RepositoryId::SYSTEM)?;
                if digest != adopted_digest {
                    let (map, revocations) = (
                        self.read_local_register(MAP_REGISTER)?,
                        self.read_local_register(REVOCATION_REGISTER)?,
                    );
                    self.adopt_update(StateUpdate {
                        cluster_id: self.context.require_map()?.cluster_id,
                        map,
                        revocations,
                        ..StateUpdate::default()
                    })
                    .await;
                }
                Ok::<_, Error>(digest)
            };
            match poll.await {
                Ok(digest) => adopted_digest = digest,
                Err(error) => tracing::warn!(%error, "cannot read the system registers"),
            }
        }
    }

    fn read_local_register<T: DeserializeOwned>(&self, name: &str) -> std::io::Result<Option<T>> {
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
        join_all(nodes.map(|node| self.call_node(node, OfferState(update.clone())))).await;
        Ok(())
    }
}
