//! Starts the seat copy of a large repository with the files of its packs. An ordinary fetch gets the remainder.

use std::io::BufRead;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use refquorum_storage::{InstalledPacks, OfferedPack, Pin, ReceivedPack};
use refquorum_transport::Body;
use refquorum_types::{ClusterVersion, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::fetch::Purpose;
use super::{ObjectTransfer, TransferTarget};
use crate::environment::TaskHandle;
use crate::rpc::{Rpc, RpcResult, Service, read_value};
use crate::tables::erasure_counts::read_collected_count;

pub(super) const PACK_FILES_PATH: &str = "/pack-files";
const MAX_PARALLEL_PACK_COUNT: usize = 4;
/// A replica that has more than 1 in this many of the offered objects fetches only what it lacks.
const LOCAL_SHARE_DIVISOR: u64 = 4;

/// A change of the files' format needs a new path. Packs have unreachable objects too, so a replica offers none until it
/// has collected for the erasure count.
#[derive(Serialize, Deserialize)]
pub(super) struct OfferPacks(RepositoryId, u64);

impl Rpc for OfferPacks {
    const PATH: &'static str = "/offer-packs";
    type Service = ObjectTransfer;
    type Response = Vec<OfferedPack>;

    async fn execute(self, transfer: &Arc<ObjectTransfer>, _caller: NodeId) -> RpcResult<Self::Response> {
        if read_collected_count(&transfer.context.storage, &self.0)? < self.1 {
            return Ok(Vec::new());
        }
        let objects = transfer.context.storage.open_objects(&self.0);
        let is_resumable = transfer.context.has_version(ClusterVersion::V7);
        let offer_packs =
            move || if is_resumable { objects.offer_resumable_packs() } else { objects.offer_packs() };
        Ok(transfer.context.run_blocking(offer_packs).await?)
    }
}

impl ObjectTransfer {
    /// Returns a pin of the offered segments. A failure keeps the installed packs, and the next call resumes after them.
    pub(crate) async fn copy_packs(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        sources: &[NodeId],
        erasure_count: u64,
        purpose: Purpose,
    ) -> RpcResult<Option<Pin>> {
        let Some((source, mut offers, mut installed)) =
            self.select_offers(target, sources, erasure_count).await?
        else {
            return Ok(None);
        };
        let tips: Vec<_> = offers.iter().filter_map(OfferedPack::get_tip).collect();
        let resumed_pack_count = installed.count_packs();
        let installed_count: u64 =
            offers.drain(..resumed_pack_count).map(|offer| offer.count_objects()).sum();
        let (storage, repository) = (self.context.storage.clone(), target.id.clone());
        let usage = self.context.run_blocking(move || storage.get_object_usage(&repository)).await?;
        let unpacked_count = usage.object_count.saturating_sub(installed_count);
        if unpacked_count * LOCAL_SHARE_DIVISOR >= offers.iter().map(OfferedPack::count_objects).sum() {
            return Ok(None);
        }
        let pin = self.pin_objects(target, tips).await?;
        let downloads = stream::iter(offers).map(|offer| self.download_pack(target, source, offer, purpose));
        let mut packs = downloads.buffered(MAX_PARALLEL_PACK_COUNT);
        while let Some(pack) = packs.next().await {
            let (pack, objects) = (pack?, target.objects.clone());
            installed = self.context.run_blocking(move || objects.install_pack(pack, installed)).await?;
            self.context.counters.fetched_packs.inc();
        }
        tracing::info!(repository = ?target.id, %source, resumed_pack_count, "copied the packs of a repository");
        Ok(Some(pin))
    }

    /// Returns the first of `sources` whose packs start with the local ones. Each replica packs independently, so the
    /// packs of two sources cannot be combined.
    async fn select_offers(
        self: &Arc<Self>,
        target: &TransferTarget,
        sources: &[NodeId],
        erasure_count: u64,
    ) -> RpcResult<Option<(NodeId, Vec<OfferedPack>, InstalledPacks)>> {
        for &source in sources {
            let offers = self.call_node(source, OfferPacks(target.id.clone(), erasure_count)).await?;
            let objects = target.objects.clone();
            let compare_packs =
                move || objects.find_installed_packs(&offers).map(|installed| (offers, installed));
            if let (offers, Some(installed)) = self.context.run_blocking(compare_packs).await? {
                return Ok(Some((source, offers, installed)));
            }
        }
        Ok(None)
    }

    async fn download_pack(
        self: &Arc<Self>,
        target: &TransferTarget,
        source: NodeId,
        offer: OfferedPack,
        purpose: Purpose,
    ) -> RpcResult<ReceivedPack> {
        let body = self.context.request_stream(source, PACK_FILES_PATH, &(&target.id, &offer)).await?;
        let (transfer, objects, (sender, pack)) =
            (self.clone(), target.objects.clone(), TaskHandle::create_channel());
        let receive_pack = move |reader: &mut dyn BufRead| {
            _ = sender.send(objects.receive_pack_files(offer, &mut transfer.meter_reader(reader, purpose)));
        };
        self.context.environment.consume_body(body, Box::new(receive_pack));
        Ok(pack.await?)
    }

    pub(super) async fn serve_pack_files(self: Arc<Self>, body: Body) -> RpcResult<Body> {
        let (repository, offer): (RepositoryId, OfferedPack) = read_value(body).await?;
        let objects = self.context.storage.open_objects(&repository);
        Ok(self.context.environment.clone().produce_body(Box::new(move |writer| {
            let result = objects.send_pack_files(&offer, &mut self.send_throttle.limit_writer(writer));
            result
                .inspect_err(|error| tracing::info!(?repository, %error, "cannot send a pack to a peer"))
                .is_ok()
        })))
    }
}
