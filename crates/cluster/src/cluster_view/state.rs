//! Stores the membership state in the log, and publishes it.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use refquorum_config::NodeConfig;
use refquorum_membership::{Continuity, Founding, State, View};
use refquorum_storage::Storage;
use refquorum_types::{GroupId, NodeId};
use serde::Serialize;
use tokio::sync::watch;

use super::Membership;
use super::marks::Marks;
use super::peers::Peers;
use super::revocation::RevocationStore;
use super::ticket_file::TicketFile;
use crate::StartError;
use crate::context::read_metadata;
use crate::encoding::{decode_value, encode_value};
use crate::environment::Environment;

const IDENTITY_KEY: &[u8] = b"storage_identity";
const FOUNDING_KEY: &[u8] = b"founding";
const MAP_KEY: &[u8] = b"cluster_map";
const REVOCATIONS_KEY: &[u8] = b"revocations";
const RESTART_KEY: &[u8] = b"restart";
/// The key `declarations` of format 3 is ignored, because their nodes may have returned.
const DECLARATIONS_KEY: &[u8] = b"pending_declarations";
const GENERATIONS_KEY: &[u8] = b"reported_generations";
const TICKETS_KEY: &[u8] = b"shutdown_tickets";
const OCCUPANCY_KEY_PREFIX: &[u8] = b"occupancy/";

/// Changes the state, and returns the callback that reports the result.
pub(crate) type QueuedEdit = Box<dyn FnOnce(&mut State) -> Box<dyn FnOnce() + Send> + Send>;

pub(crate) fn put_value(storage: &Storage, key: &[u8], value: Option<&impl Serialize>) {
    storage.put_metadata(key, value.map(encode_value).as_deref());
}

pub(crate) fn load_state(storage: &Storage) -> io::Result<State> {
    let decode_occupancy = |(key, value): (Vec<u8>, Vec<u8>)| {
        Ok((decode_value(&key[OCCUPANCY_KEY_PREFIX.len()..])?, decode_value(&value)?))
    };
    let occupancies = storage.scan_metadata(OCCUPANCY_KEY_PREFIX)?.into_iter().map(decode_occupancy);
    Ok(State {
        identity: read_metadata(storage, IDENTITY_KEY)?.unwrap_or_default(),
        founding: read_metadata(storage, FOUNDING_KEY)?.unwrap_or_default(),
        map: read_metadata(storage, MAP_KEY)?,
        revocations: read_metadata(storage, REVOCATIONS_KEY)?.unwrap_or_default(),
        occupancies: occupancies.collect::<io::Result<_>>()?,
        restart: read_metadata(storage, RESTART_KEY)?.unwrap_or_default(),
        declarations: read_metadata(storage, DECLARATIONS_KEY)?.unwrap_or_default(),
        reported_generations: read_metadata(storage, GENERATIONS_KEY)?.unwrap_or_default(),
        tickets: read_metadata(storage, TICKETS_KEY)?.unwrap_or_default(),
    })
}

/// Appends the differences of `new` from `old`. No prefix of the records lets the node vote wrongly.
pub(crate) fn append_changes(storage: &Storage, old: &State, new: &State) {
    let build_key = |group: &GroupId| [OCCUPANCY_KEY_PREFIX, &encode_value(group)].concat();
    if !Arc::ptr_eq(&new.revocations, &old.revocations) {
        put_value(storage, REVOCATIONS_KEY, Some(&new.revocations));
    }
    if old.identity.is_registered && old.founding != Founding::Joined {
        put_value(storage, FOUNDING_KEY, Some(&Founding::Joined));
    }
    // A new identity precedes the map, because the old one under the new map would pass as a member.
    if new.identity != old.identity && !new.identity.is_registered {
        put_value(storage, IDENTITY_KEY, Some(&new.identity));
    }
    // The occupancies precede the map, because only its adoption derives them.
    let added_groups = new.occupancies.keys().filter(|group| !old.occupancies.contains_key(group));
    for group in old.occupancies.keys().chain(added_groups) {
        if new.occupancies.get(group) != old.occupancies.get(group) {
            put_value(storage, &build_key(group), new.occupancies.get(group));
        }
    }
    if new.map.as_ref().map(Arc::as_ptr) != old.map.as_ref().map(Arc::as_ptr) {
        put_value(storage, MAP_KEY, new.map.as_ref());
    }
    if new.restart != old.restart {
        put_value(storage, RESTART_KEY, Some(&new.restart));
    }
    if new.declarations != old.declarations {
        put_value(storage, DECLARATIONS_KEY, Some(&new.declarations));
    }
    if new.reported_generations != old.reported_generations {
        put_value(storage, GENERATIONS_KEY, Some(&new.reported_generations));
    }
    if new.founding != old.founding {
        put_value(storage, FOUNDING_KEY, Some(&new.founding));
    }
    if new.identity != old.identity && new.identity.is_registered {
        put_value(storage, IDENTITY_KEY, Some(&new.identity));
    }
    // This follows the identity, because a witness would verify the old one without its discarded ticket.
    if new.tickets != old.tickets {
        put_value(storage, TICKETS_KEY, Some(&new.tickets));
    }
}

impl Membership {
    /// Compares the storage with the witness and the mark file, and begins a run. Nothing else may have been
    /// appended yet.
    pub async fn begin_run(
        config: &NodeConfig,
        environment: &dyn Environment,
        storage: &Storage,
        node_id: NodeId,
    ) -> Result<Self, StartError> {
        let stored_state = load_state(storage)?;
        // An earlier release stores a map without knowing its versions.
        storage.raise_format(stored_state.get_versions().prepared)?;
        let mut state = stored_state.clone();
        let (marks, continuity) = Marks::begin_run(config, storage, state.identity.storage_id, environment)?;
        if let Some(file) = TicketFile::read_file(&config.data_directory)
            && marks.is_in_history(&file.mark, storage)
        {
            state.import_ticket(file.ticket);
        }
        state.handle_start(node_id, continuity, environment.generate_random());
        match continuity {
            _ if state.map.is_none() => tracing::info!("the data directory is new; waiting for the peers"),
            _ if state.has_pending_ticket() => tracing::info!("redeeming the shutdown ticket before voting"),
            Continuity::Verified => {}
            Continuity::Unverified => {
                let witness_file = config.witness_file.display();
                tracing::warn!(%witness_file, "no witness, as after a reboot; merging from the peers before voting");
            }
            Continuity::RolledBack => {
                let mark_file = config.mark_file.display();
                tracing::error!(%mark_file, "the data directory is older than its mark; rebuilding from the peers");
            }
        }
        append_changes(storage, &stored_state, &state);
        let position = storage.get_last_position();
        storage.wait_until_indexed(position).await;
        marks.set_identity(state.identity, position);
        Ok(Self {
            node_id,
            view: Arc::new(ArcSwap::from_pointee(View::new(node_id, 0, state, false))),
            update_lock: tokio::sync::Mutex::new(()),
            requested_removals: Default::default(),
            queued_edits: Default::default(),
            suspended_storage_id: Default::default(),
            view_changes: watch::Sender::new(()),
            newer_peer: watch::Sender::new(None),
            marks,
            peers: Peers::load_stored(storage)?,
            peer_versions: Arc::default(),
            indexed_map_version: 0.into(),
            has_new_address: std::sync::OnceLock::new(),
            awaited_nodes: Default::default(),
            revocations: RevocationStore::load_stored(storage)?,
        })
    }

    pub(crate) fn publish_state(&self, state: State, suspended_storage_id: &Option<u64>) {
        let is_suspended = *suspended_storage_id == Some(state.identity.storage_id);
        self.view.store(Arc::new(View::new(self.node_id, self.get_revision() + 1, state, is_suspended)));
        self.view_changes.send_replace(());
    }

    /// Ends all voting under `storage_id` at once.
    pub(crate) fn suspend_voting(&self, storage_id: u64) {
        let mut suspended_storage_id = self.suspended_storage_id.lock();
        let state = &self.view.load().state;
        if state.identity.storage_id == storage_id
            && suspended_storage_id.replace(storage_id) != Some(storage_id)
        {
            self.publish_state(state.clone(), &suspended_storage_id);
        }
    }
}
