//! Schedules the copies for the seats that this node has gained, and removes the data of those that it has lost.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_types::{GroupId, QUORUM_SIZE};

use super::data_directory::{list_quarantine_directories, measure_disk_space};
use super::seat_copy::SeatCopier;
use super::view::{Phase, View};
use crate::Cluster;
use crate::rpc::RpcResult;

const MAX_COPY_COUNT: usize = 8;
/// Removals start only while fewer tasks than this run.
const MAX_REMOVAL_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Most failures only mean that a source has not adopted the map yet, so they are logged less often.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// Damaged contents are deleted before the end of the rebuild if less than this part of the disk is free.
const MIN_FREE_SPACE_DIVISOR: u64 = 4;

enum SeatTask {
    Copy(SeatCopier),
    Removal,
}

impl Cluster {
    /// Runs at most one task per group at a time, so that a removal never overlaps a copy.
    pub(super) async fn run_seat_tasks(self: Arc<Self>) {
        let membership = &self.shared.membership;
        let mut view_changes = membership.view_changes.subscribe();
        let mut tasks = FuturesUnordered::new();
        // The value is `None` while the task of the group runs, and the time of the next attempt after a failure.
        let mut blocked_groups: HashMap<GroupId, Option<Instant>> = HashMap::default();
        let (mut has_quarantine, mut warned_at) = (true, Instant::now());
        loop {
            let view = membership.view.load_full();
            blocked_groups.retain(|_, retry_at| retry_at.is_none_or(|time| time > Instant::now()));
            // The system group has the lowest id, so it is copied first.
            let groups = view.joining_groups.iterate_groups().chain(view.state.occupancies.keys().copied());
            for group in groups.take_while(|_| view.can_vote()) {
                if tasks.len() >= MAX_COPY_COUNT {
                    break;
                }
                if !blocked_groups.contains_key(&group)
                    && let Some(task) = self.select_task(&view, group, tasks.len())
                {
                    blocked_groups.insert(group, None);
                    let cluster = self.clone();
                    tasks.push(self.run_blocking(move || match task {
                        SeatTask::Copy(copier) => (group, copier.copy_group()),
                        SeatTask::Removal => (group, cluster.remove_group(group)),
                    }));
                }
            }
            if has_quarantine && view.can_vote() && self.can_delete_quarantine(&view) {
                has_quarantine = false;
                let cluster = self.clone();
                drop(self.run_blocking(move || cluster.delete_quarantine()));
            }
            tokio::select! {
                Some((group, result)) = tasks.next() => match result {
                    Ok(()) => drop(blocked_groups.remove(&group)),
                    Err(error) => {
                        blocked_groups.insert(group, Some(Instant::now() + RETRY_DELAY));
                        if warned_at.elapsed() >= WARNING_INTERVAL {
                            tracing::warn!(group = group.0, %error, "cannot copy or remove a seat yet");
                            warned_at = Instant::now();
                        }
                    }
                },
                _ = view_changes.changed() => {}
                () = tokio::time::sleep(POLL_INTERVAL) => {}
            }
        }
    }

    fn select_task(self: &Arc<Self>, view: &View, group: GroupId, task_count: usize) -> Option<SeatTask> {
        if view.voting_groups.contains_group(group) {
            return None;
        }
        if let Some(since_epoch) = view.find_since_epoch(group, self.shared.node_id) {
            let storage_id = view.state.identity.storage_id;
            let copier = SeatCopier { cluster: self.clone(), group, since_epoch, storage_id };
            return self.select_sources(group).map(|_| SeatTask::Copy(copier));
        }
        let seats = view.get_group(group)?.seats;
        (task_count < MAX_REMOVAL_COUNT
            && seats.iter().all(|seat| self.is_confirmed_voter(view, group, seat.node)))
        .then_some(SeatTask::Removal)
    }

    /// Blocks. It fails before it removes anything while a request still uses a replica of the group.
    pub(super) fn remove_group(self: &Arc<Self>, group: GroupId) -> RpcResult<()> {
        self.runtime.block_on(self.update_state(move |state| {
            state.occupancies.entry(group).and_modify(|occupancy| occupancy.phase = Phase::Incomplete);
        }));
        self.unload_group(group).then_some(()).ok_or("a replica is still in use")?;
        let result = self.shared.storage.remove_group(group);
        // A replica that was loaded meanwhile has registers whose objects are gone. No copy may merge into it.
        while !self.unload_group(group) {
            std::thread::sleep(RETRY_DELAY);
        }
        result?;
        self.runtime.block_on(self.update_state(move |state| _ = state.occupancies.remove(&group)));
        Ok(())
    }

    /// Damaged contents are redundant once the rebuild has ended. If the rebuild needs their space, it is enough
    /// that three voters hold each remaining group.
    fn can_delete_quarantine(&self, view: &View) -> bool {
        let is_disk_full = || {
            measure_disk_space(&self.shared.config.data_directory)
                .is_ok_and(|(available, total)| available < total / MIN_FREE_SPACE_DIVISOR)
        };
        let has_majority = |group| self.list_responsive_replicas(group).len() >= QUORUM_SIZE;
        view.joining_groups.is_empty()
            || (is_disk_full() && view.joining_groups.iterate_groups().all(has_majority))
    }

    fn delete_quarantine(&self) {
        let result = list_quarantine_directories(&self.shared.config.data_directory)
            .and_then(|directories| directories.iter().try_for_each(std::fs::remove_dir_all));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot delete the damaged contents of the data directory");
        }
    }
}
