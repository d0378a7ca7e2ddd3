//! Stores the membership state in the log, and changes it: first durably, then visibly.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use refquorum_config::NodeConfig;
use refquorum_storage::Storage;
use refquorum_types::{GroupId, NodeId};
use serde::Serialize;
use tokio::sync::{oneshot, watch};

use super::marks::Marks;
use super::peers::Peers;
use super::view::{Identity, State, View};
use super::{Membership, MembershipDriver};
use crate::StartError;
use crate::context::read_metadata;
use crate::encoding::{decode_value, encode_value};

const IDENTITY_KEY: &[u8] = b"storage_identity";
const MAP_KEY: &[u8] = b"cluster_map";
const REVOCATIONS_KEY: &[u8] = b"revocations";
const OCCUPANCY_KEY_PREFIX: &[u8] = b"occupancy/";

/// A change of the state, and the channel that reports its completion.
pub(super) type QueuedEdit = (Box<dyn FnOnce(&mut State) + Send>, oneshot::Sender<()>);

pub(super) fn put_value(storage: &Storage, key: &[u8], value: Option<&impl Serialize>) {
    storage.put_metadata(key, value.map(encode_value).as_deref());
}

impl State {
    pub(super) fn load_stored(storage: &Storage) -> io::Result<Self> {
        let decode_occupancy = |(key, value): (Vec<u8>, Vec<u8>)| {
            Ok((decode_value(&key[OCCUPANCY_KEY_PREFIX.len()..])?, decode_value(&value)?))
        };
        let occupancies = storage.scan_metadata(OCCUPANCY_KEY_PREFIX)?.into_iter().map(decode_occupancy);
        Ok(Self {
            identity: read_metadata(storage, IDENTITY_KEY)?.unwrap_or_else(Identity::generate_random),
            is_verified: false,
            map: read_metadata(storage, MAP_KEY)?,
            revocations: read_metadata(storage, REVOCATIONS_KEY)?.unwrap_or_default(),
            occupancies: occupancies.collect::<io::Result<_>>()?,
        })
    }

    /// Appends the differences from `old`. No prefix of the records lets the node vote wrongly.
    pub(super) fn append_changes(&self, old: &Self, storage: &Storage) {
        let build_key = |group: &GroupId| [OCCUPANCY_KEY_PREFIX, &encode_value(group)].concat();
        if self.revocations.version != old.revocations.version {
            put_value(storage, REVOCATIONS_KEY, Some(&self.revocations));
        }
        // A new identity precedes the map, because the old one under the new map would pass as a member.
        if self.identity != old.identity && !self.identity.is_registered {
            put_value(storage, IDENTITY_KEY, Some(&self.identity));
        }
        if self.get_map_version() != old.get_map_version() {
            put_value(storage, MAP_KEY, self.map.as_ref());
        }
        let added_groups = self.occupancies.keys().filter(|group| !old.occupancies.contains_key(group));
        for group in old.occupancies.keys().chain(added_groups) {
            if self.occupancies.get(group) != old.occupancies.get(group) {
                put_value(storage, &build_key(group), self.occupancies.get(group));
            }
        }
        if self.identity != old.identity && self.identity.is_registered {
            put_value(storage, IDENTITY_KEY, Some(&self.identity));
        }
    }
}

impl Membership {
    /// Compares the storage with the mark file, and begins a run. Nothing else may have been appended yet.
    pub async fn begin_run(
        config: &NodeConfig,
        storage: &Storage,
        node_id: NodeId,
    ) -> Result<Self, StartError> {
        let stored_state = State::load_stored(storage)?;
        let mut state = stored_state.clone();
        let (marks, file_mark) = Marks::begin_run(&config.mark_file, storage)?;
        let is_rolled_back = file_mark.is_some_and(|mark| {
            mark.storage_id != state.identity.storage_id || !marks.is_in_history(&mark, storage)
        });
        if !state.identity.is_registered {
            tracing::warn!("the data directory is new or was not yet registered; joining through the peers");
            state.replace_identity();
        } else if is_rolled_back {
            let mark_file = config.mark_file.display();
            tracing::error!(%mark_file, "the data directory is older than its mark; rebuilding from the peers");
            state.replace_identity();
        }
        state.append_changes(&stored_state, storage);
        let position = storage.get_last_position();
        storage.wait_until_indexed(position).await;
        marks.advance_position(position);
        marks.set_identity(state.identity);
        Ok(Self {
            node_id,
            view: ArcSwap::from_pointee(View::new(node_id, 0, state)),
            update_lock: tokio::sync::Mutex::new(()),
            queued_edits: Default::default(),
            view_changes: watch::Sender::new(()),
            newer_peer: watch::Sender::new(None),
            marks,
            peers: Peers::load_stored(storage)?,
            indexed_map_version: 0.into(),
            has_new_address: std::sync::OnceLock::new(),
        })
    }

    fn publish_state(&self, state: State) {
        self.view.store(Arc::new(View::new(self.node_id, self.get_revision() + 1, state)));
        self.view_changes.send_replace(());
    }
}

impl MembershipDriver {
    /// Applies `edit`, and returns once the result and all earlier records are durable and in effect.
    /// The change completes even if the future is dropped. Concurrent changes share one sync.
    pub(super) async fn update_state(self: &Arc<Self>, edit: impl FnOnce(&mut State) + Send + 'static) {
        let (sender, receiver) = oneshot::channel();
        self.context.membership.queued_edits.lock().push((Box::new(edit), sender));
        self.context.spawn_task(self.clone().apply_queued_edits());
        // The task is cancelled only when the runtime shuts down, which also ends the caller.
        if receiver.await.is_err() {
            std::future::pending().await
        }
    }

    async fn apply_queued_edits(self: Arc<Self>) {
        let (membership, storage) = (&self.context.membership, &self.context.storage);
        let _guard = membership.update_lock.lock().await;
        let (edits, senders): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *membership.queued_edits.lock()).into_iter().unzip();
        if edits.is_empty() {
            return;
        }
        let old = membership.view.load_full();
        let mut state = old.state.clone();
        edits.into_iter().for_each(|edit| edit(&mut state));
        if state.identity.storage_id != old.state.identity.storage_id {
            membership.publish_state(State { is_verified: false, ..old.state.clone() });
        }
        state.append_changes(&old.state, storage);
        let position = storage.get_last_position();
        storage.wait_until_durable(position).await;
        membership.marks.advance_position(position);
        if state.identity != old.state.identity {
            let (context, identity) = (self.context.clone(), state.identity);
            self.context.run_blocking(move || context.membership.marks.set_identity(identity)).await;
        }
        membership.publish_state(state);
        self.update_peer_list();
        self.context.transport.request_heartbeats();
        self.refresh_replicas(&old);
        senders.into_iter().for_each(|sender| _ = sender.send(()));
    }

    /// Lets the replicas whose seats have changed restart their requests, without waiting for a timeout.
    fn refresh_replicas(self: &Arc<Self>, old: &View) {
        let new = self.context.membership.view.load_full();
        let is_changed = |group| old.get_voting_group(group) != new.get_voting_group(group);
        if !old.voting_groups.iterate_groups().any(is_changed) {
            return;
        }
        for handle in self.replicas.table.list_replicas(|repository| is_changed(repository.group)) {
            self.replicas.drive_replica(&handle, |replica| {
                replica.handle_timeout();
                replica.get_host_mut().notify_all_watchers();
            });
        }
    }
}
