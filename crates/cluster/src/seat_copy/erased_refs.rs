//! Keeps the refs that an erasure has removed out of the bundles of excluded data.
//!
//! A value is omitted only if a completed erasure covers it. Any other may be the only copy of an acknowledged
//! update, so it is saved and reported. See `journal/bugs/b254-excluded-bundles-and-erasure.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::{Registers, SeatCopy};
use refquorum_types::{ClusterVersion, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::excluded_data::{BundleRefs, list_values};
use crate::membership::MembershipDriver;
use crate::repository::history::completed_erasures::{CompletedErasures, hash_value};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::erasure_counts::read_collected_count;
use crate::tables::registers::horizon::Horizon;

fn collect_registers(copy: SeatCopy) -> Registers {
    let mut registers = Registers::default();
    registers.merge_registers(copy.registers);
    registers
}

/// Asks for the receiver's erasure count and completed erasures. Needs cluster version 7.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadErasures(RepositoryId);

impl Rpc for ReadErasures {
    const PATH: &'static str = "/read-erasures";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = (u64, CompletedErasures);

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let reader = driver.clone();
        let read_erasures = move || {
            let registers = collect_registers(reader.read_seat_copy(&self.0)?);
            Ok((
                Horizon::from_registers(&registers).erasure_count,
                CompletedErasures::from_registers(&registers)?,
            ))
        };
        driver.context.run_blocking(read_erasures).await
    }
}

impl MembershipDriver {
    /// Returns the current and voted refs for the bundle of `repository`, and whether they may reach erased objects.
    /// `generation` is that of the excluded data.
    pub(super) async fn list_unerased_refs(
        self: &Arc<Self>,
        repository: &RepositoryId,
        generation: u64,
        member: Option<NodeId>,
    ) -> RpcResult<(BundleRefs, bool)> {
        let (driver, id) = (self.clone(), repository.clone());
        let describe_copy = |copy| (list_values(&copy), Horizon::from_registers(&collect_registers(copy)));
        let (mut values, horizon) =
            self.context.run_blocking(move || driver.read_seat_copy(&id).map(describe_copy)).await?;
        let mut may_have_erased_objects = true;
        if let Some(member) = member.filter(|_| self.context.has_version(ClusterVersion::V7)) {
            let (erasure_count, erasures) = self.call_node(member, ReadErasures(repository.clone())).await?;
            may_have_erased_objects =
                erasure_count > read_collected_count(&self.context.storage, repository)?;
            if erasures.erasure_counts.get(&generation).is_some_and(|count| horizon.erasure_count < *count) {
                values.clear();
            }
            let hashes = BTreeSet::from_iter(erasures.value_hashes);
            values.retain(|value| {
                !hashes.contains(&hash_value(&value.name, value.version, value.bundle_ref.1))
            });
        }
        Ok((values.into_iter().map(|value| value.bundle_ref).collect(), may_have_erased_objects))
    }
}
