//! The background work for events: expiry, undecided votes and the events of recoveries.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{ClusterVersion, GroupId, RepositoryKey};

use super::Events;
use crate::context::{read_metadata, write_metadata};
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventId, EventKind, Evidence};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::tables::events::pruning::prune_expired_events;
use crate::tables::events::rows::append_events;
use crate::tables::registers::catalog::{ROOT_NAME, Root, read_stored_root};

const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(5);
const EXPIRY_JOB: JobSpec = JobSpec::new("event_expiry");
const SETTLEMENT_JOB: JobSpec = JobSpec::new("event_settlement")
    .with_retry(Duration::from_secs(2), "cannot settle the votes for the cluster's event feed yet")
    .allow_transient_failures();
const RECOVERY_JOB: JobSpec = JobSpec::new("recovery_events");
/// Followed by a group. The value is the generation whose events the node has recorded.
const RECOVERY_KEY_PREFIX: &[u8] = b"recovery_events/";

impl Events {
    async fn expire_events(self: &Arc<Self>, job: &mut Job<Stamp>) -> JobResult {
        self.feeds.remove_idle_feeds(self.context.event_log.clock.get_stamp());
        self.context.event_log.recent.remove_unused_signals();
        let (context, start, retention) =
            (self.context.clone(), job.state, self.context.config.event_retention);
        if context.has_version(ClusterVersion::V7) {
            // The second lag is for the replicas that record a change earlier than the majority that a cursor has read.
            let max_age = retention.saturating_add(2 * self.get_max_lag());
            job.state =
                self.context.run_blocking(move || prune_expired_events(&context, start, max_age)).await?;
        }
        Ok(NextStep::After(retention.min(MAX_EXPIRY_INTERVAL)))
    }

    /// Runs once on each of the five occupants with which a recovery has restarted a group.
    async fn record_recoveries(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let (context, mut view_changes) = (&self.context, self.context.membership.view_changes.subscribe());
        let view = context.membership.get_view();
        let map = view.state.map.as_ref().filter(|_| context.has_version(ClusterVersion::V7));
        for (group, recovery) in map.map(|map| map.recoveries.clone()).unwrap_or_default() {
            let (key, generation) =
                ([RECOVERY_KEY_PREFIX, &group.0.to_be_bytes()].concat(), recovery.generation);
            if view.get_voting_group(group).is_some()
                && view.find_since_epoch(group, context.node_id) == Some(recovery.epoch)
                && read_metadata(&context.storage, &key)? != Some(generation)
            {
                let events = self.clone();
                context.run_blocking(move || events.record_recovery(group, generation)).await?;
                write_metadata(&context.storage, &key, &generation).await;
            }
        }
        view_changes.changed().await?;
        Ok(NextStep::Immediately)
    }

    /// Records a change of each live repository of `group`. Blocks.
    fn record_recovery(&self, group: GroupId, generation: u64) -> io::Result<()> {
        let (storage, mut names) = (&self.context.storage, self.list_creation_names(group)?);
        let repositories = storage.list_repositories(group, None, usize::MAX)?.into_iter();
        for repository in
            repositories.filter(|repository| matches!(repository.key, RepositoryKey::Git { .. }))
        {
            let root: Root = read_stored_root(storage, &repository)?;
            if root.is_permanently_deleted() || root.get_retained_record().is_some() {
                names.remove(&repository);
            } else if let Some(name) = root.get_name() {
                names.insert(repository, name.clone());
            }
        }
        for (repository, name) in names {
            let (replica, register) = (repository.clone(), ROOT_NAME.clone());
            let id = EventId { replica, register, generation, version: 0, kind: EventKind::Changed };
            append_events(&self.context, &repository, [Event::new(id, Some(name), Evidence::MergedValue)]);
        }
        Ok(())
    }
}

pub(crate) fn start_jobs(events: &Arc<Events>) {
    events.context.spawn_job(EXPIRY_JOB, events, Events::expire_events);
    events.context.spawn_job(SETTLEMENT_JOB, events, Events::settle_votes);
    events.context.spawn_job(RECOVERY_JOB, events, Events::record_recoveries);
}
