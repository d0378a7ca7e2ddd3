//! The replicated proof that an erasure has dropped the whole history while every replica had all earlier updates.
//!
//! Each node learns the erasure count in the erasure, and the members then confirm their completeness. So a replica with
//! the proof has every update of any data with a lower count, which therefore needs no bundle.

use std::io;

use refquorum_membership::Occupancy;
use refquorum_replication::{Registers, Value};
use refquorum_types::{ClusterVersion, Epoch};
use serde::{Deserialize, Serialize};

use crate::ConfirmedRepository;
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::rpc::RpcResult;
use crate::tables::registers::horizon::Horizon;

/// The value is a list of [`ConfirmedErasure`], newest first, with one per recovery. Needs cluster version 8.
pub(crate) const CONFIRMED_ERASURES_NAME: &str = "refs/.confirmed-erasures";
const MAX_ERASURE_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConfirmedErasure {
    /// The generation and the epoch of the group's latest recovery. Data from before it can have lost updates.
    generation: u64,
    min_epoch: Epoch,
    /// The epoch of the group in the erasure.
    max_epoch: Epoch,
    erasure_count: u64,
}

#[cfg(test)]
refquorum_golden::register_type!("confirmed-erasure", ConfirmedErasure);

/// Identifies the data of one repository that a recovery has excluded.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ExcludedReplica {
    generation: u64,
    since_epoch: Epoch,
    erasure_count: u64,
}

impl ExcludedReplica {
    pub fn new(occupancy: &Occupancy, Horizon { erasure_count, .. }: Horizon) -> Self {
        Self { generation: occupancy.generation, since_epoch: occupancy.since_epoch, erasure_count }
    }

    /// Returns whether `registers` have the proof of an erasure that has followed all updates of this data.
    pub fn precedes_confirmed_erasure(self, registers: &Registers) -> io::Result<bool> {
        let data = registers.get_value(CONFIRMED_ERASURES_NAME).and_then(Value::get_data);
        let erasures: Vec<ConfirmedErasure> = data.map_or(Ok(Vec::new()), |data| decode_value(data))?;
        Ok(erasures.iter().any(|erasure| {
            erasure.generation == self.generation
                && (erasure.min_epoch..=erasure.max_epoch).contains(&self.since_epoch)
                && erasure.erasure_count > self.erasure_count
        }))
    }
}

impl ConfirmedRepository {
    /// Describes the erasure whose count this replica has just raised. Returns `None` before cluster version 8.
    pub(crate) fn describe_erasure(&self) -> Option<ConfirmedErasure> {
        let (context, group) = (&self.repositories.context, self.handle.id.group);
        let map = context.membership.get_map().filter(|_| context.has_version(ClusterVersion::V8))?;
        let recovery = map.recoveries.get(&group);
        Some(ConfirmedErasure {
            generation: recovery.map_or(0, |recovery| recovery.generation),
            min_epoch: recovery.map_or(Epoch(0), |recovery| recovery.epoch),
            max_epoch: map.get_group(group)?.epoch,
            erasure_count: Horizon::from_registers(&self.handle.get_registers()).erasure_count,
        })
    }

    /// Writes the proof of `erasure`, which has had a retention of 0 and has succeeded on all nodes.
    pub(crate) async fn record_confirmed_erasure(&self, erasure: ConfirmedErasure) -> RpcResult<()> {
        let has_same_recovery = move |other: &ConfirmedErasure| {
            (other.generation, other.min_epoch) == (erasure.generation, erasure.min_epoch)
        };
        self.confirm_completeness().await?;
        let build_data = async |old: Option<Value>| {
            let data = old.as_ref().and_then(Value::get_data);
            let mut erasures: Vec<ConfirmedErasure> =
                data.map_or(Ok(Vec::new()), |data| decode_for_update(data))?;
            // A recovery since the start of the erasure may have lost earlier updates.
            if !self.describe_erasure().as_ref().is_some_and(has_same_recovery)
                || erasures
                    .iter()
                    .any(|other| has_same_recovery(other) && other.erasure_count >= erasure.erasure_count)
            {
                return Ok(None);
            }
            erasures.retain(|other| !has_same_recovery(other));
            erasures.insert(0, erasure);
            erasures.truncate(MAX_ERASURE_COUNT);
            Ok(Some(encode_value(&erasures).into()))
        };
        Ok(self.update_horizon_register(CONFIRMED_ERASURES_NAME, build_data).await?)
    }
}
