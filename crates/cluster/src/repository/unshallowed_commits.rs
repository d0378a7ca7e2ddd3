//! Detects a change between the requests of one shallow fetch in protocol version 0 that would corrupt the clone.
//!
//! The requests may reach different nodes, so a majority remembers the [`ListRecord`] of each shallow list.

use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use parking_lot::Mutex;
use refquorum_git::upload_pack::ListRecord;
use refquorum_types::{NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Repositories;
use crate::encoding::encode_value;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Repository, Result};

/// Longer than the negotiation of a fetch.
const RECORD_LIFETIME: Duration = Duration::from_secs(600);
/// The wait for each further peer once a majority has answered.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TABLE_SIZE: usize = 32 << 20;
/// The memory of a record without its bits.
const RECORD_OVERHEAD: usize = 320;

pub(crate) struct UnshallowedCommits {
    table: Mutex<RecordTable>,
    /// The records that a restart has erased would have expired by this time.
    complete_at: Instant,
}

impl UnshallowedCommits {
    pub(crate) fn new(is_restart: bool) -> Self {
        let delay = if is_restart { RECORD_LIFETIME } else { Duration::ZERO };
        Self { table: Mutex::default(), complete_at: Instant::now() + delay }
    }

    /// Returns `None` if only a record that a restart has erased could conflict with `request`.
    fn exchange_record(&self, request: &ExchangeUnshallowed) -> Option<bool> {
        let has_conflict = self.table.lock().exchange_record(request);
        let is_certain =
            has_conflict || request.record.conflict_bits.is_empty() || Instant::now() >= self.complete_at;
        is_certain.then_some(has_conflict)
    }
}

#[derive(Default)]
struct RecordTable {
    /// For the hashes of a repository and a request, the bits of each list with their own expiry, so that a retry does
    /// not renew the list with which it conflicts.
    records: HashMap<(u64, u64), HashMap<Vec<u64>, Instant>>,
    /// The sum of [`measure_record`].
    size: usize,
    /// Until its expiry, each bit counts as listed in a repository whose records have been evicted.
    eviction_expiries: HashMap<u64, Instant>,
}

/// Stores the `listed_bits` of `record`, and returns whether any of its `conflict_bits` was listed before.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExchangeUnshallowed {
    repository_hash: u64,
    record: ListRecord,
}

fn measure_record(bits: &[u64]) -> usize {
    RECORD_OVERHEAD + size_of_val(bits)
}

impl RecordTable {
    fn exchange_record(&mut self, request: &ExchangeUnshallowed) -> bool {
        let ListRecord { request_hash, listed_bits, conflict_bits } = &request.record;
        let (key, now) = ((request.repository_hash, *request_hash), Instant::now());
        let lists = self.records.get(&key).into_iter().flatten();
        let mut earlier_lists = lists.filter(|(_, expiry)| now < **expiry).map(|(bits, _)| bits);
        let is_evicted = self.eviction_expiries.get(&key.0).is_some_and(|expiry| now < *expiry);
        let has_conflict = !conflict_bits.is_empty()
            && (is_evicted
                || earlier_lists.any(|bits| {
                    bits.iter().zip(conflict_bits).any(|(listed, conflict)| listed & conflict != 0)
                }));
        if !listed_bits.is_empty()
            && self
                .records
                .entry(key)
                .or_default()
                .insert(listed_bits.clone(), now + RECORD_LIFETIME)
                .is_none()
        {
            self.size += measure_record(listed_bits);
            if self.size > MAX_TABLE_SIZE {
                self.evict_records(now);
            }
        }
        has_conflict
    }

    /// Frees half of the table: the expired records, and then those of the repositories that take the most.
    fn evict_records(&mut self, now: Instant) {
        self.records.retain(|_, lists| {
            lists.retain(|_, expiry| now < *expiry);
            !lists.is_empty()
        });
        self.eviction_expiries.retain(|_, expiry| now < *expiry);
        let mut sizes = HashMap::<u64, usize>::default();
        for ((repository_hash, _), lists) in &self.records {
            *sizes.entry(*repository_hash).or_default() +=
                lists.keys().map(|bits| measure_record(bits)).sum::<usize>();
        }
        self.size = sizes.values().sum();
        let mut sorted_sizes = Vec::from_iter(sizes.clone());
        sorted_sizes.sort_unstable_by_key(|(_, size)| Reverse(*size));
        for (repository_hash, size) in sorted_sizes {
            if self.size > MAX_TABLE_SIZE / 2 {
                self.size -= size;
                sizes.remove(&repository_hash);
                self.eviction_expiries.insert(repository_hash, now + RECORD_LIFETIME);
            }
        }
        self.records.retain(|(repository_hash, _), _| sizes.contains_key(repository_hash));
    }
}

impl Rpc for ExchangeUnshallowed {
    const PATH: &'static str = "/unshallowed";
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        let has_conflict = repositories.unshallowed_commits.exchange_record(&self);
        Ok(has_conflict.ok_or("a restart has erased the records of recent shallow lists")?)
    }
}

impl Repository {
    /// Must precede the response that has `record`. Fails if its pack may not cover an earlier shallow list.
    pub async fn exchange_list_record(&self, record: ListRecord) -> Result<()> {
        let repository_hash = u64::from(crc32fast::hash(&encode_value(&self.handle.id)));
        let request = ExchangeUnshallowed { repository_hash, record };
        let is_pack_request = !request.record.conflict_bits.is_empty();
        let local_answer = self.repositories.unshallowed_commits.exchange_record(&request);
        let (mut has_conflict, mut voter_count) =
            (local_answer == Some(true), usize::from(local_answer.is_some()));
        let mut responses = pin!(self.repositories.call_voters(self.handle.id.group, request));
        while let Some((_, has_peer_conflict)) = match voter_count >= QUORUM_SIZE {
            true => tokio::time::timeout(MINORITY_TIMEOUT, responses.next()).await.ok().flatten(),
            false => responses.next().await,
        } {
            (has_conflict, voter_count) = (has_conflict || has_peer_conflict, voter_count + 1);
        }
        if voter_count < QUORUM_SIZE && is_pack_request {
            return Err(Error::NoQuorum(format!(
                "{voter_count} replicas answer and have not restarted in the last {} s, expected {QUORUM_SIZE}; \
                 retry later or use protocol version 2",
                RECORD_LIFETIME.as_secs()
            )));
        } else if voter_count < QUORUM_SIZE {
            return Err(Error::NoQuorum(format!("{voter_count} replicas answer, expected {QUORUM_SIZE}")));
        }
        if has_conflict {
            return Err(Error::Overloaded(format!(
                "a collection or an update of a ref has invalidated the shallow list of a fetch; retry in {} s \
                 or use protocol version 2",
                RECORD_LIFETIME.as_secs()
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn expires_a_list_although_its_request_is_repeated() {
        let mut table = RecordTable::default();
        for (listed_word, expected) in [(0b11, true), (0b01, true), (0b01, false)] {
            let record =
                ListRecord { request_hash: 0, listed_bits: vec![listed_word], conflict_bits: Vec::new() };
            table.exchange_record(&ExchangeUnshallowed { repository_hash: 0, record });
            let record = ListRecord { conflict_bits: vec![0b10], ..ListRecord::default() };
            assert_eq!(table.exchange_record(&ExchangeUnshallowed { repository_hash: 0, record }), expected);
            tokio::time::advance(RECORD_LIFETIME * 2 / 3).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rules_out_no_conflict_until_the_records_before_a_restart_have_expired() {
        let commits = UnshallowedCommits::new(true);
        let exchange_record = |listed_bits, conflict_bits| {
            let record = ListRecord { request_hash: 0, listed_bits, conflict_bits };
            commits.exchange_record(&ExchangeUnshallowed { repository_hash: 0, record })
        };
        assert_eq!(exchange_record(vec![0b01], Vec::new()), Some(false));
        assert_eq!([0b01, 0b10].map(|word| exchange_record(Vec::new(), vec![word])), [Some(true), None]);
        tokio::time::advance(RECORD_LIFETIME).await;
        assert_eq!(exchange_record(Vec::new(), vec![0b10]), Some(false));
    }

    /// Shows the open bug B940.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the pack request passes without the record of its list")]
    async fn passes_no_conflicting_pack_after_a_pause_or_a_replacement() {
        let exchange_record = |commits: &UnshallowedCommits, listed_bits, conflict_bits| {
            let record = ListRecord { request_hash: 0, listed_bits, conflict_bits };
            commits.exchange_record(&ExchangeUnshallowed { repository_hash: 0, record })
        };
        let commits = UnshallowedCommits::new(false);
        exchange_record(&commits, vec![1], Vec::new());
        assert_eq!(exchange_record(&commits, Vec::new(), vec![1]), Some(true));
        tokio::time::advance(RECORD_LIFETIME).await;
        let answers = [commits, UnshallowedCommits::new(false)]
            .map(|commits| exchange_record(&commits, Vec::new(), vec![1]));
        assert!(!answers.contains(&Some(false)), "the pack request passes without the record of its list");
    }

    /// Shows the open bug B1187. Bit 1 is a shallow commit that a collection has removed.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a fetch conflicts with the list of another one: has_earlier_fetch=true")]
    async fn passes_the_repetition_of_a_fetch_that_a_collection_has_interrupted() {
        for has_earlier_fetch in [false, true] {
            let commits = UnshallowedCommits::new(false);
            let exchange_record = |listed_bits, conflict_bits| {
                let record = ListRecord { request_hash: 0, listed_bits, conflict_bits };
                commits.exchange_record(&ExchangeUnshallowed { repository_hash: 0, record })
            };
            if has_earlier_fetch {
                exchange_record(vec![0b11], Vec::new());
                assert_eq!(exchange_record(Vec::new(), vec![0b10]), Some(true));
                tokio::time::advance(RECORD_LIFETIME / 2).await;
            }
            exchange_record(vec![0b01], Vec::new());
            assert!(
                exchange_record(Vec::new(), vec![0b10]) == Some(false),
                "a fetch conflicts with the list of another one: has_earlier_fetch={has_earlier_fetch}"
            );
        }
    }

    #[test]
    fn evicts_only_the_repository_that_fills_the_table() {
        let mut table = RecordTable::default();
        let mut exchange_record = |repository_hash, request_hash, listed_bits, conflict_bits| {
            let record = ListRecord { request_hash, listed_bits, conflict_bits };
            let has_conflict = table.exchange_record(&ExchangeUnshallowed { repository_hash, record });
            assert!(table.size <= MAX_TABLE_SIZE, "size={}", table.size);
            has_conflict
        };
        exchange_record(1, 0, vec![0b001], Vec::new());
        for request_hash in 0..100 {
            assert!(!exchange_record(2, request_hash, vec![1; MAX_TABLE_SIZE / 512], Vec::new()));
        }
        exchange_record(1, 0, vec![0b010], Vec::new());
        let conflicts = [0b001, 0b010, 0b100].map(|word| exchange_record(1, 0, Vec::new(), vec![word]));
        assert_eq!(conflicts, [true, true, false]);
        assert!(!exchange_record(1, 1, Vec::new(), vec![1]));
        assert!(exchange_record(2, 0, Vec::new(), vec![1]));
    }
}
