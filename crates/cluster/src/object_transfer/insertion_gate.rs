//! Orders the insertions of objects into a replica with its erasures.
//!
//! An insertion takes a permit first and reads the erasure count second. An erasure raises the count first and waits
//! for the earlier permits second. Each insertion thus either sees the erasure, or ends before its collection.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_replication::Register;
use refquorum_types::RefName;
use tokio::sync::watch;

use crate::tables::registers::catalog::{ROOT_NAME, is_deletion_marker};
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct InsertionGate(Arc<Mutex<GateState>>);

#[derive(Default)]
struct GateState {
    erasure_count: u64,
    is_deleted: bool,
    permit_ids: BTreeSet<u64>,
    next_permit_id: u64,
    /// An erasure has waited for the permits with a lower id.
    awaited_end_id: watch::Sender<u64>,
}

pub(crate) struct InsertionPermit {
    state: Arc<Mutex<GateState>>,
    id: u64,
    /// The erasure count at the time of the acquisition.
    pub erasure_count: u64,
}

impl InsertionGate {
    /// Returns the number of erasures in the replica's registers.
    pub fn get_erasure_count(&self) -> u64 {
        self.0.lock().erasure_count
    }

    pub fn set_erasure_count(&self, erasure_count: u64) {
        self.0.lock().erasure_count = erasure_count;
    }

    pub fn is_deleted(&self) -> bool {
        self.0.lock().is_deleted
    }

    pub fn set_deleted(&self, is_deleted: bool) {
        self.0.lock().is_deleted = is_deleted;
    }

    /// Fails if the repository is permanently deleted.
    pub fn acquire_permit(&self) -> io::Result<InsertionPermit> {
        let mut state = self.0.lock();
        if state.is_deleted {
            return Err(io::Error::other("the repository is permanently deleted"));
        }
        let id = state.next_permit_id;
        state.next_permit_id += 1;
        state.permit_ids.insert(id);
        Ok(InsertionPermit { state: self.0.clone(), id, erasure_count: state.erasure_count })
    }

    /// Waits until the permits that exist at the call are dropped.
    pub async fn wait_for_insertions(&self) {
        let end_id = self.0.lock().next_permit_id;
        self.0.lock().awaited_end_id.send_modify(|id| *id = end_id.max(*id));
        while self.0.lock().permit_ids.first().is_some_and(|id| *id < end_id) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl InsertionPermit {
    /// Returns once an erasure waits for this permit. A holder whose duration a client controls must then drop it.
    pub async fn wait_for_erasure(&self) {
        let mut awaited_end_id = self.state.lock().awaited_end_id.subscribe();
        awaited_end_id.wait_for(|end_id| self.id < *end_id).await.ok();
    }
}

impl Drop for InsertionPermit {
    fn drop(&mut self) {
        self.state.lock().permit_ids.remove(&self.id);
    }
}

/// Passes a register that a replica loads or stores to its `gate`.
pub(crate) fn update_insertion_gate(gate: &InsertionGate, name: &RefName, register: &Register) {
    if name.as_str() == HORIZON_NAME {
        gate.set_erasure_count(Horizon::from_value(register.value.as_ref()).erasure_count);
    } else if *name == *ROOT_NAME {
        gate.set_deleted(is_deletion_marker(name, register.value.as_ref()));
    }
}
