//! Keeps the refs that an erasure has removed out of the bundles of excluded data.
//!
//! A value is omitted only if it was replaced before a purge that preceded the recovery. Any other may be the only copy
//! of an acknowledged update, so it is saved and reported. See `journal/bugs/b254-excluded-bundles-and-erasure.md`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::{Registers, SeatCopy};
use refquorum_storage::Storage;
use refquorum_types::{ClusterVersion, Epoch, NodeId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::excluded_data::{BundleRefs, list_values};
use crate::maintenance::erasure::read_collected_count;
use crate::membership::MembershipDriver;
use crate::repository::history::Horizon;
use crate::repository::history::entries::scan_entries;
use crate::rpc::{Rpc, RpcResult, Service};

const PAGE_LENGTH: usize = 4096;

/// Asks for the receiver's horizon, and for each name and version whether the receiver has replaced that version
/// before its last purge. Needs cluster version 7.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindPurgedVersions(RepositoryId, Vec<(RefName, u64)>);

impl Rpc for FindPurgedVersions {
    const PATH: &'static str = "/find-purged-versions";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = (Horizon, Vec<bool>);

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Self(repository, versions), storage) = (self, driver.context.storage.clone());
        let (reader, id) = (driver.clone(), repository.clone());
        let copy = driver.context.run_blocking(move || reader.read_seat_copy(&id)).await?;
        storage.wait_until_indexed(storage.get_last_position()).await;
        let find_versions = move || {
            let mut registers = Registers::default();
            registers.merge_registers(copy.registers);
            let horizon = Horizon::from_registers(&registers);
            let is_purged = |(name, version): (RefName, u64)| {
                // A source of the recovery can have the horizon and lack an earlier update. The recovered replicas
                // then reuse the version of that update, which leaves an entry that is not purged.
                let entries = scan_entries(&storage, &repository, &name, version + 1, 1)?;
                Ok(registers.get_version(name.as_str()) > version
                    && entries.iter().all(|entry| horizon.is_purged(entry)))
            };
            Ok((horizon, versions.into_iter().map(is_purged).collect::<io::Result<_>>()?))
        };
        driver.context.run_blocking(find_versions).await
    }
}

/// Returns the highest purge count that the horizon, a vote or the last change of a ref in `copy` has.
fn read_known_purge_count(storage: &Storage, repository: &RepositoryId, copy: &SeatCopy) -> io::Result<u128> {
    let vote_counts = copy.votes.iter().map(|vote| vote.accept_time.unwrap_or_default().purge_count);
    let mut purge_count = vote_counts.fold(Horizon::read_stored(storage, repository)?.purge_count, u128::max);
    for (name, register) in &copy.registers {
        let entries = scan_entries(storage, repository, name, register.version, 1)?;
        purge_count = entries.iter().map(|entry| entry.purge_count).fold(purge_count, u128::max);
    }
    Ok(purge_count)
}

impl MembershipDriver {
    /// Returns the current and voted refs for the bundle of `repository`, and whether they may reach erased objects.
    /// `end_epoch` is that of the recovery which ended the generation of the local data, if the map has it.
    pub(super) async fn list_unerased_refs(
        self: &Arc<Self>,
        repository: &RepositoryId,
        member: Option<NodeId>,
        end_epoch: Option<Epoch>,
    ) -> RpcResult<(BundleRefs, bool)> {
        let (driver, id) = (self.clone(), repository.clone());
        let read_replica = move || {
            let copy = driver.read_seat_copy(&id)?;
            io::Result::Ok((list_values(&copy), read_known_purge_count(&driver.context.storage, &id, &copy)?))
        };
        let (mut values, known_purge_count) = self.context.run_blocking(read_replica).await?;
        let mut may_have_erased_objects = true;
        if let Some(member) = member.filter(|_| self.context.has_version(ClusterVersion::V7)) {
            let find_purged_versions =
                |versions| self.call_node(member, FindPurgedVersions(repository.clone(), versions));
            let (horizon, _) = find_purged_versions(Vec::new()).await?;
            may_have_erased_objects =
                horizon.erasure_count > read_collected_count(&self.context.storage, repository)?;
            // A purge first applies all earlier updates on a majority. One after the recovery says nothing of the
            // excluded updates, whose versions the recovered replicas have used again.
            let purge_epoch = Epoch((horizon.purge_count >> u64::BITS) as u64);
            if may_have_erased_objects
                && known_purge_count < horizon.purge_count
                && Some(purge_epoch) < end_epoch
            {
                let mut results = Vec::new();
                for page in values.chunks(PAGE_LENGTH) {
                    let versions = page.iter().map(|value| (value.name.clone(), value.version)).collect();
                    results.extend(find_purged_versions(versions).await?.1);
                }
                let mut results = results.into_iter();
                values.retain(|_| results.next() != Some(true));
            }
        }
        Ok((values.into_iter().map(|value| value.bundle_ref).collect(), may_have_erased_objects))
    }
}
