//! Copies the rows of the derived tables from all sources with a seat, so that three seats keep holding each row.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::SourceAssumption;
use refquorum_replication::SeatCopy;
use refquorum_storage::{Pin, SpaceUse, StateBatch};
use refquorum_types::{NodeId, ObjectId};
use serde::{Deserialize, Serialize};

use super::import::list_haves;
use super::row_reader::{CopiedRow, ResponseTime, RowReader, take_batch};
use crate::membership::MembershipDriver;
use crate::object_transfer::fetch::Purpose;
use crate::replica_host::ReplicaHandle;
use crate::retention::RunningTime;
use crate::retention::rules::merge_start_times;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::registers::version_horizon::Truncations;
use crate::tables::{CopyDestination, Row, RowRange, RowSummary, TABLES, Table, find_table};

/// The objects of one response are fetched together, so a larger one has more parallel packs.
pub(super) const MAX_SCANNED_ROW_COUNT: usize = 32_768;
const MAX_ROWS_PER_RECORD: usize = 4096;
/// The ages of a row differ slightly between all sources. A copy writes the row again only for a larger difference.
const MAX_IGNORED_AGE_DIFFERENCE: Duration = Duration::from_secs(1);

pub(super) type Source = (NodeId, SourceAssumption);

/// Asks for the rows of ranges of any tables.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportRows {
    pub(super) role: SourceAssumption,
    pub(super) ranges: Vec<RowRange>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ExportedRows {
    /// The rows of the first ranges of the request. It is empty if the source is a member without data.
    pub(super) pages: Vec<Vec<Row>>,
    /// What the last page omits of its range.
    pub(super) rest: Option<RowRange>,
}

impl ExportRows {
    /// Scans up to `budget` rows.
    pub(super) async fn export_rows(
        self,
        driver: &Arc<MembershipDriver>,
        caller: NodeId,
        mut budget: usize,
    ) -> RpcResult<ExportedRows> {
        let (Self { role, ranges }, storage) = (self, driver.context.storage.clone());
        // The exported registers may be newer than the index.
        storage.wait_until_indexed(storage.get_last_position()).await;
        let export = move |_: &MembershipDriver| {
            let mut exported = ExportedRows::default();
            for range in ranges {
                let rows;
                (rows, exported.rest) = find_table(&range.prefix)?.scan_rows(&storage, range, &mut budget)?;
                exported.pages.push(rows);
                if exported.rest.is_some() {
                    break;
                }
            }
            io::Result::Ok(exported)
        };
        Ok(driver.export_data(role, caller, export).await?.value)
    }
}

impl Rpc for ExportRows {
    const PATH: &'static str = "/export-rows";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    /// The running time of the source gives the age of each row.
    type Response = (ExportedRows, RunningTime);

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<Self::Response> {
        Ok((
            self.export_rows(driver, caller, MAX_SCANNED_ROW_COUNT).await?,
            driver.context.get_running_time(),
        ))
    }
}

/// Like [`Snapshots`](crate::tables::Snapshots), with the handle that a fetch of objects needs.
type HandleSnapshots<'a> = (&'a Arc<ReplicaHandle>, &'a [SeatCopy]);

impl MembershipDriver {
    /// Copies the rows of `sources`, with their ages and objects. It must precede the import of the snapshots, so that
    /// the registers of an interrupted copy are never newer than its tables.
    ///
    /// With `is_incremental`, the local tables are complete for this seat up to the local registers.
    pub(crate) async fn copy_tables(
        self: &Arc<Self>,
        sources: &[Source],
        repositories: &[HandleSnapshots<'_>],
        is_incremental: bool,
    ) -> RpcResult<()> {
        let (horizon_archive, other_tables) = TABLES.split_at(1);
        for tables in [horizon_archive, other_tables] {
            self.copy_rows(tables, sources, repositories, is_incremental).await?;
        }
        Ok(())
    }

    async fn copy_rows(
        self: &Arc<Self>,
        tables: &[Table],
        sources: &[Source],
        repositories: &[HandleSnapshots<'_>],
        is_incremental: bool,
    ) -> RpcResult<()> {
        let (context, mut ranges) = (&self.context, Vec::new());
        let repositories: BTreeMap<_, _> =
            repositories.iter().map(|snapshots| (&snapshots.0.id, *snapshots)).collect();
        for table in tables {
            for snapshots in repositories.values() {
                ranges.extend(table.list_ranges((&**snapshots.0, snapshots.1), is_incremental, context));
            }
        }
        for (index, &source) in sources.iter().enumerate() {
            let (now, mut voted_pages) = (context.get_running_time(), Vec::new());
            for &snapshots in repositories.values() {
                let mut rows = Vec::new();
                for table in tables {
                    let voted_rows =
                        table.list_voted_rows(&snapshots.1[index], (&**snapshots.0, snapshots.1), context)?;
                    rows.extend(voted_rows.into_iter().map(|row| CopiedRow { row, start_times: vec![now] }));
                }
                voted_pages.push((snapshots, rows));
            }
            self.store_pages(source, voted_pages).await?;
        }
        let mut readers = Vec::from_iter(sources.iter().map(|_| RowReader::default()));
        while !readers.iter().all(|reader| reader.is_finished(ranges.len())) {
            for (reader, &source) in readers.iter_mut().zip(sources) {
                if let Some(requested) = reader.list_next_ranges(&ranges) {
                    let (response, source_time) = self.request_rows(source, requested).await?;
                    let time = ResponseTime { source_time, local_time: context.get_running_time() };
                    reader.add_response(response, time, ranges.len());
                }
            }
            let batch;
            (batch, readers) = context.run_blocking(move || (take_batch(&mut readers), readers)).await;
            for (rows, &source) in batch?.into_iter().zip(sources) {
                let mut pages = BTreeMap::<_, Vec<_>>::new();
                for (range_index, row) in rows {
                    pages.entry(&ranges[range_index].repository).or_default().push(row);
                }
                let pages = pages.into_iter().map(|(id, rows)| (repositories[id], rows)).collect();
                self.store_pages(source, pages).await?;
            }
        }
        Ok(())
    }

    /// Also returns the running time of the source, from cluster version 7 on.
    async fn request_rows(
        self: &Arc<Self>,
        (node, role): Source,
        ranges: Vec<RowRange>,
    ) -> RpcResult<(ExportedRows, Option<RunningTime>)> {
        let request = ExportRows { role, ranges };
        if !self.context.uses_running_time() {
            return Ok((self.request_version_6_rows(node, request).await?, None));
        }
        let (rows, source_time) = self.call_node(node, request).await?;
        Ok((rows, Some(source_time)))
    }

    async fn store_pages(
        self: &Arc<Self>,
        source: Source,
        pages: Vec<(HandleSnapshots<'_>, Vec<CopiedRow>)>,
    ) -> RpcResult<()> {
        let mut pins = Vec::new();
        for (snapshots, rows) in pages {
            if !rows.is_empty() {
                let rows = self.select_new_rows(snapshots, rows).await?;
                pins.extend(self.store_rows(source, snapshots, rows).await?);
            }
        }
        if !pins.is_empty() {
            // Only the rows keep the objects afterwards, and a collection reads them from the index.
            self.context.storage.wait_until_indexed(self.context.storage.get_last_position()).await;
        }
        Ok(())
    }

    /// Returns the rows to write, with local times.
    async fn select_new_rows(
        &self,
        snapshots: HandleSnapshots<'_>,
        rows: Vec<CopiedRow>,
    ) -> io::Result<Vec<(Row, RowSummary)>> {
        let (storage, repository) = (self.context.storage.clone(), snapshots.0.id.clone());
        let truncations = Truncations::from_snapshots((&**snapshots.0, snapshots.1))?;
        let now = self.context.get_running_time();
        let select_rows = move || {
            let destination =
                CopyDestination { storage: &storage, repository: &repository, truncations: &truncations };
            let mut new_rows = Vec::new();
            for CopiedRow { row, start_times } in rows {
                let table = find_table(&row.0)?;
                let Some(row) = table.redact_copied_row(&storage, row)? else { continue };
                let local = storage.get_state(&repository, &row.0)?.map(|value| (row.0.clone(), value));
                let local_summary = local.as_ref().map(|local| table.summarize_row(local)).transpose()?;
                let local_time = local_summary.as_ref().map(|local| local.observed_at);
                let observed_at = merge_start_times(local_time, &start_times, now);
                if let Some(row) = table.merge_copied_row(row, local.as_ref(), &destination)? {
                    let summary = table.summarize_row(&row)?;
                    new_rows.push((row, RowSummary { observed_at, ..summary }));
                } else if let Some((local, summary)) = local.zip(local_summary)
                    && summary.observed_at.compute_age(observed_at) > MAX_IGNORED_AGE_DIFFERENCE
                    && let Some(local) = table.merge_copied_row(local, None, &destination)?
                {
                    new_rows.push((local, RowSummary { observed_at, ..summary }));
                }
            }
            Ok(new_rows)
        };
        self.context.run_blocking(select_rows).await
    }

    /// Appends `rows` after their objects. Returns the pin of these objects.
    async fn store_rows(
        self: &Arc<Self>,
        source: Source,
        (handle, _): HandleSnapshots<'_>,
        mut rows: Vec<(Row, RowSummary)>,
    ) -> RpcResult<Option<Pin>> {
        if rows.is_empty() {
            return Ok(None);
        }
        let oids: Vec<ObjectId> = rows.iter().filter_map(|(_, summary)| summary.oid).collect();
        let mut pin = self.transfer.pin_objects(&handle.transfer, oids.clone()).await?;
        if !pin.is_complete() {
            let (haves, purpose) = (list_haves(handle, &[]), Purpose::Copy { is_throttled: true });
            self.transfer
                .fetch_history(&handle.transfer, source.0, pin.get_missing(), haves, purpose)
                .await?;
            pin = self.transfer.pin_objects(&handle.transfer, oids).await?;
        }
        if !pin.is_complete() {
            // A source that still has its role lacks only the objects of rows that it has pruned meanwhile.
            self.request_rows(source, Vec::new()).await?;
            let absent_oids: BTreeSet<_> = pin.get_missing().iter().collect();
            rows.retain(|(_, summary)| summary.oid.is_none_or(|oid| !absent_oids.contains(&oid)));
        }
        let size = rows.iter().map(|((key, value), _)| key.len() + value.len()).sum();
        self.context.storage.check_write(size as u64, SpaceUse::Maintenance)?;
        for rows in rows.chunks(MAX_ROWS_PER_RECORD) {
            let mut batch = StateBatch::new();
            for (row, summary) in rows {
                find_table(&row.0)?.put_row(&mut batch, row, summary.observed_at, &self.context)?;
            }
            self.context.storage.append_batch(&handle.id, batch);
        }
        let transfer = self.transfer.clone();
        self.context.run_blocking(move || transfer.wait_for_copy_capacity(size)).await;
        Ok(Some(pin))
    }
}
