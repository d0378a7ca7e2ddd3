//! Copies the archived receipts of all sources with a seat, so that three seats keep holding each of them.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::SourceClaim;
use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::history_copy::Snapshots;
use crate::membership::MembershipDriver;
use crate::repository::receipt_archive::{ArchiveEntry, ArchivePosition};
use crate::rpc::{Rpc, RpcResult, Service};

const MAX_ENTRY_COUNT: usize = 4096;
const MAX_RANGE_COUNT: usize = 1024;
/// The approximate size of the keys and values of one entry.
const ENTRY_SIZE: usize = 300;

/// The entries of one register that follow a position.
type ArchiveRange = (RepositoryId, ArchivePosition);

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportReceipts {
    role: SourceClaim,
    ranges: Vec<ArchiveRange>,
}

impl Rpc for ExportReceipts {
    const PATH: &'static str = "/export-receipts";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    /// The entries of the first ranges. If there are [`MAX_ENTRY_COUNT`], the last of these ranges may have more.
    type Response = Vec<Vec<ArchiveEntry>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<Self::Response> {
        let (Self { role, ranges }, storage) = (self, driver.context.storage.clone());
        // The exported registers may be newer than the index.
        storage.wait_until_indexed(storage.get_last_position()).await;
        let export = move |_: &MembershipDriver| {
            let (mut pages, mut budget) = (Vec::new(), MAX_ENTRY_COUNT);
            for (repository, position) in ranges {
                let entries = position.scan_later_entries(&storage, &repository, budget)?;
                budget -= entries.len();
                pages.push(entries);
                if budget == 0 {
                    break;
                }
            }
            io::Result::Ok(pages)
        };
        Ok(driver.export_data(role, caller, export).await?.value)
    }
}

/// A register that is not full in any snapshot has evicted only receipts that have expired.
fn list_ranges((handle, copies): Snapshots<'_>, is_incremental: bool) -> Vec<ArchiveRange> {
    let local = handle.get_registers();
    let positions = copies.iter().flat_map(|copy| &copy.registers).filter_map(|(name, register)| {
        let version = if is_incremental { local.get_version(name.as_str()) } else { 0 };
        let mut position =
            (register.version > version).then(|| ArchiveEntry::from_register(name, register))??.position;
        position.version = version;
        Some((name, position))
    });
    positions
        .collect::<BTreeMap<_, _>>()
        .into_values()
        .map(|position| (handle.id.clone(), position))
        .collect()
}

impl MembershipDriver {
    /// Like [`Self::copy_history`], this must precede the import of the snapshots.
    pub(crate) async fn copy_receipts(
        self: &Arc<Self>,
        sources: &[(NodeId, SourceClaim)],
        repositories: &[Snapshots<'_>],
        is_incremental: bool,
    ) -> RpcResult<()> {
        let all_ranges: VecDeque<_> =
            repositories.iter().flat_map(|snapshots| list_ranges(*snapshots, is_incremental)).collect();
        for &(source, role) in sources {
            let mut ranges = all_ranges.clone();
            while !ranges.is_empty() {
                let request =
                    ExportReceipts { role, ranges: ranges.iter().take(MAX_RANGE_COUNT).cloned().collect() };
                let pages = self.call_node(source, request).await?;
                // Without a page, the source is a member without data.
                let Some(last_page) = pages.last() else { break };
                let entry_count: usize = pages.iter().map(Vec::len).sum();
                let last_entry = last_page.last().filter(|_| entry_count == MAX_ENTRY_COUNT);
                let rest = last_entry.map(|entry| (ranges[pages.len() - 1].0.clone(), entry.position));
                for ((repository, _), entries) in ranges.drain(..pages.len()).zip(pages) {
                    let mut batch = StateBatch::new();
                    entries.iter().for_each(|entry| entry.add_to_batch(&mut batch));
                    if !batch.is_empty() {
                        self.context.storage.append_batch(&repository, batch);
                    }
                }
                rest.into_iter().for_each(|rest| ranges.push_front(rest));
                let transfer = self.transfer.clone();
                self.context
                    .run_blocking(move || transfer.wait_for_copy_capacity(entry_count * ENTRY_SIZE))
                    .await;
            }
        }
        Ok(())
    }
}
