//! Gives a fork the objects of its first commit from the local replica of its source, and keeps
//! their files shared when a replica copies the fork from a peer.

use std::io::{BufWriter, Write};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use refquorum_git::{ShortagePolicy, charge_peer_pack, read_peer_pack, write_peer_pack};
use refquorum_storage::{OfferedPack, Pin};
use refquorum_types::{ClusterVersion, NodeId, ObjectId, RefName};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, watch};

use super::fetch::{MAX_LOGGED_PACK_SIZE, Purpose};
use super::pack_copy::OfferPacks;
use super::throttle::MeteredReader;
use super::{ObjectTransfer, TransferTarget};
use crate::NodeContext;
use crate::environment::BlockingPool;
use crate::rpc::{RpcResult, Service};

/// The forks of one source for which a node links and copies objects at once. Each occupies a thread.
pub(crate) const MAX_CONCURRENT_FORK_COUNT: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForkContent {
    pub commit: ObjectId,
    /// The default branch of the fork.
    pub branch: RefName,
    /// The default branch of the source, and its merge base with `commit`.
    pub shared_history: Option<(RefName, ObjectId)>,
}

/// Orders the copies of the forks that share packs, by the hash seed of those.
#[derive(Default)]
pub(super) struct SharedCopyLocks(Mutex<HashMap<u64, Weak<AsyncMutex<()>>>>);

impl SharedCopyLocks {
    async fn acquire_lock(&self, hash_seed: u64) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&hash_seed).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(hash_seed, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}

struct CheckedWriter<'a, W>(&'a NodeContext, W);

impl<W: Write> Write for CheckedWriter<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.check_spool_space(bytes.len())?;
        self.1.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.1.flush()
    }
}

impl ObjectTransfer {
    /// Stores exactly what `content.commit` reaches in `fork`, and pins it. `pin_source` pins that commit in `source`,
    /// whose default branch has the local value `source_tip`. The fetches of the commit wait meanwhile, because they
    /// would copy every object.
    pub(crate) async fn store_fork_objects(
        self: &Arc<Self>,
        source: Arc<TransferTarget>,
        fork: Arc<TransferTarget>,
        content: ForkContent,
        source_tip: Option<ObjectId>,
        pin_source: impl Future<Output = RpcResult<Pin>>,
    ) -> RpcResult<Pin> {
        let permit = fork.gate.acquire_permit()?;
        if permit.erasure_count > 0 {
            return Err("the fork has had an erasure since its creation".into());
        }
        let _guard = fork.staging_lock.write().await;
        let pin = fork.objects.pin_objects(&[content.commit])?;
        if pin.is_complete() {
            return Ok(pin);
        }
        let own_fetch = watch::Sender::default();
        fork.transfers.register_transfer(&[content.commit], &own_fetch.subscribe());
        let store_objects = async {
            let source_pin = pin_source.await?;
            if !source_pin.is_complete() {
                return Err(format!("the replica of the source lacks the commit {}", content.commit).into());
            }
            let _thread_permit = source.fork_permits.acquire().await?;
            let (transfer, source, fork) = (self.clone(), source.clone(), fork.clone());
            let copy_objects = move || {
                let _guards = (permit, source_pin);
                transfer.link_and_copy_objects(&source, &fork, &content, source_tip)
            };
            self.context.run_in_pool(BlockingPool::NormalPriority, copy_objects).await
        };
        self.finish_transfer(&fork, own_fetch, store_objects.await).await.map(|()| pin)
    }

    fn link_and_copy_objects(
        &self,
        source: &TransferTarget,
        fork: &TransferTarget,
        ForkContent { commit, branch, shared_history }: &ForkContent,
        source_tip: Option<ObjectId>,
    ) -> RpcResult<()> {
        if let Some((source_branch, merge_base)) = shared_history {
            source.objects.pack_for_sharing(source_branch, source_tip, *merge_base)?;
        }
        let segments = fork.objects.link_reachable_segments(&source.objects, *commit, branch)?;
        let haves = Vec::from_iter(segments.as_ref().map(|(tip, _pin)| *tip));
        if haves == [*commit] {
            return Ok(());
        }
        let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let mut file = self.context.create_spool_file()?;
        let mut output = BufWriter::new(CheckedWriter(&self.context, &mut file));
        let reader = self.build_reader(source).with_reservation(&reservation);
        write_peer_pack(&reader, &[*commit], &haves, false, &mut output)?;
        output.into_inner().map_err(|error| error.into_error())?;
        let size = file.get_content().get_size();
        let input = MeteredReader::new(file.get_content().open_range(0..size), |byte_count| {
            self.context.check_spool_space(byte_count)
        });
        let input = charge_peer_pack(input, &reservation)?;
        let pack = read_peer_pack(input, MAX_LOGGED_PACK_SIZE, &self.pack_limits.temporary_directory)?;
        drop(file);
        Ok(fork.objects.insert_pushed_pack(pack, None).map(drop)?)
    }
}

impl ObjectTransfer {
    /// Precedes a fetch of `wants` from `source`. A replica without objects may have missed the creation of a fork.
    pub(crate) async fn link_before_fetch(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        wants: &[ObjectId],
    ) -> RpcResult<Option<Pin>> {
        if self.context.storage.get_object_usage(&target.id)?.object_count > 0 {
            return Ok(None);
        }
        drop(target.staging_lock.read().await);
        if self.pin_objects(target, wants.to_vec()).await?.is_complete() {
            return Ok(None);
        }
        let erasure_count = target.gate.get_erasure_count();
        Ok(Box::pin(self.copy_shared_segments(target, source, erasure_count, Purpose::CatchUp)).await)
    }

    /// Starts a replica without packs with the packs that it shares with other repositories on `source`, so that
    /// this node stores them once too. Returns a pin of them. A failure only leaves more objects to fetch.
    pub(crate) async fn copy_shared_segments(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        erasure_count: u64,
        purpose: Purpose,
    ) -> Option<Pin> {
        if !self.context.has_version(ClusterVersion::V7) {
            return None;
        }
        let copy_segments = async {
            let _permit = target.gate.acquire_permit()?;
            let mut offers = tokio::select! {
                biased;
                offers = self.call_node(source, OfferPacks(target.id.clone(), erasure_count)) => offers?,
                // A vote may wait for this fetch.
                false = self.context.probe_after_delay(source), if matches!(purpose, Purpose::CatchUp) => {
                    return Err("the peer does not answer".into());
                }
            };
            offers.truncate(
                offers.iter().take_while(|offer| offer.get_tip().is_some() || offer.is_linked()).count(),
            );
            let pin =
                self.pin_objects(target, offers.iter().filter_map(OfferedPack::get_tip).collect()).await?;
            let linked_count = offers.iter().take_while(|offer| offer.is_linked()).count();
            if offers.is_empty() || (linked_count == 0 && matches!(purpose, Purpose::CatchUp)) {
                return Ok(None);
            }
            // The other forks of the source wait for the first download, and then link its files.
            let acquire_lock = || self.shared_copy_locks.acquire_lock(offers[0].get_hash_seed());
            let _guard = OptionFuture::from((linked_count > 0).then(acquire_lock)).await;
            let (objects, task_offers) = (target.objects.clone(), offers.clone());
            let link_packs = move || objects.link_offered_packs(&task_offers);
            let Some(mut installed) = self.run_unless_staging(target, link_packs).await? else {
                return Ok(None);
            };
            for offer in offers.into_iter().take(linked_count).skip(installed.count_packs()) {
                let (pack, objects) =
                    (self.download_pack(target, source, offer, purpose).await?, target.objects.clone());
                installed =
                    self.run_unless_staging(target, move || objects.install_pack(pack, installed)).await?;
            }
            RpcResult::Ok(Some(pin))
        };
        copy_segments.await.unwrap_or_else(|error| {
            tracing::info!(repository = ?target.id, %source, %error, "cannot copy the shared segments");
            None
        })
    }

    /// A late [`Self::store_fork_objects`] has priority, because it needs no copy of a peer's packs. It may wait for
    /// a lock of the caller, so this fails instead of waiting.
    async fn run_unless_staging<T: Send + 'static>(
        &self,
        target: &TransferTarget,
        task: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> RpcResult<T> {
        let _guard = target.staging_lock.try_read().map_err(|_| "the fork is linking its local source")?;
        Ok(self.context.run_blocking(task).await?)
    }
}
