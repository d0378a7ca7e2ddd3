//! Shutdown tickets, which let a node vote after an orderly reboot without a merge. See `docs/membership.md`.
//!
//! A data directory with a ticket has every vote that its node cast before the ticket's first redemption. The peers
//! prevent a second one, so a restored image of that directory does not vote.

#[cfg(test)]
mod boot_order_tests;
mod redemption;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};

pub use self::redemption::{GrantResponses, RedemptionStep};
use crate::{State, View};

/// A ticket omits a peer whose last report precedes the last contact with a majority by more than this.
const MAX_CONTACT_AGE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShutdownTicket {
    /// The continuity id of the node at its shutdown. It never votes under that id again.
    id: u64,
    continuity_ids: BTreeMap<NodeId, u64>,
    /// Two to four other occupants of each group.
    group_peers: BTreeMap<GroupId, Vec<NodeId>>,
}

/// It is stored as one record, and ends with the storage id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketState {
    /// While it is present, the node does not vote, whatever its witness proves.
    pub pending_ticket: Option<Arc<ShutdownTicket>>,
    /// Random for each redemption, and 0 before the first.
    redemption_id: u64,
    /// The nonce to which this node has granted each ticket id under its current continuity id.
    granted_nonces: BTreeMap<u64, u64>,
}

/// The latest report of a peer.
#[derive(Clone, Copy, Debug)]
pub struct PeerContact {
    pub continuity_id: u64,
    pub age: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GrantRequest {
    ticket_id: u64,
    /// Identifies the caller's process, which must never store it.
    nonce: u64,
    /// That of the receiver, according to the ticket.
    continuity_id: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// Identifies the grantor's process.
    nonce: u64,
    /// Without a pending ticket, the grantor has lost no grant of its continuity id.
    is_verified: bool,
    pub map_version: u64,
}

impl ShutdownTicket {
    pub fn build_requests(&self, nonce: u64) -> impl Iterator<Item = (NodeId, GrantRequest)> {
        let peers = self.continuity_ids.iter();
        peers.map(move |(&peer, &continuity_id)| {
            (peer, GrantRequest { ticket_id: self.id, nonce, continuity_id })
        })
    }
}

impl State {
    /// Returns an id that changes before the node votes after any start without a witness.
    pub(crate) fn get_continuity_id(&self) -> u64 {
        self.identity.storage_id ^ self.tickets.redemption_id
    }

    pub fn has_pending_ticket(&self) -> bool {
        self.tickets.pending_ticket.is_some()
    }

    /// Precedes [`Self::handle_start`]. The log must contain everything that it contained when `ticket` was written.
    pub fn import_ticket(&mut self, ticket: ShutdownTicket) {
        if ticket.id == self.get_continuity_id() {
            self.tickets.pending_ticket = Some(Arc::new(ticket));
        }
    }

    /// A crash may have lost the record that follows a new storage id.
    pub(crate) fn remove_outdated_ticket(&mut self) {
        let continuity_id = self.get_continuity_id();
        self.tickets.pending_ticket.take_if(|ticket| ticket.id != continuity_id);
    }

    /// Returns `None` for a refusal, which is final. `own_nonce` identifies this process.
    pub fn grant_ticket(&mut self, request: GrantRequest, own_nonce: u64) -> Option<Grant> {
        let is_granted = request.continuity_id == self.get_continuity_id()
            && *self.tickets.granted_nonces.entry(request.ticket_id).or_insert(request.nonce)
                == request.nonce;
        is_granted.then(|| Grant {
            nonce: own_nonce,
            is_verified: !self.has_pending_ticket(),
            map_version: self.get_map_version(),
        })
    }

    /// Executes [`RedemptionStep::Redeem`]. It has no effect if the node has taken a new storage id meanwhile.
    pub fn redeem_ticket(&mut self, random_id: u64) {
        if self.has_pending_ticket() {
            self.tickets = TicketState { redemption_id: random_id, ..TicketState::default() };
        }
    }

    /// Continues as after an unverified start.
    pub fn discard_ticket(&mut self, random_id: u64) {
        if self.has_pending_ticket() {
            self.replace_identity(random_id);
        }
    }
}

impl View {
    /// Returns `None` unless the node votes. The host closes the log and deletes the witness before it stores the result.
    pub fn create_ticket(&self, contacts: &BTreeMap<NodeId, PeerContact>) -> Option<ShutdownTicket> {
        let select_peers = |group| {
            let nodes = self.get_group(group)?.seats.map(|seat| seat.node).into_iter();
            let peers = nodes.filter(|node| *node != self.node_id);
            let mut ages: Vec<_> = peers.filter_map(|peer| Some((contacts.get(&peer)?.age, peer))).collect();
            ages.sort_unstable();
            // This node and its two latest contacts are the last majority.
            let max_age = ages.get(QUORUM_SIZE - 2)?.0 + MAX_CONTACT_AGE;
            Some((group, ages.iter().filter(|(age, _)| *age <= max_age).map(|(_, peer)| *peer).collect()))
        };
        let group_peers: BTreeMap<_, Vec<_>> =
            self.voting_groups.iterate_groups().filter_map(select_peers).collect();
        let continuity_ids =
            group_peers.values().flatten().map(|peer| (*peer, contacts[peer].continuity_id)).collect();
        let id = self.state.get_continuity_id();
        (!group_peers.is_empty()).then_some(ShutdownTicket { id, continuity_ids, group_peers })
    }
}
