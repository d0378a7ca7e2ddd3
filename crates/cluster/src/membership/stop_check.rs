//! Tells an operator whether the cluster keeps serving without some nodes.

use std::collections::BTreeSet;

use refquorum_types::QUORUM_SIZE;

use super::MembershipDriver;
use super::administration::find_node;
use crate::Result;

#[derive(Default)]
pub struct StopCheck {
    /// The groups that would have no majority.
    pub groups: Vec<u32>,
    /// Their other occupants that are unreachable, or do not vote for every repository under this node's map.
    pub nonvoting_nodes: BTreeSet<String>,
}

impl MembershipDriver {
    /// Decides by the latest heartbeats, and reserves nothing. This needs no majority.
    pub fn check_stop<'a>(&self, names: impl Iterator<Item = &'a str>) -> Result<StopCheck> {
        let (context, map) = (&*self.context, self.context.require_map()?);
        let stopped_nodes = names.map(|name| find_node(&map, name)).collect::<Result<BTreeSet<_>>>()?;
        let (view, mut check) = (context.membership.get_view(), StopCheck::default());
        for (id, group) in map.iterate_groups() {
            let others =
                group.seats.iter().map(|seat| seat.node).filter(|node| !stopped_nodes.contains(node));
            let (voters, nonvoters): (Vec<_>, Vec<_>) =
                others.partition(|node| view.has_complete_copy(context, id, *node));
            if voters.len() < QUORUM_SIZE {
                check.groups.push(id.0);
                check.nonvoting_nodes.extend(nonvoters.into_iter().map(|node| map.get_node_name(node)));
            }
        }
        Ok(check)
    }
}
