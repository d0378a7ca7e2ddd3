//! Keeps the refs that an erasure has removed out of the bundles of excluded data.
//!
//! A value is omitted only if an erasure has recorded its removal. Any other may be the only copy of an acknowledged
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
use crate::repository::history::erased_values::{hash_value, list_erased_values};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::erasure_counts::read_collected_count;
use crate::tables::history::entries::visit_history_oids;
use crate::tables::registers::horizon::Horizon;

const PAGE_LENGTH: usize = 4096;

/// Asks for the receiver's erasure count, and for each name, version and oid whether an erasure has removed that
/// value, and the receiver has its successor and can read all values of the repository. Needs cluster version 7.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindErasedValues(RepositoryId, Vec<(RefName, u64, ObjectId)>);

impl Rpc for FindErasedValues {
    const PATH: &'static str = "/find-erased-values";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = MembershipDriver;
    type Response = (u64, Vec<bool>);

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Self(repository, values), reader) = (self, driver.clone());
        let find_values = move || {
            let mut registers = Registers::default();
            registers.merge_registers(reader.read_seat_copy(&repository)?.registers);
            let mut erased_values = list_erased_values(&registers)?;
            // If the recovery has lost the successor, only the erased value may reach their common ancestors.
            let successors = Vec::from_iter(erased_values.iter().filter_map(|value| value.successor));
            let pin = reader.context.storage.open_objects(&repository).pin_objects(&successors)?;
            erased_values.retain(|value| value.successor.is_none_or(|oid| !pin.get_missing().contains(&oid)));
            let hashes = BTreeSet::from_iter(erased_values.iter().map(|value| value.hash));
            let is_erased = |(name, version, oid)| hashes.contains(&hash_value(&name, version, oid));
            let mut results = Vec::from_iter(values.into_iter().map(is_erased));
            // The same applies to the objects that an erased value shares with an unreadable one.
            if results.contains(&true)
                && !can_read_all_values(&reader.context.storage, &repository, &registers)?
            {
                results.fill(false);
            }
            Ok((Horizon::from_registers(&registers).erasure_count, results))
        };
        driver.context.run_blocking(find_values).await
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
        if let Some(member) = member.filter(|_| self.context.has_version(ClusterVersion::V7)) {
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
