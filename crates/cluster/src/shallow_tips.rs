//! Remembers the commits that were cloned shallowly, for push advertisements. See `journal/push-haves.md`.
//!
//! A depth-1 clone uploads its whole tree unless exactly its commit is advertised. These records are hints:
//! they stay in memory, and a lost one costs only bytes.

use std::sync::Arc;

use quick_cache::sync::Cache;
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::rpc::{Rpc, RpcResult};
use crate::{Cluster, Repository};

const MAX_WRITER_COUNT: usize = 1 << 16;
const MAX_TIPS_PER_WRITER: usize = 8;

/// The tips of each repository and writer, newest first.
pub(crate) struct ShallowTips(Cache<(RepositoryId, u64), Arc<[ObjectId]>>);

impl Default for ShallowTips {
    fn default() -> Self {
        Self(Cache::new(MAX_WRITER_COUNT))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecordShallowTip {
    repository: RepositoryId,
    writer_hash: u64,
    tip: ObjectId,
}

impl RecordShallowTip {
    /// Returns whether the tip is new.
    fn insert_tip(&self, ShallowTips(cache): &ShallowTips) -> bool {
        let key = (self.repository.clone(), self.writer_hash);
        let tips = cache.get(&key).unwrap_or_default();
        let is_new = !tips.contains(&self.tip);
        if is_new {
            cache.insert(key, [self.tip].iter().chain(&*tips).copied().take(MAX_TIPS_PER_WRITER).collect());
        }
        is_new
    }
}

impl Rpc for RecordShallowTip {
    const PATH: &'static str = "/shallow-tip";
    type Response = bool;

    async fn execute(self, cluster: &Arc<Cluster>, _caller: NodeId) -> RpcResult<bool> {
        Ok(self.insert_tip(&cluster.shallow_tips))
    }
}

impl Repository {
    /// Tells the responsive replicas, without waiting, that a writer has fetched `tip` with a limited depth.
    pub fn record_shallow_tip(&self, writer_hash: u64, tip: ObjectId) {
        let record = RecordShallowTip { repository: self.handle.id.clone(), writer_hash, tip };
        if record.insert_tip(&self.cluster.shallow_tips) {
            for peer in self.cluster.list_responsive_replicas(self.handle.id.group) {
                let (cluster, record) = (self.cluster.clone(), record.clone());
                self.cluster.runtime.spawn(async move { cluster.call_node(peer, record).await });
            }
        }
    }

    pub fn find_shallow_tips(&self, writer_hash: u64) -> Option<Arc<[ObjectId]>> {
        self.cluster.shallow_tips.0.get(&(self.handle.id.clone(), writer_hash))
    }
}
