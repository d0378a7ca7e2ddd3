//! This node's copy of the revoked tokens: the log, and until the log has its entries, the list of cluster version 6.

mod records;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use refquorum_membership::{AgeObservation, BatchPosition, RevocationLog};
use refquorum_storage::Storage;
use refquorum_types::{ClusterVersion, NodeId};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Membership;
use crate::environment::{BlockingPool, TaskHandle};
use crate::{Error, NodeContext, Result};

/// A change takes effect before it is durable, so that no read waits for a sync. Peers learn only durable positions.
pub(crate) struct RevocationStore {
    log: ArcSwap<RevocationLog>,
    position: watch::Sender<BatchPosition>,
    durable_position: watch::Sender<BatchPosition>,
    /// The versions of both positions, which the path of every frame reads without a lock.
    version: AtomicU64,
    durable_version: AtomicU64,
    /// Serializes the changes of `log` and of their records.
    update_lock: tokio::sync::Mutex<()>,
    /// The age of `log`, and when this process adopted it.
    observed_age: Mutex<(u64, Instant)>,
    /// The peer that last showed a later position, and that position.
    pub(crate) newer_peer: watch::Sender<Option<(NodeId, BatchPosition)>>,
    /// The durable version in each peer's latest answer to an offer, and the version of its map at that time.
    pub(crate) acknowledgements: Mutex<BTreeMap<NodeId, (u64, u64)>>,
    /// Set if the sender of this node's first map had a log.
    awaits_first_copy: AtomicBool,
}

impl RevocationStore {
    pub fn load_stored(storage: &Storage) -> io::Result<Self> {
        let log = records::load_log(storage)?;
        let position = log.get_position();
        Ok(Self {
            position: watch::Sender::new(position),
            durable_position: watch::Sender::new(position),
            version: position.get_version().into(),
            durable_version: position.get_version().into(),
            update_lock: Default::default(),
            observed_age: Mutex::new((log.get_bounds().age_milliseconds, Instant::now())),
            newer_peer: watch::Sender::new(None),
            acknowledgements: Default::default(),
            awaits_first_copy: records::load_awaits_first_copy(storage)?.into(),
            log: ArcSwap::from_pointee(log),
        })
    }

    pub fn get_log(&self) -> Arc<RevocationLog> {
        self.log.load_full()
    }

    pub fn get_position(&self) -> BatchPosition {
        self.log.load().get_position()
    }

    pub fn get_durable_position(&self) -> BatchPosition {
        *self.durable_position.borrow()
    }

    /// Returns whether a batch is durable. The log then has every entry that cluster version 6 has committed.
    pub fn has_batch(&self) -> bool {
        self.durable_version.load(Ordering::Acquire) > 0
    }

    pub async fn wait_until_durable(&self, position: BatchPosition) {
        self.durable_position.subscribe().wait_for(|durable| *durable >= position).await.ok();
    }

    pub fn observe_age(&self) -> AgeObservation {
        let (age_milliseconds, adopted_at) = *self.observed_age.lock();
        AgeObservation { age_milliseconds, elapsed: adopted_at.elapsed() }
    }

    /// Starts a fetch from `peer` if its `position` is ahead.
    pub fn observe_position(&self, peer: NodeId, position: BatchPosition) {
        if position > self.get_position() {
            self.newer_peer.send_replace(Some((peer, position)));
        }
    }

    pub fn awaits_first_copy(&self) -> bool {
        self.awaits_first_copy.load(Ordering::Acquire) && !self.has_batch()
    }

    /// The value is durable with the next synced record, such as that of the first map.
    pub fn set_awaits_first_copy(&self, storage: &Storage, value: bool) {
        if self.awaits_first_copy.swap(value, Ordering::AcqRel) != value {
            records::store_awaits_first_copy(storage, value);
        }
    }

    /// Keeps a new node from accepting a revoked token on the routes that need no majority.
    pub fn require_first_copy(&self) -> Result<()> {
        match self.awaits_first_copy() {
            true => Err(Error::Overloaded("the node has not copied the revoked tokens yet".into())),
            false => Ok(()),
        }
    }

    fn publish_log(&self, log: Arc<RevocationLog>) {
        let (position, age_milliseconds) = (log.get_position(), log.get_bounds().age_milliseconds);
        if self.log.swap(log).get_bounds().age_milliseconds != age_milliseconds {
            *self.observed_age.lock() = (age_milliseconds, Instant::now());
        }
        self.version.store(position.get_version(), Ordering::Release);
        self.position.send_if_modified(|old| std::mem::replace(old, position) != position);
    }

    fn publish_durable_position(&self, position: BatchPosition) {
        self.durable_version.store(position.get_version(), Ordering::Release);
        self.durable_position.send_replace(position);
    }

    /// Deletes the log of a cluster that this node leaves. The caller holds the result until it has published that.
    pub async fn delete_log(&self, storage: &Storage) -> tokio::sync::MutexGuard<'_, ()> {
        let guard = self.update_lock.lock().await;
        records::delete_log(storage, &self.get_log());
        self.publish_durable_position(BatchPosition::default());
        self.publish_log(Arc::default());
        self.acknowledgements.lock().clear();
        guard
    }
}

impl Membership {
    /// Returns the version of the revocations that this node has durably adopted.
    pub fn get_revocation_version(&self) -> u64 {
        // The list is read first here and below, because it is cleared after the log has its entries.
        let list_version = self.view.load().state.revocations.version;
        list_version.max(self.revocations.durable_version.load(Ordering::Acquire))
    }

    /// Returns whether this node rejects all tokens that `version` revokes.
    pub fn enforces_revocations(&self, version: u64) -> bool {
        self.view.load().state.revocations.version >= version
            || self.revocations.version.load(Ordering::Acquire) >= version
    }

    /// Asks `peer` for its revocations, and returns once this node enforces `version`.
    pub async fn wait_for_revocations(&self, peer: NodeId, version: u64) {
        let (mut view_changes, mut positions) =
            (self.view_changes.subscribe(), self.revocations.position.subscribe());
        while !self.enforces_revocations(version) {
            match BatchPosition::from_version(version) {
                Some(position) => self.revocations.observe_position(peer, position),
                None => drop(self.newer_peer.send_replace(Some(peer))),
            }
            tokio::select! {
                biased;
                _ = positions.changed() => {}
                _ = view_changes.changed() => {}
            }
        }
    }
}

impl NodeContext {
    /// Returns the deadline for the id of a new token with `ttl`, or `None` in cluster version 6.
    pub fn compute_token_deadline(&self, ttl: Duration) -> Option<u64> {
        self.has_version(ClusterVersion::V7)
            .then(|| self.membership.revocations.log.load().get_bounds().compute_deadline(ttl))
    }

    /// Uses this node's copy, which is current after a read.
    pub fn is_token_revoked(&self, id: u128, expires_at: u64) -> bool {
        self.membership.view.load().state.revocations.contains_token(id, expires_at)
            || self.membership.revocations.log.load().contains_token(id, expires_at)
    }

    /// Applies `edit` unless this node has left the cluster with `cluster_id`, and completes once the log is durable.
    /// Dropping the result does not cancel it.
    pub(crate) fn update_revocation_log(
        self: &Arc<Self>,
        cluster_id: u64,
        edit: impl FnOnce(&mut RevocationLog) + Send + 'static,
    ) -> TaskHandle<()> {
        let context = self.clone();
        self.spawn_task(async move {
            let (membership, store) = (&context.membership, &context.membership.revocations);
            let guard = store.update_lock.lock().await;
            let is_member = || membership.get_map().is_some_and(|map| map.cluster_id == cluster_id);
            if !is_member() {
                return;
            }
            let old = store.get_log();
            let mut log = RevocationLog::clone(&old);
            let apply_edit = move || {
                edit(&mut log);
                (log.take_changed_keys(), Arc::new(log))
            };
            let (changed_keys, log) = context.run_in_pool(BlockingPool::NormalPriority, apply_edit).await;
            store.publish_log(log.clone());
            let log_position = records::append_changes(&context.storage, &old, &log, changed_keys).await;
            drop(guard);
            context.storage.wait_until_durable(log_position).await;
            membership.advance_mark(log_position);
            let _guard = store.update_lock.lock().await;
            if is_member() && log.get_position() > store.get_durable_position() {
                store.publish_durable_position(log.get_position());
            }
        })
    }
}
