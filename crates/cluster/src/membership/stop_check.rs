//! Tells an operator whether the cluster keeps serving without some nodes.

use std::collections::BTreeSet;

use refquorum_types::{NodeId, QUORUM_SIZE};

use super::MembershipDriver;
use super::administration::find_node;
use crate::Result;

#[derive(Default)]
pub struct StopCheck {
    /// The groups that would have no majority.
    pub groups: Vec<u32>,
    /// Their other occupants that are unhealthy, or do not vote for every repository under this node's map.
    pub nonvoting_nodes: BTreeSet<String>,
    /// Describes each of `nonvoting_nodes`, and each failed link between the remaining voters of `groups`.
    pub causes: BTreeSet<String>,
}

impl MembershipDriver {
    /// Decides by the latest heartbeats, and reserves nothing. This needs no majority.
    pub fn check_stop<'a>(&self, names: impl Iterator<Item = &'a str>) -> Result<StopCheck> {
        let (context, map) = (&*self.context, self.context.require_listing_map()?);
        let stopped_nodes = names.map(|name| find_node(&map, name)).collect::<Result<BTreeSet<_>>>()?;
        let (view, mut check) = (context.membership.get_view(), StopCheck::default());
        let are_connected =
            |left: NodeId, right: NodeId| context.has_link(left, right) && context.has_link(right, left);
        for (id, group) in map.iterate_groups() {
            let (mut voters, mut nonvoters) = (Vec::new(), Vec::new());
            for node in group.seats.iter().map(|seat| seat.node).filter(|node| !stopped_nodes.contains(node))
            {
                match context.find_health_problem(node) {
                    Some(problem) => nonvoters.push((node, problem.to_string())),
                    None if view.has_complete_copy(context, id, node) => voters.push(node),
                    None => nonvoters.push((node, "does not vote for every repository".into())),
                }
            }
            // The other nodes proxy their requests to a voter that reaches a majority.
            let reaches_majority = |voter: &NodeId| {
                let nodes = voters.iter().filter(|other| *other == voter || are_connected(*voter, **other));
                nodes.count() >= QUORUM_SIZE
            };
            if voters.iter().any(reaches_majority) {
                continue;
            }
            check.groups.push(id.0);
            for (node, problem) in nonvoters {
                check.causes.insert(format!("{} {problem}", map.get_node_name(node)));
                check.nonvoting_nodes.insert(map.get_node_name(node));
            }
            for &source in &voters {
                for &target in voters.iter().filter(|target| !context.has_link(source, **target)) {
                    let [source, target] = [source, target].map(|node| map.get_node_name(node));
                    check.causes.insert(format!("{source} does not reach {target}"));
                }
            }
        }
        Ok(check)
    }
}
