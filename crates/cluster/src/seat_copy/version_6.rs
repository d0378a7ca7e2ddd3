//! The copy requests of cluster version 6: one for each table, without ages.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::SourceAssumption;
use refquorum_types::{NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::table_copy::{ExportRows, ExportedRows, MAX_SCANNED_ROW_COUNT};
use crate::encoding::{decode_value, encode_value};
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::keys::{HISTORY_PREFIX, RECEIPT_ENTRY_PREFIX};
use crate::tables::receipt_archive::{ArchiveEntry, ArchivePosition};
use crate::tables::{Row, RowRange, find_table};

const MAX_RECEIPT_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportHistory {
    role: SourceAssumption,
    ranges: Vec<RowRange>,
}

impl Rpc for ExportHistory {
    const PATH: &'static str = "/export-history";
    const TIMEOUT: Duration = ExportRows::TIMEOUT;
    type Service = MembershipDriver;
    type Response = ExportedRows;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<ExportedRows> {
        ExportRows { role: self.role, ranges: self.ranges }
            .export_rows(driver, caller, MAX_SCANNED_ROW_COUNT)
            .await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportReceipts {
    role: SourceAssumption,
    /// Each stands for the entries of one register that follow a position.
    ranges: Vec<(RepositoryId, ArchivePosition)>,
}

impl Rpc for ExportReceipts {
    const PATH: &'static str = "/export-receipts";
    const TIMEOUT: Duration = ExportRows::TIMEOUT;
    type Service = MembershipDriver;
    /// The entries of the first ranges. If there are [`MAX_RECEIPT_COUNT`], the last of these ranges may have more.
    type Response = Vec<Vec<ArchiveEntry>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<Self::Response> {
        let ranges =
            self.ranges.iter().map(|(repository, position)| position.build_range(repository)).collect();
        let exported =
            ExportRows { role: self.role, ranges }.export_rows(driver, caller, MAX_RECEIPT_COUNT).await?;
        let decode_page = |rows: &Vec<Row>| rows.iter().map(|(_, value)| decode_value(value)).collect();
        Ok(exported.pages.iter().map(decode_page).collect::<io::Result<_>>()?)
    }
}

/// The inverse of [`ArchivePosition::build_range`].
fn convert_receipt_range(range: &RowRange) -> (RepositoryId, ArchivePosition) {
    let hash = range.prefix.last_chunk().expect("the prefix ends with the hash of a register");
    let position = ArchivePosition { register_hash: u128::from_be_bytes(*hash), version: range.min_version };
    (range.repository.clone(), position)
}

impl MembershipDriver {
    /// Requests the leading ranges of `request` that belong to one table.
    pub(super) async fn request_version_6_rows(
        self: &Arc<Self>,
        node: NodeId,
        mut request: ExportRows,
    ) -> RpcResult<ExportedRows> {
        let prefix =
            find_table(request.ranges.first().map_or(HISTORY_PREFIX, |range| &range.prefix))?.get_prefix();
        let range_count = request.ranges.iter().take_while(|range| range.prefix.starts_with(prefix)).count();
        request.ranges.truncate(range_count);
        match prefix {
            HISTORY_PREFIX => {
                Ok(self.call_node(node, ExportHistory { role: request.role, ranges: request.ranges }).await?)
            }
            RECEIPT_ENTRY_PREFIX => {
                let ranges = request.ranges.iter().map(convert_receipt_range).collect();
                let pages = self.call_node(node, ExportReceipts { role: request.role, ranges }).await?;
                let last_entry = pages.iter().flatten().nth(MAX_RECEIPT_COUNT - 1);
                let rest = last_entry
                    .map(|entry| entry.position.build_range(&request.ranges[pages.len() - 1].repository));
                let build_row = |entry: &ArchiveEntry| (entry.position.build_key(), encode_value(entry));
                let pages = pages.iter().map(|entries| entries.iter().map(build_row).collect()).collect();
                Ok(ExportedRows { pages, rest })
            }
            _ => Ok(ExportedRows { pages: vec![Vec::new(); range_count], rest: None }),
        }
    }
}
