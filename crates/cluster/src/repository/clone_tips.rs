//! Remembers the commits that writers have cloned or fetched, for push advertisements. See `journal/push-haves.md`.
//!
//! A depth-1 clone uploads its whole tree unless exactly its commit is advertised, and a full clone uploads
//! the commits since the nearest advertised one. The records stay in memory, and a lost one costs only bytes.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use refquorum_git::ObjectKind;
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::Repository;
use crate::rpc::{Rpc, RpcResult, Service};

const MAX_WRITER_COUNT: usize = 1 << 16;
/// Of each kind, so that frequent fetches do not evict the commit on which the writer's work is based.
const MAX_TIPS_PER_WRITER: usize = 8;
/// The records of this interval share one call to each peer.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceivedTip {
    Clone(ObjectId),
    /// The default branch in an incremental fetch.
    Fetch(ObjectId),
}

impl ReceivedTip {
    pub fn get_oid(self) -> ObjectId {
        let (Self::Clone(oid) | Self::Fetch(oid)) = self;
        oid
    }
}

pub(crate) struct CloneTips {
    /// The tips of each repository and writer, newest first.
    tips: Cache<(RepositoryId, u64), Arc<[ReceivedTip]>>,
    unsent_records: Mutex<HashMap<NodeId, Vec<TipRecord>>>,
}

impl Default for CloneTips {
    fn default() -> Self {
        Self { tips: Cache::new(MAX_WRITER_COUNT), unsent_records: Mutex::default() }
    }
}

impl CloneTips {
    /// Returns whether the tip is new.
    fn insert_tip(&self, TipRecord { repository, writer_hash, tip }: &TipRecord) -> bool {
        let key = (repository.clone(), *writer_hash);
        let tips = self.tips.get(&key).unwrap_or_default();
        let is_new = !tips.contains(tip);
        if is_new {
            let is_same_kind = |other: &&ReceivedTip| discriminant(*other) == discriminant(tip);
            let same_kind =
                [tip].into_iter().chain(tips.iter().filter(is_same_kind)).take(MAX_TIPS_PER_WRITER);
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

impl Repositories {
    async fn send_tip_records(self: Arc<Self>, peer: NodeId) {
        tokio::time::sleep(BATCH_INTERVAL).await;
        let records = self.clone_tips.unsent_records.lock().remove(&peer).unwrap_or_default();
        _ = self.call_node(peer, RecordCloneTips(records)).await;
    }
}

impl Repository {
    /// Tells the responsive replicas, without waiting, that a writer has received `tip`.
    pub fn record_clone_tip(&self, writer_hash: u64, tip: ReceivedTip) {
        let (repositories, record) =
            (&self.repositories, TipRecord { repository: self.handle.id.clone(), writer_hash, tip });
        // A partial clone fetches its blobs without haves too.
        let header = self.get_reader().find_header(&tip.get_oid()).ok().flatten();
        if header.is_some_and(|header| header.kind == ObjectKind::Commit)
            && repositories.clone_tips.insert_tip(&record)
        {
            for peer in repositories.context.list_responsive_replicas(self.handle.id.group) {
                let mut unsent_records = repositories.clone_tips.unsent_records.lock();
                let records = unsent_records.entry(peer).or_default();
                records.push(record.clone());
                if records.len() == 1 {
                    repositories.context.spawn_task(repositories.clone().send_tip_records(peer));
                }
            }
        }
    }

    pub fn find_clone_tips(&self, writer_hash: u64) -> Option<Arc<[ReceivedTip]>> {
        self.repositories.clone_tips.tips.get(&(self.handle.id.clone(), writer_hash))
    }
}
