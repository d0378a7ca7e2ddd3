//! Detects the loss of a commit between the requests of one `git fetch --unshallow` or `--deepen` in protocol version 0.
//!
//! The first response lists the client's shallow commits that the repository has, even if no ref reaches them, and
//! the client stops treating those as shallow. Its pack request is the same whatever was listed. If such a commit is
//! absent by then, a pack without its parents would corrupt the clone. So a majority remembers each listed commit.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use parking_lot::Mutex;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Repositories;
use crate::encoding::encode_value;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Repository, Result};

/// Longer than the negotiation of a fetch.
const RECORD_LIFETIME: Duration = Duration::from_secs(600);
/// The wait for each further peer once a majority has answered. A restart erases the records of one node.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(100);

/// A replica refuses further records, because an eviction could corrupt a clone.
const MAX_RECORD_COUNT: usize = 1 << 20;

/// The expiry for the hash of each repository and commit.
#[derive(Default)]
pub(crate) struct UnshallowedCommits(Mutex<HashMap<u64, Instant>>);

/// Records the `listed_hashes`, and returns whether any of the `absent_hashes` was recorded before.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExchangeUnshallowed {
    listed_hashes: Vec<u64>,
    absent_hashes: Vec<u64>,
}

impl UnshallowedCommits {
    fn exchange_hashes(&self, request: &ExchangeUnshallowed) -> Result<bool> {
        let (mut expiries, now, listed_count) = (self.0.lock(), Instant::now(), request.listed_hashes.len());
        if expiries.len() + listed_count > expiries.capacity().min(MAX_RECORD_COUNT) {
            expiries.retain(|_, expiry| now < *expiry);
            if expiries.len() + listed_count > MAX_RECORD_COUNT {
                return Err(Error::Overloaded(format!(
                    "recent fetches have unshallowed {MAX_RECORD_COUNT} commits in protocol version 0"
                )));
            }
        }
        let is_recorded =
            request.absent_hashes.iter().any(|hash| expiries.get(hash).is_some_and(|expiry| now < *expiry));
        expiries.extend(request.listed_hashes.iter().map(|hash| (*hash, now + RECORD_LIFETIME)));
        Ok(is_recorded)
    }
}

impl Rpc for ExchangeUnshallowed {
    const PATH: &'static str = "/unshallowed";
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        Ok(repositories.unshallowed_commits.exchange_hashes(&self)?)
    }
}

impl Repository {
    /// Must precede a response that lists `oids` as unshallowed and leaves the pack to another request.
    pub async fn record_unshallowed(&self, oids: &[ObjectId]) -> Result<()> {
        self.exchange_unshallowed(oids, &[]).await.map(drop)
    }

    /// Fails if an earlier response may have listed one of the client's `absent_oids` as unshallowed.
    pub async fn check_not_unshallowed(&self, absent_oids: &[ObjectId]) -> Result<()> {
        if self.exchange_unshallowed(&[], absent_oids).await? {
            return Err(Error::Overloaded(format!(
                "a shallow commit of the client was removed during a fetch; retry in {} s or use protocol version 2",
                RECORD_LIFETIME.as_secs()
            )));
        }
        Ok(())
    }

    async fn exchange_unshallowed(&self, listed_oids: &[ObjectId], absent_oids: &[ObjectId]) -> Result<bool> {
        if listed_oids.is_empty() && absent_oids.is_empty() {
            return Ok(false);
        }
        let request = ExchangeUnshallowed {
            listed_hashes: self.compute_hashes(listed_oids),
            absent_hashes: self.compute_hashes(absent_oids),
        };
        let (mut is_recorded, mut voter_count) =
            (self.repositories.unshallowed_commits.exchange_hashes(&request)?, 1);
        let mut responses = pin!(self.repositories.call_voters(self.handle.id.group, request));
        while let Some((_, is_peer_recorded)) = match voter_count >= QUORUM_SIZE {
            true => tokio::time::timeout(MINORITY_TIMEOUT, responses.next()).await.ok().flatten(),
            false => responses.next().await,
        } {
            (is_recorded, voter_count) = (is_recorded || is_peer_recorded, voter_count + 1);
        }
        if voter_count < QUORUM_SIZE {
            return Err(Error::NoQuorum(format!("{voter_count} replicas answer, expected {QUORUM_SIZE}")));
        }
        Ok(is_recorded)
    }

    fn compute_hashes(&self, oids: &[ObjectId]) -> Vec<u64> {
        let repository_hash = u64::from(crc32fast::hash(&encode_value(&self.handle.id)));
        let get_prefix = |oid: &ObjectId| oid.as_bytes().first_chunk().copied().map_or(0, u64::from_be_bytes);
        oids.iter().map(|oid| get_prefix(oid) ^ repository_hash).collect()
    }
}
