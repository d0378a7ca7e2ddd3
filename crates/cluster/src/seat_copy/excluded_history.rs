//! Finds the replaced values that only the data which a recovery has excluded retains.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{NodeId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::excluded_data::BundleRefs;
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{HistoryEntry, decode_entry, decode_name, scan_entries};
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::version_horizon::Truncations;

const PAGE_LENGTH: usize = 4096;

/// Asks for each entry whether the receiver has its value in an entry of that version, or has truncated it.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindKnownEntries(RepositoryId, Vec<(RefName, HistoryEntry)>);

impl Rpc for FindKnownEntries {
    const PATH: &'static str = "/find-known-entries";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Vec<bool>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Vec<bool>> {
        let (Self(repository, entries), storage) = (self, driver.context.storage.clone());
        let find_entries = move || {
            let truncations = Truncations::read_stored(&storage, &repository)?;
            let is_known = |(name, entry): (RefName, HistoryEntry)| {
                // A version can have an entry of version 0.1.0 beside a later one.
                let own_entries = scan_entries(&storage, &repository, &name, entry.version + 1, 2)?;
                Ok(truncations.has_truncated_entry(&storage, &repository, &name, &entry)?
                    || own_entries.iter().any(|own| own.oid == entry.oid))
            };
            entries.into_iter().map(is_known).collect::<io::Result<_>>()
        };
        Ok(driver.context.run_blocking(find_entries).await?)
    }
}

impl MembershipDriver {
    /// Returns a ref for each value in the local history that is within its retention, and that `member` lacks.
    pub(crate) async fn list_excluded_values(
        self: &Arc<Self>,
        repository: &RepositoryId,
        member: Option<NodeId>,
    ) -> RpcResult<BundleRefs> {
        let (context, mut refs, mut start_after) = (&self.context, Vec::new(), None::<Vec<u8>>);
        let (truncations, now) =
            (Truncations::read_stored(&context.storage, repository)?, context.get_running_time());
        let is_retained = |name: &RefName, entry: &HistoryEntry| {
            !truncations.is_truncated(name, entry)
                && entry.observed_at.compute_age(now) < context.config.retention
        };
        loop {
            let (storage, id) = (context.storage.clone(), repository.clone());
            let scan_page =
                move || storage.scan_state(&id, HISTORY_PREFIX, start_after.as_deref(), PAGE_LENGTH);
            let mut page = context.run_blocking(scan_page).await?;
            let entries = page.iter().map(|(key, value)| Ok((decode_name(key)?, decode_entry(key, value)?)));
            let mut entries: Vec<_> = entries.collect::<io::Result<_>>()?;
            entries.retain(|(name, entry)| entry.oid.is_some() && is_retained(name, entry));
            if let Some(member) = member.filter(|_| !entries.is_empty()) {
                let request = FindKnownEntries(repository.clone(), entries.clone());
                let mut results = self.call_node(member, request).await?.into_iter();
                entries.retain(|_| results.next() != Some(true));
            }
            for (name, HistoryEntry { version, oid, .. }) in entries {
                refs.extend(oid.map(|oid| (format!("refs/history/{version}-{oid}/{name}"), oid)));
            }
            let Some((last_key, _)) = page.pop() else {
                refs.dedup();
                return Ok(refs);
            };
            start_after = Some(last_key);
        }
    }
}
