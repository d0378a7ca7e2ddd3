//! Schedules the copies for the seats that this node has gained, and removes the data of those that it has lost.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_membership::{Occupancy, SeatTask, View};
use refquorum_placement::{ClusterMap, NodeState};
use refquorum_types::{ClusterVersion, GroupId, NodeId, SEAT_COUNT};
use tokio::time::Instant;

use crate::data_directory::list_quarantine_directories;
use crate::job::{Job, JobResult, JobSpec};
use crate::membership::MembershipDriver;
use crate::rpc::RpcResult;

/// A small group spends most of its copy on round trips and syncs, and `copy_rate` limits the large ones.
const MAX_TASK_COUNT: usize = 32;
/// Copies for pending moves and removals start only while fewer tasks than this run, so they delay no voter.
const MAX_BACKGROUND_TASK_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Each attempt at an unreadable repository may download much of it.
const MISSING_REPOSITORY_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A short failure only means that a source has not adopted the map yet, or that a request still uses a replica.
/// A group is therefore logged once it has failed for this long, and at most one per interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// Damaged contents are deleted before the end of the rebuild if less than this part of the disk is free.
const MIN_FREE_SPACE_DIVISOR: u64 = 4;
pub(super) const SEAT_COPY_JOB: JobSpec = JobSpec::new("seat_copy");

/// Tracks since when this node has retained data and has fewer seats than its target or its dedications. Those seats can return to it.
#[derive(Default)]
struct SeatDeficit {
    map_version: u64,
    started_at: Option<Instant>,
}

impl SeatDeficit {
    fn update_duration(&mut self, view: &View, node: NodeId) -> Option<Duration> {
        // At version 6 the rebalancer does not ask for retained groups.
        let map = view.state.map.as_ref().filter(|map| map.cluster_version >= ClusterVersion::V7)?;
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            let has_deficit = view.iterate_retained_groups().any(|group| is_dedicated_to(map, group, node))
                || (view.iterate_retained_groups().next().is_some() && map.is_below_target(node));
            self.started_at = has_deficit.then(|| self.started_at.unwrap_or_else(Instant::now));
        }
        self.started_at.map(|time| time.elapsed())
    }
}

/// Returns whether `node` is active, and reserved for `group`.
fn is_dedicated_to(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    map.dedicated_groups.get(&group).is_some_and(|nodes| nodes.contains(&node))
        && map.get_node(node).is_some_and(|node| node.state == NodeState::Active)
}

/// Returns whether the planner may give `node` a seat of `group` without a repair.
fn can_receive_seat(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    let is_dedicated = |(id, nodes): (&GroupId, &[NodeId; SEAT_COUNT])| *id == group || nodes.contains(&node);
    match map.dedicated_groups.iter().any(is_dedicated) {
        true => is_dedicated_to(map, group, node),
        false => map.get_group_cell(group) == map.get_node_cell(node),
    }
}

impl MembershipDriver {
    /// Runs at most one task per group at a time, so that a removal never overlaps a copy.
    pub(super) async fn run_seat_tasks(self: &Arc<Self>, job: &mut Job) -> JobResult {
        let membership = &self.context.membership;
        let mut view_changes = membership.view_changes.subscribe();
        let mut tasks = FuturesUnordered::new();
        // The value is `None` while the task of the group runs, and the time of the next attempt after a failure.
        let mut blocked_groups: HashMap<GroupId, Option<Instant>> = HashMap::default();
        let mut failing_since: HashMap<GroupId, Instant> = HashMap::default();
        let (mut has_quarantine, mut warned_at) = (self.has_damaged_files(), Instant::now());
        let mut deficit = SeatDeficit::default();
        loop {
            let view = membership.view.load_full();
            let may_regain_seats = deficit
                .update_duration(&view, self.context.node_id)
                .is_some_and(|duration| duration < self.context.config.replacement_timeout);
            blocked_groups.retain(|_, retry_at| retry_at.is_none_or(|time| time > Instant::now()));
            // The system group has the lowest id, so it is copied first.
            let background_groups = view
                .partial_groups
                .iterate_groups()
                .chain(view.preparing_groups.iterate_groups())
                .chain(view.iterate_retained_groups());
            let groups = (view.joining_groups.iterate_groups().map(|group| (group, MAX_TASK_COUNT)))
                .chain(background_groups.map(|group| (group, MAX_BACKGROUND_TASK_COUNT)));
            let mut is_idle = true;
            for (group, max_task_count) in groups {
                is_idle = false;
                if !view.can_vote() || tasks.len() >= max_task_count {
                    break;
                }
                if !blocked_groups.contains_key(&group)
                    && let Some(task) = self.select_task(&view, group, may_regain_seats)
                {
                    blocked_groups.insert(group, None);
                    let (driver, occupancy) = (self.clone(), view.state.occupancies.get(&group).cloned());
                    tasks.push(self.context.spawn_task(async move {
                        match task {
                            SeatTask::Copy(task) => (group, driver.copy_group(task).await),
                            SeatTask::Removal => (group, driver.remove_group(group, occupancy).await),
                        }
                    }));
                }
            }
            if has_quarantine && view.can_delete_damaged_files(&*self.context, self.is_disk_full()) {
                has_quarantine = false;
                let driver = self.clone();
                drop(self.context.run_blocking(move || driver.delete_quarantine()));
            }
            tokio::select! {
                            biased;
                            Some((group, result)) = tasks.next() => match result {
                                Ok(()) => {
                                    blocked_groups.remove(&group);
                                    failing_since.remove(&group);
                                }
                                Err(error) => {
                                    job.count_failure();
            let is_partial = view.partial_groups.contains_group(group);
                                    let delay = if is_partial { MISSING_REPOSITORY_RETRY_DELAY } else { RETRY_DELAY };
                                    blocked_groups.insert(group, Some(Instant::now() + delay));
                                    let failed_at = *failing_since.entry(group).or_insert_with(Instant::now);
                                    if warned_at.max(failed_at).elapsed() >= WARNING_INTERVAL {
                                        tracing::warn!(group = group.0, %error, "cannot copy or remove a seat yet");
                                        warned_at = Instant::now();
                                    }
                                }
                            },
                            _ = view_changes.changed() => {}
                            () = tokio::time::sleep(POLL_INTERVAL), if !is_idle => {}
                        }
        }
    }

    fn select_task(&self, view: &View, group: GroupId, may_regain_seats: bool) -> Option<SeatTask> {
        view.select_task(&*self.context, group).filter(|task| match task {
            SeatTask::Copy(task) => self.select_sources(task).is_some(),
            SeatTask::Removal => {
                let can_return = |map: &Arc<ClusterMap>| can_receive_seat(map, group, self.context.node_id);
                !(may_regain_seats
                    && !self.context.membership.requested_removals.lock().contains(&group)
                    && view.state.map.as_ref().is_some_and(can_return)
                    && view.state.get_mergeable_occupancy(group).is_some_and(Occupancy::is_intact))
            }
        })
    }

    /// Removes the data that `expected` describes. It fails before it removes anything while a request still uses a
    /// replica of the group, or if it cannot save the refs that a recovery has excluded.
    pub(crate) async fn remove_group(
        self: &Arc<Self>,
        group: GroupId,
        expected: Option<Occupancy>,
    ) -> RpcResult<()> {
        let map = self.context.require_map()?;
        if expected.as_ref().is_some_and(|own| own.is_obsolete(&map, group)) {
            self.save_excluded_refs(&map, group).await?;
        }
        let storage_id = expected.as_ref().map(|own| own.storage_id);
        if !self.update_state(move |state| state.begin_removal(group, expected.as_ref())).await {
            return Err("the data has become a source of a recovery".into());
        }
        let unload_group = || {
            let replicas = self.replicas.clone();
            self.context.run_blocking(move || replicas.unload_group(group))
        };
        unload_group().await.then_some(()).ok_or("a replica is still in use")?;
        let storage = self.context.storage.clone();
        let result = self.context.run_blocking(move || storage.remove_group(group)).await;
        // A replica that was loaded meanwhile has registers whose objects are gone. No copy may merge into it.
        while !unload_group().await {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.context.event_log.recent.remove_group(group);
        result?;
        if let Some(storage_id) = storage_id {
            self.record_removal(group, storage_id).await;
        }
        self.update_state(move |state| _ = state.occupancies.remove(&group)).await;
        self.context.membership.requested_removals.lock().remove(&group);
        Ok(())
    }

    fn is_disk_full(&self) -> bool {
        let space = self.context.storage.get_disk_space();
        space.available_bytes < space.capacity_bytes / MIN_FREE_SPACE_DIVISOR
    }

    fn delete_quarantine(&self) {
        let result = list_quarantine_directories(&self.context.config.data_directory)
            .and_then(|directories| directories.iter().try_for_each(std::fs::remove_dir_all));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot delete the damaged contents of the data directory");
        }
    }
}
