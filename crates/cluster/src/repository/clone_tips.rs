//! Remembers the commits that writers have cloned or fetched, for push advertisements. See `journal/push-haves.md`.
//!
//! A depth-1 clone uploads its whole tree unless exactly its commit is advertised, and a full clone uploads
//! the commits since the nearest advertised one. The records stay in memory, and a lost one costs only bytes.

use std::mem::discriminant;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use refquorum_git::ObjectKind;
use refquorum_types::{ClusterVersion, NodeId, ObjectId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::Repository;
use crate::rpc::{Rpc, RpcResult, Service};

const MAX_WRITER_COUNT: usize = 1 << 17;
/// Of each kind, so that frequent fetches do not evict the commit on which the writer's work is based.
const MAX_TIPS_PER_WRITER: usize = 8;
/// Replaces that limit for [`ReceivedTip::Branch`].
pub const MAX_BRANCH_TIP_COUNT: usize = 16;
/// The wait for the peers' records of a writer.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The records of fetches in this interval share one call to each peer.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceivedTip {
    Clone(ObjectId),
    /// The default branch in an incremental fetch.
    Fetch(ObjectId),
    /// Any other commit of a clone or fetch. Needs cluster version 7.
    Branch(ObjectId),
}

impl ReceivedTip {
    pub fn get_oid(self) -> ObjectId {
        let (Self::Clone(oid) | Self::Fetch(oid) | Self::Branch(oid)) = self;
        oid
    }
}

pub(crate) struct CloneTips {
    /// The tips of each repository and writer, newest first.
    tips: Cache<(RepositoryId, u64), Arc<[ReceivedTip]>>,
    /// Prevents concurrent insertions from overwriting each other.
    insertion_lock: Mutex<()>,
    unsent_records: Mutex<HashMap<NodeId, Vec<TipRecord>>>,
}

impl Default for CloneTips {
    fn default() -> Self {
        Self {
            tips: Cache::new(MAX_WRITER_COUNT),
            insertion_lock: Mutex::default(),
            unsent_records: Mutex::default(),
        }
    }
}

impl CloneTips {
    /// Returns whether the tip is new.
    fn insert_tip(&self, TipRecord { repository, writer_hash, tip }: &TipRecord) -> bool {
        let key = (repository.clone(), *writer_hash);
        let _insertion_guard = self.insertion_lock.lock();
        let tips = self.tips.get(&key).unwrap_or_default();
        let is_new = !tips.contains(tip);
        if is_new {
            let is_same_kind = |other: &&ReceivedTip| discriminant(*other) == discriminant(tip);
            let max_count = if matches!(tip, ReceivedTip::Branch(_)) {
                MAX_BRANCH_TIP_COUNT
            } else {
                MAX_TIPS_PER_WRITER
            };
            let same_kind = [tip].into_iter().chain(tips.iter().filter(is_same_kind)).take(max_count);
            let other_kind = tips.iter().filter(|other| !is_same_kind(other));
            self.tips.insert(key, same_kind.chain(other_kind).copied().collect());
        }
        is_new
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct TipRecord {
    repository: RepositoryId,
    writer_hash: u64,
    tip: ReceivedTip,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecordCloneTips(Vec<TipRecord>);

impl Rpc for RecordCloneTips {
    const PATH: &'static str = "/clone-tip";
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        self.0.iter().for_each(|record| _ = repositories.clone_tips.insert_tip(record));
        Ok(())
    }
}

/// Returns the receiver's records of one writer, newest first.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListCloneTips {
    repository: RepositoryId,
    writer_hash: u64,
}

impl Rpc for ListCloneTips {
    const PATH: &'static str = "/list-clone-tips";
    type Service = Repositories;
    type Response = Vec<ReceivedTip>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        Ok(repositories
            .clone_tips
            .tips
            .get(&(self.repository, self.writer_hash))
            .unwrap_or_default()
            .to_vec())
    }
}

impl Repositories {
    async fn send_tip_records(self: Arc<Self>, peer: NodeId, is_urgent: bool) {
        if !is_urgent {
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
        let Some(records) = self.clone_tips.unsent_records.lock().remove(&peer) else { return };
        _ = self.call_node(peer, RecordCloneTips(records)).await;
    }
}

impl Repository {
    /// Tells the responsive replicas, without waiting, that a writer has received `tip`.
    pub fn record_clone_tip(&self, writer_hash: u64, mut tip: ReceivedTip) {
        // `git clone --branch` of an annotated tag wants the tag object.
        let Some(oid) = self.peel_commit(tip.get_oid()) else { return };
        let (ReceivedTip::Clone(tip_oid) | ReceivedTip::Fetch(tip_oid) | ReceivedTip::Branch(tip_oid)) =
            &mut tip;
        *tip_oid = oid;
        let (repositories, record) =
            (&self.repositories, TipRecord { repository: self.handle.id.clone(), writer_hash, tip });
        let is_supported =
            !matches!(tip, ReceivedTip::Branch(_)) || repositories.context.has_version(ClusterVersion::V7);
        if is_supported && repositories.clone_tips.insert_tip(&record) {
            // A push can follow a small clone within `BATCH_INTERVAL`.
            let is_urgent = matches!(tip, ReceivedTip::Clone(_));
            for peer in repositories.context.list_responsive_replicas(self.handle.id.group) {
                let mut unsent_records = repositories.clone_tips.unsent_records.lock();
                let records = unsent_records.entry(peer).or_default();
                records.push(record.clone());
                if records.len() == 1 || is_urgent {
                    repositories.context.spawn_task(repositories.clone().send_tip_records(peer, is_urgent));
                }
            }
        }
    }

    /// Returns whether this replica stores `oid` as a readable commit.
    pub fn has_commit(&self, oid: &ObjectId) -> bool {
        matches!(self.get_reader().find_header(oid), Ok(Some(header)) if header.kind == ObjectKind::Commit)
    }

    /// Returns `oid` if it is a stored commit, or the commit that it tags.
    pub fn peel_commit(&self, oid: ObjectId) -> Option<ObjectId> {
        let (_, target) = self.get_reader().peel_object(&oid).ok()?;
        Some(target.peeled.unwrap_or(oid)).filter(|oid| self.has_commit(oid))
    }

    pub fn list_clone_tips(&self, writer_hash: u64) -> Arc<[ReceivedTip]> {
        self.repositories.clone_tips.tips.get(&(self.handle.id.clone(), writer_hash)).unwrap_or_default()
    }

    /// Copies the records of a writer from the two peers that answer first, after a restart or a missed call.
    pub async fn copy_clone_tips(&self, writer_hash: u64) {
        let (repositories, id) = (&self.repositories, &self.handle.id);
        if !repositories.context.has_version(ClusterVersion::V7) {
            return;
        }
        let responses =
            repositories.call_voters(id.group, ListCloneTips { repository: id.clone(), writer_hash });
        let mut responses =
            pin!(responses.take(QUORUM_SIZE - 1).take_until(tokio::time::sleep(QUERY_TIMEOUT)));
        while let Some((_, tips)) = responses.next().await {
            for tip in tips.into_iter().rev() {
                repositories.clone_tips.insert_tip(&TipRecord { repository: id.clone(), writer_hash, tip });
            }
        }
    }
}
