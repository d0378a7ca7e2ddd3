//! Runs the packing of objects. Each replica packs by itself.

use std::sync::Arc;
use std::time::Duration;

use crate::collector::Collector;
use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const PACKING_JOB: JobSpec = JobSpec::new("packing").with_start_delay(POLL_INTERVAL);

impl Collector {
    pub(super) async fn run_due_packings(self: &Arc<Self>, job: &mut Job) -> JobResult {
        for repository in self.context.storage.list_due_packings() {
            // During a seat copy, the objects arrive before the refs. The copy itself needs the pack indexes.
            let is_voter = self.context.membership.get_voting_group(repository.group).is_some();
            let (collector, id) = (self.clone(), repository.clone());
            let pack_objects = move || {
                let objects = collector.context.storage.open_objects(&id);
                match is_voter {
                    true => objects.try_run_due_packing(collector.find_default_branch(&id)?),
                    false => objects.repair_pack_indexes(),
                }
            };
            if let Err(error) = self.context.run_in_pool(BlockingPool::NormalPriority, pack_objects).await {
                job.count_failure();
                tracing::warn!(?repository, %error, "cannot pack objects");
            }
        }
        Ok(NextStep::After(POLL_INTERVAL))
    }
}
