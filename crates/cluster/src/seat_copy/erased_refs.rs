//! Keeps the refs that an erasure has removed out of the bundles of excluded data.
//!
//! A value is omitted only if an erasure has recorded its removal, or has followed all local updates. Any other may be the only copy of an acknowledged
//! update, so it is saved and reported. See `journal/bugs/b254-excluded-bundles-and-erasure.md`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::Registers;
use refquorum_storage::Storage;
use refquorum_types::{ClusterVersion, NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::excluded_data::{BundleRefs, list_values};
use crate::membership::MembershipDriver;
use crate::repository::history::confirmed_erasures::ExcludedReplica;
use crate::repository::history::erased_values::{hash_value, list_erased_values};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::erasure_counts::read_collected_count;
use crate::tables::history::entries::visit_history_oids;
use crate::tables::registers::horizon::Horizon;

const PAGE_LENGTH: usize = 4096;

/// Asks for the receiver's erasure count, and for each name, version and oid whether an erasure has removed that
/// value, and the receiver has its successor and can read all values of the repository. Release 0.6.0 lacks it.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindErasedValues(RepositoryId, Vec<(RefName, u64, ObjectId)>);

impl Rpc for FindErasedValues {
    const PATH: &'static str = "/find-erased-values";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = MembershipDriver;
    type Response = (u64, Vec<bool>);

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Self(repository, values) = self;
        let registers = driver.read_copied_registers(&repository).await?;
        let erasure_count = Horizon::from_registers(&registers).erasure_count;
        let hashes =
            Vec::from_iter(values.iter().map(|(name, version, oid)| hash_value(name, *version, *oid)));
        let mut erased_values = list_erased_values(&registers)?;
        erased_values.retain(|value| hashes.contains(&value.hash));
        // Only the caller may have the objects that an erased value shares with an unreadable one.
        if erased_values.is_empty() || !driver.verify_and_repair_values(&repository, registers).await? {
            return Ok((erasure_count, vec![false; hashes.len()]));
        }
        let objects = driver.context.storage.open_objects(&repository);
        let find_values = move || {
            // If the recovery has lost the successor, only the erased value may reach their common ancestors.
            let successors = Vec::from_iter(erased_values.iter().filter_map(|value| value.successor));
            let pin = objects.pin_objects(&successors)?;
            erased_values.retain(|value| value.successor.is_none_or(|oid| !pin.get_missing().contains(&oid)));
            let erased_hashes = BTreeSet::from_iter(erased_values.iter().map(|value| value.hash));
            Ok((erasure_count, hashes.iter().map(|hash| erased_hashes.contains(hash)).collect()))
        };
        driver.context.run_blocking(find_values).await
    }
}

/// Asks whether an erasure has followed all updates of the caller's data, and the receiver has those and can read all
/// values of the repository. Needs cluster version 8.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindLaterErasure(RepositoryId, ExcludedReplica);

impl Rpc for FindLaterErasure {
    const PATH: &'static str = "/find-later-erasure";
    const TIMEOUT: Duration = FindErasedValues::TIMEOUT;
    type Service = MembershipDriver;
    type Response = bool;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<bool> {
        let Self(repository, replica) = self;
        let registers = driver.read_copied_registers(&repository).await?;
        Ok(replica.precedes_confirmed_erasure(&registers)?
            && driver.verify_and_repair_values(&repository, registers).await?)
    }
}

/// Verifies the objects of the refs and of the history. Blocks.
fn can_read_all_values(
    storage: &Storage,
    repository: &RepositoryId,
    registers: &Registers,
) -> io::Result<bool> {
    let mut roots =
        Vec::from_iter(registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));
    visit_history_oids(storage, repository, &mut |oids| {
        roots.extend(oids);
        Ok(())
    })?;
    Ok(storage.open_objects(repository).list_unreadable_roots(&roots)?.is_empty())
}

impl MembershipDriver {
    async fn read_copied_registers(self: &Arc<Self>, repository: &RepositoryId) -> io::Result<Registers> {
        let (driver, id, mut registers) = (self.clone(), repository.clone(), Registers::default());
        registers
            .merge_registers(self.context.run_blocking(move || driver.read_seat_copy(&id)).await?.registers);
        Ok(registers)
    }

    /// Returns whether `member` proves that the local data of `repository` has only values that it has or that an erasure
    /// has dropped.
    pub(super) async fn has_later_erasure(
        self: &Arc<Self>,
        repository: &RepositoryId,
        member: Option<NodeId>,
    ) -> RpcResult<bool> {
        let (view, member) = (
            self.context.membership.get_view(),
            member.filter(|_| self.context.has_version(ClusterVersion::V8)),
        );
        let Some((member, occupancy)) = member.zip(view.state.occupancies.get(&repository.group)) else {
            return Ok(false);
        };
        let replica =
            ExcludedReplica::new(occupancy, Horizon::read_stored(&self.context.storage, repository)?);
        Ok(self.call_node(member, FindLaterErasure(repository.clone(), replica)).await?)
    }

    /// Returns whether this replica can read all values after it has repaired their objects from the other members.
    async fn verify_and_repair_values(
        self: &Arc<Self>,
        repository: &RepositoryId,
        registers: Registers,
    ) -> RpcResult<bool> {
        let context = &self.context;
        let mut peers = Vec::from_iter(context.require_map()?.list_members(repository.group));
        peers.retain(|node| {
            *node != context.node_id && context.membership.get_view().is_reachable(&**context, *node)
        });
        let (objects, mut previous_oids) = (context.storage.open_objects(repository), None);
        loop {
            let (storage, id, registers) = (context.storage.clone(), repository.clone(), registers.clone());
            if context.run_blocking(move || can_read_all_values(&storage, &id, &registers)).await? {
                return Ok(true);
            }
            // Each repair can reveal more damage below the repaired object.
            let damaged_oids = Some(objects.list_damaged_objects());
            if damaged_oids == previous_oids {
                return Ok(false);
            }
            previous_oids = damaged_oids;
            // Another peer may have supplied the objects.
            if let Err(error) = self.transfer.repair_objects(repository, &peers).await {
                tracing::warn!(?repository, %error, "cannot repair objects from every member");
            }
        }
    }

    /// Returns the current and voted refs for the bundle of `repository`, and whether they may reach erased objects.
    pub(super) async fn list_unerased_refs(
        self: &Arc<Self>,
        repository: &RepositoryId,
        member: Option<NodeId>,
    ) -> RpcResult<(BundleRefs, bool)> {
        let (driver, id) = (self.clone(), repository.clone());
        let read_values = move || driver.read_seat_copy(&id).map(|copy| list_values(&copy));
        let mut values = self.context.run_blocking(read_values).await?;
        let mut may_have_erased_objects = true;
        if let Some(member) =
            member.filter(|node| !self.context.lacks_peer_support(*node, ClusterVersion::V7))
        {
            let collected_count = read_collected_count(&self.context.storage, repository)?;
            let mut results = Vec::new();
            for page in values.chunks(PAGE_LENGTH) {
                let page = page.iter().map(|value| (value.name.clone(), value.version, value.bundle_ref.1));
                let request = FindErasedValues(repository.clone(), page.collect());
                let (erasure_count, page_results) = self.call_node(member, request).await?;
                may_have_erased_objects = erasure_count > collected_count;
                results.extend(page_results);
            }
            let mut results = results.into_iter();
            values.retain(|_| results.next() != Some(true));
        }
        Ok((values.into_iter().map(|value| value.bundle_ref).collect(), may_have_erased_objects))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::repository::history::erased_values::ERASED_VALUES_NAME;
    use crate::retention::tests::wait_for_all_voters;
    use crate::tables::keys::ERASURE_CANDIDATE_PREFIX;
    use crate::test_node::{TestNode, push_blob_to_ref, wait_until};
    use crate::{Credential, RefUpdate, Repository};

    /// Creates, deletes and erases a tag. Returns the request that asks for its value.
    async fn erase_tag(replicas: &[Repository]) -> FindErasedValues {
        wait_for_all_voters(replicas).await;
        let (repository, name) = (&replicas[0], RefName::from_trusted("refs/tags/secret"));
        let oid = push_blob_to_ref(repository, name.clone(), 100).await.unwrap();
        let version = repository.handle.get_registers().get_version(name.as_str());
        let deletion = RefUpdate { name: name.clone(), old_oid: Some(oid), new_oid: None };
        repository.update_refs(&TestNode::build_writer(), &[deletion], true, None).await.unwrap();
        let confirmed = repository.confirm_local_write(Credential::for_node()).await.unwrap();
        confirmed.erase_garbage(Some(Duration::ZERO)).await.unwrap();
        assert!(repository.handle.get_registers().get_value(ERASED_VALUES_NAME).is_some());
        FindErasedValues(repository.get_id().clone(), vec![(name, version, oid)])
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn erasure_leaves_no_candidate_of_a_recorded_value() {
        let nodes = TestNode::start_cluster().await;
        let FindErasedValues(repository, _) = erase_tag(&TestNode::create_repository(&nodes).await).await;
        for node in &nodes {
            let rows =
                node.cluster.context.storage.scan_state(&repository, ERASURE_CANDIDATE_PREFIX, None, 1);
            assert_eq!(rows.unwrap(), []);
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn confirms_an_erased_value_after_the_repair_of_another_object() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, size) = (TestNode::create_repository(&nodes).await, 1 << 20);
        let oid = push_blob_to_ref(&replicas[0], RefName::from_trusted("refs/tags/a"), size).await.unwrap();
        let has_blob =
            |replica: &Repository| replica.handle.objects.pin_objects(&[oid]).unwrap().is_complete();
        wait_until("all replicas have the blob", || replicas.iter().all(has_blob)).await;
        let (request, cluster) = (erase_tag(&replicas).await, &nodes[0].cluster);
        // The blob fills nearly all of the largest data file.
        let entries = fs::read_dir(cluster.context.config.data_directory.join("data")).unwrap();
        let path =
            entries.map(Result::unwrap).max_by_key(|entry| entry.metadata().unwrap().len()).unwrap().path();
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 64], size as u64 / 2).unwrap();

        let (_, results) = request.execute(&cluster.membership, cluster.context.node_id).await.unwrap();
        assert!(cluster.context.storage.get_statistics().corruption_count > 0);
        assert_eq!(results, [true]);
    }
}
