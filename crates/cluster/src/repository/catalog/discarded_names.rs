//! Gives a name again to each repository whose entry or root the resolution of a divergence has discarded.
//!
//! Every replica that has stored the divergence checks the names once it has merged the resolution. The check therefore
//! survives the loss of the resolving node, and covers the resolutions of earlier releases.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{RepositoryId, RepositoryKey, RepositoryName};

use crate::context::diverged_names::{
    has_checked_divergence, list_ever_diverged_repositories, record_checked_divergence,
};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::tables::registers::records::list_diverged_repositories;
use crate::{Repositories, Result};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PAGE_LENGTH: usize = 512;
pub(crate) const DISCARDED_NAME_REPAIR_JOB: JobSpec = JobSpec::new("discarded_name_repair")
    .with_retry(Duration::from_secs(2), "cannot check the names after the resolution of a divergence yet")
    .allow_transient_failures();

impl Repositories {
    /// Continues after the failure of a repository, and returns the first error.
    pub(crate) async fn repair_discarded_names(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let (storage, mut result) = (&self.context.storage, Ok(()));
        for id in list_ever_diverged_repositories(storage)? {
            if id.key != RepositoryKey::System
                && self.context.membership.get_voting_group(id.group).is_some()
                && !has_checked_divergence(storage, &id)?
            {
                result = result.and(self.check_resolved_repository(&id).await);
            }
        }
        result?;
        Ok(NextStep::After(POLL_INTERVAL))
    }

    async fn check_resolved_repository(self: &Arc<Self>, id: &RepositoryId) -> Result<()> {
        let storage = &self.context.storage;
        // The operator may yet keep a diverged entry that leads to a repository of the group.
        let is_pending = |other: &RepositoryId| {
            other == id || (other.group == id.group && matches!(other.key, RepositoryKey::CatalogEntry(_)))
        };
        if list_diverged_repositories(storage)?.iter().any(is_pending) {
            return Ok(());
        }
        match &id.key {
            RepositoryKey::CatalogEntry(name) => self.repair_renamed_repositories(name).await?,
            _ => self.repair_name(id, &mut Vec::new()).await?,
        }
        self.repair_nameless_repositories(id.group).await?;
        // The replica may have found another divergence meanwhile.
        let (handle, storage, id) = (self.replicas.open_replica(id).await?, storage.clone(), id.clone());
        let record_check = self.replicas.call_replica(&handle, 0, move |replica| {
            if replica.get_divergence().is_none() {
                record_checked_divergence(&storage, &id);
            }
        });
        record_check.await;
        Ok(())
    }

    /// Repairs the repositories of any group whose roots have `name`.
    async fn repair_renamed_repositories(self: &Arc<Self>, name: &RepositoryName) -> Result<()> {
        let mut start_after = None;
        loop {
            let page = self.list_renamed_repositories(name.as_str(), start_after, PAGE_LENGTH).await?;
            for (_, repository) in page.repositories.iter().filter(|(other, _)| other == name) {
                self.repair_name(repository, &mut Vec::new()).await?;
            }
            let Some(last_id) = page.next_start_after else { return Ok(()) };
            start_after = Some(last_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::RefName;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::Credential;
    use crate::context::diverged_names::index_divergence;
    use crate::retention::tests::wait_for_all_voters;
    use crate::test_node::{CONDITION_TIMEOUT, TestNode, push_blob_to_ref};

    /// B763
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn names_the_repository_of_a_discarded_rename_or_creation() {
        for (text, expected_prefix) in
            [("owner/new", "owner/new-recovered-"), ("owner/name", "refquorum-recovered/")]
        {
            let nodes = TestNode::start_cluster().await;
            let (replicas, cluster) = (TestNode::create_repository(&nodes).await, &nodes[0].cluster);
            let (repositories, credential) = (&cluster.repositories, Credential::for_node());
            wait_for_all_voters(&replicas).await;
            push_blob_to_ref(&replicas[0], RefName::from_trusted("refs/tags/a"), 100).await.unwrap();
            let (creation_entry, name) = (&replicas[0].entry, RepositoryName::parse_str(text).unwrap());
            if name != creation_entry.name {
                repositories.rename_repository(credential, &creation_entry.name, &name).await.unwrap();
            }

            // The resolution has kept the creation of another repository.
            let discarded = repositories.resolve_valid_name(&name).await.unwrap();
            let mut kept_entry = (**creation_entry).clone();
            let RepositoryKey::Git { serial, .. } = &mut kept_entry.repository.key else { unreachable!() };
            (serial[0], kept_entry.name) = (!serial[0], name.clone());
            let swap =
                repositories.swap_entry(credential, &name, Some(discarded.entry_bytes), Some(&kept_entry));
            assert!(swap.await.unwrap());
            index_divergence(&cluster.context.storage, &repositories.get_catalog_id(&name).unwrap());

            let deadline = Instant::now() + CONDITION_TIMEOUT;
            let new_name = loop {
                let mut page = repositories.list_repositories(expected_prefix, None, 1).await.unwrap();
                match page.names.pop() {
                    Some(new_name) => break new_name,
                    None => assert!(Instant::now() < deadline, "no name starts with {expected_prefix}"),
                }
                sleep(Duration::from_millis(50)).await;
            };
            assert_eq!(repositories.find_repository(&new_name).await.unwrap(), creation_entry.repository);
            assert_eq!(repositories.find_repository(&name).await.unwrap(), kept_entry.repository);
        }
    }

    /// Shows the open bug B1184. Only a node with a seat in the group of the name records its divergence.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "a node serves the discarded side of a name: has_recorded_divergence=false")]
    async fn serves_no_cached_entry_that_a_resolution_has_discarded() {
        let nodes = TestNode::start_cluster().await;
        for has_recorded_divergence in [true, false] {
            let (replicas, cluster) = (TestNode::create_repository(&nodes).await, &nodes[0].cluster);
            let (repositories, credential) = (&cluster.repositories, Credential::for_node());
            let (creation_entry, name) = (
                &replicas[0].entry,
                RepositoryName::parse_str(&format!("owner/new-{has_recorded_divergence}")).unwrap(),
            );
            let read_id = async || {
                let repository = repositories.open_repository(&name, 0).await.unwrap();
                repository.read_all_refs().await.unwrap();
                repository.get_id().clone()
            };
            repositories.rename_repository(credential, &creation_entry.name, &name).await.unwrap();
            // This read caches the entry, and brings the rename to the local replica.
            assert_eq!(read_id().await, creation_entry.repository);
            if has_recorded_divergence {
                cluster
                    .context
                    .diverged_names
                    .record_divergence(&repositories.get_catalog_id(&name).unwrap());
            }

            // The resolution has kept the creation of another repository, and the repair of the names has not run yet.
            let discarded = repositories.resolve_valid_name(&name).await.unwrap();
            let mut kept_entry = (**creation_entry).clone();
            let RepositoryKey::Git { serial, .. } = &mut kept_entry.repository.key else { unreachable!() };
            (serial[0], kept_entry.name) = (!serial[0], name.clone());
            let swap =
                repositories.swap_entry(credential, &name, Some(discarded.entry_bytes), Some(&kept_entry));
            assert!(swap.await.unwrap());
            assert!(
                read_id().await == kept_entry.repository,
                "a node serves the discarded side of a name: has_recorded_divergence={has_recorded_divergence}"
            );
        }
    }
}
