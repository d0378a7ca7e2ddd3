//! Runs the packing of objects, and supplies the default branch. Each replica packs by itself.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{ObjectId, RefName, RepositoryId};

use super::collection::Collector;
use crate::environment::BlockingPool;
use crate::replica_host::{ReplicaHandle, read_stored_value};
use crate::repository::catalog::{ROOT_NAME, find_changed_default_branch};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Collector {
    pub(crate) async fn run_packing(self: Arc<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            for repository in self.context.storage.list_due_packings() {
                // During a seat copy, the objects arrive before the refs. The copy itself needs the pack indexes.
                let is_voter = self.context.membership.get_voting_group(repository.group).is_some();
                let (collector, id) = (self.clone(), repository.clone());
                let pack_objects = move || {
                    let objects = collector.context.storage.open_objects(&id);
                    match is_voter {
                        true => objects.run_due_packing(collector.find_default_branch(&id)?),
                        false => objects.repair_pack_indexes(),
                    }
                };
                if let Err(error) = self.context.run_in_pool(BlockingPool::NormalPriority, pack_objects).await
                {
                    tracing::warn!(?repository, %error, "cannot pack objects");
                }
            }
        }
    }

    /// Returns the name and the indexed value of the default branch. The name is in the catalog, so it is a guess until
    /// this node has served a request for the repository. A wrong guess costs only time.
    pub(crate) fn find_default_branch(
        &self,
        repository: &RepositoryId,
    ) -> io::Result<Option<(RefName, ObjectId)>> {
        let (storage, handle) = (&self.context.storage, self.replicas.table.find_replica(repository));
        let root = read_stored_value(storage, repository, &ROOT_NAME)?;
        let known_name =
            find_changed_default_branch(root.as_ref()).or_else(|| handle?.default_branch.get().cloned());
        let names = match known_name.or(storage.open_objects(repository).get_packed_branch()?) {
            Some(name) => vec![name],
            None => ReplicaHandle::USUAL_DEFAULT_BRANCHES.map(RefName::from_trusted).into(),
        };
        for name in names {
            if let Some(oid) =
                read_stored_value(storage, repository, &name)?.and_then(|value| value.get_oid())
            {
                return Ok(Some((name, oid)));
            }
        }
        Ok(None)
    }
}
