//! Fetches the objects of incomplete replicas once they fit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId};
use tokio::time::Instant;

use super::ReplicaHost;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::object_transfer::disk_space::{FULL_DISK_RETRY_DELAY, is_storage_full};
use crate::rpc::RpcResult;

/// Follows each replica that stays incomplete.
const INCOMPLETE_REPLICA_PAUSE: Duration = Duration::from_millis(200);
/// A fetch that did not fit is repeated after this time, or once the free space has grown by this many bytes.
const FAILED_FETCH_DELAY: Duration = Duration::from_secs(30);
const MIN_FREED_BYTES: u64 = 4 << 20;
pub(super) const REPLICA_COMPLETION_JOB: JobSpec = JobSpec::new("replica_completion")
    .with_retry(INCOMPLETE_REPLICA_PAUSE, "cannot complete a replica")
    .allow_transient_failures();

/// The fetches that did not fit. Each repetition takes the free space for a while, which refuses other writes.
#[derive(Default)]
pub(super) struct FailedFetches(BTreeMap<RepositoryId, (Instant, u64)>);

impl FailedFetches {
    fn allows_fetch(&self, repository: &RepositoryId, available_bytes: u64) -> bool {
        self.0.get(repository).is_none_or(|(time, earlier_bytes)| {
            time.elapsed() >= FAILED_FETCH_DELAY || available_bytes >= earlier_bytes + MIN_FREED_BYTES
        })
    }
}

impl ReplicaHost {
    /// Returns `None` unless a majority may need the vote of a replica that lacks objects or space for them, now or after
    /// one undetected failure. The result has the nodes of such replicas, unless the others are no majority.
    pub(crate) fn list_spare_incomplete_replicas(&self, repository: &RepositoryId) -> Option<Vec<NodeId>> {
        let replicas = &self.context.incomplete_replicas;
        let own_node = replicas.contains_replica(repository).then_some(self.context.node_id);
        if own_node.is_none() && replicas.peers.read().is_empty() {
            return None;
        }
        let mut nodes = self.context.list_responsive_replicas(repository.group);
        let running_count = nodes.len() + 1;
        nodes.retain(|peer| replicas.peers.read().contains(peer));
        nodes.extend(own_node);
        match (running_count - nodes.len()).cmp(&QUORUM_SIZE) {
            _ if nodes.is_empty() => None,
            std::cmp::Ordering::Less => Some(Vec::new()),
            std::cmp::Ordering::Equal => Some(nodes),
            std::cmp::Ordering::Greater => None,
        }
    }

    pub(super) async fn complete_next_replica(
        self: &Arc<Self>,
        job: &mut Job<(Option<RepositoryId>, FailedFetches)>,
    ) -> JobResult {
        let incomplete_replicas = &self.context.incomplete_replicas;
        let (cursor, failures) = &mut job.state;
        let next = incomplete_replicas.find_next_replica(cursor.as_ref());
        *cursor = next.as_ref().map(|(repository, _)| repository.clone());
        let Some((repository, merge_count)) = next else {
            return Ok(NextStep::After(FULL_DISK_RETRY_DELAY));
        };
        let available_bytes = self.context.storage.get_disk_space().available_bytes;
        match self.complete_replica(&repository, failures.allows_fetch(&repository, available_bytes)).await {
            Ok(true) => {
                incomplete_replicas.remove_replica(&repository, merge_count);
                failures.0.remove(&repository);
                return Ok(NextStep::Immediately);
            }
            Ok(false) => {}
            Err(error) if is_storage_full(&*error) => {
                failures.0.insert(repository, (Instant::now(), available_bytes));
            }
            Err(error) => return Err(format!("repository={repository:?}: {error}").into()),
        }
        Ok(NextStep::After(INCOMPLETE_REPLICA_PAUSE))
    }

    /// Returns whether the replica has the objects of all merges that preceded the call.
    async fn complete_replica(
        self: &Arc<Self>,
        repository: &RepositoryId,
        may_fetch: bool,
    ) -> RpcResult<bool> {
        let membership = &self.context.membership;
        // A seat copy fetches the objects of a missing repository.
        if membership.get_voting_seats(repository).is_none() {
            return Ok(!membership.has_group_data(repository.group));
        }
        let handle = self.open_replica(repository).await?;
        // An erasure waits for the permit, so no fetch returns a value that the erasure has removed.
        let _permit = handle.transfer.gate.acquire_permit();
        let task_handle = handle.clone();
        let list_oids = move || {
            let registers = task_handle.lock_replica().get_registers().clone();
            registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()).collect()
        };
        let oids = self.context.run_blocking(list_oids).await;
        let mut pin = self.transfer.pin_objects(&handle.transfer, oids).await?;
        for source in self.context.list_responsive_replicas(repository.group) {
            if pin.is_complete() || !may_fetch {
                break;
            }
            match self.fetch_objects(&handle, source, pin.get_missing().to_vec(), Vec::new(), false).await {
                Ok(fetched_pin) => pin = fetched_pin,
                Err(error) if is_storage_full(&*error) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(pin.is_complete())
    }
}
