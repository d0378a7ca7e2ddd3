//! Chooses nodes as a load balancer with the cluster's routing table does.

use anyhow::Result;

use crate::remote::Repository;
use crate::run::Run;
use crate::worker::{Attempt, Worker, run_on_worker};

/// The indexes of the target's endpoints that are replicas of each group. Without groups, it changes no choice.
#[derive(Default)]
pub struct RoutingTable(Vec<Vec<usize>>);

impl RoutingTable {
    pub fn fetch_table(run: &Run) -> Result<Self> {
        let repository = Repository::from_name(String::new());
        let groups =
            run_on_worker(run, async |worker| Ok(worker.draw_remote(&repository).list_routes().await?))?;
        let find_index =
            |name: &String| run.target.endpoints.iter().position(|endpoint| endpoint.name == *name);
        Ok(Self(groups.iter().map(|names| names.iter().filter_map(find_index).collect()).collect()))
    }

    /// Returns `attempt` through a random replica of `repository`, if the target has one.
    pub fn route_attempt(&self, worker: &Worker<'_>, attempt: Attempt, repository: &Repository) -> Attempt {
        let group = xxhash_rust::xxh3::xxh3_64(repository.name.as_bytes()).checked_rem(self.0.len() as u64);
        match group.map(|group| &self.0[group as usize]).filter(|indexes| !indexes.is_empty()) {
            Some(indexes) => worker
                .begin_attempt_on(indexes[worker.draw_index(indexes.len())])
                .replace_start(attempt.scheduled_at),
            None => attempt,
        }
    }
}
