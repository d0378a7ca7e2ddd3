//! Gives a fork the objects of its first commit from the local replica of its source, and keeps
//! their files shared when a replica copies the fork from a peer.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use futures_util::future::OptionFuture;
use refquorum_git::{ShortagePolicy, charge_peer_pack, read_peer_pack, write_peer_pack};
use refquorum_storage::{OfferedPack, Pin};
use refquorum_types::{ClusterVersion, NodeId, ObjectId, RefName};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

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
    /// Stores exactly what `content.commit` reaches in `fork`, and pins it. `pin_source` pins that commit in `source`.
    /// The fetches of the commit wait meanwhile, because they would copy every object.
    pub(crate) async fn store_fork_objects(
        self: &Arc<Self>,
        source: Arc<TransferTarget>,
        fork: Arc<TransferTarget>,
        content: ForkContent,
        pin_source: impl Future<Output = RpcResult<Pin>>,
    ) -> RpcResult<Pin> {
        let permit = fork.gate.acquire_permit()?;
        if permit.erasure_count > 0 {
            return Err("the fork has had an erasure since its creation".into());
        }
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
                transfer.link_and_copy_objects(&source, &fork, &content)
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
    ) -> RpcResult<()> {
        if let Some((source_branch, merge_base)) = shared_history {
            source.objects.pack_for_sharing(source_branch, *merge_base)?;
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
    /// Starts a replica without packs with the segments that it shares with other repositories on `source`, so that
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
            let mut offers = self.call_node(source, OfferPacks(target.id.clone(), erasure_count)).await?;
            offers.retain(|offer| offer.get_tip().is_some());
            let pin =
                self.pin_objects(target, offers.iter().filter_map(OfferedPack::get_tip).collect()).await?;
            let linked_count = offers.iter().take_while(|offer| offer.is_linked()).count();
            if offers.is_empty() || (linked_count == 0 && matches!(purpose, Purpose::CatchUp)) {
                return Ok(None);
            }
            // The other forks of the source wait for the first download, and then link its files.
            let _guard = OptionFuture::from((linked_count > 0).then(|| self.shared_copy_lock.lock())).await;
            let (objects, task_offers) = (target.objects.clone(), offers.clone());
            let link_segments = move || objects.link_offered_segments(&task_offers);
            let Some((local_count, mut installed)) = self.context.run_blocking(link_segments).await? else {
                return Ok(None);
            };
            for offer in offers.into_iter().take(linked_count).skip(local_count) {
                let (pack, objects) =
                    (self.download_pack(target, source, offer, purpose).await?, target.objects.clone());
                installed = self.context.run_blocking(move || objects.install_pack(pack, installed)).await?;
            }
            RpcResult::Ok(Some(pin))
        };
        copy_segments.await.unwrap_or_else(|error| {
            tracing::info!(repository = ?target.id, %source, %error, "cannot copy the shared segments");
            None
        })
    }
}
