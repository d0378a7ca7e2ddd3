//! Finds the refs that may be the rest of a discarded push which neither a register nor a history identifies.
//!
//! A later update has replaced the diverged ref of such a push. Its other refs have a lower version than that update,
//! and only the replicas of its side have them. So have the unrelated updates of that side. A seat copy merges the two
//! sides, so it first records these refs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use refquorum_replication::{Register, Registers, SeatCopy};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{NodeId, RefName};

use super::Divergences;
use super::previous_values::{NAMES_PER_REQUEST, ReadChanges};
use crate::encoding::{decode_value, encode_value};
use crate::replica_host::ReplicaHandle;
use crate::rpc::{RpcResult, Service};
use crate::tables::history::has_history;
use crate::tables::keys::UNATTRIBUTED_WRITE_PREFIX as RECORD_PREFIX;

const MAX_RECORD_BATCH_LENGTH: usize = 1024;

/// Returns the names and versions that `own` lacks, and that precede a diverged register in one of `copies`.
fn list_candidates(own: &Registers, copies: &[SeatCopy]) -> Vec<(RefName, u64)> {
    let is_diverged = |(name, register): &&(RefName, Register)| {
        own.get_register(name.as_str())
            .is_some_and(|own| own.version == register.version && own.transaction != register.transaction)
    };
    let mut writes = BTreeSet::new();
    for copy in copies {
        let versions = copy.registers.iter().filter(is_diverged).map(|(_, register)| register.version);
        let Some(end_version) = versions.max() else { continue };
        for (name, register) in &copy.registers {
            if has_history(name)
                && (own.get_version(name.as_str()) + 1..end_version).contains(&register.version)
                && register.value.as_ref() != own.get_value(name.as_str())
            {
                writes.insert((name.clone(), register.version));
            }
        }
    }
    writes.into_iter().collect()
}

/// Precedes the import of `copies`. Blocks.
pub(crate) fn record_unattributed_writes(storage: &Storage, handle: &ReplicaHandle, copies: &[SeatCopy]) {
    let own = handle.get_registers().clone();
    for writes in list_candidates(&own, copies).chunks(MAX_RECORD_BATCH_LENGTH) {
        let mut batch = StateBatch::new();
        for write @ (name, _) in writes {
            let own_oid = own.get_register(name.as_str()).and_then(Register::get_oid);
            tracing::warn!(repository = ?handle.id, %name, ?own_oid, "only the other side of a divergence has updated a ref");
            batch.put_key(&[RECORD_PREFIX, name.as_str().as_bytes()].concat(), &encode_value(write));
        }
        storage.append_batch(&handle.id, batch);
    }
}

impl Divergences {
    /// Returns the refs whose newest value is from such a write, of which no source has a history entry.
    pub(super) async fn find_unattributed_writes(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        sources: &[NodeId],
        copies: Arc<[SeatCopy]>,
    ) -> RpcResult<Vec<RefName>> {
        let (storage, task_handle, mut names) =
            (self.get_context().storage.clone(), handle.clone(), Vec::new());
        let read_records = move || {
            record_unattributed_writes(&storage, &task_handle, &copies);
            storage.block_until_indexed(storage.get_last_position())?;
            let records = storage.scan_state(&task_handle.id, RECORD_PREFIX, None, usize::MAX)?;
            let mut writes: Vec<(RefName, u64)> =
                records.iter().map(|(_, value)| decode_value(value)).collect::<io::Result<_>>()?;
            writes
                .retain(|(name, version)| task_handle.get_registers().get_version(name.as_str()) <= *version);
            io::Result::Ok(writes)
        };
        for writes in self.get_context().run_blocking(read_records).await?.chunks(NAMES_PER_REQUEST) {
            let mut writes = writes.to_vec();
            for &node in sources {
                let mut histories =
                    self.call_node(node, ReadChanges(handle.id.clone(), writes.clone())).await?.into_iter();
                writes.retain(|_| histories.next().is_none_or(|entries| entries.is_empty()));
            }
            names.extend(writes.into_iter().map(|(name, _)| name));
        }
        Ok(names)
    }
}
