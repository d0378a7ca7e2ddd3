//! Collects the voters' observations of rows, and deletes the rows for which they allow it.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, RepositoryId, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use super::Collector;
use crate::environment::BlockingPool;
use crate::replica_host::majority_read::call_nodes;
use crate::retention::{Observation, Observations};
use crate::rpc::{Rpc, RpcResult};
use crate::tables::{Row, Table, find_table};

const PAGE_SIZE: usize = 1024;

/// Asks a voter what it knows of each row.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ObserveRows(RepositoryId, Vec<Row>);

impl Rpc for ObserveRows {
    const PATH: &'static str = "/observe-rows";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = Collector;
    type Response = Vec<Observation>;

    async fn execute(self, collector: &Arc<Collector>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Self(repository, rows) = self;
        let read = collector.replicas.read_as_voter(&repository, move |replica| {
            rows.iter().map(|row| find_table(&row.0)?.observe_row(replica, row)).collect()
        });
        read.await
    }
}

/// The rows for which a replica asks the voters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PruningScope {
    /// Those that have reached the retention on this replica.
    OverdueRows,
    /// Also those that may be orphaned.
    AllRows,
}

/// The kept rows of which neither three holders nor three voters without them are known.
#[derive(Default)]
pub(crate) struct UndecidedRows {
    pub row_count: usize,
    /// Whether the answer of a further voter could have decided one of them.
    pub lacks_answers: bool,
}

impl Collector {
    /// Asks the voters until `is_final` holds for the observations of each of `rows`, or all have answered or failed.
    pub(crate) async fn observe_rows(
        self: &Arc<Self>,
        repository: &RepositoryId,
        rows: Vec<Row>,
        is_final: impl Fn(&Observations) -> bool,
    ) -> Vec<Observations> {
        let mut results = vec![Observations::default(); rows.len()];
        let voters = self.context.list_coordinators(repository.group).collect();
        let mut responses = pin!(call_nodes(self, voters, ObserveRows(repository.clone(), rows)));
        while !results.iter().all(&is_final)
            && let Some((_, response)) = responses.next().await
        {
            results.iter_mut().zip(response).for_each(|(result, observation)| result.0.push(observation));
        }
        results
    }

    /// Deletes the rows for which `is_selected` holds, without asking a peer.
    pub(crate) async fn delete_selected_rows(
        &self,
        repository: &RepositoryId,
        table: Table,
        is_selected: impl Fn(&Row) -> io::Result<bool> + Send + 'static,
    ) -> io::Result<()> {
        let (storage, repository) = (self.context.storage.clone(), repository.clone());
        let delete_rows = move || {
            let (pacer, mut start_after) = (storage.create_pacer(), None::<Vec<u8>>);
            loop {
                let page =
                    storage.scan_state(&repository, table.get_prefix(), start_after.as_deref(), PAGE_SIZE)?;
                let mut batch = StateBatch::new();
                for row in &page {
                    if is_selected(row)? {
                        table.delete_row(&mut batch, row)?;
                    }
                }
                if !batch.is_empty() {
                    storage.block_until_indexed(storage.append_batch(&repository, batch))?;
                }
                let Some((last_key, _)) = page.get(PAGE_SIZE - 1) else { return Ok(()) };
                start_after = Some(last_key.clone());
                pacer.pace_task();
            }
        };
        self.context.run_in_pool(BlockingPool::NormalPriority, delete_rows).await
    }

    /// Deletes the rows in `scope` that have expired after `retention`, or are orphaned.
    pub(crate) async fn prune_table(
        self: &Arc<Self>,
        repository: &RepositoryId,
        table: Table,
        retention: Duration,
        scope: PruningScope,
    ) -> io::Result<UndecidedRows> {
        let (storage, mut undecided) = (&self.context.storage, UndecidedRows::default());
        storage.wait_until_indexed(storage.get_last_position()).await;
        let mut start_after = None::<Vec<u8>>;
        loop {
            let (task_storage, id, now) =
                (storage.clone(), repository.clone(), self.context.get_running_time());
            let scan_candidates = move || {
                let (pacer, mut candidates) = (task_storage.create_pacer(), Vec::new());
                loop {
                    let page = task_storage.scan_state(
                        &id,
                        table.get_prefix(),
                        start_after.as_deref(),
                        PAGE_SIZE,
                    )?;
                    start_after = page.get(PAGE_SIZE - 1).map(|(key, _)| key.clone());
                    for row in page {
                        let summary = table.summarize_row(&row)?;
                        let age = summary.observed_at.compute_age(now);
                        let retention = table.find_row_retention(&row)?.unwrap_or(retention);
                        let is_in_scope =
                            age >= retention || (scope == PruningScope::AllRows && summary.had_majority);
                        candidates.extend(is_in_scope.then_some((row, age, summary.had_majority)));
                    }
                    if start_after.is_none() || !candidates.is_empty() {
                        return io::Result::Ok((candidates, start_after));
                    }
                    pacer.pace_task();
                }
            };
            let candidates;
            (candidates, start_after) =
                self.context.run_in_pool(BlockingPool::NormalPriority, scan_candidates).await?;
            let mut batch = StateBatch::new();
            let rows = candidates.iter().map(|(row, ..)| row.clone()).collect();
            let is_final = |result: &Observations| result.is_orphaned() || result.has_proven_age(retention);
            let results = self.observe_rows(repository, rows, is_final).await;
            for ((row, age, had_majority), result) in candidates.into_iter().zip(results) {
                let retention = table.find_row_retention(&row)?.unwrap_or(retention);
                if result.allows_deletion(age, had_majority, retention) {
                    table.delete_row(&mut batch, &row)?;
                } else if result.get_proven_age().is_none() {
                    undecided.row_count += 1;
                    undecided.lacks_answers |= result.0.len() < SEAT_COUNT;
                }
            }
            if !batch.is_empty() {
                storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
            }
            if start_after.is_none() {
                return Ok(undecided);
            }
        }
    }
}
