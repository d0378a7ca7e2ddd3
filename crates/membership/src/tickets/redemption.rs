//! Decides from two rounds of grants whether a node redeems its ticket, discards it, or asks again.

use std::collections::BTreeMap;

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};

use super::{Grant, ShutdownTicket};
use crate::{PeerObserver, SYSTEM_GROUP, View};

/// The responses of one round. `None` is a refusal, and a peer that did not respond is absent.
pub type GrantResponses = BTreeMap<NodeId, Option<Grant>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RedemptionStep {
    Redeem,
    Discard,
    Retry,
}

impl ShutdownTicket {
    /// Two redemptions that each satisfy most groups have a group in common, whose peers refuse the second.
    fn test_most_groups(&self, predicate: impl Fn(GroupId, &[NodeId]) -> bool) -> bool {
        let group_count = self.group_peers.iter().filter(|(group, peers)| predicate(**group, peers)).count();
        2 * group_count > self.group_peers.len()
    }
}

impl View {
    /// Both `rounds` have the nonce of this process, and the second began after the first had ended.
    pub fn select_redemption_step(
        &self,
        observer: &impl PeerObserver,
        rounds: &[GrantResponses; 2],
    ) -> RedemptionStep {
        let Some(ticket) = &self.state.tickets.pending_ticket else { return RedemptionStep::Retry };
        // These grantors all ran between the rounds, when at most one of a group was rolled back besides this node.
        let find_grant = |peer: &NodeId| {
            let (first, second) = ((*rounds[0].get(peer)?)?, (*rounds[1].get(peer)?)?);
            (first.nonce == second.nonce && second.map_version <= self.state.get_map_version())
                .then_some(second)
        };
        // An earlier quorum shares one verified grantor with this one, or two occupants.
        let has_quorum = |group, peers: &[NodeId]| {
            let verified_count =
                peers.iter().filter_map(find_grant).filter(|grant| grant.is_verified).count();
            let occupants = peers.iter().filter(|peer| self.find_since_epoch(group, **peer).is_some());
            2 * verified_count > peers.len()
                || (self.find_since_epoch(group, self.node_id).is_some()
                    && occupants.filter_map(find_grant).count() >= peers.len().min(QUORUM_SIZE))
        };
        let can_reach_quorum = |_, peers: &[NodeId]| {
            2 * peers.iter().filter(|peer| !matches!(rounds[1].get(peer), Some(None))).count() > peers.len()
        };
        if ticket.test_most_groups(has_quorum) {
            RedemptionStep::Redeem
        } else if !ticket.test_most_groups(can_reach_quorum) || self.can_merge_all_seats(observer) {
            RedemptionStep::Discard
        } else {
            RedemptionStep::Retry
        }
    }

    /// Returns whether the node could register a new storage id, and merge each of its seats.
    fn can_merge_all_seats(&self, observer: &impl PeerObserver) -> bool {
        let Some(map) = &self.state.map else { return false };
        let lost_nodes = &map.lost_nodes | &self.state.list_declared_nodes();
        self.joining_groups.iterate_groups().chain([SYSTEM_GROUP]).all(|group| {
            let seats = map.groups[group.0 as usize].seats.iter();
            seats.filter(|seat| self.is_voter(observer, group, seat.node)).count() >= QUORUM_SIZE
                || map.has_required_members(group, |node| self.is_reachable(observer, node), |_| true)
                || map
                    .list_members(group)
                    .difference(&lost_nodes)
                    .all(|node| self.is_reachable(observer, *node))
        })
    }

    /// Returns whether a reachable peer may still need a grant under this node's current continuity id.
    pub fn has_redeeming_peer(&self, observer: &impl PeerObserver) -> bool {
        let mut nodes = self.state.map.iter().flat_map(|map| &map.nodes);
        nodes.any(|node| {
            node.id != self.node_id && observer.test_peer(node.id, |report| report.has_pending_ticket)
        })
    }
}
