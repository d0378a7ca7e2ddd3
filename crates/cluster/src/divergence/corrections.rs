//! Corrects the history of a ref whose two sides version 0.1.0 has merged.
//!
//! The replicas of one side have then recorded a change from their own value to a later value of the other side. They
//! can be a majority, so a resolution gives each replica an exact entry for that change.

use std::sync::Arc;
use std::time::Duration;

use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Divergences;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{HistoryEntry, build_key, encode_entry};
use crate::tables::registers::version_horizon::Truncations;

const PAGE_SIZE: usize = 256;

/// A ref and an entry with its `new_oid`.
pub(super) type Correction = (RefName, HistoryEntry);

/// Returns an exact entry for each change that a listing from some replicas would join to another value: they have
/// recorded another old value, or the previous version has two. It is the earliest that continues that version.
pub(super) fn list_corrections(name: &RefName, mut entries: Vec<HistoryEntry>) -> Vec<Correction> {
    entries.retain(|entry| entry.next_oid.is_some());
    entries.sort_by_key(|entry| (entry.version, entry.time));
    let is_diverged = |same_version: &[HistoryEntry]| {
        same_version.iter().any(|entry| entry.next_oid != same_version[0].next_oid)
    };
    let build_correction = |pair: &[&[HistoryEntry]]| {
        let (previous, current) = (pair[0], pair[1]);
        let exact =
            current.iter().find(|entry| previous.iter().any(|other| other.next_oid == Some(entry.oid)))?;
        let is_needed = is_diverged(previous) || current.iter().any(|other| other.oid != exact.oid);
        // An exact entry would hide the other side of a diverged version. The version of a deletion may be a guess.
        let is_safe = !is_diverged(current) && exact.next_oid != Some(None);
        let entry = HistoryEntry { new_oid: exact.next_oid, next_oid: None, ..exact.clone() };
        (is_needed && is_safe).then(|| (name.clone(), entry))
    };
    let versions: Vec<_> = entries.chunk_by(|left, right| left.version == right.version).collect();
    versions.windows(2).filter_map(build_correction).collect()
}

/// Makes the receiver store the entries, with the objects that it fetches from the other voters.
#[derive(Serialize, Deserialize)]
pub(super) struct StoreCorrections(RepositoryId, Vec<Correction>);

impl Rpc for StoreCorrections {
    const PATH: &'static str = "/store-corrections";
    const TIMEOUT: Duration = Duration::from_mins(20);
    type Service = Divergences;
    type Response = ();

    async fn execute(self, service: &Arc<Divergences>, _caller: NodeId) -> RpcResult<()> {
        let (Self(repository, mut corrections), context) = (self, service.get_context());
        let (handle, storage) = (service.replicas.open_voting_replica(&repository).await?, &context.storage);
        let registers = handle.get_registers().clone();
        let truncations = Truncations::from_registers(&registers)?;
        // A replica that has not passed the version needs the key for its own value.
        corrections.retain(|(name, entry)| {
            registers.get_version(name.as_str()) > entry.version && !truncations.is_truncated(name, entry)
        });
        let oids: Vec<_> = corrections.iter().filter_map(|(_, entry)| entry.oid).collect();
        let mut pins = vec![handle.objects.pin_objects(&oids)?];
        for source in context.list_responsive_replicas(repository.group) {
            let wants = pins.last().expect("there is a pin").get_missing().to_vec();
            if !wants.is_empty() {
                pins.extend(service.replicas.fetch_objects(&handle, source, wants, Vec::new(), false).await);
            }
        }
        let pin = handle.objects.pin_objects(&oids)?;
        if !pin.is_complete() {
            return Err(format!("cannot fetch the replaced values {:?}", pin.get_missing()).into());
        }
        let mut batch = StateBatch::new();
        for (name, entry) in &corrections {
            let key = build_key(name, entry.version);
            if storage.get_state(&repository, &key)?.is_none() {
                batch.put_key(&key, &encode_entry(entry, context.get_running_time()));
                batch.schedule_collection(entry.time + context.config.retention);
            }
        }
        if !batch.is_empty() {
            storage.wait_until_indexed(storage.append_batch(&repository, batch)).await;
        }
        Ok(())
    }
}

impl Divergences {
    /// A failure does not fail the resolution, because a listing needs the entry from only one of three replicas.
    pub(super) async fn send_corrections(
        self: &Arc<Self>,
        repository: &RepositoryId,
        sources: &[NodeId],
        corrections: Vec<Correction>,
    ) {
        for &node in sources.iter().chain([&self.get_context().node_id]) {
            for page in corrections.chunks(PAGE_SIZE) {
                if let Err(error) =
                    self.call_node(node, StoreCorrections(repository.clone(), page.to_vec())).await
                {
                    tracing::warn!(?repository, %node, %error, "cannot correct the history of a diverged ref");
                }
            }
        }
    }
}
