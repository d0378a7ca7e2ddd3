//! Remembers the commits that writers have cloned, for push advertisements. See `journal/push-haves.md`.
//!
//! A depth-1 clone uploads its whole tree unless exactly its commit is advertised, and a full clone uploads
//! the commits since the nearest advertised one. The records stay in memory, and a lost one costs only bytes.

use std::sync::Arc;

use quick_cache::sync::Cache;
use refquorum_git::ObjectKind;
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::rpc::{Rpc, RpcResult};
use crate::{Cluster, Repository};

const MAX_WRITER_COUNT: usize = 1 << 16;
const MAX_TIPS_PER_WRITER: usize = 8;

/// The tips of each repository and writer, newest first.
pub(crate) struct CloneTips(Cache<(RepositoryId, u64), Arc<[ObjectId]>>);

impl Default for CloneTips {
    fn default() -> Self {
        Self(Cache::new(MAX_WRITER_COUNT))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecordCloneTip {
    repository: RepositoryId,
    writer_hash: u64,
    tip: ObjectId,
}

impl RecordCloneTip {
    /// Returns whether the tip is new.
    fn insert_tip(&self, CloneTips(cache): &CloneTips) -> bool {
        let key = (self.repository.clone(), self.writer_hash);
        let tips = cache.get(&key).unwrap_or_default();
        let is_new = !tips.contains(&self.tip);
        if is_new {
            cache.insert(key, [self.tip].iter().chain(&*tips).copied().take(MAX_TIPS_PER_WRITER).collect());
        }
        is_new
    }
}

impl Rpc for RecordCloneTip {
    const PATH: &'static str = "/clone-tip";
    type Response = bool;

    async fn execute(self, cluster: &Arc<Cluster>, _caller: NodeId) -> RpcResult<bool> {
        Ok(self.insert_tip(&cluster.clone_tips))
    }
}

impl Repository {
    /// Tells the responsive replicas, without waiting, that a writer has cloned `tip`.
    pub fn record_clone_tip(&self, writer_hash: u64, tip: ObjectId) {
        let record = RecordCloneTip { repository: self.handle.id.clone(), writer_hash, tip };
        // A partial clone fetches its blobs without haves too.
        let header = self.get_reader().find_header(&tip).ok().flatten();
        if header.is_some_and(|header| header.kind == ObjectKind::Commit)
            && record.insert_tip(&self.cluster.clone_tips)
        {
            for peer in self.cluster.list_responsive_replicas(self.handle.id.group) {
                let (cluster, record) = (self.cluster.clone(), record.clone());
                self.cluster.runtime.spawn(async move { cluster.call_node(peer, record).await });
            }
        }
    }

    pub fn find_clone_tips(&self, writer_hash: u64) -> Option<Arc<[ObjectId]>> {
        self.cluster.clone_tips.0.get(&(self.handle.id.clone(), writer_hash))
    }
}
