//! Schedules the copies for the seats that this node has gained, and removes the data of those that it has lost.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_types::{Group, GroupId, QUORUM_SIZE};
use tokio::time::Instant;

use super::MembershipDriver;
use super::data_directory::{list_quarantine_directories, measure_disk_space};
use super::seat_copy::{SeatCopier, build_cursor_key};
use super::view::{Occupancy, Phase, View};
use crate::rpc::RpcResult;

/// A small group spends most of its copy on round trips and syncs, and `copy_rate` limits the large ones.
const MAX_TASK_COUNT: usize = 32;
/// Copies for pending moves and removals start only while fewer tasks than this run, so they delay no voter.
const MAX_BACKGROUND_TASK_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A short failure only means that a source has not adopted the map yet, or that a request still uses a replica.
/// A group is therefore logged once it has failed for this long, and at most one per interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// Damaged contents are deleted before the end of the rebuild if less than this part of the disk is free.
const MIN_FREE_SPACE_DIVISOR: u64 = 4;

enum SeatTask {
    Copy(SeatCopier),
    Removal,
}

impl MembershipDriver {
    /// Runs at most one task per group at a time, so that a removal never overlaps a copy.
    pub(super) async fn run_seat_tasks(self: Arc<Self>) {
        let membership = &self.context.membership;
        let mut view_changes = membership.view_changes.subscribe();
        let mut tasks = FuturesUnordered::new();
        // The value is `None` while the task of the group runs, and the time of the next attempt after a failure.
        let mut blocked_groups: HashMap<GroupId, Option<Instant>> = HashMap::default();
        let mut failing_since: HashMap<GroupId, Instant> = HashMap::default();
        let (mut has_quarantine, mut warned_at) = (true, Instant::now());
        loop {
            let view = membership.view.load_full();
            blocked_groups.retain(|_, retry_at| retry_at.is_none_or(|time| time > Instant::now()));
            // The system group has the lowest id, so it is copied first.
            let background_groups =
                view.preparing_groups.iterate_groups().chain(view.iterate_retained_groups());
            let groups = (view.joining_groups.iterate_groups().map(|group| (group, MAX_TASK_COUNT)))
                .chain(background_groups.map(|group| (group, MAX_BACKGROUND_TASK_COUNT)));
            let mut is_idle = true;
            for (group, max_task_count) in groups {
                is_idle = false;
                if !view.can_vote() || tasks.len() >= max_task_count {
                    break;
                }
                if !blocked_groups.contains_key(&group)
                    && let Some(task) = self.select_task(&view, group)
                {
                    blocked_groups.insert(group, None);
                    let driver = self.clone();
                    tasks.push(self.context.run_blocking(move || match task {
                        SeatTask::Copy(copier) => (group, copier.copy_group()),
                        SeatTask::Removal => (group, driver.remove_group(group)),
                    }));
                }
            }
            if has_quarantine && view.can_vote() && self.can_delete_quarantine(&view) {
                has_quarantine = false;
                let driver = self.clone();
                drop(self.context.run_blocking(move || driver.delete_quarantine()));
            }
            tokio::select! {
                Some((group, result)) = tasks.next() => match result {
                    Ok(()) => {
                        blocked_groups.remove(&group);
                        failing_since.remove(&group);
                    }
                    Err(error) => {
                        blocked_groups.insert(group, Some(Instant::now() + RETRY_DELAY));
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

    fn select_task(self: &Arc<Self>, view: &View, group: GroupId) -> Option<SeatTask> {
        if view.has_obsolete_data(group) {
            return Some(SeatTask::Removal);
        }
        let Group { epoch, seats } = *view.get_group(group)?;
        let (since_epoch, phase) = match view.find_since_epoch(group, self.context.node_id) {
            Some(since_epoch) => (since_epoch, Phase::Complete),
            None if view.preparing_groups.contains_group(group) => (epoch, Phase::Prepared),
            None => {
                let is_redundant = seats.iter().all(|seat| self.is_confirmed_voter(view, group, seat.node));
                return is_redundant.then_some(SeatTask::Removal);
            }
        };
        let result = Occupancy { storage_id: view.state.identity.storage_id, since_epoch, phase };
        let is_prepared = view.state.get_occupancy(group).is_some_and(|own| own.phase == Phase::Prepared);
        let copier = SeatCopier { driver: self.clone(), group, result, is_prepared };
        self.select_sources(group, copier.is_pending()).map(|_| SeatTask::Copy(copier))
    }

    /// Blocks. It fails before it removes anything while a request still uses a replica of the group.
    pub(super) fn remove_group(self: &Arc<Self>, group: GroupId) -> RpcResult<()> {
        tokio::runtime::Handle::current().block_on(self.update_state(move |state| {
            state.occupancies.entry(group).and_modify(|occupancy| occupancy.phase = Phase::Incomplete);
        }));
        self.replicas.unload_group(group).then_some(()).ok_or("a replica is still in use")?;
        self.context.storage.put_metadata(&build_cursor_key(group), None);
        let result = self.context.storage.remove_group(group);
        // A replica that was loaded meanwhile has registers whose objects are gone. No copy may merge into it.
        while !self.replicas.unload_group(group) {
            std::thread::sleep(RETRY_DELAY);
        }
        result?;
        tokio::runtime::Handle::current()
            .block_on(self.update_state(move |state| _ = state.occupancies.remove(&group)));
        Ok(())
    }

    /// Damaged contents are redundant once the rebuild has ended. If the rebuild needs their space, it is enough
    /// that three voters hold each remaining group.
    fn can_delete_quarantine(&self, view: &View) -> bool {
        let is_disk_full = || {
            measure_disk_space(&self.context.config.data_directory)
                .is_ok_and(|(available, total)| available < total / MIN_FREE_SPACE_DIVISOR)
        };
        let has_majority = |group| self.context.list_responsive_replicas(group).len() >= QUORUM_SIZE;
        view.joining_groups.is_empty()
            || (is_disk_full() && view.joining_groups.iterate_groups().all(has_majority))
    }

    fn delete_quarantine(&self) {
        let result = list_quarantine_directories(&self.context.config.data_directory)
            .and_then(|directories| directories.iter().try_for_each(std::fs::remove_dir_all));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot delete the damaged contents of the data directory");
        }
    }
}
