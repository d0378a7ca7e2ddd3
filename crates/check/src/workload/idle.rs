//! Reads repositories that rarely change, so that the reads share the barriers of a node pair.

use std::thread::Scope;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use ureq::Agent;

use super::{MAIN_BRANCH, Workload, create_transaction};
use crate::commits::create_flat_commit;
use crate::http::create_agent;

const READ_INTERVAL: Duration = Duration::from_millis(20);
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

impl Workload<'_> {
    /// Returns the delay before its next call. A node that returns from a fault thus reads what it has missed.
    pub(super) fn read_idle_repository(
        &self,
        agent: &Agent,
        node_index: usize,
        random: &mut StdRng,
    ) -> Duration {
        if let Some(repository) = self.idle_repositories.choose(random) {
            self.create_remote(agent, &self.get_node(node_index), repository).look_up_ref(MAIN_BRANCH);
        }
        READ_INTERVAL
    }

    /// Pushes through one node, and then reads through all, before the far replica has the update. No request waits
    /// for a paused node. Returns the delay before its next call.
    pub(super) fn write_idle_repository<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        random: &mut StdRng,
    ) -> Duration {
        let (repository, node) = (self.idle_repositories.choose(random), self.choose_node(random));
        let message = format!("{:016x}", random.random::<u64>());
        scope.spawn(move || {
            let (agent, repository) = (create_agent(), repository?);
            let remote = self.create_remote(&agent, &node, repository);
            let old_oid = remote.look_up_ref(MAIN_BRANCH).find_ref_value(MAIN_BRANCH)?;
            let commit = create_flat_commit(old_oid.as_deref(), &message, None);
            let transaction = create_transaction(MAIN_BRANCH, old_oid, Some(commit.oid));
            remote.push_refs(transaction, &commit.pack).is_success().then_some(())?;
            for node in self.nodes.read().clone() {
                scope.spawn(move || {
                    self.create_remote(&create_agent(), &node, repository).look_up_ref(MAIN_BRANCH)
                });
            }
            Some(())
        });
        WRITE_INTERVAL
    }
}
