//! Finds the refs that may be the rest of a discarded push which neither a register nor a history identifies.
//!
//! A later update has replaced the diverged ref of such a push. Its other refs have a lower version than that update,
//! and only the replicas of the discarded side have them. So have the unrelated updates of that side.

use std::collections::BTreeMap;
use std::sync::Arc;

use refquorum_replication::{Register, Registers, SeatCopy};
use refquorum_types::{NodeId, RefName};

use super::Divergences;
use super::previous_values::{NAMES_PER_REQUEST, ReadChanges};
use crate::replica_host::ReplicaHandle;
use crate::repository::history::has_history;
use crate::rpc::{RpcResult, Service};

/// Returns the names and versions that `own` lacks, and that precede a diverged register in each copy that has them.
fn list_candidates(own: &Registers, copies: &[SeatCopy]) -> Vec<(RefName, u64)> {
    let is_diverged = |(name, register): &&(RefName, Register)| {
        own.get_register(name.as_str())
            .is_some_and(|own| own.version == register.version && own.transaction != register.transaction)
    };
    let mut writes = BTreeMap::new();
    for copy in copies {
        let end_version =
            copy.registers.iter().filter(is_diverged).map(|(_, register)| register.version).max();
        for (name, register) in &copy.registers {
            if has_history(name)
                && register.version > own.get_version(name.as_str())
                && register.value.as_ref() != own.get_value(name.as_str())
            {
                *writes.entry((name.clone(), register.version)).or_insert(true) &=
                    Some(register.version) < end_version;
            }
        }
    }
    writes.into_iter().filter(|(_, is_candidate)| *is_candidate).map(|(write, _)| write).collect()
}

impl Divergences {
    pub(super) async fn find_unattributed_writes(
        self: &Arc<Self>,
        handle: &ReplicaHandle,
        sources: &[NodeId],
        copies: Arc<[SeatCopy]>,
    ) -> RpcResult<Vec<RefName>> {
        let (own, mut names) = (handle.get_registers().clone(), Vec::new());
        let task_registers = own.clone();
        let candidates =
            self.get_context().run_blocking(move || list_candidates(&task_registers, &copies)).await;
        for writes in candidates.chunks(NAMES_PER_REQUEST) {
            let mut writes = writes.to_vec();
            for &node in sources {
                let mut histories =
                    self.call_node(node, ReadChanges(handle.id.clone(), writes.clone())).await?.into_iter();
                writes.retain(|_| histories.next().is_none_or(|entries| entries.is_empty()));
            }
            for (name, _) in writes {
                let own_oid = own.get_register(name.as_str()).and_then(Register::get_oid);
                tracing::warn!(repository = ?handle.id, %name, ?own_oid, "only the discarded side has updated a ref");
                names.push(name);
            }
        }
        Ok(names)
    }
}
