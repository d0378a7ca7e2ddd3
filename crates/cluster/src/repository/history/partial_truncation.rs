//! Converts the retention of an explicit collection to a version horizon for each ref.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use refquorum_types::{NodeId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::retention::Observations;
use crate::retention::rules::TruncationDecision;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::history::entries::{HistoryEntry, build_end_key, decode_entry, decode_name, is_expired};
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::version_horizon::{MAX_HORIZON_SIZE, RefHorizon, estimate_ref_size};
use crate::tables::{ReplicaView, Row};
use crate::{ConfirmedRepository, Error, Repositories, Result};

const PAGE_SIZE: usize = 1024;
/// How long a truncation waits for entries that are dated before its retention to reach that age. An age starts shortly
/// after the date, and omits each restart of its replica.
const PROOF_TIMEOUT: Duration = Duration::from_secs(30);

/// Asks a voter for those of its next entries that have reached `retention` by their age or their date.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListTruncationCandidates {
    repository: RepositoryId,
    start_after: Option<Vec<u8>>,
    retention: Duration,
    /// The date at which the truncation has started.
    date: SystemTime,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CandidatePage {
    rows: Vec<Row>,
    /// The last key that the page covers, or `None` if it covers all remaining ones.
    end_key: Option<Vec<u8>>,
}

impl ListTruncationCandidates {
    fn is_dated_older(&self, entry: &HistoryEntry) -> bool {
        is_expired(entry.get_change_time(), self.date, self.retention)
    }

    fn read_page(&self, replica: &ReplicaView<'_>) -> io::Result<CandidatePage> {
        let start_after = self.start_after.as_deref();
        let page = replica.storage.scan_state(&self.repository, HISTORY_PREFIX, start_after, PAGE_SIZE)?;
        let (end_key, mut rows) = (page.get(PAGE_SIZE - 1).map(|(key, _)| key.clone()), Vec::new());
        for (key, value) in page {
            let entry = decode_entry(&key, &value)?;
            if (self.is_dated_older(&entry) || entry.observed_at.compute_age(replica.now) >= self.retention)
                && !replica.truncations.is_truncated(&decode_name(&key)?, &entry)
            {
                rows.push((key, value));
            }
        }
        Ok(CandidatePage { rows, end_key })
    }
}

impl Rpc for ListTruncationCandidates {
    const PATH: &'static str = "/list-purge-candidates";
    type Service = Repositories;
    type Response = CandidatePage;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<CandidatePage> {
        let repository = self.repository.clone();
        repositories.replicas.read_as_voter(&repository, move |replica| self.read_page(replica)).await
    }
}

impl ConfirmedRepository {
    /// Truncates the entries for which three replicas have observed `retention`, and all earlier ones of their refs.
    /// Fails if that leaves a value that is dated older. Sets `is_truncated` once a part has taken effect.
    pub(super) async fn truncate_old_entries(
        &self,
        retention: Duration,
        is_truncated: &mut bool,
    ) -> Result<()> {
        let (context, deadline) = (&self.repositories.context, Instant::now() + PROOF_TIMEOUT);
        let (repository, date) = (self.handle.id.clone(), context.estimate_cluster_time());
        let mut request = ListTruncationCandidates { repository, start_after: None, retention, date };
        let (mut refs, mut size) = (BTreeMap::new(), 0);
        loop {
            let CandidatePage { rows, end_key } = self.read_candidates(&request).await?;
            let horizons = self.prove_candidates(&request, rows, deadline).await?;
            request.start_after = match end_key {
                Some(key) if horizons.contains_key(&decode_name(&key)?) => Some(build_end_key(&key)),
                end_key => end_key,
            };
            for (name, horizon) in horizons {
                if size + estimate_ref_size(&name) > MAX_HORIZON_SIZE {
                    self.raise_version_horizon(&refs).await?;
                    (refs, size, *is_truncated) = (BTreeMap::new(), 0, true);
                }
                size += estimate_ref_size(&name);
                refs.insert(name, horizon);
            }
            if request.start_after.is_none() {
                // Even without refs, the write makes each replica delete its orphaned entries.
                return self.raise_version_horizon(&refs).await.inspect(|()| *is_truncated = true);
            }
        }
    }

    /// Merges the pages of all voters that answer, in the range that each of them covers.
    async fn read_candidates(&self, request: &ListTruncationCandidates) -> Result<CandidatePage> {
        let responses = self.repositories.call_all_voters(self.handle.id.group, request.clone());
        let pages: Vec<CandidatePage> = responses.collect().await;
        if pages.len() < QUORUM_SIZE {
            let cause = format!("{} of the required {QUORUM_SIZE} replicas sent their history", pages.len());
            return Err(self.repositories.context.build_no_quorum_error(cause));
        }
        let end_key = pages.iter().filter_map(|page| page.end_key.clone()).min();
        let mut candidates = BTreeMap::<_, (HistoryEntry, Vec<u8>)>::new();
        for (key, value) in pages.into_iter().flat_map(|page| page.rows) {
            let entry = decode_entry(&key, &value)?;
            if end_key.as_ref().is_none_or(|end_key| key <= *end_key)
                && candidates.get(&key).is_none_or(|(other, _)| other.get_priority() < entry.get_priority())
            {
                candidates.insert(key, (entry, value));
            }
        }
        Ok(CandidatePage {
            rows: candidates.into_iter().map(|(key, (_, value))| (key, value)).collect(),
            end_key,
        })
    }

    /// Returns the horizons that the observations of `rows` prove. The newest entry of each ref comes first.
    async fn prove_candidates(
        &self,
        request: &ListTruncationCandidates,
        rows: Vec<Row>,
        deadline: Instant,
    ) -> Result<BTreeMap<RefName, RefHorizon>> {
        let (collector, retention) = (&self.repositories.collector, request.retention);
        loop {
            let is_final = |result: &Observations| result.has_proven_age(retention);
            let results = collector.observe_rows(&self.handle.id, rows.clone(), is_final).await;
            let (mut horizons, mut max_delay) = (BTreeMap::<RefName, RefHorizon>::new(), None);
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            for ((key, value), result) in rows.iter().zip(results) {
                let (name, entry) = (decode_name(key)?, decode_entry(key, value)?);
                match result.decide_truncation(
                    entry.had_majority(),
                    request.is_dated_older(&entry),
                    retention,
                ) {
                    _ if horizons.contains_key(&name) => {}
                    TruncationDecision::RaiseHorizon => {
                        let recovery_epoch = entry.recovery_epoch;
                        horizons.insert(name, RefHorizon { recovery_epoch, end_version: entry.version + 1 });
                    }
                    TruncationDecision::Unproven(delay @ Some(_)) if delay <= Some(remaining_time) => {
                        max_delay = max_delay.max(delay);
                    }
                    // The entry of a creation keeps no value.
                    TruncationDecision::Unproven(delay) if entry.oid.is_some() => {
                        return Err(build_unproven_error(&name, retention, delay));
                    }
                    TruncationDecision::Unproven(_) | TruncationDecision::Skip => {}
                }
            }
            let Some(delay) = max_delay else { return Ok(horizons) };
            tokio::time::sleep(delay).await;
        }
    }
}

fn build_unproven_error(name: &RefName, retention: Duration, delay: Option<Duration>) -> Error {
    let condition = delay
        .map_or("once all replicas are reachable".into(), |delay| format!("in {} s", delay.as_secs() + 1));
    Error::NoQuorum(format!(
        "a replaced value of {name} is dated before retention={retention:?}, but fewer than {QUORUM_SIZE} replicas \
         have observed that age; repeat the collection {condition}, or with a retention of 0"
    ))
}
