//! Moves seats toward their intended nodes, and marks nodes dead that stay unreachable.
//!
//! There is no leader. The first responsive voter of the system group acts, and if two nodes act at once,
//! the compare-and-swap of the map lets one succeed.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use refquorum_membership::{SYSTEM_GROUP, View};
use refquorum_placement::{
    ClusterMap, ClusterObserver, MoveConstraints, MoveLimits, Node, PlacementError, ReplacementPolicy,
};
use refquorum_types::{ClusterVersion, GroupId, NodeId};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::Credential;
use crate::job::{Job, JobResult, JobSpec, NextStep};

const PLANNING_INTERVAL: Duration = Duration::from_millis(500);
/// Every reboot depends on the system group, so its seats do not wait for `replacement_timeout`.
const SYSTEM_SEAT_TIMEOUT: Duration = Duration::from_mins(1);
pub(super) const REBALANCER_JOB: JobSpec = JobSpec::new("rebalancer")
    .with_start_delay(PLANNING_INTERVAL)
    .with_retry(PLANNING_INTERVAL, "cannot commit a rebalancing step");

impl MembershipDriver {
    pub(super) async fn rebalance_seats(
        self: &Arc<Self>,
        job: &mut Job<HashMap<NodeId, Instant>>,
    ) -> JobResult {
        let view = self.context.membership.view.load_full();
        let Some(map) = view.state.map.clone() else { return Ok(NextStep::After(PLANNING_INTERVAL)) };
        job.state = self.track_failures(&map, &job.state);
        let unresponsive_since = &job.state;
        let mut occupants = map.groups[SYSTEM_GROUP.0 as usize].seats.iter().map(|seat| seat.node);
        if occupants.find(|node| view.is_confirmed_voter(&*self.context, SYSTEM_GROUP, *node))
            != Some(self.context.node_id)
        {
            return Ok(NextStep::After(PLANNING_INTERVAL));
        }
        let constraints = self.collect_constraints(&map, unresponsive_since).await;
        let (driver, old_map, since) = (self.clone(), map.clone(), unresponsive_since.clone());
        let Some(next) = self
            .context
            .run_blocking(move || driver.plan_next_map(&view, &old_map, &since, &constraints))
            .await?
        else {
            return Ok(NextStep::After(PLANNING_INTERVAL));
        };
        // The read of the register can wait for a majority, which the return of a node that `next` marks dead provides.
        let is_valid = |current: &ClusterMap| {
            current.version == map.version
                && !unresponsive_since.keys().any(|node| self.context.is_node_responsive(*node))
        };
        self.update_map(Credential::for_node(), |current| Ok(is_valid(current).then(|| next.clone())))
            .await?;
        Ok(NextStep::After(PLANNING_INTERVAL))
    }

    /// Asks the nodes for their disk space only if a seat has to move.
    async fn collect_constraints(
        self: &Arc<Self>,
        map: &Arc<ClusterMap>,
        unresponsive_since: &HashMap<NodeId, Instant>,
    ) -> MoveConstraints {
        let list_expired_nodes = |timeout| {
            unresponsive_since
                .iter()
                .filter(move |(_, since)| since.elapsed() >= timeout)
                .map(|(node, _)| *node)
        };
        let mut constraints = MoveConstraints {
            spaces: self.context.has_version(ClusterVersion::V7).then(Default::default),
            expired_nodes: list_expired_nodes(self.context.config.replacement_timeout).collect(),
            failed_seats: list_expired_nodes(SYSTEM_SEAT_TIMEOUT)
                .filter(|node| map.groups[SYSTEM_GROUP.0 as usize].find_seat(*node).is_some())
                .map(|node| (SYSTEM_GROUP, node))
                .collect(),
        };
        let task_map = map.clone();
        if let Some(spaces) = &mut constraints.spaces
            && (!constraints.failed_seats.is_empty()
                || !self.context.run_blocking(move || task_map.is_balanced()).await)
        {
            *spaces = self.collect_spaces(map).await;
        }
        constraints
    }

    /// Returns the time since which each unresponsive node has been so. When a long outage of a site begins to
    /// end, its other nodes get the whole timeout again, or the last one to return would be marked dead.
    fn track_failures(
        &self,
        map: &ClusterMap,
        previous: &HashMap<NodeId, Instant>,
    ) -> HashMap<NodeId, Instant> {
        let (responsive_nodes, failed_nodes): (Vec<_>, Vec<_>) =
            map.nodes.iter().partition(|node| self.context.is_node_responsive(node.id));
        let is_expired = |since: &Instant| since.elapsed() >= self.context.config.replacement_timeout;
        let recovered_nodes =
            responsive_nodes.iter().filter(|node| previous.get(&node.id).is_some_and(is_expired));
        let recovering_sites: Vec<_> = recovered_nodes.map(|node| &node.site).collect();
        let find_start =
            |node: &Node| previous.get(&node.id).filter(|_| !recovering_sites.contains(&&node.site));
        failed_nodes
            .into_iter()
            .map(|node| (node.id, find_start(node).copied().unwrap_or_else(Instant::now)))
            .collect()
    }

    fn plan_next_map(
        &self,
        view: &View,
        map: &ClusterMap,
        unresponsive_since: &HashMap<NodeId, Instant>,
        constraints: &MoveConstraints,
    ) -> Result<Option<ClusterMap>, PlacementError> {
        let policy =
            ReplacementPolicy { dead_timeout: self.context.config.replacement_timeout, ..Default::default() };
        let get_downtime = |node| unresponsive_since.get(&node).map(Instant::elapsed);
        if let Some(node) =
            map.select_dead_nodes(get_downtime, policy).first().and_then(|node| map.get_node(*node))
        {
            tracing::warn!(node = node.name, "marking a node dead after replacement_timeout");
            return map.mark_node_dead(node.id).map(Some);
        }
        if let Some(next) = view.resolve_declarations(&*self.context, map).or_else(|| map.advance_cells()) {
            return Ok(Some(next));
        }
        let recorded =
            map.record_complete_copies(|group, node| view.has_complete_copy(&*self.context, group, node));
        let is_unavailable =
            |node: &NodeId| unresponsive_since.contains_key(node) || !self.context.is_node_available(*node);
        let unavailable_nodes = map.nodes.iter().map(|node| node.id).filter(is_unavailable).collect();
        let observer = Observer { driver: self, view, unavailable_nodes };
        Ok(recorded
            .as_ref()
            .unwrap_or(map)
            .advance_moves(&observer, MoveLimits::default(), constraints)?
            .or(recorded))
    }
}

struct Observer<'a> {
    driver: &'a MembershipDriver,
    view: &'a View,
    /// Fixed for one step, so that a node which recovers meanwhile is not taken for a draining voter.
    unavailable_nodes: HashSet<NodeId>,
}

impl ClusterObserver for Observer<'_> {
    fn is_responsive(&self, node: NodeId) -> bool {
        !self.unavailable_nodes.contains(&node)
    }

    fn is_voting(&self, group: GroupId, node: NodeId) -> bool {
        self.view.is_confirmed_voter(&*self.driver.context, group, node)
    }

    fn is_prepared(&self, group: GroupId, node: NodeId) -> bool {
        let (view, peers) = (self.view, &*self.driver.context);
        // Each further move would leave an unreadable repository with one voter less.
        let mut seats = view.get_group(group).into_iter().flat_map(|group| group.seats);
        view.is_prepared(peers, group, node)
            && seats.all(|seat| view.has_complete_copy(peers, group, seat.node))
    }
}
