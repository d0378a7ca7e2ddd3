//! Keeps main moving. Its commits follow from the seed, so every shard can check reads of it.

use std::sync::atomic::AtomicBool;
use std::time::Instant;

use anyhow::Result;

use super::pushes::PreparedPush;
use super::{LoadOptions, Workload};
use crate::clock::Schedule;
use crate::history::Outcome;
use crate::protocol::RefUpdate;
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::worker::{Worker, WorkerGroup, run_on_worker};

/// How many commits of main a shard that does not push them computes in advance.
pub const LOOKAHEAD_COMMIT_COUNT: u64 = 512;

impl Workload<'_> {
    pub(super) fn move_main(
        &self,
        group: WorkerGroup,
        options: &LoadOptions,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        let push_commit = async |worker: &Worker<'_>, scheduled_at| {
            if self.shard.index != 0 {
                return self.predict_main();
            }
            let tip = self.get_main_tip();
            let (commit, pack) = self.monorepo.build_main_commit(&tip);
            let push = PreparedPush::new(
                RefUpdate { name: MAIN_REF, old: Some(tip.oid), new: Some(commit.oid) },
                &pack,
            );
            if self.main.find_commit(commit.oid).is_none() {
                self.main.add_commit(commit);
            }
            let attempt = worker.begin_attempt_now().replace_start(scheduled_at);
            self.send_push(worker, attempt, options, &self.main, &push, Operation::MainPush).await;
        };
        let push_commits = async |worker: &Worker<'_>| {
            let schedule = Schedule::new(Instant::now(), options.main_rate, None);
            worker.follow_schedule(schedule, is_stopping, |time| push_commit(worker, time)).await
        };
        group.run_threads(self.run, push_commits).map(drop)
    }

    /// Applies `push_count` unmeasured pushes of one commit each.
    pub fn push_main_commits(&self, push_count: usize) -> Result<()> {
        run_on_worker(self.run, async |worker| {
            for _ in 0..push_count {
                let (commit, pack) = self.monorepo.build_main_commit(&self.get_main_tip());
                let values = [(self.main.ref_index, Some(commit.oid))];
                self.main.add_commit(commit);
                self.set_refs(worker.get_remote(0, &self.repository), &values, &pack).await?;
            }
            Ok(())
        })
    }

    /// Registers the next commits of main as pushes with an unknown outcome.
    pub(super) fn predict_main(&self) {
        let (history, end_generation) =
            (self.get_ref(&self.main).get_history(), self.get_main_tip().generation + LOOKAHEAD_COMMIT_COUNT);
        let get_newest_commit = || self.main.commits.lock().back().cloned();
        while let Some(parent) = get_newest_commit().filter(|commit| commit.generation < end_generation) {
            let (commit, _) = self.monorepo.build_main_commit(&parent);
            let ticket = history.begin_update(Some(parent.oid), Some(commit.oid));
            self.main.add_commit(commit);
            history
                .finish_update(ticket, &Outcome::Unknown(String::new()))
                .expect("an unknown outcome is never wrong");
        }
    }
}
