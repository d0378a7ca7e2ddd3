//! Decides from two rounds of grants whether a node redeems its ticket, discards it, or asks again.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};

use super::{Grant, ShutdownTicket};
use crate::{PeerObserver, SYSTEM_GROUP, View};

/// Half of the most peers that a ticket lists for a group, so this many have a peer in common with every majority.
const MIN_GRANT_COUNT: usize = SEAT_COUNT / 2;

/// The responses of one round. `None` is a refusal, and a peer that did not respond is absent.
pub type GrantResponses = BTreeMap<NodeId, Option<Grant>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RedemptionStep {
    Redeem,
    Discard,
    /// The ticket may still be granted, but a group that a merge would restore has no majority until then.
    /// At most one occupant is absent, with which every group could merge.
    DiscardAfterShortTimeout,
    /// The same, but several occupants are absent. Those that boot need this node's grant if another stays absent.
    DiscardAfterLongTimeout,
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
        let has_refused = |peer: &NodeId| matches!(rounds[1].get(peer), Some(None));
        // A peer that has granted or refused this request refuses every later one, unless it is rolled back. Each
        // quorum has a majority of such peers, and its grantors include one verified or two other occupants of them.
        let has_quorum = |group, peers: &[NodeId]| {
            let verified_count =
                peers.iter().filter_map(find_grant).filter(|grant| grant.is_verified).count();
            let occupants = peers.iter().filter(|peer| self.find_since_epoch(group, **peer).is_some());
            2 * verified_count > peers.len()
                || (verified_count >= MIN_GRANT_COUNT && peers.iter().any(has_refused))
                || (self.find_since_epoch(group, self.node_id).is_some()
                    && occupants.filter_map(find_grant).count() >= peers.len().min(QUORUM_SIZE))
        };
        let may_have_majority =
            |_, peers: &[NodeId]| 2 * peers.iter().filter(|peer| !has_refused(peer)).count() > peers.len();
        if ticket.test_most_groups(has_quorum) {
            RedemptionStep::Redeem
        } else if !ticket.test_most_groups(may_have_majority) {
            RedemptionStep::Discard
        } else {
            self.select_merge_step(observer)
        }
    }

    /// Compares the wait for further grants with what the node could merge under a new storage id.
    fn select_merge_step(&self, observer: &impl PeerObserver) -> RedemptionStep {
        let Some(map) = &self.state.map else { return RedemptionStep::Retry };
        let lost_nodes = &map.lost_nodes | &self.state.list_declared_nodes();
        let has_majority = |group: GroupId| {
            let seats = map.groups[group.0 as usize].seats.iter();
            seats.filter(|seat| self.is_voter(observer, group, seat.node)).count() >= QUORUM_SIZE
        };
        let has_all_members = |group| {
            map.list_members(group).difference(&lost_nodes).all(|node| self.is_reachable(observer, *node))
        };
        let can_merge = |group| has_majority(group) || has_all_members(group);
        // A restart of the system group also needs the members without a seat.
        let system_group = map.list_members(SYSTEM_GROUP).contains(&self.node_id).then_some(SYSTEM_GROUP);
        let list_groups = || self.joining_groups.iterate_groups().chain(system_group);
        if !can_merge(SYSTEM_GROUP) {
            RedemptionStep::Retry
        } else if list_groups().all(can_merge) {
            RedemptionStep::Discard
        } else if list_groups().any(|group| !has_majority(group) && has_all_members(group)) {
            let seats = map.groups.iter().flat_map(|group| &group.seats);
            let occupants: BTreeSet<_> = seats.map(|seat| seat.node).collect();
            match occupants
                .difference(&lost_nodes)
                .filter(|node| !self.is_reachable(observer, **node))
                .count()
            {
                0 | 1 => RedemptionStep::DiscardAfterShortTimeout,
                _ => RedemptionStep::DiscardAfterLongTimeout,
            }
        } else {
            RedemptionStep::Retry
        }
    }

    /// Returns whether a reachable peer may still need a grant under this node's current continuity id.
    pub fn has_redeeming_peer(&self, observer: &impl PeerObserver) -> bool {
        let mut nodes = self.state.map.iter().flat_map(|map| &map.nodes);
        nodes.any(|node| {
            node.id != self.node_id && observer.test_peer(node.id, |report| report.has_pending_ticket)
        })
    }
}
