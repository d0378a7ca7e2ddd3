//! Finds the values that refs had before a discarded transaction, in the histories of version 0.1.0.
//!
//! That version merged the other writes of the transaction into every replica, so no register has these values.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use refquorum_replication::{DiscardedWrite, Value};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Divergences;
use crate::replica_host::ReplicaHandle;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{HistoryEntry, scan_entries};

pub(super) const NAMES_PER_REQUEST: usize = 16;
const MAX_ENTRY_COUNT: usize = 1024;

/// Returns for each name the entries that lead to the version, newest first, or none unless version 0.1.0 wrote that.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadChanges(pub RepositoryId, pub Vec<(RefName, u64)>);

impl Rpc for ReadChanges {
    const PATH: &'static str = "/read-changes";
    type Service = Divergences;
    type Response = Vec<Vec<HistoryEntry>>;

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = service.get_context().storage.clone();
        let read_entries = move |(name, version): (RefName, u64)| -> io::Result<_> {
            let mut entries = scan_entries(&storage, &self.0, &name, version, MAX_ENTRY_COUNT)?;
            entries.retain(|entry| entry.next_oid.is_some());
            let is_exact = entries.first().is_some_and(|entry| entry.version + 1 == version);
            Ok(if is_exact { entries } else { Vec::new() })
        };
        let read_all = move || self.1.into_iter().map(read_entries).collect::<io::Result<_>>();
        Ok(service.get_context().run_blocking(read_all).await?)
    }
}

/// Returns the value before `write`, and the node whose history retains it. `histories` starts with the kept node's.
///
/// The earliest entry is from a replica that applied the write, and has its exact old value. The kept node's value
/// prevails if that replica never had it, because the kept side has then written the ref too.
fn select_previous_oid(
    write: &DiscardedWrite,
    histories: &[(NodeId, &[HistoryEntry])],
) -> Option<(NodeId, Option<ObjectId>)> {
    let with_entries = histories.iter().filter(|(_, entries)| !entries.is_empty());
    let (node, entries) = with_entries.min_by_key(|(_, entries)| entries[0].time)?;
    let (kept_node, kept_entries) = histories[0];
    let kept_oid = write.own_value.as_ref().map(|value| value.as_ref().and_then(Value::get_oid));
    match kept_oid.or(kept_entries.first().map(|entry| entry.oid)) {
        Some(oid) if entries.iter().all(|entry| entry.oid != oid) => Some((kept_node, oid)),
        _ => Some((*node, entries[0].oid)),
    }
}

impl Divergences {
    /// Omits the writes for which no replica has an entry. The pins keep the objects of the values.
    pub(super) async fn find_previous_values(
        self: &Arc<Self>,
        handle: &ReplicaHandle,
        sources: &[NodeId],
        writes: &[DiscardedWrite],
    ) -> RpcResult<(BTreeMap<RefName, Option<Value>>, Vec<Pin>)> {
        let (own_node, mut values, mut pins) = (self.get_context().node_id, BTreeMap::new(), Vec::new());
        for writes in writes.chunks(NAMES_PER_REQUEST) {
            let versions = writes.iter().map(|write| (write.name.clone(), write.version)).collect();
            let (request, mut responses) = (ReadChanges(handle.id.clone(), versions), Vec::new());
            for &node in [own_node].iter().chain(sources) {
                responses.push((node, self.call_node(node, request.clone()).await?));
            }
            for (index, write) in writes.iter().enumerate() {
                let histories: Vec<_> =
                    responses.iter().map(|(node, lists)| (*node, &lists[index][..])).collect();
                let Some((node, oid)) = select_previous_oid(write, &histories) else { continue };
                let Some(oid) = oid else {
                    values.insert(write.name.clone(), None);
                    continue;
                };
                let mut pin = handle.objects.pin_objects(&[oid])?;
                if !pin.is_complete() && node != own_node {
                    let fetch = self.replicas.fetch_objects(handle, node, vec![oid], Vec::new(), false);
                    pin = fetch
                        .await
                        .map_err(|_| format!("cannot fetch the previous value {oid} of {}", write.name))?;
                }
                let (_, target) = self.replicas.transfer.build_reader(&handle.transfer).peel_object(&oid)?;
                values.insert(write.name.clone(), Some(Value::Object(target)));
                pins.push(pin);
            }
        }
        Ok((values, pins))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::encoding::encode_value;
    use crate::tables::history::entries::decode_entry;

    #[test]
    fn keeps_the_update_before_a_discarded_one_unless_the_kept_side_has_written_the_ref() {
        let build_oid = |number: u8| Some(ObjectId::from([number; 20]));
        let build_entry = |old: u8, new: u8, seconds| {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
            decode_entry(b"ha\0versions", &encode_value(&(build_oid(old), build_oid(new), time))).unwrap()
        };
        let write = DiscardedWrite { name: RefName::from_trusted("refs/a"), version: 3, own_value: None };
        let [kept_node, other_node] = ["kept", "other"].map(NodeId::from_name);
        let applied = [build_entry(2, 3, 20), build_entry(1, 2, 10)];
        for (kept_old, expected) in [(1, (other_node, build_oid(2))), (9, (kept_node, build_oid(9)))] {
            let histories = [(kept_node, &[build_entry(kept_old, 3, 30)][..]), (other_node, &applied)];
            assert_eq!(select_previous_oid(&write, &histories), Some(expected));
        }
        assert_eq!(select_previous_oid(&write, &[(kept_node, &[]), (other_node, &[])]), None);
    }
}
