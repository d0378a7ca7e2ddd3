//! Erases the purged repositories again. Up to version 0.5.0, a recovery could copy their objects from a backup to a
//! replica that had completed the erasure.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::RepositoryId;

use crate::collector::Collector;
use crate::context::write_metadata;
use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::tables::erasure_counts::read_collected_count;
use crate::tables::registers::catalog::{ROOT_NAME, is_deletion_marker};
use crate::tables::registers::records::read_stored_value;

/// This metadata key exists once [`Collector::repeat_earlier_purges`] is complete.
const REPEATED_PURGES_KEY: &[u8] = b"earlier_purges_are_repeated";

const PURGE_RETRY_DELAY: Duration = Duration::from_mins(1);

const PAGE_SIZE: usize = 1024;
pub(super) const PURGE_MIGRATION_JOB: JobSpec = JobSpec::new("purge_migration")
    .with_retry(PURGE_RETRY_DELAY, "cannot repeat the erasure of the purged repositories yet");

impl Collector {
    pub(super) async fn repeat_earlier_purges(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let storage = &self.context.storage;
        if storage.get_metadata(REPEATED_PURGES_KEY)?.is_some() {
            return Ok(NextStep::Never);
        }
        let repositories = self.list_purged_repositories().await?;
        for repository in &repositories {
            if storage.get_object_usage(repository)?.object_count > 0 {
                self.collect_local_copy(repository, None).await?;
            }
        }
        if !repositories.is_empty() {
            self.erase_local_bytes(repositories).await?;
        }
        write_metadata(storage, REPEATED_PURGES_KEY, &true).await;
        Ok(NextStep::Never)
    }

    /// Lists the permanently deleted repositories that this node has collected for an erasure.
    async fn list_purged_repositories(self: &Arc<Self>) -> io::Result<Vec<RepositoryId>> {
        let (mut repositories, mut start_after) = (Vec::new(), None);
        loop {
            let collector = self.clone();
            let scan_page = move || {
                let storage = &collector.context.storage;
                let page = storage.list_all_repositories(start_after.as_ref(), PAGE_SIZE)?;
                for id in &page {
                    if read_collected_count(storage, id)? > 0
                        && is_deletion_marker(
                            &ROOT_NAME,
                            read_stored_value(storage, id, &ROOT_NAME)?.as_ref(),
                        )
                    {
                        repositories.push(id.clone());
                    }
                }
                io::Result::Ok((repositories, page.get(PAGE_SIZE - 1).cloned()))
            };
            (repositories, start_after) =
                self.context.run_in_pool(BlockingPool::NormalPriority, scan_page).await?;
            if start_after.is_none() {
                return Ok(repositories);
            }
        }
    }
}
